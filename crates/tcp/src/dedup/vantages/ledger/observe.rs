//! Opens and closes a direction's ledger, and shows it the sightings.

use crosstap_packet::{Flags, Marks, Segment};
use crosstap_timing::ShortMicros;

use super::entry::Headers;
use super::verdict::{Correction, SeriesEvidence};
use super::{Debt, Findings, Lane, Ledger, MAX_LANES, Recount, Showing, Volume};
use crate::Sighting;
use crate::connection::{HalfConnection, SeenFlags};
use crate::dedup::same_tap::Fingerprint;
use crate::dedup::vantages::Vantages;
use crate::dedup::vantages::vantage::Vantage;
use crate::seq::{MAX_WINDOW, SegmentExt, SeqNumber, Timestamp};
use crate::sequence::{MAX_UNMERGED_BYTES, SegmentContext};

/// What a ledger must know of a direction from before a sighting.
pub(in crate::dedup::vantages) struct BeforeSighting {
    counted: Volume,
    /// Whether some lane had shown the segment's first or last byte, and whether all.
    shown: [bool; 2],
    fills_own_hole: bool,
}

impl Vantages {
    /// If so, only the general path will do.
    #[inline(always)]
    pub(in crate::dedup::vantages) fn has_ledger(&self) -> bool {
        self.ledger().is_some()
    }

    #[inline(always)]
    pub(super) fn ledger(&self) -> Option<&Ledger> {
        self.recount.as_ref()?.open.as_deref()
    }

    pub(super) fn ledger_mut(&mut self) -> Option<&mut Ledger> {
        self.recount.as_mut()?.open.as_deref_mut()
    }

    /// `None` if no ledger knows better than the vantages.
    #[inline]
    pub fn correction(&self, peer: &HalfConnection) -> Option<Correction> {
        let closed = self.recount.as_ref()?.correction;
        let evidence = self.series_evidence(peer.vantages.as_deref());
        match self.ledger().and_then(|ledger| ledger.correction(evidence)) {
            Some(open) => Some(closed + open),
            None => (closed != Correction::default()).then_some(closed),
        }
    }

    /// Whether the counts depend on which of several packets with equal, bare headers are copies.
    pub fn doubts_packets(&self, peer: &HalfConnection) -> bool {
        let evidence = || self.series_evidence(peer.vantages.as_deref());
        self.recount.as_ref().is_some_and(|recount| recount.is_in_doubt)
            || self.ledger().is_some_and(|ledger| ledger.doubts_packets(evidence()))
    }

    fn series_evidence(&self, peer: Option<&Vantages>) -> SeriesEvidence {
        let was_in_series =
            |own: &Vantages| own.recount.as_ref().is_some_and(|recount| recount.was_in_series);
        let is_in_series = |own: &Vantages| {
            (own.series_score.is_proof() || was_in_series(own))
                || own.ledger().is_some_and(|ledger| ledger.shows_series() || ledger.shows_samples())
        };
        match () {
            _ if self.series_score.is_proof() => SeriesEvidence::Proof,
            _ if was_in_series(self) || peer.is_some_and(is_in_series) => SeriesEvidence::Hint,
            _ => SeriesEvidence::None,
        }
    }

    /// What they have counted, with a `segment` that the `sender` has yet to add to its sightings.
    pub(super) fn counted(&self, sender: &HalfConnection, segment: Option<&Segment>) -> Volume {
        let (packets, bytes) = segment.map_or((0, 0), |own| (1, own.len.into()));
        let counters = sender.stream.counters();
        let (copies, copied_bytes) = counters.old.add_to(self.copies, self.copied_bytes);
        Volume {
            packets: sender.sightings.wrapping_add(packets).wrapping_sub(copies).cast_signed(),
            bytes: sender.sighted_bytes.wrapping_add(bytes).wrapping_sub(copied_bytes).cast_signed(),
            repeats: counters.retransmissions.into(),
        }
    }

