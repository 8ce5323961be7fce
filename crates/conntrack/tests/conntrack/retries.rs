//! A handshake's slow retries look like first tries, so they say so when a gap or an eviction leaves that open.

use crosstap_conntrack::Rules;
use crosstap_packet::{Flags, Packet, Side};
use crosstap_record::{PartialReason, PartialScope, Record};
use crosstap_timing::{CaptureTime, MICROSECOND, Micros, SECOND};

use crate::dormant::reasons;
use crate::drive::Shard;
use crate::traffic::{Endpoints, Sighting, at_one_tap};
use crate::{DEFAULTS, MS, START_US};

/// When Linux tries with `tcp_syn_retries` at 8. By default it stops at 63 s.
const BACK_OFF_S: [u64; 9] = [0, 1, 3, 7, 15, 31, 63, 127, 247];
const END_US: CaptureTime = START_US.plus(Micros::from_secs(1000));

fn tries(first: Packet, seconds: &[u64]) -> impl Iterator<Item = Packet> {
    seconds.iter().map(move |second| {
        let mut again = first;
        again.segment.time_us += *second * SECOND;
        again
    })
}

fn records(sightings: &[Sighting]) -> Vec<Record> {
    let mut shard = Shard::with_rules(DEFAULTS);
    shard.feed(sightings);
    shard.finish(END_US)
}

#[test]
fn whichever_tries_a_gap_hides_a_whole_record_is_right() {
    let all = at_one_tap(tries(Endpoints::new(1, 7).syn(START_US), &BACK_OFF_S));
    let complete = records(&all);
    for (first, last) in (0..all.len()).flat_map(|last| (0..=last).map(move |first| (first, last))) {
        let [from_us, to_us] = [first, last].map(|at| all[at].1.segment.time_us);
        let mut shard = Shard::with_rules(DEFAULTS);
        shard.tracker.declare_gap(0, from_us..to_us + MICROSECOND);
        shard.feed(&all[..first]);
        for retry in all[last + 1..].chunks(1) {
            shard.feed(retry);
            shard.fail_over();
        }
        for record in shard.finish(END_US).iter().filter(|record| record.partial_reasons.is_empty()) {
            assert!(complete.contains(record), "tries {first} to {last} hidden: {record:?}");
        }
    }
}

