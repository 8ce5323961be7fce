//! Handshakes, roles and endings.

use crosstap_packet::{FlowKey, Marks};
use crosstap_record::{Ending, Handshake, Path};
use crosstap_tcp::HalfOpen;

use crate::script::*;

fn short_connection() -> Vec<Sighting> {
    after_handshake([
        data(41.0, 0),
        server(51.0, "FA", 5_000, 1_100, 300),
        client(81.0, "FA", 1_100, 5_301, 0),
        server(91.0, "A", 5_301, 1_101, 0),
    ])
}

#[test]
fn an_ordinary_connection_is_complete_asymmetric_and_closed() {
    let record = record(&short_connection());
    assert_eq!(
        (record.handshake, record.path, record.ending),
        (Handshake::Complete, Path::Asymmetric, Ending::Fin)
    );
    assert_eq!((record.client.port(), record.client_isn, record.roles_guessed), (40_000, Some(999), false));
    assert_eq!(
        (record.c2s.packets, record.c2s.bytes, record.s2c.packets, record.s2c.bytes),
        (4, 100, 3, 300)
    );
    assert_eq!((record.s2c.first_seq, record.s2c.last_seq), (Some(4_999), Some(5_301)));
    assert_eq!(
        (record.c2s.gaps, record.c2s.lost_after_tap, record.c2s.lost_between_taps),
        (Some(0), Some(0), None)
    );
}

#[test]
fn a_syn_after_its_syn_ack_or_after_the_close_makes_one_record() {
    for offset_ms in [-15.0, -250.0, -500.0, 250.0] {
        let record = record(&shifted(&short_connection(), B, offset_ms));
        assert_eq!(
            (record.handshake, record.ending, record.client.port()),
            (Handshake::Complete, Ending::Fin, 40_000)
        );
        assert_eq!(
            (record.c2s.gaps, record.s2c.gaps, record.c2s.retransmissions),
            (Some(0), Some(0), Some(0))
        );
    }
    let mut syn_last = short_connection();
    syn_last[0] = syn_last[0].at(C).later(200.0);
    let record = record(&syn_last);
    assert_eq!(
        (record.handshake, record.client_isn, record.c2s.reordered),
        (Handshake::Complete, Some(999), Some(0))
    );
}

#[test]
fn closing_packets_that_trail_the_connection_join_it() {
    let mut sightings = short_connection();
    sightings.extend([client(9_000.0, "FA", 1_100, 5_301, 0), server(9_010.0, "R", 5_301, 0, 0)]);
    sightings.push(server(9_020.0, "R", 0x8000_0000, 0, 0));
    let record = record(&sightings);
    assert_eq!((record.ending, record.c2s.retransmissions, record.s2c.packets), (Ending::Fin, Some(1), 5));
}

#[test]
fn numbers_that_disagree_establish_nothing() {
    let wrong =
        [(1, 0, 777), (1, 0, 7_777), (2, 0, 333), (2, 0, -333), (2, 333, 0), (2, -333, 0), (2, 0, 1 << 30)];
    for (step, seq_error, ack_error) in wrong {
        for server_tap in [A, B] {
            let mut sightings = handshake();
            sightings[1].tap = server_tap;
            sightings[step] = sightings[step].with(|segment| {
                segment.seq = segment.seq.wrapping_add_signed(seq_error);
                segment.ack = segment.ack.wrapping_add_signed(ack_error);
            });
            for record in records(&sightings) {
                let established = matches!(record.handshake, Handshake::Complete | Handshake::Inferred);
                assert!(!established, "{step} {seq_error} {ack_error} {server_tap}: {record:#?}");
            }
        }
    }
}

