//! Shipping to a table that has TTL rules.

use crosstap_timing::{DAY, SECOND};

use super::servers::ClickHouse;
use super::source::Source;
use super::wait_for;
use crate::harness::{Job, capture_now, crosstap, succeed};

fn add_aged(source: &mut Source, age_days: u64, count: usize) {
    source.maker.time = capture_now() - age_days * DAY;
    source.add(&format!("age-{age_days}"), count);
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
    ship("second");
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
    }
}
