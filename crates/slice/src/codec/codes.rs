//! The static Huffman codes of shapes and clocks.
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

use super::fields::Field;
use super::head::Head;
use super::symbols::{classes, shape};

pub const NUMBER_BITS: u32 = 10;
/// Of the listed symbols, [`UNLISTED`], and the heads' summaries.
pub const NUMBERS: usize = 1 << NUMBER_BITS;
pub const FIRST_SUMMARY: usize = NUMBERS - Head::SUMMARIES;
pub const UNLISTED: usize = FIRST_SUMMARY - 1;
pub const CONTEXTS: usize = 32;
/// A symbol with so many raw bits is *wide*. They are written and read field by field, which is slower.
pub const WIDE_BITS: u32 = 32;

/// The most bits of a word, for the part that has so many `fields`. Longer words would save few bits, and push the
/// reader's tables out of the first-level cache.
pub const fn longest_word(fields: usize) -> u32 {
    if fields == shape::FIELDS.len() { 8 } else { 9 }
}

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
pub struct Model {
    pub symbols: Vec<u32>,
    /// By number and kind.
    pub next: Vec<[u8; shape::KINDS]>,
    /// By context.
    pub codes: Vec<Vec<Word>>,
}

#[derive(Clone, Copy)]
pub struct Word {
    pub number: usize,
    pub bits: u32,
    pub len: u32,
}

impl Model {
    /// The model of shapes, and that of clocks.
    pub fn both() -> [Model; 2] {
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
        let bits = taken.reverse_bits() >> u16::BITS;
        taken += 1 << (u16::BITS - len);
        Word { number: number as usize, bits, len }
    }));
    assert!(taken == 1 << u16::BITS && words.len() > 1, "any bits begin with one word, which is not empty");
    words
}
