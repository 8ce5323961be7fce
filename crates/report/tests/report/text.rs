//! Printed records agree with the Parquet file.

use std::collections::HashMap;
use std::sync::Arc;

use crosstap_export::{Exporter, Labels, PrefixGroups, seal};
use crosstap_report::text::{RecordPrinter, TextFormat, record_columns, record_values, write_json};
use crosstap_testkit::{DuckDb, PushWhole, RecordMaker, awkward_records};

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
    let mut printer = RecordPrinter::new(&mut text, TextFormat::Jsonl).unwrap();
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
fn any_name_of_a_tap_stays_text_in_every_format() {
    let names = ["dc1-tap1", "a,b", "say \"x\"\\", "two\nlines", "=1+1", "-1", " @x", "Zürich\u{1b}[0m"];
    let labels = Labels::new(names.map(|name| (name.into(), "site".into())).into(), PrefixGroups::default());
    let mut record = RecordMaker::new(1, 3).next().unwrap();
    for (tap, name) in (0..).zip(names) {
        record.c2s.taps = [tap].into_iter().collect();
        let [json, csv, table] = [TextFormat::Jsonl, TextFormat::Csv, TextFormat::Table].map(|format| {
            let mut text = Vec::new();
            let mut printer = RecordPrinter::new(&mut text, format).unwrap();
            printer.print(&record, &labels).and_then(|()| printer.finish()).unwrap();
            String::from_utf8(text).unwrap()
        });
        let values = record_values(&record, &labels).into_iter().map(|value| serde_json::json!(value));
        let expected: serde_json::Value = record_columns().zip(values).collect();
        assert_eq!(serde_json::from_str::<serde_json::Value>(&json).unwrap(), expected);
        let mut alone = Vec::new();
        write_json(&mut alone, &record, &labels);
        assert_eq!(alone, json.trim_end().as_bytes());

        let row: HashMap<String, String> =
            csv::Reader::from_reader(csv.as_bytes()).deserialize().next().unwrap().unwrap();
        let guard = if ["=1+1", "-1", " @x"].contains(&name) { "'" } else { "" };
        assert_eq!(row["c2s_taps"], format!("{guard}{name}"));

        let [heading, row] = table.lines().collect::<Vec<_>>()[..] else { panic!("{table}") };
        let cell: String = row.chars().skip(heading.find("c2s_taps").unwrap()).collect();
        assert!(cell.starts_with(&name.replace(char::is_control, "\u{fffd}")), "{table}");
        assert_eq!(row.chars().count(), heading.find("resumed_from").unwrap() + 1, "{table}");
    }
}
