//! One open spool file, which others may move away and whose disk may fill up.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::PathBuf;

use crosstap_slice::{Batch, SpoolWriter};

pub struct SpoolFile {
    pub path: PathBuf,
    writer: SpoolWriter<File>,
    /// Where its last whole entry ends.
    whole_bytes: u64,
}

impl SpoolFile {
    /// Makes a file with its first entry, or none at all.
    pub fn create(path: PathBuf, step_us: u64, first: &Batch) -> io::Result<SpoolFile> {
        let file = OpenOptions::new().append(true).create_new(true).mode(0o600).open(&path)?;
        let filled = SpoolWriter::new(file, step_us).and_then(|writer| {
            let mut file = SpoolFile { path: path.clone(), writer, whole_bytes: 0 };
            file.append(first).map(|()| file)
        });
        filled.inspect_err(|_| _ = fs::remove_file(&path))
    }

    /// Adds an entry and syncs it, or leaves the file as it was.
    pub fn append(&mut self, batch: &Batch) -> io::Result<()> {
        let appended = self.writer.append(batch);
        let file = self.writer.get_mut();
        match appended.and_then(|_| file.sync_data()).and_then(|()| file.metadata()) {
            Ok(metadata) => self.whole_bytes = metadata.len(),
            Err(error) => return file.set_len(self.whole_bytes).and(Err(error)),
        }
        Ok(())
    }

    pub fn bytes(&self) -> u64 {
        self.whole_bytes
    }

    /// Whether its name still leads to it, and it is as the last whole entry left it.
    pub fn is_in_place(&mut self) -> bool {
        let marks = |metadata: fs::Metadata| (metadata.dev(), metadata.ino(), metadata.len());
        let [named, open] =
            [self.path.metadata(), self.writer.get_mut().metadata()].map(|m| m.ok().map(marks));
        named == open && named.is_some_and(|(.., bytes)| bytes == self.whole_bytes)
    }
}

#[cfg(test)]
mod tests {
    use crosstap_slice::{Slice, SpoolReader};
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

    use super::*;

    fn batch(bytes: usize) -> Batch {
        let slices = vec![Slice { shard: 0, packets: 1, bytes: vec![0; bytes].into() }];
        Batch { from_us: 0, to_us: 1000, lossy: true, slices }
    }

    /// A limit on the size of files stands for a full disk. It is far above what the process's other tests write.
    #[test]
    fn a_write_that_fails_leaves_no_empty_file_and_no_torn_entry() {
        const LIMIT_BYTES: usize = 16 << 20;
        signal_hook::flag::register(signal_hook::consts::SIGXFSZ, Default::default()).unwrap();
        let limit = getrlimit(Resource::Fsize);
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("spool");
        setrlimit(Resource::Fsize, Rlimit { current: Some(LIMIT_BYTES as u64), ..limit }).unwrap();
        let is_refused =
            SpoolFile::create(path.clone(), 1000, &batch(LIMIT_BYTES)).is_err() && !path.exists();
        let mut file = SpoolFile::create(path.clone(), 1000, &batch(10)).unwrap();
        let appended = [LIMIT_BYTES, 10].map(|bytes| file.append(&batch(bytes)).is_ok());
        setrlimit(Resource::Fsize, limit).unwrap();
        assert!(is_refused && appended == [false, true]);
        let mut reader = SpoolReader::new(File::open(path).unwrap()).unwrap();
        assert_eq!(std::iter::from_fn(|| reader.next_entry().unwrap()).count(), 2);
    }
}
