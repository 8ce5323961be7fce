//! The text that defines a run of traffic, such as `carrier,seed=7,pps=2M`.

use std::fmt;
use std::str::FromStr;
use std::time::{Duration, UNIX_EPOCH};

use crosstap_timing::{CaptureTime, Micros};

use crate::mix::Mix;

/// Established connections per sighting a second, at full load.
const ESTABLISHED_PER_PPS: f64 = 40e6 / 875e6;

/// A full frame and half of an ACK.
pub(crate) const ELEPHANT_SEGMENT_BYTES: f64 = 1514.0 + 33.0;

/// The mean sightings of a silent connection and of those that reuse its port.
const SILENT_SIGHTINGS: f64 = 40.0;

/// Each preset is these settings, then its own.
const DEFAULTS: &str = "seed=1,taps=140,pps=1M,packets=300,data=9%,duration=60s,start=2026-01-01T00:00:00Z,\
    steady=60%,skew=1,ipv6=35%,loss=1%,pair-loss=4%,reorder=0.3%,reuse=10%,keepalive=15s,clock-skew=0s,addresses=carrier,\
    syns=mixed,burst=0,burst-at=30s,burst-for=60s,burst-answered=0%,burst-keys=many,elephant=0,silent=0,silence=5m,\
    nat=0";

const PRESETS: &[(&str, &str)] = &[
    ("demo", "pps=100k,packets=60,established=2k,duration=30s"),
    ("carrier", ""),
    ("full", "pps=875M,skew=0,duration=5m"),
    ("syn-burst", "pps=875M,skew=0,duration=2m,burst=5M"),
    ("syn-burst-answered", "pps=875M,skew=0,duration=2m,burst=5M,burst-answered=100%"),
    ("lone-syns", "data=0%,syns=lone,duration=10s"),
    ("nat", "addresses=four-pairs,data=100%,reuse=100%,packets=30"),
    ("elephant", "elephant=40G,duration=10s"),
    ("silences", "pps=3k,packets=60,established=100,silent=100,duration=15m"),
    ("collide", "addresses=colliding,packets=10,duration=10s"),
];

/// Everything that defines the traffic: equal profiles give equal frames on every machine.
/// `docs/testing.md` describes the presets and settings.
#[derive(Clone, Debug, PartialEq)]
pub struct Profile {
    text: String,
    pub(crate) settings: Settings,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Settings {
    pub seed: u64,
    pub taps: usize,
    pub pps: f64,
    pub packets: f64,
    pub data: f64,
    established: Option<f64>,
    scale: Option<f64>,
    pub duration: Duration,
    pub start: Duration,
    pub steady: f64,
    pub skew: f64,
    pub ipv6: f64,
    pub loss: f64,
    pub pair_loss: f64,
    pub reorder: f64,
    pub reuse: f64,
    pub keepalive: Duration,
    pub clock_skew: Duration,
    pub addresses: Addresses,
    pub lone_syns: bool,
    pub burst: f64,
    pub burst_at: Duration,
    pub burst_for: Duration,
    pub burst_answered: f64,
    pub burst_on_one_key: bool,
    pub elephant_bps: f64,
    pub silent: f64,
    pub silence: Duration,
    pub nat: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) enum Addresses {
    #[default]
    Carrier,
    FourPairs,
    Colliding,
}

#[derive(Debug, thiserror::Error)]
#[error("traffic profile `{profile}`: {problem}")]
pub struct ProfileError {
    profile: String,
    problem: String,
}

impl Profile {
    /// This profile with further settings, such as `seed=3,taps=7`, which override its own.
    pub fn with(&self, settings: &str) -> Result<Profile, ProfileError> {
        format!("{self},{settings}").parse()
    }

    /// This profile, moved to start at `start`.
    pub fn starting_at(&self, start: CaptureTime) -> Result<Profile, ProfileError> {
        self.with(&format!(
            "start={}.{:06}",
            start.since_zero().as_secs(),
            (start.since_zero() % crosstap_timing::SECOND).as_micros()
        ))
    }

