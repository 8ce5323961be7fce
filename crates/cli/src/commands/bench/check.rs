//! Holds the benchmark's records against the generator's truth.

use std::num::NonZeroU64;
use std::time::Duration;

use anyhow::{Context, ensure};
use crosstap_config::Config;
use crosstap_sink::Sink;
use crosstap_traffic::{Profile, Sample, Traffic};

/// The check keeps each record that it compares in memory, so past this many it samples keys.
const MAX_CHECKED_RECORDS: u64 = 4_000_000;

/// Fails unless the sink holds exactly the truth. Returns what was compared, in words.
pub async fn check(
    sink: &Sink,
    profile: &Profile,
    config: &Config,
    records: u64,
    counted: u64,
    lateness: Option<Duration>,
) -> anyhow::Result<String> {
    let one_in = NonZeroU64::new(records.div_ceil(MAX_CHECKED_RECORDS)).context("there are no records")?;
    let options = crosstap_verify::Options {
        sample: Sample(one_in),
        idle_timeout: config.idle_timeout,
        resume_window: config.resume_window,
        lateness,
        ..Default::default()
    };
    let report = crosstap_verify::check_sink(sink, &Traffic::new(profile), options).await?;
    ensure!(report.passed(), "the records are wrong:\n{report:#}");
    ensure!(
        (report.all.records, report.all.sightings) == (records, counted),
        "{records} records and {counted} packets were acknowledged, but the sink holds {} and {}",
        report.all.records,
        report.all.sightings
    );
    Ok(format!(
        "all totals, and {} connections against the truth (1 key in {one_in}), of which marks excuse {}",
        report.connections, report.excused
    ))
}
