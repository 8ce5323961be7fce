//! A node's use of the sink: publishing, and checking that the sink can be reached and is the same for all
//! nodes.

use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail};
use bytes::Bytes;
use crosstap_cluster::state::ClusterState;
use crosstap_export::layout;
use crosstap_sink::Sink;
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::timeout;

use crate::copies::Peers;
use crate::marker::{Marker, mark_path};

/// How long a starting node or a peer's question waits for the sink. An outage must hold up neither.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const HUNG_AFTER: Duration = Duration::from_secs(10);

/// A sink that takes a probe may still refuse records, so it counts as down for this long after it did.
const DOWN_AFTER_FAILURE: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct NodeSink(Arc<Shared>);

struct Shared {
    sink: Sink,
    marker: Marker,
    node: String,
    /// Drawn at each start, and left in the sink for the other nodes to find.
    mark: u64,
    health: Mutex<Health>,
}

#[derive(Default)]
struct Health {
    is_down: bool,
    failed_to_publish: Option<Instant>,
}

impl NodeSink {
    /// Touches nothing, since the sink may be away.
    pub fn open(address: &str, node: &str, hash_key: [u8; 16], data_dir: &Path) -> anyhow::Result<NodeSink> {
        let marker = Marker::new(address, hash_key, data_dir)?;
        let sink = Sink::open_marked(address, Some(marker.name.clone()))?;
        let (node, mark) = (node.to_owned(), rand::random());
        Ok(NodeSink(Arc::new(Shared { sink, marker, node, mark, health: Mutex::default() })))
    }

    /// Its requests fail while the sink is away.
    pub fn files(&self) -> &Sink {
        &self.0.sink
    }

    pub fn is_up(&self) -> bool {
        !self.0.health.lock().unwrap().is_down
    }

    /// Returns whether the sink has the file durably.
    pub async fn publish(&self, path: &str, bytes: Bytes, allowance: Duration) -> bool {
        let (began, len) = (Instant::now(), bytes.len());
        let outcome = self.files().try_put(path, bytes, allowance).await;
        tracing::debug!(bytes = len, ms = began.elapsed().as_millis(), "published");
        self.0.health.lock().unwrap().failed_to_publish = outcome.is_err().then(Instant::now);
        self.note(outcome.map_err(anyhow::Error::from))
    }

    /// Marks a new cluster's sink, and fails if running nodes see another sink than this one.
    /// It must come before the node boots, so that a cluster in which any node has booted has its marker.
    pub async fn join(&self, cluster: &ClusterState, peers: &mut Peers) -> anyhow::Result<()> {
        let Shared { sink, marker, node, mark, .. } = &*self.0;
        if sink.is_directory() && !marker.was_seen() && cluster.members.iter().all(|member| member.epoch == 0)
        {
            marker.create().await?;
        }
        let written = timeout(ANSWER_TIMEOUT, self.write_mark()).await;
        let written =
            written.with_context(|| format!("the sink {} does not answer", sink.address())).flatten();
        let cause = written.as_ref().err().map(|error| format!(" ({error:#})")).unwrap_or_default();
        // A directory that this node has never used is more likely the wrong one than away.
        let is_unproven = sink.is_directory() && !marker.was_seen();
        if !self.note(written) && !is_unproven {
            return Ok(());
        }
        let others = cluster.nodes().map(|(_, member)| &member.spec).filter(|other| other.name != *node);
        let answers = others.map(|other| {
            let [found, lacking] = [true, false].map(|present| peers.check_mark(other, *mark, present));
            async move { (found.await, lacking.await, other.name.as_str()) }
        });
        // One peer that sees the mark settles it, so a peer that hangs does not hold up the start.
        let mut answers: FuturesUnordered<_> = answers.collect();
        let mut strangers = Vec::new();
        while let Some((found, lacking, name)) = answers.next().await {
            if found {
                return Ok(());
            }
            strangers.extend(lacking.then_some(name));
        }
        if !strangers.is_empty() {
            bail!(
                "the sink {} is not the one that {} can see{cause}; all nodes must share one directory or bucket",
                sink.address(),
                strangers.join(", ")
            );
        }
        Ok(())
    }

    /// Notices a directory that goes away, and any sink that comes back, also while there is nothing to publish.
    pub async fn watch(self) {
        let (sink, health) = (self.files(), &self.0.health);
        loop {
            tokio::time::sleep(PROBE_INTERVAL).await;
            let failed_to_publish = health.lock().unwrap().failed_to_publish;
            if self.is_up() {
                if sink.is_directory() {
                    self.probe_directory().await;
                }
            } else if failed_to_publish.is_none_or(|at| at.elapsed() > DOWN_AFTER_FAILURE) {
                self.note(self.write_mark().await);
            } else if let Err(error) = self.look_for_marker().await {
                self.note(Err(error));
            }
        }
    }

    async fn probe_directory(&self) {
        let mut probe = std::pin::pin!(self.files().entries(layout::NODES));
        match timeout(HUNG_AFTER, &mut probe).await {
            Ok(Ok(_)) => {}
            Ok(Err(error)) => _ = self.note(Err(error.into())),
            Err(_) => {
                self.note(Err(anyhow!("the sink {} does not answer", self.files().address())));
                // A hung mount keeps the probe's thread, so another probe would only take one more.
                _ = probe.await;
            }
        }
    }

    async fn look_for_marker(&self) -> anyhow::Result<()> {
        let Shared { sink, marker, node, .. } = &*self.0;
        if sink.is_directory() && !marker.was_seen() { marker.look(node).await } else { Ok(()) }
    }

    async fn write_mark(&self) -> anyhow::Result<()> {
        self.look_for_marker().await?;
        Ok(self
            .files()
            .try_put(&mark_path(&self.0.node), mark_text(self.0.mark).into(), Duration::ZERO)
            .await?)
    }

    /// Logs a change between failure and success, and returns whether this was a success.
    fn note(&self, outcome: anyhow::Result<()>) -> bool {
        let was_down = std::mem::replace(&mut self.0.health.lock().unwrap().is_down, outcome.is_err());
        match (&outcome, was_down) {
            (Err(error), false) => tracing::warn!("records wait in the outbox: {error:#}"),
            (Ok(()), true) => tracing::info!("the sink takes records again"),
            _ => {}
        }
        outcome.is_ok()
    }
}

/// Whether the sink holds this mark of another node, or `None` if it cannot be read.
pub async fn has_mark(sink: &Sink, node: &str, mark: u64) -> Option<bool> {
    match timeout(ANSWER_TIMEOUT, sink.get(&mark_path(node))).await.ok()? {
        Ok(bytes) => Some(bytes == mark_text(mark)),
        Err(error) => error.is_not_found().then_some(false),
    }
}

fn mark_text(mark: u64) -> String {
    format!("start {mark}")
}
