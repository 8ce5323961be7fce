//! The state that Raft replicates: members, taps, the shard map, commits and the outbox.
//!
//! It lists every stored object with its checksum and holders, but contains no packet or record. Commands
//! have no replies. A proposer watches the state and repeats its command until the effect shows, and a copy
//! may arrive at any later time. So each command names the state that it was made for, and is void once that
//! has changed.

mod admin;
mod admin_log;
mod apply;
mod clocks;
mod command;
mod directions;
mod gaps;
mod last_files;
mod objects;
mod pause;
mod published;
mod runs;
mod settings;
mod sink;
mod stop;
mod stored;
mod tap;
#[cfg(test)]
pub(crate) mod tests;
mod v1;
mod v2;
mod v3;
mod v4;
mod v5;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub use admin_log::AdminLog;
pub use clocks::ClockChange;
pub use command::{Command, Commit, Placement, Publication, ShardCommit, TapChange};
use crosstap_clocks::ClockOrder;
use crosstap_conntrack::{Schedule, Verdicts};
use crosstap_packet::TapId;
use crosstap_protocol::admin::{NodeSpec, TapSpec};
use crosstap_protocol::boot::Peer;
use crosstap_protocol::ids::{CommitId, Content, NodeId, ObjectId, ObjectKey, ShardId};
use crosstap_protocol::status::{Abandoned, Membership, Totals};
use crosstap_timing::{CaptureTime, Micros};
pub use gaps::MissedTime;
pub use last_files::LastFiles;
pub use objects::{Deadline, Debts, Delta, ObjectRef, OutboxFile, Silence};
pub use pause::Pause;
pub use published::PublishedFiles;
use serde::{Deserialize, Serialize};
pub use settings::{Settings, WantedCopies};
pub use sink::{SinkId, StatedSink};
pub use stop::{ShardFailure, ShardMode, Stop};
pub use stored::{StoredCommand, StoredState};
pub use tap::{BusyNote, Feed, Tap};

use crate::settings::Layout;

