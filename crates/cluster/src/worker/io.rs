//! What passes between a [`Node`](crate::node::Node) and its [`Workers`](super::Workers).

use std::sync::Arc;

use bytes::Bytes;
use crosstap_conntrack::{Count, Schedule, Verdicts};
use crosstap_export::{ExportChunk, Labels};
use crosstap_packet::TapId;
use crosstap_protocol::ids::{CommitId, ShardId};
use crosstap_protocol::messages::{Data, Load};
use crosstap_protocol::tier::Tiers;
use crosstap_slice::Slice;
use crosstap_timing::{CaptureTime, Micros};

use super::{AckState, Awaited, Dates, Leave, WorkCounters};
use crate::object::Object;
use crate::state::{ShardMode, Tap};

pub enum Job {
    /// Forget every shard and every record that is not committed. Later results carry `boot_nonce`.
    Reset {
        boot_nonce: u64,
    },
    Taps {
        taps: Arc<Vec<Tap>>,
        labels: Arc<Labels>,
    },
    Schedule(Schedule),
    Tiers(Tiers),
    Directions(Arc<Verdicts>),
    Budget {
        shard_bytes: usize,
    },
    /// By tap. Those beyond its end have none.
    Leaves(Arc<[Leave]>),
    LoadShard(ShardState),
    Data {
        tap: TapId,
        incarnation: u32,
        data: Data,
    },
    /// Return all changes and records since the last cut, for a commit, and then drop the shards in
    /// `release`. The last cut must be over.
    Cut {
        commit: CommitId,
        release: Vec<ShardId>,
        /// The first few of these that have changed are stored whole.
        long_chains: Vec<ShardId>,
        /// Goes into each delta, for the next owner to date the deadlines of the open records by.
        dates: Dates,
    },
    /// Join a cut's records into the commit's files.
    Seal {
        commit: CommitId,
        name: String,
        chunks: Vec<ExportChunk>,
    },
}

/// A shard's committed state, from which a worker loads it.
pub struct ShardState {
    pub shard: ShardId,
    pub position: CaptureTime,
    /// Oldest first.
    pub deltas: Vec<Bytes>,
    pub mode: ShardMode,
}

pub struct Done {
    pub boot_nonce: u64,
    pub event: WorkerEvent,
}

pub enum WorkerEvent {
    Loaded {
        shard: ShardId,
        ack_states: Result<Vec<AckState>, String>,
        dates: Dates,
    },
    Progress(WorkerProgress),
    /// Where the shards' connections have the directions that taps have lost.
    Counted(Vec<Count>),
    /// A new tap or timeout starts in time that a shard has passed, so what is not committed must be done again.
    Overtaken,
    /// The workers make no further cut until they are reset.
    Failed(ShardPanic),
    Cut(Box<Cut>),
    /// Each file with its path in the sink. The record file comes first.
    Sealed(Vec<(String, Object)>),
}

/// One batch of one shard.
#[derive(Clone)]
pub struct StepOutline {
    pub shard: ShardId,
    pub start: CaptureTime,
    /// Both with the late ones.
    pub packets: u64,
    pub slices: Vec<Bytes>,
}

/// A panic in one shard's work.
pub struct ShardPanic {
    pub shard: ShardId,
    pub reason: String,
    pub step_start: CaptureTime,
    /// The slices of the step that was being analysed, if any.
    pub slices: Vec<(TapId, Slice)>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct WorkerProgress {
    pub awaited: Awaited,
    pub changed: bool,
    /// Whether to commit at once: the output budget is used up, records are very many, or all feeds have ended.
    pub urgent: bool,
    /// Whether a tap owes time to any shard.
    pub is_owed: bool,
    pub load: Load,
    pub effort: Effort,
}

/// What analysing steps and making their commits has cost since the process started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Effort {
    /// How many steps have been analysed, summed over the shards. Those of paused shards are left out, since one of them can pass many batches at once.
    pub steps: u64,
    /// Summed over the threads.
    pub busy: Micros,
}

pub struct Cut {
    pub shards: Vec<ShardCut>,
    pub chunks: Vec<ExportChunk>,
    pub counters: WorkCounters,
}

pub struct ShardCut {
    pub shard: ShardId,
    pub position: CaptureTime,
    pub open_connections: u64,
    pub delta: Object,
    /// Whether that needs no earlier delta.
    pub is_whole: bool,
    pub ack_states: Vec<AckState>,
}
