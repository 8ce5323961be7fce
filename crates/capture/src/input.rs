//! A buffer over a byte stream that may be gzipped.

use std::io::{self, BufReader, Cursor, Read};

use flate2::bufread::MultiGzDecoder;

/// Small enough to stay in the core's own cache between the read and the parse, and to have
/// a thousand files open.
const BUFFER_BYTES: usize = 64 << 10;

pub(crate) struct Input {
    reader: Box<dyn Read + Send>,
    buffer: Vec<u8>,
    start: usize,
    end: usize,
}

impl Input {
    pub fn new(mut reader: Box<dyn Read + Send>) -> io::Result<Input> {
        let mut magic = Vec::new();
        reader.by_ref().take(2).read_to_end(&mut magic)?;
        let gzipped = magic == [0x1f, 0x8b];
        let reader = Cursor::new(magic).chain(reader);
        let reader: Box<dyn Read + Send> = if gzipped {
            Box::new(MultiGzDecoder::new(BufReader::with_capacity(BUFFER_BYTES / 2, reader)))
        } else {
            Box::new(reader)
        };
        Ok(Input { reader, buffer: vec![0; BUFFER_BYTES], start: 0, end: 0 })
    }

    #[inline]
    pub fn unread(&self) -> &[u8] {
        &self.buffer[self.start..self.end]
    }

    #[inline]
    pub fn take(&mut self, len: usize) -> &[u8] {
        self.start += len;
        &self.buffer[self.start - len..self.start]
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
                    return Ok(len > 0);
                }
            }
        }
    }
}
