//! Records as rows of values.

use std::io::{self, Write};

use crosstap_record::{Ending, Record};
use crosstap_timing::CaptureTime;

use super::line::LineWriter;
use super::{ColumnChoice, Projection, RowPrinter, TextFormat, Value};
use crosstap_export::columns::{COLUMNS, Cell, Visitor, Vocabulary};
use crosstap_export::{Labels, columns};

/// The `ending` of a connection that a node still holds, and that would otherwise be `idle`.
const OPEN: &str = "open";

/// Whether a table has room for this column. A direction's is named without its `c2s_` or `s2c_`.
#[inline(always)]
fn is_in_table(name: &str) -> bool {
    matches!(name, "client_ip" | "client_port" | "server_ip" | "server_port" | "first_seen" | "resumed_from")
        || matches!(name, "handshake" | "ending" | "path" | "partial" | "partial_reasons" | "rtt_min_us")
        || matches!(name, "bytes" | "taps" | "retransmissions")
}

/// Appends the record as the JSON object that [`TextFormat::Jsonl`] prints, without the newline.
pub fn write_json(out: &mut Vec<u8>, record: &Record, labels: &Labels) {
    let no_ends = &mut Vec::new();
    let mut line = LineWriter::start(TextFormat::Jsonl, out, no_ends);
    columns::visit(record, &mut CellWriter { line: &mut line, labels, is_open: false });
    line.finish();
}

/// Prints records: every column of the Parquet file as JSON lines or CSV, and the main ones as a table.
pub struct RecordPrinter<W: Write> {
    rows: RowPrinter<W>,
    /// Without it, rows are written straight from the records, which is faster.
    chosen: Option<Projection>,
    /// Whether nodes still hold the connections. See [`shown_values`].
    pub are_held: bool,
}

impl<W: Write> RecordPrinter<W> {
    /// `out` should be buffered.
    pub fn new(out: W, format: TextFormat) -> io::Result<RecordPrinter<W>> {
        RecordPrinter::with_extra(out, format, &[], &ColumnChoice::default())
    }

    /// A printer with the columns `extra` after the record's own.
    pub fn with_extra(
        out: W,
        format: TextFormat,
        extra: &[&str],
        choice: &ColumnChoice,
    ) -> io::Result<RecordPrinter<W>> {
        let all = Vec::from_iter(record_columns().chain(extra.iter().copied()));
        let is_usual = |at: usize| {
            format != TextFormat::Table
                || at >= COLUMNS.len()
                || is_in_table(all[at].trim_start_matches("c2s_").trim_start_matches("s2c_"))
        };
        let shown = choice.project(&all, is_usual).map_err(io::Error::other)?;
        let rows = RowPrinter::new(out, format, shown.names.clone())?;
        Ok(RecordPrinter { rows, chosen: choice.is_made().then_some(shown), are_held: false })
    }

    /// Keeps a table within `width` characters, if there is such a limit.
    pub fn fit(&mut self, width: Option<usize>) {
        self.rows.fit(width, 2);
    }

    /// A table leaves out each of these columns for as long as it has only nulls.
    pub fn hide_if_empty(&mut self, columns: &'static [&str]) {
        self.rows.hide_if_empty(columns);
    }

    pub fn print(&mut self, record: &Record, labels: &Labels) -> io::Result<()> {
        self.print_with_extra(record, labels, None)
    }

    pub fn print_with_extra(
        &mut self,
        record: &Record,
        labels: &Labels,
        extra: impl IntoIterator<Item = Value>,
    ) -> io::Result<()> {
        if let Some(chosen) = &self.chosen {
            let row = Vec::from_iter(shown_values(record, labels, self.are_held).into_iter().chain(extra));
            return self.rows.print(&chosen.of(&row));
        }
        let is_open = self.are_held && record.ending == Ending::Idle;
        let write = |line: &mut LineWriter| write_record(line, record, labels, is_open);
        self.rows.print_after(write, &Vec::from_iter(extra))
    }

    pub fn finish(self) -> io::Result<()> {
        self.rows.finish()
    }
}

