//! From the file's text to a checked [`Config`].

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use crosstap_timing::{MAX_LAG_MARGIN, MIN_FAILURE_TIMEOUT, Micros};
use humantime::format_duration;
use serde::Deserialize;
use toml::Spanned;

use crate::credentials::YEAR;
use crate::fault::{ConfigFault, Text, checked, distinct};
use crate::names::{check_address, check_listen_address, check_name};
use crate::nats::{self, RawNat};
use crate::{Config, DEFAULT_SITE, IDLE_TIMEOUTS, MAX_SKEW, MIN_MEMORY, NodeEntry, RESUME_WINDOWS, TapEntry};

pub(crate) const VERSION: i64 = 1;
/// A cluster keeps the batch that it began with, so a file that names none keeps the meaning that it had in the
/// first release. `init` writes today's default.
const UNSTATED_BATCH: Duration = Duration::from_millis(250);
/// The lower end keeps a slip such as `6m`, meant as months, from deleting a sink.
const RETENTION_PERIODS: RangeInclusive<Duration> = Duration::from_secs(3600)..=YEAR.saturating_mul(100);
const MAX_NODES: usize = 1000;
const MAX_TAPS: usize = 10_000;

/// A duration or size. Read as any value, so that a bare number gets advice about units.
type Quantity = Option<Spanned<toml::Value>>;

#[derive(Deserialize)]
struct Versioned {
    version: Option<Spanned<i64>>,
}

/// The file as it is written, before its values are checked.
#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "kebab-case")]
struct RawConfig {
    #[serde(rename = "version")]
    _version: Option<i64>,
    shards: Option<Spanned<i64>>,
    // Three outlast the loss of two disks, or of a site and a disk, within seconds. Off, since it costs a third more
    // traffic between sites. Set it where such a loss of seconds of records matters. See journal/three-copies.md.
    copies: Option<Spanned<i64>>,
    batch: Quantity,
    idle_timeout: Quantity,
    resume_window: Quantity,
    max_skew: Quantity,
    max_lag: Quantity,
    commit_interval: Quantity,
    failure_timeout: Quantity,
    sink: Option<Text>,
    // These two bound the sink's size. Off, since what is deleted cannot be had again. Set them once it is known
    // how long records and summaries are needed. See journal/retention.md.
    keep_records: Quantity,
    keep_summaries: Quantity,
    prefix_groups: Option<PathBuf>,
    autonomous_systems: Option<PathBuf>,
    memory: Quantity,
    #[serde(default)]
    node: Vec<RawNode>,
    #[serde(default)]
    tap: Vec<RawTap>,
    #[serde(default)]
    nat: Vec<RawNat>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "struct Node")]
struct RawNode {
    name: Text,
    site: Option<Text>,
    address: Text,
    // More voters outlast more failures: three outlast one. Off, since a commit waits for most of them, and
    // at most five are allowed. `init` turns it on for 1, 3 or 5 nodes, across the sites. The gain was not
    // measured. See journal/control-plane.md.
    #[serde(default)]
    voter: bool,
    // Gives monitoring the node's metrics and health checks. Off, since the port answers anyone who can reach
    // it. Set it in production. The gain was not measured. See journal/bugs/s4-unfinished-requests.md.
    metrics: Option<Text>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "struct Tap")]
struct RawTap {
    name: Text,
    site: Option<Text>,
}

