//! Notices that data is being lost or delayed, by what becomes of it and whatever the cause.

use std::collections::BTreeMap;

use crosstap_packet::TapId;
use crosstap_protocol::ids::ObjectId;
use crosstap_protocol::messages::TapCounters;
use crosstap_protocol::status::Outcomes;
use crosstap_timing::{CaptureTime, Micros, SteadyTime};

use super::LagTracker;
use crate::state::ClusterState;

/// How long data may wait unremarked, and for how long a loss is shown.
const PATIENCE_US: Micros = Micros::from_secs(10);
/// What is left of that for a late tap and the commit itself, after a batch and an interval of the default length.
const SLACK_US: Micros = Micros::from_secs(6);

/// What a node knows of the cluster at one moment.
struct Sight<'a> {
    committed_us: CaptureTime,
    /// Whether a live tap is open.
    is_live: bool,
    /// In capture time, if one is and has been heard.
    present_us: Option<CaptureTime>,
    /// The furthest that any tap has sent.
    sent_us: CaptureTime,
    /// How far commits trail by design: a batch and a commit interval.
    cycle_us: Micros,
    evictions: u64,
    outbox: &'a mut dyn Iterator<Item = ObjectId>,
}

#[derive(Default)]
pub(crate) struct OutcomeWatch {
    losses: BTreeMap<TapId, Rises>,
    /// For each live tap, also the capture time at which it was first seen live. Time before its start is no loss.
    gaps: BTreeMap<TapId, (CaptureTime, Rises)>,
    evictions: Rises,
    committed_us: CaptureTime,
    /// When commits last moved, or had nothing to do.
    moved_at: Option<SteadyTime>,
    /// When no live tap was last seen open. Commits stand still without one, so no live packet has waited longer.
    not_live_at: Option<SteadyTime>,
    commits_trail_us: Option<Micros>,
    /// When each file of the outbox was first seen there.
    files: BTreeMap<ObjectId, SteadyTime>,
}

/// Watches a counter that may start again from zero. Its first value is history.
#[derive(Default)]
struct Rises {
    count: Option<u64>,
    rose_at: Option<SteadyTime>,
}

impl Rises {
    fn handle(&mut self, count: u64, now: SteadyTime) {
        if self.count.replace(count).is_some_and(|before| count != before && count > 0) {
            self.rose_at = Some(now);
        }
    }

    fn is_rising(&self, now: SteadyTime) -> bool {
        self.rose_at.is_some_and(|at| now < at + PATIENCE_US)
    }
}

impl OutcomeWatch {
    pub fn watch(
        &mut self,
        cluster: &ClusterState,
        lags: &LagTracker,
        commit_interval_us: Micros,
        now: SteadyTime,
    ) {
        for id in 0..cluster.taps.len() {
            if let Some(beat) = lags.of(id).last_heartbeat() {
                self.handle_counters(id as TapId, &beat.counters, now);
            }
        }
        let committed_us = cluster.lowest_position_us();
        for (id, tap) in cluster.taps.iter().enumerate() {
            let reached_us = lags.present_us(now).max(lags.of(id).watermark_us());
            let gaps_us = cluster.gap_us(id as TapId);
            self.handle_gaps(id as TapId, reached_us.filter(|_| tap.is_live()), gaps_us, committed_us, now);
        }
        let taps = || cluster.taps.iter().enumerate().filter(|(_, tap)| !tap.is_over(committed_us));
        let sent_us = taps().filter_map(|(id, tap)| tap.until_us.or(lags.of(id).watermark_us()));
        let is_live = taps().any(|(_, tap)| tap.is_live());
        let sight = Sight {
            committed_us,
            is_live,
            present_us: lags.present_us(now).max(lags.typical_captured_us(cluster, now)).filter(|_| is_live),
            sent_us: sent_us.max().unwrap_or(CaptureTime::ZERO),
            cycle_us: cluster.layout.step_us + commit_interval_us,
            evictions: cluster.totals.evicted_records + cluster.totals.evicted_dormant,
            outbox: &mut cluster.outbox().map(|file| file.object.id),
        };
        self.review(sight, now);
    }

