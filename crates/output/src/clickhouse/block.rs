//! Records as one compressed block of ClickHouse's Native format.
//!
//! A block states its numbers of columns and rows, and then gives each column's name, type and data. So the server takes
//! no row of a request that was cut short.

use std::io::Write;

use bytes::Bytes;
use crosstap_export::Labels;
use crosstap_export::columns::{self, COLUMN_COUNT, COLUMNS, Cell, Visitor};
use crosstap_record::Record;
use crosstap_sink::{Block, Held};
use crosstap_timing::{CaptureTime, SECOND};
use siphasher::sip::SipHasher;

use super::schema::{BATCH, FORMS, IP_VERSION, SINK, sent_type};
use crate::as_ipv6;
use crate::pseudonyms::Form;
use crate::target::Packer;

const ZSTD_LEVEL: i32 = 1;

pub struct NativeBlock {
    /// Every row has its id in the column [`BATCH`].
    pub block: Block,
    /// The latest `last_seen` of its rows.
    pub latest: CaptureTime,
    /// Compressed with zstd.
    pub bytes: Bytes,
}

/// Finds the blocks of a file without encoding them.
pub struct BlockNamer {
    rows: usize,
    earliest: CaptureTime,
    latest: CaptureTime,
}

impl Default for BlockNamer {
    fn default() -> BlockNamer {
        BlockNamer { rows: 0, earliest: CaptureTime::MAX, latest: CaptureTime::ZERO }
    }
}

impl Packer for BlockNamer {
    type Batch = Block;
    /// The server stores up to a million rows of one partition atomically. Changing this would change the blocks of
    /// a file that an earlier release has shipped in part, and so double its records.
    const MOST_RECORDS: usize = 1 << 18;

    fn push(&mut self, record: &Record, _: &Labels) {
        self.rows += 1;
        self.earliest = self.earliest.min(record.last_seen);
        self.latest = self.latest.max(record.last_seen);
    }

    fn finish(self, origin: &str) -> Block {
        let id = SipHasher::new().hash(format!("{origin} {}", self.rows).as_bytes());
        let [first, last] = [self.earliest, self.latest].map(|time| time.since_zero() / SECOND);
        Block { id, rows: self.rows as u64, first, last, lifetime: None, held: Held::Whole }
    }
}

pub struct BlockPacker {
    columns: Box<[ColumnData; COLUMN_COUNT]>,
    ip_versions: Vec<u8>,
    forms: [Vec<u8>; 2],
    sink: u64,
    namer: BlockNamer,
}

impl Default for BlockPacker {
    fn default() -> BlockPacker {
        let columns = Box::new(std::array::from_fn(|_| ColumnData::default()));
        BlockPacker {
            columns,
            ip_versions: Vec::new(),
            forms: Default::default(),
            sink: 0,
            namer: BlockNamer::default(),
        }
    }
}

impl Packer for BlockPacker {
    type Batch = NativeBlock;
    const MOST_RECORDS: usize = BlockNamer::MOST_RECORDS;

    fn push(&mut self, record: &Record, labels: &Labels) {
        columns::visit(record, &mut RowWriter { columns: self.columns.iter_mut(), labels });
        self.ip_versions.push(if record.client.is_ipv4() { 4 } else { 6 });
        self.namer.push(record, labels);
    }

    fn note_forms(&mut self, forms: [Form; 2]) {
        self.forms.iter_mut().zip(forms).for_each(|(column, form)| column.push(form.code()));
    }

    fn note_sink(&mut self, id: u64) {
        self.sink = id;
    }

    fn finish(mut self, origin: &str) -> NativeBlock {
        let (latest, block) = (self.namer.latest, std::mem::take(&mut self.namer).finish(origin));
        NativeBlock {
            block,
            latest,
            bytes: self.compress(block.id).expect("a vector takes every write").into(),
        }
    }
}

