//! The bit fields that a half-open connection is packed into.

use crosstap_packet::Segment;

use crate::dedup::same_tap::lacks_id_and_timestamp;

/// Defines getters and setters for the fields of a struct's first `u64`, lowest bits first. Setters cut off what
/// does not fit.
macro_rules! bit_fields {
    ($name:ident { $($(#[$field_doc:meta])* $field:ident, $setter:ident: $bits:expr;)* }) => {
        bit_fields!(@fields $name, 0, $($(#[$field_doc])* $field, $setter: $bits;)*);
    };
    (@fields $name:ident, $shift:expr,) => {
        const _: () = assert!($shift <= u64::BITS);
    };
    (@fields $name:ident, $shift:expr, $(#[$doc:meta])* $field:ident, $setter:ident: $bits:expr; $($rest:tt)*) => {
        impl $name {
            $(#[$doc])*
            #[inline]
            pub fn $field(self) -> u64 {
                self.0 >> ($shift) & ((1 << $bits) - 1)
            }

            #[inline]
            pub fn $setter(&mut self, value: u64) {
                let mask = ((1 << $bits) - 1) << ($shift);
                self.0 = self.0 & !mask | value << ($shift) & mask;
            }
        }

        bit_fields!(@fields $name, $shift + $bits, $($rest)*);
    };
}

pub const TIME_BITS: u32 = 52;
pub const SPAN_BITS: u32 = 28;
pub const TAP_BITS: u32 = LOW_TAP_BITS + HIGH_TAP_BITS;
const LOW_TAP_BITS: u32 = 10;
const HIGH_TAP_BITS: u32 = 5;
pub const TTL_BITS: u32 = 7;
pub const MAX_TAPS: u64 = 3;
pub const MAX_PACKETS: u64 = 15;
pub const MAX_SIGHTINGS: u64 = 63;
/// The reply's delay has 22 bits: 4 beside the span, 6 in each direction and 6 in the head.
pub const REPLY_BITS: u32 = 22;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PackedHead(pub u64);

bit_fields! {
    PackedHead {
        first, set_first_us: TIME_BITS;
        client_is_high, set_client_is_high: 1;
        /// The server's first packet was stamped before the client's.
        server_first, set_server_first: 1;
        server_last, set_server_last: 1;
        /// The server's packets are resets, not SYN-ACKs.
        refused, set_refused: 1;
        /// The client's last packet is a reset.
        client_reset, set_client_reset: 1;
        reply_part, set_reply_part: 6;
    }
}

/// What one side has sent: one or more rounds of the same packet, each of them seen at the same taps. The second
/// field has the high bits of the taps' numbers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C, packed(2))]
pub struct PackedHalf(pub u64, pub u16);

bit_fields! {
    PackedHalf {
        taps, set_taps: LOW_TAP_BITS * 3;
        tap_count, set_tap_count: 2;
        /// One bit for each tap that has shown the latest round.
        seen_at, set_seen_at: 3;
        packets, set_packets: 4;
        sightings, set_sightings: 6;
        mss, set_mss: 4;
        /// The low bits of the latest sighting's TTL.
        ttl, set_ttl: TTL_BITS;
        /// The first SYN looked like Linux's.
        is_linux, set_is_linux: 1;
        /// A tap has shown one round twice with the same TTL.
        mirrored, set_mirrored: 1;
        reply_part, set_reply_part: 6;
    }
}

/// What a [`SingleSyn`](super::SingleSyn) keeps of a [`PackedHead`] and a [`PackedHalf`].
#[derive(Clone, Copy)]
pub struct SynBits(pub u64);

impl SynBits {
    pub const OFFSET_BITS: u32 = 26;
}

bit_fields! {
    SynBits {
        offset, set_offset_us: SynBits::OFFSET_BITS;
        client_is_high, set_client_is_high: 1;
        tap, set_tap: TAP_BITS;
        is_linux, set_is_linux: 1;
        header_hash, set_header_hash: LOW_TAP_BITS;
        mss, set_mss: 4;
        ttl, set_ttl: TTL_BITS;
    }
}

/// A hash of the latest round's IP ID and TCP timestamp, which a copy repeats and a retry does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HeaderHash(pub u16);

impl HeaderHash {
    pub const UNKNOWN: HeaderHash = HeaderHash(0);
    /// The round had neither an IP ID nor a timestamp.
    pub const NEITHER: HeaderHash = HeaderHash(1);
    /// Such a SYN came again so soon that it may have been a late copy. It was counted as a retry. Later
    /// retries keep this value.
    pub const QUICK_RETRY: HeaderHash = HeaderHash(2);

    #[inline]
    pub fn of(segment: &Segment) -> HeaderHash {
        let hash = (segment.ts_val ^ u32::from(segment.ip_id) << 16).wrapping_mul(0x9e37_79b1)
            >> (32 - LOW_TAP_BITS);
        std::hint::select_unpredictable(
            lacks_id_and_timestamp(segment),
            HeaderHash::NEITHER,
            HeaderHash((hash as u16).max(3)),
        )
    }
}

impl PackedHalf {
    #[inline(always)]
    pub fn first_sighting(tap: u16, header_hash: HeaderHash) -> PackedHalf {
        let mut half = PackedHalf::default();
        half.set_tap(0, tap);
        half.set_tap_count(1);
        half.set_header_hash(header_hash);
        half.set_seen_at(1);
        half.set_packets(1);
        half.set_sightings(1);
        half
    }

    #[inline]
    pub fn tap(self, index: u64) -> u16 {
        let high = self.1 >> (index as u32 * HIGH_TAP_BITS) & ((1 << HIGH_TAP_BITS) - 1);
        high << LOW_TAP_BITS
            | (self.taps() >> (index as u32 * LOW_TAP_BITS) & ((1 << LOW_TAP_BITS) - 1)) as u16
    }

    /// The place of the last tap holds a [`HeaderHash`] while it is free.
    #[inline]
    pub fn header_hash(self) -> HeaderHash {
        if self.tap_count() < MAX_TAPS { HeaderHash(self.tap(MAX_TAPS - 1)) } else { HeaderHash::UNKNOWN }
    }

    #[inline]
    pub fn set_header_hash(&mut self, header_hash: HeaderHash) {
        if self.tap_count() < MAX_TAPS {
            self.set_tap(MAX_TAPS - 1, header_hash.0);
        }
    }

    #[inline]
    pub fn set_tap(&mut self, index: u64, tap: u16) {
        let replace = |all: u64, bits: u32, value: u16| {
            let (shift, mask) = (index as u32 * bits, (1 << bits) - 1);
            all & !(mask << shift) | (u64::from(value) & mask) << shift
        };
        self.set_taps(replace(self.taps(), LOW_TAP_BITS, tap));
        self.1 = replace(self.1.into(), HIGH_TAP_BITS, tap >> LOW_TAP_BITS) as u16;
    }

    #[inline]
    pub fn has_retried_since_quick_retry(self) -> bool {
        self.header_hash() == HeaderHash::QUICK_RETRY && self.packets() > 2
    }

    #[inline]
    pub fn is_seen_everywhere(self) -> bool {
        self.seen_at() == (1 << self.tap_count()) - 1
    }
}
