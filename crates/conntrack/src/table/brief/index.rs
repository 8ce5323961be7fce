//! Finds a key's row in the log, nearly always in one cache line.
//!
//! Nothing is ever removed: a place is free once its block has left the log.

use wide::{i8x16, i16x16, u8x16};

use crate::cpu::{prefetch, set_bits};
use crate::table::hash::scale;

const WAYS: usize = 15;

/// A block's number, and a row in it.
#[derive(Clone, Copy)]
pub(super) struct RowPlace {
    pub block: i16,
    pub row: u8,
}

#[derive(Default)]
pub(super) struct RowIndex {
    buckets: Box<[RowBucket]>,
    /// The number of the oldest block in the log. It starts at zero.
    pub first_block: i16,
}

#[derive(Clone)]
#[repr(C, align(64))]
struct RowBucket {
    /// The last is the newest block of any row that found this bucket full, and went on to the next.
    blocks: [i16; WAYS + 1],
    tags: [u8; WAYS + 1],
    rows: [u8; WAYS + 1],
}

impl RowIndex {
    pub fn new(buckets: usize) -> RowIndex {
        let bucket = RowBucket { blocks: [-1; _], tags: [0; _], rows: [0; _] };
        RowIndex { buckets: vec![bucket; buckets].into(), first_block: 0 }
    }

    #[inline]
    pub fn buckets(&self) -> usize {
        self.buckets.len()
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        size_of_val(&*self.buckets)
    }

    #[inline]
    pub fn prefetch(&self, hash: u64) {
        self.buckets.get(scale(hash, self.buckets.len())).into_iter().for_each(prefetch);
    }

    /// The first that `is_wanted` among the places filed under `hash`. It is shown another now and then.
    #[inline(always)]
    pub fn find(&self, hash: u64, mut is_wanted: impl FnMut(RowPlace) -> bool) -> Option<RowPlace> {
        let mut at = scale(hash, self.buckets.len());
        for _ in 0..self.buckets.len() {
            let (bucket, taken) = (&self.buckets[at], self.buckets[at].taken(self.first_block));
            let tagged = u8x16::from_array(bucket.tags).simd_eq(u8x16::splat(tag(hash))).to_bitmask();
            for way in set_bits((tagged & taken & !(1 << WAYS)).into()) {
                let place = RowPlace { block: bucket.blocks[way], row: bucket.rows[way] };
                if is_wanted(place) {
                    return Some(place);
                }
            }
            if taken >> WAYS == 0 {
                break;
            }
            at = self.after(at);
        }
        None
    }

    #[inline(always)]
    pub fn insert(&mut self, hash: u64, place: RowPlace) {
        let mut at = scale(hash, self.buckets.len());
        for _ in 0..self.buckets.len() {
            let bucket = &mut self.buckets[at];
            let way = bucket.taken(self.first_block).trailing_ones() as usize;
            if way < WAYS {
                (bucket.blocks[way], bucket.tags[way], bucket.rows[way]) =
                    (place.block, tag(hash), place.row);
                return;
            }
            bucket.blocks[WAYS] = bucket.blocks[WAYS].max(place.block);
            at = self.after(at);
        }
        unreachable!("the index is made anew before it is full");
    }

    #[inline]
    fn after(&self, at: usize) -> usize {
        if at + 1 < self.buckets.len() { at + 1 } else { 0 }
    }
}

impl RowBucket {
    /// A bit for each of its blocks that is still in the log.
    #[inline(always)]
    fn taken(&self, first_block: i16) -> u32 {
        let is_taken = i16x16::splat(first_block - 1).simd_lt(i16x16::from_array(self.blocks));
        i8x16::from_i16x16_saturate(is_taken).to_bitmask()
    }
}

#[inline]
fn tag(hash: u64) -> u8 {
    (hash >> 24) as u8
}
