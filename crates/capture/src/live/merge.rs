//! Puts the frames of all rings in time order.

use std::collections::VecDeque;
use std::ops::Range;

use crosstap_packet::{prefetch_far, prefetch_to_write};

use super::job::{PollJob, RunAll, run_with};
use super::round::WaitingFrame;

/// A frame is moved past this many others as it is added. If that is not enough, all its ring's frames are sorted.
const MOST_PASSED: usize = 64;

/// A [`MergeSection`] has about so many frames, so that it is merged in the processor's cache.
const SECTION_FRAMES: usize = 4096;
const MOST_BUCKETS: usize = 2 * SECTION_FRAMES;
/// Once frames have moved so many places on average within their buckets, a general sort is quicker.
const MOST_MOVES: usize = 8;

const PREFETCH_FRAMES: usize = 64;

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
        let step = (SECTION_FRAMES * count / due.len().max(1)).max(1);
        let ends_ns = busiest.frames.range(..count).step_by(step).skip(1).map(|frame| frame.time_ns);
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
    /// Comparing frames of several rings is a branch that no processor can guess. So they are dealt into buckets of time
    /// first, and only those that share one are compared.
    fn run(&mut self) {
        let runs = self.queues.iter().zip(&self.places).flat_map(|(queue, places)| queue.runs(places));
        let runs = Vec::from_iter(runs.filter(|run| !run.is_empty()));
        let Some(first_ns) = runs.iter().map(|run| run[0].time_ns).min() else { return };
        let last_ns = runs.iter().fold(0, |last_ns, run| run[run.len() - 1].time_ns.max(last_ns));
        let buckets = MOST_BUCKETS.min(2 * self.merged.len());
        let scale = ((buckets as u64) << 32) / (last_ns - first_ns).saturating_add(1);
        let bucket =
            |frame: &WaitingFrame| (((frame.time_ns - first_ns) * scale) >> 32) as usize % MOST_BUCKETS;
        let mut starts = [0u32; MOST_BUCKETS];
        let mut output = self.merged.as_ptr();
        for run in &runs {
            for frame in *run {
                prefetch_far(std::ptr::from_ref(frame).wrapping_add(PREFETCH_FRAMES));
                prefetch_far(output);
                output = output.wrapping_add(1);
                starts[bucket(frame)] += 1;
            }
        }
        starts[..buckets].iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        for run in runs {
            for frame in run {
                let place = &mut starts[bucket(frame)];
                self.merged[std::mem::replace(place, *place + 1) as usize] = *frame;
            }
        }
        finish_sorting(self.merged);
    }
}

/// A stable sort that is quick if few frames are out of place.
fn finish_sorting(frames: &mut [WaitingFrame]) {
    let mut moves = 0;
    for next in 1..frames.len() {
        if frames[next - 1].time_ns > frames[next].time_ns {
            let (frame, mut at) = (frames[next], next);
            while at > 0 && frames[at - 1].time_ns > frame.time_ns {
                (frames[at], at) = (frames[at - 1], at - 1);
            }
            (frames[at], moves) = (frame, moves + next - at);
            if moves > MOST_MOVES * frames.len() {
                return frames.sort_by_key(|frame| frame.time_ns);
            }
        }
    }
}

impl RingQueue {
    /// The frames at these places, in the two pieces in which they lie in memory.
    fn runs(&self, &Range { start, end }: &Range<usize>) -> [&[WaitingFrame]; 2] {
        let (front, back) = self.frames.as_slices();
        let len = front.len();
        [&front[start.min(len)..end.min(len)], &back[start.saturating_sub(len)..end.saturating_sub(len)]]
    }

    fn count_before(&self, time_ns: u64) -> usize {
        self.frames.partition_point(|frame| frame.time_ns < time_ns)
    }

    #[inline]
    pub fn add(&mut self, frame: WaitingFrame) {
        prefetch_to_write(std::ptr::from_ref(self.frames.push_back_mut(frame)).wrapping_add(PREFETCH_FRAMES));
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
    fn bursts_that_overlap_within_a_bucket_give_the_order_of_one_sort() {
        for burst in [2, 8, 500] {
            let mut frames = Vec::from_iter((0..6000).map(|offset| WaitingFrame {
                time_ns: u64::from(offset / burst) * 1_000_000 + u64::from(offset % burst / 2),
                ring: 2 - (offset % 3) as u8,
                offset,
                ..WaitingFrame::default()
            }));
            let (mut merge, mut due) = (RingMerge::new(3), Vec::new());
            frames.iter().for_each(|&frame| merge.queues()[usize::from(frame.ring)].add(frame));
            merge.take_before(u64::MAX, &mut due, &run_backwards);
            frames.sort_by_key(|frame| (frame.time_ns, frame.ring));
            assert!(frames.iter().zip(&due).all(|(a, b)| a.offset == b.offset), "bursts of {burst}");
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
