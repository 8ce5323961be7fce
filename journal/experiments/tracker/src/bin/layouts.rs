//! Half-open tables under steady arrivals and expiry, with no decoding and no records. See
//! journal/connection-tables.md.
#![allow(dead_code)]

#[path = "../../../../../crates/track/src/cpu.rs"]
mod cpu;
#[path = "../../../../../crates/track/src/entry.rs"]
mod entry;
#[path = "../../../../../crates/track/src/hash.rs"]
mod hash;
#[path = "../../../../../crates/track/src/index.rs"]
mod index;
#[path = "../../../../../crates/track/src/table.rs"]
mod table;

use std::collections::VecDeque;
use std::time::Instant;

use crosstap_packet::{Flags, Segment};
use crosstap_tcp::{HalfOpen, Rules};
use entry::{Compact, Entry};
use hash::{KeyHasher, mix};
use hashbrown::HashTable;

type Key = [u8; 12];
const STEP_US: u64 = 250_000;
const STEPS_PER_TIMEOUT: u64 = 72;

trait Layout: Default {
    fn insert_all(&mut self, new: &[(u64, Key)], state: HalfOpen, hasher: &KeyHasher);
    fn expire(&mut self, cutoff_us: u64, hasher: &KeyHasher) -> usize;
    fn bytes(&self) -> usize;
}

/// Entries inside a Swiss table, and a queue of keys as timers.
#[derive(Default)]
struct Inline {
    map: HashTable<(Key, HalfOpen)>,
    timers: VecDeque<(u32, Key)>,
}

impl Layout for Inline {
    fn insert_all(&mut self, new: &[(u64, Key)], state: HalfOpen, hasher: &KeyHasher) {
        for &(hash, key) in new {
            self.map.entry(hash, |e| e.0 == key, |e| hasher.hash(&e.0)).or_insert((key, state));
            self.timers.push_back((state.last_seen_us() as u32, key));
        }
    }
    fn expire(&mut self, cutoff_us: u64, hasher: &KeyHasher) -> usize {
        let due = self.timers.partition_point(|timer| u64::from(timer.0) < cutoff_us);
        for (_, key) in self.timers.drain(..due) {
            self.map.find_entry(hasher.hash(&key), |e| e.0 == key).unwrap().remove();
        }
        due
    }
    fn bytes(&self) -> usize {
        self.map.allocation_size() + self.timers.capacity() * 16
    }
}

/// A slab with an LRU list through it, and a Swiss table of slot numbers.
#[derive(Default)]
struct Linked {
    index: HashTable<u32>,
    /// Key, state, older, newer. Slot zero is the list's head.
    slab: Vec<(Key, HalfOpen, u32, u32)>,
    free: Vec<u32>,
}

impl Layout for Linked {
    fn insert_all(&mut self, new: &[(u64, Key)], state: HalfOpen, hasher: &KeyHasher) {
        if self.slab.is_empty() {
            self.slab.push(([0; 12], state, 0, 0));
        }
        for &(hash, key) in new {
            assert!(self.index.find(hash, |&slot| self.slab[slot as usize].0 == key).is_none());
            let newest = self.slab[0].2;
            let slot = self.free.pop().unwrap_or_else(|| {
                self.slab.push((key, state, 0, 0));
                self.slab.len() as u32 - 1
            });
            self.slab[slot as usize] = (key, state, newest, 0);
            (self.slab[newest as usize].3, self.slab[0].2) = (slot, slot);
            self.index.insert_unique(hash, slot, |&slot| hasher.hash(&self.slab[slot as usize].0));
        }
    }
    fn expire(&mut self, cutoff_us: u64, hasher: &KeyHasher) -> usize {
        let before = self.free.len();
        loop {
            let oldest = self.slab[0].3;
            let (key, state, _, newer) = self.slab[oldest as usize];
            if oldest == 0 || state.last_seen_us() >= cutoff_us {
                return self.free.len() - before;
            }
            (self.slab[0].3, self.slab[newer as usize].2) = (newer, 0);
            self.index.find_entry(hasher.hash(&key), |&slot| slot == oldest).unwrap().remove();
            self.free.push(oldest);
        }
    }
    /// The slab is counted as if it were paged.
    fn bytes(&self) -> usize {
        self.index.allocation_size() + size_of_val(&self.slab[..]) + self.free.capacity() * 4
    }
}

