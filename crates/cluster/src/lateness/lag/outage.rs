//! Tells when the shards trail because the cluster was down, which counts against no tap.
//!
//! To go on without a tap then would pass the whole outage without it, for records that are late already.

use crosstap_timing::{CaptureTime, EXPORT_ALLOWANCE, PATIENCE, SteadyTime, WallTime};

use super::LagTracker;
use crate::state::ClusterState;

#[derive(Default)]
pub(super) struct Outage {
    /// Whether even the foremost shard has been past its records' deadlines ever since this node returned.
    pub is_catching_up: bool,
    /// The present at a loaded shard's last commit, if that trailed it for a tap's sake.
    pub ran_until: CaptureTime,
    /// When it last saw that no running node had committed anything.
    was_down_at: Option<SteadyTime>,
    /// The present by the wall clock.
    by_clock: Option<CaptureTime>,
}

impl LagTracker {
    /// Call it before each review. `wall` is by the clock that deadlines go by.
    pub fn note_outage(&mut self, cluster: &ClusterState, now: SteadyTime, wall: Option<WallTime>) {
        let position = cluster.highest_position();
        if position == CaptureTime::ZERO {
            return self.outage = Outage::default();
        }
        // Where the shards would be by now. The present alone does not allow for a tap that is steadily late.
        let usual = wall.zip(self.least_lag).map(|(wall, lag)| wall.saturating_sub(lag).as_capture());
        self.outage.by_clock = usual.or(wall.map(WallTime::as_capture));
        let due = usual.or(self.present(now));
        let is_overdue = |time: CaptureTime| due.is_some_and(|due| due > time + self.step + EXPORT_ALLOWANCE);
        self.outage.is_catching_up = match now < self.returned_at() + PATIENCE {
            true => is_overdue(position.max(self.outage.ran_until)),
            false => self.outage.is_catching_up && is_overdue(position),
        };
        if cluster.nodes().all(|(_, member)| member.last_commit == 0) {
            self.outage.was_down_at = Some(now);
        }
    }

    /// Where the live taps should be, until this node has heard one. Its own present then only runs on from the last commit,
    /// however long ago that was.
    pub fn unheard_present(&self) -> Option<CaptureTime> {
        self.outage.by_clock.filter(|_| !self.is_present_fresh)
    }

    /// Whether every tap still has time to come back after an outage, however long it has been away.
    pub(super) fn awaits_all_taps(&self, now: SteadyTime) -> bool {
        self.outage.is_catching_up && now < self.returned_at() + self.max_lag
    }

    /// Whether the shards must wait for the tap, whatever it has lost. After an outage that has made no record late, it has its
    /// usual patience from the nodes' start.
    pub fn excuses(&self, tap: usize, now: SteadyTime) -> bool {
        let has_restarted = self.outage.was_down_at.is_some_and(|at| at >= self.awake_since);
        let (lag, is_patient) = (&self.taps[tap], has_restarted && now < self.awake_since + PATIENCE);
        !lag.is_given_up && (self.outage.is_catching_up || is_patient && lag.awaited_from.is_none())
    }

    fn returned_at(&self) -> SteadyTime {
        self.awake_since.max(self.absence.end)
    }
}
