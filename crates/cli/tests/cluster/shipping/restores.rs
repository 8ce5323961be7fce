//! Shipping to a table that loses rows: by a restore, a detached part, a dropped day or an erasure.

use crosstap_timing::{CaptureTime, DAY};

use super::servers::ClickHouse;
use super::source::{START, Source, look_up};
use super::{fetch, wait_for};
use crate::harness::{Job, crosstap, fail_with, succeed};

const LOST: &str = "has lost rows";

/// A sink that gets a file of three records for each day, and its table.
pub struct Rig {
    pub server: ClickHouse,
    pub source: Source,
    pub table: String,
}

impl Rig {
    pub fn start() -> Option<Rig> {
        let server = ClickHouse::start()?;
        Some(Rig { table: server.table("records"), server, source: Source::new() })
    }

    /// Day 1 is 2026-01-02.
    pub fn add_day(&mut self, day: u64) {
        self.source.maker.time = day_start(day);
        self.source.add(&format!("analyze-0-{day}"), 3);
    }

    pub fn ship(&self, options: &str) -> std::process::Command {
        self.source.ship(&format!("--to {} --name archive {options}", self.table))
    }

    pub fn search(&self, options: &str) -> std::process::Command {
        crosstap(&format!("records {} {options}", self.table))
    }

    pub fn rows(&self) -> usize {
        self.server.sql("SELECT count() FROM flows.records").parse().unwrap()
    }

    pub fn alter(&self, action: &str) {
        self.server.sql(&format!("ALTER TABLE flows.records {action} SETTINGS mutations_sync = 1"));
    }

    /// Ships days 1 to 3, with a backup after the first `backed_up`.
    pub fn ship_three_days(&mut self, backed_up: u64) {
        for day in 0..4 {
            (day > 0).then(|| self.add_day(day));
            succeed(&mut self.ship("--once"));
            (day == backed_up).then(|| self.back_up());
        }
    }

    fn back_up(&self) {
        self.server.sql("CREATE OR REPLACE TABLE flows.backup AS flows.records");
        self.server.sql("ALTER TABLE flows.backup ATTACH PARTITION ALL FROM flows.records");
    }

    /// The table keeps its UUID, and `crosstap_progress` stays as it is.
    pub fn restore(&self) {
        let later = "SELECT DISTINCT partition FROM system.parts WHERE table = 'records' AND partition NOT IN \
                     (SELECT partition FROM system.parts WHERE table = 'backup')";
        let drops =
            Vec::from_iter(self.server.sql(later).lines().map(|day| format!("DROP PARTITION '{day}'")));
        self.alter(&drops.join(", "));
    }

    /// A search and a single pass both fail, and the pass changes nothing.
    #[track_caller]
    pub fn assert_reported(&self) {
        let rows = self.rows();
        fail_with(&mut self.search(""), LOST);
        fail_with(&mut self.ship("--once"), LOST);
        fail_with(&mut self.search(""), LOST);
        assert_eq!(self.rows(), rows);
    }

    #[track_caller]
    pub fn assert_whole(&self) {
        succeed(&mut self.ship("--once"));
        assert_eq!(look_up(&self.table, ""), self.source.lines());
    }
}

fn day_start(day: u64) -> CaptureTime {
    START + day * DAY
}

#[test]
fn a_restored_table_is_not_searched_as_whole_until_it_is_refilled() {
    let Some(mut rig) = Rig::start() else { return };
    rig.add_day(20);
    succeed(&mut rig.ship("--once"));
    // Later records, and earlier ones. The share that delivered them need not be the one that starts next.
    for days in [21..23, 10..12] {
        rig.back_up();
        days.for_each(|day| rig.add_day(day));
        ["1/2", "2/2"]
            .iter()
            .for_each(|share| _ = succeed(&mut rig.ship(&format!("--once --share {share}"))));
        rig.restore();
        rig.assert_reported();
        assert_eq!(look_up(&rig.table, "--from 2026-01-21 --to 2026-01-22").len(), 3);
        succeed(&mut rig.ship("--refill"));
        rig.assert_whole();
    }
}

