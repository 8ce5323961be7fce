//! Lengths of time.

use std::iter::Sum;
use std::ops::{Add, AddAssign, Div, Mul, Neg, Rem, Sub, SubAssign};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A duration in whole microseconds. Unlike [`Duration`] it is one word, and is stored and sent as that number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Micros(u64);

/// A signed difference in microseconds, such as how far one clock is ahead of another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct SignedMicros(i64);

/// A [`Micros`] in 32 bits, which hold up to 71 minutes. It is for state that is kept for each connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ShortMicros(u32);

/// A [`SignedMicros`] in 32 bits, which hold up to 35 minutes either way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SignedShortMicros(i32);

macro_rules! length_of_time {
    ($name:ident, $number:ty) => {
        impl $name {
            pub const ZERO: Self = Self(0);
            pub const MAX: Self = Self(<$number>::MAX);

            #[inline]
            pub const fn from_micros(micros: $number) -> Self {
                Self(micros)
            }

            #[inline]
            pub const fn from_millis(millis: $number) -> Self {
                Self(millis * 1_000)
            }

            #[inline]
            pub const fn from_secs(secs: $number) -> Self {
                Self(secs * 1_000_000)
            }

            #[inline]
            pub const fn as_micros(self) -> $number {
                self.0
            }

            #[inline]
            pub const fn as_millis(self) -> $number {
                self.0 / 1_000
            }

            #[inline]
            pub const fn as_secs(self) -> $number {
                self.0 / 1_000_000
            }

            #[inline]
            pub const fn as_secs_f64(self) -> f64 {
                self.0 as f64 / 1e6
            }

            #[inline]
            pub const fn is_zero(self) -> bool {
                self.0 == 0
            }

            /// `+` for constants, where operators cannot be called.
            #[inline]
            pub const fn plus(self, other: Self) -> Self {
                Self(self.0 + other.0)
            }

            /// `-` for constants.
            #[inline]
            pub const fn minus(self, other: Self) -> Self {
                Self(self.0 - other.0)
            }

            /// `*` for constants.
            #[inline]
            pub const fn times(self, factor: $number) -> Self {
                Self(self.0 * factor)
            }

            /// `/` for constants.
            #[inline]
            pub const fn divided_by(self, divisor: $number) -> Self {
                Self(self.0 / divisor)
            }

            /// `>` for constants.
            #[inline]
            pub const fn exceeds(self, other: Self) -> bool {
                self.0 > other.0
            }

            #[inline]
            pub const fn saturating_add(self, other: Self) -> Self {
                Self(self.0.saturating_add(other.0))
            }

            #[inline]
            pub const fn saturating_sub(self, other: Self) -> Self {
                Self(self.0.saturating_sub(other.0))
            }

            #[inline]
            pub const fn saturating_mul(self, factor: $number) -> Self {
                Self(self.0.saturating_mul(factor))
            }

            #[inline]
            pub const fn abs_diff(self, other: Self) -> Micros {
                Micros(self.0.abs_diff(other.0) as u64)
            }
        }

        operator!(Add::add($name, $name) -> $name, |a, b| a.plus(b));
        operator!(Sub::sub($name, $name) -> $name, |a, b| a.minus(b));
        operator!(Mul::mul($name, $number) -> $name, |a, b| a.times(b));
        operator!(Div::div($name, $number) -> $name, |a, b| a.divided_by(b));
        assigning!($name, $name);

        impl Sum for $name {
            fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
                parts.fold(Self::ZERO, Self::plus)
            }
        }
    };
}

length_of_time!(Micros, u64);
length_of_time!(SignedMicros, i64);
length_of_time!(ShortMicros, u32);
length_of_time!(SignedShortMicros, i32);

operator!(Mul::mul(u64, Micros) -> Micros, |a, b| b.times(a));
operator!(Div::div(Micros, Micros) -> u64, |a, b| a.0 / b.0);
operator!(Div::div(ShortMicros, ShortMicros) -> u32, |a, b| a.0 / b.0);
operator!(Rem::rem(Micros, Micros) -> Micros, |a, b| Micros(a.0 % b.0));

