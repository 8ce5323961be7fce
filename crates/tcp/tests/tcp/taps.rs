//! Directions that several taps see, or one tap several times.

use crosstap_record::Direction;
use crosstap_tcp::HalfOpen;

use crate::script::*;

const OFFSETS_MS: [f64; 7] = [0.0, -1.0, -3.0, -60.0, 60.0, -500.0, 500.0];

/// Twenty segments 10 ms apart, of which the sixth is retransmitted. Every other one is followed by a window update.
fn upload() -> Vec<Sighting> {
    let segments = (0..20).map(|index| data(50.0 + f64::from(index) * 10.0, index));
    let updates = (0..10).map(|half| {
        let update = client(65.0 + f64::from(half) * 20.0, "A", 1_200 + half * 200, 5_000, 0);
        update.with(|segment| segment.window += half as u16)
    });
    after_handshake(segments.chain(updates).chain([data(152.0, 5), ack(400.0, 20)]))
}

fn from_client(sighting: &&Sighting) -> bool {
    sighting.tap == A
}

/// Packets, bytes and retransmissions, which no arrangement of taps may change.
#[track_caller]
fn assert_upload(direction: &Direction, case: f64) {
    let found =
        (direction.packets, direction.bytes, direction.retransmissions, direction.reordered, direction.gaps);
    assert_eq!(found, (33, 2_100, Some(1), Some(0), Some(0)), "{case}");
}

/// The upload, and the sightings at a second tap that `passes` lets through.
fn in_series(passes: impl Fn(&Sighting) -> bool) -> Vec<Sighting> {
    let mut sightings = upload();
    let downstream = upload().into_iter().filter(|sighting| sighting.tap == A && passes(sighting));
    sightings.extend(downstream.map(|sighting| sighting.routed(C, 1.0).with(|segment| segment.mss = 1_300)));
    sightings
}

fn is_first_try(sighting: &Sighting) -> bool {
    sighting.segment == data(100.0, 5).segment
}

#[test]
fn copies_at_a_second_tap_are_copies_whatever_its_clock_ttl_and_mss() {
    for offset_ms in OFFSETS_MS {
        let direction = record(&shifted(&in_series(|_| true), C, offset_ms)).c2s;
        assert_upload(&direction, offset_ms);
        assert_eq!(
            (direction.sightings, direction.sighted_bytes, &direction.taps[..]),
            (66, 4_200, &[A, C][..])
        );
        assert_eq!((direction.lost_between_taps, direction.lost_after_tap), (Some(0), Some(1)));
    }
}

#[test]
fn loss_between_two_taps_names_them() {
    for offset_ms in OFFSETS_MS {
        let direction = record(&shifted(&in_series(|sighting| !is_first_try(sighting)), C, offset_ms)).c2s;
        assert_upload(&direction, offset_ms);
        let lost = (direction.lost_before_tap, direction.lost_between_taps, direction.lost_after_tap);
        assert_eq!(
            (lost, direction.lost_between),
            ((Some(0), Some(1), Some(0)), Some((A, C))),
            "{offset_ms}"
        );
    }
}

#[test]
fn what_one_of_two_taps_misses_is_neither_loss_nor_a_gap() {
    for (offset_ms, deaf_tap) in OFFSETS_MS.into_iter().flat_map(|offset_ms| [(offset_ms, A), (offset_ms, C)])
    {
        let mut sightings = in_series(|_| true);
        sightings.retain(|sighting| {
            (sighting.tap, sighting.segment.seq, sighting.segment.len) != (deaf_tap, 1_900, 100)
        });
        let direction = record(&shifted(&sightings, C, offset_ms)).c2s;
        assert_eq!((direction.bytes, direction.retransmissions, direction.gaps), (2_100, Some(1), Some(0)));
        assert_eq!((direction.reordered, direction.lost_between_taps), (Some(0), Some(0)));
    }
}

#[test]
fn frames_merged_at_one_of_two_taps_change_nothing() {
    for offset_ms in OFFSETS_MS {
        let mut sightings = upload();
        for sighting in upload().iter().filter(from_client) {
            let is_new = sighting.segment.len > 0 && sighting.segment != data(152.0, 5).segment;
            match sighting.segment.seq / 100 % 2 {
                0 if is_new => sightings.push(sighting.routed(C, 11.0).with(|segment| segment.len = 200)),
                _ if is_new => {}
                _ => sightings.push(sighting.routed(C, 1.0)),
            }
        }
        assert_upload(&record(&shifted(&sightings, C, offset_ms)).c2s, offset_ms);
    }
}

#[test]
fn taps_in_series_are_recognised_in_midstream() {
    let acks: Vec<_> = (0..20).map(|count| ack(f64::from(count) * 10.0, count)).collect();
    for offset_ms in OFFSETS_MS {
        let both: Vec<_> = acks.iter().flat_map(|&ack| [ack, ack.routed(C, 1.0 + offset_ms)]).collect();
        assert_eq!(record(&both).s2c.packets, 20, "{offset_ms}");
    }
}