#[test]
fn later_rows_of_the_same_day_hide_no_restore() {
    let Some(mut rig) = Rig::start() else { return };
    rig.ship_three_days(2);
    rig.restore();
    let mut other = Source::new();
    other.maker.time = day_start(3);
    other.add("other", 3);
    succeed(&mut other.ship(&format!("--to {} --once", rig.table)));
    rig.assert_reported();
}

#[test]
fn a_running_shipper_reports_a_restore_goes_on_and_holds_retention_until_the_refill() {
    let Some(mut rig) = Rig::start() else { return };
    rig.ship_three_days(1);
    let follower = Job::start(rig.ship("--metrics 127.0.0.1:0").env("CROSSTAP_LOG", "info"));
    let await_missing = |count: usize| {
        let line = format!("crosstap_ship_missing_blocks {count}\n");
        wait_for(&line, || fetch(&follower, "").contains(&line).then_some(()));
    };
    rig.add_day(4);
    wait_for("the new day", || (rig.source.receipts() == 4).then_some(()));
    rig.restore();
    rig.add_day(5);
    await_missing(3);
    wait_for("the next day", || (rig.rows() == 6 && follower.has_printed(LOST)).then_some(()));
    let all = rig.source.lines();
    rig.source.expire_before(day_start(5));
    succeed(&mut rig.ship("--refill"));
    await_missing(0);
    assert_eq!(look_up(&rig.table, ""), all);
    rig.source.expire_before(day_start(5));
    assert_eq!(rig.source.lines().len(), 3);
}

#[test]
fn a_restored_table_lacks_what_has_left_the_sink_until_that_is_accepted_whatever_its_backup_had() {
    for backed_up in [0, 1] {
        let Some(mut rig) = Rig::start() else { return };
        rig.ship_three_days(backed_up);
        rig.source.expire_before(day_start(3));
        // This pass tidies the receipts of the expired days.
        succeed(&mut rig.ship("--once"));
        rig.restore();
        fail_with(&mut rig.ship("--refill"), "2026-01-03 23:59 that were shipped");
        assert_eq!(look_up(&rig.table, "--from 2026-01-04T23:59:00"), rig.source.lines());
        rig.assert_reported();
        succeed(&mut rig.ship("--accept-missing"));
        assert_eq!(look_up(&rig.table, "").len(), 3 + 3 * backed_up as usize);
    }
}

#[test]
fn a_restored_table_is_said_to_lack_days_that_the_operator_has_deleted_from_the_sink() {
    let Some(mut rig) = Rig::start() else { return };
    rig.ship_three_days(1);
    for folder in
        ["connections/2026-01-02", "connections/2026-01-03", "summaries/2026-01-02", "summaries/2026-01-03"]
    {
        std::fs::remove_dir_all(rig.source.sink().join(folder)).unwrap();
    }
    rig.restore();
    fail_with(&mut rig.ship("--refill"), "rows of 2026-01-03 23:59 that");
    rig.assert_reported();
}

#[test]
fn a_loss_is_remembered_when_the_table_is_exchanged_for_a_copy() {
    let Some(mut rig) = Rig::start() else { return };
    rig.ship_three_days(1);
    let exchange = |rig: &Rig| rig.server.sql("EXCHANGE TABLES flows.records AND flows.backup");
    rig.source.expire_before(day_start(3));
    exchange(&rig);
    fail_with(&mut rig.ship("--refill"), LOST);
    rig.back_up();
    exchange(&rig);
    rig.assert_reported();
}

