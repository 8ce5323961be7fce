//! Why a vantage in series has fallen silent: do the packets go round it, or do they stop before it?
//!
//! After a route change, or if its mirror has gone dark, the receiver goes on acknowledging. Behind a dead
//! link it cannot acknowledge anything that the silent vantage has not shown, and the sender keeps
//! retransmitting from there.

use crosstap_packet::Segment;
use crosstap_record::Taps;

use super::observe::PlacedSighting;
use super::{Vantage, Vantages};
use crate::connection::{HalfConnection, PairMut};
use crate::seq::{SegmentExt, SeqNumber};
use crate::sequence::Context;

/// So many retransmissions in a row are not lost by chance on a link that still works.
const VAIN_RETRIES: u8 = 3;

/// What has happened since a vantage's latest packet, in four bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Silence(pub(super) u8);

impl Silence {
    const EARLIER_PIECE: u8 = 4;
    /// The connection has been booked. A dormant one does not keep this.
    const EARLIER_PERIOD: u8 = 8;

    /// Retransmissions which show that what it missed has not arrived.
    fn vain_retries(self) -> u8 {
        self.0 % Silence::EARLIER_PIECE
    }

    pub(super) fn without_retries(self) -> Silence {
        Silence(self.0 & (Silence::EARLIER_PIECE | Silence::EARLIER_PERIOD))
    }

    /// Whether the vantage is only remembered, and has shown nothing of this piece.
    pub(super) fn is_since_earlier_piece(self) -> bool {
        self.0 & Silence::EARLIER_PIECE != 0
    }

    /// Whether the vantage has shown nothing since the connection was last booked.
    pub(super) fn is_since_earlier_period(self) -> bool {
        self.0 & (Silence::EARLIER_PIECE | Silence::EARLIER_PERIOD) != 0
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
        let ack = self.ack.filter(|_| self.next.is_after(vantage.stream.next));
        self.advances && ack.is_none_or(|ack| ack.is_after(vantage.stream.next))
    }
}

impl Vantage {
    /// Whether retransmissions have shown that what it missed did not arrive either.
    pub(super) fn is_cut_off(&self) -> bool {
        self.silence.vain_retries() == VAIN_RETRIES
    }

    fn count_vain_retry(&mut self, is_vain: bool) {
        self.silence.0 += u8::from(is_vain && !self.is_cut_off());
    }

    /// Notes a retransmission that was counted at another vantage. `ack` is the receiver's.
    pub(super) fn miss_repeats(&mut self, segment: &Segment, repeats: u32, ack: Option<SeqNumber>) {
        // If the receiver waits for bytes that passed here, the stall began further on.
        let awaited = ack.map_or(segment.seq(), |ack| ack.later(segment.seq()));
        self.count_vain_retry(
            awaited == self.stream.next || self.stream.first_hole_in(awaited, awaited + 1).is_some(),
        );
        self.missed_repeats = self.missed_repeats.saturating_add(repeats.try_into().unwrap_or(u8::MAX));
    }
}

impl Vantages {
    pub fn begin_period(&mut self) {
        self.list.iter_mut().for_each(|vantage| vantage.silence.0 |= Silence::EARLIER_PERIOD);
    }

    /// See [`crate::Connection::keep_period_taps`].
    pub fn keep_period_taps(&self, taps: &mut Taps) {
        let has_shown = |vantage: &Vantage| !vantage.silence.is_since_earlier_period();
        let is_silent = !self.list.iter().any(has_shown);
        let is_kept = |vantage| has_shown(vantage) || (is_silent && vantage.active);
        taps.retain(|tap| self.list.iter().any(|vantage| vantage.tap == *tap && is_kept(vantage)));
    }
}

impl PairMut<'_> {
    /// If a retransmission has been acknowledged already, holds it against the other direction's silent vantages that
    /// missed that acknowledgement.
    #[cold]
    pub fn note_retransmission(&mut self, segment: &Segment) {
        let is_acked = self.peer.highest_ack().is_some_and(|ack| !segment.end().is_after(ack));
        let Some(vantages) = self.peer.vantages.as_mut().filter(|own| is_acked && own.in_series()) else {
            return;
        };
        for vantage in vantages.list.iter_mut().filter(|vantage| vantage.active && vantage.missed > 0) {
            vantage.count_vain_retry(segment.end().is_after(vantage.ack));
        }
    }
}
