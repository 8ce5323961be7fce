//! The grid that cuts capture time into steps, alike for every tap and node.

use std::ops::Range;

/// Its lines are the multiples of the step, counted from the Unix epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grid {
    step_us: u64,
}

impl Grid {
    /// # Panics
    /// If `step_us` is zero.
    #[inline]
    pub const fn new(step_us: u64) -> Grid {
        assert!(step_us > 0, "a grid's step cannot be zero");
        Grid { step_us }
    }

    #[inline]
    pub fn step_us(self) -> u64 {
        self.step_us
    }

    /// The line at or below `time_us`.
    #[inline]
    pub fn floor(self, time_us: u64) -> u64 {
        time_us - time_us % self.step_us
    }

    /// The line at or above `time_us`, or the last line if that would overflow.
    #[inline]
    pub fn ceil(self, time_us: u64) -> u64 {
        self.floor(time_us.saturating_add(self.step_us - 1))
    }

    /// The step that holds `time_us`.
    #[inline]
    pub fn step_at(self, time_us: u64) -> Range<u64> {
        let start_us = self.floor(time_us);
        start_us..start_us.saturating_add(self.step_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GRID: Grid = Grid::new(100);

    #[test]
    fn a_line_belongs_to_the_step_that_it_starts() {
        assert_eq!([199, 200, 201].map(|time_us| GRID.floor(time_us)), [100, 200, 200]);
        assert_eq!([199, 200, 201].map(|time_us| GRID.ceil(time_us)), [200, 200, 300]);
        assert_eq!([199, 200].map(|time_us| GRID.step_at(time_us)), [100..200, 200..300]);
    }

    #[test]
    fn the_end_of_time_does_not_overflow() {
        let last_line_us = u64::MAX - 15;
        assert_eq!(GRID.ceil(u64::MAX), last_line_us);
        assert_eq!(GRID.step_at(u64::MAX), last_line_us..u64::MAX);
    }
}
