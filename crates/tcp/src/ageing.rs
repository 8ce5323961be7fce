//! Limits the age of 32-bit times, so that one from long ago cannot wrap round and look recent.

use crosstap_timing::{CaptureTime, Micros, ShortMicros};

use crate::seq::ShortTime;

/// Longer than any sender goes on retransmitting, so that a stall keeps its true start.
pub const OLDEST_AGE: ShortMicros = ShortMicros::from_secs(1_500);

/// The step from a connection's latest packet to its next.
#[derive(Clone, Copy)]
pub struct Ageing {
    pub last: CaptureTime,
    pub now: CaptureTime,
}

impl Ageing {
    /// The age now of a time that is no later than the latest packet.
    pub fn age(self, time: ShortTime) -> Micros {
        let then = (ShortTime::of(self.last) - time).widen();
        self.now.saturating_add(then).abs_diff(self.last)
    }

    pub fn is_old(self, time: ShortTime) -> bool {
        self.age(time) > OLDEST_AGE.widen()
    }

    pub fn oldest(self) -> ShortTime {
        ShortTime::of(self.now) - OLDEST_AGE
    }

    pub fn limit(self, time: &mut ShortTime) {
        if self.is_old(*time) {
            *time = self.oldest();
        }
    }
}
