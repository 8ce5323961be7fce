//! Writes the workers' records to a sink.

use std::sync::Arc;

use crosstap_export::summary::NatFinder;
use crosstap_export::{Exporter, Labels};
use crosstap_record::{Booking, LinkBooking, RecordBatch, TrackerOutput};

use crate::block::SHARDS;
use crate::budget::Budget;
use crate::engine;
use crate::{Analysis, AnalysisResult, RunSink};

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
const CHECK_ROWS: usize = 256;

pub fn run(
    analysis: Analysis,
    budget: &Budget,
    mut destination: RunSink,
    labels: Labels,
) -> anyhow::Result<AnalysisResult> {
    destination.begin()?;
    let labels = Arc::new(labels);
    // More writers than threads let a thread that was busy reading still take its share.
    let wanted = if budget.threads == 1 { 1 } else { (4 * budget.threads).min(SHARDS) };
    // Sealing copies a writer's bytes, so it may fill only half its room.
    let room_bytes = budget.output_bytes / 2;
    let count = 1 << wanted.min(room_bytes / MIN_WRITER_BYTES).max(1).ilog2();
    let mut writers: Vec<_> = (0..count)
        .map(|index| SinkWriter {
            index,
            held: RecordBatch::default(),
            exporter: Exporter::new(labels.clone()),
            labels: &labels,
            nats: NatFinder::default(),
            records: 0,
            unchecked_rows: 0,
            files: 0,
            limit_bytes: (room_bytes / count).clamp(MIN_WRITER_BYTES / 2, MAX_WRITER_BYTES),
            destination: &destination,
            outcome: Ok(()),
        })
        .collect();
    let mut outcome = engine::run(analysis, budget, &mut writers, SinkWriter::end_round)?;
    let mut nats = NatFinder::default();
    writers.iter().for_each(|writer| nats.merge(&writer.nats, std::convert::identity));
    outcome.undeclared_nats = nats.declarations(&labels);
    let mut exporter = Exporter::new(labels.clone());
    writers.iter().for_each(|writer| exporter.write(&writer.held));
    let chunks = writers.iter_mut().map(|writer| writer.exporter.cut()).chain([exporter.cut()]);
    destination.write(0, chunks.collect())?;
    if !outcome.gaps.is_empty() {
        destination.write_gaps(&outcome.gaps, Exporter::new(labels.clone()))?;
    }
    destination.finish()?;
    Ok(outcome)
}

struct SinkWriter<'a> {
    index: usize,
    held: RecordBatch,
    exporter: Exporter,
    labels: &'a Labels,
    nats: NatFinder,
    records: u64,
    unchecked_rows: usize,
    files: u64,
    limit_bytes: usize,
    destination: &'a RunSink,
    outcome: anyhow::Result<()>,
}

impl SinkWriter<'_> {
    fn end_round(&mut self) -> anyhow::Result<()> {
        std::mem::replace(&mut self.outcome, Ok(()))
    }

    fn room_bytes(&self) -> usize {
        if self.files < FIRST_FILES { self.limit_bytes.min(FIRST_WRITER_BYTES) } else { self.limit_bytes }
    }

    #[inline]
    fn write_if_full(&mut self, new_rows: usize) {
        self.unchecked_rows += new_rows;
        if self.unchecked_rows < CHECK_ROWS {
            return;
        }
        self.unchecked_rows = 0;
        if self.exporter.memory_bytes() > self.room_bytes() {
            let chunk = self.exporter.cut();
            self.files += 1;
            if self.outcome.is_ok() {
                self.outcome =
                    self.destination.write(self.files * SHARDS as u64 + self.index as u64, vec![chunk]);
            }
        }
    }
}

impl TrackerOutput for SinkWriter<'_> {
    fn write(&mut self, batch: &RecordBatch) {
        self.records += batch.len() as u64;
        batch.wide().iter().for_each(|record| self.nats.add_record(record, self.labels));
        if self.records <= HELD_RECORDS {
            return self.held.append(batch);
        }
        if !self.held.is_empty() {
            self.exporter.write(&std::mem::take(&mut self.held));
        }
        self.exporter.write(batch);
        self.write_if_full(batch.len());
    }

    #[inline]
    fn book(&mut self, booking: &Booking) {
        self.exporter.book(booking);
        self.write_if_full(1);
    }

    fn book_links(&mut self, booking: &LinkBooking) {
        self.exporter.book_links(booking);
    }
}
