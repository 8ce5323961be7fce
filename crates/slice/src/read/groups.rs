//! Finds the runs that have the same key.

use std::hash::{BuildHasher, Hasher};
use std::hint::select_unpredictable as select;

use crosstap_packet::FlowKey;
use crosstap_packet::batch::SegmentBatch;
use fearless_simd::Simd;
use foldhash::fast::RandomState;

use crate::RunIndex;

const NONE: u32 = u32::MAX;

/// Whether several of a step's runs may have the same key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum KeyUniqueness {
    Distinct,
    Repeated,
}

/// A key whose hash is compiled for its length. `Hash` would call a function for slices of any length.
pub(super) trait GroupKey: Eq {
    fn hash_with(&self, state: &RandomState) -> u64;
}

impl<const N: usize> GroupKey for [u8; N] {
    #[inline(always)]
    fn hash_with(&self, state: &RandomState) -> u64 {
        let (mut hasher, (words, rest)) = (state.build_hasher(), self.as_chunks());
        words.iter().for_each(|&word| hasher.write_u64(u64::from_le_bytes(word)));
        hasher.write_u64(rest.iter().rev().fold(0, |word, &byte| word << u8::BITS | u64::from(byte)));
        hasher.finish()
    }
}

impl GroupKey for FlowKey {
    #[inline(always)]
    fn hash_with(&self, state: &RandomState) -> u64 {
        match self {
            FlowKey::V4(key) => key.hash_with(state),
            FlowKey::V6(key) => key.hash_with(state),
        }
    }
}

/// The runs of each key, as a chain.
///
/// Keys of like shape are put together. Most keys have few packets, and cost the decoder and the analysis mainly
/// mispredicted loop exits, which this order makes predictable. It does not depend on the hashes.
#[derive(Default)]
pub(super) struct Groups {
    groups: Vec<RunGroup>,
    /// Room for sorting them.
    spare: Vec<RunGroup>,
    /// For each run, its key's next one.
    next: Vec<u32>,
    /// Of each run's key, if keys may repeat.
    hashes: Vec<u32>,
    index: RunIndex,
    hasher: RandomState,
}

#[derive(Clone, Copy, Default)]
struct RunGroup {
    first: u32,
    last: u32,
    /// These three saturate.
    runs: u8,
    packets: u8,
    /// The lengths of its runs, as digits.
    lengths: u8,
}

impl RunGroup {
    #[inline(always)]
    fn add(&mut self, run: u32, packets: usize) {
        const DIGITS: u8 = 5;
        let packets = packets.min(u8::MAX.into()) as u8;
        (self.last, self.runs, self.packets) =
            (run, self.runs.saturating_add(1), self.packets.saturating_add(packets));
        self.lengths = self.lengths.saturating_mul(DIGITS).saturating_add(packets.min(DIGITS - 1));
    }

    /// A short key's is the lengths of its runs. A long key's has the top bit, two bits of its runs and five of its length.
    #[inline(always)]
    fn shape(&self) -> usize {
        let long = 0x80 | (self.runs - 1).min(3) << 5 | self.packets >> 3;
        select(usize::from(self.packets) < SegmentBatch::FEWEST_IN_LANES, self.lengths.min(0x7f), long).into()
    }
}

impl Groups {
    /// Groups so many `runs`, given the `key` and the `packets` of each.
    #[inline(always)]
    pub fn find<'a, S: Simd, K: GroupKey + 'a>(
        &mut self,
        simd: S,
        runs: usize,
        keys: KeyUniqueness,
        key: impl Fn(usize) -> &'a K,
        packets: impl Fn(usize) -> usize,
    ) {
        let Groups { groups, next, hashes, index, hasher, .. } = self;
        groups.clear();
        next.clear();
        next.resize(runs, NONE);
        index.reset(if keys == KeyUniqueness::Distinct { 0 } else { runs });
        hashes.clear();
        if keys == KeyUniqueness::Repeated {
            // In a loop of their own, the multiplications overlap.
            hashes.extend((0..runs).map(|run| RunIndex::usable(key(run).hash_with(hasher) as u32)));
        }
        for run in 0..runs {
            let mut found = groups.len();
            if let Some(&hash) = hashes.get(run) {
                let matches = |group: u32| key(groups[group as usize].first as usize) == key(run);
                found = index.find_or_add(simd, hash, found as u32, matches) as usize;
            }
            if let Some(group) = groups.get_mut(found) {
                next[group.last as usize] = run as u32;
                group.add(run as u32, packets(run));
            } else {
                let mut group = RunGroup { first: run as u32, ..RunGroup::default() };
                group.add(run as u32, packets(run));
                groups.push(group);
            }
        }
        self.sort_by_shape();
    }

    fn sort_by_shape(&mut self) {
        const FEWEST_SORTED: usize = 32;
        if self.groups.len() < FEWEST_SORTED {
            return;
        }
        let mut places = [0u32; 1 << u8::BITS];
        self.groups.iter().for_each(|group| places[group.shape()] += 1);
        places.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        self.spare.resize(self.groups.len(), RunGroup::default());
        for group in &self.groups {
            let place = &mut places[group.shape()];
            self.spare[*place as usize] = *group;
            *place += 1;
        }
        std::mem::swap(&mut self.groups, &mut self.spare);
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        self.groups.len()
    }

    /// The runs of a key in order. There are none past the last key.
    #[inline(always)]
    pub fn runs(&self, group: usize) -> impl Iterator<Item = usize> {
        let after = |&run: &u32| Some(self.next[run as usize]).filter(|&run| run != NONE);
        std::iter::successors(self.groups.get(group).map(|group| group.first), after).map(|run| run as usize)
    }

    #[inline(always)]
    pub fn first_run(&self, group: usize) -> usize {
        self.groups[group].first as usize
    }

    pub fn memory_bytes(&self) -> usize {
        // The index has up to four slots for each run.
        6 * self.next.capacity() * size_of::<u32>()
            + (self.groups.capacity() + self.spare.capacity()) * size_of::<RunGroup>()
    }
}
