//! Copies that come late, that offload has merged, or that carry no bytes.

use crosstap_packet::{Marks, Side, TapId};
use crosstap_record::Direction;

use crate::script::*;

const D: TapId = 3;

/// Five bursts of `burst` segments, 40 ms apart, and one retransmission.
fn upload(burst: u32, headers: Headers) -> Vec<Sighting> {
    let sent_ms = |index: u32| 40.05 + f64::from(index / burst) * 40.0 + f64::from(index % burst) * 0.01;
    let segments = (0..5 * burst).map(|index| data(sent_ms(index), index));
    let acks = (0..5 * burst).step_by(2).map(|index| ack(sent_ms(index) + 10.0, index + 1));
    dressed(after_handshake(segments.chain(acks).chain([data(500.0, 5 * burst - 1)])), headers)
}

fn counts(direction: &Direction) -> (u64, u64, [Option<u32>; 4]) {
    let Direction { retransmissions, reordered, gaps, lost_after_tap, .. } = *direction;
    (direction.packets, direction.bytes, [retransmissions, reordered, gaps, lost_after_tap])
}

/// Checks that the copies change no count, with the server's packets at their own tap and at the client's.
#[track_caller]
fn assert_copies_vanish(sent: &[Sighting], copies: &[Sighting], case: &str) {
    for server_tap in [A, B] {
        let place = |s: &Sighting| if s.segment.sender == Side::High { s.at(server_tap) } else { *s };
        let plain = record(&sent.iter().map(place).collect::<Vec<_>>());
        let mirrored = record(&sent.iter().chain(copies).map(place).collect::<Vec<_>>());
        assert_eq!(
            [&mirrored.c2s, &mirrored.s2c].map(counts),
            [&plain.c2s, &plain.s2c].map(counts),
            "{case}"
        );
    }
}

#[test]
fn a_mirrors_copies_may_be_up_to_50_ms_late() {
    for (headers, burst) in ALL_HEADERS.into_iter().flat_map(|headers| [(headers, 4), (headers, 10)]) {
        let sent = upload(burst, headers);
        for late_ms in [0.5, 1.5, 9.0, 20.0, 35.0, 49.0] {
            let copies: Vec<_> = sent.iter().map(|sighting| sighting.later(late_ms)).collect();
            let case = format!("{headers:?}, bursts of {burst}, {late_ms} ms");
            assert_copies_vanish(&sent, &copies, &case);
            let of_client: Vec<_> = copies.into_iter().filter(|sighting| sighting.tap == A).collect();
            assert_copies_vanish(&sent, &of_client, &format!("{case}, client only"));
        }
    }
}

#[test]
fn a_late_mirror_may_be_one_of_two_taps_in_series_or_both() {
    for headers in [Headers::Ids, Headers::Timestamps] {
        let sent = upload(4, headers);
        let plain = record(&sent);
        for (late_ms, distance_ms) in
            [2.0, 10.0, 25.0].into_iter().flat_map(|late| [0.2, 3.0, -3.0, 120.0].map(|far| (late, far)))
        {
            let behind: Vec<_> = sent.iter().map(|s| s.routed(s.tap + C, distance_ms)).collect();
            let both = [&sent[..], &behind].concat();
            for (mirror, copied) in [("first", &sent), ("second", &behind), ("both", &both)] {
                let copies = copied.iter().map(|sighting| sighting.later(late_ms));
                let found = record(&both.iter().copied().chain(copies).collect::<Vec<_>>());
                assert_eq!(
                    [&found.c2s, &found.s2c].map(counts),
                    [&plain.c2s, &plain.s2c].map(counts),
                    "{headers:?}, at {mirror}, {late_ms} ms late, {distance_ms} ms apart"
                );
            }
        }
    }
}

#[test]
fn late_copies_are_found_when_the_servers_tap_has_an_early_clock() {
    for headers in ALL_HEADERS {
        for (offset_ms, late_ms) in [(-45.0, 20.0), (-45.0, 35.0), (-60.0, 20.0)] {
            let sent = shifted(&upload(10, headers), B, offset_ms);
            let copies = sent.iter().map(|sighting| sighting.later(late_ms));
            let mirrored = record(&sent.iter().copied().chain(copies).collect::<Vec<_>>());
            assert_eq!(
                counts(&mirrored.c2s),
                counts(&record(&sent).c2s),
                "{headers:?} {offset_ms} {late_ms}"
            );
        }
    }
}

