//! What strangers send harms no connection on another key.

use crosstap_packet::{Flags, Packet, Side};
use crosstap_record::{Ending, PartialReason, Record};
use rand::prelude::*;

use crate::drive::{Plan, Shard, assert_same, end_of, sightings_in, sorted};
use crate::traffic::{Endpoints, at_one_tap, key};
use crate::{IDLE_US, MS, SECOND, START_US, seeds};

const REAL_KEYS: u32 = 300;

/// A hundred each of long connections, of ones that fall dormant and resume, and of ones that begin in the flood.
fn real_packets() -> Vec<Packet> {
    let mut packets = Vec::new();
    for number in 0..REAL_KEYS {
        let (mut ends, now_us) = (Endpoints::new(number, 7), START_US + u64::from(number) * MS);
        let (begins_us, data_seconds) = match number / 100 {
            0 => (0, &[1, 2, 3, 4, 5, 6, 7][..]),
            1 => (0, &[5][..]),
            _ => (4 * SECOND, &[5][..]),
        };
        packets.extend(ends.establish(now_us + begins_us, 60 * MS));
        packets.extend(data_seconds.iter().map(|second| ends.data(now_us + second * SECOND + 500 * MS)));
    }
    packets
}

/// Sends `packets` on `rate` new keys a second, for six seconds.
fn assert_harmless(rate: u32, packets: &[(Side, Flags, u32)]) {
    let (mut all, mut rng) = (real_packets(), StdRng::seed_from_u64(1));
    for number in 0..6 * rate {
        let mut ends = Endpoints::new(REAL_KEYS + number, rng.random());
        let now_us = START_US + u64::from(number) * SECOND / u64::from(rate);
        all.extend(packets.iter().map(|&(side, flags, len)| ends.send(now_us, side, flags, len)));
    }
    let sightings = at_one_tap(all);
    let (early, late) = sightings
        .split_at(sightings.partition_point(|(_, packet)| packet.segment.time_us < START_US + 5 * SECOND));
    let mut shard = Shard::new();
    shard.set_budget(1_000_000);
    shard.feed(early);
    shard.fail_over();
    shard.feed(late);
    let records = shard.finish(START_US + 60 * SECOND);
    assert_eq!(sightings_in(&records), sightings.len());

    let (evicted, stats) = (records.iter().filter(|r| r.ending == Ending::Evicted), shard.tracker.stats());
    assert!(evicted.clone().all(|record| record.partial_reasons.contains(PartialReason::Evicted)));
    assert_eq!(evicted.count() as u64, stats.evicted);
    assert!(stats.evicted + stats.evicted_dormant > 500, "{stats:?}");

    let clients: Vec<_> = (0..REAL_KEYS).map(|number| key(number).endpoint(Side::Low)).collect();
    let real: Vec<&Record> = records.iter().filter(|record| clients.contains(&record.client)).collect();
    let partial = real.iter().filter(|record| !record.partial_reasons.is_empty()).count();
    let resumed = real.iter().filter(|record| record.resumed_from_us.is_some()).count();
    assert_eq!((real.len(), resumed), (400, 100), "real connections gave way to {packets:?}");
    assert!(real.iter().all(|record| record.ending != Ending::Evicted), "{packets:?}");
    // The filter of evicted keys has false positives.
    assert!(partial <= 4, "{partial} are partial beside {packets:?}");
}

#[test]
fn a_flood_of_single_packets_leaves_real_connections_whole() {
    for (flags, len) in
        [(Flags::SYN, 0), (Flags::ACK, 0), (Flags::RST, 0), (Flags::ACK, 900), (Flags::FIN, 0)]
    {
        assert_harmless(25_000, &[(Side::Low, flags, len)]);
    }
}

#[test]
fn so_does_one_that_its_victim_answers_with_resets() {
    assert_harmless(10_000, &[(Side::Low, Flags::ACK, 0), (Side::High, Flags::RST, 0)]);
}

/// It cannot be known: see journal/bugs/s2-flood-of-strays.md.
#[test]
#[should_panic(expected = "real connections gave way")]
fn a_flood_of_two_packets_that_continue_each_other_leaves_real_connections_whole() {
    assert_harmless(25_000, &[(Side::Low, Flags::ACK, 900); 2]);
}

#[test]
fn a_slow_flood_that_falls_dormant_pushes_out_no_real_connection() {
    assert_harmless(1_300, &[(Side::Low, Flags::ACK, 0)]);
}

#[test]
fn what_follows_an_evicted_stray_says_so() {
    let mut ends: Vec<_> = (0..5_000).map(|number| Endpoints::new(number, 7)).collect();
    for is_dormant in [false, true] {
        let mut shard = Shard::new();
        shard.set_budget(if is_dormant { usize::MAX } else { 120_000 });
        shard.feed(&at_one_tap(ends.iter_mut().map(|ends| ends.data(START_US))));
        let evicted_us = START_US + u64::from(is_dormant) * IDLE_US + 200 * MS;
        shard.commit(evicted_us);
        shard.set_budget(120_000);
        shard.commit(evicted_us + 100 * MS);
        shard.set_budget(usize::MAX);
        shard.fail_over();
        shard.records.clear();
        shard.feed(&at_one_tap(ends.iter_mut().map(|ends| ends.data(START_US + 2 * IDLE_US))));
        let mut later = shard.finish(START_US + 60 * SECOND);
        later.retain(|record| record.last_seen_us > START_US && record.resumed_from_us.is_none());
        assert!(later.len() > 2_000);
        assert!(later.iter().all(|record| record.partial_reasons.contains(PartialReason::AfterEviction)));
    }
}

#[test]
fn on_a_swamped_key_only_the_newest_are_asked_and_every_record_is_partial() {
    let mut ends: Vec<_> = (0..100).map(|number| Endpoints::new(1, number << 25)).collect();
    let mut packets: Vec<_> = (0..).zip(&mut ends).map(|(at, ends)| ends.data(START_US + at)).collect();
    packets.extend([ends[99].data(START_US + 100), ends[90].data(START_US + 101)]);
    let mut shard = Shard::new();
    shard.feed(&at_one_tap(packets));
    let records = shard.finish(START_US + 60 * SECOND);
    assert_eq!((records.len(), sightings_in(&records)), (101, 102));
    assert!(records.iter().all(|record| record.partial_reasons.contains(PartialReason::Overflow)));
}

#[test]
fn a_key_that_is_swamped_now_and_then_gives_the_same_records_whatever_the_plan() {
    for seed in seeds(20) {
        let (mut rng, mut now_us) = (StdRng::seed_from_u64(seed), START_US);
        let mut ends: Vec<_> = (0..300).map(|_| Endpoints::new(1, rng.random())).collect();
        let packets = (0..1_000).map(|at| {
            now_us += rng.random_range(0..if at % 150 == 0 { 600 * MS } else { 3 * MS }) / MS * MS;
            let flags = [Flags::ACK, Flags::ACK, Flags::SYN, Flags::SYN | Flags::ACK, Flags::RST];
            let (side, flags) =
                (*[Side::Low, Side::High].choose(&mut rng).unwrap(), *flags.choose(&mut rng).unwrap());
            ends.choose_mut(&mut rng).unwrap().send(now_us, side, flags, 0)
        });
        let sightings = at_one_tap(packets);
        let [one, other] =
            [(); 2].map(|()| sorted(Plan::random(&mut rng).run(&sightings, &[], end_of(&sightings))));
        assert_eq!(sightings_in(&one), sightings.len());
        assert_same(&one, &other, seed);
    }
}
