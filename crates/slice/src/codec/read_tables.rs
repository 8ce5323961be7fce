//! The codes, as a reader looks them up.
//!
//! Tables are flat and have room for any index of 16 bits, so a look-up needs no multiplication and no check of bounds.
//! The pages that no index reaches take no memory.

use std::sync::LazyLock;

use bytemuck::{Zeroable, zeroed_box};

use super::bits::low_bits;
use super::codes::{FIRST_SUMMARY, LONGEST_WORD, Model, NUMBER_BITS, NUMBERS, UNLISTED, Word, raw_bits};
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
    /// For each number a [`Layout`], and one more vector: for each kind, where the next packet's context begins in `entries`.
    words: [u32; (1 << u16::BITS) + (2 << u8::BITS)],
    /// By context and the stream's next bits.
    entries: [Entry; (1 << u16::BITS) + (1 << LONGEST_WORD)],
    /// For symbols that come by their numbers. Their words count as empty.
    numbered: [Entry; NUMBERS],
}

/// Where a layout begins in its table.
#[derive(Clone, Copy, PartialEq, Eq, Zeroable)]
pub struct LayoutPlace(u16);

impl LayoutPlace {
    #[inline(always)]
    fn of_number<const N: usize>(number: usize) -> LayoutPlace {
        const { assert!(NUMBERS * (VECTORS + 1) * N <= 1 << u16::BITS) };
        LayoutPlace((number * (VECTORS + 1) * N) as u16)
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
    layout: LayoutPlace,
    /// Of the word and the raw bits, or zero if a number follows the word.
    len: u8,
    /// The word's length, and in the two highest bits the kind of shape.
    word_len_and_kind: u8,
}

impl Entry {
    const KIND_SHIFT: u32 = 6;
}

/// A listed symbol in a stream.
pub struct Symbol {
    pub layout: LayoutPlace,
    pub kind: usize,
    /// It begins with the raw bits.
    pub raw: u32,
    /// Of all its bits.
    pub len: u32,
}

impl<const N: usize> ReadTable<N> {
    /// That of the word with which `bits` begin, in the context that follows from the `previous` symbol and a `kind` of shape.
    #[inline(always)]
    fn entry(&self, previous: LayoutPlace, kind: usize, bits: u64) -> &Entry {
        let context = self.words[(usize::from(previous.0) | (kind % shape::KINDS)) + VECTORS * N] as u16;
        &self.entries[usize::from(context) | low_bits(bits, LONGEST_WORD) as usize]
    }

    /// The symbol with which `bits` begin. If it is not listed, the error is how many bits precede it.
    #[inline(always)]
    pub fn symbol(&self, previous: LayoutPlace, kind: usize, bits: u64) -> Result<Symbol, u32> {
        let entry = self.entry(previous, kind, bits);
        let (len, word) = (u32::from(entry.len), u32::from(entry.word_len_and_kind));
        if len != 0 {
            return Ok(Symbol {
                layout: entry.layout,
                len,
                raw: bits.wrapping_shr(word) as u32,
                kind: word as usize >> Entry::KIND_SHIFT,
            });
        }
        std::hint::cold_path();
        let (entry, len) = (&self.numbered[bits.wrapping_shr(word) as usize % NUMBERS], word + NUMBER_BITS);
        if entry.layout == LayoutPlace::unlisted::<N>() {
            return Err(len);
        }
        let kind = usize::from(entry.word_len_and_kind) >> Entry::KIND_SHIFT;
        Ok(Symbol {
            layout: entry.layout,
            len: len + u32::from(entry.len),
            raw: bits.wrapping_shr(len) as u32,
            kind,
        })
    }

    #[inline(always)]
    pub fn layout(&self, place: LayoutPlace) -> &Layout<N> {
        self.words[usize::from(place.0)..][..VECTORS * N].as_chunks().0.try_into().expect("they are so many")
    }

    fn fill(&mut self, model: &Model, fields: &[Field; N], layout: fn(&[Class; N]) -> Layout<N>) {
        let escape = Entry { layout: LayoutPlace::unlisted::<N>(), len: 0, word_len_and_kind: 0 };
        self.numbered.fill(escape);
        for (number, words) in self.words.chunks_mut((VECTORS + 1) * N).enumerate().take(NUMBERS) {
            let (vectors, contexts) = words.split_at_mut(VECTORS * N);
            contexts
                .iter_mut()
                .zip(model.next[number])
                .for_each(|(start, context)| *start = u32::from(context) << LONGEST_WORD);
            if let Some(&symbol) = model.symbols.get(number) {
                vectors.copy_from_slice(layout(&classes(fields, symbol)).as_flattened());
                let (len, kind) = (raw_bits(fields, symbol) as u8, shape::kind(symbol) as u8);
                self.numbered[number] = Entry {
                    layout: LayoutPlace::of_number::<N>(number),
                    len,
                    word_len_and_kind: kind << Entry::KIND_SHIFT,
                };
            }
        }
        for (code, entries) in model.codes.iter().zip(self.entries.chunks_mut(1 << LONGEST_WORD)) {
            for &Word { number, bits, len } in code {
                let mut entry = self.numbered[number];
                entry.word_len_and_kind |= len as u8;
                entry.len = if number == UNLISTED { 0 } else { entry.len + len as u8 };
                entries[bits as usize..].iter_mut().step_by(1 << len).for_each(|own| *own = entry);
            }
        }
    }
}