/// Parses a file that lies in `dir`.
pub(crate) fn parse(text: &str, dir: PathBuf, linked_dir: Option<PathBuf>) -> Result<Config, ConfigFault> {
    let watched = |path| linked_dir.as_ref().unwrap_or(&dir).join(path);
    let syntax = |error| ConfigFault::of_syntax(text, &error);
    // The version comes first, because a later version's keys are unknown here.
    let versioned: Versioned = toml::from_str(text).map_err(syntax)?;
    if let Some(version) = versioned.version.filter(|version| *version.get_ref() != VERSION) {
        return Err(ConfigFault::at(
            &version,
            "version",
            format!("this release reads only version {VERSION}"),
        ));
    }
    let file: RawConfig = toml::from_str(text).map_err(syntax)?;

    let default = Config::default();
    let (ms, s) = (Duration::from_millis, Duration::from_secs);
    let mut config = Config {
        shards: file.shards.as_ref().map_or(Ok(default.shards), shards)?,
        copies: file.copies.as_ref().map_or(Ok(default.copies), copies)?,
        batch: duration("batch", &file.batch, UNSTATED_BATCH, ms(1)..=s(10))?,
        idle_timeout: duration("idle-timeout", &file.idle_timeout, default.idle_timeout, IDLE_TIMEOUTS)?,
        resume_window: duration("resume-window", &file.resume_window, default.resume_window, RESUME_WINDOWS)?,
        max_skew: duration("max-skew", &file.max_skew, default.max_skew, ms(0)..=MAX_SKEW)?,
        max_lag: duration("max-lag", &file.max_lag, default.max_lag, ms(1)..=s(3600))?,
        commit_interval: duration(
            "commit-interval",
            &file.commit_interval,
            default.commit_interval,
            ms(10)..=s(60),
        )?,
        failure_timeout: duration(
            "failure-timeout",
            &file.failure_timeout,
            default.failure_timeout,
            MIN_FAILURE_TIMEOUT.to_duration()..=s(600),
        )?,
        sink: match &file.sink {
            Some(sink) => self::sink(sink, &dir)?,
            None => dir.join(default.sink).display().to_string(),
        },
        keep_records: retention_period("keep-records", &file.keep_records)?,
        keep_summaries: retention_period("keep-summaries", &file.keep_summaries)?,
        prefix_groups: file.prefix_groups.as_ref().map(watched),
        autonomous_systems: file.autonomous_systems.as_ref().map(watched),
        memory: file.memory.as_ref().map(memory).transpose()?,
        nodes: nodes(&file.node)?,
        taps: taps(&file.tap)?,
        nats: Vec::new(),
        file_name: default.file_name,
        dir,
        linked_dir,
    };
    config.nats = nats::parse(&file.nat, &Vec::from_iter(config.taps.iter().map(|tap| &*tap.name)))?;

    one_spelling(
        file.node.iter().map(|node| &node.site).chain(file.tap.iter().map(|tap| &tap.site)).flatten(),
    )?;
    let batch = Setting { key: "batch", written: &file.batch, value: config.batch };
    let idle_timeout =
        Setting { key: "idle-timeout", written: &file.idle_timeout, value: config.idle_timeout };
    let max_lag = Setting { key: "max-lag", written: &file.max_lag, value: config.max_lag };
    let max_skew = Setting { key: "max-skew", written: &file.max_skew, value: config.max_skew };
    shorter(batch, MAX_LAG_MARGIN, max_lag, "every tap would count as late")?;
    shorter(max_skew, Micros::ZERO, max_lag, "a tap with a slow clock would count as late")?;
    shorter(max_skew, Micros::ZERO, idle_timeout, "skew would split connections")?;
    Ok(config)
}

/// A site spelled two ways would pass for two, and could then hold both copies of a commit.
fn one_spelling<'a>(sites: impl Iterator<Item = &'a Text>) -> Result<(), ConfigFault> {
    let mut spellings = HashMap::new();
    for site in sites {
        let spelling = site.get_ref();
        let first = *spellings
            .entry(spelling.trim_end_matches('.').replace('_', "-").to_lowercase())
            .or_insert(spelling);
        if first != spelling {
            return Err(ConfigFault::at(
                site,
                "site",
                format!("{spelling:?} is also spelled {first:?}: choose one"),
            ));
        }
    }
    Ok(())
}

fn shards(value: &Spanned<i64>) -> Result<u16, ConfigFault> {
    let shards = u16::try_from(*value.get_ref()).ok().filter(|&shards| shards > 0);
    shards.ok_or_else(|| {
        ConfigFault::at(value, "shards", format!("{} is not from 1 to 65535", value.get_ref()))
    })
}

fn copies(value: &Spanned<i64>) -> Result<u8, ConfigFault> {
    match *value.get_ref() {
        count @ (2 | 3) => Ok(count as u8),
        count => Err(ConfigFault::at(value, "copies", format!("{count} is neither 2 nor 3"))),
    }
}

fn retention_period(key: &str, value: &Quantity) -> Result<Option<Duration>, ConfigFault> {
    value.is_some().then(|| duration(key, value, Duration::MAX, RETENTION_PERIODS)).transpose()
}

fn duration(
    key: &str,
    value: &Quantity,
    default: Duration,
    range: RangeInclusive<Duration>,
) -> Result<Duration, ConfigFault> {
    let Some(value) = value else { return Ok(default) };
    let Some(duration) = value.get_ref().as_str().and_then(|text| crosstap_timing::parse_duration(text).ok())
    else {
        let advice = "give a number and a unit in quotes, such as \"250ms\" or \"18s\"";
        return Err(ConfigFault::at(value, key, format!("{} is not a duration: {advice}", value.get_ref())));
    };
    if !range.contains(&duration) {
        let [given, least, most] = [duration, *range.start(), *range.end()].map(format_duration);
        return Err(ConfigFault::at(value, key, format!("{given} is not from {least} to {most}")));
    }
    if duration.subsec_nanos() % 1000 != 0 {
        return Err(ConfigFault::at(value, key, "must be a whole number of microseconds"));
    }
    Ok(duration)
}