#[test]
fn neither_a_dropped_day_nor_an_erasure_comes_back_even_with_a_later_refill() {
    let Some(mut rig) = Rig::start() else { return };
    rig.add_day(1);
    ["1/2", "2/2"].iter().for_each(|share| _ = succeed(&mut rig.ship(&format!("--once --share {share}"))));
    (2..5).for_each(|day| rig.add_day(day));
    succeed(&mut rig.ship("--once"));
    let newest = rig.server.sql("SELECT max(last_seen) FROM flows.records");
    rig.alter(&format!("DELETE WHERE last_seen = '{newest}'"));
    for mut command in [rig.search(""), rig.ship("--once"), rig.ship("--refill"), rig.search("")] {
        fail_with(&mut command, "has lost some of the rows of 2026-01-05 23:59");
    }
    assert_eq!(look_up(&rig.table, "--to 2026-01-05").len(), 9);
    succeed(&mut rig.ship("--accept-missing"));
    succeed(&mut rig.ship("--once"));
    assert_eq!(look_up(&rig.table, "").len(), 11);

    rig.alter("DROP PARTITION '2026-01-02'");
    rig.alter("DELETE WHERE toDate(last_seen) = '2026-01-03'");
    let left = look_up(&rig.table, "--from 2026-01-04");
    rig.alter("DROP PARTITION '2026-01-04'");
    rig.assert_reported();
    fail_with(&mut rig.ship("--accept-missing=2026-01-04"), "rows of 2026-01-04 23:59 that");
    succeed(&mut rig.ship("--refill"));
    assert_eq!((left.len(), look_up(&rig.table, "")), (5, left));
}

#[test]
fn a_block_can_be_refilled_however_often_its_rows_are_deleted() {
    let Some(mut rig) = Rig::start() else { return };
    rig.add_day(1);
    succeed(&mut rig.ship("--once"));
    for _ in 0..5 {
        rig.alter("DELETE WHERE client_port >= 0");
        succeed(&mut rig.ship("--refill"));
    }
    rig.assert_whole();
}

#[test]
fn a_detached_day_comes_twice_by_no_running_shipper_start_refill_or_lost_cursor() {
    let Some(mut rig) = Rig::start() else { return };
    let mut follower = Job::start(&mut rig.ship(""));
    rig.add_day(1);
    wait_for("a receipt", || (rig.source.receipts() == 1).then_some(()));
    rig.alter("DETACH PARTITION '2026-01-02'");
    wait_for("an error", || follower.has_printed(LOST).then_some(()));
    rig.add_day(2);
    wait_for("the next day", || (rig.source.receipts() == 2).then_some(()));
    follower.terminate();
    follower.succeeds();
    rig.assert_reported();
    for cure in ["--refill", "--accept-missing"] {
        fail_with(&mut rig.ship(cure), "has detached parts");
    }

    std::fs::remove_dir_all(rig.source.sink().join("shippers")).unwrap();
    let anew = Job::start(&mut rig.ship(""));
    wait_for("a warning", || anew.has_printed("has detached parts").then_some(()));
    rig.alter("ATTACH PARTITION '2026-01-02'");
    wait_for("its receipts", || (rig.source.receipts() == 2).then_some(()));
    drop(anew);
    rig.assert_whole();
}

#[test]
fn a_backup_whose_parts_come_late_doubles_no_row() {
    let Some(mut rig) = Rig::start() else { return };
    rig.ship_three_days(2);
    rig.server.sql("TRUNCATE TABLE flows.records");
    rig.assert_reported();
    rig.alter("ATTACH PARTITION ALL FROM flows.backup");
    succeed(&mut rig.ship("--refill"));
    rig.assert_whole();
}

#[test]
fn a_rule_that_deletes_other_rows_hides_no_restore() {
    let Some(mut rig) = Rig::start() else { return };
    rig.ship_three_days(1);
    rig.alter("MODIFY TTL last_seen + INTERVAL 1 HOUR WHERE server_port = 7");
    succeed(&mut rig.ship("--once"));
    rig.restore();
    rig.assert_reported();
    succeed(&mut rig.ship("--refill"));
    rig.assert_whole();
}

#[test]
fn a_rule_that_no_longer_deletes_a_block_does_not_excuse_its_loss() {
    let Some(mut rig) = Rig::start() else { return };
    succeed(&mut rig.ship("--once"));
    rig.alter("MODIFY TTL last_seen + INTERVAL 1 HOUR WHERE client_port >= 0");
    rig.server.sql("SYSTEM STOP TTL MERGES flows.records");
    rig.add_day(1);
    succeed(&mut rig.ship("--once"));
    rig.alter("MODIFY TTL last_seen + INTERVAL 1 HOUR WHERE server_port = 7");
    assert_eq!(rig.rows(), 3);
    rig.server.sql("TRUNCATE TABLE flows.records");
    rig.assert_reported();
}

