use crosstap_export::health_file;
use crosstap_export::layout::{minute_of, minute_start};
use crosstap_report::{Query, RecordFilter, ReportKind, find_records, report};
use crosstap_sink::{Sink, WalkOrder, roll_up, roll_up_before};
use crosstap_testkit::S3Server;
use futures::TryStreamExt;

use crate::fixture::{Fixture, options};

async fn counted(fixture: &Fixture) -> u64 {
    let total = &fixture.report(ReportKind::Handshakes, &options("--by total")).await[0];
    total["connections"].as_u64().unwrap() + total["partial"].as_u64().unwrap()
}

async fn paths_ending(sink: &Sink, suffix: &str) -> Vec<String> {
    sink.list("summaries").await.unwrap().into_iter().filter(|path| path.ends_with(suffix)).collect()
}

async fn counts_each_commit_once(fixture: Fixture) {
    let (commits, sink) = (fixture.commits(), &fixture.sink);
    for commit in &commits {
        // Two nodes that both believe they lead, a reader, and a node that publishes twice.
        let publish = async { [fixture.publish(commit).await, fixture.publish(commit).await] };
        let query = Query::default();
        let (first, second, read, _) =
            tokio::join!(roll_up(sink), roll_up(sink), report(sink, ReportKind::Rtt, &query), publish);
        first.and(second).unwrap();
        read.unwrap();
    }
    assert_eq!(counted(&fixture).await, fixture.records.len() as u64);
    let search = find_records(sink, RecordFilter::default(), WalkOrder::OldestFirst).unwrap();
    let found: Vec<_> = search.try_collect().await.unwrap();
    assert_eq!(found.iter().map(|found| found.records.len()).sum::<usize>(), fixture.records.len());
    let before = fixture.report(ReportKind::Loss, &options("--by pair")).await;
    tokio::spawn({
        let sink = sink.clone();
        async move { roll_up(&sink).await }
    })
    .await
    .unwrap()
    .unwrap();
    assert_eq!(roll_up(sink).await.unwrap(), 0);

    // The roll-ups alone give the same answer.
    for path in paths_ending(sink, ".summary").await {
        sink.delete(&path).await.unwrap();
    }
    assert_eq!(fixture.report(ReportKind::Loss, &options("--by pair")).await, before);
}

#[tokio::test]
async fn late_repeated_and_racing_files_are_counted_once_in_a_directory() {
    counts_each_commit_once(Fixture::empty()).await;
}

#[tokio::test]
async fn late_repeated_and_racing_files_are_counted_once_in_s3() {
    let Some(server) = S3Server::start() else { return };
    let sink = Sink::open_s3(&format!("s3://{}/sink", S3Server::BUCKET), server.settings()).unwrap();
    sink.put("nodes/n1.mark", "".into()).await.unwrap();
    counts_each_commit_once(Fixture { sink, ..Fixture::empty() }).await;
}

#[tokio::test]
async fn a_damaged_or_newer_summary_is_named_and_never_rolled_up() {
    let fixture = Fixture::full().await;
    let path = paths_ending(&fixture.sink, ".summary").await.remove(0);
    let intact = fixture.sink.get(&path).await.unwrap();
    for (at, problem) in [(100, "checksum"), (16, "version 15"), (0, "not a summary")] {
        let mut damaged = intact.to_vec();
        damaged[at] ^= 8;
        fixture.sink.put(&path, damaged.into()).await.unwrap();
        let error =
            report(&fixture.sink, ReportKind::Rtt, &Query::default()).await.unwrap().problems[0].to_string();
        assert!(error.contains(&path) && error.contains(problem), "{error}");
    }
    assert!(roll_up(&fixture.sink).await.is_err());
    assert_eq!(paths_ending(&fixture.sink, ".rollup").await.len(), 5, "the other minutes are rolled up");
}

#[tokio::test]
async fn minutes_from_the_future_do_not_stop_the_roll_ups_of_the_present() {
    let fixture = Fixture::full().await;
    let present = minute_of(fixture.records.last().unwrap().last_seen);
    let future: Vec<_> =
        (100..104).map(|ahead| health_file("n1", minute_start(present + ahead), &[])).collect();
    fixture.publish(&future).await;
    assert_eq!(roll_up_before(&fixture.sink, present + 1, u64::MAX, |_, _| true).await.unwrap(), 6);
}

#[tokio::test]
async fn the_minutes_that_one_writer_leaves_are_found_by_the_next() {
    let fixture = Fixture::full().await;
    assert_eq!(
        roll_up_before(&fixture.sink, u64::MAX, u64::MAX, |minute, _| minute % 2 == 0).await.unwrap(),
        3
    );
    assert_eq!(roll_up_before(&fixture.sink, u64::MAX, u64::MAX, |_, _| true).await.unwrap(), 3);
}

#[tokio::test]
async fn a_finished_sink_is_rolled_up_although_its_last_minutes_have_one_summary_each() {
    let fixture = Fixture::full().await;
    let last = minute_of(fixture.records.last().unwrap().last_seen);
    fixture
        .publish(&Vec::from_iter((1..9).map(|later| health_file("n1", minute_start(last + later), &[]))))
        .await;
    assert_eq!(roll_up(&fixture.sink).await.unwrap(), 6);
}
