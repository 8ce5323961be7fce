//! Taps on the wall clock: a pipe, and real kernel TCP in network namespaces of the test's own.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{ChildStdin, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use crosstap_agent::wall_us;
use crosstap_export::Labels;
use crosstap_protocol::status::{Status, TapState};
use crosstap_record::{Ending, Handshake, PartialReason, PartialScope, Path};
use crosstap_testkit::ip;

use crate::harness::*;

const IDLE_TIMEOUT: Duration = Duration::from_secs(2);

/// Waits until a record that begins now cannot be touched by the time before the taps' start.
fn wait_past_lead_in(rig: &mut Rig) {
    let all_live = |status: &Status| status.taps.iter().all(|tap| tap.state == TapState::Live);
    rig.cluster.wait_for("hear its taps", LIMIT, all_live).unwrap();
    thread::sleep(IDLE_TIMEOUT + Duration::from_secs(2));
}

/// A pcap header for raw IP.
pub const PCAP_HEADER: [u32; 6] = [0xa1b2_c3d4, 0x0004_0002, 0, 0, 65_535, 101];
const PROTOCOL_AT: usize = 16 + 9;
const UDP: u8 = 17;

pub fn pcap_syn(time_us: u64, port: u8) -> Vec<u8> {
    let head =
        [(time_us / 1_000_000) as u32, (time_us % 1_000_000) as u32, 40, 40].map(u32::to_le_bytes).concat();
    let ip = [0x45, 0, 0, 40, 0, 0, 0, 0, 64, 6, 0, 0, 10, 0, 0, 1, 10, 0, 0, 2];
    let tcp = [4, port, 0, 80, 0, 0, 0, 1, 0, 0, 0, 0, 0x50, 2, 1, 0, 0, 0, 0, 0];
    [&head[..], &ip, &tcp].concat()
}

#[test]
fn a_live_pipe_exports_while_quiet_and_spools_what_was_not_counted() {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    let mut tap = Job::start(rig.command("tap --name a --read - --spool spool").stdin(Stdio::piped()));
    let mut pipe = tap.process.take_stdin().unwrap();
    pipe.write_all(&[PCAP_HEADER.map(u32::to_le_bytes).concat(), pcap_syn(wall_us(), 1)].concat()).unwrap();
    wait_past_lead_in(&mut rig);
    assert_eq!(rig.wait_for_export(1).len(), 1);
    pipe.write_all(&pcap_syn(wall_us(), 2)).unwrap();
    // Frames without TCP keep the pipe busy, and must move the watermark too.
    let began = Instant::now();
    while read(&rig.sink(), &mut Labels::default()).len() < 2 {
        assert!(began.elapsed() < LIMIT, "the watermark is stuck");
        for _ in 0..100 {
            let mut datagram = pcap_syn(wall_us(), 0);
            datagram[PROTOCOL_AT] = UDP;
            pipe.write_all(&datagram).unwrap();
            thread::sleep(Duration::from_millis(2));
        }
    }
    let mut records = rig.wait_for_export(2);
    records.sort_by_key(|record| record.first_seen_us);
    let scopes: Vec<_> = records.iter().map(|record| record.partial_scope()).collect();
    assert_eq!(scopes, [Some(PartialScope::OwnTaps), Some(PartialScope::Origin)]);

    pipe.write_all(&pcap_syn(wall_us() + 600_000_000, 3)).unwrap();
    let dropped =
        |status: &Status| status.taps[0].books.as_ref().is_some_and(|counters| counters.dropped == 1);
    let status = rig.cluster.wait_for("hear of the drop", LIMIT, dropped).unwrap();
    assert_eq!(status.taps[0].books.as_ref().unwrap().capture_drops, None, "a pipe does not tell");
    rig.cluster.nodes[0].kill().unwrap();
    pipe.write_all(&pcap_syn(wall_us(), 4)).unwrap();
    drop(pipe);
    let counters = tap.succeeds();
    assert!(counters.contains("what the capture lost is unknown"), "{counters}");
    assert_eq!(["counted", "dropped", "pending"].map(|word| printed_counter(&counters, word)), [2, 1, 1]);
    assert_eq!(printed_counter(&counters, "read"), printed_counter(&counters, "skipped") + 4);
    for (kind, port) in [("lost", 1027), ("unanswered", 1028)] {
        let files = rig.dir.path().join("spool").read_dir().unwrap().map(|entry| entry.unwrap().path());
        let files = files.filter(|file| file.to_string_lossy().ends_with(&format!(".{kind}.spool")));
        let sink = rig.dir.path().join(kind);
        succeed(crosstap("analyze --out").arg(&sink).args(files));
        let ports: Vec<_> =
            read(&sink, &mut Labels::default()).iter().map(|record| record.client.port()).collect();
        assert_eq!(ports, [port]);
    }
}

