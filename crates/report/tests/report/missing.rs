//! What reports say while a tap is missing or retired.

use crosstap_export::layout::{SUMMARIES, abandoned_path, minute_folder, minute_of, minute_start};
use crosstap_export::summary::{Wanted, summary_path};
use crosstap_export::{Exporter, TapHealth, health_file, seal};
use crosstap_record::{Direction, Handshake, PartialReason, Path, Record};
use crosstap_report::text::TextFormat;
use crosstap_report::{ReportKind, parse_time, report};
use crosstap_sink::{Pace, Progress, read_minute};
use crosstap_testkit::PushWhole;
use crosstap_timing::{CaptureTime, MINUTE};
use serde_json::{Value, json};

use crate::fixture::{Fixture, options};

const MISSING: u16 = 1;

fn at(time: &str) -> CaptureTime {
    parse_time(&format!("2027-01-15 {time}")).unwrap()
}

/// An established connection that lost one segment in a hundred, with its directions at these taps.
fn connection(fixture: &Fixture, time: &str, c2s: &[u16], s2c: &[u16]) -> Record {
    let direction = |taps: &[u16]| match taps {
        [] => Direction::default(),
        _ => Direction { packets: 100, retransmissions: Some(1), taps: taps.into(), ..Direction::default() },
    };
    Record {
        first_seen: at(time),
        last_seen: at(time),
        handshake: Handshake::Inferred,
        path: match s2c {
            [] => Path::OneWay,
            _ if s2c == c2s => Path::Symmetric,
            _ => Path::Asymmetric,
        },
        partial_reasons: Default::default(),
        missing_taps: Default::default(),
        c2s: direction(c2s),
        s2c: direction(s2c),
        ..fixture.records[0].clone()
    }
}

fn in_gap(mut record: Record) -> Record {
    record.partial_reasons.insert(PartialReason::TapGap);
    record.missing_taps.push(MISSING);
    record
}

/// Half of the connections come back through a tap that is missing from 08:01:10 to 08:03:05. In the last minute
/// of that, no tap saw anything.
async fn with_a_tap_down() -> Fixture {
    let fixture = Fixture::empty();
    let mut exporter = Exporter::new(fixture.labels.clone());
    let lone_syn = Record {
        handshake: Handshake::Unanswered,
        path: Path::NoReply,
        ..connection(&fixture, "08:02:30", &[0], &[])
    };
    let records = [
        connection(&fixture, "08:00:10", &[0], &[0]),
        connection(&fixture, "08:00:10", &[0], &[MISSING]),
        in_gap(connection(&fixture, "08:01:05", &[0], &[MISSING])),
        in_gap(connection(&fixture, "08:02:30", &[0], &[0])),
        in_gap(connection(&fixture, "08:02:30", &[0], &[])),
        in_gap(lone_syn),
    ];
    records.iter().for_each(|record| exporter.push_whole(record));
    exporter.note_gap(MISSING, at("08:01:10")..at("08:03:05"));
    fixture.publish(&seal("n1-0-1", vec![exporter.cut()])).await;
    fixture
}

fn column(rows: &[Value], name: &str) -> Value {
    rows.iter().map(|row| row.get(name).expect(name).clone()).collect()
}

async fn printed(fixture: &Fixture, kind: ReportKind, line: &str, format: TextFormat) -> String {
    let (table, mut text) = (report(&fixture.sink, kind, &options(line)).await.unwrap(), Vec::new());
    assert_eq!(table.problems, []);
    table.print(&mut text, format, None).unwrap();
    String::from_utf8(text).unwrap()
}

