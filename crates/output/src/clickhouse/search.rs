//! Looks up the records that were shipped to a table.

use std::io;

use clickhouse::Client;
use crosstap_export::Problem;
use crosstap_report::{Found, RecordFilter, RecordStore, TimeRange};
use crosstap_sink::{Order, SinkError};
use futures::future::{self, BoxFuture};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};

use super::rows::RowReader;
use super::{Table, explain, query};
use crate::Pseudonyms;

pub struct Search {
    client: Client,
    table: Table,
    address: String,
    pseudonyms: Option<Pseudonyms>,
}

impl Search {
    /// With the `pseudonyms` that the table was shipped with, filters name real addresses. Rows keep their pseudonyms.
    pub fn new(table: Table, pseudonyms: Option<Pseudonyms>) -> anyhow::Result<Search> {
        Ok(Search { client: table.client()?, address: table.to_string(), table, pseudonyms })
    }

    /// The first records in `order` that pass the filter. With neither an address nor a limit they come in no order,
    /// since the server would have to sort the whole table before its first row.
    pub fn find(
        &self,
        filter: RecordFilter,
        order: Order,
        limit: Option<usize>,
    ) -> BoxStream<'_, Result<Found, SinkError>> {
        let is_few = limit.is_some() || query::names_an_address(&filter);
        self.select(filter, is_few.then_some(order), limit)
    }

    fn select(
        &self,
        mut filter: RecordFilter,
        order: Option<Order>,
        limit: Option<usize>,
    ) -> BoxStream<'_, Result<Found, SinkError>> {
        if let Some(pseudonyms) = &self.pseudonyms {
            pseudonyms.translate(&mut filter);
        }
        let sql = query::select(&self.table.in_sql(), &filter, order, limit);
        let answer = self.client.query_raw(&sql).fetch_bytes("RowBinary");
        let found = stream::try_unfold((answer, RowReader::default()), |(answer, mut rows)| async move {
            let mut answer = answer.map_err(explain)?;
            match answer.next().await.map_err(explain)? {
                Some(chunk) => Ok(Some((rows.read(&chunk)?, (Ok(answer), rows)))),
                None => rows.finish().map(|()| None),
            }
        });
        let failed = |problem: String| SinkError::Request {
            action: "search",
            location: self.address.clone(),
            cause: io::Error::other(problem),
        };
        found.map(move |found| found.map_err(failed)).boxed()
    }
}

impl RecordStore for Search {
    fn search(&self, filter: RecordFilter) -> BoxStream<'_, Result<Found, SinkError>> {
        self.select(filter, None, None)
    }

    /// A table cannot tell what it was never sent.
    fn missing(&self, _: TimeRange) -> BoxFuture<'_, Result<Vec<Problem>, SinkError>> {
        future::ok(Vec::new()).boxed()
    }

    /// A table does not say which records came from files of version 1, so their pieces are not joined.
    fn version_1_reach_us(&self) -> BoxFuture<'_, Result<u64, SinkError>> {
        future::ok(0).boxed()
    }

    fn address(&self) -> &str {
        &self.address
    }
}
