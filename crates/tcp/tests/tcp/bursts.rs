//! Long rows of ordinary segments, behind mirrors and taps in series.

use crosstap_packet::Marks;
use crosstap_record::{Direction, PartialReason, Record};
use crosstap_timing::MICROSECOND;
use rand::prelude::*;

use crate::script::*;

/// An upload of `count` segments, one each `gap_ms` from `from_ms` on, each acknowledged 10 ms later.
fn upload(from_ms: f64, gap_ms: f64, count: u32) -> Vec<Sighting> {
    let at_ms = |index| from_ms + gap_ms * f64::from(index);
    (0..count).flat_map(|index| [data(at_ms(index), index), ack(at_ms(index) + 10.0, index + 1)]).collect()
}

fn counts(direction: &Direction) -> (u64, u64, Option<u32>) {
    (direction.packets, direction.bytes, direction.retransmissions)
}

#[test]
fn a_burst_is_timed_and_ends_with_its_last_packet() {
    let sightings = after_handshake(upload(50.0, 0.1, 40));
    let record = record(&sightings);
    assert_eq!(
        (record.rtt_min_us, record.last_seen - record.first_seen),
        (Some(40_000), 63_900 * MICROSECOND)
    );
}

#[test]
fn a_burst_counts_once_at_taps_in_series() {
    for (offset_ms, headers) in
        [-120.0, -3.0, 0.3, 7.0].into_iter().flat_map(|ms| ALL_HEADERS.map(|own| (ms, own)))
    {
        for is_midstream in [false, true] {
            let start = if is_midstream { Vec::new() } else { handshake() };
            let mut sightings = dressed([start, upload(235.0, 0.5, 60)].concat(), headers);
            let behind = |sighting: &Sighting| sighting.routed(C + sighting.tap, offset_ms);
            sightings.extend(sightings.iter().map(behind).collect::<Vec<_>>());
            let record = record(&sightings);
            let case = format!("{offset_ms} ms, {headers:?}, midstream: {is_midstream}");
            assert_eq!(counts(&record.c2s), (if is_midstream { 60 } else { 62 }, 6_000, Some(0)), "{case}");
            assert!(is_midstream || counts(&record.s2c) == (61, 0, Some(0)), "{case}");
        }
    }
}

#[test]
fn a_segment_that_is_lost_between_taps_is_found_inside_a_burst() {
    let sent = after_handshake((0..20).map(|index| data(50.0 + 0.1 * f64::from(index), index)));
    let passes = |sighting: &&Sighting| sighting.tap == A && sighting.segment.seq != 1_700;
    let behind: Vec<_> = sent.iter().filter(passes).map(|sighting| sighting.routed(C, 1.0)).collect();
    let repair = [
        ack(61.0, 7).sacking(1_800, 1_900, Marks::SACK),
        ack(61.1, 7).sacking(1_800, 2_000, Marks::SACK),
        ack(62.0, 7).sacking(1_800, 3_000, Marks::SACK),
        data(95.0, 7),
        data(95.0, 7).routed(C, 1.0),
        ack(105.0, 20),
    ];
    let c2s = record(&[sent, behind, repair.into()].concat()).c2s;
    assert_eq!((counts(&c2s), c2s.lost_between_taps), ((23, 2_100, Some(1)), Some(1)));
}

#[test]
fn a_mirrors_late_copies_match_their_originals_and_a_retransmission_does_not() {
    for (late_ms, headers) in [5.0, 30.0].into_iter().flat_map(|ms| ALL_HEADERS.map(|own| (ms, own))) {
        for from_ms in [100.0, 240.0] {
            let mut sent = after_handshake(upload(from_ms, 0.1, 30));
            sent.push(data(from_ms + 4.0, 12));
            let mut sightings = dressed(sent, headers);
            sightings.extend(sightings.iter().map(|sighting| sighting.later(late_ms)).collect::<Vec<_>>());
            let record = record(&sightings);
            let found = (counts(&record.c2s), record.s2c.packets);
            assert_eq!(
                found,
                ((33, 3_100, Some(1)), 31),
                "{late_ms} ms late, {headers:?}, from {from_ms} ms"
            );
        }
    }
}

