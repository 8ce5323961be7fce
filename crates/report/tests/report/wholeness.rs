//! Sinks with files that are damaged, missing, renamed or copied.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use crosstap_export::Problem;
use crosstap_export::layout::minute_of;
use crosstap_record::{Fate, LinkBooking, Passage, Record, RecordBatch, TrackerOutput};
use crosstap_report::text::Value;
use crosstap_report::{ReportKind, find_records, report};
use crosstap_sink::{Sink, WalkOrder, roll_up};
use crosstap_testkit::PushWhole;
use crosstap_timing::MINUTE;
use futures::TryStreamExt;

use crate::fixture::{Fixture, options};

const ALL: usize = 8400;
const RECORDS: &str = "connections/2027-01-15/08/02/n1-0-4.1m.parquet";
const SUMMARY: &str = "summaries/2027-01-15/08/02/n1-0-4.summary";
/// The records in those two.
const COMMIT: usize = 700;

/// How many records an answer has, and its problems.
type Answer = (usize, Vec<String>);

impl Fixture {
    fn path(&self, path: &str) -> PathBuf {
        self.dir.path().join(path)
    }

    fn texts(&self, mut problems: Vec<Problem>) -> Vec<String> {
        Problem::keep_first_of_each_file(&mut problems);
        problems.iter().map(|problem| problem.to_string().replace(&self.sink.location(""), "")).collect()
    }

    async fn reported(&self, range: &str) -> Answer {
        let table = report(&self.sink, ReportKind::Handshakes, &options(&format!("--by minute {range}")))
            .await
            .unwrap();
        let counts = table.rows.iter().flat_map(|row| table.columns.iter().zip(row)).map(|cell| match cell {
            (&("connections" | "partial"), &Value::Number(count)) => count as usize,
            _ => 0,
        });
        (counts.sum(), self.texts(table.problems))
    }

    async fn found(&self, range: &str) -> Answer {
        let search = find_records(&self.sink, options(range), WalkOrder::OldestFirst).unwrap();
        let found: Vec<_> = search.try_collect().await.unwrap();
        let count = found.iter().map(|found| found.records.len()).sum();
        (count, self.texts(found.into_iter().flat_map(|found| found.problems).collect()))
    }

    fn flip_a_bit(&self, path: &str) {
        let mut bytes = fs::read(self.path(path)).unwrap();
        bytes[100] ^= 1;
        fs::write(self.path(path), bytes).unwrap();
    }

    fn set_age(&self, path: &str, age: Duration) {
        fs::File::open(self.path(path)).unwrap().set_modified(SystemTime::now() - age).unwrap();
    }
}

#[track_caller]
fn assert_answer((count, problems): Answer, expected: usize, path: &str, words: &[&str]) {
    assert_eq!(count, expected, "{problems:?}");
    let is_it =
        |problem: &String| problem.starts_with(path) && words.iter().all(|word| problem.contains(word));
    assert!(problems.len() == 1 && is_it(&problems[0]), "{problems:#?}");
}

#[tokio::test]
async fn a_whole_sink_has_no_problems_in_any_range_despite_hidden_files() {
    let fixture = Fixture::full().await;
    fs::write(fixture.path(&RECORDS.replace("n1", "._n1")), "x").unwrap();
    fs::write(fixture.path(&SUMMARY.replace("n1", "._n1")), "x").unwrap();
    fs::create_dir(fixture.path("summaries/2027-01-15/08/1")).unwrap();
    assert_eq!([fixture.reported("").await, fixture.found("").await], [(ALL, vec![]), (ALL, vec![])]);
    for minute in 0..7 {
        let range = format!("--from 2027-01-15T08:0{minute} --to 2027-01-15T08:0{}", minute + 1);
        let (reported, found) = (fixture.reported(&range).await, fixture.found(&range).await);
        assert_eq!((reported.0, reported.1, found.1), (found.0, vec![], vec![]));
    }
}

