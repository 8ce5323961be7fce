//! What connections do is booked once, in its minute, and soon.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use crosstap_conntrack::{Period, Rules, Schedule};
use crosstap_packet::{Flags, Marks, Packet, Segment, Side, TapId};
use crosstap_record::{Ending, PartialScope};
use crosstap_timing::{CaptureTime, MINUTE, Micros, SECOND};
use rand::prelude::*;

use crate::drive::{Plan, Shard, assert_same, end_of, sorted, steps};
use crate::sums::Sums;
use crate::traffic::{self, Endpoints, Sighting, TAPS, at_one_tap, in_order};
use crate::{MS, RULES, START, random_below, seeds};

const DEFAULTS: Rules =
    Rules { idle_timeout: Micros::from_secs(18), resume_window: MINUTE.times(10), ..RULES };

/// Either unruly traffic, slowed down to span minutes, or a carrier's with much loss and long silences.
fn harsh_traffic(rng: &mut StdRng, seed: u64) -> Vec<Sighting> {
    if seed.is_multiple_of(10) {
        return traffic::generated(&format!(
            "carrier,seed={seed},taps={TAPS},start={},duration=200s,pps=150,packets=40,data=40%,established=30,\
             loss=8%,pair-loss=10%,reorder=3%,reuse=40%,clock-skew=20ms,silent=1,silence=90s",
            START.since_zero().as_secs()
        ));
    }
    let (mut sightings, slowing) = (traffic::random(rng, 120), rng.random_range(1..12));
    for (_, packet) in &mut sightings {
        packet.segment.time = START + 45 * SECOND + (packet.segment.time - START) * slowing;
    }
    sightings
}

fn random_outages(rng: &mut StdRng, end: CaptureTime) -> Vec<(TapId, Range<CaptureTime>)> {
    let outage = |rng: &mut StdRng| {
        let start = START + random_below(rng, end - START);
        (rng.random_range(0..=TAPS), start..start + Micros::from_micros(rng.random_range(1..10_000_000)))
    };
    (0..rng.random_range(0..4)).map(|_| outage(rng)).collect()
}

fn random_plan(rng: &mut StdRng, rules: Rules) -> Plan {
    let plan = Plan::random(rng);
    Plan {
        rules,
        step: (plan.step.max(100 * MS) * rng.random_range(1..4)).min(crosstap_slice::MAX_STEP),
        ..plan
    }
}

fn random_rules(rng: &mut StdRng) -> Rules {
    Rules { idle_timeout: SECOND * *[2, 9, 18, 18, 18, 70].choose(rng).unwrap(), ..DEFAULTS }
}

