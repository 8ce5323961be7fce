//! Writes the cells of one row as text, in any [`TextFormat`]. Records and reports both go through it.
//!
//! Its methods are inlined, so that a caller with a constant format and constant names pays for neither.

use std::io::Write;
use std::net::IpAddr;

use chrono::{DateTime, Datelike, SecondsFormat, Timelike};
use crosstap_export::AddressText;

use super::{TextFormat, Value};

const IN_MEMORY: &str = "writing to memory cannot fail";

/// Where a table's cell ends in the text of its rows.
#[derive(Clone, Copy)]
pub struct CellEnd {
    pub at: usize,
    pub is_numeric: bool,
}

/// Each cell is a call of [`LineWriter::name`], and then one of a value's.
pub struct LineWriter<'a> {
    format: TextFormat,
    text: &'a mut Vec<u8>,
    /// A table's cells have no separator until they are aligned.
    ends: &'a mut Vec<CellEnd>,
}

impl<'a> LineWriter<'a> {
    #[inline(always)]
    pub fn start(format: TextFormat, text: &'a mut Vec<u8>, ends: &'a mut Vec<CellEnd>) -> LineWriter<'a> {
        if format == TextFormat::Jsonl {
            text.push(b'{');
        }
        LineWriter { format, text, ends }
    }

    /// Closes a row of at least one cell. It adds no newline.
    #[inline(always)]
    pub fn finish(self) {
        if self.format != TextFormat::Table {
            let _last_comma = self.text.pop();
        }
        if self.format == TextFormat::Jsonl {
            self.text.push(b'}');
        }
    }

    /// Calls `write`, of which each format gets a copy that has no branches on the format.
    #[inline(always)]
    pub fn with_constant_format(&mut self, write: impl Fn(&mut LineWriter)) {
        let (text, ends) = (&mut *self.text, &mut *self.ends);
        match self.format {
            TextFormat::Table => write(&mut LineWriter { format: TextFormat::Table, text, ends }),
            TextFormat::Jsonl => write(&mut LineWriter { format: TextFormat::Jsonl, text, ends }),
            TextFormat::Csv => write(&mut LineWriter { format: TextFormat::Csv, text, ends }),
        }
    }

    #[inline(always)]
    pub fn format(&self) -> TextFormat {
        self.format
    }

    /// The next cell's name, in two parts that need no escaping.
    #[inline(always)]
    pub fn plain_name(&mut self, prefix: &str, name: &str) {
        if self.format == TextFormat::Jsonl {
            self.text.push(b'"');
            self.text.extend_from_slice(prefix.as_bytes());
            self.text.extend_from_slice(name.as_bytes());
            self.text.extend_from_slice(b"\":");
        }
    }

    /// The next cell's name.
    #[inline(always)]
    pub fn name(&mut self, name: &str) {
        if self.format == TextFormat::Jsonl {
            json_text(self.text, name);
            self.text.push(b':');
        }
    }

    #[inline(always)]
    pub fn value(&mut self, value: &Value) {
        match value {
            Value::Null => self.null(),
            Value::Flag(flag) => self.flag(*flag),
            Value::Number(number) => self.number(*number),
            Value::Decimal(decimal) => self.decimal(*decimal),
            Value::Time(time) => self.time(time.as_micros().cast_signed()),
            Value::Text(text) => self.text(text),
            Value::List(items) => self.list(items.iter().map(String::as_str)),
        }
    }

    #[inline(always)]
    pub fn null(&mut self) {
        match self.format {
            TextFormat::Table => self.text.push(b'-'),
            TextFormat::Jsonl => self.text.extend_from_slice(b"null"),
            TextFormat::Csv => {}
        }
        self.end_cell(false);
    }

    #[inline(always)]
    pub fn flag(&mut self, flag: bool) {
        match flag {
            true => self.text.extend_from_slice(b"true"),
            false => self.text.extend_from_slice(b"false"),
        }
        self.end_cell(false);
    }

    #[inline(always)]
    pub fn number(&mut self, number: i64) {
        match number {
            0..10 => self.text.push(b'0' + number as u8),
            _ => long_number(self.text, number),
        }
        self.end_cell(true);
    }

    #[inline(always)]
    fn decimal(&mut self, decimal: f64) {
        match self.format {
            TextFormat::Table => write!(self.text, "{decimal:.3}").expect(IN_MEMORY),
            TextFormat::Jsonl => serde_json::to_writer(&mut *self.text, &decimal).expect(IN_MEMORY),
            TextFormat::Csv => write!(self.text, "{decimal}").expect(IN_MEMORY),
        }
        self.end_cell(true);
    }

    /// Microseconds since the Unix epoch.
    #[inline(always)]
    pub fn time(&mut self, time_us: i64) {
        const WHOLE_SECOND: &[u8] = b".000000Z";
        self.quote();
        time_text(self.text, time_us);
        if self.format == TextFormat::Table && self.text.ends_with(WHOLE_SECOND) {
            self.text.truncate(self.text.len() - WHOLE_SECOND.len());
            self.text.push(b'Z');
        }
        self.quote();
        self.end_cell(false);
    }

    #[inline(always)]
    pub fn address(&mut self, address: IpAddr) {
        self.quote();
        AddressText::of(address).append_to(self.text);
        self.quote();
        self.end_cell(false);
    }

    /// Text of crosstap's own, which is not empty and needs no escaping.
    #[inline(always)]
    pub fn plain_text(&mut self, text: &[u8]) {
        self.quote();
        self.text.extend_from_slice(text);
        self.quote();
        self.end_cell(false);
    }

    #[inline(always)]
    fn text(&mut self, text: &str) {
        match self.format {
            TextFormat::Table => table_text(self.text, [text]),
            TextFormat::Jsonl => json_text(self.text, text),
            TextFormat::Csv => csv_text(self.text, [text]),
        }
        self.end_cell(false);
    }

    #[inline(always)]
    pub fn list<'t>(&mut self, items: impl IntoIterator<Item = &'t str>) {
        match self.format {
            TextFormat::Table => table_text(self.text, items),
            TextFormat::Jsonl => {
                self.text.push(b'[');
                join(self.text, items, b',', json_text);
                self.text.push(b']');
            }
            TextFormat::Csv => csv_text(self.text, items),
        }
        self.end_cell(false);
    }

    #[inline(always)]
    fn quote(&mut self) {
        if self.format == TextFormat::Jsonl {
            self.text.push(b'"');
        }
    }

    #[inline(always)]
    fn end_cell(&mut self, is_numeric: bool) {
        match self.format {
            TextFormat::Table => self.ends.push(CellEnd { at: self.text.len(), is_numeric }),
            TextFormat::Jsonl | TextFormat::Csv => self.text.push(b','),
        }
    }
}

