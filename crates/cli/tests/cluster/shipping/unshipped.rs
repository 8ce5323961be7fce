//! Searching a table that lacks some of its sink's files.

use std::path::PathBuf;

use crosstap_sink::{Pace, Progress};
use crosstap_timing::{DAY, MINUTE};
use rustix::process::Signal;
use serde_json::Value;

use super::servers::ClickHouse;
use super::source::{START, Source, look_up};
use super::{fetch, wait_for};
use crate::harness::{Job, block_on, crosstap, fail_with, open, succeed};

fn ship_share(source: &Source, table: &str, share: &str) {
    succeed(&mut source.ship(&format!("--to {table} --once --name archive --share {share}")));
}

fn half_shipped(table: &str) -> Source {
    let mut source = Source::new();
    (0..8).for_each(|number| _ = source.add(&format!("file-{number}"), 2));
    ship_share(&source, table, "1/2");
    assert!((1..8).contains(&source.receipts()));
    source
}

#[test]
fn the_console_names_an_unshipped_file_until_the_table_has_all() {
    let Some(server) = ClickHouse::start() else { return };
    let table = server.table("records");
    let source = half_shipped(&table);
    succeed(&mut source.ship("--to - --once"));
    let console =
        Job::start(crosstap(&format!("console --listen 127.0.0.1:0 --search {table}")).arg(source.sink()));
    let problems = || {
        ["", "?joined"].map(|query| {
            fetch(&console, &format!("api/records{query}")).parse::<Value>().unwrap()["problems"].to_string()
        })
    };
    assert!(problems().iter().all(|text| text.contains("has not been shipped")));
    ship_share(&source, &table, "2/2");
    assert_eq!(problems(), ["[]"; 2]);
}

#[test]
fn records_fails_on_a_table_that_lacks_a_share() {
    let Some(server) = ClickHouse::start() else { return };
    let table = server.table("records");
    let mut source = half_shipped(&table);
    let search = |options: &str| crosstap(&format!("records {table} {options}"));
    for options in ["", "--joined", "--to 2026-01-03"] {
        fail_with(&mut search(options), "has not been shipped");
    }
    succeed(&mut search("--from 2026-01-03"));
    ship_share(&source, &table, "2/2");
    assert!(!succeed(&mut search("")).contains("shipped"));

    // The second share's last word was that it had finished, and these files lie before all others.
    source.maker.time = START - DAY;
    (0..8).for_each(|number| _ = source.add(&format!("older-{number}"), 2));
    ship_share(&source, &table, "1/2");
    fail_with(&mut search(""), "records of 2025-12-31 23:59 has not been shipped");
    ship_share(&source, &table, "1/1");
    succeed(&mut search(""));
}

#[test]
fn a_running_share_tells_of_the_files_that_another_leaves() {
    let Some(server) = ClickHouse::start() else { return };
    let (table, mut source) = (server.table("records"), Source::new());
    let says = |text: &str| {
        let output = crosstap(&format!("records {table}")).output().unwrap();
        String::from_utf8(output.stderr).unwrap().contains(text)
    };
    let _first = Job::start(&mut source.ship(&format!("--to {table} --share 1/2")));
    (0..8).for_each(|number| _ = source.add(&format!("file-{number}"), 2));
    wait_for("a doubt", || says("has not been shipped").then_some(()));
    let _second = Job::start(&mut source.ship(&format!("--to {table} --share 2/2")));
    wait_for("the doubt's end", || (!says("may not be whole")).then_some(()));
    assert_eq!(look_up(&table, ""), source.lines());
}

#[test]
fn a_table_is_no_more_whole_than_its_sink() {
    let Some(server) = ClickHouse::start() else { return };
    let (table, mut source) = (server.table("records"), Source::new());
    source.add("file", 2);
    let mut progress = Progress { pace: Pace::Behind, open_from: START + DAY, ..Progress::default() };
    progress.late_records.insert(START - 2 * DAY..START - DAY);
    block_on(progress.write(&open(&source.sink()))).unwrap();
    ship_share(&source, &table, "1/1");
    let search = |options: &str| crosstap(&format!("records {table} {options}"));
    fail_with(&mut search(""), "has not been shipped");
    assert!(succeed(&mut search("--from 2026-01-01")).contains("may not be whole from 2026-01-02"));
    assert!(!succeed(&mut search("--from 2026-01-01 --to 2026-01-02")).contains("may not be whole"));
}

