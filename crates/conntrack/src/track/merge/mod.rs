//! Groups a step's segments by key, and feeds each key's to its connections in order.
//!
//! `slices` groups the cluster's input, and `runs` that of a single process. This file is what they share:
//! it works through the keys, fetching each one's memory while the keys before it are analysed.

mod interleave;
mod runs;
mod slices;

use crosstap_packet::FlowKey;
use crosstap_tcp::Sighting;

pub use self::runs::{Keys, PlainRun, RunScratch};
pub use self::slices::Scratch;
use crate::Tracker;
use crate::table::SlotHint;
use crate::track::siblings::SiblingSet;
use crate::track::state::Emit;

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

/// A key that is kept elsewhere. Where its IP version is known in advance, no branch on that is left.
#[derive(Clone, Copy)]
pub(crate) enum Key<'a> {
    V4(&'a [u8; 12]),
    V6(&'a [u8; 36]),
}

impl<'a> From<&'a FlowKey> for Key<'a> {
    #[inline(always)]
    fn from(key: &'a FlowKey) -> Key<'a> {
        match key {
            FlowKey::V4(key) => Key::V4(key),
            FlowKey::V6(key) => Key::V6(key),
        }
    }
}

/// Evaluates `$body` with `$store` bound to the store for `$key`'s IP version.
macro_rules! in_store {
    ($tracker:expr, $key:expr, |$store:ident| $body:expr) => {
        match $key {
            Key::V4(_) => {
                let $store = &$tracker.v4;
                $body
            }
            Key::V6(_) => {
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

    /// Asks the index about all of a step's keys. `parts` tells whether each is of IPv6, and its look-up.
    #[inline]
    pub(crate) fn fill_hints<T>(&self, keys: &mut [T], parts: impl Fn(&mut T) -> (bool, &mut LookUp)) {
        for at in 0..keys.len() + BUCKETS_AHEAD {
            if let Some((is_v6, &mut LookUp { hash, .. })) = keys.get_mut(at).map(&parts) {
                if is_v6 { self.v6.prefetch_index(hash) } else { self.v4.prefetch_index(hash) }
            }
            if let Some((is_v6, due)) = keys.get_mut(at.wrapping_sub(BUCKETS_AHEAD)).map(&parts) {
                due.hint = if is_v6 { self.v6.hint(due.hash) } else { self.v4.hint(due.hash) };
            }
        }
    }

    /// `key` gives the key at each position below `keys`, and none twice. `feed` passes on that key's
    /// segments in (time, tap, position) order. `slots` is working memory.
    #[inline]
    pub(crate) fn absorb_keys<'k>(
        &mut self,
        keys: usize,
        key: impl Fn(usize) -> (Key<'k>, LookUp),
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
                (Key::V4(key), look_up) => {
                    self.v4.with_patch(key, look_up, &mut self.state, |store, state| {
                        let mut siblings = SiblingSet::look_up(store, state, out, key, look_up, slots);
                        feed(at, &mut |sightings| siblings.absorb(sightings));
                    })
                }
                (Key::V6(key), look_up) => {
                    self.v6.with_patch(key, look_up, &mut self.state, |store, state| {
                        let mut siblings = SiblingSet::look_up(store, state, out, key, look_up, slots);
                        feed(at, &mut |sightings| siblings.absorb(sightings));
                    })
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
