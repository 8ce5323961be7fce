//! Copies of frames, given back in time order.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use crosstap_packet::Frame;

/// A copy of a frame, ordered by time and then by position in the file.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Held {
    pub time_us: u64,
    pub position: u64,
    /// `time_us` is not the frame's own.
    pub restamped: bool,
    /// Frames may be missing before it, or the clock stepped there.
    pub after_gap: bool,
    pub seam: Seam,
    pub link_type: u16,
    pub wire_len: u32,
    pub data: Vec<u8>,
}

/// What stands between a frame and the one before it in the stream.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Seam {
    #[default]
    None,
    /// The header of a file that was joined on, as with `cat`.
    Header,
    /// The start of a file whose place the caller has checked.
    NextFile,
}

impl Held {
    pub fn frame(&self) -> Frame<'_> {
        Frame { time_us: self.time_us, link_type: self.link_type, wire_len: self.wire_len, data: &self.data }
    }

    fn bytes(&self) -> usize {
        size_of::<Held>() + self.data.capacity()
    }
}

/// Most frames come in order and only pass through a queue. The late ones pay for a heap.
#[derive(Default)]
pub(crate) struct Sorter {
    in_order: VecDeque<Held>,
    late: BinaryHeap<Reverse<Held>>,
    bytes: usize,
}

impl Sorter {
    pub fn push(&mut self, frame: Held) {
        self.bytes += frame.bytes();
        if self.in_order.back().is_some_and(|last| last.time_us > frame.time_us) {
            self.late.push(Reverse(frame));
        } else {
            self.in_order.push_back(frame);
        }
    }

    pub fn first_us(&self) -> Option<u64> {
        self.in_order
            .front()
            .into_iter()
            .chain(self.late.peek().map(|late| &late.0))
            .map(|held| held.time_us)
            .min()
    }

    /// The frames that came in order, newest first.
    pub fn newest(&self) -> impl Iterator<Item = &Held> {
        self.in_order.iter().rev()
    }

    pub fn pop(&mut self) -> Option<Held> {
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
