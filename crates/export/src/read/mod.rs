//! Reads record files back, and of a look-up's files only the parts that it needs.
//!
//! A search narrows in three steps. Statistics and Bloom filters rule out row groups. In the rest, the columns that the
//! [`Condition`]s name pick rows. Only the pages that hold those rows are then fetched and decoded.

mod bits;
mod column;
mod condition;
mod fetch;
mod page;

use std::net::IpAddr;

use bytes::Bytes;
use crosstap_record::{Record, Taps};
use parquet::file::metadata::ColumnChunkMetaData;

use self::column::{ColumnReader, bad_value};
pub use self::condition::{CellTest, Condition, NumberSet};
pub use self::fetch::FileBytes;
use self::fetch::HeldPages;
use crate::address_text::parse_address;
use crate::columns::{self, COLUMN_COUNT, COLUMNS, ColumnKind};
use crate::footer::{Footer, Sectors};
use crate::{FormatError, Labels, bloom};

/// The most rows that a row group may claim. Those that crosstap writes have far fewer.
const MAX_ROWS: usize = 1 << 19;

/// Calls `each` with every record in the file. Tap ids follow `labels`, which gains the taps that it lacks.
pub fn decode_records(file: Bytes, labels: &mut Labels, each: impl FnMut(Record)) -> Result<(), FormatError> {
    RecordFile::open(file)?.decode_all(labels, each)
}

/// A record file whose row groups can be decoded one by one, on any thread.
pub struct RecordFile {
    bytes: Box<dyn FileBytes>,
    footer: Footer,
    /// The checksummed parts in which the file can be fetched. `None` if it has no Bloom filters and offset indexes.
    sectors: Option<Sectors>,
}

/// A row group that may hold what is sought.
pub struct Candidate {
    row_group: usize,
    /// What is left to test, each in the columns that can still pass.
    conditions: Vec<Condition>,
    /// Unless there are none, a row must also meet all conditions of one of these lists.
    alternatives: Vec<Vec<Condition>>,
}

impl RecordFile {
    pub fn open(bytes: Bytes) -> Result<RecordFile, FormatError> {
        Ok(RecordFile::with_footer(Footer::parse(&bytes)?, bytes))
    }

    /// A file whose parts are fetched as they are needed.
    pub fn with_footer(footer: Footer, bytes: impl FileBytes + 'static) -> RecordFile {
        RecordFile { sectors: footer.sectors(bytes.size()), bytes: Box::new(bytes), footer }
    }

    pub fn footer(&self) -> &Footer {
        &self.footer
    }

    pub fn row_groups(&self) -> usize {
        self.footer.metadata.num_row_groups()
    }

    pub fn decode_all(&self, labels: &mut Labels, mut each: impl FnMut(Record)) -> Result<(), FormatError> {
        (0..self.row_groups()).try_for_each(|index| self.decode(index, labels, |record, _| each(record)))
    }

    pub fn decode(
        &self,
        row_group: usize,
        labels: &mut Labels,
        each: impl FnMut(Record, &Labels),
    ) -> Result<(), FormatError> {
        self.search(&Candidate { row_group, conditions: Vec::new(), alternatives: Vec::new() }, labels, each)
    }

    /// The row groups in which a row may meet all `conditions`.
    pub fn candidates(&self, conditions: &[Condition]) -> Result<Vec<Candidate>, FormatError> {
        let mut candidates = Vec::from_iter((0..self.row_groups()).map(|row_group| Candidate {
            row_group,
            conditions: self.left_to_test(row_group, conditions),
            alternatives: Vec::new(),
        }));
        candidates.retain(|candidate| can_pass(&candidate.conditions));
        match self.sectors {
            // Reading everything is how users check a file, and other readers trust its indexes.
            Some(sectors) if conditions.is_empty() => self.check_indexes(sectors)?,
            Some(sectors) => self.apply_bloom_filters(sectors, &mut candidates)?,
            None => {}
        }
        candidates.retain(|candidate| can_pass(&candidate.conditions));
        Ok(candidates)
    }

    /// Narrows the candidate to the rows that meet all conditions of any of the `alternatives`. `None` if it has none.
    pub fn narrow(&self, candidate: Candidate, alternatives: &[Vec<Condition>]) -> Option<Candidate> {
        let left = alternatives.iter().map(|conditions| self.left_to_test(candidate.row_group, conditions));
        let alternatives = Vec::from_iter(left.filter(|conditions| can_pass(conditions)));
        if alternatives.iter().any(Vec::is_empty) {
            return Some(candidate);
        }
        (!alternatives.is_empty()).then_some(Candidate { alternatives, ..candidate })
    }

