//! The codes, as a writer looks them up.
//!
//! Tables are flat and have room for any index of 16 bits, so a look-up needs no multiplication and no check of bounds.
//! The pages that no index reaches take no memory.

use std::sync::LazyLock;

use bytemuck::{Zeroable, zeroed_box};

use super::codes::{
    CONTEXTS, FIRST_SUMMARY, HASH_BITS, Model, NUMBER_BITS, NUMBERS, UNLISTED, WIDE_BITS, hash, raw_bits,
};
use super::fields::Field;
use super::symbols::{clocks, shape};

#[derive(Zeroable)]
pub struct WriteTables {
    pub shapes: WriteTable,
    pub clocks: WriteTable,
}

pub static WRITE_TABLES: LazyLock<Box<WriteTables>> = LazyLock::new(|| {
    let (mut tables, [shapes, clocks]) = (zeroed_box::<WriteTables>(), Model::both());
    tables.shapes.fill(&shapes, &shape::FIELDS);
    tables.clocks.fill(&clocks, &clocks::FIELDS);
    tables
});

#[derive(Zeroable)]
pub struct WriteTable {
    /// By [`hash`], and by [`summary_hash`].
    listings: [Listing; 1 << u16::BITS],
    /// Each listing has a row of these: see the constants of [`Listing`].
    cells: [u32; (1 << u16::BITS) + (2 << u8::BITS)],
}

/// Where the row of a symbol's number begins.
#[derive(Clone, Copy, Zeroable)]
pub struct Listing(u16);

impl Listing {
    const SYMBOL: usize = 0;
    /// The next packet's context for each kind.
    const NEXT: usize = 1;
    const KIND: usize = 2;
    /// For each context, the symbol's [`word`].
    const WORDS: usize = 3;
    const CELLS: usize = Listing::WORDS + CONTEXTS;

    pub const UNLISTED: Listing = Listing::of_number(UNLISTED);

    #[inline(always)]
    const fn of_number(number: usize) -> Listing {
        const { assert!(NUMBERS * Listing::CELLS <= 1 << u16::BITS) };
        Listing((number * Listing::CELLS) as u16)
    }

    #[inline(always)]
    fn cell(self, at: usize) -> usize {
        usize::from(self.0) + at
    }
}

/// Stands in for the hash of a head's symbol, which counts as zero. Its words are empty.
#[inline(always)]
pub fn summary_hash(summary: usize) -> u32 {
    (1 << HASH_BITS) + summary as u32
}

/// The parts of the number that tells how a symbol is written in a context.
pub mod word {
    /// The length of all that precedes the raw bits.
    pub const LEN: u32 = 0x1f;
    /// The length with the raw bits, or else [`WIDE`] or [`NOT_LISTED`].
    pub const TOTAL_SHIFT: u32 = 6;
    pub const TOTAL: u32 = 0x3f;
    pub const WIDE: u32 = TOTAL - 1;
    pub const NOT_LISTED: u32 = TOTAL;
    /// The bits that precede the raw bits.
    pub const BITS_SHIFT: u32 = 12;
}

impl WriteTable {
    #[inline(always)]
    pub fn find(&self, symbol: u32, hash: u32) -> Listing {
        let listing = self.listings[usize::from(hash as u16)];
        let is_listed = self.cells[listing.cell(Listing::SYMBOL)] == symbol;
        std::hint::select_unpredictable(is_listed, listing, Listing::UNLISTED)
    }

    #[inline(always)]
    pub fn kind(&self, listing: Listing) -> Kind {
        Kind(self.cells[listing.cell(Listing::KIND)])
    }

    #[inline(always)]
    pub fn next(&self, listing: Listing) -> Contexts {
        Contexts(self.cells[listing.cell(Listing::NEXT)])
    }

    /// See [`mod@word`].
    #[inline(always)]
    pub fn word(&self, listing: Listing, contexts: Contexts, kind: Kind) -> u32 {
        let context = contexts.0.wrapping_shr(kind.0) as u8;
        self.cells[listing.cell(Listing::WORDS) + usize::from(context)]
    }

    fn fill<const N: usize>(&mut self, model: &Model, fields: &[Field; N]) {
        for (number, &symbol) in model.symbols.iter().enumerate() {
            let listing = Listing::of_number(number);
            self.listings[hash(symbol)] = listing;
            self.cells[listing.cell(Listing::SYMBOL)] = symbol;
            self.cells[listing.cell(Listing::KIND)] = u8::BITS * shape::kind(symbol) as u32;
        }
        for number in FIRST_SUMMARY..NUMBERS {
            self.listings[summary_hash(number - FIRST_SUMMARY) as usize] = Listing::of_number(number);
        }
        for (number, &next) in model.next.iter().enumerate() {
            self.cells[Listing::of_number(number).cell(Listing::NEXT)] = u32::from_le_bytes(next);
        }
        let raw_bits = Vec::from_iter(model.symbols.iter().map(|&symbol| raw_bits(fields, symbol)));
        for (context, code) in model.codes.iter().enumerate() {
            let mut set = |number: usize, bits: u32, len: u32| {
                let total = match raw_bits.get(number) {
                    None => word::NOT_LISTED,
                    Some(WIDE_BITS..) => word::WIDE,
                    Some(raw_bits) => len + raw_bits,
                };
                self.cells[Listing::of_number(number).cell(Listing::WORDS + context)] =
                    bits << word::BITS_SHIFT | total << word::TOTAL_SHIFT | len;
            };
            let escape = code.iter().find(|word| word.number == UNLISTED).expect("each code has that");
            for number in (0..model.symbols.len()).chain([UNLISTED]) {
                set(number, escape.bits | (number as u32) << escape.len, escape.len + NUMBER_BITS);
            }
            code.iter()
                .filter(|word| word.number != UNLISTED)
                .for_each(|word| set(word.number, word.bits, word.len));
        }
    }
}

/// A byte for each kind of shape.
#[derive(Clone, Copy, Default)]
pub struct Contexts(u32);

/// A kind of shape, as the place of its byte in [`Contexts`].
#[derive(Clone, Copy, Default)]
pub struct Kind(u32);
