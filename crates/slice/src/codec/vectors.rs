//! Turns rows into columns.

use fearless_simd::prelude::*;
use fearless_simd::{u32x4, u32x8, u64x2};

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
    let ([a, b, c, d], [e, f, g, h]) = (half(simd, &rows[..4], first), half(simd, &rows[4..], first));
    [a.combine(e), b.combine(f), c.combine(g), d.combine(h)]
}

#[inline(always)]
fn half<S: Simd, const N: usize>(simd: S, rows: &[&[u32; N]], first: usize) -> [u32x4<S>; 4] {
    let (a, b) =
        (u32x4::from_slice(simd, &rows[0][first..][..4]), u32x4::from_slice(simd, &rows[1][first..][..4]));
    let (c, d) =
        (u32x4::from_slice(simd, &rows[2][first..][..4]), u32x4::from_slice(simd, &rows[3][first..][..4]));
    let (early, late) = (a.interleave(b), c.interleave(d));
    let low = early.0.bitcast::<u64x2<S>>().interleave(late.0.bitcast::<u64x2<S>>());
    let high = early.1.bitcast::<u64x2<S>>().interleave(late.1.bitcast::<u64x2<S>>());
    [low.0.bitcast(), low.1.bitcast(), high.0.bitcast(), high.1.bitcast()]
}
