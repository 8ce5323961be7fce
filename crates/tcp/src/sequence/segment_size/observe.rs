//! Finds a frame's segment size in the handshake, or else in the lengths of the frames.

use crosstap_packet::Segment;

use super::{LEAST_USUAL_BYTES, MAX_UNMERGED_BYTES, SegmentSize};
use crate::connection::{FullState, Payloads, SeenFlags};
use crate::sequence::Mss;
use crate::sequence::rests::ethernet_room;

/// The default MSS (RFC 9293, section 3.7.1), less timestamps.
const LEAST_BYTES: u32 = 524;

impl SegmentSize {
    /// Without a handshake, the direction's other frames tell, or else the frame's own length.
    #[cold]
    fn inferred(len: u32, payloads: Payloads) -> SegmentSize {
        let (longest, fewest) = (payloads.longest_unmerged(), len.div_ceil(MAX_UNMERGED_BYTES));
        match () {
            _ if longest >= LEAST_USUAL_BYTES && len.is_multiple_of(longest) => SegmentSize::Known(longest),
            _ if payloads.has_jumbo_frames() || Payloads::fills_jumbo_frame(len) => SegmentSize::Whole,
            _ if longest >= LEAST_USUAL_BYTES => SegmentSize::Known(longest),
            _ if len.is_multiple_of(4 * fewest) && len / fewest >= LEAST_USUAL_BYTES => {
                SegmentSize::Known(len / fewest)
            }
            _ if len.div_ceil(LEAST_USUAL_BYTES) == fewest => SegmentSize::Known(MAX_UNMERGED_BYTES),
            _ => SegmentSize::Guessed(MAX_UNMERGED_BYTES),
        }
    }
}

impl FullState {
    #[inline]
    pub fn segment_size(&self, segment: &Segment) -> SegmentSize {
        let ((sender, peer), payloads) = (self.pair(segment.sender), self.payloads[segment.sender as usize]);
        let (mss, longest) = (u32::from(sender.mss_towards(peer).bytes()), payloads.longest_unmerged());
        let has_handshake = || {
            (sender.seen | peer.seen).intersects(SeenFlags::ANY_SYN)
                || self.resumed.as_ref().is_some_and(|resumed| resumed.origin.has_client_isn())
        };
        // The MSS is rounded up, and includes the options.
        let is_full =
            |bytes| (mss.saturating_sub(2 * u32::from(Mss::UNIT)).max(LEAST_BYTES)..mss).contains(&bytes);
        // With a short last segment, the frame's length does not show that the longest so far was a full one.
        let is_in_longest = || segment.len.is_multiple_of(longest) || longest == ethernet_room(segment);
        match mss {
            0 if segment.len <= MAX_UNMERGED_BYTES || has_handshake() => SegmentSize::Whole,
            0 => SegmentSize::inferred(segment.len, payloads),
            _ if segment.len > mss && is_full(longest) && is_in_longest() => SegmentSize::Known(longest),
            _ => SegmentSize::Known(mss),
        }
    }
}
