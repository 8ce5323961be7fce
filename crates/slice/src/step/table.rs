//! What a step keeps: its directions, and each shard's packets.

use std::hash::BuildHasher;

use crosstap_packet::{Brief, Flow, KeyWords, RareOptions, Side, prefetch_far};
use fearless_simd::prelude::*;
use fearless_simd::{u32x8, u64x4};
use foldhash::fast::RandomState;

use super::group::GROUP_PACKETS;
use crate::darkness::Activity;
use crate::{RunIndex, Sharding};

/// How many directions or packets ahead memory is fetched.
pub const LOOK_AHEAD: usize = 8;

/// The table begins with a stand-in for each place of a group. It takes a SYN or RST without a direction to its log.
pub const STAND_INS: usize = GROUP_PACKETS;

pub struct Table {
    sharding: Sharding,
    pub hasher: FlowHasher,
    pub index: RunIndex,
    pub directions: Vec<Direction>,
    pub openings: Vec<Opening>,
    /// Each opening's shard, so that sealing can sort them without fetching them.
    pub shards: Vec<u16>,
    /// By shard: how many openings it has, and their packets.
    pub sizes: Vec<u32>,
    pub logs: Vec<Vec<Entry>>,
    /// In all logs.
    pub packets: usize,
}

/// One cache line.
#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
pub struct Direction {
    pub flow: Flow,
    /// Its place in the [`Activity`].
    pub connection: u32,
    /// Its opening's position among those of its shard.
    pub number: u32,
    pub shard: u16,
}

/// The key of a direction, or of a packet that had a stand-in. One cache line.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub struct Opening {
    pub key: KeyWords,
    pub key_hash: u32,
    pub sender: Side,
}

/// A packet in a shard's log.
#[derive(Clone, Copy)]
pub struct Entry {
    pub brief: Brief,
    pub options: RareOptions,
    /// Its direction's `number`.
    pub opening: u32,
}

const _: () = assert!(size_of::<Direction>() == 64 && size_of::<Entry>() == 48);

impl Table {
    pub fn new(sharding: Sharding) -> Table {
        let random = RandomState::default();
        let mut table = Table {
            openings: Vec::new(),
            shards: Vec::new(),
            sizes: vec![0; sharding.shards().into()],
            logs: vec![Vec::new(); sharding.shards().into()],
            packets: 0,
            sharding,
            hasher: FlowHasher {
                words: std::array::from_fn(|at| random.hash_one(at) as u32),
                factors: [8, 9].map(|at| random.hash_one(at) | 1),
            },
            index: RunIndex::default(),
            directions: Vec::new(),
        };
        table.restart();
        table
    }

    /// Also says whether the direction is new.
    #[inline(always)]
    pub fn find_or_open<S: Simd>(&mut self, simd: S, flow: &Flow, hash: u32) -> (u32, bool) {
        let new = self.directions.len() as u32;
        let found =
            self.index.find_or_add_with(simd, hash, new, |at| self.directions[at as usize].flow == *flow);
        if found == new {
            fetch(&self.directions, new as usize + 2 * LOOK_AHEAD, prefetch_far);
            push(&mut self.directions, || Direction { flow: *flow, ..Direction::default() });
            if self.index.is_full(self.directions.len()) {
                self.grow_index(simd);
            }
        }
        (found, found == new)
    }

    #[inline(always)]
    pub fn assign_shard(&mut self, flow: &Flow, is_v6: bool, direction: u32) {
        let (key, sender) = flow.key_as(is_v6);
        let (shard, key_hash) = self.sharding.shard_and_hash(&key, is_v6);
        prefetch_far(self.openings.as_ptr_range().end.wrapping_add(2 * LOOK_AHEAD));
        push(&mut self.openings, || Opening { key, key_hash, sender });
        self.shards.push(shard);
        let (direction, size) =
            (&mut self.directions[direction as usize], &mut self.sizes[usize::from(shard)]);
        (direction.shard, direction.number) = (shard, std::mem::replace(size, *size + 1));
        direction.connection = Activity::connection(flow);
    }

    #[cold]
    #[inline(never)]
    fn grow_index<S: Simd>(&mut self, simd: S) {
        self.index.reset(self.directions.len());
        simd.vectorize(
            #[inline(always)]
            || {
                for (direction, at) in self.directions.iter().zip(0..).skip(STAND_INS) {
                    self.index.find_or_add_with(simd, self.hasher.hash(simd, &direction.flow), at, |_| false);
                }
            },
        );
    }

    /// Forgets a step whose logs have been taken.
    pub fn restart(&mut self) {
        self.index.reset(self.directions.len().max(STAND_INS));
        recycle(&mut self.directions);
        // No packet has these ports, so a wrong guess never finds a stand-in.
        let flow = Flow { ports: u64::MAX, ..Flow::default() };
        self.directions.resize(STAND_INS, Direction { flow, ..Direction::default() });
        recycle(&mut self.shards);
        self.sizes.fill(0);
        self.packets = 0;
    }
}

/// Makes room first, so that the value is built in its place. One that is built on the stack and then copied stalls
/// the processor.
#[inline(always)]
pub fn push<T>(list: &mut Vec<T>, value: impl FnOnce() -> T) {
    #[cold]
    #[inline(never)]
    fn grow<T>(list: &mut Vec<T>) {
        list.reserve(1);
    }
    while list.len() == list.capacity() {
        grow(list);
    }
    list.push(value());
}

#[inline(always)]
pub fn fetch(directions: &[Direction], at: usize, prefetch: impl Fn(*const Direction)) {
    prefetch(directions.as_ptr().wrapping_add(at));
}

/// Empties a list. It gives memory back if an earlier step needed far more, as in a burst.
pub fn recycle<T>(list: &mut Vec<T>) {
    let used = list.len();
    list.clear();
    if list.capacity() > 4 * used.max(16) {
        list.shrink_to(list.capacity() / 2);
    }
}

/// The NH hash of RFC 4418, whose 32-bit multiplications suit vectors. It is seeded at random against flows chosen
/// to collide, and no slice depends on it.
#[derive(Clone, Copy)]
pub struct FlowHasher {
    words: [u32; 8],
    factors: [u64; 2],
}

impl FlowHasher {
    #[inline(always)]
    pub fn hash<S: Simd>(&self, simd: S, flow: &Flow) -> u32 {
        let words = u32x8::load_array_ref(simd, &flow.addresses) + u32x8::load_array_ref(simd, &self.words);
        let pairs: u64x4<S> = words.bitcast();
        let sum = ((pairs & u64::from(u32::MAX)) * (pairs >> 32)).reduce_sum();
        let sum = sum.wrapping_add(flow.ports.wrapping_mul(self.factors[0]));
        let mixed = u128::from(sum) * u128::from(self.factors[1]);
        RunIndex::usable(mixed as u32 ^ (mixed >> 64) as u32)
    }
}
