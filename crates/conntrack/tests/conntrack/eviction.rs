//! Under a budget nothing is lost, and nothing is wrong without saying so.

use std::collections::HashSet;

use crosstap_packet::{Flags, Packet, Side};
use crosstap_record::{Ending, Handshake, PartialReason, Record};
use crosstap_timing::{MICROSECOND, Micros, SECOND};
use rand::prelude::*;

use crate::drive::{Plan, Shard, end_of, sightings_in, steps};
use crate::traffic::{self, Endpoints, at_one_tap};
use crate::{DEFAULTS, IDLE, MS, START, model, seeds};

fn is_evicted(record: &Record) -> bool {
    assert_eq!(record.ending == Ending::Evicted, record.partial_reasons.contains(PartialReason::Evicted));
    record.ending == Ending::Evicted
}

#[test]
fn every_packet_is_in_one_record_and_whole_records_are_right() {
    let (mut evicted, mut whole) = (0, 0);
    for seed in seeds(60) {
        let mut rng = StdRng::seed_from_u64(seed);
        let sightings = traffic::random(&mut rng, 600);
        let end = end_of(&sightings);
        let plan = Plan { budget_bytes: rng.random_range(12_000..60_000), ..Plan::random(&mut rng) };
        let records = plan.run(&sightings, &[], end);
        assert_eq!(sightings_in(&records), sightings.len(), "seed {seed}");
        evicted += records.iter().filter(|record| is_evicted(record)).count();
        let complete = model::records(&sightings, end);
        for record in records.iter().filter(|record| record.partial_reasons.is_empty()) {
            assert!(complete.contains(record), "seed {seed}: {record:?}");
            whole += 1;
        }
    }
    assert!(evicted > 1000 && whole > 1000, "{evicted} evicted, {whole} whole");
}

#[test]
fn a_whole_delta_remembers_what_was_evicted() {
    let mut marked = 0;
    for seed in seeds(20) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let sightings = traffic::random(rng, 600);
        let mut shard = Shard::new();
        shard.set_budget(rng.random_range(12_000..60_000));
        for (step, sightings) in steps(&sightings, 100 * MS) {
            shard.analyse(step.clone(), sightings);
            shard.commit(step.end);
            if rng.random_bool(0.3) {
                let mut delta = Vec::new();
                shard.tracker.take_whole_delta(&mut delta);
                shard.deltas = [(step.end, delta)].into();
                shard.fail_over();
            }
        }
        let end = end_of(&sightings) + SECOND;
        let (records, complete) = (shard.finish(end), model::records(&sightings, end));
        assert_eq!(sightings_in(&records), sightings.len(), "seed {seed}");
        for record in records {
            marked += usize::from(record.partial_reasons.contains(PartialReason::AfterEviction));
            assert!(
                !record.partial_reasons.is_empty() || complete.contains(&record),
                "seed {seed}: {record:?}"
            );
        }
    }
    assert!(marked > 100, "{marked} marked");
}

#[test]
fn whole_records_are_right_also_with_default_timeouts_and_minutes_of_silence() {
    let (mut marked, mut whole) = (0, 0);
    // Each seed takes as long as a hundred of the others.
    for seed in (0..seeds(100).end / 100).chain([3]) {
        let sightings = traffic::generated(&format!(
            "carrier,seed={seed},taps=4,start={},duration=400s,pps=300,packets=20,data=40%,established=60,loss=8%,\
             pair-loss=10%,reorder=3%,reuse=30%,clock-skew=20ms,silent=3,silence=120s",
            START.since_zero().as_secs()
        ));
        let rng = &mut StdRng::seed_from_u64(seed);
        let roomy = Plan {
            rules: DEFAULTS,
            step: 250 * MS,
            shards: 1,
            chances: [0.5, 0.2, 0.1],
            ..Plan::random(rng)
        };
        let cramped = Plan { budget_bytes: rng.random_range(100_000..400_000), ..roomy.clone() };
        let [complete, records] = [roomy, cramped].map(|plan| plan.run(&sightings, &[], end_of(&sightings)));
        let complete: HashSet<_> = complete.into_iter().collect();
        for record in records {
            marked += usize::from(record.partial_reasons.contains(PartialReason::AfterEviction));
            whole += usize::from(record.partial_reasons.is_empty());
            assert!(
                !record.partial_reasons.is_empty() || complete.contains(&record),
                "seed {seed}: {record:?}"
            );
        }
    }
    println!("{marked} marked, {whole} whole");
    assert!(marked > 100 && whole > 1000, "{marked} marked, {whole} whole");
}

