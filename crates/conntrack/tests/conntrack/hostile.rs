//! Whatever the packets are, each is in exactly one record.

use std::collections::BTreeMap;

use crosstap_packet::{Flags, FlowKey, Marks, Packet, Segment, Side, TapId};
use crosstap_record::Record;
use crosstap_timing::{CaptureTime, MICROSECOND, Micros};
use rand::prelude::*;

use crate::drive::{Plan, end_of};
use crate::sums::Sums;
use crate::traffic::{Sighting, TAPS, at_one_tap, in_order, key};
use crate::{IDLE, MS, START, WINDOW, random_below, seeds};

#[test]
fn every_sighting_and_byte_of_hostile_traffic_is_in_exactly_one_record() {
    for seed in seeds(1_500) {
        let mut rng = StdRng::seed_from_u64(seed);
        let sightings = hostile(&mut rng);
        let budget_bytes = pick(&mut rng, &[usize::MAX, usize::MAX, 14_000, 30_000]);
        let plan = Plan { budget_bytes, ..Plan::random(&mut rng) };
        let end = end_of(&sightings);
        let from = START + random_below(&mut rng, end - START);
        let outages = [(rng.random_range(0..TAPS), from..from + 300 * MS)];
        let (records, sums) = plan.run_unchecked(&sightings, &outages[..rng.random_range(0..2)], end);
        assert_eq!(sums.totals(), Sums::of(&records).totals(), "{seed} {plan:?}");
        assert_eq!(recorded(&records), sent(&sightings), "{seed} {plan:?}");
    }
}

#[test]
fn a_scrubbers_two_challenges_and_their_reset_are_in_the_clients_record() {
    const COOKIE: u32 = 0x4000_0000;
    let packet = |ms: u64, sender, flags, seq, ack| Packet {
        key: key(1),
        segment: Segment { seq, ack, ..blank(START + ms * MS, sender, flags) },
    };
    let sightings = at_one_tap([
        packet(0, Side::Low, Flags::SYN, 70, 0),
        packet(1, Side::High, Flags::SYN | Flags::ACK, 300, COOKIE),
        packet(1_000, Side::Low, Flags::SYN, 70, 0),
        packet(1_001, Side::High, Flags::SYN | Flags::ACK, 800_000_000, COOKIE),
        packet(1_030, Side::Low, Flags::RST, COOKIE, 0),
    ]);
    let records = Plan::random(&mut StdRng::seed_from_u64(0)).run(&sightings, &[], end_of(&sightings));
    let counts: Vec<_> = records.iter().map(|record| (record.c2s.sightings, record.s2c.sightings)).collect();
    assert_eq!(counts, [(3, 2)]);
}

/// The sightings and bytes of each key's senders.
type Totals = BTreeMap<(FlowKey, usize), (u64, u64)>;

fn totals(counts: impl Iterator<Item = (FlowKey, Side, u64, u64)>) -> Totals {
    let mut totals = Totals::new();
    for (key, sender, sightings, bytes) in counts.filter(|&(.., sightings, bytes)| sightings + bytes > 0) {
        let total = totals.entry((key, sender as usize)).or_default();
        *total = (total.0 + sightings, total.1 + bytes);
    }
    totals
}

fn sent(sightings: &[Sighting]) -> Totals {
    totals(sightings.iter().map(|(_, Packet { key, segment })| (*key, segment.sender, 1, segment.len.into())))
}

fn recorded(records: &[Record]) -> Totals {
    totals(records.iter().flat_map(|record| {
        let (key, client) = FlowKey::of(record.client, record.server).unwrap();
        [(client, &record.c2s), (client.other(), &record.s2c)]
            .map(|(sender, direction)| (key, sender, direction.sightings, direction.sighted_bytes))
    }))
}

fn pick<T: Copy>(rng: &mut StdRng, choices: &[T]) -> T {
    *choices.choose(rng).unwrap()
}

fn blank(time: CaptureTime, sender: Side, flags: Flags) -> Segment {
    Segment { time, sender, flags, window: 1_000, ttl: 60, ..Segment::default() }
}

