//! Turns the pauses that a worker passes into a summary file for each minute.

use std::collections::BTreeMap;
use std::ops::Range;

use crosstap_record::Booking;
use crosstap_timing::{CaptureTime, MINUTE};

use super::minute_tables::add_both_directions;
use super::{Absence, PausedShard, Pauses, Summary};
use crate::layout::{minute_of, minute_start};

/// The pauses that one worker has passed since the last cut, by minute.
#[derive(Default)]
pub struct PausedMinutes(BTreeMap<u64, Pauses>);

impl PausedMinutes {
    pub fn note(&mut self, shard: PausedShard, span: Range<CaptureTime>) {
        // Only time without any packet passes so fast that this leaves some out.
        let mut from = span.start.max(span.end.saturating_sub(Absence::LAST_MINUTES * MINUTE));
        while from < span.end {
            let to = span.end.min(minute_start(minute_of(from) + 1));
            self.0.entry(minute_of(from)).or_default().add(shard, from..to);
            from = to;
        }
    }

    pub fn book_cut(&mut self, booking: &Booking) {
        add_both_directions(&mut self.0.entry(minute_of(booking.time)).or_default().cut, booking, 1);
    }

    /// Takes a summary file for each minute.
    pub fn cut(&mut self) -> impl Iterator<Item = (u64, Vec<u8>)> {
        std::mem::take(&mut self.0).into_iter().map(|(minute, pauses)| {
            let mut summary = Summary::default();
            summary.tables.pauses = pauses;
            (minute, summary.encode(&[]))
        })
    }
}
