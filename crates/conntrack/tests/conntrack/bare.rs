//! Connections without data give the same records and bookings through their short cuts as by the general rules.

use crosstap_conntrack::{KeyUniqueness, PlainRun, Rules, RunScratch, Tracker};
use crosstap_packet::{Flags, Side};
use crosstap_record::{Ending, PartialReason, Record};
use crosstap_slice::RowStore;
use crosstap_timing::{CaptureTime, MICROSECOND, Micros, SECOND};
use rand::prelude::*;

use crate::drive::{Plan, Shard, assert_same, end_of, sightings_in, sorted, steps};
use crate::traffic::{Endpoints, Sighting, in_order};
use crate::{DEFAULTS, MS, RULES, START, model, seeds, traffic};

/// SYNs around the end of a minute, at up to four taps, with late copies, a few retries, and some answers.
fn scan(rng: &mut StdRng, count: u32) -> Vec<Sighting> {
    let mut sightings = Vec::new();
    for _ in 0..count {
        let isn = if rng.random_ratio(1, 50) { u32::MAX } else { rng.random() };
        let mut ends = Endpoints::new(rng.random_range(0..4 * count), isn);
        let mut syn = ends.syn(START);
        syn.segment.time += MS * if rng.random() { rng.random_range(0..70_000) } else { 59_990 };
        let answer =
            [Flags::RST | Flags::ACK, Flags::SYN | Flags::ACK].into_iter().find(|_| rng.random_ratio(1, 4));
        if let Some(flags) = answer {
            let time = syn.segment.time + *[Micros::ZERO, 30 * MS, 150 * MS].choose(rng).unwrap();
            let answer = ends.send(time, Side::High, flags, 0);
            let taps = rng.random_range(1..4);
            sightings.extend((0..4).choose_multiple(rng, taps).into_iter().map(|tap| (tap, answer)));
        }
        for _ in 0..*[1, 1, 1, 2, 2, 3, 4].choose(rng).unwrap() {
            sightings.push((rng.random_range(0..4), syn));
            syn.segment.time +=
                *[Micros::ZERO, 20 * MICROSECOND, 5 * MS, 40 * MS, 600 * MS, 3 * SECOND].choose(rng).unwrap();
        }
    }
    sightings
}

#[test]
fn the_bookings_of_a_scan_add_up_to_its_records_through_gaps_and_evictions() {
    for seed in seeds(60) {
        let mut rng = StdRng::seed_from_u64(seed);
        let sightings = in_order([scan(&mut rng, 400), traffic::random(&mut rng, 40)].concat());
        let outages = Vec::from_iter((0..rng.random_range(0..3)).map(|_| {
            let start = START + MS * rng.random_range(0..80_000);
            (rng.random_range(0..5), start..start + MS * rng.random_range(1..3000))
        }));
        // With the last, a late copy looks like a back-off.
        let rules = [RULES, DEFAULTS, Rules { max_skew: 700 * MS, ..RULES }][seed as usize % 3];
        let budget_bytes = if seed % 5 == 0 { 30_000 } else { usize::MAX };
        let plan = Plan { rules, budget_bytes, ..Plan::random(&mut rng) };
        let (records, _) = plan.run_booking(&sightings, &outages, end_of(&sightings));
        assert_eq!(sightings_in(&records), sightings.len(), "{seed}");
    }
}

#[test]
fn a_flood_comes_in_batches_although_a_gap_lies_ahead() {
    let syns = (0..1000).map(|number| Endpoints::new(number, 7).syn(START + 3 * MS * u64::from(number)));
    let (sightings, mut shard) = (traffic::at_one_tap(syns), Shard::new());
    shard.tracker.declare_gap(0, START + 10 * SECOND..CaptureTime::MAX);
    shard.feed(&sightings);
    assert!(!shard.records.is_empty());
    assert_eq!(shard.finish(end_of(&sightings)).len(), 1000);
    assert_eq!(shard.batched, 1000);
}

#[test]
fn what_begins_soon_after_a_gap_comes_in_batches_too() {
    let syns = (0..100).map(|number| Endpoints::new(number, 7).syn(START + 60 * SECOND));
    let (sightings, mut shard) = (traffic::at_one_tap(syns), Shard::with_rules(DEFAULTS));
    shard.tracker.declare_gap(0, CaptureTime::ZERO..START);
    shard.feed(&sightings);
    let records = shard.finish(end_of(&sightings));
    assert!(records.iter().all(|record| record.partial_reasons.contains(PartialReason::AfterGap)));
    assert_eq!(shard.batched, 100);
}

