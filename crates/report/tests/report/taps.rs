use crosstap_export::layout::minute_of;
use crosstap_export::summary::{HealthSample, MinuteDrops, NO_NAME, Summary, drops_file};
use crosstap_export::{Exporter, Labels, TapHealth, health_file, seal};
use crosstap_report::{Query, ReportKind, parse_time, report};
use crosstap_sink::roll_up;
use crosstap_testkit::{PushWhole, RecordMaker};
use crosstap_timing::{CaptureTime, HOUR, MICROSECOND, MILLISECOND, Micros, SECOND, SignedMicros};
use serde_json::json;

use crate::fixture::{Fixture, TAPS, options};

#[tokio::test]
async fn a_wrong_clock_stands_out_from_its_peers() {
    let fixture = Fixture::full().await;
    let rows = fixture.report(ReportKind::Taps, &Query::default()).await;
    for tap in 0..TAPS {
        let row = rows.iter().find(|row| row["tap"] == fixture.labels.tap_name(tap)).unwrap();
        let miss =
            (row["clock_offset_us"].as_i64().unwrap() - i64::from(RecordMaker::clock_offset_us(tap))).abs();
        assert!(miss <= row["clock_error_us"].as_i64().unwrap() && miss < 1000, "{row}");
    }
}

#[tokio::test]
async fn a_corrected_clock_has_no_margin_since_its_delays_may_be_from_before_the_correction() {
    let fixture = Fixture::full().await;
    let before = fixture.report(ReportKind::Taps, &Query::default()).await;
    let (tap, site) = (before[0]["tap"].as_str().unwrap().into(), before[0]["site"].as_str().unwrap().into());
    let clock_correction = Some(SignedMicros::from_micros(31_000));
    let health = TapHealth { tap, site, clock_correction, ..TapHealth::default() };
    fixture.publish(&[health_file("n1-corrected", fixture.records[0].last_seen, &[health])]).await;
    let rows = fixture.report(ReportKind::Taps, &Query::default()).await;
    let (corrected, others): (Vec<_>, Vec<_>) = rows.iter().partition(|row| row["tap"] == before[0]["tap"]);
    assert_eq!(
        json!([corrected[0]["clock_offset_us"], corrected[0]["clock_error_us"]]),
        json!([31_000, null])
    );
    assert!(others.iter().all(|row| row["clock_error_us"].is_i64()), "{others:?}");
}

#[tokio::test]
async fn a_correction_that_was_undone_is_not_shown_whichever_file_is_read_first() {
    for names in [["n1-a", "n1-b"], ["n1-b", "n1-a"]] {
        let fixture = Fixture::full().await;
        let before = fixture.report(ReportKind::Taps, &Query::default()).await;
        let (tap, site) = (before[0]["tap"].as_str().unwrap(), before[0]["site"].as_str().unwrap());
        for (name, (after_s, us)) in names.into_iter().zip([(0, 31_000), (10, 0)]) {
            let clock_correction = Some(SignedMicros::from_micros(us));
            let health =
                TapHealth { tap: tap.into(), site: site.into(), clock_correction, ..TapHealth::default() };
            let time = fixture.records[0].last_seen.floor(60 * SECOND) + after_s * SECOND;
            fixture.publish(&[health_file(name, time, &[health])]).await;
        }
        let rows = fixture.report(ReportKind::Taps, &Query::default()).await;
        assert_eq!(
            rows.iter().find(|row| row["tap"] == tap).unwrap()["clock_offset_us"],
            before[0]["clock_offset_us"]
        );
    }
}

fn at(time: &str) -> CaptureTime {
    parse_time(&format!("2027-01-15 {time}")).unwrap()
}

/// A sample as versions 1 to 3 took it, with the agent's running totals.
async fn publish_old(fixture: &Fixture, tap: &str, sample: HealthSample) {
    let mut summary = Summary::default();
    let tap = summary.names.id(tap);
    summary.tables.health.row((tap, NO_NAME)).push(sample);
    let name = format!("n1-{}-{}", sample.time.as_micros(), summary.names.get(tap).unwrap());
    fixture.publish(&[summary.health_file(&name, minute_of(sample.time))]).await;
}

