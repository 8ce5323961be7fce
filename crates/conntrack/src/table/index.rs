//! A multimap from key hash to table slot, at 6 to 9 bytes an entry.
//!
//! It stores no keys: callers check candidates against their tables, and supply the hashes when it resizes.
//! It is cut into parts that resize one by one, so no insert ever moves more than one part.

use wide::u8x16;

use crate::cpu::{prefetch, set_bits};
use crate::table::hash::scale;

const WAYS: usize = 12;
/// Mean entries per bucket at which a part grows, and at which it shrinks.
const GROW_AT: usize = 10;
const SHRINK_AT: usize = 4;
/// A part that grows is sized for this share more than it holds, so that it is rebuilt less often.
const SPARE_SHARE: usize = 8;
/// Mean entries per part at which the index gains a part.
const PART_ENTRIES: usize = 1 << 12;

/// Tells the index the hash of the key in each of its slots.
pub(crate) trait Hashes {
    fn prefetch(&self, slot: u32);
    fn hash_of(&self, slot: u32) -> u64;
}

#[derive(Default)]
pub(crate) struct Index {
    /// Addressed by linear hashing on the hash's lowest bits.
    parts: Vec<Subindex>,
    /// As many of those bits as number all parts.
    part_mask: usize,
    len: usize,
    buckets: usize,
}

impl Index {
    pub fn memory_bytes(&self) -> usize {
        self.buckets * size_of::<SlotBucket>() + self.parts.capacity() * size_of::<Subindex>()
    }

    /// Starts loading the two buckets in which nearly every search for `hash` ends.
    #[inline]
    pub fn prefetch(&self, hash: u64) {
        if let Some(part) = self.parts.get(self.part_of(hash)) {
            probe(hash, part.buckets.len()).take(2).for_each(|at| prefetch(&part.buckets[at]));
        }
    }

    /// Visits every slot filed under `hash`, and now and then one that is not.
    #[inline]
    pub fn candidates(&self, hash: u64, mut visit: impl FnMut(u32)) {
        let Some(part) = self.parts.get(self.part_of(hash)) else { return };
        for at in probe(hash, part.buckets.len()) {
            let bucket = &part.buckets[at];
            bucket.ways_tagged(tag(hash)).for_each(|way| visit(bucket.slots[way]));
            if bucket.passed[pass_counter(hash)] == 0 {
                return;
            }
        }
    }

    #[inline]
    pub fn insert(&mut self, hash: u64, slot: u32, hashes: &impl Hashes) {
        if self.len >= self.parts.len() * PART_ENTRIES {
            self.add_part(hashes);
        }
        let at = self.part_of(hash);
        if self.parts[at].len >= self.parts[at].buckets.len() * GROW_AT {
            self.resize(at, self.parts[at].len / SPARE_SHARE, hashes);
        }
        self.parts[at].insert(hash, slot, |_, bucket| bucket.ways_tagged(FREE).next());
        self.len += 1;
    }

    /// Points the entry for `old` at `new`.
    #[inline]
    pub fn replace(&mut self, hash: u64, old: u32, new: u32) {
        let at = self.part_of(hash);
        let buckets = &mut self.parts[at].buckets;
        let (at, way) = probe(hash, buckets.len())
            .find_map(|at| Some((at, buckets[at].way_of(hash, old)?)))
            .expect("every slot is indexed");
        buckets[at].slots[way] = new;
    }

    #[inline]
    pub fn remove(&mut self, hash: u64, slot: u32) {
        let at = self.part_of(hash);
        self.parts[at].remove(hash, slot);
        self.len -= 1;
    }

    /// Gives back the memory of parts that have emptied.
    pub fn shrink(&mut self, hashes: &impl Hashes) {
        if self.len == 0 {
            *self = Index::default();
        }
        for at in 0..self.parts.len() {
            if self.parts[at].len + 2 * GROW_AT < self.parts[at].buckets.len() * SHRINK_AT {
                self.resize(at, 0, hashes);
            }
        }
    }

    #[inline]
    fn part_of(&self, hash: u64) -> usize {
        let part = hash as usize & self.part_mask;
        if part < self.parts.len() { part } else { part & self.part_mask >> 1 }
    }

