//! Tables that say where a plain frame's fields lie.

use fearless_simd::prelude::*;
use fearless_simd::{u8x32, u32x8};

use crate::{Row, tcp};

/// What a frame's IP version and the length of its TCP header say about it.
#[derive(Clone, Copy)]
#[repr(C, align(256))]
pub struct FrameLayout {
    /// The bits that count, of the 32 bytes before TCP.
    pub addresses: [u32; 8],
    /// Picks a row's fields from two halves. The first has TCP's bytes 4 to 11, and its last eight. The second has twelve
    /// bytes from the EtherType on, and TCP's bytes 12 to 15.
    pub picks: Picks,
    /// Makes the payload's length of the IP length.
    pub added: [u32; 8],
    /// For [`Flow::ports`](crate::Flow::ports).
    pub family: u64,
    pub marks: u32,
    /// The bytes of headers that the IP length counts. More than any length if TCP's is too short.
    pub overhead: u32,
    /// The header has no options but timestamps if these bits of its last twelve bytes' first word have this value.
    pub checked: u32,
    pub expected: u32,
    pub options_len: u8,
}

impl FrameLayout {
    const fn new(is_v6: bool, words: u32) -> FrameLayout {
        let (v6, stamped) = (if is_v6 { !0 } else { 0 }, if words == 8 { !0 } else { 0 });
        let (mut picks, mut at) = ([ZERO; 32], 0);
        while at < 4 * if words == 8 { Row::SIZES } else { Row::TS_VAL } {
            picks[at] = at as u8 ^ 3;
            at += 1;
        }
        [picks[16], picks[17], picks[18], picks[19], picks[23]] =
            if is_v6 { [7, 6, ZERO, ZERO, 9] } else { [5, 4, 7, 6, 10] };
        [picks[20], picks[21], picks[22]] = [15, 14, 13];
        let overhead = if words < 5 { u32::MAX } else { 4 * words + (20 & !v6) };
        FrameLayout {
            addresses: [v6, v6, v6, v6, v6, v6, !0, !0],
            picks: Picks::new(picks),
            added: [0, 0, 0, 0, overhead.wrapping_neg(), 0, 0, 0],
            marks: Row::STAMPED & stamped | Row::V6 & v6,
            family: (is_v6 as u64) << 32,
            overhead,
            options_len: 4 * words.saturating_sub(5) as u8,
            checked: stamped,
            expected: if words == 5 { 0 } else { u32::from_ne_bytes(tcp::STAMPS_START) },
        }
    }
}

/// By TCP's data offset, and IP version.
pub const LAYOUTS: [[FrameLayout; 2]; 16] = {
    let (mut layouts, mut words) = ([[FrameLayout::new(false, 0); 2]; 16], 0);
    while words < 16 {
        layouts[words as usize] = [FrameLayout::new(false, words), FrameLayout::new(true, words)];
        words += 1;
    }
    layouts
};

/// Picks bytes for each half of a vector from the same half of another.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Picks {
    places: [u8; 32],
    /// Instruction sets differ in what a place out of range gives, so a mask makes the zeros.
    kept: [u8; 32],
}

impl Picks {
    const fn new(places: [u8; 32]) -> Picks {
        let (mut picks, mut at) = (Picks { places, kept: [!0; _] }, 0);
        while at < places.len() {
            if places[at] == ZERO {
                (picks.places[at], picks.kept[at]) = (0, 0);
            }
            at += 1;
        }
        picks
    }

    #[inline(always)]
    pub fn from<S: Simd>(&self, bytes: u8x32<S>) -> u32x8<S> {
        let picked = bytes.swizzle_dyn_within_blocks(u8x32::load_array_ref(bytes.simd, &self.places));
        (picked & u8x32::load_array_ref(bytes.simd, &self.kept)).bitcast()
    }
}

/// Picks no byte.
const ZERO: u8 = 0x80;