/// So many that the log's index is made anew again and again, and has full buckets.
#[test]
fn a_large_scan_has_the_models_records_through_failovers() {
    for seed in 0..3 {
        let mut rng = StdRng::seed_from_u64(seed);
        let sightings = in_order(scan(&mut rng, 30_000));
        let (step, end) = (seed * SECOND + 250 * MS, end_of(&sightings));
        let plan = Plan { step, shards: 1, chances: [0.5, 0.8, 0.1], ..Plan::random(&mut rng) };
        assert_same(&sorted(plan.run(&sightings, &[], end)), &sorted(model::records(&sightings, end)), seed);
    }
}

#[test]
fn a_flood_fits_in_less_room_than_entries_take_and_loses_its_oldest_first() {
    const SYNS: u32 = 60_000;
    let syns = (0..SYNS)
        .map(|number| Endpoints::new(3 * number + 1, 7).syn(START + 250 * MICROSECOND * u64::from(number)));
    let (sightings, mut shard) = (traffic::at_one_tap(syns), Shard::with_rules(DEFAULTS));
    shard.set_budget(40 * SYNS as usize);
    shard.feed(&sightings);
    shard.fail_over();
    shard.advance(START + 15 * SECOND);
    assert_eq!(shard.tracker.stats().half_open, u64::from(SYNS));

    shard.set_budget(20 * SYNS as usize);
    shard.commit(START + 15 * SECOND);
    shard.fail_over();
    let (evicted, kept): (Vec<_>, Vec<_>) =
        shard.finish(START + 15 * SECOND).into_iter().partition(|record| record.ending == Ending::Evicted);
    assert!(kept.len() > SYNS as usize / 4 && evicted.len() + kept.len() == SYNS as usize, "{}", kept.len());
    let newest = evicted.iter().map(|record| record.last_seen).max().unwrap();
    assert!(kept.iter().all(|record| record.last_seen > newest));
}

/// `analyze` draws its hash keys at random, and promises the same order in every run.
#[test]
fn the_order_of_records_does_not_depend_on_the_hash_key() {
    let sightings = in_order(scan(&mut StdRng::seed_from_u64(1), 20_000));
    let [first, second] = [1, 2].map(|byte| {
        let (mut tracker, mut records) = (Tracker::new(DEFAULTS, [byte; 16]), Vec::new());
        let mut keep = |record: &Record| records.push(record.clone());
        for (step, sightings) in steps(&sightings, 2 * SECOND) {
            let store = RowStore::of_segments(sightings.iter().map(|(_, packet)| &packet.segment));
            let mut runs = Vec::from_iter(sightings.iter().zip(0..).map(|((tap, packet), at)| PlainRun {
                tap: *tap,
                key: &packet.key,
                items: store.run(at..at + 1),
            }));
            runs.sort_by_key(|run| run.tap);
            tracker.analyse_runs(&mut RunScratch::default(), step, &runs, KeyUniqueness::Repeated, &mut keep);
        }
        tracker.finish(end_of(&sightings), &mut keep);
        records
    });
    assert_same(&first, &second, "by key");
    let by_slices = Plan { rules: DEFAULTS, ..Plan::random(&mut StdRng::seed_from_u64(1)) };
    assert_same(&sorted(first), &sorted(by_slices.run(&sightings, &[], end_of(&sightings))), "by slices");
}

#[test]
fn a_log_that_is_never_empty_outlasts_its_blocks_numbers() {
    const STEPS: u32 = 40_000;
    let mut shard = Shard::new();
    for number in 0..STEPS {
        let (now, at) =
            (START + u64::from(number) * 100 * MS, |back| Endpoints::new(3 * (number + 9 - back) + 1, 7));
        // The second is a retry of an earlier SYN, which has to be found.
        let packets = [at(0).syn(now), at(5).syn(now)].into_iter().take(1 + (number % 9 / 8) as usize);
        shard.analyse(now..now + 100 * MS, &traffic::at_one_tap(packets));
    }
    assert_eq!(shard.finish(CaptureTime::MAX).len(), STEPS as usize);
}
