//! Reports name the taps that were missing, in a cluster's sink and in that of `analyze`.

use std::io::Write;
use std::path::Path;
use std::time::{Duration, Instant};

use crosstap_config::Config;
use crosstap_protocol::status::{Status, TapState};
use crosstap_timing::{CaptureTime, MILLISECOND, SECOND};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::capture_now;
use crate::harness::*;
use crate::live::{PCAP_HEADER, pcap_syn};
use crate::live_pipe::LivePipe;

const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// 2026-01-01 00:00.
const START: CaptureTime = CaptureTime::from_secs(1_767_225_600);

fn report(sink: &Path, words: &str) -> Vec<Value> {
    let output = crosstap(&format!("report {words} --format jsonl")).arg(sink).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::Deserializer::from_slice(&output.stdout).into_iter().map(Result::unwrap).collect()
}

fn pcap(times: impl Iterator<Item = CaptureTime>, port: u8) -> Vec<u8> {
    let header = PCAP_HEADER.map(u32::to_le_bytes).concat();
    header.into_iter().chain(times.flat_map(|time| pcap_syn(time, port))).collect()
}

fn spells(sink: &Path) -> Value {
    let rows = report(sink, "gaps");
    rows.iter().map(|row| json!([row["tap"], row["from"], row["to"], row["exact"]])).collect()
}

#[test]
fn a_gap_is_reported_to_the_second() {
    let mut rig = Rig::start(1, &["a", "b"], IDLE_TIMEOUT);
    let write = |name: &str, port: u8, seconds: u64| {
        let times = (0..10 * seconds).map(|tenth| START + tenth * 100 * MILLISECOND);
        std::fs::write(rig.dir.path().join(name), pcap(times, port)).unwrap();
    };
    write("a.pcap", 1, 200);
    write("b.pcap", 2, 200);
    write("short.pcap", 2, 50);
    let short = std::fs::File::options().write(true).open(rig.dir.path().join("short.pcap")).unwrap();
    short.set_len(short.metadata().unwrap().len() - 1).unwrap();

    fail_with(crosstap("analyze --out analysed a.pcap b=short.pcap").current_dir(&rig.dir), "truncated");
    let analysed = spells(&rig.dir.path().join("analysed"));
    assert_eq!(analysed, json!([["b", "2026-01-01T00:00:49.000000Z", "2026-01-01T00:03:20.000000Z", true]]));

    succeed(&mut rig.command("replay a.pcap b.pcap --outage b=50s+80s"));
    rig.cluster.wait_until_finished().unwrap();
    let replayed = spells(&rig.sink());
    assert_eq!(replayed, json!([["b", "2026-01-01T00:00:50.000000Z", "2026-01-01T00:02:10.000000Z", true]]));
}

#[test]
fn a_stopped_tap_needs_no_retiring_and_a_retired_one_is_still_named() {
    let mut rig = Rig::start(1, &["a", "b"], IDLE_TIMEOUT);
    let [(_a, mut pipe), (mut b, _pipe)] = ["a", "b"]
        .map(|name| LivePipe::start(&mut rig.command(&format!("tap --name {name} --live --read -"))));
    let all_live = |status: &Status| status.taps.iter().all(|tap| tap.state == TapState::Live);
    rig.cluster.wait_for("hear its taps", LIMIT, all_live).unwrap();
    b.terminate();
    rig.cluster.wait_for("miss b", LIMIT, |status| status.taps[1].state == TapState::Missing).unwrap();
    // Until then, the time before its own start would leave the SYN out.
    std::thread::sleep(2 * IDLE_TIMEOUT);
    pipe.write_all(&pcap_syn(capture_now(), 1)).unwrap();
    rig.wait_for_export(1);

    let wait_for_row = |words: &str, is_wanted: &dyn Fn(&Value) -> bool| {
        let began = Instant::now();
        while !report(&rig.sink(), words).iter().any(is_wanted) {
            assert!(began.elapsed() < LIMIT, "{words}: {:?}", report(&rig.sink(), words));
            std::thread::sleep(Duration::from_millis(200));
        }
    };
    wait_for_row("handshakes --by total", &|row| {
        json!([row["attempts"], row["unanswered"], row["undetermined"], row["missing_taps"][0]])
            == json!([1, 0, 1, "b"])
    });
    succeed(&mut rig.command("admin retire-tap b"));
    wait_for_row("asymmetry --by total", &|row| row["retired_taps"] == json!(["b"]));
}

