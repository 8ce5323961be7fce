//! What the buffer asks of its disk, and the answers.

use std::ops::Range;

use crosstap_slice::Slice;
use crosstap_timing::CaptureTime;

use super::Note;

/// Names a batch on the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BatchId {
    pub from: CaptureTime,
    pub to: CaptureTime,
    pub feed: u64,
}

#[derive(Debug)]
pub enum ReadJob {
    /// Go on finding the waiting batches of the tap's other feeds, or begin anew if the last listing has ended. Answer
    /// within a moment, with [`handle_listed`](super::TapBuffer::handle_listed).
    List,
    /// Answer with [`handle_read`](super::TapBuffer::handle_read). The shards are in order, and some may have no slice.
    Read { id: BatchId, shards: Vec<u16> },
}

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "one runs at a time")]
pub enum WriteJob {
    /// Store it, so that it outlasts a power cut.
    Write(BatchWrite),
    Release(Release),
}

#[derive(Debug)]
pub struct BatchWrite {
    pub id: BatchId,
    pub lossy: bool,
    /// Gaps in time whose files are written already. The write fails unless they are noted beside the kept packets.
    pub earlier_gaps: Vec<Range<CaptureTime>>,
    /// Whether `slices` are all that the batch had.
    pub is_whole: bool,
    /// `None` if it waits for nothing, and is only to be kept.
    pub note: Option<Note>,
    pub slices: Vec<Slice>,
}

/// The batch no longer waits. Each of its slices has been answered or given to the spool, unless it is damaged.
#[derive(Clone, Copy, Debug)]
pub struct Release {
    pub id: BatchId,
    /// The file is all that is left of some packets.
    pub is_damaged: bool,
    /// Its clock was wrong, or cannot be checked any more. It must not stand for its time in a search.
    pub is_mistimed: bool,
}

/// The end of a listing.
#[derive(Debug, Default)]
pub struct BatchList {
    /// They must have this feed's sharding and step.
    pub batches: Vec<(BatchId, Note)>,
    /// An I/O error may have hidden some.
    pub has_failed: bool,
}

/// What the disk has of the shards that were asked for.
#[derive(Debug, Default)]
pub struct BatchRead {
    pub slices: Vec<Slice>,
    /// The shard and the packets of each slice whose bytes are wrong.
    pub damaged: Vec<(u16, u32)>,
    /// Likewise for those that met an I/O error.
    pub failed: Vec<(u16, u32)>,
}

/// Why a file does not say which slices it has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadFault {
    Gone,
    Damaged,
    /// An I/O error, which may pass.
    Failed,
}
