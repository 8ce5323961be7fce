//! Ranks the clients, servers and prefixes that lost segments on one link. Summaries do not hold them, so it reads records,
//! and adds the open connections that its caller has got from the nodes.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::pin::pin;

use crosstap_export::layout::minute_start;
use crosstap_export::summary::PREFIX_BITS;
use crosstap_export::{Labels, Problem};
use crosstap_record::{Ending, Inferred, Record};
use crosstap_sink::{Sink, WalkOrder};
use crosstap_timing::CaptureTime;
use futures::TryStreamExt;
use ipnet::IpNet;

use crate::measures::count;
use crate::text::Value;
use crate::{
    By, Evidence, OpenPieces, Query, RecordFilter, ReportError, ReportTable, TimeRange, find_records,
};

/// This many rows take about 200 MB.
const MOST_ROWS: usize = 1_000_000;

const NOTE: &str = "These rows are from the records that overlap the range, which count whole, also what they lost before \
                    or after it. A record names only its worst link, so they need not add up to the link's loss.";
const NOT_ASKED: &str = "The nodes were not asked, so connections that are still open are not in these rows. \
                         Start crosstap with the cluster's configuration file to add them.";

/// What the running nodes hold of a link's connections.
pub struct StillOpen {
    /// The pieces that the nodes still hold. `None` if the nodes could not be asked.
    pub pieces: Option<OpenPieces>,
    /// Sentences on why some may be missing.
    pub doubts: Vec<String>,
}

/// What the records of one address or prefix lost on the link.
#[derive(Default)]
struct AddressLoss {
    records: u64,
    /// How many of the records the nodes still hold, and have not ended.
    open: u64,
    lost: i64,
    /// The part of that in records which lie wholly within the range.
    lost_within: i64,
    /// The packets of the directions that lost segments.
    packets: i64,
    last_seen: CaptureTime,
}

impl Query {
    /// The connections that it ranks, if it asks who lost segments on a link.
    pub fn ranked_connections(&self) -> Option<RecordFilter> {
        let minutes = self.time.minutes();
        let (from, to) = (
            Some(minute_start(minutes.start)),
            Some(minute_start(minutes.end)).filter(|&end| end < CaptureTime::MAX),
        );
        self.ranks_addresses().then(|| RecordFilter {
            link: self.link.clone(),
            time: TimeRange { from, to },
            active: true,
            established: self.established,
            ..RecordFilter::default()
        })
    }
}

/// The first `limit` rows by client, server or prefix.
pub async fn rank(
    sink: &Sink,
    filter: RecordFilter,
    by: By,
    limit: usize,
    open: Option<StillOpen>,
) -> Result<ReportTable, ReportError> {
    let open = open.unwrap_or_else(|| StillOpen { pieces: None, doubts: vec![NOT_ASKED.into()] });
    let verdict = Evidence::of_sink(sink).await?.of_search(&filter, false);
    let mut problems = Vec::from_iter(verdict.problem);
    let mut ranking = Ranking { by, filter: &filter, rows: HashMap::new() };
    // The sink may have an open piece too, or parts of it, if it was exported early or has closed meanwhile.
    let mut counted = HashMap::<_, Vec<_>>::new();
    if let Some(OpenPieces { records, labels }) = &open.pieces {
        for record in records.iter().filter(|record| filter.passes(record, labels)) {
            ranking.add(record, labels).open += u64::from(record.ending == Ending::Idle);
            counted
                .entry((record.client, record.server))
                .or_default()
                .push(record.first_seen..=record.last_seen);
        }
    }
    let is_counted = |record: &Record| {
        counted
            .get(&(record.client, record.server))
            .into_iter()
            .flatten()
            .any(|times| times.contains(&record.first_seen))
    };
    let mut search = pin!(find_records(sink, filter.clone(), WalkOrder::OldestFirst)?);
    while let Some(found) = search.try_next().await? {
        for record in found.records.iter().filter(|record| !is_counted(record)) {
            ranking.add(record, &found.labels);
        }
        problems.extend(found.problems);
        if ranking.rows.len() > MOST_ROWS {
            return Err(ReportError::Question(
                "over a million addresses lost segments on this link; ask for a shorter range, or for prefixes",
            ));
        }
    }
    let mut table = ranking.into_table(limit, open, problems);
    table.notes.extend(verdict.note.into_iter().chain(filter.expiry_note(sink).await?));
    Ok(table)
}

struct Ranking<'a> {
    by: By,
    filter: &'a RecordFilter,
    rows: HashMap<IpNet, AddressLoss>,
}

impl Ranking<'_> {
    fn add(&mut self, record: &Record, labels: &Labels) -> &mut AddressLoss {
        let address = if self.by == By::Server { record.server } else { record.client }.ip().to_canonical();
        let key = match self.by {
            By::Prefix => IpNet::new_assert(address, PREFIX_BITS[usize::from(address.is_ipv6())]).trunc(),
            _ => IpNet::from(address),
        };
        let row = self.rows.entry(key).or_default();
        row.records += 1;
        row.last_seen = row.last_seen.max(record.last_seen);
        let TimeRange { from, to } = self.filter.time;
        let is_within = from <= Some(record.first_seen) && to.is_none_or(|to| record.last_seen < to);
        for direction in [&record.c2s, &record.s2c] {
            if self.filter.lost_on_link(direction, labels) {
                let lost = direction.signed(Inferred::LostBetweenTaps).unwrap_or(0);
                row.lost = row.lost.saturating_add(lost);
                row.lost_within = row.lost_within.saturating_add(if is_within { lost } else { 0 });
                row.packets = row.packets.saturating_add(direction.signed(Inferred::Packets).unwrap_or(0));
            }
        }
        row
    }

    fn into_table(self, limit: usize, open: StillOpen, problems: Vec<Problem>) -> ReportTable {
        let mut rows = Vec::from_iter(self.rows.into_iter().filter(|(_, row)| row.lost > 0));
        rows.sort_unstable_by_key(|(key, row)| (Reverse(row.lost), *key));
        let row = |(key, row): (IpNet, AddressLoss)| {
            vec![
                Value::Text(if self.by == By::Prefix { key.to_string() } else { key.addr().to_string() }),
                Value::Number(row.lost),
                Value::Number(row.packets.max(0)),
                count(row.records),
                Value::Time(row.last_seen),
                if open.pieces.is_some() { count(row.open) } else { Value::Null },
                Value::Number(row.lost_within.clamp(0, row.lost)),
            ]
        };
        let key = match self.by {
            By::Server => "server",
            By::Prefix => "prefix",
            _ => "client",
        };
        ReportTable {
            columns: vec![
                key,
                "lost_between_taps",
                "packets",
                "records",
                "last_seen",
                "open",
                "lost_in_range_min",
            ],
            rows: rows.into_iter().take(limit).map(row).collect(),
            notes: [vec![NOTE.into()], open.doubts].concat(),
            problems,
        }
    }
}
