//! The pages of a column chunk, checked before they are decoded.
//!
//! The `parquet` crate allocates as much as a page says it needs, and a failed allocation cannot be caught.
//! Version 1 files have no checksums, so a damaged size has to be noticed here.

use std::sync::Arc;

use bytes::Bytes;
use parquet::basic::{CompressionCodec, Encoding};
use parquet::column::page::{Page, PageMetadata, PageReader};
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::serialized_reader::SerializedPageReader;
use zstd::bulk::Decompressor;

/// Far above any page of addresses, which are the only compressed ones.
const MAX_DECOMPRESSED_BYTES: usize = 16 << 20;
/// Above the number of addresses in any page times the length of their text.
const MAX_REPEATED_BYTES: usize = 256 << 20;
/// Far above any page, even one of long lists of taps.
const MAX_VALUES: u32 = 1 << 24;

pub struct CheckedPages {
    /// Yields pages as they are stored, since it would trust a header's uncompressed size.
    stored: SerializedPageReader<Bytes>,
    zstd: Option<Decompressor<'static>>,
}

impl CheckedPages {
    pub fn new(file: Bytes, chunk: &ColumnChunkMetaData, rows: usize) -> Result<CheckedPages> {
        let zstd =
            (chunk.compression_codec() == CompressionCodec::ZSTD).then(Decompressor::new).transpose()?;
        let chunk =
            chunk.clone().into_builder().set_compression_codec(CompressionCodec::UNCOMPRESSED).build()?;
        Ok(CheckedPages { stored: SerializedPageReader::new(Arc::new(file), &chunk, rows, None)?, zstd })
    }
}

impl PageReader for CheckedPages {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        let Some(mut page) = self.stored.get_next_page()? else { return Ok(None) };
        if let (Page::DataPage { buf, .. }, Some(zstd)) = (&mut page, &mut self.zstd) {
            *buf = zstd.decompress(buf, MAX_DECOMPRESSED_BYTES)?.into();
        }
        if !is_plausible(&page) {
            return Err(ParquetError::General("a page has an impossible size or encoding".into()));
        }
        Ok(Some(page))
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        self.stored.peek_next_page()
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.stored.skip_next_page()
    }
}

impl Iterator for CheckedPages {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Result<Page>> {
        self.get_next_page().transpose()
    }
}

fn is_plausible(page: &Page) -> bool {
    match *page {
        // Each word starts with its length in four bytes.
        Page::DictionaryPage { ref buf, num_values, .. } => num_values as usize <= buf.len() / 4,
        Page::DataPage { ref buf, num_values, encoding, def_level_encoding: Encoding::RLE, .. } => {
            num_values <= MAX_VALUES
                && match encoding {
                    Encoding::RLE | Encoding::RLE_DICTIONARY | Encoding::DELTA_BINARY_PACKED => true,
                    Encoding::DELTA_LENGTH_BYTE_ARRAY => {
                        after_levels(buf).and_then(|mut lengths| skip_deltas(&mut lengths))
                            == Some(num_values)
                    }
                    Encoding::DELTA_BYTE_ARRAY => are_addresses(buf, num_values).unwrap_or(false),
                    _ => false,
                }
        }
        _ => false,
    }
}

/// Whether it announces so many prefixes and suffixes, and is small enough. Each value can repeat all the text before it.
fn are_addresses(page: &[u8], count: u32) -> Option<bool> {
    let lengths = &mut after_levels(page)?;
    let counts = [skip_deltas(lengths)?, skip_deltas(lengths)?];
    Some(counts == [count; 2] && lengths.len().checked_mul(count as usize)? <= MAX_REPEATED_BYTES)
}

fn after_levels(page: &[u8]) -> Option<&[u8]> {
    let (&levels_bytes, rest) = page.split_first_chunk()?;
    rest.get(u32::from_le_bytes(levels_bytes) as usize..)
}

/// Moves past numbers in DELTA_BINARY_PACKED, and returns how many they are.
fn skip_deltas(input: &mut &[u8]) -> Option<u32> {
    // Parquet and postcard write a number in the same way, as ULEB128.
    let (([block, miniblocks, count], _first), mut rest) =
        postcard::take_from_bytes::<([u32; 3], u64)>(input).ok()?;
    let (values, mut left) =
        (block.checked_div(miniblocks).filter(|&values| values > 0)?, count.saturating_sub(1));
    while left > 0 {
        (_, rest) = postcard::take_from_bytes::<u64>(rest).ok()?;
        let widths = rest.split_off(..miniblocks as usize)?;
        for &width in widths.iter().take(left.div_ceil(values) as usize) {
            rest.split_off(..values as usize / 8 * usize::from(width))?;
        }
        left = left.saturating_sub(values * miniblocks);
    }
    *input = rest;
    Some(count)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_that_announces_more_than_it_can_hold_is_refused() {
        let dictionary = |num_values| Page::DictionaryPage {
            buf: Bytes::from_static(b"\x01\0\0\0a"),
            num_values,
            encoding: Encoding::PLAIN,
            is_sorted: false,
        };
        assert!(is_plausible(&dictionary(1)) && !is_plausible(&dictionary(1 << 30)));
        let addresses = |count: &[u8]| Page::DataPage {
            buf: [b"\x02\0\0\0\x02\x01\x80\x01\x04", count, b"\0"].concat().into(),
            num_values: 1,
            encoding: Encoding::DELTA_LENGTH_BYTE_ARRAY,
            def_level_encoding: Encoding::RLE,
            rep_level_encoding: Encoding::RLE,
            statistics: None,
        };
        assert!(is_plausible(&addresses(b"\x01")) && !is_plausible(&addresses(b"\x81\xff\xff\xff\xff\x01")));
        // Prefixes and suffixes of no width, and then the text.
        let prefixed = |counts: [u8; 2], text_bytes| {
            let lengths = counts.map(|count| [0x80, 1, 4, count, 0, 0, 0, 0, 0, 0]);
            Page::DataPage {
                buf: [&[0; 4], lengths.as_flattened(), &vec![0; text_bytes]].concat().into(),
                num_values: 100,
                encoding: Encoding::DELTA_BYTE_ARRAY,
                def_level_encoding: Encoding::RLE,
                rep_level_encoding: Encoding::RLE,
                statistics: None,
            }
        };
        assert!(is_plausible(&prefixed([100, 100], 4000)));
        assert!(!is_plausible(&prefixed([100, 101], 4000)) && !is_plausible(&prefixed([100, 100], 4 << 20)));
    }
}
