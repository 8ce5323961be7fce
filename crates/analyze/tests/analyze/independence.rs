use crosstap_slice::WINDOW;
use crosstap_timing::Micros;
use rand::prelude::*;

use crate::drive::{AMPLE_BYTES, analyse, assert_same_records, taps, through_slices, traffic};

#[test]
fn records_do_not_depend_on_batch_length_shards_threads_or_rounds() {
    for (seed, preset) in (0..).zip(["carrier,packets=30", "nat", "carrier,clock-skew=200ms", "collide"]) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let tap_count = rng.random_range(2..12);
        let traffic = traffic(&format!("{preset},seed={seed},taps={tap_count},pps=10k,duration=5s"));
        let (expected, _) = analyse(taps(&traffic), 1, AMPLE_BYTES);
        assert!(expected.len() > 100);
        for step in [
            WINDOW,
            Micros::from_secs(2),
            Micros::from_micros(rng.random_range(1000..20_000)),
            Micros::from_micros(rng.random_range(500_000..4_000_000)),
        ] {
            assert_same_records(through_slices(&traffic, rng.random_range(1..200), step), expected.clone());
        }
        // Little memory makes the rounds small.
        let (records, outcome) = analyse(taps(&traffic), rng.random_range(2..9), 24 << 20);
        assert_eq!(outcome.evicted, 0);
        assert_same_records(records, expected);
    }
}

#[test]
fn steps_so_large_that_the_workers_sort_them_give_the_same_records() {
    for (tap_count, threads) in [(1, 1), (2, 3)] {
        let traffic =
            traffic(&format!("carrier,taps={tap_count},pps={tap_count}50k,packets=20,duration=1500ms"));
        let expected = through_slices(&traffic, 4, WINDOW);
        assert_same_records(analyse(taps(&traffic), threads, AMPLE_BYTES).0, expected);
    }
}

#[test]
fn the_order_of_records_does_not_depend_on_threads() {
    let traffic = traffic("carrier,taps=5,pps=20k,packets=5,duration=4s");
    let [one, many] = [1, 7].map(|threads| analyse(taps(&traffic), threads, 32 << 20));
    assert!(one.0.len() > 10_000 && one.1.evicted == 0);
    assert!(one.0 == many.0);
}

#[test]
fn too_little_memory_evicts_in_the_open_and_loses_no_packet() {
    let traffic = traffic("lone-syns,taps=2,pps=100k,duration=1s");
    let (records, outcome) = analyse(taps(&traffic), 2, 4 << 20);
    let evicted: Vec<_> = records.iter().filter(|r| r.ending == crosstap_record::Ending::Evicted).collect();
    assert!(outcome.evicted > 0 && evicted.len() as u64 == outcome.evicted);
    assert!(evicted.iter().all(|record| !record.partial_reasons.is_empty()));
}

#[test]
fn evicted_dormant_connections_are_counted() {
    let traffic = traffic("silences,taps=2,silent=1k,silence=5s,duration=8s");
    let [roomy, cramped] = [AMPLE_BYTES, 12 << 20].map(|bytes| analyse(taps(&traffic), 2, bytes).1);
    assert!(roomy.evicted_dormant == 0 && cramped.evicted_dormant > 0, "{cramped:?}");
}
