//! The commands of versions 2 and 3 of the Raft log, and which of today's each stands for.

use std::collections::{BTreeMap, BTreeSet};

use crosstap_packet::TapId;
use crosstap_protocol::admin::AdminCommand;
use crosstap_protocol::ids::{CommitId, NodeId, ObjectId, ShardId};
use crosstap_protocol::status::Totals;
use crosstap_timing::Micros;
use serde::{Deserialize, Serialize};

use super::OutboxFile;
use crate::state::{self, Delta, Placement, Publication, ShardFailure, SinkId, TapChange};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    Boot { node: NodeId, epoch: u64, nonce: u64 },
    Commit(Commit),
    Published { file: ObjectId, delay_us: u64, late_records: u64 },
    Copied { holder: NodeId, object_ids: Vec<ObjectId> },
    Place { placed_version: u64, fence: Vec<NodeId>, shards: Vec<Placement> },
    Taps { seen_version: u64, changes: Vec<(TapId, TapChange)> },
    Admin(AdminCommand),
    Stop(Vec<ShardFailure>),
    CommitWhole { commit: Commit, whole: BTreeSet<ShardId> },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Commit {
    pub(super) id: CommitId,
    state_version: u64,
    shards: Vec<ShardCommit>,
    released: Vec<ShardId>,
    files: Vec<OutboxFile>,
    totals: Totals,
    /// For each tap, the length of its gaps, summed over the shards.
    pub(super) gaps_us: BTreeMap<TapId, u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct ShardCommit {
    shard: ShardId,
    assigned_version: u64,
    delta: Delta,
}

impl Command {
    pub(super) fn upgrade(self) -> state::Command {
        match self {
            Command::Boot { node, epoch, nonce } => state::Command::Boot { node, epoch, nonce },
            Command::Commit(commit) => commit.upgrade(&BTreeSet::new()),
            Command::CommitWhole { commit, whole } => commit.upgrade(&whole),
            Command::Published { file, delay_us, late_records } => state::Command::Advance {
                commits: Vec::new(),
                published: vec![Publication {
                    sink: SinkId::FIRST,
                    file,
                    delay: Micros::from_micros(delay_us),
                    late_records,
                }],
            },
            Command::Copied { holder, object_ids } => state::Command::Copied { holder, object_ids },
            Command::Place { placed_version, fence, shards } => {
                state::Command::Place { placed_version, fence, shards }
            }
            Command::Taps { seen_version, changes } => state::Command::Taps { seen_version, changes },
            Command::Admin(command) => state::Command::Admin(command),
            Command::Stop(failures) => state::Command::Stop(failures),
        }
    }
}

impl Commit {
    fn upgrade(self, whole: &BTreeSet<ShardId>) -> state::Command {
        let Commit { id, state_version, shards, released, files, totals, gaps_us: _ } = self;
        let shards =
            shards.into_iter().map(|ShardCommit { shard, assigned_version, delta }| state::ShardCommit {
                shard,
                assigned_version,
                delta,
                is_whole: whole.contains(&shard),
                owed: None,
            });
        let (shards, gaps) = (shards.collect(), BTreeMap::new());
        let files = files.iter().map(OutboxFile::upgrade).collect();
        let commit = state::Commit { id, state_version, shards, released, files, totals, gaps };
        state::Command::Advance { commits: vec![commit], published: Vec::new() }
    }
}
