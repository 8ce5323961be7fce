//! What a segment's TCP timestamps (RFC 7323) say about who sent it.

use crosstap_packet::{Flags, Marks, Segment};

use crate::sender::{Sender, Shown};
use crate::seq::{self, after};

/// Timestamps further apart than this are from different clocks: a minute at a tick of 1 µs, 18 hours at 1 ms.
const SAME_CLOCK: u32 = 1 << 26;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Timestamps {
    /// Its own timestamp and its echo are both on the connection's clocks.
    Agree,
    /// Nothing that can be compared disagrees.
    Unknown,
    /// It has timestamps and the connection has none, or the reverse (RFC 7323, section 3.2).
    OtherUse,
    OtherEcho,
    OtherClock,
}

impl Timestamps {
    pub fn of(segment: &Segment, sender: &Sender, peer: &Sender) -> Timestamps {
        let uses = |side: &Sender| side.has(Shown::PLAIN_ACK).then_some(side.has(Shown::TIMESTAMPS));
        let is_stamped = segment.marks.any(Marks::TIMESTAMPS);
        let is_near = |value, side: &Sender| {
            (is_stamped && side.has(Shown::TIMESTAMPS))
                .then(|| seq::distance(value, side.ts_val) <= SAME_CLOCK)
        };
        let echoes = segment.flags.any(Flags::ACK) && segment.ts_ecr != 0;
        match (is_near(segment.ts_val, sender), is_near(segment.ts_ecr, peer).filter(|_| echoes)) {
            (Some(false), _) => Timestamps::OtherClock,
            (_, Some(false)) => Timestamps::OtherEcho,
            (Some(true), Some(true)) => Timestamps::Agree,
            _ if segment.marks.any(Marks::OPTIONS_CUT) || segment.flags.any(Flags::SYN | Flags::RST) => {
                Timestamps::Unknown
            }
            _ if uses(sender).or(uses(peer)) == Some(!is_stamped) => Timestamps::OtherUse,
            _ => Timestamps::Unknown,
        }
    }
}

/// Whether a segment echoes a timestamp that `peer` must have sent after all that the taps showed of it.
pub fn echoes_unseen(segment: &Segment, sender: &Sender, peer: &Sender) -> bool {
    Timestamps::of(segment, sender, peer) == Timestamps::Agree && after(segment.ts_ecr, peer.ts_val)
}
