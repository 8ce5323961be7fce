//! Remembers the keys of evicted connections for as long as a packet could still have joined them.

mod stored;

use crosstap_timing::{CaptureTime, Micros};

use crate::table::entry::allocated_bytes;
use crate::table::hash::{mix, scale};

/// At 21 bits a key, a full generation is wrong about once in 5,000 times.
const KEYS_PER_BLOCK: u64 = 24;
/// Generations per idle timeout. Memory is planned for one more that is being filled, and a quarter of one
/// for the small ones with which a burst starts.
const SPANS: u64 = 4;
/// Beyond this many, only age starts a generation. Each costs a look-up one cache line.
const GENERATIONS: usize = 8;

/// A series of Bloom filters, each dropped whole when its last key is overdue. With too little memory
/// it gives more false positives, but never a false negative.
#[derive(Default)]
pub(crate) struct EvictionFilter {
    /// Oldest first. Keys go into the last.
    generations: Vec<Generation>,
    next_id: u64,
    block_bytes: usize,
    allowance: Allowance,
}

/// What a new generation may take.
#[derive(Clone, Copy, Default)]
struct Allowance {
    bytes: usize,
    now: CaptureTime,
    /// How long a generation takes keys.
    span: Micros,
}

struct Generation {
    id: u64,
    begun: CaptureTime,
    /// No packet from this time on could have joined any of its connections.
    until: CaptureTime,
    keys: u64,
    /// At least one.
    blocks: Box<[FilterBlock]>,
    changed: bool,
}

impl Generation {
    /// Whether it is still needed at `time`.
    fn outlives(&self, time: CaptureTime) -> bool {
        self.until > time
    }
}

/// A key sets one bit in each word.
type FilterBlock = [u64; 8];

impl EvictionFilter {
    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.block_bytes + self.generations.capacity() * allocated_bytes(size_of::<Generation>())
    }

    #[inline(always)]
    pub fn contains(&self, hash: u64, time: CaptureTime) -> bool {
        !self.generations.is_empty() && self.any_generation_contains(hash, time)
    }

    #[inline(never)]
    fn any_generation_contains(&self, hash: u64, time: CaptureTime) -> bool {
        // No early exit, so that the generations' cache misses overlap.
        let pattern = pattern(hash);
        self.generations.iter().fold(false, |found, generation| {
            let block = &generation.blocks[scale(hash, generation.blocks.len())];
            let missing = block.iter().zip(pattern).fold(0, |missing, (word, bit)| missing | bit & !word);
            found | (missing == 0) & generation.outlives(time)
        })
    }

    pub fn insert(&mut self, hash: u64, until: CaptureTime) {
        if let Some(blocks) = self.blocks_for_new_generation() {
            let blocks = vec![FilterBlock::default(); blocks].into();
            let begun = self.allowance.now;
            self.add(Generation { id: self.next_id, begun, until, keys: 0, blocks, changed: true });
            self.next_id = self.next_id.wrapping_add(1);
        }
        let generation = self.generations.last_mut().expect("a generation was just begun");
        let block = &mut generation.blocks[scale(hash, generation.blocks.len())];
        block.iter_mut().zip(pattern(hash)).for_each(|(word, bit)| *word |= bit);
        generation.until = generation.until.max(until);
        generation.keys = generation.keys.saturating_add(1);
        generation.changed = true;
    }

    /// Adds a generation, unless there is one with its id.
    fn add(&mut self, new: Generation) {
        if let Err(at) = self.generations.binary_search_by_key(&new.id, |generation| generation.id) {
            self.generations.insert(at, new);
            self.recount();
        }
    }

    /// Sets the filter's share of memory, and halves generations until they are within it.
    pub fn allow(&mut self, bytes: usize, now: CaptureTime, idle_timeout: Micros) {
        self.allowance = Allowance { bytes, now, span: idle_timeout / SPANS };
        while self.block_bytes > bytes
            && let Some(largest) =
                self.generations.iter_mut().max_by_key(|generation| generation.blocks.len())
            && largest.blocks.len() > 1
        {
            largest.blocks = halved(&largest.blocks);
            largest.changed = true;
            self.recount();
        }
    }

    #[inline]
    pub fn forget(&mut self, horizon: CaptureTime) {
        if self.generations.iter().any(|generation| !generation.outlives(horizon)) {
            self.generations.retain(|generation| generation.outlives(horizon));
            self.generations.shrink_to_fit();
            self.recount();
        }
    }

    /// Gives each generation the end that `moved` makes of its own, after a change of the timeouts.
    pub fn move_ends(&mut self, moved: impl Fn(CaptureTime) -> CaptureTime) {
        for generation in &mut self.generations {
            generation.until = moved(generation.until);
            // It may now outlive the delta that holds it.
            generation.changed = true;
        }
    }

    fn recount(&mut self) {
        self.block_bytes = self.generations.iter().map(|generation| size_of_val(&*generation.blocks)).sum();
    }

    /// `None` while the last generation should go on taking keys.
    #[inline]
    fn blocks_for_new_generation(&self) -> Option<usize> {
        let Allowance { bytes, now, span } = self.allowance;
        let largest = (bytes / size_of::<FilterBlock>() * 4 / (4 * SPANS as usize + 5)).max(1);
        let Some(last) = self.generations.last() else { return Some(halvable(largest / 64)) };
        let age = now.saturating_since(last.begun);
        // A generation near the largest size goes on taking keys when it is full, because another would not
        // fit.
        let outgrown = last.keys >= last.blocks.len() as u64 * KEYS_PER_BLOCK
            && last.blocks.len() <= largest * 2 / 3
            && self.generations.len() < GENERATIONS;
        (age > span || outgrown).then(|| {
            // Enough for a whole span at the rate seen so far, and a quarter to spare.
            let keys = u128::from(last.keys) * u128::from(span.as_micros())
                / u128::from(age.max(span / 16).as_micros().max(1));
            halvable((keys * 5 / 4 / u128::from(KEYS_PER_BLOCK)).min(largest as u128) as usize)
        })
    }
}

