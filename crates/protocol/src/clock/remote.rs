//! Another process's clock, kept running between its samples by this host's steady clock.

use super::ClockSample;
use crosstap_timing::SECOND;

/// The best sample is believed for between one and two of these.
const WINDOW_US: u64 = 3 * SECOND;

/// Delay only ever lowers a sample, so the highest recent one is the truest.
pub struct RemoteClock {
    latest: ClockSample,
    pub heard_us: u64,
    window: u64,
    /// The unstepped clock less the steady one, in this window and in the one before.
    best_us: [i64; 2],
}

impl RemoteClock {
    pub fn new(sample: ClockSample, steady_us: u64) -> RemoteClock {
        let (window, offset_us) =
            (sample.unstepped_us() / WINDOW_US, sample.unstepped_us().wrapping_sub(steady_us) as i64);
        RemoteClock { latest: sample, heard_us: steady_us, window, best_us: [offset_us; 2] }
    }

    pub fn handle_sample(&mut self, sample: ClockSample, steady_us: u64) {
        let earlier = std::mem::replace(self, RemoteClock::new(sample, steady_us));
        // Windows follow the remote clock, so that messages which queued during a pause do not end one early.
        match self.window.checked_sub(earlier.window).filter(|_| sample.id == earlier.latest.id) {
            Some(0) => self.best_us = [self.best_us[0].max(earlier.best_us[0]), earlier.best_us[1]],
            Some(_) => self.best_us[1] = earlier.best_us[0],
            None => {}
        }
    }

    pub fn sample_at(&self, steady_us: u64) -> ClockSample {
        let unstepped_us = steady_us.wrapping_add_signed(self.best_us[0].max(self.best_us[1]));
        ClockSample {
            wall_us: unstepped_us.wrapping_add_signed(self.latest.step_us),
            steady_for_us: self.latest.steady_for_us.saturating_add(steady_us.saturating_sub(self.heard_us)),
            ..self.latest
        }
    }
}
