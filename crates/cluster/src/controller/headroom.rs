//! Whether some nodes could take over from others, by how busy all report to be.

use crosstap_protocol::ids::NodeId;
use crosstap_protocol::messages::Report;
use crosstap_protocol::status::Membership;

use super::capacity::busy_percent;
use crate::median;
use crate::state::{ClusterState, FULL_CAPACITY};

/// A node's whole time, in the unit of costs.
const WHOLE: u64 = 100_000_000;
/// What a node gets beyond its peers' traffic may be a flood, whose bytes take up to this many times as long.
const FLOOD_FACTOR: u64 = 4;

#[derive(Clone, Copy)]
pub struct Headroom<'a> {
    pub cluster: &'a ClusterState,
    /// Each is of its node's current epoch.
    pub reports: &'a [(NodeId, &'a Report)],
}

impl<'a> Headroom<'a> {
    /// Whether the chosen nodes have shown that they could carry every owner's tables and load.
    pub fn can_carry_all(self, is_chosen: impl Fn(NodeId) -> bool) -> bool {
        let all = || self.reports.iter().map(|(_, report)| report);
        let shards: u64 = all().map(|report| report.loaded_shards as u64).sum();
        let table_bytes: u64 = all().map(|report| report.load.table_bytes).sum();
        let usable_bytes: u64 = self.heirs(&is_chosen).map(|(_, report)| report.usable_bytes).sum();
        // Tables get a little over half of a node's usable memory.
        2 * table_bytes * u64::from(self.cluster.layout.shards) <= shards * usable_bytes
            && self.have_time(&is_chosen, |_, report| shard_cost(report))
    }

    /// Whether a typical peer would keep up with the shards of `node`, and all its peers can take those beside their own.
    /// If not, they would only trail elsewhere. Memory does not count: too little of it may evict records, but not delay them.
    pub fn can_relieve(self, node: NodeId) -> bool {
        let peers = || self.reports.iter().filter(|&&(peer, report)| peer != node && report.shards > 0);
        let own = self.reports.iter().find(|&&(other, _)| other == node);
        let usual_cost = median(peers().filter_map(|(_, report)| shard_cost(report)));
        let (Some(&(_, own)), Some(usual_cost)) = (own, usual_cost) else { return false };
        let usual_bytes = median(peers().map(|(_, report)| report.shard_step_bytes)).unwrap_or(0).max(1);
        let excess_bytes = own.shard_step_bytes.saturating_sub(usual_bytes);
        let cost = usual_cost + usual_cost.saturating_mul(FLOOD_FACTOR * excess_bytes) / usual_bytes;
        cost < WHOLE / own.shards.max(1) as u64
            && self.have_time(
                |peer| peer != node,
                |owner, report| if owner == node { Some(cost) } else { shard_cost(report) },
            )
    }

    fn heirs(self, is_chosen: impl Fn(NodeId) -> bool) -> impl Iterator<Item = (NodeId, &'a Report)> {
        self.reports.iter().copied().filter(move |&(node, _)| {
            let member = self.cluster.member(node);
            is_chosen(node) && member.up && member.admitted && member.membership == Membership::Active
        })
    }

    fn have_time(
        self,
        is_chosen: impl Fn(NodeId) -> bool,
        cost_of: impl Fn(NodeId, &Report) -> Option<u64>,
    ) -> bool {
        let measured = self
            .reports
            .iter()
            .filter_map(|&(node, report)| Some((report.shards as u64, cost_of(node, report)?)));
        let (shards, cost) =
            measured.fold((0, 0), |(all, cost), (shards, each)| (all + shards, cost + shards * each));
        let Some(mean_cost) = cost.checked_div(shards) else { return false };
        let most_shards = self.heirs(is_chosen).map(|(node, report)| {
            let rated_cost =
                mean_cost * u64::from(FULL_CAPACITY) / u64::from(self.cluster.member(node).capacity);
            WHOLE / cost_of(node, report).unwrap_or(rated_cost).max(mean_cost)
        });
        most_shards.sum::<u64>() >= self.cluster.layout.shards.into()
    }
}

/// The part of its node's time that each shard takes.
fn shard_cost(report: &Report) -> Option<u64> {
    (busy_percent(report)?.max(1) * WHOLE / 100).checked_div(report.shards as u64)
}
