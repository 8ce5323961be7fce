//! What the network does to an ERSPAN mirror is not booked to TCP.

use std::io::Write;
use std::time::Duration;

use crosstap_timing::{MICROSECOND, MILLISECOND, Micros, SECOND};
use serde_json::Value;

use super::build::*;
use crate::harness::{LIMIT, Rig, assert_same_records, capture_now, crosstap, succeed};
use crate::late_losses::{gap_after, wait_for_gap};
use crate::live::IDLE_TIMEOUT;
use crate::live_pipe::LivePipe;

/// A switch's clock: its granularity field, and its reading at a time.
type Clock = (u8, fn(u64) -> u32);

/// Each wraps in mid-connection.
const CLOCKS: [Clock; 5] = [
    (0, |us| ((us / 100) as u32).wrapping_sub(300)),
    (1, |us| ((us * 10) as u32).wrapping_sub(300_000)),
    (2, |us| ((us * 1000 + 970_000_000) % 1_000_000_000) as u32),
    (2, |us| ((us * 1000) as u32).wrapping_sub(30_000_000)),
    (3, |us| (us as u32).wrapping_sub(30_000)),
];

#[derive(Clone, Copy)]
struct Session {
    id: u8,
    /// The number of the frame at this place.
    number: Option<fn(usize) -> u32>,
    clock: Option<Clock>,
}

/// Its numbers wrap at the eighth frame.
const TYPE_II: Session = Session { id: 1, number: Some(|at| (at as u32).wrapping_sub(7)), clock: None };

impl Session {
    /// The frames as they arrive, each after the delay for its place.
    fn carry(self, ends: Ends, frames: &[Frame], delay: impl Fn(usize) -> Option<Micros>) -> Vec<Frame> {
        sorted(frames.iter().enumerate().filter_map(|(at, (time, packet))| {
            let kind = if self.clock.is_some() { 0x22eb } else { 0x88be };
            let mut words = vec![u32::from(self.number.is_some()) << 28 | kind];
            words.extend(self.number.map(|number| number(at)));
            words.extend(match self.clock {
                Some((unit, read)) => {
                    vec![2 << 28 | u32::from(self.id), read(time.as_micros()), u32::from(unit) << 1]
                }
                None => vec![1 << 28 | u32::from(self.id), 0],
            });
            let header = Vec::from_iter(words.into_iter().flat_map(u32::to_be_bytes));
            Some((*time + delay(at)?, gre(ends, &header, packet)))
        }))
    }
}

/// Every fifth frame is overtaken if another follows it closely.
fn overtaken(at: usize) -> Option<Micros> {
    Some(if at % 5 == 1 && at > 4 { 500 * MICROSECOND } else { Micros::ZERO })
}

/// The first frame waits in a queue, and later ones are overtaken.
fn queued(at: usize) -> Option<Micros> {
    if at == 0 { Some(8 * MILLISECOND) } else { overtaken(at) }
}

fn untimed(mut records: Vec<Value>) -> Vec<Value> {
    let is_timed = |column: &str| column.contains("rtt") || column.ends_with("_seen");
    records
        .iter_mut()
        .for_each(|record| record.as_object_mut().unwrap().retain(|column, _| !is_timed(column)));
    records
}

/// The records of a download as it was, and as `carry` brings each tap's frames.
fn both(setting: Setting, flights: u32, carry: impl Fn(Ends, &[Frame]) -> Vec<Frame>) -> [Vec<Value>; 2] {
    let taps = setting.taps(&setting.download(1, Micros::ZERO, flights));
    let carried = Vec::from_iter(taps.iter().map(|frames| carry(setting.carrier(), frames)));
    let records = [taps, carried].map(|taps| Captures::of(&taps).records(""));
    assert!(matches!(&records[0][..], [record] if record["partial"] == false));
    records
}

#[test]
fn frames_are_put_back_in_the_order_of_their_numbers() {
    for setting in Setting::all() {
        let [true_ones, found] = both(setting, 30, |ends, frames| TYPE_II.carry(ends, frames, overtaken));
        assert_eq!(found[0]["handshake_rtt_us"], true_ones[0]["handshake_rtt_us"]);
        assert_eq!(untimed(found), untimed(true_ones), "{setting:?}");
    }
}

