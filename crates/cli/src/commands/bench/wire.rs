//! `crosstap bench --wire`: the traffic crosses interfaces into agents that are processes of their own.
//!
//! It speaks to the cluster only through the program's commands, so that program may be another release.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use crosstap_agent::wall_time;
use crosstap_config::Config;
use crosstap_local::{Launch, LocalCluster, Process};
use crosstap_mirror::{Encapsulation, MirrorPort, Sent, TUNNEL_ENDS};
use crosstap_sink::Sink;
use crosstap_timing::SECOND;
use crosstap_traffic::{Profile, Traffic};
use serde::Deserialize;

use super::check::check;
use super::kernel_threads::KernelThreads;
use super::table::{print_cpu, row};
use crate::{agents, process};

/// The taps and routes of the plain benchmark, at half its rate. Packet rings could take no more on 32 cores.
pub const WORKLOAD: &str = "full,scale=0.005,taps=14,duration=50s";
/// A queue's sender must keep up even while each frame costs it 4 µs.
const QUEUE_FRAMES_PER_S: u64 = 250_000;
const MOST_QUEUES: u64 = 32;
/// Each agent has its default rings, unless all together would take more than this.
const ALL_RINGS_BYTES: usize = 2 << 30;
const POLL: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
#[command(next_help_heading = "Through interfaces")]
pub struct WireArgs {
    // Counts the kernel's capture too, which is the larger part of the cost with packet rings. Off, since it
    // needs root and many cores. Turn it on to size a tap, or to compare releases. See journal/from-the-wire.md.
    /// Send the frames through veths into agents of their own, and count the kernel's capture too. It needs root and `ip`
    #[arg(long, conflicts_with = "flat_out")]
    pub wire: bool,
    /// The crosstap that runs as nodes and agents [default: this one]
    #[arg(long, value_name = "FILE", requires = "wire")]
    program: Option<PathBuf>,
    /// What is around each frame
    #[arg(long, value_name = "KIND", value_enum, default_value_t, requires = "wire")]
    encapsulation: Encapsulation,
    /// Each interface's queues, which have a sending thread each [default: one for 250,000 frames a second]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..=MOST_QUEUES), requires = "wire")]
    queues: Option<u64>,
    /// Further options for each `crosstap tap`
    #[arg(last = true, value_name = "TAP OPTIONS", requires = "wire")]
    tap_options: Vec<String>,
}

/// The part of `status --json` that is needed here.
#[derive(Deserialize)]
struct Status {
    ready: bool,
    finished: bool,
    totals: Totals,
    nodes: Vec<NodeStatus>,
    taps: Vec<TapStatus>,
}

#[derive(Deserialize)]
struct Totals {
    records: u64,
    committed_bytes: u64,
}

#[derive(Deserialize)]
struct NodeStatus {
    up: bool,
}

#[derive(Deserialize)]
struct TapStatus {
    watermark_us: Option<u64>,
    books: Option<Books>,
}

#[derive(Deserialize)]
struct Books {
    counted: u64,
    refused: u64,
    dropped: u64,
    pending: u64,
    capture_drops: u64,
    sent_bytes: u64,
}

impl Status {
    fn sum(&self, entry: fn(&Books) -> u64) -> u64 {
        self.taps.iter().filter_map(|tap| tap.books.as_ref()).map(entry).sum()
    }

    fn accounted_frames(&self) -> u64 {
        self.sum(|books| books.counted + books.refused + books.dropped + books.capture_drops)
    }
}

/// The processes under test.
struct Deployment<'a> {
    program: PathBuf,
    agents: Vec<Process>,
    cluster: LocalCluster,
    stop: &'a AtomicBool,
}

impl Deployment<'_> {
    fn command(&self, words: &[&str]) -> Command {
        let mut command = Command::new(&self.program);
        command.args(words).arg("--config").arg(self.cluster.config_path());
        command
    }

    /// `what` completes "the cluster did not" in the error.
    fn wait_for(&mut self, what: &str, wanted: impl Fn(&Status) -> bool) -> anyhow::Result<Status> {
        let began = Instant::now();
        loop {
            ensure!(!self.stop.load(Ordering::Relaxed), "stopped by a signal");
            self.cluster.check_nodes()?;
            self.agents.iter_mut().try_for_each(Process::check)?;
            let output = self.command(&["status", "--json"]).output()?;
            if let Some(status) = serde_json::from_slice(&output.stdout).ok().filter(&wanted) {
                return Ok(status);
            }
            if began.elapsed() > PATIENCE {
                let text = self.command(&["status"]).output()?;
                let text = String::from_utf8_lossy(&[text.stdout, text.stderr].concat()).into_owned();
                bail!("the cluster did not {what} within {PATIENCE:?}:\n{text}");
            }
            std::thread::sleep(POLL);
        }
    }

    fn start_agents(&mut self, ports: &[MirrorPort], args: &WireArgs) -> anyhow::Result<()> {
        let ring_bytes =
            crosstap_capture::InterfaceOptions::default().buffer_bytes.min(ALL_RINGS_BYTES / ports.len());
        for (tap, port) in self.cluster.config.taps.iter().zip(ports) {
            let mut command = self.command(&["tap", "--name", &tap.name, "--interface", &port.interface()]);
            if !args.tap_options.iter().any(|option| option.starts_with("--ring-size")) {
                command.arg(format!("--ring-size={ring_bytes}"));
            }
            if args.encapsulation.is_tunnel() {
                command.args(["--tunnel-ends", TUNNEL_ENDS]);
            }
            let log = self.cluster.config.dir.join(format!("{}.log", tap.name));
            self.agents.push(Process::spawn_once("tap", &tap.name, command.args(&args.tap_options), log)?);
        }
        self.wait_for("hear its taps", |status| {
            status.taps.iter().all(|tap| tap.watermark_us.is_some() && tap.books.is_some())
        })
        .map(drop)
    }

    /// Ends the taps for good, which lets every record leave.
    fn finish(&mut self) -> anyhow::Result<Status> {
        std::mem::take(&mut self.agents).iter_mut().try_for_each(Process::kill)?;
        let names = self.cluster.config.taps.iter().map(|tap| &tap.name);
        let output = self.command(&["admin", "retire-tap"]).args(names).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
        self.wait_for("export its last records", |status| status.finished)
    }
}

