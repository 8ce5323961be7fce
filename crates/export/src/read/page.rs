//! Decodes the body of one page.
//!
//! The `parquet` crate's decoders visit every cell of a constant page, and allocate for every text. These know only the
//! encodings that crosstap has written. Version 1 files have no checksums, so every size is checked before it is used.

use std::cell::RefCell;
use std::ops::Range;

use parquet::basic::Encoding;
use zstd::zstd_safe::DCtx;

use super::bits::{self, at};
use crate::AddressText;
use crate::columns::ColumnKind;
use crate::encode::NULL;

/// The most bytes that a page may decompress to. Pages of addresses, the only compressed ones, are far smaller.
const MAX_DECOMPRESSED_BYTES: usize = 1 << 20;
/// The most list entries that a page may claim. Even a page of long lists of taps has far fewer.
const MAX_LIST_ENTRIES: usize = 1 << 24;
/// Parts of addresses are copied with this fixed size, which is faster than with their own.
const COPY_BYTES: usize = AddressText::MAX_LENGTH.next_multiple_of(16);
/// The definition level of an entry that is a word, and not a null or empty list.
const LIST_WORD: u16 = 2;

thread_local! {
    /// A decompressor and its output, which cost more to set up than a page does to decode.
    static ZSTD: RefCell<(DCtx<'static>, Vec<u8>)> =
        RefCell::new((DCtx::create(), Vec::with_capacity(MAX_DECOMPRESSED_BYTES)));
}

/// A data page as it is stored.
#[derive(Clone, Copy)]
pub struct StoredPage<'a> {
    pub kind: ColumnKind,
    pub encoding: Encoding,
    pub body: &'a [u8],
    /// The number of the page's rows, or of the entries of its lists.
    pub count: usize,
    /// The number of each word of its column chunk.
    pub dictionary: &'a [u16],
}

/// The decoded cells of one page. Rows count from its first.
#[derive(Default)]
pub struct PageCells {
    /// Each row's cell, or one for all rows: [`NULL`], a number, a flag, a word's number, or a [range](pack_range) of
    /// `words` or `text`.
    cells: Vec<i64>,
    words: Vec<u16>,
    text: Vec<u8>,
    definitions: Vec<u16>,
}

impl PageCells {
    pub fn is_constant(&self) -> bool {
        self.cells.len() == 1
    }

    #[inline(always)]
    pub fn scalar(&self, row: usize) -> Option<i64> {
        Some(at(&self.cells, row)).filter(|&cell| cell != NULL)
    }

    /// The numbers of the words in a row's list. A null list has none.
    #[inline(always)]
    pub fn list(&self, row: usize) -> &[u16] {
        &self.words[range_of(at(&self.cells, row))]
    }

    #[inline(always)]
    pub fn address_text(&self, row: usize) -> &[u8] {
        &self.text[range_of(at(&self.cells, row))]
    }

    /// Replaces the cells with the page's, and returns its number of rows. `None` if it is damaged.
    pub fn decode(&mut self, page: &StoredPage) -> Option<usize> {
        match page.kind {
            ColumnKind::List(_) => self.decode_lists(page),
            ColumnKind::Address => ZSTD.with_borrow_mut(|(zstd, body)| {
                zstd.decompress(body, page.body).ok()?;
                body.extend([0; COPY_BYTES]);
                self.decode_addresses(&StoredPage { body, ..*page })
            }),
            _ => self.decode_scalars(page),
        }
    }

    fn decode_scalars(&mut self, page: &StoredPage) -> Option<usize> {
        let StoredPage { mut body, count, .. } = *page;
        bits::hybrid(bits::with_length(&mut body)?, 1, count, &mut self.definitions)?;
        let present = occurrences(&self.definitions, 1, count);
        self.cells.clear();
        match (page.kind, page.encoding) {
            _ if present == 0 => self.cells.push(NULL),
            (ColumnKind::Number | ColumnKind::Time, Encoding::DELTA_BINARY_PACKED) => {
                bits::deltas(&mut body, present, &mut self.cells)?;
            }
            (ColumnKind::Flag, Encoding::RLE) => {
                bits::hybrid(bits::with_length(&mut body)?, 1, present, &mut self.words)?;
                self.cells.extend(self.words.iter().map(|&flag| i64::from(flag)));
            }
            (ColumnKind::Word(_), _) => {
                self.decode_words(&StoredPage { body, count: present, ..*page })?;
                self.cells.extend(self.words.iter().map(|&word| i64::from(word)));
            }
            _ => return None,
        }
        if (1..count).contains(&present) {
            self.insert_nulls(present);
        }
        Some(count)
    }

