//! Sprayed taps behind sprayed taps.
//!
//! The vantages with one TTL then form a *layer*. They share the packets out, and the layers are in series. A packet
//! that has overtaken another in its layer passes for a copy. But each layer shows a packet only once, which bounds
//! the number of copies.

use crosstap_packet::Side;

use super::Vantages;
use super::ledger::LEAST_LAYERED;
use super::loss_between::PARTIAL_SHARE;
use super::vantage::Vantage;
use crate::connection::{FullState, HalfConnection, SeenFlags};
use crate::sequence::Stream;

/// A mirror is proved by as many copies as it would have among so many sightings, however few there are.
const TELLING_SIGHTINGS: u64 = 64;

impl Vantages {
    /// Whether a probe has reached a second vantage with the TTL of a first one, as it does across a bridge.
    fn has_bridge(&self) -> bool {
        let mut is_firsts = [false; 1 << u8::BITS];
        self.timed(true).for_each(|first| is_firsts[usize::from(first.ttl)] = true);
        self.timed(false).any(|copy| is_firsts[usize::from(copy.ttl)])
    }

    fn timed(&self, was_first: bool) -> impl Iterator<Item = &Vantage> {
        self.active().filter(move |own| own.timing.was_first() == Some(was_first))
    }

    fn layer(&self, ttl: u8) -> impl Iterator<Item = &Vantage> {
        self.active().filter(move |vantage| vantage.ttl == ttl)
    }

    #[inline]
    fn may_be_layers(&self) -> bool {
        self.list.len() >= LEAST_LAYERED && self.in_series() && !self.has_bridge()
    }

    /// Lets a vantage that joins answer the probe that is under way. A short connection has no other.
    pub(super) fn join_layers(&mut self, at: usize) {
        if self.list.len() >= LEAST_LAYERED {
            self.list[at].timing.await_probe();
        }
    }

    /// Whether the vantages with this TTL may be a layer.
    #[inline]
    pub fn has_layer(&self, ttl: u8) -> bool {
        (self.may_be_layers() && self.timed(false).next().is_some() && self.layer(ttl).count() > 1)
            || (self.list.len() > 2 && self.counts_layer(ttl))
    }

    /// Whether there are enough vantages for layers, and several have this TTL.
    pub(super) fn has_room_for_layer(&self, ttl: u8) -> bool {
        self.list.len() >= LEAST_LAYERED && self.layer(ttl).count() > 1
    }

    /// Whether the vantages of each TTL lack much of `union` between them. Those that came first may have been taken
    /// for parallel at the time, and then know no holes. But a bridge between them would have shown.
    fn shares_out(&self, union: &Stream) -> bool {
        let stream_len = u64::from(union.next - union.start).max(self.copied_bytes);
        let lacks = |ttl| self.layer(ttl).map(|vantage| vantage.lacks(union)).sum::<u64>();
        let mut later = self.active().filter(|own| own.ttl != self.list[0].ttl).peekable();
        self.may_be_layers()
            && later.peek().is_some()
            && later.all(|own| lacks(own.ttl) > stream_len / PARTIAL_SHARE)
    }

    /// Whether enough taps for two layers have one TTL, and about half of the direction's `sightings` are copies. That shows
    /// layers also where no tap lacks many bytes. A route that has moved from one pair of taps to another has only two left.
    fn are_bridged_layers(&self, sightings: u64) -> bool {
        self.list.len() >= LEAST_LAYERED
            && self.series_score.is_proof()
            && self.list.iter().all(|vantage| vantage.active && vantage.ttl == self.list[0].ttl)
            && (sightings / 3..sightings - sightings / 3).contains(&self.copies)
            && self.on_route().count() > 2
    }

    /// Whether a tap's few copies without IP IDs may as well be retransmissions, whose requests have taken another branch.
    fn doubts_mirror(&self, sender: &HalfConnection) -> bool {
        self.list.len() >= LEAST_LAYERED
            && sender.fingerprint.ip_id == 0
            && self.duplicates.as_ref().is_some_and(|own| {
                !own.is_suspicion() && !own.is_proved_mirror(sender.sightings.max(TELLING_SIGHTINGS))
            })
            && self.list.iter().all(|own| self.list.iter().filter(|other| other.ttl == own.ttl).count() > 1)
    }

    /// Whether they only share the packets out. Bare duplicate ACKs at such taps match by chance.
    fn is_one_layer(&self, is_sprayed: bool) -> bool {
        is_sprayed && !self.series_score.is_firm() && self.list.iter().all(|own| own.ttl == self.list[0].ttl)
    }