#[test]
fn late_copies_are_found_after_a_retransmitted_syn() {
    for headers in [Headers::Ids, Headers::Timestamps] {
        let reply = |index: u32| server(41.0 + f64::from(index) * 0.01, "A", 5_000 + index * 100, 1_100, 100);
        let rest = [handshake()[0].later(-1_000.0), data(40.1, 0)].into_iter().chain((0..10).map(reply));
        let mut sent = dressed(after_handshake(rest), headers);
        // As from Linux.
        sent[2].segment.ip_id = 0;
        for late_ms in [3.0, 20.0, 48.0] {
            let copies: Vec<_> = sent.iter().map(|sighting| sighting.later(late_ms)).collect();
            assert_copies_vanish(&sent, &copies, &format!("{headers:?}, {late_ms} ms"));
        }
    }
}

#[test]
fn a_syn_acks_copy_may_follow_the_clients_ack_after_a_retransmitted_syn() {
    for (headers, offset_ms) in ALL_HEADERS.into_iter().flat_map(|headers| [(headers, 0.0), (headers, 250.0)])
    {
        let reply = |index: u32| server(71.0 + f64::from(index) * 0.01, "A", 5_000 + index * 100, 1_100, 100);
        let opening = [handshake()[0].later(-1_000.0), data(60.0, 0), ack(70.0, 1)];
        let rest = opening.into_iter().chain((0..10).map(reply)).chain([client(101.0, "A", 1_100, 6_000, 0)]);
        let sent = shifted(&dressed(after_handshake(rest), headers), B, offset_ms);
        for late_ms in [20.0, 35.0, 48.0] {
            let copies = sent.iter().map(|sighting| sighting.later(late_ms));
            let (plain, mirrored) =
                (record(&sent), record(&sent.iter().copied().chain(copies).collect::<Vec<_>>()));
            assert_eq!(
                [&mirrored.c2s, &mirrored.s2c].map(counts),
                [&plain.c2s, &plain.s2c].map(counts),
                "{headers:?}, {offset_ms} ms off, {late_ms} ms late"
            );
        }
    }
}

#[test]
fn late_copies_are_found_when_the_syn_ack_was_missed() {
    for headers in [Headers::Ids, Headers::Timestamps] {
        let reply = |index: u32| server(51.0 + f64::from(index) * 0.01, "A", 5_000 + index * 100, 1_100, 100);
        let opening = [handshake()[0], handshake()[2], data(40.1, 0), ack(50.5, 1)];
        let rest = (0..10).map(reply).chain([client(60.0, "A", 1_100, 6_000, 0)]);
        let sent = dressed(opening.into_iter().chain(rest).collect(), headers);
        let copies: Vec<_> = sent.iter().map(|sighting| sighting.later(25.0)).collect();
        assert_copies_vanish(&sent, &copies, &format!("{headers:?}"));
    }
}

#[test]
fn unanswered_syns_that_each_come_twice_are_mirrored() {
    let syns: Vec<_> = [0.0, 1_000.0, 3_000.0].map(|ms| handshake()[0].later(ms)).into();
    let copies: Vec<_> = syns.iter().map(|sighting| sighting.later(48.0)).collect();
    assert_copies_vanish(&syns, &copies, "bare SYNs");
}

#[test]
fn late_copies_of_a_bare_sender_are_found_at_taps_in_series() {
    let sent = upload(10, Headers::Bare);
    let both: Vec<_> =
        sent.iter().flat_map(|s| [Some(*s), (s.tap == A).then(|| s.routed(C, 2.6))]).flatten().collect();
    let copies = both.iter().map(|sighting| sighting.later(10.0));
    let found = record(&both.iter().copied().chain(copies).collect::<Vec<_>>());
    assert_eq!((found.c2s.bytes, found.c2s.retransmissions), (5_100, Some(1)));
}

