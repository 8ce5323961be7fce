//! What the sequence analysis tells the round-trip timing about a sighting.

use crosstap_packet::{Flags, Segment};

use crate::seq::{self, MAX_JUMP, after};
use crate::stream::{Cover, Stream};

#[derive(Clone, Copy, Debug, Default)]
pub struct Seen {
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
    pub fn of(cover: &Cover) -> Data {
        match (cover.is_old(), cover.ahead > 0) {
            (true, _) => Data::OutOfOrder,
            (false, true) => Data::InOrder,
            (false, false) => Data::None,
        }
    }
}

impl Ack {
    #[inline]
    pub fn of(segment: &Segment, highest: Option<u32>) -> Ack {
        match highest {
            _ if !segment.flags.any(Flags::ACK) => Ack::None,
            Some(highest) if segment.ack == highest && seq::span(segment) == 0 => Ack::Duplicate,
            Some(highest) if !after(segment.ack, highest) => Ack::None,
            _ => Ack::Advances,
        }
    }
}

impl Seen {
    /// The verdict on an ordinary segment that continues `stream` and says something new.
    #[inline(always)]
    pub fn of_ordinary(segment: &Segment, stream: &Stream, ack: u32) -> Option<Seen> {
        let acked = segment.ack.wrapping_sub(ack);
        (stream.simply_continues(segment.seq, segment.len) && acked <= MAX_JUMP && acked | segment.len != 0)
            .then_some(Seen {
                timed: true,
                data: if segment.len > 0 { Data::InOrder } else { Data::None },
                ack: if acked > 0 { Ack::Advances } else { Ack::None },
                moved: false,
            })
    }
}
