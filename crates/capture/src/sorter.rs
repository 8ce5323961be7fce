//! Sorts frames that were written out of order: it keeps copies, and gives them back in time order.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use crosstap_packet::Frame;
use crosstap_timing::CaptureTime;

/// The most that a sorter holds. Frames that are later than this allows get a stand-in time.
pub(crate) const MAX_HELD_BYTES: usize = 8 << 20;
/// What frames in order need, and what it takes to tell late frames from a clock that stepped back.
const IN_ORDER_BYTES: usize = 16 << 10;
const MIN_DISORDER_BYTES: usize = 512 << 10;

/// What a reader is ready for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sorting {
    pub(crate) max_bytes: usize,
    /// Otherwise frames are held only once there has been disorder, so the first late one is too late.
    pub(crate) holds_always: bool,
}

impl Sorting {
    pub(crate) const UNPREPARED: Sorting = Sorting { max_bytes: MAX_HELD_BYTES, holds_always: false };

    /// See [`StampOrder::late_bytes`](crate::StampOrder::late_bytes).
    pub fn of(late_bytes: usize) -> Sorting {
        match late_bytes {
            0 => Sorting { max_bytes: IN_ORDER_BYTES, holds_always: false },
            _ => Sorting { max_bytes: late_bytes.max(MIN_DISORDER_BYTES), holds_always: true },
        }
    }

    /// Also ready for the next file to begin before this one's end.
    pub fn with_overlap(self) -> Sorting {
        Sorting { max_bytes: MAX_HELD_BYTES, ..self }
    }

    /// The memory that the sorter needs, with the room that its lists and buffers keep spare.
    pub fn memory_bytes(self) -> usize {
        2 * self.max_bytes
    }
}

pub(crate) fn held_bytes(len: usize) -> usize {
    size_of::<HeldFrame>() + len
}

/// A copy of a frame, ordered by time and then by position in the file.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct HeldFrame {
    pub time: CaptureTime,
    pub position: u64,
    /// `time` is not the frame's own.
    pub restamped: bool,
    /// The capture itself has given it a stand-in, which is in its place among the other times.
    pub has_stand_in: bool,
    /// Frames may be missing before it, or the clock stepped there.
    pub after_gap: bool,
    pub seam: FrameSeam,
    pub link_type: u16,
    pub wire_len: u32,
    pub data: Vec<u8>,
}

/// What stands between a frame and the one before it in the stream.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FrameSeam {
    #[default]
    None,
    /// The header of a file that was joined on, as with `cat`.
    Header,
    /// The start of a file whose place the caller has checked.
    NextFile,
}

impl HeldFrame {
    pub fn frame(&self) -> Frame<'_> {
        Frame { time: self.time, link_type: self.link_type, wire_len: self.wire_len, data: &self.data }
    }

    fn bytes(&self) -> usize {
        held_bytes(self.data.len())
    }
}

/// Most frames come in order and only pass through a queue. The late ones pay for a heap.
#[derive(Default)]
pub(crate) struct FrameSorter {
    in_order: VecDeque<HeldFrame>,
    late: BinaryHeap<Reverse<HeldFrame>>,
    bytes: usize,
}

impl FrameSorter {
    pub fn push(&mut self, frame: HeldFrame) {
        self.bytes += frame.bytes();
        if self.in_order.back().is_some_and(|last| last.time > frame.time) {
            self.late.push(Reverse(frame));
        } else {
            self.in_order.push_back(frame);
        }
    }

    pub fn first(&self) -> Option<CaptureTime> {
        self.in_order
            .front()
            .into_iter()
            .chain(self.late.peek().map(|late| &late.0))
            .map(|held| held.time)
            .min()
    }

    /// The frames that came in order, newest first.
    pub fn newest(&self) -> impl Iterator<Item = &HeldFrame> {
        self.in_order.iter().rev()
    }

    pub fn pop(&mut self) -> Option<HeldFrame> {
        // A late frame is earlier than the queue's last, so the heap empties first.
        let first = match (self.in_order.front()?, self.late.peek()) {
            (queued, Some(Reverse(late))) if late < queued => self.late.pop()?.0,
            _ => self.in_order.pop_front()?,
        };
        self.bytes -= first.bytes();
        Some(first)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}
