//! What strangers send harms no connection on another key.

use crosstap_packet::{Flags, Packet, Segment, Side, TapId};
use crosstap_record::{Ending, Handshake, PartialReason, Record};
use crosstap_timing::{MICROSECOND, Micros, SECOND};
use rand::prelude::*;

use crate::drive::{Plan, Shard, assert_same, end_of, sightings_in, sorted};
use crate::traffic::{Endpoints, at_one_tap, key};
use crate::{IDLE, MS, START, random_below, seeds};

const REAL_KEYS: u32 = 300;

/// A hundred each of long connections, of ones that fall dormant and resume, and of ones that begin in the flood.
fn real_packets() -> Vec<Packet> {
    let mut packets = Vec::new();
    for number in 0..REAL_KEYS {
        let (mut ends, now) = (Endpoints::new(number, 7), START + u64::from(number) * MS);
        let (begins, data_seconds) = match number / 100 {
            0 => (Micros::ZERO, &[1, 2, 3, 4, 5, 6, 7][..]),
            1 => (Micros::ZERO, &[5][..]),
            _ => (4 * SECOND, &[5][..]),
        };
        packets.extend(ends.establish(now + begins, 60 * MS));
        packets.extend(data_seconds.iter().map(|&second| ends.data(now + second * SECOND + 500 * MS)));
    }
    packets
}

/// Sends `packets` on `rate` new keys a second, for six seconds.
fn assert_harmless(rate: u32, packets: &[(Side, Flags, u32)]) {
    let (mut all, mut rng) = (real_packets(), StdRng::seed_from_u64(1));
    for number in 0..6 * rate {
        let mut ends = Endpoints::new(REAL_KEYS + number, rng.random());
        let now = START + u64::from(number) * SECOND / u64::from(rate);
        all.extend(packets.iter().map(|&(side, flags, len)| ends.send(now, side, flags, len)));
    }
    let sightings = at_one_tap(all);
    let (early, late) =
        sightings.split_at(sightings.partition_point(|(_, packet)| packet.segment.time < START + 5 * SECOND));
    let mut shard = Shard::new();
    shard.set_budget(1_000_000);
    shard.feed(early);
    shard.fail_over();
    shard.feed(late);
    let records = shard.finish(START + 60 * SECOND);
    assert_eq!(sightings_in(&records), sightings.len());

    let (evicted, stats) = (records.iter().filter(|r| r.ending == Ending::Evicted), shard.tracker.stats());
    assert!(evicted.clone().all(|record| record.partial_reasons.contains(PartialReason::Evicted)));
    assert_eq!(evicted.count() as u64, stats.evicted);
    assert!(stats.evicted + stats.evicted_dormant > 500, "{stats:?}");

    let clients: Vec<_> = (0..REAL_KEYS).map(|number| key(number).endpoint(Side::Low)).collect();
    let real: Vec<&Record> = records.iter().filter(|record| clients.contains(&record.client)).collect();
    let partial = real.iter().filter(|record| !record.partial_reasons.is_empty()).count();
    let resumed = real.iter().filter(|record| record.resumed_from.is_some()).count();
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
        shard.feed(&at_one_tap(ends.iter_mut().map(|ends| ends.data(START))));
        let evicted = START + u64::from(is_dormant) * IDLE + 200 * MS;
        shard.commit(evicted);
        shard.set_budget(120_000);
        shard.commit(evicted + 100 * MS);
        shard.set_budget(usize::MAX);
        shard.fail_over();
        shard.records.clear();
        shard.feed(&at_one_tap(ends.iter_mut().map(|ends| ends.data(START + 2 * IDLE))));
        let mut later = shard.finish(START + 60 * SECOND);
        later.retain(|record| record.last_seen > START && record.resumed_from.is_none());
        assert!(later.len() > 2_000);
        assert!(later.iter().all(|record| record.partial_reasons.contains(PartialReason::AfterEviction)));
    }
}

/// Makes the segment of a flood from a sound one and a random number.
type Forge = fn(&mut Segment, u32);

