//! A joined search that passes over records gives the rows of one that decodes them all.

use crosstap_export::Problem;
use crosstap_report::{FoundRecords, JoinLimits, RecordFilter, RecordStore, TimeRange, Verdict};
use crosstap_sink::{Sink, SinkError};
use crosstap_timing::CaptureTime;
use futures::future::BoxFuture;
use futures::stream::BoxStream;

use crate::fixture::Fixture;
use crate::joined::{add_version_1_files, rows_in, sink_with_pieces};
use crate::nat_legs::sink_with_all_kinds;

/// A sink that does not say that it is one.
struct Unsieved<'a>(&'a Sink);

impl RecordStore for Unsieved<'_> {
    fn verdict(&self, filter: RecordFilter, is_joined: bool) -> BoxFuture<'_, Result<Verdict, SinkError>> {
        self.0.verdict(filter, is_joined)
    }

    fn search(&self, filter: RecordFilter) -> BoxStream<'_, Result<FoundRecords, SinkError>> {
        self.0.search(filter)
    }

    fn missing(&self, time: TimeRange) -> BoxFuture<'_, Result<Vec<Problem>, SinkError>> {
        self.0.missing(time)
    }

    fn version_1_reach(&self) -> BoxFuture<'_, Result<CaptureTime, SinkError>> {
        self.0.version_1_reach()
    }

    fn address(&self) -> &str {
        self.0.address()
    }
}

async fn assert_same_rows(fixture: &Fixture, filters: &[&str]) {
    for filter in filters.iter().map(|filter| filter.replace('T', "2027-01-15T")) {
        let texts = async |store| {
            let rows = rows_in(store, &filter, JoinLimits::default()).await.into_iter();
            // Candidates are the nearest legs, of which a search reads only those that overlap its own.
            let mut texts = Vec::from_iter(rows.map(|mut row| (row["candidates"].take(), row.to_string()).1));
            texts.sort_unstable();
            texts
        };
        let unsieved = Unsieved(&fixture.sink);
        let [found, expected] = [texts(&fixture.sink as &dyn RecordStore).await, texts(&unsieved).await];
        assert!(!expected.is_empty(), "{filter}");
        assert!(found == expected, "{filter}: {} rows for {}", found.len(), expected.len());
    }
}

const OF_PIECES: [&str; 5] = [
    "--c2s-tap dc1-tap01 --s2c-tap dc2-tap01",
    "--s2c-tap dc3-tap01 --path asymmetric --established --active --from T08:02 --to T08:03",
    "--tap dc2-tap01 --from T08:01 --to T08:02",
    "--handshake inferred --from T08:03",
    "--partial --retransmitted --to T08:04",
];

#[tokio::test]
async fn later_pieces_find_their_first_ones_whatever_those_show() {
    assert_same_rows(&sink_with_pieces().await, &OF_PIECES).await;
}

#[tokio::test]
async fn pieces_of_version_1_are_all_read() {
    let fixture = sink_with_pieces().await;
    add_version_1_files(&fixture);
    assert_same_rows(&fixture, &["--path asymmetric --from T07:46"]).await;
}

#[tokio::test]
async fn a_pair_of_legs_is_found_though_no_leg_passes_alone() {
    let filters = [
        "--c2s-tap nat-in --s2c-tap nat-out",
        "--c2s-tap nat-out --from T08:00:50",
        "--s2c-tap peer --active --from T08:00:50",
        "--tap access --from T08:00:20 --to T08:00:40",
        "--c2s-tap nat-out --port 40000",
    ];
    assert_same_rows(&sink_with_all_kinds().await, &filters).await;
}
