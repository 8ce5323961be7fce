//! The delivery loop and pseudonyms, with standard output as the target.

use std::io::{BufRead, BufReader, Read};
use std::process::Stdio;

use crosstap_timing::HOUR;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use super::source::{START, Source, look_up};
use super::{KEY, assert_same_lines, fetch, json_lines, wait_for};
use crate::harness::{Job, crosstap, fail_with, succeed};

#[test]
fn a_follower_prints_each_file_once_though_it_comes_late_or_twice_and_the_next_run_goes_on() {
    let mut source = Source::new();
    let first = source.add("first", 1200);
    let mut follower = Job::start(&mut source.ship("--to -"));
    wait_for("the first file", || (source.receipts() == 1).then_some(()));
    std::fs::write(&first, std::fs::read(&first).unwrap()).unwrap();
    source.maker.time = START - 2 * HOUR;
    source.add("late", 10);
    wait_for("the late file", || (source.receipts() == 2).then_some(()));
    follower.terminate();
    let mut printed = follower.succeeds();

    source.add("next", 10);
    printed += &succeed(&mut source.ship("--to - --once"));
    assert_same_lines(&json_lines(&printed), &source.lines(), "both runs");
}

#[test]
fn a_damaged_file_holds_up_no_other_and_is_delivered_once_it_is_mended() {
    let mut source = Source::new();
    let damaged = source.add("a", 10);
    source.add("b", 20);
    let whole = std::fs::read(&damaged).unwrap();
    std::fs::write(&damaged, &whole[..100]).unwrap();
    let follower = Job::start(source.ship("--to - --metrics 127.0.0.1:0").env("CROSSTAP_LOG", "info"));
    let expected = [
        "ship_records_total 20\n",
        "ship_files_total 1\n",
        "ship_failures_total 0\n",
        "ship_unreadable_files 1\n",
    ];
    wait_for("the metrics", || {
        Some(fetch(&follower, "")).filter(|text| expected.iter().all(|line| text.contains(line)))
    });
    drop(follower);
    fail_with(&mut source.ship("--to - --once"), "a.1m.parquet");
    std::fs::write(&damaged, whole).unwrap();
    assert_eq!(json_lines(&succeed(&mut source.ship("--to - --once"))).len(), 10);
}

#[test]
fn a_file_that_its_reader_did_not_take_gets_no_receipt_and_fails_the_run() {
    let mut source = Source::new();
    source.add("a", 2000);
    for options in ["--to -", "--to - --once"] {
        let mut shipper = source.ship(options).stdout(Stdio::piped()).spawn().unwrap();
        drop(shipper.stdout.take());
        assert_eq!(shipper.wait().unwrap().code(), Some(1));
        assert_eq!(source.receipts(), 0);
    }
}

#[test]
fn a_single_pass_fails_if_a_file_vanishes_before_its_turn() {
    let mut source = Source::new();
    source.add("a", 2000);
    let second = source.add("b", 1);
    let mut command = source.ship("--to - --once --workers 1");
    let mut shipper = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    shipper.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    std::fs::remove_file(second).unwrap();
    let output = shipper.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stderr).contains("b.1m.parquet"));
}

#[test]
fn a_second_analysis_in_the_same_sink_is_shipped_unless_it_gives_the_same_files() {
    let source = Source::new();
    for (run, seed, is_new) in [(1, 1, true), (2, 2, true), (3, 2, false)] {
        let captures = source.sink().with_file_name(format!("captures-{run}"));
        succeed(crosstap(&format!("gen demo,taps=1,pps=500,duration=2s,seed={seed} --out")).arg(&captures));
        for folder in ["connections", "summaries"] {
            _ = std::fs::remove_dir_all(source.sink().join(folder));
        }
        succeed(crosstap("analyze --threads 1 --out").arg(source.sink()).arg(captures.join("dc1-tap1.pcap")));
        let expected = if is_new { source.lines() } else { Vec::new() };
        assert_same_lines(&json_lines(&succeed(&mut source.ship("--to - --once"))), &expected, "a run");
    }
}

#[test]
fn a_single_pass_that_is_stopped_finishes_its_file_and_fails() {
    let mut source = Source::new();
    source.add("a", 2000);
    source.add("b", 1);
    let mut command = source.ship("--to - --once --workers 1");
    let mut shipper =
        command.env("CROSSTAP_LOG", "info").stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    // The first file does not fit the pipe, so the shipper stays within it.
    shipper.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    kill_process(Pid::from_child(&shipper), Signal::TERM).unwrap();
    assert!(
        BufReader::new(shipper.stderr.as_mut().unwrap())
            .lines()
            .any(|line| line.unwrap().contains("stopping"))
    );
    assert_eq!(shipper.wait_with_output().unwrap().status.code(), Some(1));
    assert_eq!(source.receipts(), 1);
}

