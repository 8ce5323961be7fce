//! What a direction keeps of its segments, beside their sequence numbers.

use crosstap_packet::{Flags, Segment};

use crate::seq::SegmentExt;

/// No segment that is longer needs to be told from a merged frame.
const LENGTH_BITS: u32 = 12;
const MOST_BYTES: u16 = (1 << LENGTH_BITS) - 1;
const MOST_SYN_REPEATS: u32 = u16::MAX as u32 >> LENGTH_BITS;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Payloads {
    /// [`Payloads::longest`], and above it [`Payloads::syn_repeats`].
    packed: u16,
    /// Its [segments](is_segment) since the last booking, while it has one vantage. A second may only have a slow clock.
    unshared: u16,
}

/// Whether a link's loss is a share of such packets. Lost SYNs are booked on no link.
#[inline(always)]
pub fn is_segment(segment: &Segment) -> bool {
    segment.seq_len() > 0 && !segment.flags.any(Flags::SYN)
}

impl Payloads {
    /// Takes in sightings: the length of the `longest`, and how many were `unshared` segments.
    #[inline(always)]
    pub fn note(&mut self, longest: u32, unshared: u32) {
        self.packed = self.packed.max(self.packed & !MOST_BYTES | longest.min(MOST_BYTES.into()) as u16);
        self.unshared = self.unshared.saturating_add(unshared.try_into().unwrap_or(u16::MAX));
    }

    /// The most bytes in one packet of this piece.
    pub fn longest(self) -> u32 {
        (self.packed & MOST_BYTES).into()
    }

    pub fn syn_repeats(self) -> u32 {
        (self.packed >> LENGTH_BITS).into()
    }

    pub fn add_syn_repeats(&mut self, repeats: u32) {
        let all = self.syn_repeats().saturating_add(repeats).min(MOST_SYN_REPEATS);
        self.packed = self.packed & MOST_BYTES | (all << LENGTH_BITS) as u16;
    }

    pub fn take_unshared(&mut self) -> u32 {
        std::mem::take(&mut self.unshared).into()
    }

    #[inline(always)]
    pub fn lanes(self) -> [u32; 2] {
        [self.unshared.into(), self.packed.into()]
    }

    pub fn from_lanes([unshared, packed]: [u32; 2]) -> Payloads {
        Payloads { packed: packed as u16, unshared: unshared as u16 }
    }
}
