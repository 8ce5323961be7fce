//! A record is partial exactly when an outage could have changed it.

use std::ops::Range;

use crosstap_conntrack::Rules;
use crosstap_packet::{Flags, Packet, Segment, Side, TapId};
use crosstap_record::{Handshake, PartialReason, Record};
use crosstap_timing::{CaptureTime, MICROSECOND, Micros, SECOND};
use crosstap_verify::is_in_reference;
use rand::prelude::*;

use crate::drive::{Plan, Shard, assert_same, end_of, sorted};
use crate::traffic::{self, Endpoints, Sighting, TAPS, at_one_tap};
use crate::{IDLE, MS, RULES, START, WINDOW, model, seeds};

pub fn random_outages(rng: &mut StdRng) -> Vec<(TapId, Range<CaptureTime>)> {
    (0..rng.random_range(1..5))
        .map(|_| {
            let start = START + MS * rng.random_range(0..22_000);
            (rng.random_range(0..TAPS), start..start + MS * *[1, 50, 400, 3000].choose(rng).unwrap())
        })
        .collect()
}

fn taps_missing_around(
    record: &Record,
    rules: Rules,
    outages: &[(TapId, Range<CaptureTime>)],
    end: CaptureTime,
) -> Vec<TapId> {
    let may_be_a_piece = record.handshake == Handshake::Midstream && rules.resume_window > Micros::ZERO;
    let picked_up = if may_be_a_piece { IDLE + rules.resume_window - MICROSECOND } else { Micros::ZERO };
    let since = record.resumed_from.unwrap_or(record.first_seen - picked_up);
    let overlaps = |outage: &Range<CaptureTime>| {
        outage.end - MICROSECOND + IDLE > since && outage.start < end.min(record.last_seen + IDLE)
    };
    (0..TAPS).filter(|&tap| outages.iter().any(|outage| outage.0 == tap && overlaps(&outage.1))).collect()
}

#[test]
fn a_whole_record_equals_the_one_from_a_run_with_nothing_missing() {
    compare_with_nothing_missing(RULES);
}

/// With no pieces, nothing but a record's own time exposes it.
#[test]
fn most_records_whose_own_time_is_clear_are_whole_if_none_resumes() {
    compare_with_nothing_missing(Rules { resume_window: Micros::ZERO, ..RULES });
}

fn compare_with_nothing_missing(rules: Rules) {
    let (mut clear, mut whole) = (0, 0);
    for seed in seeds(150).chain([1081]) {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut sightings = traffic::random(&mut rng, 150);
        let end = end_of(&sightings);
        let complete = model::records_under(rules, &sightings, end);
        let outages = random_outages(&mut rng);
        sightings.retain(|(tap, packet)| {
            !outages.iter().any(|outage| outage.0 == *tap && outage.1.contains(&packet.segment.time))
        });

        let plans = [(); 2].map(|()| Plan { rules, ..Plan::random(&mut rng) });
        let [records, again] = plans.each_ref().map(|plan| sorted(plan.run(&sightings, &outages, end)));
        assert_same(&again, &records, (seed, &plans));
        for record in &records {
            let direct = taps_missing_around(record, rules, &outages, end);
            assert!(direct.iter().all(|tap| record.missing_taps.contains(tap)), "seed {seed}: {record:?}");
            assert!(record.missing_taps.is_sorted_by(|a, b| a < b));
            assert_eq!(
                record.partial_reasons.contains(PartialReason::TapGap),
                !record.missing_taps.is_empty()
            );
            clear += usize::from(direct.is_empty());
            if record.missing_taps.is_empty() {
                let of_key = complete.iter().filter(|other| {
                    [other.client, other.server].contains(&record.client)
                        && [other.client, other.server].contains(&record.server)
                });
                assert!(is_in_reference(record, &of_key.collect::<Vec<_>>()), "seed {seed}: {record:?}");
                whole += 1;
            }
        }
    }
    // The rest shared a key with a connection that an outage touched, which this traffic does all the time.
    assert!(whole * 10 > clear * 8, "{whole} of {clear} records clear of every outage are whole");
}