    /// Moves the `present` values to their rows, from the last.
    fn insert_nulls(&mut self, mut present: usize) {
        self.cells.resize(self.definitions.len(), self.cells[0]);
        for (row, &level) in self.definitions.iter().enumerate().rev() {
            present -= usize::from(level == 1);
            self.cells[row] = std::hint::select_unpredictable(level == 1, self.cells[present], NULL);
        }
    }

    fn decode_words(&mut self, indexes: &StoredPage) -> Option<()> {
        let (&width, body) =
            indexes.body.split_first().filter(|_| indexes.encoding == Encoding::RLE_DICTIONARY)?;
        bits::hybrid(body, width.into(), indexes.count, &mut self.words)?;
        for word in &mut self.words {
            *word = *indexes.dictionary.get(usize::from(*word))?;
        }
        Some(())
    }

    fn decode_lists(&mut self, page: &StoredPage) -> Option<usize> {
        let (mut body, mut repetitions) = (page.body, Vec::new());
        let entries = Some(page.count).filter(|&entries| entries <= MAX_LIST_ENTRIES)?;
        bits::hybrid(bits::with_length(&mut body)?, 1, entries, &mut repetitions)?;
        bits::hybrid(bits::with_length(&mut body)?, 2, entries, &mut self.definitions)?;
        let rows = occurrences(&repetitions, 0, entries);
        let words = occurrences(&self.definitions, LIST_WORD, entries);
        if repetitions.first() != Some(&0) || rows > super::MAX_ROWS {
            return None;
        }
        self.cells.clear();
        self.cells.resize(if words == 0 { 1 } else { rows }, pack_range(0..0));
        if words > 0 {
            self.decode_words(&StoredPage { body, count: words, ..*page })?;
            self.words.resize(words, self.words[0]);
            let (mut begun, mut start, mut end) = (0, 0, 0);
            for entry in 0..entries {
                let begins_row = at(&repetitions, entry) == 0;
                begun += usize::from(begins_row);
                start = std::hint::select_unpredictable(begins_row, end, start);
                end += usize::from(at(&self.definitions, entry) == LIST_WORD);
                self.cells[begun - 1] = pack_range(start..end);
            }
        }
        Some(rows)
    }

    /// The body is followed by [`COPY_BYTES`] of padding. Addresses are never null.
    fn decode_addresses(&mut self, page: &StoredPage) -> Option<usize> {
        let (StoredPage { mut body, count, .. }, mut shared) = (*page, vec![0]);
        let _definitions = bits::with_length(&mut body)?;
        match page.encoding {
            Encoding::DELTA_BYTE_ARRAY => bits::deltas(&mut body, count, &mut shared)?,
            // Before version 3, an address shared nothing with the one before.
            Encoding::DELTA_LENGTH_BYTE_ARRAY => {}
            _ => return None,
        }
        bits::deltas(&mut body, count, &mut self.cells).filter(|()| count <= body.len())?;
        self.cells.resize(count, self.cells[0]);
        self.text.resize(self.text.len().max((count + 1) * COPY_BYTES), 0);
        // The start of the latest address, as far as it has been shared. It seldom changes, and reading it back from
        // `text` would have to wait for the copies that were just made.
        let (mut head, mut head_length) = ([0; COPY_BYTES], 0);
        let mut latest = 0..0;
        for (row, cell) in self.cells.iter_mut().enumerate() {
            let (shared, own) = (usize::try_from(at(&shared, row)).ok()?, usize::try_from(*cell).ok()?);
            if shared > latest.len() || own > AddressText::MAX_LENGTH - shared {
                return None;
            }
            if shared > head_length {
                head = *self.text[latest.start..].first_chunk()?;
            }
            (head_length, latest) = (shared, latest.end..latest.end + shared + own);
            *self.text[latest.start..].first_chunk_mut()? = head;
            *self.text[latest.start + shared..].first_chunk_mut()? = *body.first_chunk::<COPY_BYTES>()?;
            (body, *cell) = (&body[own..], pack_range(latest.clone()));
        }
        Some(count).filter(|_| body.len() >= COPY_BYTES)
    }
}

/// How many of `count` decoded levels are `wanted`.
fn occurrences(levels: &[u16], wanted: u16, count: usize) -> usize {
    let found = levels.iter().map(|&level| u32::from(level == wanted)).sum::<u32>() as usize;
    if levels.len() == 1 { found * count } else { found }
}

/// A range as a cell.
#[inline(always)]
fn pack_range(range: Range<usize>) -> i64 {
    (range.start as i64) << 32 | range.end as i64
}

#[inline(always)]
fn range_of(packed: i64) -> Range<usize> {
    (packed >> 32) as usize..packed as u32 as usize
}