fn totals(time: &str, total: u64, lag: Option<Micros>) -> HealthSample {
    HealthSample { time: at(time), gap: total * MILLISECOND, refused: Some(0), dropped: Some(total), lag }
}

/// What a leader knows of tap `a`'s feed in a minute: its refusals, and its drops if it tells them.
async fn publish_drops(fixture: &Fixture, time: &str, feed: u64, refused: u64, dropped: Option<u64>) {
    let tap = TapHealth { tap: "a".into(), ..TapHealth::default() };
    let drops =
        [(feed, MinuteDrops { refused, dropped: dropped.unwrap_or(0), is_told: dropped.is_some() })].into();
    fixture
        .publish(&[drops_file(&format!("n-{}", at(time).as_micros()), minute_of(at(time)), [(&tap, &drops)])])
        .await;
}

async fn refused_and_dropped(fixture: &Fixture, line: &str) -> serde_json::Value {
    let row = &fixture.report(ReportKind::Taps, &options(&line.replace('T', "2027-01-15T"))).await[0];
    json!([row["refused"], row["dropped"]])
}

#[tokio::test]
async fn drops_are_the_highest_count_of_each_feed_and_minute_however_often_they_are_written() {
    let fixture = Fixture::empty();
    for (time, feed, refused, dropped) in [
        ("08:00:10", 1, 0, 5),
        ("08:00:20", 1, 2, 9),
        ("08:00:30", 1, 1, 7),
        ("08:00:40", 2, 1, 1),
        ("08:01", 2, 0, 30),
    ] {
        publish_drops(&fixture, time, feed, refused, Some(dropped)).await;
    }
    for is_rolled_up in [false, true] {
        if is_rolled_up {
            roll_up(&fixture.sink).await.unwrap();
            publish_drops(&fixture, "08:00:50", 1, 2, Some(9)).await;
        }
        assert_eq!(refused_and_dropped(&fixture, "--to T08:01").await, json!([3, 10]));
        assert_eq!(refused_and_dropped(&fixture, "--from T08:01").await, json!([0, 30]));
        assert_eq!(refused_and_dropped(&fixture, "").await, json!([3, 40]));
    }
}

#[tokio::test]
async fn a_range_across_the_upgrade_adds_the_old_totals_rise_to_the_stored_drops() {
    let fixture = Fixture::empty();
    publish_old(&fixture, "a", totals("08:00", 3, None)).await;
    publish_old(&fixture, "a", totals("08:00:50", 7, Some(Micros::ZERO))).await;
    let sample =
        TapHealth { tap: "a".into(), gap: 7 * MILLISECOND, lag: Some(Micros::ZERO), ..TapHealth::default() };
    fixture.publish(&[health_file("n", at("08:01:10"), &[sample])]).await;
    publish_drops(&fixture, "08:01:10", 1, 1, Some(20)).await;
    assert_eq!(refused_and_dropped(&fixture, "").await, json!([1, 24]));
    assert_eq!(refused_and_dropped(&fixture, "--from T08:01").await, json!([1, 20]));
}

