//! The numbers that the logic runs by.

use crosstap_tcp::Rules;
pub use crosstap_timing::*;
use serde::{Deserialize, Serialize};

/// What is fixed when a cluster is created.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub shards: u16,
    /// The length of a batch. Its multiples are the grid.
    pub step_us: u64,
    pub idle_timeout_us: u64,
    pub max_skew_us: u64,
}

impl Layout {
    pub fn rules(&self) -> Rules {
        Rules { idle_timeout_us: self.idle_timeout_us, max_skew_us: self.max_skew_us }
    }

    /// The grid line at or below `time_us`.
    pub fn floor(&self, time_us: u64) -> u64 {
        time_us - time_us % self.step_us
    }

    /// The grid line at or above `time_us`.
    pub fn ceil(&self, time_us: u64) -> u64 {
        self.floor(time_us.saturating_add(self.step_us - 1))
    }
}

/// What each node may choose anew at every start.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    pub max_lag_us: u64,
    pub commit_interval_us: u64,
    pub failure_timeout_us: u64,
    pub workers: usize,
    pub memory_bytes: u64,
    /// How much unpublished output the node may have on disk before it stops committing.
    pub outbox_bytes: u64,
}

impl Tuning {
    /// The budget less what the program itself, its threads and its sockets take.
    fn usable_bytes(&self) -> u64 {
        self.memory_bytes - (self.memory_bytes / 3).min((24 << 20) + self.memory_bytes / 16)
    }

    /// For slices that wait to be analysed. Past a second or two of traffic they wait as well at the tap.
    pub fn queue_bytes(&self) -> u64 {
        (self.usable_bytes() / 16).min(1 << 30)
    }

    /// For one commit. Six times this may be in memory: the commit being made, the one being stored,
    /// its files being joined, copies from other nodes, shards being loaded or repaired, and files being published.
    pub fn commit_bytes(&self) -> u64 {
        (self.usable_bytes() / 16).min(512 << 20)
    }

    pub fn table_bytes(&self) -> u64 {
        self.usable_bytes() - self.queue_bytes() - 6 * self.commit_bytes()
    }
}
