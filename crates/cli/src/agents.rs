//! What the commands that run tap agents have in common.

use std::ffi::OsString;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use crosstap_agent::{Fleet, Keep, Options, Recording, Retention, Source, TapResult, wall_time};
use crosstap_config::{Config, DEFAULT_SITE, TapEntry};
use crosstap_inputs::{CapturedTap, Grouped};
use crosstap_protocol::tap_buffer::Capacity;
use crosstap_timing::{CaptureTime, Micros, SECOND};
use crosstap_traffic::{Profile, Traffic};

use crate::output::ProgressTimer;
use crate::process;

const DEFAULT_SPOOL_BYTES: u64 = 4 << 30;
/// 40 minutes of a full tap.
const DEFAULT_OUTAGE_BYTES: u64 = 64 << 30;
/// An hour of a full tap.
const DEFAULT_KEEP_BYTES: u64 = 100 << 30;
const DEFAULT_KEEP_AGE: Duration = Duration::from_secs(24 * 3600);
/// Each tap has two threads, and each thread a heap that it barely touches. In huge pages those take most of the memory.
const MANY_TAPS: usize = 32;
/// How often to look at taps that nobody is timing.
pub const ROUND: Duration = Duration::from_millis(500);

#[derive(clap::Args, Default)]
#[command(next_help_heading = "Buffer and disk")]
pub struct AgentArgs {
    /// Memory for each tap's unanswered packets [default: max-lag plus 20 s at 40 Gb/s, which is 3.1GiB for
    /// 24 s, but for all taps together at most a quarter of the machine or cgroup]
    #[arg(long, value_name = "SIZE")]
    buffer: Option<ByteSize>,
    /// Where packets that the cluster did not count are kept, for `crosstap analyze`
    /// [default: spool/ beside the configuration file]
    #[arg(long, value_name = "DIR", env = "CROSSTAP_SPOOL")]
    spool: Option<PathBuf>,
    /// The most that each tap keeps there; 0 keeps nothing [default: 4GiB]
    #[arg(long, value_name = "SIZE")]
    spool_size: Option<ByteSize>,
    /// The most disk for each live tap's packets that wait for the cluster, in the spool's directory or that of
    /// --keep-packets; 0 leaves them in memory [default: --spool-size if that is given, or else 64GiB]
    #[arg(long, value_name = "SIZE")]
    outage_size: Option<ByteSize>,
    // Lets `crosstap packets` show the packets behind a record. Off, since they are subscribers' headers, and take up to
    // 93 GB an hour. Turn it on where operators must prove a fault to others. See journal/tap-store.md.
    /// Keep all packets' headers in this directory, for `crosstap packets`
    #[arg(long, value_name = "DIR")]
    keep_packets: Option<PathBuf>,
    /// Delete kept packets after this time [default: 24h]
    #[arg(long, value_name = "DURATION", value_parser = crosstap_timing::parse_duration, requires = "keep_packets")]
    keep_age: Option<Duration>,
    /// Delete each tap's oldest kept packets beyond this size [default: 100GiB]
    #[arg(long, value_name = "SIZE", requires = "keep_packets")]
    keep_size: Option<ByteSize>,
    // Lets a checker hold each acknowledgement against the records, and time it. Off, since the file grows
    // without limit. Give it in fault tests. The gain was not measured. Its use: journal/ack-after-commit.md.
    /// Append a JSON line for every batch and every answer to this file
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    #[arg(skip)]
    pub takes_over: bool,
}

impl AgentArgs {
    pub fn start(
        self,
        config: &Config,
        taps: Vec<(String, Source)>,
        stop: Arc<AtomicBool>,
    ) -> anyhow::Result<Fleet> {
        let share_bytes = crosstap_host::memory::default_budget_bytes()? / 2 / taps.len().max(1) as u64;
        ensure!(self.buffer.is_none_or(|size| size.0 > 0), "--buffer must be more than zero");
        let default = Capacity::for_max_lag(Micros::from_duration(config.max_lag), share_bytes);
        let retention = Retention {
            age: self.keep_age.unwrap_or(DEFAULT_KEEP_AGE),
            bytes: self.keep_size.map_or(DEFAULT_KEEP_BYTES, |size| size.0),
        };
        let options = Options {
            capacity: self.buffer.map_or(default, |size| Capacity::fixed(size.0)),
            spool_dir: self.spool.unwrap_or_else(|| config.dir.join("spool")),
            spool_bytes: self.spool_size.map_or(DEFAULT_SPOOL_BYTES, |size| size.0),
            outage_bytes: self.outage_size.or(self.spool_size).map_or(DEFAULT_OUTAGE_BYTES, |size| size.0),
            keep: self.keep_packets.map(|dir| Keep { dir, retention }),
            history: self.history,
            take_over: self.takes_over.then_some(process::become_main_process),
        };
        process::allow_many_files()?;
        Fleet::start(config, taps, &options, stop)
    }
}

