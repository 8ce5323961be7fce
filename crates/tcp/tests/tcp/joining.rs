//! What it takes for a segment to join a connection, and the mark on records for which that is in doubt.

use crosstap_record::{Ending, Handshake, PartialReason, Record};
use crosstap_timing::MILLISECOND;

use crate::script::*;

/// Each record's handshake, its sightings in both directions, and whether it is marked as ambiguous.
fn outline(sightings: &[Sighting]) -> Vec<(Handshake, u64, u64, bool)> {
    let outline = |record: &Record| {
        let is_marked = record.partial_reasons.contains(PartialReason::Ambiguous);
        (record.handshake, record.c2s.sightings, record.s2c.sightings, is_marked)
    };
    records(sightings).iter().map(outline).collect()
}

/// Both directions at one tap, at a tap each, and at two taps in series.
fn layouts(sightings: &[Sighting]) -> [Vec<Sighting>; 3] {
    let at_one_tap: Vec<_> = sightings.iter().map(|sighting| sighting.at(A)).collect();
    let in_series = at_one_tap.iter().flat_map(|&sighting| [sighting, sighting.routed(C, 2.0)]).collect();
    [at_one_tap, sightings.to_vec(), in_series]
}

/// A SYN meets an old connection, whose acknowledgement the client resets (RFC 5961, section 4.2).
fn challenge(ms: f64, old_ack: u32) -> [Sighting; 3] {
    [
        client(ms, "S", 999, 0, 0),
        server(ms + 10.0, "A", 77_000, old_ack, 0),
        client(ms + 40.0, "R", old_ack, 0, 0),
    ]
}

#[test]
fn a_challenge_ack_is_the_old_connections_however_near_its_numbers() {
    for old_ack in [1_500, 9_000, 31_000, 4_000_000, 900_000_000, 500] {
        let retry = after_handshake([data(41.0, 0), ack(51.0, 1)])
            .into_iter()
            .map(|sighting| sighting.later(1_000.0));
        for sightings in layouts(&challenge(0.0, old_ack).into_iter().chain(retry).collect::<Vec<_>>()) {
            let new = &records(&sightings)[0];
            assert_eq!(
                (new.handshake, new.ending, new.c2s.retransmissions),
                (Handshake::Complete, Ending::Idle, Some(1))
            );
            assert_eq!(
                (new.c2s.gaps, new.s2c.first_seq, new.partial_reasons.is_empty()),
                (Some(0), Some(4_999), true)
            );
        }
        for sightings in layouts(&[0.0, 1_000.0, 3_000.0].map(|ms| challenge(ms, old_ack)).concat()) {
            let new = &records(&sightings)[0];
            assert_eq!(
                (new.handshake, new.c2s.retransmissions, new.s2c.sightings),
                (Handshake::Unanswered, Some(2), 0)
            );
        }
    }
}

#[test]
fn a_syn_ack_for_another_isn_starts_another_record() {
    for (ms, isn) in [(900.0, 2_000_000_000), (20.0, 2_000_000_000), (20.0, 40_000)] {
        let other = [server(ms, "SA", 7_999, isn + 1, 0), server(ms + 30.0, "A", 8_000, isn + 300, 100)];
        for (sightings, taps) in layouts(&[&handshake()[..1], &other].concat()).iter().zip([1, 1, 2]) {
            assert_eq!(
                outline(sightings),
                [(Handshake::Unanswered, taps, 0, false), (Handshake::Inferred, 0, 2 * taps, false)]
            );
        }
    }
}

#[test]
fn a_wrong_syn_ack_that_the_client_resets_was_meant_for_it() {
    for wrong_ack in [2_000_000_000, 1_777] {
        let test =
            [handshake()[0], server(10.0, "SA", 7_999, wrong_ack, 0), client(40.0, "R", wrong_ack, 0, 0)];
        let retry = after_handshake([data(41.0, 0), ack(51.0, 1)])
            .into_iter()
            .map(|sighting| sighting.later(1_000.0));
        let record = record(&layouts(&test.into_iter().chain(retry).collect::<Vec<_>>())[0]);
        assert_eq!(
            (record.handshake, record.ending, record.s2c.sightings),
            (Handshake::Complete, Ending::Idle, 3)
        );
        assert_eq!((record.s2c.first_seq, record.s2c.retransmissions), (Some(4_999), Some(0)));
    }
}

#[test]
fn a_refused_connection_takes_nothing_that_lies_ahead_of_it() {
    let refused = [handshake()[0], server(10.0, "RA", 0, 1_000, 0)];
    for ahead in [3_000_000, 200_000] {
        for later in [server(1_500.0, "A", 66_000_000, ahead, 0), client(1_500.0, "A", ahead, 66_000_000, 10)]
        {
            let found = outline(&[&refused[..], &[later]].concat());
            assert_eq!((found.len(), found[0].0, found[0].1, found[0].2), (2, Handshake::Refused, 1, 1));
        }
    }
}

#[test]
fn a_refusal_of_the_wrong_number_is_counted_and_ends_nothing() {
    for ms in [5.0, 20.0, 45.0] {
        for sightings in layouts(&after_handshake([server(ms, "RA", 0, 999, 0), data(50.0, 0), ack(60.0, 1)]))
        {
            let record = record(&sightings);
            assert_eq!(
                (record.handshake, record.ending, record.s2c.packets),
                (Handshake::Complete, Ending::Idle, 3),
                "{ms}"
            );
        }
    }
}

