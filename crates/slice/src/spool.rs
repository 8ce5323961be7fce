//! The spool: a file of batches that a tap could not deliver.
//!
//! Version 3 has these parts. Integers are little-endian, and checksums are CRC-32.
//!
//! | part | content (bytes) |
//! |---|---|
//! | file head | `XTAPSPOL` (8), version (1), step in µs (8), checksum of these (4) |
//! | entry head | from and to in µs (8 each), lossy (1), body length (8), body checksum (4), checksum of these (4) |
//! | entry body | for each slice: shard (2), length (4), the slice |
//!
//! Versions 1 and 2 differ only in the version of their slices, which the reader converts.
//!
//! Entries may be in any order and may share an interval. An entry that lacks some of its batch's slices is written as lossy.
//! A file that ends inside an entry yields all the entries before it, and then an error.

use std::io::{self, Read, Seek, SeekFrom, Write};

use bytes::{Buf, BufMut, Bytes};
use crosstap_timing::{CaptureTime, MICROSECOND, Micros};

use crate::codec::upgrade;
use crate::{Batch, MAX_STEP, Slice, SliceError, check};

const MAGIC: &[u8; 8] = b"XTAPSPOL";
const VERSION: u8 = 3;
/// Magic, version, step and checksum.
const FILE_HEAD_BYTES: usize = 8 + 1 + 8 + 4;
/// Interval, lossy, the body's length and checksum, and the head's own checksum.
const ENTRY_HEAD_BYTES: usize = 8 + 8 + 1 + 8 + 4 + 4;

