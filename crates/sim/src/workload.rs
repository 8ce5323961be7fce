//! The taps' batches.

use crosstap_packet::Parser;
use crosstap_slice::{Batch, Batcher, Sharding};
use crosstap_traffic::{Block, Profile, Traffic};

use crate::Scenario;

pub const HASH_KEY: [u8; 16] = *b"a simulated key.";

pub struct Workload {
    pub start_us: u64,
    pub tap_names: Vec<String>,
    /// By tap. Every step has its batch, as from a live tap.
    pub batches: Vec<Vec<Batch>>,
}

impl Workload {
    pub fn new(scenario: &Scenario) -> Workload {
        let profile: Profile = scenario.profile.parse().expect("scenarios have valid profiles");
        let traffic = Traffic::new(&profile);
        let batches: Vec<_> =
            (0..scenario.taps).map(|tap| batch(scenario, &profile, &traffic, tap)).collect();
        Workload { start_us: profile.start_us(), tap_names: traffic.tap_names(), batches }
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
