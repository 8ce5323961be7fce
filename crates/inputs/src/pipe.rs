//! A pipe whose start is kept, so that it can be looked at before it is read or copied.

use std::fs::File;
use std::io::{self, Cursor, Read, Seek, Write};
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::time::Duration;

use anyhow::Context;
use crosstap_capture::{CaptureError, CaptureFault, CaptureFile, STDIN};
use crosstap_timing::CaptureTime;

use crate::temp_copy::TempCopy;

const CHUNK_BYTES: usize = 64 << 10;
const CHUNKS_AHEAD: usize = 4;
/// How far the first frame is looked for.
const START_BYTES: usize = 1 << 20;
/// How often a reader that waits looks at the stop flag.
const POLL: Duration = Duration::from_millis(200);

/// Whether `path` can be read only once.
pub fn is_pipe(path: &Path) -> io::Result<bool> {
    Ok(path == STDIN || !path.metadata()?.is_file())
}

pub fn name_of(path: &Path) -> String {
    if path == STDIN { "standard input".into() } else { path.display().to_string() }
}

/// A thread of its own reads it ahead, so that waiting for it can be ended.
pub struct Pipe {
    pub name: String,
    /// What has been received, and not read yet.
    received: Cursor<Vec<u8>>,
    /// What comes after that, if it is an error.
    error: Option<io::Error>,
    chunks: Receiver<io::Result<Vec<u8>>>,
    stop: Arc<AtomicBool>,
    /// Set if standard input is a file, which needs no copy.
    redirected: Option<TempCopy>,
}

impl Pipe {
    /// Setting `stop` ends it with an error, after all that has been taken from it.
    pub fn open(path: &Path, stop: Arc<AtomicBool>) -> Pipe {
        let redirected = if path == STDIN { file_on_stdin() } else { None };
        let ((sender, chunks), own_path, own_stop) =
            (sync_channel(CHUNKS_AHEAD), path.to_owned(), stop.clone());
        std::thread::spawn(move || {
            if let Err(error) = pump(&own_path, &sender, &own_stop) {
                _ = sender.send(Err(error));
            }
        });
        Pipe { name: name_of(path), received: Cursor::default(), error: None, chunks, stop, redirected }
    }

    /// Waits for the first frame, and returns its timestamp. Refuses what is no capture, since that may never end.
    pub fn wait_for_frame(&mut self) -> Result<Option<CaptureTime>, CaptureError> {
        loop {
            let capture = CaptureFile::from_reader(&self.name, Box::new(self.received.clone()));
            let first = capture.and_then(|mut capture| Ok(capture.next_frame()?.map(|frame| frame.time)));
            match first {
                Ok(Some(first)) => return Ok(Some(first)),
                _ if self.received.get_ref().len() < START_BYTES && self.receive() => {}
                Err(
                    error @ CaptureError {
                        fault: CaptureFault::Foreign | CaptureFault::OtherFormat(_), ..
                    },
                ) if self.error.is_none() => {
                    return Err(error);
                }
                _ => return Ok(None),
            }
        }
    }

    /// Reads it to its end, into an unnamed file. Only then are its interfaces, drops and clock known.
    pub(crate) fn copy(mut self) -> anyhow::Result<TempCopy> {
        if let Some(redirected) = self.redirected {
            return Ok(redirected);
        }
        let (name, folder) = (self.name.clone(), std::env::temp_dir());
        let no_room = || {
            format!(
                "{name} cannot be copied into {}; set TMPDIR to a folder with room for all of it, or give it as a file",
                folder.display()
            )
        };
        let mut file = tempfile::tempfile().with_context(no_room)?;
        self.wait_for_frame()?;
        let mut len = 0;
        while !self.received.get_ref().is_empty() || self.receive() {
            let bytes = std::mem::take(self.received.get_mut());
            file.write_all(&bytes).with_context(no_room)?;
            len += bytes.len() as u64;
        }
        Ok(TempCopy::one(file, 0..len, self.error.map(|error| error.to_string())))
    }

    /// Adds a chunk to what has been received. Returns false at the end.
    fn receive(&mut self) -> bool {
        while self.error.is_none() {
            match self.chunks.recv_timeout(POLL) {
                Ok(Ok(bytes)) => {
                    self.received.get_mut().extend(bytes);
                    return true;
                }
                Ok(Err(error)) => self.error = Some(error),
                Err(RecvTimeoutError::Timeout) => self.error = self.stop.load(SeqCst).then(stopped),
                Err(RecvTimeoutError::Disconnected) => break,
            }
        }
        false
    }
}

impl Read for Pipe {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.received.position() == self.received.get_ref().len() as u64 {
            self.received = Cursor::default();
            if !self.receive() {
                return self.error.take().map_or(Ok(0), Err);
            }
        }
        self.received.read(buffer)
    }
}

fn file_on_stdin() -> Option<TempCopy> {
    let mut file = File::from(io::stdin().as_fd().try_clone_to_owned().ok()?);
    let len = file.metadata().ok().filter(|metadata| metadata.is_file())?.len();
    let from = file.stream_position().ok()?;
    Some(TempCopy::one(file, from..len, None))
}

fn stopped() -> io::Error {
    io::Error::new(io::ErrorKind::ConnectionAborted, "stopped by a signal before its end")
}

fn pump(path: &Path, sender: &SyncSender<io::Result<Vec<u8>>>, stop: &AtomicBool) -> io::Result<()> {
    let mut pipe: Box<dyn Read> =
        if path == STDIN { Box::new(io::stdin()) } else { Box::new(File::open(path)?) };
    let mut buffer = vec![0; CHUNK_BYTES];
    while !stop.load(SeqCst) {
        let len = match pipe.read(&mut buffer) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
            result => result?,
        };
        if len == 0 || sender.send(Ok(buffer[..len].into())).is_err() {
            return Ok(());
        }
    }
    Err(stopped())
}
