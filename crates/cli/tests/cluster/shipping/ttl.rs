//! Shipping to a table that has TTL rules.

use crosstap_timing::{DAY, SECOND};

use super::servers::ClickHouse;
use super::source::{Source, look_up};
use super::wait_for;
use crate::harness::{Job, capture_now, crosstap, fail_with, succeed};

const EARLIER_RULE: &str = "by an earlier --keep";

fn add_aged(source: &mut Source, age_days: u64, count: usize) {
    source.maker.time = capture_now() - age_days * DAY;
    source.add(&format!("analyze-0-{age_days}"), count);
}

#[test]
fn a_table_gets_once_each_row_that_its_rules_keep() {
    let Some(server) = ClickHouse::start() else { return };
    let mut source = Source::new();
    for (age_days, ports) in [(40, [1, 1]), (10, [1, 1]), (9, [2, 1]), (3, [1, 1])] {
        source.maker.time = capture_now() - age_days * DAY;
        let mut records = ports.map(|_| source.maker.next().unwrap());
        records.sort_by_key(|record| record.last_seen);
        records.iter_mut().zip(ports).for_each(|(record, port)| record.server.set_port(port));
        source.publish(&format!("age-{age_days}"), &records);
    }
    for (name, rules, rows) in [
        (
            "packed",
            "last_seen + toIntervalSecond(86400) RECOMPRESS CODEC(ZSTD(9)), last_seen + INTERVAL 30 DAY",
            "6",
        ),
        ("days", "last_seen + INTERVAL 7 DAY", "2"),
        ("dates", "toDate(last_seen) + 7", "2"),
        ("begun", "first_seen + INTERVAL 7 DAY", "2"),
        ("some", "last_seen + toIntervalSecond(604800) WHERE server_port = 1", "3"),
    ] {
        let ship = |options: &str| {
            succeed(&mut source.ship(&format!("--to {} --once {options}", server.table(name))))
        };
        ship(&format!("--from 1h --name create-{name}"));
        server.sql(&format!("ALTER TABLE flows.{name} MODIFY TTL {rules}"));
        server.sql(&format!("ALTER TABLE flows.{name} MODIFY SETTING ttl_only_drop_parts = 0"));
        for cursor in ["first", "second"] {
            ship(&format!("--name {cursor}-{name}"));
            server.sql(&format!("OPTIMIZE TABLE flows.{name} FINAL"));
            let held = || server.sql(&format!("SELECT last_seen, _part FROM flows.{name} ORDER BY 1"));
            let count = server.sql(&format!("SELECT count() FROM flows.{name}"));
            assert_eq!(count, rows, "{rules}, after the {cursor} cursor:\n{}", held());
        }
    }
}

#[test]
fn a_running_shipper_follows_a_longer_keep_which_spares_the_other_rules() {
    let Some(server) = ClickHouse::start() else { return };
    let (mut source, table) = (Source::new(), server.table("records"));
    add_aged(&mut source, 1, 1);
    let _follower = Job::start(&mut source.ship(&format!("--to {table} --keep 2d")));
    wait_for("the first file", || (source.receipts() == 1).then_some(()));
    let other = "last_seen + toIntervalDay(1) RECOMPRESS CODEC(ZSTD(9))";
    server.sql(&format!("ALTER TABLE flows.records MODIFY TTL {other}, last_seen + INTERVAL 2 DAY"));
    succeed(&mut Source::new().ship(&format!("--to {table} --keep 30d --once")));
    add_aged(&mut source, 3, 2);
    wait_for("the second file", || (source.receipts() == 2).then_some(()));
    assert_eq!(server.sql("SELECT count() FROM flows.records"), "3");
    let engine = server.sql("SELECT engine_full FROM system.tables WHERE name = 'records'");
    assert!(
        engine.contains(&format!("TTL {other}, last_seen + toIntervalSecond(2592000) SETTINGS")),
        "{engine}"
    );
}

#[test]
fn a_search_says_so_if_its_range_reaches_back_to_what_has_expired() {
    let Some(server) = ClickHouse::start() else { return };
    let mut source = Source::new();
    add_aged(&mut source, 1, 3);
    let is_noted = |name: &str, range: &str| {
        succeed(&mut crosstap(&format!("records {} {range}", server.table(name))))
            .contains("may have expired")
    };
    for (name, keep) in [("kept", ""), ("aged", "--keep 3d")] {
        succeed(&mut source.ship(&format!("--to {} --once {keep}", server.table(name))));
    }
    assert_eq!(["", "--from 4d", "--from 2d"].map(|range| is_noted("aged", range)), [true, true, false]);
    assert!(!is_noted("kept", ""));
}

