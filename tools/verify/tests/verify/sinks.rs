use std::num::NonZeroU64;
use std::path::Path;
use std::sync::Arc;

use crosstap_export::{Exporter, Labels, PrefixGroups, seal};
use crosstap_record::{PartialReason, Record, RecordBatch, TrackerOutput};
use crosstap_sink::Sink;
use crosstap_traffic::Sample;
use crosstap_verify::{Options, check_sink, compare_sinks, extract, labels};

use crate::{perfect_records, traffic};

async fn store(dir: &Path, name: &str, labels: Labels, records: &[Record], per_file: usize) -> Sink {
    let sink = Sink::open(dir.join(name).to_str().unwrap()).unwrap();
    let mut exporter = Exporter::new(Arc::new(labels));
    for (index, records) in records.chunks(per_file).enumerate() {
        exporter.write(&RecordBatch::from_iter(records.iter().cloned()));
        for file in seal(&format!("n-{index}"), vec![exporter.cut()]) {
            sink.put(&file.path, file.bytes).await.unwrap();
        }
    }
    sink
}

#[tokio::test]
async fn extracts_of_two_machines_are_checked_together() {
    let (dir, traffic) = (tempfile::tempdir().unwrap(), traffic());
    let records = perfect_records(&traffic);
    let gathered = store(dir.path(), "gathered", labels(&traffic), &[], 1).await;
    let options = Options { sample: Sample(NonZeroU64::new(5).unwrap()), ..Options::default() };
    for (name, half) in ["a", "b"].into_iter().zip(records.chunks(records.len().div_ceil(2))) {
        assert!(!check_sink(&gathered, &traffic, options).await.unwrap().passed());
        let held = store(dir.path(), name, labels(&traffic), half, 200).await;
        for _ in 0..2 {
            assert_eq!(extract(&held, options.sample, &gathered).await.unwrap().records, half.len() as u64);
        }
    }
    let report = check_sink(&gathered, &traffic, options).await.unwrap();
    assert!(report.passed() && (4..=6).contains(&(records.len() as u64 / report.exact)), "{report}");
}

#[tokio::test]
async fn sinks_are_equal_whatever_their_files_and_differ_in_any_column() {
    let (dir, traffic) = (tempfile::tempdir().unwrap(), traffic());
    let mut records = perfect_records(&traffic);
    let first = store(dir.path(), "first", labels(&traffic), &records, 10_000).await;
    records.reverse();
    let same = store(dir.path(), "same", labels(&traffic), &records, 300).await;
    assert!(compare_sinks(&first, &same).await.unwrap().is_empty());

    let renamed = traffic.tap_names().into_iter().map(|name| (name + "x", "dc".to_owned())).collect();
    let renamed =
        store(dir.path(), "renamed", Labels::new(renamed, PrefixGroups::default()), &records, 10_000).await;
    assert_eq!(compare_sinks(&first, &renamed).await.unwrap().second.whole, records.len() as u64);

    records[0].s2c.zero_windows = Some(1);
    records[1].partial_reasons.insert(PartialReason::TapGap);
    records.push(records[2].clone());
    let changed = store(dir.path(), "changed", labels(&traffic), &records, 10_000).await;
    let difference = compare_sinks(&first, &changed).await.unwrap();
    assert_eq!((difference.first.whole, difference.second.whole, difference.second.partial), (2, 2, 1));
    assert!(difference.to_string().contains("zero_windows: Some(1)"));
}

#[tokio::test]
async fn a_damaged_file_is_named() {
    let (dir, traffic) = (tempfile::tempdir().unwrap(), traffic());
    let sink = store(dir.path(), "sink", labels(&traffic), &[], 1).await;
    sink.put("connections/bad.parquet", "not Parquet".into()).await.unwrap();
    let error = check_sink(&sink, &traffic, Options::default()).await.unwrap_err();
    assert!(error.to_string().contains("bad.parquet"), "{error}");
}
