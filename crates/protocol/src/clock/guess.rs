//! Checks afterwards whether the host's clock was right. A live tap goes by that clock until it has learned the
//! cluster's.

use std::ops::RangeInclusive;

use crosstap_timing::{Micros, SignedMicros};

use super::ClockReading;

/// What the host's clock has read since the guess began, as offsets from the steady clock.
pub struct Guess {
    offsets: RangeInclusive<SignedMicros>,
    max_skew: Micros,
}

impl Guess {
    pub fn new(clocks: &ClockReading, max_skew: Micros) -> Guess {
        let offset = clocks.steady.offset_to(clocks.wall);
        Guess { offsets: offset..=offset, max_skew }
    }

    /// Whether all times that were taken from the host's clock so far can be trusted, going by `clocks`.
    pub fn holds(&mut self, clocks: &ClockReading) -> bool {
        let offset = clocks.steady.offset_to(clocks.wall);
        let ends = [offset.min(*self.offsets.start()), offset.max(*self.offsets.end())];
        self.offsets = ends[0]..=ends[1];
        let trusted = clocks.cluster().saturating_sub(self.max_skew)..=clocks.latest(self.max_skew);
        ends.iter().all(|&duration| trusted.contains(&clocks.steady.to_wall(duration).as_capture()))
    }
}

#[cfg(test)]
mod tests {
    use crosstap_timing::{MICROSECOND, SteadyTime, WallTime};

    use super::*;
    use crate::clock::Estimate;

    /// Each reading is the host's clock and the cluster's. The allowed skew is 10.
    fn holds(readings: &[(u64, i64)]) -> bool {
        let reading = |&(wall_us, offset_us): &(u64, i64)| ClockReading {
            steady: SteadyTime::ZERO,
            wall: WallTime::from_micros(wall_us),
            has_stepped: false,
            cluster: Estimate { offset: SignedMicros::from_micros(offset_us), transit: Micros::ZERO },
        };
        let mut guess = Guess::new(&reading(&readings[0]), 10 * MICROSECOND);
        readings.iter().all(|clocks| guess.holds(&reading(clocks)))
    }

    #[test]
    fn a_guess_holds_only_if_the_host_was_right_all_along() {
        assert!(holds(&[(100, 100), (105, 105), (105, 98)]));
        assert!(!holds(&[(100, 100), (100, 89)]) && !holds(&[(100, 100), (100, 111)]));
        assert!(!holds(&[(100, 100), (111, 111)]), "it has stepped");
        assert!(!holds(&[(100, 100), (108, 108), (100, 100), (100, 95)]), "it was ahead for a while");
    }
}
