use std::time::Duration;

use crosstap_record::{PartialReason, Record};
use crosstap_timing::{CaptureTime, MICROSECOND, SECOND};
use crosstap_verify::{Fault, Measure, Options, Report, check_records};

use crate::{perfect_records, traffic};

/// Checks perfect records after `change`, which gets a long connection's record taken out of the rest.
fn check_with(options: Options, change: impl FnOnce(Record) -> Vec<Record>) -> Report {
    let traffic = traffic();
    let mut records = perfect_records(&traffic);
    let long =
        |r: &Record| r.c2s.sightings > 9 && r.s2c.sightings > 9 && r.last_seen > r.first_seen + 5 * SECOND;
    let record = records.swap_remove(records.iter().position(long).unwrap());
    records.extend(change(record));
    check_records(&records, &traffic, options)
}

fn check(change: impl FnOnce(Record) -> Vec<Record>) -> Report {
    check_with(Options::default(), change)
}

fn edited(edit: impl FnOnce(&mut Record)) -> impl FnOnce(Record) -> Vec<Record> {
    |mut record| {
        edit(&mut record);
        vec![record]
    }
}

/// Two pieces that add up, four seconds apart.
fn halves(record: Record, partial: [bool; 2]) -> Vec<Record> {
    let mut pieces = vec![record.clone(), record];
    pieces[0].last_seen = pieces[0].first_seen;
    pieces[1].first_seen += 4 * SECOND;
    (pieces[0].c2s.sightings, pieces[0].c2s.sighted_bytes, pieces[0].s2c) = (1, 0, Default::default());
    pieces[1].c2s.sightings -= 1;
    pieces[1].resumed_from = Some(pieces[0].first_seen);
    for (piece, _) in pieces.iter_mut().zip(partial).filter(|(_, partial)| *partial) {
        piece.partial_reasons.insert(PartialReason::Evicted);
    }
    pieces
}

#[track_caller]
fn caught(report: Report, fault: Fault) {
    assert!(!report.passed() && report.faults(fault) == 1, "{report}");
    assert!(report.to_string().ends_with("FAILED"));
}

#[test]
fn perfect_records_pass() {
    let report = check(|record| vec![record]);
    assert!(report.passed() && report.exact > 500 && report.exact == report.connections, "{report}");
    assert_eq!(
        (report.all.sightings, report.all.sighted_bytes),
        (report.true_sightings, report.true_sighted_bytes)
    );
}

#[test]
fn lost_repeated_and_invented_records_fail() {
    caught(check(|_| vec![]), Fault::Missing);
    caught(check(|record| vec![record.clone(), record]), Fault::Split);
    let stranger = |record: Record| Record { client: "192.0.2.1:9".parse().unwrap(), ..record };
    caught(check(|record| vec![record.clone(), stranger(record)]), Fault::Extra);
    let early = |record: Record| Record { first_seen: record.first_seen - MICROSECOND, ..record };
    caught(check(|record| vec![record.clone(), early(record)]), Fault::Extra);
}

#[test]
fn a_count_or_tap_that_is_off_by_one_fails() {
    caught(check(edited(|record| record.c2s.sightings -= 1)), Fault::Counts);
    caught(check(edited(|record| record.s2c.sighted_bytes += 1)), Fault::Counts);
    caught(check(edited(|record| record.s2c.taps[0] ^= 1)), Fault::Counts);
    caught(check(edited(|record| record.s2c.taps.extend([500, 501, 502]))), Fault::Counts);
    caught(check(edited(|record| std::mem::swap(&mut record.c2s, &mut record.s2c))), Fault::Counts);
}

#[test]
fn swapped_roles_fail_unless_guessed() {
    let swap = |guessed| {
        edited(move |record| {
            std::mem::swap(&mut record.c2s, &mut record.s2c);
            std::mem::swap(&mut record.client, &mut record.server);
            record.roles_guessed = guessed;
        })
    };
    caught(check(swap(false)), Fault::Roles);
    assert!(check(swap(true)).passed());
}

#[test]
fn pieces_need_partial_marks_or_a_long_silence() {
    caught(check(|record| halves(record, [false, false])), Fault::Split);
    caught(check(|record| halves(record, [true, false])), Fault::Split);
    let report = check(|record| halves(record, [true, true]));
    assert!(report.passed() && report.in_pieces == 1 && report.all.partial == 2, "{report}");
    let impatient = Options { idle_timeout: Duration::from_secs(4), ..Options::default() };
    assert!(check_with(impatient, |record| halves(record, [false, false])).passed());
}

