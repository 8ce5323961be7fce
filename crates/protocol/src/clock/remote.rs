//! Another process's clock, kept running between its samples by this host's steady clock.

use super::ClockSample;
use crosstap_timing::{Micros, SignedMicros, SteadyTime, WallTime};

/// The best sample is believed for between one and two of these.
const WINDOW: Micros = Micros::from_secs(3);

/// Network delay can only make a sample read too early, so this follows the highest recent sample.
pub struct RemoteClock {
    latest: ClockSample,
    pub heard_at: SteadyTime,
    /// The time between samples that has passed on both clocks. A reader's pause adds little, and its backlog nothing.
    pub followed_for: Micros,
    window: u64,
    /// The unstepped clock less the steady one, in this window and in the one before.
    best: [SignedMicros; 2],
}

impl RemoteClock {
    pub fn new(sample: ClockSample, steady: SteadyTime) -> RemoteClock {
        let (window, offset) =
            (sample.unstepped().since_zero() / WINDOW, steady.offset_to(sample.unstepped()));
        RemoteClock {
            latest: sample,
            heard_at: steady,
            followed_for: Micros::ZERO,
            window,
            best: [offset; 2],
        }
    }

    pub fn handle_sample(&mut self, sample: ClockSample, steady: SteadyTime) {
        let earlier = std::mem::replace(self, RemoteClock::new(sample, steady));
        let passed = sample.unstepped().abs_diff(earlier.latest.unstepped());
        self.followed_for = earlier.followed_for + passed.min(steady.saturating_since(earlier.heard_at));
        // Windows follow the remote clock, so that messages which queued during a pause do not end one early.
        match self.window.checked_sub(earlier.window).filter(|_| sample.id == earlier.latest.id) {
            Some(0) => self.best = [self.best[0].max(earlier.best[0]), earlier.best[1]],
            Some(_) => self.best[1] = earlier.best[0],
            None => {}
        }
    }

    pub fn sample_at(&self, steady: SteadyTime) -> ClockSample {
        let offset = self.best[0].max(self.best[1]);
        let unstepped = (WallTime::ZERO + steady.since_zero()).wrapping_add(offset.wrapped());
        ClockSample {
            wall: unstepped.wrapping_add(self.latest.jump.wrapped()),
            steady_for: self.latest.steady_for.saturating_add(steady.saturating_since(self.heard_at)),
            ..self.latest
        }
    }
}
