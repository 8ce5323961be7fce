//! What a segment's TCP timestamps (RFC 7323) say about who sent it.

use crosstap_packet::{Flags, Marks, Segment};
use crosstap_timing::ShortMicros;

use crate::connection::{FullState, HalfConnection, SeenFlags};
use crate::seq::{SAME_CLOCK, SegmentExt, Timestamp};

/// Timestamps are only compared within this time, in which the fastest clocks, with a tick of a microsecond,
/// advance by less than [`SAME_CLOCK`].
const COMPARABLE_WITHIN: ShortMicros = ShortMicros::from_secs(60);
/// Timestamps agree if such a clock can have got from one to the other, give or take this many ticks.
const SLACK: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Timestamps {
    /// Its own timestamp and its echo are both on the connection's clocks.
    Agree,
    /// Nothing that can be compared disagrees.
    Unknown,
    /// It has timestamps and the connection has none, or the reverse (RFC 7323, section 3.2).
    OtherUse,
    /// Its TSecr is not from the peer's clock.
    OtherEcho,
    /// Its TSval is not from the sender's clock.
    OtherClock,
}

impl Timestamps {
    pub(super) fn disagree(self) -> bool {
        !matches!(self, Timestamps::Agree | Timestamps::Unknown)
    }
}

impl FullState {
    pub fn timestamps(&self, segment: &Segment) -> Timestamps {
        let (sender, peer) = self.pair(segment.sender);
        let is_stamped = segment.marks.any(Marks::TIMESTAMPS);
        let is_near = |value: Timestamp, side: &HalfConnection| {
            let age = match side.has(SeenFlags::TIMESTAMPS) {
                true => self.silence(side, segment),
                false => segment.time.saturating_since(self.first),
            };
            let distance = value.distance_to(side.ts_val);
            let is_same = u64::from(distance) <= age.as_micros().saturating_add(SLACK);
            let is_comparable = is_stamped
                && value != Timestamp(0)
                && side.ts_val != Timestamp(0)
                && age <= COMPARABLE_WITHIN.widen();
            (is_comparable && (is_same || distance > SAME_CLOCK)).then_some(is_same)
        };
        let uses =
            |side: &HalfConnection| side.has(SeenFlags::PLAIN_ACK).then_some(side.has(SeenFlags::TIMESTAMPS));
        // A SYN only offers timestamps, and a reset need have none.
        let may_differ = segment.marks.any(Marks::OPTIONS_CUT)
            || segment.flags.any(Flags::RST)
            || (is_stamped && !segment.flags.any(Flags::ACK));
        let echo = is_near(segment.ts_ecr(), peer).filter(|_| segment.flags.any(Flags::ACK));
        match (is_near(segment.ts_val(), sender), echo) {
            (Some(false), _) => Timestamps::OtherClock,
            (_, Some(false)) => Timestamps::OtherEcho,
            (Some(true), Some(true)) => Timestamps::Agree,
            _ if !may_differ && uses(sender).or(uses(peer)) == Some(!is_stamped) => Timestamps::OtherUse,
            _ => Timestamps::Unknown,
        }
    }

    /// Until a side shows a timestamp of its own, the first echo of one stands in for its clock.
    #[inline]
    pub fn note_echo(&mut self, segment: &Segment) {
        let (sender, peer) = self.pair(segment.sender);
        if let Some(echo) = first_echo(segment, sender, peer) {
            self.halves[segment.sender.other() as usize].ts_val = echo;
        }
    }
}

#[inline]
pub fn first_echo(segment: &Segment, sender: &HalfConnection, peer: &HalfConnection) -> Option<Timestamp> {
    let is_first =
        !sender.has(SeenFlags::PLAIN_ACK | SeenFlags::TIMESTAMPS) && !peer.has(SeenFlags::TIMESTAMPS);
    let is_believed = segment.flags.any(Flags::ACK) && !segment.flags.any(Flags::RST);
    (is_first && is_believed && segment.marks.any(Marks::TIMESTAMPS)).then_some(segment.ts_ecr())
}

/// Whether a segment echoes a timestamp that `peer` must have sent after all that the taps showed of it.
pub fn echoes_unseen(segment: &Segment, peer: &HalfConnection) -> bool {
    segment.marks.any(Marks::TIMESTAMPS)
        && peer.has(SeenFlags::TIMESTAMPS)
        && segment.ts_ecr().is_after(peer.ts_val)
        && segment.ts_ecr().distance_to(peer.ts_val) <= SAME_CLOCK
}
