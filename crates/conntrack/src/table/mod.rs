//! The connections of one IP version: two tables behind one index.

pub(crate) mod arena;
pub(crate) mod brief;
pub(crate) mod dormant;
pub(crate) mod entry;
pub(crate) mod filter;
pub(crate) mod hash;
pub(crate) mod index;
pub(crate) mod paged;

use crosstap_packet::prefetch_far;
use crosstap_record::{PartialReason, PartialReasons};
use crosstap_tcp::Rules;

use crate::cpu::{prefetch, same_key};
use crate::table::brief::BriefLog;
use crate::table::entry::{Compact, Entry, Full, Tracked, only_reason};
use crate::table::hash::KeyHasher;
use crate::table::index::{Hashes, Index};
use crate::table::paged::{Due, Table};
use crate::track::closer::Closer;
use crate::track::state::{CloseCause, Emit, TrackerState};

/// The open connections of one IP version. `N` is the key's length in bytes: 12 or 36.
///
/// Half-open connections are in the compact table, and move to the full one when they need more state. A
/// slot is a position in either table, and the index finds a key's slots. Brief connections are in neither.
#[derive(Default)]
pub(crate) struct Store<const N: usize> {
    index: Index,
    pub tables: Tables<N>,
    pub brief: BriefLog<N>,
}

#[derive(Default)]
pub(crate) struct Tables<const N: usize> {
    pub compact: Table<N, Compact>,
    pub full: Table<N, Full>,
}

/// Evaluates `$body` with `$table` bound to whichever table holds `$slot`.
macro_rules! in_table {
    ($tables:expr, $slot:expr, |$table:ident| $body:expr) => {
        if $crate::table::is_compact($slot) {
            let $crate::table::Tables { compact: $table, .. } = $tables;
            $body
        } else {
            let $crate::table::Tables { full: $table, .. } = $tables;
            $body
        }
    };
}
pub(crate) use in_table;

#[inline]
pub(crate) fn is_compact(slot: u32) -> bool {
    slot < Full::FIRST_SLOT
}

/// Maps a form of connection state to the table that holds it.
pub(crate) trait Stored: Tracked {
    fn table<const N: usize>(tables: &mut Tables<N>) -> &mut Table<N, Self>;
}

impl Stored for Compact {
    #[inline]
    fn table<const N: usize>(tables: &mut Tables<N>) -> &mut Table<N, Self> {
        &mut tables.compact
    }
}

impl Stored for Full {
    #[inline]
    fn table<const N: usize>(tables: &mut Tables<N>) -> &mut Table<N, Self> {
        &mut tables.full
    }
}

/// The slots that the index had for a hash at the start of a step. Entries may have moved or left since.
#[derive(Clone, Copy, Default)]
pub(crate) enum SlotHint {
    #[default]
    Absent,
    Only(u32),
    Several,
}

/// What a removal did to slot numbers: the entry that was at `from` is now at `to`.
#[derive(Clone, Copy)]
pub(crate) struct Moved {
    pub from: u32,
    pub to: u32,
}

