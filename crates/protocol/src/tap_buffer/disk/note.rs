//! What a waiting batch's file says besides its slices, so that a later agent can send it as its own agent would have.

use std::ops::Range;

use crosstap_slice::LostDirection;
use crosstap_timing::{CaptureTime, ClockMove};
use serde::{Deserialize, Serialize};

use crate::spans::Spans;

/// It is stored in postcard encoding, so a change needs a new version of the file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Note {
    /// The one that the agent followed.
    pub(super) cluster: Option<u64>,
    /// Set if the agent went by its host's clock, and had yet to hear whether that was right.
    pub(super) guessed: Option<BootTime>,
    /// Of the slices that await an answer.
    pub(super) packets: u64,
    pub(super) bytes: u64,
    /// Each stands for so many shards in a row.
    pub(super) shards: Vec<(u16, ShardNote)>,
    pub(super) earlier_gap: Option<Range<CaptureTime>>,
    pub(super) tunnels: Vec<Range<CaptureTime>>,
    pub(super) lost_directions: Vec<LostDirection>,
    pub(super) clock_moves: Vec<(CaptureTime, ClockMove)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct ShardNote {
    /// No earlier file has a slice of the shard that is neither counted nor spooled, if it ends by then.
    pub committed: CaptureTime,
    /// The file's slice is there only to be kept, and must not be sent.
    pub is_settled: bool,
    pub gaps: Spans,
}

/// When a host was booted, by the clock that an agent goes by. Two agents that agree on it give frames the same times.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BootTime {
    /// See [`ClockId::host`](crate::clock::ClockId::host). It differs from boot to boot.
    pub host: u64,
    pub at: CaptureTime,
}

impl Note {
    pub(super) fn shards(&self) -> impl Iterator<Item = &ShardNote> {
        self.shards.iter().flat_map(|(count, note)| std::iter::repeat_n(note, usize::from(*count)))
    }
}
