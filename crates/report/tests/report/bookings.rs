//! Reports of bookings that are more than whole records.

use crosstap_export::{Exporter, seal};
use crosstap_record::{Booking, Handshake, Opening, PartialScope, Path, Record, TrackerOutput};
use crosstap_report::ReportKind;
use serde_json::Value;

use crate::fixture::{Fixture, options};

/// A sink of what `book` makes of a whole connection with data.
async fn sink_of(book: impl FnOnce(&mut Exporter, Booking)) -> Fixture {
    let fixture = Fixture::empty();
    let is_plain = |record: &&Record| record.s2c.bytes > 0 && record.partial_reasons.is_empty();
    let mut exporter = Exporter::new(fixture.labels.clone());
    book(&mut exporter, Booking::of(fixture.records.iter().find(is_plain).unwrap()));
    fixture.publish(&seal("n1-0-1", vec![exporter.cut()])).await;
    fixture
}

/// Version 2 replaced an old attempt in the minute in which it got through.
#[tokio::test]
async fn attempts_of_other_minutes_neither_pass_100_percent_nor_rank_their_server_as_failing() {
    let fixture = sink_of(|exporter, whole| {
        let counted = Some(Opening::untimed(Handshake::Inferred, Path::Symmetric));
        let replaced = Some(Opening::untimed(Handshake::Unanswered, Path::NoReply));
        exporter.book(&whole);
        (0..5).for_each(|_| exporter.book(&Booking { counted, replaced, ..whole }));
    });
    let fixture = fixture.await;
    let minutes = fixture.report(ReportKind::Handshakes, &options("--by minute")).await;
    assert_eq!(minutes[0]["established_pct"], 100.0);
    assert_eq!(fixture.report(ReportKind::Handshakes, &options("--by server")).await, [] as [Value; 0]);
}

/// Three of ten connections are asymmetric. One more was not seen to be answered, and may be symmetric or one-way.
#[tokio::test]
async fn the_least_asymmetry_allows_for_attempts_that_may_have_succeeded_unseen() {
    for (scope, least) in [(None, 30), (Some(PartialScope::OtherTaps), 27), (Some(PartialScope::OwnTaps), 27)]
    {
        let fixture = sink_of(|exporter, whole| {
            let count = |handshake, path| Some(Opening::untimed(handshake, path));
            for path in [[Path::Asymmetric; 3].as_slice(), &[Path::Symmetric; 7]].concat() {
                exporter.book(&Booking { counted: count(Handshake::Complete, path), ..whole });
            }
            exporter.book(&Booking { counted: count(Handshake::Unanswered, Path::NoReply), scope, ..whole });
        });
        let fixture = fixture.await;
        for query in ["--by total", "--by total --established"] {
            let rows = fixture.report(ReportKind::Asymmetry, &options(query)).await;
            assert_eq!(rows[0]["asymmetric_min_pct"].as_f64().unwrap() as u64, least, "{scope:?}, {query}");
        }
    }
}

#[tokio::test]
async fn minutes_add_up_to_the_total_although_one_takes_loss_back() {
    let fixture = sink_of(|exporter, mut booking| {
        for retransmissions in [7, -3] {
            booking.traffic[0].counts[..3].copy_from_slice(&[50, 1, retransmissions]);
            booking.traffic[1] = Default::default();
            exporter.book(&booking);
            booking.time += crosstap_timing::MINUTE;
        }
    });
    let fixture = fixture.await;
    let minutes = fixture.report(ReportKind::Loss, &options("--by minute")).await;
    let total = fixture.report(ReportKind::Loss, &options("--by total")).await;
    assert_eq!([&minutes[0], &minutes[1], &total[0]].map(|row| &row["retransmissions"]), [7, -3, 4]);
    assert_eq!(
        [&minutes[0]["retransmitted_pct"], &minutes[1]["retransmitted_pct"]],
        [&14.0.into(), &Value::Null]
    );
}

#[tokio::test]
async fn the_loss_report_says_if_older_summaries_took_unknown_retransmissions_for_none() {
    let is_noted = async |fixture: &Fixture| {
        let table = crosstap_report::report(&fixture.sink, ReportKind::Loss, &options("")).await.unwrap();
        table.notes.iter().any(|note| note.contains("before version 5"))
    };
    let old = Fixture::empty();
    old.copy_in("../../cli/tests/formats/v4/cluster/records");
    assert!(is_noted(&old).await && !is_noted(&Fixture::full().await).await);
    // A new roll-up has today's version.
    for path in old.sink.list("summaries").await.unwrap().iter().filter(|path| path.ends_with(".rollup")) {
        old.sink.delete(path).await.unwrap();
    }
    assert!(crosstap_sink::roll_up(&old.sink).await.unwrap() > 0 && is_noted(&old).await);
}

#[tokio::test]
async fn the_rate_of_retransmissions_is_null_once_merged_frames_hide_over_a_tenth() {
    for (merged_segments, rate) in [(0, Value::from(2.0)), (10, Value::from(2.0)), (11, Value::Null)] {
        let fixture = sink_of(|exporter, mut booking| {
            booking.traffic.iter_mut().for_each(|traffic| traffic.counts[..3].copy_from_slice(&[50, 1, 1]));
            booking.traffic[1].merged_segments = merged_segments;
            exporter.book(&booking);
        });
        let fixture = fixture.await;
        for by in ["--by total", "--by minute", "--by server"] {
            let rows = fixture.report(ReportKind::Loss, &options(by)).await;
            assert_eq!(
                [&rows[0]["retransmissions"], &rows[0]["retransmitted_pct"]],
                [&2.into(), &rate],
                "{by}"
            );
        }
    }
}

#[tokio::test]
async fn packets_whose_retransmissions_are_null_do_not_pass_for_sound_ones() {
    let known = [Value::from(5), Value::from(5.0)];
    for (unjudged, expected) in [(0, &known), (11, &known), (12, &[Value::Null, Value::Null])] {
        let fixture = Fixture::empty();
        let is_plain = |record: &&Record| {
            record.path == Path::Symmetric && !record.is_attempt() && record.partial_reasons.is_empty()
        };
        let mut record = fixture.records.iter().find(is_plain).unwrap().clone();
        (record.c2s.packets, record.c2s.retransmissions) = (100, Some(5));
        (record.s2c.packets, record.s2c.retransmissions) = (unjudged, None);
        let mut exporter = Exporter::new(fixture.labels.clone());
        exporter.book(&Booking::of(&record));
        fixture.publish(&seal("n1-0-1", vec![exporter.cut()])).await;
        for by in ["--by total", "--by total --established", "--by minute", "--by server"] {
            let rows = fixture.report(ReportKind::Loss, &options(by)).await;
            assert_eq!(
                [&rows[0]["retransmissions"], &rows[0]["retransmitted_pct"]],
                expected.each_ref(),
                "{by}"
            );
        }
    }
}
