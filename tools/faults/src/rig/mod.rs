//! A cluster of real processes with live taps and a watcher, and the handles to break it.

pub mod command;
pub mod network;
pub mod pause;

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use command::run;
use crosstap_config::{Config, FILE_NAME, NodeEntry, TapEntry};
use crosstap_local::{Process, node_arguments};
use crosstap_net::AdminClient;
use crosstap_protocol::status::Status;
use crosstap_testkit::S3Server;
use crosstap_timing::{CaptureTime, Micros, SECOND};
use crosstap_traffic::{Profile, Traffic};
use network::{Network, TAPS};
use pause::Pause;
use tokio::runtime::Runtime;

use crate::evidence::{CLUSTER, HISTORIES, NOTES, Note, VERSION, append_line, now};

/// The process and host of the last tap, which is the one that scenarios inject faults into. [`TAPS`] runs the others.
pub const TAP: &str = "tap";
/// The option of a tap with nothing special about it.
pub const ON_TIME: &str = "--lag=0s";
const WATCHER: &str = "watcher";
const SITES: usize = 3;
/// Fewer than the default, since the history has a line for every slice.
const SHARDS: u16 = 96;
/// The watcher waits this long after the traffic for the last record, which is past its deadline.
const LINGER: Micros = Micros::from_secs(35);
const TIMEOUT: Duration = Duration::from_secs(60);

/// How a run starts.
#[derive(Clone, Copy, Debug)]
pub struct Setup {
    pub seconds: u64,
    /// Further settings of the traffic profile, each after a comma.
    pub traffic: &'static str,
    pub nodes: usize,
    pub memory: &'static str,
    /// Each node gets a network namespace, and a data directory that is a small file system.
    pub isolated: bool,
    /// Isolated hosts use Cubic, whatever the machine's congestion control is.
    pub uses_cubic: bool,
    pub s3: bool,
    /// Further options for the last tap's agent. With `None` it is not declared, and does not run.
    pub last_tap: Option<&'static str>,
    /// Whether a whole site's share of the taps runs with the last tap.
    pub tap_site: bool,
    pub max_lag: Duration,
    pub failure_timeout: Duration,
}

/// The binaries that a run starts.
pub struct Programs {
    pub crosstap: PathBuf,
    /// `crosstap-faults`, which is the watcher.
    pub faults: PathBuf,
}

pub struct Rig {
    pub config: Config,
    pub network: Network,
    pub runtime: Runtime,
    pub profile: Profile,
    pub dir: PathBuf,
    setup: Setup,
    programs: Programs,
    admin: AdminClient,
    processes: BTreeMap<String, Process>,
    pub s3: Option<S3Server>,
}

impl Rig {
    /// Starts everything in `dir`, which must be new.
    pub fn start(dir: &Path, programs: Programs, profile: &Profile, setup: Setup) -> anyhow::Result<Rig> {
        ensure!(programs.crosstap.exists(), "build {} first", programs.crosstap.display());
        fs::create_dir(dir).with_context(|| dir.display().to_string())?;
        fs::create_dir(dir.join(HISTORIES))?;
        let profile = profile.with(&format!("duration={}s{}", setup.seconds, setup.traffic))?;
        let mut network =
            if setup.isolated { Network::routed(setup.uses_cubic)? } else { Network::Loopback(Vec::new()) };
        network.add_host(TAPS)?;
        network.add_host(TAP)?;
        let s3 = setup.s3.then(|| S3Server::start().context("this needs SeaweedFS's `weed`")).transpose()?;

        let traffic = Traffic::new(&profile);
        let taps = traffic.tap_names().into_iter().zip(traffic.tap_sites());
        let taps = taps.take(profile.taps() - usize::from(setup.last_tap.is_none()));
        let mut config = Config {
            shards: SHARDS,
            max_lag: setup.max_lag,
            failure_timeout: setup.failure_timeout,
            nodes: (0..setup.nodes).map(|at| node_entry(at, &mut network)).collect::<Result<_, _>>()?,
            taps: taps.map(|(name, site)| TapEntry { name, site }).collect(),
            ..Config::default()
        };
        if s3.is_some() {
            config.sink = format!("s3://{}/faults", S3Server::BUCKET);
        }
        config.choose_voters();
        crosstap_config::create(&dir.join(CLUSTER), &config)?;
        let config = Config::load(&dir.join(CLUSTER))?;
        let mut rig = Rig {
            admin: AdminClient::new(&config)?,
            config,
            network,
            runtime: tokio::runtime::Builder::new_current_thread().enable_all().build()?,
            profile,
            dir: std::path::absolute(dir)?,
            setup,
            programs,
            processes: BTreeMap::new(),
            s3,
        };
        rig.nodes().iter().try_for_each(|name| rig.launch_node(name))?;
        rig.wait_for("start", |status| status.ready && status.nodes.iter().all(|node| node.up))?;
        rig.launch_traffic().map(|()| rig)
    }

