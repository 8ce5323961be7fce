//! The timeouts over capture time, which an operator can change while connections are open.
//!
//! There is one rule: a silence ends a record at the first instant at which it is as long as the timeout of
//! that instant. So a longer timeout spares what is still open, and a shorter one closes the overdue at once.

use std::ops::Range;
use std::sync::Arc;

use crosstap_tcp::{MAX_BACK_OFF_US, MAX_RETRY_SILENCE_US, Rules};
use serde::{Deserialize, Serialize};

use crate::Tracker;
use crate::track::state::Emit;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    pub max_skew_us: u64,
    /// In ascending order, the first from time zero.
    periods: Arc<Vec<Period>>,
}

/// The timeouts for packets from a capture time on. What was due at that very time closes under the old ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Period {
    pub from_us: u64,
    pub idle_timeout_us: u64,
    pub resume_window_us: u64,
}

impl From<Rules> for Schedule {
    fn from(Rules { idle_timeout_us, resume_window_us, max_skew_us }: Rules) -> Schedule {
        let only = Period { from_us: 0, idle_timeout_us, resume_window_us };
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
    pub fn at(&self, horizon_us: u64) -> Period {
        self.periods[begun(&self.periods, horizon_us).len() - 1]
    }

    pub fn rules_at(&self, horizon_us: u64) -> Rules {
        self.rules(self.at(horizon_us))
    }

    /// The period of a packet at `time_us`. No step may reach beyond it.
    pub fn period_around(&self, time_us: u64) -> Range<u64> {
        let next = self.periods.partition_point(|period| period.from_us <= time_us);
        self.periods[next - 1].from_us..self.periods.get(next).map_or(u64::MAX, |period| period.from_us)
    }

    /// The first instant at which a packet can no longer join a connection.
    pub fn deadline_us(&self, last_seen_us: u64) -> u64 {
        lapse_us(&self.periods, last_seen_us, Period::idle_us)
    }

    /// For each change, the earliest last packet that it applies to. Only there can [`deadline_us`](Self::deadline_us) jump.
    pub fn jumps_us(&self) -> impl Iterator<Item = u64> {
        self.periods[1..].iter().map(|period| self.silent_before_us(period.from_us))
    }

    /// At `horizon_us`, the connections last seen before the returned time have expired.
    pub fn silent_before_us(&self, horizon_us: u64) -> u64 {
        lapsed_before_us(&self.periods, horizon_us, Period::idle_us)
    }

    /// At `horizon_us`, the connections last seen before the returned time can no longer resume.
    pub fn forgotten_before_us(&self, horizon_us: u64) -> u64 {
        lapsed_before_us(&self.periods, horizon_us, Period::remembered_us)
    }

    /// The earliest time from which the two differ.
    pub fn departs_from_us(&self, other: &Schedule) -> Option<u64> {
        let same = self.periods.iter().zip(other.periods.iter()).take_while(|(a, b)| a == b).count();
        [self, other].iter().filter_map(|one| one.periods.get(same)).map(|period| period.from_us).min()
    }

    fn rules(&self, Period { idle_timeout_us, resume_window_us, .. }: Period) -> Rules {
        Rules { idle_timeout_us, resume_window_us, max_skew_us: self.max_skew_us }
    }
}

impl Period {
    fn idle_us(&self) -> u64 {
        self.idle_timeout_us
    }

    fn remembered_us(&self) -> u64 {
        self.idle_timeout_us.saturating_add(self.resume_window_us)
    }
}

/// The periods that began before `time_us`, and always the first.
fn begun(periods: &[Period], time_us: u64) -> &[Period] {
    &periods[..periods.partition_point(|period| period.from_us < time_us).max(1)]
}

/// When a silence that began at `since_us` first reaches `limit_us`.
#[cold]
fn lapse_us(periods: &[Period], since_us: u64, limit_us: fn(&Period) -> u64) -> u64 {
    let under = |period: &Period| since_us.saturating_add(limit_us(period)).max(period.from_us);
    let ended = periods.windows(2).find(|pair| under(&pair[0]) <= pair[1].from_us);
    under(ended.map_or(&periods[periods.len() - 1], |pair| &pair[0]))
}

/// The silences that began before the returned time have reached `limit_us` by `now_us`.
#[cold]
fn lapsed_before_us(periods: &[Period], now_us: u64, limit_us: fn(&Period) -> u64) -> u64 {
    let periods = begun(periods, now_us);
    let ends_us = periods[1..].iter().map(|next| next.from_us).chain([now_us]);
    periods.iter().zip(ends_us).map(|(period, end_us)| before_us(end_us, limit_us(period))).fold(0, u64::max)
}

#[inline]
fn before_us(now_us: u64, limit_us: u64) -> u64 {
    now_us.checked_sub(limit_us).map_or(0, |last_due_us| last_due_us.saturating_add(1))
}

/// How far a tracker has come in its schedule. Its answers ignore the periods ahead, so they do not depend on
/// how early it learns of them.
pub(crate) struct Timeouts {
    schedule: Schedule,
    /// How many periods it has entered.
    entered: usize,
    current: Period,
    /// When the next begins, or never.
    next_us: u64,
    /// What had lapsed when the current period began.
    silent_before_us: u64,
    forgotten_before_us: u64,
}

impl Timeouts {
    /// Those of a tracker that has reached `horizon_us`.
    pub fn at(schedule: Schedule, horizon_us: u64) -> Timeouts {
        let entered = begun(&schedule.periods, horizon_us).len();
        Timeouts::after(schedule, entered)
    }

