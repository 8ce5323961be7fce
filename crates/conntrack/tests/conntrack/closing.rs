//! The closing rule, and connections side by side on one key.

use crosstap_conntrack::{Tracker, TrackerScratch};
use crosstap_record::{Ending, Handshake, PartialReason, Record};
use crosstap_slice::Encoder;
use crosstap_timing::{CaptureTime, MICROSECOND, Micros, SECOND};

use crate::drive::{Shard, end_of, sightings_in, sorted};
use crate::traffic::{Endpoints, at_one_tap};
use crate::{HASH_KEY, IDLE, MS, RULES, START};

#[test]
fn a_segment_joins_until_one_microsecond_before_the_timeout() {
    for (silence, records) in [(IDLE - MICROSECOND, 1), (IDLE, 2)] {
        let mut ends = Endpoints::new(1, 7);
        let mut packets = ends.establish(START, Micros::ZERO).to_vec();
        packets.push(ends.data(START + silence));
        let mut shard = Shard::new();
        shard.analyse(START..START + 10 * SECOND, &at_one_tap(packets));
        assert_eq!(shard.finish(START + 10 * SECOND).len(), records);
    }
}

#[test]
fn a_record_closes_exactly_when_the_horizon_reaches_its_timeout() {
    let mut shard = Shard::new();
    let mut packets = Endpoints::new(1, 7).establish(START + 5 * MICROSECOND, Micros::ZERO).to_vec();
    packets.push(Endpoints::new(2, 7).syn(START + 6 * MICROSECOND));
    shard.feed(&at_one_tap(packets));
    for (after_us, closed) in [(4, 0), (5, 1), (6, 2)] {
        shard.advance(START + IDLE + Micros::from_micros(after_us));
        assert_eq!(shard.records.len(), closed);
    }
}

#[test]
fn time_may_start_at_zero_and_jump_to_the_end() {
    let mut shard = Shard::new();
    shard.feed(&at_one_tap([Endpoints::new(1, 7).syn(CaptureTime::ZERO)]));
    shard.advance(CaptureTime::ZERO + IDLE - MICROSECOND);
    assert!(shard.records.is_empty());
    shard.advance(CaptureTime::MAX);
    assert_eq!(shard.records[0].ending, Ending::Idle);
}

#[test]
fn finish_leaves_the_tracker_usable_and_a_restore_brings_nothing_back() {
    let mut shard = Shard::new();
    shard.feed(&at_one_tap(Endpoints::new(1, 7).establish(START, MS)));
    assert_eq!(shard.finish(START + 200 * MS)[0].ending, Ending::EndOfFeed);
    shard.feed(&at_one_tap([Endpoints::new(2, 9).syn(START + 300 * MS)]));
    shard.fail_over();
    let records = shard.finish(START + SECOND);
    assert_eq!(records.iter().map(|record| record.client_isn).collect::<Vec<_>>(), [Some(9)]);
}

#[test]
fn two_runs_of_one_key_in_one_slice_are_merged_like_any_others() {
    let packets = Endpoints::new(1, 7).establish(START, MS);
    let mut encoder = Encoder::default();
    let [even, odd] = [0, 1].map(|at| encoder.encode(&[packets[at], packets[at + 2]], START).to_vec());
    let (mut tracker, mut records) = (Tracker::new(RULES, HASH_KEY), Vec::new());
    let out = &mut |record: &crosstap_record::Record| records.push(record.clone());
    tracker.analyse(&mut TrackerScratch::default(), START..START + SECOND, &[(0, &odd), (0, &even)], out);
    tracker.finish(START + SECOND, out);
    assert_eq!(records, crate::model::records(&at_one_tap(packets), START + SECOND));
}

fn generations(count: u32, apart: Micros) -> Vec<crosstap_record::Record> {
    let mut packets = Vec::new();
    for generation in 0..count {
        let mut ends = Endpoints::new(1, generation.wrapping_mul(0x9e37_79b1));
        let start = START + u64::from(generation) * apart;
        packets.extend(ends.establish(start, apart / 8));
        packets.extend(ends.close(start + apart / 2));
    }
    let sightings = at_one_tap(packets);
    let mut shard = Shard::new();
    for part in sightings.chunk_by(|a, b| a.1.segment.time.floor(SECOND) == b.1.segment.time.floor(SECOND)) {
        shard.feed(part);
        shard.fail_over();
    }
    let records = sorted(shard.finish(end_of(&sightings)));
    assert_eq!(sightings_in(&records), sightings.len());
    records
}

