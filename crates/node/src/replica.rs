//! The ledger as Raft's state machine.

use std::sync::Arc;

use crosstap_cluster::ledger::{Command, Ledger, NodeSpec};
use crosstap_consensus::{Machine, Peer};
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub struct Replica(pub Arc<Ledger>);

impl Machine for Replica {
    type Command = Command;

    fn apply(&mut self, command: &Command) {
        Arc::make_mut(&mut self.0).apply(command);
    }

    fn peers(&self) -> Vec<Peer> {
        let peer = |NodeSpec { name, address, voter, .. }| Peer { name, address, voter };
        self.0.nodes().map(|(_, member)| peer(member.spec.clone())).collect()
    }
}