    /// Whether there are several, and each has shown every packet that they have counted.
    fn all_show_each(&self, sender: &HalfConnection) -> bool {
        let packets = sender.sightings.saturating_sub(sender.copies());
        self.list.len() > 1 && packets.checked_mul(self.list.len() as u64) == Some(sender.sightings)
    }
}

impl HalfConnection {
    /// Whether a sighting at a vantage that does not time it stands for its packet.
    /// Of taps in series, each may take a duplicate ACK for the other's copy, so one tap or layer speaks for all.
    pub fn is_heard_untimed(&self, ttl: u8, is_copy: bool) -> bool {
        match self.vantages.as_deref().filter(|own| own.in_series()) {
            Some(own) => own.list.len() > 2 && ttl == self.ttl && !(is_copy && own.has_duplicates()),
            None => !is_copy,
        }
    }

    /// How many layers it crosses, if its own bytes or its `peer`'s show that there are several.
    #[inline]
    pub fn layers(&self, peer: &HalfConnection) -> Option<u64> {
        let vantages =
            self.vantages.as_deref().filter(|own| own.list.len() >= LEAST_LAYERED && own.in_series())?;
        let is_shared_out =
            |side: &HalfConnection| side.vantages.as_ref().is_some_and(|own| own.shares_out(&side.stream));
        let mut ttls: Vec<_> = vantages.list.iter().map(|vantage| vantage.ttl).collect();
        ttls.sort_unstable();
        let sizes = ttls.chunk_by(u8::eq).map(<[u8]>::len);
        let count = sizes.clone().count() as u64;
        // A duplicate ACK at another sprayed tap looks like a probe that has crossed a bridge. But where every tap sees
        // only a part, a bridge takes two layers with one TTL.
        let lacks_room_for_bridge =
            || sizes.clone().all(|size| size < LEAST_LAYERED) && (self.is_layered() || peer.is_layered());
        let is_counted = (count > 1 && sizes.clone().all(|size| size > 1))
            && !vantages.duplicates.as_ref().is_some_and(|filter| filter.is_proved_mirror(self.sightings))
            && ((!vantages.has_bridge() && (is_shared_out(self) || is_shared_out(peer)))
                || lacks_room_for_bridge());
        is_counted.then_some(count)
    }

    fn is_layered(&self) -> bool {
        self.vantages.as_ref().is_some_and(|own| own.all_see_part_of(&self.stream))
    }
}

impl FullState {
    /// Whether a direction crosses sprayed layers that its TTLs do not count, so that nothing bounds its copies.
    pub fn has_uncounted_layers(&self) -> bool {
        let [low, high] = &self.halves;
        let is_uncounted = |side: &HalfConnection, peer| {
            side.vantages.as_ref().is_some_and(|own| own.list.len() > 2 && own.layered_count(side).is_none())
                && side.layers(peer).is_none()
        };
        let is_layered = |side: &HalfConnection| {
            side.is_layered()
                || side.vantages.as_ref().is_some_and(|own| own.are_bridged_layers(side.sightings))
        };
        (is_layered(low) || is_layered(high)) && (is_uncounted(low, high) || is_uncounted(high, low))
    }

    /// Whether a ledger doubts the counts, and no layers have been found that explain them.
    pub fn has_doubted_packets(&self) -> bool {
        let [low, high] = &self.halves;
        let is_sprayed = (low.seen | high.seen).contains(SeenFlags::SPRAYED);
        let is_doubted = |side: Side| {
            let ((sender, peer), has_frames) =
                (self.pair(side), self.payloads[side as usize].has_longer_frames());
            sender.vantages.as_ref().is_some_and(|own| {
                ((own.doubts_packets(peer)
                    || own.doubts_crossings(sender, peer)
                    || own.doubts_mirror(sender))
                    && own.layered_count(sender).is_none()
                    && own.volume_of_two_routes(sender, peer).is_none()
                    && !own.is_one_layer(
                        is_sprayed || peer.vantages.as_deref().is_some_and(Vantages::has_sprayed_layer),
                    )
                    && !own.all_show_each(sender)
                    && !own.has_whole_vantage(sender))
                    && own.volume_in_series(sender, peer, has_frames).is_none()
            })
        };
        (is_doubted(Side::Low) || is_doubted(Side::High)) && !low.is_layered() && !high.is_layered()
    }
}
