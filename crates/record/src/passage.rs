//! What a direction met on a link: the way between two taps that it crosses one after the other.

use crosstap_packet::TapId;
use smallvec::SmallVec;

use crate::{Direction, PartialScope, Record, RttTerms};

/// What a connection adds to the summaries of links.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LinkBooking<'a> {
    /// The connection so far.
    pub record: &'a Record,
    /// The latest time that it speaks of, which decides the minute.
    pub until_us: u64,
    /// Since the last booking: client to server, then server to client.
    pub passages: [Passages; 2],
    pub packets: [u64; 2],
    pub rtt: RttTerms,
    pub scope: Option<PartialScope>,
}

impl<'a> LinkBooking<'a> {
    /// Whether a connection can say anything about a link. A lone SYN cannot.
    #[inline]
    pub fn concerns(record: &Record) -> bool {
        record.c2s.packets > 1 || record.s2c.packets > 0 || record.c2s.lost_between_taps.is_some()
    }

    /// All of a record at once. It names only each direction's worst link.
    pub fn of(record: &'a Record) -> Option<LinkBooking<'a>> {
        let worst = |direction: &Direction| {
            let ((up, down), lost) = direction.lost_between.zip(direction.lost_between_taps)?;
            let (packets, lossy_directions) = (direction.packets, (lost > 0).into());
            Some(Passage {
                packets,
                lost: lost.cast_signed(),
                lossy_directions,
                ..Passage::between(up, down)
            })
        };
        let directions = [&record.c2s, &record.s2c];
        LinkBooking::concerns(record).then(|| LinkBooking {
            record,
            until_us: record.last_seen_us,
            passages: directions.map(|direction| worst(direction).into_iter().collect()),
            packets: directions.map(|direction| direction.packets),
            rtt: RttTerms::of(record),
            scope: record.partial_scope(),
        })
    }
}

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
