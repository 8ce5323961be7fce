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

#[test]
fn a_running_shipper_doubles_no_part_that_is_detached_for_a_while() {
    let Some(server) = ClickHouse::start() else { return };
    let (mut source, table) = (Source::new(), server.table("records"));
    let follower = Job::start(&mut source.ship(&format!("--to {table}")));
    add_day(&mut source, 1);
    wait_for("a receipt", || (source.receipts() == 1).then_some(()));
    server.sql("ALTER TABLE flows.records DETACH PARTITION '2026-01-02'");
    wait_for("a warning", || follower.has_printed("has lost rows").then_some(()));
    // This is longer than a table without detached parts is waited for.
    std::thread::sleep(std::time::Duration::from_secs(35));
    server.sql("ALTER TABLE flows.records ATTACH PARTITION '2026-01-02'");
    add_day(&mut source, 2);
    wait_for("both receipts", || (source.receipts() == 2).then_some(()));
    assert_eq!(server.sql("SELECT count() FROM flows.records"), "6");
}

/// Ships days 1 to 3, with a backup after the first `backed_up`. Then `meanwhile` happens, and the restore.
/// Returns whether the next pass succeeds although the table lacks rows.
fn passes_for_whole(
    server: &ClickHouse,
    backed_up: u64,
    meanwhile: impl FnOnce(&ClickHouse, &Source),
) -> bool {
    let (mut source, once) = (Source::new(), format!("--to {} --once", server.table("records")));
    for day in 0..4 {
        (day > 0).then(|| add_day(&mut source, day));
        succeed(&mut source.ship(&once));
        (day == backed_up).then(|| back_up(server));
    }
    meanwhile(server, &source);
    restore(server);
    source.ship(&once).output().unwrap().status.success()
        && server.sql("SELECT count() FROM flows.records") != "9"
}

#[test]
fn a_restored_table_is_said_to_lack_days_that_the_operator_has_deleted_from_the_sink() {
    let Some(server) = ClickHouse::start() else { return };
    assert!(!passes_for_whole(&server, 1, |_, source| {
        for day in ["2026-01-02", "2026-01-03"] {
            std::fs::remove_dir_all(source.sink().join("connections").join(day)).unwrap();
            _ = std::fs::remove_dir_all(source.sink().join("summaries").join(day));
        }
    }));
}

#[test]
#[should_panic(expected = "the table passes for whole")]
fn so_is_one_whose_backup_was_empty() {
    let server =
        ClickHouse::start().expect("without a server, it is not tested whether the table passes for whole");
    assert!(
        !passes_for_whole(&server, 0, |_, source| source.expire_before(day_start(3))),
        "the table passes for whole"
    );
}

#[test]
#[should_panic(expected = "the table passes for whole")]
fn a_rule_that_deletes_other_rows_hides_no_restore() {
    let server =
        ClickHouse::start().expect("without a server, it is not tested whether the table passes for whole");
    let rule = "ALTER TABLE flows.records MODIFY TTL last_seen + INTERVAL 1 HOUR WHERE server_port = 7";
    assert!(!passes_for_whole(&server, 1, |server, _| drop(server.sql(rule))), "the table passes for whole");
}

#[test]
#[should_panic(expected = "the dropped day is back")]
fn a_day_that_was_shipped_in_other_shares_can_be_dropped() {
    let server =
        ClickHouse::start().expect("without a server, it is not tested whether the dropped day is back");
    let (mut source, table) = (Source::new(), server.table("records"));
    let ship = |source: &Source, share: &str| {
        succeed(&mut source.ship(&format!("--to {table} --once --share {share}")))
    };
    add_day(&mut source, 1);
    ["1/2", "2/2"].iter().for_each(|share| drop(ship(&source, share)));
    add_day(&mut source, 2);
    ship(&source, "1/1");
    server.sql("ALTER TABLE flows.records DROP PARTITION '2026-01-02'");
    ship(&source, "1/1");
    assert!(server.sql("SELECT count() FROM flows.records") == "3", "the dropped day is back");
}

#[test]
#[should_panic(expected = "the loss is forgotten")]
fn a_loss_is_remembered_when_the_table_is_exchanged_for_a_copy() {
    let server =
        ClickHouse::start().expect("without a server, it is not tested whether the loss is forgotten");
    let (mut source, once) = (Source::new(), format!("--to {} --once", server.table("records")));
    for day in 1..4 {
        add_day(&mut source, day);
        succeed(&mut source.ship(&once));
        (day == 1).then(|| back_up(&server));
    }
    source.expire_before(day_start(3));
    restore(&server);
    fail_with(&mut source.ship(&once), "left the sink");
    server.sql("DROP TABLE flows.backup");
    back_up(&server);
    server.sql("EXCHANGE TABLES flows.records AND flows.backup");
    assert!(!source.ship(&once).output().unwrap().status.success(), "the loss is forgotten");
}

#[test]
#[should_panic(expected = "the table passes for whole")]
fn a_cursor_without_witnesses_as_of_0_7_0_misses_no_restore() {
    let server =
        ClickHouse::start().expect("without a server, it is not tested whether the table passes for whole");
    let forget = |_: &ClickHouse, source: &Source| {
        succeed(std::process::Command::new("find").arg(source.sink()).args([
            "-name",
            "*.witnesses",
            "-delete",
        ]));
    };
    assert!(!passes_for_whole(&server, 1, forget), "the table passes for whole");
}
