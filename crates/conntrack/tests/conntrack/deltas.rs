//! Patches, and what a restore does with deltas that it should not have been given.

use crosstap_conntrack::{Period, RestoreError, Tracker};
use crosstap_timing::{Micros, SECOND};
use rand::prelude::*;

use crate::drive::{Plan, Shard, assert_same, end_of, sorted, steps};
use crate::traffic::{Endpoints, at_one_tap};
use crate::{DEFAULTS, HASH_KEY, MS, RULES, START, random_below, seeds, traffic};

/// Deltas with every kind of content.
fn deltas() -> Vec<Vec<u8>> {
    let sightings = traffic::random(&mut StdRng::seed_from_u64(1), 900);
    let mut shard = Shard::new();
    shard.set_budget(16_000);
    shard.tracker.declare_gap(2, START + SECOND..START + 2 * SECOND);
    shard.feed(
        &sightings[..sightings.partition_point(|(_, packet)| packet.segment.time < START + 8 * SECOND)],
    );
    assert!(shard.tracker.stats().evicted > 0);
    shard.deltas.into_iter().rev().take(4).rev().map(|(_, delta)| delta).collect()
}

fn restore(deltas: &[Vec<u8>]) -> Result<Tracker, RestoreError> {
    Tracker::restore(RULES, HASH_KEY, &deltas.iter().map(Vec::as_slice).collect::<Vec<_>>())
}

#[test]
fn an_unknown_version_a_cut_or_a_wrong_order_is_refused() {
    let good = deltas();
    assert!(restore(&good).is_ok());
    assert_eq!(restore(&[[&[200], &good[0][1..]].concat()]).err(), Some(RestoreError::UnknownVersion(200)));
    assert_eq!(restore(&[good[1].clone(), good[0].clone()]).err(), Some(RestoreError::OutOfOrder));
    assert_eq!(restore(&[[&good[0][..], &[0]].concat()]).err(), Some(RestoreError::Damaged));
    for len in 0..good[0].len() {
        assert_eq!(restore(&[good[0][..len].to_vec()]).err(), Some(RestoreError::Damaged));
    }
}

#[test]
fn damaged_bytes_never_cause_a_panic() {
    let good = deltas();
    let (mut refused, mut accepted) = (0, 0);
    for seed in seeds(3000) {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut deltas = good.clone();
        for _ in 0..rng.random_range(1..4) {
            let delta = deltas.choose_mut(&mut rng).unwrap();
            let at = rng.random_range(0..delta.len());
            let fill = *[0, 0xff, rng.random()].choose(&mut rng).unwrap();
            delta[at..].iter_mut().take(rng.random_range(1..10)).for_each(|byte| *byte = fill);
        }
        match restore(&deltas) {
            Ok(mut tracker) => {
                tracker.set_budget(10_000);
                tracker.advance(START + 9 * SECOND, &mut |_: &crosstap_record::Record| {});
                tracker.take_delta(&mut Vec::new());
                tracker.finish(START + 10 * SECOND, &mut |_: &crosstap_record::Record| {});
                accepted += 1;
            }
            Err(_) => refused += 1,
        }
    }
    assert!(refused > 0 && accepted > 0);
}

#[test]
fn a_busy_connection_is_stored_whole_once_a_round_and_shards_take_turns() {
    let mut packets = Vec::new();
    for number in 0..100 {
        let mut ends = Endpoints::new(number, number * 1_000_003);
        packets.extend(ends.establish(START, MS));
        packets.extend((1..40).map(|second| ends.data(START + second * SECOND)));
    }
    let sightings = at_one_tap(packets);
    let mut whole_in_step = [0; 8];
    for number in 0..16 {
        let mut shard = Shard::with_rules(DEFAULTS);
        let mut sizes = Vec::new();
        for (step, sightings) in steps(&sightings, 2 * SECOND) {
            shard.tracker.stagger_deltas(number);
            shard.analyse(step.clone(), sightings);
            shard.commit(step.end);
            sizes.push(shard.deltas.back().unwrap().1.len());
            shard.fail_over();
        }
        let whole: Vec<_> = (1..sizes.len()).filter(|&step| 4 * sizes[step] > 3 * sizes[0]).collect();
        assert!(whole.len() >= 2 && whole.windows(2).all(|pair| pair[1] - pair[0] == 8), "{sizes:?}");
        whole_in_step[whole[0] % 8] += 1;
    }
    assert!(whole_in_step.iter().all(|shards| (1..=3).contains(shards)), "{whole_in_step:?}");
}

/// A patch must not outlast the delta that holds its connection whole. Silences are of every length up to the idle
/// timeout, which also falls.
#[test]
fn a_failover_loses_no_patched_connection() {
    for seed in seeds(60) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut packets = Vec::new();
        for number in 0..40 {
            let (mut ends, mut now) =
                (Endpoints::new(number, rng.random()), START + number as u64 * 300 * MS);
            packets.extend(ends.establish(now, Micros::ZERO));
            let pace = *[2, 8, 19].choose(rng).unwrap() * SECOND;
            while now < START + 60 * SECOND {
                now += random_below(rng, pace);
                packets.push(ends.data(now));
            }
        }
        let sightings = at_one_tap(packets);
        let changes = vec![Period {
            from: START + 2 * SECOND * rng.random_range(10..30),
            idle_timeout: SECOND * rng.random_range(2..20),
            resume_window: Micros::ZERO,
        }];
        let step = *[500 * MS, 2 * SECOND].choose(rng).unwrap();
        let plan = Plan { rules: DEFAULTS, step, shards: 1, changes, ..Plan::random(rng) };
        let run = |chances| sorted(Plan { chances, ..plan.clone() }.run(&sightings, &[], end_of(&sightings)));
        assert_same(&run([plan.chances[0], 0.8, 0.5]), &run([0.0; 3]), &plan);
    }
}

#[test]
fn a_whole_delta_needs_no_earlier_one() {
    for seed in seeds(60) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let sightings = traffic::random(rng, 300);
        let (mut plain, mut moved) = (Shard::new(), Shard::new());
        for (step, sightings) in steps(&sightings, 100 * MS) {
            plain.analyse(step.clone(), sightings);
            plain.commit(step.end);
            moved.analyse(step.clone(), sightings);
            moved.advance(step.end);
            if rng.random_bool(0.1) {
                let mut delta = Vec::new();
                moved.tracker.take_whole_delta(&mut delta);
                moved.deltas = [(step.end, delta)].into();
            } else {
                moved.commit(step.end);
            }
            if rng.random_bool(0.2) {
                moved.fail_over();
            }
        }
        let [plain, moved] =
            [plain, moved].map(|mut shard| sorted(shard.finish(end_of(&sightings) + SECOND)));
        assert!(plain == moved && !plain.is_empty(), "seed {seed}");
    }
}
