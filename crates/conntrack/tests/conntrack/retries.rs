//! A handshake's slow retries look like first tries, so they say so when a gap or an eviction leaves that open.

use crosstap_conntrack::Rules;
use crosstap_packet::{Flags, Packet, Side};
use crosstap_record::{PartialReason, PartialScope, Record};
use crosstap_timing::{CaptureTime, MICROSECOND, Micros, SECOND};

use crate::dormant::reasons;
use crate::drive::Shard;
use crate::traffic::{Endpoints, Sighting, at_one_tap};
use crate::{DEFAULTS, MS, START};

/// When Linux tries with `tcp_syn_retries` at 8. By default it stops at 63 s.
const BACK_OFF_S: [u64; 9] = [0, 1, 3, 7, 15, 31, 63, 127, 247];
const END: CaptureTime = START.plus(Micros::from_secs(1000));

fn tries(first: Packet, seconds: &[u64]) -> impl Iterator<Item = Packet> {
    seconds.iter().map(move |second| {
        let mut again = first;
        again.segment.time += *second * SECOND;
        again
    })
}

fn records(sightings: &[Sighting]) -> Vec<Record> {
    let mut shard = Shard::with_rules(DEFAULTS);
    shard.feed(sightings);
    shard.finish(END)
}

#[test]
fn whichever_tries_a_gap_hides_a_whole_record_is_right() {
    let all = at_one_tap(tries(Endpoints::new(1, 7).syn(START), &BACK_OFF_S));
    let complete = records(&all);
    for (first, last) in (0..all.len()).flat_map(|last| (0..=last).map(move |first| (first, last))) {
        let [from, to] = [first, last].map(|at| all[at].1.segment.time);
        let mut shard = Shard::with_rules(DEFAULTS);
        shard.tracker.declare_gap(0, from..to + MICROSECOND);
        shard.feed(&all[..first]);
        for retry in all[last + 1..].chunks(1) {
            shard.feed(retry);
            shard.fail_over();
        }
        for record in shard.finish(END).iter().filter(|record| record.partial_reasons.is_empty()) {
            assert!(complete.contains(record), "tries {first} to {last} hidden: {record:?}");
        }
    }
}

#[test]
fn the_same_holds_for_a_servers_retries_with_a_short_idle_timeout() {
    let rules = Rules { idle_timeout: 2 * SECOND, ..DEFAULTS };
    let [syn, answer, ..] = Endpoints::new(1, 7).establish(START, MS);
    let all = at_one_tap([syn].into_iter().chain(tries(answer, &BACK_OFF_S[..6])));
    let run = |hidden: usize| {
        let mut shard = Shard::with_rules(rules);
        if let Some((_, last)) = all[..hidden].last() {
            shard.tracker.declare_gap(0, START..last.segment.time + MICROSECOND);
        }
        shard.feed(&all[hidden..]);
        shard.finish(END)
    };
    let complete = run(0);
    for hidden in 1..all.len() {
        for record in run(hidden).iter().filter(|record| record.partial_reasons.is_empty()) {
            assert!(complete.contains(record), "{hidden} packets hidden: {record:?}");
        }
    }
}

#[test]
fn what_begins_within_a_back_off_of_a_gap_is_marked_with_all_its_pieces_and_booked_as_whole() {
    use PartialReason::{AfterGap, TapGap};
    let forgetful = Rules { resume_window: Micros::ZERO, ..DEFAULTS };
    for (rules, after, expected) in [
        (DEFAULTS, 18 * SECOND - MICROSECOND, Some((TapGap, PartialScope::OwnTaps))),
        (DEFAULTS, 18 * SECOND, Some((AfterGap, PartialScope::Origin))),
        (DEFAULTS, 298 * SECOND - MICROSECOND, Some((AfterGap, PartialScope::Origin))),
        (DEFAULTS, 298 * SECOND, None),
        (forgetful, 18 * SECOND, None),
    ] {
        let mut shard = Shard::with_rules(rules);
        shard.tracker.declare_gap(0, START - SECOND..START + MICROSECOND);
        (1..after / SECOND).for_each(|second| shard.commit(START + second * SECOND));
        let (mut ends, began) = (Endpoints::new(1, 7), START + after);
        shard.feed(&at_one_tap(ends.establish(began, MS)));
        (1..600).for_each(|second| shard.commit(began + second * SECOND));
        shard.fail_over();
        shard.feed(&at_one_tap([ends.data(began + 600 * SECOND)]));
        let records = shard.finish(END);
        assert_eq!(records.len(), 2);
        for record in &records {
            assert_eq!(reasons(record), Vec::from_iter(expected.map(|(reason, _)| reason)), "{after:?}");
            assert_eq!(record.partial_scope(), expected.map(|(_, scope)| scope));
        }
        let whole = shard.sums.sum("complete", |row| row.scope.is_none());
        assert_eq!(whole, i64::from(after >= 18 * SECOND));
    }
}