const FORGERIES: [(&str, Forge); 8] = [
    ("random ACKs", |segment, random| (segment.seq, segment.ack, segment.len) = (random, !random, 0)),
    ("random SYNs", |segment, random| (segment.seq, segment.flags, segment.len) = (random, Flags::SYN, 0)),
    ("random flags", |segment, random| (segment.seq, segment.flags) = (random, Flags(random as u8 & 0x17))),
    ("forty SYNs in turn", |segment, random| {
        (segment.seq, segment.flags, segment.len) = ((random % 40) << 26, Flags::SYN, 0);
    }),
    ("one SYN with many TTLs", |segment, random| {
        (segment.flags, segment.len, segment.ttl) = (Flags::SYN, 0, 32 + (random % 200) as u8);
    }),
    ("one segment", |_, _| {}),
    ("data within the window", |segment, random| {
        (segment.seq, segment.len) = (segment.seq.wrapping_add(random % 4_000_000), 10);
    }),
    ("data that runs away from its ACKs", |segment, _| {
        segment.seq = segment.seq.wrapping_add((segment.time - START - 10 * MS).as_narrow() * 10_000);
    }),
];

/// A connection, 400 ms of a flood at two taps on its ports, and a second later another connection there.
fn flooded_key(forge: Forge, rng: &mut StdRng) -> Vec<(TapId, Packet)> {
    let mut ends = Endpoints::new(1, 7);
    let mut sightings = at_one_tap(ends.establish(START, MS));
    let sound = ends.data(START);
    for at in 0..200_000 {
        let mut packet = sound;
        (packet.segment.time, packet.segment.ip_id) = (START + 10 * MS + 2 * MICROSECOND * at, at as u16 | 1);
        forge(&mut packet.segment, rng.random());
        sightings.push((TapId::from(at > 199_000), packet));
    }
    sightings.extend(at_one_tap(Endpoints::new(1, 0x7345_6789).establish(START + 1_500 * MS, MS)));
    sightings
}

#[test]
fn a_flood_on_one_key_is_only_counted_in_a_marked_record_whatever_the_plan() {
    let mut rng = StdRng::seed_from_u64(3);
    for (name, forge) in FORGERIES {
        let sightings = flooded_key(forge, &mut rng);
        let [one, other] =
            [(); 2].map(|()| sorted(Plan::random(&mut rng).run(&sightings, &[], end_of(&sightings))));
        assert_same(&one, &other, 3);
        assert_eq!(sightings_in(&one), sightings.len(), "{name}");
        assert!(one.len() < 200, "{name}: {} records", one.len());

        let flood = one.iter().max_by_key(|record| record.c2s.sightings + record.s2c.sightings).unwrap();
        let direction = [&flood.c2s, &flood.s2c].into_iter().max_by_key(|side| side.sightings).unwrap();
        assert_eq!((direction.retransmissions, &direction.taps[..]), (None, &[0, 1][..]), "{name}");
        let (later, earlier): (Vec<_>, Vec<_>) =
            one.iter().partition(|record| record.first_seen > START + SECOND);
        assert!(
            earlier.iter().all(|record| record.partial_reasons.contains(PartialReason::Overflow)),
            "{name}"
        );
        assert_eq!(
            Vec::from_iter(later.iter().map(|record| record.handshake)),
            [Handshake::Complete],
            "{name}"
        );
    }
}

#[test]
fn what_a_connection_sends_after_a_flood_on_its_ports_is_marked() {
    let mut rng = StdRng::seed_from_u64(4);
    for (name, forge) in FORGERIES {
        let mut sightings = flooded_key(forge, &mut rng);
        sightings.retain(|(_, packet)| packet.segment.time < START + SECOND);
        // The flood swallows the handshake of the second.
        let [mut earlier, mut hidden] = [7, 0x2345_6789].map(|isn| Endpoints::new(1, isn));
        earlier.establish(START, MS);
        sightings.extend(at_one_tap(hidden.establish(START + 420 * MS, MS)));
        sightings.extend(at_one_tap([earlier.data(START + SECOND), hidden.data(START + SECOND)]));
        let mut shard = Shard::new();
        shard.feed(&sightings);
        let records = shard.finish(end_of(&sightings));
        assert_eq!(sightings_in(&records), sightings.len(), "{name}");
        let unmarked =
            records.iter().find(|record| !record.partial_reasons.contains(PartialReason::Overflow));
        assert_eq!(unmarked, None, "{name}");
    }
}

