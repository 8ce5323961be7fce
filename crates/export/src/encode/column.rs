//! One column of the row group that is being built.

use std::net::IpAddr;

use bytes::Bytes;
use parquet::basic::{CompressionCodec, Encoding};
use parquet::bloom_filter::Sbbf;
use parquet::column::page::{CompressedPage, Page, PageWriter};
use parquet::file::metadata::{ColumnChunkMetaData, OffsetIndexBuilder};
use parquet::file::page_index::offset_index::OffsetIndexMetaData;
use parquet::file::statistics::Statistics;
use parquet::file::writer::{SerializedPageWriter, TrackedWrite};
use parquet::schema::types::ColumnDescPtr;

use super::{address, bits, file::IN_MEMORY};
use crate::Labels;
use crate::bloom::{self, FilterBuilder};
use crate::columns::ColumnKind;

/// The staged form of a null. No number that a record holds comes near it.
pub const NULL: i64 = i64::MIN;
/// Stands in place of a column's repeated cell once its cells differ.
pub const VARYING: i64 = i64::MIN + 1;

/// What describes a column's encoded pages.
pub struct ColumnChunk {
    pub metadata: ColumnChunkMetaData,
    pub offset_index: OffsetIndexMetaData,
    pub bloom_filter: Option<Sbbf>,
}

impl ColumnChunk {
    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>()
            + size_of_val(&self.offset_index.page_locations()[..])
            + self.bloom_filter.as_ref().map_or(0, bloom::memory_bytes)
    }
}

/// Buffers that all columns of one exporter share.
#[derive(Default)]
pub struct LevelBuffers {
    pub(super) levels: Vec<u16>,
    pub(super) repetitions: Vec<u16>,
}

impl LevelBuffers {
    pub fn memory_bytes(&self) -> usize {
        2 * (self.levels.capacity() + self.repetitions.capacity())
    }
}

/// Stages the cells of one page, and keeps the finished pages.
///
/// A cell is a number, a flag, the number of a word, or the length of a list. Addresses are staged apart.
/// While cells repeat, nothing is staged, and the repeats run on across pages.
pub struct ColumnBuilder {
    kind: ColumnKind,
    /// The cell that repeats from row `written` up to the first of `cells`.
    repeated: i64,
    written: usize,
    cells: Vec<i64>,
    /// The words of the staged lists.
    words: Vec<u16>,
    addresses: Vec<IpAddr>,
    dictionary: Dictionary,
    bloom_filter: FilterBuilder,
    /// Whether its numbers go into the Bloom filter. Addresses always do.
    is_sought: bool,
    /// Each with its number of rows.
    pages: Vec<(CompressedPage, usize)>,
    bounds: Option<(i64, i64)>,
    /// The number of null cells. It is not counted for lists.
    nulls: usize,
}

impl ColumnBuilder {
    pub fn new(kind: ColumnKind, is_sought: bool) -> ColumnBuilder {
        ColumnBuilder {
            kind,
            repeated: NULL,
            written: 0,
            cells: Vec::new(),
            words: Vec::new(),
            addresses: Vec::new(),
            dictionary: Dictionary::default(),
            bloom_filter: FilterBuilder::default(),
            is_sought,
            pages: Vec::new(),
            bounds: None,
            nulls: 0,
        }
    }

    /// Stages a cell. From then on, every cell of the page must be staged.
    #[inline(always)]
    pub fn stage(&mut self, cell: i64) {
        self.cells.push(cell);
    }

    #[inline(always)]
    pub fn stage_all(&mut self, cells: impl Iterator<Item = i64>) {
        self.cells.extend(cells);
    }

    #[inline(always)]
    pub fn stage_words(&mut self, words: impl IntoIterator<Item = u16>) {
        self.words.extend(words);
    }

    #[inline(always)]
    pub fn stage_word(&mut self, word: u16) {
        self.words.push(word);
    }

    #[inline(always)]
    pub fn stage_addresses(&mut self, addresses: impl IntoIterator<Item = IpAddr>) {
        self.addresses.extend(addresses);
    }

