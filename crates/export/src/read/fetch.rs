//! Fetches parts of a record file, and checks each against the file's checksums.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use parquet::file::page_index::index_reader::decode_offset_index;
use parquet::file::page_index::offset_index::PageLocation;

use super::RecordFile;
use super::column::{ColumnReader, PageRun};
use crate::encode::PAGE_ROWS;
use crate::footer::{PARQUET_MAGIC, Sectors};
use crate::{FormatError, Labels};

/// Parts that lie this close are fetched as one.
const GAP_BYTES: u64 = 2048;

/// Where a record file's bytes come from.
pub trait FileBytes: Send + Sync {
    fn size(&self) -> u64;
    /// Returns the bytes of each range. All lie within the file. It may block.
    fn read(&self, ranges: &[Range<u64>]) -> io::Result<Vec<Bytes>>;
}

impl FileBytes for Bytes {
    fn size(&self) -> u64 {
        self.len() as u64
    }

    fn read(&self, ranges: &[Range<u64>]) -> io::Result<Vec<Bytes>> {
        Ok(ranges.iter().map(|range| self.slice(range.start as usize..range.end as usize)).collect())
    }
}

/// Parts of a file, in order, each with its start.
pub(super) struct Fetched(Vec<(u64, Bytes)>);

impl Fetched {
    /// `range` lies within one that was asked for.
    pub fn get(&self, range: &Range<u64>) -> Bytes {
        let (start, bytes) = &self.0[self.0.partition_point(|(start, _)| *start <= range.start) - 1];
        bytes.slice((range.start - start) as usize..(range.end - start) as usize)
    }
}

/// The pages that one search of a row group has fetched, by column. Its rows only get fewer, so they serve to its end.
#[derive(Clone, Default)]
pub(super) struct HeldPages(BTreeMap<usize, Vec<PageRun>>);

impl RecordFile {
    /// A reader for each of `columns` that can seek to each of `rows`. It fetches the columns that `held` lacks.
    pub(super) fn column_readers(
        &self,
        row_group: usize,
        columns: &[usize],
        rows: &[usize],
        held: &mut HeldPages,
        labels: &mut Labels,
    ) -> Result<Vec<ColumnReader>, FormatError> {
        let lacking = Vec::from_iter(columns.iter().copied().filter(|column| !held.0.contains_key(column)));
        let needed_pages = rows.chunk_by(|row, next| row / PAGE_ROWS == next / PAGE_ROWS).count();
        let spares_a_page = needed_pages < self.rows(row_group)?.div_ceil(PAGE_ROWS);
        let runs = match self.sectors {
            Some(sectors) if spares_a_page => self.fetch_pages(sectors, row_group, &lacking, rows)?,
            _ => self.fetch_chunks(row_group, &lacking)?,
        };
        held.0.extend(lacking.into_iter().zip(runs));
        columns.iter().map(|column| ColumnReader::new(*column, held.0[column].clone(), labels)).collect()
    }

    fn fetch_chunks(&self, row_group: usize, columns: &[usize]) -> Result<Vec<Vec<PageRun>>, FormatError> {
        let place = |&column: &usize| {
            let (start, length) = self.chunk(row_group, column).byte_range();
            start..start + length
        };
        let magic = (row_group == 0 && columns.contains(&0)).then_some(0..PARQUET_MAGIC.len() as u64);
        let fetched = self.fetch(columns.iter().map(place).chain(magic.clone()).collect())?;
        if magic.is_some_and(|magic| fetched.get(&magic) != PARQUET_MAGIC) {
            return Err(FormatError::damaged("it is not Parquet"));
        }
        let whole = |column: &usize| {
            let bytes = fetched.get(&place(column));
            self.footer.check_chunk(row_group, *column, &bytes)?;
            Ok(vec![PageRun { first_row: 0, bytes }])
        };
        columns.iter().map(whole).collect()
    }

    /// Fetches the columns' offset indexes, and then their dictionaries and the pages that hold `rows`.
    fn fetch_pages(
        &self,
        sectors: Sectors,
        row_group: usize,
        columns: &[usize],
        rows: &[usize],
    ) -> Result<Vec<Vec<PageRun>>, FormatError> {
        let chunks = Vec::from_iter(columns.iter().map(|&column| self.chunk(row_group, column)));
        let index_places = chunks
            .iter()
            .map(|chunk| Some(place(chunk.offset_index_offset()?, chunk.offset_index_length()?)));
        let index_places: Vec<_> =
            index_places.collect::<Option<_>>().ok_or_else(|| FormatError::damaged("an index is missing"))?;
        let indexes = self.fetch_checked(sectors, &index_places)?;
        let mut wanted = Vec::new();
        for (chunk, index_place) in chunks.iter().zip(&index_places) {
            let index = decode_offset_index(&indexes.get(index_place))?;
            let dictionary =
                chunk.dictionary_page_offset().map(|start| start as u64..chunk.data_page_offset() as u64);
            let locations = index.page_locations();
            let rows_before =
                |page: &PageLocation| rows.partition_point(|&row| (row as i64) < page.first_row_index);
            let ends = locations.iter().skip(1).map(rows_before).chain([rows.len()]);
            let pages = (locations.iter().zip(ends).filter(|&(page, end)| rows_before(page) < end)).map(
                |(page, _)| (page.first_row_index as usize, place(page.offset, page.compressed_page_size)),
            );
            wanted.push(Vec::from_iter(dictionary.map(|place| (0, place)).into_iter().chain(pages)));
        }
        let places = Vec::from_iter(wanted.iter().flatten().map(|(_, place)| place.clone()));
        let fetched = self.fetch_checked(sectors, &places)?;
        let run = |(first_row, place)| PageRun { first_row, bytes: fetched.get(&place) };
        Ok(wanted.into_iter().map(|own| own.into_iter().map(run).collect()).collect())
    }

    /// Fetches the whole sectors that hold `ranges`, with their checksums.
    pub(super) fn fetch_checked(
        &self,
        sectors: Sectors,
        ranges: &[Range<u64>],
    ) -> Result<Fetched, FormatError> {
        let whole: Vec<_> =
            ranges.iter().map(|range| sectors.around(range)).collect::<Option<_>>().ok_or_else(outside)?;
        // The checksums are small, so those between the wanted ones cost less than further requests would.
        let all = whole.iter().cloned().reduce(|a, b| a.start.min(b.start)..a.end.max(b.end));
        let checksums = all.map(|all| sectors.checksums_of(&all));
        let fetched = self.fetch(whole.iter().cloned().chain(checksums).collect())?;
        for range in &whole {
            Sectors::check(&fetched.get(range), &fetched.get(&sectors.checksums_of(range)))?;
        }
        Ok(fetched)
    }

    fn fetch(&self, mut ranges: Vec<Range<u64>>) -> Result<Fetched, FormatError> {
        if ranges.iter().any(|range| range.start > range.end || range.end > self.bytes.size()) {
            return Err(outside());
        }
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup_by(|next, range| {
            let is_near = next.start <= range.end + GAP_BYTES;
            if is_near {
                range.end = range.end.max(next.end);
            }
            is_near
        });
        let parts = self.bytes.read(&ranges).map_err(FormatError::Unavailable)?;
        Ok(Fetched(ranges.iter().map(|range| range.start).zip(parts).collect()))
    }
}

fn place(offset: i64, length: i32) -> Range<u64> {
    offset as u64..(offset as u64).saturating_add(length as u64)
}

fn outside() -> FormatError {
    FormatError::damaged("a column lies outside it")
}
