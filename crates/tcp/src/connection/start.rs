//! Answers questions about a connection's start in constant time, without building its record.

use crosstap_packet::{Flags, Segment};

use super::{Connection, FullState, HalfConnection, SeenFlags};

impl Connection {
    /// Whether `segment` is a SYN whose record cannot depend on what this connection has missed.
    pub fn is_apart_from_syn(&self, segment: &Segment) -> bool {
        segment.flags.any(Flags::SYN)
            && self.knows_client_isn()
            && !self.skim(|full| full.has_near_number(segment))
    }

    /// Whether its record has a `client_isn`.
    fn knows_client_isn(&self) -> bool {
        let Ok(full) = self.full() else { return true };
        full.resumed
            .as_ref()
            .map_or_else(|| full.client().is_some(), |resumed| resumed.origin.has_client_isn())
    }

    /// Whether the connection was picked up midway, and no earlier piece is known.
    pub fn is_picked_up(&self) -> bool {
        self.full().is_ok_and(|full| full.resumed.is_none() && full.client().is_none())
    }
}

impl FullState {
    /// Apart from resets, which a host sends in answer to anything, it has one side's only packet, or that side has
    /// neither sent nor acknowledged anything new.
    #[inline]
    pub(super) fn is_stray(&self) -> bool {
        let [low, high] = &self.halves;
        let stands_still = |sender: &HalfConnection| {
            sender.sightings.saturating_sub(sender.copies()) <= 1
                || (sender.sighted_bytes == 0 && sender.ack == sender.first_ack)
        };
        !(low.seen & high.seen).contains(SeenFlags::POSITION)
            && !(low.seen | high.seen).intersects(SeenFlags::ANY_SYN)
            && self.resumed.is_none()
            && self.halves.iter().all(|sender| !sender.has(SeenFlags::POSITION) || stands_still(sender))
            && !self.is_half_open()
    }
}
