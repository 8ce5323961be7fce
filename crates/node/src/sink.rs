//! A node's use of the sink: publishing, and checking that the sink can be reached and is the same for all
//! nodes.

mod hangs;
mod review;
#[cfg(test)]
mod review_tests;

use std::convert::Infallible;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use bytes::Bytes;
use crosstap_cluster::state::ClusterState;
use crosstap_export::layout;
use crosstap_protocol::admin::NodeSpec;
use crosstap_sink::{Fingerprint, Sink};
use futures::future::BoxFuture;
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

use self::hangs::Hangs;
use self::review::Reviews;
use crate::agreement::{Answer, Question, Verdict, judge};
use crate::mark_reads::MarkReads;
use crate::marker::{Marker, mark_path};

/// How long a starting node waits for the sink, and for its peers. An outage must not hold it up.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// A running node waits longer each time that the answers are late, up to this, since a slow sink is still a sink.
const LONGEST_ANSWER: Duration = Duration::from_secs(30);

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A rule that removes old files from the sink must never find a running node's mark old.
pub const RENEWAL_INTERVAL: Duration = Duration::from_secs(60);
const HUNG_AFTER: Duration = Duration::from_secs(10);

/// A sink that takes a probe may still refuse records, so it counts as down for this long after it did.
const DOWN_AFTER_FAILURE: Duration = Duration::from_secs(10);
/// After failing for this long, the sink may have been given up by the other nodes.
const LONG_OUTAGE: Duration = Duration::from_secs(5);

/// The other nodes.
pub trait Witnesses {
    /// `None` if the peer does not answer, or cannot read its sink.
    fn ask(
        &mut self,
        node: &NodeSpec,
        question: Question,
        limit: Duration,
    ) -> BoxFuture<'static, Option<Answer>>;
}

#[derive(Clone)]
pub struct NodeSink(Arc<Shared>);

struct Shared {
    sink: Sink,
    marker: Marker,
    node: String,
    /// Left in the sink for the other nodes to find. It is drawn at each start, doubt and long outage, since a copy of the sink
    /// has the last one.
    mark: AtomicU64,
    mark_reads: MarkReads,
    health: Mutex<Health>,
    doubted: Notify,
    reviews: watch::Sender<Reviews>,
    hangs: watch::Sender<Hangs>,
}

#[derive(Default)]
struct Health {
    /// The sink is known to be the other nodes'. Until then it gets nothing but this node's mark.
    is_shared: bool,
    is_down: bool,
    failed_to_publish: Option<Instant>,
    /// A success ends a short outage. A long one lasts until the others have been asked.
    outage_began: Option<Instant>,
    /// Most of the others publish, and know nothing of this node's sink. That lasts until they have found a new mark.
    is_outvoted: bool,
    /// The directory that last took this node's mark, and the one that had done so when the others last consented.
    marked: Option<Fingerprint>,
    confirmed: Option<Fingerprint>,
    /// A file has gone to another directory than the confirmed one. That counts as a long outage.
    is_swapped: bool,
}

impl Health {
    fn is_in_long_outage(&self) -> bool {
        self.outage_began.is_some_and(|at| at.elapsed() > LONG_OUTAGE)
    }

    fn awaits_consent(&self) -> bool {
        self.is_outvoted || self.is_swapped || self.is_in_long_outage()
    }

    fn note_consent(&mut self) {
        (self.is_shared, self.outage_began, self.is_outvoted) = (true, None, false);
        (self.confirmed, self.is_swapped) = (self.marked, false);
    }

    /// Whether a file that lies in this directory counts as published.
    fn accepts(&mut self, directory: Option<Fingerprint>) -> bool {
        if directory != self.confirmed && !std::mem::replace(&mut self.is_swapped, true) {
            tracing::warn!(
                "the sink's directory was remounted or replaced, so the other nodes are asked about it"
            );
        }
        !self.is_swapped
    }
}

impl NodeSink {
    /// Touches nothing, since the sink may be away.
    pub fn open(address: &str, node: &str, hash_key: [u8; 16], data_dir: &Path) -> anyhow::Result<NodeSink> {
        let marker = Marker::new(address, hash_key, data_dir)?;
        let sink = Sink::open_marked(address, Some(marker.name.clone()))?;
        let (node, mark) = (node.to_owned(), AtomicU64::new(rand::random()));
        let (mark_reads, health, doubted, reviews, hangs) = Default::default();
        Ok(NodeSink(Arc::new(Shared {
            sink,
            marker,
            node,
            mark,
            mark_reads,
            health,
            doubted,
            reviews,
            hangs,
        })))
    }

