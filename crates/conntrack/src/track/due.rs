//! Exports and books the connections that can wait no longer for a tap. See [`crate::marks::early`].

use crosstap_packet::TapId;
use crosstap_record::{BareShape, PartialReason, PartialReasons, PartialScope, Standing, TrackerOutput};
use crosstap_timing::CaptureTime;

use super::outlet::{Emit, RecordOutlet};
use super::state::TrackerState;
use super::tracker::Tracker;
use crate::cpu::prefetch;
use crate::table::ConnectionStore;
use crate::table::entry::{Compact, Counted, Entry, Full, Tracked};
use crate::table::paged::Table;

/// How many full entries ahead the scan fetches one, and the heap of one that is due.
const ENTRIES_AHEAD: u32 = 12;
const HEAPS_AHEAD: u32 = 5;

/// What can wait no longer, in capture time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Due {
    /// The records of connections last seen before this.
    pub records_before: CaptureTime,
    /// The bookings of packets before this.
    pub bookings_before: CaptureTime,
}

impl Tracker {
    /// Exports the records that are `due` with the reason `tap_behind`, naming `taps`, and makes the bookings that
    /// are. Call it right after `advance`. Returns whether there is anything new for a delta.
    pub fn export_due(&mut self, due: Due, taps: &[TapId], out: &mut impl TrackerOutput) -> bool {
        let state = &mut self.state;
        let due = Due { records_before: due.records_before.min(state.time.horizon()), ..due };
        state.early.begin_export(taps, &state.time);
        let (counted_before, was_partial) = state.early.brief_count();
        let counts_before = due.bookings_before.min(state.time.horizon()).max(counted_before);
        let is_partial =
            state.marks.has_outage(state.time.silent_before(counts_before)..state.time.horizon());
        if is_partial != was_partial {
            self.v4.move_brief(counted_before, state);
            self.v6.move_brief(counted_before, state);
        }
        let usual = Counted::As(Standing::of(is_partial.then_some(PartialScope::OtherTaps)));
        let has_news = RecordOutlet::with(out, |out| {
            self.v4.export_due(due, usual, state, out) | self.v6.export_due(due, usual, state, out)
        });
        state.early.count_brief(counts_before, is_partial);
        state.early.end_export(due.records_before);
        has_news
    }
}

impl Due {
    /// Whether an entry's record is due, and whether its booking is.
    #[inline(always)]
    fn of<const N: usize, S: Tracked>(self, entry: &Entry<N, S>, state: &TrackerState) -> [bool; 2] {
        [
            (state.early.before()..self.records_before).contains(&entry.conn.last_seen()),
            entry.unbooked_since().is_some_and(|since| since < self.bookings_before),
        ]
    }
}

impl<const N: usize> ConnectionStore<N> {
    fn export_due(&mut self, due: Due, usual: Counted, state: &mut TrackerState, out: Emit) -> bool {
        // The log comes last, since it adds to the compact table.
        self.export_due_compact(due, state, out)
            | self.export_due_full(due, state, out)
            | self.export_due_brief(due, usual, state, out)
    }

    /// Those that it books stay in the log if they began before the horizon, and are counted in the `usual` way.
    fn export_due_brief(&mut self, due: Due, usual: Counted, state: &mut TrackerState, out: Emit) -> bool {
        let (mut has_news, mut leaving, now) = (false, Vec::new(), state.time.horizon());
        let since = state.early.before().min(state.early.brief_count().0);
        self.brief.visit(since..due.records_before.max(due.bookings_before), |key, half_open| {
            let mut entry = state.early.brief_entry(key, half_open);
            let parts @ [exports, books] = due.of(&entry, state);
            if !(exports || books) {
                return;
            }
            has_news = true;
            if let Some(counted) = state.export_narrow(&entry, parts, out) {
                entry.reasons.set_counted(counted);
            } else {
                exports.then(|| state.export_early(&entry, out));
                books.then(|| state.bookkeeper(out).book_all(&mut entry, now));
            }
            if books && (entry.reasons.counted() != usual || half_open.first_seen() >= now) {
                leaving.push(entry);
            }
        });
        for entry in leaving {
            let hash = state.hasher.hash(&entry.key);
            self.brief.take(&entry.key, hash);
            self.insert(hash, entry, &state.hasher);
        }
        self.brief.shrink(&state.hasher);
        has_news
    }

