//! The names by which nodes refer to each other, to shards and to what they store.

use serde::{Deserialize, Serialize};

/// An index into the cluster's list of members.
pub type NodeId = u16;
pub type ShardId = u16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CommitId {
    pub node: NodeId,
    pub epoch: u64,
    pub sequence: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ObjectId {
    pub commit: CommitId,
    pub content: Content,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Content {
    Delta(ShardId),
    File(u16),
}