#[tokio::test]
async fn feed_health_is_what_the_totals_gained_within_the_range() {
    let fixture = Fixture::empty();
    publish_old(&fixture, "quiet", totals("08:00", 0, None)).await;
    for (time, total, lag_ms) in [
        ("08:00:10", 5, 100),
        ("08:00:50", 7, 3000),
        ("08:01:10", 17, 200),
        ("08:01:20", 19, 400),
        ("08:01:50", 19, 0),
        ("08:02:00", 23, 0),
    ] {
        let sample =
            HealthSample { gap: total * 2 * MILLISECOND, ..totals(time, total, Some(lag_ms * MILLISECOND)) };
        publish_old(&fixture, "quiet", sample).await;
        // A new leader has not heard from the agent yet.
        let unheard =
            TapHealth { tap: "quiet".into(), site: "dc1".into(), gap: sample.gap, ..TapHealth::default() };
        fixture
            .publish(&[health_file(
                &format!("n2-{}", at(time).as_micros()),
                at(time) + MICROSECOND,
                &[unheard],
            )])
            .await;
    }
    roll_up(&fixture.sink).await.unwrap();
    for (line, expected) in [
        ("", json!([3000, 46, 0, 23])),
        ("--from 2027-01-15T07:00", json!([3000, 46, 0, 23])),
        ("--from 2027-01-15T08:01 --to 2027-01-15T08:02", json!([400, 24, 0, 12])),
        ("--from 2027-01-15T08:02", json!([0, 8, 0, 4])),
    ] {
        let row = &fixture.report(ReportKind::Taps, &options(line)).await[0];
        assert_eq!(
            json!([row["max_lag_ms"], row["feed_gap_ms"], row["refused"], row["dropped"]]),
            expected,
            "{line}"
        );
        assert_eq!(json!([row["site"], row["connections"], row["clock_offset_us"]]), json!(["dc1", 0, null]));
    }
}

#[tokio::test]
async fn a_range_counts_a_new_taps_first_drops_and_those_since_an_outage() {
    let fixture = Fixture::empty();
    for (tap, time, total) in [("old", "08:19:50", 10), ("new", "08:30:01", 5), ("old", "08:30:01", 13)] {
        publish_old(&fixture, tap, totals(time, total, None)).await;
    }
    let rows = fixture.report(ReportKind::Taps, &options("--from 2027-01-15T08:20")).await;
    let dropped: Vec<_> = rows.iter().map(|row| json!([row["tap"], row["dropped"]])).collect();
    assert_eq!(dropped, [json!(["new", 5]), json!(["old", 3])]);
}

#[tokio::test]
async fn totals_from_before_the_oldest_minute_are_not_booked_on_it() {
    let fixture = Fixture::empty();
    let gained_after = async |time: &str, total, lag| {
        publish_old(&fixture, "a", totals(time, total, lag)).await;
        let row = &fixture.report(ReportKind::Taps, &options("")).await[0];
        json!([row["feed_gap_ms"], row["dropped"]])
    };
    assert_eq!(gained_after("00:00:08", 500, Some(Micros::ZERO)).await, json!([null, null]));
    assert_eq!(gained_after("00:00:18", 503, Some(Micros::ZERO)).await, json!([null, null]));
    assert_eq!(gained_after("00:00:00", 499, None).await, json!([4, 4]), "the minute's opening sample");
}

#[tokio::test]
async fn drops_are_null_while_a_pipe_does_not_tell_them() {
    let (old, new) = (Fixture::empty(), Fixture::empty());
    let shown_after = async |time: &str, refused: Option<u64>, dropped| {
        publish_old(&old, "a", HealthSample { refused, dropped, ..totals(time, 0, Some(Micros::ZERO)) })
            .await;
        if let Some(refused) = refused {
            publish_drops(&new, time, 1, refused, dropped).await;
        }
        let shown = refused_and_dropped(&old, "").await;
        assert_eq!(refused_and_dropped(&new, "").await, shown);
        shown[1].as_u64()
    };
    assert_eq!(shown_after("08:00:51", Some(0), Some(0)).await, Some(0));
    assert_eq!(shown_after("08:01:01", None, None).await, Some(0), "a leader that has not heard the agent");
    assert_eq!(shown_after("08:01:11", Some(0), None).await, None);
    assert_eq!(shown_after("08:01:21", Some(0), Some(7)).await, Some(7));
}

/// A sink with one tap's totals at those times of day.
async fn sampled(samples: &[(&str, u64)]) -> Fixture {
    let fixture = Fixture::empty();
    for &(time, total) in samples {
        publish_old(&fixture, "a", totals(time, total, Some(Micros::ZERO))).await;
    }
    fixture
}

async fn dropped(fixture: &Fixture, from: &str, to: &str) -> Option<u64> {
    let line = format!("--from 2027-01-15T{from} --to 2027-01-15T{to}");
    let row = &fixture.report(ReportKind::Taps, &options(&line)).await[0];
    assert_eq!(row["feed_gap_ms"], row["dropped"]);
    row["dropped"].as_u64()
}

