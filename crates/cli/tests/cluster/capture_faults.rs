//! Faults of an agent that captures a busy mirror port, through XDP and through the packet rings.

use std::collections::HashMap;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use crosstap_config::Config;
use crosstap_export::Labels;
use crosstap_mirror::{Encapsulation, MirrorPort, Sent};
use crosstap_packet::{FlowKey, Parser};
use crosstap_protocol::messages::TapCounters;
use crosstap_protocol::status::{Status, TapStatus};
use crosstap_record::Record;
use crosstap_timing::{CaptureTime, Micros, SECOND};
use crosstap_traffic::{Block, Profile, Traffic};
use rustix::process::Signal;

use crate::harness::*;
use crate::live::{IDLE_TIMEOUT, wait_past_lead_in};

/// A node, and a tap whose port is sent generated traffic.
struct Mirrored {
    rig: Rig,
    profile: Profile,
    tap: String,
    options: String,
}

impl Mirrored {
    /// `None` without the right to make a namespace.
    fn start(profile: &str, options: &str) -> Option<(Mirrored, MirrorPort)> {
        crosstap_testkit::enter_namespace().then_some(())?;
        let port = MirrorPort::create(0, 2, Encapsulation::default()).unwrap();
        let profile: Profile = format!("carrier,taps=1,{profile}").parse().unwrap();
        let tap = Traffic::new(&profile).tap_names().remove(0);
        let options = format!("--name {tap} --interface {} --spool spool {options}", port.interface());
        // Without a resume window, the tap's start does not mark the connections of the next five minutes.
        let ([batch, commit_interval], resume_window) =
            ([250, 500].map(Duration::from_millis), Duration::ZERO);
        let settings =
            Config { batch, commit_interval, idle_timeout: IDLE_TIMEOUT, resume_window, ..Config::default() };
        Some((Mirrored { rig: Rig::with_settings(1, &[&tap], settings), profile, tap, options }, port))
    }

    fn agent(&self, more: &[&str]) -> Job {
        Job::start(self.rig.command(&format!("tap {}", self.options)).args(more))
    }

    /// Sends the traffic until `meanwhile` has returned.
    fn play(&mut self, port: MirrorPort, meanwhile: impl FnOnce(&mut Mirrored)) -> Sent {
        self.profile = self.profile.starting_at(capture_now().floor(SECOND) + 2 * SECOND).unwrap();
        let (traffic, stop) = (Traffic::new(&self.profile), AtomicBool::new(false));
        thread::scope(|scope| {
            let player = scope.spawn(|| crosstap_mirror::play(&traffic, &[port], &stop).unwrap());
            let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| meanwhile(self)));
            stop.store(true, Ordering::Relaxed);
            outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
            player.join().unwrap()
        })
    }

    fn wait_for(&mut self, what: &str, holds: impl Fn(&TapCounters) -> bool) -> TapStatus {
        let holds = |status: &Status| status.taps[0].books.as_ref().is_some_and(&holds);
        self.rig.cluster.wait_for(what, LIMIT, holds).unwrap().taps.remove(0)
    }

    /// Waits until frames from after now have been committed.
    fn goes_on(&mut self) -> TapStatus {
        let now = capture_now();
        let past =
            self.rig.cluster.wait_for("commit the present", LIMIT, |status| status.committed > now).unwrap();
        let has_more = |status: &Status| status.totals.packets > past.totals.packets;
        self.rig.cluster.wait_for("count more", LIMIT, has_more).unwrap().taps.remove(0)
    }
}

fn has_program() -> bool {
    succeed(Command::new("ip").args(["link", "show", "mirror0"])).contains("xdp")
}

fn path(tap: &TapStatus) -> &str {
    &tap.books.as_ref().unwrap().capture.as_ref().unwrap().path
}

