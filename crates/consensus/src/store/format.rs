//! The log file's bytes.
//!
//! A file is a sequence of frames. Each is a 12-byte header (the body's length, the body's CRC-32, and the
//! CRC-32 of those eight bytes, all little-endian) and a body. The first body is the format's name and
//! version. Every later one is a list of [`LogRecord`]s in postcard, written with one `fsync`. A file is
//! renamed into place with its first two frames, so only a later frame, and only the last, can be torn.
//!
//! Version 1 did not say which release's rules a command or a snapshot follows. It is upgraded in memory as it is
//! read, and the first write then replaces the file as a whole, so a crash leaves one version or the other.
//! Version 3 is laid out like 2. Its name keeps a release that knows only 2 away from newer commands and pieces.
//! Version 4 adds the tenures, which earlier releases kept in a file of their own, or not at all. Versions 5 and 6 are laid out like 4.

use std::io;

use bytes::Bytes;
use openraft::EntryPayload;

use super::image::{Image, LogRecord};
use crate::types::{decode, encode};

const FORMAT: &[u8] = b"crosstap raft log, version 6";
const FORMAT_5: &[u8] = b"crosstap raft log, version 5";
const FORMAT_4: &[u8] = b"crosstap raft log, version 4";
const FORMAT_3: &[u8] = b"crosstap raft log, version 3";
const FORMAT_2: &[u8] = b"crosstap raft log, version 2";
const FORMAT_1: &[u8] = b"crosstap raft log, version 1";
const HEADER_BYTES: usize = 12;

pub struct Loaded {
    /// What the node held when it had written the last frame before any fault.
    pub image: Image,
    /// Whether there is a fault that no interrupted write explains.
    pub damaged: bool,
}

pub fn whole_file(image: &Image) -> io::Result<Vec<u8>> {
    Ok([frame(FORMAT)?, batch(&image.records())?].concat())
}

pub fn batch(records: &[LogRecord]) -> io::Result<Vec<u8>> {
    frame(&encode(&records)?)
}

pub fn load(mut bytes: &[u8]) -> io::Result<Loaded> {
    let mut image = Image::default();
    let (mut frames, mut is_version_1) = (0, false);
    while let Some((body, rest)) = split_frame(bytes) {
        if frames > 0 {
            decode::<Vec<LogRecord>>(body)?.into_iter().for_each(|record| image.apply(record));
        } else if body == FORMAT_1 {
            is_version_1 = true;
        } else if ![FORMAT, FORMAT_5, FORMAT_4, FORMAT_3, FORMAT_2].contains(&body) {
            let [found, known] = [body, FORMAT].map(String::from_utf8_lossy);
            let message =
                format!("this is {found:?}, and this release reads only up to {known:?}; use a later one");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        frames += 1;
        bytes = rest;
    }
    if is_version_1 {
        upgrade(&mut image);
    }
    let damaged = frames < 2 || (1..bytes.len()).any(|at| split_frame(&bytes[at..]).is_some());
    Ok(Loaded { image, damaged })
}

/// Reads the file in which a release with log version 3 kept the tenures: one frame.
pub fn load_tenures(bytes: &[u8]) -> Option<LogRecord> {
    decode(split_frame(bytes)?.0).ok().map(LogRecord::Tenures)
}

/// Makes each command and the snapshot the first variant of an enum, as [`Machine`](crate::Machine) describes.
fn upgrade(image: &mut Image) {
    let commands = image.entries.values_mut().filter_map(|entry| match &mut entry.payload {
        EntryPayload::Normal(command) => Some(&mut command.0),
        _ => None,
    });
    for bytes in commands.chain(image.snapshot.as_mut().map(|(_, data)| &mut data.state)) {
        *bytes = Bytes::from([&[0], &bytes[..]].concat());
    }
}

pub fn frame(body: &[u8]) -> io::Result<Vec<u8>> {
    let length = u32::try_from(body.len()).map_err(io::Error::other)?;
    let mut frame = Vec::with_capacity(HEADER_BYTES + body.len());
    frame.extend(length.to_le_bytes());
    frame.extend(crc32fast::hash(body).to_le_bytes());
    frame.extend(crc32fast::hash(&frame).to_le_bytes());
    frame.extend(body);
    Ok(frame)
}

/// The body of the sound frame that `bytes` starts with, and what follows it.
fn split_frame(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (header, rest) = bytes.split_first_chunk::<HEADER_BYTES>()?;
    let [length, body_crc, header_crc] = [0, 1, 2].map(|word| u32::from_le_bytes(header.as_chunks().0[word]));
    let (body, rest) = rest.split_at_checked(length as usize)?;
    (length > 0 && crc32fast::hash(&header[..8]) == header_crc && crc32fast::hash(body) == body_crc)
        .then_some((body, rest))
}