#[test]
fn half_open_go_first_then_closed_then_the_longest_silent() {
    let mut packets = Vec::new();
    for number in 0..900 {
        let (mut ends, now) = (Endpoints::new(number, 7), START + u64::from(number) * MS);
        match number / 300 {
            0 => packets.extend(ends.establish(now, Micros::ZERO)),
            1 => packets.extend(ends.establish(now, Micros::ZERO).into_iter().chain(ends.close(now))),
            _ => packets.push(ends.syn(now)),
        }
    }
    let mut shard = Shard::new();
    shard.feed(&at_one_tap(packets));
    let mut order = Vec::new();
    for bytes in (20_000..shard.tracker.memory_bytes()).rev().step_by(1000) {
        shard.set_budget(bytes);
        shard.advance(START + SECOND);
        let mut round: Vec<_> =
            shard.records.drain(..).map(|record| (record.last_seen - START) / MS).collect();
        round.sort_by_key(|number| (2 - number / 300, *number));
        order.extend(round);
    }
    assert!(order.len() > 800);
    assert_eq!(order, (600..900).chain(300..600).chain(0..300).take(order.len()).collect::<Vec<_>>());
    assert_eq!(shard.tracker.stats().evicted, order.len() as u64);
}

#[test]
fn a_later_record_of_an_evicted_connection_says_so_also_after_a_failover() {
    let mut ends: Vec<_> = (0..500).map(|number| Endpoints::new(number, 7)).collect();
    let mut shard = Shard::new();
    shard.feed(&at_one_tap(ends.iter_mut().flat_map(|ends| ends.establish(START, Micros::ZERO))));
    shard.set_budget(30_000);
    shard.commit(START + 200 * MS);
    shard.set_budget(usize::MAX);
    let evicted = std::mem::take(&mut shard.records);
    assert!(evicted.len() > 400);
    shard.commit(START + IDLE - 100 * MS);
    shard.fail_over();

    shard.feed(&at_one_tap(ends.iter_mut().map(|ends| ends.data(START + IDLE - MICROSECOND))));
    shard.fail_over();
    let later = shard.finish(START + 60 * SECOND);
    assert_eq!(later.len(), 500);
    for record in later {
        let was_evicted =
            evicted.iter().any(|earlier| [record.client, record.server].contains(&earlier.client));
        assert_eq!(record.partial_reasons.contains(PartialReason::AfterEviction), was_evicted);
    }
}

/// Segments on one key: when in ms, who sends, the flags, and the sequence and acknowledgement numbers. The first is
/// evicted.
fn assert_whole_records_are_right_after_evicting(segments: &[(u64, Side, Flags, u32, u32)]) {
    let packets = Vec::from_iter(segments.iter().map(|&(at_ms, sender, flags, seq, ack)| {
        let mut packet = Endpoints::new(1, 7).send(START + at_ms * MS, sender, flags, 0);
        (packet.segment.seq, packet.segment.ack) = (seq, ack);
        packet
    }));
    let [complete, records] = [usize::MAX, 0].map(|budget_bytes| {
        let mut shard = Shard::with_rules(DEFAULTS);
        shard.feed(&at_one_tap([packets[0]]));
        // Not even an empty tracker keeps to this budget.
        shard.tracker.set_budget(budget_bytes);
        shard.advance(START + SECOND);
        shard.tracker.set_budget(usize::MAX);
        shard.feed(&at_one_tap(packets[1..].to_vec()));
        shard.finish(START + 200 * SECOND)
    });
    assert!(is_evicted(&records[0]));
    for record in records.iter().filter(|record| record.partial_reasons.is_empty()) {
        assert!(complete.contains(record), "a whole record is wrong: {record:?}");
    }
}

