//! Counts a direction whose route has moved to other taps, by their [census](super::census).
//!
//! If no packet has passed both routes, the direction has what the old one's first tap has shown, and what the new one's has.
//! That holds whatever the headers, the TTLs and the clocks.

use crosstap_packet::{Flags, Segment};

use super::verdict::LEAST_BARE_MATCHES;
use super::{Findings, Ledger, Likeness, Showing, Volume};
use crate::connection::{HalfConnection, SeenFlags};
use crate::dedup::vantages::Vantages;
use crate::dedup::vantages::vantage::Vantage;

impl Ledger {
    /// How much a sighting in lane `at` says that one packet has passed both a lane in `late` and another.
    pub(super) fn crossing(&self, at: usize, showing: &Showing, late: u16) -> u8 {
        let Likeness::Same(index) = self.find(at, &showing.headers) else { return 0 };
        let (others, mut lane) = (if late >> at & 1 == 0 { late } else { !late }, self.lanes[at]);
        match showing.headers {
            _ if self.entries.0[index].shown_by & !others != 0 => 0,
            own if own.is_unique() => u8::MAX,
            own => lane.advance(&own, showing.is_at_start).into(),
        }
    }
}

impl Vantages {
    /// Notes which vantages have missed the start, now that the one `at` joins with `segment`.
    pub(super) fn note_latecomers(
        &mut self,
        at: usize,
        is_late: bool,
        segment: &Segment,
        sender: &HalfConnection,
    ) {
        // An early clock has shown the new route before the handshake.
        let precedes_all = segment.flags.any(Flags::SYN) && !sender.has(SeenFlags::ANY_SYN);
        let late = (0..self.list.len()).filter(|&own| if own == at { is_late } else { precedes_all });
        for own in late {
            self.recount.get_or_insert_default().latecomers.insert(own);
        }
    }

    /// The lanes of the vantages that have missed the start.
    pub(super) fn late_lanes(&self) -> u16 {
        let (Some(ledger), late) = (self.ledger(), self.route(true)) else { return 0 };
        late.fold(0, |set, (_, own)| {
            set | ledger.lanes_where(|lane| (lane.tap, lane.ttl) == (own.tap, own.ttl))
        })
    }

    /// Whether only the latecomers have shown the direction's end, and no packet has passed the others too.
    pub(super) fn has_left_first_route(&self, sender: &HalfConnection) -> bool {
        self.has_two_routes() && self.ends_at_latecomers(sender)
    }

    fn ends_at_latecomers(&self, sender: &HalfConnection) -> bool {
        let is_at_end =
            |own: &Vantage| self.is_at_end(own, sender) && own.highest_ack() == sender.highest_ack();
        self.route(true).all(|(_, own)| is_at_end(own)) && !self.route(false).any(|(_, own)| is_at_end(own))
    }

    /// Whether the other direction has left its first route for this one's latecomers.
    fn is_followed_by(&self, peer: &HalfConnection) -> bool {
        peer.vantages.as_deref().is_some_and(|other| {
            other.has_left_first_route(peer)
                && self.route(true).all(|(_, own)| other.route(true).any(|(_, late)| late.tap == own.tap))
        })
    }

    /// Whether the bare packets that seem to have passed both routes may as well be retransmissions after a move.
    pub(in crate::dedup::vantages) fn doubts_crossings(
        &self,
        sender: &HalfConnection,
        peer: &HalfConnection,
    ) -> bool {
        self.has_latecomers()
            && (LEAST_BARE_MATCHES..u8::MAX.into()).contains(&self.crossings())
            && self.ends_at_latecomers(sender)
            && self.is_followed_by(peer)
    }

    /// Whether a clock that is ahead may have shown a retransmission on the new route before its original on the old one.
    /// It has then filled a hole, and may have counted again when the original came.
    pub fn may_have_resent_early(&self) -> bool {
        self.crossings() > 0 && self.ledger().is_some_and(|ledger| ledger.has(Findings::FILLS))
    }

    fn crossings(&self) -> u32 {
        self.recount.as_ref().map_or(0, |own| own.crossings.into())
    }

    #[inline]
    fn has_two_routes(&self) -> bool {
        self.has_latecomers() && self.crossings() < LEAST_BARE_MATCHES
    }

    /// The latecomers or the others, with their indexes.
    fn route(&self, is_late: bool) -> impl Iterator<Item = (usize, &Vantage)> {
        let latecomers = self.recount.as_ref().map(|own| own.latecomers).unwrap_or_default();
        self.list.iter().enumerate().filter(move |&(at, _)| latecomers.contains(at) == is_late)
    }

    /// Its packets and bytes, if the route has left all of its first taps for the others.
    #[inline]
    pub fn volume_of_two_routes(&self, sender: &HalfConnection, peer: &HalfConnection) -> Option<Volume> {
        // A new route that has had only retransmissions or duplicate ACKs shows in the other direction.
        // So do sprayed taps, of which any may come late and have the last packet.
        if !self.has_two_routes()
            || !(self.ends_at_latecomers(sender) || self.is_followed_by(peer))
            || peer.vantages.as_deref().is_some_and(Vantages::has_sprayed_layer)
        {
            return None;
        }
        let census = self.read_census(sender)?;
        let route = |is_late: bool| {
            let is_series = self.route(is_late).count() == 1 || self.in_series();
            self.route(is_late).map(|(at, _)| census[at]).reduce(Volume::at_least).filter(|_| is_series)
        };
        let (sum, stream) = (route(false)? + route(true)?, &sender.stream);
        let flags = u64::from(sender.has(SeenFlags::ANY_SYN)) + u64::from(sender.has(SeenFlags::FIN));
        let distinct = u64::from(stream.next - stream.start)
            .saturating_sub(stream.missing_bytes().saturating_add(flags));
        // Taps that rewrite the headers match nothing, but the vantages have found most of their copies.
        let most = self.counted(sender, None).bytes.saturating_add(sum.bytes / 4);
        (distinct.cast_signed()..=most).contains(&sum.bytes).then_some(sum)
    }
}
