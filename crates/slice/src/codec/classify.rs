//! Finds the symbols and raw bits of many packets at once. Each is compared with the one in the slot before it.

use crosstap_packet::{Marks, Row};
use fearless_simd::prelude::*;
use fearless_simd::u32x16;

use super::block::{Block, PartColumns, SLOTS, WIDEST, load, store, symbol, vectors};
use super::codes::{HASH_BITS, HASH_FACTOR};
use super::fields::{Field, numbers_bits};
use super::head::{Head, LEAST_USUAL_UNIT};
use super::symbols::{clocks, shape};
use super::write_tables::FIRST_HEAD_KEY;

/// The payload of a full segment on Ethernet.
const USUAL_MSS: u32 = 1460;
/// Stands for a number that a class must not take. Only a class of 32 bits holds it.
const UNFIT: u32 = 1 << 31;

/// Chooses the class of a `$field` among the `FIELDS` in scope. See [`CodedFields::choose`].
macro_rules! choose {
    ($tests:expr, $field:ident, $numbers:expr) => {
        CodedFields::<S>::choose::<{ FIELDS[$field].len() }>(FIELDS[$field], &$tests[$field], $numbers)
    };
}

impl Block {
    /// Guesses the size of a full segment in the lane that has these `slots`. Any guess is lossless.
    #[inline(always)]
    pub fn choose_unit<S: Simd>(&mut self, simd: S, slots: std::ops::Range<usize>) {
        // The guess depends on the vector's length, so that is the same for every instruction set.
        let at = |field: usize, slot: usize| {
            u32x16::from_slice(simd, &self.shapes.values[field][slot..slot + WIDEST])
        };
        let counting = u32x16::from_fn(simd, |at| at as u32).cast_signed();
        let zero = u32x16::splat(simd, 0);
        let (mut usual, mut largest, mut slot) = (zero, zero, slots.start);
        let unit = loop {
            assert!((1..SLOTS - WIDEST).contains(&slot));
            let advance = at(shape::ACK, slot) - at(shape::ACK, slot - 1);
            let is_later = counting.simd_gt(slots.start as i32 - slot as i32);
            let size = at(shape::LEN, slot).max(is_later.select(advance, zero));
            let size =
                (counting.simd_lt((slots.end - slot) as i32) & size.simd_le(0xffff)).select(size, zero);
            // An ACK, or a merged frame, often covers two segments.
            let halved = size.simd_le(USUAL_MSS).select(size, size >> 1 | size << 31);
            (usual, largest) = (usual.max(halved.simd_le(USUAL_MSS).select(halved, zero)), largest.max(size));
            slot += WIDEST;
            let unit = usual.reduce_max();
            let is_confirmed = usual.simd_eq(unit).to_bitmask().count_ones() > 2;
            if (unit >= LEAST_USUAL_UNIT) & (is_confirmed | (slot >= slots.end)) {
                break unit;
            } else if slot >= slots.end {
                // An unusual unit takes more bits than it saves in a short lane.
                break largest.reduce_max() * u32::from(slots.len() >= WIDEST);
            }
        };
        for slot in slots.step_by(4 * WIDEST) {
            self.units[slot..slot + 4 * WIDEST].fill(unit);
        }
    }

    /// Finds the symbols, raw bits and keys of the slots before `end`.
    #[inline(always)]
    pub fn classify<S: Simd>(&mut self, simd: S, end: usize) {
        let tests = in_memory::<S, _>(&const { (tests(&shape::FIELDS), tests(&clocks::FIELDS)) });
        for slot in vectors::<S>(end) {
            let (values, is_later) = (&self.shapes.values, load(simd, &self.is_later, slot));
            let (len, ip_id) =
                (load(simd, &values[shape::LEN], slot), load(simd, &values[shape::IP_ID], slot));
            let head_keys =
                Head::summaries::<S>(len, ip_id, load(simd, &values[shape::CONTROL], slot)) | FIRST_HEAD_KEY;
            let head_keys = head_keys & !is_later;
            let symbols = self.shapes_at(simd, &tests.0, slot).store(&mut self.shapes, slot, is_later);
            store::<S>(
                &mut self.shapes.keys,
                slot,
                (symbols * HASH_FACTOR) >> (u32::BITS - HASH_BITS) | head_keys,
            );
            let symbols = self.clocks_at(simd, &tests.1, slot).store(&mut self.clocks, slot, is_later);
            store::<S>(&mut self.clocks.keys, slot, symbols | head_keys);
        }
    }

