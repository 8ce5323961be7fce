//! A tracker whose evidence steers the taps' clocks, as in a cluster.

mod network;

use std::ops::Range;

use crosstap_clocks::{Clock, ClockOrder, Doubts, Steering};
use crosstap_conntrack::Rules;
use crosstap_packet::TapId;
use crosstap_record::Record;
use crosstap_timing::{CaptureTime, Micros, SECOND, SignedMicros};
use rand::prelude::*;

use self::network::{LEG, Network, SOUND_PORT};
use crate::drive::Shard;
use crate::traffic::{TAPS, in_order};
use crate::{DEFAULTS, MS, START, random_below, seeds};

const STEP: Micros = SECOND.times(2);
const MAX_SKEW: Micros = MS.times(250);

#[derive(Default)]
struct Outcome {
    orders: [ClockOrder; TAPS as usize],
    /// Whether any order has changed, or any clock was doubted.
    has_stirred: bool,
    records: Vec<Record>,
}

/// No order reaches the taps during the `backlog`. `error` says how far a tap's clock is ahead.
fn run(
    network: Network,
    backlog: Range<CaptureTime>,
    error: impl Fn(TapId, CaptureTime) -> SignedMicros,
) -> Outcome {
    let mut shard = Shard::with_rules(Rules { max_skew: MAX_SKEW, ..DEFAULTS });
    let (mut steering, mut doubts, mut outcome) =
        (Steering::default(), Doubts::default(), Outcome::default());
    let (mut sightings, mut waiting) = (in_order(network.sightings).into_iter().peekable(), Vec::new());
    let mut from = START - STEP;
    while from < network.end {
        let (until, corrections) = (from + STEP, outcome.orders.each_ref().map(|own| own.correction));
        while let Some((tap, mut packet)) = sightings.next_if(|own| own.1.segment.time < until + 2 * MAX_SKEW)
        {
            let time = &mut packet.segment.time;
            *time = corrections[usize::from(tap)].apply(time.saturating_add_signed(error(tap, *time)));
            waiting.push((tap, packet));
        }
        let step = in_order(waiting.extract_if(.., |own| own.1.segment.time < until).collect());
        shard.tracker.clock_sampler.begin_step(1000);
        shard.analyse(from..until, &step);
        shard.advance(until);
        let evidence = shard.tracker.clock_sampler.take_evidence();
        let mut moves =
            Vec::from_iter(evidence.precedences.iter().filter_map(|&own| doubts.add(own, until, STEP)));
        steering.add(evidence, &corrections);
        if !backlog.contains(&until) {
            let clocks = corrections.map(|own| Clock { correction: own.target, ..Clock::default() });
            let findings = steering.review(clocks.into(), MAX_SKEW).findings();
            for ((tap, order), finding) in (0..).zip(&mut outcome.orders).zip(findings) {
                let old = order.clone();
                order.follow(old.correction, finding, steering.newest(), until + STEP);
                let changed = Some(order.correction).filter(|&new| new != old.correction);
                let spoiled = changed.into_iter().flat_map(|new| new.as_moves(from - 8 * STEP..new.from));
                moves.extend(spoiled.chain(order.moves.clone()).map(|own| (tap, own)));
                outcome.has_stirred |= *order != old;
            }
        }
        for (tap, own) in moves {
            shard.tracker.declare_clock_move(tap, own.clone(), own.span.start);
            outcome.has_stirred = true;
        }
        from = until;
    }
    outcome.records = shard.records;
    outcome.records.retain(|record| record.server.port() == SOUND_PORT);
    outcome
}

#[test]
fn no_true_clock_is_moved_or_doubted_by_outages_idle_routes_nats_or_a_stranger() {
    for seed in seeds(40) {
        let outcome = run(Network::random(seed, 60 * SECOND), START..START, |_, _| SignedMicros::ZERO);
        assert!(!outcome.has_stirred, "seed {seed}: {:?}", outcome.orders);
    }
}

/// What is wrong with a record's round trips. Each is as long as its taps make it, but for a little waiting.
fn fault(record: &Record) -> Option<&'static str> {
    let hops = (record.c2s.taps.len() + record.s2c.taps.len() - 2) as u64;
    let is_off = |found_us: i64, right: Micros| found_us.abs_diff(right.as_micros() as i64) > 2000;
    let whole = [record.rtt_min_us, record.rtt_mean_us, record.rtt_max_us];
    let sides = [record.client_rtt_us, record.server_rtt_us];
    let is_whole_off = whole.into_iter().flatten().any(|us| is_off(us.into(), 4 * LEG + hops * MS));
    let is_side_off = sides.into_iter().flatten().any(|us| is_off(us.into(), 2 * LEG));
    is_whole_off.then_some("the round trip").or(is_side_off.then_some("a side"))
}

#[test]
fn a_wrong_clock_is_corrected_and_round_trips_are_right_or_null_before_during_and_after() {
    for seed in seeds(40) {
        let rng = &mut StdRng::seed_from_u64(!seed);
        let (bad, sign) = (rng.random_range(0..3), if rng.random() { 1 } else { -1 });
        let (by, since) =
            (30 * MS + random_below(rng, 170 * MS), START + 20 * SECOND + random_below(rng, 10 * SECOND));
        let until = if rng.random() { since + 50 * SECOND } else { CaptureTime::MAX };
        let backlog = since - STEP..since + random_below(rng, 30 * SECOND);
        let error = |tap, time: CaptureTime| {
            let [away, back] = [since, until].map(|from| (time.saturating_since(from) / 2).min(by).signed());
            if tap == bad { (away - back) * sign } else { SignedMicros::ZERO }
        };
        let network = Network::random(seed, 170 * SECOND);
        let end = network.end;
        let outcome = run(network, backlog, error);
        for (tap, order) in (0..).zip(&outcome.orders) {
            assert!(
                order.correction.target.abs_diff(error(tap, end)) < MS,
                "seed {seed}, tap {tap}: {order:?}"
            );
        }
        for record in &outcome.records {
            assert_eq!(fault(record), None, "seed {seed}, tap {bad} from {since:?} by {by:?}: {record:?}");
            let is_late = record.first_seen > end - 30 * SECOND;
            assert!(!is_late || record.rtt_min_us.is_some(), "seed {seed}: {record:?}");
        }
    }
}
