//! What a ledger knows of one tap, or of one TTL at a tap.

use crosstap_packet::TapId;

use super::entry::Headers;
use super::volume::Volume;
use crate::seq::SeqNumber;
use crate::stored::{Stored, stored_struct};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Lane {
    pub(super) tap: TapId,
    /// Zero if it is not known yet.
    pub(super) ttl: u8,
    /// The end and the acknowledgement that it has reached.
    pub(super) position: Option<(SeqNumber, SeqNumber)>,
    /// It was in a proven series before the ledger began.
    pub(super) is_proven: bool,
    /// It has joined after the first byte.
    pub(super) is_late: bool,
    pub(super) has_skipped: bool,
    /// Its segments that were the newest in it.
    pub(super) segments: u8,
    /// The unlisted packets that it has not shown.
    pub(super) owed: Debt,
    /// Its packets that are newer than all unlisted ones.
    pub(super) fresh: u32,
    /// Its packets that another lane has shown too.
    pub(super) matched: u32,
    /// Its newest packets whose numbers another lane has shown with other headers.
    pub(super) misfits: u32,
}

stored_struct!(Lane {
    tap,
    ttl,
    position,
    is_proven,
    is_late,
    has_skipped,
    segments,
    owed,
    fresh,
    matched,
    misfits
});

impl Lane {
    /// Moves on past a packet, and returns whether that is its newest. It `is_at_start` if no data precedes it.
    pub(super) fn advance(&mut self, headers: &Headers, is_at_start: bool) -> bool {
        let Some((end, ack)) = &mut self.position else {
            (self.position, self.is_late) = (Some((headers.end, headers.ack)), !is_at_start);
            return true;
        };
        let advances = if headers.len == 0 { headers.ack.is_after(*ack) } else { headers.end.is_after(*end) };
        self.has_skipped |= headers.start().is_after(*end);
        self.segments = self.segments.saturating_add((advances && headers.len > 0).into());
        (*end, *ack) = (end.later(headers.end), ack.later(headers.ack));
        advances
    }

    /// Whether it has shown every byte as far as it has come.
    pub(super) fn is_gapless(&self) -> bool {
        !self.is_late && !self.has_skipped
    }

    pub(super) fn is_ahead_of(&self, other: &Lane) -> bool {
        self.position.zip(other.position).is_some_and(|((own, _), (others, _))| own.is_after(others))
    }
}

/// Packets that are not listed, and whose copies may yet come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Debt {
    pub(super) volume: Volume,
    /// Their lowest sequence number and acknowledgement.
    pub(super) from: (SeqNumber, SeqNumber),
}

stored_struct!(Debt { volume, from });

impl Debt {
    pub(super) fn add(&mut self, headers: &Headers) {
        let (start, ack) = if self.volume.packets == 0 { (headers.start(), headers.ack) } else { self.from };
        self.from = (start.earlier(headers.start()), ack.earlier(headers.ack));
        self.volume = self.volume + Volume { packets: 1, bytes: headers.len.into(), repeats: 0 };
    }

    pub(super) fn may_hold(&self, headers: &Headers) -> bool {
        !self.from.0.is_after(headers.start()) && !self.from.1.is_after(headers.ack)
    }

    pub(super) fn pay(&mut self, volume: Volume) {
        self.volume = self.volume - volume.at_most(self.volume);
    }
}