    #[cold]
    fn resize(&mut self, at: usize, spare: usize, hashes: &impl Hashes) {
        let entries = self.parts[at].entries(hashes);
        self.rebuild(at, &entries, spare);
    }

    #[cold]
    fn add_part(&mut self, hashes: &impl Hashes) {
        let new = self.parts.len();
        self.parts.reserve_exact(1);
        self.parts.push(Subindex::default());
        self.part_mask = self.parts.len().next_power_of_two() - 1;
        if new == 0 {
            return self.rebuild(0, &[], 0);
        }
        let old = new - (1 << new.ilog2());
        let (mut entries, mut stay) = (self.parts[old].entries(hashes), 0);
        // No branch depends on where an entry goes, which is a toss of a coin.
        for at in 0..entries.len() {
            let stays = self.part_of(entries[at].0) == old;
            entries.swap(stay, at);
            stay += usize::from(stays);
        }
        let (staying, moving) = entries.split_at(stay);
        self.rebuild(old, staying, staying.len() / SPARE_SHARE);
        self.rebuild(new, moving, moving.len() / SPARE_SHARE);
    }

    fn rebuild(&mut self, at: usize, entries: &[(u64, u32)], spare: usize) {
        let part = &mut self.parts[at];
        self.buckets -= std::mem::take(part).buckets.len();
        part.buckets = vec![SlotBucket::default(); buckets_for(entries.len() + spare)].into();
        self.buckets += part.buckets.len();
        // A separate count avoids reading back tags that were just written, which stalls the processor.
        let mut filled = vec![0u8; part.buckets.len()];
        for &(hash, slot) in entries {
            part.insert(hash, slot, |at, _| {
                let way = usize::from(filled[at]);
                filled[at] += u8::from(way < WAYS);
                (way < WAYS).then_some(way)
            });
        }
    }
}

#[derive(Default)]
struct Subindex {
    /// A prime number of them, so that every stride visits all.
    buckets: Box<[SlotBucket]>,
    len: usize,
}

impl Subindex {
    #[inline]
    fn insert(
        &mut self,
        hash: u64,
        slot: u32,
        mut free_way: impl FnMut(usize, &SlotBucket) -> Option<usize>,
    ) {
        self.len += 1;
        for at in probe(hash, self.buckets.len()) {
            let bucket = &mut self.buckets[at];
            if let Some(way) = free_way(at, bucket) {
                (bucket.tags[way], bucket.slots[way]) = (tag(hash), slot);
                return;
            }
            let passed = &mut bucket.passed[pass_counter(hash)];
            *passed = passed.saturating_add(1);
        }
        unreachable!("a part grows before it is full");
    }

    #[inline]
    fn remove(&mut self, hash: u64, slot: u32) {
        self.len -= 1;
        for at in probe(hash, self.buckets.len()) {
            let bucket = &mut self.buckets[at];
            if let Some(way) = bucket.way_of(hash, slot) {
                bucket.tags[way] = FREE;
                return;
            }
            // A counter that has saturated no longer knows its true value, so it stays.
            let passed = &mut bucket.passed[pass_counter(hash)];
            *passed -= u8::from(*passed != u8::MAX);
        }
        unreachable!("every slot is indexed");
    }

    fn entries(&self, hashes: &impl Hashes) -> Vec<(u64, u32)> {
        const LOOK_AHEAD: usize = 48;
        let (mut entries, mut len) = (vec![(0, 0); self.len + 1], 0);
        for bucket in &self.buckets {
            // No branch depends on which ways are taken.
            for (&tag, &slot) in bucket.tags.iter().zip(&bucket.slots) {
                entries[len].1 = slot;
                len += usize::from(tag != FREE);
            }
        }
        entries.truncate(len);
        for at in 0..entries.len() {
            if let Some(&(_, slot)) = entries.get(at + LOOK_AHEAD) {
                hashes.prefetch(slot);
            }
            entries[at].0 = hashes.hash_of(entries[at].1);
        }
        entries
    }
}

const FREE: u8 = 0;

