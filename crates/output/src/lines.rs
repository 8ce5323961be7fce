//! Standard output as a target: one JSON object a line.

use std::fs::File;
use std::io::Write;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;

use anyhow::Context;
use bytes::Bytes;
use crosstap_export::Labels;
use crosstap_record::Record;
use crosstap_report::text::write_json;
use crosstap_sink::{Block, off_thread};

use crate::target::{DeliveryFailure, Packer, Target};

pub struct StandardOutput;

/// Ends the line that an earlier run or another share has left unfinished in a file, or the next record would be lost with it.
fn end_line() -> std::io::Result<()> {
    let mut out = file()?;
    let metadata = out.metadata()?;
    if metadata.is_file() && metadata.len() > 0 {
        // Standard output itself is open only for writing. If the file cannot be read, an empty line costs least.
        let mut last = [0];
        _ = File::open("/dev/stdout").and_then(|file| file.read_exact_at(&mut last, metadata.len() - 1));
        if last != *b"\n" {
            out.write_all(b"\n")?;
        }
    }
    Ok(())
}

fn file() -> std::io::Result<File> {
    std::io::stdout().as_fd().try_clone_to_owned().map(File::from)
}

impl Target for StandardOutput {
    type Packer = Lines;

    async fn send(&self, lines: &mut Bytes) -> Result<Option<Block>, DeliveryFailure> {
        let lines = lines.clone();
        let written = off_thread(move || {
            let mut out = std::io::stdout().lock();
            end_line().and_then(|()| out.write_all(&lines)).and_then(|()| out.flush())
        });
        // Part of a line may have been written, so a second try would garble it.
        written
            .await
            .map(|()| None)
            .context("cannot deliver to standard output")
            .map_err(DeliveryFailure::Lasting)
    }

    async fn make_durable(&self) -> anyhow::Result<()> {
        let synced = off_thread(|| {
            let out = file()?;
            if out.metadata()?.is_file() { out.sync_data() } else { Ok(()) }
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