impl BlockPacker {
    fn compress(&self, id: u64) -> std::io::Result<Vec<u8>> {
        let rows = self.ip_versions.len();
        let own = [
            (IP_VERSION, &self.ip_versions),
            (BATCH, &id.to_le_bytes().repeat(rows)),
            (SINK, &self.sink.to_le_bytes().repeat(rows)),
            (FORMS[0], &self.forms[0]),
            (FORMS[1], &self.forms[1]),
        ];
        let mut out = zstd::Encoder::new(Vec::new(), ZSTD_LEVEL)?;
        out.include_checksum(true)?;
        let mut head = Vec::new();
        put_length(&mut head, COLUMN_COUNT + own.len());
        put_length(&mut head, rows);
        out.write_all(&head)?;
        let mut write_column = |name: &str, kind: &str, data: &[&[u8]]| {
            head.clear();
            put_text(&mut head, name);
            put_text(&mut head, kind);
            out.write_all(&head)?;
            data.iter().try_for_each(|part| out.write_all(part))
        };
        for (column, data) in COLUMNS.iter().zip(&*self.columns) {
            let nulls: &[u8] = if column.is_nullable { &data.nulls } else { &[] };
            write_column(&column.name, &sent_type(column), &[nulls, &data.list_ends, &data.values])?;
        }
        own.into_iter().try_for_each(|((name, kind), values)| write_column(name, kind, &[values]))?;
        out.finish()
    }
}

#[derive(Default)]
struct ColumnData {
    /// A byte for each row of a column that is no list: 1 for null.
    nulls: Vec<u8>,
    /// For each row of a list: the number of words up to its end, in 64 bits.
    list_ends: Vec<u8>,
    words: u64,
    /// A null has a value too.
    values: Vec<u8>,
}

impl ColumnData {
    fn push_list<'a>(&mut self, words: impl Iterator<Item = &'a str>) {
        for word in words {
            put_text(&mut self.values, word);
            self.words += 1;
        }
        self.list_ends.extend(self.words.to_le_bytes());
    }

    #[inline(always)]
    fn note_null<T: Default>(&mut self, value: Option<T>) -> T {
        self.nulls.push(value.is_none().into());
        value.unwrap_or_default()
    }
}

struct RowWriter<'a> {
    columns: std::slice::IterMut<'a, ColumnData>,
    labels: &'a Labels,
}

impl Visitor for RowWriter<'_> {
    #[inline(always)]
    fn cell(&mut self, _: &str, _: &str, cell: Cell) {
        let (column, labels) = (self.columns.next().expect("each cell has a column"), self.labels);
        let tap_name = |tap| labels.tap_name(tap);
        match cell {
            Cell::Address(address) => column.values.extend(as_ipv6(address).octets()),
            Cell::Flag(flag) => {
                let flag = column.note_null(flag);
                column.values.push(flag.into());
            }
            Cell::Number(number) | Cell::Time(number) => {
                let number = column.note_null(number);
                column.values.extend_from_slice(&number.to_le_bytes());
            }
            Cell::Word(vocabulary, word) => {
                let word = column.note_null(word.map(|word| vocabulary.word(word, labels)));
                put_text(&mut column.values, word);
            }
            Cell::Taps(taps) => column.push_list(labels.sorted_by_name(taps).into_iter().map(tap_name)),
            Cell::TapPair(pair) => column.push_list(pair.into_iter().flat_map(<[_; 2]>::from).map(tap_name)),
            Cell::Reasons(reasons) => column.push_list(reasons.iter().map(|reason| reason.as_str())),
        }
    }
}

pub fn put_text(out: &mut Vec<u8>, text: &str) {
    put_length(out, text.len());
    out.extend_from_slice(text.as_bytes());
}

/// LEB128: seven bits to a byte, lowest first.
fn put_length(out: &mut Vec<u8>, mut length: usize) {
    while length >= 0x80 {
        out.push(length as u8 | 0x80);
        length >>= 7;
    }
    out.push(length as u8);
}
