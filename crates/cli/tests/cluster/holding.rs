//! A live agent keeps every packet that it has read, whatever becomes of the cluster, its terminal or its spool.

use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::process::{Child, ChildStdin, Command, Stdio};
use std::time::{Duration, Instant};

use crosstap_agent::history::HistoryEvent;
use crosstap_export::Labels;
use crosstap_protocol::status::Status;
use crosstap_protocol::tap_buffer::AckStatus;
use crosstap_timing::{CaptureTime, Micros, SECOND};
use rustix::process::{Pid, Signal, kill_process};

use crate::harness::capture_now;
use crate::harness::*;
use crate::live::pcap_syn;
use crate::live_pipe::LivePipe;

pub const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
const LIVE_TAP: &str = "tap --name a --read - --live --spool spool --history history";
const NO_ROOM: &str = "--buffer 1KiB --outage-size 0";

#[track_caller]
pub fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < LIMIT, "{what} did not happen");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Writes three packets, and waits until the agent has made batches of them.
fn feed(rig: &Rig, stdin: ChildStdin) -> LivePipe {
    let path = rig.dir.path().join("history");
    let mut pipe = LivePipe::new(stdin);
    wait_until("the agent's start", || path.exists());
    (0..3).for_each(|port| pipe.write_all(&pcap_syn(capture_now(), port)).unwrap());
    let packets = |line: crosstap_agent::history::HistoryLine| match line.event {
        HistoryEvent::Pushed { slices, .. } => slices.iter().map(|slice| slice.1).sum(),
        _ => 0,
    };
    let batched = || crosstap_agent::history::read(&path).unwrap().into_iter().map(packets).sum::<u32>();
    wait_until("a batch", || batched() == 3);
    pipe
}

pub fn spooled_packets(spool: &Path) -> u64 {
    let sink = spool.with_extension("out");
    succeed(crosstap("analyze --out").arg(&sink).arg(spool));
    sightings(&read(&sink, &mut Labels::default()))
}

#[test]
fn an_agent_that_starts_while_the_cluster_is_down_holds_its_packets_for_it() {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    rig.cluster.nodes[0].kill().unwrap();
    let mut tap = Job::start(rig.command(LIVE_TAP).stdin(Stdio::piped()));
    let _pipe = feed(&rig, tap.process.take_stdin().unwrap());
    rig.cluster.nodes[0].start().unwrap();
    assert_eq!(sightings(&rig.wait_for_export(3)), 3);
}

fn has_spool(rig: &Rig, kind: &str) -> bool {
    let mut files = rig.dir.path().join("spool").read_dir().into_iter().flatten();
    files.any(|file| file.unwrap().file_name().to_string_lossy().ends_with(kind))
}

/// Feeds an agent until it has written a spool of this kind.
fn overflow_into(rig: &Rig, pipe: &mut LivePipe, kind: &str) {
    wait_until(kind, || pipe.write_all(&pcap_syn(capture_now(), 1)).is_ok() && has_spool(rig, kind));
}

#[test]
fn what_an_agent_drops_is_doubtful_also_if_its_successor_has_another_spool_directory() {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    rig.cluster.nodes[0].kill().unwrap();
    let _new = LivePipe::start(&mut rig.command("tap --name a --read - --live --spool other --take-over"));
    wait_until("the successor's start", || rig.dir.path().join("other/.a.hold").exists());
    let (_old, mut pipe) = LivePipe::start(&mut rig.command(&format!("{LIVE_TAP} {NO_ROOM}")));
    overflow_into(&rig, &mut pipe, ".spool");
    assert!(!has_spool(&rig, ".lost.spool"), "packets that a successor holds are called lost");
}

