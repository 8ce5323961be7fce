//! This host's clocks, and the cluster's as its nodes report it.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::{Instant, SystemTime};

use crosstap_cluster::settings::SECOND;

/// A node's best sample is believed for between one and two of these.
const WINDOW_US: u64 = 3 * SECOND;

/// Microseconds since the Unix epoch.
pub fn wall_us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

/// Microseconds on a clock that never steps.
pub fn steady_us() -> u64 {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    ORIGIN.elapsed().as_micros() as u64
}

/// The clocks at one instant.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    pub steady_us: u64,
    pub wall_us: u64,
    pub cluster: Estimate,
}

impl Reading {
    pub fn now(cluster: Estimate) -> Reading {
        loop {
            // Losing the CPU between the two clocks would look like a step.
            let (before_us, wall_us, steady_us) = (steady_us(), wall_us(), steady_us());
            if steady_us - before_us < 1000 {
                return Reading { steady_us, wall_us, cluster };
            }
        }
    }

    /// The earliest that the cluster's clock can be. It is at most `cluster.transit_us` later.
    pub fn cluster_us(&self) -> u64 {
        self.steady_us.saturating_add_signed(self.cluster.offset_us)
    }
}

/// A remote clock in terms of the steady one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Estimate {
    pub offset_us: i64,
    /// The offset is too low by the time that a message spends on the way, which is at most this.
    pub transit_us: u64,
}

/// The median of the clocks of the nodes that are connected, or else the last such median.
#[derive(Default)]
pub struct ClusterClock {
    nodes: BTreeMap<usize, NodeClock>,
    estimate: Option<Estimate>,
}

/// Delay only ever lowers a sample, so the highest recent one is the truest.
struct NodeClock {
    window: u64,
    best_us: i64,
    earlier_best_us: i64,
    transit_us: u64,
}

impl ClusterClock {
    pub fn estimate(&self) -> Option<Estimate> {
        self.estimate
    }

    pub fn handle_sample(&mut self, node: usize, node_wall_us: u64, steady_us: u64, transit_us: u64) {
        // Windows follow the node's clock, so that messages which queued during a pause do not end one early.
        let (offset_us, window) = (node_wall_us.wrapping_sub(steady_us) as i64, node_wall_us / WINDOW_US);
        let fresh = NodeClock { window, best_us: offset_us, earlier_best_us: offset_us, transit_us };
        let clock = self.nodes.entry(node).or_insert(fresh);
        if clock.window != window {
            (clock.window, clock.earlier_best_us, clock.best_us) = (window, clock.best_us, offset_us);
        }
        clock.best_us = clock.best_us.max(offset_us);
        let estimate = |clock: &NodeClock| Estimate {
            offset_us: clock.best_us.max(clock.earlier_best_us),
            transit_us: clock.transit_us,
        };
        let mut estimates: Vec<_> = self.nodes.values().map(estimate).collect();
        let middle = estimates.len() / 2;
        self.estimate = Some(*estimates.select_nth_unstable(middle).1);
    }

    pub fn handle_disconnected(&mut self, node: usize) {
        self.nodes.remove(&node);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EPOCH_US: u64 = 1_800_000_000 * SECOND;

    fn error_us(clock: &ClusterClock) -> i64 {
        clock.estimate().unwrap().offset_us - EPOCH_US as i64
    }

    #[test]
    fn a_wrong_node_and_delayed_messages_do_not_move_the_estimate() {
        let mut clock = ClusterClock::default();
        for tick in 0..80 {
            let now_us = tick * SECOND / 4;
            let delay_us = if tick % 8 == 0 { 500 } else { 900_000 };
            clock.handle_sample(0, EPOCH_US + now_us, now_us + delay_us, 1000);
            clock.handle_sample(1, EPOCH_US + now_us, now_us + delay_us, 1000);
            clock.handle_sample(2, EPOCH_US + now_us + 3600 * SECOND, now_us, 1000);
            assert_eq!(error_us(&clock), -500);
        }
        (0..3).for_each(|node| clock.handle_disconnected(node));
        assert_eq!(error_us(&clock), -500);
    }

    #[test]
    fn the_estimate_follows_a_cluster_whose_clock_is_set_back() {
        let mut clock = ClusterClock::default();
        clock.handle_sample(0, EPOCH_US + 60 * SECOND, 0, 0);
        for now_us in (1..=6).map(|second| second * SECOND) {
            clock.handle_sample(0, EPOCH_US + now_us, now_us, 0);
        }
        assert_eq!(error_us(&clock), 0);
    }
}
