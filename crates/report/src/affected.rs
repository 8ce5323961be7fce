//! Ranks the clients, servers and prefixes that lost segments on one link. Summaries do not hold them, so it reads records,
//! and adds the open connections that its caller has got from the nodes.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::ops::ControlFlow;

use crosstap_export::layout::minute_start;
use crosstap_export::summary::PREFIX_BITS;
use crosstap_export::{Labels, Problem};
use crosstap_record::{End, Ending, Inferred, Leg, Record};
use crosstap_sink::Sink;
use crosstap_timing::{CaptureTime, Micros};
use futures::TryStreamExt;
use ipnet::IpNet;

use crate::joined::{Kin, LegQueue, NatLink, Pairing, Reading, RowFilter, too_many_names};
use crate::measures::count;
use crate::text::Value;
use crate::{
    By, Evidence, FoundRecords, JoinLimits, OpenPieces, Query, RecordFilter, RecordStore, ReportError,
    ReportTable, TimeRange,
};

/// This many rows take about 200 MB.
const MOST_ROWS: usize = 1_000_000;

const NOTE: &str = "These rows are from the records that overlap the range, which count whole, also what they lost before \
                    or after it. A record names only its worst link, so they need not add up to the link's loss.";
const NOT_ASKED: &str = "The nodes were not asked, so connections that are still open are not in these rows. \
                         Start crosstap with the cluster's configuration file to add them.";
const UNKNOWN_SUBSCRIBERS: &str =
    "The row without an address has the legs outside a NAT that could not be joined with a subscriber's.";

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

/// Tells a piece from all others.
type Name = (SocketAddr, SocketAddr, CaptureTime);

fn name(piece: &Record) -> Name {
    (piece.client, piece.server, piece.last_seen)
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
    let nothing_open = OpenPieces::default();
    let pieces = open.pieces.as_ref().unwrap_or(&nothing_open);
    let store = pieces.over(sink);
    let unended = pieces.records.iter().filter(|own| own.ending == Ending::Idle).map(name).collect();
    let mut ranking = Ranking { by, filter: &filter, open: unended, rows: HashMap::new(), unpaired: 0 };
    let mut reading = Reading::begin(&store, JoinLimits::default()).await?;
    for place in [Place::BetweenTaps].into_iter().chain(NatLink::of(&filter).map(Place::InNat)) {
        ranking.add_all(place, &mut reading).await?;
    }
    problems.extend(reading.into_problems());
    problems.extend(store.missing(filter.last_seen(Micros::MAX)).await?);
    Problem::keep_first_of_each_file(&mut problems);
    let mut table = ranking.into_table(limit, &open, problems);
    table.notes.extend(verdict.note.into_iter().chain(filter.expiry_note(sink).await?));
    Ok(table)
}

/// Where on a link segments may have been lost.
#[derive(Clone, Copy)]
enum Place<'a> {
    /// One record has both ends of the link.
    BetweenTaps,
    /// Only two legs together show it.
    InNat(NatLink<'a>),
}

struct Ranking<'a> {
    by: By,
    filter: &'a RecordFilter,
    /// The pieces that the nodes hold, and that have not ended.
    open: HashSet<Name>,
    /// `None` stands for the subscribers who are known only by the pool's address.
    rows: HashMap<Option<IpNet>, AddressLoss>,
    /// How many records may have lost segments in a NAT, but have no other leg to show it.
    unpaired: usize,
}

