//! Reads parts of one file, for code that runs on a blocking thread.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, mpsc};

use bytes::Bytes;
use crosstap_export::FileBytes;
use tokio::runtime::Handle;

use super::Backend;
use super::s3::S3Bucket;

/// A file in the sink, of which the end has been fetched.
pub struct FileParts {
    origin: FileHandle,
    size: u64,
    tail: Bytes,
}

enum FileHandle {
    Disk(File),
    S3 { bucket: Arc<S3Bucket>, path: Arc<str>, runtime: Handle },
}

impl FileParts {
    /// Fetches the last `tail_bytes`, since S3 tells the size with them. It must be called within a runtime.
    pub(super) fn open(store: &Backend, path: &str, tail_bytes: u64) -> io::Result<FileParts> {
        match store {
            Backend::Directory(directory) => {
                let file = directory.file(path)?;
                let size = file.metadata()?.len();
                let mut parts = FileParts { origin: FileHandle::Disk(file), size, tail: Bytes::new() };
                parts.extend_tail(tail_bytes).map(|()| parts)
            }
            Backend::S3(bucket) => {
                let (bucket, path, runtime) = (bucket.clone(), Arc::<str>::from(path), Handle::current());
                let origin =
                    FileHandle::S3 { bucket: bucket.clone(), path: path.clone(), runtime: runtime.clone() };
                let (tail, size) = wait(&runtime, async move { bucket.get_tail(&path, tail_bytes).await })?;
                Ok(FileParts { origin, size, tail })
            }
        }
    }

    pub fn tail(&self) -> &[u8] {
        &self.tail
    }

    /// Makes the tail at least this long, or the whole file.
    pub fn extend_tail(&mut self, length: u64) -> io::Result<()> {
        let lacking = self.size.saturating_sub(length)..self.tail_start();
        if !lacking.is_empty() {
            let before = self.origin.read(vec![lacking])?.remove(0);
            self.tail = if self.tail.is_empty() { before } else { [&before[..], &self.tail].concat().into() };
        }
        Ok(())
    }

    fn tail_start(&self) -> u64 {
        self.size.saturating_sub(self.tail.len() as u64)
    }
}

impl FileBytes for FileParts {
    fn size(&self) -> u64 {
        self.size
    }

    fn read(&self, ranges: &[Range<u64>]) -> io::Result<Vec<Bytes>> {
        let start = self.tail_start();
        let lacking = ranges.iter().filter(|range| range.start < start);
        let mut fetched = self.origin.read(lacking.cloned().collect())?.into_iter();
        let part = |range: &Range<u64>| match range.start < start {
            true => fetched.next().expect("one for each range"),
            false => self.tail.slice((range.start - start) as usize..(range.end - start) as usize),
        };
        Ok(ranges.iter().map(part).collect())
    }
}

impl FileHandle {
    fn read(&self, ranges: Vec<Range<u64>>) -> io::Result<Vec<Bytes>> {
        match self {
            _ if ranges.is_empty() => Ok(Vec::new()),
            FileHandle::Disk(file) => {
                let read = |range: Range<u64>| {
                    let mut bytes = vec![0; (range.end - range.start) as usize];
                    file.read_exact_at(&mut bytes, range.start).map(|()| bytes.into())
                };
                ranges.into_iter().map(read).collect()
            }
            FileHandle::S3 { bucket, path, runtime } => {
                let (bucket, path) = (bucket.clone(), path.clone());
                wait(runtime, async move { bucket.get_ranges(&path, &ranges).await })
            }
        }
    }
}

/// Leaves the request to the runtime. Polled here, it would panic once the runtime shuts down.
fn wait<T: Send + 'static>(
    runtime: &Handle,
    request: impl Future<Output = io::Result<T>> + Send + 'static,
) -> io::Result<T> {
    let (sender, receiver) = mpsc::channel();
    runtime.spawn(async move { _ = sender.send(request.await) });
    receiver.recv().unwrap_or_else(|_| Err(io::ErrorKind::Interrupted.into()))
}
