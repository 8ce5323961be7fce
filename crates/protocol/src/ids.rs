//! The names by which nodes refer to each other, to shards and to what they store.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Defines a 16-bit index that is stored, sent and printed as the bare number.
macro_rules! index_type {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub u16);

        impl $name {
            /// Every id in ascending order, to zip with the list that they index.
            pub fn all() -> impl Iterator<Item = $name> + Clone {
                (0..=u16::MAX).map($name)
            }

            #[inline]
            pub fn index(self) -> usize {
                usize::from(self.0)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                fmt::Display::fmt(&self.0, f)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }
    };
}

index_type! {
    /// An index into the cluster's list of members.
    NodeId
}

index_type! {
    /// An index into the cluster's list of shards.
    ShardId
}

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

/// What a disk knows an object by. An id alone can come twice, if the cluster has lost part of its history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ObjectKey {
    pub id: ObjectId,
    pub checksum: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Content {
    Delta(ShardId),
    /// Earlier releases had 16 bits here. Postcard stores both alike.
    File(u32),
}
