//! When in a minute a tap was not there. It is a set, so any number of shards may note the same gap.

use serde::{Deserialize, Serialize};

use super::Merge;

/// One tap's absence in one minute.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Absence {
    /// Bit n is set if its feed had a gap in second n.
    pub missing_seconds: u64,
    /// The cluster no longer waited for it.
    pub retired: bool,
    /// It made records of version 1 partial. That release did not note when a gap was.
    pub has_untimed_gap: bool,
    /// It was also missing for all of so many minutes just before this one, and perhaps for more. Those need have
    /// no file.
    pub earlier_minutes: u64,
}

impl Absence {
    /// Of a gap in which no tap saw a packet, only the first minute and so many last ones get a file.
    pub const LAST_MINUTES: u64 = 61;
}

/// As version 2 stored it.
impl From<(u64, bool)> for Absence {
    fn from((missing_seconds, retired): (u64, bool)) -> Absence {
        Absence { missing_seconds, retired, ..Absence::default() }
    }
}

impl Merge for Absence {
    fn merge(&mut self, other: &Absence) {
        self.missing_seconds |= other.missing_seconds;
        self.retired |= other.retired;
        self.has_untimed_gap |= other.has_untimed_gap;
        self.earlier_minutes = self.earlier_minutes.max(other.earlier_minutes);
    }
}