/// The tracker's own.
#[derive(Default)]
struct Paged {
    index: index::Index,
    table: table::Table<12, Compact>,
}

impl index::Hashes for (&table::Table<12, Compact>, &KeyHasher) {
    fn prefetch(&self, slot: u32) {
        cpu::prefetch(&self.0.get(slot).key);
    }
    fn hash_of(&self, slot: u32) -> u64 {
        self.1.hash(&self.0.get(slot).key)
    }
}

impl Layout for Paged {
    fn insert_all(&mut self, new: &[(u64, Key)], state: HalfOpen, hasher: &KeyHasher) {
        for (at, &(hash, key)) in new.iter().enumerate() {
            new.get(at + 16).inspect(|ahead| self.index.prefetch(ahead.0));
            self.index.candidates(hash, |slot| assert!(self.table.get(slot).key != key));
            self.index.insert(hash, self.table.next_slot(), &(&self.table, hasher));
            self.table.push(Entry { key, lane: 0, marks: Default::default(), state: Compact(state) });
        }
    }
    fn expire(&mut self, cutoff_us: u64, hasher: &KeyHasher) -> usize {
        let (mut due, mut pages) = (Vec::new(), self.table.begin_expiry());
        self.table.list_expired(cutoff_us, &mut pages, usize::MAX, &mut due);
        for (at, &table::Due { slot, .. }) in due.iter().enumerate() {
            due.get(at + 8)
                .inspect(|ahead| self.index.prefetch(hasher.hash(&self.table.get(ahead.slot).key)));
            self.index.remove(hasher.hash(&self.table.swap_remove(slot).key), slot);
            if slot != self.table.next_slot() {
                self.index.replace(hasher.hash(&self.table.get(slot).key), self.table.next_slot(), slot);
            }
        }
        due.len()
    }
    fn bytes(&self) -> usize {
        self.index.memory_bytes() + self.table.memory_bytes()
    }
}

fn run<L: Layout>(name: &str, per_shard: u64) {
    let hasher = KeyHasher::new([7; 16]);
    let mut shards: Vec<L> = (0..6_000_000 / per_shard).map(|_| L::default()).collect();
    let per_step = per_shard / STEPS_PER_TIMEOUT;
    let (mut expired, mut ns, mut worst_ns) = (0, 0, 0);
    for step in 0..3 * STEPS_PER_TIMEOUT {
        let syn = Segment { time_us: step * STEP_US, flags: Flags::SYN, window: 1, ..Segment::default() };
        let state = HalfOpen::open(0, &syn, &Rules { idle_timeout_us: 1, max_skew_us: 0 }).unwrap();
        let key = |n: u64| std::array::from_fn(|at| (mix(step * per_step + n) >> (at % 8 * 8)) as u8);
        let new: Vec<_> = (0..per_step).map(key).map(|key: Key| (hasher.hash(&key), key)).collect();
        for shard in &mut shards {
            let start = Instant::now();
            shard.insert_all(&new, state, &hasher);
            let count = shard.expire((step + 1).saturating_sub(STEPS_PER_TIMEOUT) * STEP_US, &hasher);
            worst_ns = worst_ns.max(start.elapsed().as_nanos());
            if count > 0 {
                (expired, ns) = (expired + count, ns + start.elapsed().as_nanos());
            }
        }
    }
    let bytes = shards[0].bytes() as f64 / (per_step * STEPS_PER_TIMEOUT) as f64;
    println!(
        "{per_shard} a shard, {name}: {bytes:.0} B, {} ns, worst step {:.1} ms",
        ns / expired as u128,
        worst_ns as f64 / 1e6
    );
}

fn main() {
    for per_shard in [48_000, 136_000, 6_000_000] {
        run::<Inline>("inline", per_shard);
        run::<Linked>("linked", per_shard);
        run::<Paged>("paged", per_shard);
    }
}
