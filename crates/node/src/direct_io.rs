//! Writes and reads a file past the page cache.
//!
//! Nearly all that a node stores is deleted unread within half a minute. Caching it would cost processor
//! time, and as much memory as the tables take.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;

/// Direct transfers must be aligned to the disk's blocks, in the file and in memory.
const BLOCK_BYTES: usize = 4096;
const WRITE_BYTES: usize = 1 << 20;
/// Smaller reads go through the cache, since they often share a block or follow each other.
const LEAST_DIRECT_READ_BYTES: usize = 64 << 10;

/// Writes `parts`, and zeros up to the end of a block, and syncs them.
pub fn write(path: &Path, parts: &[Bytes]) -> io::Result<()> {
    let mut file = File::create(path)?;
    bypass_cache(&file);
    let total_bytes: usize = parts.iter().map(Bytes::len).sum();
    let write_bytes = total_bytes.next_multiple_of(BLOCK_BYTES).min(WRITE_BYTES);
    let mut buffer = Vec::<u8>::with_capacity(BLOCK_BYTES + write_bytes);
    let start = first_block(&buffer);
    buffer.resize(start, 0);
    for mut part in parts.iter().map(|part| &part[..]) {
        while !part.is_empty() {
            let taken;
            (taken, part) = part.split_at(part.len().min(start + write_bytes - buffer.len()));
            buffer.extend_from_slice(taken);
            if buffer.len() == start + write_bytes {
                file.write_all(&buffer[start..])?;
                buffer.truncate(start);
            }
        }
    }
    buffer.resize(start + (buffer.len() - start).next_multiple_of(BLOCK_BYTES), 0);
    file.write_all(&buffer[start..])?;
    file.sync_data()
}

pub fn read(path: &Path, offset: u64, len: usize) -> io::Result<Bytes> {
    let file = File::open(path)?;
    if len < LEAST_DIRECT_READ_BYTES {
        let mut bytes = vec![0; len];
        return file.read_exact_at(&mut bytes, offset).map(|()| bytes.into());
    }
    // A direct read cannot go on from within a block, so it would not tell why it stopped there.
    if file.metadata()?.len() < offset + len as u64 {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    bypass_cache(&file);
    let lead_bytes = (offset % BLOCK_BYTES as u64) as usize;
    let span_bytes = (lead_bytes + len).next_multiple_of(BLOCK_BYTES);
    let mut buffer = vec![0; BLOCK_BYTES + span_bytes];
    let (start, mut filled) = (first_block(&buffer), 0);
    while filled < lead_bytes + len {
        let at = offset - lead_bytes as u64 + filled as u64;
        match file.read_at(&mut buffer[start + filled..start + span_bytes], at)? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            count => filled += count,
        }
    }
    Ok(Bytes::from(buffer).slice(start + lead_bytes..start + lead_bytes + len))
}

/// Whether the disk returns `parts` for a file that has just been written.
pub fn begins_with(path: &Path, parts: &[Bytes]) -> io::Result<bool> {
    forget_cached(path);
    let (mut written, mut returned) = (crc32fast::Hasher::new(), crc32fast::Hasher::new());
    parts.iter().for_each(|part| written.update(part));
    let total_bytes: usize = parts.iter().map(Bytes::len).sum();
    for offset in (0..total_bytes).step_by(WRITE_BYTES) {
        returned.update(&read(path, offset as u64, WRITE_BYTES.min(total_bytes - offset))?);
    }
    Ok(written.finalize() == returned.finalize())
}

/// Makes the next small reads of a file come from the disk. If it cannot be opened, they will say so.
pub fn forget_cached(_path: &Path) {
    #[cfg(target_os = "linux")]
    let _ = File::open(_path).map(|file| rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed));
}

/// A file system that refuses this takes the same transfers through its cache.
fn bypass_cache(_file: &File) {
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fcntl_setfl(_file, rustix::fs::OFlags::DIRECT);
}

/// Where a buffer is first aligned.
fn first_block(buffer: &[u8]) -> usize {
    buffer.as_ptr().addr().wrapping_neg() % BLOCK_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_of_any_length_are_joined_and_padded() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("file");
        for lengths in [&[0, 1][..], &[BLOCK_BYTES], &[7, WRITE_BYTES - 7], &[5, 2 * WRITE_BYTES, 0, 9000]] {
            let part = |&len: &usize| (0..len).map(|index| (index % 251) as u8 + 1).collect::<Bytes>();
            let parts: Vec<_> = lengths.iter().map(part).collect();
            write(&path, &parts).unwrap();
            assert!(begins_with(&path, &parts).unwrap());
            let mut expected = parts.concat();
            expected.resize(expected.len().next_multiple_of(BLOCK_BYTES), 0);
            assert!(std::fs::read(&path).unwrap() == expected, "{lengths:?}");
        }
    }

    #[test]
    fn any_part_is_read_back_unless_the_file_is_cut_short() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("file");
        let bytes: Vec<_> = (0..200_001).map(|index| (index % 251) as u8).collect();
        std::fs::write(&path, &bytes).unwrap();
        for part in [0..0, 5..9, 0..LEAST_DIRECT_READ_BYTES, 4095..150_000, 8192..bytes.len()] {
            assert!(read(&path, part.start as u64, part.len()).unwrap() == bytes[part.clone()], "{part:?}");
        }
        for len in [2, 100_000] {
            let error = read(&path, (bytes.len() - len + 1) as u64, len).unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::UnexpectedEof);
        }
    }
}