#[tokio::test]
async fn loss_uses_what_whole_taps_saw_and_is_null_where_there_is_none() {
    let rows = with_a_tap_down().await.report(ReportKind::Loss, &options("--by minute")).await;
    assert_eq!(column(&rows, "connections"), json!([2, 0, 3, 0]));
    assert_eq!(column(&rows, "partial"), json!([0, 1, 0, 0]));
    assert_eq!(column(&rows, "other_taps"), json!([0, 0, 3, 0]));
    assert_eq!(column(&rows, "retransmitted_pct"), json!([1.0, null, 0.75, null]));
    assert_eq!(column(&rows, "handshake_retries"), json!([0, null, 1, null]));
    assert_eq!(column(&rows, "left_out_packets"), json!([0, 200, 0, 0]));
}

#[tokio::test]
async fn every_format_names_the_missing_tap_and_its_time() {
    let fixture = with_a_tap_down().await;
    let tap = fixture.labels.tap_name(MISSING);
    let (from, to) = ("2027-01-15T08:01:10.000000Z", "2027-01-15T08:03:05.000000Z");
    assert_eq!(
        fixture.report(ReportKind::Gaps, &options("")).await,
        [
            json!({"tap": tap, "site": "dc2", "state": "missing", "from": from, "to": to, "exact": true, "ongoing": false})
        ]
    );
    assert!(fixture.report(ReportKind::Gaps, &options("--site dc1")).await.is_empty());
    let note = format!("Tap {tap} was missing from 2027-01-15T08:01:10Z to 2027-01-15T08:03:05Z.\n");
    for kind in
        [ReportKind::Asymmetry, ReportKind::Loss, ReportKind::Rtt, ReportKind::Handshakes, ReportKind::Taps]
    {
        let row = &fixture.report(kind, &options("")).await[0];
        assert_eq!(
            json!([row["missing_taps"], row["missing_from"], row["missing_to"]]),
            json!([[tap], from, to])
        );
        let csv = printed(&fixture, kind, "", TextFormat::Csv).await;
        assert_eq!(csv.matches(&format!(",{tap},{from},{to},")).count(), csv.lines().count() - 1);
        assert!(printed(&fixture, kind, "", TextFormat::Table).await.contains(&note));
        assert!(
            !printed(&fixture, kind, "--to 2027-01-15T08:01", TextFormat::Table).await.contains("issing")
        );
    }
    let rows = fixture.report(ReportKind::Rtt, &options("--by minute")).await;
    assert_eq!(column(&rows, "missing_taps"), json!([[], [tap], [tap], [tap]]));
    let no_links = printed(&fixture, ReportKind::Loss, "--by link", TextFormat::Table).await;
    assert!(no_links.contains(&note) && no_links.contains("a link shows only"), "{no_links}");
}

#[tokio::test]
async fn conclusions_from_absence_are_undetermined() {
    let fixture = with_a_tap_down().await;
    let rows = fixture.report(ReportKind::Asymmetry, &options("--by minute --to 2027-01-15T08:03")).await;
    assert_eq!(column(&rows, "asymmetric_pct"), json!([50.0, null, null]));
    assert_eq!(column(&rows, "asymmetric_min_pct"), json!([50.0, 0.0, 0.0]));
    assert_eq!(column(&rows, "asymmetric_max_pct"), json!([50.0, 100.0, 100.0]));
    assert_eq!(json!([rows[2]["one_way"], rows[2]["no_reply"], rows[2]["undetermined"]]), json!([0, 0, 2]));

    let row = &fixture.report(ReportKind::Handshakes, &options("--by minute")).await[2];
    assert_eq!(json!([row["attempts"], row["unanswered"], row["maybe_unanswered"]]), json!([3, 0, 1]));
    assert_eq!(row["established_pct"], 200.0 / 3.0);
}

