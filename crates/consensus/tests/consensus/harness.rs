//! A cluster in one process, over real TLS on loopback. Each node has a runtime of its own, so that it can be
//! killed or paused like a process.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use crosstap_config::{Config, Identity, NodeEntry};
use crosstap_consensus::{Consensus, Error, Machine, Options, Peer, Readiness, SinkMarks};
use crosstap_net::Tls;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::watch;
use tokio::task::JoinHandle;

/// Only a test that has failed waits this long.
const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ledger {
    pub numbers: BTreeSet<u64>,
    pub peers: Vec<Peer>,
    /// All that have been among the peers.
    named: BTreeSet<String>,
    pub ballast: Vec<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    Add(u64, Bytes),
    SetPeers(Vec<Peer>),
}

impl Machine for Ledger {
    type Command = Command;

    fn apply(&mut self, command: &Command) {
        match command {
            Command::Add(number, _) => drop(self.numbers.insert(*number)),
            Command::SetPeers(peers) => {
                let before = std::mem::replace(&mut self.peers, peers.clone());
                self.named.extend(before.into_iter().map(|peer| peer.name));
            }
        }
    }

    fn peers(&self) -> Vec<Peer> {
        self.peers.clone()
    }

    fn has_retired(&self, name: &str) -> bool {
        self.named.contains(name) && self.peers.iter().all(|peer| peer.name != name)
    }
}

/// The marks in a sink. It has `None` while it is away.
pub struct Sink(pub Mutex<Option<BTreeSet<String>>>);

impl Sink {
    fn add(&self, name: &str) -> Result<(), String> {
        let mut marks = self.0.lock().unwrap();
        marks.as_mut().ok_or("the sink is away")?.insert(name.into());
        Ok(())
    }
}

impl SinkMarks for Sink {
    fn read(&self, _: crosstap_consensus::LoggedSink) -> BoxFuture<'_, Result<BTreeSet<String>, String>> {
        ready(self.0.lock().unwrap().clone().ok_or("the sink is away".into())).boxed()
    }

    fn add_voter(&self, name: &str) -> BoxFuture<'_, Result<(), String>> {
        ready(self.add(name)).boxed()
    }
}

/// The (caller, callee) pairs between which no request passes.
type Cuts = BTreeSet<(String, String)>;
type Running = Arc<Mutex<Option<(Handle, Consensus<Ledger>)>>>;

struct Node {
    tls: Tls,
    running: Running,
    runtime: Option<Runtime>,
    listener: Option<JoinHandle<()>>,
}

pub struct Cluster {
    /// Every node's present address, and whether it is a founding voter.
    pub peers: Vec<Peer>,
    /// The configuration that the next node to start will have.
    pub seeds: Vec<Peer>,
    pub ballast: Vec<u64>,
    pub threads_per_node: usize,
    /// The numbers whose proposals were confirmed.
    pub confirmed: BTreeSet<u64>,
    pub sink: Arc<Sink>,
    next_number: u64,
    nodes: Vec<Node>,
    cuts: watch::Sender<Cuts>,
    network: Runtime,
    dir: tempfile::TempDir,
}

pub fn name(node: usize) -> String {
    format!("n{node}")
}

#[track_caller]
pub fn wait_until(what: &str, mut done: impl FnMut() -> bool) {
    let began = Instant::now();
    while !done() {
        assert!(began.elapsed() < TIMEOUT, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(2));
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for (node, slot) in self.nodes.iter().enumerate().filter(|_| std::thread::panicking()) {
            if let Some((_, consensus)) =
                &*slot.running.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
            {
                let (readiness, leader) =
                    (consensus.readiness().borrow().clone(), consensus.leader().borrow().clone());
                let numbers = consensus.state().borrow().numbers.len();
                println!("node {node}: {readiness:?}, leader {leader:?}, {numbers} numbers");
            }
        }
    }
}