#[test]
fn a_run_of_retransmissions_is_counted_by_segment() {
    let flight = |from_ms: f64| (0..12).map(move |index| data(from_ms + 0.1 * f64::from(index), index));
    let c2s = record(&after_handshake(flight(50.0).chain([ack(61.0, 5)]).chain(flight(400.0)))).c2s;
    assert_eq!((c2s.retransmissions, c2s.spurious_retransmissions), (Some(12), Some(5)));
}

#[test]
fn acknowledgements_that_overtake_a_run_of_retransmissions_make_it_spurious() {
    // The receiver has no SACK, and lacked only the first segment.
    let mut sightings = after_handshake((0..20).map(|index| data(50.0 + 0.1 * f64::from(index), index)));
    sightings.extend([ack(61.0, 0), ack(61.1, 0), ack(410.0, 20)]);
    sightings.extend((0..20).map(|index| data(400.0 + 1.5 * f64::from(index), index)));
    let c2s = record(&sightings).c2s;
    assert_eq!(
        (c2s.retransmissions, c2s.spurious_retransmissions, c2s.unclassified),
        (Some(20), Some(13), Some(6))
    );
}

#[test]
fn a_lost_tail_shows_in_the_ip_ids_after_a_burst() {
    let linux = |sighting: Sighting| sighting.with(|segment| (segment.mss, segment.window) = (1_460, 64_240));
    let mut sightings = dressed(after_handshake(upload(50.0, 0.1, 10)), Headers::Ids);
    sightings[0] = linux(sightings[0]);
    sightings.push(data(300.0, 10).id(114));
    assert_eq!(record(&sightings).c2s.retransmissions, Some(1));
}

#[test]
fn the_mean_follows_a_paced_transfer_through_its_queue() {
    // Five lone segments meet no queue, and then a paced transfer meets one of 20 ms.
    let mut sightings = after_handshake(upload(50.0, 100.0, 5));
    for index in 5..405 {
        let ms = 600.0 + 5.0 * f64::from(index);
        let seq = 1_500 + (index - 5) * 1_400;
        sightings.extend([client(ms, "A", seq, 5_000, 1_400), server(ms + 30.0, "A", 5_000, seq + 1_400, 0)]);
    }
    let mean_us = record(&sightings).rtt_mean_us.unwrap();
    assert!((57_000..60_000).contains(&mean_us), "{mean_us}");
}

#[test]
fn late_originals_that_run_into_a_retransmission_on_a_new_route_are_no_copies() {
    // The new route's clock is ahead, so its retransmission shows first.
    for (first, pause_ms) in [(18, 0.0), (19, 5.0)] {
        let at_ms = |index| 100.0 + 0.1 * f64::from(index) + if index < first { 0.0 } else { pause_ms };
        let mut sightings = after_handshake((0..20).map(|index| data(at_ms(index), index)));
        sightings.extend((first..20).map(|index| data(60.0 + 0.1 * f64::from(index), index).at(C)));
        let retransmissions = 20 - first;
        let sent = u64::from(20 + retransmissions);
        let found = record(&sightings).c2s;
        assert_eq!(counts(&found), (2 + sent, 100 * sent, Some(retransmissions)), "from {first}");
    }
}

#[test]
fn a_burst_is_a_copy_though_the_leading_tap_missed_two_of_its_segments() {
    let sent = after_handshake((0..30).map(|index| data(50.0 + 0.1 * f64::from(index), index)));
    let is_shown =
        |own: &&Sighting| own.tap == A && ![999, 2_500].contains(&own.segment.seq) && own.ms() != 50.0;
    let early = sent.iter().filter(is_shown).map(|own| own.routed(C, -250.0));
    let sightings: Vec<_> = early.chain(sent.iter().copied().filter(|own| own.tap == A)).collect();
    let c2s = record(&sightings).c2s;
    assert_eq!((c2s.bytes, c2s.retransmissions), (3_000, Some(0)));
}

