//! Works through a step's keys, fetching each one's memory while the keys before it are analysed.

use crosstap_packet::FlowKey;
use crosstap_tcp::Sighting;

use crate::Tracker;
use crate::books::Emit;
use crate::family::Family;
use crate::store::Forecast;

/// Keys between two stages of a look-up: page header, entry, the entry's boxes, and use.
pub(crate) const STAGE: usize = 10;
/// How many keys ahead index buckets are fetched.
const BUCKETS_AHEAD: usize = 16;
/// Keys between two checks of the budget.
const BUDGET_CHECK_KEYS: usize = 8;

#[derive(Clone, Copy, Default)]
pub(crate) struct LookUp {
    pub hash: u64,
    pub forecast: Forecast,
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
            FlowKey::V4(key) => self.books.hasher.hash(key),
            FlowKey::V6(key) => self.books.hasher.hash(key),
        }
    }

    /// Asks the index about all of a step's keys. `parts` gives each one's key and look-up.
    #[inline]
    pub(crate) fn forecast<'k, T>(
        &self,
        keys: &mut [T],
        parts: impl Fn(&mut T) -> (&'k FlowKey, &mut LookUp),
    ) {
        for at in 0..keys.len() + BUCKETS_AHEAD {
            if let Some((key, ahead)) = keys.get_mut(at).map(&parts) {
                in_store!(self, key, |store| store.prefetch_index(ahead.hash));
            }
            if let Some((key, due)) = keys.get_mut(at.wrapping_sub(BUCKETS_AHEAD)).map(&parts) {
                due.forecast = in_store!(self, key, |store| store.forecast(due.hash));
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
            if let Some((key, LookUp { hash, forecast })) = ahead(3) {
                in_store!(self, key, |store| store.prefetch_place(hash, forecast));
            }
            if let Some((key, LookUp { hash, forecast })) = ahead(2) {
                in_store!(self, key, |store| store.prefetch_entries(hash, forecast));
            }
            if let Some((key, LookUp { forecast, .. })) = ahead(1) {
                in_store!(self, key, |store| store.prefetch_boxes(forecast));
            }
            match key(at) {
                (FlowKey::V4(key), look_up) => {
                    let mut family = Family::look_up(&mut self.v4, &mut self.books, out, key, look_up, slots);
                    feed(at, &mut |sightings| family.absorb(sightings));
                }
                (FlowKey::V6(key), look_up) => {
                    let mut family = Family::look_up(&mut self.v6, &mut self.books, out, key, look_up, slots);
                    feed(at, &mut |sightings| family.absorb(sightings));
                }
            }
            if at % BUDGET_CHECK_KEYS == 0 {
                self.enforce_budget(out);
            }
        }
        self.enforce_budget(out);
    }
}

/// Most keys have a few packets, and cost mainly mispredicted loop ends. Among their like there are fewer.
/// `spare` is working memory.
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
