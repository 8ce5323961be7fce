//! What a look-up asks of single columns, so that rows can be passed over before they are decoded whole.

use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::sync::Arc;

use ipnet::IpNet;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::statistics::Statistics;

use super::column::ColumnReader;
use super::page::PageCells;
use crate::address_text::{MAPPED_PREFIX, parse_address};
use crate::columns::{COLUMNS, ColumnKind};
use crate::{AddressText, FormatError, Labels};

/// Holds for a row if any of some columns passes a test.
#[derive(Clone)]
pub struct Condition {
    pub(super) columns: Vec<usize>,
    test: CellTest,
}

/// A null passes none.
#[derive(Clone)]
pub enum CellTest {
    /// The address lies in this prefix. One that is mapped into IPv6 counts as IPv4.
    Within(IpNet),
    /// The cell lies in the range. This tests numbers and times, and flags as 0 and 1.
    Between(RangeInclusive<i64>),
    /// The word, or any of the list's, is one of these.
    Among(Vec<String>),
    OneOf(NumberSet),
}

pub type NumberSet = Arc<foldhash::HashSet<i64>>;

/// A Bloom filter wrongly admits one of more values than this in most row groups.
const MOST_BLOOM_VALUES: usize = 256;

impl Condition {
    /// The columns must be of a kind that suits the test.
    pub fn new(columns: &[&str], test: CellTest) -> Condition {
        let index = |name: &&str| COLUMNS.iter().position(|own| own.name == *name).expect("it is a column");
        Condition { columns: columns.iter().map(index).collect(), test }
    }

    /// The few values that pass, as a Bloom filter is asked for them.
    pub(super) fn values(&self) -> Option<Vec<Vec<u8>>> {
        match &self.test {
            CellTest::Within(prefix) if prefix.prefix_len() == prefix.max_prefix_len() => {
                Some(vec![AddressText::of(prefix.addr()).as_bytes().into()])
            }
            CellTest::OneOf(numbers) if numbers.len() <= MOST_BLOOM_VALUES => {
                Some(numbers.iter().map(|number| number.to_le_bytes().into()).collect())
            }
            _ => None,
        }
    }

    /// Whether all of the chunk's rows pass or none does, if its statistics show either.
    pub(super) fn verdict(&self, chunk: &ColumnChunkMetaData) -> Option<bool> {
        let (CellTest::Between(range), Some(Statistics::Int64(known))) = (&self.test, chunk.statistics())
        else {
            return None;
        };
        let (least, most) = known.min_opt().zip(known.max_opt())?;
        if most < range.start() || least > range.end() {
            return Some(false);
        }
        (range.contains(least) && range.contains(most) && known.null_count_opt() == Some(0)).then_some(true)
    }

    /// Sets `passed` for each of `rows` whose cell in this column passes.
    pub(super) fn mark(
        &self,
        column: usize,
        reader: ColumnReader,
        rows: &[usize],
        passed: &mut [bool],
        labels: &mut Labels,
    ) -> Result<(), FormatError> {
        let marker = RowMarker { reader, rows, passed };
        match (&self.test, COLUMNS[column].kind) {
            (CellTest::Within(prefix), ColumnKind::Address) => {
                let start = common_start(prefix);
                marker.mark(|cells, row| {
                    let text = cells.address_text(row);
                    // Parsing costs more than decoding, and most addresses are ruled out by how their text starts.
                    text.strip_prefix(MAPPED_PREFIX.as_bytes()).unwrap_or(text).starts_with(start.as_bytes())
                        && parse_address(text).is_none_or(|address| prefix.contains(&address.to_canonical()))
                })
            }
            (CellTest::Between(range), ColumnKind::Flag | ColumnKind::Number | ColumnKind::Time) => {
                marker.mark(|cells, row| cells.scalar(row).is_some_and(|cell| range.contains(&cell)))
            }
            (CellTest::OneOf(numbers), ColumnKind::Number | ColumnKind::Time) => {
                marker.mark(|cells, row| cells.scalar(row).is_some_and(|cell| numbers.contains(&cell)))
            }
            (
                CellTest::Among(words),
                kind @ (ColumnKind::Word(vocabulary) | ColumnKind::List(vocabulary)),
            ) => {
                let numbers = Vec::from_iter(words.iter().filter_map(|word| vocabulary.number(word, labels)));
                marker.mark(|cells, row| match kind {
                    ColumnKind::List(_) => cells.list(row).iter().any(|word| numbers.contains(word)),
                    _ => cells.scalar(row).is_some_and(|word| numbers.contains(&(word as u16))),
                })
            }
            _ => unreachable!("the test does not suit {}", COLUMNS[column].name),
        }
    }
}

struct RowMarker<'a> {
    reader: ColumnReader,
    rows: &'a [usize],
    passed: &'a mut [bool],
}

impl RowMarker<'_> {
    fn mark(mut self, passes: impl Fn(&PageCells, usize) -> bool) -> Result<(), FormatError> {
        let mut done = 0;
        while let Some(&first) = self.rows.get(done) {
            let page = self.reader.seek(first)?;
            let own = done..self.rows.partition_point(|&row| row < page.end);
            let (cells, _) = self.reader.at(first);
            done = own.end;
            if !cells.is_constant() {
                for (row, passed) in self.rows[own.clone()].iter().zip(&mut self.passed[own]) {
                    *passed |= passes(cells, row - page.start);
                }
            } else if passes(cells, 0) {
                self.passed[own].fill(true);
            }
        }
        Ok(())
    }
}

/// What the text of every address in the prefix starts with, after any [`MAPPED_PREFIX`].
fn common_start(prefix: &IpNet) -> String {
    let bits = usize::from(prefix.prefix_len());
    match prefix.addr() {
        IpAddr::V4(address) => {
            address.octets().iter().take((bits / 8).min(3)).map(|octet| format!("{octet}.")).collect()
        }
        IpAddr::V6(address) => {
            // A zero group may be elided.
            let groups = address.segments().into_iter().take((bits / 16).min(7));
            groups.take_while(|&group| group != 0).map(|group| format!("{group:x}:")).collect()
        }
    }
}
