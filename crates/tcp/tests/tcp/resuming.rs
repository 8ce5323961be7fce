//! Connections that go on after their record has closed for silence.

use crosstap_packet::Flags;
use crosstap_record::{Ending, Handshake, PartialReason, Path, Record};

use crate::script::*;

const SECOND: f64 = 1_000.0;

/// A handshake and two acknowledged segments from the client, and then `rest`.
fn after_exchange(rest: impl IntoIterator<Item = Sighting>) -> Vec<Sighting> {
    after_handshake([data(50.0, 0), data(51.0, 1), ack(60.0, 2)].into_iter().chain(rest))
}

/// Checks that the sightings are one connection.
#[track_caller]
fn pieces(sightings: &[Sighting]) -> Vec<Record> {
    let pieces = records(sightings);
    let first = &pieces[0];
    assert!(pieces.len() > 1 && first.resumed_from.is_none());
    for piece in &pieces[1..] {
        assert_eq!((piece.resumed_from, piece.handshake), (Some(first.first_seen), Handshake::Midstream));
        assert_eq!(
            (piece.client, piece.client_isn, piece.roles_guessed),
            (first.client, first.client_isn, first.roles_guessed)
        );
        assert!(piece.partial_reasons.is_empty() && piece.handshake_rtt_us.is_none(), "{piece:#?}");
    }
    pieces
}

#[track_caller]
fn last_piece(sightings: &[Sighting]) -> Record {
    pieces(sightings).pop().unwrap()
}

fn connections(sightings: &[Sighting]) -> usize {
    records(sightings).iter().filter(|record| record.resumed_from.is_none()).count()
}

fn syns(seconds: &[u32]) -> Vec<Sighting> {
    seconds.iter().map(|&second| client(f64::from(second) * SECOND, "S", 999, 0, 0)).collect()
}

#[test]
fn keep_alives_resume_it_and_are_no_retransmissions() {
    for len in [0, 1] {
        let probes = (1..5).map(|minute| f64::from(minute) * 60.0 * SECOND);
        let probes = probes.flat_map(|ms| [client(ms, "A", 1_199, 5_000, len), ack(ms + 10.0, 2)]);
        let pieces = pieces(&after_exchange(probes));
        assert_eq!(pieces.len(), 5);
        for Record { c2s, s2c, path, .. } in &pieces[1..] {
            assert_eq!((c2s.packets, s2c.packets, *path), (1, 1, Path::Asymmetric));
            assert_eq!((c2s.retransmissions, c2s.gaps, s2c.gaps), (Some(0), Some(0), Some(0)));
            assert_eq!((c2s.first_seq, c2s.last_seq), (Some(1_200), Some(1_200)));
        }
    }
}

#[test]
fn the_roles_are_kept_although_the_ports_suggest_others() {
    let mut sightings = after_exchange([ack(30.0 * SECOND, 2), data(31.0 * SECOND, 2)]);
    sightings.iter_mut().for_each(|sighting| sighting.segment.sender = sighting.segment.sender.other());
    let piece = last_piece(&sightings);
    assert_eq!((piece.client.port(), piece.client_isn, piece.c2s.bytes), (443, Some(999), 100));
}

#[test]
fn one_that_was_picked_up_midway_resumes_too() {
    let piece = last_piece(&[data(0.0, 0), data(30.0 * SECOND, 1)]);
    assert_eq!((piece.roles_guessed, piece.client_isn, piece.path), (true, None, Path::OneWay));
}

#[test]
fn the_window_runs_from_the_idle_timeout() {
    for (silence_ms, expected) in [(618.0 * SECOND - 0.001, 1), (618.0 * SECOND, 2)] {
        assert_eq!(connections(&after_exchange([data(60.0 + silence_ms, 2)])), expected);
    }
}

#[test]
fn a_retry_after_a_silence_is_a_retransmission() {
    let piece = last_piece(&after_exchange([data(70.0, 2), data(30.0 * SECOND, 2)]));
    assert_eq!((piece.c2s.retransmissions, piece.c2s.lost_after_tap), (Some(1), Some(1)));
    assert_eq!((piece.path, piece.s2c.sightings), (Path::NoReply, 0));

    let piece = last_piece(&after_exchange([data(30.0 * SECOND, 1)]));
    assert_eq!((piece.c2s.spurious_retransmissions, piece.c2s.lost_after_tap), (Some(1), Some(0)));
}

