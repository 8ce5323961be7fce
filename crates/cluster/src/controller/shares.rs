//! How many shards each node has in a plan, measured against its capacity.

use crosstap_protocol::ids::NodeId;
use crosstap_protocol::status::Membership;

use crate::state::ClusterState;

/// Loads are fractions, scaled by this to keep them whole.
const SCALE: u64 = 1 << 32;

pub struct Shares<'a> {
    cluster: &'a ClusterState,
    counts: Vec<usize>,
}

impl Shares<'_> {
    pub fn new(cluster: &ClusterState) -> Shares<'_> {
        Shares { cluster, counts: vec![0; cluster.members.len()] }
    }

    pub fn count(&self, node: NodeId) -> usize {
        self.counts[node.index()]
    }

    pub fn add(&mut self, node: NodeId) {
        self.counts[node.index()] += 1;
    }

    pub fn shift(&mut self, from: NodeId, to: NodeId) {
        self.counts[from.index()] -= 1;
        self.add(to);
    }

    /// A draining node is fuller than any other.
    pub fn load(&self, node: NodeId) -> u64 {
        match self.cluster.member(node).membership {
            Membership::Active => self.load_with(node, 0),
            _ => u64::MAX,
        }
    }

    /// The node that one more shard would load least.
    pub fn lightest(&self, among: &[NodeId]) -> Option<NodeId> {
        among.iter().copied().min_by_key(|&node| self.load_with(node, 1))
    }

    /// Whether `to`, with one more shard, would still be less loaded than `from` is now.
    pub fn would_even_out(&self, from: NodeId, to: NodeId) -> bool {
        self.load_with(to, 1) < self.load(from)
    }

    fn load_with(&self, node: NodeId, more: usize) -> u64 {
        (self.count(node) + more) as u64 * SCALE / u64::from(self.cluster.member(node).capacity)
    }
}

/// Gives each node's part of so many `shards`, rounded up, if they are shared `among` these by capacity.
pub fn fair_parts<'a>(
    cluster: &'a ClusterState,
    shards: usize,
    among: &[NodeId],
) -> impl Fn(NodeId) -> usize + use<'a> {
    let capacity = |node: NodeId| usize::from(cluster.member(node).capacity);
    let total: usize = among.iter().copied().map(capacity).sum();
    move |node| (shards * capacity(node)).div_ceil(total)
}
