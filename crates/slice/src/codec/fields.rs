//! How every number of a slice is stored: as the number of a *class*, which is a range of values, and as *raw bits*,
//! which give its place in that range.

use std::hint::select_unpredictable as select;

use super::bits::{BitReader, BitWriter, WORD_BITS, low_bits};

/// The 2^`width` numbers from `base` on. Sums wrap at 32 bits.
#[derive(Clone, Copy, Default, bytemuck::Zeroable)]
pub struct Class {
    pub base: i32,
    pub width: u8,
    /// The number is not the field's value, but its difference from the expected value.
    pub is_change: bool,
    /// Only for a lane's later packets: see `symbols.rs`.
    pub is_scaled: bool,
}

pub const fn value(base: i32, width: u8) -> Class {
    Class { base, width, is_change: false, is_scaled: false }
}

pub const fn change(base: i32, width: u8) -> Class {
    Class { is_change: true, ..value(base, width) }
}

/// A change in either direction.
pub const fn near(width: u8) -> Class {
    change(-1 << (width - 1), width)
}

pub const ZERO: Class = value(0, 0);
pub const SAME: Class = change(0, 0);

impl Class {
    pub const fn scaled(self) -> Class {
        Class { is_scaled: true, ..self }
    }
}

/// A field's classes. The writer takes the first that fits, and the last must hold whatever it is given.
pub type Field = &'static [Class];

/// The width of a class's number.
#[inline(always)]
pub const fn number_bits(field: Field) -> u32 {
    field.len().next_power_of_two().ilog2()
}

/// The width of the numbers of the first `count` fields' classes.
#[inline(always)]
pub const fn numbers_bits(fields: &[Field], count: usize) -> u32 {
    let (mut bits, mut at) = (0, 0);
    while at < count {
        (bits, at) = (bits + number_bits(fields[at]), at + 1);
    }
    bits
}

/// Fields that are stored together: first all numbers of their classes, and then all raw bits.
pub struct FieldGroup<const N: usize> {
    fields: [Field; N],
    /// Where the number of each field's class begins, and where the last ends.
    shifts: [u32; N],
    numbers_bits: u32,
    /// Whether a field's raw bits may not fit into one word with those before it.
    begins_word: [bool; N],
}

impl<const N: usize> FieldGroup<N> {
    pub const fn new(fields: [Field; N]) -> FieldGroup<N> {
        let mut bits = numbers_bits(&fields, N);
        let mut record = FieldGroup { fields, shifts: [0; N], numbers_bits: bits, begins_word: [false; N] };
        let mut at = 0;
        while at < N {
            assert!(fields[at].len().is_power_of_two() && fields[at].len() <= MOST_CLASSES);
            let (mut widest, mut class) = (0, 0);
            while class < fields[at].len() {
                let width = fields[at][class].width as u32;
                (widest, class) = (if width > widest { width } else { widest }, class + 1);
            }
            record.shifts[at] = numbers_bits(&fields, at);
            record.begins_word[at] = bits + widest > WORD_BITS;
            bits = widest + if record.begins_word[at] { 0 } else { bits };
            at += 1;
        }
        record
    }

    /// Which class fits is close to random, so there is no branch on it.
    #[inline(always)]
    pub fn write(&self, out: &mut BitWriter, values: [u32; N], expected: [u32; N]) {
        let (mut word, mut raws) = (0, [(0, 0); N]);
        unrolled!(for at in 0..N {
            let (number, raw, width) = choose(self.fields[at], values[at], expected[at]);
            word |= u64::from(number) << self.shifts[at];
            raws[at] = (raw, width);
        });
        let mut bits = self.numbers_bits;
        unrolled!(for at in 0..N {
            if self.begins_word[at] {
                out.put(word, bits);
                (word, bits) = (0, 0);
            }
            word |= u64::from(raws[at].0).wrapping_shl(bits);
            bits += raws[at].1;
        });
        out.put(word, bits);
    }

    #[inline(always)]
    pub fn read(&self, bits: &mut BitReader, expected: [u32; N]) -> [u32; N] {
        let (numbers, mut values) = (bits.peek(), [0; N]);
        let (mut word, mut taken) = (numbers, self.numbers_bits);
        bits.skip(taken);
        unrolled!(for at in 0..N {
            word = if self.begins_word[at] { bits.peek() } else { word.wrapping_shr(taken) };
            let class = &self.fields[at][(numbers >> self.shifts[at]) as usize % self.fields[at].len()];
            taken = class.width.into();
            bits.skip(taken);
            let from = select(class.is_change, expected[at], 0).wrapping_add_signed(class.base);
            values[at] = from.wrapping_add(low_bits(word, taken));
        });
        values
    }
}

/// Of a [`FieldGroup`]'s field.
const MOST_CLASSES: usize = 4;

/// The number of the first class that fits, the raw bits and their width.
#[inline(always)]
fn choose(field: Field, value: u32, expected: u32) -> (u32, u32, u32) {
    let (mut chosen, mut chosen_raw) = (0, 0);
    unrolled!(for earlier in 0..MOST_CLASSES {
        if let Some(number) = field.len().checked_sub(earlier + 1) {
            let Class { base, width, is_change, .. } = field[number];
            let raw = value.wrapping_sub(if is_change { expected } else { 0 }).wrapping_sub(base as u32);
            let fits = earlier == 0 || u64::from(raw) >> width == 0;
            chosen = select(fits, (number as u32) << 8 | u32::from(width), chosen);
            chosen_raw = select(fits, raw, chosen_raw);
        }
    });
    (chosen >> 8, chosen_raw, chosen & 0xff)
}