#[test]
fn a_segments_late_copy_is_not_taken_for_that_of_its_retransmission() {
    let mut sightings = after_handshake((0..10).map(|index| data(100.0 + 0.1 * f64::from(index), index)));
    sightings.extend([ack(111.0, 4).sacking(1_500, 2_000, Marks::SACK), data(125.0, 4), ack(135.0, 10)]);
    sightings.extend(sightings.iter().map(|sighting| sighting.later(45.0)).collect::<Vec<_>>());
    assert_eq!(counts(&record(&sightings).c2s), (13, 1_100, Some(1)));
}

#[test]
fn a_mirror_stays_late_though_a_flights_copies_never_come() {
    let flight = |from_ms: f64, first: u32| (0..12).map(move |at| data(from_ms + f64::from(at), first + at));
    let mut sightings = after_handshake(flight(100.0, 0).chain(flight(700.0, 24)));
    sightings.extend(sightings.iter().map(|sighting| sighting.later(30.0)).collect::<Vec<_>>());
    sightings.extend(flight(400.0, 12));
    assert_eq!(counts(&record(&sightings).c2s), (38, 3_600, Some(0)));
}

#[test]
fn a_late_mirror_is_found_midway_among_random_ids() {
    let id = |index: u32| (index + 1).wrapping_mul(0x9e37_79b1) as u16;
    let mut sightings: Vec<_> = (0..10).map(|at| data(100.0 + 0.1 * f64::from(at), at).id(id(at))).collect();
    sightings.extend(sightings.iter().map(|sighting| sighting.later(30.0)).collect::<Vec<_>>());
    assert_eq!(counts(&record(&sightings).c2s), (10, 1_000, Some(0)));
}

#[test]
fn random_ids_whose_ends_seem_to_count_up_do_not_hide_late_copies() {
    let ids = (0..).zip([100, 20_000, 9_000, 30_000, 110]);
    let mut sightings = after_handshake(ids.map(|(at, id)| data(100.0 + 0.1 * f64::from(at), at).id(id)));
    sightings.extend(sightings.iter().map(|sighting| sighting.later(30.0)).collect::<Vec<_>>());
    assert_eq!(counts(&record(&sightings).c2s), (7, 500, Some(0)));
}

#[test]
fn an_early_clocks_last_acknowledgements_are_no_gap() {
    // The capture ends before the last two segments are stamped.
    let segments = (0..10).map(|at| data(100.0 + 0.1 * f64::from(at), at));
    let sightings: Vec<_> = [data(0.0, 0).with(|own| own.len = 0), ack(20.0, 2), ack(95.0, 12)]
        .into_iter()
        .chain(segments)
        .collect();
    assert_eq!(record(&sightings).c2s.gap_bytes, None);
}

/// An upload whose packets take one of two routes in each direction, and cross two taps on either.
fn sprayed_twice(offset_ms: f64) -> Vec<Sighting> {
    let full = |ms, index: u32| client(ms, "A", 1_000 + index * 1_400, 5_000, 1_400);
    let mut sent = after_handshake([]);
    sent[2] = sent[2].at(C);
    for index in 0..60 {
        let ms = 50.0 + 40.0 * f64::from(index / 10) + 0.1 * f64::from(index % 10);
        let acked = server(ms + 10.0, "A", 5_000, 1_000 + (index + 1) * 1_400, 0);
        let is_first_route = |turn| (index / turn) % 2 == 0;
        sent.push(full(ms, index).at(if is_first_route(2) { A } else { C }));
        sent.push(acked.at(if is_first_route(3) { 3 } else { B }));
    }
    let sent = dressed(sent, Headers::Ids);
    sent.iter().flat_map(|&sighting| [sighting, sighting.routed(sighting.tap + 4, offset_ms)]).collect()
}

#[test]
fn acknowledgements_at_sprayed_taps_behind_sprayed_taps_count_once() {
    for offset_ms in [1.5, -3.0, 25.0] {
        let Record { c2s, s2c, .. } = record(&sprayed_twice(offset_ms));
        assert_eq!((c2s.packets, c2s.bytes, s2c.packets), (62, 84_000, 61), "at {offset_ms} ms");
    }
}

