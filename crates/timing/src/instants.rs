//! Instants, with a type for each clock, so that two clocks cannot be mixed up unseen.
//!
//! ```compile_fail
//! use crosstap_timing::{CaptureTime, WallTime};
//! let is_late = WallTime::ZERO > CaptureTime::ZERO;
//! ```

use std::ops::{Add, AddAssign, Sub, SubAssign};

use serde::{Deserialize, Serialize};

use crate::{Micros, SignedMicros};

/// An instant as packets' timestamps give it, since the Unix epoch. Watermarks, records and summaries use it.
/// In a recording it may be years from the present, and pass at any speed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct CaptureTime(u64);

/// A reading of a host's wall clock, since the Unix epoch. That clock may be wrong, and may step either way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct WallTime(u64);

/// An instant on the process's steady clock, which never steps and starts anywhere.
/// It means nothing to another process, so it is never sent or stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SteadyTime(u64);

macro_rules! instant {
    ($name:ident) => {
        impl $name {
            /// The clock's origin, before every other instant.
            pub const ZERO: Self = Self(0);
            pub const MAX: Self = Self(u64::MAX);

            #[inline]
            pub const fn from_micros(micros: u64) -> Self {
                Self(micros)
            }

            #[inline]
            pub const fn from_millis(millis: u64) -> Self {
                Self(millis * 1_000)
            }

            #[inline]
            pub const fn from_secs(secs: u64) -> Self {
                Self(secs * 1_000_000)
            }

            #[inline]
            pub const fn as_micros(self) -> u64 {
                self.0
            }

            #[inline]
            pub const fn since_zero(self) -> Micros {
                Micros::from_micros(self.0)
            }

            /// `+` for constants, where operators cannot be called.
            #[inline]
            pub const fn plus(self, duration: Micros) -> Self {
                Self(self.0 + duration.as_micros())
            }

            /// The time since `earlier`, or zero if that is later.
            #[inline]
            pub const fn saturating_since(self, earlier: Self) -> Micros {
                Micros::from_micros(self.0.saturating_sub(earlier.0))
            }

            /// The time since `other`, negative if that is later.
            #[inline]
            pub const fn signed_since(self, other: Self) -> SignedMicros {
                SignedMicros::from_micros(self.0.wrapping_sub(other.0) as i64)
            }

            #[inline]
            pub const fn abs_diff(self, other: Self) -> Micros {
                Micros::from_micros(self.0.abs_diff(other.0))
            }

            #[inline]
            pub fn checked_add(self, duration: Micros) -> Option<Self> {
                self.0.checked_add(duration.as_micros()).map(Self)
            }

            #[inline]
            pub fn checked_sub(self, duration: Micros) -> Option<Self> {
                self.0.checked_sub(duration.as_micros()).map(Self)
            }

            #[inline]
            pub const fn saturating_add(self, duration: Micros) -> Self {
                Self(self.0.saturating_add(duration.as_micros()))
            }

            #[inline]
            pub const fn saturating_sub(self, duration: Micros) -> Self {
                Self(self.0.saturating_sub(duration.as_micros()))
            }

            #[inline]
            pub const fn saturating_add_signed(self, shift: SignedMicros) -> Self {
                Self(self.0.saturating_add_signed(shift.as_micros()))
            }

            /// The time since `earlier`, or `None` if that is later.
        #[inline]
        pub const fn checked_since(self, earlier: Self) -> Option<Micros> {
            if self.0 < earlier.0 { None } else { Some(Micros::from_micros(self.0 - earlier.0)) }
        }

        /// For encodings: a difference from which [`Self::wrapping_add`] restores this instant, whichever is later.
        #[inline]
        pub const fn wrapping_since(self, base: Self) -> Micros {
            Micros::from_micros(self.0.wrapping_sub(base.0))
        }

        #[inline]
        pub const fn wrapping_add(self, duration: Micros) -> Self {
            Self(self.0.wrapping_add(duration.as_micros()))
        }

        #[inline]
        pub const fn wrapping_sub(self, duration: Micros) -> Self {
            Self(self.0.wrapping_sub(duration.as_micros()))
        }

        #[inline]
        pub const fn wrapping_add_signed(self, shift: SignedMicros) -> Self {
            Self(self.0.wrapping_add_signed(shift.as_micros()))
        }

        /// The start of the `period` that this lies in. Periods are counted from the clock's origin.
            #[inline]
            pub const fn floor(self, period: Micros) -> Self {
                Self(self.0 - self.0 % period.as_micros())
            }

            /// Whether a `period` starts at this instant.
            #[inline]
            pub const fn is_multiple_of(self, period: Micros) -> bool {
                self.0.is_multiple_of(period.as_micros())
            }

            /// This instant and one after every `step`, as far as they are before `end`.
            pub fn steps_until(self, end: Self, step: Micros) -> impl Iterator<Item = Self> + Clone {
                (self.0..end.0).step_by(step.as_micros() as usize).map(Self)
            }

            /// This instant if a `period` starts at it, or else the next one's start.
            #[inline]
            pub const fn ceil(self, period: Micros) -> Self {
                Self(self.0.next_multiple_of(period.as_micros()))
            }
        }

        operator!(Add::add($name, Micros) -> $name, |a, b| a.plus(b));
        operator!(Sub::sub($name, Micros) -> $name, |a, b| $name(a.0 - b.as_micros()));
        operator!(Sub::sub($name, $name) -> Micros, |a, b| Micros::from_micros(a.0 - b.0));
        assigning!($name, Micros);
    };
}

instant!(CaptureTime);
instant!(WallTime);
instant!(SteadyTime);

impl WallTime {
    /// The timestamp that a packet would get if this host captured it at this instant.
    #[inline]
    pub const fn as_capture(self) -> CaptureTime {
        CaptureTime(self.0)
    }
}

impl CaptureTime {
    /// What the capturing host's clock read. Only for a live tap is that near the present.
    #[inline]
    pub const fn as_wall(self) -> WallTime {
        WallTime(self.0)
    }
}

impl SteadyTime {
    /// What a wall clock reads at this instant, if it is `offset` ahead of the steady one.
    #[inline]
    pub const fn to_wall(self, offset: SignedMicros) -> WallTime {
        WallTime(self.0).saturating_add_signed(offset)
    }

    /// How far the wall clock, which reads `wall` at this instant, is ahead of the steady one.
    #[inline]
    pub const fn offset_to(self, wall: WallTime) -> SignedMicros {
        SignedMicros::from_micros(wall.0.wrapping_sub(self.0) as i64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MICROSECOND, MINUTE, SECOND};

    #[test]
    fn an_instant_on_a_periods_start_is_rounded_to_itself() {
        let start = CaptureTime::from_secs(120);
        assert_eq!((start.floor(MINUTE), start.ceil(MINUTE)), (start, start));
        let inside = start + MICROSECOND;
        assert_eq!((inside.floor(MINUTE), inside.ceil(MINUTE)), (start, start + MINUTE));
    }

    #[test]
    fn the_time_since_a_later_instant_is_zero_or_negative() {
        let (early, late) = (WallTime::from_secs(1), WallTime::from_secs(2));
        assert_eq!(early.saturating_since(late), Micros::ZERO);
        assert_eq!(early.signed_since(late), -SECOND.signed());
        assert_eq!(late.saturating_add_signed(early.signed_since(late)), early);
    }
}
