use std::num::NonZeroU16;

use crosstap_feed::{FeedBuilder, Round};
use crosstap_packet::{FlowKey, Frame, FrameNotes, Marks, Packet, Parsed, Parser, Segment};
use crosstap_slice::{Batch, Batcher, Cutter, Sharding, StepRoom, StepSize, check};
use crosstap_timing::{CaptureTime, MICROSECOND, Micros, SECOND};
use crosstap_traffic::{Block, Traffic};
use rand::prelude::*;

use crate::packets::{by_key, decode, random_packets};

fn drain(batcher: &mut Batcher) -> Vec<Batch> {
    std::iter::from_fn(|| batcher.poll_batch()).collect()
}

fn packet_at(time: CaptureTime) -> Packet {
    Packet { key: FlowKey::V4([1; 12]), segment: Segment { time, ..Segment::default() } }
}

fn batcher() -> Batcher {
    Batcher::new(Sharding::new([0; 16], 4), Micros::from_micros(100))
}

fn instant(micros: u64) -> CaptureTime {
    CaptureTime::from_micros(micros)
}

fn outline(batcher: &mut Batcher) -> Vec<(u64, u64, bool, u64)> {
    drain(batcher)
        .iter()
        .map(|batch| (batch.from.as_micros(), batch.to.as_micros(), batch.lossy, batch.packets()))
        .collect()
}

#[test]
fn batches_tile_time_hold_every_packet_and_repeat_exactly() {
    for seed in 0..200 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let sharding = Sharding::new(rng.random(), rng.random_range(1..40));
        let (step, start) =
            (Micros::from_micros(rng.random_range(1..300_000)), instant(rng.random_range(0..1 << 51)));
        let packets = random_packets(rng, 500, start, 500_000);
        let cut = || {
            let mut batcher = Batcher::new(sharding.clone(), step);
            packets.iter().for_each(|packet| batcher.push(packet));
            (batcher.finish(), drain(&mut batcher))
        };
        let (until, batches) = cut();
        assert_eq!(batches, cut().1);
        assert_eq!(until, packets.last().unwrap().segment.time + MICROSECOND);

        let (mut covered, mut decoded) = (CaptureTime::ZERO, Vec::new());
        for batch in &batches {
            assert!(batch.from == covered && batch.to > covered && !batch.lossy);
            assert!(batch.to.floor(step) == batch.to || batch.to == until);
            assert!(batch.slices.is_sorted_by(|a, b| a.shard < b.shard));
            covered = batch.to;
            for slice in &batch.slices {
                assert!(slice.packets > 0 && check(&slice.bytes) == Ok(slice.packets));
                for packet in decode(&slice.bytes, batch.step(step)) {
                    assert_eq!(sharding.shard_of(&packet.key), slice.shard);
                    decoded.push(packet);
                }
            }
        }
        assert_eq!(covered, until);
        assert_eq!(by_key(decoded), by_key(packets), "seed {seed}");
    }
}

#[test]
fn batches_that_are_written_bit_by_bit_among_later_packets_are_the_same() {
    for seed in 0..30 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let packets = random_packets(rng, 2000, CaptureTime::ZERO, 10_000);
        let [mut whole, mut piecemeal] =
            [(); 2].map(|()| Batcher::new(Sharding::new([0; 16], 40), Micros::from_millis(100)));
        let (mut batches, items) = (Vec::new(), rng.random_range(1..9));
        for some in packets.chunks(rng.random_range(1..50)) {
            some.iter()
                .for_each(|packet| [&mut whole, &mut piecemeal].into_iter().for_each(|to| to.push(packet)));
            batches.extend(piecemeal.poll_batch_within(items));
        }
        assert_eq!(whole.finish(), piecemeal.finish());
        batches.extend(drain(&mut piecemeal));
        assert_eq!(batches, drain(&mut whole), "seed {seed}");
    }
}

#[test]
fn sealing_threads_give_the_same_batches_also_of_a_step_in_parts() {
    let traffic = Traffic::new(&"carrier,taps=1,pps=1M,duration=800ms".parse().unwrap());
    let cut = |threads| {
        let room = StepRoom { enough_bytes: 1, ..StepRoom::DEFAULT };
        let mut feed = FeedBuilder::with(batcher_with(Sharding::new([0; 16], 300), SECOND / 2, room));
        feed.cutter.set_sealing_threads(threads);
        let (mut tap, mut block, mut batches) = (traffic.tap(0), Block::default(), Vec::new());
        while tap.fill(&mut block) {
            feed.handle_round(Round::plain(block.frames()));
            batches.extend(feed.poll_batch_within(5000));
        }
        batches.extend(feed.finish());
        batches
    };
    let alone = cut(0);
    let most = alone.iter().map(Batch::packets).max();
    assert!(most > Some(400_000), "half of {most:?} packets are not worth two threads");
    assert!(cut(3) == alone);
}

