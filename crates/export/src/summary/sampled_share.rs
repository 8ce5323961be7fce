//! Estimates what share of the traffic a summary holds if shards were paused.
//!
//! The hash that picks a connection's shard is keyed, so the shards that ran are a fair sample of all connections.

use crosstap_timing::MINUTE;

use super::{Merge, Scope, Summary, TapHealth};
use crate::layout::minute_start;

/// The packets that summaries hold, and an estimate of those that their paused shards would have added. Overload comes
/// at busy times, so minutes weigh by their traffic.
#[derive(Clone, Copy, Debug, Default)]
pub struct SampledShare {
    seen: f64,
    pub(super) unseen: f64,
}

impl SampledShare {
    pub fn of_minute(minute: u64, summary: &Summary) -> SampledShare {
        let (pauses, seen) = (&summary.tables.pauses, packets(summary));
        let cut = pauses.cut.left_out_traffic.sum("packets").unwrap_or(0) as f64;
        let Some(paused_until) = pauses.spans().map(|span| span.end).max() else {
            return SampledShare { seen, unseen: cut };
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
        SampledShare { seen, unseen: cut + (seen + cut) * paused_us / running_us }
    }

    pub fn of_digest(sums: &Summary) -> SampledShare {
        SampledShare { seen: packets(sums), unseen: sums.tables.pauses.unseen }
    }

    pub fn is_whole(self) -> bool {
        self.unseen == 0.0
    }

    pub fn percent(self) -> f64 {
        if self.is_whole() { 100.0 } else { 100.0 * self.seen / (self.seen + self.unseen) }
    }
}

impl Merge for SampledShare {
    fn merge(&mut self, other: &SampledShare) {
        (self.seen, self.unseen) = (self.seen + other.seen, self.unseen + other.unseen);
    }
}

/// Sums a summary's packets from the table of taps, which every reader has.
fn packets(summary: &Summary) -> f64 {
    let rows = summary.tables.aggregates(Scope::Tap).rows().iter();
    let sums = rows.flat_map(|(_, row)| [&row.traffic, &row.left_out_traffic]);
    sums.filter_map(|traffic| traffic.sum("packets")).map(|packets| packets as f64).sum()
}
