//! Tells the workers which taps hold records up, and what is due meanwhile. `worker/wait.rs` acts on it.

use std::collections::BTreeSet;

use crosstap_conntrack::Due;
use crosstap_packet::TapId;
use crosstap_timing::{
    BUSY_DUE_AFTER_US, CATCH_UP_US, CaptureTime, DEFAULT_COMMIT_INTERVAL_US, DEFAULT_IDLE_TIMEOUT_US,
    DUE_AFTER_US, EARLY_EXPORT_INTERVAL_US, FORESIGHT_US, LONG_WAIT_US, MICROSECOND, Micros, SILENT_US,
    SteadyTime, WallTime,
};

use super::LagTracker;
use crate::state::ClusterState;
use crate::worker::{Progress, Wait, WaitReport};

#[derive(Default)]
pub(crate) struct Waits {
    next_review: SteadyTime,
    /// While a shard waits or catches up: what was due at the last review, as records, busy ones and bookings.
    due_us: Option<[CaptureTime; 3]>,
    /// When the taps that were waited for came back, or were given up on.
    ended_at: Option<SteadyTime>,
    /// The taps of every wait from which some shard of this node has not caught up.
    awaited: BTreeSet<TapId>,
    /// The present at which those waits were last reviewed, here or by a shard's last owner.
    reviewed_us: CaptureTime,
    /// Where its slowest shard was at the last review, and since when.
    stand: (CaptureTime, SteadyTime),
    /// When this node first knew the present, in capture time.
    first_present_us: Option<CaptureTime>,
}

/// What a node knows of the taps and the time at one moment.
#[derive(Clone, Copy)]
pub(crate) struct Moment<'a> {
    pub cluster: &'a ClusterState,
    pub lags: &'a LagTracker,
    pub now: SteadyTime,
    /// By the clock that deadlines go by, if that is known.
    pub wall_us: Option<WallTime>,
    /// How long the workers take for a batch, as a share of its length.
    pub workers_percent: u64,
}

#[derive(PartialEq)]
pub(crate) enum WaitStage {
    Waiting,
    CatchingUp,
}

impl Waits {
    pub fn stage(&self) -> Option<WaitStage> {
        self.due_us.map(|_| if self.ended_at.is_some() { WaitStage::CatchingUp } else { WaitStage::Waiting })
    }

    /// A shard that moves has its slices sent again, to a node that has to catch up from its last commit. So it stays
    /// for now, unless this node is simply too slow.
    pub fn keeps_shards(&self, now: SteadyTime) -> bool {
        self.due_us.and(self.ended_at).is_some_and(|ended_at| now < ended_at + CATCH_UP_US)
    }

    /// Goes on with the wait that a loaded shard was in.
    pub fn resume(&mut self, wait: Wait, cluster: &ClusterState, lags: &mut LagTracker, now: SteadyTime) {
        if !wait.taps.is_empty() {
            // The move has used up time of what is due.
            self.next_review = SteadyTime::ZERO;
        }
        if !Wait::has_lapsed(wait.present_us, lags.woke_us(now)) {
            self.awaited.extend(wait.taps);
            self.reviewed_us = self.reviewed_us.max(wait.present_us);
        }
        for (tap, reach_us) in wait.behind {
            // Another shard may have been committed later.
            let from_us = if reach_us == CaptureTime::ZERO {
                CaptureTime::ZERO
            } else {
                reach_us.max(cluster.highest_position_us())
            };
            lags.resume_wait(now, tap, from_us..wait.present_us);
        }
    }

