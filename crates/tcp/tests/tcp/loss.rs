//! Retransmissions, reordering, gaps and probes at one tap for each direction.

use crosstap_packet::Marks;
use crosstap_record::{Direction, PartialReason};
use crosstap_tcp::Connection;

use crate::script::*;

fn c2s(rest: impl IntoIterator<Item = Sighting>) -> Direction {
    record(&after_handshake(rest)).c2s
}

/// Retransmissions, reordered, unclassified, lost before and lost after.
fn causes(direction: &Direction) -> [u32; 5] {
    let Direction { retransmissions, reordered, unclassified, lost_before_tap, lost_after_tap, .. } =
        *direction;
    [retransmissions, reordered, unclassified, lost_before_tap, lost_after_tap].map(Option::unwrap)
}

#[test]
fn bytes_seen_twice_were_lost_after_the_tap() {
    let direction = c2s([data(50.0, 0), data(51.0, 1), ack(61.0, 0), data(91.0, 0), ack(101.0, 2)]);
    assert_eq!(
        (causes(&direction), direction.retransmitted_bytes, direction.bytes),
        ([1, 0, 0, 0, 1], Some(100), 300)
    );
}

#[test]
fn a_hole_is_loss_or_reordering_by_its_age() {
    assert_eq!(causes(&c2s([data(50.0, 1), data(90.0, 0)])), [1, 0, 0, 1, 0]);
    assert_eq!(causes(&c2s([data(50.0, 1), data(60.0, 0)])), [0, 1, 0, 0, 0]);
}

#[test]
fn timestamps_and_counting_ids_outrank_the_age() {
    assert_eq!(causes(&c2s([data(50.0, 1).stamped(7, 0), data(51.0, 0).stamped(8, 0)])), [1, 0, 0, 1, 0]);
    assert_eq!(causes(&c2s([data(50.0, 1).stamped(7, 0), data(99.0, 0).stamped(6, 0)])), [0, 1, 0, 0, 0]);
    assert_eq!(
        causes(&c2s([data(50.0, 0).id(10), data(50.1, 2).id(12), data(99.0, 1).id(11)])),
        [0, 1, 0, 0, 0]
    );
    assert_eq!(
        causes(&c2s([data(50.0, 0).id(10), data(50.1, 2).id(12), data(50.2, 1).id(11)])),
        [0, 1, 0, 0, 0]
    );
    assert_eq!(
        causes(&c2s([data(50.0, 0).id(10), data(50.1, 2).id(12), data(51.0, 1).id(13)])),
        [1, 0, 0, 1, 0]
    );
}

#[test]
fn with_nothing_to_go_by_a_middling_age_is_unclassified() {
    let causes = |ms| causes(&record(&[data(0.0, 0), data(1.0, 2), data(ms, 1)]).c2s);
    assert_eq!([2.0, 50.0, 300.0].map(causes), [[0, 1, 0, 0, 0], [0, 0, 1, 0, 0], [1, 0, 0, 1, 0]]);
}

#[test]
fn a_spurious_retransmission_is_no_loss() {
    let acked = c2s([data(50.0, 0), ack(60.0, 1), data(70.0, 0)]);
    let dsack = ack(66.0, 1).with(|segment| {
        (segment.sack_start, segment.sack_end, segment.marks) = (1_000, 1_100, Marks::SACK | Marks::DSACK)
    });
    let reported = c2s([data(50.0, 0), data(56.0, 0), ack(60.0, 1), dsack]);
    for direction in [acked, reported] {
        assert_eq!((causes(&direction), direction.spurious_retransmissions), ([1, 0, 0, 0, 0], Some(1)));
    }
}

/// Segments 1 and 5 of 8 are lost after the tap. The sender times out, and resends all from segment 5 on.
fn going_back(duplicate_ack: impl Fn(f64, u32) -> Sighting) -> Vec<Sighting> {
    let first = (0..8).map(|index| data(50.0 + f64::from(index), index));
    let recovery = [ack(60.0, 1), duplicate_ack(62.0, 1), data(300.0, 1), ack(310.0, 5)];
    let run = [data(340.0, 5), data(341.0, 6), data(342.0, 7), ack(350.0, 8)];
    after_handshake(first.chain(recovery).chain(run))
}