#[test]
fn a_copy_may_be_merged_with_a_segment_that_fills_a_hole() {
    let rest = [data(50.0, 2), data(90.0, 0), data(90.01, 1)];
    let sent = dressed(after_handshake(rest), Headers::Ids);
    let frames = sent[..4].iter().flat_map(|sighting| [*sighting, sighting.later(0.001)]);
    let frames = frames.chain([sent[4], merged(&sent[4], 2).later(0.001), sent[5]]);
    assert_eq!(counts(&record(&frames.collect::<Vec<_>>()).c2s), counts(&record(&sent).c2s));
}

#[test]
fn a_retransmission_that_is_merged_with_a_copy_is_reported_by_its_own_dsack() {
    let report = ack(310.0, 2).sacking(1_100, 1_200, Marks::DSACK);
    let rest = [data(50.0, 0), data(50.01, 1), data(300.0, 0), data(300.01, 1), report];
    let sent = dressed(after_handshake(rest), Headers::Ids);
    let frames = sent[..5].iter().flat_map(|sighting| [*sighting, sighting.later(0.001)]);
    let frames = frames.chain([sent[5], merged(&sent[5], 2).later(0.001), sent[6], sent[7]]);
    let c2s = record(&frames.collect::<Vec<_>>()).c2s;
    assert_eq!([c2s.retransmissions, c2s.spurious_retransmissions, c2s.lost_after_tap], [2, 1, 1].map(Some));
}

#[test]
fn late_copies_may_trail_by_thousands_of_packets_and_by_varying_times() {
    for headers in [Headers::Ids, Headers::Timestamps] {
        let sent = upload(2_000, headers);
        let late = |(at, sighting): (usize, &Sighting)| sighting.later(22.0 + (at % 9) as f64);
        assert_copies_vanish(
            &sent,
            &sent.iter().enumerate().map(late).collect::<Vec<_>>(),
            &format!("{headers:?}"),
        );
    }
}

#[test]
fn late_copies_are_found_in_midstream() {
    for (headers, burst) in ALL_HEADERS.into_iter().flat_map(|headers| [(headers, 1), (headers, 10)]) {
        let sent = &upload(burst, headers)[3..];
        for late_ms in [2.0, 20.0, 45.0] {
            let copies: Vec<_> = sent.iter().map(|sighting| sighting.later(late_ms)).collect();
            assert_copies_vanish(sent, &copies, &format!("{headers:?}, bursts of {burst}, {late_ms} ms"));
        }
    }
}

#[test]
fn the_first_segment_in_midstream_is_no_copy_if_it_was_asked_for_again() {
    for headers in ALL_HEADERS {
        let asks = ack(6.0, 0).sacking(1_100, 1_200, Marks::SACK);
        let c2s = record(&dressed(vec![data(0.0, 0), data(1.0, 1), asks, data(16.0, 0)], headers)).c2s;
        assert_eq!((c2s.bytes, c2s.retransmissions), (300, Some(1)), "{headers:?}");
    }
}

#[test]
fn a_syn_that_was_lost_after_the_tap_is_not_spurious_on_any_clock() {
    for offset_ms in [0.0, -250.0, 250.0] {
        let c2s = record(&shifted(&after_handshake([handshake()[0].later(-1_000.0)]), B, offset_ms)).c2s;
        assert_eq!((c2s.spurious_retransmissions, c2s.lost_after_tap), (Some(0), Some(1)), "{offset_ms}");
        // If its answer was lost instead, it is.
        let both = after_handshake(handshake()[..2].iter().map(|sighting| sighting.later(-1_000.0)));
        let c2s = record(&shifted(&both, B, offset_ms)).c2s;
        assert_eq!((c2s.spurious_retransmissions, c2s.lost_after_tap), (Some(1), Some(0)), "{offset_ms}");
    }
}

#[test]
fn a_syn_that_is_retried_at_once_is_no_late_copy() {
    for headers in ALL_HEADERS {
        let rest = [handshake()[0].later(-20.0), data(50.0, 0), data(50.1, 1), data(90.0, 1)];
        let record = record(&dressed(after_handshake(rest), headers));
        assert_eq!((record.c2s.bytes, record.c2s.retransmissions), (300, Some(2)), "{headers:?}");
        assert_eq!(record.handshake_rtt_us, None);
    }
}

