//! Finds the first part of a flight that is cut anew, and places the others.

use std::ops::RangeInclusive;

use crosstap_packet::{Flags, Marks, Segment, TapId};

use super::{Cut, LEAST_PART_BYTES, Recut};
use crate::connection::{HalfConnection, Payloads};
use crate::seq::{SegmentExt, Timestamp};
use crate::sequence::rests::{fills_ipv6_frame, options_bytes};
use crate::sequence::{MAX_UNMERGED_BYTES, Mss, SegmentSize};

/// So many counts of segments are tried for a range.
const MOST_TRIES: usize = 8;

impl HalfConnection {
    /// Takes in a sighting before it is counted.
    #[inline]
    pub fn follow_recut(
        &mut self,
        tap: TapId,
        segment: &Segment,
        peer: &HalfConnection,
        payloads: Payloads,
    ) -> Cut {
        let is_old = segment.len > 0 && self.stream.next.is_after(segment.seq());
        if is_old && segment.len > MAX_UNMERGED_BYTES {
            self.look_for_merged_parts(segment, peer, payloads);
        }
        if !is_old || self.continues_at(tap, segment) {
            return Cut::AsBefore;
        }
        let known = self.stream.loss.boxed().and_then(|boxed| boxed.recut);
        if known.is_some_and(|recut| tap == self.tap && recut.is_refuted_by(segment)) {
            self.stream.loss.edit(|boxed| boxed.recut = None);
            return Cut::AsBefore;
        }
        if let Some(cut) = known.and_then(|recut| self.place_in(recut, tap, segment)) {
            return cut;
        }
        let Some(whole) = self.size_before_recut(segment, peer, payloads.longest_unmerged(), known) else {
            return Cut::AsBefore;
        };
        let (start, end, whole, part) = (segment.seq(), self.stream.next, whole as u16, segment.len as u16);
        let recut =
            Recut { start, end, whole, part, rested: start, rested_twice: start, twice_since: Timestamp(0) };
        self.stream.loss.edit(|boxed| boxed.recut = Some(recut));
        Cut::Part
    }

    /// If a tap has merged parts that another has shown singly, their size, and how many of them are rests.
    #[inline]
    pub fn merged_parts(&self, frame: &Segment, size: SegmentSize) -> Option<(SegmentSize, u32)> {
        let recut = self.stream.loss.boxed()?.recut.filter(|own| own.covers(frame.seq()))?;
        let (part, start) = (u32::from(recut.part).max(1), frame.seq() - recut.start);
        let is_rest = |&offset: &u32| {
            let own = Segment { seq: (frame.seq() + offset).0, len: part.min(frame.len - offset), ..*frame };
            recut.place(&own, start.wrapping_add(offset)) == Cut::Rest
        };
        let rests = || (0..frame.len).step_by(part as usize).filter(is_rest).count() as u32;
        (size.segments_in(frame.len) > 1 && self.vantages.is_some())
            .then(|| (SegmentSize::Known(part), rests()))
    }

    /// `None` unless the segment is one of the flight's parts.
    fn place_in(&mut self, mut recut: Recut, tap: TapId, segment: &Segment) -> Option<Cut> {
        let (seq, part) = (segment.seq(), u32::from(recut.part));
        if !recut.covers(seq) || segment.len > part {
            return None;
        }
        let first =
            self.stream.loss.runs().fold(seq, |first, run| run.leads_to(first, part).unwrap_or(first));
        // Another tap may have shown the earlier parts first, in one frame. They begin with the flight or with its packet.
        let offsets = [seq - recut.start, (seq - recut.start) % u32::from(recut.whole).max(1)];
        let follows_frame = first == seq && self.vantages.is_some() && self.stream.has_resent_byte(seq - 1);
        let offset = offsets.into_iter().find(|own| follows_frame && own.is_multiple_of(part));
        let first = first - offset.unwrap_or(0);
        // A short part follows full ones, and ends a message or one of the first packets.
        let ends_packet = (segment.end() - first).is_multiple_of(recut.whole.into());
        if segment.len < part
            && (first == seq || !(ends_packet || segment.flags.any(Flags::PSH | Flags::FIN)))
        {
            return None;
        }
        let shows_each_once =
            tap == self.tap && !self.vantages.as_ref().is_some_and(|own| own.has_duplicates());
        if shows_each_once && segment.ttl == self.ttl && recut.place(segment, seq - first) == Cut::Rest {
            if segment.end().is_after(recut.rested) {
                recut.rested = segment.end();
            } else {
                if recut.rested_twice == recut.start {
                    recut.twice_since = segment.ts_val();
                }
                recut.rested_twice = recut.rested_twice.later(segment.end());
            }
            self.stream.loss.edit(|boxed| boxed.recut = Some(recut));
        }
        Some(recut.place(segment, seq - first))
    }

