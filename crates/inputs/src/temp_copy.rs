//! Copies of captures in unnamed files: of a pipe, so that it can be read again, or sorted by interface, so that each
//! interface's tap need not read all of it.

use std::fs::File;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

/// How much is gathered, of all interfaces together, before it is written.
const BUFFER_BYTES: usize = 4 << 20;

pub struct TempCopy {
    /// It has no name.
    file: File,
    /// By interface: where its stream lies in the file.
    extents: Vec<Vec<Range<u64>>>,
    /// What ended the capture early. It ends every part too.
    fault: Option<String>,
}

impl TempCopy {
    /// A capture that lies in `file` as it came. It is part zero.
    pub fn one(file: File, extent: Range<u64>, fault: Option<String>) -> TempCopy {
        TempCopy { file, extents: vec![vec![extent]], fault }
    }

    pub fn bytes(&self) -> u64 {
        self.extents.iter().flatten().map(|extent| extent.end.saturating_sub(extent.start)).sum()
    }

    pub fn of(capture: Box<dyn Read + Send>) -> io::Result<TempCopy> {
        let mut copy = TempCopy { file: tempfile::tempfile()?, extents: Vec::new(), fault: None };
        let (mut buffers, mut buffered) = (Vec::<Vec<u8>>::new(), 0);
        let fault = crosstap_capture::split(capture, |interface, bytes| {
            buffers.resize(buffers.len().max(interface + 1), Vec::new());
            buffers[interface].extend(bytes);
            buffered += bytes.len();
            if buffered >= BUFFER_BYTES {
                buffered = 0;
                copy.append(std::mem::take(&mut buffers))?;
            }
            Ok(())
        })?;
        copy.append(buffers)?;
        Ok(TempCopy { fault: fault.map(|fault| fault.to_string()), ..copy })
    }

    fn append(&mut self, buffers: Vec<Vec<u8>>) -> io::Result<()> {
        self.extents.resize(self.extents.len().max(buffers.len()), Vec::new());
        let mut end = self.file.metadata()?.len();
        for (extents, bytes) in self.extents.iter_mut().zip(buffers).filter(|(_, bytes)| !bytes.is_empty()) {
            self.file.write_all(&bytes)?;
            extents.push(end..end + bytes.len() as u64);
            end += bytes.len() as u64;
        }
        Ok(())
    }

    /// An interface's stream, if it has frames.
    pub fn open(self: &Arc<TempCopy>, interface: usize) -> Option<Box<dyn Read + Send>> {
        self.extents.get(interface).filter(|extents| !extents.is_empty())?;
        Some(Box::new(TempCopyReader { copy: self.clone(), interface, next: 0, unread: 0..0 }))
    }
}

struct TempCopyReader {
    copy: Arc<TempCopy>,
    interface: usize,
    /// The index of the next extent, and what is left of this one.
    next: usize,
    unread: Range<u64>,
}

impl Read for TempCopyReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.unread.is_empty() {
            let Some(extent) = self.copy.extents[self.interface].get(self.next) else {
                // A capture's reader passes on errors of this kind in their own words.
                let error = |fault| Err(io::Error::new(io::ErrorKind::ConnectionAborted, fault));
                return self.copy.fault.clone().map_or(Ok(0), error);
            };
            (self.unread, self.next) = (extent.clone(), self.next + 1);
        }
        let len = buffer.len().min((self.unread.end - self.unread.start) as usize);
        self.copy.file.read_exact_at(&mut buffer[..len], self.unread.start)?;
        self.unread.start += len as u64;
        Ok(len)
    }
}