    pub fn taps(&self) -> usize {
        self.settings.taps
    }

    /// No frame is stamped before this.
    pub fn start(&self) -> CaptureTime {
        CaptureTime::ZERO + Micros::from_duration(self.settings.start)
    }

    /// Every frame is stamped before this.
    pub fn end(&self) -> CaptureTime {
        self.start() + Micros::from_duration(self.duration())
    }

    pub fn duration(&self) -> Duration {
        self.settings.duration
    }
}

impl Default for Profile {
    fn default() -> Profile {
        "demo".parse().expect("presets are valid")
    }
}

impl fmt::Display for Profile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.text)
    }
}

impl FromStr for Profile {
    type Err = ProfileError;

    fn from_str(text: &str) -> Result<Profile, ProfileError> {
        match Settings::parse(text) {
            Ok(settings) => Ok(Profile { text: text.to_owned(), settings }),
            Err(problem) => Err(ProfileError { profile: text.to_owned(), problem }),
        }
    }
}

impl Settings {
    fn parse(text: &str) -> Result<Settings, String> {
        let (name, own) = text.split_once(',').unwrap_or((text, ""));
        let Some((_, preset)) = PRESETS.iter().find(|(preset, _)| *preset == name.trim()) else {
            let names: Vec<_> = PRESETS.iter().map(|(name, _)| *name).collect();
            return Err(format!("it must begin with one of {}", names.join(", ")));
        };
        let mut settings = Settings::default();
        let items = [DEFAULTS, preset, own].into_iter().flat_map(|list| list.split(','));
        for item in items.map(str::trim).filter(|item| !item.is_empty()) {
            let (name, value) = item.split_once('=').ok_or(format!("`{item}` is not NAME=VALUE"))?;
            settings.set(name, value).map_err(|expected| format!("`{item}`: expected {expected}"))?;
        }
        if let Some(scale) = settings.scale.take() {
            settings.pps *= scale;
            settings.burst *= scale;
            settings.silent *= scale;
            settings.established = settings.established.map(|count| count * scale);
        }
        Mix::new(&settings)?;
        Ok(settings)
    }

    /// The error says what was expected.
    fn set(&mut self, name: &str, value: &str) -> Result<(), String> {
        const DAY: &str = "1day";
        match name {
            "seed" => self.seed = value.parse().map_err(|_| "a whole number")?,
            "taps" => {
                let taps = value.parse().ok().filter(|taps| (1..=10_000).contains(taps));
                self.taps = taps.ok_or("a whole number from 1 to 10000")?;
            }
            "pps" => self.pps = number(value, 0.0, 1e10)?,
            "packets" => self.packets = number(value, 1.0, 1e4)?,
            "data" => self.data = share(value, 100.0)?,
            "established" => self.established = Some(number(value, 0.0, 1e9)?),
            "scale" => self.scale = Some(number(value, 1e-9, 10.0)?),
            "duration" => self.duration = span(value, "1ms", "30days")?,
            "start" => self.start = instant(value)?,
            "steady" => self.steady = share(value, 100.0)?,
            "skew" => self.skew = number(value, 0.0, 3.0)?,
            "ipv6" => self.ipv6 = share(value, 100.0)?,
            "loss" => self.loss = share(value, 10.0)?,
            "pair-loss" => self.pair_loss = share(value, 20.0)?,
            "reorder" => self.reorder = share(value, 10.0)?,
            "reuse" => self.reuse = share(value, 100.0)?,
            "keepalive" => self.keepalive = span(value, "1s", "10m")?,
            "clock-skew" => self.clock_skew = span(value, "0s", "1s")?,
            "addresses" => {
                self.addresses = match value {
                    "carrier" => Addresses::Carrier,
                    "four-pairs" => Addresses::FourPairs,
                    "colliding" => Addresses::Colliding,
                    _ => return Err("carrier, four-pairs or colliding".into()),
                }
            }
            "syns" if matches!(value, "mixed" | "lone") => self.lone_syns = value == "lone",
            "syns" => return Err("mixed or lone".into()),
            "burst" => self.burst = number(value, 0.0, 1e8)?,
            "burst-at" => self.burst_at = span(value, "0s", DAY)?,
            "burst-for" => self.burst_for = span(value, "1ms", DAY)?,
            "burst-answered" => self.burst_answered = share(value, 100.0)?,
            "burst-keys" if matches!(value, "many" | "one") => self.burst_on_one_key = value == "one",
            "burst-keys" => return Err("many or one".into()),
            "silent" => self.silent = number(value, 0.0, 1e7)?,
            "silence" => self.silence = span(value, "2s", "30m")?,
            "nat" => self.nat = share(value, 100.0)?,
            "elephant" if value == "0" => self.elephant_bps = 0.0,
            "elephant" => self.elephant_bps = number(value, 1e8, 1e11)?,
            _ => {
                let names: Vec<_> = DEFAULTS.split(',').filter_map(|item| item.split('=').next()).collect();
                return Err(format!("one of the settings scale, established, {}", names.join(", ")));
            }
        }
        Ok(())
    }

