//! Trains must leave exactly the state that the general path would, with any vector instructions.

use std::collections::BTreeMap;

use crosstap_capture::CaptureFile;
use crosstap_packet::batch::{KeyLanes, KeyPackets, SegmentBatch};
use crosstap_packet::{Flags, FlowKey, Frame, Marks, Parser, Segment, Side, TapId, vector_levels};
use crosstap_record::Record;
use crosstap_tcp::{Bound, Connection, Packets, Rules};
use crosstap_timing::{CaptureTime, Micros};
use crosstap_traffic::{Block, Profile, Traffic};
use rand::prelude::*;

use crate::cut_options::{Shown, cut_at};
use crate::fast_path::{capture, conversation};
use crate::random::{self, seeds};
use crate::script::*;

/// Holds the two paths against each other, and counts what trains took.
#[derive(Default)]
struct Comparison {
    batch: SegmentBatch,
    packets: usize,
    in_trains: usize,
}

struct Counting<'a>(KeyLanes<'a>, &'a mut usize);

impl Packets for Counting<'_> {
    fn left(&self) -> usize {
        self.0.left()
    }

    fn next_time(&self, bound: Bound) -> Option<CaptureTime> {
        self.0.next_time(bound)
    }

    fn offer(&mut self, take: impl FnOnce(TapId, &Segment) -> bool) -> bool {
        self.0.offer(take)
    }

    fn offer_lanes(&mut self, take: impl FnOnce(&mut KeyLanes) -> usize) -> usize {
        let taken = take(&mut self.0);
        *self.1 += taken;
        taken
    }
}

impl Comparison {
    /// Cuts one key's `sightings` into batches and calls at random, and compares the whole state after each call.
    fn run(&mut self, mut sightings: Vec<Sighting>, rules: &Rules, rng: &mut StdRng, name: &str) {
        sightings.sort_by_key(|sighting| (sighting.segment.time, sighting.tap));
        let Some((first, mut rest)) = sightings.split_first() else { return };
        let mut general = Connection::open(first.tap, &first.segment, rules);
        let mut taken_in_trains = general.clone();
        self.packets += rest.len();
        while !rest.is_empty() {
            let mut lanes = lanes_of(&mut self.batch, &rest[..rest.len().min(rng.random_range(1..2_000))]);
            lanes.level = *vector_levels().choose(rng).unwrap();
            let packets = &mut Counting(lanes, &mut self.in_trains);
            while packets.left() > 0 {
                let longest = *[20, 100, 2_000].choose(rng).unwrap();
                let count = packets.left().min(rng.random_range(1..longest));
                let bound = match rng.random() {
                    true => Bound { packets: count, ..Bound::NONE },
                    false => Bound { last: rest[count - 1].segment.time, ..Bound::NONE },
                };
                let offered = rest[..packets.left()].partition_point(|next| bound.is_timely(&next.segment));
                let offered = &rest[..offered.min(bound.packets)];
                let fitting = offered.iter().take_while(|Sighting { tap, segment }| {
                    let fit = general.fit(*tap, segment, rules);
                    fit.map(|_| general.observe_by_general_path(*tap, segment, rules)).is_some()
                });
                let (expected, taken) = (fitting.count(), taken_in_trains.observe(packets, bound, rules));
                assert_eq!(
                    (taken, &taken_in_trains),
                    (expected, &general),
                    "{name}, from {:?}",
                    rest[0].segment
                );
                rest = &rest[taken..];
                if taken < offered.len() {
                    let (tap, segment) = packets.pop(Bound::NONE).unwrap();
                    assert_eq!((tap, segment), (rest[0].tap, rest[0].segment), "{name}");
                    rest = &rest[1..];
                    if segment.flags == Flags::SYN || rng.random_bool(0.1) {
                        general = Connection::open(tap, &segment, rules);
                        taken_in_trains = general.clone();
                    }
                }
            }
        }
    }

    #[track_caller]
    fn assert_share(&self, least_percent: usize) {
        let Comparison { packets, in_trains, .. } = self;
        assert!(100 * in_trains > least_percent * packets, "trains took only {in_trains} of {packets}");
    }
}