#[tokio::test]
async fn what_was_gained_while_no_sample_reached_the_sink_is_booked_on_no_single_minute() {
    let outage = sampled(&[("08:00:10", 0), ("08:00:20", 1), ("08:01:10", 17), ("08:01:50", 17)]).await;
    assert_eq!(dropped(&outage, "08:00", "08:01").await, None);
    assert_eq!(dropped(&outage, "08:01", "08:02").await, None);
    assert_eq!(dropped(&outage, "08:00", "08:02").await, Some(17));
    let harmless = sampled(&[("08:00:10", 0), ("08:00:20", 1), ("08:01:10", 1), ("08:01:20", 4)]).await;
    assert_eq!(dropped(&harmless, "08:00", "08:01").await, Some(1));
    assert_eq!(dropped(&harmless, "08:01", "08:02").await, Some(3));
}

#[tokio::test]
async fn a_later_run_leaves_a_finished_ones_totals_as_they_were() {
    let runs = sampled(&[("08:00:10", 0), ("08:00:20", 7), ("11:00:10", 0)]).await;
    assert_eq!(dropped(&runs, "08:00", "09:00").await, Some(7));
}

/// `feed_gap_ms` in the minutes 08:00, 08:01 and 08:02, and in all three, of a tap with these gaps. The leader
/// takes its samples and writes its openings at the given seconds. All times count from 08:00.
async fn gaps_by_minute(gaps_ms: &[(u64, u64)], sampled_s: &[u64]) -> [u64; 4] {
    let (fixture, start) = (Fixture::empty(), parse_time("2027-01-15 08:00").unwrap());
    let mut exporter = Exporter::new(fixture.labels.clone());
    gaps_ms
        .iter()
        .for_each(|&(from, to)| exporter.note_gap(0, start + from * MILLISECOND..start + to * MILLISECOND));
    fixture.publish(&seal("n1", vec![exporter.cut()])).await;
    let mut gap = Micros::ZERO;
    for &second in sampled_s {
        let is_opening = second % 60 == 0;
        if !is_opening {
            gap = gaps_ms.iter().map(|&(from, to)| (second * 1000).clamp(from, to) - from).sum::<u64>()
                * MILLISECOND;
        }
        let (tap, lag) = (fixture.labels.tap_name(0).to_owned(), (!is_opening).then_some(Micros::ZERO));
        let health = TapHealth { tap, gap, lag, ..TapHealth::default() };
        fixture.publish(&[health_file(&format!("n1-{second}"), start + second * SECOND, &[health])]).await;
    }
    let mut totals = [0; 4];
    for (total, (from, to)) in totals.iter_mut().zip([(0, 1), (1, 2), (2, 3), (0, 3)]) {
        let query = options(&format!("--from 2027-01-15T08:0{from} --to 2027-01-15T08:0{to}"));
        let rows = fixture.report(ReportKind::Taps, &query).await;
        *total = rows.first().and_then(|row| row["feed_gap_ms"].as_u64()).unwrap_or(u64::MAX);
    }
    totals
}

#[tokio::test]
async fn a_gap_that_begins_in_a_minutes_last_seconds_is_not_denied_there() {
    let stall = gaps_by_minute(&[(44_000, 84_000)], &[0, 34, 44, 60, 84, 114, 120, 124, 174]).await;
    assert_eq!(stall, [16_000, 24_000, 0, 40_000]);
    let steady = [0, 4, 54, 60, 64, 114, 120, 124, 174];
    assert_eq!(gaps_by_minute(&[(55_000, 58_000)], &steady).await, [3000, 0, 0, 3000]);
    assert_eq!(gaps_by_minute(&[(30_000, 150_000)], &steady).await, [30_000, 60_000, 30_000, 120_000]);
    for cut_short in [&steady[..8], &[0, 4, 54, 60, 64, 104, 114, 120], &[0, 4, 54, 60, 64, 104, 114]] {
        assert_eq!(gaps_by_minute(&[(30_000, 120_000)], cut_short).await[..2], [30_000, 60_000]);
    }
    let brief = [(10_000, 10_250), (56_000, 56_250), (70_000, 70_001)];
    assert_eq!(gaps_by_minute(&brief, &steady).await, [500, 1, 0, 501]);
}

