//! Notes a move in the sinks that the cluster has left. They get no marks of later voters, so their own marks must no longer
//! tell an only voter that its disk is current.
//!
//! The note is the empty file `nodes/CLUSTER.N.moved`: the cluster has moved its sink at least N times. That stays true after
//! a move back, and in a copy of the sink, so no note is ever removed.

use bytes::Bytes;
use crosstap_export::layout::{MARKER_PREFIX, NODES};

use super::SinkFiles;

pub async fn leave_note(left: &impl SinkFiles, marker: &str, moves: u64) -> Result<(), String> {
    let files = left.node_files().await?;
    // A sink without marks vouches for nobody, and a note would keep a new cluster from being founded there.
    if files.is_empty() || noted_moves(&files, marker) >= moves {
        return Ok(());
    }
    left.put(&note_path(marker, moves), Bytes::new()).await
}

/// The most moves that these files of `nodes/` note for the cluster with this marker.
pub(super) fn noted_moves(paths: &[String], marker: &str) -> u64 {
    let prefix = note_prefix(marker);
    let moves = |path: &String| path.strip_prefix(&prefix)?.strip_suffix(".moved")?.parse().ok();
    paths.iter().filter_map(moves).max().unwrap_or(0)
}

fn note_path(marker: &str, moves: u64) -> String {
    format!("{}{moves}.moved", note_prefix(marker))
}

/// It names the cluster, since another may use the same bucket later.
fn note_prefix(marker: &str) -> String {
    format!("{NODES}/{}.", marker.trim_start_matches(MARKER_PREFIX))
}

#[cfg(test)]
mod tests {
    use super::*;

    const MARKER: &str = ".crosstap-ab";

    #[test]
    fn the_latest_note_of_the_cluster_counts() {
        let paths = [note_path(MARKER, 10), note_path(MARKER, 9), note_path(".crosstap-cd", 11)];
        assert_eq!([noted_moves(&paths, MARKER), noted_moves(&paths[2..], MARKER)], [10, 0]);
    }
}
