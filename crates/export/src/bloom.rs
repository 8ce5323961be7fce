//! Parquet's split-block Bloom filters, over the text of addresses and over clients' ISNs.
//!
//! A value sets bits in one block of 32 bytes, so a look-up fetches only that block of each filter.

use std::net::IpAddr;
use std::ops::Range;

use fearless_simd::{Level, Simd, dispatch};
use parquet::bloom_filter::Sbbf;
use parquet::file::metadata::ColumnChunkMetaData;
use twox_hash::XxHash64;

use crate::AddressText;

type BloomBlock = [u32; 8];
const BLOCK_BYTES: u64 = size_of::<BloomBlock>() as u64;

/// The format's own multipliers, one for each word of a block.
const SALT: BloomBlock =
    [0x47b6_137b, 0x4497_4d91, 0x8824_ad5b, 0xa2b7_289d, 0x7054_95c7, 0x2df1_424b, 0x9efc_4947, 0x5c6b_fb31];
/// Other readers want a power of two of blocks, so a row gets up to twice this. A filter of distinct addresses then
/// wrongly admits between 0.3% and 6% of the others.
const LEAST_BITS_PER_ROW: usize = 7;
/// Where addresses repeat, the filter is halved for as long as it wrongly admits less than this share.
const FALSE_ADMISSIONS: f64 = 0.02;
/// How many addresses are turned into text at once: as many as stay in the first-level cache.
const TEXTS_AT_ONCE: usize = 1 << u8::BITS;

type Texts = [AddressText; TEXTS_AT_ONCE];
type TextHasher = fn(&Texts, &[u8], &mut Vec<u64>);

macro_rules! hashers {
    ($($length:literal)*) => { [$(hash_chosen::<$length>),*] };
}

/// A hash function for each length of text, so that the compiler can unroll the hash's loops.
static HASHERS: [TextHasher; AddressText::MAX_LENGTH + 1] = hashers!(
    0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31 32 33 34 35 36 37 38 39
);

fn hash_chosen<const LENGTH: usize>(texts: &Texts, chosen: &[u8], hashes: &mut Vec<u64>) {
    hashes.extend(chosen.iter().map(
        #[inline(always)]
        |&index| hash(texts[usize::from(index)].first::<LENGTH>()),
    ));
}

/// Collects the values of one column chunk.
#[derive(Default)]
pub struct FilterBuilder {
    hashes: Vec<u64>,
}

impl FilterBuilder {
    pub fn add(&mut self, addresses: &[IpAddr]) {
        dispatch!(Level::new(), simd => self.add_hashes(simd, addresses));
    }

    pub fn add_numbers(&mut self, numbers: &[i64]) {
        self.hashes.extend(numbers.iter().map(|number| hash(&number.to_le_bytes())));
    }