/// Each connection has a key of its own here. A reader cannot see what a gap does to later ones on the same ports.
#[test]
fn gaps_that_are_found_late_give_readers_the_marks_of_gaps_that_are_known_in_time() {
    let (mut marked_late, mut whole) = (0, 0);
    for seed in seeds(40) {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut packets = Vec::new();
        for number in 0..200 {
            let (mut ends, mut now) = (Endpoints::new(number, 7), START + MS * rng.random_range(0..30_000));
            let handshake = ends.establish(now, MS);
            packets.extend(handshake.into_iter().take(*[0, 1, 3, 3].choose(&mut rng).unwrap()));
            for _ in 0..rng.random_range(0..4) {
                now += MS * rng.random_range(5..5000);
                packets.push(ends.data(now));
            }
        }
        packets.sort_by_key(|packet| packet.segment.time);
        let (sightings, outages) = (at_one_tap(packets), &random_outages(&mut rng)[..1]);
        let found = outages[0].1.end + MS * rng.random_range(0..20_000);
        let [in_time, late] = [CaptureTime::ZERO, found].map(|found| {
            let (mut shard, (tap, gap)) = (Shard::new(), outages[0].clone());
            let before = sightings.partition_point(|(_, packet)| packet.segment.time < found.floor(100 * MS));
            shard.feed(&sightings[..before]);
            shard.advance(found.floor(100 * MS));
            let late = shard.tracker.declare_gap(tap, gap);
            shard.feed(&sightings[before..]);
            let mut records = sorted(shard.finish(START + 90 * SECOND));
            let exported = records.clone();
            records.iter_mut().for_each(|record| record.mark_late(late.as_slice()));
            marked_late += records.iter().zip(&exported).filter(|(read, exported)| read != exported).count();
            records
        });
        assert_eq!(late.len(), in_time.len());
        for (mut late, in_time) in late.into_iter().zip(in_time) {
            if late.resumed_from.is_some() && !in_time.partial_reasons.contains(PartialReason::EarlierTapGap)
            {
                late.partial_reasons.0 &= !(1 << PartialReason::EarlierTapGap as u8);
            }
            assert_eq!(late, in_time, "seed {seed}: {outages:?}, found at {found:?}");
            whole += usize::from(late.partial_reasons.is_empty());
        }
    }
    assert!(marked_late > 1000 && whole > 1000, "{marked_late} and {whole}");
}

#[test]
fn an_outage_counts_from_one_timeout_before_the_first_packet_to_one_after_the_last() {
    let (first, last) = (START, START + 3 * MS);
    for (instant, is_partial) in [
        (first - IDLE, false),
        (first - IDLE + MICROSECOND, true),
        (last + IDLE - MICROSECOND, true),
        (last + IDLE, false),
    ] {
        let mut shard = Shard::new();
        shard.tracker.declare_gap(9, instant..instant + MICROSECOND);
        shard.feed(&at_one_tap(Endpoints::new(1, 7).establish(first, MS)));
        let record = &shard.finish(START + 60 * SECOND)[0];
        assert_eq!(record.missing_taps[..] == [9], is_partial);
        assert_eq!(record.partial_reasons.contains(PartialReason::TapGap), is_partial);
    }
}

#[test]
fn a_connection_remembers_an_outage_far_older_than_the_deltas() {
    let mut shard = Shard::new();
    let mut ends = Endpoints::new(1, 7);
    shard.feed(&at_one_tap(ends.establish(START, MS)));
    shard.tracker.declare_gap(3, START + SECOND / 2..START + SECOND);
    shard.tracker.declare_state_lost(START + SECOND / 2..START + SECOND);
    for second in 1..100 {
        shard.feed(&at_one_tap([ends.data(START + second * SECOND)]));
        if second % 17 == 0 {
            shard.fail_over();
        }
    }
    let record = &shard.finish(START + 200 * SECOND)[0];
    assert_eq!(record.missing_taps[..], [3]);
    assert_eq!(
        record.partial_reasons.iter().collect::<Vec<_>>(),
        [PartialReason::TapGap, PartialReason::StateLost]
    );
}

