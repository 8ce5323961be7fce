//! Silent connections are known again through failovers, and say so when a gap or an eviction leaves that open.

use crosstap_packet::{Flags, Packet, Side};
use crosstap_record::{Ending, PartialReason, PartialScope, Record};
use crosstap_timing::{CaptureTime, MICROSECOND, Micros, SECOND};
use rand::prelude::*;

use crate::drive::{Plan, Shard, assert_same, end_of, sorted};
use crate::traffic::{Endpoints, at_one_tap};
use crate::{DEFAULTS, IDLE, MS, START, WINDOW, seeds};

fn syn_at(key_number: u32, time: CaptureTime) -> Packet {
    Endpoints::new(key_number, 7).syn(time)
}

/// `count` connections, a millisecond apart, whose records have closed.
fn silent(count: u32) -> (Shard, Vec<Endpoints>) {
    let mut ends: Vec<_> = (0..count).map(|number| Endpoints::new(number, 7)).collect();
    let mut shard = Shard::new();
    let starts = (0..).map(|number| START + MS * number);
    shard.feed(&at_one_tap(
        ends.iter_mut().zip(starts).flat_map(|(ends, time)| ends.establish(time, Micros::ZERO)),
    ));
    shard.commit(START + IDLE + SECOND);
    assert_eq!(
        [shard.records.drain(..).count() as u64, shard.tracker.stats().dormant],
        [u64::from(count); 2]
    );
    (shard, ends)
}

pub fn reasons(record: &Record) -> Vec<PartialReason> {
    record.partial_reasons.iter().collect()
}

#[test]
fn it_outlives_many_deltas_and_is_in_exactly_one_of_those_needed() {
    let (mut shard, mut ends) = silent(100);
    let stored_bytes = shard.deltas.back().unwrap().1.len();
    let resume = START + IDLE + WINDOW - MICROSECOND;
    for now in (START + IDLE + SECOND).steps_until(resume, 300 * MS) {
        shard.commit(now);
        shard.fail_over();
        assert_eq!(shard.deltas.iter().filter(|(_, delta)| delta.len() > stored_bytes / 2).count(), 1);
    }
    shard.feed(&at_one_tap(ends.iter_mut().map(|ends| ends.data(resume))));
    shard.fail_over();
    assert_eq!(shard.tracker.stats().dormant, 0);
    let records = shard.finish(START + 60 * SECOND);
    assert_eq!(records.iter().filter(|record| record.resumed_from.is_some()).count(), 100);
}

#[test]
fn lone_syns_and_closed_connections_leave_nothing_behind() {
    let mut shard = Shard::new();
    let empty_bytes = shard.tracker.memory_bytes();
    let mut ends = Endpoints::new(1, 7);
    let closed = ends.establish(START, MS).into_iter().chain(ends.close(START + 9 * MS));
    shard.feed(&at_one_tap(closed.chain([syn_at(2, START)])));
    shard.commit(START + IDLE + SECOND);
    assert_eq!((shard.records.len(), shard.tracker.memory_bytes()), (2, empty_bytes));
}

#[test]
fn a_gap_in_the_silence_marks_the_later_piece_with_its_scope() {
    for (tap, scope) in [(0, PartialScope::OwnTaps), (5, PartialScope::OtherTaps)] {
        let (mut shard, mut ends) = silent(1);
        shard.tracker.declare_gap(tap, START + 3 * SECOND..START + 3 * SECOND + MS);
        for second in (5..60).step_by(5) {
            shard.feed(&at_one_tap([ends[0].data(START + second * SECOND + 500 * MS)]));
            shard.commit(START + (second + 4) * SECOND);
            shard.fail_over();
        }
        assert_eq!(shard.records.len(), 11);
        for record in &shard.records {
            assert_eq!((record.resumed_from, record.partial_scope()), (Some(START), Some(scope)));
        }
    }
}

#[test]
fn a_gap_at_a_tap_that_saw_only_an_earlier_piece_touches_its_counts() {
    let (mut shard, mut ends) = silent(1);
    shard.tracker.declare_gap(0, START + 3 * SECOND..CaptureTime::MAX);
    shard.feed(&[(1, ends[0].data(START + 4 * SECOND))]);
    let record = &shard.finish(START + 60 * SECOND)[0];
    assert_eq!(reasons(record), [PartialReason::TapGap, PartialReason::EarlierTapGap]);
    assert_eq!(record.partial_scope(), Some(PartialScope::OwnTaps));
}

