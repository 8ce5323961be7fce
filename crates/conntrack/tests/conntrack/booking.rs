//! What connections do is booked once, in its minute, and soon.

use std::collections::HashMap;
use std::ops::Range;

use crosstap_conntrack::{Period, Rules, Schedule};
use crosstap_packet::{Flags, Packet, Side, TapId};
use crosstap_record::{Ending, PartialScope};
use rand::prelude::*;

use crate::drive::{Plan, Shard, end_of, steps};
use crate::sums::Sums;
use crate::traffic::{self, Endpoints, Sighting, TAPS, at_one_tap, in_order};
use crate::{MS, RULES, SECOND, START_US, seeds};

const MINUTE: u64 = 60 * SECOND;
const DEFAULTS: Rules = Rules { idle_timeout_us: 18 * SECOND, resume_window_us: 10 * MINUTE, ..RULES };

/// Either unruly traffic, slowed down to span minutes, or a carrier's with much loss and long silences.
fn harsh_traffic(rng: &mut StdRng, seed: u64) -> Vec<Sighting> {
    if seed.is_multiple_of(10) {
        return traffic::generated(&format!(
            "carrier,seed={seed},taps={TAPS},start={},duration=200s,pps=150,packets=40,data=40%,established=30,\
             loss=8%,pair-loss=10%,reorder=3%,reuse=40%,clock-skew=20ms,silent=1,silence=90s",
            START_US / SECOND
        ));
    }
    let (mut sightings, slowing) = (traffic::random(rng, 120), rng.random_range(1..12));
    for (_, packet) in &mut sightings {
        packet.segment.time_us = START_US + 45 * SECOND + (packet.segment.time_us - START_US) * slowing;
    }
    sightings
}

fn random_outages(rng: &mut StdRng, end_us: u64) -> Vec<(TapId, Range<u64>)> {
    let outage = |rng: &mut StdRng| {
        let start_us = rng.random_range(START_US..end_us);
        (rng.random_range(0..=TAPS), start_us..start_us + rng.random_range(1..10 * SECOND))
    };
    (0..rng.random_range(0..4)).map(|_| outage(rng)).collect()
}

fn random_plan(rng: &mut StdRng, rules: Rules) -> Plan {
    let plan = Plan::random(rng);
    Plan { rules, step_us: plan.step_us.max(100 * MS) * rng.random_range(1..4), ..plan }
}

fn random_rules(rng: &mut StdRng) -> Rules {
    Rules { idle_timeout_us: SECOND * [2, 9, 18, 18, 18, 70].choose(rng).unwrap(), ..DEFAULTS }
}

/// `Plan::run_booking` itself holds the totals against the records'.
#[test]
fn any_steps_shards_and_failovers_book_the_same_in_every_row_and_minute() {
    let mut seen = Sums::default();
    for seed in seeds(150) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (sightings, rules) = (harsh_traffic(rng, seed), random_rules(rng));
        let end_us = end_of(&sightings);
        let outages = random_outages(rng, end_us);
        let plans = [(); 2].map(|()| random_plan(rng, rules));
        let [first, second] = plans.each_ref().map(|plan| plan.run_booking(&sightings, &outages, end_us).1);
        first.assert_same(&second, (seed, &plans));
        seen.merge(&first);
    }
    for what in ["lost_between_taps", "spurious_retransmissions", "handshake_retries", "half_open", "one_way"]
    {
        for scope in [None, Some(PartialScope::OwnTaps), Some(PartialScope::OtherTaps)] {
            assert!(seen.sum(what, |row| row.scope == scope) > 0, "{what} {scope:?}");
        }
    }
}

/// The outages begin just after a line, at which loss may have been held back, and others end just before one.
#[test]
fn links_leave_out_the_same_loss_as_the_totals() {
    let mut left_out = 0;
    for seed in seeds(20) {
        let mut sightings = traffic::generated(&format!(
            "carrier,seed={seed},taps={TAPS},start={},duration=100s,pps=2000,packets=3000,data=90%,\
             established=30,pair-loss=10%,reuse=0%",
            START_US / SECOND
        ));
        // The totals leave out all of a young connection that meets a gap, and links do not. So keep the old ones.
        let mut busy_until_us = HashMap::new();
        sightings.retain(|(_, packet)| {
            let until_us = busy_until_us.entry(packet.key).or_insert(START_US);
            let goes_on = packet.segment.time_us < *until_us + 4 * SECOND;
            if goes_on {
                *until_us = packet.segment.time_us;
            }
            goes_on
        });
        sightings.retain(|(_, packet)| busy_until_us[&packet.key] > START_US + 20 * SECOND);
        let outage = |tap| [21, 68].map(|at| (tap, START_US + at * SECOND..START_US + (at + 1) * SECOND));
        let outages: Vec<_> = (0..TAPS).flat_map(outage).collect();
        let plan = random_plan(&mut StdRng::seed_from_u64(seed), DEFAULTS);
        let (_, sums) = plan.run_booking(&sightings, &outages, end_of(&sightings));
        let lost = |is_left_out| {
            sums.sum("lost_between_taps", |row| (row.scope == Some(PartialScope::OwnTaps)) == is_left_out)
        };
        assert_eq!(sums.lost_on_links(), lost(false), "{seed}");
        left_out += lost(true);
    }
    assert!(left_out > 500, "{left_out}");
}

