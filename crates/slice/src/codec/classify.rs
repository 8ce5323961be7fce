//! Finds the symbols and raw bits of many packets at once.
//!
//! The packets lie in columns, lane after lane, and each is compared with the one in the slot before it. For a lane's
//! first packet the result is nonsense, and nobody reads it.

use bytemuck::Zeroable;
use crosstap_packet::{Marks, Row, set_bits};
use fearless_simd::prelude::*;
use fearless_simd::{f32x16, i32x16, mask32x16, u32x8, u32x16};

use super::PIECE_PACKETS;
use super::codes::{HASH_BITS, HASH_FACTOR};
use super::fields::{Field, numbers_bits};
use super::head::LEAST_USUAL_UNIT;
use super::symbols::{Parts, clocks, shape};
use super::vectors::{self, four_columns};
use crate::Sorted;

pub type Vector<S> = u32x16<S>;
pub const WIDTH: usize = 16;

/// A block is worked off once it has so many packets, so that it stays in the first-level cache.
pub const ENOUGH_PACKETS: usize = 192;
/// The first packet needs a slot before it.
pub const FIRST_SLOT: usize = WIDTH;
/// Vectors reach past the last packet. An odd number of them puts the columns into different cache sets.
pub const SLOTS: usize = FIRST_SLOT + ENOUGH_PACKETS + PIECE_PACKETS + 4 * WIDTH;

type Column = [u32; SLOTS];

/// The payload of a full segment on Ethernet.
const USUAL_MSS: u32 = 1460;
/// Stands for a number that a class must not take. Only a class of 32 bits holds it.
const UNFIT: u32 = 1 << 31;

#[derive(Zeroable)]
#[repr(C, align(64))]
pub struct Block {
    pub shapes: Part<8>,
    pub clocks: Part<4>,
    /// The unit of each packet's lane.
    pub units: Column,
}

#[derive(Zeroable)]
#[repr(C)]
pub struct Part<const N: usize> {
    values: [Column; N],
    pub symbols: Column,
    /// The raw bits of all fields, if they fit.
    pub raws: Column,
    /// Of the symbols.
    pub hashes: Column,
    /// `words.rs` fills these.
    pub words: Column,
    pub bits: Column,
    pub widths: Column,
}

#[inline(always)]
pub fn load<S: Simd>(simd: S, column: &Column, slot: usize) -> Vector<S> {
    Vector::from_slice(simd, &column[slot..slot + WIDTH])
}

