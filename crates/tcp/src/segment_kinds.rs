//! What a segment's header shows by itself, without the state of its connection.

use crosstap_packet::{Flags, Segment};

use crate::seq::{SegmentExt, SeqNumber};

/// Linux starts at this TTL. Windows starts above it, and shares its IP IDs between connections.
pub const LINUX_TTL: u8 = 64;

/// Linux has offered a first window of at least this many segments since 2.6.38. Embedded stacks offer fewer.
const LINUX_WINDOW_SEGMENTS: u32 = 10;

/// Whether a segment has ACK and none of SYN, FIN and RST.
#[inline]
pub fn is_ordinary(segment: &Segment) -> bool {
    segment.flags.0 & (Flags::SYN | Flags::FIN | Flags::RST | Flags::ACK).0 == Flags::ACK.0
}

/// Whether a segment is the reset that answers a SYN: only that one has ACK and sequence number zero
/// (RFC 9293, section 3.10.7.1).
#[inline]
pub fn is_refusal(segment: &Segment) -> bool {
    segment.flags.any(Flags::RST) && segment.flags.any(Flags::ACK) && segment.seq() == SeqNumber(0)
}

/// Whether a SYN or SYN-ACK looks like Linux's. Linux's SYN has a window of a whole number of segments. Its
/// SYN-ACK has an IP ID of zero, because the socket that holds the counter does not exist yet.
#[inline]
pub fn is_linux_syn(segment: &Segment) -> bool {
    // Every SYN pays for this and stacks come in no order, so it has no branch to mispredict.
    let (window, mss) = (u32::from(segment.window), u32::from(segment.mss));
    let holds_whole_segments =
        (mss > 0) & (window >= LINUX_WINDOW_SEGMENTS * mss) & window.is_multiple_of(mss.max(1));
    let is_answer = segment.flags.any(Flags::ACK);
    (segment.ttl <= LINUX_TTL) & ((is_answer & (segment.ip_id == 0)) | (!is_answer & holds_whole_segments))
}

/// Whether a SYN is a traceroute's next probe after one with `earlier_ttl`. It stops at 30 hops, and no other SYN has so few left.
#[inline]
pub fn is_next_probe(segment: &Segment, earlier_ttl: u8) -> bool {
    const MOST_HOPS: u8 = 30;
    (segment.flags.any(Flags::SYN) && !segment.flags.any(Flags::ACK))
        && (earlier_ttl < segment.ttl && segment.ttl <= MOST_HOPS)
}