    fn export_due_compact(&mut self, due: Due, state: &mut TrackerState, out: Emit) -> bool {
        let (table, mut has_news) = (&mut self.tables.compact, false);
        for slot in Compact::FIRST_SLOT..table.next_slot() {
            table.try_get(slot + 2 * ENTRIES_AHEAD).into_iter().for_each(prefetch);
            let entry = table.get(slot);
            let (parts, counted) = (due.of(entry, state), entry.reasons.counted());
            if parts != [false; 2] {
                match state.export_narrow(entry, parts, out) {
                    Some(now) if now == counted => {}
                    Some(now) => table.update(slot, |entry| entry.reasons.set_counted(now)),
                    None => state.export_wide(table, slot, parts, out),
                }
                has_news = true;
            }
        }
        has_news
    }

    fn export_due_full(&mut self, due: Due, state: &mut TrackerState, out: Emit) -> bool {
        let (table, mut has_news) = (&mut self.tables.full, false);
        for slot in Full::FIRST_SLOT..table.next_slot() {
            table.try_get(slot + ENTRIES_AHEAD).into_iter().for_each(prefetch);
            if let Some(ahead) =
                table.try_get(slot + HEAPS_AHEAD).filter(|ahead| due.of(ahead, state) != [false; 2])
            {
                ahead.conn.prefetch_heap();
            }
            let parts = due.of(table.get(slot), state);
            state.export_wide(table, slot, parts, out);
            has_news |= parts != [false; 2];
        }
        has_news
    }
}

impl TrackerState {
    /// Exports the record and makes the booking of the entry in `slot`, as far as they are due.
    #[inline(always)]
    pub(super) fn export_wide<const N: usize, S: Tracked>(
        &mut self,
        table: &mut Table<N, S>,
        slot: u32,
        [exports, books]: [bool; 2],
        out: Emit,
    ) {
        if exports {
            self.export_early(table.get(slot), out);
        }
        if books {
            let now = self.time.horizon();
            table.update(slot, |entry| self.bookkeeper(out).book_all(entry, now));
        }
    }

    #[inline(never)]
    fn export_early<const N: usize, S: Tracked>(&mut self, entry: &Entry<N, S>, out: Emit) {
        let mut record = self.marks.record_so_far(entry, &self.time);
        self.early.export(entry, &mut record);
        out.push(record);
    }

    /// Does what [`export_wide`](Self::export_wide) would by one narrow row, if it can. Returns how the entry is counted
    /// from now on.
    #[inline]
    pub(super) fn export_narrow<const N: usize>(
        &mut self,
        entry: &Entry<N, Compact>,
        [exports, books]: [bool; 2],
        out: Emit,
    ) -> Option<Counted> {
        let TrackerState { time, marks, early, .. } = self;
        if (exports && early.has_piece(entry)) || (books && !entry.books_all_at_once()) {
            return None;
        }
        let mut bare = entry.bare(time.rules())?;
        let gaps = marks.mark_bare(&mut bare, time.horizon(), time)?;
        bare.shape.partial_reasons.insert(PartialReason::TapBehind);
        // A booking has no use for the reasons, and fewer shapes make longer batches.
        let partial_reasons = if exports { bare.shape.partial_reasons } else { PartialReasons::default() };
        bare.shape =
            BareShape { partial_reasons, is_only_booking: !exports, is_booked: !books, ..bare.shape };
        out.push_narrow(bare, early.missing_taps(gaps));
        Some(if books { Counted::As(Standing::of(bare.shape.scope)) } else { entry.reasons.counted() })
    }
}