#[tokio::test]
async fn a_damaged_file_is_named_with_its_minute_and_the_rest_is_answered() {
    let fixture = Fixture::full().await;
    fixture.flip_a_bit(SUMMARY);
    assert_answer(fixture.reported("").await, ALL - COMMIT, SUMMARY, &["checksum", "2027-01-15 08:02"]);
    fs::write(fixture.path(RECORDS), "PAR1").unwrap();
    assert_answer(fixture.found("").await, ALL - COMMIT, RECORDS, &["damaged", "2027-01-15 08:02"]);
}

#[tokio::test]
async fn a_damaged_roll_up_is_named_and_its_summaries_are_read_instead() {
    let fixture = Fixture::full().await;
    roll_up(&fixture.sink).await.unwrap();
    let paths = fixture.sink.list("summaries").await.unwrap();
    let path = paths.iter().find(|path| path.ends_with(".rollup")).unwrap();
    fixture.flip_a_bit(path);
    assert_answer(fixture.reported("").await, ALL, path, &["checksum"]);
}

#[tokio::test]
async fn a_copy_is_named_and_not_counted_whatever_it_is_called() {
    let fixture = Fixture::full().await;
    for (old, new) in [("n1-0-4", "Copy of n1-0-4"), ("n1-0-4", "n1-0-44"), ("08/02", "08/03")] {
        let [records, summary] = [RECORDS, SUMMARY].map(|path| path.replace(old, new));
        fs::copy(fixture.path(SUMMARY), fixture.path(&summary)).unwrap();
        assert_answer(fixture.reported("").await, ALL, &summary, &["copy"]);
        fs::remove_file(fixture.path(&summary)).unwrap();
        fs::copy(fixture.path(RECORDS), fixture.path(&records)).unwrap();
        assert_answer(fixture.found("").await, ALL, &records, &["copy"]);
        fs::remove_file(fixture.path(&records)).unwrap();
    }
}

#[tokio::test]
async fn a_missing_file_is_noticed_by_its_counterpart() {
    let fixture = Fixture::full().await;
    fs::rename(fixture.path(RECORDS), fixture.path("aside")).unwrap();
    assert_answer(fixture.found("").await, ALL - COMMIT, SUMMARY, &["record file is missing"]);
    fs::rename(fixture.path("aside"), fixture.path(RECORDS)).unwrap();
    fs::remove_file(fixture.path(SUMMARY)).unwrap();
    assert_answer(fixture.reported("").await, ALL - COMMIT, RECORDS, &["summary is missing", "08:02"]);
    assert_eq!(fixture.reported("--from 2027-01-15T08:03").await.1, [""; 0]);
}

#[tokio::test]
async fn a_minute_without_records_is_told_from_a_missing_summary_in_a_long_file() {
    let mut fixture = Fixture::empty();
    fixture.records.retain(|record| record.client.port() % 10 == 0 && minute_of(record.last_seen) % 60 != 2);
    let files = fixture.commits().concat();
    fixture.publish(&files).await;
    assert_eq!(fixture.reported("").await, (fixture.records.len(), vec![]));
    fs::remove_dir_all(fixture.path("summaries/2027-01-15/08/03")).unwrap();
    let left = fixture.records.iter().filter(|record| minute_of(record.last_seen) % 60 != 3).count();
    assert_answer(fixture.reported("").await, left, &files[0].path, &["summary is missing", "08:03"]);
}

#[tokio::test]
async fn the_documented_retention_is_no_problem() {
    let fixture = Fixture::full().await;
    roll_up(&fixture.sink).await.unwrap();
    for path in fixture.sink.list("summaries").await.unwrap().iter().filter(|path| path.ends_with(".summary"))
    {
        fixture.sink.delete(path).await.unwrap();
    }
    assert_eq!(fixture.found("").await, (ALL, vec![]));
    for folder in ["connections/long", "connections"] {
        fs::remove_dir_all(fixture.path(folder)).unwrap();
    }
    assert_eq!([fixture.reported("").await, fixture.found("").await], [(ALL, vec![]), (0, vec![])]);
}

