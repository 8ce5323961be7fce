//! Retransmissions that may only be the copies of a mirror that shows a sample of the packets.
//!
//! Such a mirror matches its neighbour so seldom that the two are found to be in series late, or never. Until then its
//! copies count as retransmissions. What gives it away is that the neighbour shows every byte, which no parallel tap does.

use crosstap_packet::Marks;

use super::Vantages;
use super::loss_between::{PARTIAL_SHARE, skipped};
use super::sighting::PlacedSighting;
use super::vantage::Vantage;
use crate::connection::{HalfConnection, SeenFlags};
use crate::seq::{SegmentExt, SeqNumber};
use crate::sequence::{SegmentContext, SequenceCounters, Stream};

impl Vantages {
    /// How many of the direction's retransmissions may be a sampled mirror's copies. `ack` is the receiver's.
    pub fn possible_samples(&self, sender: &HalfConnection, ack: Option<SeqNumber>) -> u32 {
        let twice = sender.stream.counters().maybe_twice;
        if twice > 0 && self.may_have_sampled_mirror(sender, ack) { twice } else { 0 }
    }

    fn may_have_sampled_mirror(&self, sender: &HalfConnection, ack: Option<SeqNumber>) -> bool {
        let union = &sender.stream;
        let shows_all = |(at, Vantage { stream, .. }): (usize, &Vantage)| {
            (stream.start, stream.next) == (union.start, union.next) && !self.shows_part(at, union)
        };
        // What the receiver lacks too was lost by the network.
        let lacks_what_arrived = |own: &Vantage| ack.is_none() || skipped(&own.stream, ack).count > 0;
        let shows_less = |(at, own): (usize, &Vantage)| match self.series_score.is_firm() {
            true => self.shows_part(at, union) && (self.skippers.contains(at) || lacks_what_arrived(own)),
            false => union.next.is_after(own.stream.next),
        };
        let active = || self.list.iter().enumerate().filter(|(_, vantage)| vantage.active);
        !sender.has(SeenFlags::SPRAYED) && active().any(shows_all) && active().any(shows_less)
    }

    /// Whether the tap that times the direction misses many packets. It may then take a retransmission for the original,
    /// and miss the ACKs that ask for one.
    pub(super) fn is_timed_by_samples(&self, sender: &HalfConnection) -> bool {
        let is_sampled = |(at, own): (usize, &Vantage)| {
            own.active && own.tap == sender.tap && self.shows_part(at, &sender.stream)
        };
        self.active().count() > 1 && self.list.iter().enumerate().any(is_sampled)
    }

    /// Whether a parallel vantage has shown every byte since the SYN, and each in order. It has then yet to show all that
    /// the others have counted.
    pub(super) fn has_missed_no_event(&self, at: usize, sender: &HalfConnection) -> bool {
        (sender.has(SeenFlags::ANY_SYN) && self.list[at].stream.start == sender.stream.start)
            && !self.skippers.contains(at)
            && !self.disordered.contains(at)
            && sender.stream.counters().maybe_twice == 0
    }

    pub(super) fn shows_part(&self, at: usize, union: &Stream) -> bool {
        crate::work::count_step();
        self.skippers.contains(at)
            || self.list[at].lacks(union) > u64::from(union.next - union.start) / PARTIAL_SHARE
    }

    /// Takes in a sighting at parallel vantages, which `union` already has.
    pub(super) fn note_order(&mut self, sighting: &PlacedSighting, union: &Stream) {
        let seq = sighting.segment.seq();
        if sighting.segment.len > 0 && !sighting.in_order_on_vantage {
            self.disordered.insert(sighting.at);
        }
        if sighting.joins && seq.is_after(union.start + 1) {
            self.skippers.insert(sighting.at);
        }
        for (at, own) in self.list.iter().enumerate() {
            let next = own.stream.next;
            let skips = || match at == sighting.at {
                true => seq.is_after(next) && union.first_hole_in(next, next + 1).is_none(),
                false => sighting.coverage.filled > 0 && sighting.in_order_on_vantage && next.is_after(seq),
            };
            if !self.skippers.contains(at) && own.has_position && skips() {
                self.skippers.insert(at);
            }
        }
    }

    /// Notes what a repeat has added to the counts from `before` it, if another vantage may have shown the same packet.
    /// It may if it `overlaps`.
    #[cold]
    pub(super) fn note_possible_sample(
        &self,
        sighting: &PlacedSighting,
        overlaps: bool,
        before: &SequenceCounters,
        sender: &mut HalfConnection,
        context: &SegmentContext,
    ) {
        let PlacedSighting { segment, fingerprint, .. } = *sighting;
        let may_have_shown = |(at, other): (usize, &Vantage)| {
            (at != sighting.at && other.active)
                && !(self.in_series() && other.has_yet_to_show(segment.seq()))
                && segment.short_time() - other.latest <= context.lag
                && !(segment.marks.any(Marks::TIMESTAMPS) && segment.ts_val().is_after(other.ts_val))
                && (sender.traits.ids_may_be_random() || !fingerprint.is_numbered_after(other.fingerprint))
        };
        let may_be_sample = (segment.len > 0 && sighting.coverage.repeated > 0)
            && (context.was_resent || (sighting.in_order_on_vantage && !self.in_series()))
            && !sighting.is_newest()
            && self.list.iter().enumerate().any(may_have_shown);
        if overlaps || may_be_sample {
            sender.stream.edit_counters(|counters| {
                // In parallel, a copy can also pass for a late original, which adds only to the repeats.
                let added = match self.in_series() {
                    true => counters.retransmissions - before.retransmissions,
                    false => counters.repeats - before.repeats,
                };
                counters.maybe_twice = counters.maybe_twice.saturating_add(added);
            });
        }
    }

    /// Decides which retransmissions so far are doubtful, before a vantage is retired with its evidence.
    pub(super) fn settle_samples(&self, sender: &mut HalfConnection, ack: Option<SeqNumber>) {
        let samples = self.possible_samples(sender, ack);
        sender.stream.edit_counters(|counters| {
            (counters.doubtful, counters.maybe_twice) = (counters.doubtful.saturating_add(samples), 0);
        });
    }
}