fn batcher_with(sharding: Sharding, step: Micros, room: StepRoom) -> Batcher {
    let mut batcher = Batcher::new(sharding, step);
    batcher.set_room(room);
    batcher
}

/// Each slice's batch, shard, packets and number of runs, and all items.
fn contents(batches: &[Batch]) -> impl PartialEq {
    let slices = || batches.iter().flat_map(|batch| batch.slices.iter().map(move |slice| (batch, slice)));
    let outline = slices().map(|(batch, slice)| {
        let runs = crosstap_slice::runs(&slice.bytes, batch.step(SECOND)).count();
        (batch.to, batch.lossy, slice.shard, slice.packets, runs)
    });
    let items = slices().flat_map(|(batch, slice)| decode(&slice.bytes, batch.step(SECOND)));
    (Vec::from_iter(outline), by_key(items))
}

#[test]
fn a_step_that_is_coded_in_parts_has_the_same_runs() {
    let traffic = Traffic::new(&"carrier,taps=1,pps=10k,packets=30,duration=2500ms".parse().unwrap());
    let cut = |enough_bytes, items| {
        let room = StepRoom { enough_bytes, ..StepRoom::DEFAULT };
        let mut feed = FeedBuilder::with(batcher_with(Sharding::new([0; 16], 300), SECOND, room));
        let (mut tap, mut block, mut batches) = (traffic.tap(0), Block::default(), Vec::new());
        while tap.fill(&mut block) {
            feed.handle_round(Round::plain(block.frames()));
            batches.extend(feed.poll_batch_within(items));
        }
        batches.extend(feed.finish());
        batches
    };
    let whole = cut(usize::MAX, usize::MAX);
    for (enough_bytes, items) in [(1, usize::MAX), (1, 20), (150_000, 300)] {
        let in_parts = cut(enough_bytes, items);
        // Joining changes the order of runs, which shows that there were parts.
        assert!(in_parts != whole && contents(&in_parts) == contents(&whole), "{enough_bytes} B");
    }
}

/// 20,000 packets with a key each, so many microseconds apart. Returns the most that the open step held.
fn flood(batcher: &mut Batcher, pause: Micros) -> usize {
    let sizes = (0..20_000u32).map(|at| {
        let key =
            FlowKey::V4(std::array::from_fn(|byte| if byte < 8 { 0 } else { at.to_le_bytes()[byte - 8] }));
        batcher.push(&Packet { key, ..packet_at(CaptureTime::ZERO + u64::from(at) * pause) });
        if at % 1000 == 0 { batcher.open_step().size().bytes() } else { 0 }
    });
    sizes.max().unwrap()
}

#[test]
fn a_flood_takes_the_room_and_a_window_but_never_more_than_the_most() {
    const ROOM: StepRoom = StepRoom { enough_bytes: 100_000, most_bytes: 1_000_000 };
    let window_bytes = 2_500 * StepSize::MOST_PACKET_BYTES;
    for (pause_us, bound) in [(100, ROOM.enough_bytes + window_bytes), (0, ROOM.most_bytes * 11 / 10)] {
        let mut batcher = batcher_with(Sharding::new([0; 16], 4), 2 * SECOND, ROOM);
        assert!(flood(&mut batcher, pause_us * MICROSECOND) <= bound, "{pause_us} us apart");
        let end = batcher.finish();
        assert_eq!(outline(&mut batcher), [(0, end.as_micros(), false, 20_000)]);
    }
}

#[test]
fn only_parts_that_do_not_fit_are_shed() {
    let shed = |room_bytes| {
        let room = StepRoom { enough_bytes: 1, ..StepRoom::DEFAULT };
        let mut batcher = batcher_with(Sharding::new([0; 16], 4), 2 * SECOND, room);
        flood(&mut batcher, Micros::from_micros(100));
        assert_eq!(batcher.poll_batch(), None);
        let shed = batcher.shed_parts(room_bytes);
        assert!(shed.iter().all(|part| part.step(2 * SECOND).start == CaptureTime::ZERO));
        let bytes = shed.iter().flat_map(|part| &part.slices).map(|slice| slice.bytes.len() as u64).sum();
        batcher.advance(CaptureTime::from_secs(4));
        (shed.len(), bytes, outline(&mut batcher))
    };
    let kept = |packets| vec![(0, 2_000_000, false, packets), (2_000_000, 4_000_000, false, 0)];
    let (parts, bytes, batches) = shed(0);
    assert_eq!((parts, batches), (7, kept(2_500)));
    assert_eq!(shed(bytes), (0, 0, kept(20_000)));
    assert_eq!(shed(bytes - 1).2, kept(17_500));
}

