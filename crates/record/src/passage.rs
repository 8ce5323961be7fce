//! What a direction met on a link: the way between two taps that it crosses one after the other.

use crosstap_packet::TapId;
use smallvec::SmallVec;

/// A direction's links, from its sender on.
pub type Passages = SmallVec<[Passage; 2]>;

/// One direction on one link, since it was last booked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Passage {
    pub up: TapId,
    pub down: TapId,
    /// The packets that entered the link.
    pub packets: u64,
    /// Negative if an earlier count is revised.
    pub lost: i32,
    /// 1 with the direction's first loss here, and -1 if all of it is revised away.
    pub lossy_directions: i8,
    /// One packet's time from tap to tap, each by its own clock.
    pub delay_us: Option<i32>,
    pub fate: Fate,
}

/// What became of the latest packets that passed the upstream tap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Fate {
    Unknown,
    /// They reached the downstream tap.
    Crossed {
        until_us: u64,
    },
    /// They reached neither the downstream tap nor the receiver, however often they were retransmitted.
    Stopped {
        since_us: u64,
    },
    /// They reached the receiver, and the downstream tap did not show them.
    Bypassed,
}

impl Passage {
    pub fn between(up: TapId, down: TapId) -> Passage {
        Passage { up, down, packets: 0, lost: 0, lossy_directions: 0, delay_us: None, fate: Fate::Unknown }
    }
}
