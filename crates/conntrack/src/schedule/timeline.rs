//! Where a tracker stands in capture time, and which timeouts apply there.

use std::ops::Range;

use crosstap_tcp::{MAX_BACK_OFF_US, MAX_RETRY_SILENCE_US, Rules};
use crosstap_timing::{CaptureTime, Micros};

use super::{Period, Schedule, before_us, begun, lapse_us, lapsed_before_us};

/// How far a tracker has come in its schedule. Its answers ignore the periods ahead, so they do not depend on
/// how early it learns of them.
pub(crate) struct Timeline {
    schedule: Schedule,
    horizon_us: CaptureTime,
    clock_us: CaptureTime,
    rules: Rules,
    /// How many periods it has entered.
    entered: usize,
    current: Period,
    next_us: CaptureTime,
    /// What had lapsed when the current period began.
    silent_before_us: CaptureTime,
    forgotten_before_us: CaptureTime,
}

impl Timeline {
    /// That of a tracker that has reached `horizon_us`.
    pub fn at(schedule: Schedule, horizon_us: CaptureTime, clock_us: CaptureTime) -> Timeline {
        let entered = begun(&schedule.periods, horizon_us).len();
        Timeline::after(schedule, entered, horizon_us, clock_us)
    }

    fn after(schedule: Schedule, entered: usize, horizon_us: CaptureTime, clock_us: CaptureTime) -> Timeline {
        let current = schedule.periods[entered - 1];
        Timeline {
            horizon_us,
            clock_us,
            rules: schedule.rules(current),
            entered,
            current,
            next_us: schedule.periods.get(entered).map_or(CaptureTime::MAX, |next| next.from_us),
            silent_before_us: schedule.silent_before_us(current.from_us),
            forgotten_before_us: schedule.forgotten_before_us(current.from_us),
            schedule,
        }
    }

    pub fn schedule(&self) -> &Schedule {
        &self.schedule
    }

    /// Those of the current period.
    #[inline]
    pub fn rules(&self) -> &Rules {
        &self.rules
    }

    /// Every record that was due by this time has been closed.
    #[inline]
    pub fn horizon_us(&self) -> CaptureTime {
        self.horizon_us
    }

    /// Every packet analysed so far lies before this time. Inside a step it is ahead of the horizon.
    #[inline]
    pub fn clock_us(&self) -> CaptureTime {
        self.clock_us
    }

    pub fn advance_horizon(&mut self, horizon_us: CaptureTime) {
        self.horizon_us = horizon_us;
        self.advance_clock(horizon_us);
    }

    pub fn advance_clock(&mut self, clock_us: CaptureTime) {
        self.clock_us = self.clock_us.max(clock_us);
    }

    /// The time for which a cluster keeps a delta that is taken now.
    pub fn delta_lifetime_us(&self) -> Range<CaptureTime> {
        self.horizon_us..self.deadline_us(self.horizon_us)
    }

    /// When the next period begins, or never.
    #[inline]
    pub fn next_period_us(&self) -> CaptureTime {
        self.next_us
    }

    /// Returns the period that it leaves.
    pub fn enter_next_period(&mut self) -> Period {
        let next = Timeline::after(self.schedule.clone(), self.entered + 1, self.horizon_us, self.clock_us);
        std::mem::replace(self, next).current
    }

    /// The first instant at which a packet can no longer join a connection.
    #[inline]
    pub fn deadline_us(&self, last_seen_us: CaptureTime) -> CaptureTime {
        if last_seen_us >= self.current.from_us {
            return last_seen_us.saturating_add(self.current.idle_timeout_us);
        }
        lapse_us(self.entered(), last_seen_us, Period::idle_us)
    }

    /// At `now_us`, the connections last seen before the returned time have expired. It is also the earliest
    /// time of a packet that could belong to a connection first seen at `now_us`.
    #[inline]
    pub fn silent_before_us(&self, now_us: CaptureTime) -> CaptureTime {
        self.lapsed_before_us(now_us, self.silent_before_us, Period::idle_us)
    }

    #[inline]
    pub fn forgotten_before_us(&self, now_us: CaptureTime) -> CaptureTime {
        self.lapsed_before_us(now_us, self.forgotten_before_us, Period::remembered_us)
    }

    /// The earliest last packet of an earlier piece that a packet at `now_us` could resume; `now_us` if
    /// nothing is remembered.
    pub fn resumable_since_us(&self, now_us: CaptureTime) -> CaptureTime {
        Some(self.forgotten_before_us(now_us))
            .filter(|&since_us| since_us < self.silent_before_us(now_us))
            .unwrap_or(now_us)
    }

    /// The earliest first try of a handshake that a packet at `now_us` could be known to retry: its last try is
    /// one silence back, and was remembered because of the back-off before it.
    #[inline]
    pub fn tried_since_us(&self, now_us: CaptureTime) -> CaptureTime {
        let back_us = |from_us: CaptureTime, most_us| {
            self.forgotten_before_us(from_us).max(from_us.saturating_sub(most_us))
        };
        back_us(back_us(now_us, MAX_RETRY_SILENCE_US), MAX_BACK_OFF_US)
    }

    #[inline]
    fn lapsed_before_us(
        &self,
        now_us: CaptureTime,
        earlier_us: CaptureTime,
        limit_us: fn(&Period) -> Micros,
    ) -> CaptureTime {
        if now_us >= self.current.from_us {
            return before_us(now_us, limit_us(&self.current)).max(earlier_us);
        }
        lapsed_before_us(self.entered(), now_us, limit_us)
    }

    fn entered(&self) -> &[Period] {
        &self.schedule.periods[..self.entered]
    }

    /// Until when to remember an evicted key whose deadline was worked out in an earlier period. A handshake's
    /// retry that would have joined it then may resume it under a shorter timeout.
    pub fn moved_deadline_us(&self, deadline_us: CaptureTime, then: Period) -> CaptureTime {
        let last_seen_us = deadline_us.saturating_sub(then.idle_timeout_us);
        self.deadline_us(last_seen_us).max(deadline_us.min(last_seen_us.saturating_add(MAX_RETRY_SILENCE_US)))
    }
}
