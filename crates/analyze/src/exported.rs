//! Writes the workers' records to a sink.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, ensure};
use crosstap_export::{Chunk, Exporter, Labels, layout, seal};
use crosstap_packet::TapId;
use crosstap_record::{Bare, Booking, LinkBooking, Record};
use crosstap_sink::{Claim, MinuteWalk, Order, Sink, roll_up};
use tokio::runtime::Runtime;

use crate::block::SHARDS;
use crate::budget::Budget;
use crate::engine::{self, RecordWriter};
use crate::{Analysis, Outcome};

/// A writer with less room than this would write very small files.
const MIN_WRITER_BYTES: usize = 4 << 20;
const MAX_WRITER_BYTES: usize = 32 << 20;
/// A writer's first files are smaller, since the first touch of so much memory would be a large part of a short run.
const FIRST_FILES: u64 = 16;
const FIRST_WRITER_BYTES: usize = 8 << 20;
/// A writer's first records wait unencoded, so that a small run gives a few row groups in all, and not a few
/// per writer.
const HELD_RECORDS: u64 = 512;
/// Records and bookings between two looks at a writer's memory.
const CHECK_CALLS: u64 = 256;
const UNFINISHED_TEXT: &str = "crosstap analyze is writing here, or was cut short. Records are missing.\n";
const NOTHING_FOUND_TEXT: &str = "crosstap analyze found no connections.\n";

pub fn run(analysis: Analysis, budget: &Budget, address: &str, labels: Labels) -> anyhow::Result<Outcome> {
    let destination = Destination::claim(address)?;
    let labels = Arc::new(labels);
    // More writers than threads let a thread that was busy reading still take its share.
    let wanted = if budget.threads == 1 { 1 } else { (4 * budget.threads).min(SHARDS) };
    // Sealing copies a writer's bytes, so it may fill only half its room.
    let room_bytes = budget.output_bytes / 2;
    let count = 1 << wanted.min(room_bytes / MIN_WRITER_BYTES).max(1).ilog2();
    let mut writers: Vec<_> = (0..count)
        .map(|index| SinkWriter {
            index,
            held: Vec::new(),
            exporter: Exporter::new(labels.clone()),
            records: 0,
            calls: 0,
            files: 0,
            limit_bytes: (room_bytes / count).clamp(MIN_WRITER_BYTES / 2, MAX_WRITER_BYTES),
            destination: &destination,
            outcome: Ok(()),
        })
        .collect();
    let outcome = engine::run(analysis, budget, &mut writers)?;
    let mut exporter = Exporter::new(labels.clone());
    writers.iter().flat_map(|writer| &writer.held).for_each(|record| exporter.push_booked(record));
    let chunks = writers.iter_mut().map(|writer| writer.exporter.cut()).chain([exporter.cut()]);
    destination.write("analyze", chunks.collect())?;
    if !outcome.gaps.is_empty() {
        destination.write_gaps(&outcome.gaps, Exporter::new(labels))?;
    }
    destination.runtime.block_on(destination.finish())?;
    Ok(outcome)
}

struct Destination {
    sink: Sink,
    runtime: Runtime,
    _claim: Claim,
}