#[derive(Clone, Copy)]
struct Setting<'a> {
    key: &'a str,
    written: &'a Quantity,
    value: Duration,
}

fn shorter(short: Setting, least_margin: Micros, long: Setting, otherwise: &str) -> Result<(), ConfigFault> {
    let margin = least_margin.to_duration();
    if short.value + margin < long.value {
        return Ok(());
    }
    let by = if margin.is_zero() { String::new() } else { format!(" by over {}", format_duration(margin)) };
    let [short_text, long_text] =
        [short, long].map(|Setting { key, value, .. }| format!("{key} ({})", format_duration(value)));
    Err(ConfigFault {
        offset: short.written.as_ref().or(long.written.as_ref()).map(|value| value.span().start),
        message: format!("{short_text} must be shorter than {long_text}{by}, or {otherwise}"),
    })
}

fn memory(value: &Spanned<toml::Value>) -> Result<u64, ConfigFault> {
    let problem = match value.get_ref().as_str().and_then(|text| text.parse::<ByteSize>().ok()) {
        Some(size) if size >= MIN_MEMORY => return Ok(size.as_u64()),
        Some(_) => format!("is less than {MIN_MEMORY}"),
        None => "is not a size: give a number and a unit in quotes, such as \"24GiB\"".into(),
    };
    Err(ConfigFault::at(value, "memory", format!("{} {problem}", value.get_ref())))
}

fn sink(value: &Text, dir: &std::path::Path) -> Result<String, ConfigFault> {
    let sink = value.get_ref();
    match sink.split_once("://") {
        Some(("s3", rest)) if !rest.is_empty() && !rest.starts_with('/') => Ok(sink.clone()),
        None if !sink.is_empty() && sink.trim() == sink => Ok(dir.join(sink).display().to_string()),
        _ => Err(ConfigFault::at(
            value,
            "sink",
            format!("{sink:?} is neither a directory nor s3://BUCKET/PREFIX"),
        )),
    }
}

fn site(value: &Option<Text>) -> Result<String, ConfigFault> {
    value.as_ref().map_or(Ok(DEFAULT_SITE.into()), |site| checked("site", site, check_name))
}

fn nodes(nodes: &[RawNode]) -> Result<Vec<NodeEntry>, ConfigFault> {
    distinct("node", nodes.iter().map(|node| &node.name), MAX_NODES)?;
    distinct("address", nodes.iter().map(|node| &node.address), MAX_NODES)?;
    let Some(first) = nodes.first() else {
        return Err(ConfigFault { offset: None, message: "a cluster needs at least one [[node]]".into() });
    };
    let voters = nodes.iter().filter(|node| node.voter).count();
    // Even numbers are passed through whenever a voter is added, replaced or retired.
    if !(1..=5).contains(&voters) {
        let last = nodes.iter().rfind(|node| node.voter).unwrap_or(first);
        return Err(ConfigFault::at(
            &last.name,
            "voter",
            format!("1 to 5 nodes must be voters, but {voters} are"),
        ));
    }
    let entry = |node: &RawNode| {
        if let Some(metrics) = node.metrics.as_ref().filter(|metrics| **metrics == node.address) {
            return Err(ConfigFault::at(metrics, "metrics", "must differ from the node's address"));
        }
        Ok(NodeEntry {
            name: checked("node", &node.name, check_name)?,
            site: site(&node.site)?,
            address: checked("address", &node.address, check_address)?,
            voter: node.voter,
            metrics: node
                .metrics
                .as_ref()
                .map(|value| checked("metrics", value, check_listen_address))
                .transpose()?,
        })
    };
    nodes.iter().map(entry).collect()
}

fn taps(taps: &[RawTap]) -> Result<Vec<TapEntry>, ConfigFault> {
    distinct("tap", taps.iter().map(|tap| &tap.name), MAX_TAPS)?;
    let entry =
        |tap: &RawTap| Ok(TapEntry { name: checked("tap", &tap.name, check_name)?, site: site(&tap.site)? });
    let mut taps = taps.iter().map(entry).collect::<Result<Vec<_>, ConfigFault>>()?;
    taps.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(taps)
}
