//! `crosstap connections` against running nodes, fed by a live pipe.

use std::io::Write;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use crosstap_timing::SECOND;
use serde_json::{Value, json};

use crate::harness::capture_now;
use crate::harness::*;
use crate::live_pipe::LivePipe;

const IDLE_TIMEOUT: Duration = Duration::from_secs(3);
const SYN: u8 = 0x02;
const ACK: u8 = 0x10;
const RESET: u8 = 0x04;

/// Connections from 10.0.0.N, port 5000, to 10.0.1.1, port 80.
struct Clients {
    pipe: LivePipe,
    /// By client: how many bytes it has sent, and whether it keeps its connection from falling silent.
    states: Vec<(u32, bool)>,
}

impl Clients {
    fn start(rig: &Rig, count: u8) -> (Job, Arc<Mutex<Clients>>) {
        let (tap, pipe) = LivePipe::start(&mut rig.command("tap --name a --read - --live"));
        let mut clients = Clients { pipe, states: vec![(0, true); count.into()] };
        for client in 0..count {
            clients.write(client, true, SYN, (0, 0), 0);
            clients.write(client, false, SYN | ACK, (0, 1), 0);
            clients.send(client, ACK, 100);
        }
        let clients = Arc::new(Mutex::new(clients));
        let shared = Arc::downgrade(&clients);
        thread::spawn(move || {
            while let Some(clients) = shared.upgrade() {
                thread::sleep(Duration::from_millis(200));
                let clients = &mut *clients.lock().unwrap();
                for client in 0..count {
                    if clients.states[usize::from(client)].1 {
                        clients.send(client, ACK, 0);
                    }
                }
            }
        });
        (tap, clients)
    }

    fn send(&mut self, client: u8, flags: u8, len: u16) {
        let sent = self.states[usize::from(client)].0;
        self.write(client, true, flags, (1 + sent, 1), len);
        self.states[usize::from(client)].0 += u32::from(len);
    }

    fn write(&mut self, client: u8, is_from_client: bool, flags: u8, (seq, ack): (u32, u32), len: u16) {
        let mut ends = [([10, 0, 0, client], 5000u16, 70_000), ([10, 0, 1, 1], 80, 900_000)];
        ends.rotate_left(usize::from(!is_from_client));
        let ([from, to], time) = (ends, capture_now());
        let head = [
            time.since_zero().as_secs() as u32,
            (time.since_zero() % SECOND).as_narrow(),
            40,
            40 + u32::from(len),
        ];
        let frame = [
            &head.map(u32::to_le_bytes).concat()[..],
            &[0x45, 0],
            &(40 + len).to_be_bytes(),
            &[0, 0, 0, 0, 64, 6, 0, 0],
            &from.0,
            &to.0,
            &[from.1, to.1].map(u16::to_be_bytes).concat(),
            &[from.2 + seq, to.2 + ack].map(u32::to_be_bytes).concat(),
            &[0x50, flags, 0xff, 0xff, 0, 0, 0, 0],
        ];
        // The agent is gone once the test ends.
        _ = self.pipe.write_all(&frame.concat());
    }
}

/// Asks until a whole answer is as wanted. The figures trail the packets, and shards may be moving.
#[track_caller]
fn wait_for_rows(rig: &Rig, filter: &str, is_wanted: impl Fn(&[Value]) -> bool) -> Vec<Value> {
    let began = Instant::now();
    loop {
        let output = rig.command(&format!("connections --format jsonl {filter}")).output().unwrap();
        let text = str::from_utf8(&output.stdout).unwrap();
        let rows: Vec<Value> = text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
        if output.status.success() && is_wanted(&rows) {
            return rows;
        }
        assert!(began.elapsed() < LIMIT, "{filter}: {output:?}");
        thread::sleep(Duration::from_millis(100));
    }
}

