//! What has become of a slice.

use crosstap_slice::Slice;
use crosstap_timing::CaptureTime;

/// A slice that has left the buffer.
#[derive(Clone, Debug)]
pub struct Ack {
    /// The start of its grid step.
    pub step_start: CaptureTime,
    pub slice: Slice,
    pub status: AckStatus,
    /// Whether the cluster may have counted the packets of this refused slice all the same: from an earlier agent of
    /// the tap, or before the shard's state was lost. For overlap, it says that the other agent may not have them after all.
    pub is_doubtful: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AckStatus {
    /// Its packets are, or will be, in exactly one exported record each.
    Counted,
    /// The shard went on without it. Its packets are in no record, unless it [`is_doubtful`](Ack::is_doubtful).
    Refused,
    /// It was never sent, because the buffer overflowed, or for its size, its clock or damage on the disk. Its packets are in no record.
    Dropped,
    /// In a takeover, the tap's other agent has captured the same time, and answers for it.
    Overlap,
}