#[test]
fn a_named_cursors_receipts_count_only_for_the_table_that_gave_them() {
    let Some(server) = ClickHouse::start() else { return };
    let mut source = Source::new();
    for (number, name) in ["main", "standby", "main"].into_iter().enumerate() {
        source.add(&format!("file-{number}"), 2);
        ship_share(&source, &server.table(name), "1/1");
        assert_eq!(look_up(server.table(name), ""), source.lines());
    }
}

#[test]
fn a_running_share_delivers_again_what_a_refill_has_ordered_and_left() {
    let Some(server) = ClickHouse::start() else { return };
    let table = server.table("records");
    let source = half_shipped(&table);
    ship_share(&source, &table, "2/2");
    let mut follower = Job::start(&mut source.ship(&format!("--to {table} --name archive")));
    // By its third statement it has long seen that it has nothing to do.
    let mut statements = std::collections::BTreeSet::new();
    wait_for("its statements", || {
        statements.insert(
            server.sql("SELECT max(as_of_us) FROM flows.crosstap_progress WHERE records LIKE '% sink %'"),
        );
        (statements.len() > 3).then_some(())
    });
    follower.process.signal(Signal::STOP).unwrap();
    server.sql("TRUNCATE TABLE flows.records");
    server.deny("^INSERT INTO `flows`.`records`");
    fail_with(&mut source.ship(&format!("--to {table} --name archive --refill")), "ACCESS_DENIED");
    fail_with(&mut crosstap(&format!("records {table}")), "has lost rows");
    server.deny("");
    follower.process.signal(Signal::CONT).unwrap();
    wait_for("all rows", || (server.sql("SELECT count() FROM flows.records") == "16").then_some(()));
    ship_share(&source, &table, "1/1");
    assert_eq!(look_up(&table, ""), source.lines());
}

#[test]
fn an_unfinished_analysis_passes_for_whole_neither_in_a_single_pass_nor_in_its_table() {
    let Some(server) = ClickHouse::start() else { return };
    let (table, mut source) = (server.table("records"), Source::new());
    source.add("file", 2);
    let mark = source.sink().join("analyze-unfinished");
    std::fs::write(&mark, "").unwrap();
    let ship = || source.ship(&format!("--to {table} --once"));
    fail_with(&mut ship(), "has not finished");
    fail_with(&mut crosstap(&format!("records {table}")), "has not been shipped");
    std::fs::remove_file(mark).unwrap();
    succeed(&mut ship());
    assert_eq!(look_up(&table, ""), source.lines());
}

#[test]
fn another_cursors_receipts_do_not_vouch_for_a_table() {
    let Some(server) = ClickHouse::start() else { return };
    let (table, mut source) = (server.table("records"), Source::new());
    (0..8).for_each(|number| _ = source.add(&format!("file-{number}"), 2));
    succeed(&mut source.ship(&format!("--to {table} --once")));
    server.sql("DROP TABLE flows.records SYNC");
    ship_share(&source, &table, "1/2");
    fail_with(&mut crosstap(&format!("records {table}")), "has not been shipped");
}

/// A sink with a file in each of four minutes.
fn four_minutes() -> (Source, Vec<PathBuf>) {
    let mut source = Source::new();
    let files = Vec::from_iter((0..4).map(|minute| {
        source.maker.time = START + minute * MINUTE;
        source.add(&format!("file-{minute}"), 2)
    }));
    (source, files)
}

#[test]
fn a_file_that_is_lost_before_it_is_shipped_is_missed_until_it_is_back() {
    let Some(server) = ClickHouse::start() else { return };
    let (table, (source, files)) = (server.table("records"), four_minutes());
    let (aside, all) = (source.write("aside", ""), source.lines());
    std::fs::rename(&files[2], &aside).unwrap();
    let ship = || source.ship(&format!("--to {table} --once"));
    let search = |options: &str| crosstap(&format!("records {table} {options}"));
    fail_with(&mut source.ship("--to - --once"), "records of 2026-01-02 00:01");
    fail_with(&mut ship(), "records of 2026-01-02 00:01");
    fail_with(&mut search(""), "records of 2026-01-02 00:01");
    succeed(&mut search("--to 2026-01-02T00:01:00"));
    succeed(&mut source.ship("--to - --once --name later --from 2026-01-02T00:02:00"));

    std::fs::rename(&aside, &files[2]).unwrap();
    succeed(&mut ship());
    // A loader may take what has been shipped.
    std::fs::remove_file(&files[1]).unwrap();
    std::fs::remove_file(&files[2]).unwrap();
    succeed(&mut ship());
    assert_eq!(look_up(&table, ""), all);
}

