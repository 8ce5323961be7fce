//! Tells the workers which taps hold records up, and what is due meanwhile. `worker/wait.rs` acts on it.

use std::collections::BTreeSet;

use crosstap_conntrack::Due;
use crosstap_packet::TapId;
use crosstap_timing::{
    CATCH_UP, CaptureTime, DAY, DEFAULT_IDLE_TIMEOUT, DUE_AFTER, EARLY_EXPORT_INTERVAL, FORESIGHT, LONG_WAIT,
    MICROSECOND, Micros, SteadyTime, WallTime,
};

use super::LagTracker;
use crate::state::ClusterState;
use crate::worker::{Wait, WaitReport, WorkerProgress};

#[derive(Default)]
pub(crate) struct Waits {
    next_review: SteadyTime,
    /// While a shard waits or catches up: what was due at the last review, as records and bookings.
    due: Option<[CaptureTime; 2]>,
    /// When the taps that were waited for came back, or were given up on.
    ended_at: Option<SteadyTime>,
    /// The taps of every wait from which some shard of this node has not caught up.
    awaited: BTreeSet<TapId>,
    /// The present at which those waits were last reviewed, here or by a shard's last owner.
    reviewed: CaptureTime,
    /// Where its slowest shard was at the last review, and since when.
    stand: (CaptureTime, SteadyTime),
    /// When this node first knew the present, in capture time.
    first_present: Option<CaptureTime>,
}

/// What a node knows of the taps and the time at one moment.
#[derive(Clone, Copy)]
pub(crate) struct Moment<'a> {
    pub cluster: &'a ClusterState,
    pub lags: &'a LagTracker,
    pub now: SteadyTime,
    /// By the clock that deadlines go by, if that is known.
    pub wall: Option<WallTime>,
    /// How long a batch of the backlog takes, as a share of its length: for the workers, or for their output to reach the sink.
    pub batch_percent: u64,
}

#[derive(PartialEq)]
pub(crate) enum WaitStage {
    Waiting,
    CatchingUp,
}

impl Waits {
    pub fn stage(&self) -> Option<WaitStage> {
        self.due.map(|_| if self.ended_at.is_some() { WaitStage::CatchingUp } else { WaitStage::Waiting })
    }

    /// Whether shards that are to move stay for now, because the node is catching up after a wait. Their next owner would
    /// have to start again from the last commit. After [`CATCH_UP`] they go anyway, since this node may be too slow.
    pub fn keeps_shards(&self, now: SteadyTime) -> bool {
        self.due.and(self.ended_at).is_some_and(|ended_at| now < ended_at + CATCH_UP)
    }

    /// Goes on with the wait that a loaded shard was in.
    pub fn resume(&mut self, wait: Wait, cluster: &ClusterState, lags: &mut LagTracker, now: SteadyTime) {
        if !wait.taps.is_empty() {
            // The move has used up time of what is due.
            self.next_review = SteadyTime::ZERO;
        }
        if !Wait::has_lapsed(wait.present, lags.woke(now)) {
            self.awaited.extend(wait.taps);
            self.reviewed = self.reviewed.max(wait.present);
        }
        for (tap, reach) in wait.behind {
            // Another shard may have been committed later.
            let from = if reach == CaptureTime::ZERO {
                CaptureTime::ZERO
            } else {
                reach.max(cluster.highest_position())
            };
            lags.resume_wait(now, tap, from..wait.present);
        }
    }

    /// Returns what to tell the workers, if anything.
    pub fn review(&mut self, moment: Moment, progress: &WorkerProgress) -> Option<WaitReport> {
        let (now, analysed) =
            (moment.now, progress.awaited.analysed(moment.cluster.layout.step).unwrap_or(CaptureTime::ZERO));
        if !moment.lags.knows_present(now) || (now < self.next_review && !self.has_more_due(moment)) {
            return None;
        }
        (self.next_review, self.due) = (now + EARLY_EXPORT_INTERVAL, None);
        // Recorded traffic has no present, and no deadline.
        let present = moment.lags.present(now)?;
        let mut report = moment.wait_report(present, *self.first_present.get_or_insert(present));
        let is_catching_up = progress.is_waiting;
        if self.stand.0 != analysed {
            self.stand = (analysed, now);
        }
        // Its slowest shard stands for the taps that are behind now, and so is not catching up from an earlier wait.
        let stands = !report.behind.is_empty() && now > self.stand.1 + LONG_WAIT;
        if !is_catching_up || stands || Wait::has_lapsed(self.reviewed, report.woke) {
            self.awaited.clear();
        }
        self.reviewed = report.present;
        self.awaited.extend(report.behind.iter().map(|&(tap, _)| tap));
        report.awaited.extend(&self.awaited);
        self.ended_at = report.behind.is_empty().then(|| self.ended_at.unwrap_or(now));
        let is_waiting = is_catching_up || !report.behind.is_empty();
        self.due = is_waiting.then(|| moment.due(present));
        is_waiting.then(|| WaitReport { foreseen_before: moment.foreseen(analysed), ..report })
    }

    /// Records come due a batch at a time, and none of their time must go on waiting for the next review.
    fn has_more_due(&self, moment: Moment) -> bool {
        self.due.zip(moment.lags.present(moment.now)).is_some_and(|(before, present)| {
            let mut pairs = before.into_iter().zip(moment.due(present));
            pairs.any(|(before, due)| due >= before + EARLY_EXPORT_INTERVAL)
        })
    }
}

