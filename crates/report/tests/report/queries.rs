//! DuckDB and ClickHouse see the same records and connections as `records`, and answer the ready queries alike.

use std::process::Command;

use crosstap_export::{Exporter, seal};
use crosstap_record::{Direction, Handshake, PartialScope, Record};
use crosstap_report::JoinLimits;
use crosstap_report::text::{RecordPrinter, TextFormat};
use crosstap_testkit::{DuckDb, PushWhole, RecordMaker, find_program};
use crosstap_timing::MICROSECOND;
use serde_json::Value;

use crate::fixture::{Fixture, TAPS};
use crate::joined::{add_version_1_files, early_halves, joined_rows, late_piece, sink_with_pieces};
use crate::{late_gaps, nat_legs};

const QUERIES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../queries");

fn sql(engine: &str, name: &str) -> String {
    std::fs::read_to_string(format!("{QUERIES}/{engine}/{name}")).unwrap()
}

fn ask_duckdb(fixture: &Fixture, query: &str) -> Option<Vec<Value>> {
    let views = sql("duckdb", "views.sql");
    Some(DuckDb::find()?.query(&format!("SET VARIABLE records = '{}';\n{views}{query}", fixture.glob())))
}

#[derive(Clone, Copy)]
enum Versions {
    One,
    Both,
}

/// Defines `late_gaps` and `records` as the comment at the top of the views says.
fn ask_clickhouse(fixture: &Fixture, versions: Versions, query: &str) -> Option<Vec<Value>> {
    let views = sql("clickhouse", "views.sql");
    let examples: String = views.lines().filter_map(|line| line.strip_prefix("--   ")).collect();
    let examples = Vec::from_iter(examples.split_inclusive(';'));
    let records = [examples[0], examples[1 + versions as usize]].concat();
    let records = records.replace("/var/lib/crosstap/records", fixture.dir.path().to_str().unwrap());
    let settings =
        "SET max_threads = 2, date_time_output_format = 'iso', output_format_json_quote_64bit_integers = 0;";
    let all = format!("{settings}{records}\n{views}{query}");
    let output =
        Command::new(find_program("chdb")?).current_dir(&fixture.dir).args([&all, "JSONEachRow"]).output();
    let output = output.unwrap();
    assert!(output.status.success(), "{query}\n{}", String::from_utf8_lossy(&output.stderr));
    Some(serde_json::Deserializer::from_slice(&output.stdout).into_iter().map(Result::unwrap).collect())
}

async fn check_connections(fixture: &Fixture, versions: Versions) {
    let expected = joined_rows(fixture, "", JoinLimits::default()).await;
    let times = ["first_seen", "last_seen", "resumed_from"]
        .map(|name| format!("strftime({name}, '%Y-%m-%dT%H:%M:%S.%fZ') AS {name}"))
        .join(", ");
    let duckdb = ask_duckdb(fixture, &format!("SELECT * REPLACE ({times}) FROM connections"));
    let clickhouse = ask_clickhouse(fixture, versions, "SELECT * FROM connections");
    duckdb.iter().chain(&clickhouse).for_each(|rows| assert_same_rows(rows, &expected));
}

#[tokio::test]
async fn the_views_join_version_2_as_the_look_up_does() {
    check_connections(&sink_with_pieces().await, Versions::One).await;
}

#[tokio::test]
async fn the_views_mark_records_with_late_gaps_as_the_look_up_does() {
    let fixture = sink_with_pieces().await;
    let partial = async || joined_rows(&fixture, "--partial", JoinLimits::default()).await.len();
    let before = partial().await;
    late_gaps::publish(&fixture, &late_gaps::several()).await;
    assert!(partial().await > before + 1000);
    check_connections(&fixture, Versions::One).await;
    // Any pattern that finds the records finds the gaps too.
    let count = "SELECT count(*) AS count FROM records WHERE partial AND client_port % 10 != 0";
    let (all, sink) = (ask_duckdb(&fixture, count), fixture.dir.path().display());
    for pattern in [
        format!("'{sink}/connections/2027-01-15/08/**/*.parquet'"),
        format!("'{sink}*/connections/**/*.parquet'"),
        format!("'{sink}/*/*/*/*/*.parquet'"),
        format!("['{sink}/connections/*/08/0[0-2]/*.parquet', '{sink}/connections/*/08/0[3-9]/*.parquet']"),
    ] {
        assert_eq!(
            ask_duckdb(&fixture, &format!("SET VARIABLE records = {pattern}; {count}")),
            all,
            "{pattern}"
        );
    }
}

#[tokio::test]
async fn the_views_join_early_halves_as_the_look_up_does() {
    for skipped in [0, 1] {
        check_connections(&early_halves(skipped).await, Versions::One).await;
    }
}

