//! The places in which records can be looked up.

use crosstap_export::Problem;
use crosstap_sink::{FileKind, Sink, SinkError, WalkOrder, audit};
use crosstap_timing::CaptureTime;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};

use crate::joined::version_1;
use crate::lookup::search_files;
use crate::{Evidence, FoundRecords, RecordFilter, TimeRange, Verdict};

/// A sink, or a database that one was shipped to.
pub trait RecordStore: Sync {
    /// What its writers' statements say of a search. Ask before the search.
    fn verdict(&self, filter: RecordFilter, is_joined: bool) -> BoxFuture<'_, Result<Verdict, SinkError>>;

    /// The records that pass `filter`, in any order.
    fn search(&self, filter: RecordFilter) -> BoxStream<'_, Result<FoundRecords, SinkError>>;

    /// The store, if it is no more than a sink's files. A search of those can pass over records by any of their columns.
    fn files(&self) -> Option<&Sink> {
        None
    }

    /// Why records that were last seen in `time` may be missing.
    fn missing(&self, time: TimeRange) -> BoxFuture<'_, Result<Vec<Problem>, SinkError>>;

    /// Until when a record can continue one of format version 1.
    fn version_1_reach(&self) -> BoxFuture<'_, Result<CaptureTime, SinkError>>;

    /// Where the store is, as users know it.
    fn address(&self) -> &str;
}

impl RecordStore for Sink {
    fn verdict(&self, filter: RecordFilter, is_joined: bool) -> BoxFuture<'_, Result<Verdict, SinkError>> {
        async move { Ok(Evidence::of_sink(self).await?.of_search(&filter, is_joined)) }.boxed()
    }

    fn search(&self, filter: RecordFilter) -> BoxStream<'_, Result<FoundRecords, SinkError>> {
        search_files(self, filter, None, WalkOrder::OldestFirst).boxed()
    }

    fn files(&self) -> Option<&Sink> {
        Some(self)
    }

    fn missing(&self, time: TimeRange) -> BoxFuture<'_, Result<Vec<Problem>, SinkError>> {
        audit(self, time.minutes(), FileKind::Records).boxed()
    }

    fn version_1_reach(&self) -> BoxFuture<'_, Result<CaptureTime, SinkError>> {
        version_1::reach(self).boxed()
    }

    fn address(&self) -> &str {
        Sink::address(self)
    }
}