    #[inline(always)]
    fn shapes_at<S: Simd>(&self, simd: S, tests: &[Tests; 8], slot: usize) -> CodedFields<S> {
        use shape::*;
        let (part, unit) = (&self.shapes, Unit::<S>::new(simd, load(simd, &self.units, slot)));
        macro_rules! code {
            ($field:ident) => {
                code!($field, part.change(simd, $field, slot))
            };
            ($field:ident, $change:expr) => {{
                let (column, change) = (&part.values[$field], $change);
                let value = load(simd, column, slot) - (load(simd, column, slot - 1) & LASTING[$field]);
                choose!(tests, $field, [[value, change], [unit.count(value), unit.count(change)]])
            }};
        }
        let (mut coded, is_later) = (code!(CONTROL), load(simd, &self.is_later, slot));
        // A first class adds nothing to the symbol. So fields in which no packet has another are skipped.
        let sack = load(simd, &part.values[HOLE], slot) | load(simd, &part.values[BLOCK], slot);
        if sack.simd_eq(0).any_false() {
            coded = coded.then(code!(HOLE).then(code!(BLOCK)));
        }
        coded = code!(IP_ID, part.change(simd, IP_ID, slot) & 0xffff).then(coded);
        if ((part.change(simd, ACK, slot) | part.change(simd, WINDOW, slot)) & is_later)
            .simd_eq(0)
            .any_false()
        {
            coded = code!(WINDOW).then(coded);
            coded = code!(ACK).then(coded);
        }
        let (coded_len, len) = (code!(LEN), load(simd, &part.values[LEN], slot));
        let growth = part.change(simd, END, slot);
        if ((growth - len) & is_later).simd_eq(0).any_false() {
            let is_len_scaled =
                ((coded_len.symbols & symbol::CLASSES) - SCALED_LENS.start).simd_lt(SCALED_LENS.len() as u32);
            let jump =
                (is_len_scaled & growth.simd_ne(len)).select(S::u32s::splat(simd, UNFIT), growth - len);
            coded = choose!(tests, END, [[jump, growth], [growth, unit.count(growth)]]).then(coded);
        }
        coded_len.then(coded)
    }

