//! Metrics, health, alert rules, structured logs and completions.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use crosstap_protocol::status::TapState;
use crosstap_testkit::find_program;
use crosstap_timing::{CaptureTime, HOUR};

use crate::harness::{Job, LIMIT, Rig, capture_now, crosstap, succeed};
use crate::live::{PCAP_HEADER, pcap_syn};
use crate::live_pipe::LivePipe;

fn packaging(file: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../packaging").join(file)
}

/// Asks a node until its reply, with the status line and headers, holds `wanted`.
#[track_caller]
pub fn await_reply(rig: &Rig, node: usize, path: &str, wanted: &str) -> String {
    let (began, address) = (Instant::now(), rig.cluster.config.nodes[node].metrics.as_ref().unwrap());
    loop {
        let mut reply = String::new();
        let asked = TcpStream::connect(address).and_then(|mut stream| {
            write!(stream, "GET {path} HTTP/1.0\r\n\r\n").and_then(|()| stream.read_to_string(&mut reply))
        });
        if reply.contains(wanted) {
            return reply;
        }
        assert!(began.elapsed() < LIMIT, "no {wanted:?} in {asked:?}:\n{reply}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

/// The values of all series whose name and labels start with `series`.
pub fn values(text: &str, series: &str) -> Vec<f64> {
    let lines = text.lines().filter(|line| line.starts_with(series));
    lines.map(|line| line.rsplit_once(' ').unwrap().1.parse().unwrap()).collect()
}

#[test]
fn summed_metrics_count_everything_once_and_cover_the_alert_rules() {
    let mut rig = Rig::start(3, &[] as &[&str], Duration::from_secs(18));
    succeed(&mut rig.command("replay --generate demo,taps=2,pps=5k,duration=2s"));
    let totals = rig.cluster.wait_until_finished().unwrap().totals;
    assert!(totals.packets > 0);

    // A scrape may straddle an election, so one that adds up is awaited.
    let began = Instant::now();
    let all = loop {
        let scrape = |node| await_reply(&rig, node, "/metrics", "crosstap_node_budget_bytes");
        let all: String = (0..3).map(scrape).collect();
        let sum = |series| values(&all, series).iter().sum::<f64>() as u64;
        let sums =
            ["crosstap_cluster_records_total", "crosstap_tap_packets_total", "crosstap_node_shards"].map(sum);
        if sums == [totals.records, totals.packets, 24] && values(&all, "crosstap_tap_state").len() == 2 {
            break all;
        }
        assert!(began.elapsed() < LIMIT, "{totals:?}\n{all}");
        std::thread::sleep(Duration::from_millis(100));
    };

    let rules = std::fs::read_to_string(packaging("prometheus/alerts.yml")).unwrap();
    let words = rules.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    let used: BTreeSet<_> =
        words.filter(|word| word.starts_with("crosstap_") && !word.ends_with('_')).collect();
    // The console and the shippers export these, and their tests check them.
    let used = used
        .into_iter()
        .filter(|name| !name.starts_with("crosstap_traffic_") && !name.starts_with("crosstap_ship_"));
    // So short a run may end before the leader has reviewed the clocks. The test of a live tap's clock checks these.
    let used = used.filter(|name| !name.starts_with("crosstap_tap_clock_"));
    // A finished tap has no lag.
    let absent = used.filter(|name| values(&all, name).is_empty());
    assert_eq!(absent.collect::<Vec<_>>(), ["crosstap_tap_lag_seconds"]);
}

#[test]
fn a_node_that_cannot_join_says_why_and_logs_json() {
    let mut rig = Rig::start(3, &["edge"], Duration::from_secs(18));
    await_reply(&rig, 0, "/health", "200 OK");
    rig.cluster.nodes.iter_mut().for_each(|node| node.kill().unwrap());

    let mut node = Job::start(&mut rig.command("node --name n1 --workers 1 --log-format json"));
    assert!(await_reply(&rig, 0, "/health", "n2").contains("503 Service Unavailable"));
    assert_eq!(values(&await_reply(&rig, 0, "/metrics", "# EOF"), "crosstap_node_ready"), [0.0]);
    node.terminate();
    let log = node.succeeds();
    let lines: Vec<serde_json::Value> = log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(lines.iter().any(|line| line["level"] == "INFO"), "{log}");
}

#[test]
fn a_node_without_a_vote_or_a_shard_fails_its_health_check_while_shards_are_stopped() {
    let mut rig = Rig::start(4, &[] as &[&str], Duration::from_secs(18));
    assert!(!rig.cluster.config.nodes[3].voter);
    succeed(&mut rig.command("replay --generate demo,taps=2,pps=1k,duration=2s"));
    rig.cluster.wait_until_finished().unwrap();
    succeed(&mut rig.command("admin drain-node n4"));
    for node in &mut rig.cluster.nodes[..3] {
        node.kill().unwrap();
        std::fs::remove_dir_all(rig.cluster.config.dir.join("data").join(&node.name).join("pieces")).unwrap();
    }
    rig.cluster.nodes[..3].iter_mut().for_each(|node| node.start().unwrap());
    for node in [0, 3] {
        assert!(
            await_reply(&rig, node, "/health", "shards have stopped").contains("503 Service Unavailable")
        );
    }
}

#[test]
fn a_tap_with_no_packet_counted_and_a_full_spool_shows_everywhere() {
    let mut rig = Rig::start(1, &["a"], Duration::from_secs(18));
    let (_tap, mut pipe) =
        LivePipe::start(&mut rig.command("tap --name a --read - --live --spool spool --spool-size 1"));
    rig.cluster.wait_for("hear its tap", LIMIT, |status| status.taps[0].state == TapState::Live).unwrap();
    await_reply(&rig, 0, "/health/data", "200 OK");

    pipe.set_clock(None);
    let all_refused = rig.cluster.wait_for("notice the refusals", LIMIT, |status| {
        pipe.write_all(&pcap_syn(capture_now() + 24 * HOUR, 1)).unwrap();
        status.taps[0].all_refused
    });
    assert_eq!(all_refused.unwrap().taps[0].books.as_ref().unwrap().counted, 0);
    let warnings = "warning: taps with all packets refused: 1\nwarning: taps with a full spool: 1\n";
    assert!(await_reply(&rig, 0, "/health", warnings).contains("200 OK"));
    assert!(await_reply(&rig, 0, "/health/data", warnings).contains("503 Service Unavailable"));
    let metrics = await_reply(&rig, 0, "/metrics", "# EOF");
    assert_eq!(
        ["crosstap_tap_all_refused", "crosstap_tap_spool_full"].map(|name| values(&metrics, name)),
        [[1.0]; 2]
    );
    assert!(values(&metrics, "crosstap_tap_unspooled_packets_total")[0] > 0.0);
    let text = succeed(&mut rig.command("status"));
    assert!(text.contains("REFUSED    a: ") && text.contains("spool full a: "), "{text}");
}

#[test]
fn status_shows_who_is_down_when_the_quorum_is_lost() {
    let mut rig = Rig::start(4, &["a"], Duration::from_secs(18));
    let voters: Vec<_> = (0..4).filter(|&node| rig.cluster.config.nodes[node].voter).collect();
    // Until only the node that does not vote is left.
    for dead in [&voters[..2], &voters[..]] {
        dead.iter().for_each(|&node| rig.cluster.nodes[node].kill().unwrap());
        let expected: Vec<_> = (0..4).map(|node| !dead.contains(&node)).collect();
        let status = rig.cluster.wait_for("show who is down", LIMIT, |status| {
            status.nodes.iter().map(|node| node.up).eq(expected.iter().copied())
        });
        assert!(!status.unwrap().ready);
    }
}

#[test]
fn the_alert_rules_pass_their_own_tests() {
    let Some(promtool) = find_program("promtool") else { return };
    succeed(Command::new(&promtool).args(["check", "rules"]).arg(packaging("prometheus/alerts.yml")));
    let tests = ["prometheus/alerts-test.yml", "prometheus/traffic-alerts-test.yml"].map(packaging);
    succeed(Command::new(&promtool).args(["test", "rules"]).args(tests));
}

#[test]
fn bash_completes_a_command_and_an_option() {
    let script = succeed(&mut crosstap("completions bash"));
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("script"), script).unwrap();
    let ask = "source ./script
        COMP_WORDS=(crosstap ana) COMP_CWORD=1; _crosstap crosstap ana crosstap; echo $COMPREPLY
        COMP_WORDS=(crosstap tap --inter) COMP_CWORD=2; _crosstap crosstap --inter tap; echo $COMPREPLY";
    assert_eq!(succeed(Command::new("bash").args(["-c", ask]).current_dir(&dir)), "analyze\n--interface\n");
}

#[test]
fn a_new_clusters_sink_can_be_read_before_it_has_records() {
    let rig = Rig::start(1, &["edge"], Duration::from_secs(18));
    succeed(crosstap("records").arg(rig.sink()));
}

#[test]
fn the_leader_shows_that_retention_fails_while_it_cannot_read_the_shippers() {
    let settings =
        crosstap_config::Config { keep_records: Some(Duration::from_secs(3600)), ..Default::default() };
    let rig = Rig::with_settings(1, &["edge"], settings);
    // Root may read any folder, but no link that leads to itself. The first sweep comes after 10 s.
    std::os::unix::fs::symlink("shippers", rig.sink().join("shippers")).unwrap();
    await_reply(&rig, 0, "/metrics", "\ncrosstap_cluster_retention_failing 1");
    std::fs::remove_file(rig.sink().join("shippers")).unwrap();
    await_reply(&rig, 0, "/metrics", "\ncrosstap_cluster_retention_failing 0");
}

#[test]
fn data_health_fails_while_files_wait_or_nothing_commits_and_passes_again() {
    let mut rig = Rig::start(1, &["a", "b"], Duration::from_secs(18));
    await_reply(&rig, 0, "/health/data", "200 OK");
    await_reply(&rig, 0, "/metrics", "\ncrosstap_node_sink_up 1");
    let (sink, moved) = (rig.sink(), rig.dir.path().join("moved"));
    std::fs::rename(&sink, &moved).unwrap();
    let mut capture = PCAP_HEADER.map(u32::to_le_bytes).concat();
    (0..30).for_each(|second| {
        capture.extend(pcap_syn(CaptureTime::from_secs(1_700_000_000 + second), 1 + second as u8))
    });
    std::fs::write(rig.dir.path().join("old.pcap"), capture).unwrap();
    let feed = |tap| Job::start(&mut rig.command(&format!("tap --name {tap} --read old.pcap")));

    // A recording is waited for, for as long as it takes.
    let first = feed("a");
    assert!(await_reply(&rig, 0, "/health/data", "commits trail").contains("503 Service Unavailable"));
    assert!(await_reply(&rig, 0, "/health", "commits trail").contains("200 OK"));
    let second = feed("b");
    assert!(await_reply(&rig, 0, "/health/data", "waited for the sink").contains("503 Service Unavailable"));
    assert!(succeed(&mut rig.command("status")).contains("WARNING    seconds for which a file has waited"));
    assert!(succeed(&mut rig.command("status --json")).contains("\"warnings\":[\"seconds"));

    std::fs::rename(&moved, &sink).unwrap();
    first.succeeds();
    second.succeeds();
    rig.cluster.wait_until_finished().unwrap();
    await_reply(&rig, 0, "/health/data", "200 OK");
}