    fn after(schedule: Schedule, entered: usize) -> Timeouts {
        let current = schedule.periods[entered - 1];
        Timeouts {
            entered,
            current,
            next_us: schedule.periods.get(entered).map_or(u64::MAX, |next| next.from_us),
            silent_before_us: schedule.silent_before_us(current.from_us),
            forgotten_before_us: schedule.forgotten_before_us(current.from_us),
            schedule,
        }
    }

    pub fn schedule(&self) -> &Schedule {
        &self.schedule
    }

    pub fn rules(&self) -> Rules {
        self.schedule.rules(self.current)
    }

    #[inline]
    pub fn deadline_us(&self, last_seen_us: u64) -> u64 {
        if last_seen_us >= self.current.from_us {
            return last_seen_us.saturating_add(self.current.idle_timeout_us);
        }
        lapse_us(self.entered(), last_seen_us, Period::idle_us)
    }

    #[inline]
    pub fn silent_before_us(&self, now_us: u64) -> u64 {
        self.lapsed_before_us(now_us, self.silent_before_us, Period::idle_us)
    }

    #[inline]
    pub fn forgotten_before_us(&self, now_us: u64) -> u64 {
        self.lapsed_before_us(now_us, self.forgotten_before_us, Period::remembered_us)
    }

    /// The earliest last packet of an earlier piece that a packet at `now_us` could resume; `now_us` if
    /// nothing is remembered.
    pub fn resumable_since_us(&self, now_us: u64) -> u64 {
        Some(self.forgotten_before_us(now_us))
            .filter(|&since_us| since_us < self.silent_before_us(now_us))
            .unwrap_or(now_us)
    }

    /// The earliest first try of a handshake that a packet at `now_us` could be known to retry: its last try is
    /// one silence back, and was remembered because of the back-off before it.
    #[inline]
    pub fn tried_since_us(&self, now_us: u64) -> u64 {
        let back_us =
            |from_us: u64, most_us| self.forgotten_before_us(from_us).max(from_us.saturating_sub(most_us));
        back_us(back_us(now_us, MAX_RETRY_SILENCE_US), MAX_BACK_OFF_US)
    }

    #[inline]
    fn lapsed_before_us(&self, now_us: u64, earlier_us: u64, limit_us: fn(&Period) -> u64) -> u64 {
        if now_us >= self.current.from_us {
            return before_us(now_us, limit_us(&self.current)).max(earlier_us);
        }
        lapsed_before_us(self.entered(), now_us, limit_us)
    }

    fn entered(&self) -> &[Period] {
        &self.schedule.periods[..self.entered]
    }
}

impl Tracker {
    /// Takes a schedule that differs from its own only from the horizon on.
    pub fn set_schedule(&mut self, schedule: Schedule) {
        self.state.set_timeouts(Timeouts::at(schedule, self.state.horizon_us));
    }

    /// Enters the periods that begin before `time_us`, each after closing what was due under the one before.
    #[inline]
    pub(crate) fn follow_schedule(&mut self, time_us: u64, out: Emit) {
        while self.state.timeouts.next_us < time_us {
            self.enter_next_period(out);
        }
    }

    #[cold]
    fn enter_next_period(&mut self, out: Emit) {
        self.expire(self.state.timeouts.next_us, out);
        let state = &mut self.state;
        let Timeouts { ref schedule, entered, current: old, .. } = state.timeouts;
        state.set_timeouts(Timeouts::after(schedule.clone(), entered + 1));
        for generation in &mut state.filter.generations {
            generation.until_us = state.timeouts.moved_deadline_us(generation.until_us, old);
            // It may now outlive the delta that holds it.
            generation.changed = true;
        }
        self.end_patches();
        self.v4.move_brief(u64::MAX, &self.state.hasher);
        self.v6.move_brief(u64::MAX, &self.state.hasher);
        self.v4.book_spared(&mut self.state, out);
        self.v6.book_spared(&mut self.state, out);
    }
}

impl Timeouts {
    /// Until when to remember an evicted key whose deadline was worked out in an earlier period. A handshake's
    /// retry that would have joined it then may resume it under a shorter timeout.
    pub fn moved_deadline_us(&self, deadline_us: u64, then: Period) -> u64 {
        let last_seen_us = deadline_us.saturating_sub(then.idle_timeout_us);
        self.deadline_us(last_seen_us).max(deadline_us.min(last_seen_us.saturating_add(MAX_RETRY_SILENCE_US)))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_silence_lapses_at_the_first_instant_at_which_it_is_as_long_as_the_timeout() {
        for seed in 0..300 {
            let rng = &mut StdRng::seed_from_u64(seed);
            let mut schedule =
                Schedule::from(Rules { idle_timeout_us: 9, resume_window_us: 5, max_skew_us: 0 });
            for _ in 0..4 {
                schedule.change(Period {
                    from_us: schedule.latest().from_us + rng.random_range(0..20),
                    idle_timeout_us: rng.random_range(1..30),
                    resume_window_us: rng.random_range(0..30),
                });
            }
            // At the instant of a change, both timeouts count.
            let lapse_us = |since_us: u64, limit_us: fn(&Period) -> u64| {
                let is_over = |at_us, now_us| now_us - since_us >= limit_us(&schedule.at(at_us));
                (since_us..).find(|&now_us| is_over(now_us, now_us) || is_over(now_us + 1, now_us)).unwrap()
            };
            for since_us in 0..100 {
                let (closed_us, forgotten_us) =
                    (lapse_us(since_us, Period::idle_us), lapse_us(since_us, Period::remembered_us));
                assert_eq!(schedule.deadline_us(since_us), closed_us, "{schedule:?}");
                for now_us in (0..140).filter(|&now_us| schedule.at(now_us) == schedule.at(now_us + 1)) {
                    let timeouts = Timeouts::at(schedule.clone(), now_us);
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
