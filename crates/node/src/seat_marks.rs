//! Raft's access to the [marks](crosstap_cluster::sink_identity::marks) in the sink, with a bound on time and threads.

use std::collections::BTreeSet;
use std::sync::OnceLock;
use std::time::Duration;

use bytes::Bytes;
use crosstap_cluster::sink_identity::{SinkFiles, marks};
use crosstap_consensus::{LoggedSink, SinkMarks};
use crosstap_sink::{Sink, SinkError};
use futures::future::BoxFuture;

use crate::sink::NodeSink;
use crate::sink_files::Requests;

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

    fn open_logged(&self, address: &str) -> Result<Bounded<'_>, String> {
        let open = || Sink::open_marked(address, None).map_err(|error| error.to_string());
        Ok(Bounded(self.logged.get_or_init(open).as_ref()?))
    }
}

impl SinkMarks for SeatMarks {
    fn read(&self, logged: LoggedSink) -> BoxFuture<'_, Result<BTreeSet<String>, String>> {
        Box::pin(async move {
            let (marker, open) = (self.sink.marker_name(), |address: &str| self.open_logged(address));
            marks::read(self.sink.node(), &marker, Bounded(&self.unchecked), logged, open).await
        })
    }

    fn add_voter<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<(), String>> {
        Box::pin(async move { marks::add_voter(&Bounded(&self.sink.files()), name).await })
    }
}

struct Bounded<'a>(&'a Sink);

impl Bounded<'_> {
    async fn run<T>(&self, request: impl Future<Output = Result<T, String>>) -> Result<T, String> {
        let address = self.0.address();
        if self.0.busy_threads() >= MAX_THREADS {
            return Err(format!(
                "requests to the sink {address} hang; once it is repaired, restart this node"
            ));
        }
        tokio::time::timeout(TIMEOUT, request)
            .await
            .map_err(|_| format!("the sink {address} does not answer"))?
    }
}

impl SinkFiles for Bounded<'_> {
    fn address(&self) -> &str {
        self.0.address()
    }

    fn is_directory(&self) -> bool {
        self.0.is_directory()
    }

    async fn node_files(&self) -> Result<Vec<String>, String> {
        self.run(Requests::once(self.0).node_files()).await
    }

    async fn get(&self, path: &str) -> Result<Option<Bytes>, String> {
        self.run(Requests::once(self.0).get(path)).await
    }

    async fn delete(&self, path: &str) -> Result<(), String> {
        self.run(Requests::once(self.0).delete(path)).await
    }

    async fn put(&self, path: &str, bytes: Bytes) -> Result<(), String> {
        self.run(Requests::once(self.0).put(path, bytes)).await
    }
}
