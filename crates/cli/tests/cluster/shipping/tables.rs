//! Tables that cannot be shipped to, and tables that several sinks share.

use super::fetch;
use super::restores::Rig;
use super::source::{Source, look_up};
use crate::harness::{Job, crosstap, fail_with, succeed};

#[test]
fn a_table_that_cannot_hold_each_record_once_is_refused_with_the_reason() {
    let Some(mut rig) = Rig::start() else { return };
    rig.add_day(1);
    succeed(&mut rig.ship("--once"));
    for (name, engine, reason) in [
        ("merging", "ReplacingMergeTree ORDER BY client_ip", "merges different records"),
        ("buffered", "Buffer(flows, records, 1, 9, 9, 9, 9, 9, 9)", "whole and only once"),
    ] {
        rig.server.sql(&format!(
            "CREATE TABLE flows.{name} ENGINE = {engine} EMPTY AS SELECT * FROM flows.records"
        ));
        fail_with(&mut rig.source.ship(&format!("--to {} --once", rig.server.table(name))), reason);
    }
    assert_eq!((rig.rows(), rig.server.sql("SELECT count() FROM flows.merging")), (3, "0".into()));
}

#[test]
fn a_table_is_whole_only_if_it_has_all_of_each_sink() {
    let Some(mut rig) = Rig::start() else { return };
    let mut other = Source::new();
    other.add("other", 2);
    rig.add_day(1);
    let damaged = rig.source.add("damaged", 4);
    let (bytes, mut all) = (std::fs::read(&damaged).unwrap(), [rig.source.lines(), other.lines()].concat());
    std::fs::write(&damaged, &bytes[..bytes.len() / 2]).unwrap();
    fail_with(&mut rig.ship("--once"), "were not delivered");
    succeed(&mut other.ship(&format!("--to {} --once", rig.table)));
    let said = fail_with(&mut rig.search(""), "has not been shipped");
    assert!(said.contains(rig.source.sink().to_str().unwrap()), "{said}");

    // A new cursor speaks for the same sink, and so ends the old one's doubt.
    std::fs::write(&damaged, bytes).unwrap();
    std::fs::remove_dir_all(rig.source.sink().join("shippers")).unwrap();
    succeed(&mut rig.source.ship(&format!("--to {} --once", rig.table)));
    all.sort_unstable();
    assert_eq!(look_up(&rig.table, ""), all);
}

#[test]
fn a_share_that_finds_the_table_empty_leaves_the_others_receipts() {
    let Some(mut rig) = Rig::start() else { return };
    (1..9).for_each(|day| rig.add_day(day));
    // All of these records are too old for the table.
    ["1/2", "2/2"]
        .iter()
        .for_each(|share| _ = succeed(&mut rig.ship(&format!("--once --keep 1d --share {share}"))));
    assert_eq!((rig.rows(), rig.source.receipts()), (0, 8));
    succeed(&mut rig.search(""));
}

#[test]
fn a_shipper_needs_only_the_manuals_rights_and_sends_nothing_on_a_denied_question() {
    let Some(mut rig) = Rig::start() else { return };
    succeed(&mut rig.ship("--once"));
    rig.server.deny(r"system\.backups|^(ALTER|CREATE)");
    (1..3).for_each(|day| rig.add_day(day));
    rig.assert_whole();
    rig.server.deny(r"system\.backups");
    rig.alter("DROP PARTITION '2026-01-02'");
    fail_with(&mut rig.ship("--refill"), "system.backups");
    rig.assert_reported();

    // As after a kill between an insert and its receipt.
    rig.alter("DETACH PARTITION '2026-01-03'");
    std::fs::remove_dir_all(rig.source.sink().join("shippers")).unwrap();
    rig.server.deny(r"system\.detached_parts");
    fail_with(&mut rig.ship("--once"), "system.detached_parts");
    assert_eq!(rig.rows(), 0);
}

#[test]
fn the_console_gives_up_on_a_server_that_has_stopped_answering() {
    let source = Source::new();
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let options =
        format!("console --listen 127.0.0.1:0 --search clickhouse://{}", silent.local_addr().unwrap());
    let console = Job::start(crosstap(&options).arg(source.sink()));
    let answer: serde_json::Value = fetch(&console, "api/records?address=192.0.2.1").parse().unwrap();
    assert!(
        answer["stopped_by"] == "time" && answer["problems"].to_string().contains("does not answer"),
        "{answer}"
    );
}

#[test]
fn a_search_says_so_if_its_range_begins_before_the_shippers_start() {
    let Some(mut rig) = Rig::start() else { return };
    (1..3).for_each(|day| rig.add_day(day));
    succeed(&mut rig.ship("--once --from 2026-01-03"));
    let is_noted = |range| succeed(&mut rig.search(range)).contains("before 2026-01-03 00:00 were left out");
    assert_eq!(["", "--to 2026-01-03", "--from 2026-01-03"].map(is_noted), [true, true, false]);
    succeed(&mut rig.ship("--once --from 2026-01-02"));
    assert!(!is_noted("--from 2026-01-02") && rig.rows() == 6);
}

#[test]
fn a_search_fails_for_a_tap_that_no_row_has_and_not_for_one_that_saw_nothing_in_its_range() {
    let Some(mut rig) = Rig::start() else { return };
    rig.add_day(1);
    succeed(&mut rig.ship("--once"));
    let tap = rig
        .server
        .sql("SELECT c2s_taps[1] FROM flows.records WHERE match(c2s_taps[1], '^[a-z0-9-]+$') LIMIT 1");
    succeed(&mut rig.search(&format!("--tap {tap} --from 2026-02-01")));
    fail_with(&mut rig.search(&format!("--tap {tap}x")), "has the tap");
}
