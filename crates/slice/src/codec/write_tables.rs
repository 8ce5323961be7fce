//! The codes, as a writer looks them up.
//!
//! A packet's part takes two look-ups. Its *key* gives its symbol's [`mod@listing`]. That and the previous packet's
//! listing give the place of its [`mod@word`]. No look-up depends on another of its kind, so they all overlap.

use std::sync::LazyLock;

use bytemuck::{Zeroable, zeroed_box};

use super::codes::{CONTEXTS, FIRST_SUMMARY, HASH_BITS, HASH_FACTOR, Model, NUMBER_BITS, UNLISTED, hash};
use super::fields::numbers_bits;
use super::head::Head;
use super::symbols::{clocks, shape};

#[derive(Zeroable)]
pub struct WriteTables {
    /// A key is the [`hash`] of a symbol.
    pub shapes: WriteTable,
    /// A key is the symbol itself.
    pub clocks: WriteTable,
}

#[derive(Zeroable)]
pub struct WriteTable {
    /// By key.
    pub listings: CodeTable,
    /// By the symbol's number, and then by context. The commonest symbols have the lowest numbers, so they share a few pages.
    pub words: CodeTable,
}

/// Any 16 bits are a place in it, so a look-up needs no check.
pub type CodeTable = [u32; 1 << u16::BITS];

/// A head's key is this plus its [`Head::summary`]. Its symbol counts as zero, and its words are empty.
pub const FIRST_HEAD_KEY: u32 = (1 << u16::BITS) - Head::SUMMARIES as u32;

/// The parts of what is known of a symbol.
pub mod listing {
    use super::*;

    pub const NUMBER_SHIFT: u32 = u32::BITS - NUMBER_BITS;
    /// Clocks have the next packet's context for each kind of shape, from the lowest bits up.
    pub const CONTEXT_BITS: u32 = CONTEXTS.ilog2();
    pub const CONTEXT: u32 = CONTEXTS as u32 - 1;
    /// A shape has the next shape's context, and its own [`kind`](shape::kind).
    pub const CONTEXT_SHIFT: u32 = NUMBER_SHIFT - CONTEXT_BITS;
    pub const KIND_SHIFT: u32 = CONTEXT_SHIFT - shape::KINDS.ilog2();
    pub const KIND: u32 = shape::KINDS as u32 - 1;
    /// A shape also has these bits of its symbol, which tell it from all others with the same hash.
    pub const TAG: u32 = (1 << KIND_SHIFT) - 1;
}

/// The parts of the number that tells how a symbol is written in a context.
pub mod word {
    /// The length of all that precedes the raw bits.
    pub const LEN: u32 = 0x3f;
    /// The end of that is the symbol itself.
    pub const NOT_LISTED: u32 = 0x40;
    /// The bits before the symbol or the raw bits.
    pub const BITS_SHIFT: u32 = 8;
}

const _: () = {
    // Symbols with the same tag differ by a multiple of its range, and their products by more than one hash's.
    let (mut difference, one_hash) = (listing::TAG + 1, 1 << (u32::BITS - HASH_BITS));
    while difference < 1 << numbers_bits(&shape::FIELDS, shape::FIELDS.len()) {
        assert!(difference.wrapping_mul(HASH_FACTOR).cast_signed().unsigned_abs() >= one_hash);
        difference += listing::TAG + 1;
    }
    let clocks_symbols = clocks::FIELDS[clocks::TIE].len() << numbers_bits(&clocks::FIELDS, clocks::TIE);
    assert!(clocks_symbols as u32 <= FIRST_HEAD_KEY && 1 << HASH_BITS <= FIRST_HEAD_KEY);
};

pub static WRITE_TABLES: LazyLock<Box<WriteTables>> = LazyLock::new(|| {
    use listing::*;
    let (mut tables, [shapes, clocks]) = (zeroed_box::<WriteTables>(), Model::both());
    tables.shapes.fill_words(&shapes, numbers_bits(&shape::FIELDS, shape::FIELDS.len()));
    tables.shapes.fill_listings(&shapes, hash, |symbol, [context, ..]| {
        u32::from(context) << CONTEXT_SHIFT | (shape::kind(symbol) as u32) << KIND_SHIFT | symbol & TAG
    });
    tables.clocks.fill_words(&clocks, numbers_bits(&clocks::FIELDS, clocks::FIELDS.len()));
    tables.clocks.fill_listings(
        &clocks,
        |symbol| symbol as usize,
        |_, contexts| contexts.iter().rfold(0, |later, &context| later << CONTEXT_BITS | u32::from(context)),
    );
    tables
});

impl WriteTable {
    /// The listing of any symbol that is not listed.
    #[inline(always)]
    pub fn unlisted(&self) -> u32 {
        self.listings[FIRST_HEAD_KEY as usize - 1]
    }

    /// `describe` is given a symbol and the contexts after it, and returns its listing without the number.
    fn fill_listings(
        &mut self,
        model: &Model,
        key: fn(u32) -> usize,
        describe: fn(u32, [u8; shape::KINDS]) -> u32,
    ) {
        let listing = |number: usize, symbol: u32| {
            (number as u32) << listing::NUMBER_SHIFT | describe(symbol, model.next[number])
        };
        let (symbols, heads) = self.listings.split_at_mut(FIRST_HEAD_KEY as usize);
        symbols.fill(listing(UNLISTED, 0));
        for (number, &symbol) in model.symbols.iter().enumerate() {
            symbols[key(symbol)] = listing(number, symbol);
        }
        heads.iter_mut().zip(FIRST_SUMMARY..).for_each(|(head, number)| *head = listing(number, 0));
    }

    fn fill_words(&mut self, model: &Model, symbol_bits: u32) {
        let words = self.words.as_chunks_mut::<CONTEXTS>().0;
        for (context, code) in model.codes.iter().enumerate() {
            let escape = code.iter().find(|word| word.number == UNLISTED).expect("each code has that");
            for number in (0..model.symbols.len()).chain([UNLISTED]) {
                let bits = escape.bits | (number as u32) << escape.len;
                words[number][context] = bits << word::BITS_SHIFT | (escape.len + NUMBER_BITS);
            }
            words[UNLISTED][context] += word::NOT_LISTED + symbol_bits;
            for own in code.iter().filter(|word| word.number != UNLISTED) {
                words[own.number][context] = own.bits << word::BITS_SHIFT | own.len;
            }
        }
    }
}
