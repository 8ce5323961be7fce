//! `crosstap replay`: many recorded taps on one clock.

use std::ffi::OsString;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, ensure};
use crosstap_agent::{Faults, PlaybackPace, Recording, Source};
use crosstap_config::TapEntry;
use crosstap_timing::Micros;
use crosstap_traffic::Profile;
use humantime::parse_duration;

use crate::agents::{self, AgentArgs};
use crate::arguments::ConfigFile;
use crate::tunnels::Tunnels;
use crate::unwatched::Complete;
use crate::{counters, process};

#[derive(clap::Args)]
#[command(after_help = "Examples:
  crosstap replay --config cluster/crosstap.toml east.pcap west.pcap.gz
  crosstap replay --config cluster/crosstap.toml --live --lag west=3s --outage east=10s+2s east.pcap west.pcap.gz
  crosstap replay --config cluster/crosstap.toml --live --generate demo,duration=10m")]
pub struct Args {
    /// Captures, folders or glob patterns, which become taps as for `crosstap analyze`
    #[arg(value_name = "[NAME=]FILE", required_unless_present = "generate")]
    files: Vec<OsString>,
    /// Play all taps of a traffic profile instead
    #[arg(long, value_name = "PROFILE", conflicts_with = "files")]
    generate: Option<Profile>,
    #[command(flatten)]
    config: ConfigFile,
    // Makes files act as live taps, so that lag, give-ups and deadlines can be tried. Off, since it takes as
    // long as the capture did, and a tap that falls behind loses packets. Turn it on to rehearse faults. The
    // gain was not measured. See journal/bugs/w1-recording-among-live-taps.md.
    /// Play at the speed of capture, as live taps that the cluster may give up on. Timestamps are kept
    #[arg(long)]
    live: bool,
    /// Deliver a tap's packets late
    #[arg(long, value_name = "NAME=DURATION", value_parser = parse_lag)]
    lag: Vec<(String, Duration)>,
    /// Hold a tap's packets for a while and then deliver them. AT counts from the start of the traffic
    #[arg(long, value_name = "NAME=AT+FOR", value_parser = parse_window)]
    stall: Vec<(String, Range<Micros>)>,
    /// Lose a tap's packets for a while, and declare the gap
    #[arg(long, value_name = "NAME=AT+FOR", value_parser = parse_window)]
    outage: Vec<(String, Range<Micros>)>,
    #[command(flatten)]
    tunnels: Tunnels,
    #[command(flatten)]
    complete: Complete,
    #[command(flatten)]
    agent: AgentArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    args.tunnels.apply()?;
    let config = args.config.load()?;
    let recordings = match args.generate.as_ref() {
        Some(profile) if args.live && !agents::names_its_start(profile) => {
            agents::generate(&profile.starting_at(crosstap_agent::wall_time().as_capture())?)
        }
        Some(profile) => agents::generate(profile),
        None => {
            let files = agents::open_captures(&args.files, &config)?;
            agents::record(files.with_complete(args.complete.is_stated), &config)?
        }
    };
    let taps = args.sources(recordings)?;
    crate::declare_taps::declare_replayed(&config, &taps)?;
    let taps = taps.into_iter().map(|(tap, source)| (tap.name, source)).collect();
    let fleet = args.agent.start(&config, taps, process::stop_flag()?)?;
    let outcomes = agents::watch(fleet, true, agents::ROUND, |_| Ok(()))?;
    counters::print(&outcomes);
    agents::check(&outcomes)
}

impl Args {
    fn sources(&self, recordings: Vec<(TapEntry, Recording)>) -> anyhow::Result<Vec<(TapEntry, Source)>> {
        let windows = self.stall.iter().chain(&self.outage).map(|(name, _)| name);
        for name in windows.chain(self.lag.iter().map(|(name, _)| name)) {
            let is_known = recordings.iter().any(|(tap, _)| tap.name == *name);
            ensure!(is_known, "--lag, --stall or --outage names tap {name}, which is not being replayed");
        }
        let origin =
            recordings.iter().filter_map(|(_, recording)| recording.first()).min().unwrap_or_default();
        let pace = PlaybackPace::starting_at(origin);
        let source = |(tap, recording): (TapEntry, Recording)| {
            let windows = |all: &[(String, Range<Micros>)]| {
                let own = all.iter().filter(|(name, _)| *name == tap.name);
                own.map(|(_, window)| origin + window.start..origin + window.end).collect()
            };
            let lag =
                self.lag.iter().rfind(|(name, _)| *name == tap.name).map_or(Duration::ZERO, |(_, lag)| *lag);
            let faults = Faults { lag, stalls: windows(&self.stall), outages: windows(&self.outage) };
            let source = if self.live {
                Source::as_if_live(recording, pace, faults).into_replay()
            } else {
                Source::recorded(recording, None, faults)
            };
            (tap, source)
        };
        Ok(recordings.into_iter().map(source).collect())
    }
}

fn parse_lag(text: &str) -> anyhow::Result<(String, Duration)> {
    let (name, lag) = text.split_once('=').context("expected NAME=DURATION, such as west=3s")?;
    Ok((name.into(), parse_span(lag)?))
}

/// The window is counted from the start of the traffic.
fn parse_window(text: &str) -> anyhow::Result<(String, Range<Micros>)> {
    let parts = text.split_once('=').and_then(|(name, window)| Some((name, window.split_once('+')?)));
    let (name, (at, length)) = parts.context("expected NAME=AT+FOR, such as west=10s+2s")?;
    let (at, length) = (parse_span(at)?, parse_span(length)?);
    ensure!(!length.is_zero(), "FOR must be more than zero");
    Ok((name.into(), Micros::from_duration(at)..Micros::from_duration(at + length)))
}

fn parse_span(text: &str) -> anyhow::Result<Duration> {
    let span = parse_duration(text)?;
    ensure!(span <= Duration::from_secs(365 * 86_400), "{text} is more than a year");
    Ok(span)
}