#[test]
fn skipped_tunnels_mark_only_one_way_records_of_their_time_also_after_failovers() {
    let mut shard = Shard::new();
    let [mut one_way, mut two_way, mut later] = [1, 2, 3].map(|port| Endpoints::new(port, 7));
    shard.feed(&at_one_tap(two_way.establish(START, MS)));
    for second in 1..100 {
        let now = START + second * SECOND;
        if second < 30 {
            shard.tracker.declare_skipped_tunnels(now..now + MICROSECOND);
        }
        let data = [one_way.data(now), two_way.data(now + MICROSECOND)];
        shard.feed(&at_one_tap(
            data.into_iter().chain((second > 60).then(|| later.data(now + 2 * MICROSECOND))),
        ));
        if second % 17 == 0 {
            shard.fail_over();
        }
    }
    let mut records = shard.finish(START + 200 * SECOND).to_vec();
    records.sort_by_key(|record| record.first_seen);
    let reasons = records.iter().map(|record| Vec::from_iter(record.partial_reasons.iter()));
    assert_eq!(Vec::from_iter(reasons), [vec![], vec![PartialReason::SkippedTunnel], vec![]]);
}

#[test]
fn a_key_that_is_never_silent_gives_whole_records_again_after_an_outage() {
    let outage = START + SECOND..START + 2 * SECOND;
    let mut shard = Shard::new();
    shard.tracker.declare_gap(1, outage.clone());
    for generation in 0..100 {
        let mut ends = Endpoints::new(1, u32::wrapping_mul(generation, 0x9e37_79b1));
        let start = START + u64::from(generation) * 200 * MS;
        shard.feed(&at_one_tap(ends.establish(start, MS).into_iter().chain(ends.close(start + 50 * MS))));
    }
    for record in shard.finish(START + 60 * SECOND) {
        assert_eq!(record.missing_taps.is_empty(), record.first_seen >= outage.end + IDLE);
        let back_off = 2 * (IDLE + RULES.resume_window);
        assert_eq!(record.partial_reasons.is_empty(), record.first_seen >= outage.end + IDLE + back_off);
    }
}

#[test]
fn flapping_taps_cost_a_fixed_amount_and_nothing_once_they_are_back() {
    let mut shard = Shard::new();
    let empty_bytes = shard.tracker.memory_bytes();
    let mut ends = Endpoints::new(1, 7);
    for second in 0..300 {
        let now = START + second * SECOND;
        (0..140).for_each(|tap| _ = shard.tracker.declare_gap(tap, now..now + 50 * MS));
        shard.feed(&at_one_tap([ends.data(now)]));
        assert!(shard.tracker.memory_bytes() < empty_bytes + 20_000);
    }
    (301..320).for_each(|second| shard.advance(START + second * SECOND));
    assert_eq!(shard.records[0].missing_taps[..], (0..140).collect::<Vec<_>>());
    assert_eq!(shard.tracker.memory_bytes(), empty_bytes);
}

#[test]
fn a_connection_is_partial_if_it_takes_what_may_be_a_partial_ones() {
    for (ahead, is_partial) in [(2_000, true), (1 << 28, false)] {
        let mut older = Endpoints::new(1, 7);
        let mut packets = older.establish(START, MS).to_vec();
        packets.extend((1..8).map(|step| older.data(START + step * IDLE / 2)));
        for mut packet in Endpoints::new(1, 7).establish(START + 4 * IDLE, MS) {
            packet.segment.seq = packet.segment.seq.wrapping_add(ahead);
            packet.segment.ack = packet.segment.ack.wrapping_add(ahead);
            packets.push(packet);
        }
        let mut shard = Shard::new();
        shard.tracker.declare_gap(1, START + 10 * MS..START + 20 * MS);
        shard.feed(&at_one_tap(packets));
        let records = sorted(shard.finish(START + 90 * SECOND));
        let found: Vec<_> =
            records.iter().map(|r| r.partial_reasons.contains(PartialReason::TapGap)).collect();
        assert_eq!(found, [true, is_partial], "{ahead}");
    }
}

/// A packet's time in milliseconds, sender, flags, sequence and acknowledgement numbers, and length.
type Written = (u64, Side, Flags, u32, u32, u32);