#[tokio::test]
async fn retiring_a_tap_does_not_make_its_routes_symmetric() {
    let fixture = Fixture::empty();
    let mut exporter = Exporter::new(fixture.labels.clone());
    for (time, back) in [("08:00", &[0][..]), ("08:00", &[MISSING]), ("08:01", &[0]), ("08:01", &[])] {
        exporter.push_whole(&connection(&fixture, time, &[0], back));
    }
    fixture.publish(&seal("n1-0-1", vec![exporter.cut()])).await;
    let tap = fixture.labels.tap_name(MISSING);
    let retired = TapHealth { tap: tap.into(), retired: true, ..TapHealth::default() };
    let remaining = TapHealth { tap: fixture.labels.tap_name(0).into(), ..TapHealth::default() };
    fixture.publish(&[health_file("n1-1", at("08:01:10"), &[retired, remaining])]).await;

    let rows = fixture.report(ReportKind::Asymmetry, &options("--by minute")).await;
    assert_eq!(column(&rows, "asymmetric_pct"), json!([50.0, null]));
    assert_eq!(column(&rows, "asymmetric_max_pct"), json!([50.0, 100.0]));
    assert_eq!(column(&rows, "retired_taps"), json!([[], [tap]]));
    let table = printed(&fixture, ReportKind::Asymmetry, "", TextFormat::Table).await;
    assert!(table.contains(&format!("Tap {tap} was retired since 2027-01-15T08:01:00Z.")), "{table}");
}

async fn commit(fixture: &Fixture, name: &str, records: &[Record]) {
    let mut exporter = Exporter::new(fixture.labels.clone());
    records.iter().for_each(|record| exporter.push_whole(record));
    fixture.publish(&seal(name, vec![exporter.cut()])).await;
}

#[tokio::test]
async fn a_biased_remainder_gives_no_rate_and_the_bounds_hold_the_truth() {
    let fixture = Fixture::empty();
    let timed = |time, back| Record {
        handshake_rtt_us: Some(900),
        rtt_min_us: Some(900),
        rtt_mean_us: Some(1000),
        rtt_max_us: Some(1100),
        rtt_samples: 3,
        ..connection(&fixture, time, &[0], &[back])
    };
    // Of 100 connections in each minute, so many come back through a tap that blinks.
    for (time, asymmetric) in [("08:00", 76), ("08:01", 11), ("08:02", 10)] {
        let records =
            [vec![in_gap(timed(time, MISSING)); asymmetric], vec![timed(time, 0); 100 - asymmetric]];
        commit(&fixture, &format!("n1-0-{asymmetric}"), &records.concat()).await;
    }
    for (kind, name, rate) in [
        (ReportKind::Asymmetry, "asymmetric_pct", json!(0.0)),
        (ReportKind::Loss, "retransmitted_pct", json!(1.0)),
        (ReportKind::Handshakes, "established_pct", json!(100.0)),
        (ReportKind::Rtt, "rtt_mean_us", json!(1000)),
        (ReportKind::Rtt, "rtt_base_us", json!(900)),
        (ReportKind::Rtt, "handshake_rtt_us", json!(900)),
    ] {
        let rows = fixture.report(kind, &options("--by minute")).await;
        assert_eq!(column(&rows, name), json!([null, null, rate]), "{name}");
    }
    let rows = fixture.report(ReportKind::Asymmetry, &options("--by minute")).await;
    assert_eq!(column(&rows, "asymmetric_min_pct"), json!([0.0, 0.0, 0.0]));
    assert_eq!(column(&rows, "asymmetric_max_pct"), json!([76.0, 11.0, 10.0]));
}

#[tokio::test]
async fn records_that_a_gap_marks_much_later_make_no_further_gap() {
    let fixture = with_a_tap_down().await;
    let gaps = fixture.report(ReportKind::Gaps, &options("")).await;
    let late =
        ["08:05:30", "08:06:30", "08:09:00"].map(|time| in_gap(connection(&fixture, time, &[0], &[0])));
    commit(&fixture, "n1-0-2", &late).await;
    assert_eq!(fixture.report(ReportKind::Gaps, &options("")).await, gaps);
    assert!(
        !printed(&fixture, ReportKind::Loss, "--from 2027-01-15T08:04", TextFormat::Table)
            .await
            .contains("issing")
    );
}

