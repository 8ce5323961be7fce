//! Where a tracker stands in capture time, and which timeouts apply there.

use std::ops::Range;

use crosstap_tcp::{MAX_BACK_OFF, MAX_RETRY_SILENCE, Rules};
use crosstap_timing::{CaptureTime, MICROSECOND, Micros};

use super::{Period, Schedule, before, begun, lapse, lapsed_before};

/// How far a tracker has come in its schedule. Its answers ignore the periods ahead, so they do not depend on
/// how early it learns of them.
pub(crate) struct Timeline {
    schedule: Schedule,
    horizon: CaptureTime,
    clock: CaptureTime,
    rules: Rules,
    /// How many periods it has entered.
    entered: usize,
    current: Period,
    next: CaptureTime,
    /// What had lapsed when the current period began.
    silent_before: CaptureTime,
    forgotten_before: CaptureTime,
}

impl Timeline {
    /// The timeline of a tracker that has reached `horizon`.
    pub fn at(schedule: Schedule, horizon: CaptureTime, clock: CaptureTime) -> Timeline {
        let entered = begun(&schedule.periods, horizon).len();
        Timeline::after(schedule, entered, horizon, clock)
    }

    fn after(schedule: Schedule, entered: usize, horizon: CaptureTime, clock: CaptureTime) -> Timeline {
        let current = schedule.periods[entered - 1];
        Timeline {
            horizon,
            clock,
            rules: schedule.rules(current),
            entered,
            current,
            next: schedule.periods.get(entered).map_or(CaptureTime::MAX, |next| next.from),
            silent_before: schedule.silent_before(current.from),
            forgotten_before: schedule.forgotten_before(current.from),
            schedule,
        }
    }

    pub fn schedule(&self) -> &Schedule {
        &self.schedule
    }

    /// The rules of the current period.
    #[inline]
    pub fn rules(&self) -> &Rules {
        &self.rules
    }

    /// Puts the rules of a late packet at `time` in force, or with `None` those of the current period again.
    pub fn use_rules_of(&mut self, time: Option<CaptureTime>) {
        let period = time.map_or(self.current, |time| self.schedule.at(time.saturating_add(MICROSECOND)));
        self.rules = self.schedule.rules(period);
    }

    /// Every record that was due by this time has been closed.
    #[inline]
    pub fn horizon(&self) -> CaptureTime {
        self.horizon
    }

    /// Every packet analysed so far lies before this time. Inside a step it is ahead of the horizon.
    #[inline]
    pub fn clock(&self) -> CaptureTime {
        self.clock
    }

    pub fn advance_horizon(&mut self, horizon: CaptureTime) {
        self.horizon = horizon;
        self.advance_clock(horizon);
    }

    pub fn advance_clock(&mut self, clock: CaptureTime) {
        self.clock = self.clock.max(clock);
    }

    /// The time for which a cluster keeps a delta that is taken now.
    pub fn delta_lifetime(&self) -> Range<CaptureTime> {
        self.horizon..self.deadline(self.horizon)
    }

    /// When the next period begins, or never.
    #[inline]
    pub fn next_period(&self) -> CaptureTime {
        self.next
    }

    /// Returns the period that it leaves.
    pub fn enter_next_period(&mut self) -> Period {
        let next = Timeline::after(self.schedule.clone(), self.entered + 1, self.horizon, self.clock);
        std::mem::replace(self, next).current
    }

    /// The first instant at which a packet can no longer join a connection.
    #[inline]
    pub fn deadline(&self, last_seen: CaptureTime) -> CaptureTime {
        if last_seen >= self.current.from {
            return last_seen.saturating_add(self.current.idle_timeout);
        }
        lapse(self.entered(), last_seen, Period::idle)
    }

    /// At `now`, the connections last seen before the returned time have expired. It is also the earliest
    /// time of a packet that could belong to a connection first seen at `now`.
    #[inline]
    pub fn silent_before(&self, now: CaptureTime) -> CaptureTime {
        self.lapsed_before(now, self.silent_before, Period::idle)
    }

    #[inline]
    pub fn forgotten_before(&self, now: CaptureTime) -> CaptureTime {
        self.lapsed_before(now, self.forgotten_before, Period::remembered)
    }

    /// The earliest last packet of an earlier piece that a packet at `now` could resume; `now` if
    /// nothing is remembered.
    pub fn resumable_since(&self, now: CaptureTime) -> CaptureTime {
        Some(self.forgotten_before(now)).filter(|&since| since < self.silent_before(now)).unwrap_or(now)
    }

    /// The earliest first try of a handshake that a packet at `now` could be known to retry: its last try is
    /// one silence back, and was remembered because of the back-off before it.
    #[inline]
    pub fn tried_since(&self, now: CaptureTime) -> CaptureTime {
        let back = |from: CaptureTime, most| self.forgotten_before(from).max(from.saturating_sub(most));
        back(back(now, MAX_RETRY_SILENCE), MAX_BACK_OFF)
    }

    #[inline]
    fn lapsed_before(
        &self,
        now: CaptureTime,
        earlier: CaptureTime,
        limit: fn(&Period) -> Micros,
    ) -> CaptureTime {
        if now >= self.current.from {
            return before(now, limit(&self.current)).max(earlier);
        }
        lapsed_before(self.entered(), now, limit)
    }

    fn entered(&self) -> &[Period] {
        &self.schedule.periods[..self.entered]
    }

    /// Until when to remember an evicted key whose deadline was worked out in an earlier period. A handshake's
    /// retry that would have joined it then may resume it under a shorter timeout.
    pub fn moved_deadline(&self, deadline: CaptureTime, then: Period) -> CaptureTime {
        let last_seen = deadline.saturating_sub(then.idle_timeout);
        self.deadline(last_seen).max(deadline.min(last_seen.saturating_add(MAX_RETRY_SILENCE)))
    }
}
