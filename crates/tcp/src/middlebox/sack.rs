//! SACK blocks that a device on the way has spoilt.
//!
//! A firewall may shift the acknowledgement and not the blocks. A packet broker may cut a frame inside them and
//! append a trailer. Either can make any block look like a D-SACK (RFC 2883, section 4).

use crosstap_packet::{Marks, Segment};

use crate::connection::{HalfConnection, SeenFlags};
use crate::seq::{LARGEST_FLIGHT, MAX_WINDOW, SegmentExt};
use crate::sequence::SegmentContext;

impl HalfConnection {
    /// Notes a D-SACK of bytes that cannot have arrived.
    #[inline]
    pub fn check_sack(&mut self, segment: &Segment, peer: &HalfConnection, context: &SegmentContext) {
        if !segment.marks.any(Marks::DSACK) {
            return;
        }
        let (ack, start) = (segment.ack(), segment.sack_start());
        // Only the largest flights reach further. Then a retransmission must account for each report, unless an early
        // clock shows the report first.
        let unshown = ack.later(peer.stream.next) - peer.stream.next;
        let is_owed = peer.stream.counters().retransmissions > self.stream.counters().dsacks || unshown > 0;
        let reach = if is_owed {
            peer.sighted_bytes.saturating_add(unshown.into()).clamp(LARGEST_FLIGHT.into(), MAX_WINDOW.into())
                as u32
        } else {
            LARGEST_FLIGHT
        };
        let last_end = match () {
            _ if ack.is_after(start) => ack,
            _ if context.clocks_agree && peer.has(SeenFlags::POSITION) => peer.stream.next,
            _ => ack + reach,
        };
        let precedes_syn =
            peer.has(SeenFlags::ANY_SYN) && peer.start_is_comparable() && peer.stream.start.is_after(start);
        let is_cut = segment.marks.any(Marks::OPTIONS_CUT) && segment.sack_end() == start;
        if precedes_syn
            || ack.distance_to(start) > reach
            || !(is_cut || segment.sack_end().is_within(start, last_end))
            || start.is_after(last_end)
        {
            self.seen.insert(SeenFlags::FALSE_SACK);
        }
    }
}
