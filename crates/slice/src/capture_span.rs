//! The time that a capture covers.

use crosstap_timing::CaptureTime;
use serde::{Deserialize, Serialize};

/// A capture shows what passed its tap in `from_us..until_us`, and says nothing of other times. A stopped capture and a
/// silent link look the same, so that is the time from its first frame to its last, unless its file or the user says more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CaptureSpan {
    /// Zero if it covers the start of any run.
    pub from_us: CaptureTime,
    /// `MAX` if it covers the end of any run, or has yet to end.
    pub until_us: CaptureTime,
    /// The time of its first frame, or `MAX` if it has none. A run begins with the first frame of any tap.
    pub first_us: CaptureTime,
}

impl CaptureSpan {
    /// The span of a source that covers the whole run.
    pub fn complete(first_us: CaptureTime) -> CaptureSpan {
        CaptureSpan { from_us: CaptureTime::ZERO, until_us: CaptureTime::MAX, first_us }
    }
}
