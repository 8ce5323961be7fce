//! A pipe whose start is kept, so that it can be looked at before it is read.

use std::io::{self, Cursor, Read};
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use crosstap_capture::{CaptureFile, STDIN};

use crate::pump::{Pipes, Pump};

/// Whether `path` can be read only once.
pub fn is_pipe(path: &Path) -> io::Result<bool> {
    Ok(path == STDIN || !path.metadata()?.is_file())
}

pub struct Pipe {
    pub name: String,
    start: Arc<Vec<u8>>,
    max_start_bytes: usize,
    /// `None` if the start is all that there is.
    rest: Mutex<Option<Rest>>,
}

impl Pipe {
    /// Begins to read a pipe on its own, of which up to `start_bytes` can be looked at.
    pub fn open(path: &Path, start_bytes: usize) -> Pipe {
        Pipe::open_among(&Arc::default(), path, start_bytes)
    }

    pub(crate) fn open_among(pipes: &Arc<Pipes>, path: &Path, start_bytes: usize) -> Pipe {
        let name = if path == STDIN { "standard input".into() } else { path.display().to_string() };
        let rest =
            Rest { pump: Pump::start(path, start_bytes, pipes), error: None, chunk: Cursor::default() };
        Pipe { name, start: Arc::default(), max_start_bytes: start_bytes, rest: Mutex::new(Some(rest)) }
    }

    /// Waits for the first frame, and returns its timestamp.
    pub fn wait_for_frame(&mut self) -> Option<u64> {
        loop {
            let capture = CaptureFile::from_reader("", self.start()).ok();
            let first_us = capture.and_then(|mut capture| Some(capture.next_frame().ok()??.time_us));
            if first_us.is_some() || !self.receive(None) {
                return first_us;
            }
        }
    }

    /// Takes in the rest of the start, or as much as comes within `patience` of the first frame.
    pub(crate) fn wait_for_start(&mut self, patience: Duration) {
        self.wait_for_frame();
        let deadline = Instant::now() + patience;
        while self.receive(Some(deadline)) {}
    }

    /// Returns whether the start has grown.
    fn receive(&mut self, deadline: Option<Instant>) -> bool {
        let slot = self.rest.get_mut().unwrap();
        let has_room = self.start.len() < self.max_start_bytes;
        let Some(rest) = slot.as_mut().filter(|rest| has_room && rest.error.is_none()) else { return false };
        match rest.pump.next(deadline) {
            Ok(Some(bytes)) => {
                Arc::make_mut(&mut self.start).extend(&bytes);
                return !bytes.is_empty();
            }
            Ok(None) => *slot = None,
            Err(error) => rest.error = Some(error),
        }
        false
    }

    /// Whether the start is all that there is to read.
    pub(crate) fn is_whole(&self) -> bool {
        self.rest.lock().unwrap().is_none()
    }

    pub(crate) fn start_bytes(&self) -> u64 {
        self.start.len() as u64
    }

    pub(crate) fn start(&self) -> Box<dyn Read + Send> {
        Box::new(Cursor::new(SharedBytes(self.start.clone())))
    }

    /// The start and the rest, which only the first call gets.
    pub fn all(&self) -> Box<dyn Read + Send> {
        match self.rest.lock().unwrap().take() {
            Some(rest) => Box::new(self.start().chain(rest)),
            None => self.start(),
        }
    }
}

struct SharedBytes(Arc<Vec<u8>>);

impl AsRef<[u8]> for SharedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

struct Rest {
    pump: Pump,
    /// What ended the start.
    error: Option<io::Error>,
    chunk: Cursor<Vec<u8>>,
}

impl Read for Rest {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if let Some(error) = self.error.take() {
            return Err(error);
        }
        if self.chunk.position() == self.chunk.get_ref().len() as u64 {
            self.chunk = Cursor::new(self.pump.next(None)?.unwrap_or_default());
        }
        self.chunk.read(buffer)
    }
}