#[test]
fn without_sack_only_what_the_receiver_asked_for_was_lost() {
    let in_series = going_back(ack).into_iter().flat_map(|sighting| {
        [Some(sighting), (sighting.tap == A).then(|| sighting.routed(C, 0.5))].into_iter().flatten()
    });
    for sightings in [going_back(ack), in_series.collect()] {
        for offset_ms in [0.0, -25.0, -180.0, 45.0, 180.0] {
            let direction = record(&shifted(&sightings, B, offset_ms)).c2s;
            assert_eq!(causes(&direction), [4, 0, 2, 0, 2], "{offset_ms} ms");
        }
    }
}

#[test]
fn without_sack_a_run_that_follows_loss_before_the_tap_is_no_loss_after_it() {
    let first = [data(50.0, 1), data(51.0, 2), data(52.0, 3), ack(60.0, 0), ack(61.0, 0)];
    let run = [data(300.0, 0), data(301.0, 1), data(302.0, 2), ack(310.0, 4)];
    assert_eq!(causes(&c2s(first.into_iter().chain(run))), [3, 0, 2, 1, 0]);
}

#[test]
fn with_sack_a_run_of_retransmissions_is_loss() {
    let sack = |ms, count| ack(ms, count).with(|segment| segment.marks = Marks::SACK);
    assert_eq!(causes(&record(&going_back(sack)).c2s), [4, 0, 0, 0, 4]);
}

#[test]
fn an_ack_captured_before_its_data_makes_no_gap_and_no_spurious_retransmission() {
    let sightings = after_handshake([
        data(50.0, 0),
        data(51.0, 2),
        data(52.0, 3),
        ack(61.0, 1),
        data(92.0, 1),
        data(93.0, 3),
        ack(103.0, 4),
    ]);
    for offset_ms in [-12.0, -250.0] {
        let direction = record(&shifted(&sightings, B, offset_ms)).c2s;
        assert_eq!((direction.gaps, direction.spurious_retransmissions), (Some(0), Some(0)));
        assert_eq!(causes(&direction), [2, 0, 0, 1, 1]);
    }
}

#[test]
fn acknowledged_bytes_that_no_tap_showed_are_gaps_and_not_loss() {
    let direction = c2s([data(50.0, 0), data(51.0, 3), ack(61.0, 4), data(5_000.0, 5), ack(5_010.0, 9)]);
    assert_eq!((direction.gaps, direction.gap_bytes, causes(&direction)), (Some(3), Some(600), [0; 5]));
    assert_eq!(c2s([data(50.0, 0), data(51.0, 3), ack(61.0, 1)]).gaps, Some(0));
}

#[test]
fn keep_alives_are_neither_loss_nor_retransmission() {
    for len in [0, 1] {
        let probes = (1..4).flat_map(|round| {
            let ms = f64::from(round) * 15_000.0;
            [client(ms, "A", 1_099, 5_000, len), ack(ms + 10.0, 1)]
        });
        let probes: Vec<_> = probes.chain([data(50_000.0, 1), ack(50_010.0, 2)]).collect();
        let whole = after_handshake([data(50.0, 0), ack(60.0, 1)].into_iter().chain(probes.clone()));
        for sightings in [whole, probes] {
            let direction = record(&sightings).c2s;
            assert_eq!((causes(&direction), direction.gaps), ([0; 5], Some(0)));
        }
    }
    let last_byte = client(50.0, "A", 1_000, 5_000, 1);
    assert_eq!(causes(&c2s([last_byte, last_byte.later(250.0)])), [1, 0, 0, 0, 1]);
}

#[test]
fn window_probes_are_not_retransmissions() {
    let shut = |ms| ack(ms, 1).with(|segment| segment.window = 0);
    let probe = |ms| client(ms, "A", 1_100, 5_000, 1);
    let rest = [
        data(50.0, 0),
        shut(60.0),
        probe(300.0),
        shut(310.0),
        probe(900.0),
        shut(910.0),
        ack(2_000.0, 1),
        data(2_030.0, 1),
    ];
    let record = record(&after_handshake(rest));
    assert_eq!(
        (causes(&record.c2s), record.s2c.zero_windows, record.c2s.zero_windows),
        ([0; 5], Some(3), Some(0))
    );
}