/// 250 SYNs in 5 s.
fn write_busy_traffic(pipe: &mut impl Write) {
    // The frames follow the clock, but are stamped evenly, so that a pause of this thread does not show.
    let began_us = wall_us();
    for number in 0..250 {
        let time_us = began_us + 20_000 * u64::from(number);
        thread::sleep(Duration::from_micros(time_us.saturating_sub(wall_us())));
        pipe.write_all(&pcap_syn(time_us, number)).unwrap();
    }
}

#[test]
fn a_dark_mirror_is_missing_and_marks_records_that_close_before_the_tap_can_know() {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    let mut tap = Job::start(rig.command("tap --name a --read - --live").stdin(Stdio::piped()));
    let mut pipe = tap.process.take_stdin().unwrap();
    pipe.write_all(&PCAP_HEADER.map(u32::to_le_bytes).concat()).unwrap();
    wait_past_lead_in(&mut rig);
    write_busy_traffic(&mut pipe);
    let is = |state| move |status: &Status| status.taps[0].state == state;
    rig.cluster.wait_for("miss the tap", LIMIT, is(TapState::Missing)).unwrap();
    let mut records = rig.wait_for_export(250);
    records.sort_by_key(|record| record.first_seen_us);
    let has_gap: Vec<_> = records.iter().map(|record| !record.missing_taps.is_empty()).collect();
    // The last 100 would have been open for another packet when the darkness began.
    assert!(!has_gap[100..130].contains(&true) && !has_gap[150..].contains(&false), "{has_gap:?}");

    pipe.write_all(&pcap_syn(wall_us(), 255)).unwrap();
    rig.cluster.wait_for("see the tap again", LIMIT, is(TapState::Live)).unwrap();
}

/// Returns the tap's state once the new agent has passed some time.
fn start_pipe(rig: &mut Rig, spool: &str, header: &[u8]) -> (Job, ChildStdin, TapState) {
    let command = format!("tap --name a --read - --live --spool {spool}");
    let mut tap = Job::start(rig.command(&command).stdin(Stdio::piped()));
    let (mut pipe, later_us) = (tap.process.take_stdin().unwrap(), wall_us() + 1_000_000);
    pipe.write_all(header).unwrap();
    let goes_on = |status: &Status| status.taps[0].watermark_us > Some(later_us);
    (tap, pipe, rig.cluster.wait_for("hear the agent", LIMIT, goes_on).unwrap().taps[0].state)
}

fn start(rig: &mut Rig, spool: &str) -> (Job, ChildStdin, TapState) {
    start_pipe(rig, spool, &PCAP_HEADER.map(u32::to_le_bytes).concat())
}

/// Leaves the tap dark, and its node restarted. Both `spool` and the node remember.
fn rig_after_darkness() -> Rig {
    rig_after_darkness_and(|_| {})
}

