//! SACK blocks that a firewall left in another numbering than the acknowledgement beside them.

use crosstap_packet::{Marks, Segment};

use crate::connection::{HalfConnection, SeenFlags};
use crate::seq::{LARGEST_FLIGHT, SegmentExt};

impl HalfConnection {
    /// Takes the D-SACK mark off a block that cannot report a duplicate.
    ///
    /// A first block below the acknowledgement is a D-SACK (RFC 2883, section 4). But a firewall that shifts
    /// the acknowledgement and not the blocks can put any block there. After one block that is impossibly far
    /// back, none below the acknowledgement is believed.
    #[inline]
    pub fn check_sack(&mut self, segment: &mut Segment, peer: &HalfConnection) {
        if !segment.marks.any(Marks::DSACK) || !segment.ack().is_after(segment.sack_start()) {
            return;
        }
        let precedes_syn = peer.has(SeenFlags::ANY_SYN)
            && peer.start_is_comparable()
            && peer.stream.start.is_after(segment.sack_start());
        if precedes_syn || segment.ack() - segment.sack_start() > LARGEST_FLIGHT {
            self.seen.insert(SeenFlags::UNSHIFTED_SACK);
        }
        if self.has(SeenFlags::UNSHIFTED_SACK) {
            segment.marks.0 &= !Marks::DSACK.0;
        }
    }
}
