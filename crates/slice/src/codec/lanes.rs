//! Eight numbers that are worked on at once, and stored in one word.
//!
//! A *layout* gives each lane one of four widths. Lanes are stored in the shortest layout of their [`Set`] that
//! holds them, or else *loose*.

use fearless_simd::prelude::*;
use fearless_simd::{u32x8, u64x4};

use super::bytes::{FieldReader, Fields};

/// Loose lanes are two halves. Each has a control byte with two bits a lane, which choose among these bytes.
const LOOSE_BYTES: [usize; 4] = [0, 1, 2, 4];
const HALF_ROOM: usize = 17;
/// The most that any lanes take.
pub const ROOM: usize = 2 * HALF_ROOM;

#[inline(always)]
pub fn lanes<S: Simd>(simd: S, numbers: [u32; 8]) -> u32x8<S> {
    u32x8::load_array(simd, numbers)
}

/// Bit `n` is the low bit of lane `n`'s choice of a width, and bit `n + 8` the high bit.
pub type Choices = u16;

/// Numbered layouts. The last number stands for loose lanes.
pub struct Set<const N: usize> {
    layouts: [Layout; N],
    /// The bytes, and the first lane's width. The next item cannot be begun before these are known.
    sizes: [[u8; 2]; N],
    /// For each choice but the last, the bits of each lane that it does not store.
    beyond: [[u32; 8]; 3],
    listed: &'static [Choices],
}

#[derive(Clone, Copy)]
#[repr(C, align(32))]
struct Layout {
    /// Where the even lanes begin, and the odd ones.
    starts: [[u64; 4]; 2],
    masks: [u32; 8],
}

/// By the narrowest choices that hold some lanes, the layout that they are stored in. Only writers need it.
pub type Chosen = [u8; 1 << Choices::BITS];

impl<const N: usize> Set<N> {
    pub const LOOSE: u8 = (N - 1) as u8;

    /// The `widths` are in bits. Each lane's last must hold whatever it is given.
    pub const fn new(widths: [[u32; 4]; 8], listed: &'static [Choices]) -> Self {
        assert!(listed.len() == N - 1);
        let layouts = [Layout { starts: [[0; 4]; 2], masks: [0; 8] }; N];
        let (mut set, mut number) = (Set { layouts, sizes: [[0; 2]; N], beyond: [[0; 8]; 3], listed }, 0);
        while number < listed.len() {
            let (mut bits, mut lane) = (0, 0);
            while lane < 8 {
                let (choices, layout) = (listed[number] >> lane, &mut set.layouts[number]);
                let width = widths[lane][(choices & 1 | choices >> 7 & 2) as usize];
                (layout.starts[lane % 2][lane / 2], layout.masks[lane]) = (bits as u64 % 64, low_bits(width));
                set.beyond[number % 3][lane] = !low_bits(widths[lane][number % 3]);
                (bits, lane) = (bits + width, lane + 1);
            }
            assert!(bits <= u64::BITS);
            set.sizes[number] = [bits.div_ceil(8) as u8, set.layouts[number].masks[0].count_ones() as u8];
            number += 1;
        }
        set
    }

    pub fn chosen(&self) -> Chosen {
        let mut best = vec![(u8::MAX, Self::LOOSE); 1 << Choices::BITS];
        for (number, &choices) in self.listed.iter().enumerate() {
            best[usize::from(choices)] = (self.sizes[number][0], number as u8);
        }
        // A layout also holds whatever a narrower one does.
        for lane in 0..8 {
            let own = [0, 1, 0x100, 0x101].map(|choice| choice << lane);
            for others in (0..best.len()).filter(|choices| choices & own[3] == 0) {
                for at in (0..3).rev() {
                    best[others | own[at]] = best[others | own[at]].min(best[others | own[at + 1]]);
                }
            }
        }
        std::array::from_fn(|choices| best[choices].1)
    }

    /// The layout in which to store these lanes.
    #[inline(always)]
    pub fn choose<S: Simd>(&self, chosen: &Chosen, values: u32x8<S>) -> u8 {
        let simd = values.simd;
        let fits_0 = (values & lanes(simd, self.beyond[0])).simd_eq(0);
        let fits_1 = (values & lanes(simd, self.beyond[1])).simd_eq(0);
        let fits_2 = (values & lanes(simd, self.beyond[2])).simd_eq(0);
        let fits = (fits_0 ^ fits_1 ^ fits_2).to_bitmask() | fits_1.to_bitmask() << 8;
        chosen[usize::from(!fits as Choices)]
    }