#[test]
fn a_table_at_a_new_address_keeps_its_losses_and_its_drops_and_another_table_gets_everything() {
    let Some(mut rig) = Rig::start() else { return };
    rig.ship_three_days(2);
    rig.add_day(4);
    succeed(&mut rig.ship("--once"));
    rig.alter("DROP PARTITION '2026-01-05'");
    succeed(&mut rig.ship("--accept-missing"));
    rig.source.expire_before(day_start(4));
    rig.restore();
    rig.server.sql("DROP TABLE flows.crosstap_progress");
    // Without --name, this is a new cursor.
    fail_with(&mut rig.source.ship(&format!("--to {} --refill", rig.table)), "rows of 2026-01-04 23:59 that");
    fail_with(&mut rig.search(""), LOST);
    assert_eq!(rig.rows(), 6);

    let Some(other) = ClickHouse::start() else { return };
    succeed(&mut rig.source.ship(&format!("--to {} --once", other.table("records"))));
    assert_eq!(look_up(other.table("records"), ""), rig.source.lines());
}

#[test]
fn a_new_cursor_goes_on_from_that_of_a_restored_server_and_from_no_other_servers() {
    let (Some(mut rig), Some(other)) = (Rig::start(), ClickHouse::start()) else { return };
    rig.ship_three_days(2);
    let table = other.table("records");
    let ship =
        |name: &str, options: &str| rig.source.ship(&format!("--to {table} --name {name} --once {options}"));
    succeed(&mut ship("other", "--from 2026-01-04"));
    rig.alter("DROP PARTITION '2026-01-02'");
    succeed(&mut rig.ship("--accept-missing"));
    std::fs::remove_dir_all(rig.source.sink().join("shippers/other")).unwrap();
    succeed(&mut ship("other", ""));
    assert_eq!(look_up(&table, ""), rig.source.lines());

    std::fs::remove_dir_all(rig.source.sink().join("shippers/other")).unwrap();
    for name in ["records", "crosstap_progress"] {
        let backup = rig.source.write(name, "");
        rig.server.sql(&format!("SELECT * FROM flows.{name} INTO OUTFILE '{backup}' TRUNCATE FORMAT Native"));
        other.sql(&format!("TRUNCATE TABLE flows.{name}"));
        other.sql(&format!("INSERT INTO flows.{name} FROM INFILE '{backup}' FORMAT Native"));
    }
    succeed(&mut ship("restored", ""));
    assert_eq!(look_up(&table, ""), look_up(&rig.table, ""));
}

#[test]
fn a_dropped_table_that_a_shipper_makes_anew_waits_for_its_backup_and_its_refill() {
    let Some(mut rig) = Rig::start() else { return };
    rig.ship_three_days(2);
    rig.server.sql("DROP TABLE flows.records");
    rig.add_day(4);
    fail_with(&mut rig.ship("--once"), LOST);
    assert_eq!(rig.rows(), 3);
    rig.alter("ATTACH PARTITION ALL FROM flows.backup");
    succeed(&mut rig.ship("--refill"));
    rig.assert_whole();

    rig.server.sql("DROP TABLE flows.records");
    succeed(&mut rig.ship("--refill"));
    rig.assert_whole();
}

#[test]
fn a_backup_that_is_attached_twice_is_reported_until_its_rows_are_single() {
    let Some(mut rig) = Rig::start() else { return };
    rig.ship_three_days(2);
    rig.alter("ATTACH PARTITION ALL FROM flows.backup");
    for mut command in [rig.search(""), rig.ship("--once"), rig.ship("--accept-missing"), rig.search("")] {
        fail_with(&mut command, "rows of 2026-01-02 23:59 to 2026-01-03 23:59 more than once");
    }
    assert_eq!(look_up(&rig.table, "--from 2026-01-04").len(), 3);
    rig.alter("DROP PARTITION '2026-01-02', DROP PARTITION '2026-01-03'");
    succeed(&mut rig.ship("--refill"));
    rig.assert_whole();
}

