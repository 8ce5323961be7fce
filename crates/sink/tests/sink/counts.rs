//! Files that are gone and have left no trace but in their writer's counts.

use std::ops::Range;

use crosstap_export::FileCounts;
use crosstap_export::layout::{LATE_GAPS, RECORDS, SUMMARIES, minute_folder};
use crosstap_sink::FileKind::{self, Records, Summaries};
use crosstap_sink::{Sink, audit, closed_page, open_page, removal_note};
use tempfile::TempDir;

const ALL: Range<u64> = 0..u64::MAX;

/// A commit that no other names. Those of odd minutes have no records.
fn files_of(minute: u64, node: &str) -> Vec<String> {
    let [records, summaries] = [RECORDS, SUMMARIES]
        .map(|root| format!("{}/{node}-5bb685d854b93886-{minute}-1", minute_folder(root, minute)));
    match minute % 2 {
        0 => vec![format!("{records}.1m.parquet"), format!("{summaries}.summary")],
        _ => vec![format!("{summaries}.open.summary")],
    }
}

/// Two nodes have a commit in each of the minutes 10 to 19. Each node's are in one page.
async fn whole_sink() -> (TempDir, Sink) {
    let dir = TempDir::new().unwrap();
    let (sink, mut pages) =
        (Sink::open(dir.path().to_str().unwrap()).unwrap(), [(); 2].map(|()| FileCounts::default()));
    for (node, page) in ["a", "b"].into_iter().zip(&mut pages) {
        for path in (10..20).flat_map(|minute| files_of(minute, node)) {
            sink.put(&path, Default::default()).await.unwrap();
            page.add_file(&path);
        }
    }
    sink.put_all(vec![closed_page("c", 0, &pages[0]), open_page("c", 1, &pages[1])]).await.unwrap();
    (dir, sink)
}

async fn remove(sink: &Sink, minute: u64, node: &str) {
    for path in files_of(minute, node) {
        sink.delete(&path).await.unwrap();
    }
}

/// The problems, and then the note.
async fn said(sink: &Sink, kind: FileKind, minutes: Range<u64>) -> Vec<String> {
    let problems = audit(sink, minutes.clone(), kind).await.unwrap().into_iter().map(|problem| problem.text);
    problems.chain(removal_note(sink, kind, &minutes).await.unwrap()).collect()
}

async fn assert_whole(sink: &Sink, minutes: Range<u64>) {
    for kind in [Records, Summaries] {
        assert_eq!(said(sink, kind, minutes.clone()).await, [""; 0]);
    }
}

#[tokio::test]
async fn a_young_commit_that_no_file_names_is_missed_in_just_its_minute() {
    let (_dir, sink) = whole_sink().await;
    assert_whole(&sink, ALL).await;
    remove(&sink, 14, "a").await;
    for (kind, readers) in [(Records, "Look-ups"), (Summaries, "Reports")] {
        for minutes in [ALL, 14..15] {
            let text = format!(
                "files are missing, by the numbers in counts. {readers} lack part of 1970-01-01 00:14"
            );
            assert_eq!(said(&sink, kind, minutes).await, [text]);
        }
    }
    assert_whole(&sink, 0..14).await;
    assert_whole(&sink, 15..u64::MAX).await;
}

#[tokio::test]
async fn reports_miss_the_summary_of_a_commit_without_records_also_once_older_records_are_deleted() {
    let (_dir, sink) = whole_sink().await;
    remove(&sink, 15, "b").await;
    assert_eq!(said(&sink, Records, ALL).await, [""; 0]);
    for _ in 0..2 {
        assert!(matches!(&said(&sink, Summaries, ALL).await[..], [text] if text.ends_with("00:15")));
        for path in sink.list(RECORDS).await.unwrap() {
            sink.delete(&path).await.unwrap();
        }
    }
}

#[tokio::test]
async fn files_that_are_gone_from_the_oldest_end_are_noted_and_are_no_error() {
    let (_dir, sink) = whole_sink().await;
    for (node, end) in [("a", "00:12"), ("b", "00:1")] {
        remove(&sink, 10, node).await;
        for kind in [Records, Summaries] {
            let said = said(&sink, kind, ALL).await;
            let is_note = |text: &str| {
                text.contains("may not be whole") && text.contains(&format!("before 1970-01-01 {end}"))
            };
            assert!(matches!(&said[..], [text] if is_note(text)), "{said:?}");
        }
        assert_whole(&sink, 14..u64::MAX).await;
    }
}

#[tokio::test]
async fn a_page_that_is_both_open_and_closed_counts_once_and_a_damaged_one_is_named() {
    let (_dir, sink) = whole_sink().await;
    let mut page = FileCounts::default();
    files_of(14, "a").iter().for_each(|path| page.add_file(path));
    let open = open_page("c", 0, &page);
    sink.put_all(vec![open.clone()]).await.unwrap();
    assert_whole(&sink, ALL).await;
    sink.put(&open.path, open.bytes.slice(1..)).await.unwrap();
    assert!(matches!(&said(&sink, Records, ALL).await[..], [text] if text.contains("damaged")));
}

#[tokio::test]
async fn a_late_gap_is_missed_while_its_minutes_have_files() {
    let (_dir, sink) = whole_sink().await;
    let paths =
        [5, 14].map(|minute| format!("{}/00000000000000ab.2m.json", minute_folder(LATE_GAPS, minute)));
    let mut page = FileCounts::default();
    // Two nodes have found each.
    paths.iter().chain(&paths).for_each(|path| page.add_file(path));
    sink.put_all(vec![closed_page("d", 0, &page)]).await.unwrap();
    sink.put(&paths[1], Default::default()).await.unwrap();
    assert_whole(&sink, ALL).await;
    sink.delete(&paths[1]).await.unwrap();
    for kind in [Records, Summaries] {
        assert!(matches!(&said(&sink, kind, 14..15).await[..], [text] if text.starts_with("it is missing")));
    }
    assert_whole(&sink, 15..20).await;
}

#[tokio::test]
async fn a_commits_file_of_gaps_or_pauses_is_missed_and_a_leaders_sample_stands_for_none() {
    for kind in ["health", "paused.health"] {
        let (_dir, sink) = whole_sink().await;
        let folder = minute_folder(SUMMARIES, 14);
        let (path, mut page) =
            (format!("{folder}/a-5bb685d854b93886-14-2.{kind}.summary"), FileCounts::default());
        page.add_file(&path);
        for path in [&path, &format!("{folder}/a-723724fe-1767225600000000.health.summary")] {
            sink.put(path, Default::default()).await.unwrap();
        }
        sink.put_all(vec![open_page("d", 0, &page)]).await.unwrap();
        assert_whole(&sink, ALL).await;
        sink.delete(&path).await.unwrap();
        let said = said(&sink, Summaries, ALL).await;
        assert!(matches!(&said[..], [text] if text.ends_with("lack part of 1970-01-01 00:14")), "{said:?}");
    }
}
