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
use crosstap_record::PartialReasons;
use crosstap_tcp::Rules;

use crate::cpu::{prefetch, same_key};
use crate::table::brief::BriefLog;
use crate::table::entry::{Compact, Entry, Full, Tracked};
use crate::table::hash::KeyHasher;
use crate::table::index::{Hashes, Index};
use crate::table::paged::Table;

/// The open connections of one IP version. `N` is the key's length in bytes: 12 or 36.
///
/// Half-open connections are in the compact table, and move to the full one when they need more state. A
/// slot is a position in either table, and the index finds a key's slots. Brief connections are in neither.
#[derive(Default)]
pub(crate) struct ConnectionStore<const N: usize> {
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
pub(crate) trait InTable: Tracked {
    fn table<const N: usize>(tables: &mut Tables<N>) -> &mut Table<N, Self>;
}

impl InTable for Compact {
    #[inline]
    fn table<const N: usize>(tables: &mut Tables<N>) -> &mut Table<N, Self> {
        &mut tables.compact
    }
}

impl InTable for Full {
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

#[derive(Clone, Copy, Default)]
pub(crate) struct LookUp {
    pub hash: u64,
    pub hint: SlotHint,
}

/// What a removal did to slot numbers: the entry that was at `from` is now at `to`.
#[derive(Clone, Copy)]
pub(crate) struct Moved {
    pub from: u32,
    pub to: u32,
}

impl<const N: usize> ConnectionStore<N> {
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
            SlotHint::Absent => _ = self.brief.prefetch_rows(hash),
            SlotHint::Only(slot) => fetch(slot),
            SlotHint::Several => self.index.candidates(hash, fetch),
        }
    }

    /// The full connection that a key most likely has.
    #[inline]
    pub fn likely_full(&self, hint: SlotHint) -> Option<&Full> {
        let SlotHint::Only(slot) = hint else { return None };
        (!is_compact(slot)).then(|| self.tables.full.try_get(slot)).flatten().map(|entry| &entry.conn)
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
    pub fn insert<S: InTable>(&mut self, hash: u64, entry: Entry<N, S>, hasher: &KeyHasher) -> u32 {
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

    #[inline]
    pub fn remove(&mut self, hash: u64, slot: u32, hasher: &KeyHasher) -> Moved {
        self.index.remove(hash, slot);
        if is_compact(slot) {
            self.vacate::<Compact>(slot, hasher).1
        } else {
            self.vacate::<Full>(slot, hasher).1
        }
    }

    pub fn shrink(&mut self, hasher: &KeyHasher) {
        self.index.shrink(&(&self.tables, hasher));
    }

    /// Takes an entry out of its table, once the index no longer points at it.
    #[inline]
    fn vacate<S: InTable>(&mut self, slot: u32, hasher: &KeyHasher) -> (Entry<N, S>, Moved) {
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