    /// Call it before vantage `at` takes a sighting, with the TTL that it had. `None` if no ledger is needed.
    pub(in crate::dedup::vantages) fn prepare_ledger(
        &mut self,
        (at, former_ttl): (usize, u8),
        segment: &Segment,
        sender: &HalfConnection,
        context: &SegmentContext,
    ) -> Option<BeforeSighting> {
        let (stream, own) = (&sender.stream, &self.list[at]);
        let (tap, is_active, has_other_ttl) = (own.tap, own.active, ![segment.ttl, 0].contains(&former_ttl));
        let is_two_sided = |all: &Vantages| all.active().filter(|other| other.tap == tap).count() > 1;
        if !self.has_ledger() {
            let is_alone = self.active().count() == 1;
            let skips = segment.seq().is_after(own.stream.next) && stream.next.is_after(own.stream.next);
            let is_plain = is_active
                && match is_alone {
                    true => !has_other_ttl,
                    false => {
                        self.series_score.is_proof() && !((has_other_ttl || skips) && is_two_sided(self))
                    }
                };
            // A handshake can pass two taps of sprayed layers, or a mirror that shows only a sample.
            let is_needed = match sender.has(SeenFlags::PLAIN_ACK) {
                true => !is_plain,
                false => is_listed(segment) && !(is_plain && is_alone),
            };
            if !is_needed || !sender.has(SeenFlags::POSITION) || self.is_unmatchable(segment) {
                return None;
            }
            let mut ledger = Box::new(self.new_ledger((at, former_ttl), segment, sender, context));
            ledger.note(Findings::PLAIN, is_plain || segment.flags.any(Flags::SYN));
            // Another lane may yet show the original of what the first has taken for a retransmission into a hole.
            let may_lack_lane =
                segment.short_time() - context.origin.time <= context.lag || stream.holes().next().is_some();
            ledger.note(Findings::FILLS, may_lack_lane && stream.counters().retransmissions_into_holes() > 0);
            self.recount.get_or_insert_default().open = Some(ledger);
        }
        if has_other_ttl {
            self.ledger_mut()?.layers = Vec::new();
        } else if !is_active && self.ledger()?.layers.is_empty() {
            self.ledger_mut()?.layers = self.first_layers(segment, sender, context).unwrap_or_default();
        }
        if !is_active {
            self.note_latecomers(at, self.is_late(sender, segment, context), segment, sender);
        }
        // A route that has become longer or shorter is still one lane.
        let is_rerouted = has_other_ttl && is_active && self.active().count() > 1 && !is_two_sided(self);
        if let Some(ledger) = self.ledger_mut().filter(|_| is_rerouted) {
            let lane = |ttl| ledger.lanes_where(|lane| (lane.tap, lane.ttl) == (tap, ttl));
            ledger.edit_lanes(if lane(segment.ttl) == 0 { lane(former_ttl) } else { 0 }, |lane| {
                lane.ttl = segment.ttl
            });
        }
        let (start, end) = (segment.seq(), segment.end());
        let is_shown = |from: SeqNumber, to: SeqNumber| {
            (!to.is_after(stream.next) && stream.first_hole_in(from, to).is_none())
                && !(context.start_is_comparable && stream.start.is_after(from))
        };
        let is_any_shown = start != end && (is_shown(start, start + 1) || is_shown(end - 1, end));
        Some(BeforeSighting {
            counted: self.counted(sender, None),
            shown: [is_any_shown, start == end || is_shown(start, end)],
            fills_own_hole: self.list[at].stream.first_hole_in(start, end).is_some(),
        })
    }

    /// A frame may have been merged, and a mirror's copies need rules of their own.
    fn is_unmatchable(&self, segment: &Segment) -> bool {
        segment.len > MAX_UNMERGED_BYTES || self.has_duplicates()
    }

