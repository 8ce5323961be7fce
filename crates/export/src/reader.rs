//! Reads record files back, through the `parquet` crate's decoders.

use std::net::IpAddr;

use bytes::Bytes;
use crosstap_record::{Record, Taps};
use parquet::column::reader::{ColumnReader, get_column_reader, get_typed_column_reader};
use parquet::data_type::{BoolType, ByteArray, ByteArrayType, DataType, Int64Type};

use crate::columns::{self, COLUMNS, Kind, Vocabulary};
use crate::footer::Footer;
use crate::pages::CheckedPages;
use crate::{FormatError, Labels};

/// Calls `each` with every record in the file. Tap ids follow `labels`, which gains the taps that it lacks.
pub fn decode_records(file: Bytes, labels: &mut Labels, each: impl FnMut(Record)) -> Result<(), FormatError> {
    RecordFile::open(file)?.decode_all(labels, each)
}

/// A record file whose row groups can be decoded one by one, on any thread.
pub struct RecordFile {
    bytes: Bytes,
    footer: Footer,
}

impl RecordFile {
    pub fn open(bytes: Bytes) -> Result<RecordFile, FormatError> {
        if !bytes.starts_with(b"PAR1") {
            return Err(FormatError::damaged("it is not Parquet"));
        }
        Ok(RecordFile { footer: Footer::parse(&bytes)?, bytes })
    }

    pub fn footer(&self) -> &Footer {
        &self.footer
    }

    pub fn row_groups(&self) -> usize {
        self.footer.metadata.num_row_groups()
    }

    pub fn decode_all(&self, labels: &mut Labels, mut each: impl FnMut(Record)) -> Result<(), FormatError> {
        (0..self.row_groups()).try_for_each(|index| self.decode(index, labels, |record, _| each(record)))
    }

    pub fn decode(
        &self,
        row_group: usize,
        labels: &mut Labels,
        mut each: impl FnMut(Record, &Labels),
    ) -> Result<(), FormatError> {
        self.for_each_batch(
            row_group,
            |_| true,
            labels,
            |columns, rows, labels| {
                (0..rows).for_each(|row| {
                    each(columns::assemble(&mut BatchRow { columns: columns.iter(), row }), labels)
                });
            },
        )
    }

    /// Whether any endpoint in the row group is `wanted`, at a fraction of the cost of decoding it.
    pub fn has_address(
        &self,
        row_group: usize,
        wanted: impl Fn(&IpAddr) -> bool,
    ) -> Result<bool, FormatError> {
        let mut found = false;
        self.for_each_batch(
            row_group,
            |kind| kind == Kind::Address,
            &mut Labels::default(),
            |columns, _, _| {
                found |= columns
                    .iter()
                    .any(|batch| matches!(batch, DecodedColumn::Addresses(all) if all.iter().any(&wanted)));
            },
        )?;
        Ok(found)
    }

    fn for_each_batch(
        &self,
        row_group: usize,
        wanted: impl Fn(Kind) -> bool,
        labels: &mut Labels,
        mut each: impl FnMut(&[DecodedColumn], usize, &Labels),
    ) -> Result<(), FormatError> {
        let decode = || {
            let mut readers = Vec::new();
            let mut remaining = self.footer.metadata.row_group(row_group).num_rows().max(0) as usize;
            let stored = &COLUMNS[..self.footer.columns()];
            for (index, column) in stored.iter().enumerate().filter(|(_, column)| wanted(column.kind)) {
                readers.push((TypedReader::new(self.column(row_group, index, remaining)?), column.kind));
            }
            while remaining > 0 {
                let rows = remaining.min(BATCH_ROWS);
                let columns = readers.iter_mut().map(|(reader, kind)| reader.read(rows, *kind, labels));
                each(&columns.collect::<Result<Vec<_>, _>>()?, rows, labels);
                remaining -= rows;
            }
            Ok(())
        };
        // The decoders panic on some damage that a version 1 file has no checksum to reveal.
        crosstap_panic::contain(decode).map_err(FormatError::Damaged)?
    }

    fn column(&self, row_group: usize, column: usize, rows: usize) -> Result<ColumnReader, FormatError> {
        let chunk = self.footer.metadata.row_group(row_group).column(column);
        let (start, length) = chunk.byte_range();
        let bytes = self.bytes.get(start as usize..).and_then(|rest| rest.get(..length as usize));
        let bytes = bytes.ok_or_else(|| FormatError::damaged("a column lies outside it"))?;
        self.footer.check_chunk(row_group, column, bytes)?;
        let pages = CheckedPages::new(self.bytes.clone(), chunk, rows)?;
        Ok(get_column_reader(chunk.column_descr_ptr(), Box::new(pages)))
    }
}

const BATCH_ROWS: usize = 1024;

/// A batch of one column, with one entry a row.
enum DecodedColumn {
    Addresses(Vec<IpAddr>),
    Scalars(Vec<Option<i64>>),
    Lists(Vec<Taps>),
}

