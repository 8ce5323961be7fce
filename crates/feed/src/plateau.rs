//! Finds the level at which the least of some delays has settled. A queue varies, and a clock that has stepped does not.

use std::collections::VecDeque;

use crosstap_timing::{CaptureTime, Micros, SECOND, SignedMicros};

/// A period lasts a second, and until it has had so many delays.
const LEAST_DELAYS: u32 = 8;

pub(super) struct Plateau {
    periods: usize,
    tolerance: Micros,
    /// The least delay of each of the latest periods.
    closed: VecDeque<SignedMicros>,
    open: Option<Period>,
}

struct Period {
    began: CaptureTime,
    delays: u32,
    least: SignedMicros,
}

impl Plateau {
    /// It takes so many `periods` in a row whose least delays differ by no more than `tolerance`.
    pub fn new(periods: usize, tolerance: Micros) -> Plateau {
        Plateau { periods, tolerance, closed: VecDeque::new(), open: None }
    }

    /// Returns the level at the end of each period that shows one.
    pub fn add(&mut self, delay: SignedMicros, now: CaptureTime) -> Option<SignedMicros> {
        let open = self.open.get_or_insert(Period { began: now, delays: 0, least: delay });
        (open.delays, open.least) = (open.delays.saturating_add(1), open.least.min(delay));
        let ended =
            self.open.take_if(|open| open.delays >= LEAST_DELAYS && now.abs_diff(open.began) >= SECOND)?;
        self.closed.push_back(ended.least);
        self.closed.drain(..self.closed.len().saturating_sub(self.periods));
        let (lowest, highest) = (*self.closed.iter().min()?, *self.closed.iter().max()?);
        (self.closed.len() == self.periods && highest.abs_diff(lowest) <= self.tolerance).then_some(lowest)
    }

    pub fn clear(&mut self) {
        *self = Plateau::new(self.periods, self.tolerance);
    }
}
