//! Decides which taps the shards go on without, and how far. Their packets are then counted late.
//!
//! It refuses no packet, so each node decides for itself, and needs no leader.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crosstap_packet::TapId;
use crosstap_timing::{
    CaptureTime, DEFAULT_IDLE_TIMEOUT, DUE_AFTER, HEARTBEAT, LONG_WAIT, MICROSECOND, Micros, PATIENCE,
    RECONNECT, SILENT, SteadyTime, WallTime,
};

use super::LagTracker;
use crate::state::{ClusterState, Tap};
use crate::worker::{Dates, Leave};

#[derive(Default)]
pub(crate) struct Leaves {
    next_review: SteadyTime,
    /// When this node last missed half of the taps or more. That may be its own fault.
    heard_few_at: SteadyTime,
    /// The taps that have lost time, in order, each with where it [stands](LagTracker::stand).
    behind: Vec<(TapId, CaptureTime)>,
    /// The present at that review.
    present: CaptureTime,
    /// By tap: how much of its lag came about while the cluster was short.
    shared_lags: BTreeMap<TapId, Micros>,
    /// What the workers were last told.
    given: Arc<[Leave]>,
}

/// What a node knows of the taps and the time at one moment.
#[derive(Clone, Copy)]
pub(crate) struct Moment<'a> {
    pub cluster: &'a ClusterState,
    pub lags: &'a LagTracker,
    pub now: SteadyTime,
    /// By the clock that deadlines go by, if that is known.
    pub wall: Option<WallTime>,
    pub commit_interval: Micros,
}

impl Leaves {
    /// Returns what to tell the workers, by tap, if that has changed. `is_owed` says that a tap owes time to one of their shards.
    pub fn review(&mut self, moment: Moment, is_owed: bool) -> Option<Arc<[Leave]>> {
        if moment.now >= self.next_review {
            self.next_review = moment.now + HEARTBEAT;
            self.find_behind(moment);
        }
        let leaves = if is_owed || !self.behind.is_empty() { self.leaves(moment) } else { Vec::new() };
        (leaves[..] != self.given[..]).then(|| {
            self.given = leaves.into();
            self.given.clone()
        })
    }

    /// Adds to a commit's `dates` how far the taps are behind, so that a restart does not begin their `max-lag` afresh.
    pub fn date(&self, dates: Dates) -> Dates {
        let present = if self.behind.is_empty() { CaptureTime::ZERO } else { self.present };
        Dates { behind: self.behind.clone(), present, ..dates }
    }

    fn is_behind(&self, tap: TapId) -> bool {
        self.behind.binary_search_by_key(&tap, |&(tap, _)| tap).is_ok()
    }

    /// If most taps cannot get their slices through, or a shard's commits trail even the slowest, it is the nodes or the network that are
    /// short. To go on without a tap would then mark records, and leave as much to carry. So the lag of a tap that has a backlog is not
    /// its own, also while it makes that up.
    fn note_shared_lags(
        &mut self,
        moment: Moment,
        taps: &[Awaited],
        mut lost: impl FnMut(CaptureTime) -> Micros,
    ) {
        let Moment { cluster, lags, now, commit_interval, .. } = moment;
        let unsent = |tap: &Awaited| {
            lags.of(tap.id.into()).last_heartbeat().map_or(Micros::ZERO, |beat| beat.buffer.unsent)
        };
        let is_heard = |tap: &Awaited| lags.silence(tap.id.into(), now) <= PATIENCE;
        let queued = taps.iter().filter(|tap| unsent(tap) > cluster.layout.step && is_heard(tap)).count();
        let slowest = taps.iter().map(|tap| tap.reach).min().unwrap_or(CaptureTime::ZERO);
        let uncommitted = slowest.saturating_since(cluster.lowest_position());
        let is_short = 2 * queued > taps.len() || uncommitted > cluster.layout.step.max(commit_interval);
        // A tap that pays a debt is itself the cause of the backlog, and others' records must not wait for it.
        let debtors = BTreeSet::from_iter(cluster.owed.values().flat_map(|debts| &debts.taps));
        let shared = |tap: &Awaited| {
            let most = if is_short && is_heard(tap) && !debtors.contains(&tap.id) {
                Micros::MAX
            } else {
                *self.shared_lags.get(&tap.id)?
            };
            Some((tap.id, lost(tap.reach).min(most)))
        };
        self.shared_lags = taps.iter().filter(|tap| unsent(tap) > Micros::ZERO).filter_map(shared).collect();
    }

    fn find_behind(&mut self, moment: Moment) {
        let Moment { lags, now, .. } = moment;
        let taps = moment.awaited();
        if 2 * taps.iter().filter(|tap| lags.silence(tap.id.into(), now) <= SILENT).count() <= taps.len() {
            self.heard_few_at = now;
        }
        // Recorded traffic has no present, and no deadline.
        let Some(present) = lags.present(now) else { return self.behind.clear() };
        // Otherwise a tap's silence may be this node's own fault.
        let can_judge = lags.has_heard(now) && (lags.is_settled(now) || now >= self.heard_few_at + RECONNECT);
        let (position, first) = (moment.cluster.lowest_position(), moment.first_packet(present));
        // Most taps stand at the same few times.
        let mut known = BTreeMap::new();
        let mut lost = |reach| *known.entry(reach).or_insert_with(|| moment.overdue_by(reach, first));
        self.note_shared_lags(moment, &taps, &mut lost);
        let has_lost_time = |&&Awaited { id, tap, reach, has_ended }: &&Awaited| {
            if !(can_judge || self.is_behind(id)) || lags.excuses(id.into(), now) {
                return false;
            }
            let silence = lags.silence(id.into(), now);
            if has_ended {
                return silence > PATIENCE;
            }
            let patience = PATIENCE + self.shared_lags.get(&id).copied().unwrap_or(Micros::ZERO);
            lags.stood_still(id.into(), now) > moment.cluster.layout.step + patience
                || lost(reach) > patience
                // A shard that has moved here lacks all that the tap sent after the shard's last commit.
                || (silence > LONG_WAIT && lost(position.max(tap.given_up).max(tap.from).min(reach)) > patience)
        };
        let behind =
            taps.iter().filter(has_lost_time).map(|tap| (tap.id, lags.stand(tap.id, tap.reach, now)));
        (self.behind, self.present) = (behind.collect(), present);
    }

