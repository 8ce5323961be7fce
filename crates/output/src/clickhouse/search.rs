//! Looks up the records that were shipped to a table on one server.

use std::io;
use std::sync::Arc;

use clickhouse::Client;
use clickhouse::query::BytesCursor;
use crosstap_export::Problem;
use crosstap_report::{FoundRecords, RecordFilter, TimeRange};
use crosstap_sink::{Sink, SinkError, WalkOrder};
use crosstap_timing::{CaptureTime, DAY, Micros};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt};

use super::definition::Definition;
use super::late_gaps::SinksGaps;
use super::rows::RowReader;
use super::settings::Profile;
use super::verdict::ServerVerdict;
use super::{TableAddress, explain, late_gaps, query, verdict};
use crate::{Destination, Pseudonyms, pseudonyms};

/// A server with more rows has some in most granules, so that a list of them would only take memory.
const MOST_LISTED_ROWS: u64 = 1_000_000;
/// So many fit twice into the 256 KiB that a server allows a query by default.
const MOST_ISNS: usize = 8000;
const WITHOUT_KEY: &str = "The table holds pseudonyms, and the address was taken for one. To find a subscriber by its \
    real address, give the shipper's --pseudonym-key and --subscribers.";

pub struct ServerSearch {
    client: Client,
    table: TableAddress,
    pseudonyms: Option<Arc<Pseudonyms>>,
}

impl ServerSearch {
    pub fn new(table: TableAddress, pseudonyms: Option<Arc<Pseudonyms>>) -> anyhow::Result<ServerSearch> {
        Ok(ServerSearch { client: table.client()?, table, pseudonyms })
    }

    /// The newest file of the `sink` with records of `time` that has not been shipped to the table.
    pub async fn newest_unshipped(&self, sink: &Sink, time: TimeRange) -> Result<Option<Problem>, SinkError> {
        Destination::ClickHouse(self.table.clone())
            .newest_unshipped(&sink.pinned().await?, time.minutes())
            .await
    }

    /// Those of this server's late gaps that can mark a record which passes the filter.
    pub async fn late_gaps(&self, filter: &RecordFilter) -> Result<SinksGaps, SinkError> {
        let time = filter.last_seen(Micros::MAX);
        let late = async { late_gaps::read(&self.exact_client().await?, &self.table, time).await };
        late.await.map_err(|error| self.failure(explain(error)))
    }

