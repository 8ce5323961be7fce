//! Keeps back the records that a lost direction may yet turn out to have cut short.
//!
//! That is known only some seconds after the loss. A cluster leaves such records to its readers, but printed ones have
//! no reader that could join a gap.

use std::collections::VecDeque;

use crosstap_conntrack::Schedule;
use crosstap_record::{
    Booking, Ending, LateGap, LinkBooking, PartialReason, Record, RecordBatch, TrackerOutput,
};
use crosstap_timing::{CaptureTime, Micros};

/// No answer or retry follows a connection's only packet after a longer silence.
const FIRST_RETRY: Micros = Micros::from_secs(4);

/// One shard's, in the order in which they closed.
pub struct Undecided {
    records: VecDeque<Record>,
    /// Beyond so many, the oldest leave as they are.
    most: usize,
    schedule: Schedule,
}

/// Passes on all that a tracker gives, but for those.
pub struct Keeping<'a, W> {
    undecided: &'a mut Undecided,
    /// A direction may turn out lost from this time on.
    since: CaptureTime,
    /// The connections that were last seen before this had closed by then.
    closed_before: CaptureTime,
    out: &'a mut W,
}

impl Undecided {
    pub fn new(schedule: Schedule, room_bytes: usize) -> Undecided {
        Undecided { records: VecDeque::new(), most: room_bytes / size_of::<Record>(), schedule }
    }

    pub fn handle_lost_direction(&mut self, gap: &LateGap) {
        for record in &mut self.records {
            if gap.last_seen.contains(&record.last_seen)
                && let Err(at) = record.missing_taps.binary_search(&gap.tap)
            {
                record.missing_taps.insert(at, gap.tap);
                record.partial_reasons.insert(PartialReason::Unwatched);
            }
        }
    }

    /// Lets go of the records that had closed by `since`, and takes later ones from here on.
    pub fn keep<'a, W: TrackerOutput>(&'a mut self, since: CaptureTime, out: &'a mut W) -> Keeping<'a, W> {
        let closed_before =
            if since == CaptureTime::MAX { since } else { self.schedule.silent_before(since) };
        let mut keeping = Keeping { undecided: self, since, closed_before, out };
        keeping.release();
        keeping
    }
}

impl<W: TrackerOutput> Keeping<'_, W> {
    fn release(&mut self) {
        let Undecided { records, most, .. } = &mut *self.undecided;
        let mut batch = RecordBatch::default();
        while records
            .front()
            .is_some_and(|record| record.last_seen < self.closed_before || records.len() > *most)
        {
            batch.push(records.pop_front().expect("it has a front"));
            if batch.is_full() {
                self.out.write(&std::mem::take(&mut batch));
            }
        }
        (!batch.is_empty()).then(|| self.out.write(&batch));
    }

    fn is_kept(&self, first_seen: CaptureTime, last_seen: CaptureTime, ending: Ending) -> bool {
        last_seen >= self.closed_before
            && ending != Ending::Evicted
            && (first_seen < last_seen || last_seen.saturating_add(FIRST_RETRY) > self.since)
    }
}

impl<W: TrackerOutput> TrackerOutput for Keeping<'_, W> {
    fn write(&mut self, batch: &RecordBatch) {
        if batch.closings().all(|row| row.last_seen < self.closed_before) {
            return self.out.write(batch);
        }
        let mut rest = RecordBatch::default();
        for (rows, missing_taps) in batch.narrow_runs() {
            for &row in rows {
                if row.shape.is_only_booking
                    || !self.is_kept(row.first_seen, row.last_seen(), row.shape.ending)
                {
                    rest.push_narrow(row, missing_taps);
                } else {
                    let record = row.record(missing_taps.into());
                    row.booking(&row.record(Default::default())).inspect(|booking| self.out.book(booking));
                    self.undecided.records.push_back(record);
                }
            }
        }
        for record in batch.wide().iter().cloned() {
            match self.is_kept(record.first_seen, record.last_seen, record.ending) {
                true => self.undecided.records.push_back(record),
                false => rest.push(record),
            }
        }
        self.out.write(&rest);
        self.release();
    }

    fn book(&mut self, booking: &Booking) {
        self.out.book(booking);
    }

    fn book_links(&mut self, booking: &LinkBooking) {
        self.out.book_links(booking);
    }
}