#[test]
fn a_fast_connection_is_no_flood_though_its_ports_have_been_used_often() {
    let mut ends: Vec<_> = (0..20).map(|number| Endpoints::new(1, number << 27)).collect();
    let mut packets: Vec<_> =
        (0..).zip(&mut ends).flat_map(|(at, ends)| ends.establish(START + at * 10 * MS, MS)).collect();
    packets.extend((0..100_000).map(|at| ends[19].data(START + 200 * MS + MICROSECOND * at)));
    let mut shard = Shard::new();
    shard.feed(&at_one_tap(packets));
    let records = shard.finish(START + 60 * SECOND);
    assert_eq!(records.iter().filter(|record| record.partial_reasons.is_empty()).count(), 20);
}

#[test]
fn a_key_that_is_swamped_now_and_then_gives_the_same_records_whatever_the_plan() {
    for seed in seeds(20) {
        let (mut rng, mut now) = (StdRng::seed_from_u64(seed), START);
        let mut ends: Vec<_> = (0..300).map(|_| Endpoints::new(1, rng.random())).collect();
        let packets = (0..1_000).map(|at| {
            now += random_below(&mut rng, if at % 150 == 0 { 600 * MS } else { 3 * MS }) / MS * MS;
            let flags = [Flags::ACK, Flags::ACK, Flags::SYN, Flags::SYN | Flags::ACK, Flags::RST];
            let (side, flags) =
                (*[Side::Low, Side::High].choose(&mut rng).unwrap(), *flags.choose(&mut rng).unwrap());
            ends.choose_mut(&mut rng).unwrap().send(now, side, flags, 0)
        });
        let sightings = at_one_tap(packets);
        let [one, other] =
            [(); 2].map(|()| sorted(Plan::random(&mut rng).run(&sightings, &[], end_of(&sightings))));
        assert_eq!(sightings_in(&one), sightings.len());
        assert_same(&one, &other, seed);
    }
}

/// Whether a record is that of a flood, in which nothing was analysed.
fn is_only_counted(record: &Record) -> bool {
    record.c2s.retransmissions.is_none()
}

/// Each of these taps shows each segment at so many TTLs, unless it misses that. Every other segment is lost before them all, and
/// then the oldest are repeated.
fn upload_with_holes(taps: TapId, ttls: u8, misses: f64) -> Vec<(TapId, Packet)> {
    let (mut ends, mut rng) = (Endpoints::new(1, 7), StdRng::seed_from_u64(1));
    let mut packets = ends.establish(START, MS).to_vec();
    let data = Vec::from_iter((0..4000).map(|_| ends.data(START)));
    packets.extend(data.iter().step_by(2).chain(&data[..2000]));
    let mut sightings = Vec::new();
    for (number, mut packet) in (1..).zip(packets) {
        for (tap, more) in (0..taps).flat_map(|tap| (0..ttls).map(move |more| (tap, more))) {
            packet.segment.time = START + sightings.len() as u64 * 20 * MICROSECOND;
            (packet.segment.ip_id, packet.segment.ttl) = (number, 60 - tap as u8 * ttls - more);
            sightings.extend((number <= 4 || !rng.random_bool(misses)).then_some((tap, packet)));
        }
    }
    sightings
}

#[test]
fn a_connection_whose_packets_take_too_many_steps_is_only_counted_and_a_lossy_one_is_not() {
    for (sightings, is_costly) in
        [(upload_with_holes(8, 4, 0.3), true), (upload_with_holes(8, 1, 0.0), false)]
    {
        let mut shard = Shard::new();
        shard.feed(&sightings);
        let records = shard.finish(START + 60 * SECOND);
        assert_eq!(sightings_in(&records), sightings.len());
        let [record] = &records[..] else { panic!("{records:?}") };
        assert_eq!(record.c2s.taps[..], [0, 1, 2, 3, 4, 5, 6, 7]);
        assert_eq!(record.partial_reasons.contains(PartialReason::Overflow), is_costly);
        assert_eq!(record.c2s.retransmissions, (!is_costly).then_some(2000));
    }
}

