//! The stored form of connection state.
//!
//! The full state is laid out as numbers (`full_state`), of which only those that changed are written (`change`).
//! Its rare parts, and dormant connections, are [`Stored`]: fields in order. Integers take as few bytes as they
//! need, and are written without a branch per byte: the low bits of the first byte give the length.

mod bits;
mod change;
pub mod code;
pub mod flat;
mod full_state;
mod version_2;
mod version_3;
mod widths;

use std::collections::VecDeque;

use crosstap_packet::Side;
use crosstap_timing::{CaptureTime, Micros, ShortMicros, SignedShortMicros};

use crate::seq::{SeqNumber, ShortTime, Timestamp};

/// Stored bytes, and the [`crate::STATE_VERSION`] of the release that wrote them.
pub struct StateReader<'a> {
    pub bytes: &'a [u8],
    pub version: u8,
}

impl StateReader<'_> {
    /// Reads a field that has been stored since `version`. Older state gets the default.
    pub fn since<T: Stored + Default>(&mut self, version: u8) -> Option<T> {
        if self.version >= version { T::get(self) } else { Some(T::default()) }
    }
}

/// A value that is part of the stored state. `get` returns `None` if the bytes are cut short or invalid.
pub trait Stored: Sized {
    fn put(&self, out: &mut Vec<u8>);
    fn get(input: &mut StateReader) -> Option<Self>;
}

/// Implements [`Stored`] for a struct. `a - b` stores the sequence number `a` as its distance from the
/// earlier field `b`. `a @ 2` says that `a` has been stored since version 2.
macro_rules! stored_struct {
    ($name:ident { $($field:ident $(- $base:ident)? $(@ $since:literal)?),* }) => {
        impl Stored for $name {
            #[inline]
            fn put(&self, out: &mut Vec<u8>) {
                $($crate::stored::stored_struct!(@put $name self out $field $($base)?);)*
            }

            fn get(input: &mut $crate::stored::StateReader) -> Option<$name> {
                $(let $field = $crate::stored::stored_struct!(@get input $($base)? $(@ $since)?);)*
                Some($name { $($field),* })
            }
        }
    };
    (@put $name:ident $this:ident $out:ident $field:ident) => { $this.$field.put($out) };
    (@put $name:ident $this:ident $out:ident $field:ident $base:ident) => {
        $this.$field.offset_from($this.$base).put($out)
    };
    (@get $input:ident) => { Stored::get($input)? };
    (@get $input:ident @ $since:literal) => { $input.since($since)? };
    (@get $input:ident $base:ident) => { $crate::seq::SeqNumber::offset_by($base, Stored::get($input)?) };
}
pub(crate) use stored_struct;

pub fn get_array<const N: usize>(input: &mut StateReader) -> Option<[u8; N]> {
    let (bytes, rest) = input.bytes.split_first_chunk()?;
    input.bytes = rest;
    Some(*bytes)
}

/// A value of up to `7 * n` bits takes `n` bytes, the first of which ends in a one and `n - 1` zeros. Returns them
/// and `n`, which must be at most 8.
#[inline(always)]
pub fn number_bytes(value: u64) -> ([u8; 8], usize) {
    let len = (value | 1).ilog2() * 37 / 256 + 1;
    (((value << 1 | 1) << (len - 1)).to_le_bytes(), len as usize)
}

/// Reads at `at` what [`number_bytes`] gave, and moves `at` past it. `bytes` must be this process's own.
#[inline(always)]
pub fn number_in(bytes: &[u8], at: &mut usize) -> u64 {
    // Near the end, it shifts the last eight bytes instead of looping over the few that are left.
    let from = bytes.len().saturating_sub(8).min(*at);
    let word = match bytes[from..].first_chunk() {
        Some(&word) => u64::from_le_bytes(word),
        None => bytes.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
    };
    let word = word >> (8 * (*at - from));
    let len = word.trailing_zeros() as usize + 1;
    *at += len;
    word << (64 - 8 * len) >> (64 - 7 * len)
}

/// Makes numbers near zero small, whatever their sign.
#[inline(always)]
pub fn zigzag(number: i32) -> u32 {
    (number << 1 ^ number >> 31).cast_unsigned()
}

#[inline(always)]
pub fn unzigzag(number: u32) -> i32 {
    (number >> 1).cast_signed() ^ -(number & 1).cast_signed()
}

#[inline(always)]
pub fn zigzag_micros(offset: SignedShortMicros) -> u32 {
    zigzag(offset.as_micros())
}

#[inline(always)]
pub fn unzigzag_micros(number: u32) -> SignedShortMicros {
    SignedShortMicros::from_micros(unzigzag(number))
}

impl Stored for u64 {
    /// A value of more than 56 bits follows a zero byte.
    #[inline]
    fn put(&self, out: &mut Vec<u8>) {
        if self >> 56 != 0 {
            out.push(0);
            out.extend_from_slice(&self.to_le_bytes());
            return;
        }
        let (bytes, len) = number_bytes(*self);
        let end = out.len() + len;
        out.extend_from_slice(&bytes);
        out.truncate(end);
    }

    #[inline]
    fn get(input: &mut StateReader) -> Option<u64> {
        let len = input.bytes.first()?.trailing_zeros() as usize + 1;
        let word = input.bytes.first_chunk().copied().map(u64::from_le_bytes);
        let bytes = input.bytes.split_off(..len)?;
        if len > 8 {
            return bytes.last_chunk().copied().map(u64::from_le_bytes);
        }
        let word =
            word.unwrap_or_else(|| bytes.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)));
        Some(word << (64 - 8 * len) >> (64 - 7 * len))
    }
}

