//! Moves shards between running nodes without making them wait for their state.
//!
//! A shard's standby gets each new delta, and copies the earlier ones while the shard runs. So the target
//! first becomes the standby, and takes the shard over when it has the state on its own disk. A new leader plans
//! afresh, and mostly comes to the same moves, since it prefers the shards that a target already holds.

use std::collections::BTreeMap;
use std::ops::Range;

use super::shares::Shares;
use crate::copies::QUICK_FETCH_BYTES;
use crate::state::{ClusterState, Placement};
use crosstap_protocol::ids::{NodeId, ShardId};
use crosstap_protocol::messages::LinkRoom;
use crosstap_timing::{MICROSECOND, Micros, SECOND, SteadyTime};

/// At most one shard in this many is being handed over, and so stands still.
const MOVING_ONE_IN: usize = 8;

/// The pace at which a target loads state, and how much it is given at once.
const LOAD_BYTES_PER_US: u64 = 200;
const LOAD_BYTES: u64 = 64 << 20;

/// The pace at which a target is handed shards whose state it still has to fetch.
const FETCH_BYTES_PER_US: u64 = 10;

/// How long a large shard waits for its target to hold the state. A target whose disk is passed over as slow always
/// lacks the newest delta.
const PATIENCE: Micros = Micros::from_secs(20);

/// Shards wait so long for full links to have room. Overload that lasts may need just those moves.
const FULL_PATIENCE: Micros = Micros::from_secs(60);
/// Over tight links, a node's share moves in so many rounds. A target gets the slices since the last commit at once.
const ROUNDS: usize = 4;
const ROUND: Micros = Micros::from_secs(4);

#[derive(Default)]
pub struct Moves {
    /// Of most owners' links.
    room: LinkRoom,
    /// From when they were first full, until a round after they last were.
    full: Range<SteadyTime>,
    /// When the present round began, and how many shards it has moved.
    round: (SteadyTime, usize),
    planned: BTreeMap<ShardId, Move>,
    targets: BTreeMap<NodeId, TargetPace>,
}

#[derive(Clone, Copy)]
struct Move {
    from: NodeId,
    to: NodeId,
    planned_at: SteadyTime,
}

struct TargetPace {
    since: SteadyTime,
    fetched_bytes: u64,
    next_load: SteadyTime,
}

impl Moves {
    pub fn set_room(&mut self, room: LinkRoom, now: SteadyTime) {
        self.room = room;
        if room == LinkRoom::Full {
            self.full = if self.full.contains(&now) { self.full.start } else { now }..now + ROUND;
        }
    }

    pub fn target_of(&self, shard: ShardId) -> Option<NodeId> {
        self.planned.get(&shard).map(|planned| planned.to)
    }

    /// Plans moves from draining nodes, and then from the fullest, to the `stable` nodes. `plan` is a run of the shards.
    /// `is_settled` says whether a shard's owner runs, and has had it before this plan.
    pub fn even_out(
        &mut self,
        cluster: &ClusterState,
        plan: &[Placement],
        mut shares: Shares,
        stable: &[NodeId],
        is_settled: impl Fn(&Placement) -> bool,
        now: SteadyTime,
    ) {
        let is_free = |p: &Placement| is_settled(p) && p.moving_to.is_none();
        // A move stays planned until it is made, unless it has stopped evening anything out.
        self.planned.retain(|shard, &mut Move { from, to, .. }| {
            let Ok(p) = plan.binary_search_by_key(shard, |p| p.shard).map(|at| &plan[at]) else {
                return true;
            };
            let stays = is_free(p) && p.owner == Some(from) && stable.contains(&to);
            let helps = stays && shares.would_even_out(from, to);
            if helps {
                shares.shift(from, to);
            }
            helps || (p.owner == Some(from) && p.moving_to == Some(to))
        });
        while let Some(to) = shares.lightest(stable) {
            let free = plan.iter().filter(|p| is_free(p) && !self.planned.contains_key(&p.shard));
            let free = free.filter_map(|p| Some((p.shard, p.owner?)));
            let fullest = free.clone().map(|(_, from)| from).max_by_key(|&from| shares.load(from));
            let Some(fullest) = fullest.filter(|&from| shares.would_even_out(from, to)) else { break };
            let site = |node: NodeId| &cluster.member(node).spec.site;
            // Within a site the target's copy takes the place of the owner's own, and so crosses the network.
            let cost = |&(shard, from): &_| (site(from) == site(to), cluster.shard(shard).lacking_bytes(to));
            let best = free.filter(|&(_, from)| shares.load(from) == shares.load(fullest)).min_by_key(cost);
            let (shard, from) = best.expect("one of them is the fullest's");
            self.planned.insert(shard, Move { from, to, planned_at: now });
            shares.shift(from, to);
        }
    }

    /// Asks owners to hand over the shards that their targets are ready for.
    pub fn hand_over(&mut self, cluster: &ClusterState, plan: &mut [Placement], now: SteadyTime) {
        self.targets.retain(|&node, _| self.planned.values().any(|planned| planned.to == node));
        let moving = plan.iter().filter(|p| p.moving_to.is_some()).count();
        let mut room = plan.len().div_ceil(MOVING_ONE_IN).saturating_sub(moving);
        if now >= self.round.0 + ROUND {
            self.round = (now, 0);
        }
        let round_shards = plan.len().div_ceil(ROUNDS * cluster.counted_nodes().count().max(1));
        let quick_bytes = match self.room {
            _ if now < self.full.end.min(self.full.start + FULL_PATIENCE) => return,
            LinkRoom::Ample => QUICK_FETCH_BYTES,
            // Within an idle timeout the target has all deltas by being the standby, which costs no byte.
            _ => {
                room = room.min(round_shards.saturating_sub(self.round.1));
                0
            }
        };
        let waiting = self.planned.iter().filter(|(shard, _)| plan[shard.index()].moving_to.is_none());
        let mut waiting: Vec<_> = waiting
            .map(|(&shard, &Move { to, .. })| (cluster.shard(shard).lacking_bytes(to), shard, to))
            .collect();
        waiting.sort_unstable();
        for (lacking_bytes, shard, to) in waiting {
            let pace =
                self.targets.entry(to).or_insert(TargetPace { since: now, fetched_bytes: 0, next_load: now });
            let may_fetch = pace.fetched_bytes + lacking_bytes
                <= (now - pace.since + SECOND).as_micros() * FETCH_BYTES_PER_US;
            let is_ready = lacking_bytes <= quick_bytes || now >= self.planned[&shard].planned_at + PATIENCE;
            if room > 0
                && is_ready
                && may_fetch
                && pace.next_load < now + LOAD_BYTES / LOAD_BYTES_PER_US * MICROSECOND
            {
                pace.fetched_bytes += lacking_bytes;
                self.round.1 += 1;
                pace.next_load = pace.next_load.max(now)
                    + cluster.shard(shard).state_bytes() / LOAD_BYTES_PER_US * MICROSECOND;
                (plan[shard.index()].moving_to, room) = (Some(to), room - 1);
            }
        }
    }
}
