use std::sync::Arc;

use crosstap_export::{ExportFile, Exporter, Labels, PrefixGroups, decode_records, seal};
use crosstap_record::Record;
use crosstap_testkit::{RecordMaker, awkward_records};

/// Names whose order is not that of their ids.
fn labels(taps: u16) -> Labels {
    Labels::new(
        (0..taps).map(|tap| (format!("t{}", 1000 - tap), "site".into())).collect(),
        PrefixGroups::default(),
    )
}

fn export(records: &[Record], labels: &Labels, workers: usize) -> Vec<ExportFile> {
    let chunks = records.chunks(records.len().div_ceil(workers)).map(|share| {
        let mut exporter = Exporter::new(Arc::new(labels.clone()));
        share.iter().for_each(|record| exporter.push(record));
        exporter.cut()
    });
    seal("n1-0-1", chunks.collect())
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
fn no_records_make_no_files_and_hold_no_memory() {
    let mut exporter = Exporter::new(Arc::new(labels(3)));
    assert!(seal("empty", vec![exporter.cut()]).is_empty());
    RecordMaker::new(1, 3).take(5000).for_each(|record| exporter.push(&record));
    assert!(exporter.memory_bytes() > 100_000);
    assert_eq!(exporter.cut().records(), 5000);
    assert_eq!(exporter.memory_bytes(), 0);
}
