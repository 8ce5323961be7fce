//! Wrong clocks, which a preloaded library gives to single processes, and frames from the future.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::time::Duration;

use crosstap_protocol::messages::TapCounters;
use crosstap_protocol::status::{Status, TapState};
use crosstap_timing::{CaptureTime, MICROSECOND, MILLISECOND, SECOND, SignedMicros};
use tempfile::TempDir;

use crate::harness::capture_now;
use crate::harness::*;
use crate::live::{PCAP_HEADER, pcap_syn};
use crate::live_pipe::LivePipe;
use crate::monitoring;
use crate::monitoring::{await_reply, values};

const HOUR_S: i64 = 3600;
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

/// A wall clock that differs from the machine's by any number of seconds.
pub struct ShiftedClock {
    dir: TempDir,
    shift: File,
}

impl ShiftedClock {
    pub fn new(seconds: i64) -> ShiftedClock {
        let (dir, source) =
            (TempDir::new().unwrap(), concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/shifted_clock.c"));
        succeed(Command::new("cc").args(["-shared", "-fPIC", source, "-o", "clock.so"]).current_dir(&dir));
        let clock = ShiftedClock { shift: File::create(dir.path().join("shift")).unwrap(), dir };
        clock.set(seconds);
        clock
    }

    pub fn set(&self, seconds: i64) {
        self.shift.write_all_at(&seconds.to_ne_bytes(), 0).unwrap();
    }

    pub fn give_to(&self, mut command: Command) -> Command {
        let dir = self.dir.path();
        command.env("LD_PRELOAD", dir.join("clock.so")).env("CLOCK_SHIFT", dir.join("shift"));
        command
    }

    pub fn restart_node(&self, rig: &mut Rig, index: usize) -> Job {
        rig.cluster.nodes[index].kill().unwrap();
        let name = &rig.cluster.nodes[index].name;
        let mut command =
            self.give_to(rig.command(&format!("node --name {name} --memory 256MiB --workers 1")));
        Job::start(command.arg("--data").arg(rig.cluster.config.dir.join("data").join(name)))
    }
}

const LIVE_TAP: &str = "tap --name a --read - --live";

/// Returns once the cluster has heard the tap's watermark.
fn start_tap(rig: &mut Rig, mut command: Command) -> (Job, LivePipe) {
    let earlier_feed = wait(rig, "answer", |_| true).taps[0].feed;
    let (tap, pipe) = LivePipe::start(&mut command);
    wait(rig, "hear the tap", |status| {
        let tap = &status.taps[0];
        tap.feed != earlier_feed && tap.watermark.is_some() && packets(status) == 0
    });
    (tap, pipe)
}

fn wait(rig: &mut Rig, what: &str, condition: impl Fn(&Status) -> bool) -> Status {
    rig.cluster.wait_for(what, LIMIT, condition).unwrap()
}

fn counters(status: &Status) -> TapCounters {
    status.taps[0].books.clone().unwrap_or_default()
}

/// The frames that hold TCP.
fn packets(status: &Status) -> u64 {
    counters(status).read - counters(status).skipped.total()
}

/// Sends a packet with the true time. It must be counted, and the cluster's time must be true too.
#[track_caller]
fn assert_counts(rig: &mut Rig, pipe: &mut LivePipe) {
    let before = wait(rig, "answer", |status| status.taps[0].books.is_some());
    pipe.write_all(&pcap_syn(capture_now(), 1)).unwrap();
    let status = wait(rig, "answer the packet", |status| {
        packets(status) > packets(&before) && counters(status).pending == 0
    });
    assert_eq!(counters(&status).counted, counters(&before).counted + 1, "{status:?}");
    assert!(status.committed < capture_now() + SECOND && status.time_ahead.is_none(), "{status:?}");
}

#[test]
fn a_node_an_hour_ahead_moves_nothing_while_another_is_down() {
    let mut rig = Rig::start(3, &["a"], IDLE_TIMEOUT);
    let clock = ShiftedClock::new(HOUR_S);
    let _node = clock.restart_node(&mut rig, 1);
    wait(&mut rig, "hear the node", |status| status.ready && status.nodes[1].clock_error.is_some());
    rig.cluster.nodes[2].kill().unwrap();
    let command = rig.command(LIVE_TAP);
    let (_tap, mut pipe) = start_tap(&mut rig, command);
    assert_counts(&mut rig, &mut pipe);
    let text = succeed(&mut rig.command("status"));
    assert!(text.contains("clock      n2 is +3600 s off"), "{text}");
    let status = wait(&mut rig, "have a leader", |status| status.is_leaders_view());
    let leader = status.nodes.iter().position(|node| node.name == status.node).unwrap();
    let series = "crosstap_cluster_member_clock_error_seconds";
    let errors_s = values(&await_reply(&rig, leader, "/metrics", series), series);
    assert_eq!(errors_s.iter().filter(|&&s| s != 0.0).map(|s| s.round()).collect::<Vec<_>>(), [3600.0]);
}

#[test]
fn a_lone_hosts_clock_that_steps_ahead_and_back_costs_only_that_time() {
    let (mut rig, clock) = (Rig::start(1, &["a"], IDLE_TIMEOUT), ShiftedClock::new(0));
    let _node = clock.restart_node(&mut rig, 0);
    let command = clock.give_to(rig.command(LIVE_TAP));
    let (_tap, mut pipe) = start_tap(&mut rig, command);
    let stepped = capture_now();
    clock.set(HOUR_S);
    pipe.set_clock(Some(HOUR_S));
    pipe.write_all(&pcap_syn(stepped + 3600 * SECOND, 2)).unwrap();
    let status = wait(&mut rig, "go on", |status| status.committed > stepped + SECOND);
    assert_eq!(counters(&status).dropped, 1, "{status:?}");
    clock.set(0);
    pipe.set_clock(Some(0));
    let restored = capture_now();
    wait(&mut rig, "go on", |status| status.taps[0].watermark > Some(restored));
    assert_counts(&mut rig, &mut pipe);
}

#[test]
fn a_replay_ends_before_a_frame_from_the_future() {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    let (past, future) = (capture_now() - 60 * SECOND, CaptureTime::from_secs(4_000_000_000));
    // So many frames that no reader can take them for one bad timestamp.
    let times = (0..5).map(|n| past + n * MICROSECOND).chain((0..200).map(|n| future + n * MICROSECOND));
    let frames = times.flat_map(|time| pcap_syn(time, 1));
    let file: Vec<_> = PCAP_HEADER.map(u32::to_le_bytes).concat().into_iter().chain(frames).collect();
    std::fs::write(rig.dir.path().join("a.pcap"), file).unwrap();
    let text = fail_with(&mut rig.command("replay a.pcap"), "refused from a frame dated 2096-10-02");
    assert_eq!(printed_counter(&text, "counted"), 5);
    for options in ["", "--live"] {
        let generate =
            format!("replay {options} --generate demo,taps=1,pps=1000,duration=1s,start=4000000000");
        fail_with(&mut Rig::start(1, &["b"], IDLE_TIMEOUT).command(&generate), "dated 2096-10-02");
    }

    let command = rig.command(LIVE_TAP);
    let (_tap, mut pipe) = start_tap(&mut rig, command);
    assert_counts(&mut rig, &mut pipe);
}

#[test]
fn a_cluster_whose_time_is_ahead_says_so_and_can_be_reset() {
    let (mut rig, clock) = (Rig::start(1, &["a"], IDLE_TIMEOUT), ShiftedClock::new(HOUR_S));
    fail_with(&mut rig.command("admin reset-time"), "not ahead");
    let node = clock.restart_node(&mut rig, 0);
    let command = clock.give_to(rig.command(LIVE_TAP));
    let (tap, mut pipe) = start_tap(&mut rig, command);
    pipe.set_clock(Some(HOUR_S));
    pipe.write_all(&pcap_syn(capture_now() + 3600 * SECOND, 2)).unwrap();
    wait(&mut rig, "count the packet", |status| status.totals.packets == 1);
    drop((tap, node));

    rig.cluster.nodes[0].start().unwrap();
    let command = rig.command(LIVE_TAP);
    let (tap, _pipe) = start_tap(&mut rig, command);
    let status = wait(&mut rig, "notice", |status| status.time_ahead.is_some() && status.leader.is_some());
    assert!(!status.ready && status.taps[0].state != TapState::Retired, "{status:?}");
    assert!(succeed(&mut rig.command("status")).contains("crosstap admin reset-time"));
    await_reply(&rig, 0, "/health", "not ready: the cluster's time is ahead");
    let series = "crosstap_cluster_time_ahead_seconds";
    assert!(values(&await_reply(&rig, 0, "/metrics", series), series)[0] > 3000.0);
    succeed(&mut rig.command("admin reset-time"));
    tap.fails();

    let command = rig.command(LIVE_TAP);
    let (_tap, mut pipe) = start_tap(&mut rig, command);
    assert_counts(&mut rig, &mut pipe);
    assert_eq!(rig.wait_for_export(2).len(), 2);
}

/// Its one host died with its clock an hour ahead and a connection open, and has yet to start again.
fn died_ahead() -> Rig {
    let (mut rig, clock) = (Rig::start(1, &["a"], Duration::from_secs(300)), ShiftedClock::new(HOUR_S));
    let node = clock.restart_node(&mut rig, 0);
    let command = clock.give_to(rig.command(LIVE_TAP));
    let (tap, mut pipe) = start_tap(&mut rig, command);
    pipe.set_clock(Some(HOUR_S));
    pipe.write_all(&pcap_syn(capture_now() + 3600 * SECOND, 2)).unwrap();
    wait(&mut rig, "count the packet", |status| status.totals.packets == 1);
    drop((node, tap));
    rig
}

#[test]
fn a_reset_marks_the_connections_that_it_cuts() {
    let mut rig = died_ahead();
    rig.cluster.nodes[0].start().unwrap();
    wait(&mut rig, "notice", |status| status.time_ahead.is_some());
    succeed(&mut rig.command("admin reset-time"));
    let records = rig.wait_for_export(1);
    assert!(!records[0].partial_reasons.is_empty(), "{records:?}");
}

#[test]
fn a_file_that_was_refused_while_the_time_was_ahead_is_counted_after_a_reset() {
    let (mut rig, clock) = (Rig::start(1, &["a"], IDLE_TIMEOUT), ShiftedClock::new(HOUR_S));
    for (name, time) in
        [("ahead.pcap", capture_now() + 3000 * SECOND), ("today.pcap", capture_now() - 60 * SECOND)]
    {
        let mut file = PCAP_HEADER.map(u32::to_le_bytes).concat();
        file.extend(pcap_syn(time, 1));
        std::fs::write(rig.dir.path().join(name), file).unwrap();
    }
    let node = clock.restart_node(&mut rig, 0);
    succeed(&mut clock.give_to(rig.command("tap --name a --read ahead.pcap")));
    drop(node);
    rig.cluster.nodes[0].start().unwrap();
    wait(&mut rig, "notice", |status| status.time_ahead.is_some());
    let mut today = rig.command("tap --name a --read today.pcap");
    assert_eq!(printed_counter(&Job::start(&mut today).fails(), "refused"), 1);
    succeed(&mut rig.command("admin reset-time"));
    assert_eq!(printed_counter(&succeed(&mut today), "counted"), 1);
}

#[test]
fn a_reset_that_could_not_export_every_connection_is_refused_before_it_retires_a_tap() {
    let mut rig = died_ahead();
    std::fs::remove_dir_all(rig.cluster.config.dir.join("data/n1/pieces")).unwrap();
    rig.cluster.nodes[0].start().unwrap();
    wait(&mut rig, "notice", |status| status.time_ahead.is_some() && !status.unreadable_shards.is_empty());
    fail_with(&mut rig.command("admin reset-time"), "no readable copy");
    assert_ne!(wait(&mut rig, "answer", |_| true).taps[0].state, TapState::Retired);
}

#[test]
fn a_file_that_was_too_far_ahead_goes_on_once_its_time_has_come() {
    let (mut rig, clock) = (Rig::start(1, &["a"], IDLE_TIMEOUT), ShiftedClock::new(-HOUR_S));
    let node = clock.restart_node(&mut rig, 0);
    let frames = [7200, 1800].into_iter().flat_map(|ago_s| pcap_syn(capture_now() - ago_s * SECOND, 1));
    let file: Vec<_> = PCAP_HEADER.map(u32::to_le_bytes).concat().into_iter().chain(frames).collect();
    std::fs::write(rig.dir.path().join("a.pcap"), file).unwrap();
    let feed = "tap --name a --read a.pcap";
    let text = fail_with(&mut clock.give_to(rig.command(feed)), "refused from a frame dated");
    assert_eq!(printed_counter(&text, "counted"), 1);
    drop(node);

    rig.cluster.nodes[0].start().unwrap();
    assert_eq!(printed_counter(&succeed(&mut rig.command(feed)), "counted"), 2);
    assert_eq!(sightings(&rig.wait_for_export(2)), 2);
}

/// One of the three packets of the handshake on `port`, which has a client of its own. It has passed so many routers.
fn pcap_handshake(time: CaptureTime, port: u8, turn: u8, hops: u8) -> Vec<u8> {
    let mut frame = pcap_syn(time, port);
    (frame[21], frame[24], frame[30]) = (port, 64 - hops, port);
    (frame[43], frame[47], frame[49]) = [(1, 0, 0x02), (1, 2, 0x12), (2, 2, 0x10)][usize::from(turn)];
    if turn == 1 {
        frame[28..36].rotate_left(4);
        frame[36..40].rotate_left(2);
    }
    frame
}

#[test]
fn a_live_taps_clock_is_corrected_and_named_and_stays_so_when_its_agent_and_the_leader_restart() {
    let mut rig = Rig::start(3, &["a", "b", "c"], IDLE_TIMEOUT);
    let start = |rig: &Rig, name: &str| {
        LivePipe::start(&mut rig.command(&format!("tap --name {name} --read - --live")))
    };
    let mut taps = ["a", "b", "c"].map(|name| start(&rig, name));
    // The taps are 100 µs apart, and the middle one's clock is 20 ms behind. No control frame may overtake a packet.
    let show = |taps: &mut [(Job, LivePipe); 3], port: u8| {
        taps.iter().for_each(|(_, pipe)| pipe.set_clock(None));
        std::thread::sleep(Duration::from_millis(100));
        let now = capture_now() - 2 * MILLISECOND;
        for ((_, pipe), place) in taps.iter_mut().zip(0..) {
            let time = now - u64::from(place == 1) * 20 * MILLISECOND;
            let frames = [(0, place), (1, 2 - place), (2, place)].map(|(turn, hops)| {
                let after_us = 500 * u64::from(turn) + 100 * u64::from(hops);
                pcap_handshake(time + after_us * MICROSECOND, port, turn, hops)
            });
            pipe.write_all(&frames.concat()).unwrap();
            pipe.set_clock(Some(0));
        }
    };
    let corrections = |status: &Status| Vec::from_iter(status.taps.iter().map(|tap| tap.clock_correction));
    let expected = [0, -20, 0].map(|ms| Some(SignedMicros::from_millis(ms)));
    let mut ports = (1..=200).cycle().take(600);
    while corrections(&wait(&mut rig, "answer", |_| true)) != expected {
        show(&mut taps, ports.next().expect("the clock is not corrected"));
    }
    let text = succeed(&mut rig.command("status"));
    assert!(
        text.contains("clock      that of tap b is 0.020000 s behind") && !text.contains("of tap a"),
        "{text}"
    );
    let scrape = |node| monitoring::await_reply(&rig, node, "/metrics", "# EOF");
    let metrics: String = (0..3).map(scrape).collect();
    let gauges = |name| monitoring::values(&metrics, name);
    assert!(gauges("crosstap_tap_clock_offset_seconds").contains(&-0.02), "{metrics}");
    assert!(!gauges("crosstap_tap_clock_error_seconds").is_empty(), "{metrics}");
    (0..50).for_each(|_| show(&mut taps, ports.next().unwrap()));
    show(&mut taps, 255);
    let shown = capture_now();
    let status =
        wait(&mut rig, "export", |status| status.committed > shown + 3 * SECOND && status.outbox_files == 0);
    let records = read(&rig.sink(), &mut Default::default());
    let last = records.iter().find(|record| record.client.port() == 1024 + 255).unwrap();
    assert_eq!(last.last_seen - last.first_seen, 1200 * MICROSECOND);

    let leader = status.nodes.iter().position(|node| Some(&node.name) == status.leader.as_ref()).unwrap();
    rig.cluster.nodes[leader].kill().unwrap();
    taps[1] = start(&rig, "b");
    wait(&mut rig, "correct the new agent", |now| {
        now.taps[1].feed != status.taps[1].feed
            && now.taps[1].watermark > Some(shown + 5 * SECOND)
            && corrections(now) == expected
    });

    // An agent that starts in an outage has the correction from its host.
    (0..3).filter(|&node| node != leader).for_each(|node| rig.cluster.nodes[node].kill().unwrap());
    taps[1] = start(&rig, "b");
    (201..=254).for_each(|port| show(&mut taps, port));
    let shown = capture_now();
    rig.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    wait(&mut rig, "export", |status| status.committed > shown + 3 * SECOND && status.outbox_files == 0);
    let records = read(&rig.sink(), &mut Default::default());
    let last = records.iter().find(|record| record.client.port() == 1024 + 254).unwrap();
    assert_eq!((last.c2s.taps.len(), last.last_seen - last.first_seen), (3, 1200 * MICROSECOND));
}
