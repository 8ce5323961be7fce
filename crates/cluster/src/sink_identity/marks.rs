//! The marks in the sink's `nodes/`, by which nodes find that they share a sink, and an only voter that its disk is current.
//!
//! Every running node keeps `NAME.mark` there. `NAME.voter` is empty, and is written before that node gets a vote.
//! They prove nothing in a sink that the cluster [has left](super::moves).

use std::collections::BTreeSet;

use bytes::Bytes;
use crosstap_export::layout::NODES;
use crosstap_protocol::boot::LoggedSink;

use super::SinkFiles;
use super::moves::noted_moves;

pub async fn leave(sink: &impl SinkFiles, node: &str, mark: u64) -> Result<(), String> {
    sink.put(&mark_path(node), mark_text(mark)).await
}

pub async fn is_there(sink: &impl SinkFiles, node: &str, mark: u64) -> Result<bool, String> {
    Ok(sink.get(&mark_path(node)).await? == Some(mark_text(mark)))
}

pub async fn add_voter(sink: &impl SinkFiles, node: &str) -> Result<(), String> {
    sink.put(&format!("{NODES}/{node}.voter"), Bytes::new()).await
}

/// Gives a sink that the cluster is about to be moved to the marks of its `voters`, and that of the `leader`.
pub async fn prepare_move(
    sink: &impl SinkFiles,
    voters: &[String],
    leader: &str,
    mark: u64,
) -> Result<(), String> {
    for voter in voters {
        add_voter(sink, voter).await?;
    }
    leave(sink, leader, mark).await
}

/// The nodes that have run or been given a vote, for `only_voter` to wait for. It fails if the sink is away, or shows that
/// the voter's log is out of date. `open` opens the sink at the log's address.
///
/// The configuration's sink comes first, since an old log may name one that the cluster has left. But a file that
/// is ahead of `admin move-sink`, or behind it, must not keep the node from starting.
pub async fn read<S: SinkFiles>(
    only_voter: &str,
    marker: &str,
    mut sink: S,
    logged: LoggedSink,
    open: impl FnOnce(&str) -> Result<S, String>,
) -> Result<BTreeSet<String>, String> {
    let mut files = sink.node_files().await;
    let is_decisive = files.as_ref().is_ok_and(|files| match noted_moves(files, marker) {
        0 => marked_nodes(files).contains(only_voter),
        moves => moves > logged.moves,
    });
    if let Some(address) = logged.address.filter(|address| !is_decisive && address != sink.address()) {
        sink = open(&address)?;
        files = sink.node_files().await;
    }
    let files = files.map_err(|error| format!("{error}; bring the sink back"))?;
    if noted_moves(&files, marker) > logged.moves {
        return Err(format!(
            "the cluster has left the sink {}, and this node's disk is from before that; give it the present \
             configuration and start the other nodes, or if it is to go on from here by itself, remove the files {}",
            sink.address(),
            sink.location(&format!("{NODES}/*.moved"))
        ));
    }
    Ok(marked_nodes(&files))
}

pub fn mark_path(node: &str) -> String {
    format!("{NODES}/{node}.mark")
}

fn mark_text(mark: u64) -> Bytes {
    format!("start {mark}").into()
}

fn marked_nodes(paths: &[String]) -> BTreeSet<String> {
    let files = paths.iter().filter_map(|path| path.rsplit('/').next());
    files
        .filter_map(|file| file.strip_suffix(".mark").or(file.strip_suffix(".voter")))
        .map(String::from)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn either_mark_names_a_node_and_other_files_are_no_marks() {
        let paths = ["a.b.mark", "n1.voter", "notes.txt"].map(|name| format!("{NODES}/{name}"));
        assert_eq!(marked_nodes(&paths), ["a.b".into(), "n1".into()].into());
    }
}