#[test]
fn a_route_change_opens_no_hole_and_a_retransmission_on_the_new_route_counts() {
    for offset_ms in OFFSETS_MS {
        let stamp =
            |sighting: Sighting| sighting.stamped(sighting.segment.time.since_zero().as_millis() as u32, 0);
        let moves =
            |sighting: &Sighting| sighting.tap == A && sighting.segment.time >= data(140.0, 0).segment.time;
        let sightings: Vec<_> =
            upload().into_iter().map(stamp).map(|s| if moves(&s) { s.at(C) } else { s }).collect();
        let direction = record(&shifted(&sightings, C, offset_ms)).c2s;
        assert_upload(&direction, offset_ms);
        assert_eq!(
            (direction.sightings, direction.lost_between_taps, direction.lost_after_tap),
            (33, None, Some(1))
        );
    }
}

#[test]
fn a_syn_joins_the_later_data_that_a_new_route_with_an_early_clock_showed_first() {
    let record = record(&[data(-100.0, 9_000).at(C), handshake()[0], handshake()[2]]);
    assert_eq!((record.client_isn, record.c2s.packets), (Some(999), 3));
}

#[test]
fn packets_sprayed_over_two_taps_are_not_reordered() {
    for offset_ms in OFFSETS_MS {
        let mut sightings = upload();
        sightings.iter_mut().filter(|s| s.tap == A && s.segment.seq % 200 == 100).for_each(|s| s.tap = C);
        let direction = record(&shifted(&sightings, C, offset_ms)).c2s;
        assert_upload(
            &Direction { reordered: direction.reordered.or(Some(0)), ..direction.clone() },
            offset_ms,
        );
        assert_eq!((direction.unclassified, direction.lost_between_taps), (Some(0), None));
    }
}

#[test]
fn reordering_is_unknown_once_sprayed_taps_disagree_on_the_order() {
    let reordered = |late_ms: f64| {
        let segments = (0..6).map(|at| data(50.0 + f64::from(at), at).at([A, C][at as usize % 2]));
        record(&shifted(&after_handshake(segments), C, late_ms)).c2s.reordered
    };
    assert_eq!([0.0, 1.5].map(reordered), [Some(0), None]);
}

#[test]
fn a_mirror_that_delivers_packets_twice_adds_no_retransmission() {
    let same_ttl = |sighting: &Sighting| sighting.later(0.02);
    let after_a_router = |sighting: &Sighting| sighting.routed(A, 19.0);
    for (case, copy) in [same_ttl, after_a_router].into_iter().enumerate() {
        let copies: Vec<_> = upload().iter().filter(from_client).map(copy).collect();
        let direction = record(&[upload(), copies].concat()).c2s;
        assert_upload(&direction, case as f64);
        assert_eq!(
            (direction.sightings, &direction.taps[..], direction.lost_between_taps),
            (66, &[A][..], None)
        );
    }
}

#[test]
fn mirror_copies_may_interleave() {
    let burst = (0..4).map(|index| data(f64::from(index) * 0.001, index));
    let direction =
        record(&burst.flat_map(|sighting| [sighting, sighting.later(0.02)]).collect::<Vec<_>>()).c2s;
    assert_eq!((direction.packets, direction.retransmissions), (4, Some(0)));
}

#[test]
fn identical_duplicate_acks_are_not_copies() {
    let duplicates = (0..5).map(|count| ack(60.0 + f64::from(count) * 0.1, 0));
    let sightings = after_handshake(duplicates);
    assert_eq!(record(&sightings).s2c.packets, 6);
    let mirrored: Vec<_> = sightings.iter().flat_map(|&sighting| [sighting, sighting.later(0.01)]).collect();
    assert_eq!(record(&mirrored).s2c.packets, 6);
}

#[test]
fn a_retried_handshake_at_six_taps_stays_compact() {
    let mut sightings = Vec::new();
    for (round, sighting) in (0..6).flat_map(|round| [(round, handshake()[0]), (round, handshake()[1])]) {
        let sighting = sighting.later(f64::from(round) * 1_000.0);
        sightings.extend([
            sighting,
            sighting.routed(sighting.tap + 2, -200.0),
            sighting.routed(sighting.tap + 998, 3.0),
        ]);
    }
    sightings.sort_by_key(|sighting| sighting.segment.time);
    let mut half_open = HalfOpen::open(sightings[0].tap, &sightings[0].segment, &RULES).unwrap();
    assert!(sightings[1..].iter().all(|sighting| half_open.try_observe(
        sighting.tap,
        &sighting.segment,
        &RULES
    )));
    let direction = half_open.record(&KEY, &RULES).s2c;
    assert_eq!((direction.sightings, direction.packets, direction.retransmissions), (18, 6, Some(5)));
    assert_eq!(direction.taps[..], [1, 3, 999]);
}

