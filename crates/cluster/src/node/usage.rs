//! Measures how busy a node's shards keep its workers and its link.
//!
//! Time is counted for each batch that is analysed, and not for each second that passes. So a node that catches up does
//! not look busier than it will be afterwards, and one that falls behind shows by how much it is overloaded.

use std::collections::VecDeque;

use crosstap_protocol::messages::Usage;
use crosstap_timing::{Micros, SteadyTime, USAGE_WINDOW};

use crate::worker::Effort;

/// The figures are medians of so many windows. One batch in five ends a booking period and costs twice as much, at
/// another moment on each node.
const WINDOWS: usize = 5;

/// The node's totals at one moment.
#[derive(Clone, Copy)]
pub(super) struct UsageTotals {
    pub at: SteadyTime,
    pub effort: Effort,
    pub link_busy: Micros,
}

pub(super) struct UsageMeter {
    step: Micros,
    threads: u64,
    /// Where the last windows begin and end, the oldest first.
    edges: VecDeque<UsageTotals>,
}

impl UsageMeter {
    pub fn new(step: Micros, threads: usize) -> UsageMeter {
        UsageMeter { step, threads: threads as u64, edges: VecDeque::new() }
    }

    /// A window ends once it has lasted long enough, and holds a batch for each of the node's `shards`.
    pub fn read(&mut self, reading: UsageTotals, shards: usize) {
        if shards == 0 {
            return self.edges.clear();
        }
        let has_ended = |start: &UsageTotals| {
            reading.at >= start.at + USAGE_WINDOW
                && reading.effort.steps >= start.effort.steps + shards as u64
        };
        if self.edges.back().is_none_or(has_ended) {
            self.edges.drain(..self.edges.len().saturating_sub(WINDOWS));
            self.edges.push_back(reading);
        }
    }

    /// What so many shards take, if each costs what one has lately.
    pub fn usage(&self, shards: usize) -> Option<Usage> {
        let percent = |busy: fn(&UsageTotals) -> Micros| {
            let windows = self.edges.iter().zip(self.edges.iter().skip(1));
            let mut all = Vec::from_iter(windows.map(|(start, end)| {
                let analysed = (end.effort.steps - start.effort.steps) * self.step;
                100 * (busy(end) - busy(start)) * shards as u64 / analysed
            }));
            all.sort_unstable();
            all.get(all.len().saturating_sub(1) / 2).copied()
        };
        Some(Usage {
            workers_percent: percent(|reading| reading.effort.busy)? / self.threads,
            link_percent: percent(|reading| reading.link_busy)?,
        })
    }
}

#[cfg(test)]
mod tests {
    use crosstap_timing::SECOND;

    use super::*;

    /// Two threads have 10 shards, and take 0.1 s for a shard's batch of 2 s. Each reading is (second, steps so far).
    fn meter(readings: &[(u64, u64)]) -> UsageMeter {
        let mut meter = UsageMeter::new(2 * SECOND, 2);
        for &(second, steps) in readings {
            let effort = Effort { steps, busy: steps * SECOND / 10 };
            let at = SteadyTime::from_secs(second);
            meter.read(UsageTotals { at, effort, link_busy: effort.busy }, 10);
        }
        meter
    }

    #[test]
    fn a_node_that_catches_up_or_waits_is_as_busy_as_one_that_keeps_pace() {
        for last in [(2, 10), (2, 40), (20, 10)] {
            assert_eq!(
                meter(&[(0, 0), last]).usage(10),
                Some(Usage { workers_percent: 25, link_percent: 50 })
            );
        }
    }

    #[test]
    fn two_dear_batches_in_five_do_not_show_but_three_do() {
        let (mut meter, mut effort) = (UsageMeter::new(2 * SECOND, 1), Effort::default());
        let percents = [0, 1, 1, 1, 2, 2, 2].map(|busy_s| {
            effort = Effort { steps: effort.steps + 1, busy: effort.busy + busy_s * SECOND };
            meter.read(
                UsageTotals {
                    at: SteadyTime::ZERO + effort.steps * 2 * SECOND,
                    effort,
                    link_busy: Micros::ZERO,
                },
                1,
            );
            meter.usage(1).map_or(0, |usage| usage.workers_percent)
        });
        assert_eq!(percents, [0, 50, 50, 50, 50, 50, 100]);
    }

    #[test]
    fn new_shards_count_at_once_and_part_of_a_batch_says_nothing() {
        assert_eq!(meter(&[(0, 0), (2, 10)]).usage(50).unwrap().workers_percent, 125);
        assert_eq!(meter(&[(0, 0), (9, 9)]).usage(10), None);
    }
}
