//! A tap's corrected time while it is read, and its gaps.

use std::collections::VecDeque;
use std::ops::Range;

use crosstap_capture::{Burst, CaptureFile, Repair};
use crosstap_clocks::Correction;
use crosstap_packet::Frame;
use crosstap_timing::{CaptureTime, MICROSECOND, Micros, SignedMicros};

use crate::clocks::StepFinder;

pub struct TapClock {
    pub offset: SignedMicros,
    /// The changes of the offset that are not over, and how much of it is theirs.
    changes: VecDeque<Correction>,
    changed: SignedMicros,
    /// The time of the last frame.
    last: CaptureTime,
    has_begun: bool,
    /// Gaps that are known beforehand and have not begun, earliest first.
    planned: VecDeque<Range<CaptureTime>>,
    /// A frame at this time or later, or after a longer silence than this, needs a closer look.
    next_gap: CaptureTime,
    plain_silence: Micros,
    gap_until: CaptureTime,
    step_finder: Option<StepFinder>,
    /// The last that the capture's reader added to its timestamps.
    pub shift: Micros,
    pub unplanned_gaps: u64,
}

impl TapClock {
    pub fn new(
        offset: SignedMicros,
        mut gaps: Vec<Range<CaptureTime>>,
        step_finder: Option<StepFinder>,
    ) -> TapClock {
        gaps.sort_by_key(|gap| gap.start);
        TapClock {
            offset,
            changes: VecDeque::new(),
            changed: SignedMicros::ZERO,
            last: CaptureTime::ZERO,
            has_begun: false,
            planned: gaps.into(),
            next_gap: CaptureTime::ZERO,
            plain_silence: step_finder.as_ref().map_or(Micros::MAX, StepFinder::pause),
            gap_until: CaptureTime::ZERO,
            step_finder,
            shift: Micros::ZERO,
            unplanned_gaps: 0,
        }
    }

    pub fn following(self, changes: &[Correction]) -> TapClock {
        TapClock { changes: changes.iter().copied().collect(), ..self }
    }

    /// Brings the offset up to a frame's timestamp. Returns the time from which it changes again.
    fn follow_changes(&mut self, stamp: CaptureTime) -> CaptureTime {
        let time = stamp.saturating_add_signed(self.changed - self.offset);
        while let Some(&change) = self.changes.front().filter(|own| own.from <= time) {
            self.offset += change.at(time) - std::mem::replace(&mut self.changed, change.at(time));
            if time < change.slew().end && self.changes.get(1).is_none_or(|next| time < next.from) {
                break;
            }
            self.changes.pop_front();
        }
        self.changes.front().map_or(CaptureTime::MAX, |next| next.from.saturating_add_signed(-self.changed))
    }

    /// Turns an ordinary frame's timestamp into its time. Any other needs [`TapClock::advance`].
    #[inline(always)]
    pub fn pass(&mut self, stamp: CaptureTime, repair: Repair) -> Option<CaptureTime> {
        let time = stamp.wrapping_add_signed(-self.offset);
        let is_ordinary =
            !repair.after_gap && time < self.next_gap && time.wrapping_since(self.last) <= self.plain_silence;
        if is_ordinary {
            self.last = time;
        }
        is_ordinary.then_some(time)
    }

    /// Offers `take` the capture's next frames as far as they are ordinary, unless they must come one by one.
    #[inline(always)]
    pub fn pass_burst<T>(&mut self, capture: &mut CaptureFile, take: impl FnOnce(Burst) -> T) -> Option<T> {
        let time = |capture: &CaptureFile| capture.last().wrapping_add_signed(-self.offset);
        if time(capture) != self.last {
            return None;
        }
        let burst = capture.burst()?.corrected(self.offset);
        let outcome = take(burst.before(self.next_gap).with_silences_up_to(self.plain_silence));
        self.last = time(capture);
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
        let next_change = self.follow_changes(frame.time);
        let time = frame.time.saturating_add_signed(-self.offset);
        let is_after_gap = repair.after_gap || has_stepped;
        self.unplanned_gaps += u64::from(is_after_gap);
        // Gaps are reported in the order of their starts.
        if is_after_gap && self.has_begun {
            self.report(self.last..time + MICROSECOND, report);
        }
        while let Some(gap) = self.planned.pop_front_if(|gap| gap.start <= time) {
            self.report(gap, report);
        }
        if is_after_gap && !self.has_begun {
            self.report(time..time + MICROSECOND, report);
        }
        // A negative time wraps round to beyond this.
        let wrapped = CaptureTime::from_micros(i64::MAX as u64);
        self.next_gap = self.planned.front().map_or(wrapped, |gap| gap.start.min(wrapped)).min(next_change);
        (self.has_begun, self.shift) = (true, repair.shift);
        self.last = time;
        time
    }

    /// Returns whether the silence before `frame` was a step of the clock, which is now made up for.
    fn follow_step(&mut self, frame: &Frame, repair: Repair) -> bool {
        let may_step = self.has_begun && repair.shift == Micros::ZERO;
        let Some(finder) = self.step_finder.as_mut().filter(|_| may_step) else { return false };
        let found = finder.find(self.last, frame, self.offset);
        self.plain_silence = finder.pause();
        let Some(offset) = found else { return false };
        self.offset = offset.min(frame.time.signed_since(self.last));
        true
    }

    /// Reports what is new of `gap`.
    pub fn report(&mut self, gap: Range<CaptureTime>, report: &mut dyn FnMut(Range<CaptureTime>)) {
        let gap = gap.start.max(self.last)..gap.end;
        if gap.end > gap.start.max(self.gap_until) {
            self.gap_until = gap.end;
            report(gap);
        }
    }

    pub fn skip_to(&mut self, last: CaptureTime) {
        self.last = last;
    }

    pub fn last(&self) -> CaptureTime {
        self.last
    }

    /// Where a gap begins that reaches beyond the last frame.
    pub fn unfinished_gap(&self) -> Option<CaptureTime> {
        let is_within_gap = self.gap_until > self.last + MICROSECOND;
        if is_within_gap { Some(self.last) } else { self.planned.front().map(|gap| gap.start) }
    }
}