#[tokio::test]
async fn the_views_join_a_piece_of_late_packets_as_the_look_up_does() {
    check_connections(&late_piece().await, Versions::One).await;
}

#[tokio::test]
async fn the_views_join_a_nats_legs_as_the_look_up_does() {
    check_connections(&nat_legs::sink_with_all_kinds().await, Versions::One).await;
}

#[tokio::test]
async fn the_views_join_version_1_as_the_look_up_does() {
    let fixture = Fixture::empty();
    add_version_1_files(&fixture);
    check_connections(&fixture, Versions::One).await;
}

#[tokio::test]
async fn the_views_join_a_sink_of_both_versions_as_the_look_up_does() {
    let fixture = sink_with_pieces().await;
    add_version_1_files(&fixture);
    check_connections(&fixture, Versions::Both).await;
}

#[tokio::test]
async fn the_views_join_across_the_upgrade_as_the_look_up_does() {
    check_connections(&Fixture::upgraded(), Versions::Both).await;
}

#[tokio::test]
async fn the_views_count_a_connection_once_while_its_later_piece_arrives() {
    const CONNECTIONS: usize = 300;
    let fixture = Fixture::empty();
    let file = |name: &str, records: &[Record]| {
        let mut exporter = Exporter::new(fixture.labels.clone());
        records.iter().for_each(|record| exporter.push_whole(record));
        seal(name, vec![exporter.cut()])
    };
    let first_piece = |record: &Record| Record { resumed_from: None, ..record.clone() };
    let first_pieces: Vec<_> = fixture.records[..CONNECTIONS].iter().map(first_piece).collect();
    fixture.publish(&file("first", &first_pieces)).await;
    let count = "SELECT count(*) AS count FROM connections";
    let engines: [&(dyn Fn() -> Option<Vec<Value>> + Sync); 2] =
        [&|| ask_duckdb(&fixture, count), &|| ask_clickhouse(&fixture, Versions::One, count)];
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
            for (number, first) in first_pieces.iter().enumerate() {
                let (resumed_from, time) = (Some(first.first_seen), first.last_seen + MICROSECOND);
                let later = Record { resumed_from, first_seen: time, last_seen: time, ..first.clone() };
                runtime.block_on(fixture.publish(&file(&format!("later{number}"), &[later])));
                std::thread::sleep(std::time::Duration::from_millis(20));
            }
        });
        for ask in engines.iter().cycle().take_while(|_| !writer.is_finished()) {
            ask().inspect(|rows| assert_eq!(rows[0]["count"], CONNECTIONS));
        }
    });
}

/// The engine that these tests run is later than 25.8, which `ship` supports too.
#[test]
fn no_ready_query_has_the_comparison_that_clickhouse_25_8_cannot_parse() {
    for file in std::fs::read_dir(format!("{QUERIES}/clickhouse")).unwrap().map(Result::unwrap) {
        assert!(!std::fs::read_to_string(file.path()).unwrap().contains("DISTINCT FROM"), "{file:?}");
    }
}

#[tokio::test]
async fn clickhouse_reads_every_value() {
    let mut fixture = sink_with_pieces().await;
    // Enough alike for pages of one repeated value.
    let mut maker = RecordMaker::new(4, TAPS);
    maker.unanswered = 1.0;
    let burst: Vec<_> = maker.take(7000).collect();
    let mut exporter = Exporter::new(fixture.labels.clone());
    burst.iter().for_each(|record| exporter.push_whole(record));
    fixture.publish(&seal("burst", vec![exporter.cut()])).await;
    fixture.records.extend(burst);
    let Some(read) = ask_clickhouse(&fixture, Versions::One, "SELECT * FROM records") else { return };

    let mut text = Vec::new();
    let mut printer = RecordPrinter::new(&mut text, TextFormat::Jsonl).unwrap();
    fixture.records.iter().for_each(|record| printer.print(record, &fixture.labels).unwrap());
    printer.finish().unwrap();
    let printed: Vec<Value> =
        serde_json::Deserializer::from_slice(&text).into_iter().map(Result::unwrap).collect();
    assert_same_rows(&read, &printed);
}

#[tokio::test]
async fn the_ready_queries_answer_alike_on_a_sink_of_both_versions() {
    let fixture = sink_with_pieces().await;
    add_version_1_files(&fixture);
    check_ready_queries(&fixture, Versions::Both);
}

