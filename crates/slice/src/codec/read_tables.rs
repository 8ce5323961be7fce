//! The codes, as a reader looks them up.
//!
//! Tables are flat and have room for any index of 16 bits, so a look-up needs no multiplication and no check of bounds.
//! The pages that no index reaches take no memory.

use std::sync::LazyLock;

use bytemuck::{Zeroable, zeroed_box};

use super::bits::low_bits;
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
    tables.clocks.fill(&clocks, &clocks::FIELDS, clocks_layout);
    tables
});

/// A symbol's classes, as five vectors that work out all its fields at once.
///
/// | vector | content |
/// |---|---|
/// | shifts, masks | where each field lies in the raw bits |
/// | bases | what is added to that |
/// | scales | zero or one, unless the class is scaled: see [`shape_layout`] and [`clocks_layout`] |
/// | kept | the bits of the previous packet's value that the number is added to |
pub type Layout<const N: usize> = [[u32; N]; VECTORS];
const VECTORS: usize = 5;

/// A number is multiplied by its scale or by the unit, whichever is less.
#[inline(always)]
pub fn shape_layout(classes: &[Class; 8]) -> Layout<8> {
    let mut layout = layout(classes, [1, u32::MAX], &shape::LASTING);
    if !classes[shape::END].is_change {
        // It takes the length out of the raw bits once more.
        layout.iter_mut().for_each(|vector| vector[shape::END] = vector[shape::LEN]);
        let [_, _, bases, _, kept] = &mut layout;
        (bases[shape::END], kept[shape::END]) =
            (bases[shape::LEN].wrapping_add_signed(classes[shape::END].base), u32::MAX);
    }
    layout
}

/// The ticks that are added to a number are the pause's product with its scale.
#[inline(always)]
pub fn clocks_layout(classes: &[Class; 4]) -> Layout<4> {
    layout(classes, [0, clocks::TICKS_PER_US.0], &[0; _])
}

#[inline(always)]
fn layout<const N: usize>(classes: &[Class; N], scales: [u32; 2], lasting: &[u32; N]) -> Layout<N> {
    let (mut layout, mut shift) = ([[0; N]; VECTORS], 0);
    for (at, class) in classes.iter().enumerate() {
        let kept = if class.is_change { u32::MAX } else { lasting[at] };
        let (mask, scale) = (low_bits(u64::MAX, class.width.into()), scales[usize::from(class.is_scaled)]);
        let own = [shift, mask, class.base as u32, scale, kept];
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

    /// As [`symbol`](Self::symbol), unless that is wide or not listed.
    #[inline(always)]
    pub fn narrow_symbol(&self, previous: LayoutPlace, kind: usize, bits: u64) -> Option<Symbol> {
        let word = self.word(previous, kind, bits);
        if word.len != 0 {
            return Some(word);
        }
        std::hint::cold_path();
        Some(self.follow_number(word, bits)).filter(|symbol| symbol.len != 0)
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
