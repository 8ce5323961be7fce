//! A time in which a tap's clock moved against the others'.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{CaptureTime, Micros};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClockMove {
    pub span: Range<CaptureTime>,
    /// How long the clock took to move by [`HARMLESS`](Self::HARMLESS). Zero if it may have stepped.
    pub grace: Micros,
}

impl ClockMove {
    /// A smaller move spoils no round trip.
    pub const HARMLESS: Micros = Micros::from_millis(1);

    /// A time in which the clock stood so far off that it stamped effects before their causes.
    pub fn disorder(span: Range<CaptureTime>) -> ClockMove {
        ClockMove { span, grace: Micros::MAX }
    }

    pub fn is_disorder(&self) -> bool {
        self.grace == Micros::MAX
    }

    /// Whether it is a step or a slew. That spoils even the order of taps that round trips between them give.
    pub fn is_quick(&self) -> bool {
        /// A drift takes longer: this is twice the rate that NTP allows for.
        const QUICK: Micros = Micros::from_secs(1);
        self.grace < QUICK
    }

    /// How far the clock moved in this time, up to what is harmless. `None` if it lies outside the move.
    pub fn within(&self, time: &Range<CaptureTime>) -> Option<Micros> {
        let shared = self.span.end.min(time.end).checked_since(self.span.start.max(time.start))?;
        Some(match shared < self.grace {
            true => ClockMove::HARMLESS.saturating_mul(shared.as_micros()) / self.grace.as_micros(),
            false => ClockMove::HARMLESS,
        })
    }
}
