//! The bytes of an object, on their way to or from a disk.

use bytes::Bytes;
use smallvec::SmallVec;

use crate::state::ObjectRef;
use crosstap_protocol::ids::{NodeId, ObjectId, ObjectKey};

#[derive(Clone, Debug)]
pub struct Object {
    pub id: ObjectId,
    pub checksum: u32,
    pub bytes: Bytes,
}

impl Object {
    pub fn new(id: ObjectId, bytes: Bytes) -> Object {
        Object { id, checksum: crc32fast::hash(&bytes), bytes }
    }

    /// The reference that the cluster state keeps once `holders` have these bytes.
    pub fn to_ref(&self, holders: SmallVec<[NodeId; 2]>) -> ObjectRef {
        ObjectRef { id: self.id, len: self.bytes.len() as u64, checksum: self.checksum, holders }
    }

    pub fn key(&self) -> ObjectKey {
        ObjectKey { id: self.id, checksum: self.checksum }
    }

    pub fn matches(&self, expected: &ObjectRef) -> bool {
        (self.id, self.bytes.len() as u64, self.checksum) == (expected.id, expected.len, expected.checksum)
    }
}
