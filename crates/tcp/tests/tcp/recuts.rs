//! A packet is lost once and in one place, however its bytes are cut when they are sent again.

use crosstap_packet::{Marks, Side};

use crate::layouts::*;
use crate::script::*;

/// The server's bytes from `start` on, counted from the end of the [`opening`].
pub fn sent(ms: f64, start: u32, len: u32) -> Sighting {
    server(ms, "A", 7_000 + start, 1_100, len)
}

pub fn acked(ms: f64, bytes: u32) -> Sighting {
    client(ms, "A", 1_100, 7_000 + bytes, 0)
}

/// Over both directions. The packets are lost just behind their first tap.
#[track_caller]
fn assert_counts(packets: &[&[Sighting]], resent: u32, lost: u32) {
    for (layout, stack, mut shown) in laid_out(packets) {
        let counts = |shown: &[Sighting]| {
            let record = record(shown);
            let [c2s, s2c] = [record.c2s, record.s2c].map(|own| {
                [
                    own.retransmissions,
                    own.lost_before_tap,
                    own.lost_between_taps.or(Some(0)),
                    own.lost_after_tap,
                ]
                .map(Option::unwrap)
            });
            [0, 1, 2, 3].map(|at| c2s[at] + s2c[at])
        };
        if layout != Layout::InSeries {
            assert_eq!(counts(&shown), [resent, 0, 0, lost], "{layout:?} {stack:?}");
            continue;
        }
        assert_eq!(counts(&shown), [resent, 0, lost, 0], "{stack:?}");
        let lost_by_client =
            packets.concat().iter().any(|own| own.tap == LOST && own.segment.sender == Side::Low);
        shown.retain(|own| own.tap == if lost_by_client { B } else { A });
        assert_eq!(counts(&shown)[3], 0, "downstream alone, {stack:?}");
    }
}

#[test]
fn a_segment_that_is_resent_in_two_parts_is_one_loss() {
    let asked = [
        sent(100.0, 0, 1_448).at(LOST),
        sent(100.1, 1_448, 1_448),
        acked(130.0, 0).sacking(8_448, 9_896, Marks::SACK),
    ];
    assert_counts(
        &[&opening(), &asked, &[sent(160.0, 0, 1_436), sent(160.1, 1_436, 12), acked(190.0, 2_896)]],
        2,
        1,
    );
}

#[test]
fn a_full_segment_and_a_short_one_are_two() {
    let both = |ms| [sent(ms, 0, 1_460), sent(ms + 0.1, 1_460, 12)];
    assert_counts(
        &[&opening(), &both(100.0).map(|own| own.at(LOST)), &both(400.0), &[acked(430.0, 1_472)]],
        2,
        2,
    );
}

#[test]
fn a_full_ipv6_segment_and_a_short_one_are_two_also_if_more_follow() {
    assert_message_is_two_losses(1_440);
}

#[test]
fn a_full_segment_under_a_lowered_mss_and_a_short_one_are_two_also_if_more_follow() {
    assert_message_is_two_losses(1_360);
}

/// A message of a full segment and 12 bytes is resent after a later one. The headers have no IP IDs.
fn assert_message_is_two_losses(mss: u16) {
    let mut opening = opening();
    opening[..2].iter_mut().for_each(|syn| syn.segment.mss = mss);
    for (has_timestamps, full) in [(false, u32::from(mss)), (true, u32::from(mss) - 12)] {
        let both = |ms| [sent(ms, 0, full), sent(ms + 0.1, full, 12)];
        let (later, end) = ([sent(130.0, full + 12, 500)], [acked(430.0, full + 512)]);
        for (layout, stack, shown) in laid_out(&[&opening, &both(100.0), &later, &both(400.0), &end]) {
            if stack.has_timestamps == has_timestamps && shown.iter().all(|own| own.segment.ip_id == 0) {
                assert_eq!(record(&shown).s2c.lost_after_tap, Some(2), "{layout:?} {stack:?}");
            }
        }
    }
}

/// A message's two segments are lost and resent as they were, after a later message has arrived.
#[track_caller]
fn assert_two_losses(full: u32, tail: u32) {
    let both = |ms| [sent(ms, 0, full), sent(ms + 0.1, full, tail)];
    let end = full + tail;
    let asked = [sent(110.0, end, 500), acked(140.0, 0).sacking(7_000 + end, 7_500 + end, Marks::SACK)];
    assert_counts(
        &[&opening(), &both(100.0).map(|own| own.at(LOST)), &asked, &both(170.0), &[acked(200.0, end + 500)]],
        2,
        2,
    );
}

#[test]
fn a_full_segment_and_a_short_one_are_two_also_under_a_lower_mss_and_before_more_data() {
    for (full, tail) in [(1_428, 12), (1_428, 4), (1_428, 20), (1_400, 12), (1_440, 4)] {
        assert_two_losses(full, tail);
    }
}

#[test]
fn a_full_segment_and_a_short_one_are_two_also_if_together_they_would_fill_an_ethernet_frame() {
    assert_two_losses(1_452, 8);
}

#[test]
fn a_segment_that_is_resent_together_with_its_successors_was_lost_where_the_hole_opened() {
    let asked = [
        sent(100.0, 0, 111).at(LOST),
        sent(150.0, 111, 200),
        acked(180.0, 0),
        sent(200.0, 311, 200),
        acked(230.0, 0),
    ];
    assert_counts(&[&opening(), &asked, &[sent(350.0, 0, 511), acked(380.0, 511)]], 1, 1);
}