impl Destination {
    fn claim(address: &str) -> anyhow::Result<Destination> {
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
            sink.delete(layout::NOTHING_FOUND).await?;
            Ok(claim)
        })?;
        Ok(Destination { sink, runtime, _claim: claim })
    }

    async fn finish(&self) -> anyhow::Result<()> {
        roll_up(&self.sink).await?;
        if !self.sink.folders("").await?.iter().any(|folder| is_exported(folder)) {
            self.sink.put(layout::NOTHING_FOUND, NOTHING_FOUND_TEXT.into()).await?;
        }
        Ok(self.sink.delete(layout::UNFINISHED).await?)
    }

    /// Notes the gaps in pieces that end with a summarised minute, since only the ends of a long piece get files.
    fn write_gaps(&self, gaps: &[(TapId, Range<u64>)], mut exporter: Exporter) -> anyhow::Result<()> {
        let mut minutes = MinuteWalk::new(&self.sink, layout::SUMMARIES, 0..u64::MAX, Order::OldestFirst);
        let mut ends_us = Vec::new();
        while let Some(minute) = self.runtime.block_on(minutes.next())? {
            ends_us.push((minute + 1).saturating_mul(layout::MINUTE_US));
        }
        for (tap, gap) in gaps {
            let later = &ends_us[ends_us.partition_point(|&end_us| end_us <= gap.start)..];
            let mut from_us = gap.start;
            for &to_us in later.iter().take_while(|&&end_us| end_us < gap.end).chain([&gap.end]) {
                exporter.note_gap(*tap, std::mem::replace(&mut from_us, to_us)..to_us);
            }
        }
        self.write("analyze", vec![exporter.cut()])
    }

    fn write(&self, name: &str, chunks: Vec<Chunk>) -> anyhow::Result<()> {
        Ok(self.runtime.block_on(self.sink.put_all(seal(name, chunks)))?)
    }
}

fn is_exported(folder: &str) -> bool {
    [layout::RECORDS, layout::SUMMARIES].contains(&folder)
}

async fn check_unused(sink: &Sink) -> anyhow::Result<()> {
    let found = sink.entries("").await?;
    let is_unfinished = found.files.iter().any(|path| path == layout::UNFINISHED);
    ensure!(
        !found.folders.iter().any(|folder| is_exported(folder)),
        "{} already holds {} run's records; choose another place, or remove its {} and {}",
        sink.address(),
        if is_unfinished { "an unfinished" } else { "another" },
        layout::RECORDS,
        layout::SUMMARIES,
    );
    Ok(())
}

struct SinkWriter<'a> {
    index: usize,
    held: Vec<Record>,
    exporter: Exporter,
    records: u64,
    calls: u64,
    files: u64,
    limit_bytes: usize,
    destination: &'a Destination,
    outcome: anyhow::Result<()>,
}

impl SinkWriter<'_> {
    fn room_bytes(&self) -> usize {
        if self.files < FIRST_FILES { self.limit_bytes.min(FIRST_WRITER_BYTES) } else { self.limit_bytes }
    }

    #[inline]
    fn write_if_full(&mut self) {
        self.calls += 1;
        if self.calls.is_multiple_of(CHECK_CALLS) && self.exporter.memory_bytes() > self.room_bytes() {
            let chunk = self.exporter.cut();
            self.files += 1;
            if self.outcome.is_ok() {
                self.outcome =
                    self.destination.write(&format!("analyze-{}-{}", self.index, self.files), vec![chunk]);
            }
        }
    }
}

impl RecordWriter for SinkWriter<'_> {
    #[inline]
    fn push(&mut self, record: &Record) {
        self.records += 1;
        if self.records <= HELD_RECORDS {
            return self.held.push(record.clone());
        }
        if !self.held.is_empty() {
            std::mem::take(&mut self.held).iter().for_each(|record| self.exporter.push_booked(record));
        }
        self.exporter.push_booked(record);
        self.write_if_full();
    }

    #[inline]
    fn book(&mut self, booking: &Booking) {
        self.exporter.book(booking);
        self.write_if_full();
    }

    fn book_links(&mut self, booking: &LinkBooking) {
        self.exporter.book_links(booking);
    }

    const TAKES_BARE: bool = true;

    fn push_bare(&mut self, mut rows: &[Bare]) {
        while self.records <= HELD_RECORDS
            && let Some(row) = rows.split_off_first()
        {
            let record = row.record();
            self.push(&record);
            row.booking(&record).inspect(|booking| self.book(booking));
        }
        self.exporter.push_bare(rows);
        // So many at once are worth a look at the memory.
        self.calls = CHECK_CALLS - 1;
        self.write_if_full();
    }

    fn end_round(&mut self) -> anyhow::Result<()> {
        std::mem::replace(&mut self.outcome, Ok(()))
    }
}