    /// Its requests fail while the sink is away.
    pub fn files(&self) -> &Sink {
        &self.0.sink
    }

    pub fn is_up(&self) -> bool {
        self.may_publish() && !self.0.health.lock().unwrap().is_down
    }

    pub fn may_publish(&self) -> bool {
        let health = self.0.health.lock().unwrap();
        health.is_shared && !health.awaits_consent()
    }

    fn is_shared(&self) -> bool {
        self.0.health.lock().unwrap().is_shared
    }

    /// `None` unless the sink has the file durably. For one that `may_be_there`, it says how long the sink had it before.
    pub async fn publish(
        &self,
        path: &str,
        bytes: Bytes,
        allowance: Duration,
        may_be_there: bool,
    ) -> Option<Duration> {
        if !self.is_cleared().await {
            return None;
        }
        let (began, len) = (Instant::now(), bytes.len());
        let write = async {
            let held = if may_be_there {
                self.files().try_put_again(path, bytes, allowance).await?
            } else {
                self.files().try_put(path, bytes, allowance).await.map(|()| Duration::ZERO)?
            };
            // A look before the write would miss a swap between the two.
            Ok((held, self.files().fingerprint().await?))
        };
        let outcome = self.bounded_write(allowance, write).await;
        tracing::debug!(bytes = len, ms = began.elapsed().as_millis(), "published");
        self.0.health.lock().unwrap().failed_to_publish = outcome.is_err().then(Instant::now);
        let written = outcome.as_ref().ok().copied();
        self.note(outcome.map(drop));
        let (held, _) = written.filter(|&(_, directory)| self.0.health.lock().unwrap().accepts(directory))?;
        // A write that hung may have ended in a sink that the others have left meanwhile.
        let ended = Instant::now();
        self.is_cleared().await.then(|| held + ended.elapsed())
    }

    /// Leaves this node's mark, and fails if running nodes see another sink than this one.
    pub async fn join(&self, cluster: &ClusterState, peers: &mut impl Witnesses) -> anyhow::Result<()> {
        let Shared { sink, marker, .. } = &*self.0;
        let written = timeout(ANSWER_TIMEOUT, self.write_mark()).await;
        match written.with_context(|| format!("the sink {} does not answer", sink.address())).flatten() {
            Ok(()) => _ = self.check(cluster, peers, ANSWER_TIMEOUT).await?,
            Err(error) => {
                // A directory that this node has never used is more likely the wrong one than away.
                if sink.is_directory() && !marker.was_seen() {
                    self.ask(cluster, peers, ANSWER_TIMEOUT, &format!(" ({error:#})")).await?;
                }
                self.note(Err(error));
            }
        }
        Ok(())
    }

    /// Lets the node publish if the others find its mark, which it has written. Fails if they have another sink.
    async fn check(
        &self,
        cluster: &ClusterState,
        peers: &mut impl Witnesses,
        limit: Duration,
    ) -> anyhow::Result<bool> {
        let is_shared = self.ask(cluster, peers, limit, "").await?;
        if is_shared {
            self.0.health.lock().unwrap().note_consent();
            self.note(Ok(()));
        }
        Ok(is_shared)
    }

    /// False if too few of the other nodes can tell. `cause` is added to the error.
    async fn ask(
        &self,
        cluster: &ClusterState,
        peers: &mut impl Witnesses,
        limit: Duration,
        cause: &str,
    ) -> anyhow::Result<bool> {
        let others = || cluster.counted_nodes().filter(|other| other.spec.name != self.0.node);
        if others().next().is_none() {
            return Ok(true);
        }
        let is_settled = |answers: &[Answer]| answers.iter().any(|answer| answer.is_sure && answer.sees_mark);
        let (answers, strangers) = self.poll(cluster, peers, |_| self.question(), limit, is_settled).await;
        match judge(&answers, others().filter(|other| other.up).count()) {
            Verdict::Foreign => Err(self.foreign(&strangers, cause)),
            verdict => Ok(verdict == Verdict::Shared),
        }
    }

    fn question(&self) -> Question {
        Question::Read(self.0.mark.load(Relaxed))
    }

