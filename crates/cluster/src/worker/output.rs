//! Where trackers put their records until a commit takes them.

use std::ops::Range;
use std::sync::Arc;

use crosstap_conntrack::Schedule;
use crosstap_export::summary::PausedShard;
use crosstap_export::{ExportChunk, Exporter, Labels};
use crosstap_packet::TapId;
use crosstap_record::{Booking, DebtNews, LateGap, LinkBooking, PartialScope, RecordBatch};
use crosstap_timing::{CaptureTime, Micros};

use super::WorkCounters;

/// The memory that an exporter allocates for its first few records. It is left out of the output budget,
/// because a small budget would otherwise be full after every step.
const EXPORTER_FIXED_BYTES: usize = 64 << 10;

/// Some of one commit's records, of any shards. Each thread that is tracking has one to itself.
pub struct ThreadOutput {
    exporter: Exporter,
    /// The exporter's.
    labels: Arc<Labels>,
    pub counters: WorkCounters,
    /// Whether the shard that is being tracked is paused, or has just returned. Its partial connections were then cut by the
    /// pause. Reports leave paused shards out of their sample, so those must not count as partial there.
    pub is_near_pause: bool,
}

impl ThreadOutput {
    pub fn new(labels: &Arc<Labels>, step: Micros, schedule: &Schedule) -> ThreadOutput {
        let counters = WorkCounters::new(step, schedule);
        ThreadOutput {
            exporter: Exporter::new(labels.clone()),
            labels: labels.clone(),
            counters,
            is_near_pause: false,
        }
    }

    /// Follows the changes of taps and timeouts since it was last used.
    pub fn catch_up(&mut self, labels: &Arc<Labels>, schedule: &Schedule) {
        self.counters.schedule.clone_from(schedule);
        if !Arc::ptr_eq(labels, &self.labels) {
            self.labels = labels.clone();
            self.exporter.set_labels(labels.clone());
        }
    }

    pub fn note_gap(&mut self, tap: TapId, gap: Range<CaptureTime>) {
        // The time before a tap's first start reaches back to 1970, and is no outage.
        if gap.start > CaptureTime::ZERO {
            self.counters.gaps.entry(tap).or_default().insert(gap.clone());
            self.exporter.note_gap(tap, gap);
        }
    }

    pub fn note_late_gap(&mut self, gap: &LateGap) {
        self.exporter.note_late_gap(gap);
    }

    pub fn note_pause(&mut self, shard: PausedShard, span: Range<CaptureTime>) {
        self.exporter.note_pause(shard, span);
    }

    fn is_cut_by_pause(&self, scope: Option<PartialScope>) -> bool {
        self.is_near_pause && scope == Some(PartialScope::OwnTaps)
    }

    /// What it takes of the output budget.
    pub fn bytes(&self) -> usize {
        self.exporter.memory_bytes().saturating_sub(EXPORTER_FIXED_BYTES)
    }

    /// See [`Exporter::allow_summaries`].
    pub fn with_summary_room(mut self, bytes: usize) -> Box<ThreadOutput> {
        self.exporter.allow_summaries(bytes);
        self.into()
    }

    pub fn encode(mut self) -> (ExportChunk, WorkCounters) {
        (self.exporter.cut(), self.counters)
    }
}

impl crosstap_conntrack::TrackerOutput for ThreadOutput {
    fn write(&mut self, batch: &RecordBatch) {
        self.counters.write(batch);
        let mut rows = batch.narrow_runs().flat_map(|(rows, _)| rows);
        if self.is_near_pause && rows.any(|row| self.is_cut_by_pause(row.shape.scope)) {
            // The exporter would book narrow rows itself.
            batch.book_narrow(|booking| self.book(booking));
            return self.exporter.write(&batch.records().collect());
        }
        self.exporter.write(batch);
    }

    fn book(&mut self, booking: &Booking) {
        if self.is_cut_by_pause(booking.scope) {
            self.exporter.book_cut_by_pause(booking)
        } else {
            self.exporter.book(booking)
        }
    }

    fn note_debt(&mut self, tap: TapId, news: DebtNews) {
        self.exporter.note_debt(tap, news);
    }

    fn book_links(&mut self, booking: &LinkBooking) {
        if !self.is_cut_by_pause(booking.scope) {
            self.exporter.book_links(booking);
        }
    }
}
