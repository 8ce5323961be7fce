//! Puts the frames of all rings in time order.

use std::collections::VecDeque;
use std::ops::Range;

use crosstap_packet::{prefetch_far, prefetch_to_write};

use super::job::{PollJob, RunAll, run_with};
use super::round::WaitingFrame;
use super::xdp::Entries;

/// A frame is moved past this many others as it is added. If that is not enough, all its ring's frames are sorted.
const MOST_PASSED: usize = 64;

/// A [`MergeSection`] has about so many frames, so that it is merged in the processor's cache.
const SECTION_FRAMES: usize = 4096;
/// Sections are cut by the times of one frame in so many.
const SAMPLED: usize = 128;
const MOST_BUCKETS: usize = 2 * SECTION_FRAMES;
/// Once frames have moved so many places on average within their buckets, a general sort is quicker.
const MOST_MOVES: usize = 8;

const PREFETCH_FRAMES: usize = 64;

pub(super) struct RingMerge {
    queues: Vec<RingQueue>,
}

/// One ring's frames. They come nearly in order: several CPUs share a ring, and stamp a frame before they copy it.
/// Different threads may fill the queues, so those share no cache line.
#[derive(Default)]
#[repr(align(64))]
pub(super) struct RingQueue {
    frames: VecDeque<WaitingFrame>,
    /// Further frames, which are in order among themselves, each with the memory that holds them.
    lent: Vec<(Entries, u8)>,
    latest_ns: u64,
    is_unsorted: bool,
}

/// Frames in time order.
#[derive(Clone)]
enum Run<'a> {
    Queued(&'a [WaitingFrame]),
    Lent(&'a (Entries, u8), Range<usize>),
}

/// The job of merging the frames from a span of time.
struct MergeSection<'a> {
    /// None is empty.
    runs: Vec<Run<'a>>,
    merged: &'a mut [WaitingFrame],
}

impl RingMerge {
    pub fn new(rings: usize) -> RingMerge {
        RingMerge { queues: Vec::from_iter((0..rings).map(|_| RingQueue::default())) }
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
        let runs = self.queues.iter().flat_map(RingQueue::runs);
        let mut runs = Vec::from_iter(runs.filter_map(|mut run| run.split_off_before(time_ns)));
        due.resize(runs.iter().map(Run::len).sum(), WaitingFrame::default());
        let samples = runs.iter().flat_map(|run| (0..run.len()).step_by(SAMPLED).map(|at| run.time_ns(at)));
        let mut samples_ns = Vec::from_iter(samples);
        samples_ns.sort_unstable();
        let (mut sections, mut rest) = (Vec::new(), &mut due[..]);
        for end_ns in samples_ns.into_iter().step_by(SECTION_FRAMES / SAMPLED).skip(1).chain([time_ns]) {
            let own = Vec::from_iter(runs.iter_mut().filter_map(|run| run.split_off_before(end_ns)));
            let len: usize = own.iter().map(Run::len).sum();
            let merged = rest.split_off_mut(..len).expect("there is room for all that are due");
            sections.push(MergeSection { runs: own, merged });
        }
        run_with(run_all, &mut sections);
        self.queues.iter_mut().for_each(|queue| queue.forget_before(time_ns));
    }
}

impl<'a> Run<'a> {
    fn len(&self) -> usize {
        match self {
            Run::Queued(frames) => frames.len(),
            Run::Lent(_, numbers) => numbers.len(),
        }
    }

    fn time_ns(&self, at: usize) -> u64 {
        match self {
            Run::Queued(frames) => frames[at].time_ns,
            Run::Lent((entries, _), numbers) => entries.time_ns(numbers.start + at),
        }
    }

    /// `None` if it has no frame from before this time.
    fn split_off_before(&mut self, time_ns: u64) -> Option<Run<'a>> {
        (self.len() > 0 && self.time_ns(0) < time_ns).then(|| match self {
            Run::Queued(frames) => {
                let count = frames.partition_point(|frame| frame.time_ns < time_ns);
                Run::Queued(frames.split_off(..count).expect("they were counted"))
            }
            Run::Lent(lent, numbers) => {
                let end = lent.0.first_from(numbers, time_ns);
                Run::Lent(lent, std::mem::replace(&mut numbers.start, end)..end)
            }
        })
    }

    #[inline(always)]
    fn for_each(&self, mut each: impl FnMut(WaitingFrame)) {
        match self {
            Run::Queued(frames) => frames.iter().for_each(|frame| {
                prefetch_far(std::ptr::from_ref(frame).wrapping_add(PREFETCH_FRAMES));
                each(*frame);
            }),
            Run::Lent((entries, ring), numbers) => entries.waiting(numbers, *ring).for_each(each),
        }
    }
}

impl PollJob for MergeSection<'_> {
    /// Comparing frames of several rings is a branch that no processor can guess. So they are dealt into buckets of time
    /// first, and only those that share one are compared.
    fn run(&mut self) {
        let runs = &self.runs;
        let Some(first_ns) = runs.iter().map(|run| run.time_ns(0)).min() else { return };
        let last_ns = runs.iter().fold(0, |last_ns, run| run.time_ns(run.len() - 1).max(last_ns));
        let buckets = MOST_BUCKETS.min(2 * self.merged.len());
        let scale = ((buckets as u64) << 32) / (last_ns - first_ns).saturating_add(1);
        let bucket =
            |frame: &WaitingFrame| (((frame.time_ns - first_ns) * scale) >> 32) as usize % MOST_BUCKETS;
        let mut starts = [0u32; MOST_BUCKETS];
        let mut output = self.merged.as_ptr();
        for run in runs {
            run.for_each(|frame| {
                prefetch_far(output);
                output = output.wrapping_add(1);
                starts[bucket(&frame)] += 1;
            });
        }
        starts[..buckets].iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        for run in runs {
            run.for_each(|frame| {
                let place = &mut starts[bucket(&frame)];
                self.merged[std::mem::replace(place, *place + 1) as usize] = frame;
            });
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
    fn runs(&self) -> impl Iterator<Item = Run<'_>> {
        let (front, back) = self.frames.as_slices();
        let lent = self.lent.iter().map(|lent| Run::Lent(lent, lent.0.numbers.clone()));
        [front, back].map(Run::Queued).into_iter().chain(lent)
    }

    fn forget_before(&mut self, time_ns: u64) {
        self.frames.drain(..self.frames.partition_point(|frame| frame.time_ns < time_ns));
        self.lent.retain_mut(|(entries, _)| {
            entries.numbers.start = entries.first_from(&entries.numbers, time_ns);
            !entries.numbers.is_empty()
        });
    }

    /// Takes frames in this `memory` that are in order up to `last_ns`.
    pub fn lend(&mut self, entries: Entries, memory: u8, last_ns: u64) {
        self.lent.push((entries, memory));
        self.latest_ns = self.latest_ns.max(last_ns);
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
