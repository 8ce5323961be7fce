//! A feed that has help makes the same batches as one that has none.

use std::num::NonZeroU16;
use std::sync::Once;

use crosstap_feed::LiveSettings;
use crosstap_packet::{Frame, FrameNotes};
use crosstap_protocol::clock::{ClockReading, Estimate};
use crosstap_slice::{Batch, Sharding, StepRoom};
use crosstap_timing::{CaptureTime, MINUTE, Micros, SECOND, SignedMicros, SteadyTime};
use crosstap_traffic::{Block, Profile, Traffic};

use super::*;

struct Owned {
    time: CaptureTime,
    wire_len: u32,
    data: Vec<u8>,
    restamped: bool,
    segment_len: Option<NonZeroU16>,
}

impl Owned {
    fn captured(&self) -> LiveFrame<'_> {
        let frame = Frame { time: self.time, link_type: 1, wire_len: self.wire_len, data: &self.data };
        (
            frame,
            FrameNotes { restamped: self.restamped, segment_len: self.segment_len, ..FrameNotes::default() },
        )
    }

    /// Puts it behind Ethernet, IPv4 from 192.0.2.1 to 192.0.2.`to`, and a tunnel's header.
    fn wrap(&mut self, to: u8, protocol: u8, header: &[u8]) {
        self.wire_len += 34 + header.len() as u32;
        let [high, low] = (self.wire_len as u16 - 14).to_be_bytes();
        let ip = [8, 0, 0x45, 0, high, low, 0, 0, 0, 0, 64, protocol, 0, 0, 192, 0, 2, 1, 192, 0, 2, to];
        self.data = [&self.data[..12], &ip, header, &self.data].concat();
    }

    fn wrap_in_vxlan(&mut self, to: u8) {
        let [high, low] = (self.wire_len as u16 + 16).to_be_bytes();
        self.wrap(to, 17, &[0xc0, 0, 0x12, 0xb5, high, low, 0, 0, 8, 0, 0, 0, 0, 0, 1, 0]);
    }
}

fn generate(profile: &str) -> Vec<Owned> {
    let profile: Profile = profile.parse().unwrap();
    let (mut tap, mut block, mut frames) = (Traffic::new(&profile).tap(0), Block::default(), Vec::new());
    while tap.fill(&mut block) {
        frames.extend(block.frames().map(|Frame { time, wire_len, data, .. }| Owned {
            time,
            wire_len,
            data: data.to_vec(),
            restamped: false,
            segment_len: None,
        }));
    }
    frames
}

#[derive(Default, PartialEq)]
struct Made {
    batches: Vec<Batch>,
    strays: Vec<Batch>,
    counters: String,
}

fn feed(frames: &[Owned], round_frames: usize, room: StepRoom, threads: usize) -> Made {
    let clocks = |now: CaptureTime| {
        let cluster = Estimate { offset: SignedMicros::ZERO, transit: Micros::ZERO };
        ClockReading {
            steady: SteadyTime::ZERO + now.since_zero(),
            wall: now.as_wall(),
            has_stepped: false,
            cluster,
        }
    };
    let (start, crew) = (frames[0].time.floor(SECOND), (threads > 0).then(|| Crew::new(threads).unwrap()));
    let settings = LiveSettings::new(Sharding::new([1; 16], 64), SECOND, SECOND / 4);
    let mut live =
        LiveFeed::new(LiveSettings { room, sealing_threads: threads, ..settings }, clocks(start), start);
    for round in frames.chunks(round_frames) {
        let some = |places: Range<usize>| round[places].iter().map(Owned::captured);
        let end_time = round.iter().rev().take(2).map(|frame| frame.time).min().unwrap();
        live.handle_clocks(clocks(end_time));
        match &crew {
            Some(crew) => crew.push(&mut live, round.len(), some),
            None => live.handle_round(Round::of(some(0..round.len()))),
        }
        live.handle_round(Round::reaching(end_time));
    }
    let end = live.close();
    Made { batches: end.batches, strays: end.strays, counters: format!("{:?}", end.counters) }
}

/// Returns what any number of threads make of the frames.
fn assert_same_with_help(frames: &[Owned], round_frames: usize) -> Made {
    assert_same_in_room(frames, round_frames, StepRoom::DEFAULT)
}

fn assert_same_in_room(frames: &[Owned], round_frames: usize, room: StepRoom) -> Made {
    static NAMED: Once = Once::new();
    NAMED.call_once(|| crosstap_packet::name_tunnel_ends(vec!["192.0.2.0/30".parse().unwrap()]));
    let alone = feed(frames, round_frames, room, 0);
    for threads in 1..=MOST_THREADS {
        assert!(feed(frames, round_frames, room, threads) == alone, "with {threads} more threads");
    }
    alone
}