#[tokio::test]
async fn record_files_that_expire_may_leave_their_folders_behind() {
    let fixture = Fixture::full().await;
    let is_old = |path: &&String| ["/08/00/", "/08/01/", "/long/"].iter().any(|folder| path.contains(folder));
    for path in fixture.sink.list("connections").await.unwrap().iter().filter(is_old) {
        fs::remove_file(fixture.path(path)).unwrap();
    }
    let names_the_oldest = |answer: &Answer| answer.1.iter().any(|problem| problem.contains("/08/00/"));
    assert!(names_the_oldest(&fixture.found("").await), "files that are not a day old have not expired");
    for path in fixture.sink.list("summaries").await.unwrap() {
        fixture.set_age(&path, Duration::from_hours(25));
    }
    let with_folders = fixture.found("").await;
    assert!(with_folders.0 < ALL && !names_the_oldest(&with_folders));
    for folder in ["connections/2027-01-15/08/00", "connections/2027-01-15/08/01", "connections/long"] {
        fs::remove_dir_all(fixture.path(folder)).unwrap();
    }
    assert_eq!(with_folders, fixture.found("").await);
    for path in fixture.sink.list("connections").await.unwrap() {
        fs::remove_file(fixture.path(&path)).unwrap();
    }
    assert_eq!(fixture.found("").await, (0, vec![]));
}

#[tokio::test]
async fn a_nodes_file_may_be_on_its_way_or_among_the_first_to_expire() {
    let fixture = Fixture::full().await;
    let mut exporter = crosstap_export::Exporter::new(fixture.labels.clone());
    exporter.push_whole(&fixture.records[2000]);
    let [records, summary] = crosstap_export::seal("n1-f6ae-3-17", vec![exporter.cut()]).try_into().unwrap();
    for (file, is_summary) in [(records, false), (summary, true)] {
        fixture.publish(std::slice::from_ref(&file)).await;
        assert_eq!(fixture.found("").await.1, [""; 0]);
        fixture.set_age(&file.path, Duration::from_secs(60));
        assert_eq!(fixture.found("").await.1.len(), 1);
        assert_eq!(fixture.reported("").await.1.is_empty(), is_summary, "a report needs no records");
        fixture.set_age(&file.path, Duration::from_hours(25));
        assert_eq!(fixture.found("").await.1.is_empty(), is_summary);
        fixture.sink.delete(&file.path).await.unwrap();
    }
}

#[tokio::test]
async fn a_summary_of_a_minute_without_records_is_no_problem_but_its_loss_is() {
    let fixture = Fixture::full().await;
    let record = fixture.records.iter().find(|record| minute_of(record.last_seen) % 60 == 2).unwrap();
    let booking = |minutes: i64| crosstap_record::Booking {
        time: record.last_seen.saturating_add_signed(MINUTE.signed() * minutes),
        ..crosstap_record::Booking::of(record)
    };
    let mut exporter = crosstap_export::Exporter::new(fixture.labels.clone());
    exporter.book(&booking(0));
    let alone = crosstap_export::seal("n8-0-1", vec![exporter.cut()]);
    exporter.write(&RecordBatch::from_iter([record.clone()]));
    [-2, 1, 2].into_iter().for_each(|minutes| exporter.book(&booking(minutes)));
    let files = crosstap_export::seal("n8-0-2", vec![exporter.cut()]);
    assert_eq!((alone.len(), files.len()), (1, 5));
    fixture.publish(&[&alone[..], &files].concat()).await;
    assert_eq!([fixture.reported("").await, fixture.found("").await], [(ALL + 4, vec![]), (ALL + 1, vec![])]);

    for (file, minute) in [(&files[1], 0), (&files[3], 3), (&files[4], 4)] {
        let range = format!("--from 2027-01-15T08:0{minute} --to 2027-01-15T08:0{}", minute + 1);
        let (whole, problems) = fixture.reported(&range).await;
        assert_eq!(problems, [""; 0]);
        fs::remove_file(fixture.path(&file.path)).unwrap();
        let words = ["is missing", &format!("08:0{minute}")];
        assert_answer(fixture.reported(&range).await, whole - 1, &files[0].path, &words);
        assert_answer(fixture.reported("").await, ALL + 3, &files[0].path, &words);
        assert_eq!(fixture.found("").await.1, [""; 0], "a look-up needs no such summary");
        fixture.publish(std::slice::from_ref(file)).await;
    }
    roll_up(&fixture.sink).await.unwrap();
    fixture.sink.delete(&files[3].path).await.unwrap();
    assert_eq!(fixture.reported("").await, (ALL + 4, vec![]), "the roll-up holds it");
}

