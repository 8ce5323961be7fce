//! Times reports over an hour and over a week at full load: 21 nodes, 140 taps, a commit every 2 s.
//!
//!     cargo run --release -p crosstap-report --example week -- DIRECTORY    # or s3, for SeaweedFS
//!
//! One minute's sums are booked, and stand for every minute. The minutes at the week's ends, which a report reads one by
//! one, have them in the first of 630 summaries and in a roll-up. Record files are empty, since reports only list them.
//! Between those, one minute of each hour gets them, so digests have all their rows and smaller counts. That takes 3 GB,
//! and is not written again if the directory has it. A real week has a hundred times as many names for a report to list.

use std::sync::Arc;
use std::time::Instant;

use clap::ValueEnum;
use crosstap_export::layout::{DAY_MINUTES, RECORDS, SUMMARIES, minute_folder, minute_of, minute_start};
use crosstap_export::summary::{Summary, Wanted, commit_file};
use crosstap_export::{ExportFile, Exporter, Labels, PrefixGroups, TapHealth, health_file, seal};
use crosstap_record::{Fate, LinkBooking, Passage, Record, TrackerOutput};
use crosstap_report::{By, Query, ReportKind, TimeRange, report};
use crosstap_sink::{Sink, digest_all, roll_up};
use crosstap_testkit::{PushWhole, RecordMaker, S3Server, cpu_seconds};
use crosstap_timing::{BOOKING_PERIOD, CaptureTime, MICROSECOND, MINUTE};

const NODES: usize = 21;
const TAPS: u16 = 140;
const RECORDS_PER_COMMIT: usize = 3_000_000 * 2 / NODES;
const COMMITS_PER_MINUTE: usize = 30 * NODES;
/// Packets cross from each tap to so many others in every second.
const BUSY_LINKS_PER_TAP: u16 = 10;
/// The most minutes that can be without a digest: those that are settling, and those of an unfinished span.
const UNDIGESTED_MINUTES: u64 = 15 + 9;

#[tokio::main]
async fn main() {
    let address = std::env::args().nth(1).expect("a directory, or s3");
    let server = (address == "s3").then(|| S3Server::start().expect("weed is on PATH"));
    let sink = match &server {
        Some(server) => Sink::open_s3(&format!("s3://{}", S3Server::BUCKET), server.settings()).unwrap(),
        None => Sink::open(&address).unwrap(),
    };
    let start = minute_of(RecordMaker::new(0, TAPS).time) + UNDIGESTED_MINUTES + 10;
    let end = start + 7 * DAY_MINUTES;
    if sink.folders(SUMMARIES).await.unwrap().is_empty() {
        let sums = minute_sums();
        for minute in start - 15..end {
            if minute < start + 30 || minute >= end - 75 {
                write_minute(&sink, minute, &sums, COMMITS_PER_MINUTE).await;
            } else if minute.is_multiple_of(60) {
                write_minute(&sink, minute, &sums, 1).await;
            }
        }
        timed("all digests", async || digest_all(&sink, end - UNDIGESTED_MINUTES).await.map(|()| 0).unwrap())
            .await;
    }
    let others = [By::Hour, By::Day, By::Link, By::Server].map(|by| (ReportKind::Loss, Some(by)));
    let questions = ReportKind::value_variants().iter().map(|&kind| (kind, None)).chain(others);
    let by_prefix = [ReportKind::Handshakes, ReportKind::Routes].map(|kind| (kind, Some(By::Prefix)));
    for (kind, by) in questions.chain(by_prefix) {
        for (range, from) in [("hour", end - 60), ("week", start)] {
            let time = TimeRange { from: Some(minute_start(from)), to: Some(minute_start(end)) };
            for _ in 0..3 {
                timed(&format!("{range} {kind:?} {by:?}"), async || {
                    let table = report(&sink, kind, &Query { by, time, ..Query::default() }).await.unwrap();
                    assert_eq!(table.problems, []);
                    table.rows.len()
                })
                .await;
            }
        }
    }
}

/// A summary file with one commit of each node.
fn minute_sums() -> Vec<u8> {
    let mut sums = Summary::default();
    for node in 0..NODES {
        let mut maker = RecordMaker::new(node as u64, TAPS);
        maker.spacing = MICROSECOND;
        let mut exporter =
            Exporter::new(Arc::new(Labels::new(maker.tap_names_and_sites(), PrefixGroups::default())));
        cross_busy_links(&mut exporter, maker.time, &maker.next().unwrap());
        maker.take(RECORDS_PER_COMMIT).for_each(|record| exporter.push_whole(&record));
        sums.add_file(&seal("", vec![exporter.cut()])[1].bytes, None, Wanted::ALL).unwrap();
    }
    sums.encode(&[])
}

fn cross_busy_links(exporter: &mut Exporter, start: CaptureTime, model: &Record) {
    for first_seen in (0..MINUTE / BOOKING_PERIOD).map(|period| start + period * BOOKING_PERIOD) {
        let until = first_seen + BOOKING_PERIOD - MICROSECOND;
        let record = &Record { first_seen, last_seen: until, ..model.clone() };
        for up in 0..TAPS {
            let passage = |step| Passage {
                packets: 1,
                fate: Fate::Crossed { until },
                ..Passage::between(up, (up + step) % TAPS)
            };
            let passages = [(1..=BUSY_LINKS_PER_TAP).map(passage).collect(), Default::default()];
            exporter.book_links(&LinkBooking { record, passages, rtt: Default::default(), scope: None });
        }
    }
}

/// The first of the `commits` has all the sums.
async fn write_minute(sink: &Sink, minute: u64, sums: &[u8], commits: usize) {
    let health =
        |(tap, site)| TapHealth { tap, site, lag: Some(minute % 1000 * MICROSECOND), ..TapHealth::default() };
    let taps = Vec::from_iter(RecordMaker::new(0, TAPS).tap_names_and_sites().into_iter().map(health));
    let times = (0..MINUTE / TapHealth::INTERVAL)
        .map(|sample| minute_start(minute) + sample * TapHealth::INTERVAL + MICROSECOND);
    let mut files =
        Vec::from_iter(times.map(|time| health_file(&format!("n0-{}", time.as_micros()), time, &taps)));
    for number in 0..commits {
        let name = format!("n{}-f6ae-1-{minute}{:02}", number % NODES, number / NODES);
        let own = if number == 0 { sums.to_vec() } else { Summary::default().encode(&[]) };
        files.push(commit_file(minute, &name, vec![own]));
        files.push(ExportFile {
            path: format!("{}/{name}.1m.parquet", minute_folder(RECORDS, minute)),
            bytes: Default::default(),
        });
    }
    sink.put_all(files).await.unwrap();
    roll_up(sink).await.unwrap();
}

async fn timed(name: &str, work: impl AsyncFnOnce() -> usize) {
    let (start, start_cpu) = (Instant::now(), cpu_seconds());
    let results = work().await;
    let (seconds, cpu) = (start.elapsed().as_secs_f64(), cpu_seconds() - start_cpu);
    println!("{name:30} {seconds:5.2} s, {cpu:5.2} CPU-s, {results} results");
}