enum TypedReader {
    Flags(Values<BoolType>),
    Numbers(Values<Int64Type>),
    Texts(Values<ByteArrayType>),
}

impl TypedReader {
    fn new(reader: ColumnReader) -> TypedReader {
        match reader {
            ColumnReader::BoolColumnReader(_) => TypedReader::Flags(Values::new(reader)),
            ColumnReader::Int64ColumnReader(_) => TypedReader::Numbers(Values::new(reader)),
            _ => TypedReader::Texts(Values::new(reader)),
        }
    }

    fn read(&mut self, rows: usize, kind: Kind, labels: &mut Labels) -> Result<DecodedColumn, FormatError> {
        let mut number =
            |vocabulary: Vocabulary, word: &ByteArray| vocabulary.number(word.as_utf8().ok()?, labels);
        Ok(match (self, kind) {
            (TypedReader::Flags(values), _) => {
                DecodedColumn::Scalars(values.scalars(rows, |&flag| Some(flag.into()))?)
            }
            (TypedReader::Numbers(values), _) => {
                DecodedColumn::Scalars(values.scalars(rows, |&number| Some(number))?)
            }
            (TypedReader::Texts(values), Kind::Word(vocabulary)) => {
                DecodedColumn::Scalars(values.scalars(rows, |word| number(vocabulary, word).map(i64::from))?)
            }
            (TypedReader::Texts(values), Kind::List(vocabulary)) => {
                DecodedColumn::Lists(values.lists(rows, |word| number(vocabulary, word))?)
            }
            (TypedReader::Texts(values), _) => {
                let addresses = values.scalars(rows, |text| text.as_utf8().ok()?.parse().ok())?;
                DecodedColumn::Addresses(addresses.into_iter().collect::<Option<_>>().ok_or_else(bad_value)?)
            }
        })
    }
}

struct Values<T: DataType> {
    reader: parquet::column::reader::ColumnReaderImpl<T>,
    definitions: Vec<i16>,
    repetitions: Vec<i16>,
    values: Vec<T::T>,
}

impl<T: DataType> Values<T> {
    fn new(reader: ColumnReader) -> Values<T> {
        let reader = get_typed_column_reader(reader);
        Values { reader, definitions: Vec::new(), repetitions: Vec::new(), values: Vec::new() }
    }

    fn fill(&mut self, rows: usize) -> Result<(), FormatError> {
        let Values { reader, definitions, repetitions, values } = self;
        definitions.clear();
        repetitions.clear();
        values.clear();
        let (read, ..) = reader.read_records(rows, Some(definitions), Some(repetitions), values)?;
        if read == rows { Ok(()) } else { Err(FormatError::Damaged("a column ends early".into())) }
    }

    fn scalars<V>(
        &mut self,
        rows: usize,
        mut convert: impl FnMut(&T::T) -> Option<V>,
    ) -> Result<Vec<Option<V>>, FormatError> {
        self.fill(rows)?;
        let mut values = self.values.iter();
        let mut scalars = Vec::with_capacity(rows);
        for &level in &self.definitions {
            let value = (level > 0).then(|| values.next().and_then(&mut convert).ok_or_else(bad_value));
            scalars.push(value.transpose()?);
        }
        Ok(scalars)
    }

    fn lists(
        &mut self,
        rows: usize,
        mut convert: impl FnMut(&T::T) -> Option<u16>,
    ) -> Result<Vec<Taps>, FormatError> {
        self.fill(rows)?;
        let mut values = self.values.iter();
        let mut lists = Vec::with_capacity(rows);
        for (&definition, &repetition) in self.definitions.iter().zip(&self.repetitions) {
            if repetition == 0 {
                lists.push(Taps::new());
            }
            if definition == 2 {
                let word = values.next().and_then(&mut convert).ok_or_else(bad_value)?;
                lists.last_mut().ok_or_else(bad_value)?.push(word);
            }
        }
        if lists.len() == rows { Ok(lists) } else { Err(bad_value()) }
    }
}

fn bad_value() -> FormatError {
    FormatError::Damaged("a column holds a value that it cannot have".into())
}

struct BatchRow<'a> {
    columns: std::slice::Iter<'a, DecodedColumn>,
    row: usize,
}

impl columns::Row for BatchRow<'_> {
    fn address(&mut self) -> IpAddr {
        let Some(DecodedColumn::Addresses(addresses)) = self.columns.next() else {
            unreachable!("{IN_ORDER}")
        };
        addresses[self.row]
    }

    fn scalar(&mut self) -> Option<i64> {
        let DecodedColumn::Scalars(scalars) = self.columns.next()? else { unreachable!("{IN_ORDER}") };
        scalars[self.row]
    }

    fn list(&mut self) -> Taps {
        let Some(DecodedColumn::Lists(lists)) = self.columns.next() else { unreachable!("{IN_ORDER}") };
        Taps::from_slice(&lists[self.row])
    }
}

const IN_ORDER: &str = "cells are asked for in column order";
