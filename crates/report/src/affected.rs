//! Ranks the clients, servers and prefixes that lost segments on one link. Summaries do not hold them, so it reads records.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::pin::pin;

use crosstap_export::layout::MINUTE_US;
use crosstap_export::{Labels, Problem};
use crosstap_record::Record;
use crosstap_sink::{Order, Sink};
use futures::TryStreamExt;
use ipnet::IpNet;

use crate::measures::count;
use crate::text::Value;
use crate::{By, Query, RecordFilter, ReportError, Table, TimeRange, find_records};

/// The longest prefixes that networks route to each other, for IPv4 and for IPv6.
const PREFIX_BITS: [u8; 2] = [24, 48];
/// They take about 200 MB.
const MOST_ROWS: usize = 1_000_000;

const NOTES: [&str; 2] = [
    "These rows are from the records that overlap the range. A record names only its worst link, and not when it lost \
     there, so they need not add up to the link's loss.",
    "A connection that is still open has no record yet, and is not in these rows.",
];

/// What the records of one address or prefix lost on the link.
#[derive(Default)]
struct Losses {
    records: u64,
    lost: u64,
    /// Of the directions that lost them.
    packets: u64,
    last_seen_us: u64,
}

/// The rows of a query with a link, by client, server or prefix.
pub async fn rank(sink: &Sink, query: &Query, by: By) -> Result<Table, ReportError> {
    let minutes = query.time.minutes();
    let (from_us, to_us) = (Some(minutes.start * MINUTE_US), minutes.end.checked_mul(MINUTE_US));
    let filter = RecordFilter {
        link: query.link.clone(),
        time: TimeRange { from_us, to_us },
        active: true,
        established: query.established,
        ..RecordFilter::default()
    };
    let (mut ranking, mut problems) = (Ranking { by, filter: &filter, rows: HashMap::new() }, Vec::new());
    let mut search = pin!(find_records(sink, filter.clone(), Order::OldestFirst)?);
    while let Some(found) = search.try_next().await? {
        found.records.iter().for_each(|record| ranking.add(record, &found.labels));
        problems.extend(found.problems);
        if ranking.rows.len() > MOST_ROWS {
            return Err(ReportError::Question(
                "over a million addresses lost segments on this link; ask for a shorter range, or for prefixes",
            ));
        }
    }
    Ok(ranking.into_table(query.limit.unwrap_or(usize::MAX), problems))
}

struct Ranking<'a> {
    by: By,
    filter: &'a RecordFilter,
    rows: HashMap<IpNet, Losses>,
}

impl Ranking<'_> {
    fn add(&mut self, record: &Record, labels: &Labels) {
        let address = if self.by == By::Server { record.server } else { record.client }.ip().to_canonical();
        let key = match self.by {
            By::Prefix => IpNet::new_assert(address, PREFIX_BITS[usize::from(address.is_ipv6())]).trunc(),
            _ => IpNet::from(address),
        };
        let row = self.rows.entry(key).or_default();
        row.records += 1;
        row.last_seen_us = row.last_seen_us.max(record.last_seen_us);
        for direction in [&record.c2s, &record.s2c] {
            let link =
                direction.lost_between.map(|(up, down)| [up, down].map(|tap| labels.tap_name(tap)).join(">"));
            if link == self.filter.link && direction.lost_between_taps > Some(0) {
                row.lost += u64::from(direction.lost_between_taps.unwrap_or(0));
                row.packets = row.packets.saturating_add(direction.packets);
            }
        }
    }

    fn into_table(self, limit: usize, problems: Vec<Problem>) -> Table {
        let mut rows = Vec::from_iter(self.rows);
        rows.sort_unstable_by_key(|(key, row)| (Reverse(row.lost), *key));
        let row = |(key, row): (IpNet, Losses)| {
            vec![
                Value::Text(if self.by == By::Prefix { key.to_string() } else { key.addr().to_string() }),
                count(row.lost),
                count(row.packets),
                count(row.records),
                Value::Time(row.last_seen_us as i64),
            ]
        };
        let key = match self.by {
            By::Server => "server",
            By::Prefix => "prefix",
            _ => "client",
        };
        Table {
            columns: vec![key, "lost_between_taps", "packets", "records", "last_seen"],
            rows: rows.into_iter().take(limit).map(row).collect(),
            notes: NOTES.map(String::from).into(),
            problems,
        }
    }
}