#[test]
fn what_an_agent_drops_while_its_successor_waits_is_doubtful() {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    rig.cluster.nodes[0].kill().unwrap();
    let (_old, mut pipe) = LivePipe::start(&mut rig.command(&format!("{LIVE_TAP} {NO_ROOM}")));
    overflow_into(&rig, &mut pipe, ".lost.spool");
    let _new = LivePipe::start(&mut rig.command("tap --name a --read - --live --spool spool --take-over"));
    overflow_into(&rig, &mut pipe, ".doubtful.spool");
}

#[test]
fn an_agent_that_cannot_announce_itself_in_its_spool_directory_still_feeds_its_tap() {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    // Not even root can open this for writing.
    std::fs::create_dir_all(rig.dir.path().join("spool/.a.running")).unwrap();
    let mut tap = Job::start(rig.command(LIVE_TAP).stdin(Stdio::piped()));
    let _pipe = feed(&rig, tap.process.take_stdin().unwrap());
    assert_eq!(sightings(&rig.wait_for_export(3)), 3);
}

/// The old agent stands still while the other starts and takes the tap, so it sees no more of it than of one on another host.
#[test]
fn a_lost_spool_becomes_doubtful_when_an_unnoticed_agent_has_taken_the_tap() {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    let mut command = rig.command(&format!("{LIVE_TAP} {NO_ROOM}"));
    let KilledOnDrop(old) = &mut KilledOnDrop(command.stdin(Stdio::piped()).spawn().unwrap());
    let mut pipe = LivePipe::new(old.stdin.take().unwrap());
    rig.cluster.wait_for("commit", LIMIT, |status| status.committed > CaptureTime::ZERO).unwrap();
    rig.cluster.nodes[0].kill().unwrap();
    overflow_into(&rig, &mut pipe, ".lost.spool");
    kill_process(Pid::from_child(old), Signal::STOP).unwrap();
    let new = LivePipe::start(&mut rig.command("tap --name a --read - --live --spool other"));
    rig.cluster.nodes[0].start().unwrap();
    let now = capture_now();
    rig.cluster.wait_for("hear the new agent", LIMIT, |status| status.taps[0].watermark > Some(now)).unwrap();
    drop(new);
    kill_process(Pid::from_child(old), Signal::CONT).unwrap();
    wait_until("the old agent's exit", || old.try_wait().unwrap().is_some());
    assert!(has_spool(&rig, ".doubtful.spool") && !has_spool(&rig, ".lost.spool"));
}

#[test]
fn a_successor_that_cannot_write_its_note_takes_the_tap_all_the_same() {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    std::fs::create_dir_all(rig.dir.path().join("spool/.a.hold")).unwrap();
    let mut tap = Job::start(rig.command(&format!("{LIVE_TAP} --take-over")).stdin(Stdio::piped()));
    let _pipe = feed(&rig, tap.process.take_stdin().unwrap());
    assert_eq!(sightings(&rig.wait_for_export(3)), 3);
}

#[test]
fn a_successor_that_waits_alone_spools_what_it_has_no_room_for() {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    rig.cluster.nodes[0].kill().unwrap();
    let (_tap, mut pipe) = LivePipe::start(&mut rig.command(&format!("{LIVE_TAP} {NO_ROOM} --take-over")));
    overflow_into(&rig, &mut pipe, ".doubtful.spool");
}

