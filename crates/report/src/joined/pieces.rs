//! Sorts a store's records into connections.
//!
//! A first piece does not say that more will come, so the later pieces are gathered first, and a second pass
//! hands on every record that none of them resumes. If they are too many to hold, this is repeated in rounds,
//! each for a share of the connections. Without an address to narrow them, the passes of a sink are [sieved](Sieve).

use std::time::Duration;

use crosstap_export::{FormatError, Labels, Problem};
use crosstap_record::Record;
use crosstap_sink::{SinkError, WalkOrder};
use crosstap_timing::{CaptureTime, MINUTE, Micros};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};

use super::halves;
use super::held::{HeldPieces, Piece};
use super::sieve::Sieve;
use crate::lookup::search_files;
use crate::{FoundRecords, RecordFilter, RecordStore, TimeRange};

/// A piece of late packets ends at most `idle-timeout` before the rest of its connection begins. Records do not tell
/// that setting, so this stands in for it.
const LATE_LEAD: Micros = MINUTE.times(60);
/// If the range has no more records than this, the second pass takes them from memory.
const MOST_KEPT: usize = 20_000;
const CONNECTIONS_AT_ONCE: usize = 4096;

/// What a search for whole connections may use.
#[derive(Clone, Copy, Debug)]
pub struct JoinLimits {
    /// How far outside the time range pieces are sought.
    pub margin: Duration,
    /// How many pieces may wait in memory, at about 200 bytes each. Their first pieces come on top.
    pub held_pieces: usize,
}

impl Default for JoinLimits {
    fn default() -> JoinLimits {
        JoinLimits { margin: Duration::MAX, held_pieces: 2_000_000 }
    }
}

/// Some connections, each as its pieces in time order.
pub struct Connections {
    pub pieces: Vec<Vec<Record>>,
    pub labels: Labels,
}

/// What all searches for one answer share.
pub struct Reading<'a> {
    pub store: &'a dyn RecordStore,
    pub margin: Micros,
    held_pieces: usize,
    version_1_reach: CaptureTime,
    /// Covers all that has been read.
    read: Option<TimeRange>,
    problems: Vec<Problem>,
}

impl<'a> Reading<'a> {
    pub async fn begin(store: &'a dyn RecordStore, limits: JoinLimits) -> Result<Reading<'a>, SinkError> {
        Ok(Reading {
            store,
            margin: u64::try_from(limits.margin.as_micros()).map_or(Micros::MAX, Micros::from_micros),
            held_pieces: limits.held_pieces,
            version_1_reach: store.version_1_reach().await?,
            read: None,
            problems: Vec::new(),
        })
    }

    pub fn note(&mut self, problems: Vec<Problem>) {
        self.problems.extend(problems);
    }

    /// Why what has been found so far may not be whole.
    pub fn into_problems(self) -> Vec<Problem> {
        self.problems
    }

    /// The same at the end of a search, which includes missing files.
    pub async fn finish(mut self) -> Result<Vec<Problem>, SinkError> {
        if let Some(read) = self.read {
            self.problems.extend(self.store.missing(read).await?);
        }
        Problem::keep_first_of_each_file(&mut self.problems);
        Ok(self.problems)
    }

    fn search(&mut self, filter: &RecordFilter, time: TimeRange, sieve: Option<Sieve>) -> Chunks<'a> {
        if time.is_backwards() {
            return stream::empty().boxed();
        }
        let read = self.read.get_or_insert(time);
        *read = TimeRange { from: read.from.min(time.from), to: read.to.zip(time.to).map(|(a, b)| a.max(b)) };
        let filter = RecordFilter { time, ..filter.clone() };
        match self.store.files() {
            Some(sink) => search_files(sink, filter, sieve, WalkOrder::OldestFirst).boxed(),
            None => self.store.search(filter),
        }
    }

    /// Holds each of the pieces in `held`'s share that `is_wanted`, and returns the others.
    fn sift(
        &mut self,
        found: FoundRecords,
        held: &mut HeldPieces,
        mut is_wanted: impl FnMut(&Piece, &HeldPieces) -> bool,
    ) -> Result<(Vec<Piece>, Labels), SinkError> {
        self.note(found.problems);
        let mut others = Vec::new();
        for record in found.records {
            let piece = Piece::new(record, found.is_version_1, self.version_1_reach);
            if !held.share.contains(&piece.digest) {
                continue;
            } else if is_wanted(&piece, held) {
                held.add(piece, &found.labels).ok_or_else(|| too_many_names(self.store))?;
            } else {
                others.push(piece);
            }
        }
        Ok((others, found.labels))
    }
}

