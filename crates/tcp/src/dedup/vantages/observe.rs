//! The general path for a direction with several vantages: decides whether a sighting is a copy, and analyses
//! it.

use crosstap_packet::{Flags, Marks, Segment, TapId};
use crosstap_timing::ShortMicros;

use super::Vantages;
use super::delay::is_sent_once;
use super::ledger::CensusEntry;
use super::set::VantageSet;
use super::sighting::PlacedSighting;
use super::stall::DirectionProgress;
use super::vantage::Vantage;
use crate::connection::{HalfConnection, SeenFlags};
use crate::dedup::same_tap::{Copied, Fingerprint, lacks_id_and_timestamp};
use crate::seq::{MAX_WINDOW, SegmentExt};
use crate::sequence::{
    AckEffect, DataOrder, HoleOpener, MAX_UNMERGED_BYTES, Observation, SegmentContext, SequenceCounters,
    Stream, StreamFront, TICK, fits_timer,
};

/// A tap that trails by more IP IDs than this may as well show random ones.
const MOST_IDS_IN_FLIGHT: u16 = 255;

/// More copies than a vantage can await, with room to count on.
const ALL_COPIES: u32 = u32::MAX / 2;

/// What has been made of a sighting.
struct Verdict {
    observed: Observation,
    /// It is a packet, and no copy.
    counted: bool,
    /// Nor is it a part of a retransmission that another vantage has shown in a merged frame.
    is_first: bool,
    /// Its vantage's counts without it.
    own_before: SequenceCounters,
    /// The vantages that [seem to have missed it](super::resends), and so owe no copy.
    credited: VantageSet,
}

impl HalfConnection {
    /// Whether a tap and TTL has lately shown an acknowledgement of this side's.
    pub fn has_vantage(&self, tap: TapId, ttl: u8) -> bool {
        match &self.vantages {
            Some(vantages) => {
                vantages.active().any(|vantage| (vantage.tap, vantage.ttl) == (tap, ttl) && vantage.has_ack)
            }
            None => (self.tap, self.ttl) == (tap, ttl) && self.has(SeenFlags::ACK),
        }
    }

    /// The analysis of a segment that may be a copy. Also returns whether it counts as a packet, and what it adds to the census.
    pub fn observe_in_vantages(
        &mut self,
        tap: TapId,
        segment: &Segment,
        fingerprint: Fingerprint,
        context: &SegmentContext,
    ) -> (Observation, bool, Option<CensusEntry>) {
        let mut vantages = self.take_vantages();
        let was_timing = (self.tap, self.ttl) == (tap, segment.ttl) || self.ttl == 0;
        let is_probe = vantages.is_next_bare_probe(tap, segment);
        let found = vantages.find(tap, segment, self, context);
        let before = found.and_then(|found| vantages.prepare_ledger(found, segment, self, context));
        let entry = found.map(|(at, _)| vantages.census_entry(at, segment, self));
        let mut is_duplicate = false;
        let (mut observed, counted) = match found.map(|(at, _)| at) {
            Some(at) if is_probe => self.observe_in_vantage(&mut vantages, at, segment, fingerprint, context),
            Some(at) => match vantages.filter_duplicates(at, segment, self, context) {
                Copied::Nothing => self.observe_in_vantage(&mut vantages, at, segment, fingerprint, context),
                Copied::Head(head) if head < segment.seq_len() => {
                    is_duplicate = true;
                    vantages.count_copies(0, head.min(segment.len));
                    // A merged frame has the IP ID of its first segment.
                    self.seen.insert(SeenFlags::UNRELIABLE_IP_IDS);
                    let (seq, len) = ((segment.seq() + head).0, segment.len.saturating_sub(head));
                    self.observe_in_vantage(
                        &mut vantages,
                        at,
                        &Segment { seq, len, ..*segment },
                        fingerprint,
                        context,
                    )
                }
                copied => {
                    is_duplicate = true;
                    // Only a late segment can repeat one of an earlier piece.
                    vantages.list[at].silence.note_this_piece();
                    vantages.count_copies((copied == Copied::Packet).into(), segment.len);
                    (Observation::default(), false)
                }
            },
            None => {
                self.seen.insert(SeenFlags::OVERFLOW);
                (Observation { timed: false, ..self.observe_alone(segment, context) }, true)
            }
        };
        if let Some(before) = before {
            vantages.enter_in_ledger((tap, segment), &before, is_duplicate, self, context);
        }
        self.vantages = Some(vantages);
        // A first packet with another TTL may have been injected on the way.
        observed.timed &= was_timing || self.ttl != segment.ttl || observed.moved;
        (observed, counted, entry.filter(|_| !is_duplicate))
    }

