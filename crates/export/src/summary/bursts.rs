//! How a row's loss is spread over its connections. Fields and their order are part of the file format.
//!
//! A thousand segments that one connection loses say much less than one each of a thousand connections.

use serde::{Deserialize, Serialize};

use super::{Count, Merge};

/// A connection's earlier loss joins a booking's burst up to so many times that booking's own. Otherwise one that lasts
/// for days would outweigh all others.
const JOINED_BOOKINGS: i64 = 30;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bursts {
    /// The loss that it describes. Summaries before version 6 and a NAT's link have loss beyond that.
    lost: Count,
    /// The sum of the squares of the bursts' sizes.
    squares: Count,
    /// The bursts that began.
    begun: Count,
}

impl Bursts {
    /// Adds `lost` segments to a burst that had `earlier` ones.
    #[inline(never)]
    pub(super) fn add(&mut self, lost: i64, earlier: i64) {
        let joined = earlier.clamp(0, lost.saturating_mul(JOINED_BOOKINGS));
        self.lost.add(lost);
        self.squares.add(lost.saturating_mul(lost.saturating_add(joined.saturating_mul(2))));
        self.begun.add((joined == 0).into());
    }

    /// The most that the squares can be, for a row that has `lost` so many. What it does not describe may be one burst.
    pub fn most_squares(self, lost: u64) -> f64 {
        self.squares.get() as f64 + (lost.saturating_sub(self.lost.get()) as f64).powi(2)
    }

    /// The bursts that began, if it describes all that the row has `lost`.
    pub fn begun(self, lost: u64) -> Option<u64> {
        (lost <= self.lost.get()).then_some(self.begun.get())
    }
}

impl Merge for Bursts {
    #[inline(always)]
    fn merge(&mut self, other: &Bursts) {
        self.lost.merge(&other.lost);
        self.squares.merge(&other.squares);
        self.begun.merge(&other.begun);
    }
}
