//! The cluster state as Raft's state machine.

use crosstap_cluster::state::{StoredCommand, StoredState};
use crosstap_consensus::{LoggedSink, Machine, Peer};
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub struct Replica(pub StoredState);

impl Machine for Replica {
    type Command = StoredCommand;

    fn apply(&mut self, command: &StoredCommand) {
        self.0.apply(command);
    }

    fn peers(&self) -> Vec<Peer> {
        self.0.current().peers()
    }

    /// A node boots only once it has checked its file and its sink against the cluster's.
    fn is_fit_to_vote(&self, name: &str) -> bool {
        let cluster = self.0.current();
        cluster.node_named(name).is_some_and(|node| cluster.member(node).up)
    }

    fn has_retired(&self, name: &str) -> bool {
        self.0.current().has_retired(name)
    }

    fn sink(&self, name: &str) -> LoggedSink {
        self.0.current().sink.as_logged_by(name)
    }
}