#[test]
fn the_same_holds_for_a_servers_retries_with_a_short_idle_timeout() {
    let rules = Rules { idle_timeout_us: 2 * SECOND, ..DEFAULTS };
    let [syn, answer, ..] = Endpoints::new(1, 7).establish(START_US, MS);
    let all = at_one_tap([syn].into_iter().chain(tries(answer, &BACK_OFF_S[..6])));
    let run = |hidden: usize| {
        let mut shard = Shard::with_rules(rules);
        if let Some((_, last)) = all[..hidden].last() {
            shard.tracker.declare_gap(0, START_US..last.segment.time_us + MICROSECOND);
        }
        shard.feed(&all[hidden..]);
        shard.finish(END_US)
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
    let forgetful = Rules { resume_window_us: Micros::ZERO, ..DEFAULTS };
    for (rules, after_us, expected) in [
        (DEFAULTS, 18 * SECOND - MICROSECOND, Some((TapGap, PartialScope::OwnTaps))),
        (DEFAULTS, 18 * SECOND, Some((AfterGap, PartialScope::Origin))),
        (DEFAULTS, 298 * SECOND - MICROSECOND, Some((AfterGap, PartialScope::Origin))),
        (DEFAULTS, 298 * SECOND, None),
        (forgetful, 18 * SECOND, None),
    ] {
        let mut shard = Shard::with_rules(rules);
        shard.tracker.declare_gap(0, START_US - SECOND..START_US + MICROSECOND);
        (1..after_us / SECOND).for_each(|second| shard.commit(START_US + second * SECOND));
        let (mut ends, began_us) = (Endpoints::new(1, 7), START_US + after_us);
        shard.feed(&at_one_tap(ends.establish(began_us, MS)));
        (1..600).for_each(|second| shard.commit(began_us + second * SECOND));
        shard.fail_over();
        shard.feed(&at_one_tap([ends.data(began_us + 600 * SECOND)]));
        let records = shard.finish(END_US);
        assert_eq!(records.len(), 2);
        for record in &records {
            assert_eq!(reasons(record), Vec::from_iter(expected.map(|(reason, _)| reason)), "{after_us:?}");
            assert_eq!(record.partial_scope(), expected.map(|(_, scope)| scope));
        }
        let whole = shard.sums.sum("complete", |row| row.scope.is_none());
        assert_eq!(whole, i64::from(after_us >= 18 * SECOND));
    }
}

#[test]
fn only_a_tap_that_is_not_named_as_missing_adds_the_mark() {
    for (earlier_tap, scope) in [(5, PartialScope::OtherTaps), (0, PartialScope::Origin)] {
        let mut shard = Shard::with_rules(DEFAULTS);
        shard.tracker.declare_gap(earlier_tap, START_US - 60 * SECOND..START_US - 50 * SECOND);
        shard.tracker.declare_gap(5, START_US..CaptureTime::MAX);
        shard.feed(&at_one_tap([Endpoints::new(1, 7).syn(START_US)]));
        let record = &shard.finish(END_US)[0];
        assert_eq!((&record.missing_taps[..], record.partial_scope()), (&[5][..], Some(scope)));
    }
}

#[test]
fn every_later_retry_of_an_evicted_attempt_says_so() {
    let sightings = at_one_tap(tries(Endpoints::new(1, 7).syn(START_US), &BACK_OFF_S));
    assert_eq!(records(&sightings)[3].resumed_from_us, Some(START_US));

    let mut shard = Shard::with_rules(DEFAULTS);
    shard.set_budget(100_000);
    shard.feed(&sightings[..6]);
    shard.feed(&at_one_tap((2..5000).map(|number| Endpoints::new(number, 8).syn(START_US + 32 * SECOND))));
    shard.set_budget(usize::MAX);
    for retry in sightings[6..].chunks(1) {
        shard.fail_over();
        shard.feed(retry);
    }
    let records = shard.finish(END_US);
    let found: Vec<_> = records.iter().filter(|record| record.client_isn == Some(7)).map(reasons).collect();
    let after = [PartialReason::AfterEviction];
    assert_eq!(found, [[PartialReason::Evicted], after, after, after]);
}

/// The client's ACK is lost behind the tap, so the server repeats its SYN-ACK.
#[test]
fn a_repeated_syn_ack_of_an_evicted_connection_says_so() {
    let [syn, syn_ack, ack, _] = Endpoints::new(1, 7).establish(START_US, MS);
    let sightings = at_one_tap([syn, ack].into_iter().chain(tries(syn_ack, &BACK_OFF_S[..7])));
    assert_eq!(records(&sightings)[1].resumed_from_us, Some(START_US));

    let (earlier, last) = sightings.split_at(sightings.len() - 1);
    for (evicted_s, is_dormant) in [(40, false), (55, true)] {
        let mut shard = Shard::with_rules(DEFAULTS);
        shard.feed(earlier);
        shard.commit(START_US + evicted_s * SECOND);
        shard.tracker.set_budget(0);
        shard.commit(START_US + evicted_s * SECOND + MICROSECOND);
        let stats = shard.tracker.stats();
        assert_eq!([stats.evicted, stats.evicted_dormant], [!is_dormant, is_dormant].map(u64::from));
        shard.fail_over();
        shard.feed(last);
        assert_eq!(reasons(&shard.finish(END_US)[1]), [PartialReason::AfterEviction]);
    }
}

#[test]
fn so_does_a_reset_that_also_has_the_syn_flag() {
    let mut ends = Endpoints::new(1, 7);
    let earlier = at_one_tap([ends.data(START_US), ends.data(START_US + MS)]);
    let last =
        at_one_tap([ends.send(START_US + 30 * SECOND, Side::Low, Flags::SYN | Flags::RST | Flags::ACK, 0)]);
    assert_eq!(records(&[&earlier[..], &last].concat())[1].resumed_from_us, Some(START_US));

    let mut shard = Shard::with_rules(DEFAULTS);
    shard.feed(&earlier);
    shard.tracker.set_budget(0);
    shard.commit(START_US + 20 * SECOND);
    shard.fail_over();
    shard.feed(&last);
    assert_eq!(reasons(&shard.finish(END_US)[1]), [PartialReason::AfterEviction]);
}

/// Only the stray reset makes the attempt long enough to be remembered. After the eviction a sibling takes that.
#[test]
fn so_does_the_end_of_an_evicted_attempt_whose_other_packets_went_to_a_sibling() {
    let (mut sibling, mut attempt) = (Endpoints::new(1, 1 << 30), Endpoints::new(1, 7));
    let [_, answer, ..] = attempt.establish(START_US + SECOND, MS);
    let earlier = at_one_tap(sibling.establish(START_US, MS).into_iter().chain([answer]));
    let stray = Endpoints::new(1, 3 << 30).send(START_US + 7 * SECOND, Side::High, Flags::RST, 0);
    let mut end = answer;
    (end.segment.time_us, end.segment.flags) = (START_US + 40 * SECOND, Flags::RST | Flags::ACK);
    let later = at_one_tap([stray, end]);
    assert_eq!(records(&[&earlier[..], &later].concat())[2].resumed_from_us, Some(answer.segment.time_us));

    let mut shard = Shard::with_rules(DEFAULTS);
    shard.set_budget(100_000);
    shard.feed(&earlier);
    shard.feed(&at_one_tap((2..5000).map(|number| Endpoints::new(number, 8).syn(START_US + 2 * SECOND))));
    shard.set_budget(usize::MAX);
    shard.fail_over();
    shard.feed(&later);
    let records = shard.finish(END_US);
    let last = records.iter().find(|record| record.last_seen_us == end.segment.time_us).unwrap();
    assert_eq!(reasons(last), [PartialReason::AfterEviction]);
}
