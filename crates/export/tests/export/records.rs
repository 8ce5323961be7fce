use std::sync::Arc;

use crosstap_export::{ExportFile, Exporter, Labels, PrefixGroups, decode_records, seal};
use crosstap_record::Record;
use crosstap_report::text::{Format, RecordPrinter};
use crosstap_testkit::{DuckDb, RecordMaker};

/// Names whose order is not that of their ids.
pub fn labels(taps: u16) -> Labels {
    Labels::new(
        (0..taps).map(|tap| (format!("t{}", 1000 - tap), "site".into())).collect(),
        PrefixGroups::default(),
    )
}

pub fn export(records: &[Record], labels: &Labels, workers: usize) -> Vec<ExportFile> {
    let chunks = records.chunks(records.len().div_ceil(workers)).map(|share| {
        let mut exporter = Exporter::new(Arc::new(labels.clone()));
        share.iter().for_each(|record| exporter.push(record));
        exporter.cut()
    });
    seal("n1-0-1", chunks.collect())
}

/// Ordinary records, long runs of one record, and the extremes of every type.
fn awkward_records(count: usize) -> Vec<Record> {
    let mut maker = RecordMaker::new(count as u64, 300);
    let mut records: Vec<Record> = maker.by_ref().take(count).collect();
    maker.partial = 0.3;
    for run in [1, 255, 256, 2049, 5000].into_iter().filter(|&run| run < count) {
        records.extend(std::iter::repeat_n(maker.next().unwrap(), run));
        records.extend(maker.by_ref().take(100));
    }
    let mut extreme = records[0].clone();
    (extreme.first_seen_us, extreme.client_rtt_us, extreme.rtt_samples) = (0, Some(i32::MIN), u32::MAX);
    (extreme.c2s.sightings, extreme.c2s.taps) = (i64::MAX as u64, (0..300).collect());
    records.insert(count / 2, extreme);
    records
}

#[test]
fn records_come_back_as_they_went_in() {
    for (count, workers) in [(1, 1), (130, 3), (9000, 1), (100_000, 1)] {
        let (mut records, mut labels) = (awkward_records(count), labels(300));
        let mut read = Vec::new();
        let file = export(&records, &labels, workers).remove(0);
        decode_records(file.bytes, &mut labels, |record| read.push(record)).unwrap();
        for side in [&mut records, &mut read] {
            side.sort_by_key(|record| (record.last_seen_us, record.client, record.first_seen_us));
        }
        assert_eq!(read.len(), records.len());
        records.iter().zip(&read).for_each(|(record, read)| assert_eq!(record, read));
    }
}

#[test]
fn duckdb_reads_the_same_values_as_the_text_output_shows() {
    let Some(duckdb) = DuckDb::find() else { return };
    let (records, labels, dir) = (awkward_records(9000), labels(300), tempfile::tempdir().unwrap());
    std::fs::write(dir.path().join("r.parquet"), &export(&records, &labels, 2)[0].bytes).unwrap();
    let mut text = Vec::new();
    let mut printer = RecordPrinter::new(&mut text, Format::Jsonl).unwrap();
    records.iter().for_each(|record| printer.print(record, &labels).unwrap());
    printer.finish().unwrap();
    std::fs::write(dir.path().join("r.jsonl"), text).unwrap();
    let dir = dir.path().display();
    let rows = duckdb.query(&format!(
        "CREATE TABLE stored AS FROM '{dir}/r.parquet'; CREATE TABLE printed AS FROM stored LIMIT 0;
         COPY printed FROM '{dir}/r.jsonl';
         SELECT (SELECT count(*) FROM stored) AS stored,
                (SELECT count(*) FROM (FROM printed EXCEPT ALL FROM stored)) AS different,
                (SELECT count(*) FROM stored WHERE c2s_taps != list_sort(c2s_taps)) AS unsorted,
                (SELECT typeof(last_seen) FROM stored LIMIT 1) AS time"
    ));
    let time = "TIMESTAMP WITH TIME ZONE";
    assert_eq!(
        rows,
        [serde_json::json!({"stored": records.len(), "different": 0, "unsorted": 0, "time": time})]
    );
}

#[test]
fn no_records_make_no_files_and_hold_no_memory() {
    let mut exporter = Exporter::new(Arc::new(labels(3)));
    assert!(seal("empty", vec![exporter.cut()]).is_empty());
    RecordMaker::new(1, 3).take(5000).for_each(|record| exporter.push(&record));
    assert!(exporter.memory_bytes() > 100_000);
    assert_eq!(exporter.cut().records(), 5000);
    assert_eq!(exporter.memory_bytes(), 0);
}
