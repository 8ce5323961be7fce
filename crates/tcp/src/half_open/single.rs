//! One sighting of one SYN, in 12 bytes.

use crosstap_timing::{CaptureTime, Micros};

use super::HalfOpen;
use super::packing::{HeaderHash, PackedHalf, PackedHead, SynBits, TIME_BITS};
use crate::seq::SeqNumber;

/// A [`HalfOpen`] that has had only its first SYN. Its time is relative to a base that its holder keeps. Its bytes are
/// also its stored form, since [`crate::STATE_VERSION`] 3.
#[derive(Clone, Copy)]
pub struct SingleSyn(pub [u8; 12]);

impl SingleSyn {
    /// A single SYN's time must lie less than this after its base.
    pub const RANGE: Micros = Micros::from_micros(1 << SynBits::OFFSET_BITS);

    /// `None` if `half_open` holds more, or is out of range.
    #[inline(always)]
    pub fn of(half_open: &HalfOpen, base: CaptureTime) -> Option<SingleSyn> {
        let (head, [client, server], [isn, _]) = (half_open.head, half_open.halves, half_open.isns);
        let offset = half_open.first_seen().wrapping_since(base);
        if client.sightings() != 1 || server.sightings() != 0 || offset >= Self::RANGE {
            return None;
        }
        let mut bits = SynBits(0);
        bits.set_offset_us(offset.as_micros());
        bits.set_client_is_high(head.client_is_high());
        bits.set_tap(client.tap(0).into());
        bits.set_header_hash(client.header_hash().0.into());
        bits.set_mss(client.mss());
        bits.set_ttl(client.ttl());
        bits.set_is_linux(client.is_linux());
        let mut bytes = [0; 12];
        bytes[..8].copy_from_slice(&bits.0.to_le_bytes());
        bytes[8..].copy_from_slice(&isn.0.to_le_bytes());
        Some(SingleSyn(bytes))
    }

    #[inline(always)]
    pub fn half_open(self, base: CaptureTime) -> HalfOpen {
        let [a, b, c, d, e, f, g, h, isn @ ..] = self.0;
        let bits = SynBits(u64::from_le_bytes([a, b, c, d, e, f, g, h]));
        let mut head = PackedHead::default();
        head.set_first_us(base.as_micros() % (1 << TIME_BITS) + bits.offset());
        head.set_client_is_high(bits.client_is_high());
        let mut client = PackedHalf::first_sighting(bits.tap() as u16, HeaderHash(bits.header_hash() as u16));
        client.set_mss(bits.mss());
        client.set_ttl(bits.ttl());
        client.set_is_linux(bits.is_linux());
        let isns = [SeqNumber(u32::from_le_bytes(isn)), SeqNumber(0)];
        HalfOpen { head, halves: [client, PackedHalf::default()], isns, span: 0, passage: 0 }
    }
}