fn write_record(line: &mut LineWriter, record: &Record, labels: &Labels, is_open: bool) {
    line.with_constant_format(
        #[inline(always)]
        |line| columns::visit(record, &mut CellWriter { line, labels, is_open }),
    );
}

struct CellWriter<'a, 'b> {
    line: &'a mut LineWriter<'b>,
    labels: &'a Labels,
    is_open: bool,
}

impl Visitor for CellWriter<'_, '_> {
    #[inline(always)]
    fn cell(&mut self, prefix: &str, name: &str, cell: Cell) {
        let (line, labels) = (&mut *self.line, self.labels);
        if line.format() == TextFormat::Table && !is_in_table(name) {
            return;
        }
        line.plain_name(prefix, name);
        let tap_name = |&tap| labels.tap_name(tap);
        match cell {
            Cell::Address(address) => line.address(address),
            Cell::Flag(Some(flag)) => line.flag(flag),
            Cell::Number(Some(number)) => line.number(number),
            Cell::Time(Some(time_us)) => line.time(time_us),
            Cell::Word(Vocabulary::Ending, _) if self.is_open => line.plain_text(OPEN.as_bytes()),
            Cell::Word(vocabulary, Some(word)) => line.plain_text(vocabulary.word(word, labels).as_bytes()),
            Cell::Taps(taps @ ([] | [_])) => line.list(taps.iter().map(tap_name)),
            Cell::Taps(taps) => {
                line.list(labels.sorted_by_name(taps).into_iter().map(|tap| labels.tap_name(tap)))
            }
            Cell::TapPair(Some((first, second))) => {
                line.list([first, second].map(|tap| labels.tap_name(tap)))
            }
            Cell::Reasons(reasons) if reasons.is_empty() => line.list([]),
            Cell::Reasons(reasons) => line.list(reasons.iter().map(|reason| reason.as_str())),
            Cell::Flag(None) | Cell::Number(None) | Cell::Time(None) => line.null(),
            Cell::Word(_, None) | Cell::TapPair(None) => line.null(),
        }
    }
}

/// The names of the Parquet file's columns.
pub fn record_columns<'a>() -> impl Iterator<Item = &'a str> {
    COLUMNS.iter().map(|column| column.name.as_str())
}

/// One value for each of [`record_columns`].
pub fn record_values(record: &Record, labels: &Labels) -> Vec<Value> {
    let mut collect = ValueCollector { labels, values: Vec::with_capacity(COLUMNS.len()) };
    columns::visit(record, &mut collect);
    collect.values
}

/// Like [`record_values`], but a connection that a node still holds has not fallen silent, so its `ending` is `open`,
/// not `idle`.
pub fn shown_values(record: &Record, labels: &Labels, is_held: bool) -> Vec<Value> {
    let mut values = record_values(record, labels);
    if is_held && record.ending == Ending::Idle {
        let ending = record_columns().position(|name| name == "ending").expect("it is a column");
        values[ending] = Value::Text(OPEN.into());
    }
    values
}

struct ValueCollector<'a> {
    labels: &'a Labels,
    values: Vec<Value>,
}

impl Visitor for ValueCollector<'_> {
    fn cell(&mut self, _: &str, _: &str, cell: Cell) {
        let names =
            |taps: &[u16]| Value::List(taps.iter().map(|&tap| self.labels.tap_name(tap).into()).collect());
        self.values.push(match cell {
            Cell::Address(address) => Value::Text(address.to_string()),
            Cell::Flag(flag) => flag.map_or(Value::Null, Value::Flag),
            Cell::Number(number) => number.map_or(Value::Null, Value::Number),
            Cell::Time(time_us) => {
                time_us.map_or(Value::Null, |us| Value::Time(CaptureTime::from_micros(us.cast_unsigned())))
            }
            Cell::Word(vocabulary, word) => {
                word.map_or(Value::Null, |word| Value::Text(vocabulary.word(word, self.labels).to_owned()))
            }
            Cell::Taps(taps) => names(&self.labels.sorted_by_name(taps)),
            Cell::TapPair(pair) => pair.map_or(Value::Null, |(first, second)| names(&[first, second])),
            Cell::Reasons(reasons) => {
                Value::List(reasons.iter().map(|reason| reason.as_str().into()).collect())
            }
        });
    }
}