#[test]
fn a_mirror_shows_a_retransmission_that_queued_behind_its_original() {
    let segments = (0..9).map(|index| data(50.0 + f64::from(index), index)).chain([data(58.1, 8)]);
    let mirrored: Vec<_> = after_handshake(segments).iter().flat_map(|&s| [s, s.later(0.02)]).collect();
    let direction = record(&mirrored).c2s;
    assert_eq!((direction.bytes, direction.retransmissions), (1_000, Some(1)));
}

#[test]
fn a_mirror_is_found_by_the_first_bare_ack_if_the_syn_was_missed() {
    let mirrored: Vec<_> = handshake()[1..].iter().flat_map(|&s| [s, s.later(0.02)]).collect();
    assert_eq!(record(&mirrored).c2s.packets, 1);
}

#[test]
fn a_mirror_that_starts_in_mid_connection_costs_one_segment() {
    let plain = (0..9).map(|index| data(50.0 + f64::from(index), index));
    let mirrored = (9..30).map(|index| data(50.0 + f64::from(index), index)).flat_map(|s| [s, s.later(0.02)]);
    assert_eq!(record(&after_handshake(plain.chain(mirrored))).c2s.retransmissions, Some(1));
}

#[test]
fn a_new_route_may_begin_with_a_retransmission_whose_headers_are_the_same() {
    let sightings =
        after_handshake([data(50.0, 0), data(130.0, 0).at(C), ack(140.0, 1), data(200.0, 1).at(C)]);
    let direction = record(&sightings).c2s;
    assert_eq!((direction.packets, direction.bytes, direction.retransmissions), (5, 300, Some(1)));
}

#[test]
fn a_syn_ack_that_is_retransmitted_over_another_route_is_no_copy() {
    let [syn, syn_ack] = [handshake()[0], handshake()[1]];
    let direction = record(&[syn, syn_ack, syn.later(1_000.0), syn_ack.later(1_000.0).at(C)]).s2c;
    assert_eq!((direction.packets, direction.retransmissions), (2, Some(1)));
}

#[test]
fn sprayed_taps_behind_sprayed_taps_count_a_retransmission_once() {
    let segments = (0..400).map(|index| data(50.0 + f64::from(index), index)).chain([data(700.0, 7)]);
    let sent = after_handshake(segments);
    let shown = sent.iter().filter(from_client).zip(0u32..).flat_map(|(sighting, at)| {
        let [first, second] = [30, 31].map(|bit| (at.wrapping_mul(0x9e37_79b1) >> bit & 1) as u16);
        [sighting.at(10 + first), sighting.routed(20 + second, 0.3)]
    });
    let direction = record(&shown.chain([sent[1], ack(710.0, 400)]).collect::<Vec<_>>()).c2s;
    assert_eq!(
        (direction.retransmissions, direction.lost_after_tap, direction.gaps),
        (Some(1), Some(1), Some(0))
    );
}

#[test]
fn loss_between_taps_is_found_on_a_short_path_that_reorders() {
    let opening = [handshake()[0], handshake()[1].later(-8.0), handshake()[2].later(-36.0)];
    // Segment 1 is overtaken, and 4 is lost between the taps. The capture ends before 7 reaches the second.
    let times =
        [(50.0, 0), (50.1, 2), (50.2, 1), (60.0, 3), (60.1, 4), (60.2, 5), (65.0, 4), (70.0, 6), (71.0, 7)];
    let mut sightings = opening.to_vec();
    sightings.extend([opening[0], opening[2]].map(|sighting| sighting.routed(C, 0.3)));
    for (at, (ms, index)) in times.into_iter().enumerate() {
        sightings.push(data(ms, index));
        sightings.extend((at != 4 && index != 7).then(|| data(ms, index).routed(C, 0.3)));
    }
    let direction = record(&sightings).c2s;
    let found = [direction.lost_between_taps, direction.lost_after_tap, direction.unclassified];
    assert_eq!((direction.retransmissions, found), (Some(1), [Some(1), Some(0), Some(0)]));
}

/// They had passed the first tap before the capture began.
#[test]
fn acks_that_only_the_second_tap_in_series_shows_at_the_start_are_no_copies() {
    for (headers, missed) in [Headers::Ids, Headers::Timestamps].into_iter().flat_map(|h| [(h, 3), (h, 15)]) {
        let sent_ms = |count: u32| f64::from(count) * 0.25 + if count < 20 { 0.0 } else { 25.0 };
        let acks = dressed((0..40).map(|count| ack(sent_ms(count), count + 1)).collect(), headers);
        let second = acks.iter().map(|sighting| sighting.routed(C, 11.0));
        let found = record(&acks[missed..].iter().copied().chain(second).collect::<Vec<_>>());
        assert_eq!(found.c2s.packets + found.s2c.packets, 40, "{headers:?}, {missed}");
    }
}
