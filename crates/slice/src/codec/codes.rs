//! The static Huffman codes of shapes and clocks, and the tables that writers and readers make of them.
//!
//! `shapes.txt` and `clocks.txt` are part of the format, and the example `train_codes` made them. Their numbers are
//! hexadecimal, and a line is one of these:
//!
//! | line | meaning |
//! |---|---|
//! | `listed SYMBOL CONTEXT...` | The symbol gets the next free *number*, from zero. The packet after it has this context. |
//! | `other CONTEXT...` | The context after a symbol that is not listed. Further lines: after each [`Head::summary`]. |
//! | `code NUMBER:LENGTH...` | The next context's canonical code, from its shortest words to its longest. |
//!
//! Clocks have one context for each kind of shape, and their own packet's shape chooses among them. A symbol that has no
//! word in its context takes that of [`UNLISTED`], followed by its number. If that is `UNLISTED` too, the symbol follows.

use std::sync::LazyLock;

use bytemuck::{Zeroable, zeroed_box};

use super::bits::low_bits;
use super::fields::{Class, Field};
use super::head::Head;
use super::symbols::{classes, clocks, shape};

pub const NUMBER_BITS: u32 = 10;
/// Of the listed symbols, [`UNLISTED`], and the heads' summaries.
pub const NUMBERS: usize = 1 << NUMBER_BITS;
pub const FIRST_SUMMARY: usize = NUMBERS - Head::SUMMARIES;
pub const UNLISTED: usize = FIRST_SUMMARY - 1;
pub const CONTEXTS: usize = 32;
/// No word of a code has more bits.
pub const LONGEST_WORD: u32 = 9;
/// Every listed symbol has fewer raw bits.
pub const RAW_BITS_LIMIT: u32 = 32;

/// A symbol's hash is the highest bits of its product with a factor. No two listed symbols have the same.
pub const HASH_FACTOR: u32 = 0x9e37_79b1;
pub const HASH_BITS: u32 = 14;

#[inline(always)]
pub fn hash(symbol: u32) -> usize {
    (symbol.wrapping_mul(HASH_FACTOR) >> (u32::BITS - HASH_BITS)) as usize
}

pub fn raw_bits<const N: usize>(fields: &[Field; N], symbol: u32) -> u32 {
    classes(fields, symbol).iter().map(|class| u32::from(class.width)).sum()
}

/// One of the two files.
struct Model {
    symbols: Vec<u32>,
    /// By number and kind.
    next: Vec<[u8; shape::KINDS]>,
    /// By context.
    codes: Vec<Vec<Word>>,
}

#[derive(Clone, Copy)]
struct Word {
    number: usize,
    bits: u32,
    len: u32,
}

impl Model {
    fn both() -> [Model; 2] {
        [include_str!("shapes.txt"), include_str!("clocks.txt")].map(Model::parse)
    }

    fn parse(text: &str) -> Model {
        let mut model = Model { symbols: Vec::new(), next: vec![[0; _]; NUMBERS], codes: Vec::new() };
        let mut others = UNLISTED..;
        for (name, rest) in text.lines().filter_map(|line| line.split_once(' ')) {
            let mut numbers =
                rest.split([' ', ':']).map(|hex| u32::from_str_radix(hex, 16).expect("a number"));
            let number = match name {
                "listed" => {
                    model.symbols.extend(numbers.next());
                    model.symbols.len() - 1
                }
                "other" => others.next().expect("it is endless"),
                _ => {
                    model.codes.push(canonical_code(Vec::from_iter(numbers).as_chunks().0));
                    continue;
                }
            };
            model.next[number].iter_mut().zip(numbers).for_each(|(next, context)| *next = context as u8);
        }
        model
    }
}

fn canonical_code(numbers_and_lengths: &[[u32; 2]]) -> Vec<Word> {
    let mut taken = 0u32;
    let words = Vec::from_iter(numbers_and_lengths.iter().map(|&[number, len]| {
        let bits = taken.reverse_bits() >> (u32::BITS - LONGEST_WORD);
        taken += 1 << (LONGEST_WORD - len);
        Word { number: number as usize, bits, len }
    }));
    assert!(
        taken == 1 << LONGEST_WORD && words.len() > 1,
        "any bits begin with one word, which is not empty"
    );
    words
}

#[derive(Zeroable)]
pub struct WriteTables {
    pub shapes: WriteTable,
    pub clocks: WriteTable,
}

#[derive(Zeroable)]
pub struct WriteTable {
    /// By [`hash`].
    pub numbers: [u16; 1 << HASH_BITS],
    pub listings: [Listing; NUMBERS],
}

#[derive(Zeroable)]
#[repr(C)]
pub struct Listing {
    pub symbol: u32,
    /// The next packet's context: a byte for each kind.
    pub next: u32,
    /// How far to shift the clocks' `next` for this shape.
    pub kind_shift: u32,
    pub raw_bits: u32,
    /// By context: in the lowest byte the length of all that precedes the raw bits, and above it those bits.
    pub words: [u32; CONTEXTS],
}

pub static WRITE_TABLES: LazyLock<Box<WriteTables>> = LazyLock::new(|| {
    let (mut tables, [shapes, clocks]) = (zeroed_box::<WriteTables>(), Model::both());
    tables.shapes.fill(&shapes, &shape::FIELDS);
    tables.clocks.fill(&clocks, &clocks::FIELDS);
    tables
});