#[test]
fn a_gap_that_may_hide_an_earlier_piece_is_named_only_by_what_is_picked_up_midway() {
    for (after, is_marked) in [(IDLE + WINDOW - MICROSECOND, true), (2 * IDLE + WINDOW, false)] {
        let mut shard = Shard::new();
        shard.tracker.declare_gap(0, START - SECOND..START + MICROSECOND);
        (1..after / SECOND).for_each(|second| shard.commit(START + second * SECOND));
        shard.fail_over();
        let now = START + after;
        shard.feed(&at_one_tap([Endpoints::new(1, 7).data(now), syn_at(2, now)]));
        for record in shard.finish(START + 60 * SECOND) {
            assert_eq!(record.missing_taps[..] == [0], is_marked && record.roles_guessed);
        }
    }
}

#[test]
fn a_fin_that_an_old_gap_makes_pass_for_the_end_does_not_hide_what_follows() {
    let mut ends = Endpoints::new(1, 7);
    let mut packets = ends.establish(START, MS).to_vec();
    packets.extend((1..30).map(|second| ends.data(START + second * SECOND)));
    let [fin, _] = ends.close(START + 30 * SECOND);
    let mut again = fin;
    again.segment.time += 3 * SECOND;
    packets.extend([fin, again]);
    packets.retain(|packet| packet.segment.sender == Side::Low);
    let mut shard = Shard::new();
    shard.tracker.declare_gap(1, START..START + SECOND);
    shard.feed(&at_one_tap(packets));
    let records = shard.finish(START + 60 * SECOND);
    assert_eq!((records[0].ending, records[1].resumed_from), (Ending::Fin, Some(START)));
    assert_eq!(reasons(&records[1]), [PartialReason::TapGap]);
}

#[test]
fn a_connection_that_moved_on_unseen_begins_an_ambiguous_record() {
    let (mut shard, mut ends) = silent(1);
    let now = START + IDLE + SECOND;
    let _unseen = [ends[0].data(now), ends[0].send(now, Side::High, Flags::ACK, 100)];
    shard.feed(&at_one_tap([ends[0].data(now)]));
    assert_eq!(reasons(&shard.finish(START + 60 * SECOND)[0]), [PartialReason::Ambiguous]);
}

#[test]
fn the_longest_silent_are_evicted_before_any_open_one_and_their_later_pieces_say_so() {
    let (mut shard, mut ends) = silent(600);
    let now = START + IDLE + SECOND;
    shard.feed(&at_one_tap(
        (1000..1300).flat_map(|number| Endpoints::new(number, 7).establish(now, Micros::ZERO)),
    ));
    shard.set_budget(shard.tracker.memory_bytes() - 45_000);
    shard.commit(now + 200 * MS);
    let evicted = shard.tracker.stats().evicted_dormant;
    assert!((300..600).contains(&evicted) && shard.records.is_empty(), "{evicted}");
    shard.set_budget(usize::MAX);
    shard.commit(now + IDLE + 500 * MS);
    shard.fail_over();
    shard.records.clear();

    let resume = now + IDLE + 600 * MS;
    let mut packets: Vec<_> =
        ends.iter_mut().zip(0..).map(|(ends, at)| ends.data(resume + MICROSECOND * at)).collect();
    packets.push(syn_at(2000, resume + 600 * MICROSECOND));
    shard.feed(&at_one_tap(packets));
    let records = shard.finish(START + 60 * SECOND);
    assert_eq!(records.len(), 601);
    for record in records {
        let number = (record.first_seen - resume) / MICROSECOND;
        assert_eq!(reasons(&record) == [PartialReason::AfterEviction], number < evicted);
        assert_eq!(record.resumed_from.is_some(), (evicted..600).contains(&number));
    }
}

#[test]
fn they_leave_room_for_new_connections() {
    let (mut shard, _) = silent(900);
    let now = START + IDLE + SECOND;
    shard.set_budget(shard.tracker.memory_bytes());
    shard.feed(&at_one_tap((1000..1500).map(|number| syn_at(number, now))));
    assert!(shard.records.is_empty() && shard.tracker.stats().evicted_dormant > 0);

    shard.feed(&at_one_tap((2000..20_000).map(|number| syn_at(number, now + 100 * MS))));
    assert!(
        shard.records.iter().all(|record| record.ending == Ending::Evicted) && shard.records.len() > 10_000
    );
    assert!(shard.tracker.stats().dormant > 150, "{:?}", shard.tracker.stats());
}