#[tokio::test]
async fn a_gap_has_no_end_until_the_cluster_is_past_it() {
    let fixture = with_a_tap_down().await;
    let tap = fixture.labels.tap_name(MISSING);
    let sample = async |time| {
        let health = TapHealth { tap: tap.into(), ..TapHealth::default() };
        fixture.publish(&[health_file(&format!("n1-{}", at(time).as_micros()), at(time), &[health])]).await;
    };
    let is_ongoing =
        async |line| fixture.report(ReportKind::Gaps, &options(line)).await[0]["ongoing"] == true;
    sample("08:02:58").await;
    assert!(is_ongoing("").await);
    let note =
        format!("Tap {tap} was missing since 2027-01-15T08:01:10Z and not back by 2027-01-15T08:03:05Z.");
    assert!(printed(&fixture, ReportKind::Loss, "", TextFormat::Table).await.contains(&note));
    sample("08:03:08").await;
    assert!(!is_ongoing("").await);
    assert!(is_ongoing("--to 2027-01-15T08:02").await, "the range's end is not the gap's");
}

#[tokio::test]
async fn a_gap_has_no_end_in_a_minute_that_has_no_sample_yet() {
    let fixture = with_a_tap_down().await;
    for (gaps_before, is_ongoing) in [("08:03:04", true), ("08:03:09", false)] {
        let progress = Progress { pace: Pace::OnTime, gaps_before: at(gaps_before), ..Progress::default() };
        progress.write(&fixture.sink).await.unwrap();
        let gaps = fixture.report(ReportKind::Gaps, &options("--from 2027-01-15T08:03")).await;
        assert_eq!(gaps[0]["ongoing"], is_ongoing, "{gaps:?}");
    }
}

#[tokio::test]
async fn a_gap_of_version_1_is_listed_beside_the_upgrades() {
    let fixture = Fixture::upgraded();
    for is_merged in [false, true] {
        if is_merged {
            let minute = minute_of(parse_time("2026-01-01 00:05").unwrap());
            let merged = read_minute(&fixture.sink, minute, Wanted::ALL).await.unwrap();
            std::fs::remove_dir_all(fixture.dir.path().join(minute_folder(SUMMARIES, minute))).unwrap();
            fixture.sink.put(&summary_path(minute, "all"), merged.encode(&[]).into()).await.unwrap();
        }
        let rows = fixture.report(ReportKind::Gaps, &options("")).await;
        assert_eq!(column(&rows, "tap"), json!(["dc2-tap2", "dc1-tap1", "dc2-tap2", "dc3-tap3", "dc4-tap4"]));
        assert_eq!(column(&rows, "exact"), json!([false, true, true, true, true]));
        assert_eq!(
            [&rows[0]["from"], &rows[0]["to"]],
            ["2026-01-01T00:05:00.000000Z", "2026-01-01T00:06:00.000000Z"]
        );
    }
}

#[tokio::test]
async fn the_first_releases_columns_keep_their_places() {
    let fixture = Fixture::empty();
    for (kind, line, released) in [
        (
            ReportKind::Asymmetry,
            "",
            "c2s_tap,s2c_tap,connections,symmetric,asymmetric,one_way,no_reply,asymmetric_pct,bytes,partial,",
        ),
        (ReportKind::Loss, "--by link", "upstream_tap,downstream_tap,lost_between_taps,directions,"),
        (
            ReportKind::Loss,
            "--by total",
            "connections,packets,retransmissions,retransmitted_pct,spurious,reordered,lost_before_tap,\
            lost_between_taps,lost_after_tap,capture_gaps,capture_gap_bytes,partial,lossy_links,",
        ),
        (
            ReportKind::Rtt,
            "--by minute",
            "minute,connections,measured,rtt_min_us,rtt_base_us,rtt_mean_us,rtt_max_us,handshake_rtt_us,partial,",
        ),
        (
            ReportKind::Handshakes,
            "",
            "tap,connections,attempts,established_pct,complete,inferred,refused,unanswered,half_open,midstream,partial,",
        ),
        (
            ReportKind::Taps,
            "",
            "tap,site,connections,packets,bytes,capture_gaps,made_partial,partial,max_lag_ms,feed_gap_ms,refused,\
            dropped,clock_offset_us,clock_error_us,",
        ),
    ] {
        let header = printed(&fixture, kind, line, TextFormat::Csv).await;
        assert!(header.starts_with(released), "{header}");
    }
}