#[test]
fn the_time_in_which_a_full_buffer_drops_one_shards_packets_counts_in_full_as_the_taps_gap() {
    const BATCH: Micros = Micros::from_millis(250);
    /// A pipe's feed begins up to this long before its agent.
    const LEAD: Micros = Micros::from_secs(2).plus(BATCH);
    let (mut rig, began) = (Rig::start(1, &["a"], IDLE_TIMEOUT), capture_now() - LEAD);
    let (_tap, mut pipe) = LivePipe::start(&mut rig.command(&format!("{LIVE_TAP} {NO_ROOM}")));
    rig.cluster.wait_for("commit", LIMIT, |status| status.committed > CaptureTime::ZERO).unwrap();
    rig.cluster.nodes[0].kill().unwrap();
    let path = rig.dir.path().join("history");
    let dropped_steps = || {
        let lines = crosstap_agent::history::read(&path).unwrap().into_iter();
        lines
            .filter(|line| matches!(line.event, HistoryEvent::Ack { status: AckStatus::Dropped, .. }))
            .count() as u64
    };
    wait_until("the overflow", || {
        pipe.write_all(&pcap_syn(capture_now(), 1)).is_ok() && dropped_steps() >= 20
    });
    let ended = capture_now();
    rig.cluster.nodes[0].start().unwrap();
    let status = rig.cluster.wait_for("catch up", LIMIT, |status| status.committed > ended).unwrap();
    let gap = status.taps[0].gap;
    // A silent pipe is missing time too, from a little before its agent's start.
    let missing = || {
        let steps = crosstap_agent::history::read(&path).unwrap().into_iter().flat_map(|line| {
            let span = match line.event {
                HistoryEvent::Pushed { from, to, lossy: true, .. } if from > CaptureTime::ZERO => from..to,
                HistoryEvent::Ack { step: step_time, status: AckStatus::Dropped, .. } => {
                    step_time..step_time + BATCH
                }
                _ => CaptureTime::ZERO..CaptureTime::ZERO,
            };
            (0..span.end.saturating_since(span.start).div_ceil(BATCH))
                .map(move |step| span.start + step * BATCH)
        });
        std::collections::BTreeSet::from_iter(steps.filter(|&time| time < status.committed)).len() as u64
            * BATCH
    };
    assert!((20 * BATCH..capture_now() - began).contains(&gap), "{gap:?}");
    // The history is written a moment late.
    wait_until(&format!("a history that explains a gap of {gap:?}"), || gap <= missing());
}

struct KilledOnDrop(Child);

impl Drop for KilledOnDrop {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Nothing can be written to its standard output or error. `setting` is how it inherits SIGHUP.
fn agent_without_a_terminal(rig: &Rig, setting: &str) -> KilledOnDrop {
    let (agent, full) = (rig.command(LIVE_TAP), || File::create("/dev/full").unwrap());
    let mut command = Command::new("env");
    command.arg(setting).arg(agent.get_program()).args(agent.get_args()).current_dir(&rig.dir);
    KilledOnDrop(command.stdin(Stdio::piped()).stdout(full()).stderr(full()).spawn().unwrap())
}

#[test]
fn a_terminal_that_closes_stops_the_agent_in_order() {
    assert_spools_despite_repeated(&[Signal::HUP]);
}

#[test]
fn no_number_of_signals_keeps_the_agent_from_spooling() {
    assert_spools_despite_repeated(&[Signal::TERM, Signal::INT]);
}

fn assert_spools_despite_repeated(signals: &[Signal]) {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    rig.cluster.nodes[0].kill().unwrap();
    let KilledOnDrop(agent) = &mut agent_without_a_terminal(&rig, "--default-signal=HUP");
    let _pipe = feed(&rig, agent.stdin.take().unwrap());
    wait_until("the agent's exit", || {
        signals.iter().for_each(|&signal| kill_process(Pid::from_child(agent), signal).unwrap());
        agent.try_wait().unwrap().is_some()
    });
    assert!(agent.wait().unwrap().success());
    assert_eq!(spooled_packets(&rig.dir.path().join("spool")), 3);
}

#[test]
fn under_nohup_the_agent_outlives_its_terminal() {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    let KilledOnDrop(agent) = &mut agent_without_a_terminal(&rig, "--ignore-signal=HUP");
    let _pipe = feed(&rig, agent.stdin.take().unwrap());
    kill_process(Pid::from_child(agent), Signal::HUP).unwrap();
    let later = capture_now() + SECOND;
    let goes_on = |status: &Status| status.taps[0].watermark > Some(later);
    rig.cluster.wait_for("hear its tap again", LIMIT, goes_on).unwrap();
}
