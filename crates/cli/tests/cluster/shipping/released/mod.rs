//! Going on from the cursors and tables that release 0.7.0 left. `make-sample` describes them.

use super::servers::ClickHouse;
use super::source::{Source, look_up};
use super::{KEY, assert_same_lines, json_lines};
use crate::harness::{fail_with, succeed};

const SAMPLE: &str = "cluster/shipping/released/0.7.0";

fn released_source() -> Source {
    let source = Source::new();
    source.copy_sample(&format!("{SAMPLE}/sink"));
    source
}

/// Returns the table's address.
fn restore_table(server: &ClickHouse, name: &str) -> String {
    let files = format!("{}/tests/{SAMPLE}/{name}", env!("CARGO_MANIFEST_DIR"));
    server.sql("CREATE DATABASE IF NOT EXISTS flows");
    server.sql(&std::fs::read_to_string(format!("{files}.sql")).unwrap());
    server.sql(&format!("INSERT INTO flows.{name} FROM INFILE '{files}.native.gz' FORMAT Native"));
    server.table(name)
}

#[test]
fn a_released_cursor_and_table_go_on_with_no_row_lost_or_doubled() {
    let Some(server) = ClickHouse::start() else { return };
    let source = released_source();
    let key = format!("--pseudonym-key {}", source.write("key", KEY));
    for (name, own, other) in [("real", "", key.as_str()), ("hidden", key.as_str(), "")] {
        let table = restore_table(&server, name);
        let ship = |options: &str| source.ship(&format!("--once --name {name} --to {table} {options}"));
        let expected =
            json_lines(&succeed(&mut source.ship(&format!("--once --name all-{name} --to - {own}"))));
        assert!((1..expected.len()).contains(&look_up(&table, "").len()));
        fail_with(&mut ship(other), "began with another");
        succeed(&mut ship(own));
        assert_same_lines(&look_up(&table, own), &expected, name);
    }
}

#[test]
fn a_released_receipt_still_counts() {
    let source = released_source();
    let shipped = json_lines(&succeed(&mut source.ship("--once --name real --to -")));
    assert_same_lines(&shipped, &look_up(source.sink(), "--from 2026-01-02"), "the files without a receipt");
}

#[test]
fn a_released_table_whose_cursor_is_lost_waits_for_the_operators_word_on_its_addresses() {
    let Some(server) = ClickHouse::start() else { return };
    let (source, table) = (released_source(), restore_table(&server, "real"));
    let mut ship = source.ship(&format!("--once --to {table}"));
    let refusal = fail_with(&mut ship, "whether its rows have pseudonyms");
    server.sql(refusal.split_once("run: ").unwrap().1);
    succeed(&mut ship);
    assert_same_lines(&look_up(&table, ""), &source.lines(), "the table");
}
