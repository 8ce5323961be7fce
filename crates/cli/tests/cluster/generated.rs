//! 140 generated taps: the cluster's records equal `analyze`'s and the truth, whatever happens on the way.

use std::io::{Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use crosstap_traffic::Traffic;
use crosstap_verify::Options;

use crate::harness::*;

const PROFILE: &str =
    "carrier,seed=11,pps=30k,packets=30,established=500,keepalive=3s,duration=10s,start=1700000000";
/// Short, so that most records close in mid-run.
const IDLE_TIMEOUT: Duration = Duration::from_secs(4);

static TRAFFIC: LazyLock<Traffic> = LazyLock::new(|| Traffic::new(&PROFILE.parse().unwrap()));

/// What `analyze` makes of the traffic as `gen` writes it. Generated taps cover the whole run.
static ANALYSED: LazyLock<PathBuf> = LazyLock::new(|| {
    let (files, sink) =
        (tempfile::tempdir().unwrap(), Path::new(env!("CARGO_TARGET_TMPDIR")).join("analysed"));
    _ = std::fs::remove_dir_all(&sink);
    succeed(crosstap(&format!("gen {PROFILE} --out")).arg(files.path()));
    succeed(
        crosstap("analyze --complete --threads 2 --idle-timeout 4s --out")
            .arg(&sink)
            .args(captures(files.path())),
    );
    sink
});

fn start(nodes: usize, options: &str) -> (Rig, Job) {
    LazyLock::force(&ANALYSED);
    let rig = Rig::start(nodes, &TRAFFIC.tap_names(), IDLE_TIMEOUT);
    let replay = Job::start(&mut rig.command(&format!("replay --generate {PROFILE} {options}")));
    (rig, replay)
}

fn check((mut rig, replay): (Rig, Job)) {
    let counters = replay.succeeds();
    rig.cluster.wait_until_finished().unwrap();
    assert_same_records(&rig.sink(), &ANALYSED);
    let options = Options { idle_timeout: IDLE_TIMEOUT, ..Options::default() };
    let report = block_on(crosstap_verify::check_sink(&open(&rig.sink()), &TRAFFIC, options)).unwrap();
    assert!(report.passed() && report.connections > 5000 && report.all.partial == 0, "{report}");
    assert_eq!(
        [printed_counter(&counters, "read"), printed_counter(&counters, "counted")],
        [report.true_sightings; 2]
    );
    check_reports(&rig.sink(), report.all.records, report.counted);
}

/// The summaries hold each connection once, as `analyze`'s do, and `records` finds all its pieces.
fn check_reports(sink: &Path, records: u64, connections: u64) {
    let ask = |question: &str, sink: &Path| succeed(crosstap(question).args(["--format", "csv"]).arg(sink));
    for question in ["report asymmetry", "report loss", "report rtt --by minute", "report handshakes"] {
        assert_eq!(ask(question, sink), ask(question, &ANALYSED), "{question}");
    }
    assert!(ask("report handshakes --by total", sink).contains(&format!("\n{connections},")));
    let found = ask("records --community-id", sink);
    assert_eq!(
        found.lines().filter(|line| line.contains(",1:") && line.ends_with('=')).count() as u64,
        records
    );
}

#[test]
fn one_node() {
    check(start(1, ""));
}

#[test]
fn a_stalled_reader_of_the_log_holds_up_no_answer_and_misses_no_line() {
    let (mut reader, mut log) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while log.write(b"\n").is_ok() {}
    log.set_nonblocking(false).unwrap();

    let mut rig = Rig::start(1, &TRAFFIC.tap_names(), IDLE_TIMEOUT);
    rig.cluster.nodes[0].stop().unwrap();
    // It ends with its standard input, so also if the test fails.
    let mut node = (rig.command("node --name n1 --memory 512MiB --workers 2 --exit-with-parent"))
        .stdin(Stdio::piped())
        .stderr(OwnedFd::from(log))
        .spawn()
        .unwrap();
    let began = Instant::now();
    while rig.cluster.status().is_err() {
        assert!(began.elapsed() < LIMIT, "the node does not answer");
        std::thread::sleep(Duration::from_millis(100));
    }
    let counters = succeed(&mut rig.command(&format!("replay --generate {PROFILE}")));
    assert_eq!(printed_counter(&counters, "counted"), printed_counter(&counters, "read"));

    drop(node.stdin.take());
    std::thread::sleep(Duration::from_millis(500));
    let mut text = String::new();
    reader.read_to_string(&mut text).unwrap();
    assert!(node.wait().unwrap().success() && text.contains("node n1 is listening"), "{}", text.trim());
}

#[test]
fn three_nodes_with_small_tap_buffers() {
    check(start(3, "--buffer 256KiB"));
}

#[test]
fn seven_nodes() {
    check(start(7, ""));
}

#[test]
fn a_live_tap_three_seconds_late() {
    check(start(3, &format!("--live --lag {}=3s", TRAFFIC.tap_names()[0])));
}

#[test]
fn the_leader_killed_in_mid_run() {
    let (mut rig, mut replay) = start(3, &format!("--stall {}=6s+8s", TRAFFIC.tap_names()[0]));
    let status = rig
        .cluster
        .wait_for("export", LIMIT, |status| status.totals.records > 0 && status.leader.is_some())
        .unwrap();
    let leader = rig.cluster.nodes.iter_mut().find(|node| Some(&node.name) == status.leader.as_ref());
    leader.unwrap().kill().unwrap();
    assert!(replay.is_running() && !status.finished);
    check((rig, replay));
}
