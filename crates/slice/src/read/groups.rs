//! Finds the runs that have the same key.

use std::hash::{BuildHasher, Hash};

use foldhash::fast::RandomState;

use crate::RunIndex;

const NONE: u32 = u32::MAX;

/// Whether several of a step's runs may have the same key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Keys {
    Distinct,
    Repeated,
}

/// The runs of each key, as a chain. Keys are in the order of their first runs, so nothing depends on the hashes.
#[derive(Default)]
pub(super) struct Groups {
    /// Each key's first and last run.
    ends: Vec<[u32; 2]>,
    /// For each run, its key's next one.
    next: Vec<u32>,
    index: RunIndex,
    hasher: RandomState,
}

impl Groups {
    /// Groups so many `runs`, given the `key` of each.
    #[inline]
    pub fn find<'a, K: Hash + Eq + 'a>(&mut self, runs: usize, keys: Keys, key: impl Fn(usize) -> &'a K) {
        let Groups { ends, next, index, hasher } = self;
        ends.clear();
        next.clear();
        next.resize(runs, NONE);
        if keys == Keys::Distinct {
            return ends.extend((0..runs as u32).map(|run| [run; 2]));
        }
        index.reset(runs);
        for run in 0..runs {
            let hash = RunIndex::usable(hasher.hash_one(key(run)) as u32);
            let found = index.find_or_add(hash, ends.len(), |group| key(ends[group][0] as usize) == key(run));
            match ends.get_mut(found) {
                Some([_, last]) => next[std::mem::replace(last, run as u32) as usize] = run as u32,
                None => ends.push([run as u32; 2]),
            }
        }
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    /// The runs of a key in order. There are none past the last key.
    #[inline(always)]
    pub fn runs(&self, group: usize) -> impl Iterator<Item = usize> {
        let after = |&run: &u32| Some(self.next[run as usize]).filter(|&run| run != NONE);
        std::iter::successors(self.ends.get(group).map(|ends| ends[0]), after).map(|run| run as usize)
    }

    #[inline(always)]
    pub fn first_run(&self, group: usize) -> usize {
        self.ends[group][0] as usize
    }

    pub fn memory_bytes(&self) -> usize {
        // The index has up to four slots for each run.
        (2 * self.ends.capacity() + 5 * self.next.capacity()) * size_of::<u32>()
    }
}
