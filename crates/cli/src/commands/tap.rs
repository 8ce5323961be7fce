//! `crosstap tap`: one tap agent, or several on generated traffic.

use std::ffi::{OsStr, OsString};
use std::io::Write;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use crosstap_agent::{Faults, Fleet, PlaybackPace, Recording, Source, wall_time};
use crosstap_capture::{ArrivalStamps, CapturePath, InterfaceOptions};
use crosstap_config::{Config, Identity, NodeEntry};
use crosstap_timing::{Micros, SignedMicros};
use crosstap_traffic::{Profile, Traffic};

use crate::agents::{self, AgentArgs};
use crate::arguments::ConfigFile;
use crate::tunnels::Tunnels;
use crate::unwatched::Complete;
use crate::{counters, process};

const REREAD_INTERVAL: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("source").required(true)))]
#[command(after_help = "Examples:
  crosstap tap --config cluster/crosstap.toml --name edge-1 --interface eth1
  crosstap tap --config cluster/crosstap.toml --name edge-1 --read 'captures/edge-1-*.pcap'
  crosstap tap --config cluster/crosstap.toml --name dc1-tap001..dc1-tap020 --generate carrier")]
pub struct Args {
    #[command(flatten)]
    config: ConfigFile,
    /// The tap's name. With --generate it may be repeated, or be a range FIRST..LAST
    #[arg(long, required = true, value_delimiter = ',')]
    name: Vec<String>,
    /// Read a capture, or its rotated files as a list, a folder or a glob pattern; or a named pipe, or -
    /// for standard input
    #[arg(long, value_name = "FILE", group = "source", num_args = 1..)]
    read: Vec<PathBuf>,
    // Puts one file's packets in order with the other taps'. Off, since an agent sees only its own file, and
    // cannot find the offset. Give it when `analyze` reports one. The gain was not measured for this option.
    // See journal/clock-offsets.md.
    /// Take this much off the capture's timestamps, because its clock was ahead. `crosstap analyze` on
    /// all taps' files tells how much
    #[arg(long, value_name = "[-]DURATION", value_parser = parse_offset, allow_hyphen_values = true)]
    #[arg(conflicts_with_all = ["interface", "generate", "live"])]
    clock_offset: Option<SignedMicros>,
    /// Capture from a network interface
    #[arg(long, value_name = "IF", group = "source")]
    interface: Option<String>,
    /// Make up this tap's share of a traffic profile
    #[arg(long, value_name = "PROFILE", group = "source")]
    generate: Option<Profile>,
    // Lets generated traffic or a quiet pipe run beside live taps. Off, since a live tap can be given up on,
    // while a recorded one is waited for. Turn it on for a load test, or for a pipe from a running capture.
    // The gain was not measured. See journal/bugs/w1-recording-among-live-taps.md.
    /// Follow the wall clock: pace generated traffic, or take a pipe as live before its first frame shows that it is
    #[arg(long)]
    live: bool,
    /// Deliver generated traffic this much late
    #[arg(long, value_name = "DURATION", value_parser = crosstap_timing::parse_duration, conflicts_with_all = ["read", "interface"])]
    lag: Option<Duration>,
    /// How the kernel hands over the interface's frames [default: auto]
    #[arg(long, value_name = "PATH", conflicts_with_all = ["read", "generate"])]
    capture: Option<Capture>,
    /// Kernel memory for the interface's capture rings [default: 1GiB]
    #[arg(long, value_name = "SIZE", conflicts_with_all = ["read", "generate"])]
    ring_size: Option<ByteSize>,
    // Restarts an agent without making records partial. Off, since a successor discards what does not fit in its buffer,
    // which an agent that is alone must spool. Give it for every planned restart. See journal/takeovers.md.
    /// Capture beside the tap's running agent, and replace it with no gap. That one then exits with 0
    #[arg(long)]
    take_over: bool,
    #[command(flatten)]
    tunnels: Tunnels,
    #[command(flatten)]
    complete: Complete,
    #[command(flatten)]
    agent: AgentArgs,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Capture {
    /// XDP on a dedicated mirror port whose driver is known to suit, and else the packet rings
    Auto,
    /// XDP, on any port that takes it
    Xdp,
    /// The packet rings, which cost the kernel ten times as much
    Packet,
}

pub fn run(mut args: Args) -> anyhow::Result<()> {
    args.tunnels.apply()?;
    let config = args.config.load()?;
    args.agent.takes_over = args.take_over;
    // The tools that feed two agents' pipes have to give a frame the same time, as two agents on an interface do.
    let _stamps = args
        .take_over
        .then(ArrivalStamps::turn_on)
        .transpose()
        .context("cannot have frames stamped on arrival")?;
    let taps = match (&args.generate, &args.name[..]) {
        (Some(profile), _) => args.generated(&config, profile)?,
        (None, [name]) => {
            check_known(&config, name)?;
            vec![(name.clone(), args.captured(&config, name)?.with_complete(args.complete.is_stated))]
        }
        (None, _) => bail!("--name is given more than once, which only --generate allows"),
    };
    let is_live = taps.iter().any(|(_, source)| source.is_live());
    let fleet = args.agent.start(&config, taps, process::stop_flag()?)?;
    let outcomes =
        agents::watch(fleet, !is_live, agents::ROUND, follow_addresses(&args.config, config.nodes))?;
    counters::print(&outcomes);
    let generator_cpu: Duration = outcomes.iter().map(|outcome| outcome.generator_cpu).sum();
    if !generator_cpu.is_zero() {
        let agent_s = process::cpu_time().saturating_sub(generator_cpu).as_secs_f64();
        let rate = counters::total(&outcomes).read as f64 / agent_s;
        _ = writeln!(
            std::io::stdout(),
            "CPU: generator {generator_cpu:.1?}, agent {agent_s:.1}s, {rate:.0} packets per agent CPU-second"
        );
    }
    agents::check(&outcomes)
}

/// Passes on the addresses that change in the file. If all nodes move at once, none is left to tell the agent.
fn follow_addresses(
    file: &ConfigFile,
    mut known: Vec<NodeEntry>,
) -> impl FnMut(&Fleet) -> anyhow::Result<()> {
    let mut read_at = Instant::now();
    move |fleet| {
        if read_at.elapsed() >= REREAD_INTERVAL {
            read_at = Instant::now();
            // A named pipe cannot be read again, and a file that is being edited must not stop the capture.
            if (file.path.is_file() || file.path.is_dir())
                && let Ok(Config { nodes, .. }) = file.load()
            {
                fleet.also_call(&Vec::from_iter(nodes.iter().filter(|node| !known.contains(node)).cloned()));
                known = nodes;
            }
        }
        Ok(())
    }
}

/// A tap that was declared later may have credentials without being in the file.
fn check_known(config: &Config, name: &str) -> anyhow::Result<()> {
    let known: Vec<_> = config.taps.iter().map(|tap| tap.name.as_str()).collect();
    ensure!(
        known.is_empty()
            || known.contains(&name)
            || config.credentials_path(&Identity::Tap(name.into())).exists(),
        "no credentials for tap {name}, and the configuration does not list it; its taps are {}",
        crosstap_config::some_of(&known)
    );
    Ok(())
}

impl Args {
    fn captured(&self, config: &Config, name: &str) -> anyhow::Result<Source> {
        if self.read.is_empty() {
            let default = InterfaceOptions::default();
            let buffer_bytes = self.ring_size.map_or(default.buffer_bytes, |size| size.0 as usize);
            let name = self.interface.as_deref().context("no source is given")?;
            let path = match self.capture {
                None | Some(Capture::Auto) => CapturePath::Auto,
                Some(Capture::Xdp) => CapturePath::Xdp,
                Some(Capture::Packet) => CapturePath::Packet,
            };
            return Source::interface(name, InterfaceOptions { path, buffer_bytes, ..default });
        }
        let clock_offset = self.clock_offset.unwrap_or_default();
        match &self.read[..] {
            [path] if self.live => return Source::live_pipe(path),
            [path] if !path.is_dir() && crosstap_inputs::is_pipe(path).unwrap_or(false) => {
                return Source::pipe(name, path, clock_offset);
            }
            _ => ensure!(!self.live, "--live takes one pipe"),
        }
        let named =
            |path: &PathBuf| OsString::from_iter([OsStr::new(name), OsStr::new("="), path.as_os_str()]);
        let mut taps =
            agents::open_captures(&Vec::from_iter(self.read.iter().map(named)), config)?.align().captured;
        let mut tap = taps.pop().context("there is no capture to read")?;
        tap.clock_offset = clock_offset;
        Ok(Source::recorded(Recording::captured(tap)?, None, Faults::default()))
    }

