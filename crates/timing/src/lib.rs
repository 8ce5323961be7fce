//! Types for instants and durations, and the time constants that depend on each other.

#[macro_use]
mod operators;

mod clock_move;
mod constants;
mod instants;
mod micros;
mod now;
mod parse;
mod relation;
pub mod spans;

pub use clock_move::ClockMove;
pub use constants::*;
pub use instants::{CaptureTime, SteadyTime, WallTime};
pub use micros::{Micros, ShortMicros, SignedMicros, SignedShortMicros};
pub use now::{ClockId, Now};
pub use parse::{DurationError, parse_duration};
