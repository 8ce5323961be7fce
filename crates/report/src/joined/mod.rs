//! Finds whole connections: one row for all the records of each.
//!
//! A first piece does not say that more will come, so the later pieces are gathered first, and a second reading
//! passes on every record that none of them resumes. If they are too many to hold, this is repeated in rounds,
//! each for a share of the connections.

mod combine;
mod halves;
mod held;
mod open;
pub(crate) mod version_1;

use std::ops::ControlFlow;
use std::time::Duration;

use combine::combine;
use crosstap_export::columns::Vocabulary;
use crosstap_export::{FormatError, Labels, Problem};
use crosstap_record::NatLeg;
use crosstap_record::{Inferred, Record};
use crosstap_sink::SinkError;
use crosstap_timing::{CaptureTime, Micros};
use futures::TryStreamExt;
use held::{HeldPieces, Piece};
pub use open::OpenPieces;

use crate::{RecordFilter, RecordStore, ReportError, TimeRange};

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

/// A connection that was found.
pub struct JoinedConnection<'a> {
    pub record: Record,
    pub pieces: usize,
    pub labels: &'a Labels,
}

/// Calls `each` with the connections that pass `filter`, until it breaks. The time range, the link and the
/// retransmission need hold for only one piece, and the other filters judge the joined row. With `active`, the piece
/// that was open in the range must have the retransmission. Returns why the answer may not be whole.
pub async fn find_connections(
    store: &dyn RecordStore,
    filter: RecordFilter,
    limits: JoinLimits,
    each: impl FnMut(JoinedConnection) -> ControlFlow<()>,
) -> Result<Vec<Problem>, ReportError> {
    filter.check()?;
    let margin = u64::try_from(limits.margin.as_micros()).map_or(Micros::MAX, Micros::from_micros);
    let last_seen = filter.last_seen(margin);
    let mut reader = PieceReader {
        store,
        filter: RecordFilter { time: last_seen, ..filter.clone() },
        version_1_reach: store.version_1_reach().await?,
        read: last_seen,
        problems: Vec::new(),
    };
    // The store has applied the addresses, and its rows may hold pseudonyms in their place.
    let mut output =
        JoinedOutput::new(&RecordFilter { addresses: Vec::new(), endpoints: Vec::new(), ..filter }, each);
    let mut next_digest = Some(0);
    while let Some(first_digest) = next_digest {
        let mut held = HeldPieces::new(first_digest..=u64::MAX);
        reader.gather_later_pieces(&mut held, limits.held_pieces, margin).await?;
        if reader.pass_on(&mut held, &mut output).await?.is_break() {
            return Ok(reader.problems);
        }
        next_digest = held.share.end().checked_add(1);
    }
    reader.problems.extend(store.missing(reader.read).await?);
    Ok(reader.problems)
}

struct JoinedOutput<F> {
    /// Filters that a connection passes if any one of its pieces does. It need not be the same piece for each.
    of_a_piece: [RecordFilter; 3],
    of_the_row: RecordFilter,
    each: F,
}

impl<F: FnMut(JoinedConnection) -> ControlFlow<()>> JoinedOutput<F> {
    fn new(filter: &RecordFilter, each: F) -> JoinedOutput<F> {
        let RecordFilter { time, active, retransmitted, .. } = *filter;
        JoinedOutput {
            of_a_piece: [
                RecordFilter {
                    time,
                    active,
                    retransmitted: active && retransmitted,
                    ..RecordFilter::default()
                },
                RecordFilter { link: filter.link.clone(), ..RecordFilter::default() },
                RecordFilter { retransmitted, ..RecordFilter::default() },
            ],
            of_the_row: RecordFilter {
                link: None,
                retransmitted: false,
                time: TimeRange::default(),
                ..filter.clone()
            },
            each,
        }
    }

    /// Whether later pieces take back all the loss that early records have put on the wanted link.
    fn takes_loss_back(&self, pieces: &[Record], labels: &Labels) -> bool {
        let [_, of_link, _] = &self.of_a_piece;
        let on_link = pieces
            .iter()
            .flat_map(|piece| [&piece.c2s, &piece.s2c])
            .filter(|own| of_link.lost_on_link(own, labels));
        of_link.link.is_some()
            && on_link.filter_map(|own| own.signed(Inferred::LostBetweenTaps)).fold(0, i64::saturating_add)
                <= 0
    }

    fn offer(&mut self, pieces: &[Record], labels: &Labels) -> ControlFlow<()> {
        if self.of_a_piece.iter().all(|filter| pieces.iter().any(|piece| filter.passes(piece, labels)))
            && !self.takes_loss_back(pieces, labels)
        {
            let record = combine(pieces);
            if self.of_the_row.passes(&record, labels) {
                return (self.each)(JoinedConnection { record, pieces: pieces.len(), labels });
            }
        }
        ControlFlow::Continue(())
    }
}

struct PieceReader<'a> {
    store: &'a dyn RecordStore,
    /// The filter for pieces, whose time range is of `last_seen`.
    filter: RecordFilter,
    version_1_reach: CaptureTime,
    /// Covers all that has been read.
    read: TimeRange,
    problems: Vec<Problem>,
}

