//! Watches drops, gaps, evictions, commits, debts and the outbox, so that `/health/data` shows lost or delayed data whatever the cause.

use std::collections::BTreeMap;

use crosstap_packet::TapId;
use crosstap_protocol::ids::ObjectId;
use crosstap_protocol::messages::TapCounters;
use crosstap_protocol::status::Outcomes;
use crosstap_timing::{CaptureTime, Micros, SteadyTime};

use super::LagTracker;
use crate::state::ClusterState;

/// How long data may wait before that is reported, and for how long a loss stays reported.
const PATIENCE: Micros = Micros::from_secs(10);
/// What is left of that for a late tap and the commit itself, after a batch and an interval of the default length.
const SLACK: Micros = Micros::from_secs(6);

/// What a node knows of the cluster at one moment.
struct Sight<'a> {
    committed: CaptureTime,
    /// Where the earliest time begins that a tap owes.
    owed_from: Option<CaptureTime>,
    /// Whether a live tap is open, or may be.
    is_live: bool,
    /// In capture time, if one is and has been heard.
    present: Option<CaptureTime>,
    /// The furthest that any tap has sent.
    sent: CaptureTime,
    /// How far commits trail by design: a batch and a commit interval.
    cycle: Micros,
    evictions: u64,
    outbox: &'a mut dyn Iterator<Item = ObjectId>,
}

#[derive(Default)]
pub(crate) struct OutcomeWatch {
    losses: BTreeMap<TapId, Rises>,
    /// For each live tap, also the capture time at which it was first seen live. Time before its start is no loss.
    gaps: BTreeMap<TapId, (CaptureTime, Rises)>,
    evictions: Rises,
    committed: CaptureTime,
    /// When commits last moved, or had nothing to do.
    moved_at: Option<SteadyTime>,
    /// When no live tap was last seen open. Commits stand still without one, so no live packet has waited longer.
    not_live_at: Option<SteadyTime>,
    commits_trail: Option<Micros>,
    oldest_debt: Option<Micros>,
    /// When each file of the outbox was first seen there.
    files: BTreeMap<ObjectId, SteadyTime>,
}

/// Watches a counter that may start again from zero. Its first value is no rise, since it may be old.
#[derive(Default)]
struct Rises {
    count: Option<u64>,
    rose_at: Option<SteadyTime>,
}

impl Rises {
    fn handle(&mut self, count: u64, now: SteadyTime) {
        if self.count.replace(count).is_some_and(|before| count != before && count > 0) {
            self.rose_at = Some(now);
        }
    }

    fn is_rising(&self, now: SteadyTime) -> bool {
        self.rose_at.is_some_and(|at| now < at + PATIENCE)
    }
}

impl OutcomeWatch {
    /// `is_current` says that `cluster` is no longer the old state that the node has started from.
    pub fn watch(
        &mut self,
        cluster: &ClusterState,
        lags: &LagTracker,
        commit_interval: Micros,
        is_current: bool,
        now: SteadyTime,
    ) {
        for id in 0..cluster.taps.len() {
            if let Some(beat) = lags.of(id).last_heartbeat() {
                self.handle_counters(id as TapId, &beat.counters, now);
            }
        }
        let (committed, settled) = (cluster.lowest_position(), cluster.lowest_settled());
        for (id, tap) in cluster.taps.iter().enumerate() {
            let reached = lags.present(now).max(lags.of(id).watermark());
            let gaps = cluster.gap(id as TapId);
            self.handle_gaps(id as TapId, reached.filter(|_| tap.is_live()), gaps, committed, now);
        }
        let taps = || cluster.taps.iter().enumerate().filter(|(_, tap)| !tap.is_over(settled));
        let sent = taps().filter_map(|(id, tap)| tap.until.or(lags.of(id).watermark()));
        let is_live = taps().any(|(_, tap)| tap.is_live());
        let heard = lags.present(now).max(lags.typical_captured(cluster, now));
        let sight = Sight {
            committed,
            owed_from: cluster.owed.values().map(|debts| debts.from).min(),
            is_live: is_live || !is_current,
            present: heard.max(lags.unheard_present()).filter(|_| is_live),
            sent: sent.max().unwrap_or(CaptureTime::ZERO),
            cycle: cluster.layout.step + commit_interval,
            evictions: cluster.totals.evicted_records + cluster.totals.evicted_dormant,
            outbox: &mut cluster.outbox().map(|file| file.object.id),
        };
        self.review(sight, now);
    }