#[tokio::test]
async fn the_ready_queries_answer_alike_where_all_that_can_be_null_is() {
    let mut fixture = sink_with_pieces().await;
    // The same again, from servers of which nothing else is known.
    for record in &mut fixture.records {
        record.server.set_port(1);
        record.first_seen -= MICROSECOND;
        record.resumed_from = record.resumed_from.map(|began| began - MICROSECOND);
        (record.rtt_min_us, record.rtt_mean_us, record.rtt_max_us, record.rtt_taps) =
            (None, None, None, None);
        for direction in [&mut record.c2s, &mut record.s2c] {
            let (taps, retransmissions) =
                (direction.taps.clone(), direction.retransmissions.map(|_| 1 << 20));
            *direction = Direction { taps, retransmissions, ..Direction::default() };
        }
    }
    let mut exporter = Exporter::new(fixture.labels.clone());
    fixture.records.iter().for_each(|record| exporter.push_whole(record));
    fixture.publish(&seal("unknown", vec![exporter.cut()])).await;
    check_ready_queries(&fixture, Versions::One);
}

#[tokio::test]
async fn the_ready_queries_count_the_pieces_of_version_1_as_one_connection() {
    let fixture = Fixture::upgraded();
    let mut rows = joined_rows(&fixture, "", JoinLimits::default()).await;
    rows.retain(|row| row["partial_scope"] != "own_taps");
    let sum = |each: fn(&Value) -> usize| rows.iter().map(each).sum::<usize>();
    let timed_at =
        |row: &Value| row["c2s_taps"].as_array().unwrap().len() * usize::from(row["rtt_min_us"].is_u64());
    for (name, expected) in [
        ("asymmetric-routes.sql", sum(|row| (row["path"] == "asymmetric").into())),
        ("lossy-servers.sql", sum(|row| row["s2c_retransmissions"].is_u64().into())),
        ("rtt-percentiles.sql", sum(timed_at)),
    ] {
        let Some(found) = ask_duckdb(&fixture, &sql("duckdb", name).replace("LIMIT 20", "")) else { return };
        let found: u64 = found.iter().map(|row| row["connections"].as_u64().unwrap()).sum();
        assert!(found as usize == expected && expected > 0, "{name}: {found} for {expected}");
    }
}

fn check_ready_queries(fixture: &Fixture, versions: Versions) {
    for file in std::fs::read_dir(format!("{QUERIES}/duckdb")).unwrap() {
        let name = file.unwrap().file_name().into_string().unwrap();
        if name != "views.sql"
            && let Some(expected) = ask_duckdb(fixture, &sql("duckdb", &name))
            && let Some(found) = ask_clickhouse(fixture, versions, &sql("clickhouse", &name))
        {
            assert!(!expected.is_empty(), "{name}");
            assert_eq!(comparable(&found), comparable(&expected), "{name}");
        }
    }
}

#[tokio::test]
async fn a_missing_tap_leaves_only_conclusions_from_absence_open() {
    let fixture = Fixture::full().await;
    let all_services = sql("duckdb", "failing-services.sql").replace("LIMIT 20", "");
    let Some(rows) = ask_duckdb(&fixture, &all_services) else { return };
    let found = ["refused", "unanswered", "undetermined"]
        .map(|name| rows.iter().map(|row| row[name].as_u64().unwrap() as usize).sum::<usize>());
    let count = |handshake, scope| {
        fixture.records.iter().filter(|r| r.handshake == handshake && r.partial_scope() == scope).count()
    };
    let others = Some(PartialScope::OtherTaps);
    let expected = [
        count(Handshake::Refused, None) + count(Handshake::Refused, others),
        count(Handshake::Unanswered, None),
        count(Handshake::Unanswered, others) + count(Handshake::HalfOpen, others),
    ];
    assert!(found == expected && count(Handshake::Refused, others) > 0, "{found:?} {expected:?}");
}

#[track_caller]
fn assert_same_rows(found: &[Value], expected: &[Value]) {
    let (mut found, mut expected) = (comparable(found), comparable(expected));
    found.sort();
    expected.sort();
    found.iter().zip(&expected).for_each(|(found, expected)| assert_eq!(found, expected));
    assert_eq!(found.len(), expected.len());
}

/// ClickHouse has no null lists and writes a whole float as an integer; DuckDB quotes booleans.
fn comparable(rows: &[Value]) -> Vec<String> {
    let cell = |(name, value): (&String, &Value)| match value {
        Value::Number(number) => format!("{name}={:.3} ", number.as_f64().unwrap()),
        Value::Array(items) if items.is_empty() => format!("{name}=null "),
        Value::Bool(flag) => format!("{name}=\"{flag}\" "),
        other => format!("{name}={other} "),
    };
    rows.iter().map(|row| row.as_object().unwrap().iter().map(cell).collect()).collect()
}
