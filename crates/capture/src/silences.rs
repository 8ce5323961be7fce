//! Learns from a capture's pauses how long its link may be silent without that being unusual.

use crosstap_timing::{CaptureTime, Micros};

/// Traffic is steady once it has gone on for `STEADY` with no longer pause than this.
pub const PAUSE: Micros = Micros::from_millis(300);
pub const STEADY: Micros = PAUSE.times(10);

#[derive(Default)]
pub(crate) struct Silences {
    longest: Micros,
    /// When the last pause ended, and the longest silence since. No silence up to that need be added.
    resumed: CaptureTime,
    pub routine: Micros,
}

impl Silences {
    #[inline(always)]
    pub fn add(&mut self, silence: Micros, end: CaptureTime) {
        self.longest = self.longest.max(silence);
        if silence > PAUSE {
            (self.resumed, self.routine) = (end, Micros::ZERO);
        } else {
            self.routine = self.routine.max(silence);
        }
    }

    /// The longest so far. But an idle spell says nothing about traffic that has since become steady.
    pub fn usual(&self, now: CaptureTime) -> Micros {
        if now >= self.resumed + STEADY { self.routine } else { self.longest }
    }
}