#[test]
fn only_a_tap_that_is_not_named_as_missing_adds_the_mark() {
    for (earlier_tap, scope) in [(5, PartialScope::OtherTaps), (0, PartialScope::Origin)] {
        let mut shard = Shard::with_rules(DEFAULTS);
        shard.tracker.declare_gap(earlier_tap, START - 60 * SECOND..START - 50 * SECOND);
        shard.tracker.declare_gap(5, START..CaptureTime::MAX);
        shard.feed(&at_one_tap([Endpoints::new(1, 7).syn(START)]));
        let record = &shard.finish(END)[0];
        assert_eq!((&record.missing_taps[..], record.partial_scope()), (&[5][..], Some(scope)));
    }
}

#[test]
fn every_later_retry_of_an_evicted_attempt_says_so() {
    let sightings = at_one_tap(tries(Endpoints::new(1, 7).syn(START), &BACK_OFF_S));
    assert_eq!(records(&sightings)[3].resumed_from, Some(START));

    let mut shard = Shard::with_rules(DEFAULTS);
    shard.set_budget(100_000);
    shard.feed(&sightings[..6]);
    shard.feed(&at_one_tap((2..5000).map(|number| Endpoints::new(number, 8).syn(START + 32 * SECOND))));
    shard.set_budget(usize::MAX);
    for retry in sightings[6..].chunks(1) {
        shard.fail_over();
        shard.feed(retry);
    }
    let records = shard.finish(END);
    let found: Vec<_> = records.iter().filter(|record| record.client_isn == Some(7)).map(reasons).collect();
    let after = [PartialReason::AfterEviction];
    assert_eq!(found, [[PartialReason::Evicted], after, after, after]);
}

/// The client's ACK is lost behind the tap, so the server repeats its SYN-ACK.
#[test]
fn a_repeated_syn_ack_of_an_evicted_connection_says_so() {
    let [syn, syn_ack, ack, _] = Endpoints::new(1, 7).establish(START, MS);
    let sightings = at_one_tap([syn, ack].into_iter().chain(tries(syn_ack, &BACK_OFF_S[..7])));
    assert_eq!(records(&sightings)[1].resumed_from, Some(START));

    let (earlier, last) = sightings.split_at(sightings.len() - 1);
    for (evicted_s, is_dormant) in [(40, false), (55, true)] {
        let mut shard = Shard::with_rules(DEFAULTS);
        shard.feed(earlier);
        shard.commit(START + evicted_s * SECOND);
        shard.tracker.set_budget(0);
        shard.commit(START + evicted_s * SECOND + MICROSECOND);
        let stats = shard.tracker.stats();
        assert_eq!([stats.evicted, stats.evicted_dormant], [!is_dormant, is_dormant].map(u64::from));
        shard.fail_over();
        shard.feed(last);
        assert_eq!(reasons(&shard.finish(END)[1]), [PartialReason::AfterEviction]);
    }
}

#[test]
fn so_does_a_reset_that_also_has_the_syn_flag() {
    let mut ends = Endpoints::new(1, 7);
    let earlier = at_one_tap([ends.data(START), ends.data(START + MS)]);
    let last =
        at_one_tap([ends.send(START + 30 * SECOND, Side::Low, Flags::SYN | Flags::RST | Flags::ACK, 0)]);
    assert_eq!(records(&[&earlier[..], &last].concat())[1].resumed_from, Some(START));

    let mut shard = Shard::with_rules(DEFAULTS);
    shard.feed(&earlier);
    shard.tracker.set_budget(0);
    shard.commit(START + 20 * SECOND);
    shard.fail_over();
    shard.feed(&last);
    assert_eq!(reasons(&shard.finish(END)[1]), [PartialReason::AfterEviction]);
}

