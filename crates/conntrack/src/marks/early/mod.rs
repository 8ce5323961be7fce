//! Finishes the connections that releases up to 0.8.0 exported as they stood, while a tap was waited for. Only a restore
//! brings any.
//!
//! An exported connection is still in its table, and goes on as if nothing had happened. If it has no further packet, it
//! closes without a record. If it has, its next record is a `LaterPiece`: what it has done since.

mod piece;
mod stored;

use crosstap_packet::TapId;
use crosstap_record::{PartialReason, PartialScope, Record, Standing, Taps};
use crosstap_tcp::{HalfOpen, Rules};
use crosstap_timing::CaptureTime;

use self::piece::LaterPiece;
use self::stored::{ConnectionName, LaterPieces};
use crate::table::entry::{Compact, Counted, Entry, EntryReasons, Tracked};

#[derive(Default)]
pub(crate) struct EarlyExports {
    /// Every open connection last seen before this has been exported as it stands. So an export changes no entry.
    before: CaptureTime,
    /// The brief connections that began before this are booked, and are all partial or none.
    brief_before: CaptureTime,
    is_brief_partial: bool,
    /// The taps that were waited for meanwhile.
    taps: Taps,
    pieces: LaterPieces,
}

impl EarlyExports {
    #[inline]
    pub fn brief_count(&self) -> (CaptureTime, bool) {
        (self.brief_before, self.is_brief_partial)
    }

    /// The entry that a brief connection would have in the compact table.
    #[inline(always)]
    pub fn brief_entry<const N: usize>(&self, key: &[u8; N], half_open: HalfOpen) -> Entry<N, Compact> {
        let mut entry =
            Entry { key: *key, sibling_id: 0, reasons: EntryReasons::default(), conn: Compact(half_open) };
        if half_open.first_seen() < self.brief_before {
            entry.reasons.set_counted(Counted::As(Standing::of(
                self.is_brief_partial.then_some(PartialScope::OtherTaps),
            )));
        }
        entry
    }

    /// Called before a connection takes a packet at `now`.
    #[inline]
    pub fn begin_piece<const N: usize, S: Tracked>(
        &mut self,
        entry: &Entry<N, S>,
        now: CaptureTime,
        rules: &Rules,
    ) {
        if self.has_exported(entry.conn.last_seen()) {
            let (name, record) = (ConnectionName::of(entry), entry.record(rules));
            let piece = LaterPiece::after(&entry.conn, &record, self.pieces.get(&name), &self.taps, now);
            self.pieces.insert(name, &piece);
        }
    }

    /// Called before `successor` takes over the packets of `entry` at `now`, so that none is exported twice.
    pub fn hand_over_piece<const N: usize, S: Tracked, T: Tracked>(
        &mut self,
        entry: &Entry<N, S>,
        successor: &Entry<N, T>,
        now: CaptureTime,
        rules: &Rules,
    ) {
        self.begin_piece(entry, now, rules);
        self.begin_piece(successor, now, rules);
        let (pieces, names) = (&mut self.pieces, [ConnectionName::of(entry), ConnectionName::of(successor)]);
        if let [None, None] = names.map(|name| pieces.get(&name)) {
            return;
        }
        let [taken, own] =
            names.map(|name| pieces.remove(&name).unwrap_or_else(|| LaterPiece::whole(name.first_seen)));
        pieces.insert(names[1], &own.joined_with(taken));
    }

    /// Whether an open connection has been exported with all its packets.
    #[inline]
    pub fn has_exported(&self, last_seen: CaptureTime) -> bool {
        last_seen < self.before
    }

    /// Whether a connection has had packets since it was first exported.
    #[inline]
    pub fn has_piece<const N: usize, S: Tracked>(&self, entry: &Entry<N, S>) -> bool {
        !self.pieces.is_empty() && self.pieces.contains(&ConnectionName::of(entry))
    }

    /// Gives the record of a whole entry the marks that its early exports have.
    pub fn mark_exported<const N: usize, S: Tracked>(&self, entry: &Entry<N, S>, record: &mut Record) {
        if self.has_exported(record.last_seen) {
            mark(record, &self.taps);
        }
        if let Some(piece) = self.pieces.get(&ConnectionName::of(entry)) {
            mark(record, &piece.taps);
        }
    }

    /// Cuts the `record` of an entry that closes down to what no earlier record holds. False if that is nothing.
    #[inline]
    pub fn close<const N: usize, S: Tracked>(&mut self, entry: &Entry<N, S>, record: &mut Record) -> bool {
        if !self.pieces.is_empty()
            && let Some(piece) = self.pieces.remove(&ConnectionName::of(entry))
        {
            piece.cut_from(&entry.conn, record);
        }
        !self.has_exported(record.last_seen)
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.pieces.memory_bytes()
    }
}

fn mark(record: &mut Record, taps: &[TapId]) {
    record.partial_reasons.insert(PartialReason::TapBehind);
    add_taps(&mut record.missing_taps, taps);
}

fn add_taps(taps: &mut Taps, more: &[TapId]) {
    if taps[..] == *more {
        return;
    }
    *taps = super::joined(taps, more.iter().copied()).into();
}
