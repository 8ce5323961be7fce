//! `crosstap bench`: a slice of full load through a real cluster, with every answer checked.
//!
//! Nodes are child processes. The agents run in this one, and reach the nodes over TLS as any agent does.
//! Traffic is paced at the speed of capture, so each commit covers as much time as it would in service.

mod meter;

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::sync::atomic::Ordering;

use anstream::println;
use anyhow::{Context, ensure};
use crosstap_agent::{Faults, PlaybackPace, Source};
use crosstap_config::Config;
use crosstap_local::{Launch, LocalCluster};
use crosstap_protocol::status::Totals;
use crosstap_sink::Sink;
use crosstap_traffic::{Profile, Sample, Traffic};
use meter::Meter;

use crate::agents::{self, AgentArgs};
use crate::arguments::LocalMemory;
use crate::{counters, process};

/// A hundredth of full load. With 14 taps and 96 shards, a slice holds 1,630 packets; at full load 1,530.
const WORKLOAD: &str = "full,scale=0.01,taps=14,duration=50s";
/// The check keeps each record that it compares in memory, so past this many it samples keys.
const MAX_CHECKED_RECORDS: u64 = 4_000_000;

const SAMPLE_INTERVAL: std::time::Duration = std::time::Duration::from_millis(20);

#[derive(clap::Args)]
pub struct Args {
    /// The traffic
    #[arg(long, value_name = "PROFILE", default_value = WORKLOAD)]
    profile: Profile,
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
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let profile = args
        .packets
        .map_or(Ok(args.profile.clone()), |packets| args.profile.with(&format!("packets={packets}")))?;
    let recordings = agents::generate(&profile);
    let taps = recordings.iter().map(|(tap, _)| tap.clone()).collect();
    let settings = Config { shards: args.shards, taps, ..Config::default() };
    let scratch = tempfile::TempDir::with_prefix("crosstap-bench-").context("no temporary directory")?;
    let launch = Launch { workers: Some(args.workers.get()), ..args.memory.launch()? };
    let mut cluster =
        LocalCluster::create(args.dir.as_deref().unwrap_or(scratch.path()), args.nodes, settings, &launch)?;
    println!(
        "{profile} on {} nodes with {} workers each and {} shards",
        args.nodes, args.workers, args.shards
    );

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
    let checked = runtime.block_on(check(&sink, &profile, &config, &totals, counters.counted))?;
    let worst_delay = runtime.block_on(run.worst_delay(&sink))?;

    let (packets, seconds) = (counters.counted as f64, run.elapsed.as_secs_f64());
    let cpu_s = (run.agent_cpu + run.node_cpu).as_secs_f64();
    let share = |cpu: std::time::Duration| {
        let cpu = cpu.as_secs_f64();
        format!("{cpu:.1} s, {:.0}%, {:.0} ns a packet", 100.0 * cpu / cpu_s, 1e9 * cpu / packets)
    };
    let row = |name: &str, value: String| println!("{name:<26}{value}");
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
    row("agents' CPU", share(run.agent_cpu));
    row("nodes' CPU", share(run.node_cpu));
    row("generator's CPU", format!("{:.1} s, left out", run.generator_cpu.as_secs_f64()));
    println!("{:.0} packets per CPU-second", packets / cpu_s);
    Ok(())
}

/// Fails unless the sink holds exactly the truth. Returns what was compared, in words.
async fn check(
    sink: &Sink,
    profile: &Profile,
    config: &Config,
    totals: &Totals,
    counted: u64,
) -> anyhow::Result<String> {
    let one_in =
        NonZeroU64::new(totals.records.div_ceil(MAX_CHECKED_RECORDS)).context("there are no records")?;
    let options = crosstap_verify::Options {
        sample: Sample(one_in),
        idle_timeout: config.idle_timeout,
        resume_window: config.resume_window,
        ..Default::default()
    };
    let report = crosstap_verify::check_sink(sink, &Traffic::new(profile), options).await?;
    ensure!(report.passed(), "the records are wrong:\n{report:#}");
    ensure!(
        (report.all.records, report.all.sightings) == (totals.records, counted),
        "{} records and {counted} packets were acknowledged, but the sink holds {} and {}",
        totals.records,
        report.all.records,
        report.all.sightings
    );
    Ok(format!("all totals, and {} connections against the truth (1 key in {one_in})", report.connections))
}
