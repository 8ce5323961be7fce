//! Look-ups in a file that is large enough to have Bloom filters and offset indexes.

use std::net::{IpAddr, Ipv4Addr};
use std::sync::{Arc, LazyLock};

use crosstap_export::{ExportFile, Exporter, Labels, PrefixGroups, seal};
use crosstap_record::Record;
use crosstap_report::text::write_json;
use crosstap_report::{RecordFilter, find_records};
use crosstap_sink::{Sink, SinkError, WalkOrder};
use crosstap_testkit::{DuckDb, PushWhole, RecordMaker, S3Fault, S3Mock};
use crosstap_timing::MICROSECOND;
use futures::TryStreamExt;
use ipnet::IpNet;

use crate::fixture::{Fixture, options};

const MAPPED: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 77);

struct Commit {
    records: Vec<Record>,
    labels: Arc<Labels>,
    /// The record file first.
    files: Vec<ExportFile>,
}

static COMMIT: LazyLock<Commit> = LazyLock::new(|| {
    let mut maker = RecordMaker::new(5, 12);
    (maker.spacing, maker.unanswered, maker.with_data, maker.partial) = (100 * MICROSECOND, 0.5, 0.6, 0.001);
    let labels = Arc::new(Labels::new(maker.tap_names_and_sites(), PrefixGroups::default()));
    let mut records: Vec<_> = maker.take(80_000).collect();
    records[12_345].client.set_ip(MAPPED.to_ipv6_mapped().into());
    let chunks = records.chunks(40_000).map(|share| {
        let mut exporter = Exporter::new(labels.clone());
        share.iter().for_each(|record| exporter.push_whole(record));
        exporter.cut()
    });
    Commit { files: seal("n1-0-1", chunks.collect()), records, labels }
});

fn json(record: &Record, labels: &Labels) -> Vec<u8> {
    let mut text = Vec::new();
    write_json(&mut text, record, labels);
    text
}

/// The rows in order, and the number of problems.
async fn look_up(sink: &Sink, line: &str) -> Result<(Vec<Vec<u8>>, usize), SinkError> {
    let found: Vec<_> =
        find_records(sink, options(line), WalkOrder::OldestFirst).unwrap().try_collect().await?;
    let rows = found.iter().flat_map(|found| found.records.iter().map(|record| json(record, &found.labels)));
    let mut rows = Vec::from_iter(rows);
    rows.sort();
    Ok((rows, found.iter().map(|found| found.problems.len()).sum()))
}

/// The answer, by a look at every record.
fn expected(line: &str) -> (Vec<Vec<u8>>, usize) {
    let (filter, Commit { records, labels, .. }) = (options::<RecordFilter>(line), &*COMMIT);
    let passing = records.iter().filter(|record| filter.passes(record, labels));
    let mut rows = Vec::from_iter(passing.map(|record| json(record, labels)));
    rows.sort();
    assert!(!rows.is_empty(), "{line}");
    (rows, 0)
}

fn on_s3() -> (S3Mock, Sink) {
    let mock = S3Mock::start();
    COMMIT.files.iter().for_each(|file| mock.insert(&file.path, &file.bytes));
    let sink = Sink::open_s3(S3Mock::SINK, mock.settings()).unwrap();
    (mock, sink)
}

#[tokio::test]
async fn reading_parts_finds_what_a_look_at_every_record_finds() {
    let fixture = Fixture::empty();
    fixture.publish(&COMMIT.files).await;
    let lines = [
        "--address 192.0.2.77",
        "--address 192.0.2.64/27",
        "--address 100.64.0.0/15",
        "--address ::/0 --partial",
        "--partial-scope own_taps",
        "--established --tap dc2-tap02",
        "--link dc2-tap01>dc1-tap01",
        "--retransmitted --path asymmetric --s2c-tap dc1-tap01",
        "--from 2027-01-15T08:00:03.9 --to 2027-01-15T08:00:04.1",
        "--to 2027-01-15T08:00:00.2 --active --handshake midstream",
    ];
    let ends = COMMIT.records.iter().step_by(3001).flat_map(|Record { client, server, .. }| {
        [
            format!("--address {}", client.ip()),
            format!("--address {}", server.ip()),
            format!(
                "--address {}",
                IpNet::new_assert(client.ip(), if client.is_ipv4() { 22 } else { 56 }).trunc()
            ),
            format!("--endpoint {server} --endpoint {client}"),
            format!("--port {}", client.port()),
        ]
    });
    for line in lines.map(String::from).into_iter().chain(ends) {
        assert!(look_up(&fixture.sink, &line).await.unwrap() == expected(&line), "{line}");
    }
}

#[tokio::test]
async fn on_s3_a_look_up_of_one_address_fetches_a_small_part() {
    let ((mock, sink), size) = (on_s3(), COMMIT.files[0].bytes.len());
    // A Bloom filter admits a few absent addresses, so the mean is what counts.
    const ABSENT: usize = 50;
    for host in 0..ABSENT {
        assert_eq!(look_up(&sink, &format!("--address 192.0.2.{host}")).await.unwrap(), (Vec::new(), 0));
    }
    let absent_bytes = mock.served_bytes();
    assert!(absent_bytes / ABSENT < size * 3 / 100, "{} of {size}", absent_bytes / ABSENT);
    let line = format!("--address {MAPPED}");
    assert_eq!(look_up(&sink, &line).await.unwrap(), expected(&line));
    let present_bytes = mock.served_bytes() - absent_bytes;
    assert!(present_bytes < size / 8, "{present_bytes} of {size}");
}