#[test]
fn a_table_still_lacks_a_lost_file_when_the_sink_no_longer_misses_it() {
    let Some(server) = ClickHouse::start() else { return };
    let (table, (source, files)) = (server.table("records"), four_minutes());
    std::fs::remove_file(&files[2]).unwrap();
    let search = || crosstap(&format!("records {table}"));
    let follower = Job::start(&mut source.ship(&format!("--to {table} --name archive")));
    wait_for("a doubt", || {
        let said = String::from_utf8(search().output().unwrap().stderr).unwrap();
        (said.contains("left the sink") && source.receipts() == 3).then_some(())
    });
    drop(follower);
    source.expire_before(START + 3 * MINUTE);
    source.lines();
    let ship = || source.ship(&format!("--to {table} --name archive --once"));
    fail_with(&mut ship(), "shippers/archive/lost");
    fail_with(&mut search(), "left the sink");
    std::fs::remove_dir_all(source.sink().join("shippers/archive/lost")).unwrap();
    succeed(&mut ship());
    succeed(&mut search());
}

#[test]
fn a_finished_shippers_statement_grows_old_and_does_not_outlive_its_rows() {
    let Some(server) = ClickHouse::start() else { return };
    let (table, mut source) = (server.table("records"), Source::new());
    source.add("file", 2);
    let search = || crosstap(&format!("records {table}"));
    ship_share(&source, &table, "1/1");
    server.sql("TRUNCATE TABLE flows.records");
    fail_with(&mut search(), "has lost rows");
    server.sql("ALTER TABLE flows.records MODIFY TTL last_seen + toIntervalSecond(1)");
    succeed(&mut search());

    server.sql("RENAME TABLE flows.crosstap_progress TO flows.young");
    server.sql("CREATE TABLE flows.crosstap_progress AS flows.young");
    let aged =
        "SELECT * REPLACE (as_of_us - 31000000 * (records LIKE '% sink %') AS as_of_us) FROM flows.young";
    server.sql(&format!("INSERT INTO flows.crosstap_progress {aged}"));
    assert!(succeed(&mut search()).contains("The answer is as of"));
}

#[test]
fn a_shipper_that_starts_again_vouches_for_nothing_that_it_has_not_looked_at() {
    // The file that the table lacks is newer than the earlier run's last, or older, or was left out.
    for (day, first_from) in [(3, "2026-01-01"), (1, "2026-01-01"), (1, "2026-01-03")] {
        let Some(mut rig) = super::restores::Rig::start() else { return };
        rig.add_day(2);
        succeed(&mut rig.ship(&format!("--once --from {first_from}")));
        rig.add_day(day);
        // Only its first statement gets through, as if it were killed just then.
        let statements = "FROM flows.crosstap_progress WHERE records LIKE '% sink %'";
        rig.server.sql("SYSTEM STOP MERGES flows.crosstap_progress");
        let before = rig.server.sql(&format!("SELECT max(as_of_us) {statements}"));
        rig.server.deny("^INSERT INTO `flows`.`records`");
        fail_with(&mut rig.ship("--from 2026-01-01"), "ACCESS_DENIED");
        rig.server.deny("");
        let first = format!(
            "SELECT records, toUnixTimestamp64Micro(now64(6)), progress {statements} AND as_of_us > {before} ORDER BY as_of_us LIMIT 1"
        );
        rig.server.sql(&format!("INSERT INTO flows.crosstap_progress {first}"));
        let range = format!("--from 2026-01-0{} --to 2026-01-0{}", day + 1, day + 2);
        let output = rig.search(&range).output().unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(said.contains("may not be whole"), "{said}");
        assert_eq!(output.status.success(), (day, first_from) == (1, "2026-01-01"), "{said}");
        rig.assert_whole();
        assert!(!succeed(&mut rig.search(&range)).contains("may not be whole"));
    }
}