#[test]
fn blocks_of_frames_give_the_batches_of_their_packets() {
    let traffic = Traffic::new(&"carrier,taps=2,pps=30k,duration=2s".parse().unwrap());
    let (mut tap, mut block, rng) = (traffic.tap(0), Block::default(), &mut StdRng::seed_from_u64(1));
    let sharding = Sharding::new([0; 16], 4);
    let (mut feed, mut batcher) = (
        FeedBuilder::new(sharding.clone(), Micros::from_millis(500)),
        Batcher::new(sharding, Micros::from_millis(500)),
    );
    let (mut parser, mut parsed, mut others) = (Parser::default(), Parsed::default(), 0);
    while tap.fill(&mut block) {
        // Some frames are late, some are UDP, and some have a VLAN tag.
        let changed = Vec::from_iter(block.frames().map(|frame| {
            let (mut data, mut time) = (frame.data.to_vec(), frame.time);
            match rng.random_range(0..30) {
                0 => time -= Micros::from_micros(100),
                1..6 => data[if frame.data[12] == 8 { 23 } else { 20 }] = 17,
                6..9 => drop(data.splice(12..12, [0x81, 0, 0, 1])),
                _ => {}
            }
            (time, frame.wire_len + 4, data)
        }));
        let frames =
            changed.iter().map(|&(time, wire_len, ref data)| Frame { time, link_type: 1, wire_len, data });
        feed.handle_round(Round::plain(frames.clone()));
        for frame in frames.clone() {
            match parser.walk_into(&frame, &mut parsed) {
                Ok(()) => batcher.push(&parsed.packet(frame.time)),
                Err(_) => others += 1,
            }
        }
        // The block's last frame again, as if offload had merged it.
        if let Some(frame) =
            frames.clone().next_back().filter(|frame| parser.walk_into(frame, &mut parsed).is_ok())
        {
            let segment_len = NonZeroU16::new(100).unwrap();
            let notes = FrameNotes { segment_len: Some(segment_len), ..FrameNotes::default() };
            feed.handle_round(Round::of(std::iter::once((frame, notes))));
            parsed.packet(frame.time).split(segment_len).for_each(|packet| batcher.push(&packet));
        }
    }
    batcher.finish();
    let batches = feed.finish();
    assert!(batches == drain(&mut batcher) && others > 1000);
    let counters = feed.counters();
    assert_eq!(
        (counters.packets, counters.skipped.total()),
        (batches.iter().map(Batch::packets).sum(), others)
    );
}

#[test]
fn an_empty_feed_has_no_batch() {
    let mut batcher = batcher();
    assert_eq!(batcher.finish(), CaptureTime::ZERO);
    assert_eq!(outline(&mut batcher), []);
}

#[test]
fn a_quiet_stretch_is_sealed_as_soon_as_it_ends() {
    let mut batcher = batcher();
    batcher.push(&packet_at(instant(1050)));
    assert_eq!(outline(&mut batcher), [(0, 1000, false, 0)]);
    batcher.advance(instant(1099));
    assert_eq!(outline(&mut batcher), []);
    batcher.advance(instant(1520));
    assert_eq!(outline(&mut batcher), [(1000, 1100, false, 1), (1100, 1500, false, 0)]);
    assert_eq!(batcher.finish(), instant(1500));
}

#[test]
fn a_late_packet_moves_up_and_is_marked() {
    let mut batcher = batcher();
    batcher.advance(CaptureTime::from_millis(1));
    [990, 1040, 1020].map(instant).iter().for_each(|&time| batcher.push(&packet_at(time)));
    batcher.finish();
    let batch = drain(&mut batcher).pop().unwrap();
    let seen: Vec<_> = decode(&batch.slices[0].bytes, batch.step(Micros::from_micros(100)))
        .map(|p| (p.segment.time, p.segment.marks))
        .collect();
    assert_eq!(
        seen,
        [(instant(1000), Marks::RESTAMPED), (instant(1040), Marks(0)), (instant(1040), Marks::RESTAMPED)]
    );
}