/// The last segment fits both connections. The evicted one would have got it, as the one that was seen last.
#[test]
fn a_connection_that_resumes_in_place_of_an_evicted_ones_later_piece_says_so() {
    assert_whole_records_are_right_after_evicting(&[
        (0, Side::High, Flags::ACK, 90_000, 6000),
        (30_000, Side::Low, Flags::SYN, 999, 0),
        (30_010, Side::High, Flags::SYN | Flags::ACK, 89_999, 1000),
        (30_020, Side::Low, Flags::ACK, 1000, 90_000),
        (60_000, Side::Low, Flags::ACK, 6000, 87_000),
        (90_000, Side::Low, Flags::ACK, 1000, 90_000),
    ]);
}

#[test]
fn a_syn_ack_that_would_have_resumed_an_evicted_connection_says_so() {
    let syn_ack = |at_ms| (at_ms, Side::High, Flags::SYN | Flags::ACK, 89_999, 1000);
    assert_whole_records_are_right_after_evicting(&[
        (0, Side::Low, Flags::ACK, 1300, 90_000),
        syn_ack(80_000),
        (80_010, Side::High, Flags::RST, 90_100, 0),
        (80_011, Side::Low, Flags::ACK, 1300, 90_300),
        (80_012, Side::Low, Flags::ACK, 1400, 90_000),
        syn_ack(86_000),
        (86_000, Side::Low, Flags::ACK, 1100, 90_200),
        syn_ack(108_000),
    ]);
}

/// 20,000 SYNs a second for five seconds, beside 100 real connections a second.
fn burst() -> Vec<Packet> {
    let mut packets: Vec<_> = (0..100_000)
        .map(|number| Endpoints::new(1000 + number, number).syn(START + u64::from(number) * 50 * MICROSECOND))
        .collect();
    for number in 0..500 {
        let (mut ends, now) = (Endpoints::new(number, 7), START + u64::from(number) * 10 * MS);
        packets.extend(ends.establish(now, 60 * MS));
        packets.push(ends.data(now + 1900 * MS));
    }
    packets
}

#[test]
fn a_burst_with_a_quarter_of_its_memory_spares_real_connections() {
    let sightings = at_one_tap(burst());
    let (rising, falling) =
        sightings.split_at(sightings.partition_point(|(_, packet)| packet.segment.time < START + 3 * SECOND));
    let mut shard = Shard::new();
    let empty_bytes = shard.tracker.memory_bytes();
    // The first three seconds take over 4 MB as entries of the tables.
    shard.set_budget(1_000_000);
    shard.feed(rising);
    shard.fail_over();
    shard.feed(falling);
    shard.commit(START + 300 * SECOND);
    assert_eq!(shard.tracker.memory_bytes(), empty_bytes);

    assert_eq!(sightings_in(&shard.records), sightings.len());
    let (real, spoofed): (Vec<_>, Vec<_>) = shard.records.iter().partition(|record| record.c2s.sightings > 1);
    assert_eq!((real.len(), spoofed.len()), (500, 100_000));
    assert!(real.iter().all(|record| record.handshake == Handshake::Complete && !is_evicted(record)));
    assert!(spoofed.iter().filter(|record| is_evicted(record)).count() > 70_000);
    let false_alarms =
        shard.records.iter().filter(|record| record.partial_reasons.contains(PartialReason::AfterEviction));
    let false_alarms = false_alarms.count();
    assert!(false_alarms < 500, "{false_alarms} false alarms");
}
