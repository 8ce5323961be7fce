//! Replicated tables. The engine has none, so the front imitates them.

use super::restores::Rig;
use super::wait_for;
use crate::harness::{Job, fail_with, succeed};

const ANOTHER_SERVER: (&str, &str) = ("serverUUID()", "'another'");
const REPLICATED: (&str, &str) = ("engine_full", "concat('Replicated', engine_full)");
/// Queries go to a replica that has not fetched the inserts.
const BEHIND: (&str, &str) = ("FROM `flows`.`records`", "FROM `flows`.`behind`");

/// An empty table, a day to ship, and the table of a replica that is behind.
fn start() -> Option<Rig> {
    let mut rig = Rig::start()?;
    succeed(&mut rig.ship("--once"));
    rig.server.sql("CREATE TABLE flows.behind AS flows.records");
    rig.add_day(1);
    Some(rig)
}

/// The replica has these figures, given the `stored` rows of the table that takes the inserts.
fn imitate(rig: &Rig, next_entry: &str, inserts: &str, more: &[(&str, &str)]) {
    let status = format!(
        "(SELECT 'flows' AS database, 'records' AS table, 2 AS total_replicas, count() AS stored, stored AS log_max_index, \
         {next_entry} AS log_pointer, {inserts} AS inserts_in_queue FROM flows.records)"
    );
    rig.server.rewrite(&[&[REPLICATED, ("system.replicas", &status)], more].concat());
}

#[test]
fn one_server_of_a_replicated_table_gets_each_record_once_and_can_be_refilled() {
    let Some(mut rig) = start() else { return };
    imitate(&rig, "stored + 1", "0", &[]);
    rig.assert_whole();
    rig.alter("DELETE WHERE client_port >= 0");
    succeed(&mut rig.ship("--refill"));
    rig.add_day(2);
    rig.assert_whole();
}

#[test]
fn a_replica_that_is_behind_is_waited_for_and_makes_no_block_come_twice() {
    // It has not read the insert's entry in the log, or has not fetched its part.
    for (next_entry, inserts) in [("1", "0"), ("stored + 1", "stored")] {
        let Some(rig) = start() else { return };
        imitate(&rig, next_entry, inserts, &[BEHIND]);
        let pass = Job::start(&mut rig.ship("--once"));
        wait_for("a warning", || pass.has_printed("has not fetched all").then_some(()));
        assert_eq!((rig.rows(), rig.source.receipts()), (3, 0));
        imitate(&rig, "stored + 1", "0", &[]);
        pass.succeeds();
        rig.assert_whole();
    }
}

#[test]
fn a_replica_that_does_not_say_how_far_it_is_gets_no_block() {
    let Some(rig) = start() else { return };
    rig.server.rewrite(&[REPLICATED, BEHIND]);
    rig.server.deny(r"system\.replicas");
    fail_with(&mut rig.ship("--once"), "system.replicas");
    assert_eq!(rig.rows(), 0);
}

#[test]
fn a_shipper_stops_when_another_server_answers_and_goes_on_there_after_a_restart() {
    let Some(mut rig) = start() else { return };
    imitate(&rig, "stored + 1", "0", &[]);
    let follower = Job::start(&mut rig.ship(""));
    wait_for("a receipt", || (rig.source.receipts() == 1).then_some(()));
    imitate(&rig, "stored + 1", "0", &[ANOTHER_SERVER]);
    rig.add_day(2);
    assert!(follower.fails().contains("not of a balancer"));
    assert_eq!((rig.rows(), rig.source.receipts()), (3, 1));
    rig.assert_whole();
}

#[test]
fn any_server_of_a_shared_table_is_asked_for_its_latest_parts() {
    let Some(rig) = start() else { return };
    let latest = "SELECT * FROM flows.records WHERE getSetting('select_sequential_consistency')";
    rig.server.rewrite(&[
        ("engine_full", "concat('Shared', engine_full)"),
        ("serverUUID()", "generateUUIDv4()"),
        (BEHIND.0, &format!("FROM ({latest})")),
    ]);
    succeed(&mut rig.ship("--once"));
    assert_eq!(rig.rows(), 3);
}
