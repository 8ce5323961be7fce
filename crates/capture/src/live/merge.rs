//! Puts the frames of all rings in time order.

use std::collections::VecDeque;

use super::round::Waiting;

/// A frame is moved past this many others as it is added. If that is not enough, all its ring's frames are sorted.
const MOST_PASSED: usize = 64;

pub(super) struct Merge {
    queues: Vec<Queue>,
}

/// One ring's frames. They come nearly in order: several CPUs share a ring, and stamp a frame before they copy it.
/// Different threads may fill the queues, so those share no cache line.
#[derive(Clone, Default)]
#[repr(align(64))]
pub(super) struct Queue {
    frames: VecDeque<Waiting>,
    latest_ns: u64,
    is_unsorted: bool,
}

impl Merge {
    pub fn new(rings: usize) -> Merge {
        Merge { queues: vec![Queue::default(); rings] }
    }

    /// One for each ring, in the rings' order.
    pub fn queues(&mut self) -> &mut [Queue] {
        &mut self.queues
    }

    /// The latest time of any frame so far.
    pub fn latest_ns(&self) -> u64 {
        self.queues.iter().fold(0, |latest_ns, queue| latest_ns.max(queue.latest_ns))
    }

    /// Fills the empty list `due` with the frames from before this time, in time order.
    pub fn take_before(&mut self, time_ns: u64, due: &mut Vec<Waiting>) {
        for Queue { frames, is_unsorted, .. } in &mut self.queues {
            if std::mem::take(is_unsorted) {
                frames.make_contiguous().sort_by_key(|frame| frame.time_ns);
            }
            let (count, (front, back)) =
                (frames.partition_point(|frame| frame.time_ns < time_ns), frames.as_slices());
            due.extend_from_slice(&front[..count.min(front.len())]);
            due.extend_from_slice(&back[..count.saturating_sub(front.len())]);
            frames.drain(..count);
        }
        // This sort merges the runs that it finds.
        due.sort_by_key(|frame| frame.time_ns);
    }
}

impl Queue {
    #[inline]
    pub fn add(&mut self, frame: Waiting) {
        self.frames.push_back(frame);
        if frame.time_ns >= self.latest_ns {
            self.latest_ns = frame.time_ns;
        } else if !self.is_unsorted {
            self.move_last_forward();
        }
    }

    #[inline(never)]
    fn move_last_forward(&mut self) {
        for at in (1..self.frames.len()).rev().take(MOST_PASSED) {
            if self.frames[at - 1].time_ns <= self.frames[at].time_ns {
                return;
            }
            self.frames.swap(at - 1, at);
        }
        self.is_unsorted = true;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_frames_go_among_those_that_wait_and_behind_their_rings_equals() {
        for late_ns in [0, 5, 1000] {
            let frames = Vec::from_iter((0..3000).map(|offset| Waiting {
                time_ns: u64::from(1000 + offset / 4) - if offset % 7 == 0 { late_ns } else { 0 },
                ring: (offset % 3) as u8,
                offset,
                wire_len: 0,
                len: 0,
                segment_len: None,
                restamped: false,
            }));
            let (mut merge, mut taken) = (Merge::new(3), Vec::new());
            for (some, due_ns) in frames.chunks(1000).zip([1200 - late_ns, 1400 - late_ns, u64::MAX]) {
                some.iter().for_each(|&frame| merge.queues()[usize::from(frame.ring)].add(frame));
                merge.take_before(due_ns, taken.push_mut(Vec::new()));
            }
            let taken = taken.concat();
            assert!(taken.is_sorted_by_key(|frame| (frame.time_ns, frame.ring, frame.offset)));
            assert_eq!((taken.len(), merge.latest_ns()), (3000, 1749));
        }
    }
}
