//! Which capture time each tap has covered for one shard, and so how far the shard may go.
//!
//! With its node's [`Leave`], a shard goes on without a tap. The tap then *owes* that time: its slices are neither acknowledged
//! nor refused, until they come late or the tap is given up on.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use crosstap_packet::TapId;
use serde::{Deserialize, Serialize};

use crate::state::Tap;
use crosstap_protocol::messages::Gaps;
use crosstap_protocol::spans::Spans;
use crosstap_timing::{CaptureTime, MICROSECOND, Micros};

/// Which of a tap's slices a shard has counted and which it has refused. It is committed with the shard, and
/// acks are made from it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AckState {
    /// The feed that the ack state is about.
    incarnation: u32,
    /// The time that the shard passed without that feed's slices.
    uncounted: Spans,
    /// The shard has gone on without the tap's time from here on, and still takes it. The envelope stores it apart.
    #[serde(skip)]
    pub owed_from: Option<CaptureTime>,
}

/// How far shards may go without a tap's slices, and count those late.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Leave {
    #[default]
    None,
    /// The tap has lost time.
    Behind { until: CaptureTime },
    /// The tap keeps time, and has the slices before `until`. Only a node to which it still owes time goes on without them, and
    /// only while the debt is within `most_owed`. So a tap that gains no ground is waited for again.
    Paying { until: CaptureTime, most_owed: Micros },
}

impl AckState {
    /// How far the tap's slices are answered, in a shard that is committed up to `position`.
    pub fn answered(&self, position: CaptureTime) -> CaptureTime {
        self.owed_from.unwrap_or(position)
    }

    /// Which time before `position` is refused to a feed. `None` if the feed has been replaced, since only
    /// the latest feed's state is kept.
    pub fn refused(&self, incarnation: u32, position: CaptureTime) -> Option<Spans> {
        match incarnation.cmp(&self.incarnation) {
            std::cmp::Ordering::Less => None,
            std::cmp::Ordering::Equal => Some(self.uncounted.clone()),
            std::cmp::Ordering::Greater => Some(Spans::before(position)),
        }
    }
}

/// The taps that owe time, each with where that begins.
pub fn debts(ack_states: &[AckState]) -> impl Iterator<Item = (TapId, CaptureTime)> {
    (0..).zip(ack_states).filter_map(|(tap, state)| Some((tap, state.owed_from?)))
}

/// How far a shard may analyse.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    /// Every tap has covered the time before this, or was given up on, or the shard has leave to go on without it.
    Open(CaptureTime),
    /// Every tap has ended, the last one here.
    Ended(CaptureTime),
}

#[derive(Default)]
pub struct Coverage {
    /// By tap: all time before this has been received or refused.
    received: Vec<CaptureTime>,
    ack_states: Vec<AckState>,
    /// Gaps that taps have declared, and the shard has not reached yet.
    pending_gaps: Vec<(TapId, Range<CaptureTime>)>,
    /// The tap that held the shard back when it was last asked.
    blocker: usize,
    passed: CaptureTime,
    /// By tap. It is empty while there is none.
    pub leaves: Arc<[Leave]>,
    /// By tap: whether it owed time to any of the node's shards when those were given. A tap sends its oldest slices first, so
    /// a shard to which it owes nothing would otherwise wait until it has paid all the others.
    pub debtors: Arc<[bool]>,
}

impl Coverage {
    pub fn new(ack_states: Vec<AckState>, position: CaptureTime) -> Coverage {
        let received = ack_states.iter().map(|state| state.answered(position)).collect();
        Coverage { received, ack_states, passed: position, ..Coverage::default() }
    }

    pub fn grow(&mut self, taps: usize, position: CaptureTime) {
        self.received.resize(taps, position);
        self.ack_states.resize_with(taps, AckState::default);
    }

    /// As of the last step.
    pub fn debts(&self) -> impl Iterator<Item = (TapId, CaptureTime)> {
        debts(&self.ack_states)
    }

