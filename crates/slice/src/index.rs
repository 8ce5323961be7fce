//! Numbers keys in the order in which they first appear.

use std::hash::{BuildHasher, Hasher};
use std::hint::select_unpredictable;

use crosstap_packet::{KeyWords, prefetch};
use foldhash::fast::RandomState;

const MIN_SLOTS: usize = 64;

/// An open-addressed table of run numbers, at most half full, whose slots can be fetched ahead.
/// Its hash is seeded at random against keys chosen to collide; no slice depends on it.
pub struct RunIndex {
    seed: RandomState,
    slots: Vec<Slot>,
    len: usize,
}

/// Empty if `hash` is zero.
#[derive(Clone, Copy, Default)]
struct Slot {
    hash: u32,
    run: u32,
}

impl Default for RunIndex {
    fn default() -> RunIndex {
        RunIndex { seed: RandomState::default(), slots: vec![Slot::default(); MIN_SLOTS], len: 0 }
    }
}

impl RunIndex {
    /// Empties the table, and sizes it for `expected` runs.
    pub fn reset(&mut self, expected: usize) {
        let slots = (2 * expected).next_power_of_two().max(MIN_SLOTS);
        self.slots.clear();
        self.slots.shrink_to(4 * slots);
        self.slots.resize(slots, Slot::default());
        self.len = 0;
    }

    /// Also starts fetching the key's first slot.
    #[inline(always)]
    pub fn hash(&self, key: &KeyWords) -> u32 {
        let mut hasher = self.seed.build_hasher();
        key.numbers().into_iter().for_each(|word| hasher.write_u64(word));
        let hash = hasher.finish() as u32 | 1 << 31;
        prefetch(self.slots.as_ptr().wrapping_add(hash as usize & (self.slots.len() - 1)));
        hash
    }

    /// The run that probably has this hash, or else the next run number.
    #[inline(always)]
    pub fn guess(&self, hash: u32) -> u32 {
        let mask = self.slots.len() - 1;
        let [first, second] = [0, 1].map(|probe| self.slots[(hash as usize + probe) & mask]);
        let second = select_unpredictable(second.hash == hash, second.run, self.len as u32);
        select_unpredictable(first.hash == hash, first.run, second)
    }

    /// The first run with this hash that `matches`. If there is none, the next run number is entered.
    #[inline(always)]
    pub fn find_or_add(&mut self, hash: u32, matches: impl Fn(usize) -> bool) -> usize {
        let mask = self.slots.len() - 1;
        let mut at = hash as usize & mask;
        loop {
            let slot = &mut self.slots[at];
            if slot.hash == hash && matches(slot.run as usize) {
                return slot.run as usize;
            }
            if slot.hash == 0 {
                *slot = Slot { hash, run: self.len as u32 };
                self.len += 1;
                if self.len > mask.div_ceil(2) {
                    self.grow();
                }
                return self.len - 1;
            }
            at = (at + 1) & mask;
        }
    }

    #[cold]
    fn grow(&mut self) {
        let mask = 2 * self.slots.len() - 1;
        let old = std::mem::replace(&mut self.slots, vec![Slot::default(); mask + 1]);
        for slot in old.into_iter().filter(|slot| slot.hash != 0) {
            let mut at = slot.hash as usize & mask;
            while self.slots[at].hash != 0 {
                at = (at + 1) & mask;
            }
            self.slots[at] = slot;
        }
    }
}
