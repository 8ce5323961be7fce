//! Checks exported records against the truth of generated traffic, or against another run's records.

mod chain;
mod compare;
mod connections;
mod deadline;
mod entry;
mod events;
mod judge;
mod late;
mod report;
mod resumption;
mod scan;
mod summaries;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

pub use compare::{Difference, Unmatched, compare_sinks};
pub use connections::{connections, late_successes};
use crosstap_analyze::TapInput;
use crosstap_export::{Exporter, Footer, Labels, PrefixGroups, seal};
use crosstap_record::{Record, RecordBatch, TrackerOutput};
use crosstap_sink::{Sink, SinkError};
use crosstap_timing::{DEFAULT_IDLE_TIMEOUT, DEFAULT_RESUME_WINDOW};
use crosstap_traffic::{Block, Sample, Traffic, key_hash};
pub use deadline::{DEADLINE, Deadline};
use entry::Entry;
pub use events::{Closings, PacketTimes};
pub use late::{HARMLESS, LateTaps, Wait, is_behind, is_hurt, late_connections_count_once, may_split};
use rayon::prelude::*;
pub use report::{Agreement, Fault, Measure, Report, Totals};
pub use resumption::{earlier_tries, exposure, is_in_reference};
use scan::Scanner;
pub use summaries::{Arrival, Summaries};

/// What to check, and what the run allows.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    pub sample: Sample,
    /// The run's setting. A silence this long may split a connection.
    pub idle_timeout: Duration,
    /// The run's setting. After a shorter silence, a connection must be known again.
    pub resume_window: Duration,
    /// Whether feeds had gaps, so that partial records may fall short and connections may be missing.
    pub gaps: bool,
    /// Set if live taps captured the frames, and stamped them up to this much after their time. They lost none, so the
    /// gaps before and after the traffic excuse nothing.
    pub lateness: Option<Duration>,
}

impl Default for Options {
    fn default() -> Options {
        Options {
            sample: Sample::ALL,
            idle_timeout: DEFAULT_IDLE_TIMEOUT.to_duration(),
            resume_window: DEFAULT_RESUME_WINDOW.to_duration(),
            gaps: false,
            lateness: None,
        }
    }
}

/// The labels under which the tap ids of records are the traffic's tap indices.
pub fn labels(traffic: &Traffic) -> Labels {
    Labels::new(traffic.tap_names().into_iter().zip(traffic.tap_sites()).collect(), PrefixGroups::default())
}

/// The traffic as input for an [`Analysis`](crosstap_analyze::Analysis), with no capture files in between.
pub fn taps(traffic: &Traffic) -> Vec<TapInput> {
    let taps = traffic.tap_names().into_iter().enumerate().map(|(index, name)| {
        let (mut tap, mut block) = (traffic.tap(index), Block::default());
        TapInput::new(name, move |inlet| {
            let more = tap.fill(&mut block);
            inlet.frames(block.frames());
            more
        })
    });
    taps.collect()
}

/// Checks every record of a sink, on all cores. It needs up to 400 bytes for each sampled record.
pub async fn check_sink(sink: &Sink, traffic: &Traffic, options: Options) -> Result<Report, SinkError> {
    let pick = move |record: Record, footer: &Footer| {
        Entry::sampled(&record, options.sample)
            .map(|entry| Entry { version_1: footer.is_version_1(), ..entry })
    };
    let (entries, all) = Scanner::new(labels(traffic)).collect(sink, pick).await?;
    let traffic = traffic.clone();
    Ok(crosstap_sink::off_thread(move || check(entries, all, &traffic, options)).await)
}

/// Like [`check_sink`], for records whose tap ids are the traffic's tap indices.
pub fn check_records<'a>(
    records: impl IntoIterator<Item = &'a Record>,
    traffic: &Traffic,
    options: Options,
) -> Report {
    let mut all = Totals::default();
    let records = records.into_iter().inspect(|record| all += Totals::of(record));
    let entries = records.filter_map(|record| Entry::sampled(record, options.sample)).collect();
    check(entries, all, traffic, options)
}

/// Copies the sampled records of `from` into one file of `to`, and returns the totals of all
/// records of `from`. Extracts from many machines, gathered in one sink, can then be checked together.
pub async fn extract(from: &Sink, sample: Sample, to: &Sink) -> Result<Totals, SinkError> {
    let scanner = Scanner::new(Labels::default());
    let pick = move |record, _: &Footer| {
        entry::key_of(&record).is_none_or(|key| sample.contains(&key)).then_some(record)
    };
    let (records, all) = scanner.collect(from, pick).await?;
    let mut exporter = Exporter::new(Arc::new(scanner.labels()));
    exporter.write(&RecordBatch::from_iter(records.iter().cloned()));
    // Named by its content, so that machines' extracts never collide and a repeat adds no second file.
    let identities =
        records.iter().map(|record| compare::hash((record.client, record.server, record.first_seen)));
    let name = format!("sample-{:016x}", identities.fold(all.sightings, u64::wrapping_add));
    for file in seal(&name, vec![exporter.cut()]) {
        if file.path.starts_with(crosstap_export::layout::RECORDS) {
            to.put(&file.path, file.bytes).await?;
        }
    }
    Ok(all)
}

fn check(mut entries: Vec<Entry>, all: Totals, traffic: &Traffic, options: Options) -> Report {
    let mut sampled = Totals::default();
    for entry in &mut entries {
        sampled += entry.totals();
        // Unless feeds had gaps, every capture was complete, so that doubt excuses nothing.
        entry.partial &= options.gaps || !entry.is_only_unwatched;
        entry.partial &= options.lateness.is_none() || !entry.is_only_for_gaps;
    }
    entries.par_sort_unstable_by_key(|entry| (entry.hash, entry.key, entry.first_seen));
    // The entries of each range of hashes start at a known place, so a key is found without a search.
    let range_of = |hash: u64| {
        ((u128::from(hash.saturating_mul(options.sample.0.get())) * entries.len() as u128) >> 64) as usize
    };
    let mut starts = Vec::with_capacity(entries.len());
    for (index, entry) in entries.iter().enumerate() {
        starts.resize(range_of(entry.hash) + 1, index);
    }
    let claimed: Vec<AtomicBool> = entries.iter().map(|_| AtomicBool::new(false)).collect();

    let judge_part = |mut report: Report, part: crosstap_traffic::TruthPart<'_>| {
        for truths in part.keys(options.sample) {
            let (key, hash) = (Some(truths[0].key), key_hash(&truths[0].key));
            let from = starts.get(range_of(hash)).copied().unwrap_or(entries.len());
            let from = from + entries[from..].iter().take_while(|e| (e.hash, e.key) < (hash, key)).count();
            let until = from + entries[from..].iter().take_while(|entry| entry.key == key).count();
            claimed[from..until].iter().for_each(|claimed| claimed.store(true, Ordering::Relaxed));
            judge::key(&truths, &entries[from..until], options, &mut report);
        }
        report
    };
    let parts = traffic.truth_parts().into_par_iter();
    let mut report = parts.fold(Report::default, judge_part).reduce(Report::default, Report::merge);

    for (entry, claimed) in entries.iter().zip(claimed) {
        report.counted += u64::from(entry.resumed_from.is_none());
        if !claimed.into_inner() {
            report.fault(Fault::Extra, || entry.to_string());
        }
    }
    (report.all, report.sampled) = (all, sampled);
    report
}