#[tokio::test]
async fn on_s3_a_filter_that_many_rows_pass_fetches_no_column_twice() {
    let ((mock, sink), line) = (on_s3(), "--address 0.0.0.0/0");
    assert!(look_up(&sink, line).await.unwrap() == expected(line));
    assert!(mock.served_bytes() <= COMMIT.files[0].bytes.len(), "{}", mock.served_bytes());
}

#[tokio::test]
async fn on_s3_only_the_parts_that_failed_are_fetched_again() {
    let ((mock, sink), line) = (on_s3(), format!("--address {MAPPED}"));
    let mut sound_requests = Vec::new();
    for fault in [|| None, || Some(S3Fault::Status(503)), || Some(S3Fault::CutShort)] {
        let ((sender, sound), mut requests) = (std::sync::mpsc::channel(), 0);
        mock.set_faults(move |_, key| {
            key.ends_with(".parquet").then(|| requests += 1)?;
            fault().filter(|_| requests % 4 == 0).or_else(|| sender.send(()).ok().and(None))
        });
        assert_eq!(look_up(&sink, &line).await.unwrap(), expected(&line));
        sound_requests.push(sound.try_iter().count());
    }
    assert_eq!(sound_requests, [sound_requests[0]; 3]);
}

#[tokio::test]
async fn on_s3_an_answer_that_is_not_the_range_is_an_error() {
    let ((mock, sink), mut requests) = (on_s3(), 0);
    mock.set_faults(move |_, key| {
        requests += usize::from(key.ends_with(".parquet"));
        (requests == 3).then_some(S3Fault::Status(206))
    });
    let error = look_up(&sink, &format!("--address {MAPPED}")).await.unwrap_err().to_string();
    assert!(error.contains("did not send the range"), "{error}");
}

#[tokio::test]
async fn on_s3_a_refused_part_is_an_error_and_an_empty_file_is_damaged() {
    let ((mock, sink), line) = (on_s3(), format!("--address {MAPPED}"));
    let mut requests = 0;
    mock.set_faults(move |_, key| {
        requests += usize::from(key.ends_with(".parquet"));
        (requests == 3).then_some(S3Fault::Status(403))
    });
    assert!(matches!(look_up(&sink, &line).await, Err(SinkError::Request { .. })));
    mock.set_faults(|_, _| None);
    mock.insert(&COMMIT.files[0].path, b"");
    assert_eq!(look_up(&sink, &line).await.unwrap(), (Vec::new(), 1));
}

#[tokio::test]
async fn damage_anywhere_is_noticed_or_leaves_the_answer_right() {
    let (fixture, line) = (Fixture::empty(), format!("--address {MAPPED}"));
    fixture.publish(&COMMIT.files).await;
    let (ExportFile { path, bytes }, right) = (&COMMIT.files[0], expected(&line));
    let (stretch, mut noticed) = (bytes.len().div_ceil(100), 0);
    for start in (0..bytes.len()).step_by(stretch) {
        let mut damaged = bytes.to_vec();
        damaged[start..bytes.len().min(start + stretch)].fill(0);
        std::fs::write(fixture.dir.path().join(path), damaged).unwrap();
        let answer = look_up(&fixture.sink, &line).await.unwrap();
        assert!(answer.1 > 0 || answer == right, "at {start}");
        noticed += answer.1.min(1);
        // The indexes lie here.
        if start >= 96 * stretch {
            let all = find_records(&fixture.sink, RecordFilter::default(), WalkOrder::OldestFirst).unwrap();
            assert!(all.try_any(async |found| !found.problems.is_empty()).await.unwrap(), "at {start}");
        }
    }
    assert!((3..50).contains(&noticed), "{noticed}");
}

#[test]
fn duckdb_uses_the_bloom_filters() {
    let Some(duckdb) = DuckDb::find() else { return };
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("r.parquet").display().to_string();
    std::fs::write(&path, &COMMIT.files[0].bytes).unwrap();
    let clients = COMMIT.records.iter().step_by(2469).map(|record| record.client.ip());
    let select = |client: IpAddr| {
        format!(
            "SELECT (SELECT count(*) FROM '{path}' WHERE client_ip = '{client}') AS found, count(*) AS excluded
             FROM parquet_bloom_probe('{path}', 'client_ip', '{client}') WHERE bloom_filter_excludes;"
        )
    };
    let answers = duckdb.query(&clients.clone().map(select).collect::<String>());
    assert_eq!(answers.len(), clients.len());
    for (client, answer) in clients.zip(answers) {
        assert_eq!(
            answer["found"],
            COMMIT.records.iter().filter(|record| record.client.ip() == client).count()
        );
        assert!(answer["excluded"].as_u64() >= Some(3), "{client}: {answer}");
    }
    // With the first page destroyed, a query works only if it passes over the first row group.
    let mut damaged = COMMIT.files[0].bytes.to_vec();
    damaged["PAR1".len()..][..1000].fill(0xff);
    std::fs::write(&path, damaged).unwrap();
    let last = COMMIT.records.last().unwrap().client;
    let query = format!("SELECT client_port FROM '{path}' WHERE client_ip = '{}'", last.ip());
    assert_eq!(duckdb.query(&query)[0]["client_port"], last.port());
}