/// Gives a connection those of `sightings` that fit it. They are in time order.
pub fn observe_in_lanes(connection: &mut Connection, sightings: &[Sighting], batch: &mut SegmentBatch) {
    if !sightings.is_empty() {
        let lanes = &mut lanes_of(batch, sightings);
        while lanes.left() > 0 {
            connection.observe(lanes, Bound::NONE, &RULES);
            lanes.pop(Bound::NONE);
        }
    }
}

fn lanes_of<'a>(batch: &'a mut SegmentBatch, sightings: &[Sighting]) -> KeyLanes<'a> {
    let mut by_tap = BTreeMap::<TapId, Vec<Segment>>::new();
    sightings.iter().for_each(|sighting| by_tap.entry(sighting.tap).or_default().push(sighting.segment));
    batch.clear(sightings[0].segment.time);
    // An empty run ends a tap's lanes, as the end of a piece does in a slice.
    let piece = [30, 256, usize::MAX][sightings.len() % 3];
    let pieces = by_tap.iter().flat_map(|(&tap, segments)| segments.chunks(piece).map(move |own| (tap, own)));
    let mut runs = Vec::from_iter(pieces.flat_map(|(tap, own)| [(tap, own), (tap, &[])]));
    assert!(batch.push_runs_as_lanes(&KEY, &mut runs));
    let KeyPackets::Lanes(lanes) = batch.packets(0).1 else { panic!("it has lanes") };
    lanes
}

/// Among many that say nothing of the frame, one ACK covers its first segment: a whole one, or one that has shrunk.
#[test]
fn both_paths_agree_on_what_acks_say_of_a_resent_frame() {
    let mut comparison = Comparison::default();
    for (first_bytes, has_counts) in [(1_460, true), (1_200, false)] {
        let frame = |ms: f64, index: u32| client(ms, "A", 1_000 + 4_380 * index, 5_000, 4_380);
        let acked = |index: u32| [0, first_bytes, 4_380][index as usize / 30];
        let ack = |index: u32| server(410.0 + f64::from(index), "A", 5_000, 1_000 + acked(index), 0);
        let opening = handshake().into_iter().map(|own| own.with(|own| own.mss = 1_460));
        let sent = opening.chain([frame(100.0, 0), frame(101.0, 1), frame(400.0, 0)]).chain((0..90).map(ack));
        let shown = dressed(sent.collect(), Headers::Ids);
        assert_eq!(record(&shown).c2s.retransmissions.is_some(), has_counts);
        for seed in 0..20 {
            comparison.run(shown.clone(), &RULES, &mut StdRng::seed_from_u64(seed), &format!("seed {seed}"));
        }
    }
    comparison.assert_share(70);
}

#[test]
fn both_paths_agree_where_taps_cut_off_sacks() {
    let (mut comparison, mut nulls) = (Comparison::default(), 0);
    for seed in 0..300 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut sent = transfer(rng);
        for own in sent.iter_mut().filter(|own| own.segment.flags == Flags::ACK && own.segment.len == 0) {
            let (start, marks) = *[(-100, Marks::DSACK), (100, Marks::SACK)].choose(rng).unwrap();
            let start = own.segment.ack.wrapping_add_signed(start);
            if rng.random_bool(0.1) {
                *own = own.sacking(start, start.wrapping_add(100), marks);
            }
        }
        let mut shown = [Side::Low, Side::High].map(|side| in_series(&sent, side, rng)).concat();
        let taps = Vec::from_iter((0..8).filter(|_| rng.random_bool(0.5)));
        shown = cut_at(&taps, *[Shown::LeftEdge, Shown::NoEdge].choose(rng).unwrap(), shown);
        let is_open = |own: &Record| own.s2c.retransmissions.is_some() && own.s2c.lost_after_tap.is_none();
        nulls += records(&shown).iter().filter(|own| own.c2s.sightings > 0 && is_open(own)).count();
        comparison.run(shown, &RULES, rng, &format!("seed {seed}"));
    }
    assert!(nulls > 10, "{nulls}");
}