    fn launch_node(&mut self, name: &str) -> anyhow::Result<()> {
        fs::create_dir_all(self.data_dir(name))?;
        if self.setup.isolated {
            run(Command::new("mount")
                .args(["-t", "tmpfs", "-o", "size=256m", name])
                .arg(self.data_dir(name)))?;
        }
        let command = self.node_command(name, &self.config.dir);
        self.launch(name, command)
    }

    pub fn node_command(&self, name: &str, config_dir: &Path) -> Command {
        let mut command = self.crosstap(name);
        command.args(node_arguments(config_dir, name, &self.data_dir(name), self.setup.memory, 2));
        command
    }

    fn launch_traffic(&mut self) -> anyhow::Result<()> {
        self.profile = self.profile.starting_at(now().floor(SECOND) + 4 * SECOND)?;
        self.note(Note::Traffic { version: VERSION, profile: self.profile.to_string() })?;
        let mut watcher = Command::new(&self.programs.faults);
        let until = (self.profile.end() + LINGER).since_zero().as_secs();
        watcher.arg("watch").arg(&self.dir).arg(format!("--until={until}"));
        watcher.envs(self.s3.iter().flat_map(S3Server::settings));
        self.launch(WATCHER, watcher)?;
        let (names, last) = (Traffic::new(&self.profile).tap_names(), self.last_taps());
        self.launch_taps(TAPS, &names[..names.len() - last.len()].join(","), ON_TIME)?;
        self.setup.last_tap.map_or(Ok(()), |option| self.launch_taps(TAP, &last.join(","), option))
    }

    pub fn launch_taps(&mut self, process: &str, names: &str, option: &str) -> anyhow::Result<()> {
        let mut command = self.crosstap(if process == TAP { TAP } else { TAPS });
        command.args(["tap", "--live", "--name", names, "--generate", &self.profile.to_string()]);
        command.args(option.split(' '));
        command.arg("--history").arg(self.dir.join(HISTORIES).join(format!("{process}.jsonl")));
        self.launch(process, command)
    }

    pub fn launch(&mut self, name: &str, command: Command) -> anyhow::Result<()> {
        self.processes.insert(
            name.into(),
            Process::spawn("process", name, command, self.dir.join(format!("{name}.log")))?,
        );
        Ok(())
    }

    /// Describes one more node in the configuration, issues its credentials, declares it and starts it.
    pub fn add_node(&mut self) -> anyhow::Result<String> {
        let NodeEntry { name, site, address, .. } = node_entry(self.config.nodes.len(), &mut self.network)?;
        let path = self.config.dir.join(FILE_NAME);
        let entry =
            format!("\n[[node]]\nname = {name:?}\nsite = {site:?}\naddress = {address:?}\nvoter = false\n");
        fs::File::options().append(true).open(&path)?.write_all(entry.as_bytes())?;
        self.config = Config::load(&path)?;
        self.operate(&["init", &self.config.dir.to_string_lossy(), "--issue-node", &name])?;
        self.operate(&["admin", "add-node", &name])?;
        self.launch_node(&name).map(|()| name)
    }

    /// Waits for the taps and the watcher to end. No node may have exited by itself.
    pub fn finish(mut self) -> anyhow::Result<()> {
        let left = (self.profile.end() + LINGER).saturating_since(now()).to_duration();
        self.process(WATCHER).finish(left + TIMEOUT)?;
        for taps in [TAPS, TAP] {
            self.process(taps).finish(Duration::from_secs(5))?;
        }
        self.nodes().iter().try_for_each(|name| self.process(name).check())
    }

