//! A flight that is resent in smaller segments, because the path MTU has fallen (RFC 1191, section 6.4).
//!
//! Linux sends these *parts* with the timestamp that it last used, so they would pass for copies or for late originals.
//! Their length tells them apart. And they outnumber the packets that were lost, so a part stands for a loss only if a
//! packet that was too big starts in it. The others are [rests](super::rests).

mod merged;
mod observe;

use crosstap_packet::Segment;

use crate::seq::{SegmentExt, SeqNumber, Timestamp};
use crate::stored::{Stored, stored_struct};

/// What an MTU of 576 leaves, less options.
const LEAST_PART_BYTES: u32 = 500;

/// The bytes in `start..end` were sent in segments of `whole` bytes, and are resent in ones of `part`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Recut {
    start: SeqNumber,
    end: SeqNumber,
    whole: u16,
    part: u16,
    /// Where the furthest rest ends that the timing tap has shown, and the furthest that it has shown twice.
    rested: SeqNumber,
    rested_twice: SeqNumber,
    /// The timestamp of the first that came twice. A tap that trails shows older ones for the first time.
    twice_since: Timestamp,
}

stored_struct!(Recut { start, end - start, whole, part, rested - start, rested_twice - start, twice_since });

/// How a segment's bounds compare with those that its bytes were first sent in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cut {
    AsBefore,
    /// It is cut anew, and stands for one earlier packet.
    Part,
    /// It only completes an earlier retransmission.
    Rest,
}

impl Recut {
    fn covers(&self, seq: SeqNumber) -> bool {
        seq - self.start < self.end - self.start
    }

    /// Whether a later segment is resent whole before any rest has come. The first part was then only a short segment.
    fn is_refuted_by(&self, segment: &Segment) -> bool {
        (self.covers(segment.seq()) && self.rested == self.start)
            && (segment.len == self.whole.into() && segment.seq() - self.start >= self.whole.into())
    }

    /// What a segment is that follows `offset` bytes of parts. Those start where a packet did.
    fn place(&self, segment: &Segment, offset: u32) -> Cut {
        let (whole, part) = (u32::from(self.whole), u32::from(self.part));
        let into_packet = offset % whole.max(1);
        let to_next_packet = if into_packet == 0 { 0 } else { whole - into_packet };
        // A short part ends what was sent together, and a last packet that is no longer than a part has passed.
        let stands_for_packet = match segment.len < part {
            true => into_packet + segment.len <= part,
            false => to_next_packet < part && self.end - segment.seq() > to_next_packet + part,
        };
        // A rest that is resent in its turn was itself lost, or is needless.
        let is_again =
            !segment.end().is_after(self.rested_twice) && !self.twice_since.is_after(segment.ts_val());
        if stands_for_packet || is_again { Cut::Part } else { Cut::Rest }
    }
}

/// A frame of old bytes that may hold several segments. An acknowledgement or a SACK's edge inside it shows where one of them ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ResentFrame {
    start: SeqNumber,
    end: SeqNumber,
    /// Its segments have not shrunk if their length lies within these.
    least: u16,
    most: u16,
}

stored_struct!(ResentFrame { start, end - start, least, most });

impl ResentFrame {
    /// Both, if the `new` one continues its full segments. Else the one that is more suspect.
    fn with(self, new: ResentFrame) -> ResentFrame {
        match self.suspicion() {
            [_, false] if new.start == self.end => ResentFrame { end: new.end, ..self },
            own if new.suspicion() > own => new,
            _ => self,
        }
    }

    /// Whether it is surely merged, and whether it is no run of full segments.
    fn suspicion(self) -> [bool; 2] {
        let (len, most) = (self.end - self.start, self.most.into());
        [len > most, !len.is_multiple_of(most)]
    }

    #[inline]
    fn is_shrunk_by(self, edge: SeqNumber) -> bool {
        let (bytes, [least, most]) = (edge - self.start, [self.least, self.most].map(u32::from));
        let counts = || bytes.div_ceil(most.max(1))..=bytes / least.max(1);
        (LEAST_PART_BYTES..self.end - self.start).contains(&bytes)
            && !counts().any(|count| bytes.is_multiple_of(count))
    }
}
