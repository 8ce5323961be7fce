//! How much capture time each tap has missed.
//!
//! A full buffer drops the slices of single shards, and shards commit one after another. So commits tell where their gaps
//! lie, and time counts once if any shard lacks it.

use std::collections::BTreeMap;
use std::ops::Range;

use crosstap_packet::TapId;
use crosstap_protocol::spans::Spans;
use crosstap_timing::{CaptureTime, MICROSECOND, Micros};
use serde::{Deserialize, Serialize};

use super::ClusterState;

/// A tap may report a gap in time that all shards have passed. So many of its gaps there are kept, to count them once.
const PASSED_GAPS: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MissedTime {
    total: Micros,
    /// The part of it that a shard may still report again.
    recent: Spans,
}

impl MissedTime {
    fn add(&mut self, gap: Range<CaptureTime>) {
        let known: Micros = self.recent.within(gap.clone()).map(|span| span.end - span.start).sum();
        self.total = self.total.saturating_add(gap.end - gap.start - known);
        self.recent.insert(gap);
    }
}

impl ClusterState {
    /// The capture time in which any shard lacks some of the tap's packets. Releases up to 0.6.0 kept only a sum, so
    /// their share is the mean over the shards.
    pub fn gap(&self, tap: TapId) -> Micros {
        let earlier = self.gaps.get(&tap).map_or(Micros::ZERO, |&sum| sum / u64::from(self.layout.shards));
        earlier.saturating_add(self.missed.get(&tap).map_or(Micros::ZERO, |missed| missed.total))
    }

    /// The last gap that any shard has committed for the tap.
    pub fn latest_gap(&self, tap: TapId) -> Option<Range<CaptureTime>> {
        self.missed.get(&tap)?.recent.iter().last()
    }

    /// Takes a commit's gaps, before its shards move on.
    pub(super) fn add_missed(&mut self, gaps: &BTreeMap<TapId, Spans>) {
        if gaps.is_empty() {
            return;
        }
        // Time beyond every shard is left from before a reset.
        let open = self.lowest_settled()..self.highest_position().saturating_add(MICROSECOND);
        for (&tap, gaps) in gaps {
            let missed = self.missed.entry(tap).or_default();
            let passed = Vec::from_iter(missed.recent.within(CaptureTime::ZERO..open.start));
            let from = passed.iter().rev().take(PASSED_GAPS).fold(open.start, |_, gap| gap.start);
            missed.recent = missed.recent.clipped(from..open.end);
            gaps.within(CaptureTime::ZERO..CaptureTime::MAX).for_each(|gap| missed.add(gap));
        }
    }
}

#[cfg(test)]
mod tests {
    use crosstap_protocol::ids::ShardId;

    use super::*;

    #[test]
    fn time_counts_once_whether_one_shard_lacks_it_or_all_do() {
        let mut cluster = ClusterState::sample(&[CaptureTime::ZERO; 4]);
        cluster.gaps.insert(0, Micros::from_micros(4000));
        let at = CaptureTime::from_micros;
        let mut commit = |shard, gap: Range<u64>, position_us| {
            let mut spans = Spans::default();
            spans.insert(at(gap.start)..at(gap.end));
            cluster.add_missed(&BTreeMap::from([(0, spans)]));
            cluster.shard_mut(ShardId(shard)).position = at(position_us);
            cluster.gap(0).as_micros() - 1000
        };
        assert_eq!([commit(0, 10..20, 30), commit(1, 15..40, 50), commit(2, 10..20, 30)], [10, 30, 30]);
        assert_eq!([commit(3, 5..12, 60), commit(0, 30..45, 50)], [35, 40]);
        assert_eq!([0, 1].map(|shard| commit(shard, 1..46, 60)), [45; 2], "a gap that is reported late");
        (0..400).for_each(|at| _ = commit(at % 4, u64::from(100 + 2 * at)..u64::from(101 + 2 * at), 999));
        let kept = cluster.missed[&0].recent.within(at(0)..at(999)).count();
        assert_eq!(kept, PASSED_GAPS + 1, "older time is forgotten");
    }
}
