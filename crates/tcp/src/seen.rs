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
    /// The verdict on an ordinary segment that continues `stream`, and neither falls behind `ack` nor repeats
    /// the packet before it.
    #[inline(always)]
    pub fn of_ordinary(segment: &Segment, stream: &Stream, ack: u32, repeats_print: bool) -> Option<Seen> {
        let (acked, has_data) = (segment.ack.wrapping_sub(ack), segment.len > 0);
        if !stream.simply_continues(segment.seq, segment.len)
            || acked > MAX_JUMP
            || (acked | segment.len == 0 && repeats_print)
        {
            return None;
        }
        Some(Seen {
            timed: true,
            data: if has_data { Data::InOrder } else { Data::None },
            ack: match (acked > 0, has_data) {
                (true, _) => Ack::Advances,
                (false, true) => Ack::None,
                (false, false) => Ack::Duplicate,
            },
            moved: false,
        })
    }
}
