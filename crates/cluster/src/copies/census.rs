//! Counts each object's copies from the nodes' reports of their disks. The cluster state only says where copies were once written.
//!
//! `status`, draining, retiring and abandoning all go by this.

use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;

use crate::copies::rule::{CopyRule, holders_where};
use crate::state::{ClusterState, ObjectRef, ShardMode};
use crosstap_protocol::admin::Admin;
use crosstap_protocol::ids::{CommitRange, NodeId, ShardId};
use crosstap_protocol::messages::{Inventory, Report};
use crosstap_protocol::status::Membership;
use crosstap_timing::SteadyTime;

/// The cluster state, with the latest report of each node that is heard.
pub(crate) struct Census<'a> {
    cluster: &'a ClusterState,
    reports: BTreeMap<NodeId, &'a Report>,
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
    pub fn new(cluster: &'a ClusterState, report_of: impl Fn(NodeId) -> Option<&'a Report>) -> Census<'a> {
        let reports = cluster.nodes().filter_map(|(node, _)| Some((node, report_of(node)?)));
        Census { cluster, reports: reports.collect(), is_idle: cluster.is_idle() }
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

    /// Why the cluster could not do without the vote that `admin` takes away, in words for the operator.
    pub fn quorum_at_risk(&self, admin: &Admin) -> Option<String> {
        let name = match admin {
            Admin::RetireNode(name) | Admin::RetireLostNode(name) => name,
            Admin::AddNode(spec) if !spec.voter => &spec.name,
            _ => return None,
        };
        let voters = self.cluster.nodes().filter(|(_, member)| member.spec.voter).map(|(node, _)| node);
        let (running, down): (Vec<_>, Vec<_>) = voters.partition(|&node| self.has_joined(node));
        let stops = running.contains(&self.cluster.node_named(name)?) && running.len() - 1 <= down.len();
        let down = &self.cluster.member(*down.first().filter(|_| stops)?).spec.name;
        Some(format!(
            "the cluster would stop without the vote of node {name}; start or retire voter {down} first"
        ))
    }

    /// Whether a node can be switched off with no object left short of copies.
    pub fn is_drained(&self, node: NodeId) -> bool {
        self.cluster.is_drained_if(node, |object, holder| self.copy(object, holder) == Presence::Confirmed)
    }

    /// Why some node could not be restarted now, also on an empty disk, without losing data or the quorum.
    /// `raft_voters` may trail those that are declared.
    pub fn restart_obstacle(&self, raft_voters: &[NodeId]) -> Option<String> {
        let voters = || self.cluster.nodes().filter(|(_, member)| member.spec.voter);
        // A node that is down matters only for its vote and its copies.
        let mut needed = self.cluster.nodes().filter(|(_, member)| member.spec.voter || member.up);
        if let Some((_, member)) = needed.find(|&(node, _)| !self.has_joined(node)) {
            return Some(format!("node {} is down, or has not joined yet", member.spec.name));
        }
        if voters().count() != raft_voters.len() || voters().any(|(node, _)| !raft_voters.contains(&node)) {
            return Some("a change of voters is under way".into());
        }
        let short = self.short_of_copies();
        if short > 0 {
            return Some(format!("{short} pieces are short of confirmed copies"));
        }
        let is_in_flight = |doubted: &CommitRange| {
            let committing = self.reports.get(&doubted.first.node).and_then(|report| report.committing);
            committing.is_some_and(|commits| doubted.overlaps(commits))
        };
        let inventories = self.reports.keys().filter_map(|&node| self.inventory(node));
        if inventories.flat_map(|inventory| &inventory.doubtful).any(is_in_flight) {
            return Some("a commit may still count on a disk from before its node's restart".into());
        }
        (voters().count() < 3).then(|| {
            "with fewer than three voters, the cluster stops until a voter is back with its disk".into()
        })
    }

    /// Why `admin` would lose data that it need not, or never end, in words for the operator.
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
            Admin::RetireNode(name) | Admin::RetireLostNode(name) => {
                let node = cluster.node_named(name)?;
                let is_down = !cluster.member(node).up && !self.reports.contains_key(&node);
                if is_down && matches!(admin, Admin::RetireLostNode(_)) {
                    return None;
                }
                if cluster.member(node).up && !self.is_drained(node) {
                    return Some(format!(
                        "other nodes have yet to confirm their copies of what node {name} holds"
                    ));
                }
                let is_last = |object: &&ObjectRef| {
                    object.holders.contains(&node)
                        && self.copy(object, node) != Presence::Missing
                        && self.confirmed(object).iter().all(|&holder| holder == node)
                };
                let last = cluster.objects().filter(is_last).count();
                (last > 0).then(|| {
                    format!(
                        "node {name} may hold the last copy of {last} pieces; let it run and drain it, or if it \
                         is down and its disk is gone for good, add --lose-data"
                    )
                })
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
            _ => None,
        }
    }

    /// Whether `admin` retires a node that is drained by the cluster state, so that it can lack only the other holders'
    /// confirmation. That comes by itself, with their next reports or a repair.
    pub fn needs_only_confirmation(&self, admin: &Admin) -> bool {
        let Admin::RetireNode(name) = admin else { return false };
        self.cluster.node_named(name).is_some_and(|node| self.cluster.member(node).up)
            && self.cluster.refusal_reason(admin).is_none()
            && self.quorum_at_risk(admin).is_none()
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::copies::rule::tests::cluster;
    use crate::state::Delta;
    use crosstap_protocol::admin::TapSpec;
    use crosstap_protocol::ids::{CommitId, Content, ObjectId};
    use crosstap_protocol::status::Membership;
    use crosstap_timing::CaptureTime;

    const COMMIT: CommitId = CommitId { node: NodeId(2), epoch: 0, sequence: 1 };
    const DELTA: ObjectId = ObjectId { commit: COMMIT, content: Content::Delta(ShardId(0)) };

    /// Node 2 owns the only shard, whose delta was written to nodes 0 and 1. All is well.
    struct Case {
        cluster: ClusterState,
        reports: Vec<Option<Report>>,
    }

    impl Case {
        fn new(sites: &str) -> Case {
            let mut cluster = cluster(sites);
            let object = ObjectRef { id: DELTA, len: 1, checksum: 0, holders: [0, 1].map(NodeId).into() };
            let shard = Arc::make_mut(&mut cluster.shards[0]);
            shard.chain = vec![Delta { object, position: CaptureTime::ZERO, open_connections: 0 }];
            shard.owner = Some(NodeId(2));
            let inventory = Some(Inventory { is_checked: true, ..Inventory::default() });
            let report = Report { epoch: Some(0), inventory, ..Report::default() };
            Case { cluster, reports: vec![Some(report); sites.len()] }
        }

        fn census(&self) -> Census<'_> {
            Census::new(&self.cluster, |node| self.reports[node.index()].as_ref())
        }

        fn restart_obstacle(&self) -> Option<String> {
            let voters = self.cluster.nodes().filter(|(_, member)| member.spec.voter);
            self.census().restart_obstacle(&Vec::from_iter(voters.map(|(node, _)| node)))
        }

        fn report(&mut self, node: usize) -> &mut Report {
            self.reports[node].as_mut().unwrap()
        }

        fn inventory(&mut self, node: usize) -> &mut Inventory {
            self.report(node).inventory.as_mut().unwrap()
        }

        fn stop(&mut self, node: usize) {
            (self.reports[node], Arc::make_mut(&mut self.cluster.members[node]).up) = (None, false);
        }
    }

    #[test]
    fn a_copy_counts_only_on_the_word_of_its_holders_present_process() {
        assert_eq!(Case::new("abc").restart_obstacle(), None);
        let doubts: [fn(&mut Case); 6] = [
            |case| case.inventory(0).lacking.push(DELTA),
            |case| case.inventory(0).is_checked = false,
            |case| case.inventory(0).doubtful.push(CommitRange { first: COMMIT, count: 1 }),
            |case| case.report(0).inventory = None,
            |case| Arc::make_mut(&mut case.cluster.members[0]).epoch += 1,
            |case| case.reports[0] = None,
        ];
        for doubt in doubts {
            let mut case = Case::new("abc");
            doubt(&mut case);
            assert_eq!(case.census().short_of_copies(), 1);
            assert!(case.restart_obstacle().is_some());
        }
    }

    #[test]
    fn no_restart_is_allowed_that_would_lose_the_quorum_or_a_commit_under_way() {
        let mut case = Case::new("abcd");
        case.stop(3);
        assert!(case.restart_obstacle().unwrap().contains("n3 is down"));
        Arc::make_mut(&mut case.cluster.members[3]).spec.voter = false;
        assert_eq!(case.restart_obstacle(), None);

        let commits =
            |sequence, count| CommitRange { first: CommitId { node: NodeId(2), sequence, ..COMMIT }, count };
        case.inventory(0).doubtful.push(commits(2, 4));
        assert_eq!(case.restart_obstacle(), None);
        // Node 2 may not have seen yet that its first commit was accepted.
        for (committing, is_doubted) in
            [(commits(1, 1), false), (commits(1, 2), true), (commits(5, 4), true), (commits(6, 4), false)]
        {
            case.report(2).committing = Some(committing);
            assert_eq!(case.restart_obstacle().is_some_and(|why| why.contains("a commit")), is_doubted);
        }

        let mut case = Case::new("abc");
        assert!(case.census().restart_obstacle(&[NodeId(0)]).unwrap().contains("change of voters"));
        Arc::make_mut(&mut case.cluster.members[2]).spec.voter = false;
        assert!(case.restart_obstacle().unwrap().contains("fewer than three voters"));
    }

    #[test]
    fn a_shard_that_its_owner_cannot_fetch_is_abandoned_only_once_each_holder_lacks_it_or_is_retired() {
        let abandon = Admin::Abandon { shards: vec![(ShardId(0), 0)], files: Vec::new() };
        let mut case = Case::new("abc");
        case.report(2).unreadable_shards.push(ShardId(0));
        assert!(case.census().refusal_reason(&abandon).is_some());
        case.stop(0);
        case.inventory(1).is_checked = false;
        assert!(case.census().refusal_reason(&abandon).is_some());
        case.inventory(1).lacking.push(DELTA);
        assert!(case.census().refusal_reason(&abandon).unwrap().contains("may still be on n0,"));

        // It is fenced, but running.
        let retire = Admin::RetireLostNode("n0".into());
        case.reports[0] = Some(Report::default());
        assert!(case.census().refusal_reason(&abandon).is_some());
        assert!(case.census().refusal_reason(&retire).is_some());

        case.reports[0] = None;
        assert_eq!(case.census().refusal_reason(&retire), None);
        case.cluster.administer_now(retire);
        assert_eq!(case.census().refusal_reason(&abandon), None);
    }

    #[test]
    fn a_loaded_shard_without_copies_can_be_abandoned_once_no_traffic_will_replace_them() {
        let abandon = Admin::Abandon { shards: vec![(ShardId(0), 0)], files: Vec::new() };
        let mut case = Case::new("abc");
        case.cluster.administer_now(Admin::AddTaps(vec![TapSpec { name: "t".into(), site: "a".into() }]));
        case.inventory(0).lacking.push(DELTA);
        case.inventory(1).lacking.push(DELTA);
        assert!(case.census().refusal_reason(&abandon).is_some());
        Arc::make_mut(&mut case.cluster.taps)[0].until = Some(CaptureTime::ZERO);
        assert_eq!(case.census().refusal_reason(&abandon), None);
        case.reports[0] = Some(Report::default());
        assert!(case.census().refusal_reason(&abandon).is_some());
    }

    #[test]
    fn a_node_is_not_retired_while_it_may_hold_a_last_copy() {
        let retire = Admin::RetireNode("n0".into());
        let mut case = Case::new("abc");
        case.stop(0);
        assert_eq!(case.census().refusal_reason(&retire), None);
        case.inventory(1).lacking.push(DELTA);
        assert!(case.census().refusal_reason(&retire).unwrap().contains("last copy of 1 pieces"));
    }

    #[test]
    fn a_running_voter_keeps_its_vote_unless_most_of_the_others_run() {
        for (sites, down, is_refused) in
            [("ab", 0, false), ("ab", 1, true), ("abc", 1, true), ("abcd", 1, false), ("abcde", 2, true)]
        {
            let mut case = Case::new(sites);
            (1..=down).for_each(|node| case.stop(node));
            let spec = case.cluster.member(NodeId(0)).spec.clone();
            let demoted = crosstap_protocol::admin::NodeSpec { voter: false, ..spec.clone() };
            let census = case.census();
            for change in [Admin::RetireNode("n0".into()), Admin::AddNode(demoted)] {
                assert_eq!(census.quorum_at_risk(&change).is_some(), is_refused, "{sites}, {down} down");
            }
            assert_eq!(census.quorum_at_risk(&Admin::AddNode(spec)), None);
            assert_eq!(census.quorum_at_risk(&Admin::RetireNode("n1".into())), None);
        }
    }

    #[test]
    fn a_node_is_drained_only_once_the_other_copies_are_confirmed() {
        let mut case = Case::new("abc");
        Arc::make_mut(&mut case.cluster.members[0]).membership = Membership::Draining;
        Arc::make_mut(&mut case.cluster.shards[0]).chain[0].object.holders.push(NodeId(2));
        assert!(case.census().is_drained(NodeId(0)));
        case.inventory(1).lacking.push(DELTA);
        assert!(!case.census().is_drained(NodeId(0)));
        assert!(case.census().refusal_reason(&Admin::RetireNode("n0".into())).is_some());
    }

    #[test]
    fn the_last_node_but_one_is_not_drained_until_the_others_are_retired() {
        let mut case = Case::new("abc");
        let mut refusal_after = |membership| {
            Arc::make_mut(&mut case.cluster.members[2]).membership = membership;
            case.census().refusal_reason(&Admin::DrainNode("n1".into()))
        };
        assert!(refusal_after(Membership::Draining).unwrap().contains("node n2 is draining too"));
        assert_eq!((refusal_after(Membership::Active), refusal_after(Membership::Retired)), (None, None));
    }
}
