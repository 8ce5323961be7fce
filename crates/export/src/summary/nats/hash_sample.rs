//! A sample that different nodes take alike: the items whose hash is below a bound, which halves whenever the sample is
//! full. So samples merge, items with one hash stay together, and a small sample is of everything.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::summary::NameId;

/// Enough to keep a full sample's hashes apart after 20 halvings, as over a month at full load.
const HASH_BITS: u32 = 56;

/// An item of a sample. Its fields and their order are part of the file format.
pub trait Sampled: Copy + Ord + Serialize + DeserializeOwned {
    /// The most that a merged sample has.
    const MOST_MERGED: usize;

    fn renamed(self, name: &mut impl FnMut(NameId) -> NameId) -> Self;
}

pub struct HashSample<T> {
    halvings: u32,
    items: Vec<(u64, T)>,
}

impl<T> Default for HashSample<T> {
    fn default() -> Self {
        HashSample { halvings: 0, items: Vec::new() }
    }
}

impl<T: Sampled> HashSample<T> {
    /// Only the `hash`'s highest bits need to be well mixed. The sample keeps to `most` items.
    #[inline(always)]
    pub fn add(&mut self, hash: u64, most: usize, item: impl FnOnce() -> T) {
        let hash = hash >> (u64::BITS - HASH_BITS);
        if holds(hash, self.halvings) {
            self.items.push((hash, item()));
            self.limit(most);
        }
    }

    fn limit(&mut self, most: usize) {
        while self.items.len() > most {
            self.halve_to(self.halvings + 1);
        }
    }

    fn halve_to(&mut self, halvings: u32) {
        if halvings > self.halvings {
            self.halvings = halvings;
            self.items.retain(|&(hash, _)| holds(hash, halvings));
        }
    }

    /// `name` turns the other's names into this one's.
    pub fn merge(&mut self, other: &HashSample<T>, mut name: impl FnMut(NameId) -> NameId) {
        self.halve_to(other.halvings);
        let held = other.items.iter().filter(|&&(hash, _)| holds(hash, self.halvings));
        self.items.extend(held.map(|&(hash, item)| (hash, item.renamed(&mut name))));
        self.limit(T::MOST_MERGED);
    }

    pub fn sorted(&self) -> Vec<(u64, T)> {
        let mut items = self.items.clone();
        items.sort_unstable();
        items
    }

    /// Each item has the step from the last hash to its own. `place` gives a name's number in the file.
    pub fn encode(&self, mut place: impl FnMut(NameId) -> NameId) -> postcard::Result<Vec<u8>> {
        if self.items.is_empty() && self.halvings == 0 {
            return Ok(Vec::new());
        }
        let mut last = 0;
        let step =
            |(hash, item): (u64, T)| (hash - std::mem::replace(&mut last, hash), item.renamed(&mut place));
        postcard::to_stdvec(&(self.halvings, Vec::from_iter(self.sorted().into_iter().map(step))))
    }

    pub fn add_encoded(&mut self, bytes: &[u8], name: impl FnMut(NameId) -> NameId) -> postcard::Result<()> {
        if !bytes.is_empty() {
            let (halvings, mut items): (u32, Vec<(u64, T)>) = postcard::from_bytes(bytes)?;
            let mut last = 0u64;
            for (hash, _) in &mut items {
                last = last.wrapping_add(*hash);
                *hash = last;
            }
            self.merge(&HashSample { halvings, items }, name);
        }
        Ok(())
    }

    pub fn memory_bytes(&self) -> usize {
        self.items.capacity() * size_of::<(u64, T)>()
    }
}

#[inline(always)]
fn holds(hash: u64, halvings: u32) -> bool {
    hash < (1u64 << HASH_BITS).unbounded_shr(halvings)
}
