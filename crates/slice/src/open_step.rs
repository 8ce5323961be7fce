//! The step that a tap is filling, and the part of its owner that decides where steps end.

use std::ops::Range;

use crosstap_packet::Parsed;
use crosstap_timing::{CaptureTime, MICROSECOND, Micros};

use crate::{ClosedStep, Grid, Sharding, SortedRuns, StepSize, StepSorter};

/// A [`Cutter`] is asked at least once in each *window*: the capture time between two multiples of this.
pub const WINDOW_US: Micros = Micros::from_millis(250);

/// Cuts a tap's packets into steps. A [`Batcher`](crate::Batcher) does so on a grid, and `analyze` by size.
pub trait Cutter {
    fn open_step(&mut self) -> &mut OpenStep;

    /// Packets before this time are moved up to it.
    fn earliest_us(&self) -> CaptureTime {
        CaptureTime::ZERO
    }

    /// Called before the first packet of each window, and the first after a seal. It may seal the open step, and
    /// returns the packet's step. That keeps its start until it is sealed, and is at most
    /// [`MAX_STEP_US`](crate::MAX_STEP_US) long.
    fn enter_window(&mut self, time_us: CaptureTime) -> Range<CaptureTime>;

    /// Packets may be missing in this time, which begins no earlier than the last packet.
    fn add_gap(&mut self, gap_us: Range<CaptureTime>);

    /// TCP has been skipped at this time, in a tunnel that may be real.
    fn add_skipped_tunnel(&mut self, time_us: CaptureTime);
}

/// The runs of the packets since the last seal.
pub struct OpenStep {
    end_us: CaptureTime,
    window_end_us: CaptureTime,
    /// Its window ends early once it holds this much, so that its [`Cutter`] is asked.
    pub(crate) most_bytes: usize,
    pub(crate) sorter: StepSorter,
}

impl OpenStep {
    pub fn new(sharding: Sharding) -> OpenStep {
        OpenStep {
            end_us: CaptureTime::ZERO,
            window_end_us: CaptureTime::ZERO,
            most_bytes: usize::MAX,
            sorter: StepSorter::new(sharding),
        }
    }

    /// One past the newest packet's time; zero if there never was one.
    #[inline(always)]
    pub fn end_us(&self) -> CaptureTime {
        self.end_us
    }

    /// The newest packet's window, or its step, ends here. Zero once that step is sealed.
    #[inline(always)]
    pub fn window_end_us(&self) -> CaptureTime {
        self.window_end_us
    }

    pub fn size(&mut self) -> StepSize {
        self.sorter.size()
    }

    /// See [`StepSorter::seal`].
    pub fn seal(&mut self, each: impl FnMut(u16, &SortedRuns)) {
        self.sorter.seal(each);
        self.window_end_us = CaptureTime::ZERO;
    }

    /// Ends the step as a seal does, and leaves it to others to [sort](SortedRuns::sort).
    pub fn detach(&mut self) -> ClosedStep {
        self.window_end_us = CaptureTime::ZERO;
        self.sorter.detach()
    }

    /// Takes back the memory of a step that was detached.
    pub fn reuse(&mut self, step: ClosedStep) {
        self.sorter.reuse(step);
    }

    /// After a seal, frees the room that is kept for the next step.
    pub fn shrink(&mut self) {
        self.sorter.shrink();
    }

    /// See [`StepSorter::close`].
    pub(crate) fn close(&mut self) {
        self.sorter.close();
        self.window_end_us = CaptureTime::ZERO;
    }

    /// The times that packets may have to go in these places, and what the places count time from.
    #[inline(always)]
    pub(crate) fn free_places(&mut self) -> (Range<CaptureTime>, CaptureTime, &mut [Parsed]) {
        let (origin_us, places) = self.sorter.free_places();
        (self.end_us.saturating_sub(MICROSECOND)..self.window_end_us, origin_us, places)
    }

    /// Takes so many packets from the [`free_places`](Self::free_places).
    #[inline(always)]
    pub(crate) fn accept_many(&mut self, packets: usize, last_us: CaptureTime) {
        self.end_us = last_us + MICROSECOND;
        self.sorter.accept_many(packets);
        self.watch_size();
    }

    #[inline(always)]
    fn watch_size(&mut self) {
        if self.sorter.size_so_far().bytes() >= self.most_bytes {
            self.window_end_us = CaptureTime::ZERO;
        }
    }
}

/// How packets get into any cutter's open step.
pub(crate) trait Fill: Cutter {
    fn push_parsed(&mut self, packet: &Parsed, time_us: CaptureTime) {
        *self.next_place() = *packet;
        self.accept(time_us);
    }

    /// Where to put a packet for [`accept`](Self::accept).
    #[inline(always)]
    fn next_place(&mut self) -> &mut Parsed {
        self.open_step().sorter.next_place()
    }

    /// Takes the packet in the next place, which is stamped `time_us`.
    #[inline(always)]
    fn accept(&mut self, time_us: CaptureTime) {
        let open = self.open_step();
        if time_us < open.window_end_us && time_us + MICROSECOND >= open.end_us {
            open.end_us = time_us + MICROSECOND;
            open.sorter.accept(time_us);
            open.watch_size();
        } else {
            self.accept_late_or_in_later_window(time_us);
        }
    }

    #[cold]
    fn accept_late_or_in_later_window(&mut self, stamp_us: CaptureTime) {
        let time_us =
            stamp_us.max(self.open_step().end_us.saturating_sub(MICROSECOND)).max(self.earliest_us());
        if time_us > stamp_us {
            self.next_place().row.mark_restamped();
        }
        if time_us >= self.open_step().window_end_us {
            let packet = *self.next_place();
            let (step, window) = (self.enter_window(time_us), Grid::new(WINDOW_US).step_at(time_us));
            let open = self.open_step();
            open.sorter.begin(step.start);
            open.window_end_us = step.end.min(window.end);
            *self.next_place() = packet;
        }
        let open = self.open_step();
        open.end_us = time_us.saturating_add(MICROSECOND);
        open.sorter.accept(time_us);
    }
}

impl<C: Cutter> Fill for C {}