/// Each side has a tap of its own, and the gap in these milliseconds is at the tap of `hidden`.
fn assert_whole_records_are_right(packets: &[Written], hidden: Side, gap_ms: Range<u64>) {
    let sighting = |&(ms, sender, flags, seq, ack, len): &Written| {
        let segment = Segment {
            time: START + ms * MS,
            seq,
            ack,
            len,
            flags,
            sender,
            window: 1000,
            ttl: 60,
            ..Segment::default()
        };
        (sender as TapId, Packet { key: traffic::key(1), segment })
    };
    let mut sightings: Vec<Sighting> = packets.iter().map(sighting).collect();
    let end = START + 90 * SECOND;
    let complete = model::records(&sightings, end);
    let gap = START + gap_ms.start * MS..START + gap_ms.end * MS;
    sightings.retain(|(_, packet)| packet.segment.sender != hidden || !gap.contains(&packet.segment.time));
    let mut shard = Shard::new();
    shard.tracker.declare_gap(hidden as TapId, gap);
    shard.feed(&sightings);
    for record in shard.finish(end).iter().filter(|record| record.partial_reasons.is_empty()) {
        let first_ms = (record.first_seen - START) / MS;
        let is_right = is_in_reference(record, &complete.iter().collect::<Vec<_>>());
        assert!(is_right, "the whole record from {first_ms} ms differs: {record:?}");
    }
}

/// With nothing missing, the reset makes two connections ambiguous, and one passes that on to a SYN near its numbers.
#[test]
fn a_syn_near_a_partial_connections_numbers_begins_a_partial_one() {
    let mut packets = vec![
        (0, Side::Low, Flags::FIN, 3_518_065_225, 0, 0),
        (100, Side::Low, Flags::SYN, 3_498_976_482, 0, 0),
    ];
    // They go on until `after_gap` is no longer given.
    packets.extend((1..20).map(|second| (second * 1_000, Side::Low, Flags::RST, 0, 0, 0)));
    packets.push((20_000, Side::Low, Flags::SYN, 3_498_996_482, 0, 0));
    assert_whole_records_are_right(&packets, Side::Low, 0..10);
}

/// See `journal/bugs/after-a-partial-reset.md`. The gap changes which connection takes a reset, long afterwards.
#[test]
fn what_follows_the_reset_of_a_partial_connection_is_partial_or_right() {
    use Side::{High, Low};
    let (ack, syn_ack) = (Flags::ACK, Flags::SYN | Flags::ACK);
    let packets = [
        (0, High, syn_ack, 1_876_031_374, 2_824_416_786, 0),
        (1101, High, ack, 1_876_031_375, 2_824_481_786, 100),
        (2202, Low, ack, 2_824_481_786, 1_876_031_475, 65_000),
        (7202, High, ack, 1_876_031_475, 2_824_546_786, 65_000),
        (11303, High, ack, 1_876_096_475, 2_824_548_235, 1_448),
        (15304, Low, ack, 2_824_548_235, 1_876_097_923, 100),
        (18306, High, ack, 1_876_096_475, 2_824_548_235, 1_448),
        (19409, High, syn_ack, 1_569_443_635, 2_824_416_786, 0),
        (20409, Low, ack, 2_824_548_335, 1_569_443_736, 65_000),
        (23610, Low, ack, 2_824_613_335, 1_569_443_736, 1_448),
        (26611, High, ack, 1_569_443_736, 2_824_616_231, 65_000),
        (29611, High, ack, 1_569_508_736, 2_824_616_231, 1),
        (33611, Low, ack, 2_824_613_335, 1_569_443_736, 1_448),
        (34611, Low, Flags::RST, 2_843_505_528, 0, 0),
        (35611, Low, Flags::RST, 2_824_416_786, 0, 0),
        (36611, High, ack, 1_569_508_737, 2_824_616_231, 0),
        (39611, Low, ack, 2_824_616_230, 1_569_508_737, 1),
        (39711, High, syn_ack, 1_569_443_635, 2_843_505_528, 0),
    ];
    assert_whole_records_are_right(&packets, High, 14_000..19_000);
}

