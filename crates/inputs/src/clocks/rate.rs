//! A clock that runs at another rate than the others.

use crosstap_timing::{CaptureTime, Micros, SignedMicros};

/// By how much a tap's clock gains from a time on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Drift {
    pub since: CaptureTime,
    pub parts_per_billion: i64,
}

impl Drift {
    const BILLION: i128 = 1_000_000_000;

    pub fn gained_by(self, time: CaptureTime) -> SignedMicros {
        let elapsed = i128::from(time.saturating_since(self.since).as_micros());
        SignedMicros::from_micros((elapsed * i128::from(self.parts_per_billion) / Drift::BILLION) as i64)
    }

    /// In how long it gains or loses a microsecond.
    pub fn period(self) -> Micros {
        (Drift::BILLION as u64)
            .checked_div(self.parts_per_billion.unsigned_abs())
            .map_or(Micros::MAX, Micros::from_micros)
    }
}
