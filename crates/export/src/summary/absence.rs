//! When in a minute a tap was not there. Its seconds are sets, so any number of shards may note the same gap.

use std::ops::Range;

use crosstap_timing::{CaptureTime, MINUTE, SECOND};
use serde::{Deserialize, Serialize};

use super::{Count, Merge};

/// One tap's absence in one minute.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Absence {
    /// Bit n is set if its feed had a gap in second n.
    pub missing_seconds: u64,
    /// The cluster no longer waited for it.
    pub retired: bool,
    /// The tap made records of version 1 partial. That release did not note when a gap was.
    pub has_untimed_gap: bool,
    /// For how many whole minutes just before this one the tap was also missing, at least. Those minutes may have no
    /// file.
    pub earlier_minutes: u64,
    /// Bit n is set if some shard went through second n without it, to count its packets late. Since version 7.
    pub behind_seconds: u64,
    /// The shards whose bookings of this minute may lack such packets: they are still to come, or were given up.
    pub doubts: Count,
    /// A gap that was found late bears on this minute. Only a reader sets this.
    #[serde(skip)]
    pub is_late: bool,
}

impl Absence {
    /// If no tap saw a packet during a gap, only its first minute and this many last ones get a file.
    pub const LAST_MINUTES: u64 = 61;

    pub fn is_in_doubt(&self) -> bool {
        self.doubts.get() > 0
    }

    /// The seconds for which reports treat the tap as missing: those of its gaps, and those that it may still owe.
    pub fn lacking_seconds(&self) -> u64 {
        self.missing_seconds | if self.is_in_doubt() { self.behind_seconds } else { 0 }
    }

    /// The `missing_seconds` of a time within one minute.
    pub(super) fn seconds_of(time: Range<CaptureTime>) -> u64 {
        let start = time.start.floor(MINUTE);
        (1 << (time.end - start).div_ceil(SECOND)) - (1 << ((time.start - start) / SECOND))
    }
}

/// Converts an absence as version 2 stored it.
impl From<(u64, bool)> for Absence {
    fn from((missing_seconds, retired): (u64, bool)) -> Absence {
        Absence { missing_seconds, retired, ..Absence::default() }
    }
}

/// Converts an absence as versions 3 to 6 stored it.
impl From<(u64, bool, bool, u64)> for Absence {
    fn from((missing_seconds, retired, has_untimed_gap, earlier_minutes): (u64, bool, bool, u64)) -> Absence {
        Absence { missing_seconds, retired, has_untimed_gap, earlier_minutes, ..Absence::default() }
    }
}

impl Merge for Absence {
    fn merge(&mut self, other: &Absence) {
        self.missing_seconds |= other.missing_seconds;
        self.behind_seconds |= other.behind_seconds;
        self.doubts.merge(&other.doubts);
        self.retired |= other.retired;
        self.is_late |= other.is_late;
        self.has_untimed_gap |= other.has_untimed_gap;
        self.earlier_minutes = self.earlier_minutes.max(other.earlier_minutes);
    }
}
