//! Remembers the keys of evicted connections for as long as a packet could still have joined them.

use crate::entry::allocated_bytes;
use crate::hash::{mix, scale};

/// At 21 bits a key, a full generation is wrong about once in 5,000 times.
const KEYS_PER_BLOCK: u64 = 24;
/// Beyond this many, only age starts a generation. Each costs a look-up one cache line.
const GENERATIONS: usize = 8;

/// A series of Bloom filters, each dropped whole when its last key is overdue. With too little memory
/// it gives more false positives, but never a false negative.
#[derive(Default)]
pub(crate) struct EvictionFilter {
    /// Oldest first. Keys go into the last.
    pub generations: Vec<Generation>,
    pub next_id: u64,
    block_bytes: usize,
    allowance: Allowance,
}

/// What a new generation may take.
#[derive(Clone, Copy, Default)]
struct Allowance {
    bytes: usize,
    now_us: u64,
    /// How long a generation takes keys.
    span_us: u64,
}

pub(crate) struct Generation {
    pub id: u64,
    pub begun_us: u64,
    /// No packet from this time on could have joined any of its connections.
    pub until_us: u64,
    pub keys: u64,
    /// A power of two of them.
    pub blocks: Box<[Block]>,
    pub changed: bool,
}

impl Generation {
    /// Whether it is still needed at `time_us`.
    pub fn outlives(&self, time_us: u64) -> bool {
        self.until_us > time_us
    }
}

/// A key sets one bit in each word.
pub(crate) type Block = [u64; 8];

impl EvictionFilter {
    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.block_bytes + self.generations.capacity() * allocated_bytes(size_of::<Generation>())
    }

    #[inline]
    pub fn contains(&self, hash: u64, time_us: u64) -> bool {
        if self.generations.is_empty() {
            return false;
        }
        // No early exit, so that the generations' cache misses overlap.
        let pattern = pattern(hash);
        self.generations.iter().fold(false, |found, generation| {
            let block = &generation.blocks[scale(hash, generation.blocks.len())];
            let missing = block.iter().zip(pattern).fold(0, |missing, (word, bit)| missing | bit & !word);
            found | (missing == 0) & generation.outlives(time_us)
        })
    }

    pub fn insert(&mut self, hash: u64, until_us: u64) {
        if let Some(blocks) = self.blocks_for_new_generation() {
            let blocks = vec![Block::default(); blocks].into();
            let begun_us = self.allowance.now_us;
            self.add(Generation { id: self.next_id, begun_us, until_us, keys: 0, blocks, changed: true });
            self.next_id += 1;
        }
        let generation = self.generations.last_mut().expect("a generation was just begun");
        let block = &mut generation.blocks[scale(hash, generation.blocks.len())];
        block.iter_mut().zip(pattern(hash)).for_each(|(word, bit)| *word |= bit);
        generation.until_us = generation.until_us.max(until_us);
        generation.keys += 1;
        generation.changed = true;
    }

    /// Adds a generation, unless there is one with its id.
    pub fn add(&mut self, new: Generation) {
        if let Err(at) = self.generations.binary_search_by_key(&new.id, |generation| generation.id) {
            self.generations.insert(at, new);
            self.recount();
        }
    }

    /// Sets the filter's share of memory, and halves generations until they are within it.
    pub fn allow(&mut self, bytes: usize, now_us: u64, idle_timeout_us: u64) {
        self.allowance = Allowance { bytes, now_us, span_us: idle_timeout_us / 4 };
        while self.block_bytes > bytes
            && let Some(largest) =
                self.generations.iter_mut().max_by_key(|generation| generation.blocks.len())
            && largest.blocks.len() > 1
        {
            let pairs = largest.blocks.as_chunks::<2>().0.iter();
            largest.blocks = pairs.map(|[a, b]| std::array::from_fn(|word| a[word] | b[word])).collect();
            largest.changed = true;
            self.recount();
        }
    }

    #[inline]
    pub fn forget(&mut self, horizon_us: u64) {
        if self.generations.iter().any(|generation| !generation.outlives(horizon_us)) {
            self.generations.retain(|generation| generation.outlives(horizon_us));
            self.generations.shrink_to_fit();
            self.recount();
        }
    }

    fn recount(&mut self) {
        self.block_bytes = self.generations.iter().map(|generation| size_of_val(&*generation.blocks)).sum();
    }

    /// `None` while the last generation should go on taking keys.
    #[inline]
    fn blocks_for_new_generation(&self) -> Option<usize> {
        let Allowance { bytes, now_us, span_us } = self.allowance;
        let largest = 1 << (bytes / 5 / size_of::<Block>()).max(1).ilog2();
        let Some(last) = self.generations.last() else { return Some((largest / 16).max(1)) };
        let age_us = now_us.saturating_sub(last.begun_us);
        if age_us <= span_us && last.keys < last.blocks.len() as u64 * KEYS_PER_BLOCK {
            return None;
        }
        // Enough for a whole span at the rate seen so far.
        let keys = u128::from(last.keys) * u128::from(span_us) / u128::from(age_us.max(span_us / 8).max(1));
        let blocks = ((keys / u128::from(KEYS_PER_BLOCK)).min(largest as u128) as usize).next_power_of_two();
        let has_room =
            self.generations.len() < GENERATIONS && self.block_bytes + blocks * size_of::<Block>() <= bytes;
        (age_us > span_us || has_room).then_some(blocks)
    }
}

#[inline]
fn pattern(hash: u64) -> Block {
    let bits = mix(hash);
    std::array::from_fn(|word| 1 << (bits >> (6 * word) & 63))
}
