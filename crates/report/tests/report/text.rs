//! Printed records agree with the Parquet file.

use std::sync::Arc;

use crosstap_export::{Exporter, Labels, PrefixGroups, seal};
use crosstap_report::text::{Format, RecordPrinter};
use crosstap_testkit::{DuckDb, PushWhole, awkward_records};

#[test]
fn duckdb_reads_the_same_values_as_the_text_output_shows() {
    let Some(duckdb) = DuckDb::find() else { return };
    let (records, dir) = (awkward_records(9000), tempfile::tempdir().unwrap());
    // The names' order is not that of their ids.
    let taps = (0..300).map(|tap| (format!("t{}", 1000 - tap), "site".into())).collect();
    let labels = Arc::new(Labels::new(taps, PrefixGroups::default()));
    let chunks = records.chunks(records.len().div_ceil(2)).map(|share| {
        let mut exporter = Exporter::new(labels.clone());
        share.iter().for_each(|record| exporter.push_whole(record));
        exporter.cut()
    });
    std::fs::write(dir.path().join("r.parquet"), &seal("n1-0-1", chunks.collect())[0].bytes).unwrap();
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