#[test]
fn a_syn_with_data_that_is_retried_without_is_one_loss() {
    let first = [client(-1_000.0, "S", 999, 0, 100).at(LOST)];
    assert_counts(&[&first, &opening()], 2, 1);
}

#[test]
fn a_byte_whose_ack_was_lost_is_resent_and_the_keep_alives_after_it_are_not() {
    let tries = [100.0, 350.0, 1_400.0, 5_000.0].map(|ms| [sent(ms, 0, 1), acked(ms + 30.0, 1)]);
    assert_counts(&[&opening(), tries.as_flattened()], 1, 0);
}

/// The first byte is lost on the link. The downstream tap's clock may show the second one's D-SACK before its last copy.
#[test]
fn a_byte_that_is_resent_needlessly_cancels_no_loss_of_a_link() {
    let lost = [sent(100.0, 0, 1).at(LOST), sent(350.0, 0, 1), acked(351.0, 1)];
    let needless = [sent(900.0, 1, 1), acked(901.0, 2), sent(1_150.0, 1, 1)];
    let reported = acked(1_151.0, 2).sacking(7_001, 7_002, Marks::SACK | Marks::DSACK);
    let end = [reported, sent(1_700.0, 2, 1), acked(1_701.0, 3)];
    for (_, stack, shown) in
        laid_out(&[&opening(), &lost, &needless, &end]).filter(|own| own.0 == Layout::InSeries)
    {
        for offset_ms in [0.0, -5.0, 5.0] {
            let s2c = record(&shifted(&shown, A, offset_ms)).s2c;
            assert_eq!(
                [s2c.retransmissions, s2c.spurious_retransmissions, s2c.lost_between_taps],
                [2, 1, 1].map(Some),
                "{stack:?} {offset_ms}"
            );
        }
    }
}

#[test]
fn a_flight_that_is_cut_anew_for_a_lower_mtu_is_no_copy_although_its_timestamps_are_old() {
    assert_cut_anew(&[(2, 1_420), (5, 1_420), (5, 1_208)]);
}

#[test]
fn a_streams_first_rest_is_no_loss_also_if_nothing_follows_it() {
    assert_cut_anew(&[(1, 1_420)]);
}

/// Each flight has so many pairs of segments, and each pair is resent as two of that length and a rest.
fn assert_cut_anew(flights: &[(u32, u32)]) {
    for &(pairs, len) in flights {
        let at = |ms: f64, index: u32| ms + f64::from(index) / 100.0;
        let flight = Vec::from_iter((0..2 * pairs).map(|index| sent(at(100.0, index), 1_428 * index, 1_428)));
        let part = |index: u32| {
            let start = len * (index % 3);
            sent(at(120.0, index), 2_856 * (index / 3) + start, len.min(2_856 - start))
        };
        let again = Vec::from_iter((0..3 * pairs).map(part));
        for (layout, stack, mut shown) in
            laid_out(&[&opening(), &flight, &again, &[acked(151.0, 2_856 * pairs)]])
        {
            for own in
                shown.iter_mut().filter(|own| stack.has_timestamps && (120.0..121.0).contains(&own.ms()))
            {
                own.segment.ts_val -= 20;
            }
            let s2c = record(&shown).s2c;
            assert_eq!(
                (s2c.packets as u32, s2c.retransmissions, s2c.lost_after_tap),
                (4 + 5 * pairs, Some(3 * pairs), Some(2 * pairs)),
                "{layout:?} {stack:?} {pairs} {len}"
            );
        }
    }
}

#[test]
fn a_byte_whose_resend_draws_a_dsack_was_not_lost() {
    let reported = acked(380.0, 1).sacking(7_000, 7_001, Marks::SACK | Marks::DSACK);
    for (layout, stack, shown) in laid_out(&[&opening(), &[sent(100.0, 0, 1), sent(350.0, 0, 1), reported]]) {
        let s2c = record(&shown).s2c;
        assert_eq!(
            [s2c.retransmissions, s2c.spurious_retransmissions, s2c.lost_after_tap],
            [1, 1, 0].map(Some),
            "{layout:?} {stack:?}"
        );
    }
}

#[test]
fn a_resent_byte_that_both_taps_see_is_no_loss_of_their_link_if_no_ack_is_seen() {
    for (layout, stack, mut shown) in laid_out(&[&opening(), &[sent(100.0, 0, 1), sent(350.0, 0, 1)]]) {
        shown.retain(|own| own.segment.sender == Side::High);
        let s2c = record(&shown).s2c;
        assert_eq!(
            (s2c.retransmissions, s2c.lost_between_taps.unwrap_or(0)),
            (Some(1), 0),
            "{layout:?} {stack:?}"
        );
    }
}

#[test]
fn a_dsack_of_most_of_a_segment_does_not_make_it_needless() {
    let (first, later) = (sent(100.0, 0, 100).at(LOST), sent(101.0, 100, 400));
    let asked = acked(131.0, 0).sacking(7_100, 7_500, Marks::SACK);
    let reported = acked(380.0, 500).sacking(7_100, 7_500, Marks::DSACK);
    let packets = [first, later, asked, sent(350.0, 0, 500), reported];
    for (layout, stack, shown) in laid_out(&[&opening(), &packets]) {
        assert_eq!(outcome(&record(&shown).s2c), [1, 0, 1].map(Some), "{layout:?} {stack:?}");
    }
}