#[test]
fn a_merged_frame_counts_as_its_segments_and_only_its_old_part_is_retransmitted() {
    let mut sightings = after_handshake([
        client(50.0, "A", 1_000, 5_000, 100_000),
        client(300.0, "A", 1_000 + 100_000 - 4_344, 5_000, 8_000),
    ]);
    sightings[1].segment.mss = 1_460;
    let direction = record(&sightings).c2s;
    assert_eq!(
        (direction.bytes, direction.retransmissions, direction.retransmitted_bytes),
        (108_000, Some(3), Some(4_344))
    );
}

#[test]
fn one_wild_segment_does_not_move_the_stream_but_two_do() {
    let wild = |ms, index: u32| client(ms, "A", 0x3000_0000 + index * 100, 5_000, 100);
    assert_eq!(causes(&c2s([data(50.0, 0), wild(51.0, 0), data(52.0, 1), data(53.0, 2)])), [0; 5]);
    let direction =
        c2s([data(50.0, 0), wild(51.0, 0), wild(52.0, 1), server(60.0, "A", 5_000, 0x3000_0000 + 200, 0)]);
    assert_eq!((direction.gaps, direction.gap_bytes), (Some(1), Some(0x3000_0000 - 1_100)));
}

#[test]
fn only_a_full_list_of_holes_that_mattered_makes_a_record_partial() {
    let holes = || (0..5_000).map(|index| data(50.0 + f64::from(index) / 1e3, index * 2 + 1));
    let is_partial = |fill| {
        record(&after_handshake(holes().chain([data(99.0, fill)])))
            .partial_reasons
            .contains(PartialReason::Overflow)
    };
    assert_eq!((is_partial(0), is_partial(9_000)), (true, false));
}

/// Three seconds of 64 kB frames wrap the sequence space three times. One in 100 is lost before the first tap
/// and one between the two taps, and the second tap and the ACKs are on clocks that are off.
#[test]
fn a_40_gbit_connection_is_exact_across_wraps_and_clock_offsets() {
    const FRAME: u32 = 62_500;
    const FRAMES: u32 = 240_000;
    let at = |index: u32| 1_000u32.wrapping_add(index.wrapping_mul(FRAME));
    let mut sightings = handshake();
    for index in 0..FRAMES {
        let ms = 50.0 + f64::from(index) / 80.0;
        let frame = client(ms, "A", at(index), 5_000, FRAME).stamped(ms as u32, 0);
        let retransmitted = frame.later(40.0).stamped(ms as u32 + 40, 0);
        match index % 100 {
            10 => sightings.extend([retransmitted, retransmitted.routed(C, 1.0)]),
            60 => sightings.extend([frame, retransmitted, retransmitted.routed(C, 1.0)]),
            _ => sightings.extend([frame, frame.routed(C, 1.0)]),
        }
        if index % 8 == 7 {
            sightings.push(server(ms + 50.0, "A", 5_000, at(index + 1), 0));
        }
    }
    sightings.extend([sightings[0].routed(C, 1.0), sightings[2].routed(C, 1.0)]);
    for (second_tap_ms, acks_ms) in [(0.0, 0.0), (250.0, -100.0), (-250.0, 0.0)] {
        let record = record(&shifted(&shifted(&sightings, C, second_tap_ms), B, acks_ms));
        let (direction, lost) = (&record.c2s, FRAMES / 100);
        assert_eq!(direction.bytes, u64::from(FRAMES + lost) * u64::from(FRAME), "{second_tap_ms}");
        assert_eq!((causes(direction), direction.lost_between_taps), ([2 * lost, 0, 0, lost, 0], Some(lost)));
        assert_eq!((direction.gaps, direction.last_seq), (Some(0), Some(at(FRAMES))));
        assert!(record.partial_reasons.is_empty());
    }
}

