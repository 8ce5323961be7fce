//! `crosstap demo`: the whole system on loopback, from packets to reports.

use std::ffi::OsString;
use std::io::Write;
use std::path::PathBuf;
use std::time::Instant;

use anstream::{print, println};
use anyhow::Context;
use crosstap_agent::{Faults, Source};
use crosstap_config::Config;
use crosstap_local::{DEFAULT_SHARDS, LocalCluster};
use crosstap_report::text::TextFormat;
use crosstap_report::{By, Query, ReportKind};
use crosstap_sink::Sink;
use crosstap_traffic::Profile;

use crate::agents::{self, AgentArgs};
use crate::arguments::{LocalMemory, Timeouts};
use crate::tunnels::Tunnels;
use crate::unwatched::{self, Complete};
use crate::{counters, output, process};

const ROWS_SHOWN: usize = 8;

#[derive(clap::Args)]
#[command(after_help = "Examples:
  crosstap demo
  crosstap demo --dir run-1 --nodes 5 east.pcap west.pcap.gz")]
pub struct Args {
    /// Captures. Each is a tap, named by its file name up to the first dot
    #[arg(value_name = "[NAME=]FILE")]
    files: Vec<OsString>,
    /// The traffic to generate when there are no files
    #[arg(long, value_name = "PROFILE", default_value = "demo", conflicts_with = "files")]
    generate: Profile,
    /// A new or empty directory for the cluster and its records [default: a new temporary one]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// How many node processes to start
    #[arg(long, value_name = "N", default_value_t = 3)]
    nodes: usize,
    #[command(flatten)]
    complete: Complete,
    #[command(flatten)]
    memory: LocalMemory,
    #[command(flatten)]
    timeouts: Timeouts,
    #[command(flatten)]
    tunnels: Tunnels,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    args.tunnels.apply()?;
    let began = Instant::now();
    let (files, mut recordings) = if args.files.is_empty() {
        (None, agents::generate(&args.generate))
    } else {
        (
            Some(
                agents::open_captures(&args.files, &Config::default())?
                    .with_complete(args.complete.is_stated),
            ),
            Vec::new(),
        )
    };
    let taps = match &files {
        Some(files) => agents::entries(files)?,
        None => recordings.iter().map(|(tap, _)| tap.clone()).collect(),
    };
    let may_be_unwatched = files.is_some() && taps.len() > 1 && !args.complete.is_stated;
    let nats =
        if files.is_none() { crosstap_traffic::Traffic::new(&args.generate).nats() } else { Vec::new() };
    let settings = Config { shards: DEFAULT_SHARDS, taps, nats, ..args.timeouts.config() };
    let dir = match args.dir {
        Some(dir) => dir,
        None => tempfile::TempDir::with_prefix("crosstap-demo-")
            .context("no temporary directory; give --dir")?
            .keep(),
    };
    let launch = args.memory.launch()?;
    let cluster = LocalCluster::launch(&dir, args.nodes, settings, &launch)?;
    // The files are read while the nodes elect their leader.
    if let Some(files) = files {
        recordings = agents::record(files, &cluster.config)?;
    }
    let mut cluster = cluster.serving()?;
    cluster.survives_failures = true;
    eprintln!(
        "Started {} node processes in {}. Feeding them from {}.",
        args.nodes,
        dir.display(),
        output::counted(recordings.len() as u64, "tap")
    );

    let taps = recordings
        .into_iter()
        .map(|(tap, recording)| (tap.name, Source::recorded(recording, None, Faults::default())));
    let stop = process::stop_flag()?;
    let fleet = AgentArgs::default().start(&cluster.config, taps.collect(), stop.clone())?;
    let outcomes = agents::watch(fleet, true, agents::ROUND, |_| cluster.check_nodes())?;
    if stop.load(std::sync::atomic::Ordering::Relaxed) {
        agents::check(&outcomes)?;
    }
    let totals = cluster.wait_until_finished()?.totals;
    let records = cluster.config.sink.clone();
    cluster.stop()?;

    counters::print(&outcomes);
    println!(
        "\n{} connections from {} packets, {} of them partial, in {:.1} s.",
        totals.records,
        totals.packets,
        totals.partial_records,
        began.elapsed().as_secs_f64()
    );
    if may_be_unwatched && totals.partial_records > 0 {
        println!("Records are partial as `unwatched` if {}.", unwatched::EXPLANATION);
    }
    if totals.evicted_records > 0 {
        println!("{} were evicted for want of memory; raise --memory.", totals.evicted_records);
    }
    if totals.records > 0 {
        print!("{}", tokio::runtime::Runtime::new()?.block_on(reports(&Sink::open_existing(&records)?))?);
    }
    println!("\nThe records are Parquet files under {records}. Look further with:");
    println!(
        "  crosstap records {0}\n  crosstap report loss {0}\n  crosstap console {0}",
        output::quoted(&records)
    );
    agents::check(&outcomes)
}

async fn reports(sink: &Sink) -> anyhow::Result<String> {
    let mut text = Vec::new();
    let reports = [
        ("Handshakes", ReportKind::Handshakes, Some(By::Total)),
        ("Asymmetry between taps", ReportKind::Asymmetry, None),
        ("Loss", ReportKind::Loss, None),
        ("RTT", ReportKind::Rtt, None),
    ];
    for (title, kind, by) in reports {
        writeln!(text, "\n{title}")?;
        let mut table = crosstap_report::report(sink, kind, &Query { by, ..Query::default() }).await?;
        let more = table.rows.len().saturating_sub(ROWS_SHOWN);
        table.rows.truncate(ROWS_SHOWN);
        // The first table's notes name the missing taps for all.
        table.notes.retain(|_| kind == ReportKind::Handshakes);
        table.print(&mut text, TextFormat::Table, output::screen_width())?;
        if more > 0 {
            writeln!(text, "and {}", output::counted(more as u64, "more row"))?;
        }
    }
    Ok(String::from_utf8(text)?)
}
