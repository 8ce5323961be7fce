//! A cluster of real `crosstap node` processes on loopback, for `demo`, `up`, `bench` and tests.
//!
//! Every call blocks, so none may be made from async code. No node outlives its [`LocalCluster`] or the
//! process that holds it, however that ends. Other tests and the fault test use [`Process`] on its own.

mod process;

use std::ffi::OsString;
use std::fs::{self, File, TryLockError};
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use crosstap_config::{Config, FILE_NAME, NodeEntry};
use crosstap_net::AdminClient;
use crosstap_protocol::admin::Admin;
use crosstap_protocol::status::Status;
use process::CLEAN_STOP;
pub use process::{Process, ProcessUsage};
use rustix::process::Signal;
use tokio::net::TcpSocket;
use tokio::runtime::Runtime;

/// A local cluster's shards: enough for a few dozen workers. Every shard costs every tap a little, even when it is
/// idle.
pub const DEFAULT_SHARDS: u16 = 96;
const MAX_NODES: usize = 200;
/// Marks a directory as a local cluster's, and is locked while that runs.
const LOCK_FILE: &str = "local.lock";
const POLL: Duration = Duration::from_millis(100);
const STARTUP: Duration = Duration::from_secs(60);

/// How the nodes are run.
#[derive(Clone, Debug)]
pub struct Launch {
    /// The `crosstap` binary.
    pub program: PathBuf,
    /// Per node. By default the nodes share half of the machine.
    pub memory_bytes: Option<u64>,
    /// Per node. By default the nodes share the machine's cores.
    pub workers: Option<usize>,
}

impl Launch {
    pub fn new(program: impl Into<PathBuf>) -> Launch {
        Launch { program: program.into(), memory_bytes: None, workers: None }
    }
}

pub struct LocalCluster {
    pub config: Config,
    /// The nodes' processes, in the order of `config.nodes`.
    pub nodes: Vec<Process>,
    /// Whether a node that exits by itself is only a warning while the others can carry on.
    pub survives_failures: bool,
    admin: AdminClient,
    runtime: Runtime,
    _ports: Vec<TcpSocket>,
    _lock: File,
}

impl LocalCluster {
    /// Creates a cluster of `nodes` nodes, each in a site of its own, and waits until it serves.
    /// `dir` must be new or empty. `settings` gives everything except the nodes.
    pub fn create(
        dir: &Path,
        nodes: usize,
        settings: Config,
        launch: &Launch,
    ) -> anyhow::Result<LocalCluster> {
        LocalCluster::launch(dir, nodes, settings, launch)?.serving()
    }

    /// [`create`](Self::create) without the wait, for a caller that has work to do before it calls [`serving`](Self::serving).
    pub fn launch(
        dir: &Path,
        nodes: usize,
        mut settings: Config,
        launch: &Launch,
    ) -> anyhow::Result<LocalCluster> {
        ensure!((1..=MAX_NODES).contains(&nodes), "--nodes {nodes} is not from 1 to {MAX_NODES}");
        let is_used = fs::read_dir(dir).is_ok_and(|mut entries| entries.next().is_some());
        ensure!(
            !is_used,
            "{} is not empty, and nothing is ever mixed or overwritten: choose another --dir",
            dir.display()
        );
        let ports =
            (0..2 * nodes).map(|_| reserve_port()).collect::<Result<Vec<_>, _>>().context("no free port")?;
        for (number, ports) in (1..).zip(ports.chunks(2)) {
            let (name, site, address) =
                (format!("n{number}"), format!("site{number}"), ports[0].local_addr()?.to_string());
            let metrics = Some(ports[1].local_addr()?.to_string());
            settings.nodes.push(NodeEntry { name, site, address, voter: false, metrics });
        }
        settings.choose_voters();
        settings.memory = launch.memory_bytes.or(settings.memory);
        crosstap_config::create(dir, &settings)?;
        LocalCluster::start(dir, launch, ports)
    }

    /// Whether `dir` holds a cluster that [`create`](Self::create) made.
    pub fn exists(dir: &Path) -> bool {
        dir.join(LOCK_FILE).exists()
    }

    /// Starts the cluster in `dir` again, and waits until it serves.
    pub fn resume(dir: &Path, launch: &Launch) -> anyhow::Result<LocalCluster> {
        ensure!(LocalCluster::exists(dir), "{} holds no local cluster", dir.display());
        LocalCluster::start(dir, launch, Vec::new())?.serving()
    }