pub fn too_many_names(store: &dyn RecordStore) -> SinkError {
    SinkError::Unreadable {
        location: store.address().to_owned(),
        cause: FormatError::damaged("it names too many taps or NATs"),
    }
}

type Chunks<'a> = BoxStream<'a, Result<FoundRecords, SinkError>>;

/// Finds every connection that has a filter's endpoints and a piece in its time range, and may find others too. It may leave
/// out one that cannot pass the rest of the filter.
pub struct PieceSearch<'a> {
    /// The filter for pieces, whose time range is of `last_seen`.
    filter: RecordFilter,
    /// The whole filter, if the passes are sieved.
    sieved: Option<Box<RecordFilter>>,
    step: Step<'a>,
}

enum Step<'a> {
    /// A round begins with this digest, if any is left.
    Gather(Option<u64>),
    /// Hands on the connections that are one record, as they are read.
    PassOn(Box<HeldPieces>, Chunks<'a>),
    /// Hands on the others.
    Drain(Box<HeldPieces>, Box<dyn Iterator<Item = Vec<Record>> + Send>),
}

impl<'a> PieceSearch<'a> {
    pub fn new(filter: &RecordFilter, reading: &Reading) -> PieceSearch<'a> {
        let RecordFilter { addresses, endpoints, port, client_isns, began_before, .. } = filter.clone();
        let time = filter.last_seen(reading.margin);
        // A margin ends the range of an active search, and only reading all of it shows which later pieces count.
        let is_sieved = reading.store.files().is_some()
            && (addresses.is_empty() && endpoints.is_empty() && client_isns.is_empty())
            && !(filter.active && time.to.is_some());
        let sieved = is_sieved.then(|| Box::new(filter.clone()));
        let filter = RecordFilter {
            addresses,
            endpoints,
            port,
            client_isns,
            began_before,
            time,
            ..RecordFilter::default()
        };
        PieceSearch { filter, sieved, step: Step::Gather(Some(0)) }
    }

    pub async fn next(&mut self, reading: &mut Reading<'a>) -> Result<Option<Connections>, SinkError> {
        loop {
            match std::mem::replace(&mut self.step, Step::Gather(None)) {
                Step::Gather(None) => return Ok(None),
                Step::Gather(Some(first_digest)) => {
                    let mut held = Box::new(HeldPieces::new(first_digest..=u64::MAX));
                    let chunks = match gather(&self.filter, self.sieved.is_some(), reading, &mut held).await?
                    {
                        Some(kept) => stream::iter(kept).map(Ok).boxed(),
                        None => {
                            let sieve =
                                self.sieved.clone().map(|rows| Sieve::FirstPieces(held.needs(), Some(rows)));
                            reading.search(&self.filter, self.filter.time, sieve)
                        }
                    };
                    self.step = Step::PassOn(held, chunks);
                }
                Step::PassOn(mut held, mut chunks) => {
                    let Some(found) = chunks.try_next().await? else {
                        let connections = Box::new(held.take_connections());
                        self.step = Step::Drain(held, connections);
                        continue;
                    };
                    let (others, labels) = reading
                        .sift(found, &mut held, |piece, held| piece.is_first() && held.may_need(piece))?;
                    self.step = Step::PassOn(held, chunks);
                    let pieces = others.into_iter().filter(Piece::is_first).map(|piece| vec![piece.record]);
                    return Ok(Some(Connections { pieces: pieces.collect(), labels }));
                }
                Step::Drain(held, mut connections) => {
                    let pieces = Vec::from_iter(connections.by_ref().take(CONNECTIONS_AT_ONCE));
                    if pieces.is_empty() {
                        self.step = Step::Gather(held.share.end().checked_add(1));
                        continue;
                    }
                    let labels = held.labels.clone();
                    self.step = Step::Drain(held, connections);
                    return Ok(Some(Connections { pieces, labels }));
                }
            }
        }
    }
}

