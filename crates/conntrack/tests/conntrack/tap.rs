//! Hostile frames through a tap's own code, its slices and failovers.

use std::collections::BTreeMap;

use crosstap_conntrack::TrackerScratch;
use crosstap_feed::{FeedBuilder, Round};
use crosstap_packet::{FlowKey, Frame, Packet, Parsed, Parser, TapId};
use crosstap_record::Record;
use crosstap_slice::{Sharding, Slice, StepRoom, check};
use crosstap_timing::{CaptureTime, MICROSECOND, Micros, SECOND};
use crosstap_traffic::{Block, Traffic};
use rand::prelude::*;

use crate::drive::Shard;
use crate::{HASH_KEY, MS, random_below, seeds};

const TAPS: TapId = 3;
const SHARDS: u16 = 2;

/// The sightings and bytes of each key's senders.
type Totals = BTreeMap<(FlowKey, usize), (u64, u64)>;

#[test]
fn every_sighting_and_byte_that_a_tap_parses_is_in_exactly_one_record() {
    for seed in seeds(40) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let preset = ["demo", "nat"].choose(rng).unwrap();
        let profile = format!("{preset},seed={seed},taps={TAPS},pps=1k,loss=3%,duration=8s");
        let traffic = Traffic::new(&profile.parse().unwrap());
        let step = *[7 * MS, 250 * MS, 333_333 * MICROSECOND, 2 * SECOND].choose(rng).unwrap();
        let (mut sent, mut steps) = (Totals::new(), BTreeMap::<_, Vec<(TapId, Slice)>>::new());
        for tap in 0..TAPS {
            let mut feed = FeedBuilder::new(Sharding::new(HASH_KEY, SHARDS), step);
            if rng.random() {
                feed.cutter.set_room(StepRoom { enough_bytes: 5_000, most_bytes: 20_000 });
            }
            let frames = hostile_frames(&traffic, tap, rng);
            let frames = frames.iter().map(|(frame, data)| Frame { data, ..*frame });
            // The reference takes none of the parser's short cuts.
            let (mut parser, mut parsed) = (Parser::default(), Parsed::default());
            for frame in frames.clone() {
                let Ok(()) = parser.walk_into(&frame, &mut parsed) else { continue };
                let Packet { key, segment } = parsed.packet(frame.time);
                let total = sent.entry((key, segment.sender as usize)).or_default();
                *total = (total.0 + 1, total.1 + u64::from(segment.len));
            }
            feed.handle_round(Round::plain(frames));
            for batch in feed.finish() {
                let start = batch.step(step).start;
                for slice in batch.slices {
                    assert_eq!(check(&slice.bytes), Ok(slice.packets), "seed {seed}");
                    steps.entry((slice.shard, start)).or_default().push((tap, slice));
                }
            }
        }
        let mut recorded = Totals::new();
        for record in (0..SHARDS).flat_map(|shard| records_of(shard, &steps, step, rng)) {
            let (key, client) = FlowKey::of(record.client, record.server).unwrap();
            for (sender, direction) in [(client, &record.c2s), (client.other(), &record.s2c)] {
                let total = recorded.entry((key, sender as usize)).or_default();
                *total = (total.0 + direction.sightings, total.1 + direction.sighted_bytes);
            }
        }
        recorded.retain(|_, total| *total != (0, 0));
        let mut wrong = sent.iter().map(|(sender, total)| (sender, total, recorded.get(sender)));
        let wrong = wrong.find(|(_, total, found)| *found != Some(total));
        assert_eq!((wrong, recorded.len()), (None, sent.len()), "seed {seed}");
        assert!(sent.len() > 20, "seed {seed}");
    }
}

/// A tap's frames, some of which are damaged, cut short, repeated or out of order.
fn hostile_frames(traffic: &Traffic, tap: TapId, rng: &mut StdRng) -> Vec<(Frame<'static>, Vec<u8>)> {
    let (mut tap, mut block, mut frames) = (traffic.tap(tap.into()), Block::default(), Vec::new());
    let share = *[0.002, 0.05, 0.5].choose(rng).unwrap();
    while tap.fill(&mut block) {
        for Frame { time, link_type, wire_len, data } in block.frames() {
            for _ in 0..if rng.random_bool(share) { 3 } else { 1 } {
                let (mut frame, mut data) = (Frame { time, link_type, wire_len, data: &[] }, data.to_vec());
                while rng.random_bool(share) {
                    match rng.random_range(0..20) {
                        0 => data.truncate(rng.random_range(1..=data.len())),
                        1 => frame.time -= random_below(rng, 300 * MS),
                        2 => frame.wire_len = rng.random_range(0..100_000),
                        _ => *data.choose_mut(rng).unwrap() ^= 1 << rng.random_range(0..8),
                    }
                }
                frames.push((frame, data));
            }
        }
    }
    frames
}

fn records_of(
    number: u16,
    steps: &BTreeMap<(u16, CaptureTime), Vec<(TapId, Slice)>>,
    step: Micros,
    rng: &mut StdRng,
) -> Vec<Record> {
    let (mut shard, mut scratch, mut records, mut end) =
        (Shard::new(), TrackerScratch::default(), Vec::new(), CaptureTime::ZERO);
    for (&(_, start), slices) in steps.range((number, CaptureTime::ZERO)..(number + 1, CaptureTime::ZERO)) {
        let slices = Vec::from_iter(slices.iter().map(|(tap, slice)| (*tap, &slice.bytes[..])));
        end = start + step;
        let mut keep = |record: &Record| records.push(record.clone());
        shard.tracker.analyse(&mut scratch, start..end, &slices, &mut keep);
        if rng.random_ratio(step.min(SECOND).as_narrow(), SECOND.as_narrow()) {
            shard.commit(end);
            shard.fail_over();
        }
    }
    records.extend(shard.finish(end));
    records
}
