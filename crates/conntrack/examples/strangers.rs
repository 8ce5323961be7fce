//! Searches for the connection whose packets cost a tracker most.
//!
//!     cargo run --release -p crosstap-conntrack --example strangers -- 0..2000
//!
//! Each seed is one pair of ports that goes through some phases, with any number of taps and TTLs, holes and repeats, at a rate
//! that is no flood. This prints the worst phase of each. `.ci/count-instructions.py` counts the instructions of `analyse`.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crosstap_conntrack::{Tracker, TrackerScratch};
use crosstap_packet::{Flags, FlowKey, Marks, Packet, Segment, Side, TapId};
use crosstap_record::Record;
use crosstap_slice::Encoder;
use crosstap_tcp::Rules;
use crosstap_timing::{CaptureTime, Micros};
use rand::prelude::*;

const START: CaptureTime = CaptureTime::from_secs(1_800_000_000);
const RULES: Rules = Rules {
    idle_timeout: Micros::from_secs(18),
    resume_window: Micros::from_secs(600),
    max_skew: Micros::from_millis(250),
};
const PHASES: usize = 4;

#[derive(Debug)]
struct Stranger {
    /// Each tap and TTL at which its client's packets can show, in the order of their way.
    #[allow(dead_code)]
    layout: (u16, u8, u8),
    spacing: Micros,
    has_ids: bool,
    /// Timestamps tick once in so many segments.
    tick: Option<u32>,
}

#[derive(Debug)]
struct Phase {
    packets: usize,
    len: u32,
    /// The chances that a segment skips bytes, that it repeats some, that it is answered, and that it begins a new connection.
    skips: f64,
    repeats: f64,
    answers: f64,
    begins: f64,
    /// A repeat goes back by up to so many bytes, and an answer by so many.
    reach: u32,
    unacked: u32,
    /// The chance that a vantage misses a segment, and that it shows one twice. The last has its own chance of missing one.
    misses: f64,
    doubles: f64,
    last_misses: f64,
    is_reversed: bool,
}

struct Sender {
    rng: StdRng,
    vantages: Vec<(TapId, u8)>,
    now: CaptureTime,
    isn: u32,
    sent: u32,
    segments: u32,
    by_tap: BTreeMap<TapId, Vec<Packet>>,
    packets: usize,
}

fn one_of<T: Copy>(rng: &mut StdRng, all: &[T]) -> T {
    *all.choose(rng).expect("there are some")
}

impl Phase {
    fn random(rng: &mut StdRng) -> Phase {
        Phase {
            packets: one_of(rng, &[300, 4000, 30_000]),
            len: one_of(rng, &[2, 100, 1448]),
            skips: one_of(rng, &[0.0, 0.0, 0.01, 1.0]),
            repeats: one_of(rng, &[0.0, 0.0, 0.02, 0.5, 1.0]),
            answers: one_of(rng, &[0.0, 0.0, 0.05, 1.0]),
            begins: one_of(rng, &[0.0, 0.0, 0.0, 0.0, 0.01]),
            reach: one_of(rng, &[3000, 100_000, u32::MAX]),
            unacked: one_of(rng, &[0, 100_000, u32::MAX]),
            misses: one_of(rng, &[0.0, 0.0, 0.05, 0.33, 0.9]),
            doubles: one_of(rng, &[0.0, 0.0, 0.0, 0.1, 1.0]),
            last_misses: one_of(rng, &[0.0, 0.33, 1.0]),
            is_reversed: rng.random_bool(0.25),
        }
    }
}

impl Sender {
    fn show(&mut self, stranger: &Stranger, (tap, ttl): (TapId, u8), mut segment: Segment) {
        (self.now, self.packets) = (self.now + stranger.spacing, self.packets + 1);
        (segment.time, segment.ttl, segment.window) = (self.now, ttl, 60_000);
        segment.ip_id = if stranger.has_ids { self.segments as u16 } else { 0 };
        if let Some(tick) = stranger.tick {
            segment.marks = segment.marks | Marks::TIMESTAMPS;
            (segment.ts_val, segment.ts_ecr) = (5000 + self.segments / tick, 5000 + self.segments / tick);
        }
        let key = FlowKey::V4([172, 16, 0, 1, 156, 64, 198, 51, 100, 9, 1, 187]);
        self.by_tap.entry(tap).or_default().push(Packet { key, segment });
    }

    fn send(&mut self, stranger: &Stranger, phase: &Phase, segment: Segment) {
        self.segments += 1;
        let mut way = Vec::from_iter(self.vantages.iter().copied().enumerate());
        if phase.is_reversed != (segment.sender == Side::High) {
            way.reverse();
        }
        for (at, (tap, ttl)) in way {
            let misses =
                if at > 0 && at + 1 == self.vantages.len() { phase.last_misses } else { phase.misses };
            let copies =
                u8::from(!self.rng.random_bool(misses)) << u8::from(self.rng.random_bool(phase.doubles));
            let ttl = if segment.sender == Side::Low { ttl } else { 255 - ttl };
            (0..copies).for_each(|_| self.show(stranger, (tap, ttl), segment));
        }
    }

