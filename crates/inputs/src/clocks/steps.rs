//! Lists the forward steps of a tap's clock before the tap is read, so that other times can be corrected alike.

use std::hash::{Hash, Hasher};

use crosstap_timing::{CaptureTime, SignedMicros};

use super::step_finder::StepFinder;
use crate::tap::CapturedTap;
use crate::tap_clock::TapClock;

/// The steps that reading a tap will correct.
pub struct ClockSteps {
    first_offset: SignedMicros,
    /// From which timestamp on, and how far its clock is ahead then.
    steps: Vec<(CaptureTime, SignedMicros)>,
}

impl ClockSteps {
    /// Reads the tap's files, if its clock may step.
    pub fn of(tap: &CapturedTap) -> ClockSteps {
        ClockSteps { first_offset: tap.clock_offset, steps: foresee(tap) }
    }

    /// Takes the steps out of a timestamp. One within a step's silence ends up no later than the frame after it.
    pub fn undo(&self, stamp: CaptureTime) -> CaptureTime {
        let undo = |stamp: CaptureTime, offset| stamp.saturating_add_signed(self.first_offset - offset);
        let (before, after) = self.steps.split_at(self.steps.partition_point(|step| step.0 <= stamp));
        let undone = before.last().map_or(stamp, |&(_, offset)| undo(stamp, offset));
        after.first().map_or(undone, |&(from, offset)| undone.min(undo(from, offset)))
    }

    /// As [`undo`](Self::undo), for a time that has only the tap's first correction. An open end stays open.
    pub fn undo_corrected(&self, time: CaptureTime) -> CaptureTime {
        if [CaptureTime::ZERO, CaptureTime::MAX].contains(&time) {
            return time;
        }
        self.undo(time.saturating_add_signed(self.first_offset)).saturating_add_signed(-self.first_offset)
    }
}

impl CapturedTap {
    /// Hashes the steps that reading will correct, and says whether there are any. They are found only beside other taps.
    pub fn identify_steps(&self, hasher: &mut impl Hasher) -> bool {
        let steps = foresee(self);
        steps.hash(hasher);
        !steps.is_empty()
    }
}

fn foresee(tap: &CapturedTap) -> Vec<(CaptureTime, SignedMicros)> {
    let Some(finder) = tap.step_finder.as_ref().map(StepFinder::quiet_copy) else { return Vec::new() };
    let (mut clock, mut steps) = (TapClock::new(tap.clock_offset, Vec::new(), Some(finder)), Vec::new());
    for mut capture in tap.files.iter().filter_map(|file| file.open_preview(&tap.interfaces)) {
        while let Ok(Some((frame, repair))) = capture.next_with_repair() {
            let offset = clock.offset;
            if clock.pass(frame.time, repair).is_none() {
                clock.advance(frame, repair, &mut drop);
            }
            steps.extend((clock.offset != offset).then_some((frame.time, clock.offset)));
            clock.pass_burst(&mut capture, |burst| burst.for_each(drop));
        }
    }
    steps
}