    /// The records have the marks of the `late` gaps.
    pub fn select(
        &self,
        (filter, late): (RecordFilter, SinksGaps),
        order: Option<WalkOrder>,
        limit: Option<usize>,
    ) -> BoxStream<'_, Result<FoundRecords, SinkError>> {
        let read = |(answer, late, filter): (BytesCursor, SinksGaps, RecordFilter)| {
            let chunks =
                stream::try_unfold((answer, RowReader::default()), |(mut answer, mut rows)| async move {
                    match answer.next().await.map_err(explain)? {
                        Some(chunk) => Ok(Some((rows.read(&chunk)?, (answer, rows)))),
                        None => rows.finish().map(|()| None),
                    }
                });
            chunks.map(move |found: Result<(FoundRecords, Vec<u64>), String>| {
                let (mut found, sinks) = found?;
                late.mark(&mut found, &sinks).map_err(|cause| cause.to_string())?;
                found.records.retain(|record| filter.passes_marks(record));
                Ok(found)
            })
        };
        let asked = async move {
            self.ask((&filter, &late), order, limit).await.map(|answer| (answer, late, filter))
        };
        let found = asked.map_ok(read).map_err(explain).try_flatten_stream();
        found.map(move |found| found.map_err(|problem| self.failure(problem))).boxed()
    }

    fn failure(&self, problem: String) -> SinkError {
        SinkError::Request {
            action: "search",
            location: self.table.to_string(),
            cause: io::Error::other(problem),
        }
    }

    async fn exact_client(&self) -> clickhouse::error::Result<Client> {
        Ok(Profile::read(&self.client).await?.for_searching(&self.client))
    }

    pub async fn keyless_doubt(&self, filter: &RecordFilter) -> Result<Option<Problem>, SinkError> {
        if self.pseudonyms.is_some() || filter.addresses.len() + filter.endpoints.len() == 0 {
            return Ok(None);
        }
        let definition = async { Definition::read(&self.exact_client().await?, &self.table).await };
        let held =
            definition.await.map_err(|error| self.failure(explain(error)))?.and_then(|own| own.addresses);
        let doubt = || Problem { location: self.table.to_string(), text: WITHOUT_KEY.into() };
        Ok(held.filter(|held| *held != pseudonyms::word_for(None)).map(|_| doubt()))
    }

    /// Whether the table has a row that this tap saw. `None` if it has no row at all.
    pub async fn has_tap(&self, tap: &str) -> Result<Option<bool>, SinkError> {
        let sql = query::has_tap(&self.table.in_sql(), tap);
        let found = async { self.exact_client().await?.query_raw(&sql).fetch_one::<(bool, bool)>().await };
        let (has_rows, has_tap) = found.await.map_err(|error| self.failure(explain(error)))?;
        Ok(has_rows.then_some(has_tap))
    }

    pub async fn expiry_note(&self, time: TimeRange) -> Result<Option<String>, SinkError> {
        // To a rule, a time of zero means never.
        let from = time.from.unwrap_or_default().max(CaptureTime::ZERO + DAY);
        let note = async {
            let client = self.exact_client().await?;
            let Some(definition) = Definition::read(&client, &self.table).await? else { return Ok(None) };
            let may_lack =
                client.query_raw(&query::may_have_expired(&definition, from)).fetch_one::<bool>().await?;
            let rules = definition.ttl.in_sql();
            Ok(may_lack.then(|| {
                format!("The oldest records of this range may have expired. The table has TTL {rules}.")
            }))
        };
        note.await.map_err(|error| self.failure(explain(error)))
    }

    async fn ask(
        &self,
        (filter, late): (&RecordFilter, &SinksGaps),
        order: Option<WalkOrder>,
        limit: Option<usize>,
    ) -> clickhouse::error::Result<BytesCursor> {
        let profile = Profile::read(&self.client).await?;
        let client = profile.for_searching(&self.client);
        let definition = Definition::read(&client, &self.table).await?;
        if let Some(definition) = definition.as_ref().filter(|_| self.pseudonyms.is_some()) {
            let addresses = pseudonyms::word_for(self.pseudonyms.as_deref());
            definition.check_addresses(&addresses, "Give the same as its shipper")?;
        }
        let table = self.table.in_sql();
        let columns = definition.as_ref().map(|definition| &definition.columns[..]);
        let searched = query::Searched { table: &table, columns, pseudonyms: self.pseudonyms.as_deref() };
        // A merge gives rows other numbers, so all of a query that lists them must see the same parts.
        let mut server_rows = query::server_rows(searched, filter).filter(|_| profile.has_one_snapshot());
        if let Some(rows) = &server_rows {
            let count = client.query_raw(&format!("SELECT count() FROM ({rows} LIMIT {MOST_LISTED_ROWS})"));
            if count.fetch_one::<u64>().await? == MOST_LISTED_ROWS {
                server_rows = None;
            }
        }
        let late = &late.all();
        // The server cannot count the rows that pass once they are marked.
        let limit =
            limit.filter(|_| late.0.is_empty() || !(filter.partial || filter.partial_scope.is_some()));
        let sql = query::select(searched, (filter, late), server_rows.as_deref(), order, limit);
        client.query_raw(&sql).fetch_bytes("RowBinary")
    }

    pub async fn verdict(&self, filter: &RecordFilter, is_joined: bool) -> Result<ServerVerdict, SinkError> {
        let verdict = async {
            let client = self.exact_client().await?;
            // So a wrong list of servers is refused before any has given a row.
            Definition::read(&client, &self.table).await?;
            verdict::of_search(&client, &self.table, filter, is_joined).await
        };
        verdict.await.map_err(|error| self.failure(explain(error)))
    }

    pub fn search(
        &self,
        filter: RecordFilter,
        late: SinksGaps,
    ) -> BoxStream<'_, Result<FoundRecords, SinkError>> {
        if filter.client_isns.len() <= MOST_ISNS {
            return self.select((filter, late), None, None);
        }
        let (all, others) = (filter.client_isns, RecordFilter { client_isns: Vec::new(), ..filter });
        let parts =
            all.chunks(MOST_ISNS).map(|isns| RecordFilter { client_isns: isns.into(), ..others.clone() });
        stream::iter(Vec::from_iter(parts))
            .flat_map(move |part| self.select((part, late.clone()), None, None))
            .boxed()
    }
}
