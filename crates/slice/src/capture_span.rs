//! The time that a capture covers.

use crosstap_timing::CaptureTime;
use serde::{Deserialize, Serialize};

/// A capture shows what passed its tap in `from..until`, and says nothing of other times. A stopped capture and a
/// silent link look the same, so that is the time from its first frame to its last, unless its file or the user says more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CaptureSpan {
    /// Zero if it covers the start of any run.
    pub from: CaptureTime,
    /// `MAX` if it covers the end of any run, or has yet to end.
    pub until: CaptureTime,
    /// The time of its first frame, or `MAX` if it has none. A run begins with the first frame of any tap.
    pub first: CaptureTime,
}

impl CaptureSpan {
    /// The span of a source that covers the whole run.
    pub fn complete(first: CaptureTime) -> CaptureSpan {
        CaptureSpan { from: CaptureTime::ZERO, until: CaptureTime::MAX, first }
    }
}
