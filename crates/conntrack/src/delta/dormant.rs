//! Dormant connections in deltas.
//!
//! They outlive a delta, so each is written again by the very delta that makes the last one to hold it needless.
//! So the deltas that are needed hold each of them exactly once.
//!
//! | part | content |
//! |---|---|
//! | evictions | their number so far, the time that they cover, and the filter of evicted attempts |
//! | established | the time before which earlier deltas' entries are void; those that resumed; the entries |
//! | attempts | the same |

use std::collections::BTreeSet;

use super::coding::{put, put_with_length, take, take_with_length};
use super::filter::{load_filter, put_filter};
use crate::dormant::Dormant;
use crate::dormant::table::{Changes, DormantEntry, DormantTable, UNSTORED};
use crate::hash::KeyHasher;
use crate::state::TrackerState;

impl TrackerState {
    pub(super) fn dormant_bytes_estimate(&self) -> usize {
        let Dormant { established, attempts, evicted_attempts, .. } = &self.dormant;
        let elapsed_us = self.horizon_us.saturating_sub(self.removals.stored_before_us);
        let rewritten = (elapsed_us as f64 / self.rules.idle_timeout_us as f64).min(1.0);
        let of_table = |table: &DormantTable| {
            // About two thirds of an entry's memory are its bytes.
            let stored_bytes = (table.memory_bytes() * 2 / 3).saturating_sub(table.changes.added_bytes);
            table.changes.added_bytes
                + table.changes.resumed.len()
                + (stored_bytes as f64 * rewritten) as usize
        };
        96 + of_table(established) + of_table(attempts) + evicted_attempts.changed_bytes()
    }

    pub(super) fn put_dormant(&mut self, out: &mut Vec<u8>) {
        let (needed_from_us, deleted_us) =
            (self.silent_before_us(self.horizon_us), self.deadline_us(self.horizon_us));
        let Dormant { established, attempts, evicted, evicted_seen_us, evicted_attempts, .. } =
            &mut self.dormant;
        put(out, [*evicted, evicted_seen_us.start, evicted_seen_us.end]);
        put_filter(evicted_attempts, deleted_us, out);
        for table in [established, attempts] {
            let Changes { resumed, evicted_before_us, .. } = std::mem::take(&mut table.changes);
            put(out, [evicted_before_us, resumed.len() as u64]);
            out.extend_from_slice(&resumed);
            let is_due =
                |entry: &DormantEntry| entry.stored_us == UNSTORED || entry.stored_us < needed_from_us;
            put(out, [table.entries().iter().filter(|entry| is_due(entry)).count() as u64]);
            for entry in table.entries_mut().iter_mut().filter(|entry| is_due(entry)) {
                entry.stored_us = self.horizon_us;
                put(out, [entry.last_seen_us]);
                put_with_length(out, |out| out.extend_from_slice(entry.bytes()));
            }
        }
    }
}

/// The dormant entries that the deltas read so far have made void in all earlier ones.
pub(super) struct GoneDormant<'a> {
    /// For established connections and for attempts: those last seen before these times.
    before_us: [u64; 2],
    resumed: BTreeSet<(u64, &'a [u8])>,
}

impl<'a> GoneDormant<'a> {
    pub fn new(state: &TrackerState) -> Self {
        GoneDormant { before_us: state.swept_before_us(), resumed: BTreeSet::new() }
    }

    /// Reads the part of the delta that was taken at `stored_us`.
    pub fn load(&mut self, input: &mut &'a [u8], stored_us: u64, state: &mut TrackerState) -> Option<()> {
        if stored_us < state.silent_before_us(state.horizon_us) {
            self.before_us = [u64::MAX; 2];
        }
        let lifetime_us = state.horizon_us..state.deadline_us(state.horizon_us);
        let dormant = &mut state.dormant;
        let [evicted, from_us, until_us] = take(input)?;
        dormant.evicted = dormant.evicted.max(evicted);
        if until_us > dormant.evicted_seen_us.end {
            dormant.evicted_seen_us = from_us..until_us;
        }
        load_filter(&mut dormant.evicted_attempts, input, lifetime_us, |until_us| until_us)?;
        self.load_table(input, 0, stored_us, &mut dormant.established, &state.hasher)?;
        self.load_table(input, 1, stored_us, &mut dormant.attempts, &state.hasher)
    }

    fn load_table(
        &mut self,
        input: &mut &'a [u8],
        kind: usize,
        stored_us: u64,
        table: &mut DormantTable,
        hasher: &KeyHasher,
    ) -> Option<()> {
        let [evicted_before_us, resumed_bytes] = take(input)?;
        let mut resumed = input.split_off(..usize::try_from(resumed_bytes).ok()?)?;
        for _ in 0..take::<1>(input)?[0] {
            let [last_seen_us] = take(input)?;
            let bytes = take_with_length(input).filter(|bytes| DormantEntry::is_whole(bytes))?;
            let name = &bytes[..DormantEntry::name_len(bytes)];
            if last_seen_us >= self.before_us[kind] && !self.resumed.contains(&(last_seen_us, name)) {
                let mut entry = DormantEntry::new(bytes, last_seen_us);
                entry.stored_us = stored_us;
                table.insert(entry.hash(hasher), entry, hasher);
            }
        }
        while !resumed.is_empty() {
            let name = resumed.split_off(..DormantEntry::name_len(resumed))?;
            self.resumed.insert((take::<1>(&mut resumed)?[0], name));
        }
        self.before_us[kind] = self.before_us[kind].max(evicted_before_us);
        Some(())
    }
}
