//! Counts each object's copies from the nodes' reports of their disks. The cluster state only says where copies were once written.
//!
//! `status`, draining, retiring and abandoning all go by this. [`safety`] says whether the cluster can do without a node.

mod safety;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;

use crate::copies::rule::{CopyRule, holders_where};
use crate::state::{ClusterState, ObjectRef, ShardMode};
use crosstap_protocol::admin::Admin;
use crosstap_protocol::ids::{NodeId, ShardId};
use crosstap_protocol::messages::{Inventory, Report};
use crosstap_protocol::status::Membership;
use crosstap_timing::SteadyTime;

/// The cluster state, with the latest report of each node that is heard.
pub(crate) struct Census<'a> {
    cluster: &'a ClusterState,
    reports: BTreeMap<NodeId, &'a Report>,
    /// The voters that Raft counts. They may trail those that are declared.
    voters: &'a [NodeId],
    is_idle: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Presence {
    Confirmed,
    /// Its holder may be running, and has not said.
    Unknown,
    /// Its holder says so.
    Missing,
    Retired,
    /// Its holder may be dead, paused or cut off. No other node can tell which.
    Down,
}

/// When each node's latest report came.
#[derive(Default)]
pub(crate) struct Arrivals(BTreeMap<NodeId, SteadyTime>);

impl Arrivals {
    pub fn note(&mut self, node: NodeId, now: SteadyTime) {
        self.0.insert(node, now);
    }

    pub fn is_heard_since(&self, node: NodeId, since: SteadyTime) -> bool {
        self.0.get(&node).is_some_and(|&at| at >= since)
    }
}

