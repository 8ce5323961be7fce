//! Standard output as a target: one JSON object a line.

use std::fs::File;
use std::io::Write;
use std::os::fd::AsFd;

use anyhow::Context;
use bytes::Bytes;
use crosstap_export::Labels;
use crosstap_record::Record;
use crosstap_report::text::write_json;
use crosstap_sink::off_thread;

use crate::target::{DeliveryFailure, Packer, Target};

pub struct StandardOutput;

impl Target for StandardOutput {
    type Packer = Lines;

    async fn send(&self, lines: &mut Bytes) -> Result<(), DeliveryFailure> {
        let lines = lines.clone();
        let written = off_thread(move || {
            let mut out = std::io::stdout().lock();
            out.write_all(&lines).and_then(|()| out.flush())
        });
        // Part of a line may have been written, so a second try would garble it.
        written.await.context("cannot deliver to standard output").map_err(DeliveryFailure::Lasting)
    }

    async fn make_durable(&self) -> anyhow::Result<()> {
        let synced = off_thread(|| {
            let out = File::from(std::io::stdout().as_fd().try_clone_to_owned()?);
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
