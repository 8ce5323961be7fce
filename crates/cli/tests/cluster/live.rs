//! Taps on the wall clock: a pipe, and real kernel TCP in network namespaces of the test's own.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::ops::Range;
use std::process::{ChildStdin, Command, Output, Stdio};
use std::thread;
use std::time::Duration;

use crosstap_config::Config;
use crosstap_export::Labels;
use crosstap_protocol::status::{Status, TapState};
use crosstap_record::{Ending, Handshake, PartialReason, PartialScope, Path, Record};
use crosstap_report::text::Value;
use crosstap_testkit::ip;
use crosstap_timing::{CaptureTime, MILLISECOND, MINUTE, SECOND};
use rustix::process::Signal;

use crate::harness::capture_now;
use crate::harness::*;
use crate::live_pipe::LivePipe;

pub const IDLE_TIMEOUT: Duration = Duration::from_secs(2);

/// Waits until a record that begins now cannot be touched by the time before the taps' start.
pub fn wait_past_lead_in(rig: &mut Rig) {
    let all_live = |status: &Status| status.taps.iter().all(|tap| tap.state == TapState::Live);
    rig.cluster.wait_for("hear its taps", LIMIT, all_live).unwrap();
    thread::sleep(IDLE_TIMEOUT + Duration::from_secs(2));
}

/// A pcap header for raw IP.
pub const PCAP_HEADER: [u32; 6] = [0xa1b2_c3d4, 0x0004_0002, 0, 0, 65_535, 101];

pub fn pcap_syn(time: CaptureTime, port: u8) -> Vec<u8> {
    let head = [time.since_zero().as_secs() as u32, (time.since_zero() % SECOND).as_narrow(), 40, 40]
        .map(u32::to_le_bytes)
        .concat();
    let ip = [0x45, 0, 0, 40, 0, 0, 0, 0, 64, 6, 0, 0, 10, 0, 0, 1, 10, 0, 0, 2];
    let tcp = [4, port, 0, 80, 0, 0, 0, 1, 0, 0, 0, 0, 0x50, 2, 1, 0, 0, 0, 0, 0];
    [&head[..], &ip, &tcp].concat()
}

#[test]
fn a_live_pipe_exports_while_it_has_only_control_frames_and_spools_what_was_not_counted() {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    let (tap, mut pipe) = LivePipe::start(&mut rig.command("tap --name a --read - --spool spool"));
    pipe.write_all(&pcap_syn(capture_now(), 1)).unwrap();
    wait_past_lead_in(&mut rig);
    assert_eq!(rig.wait_for_export(1).len(), 1);
    pipe.write_all(&pcap_syn(capture_now(), 2)).unwrap();
    let mut records = rig.wait_for_export(2);
    records.sort_by_key(|record| record.first_seen);
    let scopes: Vec<_> = records.iter().map(|record| record.partial_scope()).collect();
    assert_eq!(scopes, [Some(PartialScope::OwnTaps), Some(PartialScope::Origin)]);

    pipe.write_all(&pcap_syn(capture_now() + 10 * MINUTE, 3)).unwrap();
    let dropped =
        |status: &Status| status.taps[0].books.as_ref().is_some_and(|counters| counters.dropped == 1);
    let status = rig.cluster.wait_for("hear of the drop", LIMIT, dropped).unwrap();
    assert_eq!(status.taps[0].books.as_ref().unwrap().capture_drops, None, "a pipe does not tell");
    rig.cluster.nodes[0].kill().unwrap();
    pipe.write_all(&pcap_syn(capture_now(), 4)).unwrap();
    drop(pipe);
    let counters = tap.succeeds();
    assert!(counters.contains("what the capture lost is unknown"), "{counters}");
    assert_eq!(["counted", "dropped", "pending"].map(|word| printed_counter(&counters, word)), [2, 1, 1]);
    assert_eq!(printed_counter(&counters, "read"), printed_counter(&counters, "skipped") + 4);
    for (kind, port) in [("lost.spool", 1027), ("a.packets", 1028)] {
        let files = rig.dir.path().join("spool").read_dir().unwrap().map(|entry| entry.unwrap().path());
        let files = files.filter(|file| file.to_string_lossy().ends_with(kind));
        let sink = rig.dir.path().join(kind);
        succeed(crosstap("analyze --out").arg(&sink).args(files));
        let ports: Vec<_> =
            read(&sink, &mut Labels::default()).iter().map(|record| record.client.port()).collect();
        assert_eq!(ports, [port]);
    }
}