    /// Returns what to tell the workers, if anything.
    pub fn review(&mut self, moment: Moment, progress: &Progress) -> Option<WaitReport> {
        let (now, analysed_us) = (moment.now, progress.analysed_us.unwrap_or(CaptureTime::ZERO));
        if !moment.lags.knows_present(now) || (now < self.next_review && !self.has_more_due(moment)) {
            return None;
        }
        (self.next_review, self.due_us) = (now + EARLY_EXPORT_INTERVAL_US, None);
        // Recorded traffic has no present, and no deadline.
        let present_us = moment.lags.present_us(now)?;
        let mut report = moment.wait_report(present_us, *self.first_present_us.get_or_insert(present_us));
        let is_catching_up = progress.is_waiting;
        if self.stand.0 != analysed_us {
            self.stand = (analysed_us, now);
        }
        // Its slowest shard stands for the taps that are behind now, and so is not catching up from an earlier wait.
        let stands = !report.behind.is_empty() && now > self.stand.1 + LONG_WAIT_US;
        if !is_catching_up || stands || Wait::has_lapsed(self.reviewed_us, report.woke_us) {
            self.awaited.clear();
        }
        self.reviewed_us = report.present_us;
        self.awaited.extend(report.behind.iter().map(|&(tap, _)| tap));
        report.awaited.extend(&self.awaited);
        self.ended_at = report.behind.is_empty().then(|| self.ended_at.unwrap_or(now));
        let is_waiting = is_catching_up || !report.behind.is_empty();
        self.due_us = is_waiting.then(|| moment.due_us(present_us));
        is_waiting.then(|| WaitReport { foreseen_before_us: moment.foreseen_us(analysed_us), ..report })
    }

    /// Records come due a batch at a time, and none of their time must go on waiting for the next review.
    fn has_more_due(&self, moment: Moment) -> bool {
        self.due_us.zip(moment.lags.present_us(moment.now)).is_some_and(|(before_us, present_us)| {
            let mut pairs = before_us.into_iter().zip(moment.due_us(present_us));
            pairs.any(|(before_us, due_us)| due_us >= before_us + EARLY_EXPORT_INTERVAL_US)
        })
    }
}

