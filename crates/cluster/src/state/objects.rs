//! The stored objects that the cluster state refers to: the deltas of shards, and the files in the outbox.

use crosstap_conntrack::Schedule;
use crosstap_protocol::ids::{CommitId, Content, NodeId, ObjectId, ObjectKey};
use crosstap_timing::{CaptureTime, Micros, WallTime};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::ClusterState;

/// A reference to an [`Object`](crate::object::Object) that is synced to the disks of `holders`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ObjectRef {
    pub id: ObjectId,
    pub len: u64,
    pub checksum: u32,
    pub holders: SmallVec<[NodeId; 2]>,
}

impl ObjectRef {
    pub fn key(&self) -> ObjectKey {
        ObjectKey { id: self.id, checksum: self.checksum }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Delta {
    pub object: ObjectRef,
    pub position: CaptureTime,
    pub open_connections: u64,
}

/// A file on its way to the sink.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OutboxFile {
    pub object: ObjectRef,
    pub path: String,
    /// Those of its records that are from live taps.
    pub deadlines: Vec<Deadline>,
}

/// Records whose deadlines began together.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Deadline {
    /// On the wall clock.
    pub start: WallTime,
    pub silence: Silence,
    pub records: u64,
}

/// The silence that closes some records, or would have if they had not been evicted.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Silence {
    /// It began at this capture time. An evicted record is committed before it ends, so a new timeout can still change
    /// its length.
    SinceUs(CaptureTime),
    /// Releases up to 0.6.0 stored only its length.
    LengthUs(Micros),
}

impl Silence {
    pub fn length(self, schedule: &Schedule) -> Micros {
        match self {
            Silence::SinceUs(since) => schedule.deadline(since) - since,
            Silence::LengthUs(length) => length,
        }
    }
}

impl ClusterState {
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
