//! Records as rows of values.

use std::io::{self, Write};

use crosstap_record::{Ending, Record};

use super::{Format, RowPrinter, Value};
use crosstap_export::columns::{COLUMNS, Cell, Visitor};
use crosstap_export::{Labels, columns};

/// The columns that a table has room for.
const TABLE_COLUMNS: [&str; 18] = [
    "client_ip",
    "client_port",
    "server_ip",
    "server_port",
    "first_seen",
    "handshake",
    "ending",
    "path",
    "partial",
    "partial_reasons",
    "rtt_min_us",
    "c2s_bytes",
    "c2s_taps",
    "c2s_retransmissions",
    "s2c_bytes",
    "s2c_taps",
    "s2c_retransmissions",
    "resumed_from",
];

/// Prints records: every column of the Parquet file as JSON lines or CSV, and the main ones as a table.
pub struct RecordPrinter<W: Write> {
    rows: RowPrinter<W>,
    shown: Vec<bool>,
}

impl<W: Write> RecordPrinter<W> {
    /// `out` should be buffered.
    pub fn new(out: W, format: Format) -> io::Result<RecordPrinter<W>> {
        RecordPrinter::with_extra(out, format, &[])
    }

    /// With further columns after the record's own.
    pub fn with_extra(out: W, format: Format, extra: &[&str]) -> io::Result<RecordPrinter<W>> {
        let is_shown = |name: &&str| format != Format::Table || TABLE_COLUMNS.contains(name);
        let columns =
            record_columns().filter(is_shown).chain(extra.iter().copied()).map(String::from).collect();
        let shown = record_columns().map(|name| is_shown(&name)).collect();
        Ok(RecordPrinter { rows: RowPrinter::new(out, format, columns)?, shown })
    }

    /// Keeps a table within `width` characters, if there is such a limit.
    pub fn fit(&mut self, width: Option<usize>) {
        self.rows.fit(width, 2);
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
        self.print_values(record_values(record, labels), extra)
    }

    /// `values` has one for each of [`record_columns`].
    pub fn print_values(
        &mut self,
        values: Vec<Value>,
        extra: impl IntoIterator<Item = Value>,
    ) -> io::Result<()> {
        let values = values.into_iter().zip(&self.shown);
        let row: Vec<Value> =
            values.filter_map(|(value, &shown)| shown.then_some(value)).chain(extra).collect();
        self.rows.print(&row)
    }

    pub fn finish(self) -> io::Result<()> {
        self.rows.finish()
    }
}

/// The names of the Parquet file's columns.
pub fn record_columns<'a>() -> impl Iterator<Item = &'a str> {
    COLUMNS.iter().map(|column| column.name.as_str())
}

/// One value for each of [`record_columns`].
pub fn record_values(record: &Record, labels: &Labels) -> Vec<Value> {
    let mut collect = Collect { labels, values: Vec::with_capacity(COLUMNS.len()) };
    columns::visit(record, &mut collect);
    collect.values
}

/// The same, but if a node still holds the connection it has not fallen silent, so its `ending` is `open`, not `idle`.
pub fn shown_values(record: &Record, labels: &Labels, is_held: bool) -> Vec<Value> {
    let mut values = record_values(record, labels);
    if is_held && record.ending == Ending::Idle {
        let ending = record_columns().position(|name| name == "ending").expect("it is a column");
        values[ending] = Value::Text("open".into());
    }
    values
}

struct Collect<'a> {
    labels: &'a Labels,
    values: Vec<Value>,
}

impl Visitor for Collect<'_> {
    fn cell(&mut self, _: &str, _: &str, cell: Cell) {
        let names =
            |taps: &[u16]| Value::List(taps.iter().map(|&tap| self.labels.tap_name(tap).into()).collect());
        self.values.push(match cell {
            Cell::Address(address) => Value::Text(address.to_string()),
            Cell::Flag(flag) => flag.map_or(Value::Null, Value::Flag),
            Cell::Number(number) => number.map_or(Value::Null, Value::Number),
            Cell::Time(time_us) => time_us.map_or(Value::Null, Value::Time),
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
