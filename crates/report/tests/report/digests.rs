//! Long reports give the same answers from digests as from the minutes' own files.

use std::net::Ipv4Addr;

use clap::ValueEnum;
use crosstap_export::layout::{RECORDS, SUMMARIES, abandoned_path, minute_of, summary_minute};
use crosstap_export::summary::{MinuteDrops, PausedShard, drops_file};
use crosstap_export::{Exporter, FileCounts, TapHealth, health_file, seal};
use crosstap_record::{Fate, LinkBooking, Passage, Record, TrackerOutput};
use crosstap_report::text::Value;
use crosstap_report::{ReportKind, ReportTable, report};
use crosstap_sink::{Digester, digest_all, note_misdated, open_page, roll_up, stretches, withdraw_digests};
use crosstap_testkit::PushWhole;
use crosstap_timing::{CaptureTime, MICROSECOND, MILLISECOND, MINUTE, SECOND};

use crate::fixture::{Fixture, options};

/// Friday, 2027-01-15 08:00.
const START: CaptureTime = CaptureTime::from_secs(1_800_000_000);

/// Traffic from 08:00 to 08:35 and from 12:00 to 12:05. Tap 2 is missing from 08:08 to 08:13, and the link from tap 0 to
/// tap 1 is dead from 08:17 to 08:23. A shard is paused from 08:15 to 08:28.
async fn morning() -> Fixture {
    let fixture = Fixture::empty();
    for (minute, records) in (0..35).chain(240..245).zip(fixture.records.chunks(100)) {
        let (time, mut exporter) = (START + minute * MINUTE, Exporter::new(fixture.labels.clone()));
        for (record, turn) in records.iter().zip(0..) {
            let last_seen = time + turn % 60 * SECOND;
            let record = &Record { first_seen: time, last_seen, ..record.clone() };
            let fate = match minute {
                17..23 => Fate::Stopped { since: time },
                _ => Fate::Crossed { until: last_seen },
            };
            let passage = Passage { packets: 1, segments: 1, fate, ..Passage::between(0, 1) };
            let passages = [[passage][..].into(), Default::default()];
            exporter.push_whole(record);
            exporter.book_links(&LinkBooking { record, passages, rtt: Default::default(), scope: None });
        }
        if (8..13).contains(&minute) {
            exporter.note_gap(2, time..time + MINUTE);
        }
        if (15..28).contains(&minute) {
            exporter.note_pause(PausedShard { shard: 3, of: 4 }, time..time + MINUTE);
        }
        let tap = [TapHealth {
            tap: "dc3-tap01".into(),
            site: "dc3".into(),
            lag: Some(minute * 7 % 31 * MILLISECOND),
            gap: (minute.clamp(7, 12) - 7) * MINUTE,
            ..TapHealth::default()
        }];
        let drops = [(1, MinuteDrops { refused: minute, dropped: 2, is_told: true })].into();
        let mut files = seal(&format!("n1-0-1-{minute}"), vec![exporter.cut()]);
        files.push(health_file("sample", time + MINUTE - MICROSECOND, &tap));
        files.push(drops_file("drops", minute_of(time), [(&tap[0], &drops)]));
        fixture.publish(&files).await;
    }
    fixture
}

async fn answers(fixture: &Fixture) -> Vec<ReportTable> {
    let others = [
        (ReportKind::Loss, "--by hour"),
        (ReportKind::Rtt, "--by week --site dc1"),
        (ReportKind::Links, "--by day --link dc1-tap01>dc2-tap01"),
        (ReportKind::Loss, "--by group --established"),
    ];
    let mut tables = Vec::new();
    for (kind, line) in ReportKind::value_variants().iter().map(|&kind| (kind, "")).chain(others) {
        for range in [
            "",
            "--from 2027-01-15T08:10 --to 2027-01-15T12:03",
            "--from 2027-01-15T04:00 --to 2027-01-15T08:20",
        ] {
            tables.push(report(&fixture.sink, kind, &options(&format!("{line} {range}"))).await.unwrap());
        }
    }
    tables
}

async fn digests(fixture: &Fixture) -> Vec<String> {
    let files = fixture.sink.entries("summaries/2027-01-15").await.unwrap().files;
    files.into_iter().filter(|path| !path.ends_with(".listed")).collect()
}

