//! Round-trip times.
//!
//! A segment and its acknowledgement time one *side*: from the taps to the receiver and back. If the two
//! directions cross different taps, their clock offset adds to one side and subtracts from the other, so
//! the sum of both sides is free of it.

use crosstap_packet::{Marks, Segment, Side};

use crate::codec::{Reader, Wire};
use crate::seq::{self, past};

/// A reply that carries data may have waited for its application. Past the longest usual delay of an
/// acknowledgement, a bare one must have been missed.
const MAX_ACK_DELAY_US: i32 = 200_000;

const ONLY_A_BOUND: u32 = 1 << 31;

/// What is known so far of the shortest round trip.
#[derive(Clone, Copy, Debug)]
pub enum Estimate {
    Unknown,
    AtMost(u32),
    About(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rtt {
    pub samples: Samples,
    /// With [`ONLY_A_BOUND`] set, the server's view of the handshake, which includes the client's pause.
    handshake_us: u32,
    /// By sender: the shortest time from one of its segments to the acknowledgement.
    side_us: [i32; 2],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C, packed(4))]
pub struct Samples {
    pub sum_us: u64,
    pub count: u32,
    pub min_us: u32,
    pub max_us: u32,
}

/// The one segment per direction that is being timed. Its acknowledgement may be stamped first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Probe {
    pub awaits: Awaits,
    /// The end of the segment, which is the number that acknowledges it.
    pub seq: u32,
    time_us: u32,
    /// The low half of the segment's TCP timestamp, or of its echo.
    stamp: u16,
    stamped: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Awaits {
    #[default]
    Nothing,
    Ack,
    Data,
}

impl Default for Rtt {
    fn default() -> Rtt {
        Rtt { samples: Samples::default(), handshake_us: u32::MAX, side_us: [i32::MAX; 2] }
    }
}

impl Samples {
    #[inline]
    pub fn add(&mut self, rtt_us: u32) {
        self.min_us = if self.count == 0 { rtt_us } else { self.min_us.min(rtt_us) };
        self.max_us = self.max_us.max(rtt_us);
        if self.count < u32::MAX {
            self.count += 1;
            self.sum_us = self.sum_us.saturating_add(rtt_us.into());
        }
    }
}

impl Rtt {
    pub fn handshake_us(&self) -> Option<u32> {
        (self.handshake_us < ONLY_A_BOUND).then_some(self.handshake_us)
    }

    pub fn note_handshake(&mut self, rtt_us: u32, at_client: bool) {
        self.handshake_us = self.handshake_us.min(if at_client { rtt_us } else { rtt_us | ONLY_A_BOUND });
    }

    #[inline]
    pub fn side_us(&self, sender: Side) -> Option<i32> {
        Some(self.side_us[sender as usize]).filter(|&us| us != i32::MAX)
    }

    pub fn sum_of_sides_us(&self) -> Option<u32> {
        u32::try_from(i64::from(self.side_us(Side::Low)?) + i64::from(self.side_us(Side::High)?)).ok()
    }

    #[inline]
    pub fn estimate(&self) -> Estimate {
        let sampled_us = if self.samples.count > 0 { self.samples.min_us } else { u32::MAX };
        match sampled_us.min(self.handshake_us) {
            u32::MAX => Estimate::Unknown,
            rtt_us @ ..ONLY_A_BOUND => Estimate::About(rtt_us),
            bound => Estimate::AtMost(bound - ONLY_A_BOUND),
        }
    }

    pub fn forget(&mut self, sender: Side) {
        self.side_us[sender as usize] = i32::MAX;
    }

