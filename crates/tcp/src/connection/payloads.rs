//! What a direction keeps of its segments, beside their sequence numbers.

use crosstap_packet::{Flags, Segment};

use crate::seq::SegmentExt;
use crate::sequence::MAX_UNMERGED_BYTES;

/// A shorter payload says nothing of the size of a full segment.
const LEAST_BYTES: u32 = MAX_UNMERGED_BYTES - LONGEST as u32;
/// The longest payload that is not merged, less [`LEAST_BYTES`].
const LONGEST: u16 = (1 << 10) - 1;
const HAS_LONGER_FRAMES: u16 = 1 << 10;
const HAS_JUMBO_FRAMES: u16 = 1 << 11;
const LENGTH_BITS: u32 = 12;
const LENGTHS: u16 = (1 << LENGTH_BITS) - 1;
const MOST_SYN_REPEATS: u32 = u16::MAX as u32 >> LENGTH_BITS;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Payloads {
    /// What is known of their lengths, and above that [`Payloads::syn_repeats`].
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
    /// Takes in a sighting of `len` bytes, which may be an `unshared` segment.
    #[inline(always)]
    pub fn note(&mut self, len: u32, unshared: bool) {
        if len <= MAX_UNMERGED_BYTES {
            self.packed = self.packed.max(self.packed & !LONGEST | len.saturating_sub(LEAST_BYTES) as u16);
        } else {
            self.packed |=
                HAS_LONGER_FRAMES | (HAS_JUMBO_FRAMES * u16::from(Payloads::fills_jumbo_frame(len)));
        }
        self.count_unshared(unshared.into());
    }

    #[inline(always)]
    pub fn count_unshared(&mut self, segments: u32) {
        self.unshared = self.unshared.saturating_add(segments.try_into().unwrap_or(u16::MAX));
    }

    /// Whether it is a full segment at an MTU of 9,000 or 9,001, over IPv4 or IPv6, with or without timestamps.
    pub fn fills_jumbo_frame(len: u32) -> bool {
        [8_928, 8_940, 8_948, 8_960].contains(&(len & !1))
    }

    pub fn has_jumbo_frames(self) -> bool {
        self.packed & HAS_JUMBO_FRAMES != 0
    }

    pub fn has_longer_frames(self) -> bool {
        self.packed & HAS_LONGER_FRAMES != 0
    }

    /// No packet of this piece has had more bytes.
    pub fn longest(self) -> u32 {
        if self.has_longer_frames() { u32::MAX } else { self.longest_unmerged() }
    }

    /// The same among those that fit into an Ethernet frame.
    pub fn longest_unmerged(self) -> u32 {
        u32::from(self.packed & LONGEST) + LEAST_BYTES
    }

    pub fn syn_repeats(self) -> u32 {
        (self.packed >> LENGTH_BITS).into()
    }

    pub fn add_syn_repeats(&mut self, repeats: u32) {
        let all = self.syn_repeats().saturating_add(repeats).min(MOST_SYN_REPEATS);
        self.packed = self.packed & LENGTHS | (all << LENGTH_BITS) as u16;
    }

    #[inline]
    pub fn unshared(self) -> u32 {
        self.unshared.into()
    }

    pub fn take_unshared(&mut self) -> u32 {
        std::mem::take(&mut self.unshared).into()
    }

    #[inline(always)]
    pub fn lanes(self) -> [u32; 2] {
        [self.unshared.into(), self.packed.into()]
    }

    pub fn from_lanes([unshared, packed]: [u32; 2], version: u8) -> Payloads {
        let mut payloads = Payloads { packed: packed as u16, unshared: unshared as u16 };
        // Up to version 5, it kept only the longest payload.
        if version <= 5 {
            payloads.packed &= !LENGTHS;
            payloads.note(packed & u32::from(LENGTHS), false);
        }
        payloads
    }
}
