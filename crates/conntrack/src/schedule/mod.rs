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
    pub max_skew: Micros,
    /// In ascending order, the first from time zero.
    periods: Arc<Vec<Period>>,
}

/// The timeouts for packets from a capture time on. What was due at that very time closes under the old ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Period {
    pub from: CaptureTime,
    pub idle_timeout: Micros,
    pub resume_window: Micros,
}

impl From<Rules> for Schedule {
    fn from(Rules { idle_timeout, resume_window, max_skew }: Rules) -> Schedule {
        let only = Period { from: CaptureTime::ZERO, idle_timeout, resume_window };
        Schedule { max_skew, periods: Arc::new(vec![only]) }
    }
}

impl Schedule {
    /// Appends a period, in place of any that begin no earlier.
    pub fn change(&mut self, period: Period) {
        let periods = Arc::make_mut(&mut self.periods);
        periods.retain(|earlier| earlier.from < period.from);
        periods.push(period);
    }

    pub fn latest(&self) -> Period {
        self.periods[self.periods.len() - 1]
    }

    /// The period under which a tracker reaches `horizon`.
    pub fn at(&self, horizon: CaptureTime) -> Period {
        self.periods[begun(&self.periods, horizon).len() - 1]
    }

    pub fn rules_at(&self, horizon: CaptureTime) -> Rules {
        self.rules(self.at(horizon))
    }

    /// The period of a packet at `time`. No step may reach beyond it.
    pub fn period_around(&self, time: CaptureTime) -> Range<CaptureTime> {
        let next = self.periods.partition_point(|period| period.from <= time);
        self.periods[next - 1].from..self.periods.get(next).map_or(CaptureTime::MAX, |period| period.from)
    }

    /// The first instant at which a packet can no longer join a connection.
    pub fn deadline(&self, last_seen: CaptureTime) -> CaptureTime {
        lapse(&self.periods, last_seen, Period::idle)
    }

    /// For each change, the earliest last packet that it applies to. Only there can [`deadline`](Self::deadline) jump.
    pub fn jumps(&self) -> impl Iterator<Item = CaptureTime> {
        self.periods[1..].iter().map(|period| self.silent_before(period.from))
    }

    /// At `horizon`, the connections last seen before the returned time have expired.
    pub fn silent_before(&self, horizon: CaptureTime) -> CaptureTime {
        lapsed_before(&self.periods, horizon, Period::idle)
    }

    /// At `horizon`, the connections last seen before the returned time can no longer resume.
    pub fn forgotten_before(&self, horizon: CaptureTime) -> CaptureTime {
        lapsed_before(&self.periods, horizon, Period::remembered)
    }

    /// The earliest time from which the two differ.
    pub fn departs_from(&self, other: &Schedule) -> Option<CaptureTime> {
        let same = self.periods.iter().zip(other.periods.iter()).take_while(|(a, b)| a == b).count();
        [self, other].iter().filter_map(|one| one.periods.get(same)).map(|period| period.from).min()
    }

    fn rules(&self, Period { idle_timeout, resume_window, .. }: Period) -> Rules {
        Rules { idle_timeout, resume_window, max_skew: self.max_skew }
    }
}

impl Period {
    fn idle(&self) -> Micros {
        self.idle_timeout
    }

    fn remembered(&self) -> Micros {
        self.idle_timeout.saturating_add(self.resume_window)
    }
}

/// The periods that began before `time`, and always the first.
fn begun(periods: &[Period], time: CaptureTime) -> &[Period] {
    &periods[..periods.partition_point(|period| period.from < time).max(1)]
}

/// When a silence that began at `since` first reaches `limit`.
#[cold]
fn lapse(periods: &[Period], since: CaptureTime, limit: fn(&Period) -> Micros) -> CaptureTime {
    let under = |period: &Period| since.saturating_add(limit(period)).max(period.from);
    let ended = periods.windows(2).find(|pair| under(&pair[0]) <= pair[1].from);
    under(ended.map_or(&periods[periods.len() - 1], |pair| &pair[0]))
}

/// The silences that began before the returned time have reached `limit` by `now`.
#[cold]
fn lapsed_before(periods: &[Period], now: CaptureTime, limit: fn(&Period) -> Micros) -> CaptureTime {
    let periods = begun(periods, now);
    let ends = periods[1..].iter().map(|next| next.from).chain([now]);
    periods
        .iter()
        .zip(ends)
        .map(|(period, end)| before(end, limit(period)))
        .fold(CaptureTime::ZERO, CaptureTime::max)
}

#[inline]
fn before(now: CaptureTime, limit: Micros) -> CaptureTime {
    if now.since_zero() < limit { CaptureTime::ZERO } else { (now - limit).saturating_add(MICROSECOND) }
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
                idle_timeout: 9 * MICROSECOND,
                resume_window: 5 * MICROSECOND,
                max_skew: Micros::ZERO,
            });
            for _ in 0..4 {
                schedule.change(Period {
                    from: schedule.latest().from + Micros::from_micros(rng.random_range(0..20)),
                    idle_timeout: Micros::from_micros(rng.random_range(1..30)),
                    resume_window: Micros::from_micros(rng.random_range(0..30)),
                });
            }
            // At the instant of a change, both timeouts count.
            let lapse = |since: CaptureTime, limit: fn(&Period) -> Micros| {
                let is_over = |at, now| now - since >= limit(&schedule.at(at));
                since
                    .steps_until(since + SECOND, MICROSECOND)
                    .find(|&now| is_over(now, now) || is_over(now + MICROSECOND, now))
                    .unwrap()
            };
            for since in (0..100).map(CaptureTime::from_micros) {
                let (closed, forgotten) = (lapse(since, Period::idle), lapse(since, Period::remembered));
                assert_eq!(schedule.deadline(since), closed, "{schedule:?}");
                let is_steady = |&now: &_| schedule.at(now) == schedule.at(now + MICROSECOND);
                for now in (0..140).map(CaptureTime::from_micros).filter(is_steady) {
                    let timeouts = Timeline::at(schedule.clone(), now, now);
                    assert_eq!(since < schedule.silent_before(now), closed <= now);
                    assert_eq!(since < timeouts.silent_before(now), closed <= now);
                    assert_eq!(timeouts.deadline(since) <= now, closed <= now);
                    assert_eq!(since < schedule.forgotten_before(now), forgotten <= now);
                    assert_eq!(since < timeouts.forgotten_before(now), forgotten <= now);
                }
            }
        }
    }
}