#[tokio::test]
async fn a_gap_of_hours_without_any_traffic_is_whole_in_every_range() {
    let fixture = Fixture::empty();
    let mut exporter = Exporter::new(fixture.labels.clone());
    for time in ["02:59:10", "06:00:20"] {
        exporter.push_whole(&connection(&fixture, time, &[0], &[0]));
    }
    exporter.note_gap(MISSING, at("02:59:30")..at("06:00:05"));
    exporter.note_gap(2, at("02:59:40")..at("05:10"));
    fixture.publish(&seal("n1-0-1", vec![exporter.cut()])).await;
    for (from, to, expected) in [
        ("00:00", "09:00", &["02:59:30 06:00:05", "02:59:40 05:10:00"][..]),
        ("03:30", "04:00", &["02:59:30 04:00:00", "02:59:40 04:00:00"]),
        ("03:30", "04:30", &["02:59:30 04:30:00", "02:59:40 04:30:00"]),
        ("02:00", "03:00", &["02:59:30 03:00:00", "02:59:40 03:00:00"]),
        ("04:00", "07:00", &["02:59:30 06:00:05", "02:59:40 05:10:00"]),
        ("01:00", "02:00", &[]),
    ] {
        let line = format!("--from 2027-01-15T{from} --to 2027-01-15T{to}");
        let rows = fixture.report(ReportKind::Gaps, &options(&line)).await;
        let spell =
            |row: &Value| ["from", "to"].map(|end| row[end].as_str().unwrap()[11..19].to_owned()).join(" ");
        let (mut spells, mut expected) = (Vec::from_iter(rows.iter().map(spell)), expected.to_vec());
        spells.sort();
        expected.sort_unstable();
        assert_eq!(spells, expected, "{line}");
    }
}

#[tokio::test]
async fn a_gap_is_given_from_its_own_start_and_not_from_that_of_the_range() {
    // One worker passes the whole gap. Or each minute has its own, and so says nothing of earlier ones, as in version 3.
    for has_one_worker in [true, false] {
        let fixture = Fixture::empty();
        let mut exporter = Exporter::new(fixture.labels.clone());
        exporter.note_gap(MISSING, at("07:59:10")..at("07:59:20"));
        for start in (minute_of(at("07:59"))..minute_of(at("09:00"))).map(minute_start) {
            exporter.note_gap(MISSING, start.max(at("07:59:42"))..start + MINUTE);
            fixture.publish(&seal("n1-0-1", vec![exporter.cut()])).await;
            if !has_one_worker {
                exporter = Exporter::new(fixture.labels.clone());
            }
        }
        for (from, is_traced) in [("08:00", true), ("08:20", true), ("08:58", has_one_worker)] {
            let line = format!("--from 2027-01-15T{from} --to 2027-01-15T08:59");
            let since = if is_traced { "07:59:42Z and" } else { "08:28:00Z or earlier and" };
            let table = printed(&fixture, ReportKind::Loss, &line, TextFormat::Table).await;
            assert!(table.contains(&format!("missing since 2027-01-15T{since}")), "{table}");
            let gaps = fixture.report(ReportKind::Gaps, &options(&line)).await;
            assert_eq!(column(&gaps, "from"), json!([format!("2027-01-15T{}.000000Z", &since[..8])]));
            assert_eq!(gaps[0]["exact"], is_traced);
            assert_eq!(
                fixture.report(ReportKind::Taps, &options(&line)).await[0]["missing_from"],
                gaps[0]["from"]
            );
        }
    }
}