fn is_first_try(sighting: &Sighting) -> bool {
    sighting.segment.len > 0 && sighting.segment.time < data(500.0, 0).segment.time
}

fn merged(sighting: &Sighting, segments: u32) -> Sighting {
    sighting.with(|segment| segment.len *= segments)
}

/// A mirror sends A, A, B, B, C, C, and GRO makes A, A+B, B+C, C of it.
#[test]
fn copies_that_gro_has_merged_with_the_next_segment_are_copies() {
    for (headers, start) in ALL_HEADERS.into_iter().flat_map(|headers| [(headers, 0), (headers, 3)]) {
        let sent = &upload(4, headers)[start..];
        let frames = sent.iter().flat_map(|sighting| {
            let place = is_first_try(sighting).then(|| (sighting.segment.seq - 1_000) / 100 % 4);
            let copy = if place.is_some_and(|place| place < 3) { merged(sighting, 2) } else { *sighting };
            [place.is_none_or(|place| place == 0).then_some(*sighting), Some(copy.later(0.001))]
        });
        let frames: Vec<_> = frames.flatten().collect();
        assert_eq!(counts(&record(&frames).c2s), counts(&record(sent).c2s), "{headers:?} from {start}");
    }
}

#[test]
fn one_tap_may_show_the_same_bytes_merged_and_as_segments() {
    for (headers, start) in ALL_HEADERS.into_iter().flat_map(|headers| [(headers, 0), (headers, 3)]) {
        for merged_ms in [-0.005, 0.035] {
            let sent = &upload(4, headers)[start..];
            let copies = sent.iter().filter_map(|sighting| match is_first_try(sighting) {
                true => (sighting.segment.seq % 400 == 200).then(|| merged(sighting, 4).later(merged_ms)),
                false => Some(sighting.later(0.02)),
            });
            let all: Vec<_> = sent.iter().copied().chain(copies).collect();
            let (found, expected) = (counts(&record(&all).c2s), counts(&record(sent).c2s));
            let case = format!("{headers:?} from {start}, merged at {merged_ms} ms");
            assert_eq!((found.1, found.2), (expected.1, expected.2), "{case}");
            // A merged frame that came before the mirror was found counts as one packet.
            assert!((expected.0 - 3 * u64::from(start > 0)..=expected.0).contains(&found.0), "{case}");
        }
    }
}

/// The client's pure ACKs of a download, of which `route` gives the sightings after the first 100.
fn acks_of_download(route: impl Fn(u32, Sighting) -> Vec<Sighting>) -> Direction {
    let acks = (0..3_000).flat_map(|index| {
        let sighting = client(1_000.0 + f64::from(index) * 0.5, "A", 1_000, 5_100 + index * 100, 0);
        if index < 100 { vec![sighting] } else { route(index, sighting) }
    });
    record(&after_handshake(acks)).c2s
}

#[test]
fn pure_acks_that_move_to_two_taps_in_series_count_once() {
    for distance_ms in [0.1, 3.5, -3.5, 120.0, -40.0] {
        for (missed, sacks) in [(0, 0), (103, 0), (0, 180)] {
            let direction = acks_of_download(|index, mut sighting| {
                if index < sacks {
                    let segment = &mut sighting.segment;
                    (segment.sack_end, segment.ack, segment.marks) = (segment.ack + 100, 15_000, Marks::SACK);
                }
                let downstream = (index >= missed).then(|| sighting.routed(D, distance_ms));
                [sighting.at(C)].into_iter().chain(downstream).collect()
            });
            assert!(direction.packets.abs_diff(3_002) <= 3, "{distance_ms} {missed} {sacks}: {direction:?}");
        }
    }
}

#[test]
fn pure_acks_that_are_sprayed_all_count() {
    for offset_ms in [0.0, 3.5, -40.0] {
        let direction = acks_of_download(|index, mut sighting| {
            // Every tenth repeats the one before it.
            sighting.segment.ack -= if index % 10 == 9 { 100 } else { 0 };
            vec![if index.wrapping_mul(0x9e37_79b1) >> 31 == 0 {
                sighting.at(C)
            } else {
                sighting.routed(D, offset_ms)
            }]
        });
        assert!(direction.packets.abs_diff(3_002) <= 3, "{offset_ms}: {direction:?}");
    }
}