#[test]
fn an_evicted_attempts_late_retry_says_so_and_new_connections_do_not() {
    let mut shard = Shard::new();
    let tries = |second| {
        (0..4000)
            .map(move |number| syn_at(number, START + second * SECOND + 2 * MICROSECOND * u64::from(number)))
    };
    shard.feed(&at_one_tap(tries(0).chain(tries(1))));
    shard.commit(START + 3100 * MS);
    shard.set_budget(shard.tracker.memory_bytes() * 4 / 5);
    shard.commit(START + 4 * SECOND);
    let evicted = shard.tracker.stats().evicted_dormant;
    shard.set_budget(usize::MAX);
    shard.commit(START + 6 * SECOND);
    shard.fail_over();
    shard.records.clear();

    shard.feed(&at_one_tap(
        tries(6).chain((5000..6000).map(|number| syn_at(number, START + 6 * SECOND + MICROSECOND))),
    ));
    let records = shard.finish(START + 60 * SECOND);
    let marked = |is_new: bool| {
        let of_kind = records
            .iter()
            .filter(|record| (record.first_seen.since_zero() % SECOND == MICROSECOND) == is_new);
        of_kind.filter(|record| reasons(record) == [PartialReason::AfterEviction]).count()
    };
    let resumed = records.iter().filter(|record| record.resumed_from.is_some()).count();
    assert!(evicted > 500 && marked(false) >= evicted as usize && resumed == 4000 - evicted as usize);
    assert!(marked(true) < 20, "{}", marked(true));
}

/// Every segment that opens a record on a key is compared with all that the key holds.
#[test]
fn a_key_keeps_its_newest_and_marks_what_may_be_an_older_ones() {
    let rng = &mut StdRng::seed_from_u64(1);
    let mut ends: Vec<_> = (0..200).map(|_| Endpoints::new(1, rng.random())).collect();
    let mut shard = Shard::with_rules(DEFAULTS);
    let starts = (0..).map(|number| START + SECOND * number);
    shard.feed(&at_one_tap(
        ends.iter_mut().zip(starts).flat_map(|(ends, time)| ends.establish(time, Micros::ZERO)),
    ));
    let now = START + 300 * SECOND;
    shard.commit(now);
    assert_eq!(shard.tracker.stats().dormant, 32);
    assert!(shard.records.drain(..).all(|record| record.partial_reasons.is_empty()));

    // Those that are kept leave first, so the mark cannot depend on the key being full.
    for (number, second) in (169..200).zip((0..).step_by(10)).chain([(168, 330), (0, 350)]) {
        shard.fail_over();
        shard.feed(&at_one_tap(ends[number].close(now + second * SECOND)));
    }
    let records = sorted(shard.finish(START + 1000 * SECOND));
    let (kept, dropped) = records.split_at(31);
    for record in kept {
        assert_eq!((record.resumed_from.is_some(), reasons(record)), (true, vec![]));
    }
    assert_eq!(dropped.iter().map(reasons).collect::<Vec<_>>(), [[PartialReason::Overflow]; 2]);
}

#[test]
fn which_ones_a_full_key_keeps_depends_on_the_packets_alone() {
    let mut marked = 0;
    for seed in seeds(20) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut packets = Vec::new();
        for _ in 0..rng.random_range(100..300) {
            let mut ends = Endpoints::new(1, rng.random());
            let start = START + MS * rng.random_range(0..20_000);
            packets.extend(ends.establish(start, Micros::ZERO));
            packets.extend(rng.random_bool(0.3).then(|| ends.data(start + MS * rng.random_range(0..7_000))));
        }
        let sightings = at_one_tap(packets);
        let plans = [(); 2].map(|()| Plan::random(rng));
        let [one, other] = plans.each_ref().map(|plan| sorted(plan.run(&sightings, &[], end_of(&sightings))));
        assert_same(&one, &other, (seed, &plans));
        marked += one.iter().filter(|record| reasons(record) == [PartialReason::Overflow]).count();
    }
    assert!(marked > 100, "{marked}");
}
