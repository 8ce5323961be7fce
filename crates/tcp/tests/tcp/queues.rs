//! Queues that hold packets for long, and handovers that forward them or move them to another route.

use crosstap_packet::{Marks, TapId};
use crosstap_record::Direction;

use crate::script::*;

const D: TapId = 3;

fn volume(direction: &Direction) -> (u64, u64, Option<u32>) {
    (direction.packets, direction.bytes, direction.retransmissions)
}

/// Before, between and after the taps.
fn losses(direction: &Direction) -> [Option<u32>; 3] {
    [direction.lost_before_tap, direction.lost_between_taps, direction.lost_after_tap]
}

/// Adds the client's packets at a tap further on, each as late as `delay_ms` says of its time.
fn with_tap_behind(sent: &[Sighting], delay_ms: impl Fn(f64) -> f64) -> Vec<Sighting> {
    let behind = sent.iter().filter(|sighting| sighting.tap == A).map(|s| s.routed(C, delay_ms(s.ms())));
    sent.iter().copied().chain(behind).collect()
}

#[test]
fn a_queue_between_two_taps_may_drain_for_seconds() {
    for headers in ALL_HEADERS {
        let sent = (0..20).map(|index| data(50.0 + f64::from(index), index));
        let sent = dressed(after_handshake(sent.chain([client(70.0, "A", 3_000, 5_000, 0)])), headers);
        let c2s = record(&with_tap_behind(&sent, |ms| 1.0 + (ms - 50.0).max(0.0) * 150.0)).c2s;
        assert_eq!((volume(&c2s), losses(&c2s)), ((23, 2_000, Some(0)), [Some(0); 3]), "{headers:?}");
    }
}

#[test]
fn retransmissions_that_leave_a_queue_together_with_their_original_were_not_lost() {
    for (headers, tries) in ALL_HEADERS.into_iter().flat_map(|headers| [(headers, 2), (headers, 4)]) {
        let held = (0..tries).map(|at| data(f64::from(250 << at), 0));
        let dsacks =
            (1..tries).map(|at| ack(5_010.0 + f64::from(at) * 2.0, 1).sacking(1_000, 1_100, Marks::DSACK));
        let sent = dressed(after_handshake(held.chain([ack(5_010.0, 1)]).chain(dsacks)), headers);
        let c2s = record(&with_tap_behind(&sent, |ms| if ms < 100.0 { 1.0 } else { 5_000.0 - ms })).c2s;
        let expected = (2 + u64::from(tries), 100 * u64::from(tries), Some(tries - 1));
        assert_eq!((volume(&c2s), losses(&c2s)), (expected, [Some(0); 3]), "{headers:?}, {tries} tries");
    }
}

#[test]
fn timeouts_that_both_taps_show_are_loss_after_them() {
    for (headers, delay_ms) in
        ALL_HEADERS.into_iter().flat_map(|headers| [0.1, 1.0, -0.5, 30.0].map(|ms| (headers, ms)))
    {
        let tries = [50.0, 300.0, 800.0, 1_800.0].map(|ms| data(ms, 0));
        let sent = dressed(after_handshake(tries.into_iter().chain([ack(1_850.0, 1)])), headers);
        let c2s = record(&with_tap_behind(&sent, |_| delay_ms)).c2s;
        let expected = ((6, 400, Some(3)), [Some(0), Some(0), Some(3)]);
        assert_eq!((volume(&c2s), losses(&c2s)), expected, "{headers:?}, {delay_ms} ms");
    }
}

#[test]
fn syns_that_queued_before_the_tap_are_retransmissions_and_no_loss() {
    for (headers, apart_ms) in [Headers::Ids, Headers::Timestamps]
        .into_iter()
        .flat_map(|headers| [0.0, 0.4, 5.0].map(|ms| (headers, ms)))
    {
        let retries = [-2_000.0, -1_000.0].map(|ms| handshake()[0].later(ms));
        let mut sent =
            dressed(after_handshake(retries.into_iter().chain([data(41.0, 0), ack(51.0, 1)])), headers);
        sent[0] = sent[0].later(2_000.0 - 2.0 * apart_ms);
        sent[1] = sent[1].later(1_000.0 - apart_ms);
        for sightings in [with_tap_behind(&sent, |_| 1.0), sent] {
            let c2s = record(&sightings).c2s;
            assert_eq!(
                (volume(&c2s), c2s.lost_after_tap),
                ((5, 100, Some(2)), Some(0)),
                "{headers:?}, {apart_ms} ms"
            );
        }
    }
}

