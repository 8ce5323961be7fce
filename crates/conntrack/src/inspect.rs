//! Shows the open connections as they stand, a part at a time, and changes nothing.
//!
//! The tracker may work between two parts. Within a table a connection only moves to a lower place, and between
//! tables only from brief to compact to full. The scan goes the same ways, so it misses no connection that stays
//! open throughout, but may show one twice.

use crosstap_packet::FlowKey;
use crosstap_record::{Ending, Record};
use crosstap_tcp::Connection;

use crate::cpu::prefetch;
use crate::table::ConnectionStore;
use crate::table::entry::{Compact, Entry, Full, Tracked, flow_key};
use crate::track::state::TrackerState;
use crate::track::tracker::Tracker;

/// One call tests so many keys at most.
const KEYS_PER_PART: usize = 4096;
/// Building a record counts as testing so many keys.
const RECORD_COST: usize = 16;
/// Each full entry has its key in a cache line of its own, which is fetched so many entries ahead.
const LOOK_AHEAD: usize = 16;

pub trait Inspector {
    /// Whether the records of this key are worth building.
    fn wants(&self, key: &FlowKey) -> bool;
    /// `name` tells the connection from all others that are open. The ending is `Idle` unless it was seen to end.
    fn take(&mut self, name: (FlowKey, u8), record: Record);
    /// Comes before `take`, for a connection that has all its state.
    fn look_at(&mut self, _: &Connection) {}
}

/// How far a scan has got. The default is its start.
#[derive(Clone, Copy, Debug, Default)]
pub struct ScanCursor {
    /// The brief, compact and full table of IPv4, and then those of IPv6.
    table: u8,
    /// The places from this one on have been read. `None` if none has.
    read_from: Option<usize>,
}

impl Tracker {
    /// Shows `inspector` the next part of the open connections. Returns true once it has been shown all.
    pub fn inspect(&mut self, cursor: &mut ScanCursor, inspector: &mut impl Inspector) -> bool {
        let mut part = ScanPortion { state: &mut self.state, inspector, budget: KEYS_PER_PART };
        while cursor.table < 6 && part.budget > 0 {
            match cursor.table {
                0..3 => part.read(&self.v4, cursor),
                _ => part.read(&self.v6, cursor),
            }
        }
        cursor.table == 6
    }
}

struct ScanPortion<'a, I> {
    state: &'a mut TrackerState,
    inspector: &'a mut I,
    budget: usize,
}

impl<I: Inspector> ScanPortion<'_, I> {
    /// Reads down the cursor's table until that or the budget ends.
    fn read<const N: usize>(&mut self, store: &ConnectionStore<N>, cursor: &mut ScanCursor) {
        let (tables, kind) = (&store.tables, usize::from(cursor.table % 3));
        let places = [store.brief.places(), tables.compact.len(), tables.full.len()][kind];
        let mut place = cursor.read_from.map_or(places, |from| from.min(places));
        while place > 0 && self.budget > 0 {
            (place, self.budget) = (place - 1, self.budget - 1);
            match kind {
                0 => {
                    if let Some((key, half_open)) = store.brief.at(place) {
                        self.show(&self.state.early.brief_entry(key, half_open));
                    }
                }
                1 => self.show(tables.compact.get(Compact::FIRST_SLOT + place as u32)),
                _ => {
                    prefetch(
                        &tables.full.get(Full::FIRST_SLOT + place.saturating_sub(LOOK_AHEAD) as u32).key,
                    );
                    self.show(tables.full.get(Full::FIRST_SLOT + place as u32));
                }
            }
        }
        *cursor = match place {
            0 => ScanCursor { table: cursor.table + 1, read_from: None },
            _ => ScanCursor { read_from: Some(place), ..*cursor },
        };
    }

    fn show<const N: usize, S: Tracked>(&mut self, entry: &Entry<N, S>) {
        let key = flow_key(&entry.key);
        if self.inspector.wants(&key) {
            self.budget = self.budget.saturating_sub(RECORD_COST);
            let mut record = self.state.marks.record_so_far(entry, &self.state.time);
            self.state.early.mark_exported(entry, &mut record);
            // With one direction unseen, a half-closed connection has the ending of one that is over.
            if record.ending == Ending::Fin && entry.conn.read(self.state.time.rules(), Connection::may_go_on)
            {
                record.ending = Ending::Idle;
            }
            entry.conn.connection().into_iter().for_each(|connection| self.inspector.look_at(connection));
            self.inspector.take((key, entry.sibling_id), record);
        }
    }
}