#[tokio::test]
async fn a_retirement_before_the_range_is_not_dated_to_its_start() {
    let fixture = Fixture::empty();
    let retired = TapHealth { tap: "old".into(), retired: true, ..TapHealth::default() };
    fixture.publish(&[health_file("n1-1", at("08:01:10"), &[retired])]).await;
    let table = printed(&fixture, ReportKind::Asymmetry, "--from 2027-01-15T08:01", TextFormat::Table).await;
    assert!(table.contains("2027-01-15T08:01:00Z or earlier"), "{table}");
}

/// Each set of routes is seen once with all taps there, and once with some missing from the second second on.
#[tokio::test]
async fn every_rows_bounds_hold_the_share_that_all_taps_would_have_shown() {
    type Route = (&'static [u16], &'static [u16]);
    let in_series: &[Route] = &[(&[0, 1], &[0, 1]), (&[0], &[1]), (&[0], &[2])];
    let apart: &[Route] = &[(&[1], &[1]), (&[1], &[1]), (&[0], &[2])];
    let between: &[Route] = &[(&[1], &[3]), (&[3], &[1]), (&[0], &[0])];
    for (routes, missing) in [(in_series, &[1][..]), (apart, &[1]), (between, &[1, 3])] {
        let (whole, blind) = (Fixture::empty(), Fixture::empty());
        let (before, after) =
            (connection(&whole, "08:00", &[0], &[1]), |c2s, s2c| connection(&whole, "08:00:30", c2s, s2c));
        let all = routes.iter().map(|(c2s, s2c)| after(c2s, s2c));
        commit(&whole, "n1-0-1", &Vec::from_iter(all.chain([before.clone()]))).await;
        let mut exporter = Exporter::new(blind.labels.clone());
        exporter.push_whole(&before);
        for &(c2s, s2c) in routes {
            let [c2s, s2c] = [c2s, s2c]
                .map(|taps| Vec::from_iter(taps.iter().copied().filter(|tap| !missing.contains(tap))));
            if !c2s.is_empty() {
                exporter.push_whole(&in_gap(connection(&whole, "08:00:30", &c2s, &s2c)));
            }
        }
        missing.iter().for_each(|&tap| exporter.note_gap(tap, at("08:00:01")..at("08:01")));
        blind.publish(&seal("n1-0-1", vec![exporter.cut()])).await;

        let narrowed = [format!("minute --tap {}", whole.labels.tap_name(1)), "minute --site dc2".into()];
        for by in ["total", "minute", "tap", "pair", "site", "group", &narrowed[0], &narrowed[1]] {
            let query = options(&format!("--by {by}"));
            let key =
                |row: &Value| ["tap", "c2s_tap", "s2c_tap", "site", "group"].map(|name| row[name].clone());
            let truths = whole.report(ReportKind::Asymmetry, &query).await;
            for row in blind.report(ReportKind::Asymmetry, &query).await {
                let Some(truth) = truths.iter().find(|truth| key(truth) == key(&row)) else { continue };
                let bounds = row["asymmetric_min_pct"].as_f64()..=row["asymmetric_max_pct"].as_f64();
                assert!(bounds.contains(&truth["asymmetric_pct"].as_f64()), "{by}: {row} for {truth}");
            }
        }
        if routes == apart {
            let pairs = blind
                .report(ReportKind::Asymmetry, &options(&format!("--tap {}", whole.labels.tap_name(2))))
                .await;
            assert_eq!(column(&pairs, "asymmetric_min_pct"), json!([100.0]), "both its taps were there");
        }
    }
}

