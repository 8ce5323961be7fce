//! What a restore does with deltas that it should not have been given.

use crosstap_conntrack::{RestoreError, Tracker};
use rand::prelude::*;

use crate::drive::Shard;
use crate::{HASH_KEY, RULES, SECOND, START_US, seeds, traffic};

/// Deltas with every kind of content.
fn deltas() -> Vec<Vec<u8>> {
    let sightings = traffic::random(&mut StdRng::seed_from_u64(1), 900);
    let mut shard = Shard::new();
    shard.set_budget(16_000);
    shard.tracker.declare_gap(2, START_US + SECOND..START_US + 2 * SECOND);
    shard.feed(
        &sightings[..sightings.partition_point(|(_, packet)| packet.segment.time_us < START_US + 8 * SECOND)],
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
                tracker.advance(START_US + 9 * SECOND, &mut |_: &crosstap_record::Record| {});
                tracker.take_delta(&mut Vec::new());
                tracker.finish(START_US + 10 * SECOND, &mut |_: &crosstap_record::Record| {});
                accepted += 1;
            }
            Err(_) => refused += 1,
        }
    }
    assert!(refused > 0 && accepted > 0);
}