/// `meanwhile` gets the node's file of dark taps while the node is down.
fn rig_after_darkness_and(meanwhile: fn(&std::path::Path)) -> Rig {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    let is = |state| move |status: &Status| status.taps[0].state == state;
    let (mut first, mut pipe, _) = start(&mut rig, "spool");
    write_busy_traffic(&mut pipe);
    rig.cluster.wait_for("miss the tap", LIMIT, is(TapState::Missing)).unwrap();
    first.terminate();
    first.succeeds();
    let data_dir = rig.cluster.config.dir.join("data").read_dir().unwrap().next().unwrap().unwrap().path();
    let file = data_dir.join("dark-taps");
    rig.cluster.wait_for("note the darkness", LIMIT, |_| file.exists()).unwrap();
    rig.cluster.nodes[0].kill().unwrap();
    meanwhile(&file);
    rig.cluster.nodes[0].start().unwrap();
    rig
}

#[test]
fn a_mirror_stays_dark_through_restarts_of_its_agent_and_its_node() {
    let mut rig = rig_after_darkness_and(|file| std::fs::write(file, "damaged").unwrap());
    let is = |state| move |status: &Status| status.taps[0].state == state;
    let (mut second, _pipe, state) = start(&mut rig, "spool");
    assert_eq!(state, TapState::Missing, "the agent's host remembers");
    second.process.kill().unwrap();
    let (_third, mut pipe, state) = start(&mut rig, "elsewhere");
    assert_eq!(state, TapState::Missing, "the node remembers");
    pipe.write_all(&pcap_syn(wall_us(), 255)).unwrap();
    rig.cluster.wait_for("see the tap again", LIMIT, is(TapState::Live)).unwrap();
}

fn becomes_live(rig: &mut Rig) -> bool {
    rig.cluster.wait_for("see the tap", LIMIT, |status| status.taps[0].state == TapState::Live).is_ok()
}

#[test]
fn a_mirror_stays_dark_if_its_agent_moves_while_all_nodes_restart() {
    let mut rig = rig_after_darkness();
    let _agent = start(&mut rig, "elsewhere");
    let later_us = wall_us() + 5_000_000;
    let goes_on = |status: &Status| {
        assert_eq!(status.taps[0].state, TapState::Missing, "the darkness is forgotten");
        status.taps[0].watermark_us > Some(later_us)
    };
    rig.cluster.wait_for("hear the agent go on", LIMIT, goes_on).unwrap();
}

/// Frames that make a pipe regular at once, the last of them `age_s` old.
fn regular_frames(age_s: u64, frame: impl Fn(u64) -> Vec<u8>) -> Vec<u8> {
    let last_us = wall_us() - age_s * 1_000_000;
    (0..40).rev().flat_map(|back_s| frame(last_us - back_s * 1_000_000)).collect()
}

#[test]
fn a_pipe_with_only_arp_is_not_dark_after_a_restart_even_if_it_was_stuck() {
    let mut header = PCAP_HEADER;
    header[5] = 1;
    let header = header.map(u32::to_le_bytes).concat();
    let arp = |time_us| [&pcap_syn(time_us, 0)[..16], &[2; 12], &[8, 6], &[0; 26]].concat();
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    let stuck = [header.clone(), regular_frames(3600, arp)].concat();
    let (mut first, _pipe, _) = start_pipe(&mut rig, "spool", &stuck);
    first.terminate();
    first.succeeds();
    let _second = start_pipe(&mut rig, "spool", &header);
    assert!(becomes_live(&mut rig));
}

#[test]
fn a_silent_pipe_is_waited_for_as_long_as_the_clusters_max_lag_says() {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    succeed(&mut rig.command("admin set --max-lag 10m"));
    let (_tap, mut pipe, _) = start(&mut rig, "spool");
    pipe.write_all(&regular_frames(120, |time_us| pcap_syn(time_us, 1))).unwrap();
    let waits = |status: &Status| {
        let tap = &status.taps[0];
        tap.state != TapState::Missing && tap.watermark_us < Some(wall_us() - 7_000_000)
    };
    rig.cluster.wait_for("wait for the tap", LIMIT, waits).unwrap();
}