#[tokio::test]
async fn digests_change_no_answer_even_when_they_are_damaged() {
    let fixture = morning().await;
    let expected = answers(&fixture).await;
    let notes = Vec::from_iter(expected.iter().flat_map(|table| &table.notes).cloned()).concat();
    assert!(
        notes.contains("was dead from 2027-01-15T08:17") && notes.contains("missing from 2027-01-15T08:08"),
        "{notes}"
    );
    assert_eq!(
        fixture.report(ReportKind::Loss, &options("--by week")).await[0]["week"],
        "2027-01-11T00:00:00.000000Z"
    );

    digest_all(&fixture.sink, u64::MAX).await.unwrap();
    let paths = digests(&fixture).await;
    assert_eq!(paths.len(), 5 + 2 + 2 + 1);
    answers(&fixture).await.iter().zip(&expected).for_each(|(table, expected)| assert_eq!(table, expected));

    for path in paths {
        fixture.sink.put(&path, "damaged".into()).await.unwrap();
    }
    assert_eq!(report(&fixture.sink, ReportKind::Asymmetry, &options("")).await.unwrap(), expected[0]);
}

/// A cluster digests no span at its sink's oldest end.
async fn begin_a_day_earlier(fixture: &Fixture) {
    fixture.publish(&[health_file("first", START - 1440 * MINUTE, &[])]).await;
}

async fn digest_as_a_leader(fixture: &Fixture) {
    let mut digester = Digester::default();
    for _ in 0..8 {
        digester.step(&fixture.sink, minute_of(START) + 2000).await.unwrap();
    }
}

/// Deletes the files of `minutes` after 08:00, and returns the page of counts that shows their loss.
async fn lose(fixture: &Fixture, minutes: std::ops::Range<u64>) -> crosstap_export::ExportFile {
    let mut counts = FileCounts::default();
    for minute in minutes {
        for root in [RECORDS, SUMMARIES] {
            let folder = crosstap_export::layout::minute_folder(root, minute_of(START) + minute);
            fixture.sink.list(&folder).await.unwrap().iter().for_each(|path| counts.add_file(path));
            std::fs::remove_dir_all(fixture.sink.location(&folder)).unwrap();
        }
    }
    open_page("n1", 0, &counts)
}

async fn long_report_names_a_loss(fixture: &Fixture) -> bool {
    let table = report(&fixture.sink, ReportKind::Loss, &options("--by total")).await.unwrap();
    !table.problems.is_empty()
}

#[tokio::test]
async fn no_digest_hides_a_part_that_has_lost_all_its_files() {
    let fixture = morning().await;
    begin_a_day_earlier(&fixture).await;
    fixture.publish(&[lose(&fixture, 10..20).await]).await;
    assert!(long_report_names_a_loss(&fixture).await);
    digest_as_a_leader(&fixture).await;
    assert!(long_report_names_a_loss(&fixture).await && !digests(&fixture).await.is_empty());
}

#[tokio::test]
async fn no_digest_hides_what_has_yet_to_be_copied_into_a_new_sink() {
    let fixture = morning().await;
    let old_counts = lose(&fixture, 0..5).await;
    digest_as_a_leader(&fixture).await;
    begin_a_day_earlier(&fixture).await;
    fixture.publish(&[old_counts]).await;
    assert!(long_report_names_a_loss(&fixture).await && !digests(&fixture).await.is_empty());
}

#[tokio::test]
async fn a_digest_is_withdrawn_if_a_loss_shows_only_after_it_was_made() {
    let fixture = morning().await;
    begin_a_day_earlier(&fixture).await;
    let counts = lose(&fixture, 12..15).await;
    digest_all(&fixture.sink, u64::MAX).await.unwrap();
    fixture.publish(&[counts]).await;
    digest_as_a_leader(&fixture).await;
    assert!(long_report_names_a_loss(&fixture).await);
}

#[tokio::test]
async fn a_leader_digests_the_whole_of_a_sound_day_with_empty_hours() {
    let fixture = morning().await;
    begin_a_day_earlier(&fixture).await;
    digest_as_a_leader(&fixture).await;
    assert_eq!(digests(&fixture).await.len(), 5 + 2 + 2 + 1);
}

