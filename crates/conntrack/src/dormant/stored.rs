//! Dormant connections in deltas.
//!
//! A delta is deleted after an idle timeout, and a dormant connection lasts longer. So the delta that lets an old one
//! be deleted takes over its dormant connections. The deltas that are still needed then hold each exactly once.
//!
//! | part | content |
//! |---|---|
//! | evictions | their number so far, the time that they cover, and the filter of evicted attempts |
//! | established | the time before which earlier deltas' entries are void; those that resumed; the entries |
//! | attempts | the same |
//! | strays | from version 3 on: the same; then the time that evictions cover without the strays that were alone |
//! | overtaken | from version 6 on: the same |
//! | their evictions | from version 7 on: the whole filter, which only a debt keeps |

use std::collections::BTreeSet;

use crosstap_timing::CaptureTime;

use super::{Dormant, swept_before};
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

    /// `since` is when the last delta was taken.
    pub fn delta_bytes_estimate(&self, since: CaptureTime, time: &Timeline) -> usize {
        let evicted_attempts = &self.evicted_attempts;
        let elapsed = time.horizon().saturating_since(since);
        let rewritten = elapsed.share_of(time.rules().idle_timeout).min(1.0);
        let of_table = |table: &DormantTable| {
            let stored_bytes = table.page_bytes().saturating_sub(table.changes.added_bytes);
            table.changes.added_bytes
                + table.changes.resumed.len()
                + (stored_bytes as f64 * rewritten) as usize
        };
        154 + self.all_tables().map(of_table).sum::<usize>()
            + evicted_attempts.changed_bytes()
            + self.evicted_overtaken.memory_bytes()
    }

    /// Appends its part of a delta, which makes those before `needed_from` needless.
    pub fn put(&mut self, needed_from: CaptureTime, time: &Timeline, out: &mut Vec<u8>) {
        let Dormant {
            established, attempts, strays, overtaken, evicted, evicted_seen, evicted_attempts, ..
        } = self;
        put(out, [*evicted]);
        put_times(out, [evicted_seen.start, evicted_seen.end]);
        evicted_attempts.put(time.delta_lifetime().end, out);
        let put_table = |table: &mut DormantTable, out: &mut Vec<u8>| {
            let Changes { resumed, evicted_before, .. } = std::mem::take(&mut table.changes);
            put_times(out, [evicted_before]);
            put_with_length(out, |out| out.extend_from_slice(&resumed));
            put_with_length(out, |out| table.store_due(needed_from, time.horizon(), out));
        };
        [established, attempts, strays].into_iter().for_each(|table| put_table(table, out));
        put_times(out, [self.evicted_rivals_until]);
        put_table(overtaken, out);
        self.evicted_overtaken.forget_stored();
        self.evicted_overtaken.put(CaptureTime::MAX, out);
    }
}

/// The dormant entries that the deltas read so far have made void in all earlier ones.
pub(crate) struct GoneDormant<'a> {
    /// By table: those last seen before these times.
    before: [CaptureTime; 4],
    /// With their tables. Late packets can make a piece that has the name of the one that it resumes.
    resumed: BTreeSet<(usize, &'a [u8])>,
}

impl<'a> GoneDormant<'a> {
    pub fn new(time: &Timeline, settled: CaptureTime) -> Self {
        let [established, attempts, strays] = swept_before(time, settled);
        let before = [established, attempts, strays, time.silent_before(settled)];
        GoneDormant { before, resumed: BTreeSet::new() }
    }

    /// Reads the part of the delta that was taken at `stored`, in `version`.
    pub fn load(
        &mut self,
        input: &mut &'a [u8],
        stored: CaptureTime,
        version: u8,
        dormant: &mut Dormant,
        time: &Timeline,
    ) -> Option<()> {
        if stored < time.silent_before(time.horizon()) {
            self.before = [CaptureTime::MAX; 4];
        }
        let [evicted] = take(input)?;
        let [from, until] = take_times(input)?;
        dormant.evicted = dormant.evicted.max(evicted);
        if until > dormant.evicted_seen.end {
            dormant.evicted_seen = from..until;
        }
        dormant.evicted_attempts.load(input, time.delta_lifetime(), |until| until)?;
        self.load_table(input, 0, stored, &mut dormant.established, &dormant.hasher)?;
        self.load_table(input, 1, stored, &mut dormant.attempts, &dormant.hasher)?;
        let mut rivals_until = until;
        if version >= 3 {
            self.load_table(input, 2, stored, &mut dormant.strays, &dormant.hasher)?;
            [rivals_until] = take_times(input)?;
        }
        if version >= 6 {
            self.load_table(input, 3, stored, &mut dormant.overtaken, &dormant.hasher)?;
        }
        if version >= 7 {
            dormant.evicted_overtaken.load(input, dormant.settled..CaptureTime::MAX, |until| until)?;
        }
        dormant.evicted_rivals_until = dormant.evicted_rivals_until.max(rivals_until);
        Some(())
    }

    fn load_table(
        &mut self,
        input: &mut &'a [u8],
        kind: usize,
        stored: CaptureTime,
        table: &mut DormantTable,
        hasher: &KeyHasher,
    ) -> Option<()> {
        let [evicted_before] = take_times(input)?;
        let (mut resumed, mut entries) = (take_with_length(input)?, take_with_length(input)?);
        while !entries.is_empty() {
            let entry = DormantEntry::take(&mut entries)
                .filter(|entry| !entry.is_gone() && entry.last_seen() < CaptureTime::MAX)?;
            if entry.last_seen() >= self.before[kind] && !self.resumed.contains(&(kind, entry.name)) {
                table.insert(entry, Some(stored), hasher);
            }
        }
        while !resumed.is_empty() {
            self.resumed.insert((kind, take_name(&mut resumed)?));
        }
        self.before[kind] = self.before[kind].max(evicted_before);
        Some(())
    }
}
