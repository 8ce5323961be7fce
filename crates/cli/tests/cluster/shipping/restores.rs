//! Shipping to a table that has been restored from a backup.

use crosstap_timing::{CaptureTime, DAY};

use super::servers::ClickHouse;
use super::source::{START, Source, look_up};
use super::wait_for;
use crate::harness::{Job, crosstap, fail_with, succeed};

fn add_day(source: &mut Source, day: u64) {
    source.maker.time = day_start(day);
    source.add(&format!("analyze-0-{day}"), 3);
}

fn day_start(day: u64) -> CaptureTime {
    START + day * DAY
}

fn back_up(server: &ClickHouse) {
    server.sql("CREATE TABLE flows.backup AS flows.records");
    server.sql("ALTER TABLE flows.backup ATTACH PARTITION ALL FROM flows.records");
}

/// The table keeps its UUID, and `crosstap_progress` stays as it is.
fn restore(server: &ClickHouse) {
    let later = "SELECT DISTINCT partition FROM system.parts WHERE table = 'records' AND partition NOT IN \
                 (SELECT partition FROM system.parts WHERE table = 'backup')";
    let drops = Vec::from_iter(server.sql(later).lines().map(|day| format!("DROP PARTITION '{day}'")));
    server.sql(&format!("ALTER TABLE flows.records {}", drops.join(", ")));
}

#[test]
fn a_restored_table_is_not_searched_as_whole_and_is_filled_again() {
    let Some(server) = ClickHouse::start() else { return };
    let (mut source, table) = (Source::new(), server.table("records"));
    let ship = |source: &Source, share: &str| {
        succeed(&mut source.ship(&format!("--to {table} --once --share {share}")))
    };
    add_day(&mut source, 20);
    ship(&source, "1/1");
    back_up(&server);
    // Later records, and earlier ones. The share that delivered them need not be the one that starts next.
    for days in [21..23, 10..12] {
        days.for_each(|day| add_day(&mut source, day));
        ship(&source, "1/2");
        ship(&source, "2/2");
        restore(&server);
        fail_with(&mut crosstap(&format!("records {table}")), "has lost rows");
        ship(&source, "1/1");
        assert_eq!(look_up(&table, ""), source.lines());
        server.sql("DROP TABLE flows.backup");
        back_up(&server);
    }
}

#[test]
fn a_running_shipper_fills_a_restored_table_again_whether_or_not_more_comes() {
    let Some(server) = ClickHouse::start() else { return };
    let (mut source, table) = (Source::new(), server.table("records"));
    let _follower = Job::start(&mut source.ship(&format!("--to {table}")));
    let await_files = |source: &Source, files: usize| {
        let has_rows = || server.sql("SELECT count() FROM flows.records") == (3 * files).to_string();
        wait_for("all rows", || (source.receipts() == files && has_rows()).then_some(()));
    };
    add_day(&mut source, 1);
    await_files(&source, 1);
    back_up(&server);
    add_day(&mut source, 2);
    await_files(&source, 2);
    restore(&server);
    add_day(&mut source, 3);
    await_files(&source, 3);
    restore(&server);
    await_files(&source, 3);
}

#[test]
fn a_restored_table_is_said_to_lack_what_the_sink_has_deleted_since() {
    let Some(server) = ClickHouse::start() else { return };
    let (mut source, table) = (Source::new(), server.table("records"));
    for day in 1..4 {
        add_day(&mut source, day);
        succeed(&mut source.ship(&format!("--to {table} --once")));
        if day == 1 {
            back_up(&server);
        }
    }
    source.expire_before(day_start(3));
    restore(&server);
    fail_with(&mut source.ship(&format!("--to {table} --once")), "left the sink");
    fail_with(&mut crosstap(&format!("records {table}")), "left the sink");
    assert_eq!(look_up(&table, "--from 2026-01-04T23:59:00"), source.lines());
}

#[test]
fn rows_that_the_operator_deletes_are_not_taken_for_a_restore() {
    let Some(server) = ClickHouse::start() else { return };
    let (mut source, table) = (Source::new(), server.table("records"));
    for day in 1..4 {
        add_day(&mut source, day);
        succeed(&mut source.ship(&format!("--to {table} --once")));
    }
    server.sql("ALTER TABLE flows.records DROP PARTITION '2026-01-02'");
    let newest = server.sql("SELECT max(last_seen) FROM flows.records");
    server.sql(&format!(
        "ALTER TABLE flows.records DELETE WHERE last_seen = '{newest}' SETTINGS mutations_sync = 1"
    ));
    let left = look_up(&table, "");
    succeed(&mut source.ship(&format!("--to {table} --once")));
    assert_eq!((left.len(), look_up(&table, "")), (5, left));
}
