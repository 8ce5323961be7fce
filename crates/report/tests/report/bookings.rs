//! Reports of bookings that are more than whole records.

use crosstap_export::{Exporter, seal};
use crosstap_record::{Booking, Handshake, Opening, Path, Record, TrackerOutput};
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
