//! Whether the cluster can do without a node, for a while or for good.
//!
//! It judges the cluster as the step would leave it. Those that stay need a majority of the votes, every object, disks
//! for new copies, the taps and the sink. Each of these counts only on a node's own recent word.

use crosstap_protocol::admin::Admin;
use crosstap_protocol::ids::{CommitRange, NodeId};
use crosstap_protocol::messages::DiskState;
use crosstap_timing::Micros;

use super::{Census, Presence};
use crate::copies::rule::CopyRule;
use crate::state::ObjectRef;

pub(crate) struct Obstacle {
    /// In words for the operator.
    pub reason: String,
    /// Whether it lacks only evidence that should come within seconds.
    pub is_passing: bool,
}

fn lasting(reason: String) -> Obstacle {
    Obstacle { reason, is_passing: false }
}

fn passing(reason: String) -> Obstacle {
    Obstacle { reason, is_passing: true }
}

/// The size of all objects, and of those on each member's disk.
struct StoredBytes {
    total: u64,
    held: Vec<u64>,
}

impl Census<'_> {
    /// Why some node could not be restarted now, also on an empty disk, with no record lost or late.
    pub fn restart_obstacle(&self) -> Option<String> {
        // A node that is down matters only for its vote and its copies.
        let mut needed = self.cluster.nodes().filter(|(_, member)| member.spec.voter || member.up);
        if let Some((_, member)) = needed.find(|&(node, _)| !self.has_joined(node)) {
            return Some(format!("node {} is down, or has not joined yet", member.spec.name));
        }
        let declared = self.declared_voters();
        if declared.len() != self.voters.len() || declared.iter().any(|node| !self.voters.contains(node)) {
            return Some("a change of voters is under way".into());
        }
        let bytes = self.stored_bytes();
        let without = |node| Some(self.obstacle_without(node, self.voters, &bytes)?.reason);
        if let Some(node) = self.running().find(|&node| self.disk(node) == DiskState::Damaging) {
            let is_elsewhere = |object| self.confirmed(object).iter().any(|&holder| holder != node);
            let may_go = self.cluster.objects().all(is_elsewhere)
                && !self.is_commit_in_doubt()
                && without(node).is_none();
            let advice = if may_go { "; only that node may be restarted, or get a new disk" } else { "" };
            return Some(format!("{}{advice}", self.describe_disk(node)?));
        }
        let short = self.short_of_copies();
        if short > 0 {
            return Some(format!("{short} pieces are short of confirmed copies"));
        }
        if self.is_commit_in_doubt() {
            return Some("a commit may still count on a disk from before its node's restart".into());
        }
        if declared.len() < 3 {
            return Some(
                "with fewer than three voters, the cluster stops until a voter is back with its disk".into(),
            );
        }
        self.running().find_map(without)
    }

    /// Why the cluster cannot do without the node or the vote that `admin` takes away.
    pub fn obstacle_to(&self, admin: &Admin) -> Option<Obstacle> {
        let (node, may_lose_data) = match admin {
            Admin::RetireNode(name) => (self.cluster.node_named(name)?, false),
            Admin::RetireLostNode(name) => (self.cluster.node_named(name)?, true),
            Admin::AddNode(spec) if !spec.voter => {
                return self.needs_declared_vote(self.cluster.node_named(&spec.name)?);
            }
            _ => return None,
        };
        if !self.cluster.member(node).up {
            // The cluster already does without it.
            let is_given_up = may_lose_data && !self.reports.contains_key(&node);
            return self
                .needs_only_vote(node)
                .or_else(|| self.holds_last_copies(node).filter(|_| !is_given_up));
        }
        let unconfirmed = || {
            let reason = format!(
                "other nodes have yet to confirm their copies of what node {} holds",
                self.name(node)
            );
            (!self.has_handed_over(node)).then(|| passing(reason))
        };
        let voters = Vec::from_iter(self.voters.iter().copied().filter(|&voter| voter != node));
        (self.needs_declared_vote(node))
            .or_else(|| self.needs_only_vote(node))
            .or_else(unconfirmed)
            .or_else(|| self.holds_last_copies(node))
            .or_else(|| self.obstacle_without(node, &voters, &self.stored_bytes()))
    }

    /// Whether a draining node holds nothing that the others lack, and they have the disks to go on.
    pub fn is_drained(&self, node: NodeId) -> bool {
        self.has_handed_over(node) && self.lacks_disks(node, &self.stored_bytes()).is_none()
    }

    pub fn disk(&self, node: NodeId) -> DiskState {
        self.inventory(node).map_or(DiskState::Silent, |inventory| inventory.disk)
    }

    /// Why the others could not go on without `leaving`, if these were Raft's `voters`.
    fn obstacle_without(&self, leaving: NodeId, voters: &[NodeId], bytes: &StoredBytes) -> Option<Obstacle> {
        let obstacle = (self.lacks_disks(leaving, bytes))
            .or_else(|| self.lacks_votes(leaving, voters))
            .or_else(|| self.lacks_heir(leaving))
            .or_else(|| self.lacks_relay(leaving))
            .or_else(|| self.lacks_publisher(leaving))?;
        Some(Obstacle {
            reason: format!("without node {}, {}", self.name(leaving), obstacle.reason),
            ..obstacle
        })
    }

    fn needs_declared_vote(&self, node: NodeId) -> Option<Obstacle> {
        let (running, down): (Vec<_>, Vec<_>) =
            self.declared_voters().into_iter().partition(|&node| self.has_joined(node));
        let stops = running.contains(&node) && running.len() - 1 <= down.len();
        let (name, down) = (self.name(node), self.name(*down.first().filter(|_| stops)?));
        Some(lasting(format!(
            "the cluster would stop without the vote of node {name}; start or retire voter {down} first"
        )))
    }

    fn needs_only_vote(&self, node: NodeId) -> Option<Obstacle> {
        let name = self.name(node);
        (self.voters == [node]).then(|| {
            passing(format!(
                "node {name} still has the only vote; a new voter must be up, and noted in the sink"
            ))
        })
    }

    /// A leader needs a majority of voters that reach each other, and whose disks answer.
    fn lacks_votes(&self, leaving: NodeId, voters: &[NodeId]) -> Option<Obstacle> {
        let can_vote = |node: &NodeId| voters.contains(node) && self.disk(*node) != DiskState::Silent;
        let able = Vec::from_iter(self.staying(leaving).filter(can_vote));
        let hears = |node, other| node == other || self.reports[&node].hears.contains(&other);
        let can_lead = |&leader: &NodeId| {
            2 * able.iter().filter(|&&voter| hears(leader, voter) && hears(voter, leader)).count()
                > voters.len()
        };
        (!able.iter().any(can_lead)).then(|| {
            passing("too few voters would be left that hear each other, and whose disks answer".into())
        })
    }

    /// Those that stay must take all copies. Half of a disk's room counts, since a pack file stays until all its objects
    /// are replaced.
    fn lacks_disks(&self, leaving: NodeId, bytes: &StoredBytes) -> Option<Obstacle> {
        let with_capacity = |node: NodeId| match self.disk(node) {
            DiskState::Sound { room_bytes } => {
                Some((node, bytes.total.min(bytes.held[node.index()] + room_bytes / 2)))
            }
            _ => None,
        };
        let (sound, capacities): (Vec<_>, Vec<_>) = self.staying(leaving).filter_map(with_capacity).unzip();
        let has_room = capacities.iter().sum::<u64>()
            >= sound.len().min(self.cluster.copies.count.into()) as u64 * bytes.total;
        if has_room && CopyRule::allows_commits(self.cluster, leaving, &sound) {
            return self.staying(leaving).find_map(|node| self.lacks_quick_disks(node, leaving, &sound));
        }
        let cause = self.staying(leaving).find_map(|node| self.describe_disk(node));
        let cause = cause.as_deref().unwrap_or("too few running nodes have room for them");
        Some(Obstacle {
            reason: format!("commits would lack disks for their copies: {cause}"),
            is_passing: self.staying(leaving).any(|node| self.disk(node) == DiskState::Silent),
        })
    }

    /// A disk that passes its own node's test may still be too slow for the copies of `node`, or out of their reach.
    fn lacks_quick_disks(&self, node: NodeId, leaving: NodeId, sound: &[NodeId]) -> Option<Obstacle> {
        let (slow, quick): (Vec<_>, Vec<_>) =
            sound.iter().partition(|disk| self.reports[&node].laggards.contains(disk));
        let slow = slow.first().filter(|_| !CopyRule::allows_commits(self.cluster, leaving, &quick))?;
        Some(lasting(format!(
            "commits would wait for node {}, whose disk or link keeps being too slow for the copies of node {}",
            self.name(*slow),
            self.name(node)
        )))
    }

    /// Some node that may be given shards must hear every live tap that `leaving` hears.
    fn lacks_heir(&self, leaving: NodeId) -> Option<Obstacle> {
        let unheard = |node| {
            let lags = self.reports.get(&node).into_iter().flat_map(|report| &report.lags);
            let silent = lags.filter(|lag| lag.silent > Micros::ZERO).map(|lag| usize::from(lag.tap));
            silent.filter(|&tap| self.cluster.taps.get(tap).is_some_and(|tap| tap.is_live()))
        };
        let is_admitted = |node: &NodeId| self.cluster.member(*node).admitted;
        let hears_enough = |heir| unheard(heir).all(|tap| unheard(leaving).any(|own| own == tap));
        (is_admitted(&leaving) && !self.staying(leaving).filter(is_admitted).any(hears_enough))
            .then(|| passing("no admitted node that hears the taps could take the shards".into()))
    }

    /// A tap that the others hear only through a node needs one that stays, and that it reaches directly.
    fn lacks_relay(&self, leaving: NodeId) -> Option<Obstacle> {
        let is_direct = |node, tap| {
            let report = &self.reports[&node];
            let is_silent = report.lags.iter().any(|lag| lag.tap == tap && lag.silent > Micros::ZERO);
            !is_silent && !report.relayed_taps.contains(&tap)
        };
        let mut relayed = self.staying(leaving).flat_map(|node| &self.reports[&node].relayed_taps);
        let tap = relayed.find(|&&tap| !self.staying(leaving).any(|node| is_direct(node, tap)))?;
        let name = &self.cluster.taps.get(usize::from(*tap))?.spec.name;
        Some(lasting(format!("tap {name} would reach no node, since its ways to all the others are dark")))
    }

    /// Only a file's holders publish it, and any node can come to be the last one that runs.
    fn lacks_publisher(&self, leaving: NodeId) -> Option<Obstacle> {
        let publishes = |node| self.reports.get(&node).is_some_and(|report| report.publishes);
        let mute = self.staying(leaving).find(|&node| !publishes(node)).filter(|_| publishes(leaving))?;
        Some(passing(format!("records would wait for node {}, which cannot publish", self.name(mute))))
    }

    fn holds_last_copies(&self, node: NodeId) -> Option<Obstacle> {
        let is_last = |object: &&ObjectRef| {
            object.holders.contains(&node)
                && self.copy(object, node) != Presence::Missing
                && self.confirmed(object).iter().all(|&holder| holder == node)
        };
        let (name, last) = (self.name(node), self.cluster.objects().filter(is_last).count());
        (last > 0).then(|| {
            lasting(format!(
                "node {name} may hold the last copy of {last} pieces; let it run and drain it, or if it is down and \
                 its disk is gone for good, add --lose-data"
            ))
        })
    }

    fn is_commit_in_doubt(&self) -> bool {
        let is_in_flight = |doubted: &CommitRange| {
            let committing = self.reports.get(&doubted.first.node).and_then(|report| report.committing);
            committing.is_some_and(|commits| doubted.overlaps(commits))
        };
        let inventories = self.reports.keys().filter_map(|&node| self.inventory(node));
        inventories.flat_map(|inventory| &inventory.doubtful).any(is_in_flight)
    }

    fn stored_bytes(&self) -> StoredBytes {
        let mut bytes = StoredBytes { total: 0, held: vec![0; self.cluster.members.len()] };
        for object in self.cluster.objects() {
            bytes.total += object.len;
            object.holders.iter().for_each(|holder| bytes.held[holder.index()] += object.len);
        }
        bytes
    }

    fn describe_disk(&self, node: NodeId) -> Option<String> {
        Some(format!("the disk of node {} {}", self.name(node), self.disk(node).fault()?))
    }

    fn declared_voters(&self) -> Vec<NodeId> {
        self.cluster.nodes().filter(|(_, member)| member.spec.voter).map(|(node, _)| node).collect()
    }

    fn running(&self) -> impl Iterator<Item = NodeId> {
        self.reports.keys().copied().filter(|&node| self.has_joined(node))
    }

    fn staying(&self, leaving: NodeId) -> impl Iterator<Item = NodeId> {
        self.running().filter(move |&node| node != leaving)
    }

    fn name(&self, node: NodeId) -> &str {
        &self.cluster.member(node).spec.name
    }
}
