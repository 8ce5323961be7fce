//! When records are due, and how many have missed that.
//!
//! Only a node that hears the taps knows when a deadline began, but a file can wait in the outbox until after
//! that node has stopped. So a commit records the start of each deadline in wall-clock time, and any node can
//! work out later how late the file is.

use super::lag::LagTracker;
use crate::state::{ClusterState, Deadline, OutboxFile, Tap};
use crosstap_timing::{CaptureTime, EXPORT_ALLOWANCE_US, Micros, SteadyTime, WallTime};

/// One instant on the node's steady clock and on the cluster's wall clock.
#[derive(Clone, Copy)]
pub(crate) struct BothClocks {
    pub steady: SteadyTime,
    pub wall_us: WallTime,
}

/// When the deadline of a record began. Recorded traffic has none.
pub(crate) fn start_us(
    cluster: &ClusterState,
    lags: &LagTracker,
    now: BothClocks,
    last_seen_us: CaptureTime,
) -> Option<WallTime> {
    let was_live = |tap: &Tap| {
        tap.feed.is_some_and(|feed| feed.live) && tap.until_us.is_none_or(|until_us| last_seen_us < until_us)
    };
    cluster.taps.iter().any(was_live).then(|| lags.start_us(last_seen_us, now))
}

/// How late a file's records are if it reaches the sink at a given time.
pub(crate) struct Lateness {
    pub late_records: u64,
    pub worst_delay_us: Micros,
}

impl Lateness {
    pub fn of(file: &OutboxFile, cluster: &ClusterState, wall_us: WallTime) -> Lateness {
        let delay_us = |deadline: &Deadline| wall_us.saturating_since(deadline.start_us);
        let late = file.deadlines.iter().filter(|due| {
            delay_us(due) > due.silence.length_us(&cluster.settings.schedule) + EXPORT_ALLOWANCE_US
        });
        Lateness {
            late_records: late.map(|deadline| deadline.records).sum(),
            worst_delay_us: file.deadlines.iter().map(delay_us).max().unwrap_or(Micros::ZERO),
        }
    }
}