#[test]
fn loss_between_taps_counts_although_the_downstream_one_shows_the_retransmission_just_before() {
    let dress = |sightings| dressed(sightings, Headers::Timestamps);
    let lost_syn = dress(after_handshake([handshake()[0].later(-1_000.0), data(50.0, 0), ack(60.0, 1)]));
    let lost_data = dress(after_handshake([data(50.0, 0), data(300.0, 0), ack(310.0, 1)]));
    for (sent, lost) in [(lost_syn, 0), (lost_data, 3)] {
        for distance_ms in [2.0, 0.1, -0.1, -2.0, -250.0] {
            let behind = sent.iter().enumerate().filter(|&(at, sighting)| at != lost && sighting.tap == A);
            let behind = behind.map(|(_, sighting)| sighting.routed(C, distance_ms));
            let c2s = record(&sent.iter().copied().chain(behind).collect::<Vec<_>>()).c2s;
            let found = (c2s.retransmissions, c2s.lost_between_taps, c2s.lost_after_tap);
            assert_eq!(found, (Some(1), Some(1), Some(0)), "{lost} at {distance_ms} ms");
        }
    }
}

#[test]
fn the_late_copy_of_a_retried_syn_is_one_though_the_connection_has_gone_on() {
    let syns = [0.0, 1_000.0].map(|ms| client(ms, "S", 999, 0, 0));
    // The server's tap has an early clock.
    let answered = vec![server(985.0, "SA", 4_999, 1_000, 0), ack(1_016.0, 1), data(1_060.0, 0)];
    let mut sent_on = vec![server(1_005.0, "SA", 4_999, 1_000, 0)];
    sent_on.extend((0..8).map(|at| data(1_010.0 + f64::from(at), at)));
    for (case, rest) in [answered, sent_on].into_iter().enumerate() {
        for headers in [Headers::Ids, Headers::Timestamps] {
            let sent = dressed([&syns[..], &rest].concat(), headers);
            let mirrored = Vec::from_iter(sent.iter().flat_map(|own| [*own, own.later(30.0)]));
            assert_eq!(counts(&record(&mirrored).c2s), counts(&record(&sent).c2s), "{case} {headers:?}");
        }
    }
}

/// A retransmission crosses two taps that each show both sides of a router. The second one's clock is 25 ms late.
fn assert_no_link_is_blamed_at_two_ttls(acks: &[Sighting]) {
    let mut sent = handshake();
    sent[2] = sent[2].later(-10.0);
    sent.extend([data(30.1, 0), data(30.2, 1), data(54.0, 2), data(55.0, 1)].iter().chain(acks));
    let again = sent.iter().filter(|own| own.tap == A).map(|own| own.routed(A, 0.002));
    let in_front = sent.iter().copied().chain(again);
    let c2s = record(&Vec::from_iter(in_front.flat_map(|own| [own, own.routed(C + own.tap, 26.5)]))).c2s;
    assert_eq!(c2s.retransmissions, Some(1));
    assert_eq!((c2s.lost_between_taps, c2s.lost_between), (Some(0), None), "a link is blamed");
}

#[test]
fn a_retransmission_that_is_acknowledged_before_a_late_tap_shows_it_is_not_lost_on_the_way_there() {
    assert_no_link_is_blamed_at_two_ttls(&[ack(40.0, 1), ack(65.0, 3)]);
}

#[test]
fn a_retransmission_that_is_on_its_way_as_a_second_ttl_joins_is_not_lost() {
    assert_no_link_is_blamed_at_two_ttls(&[ack(65.0, 3)]);
}