#[test]
fn evicted_connections_are_booked_once_too() {
    let mut evicted = 0;
    for seed in seeds(60) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (sightings, rules) = (harsh_traffic(rng, seed), random_rules(rng));
        let plan = Plan { budget_bytes: rng.random_range(16_000..40_000), ..random_plan(rng, rules) };
        let (records, sums) = plan.run_booking(&sightings, &[], end_of(&sightings));
        assert_eq!(sums.totals(), Sums::of(&records).totals(), "{seed}");
        evicted += records.iter().filter(|record| record.ending == Ending::Evicted).count();
    }
    assert!(evicted > 100, "{evicted}");
}

#[test]
fn short_connections_are_booked_as_their_records_although_they_cross_lines() {
    for seed in seeds(40) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut sightings = traffic::random(rng, 150);
        sightings
            .retain(|(_, packet)| (5 * SECOND..15 * SECOND).contains(&(packet.segment.time_us - START_US)));
        let end_us = START_US + MINUTE;
        let outages = random_outages(rng, end_us);
        let (records, sums) = random_plan(rng, DEFAULTS).run_booking(&sightings, &outages, end_us);
        sums.assert_same(&Sums::of(&records), seed);
    }
}

/// A segment and its acknowledgement every 100 ms for four minutes. `rtt_us` and `is_lost` go by the time since
/// the start.
fn transfer(rtt_us: impl Fn(u64) -> u64, is_lost: impl Fn(u64) -> bool) -> Vec<Sighting> {
    let mut ends = Endpoints::new(1, 7);
    let mut packets = ends.establish(START_US, MS)[..3].to_vec();
    for at_us in (100 * MS..4 * MINUTE).step_by(100 * MS as usize) {
        let mut data = ends.data(START_US + at_us);
        packets.push(data);
        if is_lost(at_us) {
            (data.segment.time_us, data.segment.ip_id) = (data.segment.time_us + 30 * MS, 1);
            packets.push(data);
        }
        packets.push(ends.send(data.segment.time_us + rtt_us(at_us), Side::High, Flags::ACK, 0));
    }
    at_one_tap(packets)
}

/// Fails over after every second, and shows `check` each time and what has been booked by then.
fn follow(shard: &mut Shard, sightings: &[Sighting], until_us: u64, mut check: impl FnMut(u64, &Sums)) {
    let mut steps = steps(sightings, SECOND).peekable();
    for end_us in (START_US + SECOND..=START_US + until_us).step_by(SECOND as usize) {
        if let Some((step, sightings)) = steps.next_if(|(step, _)| step.end == end_us) {
            shard.analyse(step, sightings);
        }
        shard.commit(end_us);
        shard.fail_over();
        check(end_us - START_US, &shard.sums);
    }
}

#[test]
fn an_open_transfers_loss_and_delay_are_booked_in_their_minutes_within_a_period() {
    let is_lost = |at_us| at_us / MINUTE == 1 && at_us % SECOND == 0;
    let sightings = transfer(|at_us| if at_us / MINUTE == 2 { 51 * MS } else { MS }, is_lost);
    let mut shard = Shard::with_rules(DEFAULTS);
    follow(&mut shard, &sightings, 4 * MINUTE, |now_us, sums| {
        let due = sightings.partition_point(|(_, packet)| {
            packet.segment.time_us < START_US + now_us / (10 * SECOND) * 10 * SECOND
        });
        assert_eq!(sums.sum("packets", |_| true), due as i64, "{now_us}");
    });
    assert_eq!(shard.records, []);
    assert_eq!(shard.sums.by_minute("connections"), [1, 0, 0, 0]);
    assert_eq!(shard.sums.by_minute("lost_after_tap"), [0, 60, 0, 0]);
    let [terms, sums_us] = ["rtt_terms", "rtt_sum_us"].map(|what| shard.sums.by_minute::<4>(what));
    assert_eq!([0, 1, 2, 3].map(|minute| sums_us[minute] / terms[minute]), [2000, 2000, 52_000, 2000]);
}