#[inline(never)]
fn long_number(out: &mut Vec<u8>, number: i64) {
    out.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
}

/// RFC 3339, in UTC and to the microsecond.
pub fn time_text(out: &mut Vec<u8>, time_us: i64) {
    let zoned = DateTime::from_timestamp_micros(time_us).unwrap_or(DateTime::<chrono::Utc>::MAX_UTC);
    let time = zoned.naive_utc();
    let year @ 0..=9999 = time.year() else {
        return out.extend_from_slice(zoned.to_rfc3339_opts(SecondsFormat::Micros, true).as_bytes());
    };
    let mut text = *b"0000-00-00T00:00:00.000000Z";
    let mut put = |place: std::ops::Range<usize>, mut number: u32| {
        for digit in text[place].iter_mut().rev() {
            (*digit, number) = (b'0' + (number % 10) as u8, number / 10);
        }
    };
    put(0..4, year.cast_unsigned());
    put(5..7, time.month());
    put(8..10, time.day());
    put(11..13, time.hour());
    put(14..16, time.minute());
    put(17..19, time.second());
    put(20..26, time.nanosecond() / 1000);
    out.extend_from_slice(&text);
}

/// Whether the text has only characters of a usual tap's name, which no format has to escape.
#[inline]
fn is_usual(text: &[u8]) -> bool {
    static IS_USUAL: [bool; 256] = {
        let (mut table, mut byte) = ([false; 256], 0u8);
        while byte.is_ascii() {
            table[byte as usize] = byte.is_ascii_alphanumeric() || matches!(byte, b'-' | b'_' | b'.');
            byte += 1;
        }
        table
    };
    text.iter().all(|&byte| IS_USUAL[usize::from(byte)])
}

fn json_text(out: &mut Vec<u8>, text: &str) {
    serde_json::to_writer(out, text).expect(IN_MEMORY);
}

fn csv_text<'t>(out: &mut Vec<u8>, items: impl IntoIterator<Item = &'t str>) {
    let start = out.len();
    if join_usual(out, items, b';') && out.get(start) != Some(&b'-') {
        return;
    }
    let text = take_text(out, start);
    // A spreadsheet would run these as formulas.
    let runs = text.starts_with(['\t', '\r']) || text.trim_start().starts_with(['=', '+', '-', '@']);
    let guard = if runs { "'" } else { "" };
    let quote = if text.contains([',', '"', '\n', '\r']) { "\"" } else { "" };
    write!(out, "{quote}{guard}{}{quote}", text.replace('"', "\"\"")).expect(IN_MEMORY);
}

fn table_text<'t>(out: &mut Vec<u8>, items: impl IntoIterator<Item = &'t str>) {
    let start = out.len();
    if !join_usual(out, items, b',') {
        // A terminal would obey control characters.
        let text = take_text(out, start).replace(char::is_control, "\u{fffd}");
        out.extend_from_slice(text.as_bytes());
    } else if out.len() == start {
        out.push(b'-');
    }
}

/// Appends the items as they are, and returns whether all were [usual](is_usual).
fn join_usual<'t>(out: &mut Vec<u8>, items: impl IntoIterator<Item = &'t str>, separator: u8) -> bool {
    let mut are_usual = true;
    join(out, items, separator, |out, item| {
        are_usual &= is_usual(item.as_bytes());
        out.extend_from_slice(item.as_bytes());
    });
    are_usual
}

fn join<'t>(
    out: &mut Vec<u8>,
    items: impl IntoIterator<Item = &'t str>,
    separator: u8,
    mut write: impl FnMut(&mut Vec<u8>, &str),
) {
    for (index, item) in items.into_iter().enumerate() {
        if index > 0 {
            out.push(separator);
        }
        write(out, item);
    }
}

fn take_text(out: &mut Vec<u8>, start: usize) -> String {
    String::from_utf8(out.split_off(start)).expect("it was written from text")
}