impl Cluster {
    /// Configures a cluster whose first nodes are the voters, and starts none of them.
    pub fn new(voters: usize, learners: usize) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let count = voters + learners;
        let entry = |node| NodeEntry {
            name: name(node),
            site: "main".into(),
            address: format!("127.0.0.1:{}", node + 1),
            voter: node < voters,
            metrics: None,
        };
        crosstap_config::create(
            dir.path(),
            &Config { nodes: (0..count).map(entry).collect(), ..Config::default() },
        )
        .unwrap();
        let config = Config::load(dir.path()).unwrap();
        let node = |node| Node {
            tls: Tls::new(&config.credentials(&Identity::Node(name(node))).unwrap()).unwrap(),
            running: Running::default(),
            runtime: None,
            listener: None,
        };
        let mut cluster = Self {
            peers: (0..count)
                .map(|node| Peer { name: name(node), address: String::new(), voter: node < voters })
                .collect(),
            seeds: Vec::new(),
            ballast: Vec::new(),
            threads_per_node: 1,
            confirmed: BTreeSet::new(),
            sink: Arc::new(Sink(Mutex::new(Some(BTreeSet::new())))),
            next_number: 0,
            nodes: (0..count).map(node).collect(),
            cuts: watch::Sender::default(),
            network: Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap(),
            dir,
        };
        (0..count).for_each(|node| cluster.change_address(node));
        cluster.seeds = cluster.peers.clone();
        cluster
    }

    /// A cluster in which every node is ready and has one confirmed command.
    pub fn running(voters: usize, learners: usize) -> Self {
        let mut cluster = Self::new(voters, learners);
        cluster.start(0..voters + learners);
        cluster.add(0);
        cluster.converge(0..voters + learners);
        cluster
    }

    /// Configures another machine with the node's name and credentials, at an address of its own, and gives its number.
    pub fn add_twin(&mut self, node: usize) -> usize {
        let (twin, tls) = (self.nodes.len(), self.nodes[node].tls.clone());
        self.nodes.push(Node { tls, running: Running::default(), runtime: None, listener: None });
        self.peers.push(self.peers[node].clone());
        self.change_address(twin);
        twin
    }

    /// Gives the node a new port. The port outlives the node, and hangs up on callers while the node is down.
    pub fn change_address(&mut self, node: usize) {
        let listener = self.network.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        self.peers[node].address = listener.local_addr().unwrap().to_string();
        let (tls, running, cuts) =
            (self.nodes[node].tls.clone(), self.nodes[node].running.clone(), self.cuts.subscribe());
        let task = self.network.spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                if let Some((runtime, consensus)) = running.lock().unwrap().clone() {
                    runtime.spawn(serve(
                        socket.into_std().unwrap(),
                        tls.clone(),
                        name(node),
                        consensus,
                        cuts.clone(),
                    ));
                }
            }
        });
        if let Some(old) = self.nodes[node].listener.replace(task) {
            old.abort();
        }
    }

    pub fn start(&mut self, nodes: impl IntoIterator<Item = usize>) {
        nodes.into_iter().for_each(|node| self.start_with(node, false));
    }

    pub fn start_with(&mut self, node: usize, force_vote: bool) {
        let mut builder = Builder::new_multi_thread();
        let runtime = builder
            .worker_threads(self.threads_per_node)
            .thread_name(name(node))
            .enable_all()
            .build()
            .unwrap();
        let options = Options {
            dir: self.dir(node),
            name: self.peers[node].name.clone(),
            tls: self.nodes[node].tls.clone(),
            seeds: self.seeds.clone(),
            founding: Default::default(),
            marks: self.sink.clone(),
            genesis: Ledger {
                numbers: BTreeSet::new(),
                peers: self.seeds.clone(),
                named: BTreeSet::new(),
                ballast: self.ballast.clone(),
            },
            force_vote,
        };
        let consensus = runtime.block_on(Consensus::start(options)).unwrap();
        *self.nodes[node].running.lock().unwrap() = Some((runtime.handle().clone(), consensus));
        self.nodes[node].runtime = Some(runtime);
    }

    pub fn kill(&mut self, nodes: impl IntoIterator<Item = usize>) {
        for node in nodes {
            drop(self.nodes[node].runtime.take());
            self.nodes[node].running.lock().unwrap().take();
            let dir = fs::File::open(self.dir(node)).unwrap();
            wait_until("the directory is free", || dir.try_lock().is_ok());
            dir.unlock().unwrap();
        }
    }

    /// Freezes the node until the returned value is dropped.
    pub fn pause(&self, node: usize) -> impl Sized + use<> {
        let (resume, resumed) = mpsc::channel::<()>();
        let (paused, is_paused) = mpsc::channel();
        self.spawn(node, async move { paused.send(()).map(|()| resumed.recv()) });
        is_paused.recv().unwrap();
        resume
    }

    /// Cuts these nodes off from the others. Links that the cut catches never speak again.
    pub fn isolate(&self, side: &[usize]) {
        let others = (0..self.nodes.len()).filter(|node| !side.contains(node));
        self.cut(others.flat_map(|other| side.iter().flat_map(move |&node| [(node, other), (other, node)])));
    }

    pub fn cut(&self, pairs: impl IntoIterator<Item = (usize, usize)>) {
        self.cuts
            .send_replace(pairs.into_iter().map(|(caller, callee)| (name(caller), name(callee))).collect());
    }

    pub fn heal(&self) {
        self.cut([]);
    }

    pub fn dir(&self, node: usize) -> PathBuf {
        self.dir.path().join(name(node))
    }

    pub fn log_file(&self, node: usize) -> PathBuf {
        self.dir(node).join("raft.log")
    }

    pub fn wipe(&self, node: usize) {
        fs::remove_dir_all(self.dir(node)).unwrap();
    }

    pub fn node(&self, node: usize) -> Consensus<Ledger> {
        self.nodes[node].running.lock().unwrap().as_ref().expect("the node is running").1.clone()
    }

    pub fn spawn<T: Send + 'static>(
        &self,
        node: usize,
        task: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<T> {
        self.nodes[node].runtime.as_ref().expect("the node is running").spawn(task)
    }

    pub fn join<T>(&self, task: JoinHandle<T>) -> T {
        self.network.block_on(async { tokio::time::timeout(TIMEOUT, task).await }).unwrap().unwrap()
    }

    pub fn propose(&self, node: usize, command: Command) -> JoinHandle<Result<(), Error>> {
        let consensus = self.node(node);
        self.spawn(node, async move { consensus.propose(command).await })
    }

    #[track_caller]
    pub fn commit(&self, node: usize, command: Command) {
        wait_until("a command is committed", || match self.join(self.propose(node, command.clone())) {
            Err(Error::Unconfirmed(_)) => false,
            outcome => outcome.map(|()| true).unwrap(),
        });
    }

    /// Commits one new number through the node.
    #[track_caller]
    pub fn add(&mut self, node: usize) {
        self.add_many(node, 1, 0);
    }

    #[track_caller]
    pub fn add_many(&mut self, node: usize, count: u64, bytes_each: usize) {
        let numbers: Vec<_> = (self.next_number..self.next_number + count).collect();
        self.next_number += count;
        let command = |number| Command::Add(number, vec![0; bytes_each].into());
        for numbers in numbers.chunks(20) {
            let proposals: Vec<_> =
                numbers.iter().map(|&number| (number, self.propose(node, command(number)))).collect();
            for (number, proposal) in proposals {
                if self.join(proposal).is_err() {
                    self.commit(node, command(number));
                }
            }
        }
        self.confirmed.extend(numbers);
    }

    pub fn state(&self, node: usize) -> Arc<Ledger> {
        self.node(node).state().borrow().clone()
    }

    pub fn readiness(&self, node: usize) -> Readiness {
        self.node(node).readiness().borrow().clone()
    }

    pub fn leader_seen_by(&self, node: usize) -> Option<usize> {
        self.node(node).leader().borrow().as_ref().map(|name| name[1..].parse().unwrap())
    }

    /// Waits until node 0 knows a leader, and returns it with the other nodes below `voters`.
    pub fn roles(&self, voters: usize) -> (usize, Vec<usize>) {
        let mut leader = None;
        wait_until("there is a leader", || {
            leader = self.leader_seen_by(0);
            leader.is_some()
        });
        (leader.unwrap(), (0..voters).filter(|&node| Some(node) != leader).collect())
    }

    /// Waits until these nodes are ready and have the same state, with every confirmed number in it.
    #[track_caller]
    pub fn converge(&self, nodes: impl IntoIterator<Item = usize>) {
        let nodes: Vec<_> = nodes.into_iter().collect();
        for &node in &nodes {
            wait_until(&format!("node {node} is ready"), || self.readiness(node) == Readiness::Ready);
            // A node that has joined does this, if the sink is there.
            _ = self.sink.add(&self.peers[node].name);
        }
        wait_until("the nodes agree and have lost nothing", || {
            let first = self.state(nodes[0]);
            first.numbers.is_superset(&self.confirmed) && nodes.iter().all(|&node| self.state(node) == first)
        });
    }
}

async fn serve(
    socket: std::net::TcpStream,
    tls: Tls,
    me: String,
    consensus: Consensus<Ledger>,
    mut cuts: watch::Receiver<Cuts>,
) {
    let Ok((Identity::Node(caller), _, link)) = tls.accept(TcpStream::from_std(socket).unwrap()).await else {
        return;
    };
    let pair = (caller.clone(), me);
    if cuts.borrow().contains(&pair) {
        return;
    }
    let mut serving = std::pin::pin!(consensus.serve(caller, link));
    tokio::select! {
        biased;
        _ = cuts.wait_for(|cuts| cuts.contains(&pair)) => {}
        () = &mut serving => return,
    }
    std::future::pending().await
}
