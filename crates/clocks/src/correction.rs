//! What a running tap takes off its stamps.

use std::ops::Range;

use crosstap_timing::{CaptureTime, SignedMicros};
use serde::{Deserialize, Serialize};

/// A correction changes by one part in so many of the time that passes. Times on one clock are wrong by as much meanwhile.
const SLEW: u64 = 64;

/// It depends on the stamp alone, so two agents of a tap give a frame the same time. No time goes back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Correction {
    /// What is taken off the stamps up to `from`.
    pub before: SignedMicros,
    pub from: CaptureTime,
    /// What that then changes to.
    pub target: SignedMicros,
}

impl Correction {
    #[inline]
    pub fn at(self, stamp: CaptureTime) -> SignedMicros {
        let most = (stamp.saturating_since(self.from) / SLEW).signed();
        self.before + (self.target - self.before).min(most).max(-most)
    }

    #[inline]
    pub fn apply(self, stamp: CaptureTime) -> CaptureTime {
        stamp.saturating_add_signed(-self.at(stamp))
    }

    /// The stamps during which it changes.
    pub fn slew(self) -> Range<CaptureTime> {
        self.from..self.from.saturating_add(self.target.abs_diff(self.before).saturating_mul(SLEW))
    }

    /// The correction that agrees with this one at `from`, and then goes to `target`.
    pub fn towards(self, target: SignedMicros, from: CaptureTime) -> Correction {
        Correction { before: self.at(from), from, target }
    }
}