    /// Whether the tap has yet to send time that the shard has passed.
    pub fn is_owed_by(&self, taps: &[Tap], tap: usize) -> bool {
        tap < self.received.len()
            && self.settled(&taps[tap], tap).is_some_and(|settled| settled < self.passed)
    }

    /// Below the shard's position only if the tap owes time.
    pub fn received(&self, tap: usize) -> CaptureTime {
        self.received[tap]
    }

    /// Extends a tap's coverage over `span`, and returns the part that is new.
    /// `None` if nothing is, if it would leave a hole, or if the feed has been replaced.
    pub fn receive(
        &mut self,
        tap: TapId,
        incarnation: u32,
        span: Range<CaptureTime>,
        gaps: &Gaps,
    ) -> Option<Range<CaptureTime>> {
        let (received, ack_state) =
            (&mut self.received[usize::from(tap)], &mut self.ack_states[usize::from(tap)]);
        if incarnation < ack_state.incarnation || !span.contains(received) {
            return None;
        }
        if incarnation > ack_state.incarnation {
            *ack_state = AckState { incarnation, uncounted: Spans::before(*received), ..*ack_state };
        }
        let new = std::mem::replace(received, span.end)..span.end;
        gaps.unread.within(new.clone()).for_each(|unread| ack_state.uncounted.insert(unread));
        self.pending_gaps.extend(gaps.missed.within(new.clone()).map(|gap| (tap, gap)));
        Some(new)
    }

    /// Takes gaps in time that the tap has covered already. The next step names them, even if the shard is past them.
    pub fn add_earlier_gaps(&mut self, tap: TapId, gaps: &Spans) {
        self.pending_gaps
            .extend(gaps.within(CaptureTime::ZERO..self.received[usize::from(tap)]).map(|gap| (tap, gap)));
    }

    /// Refuses the part of `span` that lies outside the time for which the tap is declared, and returns the
    /// rest. Shards do not wait for such slices, so it would be chance which of them were counted, and no gap
    /// would mark the others.
    pub fn confine(&mut self, id: TapId, tap: &Tap, span: Range<CaptureTime>) -> Range<CaptureTime> {
        let declared = span.start.max(tap.from)..span.end.min(tap.until.unwrap_or(CaptureTime::MAX));
        let uncounted = &mut self.ack_states[usize::from(id)].uncounted;
        uncounted.insert(span.start..declared.start.min(span.end));
        uncounted.insert(declared.end.max(span.start)..span.end);
        declared
    }

    /// Refuses what has just been received of a tap.
    pub fn refuse(&mut self, tap: TapId, span: Range<CaptureTime>) {
        self.ack_states[usize::from(tap)].uncounted.insert(span);
    }

    /// Forgets refusals for which the tap has had its ack.
    pub fn forget_refusals(&mut self, tap: TapId, incarnation: u32, settled: CaptureTime) {
        let ack_state = &mut self.ack_states[usize::from(tap)];
        if ack_state.incarnation == incarnation {
            ack_state.uncounted.forget_before(settled);
        }
    }

    /// Whether no tap holds the shard below `time`. Asking after every data message costs one pass over the
    /// taps per step, since the search goes on where it stopped.
    pub fn reaches(&mut self, taps: &[Tap], time: CaptureTime) -> bool {
        let mut order = (self.blocker..taps.len()).chain(0..self.blocker);
        let blocker = order.find(|&tap| self.reach_of_tap(taps, tap).is_some_and(|reach| reach < time));
        self.blocker = blocker.unwrap_or(0);
        blocker.is_none() && !taps.is_empty()
    }

    pub fn reach(&self, taps: &[Tap]) -> Reach {
        match (0..taps.len()).filter_map(|tap| self.reach_of_tap(taps, tap)).min() {
            Some(reach) => Reach::Open(reach),
            None => Reach::Ended(taps.iter().filter_map(|tap| tap.until).max().unwrap_or(CaptureTime::ZERO)),
        }
    }