#[test]
fn taps_with_one_ttl_are_no_layer_if_they_show_the_same_packets() {
    // No router stands between a route's two taps, and one route is a hop longer.
    let ttl = |tap| if [C, 3].contains(&(tap % 4)) { 59 } else { 60 };
    let bridged = |own: Sighting| own.with(|segment| segment.ttl = ttl(own.tap));
    for offset_ms in [1.5, -3.0] {
        let sightings: Vec<_> = sprayed_twice(offset_ms).into_iter().map(bridged).collect();
        let packets = record(&sightings).s2c.packets;
        assert!(packets <= 61, "{packets} of 61 at {offset_ms} ms");
    }
}

#[test]
fn sprayed_taps_behind_sprayed_taps_are_timed_in_pairs() {
    // The server's own data is answered at the client's second tap only, and the first one times that direction.
    let mut sightings = sprayed_twice(1.5);
    for index in 0..4 {
        let (ms, seq) = (400.0 + 100.0 * f64::from(index), 5_000 + 100 * index);
        let pair = [server(ms, "A", seq, 85_000, 100), client(ms + 30.0, "A", 85_000, seq + 100, 0).at(C)];
        sightings.extend(pair.into_iter().flat_map(|own| [own, own.routed(own.tap + 4, 1.5)]));
    }
    let rtt_us = record(&sightings).rtt_min_us;
    assert!(rtt_us.is_some_and(|rtt_us| rtt_us.abs_diff(40_000) < 1_000), "{rtt_us:?}");
}

#[test]
fn a_late_mirror_is_found_midway_though_the_receiver_asks_for_a_later_segment() {
    let mut sightings: Vec<_> = (0..10).map(|at| data(100.0 + 0.1 * f64::from(at), at)).collect();
    sightings.extend([ack(105.0, 4), ack(105.1, 4), ack(105.2, 4)]);
    for headers in ALL_HEADERS {
        let mut sightings = dressed(sightings.clone(), headers);
        sightings.extend(sightings.iter().map(|sighting| sighting.later(11.0)).collect::<Vec<_>>());
        assert_eq!(counts(&record(&sightings).c2s), (10, 1_000, Some(0)), "{headers:?}");
    }
}

#[test]
fn a_syns_late_copy_just_after_another_packet_does_not_hide_the_mirror_from_the_server() {
    for next in [client(19.7, "R", 1_000, 0, 0), client(19.7, "A", 1_000, 5_000, 0)] {
        let sent = [client(0.0, "S", 999, 0, 0), server(10.0, "SA", 4_999, 1_000, 0), next];
        let mut sightings = dressed(sent.to_vec(), Headers::Timestamps);
        sightings.extend(sightings.iter().map(|sighting| sighting.later(20.0)).collect::<Vec<_>>());
        assert_eq!(counts(&record(&sightings).s2c), (1, 0, Some(0)), "{next:?}");
    }
}

/// With a copy of each, 30 ms later.
fn mirrored_late(sightings: &[Sighting]) -> Vec<Sighting> {
    sightings.iter().flat_map(|sighting| [*sighting, sighting.later(30.0)]).collect()
}

#[test]
fn a_late_mirror_is_found_midway_though_a_hole_is_filled_before_its_first_copy() {
    for (hole, headers) in
        [(1, Headers::Bare), (1, Headers::Timestamps), (0, Headers::Ids), (0, Headers::Timestamps)]
    {
        let flight = (0..10).filter(|&at| at != hole).map(|at| data(100.0 + 0.1 * f64::from(at), at));
        let sent = dressed(flight.chain([data(120.0, hole)]).collect(), headers);
        assert_eq!(
            counts(&record(&mirrored_late(&sent)).c2s),
            counts(&record(&sent).c2s),
            "{hole} {headers:?}"
        );
    }
}

#[test]
fn a_late_mirror_is_found_midway_among_acknowledgements() {
    let sacking = |ms, end| ack(ms, 1).sacking(1_200, end, Marks::default());
    let starts = [
        vec![ack(0.0, 1)],
        vec![ack(0.0, 1).sacking(1_000, 1_100, Marks::DSACK)],
        vec![sacking(0.0, 1_300)],
        vec![sacking(0.0, 1_300), sacking(0.1, 1_400)],
        // A keep-alive.
        vec![server(0.0, "A", 4_999, 1_100, 0), ack(5.0, 2)],
        vec![sacking(0.0, 1_300), sacking(2.0, 1_400), sacking(4.0, 1_500)],
    ];
    for (case, start) in starts.into_iter().enumerate() {
        let rest = (0..20).map(|at| ack(100.0 + f64::from(at), 6 + at));
        let sent = dressed(start.into_iter().chain(rest).collect(), Headers::Timestamps);
        let in_series = sent.iter().flat_map(|sighting| [*sighting, sighting.routed(C, 0.5)]).collect();
        for sightings in [&sent, &in_series] {
            assert_eq!(record(&mirrored_late(sightings)).s2c.packets, sent.len() as u64, "{case}");
        }
    }
}

