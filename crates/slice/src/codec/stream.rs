//! Writes one part of all a block's packets as a single stream of bits, from which each lane's share is then copied.
//!
//! Vectors work out where each packet's bits go. So the loop that stores them has no branch, whatever the lanes' lengths.

use std::hint::select_unpredictable as select;
use std::ops::Range;

use bytemuck::Zeroable;
use crosstap_packet::set_bits;
use fearless_simd::prelude::*;
use fearless_simd::{u8x64, u64x8};

use super::bits::{BitWriter, WORD_BITS, low_bits};
use super::block::{Block, BlockColumn, PartColumns, SLOTS, load, store, symbol, vectors};
use super::codes::WIDE_BITS;
use super::fields::{Class, Field, numbers_bits};
use super::symbols::{clocks, number, shape};
use super::write_tables::word;

/// So many bytes are copied at once. As many are spare at each end of a stream.
const COPIED_BYTES: usize = 64;

const _: () = {
    let most_packet_bits = word::LEN as usize + shape::FIELDS.len() * u32::BITS as usize;
    assert!(COPIED_BYTES + SLOTS * most_packet_bits / 8 < 1 << u16::BITS, "any block's stream fits");
};

#[derive(Zeroable)]
#[repr(C, align(64))]
pub struct BitStream {
    /// The bit at which each slot's packet begins. A head has no bits here.
    starts: BlockColumn,
    /// Sixteen bits address any of them, so a store needs no check.
    bytes: [u8; (1 << u16::BITS) + 2 * COPIED_BYTES],
}

/// Working memory for writing a stream.
#[derive(Zeroable)]
#[repr(C, align(64))]
pub struct StreamPacker {
    /// The two halves of each packet's bits, shifted to their place in its first byte.
    halves: [[u32; 2]; SLOTS],
    /// That byte, and how many bits further on the next packet's is.
    first_bytes: BlockColumn,
    advances: BlockColumn,
    /// A bit for each slot whose symbol is wide or not listed. At first only its word is written, with a gap after it.
    gaps: [u64; SLOTS.div_ceil(64)],
}

impl StreamPacker {
    /// Writes the slots before `end`, which have been looked up. So has that slot itself.
    #[inline(always)]
    pub fn pack_shapes<S: Simd>(&mut self, simd: S, block: &Block, end: usize, out: &mut BitStream) {
        self.pack(
            simd,
            &block.shapes,
            &shape::FIELDS,
            end,
            out,
            #[inline(always)]
            |slot, field, class| shape_number(block, slot, field, class),
        );
    }

    #[inline(always)]
    pub fn pack_clocks<S: Simd>(&mut self, simd: S, block: &Block, end: usize, out: &mut BitStream) {
        self.pack(
            simd,
            &block.clocks,
            &clocks::FIELDS,
            end,
            out,
            #[inline(always)]
            |slot, field, class| clocks_number(block, slot, field, class),
        );
    }

    #[inline(always)]
    fn pack<S: Simd, const N: usize>(
        &mut self,
        simd: S,
        part: &PartColumns<N>,
        fields: &[Field; N],
        end: usize,
        out: &mut BitStream,
        held: impl Fn(usize, usize, Class) -> u32,
    ) {
        self.place(simd, part, end + 1, &mut out.starts);
        self.store::<S>(end + 1, out);
        self.gaps[end / 64] &= (1 << (end % 64)) - 1;
        for (at, &gaps) in self.gaps[..=end / 64].iter().enumerate() {
            for slot in set_bits(gaps).map(|bit| 64 * at + bit) {
                assert!((1..SLOTS - 1).contains(&slot));
                out.fill_gap(
                    part,
                    fields,
                    slot,
                    #[inline(always)]
                    |field, class| held(slot, field, class),
                );
            }
        }
    }

    #[inline(always)]
    fn place<S: Simd, const N: usize>(
        &mut self,
        simd: S,
        part: &PartColumns<N>,
        end: usize,
        starts: &mut BlockColumn,
    ) {
        let (zero, mut written) = (S::u32s::splat(simd, 0), S::u32s::splat(simd, 8 * COPIED_BYTES as u32));
        self.gaps = [0; _];
        for slot in vectors::<S>(end) {
            let words = load(simd, &part.found, slot);
            let (len, raw_bits) = (words & word::LEN, load(simd, &part.symbols, slot) >> symbol::WIDTH_SHIFT);
            let is_gap = (raw_bits | words & word::NOT_LISTED).cast_signed().simd_gt(WIDE_BITS as i32 - 1);
            self.gaps[slot / 64] |= is_gap.to_bitmask() << (slot % 64);

            let sums = running_sums::<S>(len + raw_bits);
            let start = written + sums - (len + raw_bits);
            written += sums[S::u32s::LEN - 1];
            store::<S>(starts, slot, start);
            let bit = start & 7;
            store::<S>(&mut self.first_bytes, slot, start >> 3);
            store::<S>(&mut self.advances, slot, ((bit + len + raw_bits) & !7).min(WORD_BITS));

            let raws = is_gap.select(zero, load(simd, &part.raws, slot));
            let low = words >> word::BITS_SHIFT << bit | raws << (bit + len);
            let (early, late) = low.interleave(raws >> (S::u32s::splat(simd, u32::BITS) - (bit + len)));
            let halves = self.halves[slot..slot + S::u32s::LEN].as_flattened_mut();
            early.store_slice(&mut halves[..S::u32s::LEN]);
            late.store_slice(&mut halves[S::u32s::LEN..]);
        }
    }