#[test]
fn a_little_loss_leaves_nothing_on_the_heap() {
    // A retransmission is remembered until it is reported, or the stream has left it behind.
    let report = ack(310.0, 1).sacking(1_000, 1_100, Marks::DSACK);
    let bulk = |ms, at: u32| client(ms, "A", 1_300 + at * 300_000, 5_000, 300_000);
    let rest = [data(50.0, 0), data(300.0, 0), report, data(400.0, 2), data(440.0, 1), ack(450.0, 3)];
    let rest = rest.into_iter().chain([bulk(700.0, 0), bulk(5e3, 1)]);
    let sightings = after_handshake(rest);
    let mut connection = Connection::open(A, &sightings[0].segment, &RULES);
    let heap = sightings[1..].iter().map(|sighting| {
        connection.observe_by_general_path(sighting.tap, &sighting.segment, &RULES);
        connection.heap_bytes() > 0
    });
    assert_eq!(heap.collect::<Vec<_>>(), [false, false, false, true, false, true, true, true, true, false]);
}

#[test]
fn unreported_retransmissions_take_a_few_bytes_each() {
    let sent = (0..20).map(|at| data(50.0 + f64::from(at), at));
    let again = (0..10).map(|at| data(400.0 + f64::from(at), 2 * at));
    let sightings = after_handshake(sent.chain(again));
    let mut connection = Connection::open(A, &sightings[0].segment, &RULES);
    for sighting in &sightings[1..] {
        connection.observe_by_general_path(sighting.tap, &sighting.segment, &RULES);
    }
    assert_eq!(connection.record(&KEY, &RULES).c2s.retransmissions, Some(10));
    assert!(connection.heap_bytes() <= 100, "{}", connection.heap_bytes());
}

fn c2s_of_linux(rest: impl IntoIterator<Item = Sighting>) -> Direction {
    let mut sightings = after_handshake(rest);
    sightings[0] = sightings[0].id(8).with(|segment| (segment.window, segment.mss) = (64_240, 1_460));
    record(&sightings).c2s
}

/// Segments 0 and 1 with counting IP IDs, and their acknowledgement.
fn counted_start() -> [Sighting; 3] {
    [data(50.0, 0).id(10), data(50.1, 1).id(11), ack(60.0, 2)]
}

#[test]
fn ip_ids_betray_a_tail_that_was_lost_before_the_tap() {
    for retransmitted in [data(300.0, 2).id(13), client(300.0, "FA", 1_200, 5_000, 0).id(13)] {
        let direction = c2s_of_linux(counted_start().into_iter().chain([retransmitted]));
        assert_eq!(causes(&direction), [1, 0, 0, 1, 0]);
        assert_eq!(direction.retransmitted_bytes, Some(retransmitted.segment.len.into()));
    }
}

#[test]
fn ip_ids_betray_a_lost_tail_at_a_mirror_too() {
    let mut sent = after_handshake(counted_start().into_iter().chain([data(300.0, 2).id(13)]));
    sent[0] = sent[0].id(8).with(|segment| (segment.window, segment.mss) = (64_240, 1_460));
    let twice: Vec<_> = sent.iter().flat_map(|sighting| [*sighting, sighting.later(0.02)]).collect();
    assert_eq!(causes(&record(&twice).c2s), [1, 0, 0, 1, 0]);
}

#[test]
fn ip_ids_that_other_connections_may_have_used_prove_no_loss() {
    let skips = || counted_start().into_iter().chain([data(300.0, 2).id(13)]);
    assert_eq!(causes(&c2s(skips())), [0, 0, 1, 0, 0]);
    assert_eq!(causes(&c2s(skips().chain([data(600.0, 3).id(15)]))), [0, 0, 2, 0, 0]);
    // A SYN-ACK from the same counter as the data is not Linux's.
    for (syn_ack_id, expected) in [(0, [1, 0, 0, 1, 0]), (9, [0, 0, 1, 0, 0])] {
        let reply = |ms, index: u32, id| server(ms, "A", 5_000 + index * 100, 1_000, 100).id(id);
        let mut sightings = after_handshake([reply(50.0, 0, 10), reply(50.1, 1, 11), reply(300.0, 2, 13)]);
        sightings[1].segment.ip_id = syn_ack_id;
        assert_eq!(causes(&record(&sightings).s2c), expected);
    }
}

