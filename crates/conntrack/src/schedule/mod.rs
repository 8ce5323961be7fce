//! The timeouts over capture time, which an operator can change while connections are open.
//!
//! There is one rule: a silence ends a record at the first instant at which it is as long as the timeout of
//! that instant. So a longer timeout spares what is still open, and a shorter one closes the overdue at once.

pub(crate) mod timeline;

use std::ops::Range;
use std::sync::Arc;

use crosstap_tcp::Rules;
use crosstap_timing::{CaptureTime, MICROSECOND, Micros};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    pub max_skew_us: Micros,
    /// In ascending order, the first from time zero.
    periods: Arc<Vec<Period>>,
}

/// The timeouts for packets from a capture time on. What was due at that very time closes under the old ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Period {
    pub from_us: CaptureTime,
    pub idle_timeout_us: Micros,
    pub resume_window_us: Micros,
}

impl From<Rules> for Schedule {
    fn from(Rules { idle_timeout_us, resume_window_us, max_skew_us }: Rules) -> Schedule {
        let only = Period { from_us: CaptureTime::ZERO, idle_timeout_us, resume_window_us };
        Schedule { max_skew_us, periods: Arc::new(vec![only]) }
    }
}

impl Schedule {
    /// Appends a period, in place of any that begin no earlier.
    pub fn change(&mut self, period: Period) {
        let periods = Arc::make_mut(&mut self.periods);
        periods.retain(|earlier| earlier.from_us < period.from_us);
        periods.push(period);
    }

    pub fn latest(&self) -> Period {
        self.periods[self.periods.len() - 1]
    }

    /// The period under which a tracker reaches `horizon_us`.
    pub fn at(&self, horizon_us: CaptureTime) -> Period {
        self.periods[begun(&self.periods, horizon_us).len() - 1]
    }

    pub fn rules_at(&self, horizon_us: CaptureTime) -> Rules {
        self.rules(self.at(horizon_us))
    }

    /// The period of a packet at `time_us`. No step may reach beyond it.
    pub fn period_around(&self, time_us: CaptureTime) -> Range<CaptureTime> {
        let next = self.periods.partition_point(|period| period.from_us <= time_us);
        self.periods[next - 1].from_us
            ..self.periods.get(next).map_or(CaptureTime::MAX, |period| period.from_us)
    }

    /// The first instant at which a packet can no longer join a connection.
    pub fn deadline_us(&self, last_seen_us: CaptureTime) -> CaptureTime {
        lapse_us(&self.periods, last_seen_us, Period::idle_us)
    }

    /// For each change, the earliest last packet that it applies to. Only there can [`deadline_us`](Self::deadline_us) jump.
    pub fn jumps_us(&self) -> impl Iterator<Item = CaptureTime> {
        self.periods[1..].iter().map(|period| self.silent_before_us(period.from_us))
    }

    /// At `horizon_us`, the connections last seen before the returned time have expired.
    pub fn silent_before_us(&self, horizon_us: CaptureTime) -> CaptureTime {
        lapsed_before_us(&self.periods, horizon_us, Period::idle_us)
    }

    /// At `horizon_us`, the connections last seen before the returned time can no longer resume.
    pub fn forgotten_before_us(&self, horizon_us: CaptureTime) -> CaptureTime {
        lapsed_before_us(&self.periods, horizon_us, Period::remembered_us)
    }

    /// The earliest time from which the two differ.
    pub fn departs_from_us(&self, other: &Schedule) -> Option<CaptureTime> {
        let same = self.periods.iter().zip(other.periods.iter()).take_while(|(a, b)| a == b).count();
        [self, other].iter().filter_map(|one| one.periods.get(same)).map(|period| period.from_us).min()
    }

    fn rules(&self, Period { idle_timeout_us, resume_window_us, .. }: Period) -> Rules {
        Rules { idle_timeout_us, resume_window_us, max_skew_us: self.max_skew_us }
    }
}

impl Period {
    fn idle_us(&self) -> Micros {
        self.idle_timeout_us
    }

    fn remembered_us(&self) -> Micros {
        self.idle_timeout_us.saturating_add(self.resume_window_us)
    }
}