/// `Plan::run_booking` itself holds the totals against the records'.
#[test]
fn any_steps_shards_and_failovers_book_the_same_in_every_row_and_minute() {
    let mut seen = Sums::default();
    for seed in seeds(150).chain([1426]) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (sightings, rules) = (harsh_traffic(rng, seed), random_rules(rng));
        let end = end_of(&sightings);
        let outages = random_outages(rng, end);
        let plans = [(); 2].map(|()| random_plan(rng, rules));
        let [first, second] = plans.each_ref().map(|plan| plan.run_booking(&sightings, &outages, end).1);
        first.assert_same(&second, (seed, &plans));
        assert_eq!(first.negative_counts(), [], "{seed}");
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
    for seed in [93, 1241].into_iter().chain(seeds(20)) {
        let mut sightings = traffic::generated(&format!(
            "carrier,seed={seed},taps={TAPS},start={},duration=100s,pps=2000,packets=3000,data=90%,\
             established=30,pair-loss=10%,reuse=0%",
            START.since_zero().as_secs()
        ));
        // The totals leave out all of a young connection that meets a gap, and links do not. So keep the old ones.
        let mut busy_until = HashMap::new();
        sightings.retain(|(_, packet)| {
            let until = busy_until.entry(packet.key).or_insert(START);
            let goes_on = packet.segment.time < *until + 4 * SECOND;
            if goes_on {
                *until = packet.segment.time;
            }
            goes_on
        });
        sightings.retain(|(_, packet)| busy_until[&packet.key] > START + 20 * SECOND);
        // A SYN that is lost between two taps is in the totals, but names no link.
        let syns = sightings.iter().filter(|(_, packet)| packet.segment.flags.any(Flags::SYN));
        let mut seen = HashSet::new();
        let repeats = syns.filter(|&&(tap, packet)| !seen.insert((tap, packet.key, packet.segment.sender)));
        let retried: HashSet<_> = repeats.map(|(_, packet)| packet.key).collect();
        sightings.retain(|(_, packet)| !retried.contains(&packet.key));
        let outage = |tap| [21, 68].map(|at| (tap, START + at * SECOND..START + (at + 1) * SECOND));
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
fn short_connections_are_counted_as_their_records_although_they_cross_lines() {
    for seed in seeds(40) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut sightings = traffic::random(rng, 150);
        sightings.retain(|(_, packet)| (5 * SECOND..15 * SECOND).contains(&(packet.segment.time - START)));
        let end = START + MINUTE;
        // A gap that begins after a connection has been counted changes only its record.
        let outages = random_outages(rng, START + 20 * SECOND);
        let (records, sums) = random_plan(rng, DEFAULTS).run_booking(&sightings, &outages, end);
        sums.counts().assert_same(&Sums::of(&records).counts(), seed);
    }
}

/// A segment and its acknowledgement every 100 ms for four minutes. `rtt` and `is_lost` go by the time since
/// the start.
fn transfer(rtt: impl Fn(Micros) -> Micros, is_lost: impl Fn(Micros) -> bool) -> Vec<Sighting> {
    let mut ends = Endpoints::new(1, 7);
    let mut packets = ends.establish(START, MS)[..3].to_vec();
    for at in (1..2_400).map(|round| round * 100 * MS) {
        let mut data = ends.data(START + at);
        packets.push(data);
        if is_lost(at) {
            (data.segment.time, data.segment.ip_id) = (data.segment.time + 30 * MS, 1);
            packets.push(data);
        }
        packets.push(ends.send(data.segment.time + rtt(at), Side::High, Flags::ACK, 0));
    }
    at_one_tap(packets)
}

/// Fails over after every second, and shows `check` each time and what has been booked by then.
fn follow(shard: &mut Shard, sightings: &[Sighting], until: Micros, mut check: impl FnMut(Micros, &Sums)) {
    let mut steps = steps(sightings, SECOND).peekable();
    for end in (1..=until.as_secs()).map(|second| START + second * SECOND) {
        if let Some((step, sightings)) = steps.next_if(|(step, _)| step.end == end) {
            shard.analyse(step, sightings);
        }
        shard.commit(end);
        shard.fail_over();
        check(end - START, &shard.sums);
    }
}

#[test]
fn an_open_transfers_loss_and_delay_are_booked_in_their_minutes_within_a_period() {
    let is_lost = |at: Micros| at / MINUTE == 1 && at % SECOND == Micros::ZERO;
    let sightings = transfer(|at: Micros| if at / MINUTE == 2 { 51 * MS } else { MS }, is_lost);
    let mut shard = Shard::with_rules(DEFAULTS);
    follow(&mut shard, &sightings, 4 * MINUTE, |now, sums| {
        let due = sightings
            .partition_point(|(_, packet)| packet.segment.time < START + now / (10 * SECOND) * 10 * SECOND);
        assert_eq!(sums.sum("packets", |_| true), due as i64, "{now:?}");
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
    shard.tracker.declare_gap(0, START + 132 * SECOND..START + 133 * SECOND);
    shard.tracker.declare_gap(1, START + 192 * SECOND..START + 193 * SECOND);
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
        (retry.segment.time, retry.segment.ip_id) = (syn.segment.time + *seconds * SECOND, *seconds as u16);
        retry
    };
    after_seconds.iter().map(retry).collect()
}

#[test]
fn a_handshake_that_is_retried_is_unanswered_in_its_first_minute_until_it_is_answered() {
    let mut ends = Endpoints::new(1, 7);
    let [syn, rest @ ..] = ends.establish(START + 72 * SECOND, MS);
    let syn = Packet { segment: Segment { time: START + 57 * SECOND, ..syn.segment }, ..syn };
    let sightings = at_one_tap(retries(syn, &[0, 1, 3, 7, 15]).into_iter().chain(rest));
    let mut shard = Shard::with_rules(DEFAULTS);
    follow(&mut shard, &sightings, 2 * MINUTE, |now, sums| {
        let expected = [(61, "unanswered"), (73, "half_open"), (80, "complete")]
            .iter()
            .rfind(|(from, _)| now >= *from * SECOND);
        assert_eq!(sums.by_minute("connections"), [expected.is_some().into(), 0], "{now:?}");
        expected.inspect(|(_, handshake)| assert_eq!(sums.by_minute(handshake), [1, 0], "{now:?}"));
        if now == 70 * SECOND {
            assert_eq!(
                [sums.by_minute("handshake_retries"), sums.by_minute("retransmissions")],
                [[3, 0], [0, 0]]
            );
        }
    });
    assert_eq!(shard.sums.by_minute("packets"), [2, 6]);
}

#[test]
fn a_lone_syn_is_booked_within_twenty_seconds_whatever_the_idle_timeout() {
    for idle_timeout in [2 * SECOND, 18 * SECOND, 19 * SECOND, 20 * SECOND, 300 * SECOND] {
        let sightings = in_order(vec![(0, Endpoints::new(1, 7).syn(START + 10 * SECOND))]);
        follow(
            &mut Shard::with_rules(Rules { idle_timeout, ..RULES }),
            &sightings,
            6 * MINUTE,
            |now, sums| {
                assert!(now < 29 * SECOND || sums.by_minute("unanswered") == [1], "{idle_timeout:?} {now:?}");
            },
        );
    }
}

#[test]
fn a_tap_gets_the_traffic_of_the_periods_in_which_it_saw_the_connection() {
    let mut sightings =
        transfer(|_| MS, |sent_at: Micros| sent_at / MINUTE == 3 && sent_at % SECOND == Micros::ZERO);
    let is_moved = |packet: &Packet| packet.segment.time > START + 115 * SECOND;
    sightings.iter_mut().for_each(|(tap, packet)| *tap = is_moved(packet).into());
    let mut shard = Shard::with_rules(DEFAULTS);
    follow(&mut shard, &sightings, 5 * MINUTE, |_, _| {});
    let at = |tap, what| {
        [0, 1, 2, 3]
            .map(|minute| shard.sums.sum(what, |row| row.minute == minute && row.taps[0].contains(&tap)))
    };
    assert_eq!([at(0, "packets"), at(1, "packets")], [[1201, 1200, 0, 0], [0, 200, 1200, 1260]]);
    assert_eq!([at(0, "retransmissions"), at(1, "retransmissions")], [[0; 4], [0, 0, 0, 60]]);
    assert_eq!([at(0, "connections"), at(1, "connections")], [[1, 0, 0, 0]; 2]);
}

#[test]
fn a_minute_has_its_own_extremes_of_rtt_although_the_connection_has_had_greater_ones() {
    let rtt = |at: Micros| match at / (100 * MS) {
        100 => 90 * MS,
        101 => 5 * MS,
        900 => 80 * MS,
        1500 => 10 * MS,
        _ => 20 * MS,
    };
    let mut shard = Shard::with_rules(DEFAULTS);
    follow(&mut shard, &transfer(rtt, |_| false), 5 * MINUTE, |_, _| {});
    assert_eq!(shard.sums.rtt_extremes_us()[1..], [(21_000, 81_000), (11_000, 21_000), (21_000, 21_000)]);
}

#[test]
fn a_minute_in_which_a_sender_that_pauses_may_have_been_delayed_has_no_round_trips() {
    let mut sightings = transfer(|_| 20 * MS, |_| false);
    let mut newest = [0; 2];
    for (_, Packet { segment, .. }) in &mut sightings {
        let (side, ms) = (segment.sender as usize, (segment.time - START).as_millis() as u32);
        let is_delayed = segment.len > 0 && (60_000..119_000).contains(&ms);
        newest[side] = 1 + ms - if is_delayed { 50 } else { 0 };
        (segment.ts_val, segment.ts_ecr, segment.marks) = (newest[side], newest[1 - side], Marks::TIMESTAMPS);
    }
    let mut shard = Shard::with_rules(DEFAULTS);
    follow(&mut shard, &sightings, 5 * MINUTE, |_, _| {});
    assert_eq!(shard.sums.rtt_extremes_us().len(), 3, "of four minutes");
}

/// A SYN with data takes the full state, which can book traffic before it is counted.
#[test]
fn retries_that_a_minutes_end_has_booked_follow_a_handshake_that_succeeds() {
    let (mut ends, at) = (Endpoints::new(1, 7), |seconds: u64| START + seconds * SECOND);
    let syn = ends.send(at(56), Side::Low, Flags::SYN, 10);
    let tries =
        [56, 57, 59, 63].map(|second| Packet { segment: Segment { time: at(second), ..syn.segment }, ..syn });
    let mut sightings = at_one_tap(tries.to_vec());
    sightings.push((1, ends.send(at(63) + MS, Side::High, Flags::SYN | Flags::ACK, 0)));
    sightings.push((0, ends.data(at(63) + 2 * MS)));
    let mut shard = Shard::with_rules(DEFAULTS);
    follow(&mut shard, &sightings, 2 * MINUTE, |_, _| {});
    assert_eq!(shard.sums.sum("retransmissions", |_| true), 3);
    assert_eq!(shard.sums.sum("handshake_retries", |row| row.taps[1].is_empty()), 0);
    assert_eq!(shard.sums.sum("handshake_retries", |_| true), 0);
}

/// The gap ends just before a line, and only an acknowledgement after the line shows what it hid.
#[test]
fn what_a_gap_hid_is_left_out_also_if_it_shows_in_the_next_period() {
    let gap = START + 71 * SECOND..START + 79_890 * MS;
    let mut sightings = transfer(|_| 250 * MS, |_| false);
    sightings.retain(|(_, packet)| !gap.contains(&packet.segment.time));
    let mut shard = Shard::with_rules(DEFAULTS);
    shard.tracker.declare_gap(0, gap);
    follow(&mut shard, &sightings, 5 * MINUTE, |_, _| {});
    let hidden = |scope| shard.sums.sum("gap_bytes", |row| (row.minute, row.scope) == (1, scope));
    assert_eq!([None, Some(PartialScope::OwnTaps)].map(hidden), [0, 8900]);
}

#[test]
fn the_segments_in_merged_frames_are_noted_unless_the_handshake_allows_their_size() {
    for (mss, merged_segments) in [(1500, 20 * 5 - 2), (9000, 0)] {
        let mut ends = Endpoints::new(1, 7);
        let mut packets = ends.establish(START, MS)[..3].to_vec();
        packets[..2].iter_mut().for_each(|syn| syn.segment.mss = mss);
        packets.extend((1..=20).map(|at| ends.send(START + at * 10 * MS, Side::Low, Flags::ACK, 9000)));
        let mut shard = Shard::with_rules(DEFAULTS);
        follow(&mut shard, &at_one_tap(packets), MINUTE, |_, _| {});
        assert_eq!(shard.sums.sum("merged_segments", |_| true), merged_segments);
    }
}

/// Two directions are picked up apart just before a minute ends, and then turn out to be one connection.
#[test]
fn two_directions_that_are_joined_book_each_packet_once_and_in_its_minute() {
    let (mut ends, mut sightings) = (Endpoints::new(1, 7), Vec::new());
    for at in 0..400 {
        let sent_at = START + 59_870 * MS + at * 20 * MS;
        let (mut request, mut reply) =
            (ends.data(sent_at), ends.send(sent_at + 90 * MS, Side::High, Flags::ACK, 50));
        (request.segment.ip_id, reply.segment.ip_id) = (at as u16 + 1, at as u16 + 1);
        let mut copy = reply;
        (copy.segment.time, copy.segment.ttl) = (reply.segment.time + MS, 59);
        sightings.extend([(0, request), (1, reply), (2, copy)]);
    }
    sightings.retain(|(_, packet)| packet.segment.time >= START + 59_950 * MS);
    let mut shard = Shard::with_rules(Rules { max_skew: 250 * MS, ..DEFAULTS });
    follow(&mut shard, &in_order(sightings), 2 * MINUTE, |_, _| {});
    let [record] = &shard.records[..] else { panic!("they were not joined") };
    assert_eq!([record.c2s.packets, record.s2c.packets], [396, 400]);
    assert_eq!(shard.sums.by_minute("packets"), [5, 791]);
    assert_eq!([shard.sums.by_minute("connections"), shard.sums.by_minute("asymmetric")], [[1, 0]; 2]);
    assert_eq!(shard.sums.packets_on_links(), 400);
}

#[test]
fn no_record_depends_on_where_the_lines_fall() {
    // The last three have shown a dependence on the time of day.
    for seed in seeds(300).chain([538, 1150, 1870]) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (sightings, shift) =
            (harsh_traffic(rng, seed), Micros::from_micros(rng.random_range(1..MINUTE.as_micros())));
        let mut later = sightings.clone();
        later.iter_mut().for_each(|(_, packet)| packet.segment.time += shift);
        let plan = Plan { chances: [0.0; 3], ..random_plan(rng, DEFAULTS) };
        let [mut records, shifted] = [sightings, later].map(|all| sorted(plan.run(&all, &[], end_of(&all))));
        for record in &mut records {
            let times = [&mut record.first_seen, &mut record.last_seen];
            times.into_iter().chain(&mut record.resumed_from).for_each(|time| *time += shift);
        }
        assert_same(&shifted, &records, seed);
    }
}

/// Two taps seem to be in series and to lose a segment, and a line may pass, before they turn out to be parallel.
#[test]
fn a_loss_that_was_booked_and_revised_leaves_no_trace_in_the_record() {
    let [before_a_line, between_lines] = [8, 2].map(|start_s| {
        let (mut ends, start) = (Endpoints::new(1, 7), START + start_s * SECOND);
        let again = |mut packet: Packet, after: Micros, ttl| {
            (packet.segment.time, packet.segment.ttl) = (packet.segment.time + after, ttl);
            packet
        };
        let (first, ack) = (ends.data(start), ends.send(start + 5 * MS, Side::High, Flags::ACK, 0));
        let lost = ends.data(start + 10 * MS);
        let mut sightings = vec![(0, first), (1, again(first, MS, 59)), (2, ack)];
        sightings.extend([(0, lost), (0, again(lost, 300 * MS, 60))]);
        for at in 0..8 {
            let tap = at % 2;
            sightings.push((tap, again(ends.data(start + 3 * SECOND), u64::from(at) * MS, 60 - tap as u8)));
        }
        let mut shard = Shard::with_rules(DEFAULTS);
        follow(&mut shard, &sightings, MINUTE, |_, _| {});
        shard.records.into_iter().map(|record| [record.c2s, record.s2c]).collect::<Vec<_>>()
    });
    assert_eq!(before_a_line, between_lines);
}

#[test]
fn a_longer_idle_timeout_books_what_was_about_to_close() {
    let mut shard = Shard::with_rules(DEFAULTS);
    let mut schedule = Schedule::from(DEFAULTS);
    schedule.change(Period { from: START + 21 * SECOND, idle_timeout: MINUTE, resume_window: Micros::ZERO });
    shard.tracker.set_schedule(schedule);
    shard.feed(&at_one_tap([Endpoints::new(1, 7).syn(START + 4 * SECOND)]));
    shard.advance(START + 22 * SECOND);
    assert_eq!((shard.records.len(), shard.sums.by_minute("unanswered")), (0, [1]));
}

#[test]
fn a_connection_in_pieces_counts_once_and_is_used_again_after_a_gap() {
    let mut ends = Endpoints::new(1, 7);
    let mut packets = ends.establish(START, MS).to_vec();
    packets.extend((1..5).map(|minute| ends.data(START + minute * MINUTE)));
    let mut shard = Shard::with_rules(DEFAULTS);
    shard.tracker.declare_gap(0, START + 100 * SECOND..START + 101 * SECOND);
    follow(&mut shard, &at_one_tap(packets), 5 * MINUTE, |_, _| {});
    assert_eq!(shard.records[4].partial_scope(), Some(PartialScope::OwnTaps));
    assert_eq!(shard.sums.by_minute("connections"), [1, 0, 0, 0, 0]);
    let used = |minute| shard.sums.sum("packets", |row| (row.minute, row.scope) == (minute, None));
    assert_eq!([0, 1, 2, 3, 4].map(used), [4, 1, 0, 1, 1]);
}

#[test]
fn a_transfer_that_went_on_through_a_gap_of_over_the_idle_timeout_is_used_again() {
    let (gap, mut sightings) = (START + 70 * SECOND..START + 105 * SECOND, transfer(|_| MS, |_| false));
    sightings.retain(|(_, packet)| !gap.contains(&packet.segment.time));
    for (_, Packet { segment, .. }) in sightings.iter_mut().filter(|(_, own)| own.segment.time >= gap.end) {
        let number = if segment.sender == Side::Low { &mut segment.seq } else { &mut segment.ack };
        *number = number.wrapping_add(5_000_000);
    }
    // Another tap's gap does not explain why the numbers have moved on.
    for (tap, used_packets) in [(0, 1_200), (1, 0)] {
        let mut shard = Shard::with_rules(DEFAULTS);
        shard.tracker.declare_gap(tap, gap.clone());
        follow(&mut shard, &sightings, 5 * MINUTE, |_, _| {});
        assert_eq!(shard.records[1].partial_scope(), Some(PartialScope::OwnTaps));
        let used = |minute| shard.sums.sum("packets", |row| (row.minute, row.scope) == (minute, None));
        assert_eq!([2, 3].map(used), [used_packets; 2]);
    }
}

/// A handshake that begins at `began_s`, is retried after each of `retries_s`, and is answered at the last.
fn answered_late(began_s: u64, retries_s: &[u64]) -> Vec<Sighting> {
    let answered = START + (began_s + retries_s[retries_s.len() - 1]) * SECOND;
    let [mut syn, rest @ ..] = Endpoints::new(1, 7).establish(answered, MS);
    syn.segment.time = START + began_s * SECOND;
    let packets = retries(syn, retries_s).into_iter().chain(rest);
    in_order(packets.map(|packet| ((packet.segment.sender == Side::High).into(), packet)).collect())
}

#[test]
fn a_handshake_that_is_answered_after_the_idle_timeout_is_replaced_in_its_first_minute() {
    let (soon, late) = ([0, 1, 3, 7, 15, 31, 63], [0, 1, 3, 7, 15, 31, 63, 127]);
    for retries_s in [&soon[..], &late] {
        let (sightings, answered) = (answered_late(5, retries_s), (5 + retries_s.last().unwrap()) * SECOND);
        let mut shard = Shard::with_rules(DEFAULTS);
        follow(&mut shard, &sightings, 4 * MINUTE, |now, sums| {
            let counts = ["unanswered", "inferred"].map(|what| sums.sum(what, |_| true));
            assert!(!(30 * SECOND..answered).contains(&now) || counts == [1, 0], "{now:?}");
            assert!(now < answered + 20 * SECOND || counts == [0, 1], "{now:?}");
        });
        assert!(shard.records.len() > 1);
        assert_eq!(shard.sums.by_minute("connections"), [1, 0, 0, 0]);
        for what in ["connections", "inferred", "asymmetric"] {
            assert_eq!(shard.sums.sum(what, |row| row.minute == 0 && row.taps == [[0], [1]]), 1);
        }
        for what in ["connections", "unanswered", "no_reply"] {
            assert_eq!(shard.sums.sum(what, |row| row.taps[1].is_empty()), 0);
        }
    }
}

#[test]
fn a_late_retry_counts_as_far_as_its_handshake_gets() {
    let [mut syn, syn_ack, ack, _] = Endpoints::new(1, 7).establish(START + 63 * SECOND, MS);
    syn.segment.time = START;
    let with = |packet: Packet, change: fn(&mut Segment)| {
        let mut changed = packet;
        change(&mut changed.segment);
        changed
    };
    let refusal =
        with(syn_ack, |reset| (reset.flags, reset.seq, reset.mss) = (Flags::RST | Flags::ACK, 0, 0));
    for (syn, answers, handshake) in [
        (with(syn, |syn| syn.len = 100), vec![], "unanswered"),
        (syn, vec![refusal], "refused"),
        (syn, vec![syn_ack], "half_open"),
        (syn, vec![syn_ack, with(ack, |reset| reset.flags = Flags::RST)], "half_open"),
        (syn, vec![syn_ack, ack], "inferred"),
    ] {
        let sightings = at_one_tap(retries(syn, &[0, 1, 3, 7, 15, 31, 63]).into_iter().chain(answers));
        let mut shard = Shard::with_rules(DEFAULTS);
        follow(&mut shard, &sightings, 2 * MINUTE, |_, _| {});
        assert_eq!(shard.records.len(), 2);
        assert_eq!(
            ["connections", handshake].map(|what| shard.sums.by_minute(what)),
            [[1, 0]; 2],
            "{handshake}"
        );
        assert_eq!(Sums::of(&shard.records).sum(handshake, |_| true), 1, "{handshake}");
    }
}

#[test]
fn retries_stay_in_their_minute_when_the_handshake_succeeds_in_the_next() {
    let mut shard = Shard::with_rules(DEFAULTS);
    follow(&mut shard, &answered_late(50, &[0, 1, 3, 7, 15]), 2 * MINUTE, |_, _| {});
    let columns = ["retransmissions", "lost_after_tap", "handshake_retries"];
    assert_eq!(columns.map(|what| shard.sums.by_minute(what)), [[4, 0], [4, 0], [0, 0]]);
}

#[test]
fn a_late_answer_is_corrected_in_the_scope_in_which_the_attempt_was_counted() {
    for (gap_s, scope) in [(10, Some(PartialScope::OtherTaps)), (67, None)] {
        let mut shard = Shard::with_rules(DEFAULTS);
        shard.tracker.declare_gap(2, START + gap_s * SECOND..START + (gap_s + 1) * SECOND);
        follow(&mut shard, &answered_late(5, &[0, 1, 3, 7, 15, 31, 63]), 2 * MINUTE, |_, _| {});
        let counts = ["connections", "unanswered", "inferred"];
        assert_eq!(counts.map(|what| shard.sums.sum(what, |row| row.scope == scope)), [1, 0, 1]);
    }
}

#[test]
fn a_connection_whose_route_changes_is_counted_with_the_path_of_its_record() {
    let mut ends = Endpoints::new(1, 7);
    let mut sightings = at_one_tap(ends.establish(START, MS));
    for second in 1..50 {
        let now = START + second * SECOND;
        let (data, ack) = (ends.data(now), ends.send(now + MS, Side::High, Flags::ACK, 0));
        sightings.extend([(0, data), (TapId::from(second >= 25), ack)]);
    }
    let mut shard = Shard::with_rules(DEFAULTS);
    follow(&mut shard, &sightings, 2 * MINUTE, |_, _| {});
    let [record] = &shard.records[..] else { panic!("it has no single record") };
    assert!(record.partial_reasons.is_empty());
    assert_eq!(shard.sums.sum("connections", |_| true), 1);
    let path = record.path.as_str();
    assert_eq!(shard.sums.sum(path, |_| true), 1, "it is counted with its early path, not as {path}");
}

/// Both directions move to tap 1 while that shows only one, in a first piece or in a later one.
#[test]
fn asymmetry_that_only_a_lost_direction_makes_is_in_doubt_in_whichever_piece_it_shows() {
    for taps in [[0, 1], [1, 0]] {
        let (mut shard, mut ends) = (Shard::with_rules(DEFAULTS), Endpoints::new(1, 7));
        let mut sightings = Vec::new();
        for (tap, now) in taps.into_iter().zip([START, START + 2 * MINUTE]) {
            let mut packets = if now == START { ends.establish(now, MS).to_vec() } else { Vec::new() };
            packets
                .extend([ends.data(now + SECOND), ends.send(now + SECOND + MS, Side::High, Flags::ACK, 0)]);
            packets.retain(|packet| tap == 0 || packet.segment.sender == Side::Low);
            sightings.extend(packets.into_iter().map(|packet| (tap, packet)));
            if tap == 1 {
                shard.tracker.declare_lost_direction(1, now..now + 2 * SECOND);
            }
        }
        follow(&mut shard, &sightings, 4 * MINUTE, |_, _| {});
        let counts = ["connections", "asymmetric", "unsure"].map(|what| shard.sums.sum(what, |_| true));
        assert_eq!((shard.records.len(), counts), (2, [1; 3]), "{taps:?}");
    }
}

#[test]
fn an_old_connection_is_in_doubt_only_if_it_lived_during_a_gap() {
    for (gap_s, is_in_doubt) in [(630..670, true), (730..770, false)] {
        let mut ends = Endpoints::new(1, 7);
        let mut packets = ends.establish(START, MS).to_vec();
        for now in (1..700).map(|second| START + second * SECOND) {
            packets.extend([ends.data(now), ends.send(now + MS, Side::High, Flags::ACK, 0)]);
        }
        let mut shard = Shard::with_rules(DEFAULTS);
        shard.tracker.declare_gap(1, START + gap_s.start * SECOND..START + gap_s.end * SECOND);
        follow(&mut shard, &at_one_tap(packets), 14 * MINUTE, |_, _| {});
        let counts = ["symmetric", "unsure"].map(|what| shard.sums.sum(what, |_| true));
        assert_eq!(counts, [1, is_in_doubt.into()]);
    }
}

/// Follows a transfer at tap 0. In the `moved_s`, its ACKs, and maybe its data, pass tap 1, whose gap hides them.
fn assert_hidden_route_is_in_doubt(moved_s: Range<u64>, moves_data: bool) {
    let mut ends = Endpoints::new(1, 7);
    let mut packets = ends.establish(START, MS).to_vec();
    for second in 1..700 {
        let (now, is_moved) = (START + second * SECOND, moved_s.contains(&second));
        if is_moved && moves_data {
            // Only keep-alives and their ACKs pass then, which leave no hole in the bytes.
            continue;
        }
        let (data, ack) = (ends.data(now), ends.send(now + MS, Side::High, Flags::ACK, 0));
        packets.push(data);
        packets.extend((!is_moved).then_some(ack));
    }
    let mut shard = Shard::with_rules(DEFAULTS);
    shard.tracker.declare_gap(1, START + moved_s.start * SECOND..START + moved_s.end * SECOND);
    follow(&mut shard, &at_one_tap(packets), 13 * MINUTE, |_, _| {});
    assert_eq!(shard.sums.sum("symmetric", |_| true), 1);
    assert_eq!(shard.sums.sum("unsure", |_| true), 1, "its path passes for certain");
}

#[test]
fn a_young_connection_is_in_doubt_if_a_gap_may_hide_a_change_of_its_route() {
    assert_hidden_route_is_in_doubt(332..337, false);
    assert_hidden_route_is_in_doubt(332..347, true);
}

#[test]
fn an_old_connection_is_in_doubt_if_a_gap_hides_its_acks_for_a_few_seconds() {
    assert_hidden_route_is_in_doubt(632..637, false);
}

#[test]
fn an_old_connection_is_in_doubt_if_a_gap_hides_both_its_directions() {
    assert_hidden_route_is_in_doubt(632..647, true);
}

/// A cluster's shards hear of a lost direction seconds after it began, and up to a minute after if they have changed node.
#[test]
#[should_panic(expected = "it passes for a whole gap")]
fn a_lost_direction_that_is_found_late_marks_records_as_one_that_is_known_in_time() {
    let sightings = at_one_tap(Endpoints::new(1, 7).establish(START, MS));
    let lost = START + 16 * SECOND..START + 20 * SECOND;
    let [mut in_time, mut late] = [(); 2].map(|()| Shard::with_rules(DEFAULTS));
    in_time.tracker.declare_lost_direction(0, lost.clone());
    for shard in [&mut in_time, &mut late] {
        follow(shard, &sightings, 20 * SECOND, |_, _| {});
    }
    late.records[0].mark_late(late.tracker.declare_lost_direction(0, lost).as_slice());
    let [in_time, late] = [in_time, late].map(|shard| shard.records[0].partial_scope());
    assert_eq!(in_time, Some(PartialScope::OtherTaps));
    assert_eq!(late, in_time, "it passes for a whole gap");
}
