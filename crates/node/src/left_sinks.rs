//! Keeps trying to [note a move](crosstap_cluster::sink_identity::moves) in the sinks that the cluster has left.

use std::sync::Arc;
use std::time::Duration;

use crosstap_cluster::sink_identity::moves;
use crosstap_sink::Sink;
use futures::future::join_all;
use tokio::sync::watch;

use crate::replica::Replica;
use crate::sink_files::Requests;

const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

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
    let sink = Sink::open_marked(address, Some(marker.into())).map_err(|error| error.to_string())?;
    moves::leave_note(&Requests::once(&sink), marker, moves).await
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
