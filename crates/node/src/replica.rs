//! The cluster state as Raft's state machine.

use crosstap_cluster::state::{StoredCommand, StoredState};
use crosstap_consensus::{LoggedSink, Machine, Peer};
use crosstap_protocol::admin::NodeSpec;
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub struct Replica(pub StoredState);

impl Machine for Replica {
    type Command = StoredCommand;

    fn apply(&mut self, command: &StoredCommand) {
        self.0.apply(command);
    }

    fn peers(&self) -> Vec<Peer> {
        let peer = |NodeSpec { name, address, voter, .. }| Peer { name, address, voter };
        self.0.current().nodes().map(|(_, member)| peer(member.spec.clone())).collect()
    }

    /// A node boots only once it has checked its file and its sink against the cluster's.
    fn is_fit_to_vote(&self, name: &str) -> bool {
        let cluster = self.0.current();
        cluster.node_named(name).is_some_and(|node| cluster.member(node).up)
    }

    fn has_retired(&self, name: &str) -> bool {
        let cluster = self.0.current();
        cluster.node_named(name).is_none() && cluster.members.iter().any(|member| member.spec.name == name)
    }

    fn sink(&self, name: &str) -> LoggedSink {
        let sink = &self.0.current().sink;
        LoggedSink { address: sink.address(name).map(String::from), moves: sink.moves() }
    }
}
