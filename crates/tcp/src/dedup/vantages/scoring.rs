//! The rules by which each sighting raises or lowers its direction's [`SeriesScore`].

use crosstap_packet::{Flags, Marks, TapId};
use crosstap_timing::ShortMicros;

use super::Vantages;
use super::ack_evidence::AckEvidence;
use super::series_score::{MATCH, MISSED_SYN, PROOF, SeriesScore};
use super::set::VantageSet;
use super::sighting::PlacedSighting;
use super::vantage::Vantage;
use crate::connection::{HalfConnection, SeenFlags};
use crate::dedup::same_tap;
use crate::seq::SegmentExt;
use crate::sequence::{AckEffect, LONG_HOLD, SegmentContext};

/// The score's floor, so that a few matches can still overturn a long run in parallel.
const LEAST: i8 = -16;
/// So many retransmissions make a run: taken for matches, their originals would lift the score from its floor to zero.
const LEAST_RUN: u32 = (-LEAST / MATCH) as u32;

impl Vantages {
    /// Whether these two taps, and no others, are in series for good.
    pub fn proves_series(&self, one: TapId, other: TapId) -> bool {
        self.series_score.is_proof()
            && matches!(&self.list[..], [first, second] if [[one, other], [other, one]].contains(&[first.tap, second.tap]))
    }

    /// Scores a sighting. If that turns the vantages from parallel to series, it prepares their streams.
    /// Returns whether it belongs to the [overlap](super::overlap).
    pub(super) fn update_series_score(
        &mut self,
        sighting: &PlacedSighting,
        sender: &mut HalfConnection,
        context: &SegmentContext,
    ) -> bool {
        if self.series_score.is_proof() {
            return false;
        }
        let PlacedSighting { segment, joins, .. } = *sighting;
        let (is_syn, before) = (segment.flags.any(Flags::SYN), self.series_score.0);
        let mut score = before;
        if joins && !is_syn && sender.has(SeenFlags::ANY_SYN) && before <= 0 {
            score = score.saturating_sub(MISSED_SYN);
        }
        let mut acks = self.extras.as_ref().map_or_else(AckEvidence::default, |extras| extras.acks);
        let trailing_before = acks.trailing;
        let raises_highest = AckEffect::of(sighting.segment, sender.highest_ack()) == AckEffect::Advances;
        let match_score = match acks.check(sighting, &self.list[sighting.at], sender.ack, raises_highest) {
            Some(true) if same_tap::lacks_id_and_timestamp(segment) => MATCH / 2,
            Some(true) => MATCH,
            Some(false) if !joins && segment.seq_len() == 0 => -MATCH,
            _ => self.match_score(sighting, sender, context.lag),
        };
        // Under spraying, a vantage gets two segments in a row by chance.
        let carries_on = (!joins && !sender.has(SeenFlags::SPRAYED))
            && segment.len > 0
            && segment.seq() == self.list[sighting.at].stream.next;
        // A vantage that skips nothing shares no packets out, whatever the others skip.
        let sees_all = (carries_on && self.list[sighting.at].lacks(&sender.stream) == 0)
            && (before > 0 || self.overlap_at(sighting.at).is_some());
        self.series_score = SeriesScore(match match_score {
            // A SYN's copy comes sooner than its retransmission would, so this match is proof.
            MATCH if is_syn && !self.may_be_retried_syn(sighting, context) => PROOF,
            _ if sighting.is_restamped && !sighting.is_new() => PROOF,
            // The ACKs at a sampled mirror look like a share of sprayed ones.
            _ if context.peer_proves_series && segment.seq_len() == 0 && !joins && self.list.len() == 2 => {
                PROOF
            }
            _ if self.shows_same_packet(sighting, carries_on, match_score) => score.max(0) + 2 * MATCH,
            0 if sighting.is_new() && sighting.was_behind && !joins && !sees_all => {
                score.saturating_sub(1).max(LEAST)
            }
            _ => score.saturating_add(match_score).max(LEAST),
        });
        let begins_series = self.in_series() && before <= 0;
        let counts_itself = begins_series && self.has_missed_no_event(sighting.at, sender);
        let counted_repeats = sender.stream.counters().repeats;
        let overlaps = self.note_overlap(sighting, carries_on, match_score == MATCH, sender);
        if joins && (sighting.is_newest() || segment.marks.any(Marks::SACK)) {
            self.joining_packet = Some(sighting.fingerprint);
        }
        if self.in_series() {
            // The trailing ACKs were copies after all. This sighting is left out: the caller counts it.
            // So is the handshake's ACK, if a vantage that has skipped data may have missed it.
            let left_out =
                u32::from(acks.trailing != trailing_before || self.skippers != VantageSet::default());
            let earlier = u64::from(std::mem::take(&mut acks.trailing).saturating_sub(left_out));
            if before <= 0 {
                // But it has no more copies than the others had packets. The rest passed them before the capture began.
                let elsewhere = sender.sightings.saturating_sub(self.copies).saturating_sub(earlier);
                let earlier = earlier.min(elsewhere.saturating_sub(1));
                self.copies = self.copies.wrapping_add(earlier);
                let pending = &mut self.list[sighting.at].pending_copies;
                *pending = u32::try_from(elsewhere - earlier).map_or(*pending, |left| left.min(*pending));
            }
        }
        let acks = if self.series_score.is_proof() { AckEvidence::default() } else { acks };
        if self.extras.is_some() || acks != AckEvidence::default() {
            self.edit_extras(|extras| extras.acks = acks);
        }
        if begins_series {
            // The packet with which another joined was the first with its bytes, unless this one has repeated them since.
            if (self.joining_packet == Some(sighting.fingerprint)
                && !same_tap::lacks_id_and_timestamp(segment))
                && (segment.len > 0 && self.skippers.contains(sighting.at))
                && counted_repeats == 0
            {
                self.list[sighting.at].stream.reopen(segment, context.origin.time);
            }
            // In parallel the vantages kept neither holes nor counts, so they start from the direction's. A
            // vantage that is only now seeing the SYN will see every event itself, and starts from zero.
            let repeats_own_syn = is_syn && !joins && self.list[sighting.at].stream.start == segment.seq();
            // So will one that has shown everything in order since. Nothing can then count twice.
            if counts_itself {
                self.skippers = VantageSet::default();
            }
            for (at, vantage) in self.list.iter_mut().enumerate().filter(|(_, vantage)| vantage.active) {
                let leads = at != sighting.at && vantage.missed == 0;
                vantage.pending_copies *= u32::from(!leads);
                if leads && vantage.stream.next == sender.stream.next {
                    vantage.stream = sender.stream.clone();
                    // The leader joined with this retransmission, and never saw the earlier SYNs.
                    if repeats_own_syn {
                        vantage.stream.edit_counters(|counters| counters.repeats = 0);
                    }
                } else if !(is_syn || (counts_itself && at == sighting.at)) {
                    vantage.stream.edit_counters(|counters| *counters = sender.stream.counters());
                }
            }
        }
        overlaps
    }

