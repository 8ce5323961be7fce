//! Parsed packets in reading order, indexed by shard so that every worker can pick out its own.

use std::ops::Range;
use std::sync::Arc;

use crosstap_packet::{FlowKey, Packet};

/// Fixed, so that neither evictions nor the order of records depend on the number of threads.
pub const SHARDS: usize = 64;

/// Not keyed, for the same reason. It guards no table: those have random keys of their own.
#[inline]
fn shard_of(key: &FlowKey) -> u8 {
    fn mix<const N: usize>(key: &[u8; N]) -> u64 {
        let words = key.as_chunks::<4>().0.iter().map(|&word| u64::from(u32::from_le_bytes(word)));
        words.fold(0, |hash, word| (hash.rotate_left(26) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15))
    }
    let hash = match key {
        FlowKey::V4(key) => mix(key),
        FlowKey::V6(key) => mix(key),
    };
    (hash >> (u64::BITS - SHARDS.ilog2())) as u8
}

pub struct Block {
    packets: Vec<Packet>,
    /// Indices into `packets`, by shard and then ascending.
    by_shard: Vec<u16>,
    /// Where each shard's part of `by_shard` starts.
    starts: [u16; SHARDS + 1],
}

impl Block {
    pub fn new(mut packets: Vec<Packet>) -> Block {
        let shards: Vec<_> = packets.iter().map(|packet| shard_of(&packet.key)).collect();
        packets.shrink_to_fit();
        let mut starts = [0; SHARDS + 1];
        for &shard in &shards {
            starts[usize::from(shard) + 1] += 1;
        }
        for shard in 0..SHARDS {
            starts[shard + 1] += starts[shard];
        }
        let (mut by_shard, mut next) = (vec![0; shards.len()], starts);
        for (index, shard) in (0..).zip(shards) {
            by_shard[usize::from(next[usize::from(shard)])] = index;
            next[usize::from(shard)] += 1;
        }
        Block { packets, by_shard, starts }
    }
}

/// Consecutive packets of a block.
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
        let time_us = |index: usize| self.block.packets[index].segment.time_us;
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
        let Block { packets, by_shard, starts } = &*self.block;
        let indices = &by_shard[starts[shard].into()..starts[shard + 1].into()];
        let [from, to] =
            [self.range.start, self.range.end].map(|at| indices.partition_point(|&i| usize::from(i) < at));
        indices[from..to].iter().map(|&index| &packets[usize::from(index)])
    }
}