impl<'a> Census<'a> {
    pub fn new(
        cluster: &'a ClusterState,
        voters: &'a [NodeId],
        report_of: impl Fn(NodeId) -> Option<&'a Report>,
    ) -> Census<'a> {
        let reports = cluster.nodes().filter_map(|(node, _)| Some((node, report_of(node)?)));
        Census { cluster, reports: reports.collect(), voters, is_idle: cluster.is_idle() }
    }

    /// The objects with fewer confirmed copies than they should have.
    pub fn short_of_copies(&self) -> usize {
        let rule = CopyRule::of(self.cluster);
        self.cluster.objects().filter(|object| !rule.is_met(&self.confirmed(object))).count()
    }

    /// Whether each of its holders is down or retired, or says that it lacks it.
    pub fn is_lost(&self, object: &ObjectRef) -> bool {
        object.holders.iter().all(|&node| {
            matches!(self.copy(object, node), Presence::Missing | Presence::Retired | Presence::Down)
        })
    }

    /// Whether no node could load it, and its owner either has to or has no traffic that would replace the lost deltas.
    pub fn is_shard_lost(&self, id: ShardId) -> bool {
        let shard = self.cluster.shard(id);
        let Some(report) = shard.owner.and_then(|owner| self.reports.get(&owner)) else { return false };
        report.undecodable_shards.binary_search(&id).is_ok()
            || ((self.is_idle || report.unreadable_shards.binary_search(&id).is_ok())
                && shard.chain.iter().any(|delta| self.is_lost(&delta.object)))
    }

    /// Whether no node could load it, even if its owner has yet to find that out.
    pub fn is_beyond_loading(&self, id: ShardId) -> bool {
        self.is_shard_lost(id) || self.cluster.shard(id).chain.iter().any(|delta| self.is_lost(&delta.object))
    }

    /// Whether a node can be switched off with no object left short of copies.
    fn has_handed_over(&self, node: NodeId) -> bool {
        self.cluster.is_drained_if(node, |object, holder| self.copy(object, holder) == Presence::Confirmed)
    }

    /// Why `admin` would lose data that it need not, stop the cluster or never end, in words for the operator.
    pub fn refusal_reason(&self, admin: &Admin) -> Option<String> {
        let cluster = self.cluster;
        match admin {
            Admin::DrainNode(name) => {
                let others =
                    cluster.nodes().map(|(_, member)| member).filter(|member| member.spec.name != *name);
                let (active, draining): (Vec<_>, Vec<_>) =
                    others.partition(|member| member.membership == Membership::Active);
                let other = &draining.first().filter(|_| active.len() == 1)?.spec.name;
                Some(format!(
                    "second copies would have no node to go to while node {other} is draining too; retire it \
                     first, or bring it back with `admin add-node`"
                ))
            }
            Admin::Abandon { shards, files } => {
                let may_go = |id: ShardId| cluster.mode(id) == ShardMode::Frozen || self.is_shard_lost(id);
                let files = files.iter().filter_map(|&file| cluster.object(file));
                let are_lost = shards.iter().all(|&(id, _)| id.index() < cluster.shards.len() && may_go(id))
                    && files.clone().all(|file| self.is_lost(file));
                if !are_lost {
                    return Some("a running node may still have that data, so nothing was abandoned".into());
                }
                let of_shards = shards.iter().flat_map(|&(id, _)| self.down_holders_of_shard(id));
                let holders: BTreeSet<_> =
                    of_shards.chain(files.flat_map(|file| self.down_holders(file))).collect();
                let names: Vec<_> = holders.iter().map(|&node| &*cluster.member(node).spec.name).collect();
                (!names.is_empty()).then(|| {
                    format!(
                        "that data may still be on {}, so nothing was abandoned; start each, on an empty disk if \
                         need be, or give it up for good with `crosstap admin retire-node NAME --lose-data`",
                        names.join(", ")
                    )
                })
            }
            _ => self.obstacle_to(admin).map(|obstacle| obstacle.reason),
        }
    }

    fn down_holders(&self, object: &ObjectRef) -> SmallVec<[NodeId; 2]> {
        holders_where(object, |node| self.copy(object, node) == Presence::Down)
    }

    /// The nodes whose return could let a lost shard be loaded. There are none if one of its deltas is gone for good.
    fn down_holders_of_shard(&self, id: ShardId) -> Vec<NodeId> {
        let shard = self.cluster.shard(id);
        let report = shard.owner.and_then(|owner| self.reports.get(&owner));
        let is_broken = self.cluster.mode(id) == ShardMode::Frozen
            || report.is_some_and(|report| report.undecodable_shards.contains(&id));
        let lost = shard.chain.iter().map(|delta| &delta.object).filter(|object| self.is_lost(object));
        let holders: Vec<_> = lost.map(|object| self.down_holders(object)).collect();
        if is_broken || holders.iter().any(SmallVec::is_empty) {
            Vec::new()
        } else {
            holders.into_iter().flatten().collect()
        }
    }

    fn confirmed(&self, object: &ObjectRef) -> SmallVec<[NodeId; 2]> {
        holders_where(object, |node| self.copy(object, node) == Presence::Confirmed)
    }

    fn copy(&self, object: &ObjectRef, holder: NodeId) -> Presence {
        match self.inventory(holder) {
            None if self.cluster.member(holder).up || self.reports.contains_key(&holder) => Presence::Unknown,
            None if self.cluster.member(holder).membership == Membership::Retired => Presence::Retired,
            None => Presence::Down,
            Some(inventory) if inventory.lacking.binary_search(&object.id).is_ok() => Presence::Missing,
            Some(inventory)
                if inventory.is_checked
                    && !inventory.doubtful.iter().any(|commits| commits.contains(object.id.commit)) =>
            {
                Presence::Confirmed
            }
            Some(_) => Presence::Unknown,
        }
    }

    fn inventory(&self, node: NodeId) -> Option<&'a Inventory> {
        self.reports.get(&node).filter(|_| self.has_joined(node))?.inventory.as_ref()
    }

    /// Whether the process that is heard is the one that the cluster state knows.
    fn has_joined(&self, node: NodeId) -> bool {
        let member = self.cluster.member(node);
        member.up && self.reports.get(&node).is_some_and(|report| report.epoch == Some(member.epoch))
    }
}