    /// Whether a SYN comes late enough to be a retry, has the other vantages' TTL, and is not their latest packet. A fast clock
    /// may have shown what followed it, so the silence before it says nothing. A TTL of zero is unknown.
    fn may_be_retried_syn(&self, sighting: &PlacedSighting, context: &SegmentContext) -> bool {
        sighting.segment.short_time() - context.origin.time > context.lag
            && self.active().all(|other| {
                [0, sighting.segment.ttl].contains(&other.ttl) && other.fingerprint != sighting.fingerprint
            })
    }

    /// Whether a sighting shows nearly for certain that one transmission has passed two vantages.
    fn shows_same_packet(&self, sighting: &PlacedSighting, carries_on: bool, match_score: i8) -> bool {
        let (segment, own) = (sighting.segment, &self.list[sighting.at]);
        if sighting.is_new() {
            // Had the route moved with the joining packet, this vantage would have fallen silent after it.
            return carries_on && self.overlap_at(sighting.at).is_some_and(|own| own.has_joining_packet);
        }
        // With bare headers, a retransmission looks the same. But it does not come at once.
        let is_distinct = !same_tap::lacks_id_and_timestamp(segment);
        let has_just_shown = |other: &Vantage| {
            other.fingerprint == sighting.fingerprint
                && (is_distinct || segment.short_time() - other.latest <= LONG_HOLD)
        };
        // Bare duplicate ACKs are all alike.
        let is_joining_packet = self.joining_packet == Some(sighting.fingerprint)
            && sighting.was_behind
            && own.fingerprint != sighting.fingerprint
            && (is_distinct || segment.marks.any(Marks::SACK) || (own.missed > 1 && segment.seq_len() > 0));
        is_joining_packet || (match_score == MATCH && carries_on && self.active().any(has_just_shown))
    }

