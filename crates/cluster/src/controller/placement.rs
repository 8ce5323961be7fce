//! Where shards and their second copies should be.

use super::moves::Moves;
use super::shares::{Shares, fair_parts};
use crate::state::{ClusterState, Placement};
use crosstap_protocol::ids::NodeId;
use crosstap_protocol::status::Membership;
use crosstap_timing::SteadyTime;

/// How much a node can be trusted with, from least to most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    /// Down, or about to be fenced.
    Gone,
    /// Keeps what it has, but gets nothing.
    Suspect,
    /// May take shards that have no owner.
    Healthy,
    /// Has been healthy for a while, so shards are moved to it to even out the load.
    Stable,
}

/// A standby takes one shard in this many beyond its share, rather than have another node fetch their state.
const SLACK_ONE_IN: usize = 10;

/// The changes that the shard map needs, given each member's health.
pub fn plan(cluster: &ClusterState, health: &[Health], moves: &mut Moves, now: SteadyTime) -> Vec<Placement> {
    let level = |node: NodeId| health[node.index()];
    let at_least = |wanted| -> Vec<NodeId> {
        cluster
            .nodes()
            .map(|(node, _)| node)
            .filter(|&node| level(node) >= wanted && is_active(cluster, node))
            .collect()
    };
    let (healthy, stable) = (heirs(cluster, health), at_least(Health::Stable));
    let current = cluster.shards().map(|(shard, s)| Placement {
        shard,
        owner: s.owner,
        standby: s.standby,
        moving_to: s.moving_to,
    });
    let mut plan: Vec<_> = current.clone().collect();

    let has_owner = |p: &Placement| p.owner.is_some_and(|node| level(node) > Health::Gone);
    // Each tier is shared out by itself, so that deferring or pausing shards relieves every node alike.
    for plan in by_tier(cluster, &mut plan) {
        let mut shares = Shares::new(cluster);
        for p in &mut *plan {
            p.moving_to = p.moving_to.filter(|target| has_owner(p) && healthy.contains(target));
            if let Some(node) = p.moving_to.or(p.owner).filter(|_| has_owner(p)) {
                shares.add(node);
            }
        }

        // The quickest target has the most of the shard's state on its disk, which is the standby unless that is new.
        // But when a site fails, the standbys alone could be left with far more than their share.
        let fair_part = fair_parts(cluster, plan.len(), &healthy);
        let most = |node| fair_part(node) + fair_part(node) / SLACK_ONE_IN;
        for p in plan.iter_mut().filter(|p| !has_owner(p)) {
            let shard = cluster.shard(p.shard);
            let holders = shard.chain.iter().flat_map(|delta| delta.object.holders.iter().copied());
            let quickest = (p.standby.into_iter().chain(holders))
                .filter(|&node| healthy.contains(&node) && shares.count(node) < most(node))
                .min_by_key(|&node| shard.lacking_bytes(node));
            if let Some(target) = quickest.or_else(|| shares.lightest(&healthy)) {
                p.owner = Some(target);
                shares.add(target);
            }
        }

        let is_settled = |p: &Placement| has_owner(p) && p.owner == cluster.shard(p.shard).owner;
        moves.even_out(cluster, plan, shares, &stable, is_settled, now);
    }
    moves.hand_over(cluster, &mut plan, now);
    // Only running shards have much to copy, so their standbys must be even by themselves.
    for plan in by_tier(cluster, &mut plan) {
        scatter_standbys(cluster, plan, &at_least(Health::Suspect), moves);
    }
    plan.into_iter().zip(current).filter(|(new, old)| new != old).map(|(new, _)| new).collect()
}

fn by_tier<'a>(cluster: &ClusterState, plan: &'a mut [Placement]) -> [&'a mut [Placement]; 3] {
    let (running, paused) = plan.split_at_mut(cluster.tiers().first_paused.index());
    let (prompt, deferred) = running.split_at_mut(cluster.tiers().first_deferred.index());
    [prompt, deferred, paused]
}

