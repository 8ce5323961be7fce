//! Measures the exporter: CPU time and bytes a record, and its peak memory.
//!
//!     cargo run --release -p crosstap-sink --example encode [SINK]
//!
//! With a sink, it exports that sink's first records again. Without, it makes up four mixes.

use std::sync::Arc;

use crosstap_export::{Exporter, Labels, PrefixGroups, seal};
use crosstap_record::Record;
use crosstap_sink::{Sink, read_records};
use crosstap_testkit::{PushWhole, RecordMaker, cpu_seconds};
use crosstap_timing::MICROSECOND;

const WORKERS: usize = 8;
/// One worker's share of a commit at full load, with 21 nodes.
const RECORDS_PER_CUT: usize = 36_000;
/// Records are pushed from blocks that are in the cache, as a tracker's are.
const BLOCK: usize = 500;

#[tokio::main(flavor = "current_thread")]
async fn main() {
    if let Some(address) = std::env::args().nth(1) {
        let (mut labels, mut records) = (Labels::default(), Vec::new());
        let sink = Sink::open_existing(&address).unwrap();
        read_records(&sink, &mut labels, |record| records.push(record)).await.unwrap();
        records.sort_by_key(|record| record.last_seen);
        records.truncate(WORKERS * RECORDS_PER_CUT);
        return measure(&address, &records, labels);
    }
    let mixes = [
        ("syn4", 1.0, 0.0, 0.0),
        ("syn", 1.0, 0.0, 0.3),
        ("carrier", 0.7, 0.3, 0.3),
        ("data", 0.0, 1.0, 0.3),
    ];
    for (name, unanswered, with_data, ipv6) in mixes {
        let mut maker = RecordMaker::new(7, 140);
        (maker.unanswered, maker.with_data, maker.ipv6, maker.spacing) =
            (unanswered, with_data, ipv6, 10 * MICROSECOND);
        let labels = Labels::new(maker.tap_names_and_sites(), PrefixGroups::default());
        measure(name, &maker.take(WORKERS * RECORDS_PER_CUT).collect::<Vec<_>>(), labels);
    }
}

/// Prints the median of seven commits.
fn measure(name: &str, records: &[Record], labels: Labels) {
    let labels = Arc::new(labels);
    let mut runs: Vec<_> = (0..7).map(|_| commit(records, &labels)).collect();
    runs.sort_by(|a, b| a.0.total_cmp(&b.0));
    println!("{name:12} {}", runs[runs.len() / 2].1);
}

fn commit(records: &[Record], labels: &Arc<Labels>) -> (f64, String) {
    let (mut seconds, mut peak_bytes, mut chunks) = (0.0, 0, Vec::new());
    let mut timed = |work: &mut dyn FnMut()| {
        let start = cpu_seconds();
        work();
        seconds += cpu_seconds() - start;
    };
    let mut exporter = Exporter::new(labels.clone());
    for share in records.chunks(RECORDS_PER_CUT) {
        for block in share.chunks(BLOCK) {
            let cached = std::hint::black_box(block.to_vec());
            timed(&mut || cached.iter().for_each(|record| exporter.push_whole(record)));
            peak_bytes = peak_bytes.max(exporter.memory_bytes());
        }
        timed(&mut || chunks.push(exporter.cut()));
    }
    let mut files = Vec::new();
    timed(&mut || files = seal("bench", std::mem::take(&mut chunks)));
    let records = records.len() as f64;
    let summaries: usize = files[1..].iter().map(|file| file.bytes.len()).sum();
    let line = format!(
        "{:4.0} ns, {:5.1} B of Parquet and {:.2} B of summary a record; peak {:.1} MB an exporter",
        seconds * 1e9 / records,
        files[0].bytes.len() as f64 / records,
        summaries as f64 / records,
        peak_bytes as f64 / 1e6,
    );
    (seconds, line)
}
