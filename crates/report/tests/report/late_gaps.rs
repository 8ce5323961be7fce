//! Gaps that were found after their records had left.

use crosstap_export::{Exporter, seal};
use crosstap_record::{LateGap, PartialReason, PartialScope, Path, Record};
use crosstap_report::{JoinLimits, ReportKind, find_records};
use crosstap_sink::{WalkOrder, list_late_gaps};
use crosstap_timing::{CaptureTime, MINUTE, SECOND};
use futures::TryStreamExt;
use serde_json::Value;

use crate::fixture::{Fixture, options};
use crate::joined::{joined_rows, sink_with_pieces};

const START: CaptureTime = CaptureTime::from_secs(1_800_000_000);

/// A gap of `tap` in these seconds, which is found in the minute before `found_minute`.
pub fn late_gap(tap: u16, seconds: std::ops::Range<u64>, found_minute: u64) -> LateGap {
    let (from, to) = (START + seconds.start * SECOND, START + seconds.end * SECOND);
    LateGap {
        tap,
        missing: from..to,
        last_seen: from - 18 * SECOND..START + found_minute * MINUTE,
        began_before: to + 18 * SECOND,
        picked_up_before: to + 60 * SECOND,
        retried_before: to + 40 * SECOND,
    }
}

pub async fn publish(fixture: &Fixture, gaps: &[LateGap]) {
    let mut exporter = Exporter::new(fixture.labels.clone());
    gaps.iter().for_each(|gap| exporter.note_late_gap(gap));
    fixture.publish(&seal("n1-0-99", vec![exporter.cut()])).await;
}

/// Gaps that overlap, at one tap and at several.
pub fn several() -> [LateGap; 3] {
    [late_gap(3, 80..90, 4), late_gap(3, 130..131, 3), late_gap(7, 85..100, 3)]
}

/// The records that pass, each as its `last_seen`, reasons and missing taps, and the number of problems.
async fn marks(fixture: &Fixture, filter: &str) -> (Vec<(CaptureTime, u16, Vec<String>)>, usize) {
    let search = find_records(&fixture.sink, options(filter), WalkOrder::OldestFirst).unwrap();
    let (found, mut rows): (Vec<_>, _) = (search.try_collect().await.unwrap(), Vec::new());
    for found in &found {
        rows.extend(found.records.iter().map(|record| marks_of(record, &found.labels)));
    }
    rows.sort();
    (rows, found.iter().map(|found| found.problems.len()).sum())
}

fn marks_of(record: &Record, labels: &crosstap_export::Labels) -> (CaptureTime, u16, Vec<String>) {
    let taps = labels.sorted_by_name(&record.missing_taps);
    (
        record.last_seen,
        record.partial_reasons.0,
        taps.iter().map(|&tap| labels.tap_name(tap).into()).collect(),
    )
}

#[tokio::test]
async fn a_look_up_and_its_filters_see_the_marks_of_late_gaps_and_other_records_stay_whole() {
    let fixture = Fixture::full().await;
    publish(&fixture, &several()).await;
    let mut marked = fixture.records.clone();
    marked.iter_mut().for_each(|record| record.mark_late(&several()));
    let untouched = |record: &Record| !(START + 62 * SECOND..START + 4 * MINUTE).contains(&record.last_seen);
    let changed = Vec::from_iter(marked.iter().zip(&fixture.records).filter(|(new, old)| new != old));
    assert!(changed.len() > 2000 && !changed.iter().any(|(record, _)| untouched(record)));
    type Passes = fn(&Record) -> bool;
    let filters: [(&str, Passes); 5] = [
        ("", |_| true),
        ("--partial", |record| !record.partial_reasons.is_empty()),
        ("--partial-scope own_taps", |record| record.partial_scope() == Some(PartialScope::OwnTaps)),
        ("--partial-scope origin", |record| record.partial_scope() == Some(PartialScope::Origin)),
        ("--partial --from 2027-01-15T08:01:00Z --to 2027-01-15T08:01:30Z", |record| {
            !record.partial_reasons.is_empty()
                && (START + MINUTE..START + 90 * SECOND).contains(&record.last_seen)
        }),
    ];
    for (filter, passes) in filters {
        let passing = marked.iter().filter(|record| passes(record));
        let mut expected = Vec::from_iter(passing.map(|record| marks_of(record, &fixture.labels)));
        expected.sort();
        assert!(!expected.is_empty() && marks(&fixture, filter).await == (expected, 0), "{filter}");
    }
}