/// Four bursts of five segments, 40 ms apart.
fn bursts(headers: Headers) -> Vec<Sighting> {
    let sent_ms = |index: u32| 50.0 + f64::from(index / 5 * 40 + index % 5);
    let segments =
        (0..20).flat_map(|index| [data(sent_ms(index), index), ack(sent_ms(index) + 10.0, index + 1)]);
    dressed(after_handshake(segments), headers)
}

#[test]
fn segments_that_a_cell_forwards_through_the_tap_again_are_copies() {
    for headers in [Headers::Ids, Headers::Timestamps] {
        let sent = bursts(headers);
        let forwarded =
            || sent.iter().filter(|s| s.segment.len > 0 && (1_800..2_400).contains(&s.segment.seq));
        let lateness = [&[12.0][..], &[30.0, 30.2], &[45.0], &[90.0, 90.2], &[120.0, 125.0]];
        for late_ms in lateness.into_iter().filter(|ms| ms[0] < 50.0 || headers == Headers::Timestamps) {
            let copies = late_ms.iter().flat_map(|&ms| forwarded().map(move |sighting| sighting.later(ms)));
            let c2s = record(&sent.iter().copied().chain(copies).collect::<Vec<_>>()).c2s;
            assert_eq!(
                (volume(&c2s), c2s.lost_after_tap),
                ((22, 2_000, Some(0)), Some(0)),
                "{headers:?}, {late_ms:?}"
            );
        }
    }
}

#[test]
fn a_retransmission_that_was_asked_for_is_no_copy_however_long_it_queued() {
    let asks = [data(50.0, 0), data(50.1, 1), ack(60.0, 0).sacking(1_100, 1_200, Marks::SACK)];
    let mut sent =
        dressed(after_handshake(asks.into_iter().chain([data(90.0, 2), data(90.1, 0)])), Headers::Timestamps);
    sent[7] = sent[7].later(25.0);
    assert_eq!(volume(&record(&sent).c2s), (6, 400, Some(1)));
}

#[test]
fn a_timeout_may_move_the_retransmissions_to_another_tap() {
    // They come one for each acknowledgement, or in slow start.
    for (headers, times) in ALL_HEADERS
        .into_iter()
        .flat_map(|headers| [(headers, [300.0, 650.0, 1_000.0]), (headers, [300.0, 340.0, 340.1])])
    {
        let first = (0..5).map(|index| data(50.0 + f64::from(index), index)).chain([ack(62.0, 2)]);
        let again =
            (2..5).zip(times).flat_map(|(index, ms)| [data(ms, index).at(C), ack(ms + 10.0, index + 1)]);
        let c2s = record(&dressed(after_handshake(first.chain(again)), headers)).c2s;
        assert_eq!(
            (volume(&c2s), c2s.lost_after_tap),
            ((10, 800, Some(3)), Some(3)),
            "{headers:?} {times:?}"
        );
    }
}

#[test]
fn what_died_in_the_old_cell_is_not_reordered_at_the_new_one() {
    for headers in ALL_HEADERS {
        // Segments 2 to 4 die beyond the old tap, and the route moves at 5.
        let first = (0..8).map(|index| data(50.0 + f64::from(index), index)).chain([ack(62.0, 2)]);
        let again = (2..5).map(|index| data(100.0 + f64::from(index) * 0.1, index));
        let sent =
            dressed(after_handshake(first.chain(again).chain([data(101.5, 8), ack(112.0, 9)])), headers);
        let behind =
            sent.iter().filter(|s| s.tap == A).map(|s| s.routed(if s.ms() < 55.0 { C } else { D }, 2.0));
        let c2s = record(&sent.iter().copied().chain(behind).collect::<Vec<_>>()).c2s;
        let expected = ((14, 1_200, Some(3)), Some(0), [Some(0), Some(0), Some(3)]);
        assert_eq!((volume(&c2s), c2s.reordered, losses(&c2s)), expected, "{headers:?}");
    }
}