    /// All packets so far are unlisted.
    fn new_ledger(
        &self,
        (at, former_ttl): (usize, u8),
        segment: &Segment,
        sender: &HalfConnection,
        context: &SegmentContext,
    ) -> Ledger {
        let syns =
            if sender.has(SeenFlags::ANY_SYN) && !context.is_resumed { context.syn_repeats + 1 } else { 0 };
        let surplus = self.recount.as_ref().map_or(Volume::NONE, |own| own.correction.surplus);
        let counted = self.counted(sender, None) - surplus;
        let volume =
            Volume { packets: counted.packets.saturating_sub(syns.into()).max(0), repeats: 0, ..counted };
        let from = match context.start_is_comparable && sender.ack - sender.first_ack < MAX_WINDOW {
            true => (sender.stream.start, sender.first_ack),
            false => (sender.stream.next - MAX_WINDOW, sender.ack - MAX_WINDOW),
        };
        let (is_alone, is_proven) =
            (self.active().count() == 1, self.series_score.is_proof() && volume.packets > 0);
        let lane = |(index, own): (usize, &Vantage)| {
            let (stream, ack) = if is_alone { (&sender.stream, sender.ack) } else { (&own.stream, own.ack) };
            let packets = match () {
                _ if is_alone => 0,
                _ if is_proven => volume.packets.min(own.pending_copies.into()),
                _ => volume.packets * i64::from(own.fingerprint != sender.fingerprint),
            };
            Lane {
                tap: own.tap,
                ttl: if index == at { former_ttl } else { own.ttl },
                position: Some((stream.next, ack)),
                is_proven,
                has_skipped: stream.holes().next().is_some(),
                owed: if packets > 0 {
                    Debt { volume: Volume { packets, ..volume }, from }
                } else {
                    Debt::default()
                },
                ..Lane::default()
            }
        };
        // A slow connection keeps its ledger for long, so it gets no room to spare.
        let mut lanes = Vec::with_capacity(self.list.len().min(MAX_LANES));
        lanes.extend(self.list.iter().enumerate().filter(|(_, own)| own.active).take(MAX_LANES).map(lane));
        let ts_val = if sender.has(SeenFlags::TIMESTAMPS) { sender.ts_val } else { Timestamp(0) };
        // After reordering, the latest IP ID need not be the highest.
        let ip_id = if sender.stream.counters().reordered > 0 { 0 } else { sender.fingerprint.ip_id };
        Ledger {
            since: segment.short_time(),
            old_route: ((1u32 << lanes.len()) - 1) as u16,
            lanes,
            front: Headers::at(sender.stream.next, sender.ack, ts_val, ip_id),
            front_time: sender.last,
            first_fingerprint: sender.fingerprint,
            unlisted: Debt { volume, from },
            ..Ledger::default()
        }
    }