#[test]
fn a_gap_leaves_out_only_its_own_period_of_a_long_connection() {
    let sightings = transfer(|_| MS, |_| false);
    let mut shard = Shard::with_rules(DEFAULTS);
    shard.tracker.declare_gap(0, START_US + 132 * SECOND..START_US + 133 * SECOND);
    shard.tracker.declare_gap(1, START_US + 192 * SECOND..START_US + 193 * SECOND);
    follow(&mut shard, &sightings, 5 * MINUTE, |_, _| {});
    assert_eq!(shard.records[0].partial_scope(), Some(PartialScope::OwnTaps));
    let sum = |what, scope| shard.sums.sum(what, |row| row.scope == scope);
    assert_eq!(
        [PartialScope::OwnTaps, PartialScope::OtherTaps].map(|scope| sum("packets", Some(scope))),
        [200; 2]
    );
    assert_eq!((sum("packets", None), sum("connections", None)), (sightings.len() as i64 - 400, 1));
}

fn retries(syn: Packet, after_seconds: &[u64]) -> Vec<Packet> {
    let retry = |seconds: &u64| {
        let mut retry = syn;
        (retry.segment.time_us, retry.segment.ip_id) =
            (syn.segment.time_us + seconds * SECOND, *seconds as u16);
        retry
    };
    after_seconds.iter().map(retry).collect()
}

#[test]
fn a_handshake_that_is_retried_is_unanswered_in_its_first_minute_until_it_is_answered() {
    let mut ends = Endpoints::new(1, 7);
    let [syn, rest @ ..] = ends.establish(START_US + 72 * SECOND, MS);
    let syn = Packet {
        segment: crosstap_packet::Segment { time_us: START_US + 57 * SECOND, ..syn.segment },
        ..syn
    };
    let sightings = at_one_tap(retries(syn, &[0, 1, 3, 7, 15]).into_iter().chain(rest));
    let mut shard = Shard::with_rules(DEFAULTS);
    follow(&mut shard, &sightings, 2 * MINUTE, |now_us, sums| {
        let expected = [(60, "unanswered"), (73, "half_open"), (80, "complete")]
            .iter()
            .rfind(|(from, _)| now_us >= from * SECOND);
        assert_eq!(sums.by_minute("connections"), [expected.is_some().into(), 0], "{now_us}");
        expected.inspect(|(_, handshake)| assert_eq!(sums.by_minute(handshake), [1, 0], "{now_us}"));
        if now_us == 70 * SECOND {
            assert_eq!(
                [sums.by_minute("handshake_retries"), sums.by_minute("retransmissions")],
                [[1, 2], [0, 0]]
            );
        }
    });
    assert_eq!(shard.sums.by_minute("packets"), [2, 6]);
}

#[test]
fn a_lone_syn_is_booked_within_twenty_seconds_whatever_the_idle_timeout() {
    for idle_timeout_us in [2 * SECOND, 18 * SECOND, 19 * SECOND, 20 * SECOND, 300 * SECOND] {
        let sightings = in_order(vec![(0, Endpoints::new(1, 7).syn(START_US + 10 * SECOND))]);
        follow(
            &mut Shard::with_rules(Rules { idle_timeout_us, ..RULES }),
            &sightings,
            6 * MINUTE,
            |now_us, sums| {
                assert!(
                    now_us < 29 * SECOND || sums.by_minute("unanswered") == [1],
                    "{idle_timeout_us} {now_us}"
                );
            },
        );
    }
}

#[test]
fn an_old_connections_new_route_is_booked_when_it_is_taken() {
    let mut sightings = transfer(|_| MS, |_| false);
    let is_moved = |packet: &Packet| {
        packet.segment.sender == Side::High && packet.segment.time_us > START_US + 200 * SECOND
    };
    sightings.iter_mut().for_each(|(tap, packet)| *tap = is_moved(packet).into());
    let mut shard = Shard::with_rules(DEFAULTS);
    follow(&mut shard, &sightings, 5 * MINUTE, |_, _| {});
    assert_eq!(
        ["symmetric", "asymmetric"].map(|path| shard.sums.by_minute(path)),
        [[1, 0, 0, -1], [0, 0, 0, 1]]
    );
}

