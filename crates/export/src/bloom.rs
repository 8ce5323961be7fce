//! Parquet's split-block Bloom filters, over the text of addresses.
//!
//! A value sets bits in one block of 32 bytes, so a look-up fetches only that block of each filter.

use std::net::IpAddr;
use std::ops::Range;

use fearless_simd::{Level, dispatch};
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
const TEXTS_AT_ONCE: usize = 512;

/// Collects the addresses of one column chunk.
#[derive(Default)]
pub struct FilterBuilder {
    hashes: Vec<u64>,
}

impl FilterBuilder {
    /// The hash branches on a text's length, so texts are made first and then hashed in order of length.
    pub fn add(&mut self, addresses: &[IpAddr]) {
        let (mut texts, mut order) = ([AddressText::EMPTY; TEXTS_AT_ONCE], [0u16; TEXTS_AT_ONCE]);
        for addresses in addresses.chunks(TEXTS_AT_ONCE) {
            let (texts, order) = (&mut texts[..addresses.len()], &mut order[..addresses.len()]);
            for (text, address) in texts.iter_mut().zip(addresses) {
                text.set(*address);
                // A look-up of an IPv4 address also finds it mapped into IPv6, and should need no second block.
                if let IpAddr::V6(address) = address
                    && let Some(mapped) = address.to_ipv4_mapped()
                {
                    self.hashes.push(hash(&AddressText::of(mapped.into())));
                }
            }
            let mut places = [0u32; AddressText::MAX_LENGTH + 1];
            texts.iter().for_each(|text| places[text.as_bytes().len()] += 1);
            places.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
            for (text, index) in texts.iter().zip(0..) {
                let place = &mut places[text.as_bytes().len()];
                order[*place as usize] = index;
                *place += 1;
            }
            self.hashes.extend(order.iter().map(|&index| hash(&texts[usize::from(index)])));
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.hashes.capacity() * size_of::<u64>()
    }

    /// `None` if nothing was added.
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

/// Where in the file the block lies that would hold `address`, if the chunk has a filter.
pub fn block_of(chunk: &ColumnChunkMetaData, address: &AddressText) -> Option<Range<u64>> {
    let length = u64::try_from(chunk.bloom_filter_length()?).ok()?;
    let end = u64::try_from(chunk.bloom_filter_offset()?).ok()? + length;
    // The header before the blocks is shorter than one of them.
    let blocks = Some(length / BLOCK_BYTES).filter(|&blocks| blocks > 0)?;
    let start = end - (blocks - block_number(hash(address), blocks)) * BLOCK_BYTES;
    Some(start..start + BLOCK_BYTES)
}

/// `block` is what lies at [`block_of`].
pub fn may_hold(block: &[u8], address: &AddressText) -> bool {
    Sbbf::new(block).check(address.as_bytes())
}

#[inline(always)]
fn hash(text: &AddressText) -> u64 {
    XxHash64::oneshot(0, text.as_bytes())
}

#[inline(always)]
fn block_number(hash: u64, blocks: u64) -> u64 {
    ((hash >> 32) * blocks) >> 32
}
