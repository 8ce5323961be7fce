//! How many segments a frame holds, which offload may have merged from several.

mod observe;

/// A longer frame may have been merged from several segments, each with its own IP ID.
pub const MAX_UNMERGED_BYTES: u32 = 1_460;
/// What the least MTU of IPv6 leaves. Few senders' full segments are shorter.
pub const LEAST_USUAL_BYTES: u32 = 1_208;

/// The size that the segments of one frame are counted in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SegmentSize {
    /// The frame is one segment.
    Whole,
    Known(u32),
    /// Other likely sizes would give another count.
    Guessed(u32),
}

impl SegmentSize {
    pub fn segments_in(self, bytes: u32) -> u32 {
        match self {
            SegmentSize::Whole => 1,
            SegmentSize::Known(size) | SegmentSize::Guessed(size) => bytes.div_ceil(size).max(1),
        }
    }

    pub fn is_guessed(self) -> bool {
        matches!(self, SegmentSize::Guessed(_))
    }
}
