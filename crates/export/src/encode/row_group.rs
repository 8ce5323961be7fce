//! Splits records into columns, a page at a time.

use std::hint::select_unpredictable as select;
use std::net::IpAddr;

use bytes::Bytes;
use crosstap_packet::TapId;
use crosstap_record::{Bare, NatLeg, Record};
use parquet::file::writer::TrackedWrite;

use super::column::{ColumnBuilder, ColumnChunk, LevelBuffers, NULL, VARYING};
use super::file::{IN_MEMORY, SCHEMA};
use crate::Labels;
use crate::columns::{self, COLUMN_COUNT, COLUMNS, Cell, Visitor};

/// Bounds the staged cells, at 8 bytes each, to about a megabyte.
pub const PAGE_ROWS: usize = 2048;
/// A row group of this size has 11.6 bits for each row in a Bloom filter of 64 KiB. With 65,536 rows it would have 8 or
/// 16.
const ROW_GROUP_ROWS: usize = 22 * PAGE_ROWS;

/// An encoded row group, whose offsets count from the start of `bytes`.
pub struct RowGroup {
    pub rows: usize,
    pub bytes: Bytes,
    pub columns: Vec<ColumnChunk>,
}

impl RowGroup {
    pub fn memory_bytes(&self) -> usize {
        self.bytes.len() + self.columns.iter().map(ColumnChunk::memory_bytes).sum::<usize>()
    }
}

pub struct RowGroupBuilder {
    rows: usize,
    /// Each column's repeated cell, which needs no staging. They lie apart from `columns`, so that they take few cache
    /// lines.
    repeated: [i64; COLUMN_COUNT],
    columns: [ColumnBuilder; COLUMN_COUNT],
    long_list: SortedTaps,
    memory_bytes: usize,
}

impl RowGroupBuilder {
    pub fn new(labels: &Labels) -> Box<RowGroupBuilder> {
        // Readers find a NAT's other leg by the client's ISN.
        let columns = std::array::from_fn(|index| {
            ColumnBuilder::new(COLUMNS[index].kind, labels.has_nats() && COLUMNS[index].name == "client_isn")
        });
        Box::new(RowGroupBuilder {
            rows: 0,
            repeated: [NULL; COLUMN_COUNT],
            columns,
            long_list: SortedTaps::default(),
            memory_bytes: 0,
        })
    }

    pub fn push(
        &mut self,
        record: &Record,
        nat: Option<NatLeg>,
        labels: &Labels,
        scratch: &mut LevelBuffers,
    ) {
        columns::visit_as(record, nat, &mut Stager { builder: self, labels, column: 0 });
        self.count_rows(1, scratch);
    }

    /// Takes as many of `rows` as fit the page, and returns how many. They are of one shape, and `like` is the record
    /// of one.
    pub fn push_narrow(
        &mut self,
        like: &Record,
        rows: &[Bare],
        labels: &Labels,
        scratch: &mut LevelBuffers,
    ) -> usize {
        let rows = &rows[..rows.len().min(PAGE_ROWS - self.rows % PAGE_ROWS)];
        columns::visit(like, &mut BatchStager { builder: self, ranks: labels.ranks(), rows, column: 0 });
        self.count_rows(rows.len(), scratch);
        rows.len()
    }

    /// Counts `count` more rows, which must not cross the end of a page.
    #[inline]
    fn count_rows(&mut self, count: usize, scratch: &mut LevelBuffers) {
        self.rows += count;
        if self.rows.is_multiple_of(PAGE_ROWS) {
            for (repeated, column) in self.repeated.iter_mut().zip(&mut self.columns) {
                *repeated = column.end_page(self.rows, scratch);
            }
        }
        // Buffers grow by doubling, so this follows them closely.
        if self.rows.is_multiple_of(PAGE_ROWS) || self.rows > (self.rows - count).next_power_of_two() {
            self.memory_bytes = self.columns.iter().map(ColumnBuilder::memory_bytes).sum();
        }
    }

    pub fn is_full(&self) -> bool {
        self.rows >= ROW_GROUP_ROWS
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.memory_bytes
    }

    pub fn finish(mut self, labels: &Labels, scratch: &mut LevelBuffers) -> RowGroup {
        let most_bytes = self.columns.iter_mut().map(|column| column.encode_rest(self.rows, scratch)).sum();
        let mut out = TrackedWrite::new(Vec::with_capacity(most_bytes));
        let columns = (self.columns.into_iter().enumerate())
            .map(|(index, column)| column.finish(SCHEMA.column(index), labels, &mut out))
            .collect();
        let bytes = out.into_inner().expect(IN_MEMORY).into_boxed_slice().into();
        RowGroup { rows: self.rows, bytes, columns }
    }
}

/// Stages a batch of bare connections, a column at a time. It visits the record of one, whose cells stand for all
/// unless the rows have their own.
struct BatchStager<'a> {
    builder: &'a mut RowGroupBuilder,
    ranks: &'a [u16],
    rows: &'a [Bare],
    column: usize,
}

