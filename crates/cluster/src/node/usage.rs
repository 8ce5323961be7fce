//! Measures how busy a node's shards keep its workers and its link.
//!
//! Time is counted for each batch that is analysed, and not for each second that passes. So a node that catches up does
//! not look busier than it will be afterwards, and one that falls behind shows by how much it is overloaded.

use crosstap_protocol::messages::Usage;
use crosstap_timing::{SteadyTime, USAGE_WINDOW_US};

use crate::worker::Effort;

/// The node's totals at one moment.
#[derive(Clone, Copy)]
pub(super) struct Reading {
    pub at: SteadyTime,
    pub effort: Effort,
    pub link_busy_us: u64,
}

pub(super) struct UsageMeter {
    step_us: u64,
    threads: u64,
    window_start: Option<Reading>,
    last_window: Option<[Reading; 2]>,
    earlier_window: Option<[Reading; 2]>,
}

impl UsageMeter {
    pub fn new(step_us: u64, threads: usize) -> UsageMeter {
        UsageMeter {
            step_us,
            threads: threads as u64,
            window_start: None,
            last_window: None,
            earlier_window: None,
        }
    }

    /// A window ends once it has lasted long enough, and holds a batch for each of the node's `shards`.
    pub fn read(&mut self, reading: Reading, shards: usize) {
        if shards == 0 {
            return (self.window_start, self.last_window) = (None, None);
        }
        let start = *self.window_start.get_or_insert(reading);
        if reading.at >= start.at + USAGE_WINDOW_US
            && reading.effort.steps >= start.effort.steps + shards as u64
        {
            self.earlier_window = self.last_window;
            (self.window_start, self.last_window) = (Some(reading), Some([start, reading]));
        }
    }

    /// What so many shards take, if each costs what one did in the last window.
    pub fn usage(&self, shards: usize) -> Option<Usage> {
        self.last_window.map(|window| self.usage_in(window, shards))
    }

    /// The lesser of the workers' last two figures, since one may be a hiccup.
    pub fn least_workers_percent(&self, shards: usize) -> u64 {
        let percent =
            |window: Option<_>| window.map_or(0, |window| self.usage_in(window, shards).workers_percent);
        percent(self.last_window).min(percent(self.earlier_window))
    }

    fn usage_in(&self, [start, end]: [Reading; 2], shards: usize) -> Usage {
        let analysed_us = (end.effort.steps - start.effort.steps) * self.step_us;
        let percent = |busy_us: u64| 100 * busy_us * shards as u64 / analysed_us;
        Usage {
            workers_percent: percent(end.effort.busy_us - start.effort.busy_us) / self.threads,
            link_percent: percent(end.link_busy_us - start.link_busy_us),
        }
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
            let effort = Effort { steps, busy_us: steps * SECOND / 10 };
            let at = SteadyTime::from_micros(second * SECOND);
            meter.read(Reading { at, effort, link_busy_us: effort.busy_us }, 10);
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
    fn new_shards_count_at_once_and_part_of_a_batch_says_nothing() {
        assert_eq!(meter(&[(0, 0), (2, 10)]).usage(50).unwrap().workers_percent, 125);
        assert_eq!(meter(&[(0, 0), (9, 9)]).usage(10), None);
    }
}