#[test]
fn a_longer_idle_timeout_books_what_was_about_to_close() {
    let mut shard = Shard::with_rules(DEFAULTS);
    let mut schedule = Schedule::from(DEFAULTS);
    schedule.change(Period { from_us: START_US + 21 * SECOND, idle_timeout_us: MINUTE, resume_window_us: 0 });
    shard.tracker.set_schedule(schedule);
    shard.feed(&at_one_tap([Endpoints::new(1, 7).syn(START_US + 4 * SECOND)]));
    shard.advance(START_US + 22 * SECOND);
    assert_eq!((shard.records.len(), shard.sums.by_minute("unanswered")), (0, [1]));
}

#[test]
fn a_connection_in_pieces_counts_once_and_is_used_again_after_a_gap() {
    let mut ends = Endpoints::new(1, 7);
    let mut packets = ends.establish(START_US, MS).to_vec();
    packets.extend((1..5).map(|minute| ends.data(START_US + minute * MINUTE)));
    let mut shard = Shard::with_rules(DEFAULTS);
    shard.tracker.declare_gap(0, START_US + 100 * SECOND..START_US + 101 * SECOND);
    follow(&mut shard, &at_one_tap(packets), 5 * MINUTE, |_, _| {});
    assert_eq!(shard.records[4].partial_scope(), Some(PartialScope::OwnTaps));
    assert_eq!(shard.sums.by_minute("connections"), [1, 0, 0, 0, 0]);
    let used = |minute| shard.sums.sum("packets", |row| (row.minute, row.scope) == (minute, None));
    assert_eq!([0, 1, 2, 3, 4].map(used), [4, 1, 0, 1, 1]);
}

/// A handshake that begins at `began_s`, is retried after each of `retries_s`, and is answered at the last.
fn answered_late(began_s: u64, retries_s: &[u64]) -> Vec<Sighting> {
    let answered_us = START_US + (began_s + retries_s[retries_s.len() - 1]) * SECOND;
    let [mut syn, rest @ ..] = Endpoints::new(1, 7).establish(answered_us, MS);
    syn.segment.time_us = START_US + began_s * SECOND;
    let packets = retries(syn, retries_s).into_iter().chain(rest);
    in_order(packets.map(|packet| ((packet.segment.sender == Side::High).into(), packet)).collect())
}

#[test]
fn a_handshake_that_is_answered_after_the_idle_timeout_is_corrected_once() {
    let (soon, late) = ([0, 1, 3, 7, 15, 31, 63], [0, 1, 3, 7, 15, 31, 63, 127]);
    for (retries_s, minute) in [(&soon[..], 0), (&late[..], 2)] {
        let (sightings, answered_us) =
            (answered_late(5, retries_s), (5 + retries_s.last().unwrap()) * SECOND);
        let mut shard = Shard::with_rules(DEFAULTS);
        follow(&mut shard, &sightings, 4 * MINUTE, |now_us, sums| {
            let counts = ["unanswered", "inferred"].map(|what| sums.sum(what, |_| true));
            assert!(!(30 * SECOND..answered_us).contains(&now_us) || counts == [1, 0], "{now_us}");
            assert!(now_us < answered_us + 20 * SECOND || counts == [0, 1], "{now_us}");
        });
        assert!(shard.records.len() > 1);
        assert_eq!(shard.sums.by_minute("connections"), [1, 0, 0, 0]);
        for what in ["connections", "inferred", "asymmetric"] {
            assert_eq!(shard.sums.sum(what, |row| row.minute == minute && row.taps == [[0], [1]]), 1);
        }
        for what in ["connections", "unanswered", "no_reply"] {
            assert_eq!(shard.sums.sum(what, |row| row.taps[1].is_empty()), 0);
        }
    }
}

#[test]
fn a_late_answer_is_corrected_in_the_scope_in_which_the_attempt_was_counted() {
    for (gap_s, scope) in [(10, Some(PartialScope::OtherTaps)), (67, None)] {
        let mut shard = Shard::with_rules(DEFAULTS);
        shard.tracker.declare_gap(2, START_US + gap_s * SECOND..START_US + (gap_s + 1) * SECOND);
        follow(&mut shard, &answered_late(5, &[0, 1, 3, 7, 15, 31, 63]), 2 * MINUTE, |_, _| {});
        let counts = ["connections", "unanswered", "inferred"];
        assert_eq!(counts.map(|what| shard.sums.sum(what, |row| row.scope == scope)), [1, 0, 1]);
    }
}