    fn leaves(&self, moment: Moment) -> Vec<Leave> {
        let taps = moment.awaited();
        let running = || taps.iter().filter(|tap| !tap.has_ended);
        let Some(present) = moment.lags.present(moment.now).filter(|_| running().next().is_some()) else {
            return Vec::new();
        };
        let punctual = || running().filter(|tap| !self.is_behind(tap.id));
        let front = punctual().map(|tap| tap.reach).max().unwrap_or(CaptureTime::ZERO);
        // With few taps it waits for as long as the deadline allows. If it is this node that is cut off, it is fenced by then.
        let until = if 2 * punctual().count() > running().count() { front } else { moment.due(present) };
        let most_owed = moment.lags.max_lag() + PATIENCE + moment.cluster.layout.step;
        let mut leaves = vec![Leave::default(); moment.cluster.taps.len()];
        for &Awaited { id, reach, has_ended, .. } in &taps {
            leaves[usize::from(id)] = match self.is_behind(id) {
                true => Leave::Behind { until },
                false => Leave::Paying { until: if has_ended { front } else { reach }, most_owed },
            };
        }
        leaves
    }
}

/// A tap that is not known to be a recording, and that some shard still needs.
struct Awaited<'a> {
    id: TapId,
    tap: &'a Tap,
    /// How far it lets the shards go, as far as this node knows.
    reach: CaptureTime,
    /// Whether it has no more to capture.
    has_ended: bool,
}

impl<'a> Moment<'a> {
    fn awaited(&self) -> Vec<Awaited<'a>> {
        let settled = self.cluster.lowest_settled();
        let is_needed = |tap: &Tap| !tap.retired && tap.feed.is_none_or(|feed| feed.live);
        let awaited = |(id, tap): (TapId, &'a Tap)| {
            let reach = self.lags.of(id.into()).reach(tap);
            Awaited { id, tap, reach: reach.unwrap_or(settled).max(settled), has_ended: reach.is_none() }
        };
        self.cluster.open_taps().filter(|(_, tap)| is_needed(tap)).map(awaited).collect()
    }

    /// How much of the deadline of a record that was last seen at `seen` has gone by.
    fn used(&self, seen: CaptureTime) -> Micros {
        // A new agent's first watermark can be ahead of the clock, and take the present with it.
        let age = self.wall.unwrap_or(WallTime::MAX).saturating_since(seen.as_wall());
        // Until a tap is heard, only the time since the start counts. After an upgrade, new agents need some to take over.
        let assumed = self.lags.present(self.now).filter(|_| !self.lags.is_present_fresh());
        let age = assumed.map_or(age, |present| age.min(present.saturating_since(seen)));
        self.lags.used(seen, self.now, self.wall).min(age)
    }

    /// No feed has a packet before this.
    fn first_packet(&self, present: CaptureTime) -> CaptureTime {
        first_not(CaptureTime::ZERO..present, |seen| self.lags.precedes_all_feeds(seen))
    }

    /// How long ago a shard that stands at `position` should have had its next batch.
    fn overdue_by(&self, position: CaptureTime, first: CaptureTime) -> Micros {
        // Since the taps passed the oldest open record, or the oldest packet that is not booked.
        let oldest = [
            self.cluster.settings.schedule.silent_before(position),
            position.saturating_sub(DEFAULT_IDLE_TIMEOUT),
        ];
        // That batch should have come as long after the batch of that packet as their starts are apart.
        let expected = |seen| position.saturating_since(self.cluster.layout.floor(seen));
        let overdue_by = |seen| self.used(seen).saturating_sub(expected(seen));
        overdue_by(oldest[0].max(first)).max(overdue_by(oldest[1].max(first)))
    }

    /// The position at which the records and the bookings leave that can wait no longer.
    fn due(&self, present: CaptureTime) -> CaptureTime {
        let (schedule, first) = (&self.cluster.settings.schedule, self.first_packet(present));
        let leaves_by = |leaves_at: &dyn Fn(CaptureTime) -> CaptureTime| {
            let due_before =
                first_not(first..present, |seen| self.used(seen) >= leaves_at(seen) - seen + DUE_AFTER);
            if due_before > first { leaves_at(due_before - MICROSECOND) } else { CaptureTime::ZERO }
        };
        // Unlike a record's, a booking's deadline does not move with the idle timeout.
        let due =
            leaves_by(&|seen| schedule.deadline(seen)).max(leaves_by(&|seen| seen + DEFAULT_IDLE_TIMEOUT));
        self.cluster.layout.ceil(due).min(present)
    }
}

/// Finds by bisection the first of the `times` for which `holds` is false, or else their end.
fn first_not(times: std::ops::Range<CaptureTime>, holds: impl Fn(CaptureTime) -> bool) -> CaptureTime {
    let (mut low, mut high) = (times.start, times.end);
    while low < high {
        let middle = low + (high - low) / 2;
        if holds(middle) {
            low = middle + MICROSECOND;
        } else {
            high = middle;
        }
    }
    low
}