#[tokio::test]
async fn late_and_abandoned_traffic_shows_once_the_writer_has_come_round() {
    let (fixture, mut digester) = (morning().await, Digester::default());
    begin_a_day_earlier(&fixture).await;
    let mut go_round = async || {
        for _ in 0..7 {
            digester.step(&fixture.sink, minute_of(START) + 2000).await.unwrap();
        }
    };
    let total = async |range| {
        fixture.report(ReportKind::Loss, &options(&format!("--by total {range}"))).await.remove(0)
    };
    go_round().await;
    let short = "--from 2027-01-15T08:00 --to 2027-01-15T09:00";
    let before = [total("").await, total(short).await];

    fixture.publish(&fixture.commits()[0]).await;
    let (at_once, outdated) = (total("").await, digests(&fixture).await);
    assert_ne!(total(short).await, before[1]);
    go_round().await;
    assert!(total("").await == at_once && digests(&fixture).await != outdated);
    let gain = |now: serde_json::Value, at: usize| {
        now["packets"].as_u64().unwrap() - before[at]["packets"].as_u64().unwrap()
    };
    assert_eq!(gain(total("").await, 0), gain(total(short).await, 1));

    fixture.sink.put(&abandoned_path(minute_of(START)), "".into()).await.unwrap();
    go_round().await;
    assert!(before[0]["retransmitted_pct"].is_f64() && total("").await["retransmitted_pct"].is_null());
    assert_eq!(digests(&fixture).await.len(), 4 + 1 + 1);
}

#[tokio::test]
async fn a_long_report_counts_a_late_summary_once_its_writer_has_withdrawn_the_digests() {
    let fixture = morning().await;
    digest_all(&fixture.sink, u64::MAX).await.unwrap();
    let total = async || report(&fixture.sink, ReportKind::Loss, &options("--by total")).await.unwrap();
    let before = total().await;
    let late = &fixture.commits()[0];
    fixture.publish(late).await;
    for minute in late.iter().filter_map(|file| summary_minute(&file.path)) {
        withdraw_digests(&fixture.sink, minute).await.unwrap();
    }
    let after = total().await;
    assert!(after != before, "the late summary is missed");
    digest_all(&fixture.sink, u64::MAX).await.unwrap();
    assert_eq!(total().await, after);
}

#[tokio::test]
async fn a_long_report_counts_a_summary_that_was_copied_into_the_sink() {
    let [plain, digested] = [morning().await, morning().await];
    let total = async |fixture: &Fixture| fixture.report(ReportKind::Loss, &options("--by total")).await;
    digest_all(&digested.sink, u64::MAX).await.unwrap();
    assert_eq!(total(&digested).await, total(&plain).await);
    for fixture in [&plain, &digested] {
        fixture.publish(&fixture.commits()[0]).await;
    }
    assert_eq!(total(&digested).await, total(&plain).await, "a digest hides the copied summary");
}

/// Ten minutes with 4,200 connections that fail and as many that are timed, to `servers` a minute that are each in a /24
/// of their own. The first timed one of 08:05 is the slowest, and its server has no other.
async fn many_servers(servers: u32) -> Fixture {
    let fixture = Fixture::empty();
    let find = |is_wanted: fn(&Record) -> bool| {
        fixture.records.iter().find(|record| record.partial_scope().is_none() && is_wanted(record)).unwrap()
    };
    let [failed, timed] = [find(|own| own.handshake.is_attempt()), find(|own| own.rtt_mean_us.is_some())];
    for minute in 0..10 {
        let (time, mut exporter) =
            (START + u64::from(minute) * MINUTE, Exporter::new(fixture.labels.clone()));
        for turn in 0..4200 {
            let (address, mean) = match (minute, turn) {
                (5, 0) => (SLOWEST.parse().unwrap(), 80_000),
                _ => (
                    Ipv4Addr::from_bits((1 << 30) + ((minute * servers + turn % servers) << 8)),
                    50_000 + turn,
                ),
            };
            let [failed, mut timed] = [failed, timed].map(|record| Record {
                server: (address, 443).into(),
                first_seen: time,
                last_seen: time,
                ..record.clone()
            });
            timed.rtt_mean_us = Some(mean);
            [failed, timed].iter().for_each(|record| exporter.push_whole(record));
        }
        fixture.publish(&seal(&format!("n1-0-1-{minute}"), vec![exporter.cut()])).await;
    }
    fixture.publish(&[health_file("end", START + 300 * MINUTE, &[])]).await;
    fixture
}

const SLOWEST: &str = "192.0.2.1";

#[tokio::test]
async fn the_slowest_server_leads_among_any_number_and_digests_change_no_ranking() {
    // They fit a digest, only a minute, and not even that.
    for servers in [50, 600, 2100] {
        let fixture = many_servers(servers).await;
        let rankings = async || {
            let questions = [
                (ReportKind::Rtt, "server"),
                (ReportKind::Handshakes, "server"),
                (ReportKind::Handshakes, "prefix"),
            ];
            let ask = async |(kind, by)| report(&fixture.sink, kind, &options(&format!("--by {by}"))).await;
            futures::future::try_join_all(questions.map(ask)).await.unwrap()
        };
        let expected = rankings().await;
        assert_eq!(expected[0].rows[0][0], Value::Text(SLOWEST.into()), "{servers}");
        let says_so = expected[0].notes.concat().contains("only the leading servers");
        assert_eq!(says_so, expected[0].rows.len() <= 10 * servers as usize, "{servers}");
        digest_all(&fixture.sink, u64::MAX).await.unwrap();
        assert!(!digests(&fixture).await.is_empty() && rankings().await == expected, "{servers}");
    }
}