#[test]
fn a_skipped_ip_id_with_another_explanation_is_no_loss() {
    let resumed = data(300.0, 2).id(13);
    let cases = [
        ("a pause", vec![data(300.0, 2).id(12)]),
        ("no timer", vec![data(90.0, 2).id(13)]),
        ("a missed keep-alive", vec![data(9_000.0, 2).id(13)]),
        ("a missed ACK", vec![server(61.0, "A", 5_000, 1_200, 9), resumed.with(|segment| segment.ack += 9)]),
        ("a shared counter", vec![data(50.2, 2).id(14), data(300.0, 3).id(16)]),
        ("a merged frame", vec![client(50.2, "A", 1_200, 5_000, 2_000).id(12), data(300.0, 22).id(14)]),
    ];
    for (case, rest) in cases {
        assert_eq!(causes(&c2s_of_linux(counted_start().into_iter().chain(rest))), [0; 5], "{case}");
    }
    let overtaken = [data(50.2, 3).id(13), data(50.3, 2).id(12), data(300.0, 4).id(14)];
    assert_eq!(causes(&c2s_of_linux(counted_start().into_iter().chain(overtaken))), [0, 1, 0, 0, 0]);
    let mut from_windows = after_handshake(counted_start().into_iter().chain([resumed]));
    from_windows.iter_mut().for_each(|sighting| sighting.segment.ttl = 120);
    assert_eq!(causes(&record(&from_windows).c2s), [0; 5]);
}

#[test]
fn an_original_that_its_retransmission_overtook_is_reordered() {
    let stamped = [data(50.0, 1).stamped(50, 0), data(90.0, 0).stamped(90, 0), data(91.0, 0).stamped(49, 0)];
    assert_eq!(causes(&c2s(stamped))[..4], [1, 1, 0, 0]);
    let counted = [data(50.0, 0).id(10), data(51.0, 2).id(12), data(90.0, 1).id(13), data(130.0, 1).id(11)];
    assert_eq!(causes(&c2s(counted)), [1, 1, 0, 0, 0]);
    // Where no original is missing, it is a forwarded copy, or a retransmission by a stack that repeats its IDs.
    let repeated = [data(50.0, 0).id(10), data(51.0, 1).id(11), data(52.0, 2).id(12), data(130.0, 1).id(11)];
    assert_eq!(c2s(repeated).retransmissions, None);
}

#[test]
fn a_retransmission_can_be_overtaken_too() {
    let sent = [data(50.0, 0).stamped(50, 0), data(93.0, 1).stamped(93, 0), data(94.0, 0).stamped(91, 0)];
    assert_eq!(causes(&c2s(sent)), [1, 1, 0, 0, 1]);
}

#[test]
fn a_late_segment_from_its_openers_tick_is_reordered_however_short_the_round_trip() {
    let handshake = [client(0.0, "S", 999, 0, 0), client(0.5, "A", 1_000, 5_000, 0)];
    let late = [data(1.0, 1).stamped(7, 0), data(3.0, 0).stamped(7, 0)];
    assert_eq!(causes(&record(&[handshake, late].concat()).c2s), [0, 1, 0, 0, 0]);
}

#[test]
fn without_ip_ids_a_segment_and_its_retransmission_in_a_row_are_no_mirror() {
    let behind = c2s([data(50.0, 1), data(90.0, 0), data(90.1, 0)]);
    assert_eq!((behind.packets, behind.bytes), (5, 300));
    let queued = c2s((0..9).map(|index| data(50.0 + f64::from(index), index)).chain([data(58.1, 8)]));
    assert_eq!((queued.bytes, queued.retransmissions), (1_000, Some(1)));
}

#[test]
fn without_the_acks_a_repeat_is_not_known_to_be_loss() {
    let lost_after = |last| record(&[data(0.0, 0), data(1.0, 1), data(300.0, last)]).c2s.lost_after_tap;
    assert_eq!([1, 2].map(lost_after), [None, Some(0)]);
}