#[test]
fn the_time_after_a_pipes_backlog_is_a_gap_since_its_tool_may_have_dropped_frames() {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    succeed(&mut rig.command("admin set --max-lag 10m"));
    let (_tap, mut pipe, _) = start(&mut rig, "spool");
    pipe.write_all(&regular_frames(0, |time_us| pcap_syn(time_us, 1))).unwrap();
    // It is clear of the gaps that those frames and the tap's start have made.
    thread::sleep(IDLE_TIMEOUT + Duration::from_secs(2));
    let held_up = pcap_syn(wall_us(), 2);
    thread::sleep(Duration::from_secs(4));
    pipe.write_all(&[held_up, pcap_syn(wall_us(), 3)].concat()).unwrap();
    let records = rig.wait_for_export(41);
    let record = records.iter().find(|record| record.client.port() == 1026).unwrap();
    assert_eq!(record.missing_taps.len(), 1);
}

/// Asymmetric routes need the reverse path filter off.
fn enter_namespace() -> bool {
    if !crosstap_testkit::enter_namespace() {
        return false;
    }
    for scope in ["all", "default"] {
        std::fs::write(format!("/proc/sys/net/ipv4/conf/{scope}/rp_filter"), "0").unwrap();
    }
    true
}

/// A server at 10.9.9.2 in a second namespace. Packets reach it over `out` and return over `back`.
fn far_listener() -> TcpListener {
    let near = rustix::thread::gettid().as_raw_nonzero();
    let listen = || {
        assert!(enter_namespace());
        for (link, net) in [("out", 1), ("back", 2)] {
            ip(&format!("link add name {link} type veth peer name {link} netns {near}"));
            ip(&format!("addr add 10.9.{net}.2/24 dev {link}; link set {link} up"));
        }
        ip("addr add 10.9.9.2/32 dev lo; route add 10.9.9.1 via 10.9.2.1");
        TcpListener::bind("10.9.9.2:0").unwrap()
    };
    let listener = thread::scope(|scope| scope.spawn(listen).join().unwrap());
    ip("addr add 10.9.1.1/24 dev out; link set out up; addr add 10.9.2.1/24 dev back; link set back up");
    ip("addr add 10.9.9.1/32 dev lo; route add 10.9.9.2 via 10.9.1.2 src 10.9.9.1");
    listener
}

#[test]
fn two_interfaces_on_asymmetric_routes_give_one_whole_record_per_connection() {
    const CONNECTIONS: usize = 20;
    const REQUEST_BYTES: usize = 50_000;
    const REPLY_BYTES: usize = 200_000;
    if !enter_namespace() {
        return;
    }
    let listener = far_listener();
    let mut rig = Rig::start(3, &["back", "out"], IDLE_TIMEOUT);
    let mut taps = ["back", "out"].map(|tap| {
        Job::start(&mut rig.command(&format!("tap --name {tap} --interface {tap} --ring-size 64MiB")))
    });
    wait_past_lead_in(&mut rig);
    thread::scope(|scope| {
        for _ in 0..CONNECTIONS {
            scope.spawn(|| {
                let mut server = listener.accept().unwrap().0;
                server
                    .read_exact(&mut [0; REQUEST_BYTES])
                    .and_then(|()| server.write_all(&[7; REPLY_BYTES]))
                    .unwrap();
            });
            let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            client.write_all(&[7; REQUEST_BYTES]).unwrap();
            assert_eq!(client.read_to_end(&mut Vec::new()).unwrap(), REPLY_BYTES);
        }
    });
    let exported = |status: &Status| status.totals.records >= CONNECTIONS as u64;
    rig.cluster.wait_for("close the connections", LIMIT, exported).unwrap();
    taps.iter_mut().for_each(Job::terminate);
    let counted = taps.map(|tap| printed_counter(&tap.succeeds(), "counted")).iter().sum();
    assert_eq!(sightings(&rig.wait_for_export(counted)), counted);

    let mut labels = Labels::default();
    let records = read(&rig.sink(), &mut labels);
    assert_eq!(records.len(), CONNECTIONS);
    for record in records {
        // It may be a slow retry from before the taps started. Nothing else is in doubt.
        let is_whole = record.partial_reasons.iter().eq([PartialReason::AfterGap]);
        let summary = (record.handshake, record.ending, record.path, is_whole);
        assert_eq!(summary, (Handshake::Complete, Ending::Fin, Path::Asymmetric, true), "{record:?}");
        for (direction, tap, bytes) in
            [(&record.c2s, "out", REQUEST_BYTES), (&record.s2c, "back", REPLY_BYTES)]
        {
            assert_eq!(direction.taps[..], [labels.tap_id(tap).unwrap()]);
            assert_eq!(direction.bytes - direction.retransmitted_bytes.unwrap(), bytes as u64, "{record:?}");
        }
    }
}