    fn begin(&mut self, stranger: &Stranger, phase: &Phase) {
        (self.isn, self.sent) = (self.rng.random(), 0);
        let syn =
            Segment { seq: self.isn.wrapping_sub(1), flags: Flags::SYN, mss: 1460, ..Segment::default() };
        let flags = Flags::SYN | Flags::ACK;
        let answer =
            Segment { seq: (!self.isn).wrapping_sub(1), ack: self.isn, flags, sender: Side::High, ..syn };
        [syn, answer].into_iter().for_each(|segment| self.send(stranger, phase, segment));
    }

    fn go_on(&mut self, stranger: &Stranger, phase: &Phase) {
        if self.segments == 0 || self.rng.random_bool(phase.begins) {
            self.begin(stranger, phase);
        }
        let earlier =
            self.sent - self.rng.random_range(0..=self.sent.min(phase.reach)) / phase.len * phase.len;
        let at = if self.rng.random_bool(phase.repeats) {
            earlier
        } else {
            self.sent + u32::from(self.rng.random_bool(phase.skips)) * phase.len
        };
        self.sent = self.sent.max(at + phase.len);
        let (isn, flags) = (self.isn, Flags::ACK);
        let data =
            Segment { seq: isn.wrapping_add(at), ack: !isn, len: phase.len, flags, ..Segment::default() };
        self.send(stranger, phase, data);
        if self.rng.random_bool(phase.answers) {
            let ack = isn.wrapping_add(self.sent.saturating_sub(phase.unacked));
            let mut answer = Segment { seq: !isn, ack, flags, sender: Side::High, ..Segment::default() };
            if at == earlier {
                answer.marks = Marks::SACK;
                (answer.sack_start, answer.sack_end) = (data.seq, data.seq.wrapping_add(data.len));
            }
            self.send(stranger, phase, answer);
        }
    }
}

#[inline(never)]
fn analyse(tracker: &mut Tracker, step: std::ops::Range<CaptureTime>, slices: &[(TapId, &[u8])]) {
    let end = step.end;
    tracker.analyse(&mut TrackerScratch::default(), step, slices, &mut |_: &Record| {});
    tracker.advance(end, &mut |_: &Record| {});
}

fn run(seed: u64) {
    let mut rng = StdRng::seed_from_u64(seed);
    let layout @ (taps, ttls, hops) = (
        one_of(&mut rng, &[1, 1, 2, 3, 4, 8, 20, 62]),
        one_of(&mut rng, &[1, 4]),
        one_of(&mut rng, &[0, 1, 2]),
    );
    let vantages = (0..taps).flat_map(|tap| (0..ttls).map(move |more| (tap, 200 - tap as u8 * hops - more)));
    let stranger = Stranger {
        layout,
        spacing: Micros::from_micros(one_of(&mut rng, &[11, 50, 400])),
        has_ids: rng.random(),
        tick: one_of(&mut rng, &[None, Some(1), Some(20), Some(u32::MAX)]),
    };
    let phases: [Phase; PHASES] = std::array::from_fn(|_| Phase::random(&mut rng));
    let (vantages, by_tap) = (vantages.collect(), BTreeMap::new());
    let mut sender = Sender { rng, vantages, now: START, isn: 0, sent: 0, segments: 0, by_tap, packets: 0 };
    let (mut tracker, mut encoder) = (Tracker::new(RULES, [7; 16]), Encoder::default());
    let (mut worst, mut all_packets) = ((Duration::ZERO, 0), 0);
    for (number, phase) in phases.iter().enumerate() {
        let mut took = Duration::ZERO;
        sender.packets = 0;
        while sender.packets < phase.packets {
            let (start, until) = (sender.now, phase.packets.min(sender.packets + 2000));
            while sender.packets < until {
                sender.go_on(&stranger, phase);
            }
            sender.now += stranger.spacing;
            let by_tap = std::mem::take(&mut sender.by_tap).into_iter();
            let encoded =
                Vec::from_iter(by_tap.map(|(tap, all)| (tap, encoder.encode(&all, start).to_vec())));
            let slices = Vec::from_iter(encoded.iter().map(|(tap, bytes)| (*tap, &bytes[..])));
            let began = Instant::now();
            analyse(&mut tracker, start..sender.now, &slices);
            took += began.elapsed();
        }
        worst = worst.max((took / sender.packets.max(2000) as u32, number));
        all_packets += sender.packets;
    }
    let (each_ns, phase) = (worst.0.as_nanos(), &phases[worst.1]);
    println!("{each_ns} ns a packet, seed {seed}, {all_packets} packets in all: {stranger:?} {phase:?}");
}

fn main() {
    for seeds in std::env::args().skip(1) {
        let number = |text: &str| text.parse::<u64>().expect("a seed, or two with .. between them");
        match seeds.split_once("..") {
            Some((first, end)) => (number(first)..number(end)).for_each(run),
            None => run(number(&seeds)),
        }
    }
}
