//! openraft's type parameters. Commands and snapshots pass through Raft already encoded, so that sending
//! them to many peers costs no more than a copy.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use openraft::type_config::alias;
use serde::{Deserialize, Serialize};

openraft::declare_raft_types!(pub Types: D = EncodedCommand, R = (), NodeId = Name, Node = Address);

pub type LogEntry = alias::EntryOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;
pub type RaftMembership = openraft::Membership<Name, Address>;
pub type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub type Snapshot = alias::SnapshotOf<Types, SnapshotData>;

/// `host:port`.
pub type Address = String;

/// Drawn at random when a cluster is founded. Nodes of two clusters never exchange entries or votes.
pub type ClusterId = u64;

/// A node's name, which is also its Raft id, whatever becomes of its disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Name(Arc<str>);

impl Name {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl From<&str> for Name {
    fn from(name: &str) -> Self {
        Self(name.into())
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EncodedCommand(pub Bytes);

impl fmt::Display for EncodedCommand {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes", self.0.len())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SnapshotData {
    pub cluster: ClusterId,
    pub state: Bytes,
}

pub fn encode(value: &impl Serialize) -> std::io::Result<Bytes> {
    postcard::to_stdvec(value).map(Bytes::from).map_err(std::io::Error::other)
}

pub fn decode<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> std::io::Result<T> {
    postcard::from_bytes(bytes).map_err(|error| std::io::Error::new(std::io::ErrorKind::InvalidData, error))
}

pub fn list(names: &[Name]) -> String {
    names.iter().map(Name::as_str).collect::<Vec<_>>().join(", ")
}
