//! Rebuilds a tracker from its deltas.
//!
//! It reads the newest delta first, so it decodes each connection once and never holds one that is gone.

use std::collections::BTreeSet;

use crosstap_tcp::{HalfOpen, STATE_VERSION};
use crosstap_timing::CaptureTime;

use super::coding::{CodedEntry, EntryCoding, EntrySource, take_key};
use super::{VERSION, outlives_delta};
use crate::booking::doubts::DoubtedMinutes;
use crate::booking::lines::{closes_unswept, next_line};
use crate::bytes::{take, take_times};
use crate::changes::patches::{Patches, SortedPatches, StoredPatches};
use crate::changes::removals::Removals;
use crate::dormant::stored::GoneDormant;
use crate::marks::FeedMarks;
use crate::schedule::Schedule;
use crate::schedule::timeline::Timeline;
use crate::table::brief::BriefLog;
use crate::table::entry::{Compact, Full};
use crate::table::{ConnectionStore, in_table};
use crate::track::state::TrackerState;
use crate::track::tracker::Tracker;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RestoreError {
    #[error("a tracker delta has format version {0}, and this release reads only versions 1 to {VERSION}")]
    UnknownVersion(u8),
    #[error(
        "a tracker delta has connection state of version {0}, and this release reads only versions 1 to {STATE_VERSION}"
    )]
    UnknownStateVersion(u8),
    #[error("a tracker delta is damaged")]
    Damaged,
    #[error("the tracker deltas are not in the order in which they were taken")]
    OutOfOrder,
}

impl Tracker {
    /// Rebuilds a tracker from the deltas that are still needed, oldest first. Its own deltas continue
    /// the series. It has no budget until it is given one.
    pub fn restore(
        rules: impl Into<Schedule>,
        hash_key: [u8; 16],
        deltas: &[&[u8]],
    ) -> Result<Tracker, RestoreError> {
        let mut tracker = Tracker::new(rules, hash_key);
        tracker.keep_deltas();
        let headers = deltas.iter().map(|delta| DeltaHeader::read(delta)).collect::<Result<Vec<_>, _>>()?;
        let Some(newest) = headers.last() else { return Ok(tracker) };
        if !headers.is_sorted_by_key(|header| header.horizon) {
            return Err(RestoreError::OutOfOrder);
        }
        let state = &mut tracker.state;
        state.time = Timeline::at(state.time.schedule().clone(), newest.horizon, newest.clock);
        (state.evicted, state.removals) = (newest.evicted, Removals::since(newest.clock));

        let marks = FeedMarks::take(&mut { newest.body }, newest.version, &state.time, &state.hasher);
        state.marks = marks.ok_or(RestoreError::Damaged)?;

        state.dormant.settle(state.marks.settled(&state.time));

        let overdue_before = state.time.silent_before(newest.horizon);
        let mut gone = (
            Gone::before(overdue_before),
            Gone::before(overdue_before),
            GoneDormant::new(&state.time, state.marks.settled(&state.time)),
        );
        let patches: Vec<_> = headers.iter().filter_map(|header| header.patches).collect();
        let patches = SortedPatches::of(&patches).ok_or(RestoreError::Damaged)?;
        for (age, header) in headers.iter().rev().enumerate() {
            tracker.load(header, age == 0, &patches, &mut gone).ok_or(RestoreError::Damaged)?;
        }
        tracker.v4.settle(gone.0.brief, &mut tracker.state);
        tracker.v6.settle(gone.1.brief, &mut tracker.state);
        tracker.state.early.settle(&tracker.v4, &tracker.v6, &tracker.state.hasher);
        Ok(tracker)
    }

