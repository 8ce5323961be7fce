//! Turns rows of words into columns, so that a loop over a column's lanes becomes vector instructions.

use fearless_simd::prelude::*;
use fearless_simd::{u32x8, u32x16};

pub const LANES: usize = 16;

/// Sixteen rows of eight words.
#[repr(align(64))]
pub struct Columns([[u32; LANES]; 8]);

impl Columns {
    #[inline(always)]
    pub fn row(&self, lane: usize) -> [u32; 8] {
        std::array::from_fn(|column| self.0[column][lane])
    }

    #[inline(always)]
    pub fn of<S: Simd, T>(simd: S, rows: &[T; LANES], words: impl Fn(&T) -> [u32; 8]) -> Self {
        #[cfg(target_arch = "x86_64")]
        if let fearless_simd::Level::Avx2(avx2) = simd.level() {
            let mut halves = [[u32x8::splat(avx2, 0); 8]; 2];
            for at in 0..LANES {
                halves[at / 8][at % 8] = u32x8::load_array(avx2, words(&rows[at]));
            }
            let (upper, lower) = (transpose(avx2, halves[0]), transpose(avx2, halves[1]));
            let mut columns = Columns([[0; LANES]; 8]);
            for at in 0..8 {
                columns.0[at] = *upper[at].combine(lower[at]);
            }
            return columns;
        }
        let mut vectors = [u32x16::splat(simd, 0); 8];
        for at in 0..8 {
            let first = u32x8::load_array(simd, words(&rows[2 * at]));
            vectors[at] = first.combine(u32x8::load_array(simd, words(&rows[2 * at + 1])));
        }
        let [a, b, c, d, e, f, g, h] = unzip(unzip(unzip(vectors)));
        Columns([*a, *b, *c, *d, *e, *f, *g, *h])
    }
}

#[cfg(target_arch = "x86_64")]
fearless_simd::kernel!(
    /// AVX2 moves words cheaply only within the halves of a vector, which the portable steps cannot say.
    #[inline(always)]
    fn transpose(avx2: Avx2, rows: [u32x8<fearless_simd::Avx2>; 8]) -> [u32x8<fearless_simd::Avx2>; 8] {
        use std::arch::x86_64::*;
        let zip = |[a, b, c, d]: [__m256i; 4]| {
            let (low, high) = (|x, y| _mm256_unpacklo_epi32(x, y), |x, y| _mm256_unpackhi_epi32(x, y));
            [low(a, c), high(a, c), low(b, d), high(b, d)]
        };
        let row = |at: usize| rows[at].into();
        let square = |at: usize| zip(zip([row(at), row(at + 1), row(at + 2), row(at + 3)]));
        let (upper, lower) = (square(0), square(4));
        let left = |at: usize| _mm256_permute2x128_si256::<0x20>(upper[at], lower[at]).simd_into(avx2);
        let right = |at: usize| _mm256_permute2x128_si256::<0x31>(upper[at], lower[at]).simd_into(avx2);
        [left(0), left(1), left(2), left(3), right(0), right(1), right(2), right(3)]
    }
);

/// The even words of all, and then the odd ones.
#[inline(always)]
fn unzip<S: Simd>([a, b, c, d, e, f, g, h]: [u32x16<S>; 8]) -> [u32x16<S>; 8] {
    let [ab, cd, ef, gh] = [a.deinterleave(b), c.deinterleave(d), e.deinterleave(f), g.deinterleave(h)];
    [ab.0, cd.0, ef.0, gh.0, ab.1, cd.1, ef.1, gh.1]
}

/// A bit for each word that equals `value`.
#[inline(always)]
pub fn equal<S: Simd>(simd: S, words: &[u32; 64], value: u32) -> u64 {
    let mut all = 0;
    for (at, lanes) in words.as_chunks().0.iter().enumerate() {
        all |= u32x16::load_array_ref(simd, lanes).simd_eq(value).to_bitmask() << (at * LANES);
    }
    all
}

/// A bit for each lane that is not zero.
#[inline(always)]
pub fn bits<S: Simd>(simd: S, lanes: &[u32; LANES]) -> u16 {
    u32x16::load_array_ref(simd, lanes).simd_ne(0).to_bitmask() as u16
}
