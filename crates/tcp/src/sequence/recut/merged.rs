//! Parts that a tap has merged again.
//!
//! Such a frame can have the bounds and the timestamp of its original, and hides how many packets were too big. So the
//! direction's loss counts are null once the frame or an acknowledgement shows that the segments have shrunk.

use crosstap_packet::{Flags, Marks, Segment, TapId};

use super::ResentFrame;
use super::observe::size_that_fills;
use crate::connection::{HalfConnection, PairMut, Payloads, SeenFlags};
use crate::seq::{SegmentExt, SeqNumber, ShortTime};
use crate::sequence::rests::{ethernet_room, fills_ipv6_frame, options_bytes};
use crate::sequence::segment_size::LEAST_USUAL_BYTES;
use crate::sequence::{Mss, TICK};

impl ResentFrame {
    #[inline(always)]
    pub(in crate::sequence) fn is_covered_by(self, ack: &Segment) -> bool {
        !self.end.is_after(ack.ack())
    }

    /// Whether an acknowledgement or its block has an edge where the old segments had none.
    #[inline(always)]
    pub(in crate::sequence) fn has_shrunk_at(self, ack: &Segment) -> bool {
        self.is_shrunk_by(ack.ack())
            || (ack.marks.any(Marks::SACK)
                && (self.is_shrunk_by(ack.sack_start()) || self.is_shrunk_by(ack.sack_end())))
    }
}

impl PairMut<'_> {
    /// Takes in a sighting before it is counted. The receiver keeps one resent frame at a time, until it has acknowledged it.
    #[inline]
    pub fn follow_resent_frames(&mut self, tap: TapId, segment: &Segment, payloads: Payloads) {
        if let Some(frame) = self.sender.awaited_frame().filter(|_| segment.flags.any(Flags::ACK)) {
            if frame.has_shrunk_at(segment) {
                self.peer.stream.loss.edit(|boxed| boxed.has_merged_parts = true);
            }
            if frame.is_covered_by(segment) {
                self.sender.stream.loss.edit(|boxed| boxed.awaited_frame = None);
            }
        }
        // SACK blocks shorten a segment too.
        if segment.len < LEAST_USUAL_BYTES
            || !self.sender.stream.next.is_after(segment.seq())
            || segment.marks.any(Marks::SACK)
        {
            return;
        }
        let known = self.peer.awaited_frame();
        if known.is_some_and(|known| known.start == segment.seq() && known.is_shrunk_by(segment.end()))
            && !segment.flags.any(Flags::PSH)
        {
            self.sender.stream.loss.edit(|boxed| boxed.has_merged_parts = true);
        }
        if let Some(new) = self.sender.resent_frame(tap, segment, self.peer, payloads) {
            self.peer
                .stream
                .loss
                .edit(|boxed| boxed.awaited_frame = Some(known.map_or(new, |own| own.with(new))));
        }
    }
}

impl HalfConnection {
    pub fn has_merged_parts(&self) -> bool {
        self.stream.loss.boxed().is_some_and(|boxed| boxed.has_merged_parts)
    }

    #[inline]
    pub(in crate::sequence) fn awaited_frame(&self) -> Option<ResentFrame> {
        self.stream.loss.boxed()?.awaited_frame
    }

