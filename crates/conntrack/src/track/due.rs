//! Exports and books the connections that can wait no longer for a tap. See [`crate::marks::early`].

use crosstap_packet::TapId;
use crosstap_record::Output;

use super::outlet::{Emit, Outlet};
use super::state::TrackerState;
use super::tracker::Tracker;
use crate::table::entry::{Compact, Full};
use crate::table::{Store, Stored};

/// What can wait no longer, in capture time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Due {
    /// The records of connections last seen before this.
    pub records_before_us: u64,
    /// The bookings of packets before this.
    pub bookings_before_us: u64,
}

impl Tracker {
    /// Exports the records that are `due` with the reason `tap_behind`, naming `taps`, and makes the bookings that
    /// are. Call it right after `advance`. Returns whether there is anything new for a delta.
    pub fn export_due(&mut self, due: Due, taps: &[TapId], out: &mut impl Output) -> bool {
        let state = &mut self.state;
        let due = Due { records_before_us: due.records_before_us.min(state.time.horizon_us()), ..due };
        state.early.begin_export(taps, &state.time);
        let before_us = due.records_before_us.max(due.bookings_before_us);
        self.v4.move_brief(before_us, &state.hasher);
        self.v6.move_brief(before_us, &state.hasher);
        let has_news = Outlet::with(out, |out| {
            self.v4.export_due::<Compact>(due, state, out)
                | self.v4.export_due::<Full>(due, state, out)
                | self.v6.export_due::<Compact>(due, state, out)
                | self.v6.export_due::<Full>(due, state, out)
        });
        state.early.end_export(due.records_before_us);
        has_news
    }
}

impl<const N: usize> Store<N> {
    fn export_due<S: Stored>(&mut self, due: Due, state: &mut TrackerState, out: Emit) -> bool {
        let (table, now_us) = (S::table(&mut self.tables), state.time.horizon_us());
        let mut has_news = false;
        for slot in S::FIRST_SLOT..table.next_slot() {
            let entry = table.get(slot);
            let last_seen_us = entry.conn.last_seen_us();
            if last_seen_us < due.records_before_us && !state.early.has_exported(last_seen_us) {
                let mut record = state.marks.record_so_far(entry, &state.time);
                state.early.export(entry, &mut record);
                out.push(record);
                has_news = true;
            }
            if entry.unbooked_since_us().is_some_and(|since_us| since_us < due.bookings_before_us) {
                table.update(slot, |entry| state.bookkeeper(out).book_all(entry, now_us));
                has_news = true;
            }
        }
        has_news
    }
}