pub const FULL_CAPACITY: u8 = 100;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterState {
    pub layout: Layout,
    pub settings: Settings,
    /// The number of commands applied.
    pub version: u64,
    /// The version at which a node last came, went or was rated, or a shard changed hands.
    pub placed_version: u64,
    /// Only ever appended to.
    pub members: Vec<Arc<Member>>,
    /// Only ever appended to.
    pub taps: Arc<Vec<Tap>>,
    pub shards: Vec<Arc<Shard>>,
    pub totals: Totals,
    /// For each tap that has had gaps, their length summed over all shards. Only commits of earlier releases add to it.
    pub gaps: BTreeMap<TapId, Micros>,
    pub admin_log: Arc<AdminLog>,
    pub stopped: BTreeMap<ShardId, Stop>,
    /// For each tap that has had gaps in this release.
    pub missed: BTreeMap<TapId, MissedTime>,
    /// The minutes of which an operator has given up traffic, until the sink says so too.
    pub abandoned_minutes: BTreeSet<u64>,
    pub sink: Arc<StatedSink>,
    pub pause: Pause,
    /// Since the sink was last moved, or the time set back.
    pub last_files: LastFiles,
    pub published: Arc<PublishedFiles>,
    /// For each tap whose clock has been corrected, or has moved.
    pub clock_orders: Arc<BTreeMap<TapId, ClockOrder>>,
    pub copies: WantedCopies,
    pub abandoned: Abandoned,
    /// For each shard that has gone on without some tap, and still takes that tap's packets late.
    pub owed: BTreeMap<ShardId, Arc<Debts>>,
    /// Whether the directions that taps have lost are at other taps.
    pub directions: Arc<Verdicts>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    pub spec: NodeSpec,
    pub membership: Membership,
    /// Whether it has booted and not been fenced since.
    pub up: bool,
    /// Raised by every boot and fence. Only commits of the current epoch are accepted.
    pub epoch: u64,
    /// Tells a process that the current epoch is its own.
    pub boot_nonce: u64,
    /// The sequence number of the epoch's last accepted commit.
    pub last_commit: u64,
    /// Files of this node's commits that the sink does not have yet.
    pub outbox: BTreeMap<ObjectId, Arc<OutboxFile>>,
    /// Whether it may be given shards: every live tap has reached it at its address, or the operator has said so.
    pub admitted: bool,
    /// How much it can carry, in percent of a typical node. Shards and standbys are placed in this proportion.
    pub capacity: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Shard {
    pub owner: Option<NodeId>,
    /// The state version from which the owner has to load it. Taps follow the highest.
    pub assigned_version: u64,
    /// Where second copies go, and so the next owner after a failure.
    pub standby: Option<NodeId>,
    /// Asks the owner to hand the shard over at its next commit.
    pub moving_to: Option<NodeId>,
    /// All capture time before this is analysed and committed.
    pub position: CaptureTime,
    /// The deltas that make up the shard's state, oldest first. Empty at a position above zero if an
    /// operator has given the state up.
    pub chain: Vec<Delta>,
}

impl ClusterState {
    /// The state of a new cluster.
    pub fn genesis(
        layout: Layout,
        schedule: Schedule,
        nodes: Vec<NodeSpec>,
        taps: Vec<TapSpec>,
    ) -> ClusterState {
        let mut cluster = ClusterState {
            layout,
            settings: Settings::new(schedule),
            version: 0,
            placed_version: 0,
            members: Vec::new(),
            taps: Arc::default(),
            shards: (0..layout.shards).map(|_| Arc::default()).collect(),
            totals: Totals::default(),
            gaps: BTreeMap::new(),
            missed: BTreeMap::new(),
            admin_log: Arc::default(),
            stopped: BTreeMap::new(),
            abandoned_minutes: BTreeSet::new(),
            sink: Arc::default(),
            pause: Pause::default(),
            last_files: LastFiles::default(),
            clock_orders: Arc::default(),
            owed: BTreeMap::new(),
            directions: Arc::default(),
            published: Arc::default(),
            copies: WantedCopies::default(),
            abandoned: Abandoned::default(),
        };
        nodes.into_iter().for_each(|spec| cluster.add_node(spec));
        cluster.add_taps(taps);
        cluster
    }

    pub fn member(&self, node: NodeId) -> &Member {
        &self.members[node.index()]
    }

    pub fn shard(&self, shard: ShardId) -> &Shard {
        &self.shards[shard.index()]
    }

    pub fn node_named(&self, name: &str) -> Option<NodeId> {
        self.nodes().find(|(_, member)| member.spec.name == name).map(|(node, _)| node)
    }

    /// Whether no other node has a part in the cluster.
    pub fn is_alone(&self, me: NodeId) -> bool {
        !self.nodes().any(|(node, member)| node != me && self.counts_on(member))
    }

    pub fn has_retired(&self, name: &str) -> bool {
        self.retired_names().any(|retired| retired == name)
    }

    /// Those that no node has taken again.
    pub fn retired_names(&self) -> impl Iterator<Item = &str> {
        let retired = self.members.iter().filter(|member| member.membership == Membership::Retired);
        retired.map(|member| &*member.spec.name).filter(|name| self.node_named(name).is_none())
    }

    /// Who should be in the Raft group.
    pub fn peers(&self) -> Vec<Peer> {
        let peer = |NodeSpec { name, address, voter, .. }| Peer { name, address, voter };
        self.nodes().map(|(_, member)| peer(member.spec.clone())).collect()
    }

    pub fn tap_named(&self, name: &str) -> Option<TapId> {
        self.taps.iter().position(|tap| tap.spec.name == name).map(|index| index as TapId)
    }

    /// The members that are not retired.
    pub fn nodes(&self) -> impl Iterator<Item = (NodeId, &Member)> {
        NodeId::all()
            .zip(self.members.iter().map(|m| &**m))
            .filter(|(_, m)| m.membership != Membership::Retired)
    }

    pub fn shards(&self) -> impl Iterator<Item = (ShardId, &Shard)> + Clone {
        ShardId::all().zip(self.shards.iter().map(|shard| &**shard))
    }

    /// How many shards each member owns.
    pub fn shard_counts(&self) -> Vec<usize> {
        let mut counts = vec![0; self.members.len()];
        self.shards.iter().filter_map(|shard| shard.owner).for_each(|owner| counts[owner.index()] += 1);
        counts
    }

    /// The committed position of the shard that is furthest behind.
    pub fn lowest_position(&self) -> CaptureTime {
        self.shards.iter().map(|shard| shard.position).min().unwrap_or(CaptureTime::ZERO)
    }

    pub fn highest_position(&self) -> CaptureTime {
        self.shards.iter().map(|shard| shard.position).max().unwrap_or(CaptureTime::ZERO)
    }

    /// Before this time, every shard has counted or refused all packets of all taps.
    pub fn lowest_settled(&self) -> CaptureTime {
        self.owed.values().map(|debts| debts.from).fold(self.lowest_position(), Ord::min)
    }

    /// Before this time, some shard has.
    pub fn highest_settled(&self) -> CaptureTime {
        let settled =
            self.shards().map(|(id, shard)| self.owed.get(&id).map_or(shard.position, |debts| debts.from));
        settled.max().unwrap_or(CaptureTime::ZERO)
    }

    /// The taps that some shard still takes packets from.
    pub fn open_taps(&self) -> impl Iterator<Item = (TapId, &Tap)> {
        let lowest = self.lowest_position();
        let owes = |id| self.owed.values().any(|debts| debts.taps.contains(&id));
        (0..).zip(self.taps.iter()).filter(move |&(id, tap)| !tap.is_over(lowest) || owes(id))
    }

    /// Whether every tap has ended, so that no delta will be replaced.
    pub fn is_idle(&self) -> bool {
        let lowest = self.lowest_settled();
        !self.taps.is_empty() && self.taps.iter().all(|tap| tap.is_over(lowest))
    }

    /// Whether every tap has ended, and every connection's record has reached the sink.
    pub fn is_finished(&self) -> bool {
        self.is_idle()
            && self
                .shards
                .iter()
                .all(|shard| shard.chain.last().is_none_or(|delta| delta.open_connections == 0))
            && self.outbox().next().is_none()
    }

    pub fn outbox(&self) -> impl Iterator<Item = &OutboxFile> {
        self.members.iter().flat_map(|member| member.outbox.values().map(|file| &**file))
    }

    /// Every object that is still needed.
    pub fn objects(&self) -> impl Iterator<Item = &ObjectRef> {
        let deltas = self.shards.iter().flat_map(|shard| &shard.chain).map(|delta| &delta.object);
        deltas.chain(self.outbox().map(|file| &file.object))
    }

    pub fn object(&self, id: ObjectId) -> Option<&ObjectRef> {
        match id.content {
            Content::Delta(shard) => {
                self.shards.get(shard.index())?.chain.iter().map(|d| &d.object).find(|object| object.id == id)
            }
            Content::File(_) => Some(&self.members.get(id.commit.node.index())?.outbox.get(&id)?.object),
        }
    }

    /// Whether an object is not needed and never will be. An outdated state can only keep an object for too
    /// long.
    pub fn is_garbage(&self, key: ObjectKey) -> bool {
        self.is_decided(key.id.commit) && self.object(key.id).is_none_or(|object| object.key() != key)
    }

    /// Whether a commit has been accepted, or never will be.
    pub fn is_decided(&self, commit: CommitId) -> bool {
        let member = self.members.get(commit.node.index());
        member.is_some_and(|member| (member.epoch, member.last_commit) >= (commit.epoch, commit.sequence))
    }
}

impl Shard {
    pub fn state_bytes(&self) -> u64 {
        self.chain.iter().map(|delta| delta.object.len).sum()
    }

    /// How much of the state `node` would have to fetch from others.
    pub fn lacking_bytes(&self, node: NodeId) -> u64 {
        let objects = self.chain.iter().map(|delta| &delta.object);
        objects.filter(|object| !object.holders.contains(&node)).map(|object| object.len).sum()
    }
}
