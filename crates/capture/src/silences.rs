//! How long a link may be silent without that being unusual.

use crosstap_timing::{CaptureTime, Micros};

/// Traffic is steady once it has gone on for `STEADY_US` with no longer pause than this.
pub const PAUSE_US: Micros = Micros::from_millis(300);
pub const STEADY_US: Micros = PAUSE_US.times(10);

#[derive(Default)]
pub(crate) struct Silences {
    longest_us: Micros,
    /// When the last pause ended, and the longest silence since. No silence up to that need be added.
    resumed_us: CaptureTime,
    pub routine_us: Micros,
}

impl Silences {
    #[inline(always)]
    pub fn add(&mut self, silence_us: Micros, end_us: CaptureTime) {
        self.longest_us = self.longest_us.max(silence_us);
        if silence_us > PAUSE_US {
            (self.resumed_us, self.routine_us) = (end_us, Micros::ZERO);
        } else {
            self.routine_us = self.routine_us.max(silence_us);
        }
    }

    /// The longest so far. But an idle spell says nothing about traffic that has since become steady.
    pub fn usual_us(&self, now_us: CaptureTime) -> Micros {
        if now_us >= self.resumed_us + STEADY_US { self.routine_us } else { self.longest_us }
    }
}
