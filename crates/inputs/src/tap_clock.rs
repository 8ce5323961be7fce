//! A tap's corrected time while it is read, and its gaps.

use std::collections::VecDeque;
use std::ops::Range;

use crosstap_capture::{Burst, CaptureFile, Repair};
use crosstap_packet::Frame;
use crosstap_timing::{CaptureTime, MICROSECOND, Micros, SignedMicros};

use crate::clocks::StepFinder;

pub struct TapClock {
    pub offset_us: SignedMicros,
    /// The time of the last frame.
    last_us: CaptureTime,
    has_begun: bool,
    /// Gaps that are known beforehand and have not begun, earliest first.
    planned: VecDeque<Range<CaptureTime>>,
    /// A frame at this time or later, or after a longer silence than this, needs a closer look.
    next_gap_us: CaptureTime,
    plain_silence_us: Micros,
    gap_until_us: CaptureTime,
    step_finder: Option<StepFinder>,
    /// The last that the capture's reader added to its timestamps.
    pub shift_us: Micros,
    pub unplanned_gaps: u64,
}

impl TapClock {
    pub fn new(
        offset_us: SignedMicros,
        mut gaps: Vec<Range<CaptureTime>>,
        step_finder: Option<StepFinder>,
    ) -> TapClock {
        gaps.sort_by_key(|gap| gap.start);
        TapClock {
            offset_us,
            last_us: CaptureTime::ZERO,
            has_begun: false,
            planned: gaps.into(),
            next_gap_us: CaptureTime::ZERO,
            plain_silence_us: step_finder.as_ref().map_or(Micros::MAX, StepFinder::pause_us),
            gap_until_us: CaptureTime::ZERO,
            step_finder,
            shift_us: Micros::ZERO,
            unplanned_gaps: 0,
        }
    }

    /// Turns an ordinary frame's timestamp into its time. Any other needs [`TapClock::advance`].
    #[inline(always)]
    pub fn pass(&mut self, stamp_us: CaptureTime, repair: Repair) -> Option<CaptureTime> {
        let time_us = stamp_us.wrapping_add_signed(-self.offset_us);
        let is_ordinary = !repair.after_gap
            && time_us < self.next_gap_us
            && time_us.wrapping_since(self.last_us) <= self.plain_silence_us;
        if is_ordinary {
            self.last_us = time_us;
        }
        is_ordinary.then_some(time_us)
    }

    /// Offers `take` the capture's next frames as far as they are ordinary, unless they must come one by one.
    #[inline(always)]
    pub fn pass_burst<T>(&mut self, capture: &mut CaptureFile, take: impl FnOnce(Burst) -> T) -> Option<T> {
        let time_us = |capture: &CaptureFile| capture.last_us().wrapping_add_signed(-self.offset_us);
        if time_us(capture) != self.last_us {
            return None;
        }
        let burst = capture.burst()?.corrected(self.offset_us);
        let outcome = take(burst.before(self.next_gap_us).with_silences_up_to(self.plain_silence_us));
        self.last_us = time_us(capture);
        Some(outcome)
    }

    /// Turns a frame's timestamp into its time, and reports the gaps that begin by then.
    #[cold]
    pub fn advance(
        &mut self,
        frame: Frame,
        repair: Repair,
        report: &mut dyn FnMut(Range<CaptureTime>),
    ) -> CaptureTime {
        let has_stepped = self.follow_step(&frame, repair);
        let time_us = frame.time_us.saturating_add_signed(-self.offset_us);
        let is_after_gap = repair.after_gap || has_stepped;
        self.unplanned_gaps += u64::from(is_after_gap);
        // Gaps are reported in the order of their starts.
        if is_after_gap && self.has_begun {
            self.report(self.last_us..time_us + MICROSECOND, report);
        }
        while let Some(gap) = self.planned.pop_front_if(|gap| gap.start <= time_us) {
            self.report(gap, report);
        }
        if is_after_gap && !self.has_begun {
            self.report(time_us..time_us + MICROSECOND, report);
        }
        // A negative time wraps round to beyond this.
        let wrapped_us = CaptureTime::from_micros(i64::MAX as u64);
        self.next_gap_us = self.planned.front().map_or(wrapped_us, |gap| gap.start.min(wrapped_us));
        (self.has_begun, self.shift_us) = (true, repair.shift_us);
        self.last_us = time_us;
        time_us
    }

    /// Returns whether the silence before `frame` was a step of the clock, which is now made up for.
    fn follow_step(&mut self, frame: &Frame, repair: Repair) -> bool {
        let may_step = self.has_begun && repair.shift_us == Micros::ZERO;
        let Some(finder) = self.step_finder.as_mut().filter(|_| may_step) else { return false };
        let found = finder.find(self.last_us, frame, self.offset_us);
        self.plain_silence_us = finder.pause_us();
        let Some(offset_us) = found else { return false };
        self.offset_us = offset_us.min(frame.time_us.signed_since(self.last_us));
        true
    }

    /// Reports what is new of `gap`.
    pub fn report(&mut self, gap: Range<CaptureTime>, report: &mut dyn FnMut(Range<CaptureTime>)) {
        let gap = gap.start.max(self.last_us)..gap.end;
        if gap.end > gap.start.max(self.gap_until_us) {
            self.gap_until_us = gap.end;
            report(gap);
        }
    }

    pub fn skip_to(&mut self, last_us: CaptureTime) {
        self.last_us = last_us;
    }

    pub fn last_us(&self) -> CaptureTime {
        self.last_us
    }

    /// Where a gap begins that reaches beyond the last frame.
    pub fn unfinished_gap_us(&self) -> Option<CaptureTime> {
        let is_within_gap = self.gap_until_us > self.last_us + MICROSECOND;
        if is_within_gap { Some(self.last_us) } else { self.planned.front().map(|gap| gap.start) }
    }
}