    /// The hash branches on a text's length, so texts are made first and then hashed in order of length.
    #[inline(always)]
    fn add_hashes<S: Simd>(&mut self, simd: S, addresses: &[IpAddr]) {
        let mut texts = [AddressText::EMPTY; TEXTS_AT_ONCE];
        let mut by_length = [[0; TEXTS_AT_ONCE]; HASHERS.len()];
        for addresses in addresses.chunks(TEXTS_AT_ONCE) {
            let mut counts = [0; HASHERS.len()];
            for ((text, address), index) in texts.iter_mut().zip(addresses).zip(0..=u8::MAX) {
                text.set(simd, address);
                let length = text.as_bytes().len();
                by_length[length][counts[length] % TEXTS_AT_ONCE] = index;
                counts[length] += 1;
                // A look-up of an IPv4 address also finds it mapped into IPv6, and should need no second block.
                if let IpAddr::V6(address) = address
                    && let Some(mapped) = address.to_ipv4_mapped()
                {
                    self.hashes.push(hash(AddressText::of(mapped.into()).as_bytes()));
                }
            }
            for length in (0..HASHERS.len()).filter(|&length| counts[length] > 0) {
                HASHERS[length](&texts, &by_length[length][..counts[length]], &mut self.hashes);
            }
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.hashes.capacity() * size_of::<u64>()
    }

    /// The finished Bloom filter, or `None` if nothing was added.
    pub fn finish(self) -> Option<Sbbf> {
        if self.hashes.is_empty() {
            return None;
        }
        let count = (self.hashes.len() * LEAST_BITS_PER_ROW).div_ceil(8 * size_of::<BloomBlock>());
        let mut blocks = vec![[[0; 4]; 8]; count.next_power_of_two()];
        // With AVX2 a block is one vector. The library's own insertion is compiled without it.
        dispatch!(Level::new(), _ => insert_all(&mut blocks, &self.hashes));
        let mut filter = Sbbf::new(blocks.as_flattened().as_flattened());
        filter.fold_to_target_fpp(FALSE_ADMISSIONS);
        Some(filter)
    }
}

/// The blocks' words are little-endian, as they are stored.
#[inline(always)]
fn insert_all(blocks: &mut [[[u8; 4]; 8]], hashes: &[u64]) {
    for &hash in hashes {
        let block = &mut blocks[block_number(hash, blocks.len() as u64) as usize];
        for (word, salt) in block.iter_mut().zip(SALT) {
            let bit = (hash as u32).wrapping_mul(salt) >> (u32::BITS - u32::BITS.ilog2());
            *word = (u32::from_le_bytes(*word) | 1 << bit).to_le_bytes();
        }
    }
}

pub fn memory_bytes(filter: &Sbbf) -> usize {
    filter.num_blocks() * size_of::<BloomBlock>()
}

/// Where in the file the block lies that would hold `value`, if the chunk has a filter.
pub fn block_of(chunk: &ColumnChunkMetaData, value: &[u8]) -> Option<Range<u64>> {
    let length = u64::try_from(chunk.bloom_filter_length()?).ok()?;
    let end = u64::try_from(chunk.bloom_filter_offset()?).ok()? + length;
    // The header before the blocks is shorter than one of them.
    let blocks = Some(length / BLOCK_BYTES).filter(|&blocks| blocks > 0)?;
    let start = end - (blocks - block_number(hash(value), blocks)) * BLOCK_BYTES;
    Some(start..start + BLOCK_BYTES)
}

/// `block` is what lies at [`block_of`].
pub fn may_hold(block: &[u8], value: &[u8]) -> bool {
    Sbbf::new(block).check(value)
}

#[inline(always)]
fn hash(text: &[u8]) -> u64 {
    XxHash64::oneshot(0, text)
}

#[inline(always)]
fn block_number(hash: u64, blocks: u64) -> u64 {
    ((hash >> 32) * blocks) >> 32
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn addresses_of_every_length_are_found_by_the_librarys_hash() {
        let rng = &mut StdRng::seed_from_u64(1);
        let mut addresses = vec![IpAddr::from([0xff; 16]); 2 * TEXTS_AT_ONCE];
        for _ in 0..3000 {
            let least = rng.random_range(0..=16);
            let groups = [(); 8].map(|()| rng.random::<u16>().unbounded_shr(least + rng.random_range(0..4)));
            addresses.extend([IpAddr::from(groups), rng.random::<[u8; 4]>().into()]);
        }
        addresses.extend((0..128).map(|bits| IpAddr::from((u128::MAX >> bits).to_be_bytes())));
        addresses.push([0; 16].into());
        let lengths = BTreeSet::from_iter(addresses.iter().map(|address| address.to_string().len()));
        assert!(lengths.into_iter().eq("::".len()..=AddressText::MAX_LENGTH));
        let mut builder = FilterBuilder::default();
        builder.add(&addresses);
        let filter = builder.finish().unwrap();
        assert!(addresses.iter().all(|address| filter.check(address.to_string().as_bytes())));
    }
}
