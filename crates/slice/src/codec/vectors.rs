//! Turns rows into columns.

use fearless_simd::prelude::*;
use fearless_simd::{u32x4, u32x8};

/// The packets in a vector.
pub const WIDTH: usize = 8;

/// The columns of the four words from `first` on.
#[inline(always)]
pub fn four_columns<S: Simd, const N: usize>(
    simd: S,
    rows: [&[u32; N]; WIDTH],
    first: usize,
) -> [u32x8<S>; 4] {
    // Each half of a vector is transposed by itself, because moving words between halves is slower.
    let mut pairs = [u32x8::splat(simd, 0); 4];
    unrolled!(for at in 0..4 {
        let (early, late) = (&rows[at][first..][..4], &rows[at + 4][first..][..4]);
        pairs[at] = u32x4::from_slice(simd, early).combine(u32x4::from_slice(simd, late));
    });
    let (even, odd) = (interleave_halves(pairs[0], pairs[2]), interleave_halves(pairs[1], pairs[3]));
    let (low, high) = (interleave_halves(even.0, odd.0), interleave_halves(even.1, odd.1));
    [low.0, low.1, high.0, high.1]
}

#[inline(always)]
fn interleave_halves<S: Simd>(a: u32x8<S>, b: u32x8<S>) -> (u32x8<S>, u32x8<S>) {
    // It is one instruction each, but the compiler does not find them by itself.
    #[cfg(target_arch = "x86_64")]
    if let Some(avx2) = a.simd.level().as_avx2() {
        let [low, high] = unpack(avx2, *a, *b);
        return (u32x8::load_array(a.simd, *low), u32x8::load_array(a.simd, *high));
    }
    let (a, b) = (a.split(), b.split());
    let (early, late) = (a.0.interleave(b.0), a.1.interleave(b.1));
    (early.0.combine(late.0), early.1.combine(late.1))
}

#[cfg(target_arch = "x86_64")]
fearless_simd::kernel!(
    #[inline(always)]
    fn unpack(avx2: Avx2, a: [u32; 8], b: [u32; 8]) -> [u32x8<fearless_simd::Avx2>; 2] {
        use std::arch::x86_64::{_mm256_unpackhi_epi32, _mm256_unpacklo_epi32};
        let (a, b) = (u32x8::load_array(avx2, a).into(), u32x8::load_array(avx2, b).into());
        [_mm256_unpacklo_epi32(a, b).simd_into(avx2), _mm256_unpackhi_epi32(a, b).simd_into(avx2)]
    }
);