    /// Call it once they have taken the sighting. It `is_duplicate` if it is a copy at its own vantage.
    pub(in crate::dedup::vantages) fn enter_in_ledger(
        &mut self,
        (tap, segment): Sighting,
        before: &BeforeSighting,
        is_duplicate: bool,
        sender: &HalfConnection,
        context: &SegmentContext,
    ) {
        let BeforeSighting { counted, shown: [is_resent, is_repeat], fills_own_hole } = *before;
        let (added, time) = (self.counted(sender, Some(segment)) - counted, segment.short_time());
        let (is_proven, is_unmatchable) = (self.series_score.is_proof(), self.is_unmatchable(segment));
        let lane = self.ledger_mut().and_then(|ledger| {
            ledger.forget(time, context.lag);
            ledger.lane(tap, segment.ttl)
        });
        let late = if self.has_latecomers() { self.late_lanes() } else { 0 };
        let Some(Recount { open: Some(ledger), crossings, .. }) = self.recount.as_deref_mut() else { return };
        // What the vantages take back of earlier sightings is not this one's.
        let guess = added.at_least(Volume::NONE);
        let repeats = if is_resent { context.mss.segments_in(segment.len).into() } else { guess.repeats };
        let showing = Showing {
            headers: Headers::of(segment),
            fingerprint: Fingerprint::of(segment),
            time,
            volume: Volume { packets: 1, bytes: segment.len.into(), repeats },
            guess,
            is_repeat,
            is_at_start: !segment.seq().is_after(sender.stream.start + 1),
            fills_own_hole,
            was_resent: context.was_resent,
            is_asked_for: context.peer_repeats_ack,
            has_sack: segment.marks.any(Marks::SACK),
            may_be_part: context.has_long_frames,
            ids_count: !sender.traits.ids_may_be_random(),
        };
        ledger.findings.set(Findings::PLAIN, ledger.has(Findings::PLAIN) && is_proven);
        ledger.note(Findings::VOID, lane.is_none() || is_unmatchable);
        ledger.note(Findings::ODD_REPEATS, is_resent && (!is_repeat || segment.len == 1 || context.is_rest));
        ledger.note(Findings::FILLS, !is_resent && repeats > 0 && is_listed(segment));
        let lane = lane.filter(|_| is_listed(segment) && !is_duplicate);
        let crossing = lane.filter(|_| late != 0).map_or(0, |at| ledger.crossing(at, &showing, late));
        *crossings = crossings.saturating_add(if is_unmatchable && late != 0 { u8::MAX } else { crossing });
        let own = lane.map_or(guess, |at| ledger.take(at, &showing, context.lag));
        ledger.surplus = ledger.surplus + added - own;
        if is_unmatchable {
            ledger.layers = Vec::new();
        } else if !is_duplicate {
            self.observe_in_layer(tap, segment, sender, context);
        }
        self.review_ledger(sender, segment, context.lag);
    }

    /// Closes the ledger once one lane is left, or the vantages are a plain series.
    fn review_ledger(&mut self, sender: &HalfConnection, segment: &Segment, lag: ShortMicros) {
        let now = segment.short_time();
        let is_alone = self.active().count() == 1;
        if !(is_alone || (self.series_score.is_proof() && self.join().is_none() && !self.needs_layers())) {
            return;
        }
        let evidence = self.series_evidence(None);
        let Some(recount) = &mut self.recount else { return };
        let Some(ledger) = &mut recount.open else { return };
        let lane_of = |ledger: &Ledger, own: &Vantage| {
            ledger.lanes_where(|lane| (lane.tap, lane.ttl) == (own.tap, own.ttl))
        };
        let lanes = self.list.iter().filter(|own| own.active).fold(0, |set, own| set | lane_of(ledger, own));
        let (difference, age) = (ledger.difference(evidence), now - ledger.since);
        let is_over = match is_alone {
            true if ledger.has(Findings::VOID) => true,
            true => {
                age > lag
                    && (difference.is_none() || ledger.entries.0.iter().all(|entry| entry.shown_by == lanes))
            }
            false => ledger.is_settled(lanes, difference, age > lag),
        };
        if !is_over {
            return;
        }
        let correction = difference.and(ledger.correction(evidence));
        if !is_alone && correction.is_some() {
            for own in self.list.iter_mut().filter(|own| own.active) {
                own.pending_copies = ledger.unshown(lane_of(ledger, own));
            }
        }
        recount.correction = recount.correction + correction.unwrap_or_default();
        recount.surplus_in_series = recount.surplus_in_series + ledger.surplus_in_series();
        recount.is_in_doubt |= difference.is_some() && ledger.doubts_packets(evidence);
        recount.was_in_series |= is_alone && ledger.shows_series();
        let layered = self.layered_count(sender).map(|own| self.counted(sender, Some(segment)) - own.volume);
        let Some(recount) = &mut self.recount else { return };
        if let Some(surplus) = layered {
            recount.correction = Correction { surplus, doubts_repeats: false };
            (recount.surplus_in_series, recount.is_in_doubt) = (surplus, false);
        }
        recount.open = None;
        self.recount.take_if(|recount| recount.is_empty());
    }
}

/// The handshake and resets have rules of their own.
fn is_listed(segment: &Segment) -> bool {
    segment.flags.any(Flags::ACK) && !segment.flags.any(Flags::SYN | Flags::RST)
}
