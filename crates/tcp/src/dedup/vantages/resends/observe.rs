//! Decides which sightings in a series are retransmissions, and which vantages they have passed.

use crosstap_packet::{Flags, Marks, Segment};

use super::{Resends, skips_id};
use crate::connection::{HalfConnection, SeenFlags};
use crate::dedup::same_tap::Fingerprint;
use crate::dedup::vantages::Vantages;
use crate::dedup::vantages::route::Hop;
use crate::dedup::vantages::set::VantageSet;
use crate::dedup::vantages::sighting::PlacedSighting;
use crate::dedup::vantages::vantage::Vantage;
use crate::seq::SegmentExt;
use crate::sequence::{
    LONG_HOLD, MAX_UNMERGED_BYTES, SegmentContext, SeqCoverage, SequenceCounters, Stream, TICK,
};

impl HalfConnection {
    /// Whether a segment that continues its own vantage's stream is no copy, but a retransmission that the others have not
    /// shown. It comes later than a copy would, and has newer headers than any of their packets.
    #[inline(always)]
    pub(in crate::dedup::vantages) fn is_sent_anew(&self, own: &Vantage, segment: &Segment) -> bool {
        let has_newer_headers = || match segment.ip_id == 0 || self.traits.ids_may_be_random() {
            // A vantage whose copies have had newer timestamps is behind a device that sets those.
            true => self.has_older_timestamp_than(segment) && !own.ts_val.is_after(self.ts_val),
            // The original has had an ID, and so has each segment that the vantage skips.
            false => {
                let skipped = (segment.seq() - own.stream.next) / segment.len.max(1);
                skips_id(own.fingerprint.ip_id.wrapping_add(skipped as u16), segment)
                    && Fingerprint::of(segment).is_numbered_after(self.fingerprint)
            }
        };
        segment.short_time() - self.last > own.timing.trails_by().saturating_add(LONG_HOLD)
            && segment.seq_len() > 0
            && has_newer_headers()
    }
}

impl Vantages {
    /// Call it before the vantages' counts are copied or compared anew, as when another joins.
    pub(in crate::dedup::vantages) fn restart_resends(
        &mut self,
        sender: &HalfConnection,
        segment: &Segment,
        context: &SegmentContext,
    ) {
        if self.resends.is_some() || sender.stream.counters() != SequenceCounters::default() {
            self.edit_resends(|resends, list| {
                resends.expire(sender.stream.next, segment.short_time(), context.lag);
                resends.restart(list, sender.stream.next);
            });
        }
    }

    /// Takes in a sighting that is old at its vantage or was sent anew, before that vantage counts it. `own` is its place there.
    /// Returns the vantages that have missed it, and are credited with it, or `None` if another has shown it.
    #[cold]
    pub(in crate::dedup::vantages) fn follow_resend(
        &mut self,
        sighting: &PlacedSighting,
        own: &SeqCoverage,
        sender: &HalfConnection,
        context: &SegmentContext,
    ) -> Option<VantageSet> {
        let PlacedSighting { segment, at, coverage, .. } = *sighting;
        let is_resent = !own.is_old()
            || (own.shows_retransmission(segment)
                && !context.may_be_copy
                && context.newest.is_some_and(|newest| newest.precedes(segment)));
        let is_repeat = coverage.repeated == segment.seq_len();
        let is_one_whole = (is_repeat || coverage.filled == segment.seq_len())
            && (segment.len <= MAX_UNMERGED_BYTES && !context.is_rest)
            && !segment.flags.any(Flags::SYN);
        let is_sure = is_resent
            && is_one_whole
            && self.has_one_route(sender)
            && (self.is_probed() || (own.is_old() && self.has_one_numbering(sender, context)));
        let has_passed = |other: &Vantage| {
            // Then the original was lost between the two, or this vantage has missed it and the other will show both.
            let has_original = (is_repeat && own.repeated == 0 && other.ttl == self.list[at].ttl)
                && !segment.end().is_after(other.stream.next)
                && other.stream.first_hole_in(segment.seq(), segment.end()).is_none();
            other.active && (other.ttl > self.list[at].ttl || has_original)
        };
        let passed = (0..self.list.len())
            .filter(|&other| is_sure && other != at && has_passed(&self.list[other]))
            .collect();
        // An overtaken original would be matched with its own retransmission.
        let (here, is_overtaken) = (&self.list[at], own.shows_original(segment, context.rtt));
        if is_overtaken && !here.has_bare_headers() {
            return Some(VantageSet::default());
        }
        // Only its hole's age shows a bare one. But taps ahead that have got as far would have shown a retransmission by now.
        let is_level =
            |other: &Vantage| other.ttl <= here.ttl || !here.stream.next.is_after(other.stream.next);
        let is_overtaken = is_overtaken && self.active().all(is_level);
        self.edit_resends(|resends, list| {
            let is_copy = resends.follow(list, at, segment);
            resends.expire(sender.stream.next, segment.short_time(), context.lag);
            (!is_copy).then(|| match is_overtaken {
                true => VantageSet::default(),
                false => resends.add(list, at, segment, is_repeat, passed),
            })
        })
    }

