//! One direction's packets, loss and delay on a *link*: the way between two taps that one packet was seen to cross.

use crosstap_packet::TapId;
use crosstap_timing::CaptureTime;
use smallvec::SmallVec;

use crate::{PartialScope, Record, RttTerms};

/// What a connection adds to the summaries of links.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LinkBooking<'a> {
    /// The connection so far. Its last packet decides the minute.
    pub record: &'a Record,
    /// What each direction met on its links since the last booking: client to server, then server to client.
    pub passages: [Passages; 2],
    pub rtt: RttTerms,
    pub scope: Option<PartialScope>,
}

impl LinkBooking<'_> {
    /// Whether a connection is established and has crossed a link.
    #[inline]
    pub fn concerns(record: &Record) -> bool {
        record.c2s.lost_between_taps.or(record.s2c.lost_between_taps).is_some()
    }
}

/// A direction's links, from its sender on.
pub type Passages = SmallVec<[Passage; 2]>;

/// One direction on one link, since it was last booked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Passage {
    pub up: TapId,
    pub down: TapId,
    /// Only the taps' clocks say which of them is upstream.
    pub is_guessed: bool,
    /// A third tap may stand between them, since only stamps that may jitter put it elsewhere.
    pub is_unsure: bool,
    /// One of them has missed much of the direction.
    pub may_be_sampled: bool,
    /// The packets that entered the link.
    pub packets: u64,
    /// The packets with data or a FIN. Only their loss shows, since only they are sent again.
    pub segments: u64,
    /// Negative if an earlier count is revised.
    pub lost: i32,
    /// Segments lost among taps whose order is unknown, and so perhaps on this link.
    pub maybe_lost: i32,
    /// Loss that the link does not get, since a gap hides whether it lies further on. Negative if it is in `lost` after all.
    pub set_aside: i32,
    /// All the loss that a gap has kept from the link, and that it gets if a stall is proven.
    pub unproven: u32,
    /// Whether such a gap still hides where the direction has stopped.
    pub is_blind: bool,
    /// 1 with the direction's first loss here, and -1 if all of it is revised away.
    pub lossy_directions: i8,
    /// When the direction was last seen stopped on this link, if it was stopped at the last booking. What the
    /// sender has retransmitted since it got through again was lost by that time.
    pub stalled: Option<CaptureTime>,
    /// One packet's time from tap to tap, each by its own clock.
    pub delay_us: Option<i32>,
    /// How much of its TTL a packet loses from tap to tap.
    pub routers: Option<i16>,
    /// The way of the latest packets, if they have reached the downstream tap without showing at the upstream one.
    pub detour: Option<Detour>,
    pub fate: Fate,
    /// Bit n is set if no packet crossed in second n of the booking period, whatever its fate says.
    pub idle_seconds: u16,
    /// From when to when the direction was stopped, if it has got through again since the last booking.
    pub ended_stall: Option<(CaptureTime, CaptureTime)>,
    /// When a packet entered that the downstream tap has not shown, and that has arrived all the same.
    pub unseen: Option<CaptureTime>,
    /// Bytes that arrived and that another tap showed, but the upstream tap did not, and the same for the downstream
    /// one. A tap between two links has them on the first.
    pub missed_bytes: [u64; 2],
    /// The receiver's latest TCP timestamp. Its clock tells hosts apart that share an address.
    pub receiver_timestamp: Option<u32>,
}

/// The way past a tap that has missed much. Either its mirror has dropped the packets, or the route has gone round it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Detour {
    /// The tap before that one.
    pub from: TapId,
    pub routers: Option<i16>,
    pub delay_us: Option<i32>,
}

/// What became of the latest packets that passed the upstream tap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Fate {
    #[default]
    Unknown,
    /// The packets reached the downstream tap.
    Crossed { until: CaptureTime },
    /// The packets reached neither the downstream tap nor the receiver, however often they were retransmitted.
    Stopped { since: CaptureTime },
    /// The packets went on, and the downstream tap did not show them.
    Bypassed,
}

impl Passage {
    pub fn between(up: TapId, down: TapId) -> Passage {
        Passage { up, down, ..Passage::default() }
    }

    /// Whether booking the passage would change any sum.
    pub fn is_news(&self) -> bool {
        self.packets > 0
            || self.lost != 0
            || self.maybe_lost != 0
            || self.fate != Fate::Unknown
            || self.missed_bytes != [0; 2]
    }

    pub fn is_stopped(&self) -> bool {
        matches!(self.fate, Fate::Stopped { .. })
    }

    /// When a stall began that no earlier booking has told of.
    pub fn new_stop(&self) -> Option<CaptureTime> {
        let ongoing = if let Fate::Stopped { since } = self.fate { Some(since) } else { None };
        self.ended_stall.map(|(since, _)| since).or(ongoing).filter(|_| self.stalled.is_none())
    }

    /// Whether a stall caused the loss. The sender's retries prove such a loss, so it counts even while a tap
    /// has a gap. The tap behind a dead link is dark, and so it usually has one.
    pub fn is_of_stall(&self) -> bool {
        self.is_stopped() || self.stalled.is_some()
    }

    /// When the lost segments were sent, if that was before this period.
    pub fn lost_earlier(&self) -> Option<CaptureTime> {
        self.stalled.filter(|_| !self.is_stopped() && self.lost > 0)
    }
}
