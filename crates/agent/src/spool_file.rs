//! One open spool file, which others may copy or move away and whose disk may fill up.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crosstap_slice::{Batch, SpoolWriter};
use crosstap_timing::Micros;

use crate::open_watch::OpenWatch;

pub struct SpoolFile {
    pub path: PathBuf,
    writer: SpoolWriter<File>,
    /// Where its last whole entry ends.
    whole_bytes: u64,
    /// Whoever opens the file may be copying it in order to remove it. So it takes no more then, nor without a watch.
    watch: Option<OpenWatch>,
}

impl SpoolFile {
    /// Makes a file with its first entry, or none at all. It is hidden until then.
    pub fn create(dir: &Path, name: &str, step: Micros, first: &Batch) -> io::Result<SpoolFile> {
        let (file, hidden) = tempfile::Builder::new().append(true).tempfile_in(dir)?.into_parts();
        let watch = OpenWatch::new(&hidden)
            .inspect_err(|error| {
                tracing::warn!("cannot watch {name} with inotify, so it takes one batch: {error}")
            })
            .ok();
        let mut writer = SpoolWriter::new(file, step)?;
        writer.append(first)?;
        writer.get_mut().sync_data()?;
        let (path, whole_bytes) = (dir.join(name), writer.get_mut().metadata()?.len());
        hidden.persist_noclobber(&path)?;
        File::open(dir)?.sync_all()?;
        Ok(SpoolFile { path, writer, whole_bytes, watch })
    }

    /// Adds an entry and syncs it, or leaves the file as it was. Returns false if the entry needs another file,
    /// because a reader has come meanwhile and may have missed it.
    pub fn append(&mut self, batch: &Batch) -> io::Result<bool> {
        let appended = self.writer.append(batch).and_then(|bytes| {
            let is_kept = self.is_unopened();
            if is_kept {
                self.writer.get_mut().sync_data()?;
                self.whole_bytes += bytes;
            }
            Ok(is_kept)
        });
        if !matches!(appended, Ok(true)) {
            self.writer.get_mut().set_len(self.whole_bytes)?;
        }
        appended
    }

    fn is_unopened(&self) -> bool {
        self.watch.as_ref().is_some_and(OpenWatch::is_unopened)
    }

    pub fn bytes(&self) -> u64 {
        self.whole_bytes
    }

    /// Whether its name still leads to it, nobody has opened it, and it is as the last whole entry left it.
    pub fn is_untouched(&mut self) -> bool {
        let marks = |metadata: fs::Metadata| (metadata.dev(), metadata.ino(), metadata.len());
        let [named, open] =
            [self.path.metadata(), self.writer.get_mut().metadata()].map(|m| m.ok().map(marks));
        self.is_unopened() && named == open && named.is_some_and(|(.., bytes)| bytes == self.whole_bytes)
    }
}

#[cfg(test)]
mod tests {
    use crosstap_slice::{Slice, SpoolReader};
    use crosstap_timing::{CaptureTime, MILLISECOND};
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

    use super::*;

    fn batch(bytes: usize) -> Batch {
        let slices = vec![Slice { shard: 0, packets: 1, bytes: vec![0; bytes].into() }];
        Batch {
            from: CaptureTime::ZERO,
            to: CaptureTime::from_millis(1),
            lossy: true,
            slices,
            ..Batch::default()
        }
    }

    #[test]
    fn an_entry_that_a_reader_may_have_missed_is_taken_back() {
        let dir = tempfile::tempdir().unwrap();
        let mut file = SpoolFile::create(dir.path(), "spool", MILLISECOND, &batch(10)).unwrap();
        let copy = fs::read(&file.path).unwrap();
        assert!(!file.append(&batch(10)).unwrap());
        assert_eq!(fs::read(&file.path).unwrap(), copy);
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
        let is_refused = SpoolFile::create(dir.path(), "spool", MILLISECOND, &batch(LIMIT_BYTES)).is_err()
            && dir.path().read_dir().unwrap().count() == 0;
        let mut file = SpoolFile::create(dir.path(), "spool", MILLISECOND, &batch(10)).unwrap();
        let appended = [LIMIT_BYTES, 10].map(|bytes| file.append(&batch(bytes)).is_ok());
        setrlimit(Resource::Fsize, limit).unwrap();
        assert!(is_refused && appended == [false, true]);
        let mut reader = SpoolReader::new(File::open(path).unwrap()).unwrap();
        assert_eq!(std::iter::from_fn(|| reader.next_entry().unwrap()).count(), 2);
    }
}
