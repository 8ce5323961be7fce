//! What the sequence analysis tells the round-trip timing about a sighting.

use crosstap_packet::{Flags, Segment};

use super::coverage::SeqCoverage;
use crate::seq::{SegmentExt, SeqNumber};

/// The result of analysing one sighting.
#[derive(Clone, Copy, Debug, Default)]
pub struct Observation {
    /// It was stamped by the tap that times this direction, so it may start or end an RTT sample.
    pub timed: bool,
    pub data: Data,
    pub ack: Ack,
    /// Another tap times the direction from now on.
    pub moved: bool,
}

/// Where a segment's data lies. `OutOfOrder` covers retransmissions too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Data {
    #[default]
    None,
    InOrder,
    OutOfOrder,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Ack {
    #[default]
    None,
    Advances,
    /// A pure ACK that repeats the highest acknowledgement. This is wider than the duplicate ACK of RFC 5681,
    /// section 2: neither the window nor outstanding data is checked.
    Duplicate,
}

impl Data {
    #[inline]
    pub fn of(coverage: &SeqCoverage) -> Data {
        match (coverage.is_old(), coverage.ahead > 0) {
            (true, _) => Data::OutOfOrder,
            (false, true) => Data::InOrder,
            (false, false) => Data::None,
        }
    }
}

impl Ack {
    #[inline]
    pub fn of(segment: &Segment, highest: Option<SeqNumber>) -> Ack {
        match highest {
            _ if !segment.flags.any(Flags::ACK) => Ack::None,
            Some(highest) if segment.ack() == highest && segment.seq_len() == 0 => Ack::Duplicate,
            Some(highest) if !segment.ack().is_after(highest) => Ack::None,
            _ => Ack::Advances,
        }
    }
}
