//! Clusters that meet what another has left, or a sink that is not mounted.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use crosstap_export::Labels;
use crosstap_protocol::status::{Status, TapState};

use crate::clocks::ShiftedClock;
use crate::harness::{Job, LIMIT, Rig, capture_now, crosstap, fail_with, read, sightings, succeed};
use crate::live_pipe::LivePipe;

const TRAFFIC: &str = "replay --generate demo,taps=2,pps=1k,duration=2s";

/// Waits until a node that founds nothing gives this reason.
#[track_caller]
fn await_refusal(config: &Path, reason: &str) {
    let began = Instant::now();
    loop {
        let text = Job::start(crosstap("status --config").arg(config)).fails();
        if text.contains(reason) {
            return;
        }
        assert!(began.elapsed() < LIMIT, "no {reason:?} in:\n{text}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

fn started(nodes: usize) -> Rig {
    let mut rig = Rig::start(nodes, &[] as &[&str], Duration::from_secs(18));
    succeed(&mut rig.command(TRAFFIC));
    rig.cluster.wait_until_finished().unwrap();
    rig
}

fn packets_in_sink(rig: &Rig) -> u64 {
    sightings(&read(&rig.sink(), &mut Labels::default()))
}

#[test]
fn a_lone_node_that_lost_its_disk_founds_anew_only_when_told_and_keeps_the_records() {
    let mut rig = started(1);
    let before = packets_in_sink(&rig);
    rig.cluster.nodes[0].kill().unwrap();
    fs::remove_dir_all(rig.cluster.config.dir.join("data")).unwrap();
    rig.cluster.nodes[0].start().unwrap();
    await_refusal(&rig.cluster.config_path(), "a cluster has used the sink");

    fs::remove_dir_all(rig.sink().join("nodes")).unwrap();
    await_refusal(&rig.cluster.config_path(), "If this is a new cluster, run `crosstap admin found`");
    assert!(succeed(&mut rig.command("admin found")).contains("is founded"));
    assert!(succeed(&mut rig.command("admin found")).contains("was founded before"));
    rig.cluster.wait_for("start", LIMIT, |status| status.ready).unwrap();
    succeed(&mut rig.command(TRAFFIC));
    rig.cluster.wait_until_finished().unwrap();
    assert!(before > 0 && packets_in_sink(&rig) == 2 * before);
}

#[test]
fn a_running_agent_follows_a_cluster_that_is_founded_anew() {
    let mut rig = Rig::start(1, &["a"], Duration::from_secs(2));
    let (_tap, _pipe) = LivePipe::start(&mut rig.command("tap --name a --read - --live"));
    rig.cluster.wait_for("commit", LIMIT, |status| status.taps[0].state == TapState::Live).unwrap();
    rig.cluster.nodes[0].kill().unwrap();
    fs::remove_dir_all(rig.cluster.config.dir.join("data")).unwrap();
    fs::remove_dir_all(rig.sink().join("nodes")).unwrap();
    rig.cluster.nodes[0].start().unwrap();
    await_refusal(&rig.cluster.config_path(), "If this is a new cluster, run `crosstap admin found`");
    succeed(&mut rig.command("admin found"));
    let founded = capture_now();
    let is_fed = |status: &Status| status.taps[0].state == TapState::Live && status.committed > founded;
    rig.cluster.wait_for("commit again", LIMIT, is_fed).unwrap();
}

#[test]
fn no_cluster_is_founded_over_any_nodes_pieces() {
    let mut rig = started(3);
    let data = rig.cluster.config.dir.join("data");
    rig.cluster.nodes.iter_mut().for_each(|node| node.kill().unwrap());
    // Two nodes have each piece, so one besides the founder has some.
    let has_pieces = |node: &&str| {
        let mut files = fs::read_dir(data.join(node).join("pieces")).unwrap();
        files.any(|file| file.unwrap().path().extension().is_some_and(|end| end == "bundle"))
    };
    let keeper = ["n2", "n3"].into_iter().find(has_pieces).unwrap();
    for node in ["n1", "n2", "n3"] {
        fs::remove_dir_all(data.join(node).join(if node == keeper { "raft" } else { "" })).unwrap();
    }
    fs::remove_dir_all(rig.sink().join("nodes")).unwrap();
    rig.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    await_refusal(&rig.cluster.config_path(), &format!("an earlier one's data is on {keeper}"));
}

#[test]
fn a_node_refuses_another_clusters_data_directory() {
    let (mut old, mut new) = (started(1), Rig::start(1, &[] as &[&str], Duration::from_secs(18)));
    [&mut old, &mut new].into_iter().for_each(|rig| rig.cluster.nodes[0].kill().unwrap());
    let mut node = new.command("node --name n1 --memory 256MiB");
    node.arg("--data").arg(old.cluster.config.dir.join("data/n1"));
    fail_with(&mut node, "other credentials");
}

#[test]
fn a_first_start_waits_for_a_sink_that_was_unmounted_since_init() {
    let dir = tempfile::tempdir().unwrap();
    let [sink, away, config] = ["sink", "away", "c"].map(|name| dir.path().join(name));
    let port = crosstap_local::reserve_port().unwrap();
    fs::create_dir(&sink).unwrap();
    let init = format!("init c --shards 8 --sink sink --node n1={}", port.local_addr().unwrap());
    succeed(crosstap(&init).current_dir(&dir));
    fs::rename(&sink, &away).unwrap();
    fs::create_dir(&sink).unwrap();
    let node = Job::start(crosstap("node --name n1 --memory 256MiB --config c").current_dir(&dir));
    await_refusal(&config, "may be unmounted");
    assert_eq!(fs::read_dir(&sink).unwrap().count(), 0);

    fs::rename(&away, &sink).unwrap();
    let began = Instant::now();
    while !sink.join("nodes/n1.mark").exists() {
        assert!(began.elapsed() < LIMIT, "{}", node.process.output());
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn nodes_write_nothing_under_a_mount_point_that_was_bare_at_init() {
    let dir = tempfile::tempdir().unwrap();
    let [sink, bare, mounted] = ["sink", "bare", "mounted"].map(|name| dir.path().join(name));
    let port = crosstap_local::reserve_port().unwrap();
    fs::create_dir(&sink).unwrap();
    let init = format!("init c --shards 8 --sink sink --node n1={}", port.local_addr().unwrap());
    succeed(crosstap(&init).current_dir(&dir));
    fs::rename(&sink, &bare).unwrap();
    fs::create_dir_all(sink.join("lost+found")).unwrap();
    let start = || Job::start(crosstap("node --name n1 --memory 256MiB --config c").current_dir(&dir));
    let wait_until = |node: &Job, is_so: &dyn Fn() -> bool| {
        let began = Instant::now();
        while !is_so() {
            assert!(began.elapsed() < LIMIT, "{}", node.process.output());
            std::thread::sleep(Duration::from_millis(50));
        }
    };
    let node = start();
    wait_until(&node, &|| sink.join("nodes/n1.mark").exists());
    drop(node);

    fs::rename(&sink, mounted).unwrap();
    fs::rename(&bare, &sink).unwrap();
    let node = start();
    wait_until(&node, &|| node.has_printed("the sink is unmounted") || sink.join("nodes").exists());
    assert!(!sink.join("nodes").exists(), "the node took the bare mount point for its sink");
}

#[test]
fn a_ticket_founds_a_cluster_only_within_an_hour_of_init_and_later_that_takes_an_order() {
    for (init_minutes, is_valid) in [(-55, true), (-65, false), (65, false)] {
        let (dir, port) = (tempfile::tempdir().unwrap(), crosstap_local::reserve_port().unwrap());
        let (clock, config) = (ShiftedClock::new(60 * init_minutes), dir.path().join("c"));
        let init = format!("init c --shards 8 --node n1={}", port.local_addr().unwrap());
        succeed(clock.give_to(crosstap(&init)).current_dir(&dir));
        let node = Job::start(crosstap("node --name n1 --memory 256MiB --config").arg(&config));
        let (began, reason) = (Instant::now(), "its ticket expired an hour after `crosstap init`");
        let is_founded = || config.join("records/nodes/n1.mark").exists();
        while !(is_founded() || node.has_printed(reason)) {
            assert!(began.elapsed() < LIMIT, "{}", node.process.output());
            std::thread::sleep(Duration::from_millis(50));
        }
        assert_eq!(is_founded(), is_valid, "with init at {init_minutes} minutes from now");
        if !is_valid {
            assert!(succeed(crosstap("admin found --config").arg(&config)).contains("is founded"));
        }
    }
}

#[test]
fn a_cluster_that_is_founded_anew_tells_of_the_connections_that_the_last_one_held_and_of_no_others() {
    for has_open in [true, false] {
        let mut rig = Rig::start(1, if has_open { &["a"][..] } else { &[] }, Duration::from_secs(18));
        let _tap = if has_open {
            let tap = Job::start(
                &mut rig.command("tap --name a --live --generate demo,taps=1,pps=1k,duration=10m"),
            );
            let sink = rig.sink();
            let at_stake = || fs::read_to_string(sink.join(".at-stake")).is_ok_and(|list| list != "[]");
            let is_held = |_: &Status| at_stake() && sink.join("summaries").exists();
            rig.cluster.wait_for("hold connections", LIMIT, is_held).unwrap();
            Some(tap)
        } else {
            succeed(&mut rig.command(TRAFFIC));
            rig.cluster.wait_until_finished().unwrap();
            None
        };
        rig.cluster.nodes[0].kill().unwrap();
        fs::remove_dir_all(rig.cluster.config.dir.join("data")).unwrap();
        fs::remove_dir_all(rig.sink().join("nodes")).unwrap();
        rig.cluster.nodes[0].start().unwrap();
        await_refusal(&rig.cluster.config_path(), "If this is a new cluster, run `crosstap admin found`");
        succeed(&mut rig.command("admin found"));
        for question in ["report loss", "records"] {
            let output = crosstap(question).arg(rig.sink()).output().unwrap();
            let text = [output.stdout, output.stderr].concat();
            assert_eq!(String::from_utf8_lossy(&text).contains("was abandoned"), has_open, "{question}");
        }
    }
}