/// Drops, doubles or changes a `share` of the sightings.
fn damage(sightings: &mut Vec<Sighting>, share: f64, rng: &mut StdRng) {
    for _ in 0..(sightings.len() as f64 * share + rng.random::<f64>()) as usize {
        let at = rng.random_range(0..sightings.len());
        let (segment, bit) = (&mut sightings[at].segment, rng.random_range(0..32));
        match rng.random_range(0..12) {
            0 => _ = sightings.remove(at),
            1 => sightings.push(sightings[at]),
            2 => segment.seq ^= 1 << bit,
            3 => segment.ack ^= 1 << bit,
            4 => segment.ts_val ^= 1 << bit,
            5 => segment.ts_ecr ^= 1 << bit,
            6 => segment.len ^= 1 << (bit % 20),
            7 => segment.ip_id ^= 1 << (bit % 16),
            8 => segment.flags.0 ^= 1 << (bit % 8),
            9 => segment.marks.0 ^= 1 << (bit % 5),
            10 => segment.ttl ^= 1 << (bit % 8),
            _ => segment.window = 0,
        }
    }
}

/// A long transfer, either way or both, with little loss. Its numbers and times pass the points where they wrap.
fn transfer(rng: &mut StdRng) -> Vec<Sighting> {
    let mut sent = if rng.random_bool(0.7) { handshake() } else { Vec::new() };
    let (id_step, has_stamps) = (*[0, 1, 1, 9_000].choose(rng).unwrap(), rng.random_bool(0.7));
    let data_shares = *[[1.0, 0.0], [0.0, 1.0], [0.02, 0.95], [0.5, 0.5]].choose(rng).unwrap();
    let size = *[100, 1_448, 1_448, 60_000].choose(rng).unwrap();
    let pauses_ms = *[[0.0, 0.001, 0.01], [0.01, 0.4, 3.0], [0.4, 3.0, 60.0]].choose(rng).unwrap();
    let (mut ms, mut ids, mut heard) = (50.0, [7u16, 65_500], [0; 2]);
    // The end and the timestamp of all that each side has sent.
    let mut history = [vec![(1_000u32, 0)], vec![(5_000, 0)]];
    for _ in 0..rng.random_range(50..400) {
        ms += if rng.random_bool(0.005) { 700.0 } else { *pauses_ms.choose(rng).unwrap() };
        let from = usize::from(rng.random_bool(0.5));
        heard[from] = (heard[from] + rng.random_range(0..3)).min(history[1 - from].len() - 1);
        let ((next, _), (ack, echo)) = (*history[from].last().unwrap(), history[1 - from][heard[from]]);
        let len = size * u32::from(rng.random_bool(data_shares[from]));
        let seq = if rng.random_bool(0.01) { history[from].choose(rng).unwrap().0 } else { next };
        history[from].push((next.max(seq + len), ms as u32));
        ids[from] = ids[from].wrapping_add(if rng.random_bool(0.3) { id_step } else { 1 });
        let mut sighting = [client, server][from](ms, "A", seq, ack, len).id(ids[from] * id_step.min(1));
        if has_stamps {
            sighting = sighting.stamped(ms as u32, echo);
        }
        if rng.random_bool(0.03) {
            sighting.segment.marks = sighting.segment.marks | Marks::SACK;
        }
        sent.push(sighting);
    }
    let mut shift = |most: u32| rng.random_range(0..most).wrapping_neg();
    let (numbers, stamps, time_us) = ([shift(400 * size), shift(400 * size)], shift(4_000), shift(4_000_000));
    let start = sent[0].segment.time;
    for Sighting { segment, .. } in &mut sent {
        segment.seq = segment.seq.wrapping_add(numbers[segment.sender as usize]);
        segment.ack = segment.ack.wrapping_add(numbers[segment.sender.other() as usize]);
        segment.time = CaptureTime::from_micros(u64::from(time_us) + (1 << 40)) + (segment.time - start);
        if segment.marks.any(Marks::TIMESTAMPS) {
            (segment.ts_val, segment.ts_ecr) =
                (segment.ts_val.wrapping_add(stamps), segment.ts_ecr.wrapping_add(stamps));
        }
    }
    sent
}

/// One direction at up to three taps in series, with their own clocks. A tap may fall silent for a while, or for good.
fn in_series(sent: &[Sighting], side: Side, rng: &mut StdRng) -> Vec<Sighting> {
    let (mut shown, first_tap) = (Vec::new(), 4 * rng.random_range(0..2));
    for hop in 0..*[0, 1, 1, 1, 2, 2, 2, 3].choose(rng).unwrap() {
        let offset_ms = *[0.0, 0.0, 0.2, -3.0, 40.0, -250.0, 250.0].choose(rng).unwrap();
        let start = rng.random_range(0..3 * sent.len());
        let silent = start..start + if rng.random_bool(0.7) { rng.random_range(1..100) } else { sent.len() };
        let seen =
            sent.iter().enumerate().filter(|(at, own)| own.segment.sender == side && !silent.contains(at));
        shown.extend(
            seen.map(|(_, own)| own.at(first_tap + hop).later(offset_ms).with(|own| own.ttl -= hop as u8)),
        );
    }
    shown
}