/// One cache line.
#[derive(Clone, Default)]
#[repr(C, align(64))]
struct SlotBucket {
    tags: [u8; WAYS],
    /// How many entries found this bucket full and went on. A search stops where its counter is zero,
    /// so removal leaves no tombstones.
    passed: [u8; 4],
    slots: [u32; WAYS],
}

impl SlotBucket {
    #[inline]
    fn ways_tagged(&self, tag: u8) -> impl Iterator<Item = usize> + use<> {
        let mut head = [0; 16];
        head[..WAYS].copy_from_slice(&self.tags);
        head[WAYS..].copy_from_slice(&self.passed);
        let ways = u8x16::from_array(head).simd_eq(u8x16::splat(tag)).to_bitmask();
        set_bits(u64::from(ways) & ((1 << WAYS) - 1))
    }

    #[inline]
    fn way_of(&self, hash: u64, slot: u32) -> Option<usize> {
        self.ways_tagged(tag(hash)).find(|&way| self.slots[way] == slot)
    }
}

#[inline]
fn tag(hash: u64) -> u8 {
    ((hash >> 24) as u8).max(FREE + 1)
}

#[inline]
fn pass_counter(hash: u64) -> usize {
    (hash >> 22) as usize & 3
}

/// Every bucket once, in an order that depends on the hash: many connections on one key then
/// lengthen only their own searches.
#[inline]
fn probe(hash: u64, buckets: usize) -> impl Iterator<Item = usize> {
    let mut at = scale(hash, buckets);
    (0..buckets).map(move |tried| {
        if tried > 0 {
            at += 1 + scale(hash << 32, buckets - 1);
            at -= if at >= buckets { buckets } else { 0 };
        }
        at
    })
}

/// A prime that gives about seven entries a bucket. A large part stays just below one of the four sizes
/// per doubling that allocators round up to.
fn buckets_for(entries: usize) -> usize {
    let is_prime = |&n: &usize| (2..=n.isqrt()).all(|divisor| n % divisor != 0);
    let wanted = (entries * 4).div_ceil(29);
    let prime = if wanted < 256 {
        (wanted.max(2)..).find(is_prime)
    } else {
        let low_bits = wanted.ilog2() - 2;
        (2..wanted >> low_bits << low_bits).rev().find(is_prime)
    };
    prime.expect("there are primes on both sides")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::table::hash::mix;

    /// Gives runs of `.0` consecutive slots the same hash.
    struct Shared(u32);

    impl Hashes for Shared {
        fn prefetch(&self, _: u32) {}
        fn hash_of(&self, slot: u32) -> u64 {
            mix(u64::from(slot / self.0))
        }
    }

    fn holds(index: &Index, hashes: &Shared, slot: u32) -> bool {
        let mut found = 0;
        index.candidates(hashes.hash_of(slot), |candidate| found += u32::from(candidate == slot));
        assert!(found <= 1);
        found == 1
    }

    #[test]
    fn a_resized_part_has_room_and_does_not_shrink_again() {
        for entries in 0..4 * PART_ENTRIES {
            let buckets = buckets_for(entries);
            assert!(entries < buckets * GROW_AT && entries + 2 * GROW_AT >= buckets * SHRINK_AT);
        }
    }

    #[test]
    fn finds_exactly_what_it_holds_while_parts_split_and_shrink() {
        const SLOTS: u32 = 4 * PART_ENTRIES as u32 + 9;
        for hashes in [Shared(1), Shared(64)] {
            let mut index = Index::default();
            (0..SLOTS).for_each(|slot| index.insert(hashes.hash_of(slot), slot, &hashes));
            assert_eq!(index.parts.len(), 5);
            assert!(index.memory_bytes() < SLOTS as usize * 10);

            let kept = |slot: &u32| slot.is_multiple_of(7);
            (0..SLOTS).filter(|slot| !kept(slot)).for_each(|slot| index.remove(hashes.hash_of(slot), slot));
            assert!((0..SLOTS).all(|slot| holds(&index, &hashes, slot) == kept(&slot)));
            index.shrink(&hashes);
            assert!((0..SLOTS).all(|slot| holds(&index, &hashes, slot) == kept(&slot)));
            assert!(index.memory_bytes() < SLOTS as usize * 10 / 7);
        }
    }
}
