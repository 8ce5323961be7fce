//! The time that a capture covers.

use serde::{Deserialize, Serialize};

/// A capture shows what passed its tap in `from_us..until_us`, and says nothing of other times. A stopped capture and a
/// silent link look the same, so that is the time from its first frame to its last, unless its file or the user says more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CaptureSpan {
    /// Zero if it covers the start of any run.
    pub from_us: u64,
    /// `u64::MAX` if it covers the end of any run, or has yet to end.
    pub until_us: u64,
    /// The time of its first frame, or `u64::MAX` if it has none. A run begins with the first frame of any tap.
    pub first_us: u64,
}

impl CaptureSpan {
    /// The span of a source that covers the whole run.
    pub fn complete(first_us: u64) -> CaptureSpan {
        CaptureSpan { from_us: 0, until_us: u64::MAX, first_us }
    }
}
