//! Writes a file past the page cache.
//!
//! Nearly all that a node stores is deleted unread within half a minute. Caching it would cost processor
//! time, and as much memory as the tables take.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use bytes::Bytes;

/// Direct writes must be aligned to the disk's blocks, in the file and in memory.
const BLOCK_BYTES: usize = 4096;
const WRITE_BYTES: usize = 2 << 20;

/// Writes `parts`, and zeros up to the end of a block, and syncs them.
pub fn write(path: &Path, parts: &[Bytes]) -> io::Result<()> {
    let mut file = File::create(path)?;
    // A file system that refuses this takes the same writes through its cache.
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::DIRECT);

    let total_bytes: usize = parts.iter().map(Bytes::len).sum();
    let write_bytes = total_bytes.next_multiple_of(BLOCK_BYTES).min(WRITE_BYTES);
    let mut buffer = Vec::<u8>::with_capacity(BLOCK_BYTES + write_bytes);
    let start = buffer.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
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
            let mut expected = parts.concat();
            expected.resize(expected.len().next_multiple_of(BLOCK_BYTES), 0);
            assert!(std::fs::read(&path).unwrap() == expected, "{lengths:?}");
        }
    }
}
