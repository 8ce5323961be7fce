//! Going on from the cursors and tables that earlier releases left. `make-sample` describes them.

use super::servers::ClickHouse;
use super::source::{Source, look_up};
use super::{KEY, assert_same_lines, json_lines, wait_for};
use crate::harness::{crosstap, fail_with, succeed};

const SAMPLES: &str = "cluster/shipping/released";
const RELEASES: [&str; 3] = ["0.7.0", "0.8.0", "0.9.0"];

pub fn released_source(release: &str) -> Source {
    let source = Source::new();
    source.copy_sample(&format!("{SAMPLES}/{release}/sink"));
    source
}

/// Returns the table's address.
pub fn restore_table(server: &ClickHouse, release: &str, name: &str) -> String {
    let files = format!("{}/tests/{SAMPLES}/{release}/{name}", env!("CARGO_MANIFEST_DIR"));
    server.sql("CREATE DATABASE IF NOT EXISTS flows");
    server.sql(&std::fs::read_to_string(format!("{files}.sql")).unwrap());
    server.sql(&format!("INSERT INTO flows.{name} FROM INFILE '{files}.native.gz' FORMAT Native"));
    server.table(name)
}

#[test]
fn a_released_cursor_and_table_go_on_with_no_row_lost_or_doubled() {
    for release in RELEASES {
        let Some(server) = ClickHouse::start() else { return };
        let source = released_source(release);
        let key = format!("--pseudonym-key {}", source.write("key", KEY));
        for (name, own, other) in [("real", "", key.as_str()), ("hidden", key.as_str(), "")] {
            let table = restore_table(&server, release, name);
            let ship = |options: &str| source.ship(&format!("--once --name {name} --to {table} {options}"));
            let expected =
                json_lines(&succeed(&mut source.ship(&format!("--once --name all-{name} --to - {own}"))));
            assert!((1..expected.len()).contains(&look_up(&table, "").len()));
            fail_with(&mut ship(other), "began with another");
            succeed(&mut ship(own));
            assert_same_lines(&look_up(&table, own), &expected, name);
            let plan = format!("EXPLAIN SELECT batch FROM flows.{name} GROUP BY batch");
            let parts = format!(
                "SELECT min(has(projections, 'by_batch')) FROM system.parts WHERE table = '{name}' AND active"
            );
            wait_for("the projection", || (server.sql(&parts) == "1").then_some(()));
            assert!(server.sql(&plan).contains("by_batch"));
        }
    }
}

#[test]
fn a_released_cursor_misses_no_restore_and_undoes_no_drop() {
    for release in RELEASES {
        let Some(server) = ClickHouse::start() else { return };
        let (source, table) = (released_source(release), restore_table(&server, release, "real"));
        let ship = |options: &str| source.ship(&format!("--name real --to {table} {options}"));
        server.sql("ALTER TABLE flows.real DROP PARTITION '2026-01-01'");
        fail_with(&mut ship("--once"), "has lost rows of 2026-01-01 12:00");
        assert_eq!(look_up(&table, "--from 2026-01-02"), look_up(source.sink(), "--from 2026-01-02"));
        assert_eq!(server.sql("SELECT count() FROM flows.real WHERE last_seen < '2026-01-02'"), "0");
        succeed(&mut ship("--refill"));
        assert_same_lines(&look_up(&table, ""), &source.lines(), release);
    }
}

#[test]
fn blocks_whose_files_had_left_the_sink_before_the_upgrade_are_missed_too() {
    // Later releases keep the receipts of such files.
    for release in ["0.7.0", "0.8.0"] {
        let Some(server) = ClickHouse::start() else { return };
        let (source, table) = (released_source(release), restore_table(&server, release, "real"));
        let all = source.lines();
        for root in ["connections", "summaries", "shippers/real/connections"] {
            std::fs::remove_dir_all(source.sink().join(root).join("2026-01-01")).unwrap();
        }
        let ship = |options: &str| source.ship(&format!("--name real --to {table} {options}"));
        succeed(&mut ship("--once"));
        assert_same_lines(&look_up(&table, ""), &all, release);
        server.sql("ALTER TABLE flows.real DROP PARTITION '2026-01-01', DROP PARTITION '2026-01-02'");
        fail_with(&mut crosstap(&format!("records {table}")), "rows of 2026-01-01 00:00 to 2026-01-02 12:00");
        fail_with(&mut ship("--refill"), "rows of 2026-01-01 00:00 to 2026-01-01 23:59");
        succeed(&mut ship("--accept-missing"));
        assert_same_lines(&look_up(&table, ""), &source.lines(), release);
    }
}

#[test]
fn no_address_stays_in_the_progress_table_or_the_cursor_and_none_is_added() {
    let Some(server) = ClickHouse::start() else { return };
    let source = released_source("0.8.0");
    let rows = source.lines().into_iter().map(|line| line.parse::<serde_json::Value>().unwrap());
    let clients = Vec::from_iter(rows.map(|row| row["client_ip"].as_str().unwrap().to_owned()));
    let shows_one = |text: String| clients.iter().any(|client| text.contains(client));
    let table_shows_one =
        |how: &str| shows_one(server.sql(&format!("SELECT * FROM flows.crosstap_progress {how}")));
    let cursor_shows_one = || {
        let mut all = std::process::Command::new("grep");
        shows_one(succeed(all.args(["-rh", ""]).arg(source.sink().join("shippers/real"))))
    };
    let [real, hidden, _] =
        ["real", "hidden", "crosstap_progress"].map(|name| restore_table(&server, "0.8.0", name));
    assert!(table_shows_one("FINAL") && cursor_shows_one());

    // Any table's shipper purges the addresses of all, as far as its rights go.
    let key = source.write("key", KEY);
    server.deny("^ALTER");
    let mut ship = source.ship(&format!("--once --name hidden --to {hidden} --pseudonym-key {key}"));
    let refusal = fail_with(&mut ship, "the table lacks columns");
    server.deny("");
    server.sql(refusal.split_once("Let an administrator run: ").unwrap().1);
    server.deny("^ALTER");
    let said = succeed(&mut ship);
    assert!(said.contains("DROP COLUMN IF EXISTS witnesses") && !table_shows_one("FINAL"), "{said}");
    server.deny("");
    succeed(&mut source.ship(&format!("--once --name real --to {real}")));
    assert!(!table_shows_one("") && !cursor_shows_one());
    assert_same_lines(&look_up(&real, ""), &source.lines(), "the table");
}

#[test]
fn a_released_receipt_still_counts() {
    let source = released_source("0.7.0");
    let said = succeed(&mut source.ship("--once --name real --to -"));
    assert!(said.contains("do not say for which target"), "{said}");
    let shipped = json_lines(&said);
    assert_same_lines(&shipped, &look_up(source.sink(), "--from 2026-01-02"), "the files without a receipt");
}

#[test]
fn a_released_table_whose_cursor_is_lost_waits_for_the_operators_word_on_its_addresses() {
    let Some(server) = ClickHouse::start() else { return };
    let (source, table) = (released_source("0.7.0"), restore_table(&server, "0.7.0", "real"));
    let mut ship = source.ship(&format!("--once --to {table}"));
    let refusal = fail_with(&mut ship, "whether its rows have pseudonyms");
    server.sql(refusal.split_once("run: ").unwrap().1);
    succeed(&mut ship);
    assert_same_lines(&look_up(&table, ""), &source.lines(), "the table");
}
