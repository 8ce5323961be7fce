//! The stored form of a tracker: what changed between two commits.
//!
//! | part | content |
//! |---|---|
//! | versions | one byte for this layout, one for the connections' own |
//! | header | horizon, clock, evictions so far, and the times before which earlier deltas' entries are void |
//! | patches | from version 3 on: see `patches` |
//! | outages | all of them |
//! | skipped tunnels | from version 4 on: all their spans |
//! | filter | the generations that changed |
//! | IPv4 | the other changed compact and full entries, whole; from version 3 on the new blocks of `brief`; then key and sibling id of those that left early |
//! | IPv6 | the same |
//! | dormant | from version 2 on: see `dormant` |
//! | early exports | from version 3 on: see `early` |
//!
//! Numbers are little-endian `u64`, and each list starts with its length. Storage checks for damage;
//! this module only promises not to panic on it.

pub(crate) mod coding;
mod dormant;
mod filter;
mod patches;
mod removals;
mod restore;

use crosstap_tcp::STATE_VERSION;

use self::coding::{Coded, put, put_entry};
use self::filter::put_filter;
pub(crate) use self::patches::Patches;
pub(crate) use self::removals::Removals;
pub use self::restore::RestoreError;
use crate::Tracker;
use crate::table::Store;
use crate::table::arena::Arena;
use crate::table::entry::{Entry, Tracked};
use crate::table::paged::Table;
use crate::track::state::TrackerState;

/// A restore reads every version from 1 on.
const VERSION: u8 = 4;

impl Tracker {
    /// Switches on the change tracking that [`Tracker::take_delta`] needs. Call it before the first delta.
    pub fn keep_deltas(&mut self) {
        self.keeps_deltas = true;
    }

    /// Roughly what [`Tracker::take_delta`] would append now.
    pub fn delta_bytes_estimate(&self) -> usize {
        fn entries<const N: usize, S: Coded>(table: &Table<N, S>) -> usize {
            table.changed() * (2 + N + S::TYPICAL_BYTES)
        }
        let TrackerState { outages, filter, removals, patches, .. } = &self.state;
        168 + size_of_val(outages.all())
            + size_of_val(outages.tunnels.all())
            + patches.log_bytes()
            + filter.changed_bytes()
            + self.state.dormant_bytes_estimate()
            + self.state.early.delta_bytes_estimate()
            + removals.memory_bytes()
            + self.v4.brief.delta_bytes_estimate()
            + self.v6.brief.delta_bytes_estimate()
            + entries(&self.v4.tables.compact)
            + entries(&self.v4.tables.full)
            + entries(&self.v6.tables.compact)
            + entries(&self.v6.tables.full)
    }

    /// Appends what changed since the last call. Call it right after `advance` or `finish`.
    ///
    /// A delta is needed until the horizon of the newest one is an idle timeout past its own.
    pub fn take_delta(&mut self, out: &mut Vec<u8>) {
        self.put_delta(self.state.silent_before_us(self.state.horizon_us), out);
    }

    /// In place of [`Tracker::take_delta`], appends a delta that needs no earlier one.
    pub fn take_whole_delta(&mut self, out: &mut Vec<u8>) {
        self.end_patches();
        forget_stored(&mut self.v4);
        forget_stored(&mut self.v6);
        let TrackerState { filter, dormant, .. } = &mut self.state;
        let generations = filter.generations.iter_mut().chain(&mut dormant.evicted_attempts.generations);
        generations.for_each(|generation| generation.changed = true);
        self.put_delta(u64::MAX, out);
    }

    /// It makes the deltas before `needed_from_us` needless.
    fn put_delta(&mut self, needed_from_us: u64, out: &mut Vec<u8>) {
        assert!(self.keeps_deltas, "keep_deltas comes first");
        out.reserve_exact(self.delta_bytes_estimate());
        let idle_timeout_us = self.state.rules.idle_timeout_us;
        let deleted_us = self.state.deadline_us(self.state.horizon_us);
        let TrackerState {
            horizon_us, clock_us, outages, filter, removals, patches, baselines, evicted, ..
        } = &mut self.state;
        let removals =
            std::mem::replace(removals, Removals { stored_before_us: *clock_us, ..Removals::default() });
        out.extend([VERSION, STATE_VERSION]);
        put(out, [*horizon_us, *clock_us, *evicted]);
        put(out, removals.before_us);
        patches.put(*horizon_us, idle_timeout_us, out);

        put(out, [outages.all().len() as u64]);
        for outage in outages.all() {
            put(out, [outage.tap.map_or(u64::MAX, u64::from), outage.start_us, outage.end_us]);
        }
        put(out, [outages.tunnels.all().len() as u64]);
        outages.tunnels.all().iter().for_each(|span| put(out, [span.start, span.end]));
        put_filter(filter, deleted_us, out);
        baselines.prefetch();
        put_store(&mut self.v4, &removals.named[0], patches, baselines, *horizon_us, out);
        put_store(&mut self.v6, &removals.named[1], patches, baselines, *horizon_us, out);
        self.state.put_dormant(needed_from_us, out);
        let horizon_us = self.state.horizon_us;
        self.state.early.put(needed_from_us, horizon_us, out);
    }
}

fn forget_stored<const N: usize>(store: &mut Store<N>) {
    store.tables.compact.forget_stored();
    store.tables.full.forget_stored();
    store.brief.forget_stored();
}

fn put_store<const N: usize>(
    store: &mut Store<N>,
    removed: &[u8],
    patches: &mut Patches,
    baselines: &Arena,
    horizon_us: u64,
    out: &mut Vec<u8>,
) {
    put_table(&mut store.tables.compact, patches, baselines, horizon_us, out);
    put_table(&mut store.tables.full, patches, baselines, horizon_us, out);
    store.brief.put(horizon_us, out);
    put(out, [removed.len() as u64]);
    out.extend_from_slice(removed);
}

fn put_table<const N: usize, S: Coded>(
    table: &mut Table<N, S>,
    patches: &mut Patches,
    baselines: &Arena,
    horizon_us: u64,
    out: &mut Vec<u8>,
) {
    put(out, [table.changed() as u64]);
    table.take_changed(|entry| {
        put_entry(entry, patches, baselines, out);
        outlives_delta(entry, horizon_us)
    });
}

/// Whether an entry can still be open when a delta taken at `horizon_us` is deleted, so that the next delta
/// must repeat it. That is so only if it has a packet beyond the horizon.
fn outlives_delta<const N: usize, S: Tracked>(entry: &Entry<N, S>, horizon_us: u64) -> bool {
    entry.conn.last_seen_us() > horizon_us
}