#[test]
fn a_hole_from_before_the_silence_was_lost_before_the_tap() {
    let piece = last_piece(&after_exchange([data(70.0, 3), data(30.0 * SECOND, 2), ack(30.1 * SECOND, 4)]));
    assert_eq!(
        (piece.c2s.lost_before_tap, piece.c2s.lost_after_tap, piece.c2s.gaps),
        (Some(1), Some(0), Some(0))
    );
}

#[test]
fn a_capture_gap_counts_in_one_piece() {
    let unseen = [data(70.0, 3), ack(80.0, 6), data(30.0 * SECOND, 6), ack(30.1 * SECOND, 7)];
    let gaps: Vec<_> = pieces(&after_exchange(unseen)).iter().map(|piece| piece.c2s.gap_bytes).collect();
    assert_eq!(gaps, [Some(300), Some(0)]);
}

#[test]
fn a_stalled_senders_retries_are_lost_between_the_same_taps() {
    let at_both = |sighting: Sighting| [sighting, sighting.routed(C, 1.0)];
    let mut sightings: Vec<_> = after_exchange([])
        .into_iter()
        .flat_map(|sighting| if sighting.tap == A { at_both(sighting).to_vec() } else { vec![sighting] })
        .collect();
    sightings.extend([0.1, 1.0, 3.0, 7.0, 15.0, 31.0, 63.0].map(|second| data(second * SECOND, 2)));
    sightings.extend(at_both(data(127.0 * SECOND, 2)));
    sightings.push(ack(127.1 * SECOND, 3));
    let pieces = pieces(&sightings);
    let found: Vec<_> =
        pieces.iter().map(|piece| (piece.c2s.lost_between_taps, &piece.c2s.taps[..])).collect();
    assert_eq!(found, [(Some(5), &[A, C][..]), (Some(1), &[A]), (Some(1), &[A, C])]);
    for Record { c2s, .. } in &pieces {
        assert_eq!(
            (c2s.lost_between, c2s.lost_before_tap, c2s.lost_after_tap),
            (Some((A, C)), Some(0), Some(0))
        );
    }
}

#[test]
fn a_mirrors_copies_are_still_known() {
    let sightings = after_exchange([client(30.0 * SECOND, "A", 1_199, 5_000, 0), ack(30.1 * SECOND, 2)]);
    let mirrored: Vec<_> = sightings.iter().flat_map(|&sighting| [sighting, sighting.later(0.01)]).collect();
    let Record { c2s, s2c, .. } = last_piece(&mirrored);
    assert_eq!([c2s.sightings, c2s.packets, s2c.sightings, s2c.packets], [2, 1, 2, 1]);
}

#[test]
fn another_route_after_the_silence_loses_nothing() {
    let Record { c2s, .. } =
        last_piece(&after_exchange([data(30.0 * SECOND, 2).routed(C, 0.0), ack(30.1 * SECOND, 3)]));
    assert_eq!(
        (&c2s.taps[..], c2s.packets, c2s.retransmissions, c2s.lost_between),
        (&[C][..], 1, Some(0), None)
    );
}

#[test]
fn a_later_piece_ends_it_only_when_both_sides_have() {
    let fin = client(30.0 * SECOND, "FA", 1_200, 5_000, 0);
    let pieces = pieces(&after_exchange([fin, server(60.0 * SECOND, "FA", 5_000, 1_201, 0)]));
    assert_eq!([pieces[1].ending, pieces[2].ending], [Ending::Idle, Ending::Fin]);
    assert_eq!(last_piece(&after_exchange([server(30.0 * SECOND, "R", 5_000, 0, 0)])).ending, Ending::Reset);
}

#[test]
fn nothing_resumes_a_closed_connection() {
    let fins = [client(70.0, "FA", 1_200, 5_000, 0), server(80.0, "FA", 5_000, 1_201, 0)];
    assert_eq!(connections(&after_exchange(fins.into_iter().chain([fins[1].later(30.0 * SECOND)]))), 2);
    assert_eq!(connections(&after_exchange([client(70.0, "R", 1_200, 0, 0), data(30.0 * SECOND, 2)])), 2);
}