#[test]
fn a_frame_that_was_overtaken_times_no_round_trip() {
    let late_syn = |at| Some(if at == 0 { 30 * MILLISECOND } else { Micros::ZERO });
    let [true_ones, found] = both(Setting::PLAIN, 3, |ends, frames| TYPE_II.carry(ends, frames, late_syn));
    assert_eq!(found[0]["handshake_rtt_us"], Value::Null);
    assert_eq!(untimed(found), untimed(true_ones));
}

#[test]
fn the_switchs_timestamps_take_the_delay_off() {
    for setting in Setting::all() {
        for (at, clock) in CLOCKS.into_iter().enumerate() {
            let number = TYPE_II.number.filter(|_| at % 2 == usize::from(setting.is_v6));
            let session = Session { id: 1, number, clock: Some(clock) };
            let [true_ones, found] = both(setting, 30, |ends, frames| session.carry(ends, frames, queued));
            assert_eq!(found, true_ones, "{setting:?}, clock {at}");
        }
    }
}

#[test]
fn a_queue_that_stands_for_seconds_and_a_clock_that_drifts_or_is_set_barely_move_a_round_trip() {
    let standing = |at| Some(if (100..500).contains(&at) { 5 * MILLISECOND } else { Micros::ZERO });
    let clocks: [fn(u64) -> u32; 4] = [
        |us| (us * 10) as u32,
        |us| (us * 10 + us / 1000) as u32,
        |us| (us * 10 - us / 1000) as u32,
        |us| (us * 10 + if us < 8_000_000 { 70_000_000 } else { 0 }) as u32,
    ];
    for (at, read) in clocks.into_iter().enumerate() {
        let session = Session { clock: Some((1, read)), ..TYPE_II };
        let [true_ones, found] =
            both(Setting::PLAIN, 300, |ends, frames| session.carry(ends, frames, standing));
        for column in ["rtt_min_us", "rtt_max_us"] {
            let [right, got] = [&true_ones, &found].map(|records| records[0][column].as_u64().unwrap());
            assert!(right.abs_diff(got) < 1000, "clock {at}: {column} is {got}, not {right}");
        }
        assert_eq!(untimed(found), untimed(true_ones), "clock {at}");
    }
}

#[test]
fn numbers_and_timestamps_that_tell_nothing_are_ignored() {
    let clocks: [Clock; 4] =
        [(0, |_| 0), (0, |us| us as u32), (1, |us| (us / 100) as u32), (3, |us| (us * 156) as u32)];
    for (at, clock) in clocks.into_iter().enumerate() {
        let session = Session { id: 1, number: Some(|_| 0), clock: Some(clock) };
        let [true_ones, found] =
            both(Setting::PLAIN, 30, |ends, frames| session.carry(ends, frames, |_| Some(Micros::ZERO)));
        assert_eq!(found, true_ones, "clock {at}");
    }
}

#[test]
fn each_session_has_its_own_numbers_and_clock() {
    for setting in Setting::all().filter(|setting| setting.layout == Layout::Split) {
        let packets = setting.download(1, Micros::ZERO, 30);
        let expected =
            Captures::of(&Setting { layout: Layout::OneTap, ..setting }.taps(&packets)).records("");
        let [up, down] = &setting.taps(&packets)[..] else { unreachable!() };
        for (id, ends) in [(2, setting.carrier()), (1, setting.ends([3, 2]))] {
            let up = Session { clock: Some(CLOCKS[0]), ..TYPE_II }.carry(setting.carrier(), up, queued);
            let down = Session { id, clock: Some(CLOCKS[1]), ..TYPE_II }.carry(ends, down, queued);
            assert_eq!(Captures::of(&[sorted([up, down].concat())]).records(""), expected, "{setting:?}");
        }
    }
}

#[test]
fn a_number_that_never_comes_or_comes_far_too_late_is_a_gap_and_so_is_a_new_count() {
    for setting in Setting::all() {
        let [lost, late] = [None, Some(SECOND)].map(|delay| {
            both(setting, 60, |ends, frames| {
                TYPE_II.carry(ends, frames, |at| if at == 9 { delay } else { Some(Micros::ZERO) })
            })
        });
        let restarting = Session { number: Some(|at| at as u32 % 50), ..TYPE_II };
        let restarted =
            both(setting, 60, |ends, frames| restarting.carry(ends, frames, |_| Some(Micros::ZERO)));
        for [_, found] in [lost, late, restarted] {
            assert!(
                matches!(&found[..], [record] if record["partial_scope"] == "own_taps"),
                "{setting:?}: {found:?}"
            );
        }
    }
}

