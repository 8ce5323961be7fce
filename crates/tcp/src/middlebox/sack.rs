//! SACK blocks that a device on the way has spoilt.
//!
//! A firewall may shift the acknowledgement and not the blocks. A packet broker may cut a frame inside them and
//! append a trailer. Either can make any block look like a D-SACK (RFC 2883, section 4).

use crosstap_packet::{Marks, Segment};

use crate::connection::{HalfConnection, SeenFlags};
use crate::seq::{LARGEST_FLIGHT, SegmentExt};
use crate::sequence::Context;

impl HalfConnection {
    /// Notes a D-SACK of bytes that cannot have arrived.
    #[inline]
    pub fn check_sack(&mut self, segment: &Segment, peer: &HalfConnection, context: &Context) {
        if !segment.marks.any(Marks::DSACK) {
            return;
        }
        let (ack, start) = (segment.ack(), segment.sack_start());
        let last_end = match () {
            _ if ack.is_after(start) => ack,
            _ if context.clocks_agree && peer.has(SeenFlags::POSITION) => peer.stream.next,
            _ => ack + LARGEST_FLIGHT,
        };
        let precedes_syn =
            peer.has(SeenFlags::ANY_SYN) && peer.start_is_comparable() && peer.stream.start.is_after(start);
        if precedes_syn
            || ack.distance_to(start) > LARGEST_FLIGHT
            || !segment.sack_end().is_within(start, last_end)
            || start.is_after(last_end)
        {
            self.seen.insert(SeenFlags::FALSE_SACK);
        }
    }
}
