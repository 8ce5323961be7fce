//! Notes a move in the sinks that the cluster has left. They get no marks of later voters, so their own marks must no longer
//! tell an only voter that its disk is current.
//!
//! The note is the empty file `nodes/CLUSTER.N.moved`: the cluster has moved its sink at least N times. That stays true after
//! a move back, and in a copy of the sink, so no note is ever removed.

use std::sync::Arc;
use std::time::Duration;

use crosstap_export::layout::{MARKER_PREFIX, NODES};
use crosstap_sink::{Sink, SinkError};
use futures::future::join_all;
use tokio::sync::watch;

use crate::replica::Replica;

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

async fn leave_note(address: &str, marker: &str, moves: u64) -> Result<(), SinkError> {
    let sink = Sink::open_marked(address, Some(marker.into()))?;
    let files = sink.entries(NODES).await?.files;
    // A sink without marks vouches for nobody, and a note would keep a new cluster from being founded there.
    if files.is_empty() || noted_moves(&files, marker) >= moves {
        return Ok(());
    }
    sink.try_put(&note_path(marker, moves), Default::default(), Duration::ZERO).await
}

fn note_path(marker: &str, moves: u64) -> String {
    format!("{}{moves}.moved", note_prefix(marker))
}

/// The most moves that these files of `nodes/` note for the cluster with this marker.
pub fn noted_moves(paths: &[String], marker: &str) -> u64 {
    let prefix = note_prefix(marker);
    let moves = |path: &String| path.strip_prefix(&prefix)?.strip_suffix(".moved")?.parse().ok();
    paths.iter().filter_map(moves).max().unwrap_or(0)
}

/// It names the cluster, since another may use the same bucket later.
fn note_prefix(marker: &str) -> String {
    format!("{NODES}/{}.", marker.trim_start_matches(MARKER_PREFIX))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    const MARKER: &str = ".crosstap-ab";

    #[test]
    fn the_latest_note_of_the_cluster_counts() {
        let paths = [note_path(MARKER, 10), note_path(MARKER, 9), note_path(".crosstap-cd", 11)];
        assert_eq!([noted_moves(&paths, MARKER), noted_moves(&paths[2..], MARKER)], [10, 0]);
    }

    #[tokio::test]
    async fn only_the_clusters_own_sink_gets_a_note_and_only_while_it_has_marks() {
        let dir = tempfile::tempdir().unwrap();
        let (address, note) = (dir.path().to_str().unwrap(), dir.path().join(note_path(MARKER, 1)));
        let mark = dir.path().join("nodes/n1.mark");
        fs::create_dir(dir.path().join(NODES)).unwrap();
        fs::write(&mark, "").unwrap();
        assert!(leave_note(address, MARKER, 1).await.is_err() && !note.exists());

        fs::write(dir.path().join(MARKER), "").unwrap();
        fs::remove_file(&mark).unwrap();
        assert!(leave_note(address, MARKER, 1).await.is_ok() && !note.exists());

        fs::write(&mark, "").unwrap();
        assert!(leave_note(address, MARKER, 1).await.is_ok() && note.exists());
    }
}
