//! Joins the pieces that nodes still hold with the other ones in the sink.

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::ops::ControlFlow;
use std::time::Duration;

use crosstap_export::{Labels, Problem};
use crosstap_record::Record;
use crosstap_sink::{Sink, SinkError};
use crosstap_timing::CaptureTime;
use futures::future::{self, BoxFuture};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use tokio::time::timeout;

use super::held::{began, endpoints, relabel};
use super::nat::Kin;
use super::pieces::{Connections, PieceSearch, Reading};
use super::{JoinLimits, JoinedConnection, JoinedOutput, halves, too_many_names};
use crate::{FoundRecords, RecordFilter, RecordStore, TimeRange, Verdict};

/// Each search of the sink gives up after this long.
const JOIN_TIME: Duration = Duration::from_secs(10);
/// It also gives up once it has found this many pieces, which take about 200 MB.
const MAX_PIECES: usize = 500_000;
const TOO_MUCH: &str = "there is too much to read. An address or a port narrows the search";

/// The latest piece of each of some open connections.
#[derive(Default)]
pub struct OpenPieces {
    pub records: Vec<Record>,
    /// Those that pass [`RecordFilter::of_other_legs`] for the `records`.
    pub other_legs: Vec<Record>,
    pub labels: Labels,
}

impl OpenPieces {
    /// Calls `each` with the whole connections that pass `filter`, until it breaks. The filter is applied as in
    /// [`find_connections`](super::find_connections). Returns why the answer may not be whole.
    ///
    /// If the sink cannot be searched to the end, no piece is joined, so that `resumed_from` shows what each row lacks.
    pub async fn join(
        mut self,
        sink: &Sink,
        filter: &RecordFilter,
        each: impl FnMut(JoinedConnection) -> ControlFlow<()>,
    ) -> Vec<String> {
        self.records.retain(|record| filter.passes_endpoints([record.client, record.server]));
        let limits = JoinLimits { held_pieces: MAX_PIECES, ..JoinLimits::default() };
        let (later, first): (Vec<_>, _) =
            self.records.iter().partition(|record| record.resumed_from.is_some());
        let alone = |records: Vec<&Record>| Connections {
            pieces: records.into_iter().map(|record| vec![record.clone()]).collect(),
            labels: self.labels.clone(),
        };
        let mut doubts = Vec::new();
        let resumed =
            in_time(self.fold(&later, sink, filter, limits), &mut doubts).await.unwrap_or_else(|cause| {
                doubts.push(format!(
                "connections with resumed_from are shown and filtered without their earlier pieces: {cause}"
            ));
                alone(later)
            });
        let mut output = JoinedOutput::new(filter, limits, each);
        for connections in [resumed, alone(first)] {
            match output.offer(connections, sink) {
                Ok(ControlFlow::Continue(())) => {}
                Ok(ControlFlow::Break(())) => return doubts,
                Err(error) => doubts.push(error.to_string()),
            }
        }
        if output.legs.is_empty() {
            return doubts;
        }
        let JoinedOutput { legs, filter, .. } = &mut output;
        let find_kin = async {
            let sink = sink.pinned().await?;
            let store = self.over(&sink);
            let mut reading = Reading::begin(&store, limits).await?;
            Ok(Some((legs.find_kin(filter, &mut reading).await?, reading.finish().await?)))
        };
        let kin = in_time(find_kin, &mut doubts).await.unwrap_or_else(|cause| {
            doubts.push(format!("a NAT's legs are shown and filtered without their other legs: {cause}"));
            Kin::default()
        });
        _ = output.pass_legs_on(&kin);
        doubts
    }

    /// False if not all of them could be added, for too many names.
    pub fn add_other_legs(&mut self, other: OpenPieces) -> bool {
        other.records.into_iter().all(|mut leg| {
            relabel(&mut leg, &other.labels, &mut self.labels).map(|()| self.other_legs.push(leg)).is_some()
        })
    }

    /// The connections of the `later` pieces. `None` if they have too many.
    async fn fold(
        &self,
        later: &[&Record],
        sink: &Sink,
        filter: &RecordFilter,
        limits: JoinLimits,
    ) -> Result<Option<(Connections, Vec<Problem>)>, SinkError> {
        let mut all = Connections { pieces: Vec::new(), labels: Labels::default() };
        let Some(from) = later.iter().map(|record| record.last_seen).min() else {
            return Ok(Some((all, Vec::new())));
        };
        let sink = sink.pinned().await?;
        let store = WithOpen::new(&sink, later.iter().copied(), &self.labels, Others::LeftOut);
        let mut reading = Reading::begin(&store, limits).await?;
        let filter = RecordFilter { time: TimeRange { from: Some(from), to: None }, ..filter.clone() };
        let (mut search, mut count) = (PieceSearch::new(&filter, &reading), 0);
        while let Some(Connections { pieces, labels }) = search.next(&mut reading).await? {
            for mut pieces in pieces.into_iter().filter(|pieces| pieces.iter().any(|own| store.is_open(own)))
            {
                count += pieces.len();
                for piece in &mut pieces {
                    relabel(piece, &labels, &mut all.labels).ok_or_else(|| too_many_names(&sink))?;
                }
                all.pieces.push(pieces);
            }
            if count > MAX_PIECES {
                return Ok(None);
            }
        }
        Ok(Some((all, reading.finish().await?)))
    }

    /// The sink's records together with all of these.
    pub(crate) fn over<'a>(&'a self, sink: &'a Sink) -> WithOpen<'a> {
        WithOpen::new(sink, self.other_legs.iter().chain(&self.records), &self.labels, Others::Kept)
    }
}

