//! Takes load off a node that falls behind the others, be it for its processor, disk or network.

use crate::state::{ClusterState, Tap};
use crosstap_timing::{RECOVER_US, SHED_US, SteadyTime, TRAIL_US};

/// A trailing node sheds one shard in this many.
const SHED_ONE_IN: usize = 8;

pub struct LoadShedding {
    limit_us: u64,
    /// By node, how many shards fewer than the others it should have.
    shards: Vec<usize>,
    /// By node.
    trails: Vec<Trail>,
}

/// How far behind the others a node was at its last check.
#[derive(Clone, Copy)]
struct Trail {
    trailed: bool,
    behind_us: u64,
    checked_at: SteadyTime,
}

impl LoadShedding {
    pub fn new(commit_interval_us: u64) -> LoadShedding {
        LoadShedding { limit_us: commit_interval_us + TRAIL_US, shards: Vec::new(), trails: Vec::new() }
    }

    pub fn update(&mut self, cluster: &ClusterState, now: SteadyTime) -> &[usize] {
        self.shards.resize(cluster.members.len(), 0);
        self.trails.resize(cluster.members.len(), Trail { trailed: false, behind_us: 0, checked_at: now });
        let mut positions_us = vec![Vec::new(); cluster.members.len()];
        for (_, shard) in cluster.shards().filter(|(_, shard)| shard.position_us > 0) {
            shard.owner.into_iter().for_each(|owner| positions_us[owner.index()].push(shard.position_us));
        }
        let medians_us: Vec<_> = positions_us.iter().map(|own| crate::median(own.iter().copied())).collect();
        // Recorded traffic has no deadline, and runs far ahead between commits.
        let is_live = cluster.taps.iter().any(Tap::is_live);
        let rest_us = crate::median(medians_us.iter().flatten().copied()).filter(|_| is_live).unwrap_or(0);
        let most = positions_us.iter().map(Vec::len).max().unwrap_or(0);
        for (node, last) in self.trails.iter_mut().enumerate() {
            let behind_us = medians_us[node].map_or(0, |own_us| rest_us.saturating_sub(own_us));
            let current = Trail { trailed: behind_us > self.limit_us, behind_us, checked_at: now };
            if current.trailed && !last.trailed {
                *last = current;
            } else if last.trailed && now >= last.checked_at + SHED_US {
                // One that is catching up, as after a takeover, is left alone.
                if current.trailed && behind_us >= last.behind_us {
                    // Builds on the number of shards that it has really handed over. A node that cannot
                    // commit cannot hand any over, and its count would grow without limit.
                    let own = positions_us[node].len();
                    self.shards[node] = self.shards[node].min(most - own) + own.div_ceil(SHED_ONE_IN);
                }
                *last = current;
            } else if now >= last.checked_at + RECOVER_US {
                (self.shards[node], last.checked_at) = (self.shards[node].saturating_sub(1), now);
            }
        }
        &self.shards
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crosstap_timing::SECOND;

    /// As in a sink outage, when its outbox fills before the others'.
    #[test]
    fn a_node_that_cannot_hand_shards_over_is_not_marked_down_for_ever() {
        let cluster = ClusterState::sample(&[[10 * SECOND; 16], [60 * SECOND; 16]].concat());
        let mut load_shedding = LoadShedding::new(2 * SECOND);
        for now in (0..3600).map(|second| SteadyTime::from_micros(second * SECOND)) {
            load_shedding.update(&cluster, now);
        }
        assert_eq!(load_shedding.shards, [2, 0]);
    }
}
