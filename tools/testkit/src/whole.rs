//! Summaries for made-up records, which no tracker has booked.

use crosstap_export::Exporter;
use crosstap_record::{
    Booking, Direction, LinkBooking, Passage, Record, RecordBatch, RttTerms, TrackerOutput,
};

pub trait PushWhole {
    /// Writes a record, and books all of it in its last minute.
    fn push_whole(&mut self, record: &Record);
}

impl PushWhole for Exporter {
    fn push_whole(&mut self, record: &Record) {
        self.book(&Booking::of(record));
        if LinkBooking::concerns(record) {
            let directions = [&record.c2s, &record.s2c];
            self.book_links(&LinkBooking {
                record,
                passages: directions.map(|direction| worst_link(direction).into_iter().collect()),
                rtt: RttTerms::of(record),
                scope: record.partial_scope(),
            });
        }
        self.write(&RecordBatch::from_iter([record.clone()]));
    }
}

/// The only link that a record names.
fn worst_link(direction: &Direction) -> Option<Passage> {
    let ((up, down), lost) = direction.lost_between.zip(direction.lost_between_taps)?;
    let (packets, lossy_directions) = (direction.packets, (lost > 0).into());
    Some(Passage {
        packets,
        segments: packets,
        lost: lost.cast_signed(),
        lossy_directions,
        ..Passage::between(up, down)
    })
}
