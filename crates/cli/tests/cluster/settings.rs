//! Settings that change while the cluster runs, and what the configuration file has to say about them.

use std::io::Write;
use std::time::Duration;
use std::{fs, thread};

use crosstap_config::Config;
use crosstap_export::layout::{RECORDS, minute_folder};
use crosstap_protocol::status::{SettingsStatus, Status};
use crosstap_timing::SECOND;

use crate::harness::capture_now;
use crate::harness::*;
use crate::live::pcap_syn;
use crate::live_pipe::LivePipe;

fn settings(rig: &mut Rig) -> SettingsStatus {
    rig.cluster.wait_for("be ready", LIMIT, |status| status.ready).unwrap().settings
}

fn restart_with(rig: &mut Rig, line: &str) {
    let (path, key) = (rig.cluster.config_path(), line.split(' ').next().unwrap());
    let text = fs::read_to_string(&path).unwrap();
    let lines: Vec<_> = text.lines().map(|old| if old.starts_with(key) { line } else { old }).collect();
    fs::write(path, lines.join("\n")).unwrap();
    rig.cluster.nodes.iter_mut().for_each(|node| node.kill().unwrap());
    rig.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
}

#[test]
fn the_file_counts_until_a_setting_is_set() {
    let mut rig = Rig::start(1, &["a"], Duration::from_secs(2));
    for (options, expected) in [
        ("", "required"),
        ("--idle-timeout 100ms", "max-skew (250ms) must be shorter than idle-timeout (100ms)"),
        ("--max-lag 600ms --idle-timeout 5s", "shorter than max-lag (600ms) by over 500ms"),
        ("--max-lag 2h", "max-lag: 2h is not from 1ms to 1h"),
        ("--resume-window 2d", "resume-window: 2days is not from 0s to 1day"),
        ("--idle-timeout 1000000y", "too long"),
    ] {
        fail_with(&mut rig.command(format!("admin set {options}").trim()), expected);
    }
    let values_s = |rig: &mut Rig| {
        let shown = settings(rig);
        [shown.idle_timeout, shown.resume_window, shown.max_lag].map(|duration| duration / SECOND)
    };
    assert_eq!(values_s(&mut rig), [2, 600, 24]);
    restart_with(&mut rig, "max-lag = '45s'");
    assert_eq!(values_s(&mut rig), [2, 600, 45]);

    restart_with(&mut rig, "resume-window = '5m'");
    let node = &mut rig.cluster.nodes[0];
    assert!(!node.wait(LIMIT).unwrap().unwrap().success());
    assert!(node.last_line().contains("change it with `crosstap admin set`"), "{}", node.last_line());
    restart_with(&mut rig, "resume-window = '10m'");
    settings(&mut rig);

    succeed(&mut rig.command("admin set --idle-timeout 40s --resume-window 0 --max-lag 1m"));
    restart_with(&mut rig, "idle-timeout = '7s'");
    assert_eq!(values_s(&mut rig), [40, 0, 60]);
    assert!(rig.cluster.nodes[0].output().contains("the configuration's 7s is ignored"));
    let status = succeed(&mut rig.command("status"));
    assert!(status.contains("idle-timeout 40s and resume-window 0s; max-lag 1m by `admin set`"), "{status}");

    succeed(&mut rig.command("admin set --max-lag file"));
    assert_eq!(values_s(&mut rig), [40, 0, 45]);
}

#[test]
fn the_number_of_copies_is_the_files_until_it_is_set() {
    let mut rig = Rig::with_settings(1, &["a"], Config { copies: 3, ..Config::default() });
    assert_eq!(settings(&mut rig).copies, 3);
    restart_with(&mut rig, "copies = 2");
    let node = &mut rig.cluster.nodes[0];
    assert!(!node.wait(LIMIT).unwrap().unwrap().success());
    assert!(node.last_line().contains("copies is 2 in the configuration"), "{}", node.last_line());
    restart_with(&mut rig, "copies = 3");
    settings(&mut rig);
    fail_with(&mut rig.command("admin set --copies 4"), "2..=3");
    succeed(&mut rig.command("admin set --copies 2"));
    restart_with(&mut rig, "copies = 3");
    assert_eq!(settings(&mut rig).copies, 2);
}

#[test]
fn a_longer_timeout_spares_what_is_open_and_a_shorter_one_closes_it() {
    let mut rig = Rig::start(3, &["a"], Duration::from_secs(1));
    let (_tap, mut pipe) = LivePipe::start(&mut rig.command("tap --name a --read -"));
    pipe.write_all(&pcap_syn(capture_now(), 0)).unwrap();
    rig.wait_for_export(1);

    // A control frame could pass the times of the next two.
    pipe.set_clock(None);
    succeed(&mut rig.command("admin set --idle-timeout 1h"));
    let from = settings(&mut rig).from;
    // Each of these waits for its own time. The first is overdue when the change comes, and the second not.
    for (time, port) in [(from - SECOND * 3 / 2, 1), (from - SECOND / 2, 2)] {
        thread::sleep(time.saturating_since(capture_now()).to_duration());
        pipe.write_all(&pcap_syn(time, port)).unwrap();
    }
    pipe.set_clock(Some(0));
    let is_past = |status: &Status| status.committed > from + 3 * SECOND;
    assert_eq!(rig.cluster.wait_for("go on", LIMIT, is_past).unwrap().totals.records, 2);

    for node in &mut rig.cluster.nodes {
        node.kill().and_then(|()| node.start()).unwrap();
    }
    settings(&mut rig);
    succeed(&mut rig.command("admin set --idle-timeout 2s"));
    assert_eq!(rig.wait_for_export(3).len(), 3);
    assert_eq!(rig.cluster.status().unwrap().totals.late_records, 0);
}

#[test]
fn the_leader_deletes_records_that_have_outlived_their_period() {
    let settings = Config { keep_records: Some(Duration::from_secs(3600)), ..Config::default() };
    let mut rig = Rig::with_settings(1, &["a"], settings);
    let sink = rig.sink();
    let [old, young] =
        [7, 8].map(|minute| sink.join(minute_folder(RECORDS, minute)).join("analyze.1m.parquet"));
    // The first sweep must see all of this.
    rig.cluster.nodes[0].kill().unwrap();
    (0..130).for_each(|minute| fs::create_dir_all(sink.join(minute_folder(RECORDS, minute))).unwrap());
    fs::write(&old, "").and(fs::write(&young, "")).unwrap();
    rig.cluster.nodes[0].start().unwrap();
    rig.cluster.wait_for("delete the old file", LIMIT, |_| !old.exists()).unwrap();
    fs::remove_file(young).unwrap();
    let said = succeed(crosstap("records").arg(&sink));
    assert!(said.contains("Records from before 1970-01-01 00:08 have expired."), "{said}");
}
