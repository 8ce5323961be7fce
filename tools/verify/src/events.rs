//! Keeps the times of packets and of closed records. The check of summaries' deadlines needs them, since a summary
//! tells only the minute.

use std::collections::{BTreeMap, HashSet};

use crosstap_export::layout::{self, RecordPath};
use crosstap_export::summary::summary_path;
use crosstap_packet::{FlowKey, Segment};
use crosstap_record::Record;
use crosstap_timing::{CaptureTime, MICROSECOND, Micros};

use crate::compare::hash;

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
    pub fn add(&mut self, key: &FlowKey, segment: &Segment) {
        let Segment { sender, seq, ack, len, flags, time, .. } = *segment;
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

/// By the path of a commit's summary: the earliest last packet among the commit's records of that minute.
#[derive(Clone, Default)]
pub struct Closings(pub(crate) BTreeMap<String, CaptureTime>);

impl Closings {
    /// Takes a record with the path of its file.
    pub fn add(&mut self, path: &RecordPath, record: &Record) {
        let summary = summary_path(layout::minute_of(record.last_seen), &path.name);
        let earliest = self.0.entry(summary).or_insert(CaptureTime::MAX);
        *earliest = record.last_seen.min(*earliest);
    }
}
