//! `crosstap analyze`: the tracker in one process.

use std::ffi::OsString;
use std::io::{BufWriter, stdout};
use std::num::NonZero;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use crosstap_analyze::{
    Analysis, AnalysisProgress, AnalysisResult, AnalysisSettings, Rules, RunSink, open_taps,
};
use crosstap_config::{Config, IDLE_TIMEOUTS, MAX_SKEW, RESUME_WINDOWS};
use crosstap_export::Labels;
use crosstap_export::summary::NatFinder;
use crosstap_feed::ParseCounters;
use crosstap_record::Record;
use crosstap_report::text::{RecordPrinter, TextFormat};
use crosstap_timing::Micros;
use humantime::{format_duration, parse_duration};

use crate::arguments::Timeouts;
use crate::counters::{MAX_TAPS_LISTED, describe_reading};
use crate::tunnels::Tunnels;
use crate::unwatched::{self, Complete};
use crate::{agents, output, process};

#[derive(clap::Args)]
#[command(after_help = "Examples:
  crosstap analyze east.pcap west.pcapng.gz
  crosstap analyze captures/east/ 'west=captures/w-*.pcap' --out records
  ssh probe cat east.pcap | crosstap analyze east=- --format jsonl")]
pub struct Args {
    /// Captures, a tap agent's spools, folders, glob patterns, or - for standard input. A file is a tap,
    /// named by its file name up to the first dot. Rotated files are one tap, and a pcapng's interfaces
    /// are a tap each. Everything with one NAME is one tap
    #[arg(value_name = "[NAME=]FILE", required = true)]
    files: Vec<OsString>,
    /// Write Parquet to this directory or s3://BUCKET/PREFIX, which must hold no records yet
    #[arg(long, value_name = "DIR")]
    out: Option<String>,
    /// How records are printed without --out
    #[arg(long, default_value = "table")]
    format: TextFormat,
    /// How many threads to use [default: one per core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,
    /// The memory budget, such as 4GiB [default: half of the machine or cgroup]
    #[arg(long, value_name = "SIZE")]
    memory: Option<ByteSize>,
    #[command(flatten)]
    tunnels: Tunnels,
    #[command(flatten)]
    complete: Complete,
    #[command(flatten)]
    timeouts: Timeouts,
    /// How far two taps' clocks may differ [default: 250ms]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    max_skew: Option<Duration>,
    // Lets reports on the output group by customer or service. Off, since only the operator knows the
    // prefixes. Give it if you will ask for such a report. The gain was not measured. See
    // journal/summaries.md.
    /// A list of named address prefixes for the summaries to group by
    #[arg(long, value_name = "FILE", requires = "out")]
    prefix_groups: Option<PathBuf>,
    // Lets reports on the output have rows by autonomous system. Off, since crosstap ships no routing table. Give one
    // if you will ask for such a report. The cost is in journal/next-questions.md.
    /// An MMDB file or a routing table as text, for the summaries to count by autonomous system
    #[arg(long, value_name = "FILE", requires = "out")]
    autonomous_systems: Option<PathBuf>,
    /// A file with a [[nat]] table for each NAT between the taps, such as a cluster's configuration
    #[arg(long, value_name = "FILE")]
    nats: Option<PathBuf>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    args.tunnels.apply()?;
    let settings = args.settings()?;
    let groups =
        crosstap_node::AddressLists::new(args.prefix_groups.clone(), args.autonomous_systems.clone())
            .with_nats(args.nats.clone())
            .load()?;
    crosstap_host::memory::limit_spare_memory(settings.memory_bytes as u64)
        .context("cannot watch the memory in use")?;
    let max_skew = settings.rules.max_skew.to_duration();
    let stop_pipes = Arc::<AtomicBool>::default();
    let mut destination = None;
    if crosstap_inputs::has_pipe(&args.files)? {
        // A pipe cannot be read again, so a sink that will be refused must be refused first.
        destination = args.out.as_deref().map(RunSink::claim).transpose()?;
        process::set_on_signal(&stop_pipes)?;
    }
    let (threads, memory_bytes) = (settings.usable_threads(), settings.memory_bytes as u64);
    let inputs = agents::open_inputs(&args.files, max_skew, threads, memory_bytes, Arc::clone(&stop_pipes))?;
    // What a signal has cut short cannot be read again, so no further signal stops its analysis.
    let was_signalled = stop_pipes.load(Ordering::SeqCst);
    let inputs = agents::with_nats(inputs, groups.nats().declared());
    let taps = open_taps(inputs.with_complete(args.complete.is_stated), settings.rules)?;
    let mut analysis = Analysis::new(taps, settings)?;
    let labels = analysis.labels(groups);
    note_absent_taps(&labels);
    analysis.on_progress(progress_printer());
    if was_signalled {
        eprintln!("analysing what the pipes gave before the signal");
    } else {
        process::set_on_signal(&analysis.stop_flag())?;
        analysis.stop_flag().fetch_or(stop_pipes.load(Ordering::SeqCst), Ordering::SeqCst);
    }
    let outcome = if let Some(address) = &args.out {
        analysis.export_to(|| destination.map_or_else(|| RunSink::claim(address), Ok), labels)?
    } else {
        let mut printer = RecordPrinter::new(BufWriter::with_capacity(1 << 16, stdout()), args.format)?;
        printer.fit(output::screen_width());
        let mut nats = NatFinder::default();
        let outcome = analysis.for_each(|record| {
            nats.add_record(record, &labels);
            let leg = labels.leg_of(record).map(|leg| Record { nat: Some(leg), ..record.clone() });
            printer.print(leg.as_ref().unwrap_or(record), &labels).map_err(output_error)
        })?;
        printer.finish().map_err(output_error)?;
        AnalysisResult { undeclared_nats: nats.declarations(&labels), ..outcome }
    };
    print_counters(&outcome, args.out.as_deref());
    crosstap_report::undeclared_note(&outcome.undeclared_nats).inspect(|note| eprintln!("{note}"));
    let mut problems: Vec<_> = outcome.faults.iter().map(|fault| format!("{fault:#}")).collect();
    problems.extend(outcome.stopped.then(|| "stopped by a signal before the end of the input".into()));
    if !problems.is_empty() {
        bail!("{}", problems.join("\ncrosstap: "));
    }
    Ok(())
}