#[test]
fn timestamps_part_two_connections_whose_handshakes_were_missed() {
    let last_ack = client(0.0, "A", 1_000, 5_000, 0).stamped(100, 900);
    let next = [client(20.0, "A", 3_000, 7_000, 100), server(30.0, "A", 7_000, 3_100, 0)];
    let other_client = [next[0].stamped(1 << 30, 920), next[1].stamped(930, 1 << 30)];
    for successor in [other_client, next, [other_client[1].later(-20.0), other_client[0]]] {
        let found = outline(&[&[last_ack], &successor[..]].concat());
        assert_eq!(found, [(Handshake::Midstream, 1, 0, false), (Handshake::Midstream, 1, 1, false)]);
    }
    let after_a_gap = [last_ack, next[0].stamped(120, 920), next[1].stamped(930, 120)];
    assert_eq!(outline(&after_a_gap), [(Handshake::Midstream, 2, 1, false)]);
}

#[test]
fn without_timestamps_a_jump_in_both_numbers_is_marked_unless_a_syn_would_have_shown() {
    let jump = |by: u32| client(60.0, "A", 1_000 + by, 5_000 + by, 100);
    assert_eq!(outline(&[handshake()[2], jump(2_000).at(C)]), [(Handshake::Midstream, 2, 0, true)]);
    let fin = client(40.0, "FA", 1_000, 5_000, 0);
    assert!(outline(&[server(30.0, "FA", 4_999, 1_000, 0), handshake()[2], jump(2_000)]).iter().all(|r| r.3));
    assert_eq!(outline(&[fin, jump(2_000)]).len(), 2);
    // In the one direction that is seen, the first segment of a reply was lost before the tap.
    assert_eq!(outline(&[handshake()[2], jump(2_000)]), [(Handshake::Midstream, 2, 0, false)]);
    assert_eq!(outline(&after_handshake([jump(2_000)])), [(Handshake::Complete, 3, 1, false)]);
    assert_eq!(
        outline(&after_handshake([jump(5_000_000)])),
        [(Handshake::Complete, 2, 1, true), (Handshake::Midstream, 1, 0, true)]
    );
}

#[test]
fn two_directions_that_start_apart_become_one_record_once_they_meet() {
    let sent: Vec<_> = (0..40)
        .flat_map(|at| {
            let (ms, seq, ack) = (f64::from(at) * 20.0, 1_000 + at * 100, 5_000 + at * 50);
            [client(ms, "A", seq, ack, 100), server(ms + 10.0, "A", ack, seq + 100, 50)]
        })
        .collect();
    // The capture starts at one instant on clocks that differ, so each tap shows another part of the connection.
    let started = sent[21].segment.time;
    let mut seen = shifted(&sent, B, 200.0);
    seen.retain(|sighting| sighting.segment.time >= started);
    assert_eq!(outline(&seen), [(Handshake::Midstream, 29, 40, false)]);

    seen.retain(|sighting| sighting.segment.time < started + 50 * MILLISECOND);
    assert_eq!(outline(&seen), [(Handshake::Midstream, 0, 3, true), (Handshake::Midstream, 2, 0, true)]);
}

#[test]
fn a_connection_that_starts_among_anothers_numbers_marks_both() {
    // Under spraying, the successor's request is stamped before its SYN.
    let successor = [client(100.0, "A", 3_000, 7_000, 100).at(C), client(200.0, "S", 2_999, 0, 0)];
    assert_eq!(
        outline(&after_handshake(successor)),
        [(Handshake::Complete, 3, 1, true), (Handshake::Unanswered, 1, 0, true)]
    );
}

#[test]
fn a_segment_that_fits_two_connections_equally_marks_both() {
    let duplicate = [
        client(100.0, "S", 899, 0, 0),
        server(110.0, "SA", 4_999, 900, 0),
        client(140.0, "A", 900, 5_000, 100),
    ];
    let found = outline(&after_handshake(duplicate.into_iter().chain([data(150.0, 0)])));
    assert_eq!(found, [(Handshake::Complete, 2, 1, true), (Handshake::Complete, 3, 1, true)]);
}

#[test]
fn a_reset_that_a_faster_clock_shows_first_stays_with_its_connection() {
    let sent = [handshake()[0], handshake()[2], data(41.0, 0), client(50.0, "RA", 1_100, 5_000, 0)];
    assert_eq!(
        outline(&[&sent[..], &[sent[3].routed(C, -200.0)]].concat()),
        [(Handshake::Inferred, 5, 0, false)]
    );
}

#[test]
fn a_lone_ack_before_a_syn_is_in_doubt_until_the_clients_numbers_reach_it() {
    let early = server(-100.0, "A", 25_000, 1_300, 0);
    let sent = [early, handshake()[0], handshake()[2], data(41.0, 0), data(42.0, 1), data(43.0, 2)];
    assert_eq!(outline(&sent[..4]), [(Handshake::Midstream, 0, 1, true), (Handshake::Inferred, 3, 0, true)]);
    assert_eq!(outline(&sent), [(Handshake::Inferred, 5, 1, false)]);
}
