//! How many segments a D-SACK reports (RFC 2883, section 4).
//!
//! A receiver that merges segments reports them all in one block. They are counted as their retransmissions were.

use crosstap_packet::{Marks, Segment};

use super::Mss;
use crate::connection::{HalfConnection, SeenFlags};
use crate::seq::SegmentExt;

/// Without a known MSS, full segments are taken to be at least this large.
const ETHERNET_PAYLOAD: u64 = 1_400;
const ETHERNET_MSS: u32 = 1_460;
/// A full segment is at most this much smaller than the MSS as it is kept: the rounding, and a timestamp option.
const FULL_SEGMENT_SLACK: u32 = 99 + 12;

impl HalfConnection {
    /// How many of `peer`'s segments this side reports with `segment`.
    #[inline]
    pub fn duplicates_reported_by(&self, segment: &Segment, peer: &HalfConnection) -> u32 {
        if !segment.marks.any(Marks::DSACK) {
            return 0;
        }
        let has_fin = peer.has(SeenFlags::FIN) && segment.sack_end() == peer.stream.next;
        match segment.sack_end() - segment.sack_start() {
            // A one-byte keep-alive draws a D-SACK too.
            0 | 1 => peer.has(SeenFlags::FIN).into(),
            // Above the acknowledgement, `sack_end` is that of the SACK block which holds the duplicate.
            _ if segment.sack_end().is_after(segment.ack()) => 1,
            bytes => self.segments_in_block(bytes - u32::from(has_fin), peer),
        }
    }

    fn segments_in_block(&self, bytes: u32, peer: &HalfConnection) -> u32 {
        let (resent, mss) = (peer.stream.counters(), peer.mss_towards(self));
        let unreported = resent.retransmissions.saturating_sub(self.stream.counters().dsacks);
        let mean = resent.retransmitted_bytes.checked_div(resent.retransmissions.into()).unwrap_or(0);
        let count_in = |size: u64| (u64::from(bytes) / size) as u32;
        // A repeated SYN or FIN has no bytes, and would make one segment pass for two of half its size.
        let all_have_bytes = mean > 0 && !peer.has(SeenFlags::SYN_UNTIMED | SeenFlags::FIN);
        let is_of_one_size = all_have_bytes
            && mean * u64::from(resent.retransmissions) == resent.retransmitted_bytes
            && u64::from(bytes).is_multiple_of(mean);
        if all_have_bytes
            && u64::from(bytes) == resent.retransmitted_bytes
            && unreported == resent.retransmissions
        {
            unreported
        } else if is_of_one_size && count_in(mean) <= unreported {
            count_in(mean)
        } else if mss == Mss::default() {
            count_in(mean.max(ETHERNET_PAYLOAD)).min(unreported).max(1)
        } else {
            full_segments_in(bytes, mss, unreported).unwrap_or(mss.segments_in(bytes))
        }
    }
}

/// How many full segments make up a block exactly, if up to `most` can. The MSS is kept rounded up, and options take
/// their room from it, so dividing by it counts too few in a long block.
fn full_segments_in(bytes: u32, mss: Mss, most: u32) -> Option<u32> {
    let least_size = u32::from(mss.bytes()).checked_sub(FULL_SEGMENT_SLACK).filter(|&size| size > 0)?;
    // Two sizes can fit, and one that Ethernet allows is likelier.
    let most_size = u32::from(mss.bytes());
    let sizes = (least_size..=most_size.min(ETHERNET_MSS)).rev().chain(ETHERNET_MSS + 1..=most_size);
    sizes.filter(|&size| bytes.is_multiple_of(size)).map(|size| bytes / size).find(|&count| count <= most)
}
