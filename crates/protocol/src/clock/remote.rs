//! Another process's clock, kept running between its samples by this host's steady clock.

use super::ClockSample;
use crosstap_timing::{Micros, SignedMicros, SteadyTime, WallTime};

/// The best sample is believed for between one and two of these.
const WINDOW_US: Micros = Micros::from_secs(3);

/// Network delay can only make a sample read too early, so this follows the highest recent sample.
pub struct RemoteClock {
    latest: ClockSample,
    pub heard_at: SteadyTime,
    window: u64,
    /// The unstepped clock less the steady one, in this window and in the one before.
    best_us: [SignedMicros; 2],
}

impl RemoteClock {
    pub fn new(sample: ClockSample, steady: SteadyTime) -> RemoteClock {
        let (window, offset_us) =
            (sample.unstepped_us().since_zero() / WINDOW_US, steady.offset_to(sample.unstepped_us()));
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
        let offset_us = self.best_us[0].max(self.best_us[1]);
        let unstepped_us = (WallTime::ZERO + steady.since_zero()).wrapping_add(offset_us.wrapped());
        ClockSample {
            wall_us: unstepped_us.wrapping_add(self.latest.jump_us.wrapped()),
            steady_for_us: self.latest.steady_for_us.saturating_add(steady.saturating_since(self.heard_at)),
            ..self.latest
        }
    }
}
