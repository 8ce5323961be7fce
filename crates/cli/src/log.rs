//! Log lines, and their way to standard error.
//!
//! A write to a busy disk or a full pipe blocks, and the thread that logs may be the one that answers taps or sends
//! Raft's heartbeats. So a server's lines wait in a queue for a thread of their own.

use std::collections::VecDeque;
use std::io::{self, IsTerminal, Write};
use std::sync::mpsc;

use clap::ValueEnum;
use parking_lot::{Condvar, Mutex, MutexGuard};
use tracing::Dispatch;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::writer::BoxMakeWriter;
use tracing_subscriber::util::SubscriberInitExt;

/// The most bytes of log lines that may wait. Beyond it the oldest are dropped, since the last ones say why a process
/// ended.
const QUEUE_BYTES: usize = 1 << 20;

static QUEUE: LogQueue = LogQueue::new();

#[derive(Clone, Copy, ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

/// Starts logging. With `is_queued` it never blocks, and [`flush`] must come before the exit.
pub fn start(format: LogFormat, is_queued: bool) -> io::Result<()> {
    let writer = if is_queued {
        let note_dropped =
            |lines| tracing::warn!("{lines} log lines were dropped: standard error is too slow");
        std::thread::Builder::new()
            .name("log".into())
            .spawn(move || QUEUE.serve(io::stderr(), note_dropped))?;
        BoxMakeWriter::new(|| &QUEUE)
    } else {
        BoxMakeWriter::new(io::stderr)
    };
    let filter = EnvFilter::try_from_env("CROSSTAP_LOG").unwrap_or_else(|_| {
        "info,openraft=off,object_store=off,rustls=off,librdkafka=warn,rdkafka=off".into()
    });
    logger(format, filter, writer).init();
    Ok(())
}

/// Writes what `event` logs before it returns, whatever the level is set to, and says whether that worked.
pub fn at_once(format: LogFormat, event: &dyn Fn()) -> io::Result<()> {
    let (sender, lines) = mpsc::channel();
    let writer = BoxMakeWriter::new(move || LineSender(sender.clone()));
    tracing::dispatcher::with_default(&logger(format, "info".into(), writer), event);
    lines.try_iter().try_for_each(|line| io::stderr().write_all(&line))
}

fn logger(format: LogFormat, filter: EnvFilter, writer: BoxMakeWriter) -> Dispatch {
    let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(writer);
    match format {
        LogFormat::Text => logger.with_target(false).with_ansi(io::stderr().is_terminal()).into(),
        LogFormat::Json => logger.json().into(),
    }
}

/// A logger ignores its writer's errors, so this passes lines on to a caller that does not.
struct LineSender(mpsc::Sender<Vec<u8>>);

impl Write for LineSender {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.0.send(line.to_vec()).map(|()| line.len()).map_err(io::Error::other)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Waits until no line is left to write.
pub fn flush() {
    QUEUE.drain();
}

struct LogQueue {
    state: Mutex<QueuedLines>,
    changed: Condvar,
}

struct QueuedLines {
    lines: VecDeque<Vec<u8>>,
    bytes: usize,
    dropped: u64,
    is_writing: bool,
}

impl LogQueue {
    const fn new() -> LogQueue {
        let state = QueuedLines { lines: VecDeque::new(), bytes: 0, dropped: 0, is_writing: false };
        LogQueue { state: Mutex::new(state), changed: Condvar::new() }
    }

    fn serve(&self, mut out: impl Write, note_dropped: impl Fn(u64)) {
        let mut state = self.state.lock();
        loop {
            state.is_writing = !state.lines.is_empty();
            let Some(line) = state.lines.pop_front() else {
                self.changed.notify_all();
                self.changed.wait(&mut state);
                continue;
            };
            state.bytes -= line.len();
            // The note is a line too, so it waits for room.
            let dropped = if state.bytes < QUEUE_BYTES / 2 { std::mem::take(&mut state.dropped) } else { 0 };
            MutexGuard::unlocked(&mut state, || {
                // There is nowhere left to report a failure.
                _ = out.write_all(&line);
                if dropped > 0 {
                    note_dropped(dropped);
                }
            });
        }
    }

    fn drain(&self) {
        self.changed.wait_while(&mut self.state.lock(), |state| state.is_writing || !state.lines.is_empty());
    }
}

/// Each write is one whole line.
impl Write for &LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut state = self.state.lock();
        while state.bytes + line.len() > QUEUE_BYTES
            && let Some(oldest) = state.lines.pop_front()
        {
            state.bytes -= oldest.len();
            state.dropped += 1;
        }
        state.bytes += line.len();
        state.lines.push_back(line.to_vec());
        self.changed.notify_all();
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_queue_keeps_the_last_lines_and_counts_the_others() {
        static QUEUE: LogQueue = LogQueue::new();
        let line = |number: usize| format!("{number:1023}\n");
        (0..1500).for_each(|number| (&QUEUE).write_all(line(number).as_bytes()).unwrap());
        let file = tempfile::NamedTempFile::new().unwrap();
        let out = file.reopen().unwrap();
        std::thread::spawn(move || {
            QUEUE.serve(out, |lines| (&QUEUE).write_all(line(lines as usize).as_bytes()).unwrap())
        });
        QUEUE.drain();
        let expected: String = (476..1500).chain([476]).map(line).collect();
        assert!(std::fs::read_to_string(&file).unwrap() == expected);
    }
}