/// What a search of the sink has found, or why it has given up. Its problems are added to `doubts`.
async fn in_time<T>(
    search: impl Future<Output = Result<Option<(T, Vec<Problem>)>, SinkError>>,
    doubts: &mut Vec<String>,
) -> Result<T, String> {
    let outcome = timeout(JOIN_TIME, search).await.unwrap_or(Ok(None));
    let (found, problems) = outcome.map_err(|error| error.to_string())?.ok_or(TOO_MUCH)?;
    doubts.extend(problems.iter().map(Problem::to_string));
    Ok(found)
}

/// A sink as if some open pieces had been exported. It may have them too, or parts, if they have closed meanwhile or
/// were exported early. Those are left out.
pub(crate) struct WithOpen<'a> {
    sink: &'a Sink,
    open: HashMap<[SocketAddr; 2], Vec<&'a Record>>,
    labels: &'a Labels,
    others: Others,
}

/// What becomes of the records on endpoints that no open piece has.
#[derive(PartialEq)]
enum Others {
    Kept,
    LeftOut,
}

/// Tells a piece from all others.
type PieceName = ([SocketAddr; 2], Option<CaptureTime>, CaptureTime);

fn name(piece: &Record) -> PieceName {
    (endpoints(piece), piece.resumed_from, piece.first_seen)
}

impl<'a> WithOpen<'a> {
    fn new(
        sink: &'a Sink,
        pieces: impl Iterator<Item = &'a Record>,
        labels: &'a Labels,
        others: Others,
    ) -> WithOpen<'a> {
        let mut store = WithOpen { sink, open: HashMap::new(), labels, others };
        for piece in pieces {
            if !store.is_open(piece) {
                store.open.entry(endpoints(piece)).or_default().push(piece);
            }
        }
        store
    }

    fn beside(&self, piece: &Record) -> &[&'a Record] {
        self.open.get(&endpoints(piece)).map_or(&[], Vec::as_slice)
    }

    fn is_open(&self, piece: &Record) -> bool {
        self.beside(piece).iter().any(|open| name(open) == name(piece))
    }

    /// The open piece of which this one may be a further early part. If the sink lacks its first part, it is not.
    fn enclosing(&self, piece: &Record) -> Option<PieceName> {
        let encloses = |open: &&&Record| {
            piece.resumed_from == Some(began(open))
                && (open.first_seen..=open.last_seen).contains(&piece.first_seen)
        };
        self.beside(piece).iter().find(encloses).map(|open| name(open))
    }

    /// An open first piece includes the halves of its own time.
    fn is_left_out(&self, piece: &Record) -> bool {
        let beside = self.beside(piece);
        let includes_half = |open: &&Record| {
            open.resumed_from.is_none() && began(open) != began(piece) && open.first_seen <= piece.last_seen
        };
        beside.is_empty() && self.others == Others::LeftOut
            || halves::may_be_half(piece) && piece.resumed_from.is_none() && beside.iter().any(includes_half)
    }
}

/// What a search has put aside until its end.
#[derive(Default)]
struct Overlaps {
    /// The open pieces that the sink has too.
    exported: HashSet<PieceName>,
    /// Each has one record.
    enclosed: Vec<(PieceName, FoundRecords)>,
}

impl Overlaps {
    fn put_aside(&mut self, found: &mut FoundRecords, store: &WithOpen) {
        found.records.retain(|piece| {
            if store.is_open(piece) {
                self.exported.insert(name(piece));
            } else if let Some(open) = store.enclosing(piece) {
                let (records, labels) = (vec![piece.clone()], found.labels.clone());
                self.enclosed.push((open, FoundRecords { records, labels, ..FoundRecords::default() }));
            } else {
                return !store.is_left_out(piece);
            }
            false
        });
    }
}

impl RecordStore for WithOpen<'_> {
    fn verdict(&self, filter: RecordFilter, is_joined: bool) -> BoxFuture<'_, Result<Verdict, SinkError>> {
        self.sink.verdict(filter, is_joined)
    }

    fn search(&self, filter: RecordFilter) -> BoxStream<'_, Result<FoundRecords, SinkError>> {
        let passing = self.open.values().flatten().filter(|piece| filter.passes(piece, self.labels));
        let (records, labels) = (passing.map(|&piece| piece.clone()).collect(), self.labels.clone());
        let open = FoundRecords { records, labels, ..FoundRecords::default() };
        let start = Some((self.sink.search(filter), Overlaps::default()));
        let exported = stream::try_unfold(start, move |state| async move {
            let Some((mut chunks, mut overlaps)) = state else { return Ok::<_, SinkError>(None) };
            if let Some(mut found) = chunks.try_next().await? {
                overlaps.put_aside(&mut found, self);
                return Ok(Some((vec![found], Some((chunks, overlaps)))));
            }
            let apart = overlaps.enclosed.into_iter().filter(|(open, _)| !overlaps.exported.contains(open));
            Ok(Some((apart.map(|(_, found)| found).collect(), None)))
        });
        stream::iter([Ok(open)]).chain(exported.map_ok(|all| stream::iter(all).map(Ok)).try_flatten()).boxed()
    }

    fn missing(&self, time: TimeRange) -> BoxFuture<'_, Result<Vec<Problem>, SinkError>> {
        self.sink.missing(time)
    }

    /// An open piece names its connection's beginning.
    fn version_1_reach(&self) -> BoxFuture<'_, Result<CaptureTime, SinkError>> {
        future::ok(CaptureTime::ZERO).boxed()
    }

    fn address(&self) -> &str {
        self.sink.address()
    }
}