#[tokio::test]
async fn a_missing_record_file_is_noticed_when_only_a_roll_up_names_its_commit() {
    let fixture = Fixture::full().await;
    let mut exporter = crosstap_export::Exporter::new(fixture.labels.clone());
    exporter.push_whole(&fixture.records[2000]);
    let [_, summary] = crosstap_export::seal("n1-f6ae-3-17", vec![exporter.cut()]).try_into().unwrap();
    fixture.publish(std::slice::from_ref(&summary)).await;
    roll_up(&fixture.sink).await.unwrap();
    fixture.sink.delete(&summary.path).await.unwrap();
    for path in fixture.sink.list("summaries").await.unwrap() {
        fixture.set_age(&path, Duration::from_secs(60));
    }
    assert_answer(fixture.found("").await, ALL, &summary.path, &["record file is missing"]);
}

#[tokio::test]
async fn a_roll_up_in_another_minute_is_named_and_not_counted() {
    let (new, released) = (Fixture::full().await, Fixture::upgraded());
    roll_up(&new.sink).await.unwrap();
    for (fixture, folder) in [(new, "summaries/2027-01-15/08/02"), (released, "summaries/2026-01-01/00/14")] {
        let (whole, paths) = (fixture.reported("").await.0, fixture.sink.list(folder).await.unwrap());
        let path = paths.iter().find(|path| path.ends_with(".rollup")).unwrap();
        let copy = path.replace(folder, &format!("{}59", &folder[..folder.len() - 2]));
        fixture.sink.put(&copy, fixture.sink.get(path).await.unwrap()).await.unwrap();
        assert_answer(fixture.reported("").await, whole, &copy, &["copy"]);
    }
}

#[tokio::test]
async fn removing_a_days_folders_leaves_the_next_day_whole() {
    let mut fixture = Fixture::empty();
    let midnight = crosstap_report::parse_time("2027-01-16").unwrap();
    let shift = midnight - crosstap_report::parse_time("2027-01-15 08:02").unwrap();
    for record in &mut fixture.records {
        record.first_seen += shift;
        record.last_seen += shift;
    }
    fixture.publish(&fixture.commits().concat()).await;
    assert_eq!([fixture.reported("").await, fixture.found("").await], [(ALL, vec![]), (ALL, vec![])]);
    let kept = fixture.records.iter().filter(|record| record.last_seen >= midnight).count();
    for root in ["connections", "connections/long", "summaries"] {
        _ = fs::remove_dir_all(fixture.path(&format!("{root}/2027-01-15")));
        assert!(root != "summaries" || fixture.reported("").await == (kept, vec![]));
    }
    assert_eq!(fixture.found("").await, (kept, vec![]));
}