/// Only the stray reset makes the attempt long enough to be remembered. After the eviction a sibling takes that.
#[test]
fn so_does_the_end_of_an_evicted_attempt_whose_other_packets_went_to_a_sibling() {
    let (mut sibling, mut attempt) = (Endpoints::new(1, 1 << 30), Endpoints::new(1, 7));
    let [_, answer, ..] = attempt.establish(START + SECOND, MS);
    let earlier = at_one_tap(sibling.establish(START, MS).into_iter().chain([answer]));
    let stray = Endpoints::new(1, 3 << 30).send(START + 7 * SECOND, Side::High, Flags::RST, 0);
    let mut end = answer;
    (end.segment.time, end.segment.flags) = (START + 40 * SECOND, Flags::RST | Flags::ACK);
    let later = at_one_tap([stray, end]);
    assert_eq!(records(&[&earlier[..], &later].concat())[2].resumed_from, Some(answer.segment.time));

    let mut shard = Shard::with_rules(DEFAULTS);
    shard.set_budget(100_000);
    shard.feed(&earlier);
    shard.feed(&at_one_tap((2..5000).map(|number| Endpoints::new(number, 8).syn(START + 2 * SECOND))));
    shard.set_budget(usize::MAX);
    shard.fail_over();
    shard.feed(&later);
    let records = shard.finish(END);
    let last = records.iter().find(|record| record.last_seen == end.segment.time).unwrap();
    assert_eq!(reasons(last), [PartialReason::AfterEviction]);
}

#[test]
fn the_tries_of_all_pieces_become_retransmissions_in_the_first_minute_once_the_handshake_succeeds() {
    for failed in [5, 6, 7] {
        let opening = Endpoints::new(1, 7).establish(START + BACK_OFF_S[failed] * SECOND, MS);
        let mut shard = Shard::with_rules(DEFAULTS);
        for packet in tries(Endpoints::new(1, 7).syn(START), &BACK_OFF_S[..failed]).chain(opening) {
            shard.feed(&at_one_tap([packet]));
            shard.fail_over();
        }
        shard.finish(END);
        let sums = ["retransmissions", "handshake_retries", "handshake_packets"]
            .map(|what| shard.sums.by_minute(what));
        assert_eq!(sums.map(|minutes: [i64; 3]| minutes.iter().sum::<i64>()), [failed as i64, 0, 0]);
        assert_eq!(sums[1..], [[0; 3]; 2]);
    }
}

#[test]
fn a_connection_whose_client_is_unseen_may_wait_after_its_handshake() {
    for (wait_s, is_evicted) in [(20, false), (500, false), (20, true), (500, true)] {
        let mut ends = Endpoints::new(1, 7);
        let [_, answer, ..] = ends.establish(START, MS);
        let mut shard = Shard::with_rules(DEFAULTS);
        shard.feed(&at_one_tap([answer]));
        shard.tracker.set_budget(if is_evicted { 0 } else { usize::MAX });
        shard.commit(START + 19 * SECOND);
        shard.fail_over();
        shard.feed(&at_one_tap([ends.send(START + wait_s * SECOND, Side::High, Flags::ACK, 100)]));
        let last = shard.finish(END).pop().unwrap();
        if is_evicted {
            assert_eq!(reasons(&last), [PartialReason::AfterEviction]);
        } else {
            assert_eq!((last.resumed_from, reasons(&last)), (Some(answer.segment.time), vec![]));
            assert_eq!(["connections", "inferred"].map(|what| shard.sums.sum(what, |_| true)), [1, 1]);
        }
    }
}

#[test]
fn it_may_wait_for_minutes_also_if_its_syn_ack_was_retried() {
    let mut ends = Endpoints::new(1, 7);
    let [_, answer, ..] = ends.establish(START, MS);
    let data = ends.send(START + 300 * SECOND, Side::High, Flags::ACK, 100);
    let found = records(&at_one_tap(tries(answer, &BACK_OFF_S[..6]).chain([data])));
    assert_eq!(found[1].resumed_from, Some(answer.segment.time), "it is one connection");
}
