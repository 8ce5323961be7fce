//! A tap's items against its packets, with every set of vector instructions.

use crosstap_packet::batch::RunSource;
use crosstap_packet::{Flags, Marks, Packet, Parser, Segment, Side, vector_levels};
use crosstap_slice::{Sharding, Sorter, StepSorter, WINDOW};
use crosstap_timing::{CaptureTime, Micros};
use crosstap_traffic::{Block, Traffic};
use rand::prelude::*;

use crate::packets::{by_key, random_key, random_packets};

/// All packets go in one step, and the sorter is used twice.
fn check(packets: &[Packet], shards: u16) {
    for level in vector_levels() {
        let mut sorter = StepSorter::new(Sharding::new([1; 16], shards));
        sorter.level = level;
        for _ in 0..2 {
            sorter.begin(packets[0].segment.time);
            for packet in packets {
                *sorter.next_place() = packet.into();
                sorter.accept(packet.segment.time);
            }
            let (mut items, mut runs) = (Vec::new(), 0);
            sorter.seal(|_, sorted| {
                for (key, run) in sorted.iter() {
                    let key = key.flow_key();
                    items.extend(run.segments().map(|segment| Packet { key, segment }));
                    runs += 1;
                }
            });
            let items = by_key(items);
            assert!(items == by_key(packets.iter().copied()) && items.len() == runs, "{level:?}");
        }
    }
}

#[test]
fn every_generated_packet_stays_whole() {
    for profile in ["carrier,taps=2,pps=50k,duration=1s,loss=3%", "nat,taps=2,pps=20k,duration=1s"] {
        let traffic = Traffic::new(&profile.parse().unwrap());
        let (mut tap, mut block, mut packets) = (traffic.tap(0), Block::default(), Vec::new());
        while tap.fill(&mut block) {
            packets.extend(block.frames().map(|frame| Parser::default().parse(&frame).unwrap()));
        }
        check(&packets, 7);
    }
}

#[test]
fn every_nearly_ordinary_packet_stays_whole() {
    for seed in 0..150 {
        let rng = &mut StdRng::seed_from_u64(seed);
        check(&nearly_ordinary(rng), rng.random_range(1..5));
    }
}

#[test]
fn sorted_rows_give_back_each_keys_packets_in_order() {
    let mut sorter = Sorter::default();
    for seed in 0..200 {
        let packets = random_packets(
            &mut StdRng::seed_from_u64(seed),
            seed as usize,
            CaptureTime::from_micros(7),
            seed % 4,
        );
        let runs = sorter
            .sort_packets(&packets, CaptureTime::from_micros(5))
            .runs(CaptureTime::from_micros(5))
            .map(|(key, run)| (key.flow_key(), run));
        assert_eq!(by_key(packets), runs.collect(), "seed {seed}");
    }
}

/// A few connections that move on steadily, but for a field that changes now and then.
fn nearly_ordinary(rng: &mut StdRng) -> Vec<Packet> {
    let (restless, stride) = (0.3f64.powi(rng.random_range(1..9)), 1 << rng.random_range(1..12));
    let mut directions = Vec::new();
    for _ in 0..1 << rng.random_range(0..4) {
        let key = random_key(rng);
        for sender in [Side::Low, Side::High] {
            let (seq, ack, len) = (rng.random(), u32::MAX - 9000, stride * rng.random_range(0..2));
            let marks = Marks(rng.random_range(0..4));
            let segment = Segment { seq, ack, len, marks, sender, ..Segment::default() };
            directions.push(Packet { key, segment });
        }
    }
    let (mut time, pace_us) =
        (CaptureTime::from_micros(rng.random_range(0..1 << 51)), 1 << rng.random_range(0..12));
    let mut next = || {
        time += Micros::from_micros(rng.random_range(0..pace_us));
        let packet = directions.choose_mut(rng).unwrap();
        let last = &mut packet.segment;
        let mut noise = || match rng.random_bool(restless / 4.0) {
            true => (rng.random::<i32>() >> rng.random_range(0..32)) as u32,
            false => 0,
        };
        let (advance, has_sack) = (stride * u32::from(last.len == 0), last.marks.any(Marks::SACK));
        *last = Segment {
            time,
            seq: last.seq.wrapping_add(last.len).wrapping_add(noise()),
            ack: last.ack.wrapping_add(if has_sack { 0 } else { advance }).wrapping_add(noise()),
            sack_end: if has_sack { last.sack_end.wrapping_add(advance).wrapping_add(noise()) } else { 0 },
            len: if noise() == 0 { last.len } else { advance << (noise() % 8) },
            ts_val: last.ts_val.wrapping_add(1).wrapping_add(noise()),
            ts_ecr: last.ts_ecr.wrapping_add(noise()),
            ip_id: last.ip_id.wrapping_add(250),
            window: u16::from(noise() == 0),
            flags: Flags(
                Flags::ACK.0
                    ^ noise() as u8
                    ^ (Flags::SYN.0
                        * u8::from(time.since_zero() % WINDOW < Micros::from_micros(2 * pace_us))),
            ),
            ttl: noise() as u8,
            marks: Marks(last.marks.0 & 3 ^ noise() as u8 & 0x1f),
            ..*last
        };
        *packet
    };
    (0..1500).map(|_| next()).collect()
}
