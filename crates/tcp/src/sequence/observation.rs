//! What the sequence analysis tells the round-trip timing about a sighting.

use crosstap_packet::{Flags, Segment};

use super::coverage::SeqCoverage;
use crate::seq::{SegmentExt, SeqNumber};

/// The result of analysing one sighting.
#[derive(Clone, Copy, Debug, Default)]
pub struct Observation {
    /// It was stamped by the tap that times this direction, so it may start or end an RTT sample.
    pub timed: bool,
    pub data: DataOrder,
    pub ack: AckEffect,
    /// Another tap times the direction from now on.
    pub moved: bool,
}

/// Where a segment's data lies. `OutOfOrder` covers retransmissions too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum DataOrder {
    #[default]
    None,
    InOrder,
    OutOfOrder,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum AckEffect {
    #[default]
    None,
    Advances,
    /// A pure ACK that repeats the highest acknowledgement. This is wider than the duplicate ACK of RFC 5681,
    /// section 2: neither the window nor outstanding data is checked.
    Duplicate,
}

impl DataOrder {
    #[inline]
    pub fn of(coverage: &SeqCoverage) -> DataOrder {
        match (coverage.is_old(), coverage.ahead > 0) {
            (true, _) => DataOrder::OutOfOrder,
            (false, true) => DataOrder::InOrder,
            (false, false) => DataOrder::None,
        }
    }
}

impl AckEffect {
    #[inline]
    pub fn of(segment: &Segment, highest: Option<SeqNumber>) -> AckEffect {
        match highest {
            _ if !segment.flags.any(Flags::ACK) => AckEffect::None,
            Some(highest) if segment.ack() == highest && segment.seq_len() == 0 => AckEffect::Duplicate,
            Some(highest) if !segment.ack().is_after(highest) => AckEffect::None,
            _ => AckEffect::Advances,
        }
    }
}
