//! Standard output as a target: one JSON object a line.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;

use anyhow::Context;
use bytes::Bytes;
use crosstap_export::Labels;
use crosstap_record::Record;
use crosstap_report::text::write_json;
use crosstap_sink::{Block, off_thread};
use rustix::fs::{FileType, FlockOperation, fcntl_lock, fdatasync, fstat};

use crate::target::{DeliveryFailure, Packer, Target};

pub struct StandardOutput;

/// A pipe takes a write of so many bytes whole or not at all (`PIPE_BUF` in pipe(7)).
const ATOMIC_BYTES: usize = 4096;

/// No line is garbled by other shares that write there, or by an earlier run that was killed.
fn write_lines(lines: &[u8]) -> std::io::Result<()> {
    let mut out = std::io::stdout().lock();
    let status = fstat(&out)?;
    match FileType::from_raw_mode(status.st_mode) {
        FileType::Fifo | FileType::Socket => {
            // This keeps longer lines whole too.
            fcntl_lock(&out, FlockOperation::LockExclusive)?;
            let written = pieces(lines).try_for_each(|piece| out.write_all(piece));
            fcntl_lock(&out, FlockOperation::Unlock)?;
            return written;
        }
        FileType::RegularFile if status.st_size > 0 => {
            // Standard output itself is open only for writing. If the file cannot be read, an empty line costs least.
            let (mut last, end) = ([0], status.st_size.cast_unsigned());
            _ = File::open("/dev/stdout").and_then(|file| file.read_exact_at(&mut last, end - 1));
            if last != *b"\n" {
                out.write_all(b"\n")?;
            }
        }
        _ => {}
    }
    out.write_all(lines)
}

/// As many whole lines as a pipe takes at once, and at least one.
fn pieces(mut lines: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let is_end = |byte: &u8| *byte == b'\n';
        let last = lines[..lines.len().min(ATOMIC_BYTES)].iter().rposition(is_end);
        lines.split_off(..=last.or_else(|| lines.iter().position(is_end))?)
    })
}

impl Target for StandardOutput {
    type Packer = Lines;

    async fn send(&self, lines: &mut Bytes) -> Result<Option<Block>, DeliveryFailure> {
        let lines = lines.clone();
        let written = off_thread(move || write_lines(&lines));
        // Part of a line may have been written, so a second try would garble it.
        written
            .await
            .map(|()| None)
            .context("cannot deliver to standard output")
            .map_err(DeliveryFailure::Lasting)
    }

    async fn make_durable(&self) -> anyhow::Result<()> {
        let synced = off_thread(|| {
            let out = std::io::stdout();
            if FileType::from_raw_mode(fstat(&out)?.st_mode).is_file() { fdatasync(out) } else { Ok(()) }
        });
        synced.await.context("cannot sync standard output")
    }
}

#[derive(Default)]
pub struct Lines(Vec<u8>);

impl Packer for Lines {
    type Batch = Bytes;
    /// Under a megabyte, which stays in the cache.
    const MOST_RECORDS: usize = 512;

    fn push(&mut self, record: &Record, labels: &Labels) {
        write_json(&mut self.0, record, labels);
        self.0.push(b'\n');
    }

    fn finish(self, _: &str) -> Bytes {
        self.0.into()
    }
}
