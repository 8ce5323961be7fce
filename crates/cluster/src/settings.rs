//! The numbers that the logic runs by.

use crosstap_slice::Grid;
pub use crosstap_tcp::Rules;
use crosstap_timing::{CaptureTime, Micros};
use serde::{Deserialize, Serialize};

/// What is fixed when a cluster is created.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub shards: u16,
    /// The length of a batch. Its multiples are the grid.
    pub step: Micros,
}

impl Layout {
    /// The grid line at or below `time`.
    pub fn floor(&self, time: CaptureTime) -> CaptureTime {
        Grid::new(self.step).floor(time)
    }

    /// The grid line at or above `time`.
    pub fn ceil(&self, time: CaptureTime) -> CaptureTime {
        Grid::new(self.step).ceil(time)
    }
}

/// What each node may choose anew at every start.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// Unless the cluster state has [another](crate::state::Settings::max_lag).
    pub max_lag: Micros,
    pub commit_interval: Micros,
    pub failure_timeout: Micros,
    pub workers: usize,
    pub memory_bytes: u64,
    /// The [part of it](crate::budget::usable_bytes) that the logic may fill.
    pub usable_bytes: u64,
    /// How much unpublished output the node may have on disk before it stops committing.
    pub outbox_bytes: u64,
}
