//! The entries of the Raft log. They are stored, so variants are only ever appended.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crosstap_conntrack::Count;
use crosstap_packet::TapId;
use crosstap_protocol::messages::FeedEnd;
use crosstap_slice::CaptureSpan;
use serde::{Deserialize, Serialize};

use super::objects::Debts;
use super::tap::BusyNote;
use super::{ClockChange, Delta, OutboxFile, ShardFailure, SinkId};
use crosstap_protocol::admin::AdminCommand;
use crosstap_protocol::ids::{CommitId, NodeId, ObjectId, ShardId};
use crosstap_protocol::spans::Spans;
use crosstap_protocol::status::Totals;
use crosstap_timing::{CaptureTime, Micros};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    /// Starts a new epoch for a node, which voids its commits in flight, unless `epoch` is out of date.
    Boot {
        node: NodeId,
        epoch: u64,
        nonce: u64,
    },
    /// A node's next commits, in order, and the files that it has published. Either list may be empty.
    Advance {
        commits: Vec<Commit>,
        published: Vec<Publication>,
    },
    /// A node has synced further copies of these objects.
    Copied {
        holder: NodeId,
        object_ids: Vec<ObjectId>,
    },
    /// The leader fences nodes and moves shards, unless `placed_version` is out of date.
    Place {
        placed_version: u64,
        fence: Vec<NodeId>,
        shards: Vec<Placement>,
    },
    /// Each change is void if its tap has changed since `seen_version`.
    Taps {
        seen_version: u64,
        changes: Vec<(TapId, TapChange)>,
    },
    Admin(AdminCommand),
    /// Stops shards whose analysis has panicked, and has their owner load them again.
    Stop(Vec<ShardFailure>),
    /// The sink has the marks of these abandoned minutes. A minute has one mark however often it is abandoned, so a late
    /// copy of this does no harm.
    Marked {
        minutes: BTreeSet<u64>,
    },
    /// Every live tap has reached a node, unless `address` is no longer its own.
    Admit {
        node: NodeId,
        address: String,
    },
    /// A node that had no address for the sink has found the others' at this one.
    SinkAddress {
        sink: SinkId,
        node: NodeId,
        address: String,
    },
    /// The leader changes nodes' [capacities](super::Member::capacity), unless `placed_version` is out of date.
    Rate {
        placed_version: u64,
        capacities: Vec<(NodeId, u8)>,
    },
    /// The leader sets how many shards are [paused](super::Pause) and whether any are deferred, unless `changed_version` is out of date.
    Pause {
        changed_version: u64,
        shards: u16,
        defers: bool,
    },
    /// Live feeds say which of their sources are busy.
    Busy(Vec<BusyNote>),
    /// The leader corrects taps' clocks, or says when they moved.
    Clocks(Vec<ClockChange>),
    /// A node says where its shards' connections have the directions that taps have lost. It is not repeated, since the
    /// next count will do.
    Counted {
        node: NodeId,
        counts: Vec<Count>,
    },
}

impl Command {
    pub fn commits(&self) -> &[Commit] {
        if let Command::Advance { commits, .. } = self { commits } else { &[] }
    }
}

/// A node's report that `sink` has stored a file durably. It is void if the sink has been moved since.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Publication {
    pub sink: SinkId,
    pub file: ObjectId,
    /// These two are as in [`Totals`].
    pub delay: Micros,
    pub late_records: u64,
}

/// One node's work since its last commit. It is accepted whole or not at all, because its record file
/// mixes the records of all its shards.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Commit {
    pub id: CommitId,
    /// The state version whose list of taps and timeouts the analysis used.
    pub state_version: u64,
    pub shards: Vec<ShardCommit>,
    /// Shards that the node has stopped analysing, as `moving_to` asked.
    pub released: Vec<ShardId>,
    pub files: Vec<OutboxFile>,
    pub totals: Totals,
    /// The time that its shards lack of each tap.
    pub gaps: BTreeMap<TapId, Spans>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "StoredShardCommit", into = "StoredShardCommit")]
pub struct ShardCommit {
    pub shard: ShardId,
    /// The shard's `assigned_version` when the node loaded it.
    pub assigned_version: u64,
    pub delta: Delta,
    /// Whether that needs no earlier delta.
    pub is_whole: bool,
    pub owed: Option<Arc<Debts>>,
}

#[derive(Serialize, Deserialize)]
struct StoredShardCommit(ShardId, u64, Delta, StoredKind);

/// The first two are encoded like the `is_whole` that earlier releases stored in its place.
#[derive(Serialize, Deserialize)]
enum StoredKind {
    Changes,
    Whole,
    Owed { is_whole: bool, debts: Arc<Debts> },
}

impl From<StoredShardCommit> for ShardCommit {
    fn from(StoredShardCommit(shard, assigned_version, delta, kind): StoredShardCommit) -> ShardCommit {
        let (is_whole, owed) = match kind {
            StoredKind::Changes => (false, None),
            StoredKind::Whole => (true, None),
            StoredKind::Owed { is_whole, debts } => (is_whole, Some(debts)),
        };
        ShardCommit { shard, assigned_version, delta, is_whole, owed }
    }
}

impl From<ShardCommit> for StoredShardCommit {
    fn from(ShardCommit { shard, assigned_version, delta, is_whole, owed }: ShardCommit) -> Self {
        let kind = match owed {
            Some(debts) => StoredKind::Owed { is_whole, debts },
            None if is_whole => StoredKind::Whole,
            None => StoredKind::Changes,
        };
        StoredShardCommit(shard, assigned_version, delta, kind)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Placement {
    pub shard: ShardId,
    pub owner: Option<NodeId>,
    pub standby: Option<NodeId>,
    pub moving_to: Option<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum TapChange {
    /// A new feed takes the tap over. Only logs of version 2 hold it: see `Admit`.
    Register { feed: u64, live: bool },
    /// A feed has reached the end of its input.
    Finish { feed: u64, end: FeedEnd },
    /// The leader gives up waiting for a tap's slices before this time.
    GiveUp { before: CaptureTime },
    /// A new feed takes the tap over, and recordings stay apart from live taps: a recorded feed is void while any
    /// live one is unfinished, and a live feed turns away every recording that the shards still wait for.
    Admit { feed: u64, live: bool },
    /// A recording that broke off is fed again, and now goes further.
    Resume { feed: u64 },
    /// As `Join`, but a run begins only once every tap is over or expected. Only logs up to version 4 hold it.
    JoinV4 { feed: u64, live: bool, is_vacant: bool },
    /// A run goes on without a tap that it [expects](super::Tap::is_expected), which is missing until it is fed.
    Skip,
    /// A feed that has not ended is a capture of this span. It goes in one command with the feed's `Join`, after it, and
    /// with its `Finish`, before it. So no shard has a capture's packets without its start, or passes its end unawares.
    Cover { feed: u64, span: CaptureSpan },
    /// As `Admit`, which only logs of 0.4.0 and before hold. The taps of earlier [runs](super::runs) are waited for
    /// again too. `is_vacant` says that the tap's present feed has no agent any more, so that the rest of a recording
    /// that has announced its end will not come.
    Join { feed: u64, live: bool, is_vacant: bool },
    /// As `GiveUp`, but no node knows that the agent has stalled or ended, so it may still seal its batches on time. That tells
    /// a node which has started since its last heartbeat that the give-up moves no deadline.
    GiveUpCutOff { before: CaptureTime },
}
