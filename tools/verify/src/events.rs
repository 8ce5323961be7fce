//! Keeps the times of packets and of closed records. The check of summaries' deadlines needs them, since a summary
//! tells only the minute.

use std::collections::{BTreeMap, HashSet};

use crosstap_export::layout::{self, RecordPath};
use crosstap_export::summary::summary_path;
use crosstap_packet::{FlowKey, Segment};
use crosstap_record::Record;
use crosstap_timing::{CaptureTime, MICROSECOND, Micros};

use crate::compare::hash;
use crate::late::is_hurt;

const BUCKET: Micros = Micros::from_millis(10);

/// The times of the counted packets. Those that look alike are taken once, be they copies or retransmissions, so
/// the summaries have at least as many.
#[derive(Default)]
pub struct PacketTimes {
    seen: HashSet<u64>,
    /// By the last microsecond of each bucket.
    counts: BTreeMap<CaptureTime, i64>,
}

impl PacketTimes {
    /// The segment is due as if it had been captured at `time`.
    pub fn add(&mut self, key: &FlowKey, segment: &Segment, time: CaptureTime) {
        let Segment { sender, seq, ack, len, flags, .. } = *segment;
        if self.seen.insert(hash((key, sender as u8, seq, ack, len, flags.0))) {
            *self.counts.entry((time + MICROSECOND).ceil(BUCKET) - MICROSECOND).or_default() += 1;
        }
    }

    /// Times in order, each with the number of packets until then.
    pub(crate) fn running_totals(&self) -> impl Iterator<Item = (CaptureTime, i64)> {
        self.counts.iter().scan(0, |total, (&time, count)| {
            *total += count;
            Some((time, *total))
        })
    }
}

/// By the path of a commit's summary: the commit's records of that minute that can be due first.
#[derive(Clone, Default)]
pub struct Closings(pub(crate) BTreeMap<String, Closing>);

#[derive(Clone, Default)]
pub(crate) struct Closing {
    /// The earliest last packet of those without late packets.
    pub earliest: Option<CaptureTime>,
    pub hurt: Vec<Record>,
}

impl Closings {
    /// Takes a record with the path of its file.
    pub fn add(&mut self, path: &RecordPath, record: &Record) {
        let closing =
            self.0.entry(summary_path(layout::minute_of(record.last_seen), &path.name)).or_default();
        if is_hurt(record) {
            closing.hurt.push(record.clone());
        } else {
            closing.earliest = closing.earliest.into_iter().chain([record.last_seen]).min();
        }
    }
}
