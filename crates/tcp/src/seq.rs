//! Numbers that wrap at 2^32: sequence numbers, TCP timestamps and short capture times.
//!
//! They are added and subtracted modulo 2^32 (RFC 9293, section 3.4), and compared as serial numbers (RFC
//! 1982, section 3.2). That comparison is not transitive, so the types have no `<`, `min` or `max`.

use std::ops::{Add, Sub};

use crosstap_packet::{Flags, Segment};
use crosstap_timing::{CaptureTime, ShortMicros, SignedShortMicros};

/// The farthest that one segment is believed to move a sequence or acknowledgement number on its own.
pub const MAX_JUMP: u32 = 1 << 24;

/// Timestamps more than this many ticks apart are from different clocks.
pub const SAME_CLOCK: u32 = 1 << 26;

/// More than senders have in flight in practice: 5 Gb/s over a round trip of 100 ms.
pub const LARGEST_FLIGHT: u32 = 1 << 26;

/// TCP's largest window (RFC 7323, section 2.3). Nothing farther back can be sent again.
pub const MAX_WINDOW: u32 = 1 << 30;
/// Two views of a stream that drift further apart than this can no longer be held against each other.
pub const MAX_LEAD: u32 = (1 << 31) - MAX_JUMP;

macro_rules! serial_number {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
        pub struct $name(pub u32);

        #[allow(dead_code, reason = "not every type needs every method")]
        impl $name {
            /// How far it is past `other`; negative if it comes first.
            #[inline(always)]
            pub fn offset_from(self, other: $name) -> i32 {
                (self - other).cast_signed()
            }

            /// The inverse of [`Self::offset_from`].
            #[inline(always)]
            pub fn offset_by(self, offset: i32) -> $name {
                self + offset.cast_unsigned()
            }

            /// Of two numbers that are exactly 2^31 apart, neither is after the other.
            #[inline(always)]
            pub fn is_after(self, other: $name) -> bool {
                self.offset_from(other) > 0
            }

            #[inline(always)]
            pub fn later(self, other: $name) -> $name {
                if self.is_after(other) { self } else { other }
            }

            #[inline(always)]
            pub fn earlier(self, other: $name) -> $name {
                if self.is_after(other) { other } else { self }
            }

            /// The distance the shorter way round.
            #[inline(always)]
            pub fn distance_to(self, other: $name) -> u32 {
                self.offset_from(other).unsigned_abs()
            }
        }

        impl Add<u32> for $name {
            type Output = $name;

            #[inline(always)]
            fn add(self, amount: u32) -> $name {
                $name(self.0.wrapping_add(amount))
            }
        }

        impl Sub<u32> for $name {
            type Output = $name;

            #[inline(always)]
            fn sub(self, amount: u32) -> $name {
                $name(self.0.wrapping_sub(amount))
            }
        }

        /// The distance forwards from `earlier`. It is huge if `earlier` is in fact later, so `a - b <=
        /// limit` says both that `a` is not before `b` and that it is near.
        impl Sub for $name {
            type Output = u32;

            #[inline(always)]
            fn sub(self, earlier: $name) -> u32 {
                self.0.wrapping_sub(earlier.0)
            }
        }
    };
}

serial_number! {
    /// A sequence or acknowledgement number.
    SeqNumber
}

serial_number! {
    /// TSval or TSecr of the TCP timestamps option (RFC 7323, section 3.2), in ticks of an endpoint's own
    /// clock.
    Timestamp
}

/// The low half of a capture time in microseconds, which is enough for differences of up to 71 minutes.
/// It wraps and compares as [`SeqNumber`] does, but its differences are durations.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ShortTime(pub u32);

impl SeqNumber {
    /// Whether `low < self <= high`, as in the test of an acceptable ACK (RFC 9293, section 3.4).
    #[inline]
    pub fn is_within(self, low: SeqNumber, high: SeqNumber) -> bool {
        (self - low).wrapping_sub(1) < high - low
    }
}

impl ShortTime {
    #[inline(always)]
    pub fn of(time: CaptureTime) -> ShortTime {
        ShortTime(time.as_micros() as u32)
    }

    /// Stands for the time of something that has not happened yet. Zero would lie in the near future now and then.
    #[inline(always)]
    pub fn long_before(self) -> ShortTime {
        self - ShortMicros::from_micros(1 << 31)
    }

    /// How long after `other` it is; negative if it comes first.
    #[inline(always)]
    pub fn offset_from(self, other: ShortTime) -> SignedShortMicros {
        (self - other).cast_signed()
    }