#[test]
fn shares_divide_the_files_and_their_number_can_change() {
    let (mut source, mut printed) = (Source::new(), String::new());
    (10..70).for_each(|number| _ = source.add(&format!("n{number}"), 1));
    for share in ["1/2", "1/3", "2/3", "3/3"] {
        let own = succeed(&mut source.ship(&format!("--to - --once --share {share}")));
        assert!(!json_lines(&own).is_empty());
        printed += &own;
    }
    assert_same_lines(&json_lines(&printed), &source.lines(), "all shares");
}

#[test]
fn the_start_is_remembered_and_only_moves_back() {
    let mut source = Source::new();
    for (hour, count) in [(0, 1), (2, 2), (4, 4)] {
        source.maker.time = START + hour * HOUR;
        source.add(&format!("hour-{hour}"), count);
    }
    let shipped = |source: &Source, from: &str| {
        json_lines(&succeed(&mut source.ship(&format!("--to - --once {from}")))).len()
    };
    assert_eq!(shipped(&source, "--from 2026-01-02T03:00"), 4);
    assert_eq!(shipped(&source, ""), 0);
    source.add("more", 8);
    assert_eq!(shipped(&source, "--from 2026-01-03"), 8);
    assert_eq!(shipped(&source, "--from 2026-01-02T01:00"), 2);
}

#[test]
fn pseudonyms_change_only_the_subscribers_addresses_and_cannot_be_forgotten() {
    let mut source = Source::new();
    let mut record = source.maker.next().unwrap();
    (record.client, record.server) = ("198.51.100.7:5".parse().unwrap(), "192.0.2.1:22".parse().unwrap());
    source.publish("a", &[record]);
    let key = format!("--to - --once --pseudonym-key {}", source.write("key", KEY));
    let shipped = succeed(&mut source.ship(&format!("{key} --subscribers 192.0.0.0/16")));
    let mut expected: Value = look_up(source.sink(), "")[0].parse().unwrap();
    expected["server_ip"] = "192.0.72.131".into();
    assert_eq!(shipped.parse::<Value>().unwrap(), expected);

    source.add("b", 1);
    for options in ["--to - --once", &key] {
        assert!(json_lines(&fail_with(&mut source.ship(options), "began with another")).is_empty());
    }
}

#[test]
fn a_line_that_was_cut_short_takes_no_record_of_the_next_run_with_it() {
    let (mut source, out) = (Source::new(), tempfile::NamedTempFile::new().unwrap());
    std::fs::write(&out, "cut short").unwrap();
    for name in ["a", "b"] {
        source.add(name, 10);
        let appended = std::fs::File::options().append(true).open(&out).unwrap();
        assert!(source.ship("--to - --once").stdout(appended).status().unwrap().success());
    }
    let written = std::fs::read_to_string(&out).unwrap();
    assert_same_lines(&json_lines(&written), &source.lines(), "both runs");
    assert_eq!(written.lines().count(), 21);
}

#[test]
fn root_leaves_no_cursor_in_another_users_sink() {
    if !rustix::process::geteuid().is_root() {
        return crosstap_testkit::skip("it needs root");
    }
    let mut source = Source::new();
    source.add("a", 3);
    let give_to =
        |user: &str| succeed(std::process::Command::new("chown").args(["-R", user]).arg(source.sink()));
    give_to("7400");
    fail_with(&mut source.ship("--to - --once"), "sudo -u '#7400'");
    assert!(!source.sink().join("shippers").exists());
    give_to("0");
    assert_eq!(json_lines(&succeed(&mut source.ship("--to - --once"))), source.lines());
}

#[test]
fn shares_on_one_pipe_garble_no_line_and_neither_does_a_kill() {
    let mut source = Source::new();
    (0..8).for_each(|number| _ = source.add(&format!("n{number}"), 600));
    let (mut reader, writer) = std::io::pipe().unwrap();
    let start = |share: &str| {
        source
            .ship(&format!("--to - --once --share {share}"))
            .stdout(writer.try_clone().unwrap())
            .spawn()
            .unwrap()
    };
    let (mut killed, mut printed) = (start("1/1"), vec![0; 100_000]);
    reader.read_exact(&mut printed).unwrap();
    killed.kill().and_then(|()| killed.wait()).unwrap();
    let shares = ["1/2", "2/2"].map(start);
    drop(writer);
    reader.read_to_end(&mut printed).unwrap();
    assert!(shares.into_iter().all(|mut share| share.wait().unwrap().success()));
    let mut lines = Vec::from_iter(String::from_utf8_lossy(&printed).lines().map(String::from));
    lines.sort_unstable();
    lines.dedup();
    assert_same_lines(&lines, &source.lines(), "the pipe");
}