fn pcapng_block(kind: u32, words: &[u32], rest: &[u8]) -> Vec<u8> {
    let len = (12 + 4 * words.len() + rest.len()) as u32;
    let head = [kind, len].into_iter().chain(words.iter().copied()).flat_map(u32::to_le_bytes);
    head.chain(rest.iter().copied()).chain(len.to_le_bytes()).collect()
}

#[test]
fn drops_in_a_live_pipes_statistics_are_counted_and_are_a_gap_though_no_frame_follows() {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    let mut tap = Job::start(rig.command("tap --name a --read - --live").stdin(Stdio::piped()));
    let mut pipe = tap.process.take_stdin().unwrap();
    let section = pcapng_block(0x0a0d_0d0a, &[0x1a2b_3c4d, 1, u32::MAX, u32::MAX], &[]);
    pipe.write_all(&[section, pcapng_block(1, &[101, 0], &[])].concat()).unwrap();
    wait_past_lead_in(&mut rig);
    let now_us = wall_us();
    let syn = pcapng_block(6, &[0, (now_us >> 32) as u32, now_us as u32, 40, 40], &pcap_syn(0, 1)[16..]);
    // Their time is in January 1970.
    let statistics = pcapng_block(5, &[0, 0, 1, 0x0008_0005, 7, 0, 0], &[]);
    pipe.write_all(&[syn, statistics].concat()).unwrap();
    assert_eq!(rig.wait_for_export(1)[0].missing_taps.len(), 1);
    let has_counted =
        |status: &Status| status.taps[0].books.as_ref().is_some_and(|books| books.capture_drops == Some(7));
    rig.cluster.wait_for("hear of the drops", LIMIT, has_counted).unwrap();
}

/// An open bug: see journal/bugs/drop-count-among-interfaces.md.
#[test]
#[should_panic(expected = "a record from the time of the drops is whole")]
fn a_live_frames_drop_count_reaches_back_to_its_own_interfaces_last_frame() {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    let section = pcapng_block(0x0a0d_0d0a, &[0x1a2b_3c4d, 1, u32::MAX, u32::MAX], &[]);
    let interface = pcapng_block(1, &[101, 0], &[]);
    let (_tap, mut pipe, _) =
        start_pipe(&mut rig, "spool", &[section, interface.clone(), interface].concat());
    let mut write_syn = |interface: u32, port: u8, options: &[u32]| {
        let (now_us, mut rest) = (wall_us(), pcap_syn(0, port).split_off(16));
        rest.extend(options.iter().flat_map(|word| word.to_le_bytes()));
        let words = [interface, (now_us >> 32) as u32, now_us as u32, 40, 40];
        pipe.write_all(&pcapng_block(6, &words, &rest)).unwrap();
    };
    write_syn(0, 0, &[]);
    // Three chances, so that a gap from a stall of this machine cannot hide the bug.
    for port in 1..=3 {
        rig.wait_for_export(port.into());
        write_syn(1, port, &[]);
    }
    rig.wait_for_export(4);
    write_syn(0, 4, &[0x0008_0004, 7, 0, 0]);
    let is_whole = |record: &crosstap_record::Record| {
        (1025..=1027).contains(&record.client.port()) && record.missing_taps.is_empty()
    };
    assert!(!rig.wait_for_export(5).iter().any(is_whole), "a record from the time of the drops is whole");
}
