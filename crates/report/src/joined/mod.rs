//! Finds whole connections: one row for all the records of each. Pieces are folded first, and then a NAT's legs are joined.

mod combine;
mod halves;
mod held;
mod nat;
mod open;
mod pieces;
mod rows;
mod sieve;
pub(crate) mod version_1;

use std::net::SocketAddr;
use std::ops::ControlFlow;

use crosstap_export::{Labels, Problem};
use crosstap_record::Record;
use crosstap_sink::SinkError;
pub use held::relabel;
pub(crate) use nat::{Kin, LegQueue, NatLink, Pairing};
pub use nat::{Translation, Unpaired};
pub use open::OpenPieces;
pub use pieces::JoinLimits;
use pieces::{Connections, PieceSearch};
pub(crate) use pieces::{Reading, too_many_names};
pub(crate) use rows::RowFilter;
pub(crate) use sieve::Sieve;

use crate::{RecordFilter, RecordStore, ReportError};

/// A connection that was found.
pub struct JoinedConnection<'a> {
    /// If two legs were joined, it has the inside one's endpoints.
    pub record: Record,
    pub pieces: usize,
    pub labels: &'a Labels,
    /// `None` unless it passes a declared NAT.
    pub nat: Option<Translation>,
}

impl JoinedConnection<'_> {
    /// The client and the server, as each leg has them.
    pub fn keys(&self) -> impl Iterator<Item = [SocketAddr; 2]> + use<> {
        let own = [self.record.client, self.record.server];
        let outside = self.nat.as_ref().and_then(|nat| nat.outside);
        [own].into_iter().chain(outside.filter(|&outside| outside != own))
    }
}

/// Calls `each` with the connections that pass `filter`, until it breaks. The time range, the link and the
/// retransmission need hold for only one piece, the endpoints for one leg, and the other filters judge the joined row.
/// With `active`, the piece that was open in the range must have the retransmission. Returns why the answer may not
/// be whole.
pub async fn find_connections(
    store: &dyn RecordStore,
    filter: RecordFilter,
    limits: JoinLimits,
    each: impl FnMut(JoinedConnection) -> ControlFlow<()>,
) -> Result<Vec<Problem>, ReportError> {
    filter.check()?;
    let mut reading = Reading::begin(store, limits).await?;
    let mut search = PieceSearch::new(&filter, &reading);
    let mut output = JoinedOutput::new(&filter, limits, each);
    while let Some(connections) = search.next(&mut reading).await? {
        if output.offer(connections, store)?.is_break()
            || output.legs.is_full() && output.join_legs(&mut reading).await?.is_break()
        {
            return Ok(reading.finish().await?);
        }
    }
    _ = output.join_legs(&mut reading).await?;
    Ok(reading.finish().await?)
}

struct JoinedOutput<F> {
    filter: RowFilter,
    legs: LegQueue,
    each: F,
}

impl<F: FnMut(JoinedConnection) -> ControlFlow<()>> JoinedOutput<F> {
    fn new(filter: &RecordFilter, limits: JoinLimits, each: F) -> JoinedOutput<F> {
        JoinedOutput { filter: RowFilter::new(filter), legs: LegQueue::new(limits), each }
    }

    /// Passes the connections on, but for a NAT's legs, which wait for [`JoinedOutput::join_legs`].
    fn offer(&mut self, found: Connections, store: &dyn RecordStore) -> Result<ControlFlow<()>, SinkError> {
        let labels = &found.labels;
        for row in found.pieces.iter().filter_map(|pieces| self.filter.fold_if_hopeful(pieces, labels)) {
            if row.record.nat.is_some() {
                self.legs.push(row, labels).ok_or_else(|| too_many_names(store))?;
            } else if self.filter.passes(&row, labels) {
                let joined = JoinedConnection { record: row.record, pieces: row.pieces, labels, nat: None };
                if (self.each)(joined).is_break() {
                    return Ok(ControlFlow::Break(()));
                }
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    async fn join_legs(&mut self, reading: &mut Reading<'_>) -> Result<ControlFlow<()>, SinkError> {
        let kin = self.legs.find_kin(&self.filter, reading).await?;
        Ok(self.pass_legs_on(&kin))
    }

    fn pass_legs_on(&mut self, kin: &Kin) -> ControlFlow<()> {
        let JoinedOutput { filter, legs, each } = self;
        legs.drain(kin, |_, pairing, is_repeat, labels| {
            if is_repeat {
                return ControlFlow::Continue(());
            }
            let (row, nat) = pairing.into_row(&filter.link, labels);
            if !filter.passes(&row, labels) {
                return ControlFlow::Continue(());
            }
            each(JoinedConnection { record: row.record, pieces: row.pieces, labels, nat: Some(nat) })
        })
    }
}
