//! The stored form of a tracker: what changed between two commits.
//!
//! | part | content |
//! |---|---|
//! | versions | one byte for this layout, one for the connections' own |
//! | header | horizon, clock, evictions so far, and the times before which earlier deltas' entries are void |
//! | patches | from version 3 on: see `patches` |
//! | outages | all of them |
//! | skipped tunnels | from version 4 on: all their spans |
//! | clock moves | from version 5 on: all that are kept |
//! | owed time | from version 6 on: all debts |
//! | filter | the generations that changed |
//! | IPv4 | the other changed compact and full entries, whole; from version 3 on the new blocks of `brief`; then key and sibling id of those that left early |
//! | IPv6 | the same |
//! | dormant | from version 2 on: see `dormant` |
//! | early exports | from version 3 on: see `early` |
//! | closed connections | from version 6 on: see `closed` |
//! | late keys | from version 6 on: see `late_keys` |
//! | doubts | from version 7 on: all doubted minutes, and see `provisional` |
//!
//! Numbers are little-endian `u64`, and each list starts with its length. Storage checks for damage;
//! this module only promises not to panic on it.

mod coding;
mod restore;

use crosstap_tcp::STATE_VERSION;
use crosstap_timing::CaptureTime;

use self::coding::{EntryCoding, put_entry};
pub use self::restore::RestoreError;
use crate::bytes::{put, put_times};
use crate::changes::patches::Patches;
use crate::changes::removals::Removals;
use crate::table::ConnectionStore;
use crate::table::arena::Arena;
use crate::table::entry::{Entry, Tracked};
use crate::table::paged::Table;
use crate::track::state::TrackerState;
use crate::track::tracker::Tracker;

/// A restore reads every version from 1 on.
const VERSION: u8 = 7;

impl Tracker {
    /// Switches on the change tracking that [`Tracker::take_delta`] needs. Call it before the first delta.
    pub fn keep_deltas(&mut self) {
        self.keeps_deltas = true;
    }

    /// Shards with different numbers store their connections whole at different times, so that commits are of even size.
    pub fn stagger_deltas(&mut self, shard: u16) {
        self.state.patches.stagger(shard);
    }

    /// Roughly what [`Tracker::take_delta`] would append now.
    pub fn delta_bytes_estimate(&self) -> usize {
        fn entries<const N: usize, S: EntryCoding>(table: &Table<N, S>) -> usize {
            table.changed() * (2 + N + S::TYPICAL_BYTES)
        }
        let TrackerState { time, marks, filter, removals, patches, .. } = &self.state;
        176 + marks.delta_bytes_estimate()
            + marks.closed.delta_bytes_estimate(time.silent_before(time.horizon()))
            + marks.late_keys.delta_bytes_estimate(time.silent_before(time.horizon()))
            + self.state.doubts.stored_bytes()
            + self.state.provisional.delta_bytes_estimate(time.silent_before(time.horizon()))
            + patches.log_bytes()
            + filter.changed_bytes()
            + self.state.dormant.delta_bytes_estimate(removals.start(), time)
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
        self.put_delta(self.state.time.silent_before(self.state.time.horizon()), out);
    }

    /// In place of [`Tracker::take_delta`], appends a delta that needs no earlier one.
    pub fn take_whole_delta(&mut self, out: &mut Vec<u8>) {
        self.end_patches();
        forget_stored(&mut self.v4);
        forget_stored(&mut self.v6);
        self.state.filter.forget_stored();
        self.state.dormant.forget_stored();
        self.put_delta(CaptureTime::MAX, out);
    }

    /// It makes the deltas before `needed_from` needless.
    fn put_delta(&mut self, needed_from: CaptureTime, out: &mut Vec<u8>) {
        assert!(self.keeps_deltas, "keep_deltas comes first");
        out.reserve_exact(self.delta_bytes_estimate());
        let TrackerState {
            time, marks, early, baselines, dormant, filter, evicted, removals, patches, ..
        } = &mut self.state;
        let (horizon, clock) = (time.horizon(), time.clock());
        let removals = std::mem::replace(removals, Removals::since(clock));
        out.extend([VERSION, STATE_VERSION]);
        put_times(out, [horizon, clock]);
        put(out, [*evicted]);
        put_times(out, removals.before());
        patches.put(horizon, time.rules().idle_timeout, out);
        marks.put(out);
        filter.put(time.delta_lifetime().end, out);
        baselines.prefetch();
        put_store(&mut self.v4, &removals, patches, baselines, horizon, out);
        put_store(&mut self.v6, &removals, patches, baselines, horizon, out);
        dormant.put(needed_from, time, out);
        early.put(needed_from, horizon, out);
        marks.closed.put(needed_from, horizon, out);
        marks.late_keys.put(needed_from, horizon, out);
        self.state.doubts.put(out);
        self.state.provisional.put(needed_from, horizon, out);
    }
}

fn forget_stored<const N: usize>(store: &mut ConnectionStore<N>) {
    store.tables.compact.forget_stored();
    store.tables.full.forget_stored();
    store.brief.forget_stored();
}

fn put_store<const N: usize>(
    store: &mut ConnectionStore<N>,
    removals: &Removals,
    patches: &mut Patches,
    baselines: &Arena,
    horizon: CaptureTime,
    out: &mut Vec<u8>,
) {
    put_table(&mut store.tables.compact, patches, baselines, horizon, out);
    put_table(&mut store.tables.full, patches, baselines, horizon, out);
    store.brief.put(horizon, out);
    let removed = removals.named::<N>();
    put(out, [removed.len() as u64]);
    out.extend_from_slice(removed);
}

fn put_table<const N: usize, S: EntryCoding>(
    table: &mut Table<N, S>,
    patches: &mut Patches,
    baselines: &Arena,
    horizon: CaptureTime,
    out: &mut Vec<u8>,
) {
    put(out, [table.changed() as u64]);
    table.take_changed(|entry| {
        put_entry(entry, patches, baselines, out);
        outlives_delta(entry, horizon)
    });
}

/// Whether an entry can still be open when a delta taken at `horizon` is deleted, so that the next delta
/// must repeat it. That is so only if it has a packet beyond the horizon.
fn outlives_delta<const N: usize, S: Tracked>(entry: &Entry<N, S>, horizon: CaptureTime) -> bool {
    entry.conn.last_seen() > horizon
}
