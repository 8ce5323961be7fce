//! Each small file that a real run leaves is damaged in turn. The outcome must be unchanged, or a message must name the cause.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant, SystemTime};

use crosstap_config::Config;
use crosstap_export::{CommitName, Labels, layout::RecordPath};

use crate::harness::{LIMIT, Rig, block_on, crosstap, fail_with, open, read, sightings, succeed};
use crate::monitoring::await_reply;

/// Runs a node through three feeds of a minute each, which give at least as many commits with records.
fn finished_run() -> Rig {
    let settings = Config { keep_records: Some(Duration::from_secs(3600)), ..Config::default() };
    let mut rig = Rig::with_settings(1, &[] as &[&str], settings);
    (0..3).for_each(|number| feed(&mut rig, number));
    rig
}

fn feed(rig: &mut Rig, number: u64) {
    let traffic = format!("demo,taps=1,pps=200,duration=2s,start={}", 1_767_225_600 + 120 * number);
    succeed(rig.command("replay").args(["--generate", &traffic]));
    let packets = rig.cluster.wait_until_finished().unwrap().totals.packets;
    assert_eq!(sightings(&read(&rig.sink(), &mut Labels::default())), packets);
}

#[test]
fn readers_miss_a_commit_whose_files_are_all_gone() {
    let mut rig = finished_run();
    rig.cluster.nodes[0].kill().unwrap();
    let (sink, paths) = (rig.sink(), block_on(open(&rig.sink()).list("")).unwrap());
    for path in &paths {
        fs::File::open(sink.join(path))
            .unwrap()
            .set_modified(SystemTime::now() - Duration::from_secs(60))
            .unwrap();
    }
    let readers = ["records --format csv", "report loss", "report loss --to 2026-01-01T00:04"];
    readers.iter().for_each(|words| drop(succeed(crosstap(words).arg(&sink))));

    let lost = paths
        .iter()
        .filter(|path| path.contains("/00/02/"))
        .find_map(|path| RecordPath::parse(path))
        .unwrap();
    assert!(CommitName::parse(&lost.name).unwrap().earlier.is_some());
    for path in paths.iter().filter(|path| path.contains(&lost.name) || path.ends_with(".rollup")) {
        fs::remove_file(sink.join(path)).unwrap();
    }
    for words in readers {
        fail_with(crosstap(words).arg(&sink), "every file of the commit before it is missing");
    }
}
