//! A buffer over a byte stream that may be compressed.

mod compression;

use std::io::{self, Read};

pub use self::compression::{Compression, decompressed};

/// Small enough to stay in the core's own cache between the read and the parse, and to have
/// a thousand files open.
const BUFFER_BYTES: usize = 64 << 10;

pub(crate) struct StreamBuffer {
    reader: Box<dyn Read + Send>,
    buffer: Vec<u8>,
    start: usize,
    end: usize,
    /// How many bytes the reader has given.
    filled: u64,
}

impl StreamBuffer {
    pub fn new(reader: Box<dyn Read + Send>) -> io::Result<StreamBuffer> {
        Ok(StreamBuffer {
            reader: decompressed(reader)?,
            buffer: vec![0; BUFFER_BYTES],
            start: 0,
            end: 0,
            filled: 0,
        })
    }

    #[inline]
    pub fn unread(&self) -> &[u8] {
        &self.buffer[self.start..self.end]
    }

    /// Where in the stream the unread bytes begin.
    pub fn offset(&self) -> u64 {
        self.filled - self.unread().len() as u64
    }

    #[inline]
    pub fn take(&mut self, len: usize) -> &[u8] {
        self.start += len;
        &self.buffer[self.start - len..self.start]
    }

    /// The unread bytes, and the position that taking them moves on.
    #[inline(always)]
    pub fn lend(&mut self) -> (&[u8], &mut usize) {
        (&self.buffer[self.start..self.end], &mut self.start)
    }

    /// Reads once, so a pipe's bytes are passed on as they come. Returns false at the end.
    pub fn fill(&mut self) -> io::Result<bool> {
        if self.start > 0 {
            self.buffer.copy_within(self.start..self.end, 0);
            (self.start, self.end) = (0, self.end - self.start);
        }
        if self.end == self.buffer.len() {
            self.buffer.resize(2 * self.end, 0);
        }
        loop {
            match self.reader.read(&mut self.buffer[self.end..]) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                result => {
                    let len = result?;
                    self.end += len;
                    self.filled += len as u64;
                    return Ok(len > 0);
                }
            }
        }
    }
}
