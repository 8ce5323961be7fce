//! Searches a table on all of its servers. The search fails if any of them does.

use std::collections::VecDeque;
use std::io;

use crosstap_export::{Labels, Problem};
use crosstap_record::Record;
use crosstap_report::{FoundRecords, RecordFilter, RecordStore, TimeRange, Verdict, relabel};
use crosstap_sink::{Sink, SinkError, WalkOrder};
use crosstap_timing::CaptureTime;
use futures::future::{self, BoxFuture, try_join_all};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};

use super::late_gaps::SinksGaps;
use super::search::ServerSearch;
use super::{Tables, query, verdict};
use crate::Pseudonyms;

type Answer<'a> = BoxStream<'a, Result<FoundRecords, SinkError>>;

pub struct TableSearch {
    servers: Vec<ServerSearch>,
    address: String,
}

impl TableSearch {
    /// Given the `pseudonyms` that the table was shipped with, the search takes real addresses in its filters. Rows
    /// keep their pseudonyms.
    pub fn new(tables: Tables, pseudonyms: Option<Pseudonyms>) -> anyhow::Result<TableSearch> {
        let (address, pseudonyms) = (tables.to_string(), pseudonyms.map(std::sync::Arc::new));
        let servers = tables.0.into_iter().map(|table| ServerSearch::new(table, pseudonyms.clone()));
        Ok(TableSearch { servers: servers.collect::<Result<_, _>>()?, address })
    }

    /// The records that pass the filter, in `order`, and at least the first `limit`. With neither an address nor a limit
    /// they come in no order, since a server would have to sort the whole table before its first row.
    pub fn find(&self, filter: RecordFilter, order: WalkOrder, limit: Option<usize>) -> Answer<'_> {
        let is_few = limit.is_some() || query::names_an_address(&filter);
        let answer = async move {
            let asked = (filter.clone(), self.late_gaps(&filter).await?);
            let answers = self
                .servers
                .iter()
                .map(|server| server.select(asked.clone(), is_few.then_some(order), limit));
            Ok(if is_few && self.servers.len() > 1 {
                self.merge(answers.map(Head::new).collect(), order)
            } else {
                stream::select_all(answers).boxed()
            })
        };
        answer.try_flatten_stream().boxed()
    }

    /// A gap that any server has marks the rows of all, since another may have been away when it was found.
    async fn late_gaps(&self, filter: &RecordFilter) -> Result<SinksGaps, SinkError> {
        let held = try_join_all(self.servers.iter().map(|server| server.late_gaps(filter))).await?;
        Ok(held.into_iter().fold(SinksGaps::default(), SinksGaps::and))
    }

    /// A file of the `sink` with records of `time` that has not been shipped: the newest for the first server that lacks one.
    pub async fn newest_unshipped(&self, sink: &Sink, time: TimeRange) -> Result<Option<Problem>, SinkError> {
        first_of(self.servers.iter().map(|server| server.newest_unshipped(sink, time))).await
    }

    /// What to tell a user who seeks an address among pseudonyms without their key. That may be meant, so it is a
    /// problem only if nothing is found.
    pub async fn keyless_doubt(&self, filter: &RecordFilter) -> Result<Option<Problem>, SinkError> {
        first_of(self.servers.iter().map(|server| server.keyless_doubt(filter))).await
    }

    /// Tells of a tap of the filter that no row has. Call it only after a search has found nothing, since it then reads all rows.
    pub async fn unknown_tap(&self, filter: &RecordFilter) -> Result<Option<Problem>, SinkError> {
        for tap in filter.taps() {
            let answers = try_join_all(self.servers.iter().map(|server| server.has_tap(tap))).await?;
            if answers.into_iter().max() == Some(Some(false)) {
                let text = format!("none of its records has the tap {tap:?}");
                return Ok(Some(Problem { location: self.address.clone(), text }));
            }
        }
        Ok(None)
    }

    /// What to tell a user whose range reaches back to where a table's TTL deletes rows.
    pub async fn expiry_note(&self, time: TimeRange) -> Result<Option<String>, SinkError> {
        first_of(self.servers.iter().map(|server| server.expiry_note(time))).await
    }

    /// Makes one answer in `order` of several.
    fn merge<'a>(&'a self, heads: Vec<Head<'a>>, order: WalkOrder) -> Answer<'a> {
        let next = move |mut heads: Vec<Head<'a>>| async move {
            try_join_all(heads.iter_mut().map(Head::fill)).await?;
            heads.retain(|head| !head.records.is_empty());
            let found = take_in_order(&mut heads, order).ok_or_else(|| SinkError::Request {
                action: "search",
                location: self.address.clone(),
                cause: io::Error::other("the rows have too many names of taps"),
            })?;
            Ok((!heads.is_empty()).then_some((found, heads)))
        };
        stream::try_unfold(heads, next).boxed()
    }
}