    /// Takes in one side's time. With the other side's minimum it makes an end-to-end sample, unless it
    /// is of the handshake, which is sampled on one clock.
    #[inline]
    pub fn add_side(&mut self, sender: Side, side_us: i32, of_handshake: bool, may_have_waited: bool) {
        let least_us = &mut self.side_us[sender as usize];
        if may_have_waited && side_us.saturating_sub(*least_us) > MAX_ACK_DELAY_US {
            return;
        }
        *least_us = side_us.min(*least_us);
        if let Some(other_us) = self.side_us(sender.other())
            && let Ok(rtt_us) = u32::try_from(i64::from(side_us) + i64::from(other_us))
            && !of_handshake
        {
            self.samples.add(rtt_us);
        }
    }
}

impl Probe {
    #[inline]
    pub fn of_data(segment: &Segment) -> Probe {
        Probe::new(Awaits::Ack, seq::end(segment), segment.ts_val, segment)
    }

    pub fn of_ack(segment: &Segment) -> Probe {
        Probe::new(Awaits::Data, segment.ack, segment.ts_ecr, segment)
    }

    #[inline]
    fn new(awaits: Awaits, seq: u32, stamp: u32, segment: &Segment) -> Probe {
        let stamped = segment.marks.any(Marks::TIMESTAMPS);
        Probe { awaits, seq, time_us: seq::clock(segment), stamp: stamp as u16, stamped }
    }

    /// How long ago the timed segment came, if `segment` has its end and its timestamp.
    #[inline]
    pub fn age_of(&self, segment: &Segment) -> Option<u32> {
        (self.awaits == Awaits::Ack && self.seq == seq::end(segment) && self.stamp == segment.ts_val as u16)
            .then(|| seq::clock(segment).wrapping_sub(self.time_us))
    }

    /// The time from the data to its acknowledgement, `segment` being whichever of them was awaited.
    /// `None` if the acknowledgement echoes a later transmission.
    #[inline]
    pub fn side_us(&self, segment: &Segment) -> Option<i32> {
        let elapsed_us = past(seq::clock(segment), self.time_us);
        let (sent, echoed, side_us) = match self.awaits {
            Awaits::Data => (segment.ts_val as u16, self.stamp, elapsed_us.wrapping_neg()),
            _ => (self.stamp, segment.ts_ecr as u16, elapsed_us),
        };
        let echoes_later =
            self.stamped && segment.marks.any(Marks::TIMESTAMPS) && echoed.wrapping_sub(sent) as i16 > 0;
        (!echoes_later).then_some(side_us)
    }
}

impl Wire for Rtt {
    #[inline]
    fn put(&self, out: &mut Vec<u8>) {
        let Samples { sum_us, count, min_us, max_us } = self.samples;
        ((sum_us, count), (min_us, max_us)).put(out);
        self.handshake_us.wrapping_add(1).put(out);
        self.side_us(Side::Low).put(out);
        self.side_us(Side::High).put(out);
    }

    fn get(input: &mut Reader) -> Option<Rtt> {
        let ((sum_us, count), (min_us, max_us)) = Wire::get(input)?;
        let samples = Samples { sum_us, count, min_us, max_us };
        let handshake_us = u32::get(input)?.wrapping_sub(1);
        let side_us =
            [Option::<i32>::get(input)?, Option::<i32>::get(input)?].map(|us| us.unwrap_or(i32::MAX));
        Some(Rtt { samples, handshake_us, side_us })
    }
}

impl Wire for Probe {
    #[inline]
    fn put(&self, out: &mut Vec<u8>) {
        (self.awaits as u8 | u8::from(self.stamped) << 2).put(out);
        if self.awaits != Awaits::Nothing {
            (self.seq, (self.time_us, self.stamp)).put(out);
        }
    }

    fn get(input: &mut Reader) -> Option<Probe> {
        let state = u8::get(input)?;
        let awaits = match state & 3 {
            1 => Awaits::Ack,
            2 => Awaits::Data,
            _ => return Some(Probe::default()),
        };
        let (seq, (time_us, stamp)) = Wire::get(input)?;
        Some(Probe { awaits, seq, time_us, stamp, stamped: state & 4 != 0 })
    }
}
