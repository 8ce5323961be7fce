//! Remembers the packet with which a vantage joined, to tell which other vantages are still on the route.

use super::vantage::Vantage;
use crate::seq::SeqNumber;
use crate::stored::{Stored, stored_struct};

/// Where a direction stood when a vantage joined. It is kept while that may have been a route change, or bytes from
/// before it may be retransmitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Join {
    pub(super) vantage: u8,
    /// Those of the first packet that it showed.
    pub(super) end: SeqNumber,
    pub(super) ack: Option<SeqNumber>,
    /// Bytes before this may have been sent on another route.
    pub(super) front: SeqNumber,
}

stored_struct!(Join { vantage, end, ack, front - end });

impl Join {
    /// Whether a vantage has shown the joining packet or a later one.
    pub(super) fn includes(&self, at: usize, vantage: &Vantage) -> bool {
        let next = vantage.stream.next;
        let acked = self.ack.zip(vantage.highest_ack()).map_or(0, |(then, own)| own.offset_from(then));
        let is_level = vantage.missed == 0 && !self.end.is_after(next) && acked >= 0;
        at == usize::from(self.vantage) || is_level || next.is_after(self.front) || acked > 0
    }
}
