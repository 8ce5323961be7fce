//! Successive connections between the same ports.

use crosstap_packet::Side;
use crosstap_record::{Ending, Handshake};

use crate::script::*;

/// A request and a reply of 100 bytes each, from `ms` on, with both initial sequence numbers moved by `shift`.
fn exchange(ms: f64, shift: u32) -> Vec<Sighting> {
    let rest = [data(41.0, 0), server(51.0, "A", 5_000, 1_100, 100), client(81.0, "A", 1_100, 5_100, 0)];
    let moved = |sighting: Sighting| {
        sighting.later(ms).with(|segment| {
            (segment.seq, segment.ack) = (segment.seq.wrapping_add(shift), segment.ack.wrapping_add(shift))
        })
    };
    after_handshake(rest).into_iter().map(moved).collect()
}

#[test]
fn reuse_within_milliseconds_and_without_a_fin_makes_two_whole_records() {
    for shift in [300, 70_000, 1 << 31, 0u32.wrapping_sub(5_000)] {
        for offset_ms in [0.0, -25.0, -250.0, 250.0] {
            let records =
                records(&shifted(&[exchange(0.0, 0), exchange(83.0, shift)].concat(), B, offset_ms));
            let found: Vec<_> =
                records.iter().map(|r| (r.client_isn, r.handshake, r.c2s.packets, r.s2c.packets)).collect();
            let expected =
                [999, 999u32.wrapping_add(shift)].map(|isn| (Some(isn), Handshake::Complete, 4, 2));
            assert_eq!(found, expected, "{shift} {offset_ms}");
        }
    }
}

#[test]
fn stragglers_after_the_new_syn_go_to_the_old_connection() {
    let stragglers = [
        client(82.0, "FA", 1_100, 5_100, 0),
        server(101.0, "FA", 5_100, 1_101, 0),
        server(145.0, "A", 5_000, 1_100, 100),
        client(150.0, "A", 1_101, 5_101, 0),
    ];
    let records = records(&[exchange(0.0, 0), exchange(100.0, 400), stragglers.to_vec()].concat());
    let found: Vec<_> =
        records.iter().map(|r| (r.ending, r.c2s.packets, r.s2c.packets, r.s2c.retransmissions)).collect();
    assert_eq!(found, [(Ending::Fin, 6, 4, Some(1)), (Ending::Idle, 4, 2, Some(0))]);
}

#[test]
fn reuse_with_the_roles_swapped_gives_each_record_its_own_client() {
    let swap = |sighting: Sighting| sighting.with(|segment| segment.sender = segment.sender.other());
    let second = exchange(60.0, 1 << 20).into_iter().map(swap);
    let records = records(&exchange(0.0, 0).into_iter().chain(second).collect::<Vec<_>>());
    let clients: Vec<_> = records.iter().map(|record| (record.client, record.c2s.packets)).collect();
    assert_eq!(clients, [(KEY.endpoint(Side::Low), 4), (KEY.endpoint(Side::High), 4)]);
}

#[test]
fn a_syn_against_time_wait_is_one_attempt_and_the_old_connection_stays_closed() {
    let old_close = [
        server(82.0, "FA", 5_100, 1_100, 0),
        client(112.0, "FA", 1_100, 5_101, 0),
        server(122.0, "A", 5_101, 1_101, 0),
    ];
    let shift = 0u32.wrapping_sub(600);
    let challenge =
        [exchange(200.0, shift)[0], server(210.0, "A", 5_101, 1_101, 0), client(240.0, "R", 1_101, 0, 0)];
    let records =
        records(&[exchange(0.0, 0), old_close.to_vec(), challenge.to_vec(), exchange(244.0, shift)].concat());
    let found: Vec<_> = records.iter().map(|r| (r.handshake, r.ending, r.c2s.retransmissions)).collect();
    assert_eq!(
        found,
        [(Handshake::Complete, Ending::Fin, Some(0)), (Handshake::Complete, Ending::Idle, Some(1))]
    );
}

#[test]
fn a_lagging_taps_segment_after_a_loss_stays_with_the_new_connection() {
    let shift = 3_000;
    let mut new = exchange(100.0, shift);
    new.extend((0..100).map(|index| {
        server(200.0 + f64::from(index), "A", 5_100 + shift + index * 1_000, 1_100 + shift, 1_000)
    }));
    let lagging = new.iter().filter(|sighting| sighting.tap == B && sighting.segment.seq != 5_100 + shift);
    let lagging: Vec<_> = lagging.map(|sighting| sighting.routed(C, 250.0)).collect();
    let records = records(&[exchange(0.0, 0), new, lagging].concat());
    assert_eq!(records.iter().map(|record| record.s2c.sightings).collect::<Vec<_>>(), [2, 203]);
}

#[test]
fn a_new_syn_just_below_a_midstream_tail_at_the_same_tap_starts_a_record() {
    for tail in [data(-30.0, 200), ack(-30.0, 200).at(A)] {
        let found: Vec<_> = records(&[tail, handshake()[0]]).iter().map(|record| record.handshake).collect();
        assert_eq!(found, [Handshake::Midstream, Handshake::Unanswered]);
    }
}

#[test]
fn an_early_refusal_does_not_join_the_previous_attempt() {
    let attempt = |ms, isn| [client(ms, "S", isn, 0, 0), server(ms - 100.0, "RA", 0, isn + 1, 0)];
    let records = records(&[attempt(0.0, 999), attempt(20.0, 1_999)].concat());
    let found: Vec<_> = records.iter().map(|r| (r.handshake, r.c2s.packets, r.s2c.packets)).collect();
    assert_eq!(found, [(Handshake::Refused, 1, 1); 2]);
}

#[test]
fn a_connection_whose_handshake_was_missed_does_not_join_its_predecessor() {
    let records = records(&[&exchange(0.0, 0)[..], &exchange(100.0, 1 << 30)[2..]].concat());
    let found: Vec<_> = records.iter().map(|record| record.handshake).collect();
    assert_eq!(found, [Handshake::Complete, Handshake::Midstream]);
}

#[test]
fn after_a_long_silence_the_second_piece_starts_where_the_first_ended() {
    let records = records(&after_handshake([data(50.0, 0), data(18_050.0, 1)]));
    assert_eq!((records.len(), records[1].handshake), (2, Handshake::Midstream));
    assert_eq!(records[0].c2s.last_seq, records[1].c2s.first_seq);
}

#[test]
fn a_retransmission_far_behind_its_stream_stays_out_of_a_predecessor_with_nearby_numbers() {
    let rest = [data(41.0, 0), server(51.0, "A", 5_000, 1_100, 100), client(52.0, "A", 1_100, 5_100, 0)];
    let recovery = [server(60.0, "A", 905_100, 1_100, 100), server(99.0, "A", 5_100, 1_100, 100)];
    let successor = after_handshake(rest.into_iter().chain(recovery));
    let sightings = [exchange(-200.0, 0u32.wrapping_sub(300)), successor].concat();
    assert_eq!(records(&sightings).iter().map(|record| record.s2c.packets).collect::<Vec<_>>(), [2, 4]);
}
