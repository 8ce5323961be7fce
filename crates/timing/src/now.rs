//! A reading of a host's clocks, and whose they are.

use serde::{Deserialize, Serialize};

use crate::{Micros, SteadyTime, WallTime};

/// A host's clocks at one instant.
#[derive(Clone, Copy, Debug)]
pub struct Now {
    /// Never steps, and stands still while the host is suspended.
    pub steady: SteadyTime,
    /// Never steps, and runs on while the host is suspended.
    pub uptime: Micros,
    pub wall: WallTime,
}

/// Whose clock it is. Processes on one host share a clock, so their agreement proves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockId {
    pub host: u64,
    pub process: u64,
}
