//! Picks out the ordinary packets that may start or end an RTT sample, so that a train can skip the timing of the others.
//!
//! Each rule in `sampling` has a condition here. A condition may pick too many packets, but never too few.

use std::hint::select_unpredictable as select;

use super::sample::Awaits;
use crate::connection::{HalfConnection, SeenFlags};
use crate::seq::SeqNumber;
use crate::train::NEAR;
use crate::train::class::*;

/// Which of one direction's packets the timing must see. It is valid until the timing next acts.
#[derive(Clone, Copy)]
pub struct Wake {
    pub classes: u32,
    /// The thresholds of [`ACK_PAST`], [`DATA_PAST`] and [`ECHO_PAST`].
    pub ack: SeqNumber,
    pub end: SeqNumber,
    pub stamp: u32,
}

impl HalfConnection {
    #[inline(always)]
    pub fn wake(&self, peer: &HalfConnection) -> Wake {
        let (own, peers) = (self.sample.awaits, peer.sample.awaits);
        let may_ack_unseen = peer.has(SeenFlags::POSITION) | self.has(SeenFlags::ANY_SYN);
        let changes_flags = select(
            self.has(SeenFlags::DUPLICATE_ACK),
            ADVANCE_PLAIN | (DUPLICATE & !self.seen.bits()),
            ADVANCE_SACK | DUPLICATE,
        );
        let classes = only_if(peers == Awaits::Echo, ECHO_PAST)
            | only_if(self.sample.is_free(), DATA)
            | only_if(own == Awaits::Data, DATA_PAST)
            | only_if(peers == Awaits::Ack, ACK_PAST | DUPLICATE)
            | only_if(peer.sample.is_free() & may_ack_unseen, ACK_PAST)
            | only_if(matches!(own, Awaits::Nothing | Awaits::NextAck), ECHOABLE)
            | changes_flags;
        let unseen = select(peer.has(SeenFlags::POSITION), peer.stream.next + 1, self.ack - NEAR);
        Wake {
            classes,
            ack: select(peers == Awaits::Ack, peer.sample.awaited_ack(), unseen),
            end: self.sample.awaited_ack(),
            stamp: peer.sample.stamp(),
        }
    }

    /// [`wake`](Self::wake) relies on this: an awaited number is near, and data that an early ACK awaits is acknowledged.
    #[inline(always)]
    pub fn can_sleep(&self, peer: &HalfConnection) -> bool {
        let (awaited, has_acked) = (self.sample.awaited_ack(), peer.has(SeenFlags::ACK));
        let is_acked = !self.has(SeenFlags::POSITION) | (has_acked & (peer.ack - awaited < NEAR));
        let is_near = !has_acked | (peer.ack.distance_to(awaited) < 2 * NEAR);
        ((self.sample.awaits != Awaits::Data) | is_acked) & ((self.sample.awaits != Awaits::Ack) | is_near)
    }
}
