//! Decides which records a shard exports early, so that they are on time while it waits for a tap and catches up afterwards.

use crosstap_conntrack::Due;
use crosstap_packet::TapId;
use crosstap_timing::{CaptureTime, EARLY_EXPORT_INTERVAL, EXPORT_LEAD, LONG_WAIT, Micros, WallTime};
use serde::{Deserialize, Serialize};

/// What a node knows of the time, and its workers do not. Times are capture times.
#[derive(Clone, Debug, Default)]
pub struct WaitReport {
    /// The taps that have held records up for long, and still do, each with how far it has come.
    pub behind: Vec<(TapId, CaptureTime)>,
    /// Those too, and the taps from whose waits any of the node's shards is catching up. That delays its others.
    pub awaited: Vec<TapId>,
    /// How far all live taps have come, if the node has had time to hear them.
    pub reach: Option<CaptureTime>,
    pub present: CaptureTime,
    /// When the node started, or its last pause ended.
    pub woke: CaptureTime,
    pub due: Due,
    /// Records of before this are not due yet, but the node is too far behind to close them until they are.
    pub foreseen_before: CaptureTime,
}

/// Lets a shard's next owner work out when the deadlines of its open records began. The agents that knew may be gone by then.
#[derive(Clone, Debug, Default)]
pub struct Dates {
    /// The least by which the slowest tap has trailed the wall clock.
    pub least_lag: Option<Micros>,
    /// The open batches that a wait has held up for much longer, in order: where each starts, and when its deadline began, by
    /// the wall clock. No later packet's began sooner.
    pub held: Vec<(CaptureTime, WallTime)>,
    /// How far all live taps had sealed. On a narrow link that is far beyond what they had told the times of.
    pub sealed: CaptureTime,
}

/// A wait from which a shard has not caught up yet. It is committed with the shard, so the next owner goes on with it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Wait {
    /// In ascending order. Empty if there is no such wait.
    pub taps: Vec<TapId>,
    /// These two are as last reported.
    pub behind: Vec<(TapId, CaptureTime)>,
    pub present: CaptureTime,
    /// The shard's position then.
    position: CaptureTime,
    /// Whether it has stood there since a tap was behind.
    #[serde(skip)]
    is_stuck: bool,
}

impl Wait {
    /// Whether an outage followed a wait's last review, and was long enough to make records due by itself. The backlog
    /// is then the outage's. A tap that is still behind is named afresh.
    pub fn has_lapsed(reviewed: CaptureTime, woke: CaptureTime) -> bool {
        woke > reviewed + EXPORT_LEAD
    }

