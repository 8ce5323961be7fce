//! Looks up the Huffman words of a block's symbols. Only the loads from the tables are done one packet at a time.

use fearless_simd::prelude::*;

use super::block::{Block, BlockColumn, FIRST_SLOT, PartColumns, WIDEST, load, store, vectors};
use super::write_tables::{CodeTable, WriteTables, listing};

impl Block {
    /// Leaves the words of the slots before `end` in each part's `found`.
    #[inline(always)]
    pub fn look_up<S: Simd>(&mut self, simd: S, tables: &WriteTables, end: usize) {
        use listing::*;
        let (Block { shapes, clocks, .. }, unlisted) = (self, S::u32s::splat(simd, tables.shapes.unlisted()));
        gather(&mut shapes.found, &tables.shapes.listings, &shapes.keys, end);
        gather(&mut clocks.found, &tables.clocks.listings, &clocks.keys, end);
        for slot in vectors::<S>(end) {
            let shape = shape_listings(simd, shapes, slot, unlisted);
            let last_shape = shape_listings(simd, shapes, slot - 1, unlisted);
            let context = last_shape >> CONTEXT_SHIFT & CONTEXT;
            store::<S>(&mut shapes.keys, slot, shape >> NUMBER_SHIFT << CONTEXT_BITS | context);
            let kind = shape >> KIND_SHIFT & KIND;
            let context = load(simd, &clocks.found, slot - 1) >> (kind * CONTEXT_BITS) & CONTEXT;
            let number = load(simd, &clocks.found, slot) >> NUMBER_SHIFT;
            store::<S>(&mut clocks.keys, slot, number << CONTEXT_BITS | context);
        }
        gather(&mut shapes.found, &tables.shapes.words, &shapes.keys, end);
        gather(&mut clocks.found, &tables.clocks.words, &clocks.keys, end);
    }
}

/// What has been found under the shapes' hashes, unless that is another symbol's.
#[inline(always)]
fn shape_listings<S: Simd>(simd: S, shapes: &PartColumns<8>, slot: usize, unlisted: S::u32s) -> S::u32s {
    let found = load(simd, &shapes.found, slot);
    ((found ^ load(simd, &shapes.symbols, slot)) & listing::TAG).simd_eq(0).select(found, unlisted)
}

/// It is compiled without wide vectors, since their instructions for gathering are slower than plain loads.
#[inline(never)]
fn gather(found: &mut BlockColumn, table: &CodeTable, keys: &BlockColumn, end: usize) {
    let slots = FIRST_SLOT..end.next_multiple_of(WIDEST);
    for (found, keys) in found[slots.clone()].chunks_exact_mut(WIDEST).zip(keys[slots].chunks_exact(WIDEST)) {
        unrolled!(for at in 0..WIDEST {
            found[at] = table[usize::from(keys[at] as u16)];
        });
    }
}