impl Stored for u32 {
    #[inline]
    fn put(&self, out: &mut Vec<u8>) {
        u64::from(*self).put(out);
    }

    #[inline]
    fn get(input: &mut StateReader) -> Option<u32> {
        u64::get(input)?.try_into().ok()
    }
}

impl Stored for i32 {
    #[inline]
    fn put(&self, out: &mut Vec<u8>) {
        zigzag(*self).put(out);
    }

    fn get(input: &mut StateReader) -> Option<i32> {
        u32::get(input).map(unzigzag)
    }
}

impl Stored for i64 {
    #[inline]
    fn put(&self, out: &mut Vec<u8>) {
        // These are differences from what is usual, and most are zero.
        match self {
            0 => out.push(number_bytes(0).0[0]),
            _ => (self << 1 ^ self >> 63).cast_unsigned().put(out),
        }
    }

    fn get(input: &mut StateReader) -> Option<i64> {
        u64::get(input).map(|number| (number >> 1).cast_signed() ^ -(number & 1).cast_signed())
    }
}

macro_rules! stored_fixed {
    ($($integer:ty),*) => {$(
        impl Stored for $integer {
            #[inline]
            fn put(&self, out: &mut Vec<u8>) {
                out.extend_from_slice(&self.to_le_bytes());
            }

            fn get(input: &mut StateReader) -> Option<$integer> {
                get_array(input).map(<$integer>::from_le_bytes)
            }
        }
    )*};
}
stored_fixed!(u8, i8, u16);

macro_rules! stored_as_u32 {
    ($($name:ident),*) => {$(
        impl Stored for $name {
            #[inline]
            fn put(&self, out: &mut Vec<u8>) {
                self.0.put(out);
            }

            fn get(input: &mut StateReader) -> Option<$name> {
                u32::get(input).map($name)
            }
        }
    )*};
}
stored_as_u32!(SeqNumber, ShortTime, Timestamp);

macro_rules! stored_as_micros {
    ($($name:ident),*) => {$(
        impl Stored for $name {
            #[inline]
            fn put(&self, out: &mut Vec<u8>) {
                self.as_micros().put(out);
            }

            #[inline]
            fn get(input: &mut StateReader) -> Option<$name> {
                Stored::get(input).map($name::from_micros)
            }
        }
    )*};
}
stored_as_micros!(CaptureTime, Micros, ShortMicros, SignedShortMicros);

impl Stored for bool {
    #[inline]
    fn put(&self, out: &mut Vec<u8>) {
        out.push(u8::from(*self));
    }

    fn get(input: &mut StateReader) -> Option<bool> {
        u8::get(input).filter(|&byte| byte <= 1).map(|byte| byte == 1)
    }
}

impl Stored for Side {
    fn put(&self, out: &mut Vec<u8>) {
        (*self == Side::High).put(out);
    }

    fn get(input: &mut StateReader) -> Option<Side> {
        bool::get(input).map(|is_high| if is_high { Side::High } else { Side::Low })
    }
}

impl<T: Stored> Stored for Option<T> {
    #[inline]
    fn put(&self, out: &mut Vec<u8>) {
        self.is_some().put(out);
        if let Some(value) = self {
            value.put(out);
        }
    }

    fn get(input: &mut StateReader) -> Option<Option<T>> {
        if bool::get(input)? { T::get(input).map(Some) } else { Some(None) }
    }
}

impl<T: Stored> Stored for Box<T> {
    fn put(&self, out: &mut Vec<u8>) {
        T::put(self, out);
    }

    fn get(input: &mut StateReader) -> Option<Box<T>> {
        T::get(input).map(Box::new)
    }
}

impl<A: Stored, B: Stored> Stored for (A, B) {
    #[inline]
    fn put(&self, out: &mut Vec<u8>) {
        self.0.put(out);
        self.1.put(out);
    }

    fn get(input: &mut StateReader) -> Option<(A, B)> {
        Some((A::get(input)?, B::get(input)?))
    }
}

impl<T: Stored> Stored for VecDeque<T> {
    fn put(&self, out: &mut Vec<u8>) {
        (self.len() as u64).put(out);
        self.iter().for_each(|item| item.put(out));
    }

    // Room is taken item by item, so a false length cannot reserve memory.
    fn get(input: &mut StateReader) -> Option<VecDeque<T>> {
        (0..u32::get(input)?).map(|_| T::get(input)).collect()
    }
}

impl<T: Stored> Stored for Vec<T> {
    fn put(&self, out: &mut Vec<u8>) {
        (self.len() as u64).put(out);
        self.iter().for_each(|item| item.put(out));
    }

    fn get(input: &mut StateReader) -> Option<Vec<T>> {
        <VecDeque<T> as Stored>::get(input).map(Vec::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn integers_round_trip_at_every_width() {
        for value in (0..64).flat_map(|bits| [(1u64 << bits) - 1, 1 << bits, u64::MAX >> bits]) {
            let mut bytes = Vec::new();
            (value, value as i32).put(&mut bytes);
            let mut input = StateReader { bytes: &bytes, version: 1 };
            assert_eq!(Stored::get(&mut input), Some((value, value as i32)));
            assert!(input.bytes.is_empty());
        }
    }

    #[test]
    fn a_field_that_older_state_lacks_gets_its_default() {
        #[derive(Debug, PartialEq)]
        struct Grown {
            added: u8,
            old: u8,
        }
        stored_struct!(Grown { added @ 2, old });
        let read = |version| Grown::get(&mut StateReader { bytes: &[7, 9], version });
        assert_eq!(read(1), Some(Grown { added: 0, old: 7 }));
        assert_eq!(read(2), Some(Grown { added: 7, old: 9 }));
    }
}