impl Block {
    /// Puts some of the sorted rows into the slots from `slot` on.
    #[inline(always)]
    pub fn load_rows<S: Simd>(
        &mut self,
        simd: S,
        sorted: &Sorted,
        rows: std::ops::Range<usize>,
        slot: usize,
    ) {
        for done in (0..rows.len()).step_by(vectors::WIDTH) {
            let own: &[Row; vectors::WIDTH] =
                sorted.rows[rows.start + done..].first_chunk().expect("it is padded");
            let [Row(a), Row(b), Row(c), Row(d), Row(e), Row(f), Row(g), Row(h)] = own;
            let [seq, ack, ts_val, ts_ecr] = four_columns(simd, [a, b, c, d, e, f, g, h], Row::SEQ);
            let [sizes, control, clock, number] = four_columns(simd, [a, b, c, d, e, f, g, h], Row::SIZES);
            let (slot, zero, len) = (slot + done, u32x8::splat(simd, 0), sizes & 0xffff);
            assert!(slot < SLOTS - WIDTH);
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
    pub fn packet(&self, slot: usize) -> Parts {
        let mut packet = Parts::default();
        unrolled!(for at in 0..8 {
            packet.shape[at] = self.shapes.values[at][slot];
        });
        unrolled!(for at in 0..4 {
            packet.clocks[at] = self.clocks.values[at][slot];
        });
        packet
    }

    /// Guesses the size of a full segment in the lane that has these `slots`. Any guess is lossless.
    #[inline(always)]
    pub fn choose_unit<S: Simd>(&mut self, simd: S, slots: std::ops::Range<usize>) {
        let counting = Vector::from_fn(simd, |at| at as u32).cast_signed();
        let zero = Vector::splat(simd, 0);
        let (mut usual, mut largest, mut slot) = (zero, zero, slots.start);
        let unit = loop {
            assert!((1..SLOTS - WIDTH).contains(&slot));
            let advance = self.shapes.change(simd, shape::ACK, slot);
            let is_later = counting.simd_gt(slots.start as i32 - slot as i32);
            let size = load(simd, &self.shapes.values[shape::LEN], slot).max(is_later.select(advance, zero));
            let size =
                (counting.simd_lt((slots.end - slot) as i32) & size.simd_le(0xffff)).select(size, zero);
            // An ACK, or a merged frame, often covers two segments.
            let halved = size.simd_le(USUAL_MSS).select(size, size >> 1 | size << 31);
            (usual, largest) = (usual.max(halved.simd_le(USUAL_MSS).select(halved, zero)), largest.max(size));
            slot += WIDTH;
            let unit = usual.reduce_max();
            let is_confirmed = usual.simd_eq(unit).to_bitmask().count_ones() > 2;
            if (unit >= LEAST_USUAL_UNIT) & (is_confirmed | (slot >= slots.end)) {
                break unit;
            } else if slot >= slots.end {
                // An unusual unit takes more bits than it saves in a short lane.
                break largest.reduce_max() * u32::from(slots.len() >= WIDTH);
            }
        };
        for slot in slots.step_by(4 * WIDTH) {
            self.units[slot..slot + 4 * WIDTH].fill(unit);
        }
    }

    /// Finds the symbols and raw bits of the slots before `end`.
    #[inline(always)]
    pub fn classify<S: Simd>(&mut self, simd: S, end: usize) {
        for slot in (FIRST_SLOT..end).step_by(WIDTH) {
            assert!((FIRST_SLOT..SLOTS - WIDTH).contains(&slot));
            self.shapes_at(simd, slot).store(&mut self.shapes, slot);
            self.clocks_at(simd, slot).store(&mut self.clocks, slot);
        }
    }

    #[inline(always)]
    fn shapes_at<S: Simd>(&self, simd: S, slot: usize) -> Coded<S> {
        use shape::*;
        let (part, unit) = (&self.shapes, Unit::new(load(simd, &self.units, slot)));
        let (mut coded, len) = (Coded::new(simd), load(simd, &part.values[LEN], slot));
        macro_rules! add {
            ($field:ident) => {
                add!($field, part.change(simd, $field, slot))
            };
            ($field:ident, $change:expr) => {{
                let (column, change) = (&part.values[$field], $change);
                let value = load(simd, column, slot) - (load(simd, column, slot - 1) & LASTING[$field]);
                let numbers = [[value, change], [unit.count(value), unit.count(change)]];
                coded.add::<{ FIELDS[$field].len() }>(
                    FIELDS[$field],
                    const { numbers_bits(&FIELDS, $field) },
                    numbers,
                )
            }};
        }
        add!(LEN);
        // Most vectors have nothing in these fields, and a first class adds nothing to the symbol.
        let growth = part.change(simd, END, slot);
        if growth.simd_ne(len).any_true() {
            let is_len_scaled = (coded.symbols - SCALED_LENS.start).simd_lt(SCALED_LENS.len() as u32);
            let jump = (is_len_scaled & growth.simd_ne(len)).select(Vector::splat(simd, UNFIT), growth - len);
            let numbers = [[jump, growth], [growth, unit.count(growth)]];
            coded.add::<{ FIELDS[END].len() }>(FIELDS[END], const { numbers_bits(&FIELDS, END) }, numbers);
        }
        add!(ACK);
        add!(WINDOW);
        add!(IP_ID, part.change(simd, IP_ID, slot) & 0xffff);
        add!(CONTROL);
        if (load(simd, &part.values[HOLE], slot) | load(simd, &part.values[BLOCK], slot))
            .simd_ne(0)
            .any_true()
        {
            add!(HOLE);
            add!(BLOCK);
        }
        coded
    }

    #[inline(always)]
    fn clocks_at<S: Simd>(&self, simd: S, slot: usize) -> Coded<S> {
        use clocks::*;
        let (part, unfit) = (&self.clocks, Vector::splat(simd, UNFIT));
        // The exponent and the first bit of a float's fraction count half octaves. That of 2.0 is 256.
        let pause = part.change(simd, TIME, slot) & Row::TIME;
        let halves = (float(pause + 2).bitcast::<Vector<S>>() >> 22) - 256;
        let symbols = halves.min((halves >> 1) + HALVED_OCTAVES);
        let widths = (halves >> 1) + ((Vector::splat(simd, 2 * HALVED_OCTAVES - 1) - halves) >> 31);
        // A float rounds the very longest pause, but within its class.
        let mut coded = Coded { symbols, raws: low_bits(pause + 2, widths), widths };
        macro_rules! add {
            ($field:ident, $numbers:expr) => {
                coded.add::<{ FIELDS[$field].len() }>(
                    FIELDS[$field],
                    const { numbers_bits(&FIELDS, $field) },
                    $numbers,
                )
            };
        }
        let ticks = (pause * TICKS_PER_US.0) >> TICKS_PER_US.1;
        let control = load(simd, &self.shapes.values[shape::CONTROL], slot);
        let (ts_val, ts_ecr) = (part.change(simd, TS_VAL, slot), part.change(simd, TS_ECR, slot));
        // A clock that stands through a long pause is too far off for the scaled classes, and may take the first.
        let stands = (control & shape::mark(Marks::TIMESTAMPS)).simd_ne(0) & (ts_val | ticks).simd_eq(0);
        add!(TS_VAL, [[unfit, stands.select(unfit, ts_val)], [unfit, ts_val - ticks]]);
        add!(TS_ECR, [[unfit, ts_ecr], [unfit, ts_ecr - ticks]]);
        let tie = load(simd, &part.values[TIE], slot);
        if tie.simd_ne(0).any_true() {
            let is_tied = pause.simd_eq(0);
            add!(TIE, [[is_tied.select(unfit, tie), is_tied.select(part.change(simd, TIE, slot), unfit)]; 2]);
        }
        coded
    }
}

impl<const N: usize> Part<N> {
    #[inline(always)]
    fn change<S: Simd>(&self, simd: S, field: usize, slot: usize) -> Vector<S> {
        load(simd, &self.values[field], slot) - load(simd, &self.values[field], slot - 1)
    }
}

#[derive(Clone, Copy)]
struct Unit<S: Simd> {
    size: Vector<S>,
    inverse: f32x16<S>,
}

impl<S: Simd> Unit<S> {
    #[inline(always)]
    fn new(size: Vector<S>) -> Unit<S> {
        let size = size.max(1);
        Unit { size, inverse: f32x16::splat(size.simd, 1.0) / float(size) }
    }

    /// How many units make exactly so many `bytes`, or else [`UNFIT`]. It is right for any count that a class holds.
    #[inline(always)]
    fn count(self, bytes: Vector<S>) -> Vector<S> {
        // Adding this rounds a small float to a whole number, which is then in its lowest bits.
        const ROUNDER: f32 = (3 << 22) as f32;
        let count = (float(bytes) * self.inverse + ROUNDER).bitcast::<Vector<S>>() - ROUNDER.to_bits();
        (count * self.size).simd_eq(bytes).select(count, Vector::splat(bytes.simd, UNFIT))
    }
}

/// One part of a vector of packets, as far as its fields have been added.
struct Coded<S: Simd> {
    symbols: Vector<S>,
    raws: Vector<S>,
    widths: Vector<S>,
}

impl<S: Simd> Coded<S> {
    #[inline(always)]
    fn new(simd: S) -> Coded<S> {
        let zero = Vector::splat(simd, 0);
        Coded { symbols: zero, raws: zero, widths: zero }
    }

    /// Adds a `field` with so many `CLASSES`, whose number begins at `shift` in the symbol. `numbers` has what a class
    /// must hold, by whether it is scaled and whether it is one of changes.
    #[inline(always)]
    fn add<const CLASSES: usize>(&mut self, field: Field, shift: u32, numbers: [[Vector<S>; 2]; 2]) {
        let simd = self.symbols.simd;
        // A class's number is in the byte above its width.
        let (mut chosen, mut chosen_raw) = (self.symbols, self.raws);
        unrolled!(for earlier in 0..CLASSES {
            let number = CLASSES - 1 - earlier;
            let class = field[number];
            let own = Vector::splat(simd, (number as u32) << 8 | u32::from(class.width));
            let held = numbers[usize::from(class.is_scaled)][usize::from(class.is_change)];
            if earlier == 0 {
                (chosen, chosen_raw) = (own, held - class.base as u32);
            } else if class.width == 0 {
                chosen = held.simd_eq(class.base as u32).select(own, chosen);
            } else {
                // With its highest bit flipped it takes a signed comparison, which is all that AVX2 has.
                let raw = held - (class.base as u32 ^ UNFIT);
                let fits: mask32x16<S> =
                    raw.cast_signed().simd_lt(i32::MIN + 1i32.wrapping_shl(class.width.into()));
                (chosen, chosen_raw) = (fits.select(own, chosen), fits.select(raw, chosen_raw));
            }
        });
        // Shifts by 32 or more differ between instruction sets. Such a symbol is wide, so its `raws` go unused.
        let width = chosen & 31;
        self.symbols |= chosen >> 8 << shift;
        self.raws |= low_bits(chosen_raw, width) << (self.widths & 31);
        self.widths += width;
    }

    #[inline(always)]
    fn store<const N: usize>(self, part: &mut Part<N>, slot: usize) {
        self.symbols.store_slice(&mut part.symbols[slot..slot + WIDTH]);
        ((self.symbols * HASH_FACTOR) >> (u32::BITS - HASH_BITS))
            .store_slice(&mut part.hashes[slot..slot + WIDTH]);
        self.raws.store_slice(&mut part.raws[slot..slot + WIDTH]);
    }
}

/// `width` is below 32.
#[inline(always)]
fn low_bits<S: Simd>(value: Vector<S>, width: Vector<S>) -> Vector<S> {
    value & !(Vector::splat(value.simd, u32::MAX) << width)
}

#[inline(always)]
fn float<S: Simd>(signed: Vector<S>) -> f32x16<S> {
    signed.bitcast::<i32x16<S>>().to_float()
}