#[test]
fn a_later_piece_must_name_the_first_and_keep_its_roles_and_isn() {
    let impatient = Options { idle_timeout: Duration::from_secs(4), ..Options::default() };
    let later = |options, edit: fn(&mut Record)| {
        check_with(options, |record| {
            let mut pieces = halves(record, [false, false]);
            edit(&mut pieces[1]);
            pieces
        })
    };
    let report = later(impatient, |_| {});
    assert!(report.passed() && report.counted == report.connections, "{report}");
    caught(later(impatient, |piece| piece.resumed_from = Some(CaptureTime::from_micros(1))), Fault::Chain);
    caught(later(impatient, |piece| piece.client_isn = None), Fault::Chain);
    caught(later(impatient, |piece| piece.roles_guessed = true), Fault::Chain);

    let report = later(impatient, |piece| piece.resumed_from = None);
    assert_eq!((report.faults(Fault::NotResumed), report.counted), (1, report.connections + 1));
    let forgetful = Options { resume_window: Duration::from_secs(4), ..impatient };
    let report = later(forgetful, |piece| piece.resumed_from = None);
    assert_eq!((report.miscounted(), report.forgotten), (0, 1));
}

#[test]
fn new_connections_taken_for_the_last_on_their_port_fail() {
    let traffic = traffic();
    let mut records = perfect_records(&traffic);
    for pair in records.chunk_by_mut(|a, b| a.client == b.client).filter(|same| same.len() > 1) {
        pair[1].resumed_from = Some(pair[0].first_seen);
        (pair[1].client_isn, pair[1].roles_guessed) = (pair[0].client_isn, pair[0].roles_guessed);
    }
    let report = check_records(&records, &traffic, Options::default());
    assert!(!report.passed() && report.counted + report.faults(Fault::WronglyResumed) == report.connections);
}

#[test]
fn only_a_gap_lets_a_partial_record_fall_short() {
    let off_by = |change: i64, partial: bool| {
        edited(move |record| {
            record.c2s.sightings = record.c2s.sightings.strict_add_signed(change);
            if partial {
                record.partial_reasons.insert(PartialReason::TapGap);
            }
        })
    };
    let gaps = Options { gaps: true, ..Options::default() };
    caught(check(off_by(-1, true)), Fault::Counts);
    caught(check_with(gaps, off_by(-1, false)), Fault::Counts);
    caught(check_with(gaps, off_by(1, true)), Fault::Counts);
    let report = check_with(gaps, off_by(-1, true));
    assert!(report.passed() && report.excused == 1);
    assert!(!check_records([], &traffic(), gaps).passed());
}

#[test]
fn two_connections_of_one_port_in_one_record_fail() {
    let traffic = traffic();
    let mut records = perfect_records(&traffic);
    let first = records.windows(2).position(|pair| pair[0].client == pair[1].client).unwrap();
    let second = records.remove(first + 1);
    records[first].c2s.sightings += second.c2s.sightings;
    records[first].s2c.sightings += second.s2c.sightings;
    caught(check_records(&records, &traffic, Options::default()), Fault::Missing);
}

#[test]
fn inferred_columns_are_reported_without_failing() {
    let report = check(edited(|record| {
        record.c2s.retransmissions = record.c2s.retransmissions.map(|count| count + 3);
        record.rtt_min_us = Some(10_000_000);
    }));
    assert!(report.passed());
    assert_eq!(report.agreement(Measure::Retransmissions).error, 3);
    assert_eq!(report.rtt_close + 1, report.with_rtt);
}

#[test]
fn unwatched_excuses_nothing_unless_feeds_had_gaps() {
    let split = |record| {
        let mut pieces = halves(record, [false; 2]);
        pieces.iter_mut().for_each(|piece| piece.partial_reasons.insert(PartialReason::Unwatched));
        pieces
    };
    caught(check(split), Fault::Split);
    let report = check_with(Options { gaps: true, ..Options::default() }, split);
    assert!(report.passed() && report.sampled.partial == 2, "{report}");
}
