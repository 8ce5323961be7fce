//! Prints rows of values in any [`Format`].

use std::io::{self, Write};

use chrono::{DateTime, SecondsFormat};
use serde::{Serialize, Serializer};

use super::table::{Screen, TablePrinter};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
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
    Time(i64),
    Text(String),
    List(Vec<String>),
}

fn serialize_time<S: Serializer>(time_us: &i64, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&time_text(*time_us))
}

fn time_text(time_us: i64) -> String {
    let time = DateTime::from_timestamp_micros(time_us).unwrap_or(DateTime::<chrono::Utc>::MAX_UTC);
    time.to_rfc3339_opts(SecondsFormat::Micros, true)
}

impl Value {
    fn plain(&self, list_separator: &str) -> String {
        match self {
            Value::Null => String::new(),
            Value::Flag(flag) => flag.to_string(),
            Value::Number(number) => number.to_string(),
            Value::Decimal(decimal) => decimal.to_string(),
            Value::Time(time_us) => time_text(*time_us),
            Value::Text(text) => text.clone(),
            Value::List(items) => items.join(list_separator),
        }
    }

    fn for_csv(&self) -> String {
        let text = self.plain(";");
        let is_text = matches!(self, Value::Text(_) | Value::List(_));
        // A spreadsheet would run these as formulas.
        let runs = text.starts_with(['\t', '\r']) || text.trim_start().starts_with(['=', '+', '-', '@']);
        if is_text && runs { format!("'{text}") } else { text }
    }

    pub(crate) fn for_table(&self) -> String {
        let text = match self {
            Value::Decimal(decimal) => format!("{decimal:.3}"),
            Value::Time(time_us) => time_text(*time_us).replace(".000000Z", "Z"),
            other => other.plain(","),
        };
        // A terminal would obey control characters.
        if text.is_empty() { "-".to_owned() } else { text.replace(char::is_control, "\u{fffd}") }
    }
}

/// Call [`RowPrinter::finish`] after the last row.
pub struct RowPrinter<W: Write> {
    columns: Vec<String>,
    output: Output<W>,
}

enum Output<W: Write> {
    Table(TablePrinter<W>),
    Jsonl(W),
    Csv(Box<csv::Writer<W>>),
}

impl<W: Write> RowPrinter<W> {
    pub fn new(out: W, format: Format, columns: Vec<String>) -> io::Result<RowPrinter<W>> {
        let output = match format {
            Format::Table => Output::Table(TablePrinter::new(out)),
            Format::Jsonl => Output::Jsonl(out),
            Format::Csv => {
                let mut writer = csv::Writer::from_writer(out);
                writer.write_record(&columns).map_err(io_error)?;
                Output::Csv(Box::new(writer))
            }
        };
        Ok(RowPrinter { columns, output })
    }

    /// Keeps a table within `width` characters, if there is such a limit. The first `keys` columns tell its rows apart.
    pub fn fit(&mut self, width: Option<usize>, keys: usize) {
        if let Output::Table(table) = &mut self.output {
            table.screen = width.map(|width| Screen { width, keys });
        }
    }

    pub fn print(&mut self, row: &[Value]) -> io::Result<()> {
        match &mut self.output {
            Output::Table(table) => table.push(&self.columns, row),
            Output::Jsonl(out) => {
                serde_json::Serializer::new(&mut *out).collect_map(self.columns.iter().zip(row))?;
                out.write_all(b"\n")
            }
            Output::Csv(writer) => writer.write_record(row.iter().map(Value::for_csv)).map_err(io_error),
        }
    }

    pub fn finish(mut self) -> io::Result<()> {
        match &mut self.output {
            Output::Table(table) => table.finish(&self.columns),
            Output::Jsonl(out) => out.flush(),
            Output::Csv(writer) => writer.flush(),
        }
    }
}

/// Keeps the kind of a failed write, so that a closed pipe can be told from a fault.
fn io_error(error: csv::Error) -> io::Error {
    match error.into_kind() {
        csv::ErrorKind::Io(error) => error,
        other => io::Error::other(format!("{other:?}")),
    }
}
