//! Which sink is the cluster's, and where each node reaches it.

use std::collections::{BTreeMap, BTreeSet};

use crosstap_protocol::boot::LoggedSink;
use serde::{Deserialize, Serialize};

/// How often the operator has moved the sink. A move to the same address counts too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SinkId(u64);

impl SinkId {
    pub const FIRST: SinkId = SinkId(0);

    pub fn moves(self) -> u64 {
        self.0
    }

    pub fn next(self) -> SinkId {
        SinkId(self.0 + 1)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StatedSink {
    id: SinkId,
    /// By node name. Nodes may mount one directory at different paths.
    addresses: BTreeMap<String, String>,
    /// Where nodes reached earlier sinks. A configuration file that names one is merely out of date.
    former: BTreeSet<String>,
}

impl StatedSink {
    pub fn id(&self) -> SinkId {
        self.id
    }

    /// `None` until the node has first shown that it shares the others' sink.
    pub fn address(&self, node: &str) -> Option<&str> {
        self.addresses.get(node).map(String::as_str)
    }

    pub fn moves(&self) -> u64 {
        self.id.moves()
    }

    pub fn as_logged_by(&self, node: &str) -> LoggedSink {
        LoggedSink { address: self.address(node).map(String::from), moves: self.moves() }
    }

    /// The addresses of earlier sinks, but not the one at which this node reaches the present one.
    pub fn left_by(&self, node: &str) -> impl Iterator<Item = &str> {
        let present = self.address(node);
        self.former.iter().map(String::as_str).filter(move |&address| Some(address) != present)
    }

    pub fn is_former(&self, address: &str) -> bool {
        self.former.contains(address)
    }

    /// Gives a node its first address. It is void if the sink has moved since the node made its check.
    pub fn note_address(&mut self, id: SinkId, node: &str, address: &str) {
        if id == self.id {
            self.addresses.entry(node.into()).or_insert_with(|| address.into());
        }
    }

    pub(super) fn move_to(&mut self, addresses: BTreeMap<String, String>) {
        self.id = self.id.next();
        self.former.extend(std::mem::replace(&mut self.addresses, addresses).into_values());
    }
}
