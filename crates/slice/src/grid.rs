//! The grid that cuts capture time into steps, alike for every tap and node.

use std::ops::Range;

use crosstap_timing::{CaptureTime, MICROSECOND, Micros};

/// Its lines are the multiples of the step, counted from the Unix epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grid {
    step_us: Micros,
}

impl Grid {
    /// # Panics
    /// If `step_us` is zero.
    #[inline]
    pub const fn new(step_us: Micros) -> Grid {
        assert!(!step_us.is_zero(), "a grid's step cannot be zero");
        Grid { step_us }
    }

    #[inline]
    pub fn step_us(self) -> Micros {
        self.step_us
    }

    /// The line at or below `time_us`.
    #[inline]
    pub fn floor(self, time_us: CaptureTime) -> CaptureTime {
        time_us.floor(self.step_us)
    }

    /// The line at or above `time_us`, or the last line if that would overflow.
    #[inline]
    pub fn ceil(self, time_us: CaptureTime) -> CaptureTime {
        self.floor(time_us.saturating_add(self.step_us - MICROSECOND))
    }

    /// The step that holds `time_us`.
    #[inline]
    pub fn step_at(self, time_us: CaptureTime) -> Range<CaptureTime> {
        let start_us = self.floor(time_us);
        start_us..start_us.saturating_add(self.step_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GRID: Grid = Grid::new(Micros::from_micros(100));

    #[test]
    fn a_line_belongs_to_the_step_that_it_starts() {
        let at = CaptureTime::from_micros;
        assert_eq!([199, 200, 201].map(at).map(|time_us| GRID.floor(time_us)), [100, 200, 200].map(at));
        assert_eq!([199, 200, 201].map(at).map(|time_us| GRID.ceil(time_us)), [200, 200, 300].map(at));
        assert_eq!(
            [199, 200].map(at).map(|time_us| GRID.step_at(time_us)),
            [at(100)..at(200), at(200)..at(300)]
        );
    }

    #[test]
    fn the_end_of_time_does_not_overflow() {
        let last_line_us = CaptureTime::MAX - 15 * MICROSECOND;
        assert_eq!(GRID.ceil(CaptureTime::MAX), last_line_us);
        assert_eq!(GRID.step_at(CaptureTime::MAX), last_line_us..CaptureTime::MAX);
    }
}