#[test]
fn a_port_reused_every_two_milliseconds_gives_one_whole_record_each_time() {
    let records = generations(1500, 2 * MS);
    assert_eq!(records.len(), 1500);
    for record in records {
        assert_eq!((record.handshake, record.ending), (Handshake::Complete, Ending::Fin));
        assert!(record.partial_reasons.is_empty());
    }
}

#[test]
fn reuse_so_fast_that_a_skewed_taps_copies_could_go_astray_is_marked() {
    // Each has its own record until the ports count as flooded, and one record then counts the rest.
    for count in [65, 300] {
        let records = generations(count, 80 * MICROSECOND);
        assert_eq!(records.len(), 65);
        assert!(records.iter().all(|record| record.partial_reasons.contains(PartialReason::Overflow)));
    }
}

#[test]
fn a_connection_that_is_closed_early_for_a_65th_is_marked_in_both_pieces() {
    let mut lasting = Endpoints::new(1, 7);
    let mut packets = lasting.establish(START, MS).to_vec();
    for number in 1..=64 {
        packets.extend(Endpoints::new(1, number << 25).establish(START + u64::from(number) * 10 * MS, MS));
    }
    packets.push(lasting.data(START + SECOND));
    let mut shard = Shard::new();
    shard.feed(&at_one_tap(packets));
    let records = sorted(shard.finish(START + 60 * SECOND));
    let is_marked = |record: &&Record| record.partial_reasons.contains(PartialReason::Overflow);
    let marked: Vec<_> = records.iter().filter(is_marked).map(|record| record.client_isn).collect();
    // The second piece took the place of one more.
    assert_eq!((records.len(), marked), (66, vec![Some(7), Some(1 << 25), None]));
}

/// The whole first pieces of a connection that a second tap shows `error` later than the first.
fn whole_records_with_a_clock_error(second_tap: u16, error: Micros, closes: bool) -> usize {
    let mut shard = Shard::new();
    shard.tracker.remember_closed(true);
    for (tap, start) in [(0, START), (second_tap, START + error)] {
        let mut ends = Endpoints::new(1, 7);
        shard.feed(&ends.establish(start, SECOND / 100).map(|packet| (tap, packet)));
        if closes {
            shard.feed(&ends.close(start + SECOND / 2).map(|packet| (tap, packet)));
        }
    }
    let records = shard.finish(START + error + 2 * IDLE);
    let first_pieces = records.iter().filter(|record| record.resumed_from.is_none());
    first_pieces.filter(|record| record.partial_reasons.is_empty()).count()
}

/// The first tap's record has left before the second tap's copies come, so only the second can be marked.
#[test]
fn a_tap_in_series_whose_clock_errs_by_over_the_timeout_gives_no_second_whole_record() {
    assert_eq!(whole_records_with_a_clock_error(1, IDLE / 2, false), 0);
    assert_eq!(
        whole_records_with_a_clock_error(1, 2 * IDLE, false),
        1,
        "one connection has two whole records"
    );
}

#[test]
fn a_clock_that_errs_by_over_the_timeout_doubles_no_closed_connection() {
    assert_eq!(whole_records_with_a_clock_error(0, 2 * IDLE, true), 2, "a device may always use one ISN");
    assert_eq!(
        whole_records_with_a_clock_error(1, 2 * IDLE, true),
        1,
        "one connection has two whole records"
    );
}

/// Connections close in several commits, and the deltas of the first are deleted before the second tap shows them.
#[test]
fn failovers_forget_no_closed_connection_that_a_wrong_clock_shows_again() {
    let mut shard = Shard::new();
    shard.tracker.remember_closed(true);
    for (tap, isn, round) in [(0, 7, 0), (1, 7, 1), (1, 1 << 30, 2)] {
        for number in 0..20 {
            let start = START + SECOND * (30 * round + number);
            let mut ends = Endpoints::new(number as _, isn);
            shard.feed(&ends.establish(start, SECOND / 100).map(|packet| (tap, packet)));
            shard.feed(&ends.close(start + SECOND / 2).map(|packet| (tap, packet)));
            shard.commit(start + SECOND);
            shard.fail_over();
        }
    }
    let records = shard.finish(START + 100 * SECOND);
    let whole = |round: u64| {
        let time = START + SECOND * (30 * round)..START + SECOND * (30 * round + 30);
        records.iter().filter(|own| time.contains(&own.first_seen) && own.partial_reasons.is_empty()).count()
    };
    assert_eq!([0, 1, 2].map(whole), [20, 0, 20]);
}
