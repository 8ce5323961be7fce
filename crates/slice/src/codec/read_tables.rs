//! The codes, as a reader looks them up.
//!
//! Tables are flat and have room for any index of 16 bits, so a look-up needs no multiplication and no check of bounds.
//! The pages that no index reaches take no memory.

use std::sync::LazyLock;

use bytemuck::{Zeroable, zeroed_box};

use super::bits::{WORD_BITS, low_bits};
use super::codes::{
    FIRST_SUMMARY, Model, NUMBER_BITS, NUMBERS, UNLISTED, WIDE_BITS, Word, longest_word, raw_bits,
};
use super::fields::{Class, Field};
use super::layout::SymbolLayout;
use super::symbols::{classes, clocks, shape};

#[derive(Zeroable)]
pub struct ReadTables {
    pub shapes: ReadTable<8>,
    pub clocks: ReadTable<4>,
}

impl ReadTables {
    #[inline(always)]
    pub fn layouts(&self, [shape, clocks]: [Symbol; 2]) -> (&SymbolLayout<8>, &SymbolLayout<4>) {
        (self.shapes.layout(shape), self.clocks.layout(clocks))
    }
}

pub static READ_TABLES: LazyLock<Box<ReadTables>> = LazyLock::new(|| {
    let (mut tables, [shapes, clocks]) = (zeroed_box::<ReadTables>(), Model::both());
    tables.shapes.fill(&shapes, &shape::FIELDS, SymbolLayout::of_shape);
    tables.clocks.fill(&clocks, &clocks::FIELDS, SymbolLayout::of);
    tables
});

/// Each symbol's look-up waits for the one before, so the way from one to the next is only two loads from small tables:
/// `contexts` and `entries`.
#[derive(Zeroable)]
#[repr(C, align(64))]
pub struct ReadTable<const N: usize> {
    /// By number. Only narrow symbols have one.
    layouts: [SymbolLayout<N>; NUMBERS],
    /// By a kind of shape, and below that a symbol's number: where the next packet's context begins in `entries`.
    contexts: [u16; 1 << u16::BITS],
    /// By a shape's number: where its kind begins in `contexts`.
    kinds: [u16; NUMBERS],
    /// By context and the stream's next bits: the [`Symbol`]. Unless it is listed and narrow, it counts as having
    /// [`UNUSUAL_BITS`] raw bits.
    entries: [u16; 1 << u16::BITS],
    /// These two are by number. The raw bits count as in `entries`.
    raw_bits: [u8; NUMBERS],
    listed: [u32; UNLISTED],
}

/// More than a narrow symbol takes with its word.
const UNUSUAL_BITS: u32 = 48;
const _: () =
    assert!(longest_word(4) + WIDE_BITS <= UNUSUAL_BITS && longest_word(8) + WIDE_BITS <= UNUSUAL_BITS);

/// A symbol's number, and below that how many bits of a stream it takes.
/// It has 16 bits, and is widened only once, as it leaves its table.
#[derive(Clone, Copy)]
pub struct Symbol(usize);

impl Symbol {
    const LEN_BITS: u32 = u16::BITS - NUMBER_BITS;

    #[inline(always)]
    fn new(number: usize, len: u32) -> Symbol {
        Symbol(number << Self::LEN_BITS | len as usize).bounded()
    }

    /// The same, but the compiler knows that it has 16 bits.
    #[inline(always)]
    pub fn bounded(self) -> Symbol {
        Symbol(usize::from(self.0 as u16))
    }

    /// What stands for the symbols of a lane's first packet.
    #[inline(always)]
    pub fn of_summary(summary: usize) -> Symbol {
        Symbol::new(FIRST_SUMMARY + summary, 0)
    }

    #[inline(always)]
    fn number(self) -> usize {
        self.0 >> Self::LEN_BITS
    }

    #[inline(always)]
    pub fn len(self) -> u32 {
        self.0 as u32 % (1 << Self::LEN_BITS)
    }