    fn generated(&self, config: &Config, profile: &Profile) -> anyhow::Result<Vec<(String, Source)>> {
        let mut names = Traffic::new(profile).tap_names();
        if !names.iter().any(|name| self.name[0].starts_with(name)) {
            // Taps with names of their own take the profile's shares in name order.
            names = config.taps.iter().take(profile.taps()).map(|tap| tap.name.clone()).collect();
        }
        let indices = pick(&names, &self.name)?;
        let mut profile = profile.clone();
        if self.live && !agents::names_its_start(&profile) {
            ensure!(
                indices.len() == profile.taps(),
                "live taps must agree on when their traffic begins: give every one a profile like `{profile},start={}`",
                wall_time().since_zero().as_secs() + 10
            );
            profile = profile.starting_at(agents::soon())?;
        }
        ensure!(
            !self.live || profile.end() > wall_time().as_capture(),
            "the traffic of `{profile}` is already over"
        );
        let (traffic, pace) = (Traffic::new(&profile), PlaybackPace::wall_clock());
        let source = |index: usize| {
            let recording = crate::generator::recording(&profile, &traffic, index);
            let faults = Faults { lag: self.lag.unwrap_or_default(), ..Faults::default() };
            if self.live {
                Source::as_if_live(recording, pace, faults)
            } else {
                Source::recorded(recording, None, faults)
            }
        };
        Ok(indices.into_iter().map(|index| (names[index].clone(), source(index))).collect())
    }
}

fn parse_offset(text: &str) -> anyhow::Result<SignedMicros> {
    let (sign, span) = text.strip_prefix('-').map_or((1, text), |span| (-1, span));
    Ok(Micros::from_duration(crosstap_timing::parse_duration(span)?).signed() * sign)
}

/// The places in `names` of every name and range in `wanted`.
fn pick(names: &[String], wanted: &[String]) -> anyhow::Result<std::collections::BTreeSet<usize>> {
    let place = |name: &str| {
        names.iter().position(|known| known == name).with_context(|| {
            format!(
                "--name {name} is neither a tap of the profile nor among as many taps of the configuration"
            )
        })
    };
    let mut picked = std::collections::BTreeSet::new();
    for text in wanted {
        let (first, last) = text.split_once("..").unwrap_or((text, text));
        let range = place(first)?..=place(last)?;
        ensure!(!range.is_empty(), "--name {text} runs backwards");
        picked.extend(range);
    }
    Ok(picked)
}