    pub fn memory_bytes(&self) -> usize {
        let pages: usize = self.pages.iter().map(|page| page.0.compressed_size() + size_of_val(page)).sum();
        pages
            + self.bloom_filter.memory_bytes()
            + self.cells.capacity() * 8
            + self.words.capacity() * 2
            + self.addresses.capacity() * size_of::<IpAddr>()
    }

    /// Encodes what is staged, up to row `rows`. Returns the cell that later rows need not stage.
    pub fn end_page(&mut self, rows: usize, scratch: &mut LevelBuffers) -> i64 {
        if !(self.cells.is_empty() && self.words.is_empty() && self.addresses.is_empty()) {
            self.encode(rows, scratch);
        }
        self.repeated
    }

    fn encode(&mut self, rows: usize, scratch: &mut LevelBuffers) {
        /// Fewer repeats than this are not worth a page's header.
        const REPEATS_WORTH_A_PAGE: usize = 256;
        if self.kind == ColumnKind::Address {
            if !self.addresses.is_empty() {
                let (stored, size) = address::page(&self.addresses);
                self.add_stored_page(stored, size, self.addresses.len(), self.addresses.len());
                self.bloom_filter.add(&self.addresses);
            }
            return self.addresses.clear();
        }
        let repeats = rows - self.written - self.cells.len();
        let stands_alone = !matches!(self.kind, ColumnKind::List(_)) || self.repeated <= 0;
        if stands_alone && repeats >= REPEATS_WORTH_A_PAGE {
            self.encode_repeats(repeats);
        } else {
            self.cells.splice(..0, std::iter::repeat_n(self.repeated, repeats));
        }
        self.written = rows;
        let Some(&last) = self.cells.last() else { return };
        self.repeated = last;
        let page_rows = self.cells.len();
        let mut body = Vec::with_capacity(5 * page_rows);
        let values = match self.kind {
            ColumnKind::List(_) => self.encode_lists(&mut body, scratch),
            _ => self.encode_scalars(&mut body, scratch),
        };
        self.add_page(body, values, page_rows);
        self.cells.clear();
        self.words.clear();
    }

    fn encode_repeats(&mut self, count: usize) {
        let (cell, mut body) = (self.repeated, Vec::new());
        let present = if cell == NULL { 0 } else { count };
        let mut levels = |level: bool, width| {
            bits::with_length(&mut body, |out| bits::run(out, level.into(), count, width));
        };
        if let ColumnKind::List(_) = self.kind {
            levels(false, 1);
            levels(present > 0, 2);
        } else {
            levels(present > 0, 1);
            self.nulls += count - present;
        }
        match self.kind {
            ColumnKind::Address => unreachable!("addresses are never null"),
            ColumnKind::Flag => bits::with_length(&mut body, |out| bits::run(out, cell as u16, count, 1)),
            ColumnKind::Number | ColumnKind::Time => {
                if present > 0 {
                    self.widen_bounds(cell, cell);
                    self.bloom_filter.add_numbers(&[cell][..self.is_sought.into()]);
                }
                bits::constant_deltas(&mut body, if present > 0 { cell } else { 0 }, present);
            }
            ColumnKind::Word(_) if present > 0 => {
                let index = self.dictionary.index_of(cell as u16);
                let width = self.dictionary.append_width(&mut body);
                bits::run(&mut body, index, count, width);
            }
            ColumnKind::Word(_) | ColumnKind::List(_) => self.dictionary.append_indexes(&mut body, &mut []),
        }
        self.add_page(body, count, count);
    }

