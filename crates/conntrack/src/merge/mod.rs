//! Groups a step's segments by key, and feeds each key's to its connections in order.
//!
//! `slices` groups the cluster's input, and `packets` that of a single process. This file is what they share:
//! it works through the keys, fetching each one's memory while the keys before it are analysed.

mod interleave;
mod packets;
mod slices;

use crosstap_packet::FlowKey;
use crosstap_tcp::Sighting;

pub use self::packets::PacketScratch;
pub use self::slices::Scratch;
use crate::Tracker;
use crate::siblings::SiblingSet;
use crate::state::Emit;
use crate::table::SlotHint;

/// Keys between two stages of a look-up: page header, entry, the entry's heap blocks, and use.
pub(crate) const STAGE: usize = 10;
/// How many keys ahead index buckets are fetched.
const BUCKETS_AHEAD: usize = 16;
/// Keys between two checks of the budget.
const BUDGET_CHECK_KEYS: usize = 8;

#[derive(Clone, Copy, Default)]
pub(crate) struct LookUp {
    pub hash: u64,
    pub hint: SlotHint,
}

/// Evaluates `$body` with `$store` bound to the store for `$key`'s IP version.
macro_rules! in_store {
    ($tracker:expr, $key:expr, |$store:ident| $body:expr) => {
        match $key {
            FlowKey::V4(_) => {
                let $store = &$tracker.v4;
                $body
            }
            FlowKey::V6(_) => {
                let $store = &$tracker.v6;
                $body
            }
        }
    };
}

impl Tracker {
    #[inline]
    pub(crate) fn hash(&self, key: &FlowKey) -> u64 {
        match key {
            FlowKey::V4(key) => self.state.hasher.hash(key),
            FlowKey::V6(key) => self.state.hasher.hash(key),
        }
    }

    /// Asks the index about all of a step's keys. `parts` gives each one's key and look-up.
    #[inline]
    pub(crate) fn fill_hints<'k, T>(
        &self,
        keys: &mut [T],
        parts: impl Fn(&mut T) -> (&'k FlowKey, &mut LookUp),
    ) {
        for at in 0..keys.len() + BUCKETS_AHEAD {
            if let Some((key, ahead)) = keys.get_mut(at).map(&parts) {
                in_store!(self, key, |store| store.prefetch_index(ahead.hash));
            }
            if let Some((key, due)) = keys.get_mut(at.wrapping_sub(BUCKETS_AHEAD)).map(&parts) {
                due.hint = in_store!(self, key, |store| store.hint(due.hash));
            }
        }
    }

    /// `key` gives the key at each position below `keys`, and none twice. `feed` passes on that key's
    /// segments in (time, tap, position) order. `slots` is working memory.
    #[inline]
    pub(crate) fn absorb_keys<'k>(
        &mut self,
        keys: usize,
        key: impl Fn(usize) -> (&'k FlowKey, LookUp),
        mut feed: impl FnMut(usize, &mut dyn FnMut(&[Sighting])),
        slots: &mut Vec<u32>,
        out: Emit,
    ) {
        for at in 0..keys {
            let ahead = |stages: usize| Some(at + stages * STAGE).filter(|&ahead| ahead < keys).map(&key);
            if let Some((key, LookUp { hash, hint })) = ahead(3) {
                in_store!(self, key, |store| store.prefetch_place(hash, hint));
            }
            if let Some((key, LookUp { hash, hint })) = ahead(2) {
                in_store!(self, key, |store| store.prefetch_entries(hash, hint));
            }
            if let Some((key, LookUp { hint, .. })) = ahead(1) {
                in_store!(self, key, |store| store.prefetch_heap(hint));
            }
            match key(at) {
                (FlowKey::V4(key), look_up) => {
                    let mut siblings =
                        SiblingSet::look_up(&mut self.v4, &mut self.state, out, key, look_up, slots);
                    feed(at, &mut |sightings| siblings.absorb(sightings));
                }
                (FlowKey::V6(key), look_up) => {
                    let mut siblings =
                        SiblingSet::look_up(&mut self.v6, &mut self.state, out, key, look_up, slots);
                    feed(at, &mut |sightings| siblings.absorb(sightings));
                }
            }
            if at % BUDGET_CHECK_KEYS == 0 {
                self.enforce_budget(out);
            }
        }
        self.enforce_budget(out);
    }
}

/// A counting sort that puts keys with similar numbers of packets together. Most keys have few packets and
/// cost mainly mispredicted loop exits, which this order makes predictable. `spare` is working memory.
#[inline]
pub(crate) fn sort_by_shape<T: Copy + Default, const SHAPES: usize>(
    keys: &mut Vec<T>,
    spare: &mut Vec<T>,
    shape: impl Fn(&T) -> usize,
) {
    const MIN_SORTED_KEYS: usize = 32;
    if keys.len() < MIN_SORTED_KEYS {
        return;
    }
    let mut places = [0u32; SHAPES];
    keys.iter().for_each(|key| places[shape(key)] += 1);
    places.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
    spare.resize(keys.len(), T::default());
    for key in &*keys {
        let place = &mut places[shape(key)];
        spare[*place as usize] = *key;
        *place += 1;
    }
    std::mem::swap(keys, spare);
}