    #[inline(always)]
    fn clocks_at<S: Simd>(&self, simd: S, tests: &[Tests; 4], slot: usize) -> CodedFields<S> {
        use clocks::*;
        let (part, unfit) = (&self.clocks, S::u32s::splat(simd, UNFIT));
        let pause = part.change(simd, TIME, slot);
        let (mut coded, is_later) = (CodedFields::first_classes(simd), load(simd, &self.is_later, slot));
        let tie = load(simd, &part.values[TIE], slot);
        if tie.simd_eq(0).any_false() {
            let is_tied = pause.simd_eq(0);
            let numbers = [is_tied.select(unfit, tie), is_tied.select(part.change(simd, TIE, slot), unfit)];
            coded = choose!(tests, TIE, [numbers; 2]);
        }
        let control = load(simd, &self.shapes.values[shape::CONTROL], slot);
        let (ts_val, ts_ecr) = (part.change(simd, TS_VAL, slot), part.change(simd, TS_ECR, slot));
        const STAMPED: u32 = shape::mark(Marks::TIMESTAMPS);
        if ((control & STAMPED | ts_val | ts_ecr) & is_later).simd_eq(0).any_false() {
            let ticks = (pause * TICKS_PER_US.0) >> TICKS_PER_US.1;
            coded = choose!(tests, TS_ECR, [[unfit, ts_ecr], [unfit, ts_ecr - ticks]]).then(coded);
            // A clock that stands through a long pause is too far off for the scaled classes, and may take the first.
            let stands = (!control & STAMPED | ts_val | ticks).simd_eq(0);
            let numbers = [[unfit, stands.select(unfit, ts_val)], [unfit, ts_val - ticks]];
            coded = choose!(tests, TS_VAL, numbers).then(coded);
        }

        // The exponent and the first bit of a float's fraction count half octaves. That of 2.0 is 256.
        let number = (pause & Row::TIME) + 2;
        let halves = (float::<S>(number).bitcast::<S::u32s>() >> 22) - 256;
        let class = halves.min((halves >> 1) + HALVED_OCTAVES);
        let width = (halves >> 1) + ((S::u32s::splat(simd, 2 * HALVED_OCTAVES - 1) - halves) >> 31);
        // A float rounds the very longest pause, but within its class.
        CodedFields { symbols: class | width << symbol::WIDTH_SHIFT, raws: low_bits::<S>(number, width) }
            .then(coded)
    }
}

impl<const N: usize> PartColumns<N> {
    #[inline(always)]
    fn change<S: Simd>(&self, simd: S, field: usize, slot: usize) -> S::u32s {
        load(simd, &self.values[field], slot) - load(simd, &self.values[field], slot - 1)
    }
}

#[derive(Clone, Copy)]
struct Unit<S: Simd> {
    size: S::u32s,
    inverse: S::f32s,
}

impl<S: Simd> Unit<S> {
    #[inline(always)]
    fn new(simd: S, size: S::u32s) -> Unit<S> {
        let size = size.max(1);
        Unit { size, inverse: S::f32s::splat(simd, 1.0) / float::<S>(size) }
    }

    /// How many units make exactly so many `bytes`, or else [`UNFIT`]. It is right for any count that a class holds.
    #[inline(always)]
    fn count(self, bytes: S::u32s) -> S::u32s {
        // Adding this rounds a small float to a whole number, which is then in its lowest bits.
        const ROUNDER: f32 = (3 << 22) as f32;
        let count = (float::<S>(bytes) * self.inverse + ROUNDER).bitcast::<S::u32s>() - ROUNDER.to_bits();
        (count * self.size).simd_eq(bytes).select(count, S::u32s::splat(bytes.token(), UNFIT))
    }
}

/// Consecutive fields of a vector of packets.
struct CodedFields<S: Simd> {
    /// See [`mod@symbol`].
    symbols: S::u32s,
    /// Shifts by 32 or more differ between instruction sets. Such a symbol is wide, so these go unused.
    raws: S::u32s,
}

impl<S: Simd> CodedFields<S> {
    /// Any fields, if they all have their first classes.
    #[inline(always)]
    fn first_classes(simd: S) -> CodedFields<S> {
        CodedFields { symbols: S::u32s::splat(simd, 0), raws: S::u32s::splat(simd, 0) }
    }

    /// One `field` with so many `CLASSES`. `numbers` has what a class must hold, by whether it is scaled and whether it
    /// is one of changes.
    #[inline(always)]
    fn choose<const CLASSES: usize>(
        field: Field,
        tests: &Tests,
        numbers: [[S::u32s; 2]; 2],
    ) -> CodedFields<S> {
        let (simd, [mut symbols, mut raws]) = (numbers[0][0].token(), numbers[0]);
        unrolled!(for earlier in 0..CLASSES {
            let (class, test) = (field[CLASSES - 1 - earlier], &tests[CLASSES - 1 - earlier]);
            let (own, base) = (test.symbol.get(simd), test.base.get(simd));
            let held = numbers[usize::from(class.is_scaled)][usize::from(class.is_change)];
            if earlier == 0 {
                (symbols, raws) = (own, held - class.base as u32);
            } else if class.width == 0 {
                symbols = held.simd_eq(base).select(own, symbols);
            } else {
                let is_beyond = (held - base).cast_signed().simd_gt(test.largest.get(simd).cast_signed());
                symbols = is_beyond.select(symbols, own);
                // A class of 32 bits makes its symbol wide, so its raw bits need not be kept.
                let follows_wide = field[CLASSES - earlier].width == 32;
                raws = if follows_wide { held - base } else { is_beyond.select(raws, held - base) };
            }
        });
        CodedFields { symbols, raws: low_bits::<S>(raws, symbols >> symbol::WIDTH_SHIFT) }
    }