    /// The other nodes' answers, and the names of those that lack the mark.
    async fn poll<'a>(
        &self,
        cluster: &'a ClusterState,
        peers: &mut impl Witnesses,
        question_for: impl Fn(&str) -> Question,
        limit: Duration,
        is_settled: impl Fn(&[Answer]) -> bool,
    ) -> (Vec<Answer>, Vec<&'a str>) {
        let asked = cluster.counted_nodes().filter(|other| other.spec.name != self.0.node).map(|other| {
            let answer = peers.ask(&other.spec, question_for(&other.spec.name), limit);
            async move { (answer.await, other.spec.name.as_str()) }
        });
        let mut asked: FuturesUnordered<_> = asked.collect();
        let (mut answers, mut strangers) = (Vec::new(), Vec::new());
        while let Some((answer, name)) = asked.next().await {
            let Some(answer) = answer else { continue };
            answers.push(answer);
            strangers.extend((!answer.sees_mark).then_some(name));
            // So a peer that hangs holds nothing up.
            if is_settled(&answers) {
                break;
            }
        }
        (answers, strangers)
    }

    fn foreign(&self, strangers: &[&str], cause: &str) -> anyhow::Error {
        anyhow!(
            "the sink {} is not the one that {} can see{cause}; all nodes must share one directory or bucket",
            self.files().address(),
            strangers.join(", ")
        )
    }

    /// What the sink shows of another node's mark, or `None` if it cannot be read.
    pub async fn answer(&self, node: &str, question: Question) -> Option<Answer> {
        let mark = match question {
            Question::Read(mark) => mark,
            Question::Recall { mark, found } => return Some(self.recall(node, mark, found)),
        };
        let (sink, path) = (self.clone(), mark_path(node));
        let read = async move {
            match sink.files().get(&path).await {
                Ok(bytes) => Some(bytes == mark_text(mark)),
                Err(error) => error.is_not_found().then_some(false),
            }
        };
        let sees_mark = self.0.mark_reads.sees(node, mark, LONGEST_ANSWER, read).await?;
        Some(Answer { sees_mark, is_sure: self.is_shared() })
    }

    /// Makes up for a check that [`join`](Self::join) could not make or that a fencing has put in doubt, and returns
    /// only if that fails.
    ///
    /// Then notices a directory that goes away, and any sink that comes back, also while there is nothing to publish.
    pub async fn watch(
        self,
        cluster: impl Fn() -> Arc<ClusterState>,
        mut peers: impl Witnesses,
        renewal_interval: Duration,
    ) -> anyhow::Error {
        loop {
            tokio::select! {
                biased;
                () = self.0.doubted.notified() => self.review_after_fencing(&cluster(), &mut peers).await,
                error = self.confirm_and_probe(&cluster, &mut peers, renewal_interval) => return error,
            }
        }
    }

    async fn confirm_and_probe(
        &self,
        cluster: &impl Fn() -> Arc<ClusterState>,
        peers: &mut impl Witnesses,
        renewal_interval: Duration,
    ) -> anyhow::Error {
        let (sink, began) = (self.files(), Instant::now());
        let (mut waited, mut pause) = (Duration::ZERO, Duration::ZERO);
        let mut was_denied = false;
        while !self.is_shared() {
            tokio::time::sleep(std::mem::replace(&mut pause, CHECK_INTERVAL)).await;
            let writing = Instant::now();
            if let Err(error) = self.write_mark().await {
                self.note(Err(error));
                continue;
            }
            let asked = Instant::now();
            let outcome = self.check(&cluster(), peers, answer_limit(asked - writing, waited)).await;
            waited = asked.elapsed();
            match outcome {
                Ok(false) if began.elapsed() > HUNG_AFTER => {
                    self.note(Err(anyhow!(
                        "too few other nodes can say that {} is their sink",
                        sink.address()
                    )));
                }
                Ok(_) => {}
                // A write of the mark before may have arrived late.
                Err(_) if !was_denied => was_denied = true,
                Err(error) => return error,
            }
        }
        tokio::select! {
            never = self.probe() => match never {},
            never = self.keep_reviewing(cluster, peers) => match never {},
            never = self.renew_mark(renewal_interval) => match never {},
        }
    }

    /// The marks keep a second cluster from being founded on this sink.
    async fn renew_mark(&self, interval: Duration) -> Infallible {
        loop {
            tokio::time::sleep(interval).await;
            // The probe writes the mark as well, when an outage ends.
            if self.is_up()
                && let Err(error) = self.write_mark().await
            {
                tracing::warn!("cannot renew this node's mark: {error:#}");
            }
        }
    }

    async fn probe(&self) -> Infallible {
        let (sink, health) = (self.files(), &self.0.health);
        loop {
            tokio::time::sleep(PROBE_INTERVAL).await;
            let failed_to_publish = health.lock().unwrap().failed_to_publish;
            if self.is_up() {
                if sink.is_directory() {
                    self.probe_directory().await;
                }
            } else if !self.may_publish() {
                // The end of a long outage is looked for elsewhere.
            } else if failed_to_publish.is_none_or(|at| at.elapsed() > DOWN_AFTER_FAILURE) {
                self.note(self.write_mark().await);
            } else if let Err(error) = self.look_for_marker().await {
                self.note(Err(error));
            }
        }
    }

    async fn probe_directory(&self) {
        let probe = async { Ok(self.files().entries(layout::NODES).await?) };
        if let Err(error) = self.bounded(Duration::ZERO, probe).await {
            self.note(Err(error));
        }
    }

    async fn look_for_marker(&self) -> anyhow::Result<()> {
        let Shared { sink, marker, node, .. } = &*self.0;
        if sink.is_directory() && !marker.was_seen() {
            self.bounded(Duration::ZERO, marker.look(node)).await
        } else {
            Ok(())
        }
    }

    async fn write_mark(&self) -> anyhow::Result<()> {
        self.look_for_marker().await?;
        let (path, text) = (mark_path(&self.0.node), mark_text(self.0.mark.load(Relaxed)));
        let write = async {
            let directory = self.files().fingerprint().await?;
            self.files().try_put(&path, text.into(), Duration::ZERO).await?;
            self.0.health.lock().unwrap().marked = directory;
            Ok(())
        };
        self.bounded_write(Duration::ZERO, write).await
    }

    /// Logs a change between failure and success, and returns whether this was a success.
    fn note(&self, outcome: anyhow::Result<()>) -> bool {
        let mut health = self.0.health.lock().unwrap();
        if outcome.is_err() {
            health.outage_began.get_or_insert_with(Instant::now);
        } else if !health.is_in_long_outage() {
            health.outage_began = None;
        }
        let was_down = std::mem::replace(&mut health.is_down, outcome.is_err());
        drop(health);
        match (&outcome, was_down) {
            (Err(error), false) => tracing::warn!("records wait in the outbox: {error:#}"),
            (Ok(()), true) => tracing::info!("the sink takes records again"),
            _ => {}
        }
        outcome.is_ok()
    }
}

