//! Shipping from a sink that hangs, is mounted anew or has broken links.

use std::fs;

use crosstap_timing::DAY;

use super::source::{START, Source, look_up};
use super::{assert_same_lines, json_lines, wait_for};
use crate::harness::{Job, fail_with, library};

#[test]
fn a_broken_link_in_place_of_a_file_or_any_folder_holds_up_no_other_day() {
    for height in 0..4 {
        let mut source = Source::new();
        let broken = source.add("a", 5).ancestors().nth(height).unwrap().to_owned();
        source.maker.time = START + 2 * DAY;
        source.add("b", 7);
        let expected = look_up(source.sink(), "--from 2026-01-03");
        fs::rename(&broken, source.sink().with_file_name("archived")).unwrap();
        std::os::unix::fs::symlink("away", &broken).unwrap();
        let printed = fail_with(&mut source.ship("--to - --once"), "leads nowhere");
        assert_same_lines(&json_lines(&printed), &expected, "the other day");
    }
}

#[test]
fn a_follower_warns_of_a_write_that_never_returns_and_goes_on_once_the_sink_is_mounted_anew() {
    let mut source = Source::new();
    let sink = source.sink().canonicalize().unwrap();
    source.add("a", 1);
    let dead_mount = library(sink.parent().unwrap(), "dead_mount");
    let follower = Job::start(source.ship("--to -").env("LD_PRELOAD", dead_mount).env("DEAD_MOUNT", &sink));
    wait_for("the first file", || (source.receipts() == 1).then_some(()));
    fs::write(sink.join("dead"), "").unwrap();
    source.add("b", 1);
    wait_for("a warning", || follower.has_printed("does not answer").then_some(()));

    let old = sink.with_file_name("old");
    fs::rename(&sink, &old).unwrap();
    fs::create_dir(&sink).unwrap();
    ["shippers", "connections"].iter().for_each(|name| fs::rename(old.join(name), sink.join(name)).unwrap());
    source.add("c", 1);
    wait_for("the other files", || (source.receipts() == 3).then_some(()));
}
