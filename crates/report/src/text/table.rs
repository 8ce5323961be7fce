//! Aligns rows in columns, and folds a table that is too wide for its screen.

use std::io::{self, Write};
use std::ops::Range;

use super::line::CellEnd;

/// A table in several parts shows this many rows of each at a time, so that a row's parts stay close.
const ROWS_PER_PAGE: usize = 20;
const GAP: usize = 2;

#[derive(Clone, Copy)]
pub struct Screen {
    pub width: usize,
    /// How many leading columns every part of a table repeats.
    pub keys: usize,
}

#[derive(Default)]
pub struct TablePrinter {
    pub screen: Option<Screen>,
    /// The columns that are left out while they have only nulls.
    pub optional: &'static [&'static str],
    hidden: Vec<usize>,
    /// The columns of each part. Empty until the first rows are out.
    parts: Vec<Vec<AlignedColumn>>,
}

#[derive(Clone)]
struct AlignedColumn {
    index: usize,
    /// One entry a line.
    heading: Vec<String>,
    width: usize,
    numeric: bool,
}

/// The cells of some rows, end to end.
struct RowTexts<'a> {
    text: &'a [u8],
    /// If so, a cell has as many characters as bytes.
    is_ascii: bool,
    ends: &'a [CellEnd],
    columns: usize,
}

struct CellText<'a> {
    /// The cell's text, and whatever follows that.
    onward: &'a [u8],
    bytes: usize,
    characters: usize,
}

impl CellText<'_> {
    fn of(text: &[u8]) -> CellText<'_> {
        CellText {
            onward: text,
            bytes: text.len(),
            characters: String::from_utf8_lossy(text).chars().count(),
        }
    }
}

impl RowTexts<'_> {
    fn all(&self) -> Range<usize> {
        0..self.ends.len() / self.columns
    }

    #[inline]
    fn cell(&self, row: usize, column: usize) -> CellText<'_> {
        let index = row * self.columns + column;
        let start = index.checked_sub(1).map_or(0, |before| self.ends[before].at);
        let (onward, bytes) = (&self.text[start..], self.ends[index].at - start);
        if self.is_ascii {
            CellText { onward, bytes, characters: bytes }
        } else {
            CellText::of(&onward[..bytes])
        }
    }

    fn has_values(&self, column: usize) -> bool {
        self.all().map(|row| self.cell(row, column)).any(|cell| cell.onward[..cell.bytes] != *b"-")
    }

    fn has_numbers(&self, column: usize) -> bool {
        self.all().any(|row| self.ends[row * self.columns + column].is_numeric)
    }
}

impl TablePrinter {
    /// Prints the rows whose cells are in `text`. The first call settles the columns' widths.
    pub fn print(
        &mut self,
        out: &mut impl Write,
        names: &[String],
        text: &[u8],
        ends: &[CellEnd],
    ) -> io::Result<()> {
        let rows = RowTexts { text, is_ascii: text.is_ascii(), ends, columns: names.len() };
        let (mut lines, count) = (Vec::with_capacity(2 * text.len()), rows.all().len());
        let mut is_first = self.parts.is_empty();
        if is_first {
            self.hidden =
                (0..names.len()).filter(|&index| self.optional.contains(&names[index].as_str())).collect();
        }
        // A column that turns out to be needed begins a new table.
        is_first |= self.hidden.extract_if(.., |&mut column| rows.has_values(column)).count() > 0;
        if is_first {
            self.parts = lay_out(names, &self.hidden, &rows, self.screen);
        }
        if self.parts.len() == 1 || count == 0 {
            if is_first {
                write_heading(&mut lines, &self.parts[0]);
            }
            write_rows(&mut lines, &self.parts[0], &rows, rows.all());
            return out.write_all(&lines);
        }
        for first in rows.all().step_by(ROWS_PER_PAGE) {
            for part in &self.parts {
                if !std::mem::take(&mut is_first) {
                    lines.push(b'\n');
                }
                write_heading(&mut lines, part);
                write_rows(&mut lines, part, &rows, first..count.min(first + ROWS_PER_PAGE));
            }
        }
        out.write_all(&lines)
    }
}

