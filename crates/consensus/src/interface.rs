//! What the user of this crate provides, and what it is told about its replica.

use std::fmt::Debug;

use crosstap_protocol::boot::LoggedSink;
pub use crosstap_protocol::boot::Peer;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The replicated state. It and its commands are stored and sent in the postcard format.
///
/// So that they can change, both should be enums with a variant for each version. What a version 1 log holds is
/// read as the first variant.
pub trait Machine: Clone + Serialize + DeserializeOwned + Send + Sync + 'static {
    type Command: Clone + Debug + Serialize + DeserializeOwned + Send + Sync + 'static;

    /// Must be deterministic. A proposal that was retried is applied more than once, and a repeat may come
    /// after later commands.
    fn apply(&mut self, command: &Self::Command);

    /// Who should be in the group. Every peer replicates the state, and non-voters do so as learners.
    fn peers(&self) -> Vec<Peer>;

    /// Whether this peer can be given a vote that it does not have yet. One that exits then would count against the quorum.
    fn is_fit_to_vote(&self, _name: &str) -> bool {
        true
    }

    /// Whether this peer has left for good, so that it means nothing if a node's seeds still name it.
    fn has_retired(&self, _name: &str) -> bool {
        false
    }

    /// What the state says of the sink that has the [`SinkMarks`], for this peer.
    fn sink(&self, _name: &str) -> LoggedSink {
        LoggedSink::default()
    }
}

/// How far a node has come since it started.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Readiness {
    /// It takes no part yet, for the reason given in words for the operator.
    Waiting(String),
    /// It leaves its name to another process, and does not even answer for it.
    Aside(String),
    CatchingUp,
    /// It may vote, and its state holds every command that was committed before it started.
    Ready,
}

impl Readiness {
    /// Why the node takes no part yet.
    pub fn obstacle(&self) -> Option<&str> {
        match self {
            Self::Waiting(reason) | Self::Aside(reason) => Some(reason),
            Self::CatchingUp | Self::Ready => None,
        }
    }
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The proposal's fate is unknown: it may still be committed.
    #[error("the cluster did not confirm the command: {0}")]
    Unconfirmed(String),
    #[error("the command was not sent: {0}")]
    BadCommand(String),
    #[error("consensus has stopped")]
    Stopped,
    /// This node cannot go on.
    #[error("{0}")]
    Failed(String),
}

impl Error {
    pub(crate) fn failed(cause: impl ToString) -> Self {
        Self::Failed(cause.to_string())
    }
}
