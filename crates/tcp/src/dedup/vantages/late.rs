//! Counts a late segment at its vantage, without matching it to what the others have shown.

use crosstap_packet::{Segment, TapId};

use super::Vantages;
use super::vantage::SilenceBits;
use crate::seq::SegmentExt;

impl Vantages {
    /// Unless the segment `is_new` to the direction, it is taken for a copy. False, with nothing changed, if its tap has no vantage.
    #[inline(always)]
    pub fn count_late(&mut self, tap: TapId, segment: &Segment, is_new: bool) -> bool {
        let mut is_known = false;
        for own in self.list.iter_mut().filter(|own| own.tap == tap) {
            (is_known, own.silence) = (true, SilenceBits::default());
            // Its tap's next packet on time then leaves no hole.
            if own.active && own.has_position && own.has_ack {
                own.stream.next = own.stream.next.later(segment.end());
                own.ack = own.ack.later(segment.ack());
            }
        }
        if is_known && !is_new {
            self.count_copies(1, segment.len);
        }
        is_known
    }
}
