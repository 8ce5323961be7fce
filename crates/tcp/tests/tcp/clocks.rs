//! Connections that contradict their taps' clocks.

use crosstap_record::PartialReason;

use crate::script::*;

/// Five seconds of steady data, and its acknowledgements.
fn transfer(headers: Headers) -> Vec<Sighting> {
    let sent_ms = |index: u32| 50.0 + 25.0 * f64::from(index);
    let rest =
        (0..200).flat_map(|index| [data(sent_ms(index), index), ack(sent_ms(index) + 10.0, index + 1)]);
    let mut sent = dressed(after_handshake(rest), headers);
    for at in 1..sent.len() {
        sent[at].segment.ts_ecr = sent[at - 1].segment.ts_val;
    }
    sent
}

fn is_ambiguous(sightings: &[Sighting]) -> bool {
    records(sightings).iter().all(|record| record.partial_reasons.contains(PartialReason::Ambiguous))
}

/// Adds a tap behind the client's, whose clock errs by what `error_ms` says of the time.
fn in_series(sent: &[Sighting], error_ms: impl Fn(f64) -> f64) -> Vec<Sighting> {
    let behind = sent.iter().filter(|own| own.tap == A).map(|own| own.routed(C, 1.0 + error_ms(own.ms())));
    sent.iter().copied().chain(behind).collect()
}

#[test]
fn a_tap_in_series_that_trails_by_more_than_clocks_explain_marks_the_record() {
    for headers in ALL_HEADERS {
        let sent = transfer(headers);
        for (error_ms, is_marked) in
            [(0.0, false), (480.0, false), (-480.0, false), (900.0, true), (-3e3, true)]
        {
            let offset = in_series(&sent, |_| error_ms);
            assert_eq!(is_ambiguous(&offset), is_marked, "{headers:?}, offset of {error_ms} ms");
            let slew = in_series(&sent, |ms| error_ms * (ms - 1_000.0).max(0.0) / 4_000.0);
            assert_eq!(is_ambiguous(&slew), is_marked, "{headers:?}, slew to {error_ms} ms");
            let step = in_series(&sent, |ms| if ms > 2_000.0 { error_ms.abs() } else { 0.0 });
            assert_eq!(is_ambiguous(&step), is_marked, "{headers:?}, step of {error_ms} ms");
        }
    }
}

#[test]
fn a_retransmission_that_a_fast_clock_shows_first_is_no_late_copy() {
    for headers in ALL_HEADERS {
        let sent = dressed(after_handshake([data(50.0, 0), data(1_050.0, 0), ack(1_060.0, 1)]), headers);
        let mut sightings = in_series(&sent, |_| -5.0);
        sightings.retain(|own| own.tap != C || !(45.0..50.0).contains(&own.ms()));
        assert!(!is_ambiguous(&sightings), "{headers:?}");
    }
}

#[test]
fn answers_that_another_tap_shows_long_before_their_questions_mark_the_record() {
    for headers in ALL_HEADERS {
        let sent = transfer(headers);
        // From the handshake on or picked up midway, and shorter or longer than the error.
        for part in [0..9, 0..sent.len(), 3..9, 3..sent.len()] {
            for (error_ms, is_marked) in [(0.0, false), (-480.0, false), (-700.0, true), (-3e3, true)] {
                let found = is_ambiguous(&shifted(&sent[part.clone()], B, error_ms));
                assert_eq!(found, is_marked, "{headers:?}, {part:?}, {error_ms} ms");
            }
        }
        // The client's acknowledgement of the SYN-ACK shows a late clock at the server's tap.
        assert!(is_ambiguous(&shifted(&sent, B, 3e3)), "{headers:?}");
        let slew =
            |own: &Sighting| own.later(if own.tap == A { (own.ms() - 1_000.0).max(0.0) / 3.0 } else { 0.0 });
        assert!(is_ambiguous(&Vec::from_iter(sent.iter().map(slew))), "{headers:?}");
    }
}

#[test]
fn a_bare_retransmission_at_another_sprayed_tap_is_no_late_copy() {
    let sent = [data(50.0, 0), data(51.0, 1).at(C), data(1_250.0, 0), ack(1_260.0, 1), data(1_290.0, 1)];
    assert!(!is_ambiguous(&after_handshake(sent)));
}

#[test]
fn nor_is_a_bare_flight_that_the_receiver_has_asked_for_again() {
    let flight = |ms: f64| (1..4).map(move |index| data(ms + f64::from(index), index));
    let rest = [data(50.0, 0), ack(60.0, 1), ack(63.0, 1), ack(1_070.0, 4)];
    let mut sightings =
        in_series(&after_handshake(flight(50.0).chain(flight(1_050.0)).chain(rest)), |_| -120.0);
    sightings.retain(|own| own.tap != C || !(-68.5..-60.0).contains(&own.ms()));
    assert!(!is_ambiguous(&sightings));
}

#[test]
fn an_answer_to_a_transmission_that_the_tap_missed_does_not_precede_its_question() {
    let rest = [data(50.0, 0), ack(60.0, 1), ack(110.0, 2), data(900.0, 1)];
    let mut sent = dressed(after_handshake(rest), Headers::Timestamps);
    sent[5].segment.ts_ecr = sent[5].segment.ts_val - 10;
    assert!(!is_ambiguous(&sent));
}

#[test]
fn an_error_that_begins_and_ends_while_taps_in_series_never_pause_marks_the_record() {
    for headers in ALL_HEADERS {
        let error_ms = |ms: f64| (900.0 - (ms - 2_500.0).abs() / 2.0).max(0.0);
        let sightings = in_series(&transfer(headers), error_ms);
        assert!(is_ambiguous(&sightings), "the passing error marked nothing: {headers:?}");
    }
}

#[test]
fn a_slow_tap_whose_mirror_drops_probes_marks_nothing() {
    for (headers, one_in) in
        ALL_HEADERS.into_iter().flat_map(|headers| [5, 7, 25].map(|one_in| (headers, one_in)))
    {
        for (error_ms, first) in
            [0.0, 30.0, 480.0].into_iter().flat_map(|ms| (0..one_in).map(move |first| (ms, first)))
        {
            let mut sightings = in_series(&transfer(headers), |_| error_ms);
            sightings.retain(|own| {
                own.tap != C || own.segment.len == 0 || own.segment.seq / 100 % one_in != first
            });
            assert!(!is_ambiguous(&sightings), "{headers:?} {error_ms} {first} of {one_in}");
        }
    }
}
