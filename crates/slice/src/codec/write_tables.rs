//! The codes, as a writer looks them up.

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
    for Listing { symbol, next } in &mut tables.shapes.listings {
        next.0 |= (u8::BITS * shape::kind(*symbol) as u32) << Contexts::KIND_SHIFT;
    }
    tables.clocks.fill(&clocks, &clocks::FIELDS);
    tables
});

#[derive(Zeroable)]
pub struct WriteTable {
    /// By [`hash`], and by [`summary_hash`].
    numbers: [u16; 2 << HASH_BITS],
    /// By number. The commonest symbols have the lowest, so they share cache lines.
    listings: [Listing; NUMBERS],
    /// By context and number: see [`mod@word`].
    words: [u32; CONTEXTS * CONTEXT_ROOM],
}

/// Five spare cache lines keep the contexts' commonest words in different sets.
const CONTEXT_ROOM: usize = NUMBERS + 80;

#[derive(Zeroable)]
struct Listing {
    symbol: u32,
    next: Contexts,
}

/// The next packet's context: a byte for each kind of shape. A shape needs only the first, and has its [`Kind`] in the last.
#[derive(Clone, Copy, Default, Zeroable)]
pub struct Contexts(u32);

/// A kind of shape, as the place of its byte in the clocks' [`Contexts`].
#[derive(Clone, Copy, Default)]
pub struct Kind(u32);

impl Contexts {
    const KIND_SHIFT: u32 = 24;

    #[inline(always)]
    pub fn kind(self) -> Kind {
        Kind(self.0 >> Contexts::KIND_SHIFT)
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
    /// A symbol's [`mod@word`] in one of these `contexts`, and the contexts after it.
    #[inline(always)]
    pub fn look_up(&self, symbol: u32, hash: u32, contexts: Contexts, kind: Kind) -> (u32, Contexts) {
        let mut number = usize::from(self.numbers[hash as usize % self.numbers.len()]) % NUMBERS;
        if self.listings[number].symbol != symbol {
            std::hint::cold_path();
            number = UNLISTED;
        }
        let context = contexts.0.wrapping_shr(kind.0) as usize % CONTEXTS;
        (self.words[context * CONTEXT_ROOM + number], self.listings[number].next)
    }

    fn fill<const N: usize>(&mut self, model: &Model, fields: &[Field; N]) {
        for (number, &symbol) in model.symbols.iter().enumerate() {
            (self.numbers[hash(symbol)], self.listings[number].symbol) = (number as u16, symbol);
        }
        for number in FIRST_SUMMARY..NUMBERS {
            self.numbers[summary_hash(number - FIRST_SUMMARY) as usize] = number as u16;
        }
        for (listing, &next) in self.listings.iter_mut().zip(&model.next) {
            listing.next = Contexts(u32::from_le_bytes(next));
        }
        let raw_bits = Vec::from_iter(model.symbols.iter().map(|&symbol| raw_bits(fields, symbol)));
        for (context, code) in model.codes.iter().enumerate() {
            let mut set = |number: usize, bits: u32, len: u32| {
                let total = match raw_bits.get(number) {
                    None => word::NOT_LISTED,
                    Some(WIDE_BITS..) => word::WIDE,
                    Some(raw_bits) => len + raw_bits,
                };
                self.words[context * CONTEXT_ROOM + number] =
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
