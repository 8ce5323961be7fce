//! Threads that read pipes ahead, so that waiting for a pipe can be ended, and never keeps its writer waiting at another.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::thread::Thread;
use std::time::{Duration, Instant};

use crosstap_capture::STDIN;

const CHUNK_BYTES: usize = 64 << 10;
/// How far a pipe is read ahead in memory, beyond its start.
pub const AHEAD_BYTES: usize = 4 * CHUNK_BYTES;
/// What is read further ahead waits in unnamed files of this size, so that their room comes back.
const FILE_BYTES: u64 = 64 << 20;
/// After this wait for one pipe, its writer may be waiting for another to be read.
const STARVED: Duration = Duration::from_secs(1);
/// After such a file could not be written.
const RETRY: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(200);

/// The pipes of one run.
#[derive(Default)]
pub struct Pipes {
    /// Ends each pipe with an error, after what has been read from it.
    stop: Arc<AtomicBool>,
    /// How many readers have waited for [`STARVED`].
    starved: AtomicUsize,
}

impl Pipes {
    pub fn until(stop: Arc<AtomicBool>) -> Pipes {
        Pipes { stop, starved: AtomicUsize::new(0) }
    }
}

enum Chunk {
    InMemory(Vec<u8>),
    InFile { file: Arc<File>, at: u64, len: usize },
}

/// Gives a pipe's bytes in chunks, one of which ends where its start does.
pub struct Pump {
    chunks: Receiver<io::Result<Chunk>>,
    taken_bytes: Arc<AtomicUsize>,
    thread: Thread,
    pipes: Arc<Pipes>,
}

impl Pump {
    pub fn start(path: &Path, start_bytes: usize, pipes: &Arc<Pipes>) -> Pump {
        let ((sender, chunks), taken_bytes) = (channel(), Arc::<AtomicUsize>::default());
        let (path, taken, shared) = (path.to_owned(), taken_bytes.clone(), pipes.clone());
        let thread = std::thread::spawn(move || {
            if let Err(error) = pump(&path, start_bytes, &sender, &taken, &shared) {
                _ = sender.send(Err(error));
            }
        });
        Pump { chunks, taken_bytes, thread: thread.thread().clone(), pipes: pipes.clone() }
    }

    /// The next bytes, which are none if `deadline` comes first. `None` at the pipe's end.
    pub fn next(&self, deadline: Option<Instant>) -> io::Result<Option<Vec<u8>>> {
        let (began, mut is_starved) = (Instant::now(), false);
        let chunk = loop {
            let left = deadline.map_or(POLL, |deadline| deadline.saturating_duration_since(Instant::now()));
            match self.chunks.recv_timeout(left.min(POLL)) {
                Ok(chunk) => break chunk.map(Some),
                Err(RecvTimeoutError::Disconnected) => break Ok(None),
                Err(_) if self.pipes.stop.load(SeqCst) => break Err(stopped()),
                Err(_) if left.is_zero() => break Ok(Some(Chunk::InMemory(Vec::new()))),
                Err(_) if !is_starved && began.elapsed() >= STARVED => {
                    is_starved = true;
                    self.pipes.starved.fetch_add(1, SeqCst);
                }
                Err(_) => {}
            }
        };
        self.pipes.starved.fetch_sub(is_starved.into(), SeqCst);
        let bytes = match chunk? {
            None => return Ok(None),
            Some(Chunk::InMemory(bytes)) => bytes,
            Some(Chunk::InFile { file, at, len }) => {
                let mut bytes = vec![0; len];
                file.read_exact_at(&mut bytes, at)?;
                bytes
            }
        };
        self.taken_bytes.fetch_add(bytes.len(), SeqCst);
        self.thread.unpark();
        Ok(Some(bytes))
    }
}

fn stopped() -> io::Error {
    io::Error::new(io::ErrorKind::ConnectionAborted, "stopped by a signal before its end")
}

fn pump(
    path: &Path,
    start_bytes: usize,
    sender: &Sender<io::Result<Chunk>>,
    taken_bytes: &Arc<AtomicUsize>,
    pipes: &Pipes,
) -> io::Result<()> {
    let mut pipe: Box<dyn Read> =
        if path == Path::new(STDIN) { Box::new(io::stdin()) } else { Box::new(File::open(path)?) };
    let (mut read_bytes, mut allowed_bytes, mut buffer) = (0usize, AHEAD_BYTES, vec![0; CHUNK_BYTES]);
    let (mut overflow, mut grown) = (Overflow::default(), Instant::now());
    while Arc::strong_count(taken_bytes) > 1 {
        if pipes.stop.load(SeqCst) {
            return Err(stopped());
        }
        let ahead_bytes = read_bytes.saturating_sub(taken_bytes.load(SeqCst).max(start_bytes));
        if ahead_bytes >= allowed_bytes {
            if pipes.starved.load(SeqCst) > 0 && grown.elapsed() >= POLL {
                (allowed_bytes, grown) = (2 * allowed_bytes, Instant::now());
            } else {
                std::thread::park_timeout(POLL);
            }
            continue;
        }
        let room = if read_bytes < start_bytes { start_bytes - read_bytes } else { CHUNK_BYTES };
        let bytes = match pipe.read(&mut buffer[..room.min(CHUNK_BYTES)]) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
            result => &buffer[..result?],
        };
        if bytes.is_empty() {
            break;
        }
        read_bytes += bytes.len();
        let chunk = if ahead_bytes < AHEAD_BYTES {
            Chunk::InMemory(bytes.into())
        } else {
            overflow.keep(bytes).unwrap_or_else(|error| {
                let (path, folder) = (path.display(), std::env::temp_dir());
                tracing::warn!(
                    "{path} cannot be read further ahead into {}: {error}. If its writer also feeds another pipe, \
                     they now wait for each other: give them as files, or set TMPDIR",
                    folder.display()
                );
                (allowed_bytes, grown) = (AHEAD_BYTES, Instant::now() + RETRY);
                Chunk::InMemory(bytes.into())
            })
        };
        _ = sender.send(Ok(chunk));
    }
    Ok(())
}

/// The file that is being filled, and its length.
#[derive(Default)]
struct Overflow(Option<(Arc<File>, u64)>);

impl Overflow {
    fn keep(&mut self, bytes: &[u8]) -> io::Result<Chunk> {
        let (file, at) = match self.0.take().filter(|&(_, len)| len < FILE_BYTES) {
            Some(open) => open,
            None => (Arc::new(tempfile::tempfile()?), 0),
        };
        (&*file).write_all(bytes)?;
        self.0 = Some((file.clone(), at + bytes.len() as u64));
        Ok(Chunk::InFile { file, at, len: bytes.len() })
    }
}
