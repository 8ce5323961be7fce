//! Where shards and their second copies should be.

use crate::state::{ClusterState, Placement};
use crosstap_protocol::ids::NodeId;
use crosstap_protocol::status::Membership;

/// How much a node can be trusted with, from least to most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    /// Down, or about to be fenced.
    Gone,
    /// Keeps what it has, but gets nothing.
    Suspect,
    /// May take shards that have no owner.
    Healthy,
    /// Has been fit for a while, so shards are moved to it to even out the load.
    Stable,
}

/// At most one shard in this many is on the move, which bounds the cost of a node joining under load.
const MOVING_ONE_IN: usize = 8;

/// No further move starts together with those of this much state.
const MOVING_BYTES: u64 = 64 << 20;

/// The changes that the shard map needs, given each member's fitness, and how many shards fewer than the
/// others it should have. Unless `may_move`, no shard is taken from a running node.
pub fn plan(cluster: &ClusterState, health: &[Health], shed: &[usize], may_move: bool) -> Vec<Placement> {
    let level = |node: NodeId| health[node.index()];
    let at_least = |wanted| -> Vec<NodeId> {
        cluster
            .nodes()
            .map(|(node, _)| node)
            .filter(|&node| level(node) >= wanted && is_active(cluster, node))
            .collect()
    };
    let (healthy, stable) = (at_least(Health::Healthy), at_least(Health::Stable));
    let current = cluster.shards().map(|(shard, s)| Placement {
        shard,
        owner: s.owner,
        standby: s.standby,
        moving_to: s.moving_to,
    });
    let mut plan: Vec<_> = current.clone().collect();

    let has_owner = |p: &Placement| p.owner.is_some_and(|node| level(node) > Health::Gone);
    let mut counts = shed.to_vec();
    for p in &mut plan {
        p.moving_to = p.moving_to.filter(|target| has_owner(p) && healthy.contains(target));
        if let Some(node) = p.moving_to.or(p.owner).filter(|_| has_owner(p)) {
            counts[node.index()] += 1;
        }
    }

    // The standby has the shard's state on its own disk, so it is the quickest target. But when a site fails,
    // the standbys alone could be left with far more than their share.
    let fair_share = (plan.len() + shed.iter().sum::<usize>()).div_ceil(healthy.len().max(1));
    for p in plan.iter_mut().filter(|p| !has_owner(p)) {
        let standby = p.standby.filter(|&node| healthy.contains(&node) && counts[node.index()] < fair_share);
        if let Some(target) = standby.or_else(|| lightest(&healthy, &counts)) {
            p.owner = Some(target);
            counts[target.index()] += 1;
        }
    }

    if may_move {
        even_out(cluster, &mut plan, &mut counts, &stable, has_owner);
    }
    scatter_standbys(cluster, &mut plan, &at_least(Health::Suspect));
    plan.into_iter().zip(current).filter(|(new, old)| new != old).map(|(new, _)| new).collect()
}

fn is_active(cluster: &ClusterState, node: NodeId) -> bool {
    cluster.member(node).membership == Membership::Active
}

/// `counts` holds each node's shards.
fn lightest(among: &[NodeId], counts: &[usize]) -> Option<NodeId> {
    among.iter().copied().min_by_key(|&node| counts[node.index()])
}

/// Starts moving shards from draining nodes, and then from the fullest, to the `stable` nodes.
fn even_out(
    cluster: &ClusterState,
    plan: &mut [Placement],
    counts: &mut [usize],
    stable: &[NodeId],
    has_owner: impl Fn(&Placement) -> bool,
) {
    let mut moving = plan.iter().filter(|p| p.moving_to.is_some()).count();
    let limit = plan.len().div_ceil(MOVING_ONE_IN);
    let mut moving_bytes = 0;
    while moving < limit
        && moving_bytes < MOVING_BYTES
        && let Some(target) = lightest(stable, counts)
    {
        let weight = |node: NodeId| if is_active(cluster, node) { counts[node.index()] } else { usize::MAX };
        let settled =
            plan.iter_mut().filter(|p| p.moving_to.is_none() && p.owner == cluster.shard(p.shard).owner);
        let Some(p) = settled.filter(|p| has_owner(p)).max_by_key(|p| p.owner.map(weight)) else { break };
        let Some(donor) = p.owner.filter(|&donor| weight(donor) > counts[target.index()] + 1) else {
            break;
        };
        p.moving_to = Some(target);
        counts[donor.index()] -= 1;
        counts[target.index()] += 1;
        moving += 1;
        moving_bytes += cluster.shard(p.shard).state_bytes();
    }
}

/// Deals each owner's shards round the nodes of the other sites, or round its neighbours if there is one site.
fn scatter_standbys(cluster: &ClusterState, plan: &mut [Placement], running: &[NodeId]) {
    let site = |node: NodeId| &cluster.member(node).spec.site;
    let mut owned: Vec<_> = cluster.members.iter().map(|_| Vec::new()).collect();
    for p in plan {
        if let Some(owner) = p.owner {
            owned[owner.index()].push(p);
        }
    }
    let mut turn = 0;
    for (owner, shards) in NodeId::all().zip(owned) {
        let mut choices: Vec<_> = running.iter().copied().filter(|&node| site(node) != site(owner)).collect();
        if choices.is_empty() {
            choices.extend(running.iter().filter(|&&node| node != owner));
        }
        // A standby that is within its share stays, since it has the shard's earlier deltas.
        let share = shards.len().div_ceil(choices.len().max(1));
        let mut counts = vec![0; choices.len()];
        let mut unassigned = Vec::new();
        for p in shards {
            match choices.iter().position(|&node| Some(node) == p.standby).filter(|&i| counts[i] < share) {
                Some(index) => counts[index] += 1,
                None => unassigned.push(p),
            }
        }
        for p in unassigned {
            turn += 1;
            let index = (0..choices.len()).map(|i| (i + turn) % choices.len()).min_by_key(|&i| counts[i]);
            p.standby = index.map(|index| choices[index]);
            index.into_iter().for_each(|index| counts[index] += 1);
        }
    }
}