    /// Sleeps until this far into the traffic.
    pub fn at(&self, seconds: u64) {
        let time = self.profile.start() + seconds * SECOND;
        std::thread::sleep(time.saturating_since(now()).to_duration());
    }

    pub fn note(&self, note: Note) -> anyhow::Result<()> {
        append_line(&self.dir.join(NOTES), &note)
    }

    /// Notes a fault that begins now, and returns the time.
    pub fn fault(&self, what: &str) -> anyhow::Result<CaptureTime> {
        let wall = now();
        self.note(Note::Fault { what: what.into(), wall, failover: false }).map(|()| wall)
    }

    /// Notes a fault that begins now, and from which the cluster must fail over in time.
    pub fn failure(&self, what: &str) -> anyhow::Result<()> {
        self.note(Note::Fault { what: what.into(), wall: now(), failover: true })
    }

    /// Runs a `crosstap` command as an operator would.
    pub fn operate(&self, arguments: &[&str]) -> anyhow::Result<()> {
        run(Command::new("timeout")
            .arg(TIMEOUT.as_secs().to_string())
            .arg(&self.programs.crosstap)
            .args(arguments)
            .env("CROSSTAP_CONFIG", self.config.dir.join(FILE_NAME)))
    }

    /// `what` completes "the cluster did not" in the error.
    pub fn wait_for(&self, what: &str, wanted: impl Fn(&Status) -> bool) -> anyhow::Result<Status> {
        let began = Instant::now();
        loop {
            if let Some(status) = self.runtime.block_on(self.admin.status_now()).ok().filter(&wanted) {
                return Ok(status);
            }
            ensure!(began.elapsed() < TIMEOUT, "the cluster did not {what} within {TIMEOUT:?}");
            std::thread::sleep(Duration::from_millis(100));
        }
    }

    /// Waits until `crosstap status` says that the next node may be restarted.
    pub fn await_go_ahead(&self) -> anyhow::Result<()> {
        self.await_go_ahead_for(TIMEOUT)
    }

    pub fn await_go_ahead_for(&self, limit: Duration) -> anyhow::Result<()> {
        let began = Instant::now();
        while !self.runtime.block_on(self.admin.fresh_status()).is_ok_and(|status| status.may_restart) {
            ensure!(began.elapsed() < limit, "the cluster gave no go-ahead within {limit:?}");
            std::thread::sleep(Duration::from_millis(20));
        }
        Ok(())
    }

    pub fn process(&mut self, name: &str) -> &mut Process {
        self.processes.get_mut(name).expect("scenarios name only what they have launched")
    }

    pub fn pause(&mut self, name: &str) -> anyhow::Result<Pause> {
        let process = self.process(name);
        process.check()?;
        Pause::begin(process.pid().with_context(|| format!("{process} is not running"))?)
    }

    pub fn nodes(&self) -> Vec<String> {
        self.config.nodes.iter().map(|node| node.name.clone()).collect()
    }

    pub fn last_tap(&self) -> String {
        Traffic::new(&self.profile).tap_names().pop().expect("a profile has taps")
    }

    /// Those that [`TAP`] runs.
    pub fn last_taps(&self) -> Vec<String> {
        let mut names = Traffic::new(&self.profile).tap_names();
        let count = if self.setup.tap_site { names.len().div_ceil(SITES) } else { 1 };
        names.split_off(names.len() - count)
    }

    /// Notes that [`TAP`] has been silent from then until now.
    pub fn note_silent(&self, from: CaptureTime) -> anyhow::Result<()> {
        let until = now();
        self.last_taps().into_iter().try_for_each(|tap| self.note(Note::TapSilent { tap, from, until }))
    }

    pub fn data_dir(&self, node: &str) -> PathBuf {
        self.dir.join("data").join(node)
    }

    pub fn crosstap(&self, host: &str) -> Command {
        let mut command = self.network.command(host, &self.programs.crosstap);
        command.env("CROSSTAP_CONFIG", self.config.dir.join(FILE_NAME));
        command.envs(self.s3.iter().flat_map(S3Server::settings));
        command
    }
}

fn node_entry(index: usize, network: &mut Network) -> anyhow::Result<NodeEntry> {
    let (name, site) = (format!("n{}", index + 1), format!("site{}", index % SITES + 1));
    Ok(NodeEntry { address: network.add_host(&name)?, name, site, voter: false, metrics: None })
}