    /// `None` unless the frame of old bytes may be merged, and the `peer` has yet to acknowledge it.
    fn resent_frame(
        &self,
        tap: TapId,
        frame: &Segment,
        peer: &HalfConnection,
        payloads: Payloads,
    ) -> Option<ResentFrame> {
        let (start, end, room, mss) =
            (frame.seq(), frame.end(), ethernet_room(frame), self.mss_towards(peer));
        // After a fall of the MTU all long segments are resent, from the first. A tail probe comes alone, and skips them.
        let is_probe = end == self.stream.next
            && peer.highest_ack().is_some_and(|ack| start.is_after(ack + LEAST_USUAL_BYTES))
            && ShortTime::of(frame.time).offset_from(self.last) > TICK.cast_signed();
        // A message that was one packet may have been resent in two.
        let may_be_merged =
            frame.len > room || payloads.has_longer_frames() || (frame.flags.any(Flags::PSH) && !is_probe);
        let may_be_jumbo = mss == Mss(0)
            && ((self.seen | peer.seen).intersects(SeenFlags::ANY_SYN) || payloads.has_jumbo_frames());
        if !may_be_merged
            || frame.len <= LEAST_USUAL_BYTES
            || may_be_jumbo
            || !peer.highest_ack().is_some_and(|ack| end.is_after(ack))
            || tap != self.tap
            || self.continues_at(tap, frame)
            || self.is_in_recut(start)
            || self.vantages.as_ref().is_some_and(|all| all.has_duplicates())
        {
            return None;
        }
        let sizes = self.full_sizes(peer, options_bytes(frame));
        let own = frame.len / frame.len.div_ceil(*sizes.end());
        let fills = |size: u32| self.old_ends(start).any(|end| (end - start).is_multiple_of(size));
        let recut = self.stream.loss.boxed().and_then(|boxed| boxed.recut);
        // The MSS is rounded, so only a segment or a span gives the exact size. Most are as long as Ethernet allows.
        let known = recut.map(|recut| recut.part.into()).or_else(|| {
            let usual = (mss == Mss(0) || mss == Mss::ETHERNET).then_some(room);
            let seen = Some(payloads.longest_unmerged()).filter(|&size| frame.len > room && size <= room);
            let sizes_shown =
                [usual.filter(|&size| fills(size)), Some(own).filter(|&size| fills(size)), seen];
            sizes_shown.into_iter().flatten().find(|size| sizes.contains(size)).or(usual)
        });
        let [least, most] = known
            .map_or([*sizes.start(), sizes.end() + options_bytes(frame)], |size| [size; 2])
            .map(|own| own as u16);
        Some(ResentFrame { start, end, least, most })
    }

    /// Where the segments that were first sent from `seq` on are known to have ended.
    fn old_ends(&self, seq: SeqNumber) -> impl Iterator<Item = SeqNumber> {
        let ends = [self.stream.hole_from(seq), self.sample.timed_end(), Some(self.stream.next)];
        ends.into_iter().flatten().filter(move |end| end.is_after(seq))
    }

    /// Takes in a merged frame of old bytes. It may end a little short of the original, which has as many segments.
    #[cold]
    pub(super) fn look_for_merged_parts(
        &mut self,
        frame: &Segment,
        peer: &HalfConnection,
        payloads: Payloads,
    ) {
        let (seq, sizes) = (frame.seq(), self.full_sizes(peer, options_bytes(frame)));
        let count = frame.len.div_ceil(*sizes.end());
        let part = frame.len / count;
        let is_shrunk = |end: SeqNumber| {
            size_that_fills(end - seq, part, &sizes).is_some_and(|whole| whole * count == end - seq)
        };
        if self.is_in_recut(seq)
            || (frame.len.is_multiple_of(count)
                && part != payloads.longest_unmerged()
                && !fills_ipv6_frame(frame, part)
                && self.old_ends(seq).any(is_shrunk))
        {
            self.stream.loss.edit(|boxed| boxed.has_merged_parts = true);
        }
    }

    /// Takes in the `receiver`'s D-SACK before it is counted. One packet may have brought less than a segment of new bytes,
    /// and the reported ones after them. Unless those were resent alone or a part was seen singly, a frame has hidden it.
    #[cold]
    pub fn look_for_hidden_part(&mut self, dsack: &Segment, receiver: &HalfConnection, payloads: Payloads) {
        let Some(before) = receiver.highest_ack() else { return };
        let (new_bytes, sizes) =
            (dsack.sack_start() - before, self.full_sizes(receiver, options_bytes(dsack)));
        // At a later tap, a frame can count as a fill of that tap's hole and a repeat of the rest.
        let may_be_split = self.vantages.is_some() && self.stream.counters().late_fills() > 0;
        if payloads.has_longer_frames()
            && dsack.ack().is_after(dsack.sack_start())
            && (1..*sizes.start()).contains(&new_bytes)
            && !self.is_in_recut(before)
            && (may_be_split || !self.has_repeat_from(dsack.sack_start()))
        {
            self.stream.loss.edit(|boxed| boxed.has_merged_parts = true);
        }
    }

    fn is_in_recut(&self, seq: SeqNumber) -> bool {
        self.stream.loss.boxed().and_then(|boxed| boxed.recut).is_some_and(|recut| recut.covers(seq))
    }
}
