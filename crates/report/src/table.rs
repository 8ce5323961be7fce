//! A report's answer, and how it is printed.

use std::io::{self, Write};

use crosstap_export::Problem;

use crate::nats::NAT_COLUMNS;
use crate::pauses::SAMPLED_COLUMN;
use crate::text::{ColumnChoice, RowPrinter, TextFormat, Value};

/// The columns that say what a row stands for.
const TIME_COLUMNS: [&str; 4] = ["minute", "hour", "day", "week"];
const KEY_COLUMNS: [&str; 13] = [
    "kind",
    "name",
    "tap",
    "c2s_tap",
    "s2c_tap",
    "upstream_tap",
    "downstream_tap",
    "site",
    "group",
    "asn",
    "server",
    "client",
    "prefix",
];
/// A table for reading leaves these to its notes, and `missing_taps` too unless its rows are times. It has the
/// sampled share only if a shard was paused, and the columns of NATs and moves only if they have a value.
const NOTED_COLUMNS: [&str; 3] = ["missing_from", "missing_to", "retired_taps"];
/// The columns of `report changes` that only a moved route gives a value.
pub const MOVE_COLUMNS: [&str; 3] = ["left_taps", "joined_taps", "places"];

#[derive(Clone, Debug, PartialEq, serde::Serialize)]
pub struct ReportTable {
    pub columns: Vec<&'static str>,
    pub rows: Vec<Vec<Value>>,
    /// Sentences on the taps that were missing, and on what the rows leave open.
    pub notes: Vec<String>,
    /// The files because of which the rows may not be the whole answer.
    pub problems: Vec<Problem>,
}

impl ReportTable {
    /// `width` is the screen's, if a table has to fit one. Only [`TextFormat::Table`] has the notes.
    pub fn print(&self, out: impl Write, format: TextFormat, width: Option<usize>) -> io::Result<()> {
        self.print_chosen(out, format, width, &ColumnChoice::default())
    }

    /// Like [`ReportTable::print`], with the columns that were chosen.
    pub fn print_chosen(
        &self,
        out: impl Write,
        format: TextFormat,
        width: Option<usize>,
        choice: &ColumnChoice,
    ) -> io::Result<()> {
        let is_noted = |at: usize| {
            let name = self.columns[at];
            NOTED_COLUMNS.contains(&name)
                || (name == SAMPLED_COLUMN
                    && !self.rows.iter().any(|row| matches!(row[at], Value::Decimal(..100.0))))
                || ((NAT_COLUMNS.contains(&name) || MOVE_COLUMNS.contains(&name) || name == "leg")
                    && self.rows.iter().all(|row| row[at] == Value::Null))
                || (name == "missing_taps" && !TIME_COLUMNS.contains(&self.columns[0]))
        };
        let shown = choice.project(&self.columns, |at| format != TextFormat::Table || !is_noted(at));
        let shown = shown.map_err(io::Error::other)?;
        let mut out = io::BufWriter::new(out);
        let mut printer = RowPrinter::new(&mut out, format, shown.names.clone())?;
        printer.fit(width, shown.names.iter().take_while(|name| is_key(name)).count());
        self.rows.iter().try_for_each(|row| printer.print(&shown.of(row)))?;
        printer.finish()?;
        if format == TextFormat::Table && !self.notes.is_empty() {
            writeln!(out)?;
            self.print_notes(&mut out, "", width)?;
        }
        out.flush()
    }

    /// How many of the first columns say what a row stands for.
    pub(crate) fn key_columns(&self) -> usize {
        self.columns.iter().take_while(|name| is_key(name)).count()
    }

    /// Each note begins a line with `prefix`. Its further lines stay as they are.
    pub fn print_notes(&self, mut out: impl Write, prefix: &str, width: Option<usize>) -> io::Result<()> {
        for note in &self.notes {
            let (mut line, mut lines) = (prefix.to_owned(), note.lines());
            for word in Value::Text(lines.next().unwrap_or_default().into()).for_table().split_inclusive(' ')
            {
                if width.is_some_and(|width| line.len() + word.trim_end().len() > width) {
                    writeln!(out, "{}", std::mem::take(&mut line).trim_end())?;
                }
                line.push_str(word);
            }
            writeln!(out, "{line}")?;
            lines.try_for_each(|line| writeln!(out, "{}", Value::Text(line.into()).for_table()))?;
        }
        Ok(())
    }
}

fn is_key(column: &str) -> bool {
    TIME_COLUMNS.contains(&column) || KEY_COLUMNS.contains(&column)
}
