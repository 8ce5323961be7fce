//! Several nodes' sinks in one process, which ask each other without a network.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use crosstap_cluster::state::Command;
use crosstap_config::{Config, NodeEntry};
use crosstap_protocol::ids::NodeId;
use futures::FutureExt;
use tempfile::TempDir;
use tokio::task::JoinHandle;

use super::*;

const KEY: [u8; 16] = [1; 16];
const ME: NodeId = NodeId(0);
/// Only a test that has failed waits this long.
const LIMIT: Duration = Duration::from_secs(60);

type Running = Arc<Mutex<BTreeMap<String, NodeSink>>>;

/// The running nodes, as the named one reaches them.
struct Direct(String, Running);

impl Witnesses for Direct {
    fn ask(
        &mut self,
        node: &NodeSpec,
        question: Question,
        _: Duration,
    ) -> BoxFuture<'static, Option<Answer>> {
        let (asker, peer) = (self.0.clone(), self.1.lock().unwrap().get(&node.name).cloned());
        Box::pin(async move { peer?.answer(&asker, question).await })
    }
}

/// Node n0 runs on, and the others are only asked.
struct Nodes {
    dir: TempDir,
    cluster: ClusterState,
    running: Running,
    me: NodeSink,
    exit: JoinHandle<anyhow::Error>,
}

impl Nodes {
    /// All share the sink `old`.
    async fn start(count: u16) -> Nodes {
        let entry = |node| {
            let name = format!("n{node}");
            NodeEntry { address: name.clone(), name, site: "a".into(), voter: true, metrics: None }
        };
        let cluster =
            crate::setup::genesis(&Config { nodes: (0..count).map(entry).collect(), ..Config::default() });
        let (dir, running) = (TempDir::new().unwrap(), Running::default());
        let me = start_on(dir.path(), &running, 0..count, "old").await;
        let (state, peers) = (Arc::new(cluster.clone()), Direct("n0".into(), running.clone()));
        let exit = tokio::spawn(me.clone().watch(move || state.clone(), peers, Duration::MAX));
        Nodes { dir, cluster, running, me, exit }
    }

    async fn restart(&self, nodes: std::ops::Range<u16>, sink: &str) {
        start_on(self.dir.path(), &self.running, nodes, sink).await;
    }

    fn learn(&mut self, command: Command) {
        let old = self.cluster.clone();
        self.cluster.apply(&command);
        self.me.follow(&old, &self.cluster, ME);
    }

    fn learn_of_fencing(&mut self) {
        let placed_version = self.cluster.placed_version;
        self.learn(Command::Place { placed_version, fence: vec![ME], shards: Vec::new() });
    }

    fn learn_of_boot(&mut self) {
        let epoch = self.cluster.member(NodeId(1)).epoch;
        self.learn(Command::Boot { node: NodeId(1), epoch, nonce: epoch + 1 });
    }

    async fn publishes(&self) -> bool {
        self.me.publish("file", Bytes::new(), Duration::ZERO, false).await.is_some()
    }

    fn old(&self, path: &str) -> PathBuf {
        self.dir.path().join("old").join(path)
    }
}

/// New processes, which have found each other's marks. Gives the first.
async fn start_on(dir: &Path, running: &Running, nodes: std::ops::Range<u16>, sink: &str) -> NodeSink {
    let (path, mut started) = (dir.join(sink), Vec::<NodeSink>::new());
    fs::create_dir_all(&path).unwrap();
    fs::File::options().create(true).append(true).open(path.join(layout::marker_name(&KEY))).unwrap();
    for name in nodes.map(|node| format!("n{node}")) {
        fs::create_dir_all(dir.join(&name)).unwrap();
        let node = NodeSink::open(path.to_str().unwrap(), &name, KEY, &dir.join(&name)).unwrap();
        node.write_mark().await.unwrap();
        for earlier in &started {
            assert!(earlier.answer(&name, node.question()).await.unwrap().sees_mark);
        }
        node.0.health.lock().unwrap().note_consent();
        running.lock().unwrap().insert(name, node.clone());
        started.push(node);
    }
    started.remove(0)
}