impl Micros {
    /// From a 32-bit field, which holds up to 71 minutes.
    #[inline]
    pub const fn from_narrow(micros: u32) -> Micros {
        Micros(micros as u64)
    }

    /// The low 32 bits, for a duration that is known to fit in them.
    #[inline]
    pub const fn as_narrow(self) -> u32 {
        self.0 as u32
    }

    /// For a duration that is known to fit in 32 bits.
    #[inline]
    pub const fn shorten(self) -> ShortMicros {
        ShortMicros(self.as_narrow())
    }

    /// Drops the part that is finer than a microsecond.
    #[inline]
    pub const fn from_duration(duration: Duration) -> Micros {
        Micros(duration.as_micros() as u64)
    }

    #[inline]
    pub const fn to_duration(self) -> Duration {
        Duration::from_micros(self.0)
    }

    #[inline]
    pub const fn signed(self) -> SignedMicros {
        SignedMicros(self.0 as i64)
    }

    /// How many of `unit` it takes to cover this.
    #[inline]
    pub const fn div_ceil(self, unit: Micros) -> u64 {
        self.0.div_ceil(unit.0)
    }

    /// `None` if `other` is longer.
    #[inline]
    pub fn checked_sub(self, other: Micros) -> Option<Micros> {
        self.0.checked_sub(other.0).map(Micros)
    }

    /// What share of `whole` this is.
    #[inline]
    pub const fn share_of(self, whole: Micros) -> f64 {
        self.0 as f64 / whole.0 as f64
    }
}

impl SignedMicros {
    #[inline]
    pub const fn abs(self) -> SignedMicros {
        SignedMicros(self.0.abs())
    }

    #[inline]
    pub const fn unsigned_abs(self) -> Micros {
        Micros(self.0.unsigned_abs())
    }

    /// The duration that has the same effect in wrapping arithmetic.
    #[inline]
    pub const fn wrapped(self) -> Micros {
        Micros(self.0 as u64)
    }

    /// Zero if this is negative.
    #[inline]
    pub const fn positive_part(self) -> Micros {
        if self.0 < 0 { Micros::ZERO } else { self.unsigned_abs() }
    }
}

impl Neg for SignedMicros {
    type Output = SignedMicros;

    #[inline]
    fn neg(self) -> SignedMicros {
        SignedMicros(-self.0)
    }
}

impl ShortMicros {
    #[inline]
    pub const fn widen(self) -> Micros {
        Micros(self.0 as u64)
    }

    /// The same duration, with room for sums and differences.
    #[inline]
    pub const fn signed(self) -> SignedMicros {
        SignedMicros(self.0 as i64)
    }

    #[inline]
    pub const fn wrapping_sub(self, other: ShortMicros) -> ShortMicros {
        ShortMicros(self.0.wrapping_sub(other.0))
    }

    /// The same bits, so that more than 35 minutes become negative.
    #[inline]
    pub const fn cast_signed(self) -> SignedShortMicros {
        SignedShortMicros(self.0.cast_signed())
    }
}

impl TryFrom<SignedMicros> for ShortMicros {
    type Error = std::num::TryFromIntError;

    #[inline]
    fn try_from(duration: SignedMicros) -> Result<ShortMicros, Self::Error> {
        duration.0.try_into().map(ShortMicros)
    }
}

impl SignedShortMicros {
    /// The same difference, with room for sums.
    #[inline]
    pub const fn signed(self) -> SignedMicros {
        SignedMicros(self.0 as i64)
    }

    #[inline]
    pub const fn unsigned_abs(self) -> ShortMicros {
        ShortMicros(self.0.unsigned_abs())
    }

    /// The same bits, which have the same effect in wrapping arithmetic.
    #[inline]
    pub const fn cast_unsigned(self) -> ShortMicros {
        ShortMicros(self.0.cast_unsigned())
    }
}

impl Neg for SignedShortMicros {
    type Output = SignedShortMicros;

    #[inline]
    fn neg(self) -> SignedShortMicros {
        SignedShortMicros(-self.0)
    }
}