/// 250 SYNs in 5 s.
fn write_busy_traffic(pipe: &mut LivePipe) {
    // The frames follow the clock, but are stamped evenly, so that a pause of this thread does not show. A control frame
    // that overtook them would show it.
    pipe.set_clock(None);
    let began = capture_now();
    for number in 0..250 {
        let time = began + u64::from(number) * 20 * MILLISECOND;
        thread::sleep(time.saturating_since(capture_now()).to_duration());
        pipe.write_all(&pcap_syn(time, number)).unwrap();
    }
    pipe.set_clock(Some(0));
}

#[test]
fn a_dark_mirror_is_missing_and_marks_records_that_close_before_the_tap_can_know() {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    let (_tap, mut pipe) = LivePipe::start(&mut rig.command("tap --name a --read - --live"));
    wait_past_lead_in(&mut rig);
    write_busy_traffic(&mut pipe);
    let is = |state| move |status: &Status| status.taps[0].state == state;
    rig.cluster.wait_for("miss the tap", LIMIT, is(TapState::Missing)).unwrap();
    let mut records = rig.wait_for_export(250);
    records.sort_by_key(|record| record.first_seen);
    let has_gap: Vec<_> = records.iter().map(|record| !record.missing_taps.is_empty()).collect();
    // The last 100 would have been open for another packet when the darkness began.
    assert!(!has_gap[100..130].contains(&true) && !has_gap[150..].contains(&false), "{has_gap:?}");

    write_busy_traffic(&mut pipe);
    rig.cluster.wait_for("see the tap again", LIMIT, is(TapState::Live)).unwrap();
}

fn live_tap(rig: &Rig, spool: &str) -> Command {
    rig.command(&format!("tap --name a --read - --live --spool {spool}"))
}

/// Returns the tap's state once the new agent has passed some time.
fn start(rig: &mut Rig, spool: &str) -> (Job, LivePipe, TapState) {
    let ((tap, pipe), later) = (LivePipe::start(&mut live_tap(rig, spool)), capture_now() + SECOND);
    (tap, pipe, wait_for_watermark(rig, later).taps[0].state)
}

fn wait_for_watermark(rig: &mut Rig, time: CaptureTime) -> Status {
    rig.cluster.wait_for("hear the agent", LIMIT, |status| status.taps[0].watermark > Some(time)).unwrap()
}

/// Leaves the tap dark, and its node restarted.
fn rig_after_darkness() -> Rig {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    let is = |state| move |status: &Status| status.taps[0].state == state;
    let (mut first, mut pipe, _) = start(&mut rig, "spool");
    write_busy_traffic(&mut pipe);
    rig.cluster.wait_for("miss the tap", LIMIT, is(TapState::Missing)).unwrap();
    first.terminate();
    first.succeeds();
    rig.cluster.nodes[0].kill().unwrap();
    rig.cluster.nodes[0].start().unwrap();
    rig
}

#[test]
fn a_mirror_stays_dark_through_restarts_of_its_agent_and_its_node() {
    let mut rig = rig_after_darkness();
    let is = |state| move |status: &Status| status.taps[0].state == state;
    // A cluster that is founded anew knows nothing of the tap.
    rig.cluster.nodes[0].kill().unwrap();
    for folder in [rig.cluster.config.dir.join("data"), rig.sink().join("nodes")] {
        std::fs::remove_dir_all(folder).unwrap();
    }
    rig.cluster.nodes[0].start().unwrap();
    succeed(&mut rig.command("admin found"));
    let (mut second, _pipe, state) = start(&mut rig, "spool");
    assert_eq!(state, TapState::Missing, "the agent's host remembers");
    let later = capture_now() + 2 * SECOND;
    rig.cluster.wait_for("note the sources", LIMIT, |status| status.committed > later).unwrap();
    second.process.kill().unwrap();
    let (_third, mut pipe, state) = start(&mut rig, "elsewhere");
    assert_eq!(state, TapState::Missing, "the cluster remembers");
    write_busy_traffic(&mut pipe);
    rig.cluster.wait_for("see the tap again", LIMIT, is(TapState::Live)).unwrap();
}

