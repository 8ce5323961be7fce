//! A symbol's classes, as vectors that work out all its fields at once.

use bytemuck::Zeroable;
use fearless_simd::prelude::*;
use fearless_simd::{u32x4, u32x8};

use super::bits::{BitReader, low_bits};
use super::fields::Class;
use super::symbols::clocks::{TICKS_PER_US, TIME};
use super::symbols::shape::{END, LASTING, LEN};

#[derive(Clone, Copy, Zeroable)]
#[repr(C)]
pub struct SymbolLayout<const N: usize> {
    /// Where each field begins in the 32 bits that end with the symbol. None is zero.
    shifts: [u32; N],
    /// The field's bits from there on, and [`IS_SCALED`](Self::IS_SCALED).
    masks: [u32; N],
    /// What is added to those.
    bases: [u32; N],
    /// The bits of the previous packet's field that are added too, after scaling.
    kept: [u32; N],
}

impl<const N: usize> SymbolLayout<N> {
    /// The shift has cleared this bit, so a mask can use it as a flag.
    const IS_SCALED: u32 = 1 << 31;

    /// The `classes` have under 32 raw bits together.
    #[inline(always)]
    pub fn of(classes: &[Class; N]) -> SymbolLayout<N> {
        let (mut layout, mut shift) = (SymbolLayout::zeroed(), u32::BITS);
        for (at, class) in classes.iter().enumerate().rev() {
            shift -= u32::from(class.width);
            layout.shifts[at] = shift.min(u32::BITS - 1);
            layout.masks[at] =
                low_bits(u64::MAX, class.width.into()) + u32::from(class.is_scaled) * Self::IS_SCALED;
            layout.bases[at] = class.base as u32;
            layout.kept[at] = u32::from(class.is_change) * u32::MAX;
        }
        layout
    }
}

impl SymbolLayout<8> {
    #[inline(always)]
    pub fn of_shape(classes: &[Class; 8]) -> SymbolLayout<8> {
        let mut layout = SymbolLayout::of(classes);
        let SymbolLayout { shifts, masks, bases, kept } = &mut layout;
        kept.iter_mut().zip(LASTING).for_each(|(kept, lasting)| *kept |= lasting);
        if !classes[END].is_change {
            // It takes the length out of the raw bits once more.
            (shifts[END], masks[END], kept[END]) = (shifts[LEN], masks[LEN], u32::MAX);
            bases[END] = bases[LEN].wrapping_add(bases[END]);
        }
        layout
    }

    /// The shape that follows the `previous` one. Each field of `bits` has the 32 that end with the symbol.
    #[inline(always)]
    pub fn shape<S: Simd>(&self, previous: u32x8<S>, bits: u32x8<S>, unit: u32x8<S>) -> u32x8<S> {
        let simd = bits.simd;
        let (shifts, masks) =
            (u32x8::load_array_ref(simd, &self.shifts), u32x8::load_array_ref(simd, &self.masks));
        let numbers = (bits >> shifts & masks) + u32x8::load_array_ref(simd, &self.bases);
        let numbers = masks.simd_ge(Self::IS_SCALED).select(numbers * unit, numbers);
        (previous & u32x8::load_array_ref(simd, &self.kept)) + numbers
    }
}

impl SymbolLayout<4> {
    /// The same for clocks.
    #[inline(always)]
    pub fn clocks<S: Simd>(&self, previous: u32x4<S>, bits: u32x4<S>) -> u32x4<S> {
        let simd = bits.simd;
        let (shifts, masks) =
            (u32x4::load_array_ref(simd, &self.shifts), u32x4::load_array_ref(simd, &self.masks));
        let numbers = (bits >> shifts & masks) + u32x4::load_array_ref(simd, &self.bases);
        let ticks = (u32x4::splat(simd, numbers[TIME]) * TICKS_PER_US.0) >> TICKS_PER_US.1;
        let numbers = masks.simd_ge(Self::IS_SCALED).select(numbers + ticks, numbers);
        (previous & u32x4::load_array_ref(simd, &self.kept)) + numbers
    }
}

/// Takes the raw bits of `classes` out of the stream, and narrows each class to the one number that they give.
#[inline(always)]
pub fn read_raw_bits<const N: usize, const BACKWARDS: bool>(
    bits: &mut BitReader<BACKWARDS>,
    mut classes: [Class; N],
) -> [Class; N] {
    unrolled!(for at in 0..N {
        let Class { base, width, .. } = &mut classes[at];
        *base = base.wrapping_add_unsigned(bits.take(std::mem::take(width).into()));
    });
    classes
}
