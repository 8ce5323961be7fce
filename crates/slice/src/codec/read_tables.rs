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
use super::symbols::{classes, clocks, shape};

#[derive(Zeroable)]
pub struct ReadTables {
    pub shapes: ReadTable<8>,
    pub clocks: ReadTable<4>,
}

pub static READ_TABLES: LazyLock<Box<ReadTables>> = LazyLock::new(|| {
    let (mut tables, [shapes, clocks]) = (zeroed_box::<ReadTables>(), Model::both());
    tables.shapes.fill(&shapes, &shape::FIELDS, shape_layout);
    tables.clocks.fill(&clocks, &clocks::FIELDS, layout);
    tables
});

/// A symbol's classes, as three vectors that work out all its fields at once.
///
/// | vector | content |
/// |---|---|
/// | forms | where each field begins in the raw bits, and its class's flags: see [`form`] |
/// | masks | the field's bits from there on |
/// | bases | what is added to that |
pub type Layout<const N: usize> = [[u32; N]; VECTORS];
const VECTORS: usize = 3;

/// The parts of a word in a layout's first vector. They share it, so that a layout takes one cache line less.
pub mod form {
    pub const SHIFT: u32 = 0xffff;
    pub const IS_SCALED: u32 = 1 << 30;
    pub const IS_CHANGE: u32 = 1 << 31;
}

#[inline(always)]
pub fn shape_layout(classes: &[Class; 8]) -> Layout<8> {
    let mut layout = layout(classes);
    if !classes[shape::END].is_change {
        // It takes the length out of the raw bits once more.
        layout.iter_mut().for_each(|vector| vector[shape::END] = vector[shape::LEN]);
        let [forms, _, bases] = &mut layout;
        bases[shape::END] = bases[shape::LEN].wrapping_add_signed(classes[shape::END].base);
        forms[shape::END] |= form::IS_CHANGE;
    }
    layout
}

#[inline(always)]
pub fn layout<const N: usize>(classes: &[Class; N]) -> Layout<N> {
    let (mut layout, mut shift) = ([[0; N]; VECTORS], 0);
    for (at, class) in classes.iter().enumerate() {
        let flags =
            u32::from(class.is_scaled) * form::IS_SCALED + u32::from(class.is_change) * form::IS_CHANGE;
        let own = [shift | flags, low_bits(u64::MAX, class.width.into()), class.base as u32];
        layout.iter_mut().zip(own).for_each(|(vector, word)| vector[at] = word);
        shift += u32::from(class.width);
    }
    layout
}

#[derive(Zeroable)]
#[repr(C, align(64))]
pub struct ReadTable<const N: usize> {
    /// For each number a [`Layout`], and one more vector: for each kind, where the next packet's context begins in `ranks`
    /// and, in the upper half, in `entries`.
    words: [u32; (1 << u16::BITS) + (2 << u8::BITS)],
    /// By context and the stream's next bits, the word's place among its context's entries. All of them are read about
    /// equally often, so they are single bytes to spare the cache.
    ranks: [u8; 1 << u16::BITS],
    /// Each context's words, the shortest first.
    entries: [Entry; (1 << u16::BITS) + (1 << u8::BITS)],
    /// For symbols that come by their numbers. The number counts as the word.
    numbered: [Entry; NUMBERS],
}

/// Where a layout begins in its table.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct LayoutPlace(usize);

impl LayoutPlace {
    #[inline(always)]
    fn of_number<const N: usize>(number: usize) -> LayoutPlace {
        const { assert!(NUMBERS * (VECTORS + 1) * N <= 1 << u16::BITS) };
        LayoutPlace(number * (VECTORS + 1) * N)
    }

    /// The same, but the compiler knows that it has 16 bits.
    #[inline(always)]
    pub fn bounded(self) -> LayoutPlace {
        LayoutPlace(usize::from(self.0 as u16))
    }

    #[inline(always)]
    pub fn of_summary<const N: usize>(summary: usize) -> LayoutPlace {
        LayoutPlace::of_number::<N>(FIRST_SUMMARY + summary)
    }

    #[inline(always)]
    pub fn unlisted<const N: usize>() -> LayoutPlace {
        LayoutPlace::of_number::<N>(UNLISTED)
    }
}

#[derive(Clone, Copy, Zeroable)]
#[repr(C)]
struct Entry {
    layout: u16,
    /// Of the word and the raw bits, or zero if the symbol is wide or a number follows the word.
    len: u8,
    /// The word's length, and in the two highest bits the kind of shape.
    word_len_and_kind: u8,
}

impl Entry {
    const KIND_SHIFT: u32 = 6;

    /// Its symbol, if so many bits come `before` its word.
    #[inline(always)]
    fn symbol(&self, before: usize) -> Symbol {
        let (len, word_len) = (usize::from(self.len), usize::from(self.word_len_and_kind));
        Symbol {
            layout: LayoutPlace(self.layout.into()),
            kind: word_len >> Entry::KIND_SHIFT,
            word_len: before + word_len,
            len: if len == 0 { 0 } else { before + len },
        }
    }
}