#[test]
fn either_address_finds_an_open_connection_through_a_nat_as_one_row() {
    let nat = crosstap_config::Nat {
        name: "cgn".into(),
        inside: vec!["10.0.0.0/32".parse().unwrap()],
        pool: vec!["10.0.0.1/32".parse().unwrap()],
        inside_taps: vec!["a".into()],
        outside_taps: vec!["a".into()],
        ..Default::default()
    };
    let [batch, commit_interval] = [250, 500].map(Duration::from_millis);
    let settings = crosstap_config::Config { batch, commit_interval, nats: vec![nat], ..Default::default() };
    let rig = Rig::with_settings(3, &["a"], settings);
    // All have the same sequence numbers, and the third passes no NAT.
    let (_tap, _clients) = Clients::start(&rig, 3);
    wait_for_rows(&rig, "", |rows| rows.len() == 2 && rows.iter().all(|row| row["c2s_bytes"] == 100));
    for filter in ["--address 10.0.0.0", "--endpoint 10.0.0.1:5000"] {
        let rows = wait_for_rows(&rig, filter, |_| true);
        let found =
            rows.iter().map(|row| json!([row["client_ip"], row["public_ip"], row["nat"], row["ending"]]));
        assert_eq!(Value::from_iter(found), json!([["10.0.0.0", "10.0.0.1", "cgn", "open"]]), "{filter}");
    }
}

#[test]
fn open_connections_are_found_by_the_filters_of_records_and_shards_that_are_down_are_named() {
    let mut rig = Rig::start(3, &["a"], Duration::from_secs(18));
    let (_tap, clients) = Clients::start(&rig, 40);
    let all_are_open = |rows: &[Value]| {
        rows.len() == 40 && rows.iter().all(|row| row["ending"] == "open" && row["c2s_bytes"] == 100)
    };
    wait_for_rows(&rig, "", all_are_open);
    for (filter, count) in [
        ("--address 10.0.0.7", 1),
        ("--prefix 10.0.0.8/29 --address 10.0.1.1", 8),
        ("--port 80 --tap a --established", 40),
        ("--limit 3", 3),
        ("--port 81", 0),
        ("--link a>a", 0),
    ] {
        wait_for_rows(&rig, filter, |rows| rows.len() == count);
    }
    assert!(succeed(&mut rig.command("connections --port 81")).contains("no open connection matches"));
    fail_with(&mut rig.command("connections --tap b"), "the cluster has no tap \"b\". Its taps: a");
    let header = |words| succeed(&mut rig.command(words)).lines().next().unwrap().to_owned();
    let of_records = succeed(crosstap("records --joined --format csv").arg(rig.sink()));
    assert!(of_records.lines().any(|line| line == header("connections --format csv")), "{of_records}");

    rig.cluster.wait_for("have all copies", LIMIT, |status| status.may_restart).unwrap();
    rig.cluster.nodes[2].kill().unwrap();
    // No answer passes for whole until the others have taken its shards over.
    assert!(all_are_open(&wait_for_rows(&rig, "", |_| true)));
    clients.lock().unwrap().send(7, RESET | ACK, 0);
    wait_for_rows(&rig, "--address 10.0.0.7", |rows| rows.iter().any(|row| row["ending"] == "reset"));

    // Without a majority, nobody takes these over.
    rig.cluster.nodes[1].kill().unwrap();
    let text = fail_with(&mut rig.command("connections --port 81"), "of 24 shards did not answer");
    assert!(text.contains("node n2") && !text.contains("no open connection"), "{text}");
    // The others might have revoked this key.
    let text = fail_with(&mut rig.command("connections"), "24 of 24 shards did not answer");
    assert!(text.contains("which keys are revoked") && !text.contains("10.0.1.1"), "{text}");
}

#[test]
fn a_resumed_connection_is_one_row_with_all_its_pieces_or_says_that_it_lacks_them() {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    let (_tap, clients) = Clients::start(&rig, 2);
    let send = |len, goes_on| {
        let clients = &mut *clients.lock().unwrap();
        clients.send(0, ACK, len);
        clients.states[0].1 = goes_on;
    };
    send(20, false);
    rig.wait_for_export(1);
    send(3, false);
    // It resumes as soon as its second piece has closed, which need not have reached the sink yet.
    thread::sleep(IDLE_TIMEOUT + Duration::from_millis(50));
    send(4000, true);
    let has_resumed = |rows: &[Value]| rows.iter().any(|row| row["c2s_bytes"].as_u64() >= Some(4000));
    // Only its first piece shows the handshake.
    let [row] = &wait_for_rows(&rig, "--address 10.0.0.0 --handshake complete", has_resumed)[..] else {
        panic!("it is one connection")
    };
    assert_eq!(json!([row["c2s_bytes"], row["ending"], row["resumed_from"]]), json!([4123, "open", null]));
    assert!(row["pieces"].as_u64() >= Some(3), "{row}");

    // This host looks for the sink where there is none.
    let elsewhere = rig.cluster.config_path().with_file_name("elsewhere.toml");
    let settings = std::fs::read_to_string(rig.cluster.config_path()).unwrap();
    let moved = |line| if str::starts_with(line, "sink =") { "sink = \"unmounted\"" } else { line };
    std::fs::write(&elsewhere, Vec::from_iter(settings.lines().map(moved)).join("\n")).unwrap();
    let mut command = crosstap("connections --address 10.0.0.0 --config");
    fail_with(command.arg(elsewhere), "without their earlier pieces");
}