#[test]
fn a_new_connection_on_the_same_ports_resumes_nothing() {
    let later = 30.0 * SECOND;
    for stranger in [
        client(later, "S", 999, 0, 0),
        client(later, "S", 1_199, 0, 0),
        server(later, "SA", 4_999, 1_000, 0),
        client(later, "A", 1_300, 5_100, 100),
        client(later, "A", 1_200, 9_000_000, 100),
        client(later, "A", 9_000_000, 5_000, 100),
        client(later, "R", 1_210, 0, 0),
    ] {
        assert_eq!(connections(&after_exchange([stranger])), 2, "{stranger:?}");
    }
    let stamped = |ts_val| [data(0.0, 0).stamped(90_000, 7), data(later, 2).stamped(ts_val, 7)];
    assert_eq!([connections(&stamped(120_000)), connections(&stamped(500))], [1, 2]);
    assert!(records(&stamped(500))[1].partial_reasons.contains(crosstap_record::PartialReason::Ambiguous));
}

#[test]
fn the_first_segment_after_the_silence_may_have_been_lost() {
    let piece = last_piece(&after_exchange([data(30.0 * SECOND, 3), data(30.3 * SECOND, 2)]));
    assert_eq!((piece.c2s.lost_before_tap, piece.c2s.first_seq), (Some(1), Some(1_200)));
}

#[test]
fn slow_syn_retries_are_one_attempt() {
    let pieces = pieces(&syns(&[0, 1, 3, 7, 15, 31, 63, 127]));
    let found: Vec<_> =
        pieces.iter().map(|piece| (piece.c2s.retransmissions, piece.c2s.lost_after_tap)).collect();
    assert_eq!(found, [(Some(5), None), (Some(1), None), (Some(1), None)]);
}

#[test]
fn slow_syn_acks_are_one_attempt_also_with_another_isn() {
    let mut sightings = syns(&[0, 1, 3, 7, 15, 31]);
    sightings.extend(
        [(0.01, 4_999), (63.0, 4_999), (127.0, 70_000_000)]
            .map(|(second, isn)| server(second * SECOND, "SA", isn, 1_000, 0)),
    );
    assert_eq!(pieces(&sightings).len(), 3);
}

#[test]
fn a_slow_retry_can_succeed() {
    let mut sightings = syns(&[0, 1, 3, 7, 15, 31]);
    sightings.extend(after_exchange([]).iter().map(|sighting| sighting.later(63.0 * SECOND)));
    sightings.push(data(100.0 * SECOND, 2));
    let pieces = pieces(&sightings);
    assert_eq!((pieces.len(), pieces[1].c2s.retransmissions, pieces[1].c2s.bytes), (3, Some(1), 200));
}

#[test]
fn bsds_back_off_is_one_attempt() {
    assert_eq!(connections(&syns(&[0, 6, 30])), 1);
}

#[test]
fn a_fin_that_is_retransmitted_resumes_it_also_with_the_other_direction_unseen() {
    let fins = [0.1, 0.3, 0.7, 1.5, 3.0, 6.0, 12.0, 24.0, 48.0, 96.0]
        .map(|second| client(second * SECOND, "FA", 1_000, 5_000, 0));
    let seen: Vec<_> = after_handshake(fins).into_iter().filter(|sighting| sighting.tap == A).collect();
    assert_eq!(last_piece(&seen).c2s.retransmissions, Some(1));
}

#[test]
fn a_half_closed_connection_resumes_also_with_the_other_direction_unseen() {
    let rest = [client(70.0, "FA", 1_200, 5_000, 0), client(200.0 * SECOND, "A", 1_201, 5_001, 0)];
    let seen: Vec<_> = after_exchange(rest).into_iter().filter(|sighting| sighting.tap == A).collect();
    assert_eq!(pieces(&seen).iter().map(|piece| piece.ending).collect::<Vec<_>>(), [Ending::Fin; 2]);
}

#[test]
fn a_half_closed_connection_that_acknowledges_more_after_a_silence_is_linked_or_marked() {
    let rest = [client(70.0, "FA", 1_200, 5_000, 0), client(30.0 * SECOND, "A", 1_201, 7_920, 0)];
    let seen: Vec<_> = after_exchange(rest).into_iter().filter(|sighting| sighting.tap == A).collect();
    let later = records(&seen).pop().unwrap();
    assert!(later.resumed_from.is_some() || !later.partial_reasons.is_empty(), "it counts twice, unmarked");
}