#[tokio::test]
async fn a_long_report_reads_just_the_digests_whose_files_are_unchanged() {
    let (fixture, start) = (morning().await, minute_of(START));
    digest_all(&fixture.sink, u64::MAX).await.unwrap();
    let digested = async || {
        let all = stretches(&fixture.sink, 0..u64::MAX, u64::MAX, |_| true).await.unwrap().into_iter();
        Vec::from_iter(all.filter(|stretch| stretch.digest.is_some()).map(|stretch| stretch.minutes.count()))
    };
    assert_eq!(digested().await, [1440]);
    fixture.sink.put(&abandoned_path(start + 12), "".into()).await.unwrap();
    assert_eq!(digested().await, [10, 10, 10, 360]);
}

/// A listing would find the file in the stray folder, and so shows that it was made.
#[tokio::test]
async fn a_long_report_lists_just_the_hours_whose_folders_have_changed_even_if_their_times_are_put_back() {
    let (fixture, start) = (morning().await, minute_of(START));
    let folder = |minute| {
        std::path::PathBuf::from(
            fixture.sink.location(&crosstap_export::layout::minute_folder("summaries", minute)),
        )
    };
    let stray = folder(start + 2).join("stray");
    std::fs::create_dir(&stray).unwrap();
    digest_all(&fixture.sink, u64::MAX).await.unwrap();
    if !fixture.sink.list("summaries").await.unwrap().iter().any(|path| path.ends_with(".listed")) {
        return crosstap_testkit::skip("this file system gives no stamps");
    }
    let digested = async || {
        let all = stretches(&fixture.sink, 0..u64::MAX, u64::MAX, |_| true).await.unwrap().into_iter();
        Vec::from_iter(all.filter(|stretch| stretch.digest.is_some()).map(|stretch| stretch.minutes.count()))
    };
    std::fs::write(stray.join("file"), "").unwrap();
    assert_eq!(digested().await, [1440]);
    let modified = folder(start + 12).metadata().unwrap().modified().unwrap();
    fixture.sink.put(&abandoned_path(start + 12), "".into()).await.unwrap();
    std::fs::File::open(folder(start + 12)).unwrap().set_modified(modified).unwrap();
    assert_eq!(digested().await, [10, 10, 360]);
}

#[tokio::test]
async fn gaps_that_a_wrong_clock_dated_ahead_are_forgotten_and_later_ones_in_those_minutes_count() {
    for is_merged in [false, true] {
        let fixture = morning().await;
        let merge = async || {
            if is_merged {
                roll_up(&fixture.sink).await.unwrap();
                digest_all(&fixture.sink, u64::MAX).await.unwrap();
            }
        };
        let gaps = async || fixture.report(ReportKind::Gaps, &options("")).await.len();
        let packets =
            async || fixture.report(ReportKind::Loss, &options("--by total")).await[0]["packets"].clone();
        merge().await;
        let before = (gaps().await, packets().await);
        note_misdated(&fixture.sink, minute_of(START)).await.unwrap();
        assert_eq!((before.0, gaps().await, packets().await), (1, 0, before.1));

        let mut exporter = Exporter::new(fixture.labels.clone());
        exporter.note_gap(1, START + 9 * MINUTE..START + 10 * MINUTE);
        fixture.publish(&seal("n1-0-2-1", vec![exporter.cut()])).await;
        merge().await;
        assert_eq!(gaps().await, 1);
    }
}

#[tokio::test]
async fn a_late_gap_gives_the_same_answers_beside_digests_and_hides_no_dead_link() {
    let (plain, digested) = (morning().await, morning().await);
    digest_all(&digested.sink, u64::MAX).await.unwrap();
    let before = answers(&plain).await;
    for fixture in [&plain, &digested] {
        crate::late_gaps::publish(fixture, &[crate::late_gaps::late_gap(1, 1030..1200, 21)]).await;
    }
    let after = answers(&plain).await;
    assert!(after != before && after == answers(&digested).await);
    let notes = Vec::from_iter(after.iter().flat_map(|table| &table.notes).cloned()).concat();
    assert!(notes.contains("was dead from 2027-01-15T08:17"), "{notes}");
}
