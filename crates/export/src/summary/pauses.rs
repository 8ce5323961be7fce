//! When shards were paused for overload, and so what share of the traffic a summary rests on.
//!
//! The hash that picks a connection's shard is keyed, so the shards that ran are a fair sample of all connections.

use std::collections::BTreeMap;
use std::ops::Range;

use crosstap_record::Booking;
use crosstap_timing::spans::Spans;
use crosstap_timing::{CaptureTime, MINUTE};
use serde::{Deserialize, Serialize};

use super::summariser::add_both_directions;
use super::{Absence, Aggregate, Merge, Scope, Summary, TapHealth};
use crate::layout::{minute_of, minute_start};

#[derive(Clone, Copy)]
pub struct PausedShard {
    pub shard: u16,
    /// How many the cluster has.
    pub of: u16,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Pauses {
    all_shards: u16,
    spans: BTreeMap<u16, Spans>,
    /// The traffic that is left out because a pause began or ended within it. No row has it.
    pub cut: Aggregate,
    /// In a digest, the sum of its minutes' [`Sample::unseen`].
    pub(super) unseen: f64,
}

/// A time throughout which some shards were paused.
#[derive(Debug, PartialEq)]
pub struct PausedSpell {
    pub span: Range<CaptureTime>,
    /// Those that were at any time in it, in order.
    pub shards: Vec<u16>,
    pub all_shards: u16,
}

impl Pauses {
    pub fn add(&mut self, PausedShard { shard, of }: PausedShard, span: Range<CaptureTime>) {
        self.all_shards = self.all_shards.max(of);
        self.spans.entry(shard).or_default().insert(span);
    }

    pub fn keep_only(&mut self, shard: u16) {
        self.spans.retain(|&other, _| other == shard);
    }

    /// The spells that reach into `window`, in order.
    pub fn spells(&self, window: Range<CaptureTime>) -> Vec<PausedSpell> {
        let mut any = Spans::default();
        self.spans().for_each(|span| any.insert(span));
        let spell = |span: Range<CaptureTime>| {
            let asked = span.start.max(window.start)..span.end.min(window.end);
            let paused = self.spans.iter().filter(|(_, own)| own.within(asked.clone()).next().is_some());
            let shards = Vec::from_iter(paused.map(|(&shard, _)| shard));
            (!shards.is_empty()).then_some(PausedSpell { span, shards, all_shards: self.all_shards })
        };
        any.iter().filter_map(spell).collect()
    }

    fn spans(&self) -> impl Iterator<Item = Range<CaptureTime>> {
        self.spans.values().flat_map(|spans| spans.iter())
    }
}

impl Merge for Pauses {
    fn merge(&mut self, other: &Pauses) {
        for (&shard, spans) in &other.spans {
            let shard = PausedShard { shard, of: other.all_shards };
            spans.iter().for_each(|span| self.add(shard, span));
        }
        self.cut.merge(&other.cut);
        self.unseen += other.unseen;
    }
}

/// The packets that summaries hold, and an estimate of those that their paused shards would have added. Overload comes
/// at busy times, so minutes weigh by their traffic.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sample {
    seen: f64,
    pub(super) unseen: f64,
}

impl Sample {
    pub fn of_minute(minute: u64, summary: &Summary) -> Sample {
        let (pauses, seen) = (&summary.tables.pauses, packets(summary));
        let cut = pauses.cut.left_out_traffic.sum("packets").unwrap_or(0) as f64;
        let Some(paused_until) = pauses.spans().map(|span| span.end).max() else {
            return Sample { seen, unseen: cut };
        };
        // The sink's latest minute is written only in part. The leader's samples show how far.
        let samples = summary.tables.health.rows().iter().flat_map(|(_, samples)| samples);
        let sampled = samples.map(|sample| sample.time).filter(|&time| time > paused_until).max();
        let written_until = sampled.map_or(paused_until, |time| time.saturating_add(TapHealth::INTERVAL));
        let written = written_until.saturating_since(minute_start(minute)).min(MINUTE);
        let paused_us: f64 = pauses.spans().map(|span| (span.end - span.start).as_micros() as f64).sum();
        let running_us = (f64::from(pauses.all_shards) * written.as_micros() as f64 - paused_us).max(1.0);
        // A minute that has no bookings yet still has a share.
        let seen = seen.max(1.0);
        Sample { seen, unseen: cut + (seen + cut) * paused_us / running_us }
    }

    pub fn of_digest(sums: &Summary) -> Sample {
        Sample { seen: packets(sums), unseen: sums.tables.pauses.unseen }
    }

    pub fn is_whole(self) -> bool {
        self.unseen == 0.0
    }

    pub fn percent(self) -> f64 {
        if self.is_whole() { 100.0 } else { 100.0 * self.seen / (self.seen + self.unseen) }
    }
}

impl Merge for Sample {
    fn merge(&mut self, other: &Sample) {
        (self.seen, self.unseen) = (self.seen + other.seen, self.unseen + other.unseen);
    }
}

/// By the table of taps, which every reader has.
fn packets(summary: &Summary) -> f64 {
    let rows = summary.tables.aggregates(Scope::Tap).rows().iter();
    let sums = rows.flat_map(|(_, row)| [&row.traffic, &row.left_out_traffic]);
    sums.filter_map(|traffic| traffic.sum("packets")).map(|packets| packets as f64).sum()
}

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