/// What to do with a piece that was read.
enum Choice {
    Hold,
    Skip,
    Stop,
}

impl PieceReader<'_> {
    /// Holds every piece of the connections in the time range, except the first pieces within it.
    async fn gather_later_pieces(
        &mut self,
        held: &mut HeldPieces,
        most: usize,
        margin: Micros,
    ) -> Result<(), SinkError> {
        let TimeRange { from, to } = self.filter.time;
        let hold_if = |wanted| if wanted { Choice::Hold } else { Choice::Skip };
        // The earliest beginning of a connection with a piece before the range, and of any. No ending rules a later
        // piece out: a FIN that only its ACK proved may come again.
        let (mut resumed, mut open) = (CaptureTime::MAX, CaptureTime::MAX);
        self.scan(self.filter.time, held, most, |piece, _, _| {
            let began = piece.began.unwrap_or(CaptureTime::ZERO);
            if !piece.is_first() || halves::is_early(&piece.record) {
                resumed = resumed.min(began);
            }
            // A piece of late packets can begin before the first.
            open = open.min(began).min(piece.record.first_seen);
            hold_if(!piece.is_first())
        })
        .await?;
        if let Some(to) = to.filter(|&to| open < to) {
            let after = TimeRange { from: Some(to), to: to.checked_add(margin) };
            self.scan(after, held, most, |piece, held, _| {
                let resumed_from = piece.record.resumed_from;
                // It may carry on a half in the range, and have begun before that one.
                if held.may_need(piece) {
                    resumed = resumed.min(resumed_from.unwrap_or(CaptureTime::MAX));
                }
                hold_if(resumed_from.is_some_and(|began| (open..to).contains(&began)) || held.may_need(piece))
            })
            .await?;
        }
        if let Some(from) = from {
            let before = TimeRange { from: Some(resumed.max(from.saturating_sub(margin))), to: Some(from) };
            self.scan(before, held, most, |piece, held, _| hold_if(held.may_need(piece))).await?;
        }
        Ok(())
    }

    /// Offers the connections that are one record as they are read, and then the others.
    async fn pass_on(
        &mut self,
        held: &mut HeldPieces,
        output: &mut JoinedOutput<impl FnMut(JoinedConnection) -> ControlFlow<()>>,
    ) -> Result<ControlFlow<()>, SinkError> {
        let mut flow = ControlFlow::Continue(());
        self.scan(self.filter.time, held, usize::MAX, |piece, held, labels| {
            if !piece.is_first() {
                return Choice::Skip;
            } else if held.may_need(piece) {
                return Choice::Hold;
            }
            flow = output.offer(std::slice::from_ref(&piece.record), labels);
            if flow.is_break() { Choice::Stop } else { Choice::Skip }
        })
        .await?;
        if flow.is_continue() {
            flow = held.take_connections().try_for_each(|pieces| output.offer(&pieces, &held.labels));
        }
        Ok(flow)
    }

    /// Lets `choose` judge each piece in `held`'s share that has the wanted endpoints and was last seen in `time`.
    async fn scan(
        &mut self,
        time: TimeRange,
        held: &mut HeldPieces,
        most_held: usize,
        mut choose: impl FnMut(&Piece, &HeldPieces, &Labels) -> Choice,
    ) -> Result<(), SinkError> {
        if time.is_backwards() {
            return Ok(());
        }
        self.read.from = self.read.from.min(time.from);
        self.read.to = self.read.to.zip(time.to).map(|(read, to)| read.max(to));
        let RecordFilter { addresses, endpoints, port, .. } = self.filter.clone();
        let filter = RecordFilter { addresses, endpoints, port, time, ..RecordFilter::default() };
        let mut search = self.store.search(filter);
        while let Some(found) = search.try_next().await? {
            self.problems.extend(found.problems);
            let names = (0..found.labels.tap_count()).map(|tap| found.labels.tap_name(tap as _));
            let tap_ids: Option<Vec<_>> =
                names.map(|name| Vocabulary::Tap.number(name, &mut held.labels)).collect();
            let tap_ids = tap_ids.ok_or_else(|| SinkError::Unreadable {
                location: self.store.address().to_owned(),
                cause: FormatError::damaged("it names too many taps"),
            })?;
            for mut record in found.records {
                record.nat = record.nat.and_then(|own| {
                    let nat = Vocabulary::Nat.number(found.labels.nat_name(own.nat), &mut held.labels)?;
                    Some(NatLeg { nat, ..own })
                });
                let piece = Piece::new(record, found.is_version_1, self.version_1_reach);
                if held.share.contains(&piece.digest) {
                    match choose(&piece, held, &found.labels) {
                        Choice::Hold => held.add(piece, &tap_ids),
                        Choice::Skip => {}
                        Choice::Stop => return Ok(()),
                    }
                }
            }
            held.shrink_to(most_held);
        }
        Ok(())
    }
}