    /// How long the sender's segments were, if this one is the first part of one. `longest` is the longest that
    /// came unmerged.
    fn size_before_recut(
        &self,
        segment: &Segment,
        peer: &HalfConnection,
        longest: u32,
        earlier: Option<Recut>,
    ) -> Option<u32> {
        let usual = earlier.map(|own| own.part.into()).filter(|&part| segment.len <= part).unwrap_or(longest);
        let (seq, len, timed_end) = (segment.seq(), segment.len, self.sample.timed_end());
        // Without PSH more bytes were waiting, so it is as long as the sender can make it. SACK blocks shorten single ones.
        let is_full = (LEAST_PART_BYTES..MAX_UNMERGED_BYTES - options_bytes(segment)).contains(&len)
            && !fills_ipv6_frame(segment, len)
            && !segment.flags.any(Flags::PSH | Flags::SYN | Flags::FIN | Flags::RST)
            && !segment.marks.any(Marks::SACK);
        if !is_full || !self.stream.next.is_after(segment.end()) || timed_end == Some(segment.end()) {
            return None;
        }
        // Had the MTU fallen, the full segment before it would have been cut first. It has just been resent whole.
        let follows_whole =
            usual > len && self.stream.loss.runs().any(|run| run.leads_to(seq, usual).is_some());
        if follows_whole && peer.highest_ack().is_some_and(|ack| seq.is_after(ack)) {
            return None;
        }
        let hole = self.stream.hole_from(seq);
        if hole.is_none() && self.stream.first_hole_in(seq, segment.end()).is_some() {
            return None;
        }
        if hole.is_none() && usual > len {
            return Some(usual).filter(|_| !self.stream.start.is_after(seq));
        }
        // No tap has shown the packets singly. But they have filled a hole, a timed frame or the flight.
        let sizes = match earlier {
            // A sender tries its old size again after some minutes (RFC 1191, section 3).
            Some(earlier) if usual == len => u32::from(earlier.whole)..=earlier.whole.into(),
            _ if longest == len => return None,
            _ => self.full_sizes(peer, options_bytes(segment)),
        };
        let ends = if hole.is_some() { [hole, None] } else { [timed_end, Some(self.stream.next)] };
        let mut spans = ends.into_iter().flatten().filter(|end| end.is_after(seq)).map(|end| end - seq);
        spans.find_map(|span| size_that_fills(span, len, &sizes))
    }

    /// How long the handshake allows this sender's full segments to be.
    pub(super) fn full_sizes(&self, peer: &HalfConnection, options: u32) -> RangeInclusive<u32> {
        let offers = [self.mss_towards(peer), peer.mss_towards(self)].map(|mss| mss.bytes().into());
        let [most, own] = offers.map(|bytes: u32| if bytes == 0 { MAX_UNMERGED_BYTES } else { bytes });
        (most.min(own) - u32::from(Mss::UNIT)).saturating_sub(options)
            ..=most.min(MAX_UNMERGED_BYTES) - options
    }
}

/// The one of `sizes` that fills `span` with equal segments, if it is longer than `part`, which does not.
pub(super) fn size_that_fills(span: u32, part: u32, sizes: &RangeInclusive<u32>) -> Option<u32> {
    let counts = (span.div_ceil(*sizes.end())..).take(MOST_TRIES).filter(|&count| span.is_multiple_of(count));
    counts
        .map(|count| span / count)
        .find(|whole| *whole > part && sizes.contains(whole) && whole.is_multiple_of(4))
        .filter(|_| !span.is_multiple_of(part))
}
