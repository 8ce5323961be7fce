//! Ways to remember evicted keys, at equal memory. See journal/eviction-filter.md.
#![allow(dead_code)]

#[path = "../../../../../crates/track/src/cpu.rs"]
mod cpu;
#[path = "../../../../../crates/track/src/entry.rs"]
mod entry;
#[path = "../../../../../crates/track/src/filter.rs"]
mod filter;
#[path = "../../../../../crates/track/src/hash.rs"]
mod hash;

use hash::{mix, scale};

const IDLE_US: u64 = 18_000_000;
/// One shard's share of the burst and of normal half-open traffic.
const PER_SECOND: u64 = 7_500;
/// How old the victims are with a quarter of the memory.
const AGE_US: u64 = 2_000_000;

trait Filter {
    fn insert(&mut self, hash: u64, now_us: u64, until_us: u64);
    fn contains(&self, hash: u64, now_us: u64) -> bool;
}

/// The tracker's own.
struct Generations(filter::EvictionFilter, usize);

impl Filter for Generations {
    fn insert(&mut self, hash: u64, now_us: u64, until_us: u64) {
        self.0.forget(now_us);
        self.0.allow(self.1, now_us / 250_000 * 250_000, IDLE_US);
        self.0.insert(hash, until_us);
    }
    fn contains(&self, hash: u64, now_us: u64) -> bool {
        self.0.contains(hash, now_us)
    }
}

/// Two Bloom filters, the older cleared once every idle timeout.
struct Pair([Vec<[u64; 8]>; 2], u64);

impl Filter for Pair {
    fn insert(&mut self, hash: u64, now_us: u64, _: u64) {
        if now_us >= self.1 + IDLE_US {
            self.0.swap(0, 1);
            self.0[0].fill([0; 8]);
            self.1 = now_us;
        }
        let at = scale(hash, self.0[0].len());
        (0..8).for_each(|word| self.0[0][at][word] |= 1 << (mix(hash) >> (6 * word) & 63));
    }
    fn contains(&self, hash: u64, _: u64) -> bool {
        let at = scale(hash, self.0[0].len());
        self.0.iter().any(|half| (0..8).all(|word| half[at][word] >> (mix(hash) >> (6 * word) & 63) & 1 == 1))
    }
}

/// A Bloom filter whose cells are one-byte deadlines, so that keys leave on time.
struct Deadlines(Vec<u8>);

impl Deadlines {
    fn cells(&self, hash: u64) -> [usize; 3] {
        [hash, mix(hash), mix(!hash)].map(|hash| scale(hash, self.0.len()))
    }
}

impl Filter for Deadlines {
    fn insert(&mut self, hash: u64, _: u64, until_us: u64) {
        self.cells(hash).into_iter().for_each(|at| self.0[at] = until_us.div_ceil(500_000) as u8);
    }
    fn contains(&self, hash: u64, now_us: u64) -> bool {
        self.cells(hash).into_iter().all(|at| u64::from(self.0[at]) * 500_000 > now_us)
    }
}

fn run(name: &str, mut filter: impl Filter) {
    let (keys, mut wrong) = (60 * PER_SECOND, 0);
    for key in 0..keys {
        let now_us = key * 1_000_000 / PER_SECOND;
        wrong += u64::from(filter.contains(mix(key + 1), now_us));
        filter.insert(mix(key + 1), now_us, now_us + IDLE_US - AGE_US);
        let remembered = key.saturating_sub(15 * PER_SECOND);
        assert!(filter.contains(mix(remembered + 1), now_us), "a false negative");
    }
    print!("  {name} {:.3}%", 100.0 * wrong as f64 / keys as f64);
}

fn main() {
    for bytes_per_key in [1, 2, 4, 6, 8] {
        let bytes = (PER_SECOND * (IDLE_US - AGE_US) / 1_000_000) as usize * bytes_per_key;
        print!("{bytes_per_key} B a key:");
        run("generations", Generations(Default::default(), bytes));
        run("pair", Pair([(); 2].map(|()| vec![[0; 8]; bytes / 128]), 0));
        run("deadlines", Deadlines(vec![0; bytes]));
        println!();
    }
}