fn take_over(times: usize, profile: &str, options: &str, expected_path: &str) {
    let Some((mut mirrored, port)) = Mirrored::start(profile, options) else { return };
    let mut agent = mirrored.agent(&[]);
    wait_past_lead_in(&mut mirrored.rig);
    let mut watched_until = capture_now();
    let sent = mirrored.play(port, |mirrored| {
        let before = mirrored.goes_on();
        for _ in 0..times {
            let log = std::mem::replace(&mut agent, mirrored.agent(&["--take-over"])).succeeds();
            assert!(!log.contains("spooled"), "{log}\nIts successor printed:\n{}", agent.process.output());
        }
        watched_until = capture_now();
        thread::sleep(IDLE_TIMEOUT + Duration::from_secs(1));
        let after = mirrored.goes_on();
        assert_eq!((after.gap, path(&after)), (before.gap, expected_path));
    });
    let records = mirrored.rig.wait_for_export(sent.frames);
    assert_eq!(sightings(&records), sent.frames);
    // The others began before the tap did, or were open when the mirror went dark.
    let mut whole =
        records.iter().filter(|record| record.client_isn.is_some() && record.last_seen < watched_until);
    let (count, partial) =
        (whole.clone().count(), whole.clone().filter(|record| record.partial_scope().is_some()).count());
    println!("{times} takeovers, {} frames, {count} records, {partial} partial", sent.frames);
    assert!(count > 100 && partial == 0, "{:?}", whole.find(|record| record.partial_scope().is_some()));
}

#[test]
fn takeovers_on_a_busy_port_count_every_frame_once_and_leave_no_partial_record_through_xdp() {
    take_over(3, "pps=20k,duration=10m", "--ring-size 64MiB", "xdp");
}

#[test]
fn takeovers_on_a_busy_port_count_every_frame_once_and_leave_no_partial_record_through_the_rings() {
    take_over(3, "pps=20k,duration=10m", "--ring-size 256MiB --capture packet", "packet");
}

#[test]
#[ignore = "it takes minutes, and four cores"]
fn twenty_takeovers_on_a_very_busy_port_leave_no_partial_record() {
    take_over(20, "pps=300k,duration=10m", "--capture xdp", "xdp");
    take_over(20, "pps=150k,duration=10m", "--capture packet", "packet");
}

fn overflow(options: &str) {
    let Some((mut mirrored, port)) = Mirrored::start("pps=60k,duration=5s", options) else { return };
    let mut agent = mirrored.agent(&[]);
    wait_past_lead_in(&mut mirrored.rig);
    agent.process.signal(Signal::STOP).unwrap();
    let sent = mirrored.play(port, |mirrored| {
        thread::sleep((mirrored.profile.end() + SECOND).saturating_since(capture_now()).to_duration());
    });
    agent.process.signal(Signal::CONT).unwrap();
    let accounted = |books: &TapCounters| books.read + books.capture_drops.unwrap_or(0);
    let tap = mirrored
        .wait_for("account for all frames", |books| accounted(books) >= sent.frames && books.pending == 0);
    let books = tap.books.unwrap();
    assert_eq!(accounted(&books), sent.frames);
    assert!(books.read > 0 && books.capture_drops > Some(0), "{books:?}");
    assert_no_silent_loss(mirrored, agent, &sent);
}

#[test]
fn frames_read_and_dropped_are_those_sent_to_a_stopped_agent_through_xdp() {
    overflow("--ring-size 8MiB --capture xdp");
}

#[test]
fn frames_read_and_dropped_are_those_sent_to_a_stopped_agent_through_the_rings() {
    overflow("--ring-size 32MiB --capture packet");
}