    /// Returns how many bytes they take.
    #[inline(always)]
    pub fn pack<S: Simd>(&self, simd: S, layout: u8, values: &[u32; 8], room: &mut [u8; ROOM]) -> usize {
        if layout == Self::LOOSE {
            return pack_loose(values, room).min(ROOM);
        }
        let (pairs, [even, odd]) =
            (u32x8::load_array_ref(simd, values).bitcast::<u64x4<S>>(), self.starts(simd, layout));
        let (low, high) = ((pairs & LOW_HALF) << even | (pairs >> 32) << odd).split();
        let words = low | high;
        room[..8].copy_from_slice(&(words[0] | words[1]).to_le_bytes());
        self.bytes(layout)
    }

    /// Returns the lanes, the first of them sooner than they can tell it, and how many bytes they took.
    #[inline(always)]
    pub fn unpack<S: Simd>(&self, simd: S, layout: u8, bytes: &[u8; ROOM]) -> (u32x8<S>, u32, usize) {
        if layout == Self::LOOSE {
            let mut values = [0; 8];
            let (first, len) = unpack_loose(bytes, &mut values);
            return (u32x8::load_array_ref(simd, &values), first, len.min(ROOM));
        }
        let word = u64::from_le_bytes(*bytes.first_chunk().expect("there is room"));
        let (words, [even, odd]) = (u64x4::splat(simd, word), self.starts(simd, layout));
        let masks = &self.layouts[usize::from(layout) % N].masks;
        let pairs = (words >> even) & LOW_HALF | (words >> odd) << 32;
        (
            pairs.bitcast::<u32x8<S>>() & u32x8::load_array_ref(simd, masks),
            (word & ((1 << (self.sizes[usize::from(layout) % N][1] % 64)) - 1)) as u32,
            self.bytes(layout),
        )
    }

    /// How many bytes [`unpack`](Self::unpack) would take.
    #[inline(always)]
    pub fn packed_len(&self, layout: u8, bytes: &[u8; ROOM]) -> usize {
        if layout == Self::LOOSE { unpack_loose(bytes, &mut [0; 8]).1 } else { self.bytes(layout) }
    }

    #[inline(always)]
    fn bytes(&self, layout: u8) -> usize {
        // The remainders change nothing, but spare checks of bounds.
        usize::from(self.sizes[usize::from(layout) % N][0] % 16)
    }

    #[inline(always)]
    fn starts<S: Simd>(&self, simd: S, layout: u8) -> [u64x4<S>; 2] {
        let [even, odd] = &self.layouts[usize::from(layout) % N].starts;
        [u64x4::load_array_ref(simd, even) & 63, u64x4::load_array_ref(simd, odd) & 63]
    }
}

const LOW_HALF: u64 = u32::MAX as u64;

/// Returns how many bytes they take.
#[inline(never)]
fn pack_loose(values: &[u32; 8], room: &mut [u8; ROOM]) -> usize {
    values.as_chunks::<4>().0.iter().fold(0, |len, half| {
        let choices =
            half.map(|value| u32::from(value > 0) + u32::from(value > 0xff) + u32::from(value > 0xffff));
        let control = (0..4).fold(0, |control, lane| control | choices[lane] << (2 * lane));
        let mut fields =
            Fields::<HALF_ROOM>::new(room[len..].first_chunk_mut().expect("there is room"), control);
        (0..4).for_each(|lane| fields.number(half[lane], LOOSE_BYTES[choices[lane] as usize]));
        len + fields.finish()
    })
}

/// Returns the first, and how many bytes they took.
#[inline(never)]
fn unpack_loose(bytes: &[u8; ROOM], values: &mut [u32; 8]) -> (u32, usize) {
    let len = values.as_chunks_mut::<4>().0.iter_mut().fold(0, |len, half| {
        let mut fields = FieldReader::<HALF_ROOM>::new(bytes[len..].first_chunk().expect("there is room"));
        *half = [0, 2, 4, 6].map(|shift| fields.number(LOOSE_BYTES[(fields.control >> shift) as usize % 4]));
        len + fields.len
    });
    (values[0], len)
}

const fn low_bits(bits: u32) -> u32 {
    ((1u64 << bits) - 1) as u32
}
