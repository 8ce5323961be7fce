//! What time it is, when any one clock may be wrong.
//!
//! A watermark cannot be taken back, so a clock that is believed while it is ahead makes the cluster refuse all
//! packets until its time really comes. Each process therefore watches its own clock for steps ([`HostClock`]), nodes
//! pass on the clocks that they hear, each tap and node holds a vote among them ([`ClusterClock`]), and a
//! live feed keeps its watermark to the result.

mod cluster;
mod guess;
mod host;
mod remote;
#[cfg(test)]
mod tests;
mod vote;

pub use cluster::{ClockReading, ClusterClock, Estimate};
pub use guess::Guess;
pub use host::{ClockId, ClockSample, HostClock, Now};
pub use remote::RemoteClock;
pub use vote::{ClockSource, Role, TieBreakers, vote};

use crosstap_timing::{CaptureTime, Micros, SECOND};

/// How many taps' clocks a node passes on. The receiving tap's own may be one of them, and it needs two
/// others to outvote a node.
pub const TAPS_PASSED_ON: usize = 4;

/// A sudden change of the wall clock by more than this is a step. Time daemons slew smaller errors.
pub const CLOCK_JUMP: Micros = Micros::from_millis(10);

/// How far the committed position can be ahead of a right clock, beyond `max-skew`. A tap is declared from a few
/// seconds ahead, and the position goes there if all other taps end.
pub const POSITION_MARGIN: Micros = Micros::from_secs(10);

/// How far the committed position is ahead of a clock, if that is too far for both to be right.
pub fn position_ahead(position: CaptureTime, clock: CaptureTime, max_skew: Micros) -> Option<Micros> {
    Some(position.saturating_since(clock)).filter(|&ahead| ahead > max_skew + POSITION_MARGIN)
}

/// What to tell an operator whose cluster has committed into the future.
pub fn describe_time_ahead(ahead: Micros) -> String {
    format!(
        "the cluster's time is {} s ahead of the clocks, and packets from before it are refused; \
         if the clocks are right, run `crosstap admin reset-time`",
        ahead / SECOND
    )
}