impl WriteTable {
    fn fill<const N: usize>(&mut self, model: &Model, fields: &[Field; N]) {
        for ((&symbol, listing), number) in model.symbols.iter().zip(&mut self.listings).zip(0..) {
            self.numbers[hash(symbol)] = number;
            (listing.symbol, listing.raw_bits) = (symbol, raw_bits(fields, symbol));
            listing.kind_shift = u8::BITS * shape::kind(symbol) as u32;
        }
        for (listing, &next) in self.listings.iter_mut().zip(&model.next) {
            listing.next = u32::from_le_bytes(next);
        }
        for (context, code) in model.codes.iter().enumerate() {
            let escape = code.iter().find(|word| word.number == UNLISTED).expect("each code has that");
            for (listing, number) in self.listings.iter_mut().zip(0..) {
                listing.words[context] =
                    (escape.bits | number << escape.len) << 8 | (escape.len + NUMBER_BITS);
            }
            for word in code.iter().filter(|word| word.number != UNLISTED) {
                self.listings[word.number].words[context] = word.bits << 8 | word.len;
            }
        }
    }
}

#[derive(Zeroable)]
#[repr(C)]
pub struct ReadTables {
    pub shapes: ReadTable<8>,
    pub clocks: ReadTable<4>,
}

#[derive(Zeroable)]
#[repr(C)]
pub struct ReadTable<const N: usize> {
    pub layouts: [Layout<N>; NUMBERS],
    /// By context and the stream's next bits: the symbol's number, and below it the length of its word and raw bits.
    /// Only the first contexts' part is used. The rest spares a check of bounds.
    pub entries: [u16; (1 << u16::BITS) + (1 << LONGEST_WORD)],
    /// How many symbols are listed.
    pub listed: usize,
}

/// The bits of a [`ReadTable`]'s entry below the number.
pub const LENGTH_BITS: u32 = u16::BITS - NUMBER_BITS;

/// A symbol's classes, as vectors that take all its fields out of the raw bits at once.
#[derive(Zeroable)]
#[repr(C, align(64))]
pub struct Layout<const N: usize> {
    /// Where the next packet's context begins among the entries: 16 bits for each kind.
    pub next: u64,
    /// How far to shift the clocks' `next` for this shape.
    pub kind_shift: u32,
    pub raw_bits: u32,
    pub vectors: Vectors<N>,
}

#[derive(Zeroable)]
#[repr(C, align(32))]
pub struct Vectors<const N: usize> {
    /// Where each field lies in a word of 32 bits that ends with the raw bits.
    pub shifts: [u32; N],
    pub masks: [u32; N],
    pub bases: [u32; N],
    /// All ones for a scaled class.
    pub scaled: [u32; N],
    /// The bits of the previous packet's value that the number is added to.
    pub kept: [u32; N],
}

impl<const N: usize> Vectors<N> {
    /// For these `classes`, but blind to any raw bits.
    #[inline(always)]
    pub fn without_raw_bits(classes: &[Class; N], lasting: &[u32; N]) -> Vectors<N> {
        let mut vectors = Vectors::zeroed();
        for (at, class) in classes.iter().enumerate() {
            vectors.bases[at] = class.base as u32;
            vectors.scaled[at] = u32::MAX * u32::from(class.is_scaled);
            vectors.kept[at] = (u32::MAX * u32::from(class.is_change)) | lasting[at];
        }
        vectors
    }
}

pub static READ_TABLES: LazyLock<Box<ReadTables>> = LazyLock::new(|| {
    let (mut tables, [shapes, clocks]) = (zeroed_box::<ReadTables>(), Model::both());
    tables.shapes.fill(&shapes, &shape::FIELDS, &shape::LASTING);
    tables.clocks.fill(&clocks, &clocks::FIELDS, &[0; _]);
    tables
});

impl<const N: usize> ReadTable<N> {
    fn fill(&mut self, model: &Model, fields: &[Field; N], lasting: &[u32; N]) {
        self.listed = model.symbols.len();
        for (&symbol, layout) in model.symbols.iter().zip(&mut self.layouts) {
            layout.raw_bits = raw_bits(fields, symbol);
            let (classes, mut shift) = (classes(fields, symbol), RAW_BITS_LIMIT - layout.raw_bits);
            layout.kind_shift = u16::BITS * shape::kind(symbol) as u32;
            layout.vectors = Vectors::without_raw_bits(&classes, lasting);
            for (at, class) in classes.iter().enumerate() {
                layout.vectors.shifts[at] = shift % u32::BITS;
                layout.vectors.masks[at] = low_bits(u64::MAX, class.width.into());
                shift += u32::from(class.width);
            }
        }
        for (layout, next) in self.layouts.iter_mut().zip(&model.next) {
            layout.next =
                next.iter().rfold(0, |all, &context| all << u16::BITS | u64::from(context) << LONGEST_WORD);
        }
        for (code, entries) in model.codes.iter().zip(self.entries.chunks_mut(1 << LONGEST_WORD)) {
            for &Word { number, bits, len } in code {
                let raw_bits = model.symbols.get(number).map_or(0, |&symbol| raw_bits(fields, symbol));
                let entry = (number << LENGTH_BITS) as u16 | (len + raw_bits) as u16;
                entries[bits as usize..].iter_mut().step_by(1 << len).for_each(|own| *own = entry);
            }
        }
    }
}
