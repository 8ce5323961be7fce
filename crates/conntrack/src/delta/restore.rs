//! Rebuilds a tracker from its deltas.
//!
//! It reads the newest delta first, so it decodes each connection once and never holds one that is gone.

use std::collections::BTreeSet;

use crosstap_tcp::STATE_VERSION;

use super::coding::{Coded, CodedEntry, take, take_key};
use super::dormant::GoneDormant;
use super::filter::load_filter;
use super::{VERSION, outlives_delta};
use crate::Tracker;
use crate::outages::Outage;
use crate::schedule::{Schedule, Timeouts};
use crate::state::TrackerState;
use crate::table::entry::{Compact, Full};
use crate::table::{Store, in_table};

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
        let headers = deltas.iter().map(|delta| Header::read(delta)).collect::<Result<Vec<_>, _>>()?;
        let Some(newest) = headers.last() else { return Ok(tracker) };
        if !headers.is_sorted_by_key(|header| header.horizon_us) {
            return Err(RestoreError::OutOfOrder);
        }
        let state = &mut tracker.state;
        (state.horizon_us, state.clock_us, state.evicted) =
            (newest.horizon_us, newest.clock_us, newest.evicted);
        state.set_timeouts(Timeouts::at(state.timeouts.schedule().clone(), newest.horizon_us));
        state.removals.stored_before_us = newest.clock_us;
        state.outages.begin_round(newest.clock_us);

        let overdue_before_us = state.silent_before_us(newest.horizon_us);
        let mut gone =
            (Gone::before(overdue_before_us), Gone::before(overdue_before_us), GoneDormant::new(state));
        for (age, header) in headers.iter().rev().enumerate() {
            tracker.load(header, age == 0, &mut gone).ok_or(RestoreError::Damaged)?;
        }
        tracker.v4.settle(&tracker.state);
        tracker.v6.settle(&tracker.state);
        Ok(tracker)
    }

    fn load<'a>(
        &mut self,
        header: &Header<'a>,
        is_newest: bool,
        gone: &mut (Gone<12>, Gone<36>, GoneDormant<'a>),
    ) -> Option<()> {
        let (input, state) = (&mut &*header.body, &mut self.state);
        for _ in 0..take::<1>(input)?[0] {
            let [tap, start_us, end_us] = take(input)?;
            if is_newest {
                state
                    .outages
                    .declare(Outage { tap: tap.try_into().ok(), start_us, end_us }, state.horizon_us);
            }
        }
        let lifetime_us = state.horizon_us..state.deadline_us(state.horizon_us);
        let then = state.timeouts.schedule().at(header.horizon_us);
        load_filter(&mut state.filter, input, lifetime_us, |until_us| {
            state.timeouts.moved_deadline_us(until_us, then)
        })?;
        self.v4.load(input, header, &mut gone.0, state)?;
        self.v6.load(input, header, &mut gone.1, state)?;
        if header.version >= 2 {
            gone.2.load(input, header.horizon_us, state)?;
        }
        input.is_empty().then_some(())
    }
}

struct Header<'a> {
    version: u8,
    state_version: u8,
    horizon_us: u64,
    clock_us: u64,
    evicted: u64,
    /// Earlier deltas' compact and full entries are void if they were last seen before these times.
    voids_before_us: [u64; 2],
    body: &'a [u8],
}

impl Header<'_> {
    fn read(mut input: &[u8]) -> Result<Header<'_>, RestoreError> {
        let version = match *input.split_off_first().ok_or(RestoreError::Damaged)? {
            known @ 1..=VERSION => known,
            other => return Err(RestoreError::UnknownVersion(other)),
        };
        let state_version = match *input.split_off_first().ok_or(RestoreError::Damaged)? {
            known @ 1..=STATE_VERSION => known,
            other => return Err(RestoreError::UnknownStateVersion(other)),
        };
        let [horizon_us, clock_us, evicted, compact_us, full_us] =
            take(&mut input).ok_or(RestoreError::Damaged)?;
        Ok(Header {
            version,
            state_version,
            horizon_us,
            clock_us,
            evicted,
            voids_before_us: [compact_us, full_us],
            body: input,
        })
    }
}

/// The entries that the deltas read so far have made void in all earlier ones.
struct Gone<const N: usize> {
    /// For compact and full entries: those last seen before these times.
    before_us: [u64; 2],
    named: BTreeSet<([u8; N], u8)>,
}

impl<const N: usize> Gone<N> {
    fn before(time_us: u64) -> Self {
        Gone { before_us: [time_us; 2], named: BTreeSet::new() }
    }
}

impl<const N: usize> Store<N> {
    fn load(
        &mut self,
        input: &mut &[u8],
        header: &Header,
        gone: &mut Gone<N>,
        state: &mut TrackerState,
    ) -> Option<()> {
        self.load_entries::<Compact>(input, header, gone.before_us[0], &gone.named, state)?;
        self.load_entries::<Full>(input, header, gone.before_us[1], &gone.named, state)?;
        let [bytes] = take(input)?;
        let mut named = input.split_off(..usize::try_from(bytes).ok()?)?;
        while !named.is_empty() {
            gone.named.insert((take_key(&mut named)?, *named.split_off_first()?));
        }
        gone.before_us = [0, 1].map(|form| gone.before_us[form].max(header.voids_before_us[form]));
        Some(())
    }

    fn load_entries<S: Coded>(
        &mut self,
        input: &mut &[u8],
        header: &Header,
        void_before_us: u64,
        void: &BTreeSet<([u8; N], u8)>,
        state: &mut TrackerState,
    ) -> Option<()> {
        /// Entries whose look-ups overlap.
        const BATCH: u64 = 32;
        let [mut left] = take(input)?;
        let mut batch = Vec::new();
        while left > 0 {
            for _ in 0..left.min(BATCH) {
                let coded = CodedEntry::<N>::take(input)?;
                let hash = state.hasher.hash(&coded.key);
                self.prefetch_index(hash);
                batch.push((hash, coded));
                left -= 1;
            }
            batch.iter().for_each(|&(hash, _)| self.prefetch_keys(hash));
            for (hash, coded) in batch.drain(..) {
                if self.holds(&coded.key, hash, coded.sibling_id())
                    || void.contains(&(coded.key, coded.sibling_id()))
                {
                    continue;
                }
                let (mut entry, baseline) = coded.decode::<S>(header.state_version)?;
                if entry.conn.last_seen_us() >= void_before_us {
                    state.outages.note_exposure(entry.conn.exposed_since_us());
                    entry.conn.set_baseline(
                        (!baseline.is_empty()).then(|| state.baselines.add(baseline, state.clock_us)),
                    );
                    self.insert(hash, entry, &state.hasher);
                }
            }
        }
        Some(())
    }

    fn holds(&self, key: &[u8; N], hash: u64, sibling_id: u8) -> bool {
        let mut holds = false;
        self.find(key, hash, |slot| {
            holds |= in_table!(&self.tables, slot, |table| table.get(slot).sibling_id) == sibling_id
        });
        holds
    }

    /// Ends a restore. The loaded entries are in deltas already, so they do not count as changed.
    fn settle(&mut self, state: &TrackerState) {
        self.tables.compact.take_changed(|entry| outlives_delta(entry, state.horizon_us));
        self.tables.full.take_changed(|entry| outlives_delta(entry, state.horizon_us));
    }
}
