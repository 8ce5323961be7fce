//! What a step keeps: each direction's latest packets, and each shard's heads.

use std::hash::BuildHasher;

use crosstap_packet::{Brief, Flow, KeyWords, RareOptions, Side, prefetch_far};
use fearless_simd::prelude::*;
use fearless_simd::{u32x8, u64x4};
use foldhash::fast::RandomState;

use super::group::GROUP_PACKETS;
use super::tail::Tail;
use crate::darkness::Activity;
use crate::fold::Front;
use crate::{RunIndex, Sharding};

/// How many directions or heads ahead memory is fetched.
pub const LOOK_AHEAD: usize = 8;

/// The table begins with a stand-in for each place of a group, which takes a forgotten packet to its log. This
/// one comes next, and stands for all of them in their openings.
pub const NO_DIRECTION: u32 = GROUP_PACKETS as u32;
pub const STAND_INS: usize = GROUP_PACKETS + 1;

pub struct Table {
    sharding: Sharding,
    /// To copy from. The compiler would put a new one together on the stack, and copying that stalls the processor.
    blank: Box<Direction>,
    pub hasher: FlowHasher,
    pub index: RunIndex,
    pub directions: Vec<Direction>,
    pub openings: Vec<Opening>,
    /// Each opening's shard, so that sealing can sort them without fetching them.
    pub shards: Vec<u16>,
    /// By shard: how many openings it has, and their heads.
    pub sizes: Vec<u32>,
    pub logs: Vec<Vec<Head>>,
    /// In all logs.
    pub heads: usize,
}

/// Two cache lines. The first is seldom written, and sealing needs only the second.
#[derive(Clone, Copy, Default)]
#[repr(C, align(128))]
pub struct Direction {
    pub flow: Flow,
    /// It counts only while `counts` says that it is not level.
    pub front: Front,
    _unused: u64,
    pub latest: Brief,
    /// The time of the packet before the latest.
    pub before: u32,
    pub counts: Counts,
    pub heads: u32,
    /// Its opening's position among those of its shard.
    pub number: u32,
    pub shard: u16,
}

/// The key of a direction, or of a forgotten packet. One cache line.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub struct Opening {
    pub key: KeyWords,
    pub key_hash: u32,
    pub direction: u32,
    pub sender: Side,
}

/// One cache line.
#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
pub struct Head {
    pub brief: Brief,
    /// How the direction's previous stretch ended. So no head in the log is touched again.
    pub ended: Tail,
    pub options: RareOptions,
    /// The direction's `number`.
    pub direction: u32,
}

const _: () = assert!(size_of::<Direction>() == 128 && size_of::<Head>() == 64);

impl Table {
    pub fn new(sharding: Sharding) -> Table {
        let random = RandomState::default();
        let mut table = Table {
            openings: Vec::new(),
            shards: Vec::new(),
            sizes: vec![0; sharding.shards().into()],
            logs: vec![Vec::new(); sharding.shards().into()],
            heads: 0,
            sharding,
            blank: Box::default(),
            hasher: FlowHasher {
                words: std::array::from_fn(|at| random.hash_one(at) as u32),
                factors: [8, 9].map(|at| random.hash_one(at) | 1),
            },
            index: RunIndex::default(),
            directions: Vec::new(),
        };
        table.restart(0);
        table
    }

    /// Whether a direction has had a packet from this time on.
    #[inline(always)]
    pub fn has_seen<S: Simd>(&self, simd: S, flow: &Flow, hash: u32, from: u32) -> bool {
        let found = self.index.find(simd, hash, |at| self.directions[at as usize].flow == *flow);
        found.is_ok_and(|at| self.directions[at as usize].latest.time >= from)
    }

    /// Also says whether the direction is new.
    #[inline(always)]
    pub fn find_or_open<S: Simd>(&mut self, simd: S, flow: &Flow, hash: u32) -> (u32, bool) {
        let new = self.directions.len() as u32;
        let found =
            self.index.find_or_add_with(simd, hash, new, |at| self.directions[at as usize].flow == *flow);
        if found == new {
            fetch(&self.directions, new as usize + 2 * LOOK_AHEAD, prefetch_far);
            push(&mut self.directions, || *self.blank);
            let direction = &mut self.directions[new as usize];
            (direction.flow, direction.counts) = (*flow, Counts::of(flow));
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
        push(&mut self.openings, || Opening {
            key,
            key_hash,
            direction: direction.max(NO_DIRECTION),
            sender,
        });
        self.shards.push(shard);
        let (direction, size) =
            (&mut self.directions[direction as usize], &mut self.sizes[usize::from(shard)]);
        (direction.shard, direction.number) = (shard, std::mem::replace(size, *size + 1));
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

    /// Forgets a step whose logs have been taken, and so many directions.
    pub fn restart(&mut self, directions: usize) {
        self.index.reset(directions.max(STAND_INS));
        // No packet has these ports, so a wrong guess never finds a stand-in.
        let flow = Flow { ports: u64::MAX, ..Flow::default() };
        self.directions.resize(STAND_INS, Direction { flow, heads: 1, ..Direction::default() });
        recycle(&mut self.shards);
        self.sizes.fill(0);
        self.heads = 0;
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
    let direction = directions.as_ptr().wrapping_add(at);
    prefetch(direction);
    prefetch(direction.wrapping_byte_add(64));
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

/// One word, from the top: how many packets a direction has had, and how many with its latest head, each in eleven bits
/// that wrap; whether its front has jumped, and is not level; and its connection in the [`Activity`].
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Counts(u32);

impl Counts {
    const HEAD: u32 = 0x7ff << 10;
    const JUMPED: u32 = 1 << 9;
    const UNEVEN: u32 = 1 << 8;

    #[inline(always)]
    pub fn of(flow: &Flow) -> Counts {
        Counts(Activity::connection(flow))
    }

    #[inline(always)]
    pub fn connection(self) -> u32 {
        self.0 & 0xff
    }

    #[inline(always)]
    pub fn with_next_packet(self) -> Counts {
        Counts(self.0.wrapping_add(1 << 21))
    }

    #[inline(always)]
    pub fn with_head_at(self, head: Counts) -> Counts {
        Counts(self.0 & !Counts::HEAD | head.0 >> 11 & Counts::HEAD)
    }

    #[inline(always)]
    pub fn with_front(self, is_level: bool, has_jumped: bool) -> Counts {
        let bits = Counts::UNEVEN * u32::from(!is_level) + Counts::JUMPED * u32::from(has_jumped);
        Counts(self.0 & !(Counts::UNEVEN | Counts::JUMPED) | bits)
    }

    #[inline(always)]
    pub fn is_level(self) -> bool {
        self.0 & Counts::UNEVEN == 0
    }

    #[inline(always)]
    pub fn has_jumped(self) -> bool {
        self.0 & Counts::JUMPED != 0
    }

    /// How many packets it has had since the head that `latest` knows of.
    #[inline(always)]
    pub fn since_head(self, latest: Counts) -> u32 {
        (self.0 >> 21).wrapping_sub(latest.0 >> 10) & 0x7ff
    }

    /// Whether that head can take the packet that made these counts.
    #[inline(always)]
    pub fn has_room(self, latest: Counts) -> bool {
        self.since_head(latest) <= u8::MAX.into()
    }
}
