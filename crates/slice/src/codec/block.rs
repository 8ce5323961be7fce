//! Some runs' packets in columns, lane after lane, while the writer works on them.

use bytemuck::Zeroable;
use crosstap_packet::{CACHE_LINE_BYTES, Marks, Row, prefetch_far, set_bits};
use fearless_simd::prelude::*;
use fearless_simd::u32x8;

use super::PIECE_PACKETS;
use super::symbols::{PacketFields, clocks, shape};
use super::vectors::{self, four_columns};
use crate::Sorted;

/// The most slots in a vector of any instruction set.
pub const WIDEST: usize = 16;

/// A block is worked off once it has so many packets, so that it stays in the first-level cache.
pub const ENOUGH_PACKETS: usize = 192;
/// The first packet needs a slot before it.
pub const FIRST_SLOT: usize = WIDEST;
/// Vectors reach past the last packet. An odd number of them puts the columns into different cache sets.
pub const SLOTS: usize = FIRST_SLOT + ENOUGH_PACKETS + PIECE_PACKETS + 4 * WIDEST;

pub type BlockColumn = [u32; SLOTS];

#[derive(Zeroable)]
#[repr(C, align(64))]
pub struct Block {
    pub shapes: PartColumns<8>,
    pub clocks: PartColumns<4>,
    /// The unit of each packet's lane.
    pub units: BlockColumn,
    /// Zero for a lane's first packet, and all ones for a later one.
    pub is_later: BlockColumn,
}

#[derive(Zeroable)]
#[repr(C)]
pub struct PartColumns<const N: usize> {
    pub values: [BlockColumn; N],
    /// See [`mod@symbol`]. A head's is zero.
    pub symbols: BlockColumn,
    /// The raw bits of all fields, unless the symbol is wide.
    pub raws: BlockColumn,
    /// What to look up in a table next, and what has been found there: see `write_tables.rs`.
    pub keys: BlockColumn,
    pub found: BlockColumn,
}

/// A symbol lies below the width of its raw bits.
pub mod symbol {
    pub const WIDTH_SHIFT: u32 = 24;
    pub const CLASSES: u32 = (1 << WIDTH_SHIFT) - 1;
}

/// The first slots of the vectors that cover the packets before `end`.
#[inline(always)]
pub fn vectors<S: Simd>(end: usize) -> impl Iterator<Item = usize> {
    assert!(end < SLOTS - WIDEST);
    (FIRST_SLOT / S::u32s::LEN..end.div_ceil(S::u32s::LEN)).map(|vector| vector * S::u32s::LEN)
}

#[inline(always)]
pub fn load<S: Simd>(simd: S, column: &BlockColumn, slot: usize) -> S::u32s {
    S::u32s::from_slice(simd, &column[slot..slot + S::u32s::LEN])
}

#[inline(always)]
pub fn store<S: Simd>(column: &mut BlockColumn, slot: usize, values: S::u32s) {
    values.store_slice(&mut column[slot..slot + S::u32s::LEN]);
}

impl Block {
    /// Puts some of the sorted rows into the slots from `slot` on.
    #[inline(always)]
    pub fn load_rows<S: Simd, const IS_OF_LONG_RUN: bool>(
        &mut self,
        simd: S,
        sorted: &Sorted,
        rows: std::ops::Range<usize>,
        slot: usize,
    ) {
        for done in (0..rows.len()).step_by(vectors::WIDTH) {
            let own: &[Row; vectors::WIDTH] =
                sorted.rows[rows.start + done..].first_chunk().expect("it is padded");
            // A long run does not fit the cache. This fetches the piece after the next, into which cutting looks ahead.
            for row in own.iter().step_by(CACHE_LINE_BYTES / size_of::<Row>()).filter(|_| IS_OF_LONG_RUN) {
                prefetch_far(std::ptr::from_ref(row).wrapping_add(2 * rows.len()));
            }
            let [Row(a), Row(b), Row(c), Row(d), Row(e), Row(f), Row(g), Row(h)] = own;
            let [seq, ack, ts_val, ts_ecr] = four_columns(simd, [a, b, c, d, e, f, g, h], Row::SEQ);
            let [sizes, control, clock, number] = four_columns(simd, [a, b, c, d, e, f, g, h], Row::SIZES);
            let (slot, zero, len) = (slot + done, u32x8::splat(simd, 0), sizes & 0xffff);
            assert!(slot < SLOTS - WIDEST);
            let marks = (clock & (Row::STAMPED | Row::STICKY)) >> (Row::STAMPED.ilog2() - shape::MARKS_SHIFT);
            let (window, flags) = (control & 0xff00_ffff, control >> 16 & 0xff);
            let shapes = [len, seq + len, ack, window, sizes >> 16, flags | marks, zero, zero];
            let clocks = [clock & Row::TIME, ts_val, ts_ecr, number];
            unrolled!(for at in 0..8 {
                shapes[at].store_slice(&mut self.shapes.values[at][slot..slot + vectors::WIDTH]);
            });
            unrolled!(for at in 0..4 {
                clocks[at].store_slice(&mut self.clocks.values[at][slot..slot + vectors::WIDTH]);
            });
            self.is_later[slot..slot + vectors::WIDTH].fill(u32::MAX);
            for at in set_bits((clock & Row::EXTRA).simd_ne(0).to_bitmask()) {
                self.add_extra(sorted, slot + at % vectors::WIDTH);
            }
        }
    }

    #[inline(always)]
    fn add_extra(&mut self, sorted: &Sorted, slot: usize) {
        let [len, end, ack, _, _, control, hole, block] = &mut self.shapes.values;
        let number = &mut self.clocks.values[clocks::TIE][slot];
        let (extra, tie) = &sorted.extras[*number as usize];
        *number = *tie;
        control[slot] |= shape::mark(extra.marks) | u32::from(extra.mss) << shape::MSS_SHIFT;
        hole[slot] = extra.sack_start.wrapping_sub(ack[slot] * u32::from(extra.marks.any(Marks::SACK)));
        block[slot] = extra.sack_end.wrapping_sub(extra.sack_start);
        if extra.len_high != 0 {
            len[slot] |= u32::from(extra.len_high) << 16;
            end[slot] = end[slot].wrapping_add(u32::from(extra.len_high) << 16);
        }
    }

    #[inline(always)]
    pub fn packet(&self, slot: usize) -> PacketFields {
        let mut packet = PacketFields::default();
        unrolled!(for at in 0..8 {
            packet.shape[at] = self.shapes.values[at][slot];
        });
        unrolled!(for at in 0..4 {
            packet.clocks[at] = self.clocks.values[at][slot];
        });
        packet
    }
}
