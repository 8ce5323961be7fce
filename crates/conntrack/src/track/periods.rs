//! Finds the entries that are due to book: at a line, and before a packet.

use std::collections::VecDeque;

use crosstap_timing::CaptureTime;

use super::outlet::Emit;
use super::state::TrackerState;
use crate::cpu::prefetch;
use crate::table::entry::{Compact, Full, Tracked};
use crate::table::{ConnectionStore, InTable, in_table};

impl<const N: usize> ConnectionStore<N> {
    /// Runs the sweeps of the lines after the horizon, up to `horizon`.
    pub fn book_due(&mut self, horizon: CaptureTime, state: &mut TrackerState, out: Emit) {
        self.book_table::<Compact>(horizon, state, out);
        self.book_table::<Full>(horizon, state, out);
    }

    /// Books what the sweeps have spared, now that a new idle timeout may keep it open for longer.
    pub fn book_spared(&mut self, state: &mut TrackerState, out: Emit) {
        let slots = [
            Compact::FIRST_SLOT..self.tables.compact.next_slot(),
            Full::FIRST_SLOT..self.tables.full.next_slot(),
        ];
        slots
            .into_iter()
            .flatten()
            .for_each(|slot| self.book_earlier(slot, state.time.horizon(), state, out));
    }

    fn book_table<S: InTable>(&mut self, horizon: CaptureTime, state: &mut TrackerState, out: Emit) {
        /// Entries between the fetching of one's heap and its booking.
        const LOOK_AHEAD: usize = 4;
        /// Entries between the fetching of one and the first look at it.
        const SCAN_AHEAD: u32 = 8;
        let (mut slots, mut due) = (S::FIRST_SLOT..S::table(&mut self.tables).next_slot(), VecDeque::new());
        loop {
            let table = S::table(&mut self.tables);
            while due.len() <= LOOK_AHEAD
                && let Some(slot) = slots.next()
            {
                table.try_get(slot + SCAN_AHEAD).into_iter().for_each(prefetch);
                let entry = table.get(slot);
                if entry.sweep_line(state.time.horizon(), &state.time).is_some_and(|line| line <= horizon) {
                    entry.conn.prefetch_heap();
                    due.push_back(slot);
                }
            }
            let Some(slot) = due.pop_front() else { return };
            due.get(1).into_iter().for_each(|&next| table.get(next).conn.prefetch_further_heap());
            self.with_patch_of(Some(slot), state, |store, state| {
                S::table(&mut store.tables)
                    .update(slot, |entry| state.bookkeeper(out).book_lines(entry, horizon));
            });
        }
    }

    /// Books what an entry has from earlier periods, before its key gets a packet at `now`.
    #[inline]
    pub fn book_earlier(&mut self, slot: u32, now: CaptureTime, state: &mut TrackerState, out: Emit) {
        if in_table!(&self.tables, slot, |table| table.get(slot).is_overdue(now)) {
            self.book_overdue(slot, now, state, out);
        }
    }

    #[inline(never)]
    fn book_overdue(&mut self, slot: u32, now: CaptureTime, state: &mut TrackerState, out: Emit) {
        let mut keeper = state.bookkeeper(out);
        in_table!(&mut self.tables, slot, |table| table
            .update(slot, |entry| keeper.book_overdue(entry, now)));
    }

    /// Passes what the entry in `slot` has booked to the full one in `successor`, which takes over its packets.
    pub fn hand_over(
        &mut self,
        slot: u32,
        successor: u32,
        now: CaptureTime,
        state: &mut TrackerState,
        out: Emit,
    ) {
        let mut keeper = state.bookkeeper(out);
        if let Some(booked) = in_table!(&self.tables, slot, |table| keeper.withdraw(table.get(slot), now)) {
            self.tables.full.update(successor, |entry| keeper.inherit(entry, &booked, now));
        }
    }

    /// Gives a full entry that is booked up to date its baseline, before it takes a packet. False if it needs none.
    #[inline]
    pub fn keep_baseline(&mut self, slot: u32, state: &mut TrackerState, out: Emit) -> bool {
        let lacks_it = !self.tables.full.get(slot).has_unbooked();
        if lacks_it {
            self.add_baseline(slot, state, out);
        }
        lacks_it
    }

    #[inline(never)]
    fn add_baseline(&mut self, slot: u32, state: &mut TrackerState, out: Emit) {
        let place = state.bookkeeper(out).keep_baseline(self.tables.full.get(slot));
        if !self.tables.full.is_changed(slot) {
            state.patches.note_implied_baseline(place);
        }
        self.tables.full.update_same_rank(slot, |conn| conn.baseline = Some(place));
    }
}
