//! Why a vantage in series has fallen silent: do the packets go round it, or do they stop before it?
//!
//! After a route change, or if its mirror has gone dark, the receiver goes on acknowledging. Behind a dead
//! link it cannot acknowledge anything that the silent vantage has not shown, and the sender keeps
//! retransmitting from there.

use crosstap_packet::Segment;

use super::Vantage;
use super::observe::PlacedSighting;
use crate::connection::{HalfConnection, PairMut};
use crate::seq::{SegmentExt, SeqNumber};
use crate::sequence::Context;

/// So many retransmissions in a row are not lost by chance on a link that still works.
const VAIN_RETRIES: u8 = 3;

/// What has happened since a vantage's latest packet, in three bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Silence(pub(super) u8);

impl Silence {
    const EARLIER_PIECE: u8 = 4;

    /// Retransmissions which show that what it missed has not arrived.
    fn vain_retries(self) -> u8 {
        self.0 % Silence::EARLIER_PIECE
    }

    pub(super) fn without_retries(self) -> Silence {
        Silence(self.0 & Silence::EARLIER_PIECE)
    }

    /// Whether the vantage is only remembered, and has shown nothing of this piece.
    pub(super) fn is_since_earlier_piece(self) -> bool {
        self.0 & Silence::EARLIER_PIECE != 0
    }

    pub(super) fn since_earlier_piece(self) -> Silence {
        Silence(self.0 | Silence::EARLIER_PIECE)
    }
}

const _: () = assert!(VAIN_RETRIES < Silence::EARLIER_PIECE);

/// What a counted packet, and the receiver's acknowledgement at its time, say of the direction's progress.
pub(super) struct Progress {
    pub(super) ack: Option<SeqNumber>,
    pub(super) lag_us: u32,
    next: SeqNumber,
    /// The packet has new bytes or a new acknowledgement, so its sender is not just repeating itself.
    advances: bool,
}

impl Progress {
    pub(super) fn of(sighting: &PlacedSighting, sender: &HalfConnection, context: &Context) -> Progress {
        let advances = sighting.coverage.ahead > 0 || sighting.segment.ack().is_after(sender.ack);
        Progress { ack: context.ack, lag_us: context.lag_us, next: sender.stream.next, advances }
    }

    /// Whether the direction gets through without a vantage that has missed its latest packets.
    pub(super) fn passes(&self, vantage: &Vantage) -> bool {
        match self.ack {
            Some(ack) if self.next.is_after(vantage.stream.next) => ack.is_after(vantage.stream.next),
            _ => self.advances,
        }
    }
}

impl Vantage {
    /// Whether retransmissions have shown that what it missed did not arrive either.
    pub(super) fn is_cut_off(&self) -> bool {
        self.silence.vain_retries() == VAIN_RETRIES
    }

    fn count_vain_retry(&mut self, is_vain: bool) {
        self.silence.0 += u8::from(is_vain && self.missed > 0 && !self.is_cut_off());
    }
}

impl PairMut<'_> {
    /// Holds a retransmission against the silent vantages that it shows to be cut off: those of its own
    /// direction that stand where it starts, and those of the other that missed its acknowledgement.
    #[cold]
    pub fn note_retransmission(&mut self, segment: &Segment) {
        let is_acked = self.peer.highest_ack().is_some_and(|ack| !segment.end().is_after(ack));
        let stalled = if is_acked { &mut self.peer.vantages } else { &mut self.sender.vantages };
        let Some(vantages) = stalled.as_mut().filter(|vantages| vantages.in_series()) else { return };
        for vantage in vantages.list.iter_mut().filter(|vantage| vantage.active) {
            vantage.count_vain_retry(match is_acked {
                true => segment.end().is_after(vantage.ack),
                false => !segment.seq().is_after(vantage.stream.next),
            });
        }
    }
}
