//! Keeps a direction's [`VantageOverlap`] up to date, and recounts it as copies once the vantages prove to be in series.

use super::VantageOverlap;
use crate::connection::HalfConnection;
use crate::dedup::vantages::Vantages;
use crate::dedup::vantages::sighting::PlacedSighting;
use crate::sequence::SequenceCounters;

impl Vantages {
    pub(in crate::dedup::vantages) fn overlap_at(&self, at: usize) -> Option<VantageOverlap> {
        self.extras.as_ref()?.overlap.as_deref().copied().filter(|overlap| usize::from(overlap.vantage) == at)
    }

    /// Takes in a sighting that has just been scored, and returns whether it belongs to the overlap. Once the vantages
    /// are firmly in series, the overlap becomes copies.
    pub(in crate::dedup::vantages) fn note_overlap(
        &mut self,
        sighting: &PlacedSighting,
        carries_on: bool,
        is_match: bool,
        sender: &mut HalfConnection,
    ) -> bool {
        if self.in_series() {
            if let Some(overlap) = self
                .extras
                .as_ref()
                .and_then(|extras| extras.overlap.as_deref().copied())
                .filter(|_| self.series_score.is_firm())
            {
                self.take_back(overlap, sender);
            }
            return false;
        }
        let own = self.overlap_at(sighting.at);
        // With bare headers, the joining packet's retransmission looks like it. But its vantage has passed it.
        let is_joining_packet =
            self.joining_packet == Some(sighting.fingerprint) && sighting.in_order_on_vantage;
        let overlaps = (sighting.segment.len > 0 && !sighting.is_new())
            && (is_joining_packet || (is_match && (carries_on || own.is_some())));
        if let Some(mut own) = own
            .or(overlaps.then(|| VantageOverlap { vantage: sighting.at as u8, ..VantageOverlap::default() }))
        {
            let has_skipped = sighting.segment.len > 0 && !carries_on;
            own.has_joining_packet =
                (own.has_joining_packet && !has_skipped) || (overlaps && is_joining_packet);
            self.edit_extras(|extras| extras.overlap = Some(Box::new(own)));
        }
        overlaps
    }

    fn take_back(&mut self, overlap: VantageOverlap, sender: &mut HalfConnection) {
        let lower = |counters: &mut SequenceCounters| {
            counters.retransmissions = counters.retransmissions.saturating_sub(overlap.retransmissions);
            counters.repeats = counters.repeats.saturating_sub(overlap.repeats);
            counters.maybe_twice = counters.maybe_twice.saturating_sub(overlap.repeats);
            counters.spurious = counters.spurious.saturating_sub(overlap.spurious);
            counters.retransmitted_bytes =
                counters.retransmitted_bytes.saturating_sub(overlap.retransmitted_bytes);
            counters.repeated_bytes = counters.repeated_bytes.saturating_sub(overlap.bytes);
        };
        sender.stream.edit_counters(lower);
        self.copies = self.copies.wrapping_add(overlap.packets.into());
        self.copied_bytes = self.copied_bytes.wrapping_add(overlap.bytes);
        for vantage in self.list.iter_mut().filter(|vantage| vantage.active) {
            vantage.stream.edit_counters(lower);
            vantage.pending_copies = vantage.pending_copies.saturating_sub(overlap.packets);
        }
        self.edit_extras(|extras| extras.overlap = None);
    }
}
