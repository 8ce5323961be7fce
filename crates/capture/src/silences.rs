//! How long a link may be silent without that being unusual.

/// Traffic is steady once it has gone on for `STEADY_US` with no longer pause than this.
pub const PAUSE_US: u64 = 300_000;
pub const STEADY_US: u64 = 10 * PAUSE_US;

#[derive(Default)]
pub(crate) struct Silences {
    longest_us: u64,
    /// When the last pause ended, and the longest silence since. No silence up to that need be added.
    resumed_us: u64,
    pub routine_us: u64,
}

impl Silences {
    #[inline(always)]
    pub fn add(&mut self, silence_us: u64, end_us: u64) {
        self.longest_us = self.longest_us.max(silence_us);
        if silence_us > PAUSE_US {
            (self.resumed_us, self.routine_us) = (end_us, 0);
        } else {
            self.routine_us = self.routine_us.max(silence_us);
        }
    }

    /// The longest so far. But an idle spell says nothing about traffic that has since become steady.
    pub fn usual_us(&self, now_us: u64) -> u64 {
        if now_us >= self.resumed_us + STEADY_US { self.routine_us } else { self.longest_us }
    }
}