/// Opens `[NAME=]FILE` arguments, and says how they were grouped into taps.
pub fn open_inputs(
    arguments: &[OsString],
    max_skew: Duration,
    threads: usize,
    memory_bytes: u64,
    stop_pipes: Arc<AtomicBool>,
) -> anyhow::Result<Grouped> {
    process::allow_many_files()?;
    let options =
        crosstap_inputs::Options { max_skew: Micros::from_duration(max_skew), threads, memory_bytes };
    let grouped = crosstap_inputs::open_until(arguments, options, stop_pipes)?;
    grouped.inputs().captured.iter().filter_map(CapturedTap::describe).for_each(|text| eprintln!("{text}"));
    Ok(grouped)
}

/// [`open_inputs`] for a cluster, which takes no spools.
pub fn open_captures(arguments: &[OsString], config: &Config) -> anyhow::Result<Grouped> {
    let threads = std::thread::available_parallelism()?.get();
    let memory_bytes = crosstap_host::memory::default_budget_bytes()?;
    let grouped = open_inputs(arguments, config.max_skew, threads, memory_bytes, Arc::default())?;
    if let Some(spool) = grouped.inputs().spooled.values().flatten().next() {
        bail!("{} is a spool, which only `crosstap analyze` reads", spool.display());
    }
    Ok(with_nats(grouped, &config.nats))
}

pub fn with_nats(grouped: Grouped, nats: &[crosstap_record::Nat]) -> Grouped {
    grouped.with_nats(nats.iter().map(|nat| [&nat.inside_taps[..], &nat.outside_taps[..]]))
}

/// The taps that `analyze` would make of the files.
pub fn entries(files: &Grouped) -> anyhow::Result<Vec<TapEntry>> {
    let entry = |tap: &CapturedTap| {
        let path = tap.paths().next().unwrap_or(Path::new("")).display();
        let named = crosstap_config::check_name(&tap.name).map_err(anyhow::Error::msg);
        named.with_context(|| format!("{path} needs another tap name; write NAME=FILE"))?;
        Ok(TapEntry { name: tap.name.clone(), site: DEFAULT_SITE.into() })
    };
    files.inputs().captured.iter().map(entry).collect()
}

/// Each tap of the capture files with its traffic, for the cluster of `config`.
pub fn record(files: Grouped, config: &Config) -> anyhow::Result<Vec<(TapEntry, Recording)>> {
    let entries = entries(&files)?;
    if entries.len() >= MANY_TAPS {
        crosstap_host::memory::use_huge_pages(false);
    }
    Ok(entries.into_iter().zip(Recording::aligned(files, config)?).collect())
}

/// Every tap of `profile`.
pub fn generate(profile: &Profile) -> Vec<(TapEntry, Recording)> {
    let traffic = Traffic::new(profile);
    let taps = traffic.tap_names().into_iter().zip(traffic.tap_sites()).enumerate();
    taps.map(|(index, (name, site))| {
        (TapEntry { name, site }, crate::generator::recording(profile, &traffic, index))
    })
    .collect()
}

/// A start time for live traffic that leaves agents a moment to connect.
pub fn soon() -> CaptureTime {
    wall_time().as_capture().ceil(SECOND) + SECOND
}

pub fn names_its_start(profile: &Profile) -> bool {
    profile.to_string().split(',').any(|setting| setting.trim().starts_with("start="))
}

/// Waits for the taps, calling `each_round` once in every `round`. An error from it stops them.
pub fn watch(
    fleet: Fleet,
    shows_progress: bool,
    round: Duration,
    mut each_round: impl FnMut(&Fleet) -> anyhow::Result<()>,
) -> anyhow::Result<Vec<TapResult>> {
    let mut progress = ProgressTimer::start();
    loop {
        each_round(&fleet)?;
        if shows_progress && progress.is_due() {
            let (read, counted) = fleet.read_and_counted();
            // A terminal that has closed must not end the process before its taps have spooled.
            _ = writeln!(std::io::stderr(), "{read} frames read, {counted} acknowledged");
        }
        if fleet.ends_within(round) {
            return Ok(fleet.join());
        }
    }
}

/// The taps' failures as one error, with each distinct message once.
pub fn check(outcomes: &[TapResult]) -> anyhow::Result<()> {
    struct AgentFailure<'a> {
        message: String,
        first_tap: &'a str,
        other_taps: usize,
    }
    let mut failures: Vec<AgentFailure> = Vec::new();
    for TapResult { name, failure, .. } in outcomes {
        let Some(message) = failure.as_ref().map(|failure| format!("{failure:#}")) else { continue };
        match failures.iter_mut().find(|known| known.message == message) {
            Some(known) => known.other_taps += 1,
            None => failures.push(AgentFailure { message, first_tap: name, other_taps: 0 }),
        }
    }
    let line = |AgentFailure { message, first_tap, other_taps }: &AgentFailure| match other_taps {
        0 => format!("tap {first_tap}: {message}"),
        _ => format!("tap {first_tap} and {other_taps} more: {message}"),
    };
    ensure!(failures.is_empty(), "{}", failures.iter().map(line).collect::<Vec<_>>().join("\ncrosstap: "));
    Ok(())
}
