//! What the summaries learn of the time that a tracker has passed without a tap's packets.

use std::ops::Range;

use crosstap_timing::CaptureTime;

/// News of one tap's debt to one shard.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DebtNews {
    /// The shard has gone through this time without the tap.
    Passed(Range<CaptureTime>),
    /// The tap's packets may change what has been booked as whole in the minute that begins then.
    Doubted(CaptureTime),
    /// Takes that back, since they have come and have been booked.
    Settled(CaptureTime),
}
