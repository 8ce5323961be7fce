//! The cluster state as Raft's state machine.

use crosstap_cluster::state::{StoredCommand, StoredState};
use crosstap_consensus::{Machine, Peer};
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

    fn has_retired(&self, name: &str) -> bool {
        let cluster = self.0.current();
        cluster.node_named(name).is_none() && cluster.members.iter().any(|member| member.spec.name == name)
    }
}