impl<const N: usize> Store<N> {
    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.index.memory_bytes()
            + self.tables.compact.memory_bytes()
            + self.tables.full.memory_bytes()
            + self.brief.memory_bytes()
    }

    pub fn half_open(&self) -> usize {
        self.tables.compact.len() + self.brief.len()
    }

    /// The first stage of a look-up.
    #[inline]
    pub fn prefetch_index(&self, hash: u64) {
        self.index.prefetch(hash);
    }

    #[inline]
    pub fn hint(&self, hash: u64) -> SlotHint {
        let (mut candidates, mut last) = (0, 0);
        self.index.candidates(hash, |slot| (candidates, last) = (candidates + 1, slot));
        match candidates {
            0 => SlotHint::Absent,
            1 => SlotHint::Only(last),
            _ => SlotHint::Several,
        }
    }

    /// Starts loading what is needed to find where a key's entries are, or will go.
    #[inline]
    pub fn prefetch_place(&self, hash: u64, hint: SlotHint) {
        match hint {
            SlotHint::Only(slot) => in_table!(&self.tables, slot, |table| table.prefetch_page(slot)),
            SlotHint::Absent => self.brief.prefetch_index(hash),
            SlotHint::Several => self.index.prefetch(hash),
        }
    }

    #[inline]
    pub fn prefetch_entries(&self, hash: u64, hint: SlotHint) {
        let fetch = |slot| in_table!(&self.tables, slot, |table| table.try_get(slot).map_or((), prefetch));
        match hint {
            SlotHint::Absent => self.brief.prefetch_rows(hash),
            SlotHint::Only(slot) => fetch(slot),
            SlotHint::Several => self.index.candidates(hash, fetch),
        }
    }

    #[inline]
    pub fn prefetch_heap(&self, hint: SlotHint) {
        if let SlotHint::Only(slot) = hint
            && !is_compact(slot)
            && let Some(entry) = self.tables.full.try_get(slot)
        {
            entry.conn.prefetch_heap();
        }
    }

    /// As [`find`](Self::find), for a key that has gained no connection since the `hint`.
    #[inline]
    pub fn find_hinted(&self, key: &[u8; N], hash: u64, hint: SlotHint, mut visit: impl FnMut(u32)) {
        let holds_key = |slot| {
            in_table!(&self.tables, slot, |table| table
                .try_get(slot)
                .is_some_and(|entry| same_key(&entry.key, key)))
        };
        match hint {
            SlotHint::Absent => {}
            SlotHint::Only(slot) if holds_key(slot) => visit(slot),
            _ => self.find(key, hash, visit),
        }
    }

    /// The second stage of a look-up that reads no state.
    pub fn prefetch_keys(&self, hash: u64) {
        self.index.candidates(hash, |slot| prefetch(self.tables.key(slot)));
    }

    /// Visits the slot of every connection on `key`.
    #[inline]
    pub fn find(&self, key: &[u8; N], hash: u64, mut visit: impl FnMut(u32)) {
        self.index.candidates(hash, |slot| {
            if same_key(self.tables.key(slot), key) {
                visit(slot);
            }
        });
    }

    #[inline]
    pub fn insert<S: Stored>(&mut self, hash: u64, entry: Entry<N, S>, hasher: &KeyHasher) -> u32 {
        let slot = S::table(&mut self.tables).next_slot();
        self.index.insert(hash, slot, &(&self.tables, hasher));
        S::table(&mut self.tables).push(entry);
        slot
    }

    /// Gives a compact entry its full state, and returns its new slot.
    pub fn promote(&mut self, hash: u64, slot: u32, hasher: &KeyHasher, rules: &Rules) -> (u32, Moved) {
        let new_slot = self.tables.full.next_slot();
        self.index.replace(hash, slot, new_slot);
        let (Entry { key, sibling_id, reasons, conn: Compact(half_open) }, moved) = self.vacate(slot, hasher);
        self.tables.full.push(Entry { key, sibling_id, reasons, conn: Full::new(half_open.promote(rules)) });
        (new_slot, moved)
    }

    pub fn mark(&mut self, slot: u32, reasons: PartialReasons) {
        in_table!(&mut self.tables, slot, |table| table.update(slot, |entry| entry.reasons.insert(reasons)));
    }

    /// Exports a connection's record and forgets it.
    #[inline]
    pub fn close(&mut self, slot: u32, cause: CloseCause, state: &mut TrackerState, out: Emit) -> Moved {
        let key = *self.tables.key(slot);
        let hash = state.hasher.hash(&key);
        in_table!(&self.tables, slot, |table| state.close(table.get(slot), hash, cause, out));
        let moved = self.remove(hash, slot, &state.hasher);
        if cause == CloseCause::Evicted {
            // Its later packets may join any other connection on its key.
            let mut siblings = Vec::new();
            self.find(&key, hash, |sibling| siblings.push(sibling));
            if !siblings.is_empty() {
                // Then no record begins with them, and nothing would show that it was to be remembered.
                state.note_evicted_attempt(hash, state.clock_us);
            }
            siblings
                .into_iter()
                .for_each(|sibling| self.mark(sibling, only_reason(PartialReason::AfterEviction)));
        }
        moved
    }

    /// Forgets a connection whose packets another one's record will hold.
    pub fn discard(&mut self, hash: u64, slot: u32, state: &mut TrackerState) -> Moved {
        in_table!(&self.tables, slot, |table| state.removals.note(table.get(slot)));
        self.remove(hash, slot, &state.hasher)
    }

    #[inline]
    fn remove(&mut self, hash: u64, slot: u32, hasher: &KeyHasher) -> Moved {
        self.index.remove(hash, slot);
        if is_compact(slot) {
            self.vacate::<Compact>(slot, hasher).1
        } else {
            self.vacate::<Full>(slot, hasher).1
        }
    }

    /// Closes the connections in `due`, which is sorted by descending slot, so that no removal moves
    /// one that is still to come.
    pub fn close_all(&mut self, due: &[Due], closer: &mut Closer, state: &mut TrackerState, out: Emit) {
        const LOOK_AHEAD: usize = 8;
        for (at, &Due { slot, .. }) in due.iter().enumerate() {
            if let Some(ahead) = due.get(at + LOOK_AHEAD) {
                self.prefetch_index(state.hasher.hash(self.tables.key(ahead.slot)));
            }
            // The entries at the table's end are about to move into the holes.
            in_table!(&self.tables, slot, |table| if table.len() > 2 * LOOK_AHEAD {
                prefetch(table.get(table.next_slot() - 2 * LOOK_AHEAD as u32));
                self.prefetch_index(state.hasher.hash(&table.get(table.next_slot() - LOOK_AHEAD as u32).key));
            });
            if is_compact(slot) && closer.take(self.tables.compact.get(slot), state, out) {
                self.remove(state.hasher.hash(self.tables.key(slot)), slot, &state.hasher);
            } else {
                self.close(slot, closer.cause(), state, out);
            }
        }
    }

    /// Closes every connection. That needs no work on the index.
    pub fn close_rest(&mut self, cause: CloseCause, state: &mut TrackerState, out: Emit) {
        self.close_brief(u64::MAX, cause, state, out);
        let Tables { compact, full } = std::mem::take(self).tables;
        let mut closer = Closer::new(cause, out);
        compact.drain(|entry| {
            if !closer.take(entry, state, out) {
                state.close(entry, state.hasher.hash(&entry.key), cause, out);
            }
        });
        closer.flush(out);
        full.drain(|entry| state.close(entry, state.hasher.hash(&entry.key), cause, out));
    }

    pub fn shrink(&mut self, hasher: &KeyHasher) {
        self.index.shrink(&(&self.tables, hasher));
    }

    /// Takes an entry out of its table, once the index no longer points at it.
    #[inline]
    fn vacate<S: Stored>(&mut self, slot: u32, hasher: &KeyHasher) -> (Entry<N, S>, Moved) {
        let table = S::table(&mut self.tables);
        let entry = table.swap_remove(slot);
        let from = table.next_slot();
        if from != slot {
            self.index.replace(hasher.hash(&table.get(slot).key), from, slot);
        }
        (entry, Moved { from, to: slot })
    }
}

impl<const N: usize> Tables<N> {
    #[inline]
    pub fn key(&self, slot: u32) -> &[u8; N] {
        in_table!(self, slot, |table| &table.get(slot).key)
    }
}

impl<const N: usize> Hashes for (&Tables<N>, &KeyHasher) {
    #[inline(always)]
    fn prefetch(&self, slot: u32) {
        let key = self.0.key(slot);
        prefetch_far(&key[0]);
        prefetch_far(&key[N - 1]);
    }

    #[inline(always)]
    fn hash_of(&self, slot: u32) -> u64 {
        self.1.hash(self.0.key(slot))
    }
}