impl Moment<'_> {
    /// How much of the deadline of a record that was last seen at `seen_us` has gone by.
    fn used_us(&self, seen_us: CaptureTime) -> Micros {
        // A tap that was cut off sealed its batches long before they were heard. Any tap's take a moment to arrive.
        let sealed_us = self.lags.sealed_since_us(seen_us, self.now).saturating_sub(SILENT_US);
        // A new agent's first watermark can be ahead of the clock, and take the present with it.
        let age_us = self.wall_us.unwrap_or(WallTime::MAX).saturating_since(seen_us.as_wall());
        self.lags.used_us(seen_us, self.now).max(sealed_us).min(age_us)
    }

    fn idle_us(&self, seen_us: CaptureTime) -> Micros {
        self.cluster.settings.schedule.deadline_us(seen_us) - seen_us
    }

    /// For how long a record could have been closed if the taps had gone on as they ran.
    fn held_us(&self, seen_us: CaptureTime) -> Micros {
        self.used_us(seen_us).saturating_sub(self.idle_us(seen_us))
    }

    /// The capture time before which records will come due before the workers can have closed them.
    ///
    /// To wait with those gains nothing. And a busy node needs the time, since its copies and uploads are slow while it
    /// catches up.
    fn foreseen_us(&self, analysed_us: CaptureTime) -> CaptureTime {
        let present_us = self.lags.present_us(self.now).unwrap_or(CaptureTime::ZERO);
        let due_within = |lead_us: Micros| {
            let before_us = first_not(present_us, |seen_us| self.held_us(seen_us) + lead_us >= DUE_AFTER_US);
            let backlog_us = (before_us + self.idle_us(before_us)).saturating_since(analysed_us);
            (backlog_us * self.workers_percent.min(100) / 100 >= lead_us).then_some(before_us)
        };
        [FORESIGHT_US, FORESIGHT_US / 2].into_iter().find_map(due_within).unwrap_or(CaptureTime::ZERO)
    }

    /// The capture times before which records, those of busy connections, and bookings are due.
    fn due_us(&self, present_us: CaptureTime) -> [CaptureTime; 3] {
        // Busy connections' extra time is taken from a failover's, and is of use only if the wait ends within it.
        let busy_after_us = |seen_us| {
            let ends_first = self.lags.max_lag_us() + DEFAULT_COMMIT_INTERVAL_US
                <= self.idle_us(seen_us) + BUSY_DUE_AFTER_US;
            if ends_first { BUSY_DUE_AFTER_US } else { DUE_AFTER_US }
        };
        [
            first_not(present_us, |seen_us| self.held_us(seen_us) >= DUE_AFTER_US),
            first_not(present_us, |seen_us| self.held_us(seen_us) >= busy_after_us(seen_us)),
            // Unlike a record's, this deadline does not move with the idle timeout.
            first_not(present_us, |seen_us| self.used_us(seen_us) >= DEFAULT_IDLE_TIMEOUT_US + DUE_AFTER_US),
        ]
    }

    fn wait_report(&self, present_us: CaptureTime, first_present_us: CaptureTime) -> WaitReport {
        let (cluster, now) = (self.cluster, self.now);
        let schedule = &cluster.settings.schedule;
        let delay_us = |seen_us| self.lags.delay_us(seen_us, now);
        let [records_before_us, busy_before_us, bookings_before_us] = self.due_us(present_us);
        let due = Due { records_before_us, bookings_before_us };
        let woke_us = self.lags.woke_us(now);
        let mut report = WaitReport { due, busy_before_us, present_us, woke_us, ..WaitReport::default() };
        // Until then a tap's silence may be this node's own fault.
        if self.lags.is_settled(now) {
            // In a new cluster, a tap that has yet to start has been waited for since the first one did.
            let position_us = Some(cluster.lowest_position_us())
                .filter(|&us| us > CaptureTime::ZERO)
                .unwrap_or(first_present_us);
            let reaches_us = (0..).zip(cluster.taps.iter()).filter_map(|(id, tap)| {
                Some((id, self.lags.of(usize::from(id)).reach_us(tap)?.max(position_us)))
            });
            let has_lost_time = |reach_us: CaptureTime| {
                // Since it passed the oldest open record, or the oldest packet that is not booked.
                let oldest_us =
                    [schedule.silent_before_us(reach_us), reach_us.saturating_sub(DEFAULT_IDLE_TIMEOUT_US)];
                // Its next batch should have come as long after the batch of that packet as their starts are apart.
                let expected_us = |seen_us| reach_us - cluster.layout.floor(seen_us);
                oldest_us.into_iter().any(|seen_us| delay_us(seen_us) > expected_us(seen_us) + LONG_WAIT_US)
            };
            let slowest_us = reaches_us.clone().map(|(_, reach_us)| reach_us).min().unwrap_or(present_us);
            let is_behind = |&(id, reach_us): &(TapId, CaptureTime)| {
                if self.lags.silence_us(id.into(), now) > LONG_WAIT_US {
                    // A shard that has moved here lacks all that the tap sent after the shard's last commit. Beside a
                    // late tap, that is many seconds. But a shard that has reached the slowest tap waits for that one.
                    let given_up_us = cluster.taps[usize::from(id)].given_up_us;
                    return has_lost_time(reach_us)
                        || (position_us < slowest_us
                            && has_lost_time(position_us.max(given_up_us).min(reach_us)));
                }
                reach_us == slowest_us && has_lost_time(reach_us)
            };
            let stand = |(id, reach_us)| (id, self.lags.stand_us(id, reach_us, now));
            report.behind = reaches_us.filter(is_behind).map(stand).collect();
            report.reach_us = Some(slowest_us);
        }
        report
    }
}

/// The time up to `until_us` from which `is_due` no longer holds.
fn first_not(until_us: CaptureTime, is_due: impl Fn(CaptureTime) -> bool) -> CaptureTime {
    let (mut low_us, mut high_us) = (CaptureTime::ZERO, until_us);
    while low_us < high_us {
        let middle_us = low_us + (high_us - low_us) / 2;
        if is_due(middle_us) {
            low_us = middle_us + MICROSECOND;
        } else {
            high_us = middle_us;
        }
    }
    low_us
}