#[test]
fn frames_without_tcp_and_frames_that_come_twice_leave_no_gap() {
    let setting = Setting::PLAIN;
    let [true_ones, found] = both(setting, 30, |ends, frames| {
        let dns =
            (0..100).map(|at| (at * 10 * MILLISECOND, udp(setting.ends([10, 53]), [40_000, 53], &[0; 30])));
        let frames = sorted(frames.iter().cloned().chain(dns));
        let copies = TYPE_II.carry(ends, &frames, |at| (at % 20 == 9).then_some(300 * MICROSECOND));
        sorted([TYPE_II.carry(ends, &frames, overtaken), copies].concat())
    });
    for column in ["partial", "s2c_bytes", "s2c_reordered", "s2c_retransmissions"] {
        assert_eq!(found[0][column], true_ones[0][column], "{column}");
    }
}

#[test]
fn a_mirror_too_fast_to_be_held_for_long_is_still_put_in_order() {
    let setting = Setting::PLAIN;
    let packets = Vec::from_iter(
        (0..3000).flat_map(|port| setting.download(port, u64::from(port) * 100 * MICROSECOND, 3)),
    );
    let carried = Session { clock: Some(CLOCKS[1]), ..TYPE_II }.carry(
        setting.carrier(),
        &setting.taps(&packets)[0],
        overtaken,
    );
    assert!(Captures::of(&[carried]).records("") == Captures::of(&setting.taps(&packets)).records(""));
}

#[test]
fn a_cluster_makes_the_same_of_a_mirror_in_files_and_from_a_live_tap() {
    let (setting, session) =
        (Setting { layout: Layout::Split, ..Setting::PLAIN }, Session { clock: Some(CLOCKS[0]), ..TYPE_II });
    let packets = setting.download(1, Micros::ZERO, 30);
    let carry = |frames: &Vec<Frame>| session.carry(setting.carrier(), frames, queued);
    let captures = Captures::of(&Vec::from_iter(setting.taps(&packets).iter().map(carry)));
    let mut rig = Rig::start(1, &["a", "b"], Duration::from_secs(18));
    succeed(&mut rig.command(&format!("replay --complete {}", captures.files)));
    rig.cluster.wait_until_finished().unwrap();
    let out = captures.dir.path().join("out");
    succeed(crosstap(&format!("analyze --complete {} --out", captures.files)).arg(&out));
    assert_same_records(&rig.sink(), &out);

    let mut rig = Rig::start(1, &["a"], Duration::from_secs(4));
    let (_tap, mut pipe) =
        LivePipe::start(&mut rig.command("tap --name a --read - --live --tunnel-ends 192.0.2.0/30"));
    rig.cluster.wait_for("hear the tap", LIMIT, |status| status.taps[0].watermark.is_some()).unwrap();
    let frames = carry(&Setting::PLAIN.taps(&setting.download(1, Micros::ZERO, 2))[0]);
    // The frames go in one write, and lie just ahead, so that a busy machine cannot make them late.
    let start = capture_now();
    let records = frames.iter().flat_map(|(time, packet)| pcap_record(start + *time, packet, packet.len()));
    pipe.write_all(&Vec::from_iter(records)).unwrap();
    let records = rig.wait_for_export(frames.len() as u64);
    assert_eq!((records.len(), records[0].s2c.reordered, records[0].s2c.bytes), (1, Some(0), 1000));
    assert!(matches!(records[0].handshake_rtt_us, Some(42_000) | None), "{records:?}");
}

#[test]
fn frames_that_were_lost_before_a_restart_are_a_gap_once_the_next_one_shows_it() {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    let frames = &Setting::PLAIN.taps(&Setting::PLAIN.download(1, Micros::ZERO, 2))[0];
    let frames = TYPE_II.carry(Setting::PLAIN.carrier(), frames, |_| Some(Micros::ZERO));
    let tap = "tap --name a --read - --live --spool spool --tunnel-ends 192.0.2.0/30";
    let record = |at: usize| pcap_record(capture_now(), &frames[at].1, frames[at].1.len());

    let (old, mut pipe) = LivePipe::start(&mut rig.command(tap));
    gap_after(&mut rig, SECOND);
    pipe.write_all(&record(0)).unwrap();
    gap_after(&mut rig, 6 * SECOND);
    drop(pipe);
    old.succeeds();
    let (_new, mut pipe) = LivePipe::start(&mut rig.command(tap));
    let before = gap_after(&mut rig, SECOND);
    pipe.write_all(&record(3)).unwrap();
    wait_for_gap(&mut rig, before + 5 * SECOND);
}
