//! Times a roll-up and reports over an hour at full load: 21 nodes, 140 taps, a commit every 2 s.
//!
//!     cargo run --release -p crosstap-report --example hour -- EMPTY_DIRECTORY    # or s3, for SeaweedFS
//!
//! One minute is written in full and rolled up. The other 59 get a copy of its roll-up, and empty files in
//! place of the 630 that it covers, which a report lists but never opens. Ten seconds of commits follow that
//! no roll-up covers yet. Each summary has an empty record file, which a report also lists.

use std::sync::Arc;
use std::time::Instant;

use clap::ValueEnum;
use crosstap_export::layout::minute_of;
use crosstap_export::summary::commit_file;
use crosstap_export::{ExportFile, Exporter, Labels, PrefixGroups, seal};
use crosstap_report::{By, Kind, Query, report};
use crosstap_sink::{Sink, roll_up};
use crosstap_testkit::{PushWhole, RecordMaker, S3Server, cpu_seconds};
use futures::{StreamExt, stream};

const NODES: usize = 21;
const RECORDS_PER_COMMIT: usize = 3_000_000 * 2 / NODES;

#[tokio::main]
async fn main() {
    let address = std::env::args().nth(1).expect("a directory, or s3");
    let server = (address == "s3").then(|| S3Server::start().expect("weed is on PATH"));
    let sink = match &server {
        Some(server) => Sink::open_s3(&format!("s3://{}", S3Server::BUCKET), server.settings()).unwrap(),
        None => Sink::open(&address).unwrap(),
    };
    let commits: Vec<_> = (0..NODES).map(commit_summary).collect();
    let first_minute = minute_of(RecordMaker::new(0, 140).next().unwrap().last_seen_us);
    let files = |minute: u64, number: usize, full: bool| {
        let name = format!("n{}-f6ae-1-{}", number % NODES, number / NODES);
        let empty = |root, suffix| ExportFile {
            path: format!("{root}/2027-01-15/08/{minute:02}/{name}.{suffix}"),
            bytes: Default::default(),
        };
        let summary = if full {
            commit_file(first_minute + minute, &name, vec![commits[number % NODES].bytes.to_vec()])
        } else {
            empty("summaries", "summary")
        };
        [empty("connections", "1m.parquet"), summary]
    };
    put_all(&sink, (0..30 * NODES).flat_map(|number| files(0, number, true))).await;
    timed("roll-up of 630 files", async || roll_up(&sink).await.unwrap()).await;
    let path =
        sink.list("summaries").await.unwrap().into_iter().find(|path| path.ends_with(".rollup")).unwrap();
    let bytes = sink.get(&path).await.unwrap();
    println!("a commit's summary has {} bytes, a minute's roll-up {}", commits[0].bytes.len(), bytes.len());
    for minute in 1..60 {
        let copy =
            ExportFile { path: path.replace("/08/00/", &format!("/08/{minute:02}/")), bytes: bytes.clone() };
        put_all(&sink, (0..30 * NODES).flat_map(|number| files(minute, number, false)).chain([copy])).await;
    }
    put_all(&sink, (30 * NODES..35 * NODES).flat_map(|number| files(59, number, true))).await;

    let others = [By::Minute, By::Link, By::Server].map(|by| (Kind::Loss, Some(by)));
    for (kind, by) in Kind::value_variants().iter().map(|&kind| (kind, None)).chain(others) {
        let query = Query { by, ..Query::default() };
        for _ in 0..3 {
            timed(&format!("{kind:?} {by:?}"), async || {
                let table = report(&sink, kind, &query).await.unwrap();
                assert_eq!(table.problems, []);
                table.rows.len()
            })
            .await;
        }
    }
    timed("roll-up of 105 more", async || roll_up(&sink).await.unwrap()).await;
}

fn commit_summary(node: usize) -> ExportFile {
    let mut maker = RecordMaker::new(node as u64, 140);
    maker.spacing_us = 1;
    let mut exporter =
        Exporter::new(Arc::new(Labels::new(maker.tap_names_and_sites(), PrefixGroups::default())));
    maker.take(RECORDS_PER_COMMIT).for_each(|record| exporter.push_whole(&record));
    seal("", vec![exporter.cut()]).remove(1)
}

async fn put_all(sink: &Sink, files: impl Iterator<Item = ExportFile>) {
    stream::iter(files)
        .for_each_concurrent(8, async |file| sink.put(&file.path, file.bytes).await.unwrap())
        .await;
}

async fn timed(name: &str, work: impl AsyncFnOnce() -> usize) {
    let (start, start_cpu) = (Instant::now(), cpu_seconds());
    let results = work().await;
    let (seconds, cpu) = (start.elapsed().as_secs_f64(), cpu_seconds() - start_cpu);
    println!("{name:24} {seconds:5.2} s, {cpu:5.2} CPU-s, {results} results");
}