#[tokio::test]
async fn a_minute_with_abandoned_traffic_is_noted_and_has_counts_but_no_rates() {
    let fixture = Fixture::empty();
    commit(&fixture, "n1-0-1", &["08:00", "08:01"].map(|time| connection(&fixture, time, &[0], &[0]))).await;
    for time in ["08:01", "08:02"] {
        fixture.sink.put(&abandoned_path(minute_of(at(time))), Default::default()).await.unwrap();
    }
    crosstap_sink::roll_up(&fixture.sink).await.unwrap();
    for (kind, rate) in [
        (ReportKind::Loss, "retransmitted_pct"),
        (ReportKind::Handshakes, "established_pct"),
        (ReportKind::Asymmetry, "asymmetric_max_pct"),
    ] {
        let rows = fixture.report(kind, &options("--by minute")).await;
        assert_eq!(column(&rows, "connections"), json!([1, 1, 0]));
        // The results of the earlier minute's handshakes may have been given up too.
        let nulls = [kind == ReportKind::Handshakes, true, true];
        assert_eq!(Vec::from_iter(rows.iter().map(|row| row[rate].is_null())), nulls);
        assert_eq!(column(&fixture.report(kind, &options("")).await, rate), json!([null]));
    }
    for kind in [ReportKind::Loss, ReportKind::Taps, ReportKind::Gaps] {
        let table = printed(&fixture, kind, "", TextFormat::Table).await;
        assert!(table.contains("2027-01-15 08:01 to 2027-01-15 08:02 was abandoned"), "{table}");
        assert!(
            !printed(&fixture, kind, "--to 2027-01-15T08:01", TextFormat::Table).await.contains("abandoned")
        );
    }
}

#[tokio::test]
async fn unwatched_records_are_used_and_a_note_says_why_some_are_undetermined() {
    let fixture = Fixture::empty();
    let unwatched = |mut record: Record| {
        record.partial_reasons.insert(PartialReason::Unwatched);
        Record { missing_taps: [0, MISSING][..].into(), ..record }
    };
    let lone_syn = Record {
        handshake: Handshake::Unanswered,
        path: Path::NoReply,
        ..connection(&fixture, "08:00", &[0], &[])
    };
    let answered = connection(&fixture, "08:00", &[0], &[MISSING]);
    commit(&fixture, "n1-0-1", &[answered, lone_syn].map(unwatched)).await;
    let row = &fixture.report(ReportKind::Asymmetry, &options("--by total")).await[0];
    let figures = ["connections", "partial", "asymmetric_pct", "maybe_no_reply"].map(|name| &row[name]);
    assert_eq!(json!(figures), json!([2, 0, 100.0, 1]));
    for (kind, is_noted) in
        [(ReportKind::Asymmetry, true), (ReportKind::Handshakes, true), (ReportKind::Loss, false)]
    {
        assert_eq!(printed(&fixture, kind, "", TextFormat::Table).await.contains("unwatched"), is_noted);
    }
}

#[tokio::test]
async fn a_commit_in_several_record_files_reads_as_it_does_in_one_and_misses_nothing() {
    let mut answers = Vec::new();
    for (part_bytes, record_files) in [(usize::MAX, 1), (1, 3)] {
        let fixture = Fixture::empty();
        let chunks = ["08:00:58", "08:01:01", "08:00:59"].map(|time| {
            let mut exporter = Exporter::new(fixture.labels.clone());
            exporter.push_whole(&connection(&fixture, time, &[0], &[0]));
            exporter.cut()
        });
        let files = crosstap_export::seal_in_parts("n1-a-0-1", chunks.into(), part_bytes);
        assert_eq!(files.iter().filter(|file| file.path.ends_with(".parquet")).count(), record_files);
        fixture.publish(&files).await;
        answers.push(printed(&fixture, ReportKind::Loss, "--by minute", TextFormat::Jsonl).await);
    }
    assert_eq!(answers[0], answers[1]);
}
