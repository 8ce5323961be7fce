//! Puts the frames of all rings in time order.

use std::collections::VecDeque;
use std::ops::Range;

use super::job::{PollJob, RunAll, run_with};
use super::round::WaitingFrame;

/// A frame is moved past this many others as it is added. If that is not enough, all its ring's frames are sorted.
const MOST_PASSED: usize = 64;

/// A [`MergeSection`] has about so many frames of the busiest ring, so that it is merged in the processor's cache.
const SECTION_FRAMES: usize = 1024;

pub(super) struct RingMerge {
    queues: Vec<RingQueue>,
}

/// One ring's frames. They come nearly in order: several CPUs share a ring, and stamp a frame before they copy it.
/// Different threads may fill the queues, so those share no cache line.
#[derive(Clone, Default)]
#[repr(align(64))]
pub(super) struct RingQueue {
    frames: VecDeque<WaitingFrame>,
    latest_ns: u64,
    is_unsorted: bool,
}

/// The job of merging the frames from a span of time.
struct MergeSection<'a> {
    queues: &'a [RingQueue],
    /// Where those frames lie in each queue.
    places: Vec<Range<usize>>,
    merged: &'a mut [WaitingFrame],
}

impl RingMerge {
    pub fn new(rings: usize) -> RingMerge {
        RingMerge { queues: vec![RingQueue::default(); rings] }
    }

    /// One for each ring, in the rings' order.
    pub fn queues(&mut self) -> &mut [RingQueue] {
        &mut self.queues
    }

    /// The latest time of any frame so far.
    pub fn latest_ns(&self) -> u64 {
        self.queues.iter().fold(0, |latest_ns, queue| latest_ns.max(queue.latest_ns))
    }

    /// Replaces the list `due` with the frames from before this time, in time order.
    pub fn take_before(&mut self, time_ns: u64, due: &mut Vec<WaitingFrame>, run_all: &RunAll) {
        for RingQueue { frames, is_unsorted, .. } in &mut self.queues {
            if std::mem::take(is_unsorted) {
                frames.make_contiguous().sort_by_key(|frame| frame.time_ns);
            }
        }
        let queues = &self.queues[..];
        let counts = Vec::from_iter(queues.iter().map(|queue| queue.count_before(time_ns)));
        due.resize(counts.iter().sum(), WaitingFrame::default());
        let (busiest, &count) =
            queues.iter().zip(&counts).max_by_key(|(_, count)| **count).expect("there is a ring");
        let ends_ns =
            busiest.frames.range(..count).step_by(SECTION_FRAMES).skip(1).map(|frame| frame.time_ns);
        let (mut sections, mut places, mut rest) = (Vec::new(), vec![0..0; queues.len()], &mut due[..]);
        for end_ns in ends_ns.chain([time_ns]) {
            for (places, queue) in places.iter_mut().zip(queues) {
                *places = places.end..queue.count_before(end_ns);
            }
            let len: usize = places.iter().map(Range::len).sum();
            let merged = rest.split_off_mut(..len).expect("there is room for all that are due");
            sections.push(MergeSection { queues, places: places.clone(), merged });
        }
        run_with(run_all, &mut sections);
        self.queues.iter_mut().zip(counts).for_each(|(queue, count)| drop(queue.frames.drain(..count)));
    }
}

impl PollJob for MergeSection<'_> {
    fn run(&mut self) {
        let mut free = &mut *self.merged;
        for (queue, &Range { start, end }) in self.queues.iter().zip(&self.places) {
            let (front, back) = queue.frames.as_slices();
            let len = front.len();
            for frames in [
                &front[start.min(len)..end.min(len)],
                &back[start.saturating_sub(len)..end.saturating_sub(len)],
            ] {
                free.split_off_mut(..frames.len()).expect("the places are as many").copy_from_slice(frames);
            }
        }
        // This sort merges the runs that it finds.
        self.merged.sort_by_key(|frame| frame.time_ns);
    }
}

impl RingQueue {
    fn count_before(&self, time_ns: u64) -> usize {
        self.frames.partition_point(|frame| frame.time_ns < time_ns)
    }

    #[inline]
    pub fn add(&mut self, frame: WaitingFrame) {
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

    fn run_backwards(jobs: &mut [&mut dyn PollJob]) {
        jobs.iter_mut().rev().for_each(|job| job.run());
    }

    #[test]
    fn sections_of_uneven_rings_give_the_order_of_one_sort() {
        for equals in [1, 7, 3000] {
            let mut frames = Vec::from_iter((0..40_000).map(|offset| WaitingFrame {
                time_ns: u64::from(offset / equals),
                ring: [2, 0, 2, 3, 2][offset as usize % 5],
                offset,
                ..WaitingFrame::default()
            }));
            let (mut merge, mut due, mut taken) = (RingMerge::new(4), Vec::new(), Vec::new());
            for (some, end) in frames.chunks(8000).zip([7000, 8000, 23_000, 30_000, 50_000]) {
                some.iter().for_each(|&frame| merge.queues()[usize::from(frame.ring)].add(frame));
                merge.take_before(u64::from(end / equals), &mut due, &run_backwards);
                taken.extend(due.iter().map(|frame| frame.offset));
            }
            frames.sort_by_key(|frame| (frame.time_ns, frame.ring));
            assert!(frames.iter().map(|frame| frame.offset).eq(taken), "{equals} frames a nanosecond");
        }
    }

    #[test]
    fn late_frames_go_among_those_that_wait_and_behind_their_rings_equals() {
        for late_ns in [0, 5, 1000] {
            let frames = Vec::from_iter((0..3000).map(|offset| WaitingFrame {
                time_ns: u64::from(1000 + offset / 4) - if offset % 7 == 0 { late_ns } else { 0 },
                ring: (offset % 3) as u8,
                offset,
                ..WaitingFrame::default()
            }));
            let (mut merge, mut taken) = (RingMerge::new(3), Vec::new());
            for (some, due_ns) in frames.chunks(1000).zip([1200 - late_ns, 1400 - late_ns, u64::MAX]) {
                some.iter().for_each(|&frame| merge.queues()[usize::from(frame.ring)].add(frame));
                merge.take_before(due_ns, taken.push_mut(Vec::new()), &run_backwards);
            }
            let taken = taken.concat();
            assert!(taken.is_sorted_by_key(|frame| (frame.time_ns, frame.ring, frame.offset)));
            assert_eq!((taken.len(), merge.latest_ns()), (3000, 1749));
        }
    }
}