#[test]
fn bytes_that_may_have_passed_before_the_capture_are_no_gap() {
    let sack = ack(5.0, 0).with(|segment| segment.marks = Marks::SACK);
    let in_recovery = [ack(0.0, 0), sack, data(20.0, 0), data(21.0, 9), ack(31.0, 10)];
    assert_eq!(record(&in_recovery).c2s.gaps, None);
    assert_eq!(record(&in_recovery[2..]).c2s.gap_bytes, Some(800));
}

#[test]
fn acks_that_a_fast_clock_shows_at_the_captures_end_prove_no_gap() {
    let sightings = after_handshake([data(1_000.0, 0), ack(1_010.0, 1), ack(1_100.0, 2)]);
    assert_eq!([0.0, -200.0].map(|ms| record(&shifted(&sightings, B, ms)).c2s.gaps), [Some(1), None]);
}

#[test]
fn a_hole_as_old_as_a_short_round_trip_is_unclassified_on_a_path_that_reorders() {
    let handshake = [client(0.0, "S", 999, 0, 0), client(2.0, "A", 1_000, 5_000, 0)];
    let causes = |first_fill_ms, second_fill_ms| {
        let rest = [data(10.0, 1), data(first_fill_ms, 0), data(20.0, 3), data(second_fill_ms, 2)];
        causes(&record(&[&handshake[..], &rest].concat()).c2s)
    };
    assert_eq!(causes(10.5, 23.0), [0, 1, 1, 0, 0]);
    assert_eq!(causes(10.5, 40.0), [1, 1, 0, 1, 0]);
    assert_eq!(causes(13.0, 23.0), [2, 0, 0, 2, 0]);
}

/// The first segment is lost and the fourth was only slow. Its D-SACK ends where the SACK block around it does.
#[test]
fn a_dsack_above_a_hole_does_not_report_the_rest_of_its_sack_block() {
    let sent = (0..20).map(|at| data(100.0 + f64::from(at), at));
    let recovery = [
        ack(130.0, 0).sacking(1_100, 1_300, Marks::default()),
        data(160.0, 3),
        data(161.0, 0),
        ack(170.0, 0).sacking(1_300, 1_500, Marks::DSACK),
        ack(171.0, 20),
    ];
    let c2s = record(&dressed(after_handshake(sent.chain(recovery)), Headers::Ids)).c2s;
    assert_eq!((c2s.spurious_retransmissions, c2s.lost_after_tap), (Some(1), Some(1)));
}

#[test]
fn a_dsack_above_a_hole_reports_as_many_segments_as_it_is_long() {
    for (reported, headers) in
        [1, 2, 3].into_iter().flat_map(|count| ALL_HEADERS.map(|headers| (count, headers)))
    {
        let sent = (0..20).map(|at| data(100.0 + f64::from(at), at));
        let again = [0, 3, 4, 5].map(|at| data(160.0 + f64::from(at), at));
        let asks = ack(130.0, 0).sacking(1_100, 1_300, Marks::default());
        let report = ack(175.0, 0).sacking(1_300, 3_000, Marks::DSACK).with(|own| own.mss = 100 * reported);
        let sent = dressed(after_handshake(sent.chain(again).chain([asks, report, ack(176.0, 20)])), headers);
        let (c2s, reported) = (record(&sent).c2s, u32::from(reported));
        assert_eq!((c2s.spurious_retransmissions, c2s.lost_after_tap), (Some(reported), Some(4 - reported)));
    }
}

#[test]
fn a_dsack_may_be_stamped_before_the_segment_or_fin_that_it_reports() {
    for (flags, len) in [("A", 100), ("FA", 100), ("FA", 0)] {
        let sent = |ms| client(ms, flags, 1_000, 5_000, len);
        let end = 1_000 + len + u32::from(flags == "FA");
        let answer = server(160.0, "A", 5_000, end, 0);
        let rest = [sent(50.0), sent(150.0), answer, answer.later(1.0).sacking(1_000, end, Marks::DSACK)];
        for (headers, offset_ms) in
            ALL_HEADERS.into_iter().flat_map(|headers| [(headers, -50.0), (headers, -250.0)])
        {
            let c2s = record(&shifted(&dressed(after_handshake(rest), headers), B, offset_ms)).c2s;
            let found = (c2s.spurious_retransmissions, c2s.lost_after_tap);
            assert_eq!(found, (Some(1), Some(0)), "{flags} {len} {headers:?} {offset_ms}");
        }
    }
}