/// Holds every piece of the connections in the time range, except the first pieces within it. Returns those if they are few.
async fn gather(
    filter: &RecordFilter,
    is_sieved: bool,
    reading: &mut Reading<'_>,
    held: &mut HeldPieces,
) -> Result<Option<Vec<FoundRecords>>, SinkError> {
    let (TimeRange { from, to }, margin) = (filter.time, reading.margin);
    // The earliest beginning of any connection. No ending rules a later piece out: a FIN that only its ACK proved may
    // come again. A sieve hides the beginnings of first pieces.
    let mut open = if is_sieved { CaptureTime::ZERO } else { CaptureTime::MAX };
    let mut reach = LookBack(CaptureTime::MAX);
    // Legs that are sought by their ISNs stay in memory anyway.
    let most_kept = MOST_KEPT + 3 * filter.client_isns.len();
    let sieve = is_sieved.then_some(Sieve::LaterPieces(reading.version_1_reach));
    let chunks = reading.search(filter, filter.time, sieve);
    let kept = scan(chunks, reading, held, most_kept, |piece, _| {
        // A piece of late packets can begin before the first.
        open = open.min(piece.began.unwrap_or(CaptureTime::ZERO)).min(piece.record.first_seen);
        reach.extend_for(piece);
        !piece.is_first()
    })
    .await?
    .filter(|_| !is_sieved);
    if let Some(to) = to.filter(|&to| open < to) {
        let after = TimeRange { from: Some(to), to: to.checked_add(margin) };
        scan_outside(filter, after, is_sieved, reading, held, |piece, held| {
            let resumed_from = piece.record.resumed_from;
            // It may carry on a half in the range, and have begun before that one.
            if held.may_need(piece) {
                reach.0 = reach.0.min(resumed_from.unwrap_or(CaptureTime::MAX));
            }
            resumed_from.is_some_and(|began| (open..to).contains(&began)) || held.may_need(piece)
        })
        .await?;
    }
    let Some(from) = from else { return Ok(kept) };
    let mut end = from;
    while let Some(start) = Some(reach.0.max(from.saturating_sub(margin))).filter(|&start| start < end) {
        let before = TimeRange { from: Some(start), to: Some(end) };
        scan_outside(filter, before, is_sieved, reading, held, |piece, held| {
            let Record { resumed_from, first_seen, .. } = piece.record;
            // The first pieces in the range are not held, so take each piece that precedes one of their time.
            let leads = resumed_from.is_some_and(|began| began > first_seen && began >= open);
            if leads {
                reach.extend_for(piece);
            }
            leads || held.may_need(piece)
        })
        .await?;
        end = start;
    }
    Ok(kept)
}

/// The earliest time at which a wanted piece may have been last seen.
struct LookBack(CaptureTime);

impl LookBack {
    fn extend_for(&mut self, piece: &Piece) {
        let began = piece.began.unwrap_or(CaptureTime::ZERO);
        if halves::is_early(&piece.record) {
            self.0 = self.0.min(began.min(piece.record.first_seen).saturating_sub(LATE_LEAD));
        } else if !piece.is_first() {
            self.0 = self.0.min(began);
        }
    }
}

/// Holds the pieces that were last seen in `time` and that `is_wanted`. It may want a first piece only if a held one needs it.
async fn scan_outside(
    filter: &RecordFilter,
    time: TimeRange,
    is_sieved: bool,
    reading: &mut Reading<'_>,
    held: &mut HeldPieces,
    mut is_wanted: impl FnMut(&Piece, &HeldPieces) -> bool,
) -> Result<(), SinkError> {
    let sieve = is_sieved.then_some(Sieve::LaterPieces(reading.version_1_reach));
    let chunks = reading.search(filter, time, sieve);
    scan(chunks, reading, held, 0, |piece, held| !(is_sieved && piece.is_first()) && is_wanted(piece, held))
        .await?;
    if is_sieved && !held.is_empty() {
        let chunks = reading.search(filter, time, Some(Sieve::FirstPieces(held.needs(), None)));
        scan(chunks, reading, held, 0, |piece, held| piece.is_first() && is_wanted(piece, held)).await?;
    }
    Ok(())
}

/// Holds the pieces that `is_wanted`. Returns the others, if they are at most `most_kept`.
async fn scan(
    mut chunks: Chunks<'_>,
    reading: &mut Reading<'_>,
    held: &mut HeldPieces,
    most_kept: usize,
    mut is_wanted: impl FnMut(&Piece, &HeldPieces) -> bool,
) -> Result<Option<Vec<FoundRecords>>, SinkError> {
    let (mut kept, mut count) = (Vec::new(), 0);
    while let Some(found) = chunks.try_next().await? {
        let is_version_1 = found.is_version_1;
        let (others, labels) = reading.sift(found, held, &mut is_wanted)?;
        held.shrink_to(reading.held_pieces);
        count += others.len();
        if count > most_kept {
            kept.clear();
        } else if !others.is_empty() {
            let records = others.into_iter().map(|piece| piece.record).collect();
            kept.push(FoundRecords { records, labels, is_version_1, problems: Vec::new() });
        }
    }
    Ok((count <= most_kept).then_some(kept))
}
