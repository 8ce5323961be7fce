//! What a node knows of the time, and commits with its shards for their next owners.

use crosstap_packet::TapId;
use crosstap_timing::{CaptureTime, Micros, WallTime};

/// Lets a shard's next owner work out when the deadlines of its open records began, and for how long a tap has been away. The
/// agents that knew may be gone by then.
#[derive(Clone, Debug, Default)]
pub struct Dates {
    /// The least by which the slowest tap has trailed the wall clock.
    pub least_lag: Option<Micros>,
    /// The open batches that a tap has held up for much longer, in order: where each starts, and when its deadline began, by
    /// the wall clock. No later packet's began sooner.
    pub held: Vec<(CaptureTime, WallTime)>,
    /// How far all live taps had sealed. On a narrow link that is far beyond what they had told the times of.
    pub sealed: CaptureTime,
    /// The taps that had lost time, each with how far it had come. That is zero if the node did not know.
    pub behind: Vec<(TapId, CaptureTime)>,
    /// The present then, if any had.
    pub present: CaptureTime,
}