#[test]
fn an_agent_whose_spool_disk_hangs_still_obeys_and_delivers_its_last_packets() {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    let (mut tap, mut pipe, _) = start(&mut rig, "spool");
    // Opening it never returns, since it has no reader.
    succeed(Command::new("mkfifo").arg(rig.dir.path().join("spool/.a.busy.new")));
    write_busy_traffic(&mut pipe);
    tap.terminate();
    assert_eq!(sightings(&rig.wait_for_export(250)), 250);
    let has_left = |status: &Status| status.taps[0].watermark < Some(capture_now() - 5 * SECOND);
    rig.cluster.wait_for("lose the agent", LIMIT, has_left).unwrap();
}

fn becomes_live(rig: &mut Rig) -> bool {
    rig.cluster.wait_for("see the tap", LIMIT, |status| status.taps[0].state == TapState::Live).is_ok()
}

#[test]
fn a_mirror_stays_dark_if_its_agent_moves_while_all_nodes_restart() {
    let mut rig = rig_after_darkness();
    let _agent = start(&mut rig, "elsewhere");
    let later = capture_now() + 5 * SECOND;
    let goes_on = |status: &Status| {
        assert_eq!(status.taps[0].state, TapState::Missing, "the darkness is forgotten");
        status.taps[0].watermark > Some(later)
    };
    rig.cluster.wait_for("hear the agent go on", LIMIT, goes_on).unwrap();
}

#[test]
fn a_busy_taps_mirror_is_expected_on_another_host_and_after_a_retirement_until_the_operator_forgets_it() {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    let (mut first, mut pipe, _) = start(&mut rig, "spool");
    write_busy_traffic(&mut pipe);
    first.terminate();
    first.succeeds();
    let (mut second, _pipe, state) = start(&mut rig, "elsewhere");
    assert_eq!(state, TapState::Missing, "it is forgotten that the tap was busy");
    second.terminate();
    second.succeeds();

    succeed(&mut rig.command("admin retire-tap a"));
    rig.cluster.wait_for("retire the tap", LIMIT, |status| status.finished).unwrap();
    succeed(&mut rig.command("admin add-tap a"));
    let (_third, _pipe, state) = start(&mut rig, "elsewhere");
    assert_eq!(state, TapState::Missing, "the retirement has ended the darkness");
    assert!(wait_for_watermark(&mut rig, capture_now()).taps[0].dark);

    succeed(&mut rig.command("admin forget-mirrors a"));
    assert!(becomes_live(&mut rig));
}

#[test]
fn a_pipe_with_only_its_hosts_frames_is_not_dark_after_a_restart_even_if_it_was_stuck() {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    succeed(&mut rig.command("admin set --max-lag 4s"));
    let (mut first, pipe, _) = start(&mut rig, "spool");
    pipe.set_clock(None);
    wait_for_watermark(&mut rig, capture_now() + SECOND);
    first.terminate();
    assert!(first.succeeds().contains("no fresh frame"));
    let _second = start(&mut rig, "spool");
    assert!(becomes_live(&mut rig));
}

#[test]
fn a_silent_pipe_is_waited_for_as_long_as_the_clusters_max_lag_says() {
    let settings =
        Config { batch: Duration::from_millis(250), max_lag: Duration::from_secs(4), ..Config::default() };
    let mut rig = Rig::with_settings(1, &["a"], settings);
    succeed(&mut rig.command("admin set --max-lag 10m"));
    let (_tap, pipe, _) = start(&mut rig, "spool");
    pipe.set_clock(None);
    let waits = |status: &Status| {
        let tap = &status.taps[0];
        tap.state != TapState::Missing && tap.watermark < Some(capture_now() - 7 * SECOND)
    };
    rig.cluster.wait_for("wait for the tap", LIMIT, waits).unwrap();
}