/// Each tap has yet to show an acknowledgement that the other has, so either sighting of the D-SACK may be that one.
#[test]
fn a_dsack_counts_once_though_both_taps_in_series_await_copies() {
    let report = ack(410.0, 2).sacking(1_100, 1_200, Marks::DSACK);
    let sent =
        [data(50.0, 0), ack(60.0, 1), data(100.0, 1), ack(110.0, 2), ack(300.0, 2), data(400.0, 1), report];
    let sent = after_handshake(sent.into_iter().chain([data(420.0, 2), ack(430.0, 3)]));
    let behind = sent.iter().filter(|own| own.tap == B && own.ms() != 300.0).map(|own| own.routed(C, -100.0));
    let c2s = record(&Vec::from_iter(sent.iter().copied().chain(behind))).c2s;
    assert_eq!((c2s.spurious_retransmissions, c2s.lost_after_tap), (Some(1), Some(0)));
}

#[test]
fn a_dsack_of_repeats_that_there_was_no_room_for_marks_the_record() {
    let flight = |ms: f64, step| (0..1_000).step_by(step).map(move |at| data(ms + f64::from(at) / 100.0, at));
    let is_marked = |at: u32| {
        let report = ack(400.0, 1_000).sacking(1_000 + 100 * at, 1_100 + 100 * at, Marks::DSACK);
        let sent = after_handshake(flight(50.0, 1).chain(flight(300.0, 2)).chain([report]));
        record(&sent).partial_reasons.contains(PartialReason::Overflow)
    };
    assert_eq!([0, 998].map(is_marked), [true, false]);
}

#[test]
fn one_dsack_reports_all_the_segments_that_its_receiver_merged() {
    // The second size is that of the last segment, and the MSS is unknown if it is zero.
    for (mss, bytes, last_bytes) in
        [(1_460, 1_448, 1_448), (1_460, 1_448, 300), (0, 1_448, 1_448), (1_460, 100, 100), (0, 8_948, 8_948)]
    {
        for reported in [1, 3, 4] {
            let len = |index| if index == 3 { last_bytes } else { bytes };
            let seq = |index| 1_000 + (0..index).map(len).sum::<u32>();
            let flight = |ms| {
                (0..4).map(move |index| client(ms + f64::from(index), "A", seq(index), 5_000, len(index)))
            };
            let report = server(320.0, "A", 5_000, seq(4), 0).sacking(seq(0), seq(reported), Marks::DSACK);
            let mut sightings = after_handshake(flight(50.0).chain(flight(300.0)).chain([report]));
            sightings[1].segment.mss = mss;
            let c2s = record(&sightings).c2s;
            let found = [c2s.retransmissions, c2s.spurious_retransmissions, c2s.lost_after_tap];
            assert_eq!(found, [4, reported, 4 - reported].map(Some), "{mss} {bytes} {last_bytes}");
        }
    }
}

/// The spurious retransmissions if segments of these sizes are sent twice, and one D-SACK covers the first `reported`.
fn spurious_in_one_dsack(lens: &[u32], reported: usize) -> Option<u32> {
    let seq = |index: usize| 1_000 + lens[..index].iter().sum::<u32>();
    let flight = |ms: f64| {
        (0..lens.len()).map(move |index| client(ms + index as f64, "A", seq(index), 5_000, lens[index]))
    };
    let report = server(400.0, "A", 5_000, seq(lens.len()), 0).sacking(seq(0), seq(reported), Marks::DSACK);
    let mut sightings = after_handshake(flight(50.0).chain(flight(300.0)).chain([report]));
    sightings[1].segment.mss = 1_460;
    record(&sightings).c2s.spurious_retransmissions
}

#[test]
fn a_dsack_of_all_that_was_retransmitted_reports_every_segment() {
    assert_eq!(spurious_in_one_dsack(&[100, 37, 260, 80], 4), Some(4));
    assert_eq!(spurious_in_one_dsack(&[&[1_448; 40][..], &[300]].concat(), 41), Some(41));
}

