//! `crosstap bench`: a slice of full load through a real cluster, with every answer checked.
//!
//! Nodes are child processes. The agents run in this one, and reach the nodes over TLS as any agent does.
//! Traffic is paced at the speed of capture, so each commit covers as much time as it would in service.

mod check;
mod kernel_threads;
mod meter;
mod table;
mod wire;

use std::path::PathBuf;
use std::sync::atomic::Ordering;

use anstream::println;
use anyhow::{Context, ensure};
use crosstap_agent::{Faults, PlaybackPace, Source};
use crosstap_config::Config;
use crosstap_local::{Launch, LocalCluster};
use crosstap_sink::Sink;
use crosstap_traffic::Profile;

use self::check::check;
use self::meter::Meter;
use self::table::{print_cpu, row};
use self::wire::WireArgs;
use crate::agents::{self, AgentArgs};
use crate::arguments::LocalMemory;
use crate::{counters, process};

/// A hundredth of full load. With 14 taps and 96 shards, a slice holds 1,630 packets; at full load 1,530.
const WORKLOAD: &str = "full,scale=0.01,taps=14,duration=50s";

const SAMPLE_INTERVAL: std::time::Duration = std::time::Duration::from_millis(20);

#[derive(clap::Args)]
pub struct Args {
    /// The traffic [default: full,scale=0.01,taps=14,duration=50s, and half of that with --wire]
    #[arg(long, value_name = "PROFILE")]
    profile: Option<Profile>,
    /// Packets per connection, in place of the profile's
    #[arg(long, value_name = "N")]
    packets: Option<u32>,
    /// How many node processes to start
    #[arg(long, value_name = "N", default_value_t = 3)]
    nodes: usize,
    /// How many shards the cluster has
    #[arg(long, value_name = "N", default_value_t = 96)]
    shards: u16,
    /// Worker threads in each node
    #[arg(long, value_name = "N", default_value = "2")]
    workers: std::num::NonZero<usize>,
    #[command(flatten)]
    memory: LocalMemory,
    // Finds the machine's limit, and ends sooner: in 9 s where the paced run took 52 s. Off, since that run's
    // figure was 14% better than a paced one, and says nothing of delay. Turn it on only to compare with
    // another flat-out run. See journal/benchmark-method.md.
    /// Do not pace the traffic. This finds the machine's limit, but with fewer commits per packet than in
    /// service, so its figures do not compare with paced ones
    #[arg(long)]
    flat_out: bool,
    /// A new or empty directory to run in, which is kept [default: a temporary one]
    #[arg(long)]
    dir: Option<PathBuf>,
    #[command(flatten)]
    wire: WireArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let workload = if args.wire.wire { wire::WORKLOAD } else { WORKLOAD };
    let profile = args.profile.map_or_else(|| workload.parse(), Ok)?;
    let profile =
        args.packets.map_or(Ok(profile.clone()), |packets| profile.with(&format!("packets={packets}")))?;
    let recordings = agents::generate(&profile);
    let taps = recordings.iter().map(|(tap, _)| tap.clone()).collect();
    let settings = Config {
        shards: args.shards,
        taps,
        nats: crosstap_traffic::Traffic::new(&profile).nats(),
        ..Config::default()
    };
    let scratch = tempfile::TempDir::with_prefix("crosstap-bench-").context("no temporary directory")?;
    let dir = args.dir.as_deref().unwrap_or(scratch.path());
    let launch = Launch { workers: Some(args.workers.get()), ..args.memory.launch()? };
    println!(
        "{profile} on {} nodes with {} workers each and {} shards",
        args.nodes, args.workers, args.shards
    );
    if args.wire.wire {
        return wire::run(&args.wire, &profile, dir, args.nodes, settings, launch);
    }

    let mut cluster = LocalCluster::create(dir, args.nodes, settings, &launch)?;
    let (mut meter, stop) = (Meter::start(&cluster)?, process::stop_flag()?);
    let pace = (!args.flat_out).then(|| PlaybackPace::starting_at(profile.start()));
    let taps = recordings
        .into_iter()
        .map(|(tap, recording)| (tap.name, Source::recorded(recording, pace, Faults::default())));
    let fleet = AgentArgs::default().start(&cluster.config, taps.collect(), stop.clone())?;
    let outcomes = agents::watch(fleet, true, SAMPLE_INTERVAL, |fleet| meter.sample(fleet, &mut cluster))?;
    agents::check(&outcomes)?;
    let totals = cluster.wait_until_finished()?.totals;
    let run = meter.stop(&cluster, outcomes.iter().map(|outcome| outcome.generator_cpu).sum())?;
    let config = cluster.config.clone();
    cluster.stop()?;
    ensure!(!stop.load(Ordering::Relaxed), "stopped by a signal");

    let (counters, sink) = (counters::total(&outcomes), Sink::open_existing(&config.sink)?);
    let runtime = tokio::runtime::Runtime::new()?;
    ensure!(
        counters.counted == counters.read,
        "the taps read {} frames, and {} were counted",
        counters.read,
        counters.counted
    );
    let checked =
        runtime.block_on(check(&sink, &profile, &config, totals.records, counters.counted, None))?;
    let worst_delay = runtime.block_on(run.worst_delay(&sink))?;

    let (packets, seconds) = (counters.counted as f64, run.elapsed.as_secs_f64());
    row("checked", checked);
    row(
        "packets",
        format!("{} in {seconds:.1} s, for {:?} of capture", counters.counted, profile.duration()),
    );
    row("records", format!("{}, of which {} partial", totals.records, totals.partial_records));
    row("packets per connection", format!("{:.0}", packets / totals.records as f64));
    row("records/s", format!("{:.0}", totals.records as f64 / seconds));
    row("wire bytes per packet", format!("{:.2}", counters.sent_bytes as f64 / packets));
    row(
        "commit bytes per packet",
        format!("{:.2}, on each of its disks", totals.committed_bytes as f64 / packets),
    );
    row("memory per connection", run.peak.describe());
    row("worst record's delay", format!("{:.1} s", worst_delay.as_secs_f64()));
    let parts = [("agents' CPU", run.agent_cpu), ("nodes' CPU", run.node_cpu)];
    print_cpu(
        &parts,
        ("generator's CPU", format!("{:.1} s", run.generator_cpu.as_secs_f64())),
        counters.counted,
    );
    Ok(())
}