    /// The elephant's segments a second, and half as many ACKs.
    pub fn elephant_pps(&self) -> f64 {
        1.5 * self.elephant_bps / (8.0 * ELEPHANT_SEGMENT_BYTES)
    }

    /// About how many sightings a second the silent connections make.
    pub fn silent_pps(&self) -> f64 {
        self.silent * SILENT_SIGHTINGS
    }

    /// How many SYNs of the burst fall within the run.
    pub fn burst_syns(&self) -> f64 {
        self.burst * self.burst_for.min(self.duration.saturating_sub(self.burst_at)).as_secs_f64()
    }

    /// How many connections are established at any instant. Unless set, it keeps full load's ratio to `pps`.
    pub fn established(&self) -> f64 {
        let any_last = self.data > 0.0 && self.reuse < 1.0;
        self.established.unwrap_or(if any_last { self.pps * ESTABLISHED_PER_PPS } else { 0.0 })
    }
}

fn number(text: &str, least: f64, most: f64) -> Result<f64, String> {
    let (digits, unit) = [('k', 1e3), ('M', 1e6), ('G', 1e9)]
        .into_iter()
        .find_map(|(suffix, unit)| Some((text.strip_suffix(suffix)?, unit)))
        .unwrap_or((text, 1.0));
    let value = digits.parse::<f64>().ok().map(|value| value * unit);
    value
        .filter(|value| (least..=most).contains(value))
        .ok_or(format!("a number from {least} to {most}, which may end in k, M or G"))
}

fn share(text: &str, most_percent: f64) -> Result<f64, String> {
    let digits = if text == "0" { Some(text) } else { text.strip_suffix('%') };
    let percent = digits.and_then(|digits| digits.parse::<f64>().ok());
    let percent = percent.filter(|percent| (0.0..=most_percent).contains(percent));
    Ok(percent.ok_or(format!("a percentage from 0% to {most_percent}%"))? / 100.0)
}

fn span(text: &str, least: &str, most: &str) -> Result<Duration, String> {
    let parse = |text| crosstap_timing::parse_duration(text).ok();
    let span = parse(text).filter(|&span| (parse(least)..=parse(most)).contains(&Some(span)));
    let span = span.ok_or(format!("a duration from {least} to {most}"))?;
    Ok(Duration::from_micros(span.as_micros() as u64))
}

/// Time since the Unix epoch, which must fit a pcap file's 32 bits of seconds.
fn instant(text: &str) -> Result<Duration, String> {
    let date = humantime::parse_rfc3339(text).ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    let seconds = || Some(text.parse::<f64>().ok()?).filter(|&seconds| seconds >= 0.0);
    date.or_else(|| Some(Duration::from_micros((seconds()? * 1e6).round() as u64)))
        .filter(|since| since.as_secs() < 4_102_444_800)
        .ok_or("a time before 2100, as 2026-01-01T00:00:00Z or as seconds since 1970".into())
}
