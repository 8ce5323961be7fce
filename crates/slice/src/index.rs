//! Finds a run's number by the hash of its key.

use fearless_simd::prelude::*;
use fearless_simd::u32x8;

const SLOTS: usize = 8;
/// The table grows when its buckets hold this many on average.
const LOAD: usize = 4;
const MIN_BUCKETS: usize = 4;
/// Memory for so many is never given back, or small slices would take and free it all the time.
const KEPT_BUCKETS: usize = 256;

/// An open-addressed table, kept small because the cache must hold it. A slot has a run's number in as many low
/// bits as the table's size needs, and the hash's other bits above them. An empty slot is zero.
pub struct RunIndex {
    buckets: Vec<RunBucket>,
}

/// Half a cache line, which fills from the front.
#[derive(Clone, Copy, Default)]
#[repr(C, align(32))]
struct RunBucket([u32; SLOTS]);

impl Default for RunIndex {
    fn default() -> RunIndex {
        RunIndex { buckets: vec![RunBucket::default(); MIN_BUCKETS] }
    }
}

impl RunIndex {
    /// Sets the top bit of a hash, so that no empty slot has its tag.
    #[inline(always)]
    pub fn usable(hash: u32) -> u32 {
        hash | 1 << 31
    }

    /// Empties the table, and sizes it for `expected` runs.
    pub fn reset(&mut self, expected: usize) {
        let buckets = (expected / LOAD + 1).next_power_of_two().max(MIN_BUCKETS);
        assert!(buckets * SLOTS < 1 << 31, "a step has too many connections");
        self.buckets.clear();
        self.buckets.shrink_to(KEPT_BUCKETS.max(4 * buckets));
        self.buckets.resize(buckets, RunBucket::default());
    }

    /// The bits of a slot that hold a number.
    #[inline(always)]
    fn numbers(&self) -> u32 {
        (self.buckets.len() * SLOTS - 1) as u32
    }

    /// The first run with this hash that `matches`. If there is none, `new` is entered, which must be below the number
    /// that the table was sized for.
    #[inline(always)]
    pub(crate) fn find_or_add<S: Simd>(
        &mut self,
        simd: S,
        hash: u32,
        new: u32,
        matches: impl Fn(u32) -> bool,
    ) -> u32 {
        self.find(simd, hash, matches).unwrap_or_else(|(bucket, slot)| {
            self.buckets[bucket].0[slot] = self.tag(hash) | new;
            new
        })
    }

    /// The first run with this hash that `matches`, or else the bucket and the slot for it.
    #[inline(always)]
    fn find<S: Simd>(
        &self,
        simd: S,
        hash: u32,
        matches: impl Fn(u32) -> bool,
    ) -> Result<u32, (usize, usize)> {
        let mut at = hash as usize;
        loop {
            at &= self.buckets.len() - 1;
            let RunBucket(slots) = &self.buckets[at];
            let (tag, mut candidates) = (self.tag(hash), self.candidates(simd, slots, hash));
            while candidates != 0 {
                let number = slots[candidates.trailing_zeros() as usize % SLOTS] ^ tag;
                if matches(number) {
                    return Ok(number);
                }
                candidates &= candidates - 1;
            }
            let free = u32x8::load_array_ref(simd, slots).simd_eq(0).to_bitmask().trailing_zeros();
            if free < SLOTS as u32 {
                return Err((at, free as usize));
            }
            at += 1;
        }
    }

    #[inline(always)]
    fn tag(&self, hash: u32) -> u32 {
        hash & !self.numbers()
    }

    /// A bit for each slot with the hash's tag.
    #[inline(always)]
    fn candidates<S: Simd>(&self, simd: S, slots: &[u32; SLOTS], hash: u32) -> u32 {
        (u32x8::load_array_ref(simd, slots) ^ hash).simd_le(self.numbers()).to_bitmask() as u32
    }
}