#[tokio::test]
async fn a_lone_sample_from_before_a_reset_of_the_time_is_no_gain() {
    let reset = sampled(&[("08:00:01", 0), ("08:00:11", 0), ("08:00:15", 10), ("08:00:21", 0)]).await;
    assert_eq!(dropped(&reset, "08:00", "08:01").await, None);

    // The cluster's total of gaps outlasts the reset, so there the old sample is the lower one.
    let reset = sampled(&[("08:00:45", 50), ("08:00:55", 10), ("08:01:05", 52)]).await;
    publish_old(&reset, "a", totals("08:01", 50, None)).await;
    assert_eq!(dropped(&reset, "08:01", "08:02").await, Some(2));
}

#[tokio::test]
async fn a_total_that_falls_is_null_unless_a_new_cluster_began() {
    let times = ["08:00:01", "08:00:11", "08:00:15", "08:00:21", "08:00:25", "08:00:31"];
    for totals in [[0, 10, 0, 10, 10, 10], [0, 10, 0, 12, 0, 14], [0, 10, 0, 2, 12, 14]] {
        let fixture = sampled(&Vec::from_iter(times.into_iter().zip(totals))).await;
        assert_eq!(dropped(&fixture, "08:00", "08:01").await, None);
    }
    let clusters = sampled(&[("08:00:01", 0), ("08:00:11", 10), ("08:05:11", 3)]).await;
    publish_old(&clusters, "a", totals("08:05", 0, None)).await;
    assert_eq!(dropped(&clusters, "08:00", "08:06").await, Some(13));
}

#[test]
fn times_are_read_in_their_usual_forms() {
    let noon = CaptureTime::from_secs(1_800_014_400);
    for text in [
        "2027-01-15T12:00:00Z",
        "2027-01-15 12:00",
        "2027-01-15T12:00Z",
        "2027-01-15 13:00:00+01",
        "2027-01-15T13:00+01:00",
    ] {
        assert_eq!(parse_time(text), Ok(noon), "{text}");
    }
    assert_eq!(parse_time("2027-01-15T12:00:00.25Z"), Ok(noon + 250 * MILLISECOND));
    assert_eq!(parse_time("2027-01-15"), Ok(noon - 12 * HOUR));
    assert!(parse_time("2h").unwrap() < parse_time("15m").unwrap());
    for text in ["15/01/2027", "1800014400", "1969-12-31", "", "15M", "18446744073709551615s1000ms"] {
        assert!(parse_time(text).is_err(), "{text}");
    }
}

#[tokio::test]
async fn a_tap_that_changes_site_within_a_commit_keeps_its_connections() {
    let (steady, moved) = (Fixture::full().await, Fixture::empty());
    let mut taps = RecordMaker::new(3, TAPS).tap_names_and_sites();
    taps[0].1 = "annex".into();
    let mut exporter = Exporter::new(moved.labels.clone());
    let (before, after) = moved.records.split_at(4000);
    before.iter().for_each(|record| exporter.push_whole(record));
    exporter.set_labels(Labels::new(taps, moved.labels.groups().clone()).into());
    after.iter().for_each(|record| exporter.push_whole(record));
    moved.publish(&seal("n1", vec![exporter.cut()])).await;

    for kind in [ReportKind::Handshakes, ReportKind::Loss] {
        assert_eq!(
            moved.report(kind, &options("--by tap")).await,
            steady.report(kind, &options("--by tap")).await
        );
    }
    let sites = moved.report(ReportKind::Handshakes, &options("--by site")).await;
    let at_annex = after.iter().filter(|record| record.c2s.taps.contains(&0) || record.s2c.taps.contains(&0));
    let whole = at_annex
        .filter(|record| record.partial_scope() != Some(crosstap_record::PartialScope::OwnTaps))
        .count();
    assert_eq!(sites.iter().find(|row| row["site"] == "annex").unwrap()["connections"], whole);
    let former = RecordMaker::new(3, TAPS).tap_names_and_sites().remove(0).1;
    let at_former =
        moved.report(ReportKind::Handshakes, &options(&format!("--by site --site {former}"))).await;
    assert_eq!(
        at_former[0]["connections"],
        sites.iter().find(|row| row["site"] == *former).unwrap()["connections"]
    );
}