/// Segments in no sensible order, on keys that many connections share. Their numbers come from a few, so that they
/// keep answering, repeating and contradicting each other.
fn hostile(rng: &mut StdRng) -> Vec<Sighting> {
    let syn_ack = Flags::SYN | Flags::ACK;
    let handshakes = [Flags::SYN, syn_ack, syn_ack, Flags::RST];
    let others = [Flags::ACK, Flags::ACK, Flags::ACK, Flags::FIN | Flags::ACK, Flags::RST | Flags::ACK];
    let (handshake_share, wild_share) = (pick(rng, &[0.1, 0.5, 1.0]), pick(rng, &[0.0, 0.03, 0.3]));
    let (keys, taps): (u32, TapId) = (pick(rng, &[1, 2, 12, 100]), pick(rng, &[1, 1, 2, TAPS]));
    let pace = pick(rng, &[20 * MICROSECOND, 2 * MS, 100 * MS]);
    let mut numbers: Vec<u32> = (0..pick(rng, &[3, 6, 90])).map(|_| rng.random()).collect();
    let (reply_share, copies) = (pick(rng, &[0.0, 0.8]), pick(rng, &[&[1][..], &[1, 1, 1, 1, 2, 3]]));
    let (mut now, mut sightings) = (START, Vec::<Sighting>::new());
    for _ in 0..pick(rng, &[20, 100, 400]) {
        now += match rng.random_range(0..60) {
            0 => pick(rng, &[IDLE - MICROSECOND, IDLE, IDLE + WINDOW / 2, IDLE + WINDOW]),
            _ => random_below(rng, pace),
        };
        let flags =
            if rng.random_bool(handshake_share) { pick(rng, &handshakes) } else { pick(rng, &others) };
        let is_handshake = handshakes.contains(&flags);
        let is_high = if is_handshake { flags == syn_ack } else { rng.random() };
        let sender = if is_high ^ rng.random_bool(wild_share) { Side::High } else { Side::Low };
        let (own, peers) = (rng.random_range(0..numbers.len()), pick(rng, &numbers));
        let mut segment = Segment {
            seq: numbers[own].wrapping_sub(flags.any(Flags::SYN).into()),
            ack: if flags.any(Flags::ACK) { peers } else { 0 },
            len: if is_handshake { 0 } else { pick(rng, &[0, 1, 1_400, 60_000]) },
            ..blank(now, sender, flags)
        };
        if rng.random_bool(wild_share) {
            spoil(rng, &mut segment);
        }
        let mut key = key(rng.random_range(0..keys));
        if let Some((_, last)) = sightings.last().filter(|_| rng.random_bool(reply_share)) {
            // It takes up the last packet's acknowledgement, as its repeat or its answer would.
            key = last.key;
            *if sender == last.segment.sender { &mut segment.ack } else { &mut segment.seq } =
                last.segment.ack;
        }
        // Data often comes in runs.
        for _ in 0..if segment.len > 0 { pick(rng, &[1, 1, 5]) } else { 1 } {
            for copy in 0..pick(rng, copies) {
                let (delay, hops) =
                    (pick(rng, &[Micros::ZERO, 300 * MICROSECOND, 40 * MS]), rng.random_range(0..=copy));
                let (time, ttl) = (now + u64::from(copy) * delay, segment.ttl.saturating_sub(hops));
                let segment = Segment { time, ttl, ..segment };
                sightings.push((rng.random_range(0..taps), Packet { key, segment }));
            }
            segment.seq = segment.seq.wrapping_add(segment.len);
        }
        if segment.len > 0 && rng.random_bool(0.8) {
            numbers[own] = segment.seq;
        }
    }
    in_order(sightings)
}

fn spoil(rng: &mut StdRng, segment: &mut Segment) {
    let distance = (1u32 << rng.random_range(0..32)).wrapping_mul(pick(rng, &[1, u32::MAX]));
    match rng.random_range(0..8) {
        0 => segment.seq = segment.seq.wrapping_add(distance),
        1 => segment.ack = segment.ack.wrapping_add(distance),
        2 => segment.flags = Flags(rng.random()),
        3 => segment.len = rng.random_range(0..3_000),
        4 => (segment.window, segment.ttl) = (0, rng.random()),
        5 => (segment.marks, segment.ts_val, segment.ts_ecr) = (Marks::TIMESTAMPS, distance, rng.random()),
        6 => {
            (segment.sack_start, segment.sack_end) = (segment.ack.wrapping_sub(distance), segment.ack);
            segment.marks = Marks::SACK | Marks::DSACK;
        }
        _ => segment.marks = pick(rng, &[Marks::RESTAMPED, Marks::OPTIONS_CUT]),
    }
}
