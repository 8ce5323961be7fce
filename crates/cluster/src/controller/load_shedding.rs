//! Takes load off a node that falls behind the others, be it for its processor, disk or network.

use crate::state::{ClusterState, Tap};
use crosstap_protocol::ids::NodeId;
use crosstap_timing::{RECOVER_US, SHED_US, SteadyTime, TRAIL_US};

/// A trailing node sheds one shard in this many.
const SHED_ONE_IN: usize = 8;

pub struct LoadShedding {
    /// The longest of the nodes'.
    pub commit_interval_us: u64,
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
    /// Where the others were.
    rest_us: u64,
    checked_at: SteadyTime,
}

impl LoadShedding {
    pub fn new(commit_interval_us: u64) -> LoadShedding {
        LoadShedding { commit_interval_us, shards: Vec::new(), trails: Vec::new() }
    }

    /// `held_us` says how far a single tap holds a node back. That is not the node's fault, and another would be no
    /// better off.
    pub fn update(
        &mut self,
        cluster: &ClusterState,
        held_us: impl Fn(NodeId) -> u64,
        now: SteadyTime,
    ) -> &[usize] {
        self.shards.resize(cluster.members.len(), 0);
        self.trails.resize(
            cluster.members.len(),
            Trail { trailed: false, behind_us: 0, rest_us: 0, checked_at: now },
        );
        let mut positions_us = vec![Vec::new(); cluster.members.len()];
        for (_, shard) in cluster.shards().filter(|(_, shard)| shard.position_us > 0) {
            shard
                .owner
                .into_iter()
                .for_each(|owner| positions_us[owner.index()].push(shard.position_us + held_us(owner)));
        }
        let medians_us: Vec<_> = positions_us.iter().map(|own| crate::median(own.iter().copied())).collect();
        // Recorded traffic has no deadline, and runs far ahead between commits.
        let is_live = cluster.taps.iter().any(Tap::is_live);
        let rest_us = crate::median(medians_us.iter().flatten().copied()).filter(|_| is_live).unwrap_or(0);
        let limit_us = self.commit_interval_us + TRAIL_US;
        let most = positions_us.iter().map(Vec::len).max().unwrap_or(0);
        for (node, last) in self.trails.iter_mut().enumerate() {
            let behind_us = medians_us[node].map_or(0, |own_us| rest_us.saturating_sub(own_us));
            let current = Trail { trailed: behind_us > limit_us, behind_us, rest_us, checked_at: now };
            if current.trailed && !last.trailed {
                *last = current;
            } else if last.trailed && now >= last.checked_at + SHED_US {
                // Others that are catching up, or falling behind, have no room for more.
                let (elapsed_us, gone_us) = (now - last.checked_at, rest_us.saturating_sub(last.rest_us));
                let others_keep_pace = gone_us.abs_diff(elapsed_us) <= elapsed_us / 2;
                // One that is catching up, as after a takeover, is left alone.
                if current.trailed && behind_us >= last.behind_us && others_keep_pace {
                    // Builds on the number of shards that it has really handed over. A node that cannot
                    // commit cannot hand any over, and its count would grow without limit.
                    let own = positions_us[node].len();
                    self.shards[node] = self.shards[node].min(most - own) + own.div_ceil(SHED_ONE_IN);
                }
                *last = current;
            } else if now >= last.checked_at + RECOVER_US {
                (self.shards[node], last.checked_at) = (self.shards[node] / 2, now);
            }
        }
        &self.shards
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;
    use crosstap_timing::SECOND;

    /// Gives the two nodes' positions in seconds, at each second.
    fn play(load_shedding: &mut LoadShedding, seconds: Range<u64>, positions: impl Fn(u64) -> [u64; 2]) {
        for second in seconds {
            let cluster = ClusterState::sample(&positions(second).map(|at| [at * SECOND; 16]).concat());
            load_shedding.update(&cluster, |_| 0, SteadyTime::from_micros(second * SECOND));
        }
    }

    #[test]
    fn a_node_that_trails_only_by_what_one_tap_holds_it_back_does_not_shed() {
        for (held_s, shed) in [(0, 2), (4, 0)] {
            let mut load_shedding = LoadShedding::new(2 * SECOND);
            for second in 0..10 {
                let cluster = ClusterState::sample(&[10, 14].map(|at| [(at + second) * SECOND; 16]).concat());
                let held_us = |node| if node == NodeId(0) { held_s * SECOND } else { 0 };
                load_shedding.update(&cluster, held_us, SteadyTime::from_micros(second * SECOND));
            }
            assert_eq!(load_shedding.shards, [shed, 0]);
        }
    }

    #[test]
    fn no_node_sheds_while_all_are_catching_up() {
        let mut load_shedding = LoadShedding::new(2 * SECOND);
        play(&mut load_shedding, 0..20, |second| [10 + 2 * second, 10 + 3 * second]);
        assert_eq!(load_shedding.shards, [0, 0]);
    }

    #[test]
    fn a_node_that_keeps_up_again_gets_half_of_what_it_shed_back_at_a_time() {
        let mut load_shedding = LoadShedding { shards: vec![16, 0], ..LoadShedding::new(2 * SECOND) };
        play(&mut load_shedding, 0..41, |second| [10 + second; 2]);
        assert_eq!(load_shedding.shards, [4, 0]);
    }

    /// As in a sink outage, when its outbox fills before the others'.
    #[test]
    fn a_node_that_cannot_hand_shards_over_is_not_marked_down_for_ever() {
        let mut load_shedding = LoadShedding::new(2 * SECOND);
        play(&mut load_shedding, 0..3600, |second| [10, 60 + second]);
        assert_eq!(load_shedding.shards, [2, 0]);
    }
}
