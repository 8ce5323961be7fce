//! Real addresses and different pseudonyms never meet in one target.

use serde_json::Value;

use super::servers::ClickHouse;
use super::source::{Source, look_up};
use super::{KEY, json_lines, wait_for};
use crate::harness::{Job, crosstap, fail_with, succeed};

/// A sink with one file, and the option for a key.
fn source_and_key() -> (Source, String) {
    let mut source = Source::new();
    source.add("a", 10);
    let key = format!("--pseudonym-key {}", source.write("key", KEY));
    (source, key)
}

#[test]
fn a_table_refuses_other_pseudonyms_whatever_the_cursor_says() {
    let Some(server) = ClickHouse::start() else { return };
    let ((source, key), table) = (source_and_key(), server.table("records"));
    succeed(&mut source.ship(&format!("--to {table} --once {key}")));
    std::fs::remove_dir_all(source.sink().join("shippers")).unwrap();
    let other = format!("{key} --subscribers 10.0.0.0/8");
    for options in ["--keep 1s", &other] {
        fail_with(&mut source.ship(&format!("--to {table} --once {options}")), "ship to a new table");
    }
    assert!(!source.sink().join("shippers").exists());
    fail_with(&mut crosstap(&format!("records {table} {other}")), "began with another");
    assert_eq!(look_up(&table, &key).len(), 10);
}

#[test]
fn a_joined_search_finds_a_customer_by_the_real_address() {
    let Some(server) = ClickHouse::start() else { return };
    let ((source, key), table) = (source_and_key(), server.table("records"));
    source.copy_sample("formats/v3/cluster/records");
    succeed(&mut source.ship(&format!("--to {table} --once {key}")));
    let mut rows = source.lines().into_iter().map(|line| line.parse::<Value>().unwrap());
    let piece = rows
        .find(|row| !row["resumed_from"].is_null() && row["client_ip"].to_string().contains('.'))
        .unwrap();
    let client = piece["client_ip"].as_str().unwrap();
    let without_addresses = |lines: Vec<String>| {
        let rows = lines.iter().map(|line| line.parse::<Value>().unwrap());
        std::collections::BTreeSet::from_iter(rows.map(|mut row| {
            (row["client_ip"], row["server_ip"]) = (Value::Null, Value::Null);
            row.to_string()
        }))
    };
    for filter in [format!("--address {client}"), format!("--endpoint {client}:{}", piece["client_port"])] {
        let expected = without_addresses(look_up(source.sink(), &format!("--joined {filter}")));
        assert!(!expected.is_empty());
        assert_eq!(without_addresses(look_up(&table, &format!("--joined {filter} {key}"))), expected);
    }
}

#[test]
fn a_lost_registration_lets_no_real_address_out_and_the_right_options_go_on() {
    let Some(server) = ClickHouse::start() else { return };
    let ((mut source, key), table) = (source_and_key(), server.table("records"));
    let (lines, rows) = ("--once --name lines --to -", format!("--once --name rows --to {table}"));
    for (name, options) in [("lines", lines), ("rows", &rows)] {
        succeed(&mut source.ship(&format!("{options} {key}")));
        source.lose_registration(name);
    }
    source.add("b", 3);
    fail_with(&mut source.ship(&rows), "began with another");
    succeed(&mut source.ship(&format!("{rows} {key} --from 1h")));
    assert_eq!(look_up(&table, "").len(), 13);

    assert!(json_lines(&fail_with(&mut source.ship(lines), "has vanished")).is_empty());
    let refusal = fail_with(&mut source.ship(&format!("{lines} {key}")), "has vanished");
    std::fs::write(refusal.split_once("the empty file ").unwrap().1.trim(), "").unwrap();
    assert_eq!(json_lines(&succeed(&mut source.ship(&format!("{lines} {key}")))).len(), 3);
}

#[test]
fn a_running_shipper_writes_its_registration_again() {
    let (source, key) = source_and_key();
    let _follower = Job::start(&mut source.ship(&format!("--to - {key}")));
    wait_for("the file", || (source.receipts() == 1).then_some(()));
    source.lose_registration("stdout");
    wait_for("the registration", || source.sink().join("shippers/stdout/registered").exists().then_some(()));
    fail_with(&mut source.ship("--to - --once"), "began with another");
}

#[test]
fn a_prefix_that_is_too_narrow_to_hide_an_address_is_refused() {
    let (source, key) = source_and_key();
    let ship = |prefixes: &str| source.ship(&format!("--to - --once {key} --subscribers {prefixes}"));
    for prefixes in ["10.0.0.0/8,192.0.2.1", "192.0.2.0/29", "2001:db8::1"] {
        fail_with(&mut ship(prefixes), "too narrow");
    }
    assert_eq!(json_lines(&succeed(&mut ship("192.0.2.1,192.0.2.0/28"))).len(), 10);
}