/// How long the others get to read a mark, by how long it took to write and how long the last question took.
fn answer_limit(written_in: Duration, waited: Duration) -> Duration {
    (2 * written_in.max(waited)).clamp(ANSWER_TIMEOUT, LONGEST_ANSWER)
}

fn mark_text(mark: u64) -> String {
    format!("start {mark}")
}

#[cfg(test)]
mod tests {
    use std::fs;

    use crosstap_config::{Config, Identity, NodeEntry};
    use crosstap_net::Tls;

    use super::*;
    use crate::copies::Peers;
    use crate::founding::NewSink;

    #[tokio::test]
    async fn a_running_node_renews_its_mark_so_that_no_cluster_is_founded_beside_it() {
        let dir = tempfile::tempdir().unwrap();
        let (name, address) = ("n1".to_owned(), "127.0.0.1:1".into());
        let node = NodeEntry { name: name.clone(), site: "main".into(), address, voter: true, metrics: None };
        crosstap_config::create(dir.path(), &Config { nodes: vec![node], ..Config::default() }).unwrap();
        let config = Config::load(dir.path()).unwrap();
        let mut peers = Peers::new(Tls::new(&config.credentials(&Identity::Node(name)).unwrap()).unwrap());
        let cluster = Arc::new(crate::setup::genesis(&config));
        let path = dir.path().join("records");
        fs::create_dir_all(path.join("lost+found")).unwrap();
        let (address, marker) = (path.to_str().unwrap().to_owned(), layout::marker_name(&[1; 16]));
        let sink = NodeSink::open(&address, "n1", [1; 16], dir.path()).unwrap();
        let new_sink = NewSink { address, marker, data_dir: dir.path().into() };
        new_sink.clone().prepare().await.unwrap();
        sink.write_mark().await.unwrap();
        assert!(sink.check(&cluster, &mut peers, ANSWER_TIMEOUT).await.unwrap());

        let mark = path.join(mark_path("n1"));
        fs::remove_file(&mark).unwrap();
        let interval = Duration::from_millis(10);
        tokio::spawn(sink.watch(move || cluster.clone(), peers, interval));
        let began = Instant::now();
        while !mark.exists() {
            assert!(began.elapsed() < LONGEST_ANSWER, "the mark was not renewed");
            tokio::time::sleep(interval).await;
        }
        assert!(new_sink.prepare().await.unwrap_err().contains("a cluster has used the sink"));
    }

    #[test]
    fn the_first_question_about_a_mark_allows_for_a_slow_sink() {
        let limit =
            |written_s, waited_s| answer_limit(Duration::from_secs(written_s), Duration::from_secs(waited_s));
        assert_eq!(
            [limit(0, 0), limit(3, 0), limit(0, 2), limit(60, 0)].map(|limit| limit.as_secs()),
            [2, 6, 4, 30]
        );
    }
}
