//! Parsed packets, sorted by shard so that every worker can pick out its own.

use std::ops::Range;
use std::sync::Arc;

use crosstap_packet::{FlowKey, Packet};

/// Fixed, so that neither evictions nor the order of records depend on the number of threads.
pub const SHARDS: usize = 64;

/// Not keyed, for the same reason. It guards no table: those have random keys of their own.
#[inline]
fn shard_of(key: &FlowKey) -> usize {
    let [first, _, middle, _, last, _] = key.words();
    let mix = |hash: u64, word: u64| (hash.rotate_left(32) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let hash = [first, middle, last, 0].into_iter().fold(0, mix);
    (hash >> (u64::BITS - SHARDS.ilog2())) as usize
}

pub struct Block {
    /// By shard, and within a shard in reading order.
    packets: Vec<Packet>,
    /// For each of `packets`, its position in reading order.
    positions: Vec<u16>,
    /// Where each shard's packets start.
    starts: [u16; SHARDS + 1],
    /// By position.
    times_us: Vec<u64>,
}

impl Block {
    /// Sorts packets that were just read, while they are in the cache.
    pub fn new(read: &[Packet]) -> Block {
        let shards: Vec<_> = read.iter().map(|packet| shard_of(&packet.key)).collect();
        let mut starts = [0; SHARDS + 1];
        for &shard in &shards {
            starts[shard + 1] += 1;
        }
        for shard in 0..SHARDS {
            starts[shard + 1] += starts[shard];
        }
        let (mut positions, mut next) = (vec![0; read.len()], starts);
        for (position, shard) in (0..).zip(shards) {
            positions[usize::from(next[shard])] = position;
            next[shard] += 1;
        }
        let packets = positions.iter().map(|&position| read[usize::from(position)]).collect();
        let times_us = read.iter().map(|packet| packet.segment.time_us).collect();
        Block { packets, positions, starts, times_us }
    }
}

/// The packets of a block at some consecutive positions.
pub struct Piece {
    block: Arc<Block>,
    range: Range<usize>,
}

impl Piece {
    pub fn whole(block: Arc<Block>) -> Piece {
        Piece { range: 0..block.packets.len(), block }
    }

    pub fn len(&self) -> usize {
        self.range.len()
    }

    pub fn span_us(&self) -> Range<u64> {
        self.block.times_us[self.range.start]..self.block.times_us[self.range.end - 1] + 1
    }

    /// Splits off the packets stamped before `end_us`, if there are any.
    pub fn split_before(&mut self, end_us: u64) -> Option<Piece> {
        let count = self.block.times_us[self.range.clone()].partition_point(|&time_us| time_us < end_us);
        let range = self.range.start..self.range.start + count;
        self.range.start = range.end;
        (count > 0).then(|| Piece { block: self.block.clone(), range })
    }

    pub fn of_shard(&self, shard: usize) -> &[Packet] {
        let Block { packets, positions, starts, .. } = &*self.block;
        let part = usize::from(starts[shard])..usize::from(starts[shard + 1]);
        if self.len() == packets.len() {
            return &packets[part];
        }
        let count_before =
            |end| positions[part.clone()].partition_point(|&position| usize::from(position) < end);
        &packets[part.clone()][count_before(self.range.start)..count_before(self.range.end)]
    }
}