    fn start(dir: &Path, launch: &Launch, ports: Vec<TcpSocket>) -> anyhow::Result<LocalCluster> {
        let config = Config::load(dir)?;
        let lock = File::create(dir.join(LOCK_FILE)).with_context(|| dir.display().to_string())?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => {
                bail!("the cluster in {} is already running", dir.display())
            }
            locked => locked.with_context(|| format!("cannot lock {}", dir.display()))?,
        }
        let count = config.nodes.len();
        let memory_bytes = match launch.memory_bytes.or(config.memory) {
            Some(bytes) => bytes,
            None => crosstap_host::memory::default_budget_bytes()? / count as u64,
        };
        let workers = launch.workers.unwrap_or(std::thread::available_parallelism()?.get().div_ceil(count));
        let start_node = |NodeEntry { name, .. }: &NodeEntry| {
            let mut command = Command::new(&launch.program);
            let data_dir = config.dir.join("data").join(name);
            command.args(node_arguments(&config.dir, name, &data_dir, &memory_bytes.to_string(), workers));
            // In a process group of its own, a node misses Ctrl-C, so the parent can stop its taps first.
            command.process_group(0);
            Process::spawn("node", name, command, config.dir.join(format!("{name}.log")))
        };
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        Ok(LocalCluster {
            admin: AdminClient::new(&config)?,
            nodes: config.nodes.iter().map(start_node).collect::<Result<_, _>>()?,
            survives_failures: false,
            config,
            runtime,
            _ports: ports,
            _lock: lock,
        })
    }

    /// Waits until every node is up and the cluster serves.
    pub fn serving(mut self) -> anyhow::Result<LocalCluster> {
        let serves = |status: &Status| status.ready && status.nodes.iter().all(|node| node.up);
        self.wait_for("start serving", STARTUP, serves)?;
        Ok(self)
    }

    /// What `--config` takes.
    pub fn config_path(&self) -> PathBuf {
        self.config.dir.join(FILE_NAME)
    }

    /// Runs async work, such as reading the sink.
    pub fn block_on<T>(&self, work: impl Future<Output = T>) -> T {
        self.runtime.block_on(work)
    }

    pub fn status(&self) -> anyhow::Result<Status> {
        self.block_on(self.admin.status())
    }

    pub fn change(&self, change: Admin) -> anyhow::Result<()> {
        self.block_on(self.admin.change(change))
    }

    /// Fails if a node has exited without being told to, unless the cluster survives that.
    pub fn check_nodes(&mut self) -> anyhow::Result<()> {
        for index in 0..self.nodes.len() {
            let Err(failure) = self.nodes[index].check() else { continue };
            self.nodes[index].kill()?;
            if !(self.survives_failures && self.can_commit()) {
                return Err(failure);
            }
            tracing::warn!("the other nodes carry on, since {failure:#}");
        }
        Ok(())
    }

    /// Whether the running nodes are a majority of the voters and have two disks.
    fn can_commit(&self) -> bool {
        let running = || self.config.nodes.iter().zip(&self.nodes).filter(|(_, node)| node.pid().is_some());
        let voters = self.config.nodes.iter().filter(|entry| entry.voter).count();
        running().count() >= 2 && 2 * running().filter(|(entry, _)| entry.voter).count() > voters
    }

    /// Polls until the status is `wanted`. `what` completes "the cluster did not" in the error.
    pub fn wait_for(
        &mut self,
        what: &str,
        limit: Duration,
        mut wanted: impl FnMut(&Status) -> bool,
    ) -> anyhow::Result<Status> {
        let began = Instant::now();
        loop {
            let LocalCluster { nodes, admin, runtime, .. } = self;
            let failure = async {
                while nodes.iter_mut().all(|node| node.check().is_ok()) {
                    tokio::time::sleep(POLL).await;
                }
            };
            let status = runtime.block_on(async {
                tokio::select! {
                    status = admin.status_now() => status.ok(),
                    () = failure => None,
                }
            });
            self.check_nodes()?;
            if let Some(status) = status.filter(&mut wanted) {
                return Ok(status);
            }
            if began.elapsed() > limit {
                bail!(
                    "the cluster did not {what} within {limit:?}; its logs are in {}",
                    self.config.dir.display()
                );
            }
            std::thread::sleep(POLL);
        }
    }

    /// Waits until every tap has ended and every record is in the sink.
    pub fn wait_until_finished(&mut self) -> anyhow::Result<Status> {
        self.wait_for("export its last records", Duration::from_secs(300), |status| status.finished)
    }

    /// Stops every node cleanly. Dropping the cluster kills them instead.
    pub fn stop(mut self) -> anyhow::Result<()> {
        self.check_nodes()?;
        for node in self.nodes.iter_mut().filter(|node| node.pid().is_some()) {
            // A node that someone has paused is woken, so that it can stop.
            node.signal(Signal::CONT)?;
            node.signal(Signal::TERM)?;
        }
        self.nodes.iter_mut().try_for_each(|node| node.finish(CLEAN_STOP))
    }
}

/// The arguments of `crosstap` that run a node as a [`Process`].
pub fn node_arguments(
    config_dir: &Path,
    name: &str,
    data_dir: &Path,
    memory: &str,
    workers: usize,
) -> Vec<OsString> {
    let workers = workers.to_string();
    let words = ["node", "--exit-with-parent", "--name", name, "--memory", memory, "--workers", &workers];
    let paths = ["--config".into(), config_dir.join(FILE_NAME).into(), "--data".into(), data_dir.into()];
    words.into_iter().map(OsString::from).chain(paths).collect()
}

/// A socket that is bound but does not listen keeps the kernel from giving its port to anyone else, while
/// a node that asks for that port can still have it, also after a restart.
pub fn reserve_port() -> std::io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind(SocketAddr::from((Ipv4Addr::LOCALHOST, 0)))?;
    Ok(socket)
}