#[tokio::test]
async fn a_site_that_all_its_taps_leave_within_a_commit_can_be_asked_for() {
    let moved = Fixture::empty();
    let mut taps = RecordMaker::new(3, TAPS).tap_names_and_sites();
    let former = taps[0].1.clone();
    taps.iter_mut().for_each(|(_, site)| *site = "annex".into());
    let mut exporter = Exporter::new(moved.labels.clone());
    // Every minute has records from before and after, and so lists the taps with their later site.
    moved.records.iter().for_each(|record| exporter.push_whole(record));
    exporter.set_labels(Labels::new(taps, moved.labels.groups().clone()).into());
    moved.records.iter().for_each(|record| exporter.push_whole(record));
    moved.publish(&seal("n1", vec![exporter.cut()])).await;
    let rows = moved.report(ReportKind::Handshakes, &options(&format!("--by site --site {former}"))).await;
    assert_eq!(rows[0]["site"], *former);
}

#[tokio::test]
async fn a_site_is_not_given_what_its_tap_saw_at_another() {
    let fixture = Fixture::empty();
    for (minute, site) in [(0, "oslo"), (1, "oslo"), (2, "bergen"), (3, "bergen")] {
        let taps = [("moved", site), ("fixed", "bodo")].map(|(tap, site)| TapHealth {
            tap: tap.into(),
            site: site.into(),
            ..TapHealth::default()
        });
        let time = parse_time(&format!("2027-01-15 08:0{minute}:10")).unwrap();
        fixture.publish(&[health_file(&format!("n1-{minute}"), time, &taps)]).await;
    }
    for (kind, line, is_refused) in [
        (ReportKind::Loss, "--site bergen", true),
        (ReportKind::Taps, "--site oslo", true),
        (ReportKind::Gaps, "--site bergen", true),
        (ReportKind::Asymmetry, "--site bergen", true),
        (ReportKind::Loss, "--site bergen --by link", true),
        (ReportKind::Loss, "--site bergen --from 2027-01-15T08:02", true),
        (ReportKind::Loss, "--site bergen --from 2027-01-15T08:03", false),
        (ReportKind::Loss, "--site oslo --to 2027-01-15T08:02", false),
        (ReportKind::Loss, "--site bergen --by site", false),
        (ReportKind::Loss, "--site bergen --by minute", false),
        (ReportKind::Loss, "--site bodo", false),
        (ReportKind::Loss, "", false),
    ] {
        let error = report(&fixture.sink, kind, &options(line)).await.err().map(|error| error.to_string());
        assert_eq!(error.is_some(), is_refused, "{line}: {error:?}");
        assert!(error.is_none_or(|error| error.contains("tap moved") && error.contains("08:02")));
    }
}

#[tokio::test]
async fn a_range_whose_traffic_outlasts_the_samples_has_unknown_gaps_and_drops() {
    let fixture = Fixture::full().await;
    let tap = [TapHealth { tap: "a".into(), lag: Some(SECOND), ..TapHealth::default() }];
    for (time, expected) in [("08:00:10", json!([null, null, null])), ("08:05:10", json!([0, 0, 0]))] {
        fixture.publish(&[health_file("n", at(time), &tap)]).await;
        publish_drops(&fixture, time, 1, 0, Some(0)).await;
        let row = &fixture.report(ReportKind::Taps, &Query::default()).await[0];
        assert_eq!(json!([row["feed_gap_ms"], row["refused"], row["dropped"]]), expected);
    }
}