#[test]
#[should_panic(expected = "it is only counted")]
fn a_lossy_transfer_at_dozens_of_taps_is_analysed() {
    let mut shard = Shard::new();
    shard.feed(&upload_with_holes(40, 1, 0.05));
    assert!(!shard.finish(START + 60 * SECOND).iter().any(is_only_counted), "it is only counted");
}

const HOLES: u64 = 5_000;

/// An upload that recovers from heavy loss, and then sends 100,000 segments in 0.2 s.
fn fast_transfer_past_a_bound() -> Vec<Packet> {
    let mut ends = Endpoints::new(1, 7);
    let mut packets = ends.establish(START, MS).to_vec();
    // Every other segment of a flight is lost, which leaves more holes than a stream remembers.
    for hole in 0..HOLES {
        let [mut lost, next] = [(); 2].map(|()| ends.data(START + 10 * MS + 20 * MICROSECOND * hole));
        lost.segment.time += 300 * MS;
        packets.extend([next, lost]);
    }
    for round in 0..10_000 {
        let now = START + 500 * MS + 20 * MICROSECOND * round;
        packets.extend([(); 10].map(|()| ends.data(now)));
        packets.push(ends.send(now, Side::High, Flags::ACK, 0));
    }
    packets
}

#[test]
fn a_fast_transfer_is_no_flood_though_it_has_passed_a_bound() {
    let mut shard = Shard::new();
    shard.feed(&at_one_tap(fast_transfer_past_a_bound()));
    let [record] = &shard.finish(START + 60 * SECOND)[..] else { panic!("it is one connection") };
    assert!(record.partial_reasons.contains(PartialReason::Overflow));
    assert!(!is_only_counted(record));
    assert_eq!(
        (record.c2s.packets, record.c2s.retransmissions),
        (3 + 2 * HOLES + 100_000, Some(HOLES as u32))
    );
}

/// A transfer counts as orderly only if its answers are seen.
#[test]
#[should_panic(expected = "the transfer is taken for a flood")]
fn a_fast_transfer_that_has_passed_a_bound_is_no_flood_though_its_acks_are_not_seen() {
    let one_way =
        fast_transfer_past_a_bound().into_iter().filter(|packet| packet.segment.sender == Side::Low);
    let mut shard = Shard::new();
    shard.feed(&at_one_tap(one_way));
    let records = shard.finish(START + 60 * SECOND);
    assert!(!records.iter().any(is_only_counted), "the transfer is taken for a flood");
}

#[test]
fn a_storm_of_repeats_is_a_flood_however_old_its_connection() {
    for age_s in [0, 10, 40] {
        assert!(is_a_storm_found(age_s, 1), "a storm after {age_s} s is analysed in full");
    }
}

/// Repeats are held against all new packets since the connection began.
#[test]
#[should_panic(expected = "it is analysed in full")]
fn a_storm_of_repeats_is_a_flood_however_much_its_connection_has_carried() {
    assert!(is_a_storm_found(10, 1000), "it is analysed in full");
}

fn is_a_storm_found(age_s: u64, packets_a_second: u64) -> bool {
    let mut ends = Endpoints::new(1, 7);
    let mut packets = ends.establish(START, MS).to_vec();
    packets.extend(
        (1..=age_s * packets_a_second).map(|count| ends.data(START + count * SECOND / packets_a_second)),
    );
    let mut repeat = ends.data(START + age_s * SECOND + 10 * MS);
    for _ in 0..100_000 {
        repeat.segment.time += MICROSECOND;
        packets.push(repeat);
    }
    let mut shard = Shard::new();
    shard.feed(&at_one_tap(packets));
    let records = shard.finish(START + 60 * SECOND);
    records.iter().any(is_only_counted)
}