#[derive(Debug, thiserror::Error)]
pub enum SpoolError {
    #[error("not a spool file")]
    Foreign,
    #[error("the spool has format version {0}, and this release reads only versions 1 to {VERSION}")]
    Version(u8),
    #[error("the spool is truncated in the entry at byte {0}")]
    Truncated(u64),
    #[error("the spool is damaged at byte {0}")]
    Damaged(u64),
    #[error(transparent)]
    Slice(#[from] SliceError),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Whether a file that begins with these bytes is a spool. Eight bytes are enough.
pub fn is_spool(start: &[u8]) -> bool {
    start.starts_with(MAGIC)
}

/// The tap of a file that an agent has named `TAP.TIME.KIND.spool`. A tap's name may have dots.
pub fn tap_of_spool(file_name: &str) -> Option<&str> {
    let mut parts = file_name.strip_suffix(".spool")?.rsplitn(3, '.').skip(1);
    parts.next()?.parse::<u64>().ok().and(parts.next())
}

/// Writes a new spool. Batches may come in any order, and several may share an interval.
/// Write a batch that lacks some of its slices as `lossy`, so that its records are marked partial.
pub struct SpoolWriter<W> {
    out: W,
}

impl<W: Write> SpoolWriter<W> {
    pub fn new(mut out: W, step: Micros) -> io::Result<Self> {
        let mut head = MAGIC.to_vec();
        head.put_u8(VERSION);
        head.put_u64_le(step.as_micros());
        out.write_all(&with_checksum(head))?;
        Ok(SpoolWriter { out })
    }

    /// Returns the number of bytes written. After an error, append nothing more: readers stop there.
    pub fn append(&mut self, batch: &Batch) -> io::Result<u64> {
        let mut body = Vec::new();
        for slice in &batch.slices {
            body.put_u16_le(slice.shard);
            body.put_u32_le(slice.bytes.len().try_into().map_err(io::Error::other)?);
            body.put_slice(&slice.bytes);
        }
        let mut head = Vec::new();
        head.put_u64_le(batch.from.as_micros());
        head.put_u64_le(batch.to.as_micros());
        head.put_u8(batch.lossy.into());
        head.put_u64_le(body.len() as u64);
        head.put_u32_le(crc32fast::hash(&body));
        self.out.write_all(&with_checksum(head))?;
        self.out.write_all(&body)?;
        Ok((ENTRY_HEAD_BYTES + body.len()) as u64)
    }

    /// The destination, for flushing or syncing.
    pub fn get_mut(&mut self) -> &mut W {
        &mut self.out
    }
}

fn with_checksum(mut head: Vec<u8>) -> Vec<u8> {
    head.put_u32_le(crc32fast::hash(&head));
    head
}

fn without_checksum(head: &[u8], offset: u64) -> Result<&[u8], SpoolError> {
    match head.split_last_chunk() {
        Some((fields, sum)) if crc32fast::hash(fields).to_le_bytes() == *sum => Ok(fields),
        _ => Err(SpoolError::Damaged(offset)),
    }
}

/// Where one batch lies in a spool.
#[derive(Clone, Copy, Debug)]
pub struct SpoolEntry {
    pub from: CaptureTime,
    pub to: CaptureTime,
    pub lossy: bool,
    body_offset: u64,
    body_bytes: u64,
    body_checksum: u32,
}

/// Lists a spool's entries without reading their bodies, so that they can be read in time order.
pub struct SpoolReader<R> {
    input: R,
    step: Micros,
    next_offset: u64,
    file_bytes: u64,
}

impl<R: Read + Seek> SpoolReader<R> {
    pub fn new(mut input: R) -> Result<Self, SpoolError> {
        let file_bytes = input.seek(SeekFrom::End(0))?;
        input.rewind()?;
        let mut head = Vec::new();
        input.by_ref().take(FILE_HEAD_BYTES as u64).read_to_end(&mut head)?;
        match head.strip_prefix(MAGIC).ok_or(SpoolError::Foreign)?.first() {
            Some(&version) if !(1..=VERSION).contains(&version) => return Err(SpoolError::Version(version)),
            _ if head.len() < FILE_HEAD_BYTES => return Err(SpoolError::Truncated(0)),
            _ => {}
        }
        let step = Micros::from_micros((&without_checksum(&head, 0)?[MAGIC.len() + 1..]).get_u64_le());
        if !(MICROSECOND..=MAX_STEP).contains(&step) {
            return Err(SpoolError::Damaged(0));
        }
        Ok(SpoolReader { input, step, next_offset: FILE_HEAD_BYTES as u64, file_bytes })
    }

    pub fn step(&self) -> Micros {
        self.step
    }

    /// The next entry in file order. A torn tail is an error that comes after all whole entries.
    pub fn next_entry(&mut self) -> Result<Option<SpoolEntry>, SpoolError> {
        let offset = self.next_offset;
        if offset == self.file_bytes {
            return Ok(None);
        }
        let body_offset = offset + ENTRY_HEAD_BYTES as u64;
        let room = self.file_bytes.checked_sub(body_offset).ok_or(SpoolError::Truncated(offset))?;
        let mut head = [0; ENTRY_HEAD_BYTES];
        self.input.seek(SeekFrom::Start(offset))?;
        self.input.read_exact(&mut head)?;
        let mut fields = without_checksum(&head, offset)?;
        let entry = SpoolEntry {
            from: CaptureTime::from_micros(fields.get_u64_le()),
            to: CaptureTime::from_micros(fields.get_u64_le()),
            lossy: fields.get_u8() != 0,
            body_offset,
            body_bytes: fields.get_u64_le(),
            body_checksum: fields.get_u32_le(),
        };
        if entry.from >= entry.to {
            return Err(SpoolError::Damaged(offset));
        }
        if entry.body_bytes > room {
            return Err(SpoolError::Truncated(offset));
        }
        self.next_offset = body_offset + entry.body_bytes;
        Ok(Some(entry))
    }

    /// The entry's batch. Its slices have passed [`check`].
    pub fn read(&mut self, entry: &SpoolEntry) -> Result<Batch, SpoolError> {
        let damaged = || SpoolError::Damaged(entry.body_offset);
        let mut body = vec![0; entry.body_bytes as usize];
        self.input.seek(SeekFrom::Start(entry.body_offset))?;
        self.input.read_exact(&mut body)?;
        if crc32fast::hash(&body) != entry.body_checksum {
            return Err(damaged());
        }
        let (mut body, mut slices) = (Bytes::from(body), Vec::new());
        while !body.is_empty() {
            let shard = body.try_get_u16_le().map_err(|_| damaged())?;
            let len = body.try_get_u32_le().map_err(|_| damaged())? as usize;
            let bytes = (len <= body.len()).then(|| body.split_to(len)).ok_or_else(damaged)?;
            let bytes = upgrade(bytes, self.step)?;
            slices.push(Slice { shard, packets: check(&bytes)?, bytes });
        }
        Ok(Batch { from: entry.from, to: entry.to, lossy: entry.lossy, slices, ..Batch::default() })
    }
}