    fn handle_counters(&mut self, tap: TapId, counters: &TapCounters, now: SteadyTime) {
        let lost = [counters.refused, counters.dropped, counters.capture_drops.unwrap_or(0)];
        self.losses.entry(tap).or_default().handle(lost.into_iter().fold(0, u64::saturating_add), now);
    }

    /// `live_at` is the present if the tap is live, and `gaps` the length of its committed gaps.
    fn handle_gaps(
        &mut self,
        tap: TapId,
        live_at: Option<CaptureTime>,
        gaps: Micros,
        committed: CaptureTime,
        now: SteadyTime,
    ) {
        let Some(present) = live_at else {
            self.gaps.remove(&tap);
            return;
        };
        let (from, rises) = self.gaps.entry(tap).or_insert((present, Rises::default()));
        // The cluster's time can be set back.
        *from = present.min(*from);
        if committed > *from {
            rises.handle(gaps.as_micros(), now);
        }
    }

    fn review(&mut self, sight: Sight, now: SteadyTime) {
        self.evictions.handle(sight.evictions, now);
        let has_moved = std::mem::replace(&mut self.committed, sight.committed) != sight.committed;
        let is_idle = sight.present.is_none() && sight.sent <= sight.committed;
        let moved_at = *self.moved_at.insert(self.moved_at.filter(|_| !has_moved && !is_idle).unwrap_or(now));
        self.not_live_at = if sight.is_live { self.not_live_at } else { Some(now) };
        let live_for = self.not_live_at.map_or(Micros::MAX, |at| now - at);
        // Recorded traffic has no present, and neither has a position before the first commit.
        let trail = match sight.present.filter(|_| sight.committed > CaptureTime::ZERO) {
            Some(present) => present.saturating_since(sight.committed).min(live_for),
            None => now - moved_at,
        };
        let is_too_long = |wait: &Micros| *wait > PATIENCE.max(sight.cycle + SLACK);
        self.commits_trail = Some(trail).filter(is_too_long);
        let debt = sight.present.zip(sight.owed_from).map(|(present, from)| present.saturating_since(from));
        self.oldest_debt = debt.filter(is_too_long);
        self.files = sight.outbox.map(|id| (id, *self.files.get(&id).unwrap_or(&now))).collect();
    }

    pub fn has_new_gap(&self, tap: TapId, now: SteadyTime) -> bool {
        self.gaps.get(&tap).is_some_and(|(_, gaps)| gaps.is_rising(now))
    }

    pub fn outcomes(&self, now: SteadyTime) -> Outcomes {
        Outcomes {
            taps_losing_packets: self.losses.values().filter(|losses| losses.is_rising(now)).count(),
            taps_with_new_gaps: self.gaps.values().filter(|(_, gaps)| gaps.is_rising(now)).count(),
            is_evicting: self.evictions.is_rising(now),
            commits_trail: self.commits_trail,
            oldest_debt: self.oldest_debt,
            outbox_wait: self
                .files
                .values()
                .min()
                .map(|&at| now - at)
                .filter(|&duration| duration > PATIENCE),
        }
    }
}

#[cfg(test)]
mod tests {
    use crosstap_protocol::ids::{CommitId, Content, NodeId};
    use crosstap_timing::SECOND;

    use super::*;

    /// The state of things in one second. Times are in seconds too.
    #[derive(Default)]
    struct Second {
        committed: u64,
        present: Option<u64>,
        sent: u64,
        lost: u64,
        gaps: u64,
        evictions: u64,
        files: std::ops::Range<u64>,
    }

    /// A punctual live cluster.
    fn live(second: u64) -> Second {
        Second {
            committed: 96 + second,
            present: Some(100 + second),
            sent: 100 + second,
            ..Second::default()
        }
    }

