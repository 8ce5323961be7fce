//! What one poll of an interface gives.

use std::ops::Range;
use std::sync::Arc;

use crosstap_packet::{Frame, FrameNotes, LiveFrame};
use crosstap_timing::{CaptureTime, Micros};

use super::filter::PLAIN_TCP_BYTES;
use super::mapping::Mapping;

const PREFETCH_FRAMES: usize = 24;
/// Ethernet, IPv6, and TCP with timestamps.
const USUAL_HEADER_BYTES: u16 = 14 + 40 + 32;

/// What an interface has to tell since the last round. Take its gap first, then its frames, then its watermark.
pub struct PollRound {
    /// Frames may be missing between the last round's watermark, less the interface's `counter_delay_us`, and this time.
    pub gap_until: Option<CaptureTime>,
    /// Frames that the card, its driver or the rings lost.
    pub dropped: u64,
    /// False while the interface is disabled or has no carrier. That time is a gap too.
    pub is_up: bool,
    /// The card merges segments in a way that cannot be undone (LRO). A round with merged frames is then a gap too.
    pub has_lro: bool,
    /// Frames come fast, or the reader is behind.
    pub is_rushed: bool,
    /// The furthest that a frame which this poll has found was moved from its timestamp.
    pub moved: Micros,
    /// No later round has an earlier frame.
    pub watermark: CaptureTime,
    pub(super) frames: Arc<RingFrames>,
}

/// Frames in time order. The interface keeps their slots from the kernel for as long as a round shares this value.
pub(super) struct RingFrames {
    pub list: Vec<WaitingFrame>,
    pub rings: Arc<[Arc<Mapping>]>,
    pub link_type: u16,
}

/// A frame in a ring. All but its bytes is here, so a thread that leaves the parsing to others need not touch the ring.
#[derive(Clone, Copy, Default)]
pub(super) struct WaitingFrame {
    pub time_ns: u64,
    pub offset: u32,
    pub wire_len: u32,
    pub len: u16,
    pub ring: u8,
    pub is_merged: bool,
    pub notes: FrameNotes,
}

impl PollRound {
    pub fn frame_count(&self) -> usize {
        self.frames.list.len()
    }

    /// The frames in time order.
    #[inline]
    pub fn frames(&self) -> impl ExactSizeIterator<Item = LiveFrame<'_>> {
        self.some_frames(0..self.frame_count())
    }

    /// The frames at these places. Their bytes are fetched from memory ahead of their turn.
    #[inline]
    pub fn some_frames(&self, places: Range<usize>) -> impl ExactSizeIterator<Item = LiveFrame<'_>> {
        let (list, rings, link_type) =
            (&self.frames.list[places], &self.frames.rings[..], self.frames.link_type);
        let mut later = list.get(PREFETCH_FRAMES..).unwrap_or_default().iter();
        list.iter().map(move |waiting| {
            if let Some(later) = later.next() {
                let is_plain = u32::from(later.len) == PLAIN_TCP_BYTES;
                let headers_len = if is_plain { USUAL_HEADER_BYTES } else { later.len };
                rings[usize::from(later.ring)].prefetch(later.offset, headers_len.into());
            }
            // SAFETY: the ring has found the frame, and its slot is held while this round exists.
            let data = unsafe { rings[usize::from(waiting.ring)].bytes(waiting.offset, waiting.len.into()) };
            let frame = Frame {
                time: CaptureTime::from_micros(waiting.time_ns / 1000),
                link_type,
                wire_len: waiting.wire_len,
                data,
            };
            (frame, waiting.notes)
        })
    }
}