/// Ends the tap. Each run of a connection's frames without a pause must then be in records in full, unless one of those
/// is partial or there is none. Returns how many runs were.
fn assert_no_silent_loss(mut mirrored: Mirrored, mut agent: Job, sent: &Sent) -> usize {
    agent.process.kill().unwrap();
    succeed(&mut mirrored.rig.command(&format!("admin retire-tap {}", mirrored.tap)));
    mirrored.rig.cluster.wait_until_finished().unwrap();
    let mut keys = HashMap::<_, (Vec<Record>, Vec<CaptureTime>)>::new();
    for record in read(&mirrored.rig.sink(), &mut Labels::default()) {
        keys.entry(FlowKey::of(record.client, record.server).unwrap().0).or_default().0.push(record);
    }
    let (traffic, mut block, mut parser) =
        (Traffic::new(&mirrored.profile), Block::default(), Parser::default());
    let mut frames = traffic.tap(0);
    while frames.fill(&mut block) {
        for packet in block.frames().flat_map(|frame| parser.parse(&frame)) {
            keys.entry(packet.key).or_default().1.push(packet.segment.time);
        }
    }
    // The sender looks at the clock before it sends.
    let lateness = Micros::from_duration(sent.worst_lateness) + Micros::from_millis(500);
    let mut whole = 0;
    for (records, times) in keys.values() {
        assert!(sightings(records) <= times.len() as u64, "{records:?}");
        for run in times.chunk_by(|&a, &b| b + lateness < a + Micros::from_duration(IDLE_TIMEOUT)) {
            let meets = |record: &&Record| {
                record.last_seen >= run[0] && record.first_seen <= run[run.len() - 1] + lateness
            };
            let met = Vec::from_iter(records.iter().filter(meets).cloned());
            if !met.is_empty() && met.iter().all(|record| record.partial_reasons.is_empty()) {
                assert!(sightings(&met) >= run.len() as u64, "{met:?} lack some of {run:?}");
                whole += 1;
            }
        }
    }
    whole
}

fn kill_and_hang(options: &str, expected_path: &str) {
    let Some((mut mirrored, port)) = Mirrored::start("pps=5k,duration=3m", options) else { return };
    let mut agent = mirrored.agent(&[]);
    wait_past_lead_in(&mut mirrored.rig);
    let sent = mirrored.play(port, |mirrored| {
        assert_eq!((path(&mirrored.goes_on()), has_program()), (expected_path, expected_path == "xdp"));
        agent.process.kill().unwrap();
        assert!(!has_program());
        agent = mirrored.agent(&[]);
        mirrored.goes_on();
        // A loss that had no mark would show only in records that no other gap has marked.
        thread::sleep(2 * IDLE_TIMEOUT);

        // A successor that is killed leaves the agent alone.
        let mut successor = mirrored.agent(&["--take-over"]);
        let began = Instant::now();
        while !successor.has_printed("capturing mirror0") {
            assert!(began.elapsed() < LIMIT, "{}", successor.process.output());
            thread::sleep(Duration::from_millis(10));
        }
        successor.process.kill().unwrap();
        thread::sleep(2 * IDLE_TIMEOUT);
        mirrored.goes_on();

        // An agent that hangs does not hide the port from its successor, which gets XDP once it is gone.
        agent.process.signal(Signal::STOP).unwrap();
        let mut hung = std::mem::replace(&mut agent, mirrored.agent(&["--take-over"]));
        assert_eq!(path(&mirrored.goes_on()), "packet");
        hung.process.kill().unwrap();
        let is_back =
            |books: &TapCounters| books.capture.as_ref().is_some_and(|way| way.path == expected_path);
        mirrored.wait_for("hear of the path", is_back);
        thread::sleep(3 * IDLE_TIMEOUT);
        mirrored.goes_on();
        agent.process.kill().unwrap();
    });
    assert!(assert_no_silent_loss(mirrored, agent, &sent) > 100);
}

#[test]
fn agents_that_are_killed_or_hang_lose_nothing_unmarked_and_leave_no_program_through_xdp() {
    kill_and_hang("--ring-size 64MiB", "xdp");
}

#[test]
fn agents_that_are_killed_or_hang_lose_nothing_unmarked_through_the_rings() {
    kill_and_hang("--ring-size 64MiB --capture packet", "packet");
}