#[test]
fn both_paths_agree_on_long_transfers_with_skew_and_damage() {
    let mut comparison = Comparison::default();
    for (seed, mut rng) in seeds() {
        let rules = Rules {
            max_skew: Micros::from_millis(*[0, 250].choose(&mut rng).unwrap()),
            idle_timeout: Micros::from_millis(*[650, 18_000, 18_000].choose(&mut rng).unwrap()),
            ..RULES
        };
        let mut sent = transfer(&mut rng);
        damage(&mut sent, 0.005, &mut rng);
        let mut sightings = [Side::Low, Side::High].map(|side| in_series(&sent, side, &mut rng)).concat();
        damage(&mut sightings, *[0.0, 0.01].choose(&mut rng).unwrap(), &mut rng);
        comparison.run(sightings, &rules, &mut rng, &format!("seed {seed}"));
    }
    comparison.assert_share(40);
}

#[test]
fn both_paths_agree_on_mirrors_spraying_loss_and_nonsense() {
    let mut comparison = Comparison::default();
    for (seed, mut rng) in seeds() {
        let sent = if seed % 4 == 0 { transfer(&mut rng) } else { conversation(&mut rng) };
        let captured = [Side::Low, Side::High].map(|side| capture(&sent, side, &mut rng)).concat();
        for sightings in [captured, random::sightings(&mut rng)] {
            comparison.run(sightings, &RULES, &mut rng, &format!("seed {seed}"));
        }
    }
    comparison.assert_share(5);
}

#[derive(Default)]
struct Flows {
    parser: Parser,
    by_key: BTreeMap<FlowKey, Vec<Sighting>>,
}

impl Flows {
    fn push(&mut self, tap: usize, frame: &Frame) {
        if let Ok(packet) = self.parser.parse(frame) {
            self.by_key
                .entry(packet.key)
                .or_default()
                .push(Sighting { tap: tap as TapId, segment: packet.segment });
        }
    }
}

#[test]
fn both_paths_agree_on_generated_traffic() {
    let (mut comparison, rng) = (Comparison::default(), &mut StdRng::seed_from_u64(1));
    for (settings, share) in [("seed=1", 0.0), ("clock-skew=250ms", 0.0), ("loss=3%,clock-skew=5ms", 0.003)] {
        let profile: Profile = format!("carrier,taps=7,pps=30k,duration=6s,{settings}").parse().unwrap();
        let (traffic, mut flows, mut block) = (Traffic::new(&profile), Flows::default(), Block::default());
        for tap in 0..profile.taps() {
            let mut source = traffic.tap(tap);
            while source.fill(&mut block) {
                block.frames().for_each(|frame| flows.push(tap, &frame));
            }
        }
        for mut sightings in flows.by_key.into_values() {
            damage(&mut sightings, share, rng);
            comparison.run(sightings, &RULES, rng, settings);
        }
    }
    comparison.assert_share(75);
}

#[test]
fn both_paths_agree_on_the_lab_captures() {
    let Some(captures) = crosstap_testkit::captures() else { return };
    let (mut comparison, rng) = (Comparison::default(), &mut StdRng::seed_from_u64(1));
    let list = |folder: &std::path::Path| {
        let entries = std::fs::read_dir(folder).into_iter().flatten();
        std::collections::BTreeSet::from_iter(entries.map(|entry| entry.unwrap().path()))
    };
    for scenario in list(&captures.join("lab")) {
        let mut flows = Flows::default();
        let files = list(&scenario).into_iter().filter(|path| path.to_string_lossy().contains(".pcap"));
        for (tap, path) in files.enumerate() {
            let mut file = CaptureFile::open(&path).unwrap();
            while let Some(frame) = file.next_frame().unwrap() {
                flows.push(tap, &frame);
            }
        }
        for sightings in flows.by_key.into_values() {
            comparison.run(sightings, &RULES, rng, &scenario.to_string_lossy());
        }
    }
    comparison.assert_share(85);
}
