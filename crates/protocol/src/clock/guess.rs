//! Checks afterwards whether the host's clock was right. A live tap goes by that clock until it has learned the
//! cluster's.

use std::ops::RangeInclusive;

use crosstap_timing::{Micros, SignedMicros, SteadyTime};

use super::{ClockReading, Estimate};

/// Following a step gives up all that was captured before it. So a step is first ignored for one part in so many of that
/// time, in case the clock returns or a node answers. If it was right, that adds so much to the loss.
const PROBATION: u64 = 4;

/// What the host's clock has read since the guess began, as offsets from the steady clock.
pub struct Guess {
    offsets: RangeInclusive<SignedMicros>,
    max_skew: Micros,
    began: SteadyTime,
    /// The last offset that was followed, and when.
    followed: (SignedMicros, SteadyTime),
}

impl Guess {
    pub fn new(clocks: &ClockReading, max_skew: Micros) -> Guess {
        let offset = clocks.steady.offset_to(clocks.wall);
        Guess { offsets: offset..=offset, max_skew, began: clocks.steady, followed: (offset, clocks.steady) }
    }

    /// Whether all times that were taken from the host's clock so far can be trusted, going by `clocks`. Unless the
    /// cluster's clock `is_known`, the host's stands for it there. While a step is ignored, this puts the earlier one back.
    pub fn holds(&mut self, clocks: &mut ClockReading, is_known: bool) -> bool {
        let offset = clocks.steady.offset_to(clocks.wall);
        let ends = [offset.min(*self.offsets.start()), offset.max(*self.offsets.end())];
        if self.are_trusted(ends, clocks) {
            (self.offsets, self.followed) = (ends[0]..=ends[1], (offset, clocks.steady));
            return true;
        }
        // A capture takes no time from a clock that is too far from the cluster's.
        let (followed, until) = self.followed;
        if is_known {
            return self.are_trusted([*self.offsets.start(), *self.offsets.end()], clocks);
        }
        let is_ignored = offset.abs_diff(followed) > self.max_skew
            && clocks.steady < until + (until - self.began) / PROBATION;
        if is_ignored {
            clocks.cluster = Estimate { offset: followed, transit: Micros::ZERO };
        }
        is_ignored
    }

    fn are_trusted(&self, offsets: [SignedMicros; 2], clocks: &ClockReading) -> bool {
        let trusted = clocks.cluster().saturating_sub(self.max_skew)..=clocks.latest(self.max_skew);
        offsets.iter().all(|&offset| trusted.contains(&clocks.steady.to_wall(offset).as_capture()))
    }
}

#[cfg(test)]
mod tests {
    use crosstap_timing::{MICROSECOND, MILLISECOND, SECOND, WallTime};

    use super::*;

    /// Each reading is the host's clock and the cluster's. The allowed skew is 10.
    fn holds(readings: &[(u64, i64)]) -> bool {
        let reading = |&(wall_us, offset_us): &(u64, i64)| ClockReading {
            steady: SteadyTime::ZERO,
            wall: WallTime::from_micros(wall_us),
            has_stepped: false,
            cluster: Estimate { offset: SignedMicros::from_micros(offset_us), transit: Micros::ZERO },
        };
        let mut guess = Guess::new(&reading(&readings[0]), 10 * MICROSECOND);
        readings.iter().all(|clocks| guess.holds(&mut reading(clocks), true))
    }

    #[test]
    fn a_guess_holds_only_if_the_host_was_right_all_along() {
        assert!(holds(&[(100, 100), (105, 105), (105, 98)]));
        assert!(!holds(&[(100, 100), (100, 89)]) && !holds(&[(100, 100), (100, 111)]));
        assert!(!holds(&[(100, 100), (111, 111)]), "it has stepped");
        assert!(!holds(&[(100, 100), (108, 108), (100, 100), (100, 95)]), "it was ahead for a while");
    }

    /// An outage of 100 s, after which a node with the right time answers. Returns from which second on the capture is kept,
    /// and in how many seconds since then its clock was off the one that it went by.
    fn kept_s(error_s: impl Fn(u64) -> i64) -> (u64, usize) {
        const RIGHT: SignedMicros = SignedMicros::from_secs(1_800_000_000);
        let reading = |second: u64| {
            let (steady, offset) =
                (SteadyTime::ZERO + second * SECOND, RIGHT + SignedMicros::from_secs(error_s(second)));
            let cluster =
                Estimate { offset: if second < 100 { offset } else { RIGHT }, transit: Micros::ZERO };
            ClockReading { steady, wall: steady.to_wall(offset), has_stepped: false, cluster }
        };
        let (mut guess, mut kept) = (Guess::new(&reading(0), 250 * MILLISECOND), (0, 0));
        for second in 0..=100 {
            let mut clocks = reading(second);
            if !guess.holds(&mut clocks, second == 100) {
                (guess, kept) = (Guess::new(&clocks, 250 * MILLISECOND), (second, 0));
            }
            kept.1 += usize::from(clocks.cluster() != clocks.wall.as_capture());
        }
        kept
    }

    #[test]
    fn a_clock_that_steps_away_and_back_in_an_outage_costs_only_that_time() {
        for error_s in [1, -1, 3600, -3600] {
            assert_eq!(kept_s(|second| if (41..50).contains(&second) { error_s } else { 0 }), (0, 9));
            assert_eq!(
                kept_s(|second| if second > 90 { error_s } else { 0 }),
                (0, 10),
                "a node answers first"
            );
        }
    }

    #[test]
    fn a_clock_that_is_set_right_in_an_outage_is_soon_followed() {
        assert_eq!(kept_s(|second| if second <= 40 { 3600 } else { 0 }), (50, 0));
        assert_eq!(kept_s(|second| if second <= 90 { 3600 } else { 0 }), (100, 0));
    }

    #[test]
    #[should_panic(expected = "the time before the step is given up")]
    fn a_clock_that_stays_wrong_in_an_outage_costs_only_that_time() {
        assert_eq!(kept_s(|second| i64::from(second > 40)).0, 0, "the time before the step is given up");
    }
}