    /// How many records [`RecordFile::search`] will give at the least.
    pub fn certain_rows(&self, candidate: &Candidate) -> usize {
        if candidate.conditions.is_empty() && candidate.alternatives.is_empty() {
            self.rows(candidate.row_group).unwrap_or(0)
        } else {
            0
        }
    }

    /// Calls `each` with the candidate's records that meet the conditions, in the file's order.
    pub fn search(
        &self,
        candidate: &Candidate,
        labels: &mut Labels,
        each: impl FnMut(Record, &Labels),
    ) -> Result<(), FormatError> {
        let search = || {
            let mut rows = Vec::from_iter(0..self.rows(candidate.row_group)?);
            let mut held = HeldPages::default();
            self.keep_passing(candidate.row_group, &candidate.conditions, &mut rows, &mut held, labels)?;
            if !candidate.alternatives.is_empty() {
                let all = std::mem::take(&mut rows);
                for conditions in &candidate.alternatives {
                    // What is fetched for one list's rows need not serve another's.
                    let (mut own, mut held) = (all.clone(), held.clone());
                    self.keep_passing(candidate.row_group, conditions, &mut own, &mut held, labels)?;
                    rows.append(&mut own);
                }
                rows.sort();
                rows.dedup();
            }
            if rows.is_empty() {
                return Ok(());
            }
            self.assemble(candidate.row_group, &rows, &mut held, labels, each)
        };
        // The library panics on some damage that a version 1 file has no checksum to reveal.
        crosstap_host::panic::contain(search).map_err(FormatError::Damaged)?
    }

    fn left_to_test(&self, row_group: usize, conditions: &[Condition]) -> Vec<Condition> {
        let mut conditions = conditions.to_vec();
        conditions.retain_mut(|condition| self.apply_statistics(row_group, condition));
        conditions
    }

    /// Drops the columns in which no row passes, as in those that the file lacks. Returns false if every row does.
    fn apply_statistics(&self, row_group: usize, condition: &mut Condition) -> bool {
        let mut columns = std::mem::take(&mut condition.columns);
        columns.retain(|&column| column < self.footer.columns());
        let verdict = |&column: &usize| condition.verdict(self.chunk(row_group, column));
        let all_pass = columns.iter().any(|column| verdict(column) == Some(true));
        columns.retain(|column| verdict(column).is_none());
        condition.columns = columns;
        !all_pass
    }

    /// Drops the columns that lack all values sought. The blocks of all filters are fetched at once.
    fn apply_bloom_filters(&self, sectors: Sectors, candidates: &mut [Candidate]) -> Result<(), FormatError> {
        let mut questions = Vec::new();
        for Candidate { row_group, conditions, .. } in candidates {
            for condition in conditions {
                questions
                    .extend(condition.values().map(|values| (*row_group, values, &mut condition.columns)));
            }
        }
        let block = |row_group, column, value: &[u8]| bloom::block_of(self.chunk(row_group, column), value);
        let blocks = questions.iter().flat_map(|(row_group, values, columns)| {
            let of_value =
                move |value| columns.iter().filter_map(move |&column| block(*row_group, column, value));
            values.iter().map(Vec::as_slice).flat_map(of_value)
        });
        let fetched = self.fetch_checked(sectors, &Vec::from_iter(blocks))?;
        for (row_group, values, columns) in questions {
            columns.retain(|&column| {
                values.iter().any(|value| {
                    block(row_group, column, value)
                        .is_none_or(|block| bloom::may_hold(&fetched.get(&block), value))
                })
            });
        }
        Ok(())
    }

    /// Verifies the checksums of the indexes, which lie after the last row group, from the first Bloom filter on.
    fn check_indexes(&self, sectors: Sectors) -> Result<(), FormatError> {
        let chunks = self.footer.metadata.row_groups().iter().flat_map(|row_group| row_group.columns());
        let start = chunks.filter_map(ColumnChunkMetaData::bloom_filter_offset).min();
        self.fetch_checked(sectors, start.map(|start| start as u64..sectors.end()).as_slice()).map(drop)
    }