/// Rounds down to four significant bits, so that halving is exact until little is left.
fn halvable(blocks: usize) -> usize {
    let low_bits = blocks.max(1).ilog2().saturating_sub(3);
    blocks.max(1) >> low_bits << low_bits
}

/// Each new block takes the bits of all old ones whose share of the hashes overlaps its own.
fn halved(old: &[FilterBlock]) -> Box<[FilterBlock]> {
    let len = old.len() / 2;
    let sources = |at: usize| &old[at * old.len() / len..((at + 1) * old.len()).div_ceil(len)];
    (0..len)
        .map(|at| std::array::from_fn(|word| sources(at).iter().fold(0, |bits, block| bits | block[word])))
        .collect()
}

#[inline]
fn pattern(hash: u64) -> FilterBlock {
    let bits = mix(hash);
    std::array::from_fn(|word| 1 << (bits >> (6 * word) & 63))
}

#[cfg(test)]
mod tests {

    use super::*;

    #[test]
    fn no_key_is_forgotten_early_however_the_allowance_is_cut() {
        const IDLE: Micros = Micros::from_millis(4);
        let mut filter = EvictionFilter::default();
        let at = CaptureTime::from_micros;
        for number in 0..20_000 {
            let now = at(number);
            if number % 100 == 0 {
                filter.forget(now);
                filter.allow(((mix(number / 1000) % 40_000) >> (number / 700 % 7)) as usize, now, IDLE);
                let open = number.saturating_sub(IDLE.as_micros() - 1)..number;
                assert!(open.into_iter().all(|evicted| filter.contains(mix(evicted), now)));
            }
            filter.insert(mix(number), now + IDLE);
        }
        filter.forget(at(20_000) + IDLE);
        assert_eq!(filter.memory_bytes(), 0);
    }
}