/// The watermark of a busy pipe waits at its last frame, and that time counts against `max-lag`.
#[test]
fn a_tap_that_is_paused_while_it_judges_a_silence_and_is_given_up_on_spools_its_packets_and_has_a_gap() {
    let mut rig = Rig::start(1, &["a", "b"], IDLE_TIMEOUT);
    succeed(&mut rig.command("admin set --max-lag 6s"));
    let (_b, mut other_pipe) = LivePipe::start(&mut rig.command("tap --name b --read - --live"));
    let (mut tap, mut pipe, _) = start(&mut rig, "spool");
    write_busy_traffic(&mut pipe);
    pipe.set_clock(None);
    thread::sleep(Duration::from_secs(2));
    tap.process.signal(Signal::STOP).unwrap();
    let paused = capture_now();
    pipe.write_all(&pcap_syn(paused, 254)).unwrap();
    other_pipe.write_all(&pcap_syn(paused, 255)).unwrap();
    let has_gone_on = |status: &Status| status.committed > paused + 3 * SECOND;
    let counted = rig.cluster.wait_for("give the tap up", LIMIT, has_gone_on).unwrap().totals.packets;
    tap.process.signal(Signal::CONT).unwrap();
    pipe.set_clock(Some(0));
    let is_answered = |status: &Status| {
        status.taps[0].books.as_ref().is_some_and(|books| books.counted + books.refused == 251)
    };
    rig.cluster.wait_for("answer every packet", LIMIT, is_answered).unwrap();
    tap.terminate();
    let books = tap.succeeds();
    let refused = printed_counter(&books, "refused");
    assert_eq!((printed_counter(&books, "counted"), refused), (counted - 1, 252 - counted));

    rig.wait_for_export(counted);
    let (mut labels, spooled) = (Labels::default(), rig.dir.path().join("spooled"));
    let records = read(&rig.sink(), &mut labels);
    succeed(crosstap("analyze --out").arg(&spooled).arg(rig.dir.path().join("spool")));
    let spooled = read(&spooled, &mut Labels::default());
    assert_eq!((sightings(&records), sightings(&spooled)), (counted, refused));
    let of_port =
        |records: &[Record], port: u16| records.iter().find(|it| it.client.port() == 1024 + port).cloned();
    assert!(of_port(&records, 254).is_none() && of_port(&spooled, 254).is_some());
    let bystander = of_port(&records, 255).unwrap();
    assert!(bystander.partial_reasons.contains(PartialReason::TapGap), "{bystander:?}");
    assert!(bystander.missing_taps.contains(&labels.tap_id("a").unwrap()), "{bystander:?}");
}

#[test]
fn the_time_after_a_pipes_backlog_is_a_gap_since_its_tool_may_have_dropped_frames() {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    succeed(&mut rig.command("admin set --max-lag 10m"));
    let (_tap, mut pipe, _) = start(&mut rig, "spool");
    wait_past_lead_in(&mut rig);
    pipe.set_clock(None);
    let held_up = pcap_syn(capture_now(), 2);
    thread::sleep(Duration::from_secs(4));
    pipe.write_all(&[held_up, pcap_syn(capture_now(), 3)].concat()).unwrap();
    pipe.set_clock(Some(0));
    let records = rig.wait_for_export(2);
    let record = records.iter().find(|record| record.client.port() == 1026).unwrap();
    assert_eq!(record.missing_taps.len(), 1);
}

/// Asymmetric routes need the reverse path filter off.
pub fn enter_namespace() -> bool {
    if !crosstap_testkit::enter_namespace() {
        return false;
    }
    for scope in ["all", "default"] {
        std::fs::write(format!("/proc/sys/net/ipv4/conf/{scope}/rp_filter"), "0").unwrap();
    }
    true
}