#[test]
fn a_dsack_of_some_retransmissions_of_mixed_sizes_counts_those() {
    assert_eq!(spurious_in_one_dsack(&[100, 37, 260, 80], 3), Some(3));
}

#[test]
fn a_dsack_of_many_full_segments_counts_each() {
    let lens = [&[1_448; 60][..], &[300]].concat();
    for reported in 1..=60 {
        assert_eq!(spurious_in_one_dsack(&lens, reported), Some(reported as u32));
    }
}

#[test]
fn a_dsack_of_full_segments_is_not_taken_for_fewer_that_ethernet_cannot_carry() {
    for (size, reported) in [(1_400, 15), (1_440, 25), (1_428, 22)] {
        let lens = [vec![size; reported], vec![300]].concat();
        assert_eq!(spurious_in_one_dsack(&lens, reported), Some(reported as u32), "{size}");
    }
}

/// They are as many bytes as 25 segments of 1,456.
#[test]
fn a_dsack_of_full_segments_that_two_sizes_fit_counts_those_that_were_sent() {
    assert_eq!(spurious_in_one_dsack(&[&[1_400; 26][..], &[300]].concat(), 26), Some(26));
}

/// Reports would take all that they had booked of a count that turned null out of the current minute.
#[test]
fn a_dsack_of_mixed_sizes_leaves_earlier_loss_counted() {
    let lost = (0..20).flat_map(|at| {
        let (ms, seq) = (50.0 + 500.0 * f64::from(at), 1_000 + 1_400 * at);
        let sent = |ms| client(ms, "A", seq, 5_000, 1_400);
        [sent(ms), sent(ms + 250.0), server(ms + 260.0, "A", 5_000, seq + 1_400, 0)]
    });
    let short =
        |ms| (0..3).map(move |at| client(ms + f64::from(at) / 10.0, "A", 29_000 + 200 * at, 5_000, 200));
    let report = server(20_260.0, "A", 5_000, 29_600, 0).sacking(29_000, 29_600, Marks::DSACK);
    let c2s =
        record(&after_handshake(lost.chain(short(20_000.0)).chain(short(20_250.0)).chain([report]))).c2s;
    assert_eq!(c2s.lost_after_tap, Some(20));
}

#[test]
fn a_dsack_among_mixed_sizes_is_counted_if_it_can_only_be_one_segment() {
    for lens in [&[100, 37][..], &[1_448, 37, 1_448, 1_448]] {
        assert_eq!(spurious_in_one_dsack(lens, 1), Some(1), "{lens:?}");
    }
    // Requests of many sizes are each sent twice, and reported at once.
    let request = |at: u32| {
        let (ms, seq, len) = (500.0 * f64::from(at), 1_000 + 5 * at * (at - 1), 10 * at);
        let report = server(ms + 260.0, "A", 5_000, seq + len, 0).sacking(seq, seq + len, Marks::DSACK);
        // The first three are lost.
        let answer = if at > 3 { report } else { server(ms + 260.0, "A", 5_000, seq + len, 0) };
        [client(ms, "A", seq, 5_000, len), client(ms + 250.0, "A", seq, 5_000, len), answer]
    };
    let c2s = record(&after_handshake((1..=10).flat_map(request))).c2s;
    assert_eq!((c2s.spurious_retransmissions, c2s.lost_after_tap), (Some(7), Some(3)));
}

#[test]
fn a_repeated_syn_or_fin_does_not_make_a_dsack_report_more_segments() {
    let report = |ms| ack(ms, 1).sacking(1_000, 1_100, Marks::DSACK);
    let sent = [data(50.0, 0), data(300.0, 0), report(2_000.0)];
    let fins = [400.0, 700.0].map(|ms| client(ms, "FA", 1_100, 5_000, 0));
    for more in [&[client(-1_000.0, "S", 999, 0, 0)][..], &fins] {
        let c2s = record(&after_handshake(sent.iter().chain(more).copied())).c2s;
        assert_eq!((c2s.retransmissions, c2s.spurious_retransmissions), (Some(2), Some(1)));
    }
}