#[test]
fn the_late_copy_of_a_syn_ack_at_the_second_tap_of_a_series_may_follow_the_clients_ack() {
    for (headers, late_ms) in
        [Headers::Ids, Headers::Timestamps].into_iter().flat_map(|own| [20.0, 29.0].map(|ms| (own, ms)))
    {
        let sent = dressed(after_handshake([server(90.0, "A", 5_000, 1_000, 100)]), headers);
        let behind = sent.iter().filter(|own| own.tap == B).map(|own| own.routed(C, 25.0));
        let shown = Vec::from_iter(sent.iter().copied().chain(behind));
        let mirrored = Vec::from_iter(shown.iter().flat_map(|own| [*own, own.later(late_ms)]));
        assert_eq!(counts(&record(&mirrored).s2c), counts(&record(&shown).s2c), "{headers:?} {late_ms}");
    }
}

#[test]
fn a_syn_acks_late_copy_may_follow_the_servers_acknowledgement_of_data() {
    let rest = [handshake()[0].later(-1_000.0), data(40.1, 0), ack(41.0, 1), data(200.0, 1), ack(210.0, 2)];
    let sent = dressed(after_handshake(rest), Headers::Timestamps);
    assert_copies_vanish(&sent, &Vec::from_iter(sent.iter().map(|own| own.later(45.0))), "45 ms");
}

#[test]
fn a_bare_retransmission_amid_a_late_mirrors_first_copies_leaves_the_rest_of_them_copies() {
    // The SYN's copy shows the mirror at 44 ms, when 20 segments have passed.
    let segments = (0..30).map(|index| data(24.5 + f64::from(index), index));
    let opening = [client(0.0, "S", 999, 0, 0), client(10.0, "A", 1_000, 5_000, 0)];
    let early_acks = [server(5.0, "SA", 4_999, 1_000, 0), ack(30.0, 2)];
    for (resent, answers) in [(20, &[][..]), (23, &[]), (23, &early_acks)] {
        let own = opening.into_iter().chain(segments.clone()).chain([data(72.0, resent)]);
        let mirrored = own.flat_map(|own| [own, own.later(44.0)]);
        let c2s = record(&Vec::from_iter(mirrored.chain(answers.iter().copied()))).c2s;
        assert_eq!((c2s.packets, c2s.retransmissions), (33, Some(1)), "{resent} {}", answers.len());
    }
}

/// The outcome if the client's second and third segment pass at 200 ms, and every packet's copy is 37 ms late.
fn outcome_behind_late_mirror(rest: &[Sighting]) -> [Option<u32>; 3] {
    let flights = [data(100.0, 0), ack(110.0, 1), data(200.0, 1), data(200.1, 2)];
    let sent = after_handshake(flights.into_iter().chain(rest.iter().copied()));
    let mirrored = sent.iter().flat_map(|own| [own.at(A), own.at(A).later(37.0)]);
    outcome(&record(&Vec::from_iter(mirrored)).c2s)
}

#[test]
fn a_bare_retransmission_that_overtakes_its_originals_late_copy_is_not_needless() {
    let counted = outcome_behind_late_mirror;
    let asks = ack(205.0, 1).sacking(1_200, 1_300, Marks::default());
    assert_eq!(counted(&[asks, data(227.0, 1), ack(232.0, 3)]), [Some(1), Some(0), Some(1)]);
    let pushed = client(227.0, "PA", 1_100, 5_000, 100);
    assert_eq!(counted(&[asks, pushed, ack(232.0, 3)]), [Some(1), Some(0), Some(1)]);
    assert_eq!(counted(&[ack(205.0, 3), data(227.0, 1)]), [Some(1), Some(1), Some(0)]);
    let twice_acked = [ack(205.0, 3), ack(206.0, 3), data(227.0, 1)];
    assert_eq!(counted(&twice_acked), [Some(1), Some(1), Some(0)]);
    let then_needless = [asks, data(227.0, 1), ack(232.0, 3), data(500.0, 2)];
    assert_eq!(counted(&then_needless), [Some(2), Some(1), Some(1)]);
}

#[test]
#[should_panic(expected = "it counts as needless")]
fn a_joined_retransmission_that_overtakes_late_copies_is_not_needless() {
    let asks = ack(205.0, 1).sacking(1_300, 1_400, Marks::default());
    let rest = [data(200.2, 3), asks, client(227.0, "A", 1_100, 5_000, 200), ack(232.0, 4)];
    let [_, needless, _] = outcome_behind_late_mirror(&rest);
    assert!(needless.expect("a count") == 0, "it counts as needless");
}
