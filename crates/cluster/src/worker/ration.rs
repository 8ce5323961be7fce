//! Keeps commits short while a node catches up after a wait.
//!
//! A node has one commit in flight, so a record that comes due waits for that one to end, and then for its own. Left to
//! itself, a commit holds all that was analysed during the last one, and a backlog makes each longer than the one before.

use crosstap_timing::CATCH_UP_COMMIT_US;

/// How much a worker analyses for one commit. It stops when it has had both.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ration {
    /// Of capture time.
    span_us: u64,
    packets: u64,
}

impl Ration {
    /// For the next commit, after one that took `took_us` for this many `packets` of each worker. One without packets
    /// takes `least_us`.
    pub fn after(packets: u64, took_us: u64, least_us: u64, interval_us: u64) -> Ration {
        // Round trips take their time however little a commit holds.
        let allowed_us = (least_us * 3 / 2).clamp(CATCH_UP_COMMIT_US, 2 * CATCH_UP_COMMIT_US);
        Ration {
            // However slow commits are, the node must gain on the present.
            span_us: interval_us.max(took_us * 5 / 4),
            packets: packets.saturating_mul(allowed_us) / took_us.max(1),
        }
    }

    pub fn is_used_up(&self, span_us: u64, packets: u64) -> bool {
        span_us >= self.span_us && packets >= self.packets
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crosstap_timing::SECOND;

    #[test]
    fn quick_commits_grow_and_slow_ones_still_gain_on_the_present() {
        let after = |took_us| Ration::after(1000, took_us, SECOND / 10, 2 * SECOND);
        assert_eq!(after(SECOND / 10), Ration { span_us: 2 * SECOND, packets: 10_000 });
        assert_eq!(after(4 * SECOND), Ration { span_us: 5 * SECOND, packets: 250 });
    }

    #[test]
    fn commits_that_are_slow_only_for_their_round_trips_grow() {
        let took_us = SECOND * 6 / 5;
        assert_eq!(Ration::after(1000, took_us, took_us, 2 * SECOND).packets, 1500);
        assert_eq!(Ration::after(1000, 4 * SECOND, 4 * SECOND, 2 * SECOND).packets, 500);
    }
}