impl RecordStore for TableSearch {
    fn verdict(&self, filter: RecordFilter, is_joined: bool) -> BoxFuture<'_, Result<Verdict, SinkError>> {
        async move {
            let asked = self.servers.iter().map(|server| server.verdict(&filter, is_joined));
            Ok(verdict::of_all(try_join_all(asked).await?))
        }
        .boxed()
    }

    fn search(&self, filter: RecordFilter) -> Answer<'_> {
        let answer = async move {
            let late = self.late_gaps(&filter).await?;
            Ok(stream::select_all(
                self.servers.iter().map(|server| server.search(filter.clone(), late.clone())),
            ))
        };
        answer.try_flatten_stream().boxed()
    }

    /// Only its verdict shows that.
    fn missing(&self, _: TimeRange) -> BoxFuture<'_, Result<Vec<Problem>, SinkError>> {
        future::ok(Vec::new()).boxed()
    }

    /// A table does not say which records came from files of version 1, so their pieces are not joined.
    fn version_1_reach(&self) -> BoxFuture<'_, Result<CaptureTime, SinkError>> {
        future::ok(CaptureTime::ZERO).boxed()
    }

    fn address(&self) -> &str {
        &self.address
    }
}

async fn first_of<T>(
    requests: impl Iterator<Item = impl Future<Output = Result<Option<T>, SinkError>>>,
) -> Result<Option<T>, SinkError> {
    Ok(try_join_all(requests).await?.into_iter().flatten().next())
}

/// One server's answer, and what has been read of it and not yet passed on.
struct Head<'a> {
    answer: Answer<'a>,
    records: VecDeque<Record>,
    labels: Labels,
}

impl<'a> Head<'a> {
    fn new(answer: Answer<'a>) -> Head<'a> {
        Head { answer, records: VecDeque::new(), labels: Labels::default() }
    }

    /// It has no record afterwards only if the answer has ended.
    async fn fill(&mut self) -> Result<(), SinkError> {
        while self.records.is_empty()
            && let Some(found) = self.answer.try_next().await?
        {
            (self.records, self.labels) = (found.records.into(), found.labels);
        }
        Ok(())
    }
}

/// Takes records until a head has no more, since its next may come before all others. `None` if there are too many names.
fn take_in_order(heads: &mut [Head], order: WalkOrder) -> Option<FoundRecords> {
    let mut found = FoundRecords::default();
    while heads.iter().all(|head| !head.records.is_empty()) {
        let time = |head: &&mut Head| head.records[0].last_seen;
        let first = match order {
            WalkOrder::OldestFirst => heads.iter_mut().min_by_key(time),
            WalkOrder::NewestFirst => heads.iter_mut().max_by_key(time),
        };
        let Some(Head { records, labels, .. }) = first else { break };
        let mut record = records.pop_front()?;
        relabel(&mut record, labels, &mut found.labels)?;
        found.records.push(record);
    }
    Some(found)
}