    fn observe_in_vantage(
        &mut self,
        vantages: &mut Vantages,
        at: usize,
        segment: &Segment,
        fingerprint: Fingerprint,
        context: &SegmentContext,
    ) -> (Observation, bool) {
        let (tap, ttl) = (vantages.list[at].tap, vantages.list[at].ttl);
        let may_be_copy = vantages.may_be_old_packet(at, segment, self, context);
        let is_on_time = !vantages.duplicates.as_ref().is_some_and(|filter| filter.may_have_swapped());
        let context = &SegmentContext {
            may_be_copy,
            ack_is_timely: context.ack_is_timely && is_on_time,
            is_acked_here: context.is_acked_here && is_on_time,
            ..*context
        };
        // A vantage that is alone keeps no stream of its own: the direction's is the same.
        if vantages.active().count() == 1 {
            if vantages.list[at].active {
                vantages.list[at].note_latest(segment, fingerprint);
                if vantages.list.len() == 1 {
                    self.check_ip_id(segment, context.silence, context.rtt);
                }
                return (self.observe_alone(segment, context), true);
            }
            vantages.give_stream_to_sole_vantage(self);
        }
        let sighting = self.place(vantages, at, segment, fingerprint, context);
        self.seen |= SeenFlags::AMBIGUOUS.only_if(self.contradicts_clocks(vantages, &sighting, context));
        vantages.note_end_of_stall(at, segment.short_time(), context.lag);
        vantages.note_end_of_gap(at, segment, context);
        vantages.note_skipped_tap(at, segment, self.stream.next, context);
        let twin = sighting.joins.then(|| vantages.twin_of(&sighting)).flatten();
        if sighting.joins {
            vantages.restart_resends(self, segment, context);
            if twin.is_none() {
                vantages.note_join(&sighting, self, context);
            }
            vantages.join_layers(at);
        }
        let has_skipped = vantages.skippers.contains(at);
        if !vantages.in_series() {
            vantages.note_order(&sighting, &self.stream);
        }
        let was_in_series = vantages.in_series() && !sighting.joins;
        let overlaps = vantages.update_series_score(&sighting, self, context);
        let counted_before = self.stream.counters();
        let predecessor = vantages.predecessor(&sighting, self, context);
        let joins_in_front = sighting.joins && sighting.is_newest() && sighting.coverage.repeated == 0;
        let Verdict { mut observed, counted, is_first, own_before, credited } = if vantages.in_series()
            && !joins_in_front
        {
            self.observe_in_series(vantages, &sighting, predecessor, context)
        } else {
            let own_before = vantages.list[at].stream.counters();
            let observed = self.observe_in_parallel(&mut vantages.list[at], has_skipped, &sighting, context);
            Verdict { observed, counted: true, is_first: true, own_before, credited: VantageSet::default() }
        };
        if let Some(overlap) =
            vantages.extras.as_mut().and_then(|extras| extras.overlap.as_mut()).filter(|_| overlaps)
        {
            overlap.add(segment, counted_before, self.stream.counters());
        }
        if self.stream.counters().has_more_resent_than(&counted_before) {
            vantages.note_possible_sample(&sighting, overlaps, &counted_before, self, context);
        }
        if vantages.in_series() && !was_in_series {
            vantages.restart_resends(self, segment, context);
        }
        vantages.list[at].active = true;
        vantages.list[at].note_latest(segment, fingerprint);
        if let Some(twin) = twin {
            vantages.count_like(at, twin);
        } else if vantages.in_series() && !was_in_series {
            vantages.begin_series(segment, self, context);
            if predecessor.is_some() && vantages.is_in_held_flight(segment) {
                let repeats = vantages.list[at].repeats().saturating_sub(own_before.repeats);
                vantages.carry_on_flight(
                    at,
                    if vantages.had_crossed(segment) { 0 } else { repeats },
                    context,
                );
            }
        } else if vantages.list[at].stream.counters().has_more_resent_than(&own_before) {
            let repeats = vantages.list[at].repeats().saturating_sub(own_before.repeats);
            if repeats > 0 {
                vantages.note_repeats(at, segment, repeats, is_first, context);
                if vantages.list.len() > 2 {
                    vantages.note_due_retry(&sighting, is_first, self, context);
                }
            }
            if was_in_series && !vantages.precedes_join(segment) {
                vantages.tally_retransmission(at, segment, context);
            }
        }
        if vantages.in_series()
            && segment.flags.any(Flags::ACK)
            && !segment.flags.any(Flags::SYN | Flags::RST)
        {
            // A retransmission may come from a proxy between the taps, so it starts no probe.
            let is_first = counted && sighting.coverage.repeated == 0;
            let is_late =
                vantages.probe.time(&mut vantages.list, at, segment, fingerprint, is_first, context.lag);
            self.seen |= SeenFlags::AMBIGUOUS.only_if(is_late && is_sent_once(segment, &self.stream));
        }
        if counted {
            let progress = DirectionProgress::of(&sighting, self, context);
            vantages.note_missed_by_others(at, 1, segment.short_time(), &progress, self);
            for (_, other) in
                vantages.list.iter_mut().enumerate().filter(|(other, _)| credited.contains(*other))
            {
                other.pending_copies = other.pending_copies.saturating_sub(1);
            }
            if !vantages.active().any(|vantage| (vantage.tap, vantage.ttl) == (self.tap, self.ttl)) {
                observed.moved = tap != self.tap;
                (self.tap, self.ttl) = (tap, ttl);
            }
        }
        vantages.review_join(self, context.ack);
        (observed, counted)
    }

