//! When records are due, and how many have missed that.
//!
//! Only a node that hears the taps knows when a deadline began, but a file can wait in the outbox until after
//! that node has stopped. So a commit records the start of each deadline in wall-clock time, and any node can
//! work out later how late the file is.

use super::lag::LagTracker;
use crate::state::{ClusterState, Deadline, OutboxFile, Silence, Tap};
use crosstap_timing::{CaptureTime, EXPORT_ALLOWANCE, Micros, SteadyTime, WallTime};

/// One instant on the node's steady clock and on the cluster's wall clock.
#[derive(Clone, Copy)]
pub(crate) struct BothClocks {
    pub steady: SteadyTime,
    pub wall: WallTime,
}

/// When the deadline of a record began. Recorded traffic has none.
pub(crate) fn start(
    cluster: &ClusterState,
    lags: &LagTracker,
    now: BothClocks,
    last_seen: CaptureTime,
) -> Option<WallTime> {
    let was_live =
        |tap: &Tap| tap.feed.is_some_and(|feed| feed.live) && tap.until.is_none_or(|until| last_seen < until);
    cluster.taps.iter().any(was_live).then(|| lags.start(last_seen, now))
}

/// How late a file's records are if it reaches the sink at a given time.
pub(crate) struct Lateness {
    pub late_records: u64,
    pub worst_delay: Micros,
}

impl Lateness {
    pub fn of(file: &OutboxFile, cluster: &ClusterState, wall: WallTime) -> Lateness {
        let delay = |deadline: &Deadline| match deadline.silence {
            // The clock that dated it was ahead, and has been set right or outvoted since.
            Silence::Since(seen) if deadline.start > wall + EXPORT_ALLOWANCE => {
                wall.saturating_since(seen.as_wall())
            }
            _ => wall.saturating_since(deadline.start),
        };
        let late = file
            .deadlines
            .iter()
            .filter(|due| delay(due) > due.silence.length(&cluster.settings.schedule) + EXPORT_ALLOWANCE);
        Lateness {
            late_records: late.map(|deadline| deadline.records).sum(),
            worst_delay: file.deadlines.iter().map(delay).max().unwrap_or(Micros::ZERO),
        }
    }
}
