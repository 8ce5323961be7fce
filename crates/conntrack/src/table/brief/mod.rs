//! The brief connections of one IP version, in blocks in the order of their steps.

mod block;
mod index;

use std::collections::VecDeque;

use crosstap_tcp::{HalfOpen, SingleSyn};
use crosstap_timing::CaptureTime;

use self::block::{BriefBlock, ROWS};
use self::index::{RowIndex, RowPlace};
use crate::bytes::{put, take};
use crate::cpu::same_key;
use crate::table::hash::KeyHasher;

/// Up to 2 M connections, which bounds the time that a new index takes. Blocks are numbered anew with the index, at
/// the latest once so many have left, so their numbers stay below twice this.
const MAX_BLOCKS: usize = 1 << 14;
const _: () = assert!(2 * MAX_BLOCKS - 1 <= i16::MAX as usize);
/// Mean rows for each bucket of 15: in a new index, and where it is too small or too large.
const NEW_LOAD: usize = 6;
const CROWDED_LOAD: usize = 9;
const SPARSE_LOAD: usize = 3;

#[derive(Default)]
pub(crate) struct BriefLog<const N: usize> {
    blocks: VecDeque<BriefBlock<N>>,
    /// The positions of the blocks that take this step's whole states and single SYNs.
    open: [Option<usize>; 2],
    /// Of the times of this step's single SYNs.
    base: Option<CaptureTime>,
    index: RowIndex,
    len: usize,
    /// Those that have left count too, while their block is there.
    rows: usize,
    block_bytes: usize,
    /// No connection began before this.
    earliest: Option<CaptureTime>,
    /// Whether some have moved into the tables unasked during this step, where the step's hints do not show them.
    pub has_moved_any: bool,
}

impl<const N: usize> BriefLog<N> {
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn earliest(&self) -> CaptureTime {
        self.earliest.unwrap_or(CaptureTime::MAX)
    }

    /// No connection of the oldest block was last seen after this.
    pub fn oldest_block(&self) -> CaptureTime {
        self.blocks.front().map_or(CaptureTime::MAX, |block| block.latest)
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.block_bytes + self.blocks.capacity() * size_of::<BriefBlock<N>>() + self.index.memory_bytes()
    }

    /// The first stage of a look-up.
    #[inline]
    pub fn prefetch_index(&self, hash: u64) {
        self.index.prefetch(hash);
    }

    /// The second stage. False if the log surely has no key with this hash.
    #[inline(always)]
    pub fn prefetch_rows(&self, hash: u64) -> bool {
        let mut has_any = false;
        self.index.find(hash, |place| {
            self.blocks[self.position(place)].prefetch(place.row.into());
            has_any = true;
            false
        });
        has_any
    }

    #[inline(always)]
    fn find(&self, key: &[u8; N], hash: u64) -> Option<RowPlace> {
        let key_at = |place: RowPlace| self.blocks[self.position(place)].key(place.row.into());
        self.index.find(hash, |place| key_at(place).is_some_and(|own| same_key(own, key)))
    }

    #[inline(always)]
    pub fn holds(&self, key: &[u8; N], hash: u64) -> bool {
        self.find(key, hash).is_some()
    }

    #[inline(always)]
    pub fn take(&mut self, key: &[u8; N], hash: u64) -> Option<HalfOpen> {
        let place = self.find(key, hash)?;
        let position = self.position(place);
        self.len -= 1;
        Some(self.blocks[position].remove(place.row.into()))
    }

    /// A place for each row of each block, whether it is filled or not. A connection's place never rises.
    pub fn places(&self) -> usize {
        self.blocks.len() * ROWS
    }

    /// The connection at one of the [`places`](Self::places).
    #[inline]
    pub fn at(&self, place: usize) -> Option<(&[u8; N], HalfOpen)> {
        let (block, row) = (&self.blocks[place / ROWS], place % ROWS);
        Some((block.key(row)?, block.state(row)))
    }

    /// Makes the index large enough for so many more `rows`.
    #[inline(always)]
    pub fn reserve(&mut self, rows: usize, hasher: &KeyHasher) {
        if self.rows + rows > self.index.buckets() * CROWDED_LOAD
            || self.index.first_block as usize >= MAX_BLOCKS
        {
            self.index_anew(rows, hasher);
        }
    }

    pub fn shrink(&mut self, hasher: &KeyHasher) {
        if self.len == 0 {
            *self = BriefLog { has_moved_any: self.has_moved_any, ..BriefLog::default() };
        } else if self.rows + CROWDED_LOAD < self.index.buckets() * SPARSE_LOAD {
            self.index_anew(0, hasher);
        }
    }

    /// Takes a connection whose key it lacks, unless it is full. That does not depend on the hashes, since neither
    /// must the order of records.
    #[inline(always)]
    pub fn push(&mut self, key: &[u8; N], hash: u64, half_open: HalfOpen, hasher: &KeyHasher) -> bool {
        self.reserve(1, hasher);
        let first = half_open.first_seen();
        let base = *self.base.get_or_insert(first.saturating_sub(SingleSyn::RANGE / 2));
        let single = SingleSyn::of(&half_open, base);
        let position = match self.open[usize::from(single.is_some())] {
            Some(open) if self.blocks[open].has_room() => Some(open),
            _ => self.make_room(single.is_some()),
        };
        let Some(position) = position else { return false };
        let row = self.blocks[position].push(key, half_open, single) as u8;
        self.index.insert(hash, RowPlace { block: self.index.first_block + position as i16, row });
        (self.len, self.rows) = (self.len + 1, self.rows + 1);
        self.earliest = Some(self.earliest().min(first));
        true
    }

