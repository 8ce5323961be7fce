//! Prints rows of values in any [`TextFormat`].

use std::io::{self, Write};

use crosstap_timing::CaptureTime;
use serde::{Serialize, Serializer};

use super::line::{CellEnd, LineWriter, time_text};
use super::table::{Screen, TablePrinter};

/// A table takes its columns' widths from this many rows, and streams the rest.
const ROWS_MEASURED: usize = 1000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum TextFormat {
    /// Aligned columns, for reading
    #[default]
    Table,
    /// One JSON object a line
    Jsonl,
    /// Comma-separated, with a header; lists are joined with semicolons
    Csv,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(untagged)]
pub enum Value {
    Null,
    Flag(bool),
    Number(i64),
    Decimal(f64),
    /// Microseconds since the Unix epoch.
    #[serde(serialize_with = "serialize_time")]
    Time(CaptureTime),
    Text(String),
    List(Vec<String>),
}

fn serialize_time<S: Serializer>(time: &CaptureTime, serializer: S) -> Result<S::Ok, S::Error> {
    let mut text = Vec::new();
    time_text(&mut text, time.as_micros().cast_signed());
    serializer.serialize_str(&String::from_utf8_lossy(&text))
}

impl Value {
    pub fn for_table(&self) -> String {
        let mut text = Vec::new();
        LineWriter::start(TextFormat::Table, &mut text, &mut Vec::new()).value(self);
        String::from_utf8_lossy(&text).into_owned()
    }
}

/// Call [`RowPrinter::finish`] after the last row.
pub struct RowPrinter<W: Write> {
    out: W,
    format: TextFormat,
    columns: Vec<String>,
    /// The row that is being written, or a table's rows that wait to be aligned.
    text: Vec<u8>,
    ends: Vec<CellEnd>,
    table: TablePrinter,
}

impl<W: Write> RowPrinter<W> {
    pub fn new(out: W, format: TextFormat, columns: Vec<String>) -> io::Result<RowPrinter<W>> {
        let header: Vec<_> = columns.iter().cloned().map(Value::Text).collect();
        let (text, ends, table) = Default::default();
        let mut printer = RowPrinter { out, format, columns, text, ends, table };
        if format == TextFormat::Csv {
            printer.print(&header)?;
        }
        Ok(printer)
    }

    /// Keeps a table within `width` characters, if there is such a limit. The first `keys` columns tell its rows apart.
    pub fn fit(&mut self, width: Option<usize>, keys: usize) {
        self.table.screen = width.map(|width| Screen { width, keys });
    }

    pub(super) fn hide_if_empty(&mut self, columns: &'static [&str]) {
        self.table.optional = columns;
    }

    pub fn print(&mut self, row: &[Value]) -> io::Result<()> {
        self.print_after(|_| {}, row)
    }

    /// Prints a row of the cells that `first` writes, and then the `last` values.
    pub(super) fn print_after(&mut self, first: impl Fn(&mut LineWriter), last: &[Value]) -> io::Result<()> {
        let RowPrinter { out, format, columns, text, ends, table } = self;
        let mut line = LineWriter::start(*format, text, ends);
        first(&mut line);
        for (name, value) in columns[columns.len().saturating_sub(last.len())..].iter().zip(last) {
            line.name(name);
            line.value(value);
        }
        line.finish();
        if *format != TextFormat::Table {
            text.push(b'\n');
            out.write_all(text.drain(..).as_slice())
        } else if ends.len() >= ROWS_MEASURED * columns.len() {
            table.print(out, columns, text.drain(..).as_slice(), ends.drain(..).as_slice())
        } else {
            Ok(())
        }
    }

    pub fn finish(mut self) -> io::Result<()> {
        if self.format == TextFormat::Table {
            self.table.print(&mut self.out, &self.columns, &self.text, &self.ends)?;
        }
        self.out.flush()
    }
}
