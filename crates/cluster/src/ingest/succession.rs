//! Decides when a new agent may replace one that announced the end of its recording, and left before it had sent it all.
//!
//! An agent that is paused or cut off is as silent as one whose host has died. A successor that was started beside it
//! is waiting its turn, and one that was started in its absence is meant to replace it.

use crosstap_timing::{Micros, RECONNECT, SteadyTime};

/// How a feed's last link to this node ended.
#[derive(Clone, Copy)]
pub(super) struct Departure {
    pub feed: u64,
    pub at: SteadyTime,
    /// These two are as in [`TapClosed`](crate::node::Input::TapClosed).
    pub by_agent: bool,
    pub by_peer: bool,
}

/// An agent that waits for a tap whose present feed has no link to this node.
pub(super) struct Successor {
    /// Whether any node has had both agents connected at once.
    pub is_queued: bool,
    pub waited: Micros,
}

impl Successor {
    pub fn may_take_over(&self, departure: Option<Departure>, max_lag: Micros, now: SteadyTime) -> bool {
        // A killed agent's link may be reset, or closed by a proxy. So may that of a running one, which then comes back.
        let is_gone = |left: Departure| left.by_agent || (left.by_peer && now - left.at > max_lag);
        departure.is_some_and(is_gone) || (!self.is_queued && self.waited > RECONNECT)
    }
}

#[cfg(test)]
mod tests;
