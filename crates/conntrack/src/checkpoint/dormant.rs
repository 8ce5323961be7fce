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
//! | strays | from version 3 on: the same; then the time that evictions cover without the strays that were alone |

use std::collections::BTreeSet;

use super::coding::{put, put_with_length, take, take_with_length};
use super::filter::{load_filter, put_filter};
use crate::table::dormant::entry::{DormantEntry, take_name};
use crate::table::dormant::{Changes, DormantTable};
use crate::table::hash::KeyHasher;
use crate::track::dormant::Dormant;
use crate::track::state::TrackerState;

impl TrackerState {
    pub(super) fn dormant_bytes_estimate(&self) -> usize {
        let Dormant { established, attempts, strays, evicted_attempts, .. } = &self.dormant;
        let elapsed_us = self.horizon_us.saturating_sub(self.removals.stored_before_us);
        let rewritten = (elapsed_us as f64 / self.rules.idle_timeout_us as f64).min(1.0);
        let of_table = |table: &DormantTable| {
            let stored_bytes = table.page_bytes().saturating_sub(table.changes.added_bytes);
            table.changes.added_bytes
                + table.changes.resumed.len()
                + (stored_bytes as f64 * rewritten) as usize
        };
        128 + of_table(established) + of_table(attempts) + of_table(strays) + evicted_attempts.changed_bytes()
    }

    pub(super) fn put_dormant(&mut self, needed_from_us: u64, out: &mut Vec<u8>) {
        let deleted_us = self.deadline_us(self.horizon_us);
        let Dormant { established, attempts, strays, evicted, evicted_seen_us, evicted_attempts, .. } =
            &mut self.dormant;
        put(out, [*evicted, evicted_seen_us.start, evicted_seen_us.end]);
        put_filter(evicted_attempts, deleted_us, out);
        for table in [established, attempts, strays] {
            let Changes { resumed, evicted_before_us, .. } = std::mem::take(&mut table.changes);
            put(out, [evicted_before_us]);
            put_with_length(out, |out| out.extend_from_slice(&resumed));
            put_with_length(out, |out| table.store_due(needed_from_us, self.horizon_us, out));
        }
        put(out, [self.dormant.evicted_rivals_until_us]);
    }
}

/// The dormant entries that the deltas read so far have made void in all earlier ones.
pub(super) struct GoneDormant<'a> {
    /// By table: those last seen before these times.
    before_us: [u64; 3],
    resumed: BTreeSet<&'a [u8]>,
}

impl<'a> GoneDormant<'a> {
    pub fn new(state: &TrackerState) -> Self {
        GoneDormant { before_us: state.swept_before_us(), resumed: BTreeSet::new() }
    }

    /// Reads the part of the delta that was taken at `stored_us`, in `version`.
    pub fn load(
        &mut self,
        input: &mut &'a [u8],
        stored_us: u64,
        version: u8,
        state: &mut TrackerState,
    ) -> Option<()> {
        if stored_us < state.silent_before_us(state.horizon_us) {
            self.before_us = [u64::MAX; 3];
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
        self.load_table(input, 1, stored_us, &mut dormant.attempts, &state.hasher)?;
        let mut rivals_until_us = until_us;
        if version >= 3 {
            self.load_table(input, 2, stored_us, &mut dormant.strays, &state.hasher)?;
            [rivals_until_us] = take(input)?;
        }
        dormant.evicted_rivals_until_us = dormant.evicted_rivals_until_us.max(rivals_until_us);
        Some(())
    }

    fn load_table(
        &mut self,
        input: &mut &'a [u8],
        kind: usize,
        stored_us: u64,
        table: &mut DormantTable,
        hasher: &KeyHasher,
    ) -> Option<()> {
        let [evicted_before_us] = take(input)?;
        let (mut resumed, mut entries) = (take_with_length(input)?, take_with_length(input)?);
        while !entries.is_empty() {
            let entry = DormantEntry::take(&mut entries)
                .filter(|entry| !entry.is_gone() && entry.last_seen_us() < u64::MAX)?;
            if entry.last_seen_us() >= self.before_us[kind] && !self.resumed.contains(entry.name) {
                table.insert(entry, Some(stored_us), hasher);
            }
        }
        while !resumed.is_empty() {
            self.resumed.insert(take_name(&mut resumed)?);
        }
        self.before_us[kind] = self.before_us[kind].max(evicted_before_us);
        Some(())
    }
}
