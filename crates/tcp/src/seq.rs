//! Arithmetic on numbers that wrap at 2^32: sequence numbers, TCP timestamps and the low half of a time.

use crosstap_packet::{Flags, Segment};

/// The farthest that one segment is believed to move a sequence or acknowledgement number on its own.
pub const MAX_JUMP: u32 = 1 << 24;

/// More than senders have in flight in practice: 5 Gb/s over a round trip of 100 ms.
pub const LARGEST_FLIGHT: u32 = 1 << 26;

/// TCP's largest window (RFC 7323, section 2.3). Nothing farther back can be sent again.
pub const MAX_WINDOW: u32 = 1 << 30;

/// How far `a` is past `b`; negative if it comes first.
#[inline]
pub fn past(a: u32, b: u32) -> i32 {
    a.wrapping_sub(b) as i32
}

#[inline]
pub fn after(a: u32, b: u32) -> bool {
    past(a, b) > 0
}

#[inline]
pub fn later(a: u32, b: u32) -> u32 {
    if after(a, b) { a } else { b }
}

#[inline]
pub fn earlier(a: u32, b: u32) -> u32 {
    if after(a, b) { b } else { a }
}

#[inline]
pub fn distance(a: u32, b: u32) -> u32 {
    past(a, b).unsigned_abs()
}

/// Whether `value` is in `(low, high]`.
#[inline]
pub fn within(value: u32, low: u32, high: u32) -> bool {
    value.wrapping_sub(low).wrapping_sub(1) < high.wrapping_sub(low)
}

/// The sequence space that a segment takes up: its payload, and one each for SYN and FIN.
#[inline]
pub fn span(segment: &Segment) -> u32 {
    segment.len.min(MAX_JUMP)
        + u32::from(segment.flags.any(Flags::SYN))
        + u32::from(segment.flags.any(Flags::FIN))
}

/// The sequence number that follows a segment.
#[inline]
pub fn end(segment: &Segment) -> u32 {
    segment.seq.wrapping_add(span(segment))
}

/// The low half of a segment's time, which is enough for differences of up to 71 minutes.
#[inline]
pub fn clock(segment: &Segment) -> u32 {
    segment.time_us as u32
}
