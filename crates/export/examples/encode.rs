//! Measures the exporter: CPU time and bytes a record, and its peak memory.
//!
//!     cargo run --release -p crosstap-export --example encode [MIX]

use std::sync::Arc;

use crosstap_export::{Exporter, Labels, PrefixGroups, seal};
use crosstap_record::Record;
use crosstap_testkit::{RecordMaker, cpu_seconds};

const TAPS: u16 = 140;
const WORKERS: usize = 8;
/// One worker's share of a commit at full load, with 21 nodes.
const RECORDS_PER_CUT: usize = 36_000;
/// Records are made in blocks that stay in the cache, as a tracker's do.
const BLOCK: usize = 500;

fn main() {
    let only = std::env::args().nth(1);
    let mixes = [
        ("syn4", 1.0, 0.0, 0.0),
        ("syn", 1.0, 0.0, 0.3),
        ("carrier", 0.7, 0.3, 0.3),
        ("data", 0.0, 1.0, 0.3),
    ];
    for (name, unanswered, with_data, ipv6) in mixes {
        if only.as_ref().is_none_or(|only| only == name) {
            let mut maker = RecordMaker::new(7, TAPS);
            (maker.unanswered, maker.with_data, maker.ipv6, maker.spacing_us) =
                (unanswered, with_data, ipv6, 10);
            let mut runs: Vec<_> = (0..7).map(|_| commit(&mut maker)).collect();
            runs.sort_by(|a, b| a.0.total_cmp(&b.0));
            println!("{name:8} {}", runs[runs.len() / 2].1);
        }
    }
}

fn commit(maker: &mut RecordMaker) -> (f64, String) {
    let labels = Arc::new(Labels::new(maker.tap_names_and_sites(), PrefixGroups::default()));
    let (mut seconds, mut peak_bytes, mut chunks) = (0.0, 0, Vec::new());
    let mut timed = |work: &mut dyn FnMut()| {
        let start = cpu_seconds();
        work();
        seconds += cpu_seconds() - start;
    };
    let mut exporter = Exporter::new(labels);
    for _ in 0..WORKERS {
        for _ in 0..RECORDS_PER_CUT / BLOCK {
            let block: Vec<Record> = maker.take(BLOCK).collect();
            timed(&mut || block.iter().for_each(|record| exporter.push(record)));
            peak_bytes = peak_bytes.max(exporter.memory_bytes());
        }
        timed(&mut || chunks.push(exporter.cut()));
    }
    let mut files = Vec::new();
    timed(&mut || files = seal("bench", std::mem::take(&mut chunks)));
    let records = (WORKERS * RECORDS_PER_CUT) as f64;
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
