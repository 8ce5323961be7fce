//! Works through a step's keys, fetching each one's memory while the keys before it are analysed.

use crosstap_packet::FlowKey;
use crosstap_tcp::Sighting;

use crate::Tracker;
use crate::books::Sink;
use crate::family::Family;

/// Keys between two stages of a look-up: index bucket, entry, the entry's boxes, and use.
pub(crate) const STAGE: usize = 4;
/// Keys between two checks of the budget.
const BUDGET_CHECK_KEYS: usize = 8;

impl Tracker {
    /// `key` gives the key at each position below `keys`, with its hash. `feed` passes on that key's
    /// segments in (time, tap, position) order. `slots` is working memory.
    #[inline]
    pub(crate) fn absorb_keys<'k>(
        &mut self,
        keys: usize,
        key: impl Fn(usize) -> (&'k FlowKey, u64),
        mut feed: impl FnMut(usize, &mut dyn FnMut(&[Sighting])),
        slots: &mut Vec<u32>,
        out: Sink,
    ) {
        // Only hints: an entry may move before its turn.
        let mut likely_slots = [None; STAGE];
        for at in 0..keys {
            let ahead = |stages: usize| Some(at + stages * STAGE).filter(|&ahead| ahead < keys).map(&key);
            match ahead(3) {
                Some((FlowKey::V4(_), hash)) => self.v4.prefetch_index(hash),
                Some((FlowKey::V6(_), hash)) => self.v6.prefetch_index(hash),
                None => {}
            }
            let likely_slot = match ahead(2) {
                Some((FlowKey::V4(_), hash)) => self.v4.prefetch_entries(hash).map(|slot| (slot, false)),
                Some((FlowKey::V6(_), hash)) => self.v6.prefetch_entries(hash).map(|slot| (slot, true)),
                None => None,
            };
            match std::mem::replace(&mut likely_slots[at % STAGE], likely_slot) {
                Some((slot, false)) => self.v4.prefetch_boxes(slot),
                Some((slot, true)) => self.v6.prefetch_boxes(slot),
                None => {}
            }
            match key(at) {
                (FlowKey::V4(key), hash) => {
                    let mut family = Family::look_up(&mut self.v4, &mut self.books, out, key, hash, slots);
                    feed(at, &mut |sightings| family.absorb(sightings));
                }
                (FlowKey::V6(key), hash) => {
                    let mut family = Family::look_up(&mut self.v6, &mut self.books, out, key, hash, slots);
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
