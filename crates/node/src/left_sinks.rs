//! Keeps trying to [note a move](crosstap_cluster::sink_identity::moves) in the sinks that the cluster has left.

use std::sync::Arc;
use std::time::Duration;

use crosstap_cluster::sink_identity::{marks, moves};
use crosstap_cluster::state::ClusterState;
use crosstap_protocol::admin::Admin;
use crosstap_sink::Sink;
use futures::future::join_all;
use tokio::sync::watch;

use crate::replica::Replica;
use crate::sink::{NodeSink, OLD_SINK_TIMEOUT};
use crate::sink_files::Requests;

const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

/// The sink that a cluster's only node is about to leave. Without the note it would vouch for that node's old disk.
/// A larger cluster's has the marks of other nodes, for which such a disk waits.
pub struct LeftSink {
    address: String,
    node: String,
    marker: String,
}

impl LeftSink {
    pub fn by(change: &Admin, cluster: &ClusterState, sink: &NodeSink) -> Option<LeftSink> {
        let is_needed =
            matches!(change, Admin::MoveSink { .. }) && cluster.is_alone(cluster.node_named(sink.node())?);
        let address = cluster.sink.address(sink.node()).filter(|_| is_needed)?;
        Some(LeftSink { address: address.into(), node: sink.node().into(), marker: sink.marker_name() })
    }

    /// Says why the move is refused, unless this sink takes a write.
    pub async fn check(&self) -> Result<(), String> {
        let write = async {
            marks::add_voter(&Requests::once(&open(&self.address, &self.marker)?), &self.node).await
        };
        in_time(write).await.map_err(|error| {
            format!(
                "the sink was not moved, since {} cannot be told that it is left ({error}), and would let an old disk of \
                 this node start a second cluster. Bring it back, or if it is gone for good, add --old-sink-is-gone",
                self.address
            )
        })
    }

    /// Notes the moves that `cluster` has made, before the operator is answered.
    pub async fn note(&self, cluster: &ClusterState) -> Result<(), String> {
        if cluster.sink.address(&self.node) == Some(&self.address) {
            return Ok(());
        }
        in_time(leave_note(&self.address, &self.marker, cluster.sink.moves())).await
    }
}

async fn in_time(request: impl Future<Output = Result<(), String>>) -> Result<(), String> {
    tokio::time::timeout(OLD_SINK_TIMEOUT, request).await.unwrap_or_else(|_| Err("it does not answer".into()))
}

fn open(address: &str, marker: &str) -> Result<Sink, String> {
    Sink::open_marked(address, Some(marker.into())).map_err(|error| error.to_string())
}

/// Leaves the notes after each move, and at the node's start, since an earlier process may have died first.
pub async fn watch(node: String, marker: String, mut state: watch::Receiver<Arc<Replica>>) {
    loop {
        let cluster = state.borrow().0.current();
        let moves = cluster.sink.moves();
        let left = Vec::from_iter(cluster.sink.left_by(&node).map(String::from));
        drop(cluster);
        let note_all = async {
            join_all(left.iter().map(|address| keep_trying(address, &marker, moves))).await;
            std::future::pending().await
        };
        tokio::select! {
            () = note_all => {}
            moved = state.wait_for(|replica| replica.0.current().sink.moves() != moves) => if moved.is_err() {
                return;
            }
        }
    }
}

/// A request has no time limit, so a dead mount keeps only one thread.
async fn keep_trying(address: &str, marker: &str, moves: u64) {
    let mut pause = SHORTEST_PAUSE;
    while let Err(error) = leave_note(address, marker, moves).await {
        if pause == SHORTEST_PAUSE {
            tracing::info!("the move is not noted in the earlier sink while that is away: {error}");
        }
        tokio::time::sleep(pause).await;
        pause = (2 * pause).min(LONGEST_PAUSE);
    }
}

async fn leave_note(address: &str, marker: &str, moves: u64) -> Result<(), String> {
    moves::leave_note(&Requests::once(&open(address, marker)?), marker, moves).await
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    const MARKER: &str = ".crosstap-ab";

    #[tokio::test]
    async fn only_the_clusters_own_sink_gets_a_note_and_only_while_it_has_marks() {
        let dir = tempfile::tempdir().unwrap();
        let (address, note) = (dir.path().to_str().unwrap(), dir.path().join("nodes/ab.1.moved"));
        let mark = dir.path().join("nodes/n1.mark");
        fs::create_dir(dir.path().join("nodes")).unwrap();
        fs::write(&mark, "").unwrap();
        assert!(leave_note(address, MARKER, 1).await.is_err() && !note.exists());

        fs::write(dir.path().join(MARKER), "").unwrap();
        fs::remove_file(&mark).unwrap();
        assert!(leave_note(address, MARKER, 1).await.is_ok() && !note.exists());

        fs::write(&mark, "").unwrap();
        assert!(leave_note(address, MARKER, 1).await.is_ok() && note.exists());
    }
}