#[test]
fn a_row_that_a_user_has_deleted_makes_no_other_come_twice() {
    let Some(server) = ClickHouse::start() else { return };
    let mut source = Source::new();
    add_aged(&mut source, 1, 5);
    let ship =
        |name: &str| succeed(&mut source.ship(&format!("--to {} --once --name {name}", server.table("t"))));
    ship("first");
    let latest = server.sql("SELECT toUnixTimestamp64Micro(max(last_seen)) FROM flows.t");
    server.sql(&format!("ALTER TABLE flows.t DELETE WHERE toUnixTimestamp64Micro(last_seen) = {latest} SETTINGS mutations_sync = 1"));
    fail_with(
        &mut source.ship(&format!("--to {} --once --name second", server.table("t"))),
        "some of the rows",
    );
    std::fs::remove_dir_all(source.sink().join("shippers")).unwrap();
    let anew = |option: &str| source.ship(&format!("--to {} {option}", server.table("t")));
    fail_with(&mut anew("--once"), "some of the rows");
    succeed(&mut anew("--accept-missing"));
    assert_eq!(server.sql("SELECT count() FROM flows.t"), "4");
}

#[test]
fn what_a_rule_has_deleted_is_neither_missed_nor_refilled() {
    let Some(server) = ClickHouse::start() else { return };
    for (name, rule) in [
        ("all", "last_seen + INTERVAL 2 DAY"),
        ("begun", "first_seen + INTERVAL 2 DAY"),
        ("some", "last_seen + INTERVAL 2 DAY WHERE client_port >= 0"),
    ] {
        let (mut source, table) = (Source::new(), server.table(name));
        let ship =
            |source: &Source, options: &str| succeed(&mut source.ship(&format!("--to {table} {options}")));
        ship(&source, "--once");
        server.sql(&format!("ALTER TABLE flows.{name} MODIFY TTL {rule}"));
        // The rules act only once the blocks have their receipts.
        server.sql(&format!("SYSTEM STOP MERGES flows.{name}"));
        add_aged(&mut source, 1, 2);
        source.maker.time = capture_now() - 2 * DAY + 4 * SECOND;
        source.add("expiring", 3);
        ship(&source, "--once");
        server.sql(&format!("SYSTEM START MERGES flows.{name}"));
        let rows = || server.sql(&format!("SELECT count() FROM flows.{name}"));
        wait_for("the rule", || {
            server.sql(&format!("OPTIMIZE TABLE flows.{name} FINAL"));
            (rows() == "2").then_some(())
        });
        succeed(&mut crosstap(&format!("records {table}")));
        // A longer period does not make the old one's deletions losses.
        ship(&source, if name == "all" { "--once --keep 9d" } else { "--once" });
        server.sql(&format!("SYSTEM STOP MERGES flows.{name}"));
        ship(&source, "--refill");
        assert_eq!(rows(), "2", "{rule}");
        let said = succeed(&mut crosstap(&format!("records {table} --from 3d")));
        assert!(said.contains(if name == "all" { EARLIER_RULE } else { "may have expired" }), "{said}");
    }
}

#[test]
fn a_longer_keep_brings_the_files_that_the_shorter_left_out_and_searches_tell_of_those_that_are_gone() {
    let Some(server) = ClickHouse::start() else { return };
    let (mut source, table) = (Source::new(), server.table("records"));
    [40, 20, 10, 1].into_iter().for_each(|age| add_aged(&mut source, age, 3));
    let ship = |keep: &str| succeed(&mut source.ship(&format!("--to {table} --once --keep {keep}")));
    let is_noted =
        |from: &str| succeed(&mut crosstap(&format!("records {table} --from {from}"))).contains(EARLIER_RULE);
    ship("7d");
    assert!(!is_noted("50d"), "the table's own rule explains it");
    server.sql("ALTER TABLE flows.records MODIFY TTL last_seen + INTERVAL 30 DAY");
    assert!(is_noted("15d"));
    source.expire_before(capture_now() - 30 * DAY);
    assert_eq!(source.lines().len(), 9);
    ship("90d");
    assert_eq!(look_up(&table, ""), source.lines());
    assert_eq!(["50d", "30d"].map(is_noted), [true, false]);
}

#[test]
fn what_a_rule_kept_from_a_released_cursor_is_told_of_after_a_longer_keep() {
    let Some(server) = ClickHouse::start() else { return };
    let (mut source, table) = (Source::new(), server.table("records"));
    let file = {
        source.maker.time = capture_now() - 20 * DAY;
        source.add("old", 3)
    };
    // Such a receipt is all that release 0.9.0 kept of the file.
    let cursor = crosstap_sink::ShipperCursor::new(&crate::harness::open(&source.sink()), "one");
    let path = file.strip_prefix(source.sink()).unwrap().to_str().unwrap();
    let receipt = crosstap_sink::Receipt { blocks: Some(Vec::new()), ..crosstap_sink::Receipt::plain(path) };
    crate::harness::block_on(cursor.note_delivered("1-of-1", &[receipt])).unwrap();
    succeed(&mut source.ship(&format!("--to {table} --name one --once --keep 90d")));
    assert!(succeed(&mut crosstap(&format!("records {table} --from 30d"))).contains(EARLIER_RULE));
}