    fn load<'a>(
        &mut self,
        header: &DeltaHeader<'a>,
        is_newest: bool,
        patches: &SortedPatches,
        gone: &mut (Gone<12>, Gone<36>, GoneDormant<'a>),
    ) -> Option<()> {
        let (input, state) = (&mut &*header.body, &mut self.state);
        FeedMarks::take(input, header.version, &state.time, &state.hasher)?;
        let (time, then) = (&state.time, state.time.schedule().at(header.horizon));
        let needed = state.marks.settled(time)..time.delta_lifetime().end;
        state.filter.load(input, needed, |until| time.moved_deadline(until, then))?;
        let numbering = header.patches.as_ref().map(StoredPatches::numbering);
        let mut entries = DeltaEntries { header, patches, numbering };
        self.v4.load(input, &mut entries, &mut gone.0, state)?;
        self.v6.load(input, &mut entries, &mut gone.1, state)?;
        if is_newest {
            state.patches = entries.numbering.unwrap_or_default();
        }
        if header.version >= 2 {
            gone.2.load(input, header.horizon, header.version, &mut state.dormant, &state.time)?;
        }
        if header.version >= 3 {
            state.early.load(input, header.horizon, is_newest)?;
        }
        if header.version >= 6 {
            state.marks.closed.load(input, header.horizon, is_newest)?;
            state.marks.late_keys.load(input, header.horizon)?;
        }
        if header.version >= 7 {
            let doubts = DoubtedMinutes::take(input)?;
            if is_newest {
                state.doubts = doubts;
            }
            state.provisional.load(input, header.horizon)?;
        }
        input.is_empty().then_some(())
    }
}

struct DeltaHeader<'a> {
    version: u8,
    state_version: u8,
    horizon: CaptureTime,
    clock: CaptureTime,
    evicted: u64,
    /// Earlier deltas' compact and full entries are void if they were last seen before these times.
    voids_before: [CaptureTime; 2],
    patches: Option<StoredPatches<'a>>,
    body: &'a [u8],
}

impl DeltaHeader<'_> {
    fn read(mut input: &[u8]) -> Result<DeltaHeader<'_>, RestoreError> {
        let version = match *input.split_off_first().ok_or(RestoreError::Damaged)? {
            known @ 1..=VERSION => known,
            other => return Err(RestoreError::UnknownVersion(other)),
        };
        let state_version = match *input.split_off_first().ok_or(RestoreError::Damaged)? {
            known @ 1..=STATE_VERSION => known,
            other => return Err(RestoreError::UnknownStateVersion(other)),
        };
        let [horizon, clock] = take_times(&mut input).ok_or(RestoreError::Damaged)?;
        let [evicted] = take(&mut input).ok_or(RestoreError::Damaged)?;
        let voids_before = take_times(&mut input).ok_or(RestoreError::Damaged)?;
        let patches =
            (version >= 3).then(|| StoredPatches::take(&mut input, version).ok_or(RestoreError::Damaged));
        Ok(DeltaHeader {
            version,
            state_version,
            horizon,
            clock,
            evicted,
            voids_before,
            patches: patches.transpose()?,
            body: input,
        })
    }
}

/// How to read one delta's entries.
struct DeltaEntries<'a> {
    header: &'a DeltaHeader<'a>,
    patches: &'a SortedPatches<'a>,
    /// Gives each full entry's serial in turn, unless the delta is too old to have any.
    numbering: Option<Patches>,
}

/// The entries that the deltas read so far have made void in all earlier ones.
struct Gone<const N: usize> {
    /// For compact and full entries: those last seen before these times.
    before: [CaptureTime; 2],
    named: BTreeSet<([u8; N], u8)>,
    /// By delta, the brief connections that are not void. They wait until the tables are whole.
    brief: Vec<Vec<([u8; N], HalfOpen)>>,
}

impl<const N: usize> Gone<N> {
    fn before(time: CaptureTime) -> Self {
        Gone { before: [time; 2], named: BTreeSet::new(), brief: Vec::new() }
    }
}

impl<const N: usize> ConnectionStore<N> {
    fn load(
        &mut self,
        input: &mut &[u8],
        entries: &mut DeltaEntries,
        gone: &mut Gone<N>,
        state: &mut TrackerState,
    ) -> Option<()> {
        self.load_entries::<Compact>(input, entries, gone.before[0], &gone.named, state)?;
        self.load_entries::<Full>(input, entries, gone.before[1], &gone.named, state)?;
        if entries.header.version >= 3 {
            let mut kept = Vec::new();
            BriefLog::load(input, entries.header.state_version, |key, half_open| {
                if half_open.last_seen() >= gone.before[0] && !gone.named.contains(&(*key, 0)) {
                    kept.push((*key, half_open));
                }
            })?;
            gone.brief.push(kept);
        }
        let [bytes] = take(input)?;
        let mut named = input.split_off(..usize::try_from(bytes).ok()?)?;
        while !named.is_empty() {
            gone.named.insert((take_key(&mut named)?, *named.split_off_first()?));
        }
        gone.before = [0, 1].map(|form| gone.before[form].max(entries.header.voids_before[form]));
        Some(())
    }

