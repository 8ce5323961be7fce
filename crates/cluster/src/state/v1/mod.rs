//! The cluster state and its commands as version 1 of the Raft log stores them.
//!
//! Replicas take snapshots at different entries, so each replays a different part of an old log. They agree
//! only if every entry is applied by the rules under which it was written. So these types and `apply` never
//! change. Before one of the imported types changes, its old definition is copied here.

mod apply;
mod upgrade;

use std::collections::BTreeMap;

use crosstap_packet::TapId;
use serde::{Deserialize, Serialize};

use super::{Feed, ObjectRef, Placement};
use crosstap_protocol::admin::{NodeSpec, TapSpec};
use crosstap_protocol::ids::{CommitId, Content, NodeId, ObjectId, ShardId};
use crosstap_protocol::status::Membership;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterState {
    layout: Layout,
    version: u64,
    placed_version: u64,
    members: Vec<Member>,
    taps: Vec<Tap>,
    shards: Vec<Shard>,
    totals: Totals,
    gaps_us: BTreeMap<TapId, u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Layout {
    shards: u16,
    step_us: u64,
    idle_timeout_us: u64,
    max_skew_us: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Member {
    spec: NodeSpec,
    membership: Membership,
    up: bool,
    epoch: u64,
    boot_nonce: u64,
    last_commit: u64,
    outbox: BTreeMap<ObjectId, OutboxFile>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Tap {
    spec: TapSpec,
    from_us: u64,
    until_us: Option<u64>,
    declared_version: u64,
    given_up_us: u64,
    broken: bool,
    retired: bool,
    feed: Option<Feed>,
    incarnation: u32,
    fenced: Vec<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Shard {
    owner: Option<NodeId>,
    epoch: u64,
    standby: Option<NodeId>,
    moving_to: Option<NodeId>,
    position_us: u64,
    chain: Vec<Delta>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Delta {
    object: ObjectRef,
    position_us: u64,
    open_connections: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct OutboxFile {
    object: ObjectRef,
    path: String,
    last_seen: Vec<(u64, u64)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Totals {
    packets: u64,
    records: u64,
    partial_records: u64,
    evicted_records: u64,
    late_records: u64,
    worst_delay_us: u64,
    committed_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Command(CommandKind);

#[derive(Clone, Debug, Serialize, Deserialize)]
enum CommandKind {
    Boot { node: NodeId, nonce: u64 },
    Commit(Commit),
    Published { file: ObjectId, delay_us: u64, late_records: u64 },
    Copied { holder: NodeId, object_ids: Vec<ObjectId> },
    Place { placed_version: u64, fence: Vec<NodeId>, shards: Vec<Placement> },
    Taps(Vec<(TapId, TapChange)>),
    Admin(Admin),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Commit {
    id: CommitId,
    state_version: u64,
    shards: Vec<ShardCommit>,
    released: Vec<ShardId>,
    files: Vec<OutboxFile>,
    totals: Totals,
    gaps_us: BTreeMap<TapId, u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct ShardCommit {
    shard: ShardId,
    epoch: u64,
    delta: Delta,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum TapChange {
    Register { feed: u64, live: bool },
    Finish { feed: u64, end: FeedEnd },
    GiveUp { before_us: u64 },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct FeedEnd {
    until_us: u64,
    broken: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Admin {
    AddNode(NodeSpec),
    DrainNode(String),
    RetireNode(String),
    AddTaps(Vec<TapSpec>),
    RetireTap(String),
    Abandon { shards: Vec<(ShardId, u64)>, files: Vec<ObjectId> },
}