/// A server at 10.9.9.2 in a second namespace. Packets reach it over `out` and return over `back`.
pub fn far_listener() -> TcpListener {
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

/// A live agent whose pcapng pipe has so many interfaces, and has yet to give a frame.
fn start_pcapng(rig: &mut Rig, interfaces: usize) -> (Job, ChildStdin) {
    let mut tap = Job::start(live_tap(rig, "spool").arg("--keep-packets=kept").stdin(Stdio::piped()));
    let mut pipe = tap.process.take_stdin().unwrap();
    let section = pcapng_block(0x0a0d_0d0a, &[0x1a2b_3c4d, 1, u32::MAX, u32::MAX], &[]);
    pipe.write_all(&[section, pcapng_block(1, &[101, 0], &[]).repeat(interfaces)].concat()).unwrap();
    wait_for_watermark(rig, CaptureTime::ZERO);
    (tap, pipe)
}

fn pcapng_syn(interface: u32, port: u8, options: &[u32]) -> Vec<u8> {
    let (now_us, mut rest) = (capture_now().as_micros(), pcap_syn(CaptureTime::ZERO, port).split_off(16));
    rest.extend(options.iter().flat_map(|word| word.to_le_bytes()));
    pcapng_block(6, &[interface, (now_us >> 32) as u32, now_us as u32, 40, 40], &rest)
}

/// Twice a second, each of the interfaces gives the SYN of the next of `ports`.
fn write_syns(pipe: &mut ChildStdin, interfaces: Range<u32>, ports: Range<u8>) {
    for port in ports {
        interfaces.clone().for_each(|interface| pipe.write_all(&pcapng_syn(interface, port, &[])).unwrap());
        thread::sleep(Duration::from_millis(500));
    }
}

/// Whether the records of these ports are all there, and all have a gap.
fn all_have_a_gap(records: &[Record], ports: Range<u16>) -> bool {
    ports.into_iter().all(|port| {
        let record = records.iter().find(|record| record.client.port() == 1024 + port);
        record.is_some_and(|record| record.partial_reasons.contains(PartialReason::TapGap))
    })
}

#[test]
fn drops_in_a_live_pipes_statistics_are_counted_and_reach_back_to_the_statistics_before() {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    let (_tap, mut pipe) = start_pcapng(&mut rig, 1);
    // Their time is in January 1970.
    let statistics = |dropped| pcapng_block(5, &[0, 0, 1, 0x0008_0005, dropped, 0, 0], &[]);
    write_syns(&mut pipe, 0..1, 0..8);
    pipe.write_all(&statistics(0)).unwrap();
    write_syns(&mut pipe, 0..1, 8..24);
    pipe.write_all(&statistics(7)).unwrap();
    let has_counted =
        |status: &Status| status.taps[0].books.as_ref().is_some_and(|books| books.capture_drops == Some(7));
    rig.cluster.wait_for("hear of the drops, though no frame follows", LIMIT, has_counted).unwrap();
    assert!(all_have_a_gap(&rig.wait_for_export(24), 8..24));
}

#[test]
fn a_live_frames_drop_count_reaches_back_to_its_own_interfaces_last_frame() {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    let (_tap, mut pipe) = start_pcapng(&mut rig, 2);
    write_syns(&mut pipe, 0..2, 0..8);
    write_syns(&mut pipe, 1..2, 8..24);
    pipe.write_all(&pcapng_syn(0, 24, &[0x0008_0004, 7, 0, 0])).unwrap();
    write_syns(&mut pipe, 0..2, 25..35);
    assert!(all_have_a_gap(&rig.wait_for_export(33), 8..24), "a record from the time of the drops is whole");
}

#[test]
fn drops_that_a_pipe_reports_late_are_named_for_packets_that_are_kept_already() {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    let (_tap, mut pipe) = start_pcapng(&mut rig, 1);
    write_syns(&mut pipe, 0..1, 0..6);
    let from = capture_now();
    write_syns(&mut pipe, 0..1, 6..8);
    let [from, to] = [from, capture_now()].map(|time| Value::Time(time).for_table());
    let mut fetch = rig.command(&format!("packets --from {from} --to {to} --out syns.pcapng"));
    let mut wait_until = |pipe: &mut ChildStdin, is_wanted: fn(&Output) -> bool| {
        crate::shipping::wait_for("that answer", || {
            write_syns(pipe, 0..1, 8..9);
            Some(fetch.output().unwrap()).filter(is_wanted)
        })
    };
    wait_until(&mut pipe, |output| output.status.success());
    pipe.write_all(&pcapng_block(5, &[0, 0, 1, 0x0008_0005, 7, 0, 0], &[])).unwrap();
    wait_until(&mut pipe, |output| {
        String::from_utf8_lossy(&output.stderr).contains("may have missed packets")
    });
}
