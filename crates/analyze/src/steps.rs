//! Cuts capture time into steps, the longest spans that a tracker is given at once.

use std::ops::Range;

use crosstap_conntrack::Schedule;
use crosstap_slice::{Grid, MAX_STEP, WINDOW};
use crosstap_timing::CaptureTime;

/// A step is about half the idle timeout, so that connections close while a slow capture is read. It is made of whole
/// windows, and ends where the timeouts change.
#[derive(Clone)]
pub struct Steps {
    grid: Grid,
    schedule: Schedule,
}

impl Steps {
    pub fn new(schedule: Schedule) -> Steps {
        let windows = (schedule.at(CaptureTime::ZERO).idle_timeout / 2).min(MAX_STEP) / WINDOW;
        Steps { grid: Grid::new(windows.max(1) * WINDOW), schedule }
    }

    pub fn at(&self, time: CaptureTime) -> Range<CaptureTime> {
        let (step, period) = (self.grid.step_at(time), self.schedule.period_around(time));
        step.start.max(period.start)..step.end.min(period.end)
    }
}