    fn keep_passing(
        &self,
        row_group: usize,
        conditions: &[Condition],
        rows: &mut Vec<usize>,
        held: &mut HeldPages,
        labels: &mut Labels,
    ) -> Result<(), FormatError> {
        for condition in conditions {
            if rows.is_empty() {
                break;
            }
            let mut passed = vec![false; rows.len()];
            let readers = self.column_readers(row_group, &condition.columns, rows, held, labels)?;
            for (&column, reader) in condition.columns.iter().zip(readers) {
                condition.mark(column, reader, rows, &mut passed, labels)?;
            }
            let mut passed = passed.into_iter();
            rows.retain(|_| passed.next() == Some(true));
        }
        Ok(())
    }

    fn assemble(
        &self,
        row_group: usize,
        rows: &[usize],
        held: &mut HeldPages,
        labels: &mut Labels,
        mut each: impl FnMut(Record, &Labels),
    ) -> Result<(), FormatError> {
        let columns = Vec::from_iter(0..self.footer.columns());
        let mut readers = self.column_readers(row_group, &columns, rows, held, labels)?;
        // Before this row, no column needs another page.
        let mut decoded_end = 0;
        // A row's scalars, by column. Most pages are constant, so only a few change from row to row.
        let (mut scalars, mut varying) = ([None; COLUMN_COUNT], Vec::new());
        let is_scalar =
            |&column: &usize| !matches!(COLUMNS[column].kind, ColumnKind::Address | ColumnKind::List(_));
        for &row in rows {
            if row >= decoded_end {
                let mut pages = readers.iter_mut().map(|reader| reader.seek(row));
                decoded_end = pages.try_fold(usize::MAX, |end, page| page.map(|rows| rows.end.min(end)))?;
                varying.clear();
                for column in columns.iter().copied().filter(is_scalar) {
                    let (cells, row) = readers[column].at(row);
                    scalars[column] = cells.scalar(row);
                    varying.extend((!cells.is_constant()).then_some(column));
                }
            }
            for &column in &varying {
                let (cells, row) = readers[column].at(row);
                scalars[column] = cells.scalar(row);
            }
            let mut cells = RowCells { readers: &readers, scalars: &scalars, row, column: 0, is_sound: true };
            let record = columns::assemble(&mut cells);
            if !cells.is_sound {
                return Err(bad_value());
            }
            each(record, labels);
        }
        Ok(())
    }

    fn rows(&self, row_group: usize) -> Result<usize, FormatError> {
        let rows = usize::try_from(self.footer.metadata.row_group(row_group).num_rows());
        rows.ok().filter(|&rows| rows <= MAX_ROWS).ok_or_else(bad_value)
    }

    fn chunk(&self, row_group: usize, column: usize) -> &ColumnChunkMetaData {
        self.footer.metadata.row_group(row_group).column(column)
    }
}

fn can_pass(conditions: &[Condition]) -> bool {
    conditions.iter().all(|condition| !condition.columns.is_empty())
}

struct RowCells<'a> {
    readers: &'a [ColumnReader],
    scalars: &'a [Option<i64>; COLUMN_COUNT],
    row: usize,
    /// The column of the next cell.
    column: usize,
    /// Whether every text in a column of addresses has been an address so far.
    is_sound: bool,
}

impl columns::CellSource for RowCells<'_> {
    #[inline(always)]
    fn address(&mut self) -> IpAddr {
        let (cells, row) = self.readers[self.column].at(self.row);
        self.column += 1;
        let address = parse_address(cells.address_text(row));
        self.is_sound &= address.is_some();
        address.unwrap_or(IpAddr::from([0; 4]))
    }

    #[inline(always)]
    fn scalar(&mut self) -> Option<i64> {
        self.column += 1;
        self.scalars[self.column - 1]
    }

    #[inline(always)]
    fn list(&mut self) -> Taps {
        let (cells, row) = self.readers[self.column].at(self.row);
        self.column += 1;
        match cells.list(row) {
            [] => Taps::new(),
            // Short lists are spared a call to copy them.
            &[a] => Taps::from_buf_and_len([a, 0, 0, 0, 0, 0, 0, 0], 1),
            &[a, b] => Taps::from_buf_and_len([a, b, 0, 0, 0, 0, 0, 0], 2),
            words => Taps::from_slice(words),
        }
    }
}
