//! Retransmissions and mirrors that resemble something else by chance, as captures of Linux TCP show them.

use crosstap_packet::{Marks, TapId};

use crate::script::*;

const D: TapId = 3;

/// The first `4 * rounds` segments, dealt out to taps A and C so that C shows the third of each four late.
fn sprayed(rounds: u32) -> impl Iterator<Item = Sighting> {
    (0..rounds).flat_map(|round| {
        let (ms, first) = (50.0 + f64::from(round), 4 * round);
        [(0, C), (1, A), (3, A), (2, C)]
            .into_iter()
            .zip([0.0, 0.1, 0.2, 0.3])
            .map(move |((index, tap), later_ms)| data(ms + later_ms, first + index).at(tap))
    })
}

#[test]
fn the_first_segment_on_a_new_route_may_be_retransmitted_there() {
    for headers in ALL_HEADERS {
        let moved = [data(100.0, 1), data(330.0, 1), data(400.0, 2), data(401.0, 3)].map(|own| own.at(C));
        let sent = [data(50.0, 0), ack(60.0, 1), ack(340.0, 2), ack(411.0, 4)].into_iter().chain(moved);
        let c2s = record(&dressed(after_handshake(sent), headers)).c2s;
        assert_eq!((c2s.bytes, c2s.retransmissions), (500, Some(1)), "{headers:?}");
    }
}

#[test]
fn a_sprayed_retransmission_right_behind_its_original_proves_no_series() {
    let sent = sprayed(8).chain([data(60.0, 31).at(C), ack(70.0, 32)]);
    let c2s = record(&after_handshake(sent)).c2s;
    assert_eq!((c2s.bytes, c2s.retransmissions, c2s.reordered), (3_300, Some(1), None));
}

#[test]
fn a_late_mirror_at_sprayed_taps_invents_no_reordering() {
    // Tap C's clock is slow. It shows an original after tap A has shown its retransmission.
    let at_a = [(50.0, 0, 15), (50.3, 2, 15), (50.7, 5, 15), (50.8, 6, 15), (52.5, 3, 17)];
    let at_c = [(75.1, 1, 15), (75.4, 3, 15), (75.5, 4, 15), (77.3, 0, 17)];
    let show = |tap| move |(ms, index, ts_val)| data(ms, index).stamped(ts_val, 0).at(tap);
    let sent = [at_a.map(show(A)).to_vec(), at_c.map(show(C)).to_vec()].concat();
    let copies = sent.iter().map(|sighting| sighting.later(30.0));
    let mut sent = after_handshake(sent.iter().copied().chain(copies).chain([ack(56.0, 7)]));
    (sent[0], sent[2]) = (sent[0].at(C).later(72.0), sent[2].at(C).later(34.3));
    sent[1] = sent[1].later(38.0);
    assert_eq!(record(&sent).c2s.reordered.unwrap_or(0), 0);
}

#[test]
fn a_tail_loss_probe_that_overtakes_its_original_is_a_retransmission() {
    let sent = [data(50.0, 0).stamped(50, 0), data(74.0, 1).stamped(74, 0), data(76.0, 1).stamped(50, 0)];
    let c2s = record(&after_handshake(sent.into_iter().chain([ack(60.0, 1), ack(84.0, 2)]))).c2s;
    assert_eq!((c2s.bytes, c2s.retransmissions), (300, Some(1)));
}

#[test]
fn a_retransmission_may_be_overtaken_on_a_path_that_reorders() {
    let sent =
        [(50.0, 1, 50, 11), (50.5, 0, 50, 10), (51.0, 2, 51, 12), (100.0, 3, 100, 14), (100.5, 2, 100, 13)]
            .map(|(ms, index, ts_val, id)| data(ms, index).stamped(ts_val, 0).id(id));
    let c2s = record(&after_handshake(sent.into_iter().chain([ack(61.0, 2), ack(111.0, 4)]))).c2s;
    assert_eq!((c2s.bytes, c2s.retransmissions), (500, Some(1)));
}