#[test]
fn a_reset_long_after_a_gap_leaves_a_trace_for_the_resume_window() {
    let last = START + 20 * SECOND;
    // The gap, when a stray follows the reset, whether that is partial, and how many traces are left.
    for (gap, after, is_partial, traces) in [
        (START + SECOND, IDLE + WINDOW - MICROSECOND, true, 1),
        (START + SECOND, IDLE + WINDOW, false, 1),
        (last - IDLE + MICROSECOND, IDLE + WINDOW - MICROSECOND, true, 0),
        (last - IDLE, IDLE + WINDOW - MICROSECOND, true, 1),
        (START - 10 * SECOND, IDLE + SECOND, false, 0),
    ] {
        // A new connection on these ports is whole all the same.
        for is_syn in [false, true] {
            let (mut shard, mut ends) = (Shard::new(), Endpoints::new(1, 7));
            shard.tracker.declare_gap(3, gap..gap + MICROSECOND);
            shard.feed(&at_one_tap(ends.establish(START, MS)));
            (1..20).for_each(|second| shard.feed(&at_one_tap([ends.data(START + second * SECOND)])));
            shard.feed(&at_one_tap([ends.send(last, Side::Low, Flags::RST, 0)]));
            shard.commit(last + IDLE);
            assert_eq!(shard.tracker.stats().dormant, traces, "{gap:?}");
            let next_time = last + after;
            (last + IDLE + MICROSECOND)
                .steps_until(next_time - 100 * MS, 500 * MS)
                .for_each(|now| shard.commit(now));
            shard.fail_over();
            let next = if is_syn { Endpoints::new(1, 1 << 30).syn(next_time) } else { ends.data(next_time) };
            shard.feed(&at_one_tap([next]));
            let record = shard.finish(START + 60 * SECOND).pop().unwrap();
            assert_eq!(
                record.missing_taps[..] == [3],
                is_partial && !is_syn,
                "{gap:?} {after:?}: {record:?}"
            );
        }
    }
}

#[test]
fn what_follows_a_partial_connection_that_is_evicted_after_its_reset_is_partial() {
    let last = START + 20 * SECOND;
    for has_gap in [true, false] {
        let (mut shard, mut ends) = (Shard::new(), Endpoints::new(1, 7));
        if has_gap {
            shard.tracker.declare_gap(3, START + SECOND..START + SECOND + MICROSECOND);
        }
        shard.feed(&at_one_tap(ends.establish(START, MS)));
        (1..20).for_each(|second| shard.feed(&at_one_tap([ends.data(START + second * SECOND)])));
        shard.feed(&at_one_tap([ends.send(last, Side::Low, Flags::RST, 0)]));
        shard.set_budget(shard.tracker.memory_bytes() - 1);
        shard.commit(last + 200 * MS);
        assert_eq!(shard.tracker.stats().evicted, 1);
        shard.set_budget(usize::MAX);
        let next = last + IDLE + WINDOW - MICROSECOND;
        (last + 300 * MS).steps_until(next - 100 * MS, 500 * MS).for_each(|now| shard.commit(now));
        shard.fail_over();
        shard.feed(&at_one_tap([ends.data(next)]));
        let record = shard.finish(START + 60 * SECOND).pop().unwrap();
        assert_eq!(record.partial_reasons.contains(PartialReason::AfterEviction), has_gap, "{record:?}");
    }
}

#[test]
fn skipped_tunnels_mark_a_record_that_lacks_acknowledged_bytes() {
    let (mut shard, mut ends) = (Shard::new(), Endpoints::new(1, 7));
    shard.feed(&at_one_tap(ends.establish(START, MS)));
    let tunnelled = ends.data(START + SECOND).segment.time;
    shard.tracker.declare_skipped_tunnels(tunnelled..tunnelled + MICROSECOND);
    let later = tunnelled + SECOND;
    shard.feed(&at_one_tap([ends.data(later), ends.send(later + MS, Side::High, Flags::ACK, 0)]));
    let records = shard.finish(START + 200 * SECOND);
    assert_eq!(records[0].c2s.gap_bytes, Some(100));
    assert_eq!(Vec::from_iter(records[0].partial_reasons.iter()), [PartialReason::SkippedTunnel]);
}