#[test]
fn an_answer_is_not_whole_while_a_closed_connection_waits_in_the_outbox() {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    // A plain file in the place of their folder keeps records out of the sink.
    let obstacle = rig.sink().join("connections");
    std::fs::write(&obstacle, "").unwrap();
    let (_tap, clients) = Clients::start(&rig, 2);
    clients.lock().unwrap().states[0].1 = false;
    rig.cluster.wait_for("close a connection", LIMIT, |status| status.totals.records > 0).unwrap();
    fail_with(
        &mut rig.command("connections --address 10.0.0.0"),
        "the sink has yet to get the latest records",
    );

    std::fs::remove_file(obstacle).unwrap();
    assert!(wait_for_rows(&rig, "--address 10.0.0.0", |_| true).is_empty());
    let ask = || crosstap("records --format csv").arg(rig.sink()).output().unwrap();
    assert!(String::from_utf8_lossy(&ask().stdout).contains("10.0.0.0"));
    // If the file was stuck for long, the leader's last statement still says so.
    crate::shipping::wait_for("a whole answer", || ask().status.success().then_some(()));
}

#[test]
fn answers_are_whole_however_long_the_commit_interval_is() {
    let settings = crosstap_config::Config { commit_interval: Duration::from_secs(20), ..Default::default() };
    let rig = Rig::with_settings(1, &["a"], settings);
    let (_tap, _clients) = Clients::start(&rig, 2);
    wait_for_rows(&rig, "", |rows| rows.len() == 2);
    for _ in 0..2 {
        thread::sleep(Duration::from_millis(2500));
        succeed(&mut rig.command("connections"));
    }
}

#[test]
fn searches_name_a_tap_that_has_stalled_or_died_but_none_before_that() {
    let [batch, commit_interval] = [250, 500].map(Duration::from_millis);
    let max_lag = Duration::from_secs(600);
    let settings = crosstap_config::Config {
        batch,
        commit_interval,
        max_lag,
        idle_timeout: IDLE_TIMEOUT,
        ..Default::default()
    };
    let mut rig = Rig::with_settings(1, &["a", "b"], settings);
    let (_a, _clients) = Clients::start(&rig, 2);
    let (mut b, _pipe) = LivePipe::start(&mut rig.command("tap --name b --read - --live"));
    wait_for_rows(&rig, "", |rows| rows.len() == 2);
    let sound = capture_now().floor(SECOND) + SECOND..capture_now().floor(SECOND) + 2 * SECOND;
    rig.cluster.wait_for("commit", LIMIT, |status| status.committed > sound.end + SECOND).unwrap();
    let wait_for_doubt = |mut command: std::process::Command, doubt: &str, is_success: bool| {
        let began = Instant::now();
        loop {
            let output = command.output().unwrap();
            if String::from_utf8_lossy(&output.stderr).contains(doubt) {
                return assert_eq!(output.status.success(), is_success, "{output:?}");
            }
            assert!(began.elapsed() < LIMIT, "{doubt}: {output:?}");
            thread::sleep(Duration::from_millis(200));
        }
    };
    let records = |range: &str| {
        let mut command = crosstap(&format!("records {range}"));
        command.arg(rig.sink());
        command
    };

    b.process.signal(rustix::process::Signal::STOP).unwrap();
    wait_for_doubt(rig.command("connections"), "tap b is not heard", false);
    wait_for_doubt(records(""), "tap b is behind", true);
    wait_for_doubt(records("--to 2100-01-01"), "tap b is behind", false);

    b.process.signal(rustix::process::Signal::CONT).unwrap();
    wait_for_rows(&rig, "", |rows| rows.len() == 2);
    b.terminate();
    wait_for_doubt(rig.command("connections"), "tap b is missing", false);
    wait_for_doubt(records(""), "Connections that only a missing tap would have seen", true);
    let [from, to] =
        [sound.start, sound.end].map(|time| crosstap_report::text::Value::Time(time).for_table());
    let text = succeed(&mut records(&format!("--from {from} --to {to}")));
    assert!(!text.to_lowercase().contains("tap b"), "{text}");
}