impl Visitor for BatchStager<'_> {
    #[inline(always)]
    fn cell(&mut self, prefix: &str, name: &str, cell: Cell) {
        let (side, has_span) = (usize::from(prefix == "s2c_"), name == "last_seen");
        match (name, cell) {
            ("client_ip", _) => self.addresses(|row| row.client().0),
            ("server_ip", _) => self.addresses(|row| row.server().0),
            ("client_port", _) => self.own(|row| row.client().1.into()),
            ("server_port", _) => self.own(|row| row.server().1.into()),
            ("first_seen" | "last_seen", _) => self
                .own(|row| if has_span { row.last_seen() } else { row.first_seen }.as_micros().cast_signed()),
            ("client_isn" | "first_seq", Cell::Number(Some(_))) => self.own(|row| row.isns[side].into()),
            ("last_seq", Cell::Number(Some(_))) => self.own(|row| row.isns[side].wrapping_add(1).into()),
            ("server_rtt_us", Cell::Number(Some(_))) => self.own(|row| row.server_rtt_us.into()),
            ("rtt_taps", Cell::TapPair(Some(_))) => self.lists(|row| row.rtt_taps),
            ("taps", Cell::Taps(taps)) => self.taps(side, taps.len()),
            (_, Cell::Reasons(reasons)) => {
                let column = &mut self.builder.columns[self.column];
                for _ in 0..if reasons.is_empty() { 0 } else { self.rows.len() } {
                    reasons.iter().for_each(|reason| column.stage_word(reason as u16));
                }
                self.shared(reasons.0.count_ones().into());
            }
            (_, Cell::Taps(taps)) => {
                let RowGroupBuilder { columns, long_list, .. } = self.builder;
                if !taps.is_empty() {
                    let by_name = long_list.by_name(taps, self.ranks);
                    self.rows.iter().for_each(|_| columns[self.column].stage_words(by_name.iter().copied()));
                }
                self.shared(taps.len() as i64);
            }
            _ => self.shared(scalar(cell)),
        }
        self.column += 1;
    }
}

impl BatchStager<'_> {
    #[inline]
    fn shared(&mut self, cell: i64) {
        if cell != self.builder.repeated[self.column] {
            let count = self.rows.len();
            self.varying().stage_all(std::iter::repeat_n(cell, count));
        }
    }

    #[inline]
    fn own(&mut self, cell: impl Fn(&Bare) -> i64) {
        let rows = self.rows;
        self.varying().stage_all(rows.iter().map(cell));
    }

    #[inline]
    fn addresses(&mut self, address: impl Fn(&Bare) -> IpAddr) {
        self.builder.columns[self.column].stage_addresses(self.rows.iter().map(address));
    }

    fn taps(&mut self, side: usize, count: usize) {
        let ranks = self.ranks;
        match count {
            0 => self.shared(0),
            1 => self.lists(|row| [row.taps[side][0]]),
            2 => self.lists(|row| two_by_name([row.taps[side][0], row.taps[side][1]], ranks)),
            _ => self.lists(|row| three_by_name(row.taps[side], ranks)),
        }
    }

    #[inline]
    fn lists<const LENGTH: usize>(&mut self, words: impl Fn(&Bare) -> [u16; LENGTH]) {
        self.builder.columns[self.column].stage_words(self.rows.iter().flat_map(words));
        self.shared(LENGTH as i64);
    }

    #[inline]
    fn varying(&mut self) -> &mut ColumnBuilder {
        self.builder.repeated[self.column] = VARYING;
        &mut self.builder.columns[self.column]
    }
}

/// The staged form of a cell that has no words.
#[inline(always)]
fn scalar(cell: Cell) -> i64 {
    match cell {
        Cell::Flag(flag) => flag.map_or(NULL, i64::from),
        Cell::Number(number) | Cell::Time(number) => number.unwrap_or(NULL),
        Cell::Word(_, word) => word.map_or(NULL, i64::from),
        _ => NULL,
    }
}

/// Stages one record.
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
            Cell::Address(address) => {
                column.stage_addresses([address]);
                NULL
            }
            Cell::Taps(taps) => {
                match *taps {
                    [] => {}
                    [tap] => column.stage_word(tap),
                    [a, b] => column.stage_words(two_by_name([a, b], self.labels.ranks())),
                    [a, b, c] => column.stage_words(three_by_name([a, b, c], self.labels.ranks())),
                    _ => stage_long_list(column, taps, self.labels, &mut self.builder.long_list),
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
            _ => scalar(cell),
        };
        let repeated = &mut self.builder.repeated[self.column];
        if cell != *repeated {
            *repeated = VARYING;
            column.stage(cell);
        }
        self.column += 1;
    }
}

#[inline(always)]
fn two_by_name([a, b]: [TapId; 2], ranks: &[u16]) -> [TapId; 2] {
    select(ranks[usize::from(a)] < ranks[usize::from(b)], [a, b], [b, a])
}

#[inline(always)]
fn three_by_name([a, b, c]: [TapId; 3], ranks: &[u16]) -> [TapId; 3] {
    let [a, b] = two_by_name([a, b], ranks);
    let [b, c] = two_by_name([b, c], ranks);
    let [a, b] = two_by_name([a, b], ranks);
    [a, b, c]
}

fn stage_long_list(column: &mut ColumnBuilder, taps: &[u16], labels: &Labels, long_list: &mut SortedTaps) {
    column.stage_words(long_list.by_name(taps, labels.ranks()).iter().copied());
}

/// The latest list of taps that was sorted by name. While a site is away, every record misses the same ones.
#[derive(Default)]
struct SortedTaps {
    by_id: Vec<u16>,
    by_name: Vec<u16>,
}

impl SortedTaps {
    fn by_name(&mut self, taps: &[u16], ranks: &[u16]) -> &[u16] {
        if self.by_id != taps {
            (self.by_id, self.by_name) = (taps.to_vec(), taps.to_vec());
            self.by_name.sort_unstable_by_key(|&tap| ranks[usize::from(tap)]);
        }
        &self.by_name
    }
}