#[test]
fn a_mirror_is_found_though_the_copy_of_its_syn_is_missing() {
    let acks = (1..=20).map(|count| client(100.0 + f64::from(count), "A", 1_100, 5_000 + count * 100, 0));
    let answer = (0..20).map(|at| server(70.0 + f64::from(at), "A", 5_000 + at * 100, 1_100, 100));
    let mut sent = dressed(after_handshake(acks.chain(answer).chain([data(50.0, 0)])), Headers::Timestamps);
    let mirrored = sent.iter().filter(|own| own.tap == A && own.ms() >= 50.0);
    sent.extend(Vec::from_iter(mirrored.map(|own| own.later(0.05))));
    assert_eq!(record(&sent).c2s.packets, 23);
}

#[test]
fn behind_two_sprayed_layers_a_dsack_reports_what_another_tap_first_showed() {
    let report = ack(320.0, 3).sacking(1_100, 1_200, Marks::DSACK);
    let sent =
        [data(50.0, 0), data(51.0, 1).at(C), data(52.0, 2), data(300.0, 1), ack(62.0, 3), report.at(D)];
    let first_layer = dressed(after_handshake(sent), Headers::Timestamps);
    let second_layer = Vec::from_iter(first_layer.iter().map(|own| own.routed(own.tap + 4, 1.5)));
    let c2s = record(&[first_layer, second_layer].concat()).c2s;
    assert_eq!((c2s.retransmissions, c2s.spurious_retransmissions), (Some(1), Some(1)));
}

#[test]
fn originals_at_a_trailing_sprayed_tap_prove_no_series() {
    // Tap C's clock is 200 ms ahead, so it shows originals after tap A has shown their retransmissions.
    // The earlier run comes so soon that it passes for reordering.
    for (taps, ms) in [&[A, C][..], &[A, C, D]].into_iter().flat_map(|taps| [(taps, 110.0), (taps, 60.0)]) {
        let tap = |index: u32| taps[index as usize % taps.len()];
        let originals = (0..120).map(|index| data(50.0 + f64::from(index) / 10.0, index).at(tap(index)));
        let again = (60..120).map(|index| data(ms + f64::from(index) / 10.0, index));
        let sent = after_handshake(originals.chain(again).chain([ack(115.0, 120)]));
        let c2s = record(&shifted(&sent, C, 200.0)).c2s;
        assert_eq!((c2s.packets, c2s.bytes), (182, 18_000), "{taps:?} {ms}");
    }
}

#[test]
fn a_recovery_may_repeat_more_before_a_late_clock_shows_the_requests() {
    let flight = (0..20).map(|index| data(50.0 + f64::from(index), index));
    let recovery = [data(91.0, 1), data(92.0, 20), data(92.3, 18), ack(60.0, 1), ack(130.0, 21)];
    let c2s = record(&dressed(after_handshake(flight.chain(recovery)), Headers::Timestamps)).c2s;
    assert_eq!((c2s.bytes, c2s.retransmissions), (2_300, Some(2)));
}

#[test]
fn a_retried_syn_at_a_trailing_sprayed_tap_proves_no_series() {
    // The first SYN is lost. Tap C's clock is 250 ms ahead, so it shows the retry after the others have shown data.
    let taps = [A, C, D];
    let upload =
        (0..300).map(|index| data(50.0 + f64::from(index) / 10.0, index).at(taps[index as usize % 3]));
    let mut sent = after_handshake(upload.chain([ack(90.0, 300)]));
    sent[0] = sent[0].at(C);
    sent.push(sent[0].at(A).later(-1_000.0));
    let record = record(&shifted(&sent, C, 250.0));
    assert_eq!((record.c2s.packets, record.c2s.retransmissions), (303, Some(1)));
    assert!(record.partial_reasons.is_empty());
}

/// An upload of 400 segments through two sprayed layers, with `more` packets after it.
fn through_layers(more: &[Sighting]) -> Vec<Sighting> {
    let upload = (0..400).flat_map(|index| {
        let (ms, odd) = (50.0 + f64::from(index) * 2.0, index as usize % 2);
        [data(ms, index).at([A, C][odd]), ack(ms + 10.0, index + 1).at([B, D][odd])]
    });
    let first_layer = after_handshake(upload.chain(more.iter().copied()));
    first_layer.iter().flat_map(|&own| [own, own.routed(own.tap + 4, 1.5)]).collect()
}

#[test]
fn a_duplicate_ack_at_another_tap_of_a_layer_is_no_bridge() {
    let record = record(&through_layers(&[data(2_000.0, 400), ack(2_010.0, 401), ack(2_010.1, 401).at(D)]));
    assert!(record.partial_reasons.is_empty());
    assert_eq!((record.c2s.packets, record.s2c.packets), (403, 403));
}

