//! Exports and books connections as they stand, to keep their deadline while a tap is waited for.
//!
//! An exported connection stays in its table and goes on as if nothing had happened, so its bookings, its siblings
//! and what is remembered of it are those of a run without the wait. Only its records differ. If it has no further
//! packet, it closes without one. If it has, its next record is a `LaterPiece`: what it has done since.

mod piece;
mod stored;

use crosstap_packet::TapId;
use crosstap_record::{PartialReason, Record, Taps};

use self::piece::LaterPiece;
use self::stored::{LaterPieces, Name};
use crate::table::entry::{Compact, Entry, Full, Tracked};
use crate::table::{Store, Stored};
use crate::track::state::{Emit, TrackerState};
use crate::{Output, Tracker};

/// What can wait no longer, in capture time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Due {
    /// The records of connections last seen before this.
    pub records_before_us: u64,
    /// The bookings of packets before this.
    pub bookings_before_us: u64,
}

#[derive(Default)]
pub(crate) struct EarlyExports {
    /// Every open connection last seen before this has been exported as it stands. So an export changes no entry.
    before_us: u64,
    /// The taps that were waited for meanwhile.
    taps: Taps,
    pieces: LaterPieces,
}

impl Tracker {
    /// Exports the records that are `due` with the reason `tap_behind`, naming `taps`, and makes the bookings that
    /// are. Call it right after `advance`. Returns whether there is anything new for a delta.
    pub fn export_due(&mut self, due: Due, taps: &[TapId], out: &mut impl Output) -> bool {
        let state = &mut self.state;
        let due = Due { records_before_us: due.records_before_us.min(state.horizon_us), ..due };
        if state.early.before_us <= state.silent_before_us(state.horizon_us) {
            // All that was exported before has closed.
            state.early.taps.clear();
        }
        add_taps(&mut state.early.taps, taps);
        let before_us = due.records_before_us.max(due.bookings_before_us);
        self.v4.move_brief(before_us, &state.hasher);
        self.v6.move_brief(before_us, &state.hasher);
        let has_news = self.v4.export_due::<Compact>(due, state, out)
            | self.v4.export_due::<Full>(due, state, out)
            | self.v6.export_due::<Compact>(due, state, out)
            | self.v6.export_due::<Full>(due, state, out);
        state.early.before_us = state.early.before_us.max(due.records_before_us);
        has_news
    }
}

impl<const N: usize> Store<N> {
    fn export_due<S: Stored>(&mut self, due: Due, state: &mut TrackerState, out: Emit) -> bool {
        let (table, now_us) = (S::table(&mut self.tables), state.horizon_us);
        let mut has_news = false;
        for slot in S::FIRST_SLOT..table.next_slot() {
            let entry = table.get(slot);
            if (state.early.before_us..due.records_before_us).contains(&entry.conn.last_seen_us()) {
                state.export(entry, out);
                has_news = true;
            }
            if entry.unbooked_since_us().is_some_and(|since_us| since_us < due.bookings_before_us) {
                table.update(slot, |entry| state.book_all(entry, now_us, out));
                has_news = true;
            }
        }
        has_news
    }
}

impl TrackerState {
    /// An open connection's record up to the horizon, with the marks of the outages so far.
    pub fn record_so_far<const N: usize, S: Tracked>(&mut self, entry: &Entry<N, S>) -> Record {
        let mut record = entry.record(self);
        let window = self.silent_before_us(self.exposure_us(&entry.conn, &record))..self.horizon_us;
        if record.resumed_from_us.is_some() {
            self.mark_earlier_taps(&entry.conn, &mut record, window.clone());
        }
        self.mark_hidden_tries(&mut record, window.clone());
        self.outages.with_marks(&mut record, window, Record::clone)
    }

    fn export<const N: usize, S: Tracked>(&mut self, entry: &Entry<N, S>, out: Emit) {
        let mut record = self.record_so_far(entry);
        if let Some(piece) = self.early.pieces.get(&Name::of(entry)) {
            piece.cut_from(&mut record);
        }
        mark(&mut record, &self.early.taps);
        out.record(&record);
    }

    /// Called before a connection takes a packet at `now_us`.
    #[inline]
    pub fn begin_piece<const N: usize, S: Tracked>(&mut self, entry: &Entry<N, S>, now_us: u64) {
        if self.early.has_exported(entry.conn.last_seen_us()) {
            let (name, record) = (Name::of(entry), entry.record(self));
            let piece = LaterPiece::after(&record, self.early.pieces.get(&name), &self.early.taps, now_us);
            self.early.pieces.insert(name, &piece);
        }
    }

    /// Called before `successor` takes over the packets of `entry` at `now_us`, so that none is exported twice.
    pub fn hand_over_piece<const N: usize, S: Tracked, T: Tracked>(
        &mut self,
        entry: &Entry<N, S>,
        successor: &Entry<N, T>,
        now_us: u64,
    ) {
        self.begin_piece(entry, now_us);
        self.begin_piece(successor, now_us);
        let (pieces, names) = (&mut self.early.pieces, [Name::of(entry), Name::of(successor)]);
        if let [None, None] = names.map(|name| pieces.get(&name)) {
            return;
        }
        let [taken, own] =
            names.map(|name| pieces.remove(&name).unwrap_or_else(|| LaterPiece::whole(name.first_seen_us)));
        pieces.insert(names[1], &own.joined_with(taken));
    }
}

impl EarlyExports {
    /// Whether an open connection has been exported with all its packets.
    #[inline]
    pub fn has_exported(&self, last_seen_us: u64) -> bool {
        last_seen_us < self.before_us
    }

    /// True only if nothing of an open connection has been exported.
    #[inline]
    pub fn is_clear_of(&self, last_seen_us: u64) -> bool {
        self.pieces.is_empty() && !self.has_exported(last_seen_us)
    }

    /// Gives the record of a whole entry the marks that its early exports have.
    pub fn mark_exported<const N: usize, S: Tracked>(&self, entry: &Entry<N, S>, record: &mut Record) {
        if self.has_exported(record.last_seen_us) {
            mark(record, &self.taps);
        }
        if let Some(piece) = self.pieces.get(&Name::of(entry)) {
            mark(record, &piece.taps);
        }
    }

    /// Emits what no earlier record holds of an entry that closes with `record`.
    #[inline]
    pub fn close<const N: usize, S: Tracked>(&mut self, entry: &Entry<N, S>, record: &Record, out: Emit) {
        let piece = if self.pieces.is_empty() { None } else { self.pieces.remove(&Name::of(entry)) };
        match piece {
            _ if self.has_exported(record.last_seen_us) => {}
            None => out.record(record),
            Some(piece) => {
                let mut record = record.clone();
                piece.cut_from(&mut record);
                out.record(&record);
            }
        }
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
    taps.extend_from_slice(more);
    taps.sort_unstable();
    taps.dedup();
}