    /// `None` once the tap has nothing more to give.
    fn reach_of_tap(&self, taps: &[Tap], tap: usize) -> Option<CaptureTime> {
        let reach = self.settled(&taps[tap], tap)?;
        // Taps that begin together wait for each other, since each may be steadily late.
        let has_begun = || reach > taps[tap].from || joins_others(taps, &taps[tap]);
        Some(match self.leaves.get(tap) {
            Some(&Leave::Behind { until }) if has_begun() => reach.max(until),
            Some(&Leave::Paying { until, most_owed })
                if reach < self.passed || (self.debtors.get(tap) == Some(&true) && has_begun()) =>
            {
                // After an outage the debt can be larger, and the tap needs answers before it has room to send more.
                let owed = self.passed.saturating_since(self.ack_states[tap].answered(self.passed));
                reach.max(until.min(reach + most_owed.max(owed)))
            }
            _ => reach,
        })
    }

    /// The shard takes none of the tap's slices from before this. `None` if it takes no more at all.
    fn settled(&self, &Tap { from, until, given_up, .. }: &Tap, id: usize) -> Option<CaptureTime> {
        Some(self.received[id].max(given_up).max(from)).filter(|&time| until.is_none_or(|until| time < until))
    }

    /// Refuses the time that is owed, and all from the shard's position up to `to`. Call it before [`pass`](Self::pass). Returns
    /// where that time begins.
    pub fn refuse_all(&mut self, taps: &[Tap], to: CaptureTime) -> CaptureTime {
        let start = self.debts().map(|(_, from)| from).fold(self.passed, Ord::min);
        for (id, tap) in taps.iter().enumerate() {
            let state = &mut self.ack_states[id];
            state.uncounted.insert(state.answered(self.passed)..to);
            // What it would still owe is a gap of the shard, and not of the tap.
            if self.settled(tap, id).is_some_and(|settled| settled < to) {
                self.received[id] = to;
            }
        }
        start
    }

    /// As [`pass`](Self::pass), but the late slices from `left_from` on stay in the queue, so their time is still owed.
    pub fn pass_but_for(
        &mut self,
        taps: &[Tap],
        to: CaptureTime,
        left_from: Option<CaptureTime>,
        on_gap: impl FnMut(TapId, Range<CaptureTime>),
    ) {
        let kept = Vec::from_iter(self.debts().filter_map(|(tap, from)| Some((tap, from.max(left_from?)))));
        self.pass(taps, to, on_gap);
        for (tap, from) in kept {
            let state = &mut self.ack_states[usize::from(tap)];
            state.owed_from = Some(state.answered(to).min(from));
        }
    }

