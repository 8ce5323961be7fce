//! Watches this host's wall clock for steps, and makes the samples of it that other processes vote on.

use crosstap_timing::{Micros, SignedMicros, WallTime};
use serde::{Deserialize, Serialize};

use super::CLOCK_JUMP;
pub use crosstap_timing::{ClockId, Now};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockSample {
    pub id: ClockId,
    pub wall: WallTime,
    /// The part of `wall` that came from steps which are not believed yet.
    pub jump: SignedMicros,
    /// How long the process has watched the clock run without a step.
    pub steady_for: Micros,
}

impl ClockSample {
    /// What the clock would read had it not stepped.
    pub fn unstepped(&self) -> WallTime {
        self.wall.wrapping_sub(self.jump.wrapped())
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
    offset: SignedMicros,
    believed_offset: SignedMicros,
    stepped_at: Micros,
    has_stepped: bool,
}

impl HostClock {
    pub fn new(id: ClockId, now: Now) -> HostClock {
        let offset = offset(now);
        HostClock { id, offset, believed_offset: offset, stepped_at: now.uptime, has_stepped: false }
    }

    pub fn has_stepped(&self) -> bool {
        self.has_stepped
    }

    pub fn sample(&mut self, now: Now) -> ClockSample {
        let offset = offset(now);
        if std::mem::replace(&mut self.offset, offset).abs_diff(offset) > CLOCK_JUMP {
            (self.stepped_at, self.has_stepped) = (now.uptime, true);
        }
        let steady_for = now.uptime.saturating_sub(self.stepped_at);
        if offset.abs_diff(self.believed_offset) <= steady_for.max(CLOCK_JUMP) {
            self.believed_offset = offset;
        }
        let jump = offset - self.believed_offset;
        ClockSample { id: self.id, wall: now.wall, jump, steady_for }
    }
}

fn offset(now: Now) -> SignedMicros {
    now.wall.signed_since(WallTime::ZERO + now.uptime)
}
