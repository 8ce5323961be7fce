//! Parsed packets, sorted by shard so that every worker finds its own side by side.

use std::ops::Range;
use std::sync::{Arc, Mutex, OnceLock};

use crosstap_packet::{FlowKey, Packet};

/// The number of shards is fixed, so that neither evictions nor the order of records depend on the number of
/// threads.
pub const SHARDS: usize = 64;

/// The shard hash has no secret key, so that runs are repeatable. That is safe, because it only spreads work:
/// the connection tables hash with random keys of their own.
#[inline]
fn shard_of(key: &FlowKey) -> usize {
    let [first, second, third, _, last] = key.words().numbers();
    let mix = |hash: u64, word: u64| (hash.rotate_left(32) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let hash = [first, second ^ third.rotate_left(32), last, 0].into_iter().fold(0, mix);
    (hash >> (u64::BITS - SHARDS.ilog2())) as usize
}

pub struct Block {
    /// The packets' times, in reading order.
    times_us: Vec<u64>,
    /// The packets in reading order, until they are sorted by shard. The workers sort them, because a file's
    /// single reader is the bottleneck.
    unsorted: Mutex<Vec<Packet>>,
    sorted: OnceLock<Sorted>,
}

struct Sorted {
    /// By shard, and then in reading order.
    packets: Vec<Packet>,
    /// Where each shard's packets start.
    starts: [u16; SHARDS + 1],
}

impl Sorted {
    fn new(mut packets: Vec<Packet>) -> Sorted {
        let shards: Vec<_> = packets.iter().map(|packet| shard_of(&packet.key) as u8).collect();
        let mut starts = [0; SHARDS + 1];
        for &shard in &shards {
            starts[usize::from(shard) + 1] += 1;
        }
        for shard in 0..SHARDS {
            starts[shard + 1] += starts[shard];
        }
        let (mut order, mut next) = (vec![0u16; packets.len()], starts);
        for (position, shard) in (0..).zip(shards) {
            let next = &mut next[usize::from(shard)];
            order[usize::from(*next)] = position;
            *next += 1;
        }
        // The block's own memory is in the cache, and so is a copy that is freed at once.
        let unsorted = packets.clone();
        for (packet, position) in packets.iter_mut().zip(order) {
            *packet = unsorted[usize::from(position)];
        }
        Sorted { packets, starts }
    }
}

impl Block {
    pub fn new(packets: Vec<Packet>) -> Block {
        let times_us = packets.iter().map(|packet| packet.segment.time_us).collect();
        Block { times_us, unsorted: Mutex::new(packets), sorted: OnceLock::new() }
    }

    /// Does ahead of time what the first call of [`BlockRange::of_shard`] would.
    pub fn prepare(&self) {
        self.sorted();
    }

    fn sorted(&self) -> &Sorted {
        self.sorted.get_or_init(|| Sorted::new(std::mem::take(&mut *self.unsorted.lock().unwrap())))
    }
}

/// Consecutive packets of a block.
pub struct BlockRange {
    pub block: Arc<Block>,
    range: Range<usize>,
}

impl BlockRange {
    pub fn whole(block: Arc<Block>) -> BlockRange {
        BlockRange { range: 0..block.times_us.len(), block }
    }

    pub fn len(&self) -> usize {
        self.range.len()
    }

    pub fn span_us(&self) -> Range<u64> {
        self.block.times_us[self.range.start]..self.block.times_us[self.range.end - 1] + 1
    }

    /// Splits off the packets stamped before `end_us`, if there are any.
    pub fn split_before(&mut self, end_us: u64) -> Option<BlockRange> {
        let count = self.block.times_us[self.range.clone()].partition_point(|&time_us| time_us < end_us);
        let range = self.range.start..self.range.start + count;
        self.range.start = range.end;
        (count > 0).then(|| BlockRange { block: self.block.clone(), range })
    }

    pub fn of_shard(&self, shard: usize) -> &[Packet] {
        let Sorted { packets, starts } = self.block.sorted();
        let own = &packets[starts[shard].into()..starts[shard + 1].into()];
        if self.len() == packets.len() {
            return own;
        }
        // A block is only ever split between two different times.
        let count_before = |end_us| own.partition_point(|packet| packet.segment.time_us < end_us);
        &own[count_before(self.span_us().start)..count_before(self.span_us().end)]
    }
}