fn cpu_of(processes: &[Process]) -> anyhow::Result<Duration> {
    processes.iter().map(|process| Ok(process.usage()?.cpu)).sum()
}

pub fn run(
    args: &WireArgs,
    profile: &Profile,
    dir: &Path,
    nodes: usize,
    settings: Config,
    mut launch: Launch,
) -> anyhow::Result<()> {
    let taps = u8::try_from(profile.taps()).context("--wire takes at most 255 taps")?;
    let seconds = profile.duration().as_secs_f64();
    let tap_rate = Traffic::new(profile).estimated_frames() as f64 / seconds / f64::from(taps);
    let queues = args.queues.unwrap_or((tap_rate as u64).div_ceil(QUEUE_FRAMES_PER_S).clamp(1, MOST_QUEUES));
    crosstap_mirror::enter_namespace()?;
    process::allow_many_files()?;
    let ports = (0..taps).map(|tap| MirrorPort::create(tap, queues as usize, args.encapsulation));
    let mut ports = ports.collect::<Result<Vec<_>, _>>()?;

    launch.program = args.program.clone().unwrap_or(launch.program);
    let (cluster, stop) = (LocalCluster::launch(dir, nodes, settings, &launch)?, process::stop_flag()?);
    let mut deployment = Deployment { program: launch.program, agents: Vec::new(), cluster, stop: &stop };
    deployment.wait_for("start serving", |status| status.ready && status.nodes.iter().all(|node| node.up))?;
    deployment.start_agents(&ports, args)?;
    let have_xdp = ports.iter_mut().map(MirrorPort::match_twin).collect::<Result<Vec<_>, _>>()?;

    // The generator needs a moment for the connections that are open at the start.
    let profile = profile.starting_at(agents::soon() + SECOND)?;
    let traffic = Traffic::new(&profile);
    let (sent, before) = std::thread::scope(|scope| {
        let player = scope.spawn(|| crosstap_mirror::play(&traffic, &ports, &stop));
        std::thread::sleep(profile.start().saturating_since(wall_time().as_capture()).to_duration());
        let before = (cpu_of(&deployment.agents), cpu_of(&deployment.cluster.nodes), KernelThreads::read());
        (player.join().expect("a panic ends the process"), before)
    });
    let (sent, (agent_cpu, node_cpu, kernel_threads)) = (sent?, before);
    let is_settled =
        |status: &Status| status.accounted_frames() >= sent.frames && status.sum(|books| books.pending) == 0;
    let status =
        deployment.wait_for(&format!("account for the {} frames that were sent", sent.frames), is_settled)?;
    let agent_cpu = cpu_of(&deployment.agents)? - agent_cpu?;
    let totals = deployment.finish()?.totals;
    let node_cpu = cpu_of(&deployment.cluster.nodes)? - node_cpu?;
    let kernel_cpu = kernel_threads.cpu_since();
    let config = deployment.cluster.config.clone();
    deployment.cluster.stop()?;

    let path = if have_xdp.contains(&false) { "packet rings" } else { "XDP" };
    row("capture", format!("{path}, with {queues} queues for each tap"));
    print_sent(&sent, seconds);
    let counted = status.sum(|books| books.counted);
    ensure!(
        (counted, status.accounted_frames()) == (sent.frames, sent.frames),
        "of {} frames, {counted} were counted, {} refused, {} dropped, and {} lost by the capture",
        sent.frames,
        status.sum(|books| books.refused),
        status.sum(|books| books.dropped),
        status.sum(|books| books.capture_drops)
    );
    let sink = Sink::open_existing(&config.sink)?;
    let checked = check(&sink, &profile, &config, totals.records, counted, Some(sent.worst_lateness));
    row("checked", tokio::runtime::Runtime::new()?.block_on(checked)?);
    let packets = counted as f64;
    row("records", totals.records.to_string());
    row("wire bytes per packet", format!("{:.2}", status.sum(|books| books.sent_bytes) as f64 / packets));
    row(
        "commit bytes per packet",
        format!("{:.2}, on each of its disks", totals.committed_bytes as f64 / packets),
    );
    let tap_cores = (sent.capture_cpu() + agent_cpu).as_secs_f64() / seconds / f64::from(taps);
    row("cores for each tap", format!("{tap_cores:.2}, for the kernel's capture and the agent"));
    let rig_ns = 1e9 * sent.rig_cpu().as_secs_f64() / packets;
    let mut parts =
        vec![("kernel's capture", sent.capture_cpu()), ("agents' CPU", agent_cpu), ("nodes' CPU", node_cpu)];
    match kernel_cpu {
        Some(cpu) => parts.push(("kernel's threads", cpu)),
        None => row("kernel's threads", "not counted, since this process cannot see them".into()),
    }
    print_cpu(&parts, ("senders and veths", format!("{rig_ns:.0} ns a packet")), counted);
    Ok(())
}

fn print_sent(sent: &Sent, seconds: f64) {
    let (rate, late_ms) = (sent.frames as f64 / seconds / 1e6, sent.worst_lateness.as_secs_f64() * 1e3);
    row("frames sent", format!("{} at {rate:.2} M/s, none over {late_ms:.0} ms late", sent.frames));
}