#[test]
fn a_late_mirror_whose_first_copy_was_dropped_marks_the_record_and_heavy_loss_does_not() {
    let is_marked =
        |sightings: &[Sighting]| record(sightings).partial_reasons.contains(PartialReason::Overflow);
    let sent = Vec::from_iter((0..400).map(|at| data(100.0 + f64::from(at), at)));
    let mut sightings = mirrored_late(&sent);
    sightings.remove(1);
    assert!(is_marked(&sightings));

    let resent = |every| sent.iter().skip(1).step_by(every).map(|sighting| sighting.later(30.5));
    for (every, headers) in [(2, Headers::Bare), (1, Headers::Ids), (1, Headers::Timestamps)] {
        let lossy = dressed(sent.iter().copied().chain(resent(every)).collect(), headers);
        assert!(!is_marked(&lossy), "{headers:?}");
    }
}

/// 100 segments that are lost after the tap, and sent again after a timeout.
fn resent_flight() -> impl Iterator<Item = Sighting> {
    [100.0, 400.0].into_iter().flat_map(|ms| (0..100).map(move |at| data(ms + f64::from(at), at)))
}

#[test]
fn a_flight_that_is_resent_midway_after_a_timeout_is_no_mirror() {
    for (headers, acks) in ALL_HEADERS.into_iter().flat_map(|headers| [(headers, 0), (headers, 100)]) {
        let acks = (0..acks).map(|at| ack(410.5 + f64::from(at), 1 + at));
        let record = record(&dressed(resent_flight().chain(acks).collect(), headers));
        assert_eq!(counts(&record.c2s), (200, 20_000, Some(100)), "{headers:?}");
        assert!(record.partial_reasons.is_empty(), "{headers:?}");
    }
}

#[test]
fn a_late_mirror_whose_first_copy_was_dropped_marks_the_record_though_each_burst_is_acknowledged_before_its_copies()
 {
    let sent =
        Vec::from_iter((0..400).map(|at| data(f64::from(at / 10 * 100) + 0.1 * f64::from(at % 10), at)));
    let mut sightings = mirrored_late(&sent);
    sightings.remove(1);
    sightings.extend((0..40).map(|burst| ack(f64::from(burst * 100 + 10), 10 * (burst + 1))));
    assert!(record(&sightings).partial_reasons.contains(PartialReason::Overflow));
}

#[test]
fn a_retransmission_whose_random_ip_id_is_a_little_behind_is_no_copy() {
    let random_id = |at: u32| ((at * at).wrapping_mul(0x9e37_79b9) >> 16) as u16 | 1;
    let sightings =
        after_handshake(resent_flight().zip(1..).map(|(sighting, at)| sighting.id(random_id(at))));
    assert_eq!(record(&sightings).c2s.retransmissions, Some(100), "retransmissions pass for old packets");
}

/// See journal/bugs/random-ip-ids.md.
#[test]
fn a_retransmission_after_new_data_is_no_copy_though_its_random_ip_id_is_a_little_behind() {
    let first = (0..10).map(|at| data(100.0 + f64::from(at), at).id(1 + at as u16 * 6_001));
    let later = [data(400.0, 0).id(30_000), data(401.0, 10).id(9_000), data(402.0, 1).id(8_000)];
    let retransmissions = record(&after_handshake(first.chain(later))).c2s.retransmissions;
    assert_eq!(retransmissions, Some(2), "the retransmission passes for an old packet");
}