#[test]
fn of_two_syn_acks_with_different_isns_the_acknowledged_one_is_followed() {
    for chosen in [4_999, 900_000_000, 6_000] {
        for offset_ms in [0.0, -250.0, 250.0] {
            let rival = if chosen == 4_999 { 900_000_000 } else { chosen };
            let sightings = [
                client(0.0, "S", 999, 0, 0),
                server(10.0, "SA", 4_999, 1_000, 0),
                client(1_000.0, "S", 999, 0, 0),
                server(1_010.0, "SA", rival, 1_000, 0),
                client(1_040.0, "A", 1_000, chosen + 1, 0),
                server(1_050.0, "A", chosen + 1, 1_000, 200),
                client(1_080.0, "A", 1_000, chosen + 201, 0),
            ];
            let record = record(&shifted(&sightings, B, offset_ms));
            let found =
                (record.handshake, record.s2c.first_seq, record.s2c.gap_bytes, record.s2c.retransmissions);
            assert_eq!(found, (Handshake::Complete, Some(chosen), Some(0), Some(1)), "{chosen} {offset_ms}");
        }
    }
}

#[test]
fn without_the_syn_roles_come_from_the_syn_ack_whatever_the_ports() {
    let client_on_port_80 = FlowKey::V4([10, 0, 0, 1, 0, 80, 10, 0, 0, 2, 0x9c, 0x40]);
    let record = &records_of(&client_on_port_80, &short_connection()[1..])[0];
    assert_eq!((record.client.port(), record.roles_guessed, record.client_isn), (80, false, Some(999)));
    assert_eq!((record.handshake, record.handshake_rtt_us), (Handshake::Inferred, None));
}

#[test]
fn midstream_roles_are_guessed_and_nothing_before_the_start_is_a_gap() {
    let record = record(&[ack(0.0, 7), data(5.0, 9), data(300.0, 7), ack(310.0, 10)]);
    assert_eq!(
        (record.handshake, record.roles_guessed, record.client_isn),
        (Handshake::Midstream, true, None)
    );
    assert_eq!((record.server.port(), record.c2s.gaps, record.c2s.first_seq), (443, Some(0), Some(1_700)));
}

#[test]
fn data_on_the_syn_is_counted_whether_or_not_the_server_takes_it() {
    for (acked, retransmitted) in [(1_086, 0), (1_000, 86)] {
        let sightings = [
            client(0.0, "S", 999, 0, 86),
            server(10.0, "SA", 4_999, acked, 0),
            client(40.0, "A", acked, 5_000, retransmitted),
        ];
        for offset_ms in [0.0, -25.0] {
            let record = record(&shifted(&sightings, B, offset_ms));
            assert_eq!((record.handshake, record.client_isn), (Handshake::Complete, Some(999)));
            assert_eq!(
                (record.c2s.bytes, record.c2s.retransmitted_bytes),
                (86 + u64::from(retransmitted), Some(retransmitted.into()))
            );
        }
    }
}

#[test]
fn losing_the_first_request_does_not_undo_the_handshake() {
    assert_eq!(record(&after_handshake([data(50.0, 1)])).handshake, Handshake::Complete);
}

#[test]
fn ecn_flags_leave_a_handshake_ordinary() {
    let sightings = [client(0.0, "SEC", 999, 0, 0), server(10.0, "SAE", 4_999, 1_000, 0), handshake()[2]];
    assert!(HalfOpen::open(A, &sightings[0].segment, &RULES).is_some());
    assert_eq!(record(&sightings), record(&handshake()));
}

#[test]
fn options_cut_off_by_the_snap_length_change_no_count() {
    let cut = |sighting: &Sighting| sighting.with(|segment| segment.marks = Marks::OPTIONS_CUT);
    assert_eq!(record(&short_connection().iter().map(cut).collect::<Vec<_>>()), record(&short_connection()));
}