    /// Whether a sprayed vantage trails, and may yet show the originals of a run of retransmissions that the others have
    /// shown. Those originals repeat bytes in order, as copies would. An early run has passed for reordering.
    fn awaits_originals(&self, own: &Vantage, sender: &HalfConnection) -> bool {
        let counters = sender.stream.counters();
        let unmatched = counters
            .unclassified
            .saturating_add(counters.retransmissions_into_holes())
            .saturating_add(counters.reordered);
        sender.has(SeenFlags::SPRAYED) && own.lag > 0 && !self.in_series() && unmatched >= LEAST_RUN
    }

    /// How much a sighting looks like the copy of one at another vantage, from 0 to [`MATCH`].
    fn match_score(&self, sighting: &PlacedSighting, sender: &HalfConnection, lag: ShortMicros) -> i8 {
        let PlacedSighting { segment, at, fingerprint, coverage, in_order_on_vantage, joins, .. } = *sighting;
        let own = &self.list[at];
        let others =
            || self.list.iter().enumerate().filter(|(other, vantage)| *other != at && vantage.active);
        // Its own vantage's packets do not make it timely.
        let is_timely = others().any(|(_, other)| segment.short_time() - other.latest <= lag);
        if sighting.has_newer_numbers || !(sighting.timely && is_timely) {
            return 0;
        }
        let repeats_fingerprint = others().any(|(_, vantage)| vantage.fingerprint == fingerprint);
        if segment.seq_len() > 0 {
            let retransmitted_later = segment.len > 0
                && others().all(|(_, vantage)| {
                    vantage.stream.next == segment.end() && fingerprint.counts_up_from(vantage.fingerprint)
                });
            let maybe_original = self.series_score.0 < -MISSED_SYN
                && sighting.in_parallel().may_be_late_original(&sender.stream);
            // In a split handshake, a vantage shows an ACK before the SYN.
            let lacks_syn = own.missed > 0 || own.stream.start == segment.end();
            let follows =
                in_order_on_vantage || repeats_fingerprint || (segment.flags.any(Flags::SYN) && lacks_syn);
            // Slow start begins at the acknowledgement, and gets ahead of it by no more than has been acknowledged since.
            let is_in_slow_start = sighting.awaited.is_some_and(|ack| {
                let acked = if joins { 0 } else { ack.offset_from(own.stream.start).max(0) };
                segment.seq().offset_from(ack) <= acked.saturating_mul(2)
            });
            // Where an early clock hides those acknowledgements, the IP IDs can still show that it is no copy.
            let has_newer_id = !sender.traits.ids_may_be_random()
                && others().all(|(_, vantage)| fingerprint.is_numbered_after(vantage.fingerprint));
            // A timeout can move a sender to another route, where it goes over its unacknowledged bytes again
            // while the old route stays silent.
            let has_moved = segment.len > 0
                && sender.has(SeenFlags::ANY_SYN)
                && !self.in_series()
                && (is_in_slow_start || has_newer_id)
                && self.overlap_at(at).is_none()
                && match joins {
                    true => sighting.ends_timeout,
                    false => {
                        sender.stream.counters().repeats > 0
                            && others().all(|(_, vantage)| vantage.missed > 0)
                    }
                };
            let is_match =
                coverage.repeated > 0 && follows && !retransmitted_later && !maybe_original && !has_moved;
            return match is_match {
                // Only a vantage that goes on to skip nothing has come into series.
                true if self.awaits_originals(own, sender) => (segment.seq() == own.stream.next).into(),
                true => MATCH,
                false => 0,
            };
        }
        let advances = AckEffect::of(segment, own.highest_ack()) == AckEffect::Advances;
        // Picked up midway, a stream of pure ACKs has no SYN to match, so its first packet is used.
        let repeats_first = advances && !sender.has(SeenFlags::ANY_SYN) && segment.ack() == sender.first_ack;
        match () {
            _ if sighting.is_new() => 0,
            _ if repeats_fingerprint && (joins || same_tap::is_distinctive(segment)) => MATCH,
            _ if repeats_first => MATCH,
            // Without an IP ID, it may as well be a duplicate ACK.
            _ => (repeats_fingerprint && advances).into(),
        }
    }
}
