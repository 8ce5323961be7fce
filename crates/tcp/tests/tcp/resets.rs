//! Resets that their receiver ignored, and handshakes in which both sides send a SYN.

use crosstap_record::{Ending, Handshake};

use crate::script::*;

#[test]
fn a_reset_that_the_transfer_outlives_ends_nothing() {
    let transfer =
        || (1..30).flat_map(|at| [data(f64::from(at) * 50.0, at - 1), ack(f64::from(at) * 50.0 + 10.0, at)]);
    let resets = [
        client(105.0, "R", 1_200, 0, 0),
        client(105.0, "RA", 9_000, 5_000, 0),
        server(105.0, "R", 5_300, 0, 0),
    ];
    for reset in resets {
        for server_tap in [A, B] {
            let sightings = after_handshake(transfer().chain([reset]));
            let moved: Vec<_> =
                sightings.iter().map(|&s| if s.tap == B { s.at(server_tap) } else { s }).collect();
            let record = record(&moved);
            assert_eq!(
                (record.ending, record.c2s.retransmissions, record.c2s.gaps),
                (Ending::Idle, Some(0), Some(0))
            );
        }
        let real = client(2_000.0, "R", 3_900, 0, 0);
        assert_eq!(record(&after_handshake(transfer().chain([reset, real]))).ending, Ending::Reset);
    }
}

#[test]
fn a_forged_reset_that_its_receiver_believed_ends_the_connection() {
    let forged = server(55.0, "RA", 5_000, 1_100, 0);
    let unaware = [60.0, 360.0, 960.0].map(|ms| server(ms, "A", 5_000, 1_100, 300));
    let in_flight = data(70.0, 1);
    assert_eq!(
        record(&after_handshake([data(50.0, 0), forged, in_flight].into_iter().chain(unaware))).ending,
        Ending::Reset
    );
}

#[test]
fn a_refusal_that_a_later_syn_gets_past_ends_nothing() {
    let retry = handshake().into_iter().map(|sighting| sighting.later(1_000.0));
    let record = record(
        &[handshake()[0], server(10.0, "RA", 0, 1_000, 0)].into_iter().chain(retry).collect::<Vec<_>>(),
    );
    assert_eq!((record.handshake, record.ending), (Handshake::Complete, Ending::Idle));
}

#[test]
fn crossing_syns_are_one_handshake_without_loss() {
    let (syn, syn_ack) = (handshake()[0], client(40.0, "SA", 999, 5_000, 0));
    let simultaneous =
        vec![syn, server(1.0, "S", 4_999, 0, 0), server(10.0, "SA", 4_999, 1_000, 0), syn_ack.later(-9.0)];
    let four_way = vec![syn, server(10.0, "S", 4_999, 0, 0), syn_ack, ack(50.0, 0)];
    let five_way = [&four_way[..], &[server(9.9, "A", 4_999, 1_000, 0)]].concat();
    for (kind, opening) in [simultaneous, four_way, five_way].into_iter().enumerate() {
        let sent = [
            opening,
            vec![data(80.0, 0), server(90.0, "A", 5_000, 1_100, 300), client(120.0, "A", 1_100, 5_300, 0)],
        ]
        .concat();
        let in_series: Vec<_> = sent.iter().flat_map(|s| [s.at(A), s.routed(C, 2.0)]).collect();
        // Whose SYN was first in a simultaneous open is all that tells the roles, so it takes agreeing clocks.
        let skewed = [-250.0, 250.0].map(|ms| shifted(&sent, B, if kind == 0 { 0.0 } else { ms }));
        for (layout, sightings) in [sent, in_series].into_iter().chain(skewed).enumerate() {
            let records = records(&sightings);
            let [record] = &records[..] else { panic!("{kind} {layout}: {} records", records.len()) };
            let found = (record.handshake, record.client.port(), record.handshake_rtt_us);
            assert_eq!(found, (Handshake::Complete, 40_000, None), "{kind} {layout}");
            for direction in [&record.c2s, &record.s2c] {
                let found = (direction.retransmissions, direction.lost_after_tap, direction.gaps);
                assert_eq!(found, (Some(0), Some(0), Some(0)), "{kind} {layout}");
            }
        }
    }
}
