//! The books rest on the count that a node makes of a slice, whatever a tap has sent.

use crosstap_conntrack::{Tracker, TrackerScratch};
use crosstap_packet::{Parsed, Parser};
use crosstap_record::Record;
use crosstap_slice::{Encoder, Grid, check};
use crosstap_timing::SECOND;
use crosstap_traffic::{Block, Traffic};
use rand::prelude::*;

use crate::{DEFAULTS, HASH_KEY, seeds};

#[test]
fn every_packet_of_a_damaged_slice_that_passes_the_check_is_in_a_record() {
    let traffic = Traffic::new(&"demo,taps=1,pps=3k,established=20,loss=5%,duration=1s".parse().unwrap());
    let (mut tap, mut block, mut packets) = (traffic.tap(0), Block::default(), Vec::new());
    let (mut parser, mut parsed) = (Parser::default(), Parsed::default());
    while tap.fill(&mut block) {
        for frame in block.frames() {
            parser.parse_into(&frame, &mut parsed).unwrap();
            packets.push(parsed.packet(frame.time));
        }
    }
    let step = Grid::new(2 * SECOND).step_at(packets[0].segment.time);
    let whole = Encoder::default().encode(&packets, step.start).to_vec();

    let mut passed = 0;
    for seed in seeds(300) {
        let (rng, mut bytes) = (&mut StdRng::seed_from_u64(seed), whole.clone());
        for _ in 0..rng.random_range(1..20) {
            *bytes.choose_mut(rng).unwrap() = rng.random();
        }
        let Ok(counted) = check(&bytes) else { continue };
        let (mut tracker, mut sightings) = (Tracker::new(DEFAULTS, HASH_KEY), 0);
        let mut count = |record: &Record| sightings += record.c2s.sightings + record.s2c.sightings;
        tracker.analyse(
            &mut TrackerScratch::default(),
            step.clone(),
            &[(0, &bytes), (1, &whole)],
            &mut count,
        );
        tracker.finish(step.end, &mut count);
        assert_eq!(sightings, u64::from(counted + check(&whole).unwrap()), "seed {seed}");
        passed += 1;
    }
    assert!(passed > 50, "{passed}");
}
