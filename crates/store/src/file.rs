//! The bytes of a batch's file, version 1. Integers are little-endian, and checksums are CRC-32.
//!
//! | part | content (bytes) |
//! |---|---|
//! | head | `XTAPBTCH` (8), version (1), flags (1), the sharding's digest (8), step, from and to in µs (8 each), how many slices, buckets and bytes of index, and the note's length (4 each), checksum (4) |
//! | table | for each slice: shard (2), packets, length and checksum (4 each); then the table's checksum (4) |
//! | note | what the tap's buffer needs to send the batch again; then its checksum (4) |
//! | index | see `index.rs`. A file without buckets has none |
//! | slices | in the table's order |
//!
//! Each part is checked when it is read, so a search reads only what it needs, and a damaged slice costs no other.

use std::fs::File;
use std::io::{self, IoSlice, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::{Buf, BufMut};
use crosstap_slice::{Grid, MAX_STEP, Slice, SliceError, check, upgrade};
use crosstap_timing::{CaptureTime, MICROSECOND, Micros};

use crate::index::{self, Name};

const MAGIC: &[u8; 8] = b"XTAPBTCH";
const VERSION: u8 = 1;
const SUM_BYTES: usize = 4;
const HEAD_BYTES: usize = 8 + 1 + 1 + 4 * 8 + 4 * 4 + SUM_BYTES;
const ROW_BYTES: usize = 2 + 3 * 4;

#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error("it is not a batch's file")]
    Foreign,
    #[error("it has format version {0}, and this release reads only version {VERSION}")]
    Version(u8),
    #[error("it is damaged or cut short at byte {0}")]
    Damaged(u64),
    #[error(transparent)]
    Slice(#[from] SliceError),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Whether a file that begins with these bytes is a batch's. Eight bytes are enough.
pub fn is_batch_file(start: &[u8]) -> bool {
    start.starts_with(MAGIC)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Head {
    /// See [`Sharding::digest`](crosstap_slice::Sharding::digest).
    pub sharding: u64,
    pub step: Micros,
    /// As in a [`Batch`](crosstap_slice::Batch).
    pub from: CaptureTime,
    pub to: CaptureTime,
    /// The tap may have missed packets in that time.
    pub lossy: bool,
    /// Whether the file has all of the batch's slices.
    pub is_whole: bool,
}

impl Head {
    /// The grid step that holds the packets.
    pub fn packets_step(&self) -> Range<CaptureTime> {
        Grid::new(self.step).step_at(self.to - MICROSECOND)
    }
}

/// Returns how many bytes it has written. An index lets a search for an address read only the slices that have it.
pub fn write_batch(
    mut out: impl Write,
    head: Head,
    note: &[u8],
    slices: &[Slice],
    has_index: bool,
) -> io::Result<u64> {
    let length = |length: usize| u32::try_from(length).map_err(io::Error::other);
    let (buckets, index) = if has_index { index::build(slices) } else { (0, Vec::new()) };
    let mut front = MAGIC.to_vec();
    front.put_u8(VERSION);
    front.put_u8(u8::from(head.lossy) | u8::from(head.is_whole) << 1);
    for number in [head.sharding, head.step.as_micros(), head.from.as_micros(), head.to.as_micros()] {
        front.put_u64_le(number);
    }
    for number in [slices.len(), buckets, index.len(), note.len()] {
        front.put_u32_le(length(number)?);
    }
    let table_start = end_part(&mut front, 0);
    for slice in slices {
        front.put_u16_le(slice.shard);
        front.put_u32_le(slice.packets);
        front.put_u32_le(length(slice.bytes.len())?);
        front.put_u32_le(crc32fast::hash(&slice.bytes));
    }
    let note_start = end_part(&mut front, table_start);
    front.put_slice(note);
    end_part(&mut front, note_start);

    let parts = [&front[..], &index].into_iter().chain(slices.iter().map(|slice| &slice.bytes[..]));
    let mut parts = Vec::from_iter(parts.filter(|part| !part.is_empty()).map(IoSlice::new));
    let bytes = parts.iter().map(|part| part.len() as u64).sum();
    let mut unwritten = &mut parts[..];
    while !unwritten.is_empty() {
        match out.write_vectored(unwritten) {
            Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
            Ok(written) => IoSlice::advance_slices(&mut unwritten, written),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(bytes)
}

/// Appends the checksum of the bytes from `start` on, and returns where the next part begins.
fn end_part(bytes: &mut Vec<u8>, start: usize) -> usize {
    bytes.put_u32_le(crc32fast::hash(&bytes[start..]));
    bytes.len()
}

/// A row of a file's table.
#[derive(Clone, Copy, Debug)]
pub struct Listed {
    pub shard: u16,
    pub packets: u32,
    pub bytes: u32,
    offset: u64,
    checksum: u32,
}

/// An open file, whose head has been checked.
pub struct BatchFile {
    file: File,
    pub head: Head,
    pub file_bytes: u64,
    buckets: usize,
    note_start: u64,
    index_start: u64,
    slices_start: u64,
}

impl BatchFile {
    pub fn open(path: &Path) -> Result<BatchFile, FileError> {
        let file = File::open(path)?;
        let file_bytes = file.metadata()?.len();
        let bytes = read(&file, file_bytes, 0..file_bytes.min(HEAD_BYTES as u64))?;
        match bytes.strip_prefix(MAGIC).ok_or(FileError::Foreign)?.first() {
            Some(&version) if version != VERSION => return Err(FileError::Version(version)),
            _ if bytes.len() < HEAD_BYTES => return Err(FileError::Damaged(0)),
            _ => {}
        }
        let bytes = checked(bytes, 0)?;
        let mut fields = &bytes[MAGIC.len() + 1..];
        let flags = fields.get_u8();
        let head = Head {
            sharding: fields.get_u64_le(),
            step: Micros::from_micros(fields.get_u64_le()),
            from: CaptureTime::from_micros(fields.get_u64_le()),
            to: CaptureTime::from_micros(fields.get_u64_le()),
            lossy: flags & 1 != 0,
            is_whole: flags & 2 != 0,
        };
        if head.from >= head.to || !(MICROSECOND..=MAX_STEP).contains(&head.step) {
            return Err(FileError::Damaged(0));
        }
        let [slices, buckets, index_bytes, note_bytes] = [(); 4].map(|()| u64::from(fields.get_u32_le()));
        let note_start = (HEAD_BYTES + SUM_BYTES) as u64 + slices * ROW_BYTES as u64;
        let index_start = note_start + note_bytes + SUM_BYTES as u64;
        let (buckets, slices_start) = (buckets as usize, index_start + index_bytes);
        Ok(BatchFile { file, head, file_bytes, buckets, note_start, index_start, slices_start })
    }

    /// In the order of the shards.
    pub fn table(&self) -> Result<Vec<Listed>, FileError> {
        let (rows, mut end) = (self.part(HEAD_BYTES as u64..self.note_start)?, self.slices_start);
        let listed = |mut row: &[u8]| {
            let (shard, packets, bytes) = (row.get_u16_le(), row.get_u32_le(), row.get_u32_le());
            end += u64::from(bytes);
            Listed { shard, packets, bytes, offset: end - u64::from(bytes), checksum: row.get_u32_le() }
        };
        Ok(rows.chunks(ROW_BYTES).map(listed).collect())
    }

    pub fn note(&self) -> Result<Vec<u8>, FileError> {
        self.part(self.note_start..self.index_start)
    }

    /// It is in this release's format, and has passed [`check`].
    pub fn slice(&self, listed: &Listed) -> Result<Slice, FileError> {
        let bytes = self.read(listed.offset..listed.offset + u64::from(listed.bytes))?;
        if crc32fast::hash(&bytes) != listed.checksum {
            return Err(FileError::Damaged(listed.offset));
        }
        let bytes = upgrade(bytes.into(), self.head.step)?;
        Ok(Slice { shard: listed.shard, packets: check(&bytes)?, bytes })
    }

    /// The shards that may have the name, some of them twice. `None` if the file has no index, or that part is damaged.
    pub(crate) fn shards_with(&self, name: Name) -> Option<Vec<u16>> {
        let read =
            |range: Range<u64>| self.read(self.index_start + range.start..self.index_start + range.end);
        index::look_up(name, self.buckets, |range| read(range).ok())
    }

    fn part(&self, range: Range<u64>) -> Result<Vec<u8>, FileError> {
        checked(self.read(range.clone())?, range.start)
    }

    fn read(&self, range: Range<u64>) -> Result<Vec<u8>, FileError> {
        read(&self.file, self.file_bytes, range)
    }
}

fn read(file: &File, file_bytes: u64, range: Range<u64>) -> Result<Vec<u8>, FileError> {
    if range.end > file_bytes || range.start > range.end {
        return Err(FileError::Damaged(range.start));
    }
    let mut bytes = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut bytes, range.start)?;
    Ok(bytes)
}

/// A part without its checksum.
fn checked(mut part: Vec<u8>, offset: u64) -> Result<Vec<u8>, FileError> {
    let sum = part.split_off(part.len() - SUM_BYTES);
    if sum == crc32fast::hash(&part).to_le_bytes() { Ok(part) } else { Err(FileError::Damaged(offset)) }
}
