//! Another process's clock, kept running between its samples by this host's steady clock.

use super::ClockSample;
use crosstap_timing::{SECOND, SteadyTime};

/// The best sample is believed for between one and two of these.
const WINDOW_US: u64 = 3 * SECOND;

/// Network delay can only make a sample read too early, so this follows the highest recent sample.
pub struct RemoteClock {
    latest: ClockSample,
    pub heard_at: SteadyTime,
    window: u64,
    /// The unstepped clock less the steady one, in this window and in the one before.
    best_us: [i64; 2],
}

impl RemoteClock {
    pub fn new(sample: ClockSample, steady: SteadyTime) -> RemoteClock {
        let (window, offset_us) =
            (sample.unstepped_us() / WINDOW_US, steady.offset_to(sample.unstepped_us()));
        RemoteClock { latest: sample, heard_at: steady, window, best_us: [offset_us; 2] }
    }

    pub fn handle_sample(&mut self, sample: ClockSample, steady: SteadyTime) {
        let earlier = std::mem::replace(self, RemoteClock::new(sample, steady));
        // Windows follow the remote clock, so that messages which queued during a pause do not end one early.
        match self.window.checked_sub(earlier.window).filter(|_| sample.id == earlier.latest.id) {
            Some(0) => self.best_us = [self.best_us[0].max(earlier.best_us[0]), earlier.best_us[1]],
            Some(_) => self.best_us[1] = earlier.best_us[0],
            None => {}
        }
    }

    pub fn sample_at(&self, steady: SteadyTime) -> ClockSample {
        let unstepped_us = steady.as_micros().wrapping_add_signed(self.best_us[0].max(self.best_us[1]));
        ClockSample {
            wall_us: unstepped_us.wrapping_add_signed(self.latest.jump_us),
            steady_for_us: self.latest.steady_for_us.saturating_add(steady.saturating_since(self.heard_at)),
            ..self.latest
        }
    }
}