#[test]
fn one_quick_retransmission_is_no_mirror_in_a_layer() {
    let sent = through_layers(&[data(900.0, 400), data(900.1, 400), ack(910.0, 401)]);
    let resent = record(&sent);
    assert!(resent.partial_reasons.is_empty());
    assert_eq!((resent.c2s.packets, resent.c2s.bytes), (404, 40_200));
    let fin = server(900.0, "FA", 5_000, 41_000, 0);
    assert!(record(&through_layers(&[fin, fin.later(0.1)])).partial_reasons.is_empty());

    let copies = sent.iter().filter(|own| own.tap == C).map(|own| own.later(0.02));
    let mirrored = record(&Vec::from_iter(copies.chain(sent.iter().copied())));
    assert!(!mirrored.partial_reasons.is_empty());
}

#[test]
fn a_run_of_retransmissions_may_be_held_up_midway() {
    let flight = (0..20).map(|index| data(50.0 + f64::from(index), index).stamped(50, 0));
    let again = [data(400.0, 0), data(415.0, 1)].map(|own| own.stamped(400, 0));
    let c2s = record(&after_handshake(flight.chain(again).chain([ack(430.0, 20)]))).c2s;
    assert_eq!((c2s.bytes, c2s.retransmissions), (2_200, Some(2)));
}

#[test]
fn a_sprayed_tap_that_gets_segments_in_pairs_does_not_stay_in_series() {
    // Tap C's clock is 250 ms behind, so its retransmission comes before the original at tap A.
    let tap = |index| if [1, 5, 6, 8, 9, 10].contains(&index) { A } else { C };
    let upload = (0..11).map(|index| data(50.0 + f64::from(index), index).at(tap(index)));
    let sent = dressed(
        after_handshake(upload.chain([
            data(160.0, 1).at(C),
            ack(170.0, 11),
            client(180.0, "A", 2_100, 5_000, 0).at(C),
        ])),
        Headers::Ids,
    );
    let c2s = record(&shifted(&sent, C, -250.0)).c2s;
    assert_eq!((c2s.lost_between_taps, c2s.lost_between), (None, None));
}

#[test]
fn a_bare_retransmission_at_another_tap_of_a_layer_is_no_late_copy() {
    let tail = [
        data(900.0, 400),
        data(901.0, 401).at(C),
        data(902.0, 402).at(C),
        client(903.0, "A", 41_100, 5_000, 0),
    ];
    let again = [data(1_700.0, 402), ack(1_710.0, 403)];
    assert!(record(&through_layers(&[&tail[..], &again].concat())).partial_reasons.is_empty());
}

#[test]
fn a_retransmission_of_its_neighbours_share_fills_no_hole_at_a_tap_of_a_layer() {
    let resent_at = |ms: f64| {
        let first = [
            data(50.0, 0),
            data(51.0, 1).at(C),
            data(52.0, 2),
            data(53.0, 3).at(C),
            ack(60.0, 1),
            ack(63.0, 4),
        ];
        let sent = after_handshake(
            first.into_iter().chain([data(ms / 2.0, 4), data(ms - 1.0, 5), data(ms, 2)].map(|own| own.at(C))),
        );
        record(&Vec::from_iter(sent.iter().flat_map(|&own| [own, own.routed(own.tap + 4, 1.5)])))
    };
    assert_eq!(resent_at(300.0).c2s.unclassified, Some(0));
    assert!(resent_at(9_000.0).partial_reasons.is_empty(), "it was not held up");
}

#[test]
fn nor_does_it_at_the_tap_that_times_the_direction() {
    let first =
        [data(50.0, 0), data(51.0, 1).at(C), data(52.0, 2), data(53.0, 3).at(C), ack(60.0, 1), ack(63.0, 4)];
    let sent = after_handshake(first.into_iter().chain([data(99.0, 4), data(100.0, 1)]));
    let c2s = record(&Vec::from_iter(sent.iter().flat_map(|&own| [own, own.routed(own.tap + 4, 1.5)]))).c2s;
    assert_eq!((c2s.retransmissions, c2s.unclassified), (Some(1), Some(0)));
}