impl Moment<'_> {
    /// How much of the deadline of a record that was last seen at `seen` has gone by.
    fn used(&self, seen: CaptureTime) -> Micros {
        // A new agent's first watermark can be ahead of the clock, and take the present with it.
        let age = self.wall.unwrap_or(WallTime::MAX).saturating_since(seen.as_wall());
        // Until a tap is heard, only the time since the start counts. After an upgrade, new agents need some to take over.
        let assumed = self.lags.present(self.now).filter(|_| !self.lags.is_present_fresh());
        let age = assumed.map_or(age, |present| age.min(present.saturating_since(seen)));
        self.lags.used(seen, self.now, self.wall).min(age)
    }

    fn idle(&self, seen: CaptureTime) -> Micros {
        self.cluster.settings.schedule.deadline(seen) - seen
    }

    /// For how long a record could have been closed if the taps had gone on as they ran.
    fn held(&self, seen: CaptureTime) -> Micros {
        // The search for what is due needs older times to be held for longer, which those before the first batches are not.
        if self.lags.precedes_all_feeds(seen) {
            return DAY;
        }
        self.used(seen).saturating_sub(self.idle(seen))
    }

    /// The capture time before which records will come due before the workers can have closed them.
    ///
    /// To wait with those gains nothing. And a busy node needs the time, since its copies and uploads are slow while it
    /// catches up.
    fn foreseen(&self, analysed: CaptureTime) -> CaptureTime {
        let present = self.lags.present(self.now).unwrap_or(CaptureTime::ZERO);
        let due_within = |lead: Micros| {
            let before = first_not(present, |seen| self.held(seen) + lead >= DUE_AFTER);
            let backlog = (before + self.idle(before)).saturating_since(analysed);
            (backlog * self.batch_percent.min(100) / 100 >= lead).then_some(before)
        };
        [FORESIGHT, FORESIGHT / 2].into_iter().find_map(due_within).unwrap_or(CaptureTime::ZERO)
    }

    /// The capture times before which records and bookings are due.
    fn due(&self, present: CaptureTime) -> [CaptureTime; 2] {
        [
            first_not(present, |seen| self.held(seen) >= DUE_AFTER),
            // Unlike a record's, this deadline does not move with the idle timeout.
            first_not(present, |seen| self.used(seen) >= DEFAULT_IDLE_TIMEOUT + DUE_AFTER),
        ]
    }

    fn wait_report(&self, present: CaptureTime, first_present: CaptureTime) -> WaitReport {
        let (cluster, now) = (self.cluster, self.now);
        let schedule = &cluster.settings.schedule;
        let [records_before, bookings_before] = self.due(present);
        let due = Due { records_before, bookings_before };
        let woke = self.lags.woke(now);
        let mut report = WaitReport { due, present, woke, ..WaitReport::default() };
        // Until then a tap's silence may be this node's own fault.
        if self.lags.is_settled(now) {
            // In a new cluster, a tap that has yet to start has been waited for since the first one did.
            let position = Some(cluster.lowest_position())
                .filter(|&time| time > CaptureTime::ZERO)
                .unwrap_or(first_present);
            let reaches = (0..)
                .zip(cluster.taps.iter())
                .filter_map(|(id, tap)| Some((id, self.lags.of(usize::from(id)).reach(tap)?.max(position))));
            let first = first_not(position, |seen| self.lags.precedes_all_feeds(seen));
            let has_lost_time = |reach: CaptureTime| {
                // Since it passed the oldest open record, or the oldest packet that is not booked.
                let oldest = [schedule.silent_before(reach), reach.saturating_sub(DEFAULT_IDLE_TIMEOUT)];
                // Its next batch should have come as long after the batch of that packet as their starts are apart.
                let expected = |seen| reach - cluster.layout.floor(seen);
                oldest
                    .into_iter()
                    .map(|seen| seen.max(first))
                    .any(|seen| self.used(seen) > expected(seen) + LONG_WAIT)
            };
            let slowest = reaches.clone().map(|(_, reach)| reach).min().unwrap_or(present);
            let is_behind = |&(id, reach): &(TapId, CaptureTime)| {
                if self.lags.silence(id.into(), now) > LONG_WAIT {
                    // A shard that has moved here lacks all that the tap sent after the shard's last commit. Beside a
                    // late tap, that is many seconds. But a shard that has reached the slowest tap waits for that one.
                    let given_up = cluster.taps[usize::from(id)].given_up;
                    return has_lost_time(reach)
                        || (position < slowest && has_lost_time(position.max(given_up).min(reach)));
                }
                reach == slowest && has_lost_time(reach)
            };
            let stand = |(id, reach)| (id, self.lags.stand(id, reach, now));
            report.behind = reaches.filter(is_behind).map(stand).collect();
            report.reach = Some(slowest);
        }
        report
    }
}

/// Finds by bisection the first time for which `is_due` is false, or else `until`.
fn first_not(until: CaptureTime, is_due: impl Fn(CaptureTime) -> bool) -> CaptureTime {
    let (mut low, mut high) = (CaptureTime::ZERO, until);
    while low < high {
        let middle = low + (high - low) / 2;
        if is_due(middle) {
            low = middle + MICROSECOND;
        } else {
            high = middle;
        }
    }
    low
}