#[test]
fn damaged_receipts_of_expired_files_clear_no_loss() {
    // With a pass after the expiry, the day's receipts are in one file.
    for is_tidied in [false, true] {
        let Some(mut rig) = Rig::start() else { return };
        rig.ship_three_days(1);
        rig.source.expire_before(day_start(3));
        is_tidied.then(|| succeed(&mut rig.ship("--once")));
        rig.alter("DROP PARTITION '2026-01-03'");
        let sink = crate::harness::open(&rig.source.sink());
        let places = crate::harness::block_on(sink.list("shippers/archive/connections/2026-01-03")).unwrap();
        let file = std::fs::File::options().write(true).open(sink.location(&places[0])).unwrap();
        file.set_len(40).unwrap();
        if !is_tidied {
            // The file also counts as never delivered.
            fail_with(&mut rig.ship("--once"), "left the sink");
            std::fs::remove_dir_all(sink.location("shippers/archive/lost")).unwrap();
        }
        fail_with(&mut rig.ship("--refill"), "receipts are damaged");
        rig.assert_reported();
        succeed(&mut rig.ship("--accept-missing"));
        assert_eq!(look_up(&rig.table, "").len(), 6);
    }
}

#[test]
fn a_refill_by_one_share_delivers_the_files_of_all() {
    let Some(mut rig) = Rig::start() else { return };
    (1..9).for_each(|day| rig.add_day(day));
    succeed(&mut rig.ship("--once"));
    rig.server.sql("TRUNCATE TABLE flows.records");
    succeed(&mut rig.ship("--refill --share 2/2"));
    assert_eq!(look_up(&rig.table, ""), rig.source.lines());
}

#[test]
fn rows_that_a_restored_sink_does_not_know_of_are_reported_until_they_are_kept_or_dropped() {
    for is_kept in [false, true] {
        let Some(mut rig) = Rig::start() else { return };
        let (sink, backup) = (rig.source.sink(), rig.source.sink().with_file_name("backup"));
        rig.add_day(1);
        succeed(&mut rig.ship("--once"));
        succeed(std::process::Command::new("cp").arg("-r").args([&sink, &backup]));
        rig.source.maker.time = day_start(2);
        let records = Vec::from_iter(rig.source.maker.by_ref().take(3));
        rig.source.publish("analyze-0-7", &records);
        succeed(&mut rig.ship("--once"));
        // Receipts that are only lost come again.
        std::fs::remove_dir_all(sink.join("shippers/archive/connections/2026-01-03")).unwrap();
        rig.assert_whole();

        std::fs::remove_dir_all(&sink).and_then(|()| std::fs::rename(&backup, &sink)).unwrap();
        rig.source.publish("analyze-0-8", &records[..1]);
        for mut command in [rig.ship("--refill"), rig.search(""), rig.ship("--once")] {
            fail_with(&mut command, "rows of 2026-01-03 23:59 that the sink does not know of");
        }
        assert_eq!(look_up(&rig.table, "--to 2026-01-03").len(), 3);
        if is_kept {
            succeed(&mut rig.ship("--accept-missing"));
            assert_eq!(look_up(&rig.table, "").len(), 7);
        } else {
            rig.alter("DROP PARTITION '2026-01-03'");
            succeed(&mut rig.ship("--refill"));
            rig.assert_whole();
        }
    }
}

#[test]
fn a_running_shipper_reports_rows_that_a_sink_forgets_in_place() {
    let Some(mut rig) = Rig::start() else { return };
    rig.add_day(1);
    succeed(&mut rig.ship("--once"));
    let lists = |rig: &Rig| rig.server.sql("SELECT uniqExact(records) FROM flows.crosstap_progress");
    let (earlier, follower) = (lists(&rig), Job::start(&mut rig.ship("")));
    rig.source.maker.time = day_start(2);
    let records = Vec::from_iter(rig.source.maker.by_ref().take(3));
    rig.source.publish("analyze-0-7", &records);
    wait_for("the day's list", || (lists(&rig) != earlier).then_some(()));

    for folder in ["connections/2026-01-03", "shippers/archive/connections/2026-01-03"] {
        std::fs::remove_dir_all(rig.source.sink().join(folder)).unwrap();
    }
    rig.source.publish("analyze-0-8", &records[..1]);
    wait_for("an error", || follower.has_printed("that the sink does not know of").then_some(()));
}
