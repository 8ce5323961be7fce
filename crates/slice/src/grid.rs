//! The grid that cuts capture time into steps, alike for every tap and node.

use std::ops::Range;

use crosstap_timing::{CaptureTime, MICROSECOND, Micros};

/// A grid whose lines are the multiples of the step, counted from the Unix epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grid {
    step: Micros,
}

impl Grid {
    /// # Panics
    /// If `step` is zero.
    #[inline]
    pub const fn new(step: Micros) -> Grid {
        assert!(!step.is_zero(), "a grid's step cannot be zero");
        Grid { step }
    }

    #[inline]
    pub fn step(self) -> Micros {
        self.step
    }

    /// The line at or below `time`.
    #[inline]
    pub fn floor(self, time: CaptureTime) -> CaptureTime {
        time.floor(self.step)
    }

    /// The line at or above `time`, or the last line if that would overflow.
    #[inline]
    pub fn ceil(self, time: CaptureTime) -> CaptureTime {
        self.floor(time.saturating_add(self.step - MICROSECOND))
    }

    /// The step that holds `time`.
    #[inline]
    pub fn step_at(self, time: CaptureTime) -> Range<CaptureTime> {
        let start = self.floor(time);
        start..start.saturating_add(self.step)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GRID: Grid = Grid::new(Micros::from_micros(100));

    #[test]
    fn a_line_belongs_to_the_step_that_it_starts() {
        let at = CaptureTime::from_micros;
        assert_eq!([199, 200, 201].map(at).map(|time| GRID.floor(time)), [100, 200, 200].map(at));
        assert_eq!([199, 200, 201].map(at).map(|time| GRID.ceil(time)), [200, 200, 300].map(at));
        assert_eq!([199, 200].map(at).map(|time| GRID.step_at(time)), [at(100)..at(200), at(200)..at(300)]);
    }

    #[test]
    fn the_end_of_time_does_not_overflow() {
        let last_line = CaptureTime::MAX - 15 * MICROSECOND;
        assert_eq!(GRID.ceil(CaptureTime::MAX), last_line);
        assert_eq!(GRID.step_at(CaptureTime::MAX), last_line..CaptureTime::MAX);
    }
}
