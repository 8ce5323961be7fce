//! The taps' batches, and the records that they give when nothing goes wrong.

use std::collections::BTreeMap;

use crosstap_packet::{Parser, TapId};
use crosstap_record::Record;
use crosstap_slice::{Batch, Batcher, Sharding};
use crosstap_track::{Scratch, Tracker};
use crosstap_traffic::{Block, Profile, Traffic};

use crate::Scenario;

pub const HASH_KEY: [u8; 16] = *b"a simulated key.";

pub struct Workload {
    pub start_us: u64,
    pub tap_names: Vec<String>,
    /// By tap. Every step has its batch, as from a live tap.
    pub batches: Vec<Vec<Batch>>,
    /// From one tracker that was given every packet, with no cluster around it.
    pub reference: Vec<Record>,
}

impl Workload {
    pub fn new(scenario: &Scenario) -> Workload {
        let profile: Profile = scenario.profile.parse().expect("scenarios have valid profiles");
        let (traffic, layout) = (Traffic::new(&profile), scenario.layout);
        let batches: Vec<_> =
            (0..scenario.taps).map(|tap| batch(scenario, &profile, &traffic, tap)).collect();

        let mut steps: BTreeMap<u64, Vec<(TapId, &[u8])>> = BTreeMap::new();
        for (tap, batch) in
            (0..).zip(&batches).flat_map(|(tap, all)| all.iter().map(move |batch| (tap, batch)))
        {
            let slices = batch.slices.iter().map(|slice| (tap, &slice.bytes[..]));
            steps.entry(layout.floor(batch.to_us - 1)).or_default().extend(slices);
        }
        let (mut tracker, mut scratch) = (Tracker::new(layout.rules(), HASH_KEY), Scratch::default());
        let mut reference = Vec::new();
        let out = &mut |record: &Record| reference.push(record.clone());
        for (step_us, slices) in steps {
            tracker.analyse(&mut scratch, step_us..step_us + layout.step_us, &slices, out);
        }
        let end_us = batches.iter().filter_map(|all| all.last()).map(|batch| batch.to_us).max().unwrap_or(0);
        tracker.finish(end_us, out);
        Workload { start_us: profile.start_us(), tap_names: traffic.tap_names(), batches, reference }
    }
}

fn batch(scenario: &Scenario, profile: &Profile, traffic: &Traffic, tap: usize) -> Vec<Batch> {
    let step_us = scenario.layout.step_us;
    let mut batcher = Batcher::new(Sharding::new(HASH_KEY, scenario.layout.shards), step_us);
    let (mut source, mut block, mut parser) = (traffic.tap(tap), Block::default(), Parser::default());
    let mut next_step_us = profile.start_us();
    loop {
        let more = source.fill(&mut block);
        for frame in block.frames() {
            while next_step_us <= frame.time_us {
                batcher.advance(next_step_us);
                next_step_us += step_us;
            }
            batcher.push(&parser.parse(&frame).expect("generated frames are TCP"));
        }
        if !more {
            break;
        }
    }
    batcher.finish();
    std::iter::from_fn(|| batcher.poll_batch()).collect()
}
