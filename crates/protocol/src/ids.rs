//! The names by which nodes refer to each other, to shards, to feeds and to what they store.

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

/// Consecutive commits of one node in one epoch. There is at least one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitRange {
    pub first: CommitId,
    pub count: u64,
}

impl CommitRange {
    pub fn contains(&self, commit: CommitId) -> bool {
        let end = CommitId { sequence: self.first.sequence.saturating_add(self.count), ..self.first };
        (self.first..end).contains(&commit)
    }

    pub fn overlaps(&self, other: CommitRange) -> bool {
        self.contains(other.first) || other.contains(self.first)
    }

    /// All but the first, if there are more.
    pub fn rest(&self) -> Option<CommitRange> {
        let first = CommitId { sequence: self.first.sequence + 1, ..self.first };
        (self.count > 1).then(|| CommitRange { first, count: self.count - 1 })
    }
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

/// The id of a live feed has these first 24 bits if it is a replay. So the cluster state knows a replay by its id.
const REPLAY_MARK: u64 = 0x7e_91a7;
const REPLAY_MARK_SHIFT: u32 = 40;

/// The id of a feed that no other agent can resume.
pub fn new_feed(random: u64, is_replay: bool) -> u64 {
    if is_replay {
        REPLAY_MARK << REPLAY_MARK_SHIFT | random >> (u64::BITS - REPLAY_MARK_SHIFT)
    } else {
        random ^ u64::from(self::is_replay(random)) << REPLAY_MARK_SHIFT
    }
}

/// Feeds of one input whose clock is corrected in different steps differ only from this bit on.
const STEPS_SHIFT: u32 = 48;

/// The id of a recording's feed, given a hash of its clock's steps if it has any.
pub fn with_steps(feed: u64, steps: Option<u64>) -> u64 {
    feed ^ steps.map_or(0, |steps| (steps | 1) << STEPS_SHIFT)
}

/// Whether two recorded feeds have the same packets at different times.
pub fn differ_in_steps(feed: u64, other: u64) -> bool {
    feed != other && (feed ^ other).trailing_zeros() >= STEPS_SHIFT
}

/// Whether a live feed plays traffic that has an end, and does not watch a link.
pub fn is_replay(feed: u64) -> bool {
    feed >> REPLAY_MARK_SHIFT == REPLAY_MARK
}