    /// Returns the position of the open block for a form, which then has room for another row.
    #[inline(never)]
    fn make_room(&mut self, is_single: bool) -> Option<usize> {
        let open = self.open[usize::from(is_single)].filter(|&open| self.blocks[open].rows < ROWS);
        let position = open.unwrap_or(self.blocks.len());
        if open.is_none() {
            if self.blocks.len() == MAX_BLOCKS {
                return None;
            } else if self.blocks.len() == self.blocks.capacity() {
                self.blocks.reserve_exact(self.blocks.len() / 4 + 2);
            }
            self.blocks.push_back(BriefBlock::new(self.base.filter(|_| is_single)));
            self.open[usize::from(is_single)] = Some(position);
        }
        // The spare room stays small beside the whole log.
        let more = (self.rows / 8).max(4);
        self.change_block(position, |block| block.reserve(more.min(ROWS - block.rows)));
        Some(position)
    }

    /// Ends a step, so that later connections go to new blocks.
    #[inline]
    pub fn seal(&mut self) {
        self.has_moved_any = false;
        if self.base.is_some() {
            self.close_blocks();
        }
    }

    fn close_blocks(&mut self) {
        self.base = None;
        for open in std::mem::take(&mut self.open).into_iter().flatten() {
            self.change_block(open, BriefBlock::trim);
        }
    }

    /// Takes out those whose `time` is before `before`. That time is not before their first packet. The caller then
    /// [shrinks](Self::shrink) it.
    #[inline(always)]
    pub fn drain(
        &mut self,
        before: CaptureTime,
        time: fn(&HalfOpen) -> CaptureTime,
        mut visit: impl FnMut(&[u8; N], HalfOpen),
    ) {
        self.close_blocks();
        let (mut earliest, mut len) = (CaptureTime::MAX, self.len);
        for position in 0..self.blocks.len() {
            if self.blocks[position].earliest < before {
                self.blocks[position].drain(
                    #[inline(always)]
                    |key, half_open| {
                        let leaves = time(&half_open) < before;
                        if leaves {
                            len -= 1;
                            visit(key, half_open);
                        }
                        leaves
                    },
                );
                self.change_block(position, BriefBlock::trim);
            }
            earliest = earliest.min(self.blocks[position].earliest);
        }
        (self.earliest, self.len) = (Some(earliest), len);
        while let Some(block) = self.blocks.pop_front_if(|block| block.len() == 0) {
            self.rows -= block.rows;
            self.index.first_block = self.index.first_block.saturating_add(1);
        }
        if self.blocks.len() < self.blocks.capacity() / 2 {
            self.blocks.shrink_to_fit();
        }
    }

    #[cold]
    fn index_anew(&mut self, more_rows: usize, hasher: &KeyHasher) {
        drop(std::mem::take(&mut self.index));
        self.index = RowIndex::new((self.rows + more_rows).div_ceil(NEW_LOAD));
        let mut hashes = [0; ROWS];
        for (block, number) in self.blocks.iter().zip(0..) {
            block.each_row(|row| {
                hashes[row] = block.key(row).map_or(0, |key| hasher.hash(key));
                self.index.prefetch(hashes[row]);
            });
            block.each_row(|row| self.index.insert(hashes[row], RowPlace { block: number, row: row as u8 }));
        }
    }

    pub fn delta_bytes_estimate(&self) -> usize {
        8 + self.blocks.iter().filter(|block| !block.is_stored).map(BriefBlock::stored_bytes).sum::<usize>()
    }

    /// Appends the blocks that a delta taken at `horizon` must hold.
    pub fn put(&mut self, horizon: CaptureTime, out: &mut Vec<u8>) {
        self.close_blocks();
        let new = || self.blocks.iter().filter(|block| !block.is_stored);
        put(out, [new().count() as u64]);
        new().for_each(|block| block.put(out));
        self.mark_stored(horizon);
    }

    pub fn forget_stored(&mut self) {
        self.blocks.iter_mut().for_each(|block| block.is_stored &= block.len() == 0);
    }

    /// A block with a packet beyond the horizon outlives this delta, so the next must repeat it.
    pub fn mark_stored(&mut self, horizon: CaptureTime) {
        self.blocks.iter_mut().for_each(|block| block.is_stored |= block.latest <= horizon);
    }

    /// Reads what [`put`](Self::put) wrote, with states of `version`.
    pub fn load(input: &mut &[u8], version: u8, mut each: impl FnMut(&[u8; N], HalfOpen)) -> Option<()> {
        (0..take::<1>(input)?[0]).try_for_each(|_| BriefBlock::load(input, version, &mut each))
    }

    #[inline]
    fn position(&self, place: RowPlace) -> usize {
        (place.block - self.index.first_block) as usize
    }

    fn change_block(&mut self, position: usize, change: impl FnOnce(&mut BriefBlock<N>)) {
        let block = &mut self.blocks[position];
        self.block_bytes -= block.memory_bytes();
        change(block);
        self.block_bytes += block.memory_bytes();
    }
}
