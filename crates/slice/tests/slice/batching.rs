use std::num::NonZeroU16;

use crosstap_feed::FeedBuilder;
use crosstap_packet::{FlowKey, Frame, FrameNotes, Marks, Packet, Parsed, Parser, Segment, link_type};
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
        feed.batcher.set_sealing_threads(threads);
        let (mut tap, mut block, mut batches) = (traffic.tap(0), Block::default(), Vec::new());
        while tap.fill(&mut block) {
            feed.push_all(block.frames());
            batches.extend(feed.batcher.poll_batch_within(5000));
        }
        feed.batcher.finish();
        batches.extend(drain(&mut feed.batcher));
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
            feed.push_all(block.frames());
            batches.extend(feed.batcher.poll_batch_within(items));
        }
        feed.batcher.finish();
        batches.extend(drain(&mut feed.batcher));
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
fn only_parts_that_do_not_fit_are_shed_and_they_leave_a_gap() {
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
    let kept = |lossy, packets| vec![(0, 2_000_000, lossy, packets), (2_000_000, 4_000_000, false, 0)];
    let (parts, bytes, batches) = shed(0);
    assert_eq!((parts, batches), (7, kept(true, 2_500)));
    assert_eq!(shed(bytes), (0, 0, kept(false, 20_000)));
    assert_eq!(shed(bytes - 1).2, kept(true, 17_500));
}

#[test]
fn a_late_loss_marks_the_batch_that_is_being_written() {
    let mut batcher = batcher();
    (0..40).for_each(|byte| batcher.push(&Packet { key: FlowKey::V4([byte; 12]), ..packet_at(instant(50)) }));
    batcher.push(&packet_at(instant(150)));
    assert_eq!(batcher.poll_batch_within(1), None);
    batcher.doubt_uncollected();
    batcher.finish();
    assert_eq!(outline(&mut batcher), [(0, 100, true, 40), (100, 151, false, 1)]);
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
        feed.push_all(frames.clone());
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
            feed.push_noted(&frame, FrameNotes { segment_len: Some(segment_len), ..FrameNotes::default() });
            parsed.packet(frame.time).split(segment_len).for_each(|packet| batcher.push(&packet));
        }
    }
    assert_eq!(feed.batcher.finish(), batcher.finish());
    let batches = drain(&mut feed.batcher);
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

#[test]
fn a_gap_marks_only_the_steps_that_it_touches() {
    let mut batcher = batcher();
    batcher.push(&packet_at(instant(50)));
    batcher.declare_gap(instant(230));
    batcher.push(&packet_at(instant(710)));
    batcher.finish();
    let expected = [(0, 100, true, 1), (100, 300, true, 0), (300, 700, false, 0), (700, 711, false, 1)];
    assert_eq!(outline(&mut batcher), expected);
}

#[test]
fn a_gap_after_the_last_packet_is_reported() {
    let mut batcher = batcher();
    batcher.push(&packet_at(instant(50)));
    batcher.declare_gap(instant(230));
    assert_eq!(batcher.finish(), instant(300));
    assert_eq!(outline(&mut batcher), [(0, 100, true, 1), (100, 300, true, 0)]);
}

#[test]
fn a_feed_is_lossy_where_it_was_dark_and_where_a_frame_was_truncated() {
    let mut feed = FeedBuilder::new(Sharding::new([0; 16], 4), SECOND);
    for tick in (1000..1500).chain(2250..2600u64) {
        let ip = [0x45, 0, 0, 40, 0, 0, 0, 0, 64, 6, 0, 0, 10, 0, 0, 1, 10, 0, 0, 2];
        let tcp = [4, tick as u8, 0, 80, 0, 0, 0, 1, 0, 0, 0, 0, 0x50, 2, 1, 0, 0, 0, 0, 0];
        let data = &[ip, tcp].concat()[..if tick == 2450 { 30 } else { 40 }];
        feed.push(
            &Frame {
                time: CaptureTime::from_millis(10 * tick),
                link_type: link_type::RAW,
                wire_len: 40,
                data,
            },
            false,
        );
    }
    feed.batcher.finish();
    let seconds =
        outline(&mut feed.batcher).into_iter().map(|(from_us, _, lossy, n)| (from_us / 1_000_000, lossy, n));
    let (whole, lossy) = (|second| (second, false, 100), |second, packets| (second, true, packets));
    let expected =
        [whole(13), lossy(14, 100), lossy(15, 0), lossy(22, 50), whole(23), lossy(24, 99), whole(25)];
    assert_eq!(seconds.skip(4).collect::<Vec<_>>(), expected);
}

/// A tunnel that has ended looks like one that brought the mirror and has failed.
#[test]
fn a_busy_tunnel_that_ends_for_good_keeps_its_tap_dark_until_it_is_forgotten() {
    let mut feed = FeedBuilder::new(Sharding::new([0; 16], 4), SECOND);
    feed.set_tunnel_depth(1);
    let (tunnelled_ms, plain_ms) = (10_000..15_000u64, 15_000..3_600_000);
    for ms in tunnelled_ms.clone().step_by(10).chain(plain_ms.clone().step_by(1000)) {
        let outer = [0x45, 0, 0, 60, 0, 0, 0, 0, 64, 4, 0, 0, 10, 1, 0, 1, 10, 1, 0, 2];
        let ip = [0x45, 0, 0, 40, 0, 0, 0, 0, 64, 6, 0, 0, 10, 0, 0, 1, 10, 0, 0, 2];
        let tcp = [4, ms as u8, 0, 80, 0, 0, 0, 1, 0, 0, 0, 0, 0x50, 2, 1, 0, 0, 0, 0, 0];
        let data = &[outer, ip, tcp].concat()[if tunnelled_ms.contains(&ms) { 0 } else { outer.len() }..];
        let (time, wire_len) = (CaptureTime::from_millis(ms), data.len() as u32);
        feed.push(&Frame { time, link_type: link_type::RAW, wire_len, data }, false);
    }
    assert_eq!(feed.counters().skipped.total(), 0);
    let end = CaptureTime::from_millis(plain_ms.end);
    assert!(feed.advance(end));
    feed.forget_dark_sources(end);
    assert!(!feed.advance(end), "the tap is still dark");
}