    /// The inverse of [`Self::offset_from`].
    #[inline(always)]
    pub fn offset_by(self, offset: SignedShortMicros) -> ShortTime {
        self + offset.cast_unsigned()
    }

    #[inline(always)]
    pub fn is_after(self, other: ShortTime) -> bool {
        self.offset_from(other) > SignedShortMicros::ZERO
    }

    #[inline(always)]
    pub fn earlier(self, other: ShortTime) -> ShortTime {
        if self.is_after(other) { other } else { self }
    }
}

impl Add<ShortMicros> for ShortTime {
    type Output = ShortTime;

    #[inline(always)]
    fn add(self, duration: ShortMicros) -> ShortTime {
        ShortTime(self.0.wrapping_add(duration.as_micros()))
    }
}

impl Sub<ShortMicros> for ShortTime {
    type Output = ShortTime;

    #[inline(always)]
    fn sub(self, duration: ShortMicros) -> ShortTime {
        ShortTime(self.0.wrapping_sub(duration.as_micros()))
    }
}

/// The time since `earlier`. It is huge if `earlier` is in fact later.
impl Sub for ShortTime {
    type Output = ShortMicros;

    #[inline(always)]
    fn sub(self, earlier: ShortTime) -> ShortMicros {
        ShortMicros::from_micros(self.0.wrapping_sub(earlier.0))
    }
}

/// A segment's numbers, in the types of this module.
pub trait SegmentExt {
    /// SEG.SEQ.
    fn seq(&self) -> SeqNumber;
    /// SEG.ACK.
    fn ack(&self) -> SeqNumber;
    /// SEG.LEN: the payload, and one each for SYN and FIN.
    fn seq_len(&self) -> u32;
    /// The sequence number that follows the segment.
    fn end(&self) -> SeqNumber;
    fn sack_start(&self) -> SeqNumber;
    fn sack_end(&self) -> SeqNumber;
    fn ts_val(&self) -> Timestamp;
    fn ts_ecr(&self) -> Timestamp;
    fn short_time(&self) -> ShortTime;
}

impl SegmentExt for Segment {
    #[inline(always)]
    fn seq(&self) -> SeqNumber {
        SeqNumber(self.seq)
    }

    #[inline(always)]
    fn ack(&self) -> SeqNumber {
        SeqNumber(self.ack)
    }

    #[inline]
    fn seq_len(&self) -> u32 {
        self.len.min(MAX_JUMP) + u32::from(self.flags.any(Flags::SYN)) + u32::from(self.flags.any(Flags::FIN))
    }

    #[inline]
    fn end(&self) -> SeqNumber {
        self.seq() + self.seq_len()
    }

    #[inline(always)]
    fn sack_start(&self) -> SeqNumber {
        SeqNumber(self.sack_start)
    }

    #[inline(always)]
    fn sack_end(&self) -> SeqNumber {
        SeqNumber(self.sack_end)
    }

    #[inline(always)]
    fn ts_val(&self) -> Timestamp {
        Timestamp(self.ts_val)
    }

    #[inline(always)]
    fn ts_ecr(&self) -> Timestamp {
        Timestamp(self.ts_ecr)
    }

    #[inline(always)]
    fn short_time(&self) -> ShortTime {
        ShortTime::of(self.time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn order_and_distance_hold_across_the_wrap() {
        let (before, after) = (SeqNumber(u32::MAX - 1), SeqNumber(3));
        assert_eq!((before + 5, after - 5, after - before), (after, before, 5));
        assert!(after.is_after(before) && !before.is_after(after) && !after.is_after(after));
        assert_eq!((before.later(after), before.earlier(after)), (after, before));
        assert_eq!((before.offset_from(after), before.distance_to(after)), (-5, 5));
        assert_eq!(after.offset_by(-5), before);
    }

    #[test]
    fn numbers_half_way_round_have_no_order() {
        let (one, other) = (SeqNumber(7), SeqNumber(7) + (1 << 31));
        assert!(!one.is_after(other) && !other.is_after(one));
    }

    #[test]
    fn a_range_excludes_its_low_end_and_includes_its_high_end() {
        let (low, high) = (SeqNumber(u32::MAX), SeqNumber(1));
        let inside = [0, 1, 2, 3].map(|step| (low + step).is_within(low, high));
        assert_eq!(inside, [false, true, true, false]);
        assert!(!low.is_within(low, low));
    }
}
