//! Parts that a tap has merged again.
//!
//! Such a frame can have the bounds and the timestamp of its original, and hides how many packets were too big. So the
//! direction's loss counts are null once the frame or an acknowledgement shows that the segments have shrunk.

use crosstap_packet::Segment;

use super::observe::size_that_fills;
use crate::connection::{HalfConnection, Payloads};
use crate::seq::{SegmentExt, SeqNumber};
use crate::sequence::rests::{fills_ipv6_frame, options_bytes};

impl HalfConnection {
    pub fn has_merged_parts(&self) -> bool {
        self.stream.loss.boxed().is_some_and(|boxed| boxed.has_merged_parts)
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
        let ends = [self.stream.hole_from(seq), self.sample.timed_end(), Some(self.stream.next)];
        if self.is_in_recut(seq)
            || (frame.len.is_multiple_of(count)
                && part != payloads.longest_unmerged()
                && !fills_ipv6_frame(frame, part)
                && ends.into_iter().flatten().filter(|end| end.is_after(seq)).any(is_shrunk))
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