/// One line of headings if that fits, else headings broken at their underscores, in as many parts as it takes.
fn lay_out(
    names: &[String],
    hidden: &[usize],
    rows: &RowTexts,
    screen: Option<Screen>,
) -> Vec<Vec<AlignedColumn>> {
    let columns = |stacked: bool| -> Vec<AlignedColumn> {
        let column = |(index, name): (usize, &String)| {
            let words: Vec<_> = if stacked { name.split_inclusive('_').collect() } else { vec![name] };
            let cells = rows.all().map(|row| rows.cell(row, index).characters);
            let width = cells.chain(words.iter().map(|word| word.len())).max().unwrap_or(0);
            AlignedColumn { index, heading: wrap(&words, width), width, numeric: rows.has_numbers(index) }
        };
        names.iter().enumerate().filter(|(index, _)| !hidden.contains(index)).map(column).collect()
    };
    let plain = columns(false);
    let Some(screen) = screen.filter(|screen| total_width(&plain) > screen.width) else { return vec![plain] };
    let stacked = columns(true);
    let (keys, others) = stacked.split_at(screen.keys.min(stacked.len()));
    let (mut parts, mut part) = (Vec::new(), keys.to_vec());
    for column in others {
        if part.len() > keys.len() && total_width(&part) + GAP + column.width > screen.width {
            parts.push(std::mem::replace(&mut part, keys.to_vec()));
        }
        part.push(column.clone());
    }
    parts.push(part);
    parts
}

fn total_width(columns: &[AlignedColumn]) -> usize {
    columns.iter().map(|column| column.width + GAP).sum::<usize>().saturating_sub(GAP)
}

fn wrap(words: &[&str], width: usize) -> Vec<String> {
    let mut lines: Vec<String> = Vec::new();
    for word in words {
        match lines.last_mut() {
            Some(line) if line.len() + word.len() <= width => line.push_str(word),
            _ => lines.push((*word).to_owned()),
        }
    }
    lines
}

fn write_heading(out: &mut Vec<u8>, columns: &[AlignedColumn]) {
    let height = columns.iter().map(|column| column.heading.len()).max().unwrap_or(0);
    for from_bottom in (0..height).rev() {
        write_line(out, columns, |column| {
            CellText::of(column.heading.iter().nth_back(from_bottom).map_or(b"", |line| line.as_bytes()))
        });
    }
}

fn write_rows(out: &mut Vec<u8>, columns: &[AlignedColumn], rows: &RowTexts, which: Range<usize>) {
    which.for_each(|row| write_line(out, columns, |column| rows.cell(row, column.index)));
}

fn write_line<'a>(
    out: &mut Vec<u8>,
    columns: &'a [AlignedColumn],
    cell: impl Fn(&'a AlignedColumn) -> CellText<'a>,
) {
    /// A cell of up to this size is copied with this fixed size, which needs no call.
    const SHORT_BYTES: usize = 32;
    let start = out.len();
    let (mut at, usual_bytes) = (start, total_width(columns));
    for column in columns {
        let CellText { onward, bytes, characters } = cell(column);
        let padding = column.width.saturating_sub(characters);
        // Spaces are laid for a whole line at a time, and the cells are copied over them.
        if out.len() < at + padding + bytes + SHORT_BYTES {
            out.resize(at + usual_bytes + bytes + SHORT_BYTES, b' ');
        }
        let room = &mut out[if column.numeric { at + padding } else { at }..];
        match onward.first_chunk::<SHORT_BYTES>() {
            Some(with_excess) if bytes <= SHORT_BYTES => {
                room[..SHORT_BYTES].copy_from_slice(with_excess);
                room[bytes..][..SHORT_BYTES].fill(b' ');
            }
            _ => room[..bytes].copy_from_slice(&onward[..bytes]),
        }
        at += padding + bytes + GAP;
    }
    out.truncate(at);
    out.truncate(start + out[start..].trim_ascii_end().len());
    out.push(b'\n');
}
