//! The step that a tap is filling, and the [`Cutter`] trait, through which its owner decides where steps end.

use std::ops::{Range, RangeInclusive};

use crosstap_packet::Parsed;
use crosstap_timing::{CaptureTime, MICROSECOND, Micros};

use crate::step::Parcel;
use crate::{ClosedStep, Grid, Sharding, Slack, SortedRuns, StepSize, StepSorter};

/// A [`Cutter`] is asked at least once in each *window*: the capture time between two multiples of this.
pub const WINDOW: Micros = Micros::from_millis(250);

/// Cuts a tap's packets into steps. A [`Batcher`](crate::Batcher) does so on a grid, and `analyze` by size.
pub trait Cutter {
    fn open_step(&mut self) -> &mut OpenStep;

    /// Packets before this time are moved up to it.
    fn earliest(&self) -> CaptureTime {
        CaptureTime::ZERO
    }

    /// Called before the first packet of each window, and the first after a seal. It may seal the open step, and
    /// returns the packet's step. That keeps its start until it is sealed, and is at most
    /// [`MAX_STEP`](crate::MAX_STEP) long.
    fn enter_window(&mut self, time: CaptureTime) -> Range<CaptureTime>;

    /// No packet before this time will come.
    fn advance(&mut self, _: CaptureTime) {}

    /// The packet that was just taken is [movable](crate::Movable) by up to `slack`. Only a live tap's batches need that.
    fn note_movable(&mut self, _packet: &Parsed, _time: CaptureTime, _slack: Slack) {}
}

/// The runs of the packets since the last seal.
pub struct OpenStep {
    end: CaptureTime,
    window_end: CaptureTime,
    /// Its window ends early once it holds this much, so that its [`Cutter`] is asked.
    pub(crate) most_bytes: usize,
    pub sorter: StepSorter,
}

impl OpenStep {
    pub fn new(sharding: Sharding) -> OpenStep {
        OpenStep {
            end: CaptureTime::ZERO,
            window_end: CaptureTime::ZERO,
            most_bytes: usize::MAX,
            sorter: StepSorter::new(sharding),
        }
    }

    /// One past the newest packet's time; zero if there never was one.
    #[inline(always)]
    pub fn end(&self) -> CaptureTime {
        self.end
    }

    /// The newest packet's window, or its step, ends here. Zero once that step is sealed.
    #[inline(always)]
    pub fn window_end(&self) -> CaptureTime {
        self.window_end
    }

    pub fn size(&mut self) -> StepSize {
        self.sorter.size()
    }

    /// See [`StepSorter::seal`].
    pub fn seal(&mut self, each: impl FnMut(u16, &SortedRuns)) {
        self.sorter.seal(each);
        self.window_end = CaptureTime::ZERO;
    }

    /// Ends the step as a seal does, and leaves it to others to [sort](SortedRuns::sort).
    pub fn detach(&mut self) -> ClosedStep {
        self.window_end = CaptureTime::ZERO;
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
        self.window_end = CaptureTime::ZERO;
    }

    /// The times that packets may have to go in these places, and what the places count time from.
    #[inline(always)]
    pub fn free_places(&mut self) -> (Range<CaptureTime>, CaptureTime, &mut [Parsed]) {
        let (origin, places) = self.sorter.free_places();
        (self.end.saturating_sub(MICROSECOND)..self.window_end, origin, places)
    }

    /// Takes so many packets from the [`free_places`](Self::free_places).
    #[inline(always)]
    pub fn accept_many(&mut self, packets: usize, last: CaptureTime) {
        self.end = last + MICROSECOND;
        self.sorter.accept_many(packets);
        self.watch_size();
    }

    /// Takes some of a parcel's packets, which could go in the [`free_places`](Self::free_places). They count their
    /// times from the start of the `span`, and the last is at its end.
    pub fn accept_all(&mut self, parcel: &Parcel, places: Range<usize>, span: RangeInclusive<CaptureTime>) {
        self.end = *span.end() + MICROSECOND;
        let delay = *span.start() - self.sorter.free_places().0;
        self.sorter.accept_all(parcel, places, delay.as_narrow());
        self.watch_size();
    }

    #[inline(always)]
    fn watch_size(&mut self) {
        if self.sorter.size_so_far().bytes() >= self.most_bytes {
            self.window_end = CaptureTime::ZERO;
        }
    }
}

/// How packets get into any cutter's open step.
pub trait Fill: Cutter {
    fn push_parsed(&mut self, packet: &Parsed, time: CaptureTime) {
        *self.next_place() = *packet;
        self.accept(time);
    }

    /// Where to put a packet for [`accept`](Self::accept).
    #[inline(always)]
    fn next_place(&mut self) -> &mut Parsed {
        self.open_step().sorter.next_place()
    }

    /// Takes the packet in the next place, which is stamped `time`.
    #[inline(always)]
    fn accept(&mut self, time: CaptureTime) {
        let open = self.open_step();
        if time < open.window_end && time + MICROSECOND >= open.end {
            open.end = time + MICROSECOND;
            open.sorter.accept(time);
            open.watch_size();
        } else {
            self.accept_late_or_in_later_window(time);
        }
    }

    #[cold]
    fn accept_late_or_in_later_window(&mut self, stamp: CaptureTime) {
        let time = stamp.max(self.open_step().end.saturating_sub(MICROSECOND)).max(self.earliest());
        if time > stamp {
            self.next_place().row.mark_restamped();
        }
        if time >= self.open_step().window_end {
            let packet = *self.next_place();
            let (step, window) = (self.enter_window(time), Grid::new(WINDOW).step_at(time));
            let open = self.open_step();
            open.sorter.begin(step.start);
            open.window_end = step.end.min(window.end);
            *self.next_place() = packet;
        }
        let open = self.open_step();
        open.end = time.saturating_add(MICROSECOND);
        open.sorter.accept(time);
    }
}

impl<C: Cutter> Fill for C {}