/// The nodes that may take shards that have no owner. Draining ones do if nobody else can.
pub fn heirs(cluster: &ClusterState, health: &[Health]) -> Vec<NodeId> {
    let healthy =
        cluster.nodes().map(|(node, _)| node).filter(|node| health[node.index()] >= Health::Healthy);
    let (active, draining): (Vec<_>, _) = healthy.partition(|&node| is_active(cluster, node));
    if active.is_empty() { draining } else { active }
}

fn is_active(cluster: &ClusterState, node: NodeId) -> bool {
    cluster.member(node).membership == Membership::Active
}

/// Spreads the standbys of each owner's shards by capacity over the nodes of the other sites, or over the other
/// nodes if there is one site. The standby of a shard that is to move is its target.
fn scatter_standbys(cluster: &ClusterState, plan: &mut [Placement], running: &[NodeId], moves: &Moves) {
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
        let fair_part = fair_parts(cluster, shards.len(), &choices);
        let share = |i: usize| fair_part(choices[i]);
        let mut counts = vec![0; choices.len()];
        let mut unassigned = Vec::new();
        for p in shards {
            if let Some(target) = moves.target_of(p.shard) {
                p.standby = Some(target);
                continue;
            }
            match choices.iter().position(|&node| Some(node) == p.standby).filter(|&i| counts[i] < share(i)) {
                Some(index) => counts[index] += 1,
                None => unassigned.push(p),
            }
        }
        for p in unassigned {
            turn += 1;
            // After a move, that is the former owner.
            let holders = cluster.shard(p.shard).chain.last().map_or(&[][..], |delta| &delta.object.holders);
            let has_state = |i: usize| counts[i] < share(i) && holders.contains(&choices[i]);
            let in_turn = (0..choices.len()).map(|i| (i + turn) % choices.len());
            let index = in_turn.min_by_key(|&i| (!has_state(i), counts[i] >= share(i), counts[i]));
            p.standby = index.map(|index| choices[index]);
            index.into_iter().for_each(|index| counts[index] += 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::Health::{Gone, Healthy, Stable, Suspect};
    use super::*;
    use crate::state::{Delta, ObjectRef};
    use crosstap_protocol::ids::{CommitId, Content, ObjectId, ShardId};
    use crosstap_protocol::messages::LinkRoom;
    use crosstap_timing::CaptureTime;

    /// 24 shards on one node for each letter, which is its site. They were placed while the nodes had `health`.
    fn placed(sites: &str, health: &[Health]) -> ClusterState {
        let mut cluster = crate::copies::rule::tests::cluster(sites);
        (cluster.layout.shards, cluster.shards) = (24, vec![cluster.shards[0].clone(); 24]);
        let changes = changes(&cluster, health);
        apply(&mut cluster, &changes);
        cluster
    }

    fn changes(cluster: &ClusterState, health: &[Health]) -> Vec<Placement> {
        plan(cluster, health, &mut Moves::default(), SteadyTime::ZERO)
    }

    /// Moves finish at once.
    fn apply(cluster: &mut ClusterState, changes: &[Placement]) {
        for change in changes {
            let shard = Arc::make_mut(&mut cluster.shards[change.shard.index()]);
            (shard.owner, shard.standby) = (change.moving_to.or(change.owner), change.standby);
        }
    }

    /// Each node's shards once nothing more changes.
    fn settle(cluster: &mut ClusterState, health: &[Health]) -> Vec<usize> {
        let moves = &mut Moves::default();
        for _ in 0..24 {
            let changes = plan(cluster, health, moves, SteadyTime::ZERO);
            if changes.is_empty() {
                return cluster.shard_counts();
            }
            apply(cluster, &changes);
        }
        panic!("the shards keep moving");
    }

    #[test]
    fn a_new_cluster_gets_even_shares_with_standbys_in_another_site_and_then_rests() {
        let cluster = placed("aabb", &[Healthy; 4]);
        assert_eq!(cluster.shard_counts(), [6; 4]);
        assert!(cluster.shards().all(|(_, s)| s.owner.unwrap().0 / 2 != s.standby.unwrap().0 / 2));
        assert_eq!(changes(&cluster, &[Stable; 4]), []);
    }

    #[test]
    fn in_one_site_the_standby_is_a_neighbour_and_a_single_node_has_none() {
        assert!(
            placed("aaa", &[Healthy; 3]).shards().all(|(_, s)| s.standby.is_some() && s.standby != s.owner)
        );
        assert!(
            placed("a", &[Healthy]).shards().all(|(_, s)| (s.owner, s.standby) == (Some(NodeId(0)), None))
        );
    }

    #[test]
    fn the_shards_of_a_failed_node_go_to_their_standbys_and_no_others_move() {
        let before = placed("abc", &[Healthy; 3]);
        let mut after = before.clone();
        assert_eq!(settle(&mut after, &[Gone, Stable, Stable]), [0, 12, 12]);
        for ((_, old), (_, new)) in before.shards().zip(after.shards()) {
            assert_eq!(new.owner, if old.owner == Some(NodeId(0)) { old.standby } else { old.owner });
            assert_ne!(new.standby, Some(NodeId(0)));
        }
    }

    #[test]
    fn a_standby_takes_no_more_than_its_share_of_a_failed_node() {
        let mut cluster = placed("aaab", &[Healthy; 4]);
        assert_eq!(settle(&mut cluster, &[Gone, Healthy, Healthy, Healthy]), [0, 8, 8, 8]);
    }

    #[test]
    fn a_suspect_node_keeps_its_shards_and_gets_no_more() {
        let mut cluster = placed("abc", &[Healthy; 3]);
        assert_eq!(settle(&mut cluster, &[Gone, Suspect, Stable]), [0, 8, 16]);
    }

    #[test]
    fn a_node_that_joins_gets_an_eighth_of_the_shards_at_a_time_once_it_is_stable() {
        let mut cluster = placed("abc", &[Healthy, Healthy, Gone]);
        let moves = |changes: Vec<Placement>| changes.iter().filter(|p| p.moving_to.is_some()).count();
        assert_eq!(moves(changes(&cluster, &[Stable, Stable, Healthy])), 0);
        assert_eq!(moves(changes(&cluster, &[Stable; 3])), 3);
        assert_eq!(settle(&mut cluster, &[Stable; 3]), [8; 3]);
    }

    #[test]
    fn the_copies_of_running_shards_are_even_again_after_a_failover_during_a_pause() {
        let mut cluster = placed("abc", &[Healthy; 3]);
        (cluster.taps, cluster.pause.shards) = (ClusterState::sample(&[CaptureTime::ZERO]).taps, 12);
        settle(&mut cluster, &[Gone, Stable, Stable]);
        settle(&mut cluster, &[Stable; 3]);
        let copies = |node| cluster.shards[..12].iter().filter(|s| s.standby == Some(NodeId(node))).count();
        assert_eq!([0, 1, 2].map(copies), [4; 3]);
    }

    /// Every shard gets a delta of 100 MB on its owner and standby, and keeps its last three.
    fn commit_deltas(cluster: &mut ClusterState) {
        for shard in cluster.shards.iter_mut().map(Arc::make_mut) {
            let commit = CommitId { node: NodeId(0), epoch: 0, sequence: 0 };
            let object = ObjectRef {
                id: ObjectId { commit, content: Content::Delta(ShardId(0)) },
                len: 100_000_000,
                checksum: 0,
                holders: shard.owner.into_iter().chain(shard.standby).collect(),
            };
            shard.chain.push(Delta { object, position: CaptureTime::ZERO, open_connections: 0 });
            shard.chain.drain(..shard.chain.len().saturating_sub(3));
        }
    }

    /// Node 3 joins a loaded cluster. Returns the second of each hand-over, and the deltas that it left to fetch.
    fn join(sites: &str, deltas_go_on: bool) -> Vec<(u64, usize)> {
        let (mut cluster, mut moves) = (placed(sites, &[Healthy, Healthy, Healthy, Gone]), Moves::default());
        (0..3).for_each(|_| commit_deltas(&mut cluster));
        let mut hand_overs = Vec::new();
        for second in 0..200 {
            let now = SteadyTime::from_secs(second);
            let changes = plan(&cluster, &[Stable; 4], &mut moves, now);
            for change in changes.iter().filter(|change| change.moving_to.is_some()) {
                let chain = cluster.shard(change.shard).chain.iter();
                hand_overs.push((second, chain.filter(|d| !d.object.holders.contains(&NodeId(3))).count()));
            }
            apply(&mut cluster, &changes);
            if deltas_go_on {
                commit_deltas(&mut cluster);
            }
        }
        assert_eq!(cluster.shard_counts(), [6; 4]);
        hand_overs
    }

    #[test]
    fn a_node_that_joins_takes_large_shards_once_it_has_their_state_and_one_at_a_time() {
        for sites in ["abcd", "abcc", "aaaa"] {
            assert_eq!(join(sites, true), [3, 5, 7, 9, 11, 13].map(|second| (second, 0)), "{sites}");
        }
    }

    #[test]
    fn state_that_is_not_replaced_is_fetched_slowly() {
        assert_eq!(join("abcd", false), [29, 59, 89, 119, 149, 179].map(|second| (second, 3)));
    }

    #[test]
    fn a_busy_shard_is_not_handed_over_while_its_target_can_still_copy_its_state() {
        let (mut cluster, mut moves) = (placed("abcd", &[Healthy, Healthy, Healthy, Gone]), Moves::default());
        commit_deltas(&mut cluster);
        cluster.shards.iter_mut().for_each(|shard| Arc::make_mut(shard).chain[0].object.len = 20_000_000);
        let first_hand_over = (0..).find(|second| {
            let changes = plan(&cluster, &[Stable; 4], &mut moves, SteadyTime::from_secs(*second));
            apply(&mut cluster, &changes);
            changes.iter().any(|change| change.moving_to.is_some())
        });
        assert_eq!(first_hand_over, Some(20));
    }

    /// Node 3 joins. `room` gives that of the links in each second. Returns the second of each hand-over.
    fn join_over_links(delta_bytes: u64, room: impl Fn(u64) -> LinkRoom) -> Vec<u64> {
        let (mut cluster, mut moves) = (placed("abcd", &[Healthy, Healthy, Healthy, Gone]), Moves::default());
        let commit = |cluster: &mut ClusterState| {
            commit_deltas(cluster);
            let deltas = cluster.shards.iter_mut().flat_map(|shard| &mut Arc::make_mut(shard).chain);
            deltas.for_each(|delta| delta.object.len = delta_bytes);
        };
        (0..3).for_each(|_| commit(&mut cluster));
        let mut hand_overs = Vec::new();
        for second in 0..100 {
            let now = SteadyTime::from_secs(second);
            moves.set_room(room(second), now);
            let changes = plan(&cluster, &[Stable; 4], &mut moves, now);
            hand_overs.extend(changes.iter().filter(|change| change.moving_to.is_some()).map(|_| second));
            apply(&mut cluster, &changes);
            commit(&mut cluster);
        }
        hand_overs
    }

    #[test]
    fn shards_move_only_into_spare_room_and_over_tight_links_in_rounds_that_fetch_nothing() {
        let after_a_backlog = |room| move |second| if second < 12 { LinkRoom::Full } else { room };
        assert_eq!(join_over_links(1000, |_| LinkRoom::Ample), [0, 0, 0, 1, 1, 1]);
        assert_eq!(join_over_links(1000, after_a_backlog(LinkRoom::Ample)), [15, 15, 15, 16, 16, 16]);
        assert_eq!(join_over_links(1000, |_| LinkRoom::Tight), [3, 3, 4, 4, 8, 8]);
        assert_eq!(join_over_links(1000, after_a_backlog(LinkRoom::Tight)), [15, 15, 16, 16, 20, 20]);
    }

    #[test]
    fn a_node_that_joins_an_overloaded_cluster_gets_its_shards_all_the_same() {
        assert_eq!(join_over_links(1000, |_| LinkRoom::Full), [60, 60, 64, 64, 68, 68]);
    }

    #[test]
    fn a_failed_nodes_shard_goes_to_the_holder_of_its_state_and_not_to_a_new_standby() {
        let mut cluster = placed("abc", &[Healthy; 3]);
        commit_deltas(&mut cluster);
        let before = cluster.clone();
        for shard in cluster.shards.iter_mut().filter(|shard| shard.owner == Some(NodeId(0))) {
            Arc::make_mut(shard).standby = shard.standby.map(|node| NodeId(3 - node.0));
        }
        settle(&mut cluster, &[Gone, Healthy, Healthy]);
        for (id, old) in before.shards().filter(|(_, shard)| shard.owner == Some(NodeId(0))) {
            assert_eq!(cluster.shard(id).owner, old.standby);
        }
    }

    #[test]
    fn a_move_to_a_node_that_fails_is_called_off() {
        let mut cluster = placed("abc", &[Healthy, Healthy, Gone]);
        Arc::make_mut(&mut cluster.shards[0]).moving_to = Some(NodeId(2));
        let changes = changes(&cluster, &[Stable, Stable, Gone]);
        let changes: Vec<_> = changes.iter().map(|p| (p.shard.index(), p.owner, p.moving_to)).collect();
        assert_eq!(changes, [(0, cluster.shards[0].owner, None)]);
    }

    #[test]
    fn a_draining_node_ends_up_as_neither_owner_nor_standby() {
        let mut cluster = placed("abc", &[Healthy; 3]);
        Arc::make_mut(&mut cluster.members[1]).membership = Membership::Draining;
        assert_eq!(settle(&mut cluster, &[Stable; 3]), [12, 0, 12]);
        assert!(cluster.shards().all(|(_, shard)| shard.standby != Some(NodeId(1))));
    }

    #[test]
    fn a_slow_node_has_its_share_of_shards_and_standbys_also_after_a_failover() {
        let mut cluster = placed("abcd", &[Healthy; 4]);
        Arc::make_mut(&mut cluster.members[0]).capacity = 43;
        assert_eq!(settle(&mut cluster, &[Stable; 4]), [3, 7, 7, 7]);
        let standbys =
            |node| cluster.shards().filter(|(_, shard)| shard.standby == Some(NodeId(node))).count();
        assert!(standbys(0) <= standbys(1));
        let changes = changes(&cluster, &[Healthy, Healthy, Healthy, Gone]);
        apply(&mut cluster, &changes);
        assert!(cluster.shard_counts()[0] <= 5, "{:?}", cluster.shard_counts());
    }

    #[test]
    fn draining_nodes_stand_in_while_the_last_active_one_is_gone() {
        let mut cluster = placed("abc", &[Healthy; 3]);
        for node in [1, 2] {
            Arc::make_mut(&mut cluster.members[node]).membership = Membership::Draining;
        }
        assert_eq!(settle(&mut cluster, &[Stable; 3]), [24, 0, 0]);
        assert_eq!(settle(&mut cluster, &[Gone, Stable, Stable]), [0, 12, 12]);
        assert_eq!(settle(&mut cluster, &[Stable; 3]), [24, 0, 0]);
    }
}
