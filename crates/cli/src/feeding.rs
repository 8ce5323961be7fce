//! What the commands that run tap agents have in common.

use std::ffi::OsString;
use std::io::{IsTerminal, stderr};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use anstream::println;
use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use crosstap_agent::{Fleet, Options, Outcome, Recording, Source, wall_us};
use crosstap_cluster::wire::Books;
use crosstap_config::{Config, DEFAULT_SITE, TapEntry};
use crosstap_traffic::{Profile, Traffic};
use rustix::time::{ClockId, clock_gettime};
use signal_hook::consts::{SIGINT, SIGTERM};

/// Thirty seconds of a full 40 Gb/s tap: 6.25 M packets a second at up to 12 bytes each.
const FULL_TAP_BUFFER_BYTES: u64 = 30 * 6_250_000 * 12;
const DEFAULT_SPOOL_BYTES: u64 = 4 << 30;
/// With more taps than this, only the total of the books is shown.
const MAX_TAPS_LISTED: usize = 20;
const ROUND: Duration = Duration::from_millis(20);

#[derive(clap::Args, Default)]
#[command(next_help_heading = "Buffer and spool")]
pub struct AgentArgs {
    /// Memory for each tap's unanswered packets [default: 2.1GiB, which is 30 s at 40 Gb/s, but for all
    /// taps together at most a quarter of the machine or cgroup]
    #[arg(long, value_name = "SIZE")]
    buffer: Option<ByteSize>,
    /// Where packets that the cluster did not count are kept, for `crosstap analyze`
    /// [default: spool/ beside the configuration file]
    #[arg(long, value_name = "DIR", env = "CROSSTAP_SPOOL")]
    spool: Option<PathBuf>,
    /// The most that each tap keeps there; 0 keeps nothing [default: 4GiB]
    #[arg(long, value_name = "SIZE")]
    spool_size: Option<ByteSize>,
    /// Append a JSON line for every batch and every answer to this file
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
}

impl AgentArgs {
    pub fn start(
        self,
        config: &Config,
        taps: Vec<(String, Source)>,
        stop: Arc<AtomicBool>,
    ) -> anyhow::Result<Fleet> {
        let share_bytes = crosstap_memory::default_budget_bytes()? / 2 / taps.len().max(1) as u64;
        let buffer_bytes = self.buffer.map_or(FULL_TAP_BUFFER_BYTES.min(share_bytes), |size| size.0);
        ensure!(buffer_bytes > 0, "--buffer must be more than zero");
        let options = Options {
            buffer_bytes,
            spool_dir: self.spool.unwrap_or_else(|| config.dir.join("spool")),
            spool_bytes: self.spool_size.map_or(DEFAULT_SPOOL_BYTES, |size| size.0),
            history: self.history,
        };
        crate::allow_many_files()?;
        Fleet::start(config, taps, &options, stop)
    }
}

/// A flag that the first SIGINT or SIGTERM sets. A second signal ends the process.
pub fn stop_flag() -> anyhow::Result<Arc<AtomicBool>> {
    let stop = Arc::<AtomicBool>::default();
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register_conditional_default(signal, Arc::clone(&stop))?;
        signal_hook::flag::register(signal, Arc::clone(&stop))?;
    }
    Ok(stop)
}

/// Opens `[NAME=]FILE` arguments as `analyze` names them.
pub fn open_files(arguments: &[OsString]) -> anyhow::Result<Vec<(TapEntry, Recording)>> {
    crate::allow_many_files()?;
    let open = |tap: crosstap_analyze::TapFiles| {
        let [path] = &tap.paths[..] else {
            bail!("tap {} has several files; join them into one first, as mergecap does", tap.name);
        };
        let recording = Recording::open(path)?;
        let named = crosstap_config::check_name(&tap.name).map_err(anyhow::Error::msg);
        named.with_context(|| format!("{} needs another tap name; write NAME=FILE", path.display()))?;
        Ok((TapEntry { name: tap.name, site: DEFAULT_SITE.into() }, recording))
    };
    crosstap_analyze::name_taps(arguments)?.into_iter().map(open).collect()
}

/// Every tap of `profile`.
pub fn generate(profile: &Profile) -> Vec<(TapEntry, Recording)> {
    let traffic = Traffic::new(profile);
    let taps = traffic.tap_names().into_iter().zip(traffic.tap_sites()).enumerate();
    taps.map(|(index, (name, site))| {
        (TapEntry { name, site }, Recording::generated(profile, &traffic, index))
    })
    .collect()
}