#[tokio::test]
async fn a_joined_row_is_of_other_taps_if_the_late_tap_saw_none_of_its_pieces() {
    let mut fixture = Fixture::empty();
    let is_plain = |record: &&Record| record.path == Path::Symmetric && record.partial_reasons.is_empty();
    let mut first = fixture.records.iter().find(is_plain).unwrap().clone();
    (first.first_seen, first.last_seen) = (START, START + SECOND);
    (first.c2s.taps, first.s2c.taps) = ([1].into_iter().collect(), [2].into_iter().collect());
    let time = START + 2 * MINUTE;
    let mut later = Record { resumed_from: Some(START), first_seen: time, last_seen: time, ..first.clone() };
    later.s2c.taps = later.c2s.taps.clone();
    fixture.records = vec![first, later];
    fixture.publish(&fixture.commits().concat()).await;
    for (tap, scope) in [(5, "other_taps"), (2, "own_taps")] {
        publish(&fixture, &[late_gap(tap, 50..60, 3)]).await;
        let rows = joined_rows(&fixture, "--partial", JoinLimits::default()).await;
        assert_eq!((rows.len(), &rows[0]["partial_scope"]), (1, &scope.into()));
        let reason = Value::from(PartialReason::EarlierTapGap.as_str());
        assert_eq!(rows[0]["partial_reasons"].as_array().unwrap().contains(&reason), tap == 2);
    }
}

#[tokio::test]
async fn a_damaged_late_gap_is_a_problem_of_its_minutes_only() {
    let fixture = sink_with_pieces().await;
    publish(&fixture, &[late_gap(3, 80..90, 2)]).await;
    let (path, _) = list_late_gaps(&fixture.sink, 0..u64::MAX).await.unwrap().remove(0);
    let text = String::from_utf8(fixture.sink.get(&path).await.unwrap().into()).unwrap();
    fixture.sink.put(&path, text.replace("08:01", "08:00").into()).await.unwrap();
    assert_eq!(marks(&fixture, "").await.1, 1);
    assert_eq!(marks(&fixture, "--from 2027-01-15T08:02:00Z").await.1, 0);
    let report = crosstap_report::report(&fixture.sink, ReportKind::Loss, &options("")).await.unwrap();
    assert!(report.problems[0].location.ends_with(&path), "{:?}", report.problems);
}

#[tokio::test]
async fn reports_leave_out_what_the_tap_saw_around_a_late_gap_and_keep_the_other_minutes() {
    let fixture = Fixture::full().await;
    let tap = fixture.labels.tap_name(3);
    let of_tap = format!("--by minute --tap {tap}");
    let ask = async |query: &str| fixture.report(ReportKind::Asymmetry, &options(query)).await;
    let before = [ask("--by minute").await, ask(&of_tap).await];
    publish(&fixture, &[late_gap(3, 80..90, 2)]).await;
    let after = [ask("--by minute").await, ask(&of_tap).await];
    let number = |row: &Value, column: &str| row[column].as_i64().unwrap();
    let seen = number(&before[1][1], "connections");
    for (before, after) in before.iter().zip(&after) {
        assert_eq!((&before[..1], &before[2..]), (&after[..1], &after[2..]));
        let (before, after) = (&before[1], &after[1]);
        assert_eq!(number(after, "connections"), number(before, "connections") - seen);
        assert_eq!(number(after, "partial"), number(before, "partial") + seen);
        assert_eq!(number(after, "other_taps"), number(after, "connections"));
        assert_eq!((number(after, "one_way"), &after["missing_taps"][0]), (0, &tap.into()));
    }
    assert!(seen > 50 && after[1][1]["asymmetric_pct"].is_null());
    let taps = fixture.report(ReportKind::Taps, &options("")).await;
    assert!(taps.iter().all(|row| row["made_partial"].is_null() == (row["tap"] == tap)));
}