    /// Goes on to `to`, with or without each tap, and names every gap on the way. All slices that it has received from before
    /// that time must be analysed in this step.
    pub fn pass(&mut self, taps: &[Tap], to: CaptureTime, mut on_gap: impl FnMut(TapId, Range<CaptureTime>)) {
        let span = std::mem::replace(&mut self.passed, to)..to;
        // A connection that is open when a tap comes or goes has only some of that tap's packets.
        for (id, tap) in (0..).zip(taps) {
            // All the time up to its start is a gap, since it may have been retired only just now.
            if !span.is_empty() && span.start <= tap.from && joins_others(taps, tap) {
                on_gap(id, span.start..span.end.min(tap.from + MICROSECOND));
            }
            if let Some(left) = self.left(id, tap).filter(|time| (span.start..=span.end).contains(time)) {
                on_gap(id, left - MICROSECOND..left + MICROSECOND);
            }
            self.before_order(taps, id, &span).into_iter().for_each(|gap| on_gap(id, gap));
        }
        let retired = (0..).zip(taps).filter(|(_, tap)| tap.retired);
        let left: BTreeMap<_, _> = retired.filter_map(|(id, tap)| Some((id, self.left(id, tap)?))).collect();
        let mut report = |id: TapId, gap: Range<CaptureTime>| {
            let tap = &taps[usize::from(id)];
            let end = left.get(&id).copied().or(tap.until.filter(|_| !tap.broken));
            let gap = gap.start.max(tap.from)..gap.end.min(to).min(end.unwrap_or(CaptureTime::MAX));
            if !gap.is_empty() {
                on_gap(id, gap);
            }
        };
        self.pending_gaps.retain_mut(|(tap, gap)| {
            report(*tap, gap.clone());
            gap.start = gap.start.max(to);
            gap.start < gap.end
        });
        let mut ends_in_gaps = Vec::new();
        for tap in 0..self.received.len() {
            let settled = self.settled(&taps[tap], tap).map_or(to, |settled| settled.min(to));
            self.ack_states[tap].owed_from = (settled < to).then_some(settled);
            if self.received[tap] >= settled {
                continue;
            }
            let missed = std::mem::replace(&mut self.received[tap], settled)..settled;
            self.ack_states[tap].uncounted.insert(missed.clone());
            let gap = after_end_in_gap(taps, &taps[tap], &missed);
            ends_in_gaps.extend(gap.map(|gap| (tap as TapId, gap)));
            // A broken feed's gap starts a microsecond early, so that it overlaps the open connections even
            // if no other feed goes on.
            let breaks_off = taps[tap].broken && taps[tap].until == Some(missed.start);
            report(
                tap as TapId,
                missed.start.saturating_sub(u64::from(breaks_off) * MICROSECOND)..missed.end,
            );
        }
        ends_in_gaps.into_iter().for_each(|(tap, gap)| on_gap(tap, gap));
        // The shard may end here, and what a broken feed lacks must still mark the open connections.
        for (id, _) in (0..).zip(taps).filter(|(_, tap)| tap.broken && tap.until == Some(to)) {
            on_gap(id, to.saturating_sub(MICROSECOND)..to + MICROSECOND);
        }
    }

    /// The shard ends at `end`. A retired tap that it had taken more time from must still mark the open connections.
    pub fn end(&self, taps: &[Tap], end: CaptureTime, mut on_gap: impl FnMut(TapId, Range<CaptureTime>)) {
        for (id, _) in (0..).zip(taps).filter(|&(id, tap)| self.left(id, tap) > Some(self.passed)) {
            on_gap(id, end.saturating_sub(MICROSECOND)..end + MICROSECOND);
        }
    }

    /// The part of `span` that this shard passes without a retired tap, though the order came later. Taps that were
    /// declared since begin a new run, and do not miss it.
    fn before_order(&self, taps: &[Tap], id: TapId, span: &Range<CaptureTime>) -> Option<Range<CaptureTime>> {
        let tap = Some(&taps[usize::from(id)]).filter(|tap| tap.retired && tap.given_up > span.start)?;
        let ran_beside = (0..).zip(taps).filter(|(_, other)| other.declared_version < tap.changed_version);
        let others_until = ran_beside.map(|(id, other)| self.end_of_tap(id, other)).max()?;
        let from = span.start.max(tap.from).max(self.end_of_tap(id, tap));
        Some(from..span.end.min(tap.given_up).min(others_until)).filter(|gap| !gap.is_empty())
    }

    /// This shard counts none of the tap's slices from here on.
    fn end_of_tap(&self, id: TapId, tap: &Tap) -> CaptureTime {
        self.left(id, tap).or(tap.until).unwrap_or(CaptureTime::MAX)
    }

    /// Where this shard stops counting a retired tap, unless a gap began before that. It is after `until` if
    /// the shard had taken more before it learnt of the retirement.
    fn left(&self, id: TapId, tap: &Tap) -> Option<CaptureTime> {
        let until = tap.until.filter(|_| tap.retired)?;
        let (received, ack_state) = (self.received[usize::from(id)], &self.ack_states[usize::from(id)]);
        let last_uncounted =
            ack_state.uncounted.within(CaptureTime::ZERO..received).find(|span| span.end == received);
        Some(last_uncounted.map_or(received, |span| span.start))
            .filter(|&left| left >= until && left > tap.from)
    }

