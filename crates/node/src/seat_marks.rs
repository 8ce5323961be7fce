//! The marks in the sink's `nodes/`, by which the only voter tells that its disk is current.
//!
//! Every running node keeps `NAME.mark` there. `NAME.voter` is empty, and is written before that node gets a vote.
//! They prove nothing in a sink that the cluster [has left](crate::left_sinks).

use std::collections::BTreeSet;
use std::sync::OnceLock;
use std::time::Duration;

use crosstap_consensus::{LoggedSink, SinkMarks};
use crosstap_export::layout::NODES;
use crosstap_sink::{Sink, SinkError};
use futures::future::BoxFuture;

use crate::left_sinks::noted_moves;
use crate::sink::NodeSink;

const TIMEOUT: Duration = Duration::from_secs(15);
/// A request to a dead mount keeps its thread, and Raft needs some too.
const MAX_THREADS: usize = 64;

pub struct SeatMarks {
    sink: NodeSink,
    /// The sink without the check for its marker, which an earlier release's may lack. A node's own mark proves as much.
    unchecked: Sink,
    /// Likewise, at the address in the node's log. It is opened once, so that its hung requests are counted.
    logged: OnceLock<Result<Sink, String>>,
}

impl SeatMarks {
    pub fn new(sink: NodeSink) -> Result<SeatMarks, SinkError> {
        let unchecked = Sink::open_marked(sink.files().address(), None)?;
        Ok(SeatMarks { sink, unchecked, logged: OnceLock::new() })
    }
}

impl SinkMarks for SeatMarks {
    /// The configuration's sink comes first, since an old log may name one that the cluster has left. But a file that
    /// is ahead of `admin move-sink`, or behind it, must not keep the node from starting.
    fn read(&self, logged: LoggedSink) -> BoxFuture<'_, Result<BTreeSet<String>, String>> {
        Box::pin(async move {
            let marker = self.sink.marker_name();
            let (mut sink, mut files) = (&self.unchecked, files_in(&self.unchecked).await);
            let is_decisive = files.as_ref().is_ok_and(|files| match noted_moves(files, &marker) {
                0 => marked_nodes(files).contains(self.sink.node()),
                moves => moves > logged.moves,
            });
            if let Some(address) = logged.address.filter(|address| !is_decisive && address != sink.address())
            {
                let open = || Sink::open_marked(&address, None).map_err(|error| error.to_string());
                sink = self.logged.get_or_init(open).as_ref()?;
                files = files_in(sink).await;
            }
            let files = files?;
            let moves = noted_moves(&files, &marker);
            if moves > logged.moves {
                return Err(format!(
                    "the cluster has left the sink {}, and this node's disk is from before that; give it the \
                     present configuration and start the other nodes, or if it is to go on from here by itself, \
                     remove the files {}",
                    sink.address(),
                    sink.location(&format!("{NODES}/*.moved"))
                ));
            }
            Ok(marked_nodes(&files))
        })
    }

    fn add_voter<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<(), String>> {
        Box::pin(async move {
            let (sink, path) = (&self.sink.files(), voter_path(name));
            bounded(sink, sink.try_put(&path, Default::default(), Duration::ZERO)).await
        })
    }
}

pub fn voter_path(name: &str) -> String {
    format!("{NODES}/{name}.voter")
}

async fn files_in(sink: &Sink) -> Result<Vec<String>, String> {
    let entries = bounded(sink, sink.entries(NODES)).await;
    entries.map(|entries| entries.files).map_err(|error| format!("{error}; bring the sink back"))
}

async fn bounded<T>(sink: &Sink, request: impl Future<Output = Result<T, SinkError>>) -> Result<T, String> {
    let address = sink.address();
    if sink.busy_threads() >= MAX_THREADS {
        return Err(format!("requests to the sink {address} hang; once it is repaired, restart this node"));
    }
    let answer = tokio::time::timeout(TIMEOUT, request).await;
    answer.map_err(|_| format!("the sink {address} does not answer"))?.map_err(|error| error.to_string())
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