#[test]
fn newer_ip_ids_show_that_a_new_route_on_an_early_clock_retransmits() {
    // Tap C's clock is 250 ms behind, so it shows the end of a recovery before the ACKs that led there.
    let flight = (0..60).map(|index| data(50.0 + f64::from(index) / 10.0, index));
    let again = (0..60).map(|index| data(400.0 + f64::from(index), index).at(if index < 40 { A } else { C }));
    let sent =
        dressed(after_handshake(flight.chain(again).chain([ack(435.0, 25), ack(470.0, 60)])), Headers::Ids);
    let c2s = record(&shifted(&sent, C, -250.0)).c2s;
    assert_eq!((c2s.bytes, c2s.retransmissions), (12_000, Some(60)));
}

#[test]
fn a_late_syn_ack_with_another_ttl_still_proves_a_series() {
    // The first SYN is lost, and the second layer's clocks are 250 ms ahead.
    let mut sent = through_layers(&[]);
    sent.extend([sent[0], sent[1]].map(|own| own.later(-1_000.0)));
    let skewed = Vec::from_iter(sent.iter().map(|own| own.later(if own.tap > D { 250.0 } else { 0.0 })));
    let record = record(&skewed);
    assert_eq!((record.s2c.packets, record.partial_reasons.is_empty()), (401, true));
}

#[test]
fn duplicate_acks_after_a_sprayed_syn_ack_show_no_mirror() {
    // The first segment is late, so the server's first ACKs are alike.
    let acks = [60.0, 60.1, 60.2, 60.3].map(|ms| ack(ms, 0).at(D));
    let mut sent = after_handshake((1..5).map(|index| data(50.0, index)).chain(acks));
    sent.push(sent[1].routed(C, 1.5));
    assert_eq!(record(&sent).s2c.packets, 5);
}

#[test]
fn sprayed_duplicate_acks_prove_no_series() {
    let taps = [D, C, B, C, D, B, C, D];
    let duplicates = taps.into_iter().zip(0..).map(|(tap, at)| ack(62.0 + 2.0 * f64::from(at), 2).at(tap));
    let sent = (0..11).map(|index| data(50.0, index)).chain([ack(60.0, 1).at(C)]).chain(duplicates);
    assert_eq!(record(&after_handshake(sent)).s2c.packets, 10);
}

#[test]
fn a_flight_that_is_resent_on_a_new_route_after_a_long_timeout_is_no_copy() {
    let flight = |ms: f64| (0..8).map(move |index| data(ms + 0.1 * f64::from(index), index));
    let sent = flight(50.0).chain(flight(3_400.0).map(|own| own.at(C))).chain([ack(3_420.0, 8)]);
    let c2s = record(&after_handshake(sent)).c2s;
    assert_eq!((c2s.bytes, c2s.retransmissions), (1_600, Some(8)));
}

#[test]
fn a_chance_match_before_a_route_change_puts_no_loss_on_a_link() {
    // Tap C joins with a retransmission, which looks like a copy.
    let sprayed = [data(50.0, 0), data(70.0, 0).at(C), data(100.0, 1), data(330.0, 1), data(340.0, 1).at(C)];
    let moved = (2..9).map(|index| data(400.0 + f64::from(index), index).at(D));
    let c2s = record(&after_handshake(sprayed.into_iter().chain(moved).chain([ack(420.0, 9)]))).c2s;
    assert_eq!(c2s.lost_between, None);
}

#[test]
fn a_merged_run_of_retransmissions_far_behind_the_front_is_no_duplicate() {
    let merged = client(53.5, "A", 1_300, 5_000, 700);
    let mut sent =
        after_handshake((0..30).map(|index| data(50.0 + 0.1 * f64::from(index), index)).chain([merged]));
    sent[..2].iter_mut().for_each(|syn| syn.segment.mss = 100);
    assert_eq!(record(&sent).c2s.retransmissions, Some(7));
}

#[test]
fn acks_that_move_to_an_early_clock_leave_a_retransmission_classified() {
    let sent = [data(50.0, 0), data(50.2, 2), ack(60.0, 1), ack(60.2, 1), data(95.0, 1), ack(105.0, 3).at(C)];
    let c2s = record(&shifted(&after_handshake(sent), C, -30.0)).c2s;
    assert_eq!((c2s.retransmissions, c2s.unclassified), (Some(1), Some(0)));
}
