//! Turns a block's symbols into bits. Each step is a loop of its own, so that its values stay in registers.

use std::ops::Range;

use fearless_simd::prelude::*;

use super::bits::{BitWriter, WORD_BITS, low_bits};
use super::classify::{Block, FIRST_SLOT, Part, SLOTS, Vector, WIDTH, load};
use super::fields::{Field, numbers_bits};
use super::symbols::{classes, clocks, shape};
use super::write_tables::{Contexts, Kind, WriteTables, summary_hash, word};

impl Block {
    /// Lets the packet in this `slot` take no bits, and the next follow a head with this `summary`.
    #[inline(always)]
    pub fn mark_head(&mut self, slot: usize, summary: usize) {
        (self.shapes.symbols[slot], self.shapes.raws[slot], self.shapes.hashes[slot]) =
            (0, 0, summary_hash(summary));
        (self.clocks.symbols[slot], self.clocks.raws[slot], self.clocks.hashes[slot]) =
            (0, 0, summary_hash(summary));
    }

    /// Works out the bits of the slots before `end`.
    #[inline(always)]
    pub fn look_up<S: Simd>(&mut self, simd: S, tables: &WriteTables, end: usize) {
        assert!(end < SLOTS - WIDTH);
        let (mut shape_contexts, mut clocks_contexts) = (Contexts::default(), Contexts::default());
        for slot in FIRST_SLOT..end {
            let Block { shapes, clocks, .. } = self;
            (shapes.words[slot], shape_contexts) = tables.shapes.look_up(
                shapes.symbols[slot],
                shapes.hashes[slot],
                shape_contexts,
                Kind::default(),
            );
            (clocks.words[slot], clocks_contexts) = tables.clocks.look_up(
                clocks.symbols[slot],
                clocks.hashes[slot],
                clocks_contexts,
                shape_contexts.kind(),
            );
        }
        for slot in (FIRST_SLOT..end).step_by(WIDTH) {
            assert!(slot < SLOTS - WIDTH);
            self.shapes.join_raws(simd, slot);
            self.clocks.join_raws(simd, slot);
        }
    }

    /// Writes the shapes of a lane's packets after its first. The slot after them is marked as a head.
    #[inline(always)]
    pub fn write_shapes(&self, out: &mut BitWriter, slots: Range<usize>) {
        self.shapes.write(out, slots, &shape::FIELDS, |slot| shape_raws(self, slot));
    }

    #[inline(always)]
    pub fn write_clocks(&self, out: &mut BitWriter, slots: Range<usize>) {
        self.clocks.write(out, slots, &clocks::FIELDS, |slot| clocks_raws(self, slot));
    }
}

impl<const N: usize> Part<N> {
    /// Puts each word and its raw bits into `bits`. If they do not fit, their width is more than can be written at once.
    #[inline(always)]
    fn join_raws<S: Simd>(&mut self, simd: S, slot: usize) {
        let words = load(simd, &self.words, slot);
        let bits = words >> word::BITS_SHIFT | load(simd, &self.raws, slot) << (words & word::LEN);
        let total = words >> word::TOTAL_SHIFT & word::TOTAL;
        let widths = total.cast_signed().simd_gt(32).select(Vector::splat(simd, WORD_BITS + 1), total);
        bits.store_slice(&mut self.bits[slot..slot + WIDTH]);
        widths.store_slice(&mut self.widths[slot..slot + WIDTH]);
    }

    #[inline(always)]
    fn write(
        &self,
        out: &mut BitWriter,
        slots: Range<usize>,
        fields: &[Field; N],
        raws: impl Fn(usize) -> Raws<N>,
    ) {
        let Range { start: mut slot, end } = slots;
        assert!(end < SLOTS);
        while slot < end {
            let (width, next_width) = (self.widths[slot], self.widths[slot + 1]);
            if width + next_width <= WORD_BITS {
                out.put(
                    u64::from(self.bits[slot]) | u64::from(self.bits[slot + 1]).wrapping_shl(width),
                    width + next_width,
                );
                slot += 2;
                continue;
            }
            std::hint::cold_path();
            let (len, total) =
                (self.words[slot] & word::LEN, self.words[slot] >> word::TOTAL_SHIFT & word::TOTAL);
            out.put((self.words[slot] >> word::BITS_SHIFT).into(), len);
            if total == word::NOT_LISTED {
                out.put(self.symbols[slot].into(), numbers_bits(fields, N));
            }
            if total >= word::WIDE {
                for (raw, width) in raws(slot) {
                    out.put(raw.into(), width);
                }
            } else {
                out.put(self.raws[slot].into(), total - len);
            }
            slot += 1;
        }
    }
}

/// Each field's raw bits and their width, for a symbol that is wide or not listed.
type Raws<const N: usize> = [(u32, u32); N];

#[cold]
#[inline(never)]
fn shape_raws(block: &Block, slot: usize) -> Raws<8> {
    let (own, last, unit) =
        (block.packet(slot).shape, block.packet(slot - 1).shape, block.units[slot].max(1));
    let mut origins: [u32; 8] = std::array::from_fn(|at| last[at] & shape::LASTING[at]);
    origins[shape::END] = last[shape::END].wrapping_add(own[shape::LEN]);
    let scale = |bytes: u32| (bytes as i32 / unit as i32) as u32;
    raws(&shape::FIELDS, block.shapes.symbols[slot], [own, last, origins], scale)
}

#[cold]
#[inline(never)]
fn clocks_raws(block: &Block, slot: usize) -> Raws<4> {
    let (own, last) = (block.packet(slot).clocks, block.packet(slot - 1).clocks);
    let ticks = ((own[clocks::TIME] - last[clocks::TIME]) * clocks::TICKS_PER_US.0) >> clocks::TICKS_PER_US.1;
    raws(&clocks::FIELDS, block.clocks.symbols[slot], [own, last, [0; _]], |change| {
        change.wrapping_sub(ticks)
    })
}

/// Classes of changes count from `last`, and classes of values from `origins`.
#[inline(always)]
fn raws<const N: usize>(
    fields: &[Field; N],
    symbol: u32,
    [own, last, origins]: [[u32; N]; 3],
    scale: impl Fn(u32) -> u32,
) -> Raws<N> {
    let classes = classes(fields, symbol);
    std::array::from_fn(|at| {
        let (class, width) = (classes[at], classes[at].width.into());
        let number = own[at].wrapping_sub(if class.is_change { last[at] } else { origins[at] });
        let number = if class.is_scaled { scale(number) } else { number };
        (low_bits(number.wrapping_sub(class.base as u32).into(), width), width)
    })
}