    /// Takes in a repeat. If a middle tap has shown its bytes earlier and the last one lacks
    /// them, they were lost behind that tap. So the retry counts there even if its mirror drops it, or the route takes it round.
    #[cold]
    pub(in crate::dedup::vantages) fn note_due_retry(
        &mut self,
        sighting: &PlacedSighting,
        is_first: bool,
        sender: &HalfConnection,
        context: &SegmentContext,
    ) {
        let PlacedSighting { at, segment, fingerprint, .. } = *sighting;
        let is_older = |own: &Vantage| {
            let silence = segment.short_time() - own.latest;
            let has_older_headers = match segment.marks.any(Marks::TIMESTAMPS) {
                // A greater lead is that of a device which sets the timestamps.
                true if segment.ts_val() != own.ts_val => {
                    segment.ts_val() - own.ts_val <= silence.saturating_add(context.lag) / TICK
                }
                _ => !sender.traits.ids_may_be_random() && fingerprint.is_numbered_after(own.fingerprint),
            };
            has_older_headers || silence > context.lag
        };
        let has_original = |own: &Vantage| {
            // An early clock may have shown the retry in a merged frame, which has the IP ID of its first part.
            let has_shown_retry = own.repeats() >= self.list[at].repeats();
            (own.has_position && is_older(own) && !has_shown_retry)
                && !own.stream.start.is_after(segment.seq())
                && !segment.end().is_after(own.stream.next)
                && own.stream.first_hole_in(segment.seq(), segment.end()).is_none()
        };
        let is_left_out = self.precedes_join(segment) || self.is_in_held_flight(segment);
        if (is_left_out || segment.flags.any(Flags::SYN)) || !self.active().any(has_original) {
            return;
        }
        let hops = self.hops(None);
        let is_lost = hops.last().is_some_and(|&Hop { down, .. }| {
            // With an early clock, it has shown the retry already.
            (is_first && down.has_yet_to_show(segment.seq()))
                || (down.fingerprint == fingerprint && !down.has_bare_headers())
        });
        let onward = hops.iter().skip_while(|hop| hop.at[0] != at);
        let passed = onward.take_while(|hop| is_lost && !hop.may_skip_tap && has_original(hop.down));
        let passed: VantageSet =
            passed.map(|hop| hop.at[1]).filter(|&other| !self.is_credited_repeat(other, segment)).collect();
        drop(hops);
        for other in (0..self.list.len()).filter(|&other| passed.contains(other)) {
            self.edit_extras(|extras| extras.tally(other).await_retry(segment));
        }
    }

    /// Takes in any other sighting. Returns whether it is the original of a retransmission that a fast clock has shown first.
    #[inline]
    pub(in crate::dedup::vantages) fn follow_original(&mut self, sighting: &PlacedSighting) -> bool {
        self.resends
            .as_mut()
            .is_some_and(|resends| resends.find_original(&mut self.list, sighting.at, sighting.segment))
    }

    /// Whether a segment has the very headers of a repeat that vantage `at` is credited with. If it continues that vantage's
    /// stream, the original was lost before it.
    #[inline]
    pub(in crate::dedup::vantages) fn is_credited_repeat(&self, at: usize, segment: &Segment) -> bool {
        self.resends.as_ref().is_some_and(|resends| resends.is_credited_repeat(at, segment))
    }

    /// How many retransmissions another vantage has shown that were sent after a sighting.
    #[cold]
    pub(in crate::dedup::vantages) fn resent_after(&self, sighting: &PlacedSighting, union: &Stream) -> u32 {
        let is_sampled =
            |set: VantageSet| (0..self.list.len()).all(|at| !set.contains(at) || self.shows_part(at, union));
        self.resends
            .as_ref()
            .map_or(0, |resends| resends.sent_after(sighting.segment, sighting.at, is_sampled))
    }

    /// Whether each packet passes all the vantages once.
    pub(in crate::dedup::vantages) fn has_one_route(&self, sender: &HalfConnection) -> bool {
        (self.series_score.is_proof() && self.duplicates.is_none() && self.join().is_none())
            && (self.list.len() <= VantageSet::CAPACITY && !sender.has(SeenFlags::SPRAYED))
            && self.extras.as_ref().is_none_or(|extras| extras.former_ttls.is_empty())
            && !self.active().any(|own| self.has_room_for_layer(own.ttl))
    }

    /// Whether a probe has arrived at each vantage with its headers unchanged.
    fn is_probed(&self) -> bool {
        self.active().filter(|own| own.timing.was_first() != Some(false)).count() == 1
    }

    /// Whether the timestamps at all vantages, or else the IP IDs, are one sender's and no proxy's. That shows sooner than
    /// a probe, which may also be lost.
    fn has_one_numbering(&self, sender: &HalfConnection, context: &SegmentContext) -> bool {
        self.active().all(|own| match sender.has(SeenFlags::TIMESTAMPS) {
            true => sender.ts_val - own.ts_val <= context.lag / TICK,
            false => {
                !sender.traits.ids_may_be_random()
                    && (own.fingerprint == sender.fingerprint
                        || sender.fingerprint.is_numbered_after(own.fingerprint)
                        || own.fingerprint.is_numbered_after(sender.fingerprint))
            }
        })
    }

    fn edit_resends<T>(&mut self, edit: impl FnOnce(&mut Resends, &mut [Vantage]) -> T) -> T {
        let result = edit(self.resends.get_or_insert_default(), &mut self.list);
        self.resends.take_if(|resends| resends.is_empty());
        result
    }
}
