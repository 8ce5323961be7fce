//! Counts a direction that passes one tap whole, while others show only some of its packets.
//!
//! Single samples prove no series, least of all with bare headers. The [census](super::census) of the whole direction
//! does: one vantage has been there from start to end, and nearly all that the others have shown looks like its copies.

use super::Volume;
use super::verdict::PACKETS_PER_SAMPLE;
use crate::connection::{HalfConnection, SeenFlags};
use crate::dedup::vantages::Vantages;
use crate::dedup::vantages::loss_between::PARTIAL_SHARE;
use crate::dedup::vantages::vantage::Vantage;
use crate::sequence::SequenceCounters;

/// The link or the other mirror drops fewer than one sample in this many. A parallel tap has far more packets of its own.
const SAMPLES_PER_DROP: i64 = 4;

/// Spraying seldom gives one tap so many, and the other none of its own.
const LEAST_PACKETS: i64 = 12;

impl Vantages {
    /// Its packets and bytes, if the whole direction bears out that all which looks like a copy is one. It `has_frames`
    /// that may have been merged.
    #[inline]
    pub fn volume_in_series(
        &self,
        sender: &HalfConnection,
        peer: &HalfConnection,
        has_frames: bool,
    ) -> Option<Volume> {
        let counted = self.counted_in_series(sender)?;
        let is_proven = |own: &Vantages| own.series_score.is_proof();
        let is_doubled = self.shows_each_twice(sender, peer)
            && peer.vantages.as_deref().is_none_or(|other| other.shows_each_twice(peer, sender))
            && (is_proven(self) || peer.vantages.as_deref().is_some_and(is_proven));
        if is_doubled { Some(counted) } else { self.volume_beside_samples(counted, sender, peer, has_frames) }
    }

    /// `None` if no ledger has found another count than the vantages'.
    #[inline]
    fn counted_in_series(&self, sender: &HalfConnection) -> Option<Volume> {
        let closed = self.recount.as_ref()?.surplus_in_series;
        let open = self.ledger().map_or(Volume::NONE, |ledger| ledger.surplus_in_series());
        Some(self.counted(sender, None) - closed - open)
    }

    /// Two layers do, and a router's two sides. Other bytes than the vantages' would put their retransmissions in doubt.
    fn shows_each_twice(&self, sender: &HalfConnection, peer: &HalfConnection) -> bool {
        let by_vantages = self.counted(sender, None);
        let counted = self.counted_in_series(sender).unwrap_or(by_vantages);
        Volume { repeats: 0, ..counted + counted } == Volume::of(sender.sightings, sender.sighted_bytes)
            && counted.bytes == (by_vantages - self.correction(peer).unwrap_or_default().surplus).bytes
    }

    fn volume_beside_samples(
        &self,
        counted: Volume,
        sender: &HalfConnection,
        peer: &HalfConnection,
        has_frames: bool,
    ) -> Option<Volume> {
        let (census, recount) = (self.read_census(sender)?, self.recount.as_ref()?);
        let (full, &whole) = census.iter().enumerate().max_by_key(|(_, own)| own.packets)?;
        let samples = census.iter().copied().reduce(Volume::at_most)?;
        let (own, by_vantages) = (&self.list[full], self.counted(sender, None));
        let counted = counted.at_least(whole);

        let is_full = (self.is_at_end(own, sender) && !recount.latecomers.contains(full))
            && (own.ack == sender.ack || self.active().count() == 1)
            && (counted.packets - whole.packets <= samples.packets / SAMPLES_PER_DROP)
            && (counted.bytes - whole.bytes <= samples.bytes / SAMPLES_PER_DROP);
        let is_part = |part: i64, all: i64| part <= all - all / PARTIAL_SHARE.cast_signed();
        let is_sampled = (samples.packets > 0 && is_part(samples.packets, whole.packets))
            && (!has_frames || is_part(samples.bytes, whole.bytes))
            && !self.may_share_out(sender, peer)
            && self.rules_out_chance(whole.packets, samples.packets, peer);
        let counters = sender.stream.counters();
        // Bare retransmissions that have taken another route look like samples, but the vantages are sure of them.
        let agrees = (self.in_series() || counted.bytes >= by_vantages.bytes)
            || (counters.doubtful > 0 || self.possible_samples(sender, peer.highest_ack()) > 0);
        // Without a ledger, nothing tells a bare duplicate ACK from a copy.
        let is_blind = sender.has_bare_headers() && !self.has_ledger() && counted.bytes == whole.bytes;
        let volume = if is_blind || counted.packets == whole.packets { whole } else { counted };
        (is_full && is_sampled && agrees && counters.old == SequenceCounters::default().old)
            .then(|| volume.at_most(Volume::of(sender.sightings, sender.sighted_bytes)))
    }

    /// A sprayed tap with a slow clock also shows only old numbers, if the direction is short. It has the other's TTL.
    fn rules_out_chance(&self, packets: i64, samples: i64, peer: &HalfConnection) -> bool {
        let has_matched = |own: &Vantages| {
            (own.series_score.is_firm() || own.recount.as_ref().is_some_and(|recount| recount.was_in_series))
                || own.ledger().is_some_and(|ledger| ledger.shows_series())
        };
        let is_routed = self.list.iter().any(|own| own.ttl != self.list[0].ttl);
        (has_matched(self) || peer.vantages.as_deref().is_some_and(has_matched))
            || (packets >= LEAST_PACKETS && (is_routed || packets / PACKETS_PER_SAMPLE >= samples))
    }

    /// Whether the packets may be sprayed, or a tap may show them with several TTLs by turns.
    fn may_share_out(&self, sender: &HalfConnection, peer: &HalfConnection) -> bool {
        let are_side_by_side = |one: &Vantage, other: &Vantage| match one.tap == other.tap {
            true => one.ttl != other.ttl,
            false => one.ttl == other.ttl && self.list.len() > 2,
        };
        (sender.seen | peer.seen).contains(SeenFlags::SPRAYED)
            || self.list.iter().any(|one| self.list.iter().any(|other| are_side_by_side(one, other)))
    }
}
