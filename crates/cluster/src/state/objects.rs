//! The stored objects that the cluster state refers to: the deltas of shards, and the files in the outbox.

use crosstap_conntrack::Schedule;
use crosstap_packet::TapId;
use crosstap_protocol::ids::{NodeId, ObjectId, ObjectKey};
use crosstap_timing::{CaptureTime, Micros, WallTime};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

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
    Since(CaptureTime),
    /// Releases up to 0.6.0 stored only its length.
    Length(Micros),
}

impl Silence {
    pub fn length(self, schedule: &Schedule) -> Micros {
        match self {
            Silence::Since(since) => schedule.deadline(since) - since,
            Silence::Length(length) => length,
        }
    }
}

/// The taps that owe time to a shard.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Debts {
    pub taps: Vec<TapId>,
    /// Where the earliest of that time begins.
    pub from: CaptureTime,
}
