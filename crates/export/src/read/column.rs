//! Moves through the pages of one column chunk, and decodes only those that hold a wanted row.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parquet::basic::Encoding;
use parquet::column::page::{Page, PageReader};
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::serialized_reader::SerializedPageReader;

use super::bits;
use super::page::{PageCells, StoredPage};
use crate::columns::{COLUMNS, ColumnKind};
use crate::encode::SCHEMA;
use crate::{FormatError, Labels};

/// Pages that follow each other in a column chunk, with their headers.
#[derive(Clone)]
pub struct PageRun {
    pub first_row: usize,
    pub bytes: Bytes,
}

pub struct ColumnReader {
    kind: ColumnKind,
    /// The data pages that are yet to come. The first of a run has its first row.
    pages: std::vec::IntoIter<(Option<usize>, Page)>,
    dictionary: Vec<u16>,
    /// The rows of the current page.
    rows: Range<usize>,
    cells: PageCells,
}

impl ColumnReader {
    /// `runs` are in order, and begin with the dictionary if there is one. `labels` gains its taps.
    pub fn new(column: usize, runs: Vec<PageRun>, labels: &mut Labels) -> Result<ColumnReader, FormatError> {
        let (kind, mut pages, mut dictionary) = (COLUMNS[column].kind, Vec::new(), Vec::new());
        for PageRun { first_row, bytes } in runs {
            // Called uncompressed, the pages come as they are stored. The library would trust a header's size.
            let chunk = ColumnChunkMetaData::builder(SCHEMA.column(column));
            let chunk = chunk.set_total_compressed_size(bytes.len() as i64).build()?;
            let mut stored = SerializedPageReader::new(Arc::new(bytes), &chunk, 0, None)?;
            let mut first_row = Some(first_row);
            while let Some(page) = stored.get_next_page()? {
                match (page, kind) {
                    (
                        Page::DictionaryPage { buf, num_values, .. },
                        ColumnKind::Word(words) | ColumnKind::List(words),
                    ) => {
                        let mut rest = &buf[..];
                        let number =
                            |_| words.number(str::from_utf8(bits::with_length(&mut rest)?).ok()?, labels);
                        dictionary =
                            (0..num_values).map(number).collect::<Option<_>>().ok_or_else(bad_value)?;
                    }
                    (page, _) => pages.push((first_row.take(), page)),
                }
            }
        }
        Ok(ColumnReader {
            kind,
            pages: pages.into_iter(),
            dictionary,
            rows: 0..0,
            cells: PageCells::default(),
        })
    }

    /// Moves on to the page that holds `row`, and returns that page's rows.
    pub fn seek(&mut self, row: usize) -> Result<Range<usize>, FormatError> {
        while self.rows.end <= row {
            let (first_row, page) =
                self.pages.next().ok_or_else(|| FormatError::damaged("a column ends early"))?;
            let Page::DataPage { buf, num_values, encoding, def_level_encoding: Encoding::RLE, .. } = page
            else {
                return Err(bad_value());
            };
            let (kind, start, count) = (self.kind, first_row.unwrap_or(self.rows.end), num_values as usize);
            let page = StoredPage { kind, encoding, body: &buf, count, dictionary: &self.dictionary };
            let rows = match kind {
                // The header of a page of lists does not tell its rows.
                ColumnKind::List(_) => self.cells.decode(&page),
                _ if count > super::MAX_ROWS => None,
                _ if start + count <= row => Some(count),
                _ => self.cells.decode(&page),
            };
            self.rows = start..start + rows.filter(|_| start <= row).ok_or_else(bad_value)?;
        }
        Ok(self.rows.clone())
    }

    /// The current page, and the place of `row` in it.
    #[inline(always)]
    pub fn at(&self, row: usize) -> (&PageCells, usize) {
        (&self.cells, row - self.rows.start)
    }
}

pub fn bad_value() -> FormatError {
    FormatError::damaged("a column holds a value that it cannot have")
}