    /// The ack states as of `position`. What was received beyond it would not survive a failover.
    pub fn ack_states(&self, position: CaptureTime) -> Vec<AckState> {
        let clip = |a: &AckState| AckState {
            uncounted: a.uncounted.clipped(CaptureTime::ZERO..a.answered(position)),
            ..*a
        };
        self.ack_states.iter().map(clip).collect()
    }
}

/// Whether `tap` was added while others ran. Taps that begin together, as in a replay, miss nothing of each other.
fn joins_others(taps: &[Tap], tap: &Tap) -> bool {
    let runs = |other: &Tap| other.until.is_none_or(|until| until > tap.from);
    runs(tap) && taps.iter().any(|other| other.from < tap.from && runs(other))
}

/// The part of `span` in which a tap is missing because its capture ended within a gap, and others go on.
fn after_end_in_gap(taps: &[Tap], tap: &Tap, span: &Range<CaptureTime>) -> Option<Range<CaptureTime>> {
    let (missing_from, until) = (tap.missing_from?, tap.until?);
    let ran_beside = |other: &&Tap| other.from < until && other.feed.is_some_and(|feed| !feed.live);
    let others_until =
        taps.iter().filter(ran_beside).map(|other| other.until.unwrap_or(CaptureTime::MAX)).max()?;
    Some(span.start.max(missing_from)..span.end.min(others_until)).filter(|gap| !gap.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::{ClusterState, Feed};

    #[test]
    fn a_capture_that_ends_within_a_gap_is_missing_while_a_recording_beside_it_goes_on() {
        let gaps = |from, until, live| {
            let tap = |from, until, live| Tap {
                from,
                until,
                feed: Some(Feed { id: 1, live, took_over: false }),
                ..ClusterState::sample(&[CaptureTime::ZERO]).taps[0].clone()
            };
            let early = Tap { missing_from: Some(at(2)), ..tap(CaptureTime::ZERO, Some(at(1)), false) };
            let mut coverage = Coverage::new(vec![AckState::default(); 2], CaptureTime::ZERO);
            coverage.receive(0, 1, CaptureTime::ZERO..at(1), &Gaps::default());
            let mut gaps = Vec::new();
            coverage.pass(&[early, tap(from, until, live)], at(9), |tap, gap| {
                gaps.extend(
                    (tap == 0).then_some((gap.start.since_zero().as_secs(), gap.end.since_zero().as_secs())),
                );
            });
            gaps
        };
        assert_eq!(gaps(CaptureTime::ZERO, None, false), [(2, 9)]);
        assert_eq!(gaps(CaptureTime::ZERO, Some(at(5)), false), [(2, 5)]);
        assert_eq!(gaps(CaptureTime::ZERO, Some(at(2)), false), []);
        assert_eq!(gaps(at(3), None, false), [], "a later replay");
        assert_eq!(gaps(CaptureTime::ZERO, None, true), [], "a live tap");
    }

    fn at(second: u64) -> CaptureTime {
        CaptureTime::from_secs(second)
    }

    fn declared(from: CaptureTime, until: Option<CaptureTime>) -> Tap {
        Tap {
            from,
            until,
            retired: until.is_some(),
            ..ClusterState::sample(&[CaptureTime::ZERO]).taps[0].clone()
        }
    }

    /// Passes `span` second by second, and returns the seconds in which gaps end.
    fn gaps_in(coverage: &mut Coverage, taps: &[Tap], span: Range<u64>) -> Vec<(TapId, u64)> {
        let mut gaps = Vec::new();
        for second in span {
            coverage.pass(taps, at(second + 1), |tap, gap| gaps.push((tap, gap.end.since_zero().as_secs())));
        }
        gaps.dedup();
        gaps
    }

    #[test]
    fn a_tap_that_is_added_beside_running_ones_is_missing_until_it_begins() {
        let gaps = |other: Tap| {
            let mut coverage = Coverage::new(vec![AckState::default(); 2], at(2));
            (0..2).for_each(|tap| _ = coverage.receive(tap, 1, CaptureTime::ZERO..at(9), &Gaps::default()));
            gaps_in(&mut coverage, &[other, declared(at(4), None)], 2..9)
        };
        assert_eq!(gaps(declared(CaptureTime::ZERO, None)), [(1, 3), (1, 4)]);
        assert_eq!(gaps(declared(at(4), None)), []);
        assert_eq!(
            gaps(Tap { retired: false, ..declared(CaptureTime::ZERO, Some(at(4))) }),
            [],
            "an earlier replay"
        );
    }

    #[test]
    fn a_retired_tap_leaves_one_gap_where_the_shard_stops_counting_it() {
        let retired = [declared(CaptureTime::ZERO, Some(at(2)))];
        // The shard is past the tap's end when it learns of it.
        let running = || {
            let mut coverage = Coverage::new(vec![AckState::default()], CaptureTime::ZERO);
            coverage.receive(0, 1, CaptureTime::ZERO..at(5), &Gaps::default());
            assert_eq!(gaps_in(&mut coverage, &[declared(CaptureTime::ZERO, None)], 0..4), []);
            coverage
        };
        let failed_over = |from: &Coverage, when| Coverage::new(from.ack_states(when), when);
        assert_eq!(gaps_in(&mut failed_over(&running(), at(4)), &retired, 4..9), [(0, 4)]);

        let mut coverage = running();
        let late = coverage.receive(0, 1, at(5)..at(7), &Gaps::default()).unwrap();
        assert!(coverage.confine(0, &retired[0], late).is_empty());
        assert_eq!(gaps_in(&mut coverage, &retired, 4..9), [(0, 5)]);
        assert_eq!(gaps_in(&mut failed_over(&coverage, at(9)), &retired, 9..12), []);
    }

    #[test]
    fn a_retired_tap_leaves_a_gap_though_the_shard_ends_before_the_time_that_it_had_sent() {
        let (retired, mut coverage) = (
            [declared(CaptureTime::ZERO, Some(at(2)))],
            Coverage::new(vec![AckState::default()], CaptureTime::ZERO),
        );
        coverage.receive(0, 1, CaptureTime::ZERO..at(5), &Gaps::default());
        let mut gaps = gaps_in(&mut coverage, &retired, 0..4);
        coverage.end(&retired, at(4), |tap, gap| gaps.push((tap, gap.end.since_zero().as_secs())));
        assert_eq!(gaps, [(0, 4)]);
    }

    #[test]
    fn a_retired_tap_is_missing_up_to_its_order_while_the_taps_beside_it_go_on() {
        let gaps = |other: Tap| {
            let retired =
                Tap { given_up: at(7), changed_version: 9, ..declared(CaptureTime::ZERO, Some(at(2))) };
            let mut coverage = Coverage::new(vec![AckState::default(); 2], CaptureTime::ZERO);
            coverage.receive(0, 1, CaptureTime::ZERO..at(4), &Gaps::default());
            coverage.receive(1, 1, CaptureTime::ZERO..at(9), &Gaps::default());
            let gaps = gaps_in(&mut coverage, &[retired, other], 0..9).into_iter();
            gaps.filter_map(|(tap, second)| (tap == 0).then_some(second)).collect::<Vec<_>>()
        };
        assert_eq!(gaps(declared(CaptureTime::ZERO, None)), [4, 5, 6, 7]);
        assert_eq!(gaps(Tap { declared_version: 10, ..declared(at(2), None) }), [4], "a new run");
    }

    #[test]
    fn a_gap_that_a_retired_tap_has_declared_counts_as_far_as_its_slices_do() {
        let mut coverage = Coverage::new(vec![AckState::default()], CaptureTime::ZERO);
        let mut dropped = Spans::default();
        dropped.insert(at(3)..at(4));
        coverage.receive(0, 1, CaptureTime::ZERO..at(6), &Gaps { missed: dropped, ..Gaps::default() });
        assert_eq!(
            gaps_in(&mut coverage, &[declared(CaptureTime::ZERO, Some(at(2)))], 0..9),
            [(0, 4), (0, 6)]
        );
    }

    /// One tap has sent 2 s, and the shard has gone on to 9 s.
    fn in_debt(tap: &Tap) -> Coverage {
        let mut coverage = Coverage::new(vec![AckState::default()], CaptureTime::ZERO);
        coverage.receive(0, 1, CaptureTime::ZERO..at(2), &Gaps::default());
        assert_eq!(gaps_in(&mut coverage, std::slice::from_ref(tap), 0..9), []);
        coverage
    }

    #[test]
    fn owed_time_is_unanswered_and_its_next_owner_takes_it() {
        let taps = [declared(CaptureTime::ZERO, None)];
        let states = in_debt(&taps[0]).ack_states(at(9));
        assert_eq!((states[0].answered(at(9)), states[0].refused(1, at(9))), (at(2), Some(Spans::default())));
        let mut next = Coverage::new(states, at(9));
        assert_eq!(next.receive(0, 1, at(2)..at(10), &Gaps::default()), Some(at(2)..at(10)));
        assert_eq!((gaps_in(&mut next, &taps, 9..10), next.debts().count()), (vec![], 0));
    }

    #[test]
    fn all_owed_time_is_refused_and_a_gap_once_the_tap_is_given_up_on() {
        let tap = declared(CaptureTime::ZERO, None);
        let mut coverage = in_debt(&tap);
        let mut gaps = Vec::new();
        coverage.pass(&[Tap { given_up: at(10), ..tap }], at(10), |_, gap| gaps.push(gap));
        assert_eq!((gaps.pop(), gaps.len(), coverage.debts().count()), (Some(at(2)..at(10)), 0, 0));
        assert_eq!(coverage.receive(0, 1, at(2)..at(4), &Gaps::default()), None);
    }

    #[test]
    fn a_shard_waits_again_for_a_paying_tap_that_gains_no_ground() {
        let taps = [declared(CaptureTime::ZERO, None)];
        let mut coverage = in_debt(&taps[0]);
        coverage.leaves = [Leave::Paying { until: at(60), most_owed: Micros::from_secs(30) }].into();
        assert_eq!([32, 33].map(|second| coverage.reaches(&taps, at(second))), [true, false]);
    }

    #[test]
    fn a_new_shard_stays_at_time_zero_until_it_has_heard_a_tap_that_owes_others() {
        let taps = [declared(CaptureTime::ZERO, None)];
        let mut coverage = Coverage::new(vec![AckState::default()], CaptureTime::ZERO);
        coverage.leaves = [Leave::Paying { until: at(1000), most_owed: Micros::from_secs(30) }].into();
        coverage.debtors = [true].into();
        assert_eq!(coverage.reach(&taps), Reach::Open(CaptureTime::ZERO));
        coverage.receive(0, 1, CaptureTime::ZERO..at(900), &Gaps::default());
        assert_eq!(coverage.reach(&taps), Reach::Open(at(930)));
    }

    /// If it is the last to end, the shard never goes past that line.
    #[test]
    fn a_feed_that_breaks_off_on_a_grid_line_leaves_a_gap() {
        let tap = Tap {
            until: Some(at(1)),
            broken: true,
            ..ClusterState::sample(&[CaptureTime::ZERO]).taps[0].clone()
        };
        let mut coverage = Coverage::new(vec![AckState::default()], CaptureTime::ZERO);
        coverage.receive(0, 1, CaptureTime::ZERO..at(1), &Gaps::default());
        let mut gaps = Vec::new();
        coverage.pass(&[tap], at(1), |tap, gap| gaps.push((tap, gap)));
        assert_eq!(gaps, [(0, at(1) - MICROSECOND..at(1) + MICROSECOND)]);
    }
}
