//! What the sequence analysis tells the round-trip timing about a sighting.

use crosstap_packet::{Flags, Segment};

use super::stream::Coverage;
use crate::seq::{SegmentExt, SeqNumber};

#[derive(Clone, Copy, Debug, Default)]
pub struct Observation {
    /// It is on the direction's clock.
    pub timed: bool,
    pub data: Data,
    pub ack: Ack,
    /// The direction's clock is now another tap's.
    pub moved: bool,
}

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
    Duplicate,
}

impl Data {
    #[inline]
    pub fn of(coverage: &Coverage) -> Data {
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
            Some(highest) if segment.ack() == highest && segment.span() == 0 => Ack::Duplicate,
            Some(highest) if !segment.ack().is_after(highest) => Ack::None,
            _ => Ack::Advances,
        }
    }
}
