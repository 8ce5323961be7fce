//! Splits records into columns, a page at a time.

use bytes::Bytes;
use crosstap_record::Record;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::writer::TrackedWrite;
use zstd::bulk::Compressor;
use zstd::zstd_safe::{CParameter, ParamSwitch};

use super::column::{ColumnBuilder, NULL, VARYING};
use super::file::{IN_MEMORY, SCHEMA};
use crate::Labels;
use crate::columns::{self, COLUMN_COUNT, COLUMNS, Cell, Visitor};

/// Bounds the staged cells, at 8 bytes each, to about a megabyte.
const PAGE_ROWS: usize = 2048;
const ROW_GROUP_ROWS: usize = 32 * PAGE_ROWS;

/// An encoded row group, whose offsets count from the start of `bytes`.
pub struct RowGroup {
    pub rows: usize,
    pub bytes: Bytes,
    pub columns: Vec<ColumnChunkMetaData>,
}

impl RowGroup {
    pub fn memory_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.columns[..])
    }
}

pub struct RowGroupBuilder {
    rows: usize,
    /// By column: the cell that needs no staging. Apart from `columns`, so that it takes few cache lines.
    repeated: [i64; COLUMN_COUNT],
    columns: [ColumnBuilder; COLUMN_COUNT],
    memory_bytes: usize,
}

impl RowGroupBuilder {
    pub fn new() -> Box<RowGroupBuilder> {
        let columns = std::array::from_fn(|index| ColumnBuilder::new(COLUMNS[index].kind));
        Box::new(RowGroupBuilder { rows: 0, repeated: [NULL; COLUMN_COUNT], columns, memory_bytes: 0 })
    }

    pub fn push(&mut self, record: &Record, labels: &Labels, scratch: &mut Scratch) {
        columns::visit(record, &mut Stager { builder: self, labels, column: 0 });
        self.rows += 1;
        if self.rows.is_multiple_of(PAGE_ROWS) {
            for (repeated, column) in self.repeated.iter_mut().zip(&mut self.columns) {
                *repeated = column.end_page(self.rows, scratch);
            }
        }
        // Buffers grow by doubling, so this follows them closely.
        if self.rows.is_multiple_of(PAGE_ROWS) || (self.rows - 1).is_power_of_two() {
            self.memory_bytes = self.columns.iter().map(ColumnBuilder::memory_bytes).sum();
        }
    }

    pub fn is_full(&self) -> bool {
        self.rows >= ROW_GROUP_ROWS
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.memory_bytes
    }

    pub fn finish(self, labels: &Labels, scratch: &mut Scratch) -> RowGroup {
        let mut out = TrackedWrite::new(Vec::with_capacity(self.memory_bytes));
        let columns = (self.columns.into_iter().enumerate())
            .map(|(index, column)| column.finish(self.rows, SCHEMA.column(index), labels, scratch, &mut out))
            .collect();
        let bytes = out.into_inner().expect(IN_MEMORY).into_boxed_slice().into();
        RowGroup { rows: self.rows, bytes, columns }
    }
}

struct Stager<'a> {
    builder: &'a mut RowGroupBuilder,
    labels: &'a Labels,
    column: usize,
}

impl Visitor for Stager<'_> {
    #[inline(always)]
    fn cell(&mut self, _: &str, _: &str, cell: Cell) {
        let column = &mut self.builder.columns[self.column];
        let cell = match cell {
            Cell::Address(address) => column.stage_text(address),
            Cell::Flag(flag) => flag.map_or(NULL, i64::from),
            Cell::Number(number) => number.unwrap_or(NULL),
            Cell::Time(time) => time.unwrap_or(NULL),
            Cell::Word(_, word) => word.map_or(NULL, i64::from),
            Cell::Taps(taps) => {
                match *taps {
                    [] => {}
                    [tap] => column.stage_word(tap),
                    _ => stage_by_name(column, taps, self.labels),
                }
                taps.len() as i64
            }
            Cell::TapPair(pair) => pair.map_or(NULL, |(first, second)| {
                column.stage_word(first);
                column.stage_word(second);
                2
            }),
            Cell::Reasons(reasons) if reasons.is_empty() => 0,
            Cell::Reasons(reasons) => {
                reasons.iter().map(|reason| column.stage_word(reason as u16)).count() as i64
            }
        };
        let repeated = &mut self.builder.repeated[self.column];
        if cell != *repeated {
            *repeated = VARYING;
            column.stage(cell);
        }
        self.column += 1;
    }
}

fn stage_by_name(column: &mut ColumnBuilder, taps: &[u16], labels: &Labels) {
    labels.sorted_by_name(taps).into_iter().for_each(|tap| column.stage_word(tap));
}

/// Buffers that all columns of one exporter share.
#[derive(Default)]
pub struct Scratch {
    pub(super) levels: Vec<u16>,
    pub(super) repetitions: Vec<u16>,
    zstd: Option<Compressor<'static>>,
}

impl Scratch {
    pub(super) fn compress(&mut self, body: &[u8]) -> Vec<u8> {
        let zstd = self.zstd.get_or_insert_with(address_compressor);
        zstd.compress(body).expect(IN_MEMORY)
    }

    pub fn memory_bytes(&self) -> usize {
        /// What zstd needs for a page of long addresses.
        const ZSTD_BYTES: usize = 400_000;
        self.zstd.as_ref().map_or(0, |_| ZSTD_BYTES)
            + 2 * (self.levels.capacity() + self.repetitions.capacity())
    }
}

/// Addresses have few distinct characters and only short repeats. So Huffman coding saves much space cheaply,
/// while searching for matches is slow and saves little.
fn address_compressor() -> Compressor<'static> {
    const HARDLY_SEARCH: i32 = -50;
    let mut compressor = Compressor::new(HARDLY_SEARCH).expect(IN_MEMORY);
    compressor.set_parameter(CParameter::LiteralCompressionMode(ParamSwitch::Enable)).expect(IN_MEMORY);
    compressor
}