    fn encode_scalars(&mut self, body: &mut Vec<u8>, scratch: &mut LevelBuffers) -> usize {
        let count = self.cells.len();
        let small = &mut scratch.levels;
        // Only `NULL` is negative while its predecessor is not, and this form needs no 64-bit comparison.
        if self.cells.iter().fold(0, |signs, &cell| signs | cell & !cell.wrapping_sub(1)) >= 0 {
            bits::with_length(body, |out| bits::run(out, 1, count, 1));
        } else {
            small.clear();
            small.extend(self.cells.iter().map(|&cell| u16::from(cell != NULL)));
            bits::with_length(body, |out| bits::hybrid(out, small, 1));
            let mut kept = 0;
            for (index, &present) in small.iter().enumerate() {
                self.cells[kept] = self.cells[index];
                kept += usize::from(present);
            }
            self.cells.truncate(kept);
            self.nulls += count - kept;
        }
        let mut narrow = |cells: &[i64]| {
            small.clear();
            small.extend(cells.iter().map(|&cell| cell as u16));
        };
        match self.kind {
            ColumnKind::Flag => {
                narrow(&self.cells);
                bits::with_length(body, |out| bits::hybrid(out, small, 1));
            }
            ColumnKind::Word(_) => {
                narrow(&self.cells);
                self.dictionary.append_indexes(body, small);
            }
            _ => {
                if self.kind == ColumnKind::Time && !self.cells.is_empty() {
                    let (least, most) =
                        self.cells.iter().fold((i64::MAX, 0), |(a, b), &time| (a.min(time), b.max(time)));
                    self.widen_bounds(least, most);
                }
                if self.is_sought {
                    self.bloom_filter.add_numbers(&self.cells);
                }
                bits::deltas(body, &self.cells);
            }
        }
        count
    }

    fn encode_lists(&mut self, body: &mut Vec<u8>, scratch: &mut LevelBuffers) -> usize {
        let LevelBuffers { levels: definitions, repetitions, .. } = scratch;
        definitions.clear();
        repetitions.clear();
        // Lists of one length mostly follow each other, and those of no or one word need no loop of their own.
        for cells in self.cells.chunks(bits::STRETCH) {
            let definition = |length: i64| u16::from(length != NULL) + u16::from(length > 0);
            if cells.iter().fold(0, |any, &length| any | length as u32) <= 1 {
                repetitions.resize(repetitions.len() + cells.len(), 0);
                definitions.extend(cells.iter().map(|&length| definition(length)));
                continue;
            }
            for &length in cells {
                repetitions.push(0);
                definitions.push(definition(length));
                for _ in 1..length {
                    repetitions.push(1);
                    definitions.push(2);
                }
            }
        }
        bits::with_length(body, |out| bits::hybrid(out, repetitions, 1));
        bits::with_length(body, |out| bits::hybrid(out, definitions, 2));
        self.dictionary.append_indexes(body, &mut self.words);
        definitions.len()
    }

    fn widen_bounds(&mut self, least: i64, most: i64) {
        if self.kind == ColumnKind::Time {
            self.bounds = Some(self.bounds.map_or((least, most), |(a, b)| (a.min(least), b.max(most))));
        }
    }

    fn encoding(&self) -> Encoding {
        match self.kind {
            ColumnKind::Address => Encoding::DELTA_BYTE_ARRAY,
            ColumnKind::Flag => Encoding::RLE,
            ColumnKind::Number | ColumnKind::Time => Encoding::DELTA_BINARY_PACKED,
            ColumnKind::Word(_) | ColumnKind::List(_) => Encoding::RLE_DICTIONARY,
        }
    }

    fn add_page(&mut self, body: Vec<u8>, values: usize, rows: usize) {
        let size = body.len();
        self.add_stored_page(body, size, values, rows);
    }

    fn add_stored_page(&mut self, stored: Vec<u8>, size: usize, values: usize, rows: usize) {
        let page = Page::DataPage {
            buf: stored.into_boxed_slice().into(),
            num_values: values as u32,
            encoding: self.encoding(),
            def_level_encoding: Encoding::RLE,
            rep_level_encoding: Encoding::RLE,
            statistics: None,
        };
        self.pages.push((CompressedPage::new(page, size), rows));
    }

    /// Encodes all its `rows`, and frees the room for staging. Returns about how many bytes it will write.
    pub fn encode_rest(&mut self, rows: usize, scratch: &mut LevelBuffers) -> usize {
        /// Enough for a page's header, and for most words.
        const SMALL_PART_BYTES: usize = 32;
        self.encode(rows, scratch);
        (self.cells, self.words, self.addresses) = Default::default();
        let small_parts = self.pages.len() + 1 + self.dictionary.words.len();
        self.pages.iter().map(|(page, _)| page.compressed_size()).sum::<usize>()
            + small_parts * SMALL_PART_BYTES
    }

