//! How many uploads to the sink run at once, and how long each may take.
//!
//! Uploads share a link of unknown speed. If they are cut short and started again, a backlog can fill the link
//! with bytes that never count. So the bytes on their way grow from one file's, as in TCP's slow start, and the
//! time limit stays well ahead of the time that they have lately taken.

use crosstap_timing::{MILLISECOND, Micros, RETRY, SteadyTime};

const MAX_AT_ONCE: usize = 8;

/// The least time that other holders wait before they upload a file in its first holder's place.
pub(super) const HEAD_START: Micros = Micros::from_secs(3);

/// An upload may take this many times as long as recent ones. The window at most doubles from one round to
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
    /// Counts bytes, since a small file's success says little about the link.
    window_bytes: u64,
    /// None starts before this, after one has failed.
    resume_at: SteadyTime,
    succeeded: RecentMax,
    failed: RecentMax,
    /// Until when a successful upload stands for the present, and how long it took. It does for as long again.
    slowest: (SteadyTime, Micros),
}

impl Uploads {
    /// Whether an upload of `bytes` may join those under way, whose sizes are `busy`.
    pub fn admits(&self, now: SteadyTime, busy: &[u64], bytes: u64) -> bool {
        let fits = busy.len() < MAX_AT_ONCE && busy.iter().sum::<u64>() + bytes <= self.window_bytes;
        now >= self.resume_at && (busy.is_empty() || fits)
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

    pub fn handle_end(&mut self, now: SteadyTime, began_at: SteadyTime, bytes: u64, durable: bool) {
        if durable {
            self.window_bytes += bytes.min((MAX_AT_ONCE as u64 * bytes).saturating_sub(self.window_bytes));
            let duration = now - began_at;
            self.succeeded.add(now, duration);
            self.slowest = self.slowest.max((now + duration, duration));
        } else {
            (self.window_bytes, self.resume_at) = (self.window_bytes / 2, now + RETRY);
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
    fn an_outage_leaves_one_upload_at_a_time_and_only_large_files_open_the_window_again() {
        let mut uploads = Uploads::default();
        let at_once = |uploads: &Uploads, now| {
            (0..20).take_while(|&busy| uploads.admits(now, &vec![1000; busy], 1000)).count()
        };
        (0..20).for_each(|_| uploads.handle_end(START, START, 1000, true));
        assert_eq!(at_once(&uploads, START), MAX_AT_ONCE);
        (0..5).for_each(|_| uploads.handle_end(START, START, 1000, false));
        (0..100).for_each(|_| uploads.handle_end(START, START, 50, true));
        assert_eq!([START, START + RETRY].map(|now| at_once(&uploads, now)), [0, 1]);
        for expected in [1, 2, 3, 4, 5, 6, 7, 8, 8] {
            uploads.handle_end(START + SECOND, START, 1000, true);
            assert_eq!(at_once(&uploads, START + SECOND), expected);
        }
    }

    #[test]
    fn a_slow_upload_raises_the_allowance_and_the_head_start_for_a_while() {
        let mut uploads = Uploads::default();
        uploads.handle_end(START + 59 * SECOND, START + 54 * SECOND, 1, true);
        uploads.handle_end(START + 61 * SECOND, START + 61 * SECOND, 1, true);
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
            uploads.handle_end(now, began_at, 1, false);
            limit = uploads.allowance(now, 100_000);
            assert_eq!((limit, uploads.head_start(now)), (expected * SECOND, HEAD_START));
        }
    }
}
