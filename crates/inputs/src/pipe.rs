//! A pipe whose start is kept, so that it can be looked at before it is read.

use std::fs::File;
use std::io::{self, Cursor, Read};
use std::path::Path;
use std::sync::mpsc::{Receiver, RecvTimeoutError, channel};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use crosstap_capture::{CaptureFile, STDIN};

const CHUNK_BYTES: usize = 64 << 10;

/// Whether `path` can be read only once.
pub fn is_pipe(path: &Path) -> io::Result<bool> {
    Ok(path == STDIN || !path.metadata()?.is_file())
}

/// What the thread that reads a pipe's start passes on. At the pipe's end it hangs up.
enum Message {
    Bytes(Vec<u8>),
    Failed(io::Error),
    /// The start has been read, and the rest needs no thread.
    Rest(Box<dyn Read + Send>),
}

pub struct Pipe {
    pub name: String,
    start: Arc<Vec<u8>>,
    /// `None` if the start is all that there is.
    rest: Mutex<Option<Rest>>,
}

impl Pipe {
    /// Begins to read up to `start_bytes`. A thread does that, because one writer may feed several pipes.
    pub fn open(path: &Path, start_bytes: usize) -> Pipe {
        let name = if path == STDIN { "standard input".into() } else { path.display().to_string() };
        let (sender, messages) = channel();
        let path = path.to_owned();
        std::thread::spawn(move || {
            let pump = || {
                let mut reader: Box<dyn Read + Send> = if path == Path::new(STDIN) {
                    Box::new(io::stdin())
                } else {
                    Box::new(File::open(&path)?)
                };
                let (mut left, mut buffer) = (start_bytes, vec![0; CHUNK_BYTES]);
                while left > 0 {
                    let len = match reader.read(&mut buffer[..left.min(CHUNK_BYTES)]) {
                        Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                        result => result?,
                    };
                    if len == 0 || sender.send(Message::Bytes(buffer[..len].into())).is_err() {
                        return Ok(());
                    }
                    left -= len;
                }
                _ = sender.send(Message::Rest(reader));
                Ok(())
            };
            if let Err(error) = pump() {
                _ = sender.send(Message::Failed(error));
            }
        });
        let rest = Rest { messages, next: None, reader: Box::new(io::empty()) };
        Pipe { name, start: Arc::default(), rest: Mutex::new(Some(rest)) }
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
        let Some(rest) = slot.as_mut().filter(|rest| rest.next.is_none()) else { return false };
        let message = match deadline {
            Some(deadline) => rest.messages.recv_timeout(deadline.saturating_duration_since(Instant::now())),
            None => rest.messages.recv().map_err(RecvTimeoutError::from),
        };
        match message {
            Ok(Message::Bytes(bytes)) => {
                Arc::make_mut(&mut self.start).extend(bytes);
                return true;
            }
            Ok(other) => rest.next = Some(other),
            Err(RecvTimeoutError::Disconnected) => *slot = None,
            Err(RecvTimeoutError::Timeout) => {}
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
    messages: Receiver<Message>,
    next: Option<Message>,
    reader: Box<dyn Read + Send>,
}

impl Read for Rest {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let len = self.reader.read(buffer)?;
            if len > 0 || buffer.is_empty() {
                return Ok(len);
            }
            self.reader = match self.next.take().or_else(|| self.messages.recv().ok()) {
                Some(Message::Bytes(bytes)) => Box::new(Cursor::new(bytes)),
                Some(Message::Rest(reader)) => reader,
                Some(Message::Failed(error)) => return Err(error),
                None => return Ok(0),
            };
        }
    }
}