#[test]
fn the_manuals_command_names_the_earliest_day_that_reaches_into_one_that_is_kept() {
    let manual = include_str!("../../../../docs/sink.md");
    let command = manual.split("\n\n").find(|block| block.contains("mktime")).unwrap();
    let dir = tempfile::tempdir().unwrap();
    for (path, expected) in [
        ("2027-01-06/00/00/n1-a-1-9.1m.parquet", "2027-01-06"),
        ("2027-01-05/23/59/n1-a-1-8.open8.1m.parquet", "2027-01-06"),
        ("2027-01-05/23/59/n1-a-1-7.open8.2m.parquet", "2027-01-05"),
        ("long/2027-01-03/09/08/analyze.3772m.parquet", "2027-01-05"),
        ("long/2027-01-03/09/08/analyze.3773m.parquet", "2027-01-03"),
    ] {
        let path = dir.path().join("records/connections").join(path);
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(&path, "")).unwrap();
        let output = std::process::Command::new("sh").args(["-c", command]).current_dir(&dir).output();
        assert_eq!(String::from_utf8(output.unwrap().stdout).unwrap().trim(), expected, "{path:?}");
    }
}

#[tokio::test]
async fn a_sink_that_is_replaced_by_an_empty_folder_is_an_error() {
    let fixture = Fixture::full().await;
    fs::remove_dir_all(fixture.path("")).and_then(|()| fs::create_dir(fixture.path(""))).unwrap();
    assert!(report(&fixture.sink, ReportKind::Loss, &options("")).await.is_err());
    assert!(crosstap_report::latest_minute(&fixture.sink).await.is_err());
    let search = find_records(&fixture.sink, options(""), WalkOrder::OldestFirst).unwrap();
    assert!(search.try_collect::<Vec<_>>().await.is_err());
}

#[tokio::test]
async fn a_link_is_not_called_dead_for_a_minute_that_lacks_a_file() {
    let fixture = Fixture::empty();
    let at = |time: &str| crosstap_report::parse_time(&format!("2027-01-15 08:02:{time}")).unwrap();
    let commit = |name, fate| {
        let mut exporter = crosstap_export::Exporter::new(fixture.labels.clone());
        for record in &fixture.records[..20] {
            let record = &Record { first_seen: at("10"), last_seen: at("19"), ..record.clone() };
            let passages =
                [[Passage { fate, ..Passage::between(0, 1) }].into_iter().collect(), Default::default()];
            exporter.book_links(&LinkBooking { record, passages, rtt: Default::default(), scope: None });
            exporter.push_whole(record);
        }
        crosstap_export::seal(name, vec![exporter.cut()])
    };
    let names_dead_link = async |range| {
        let notes = report(&fixture.sink, ReportKind::Loss, &options(range)).await.unwrap().notes;
        notes.iter().any(|note| note.contains("dead"))
    };
    let ranges = ["", "--from 2027-01-15T08:03"];
    fixture.publish(&commit("n1-0-1", Fate::Stopped { since: at("11") })).await;
    assert!(names_dead_link(ranges[0]).await && names_dead_link(ranges[1]).await);

    let crossed = commit("n2-0-1", Fate::Crossed { until: at("19") });
    fixture.publish(&crossed).await;
    let summary = fixture.path(&crossed[1].path);
    let (truncate, remove) = (|| fs::write(&summary, &crossed[1].bytes[..50]), || fs::remove_file(&summary));
    for damage in [&(|| Ok(())) as &dyn Fn() -> _, &truncate, &remove] {
        damage().unwrap();
        assert!(!names_dead_link(ranges[0]).await && !names_dead_link(ranges[1]).await);
    }
}

/// Takes the sink away for the `first` of the times that `answer` waits, and the next. `None` if it is done before.
async fn with_outage<T>(sink: &std::path::Path, first: usize, answer: impl Future<Output = T>) -> Option<T> {
    let (away, mut answer, mut waits) = (sink.with_extension("away"), std::pin::pin!(answer), 0);
    let outcome = std::future::poll_fn(|cx| {
        if waits == first {
            fs::rename(sink, &away).and_then(|()| fs::create_dir(sink)).unwrap();
        } else if waits == first + 2 {
            fs::rename(&away, sink).unwrap();
        }
        waits += 1;
        answer.as_mut().poll(cx)
    });
    let outcome = outcome.await;
    _ = fs::rename(&away, sink);
    (waits > first).then_some(outcome)
}