async fn until(what: &str, condition: impl Fn() -> bool) {
    let began = Instant::now();
    while !condition() {
        assert!(began.elapsed() < LIMIT, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// So neither a slow sink nor one whose reads are cached can harm it.
#[tokio::test]
async fn a_fenced_node_publishes_at_once_and_needs_no_new_mark_if_most_others_have_run_on() {
    let mut nodes = Nodes::start(3).await;
    nodes.restart(2..3, "old").await;
    let mark = fs::read(nodes.old(&mark_path("n0"))).unwrap();
    nodes.learn_of_fencing();
    assert!(nodes.publishes().await, "it waits for the sink");
    assert_eq!(fs::read(nodes.old(&mark_path("n0"))).unwrap(), mark);
}

#[tokio::test]
async fn two_nodes_of_five_that_were_away_in_a_move_do_not_vouch_for_each_other() {
    let mut nodes = Nodes::start(5).await;
    nodes.restart(2..5, "new").await;
    nodes.running.lock().unwrap().remove("n4");
    let partner = nodes.running.lock().unwrap()["n1"].clone();
    partner.0.health.lock().unwrap().is_shared = false;
    nodes.learn_of_fencing();
    assert!(!nodes.publishes().await);
    assert!(timeout(LIMIT, nodes.exit).await.unwrap().unwrap().to_string().contains("is not the one that"));
}

#[tokio::test]
async fn a_node_that_starts_with_a_wrong_sink_or_none_keeps_no_other_from_publishing() {
    for count in [2, 3] {
        let mut nodes = Nodes::start(count).await;
        nodes.restart(1..2, "wrong").await;
        nodes.running.lock().unwrap()["n1"].0.health.lock().unwrap().is_shared = false;
        nodes.learn_of_boot();
        assert!(nodes.publishes().await);
    }
}

#[tokio::test]
async fn a_node_that_never_noticed_an_outage_stops_when_the_others_have_moved_in_it() {
    let mut nodes = Nodes::start(3).await;
    nodes.restart(1..3, "new").await;
    let moved = nodes.running.lock().unwrap().split_off("n1");
    nodes.running.lock().unwrap().extend(moved.clone());
    let set_sure =
        |is_sure| moved.values().for_each(|node| node.0.health.lock().unwrap().is_shared = is_sure);
    set_sure(false);
    nodes.learn_of_boot();
    assert!(nodes.publishes().await, "no other sink is confirmed yet");
    set_sure(true);
    until("it stops", || !nodes.me.may_publish()).await;
    assert!(!nodes.publishes().await && !nodes.exit.is_finished());

    nodes.restart(1..3, "old").await;
    until("it goes on, since they are back", || nodes.me.may_publish()).await;
}

#[tokio::test]
async fn a_write_that_lasted_while_the_others_moved_does_not_count() {
    let mut nodes = Nodes::start(3).await;
    let me = nodes.me.clone();
    // It has begun, and is not looked at again until after the move.
    let mut write = Box::pin(me.publish("file", Bytes::new(), Duration::ZERO, false));
    while (&mut write).now_or_never().is_some() {
        write = Box::pin(me.publish("file", Bytes::new(), Duration::ZERO, false));
    }
    nodes.restart(1..3, "new").await;
    nodes.learn_of_boot();
    assert_eq!(write.await, None, "the file would be struck off");
    assert!(nodes.old("file").exists());
}

#[tokio::test]
async fn a_node_that_hears_of_a_boot_and_then_from_nobody_publishes_once_another_answers() {
    let mut nodes = Nodes::start(2).await;
    nodes.running.lock().unwrap().remove("n1");
    nodes.learn_of_boot();
    assert!(!nodes.publishes().await, "the other may have booted on another sink");
    nodes.restart(1..2, "old").await;
    let began = Instant::now();
    while !nodes.publishes().await {
        assert!(began.elapsed() < LIMIT, "it never publishes again");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// Peers whose next reads of a mark, this many, give an earlier one.
struct Cached(Direct, usize);

impl Witnesses for Cached {
    fn ask(
        &mut self,
        node: &NodeSpec,
        question: Question,
        limit: Duration,
    ) -> BoxFuture<'static, Option<Answer>> {
        if matches!(question, Question::Read(_)) && self.1 > 0 {
            self.1 -= 1;
            return Box::pin(async { Some(Answer { sees_mark: false, is_sure: true }) });
        }
        self.0.ask(node, question, limit)
    }
}

/// An open bug: see journal/bugs/sink-moved-while-a-node-is-away.md.
#[tokio::test]
#[should_panic(expected = "a node with the right sink has exited")]
async fn cached_reads_do_not_end_a_node_that_the_others_do_not_remember() {
    let mut nodes = Nodes::start(3).await;
    nodes.exit.abort();
    let (state, peers) = (Arc::new(nodes.cluster.clone()), Direct("n0".into(), nodes.running.clone()));
    let exit = tokio::spawn(nodes.me.clone().watch(move || state.clone(), Cached(peers, 6), Duration::MAX));
    nodes.restart(1..3, "old").await;
    let mark = nodes.me.0.mark.load(Relaxed);
    nodes.learn_of_fencing();
    until("it doubts its sink", || nodes.me.0.mark.load(Relaxed) != mark).await;
    until("it has decided", || exit.is_finished() || nodes.me.may_publish()).await;
    assert!(!exit.is_finished(), "a node with the right sink has exited");
}

#[tokio::test]
async fn a_mount_that_is_swapped_for_a_copy_in_a_moment_gets_no_records() {
    let mut nodes = Nodes::start(3).await;
    let [own, theirs, copy] = ["old", "theirs", "copy"].map(|name| nodes.dir.path().join(name));
    std::os::unix::fs::symlink(&own, &theirs).unwrap();
    nodes.restart(1..3, "theirs").await;
    let mut peers = Direct("n0".into(), nodes.running.clone());
    for other in &nodes.cluster.members[1..] {
        assert!(peers.ask(&other.spec, nodes.me.question(), LIMIT).await.unwrap().sees_mark);
    }
    assert!(std::process::Command::new("cp").arg("-a").args([&own, &copy]).status().unwrap().success());
    fs::remove_file(&theirs).unwrap();
    fs::rename(&own, &theirs).unwrap();
    fs::rename(&copy, &own).unwrap();
    let (mark, began) = (nodes.me.0.mark.load(Relaxed), Instant::now());
    nodes.learn_of_fencing();
    while nodes.me.0.mark.load(Relaxed) == mark {
        assert!(!nodes.publishes().await, "it publishes to a copy that no other node has");
        assert!(began.elapsed() < LIMIT, "it neither publishes nor asks");
        tokio::task::yield_now().await;
    }
}

#[tokio::test]
async fn a_node_goes_on_in_a_copy_that_all_nodes_have_been_given() {
    let nodes = Nodes::start(3).await;
    let [own, copy, gone] = ["old", "copy", "gone"].map(|name| nodes.dir.path().join(name));
    assert!(std::process::Command::new("cp").arg("-a").args([&own, &copy]).status().unwrap().success());
    fs::rename(&own, gone).unwrap();
    fs::rename(copy, &own).unwrap();
    assert!(!nodes.publishes().await, "it has not asked the others");
    until("the others have consented", || nodes.me.may_publish()).await;
    assert!(nodes.publishes().await);
}

/// Peers that never answer. It passes on how long each question may take.
struct Limits(tokio::sync::mpsc::UnboundedSender<Duration>);

impl Witnesses for Limits {
    fn ask(&mut self, _: &NodeSpec, _: Question, limit: Duration) -> BoxFuture<'static, Option<Answer>> {
        self.0.send(limit).unwrap();
        Box::pin(std::future::pending())
    }
}

#[tokio::test]
async fn a_node_whose_mark_was_slow_to_write_gives_the_others_twice_as_long_to_read_it() {
    const SLOW: Duration = Duration::from_millis(1100);
    let nodes = Nodes::start(2).await;
    let data_dir = TempDir::new().unwrap();
    let sink = NodeSink::open(nodes.me.files().address(), "n0", KEY, data_dir.path()).unwrap();
    // The write begins with a read of this file, and a pipe is read until its writer leaves.
    let memo = data_dir.path().join("sink");
    assert!(std::process::Command::new("mkfifo").arg(&memo).status().unwrap().success());
    std::thread::spawn(move || {
        let _writer = fs::File::create(&memo).unwrap();
        fs::remove_file(memo).unwrap();
        std::thread::sleep(SLOW);
    });
    let ((asked, mut limits), cluster) = (tokio::sync::mpsc::unbounded_channel(), Arc::new(nodes.cluster));
    tokio::spawn(sink.watch(move || cluster.clone(), Limits(asked), Duration::MAX));
    let limit = timeout(LIMIT, limits.recv()).await.unwrap().unwrap();
    assert!(limit >= 2 * SLOW && limit > ANSWER_TIMEOUT, "they get {limit:?}");
}