#[test]
fn failed_handshakes_are_told_apart_and_claim_no_loss() {
    let [syn, syn_ack, _] = handshake()[..] else { unreachable!() };
    let refusal = server(10.0, "RA", 0, 1_000, 0);
    let cases = [
        (vec![syn, syn.later(1_000.0)], Handshake::Unanswered, Path::NoReply, Ending::Idle),
        (vec![syn, client(5.0, "R", 1_000, 0, 0)], Handshake::Unanswered, Path::NoReply, Ending::Reset),
        (vec![syn, refusal], Handshake::Refused, Path::Asymmetric, Ending::Reset),
        (vec![syn, refusal.later(-200.0)], Handshake::Refused, Path::Asymmetric, Ending::Reset),
        (vec![refusal], Handshake::Refused, Path::OneWay, Ending::Reset),
        (
            vec![syn, syn_ack.at(A), syn_ack.at(A).later(1_000.0)],
            Handshake::HalfOpen,
            Path::Symmetric,
            Ending::Idle,
        ),
        (vec![client(0.0, "R", 1_000, 0, 0), syn_ack], Handshake::HalfOpen, Path::Asymmetric, Ending::Reset),
    ];
    for (sightings, handshake, path, ending) in cases {
        let record = record(&sightings);
        assert_eq!((record.handshake, record.path, record.ending), (handshake, path, ending));
        assert_eq!(
            (record.client_isn, record.c2s.lost_after_tap, record.rtt_min_us),
            (Some(999), None, None)
        );
    }
}

#[test]
fn a_simultaneous_open_is_one_connection() {
    let record = record(&[
        client(0.0, "S", 999, 0, 0),
        server(1.0, "S", 4_999, 0, 0),
        server(10.0, "SA", 4_999, 1_000, 0),
        client(31.0, "SA", 999, 5_000, 0),
        data(50.0, 0),
        ack(60.0, 1),
    ]);
    assert_eq!((record.handshake, record.client.port()), (Handshake::Complete, 40_000));
}

#[test]
fn with_one_direction_unseen_what_needs_it_is_null() {
    let seen: Vec<_> = short_connection().into_iter().filter(|sighting| sighting.tap == A).collect();
    let record = record(&seen);
    assert_eq!(
        (record.handshake, record.path, record.ending),
        (Handshake::Inferred, Path::OneWay, Ending::Fin)
    );
    assert_eq!(
        (record.rtt_min_us, record.client_rtt_us, record.rtt_mixes_clocks),
        (Some(40_000), None, None)
    );
    assert_eq!(
        (record.c2s.retransmissions, record.c2s.gaps, record.c2s.spurious_retransmissions),
        (Some(0), None, None)
    );
    assert_eq!((record.s2c.packets, record.s2c.retransmissions, record.s2c.zero_windows), (0, None, None));
    assert_eq!((record.s2c.first_seq, record.s2c.last_seq), (Some(4_999), Some(5_301)));
}

#[test]
fn a_missed_fin_is_proved_by_its_acknowledgement_and_a_wild_reset_ends_nothing() {
    let mut sightings = short_connection();
    sightings[5] = client(81.0, "A", 1_100, 5_301, 0);
    let missed = record(&sightings);
    assert_eq!((missed.ending, missed.c2s.gaps), (Ending::Fin, Some(0)));
    assert_eq!(record(&after_handshake([server(50.0, "R", 0x9000_0000, 0, 0)])).ending, Ending::Idle);
    assert_eq!(record(&after_handshake([server(50.0, "R", 5_000, 0, 0)])).ending, Ending::Reset);
}

#[test]
fn data_on_a_syn_that_the_server_declines_is_not_lost() {
    let declined = [client(0.0, "S", 999, 0, 100), handshake()[1], data(40.0, 0), ack(50.0, 1)];
    let c2s = record(&declined).c2s;
    assert_eq!((c2s.retransmissions, c2s.lost_after_tap), (Some(1), Some(0)));
    // If the SYN with the data never arrived, it was.
    let lost = [declined[0].later(-1_000.0), handshake()[0]];
    let c2s = record(&[&lost, &declined[1..]].concat()).c2s;
    assert_eq!((c2s.retransmissions, c2s.lost_after_tap), (Some(2), Some(1)));
}

#[test]
fn a_reset_of_a_scanners_fin_refuses_no_handshake() {
    for (flags, offset_ms) in ["F", "FPU"].into_iter().flat_map(|flags| [(flags, 0.0), (flags, -50.0)]) {
        let scan = [client(0.0, flags, 999, 0, 0), server(10.0, "RA", 0, 1_000, 0)];
        let record = record(&shifted(&scan, B, offset_ms));
        assert_eq!(
            (record.handshake, record.client_isn),
            (Handshake::Midstream, None),
            "{flags} {offset_ms}"
        );
    }
}