    /// Whether another tap showed a packet longer ago than clocks within `max-skew` explain. A wrong clock, a long
    /// queue and a resending past this tap look alike, and each would make another record right.
    fn contradicts_clocks(
        &self,
        vantages: &Vantages,
        sighting: &PlacedSighting,
        context: &SegmentContext,
    ) -> bool {
        let PlacedSighting { segment, fingerprint, joins, timely, .. } = *sighting;
        let own = &vantages.list[sighting.at];
        // With bare headers, a retransmission or a keep-alive looks like its original.
        // It is the likelier reading at a tap that may show only a share of the packets, and while the receiver asks for it.
        let may_be_resent = lacks_id_and_timestamp(segment)
            && (joins
                || own.missed > 0
                || segment.seq() != own.stream.next
                || !vantages.series_score.is_firm()
                || (context.peer_repeats_ack && context.ack.is_some_and(|ack| segment.end().is_after(ack))));
        let showed_long_ago = |other: &Vantage| {
            (other.tap != own.tap && other.fingerprint == fingerprint)
                && segment.short_time() - other.latest > context.lag
        };
        // A tap that trails shows the last packet before a pause well into that pause.
        let ends_backlog = (joins || own.pending_copies > 0)
            && !(timely && vantages.in_series())
            && own.fingerprint != fingerprint
            && !may_be_resent
            && vantages.active().any(showed_long_ago);
        let joins_late = (joins && !timely && own.tap != self.tap)
            && sighting.coverage.repeated > 0
            && !fingerprint.counts_up_from(self.fingerprint)
            && (segment.marks.any(Marks::TIMESTAMPS) || segment.seq() == self.stream.start);
        // Until the handshake is over, its retries may take any route.
        (ends_backlog || joins_late) && !sighting.is_new() && self.has(SeenFlags::PLAIN_ACK)
    }

    /// Whether a segment that reaches beyond the stream is all the same a copy that its vantage awaits. A gateway between
    /// two taps may add bytes to a packet, and raise the numbers of all that follow.
    #[inline]
    pub(super) fn is_renumbered_copy(&self, own: &Vantage, segment: &Segment) -> bool {
        let was_shown = || match segment.ip_id {
            0 => {
                let is_old = self.stream.next.is_after(segment.seq())
                    || (own.missed > 0 && segment.flags.any(Flags::FIN));
                is_old && !self.has_older_timestamp_than(segment)
            }
            id => {
                id != own.fingerprint.ip_id
                    && u32::from(self.fingerprint.ip_id.wrapping_sub(id))
                        < own.pending_copies.min(u8::MAX.into())
            }
        };
        own.pending_copies > 0
            && own.stream.next == segment.seq()
            && segment.end().is_after(self.stream.next)
            && !segment.ack().is_after(self.ack)
            && segment.len <= MAX_UNMERGED_BYTES
            && was_shown()
    }

