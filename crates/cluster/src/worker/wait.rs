//! Keeps a shard's deadlines through a wait for a tap, and while it catches up afterwards.

use crosstap_conntrack::Due;
use crosstap_packet::TapId;
use crosstap_timing::{
    CaptureTime, EARLY_EXPORT_INTERVAL_US, EXPORT_LEAD_US, LONG_WAIT_US, Micros, WallTime,
};
use serde::{Deserialize, Serialize};

/// What a node knows of the time, and its workers do not. Times are capture times.
#[derive(Clone, Debug, Default)]
pub struct WaitReport {
    /// The taps that have held records up for long, and still do, each with how far it has come.
    pub behind: Vec<(TapId, CaptureTime)>,
    /// Those too, and the taps from whose waits any of the node's shards is catching up. That delays its others.
    pub awaited: Vec<TapId>,
    /// How far all live taps have come, if the node has had time to hear them.
    pub reach_us: Option<CaptureTime>,
    pub present_us: CaptureTime,
    /// When the node started, or its last pause ended.
    pub woke_us: CaptureTime,
    pub due: Due,
    /// As `due.records_before_us`, for connections that were busy at their shard's position.
    pub busy_before_us: CaptureTime,
    /// Records of before this are not due yet, but the node is too far behind to close them until they are.
    pub foreseen_before_us: CaptureTime,
}

/// What a shard's next owner needs to date the deadlines of its open records, which no tap may be left to tell.
#[derive(Clone, Debug, Default)]
pub struct Dates {
    /// The least by which the slowest tap has trailed the wall clock.
    pub least_lag_us: Option<Micros>,
    /// The open batches that a wait has held up for much longer, in order: where each starts, and when its deadline began, by
    /// the wall clock. No later packet's began sooner.
    pub held_us: Vec<(CaptureTime, WallTime)>,
}

/// A wait from which a shard has not caught up yet. It is committed with the shard, so the next owner goes on with it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Wait {
    /// In ascending order. Empty if there is no such wait.
    pub taps: Vec<TapId>,
    /// These two are as last reported.
    pub behind: Vec<(TapId, CaptureTime)>,
    pub present_us: CaptureTime,
    /// The shard's position then.
    position_us: CaptureTime,
}

impl Wait {
    /// Whether an outage followed a wait's last review, and was long enough to make records due by itself. The backlog
    /// is then the outage's. A tap that is still behind is named afresh.
    pub fn has_lapsed(reviewed_us: CaptureTime, woke_us: CaptureTime) -> bool {
        woke_us > reviewed_us + EXPORT_LEAD_US
    }

    /// Brings the wait up to date, and returns what a shard at `position_us` has to export now.
    pub fn review(&mut self, report: &WaitReport, position_us: CaptureTime) -> Option<Due> {
        if Wait::has_lapsed(self.present_us, report.woke_us) {
            *self = Wait::default();
        }
        let has_caught_up = report.reach_us.is_some_and(|reach_us| reach_us <= position_us + LONG_WAIT_US);
        if report.behind.is_empty() && (has_caught_up || (self.taps.is_empty() && report.awaited.is_empty()))
        {
            *self = Wait::default();
            return None;
        }
        let stands_still = std::mem::replace(&mut self.position_us, position_us) == position_us;
        if report.reach_us.is_some_and(|reach_us| reach_us <= position_us) {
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
        self.present_us = report.present_us;
        // After an election or a restart, the wait goes on until the node has had time to hear the taps.
        if report.reach_us.is_some() {
            self.behind.clone_from(&report.behind);
        }
        let due_us = report.due.records_before_us;
        let quiet_us =
            due_us.max(report.foreseen_before_us).min(position_us.saturating_sub(EARLY_EXPORT_INTERVAL_US));
        if stands_still && !self.behind.is_empty() {
            return Some(Due { records_before_us: quiet_us.max(report.busy_before_us), ..report.due });
        }
        // A shard that is merely slow must not cut its busy connections at every look, which would slow it further.
        // Nor does it cut any if even their latest packets are late already.
        (due_us <= position_us + EXPORT_LEAD_US).then_some(Due { records_before_us: quiet_us, ..report.due })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// All taps that are not `behind` are at the 100th second.
    fn report(behind: &[TapId], due_s: u64) -> WaitReport {
        let due = Due {
            records_before_us: CaptureTime::from_secs(due_s),
            bookings_before_us: CaptureTime::from_secs(due_s),
        };
        WaitReport {
            behind: behind.iter().map(|&tap| (tap, CaptureTime::from_secs(70))).collect(),
            awaited: behind.to_vec(),
            reach_us: Some(CaptureTime::from_secs(100)),
            present_us: CaptureTime::from_secs(100),
            woke_us: CaptureTime::ZERO,
            due,
            busy_before_us: CaptureTime::from_secs(due_s - 1),
            foreseen_before_us: CaptureTime::ZERO,
        }
    }

    fn due_s(wait: &mut Wait, report: &WaitReport, position_s: u64) -> Option<u64> {
        wait.review(report, CaptureTime::from_secs(position_s))
            .map(|due| due.records_before_us.since_zero().as_secs())
    }

    #[test]
    fn a_shard_that_is_behind_for_no_taps_sake_exports_nothing_early() {
        assert_eq!(due_s(&mut Wait::default(), &report(&[], 74), 80), None);
    }

    #[test]
    fn a_wait_lasts_until_the_shard_has_caught_up() {
        let wait = &mut Wait::default();
        assert_eq!(due_s(wait, &report(&[3], 69), 70), Some(69));
        assert_eq!(due_s(wait, &report(&[3], 70), 70), Some(69), "busy connections wait a second longer");
        assert_eq!(due_s(wait, &report(&[3], 71), 70), Some(70));
        assert_eq!(due_s(wait, &report(&[1], 71), 75), Some(71));
        assert_eq!(due_s(wait, &report(&[], 74), 80), Some(74));
        assert_eq!(due_s(wait, &WaitReport { reach_us: None, ..report(&[], 74) }, 99), Some(74));
        assert_eq!(wait.taps, [1, 3]);
        assert_eq!(due_s(wait, &report(&[], 74), 99), None);
        assert_eq!(*wait, Wait::default());
    }

    #[test]
    fn what_is_foreseen_goes_with_what_is_due_unless_it_is_busy() {
        let report = WaitReport { foreseen_before_us: CaptureTime::from_secs(72), ..report(&[3], 68) };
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
            let woken =
                WaitReport { reach_us: None, woke_us: CaptureTime::from_secs(woke_s), ..report(&[], 74) };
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