/// A start time for live traffic that leaves agents a moment to connect.
pub fn soon_us() -> u64 {
    wall_us().next_multiple_of(1_000_000) + 1_000_000
}

pub fn names_its_start(profile: &Profile) -> bool {
    profile.to_string().split(',').any(|setting| setting.trim().starts_with("start="))
}

/// Waits for the taps, calling `each_round` many times a second. An error from it stops them.
pub fn watch(
    fleet: Fleet,
    shows_progress: bool,
    mut each_round: impl FnMut(&Fleet) -> anyhow::Result<()>,
) -> anyhow::Result<Vec<Outcome>> {
    let interval = Duration::from_secs(if stderr().is_terminal() { 2 } else { 10 });
    let mut printed = Instant::now();
    while !fleet.is_done() {
        each_round(&fleet)?;
        if shows_progress && printed.elapsed() >= interval {
            printed = Instant::now();
            let (read, counted) = fleet.read_and_counted();
            eprintln!("{read} frames read, {counted} acknowledged");
        }
        std::thread::sleep(ROUND);
    }
    Ok(fleet.join())
}

/// The CPU time of this whole process so far.
pub fn own_cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

pub fn total_books(outcomes: &[Outcome]) -> Books {
    outcomes.iter().fold(Books::default(), |mut total, Outcome { books, .. }| {
        total.read += books.read;
        total.skipped.merge(&books.skipped);
        total.counted += books.counted;
        total.refused += books.refused;
        total.dropped += books.dropped;
        total.pending += books.pending;
        total.capture_drops += books.capture_drops;
        total.sent_bytes += books.sent_bytes;
        total
    })
}

pub fn print_books(outcomes: &[Outcome]) {
    if outcomes.len() <= MAX_TAPS_LISTED {
        outcomes.iter().for_each(|outcome| println!("{}: {}", outcome.name, describe(&outcome.books)));
    }
    if outcomes.len() > 1 {
        println!("all {} taps: {}", outcomes.len(), describe(&total_books(outcomes)));
    }
    let lost: u64 = outcomes.iter().map(|outcome| outcome.spooled_lost).sum();
    let unanswered: u64 = outcomes.iter().map(|outcome| outcome.spooled_unanswered).sum();
    if lost + unanswered > 0 {
        println!("spooled: {lost} refused or dropped, {unanswered} pending");
    }
}

fn describe(books: &Books) -> String {
    let Books { read, skipped, counted, refused, dropped, pending, capture_drops, .. } = books;
    let mut text = format!("read {read}, skipped {}", skipped.total());
    let skips = skipped.iter().filter(|(_, count)| *count > 0);
    let skips: Vec<_> = skips.map(|(skip, count)| format!("{} {count}", skip.as_str())).collect();
    if !skips.is_empty() {
        text += &format!(" ({})", skips.join(", "));
    }
    text += &format!(", counted {counted}, refused {refused}, dropped {dropped}, pending {pending}");
    if *capture_drops > 0 {
        text += &format!("; the capture lost {capture_drops} more");
    }
    text
}

/// The taps' failures as one error, with each distinct message once.
pub fn check(outcomes: &[Outcome]) -> anyhow::Result<()> {
    let mut failures: Vec<(String, &str, usize)> = Vec::new();
    for Outcome { name, failure, .. } in outcomes {
        let Some(message) = failure.as_ref().map(|failure| format!("{failure:#}")) else { continue };
        match failures.iter_mut().find(|(known, ..)| *known == message) {
            Some((.., others)) => *others += 1,
            None => failures.push((message, name, 0)),
        }
    }
    let line = |(message, name, others): &(String, &str, usize)| match others {
        0 => format!("tap {name}: {message}"),
        _ => format!("tap {name} and {others} more: {message}"),
    };
    ensure!(failures.is_empty(), "{}", failures.iter().map(line).collect::<Vec<_>>().join("\ncrosstap: "));
    Ok(())
}

/// `text` as one word of a shell command.
pub fn quoted(text: &str) -> std::borrow::Cow<'_, str> {
    shlex::try_quote(text).unwrap_or(text.into())
}