fn packets(batches: &[Batch]) -> usize {
    batches.iter().map(|batch| batch.packets() as usize).sum()
}

/// The seconds of the minute in which lossy batches end, apart from those at the feed's start and stop.
fn gaps(made: &Made) -> Vec<u64> {
    let inner = &made.batches[1..made.batches.len() - 1];
    inner.iter().filter(|batch| batch.lossy).map(|batch| batch.to.since_zero().as_secs() % 60).collect()
}

#[test]
fn an_elephant_among_other_traffic_in_rounds_that_exceed_the_pieces() {
    let frames = generate("elephant,taps=1,pps=500k,established=1k,duration=60ms");
    assert_eq!(packets(&assert_same_with_help(&frames, 150_000).batches), frames.len());
}

#[test]
fn steps_that_get_every_kind_of_thread_whole_and_in_parts() {
    let mut frames = generate("carrier,taps=1,pps=500k,established=5k,duration=1600ms");
    // These end stretches of every length, and pass the crew by.
    for at in (1..800).map(|count| count * count) {
        frames[at].restamped = true;
    }
    let [whole, in_parts] = [usize::MAX, 8 << 20].map(|enough_bytes| {
        assert_same_in_room(&frames, 50_000, StepRoom { enough_bytes, ..StepRoom::DEFAULT })
    });
    assert!(whole != in_parts, "joining parts changes the order of runs");
    assert_eq!([packets(&whole.batches), packets(&in_parts.batches)], [frames.len(); 2]);
}

#[test]
fn odd_frames_of_every_kind_and_a_dark_mirror() {
    let mut frames = generate("demo,taps=1,pps=8k,established=300,duration=10s");
    frames.retain(|frame| !(5..7).contains(&(frame.time.since_zero().as_secs() % 60)));
    for (at, frame) in frames.iter_mut().enumerate() {
        match at % 997 {
            100 => frame.time -= Micros::from_micros(700),
            200 => frame.restamped = true,
            300..320 => frame.segment_len = NonZeroU16::new(500),
            400..420 => frame.data[12..14].copy_from_slice(&[8, 6]),
            500..520 => drop(frame.data.splice(12..12, [0x81, 0, 0, 1])),
            600..700 => frame.wrap_in_vxlan(2),
            700..710 => frame.wrap_in_vxlan(200),
            _ => {}
        }
    }
    frames[5].data.truncate(40);
    frames[50].time += 3600 * SECOND;
    let made = assert_same_with_help(&frames, 9000);
    // The frame from the future leaves a gap up to the end of its round, and the darkness one from the frame before it.
    assert_eq!((gaps(&made), packets(&made.strays)), (vec![1, 2, 5, 7, 8], 1));
}

#[test]
fn erspan_frames_that_overtake_each_other_or_are_lost() {
    let mut frames = generate("demo,taps=1,pps=8k,established=300,duration=4s");
    for (frame, number) in frames.iter_mut().zip(0u32..) {
        frame.wrap(
            2,
            47,
            [[0x10, 0, 0x88, 0xbe], number.to_be_bytes(), [0x10, 0, 0, 1], [0; 4]].as_flattened(),
        );
    }
    // These pairs lie across the ends of pieces.
    for at in (PIECE_FRAMES..frames.len()).step_by(PIECE_FRAMES) {
        frames[at - 1].time = frames[at].time;
        frames.swap(at - 1, at);
    }
    frames.remove(frames.partition_point(|frame| frame.time.since_zero() % MINUTE < 5 * SECOND / 2));
    let made = assert_same_with_help(&frames, 8 * PIECE_FRAMES);
    assert_eq!((gaps(&made), packets(&made.batches)), (vec![3], frames.len()));
}

#[test]
fn a_tunnel_that_goes_dark_while_plain_traffic_goes_on() {
    let mut frames = generate("demo,taps=1,pps=8k,established=300,duration=10s");
    for (at, frame) in frames.iter_mut().enumerate() {
        if at % 5 == 0 && !(5..7).contains(&(frame.time.since_zero().as_secs() % 60)) {
            let protocol_at = if frame.data[12] == 8 { 23 } else { 20 };
            frame.data[protocol_at] = 17;
        }
    }
    let tunnelled =
        frames.iter_mut().filter(|frame| !(5..7).contains(&(frame.time.since_zero().as_secs() % 60)));
    tunnelled.for_each(|frame| frame.wrap_in_vxlan(2));
    assert_eq!(gaps(&assert_same_with_help(&frames, 9000)), [5, 6, 7, 8]);
}
