//! Looking at the open connections shows them all as they stand, and changes nothing.

use std::collections::BTreeMap;

use crosstap_conntrack::{Inspector, ScanCursor};
use crosstap_packet::{Flags, FlowKey, Side};
use crosstap_record::{Ending, PartialReason, Record};
use crosstap_timing::{MICROSECOND, SECOND};
use rand::prelude::*;

use crate::drive::{Shard, assert_same, end_of, sorted, steps};
use crate::traffic::{self, Endpoints, at_one_tap, key};
use crate::{IDLE, MS, START, seeds};

#[derive(Default)]
struct Seen {
    only: Option<FlowKey>,
    records: BTreeMap<(FlowKey, u8), Record>,
}

impl Inspector for Seen {
    fn wants(&self, key: &FlowKey) -> bool {
        self.only.is_none_or(|only| only == *key)
    }

    fn take(&mut self, name: (FlowKey, u8), record: Record) {
        self.records.insert(name, record);
    }
}

fn open(shard: &mut Shard, only: Option<FlowKey>) -> Vec<Record> {
    let (mut cursor, mut seen) = (ScanCursor::default(), Seen { only, ..Seen::default() });
    while !shard.tracker.inspect(&mut cursor, &mut seen) {}
    seen.records.into_values().collect()
}

#[test]
fn looking_changes_no_record_booking_delta_or_memory_and_shows_what_would_close() {
    for seed in seeds(10) {
        let sightings = traffic::random(&mut StdRng::seed_from_u64(seed), 300);
        let [mut watched, mut unwatched] = [Shard::new(), Shard::new()];
        for (step, sightings) in steps(&sightings, 100 * MS) {
            for shard in [&mut watched, &mut unwatched] {
                // More taps than a list holds without allocating.
                (20..40).for_each(|tap| _ = shard.tracker.declare_gap(tap, START..START + SECOND));
                shard.analyse(step.clone(), sightings);
                shard.advance(step.end);
            }
            let stats = watched.tracker.stats();
            assert_eq!(open(&mut watched, None).len() as u64, stats.half_open + stats.established);
            assert_eq!(watched.tracker.memory_bytes(), unwatched.tracker.memory_bytes());
            watched.commit(step.end);
            unwatched.commit(step.end);
            assert!(watched.deltas == unwatched.deltas, "{seed}");
        }
        let (shown, closed) = (open(&mut watched, None), watched.records.len());
        let [records, expected] =
            [&mut watched, &mut unwatched].map(|shard| shard.finish(end_of(&sightings)));
        assert_same(&records, &expected, seed);
        assert_eq!(watched.sums.totals(), unwatched.sums.totals());
        let endless = |records: &[Record]| {
            sorted(records.iter().map(|record| Record { ending: Ending::Idle, ..record.clone() }).collect())
        };
        assert!(!shown.is_empty());
        assert_same(&endless(&shown), &endless(&records[closed..]), seed);
    }
}

#[test]
fn a_scan_in_parts_misses_no_connection_that_is_moved_meanwhile() {
    let mut shard = Shard::new();
    let mut ends: Vec<_> = (0..6000).map(|number| Endpoints::new(number, number)).collect();
    // The even ones expire during the scan, and the others move on from table to table.
    let time =
        |number: usize| START + number as u64 % 2 * (IDLE - 100 * MS) + number as u64 * 100 * MICROSECOND;
    let mut packets = Vec::new();
    for (number, ends) in ends.iter_mut().enumerate() {
        match number % 4 {
            0 | 1 => packets.extend(ends.establish(time(number), MICROSECOND)),
            _ => packets.push(ends.syn(time(number))),
        }
    }
    shard.feed(&at_one_tap(packets));
    let (mut cursor, mut seen) = (ScanCursor::default(), Seen::default());
    let (mut now, mut parts) = (START + IDLE + 500 * MS, 0);
    let mut waiting = ends.iter_mut().skip(3).step_by(4);
    while !shard.tracker.inspect(&mut cursor, &mut seen) {
        let answers = waiting
            .by_ref()
            .take(150)
            .flat_map(|ends| [ends.send(now, Side::High, Flags::SYN | Flags::ACK, 0), ends.data(now)]);
        shard.analyse(now..now + 20 * MS, &at_one_tap(answers));
        (now, parts) = (now + 20 * MS, parts + 1);
    }
    assert!(parts > 10, "{parts}");
    assert!((1..6000).step_by(2).all(|number| seen.records.contains_key(&(key(number), 0))));
}

#[test]
fn an_ending_is_shown_only_once_it_was_seen() {
    let mut shard = Shard::new();
    let [mut going, mut closed, mut one_way] = [1, 2, 3].map(|number| Endpoints::new(number, 7));
    let mut packets = [going.establish(START, MS), closed.establish(START, MS)].concat();
    packets.extend(closed.close(START + 10 * MS));
    let both_ways = [&one_way.establish(START, MS)[..], &one_way.close(START + 10 * MS)].concat();
    packets.extend(both_ways.into_iter().filter(|packet| packet.segment.sender == Side::Low));
    shard.feed(&at_one_tap(packets));
    let endings =
        [1, 2, 3].map(|number| Vec::from_iter(open(&mut shard, Some(key(number))).iter().map(|r| r.ending)));
    assert_eq!(endings, [[Ending::Idle], [Ending::Fin], [Ending::Idle]]);
}

#[test]
fn an_open_connection_is_shown_with_the_taps_that_owe_time() {
    let (mut shard, mut ends) = (Shard::new(), Endpoints::new(1, 7));
    shard.tracker.declare_gap(4, START..START + MS);
    shard.tracker.set_owed(&[(5, START)]);
    shard.feed(&at_one_tap(ends.establish(START, MS)));
    let [record] = &open(&mut shard, None)[..] else { panic!("one is open") };
    assert_eq!(record.missing_taps[..], [4, 5]);
    assert!(record.partial_reasons.iter().eq([PartialReason::TapGap, PartialReason::TapBehind]));
}