    /// Writes the encoded pages to `out` as one column chunk.
    pub fn finish(
        self,
        descriptor: ColumnDescPtr,
        labels: &Labels,
        out: &mut TrackedWrite<Vec<u8>>,
    ) -> ColumnChunk {
        let start = out.bytes_written() as i64;
        let mut encodings = vec![Encoding::RLE, self.encoding()];
        let (mut values, mut size, mut data_start, mut dictionary_start) = (0, 0, start, None);
        let mut writer = SerializedPageWriter::new(out);
        if let ColumnKind::Word(vocabulary) | ColumnKind::List(vocabulary) = self.kind {
            let page = self.dictionary.page(|number| vocabulary.word(number, labels));
            let written = writer.write_page(page).expect(IN_MEMORY);
            size += written.uncompressed_size;
            data_start += written.bytes_written as i64;
            dictionary_start = Some(start);
            encodings.push(Encoding::PLAIN);
        }
        let mut offset_index = OffsetIndexBuilder::new();
        for (page, rows) in self.pages {
            let written = writer.write_page(page).expect(IN_MEMORY);
            offset_index.append_offset_and_size(written.offset as i64, written.bytes_written as i32);
            offset_index.append_row_count(rows as i64);
            size += written.uncompressed_size;
            values += i64::from(written.num_values);
        }
        let codec = if self.kind == ColumnKind::Address {
            CompressionCodec::ZSTD
        } else {
            CompressionCodec::UNCOMPRESSED
        };
        let mut metadata = ColumnChunkMetaData::builder(descriptor)
            .set_compression_codec(codec)
            .set_encodings(encodings)
            .set_num_values(values)
            .set_dictionary_page_offset(dictionary_start)
            .set_data_page_offset(data_start)
            .set_total_uncompressed_size(size as i64)
            .set_total_compressed_size(out.bytes_written() as i64 - start);
        if let Some((least, most)) = self.bounds {
            let nulls = Some(self.nulls as u64);
            metadata =
                metadata.set_statistics(Statistics::int64(Some(least), Some(most), None, nulls, false));
        } else if self.kind == ColumnKind::Address {
            // DuckDB asks a chunk's Bloom filter only if the chunk has statistics.
            metadata = metadata.set_statistics(Statistics::byte_array(None, None, None, Some(0), false));
        }
        ColumnChunk {
            metadata: metadata.build().expect(IN_MEMORY),
            offset_index: offset_index.build(),
            bloom_filter: self.bloom_filter.finish(),
        }
    }
}

/// The words that a column chunk uses, in order of first use.
#[derive(Default)]
struct Dictionary {
    words: Vec<u16>,
    /// Each word's place in `words`, by the word's number.
    indexes: Vec<Option<u16>>,
}

impl Dictionary {
    #[inline]
    fn index_of(&mut self, word: u16) -> u16 {
        self.indexes.get(usize::from(word)).copied().flatten().unwrap_or_else(|| self.add(word))
    }

    #[cold]
    fn add(&mut self, word: u16) -> u16 {
        let (number, index) = (usize::from(word), self.words.len() as u16);
        self.indexes.resize(self.indexes.len().max(number + 1), None);
        self.indexes[number] = Some(index);
        self.words.push(word);
        index
    }

    fn append_width(&self, body: &mut Vec<u8>) -> u32 {
        let width = bits::width_of(self.words.len().saturating_sub(1) as u64).max(1);
        body.push(width as u8);
        width
    }

    /// Replaces `words` with their indexes and appends those.
    fn append_indexes(&mut self, body: &mut Vec<u8>, words: &mut [u16]) {
        words.iter_mut().for_each(|word| *word = self.index_of(*word));
        let width = self.append_width(body);
        bits::hybrid(body, words, width);
    }

    fn page<'a>(&self, text_of: impl Fn(u16) -> &'a str) -> CompressedPage {
        let mut body = Vec::new();
        for &word in &self.words {
            bits::with_length(&mut body, |out| out.extend_from_slice(text_of(word).as_bytes()));
        }
        let size = body.len();
        let page = Page::DictionaryPage {
            buf: Bytes::from(body),
            num_values: self.words.len() as u32,
            encoding: Encoding::PLAIN,
            is_sorted: false,
        };
        CompressedPage::new(page, size)
    }
}
