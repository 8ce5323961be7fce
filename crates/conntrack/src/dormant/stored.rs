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

use crosstap_timing::CaptureTime;

use super::{Dormant, swept_before_us};
use crate::bytes::{put, put_times, put_with_length, take, take_times, take_with_length};
use crate::schedule::timeline::Timeline;
use crate::table::dormant::entry::{DormantEntry, take_name};
use crate::table::dormant::{Changes, DormantTable};
use crate::table::hash::KeyHasher;

impl Dormant {
    /// Called before a delta that must need no earlier one.
    pub fn forget_stored(&mut self) {
        self.evicted_attempts.forget_stored();
    }

    /// `since_us` is when the last delta was taken.
    pub fn delta_bytes_estimate(&self, since_us: CaptureTime, time: &Timeline) -> usize {
        let Dormant { established, attempts, strays, evicted_attempts, .. } = self;
        let elapsed_us = time.horizon_us().saturating_since(since_us);
        let rewritten = elapsed_us.share_of(time.rules().idle_timeout_us).min(1.0);
        let of_table = |table: &DormantTable| {
            let stored_bytes = table.page_bytes().saturating_sub(table.changes.added_bytes);
            table.changes.added_bytes
                + table.changes.resumed.len()
                + (stored_bytes as f64 * rewritten) as usize
        };
        128 + of_table(established) + of_table(attempts) + of_table(strays) + evicted_attempts.changed_bytes()
    }

    /// Appends its part of a delta, which makes those before `needed_from_us` needless.
    pub fn put(&mut self, needed_from_us: CaptureTime, time: &Timeline, out: &mut Vec<u8>) {
        let Dormant { established, attempts, strays, evicted, evicted_seen_us, evicted_attempts, .. } = self;
        put(out, [*evicted]);
        put_times(out, [evicted_seen_us.start, evicted_seen_us.end]);
        evicted_attempts.put(time.delta_lifetime_us().end, out);
        for table in [established, attempts, strays] {
            let Changes { resumed, evicted_before_us, .. } = std::mem::take(&mut table.changes);
            put_times(out, [evicted_before_us]);
            put_with_length(out, |out| out.extend_from_slice(&resumed));
            put_with_length(out, |out| table.store_due(needed_from_us, time.horizon_us(), out));
        }
        put_times(out, [self.evicted_rivals_until_us]);
    }
}

/// The dormant entries that the deltas read so far have made void in all earlier ones.
pub(crate) struct GoneDormant<'a> {
    /// By table: those last seen before these times.
    before_us: [CaptureTime; 3],
    resumed: BTreeSet<&'a [u8]>,
}

impl<'a> GoneDormant<'a> {
    pub fn new(time: &Timeline) -> Self {
        GoneDormant { before_us: swept_before_us(time), resumed: BTreeSet::new() }
    }

    /// Reads the part of the delta that was taken at `stored_us`, in `version`.
    pub fn load(
        &mut self,
        input: &mut &'a [u8],
        stored_us: CaptureTime,
        version: u8,
        dormant: &mut Dormant,
        time: &Timeline,
    ) -> Option<()> {
        if stored_us < time.silent_before_us(time.horizon_us()) {
            self.before_us = [CaptureTime::MAX; 3];
        }
        let [evicted] = take(input)?;
        let [from_us, until_us] = take_times(input)?;
        dormant.evicted = dormant.evicted.max(evicted);
        if until_us > dormant.evicted_seen_us.end {
            dormant.evicted_seen_us = from_us..until_us;
        }
        dormant.evicted_attempts.load(input, time.delta_lifetime_us(), |until_us| until_us)?;
        self.load_table(input, 0, stored_us, &mut dormant.established, &dormant.hasher)?;
        self.load_table(input, 1, stored_us, &mut dormant.attempts, &dormant.hasher)?;
        let mut rivals_until_us = until_us;
        if version >= 3 {
            self.load_table(input, 2, stored_us, &mut dormant.strays, &dormant.hasher)?;
            [rivals_until_us] = take_times(input)?;
        }
        dormant.evicted_rivals_until_us = dormant.evicted_rivals_until_us.max(rivals_until_us);
        Some(())
    }

    fn load_table(
        &mut self,
        input: &mut &'a [u8],
        kind: usize,
        stored_us: CaptureTime,
        table: &mut DormantTable,
        hasher: &KeyHasher,
    ) -> Option<()> {
        let [evicted_before_us] = take_times(input)?;
        let (mut resumed, mut entries) = (take_with_length(input)?, take_with_length(input)?);
        while !entries.is_empty() {
            let entry = DormantEntry::take(&mut entries)
                .filter(|entry| !entry.is_gone() && entry.last_seen_us() < CaptureTime::MAX)?;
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