    /// The seconds of a minute in which something is wrong.
    fn troubled(story: impl Fn(u64) -> Second) -> Vec<u64> {
        let mut watch = OutcomeWatch::default();
        let is_troubled = |&second: &u64| {
            let (now, state) = (SteadyTime::from_secs(second), story(second));
            watch.handle_counters(3, &TapCounters { dropped: state.lost, ..TapCounters::default() }, now);
            let present = state.present.map(CaptureTime::from_secs);
            watch.handle_gaps(
                3,
                present,
                Micros::from_micros(state.gaps),
                CaptureTime::from_secs(state.committed),
                now,
            );
            let file = |sequence| ObjectId {
                commit: CommitId { node: NodeId(0), epoch: 1, sequence },
                content: Content::File(0),
            };
            let sight = Sight {
                committed: CaptureTime::from_secs(state.committed),
                owed_from: None,
                is_live: state.present.is_some(),
                present,
                sent: CaptureTime::from_secs(state.sent),
                cycle: 4 * SECOND,
                evictions: state.evictions,
                outbox: &mut state.files.map(file),
            };
            watch.review(sight, now);
            watch.outcomes(now) != Outcomes::default()
        };
        (0..60).filter(is_troubled).collect()
    }

    #[test]
    fn old_losses_a_late_tap_an_idle_cluster_and_a_replay_are_no_trouble() {
        assert_eq!(troubled(|s| Second { lost: 9, evictions: 9, files: s..s + 3, ..live(s) }), [0u64; 0]);
        assert_eq!(troubled(|s| Second { committed: 92 + s, ..live(s) }), [0u64; 0]);
        assert_eq!(troubled(|_| Second { committed: 100, sent: 100, ..Second::default() }), [0u64; 0]);
        assert_eq!(troubled(|s| Second { committed: s / 3, sent: 9000, ..Second::default() }), [0u64; 0]);
    }

    #[test]
    fn losses_and_evictions_show_until_they_have_ceased() {
        assert_eq!(troubled(|s| Second { lost: s.clamp(9, 20), ..live(s) }), Vec::from_iter(10..30));
        assert_eq!(troubled(|s| Second { evictions: s.clamp(9, 20), ..live(s) }), Vec::from_iter(10..30));
        // New agents count from zero.
        let lost = |s| [50, 0, 7][s as usize / 20];
        assert_eq!(troubled(|s| Second { lost: lost(s), ..live(s) }), Vec::from_iter(40..50));
    }

    #[test]
    fn a_live_taps_gaps_show_but_not_the_time_before_its_start_or_a_recordings() {
        assert_eq!(troubled(|s| Second { gaps: s.clamp(9, 20), ..live(s) }), Vec::from_iter(10..30));
        assert_eq!(troubled(|s| Second { gaps: s.min(5), ..live(s) }), [0u64; 0]);
        assert_eq!(
            troubled(|s| Second { gaps: s, committed: s, sent: 9000, ..Second::default() }),
            [0u64; 0]
        );
    }

    #[test]
    fn commits_that_stall_or_creep_show_until_they_have_caught_up() {
        let stalled = |s: u64| Second { committed: if s < 40 { 96 + s.min(10) } else { 96 + s }, ..live(s) };
        assert_eq!(troubled(stalled), Vec::from_iter(17..40));
        assert_eq!(troubled(|s| Second { committed: 96 + s / 2, ..live(s) }), Vec::from_iter(13..60));
        let recorded = |s| Second { committed: if s < 40 { 5 } else { s }, sent: 99, ..Second::default() };
        assert_eq!(troubled(recorded), Vec::from_iter(11..40));
    }

    #[test]
    fn taps_that_start_after_an_idle_time_get_as_long_for_their_first_commit_as_for_any() {
        let committing_from = |from: u64| {
            troubled(|s| match s {
                ..20 => Second { committed: 5, ..Second::default() },
                _ if s < from => Second { committed: 5, ..live(s) },
                _ => live(s),
            })
        };
        assert_eq!(committing_from(24), [0u64; 0]);
        assert_eq!(committing_from(40), Vec::from_iter(30..40));
    }

    #[test]
    fn files_that_wait_show_although_some_leave() {
        let outbox = |s: u64| if s < 40 { s / 2..s + 1 } else { 0..0 };
        assert_eq!(troubled(|s| Second { files: outbox(s), ..live(s) }), Vec::from_iter(21..40));
    }
}