#[test]
fn numbers_that_may_have_moved_on_unseen_begin_an_ambiguous_record() {
    const FAR: u32 = 900_000_000;
    for (seq, ack, ts_val, is_ambiguous) in [
        (1_300, 5_100, 200, true),
        (1_200, FAR, 200, true),
        (FAR, 5_100, 200, true),
        (9_000_000, 9_000_000, 200, true),
        (FAR, FAR, 200, false),
        (1_300, 5_100, 50, false),
    ] {
        let earlier = [data(0.0, 0).stamped(100, 7), data(1.0, 1).stamped(100, 7)];
        let later = [30.0, 60.0].map(|second| client(second * SECOND, "A", seq, ack, 0).stamped(ts_val, 7));
        let marks: Vec<_> = records(&[earlier, later].concat())
            .iter()
            .map(|record| {
                (record.resumed_from.is_some(), record.partial_reasons.contains(PartialReason::Ambiguous))
            })
            .collect();
        assert_eq!(marks, [(false, false), (false, is_ambiguous), (true, is_ambiguous)], "{seq}, {ack}");
    }
}

#[test]
fn an_attempt_with_no_retry_due_is_not_remembered() {
    assert_eq!(connections(&syns(&[0, 30])), 2);
    assert_eq!(connections(&syns(&[0, 1, 3, 7, 37])), 2);
    assert_eq!(connections(&syns(&[0, 1, 3, 7, 15, 31, 168])), 2);
    let mut sightings = syns(&[0, 1, 3, 7, 15, 31, 63]);
    sightings[6].segment.seq += 1;
    assert_eq!(connections(&sightings), 2);
}

#[test]
fn lone_retries_are_known_only_for_as_long_as_a_back_off_lasts() {
    assert_eq!(connections(&syns(&[0, 1, 3, 7, 15, 31, 63, 143, 278])), 1);
    assert_eq!(connections(&syns(&[0, 1, 3, 7, 15, 31, 63, 127, 247, 367])), 2);
}

#[test]
fn a_refusal_resumes_no_established_connection() {
    assert_eq!(connections(&after_exchange([server(30.0 * SECOND, "RA", 0, 1_200, 0)])), 2);
}

#[test]
fn a_firewalls_shift_is_still_known() {
    const SHIFT: u32 = 1 << 30;
    let inside = |sighting: Sighting| {
        sighting.routed(C, 1.0).with(|segment| match segment.sender {
            crosstap_packet::Side::Low if segment.flags.any(Flags::ACK) => segment.ack += SHIFT,
            crosstap_packet::Side::Low => {}
            crosstap_packet::Side::High => segment.seq += SHIFT,
        })
    };
    let outside = after_exchange([data(30.0 * SECOND, 2), ack(30.1 * SECOND, 3)]);
    let pieces =
        pieces(&outside.iter().flat_map(|&sighting| [sighting, inside(sighting)]).collect::<Vec<_>>());
    assert_eq!((pieces.len(), pieces[1].c2s.sightings, pieces[1].c2s.packets), (2, 2, 1));
}

#[test]
fn a_stream_of_over_4_gib_resumes_whatever_its_numbers_are_then() {
    const LEN: u32 = 1 << 23;
    let segment =
        |ms, index: u32| client(ms, "A", 1_000u32.wrapping_add(index.wrapping_mul(LEN)), 5_000, LEN);
    let mut sightings = after_handshake((0..512).map(|index| segment(50.0 + f64::from(index), index)));
    sightings
        .extend((0..512).map(|index| server(50.5 + f64::from(index), "A", 5_000, 1_000 + index * LEN, 0)));
    sightings.extend([segment(30.0 * SECOND, 511), segment(31.0 * SECOND, 512)]);
    let Record { c2s, .. } = last_piece(&sightings);
    assert_eq!((c2s.retransmitted_bytes, c2s.lost_before_tap), (Some(LEN.into()), Some(0)));
}

#[test]
fn retries_of_a_syn_stay_an_attempt_whichever_tap_misses_them() {
    for (headers, case) in ALL_HEADERS.into_iter().flat_map(|own| (0..243).map(move |case| (own, case))) {
        let sent = dressed(syns(&[0, 4, 12, 31, 45]), headers);
        let shown = sent.iter().zip(0..).flat_map(|(syn, at)| {
            let missed = case / 3_usize.pow(at) % 3;
            [*syn, syn.routed(C, 11.0)]
                .into_iter()
                .zip(1..)
                .filter(move |own| own.1 != missed)
                .map(|own| own.0)
        });
        let last = last_piece(&Vec::from_iter(shown));
        assert!(last.is_attempt(), "{headers:?} {case}");
    }
}