    #[inline(always)]
    fn store<S: Simd>(&self, end: usize, out: &mut BitStream) {
        let mut word = 0;
        for slot in vectors::<S>(end) {
            for slot in (0..S::u32s::LEN).map(|at| slot + at) {
                word |= u64::from(self.halves[slot][0]) | u64::from(self.halves[slot][1]) << u32::BITS;
                out.bytes[usize::from(self.first_bytes[slot] as u16)..][..8]
                    .copy_from_slice(&word.to_le_bytes());
                word = word.wrapping_shr(self.advances[slot]);
            }
        }
    }
}

/// Each element, plus all before it.
#[inline(always)]
fn running_sums<S: Simd>(mut sums: S::u32s) -> S::u32s {
    const { assert!(S::u32s::LEN <= 16) };
    sums += sums.shift_elements_right::<1>(0);
    sums += sums.shift_elements_right::<2>(0);
    sums += sums.shift_elements_right::<4>(0);
    sums + sums.shift_elements_right::<8>(0)
}

impl BitStream {
    /// Appends the bits of these `slots`.
    #[inline(always)]
    pub fn copy<S: Simd>(&self, simd: S, slots: Range<usize>, out: &mut BitWriter) {
        let (start, end) = (self.starts[slots.start], self.starts[slots.end]);
        out.put_many(
            (end - start) as usize,
            #[inline(always)]
            |offset| *self.bytes_at(simd, start.wrapping_add_signed(offset)),
        );
    }

    /// Puts the bits of these `slots` into whole bytes, with the last byte first. Returns how many bytes they are.
    #[inline(always)]
    pub fn copy_backwards<S: Simd>(&self, simd: S, slots: Range<usize>, out: &mut [u8]) -> usize {
        let (start, bits) = (self.starts[slots.start], self.starts[slots.end] - self.starts[slots.start]);
        let (bytes, mut done) = (bits.div_ceil(8), 0);
        loop {
            let some = self.bytes_at(simd, start + 8 * (bytes - done) - 8 * COPIED_BYTES as u32);
            some.reverse().store_slice(&mut out[done as usize..][..COPIED_BYTES]);
            done += COPIED_BYTES as u32;
            if done >= bytes {
                break;
            }
        }
        out[0] &= u8::MAX >> (8 * bytes - bits);
        bytes as usize
    }

    #[inline(always)]
    fn bytes_at<S: Simd>(&self, simd: S, bit: u32) -> u8x64<S> {
        let bytes = &self.bytes[usize::from((bit / 8) as u16)..];
        let own = little_endian(u8x64::from_slice(simd, &bytes[..COPIED_BYTES]).bitcast());
        let next = little_endian(u8x64::from_slice(simd, &bytes[1..=COPIED_BYTES]).bitcast());
        little_endian(own >> (bit % 8) | next << (8 - bit % 8)).bitcast()
    }

    /// Writes all of a packet for which a gap was left. `held` gives the number that a field has in a class.
    #[inline(always)]
    fn fill_gap<const N: usize>(
        &mut self,
        part: &PartColumns<N>,
        fields: &[Field; N],
        slot: usize,
        held: impl Fn(usize, Class) -> u32,
    ) {
        let after = self.starts[slot + 1] as usize / 8;
        let later: [u8; 8] = *self.bytes[after..].first_chunk().expect("it has spare bytes");
        let mut out = BitWriter::resume(&mut self.bytes, self.starts[slot] as usize);
        let (word, own) = (part.found[slot], part.symbols[slot]);
        let unlisted = u64::from(own & symbol::CLASSES)
            .wrapping_shl((word & word::LEN).wrapping_sub(numbers_bits(fields, N)));
        let unlisted = select(word & word::NOT_LISTED == 0, 0, unlisted);
        out.put(u64::from(word >> word::BITS_SHIFT) | unlisted, word & word::LEN);
        let mut left = own >> symbol::WIDTH_SHIFT;
        unrolled!(for at in 0..N {
            if left > 0 {
                let class = fields[at][number(fields, own, at)];
                let raw = held(at, class).wrapping_sub(class.base as u32);
                out.put(low_bits(raw.into(), class.width.into()).into(), class.width.into());
                left -= u32::from(class.width);
            }
        });
        out.rejoin(later);
    }
}

#[inline(always)]
fn little_endian<S: Simd>(words: u64x8<S>) -> u64x8<S> {
    if cfg!(target_endian = "big") { words.swap_bytes() } else { words }
}

#[inline(always)]
fn shape_number(block: &Block, slot: usize, field: usize, class: Class) -> u32 {
    let values = &block.shapes.values;
    let (own, last) = (values[field][slot], values[field][slot - 1]);
    let origin = match field {
        shape::END => last.wrapping_add(values[shape::LEN][slot]),
        _ => last & shape::LASTING[field],
    };
    let bytes = own.wrapping_sub(select(class.is_change, last, origin));
    if class.is_scaled { (bytes as i32 / block.units[slot].max(1) as i32) as u32 } else { bytes }
}

#[inline(always)]
fn clocks_number(block: &Block, slot: usize, field: usize, class: Class) -> u32 {
    let values = &block.clocks.values;
    let pause = values[clocks::TIME][slot] - values[clocks::TIME][slot - 1];
    let ticks = select(class.is_scaled, (pause * clocks::TICKS_PER_US.0) >> clocks::TICKS_PER_US.1, 0);
    values[field][slot].wrapping_sub(select(class.is_change, values[field][slot - 1], 0)).wrapping_sub(ticks)
}
