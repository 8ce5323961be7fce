//! How long an upload to the sink may take.
//!
//! Uploads share a link of unknown speed. If they are cut short and started again, a backlog can fill the link
//! with bytes that never count. So the time limit stays well ahead of the time that they have lately taken.

use crosstap_timing::{MILLISECOND, Micros, RETRY, SteadyTime};

/// The least time that other holders wait before they upload a file in its first holder's place.
pub(super) const HEAD_START: Micros = Micros::from_secs(3);

/// An upload may take this many times as long as recent ones. Their window at most doubles from one round to
/// the next, and so does an upload's duration.
const MARGIN: u64 = 4;

/// An upload's duration is remembered for at least this long.
const MEMORY: Micros = Micros::from_secs(60);

/// A hung sink cannot be told from a slow link, so the time limit is capped at this plus
/// `SLOWEST_PER_BYTE` for each byte.
const MAX_ALLOWANCE: Micros = Micros::from_secs(60);
const SLOWEST_PER_BYTE: Micros = MILLISECOND;

#[derive(Default)]
pub(super) struct Uploads {
    /// None starts before this, after one has failed.
    resume_at: SteadyTime,
    succeeded: RecentMax,
    failed: RecentMax,
    /// Until when a successful upload stands for the present, and how long it took. It does for as long again.
    slowest: (SteadyTime, Micros),
}

impl Uploads {
    pub fn may_start(&self, now: SteadyTime) -> bool {
        now >= self.resume_at
    }

    /// How long an upload may take, unless the sink's own time limit is longer.
    pub fn allowance(&self, now: SteadyTime, bytes: u64) -> Micros {
        let wanted = (MARGIN * self.succeeded.get(now)).max(2 * self.failed.get(now));
        wanted.min(MAX_ALLOWANCE + bytes * SLOWEST_PER_BYTE)
    }

    /// How long to leave a file to its first holder. While this node's uploads are slow, that one's may be too.
    pub fn head_start(&self, now: SteadyTime) -> Micros {
        let (until, duration) = self.slowest;
        HEAD_START.max(if now < until { MARGIN * duration } else { Micros::ZERO })
    }

    pub fn handle_end(&mut self, now: SteadyTime, began_at: SteadyTime, durable: bool) {
        if durable {
            let duration = now - began_at;
            self.succeeded.add(now, duration);
            self.slowest = self.slowest.max((now + duration, duration));
        } else {
            self.resume_at = now + RETRY;
            self.failed.add(now, now - began_at);
        }
    }
}

/// The longest duration in this period of [`MEMORY`] and the one before.
#[derive(Default)]
struct RecentMax {
    /// Periods with their longest durations, by the period's parity.
    periods: [(u64, Micros); 2],
}

impl RecentMax {
    fn add(&mut self, now: SteadyTime, duration: Micros) {
        let period = now.since_zero() / MEMORY;
        let slot = &mut self.periods[(period % 2) as usize];
        *slot = (period, duration).max(*slot);
    }

    fn get(&self, now: SteadyTime) -> Micros {
        let recent = self.periods.iter().filter(|(period, _)| period + 1 >= now.since_zero() / MEMORY);
        recent.map(|&(_, duration)| duration).max().unwrap_or(Micros::ZERO)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crosstap_timing::SECOND;

    const START: SteadyTime = SteadyTime::ZERO;

    #[test]
    fn no_upload_starts_just_after_one_has_failed() {
        let mut uploads = Uploads::default();
        uploads.handle_end(START, START, false);
        assert_eq!([START, START + RETRY].map(|now| uploads.may_start(now)), [false, true]);
    }

    #[test]
    fn a_slow_upload_raises_the_allowance_and_the_head_start_for_a_while() {
        let mut uploads = Uploads::default();
        uploads.handle_end(START + 59 * SECOND, START + 54 * SECOND, true);
        uploads.handle_end(START + 61 * SECOND, START + 61 * SECOND, true);
        let limits = |second: u64| {
            (uploads.allowance(START + second * SECOND, 0), uploads.head_start(START + second * SECOND))
        };
        assert_eq!([limits(63), limits(120)], [(20 * SECOND, 20 * SECOND), (Micros::ZERO, HEAD_START)]);
        assert_eq!([limits(64), limits(119)], [(20 * SECOND, HEAD_START); 2], "the sink is fast again");
    }

    #[test]
    fn each_timeout_doubles_the_allowance_up_to_what_the_files_size_excuses() {
        let (mut uploads, mut now, mut limit) = (Uploads::default(), START, 10 * SECOND);
        for expected in [20, 40, 80, 160, 160] {
            let began_at = now;
            now += limit;
            uploads.handle_end(now, began_at, false);
            limit = uploads.allowance(now, 100_000);
            assert_eq!((limit, uploads.head_start(now)), (expected * SECOND, HEAD_START));
        }
    }
}
