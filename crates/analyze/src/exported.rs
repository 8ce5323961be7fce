//! Writes the workers' records to a sink.

use std::sync::Arc;

use crosstap_export::{Exporter, Labels};
use crosstap_record::{Bare, Booking, LinkBooking, Record};

use crate::block::SHARDS;
use crate::budget::Budget;
use crate::engine::{self, RecordWriter};
use crate::{Analysis, Destination, Outcome};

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

pub fn run(
    analysis: Analysis,
    budget: &Budget,
    mut destination: Destination,
    labels: Labels,
) -> anyhow::Result<Outcome> {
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
    destination.finish()?;
    Ok(outcome)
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