    /// The 32 bits that end with it, if `bits` begin with it.
    #[inline(always)]
    pub fn last_bits(self, bits: u64) -> u32 {
        (bits.wrapping_shl(self.len().wrapping_neg()) >> u32::BITS) as u32
    }
}

impl<const N: usize> ReadTable<N> {
    /// That of `bits`, in the context that follows from the `previous` symbol and a `kind` of shape.
    #[inline(always)]
    fn entry(&self, previous: Symbol, kind: u16, bits: u64) -> Symbol {
        let context = self.contexts[usize::from(kind) | previous.number()];
        Symbol(self.entries[usize::from(context) | low_bits(bits, longest_word(N)) as usize].into())
    }

    /// The symbol with which `bits` begin, without its raw bits.
    #[inline(always)]
    pub fn word(&self, previous: Symbol, kind: u16, bits: u64) -> Symbol {
        self.word_of(self.entry(previous, kind, bits), bits)
    }

    #[inline(always)]
    fn word_of(&self, entry: Symbol, bits: u64) -> Symbol {
        if entry.number() != UNLISTED {
            return Symbol::new(entry.number(), entry.len() - u32::from(self.raw_bits[entry.number()]));
        }
        let len = entry.len() - UNUSUAL_BITS;
        Symbol::new((bits >> len) as usize % NUMBERS, len + NUMBER_BITS)
    }

    /// As [`word`](Self::word) with the raw bits, unless it is wide or not listed, or `bits` may end within the next word.
    ///
    /// `lookahead` equals `bits` for the length of a word. It is known sooner, so the look-up need not wait for the stream.
    #[inline(always)]
    pub fn narrow_symbol(&self, previous: Symbol, kind: u16, lookahead: u64, bits: u64) -> Option<Symbol> {
        let entry = self.entry(previous, kind, lookahead);
        if entry.len() < longest_word(N) + WIDE_BITS {
            return Some(entry);
        }
        std::hint::cold_path();
        let word = self.word_of(entry, bits);
        let len = word.len() + u32::from(self.raw_bits[word.number()]);
        (len <= WORD_BITS - longest_word(N)).then(|| Symbol::new(word.number(), len))
    }

    /// The numbers of a symbol's classes, if it is listed.
    #[inline(always)]
    pub fn listed(&self, symbol: Symbol) -> Option<u32> {
        self.listed.get(symbol.number()).copied()
    }

    #[inline(always)]
    fn layout(&self, symbol: Symbol) -> &SymbolLayout<N> {
        &self.layouts[symbol.number()]
    }

    #[inline(always)]
    pub fn kind(&self, symbol: Symbol) -> u16 {
        self.kinds[symbol.number()]
    }

    fn fill(&mut self, model: &Model, fields: &[Field; N], layout: fn(&[Class; N]) -> SymbolLayout<N>) {
        self.listed.copy_from_slice(&model.symbols);
        self.raw_bits.fill(UNUSUAL_BITS as u8);
        for (number, &symbol) in model.symbols.iter().enumerate() {
            self.kinds[number] = (shape::kind(symbol) << NUMBER_BITS) as u16;
            if let bits @ ..WIDE_BITS = raw_bits(fields, symbol) {
                self.raw_bits[number] = bits as u8;
                self.layouts[number] = layout(&classes(fields, symbol));
            }
        }
        for (kind, contexts) in
            self.contexts.as_chunks_mut::<NUMBERS>().0[..shape::KINDS].iter_mut().enumerate()
        {
            *contexts = std::array::from_fn(|number| u16::from(model.next[number][kind]) << longest_word(N));
        }
        for (context, code) in model.codes.iter().enumerate() {
            for &Word { number, bits, len } in code {
                let entry = Symbol::new(number, len + u32::from(self.raw_bits[number]));
                for next_bits in (bits as usize..1 << longest_word(N)).step_by(1 << len) {
                    self.entries[context << longest_word(N) | next_bits] = entry.0 as u16;
                }
            }
        }
    }
}