    /// Adds a segment to the union of the vantages.
    fn place<'a>(
        &mut self,
        vantages: &Vantages,
        at: usize,
        segment: &'a Segment,
        fingerprint: Fingerprint,
        context: &SegmentContext,
    ) -> PlacedSighting<'a> {
        let own = &vantages.list[at];
        let joins = !own.active;
        let was_behind = (own.stream.next, own.ack) != (self.stream.next, self.ack);
        let shares_order =
            |vantage: &&Vantage| vantage.tap == own.tap && (vantage.ttl == own.ttl || !vantages.in_series());
        let is_past = |vantage: &Vantage| vantage.has_position && vantage.stream.next.is_after(segment.seq());
        let in_order_here = joins || !vantages.active().filter(shares_order).any(is_past);
        let lagging = own.has_position && segment.seq().distance_to(own.stream.next) <= MAX_WINDOW;
        // It trails the others by so much that its bytes seem to lie ahead of theirs.
        let is_lapped = vantages.in_series()
            && own.has_position
            && own.stream.next - segment.seq() <= MAX_WINDOW
            && segment.end().offset_from(self.stream.next) > MAX_WINDOW.cast_signed();
        self.seen |= SeenFlags::OVERFLOW.only_if(is_lapped);
        // A handshake shows such a shift by itself.
        let is_restamped = (!self.has(SeenFlags::ANY_SYN) && self.has_older_timestamp_than(segment))
            && (segment.ip_id != 0 && !self.traits.ids_may_be_random() && context.silence <= context.lag)
            && (segment.ts_val() - self.ts_val > context.lag / TICK)
            && vantages.active().any(|other| {
                other.tap != own.tap
                    && other.fingerprint.ip_id.wrapping_sub(segment.ip_id) <= MOST_IDS_IN_FLIGHT
            });
        PlacedSighting {
            segment,
            fingerprint,
            at,
            joins,
            was_behind,
            in_order_on_vantage: joins || !is_past(own),
            in_order_here,
            timely: context.silence <= context.lag,
            // A device between taps in series may shift the timestamps.
            has_newer_numbers: AckEffect::of(segment, self.highest_ack()) == AckEffect::Advances
                || (!vantages.series_score.is_proof()
                    && self.has_older_timestamp_than(segment)
                    && !is_restamped),
            is_restamped,
            awaited: context.ack.filter(|&ack| context.clocks_agree && segment.end().is_after(ack)),
            ends_timeout: fits_timer(context.silence, context.rtt),
            is_renumbered: vantages.series_score.is_proof() && self.is_renumbered_copy(own, segment),
            coverage: self.mark_seen(segment, lagging, context),
        }
    }

    /// Every sighting is a packet of its own, and is classified against the union of the vantages.
    fn observe_in_parallel(
        &mut self,
        vantage: &mut Vantage,
        has_skipped: bool,
        sighting: &PlacedSighting,
        context: &SegmentContext,
    ) -> Observation {
        let (PlacedSighting { segment, coverage, joins, .. }, shared) = (*sighting, sighting.in_parallel());
        let ack_is_timely = context.ack_is_timely && vantage.tap == self.tap;
        let is_too_far =
            shared.count(&mut self.stream, &mut vantage.lag, &SegmentContext { ack_is_timely, ..*context });
        self.seen |= SeenFlags::OVERFLOW.only_if(is_too_far);
        let fills_in_order = shared.fills_in_order();
        // After a route change, the old tap only carries on where it stood. So can a sprayed one that trails, but it has not
        // just kept pace with the others.
        let has_kept_pace = |opener: HoleOpener| has_skipped && opener.time - vantage.latest <= TICK;
        if fills_in_order
            && segment.len > 0
            && coverage
                .opener
                .is_some_and(|opener| vantage.stream.next != segment.seq() || has_kept_pace(opener))
        {
            self.seen.insert(SeenFlags::SPRAYED);
        }
        let ack = AckEffect::of(segment, vantage.highest_ack());
        if joins && sighting.is_newest() {
            vantage.inherit(self);
        } else if !segment.flags.any(Flags::RST) {
            if !vantage.has_position {
                (vantage.stream, vantage.has_position) = (Stream::at(segment.seq()), true);
            }
            vantage.stream.next = vantage.stream.next.later(segment.end());
        }
        if sighting.is_newest() {
            vantage.pending_copies = 0;
        } else if joins {
            vantage.pending_copies = ALL_COPIES;
        }
        let data = if fills_in_order { DataOrder::InOrder } else { DataOrder::of(&coverage) };
        // A first packet with another TTL may have been injected on the way.
        Observation {
            timed: vantage.tap == self.tap && (vantage.ttl == self.ttl || !joins),
            data,
            ack,
            ..Observation::default()
        }
    }

    /// The sighting is classified against its own vantage's stream.
    fn observe_in_series(
        &mut self,
        vantages: &mut Vantages,
        sighting: &PlacedSighting,
        predecessor: Option<usize>,
        context: &SegmentContext,
    ) -> Verdict {
        let segment = sighting.segment;
        // A mirror's copy that has been missed would pass for an overtaken packet. Sprayed taps seem to be in series
        // when they show such copies.
        let is_sprayed = self.has(SeenFlags::SPRAYED) || vantages.has_layer(segment.ttl);
        let knows_order = !sighting.joins && !vantages.has_duplicates() && !is_sprayed;
        let has_newest_headers = self.has_older_timestamp_than(segment)
            || vantages.active().all(|other| sighting.fingerprint.is_numbered_after(other.fingerprint));

        // The compact state has matched the SYNs at both sides of a router, and kept no vantage for the second.
        let is_second_side =
            sighting.joins && matches!(&vantages.list[..], [one, other] if one.tap == other.tap);
        let has_shown_syns = is_second_side && self.has(SeenFlags::ANY_SYN) && !segment.flags.any(Flags::SYN);
        let shown_syns = if has_shown_syns && vantages.copies > 0 { context.syn_repeats + 1 } else { 0 };
        let inherited =
            predecessor.map(|at| (vantages.list[at].stream.clone(), vantages.list[at].pending_copies));
        let vantage = &mut vantages.list[sighting.at];
        if let Some((stream, pending_copies)) = inherited {
            (vantage.stream, vantage.has_position, vantage.pending_copies) = (stream, true, pending_copies);
        } else if sighting.joins {
            // A vantage that joins at the start will see every event itself, so it counts from zero. A later
            // one has missed an unknown part, so it starts from the direction's counts.
            let from_start =
                segment.flags.any(Flags::SYN) || segment.short_time() - context.origin.time <= context.lag;
            vantage.stream.edit_counters(|counters| {
                *counters = if from_start { SequenceCounters::default() } else { self.stream.counters() }
            });
            let earlier = self.sightings.wrapping_sub(vantages.copies).min(ALL_COPIES.into()) as u32;
            vantage.pending_copies = earlier.saturating_sub(shown_syns);
        }
        if !vantage.has_position && !segment.flags.any(Flags::RST) {
            // What was sent before the route came here did not go missing on the way to it.
            let is_midway = self.has(SeenFlags::ANY_SYN)
                && (segment.seq().is_after(self.stream.start + 1) || !context.start_is_comparable);
            let counters = vantage.stream.counters();
            vantage.stream =
                if is_midway { self.stream.before(segment.seq()) } else { Stream::at(segment.seq()) };
            vantage.stream.edit_counters(|own| *own = counters);
            vantage.has_position = true;
        }
        let timed = (vantage.tap, vantage.ttl) == (self.tap, self.ttl);
        // Keep-alives are recognised by the silence before them. The leading vantage's sighting has ended
        // that silence, so for its copy assume a long one.
        let silence = if vantage.missed > 0 { ShortMicros::MAX } else { context.silence };
        let acks_are_timely = context.ack_is_timely;
        let context = SegmentContext {
            ack_is_timely: acks_are_timely && timed,
            peer_lacks_sack: context.peer_lacks_sack && timed,
            silence,
            retries_byte: match vantage.missed {
                0 => context.retries_byte,
                _ => {
                    let ts_val = (vantage.ts_val.0 != 0).then_some(vantage.ts_val);
                    vantage.fingerprint.is_retried_byte(
                        segment,
                        ts_val,
                        segment.short_time() - vantage.latest,
                    ) || (context.was_resent
                        && vantage.stream.counters().spurious < self.stream.counters().spurious)
                }
            },
            newest: knows_order.then(|| StreamFront {
                next: vantage.stream.next,
                ts_val: (vantage.ts_val.0 != 0).then_some(vantage.ts_val),
                ip_id: vantage.fingerprint.ip_id,
            }),
            ..*context
        };
        // Bytes that are acknowledged before they pass here were not lost on the way, but held by a proxy.
        let is_held = context.clocks_agree && context.ack.is_some_and(|ack| !segment.end().is_after(ack));
        let is_anew = sighting.coverage.repeated > 0 && !is_held && self.is_sent_anew(vantage, segment);
        vantage.stream.follow_jump_of(&self.stream, segment);
        let own = vantage.stream.mark_seen(segment, vantage.fingerprint.ip_id, false, &context);
        self.seen |= SeenFlags::OVERFLOW.only_if(own.unsure);
        let mut new_bytes = segment.len - sighting.coverage.repeated_bytes(segment);
        let mut is_new = sighting.is_new() && !sighting.is_renumbered;
        let is_original = !own.is_old() && vantages.follow_original(sighting);
        let is_followed =
            own.is_old() || (is_anew && !is_original) || vantages.is_credited_repeat(sighting.at, segment);
        let followed = match is_followed {
            true => vantages.follow_resend(sighting, &own, self, &context),
            false => Some(VantageSet::default()),
        };
        let credited = followed.unwrap_or_default();
        let is_resend = credited != VantageSet::default();
        let is_credited = is_original || is_resend;
        let own_before = vantages.list[sighting.at].stream.counters();
        let (vantage, before) = (&mut vantages.list[sighting.at], self.stream.counters());
        if SequenceCounters::concerns(segment, &own) {
            // A hole that is filled after its acknowledgement holds no loss, unless a tap ahead has counted that. At a
            // sprayed tap, the hole was only another tap's share.
            let owes_none =
                vantage.stream.counters().retransmissions >= self.stream.counters().retransmissions;
            let ack_is_timely = match own.repeated {
                0 => acks_are_timely && (timed || owes_none) && !is_sprayed,
                _ => context.ack_is_timely || context.is_acked_here,
            };
            vantage.stream.count(segment, &own, false, &SegmentContext { ack_is_timely, ..context });
            self.stream.edit_counters(|counters| counters.raise_to(&vantage.stream.counters()));
            let after = self.stream.counters();
            // The copy that the vantage awaits may be of a packet that its mirror has dropped.
            is_new |= (after.repeats > before.repeats && after.retransmissions > before.retransmissions)
                && vantage.stream.next == self.stream.next
                && (has_newest_headers || vantage.lacks(&self.stream) > 0);
        }
        for credited in vantages.active().filter(|_| is_credited) {
            self.stream.edit_counters(|counters| counters.raise_to(&credited.stream.counters()));
        }
        new_bytes =
            new_bytes.saturating_add((self.stream.counters().repeated_bytes - before.repeated_bytes) as u32);
        // The packet that overtook it here has made its vantage give up waiting for it.
        let here = &vantages.list[sighting.at];
        let may_be_overtaken = match segment.seq_len() {
            0 => {
                here.highest_ack().is_some_and(|ack| ack.is_after(segment.ack()))
                    || here.stream.next.is_after(segment.seq())
            }
            _ => {
                let is_shown_resend = followed.is_none() && own.repeated > 0 && new_bytes == 0;
                own.shows_original(segment, context.rtt)
                    || (is_shown_resend && here.pending_copies == 0 && vantages.has_one_route(self))
            }
        };
        let is_given_up = may_be_overtaken && !is_new && vantages.has_given_up_copies(sighting.at);
        let pending = vantages.list[sighting.at].pending_copies + u32::from(is_given_up);
        let copies = pending.min((!is_new && !is_credited).into());
        let pending = match sighting.is_newest() && !own.jumped && !sighting.is_renumbered && pending > 0 {
            // It has passed the packets that it awaited, but for retransmissions that were sent later.
            true => (pending - copies).min(vantages.resent_after(sighting, &self.stream)),
            false => pending - copies,
        };
        let vantage = &mut vantages.list[sighting.at];
        // It has lost the original that it awaited.
        vantage.pending_copies = pending.saturating_sub((is_resend && own.repeated == 0 && !is_new).into());
        if segment.flags.any(Flags::RST) && copies > 0 {
            new_bytes = 0;
        }
        let observed = Observation {
            timed,
            data: DataOrder::of(&own),
            ack: AckEffect::of(segment, vantage.highest_ack()),
            ..Observation::default()
        };
        vantages.count_copies(copies, segment.len.saturating_sub(new_bytes));
        // The timing tap's whole layer is timed in pairs.
        let is_of_use = timed || (vantages.list[sighting.at].ttl == self.ttl && vantages.has_layer(self.ttl));
        let observed = if is_of_use { observed } else { Observation::default() };
        Verdict {
            observed,
            counted: copies == 0,
            is_first: copies == 0 && (is_new || followed.is_some()),
            own_before,
            credited,
        }
    }
}
