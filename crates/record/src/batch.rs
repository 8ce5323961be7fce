//! The batch in which records and bookings leave a tracker, and the [`TrackerOutput`] that takes it.

use crosstap_packet::TapId;
use crosstap_timing::CaptureTime;

use crate::{Bare, Booking, DebtNews, Ending, LinkBooking, PartialReasons, Record, Taps};

/// A full batch has so many rows of one form. They are still in the cache when they are written.
const WIDE_ROWS: usize = 16;
const NARROW_ROWS: usize = 128;

/// Some closed connections, in no particular order. Bare ones are *narrow* rows, which can be written column by column.
#[derive(Default)]
pub struct RecordBatch {
    wide: Vec<Record>,
    narrow: Vec<Bare>,
    /// Where each run of narrow rows begins, and the taps that they miss. Those before the first miss none.
    runs: Vec<(usize, Taps)>,
    /// The narrow rows that stand only for bookings.
    bookings: Vec<Bare>,
}

/// When and how a record closed. That is all that counters need.
#[derive(Clone, Copy)]
pub struct Closing {
    pub last_seen: CaptureTime,
    pub ending: Ending,
    pub partial_reasons: PartialReasons,
}

impl RecordBatch {
    /// Adds a record whose counts come as bookings.
    #[inline(always)]
    pub fn push(&mut self, record: Record) {
        if self.wide.len() == self.wide.capacity() {
            self.wide.reserve(WIDE_ROWS);
        }
        self.wide.push(record);
    }

    /// Adds a row, which stands for its record and its booking unless its [shape](crate::BareShape) says otherwise.
    #[inline(always)]
    pub fn push_narrow(&mut self, row: Bare, missing_taps: &[TapId]) {
        if row.shape.is_only_booking {
            return self.bookings.extend((!row.shape.is_booked).then_some(row));
        }
        let latest = self.runs.last().map_or(&[][..], |(_, taps)| taps);
        if !(latest.is_empty() && missing_taps.is_empty()) && latest != missing_taps {
            self.runs.push((self.narrow.len(), Taps::from_slice(missing_taps)));
        }
        if self.narrow.len() == self.narrow.capacity() {
            self.narrow.reserve(NARROW_ROWS);
        }
        self.narrow.push(row);
    }

    pub fn append(&mut self, other: &RecordBatch) {
        self.wide.extend_from_slice(&other.wide);
        for (rows, missing_taps) in other.narrow_runs() {
            rows.iter().for_each(|&row| self.push_narrow(row, missing_taps));
        }
    }

    pub fn clear(&mut self) {
        self.wide.clear();
        self.narrow.clear();
        self.runs.clear();
        self.bookings.clear();
    }

    /// How many records it has.
    pub fn len(&self) -> usize {
        self.wide.len() + self.narrow.len()
    }

    /// Whether the batch has neither records nor bookings.
    pub fn is_empty(&self) -> bool {
        self.len() == 0 && self.bookings.is_empty()
    }

    /// Whether the batch should be written now. It can take more rows all the same.
    #[inline(always)]
    pub fn is_full(&self) -> bool {
        self.narrow.len() + self.bookings.len() >= NARROW_ROWS || self.wide.len() >= WIDE_ROWS
    }

    pub fn wide(&self) -> &[Record] {
        &self.wide
    }

    /// The narrow rows that stand for records.
    pub fn narrow(&self) -> &[Bare] {
        &self.narrow
    }

    /// All narrow rows, in runs that miss the same taps. Some may be empty.
    pub fn narrow_runs(&self) -> impl Iterator<Item = (&[Bare], &[TapId])> {
        let runs = self.runs.iter().map(|(start, taps)| (*start, &taps[..]));
        let ends = runs.clone().map(|(start, _)| start).chain([self.narrow.len()]);
        let records = [(0, &[][..])].into_iter().chain(runs).zip(ends);
        records
            .map(|((start, taps), end)| (&self.narrow[start..end], taps))
            .chain([(&self.bookings[..], &[][..])])
    }

    /// The records of all rows.
    pub fn records(&self) -> impl Iterator<Item = Record> {
        let narrow = self.narrow_runs().flat_map(|(rows, taps)| {
            rows.iter().filter(|row| !row.shape.is_only_booking).map(move |row| row.record(taps.into()))
        });
        narrow.chain(self.wide.iter().cloned())
    }

    /// When and how each row's connection closed, without building its record.
    #[inline]
    pub fn closings(&self) -> impl Iterator<Item = Closing> {
        let narrow = self.narrow.iter().map(|row| Closing {
            last_seen: row.last_seen(),
            ending: row.shape.ending,
            partial_reasons: row.shape.partial_reasons,
        });
        narrow.chain(self.wide.iter().map(|&Record { last_seen, ending, partial_reasons, .. }| Closing {
            last_seen,
            ending,
            partial_reasons,
        }))
    }

    /// Gives `book` the bookings that the narrow rows stand for, one by one.
    pub fn book_narrow(&self, mut book: impl FnMut(&Booking)) {
        for row in self.narrow.iter().chain(&self.bookings) {
            row.booking(&row.record(Taps::new())).inspect(&mut book);
        }
    }
}

impl FromIterator<Record> for RecordBatch {
    fn from_iter<I: IntoIterator<Item = Record>>(records: I) -> RecordBatch {
        RecordBatch { wide: Vec::from_iter(records), ..RecordBatch::default() }
    }
}

/// Takes what a tracker produces. A closure takes the records alone, and a pair gives everything to both.
///
/// Over a finished run, the bookings add up to the records, if those of the batches' narrow rows are included.
pub trait TrackerOutput {
    fn write(&mut self, batch: &RecordBatch);
    fn book(&mut self, _: &Booking) {}
    fn book_links(&mut self, _: &LinkBooking) {}
    fn note_debt(&mut self, _: TapId, _: DebtNews) {}
}

impl<F: FnMut(&Record)> TrackerOutput for F {
    fn write(&mut self, batch: &RecordBatch) {
        batch.records().for_each(|record| self(&record));
    }
}

impl TrackerOutput for Vec<Record> {
    fn write(&mut self, batch: &RecordBatch) {
        self.extend(batch.records());
    }
}

impl<A: TrackerOutput, B: TrackerOutput> TrackerOutput for (&mut A, &mut B) {
    fn write(&mut self, batch: &RecordBatch) {
        self.0.write(batch);
        self.1.write(batch);
    }

    fn book(&mut self, booking: &Booking) {
        self.0.book(booking);
        self.1.book(booking);
    }

    fn book_links(&mut self, booking: &LinkBooking) {
        self.0.book_links(booking);
        self.1.book_links(booking);
    }

    fn note_debt(&mut self, tap: TapId, news: DebtNews) {
        self.0.note_debt(tap, news.clone());
        self.1.note_debt(tap, news);
    }
}
