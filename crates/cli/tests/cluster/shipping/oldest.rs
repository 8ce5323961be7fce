//! Files that somebody deletes as the sink's oldest, before or after they are shipped.

use std::fs::File;
use std::time::UNIX_EPOCH;

use crosstap_export::layout::minute_of;
use crosstap_export::{CommitName, EarlierCommit};
use crosstap_timing::DAY;

use super::restores::Rig;
use super::source::{START, Source};
use crate::harness::{block_on, fail_with, open, succeed};

const DAYS: [&str; 4] = ["2026-01-01", "2026-01-02", "2026-01-03", "2026-01-04"];

/// A sink with an old file in each of four days, of which the first `shipped` have been delivered.
fn four_days(is_nodes: bool, shipped: u64) -> Source {
    let mut source = Source::new();
    for day in 0..4 {
        let earlier =
            (day > 0).then(|| EarlierCommit { sequence: day, minute: minute_of(START + (day - 1) * DAY) });
        let nodes = CommitName { series: "n1-5bb685d854b93886-1", sequence: day + 1, earlier }.to_string();
        source.maker.time = START + day * DAY;
        source.add(&if is_nodes { nodes } else { format!("analyze-0-{day}") }, 3);
        (day < shipped).then(|| succeed(&mut source.ship("--to - --once")));
    }
    for path in block_on(open(&source.sink()).list("")).unwrap() {
        File::open(source.sink().join(path)).unwrap().set_modified(UNIX_EPOCH).unwrap();
    }
    source
}

fn delete(source: &Source, roots: &[&str], days: &[&str]) {
    for (root, day) in roots.iter().flat_map(|root| days.iter().map(move |day| (root, day))) {
        std::fs::remove_dir_all(source.sink().join(root).join(day)).unwrap();
    }
}

#[test]
fn unshipped_files_that_are_deleted_as_the_oldest_are_missed() {
    for is_nodes in [false, true] {
        for (roots, minutes) in [
            (&["connections"][..], "2026-01-02 23:59 to 2026-01-03 23:59"),
            (&["connections", "summaries"], "2026-01-02 00:00 to 2026-01-04 23:58"),
        ] {
            let source = four_days(is_nodes, 1);
            delete(&source, roots, &DAYS[..3]);
            (0..2).for_each(|_| _ = fail_with(&mut source.ship("--to - --once"), minutes));
            std::fs::remove_dir_all(source.sink().join("shippers/stdout/lost")).unwrap();
            succeed(&mut source.ship("--to - --once"));
        }
    }
}

#[test]
fn oldest_files_that_had_been_shipped_or_went_before_the_shipper_began_are_not_missed() {
    for (is_nodes, roots, shipped) in [
        (false, &["connections"][..], 3),
        (false, &["connections", "summaries"], 4),
        (true, &["connections", "summaries"], 3),
        (true, &["connections"], 0),
        (true, &["connections", "summaries"], 0),
    ] {
        let source = four_days(is_nodes, shipped);
        delete(&source, roots, &DAYS[..3]);
        (0..2).for_each(|_| _ = succeed(&mut source.ship("--to - --once")));
    }
}

#[test]
fn retention_that_passes_the_minutes_of_deleted_files_hides_no_loss() {
    let source = four_days(true, 1);
    delete(&source, &["connections"], &DAYS[1..2]);
    source.expire_before(START + 3 * DAY);
    fail_with(&mut source.ship("--to - --once"), "records of 2026-01-02 23:59,");
}

#[test]
fn a_loss_is_remembered_when_old_files_are_deleted_and_their_folders_stay() {
    let source = four_days(false, 1);
    delete(&source, &["connections"], &DAYS[1..2]);
    fail_with(&mut source.ship("--to - --once"), "records of 2026-01-02 23:59,");
    let old = block_on(open(&source.sink()).list("")).unwrap().into_iter();
    for path in
        old.filter(|path| !path.starts_with("shippers") && DAYS[..3].iter().any(|day| path.contains(day)))
    {
        std::fs::remove_file(source.sink().join(path)).unwrap();
    }
    (0..2).for_each(|_| _ = fail_with(&mut source.ship("--to - --once"), "records of 2026-01-02 23:59,"));
}

#[test]
fn a_search_fails_on_the_minutes_of_oldest_files_that_were_deleted_unshipped() {
    let Some(mut rig) = Rig::start() else { return };
    rig.add_day(0);
    succeed(&mut rig.ship("--once"));
    (1..3).for_each(|day| rig.add_day(day));
    delete(&rig.source, &["connections"], &DAYS[..2]);
    fail_with(&mut rig.ship("--once"), "left the sink");
    fail_with(&mut rig.search(""), "records of 2026-01-02 23:59, which left the sink");
    succeed(&mut rig.search("--from 2026-01-03"));
}

#[test]
fn a_shipper_that_began_in_an_empty_sink_misses_its_first_files_only_if_they_are_deleted() {
    for is_deleted in [false, true] {
        let mut source = Source::new();
        let pass = |source: &Source| source.ship("--to - --once --from 2025-01-01");
        succeed(&mut pass(&source));
        for day in 0..2 {
            source.maker.time = START + day * DAY;
            source.add(&format!("analyze-0-{day}"), 3);
        }
        if is_deleted {
            delete(&source, &["connections"], &DAYS[..1]);
            fail_with(&mut pass(&source), "records of 2026-01-01 23:59,");
        } else {
            succeed(&mut pass(&source));
        }
    }
}

#[test]
fn a_shipper_and_a_search_say_what_had_left_the_sink_before_the_first_run() {
    const NOTE: &str = "from before 2026-01-03 23:59 had left the sink";
    for is_first_shipped in [false, true] {
        let Some(mut rig) = Rig::start() else { return };
        (1..4).for_each(|day| rig.add_day(day));
        is_first_shipped.then(|| succeed(&mut rig.ship("--once")));
        rig.source.expire_before(START + 2 * DAY);
        for mut command in [rig.ship("--once"), rig.search("")] {
            assert_eq!(succeed(&mut command).contains(NOTE), !is_first_shipped);
        }
        assert!(!succeed(&mut rig.search("--from 2026-01-04")).contains(NOTE));
    }
}

#[test]
fn a_start_that_moves_back_to_what_has_left_the_sink_leaves_searches_a_note() {
    for is_gone in [false, true] {
        let Some(mut rig) = Rig::start() else { return };
        (1..4).for_each(|day| rig.add_day(day));
        succeed(&mut rig.ship("--once --from 2026-01-04"));
        is_gone.then(|| rig.source.expire_before(START + 2 * DAY));
        succeed(&mut rig.ship("--once"));
        succeed(&mut rig.ship("--once --from 2026-01-01"));
        let said = succeed(&mut rig.search("--from 2026-01-02"));
        assert_eq!(said.contains("may be missing"), is_gone, "{said}");
        assert!(!succeed(&mut rig.search("--from 2026-01-03T23:59:00")).contains("may be missing"));
        assert_eq!(rig.rows(), rig.source.lines().len());
    }
}
