//! Parsed packets in reading order, indexed by shard so that every worker can pick out its own.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use crosstap_packet::{FlowKey, Packet};

/// Fixed, so that neither evictions nor the order of records depend on the number of threads.
pub const SHARDS: usize = 64;

/// Not keyed, for the same reason. It guards no table: those have random keys of their own.
#[inline]
fn shard_of(key: &FlowKey) -> usize {
    let [first, second, third, _, last] = key.words().numbers();
    let mix = |hash: u64, word: u64| (hash.rotate_left(32) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let hash = [first, second ^ third.rotate_left(32), last, 0].into_iter().fold(0, mix);
    (hash >> (u64::BITS - SHARDS.ilog2())) as usize
}

pub struct Block {
    packets: Vec<Packet>,
    /// Left to the workers, because one file has only one reader.
    index: OnceLock<Index>,
}

struct Index {
    /// Positions in the block, by shard and then ascending.
    positions: Vec<u16>,
    /// Where each shard's positions start.
    starts: [u16; SHARDS + 1],
}

impl Index {
    fn new(packets: &[Packet]) -> Index {
        let shards: Vec<_> = packets.iter().map(|packet| shard_of(&packet.key)).collect();
        let mut starts = [0; SHARDS + 1];
        for &shard in &shards {
            starts[shard + 1] += 1;
        }
        for shard in 0..SHARDS {
            starts[shard + 1] += starts[shard];
        }
        let (mut positions, mut next) = (vec![0; packets.len()], starts);
        for (position, shard) in (0..).zip(shards) {
            positions[usize::from(next[shard])] = position;
            next[shard] += 1;
        }
        Index { positions, starts }
    }
}

impl Block {
    pub fn new(packets: Vec<Packet>) -> Block {
        Block { packets, index: OnceLock::new() }
    }

    /// Does ahead of time what the first call of [`Piece::of_shard`] would.
    pub fn prepare(&self) {
        self.index();
    }

    fn index(&self) -> &Index {
        self.index.get_or_init(|| Index::new(&self.packets))
    }
}

/// Consecutive packets of a block.
pub struct Piece {
    pub block: Arc<Block>,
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
        let time_us = |position: usize| self.block.packets[position].segment.time_us;
        time_us(self.range.start)..time_us(self.range.end - 1) + 1
    }

    /// Splits off the packets stamped before `end_us`, if there are any.
    pub fn split_before(&mut self, end_us: u64) -> Option<Piece> {
        let count = self.block.packets[self.range.clone()].partition_point(|p| p.segment.time_us < end_us);
        let range = self.range.start..self.range.start + count;
        self.range.start = range.end;
        (count > 0).then(|| Piece { block: self.block.clone(), range })
    }

    pub fn of_shard(&self, shard: usize) -> impl Iterator<Item = &Packet> {
        let Index { positions, starts } = self.block.index();
        let mut positions = &positions[starts[shard].into()..starts[shard + 1].into()];
        if self.len() < self.block.packets.len() {
            let count_before = |end| positions.partition_point(|&position| usize::from(position) < end);
            positions = &positions[count_before(self.range.start)..count_before(self.range.end)];
        }
        positions.iter().map(|&position| &self.block.packets[usize::from(position)])
    }
}