    fn handle_counters(&mut self, tap: TapId, counters: &TapCounters, now: SteadyTime) {
        let lost = [counters.refused, counters.dropped, counters.capture_drops.unwrap_or(0)];
        self.losses.entry(tap).or_default().handle(lost.into_iter().fold(0, u64::saturating_add), now);
    }

    /// `live_at_us` is the present if the tap is live, and `gaps_us` the length of its committed gaps.
    fn handle_gaps(
        &mut self,
        tap: TapId,
        live_at_us: Option<CaptureTime>,
        gaps_us: Micros,
        committed_us: CaptureTime,
        now: SteadyTime,
    ) {
        let Some(present_us) = live_at_us else {
            self.gaps.remove(&tap);
            return;
        };
        let (from_us, rises) = self.gaps.entry(tap).or_insert((present_us, Rises::default()));
        // The cluster's time can be set back.
        *from_us = present_us.min(*from_us);
        if committed_us > *from_us {
            rises.handle(gaps_us.as_micros(), now);
        }
    }

    fn review(&mut self, sight: Sight, now: SteadyTime) {
        self.evictions.handle(sight.evictions, now);
        let has_moved = std::mem::replace(&mut self.committed_us, sight.committed_us) != sight.committed_us;
        let is_idle = sight.present_us.is_none() && sight.sent_us <= sight.committed_us;
        let moved_at = *self.moved_at.insert(self.moved_at.filter(|_| !has_moved && !is_idle).unwrap_or(now));
        self.not_live_at = if sight.is_live { self.not_live_at } else { Some(now) };
        let live_for_us = self.not_live_at.map_or(Micros::MAX, |at| now - at);
        // Recorded traffic has no present, and neither has a position before the first commit.
        let trail_us = match sight.present_us.filter(|_| sight.committed_us > CaptureTime::ZERO) {
            Some(present_us) => present_us.saturating_since(sight.committed_us).min(live_for_us),
            None => now - moved_at,
        };
        self.commits_trail_us = (trail_us > PATIENCE_US.max(sight.cycle_us + SLACK_US)).then_some(trail_us);
        self.files = sight.outbox.map(|id| (id, *self.files.get(&id).unwrap_or(&now))).collect();
    }

    pub fn outcomes(&self, now: SteadyTime) -> Outcomes {
        Outcomes {
            taps_losing_packets: self.losses.values().filter(|losses| losses.is_rising(now)).count(),
            taps_with_new_gaps: self.gaps.values().filter(|(_, gaps)| gaps.is_rising(now)).count(),
            is_evicting: self.evictions.is_rising(now),
            commits_trail_us: self.commits_trail_us,
            outbox_wait_us: self.files.values().min().map(|&at| now - at).filter(|&us| us > PATIENCE_US),
        }
    }
}

#[cfg(test)]
mod tests {
    use crosstap_protocol::ids::{CommitId, Content, NodeId};
    use crosstap_timing::SECOND;

    use super::*;

    /// The state of things in one second. Times are in seconds too.
    #[derive(Default)]
    struct Second {
        committed: u64,
        present: Option<u64>,
        sent: u64,
        lost: u64,
        gaps: u64,
        evictions: u64,
        files: std::ops::Range<u64>,
    }

    /// A punctual live cluster.
    fn live(second: u64) -> Second {
        Second {
            committed: 96 + second,
            present: Some(100 + second),
            sent: 100 + second,
            ..Second::default()
        }
    }