    fn load_entries<S: EntryCoding>(
        &mut self,
        input: &mut &[u8],
        entries: &mut DeltaEntries,
        void_before: CaptureTime,
        void: &BTreeSet<([u8; N], u8)>,
        state: &mut TrackerState,
    ) -> Option<()> {
        /// Entries whose look-ups overlap.
        const BATCH: u64 = 32;
        let [mut left] = take(input)?;
        let (mut batch, baseline) = (Vec::new(), &mut Vec::new());
        while left > 0 {
            for _ in 0..left.min(BATCH) {
                let coded = CodedEntry::<N>::take(input)?;
                let hash = state.hasher.hash(&coded.key);
                self.prefetch_index(hash);
                let numbering = entries.numbering.as_mut().filter(|_| S::IS_NUMBERED);
                batch.push((hash, coded, numbering.and_then(Patches::take_serial)));
                left -= 1;
            }
            batch.iter().for_each(|&(hash, ..)| self.prefetch_keys(hash));
            for (hash, coded, serial) in batch.drain(..) {
                if self.holds(&coded.key, hash, coded.sibling_id())
                    || void.contains(&(coded.key, coded.sibling_id()))
                {
                    continue;
                }
                let patches = serial.map_or(&[][..], |serial| entries.patches.of_entry(serial));
                let (version, flat) = (entries.header.state_version, &mut state.patches.after);
                let mut entry = coded.decode::<S>(&mut EntrySource {
                    key: &coded.key,
                    rules: state.time.rules(),
                    baseline,
                    version,
                    horizon: entries.header.horizon,
                    serial,
                    patches,
                    flat,
                })?;
                if entry.conn.last_seen() >= void_before {
                    state.marks.note_exposure(entry.conn.exposed_since());
                    entry.conn.set_baseline(
                        (!baseline.is_empty())
                            .then(|| state.baselines.add(baseline, next_line(state.time.clock()))),
                    );
                    let slot = self.insert(hash, entry, &state.hasher);
                    if !patches.is_empty() {
                        self.tables.full.mark_patched(slot);
                    }
                }
            }
        }
        Some(())
    }

    /// Skips those that have moved into the tables since, and those that an earlier delta held too.
    fn load_brief(&mut self, brief: &[([u8; N], HalfOpen)], state: &mut TrackerState) {
        const LOOK_AHEAD: usize = 16;
        for (at, (key, half_open)) in brief.iter().enumerate() {
            if let Some(hash) = brief.get(at + LOOK_AHEAD).map(|(key, _)| state.hasher.hash(key)) {
                self.prefetch_indexes(hash);
            }
            let hash = state.hasher.hash(key);
            let mut is_known = self.brief.holds(key, hash);
            self.find(key, hash, |_| is_known = true);
            if !is_known {
                state.marks.note_exposure(half_open.first_seen());
                let is_brief = closes_unswept(half_open.first_seen(), half_open.last_seen(), &state.time);
                if !(is_brief && self.brief.push(key, hash, *half_open, &state.hasher)) {
                    self.insert(hash, state.early.brief_entry(key, *half_open), &state.hasher);
                }
            }
        }
        self.brief.seal();
    }

    fn holds(&self, key: &[u8; N], hash: u64, sibling_id: u8) -> bool {
        let mut holds = false;
        self.find(key, hash, |slot| {
            holds |= in_table!(&self.tables, slot, |table| table.get(slot).sibling_id) == sibling_id
        });
        holds
    }

    /// Ends a restore. The loaded entries are in deltas already, so they do not count as changed.
    fn settle(&mut self, brief: Vec<Vec<([u8; N], HalfOpen)>>, state: &mut TrackerState) {
        for of_delta in brief.into_iter().rev() {
            self.load_brief(&of_delta, state);
        }
        self.brief.mark_stored(state.time.horizon());
        self.tables.compact.take_changed(|entry| outlives_delta(entry, state.time.horizon()));
        self.tables.full.take_changed(|entry| outlives_delta(entry, state.time.horizon()));
    }
}
