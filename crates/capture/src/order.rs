//! How far a capture's timestamps are from being in order, as a first reading finds it.

use std::collections::VecDeque;

use crosstap_packet::{Frame, Parser};
use crosstap_timing::{CaptureTime, Micros};

use crate::sorter::{MAX_HELD_BYTES, held_bytes};
use crate::timeline::JUMP;

/// How exactly lateness is measured.
const MARK_BYTES: usize = 16 << 10;
/// A clock steps back once in a while, and a writer may leave a stray timestamp. Clocks take turns if TCP leaps
/// back this often, and at least once in so many frames.
const MIN_TURNS: u64 = 3;
const FRAMES_PER_TURN: u64 = 1000;
/// The middle frame is picked from no more than this many, which are evenly spaced.
const MAX_SAMPLES: usize = 64;

#[derive(Clone, Copy, Debug, Default)]
pub struct StampOrder {
    pub frames: u64,
    /// The highest timestamp.
    pub last: CaptureTime,
    /// The timestamp of a frame near the middle. Unlike a mean, it is not moved by a wild one.
    pub middle: CaptureTime,
    /// What a sorter must hold to put every frame in its place. Zero if they are all in order.
    pub late_bytes: usize,
    /// The most by which a frame raised the highest timestamp.
    pub longest_silence: Micros,
    leaps_back: u64,
    lacks_stamps: bool,
}

impl StampOrder {
    /// Whether every frame has a timestamp, and none is before an earlier frame's. Then no time needs a repair.
    pub fn is_perfect(&self) -> bool {
        self.late_bytes == 0 && !self.lacks_stamps
    }

    /// Whether frames are stamped by clocks that are too far apart for sorting, so that no one time line fits them.
    pub fn has_two_clocks(&self) -> bool {
        self.leaps_back >= MIN_TURNS.max(self.frames / FRAMES_PER_TURN)
    }
}

#[derive(Clone, Default)]
pub(crate) struct OrderFinder {
    pub order: StampOrder,
    previous: CaptureTime,
    /// What a sorter would hold of all frames so far.
    bytes: usize,
    /// The highest timestamp before each of the latest [`MARK_BYTES`] began, and the bytes until then.
    marks: VecDeque<(CaptureTime, usize)>,
    next_mark_bytes: usize,
    samples: Vec<CaptureTime>,
    /// A frame is a sample if its number has none of these bits.
    sample_mask: u64,
}

impl OrderFinder {
    /// A frame without a timestamp has time zero.
    #[inline(always)]
    pub fn add(&mut self, Frame { time, link_type, wire_len, data }: Frame) {
        if self.bytes >= self.next_mark_bytes {
            self.mark();
        }
        (self.order.frames, self.bytes) = (self.order.frames + 1, self.bytes + held_bytes(data.len()));
        if time == CaptureTime::ZERO {
            self.order.lacks_stamps = true;
            return;
        }
        if self.order.frames & self.sample_mask == 0 {
            self.sample(time);
        }
        if time < self.order.last {
            self.add_late(time);
            self.order.leaps_back +=
                u64::from(time + JUMP < self.previous && is_tcp(link_type, wire_len, data));
        } else if time - self.order.last > self.order.longest_silence && self.order.last > CaptureTime::ZERO {
            self.order.longest_silence = time - self.order.last;
        }
        (self.order.last, self.previous) = (self.order.last.max(time), time);
    }

    #[cold]
    fn sample(&mut self, time: CaptureTime) {
        self.samples.push(time);
        self.order.middle = self.samples[self.samples.len() / 2];
        if self.samples.len() == MAX_SAMPLES {
            self.samples = self.samples.iter().skip(1).step_by(2).copied().collect();
            self.sample_mask = self.sample_mask << 1 | 1;
        }
    }

    #[cold]
    fn mark(&mut self) {
        self.marks.push_back((self.order.last, self.bytes));
        self.next_mark_bytes = self.bytes + MARK_BYTES;
        if self.marks.len() > MAX_HELD_BYTES / MARK_BYTES + 1 {
            self.marks.pop_front();
        }
    }

    #[cold]
    fn add_late(&mut self, time: CaptureTime) {
        let earlier = self.marks.partition_point(|&(last, _)| last <= time);
        let (_, since_bytes) = self.marks[earlier.saturating_sub(1)];
        self.order.late_bytes = self.order.late_bytes.max(self.bytes - since_bytes).min(MAX_HELD_BYTES);
    }
}

/// Taking a frame's fields one by one lets the caller keep them in registers.
#[cold]
fn is_tcp(link_type: u16, wire_len: u32, data: &[u8]) -> bool {
    Parser::default().parse(&Frame { time: CaptureTime::ZERO, link_type, wire_len, data }).is_ok()
}