#[test]
fn an_overtaken_segment_from_before_the_first_one_is_no_copy() {
    for headers in [Headers::Ids, Headers::Timestamps] {
        let mut sightings = dressed((0..5).map(|at| data(100.0 + f64::from(at), at)).collect(), headers);
        sightings[0] = sightings[0].later(15.0);
        assert_eq!(counts(&record(&sightings).c2s), (5, 500, Some(0)), "{headers:?}");
    }
}

/// See journal/bugs/r5-late-mirror-midway.md.
#[test]
fn a_late_mirror_is_found_among_acknowledgements_though_its_first_copy_was_dropped() {
    let sent = dressed((0..100).map(|at| ack(f64::from(at), 1 + at)).collect(), Headers::Timestamps);
    let mut sightings = mirrored_late(&sent);
    sightings.remove(1);
    let record = record(&sightings);
    assert!(record.s2c.packets == 100 || !record.partial_reasons.is_empty(), "the copies count as packets");
}

#[test]
fn a_late_mirror_is_found_among_bursts_of_acknowledgements_and_an_overtaken_one_is_no_mirror() {
    let acks = |burst: u32| (0..100).map(move |at| ack(f64::from(at / burst * 200 + at % burst), 1 + at));
    for (headers, burst) in ALL_HEADERS.into_iter().flat_map(|headers| [(headers, 5), (headers, 100)]) {
        let sent = dressed(acks(burst).collect(), headers);
        let in_series: Vec<_> = sent.iter().flat_map(|own| [*own, own.routed(C, 0.5)]).collect();
        for sightings in [&sent, &in_series] {
            // The first 60 have no copies.
            let (early, late) = sightings.split_at(sightings.len() * 3 / 5);
            let mirrored = record(&[early, &mirrored_late(late)].concat());
            // Without headers, the copy of a burst's last is just like a duplicate ACK.
            let is_marked = mirrored.partial_reasons.contains(PartialReason::Overflow);
            assert!(is_marked || (headers, burst) == (Headers::Bare, 5), "{headers:?} {burst}: {mirrored:?}");
        }

        // Every tenth is overtaken, and the one that passed it is followed by a duplicate.
        let duplicates = acks(burst).skip(62).step_by(10).map(|own| own.later(0.7));
        let mut sent = dressed(acks(burst).chain(duplicates).collect(), headers);
        let is_held = |own: &&mut Sighting| own.segment.ack > 7_000 && own.segment.ack % 1_000 == 200;
        sent.iter_mut().filter(is_held).for_each(|own| *own = own.later(1.5));
        let record = record(&sent);
        assert_eq!(
            (record.s2c.packets, record.partial_reasons.is_empty()),
            (104, true),
            "{headers:?} {burst}"
        );
    }
}

#[test]
fn no_retransmission_among_new_data_is_lost_to_a_random_ip_id() {
    for seed in 0..200 {
        let mut rng = StdRng::seed_from_u64(seed);
        let first = (0..20).map(|at| data(100.0 + f64::from(at), at));
        let later =
            (0..20).flat_map(|at| [data(400.0 + f64::from(at), at), data(400.5 + f64::from(at), 20 + at)]);
        let sent =
            after_handshake(first.chain(later)).into_iter().map(|own| own.id(rng.random_range(1..=u16::MAX)));
        let sent = Vec::from_iter(sent);
        let in_series = sent.iter().flat_map(|own| [*own, own.routed(C + own.tap, 0.1)]).collect();
        for sightings in [&sent, &in_series] {
            assert_eq!(record(sightings).c2s.retransmissions, Some(20), "seed {seed}");
        }
    }
}

#[test]
fn a_handover_is_known_by_ip_ids_that_connections_share_and_after_a_retransmission() {
    for step in [1, 150] {
        let sent = (0..10).map(|at| data(100.0 + f64::from(at), at)).chain([data(400.0, 0)]);
        let later = (10..20).map(|at| data(410.0 + f64::from(at), at));
        let mut sent = Vec::from_iter(sent.chain(later).zip(1..).map(|(own, at)| own.id(at * step)));
        sent.extend([ack(405.0, 10), ack(431.0, 12)]);
        sent.extend(sent[15..21].iter().map(|own| own.later(20.0)).collect::<Vec<_>>());
        assert_eq!(counts(&record(&after_handshake(sent)).c2s), (23, 2_100, Some(1)), "{step}");
    }
}