impl Args {
    fn settings(&self) -> anyhow::Result<AnalysisSettings> {
        let Config { idle_timeout, resume_window, max_skew, .. } = self.timeouts.config();
        let max_skew = self.max_skew.unwrap_or(max_skew);
        let [idle_text, skew_text] = [idle_timeout, max_skew].map(format_duration);
        ensure!(
            IDLE_TIMEOUTS.contains(&idle_timeout),
            "--idle-timeout {idle_text} is not from 1ms to 30days"
        );
        ensure!(
            RESUME_WINDOWS.contains(&resume_window),
            "--resume-window {} is more than 1day",
            format_duration(resume_window)
        );
        ensure!(max_skew <= MAX_SKEW, "--max-skew {skew_text} is more than 60s");
        ensure!(
            max_skew < idle_timeout,
            "--max-skew {skew_text} must be shorter than --idle-timeout {idle_text}, or skew would split connections"
        );
        let memory_bytes =
            self.memory.map_or_else(crosstap_host::memory::default_budget_bytes, |size| Ok(size.0))?;
        Ok(AnalysisSettings {
            rules: Rules {
                idle_timeout: Micros::from_duration(idle_timeout),
                resume_window: Micros::from_duration(resume_window),
                max_skew: Micros::from_duration(max_skew),
            },
            threads: self.threads.map_or_else(std::thread::available_parallelism, Ok)?.get(),
            memory_bytes: memory_bytes.try_into()?,
        })
    }
}

fn note_absent_taps(labels: &Labels) {
    for nat in labels.groups().nats().declared() {
        for tap in nat.inside_taps.iter().chain(&nat.outside_taps).filter(|tap| labels.tap_id(tap).is_none())
        {
            eprintln!("NAT {} has the tap {tap}, which is not among the inputs", nat.name);
        }
    }
}

/// A closed pipe stays a bare error, which ends the program quietly.
fn output_error(error: std::io::Error) -> anyhow::Error {
    match error.kind() {
        std::io::ErrorKind::BrokenPipe => error.into(),
        _ => anyhow::Error::new(error).context("cannot write to standard output"),
    }
}

fn progress_printer() -> impl FnMut(AnalysisProgress) + Send {
    let mut progress = output::ProgressTimer::start();
    move |AnalysisProgress { frames, records, horizon }| {
        if progress.is_due() {
            let time = output::system_time(horizon);
            eprintln!(
                "at {}: {frames} frames read, {records} records",
                humantime::format_rfc3339_seconds(time)
            );
        }
    }
}

fn print_counters(outcome: &AnalysisResult, out: Option<&str>) {
    if (2..=MAX_TAPS_LISTED).contains(&outcome.taps.len()) {
        for (name, counters) in &outcome.taps {
            eprintln!("{name}: {}", describe(counters));
        }
    }
    eprintln!("total: {}", describe(&outcome.counters));
    let records = output::counted(outcome.records, "record");
    match out {
        Some(address) => eprintln!("{records} written to {address}"),
        None => eprintln!("{records}"),
    }
    if outcome.unwatched > 0 {
        eprintln!("{} of them are partial as `unwatched`: {}", outcome.unwatched, unwatched::EXPLANATION);
    }
    let unnamed = &outcome.counters.unnamed;
    if crosstap_packet::tunnel_ends().is_none() && !unnamed.all().is_empty() {
        eprintln!(
            "TCP in tunnels that are not named was skipped, so one-way records of those times are partial. {}",
            unnamed.advice()
        );
    }
    if outcome.evicted > 0 {
        eprintln!(
            "{} of them were evicted for want of memory and are partial; raise --memory",
            outcome.evicted
        );
    }
    if outcome.evicted_dormant > 0 {
        eprintln!(
            "{} evicted for want of memory: any that resumed count again, and are partial; raise --memory",
            output::counted(outcome.evicted_dormant, "dormant connection")
        );
    }
}

fn describe(counters: &ParseCounters) -> String {
    let mut text = describe_reading(counters.read(), &counters.skipped);
    text += &format!(", counted {}", counters.packets);
    if counters.restamped > 0 {
        text += &format!(" ({} with a repaired timestamp)", counters.restamped);
    }
    text
}
