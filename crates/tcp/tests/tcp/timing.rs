//! Round-trip times.

use crosstap_packet::Marks;
use crosstap_record::Record;

use crate::script::*;

fn rtts(record: &Record) -> (Option<u32>, Option<u32>, u32) {
    (record.rtt_min_us, record.rtt_max_us, record.rtt_samples)
}

#[test]
fn a_clock_offset_moves_the_sides_and_not_their_sum() {
    let sightings = after_handshake([data(1_000.0, 0), ack(1_008.0, 1), data(2_000.0, 1), ack(2_020.0, 2)]);
    for offset_ms in [0, -25, -250, 250] {
        let record = record(&shifted(&sightings, B, offset_ms.into()));
        assert_eq!((record.handshake_rtt_us, record.rtt_min_us), (Some(40_000), Some(38_000)), "{offset_ms}");
        assert_eq!(
            (record.rtt_mean_us, record.rtt_max_us, record.rtt_samples),
            (Some(42_666), Some(50_000), 3)
        );
        let sides = (record.server_rtt_us, record.client_rtt_us);
        assert_eq!(sides, (Some(8_000 + offset_ms * 1_000), Some(30_000 - offset_ms * 1_000)));
        assert_eq!((record.rtt_mixes_clocks, record.rtt_taps), (Some(true), Some((A, B))));
    }
}

#[test]
fn resent_segments_and_stalled_acks_give_no_sample() {
    let only_handshake = (Some(40_000), Some(40_000), 1);
    assert_eq!(
        rtts(&record(&after_handshake([data(50.0, 0), data(300.0, 0), ack(301.0, 1)]))),
        only_handshake
    );
    let echoes_later = [data(50.0, 0).stamped(1, 0), ack(310.0, 1).stamped(9, 251)];
    assert_eq!(rtts(&record(&after_handshake(echoes_later))), only_handshake);
    assert_eq!(rtts(&record(&after_handshake([data(50.0, 0), ack(60.0, 0), ack(400.0, 1)]))), only_handshake);
}

#[test]
fn a_retried_handshake_is_not_timed() {
    for retried in [0, 1] {
        let mut sightings = handshake();
        sightings.push(sightings[retried].later(-1_000.0));
        if retried == 1 {
            sightings[0] = sightings[0].later(-1_000.0);
        }
        assert_eq!(rtts(&record(&sightings)), (None, None, 0));
    }
}

#[test]
fn a_pure_acks_timestamp_echoed_after_a_pause_gives_no_sample() {
    let sightings = after_handshake([
        client(100.0, "A", 1_000, 5_000, 0).stamped(100, 0),
        server(9_000.0, "A", 5_000, 1_000, 50).stamped(1, 100),
    ]);
    assert_eq!(rtts(&record(&sightings)), (Some(40_000), Some(40_000), 1));
}

#[test]
fn a_reply_long_after_a_missed_ack_gives_no_sample() {
    let record = record(&after_handshake([data(50.0, 0), server(9_000.0, "A", 5_000, 1_100, 50)]));
    assert_eq!(rtts(&record), (Some(40_000), Some(40_000), 1));
}

#[test]
fn stamps_that_cannot_be_right_time_nothing() {
    let answer_first =
        [server(-0.3, "SA", 4_999, 1_000, 0).at(A), handshake()[0], client(0.034, "A", 1_000, 5_000, 0)];
    assert_eq!(rtts(&record(&answer_first)), (None, None, 0));
    for step in 0..3 {
        let mut sightings = handshake();
        sightings[step].segment.marks = Marks::RESTAMPED;
        assert_eq!(record(&sightings).rtt_min_us, None);
    }
}

#[test]
fn a_request_sent_with_the_ack_times_a_handshake_that_was_sprayed() {
    let mut sightings = handshake();
    sightings[2].tap = C;
    let rtt_us = |request_ms| record(&[&sightings[..], &[data(request_ms, 0)]].concat()).handshake_rtt_us;
    assert_eq!([40.5, 90.0].map(rtt_us), [Some(40_500), None]);
}
