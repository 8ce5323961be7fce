//! Keeps the latest rows of a search, and shows them as values and in plain words.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use crosstap_evidence::Connection;
use crosstap_export::{Labels, Problem};
use crosstap_output::TableSearch;
use crosstap_record::Record;
use crosstap_report::text::{Value, record_columns, shown_values};
use crosstap_report::{
    Explanation, JoinLimits, JoinedConnection, RecordFilter, RecordStore, ReportError, TimeRange,
    Translation, community_id, find_connections, find_records, latest_minute, relabel,
};
use crosstap_sink::{Sink, WalkOrder};
use crosstap_timing::{CaptureTime, MINUTE, Micros};
use futures::TryStreamExt;
use futures::future::OptionFuture;
use serde_json::json;

use crate::packets::ConnectionOptions;

pub const RECORDS_SHOWN: usize = 200;
const HELD_PIECES: usize = 500_000;
/// How far before the latest minute the searches begin that may spare the whole one.
const TRIED_FIRST: [Micros; 2] = [MINUTE, MINUTE.times(8)];

pub fn columns(is_joined: bool) -> Vec<&'static str> {
    let of_joined = ["pieces"].into_iter().chain(Translation::COLUMNS).filter(|_| is_joined);
    record_columns().chain(["community_id"]).chain(of_joined).collect()
}

/// The rows that were seen last, of those that a search has found.
#[derive(Default)]
pub struct Latest {
    /// The nodes still hold them.
    is_held: bool,
    offers_packets: bool,
    /// The rows, ordered by `last_seen` and then as they were found.
    rows: BTreeMap<(CaptureTime, usize), Kept>,
    /// Names the taps of all rows.
    labels: Labels,
    pub count: usize,
    pub problems: Vec<Problem>,
}

/// Rows come oldest first, so most are soon pushed out again. Only those that stay are put into words.
struct Kept {
    record: Record,
    /// If it is joined, its number of pieces and its NAT.
    joined: Option<(usize, Option<Translation>)>,
}

impl Latest {
    pub fn new(is_held: bool, offers_packets: bool) -> Latest {
        Latest { is_held, offers_packets, ..Latest::default() }
    }

    pub fn add_joined(&mut self, found: JoinedConnection) -> ControlFlow<()> {
        self.add(&found.record, found.labels, Some(&found));
        ControlFlow::Continue(())
    }

    /// Fills an empty list. If the range's last minutes have more rows than are shown, the earlier ones need not be read.
    pub async fn add_connections(
        &mut self,
        store: &dyn RecordStore,
        filter: RecordFilter,
    ) -> Result<(), ReportError> {
        // With either, a row that was seen last may pass only by what it did earlier.
        let goes_by_last_seen = filter.time.to.is_none() && !(filter.active && filter.retransmitted);
        let sink = store
            .files()
            .filter(|_| goes_by_last_seen && filter.addresses.is_empty() && filter.endpoints.is_empty());
        let latest = OptionFuture::from(sink.map(latest_minute)).await.transpose()?.flatten();
        for from in latest.into_iter().flat_map(|latest| TRIED_FIRST.map(|time| latest.saturating_sub(time)))
        {
            if filter.time.from < Some(from) {
                let mut recent = Latest::new(self.is_held, self.offers_packets);
                let time = TimeRange { from: Some(from), to: None };
                recent.join(store, RecordFilter { time, ..filter.clone() }).await?;
                if recent.count > RECORDS_SHOWN {
                    *self = recent;
                    return Ok(());
                }
            }
        }
        self.join(store, filter).await
    }

    async fn join(&mut self, store: &dyn RecordStore, filter: RecordFilter) -> Result<(), ReportError> {
        let limits = JoinLimits { held_pieces: HELD_PIECES, ..JoinLimits::default() };
        let problems = find_connections(store, filter, limits, |found| self.add_joined(found)).await?;
        self.problems.extend(problems);
        Ok(())
    }

    /// Stops once it has enough.
    pub async fn add_records(
        &mut self,
        table: Option<&TableSearch>,
        sink: &Sink,
        filter: RecordFilter,
    ) -> Result<(), ReportError> {
        // What was open in a past range may end at any later time, but mostly soon.
        let order = if filter.active && filter.time.to.is_some() {
            WalkOrder::OldestFirst
        } else {
            WalkOrder::NewestFirst
        };
        let mut search = match table {
            Some(table) => filter.check().map(|()| table.find(filter, order, Some(RECORDS_SHOWN + 1)))?,
            None => Box::pin(find_records(sink, filter, order)?),
        };
        while self.count <= RECORDS_SHOWN
            && let Some(found) = search.try_next().await?
        {
            self.problems.extend(found.problems);
            found.records.iter().rev().for_each(|record| self.add(record, &found.labels, None));
        }
        Ok(())
    }

    fn add(&mut self, record: &Record, labels: &Labels, joined: Option<&JoinedConnection>) {
        self.count += 1;
        let key = (record.last_seen, self.count);
        if self.count <= RECORDS_SHOWN
            || self.rows.first_entry().filter(|row| *row.key() < key).map(|row| row.remove()).is_some()
        {
            let (mut record, joined) = (record.clone(), joined.map(|own| (own.pieces, own.nat.clone())));
            if relabel(&mut record, labels, &mut self.labels).is_some() {
                self.rows.insert(key, Kept { record, joined });
            } else if self.problems.is_empty() {
                self.problems.push(Problem {
                    location: "the search".into(),
                    text: "it met too many taps or NATs".into(),
                });
            }
        }
    }

    /// The rows, the latest first, and each in plain words.
    pub fn shown(&self) -> (Vec<Vec<Value>>, Vec<serde_json::Value>) {
        self.rows.values().rev().map(|kept| self.show(kept)).unzip()
    }

    fn show(&self, Kept { record, joined }: &Kept) -> (Vec<Value>, serde_json::Value) {
        let labels = &self.labels;
        let joined = joined.clone().map(|(pieces, nat)| JoinedConnection {
            record: record.clone(),
            pieces,
            labels,
            nat,
        });
        let mut row = shown_values(record, labels, self.is_held);
        row.push(Value::Text(community_id(record.client, record.server)));
        let nat = joined.as_ref().and_then(|joined| joined.nat.as_ref());
        if let Some(joined) = &joined {
            row.push(Value::Number(joined.pieces as i64));
            row.extend(Translation::values(nat, record));
        }
        let mut words = json!(Explanation::of(record, labels, self.is_held).through(nat, record, labels));
        if self.offers_packets {
            words["packets"] =
                ConnectionOptions::parameters(&Connection::of(record, labels).with_legs(joined.as_ref()));
        }
        (row, words)
    }
}
