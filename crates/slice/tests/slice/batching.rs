use crosstap_packet::{FlowKey, Marks, Packet, Segment};
use crosstap_slice::{Batch, Batcher, Sharding, check};
use rand::prelude::*;

use crate::packets::{by_key, decode, random_packets};

fn drain(batcher: &mut Batcher) -> Vec<Batch> {
    std::iter::from_fn(|| batcher.poll_batch()).collect()
}

fn packet_at(time_us: u64) -> Packet {
    Packet { key: FlowKey::V4([1; 12]), segment: Segment { time_us, ..Segment::default() } }
}

fn batcher() -> Batcher {
    Batcher::new(Sharding::new([0; 16], 4), 100)
}

fn outline(batcher: &mut Batcher) -> Vec<(u64, u64, bool, u64)> {
    drain(batcher).iter().map(|batch| (batch.from_us, batch.to_us, batch.lossy, batch.packets())).collect()
}

#[test]
fn batches_tile_time_hold_every_packet_and_repeat_exactly() {
    for seed in 0..200 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let sharding = Sharding::new(rng.random(), rng.random_range(1..40));
        let (step_us, start_us) = (rng.random_range(1..300_000), rng.random_range(0..1 << 51));
        let packets = random_packets(rng, 500, start_us, 500_000);
        let cut = || {
            let mut batcher = Batcher::new(sharding.clone(), step_us);
            packets.iter().for_each(|packet| batcher.push(packet));
            (batcher.finish(), drain(&mut batcher))
        };
        let (until_us, batches) = cut();
        assert_eq!(batches, cut().1);
        assert_eq!(until_us, packets.last().unwrap().segment.time_us + 1);

        let (mut covered_us, mut decoded) = (0, Vec::new());
        for batch in &batches {
            assert!(batch.from_us == covered_us && batch.to_us > covered_us && !batch.lossy);
            assert!(batch.to_us % step_us == 0 || batch.to_us == until_us);
            assert!(batch.slices.is_sorted_by(|a, b| a.shard < b.shard));
            covered_us = batch.to_us;
            for slice in &batch.slices {
                assert!(slice.packets > 0 && check(&slice.bytes) == Ok(slice.packets));
                for packet in decode(&slice.bytes, batch.step(step_us)) {
                    assert_eq!(sharding.shard_of(&packet.key), slice.shard);
                    decoded.push(packet);
                }
            }
        }
        assert_eq!(covered_us, until_us);
        assert_eq!(by_key(decoded), by_key(packets), "seed {seed}");
    }
}

#[test]
fn an_empty_feed_has_no_batch() {
    let mut batcher = batcher();
    assert_eq!(batcher.finish(), 0);
    assert_eq!(outline(&mut batcher), []);
}

#[test]
fn a_quiet_stretch_is_sealed_as_soon_as_it_ends() {
    let mut batcher = batcher();
    batcher.push(&packet_at(1050));
    assert_eq!(outline(&mut batcher), [(0, 1000, false, 0)]);
    batcher.advance(1099);
    assert_eq!(outline(&mut batcher), []);
    batcher.advance(1520);
    assert_eq!(outline(&mut batcher), [(1000, 1100, false, 1), (1100, 1500, false, 0)]);
    assert_eq!(batcher.finish(), 1500);
}

#[test]
fn a_late_packet_moves_up_and_is_marked() {
    let mut batcher = batcher();
    batcher.advance(1000);
    [990, 1040, 1020].iter().for_each(|&time_us| batcher.push(&packet_at(time_us)));
    batcher.finish();
    let batch = drain(&mut batcher).pop().unwrap();
    let seen: Vec<_> = decode(&batch.slices[0].bytes, batch.step(100))
        .map(|p| (p.segment.time_us, p.segment.marks))
        .collect();
    assert_eq!(seen, [(1000, Marks::RESTAMPED), (1040, Marks(0)), (1040, Marks::RESTAMPED)]);
}

#[test]
fn a_gap_marks_only_the_steps_that_it_touches() {
    let mut batcher = batcher();
    batcher.push(&packet_at(50));
    batcher.declare_gap(230);
    batcher.push(&packet_at(710));
    batcher.finish();
    let expected = [(0, 100, true, 1), (100, 300, true, 0), (300, 700, false, 0), (700, 711, false, 1)];
    assert_eq!(outline(&mut batcher), expected);
}

#[test]
fn a_gap_after_the_last_packet_is_reported() {
    let mut batcher = batcher();
    batcher.push(&packet_at(50));
    batcher.declare_gap(230);
    assert_eq!(batcher.finish(), 300);
    assert_eq!(outline(&mut batcher), [(0, 100, true, 1), (100, 300, true, 0)]);
}