#[tokio::test]
async fn an_answer_is_whole_or_an_error_whenever_the_sink_goes_away() {
    let fixture = Fixture::full().await;
    let sink = Sink::open_for_reading(fixture.sink.address()).await.unwrap();
    let answer = async || {
        let table = report(&sink, ReportKind::Loss, &options("--by total")).await.ok()?;
        let search = find_records(&sink, options(""), WalkOrder::OldestFirst).unwrap();
        let found: Vec<_> = search.try_collect().await.ok()?;
        Some((table, found.iter().map(|found| found.records.len()).sum::<usize>()))
    };
    let (whole, mut first, mut errors) = (answer().await.unwrap(), 0, 0);
    while let Some(outcome) = with_outage(fixture.dir.path(), first, answer()).await {
        errors += usize::from(outcome.is_none());
        assert!(outcome.is_none_or(|answer| answer == whole), "an outage at wait {first} changes the answer");
        first += 1;
    }
    assert!(whole.1 == ALL && errors > 0);
}

/// The outbox drains after an outage.
#[tokio::test]
async fn a_report_of_minutes_that_are_half_published_says_so() {
    let fixture = Fixture::empty();
    let commits = fixture.commits();
    let doubts = async || {
        let table = report(&fixture.sink, ReportKind::Loss, &Default::default()).await.unwrap();
        table.problems.len()
    };
    let mut progress = crosstap_sink::Progress { pace: crosstap_sink::Pace::OnTime, ..Default::default() };
    progress.late_summaries.insert(fixture.records[50].last_seen..fixture.records[8399].last_seen);
    progress.write(&fixture.sink).await.unwrap();
    fixture.publish(&commits[..7].concat()).await;
    assert_eq!(doubts().await, 1, "it passes for whole");
    fixture.publish(&commits[7..].concat()).await;
    progress.late_summaries = Default::default();
    progress.write(&fixture.sink).await.unwrap();
    assert_eq!(doubts().await, 0);
}

#[tokio::test]
async fn a_reader_notices_that_one_of_the_two_folders_is_unmounted() {
    for name in ["connections", "summaries"] {
        let fixture = Fixture::full().await;
        let pinned = fixture.sink.pinned().await.unwrap();
        let folder = fixture.dir.path().join(name);
        fs::rename(&folder, fixture.dir.path().join(".away")).and_then(|()| fs::create_dir(&folder)).unwrap();
        assert!(pinned.list(name).await.unwrap_err().to_string().contains("unmounted"));

        let later = fixture.sink.pinned().await.unwrap();
        let table = report(&later, ReportKind::Loss, &Default::default()).await.unwrap();
        let note = crosstap_report::RecordFilter::default().expiry_note(&later).await.unwrap();
        assert_eq!([note.is_some(), table.problems.is_empty()], [name == "connections"; 2]);
    }
}

#[tokio::test]
async fn handshakes_from_just_before_an_abandoned_minute_may_have_succeeded_unseen() {
    let fixture = Fixture::full().await;
    let first = crosstap_export::layout::minute_of(fixture.records[0].last_seen);
    fixture.sink.put(&crosstap_export::layout::abandoned_path(first + 7), "".into()).await.unwrap();
    for (end, is_doubted) in [(2, false), (3, true), (7, true), (9, true)] {
        let mut query = crosstap_report::Query::default();
        query.time.to = Some(crosstap_export::layout::minute_start(first + end));
        let table = report(&fixture.sink, ReportKind::Handshakes, &query).await.unwrap();
        assert_eq!(
            table.notes.concat().contains("may have succeeded"),
            is_doubted,
            "{end}: {:?}",
            table.notes
        );
        let rate = table.columns.iter().position(|&name| name == "established_pct").unwrap();
        let is_null = |row: &Vec<_>| matches!(row[rate], crosstap_report::text::Value::Null);
        assert_eq!(table.rows.iter().all(is_null), is_doubted, "{end}");
    }
}