    /// Brings the wait up to date, and returns what a shard at `position` has to export now.
    pub fn review(&mut self, report: &WaitReport, position: CaptureTime) -> Option<Due> {
        if Wait::has_lapsed(self.present, report.woke) {
            *self = Wait::default();
        }
        let has_caught_up = report.reach.is_some_and(|reach| reach <= position + LONG_WAIT);
        if report.behind.is_empty() && (has_caught_up || (self.taps.is_empty() && report.awaited.is_empty()))
        {
            *self = Wait::default();
            return None;
        }
        let stands_still = std::mem::replace(&mut self.position, position) == position;
        if report.reach.is_some_and(|reach| reach <= position) {
            // Nothing is left of an earlier wait.
            self.taps = report.behind.iter().map(|&(tap, _)| tap).collect();
        } else if stands_still && !report.behind.is_empty() {
            // One that has moved here stands short of that, for what a silent tap had sent to its last owner.
            self.taps.clone_from(&report.awaited);
        } else {
            self.taps.extend(&report.awaited);
        }
        self.taps.sort_unstable();
        self.taps.dedup();
        self.present = report.present;
        // After an election or a restart, the wait goes on until the node has had time to hear the taps.
        if report.reach.is_some() {
            self.behind.clone_from(&report.behind);
        }
        let due = report.due.records_before;
        let quiet = due.max(report.foreseen_before).min(position.saturating_sub(EARLY_EXPORT_INTERVAL));
        // The tap may be back, but nothing says that the shard's next step comes in time for what is due.
        self.is_stuck = stands_still && (self.is_stuck || !self.behind.is_empty());
        let is_in_time = due <= position + EXPORT_LEAD;
        if self.is_stuck && (is_in_time || !self.behind.is_empty()) {
            return Some(Due { records_before: quiet.max(due), ..report.due });
        }
        // A shard that is merely slow must not cut its busy connections at every look, which would slow it further.
        // Nor does it cut any if even their latest packets are late already.
        is_in_time.then_some(Due { records_before: quiet, ..report.due })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// All taps that are not `behind` are at the 100th second.
    fn report(behind: &[TapId], due_s: u64) -> WaitReport {
        let due = Due {
            records_before: CaptureTime::from_secs(due_s),
            bookings_before: CaptureTime::from_secs(due_s),
        };
        WaitReport {
            behind: behind.iter().map(|&tap| (tap, CaptureTime::from_secs(70))).collect(),
            awaited: behind.to_vec(),
            reach: Some(CaptureTime::from_secs(100)),
            present: CaptureTime::from_secs(100),
            woke: CaptureTime::ZERO,
            due,
            foreseen_before: CaptureTime::ZERO,
        }
    }

    fn due_s(wait: &mut Wait, report: &WaitReport, position_s: u64) -> Option<u64> {
        wait.review(report, CaptureTime::from_secs(position_s))
            .map(|due| due.records_before.since_zero().as_secs())
    }

    #[test]
    fn a_shard_that_is_behind_for_no_taps_sake_exports_nothing_early() {
        assert_eq!(due_s(&mut Wait::default(), &report(&[], 74), 80), None);
    }

    #[test]
    fn a_wait_lasts_until_the_shard_has_caught_up() {
        let wait = &mut Wait::default();
        assert_eq!(due_s(wait, &report(&[3], 69), 70), Some(69));
        assert_eq!(due_s(wait, &report(&[3], 70), 70), Some(70), "busy connections are due with the rest");
        assert_eq!(due_s(wait, &report(&[1], 71), 75), Some(71));
        assert_eq!(due_s(wait, &report(&[], 74), 80), Some(74));
        assert_eq!(due_s(wait, &WaitReport { reach: None, ..report(&[], 74) }, 99), Some(74));
        assert_eq!(wait.taps, [1, 3]);
        assert_eq!(due_s(wait, &report(&[], 74), 99), None);
        assert_eq!(*wait, Wait::default());
    }

    #[test]
    fn busy_connections_stay_due_after_a_wait_until_the_shard_has_taken_a_step() {
        let wait = &mut Wait::default();
        for _ in 0..2 {
            assert_eq!(due_s(wait, &report(&[3], 68), 70), Some(68));
        }
        assert_eq!(due_s(wait, &report(&[], 70), 70), Some(70));
        for _ in 0..2 {
            assert_eq!(due_s(wait, &report(&[], 72), 72), Some(71));
        }
    }

    #[test]
    fn what_is_foreseen_goes_with_what_is_due_unless_it_is_busy() {
        let report = WaitReport { foreseen_before: CaptureTime::from_secs(72), ..report(&[3], 68) };
        assert_eq!(
            [75, 70].map(|position_s| due_s(&mut Wait::default(), &report, position_s)),
            [Some(72), Some(69)]
        );
    }

    #[test]
    fn a_wait_outlasts_a_short_outage_but_not_a_long_one() {
        for (woke_s, expected) in [(103, Some(74)), (110, None)] {
            let wait = &mut Wait::default();
            due_s(wait, &report(&[3], 69), 70);
            let woken = WaitReport { reach: None, woke: CaptureTime::from_secs(woke_s), ..report(&[], 74) };
            assert_eq!(due_s(wait, &woken, 80), expected);
        }
    }

    #[test]
    fn a_tap_is_no_longer_named_once_the_shard_stands_for_another() {
        let (wait, report) = (&mut Wait::default(), WaitReport { awaited: vec![1, 3], ..report(&[1], 74) });
        wait.review(&report, CaptureTime::from_secs(98));
        assert_eq!(wait.taps, [1, 3]);
        wait.review(&report, CaptureTime::from_secs(100));
        assert_eq!(wait.taps, [1]);
    }

    #[test]
    fn a_moved_shard_that_stands_for_a_silent_tap_forgets_the_taps_that_its_node_has() {
        let wait = &mut Wait { taps: vec![3], ..Wait::default() };
        for named in [&[1, 3][..], &[1]] {
            wait.review(&report(&[1], 74), CaptureTime::from_secs(80));
            assert_eq!(wait.taps, named);
        }
    }

    #[test]
    fn a_shard_that_falls_behind_while_another_catches_up_shares_its_wait() {
        let (wait, report) = (&mut Wait::default(), WaitReport { awaited: vec![3], ..report(&[], 74) });
        assert_eq!([due_s(wait, &report, 99), due_s(wait, &report, 80)], [None, Some(74)]);
    }

    #[test]
    fn a_shard_that_catches_up_too_slowly_spares_its_busy_connections() {
        let wait = &mut Wait { taps: vec![3], ..Wait::default() };
        assert_eq!(due_s(wait, &report(&[], 74), 73), Some(72));
        assert_eq!(due_s(wait, &report(&[], 74), 60), None);
        assert_eq!(due_s(wait, &report(&[1], 74), 61), None, "also while it nears a tap that is behind");
    }
}
