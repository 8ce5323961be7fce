//! Copies of frames, given back in time order.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

/// A copy of a frame, ordered by time and then by position in the file.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Held {
    pub time_us: u64,
    pub position: u64,
    /// `time_us` is not the frame's own.
    pub restamped: bool,
    pub link_type: u16,
    pub wire_len: u32,
    pub data: Vec<u8>,
}

impl Held {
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
