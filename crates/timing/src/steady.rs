//! Time on a process's own steady clock.

use std::ops::{Add, AddAssign, Sub};

/// An instant on the process's steady clock, which never steps and starts anywhere.
///
/// It means nothing to another process, so it is never sent or stored. Capture time and wall-clock time are plain
/// microseconds since the Unix epoch, and cannot be compared with it, subtracted from it or passed in its place.
/// Durations are plain microseconds too.
///
/// ```compile_fail
/// let (now, capture_us) = (crosstap_timing::SteadyTime::ZERO, 1_800_000_000_000_000_u64);
/// let is_late = now > capture_us;
/// ```
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SteadyTime(u64);

impl SteadyTime {
    /// The clock's origin. A timer that is set to it is due at once.
    pub const ZERO: SteadyTime = SteadyTime(0);

    #[inline]
    pub const fn from_micros(since_origin_us: u64) -> SteadyTime {
        SteadyTime(since_origin_us)
    }

    #[inline]
    pub const fn as_micros(self) -> u64 {
        self.0
    }

    /// The microseconds since `earlier`, or zero if that is later.
    #[inline]
    pub const fn saturating_since(self, earlier: SteadyTime) -> u64 {
        self.0.saturating_sub(earlier.0)
    }

    /// How far another clock, which reads `other_us` at this instant, is ahead of the steady one.
    #[inline]
    pub const fn offset_to(self, other_us: u64) -> i64 {
        other_us.wrapping_sub(self.0) as i64
    }
}

/// Adds a duration in microseconds.
impl Add<u64> for SteadyTime {
    type Output = SteadyTime;

    #[inline]
    fn add(self, duration_us: u64) -> SteadyTime {
        SteadyTime(self.0 + duration_us)
    }
}

impl AddAssign<u64> for SteadyTime {
    #[inline]
    fn add_assign(&mut self, duration_us: u64) {
        self.0 += duration_us;
    }
}

/// The microseconds since an earlier instant.
impl Sub for SteadyTime {
    type Output = u64;

    #[inline]
    fn sub(self, earlier: SteadyTime) -> u64 {
        self.0 - earlier.0
    }
}
