//! The sink of one run, which no other run may write to meanwhile.

use std::hash::Hasher;
use std::ops::Range;
use std::sync::Mutex;

use anyhow::{Context, ensure};
use crosstap_export::{ExportChunk, Exporter, FileCounts, layout, seal};
use crosstap_packet::TapId;
use crosstap_sink::{
    Claim, MinuteWalk, Sink, WalkOrder, digest_all, forget_counts_if_emptied, open_page, roll_up,
};
use crosstap_timing::CaptureTime;
use siphasher::sip::SipHasher13;
use tokio::runtime::Runtime;

const UNFINISHED_TEXT: &str = "crosstap analyze is writing here, or was cut short. Records are missing.\n";
const NOTHING_FOUND_TEXT: &str = "crosstap analyze found no connections.\n";

/// The sink that one run writes to. Its calls block, so they must not be made on an async runtime's thread.
pub struct RunSink {
    sink: Sink,
    runtime: Runtime,
    _claim: Claim,
    /// Whether the analysis has begun, so that records are missing until it is finished.
    is_begun: bool,
    written: Mutex<FileCounts>,
}

impl RunSink {
    /// Fails unless the directory or S3 address can be written, and holds no records yet.
    pub fn claim(address: &str) -> anyhow::Result<RunSink> {
        let sink = Sink::open(address)?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let claim = runtime.block_on(async {
            check_unused(&sink).await?;
            // This also shows that the sink can be written, although the first real file may be hours away.
            let text = format!("{UNFINISHED_TEXT}run {:016x}\n", rand::random::<u64>());
            let claim = sink.claim(layout::UNFINISHED, text.into()).await?.with_context(|| {
                let cure = format!(", or was cut short; if so, remove its {}", layout::UNFINISHED);
                format!("another run is writing to {address}{}", if sink.is_directory() { "" } else { &cure })
            })?;
            // A whole run may have come and gone since the first look.
            if let Err(error) = check_unused(&sink).await {
                sink.delete(layout::UNFINISHED).await?;
                return Err(error);
            }
            Ok(claim)
        })?;
        Ok(RunSink { sink, runtime, _claim: claim, is_begun: false, written: Mutex::default() })
    }

    pub(crate) fn begin(&mut self) -> anyhow::Result<()> {
        self.is_begun = true;
        self.runtime.block_on(forget_counts_if_emptied(&self.sink))?;
        Ok(self.runtime.block_on(self.sink.delete(layout::NOTHING_FOUND))?)
    }

    pub(crate) fn finish(&self) -> anyhow::Result<()> {
        self.runtime.block_on(self.close())
    }

    async fn close(&self) -> anyhow::Result<()> {
        roll_up(&self.sink).await?;
        if self.sink.folders("").await?.iter().any(|folder| layout::is_exported(folder)) {
            let page =
                open_page("analyze", 0, &self.written.lock().expect("no panic happens under this lock"));
            self.sink.put_all(vec![page]).await?;
        } else {
            self.sink.put(layout::NOTHING_FOUND, NOTHING_FOUND_TEXT.into()).await?;
        }
        self.sink.delete(layout::UNFINISHED).await?;
        Ok(digest_all(&self.sink, u64::MAX).await?)
    }

    /// Notes the gaps in pieces that end with a summarised minute, since only the ends of a long piece get files.
    pub(crate) fn write_gaps(
        &self,
        gaps: &[(TapId, Range<CaptureTime>)],
        mut exporter: Exporter,
    ) -> anyhow::Result<()> {
        let mut minutes = MinuteWalk::new(&self.sink, layout::SUMMARIES, 0..u64::MAX, WalkOrder::OldestFirst);
        let mut ends = Vec::new();
        while let Some(minute) = self.runtime.block_on(minutes.next())? {
            ends.push(layout::minute_start(minute + 1));
        }
        for (tap, gap) in gaps {
            let later = &ends[ends.partition_point(|&end| end <= gap.start)..];
            let mut from = gap.start;
            for &to in later.iter().take_while(|&&end| end < gap.end).chain([&gap.end]) {
                exporter.note_gap(*tap, std::mem::replace(&mut from, to)..to);
            }
        }
        self.put("analyze", vec![exporter.cut()])
    }

    /// Writes the run's commit with this `number`. Shippers know a file by its name, and another run may follow in this
    /// sink. So the name has a digest of the records.
    pub(crate) fn write(&self, number: u64, chunks: Vec<ExportChunk>) -> anyhow::Result<()> {
        let mut digest = SipHasher13::new();
        chunks.iter().flat_map(ExportChunk::encoded_records).for_each(|bytes| digest.write(bytes));
        self.put(&format!("analyze-{number}-{}", digest.finish()), chunks)
    }

    fn put(&self, name: &str, chunks: Vec<ExportChunk>) -> anyhow::Result<()> {
        let files = seal(name, chunks);
        for file in &files {
            self.written.lock().expect("no panic happens under this lock").add_file(&file.path);
        }
        Ok(self.runtime.block_on(self.sink.put_all(files))?)
    }
}

/// A run whose input was refused leaves the place free for the next.
impl Drop for RunSink {
    fn drop(&mut self) {
        if !self.is_begun {
            _ = self.runtime.block_on(self.sink.delete(layout::UNFINISHED));
        }
    }
}

async fn check_unused(sink: &Sink) -> anyhow::Result<()> {
    let found = sink.entries("").await?;
    let is_unfinished = found.files.iter().any(|path| path == layout::UNFINISHED);
    ensure!(
        !found.folders.iter().any(|folder| layout::is_exported(folder)),
        "{} already holds {} run's records; choose another place, or remove its {} and {}",
        sink.address(),
        if is_unfinished { "an unfinished" } else { "another" },
        layout::RECORDS,
        layout::SUMMARIES,
    );
    Ok(())
}