    /// These fields, followed by some `later` ones.
    #[inline(always)]
    fn then(self, later: CodedFields<S>) -> CodedFields<S> {
        let raws = self.raws | later.raws << (self.symbols >> symbol::WIDTH_SHIFT);
        CodedFields { symbols: self.symbols + later.symbols, raws }
    }

    /// Returns the symbols without their widths.
    #[inline(always)]
    fn store<const N: usize>(self, part: &mut PartColumns<N>, slot: usize, is_later: S::u32s) -> S::u32s {
        store::<S>(&mut part.symbols, slot, self.symbols & is_later);
        store::<S>(&mut part.raws, slot, self.raws & is_later);
        self.symbols & is_later & symbol::CLASSES
    }
}

/// The constants that it takes to try one class.
#[derive(Clone, Copy)]
struct Test {
    /// A class with raw bits has the highest bit flipped in these two, since AVX2 compares only signed numbers.
    base: Splat,
    largest: Splat,
    /// What the class adds to a [`mod@symbol`].
    symbol: Splat,
}

/// For a field's classes.
type Tests = [Test; 11];

/// The pause has more classes than it has room for, and needs none.
const fn tests<const N: usize>(fields: &[Field; N]) -> [Tests; N] {
    let (mut tests, mut at) =
        ([[Test { base: Splat([0; _]), largest: Splat([0; _]), symbol: Splat([0; _]) }; _]; N], 0);
    while at < N {
        let (own, mut number): (&mut Tests, _) = (&mut tests[at], 0);
        while number < fields[at].len() && number < own.len() {
            let (base, width) = (fields[at][number].base as u32, fields[at][number].width as u32);
            own[number] = Test {
                base: Splat([if width == 0 { base } else { base ^ 1 << 31 }; _]),
                largest: Splat([((1u64 << width) - 1) as u32 ^ 1 << 31; _]),
                symbol: Splat(
                    [(number as u32) << numbers_bits(fields, at) | width << symbol::WIDTH_SHIFT; _],
                ),
            };
            number += 1;
        }
        at += 1;
    }
    tests
}

/// A number, as often as a vector of AVX2 has room for it.
#[derive(Clone, Copy)]
#[repr(align(32))]
struct Splat([u32; 8]);

impl Splat {
    #[inline(always)]
    fn get<S: Simd>(&self, simd: S) -> S::u32s {
        match self.0.get(..S::u32s::LEN) {
            Some(vector) => S::u32s::from_slice(simd, vector),
            None => S::u32s::splat(simd, self.0[0]),
        }
    }
}

/// Makes instructions take their `constants` straight from memory. If the compiler knows the values, it builds each
/// vector with an instruction of its own, except for AVX-512.
#[inline(always)]
fn in_memory<S: Simd, T>(constants: &T) -> &T {
    if S::u32s::LEN < WIDEST { std::hint::black_box(constants) } else { constants }
}

/// The result is nonsense for a `width` of 32.
#[inline(always)]
fn low_bits<S: Simd>(value: S::u32s, width: S::u32s) -> S::u32s {
    value & !(S::u32s::splat(value.token(), u32::MAX) << width)
}

#[inline(always)]
fn float<S: Simd>(signed: S::u32s) -> S::f32s {
    signed.cast_signed().to_float()
}