#[test]
fn a_stalled_tap_has_a_gap_up_to_the_order_that_retires_it() {
    let [batch, max_lag] = [250, 600_000].map(Duration::from_millis);
    let settings = Config { batch, commit_interval: batch, max_lag, ..Config::default() };
    let rig = &mut Rig::with_settings(1, &["a", "b"], settings);
    let [_a, (mut b, _pipe)] = ["a", "b"]
        .map(|name| LivePipe::start(&mut rig.command(&format!("tap --name {name} --live --read -"))));
    let is_fed = |status: &Status| status.committed > CaptureTime::ZERO && status.taps[1].watermark.is_some();
    rig.cluster.wait_for("commit", LIMIT, is_fed).unwrap();
    b.process.signal(Signal::STOP).unwrap();
    let trails =
        |status: &Status| status.taps[1].state == TapState::Silent && status.taps[1].lag > Some(4 * SECOND);
    let before = rig.cluster.wait_for("wait for b", LIMIT, trails).unwrap().taps[1].gap;
    succeed(&mut rig.command("admin retire-tap b"));
    rig.cluster.wait_for("book the gap", LIMIT, |status| status.taps[1].gap > before + 3 * SECOND).unwrap();
}

#[test]
fn refusals_are_reported_in_their_own_minutes_though_the_leader_dies_just_after() {
    let mut rig = Rig::start(3, &[""; 0], Duration::from_secs(1));
    let replay = |start: &str| {
        rig.command(&format!(
            "replay --generate demo,taps=1,pps=1k,established=10,duration=4s,start=2024-01-01T{start}Z"
        ))
    };
    succeed(&mut replay("08:10:00"));
    let refused = printed_counter(&fail_with(&mut replay("08:00:58"), "packets were refused"), "refused");
    let leader = rig.cluster.status().unwrap().leader.unwrap();
    rig.cluster.nodes[leader[1..].parse::<usize>().unwrap() - 1].kill().unwrap();

    let sink = rig.sink();
    let reported = |range: &str| {
        let output = crosstap(&format!("report taps --format jsonl {range}")).arg(&sink).output().unwrap();
        serde_json::from_slice::<serde_json::Value>(&output.stdout)
            .ok()
            .and_then(|row| row["refused"].as_u64())
    };
    rig.cluster.wait_for("report the refusals", LIMIT, |_| reported("") == Some(refused)).unwrap();
    let [first, second] = ["--to 2024-01-01T08:01", "--from 2024-01-01T08:01 --to 2024-01-01T08:02"]
        .map(|range| reported(range).unwrap());
    assert!(first > 0 && second > 0 && first + second == refused, "{first} and {second} of {refused}");
}

/// It takes no sample of the leader's, of which the next can be 13 s away.
#[test]
fn a_gap_is_ongoing_until_its_tap_is_back_and_no_longer() {
    let mut rig = Rig::start(1, &["a", "b"], IDLE_TIMEOUT);
    let start =
        |rig: &Rig, name| LivePipe::start(&mut rig.command(&format!("tap --name {name} --live --read -")));
    let (_a, (mut b, _pipe), sink) = (start(&rig, "a"), start(&rig, "b"), rig.sink());
    let all_live = |status: &Status| status.taps.iter().all(|tap| tap.state == TapState::Live);
    rig.cluster.wait_for("hear its taps", LIMIT, all_live).unwrap();
    b.terminate();
    let is_ongoing = || report(&sink, "gaps").iter().any(|row| row["tap"] == "b" && row["ongoing"] == true);
    rig.cluster.wait_for("report the gap", LIMIT, |_| is_ongoing()).unwrap();

    let _b = start(&rig, "b");
    rig.cluster.wait_for("hear b again", LIMIT, all_live).unwrap();
    let back = capture_now();
    let has_written = |_: &Status| {
        let stated = block_on(crosstap_report::Evidence::of_sink(&open(&sink))).unwrap().progress();
        stated.is_some_and(|progress| progress.gaps_before > back + 4 * SECOND)
    };
    rig.cluster.wait_for("write the gap's end", LIMIT, has_written).unwrap();
    assert!(!is_ongoing());
}

#[test]
fn the_time_of_an_outage_is_in_doubt_while_no_tap_has_been_heard_since() {
    let [batch, max_lag] = [250, 600_000].map(Duration::from_millis);
    let settings = Config { batch, commit_interval: batch, max_lag, ..Config::default() };
    let rig = &mut Rig::with_settings(1, &["a"], settings);
    let (mut a, _pipe) = LivePipe::start(&mut rig.command("tap --name a --live --read -"));
    let is_fed = |status: &Status| status.committed > CaptureTime::ZERO;
    rig.cluster.wait_for("commit", LIMIT, is_fed).unwrap();
    rig.cluster.nodes[0].kill().unwrap();
    a.process.signal(Signal::STOP).unwrap();
    let outage = 11 * SECOND;
    std::thread::sleep(outage.to_duration());
    rig.cluster.nodes[0].start().unwrap();

    let started = capture_now();
    let trails = |status: &Status| status.outcomes.commits_trail.is_some();
    let status = rig.cluster.wait_for("see that commits trail", LIMIT, trails).unwrap();
    let since_start = capture_now() - started;
    assert!(status.outcomes.commits_trail > Some(since_start + outage / 2), "{:?}", status.outcomes);
    a.process.signal(Signal::CONT).unwrap();
    rig.cluster.wait_for("catch up", LIMIT, |status| !trails(status)).unwrap();
}
