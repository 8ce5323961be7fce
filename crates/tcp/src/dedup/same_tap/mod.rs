//! Copies at one tap, as a mirror port that watches several ports or VLANs delivers them.
//!
//! Most directions have none, so they remember only their latest packet, from which `discovery` finds the
//! first copy. From then on, a [`DuplicateFilter`] keeps a list of recent packets. `transmission` knows the copies
//! of single packets, which no mirror makes.
//!
//! A copy has its original's IP ID, and a retransmission usually has a new one. But IPv6 has no such field,
//! and an IPv4 sender may give any ID to a packet that cannot be fragmented (RFC 6864, section 4.1). So the
//! ID is only used as evidence where it is not zero.

mod discovery;
mod filter;
mod recent;
mod transmission;

use std::ops::Range;

use crosstap_packet::{Marks, Segment};
use crosstap_timing::ShortMicros;

pub use self::discovery::{CopyPattern, LatestPacket};
pub use self::filter::{Copied, DuplicateFilter};
use crate::seq::{SegmentExt, Timestamp};
use crate::stored::{Stored, stored_struct};

/// Identical headers this close together are one packet.
pub const COPY_DELAY: ShortMicros = ShortMicros::from_millis(1);
/// With further evidence, such as an IP ID, a timestamp or earlier late copies, a copy may trail by this
/// much.
pub const LATE_COPY_DELAY: ShortMicros = ShortMicros::from_millis(50);

/// A repeat that comes this soon is a copy even without matching headers: no sender reacts so fast.
const BURST_COPY_DELAY: ShortMicros = ShortMicros::from_micros(200);

/// IP IDs that are further apart than this may as well be random.
pub const MAX_IDS_APART: u16 = 2_048;

/// The IP ID, and a hash of the other header fields that routers leave alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Fingerprint {
    pub ip_id: u16,
    hash: u16,
}

stored_struct!(Fingerprint { ip_id, hash });

impl Fingerprint {
    /// Every packet pays for this, so it takes one multiplication.
    #[inline(always)]
    pub fn of(segment: &Segment) -> Fingerprint {
        let [numbers, options, shape] = fields(segment);
        let sum = numbers.wrapping_add(options.rotate_left(13)).wrapping_add(shape.rotate_left(22));
        Fingerprint { ip_id: segment.ip_id, hash: (sum.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48) as u16 }
    }

    /// Whether it is that of `segment`, had that been sent with another IP ID, and with `ts_val` if that is given.
    pub fn is_of(self, segment: &Segment, ts_val: Option<Timestamp>) -> bool {
        self.hash
            == Fingerprint::of(&Segment { ts_val: ts_val.map_or(segment.ts_val, |own| own.0), ..*segment })
                .hash
    }

    /// Whether a segment of one byte is this packet over again, after a `silence` that is too short for a keep-alive.
    #[inline]
    pub fn is_retried_byte(self, segment: &Segment, ts_val: Option<Timestamp>, silence: ShortMicros) -> bool {
        /// A retransmission timer may end such a silence, and no keep-alive timer, which waits for a second or more.
        const RETRY_OF_BYTE: Range<ShortMicros> =
            ShortMicros::from_millis(150)..ShortMicros::from_millis(900);
        segment.len == 1 && RETRY_OF_BYTE.contains(&silence) && self.is_of(segment, ts_val)
    }

    #[inline(always)]
    pub(super) fn bits(self) -> u32 {
        u32::from(self.ip_id) << 16 | u32::from(self.hash)
    }

    #[inline(always)]
    pub fn lanes(self) -> [u32; 2] {
        [self.ip_id.into(), self.hash.into()]
    }

    pub fn from_lanes([ip_id, hash]: [u32; 2]) -> Fingerprint {
        Fingerprint { ip_id: ip_id as u16, hash: hash as u16 }
    }

    /// Whether the IP IDs show that this packet was sent shortly after `earlier`.
    #[inline]
    pub(super) fn counts_up_from(self, earlier: Fingerprint) -> bool {
        earlier.ip_id != 0 && (1..=16).contains(&self.ip_id.wrapping_sub(earlier.ip_id))
    }

    /// Whether this packet was sent after `earlier`, given that the sender's IP IDs count.
    pub(super) fn is_numbered_after(self, earlier: Fingerprint) -> bool {
        earlier.ip_id != 0 && (1..=MAX_IDS_APART).contains(&self.ip_id.wrapping_sub(earlier.ip_id))
    }
}

#[inline(always)]
fn fields(segment: &Segment) -> [u64; 3] {
    let shape = u32::from(segment.window) << 8 | u32::from(segment.flags.0);
    // Without an IP ID, the answers to two tries of one segment can differ in their echoes alone.
    let echo =
        std::hint::select_unpredictable(u32::from(segment.ip_id) | segment.len == 0, segment.ts_ecr, 0);
    [
        u64::from(segment.seq) << 32 | u64::from(segment.ack),
        u64::from(segment.ts_val) << 32 | u64::from(segment.sack_end_or_zero() ^ echo.rotate_left(16)),
        u64::from(segment.len) << 32 | u64::from(shape),
    ]
}

/// A wider and better mixed hash than a fingerprint's, for comparing a packet with many.
fn hash(segment: &Segment) -> u32 {
    let mix = |hash: u64, field: u64| {
        let product = u128::from(hash ^ field) * 0xd6e8_feb8_6659_fd93;
        product as u64 ^ (product >> 64) as u64
    };
    fields(segment).into_iter().fold(mix(0x9e37_79b9_7f4a_7c15, segment.ip_id.into()), mix) as u32
}

/// Whether a segment has neither IP ID nor timestamp, so that its retransmission looks just like its copy.
#[inline]
pub fn lacks_id_and_timestamp(segment: &Segment) -> bool {
    (segment.ip_id == 0) & !segment.marks.any(Marks::TIMESTAMPS)
}

/// Whether an identical packet right after this one must be a copy. Without an IP ID, two duplicate ACKs are
/// identical too.
pub fn is_distinctive(segment: &Segment) -> bool {
    segment.ip_id != 0 || segment.seq_len() > 0
}

#[cfg(test)]
mod tests {
    use crosstap_packet::Flags;

    use super::*;

    #[test]
    fn a_syn_keeps_its_fingerprint_where_it_loses_its_window_scale() {
        let bare = Segment { flags: Flags::SYN, seq: 7, ..Segment::default() };
        let mut scaled = bare;
        scaled.set_window_scale(7);
        assert!(scaled != bare && Fingerprint::of(&scaled) == Fingerprint::of(&bare));
    }
}