/// The periods that began before `time_us`, and always the first.
fn begun(periods: &[Period], time_us: CaptureTime) -> &[Period] {
    &periods[..periods.partition_point(|period| period.from_us < time_us).max(1)]
}

/// When a silence that began at `since_us` first reaches `limit_us`.
#[cold]
fn lapse_us(periods: &[Period], since_us: CaptureTime, limit_us: fn(&Period) -> Micros) -> CaptureTime {
    let under = |period: &Period| since_us.saturating_add(limit_us(period)).max(period.from_us);
    let ended = periods.windows(2).find(|pair| under(&pair[0]) <= pair[1].from_us);
    under(ended.map_or(&periods[periods.len() - 1], |pair| &pair[0]))
}

/// The silences that began before the returned time have reached `limit_us` by `now_us`.
#[cold]
fn lapsed_before_us(periods: &[Period], now_us: CaptureTime, limit_us: fn(&Period) -> Micros) -> CaptureTime {
    let periods = begun(periods, now_us);
    let ends_us = periods[1..].iter().map(|next| next.from_us).chain([now_us]);
    periods
        .iter()
        .zip(ends_us)
        .map(|(period, end_us)| before_us(end_us, limit_us(period)))
        .fold(CaptureTime::ZERO, CaptureTime::max)
}

#[inline]
fn before_us(now_us: CaptureTime, limit_us: Micros) -> CaptureTime {
    if now_us.since_zero() < limit_us {
        CaptureTime::ZERO
    } else {
        (now_us - limit_us).saturating_add(MICROSECOND)
    }
}

#[cfg(test)]
mod tests {
    use crosstap_timing::SECOND;
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::timeline::Timeline;
    use super::*;

    #[test]
    fn a_silence_lapses_at_the_first_instant_at_which_it_is_as_long_as_the_timeout() {
        for seed in 0..300 {
            let rng = &mut StdRng::seed_from_u64(seed);
            let mut schedule = Schedule::from(Rules {
                idle_timeout_us: 9 * MICROSECOND,
                resume_window_us: 5 * MICROSECOND,
                max_skew_us: Micros::ZERO,
            });
            for _ in 0..4 {
                schedule.change(Period {
                    from_us: schedule.latest().from_us + Micros::from_micros(rng.random_range(0..20)),
                    idle_timeout_us: Micros::from_micros(rng.random_range(1..30)),
                    resume_window_us: Micros::from_micros(rng.random_range(0..30)),
                });
            }
            // At the instant of a change, both timeouts count.
            let lapse_us = |since_us: CaptureTime, limit_us: fn(&Period) -> Micros| {
                let is_over = |at_us, now_us| now_us - since_us >= limit_us(&schedule.at(at_us));
                since_us
                    .steps_until(since_us + SECOND, MICROSECOND)
                    .find(|&now_us| is_over(now_us, now_us) || is_over(now_us + MICROSECOND, now_us))
                    .unwrap()
            };
            for since_us in (0..100).map(CaptureTime::from_micros) {
                let (closed_us, forgotten_us) =
                    (lapse_us(since_us, Period::idle_us), lapse_us(since_us, Period::remembered_us));
                assert_eq!(schedule.deadline_us(since_us), closed_us, "{schedule:?}");
                let is_steady = |&now_us: &_| schedule.at(now_us) == schedule.at(now_us + MICROSECOND);
                for now_us in (0..140).map(CaptureTime::from_micros).filter(is_steady) {
                    let timeouts = Timeline::at(schedule.clone(), now_us, now_us);
                    assert_eq!(since_us < schedule.silent_before_us(now_us), closed_us <= now_us);
                    assert_eq!(since_us < timeouts.silent_before_us(now_us), closed_us <= now_us);
                    assert_eq!(timeouts.deadline_us(since_us) <= now_us, closed_us <= now_us);
                    assert_eq!(since_us < schedule.forgotten_before_us(now_us), forgotten_us <= now_us);
                    assert_eq!(since_us < timeouts.forgotten_before_us(now_us), forgotten_us <= now_us);
                }
            }
        }
    }
}
