//! Records from the server's answer to [`select`](super::query::select), in its RowBinary format.

use std::net::IpAddr;

use crosstap_export::Labels;
use crosstap_export::columns::{self, COLUMNS, ColumnKind, RecordColumn, Vocabulary};
use crosstap_record::{Record, Taps};
use crosstap_report::FoundRecords;

/// Takes an answer in chunks, which may end anywhere.
#[derive(Default)]
pub struct RowReader {
    unread: Vec<u8>,
}

impl RowReader {
    /// The records that this chunk completes, and the id of each one's sink.
    pub fn read(&mut self, chunk: &[u8]) -> Result<(FoundRecords, Vec<u64>), String> {
        self.unread.extend_from_slice(chunk);
        let (mut found, mut sinks, mut rest) = (FoundRecords::default(), Vec::new(), &self.unread[..]);
        loop {
            let mut parser = RowParser { bytes: rest, labels: &mut found.labels };
            match parser.take().and_then(|sink| Ok((sink, parser.record()?))) {
                Ok((sink, record)) => {
                    sinks.push(u64::from_le_bytes(sink));
                    found.records.push(record);
                }
                Err(ParseStop::CutShort) => break,
                Err(ParseStop::UnknownWord(word)) => {
                    return Err(format!("this release does not know the value {word:?}"));
                }
            }
            rest = parser.bytes;
        }
        self.unread = rest.to_vec();
        Ok((found, sinks))
    }

    pub fn finish(self) -> Result<(), String> {
        if self.unread.is_empty() { Ok(()) } else { Err("the answer ends within a row".into()) }
    }
}

enum ParseStop {
    CutShort,
    UnknownWord(String),
}

struct RowParser<'a, 'l> {
    bytes: &'a [u8],
    labels: &'l mut Labels,
}

impl RowParser<'_, '_> {
    fn record(&mut self) -> Result<Record, ParseStop> {
        let [ip_version] = self.take()?;
        let (mut addresses, mut scalars, mut lists) =
            (Vec::new(), Vec::with_capacity(COLUMNS.len()), Vec::new());
        for column in COLUMNS.iter() {
            match column.kind {
                ColumnKind::Address => {
                    let address = IpAddr::from(self.take::<16>()?);
                    addresses.push(if ip_version == 4 { address.to_canonical() } else { address });
                }
                ColumnKind::List(vocabulary) => {
                    lists.push((0..self.length()?).map(|_| self.word(vocabulary)).collect::<Result<_, _>>()?);
                }
                _ => scalars.push(self.scalar(column)?),
            }
        }
        let (addresses, scalars, lists) = (addresses.into_iter(), scalars.into_iter(), lists.into_iter());
        Ok(columns::assemble(&mut ParsedCells { addresses, scalars, lists }))
    }

    fn scalar(&mut self, column: &RecordColumn) -> Result<Option<i64>, ParseStop> {
        if column.is_nullable && self.take()? == [1] {
            return Ok(None);
        }
        Ok(Some(match column.kind {
            ColumnKind::Flag => u8::from_le_bytes(self.take()?).into(),
            ColumnKind::Word(vocabulary) => self.word(vocabulary)?.into(),
            _ => i64::from_le_bytes(self.take()?),
        }))
    }

    fn word(&mut self, vocabulary: Vocabulary) -> Result<u16, ParseStop> {
        let length = self.length()?;
        let word = String::from_utf8_lossy(self.bytes.split_off(..length).ok_or(ParseStop::CutShort)?);
        vocabulary.number(&word, self.labels).ok_or_else(|| ParseStop::UnknownWord(word.into_owned()))
    }

    /// LEB128: seven bits to a byte, lowest first.
    fn length(&mut self) -> Result<usize, ParseStop> {
        let last = self.bytes.iter().position(|&byte| byte < 0x80).ok_or(ParseStop::CutShort)?;
        let digits = self.bytes.split_off(..=last).ok_or(ParseStop::CutShort)?;
        Ok(digits.iter().rfold(0, |length, digit| length << 7 | usize::from(digit & 0x7f)))
    }

    fn take<const N: usize>(&mut self) -> Result<[u8; N], ParseStop> {
        let (&taken, rest) = self.bytes.split_first_chunk().ok_or(ParseStop::CutShort)?;
        self.bytes = rest;
        Ok(taken)
    }
}

/// A row's cells of each sort, in column order.
struct ParsedCells {
    addresses: std::vec::IntoIter<IpAddr>,
    scalars: std::vec::IntoIter<Option<i64>>,
    lists: std::vec::IntoIter<Taps>,
}

impl columns::CellSource for ParsedCells {
    fn address(&mut self) -> IpAddr {
        self.addresses.next().expect("each column has a cell")
    }

    fn scalar(&mut self) -> Option<i64> {
        self.scalars.next().expect("each column has a cell")
    }

    fn list(&mut self) -> Taps {
        self.lists.next().expect("each column has a cell")
    }
}
