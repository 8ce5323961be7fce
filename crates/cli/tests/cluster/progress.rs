//! What readers say while a cluster's files cannot reach the sink.

use std::fs;
use std::time::{Duration, Instant};

use crate::harness::{Job, LIMIT, Rig, crosstap, fail_with, printed_counter, succeed};

const READERS: [&str; 4] = ["records", "records --joined", "report loss", "report taps"];

fn await_doubt(rig: &Rig, words: &str, doubt: &str) {
    let began = Instant::now();
    let ask = || crosstap(words).arg(rig.sink()).arg("--format=csv").output().unwrap().stderr;
    while !String::from_utf8(ask()).unwrap().contains(doubt) {
        assert!(began.elapsed() < LIMIT, "`{words}` passes for whole");
        std::thread::sleep(Duration::from_millis(200));
    }
}

/// The cluster is switched off as soon as it has finished, and read much later.
fn assert_whole_in_the_end(mut rig: Rig, replay: Job) {
    replay.succeeds();
    rig.cluster.wait_until_finished().unwrap();
    let (began, path) = (Instant::now(), rig.sink().join("nodes/progress"));
    // On a busy machine, `status` may give up waiting for this.
    while !fs::read_to_string(&path).unwrap().contains("finished") {
        assert!(began.elapsed() < LIMIT);
        std::thread::sleep(Duration::from_millis(50));
    }
    rig.cluster.nodes[0].kill().unwrap();
    fs::File::open(path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    for words in READERS {
        assert!(!succeed(crosstap(words).arg(rig.sink())).contains("may not be whole"));
    }
}

fn start() -> Rig {
    let (rig, began) = (Rig::start(1, &[] as &[&str], Duration::from_secs(18)), Instant::now());
    while !rig.sink().join("nodes/progress").exists() {
        assert!(began.elapsed() < LIMIT, "the leader states nothing");
        std::thread::sleep(Duration::from_millis(50));
    }
    rig
}

/// Without it, nodes write nothing. Returns what brings it back.
fn take_marker(rig: &Rig) -> impl FnOnce() + use<> {
    let mut paths = rig.sink().read_dir().unwrap().map(|entry| entry.unwrap().path());
    let marker = paths.find(|path| path.to_string_lossy().contains("/.crosstap-")).unwrap();
    let aside = rig.dir.path().join("marker");
    fs::rename(&marker, &aside).unwrap();
    move || fs::rename(aside, marker).unwrap()
}

fn replay(rig: &Rig) -> Job {
    Job::start(rig.command("replay").args(["--generate", "demo,taps=1,pps=1k,duration=2s"]))
}

#[test]
fn readers_fail_while_files_of_their_range_are_overdue() {
    let rig = start();
    let blocks = ["connections", "summaries"].map(|root| rig.sink().join(root).join("2026-01-01"));
    for path in &blocks {
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, "")).unwrap();
    }
    let replay = replay(&rig);
    for words in READERS {
        await_doubt(&rig, words, "outbox");
        fail_with(crosstap(words).arg(rig.sink()), "files of 2026-01-01 00:00 are overdue");
        succeed(crosstap(words).arg(rig.sink()).args(["--from", "2026-02-01"]));
    }
    blocks.iter().for_each(|path| fs::remove_file(path).unwrap());
    assert_whole_in_the_end(rig, replay);
}

#[test]
fn readers_say_that_the_cluster_no_longer_reaches_their_sink() {
    let rig = start();
    let bring_back = take_marker(&rig);
    let replay = replay(&rig);
    for words in READERS {
        await_doubt(&rig, words, "no longer reaches this sink");
        assert!(succeed(crosstap(words).arg(rig.sink())).contains("may not be whole"));
        fail_with(crosstap(words).arg(rig.sink()).args(["--to", "2026-01-02"]), "files may be missing");
    }
    bring_back();
    assert_whole_in_the_end(rig, replay);
}

#[test]
fn readers_date_their_answer_while_a_finished_cluster_is_fed_in_a_sink_outage() {
    let mut rig = start();
    replay(&rig).succeeds();
    rig.cluster.wait_until_finished().unwrap();
    // For as long as it reaches its sink, its statement stays young.
    let (began, path) = (Instant::now(), rig.sink().join("nodes/progress"));
    let written = || path.metadata().unwrap().modified().unwrap();
    let mut finished = std::collections::BTreeSet::new();
    while finished.len() < 2 {
        assert!(began.elapsed() < LIMIT, "a finished cluster falls silent");
        finished.extend(fs::read_to_string(&path).unwrap().contains("finished").then(written));
        std::thread::sleep(Duration::from_millis(50));
    }
    let bring_back = take_marker(&rig);
    let later = "demo,taps=1,pps=1k,duration=2s,start=2026-01-02T00:00:00Z";
    let replay = Job::start(rig.command("replay").args(["--generate", later]));
    for words in READERS {
        await_doubt(&rig, words, "It lacks any that came later");
    }
    bring_back();
    replay.succeeds();
}

/// The agent has ended, so nobody tells the restarted node of them again.
#[test]
fn refusals_in_a_sink_outage_are_reported_though_every_node_restarts_in_it() {
    let mut rig = Rig::start(1, &[""; 0], Duration::from_secs(1));
    let replay = |start: &str| {
        rig.command(&format!(
            "replay --generate demo,taps=1,pps=1k,established=10,duration=4s,start=2024-01-01T{start}Z"
        ))
    };
    succeed(&mut replay("08:10:00"));
    let bring_back = take_marker(&rig);
    let refused = printed_counter(&fail_with(&mut replay("08:00:58"), "packets were refused"), "refused");
    let kept = rig.cluster.config.dir.join("data/n1/unwritten-drops");
    rig.cluster.wait_for("keep the counts", LIMIT, |_| kept.exists()).unwrap();
    // The first version may be from the middle of the replay.
    std::thread::sleep(Duration::from_secs(10));
    rig.cluster.nodes[0].kill().unwrap();
    rig.cluster.nodes[0].start().unwrap();
    bring_back();

    let sink = rig.sink();
    let reported = || {
        let output = crosstap("report taps --format jsonl").arg(&sink).output().unwrap();
        serde_json::from_slice::<serde_json::Value>(&output.stdout).ok()?["refused"].as_u64()
    };
    rig.cluster
        .wait_for("report the refusals", LIMIT, |_| reported() == Some(refused) && !kept.exists())
        .unwrap();
}