    /// The seconds of a minute in which something is wrong.
    fn troubled(story: impl Fn(u64) -> Second) -> Vec<u64> {
        let mut watch = OutcomeWatch::default();
        let is_troubled = |&second: &u64| {
            let (now, state) = (SteadyTime::from_secs(second), story(second));
            watch.handle_counters(3, &TapCounters { dropped: state.lost, ..TapCounters::default() }, now);
            let present_us = state.present.map(CaptureTime::from_secs);
            watch.handle_gaps(
                3,
                present_us,
                Micros::from_micros(state.gaps),
                CaptureTime::from_secs(state.committed),
                now,
            );
            let file = |sequence| ObjectId {
                commit: CommitId { node: NodeId(0), epoch: 1, sequence },
                content: Content::File(0),
            };
            let sight = Sight {
                committed_us: CaptureTime::from_secs(state.committed),
                is_live: state.present.is_some(),
                present_us,
                sent_us: CaptureTime::from_secs(state.sent),
                cycle_us: 4 * SECOND,
                evictions: state.evictions,
                outbox: &mut state.files.map(file),
            };
            watch.review(sight, now);
            watch.outcomes(now) != Outcomes::default()
        };
        (0..60).filter(is_troubled).collect()
    }

    #[test]
    fn old_losses_a_late_tap_an_idle_cluster_and_a_replay_are_no_trouble() {
        assert_eq!(troubled(|s| Second { lost: 9, evictions: 9, files: s..s + 3, ..live(s) }), [0u64; 0]);
        assert_eq!(troubled(|s| Second { committed: 92 + s, ..live(s) }), [0u64; 0]);
        assert_eq!(troubled(|_| Second { committed: 100, sent: 100, ..Second::default() }), [0u64; 0]);
        assert_eq!(troubled(|s| Second { committed: s / 3, sent: 9000, ..Second::default() }), [0u64; 0]);
    }

    #[test]
    fn losses_and_evictions_show_until_they_have_ceased() {
        assert_eq!(troubled(|s| Second { lost: s.clamp(9, 20), ..live(s) }), Vec::from_iter(10..30));
        assert_eq!(troubled(|s| Second { evictions: s.clamp(9, 20), ..live(s) }), Vec::from_iter(10..30));
        // New agents count from zero.
        let lost = |s| [50, 0, 7][s as usize / 20];
        assert_eq!(troubled(|s| Second { lost: lost(s), ..live(s) }), Vec::from_iter(40..50));
    }

    #[test]
    fn a_live_taps_gaps_show_but_not_the_time_before_its_start_or_a_recordings() {
        assert_eq!(troubled(|s| Second { gaps: s.clamp(9, 20), ..live(s) }), Vec::from_iter(10..30));
        assert_eq!(troubled(|s| Second { gaps: s.min(5), ..live(s) }), [0u64; 0]);
        assert_eq!(
            troubled(|s| Second { gaps: s, committed: s, sent: 9000, ..Second::default() }),
            [0u64; 0]
        );
    }

    #[test]
    fn commits_that_stall_or_creep_show_until_they_have_caught_up() {
        let stalled = |s: u64| Second { committed: if s < 40 { 96 + s.min(10) } else { 96 + s }, ..live(s) };
        assert_eq!(troubled(stalled), Vec::from_iter(17..40));
        assert_eq!(troubled(|s| Second { committed: 96 + s / 2, ..live(s) }), Vec::from_iter(13..60));
        let recorded = |s| Second { committed: if s < 40 { 5 } else { s }, sent: 99, ..Second::default() };
        assert_eq!(troubled(recorded), Vec::from_iter(11..40));
    }

    #[test]
    fn taps_that_start_after_an_idle_time_get_as_long_for_their_first_commit_as_for_any() {
        let committing_from = |from: u64| {
            troubled(|s| match s {
                ..20 => Second { committed: 5, ..Second::default() },
                _ if s < from => Second { committed: 5, ..live(s) },
                _ => live(s),
            })
        };
        assert_eq!(committing_from(24), [0u64; 0]);
        assert_eq!(committing_from(40), Vec::from_iter(30..40));
    }

    #[test]
    fn files_that_wait_show_although_some_leave() {
        let outbox = |s: u64| if s < 40 { s / 2..s + 1 } else { 0..0 };
        assert_eq!(troubled(|s| Second { files: outbox(s), ..live(s) }), Vec::from_iter(21..40));
    }
}
