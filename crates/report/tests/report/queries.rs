//! The ready queries give the same answers in DuckDB and in ClickHouse.

use std::process::Command;

use crosstap_export::{Exporter, seal};
use crosstap_record::{Ending, Handshake, Record};
use crosstap_report::text::{Format, RecordPrinter};
use crosstap_testkit::{DuckDb, RecordMaker, find_program};
use serde_json::{Value, json};

use crate::fixture::{Fixture, TAPS};

const QUERIES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../queries");

/// Adds a connection in three pieces, one with its roles the wrong way round, and then a stranger on its ports.
async fn with_a_long_silent_connection() -> (Fixture, Record) {
    let mut fixture = Fixture::empty();
    let is_plain =
        |record: &&mut Record| record.handshake == Handshake::Complete && record.partial_reasons.is_empty();
    let first = fixture.records.iter_mut().find(is_plain).unwrap();
    (first.ending, first.c2s.last_seq) = (Ending::Idle, Some(u32::MAX));
    let first = first.clone();
    let mut piece = first.clone();
    for (swap, jump) in [(true, 1), (false, 0), (false, 1 << 30)] {
        piece.first_seen_us = piece.last_seen_us + 30_000_000;
        piece.last_seen_us = piece.first_seen_us + 1000;
        (piece.handshake, piece.client_isn, piece.roles_guessed) = (Handshake::Midstream, None, true);
        for direction in [&mut piece.c2s, &mut piece.s2c] {
            direction.first_seq = direction.last_seq.map(|seq| seq.wrapping_add(jump));
            direction.last_seq = direction.first_seq.map(|seq| seq.wrapping_add(5_000_000));
        }
        let mut record = piece.clone();
        if swap {
            std::mem::swap(&mut record.client, &mut record.server);
            std::mem::swap(&mut record.c2s, &mut record.s2c);
        }
        fixture.records.push(record);
    }
    fixture.publish(&fixture.commits().concat()).await;
    (fixture, first)
}

fn sql(engine: &str, name: &str) -> String {
    std::fs::read_to_string(format!("{QUERIES}/{engine}/{name}")).unwrap()
}

fn ask_duckdb(duckdb: &DuckDb, fixture: &Fixture, query: &str) -> Vec<Value> {
    duckdb.query(&format!(
        "SET VARIABLE records = '{}';\n{}{query}",
        fixture.glob(),
        sql("duckdb", "views.sql")
    ))
}

#[tokio::test]
async fn the_view_joins_the_pieces_of_a_long_silent_connection() {
    let Some(duckdb) = DuckDb::find() else { return };
    let (fixture, first) = with_a_long_silent_connection().await;
    let joined = json!({
        "client_ip": first.client.ip(), "client_port": first.client.port(),
        "server_ip": first.server.ip(), "server_port": first.server.port(),
        "pieces": 3, "handshake": "complete", "ending": "idle", "partial": "false",
        "c2s_bytes": 3 * first.c2s.bytes, "s2c_bytes": 3 * first.s2c.bytes,
    });
    assert_eq!(ask_duckdb(&duckdb, &fixture, &sql("duckdb", "long-silent-connections.sql")), [joined]);
    let all = ask_duckdb(&duckdb, &fixture, "SELECT count(*) AS n FROM connections");
    assert_eq!(all[0]["n"], fixture.records.len() - 2);
}

#[tokio::test]
async fn clickhouse_reads_every_value_and_answers_as_duckdb_does() {
    let (Some(duckdb), Some(chdb)) = (DuckDb::find(), find_program("chdb")) else { return };
    let (mut fixture, _) = with_a_long_silent_connection().await;
    // Enough alike for pages of one repeated value.
    let mut maker = RecordMaker::new(4, TAPS);
    maker.unanswered = 1.0;
    let burst: Vec<_> = maker.take(7000).collect();
    let mut exporter = Exporter::new(fixture.labels.clone());
    burst.iter().for_each(|record| exporter.push(record));
    fixture.publish(&seal("burst", vec![exporter.cut()])).await;
    fixture.records.extend(burst);
    let ask_clickhouse = |query: &str| -> Vec<Value> {
        let settings = "SET max_threads = 2, date_time_output_format = 'iso', output_format_json_quote_64bit_integers = 0;";
        let records = format!("CREATE VIEW records AS SELECT * FROM file('{}');", fixture.glob());
        let all = format!("{settings}{records}\n{}{query}", sql("clickhouse", "views.sql"));
        let output =
            Command::new(&chdb).current_dir(&fixture.dir).args([&all, "JSONEachRow"]).output().unwrap();
        assert!(output.status.success(), "{query}\n{}", String::from_utf8_lossy(&output.stderr));
        serde_json::Deserializer::from_slice(&output.stdout).into_iter().map(Result::unwrap).collect()
    };

    let mut text = Vec::new();
    let mut printer = RecordPrinter::new(&mut text, Format::Jsonl).unwrap();
    fixture.records.iter().for_each(|record| printer.print(record, &fixture.labels).unwrap());
    printer.finish().unwrap();
    let printed: Vec<Value> =
        serde_json::Deserializer::from_slice(&text).into_iter().map(Result::unwrap).collect();
    let (mut printed, mut read) =
        (comparable(&printed), comparable(&ask_clickhouse("SELECT * FROM records")));
    printed.sort();
    read.sort();
    assert_eq!(printed.len(), read.len());
    printed.iter().zip(&read).for_each(|(printed, read)| assert_eq!(printed, read));

    for file in std::fs::read_dir(format!("{QUERIES}/duckdb")).unwrap() {
        let name = file.unwrap().file_name().into_string().unwrap();
        if name != "views.sql" {
            let expected = comparable(&ask_duckdb(&duckdb, &fixture, &sql("duckdb", &name)));
            assert!(!expected.is_empty(), "{name}");
            assert_eq!(comparable(&ask_clickhouse(&sql("clickhouse", &name))), expected, "{name}");
        }
    }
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
