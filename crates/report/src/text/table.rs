//! Aligns rows in columns, and folds a table that is too wide for its screen.

use std::fmt::Write as _;
use std::io::{self, Write};

use super::Value;

/// A table takes its columns' widths from this many rows, and streams the rest.
const ROWS_MEASURED: usize = 1000;
/// A table in several parts shows this many rows of each at a time, so that a row's parts stay close.
const ROWS_PER_PAGE: usize = 20;
const GAP: usize = 2;

#[derive(Clone, Copy)]
pub struct Screen {
    pub width: usize,
    /// How many leading columns every part of a table repeats.
    pub keys: usize,
}

pub struct TablePrinter<W> {
    pub screen: Option<Screen>,
    out: W,
    held: Vec<Vec<Value>>,
    /// The columns of each part. Empty until the first rows are out.
    parts: Vec<Vec<Column>>,
}

#[derive(Clone)]
struct Column {
    index: usize,
    /// One entry a line.
    heading: Vec<String>,
    width: usize,
    numeric: bool,
}

impl<W: Write> TablePrinter<W> {
    pub fn new(out: W) -> TablePrinter<W> {
        TablePrinter { screen: None, out, held: Vec::new(), parts: Vec::new() }
    }

    pub fn push(&mut self, names: &[String], row: &[Value]) -> io::Result<()> {
        self.held.push(row.to_vec());
        if self.held.len() == ROWS_MEASURED { self.release(names) } else { Ok(()) }
    }

    pub fn finish(&mut self, names: &[String]) -> io::Result<()> {
        self.release(names).and_then(|()| self.out.flush())
    }

    fn release(&mut self, names: &[String]) -> io::Result<()> {
        let held = std::mem::take(&mut self.held);
        let rows: Vec<Vec<String>> =
            held.iter().map(|row| row.iter().map(Value::for_table).collect()).collect();
        let mut is_first = self.parts.is_empty();
        if is_first {
            self.parts = lay_out(names, &held, &rows, self.screen);
        }
        if self.parts.len() == 1 || rows.is_empty() {
            if is_first {
                write_heading(&mut self.out, &self.parts[0])?;
            }
            return write_rows(&mut self.out, &self.parts[0], &rows);
        }
        for page in rows.chunks(ROWS_PER_PAGE) {
            for part in &self.parts {
                if !std::mem::take(&mut is_first) {
                    writeln!(self.out)?;
                }
                write_heading(&mut self.out, part)?;
                write_rows(&mut self.out, part, page)?;
            }
        }
        Ok(())
    }
}

/// One line of headings if that fits, else headings broken at their underscores, in as many parts as it takes.
fn lay_out(
    names: &[String],
    values: &[Vec<Value>],
    rows: &[Vec<String>],
    screen: Option<Screen>,
) -> Vec<Vec<Column>> {
    let columns = |stacked: bool| -> Vec<Column> {
        let column = |(index, name): (usize, &String)| {
            let words: Vec<_> = if stacked { name.split_inclusive('_').collect() } else { vec![name] };
            let cells = rows.iter().map(|row| row[index].chars().count());
            let width = cells.chain(words.iter().map(|word| word.len())).max().unwrap_or(0);
            let numeric = values.iter().any(|row| matches!(row[index], Value::Number(_) | Value::Decimal(_)));
            Column { index, heading: wrap(&words, width), width, numeric }
        };
        names.iter().enumerate().map(column).collect()
    };
    let plain = columns(false);
    let Some(screen) = screen.filter(|screen| span(&plain) > screen.width) else { return vec![plain] };
    let stacked = columns(true);
    let (keys, others) = stacked.split_at(screen.keys.min(stacked.len()));
    let (mut parts, mut part) = (Vec::new(), keys.to_vec());
    for column in others {
        if part.len() > keys.len() && span(&part) + GAP + column.width > screen.width {
            parts.push(std::mem::replace(&mut part, keys.to_vec()));
        }
        part.push(column.clone());
    }
    parts.push(part);
    parts
}

fn span(columns: &[Column]) -> usize {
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

fn write_heading(out: &mut impl Write, columns: &[Column]) -> io::Result<()> {
    let height = columns.iter().map(|column| column.heading.len()).max().unwrap_or(0);
    (0..height).rev().try_for_each(|from_bottom| {
        write_line(out, columns, |column| column.heading.iter().nth_back(from_bottom).map_or("", |line| line))
    })
}

fn write_rows(out: &mut impl Write, columns: &[Column], rows: &[Vec<String>]) -> io::Result<()> {
    rows.iter().try_for_each(|row| write_line(out, columns, |column| &row[column.index]))
}

fn write_line<'a>(
    out: &mut impl Write,
    columns: &'a [Column],
    cell: impl Fn(&'a Column) -> &'a str,
) -> io::Result<()> {
    let mut line = String::new();
    for column in columns {
        let (cell, width) = (cell(column), column.width);
        _ = if column.numeric { write!(line, "{cell:>width$}") } else { write!(line, "{cell:<width$}") };
        line.extend([' '; GAP]);
    }
    writeln!(out, "{}", line.trim_end())
}