/// A symbol in a stream.
pub struct Symbol {
    pub layout: LayoutPlace,
    pub kind: usize,
    /// The bits that precede its raw bits. Only its lowest six bits count.
    word_len: usize,
    /// Of all its bits, or zero if it is wide or not listed.
    pub len: usize,
}

impl Symbol {
    /// What follows the word with which `bits` begin.
    #[inline(always)]
    pub fn raw(&self, bits: u64) -> u32 {
        bits.wrapping_shr(self.word_len as u32) as u32
    }

    #[inline(always)]
    pub fn word_len(&self) -> u32 {
        self.word_len as u32 % (1 << Entry::KIND_SHIFT)
    }
}

impl<const N: usize> ReadTable<N> {
    /// The word with which `bits` begin, in the context that follows from the `previous` symbol and a `kind` of shape.
    #[inline(always)]
    fn word(&self, previous: LayoutPlace, kind: usize, bits: u64) -> Symbol {
        let context = self.words[(previous.0 | kind) + VECTORS * N];
        let rank = self.ranks[usize::from(context as u16) | low_bits(bits, longest_word(N)) as usize];
        self.entries[(context >> u16::BITS) as usize..][usize::from(rank)].symbol(0)
    }

    /// The symbol with which `bits` begin, in the context that follows from the `previous` one and a `kind` of shape.
    #[inline(always)]
    pub fn symbol(&self, previous: LayoutPlace, kind: usize, bits: u64) -> Symbol {
        self.follow_number(self.word(previous, kind, bits), bits)
    }

    /// As [`symbol`](Self::symbol), unless that is wide or not listed, or `bits` may end within the next word.
    ///
    /// `early` equals `bits` for the length of a word. It is known sooner, so the look-up need not wait for the stream.
    #[inline(always)]
    pub fn narrow_symbol(&self, previous: LayoutPlace, kind: usize, early: u64, bits: u64) -> Option<Symbol> {
        let word = self.word(previous, kind, early);
        if word.len != 0 {
            return Some(word);
        }
        std::hint::cold_path();
        Some(self.follow_number(word, bits))
            .filter(|symbol| (1..=(WORD_BITS - longest_word(N)) as usize).contains(&symbol.len))
    }

    #[inline(always)]
    fn follow_number(&self, word: Symbol, bits: u64) -> Symbol {
        if word.layout != LayoutPlace::unlisted::<N>() {
            return word;
        }
        self.numbered[word.raw(bits) as usize % NUMBERS].symbol(word.word_len)
    }

    #[inline(always)]
    pub fn layout(&self, place: LayoutPlace) -> &Layout<N> {
        self.words[place.0..][..VECTORS * N].as_chunks().0.try_into().expect("they are so many")
    }

    fn fill(&mut self, model: &Model, fields: &[Field; N], layout: fn(&[Class; N]) -> Layout<N>) {
        let len_of = |number: usize, word_len: u32| {
            let raw_bits = model.symbols.get(number).map(|&symbol| raw_bits(fields, symbol));
            raw_bits.filter(|&bits| bits < WIDE_BITS).map_or(0, |bits| (word_len + bits) as u8)
        };
        let escape = Entry {
            layout: LayoutPlace::unlisted::<N>().0 as u16,
            len: 0,
            word_len_and_kind: NUMBER_BITS as u8,
        };
        self.numbered.fill(escape);
        let first_entry =
            |context: usize| model.codes[..context].iter().map(|code| code.len()).sum::<usize>();
        for (number, words) in self.words.chunks_mut((VECTORS + 1) * N).enumerate().take(NUMBERS) {
            let (vectors, contexts) = words.split_at_mut(VECTORS * N);
            contexts.iter_mut().zip(model.next[number]).for_each(|(start, context)| {
                *start =
                    (first_entry(context.into()) as u32) << u16::BITS | u32::from(context) << longest_word(N)
            });
            if let Some(&symbol) = model.symbols.get(number) {
                vectors.copy_from_slice(layout(&classes(fields, symbol)).as_flattened());
                let (len, kind) = (len_of(number, NUMBER_BITS), shape::kind(symbol) as u8);
                self.numbered[number] = Entry {
                    layout: LayoutPlace::of_number::<N>(number).0 as u16,
                    len,
                    word_len_and_kind: kind << Entry::KIND_SHIFT | NUMBER_BITS as u8,
                };
            }
        }
        for (context, (code, ranks)) in
            model.codes.iter().zip(self.ranks.chunks_mut(1 << longest_word(N))).enumerate()
        {
            let mut words = Vec::from_iter(code);
            words.sort_by_key(|word| word.len);
            for (rank, &Word { number, bits, len }) in words.into_iter().enumerate() {
                let Entry { layout, word_len_and_kind, .. } = self.numbered[number];
                let word_len_and_kind =
                    word_len_and_kind >> Entry::KIND_SHIFT << Entry::KIND_SHIFT | len as u8;
                self.entries[first_entry(context) + rank] =
                    Entry { layout, len: len_of(number, len), word_len_and_kind };
                let rank = u8::try_from(rank).expect("no context has over 256 words");
                ranks[bits as usize..].iter_mut().step_by(1 << len).for_each(|own| *own = rank);
            }
        }
    }
}
