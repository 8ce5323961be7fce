//! Follows some of the outbox's files until the sink has them.

use std::collections::BTreeSet;
use std::sync::Arc;

use crosstap_cluster::state::ClusterState;
use crosstap_protocol::ids::ObjectId;
use tokio::sync::watch;

use crate::replica::Replica;

/// Files that were committed, and not yet in the sink, at one moment.
pub struct Unpublished(BTreeSet<ObjectId>);

impl Unpublished {
    pub fn of(cluster: &ClusterState, is_wanted_path: impl Fn(&str) -> bool) -> Unpublished {
        Unpublished(
            cluster.outbox().filter(|file| is_wanted_path(&file.path)).map(|file| file.object.id).collect(),
        )
    }

    pub fn are_published(&self, cluster: &ClusterState) -> bool {
        !self.0.iter().any(|id| cluster.member(id.commit.node).outbox.contains_key(id))
    }

    /// `None` if the node stops first.
    pub async fn await_publication(&self, mut state: watch::Receiver<Arc<Replica>>) -> Option<()> {
        state.wait_for(|replica| self.are_published(&replica.0.current())).await.ok().map(drop)
    }
}