impl Ranking<'_> {
    async fn add_all(&mut self, place: Place<'_>, reading: &mut Reading<'_>) -> Result<(), ReportError> {
        let mut search = reading.store.search(match place {
            Place::BetweenTaps => self.filter.clone(),
            Place::InNat(link) => link.filter(self.filter),
        });
        let (mut legs, rows) =
            (LegQueue::new(JoinLimits::default()), RowFilter::new(&RecordFilter::default()));
        while let Some(FoundRecords { records, labels, problems, .. }) = search.try_next().await? {
            reading.note(problems);
            for record in &records {
                match place {
                    Place::BetweenTaps if !self.is_ranked_by_pool(record) => {
                        self.add(Some(record), record, self.loss_between_taps(record, &labels), &[record]);
                    }
                    Place::InNat(link) if !link.may_have_hit(record, &labels) => {}
                    _ => {
                        let piece = rows.fold(std::slice::from_ref(record), &labels);
                        legs.push(piece, &labels).ok_or_else(|| too_many_names(reading.store))?;
                    }
                }
            }
            if legs.is_full() {
                let kin = legs.find_kin(&rows, reading).await?;
                self.add_legs(place, &mut legs, &kin);
            }
            if self.rows.len() > MOST_ROWS {
                return Err(ReportError::Question(
                    "over a million addresses lost segments on this link; ask for a shorter range, or for prefixes",
                ));
            }
        }
        let kin = legs.find_kin(&rows, reading).await?;
        self.add_legs(place, &mut legs, &kin);
        Ok(())
    }

    fn add_legs(&mut self, place: Place, legs: &mut LegQueue, kin: &Kin) {
        _ = legs.drain(kin, |piece, pairing, is_repeat, labels| {
            let joined = match pairing {
                Pairing::Joined { inside, outside } => Some((&inside.record, &outside.record)),
                Pairing::Alone { .. } => None,
            };
            match (place, joined) {
                (Place::BetweenTaps, _) => {
                    self.add(joined.unzip().0, piece, self.loss_between_taps(piece, labels), &[piece]);
                }
                (Place::InNat(link), Some((inside, outside))) => {
                    let loss = link.loss(inside, outside, labels);
                    if !is_repeat && loss.0 > 0 {
                        let ranked = if self.is_ranked_by_pool(outside) { inside } else { outside };
                        self.add(Some(ranked), piece, loss, &[inside, outside]);
                    }
                }
                (Place::InNat(_), None) => self.unpaired += 1,
            }
            ControlFlow::Continue(())
        });
    }

    fn is_of_servers(&self) -> bool {
        matches!(self.by, By::Server | By::ServerPrefix)
    }

    fn is_of_prefixes(&self) -> bool {
        matches!(self.by, By::ServerPrefix | By::ClientPrefix)
    }

    fn is_ranked_by_pool(&self, record: &Record) -> bool {
        record
            .nat
            .is_some_and(|own| own.leg == Leg::Outside && (own.end == End::Server) == self.is_of_servers())
    }

    /// What it lost, and the packets of the directions that did.
    fn loss_between_taps(&self, record: &Record, labels: &Labels) -> (i64, i64) {
        let lossy =
            || [&record.c2s, &record.s2c].into_iter().filter(|own| self.filter.lost_on_link(own, labels));
        let sum = |count| lossy().filter_map(|own| own.signed(count)).fold(0, i64::saturating_add);
        (sum(Inferred::LostBetweenTaps), sum(Inferred::Packets))
    }

    /// Counts a `record` under the address that `ranked` has. The loss is from the time of the `lossy` ones.
    fn add(
        &mut self,
        ranked: Option<&Record>,
        record: &Record,
        (lost, packets): (i64, i64),
        lossy: &[&Record],
    ) {
        let key = ranked.map(|ranked| {
            let address =
                if self.is_of_servers() { ranked.server } else { ranked.client }.ip().to_canonical();
            match self.is_of_prefixes() {
                true => IpNet::new_assert(address, PREFIX_BITS[usize::from(address.is_ipv6())]).trunc(),
                false => IpNet::from(address),
            }
        });
        let row = self.rows.entry(key).or_default();
        row.records += 1;
        row.open += u64::from(self.open.contains(&name(record)));
        row.last_seen = row.last_seen.max(record.last_seen);
        let TimeRange { from, to } = self.filter.time;
        let is_within =
            lossy.iter().all(|own| from <= Some(own.first_seen) && to.is_none_or(|to| own.last_seen < to));
        row.lost = row.lost.saturating_add(lost);
        row.lost_within = row.lost_within.saturating_add(if is_within { lost } else { 0 });
        row.packets = row.packets.saturating_add(packets);
    }

    fn into_table(self, limit: usize, open: &StillOpen, problems: Vec<Problem>) -> ReportTable {
        let is_of_prefixes = self.is_of_prefixes();
        let mut rows = Vec::from_iter(self.rows.into_iter().filter(|(_, row)| row.lost > 0));
        let mut notes = [vec![NOTE.into()], open.doubts.clone()].concat();
        notes.extend(rows.iter().any(|(key, _)| key.is_none()).then(|| UNKNOWN_SUBSCRIBERS.into()));
        notes.extend((self.unpaired > 0).then(|| {
            format!(
                "Records that may have lost segments in the NAT, but have no other leg to show it: {}.",
                self.unpaired
            )
        }));
        rows.sort_unstable_by_key(|(key, row)| (Reverse(row.lost), *key));
        let text = |key: IpNet| if is_of_prefixes { key.to_string() } else { key.addr().to_string() };
        let row = |(key, row): (Option<IpNet>, AddressLoss)| {
            vec![
                key.map(text).map_or(Value::Null, Value::Text),
                Value::Number(row.lost),
                Value::Number(row.packets.max(0)),
                count(row.records),
                Value::Time(row.last_seen),
                if open.pieces.is_some() { count(row.open) } else { Value::Null },
                Value::Number(row.lost_within.clamp(0, row.lost)),
            ]
        };
        let key = match self.by {
            _ if is_of_prefixes => "prefix",
            By::Server => "server",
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
            notes,
            problems,
        }
    }
}
