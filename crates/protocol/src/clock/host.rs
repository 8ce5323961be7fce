//! One process's view of its own wall clock.

use crosstap_timing::{Micros, SignedMicros, WallTime};
use serde::{Deserialize, Serialize};

use super::CLOCK_JUMP_US;
pub use crosstap_timing::{ClockId, Now};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockSample {
    pub id: ClockId,
    pub wall_us: WallTime,
    /// The part of `wall_us` that came from steps which are not believed yet.
    pub jump_us: SignedMicros,
    /// How long the process has watched the clock run without a step.
    pub steady_for_us: Micros,
}

impl ClockSample {
    /// What the clock would read had it not stepped.
    pub fn unstepped_us(&self) -> WallTime {
        self.wall_us.wrapping_sub(self.jump_us.wrapped())
    }
}

/// Notices steps of the wall clock, and believes each once it has lasted for as long as it is large.
///
/// Accepting a wrong step loses as much capture time as the step is large. Ignoring a right step loses the
/// time for which it is ignored. So where no second clock can confirm a step, this rule loses at most twice
/// as much as the right decision would.
pub struct HostClock {
    id: ClockId,
    /// The wall clock less the uptime: as last read, and as believed.
    offset_us: SignedMicros,
    believed_offset_us: SignedMicros,
    stepped_at_us: Micros,
    has_stepped: bool,
}

impl HostClock {
    pub fn new(id: ClockId, now: Now) -> HostClock {
        let offset_us = offset_us(now);
        HostClock {
            id,
            offset_us,
            believed_offset_us: offset_us,
            stepped_at_us: now.uptime_us,
            has_stepped: false,
        }
    }

    pub fn has_stepped(&self) -> bool {
        self.has_stepped
    }

    pub fn sample(&mut self, now: Now) -> ClockSample {
        let offset_us = offset_us(now);
        if std::mem::replace(&mut self.offset_us, offset_us).abs_diff(offset_us) > CLOCK_JUMP_US {
            (self.stepped_at_us, self.has_stepped) = (now.uptime_us, true);
        }
        let steady_for_us = now.uptime_us.saturating_sub(self.stepped_at_us);
        if offset_us.abs_diff(self.believed_offset_us) <= steady_for_us.max(CLOCK_JUMP_US) {
            self.believed_offset_us = offset_us;
        }
        let jump_us = offset_us - self.believed_offset_us;
        ClockSample { id: self.id, wall_us: now.wall_us, jump_us, steady_for_us }
    }
}

fn offset_us(now: Now) -> SignedMicros {
    now.wall_us.signed_since(WallTime::ZERO + now.uptime_us)
}
