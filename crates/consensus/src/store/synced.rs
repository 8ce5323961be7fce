//! What the log file must hold, so that damage shows while memory still has the log.

use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};

use super::is_damage;

const READ_BYTES: usize = 1 << 20;

/// The writer notes each synced write here. Another thread reads the file, so that slow reads hold up no write.
#[derive(Clone)]
pub struct SyncedBytes {
    path: PathBuf,
    digest: Arc<Mutex<Digest>>,
}

#[derive(Clone, Default)]
struct Digest {
    /// Counts the files that have had the path.
    generation: u64,
    len: usize,
    checksum: crc32fast::Hasher,
}

impl SyncedBytes {
    pub fn of(path: PathBuf) -> SyncedBytes {
        SyncedBytes { path, digest: Arc::default() }
    }

    /// Due before another file takes the path.
    pub fn start_afresh(&self) {
        let mut digest = self.digest();
        *digest = Digest { generation: digest.generation + 1, ..Digest::default() };
    }

    pub fn add(&self, bytes: &[u8]) {
        let mut digest = self.digest();
        digest.len += bytes.len();
        digest.checksum.update(bytes);
    }

    /// Blocks while it reads them from the disk.
    pub fn are_intact(&self) -> io::Result<bool> {
        let Digest { generation, len, checksum } = self.digest().clone();
        if len == 0 {
            return Ok(true);
        }
        let is_equal = match self.checksum_of_first(len) {
            Ok(found) => found == checksum.finalize(),
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => false,
            Err(error) if is_damage(&error) => false,
            Err(error) => return Err(error),
        };
        Ok(is_equal || self.digest().generation != generation)
    }

    fn checksum_of_first(&self, len: usize) -> io::Result<u32> {
        let mut file = File::open(&self.path)?;
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed);
        let (mut checksum, mut buffer) = (crc32fast::Hasher::new(), vec![0; len.min(READ_BYTES)]);
        for offset in (0..len).step_by(READ_BYTES) {
            let part = &mut buffer[..READ_BYTES.min(len - offset)];
            file.read_exact(part)?;
            checksum.update(part);
        }
        Ok(checksum.finalize())
    }

    fn digest(&self) -> MutexGuard<'_, Digest> {
        self.digest.lock().expect("no panic happens under this lock")
    }
}
