//! The settings over a run, as the operator's orders have made them.

use std::ops::Range;

use crosstap_conntrack::{Period, Schedule};
use crosstap_protocol::admin::{MaxLag, SettingsChange};
use crosstap_timing::{CaptureTime, Micros, SteadyTime};
use crosstap_verify::Deadline;

use crate::Violation;
use crate::parts::history::AppliedChange;
use crate::silence::RECONNECT;
use crate::time::FOR_EVER;
use crate::world::World;

/// New timeouts hold no later than this after what is committed, apart from the rest of a batch.
const TIMEOUTS_DELAY: Micros = Micros::from_secs(5);
/// Nodes learn of an order within this time, also from a slow disk.
const NEWS: Micros = Micros::from_secs(2);

impl World<'_> {
    pub fn note_change(&mut self, change: SettingsChange) {
        let (cluster, before) = (self.raft.cluster.clone(), self.schedule_of_timeouts().latest());
        let (from, committed) = (cluster.settings.schedule.latest().from, cluster.highest_position());
        self.changes.push(AppliedChange { at: self.now, change, from });
        let allowed = committed..committed + TIMEOUTS_DELAY + cluster.layout.step;
        let ordered = self.schedule_of_timeouts();
        if ordered != cluster.settings.schedule || (ordered.latest() != before && !allowed.contains(&from)) {
            let shown =
                format!("after {change:?} at {}: {:?}", committed.as_micros(), cluster.settings.schedule);
            self.violation = Some(Violation::WrongSettings(shown));
        }
    }

    pub fn schedule_of_timeouts(&self) -> Schedule {
        let mut schedule = Schedule::from(self.scenario.rules);
        for &AppliedChange { change, from, .. } in &self.changes {
            let old = schedule.latest();
            schedule.change(Period {
                from,
                idle_timeout: change.idle_timeout.unwrap_or(old.idle_timeout),
                resume_window: change.resume_window.unwrap_or(old.resume_window),
            });
        }
        schedule
    }

    pub fn deadline(&self) -> Deadline {
        self.deadline_after(&self.changes)
    }

    /// For each backdated order: the capture time from which it holds, and the deadline without it and later ones.
    pub fn deadlines_before_backdated_orders(&self) -> Vec<(CaptureTime, Deadline)> {
        let is_backdated = |(_, applied): &(usize, &AppliedChange)| {
            applied.change.idle_timeout.is_some() && applied.from < self.capture_time(applied.at)
        };
        let orders = self.changes.iter().enumerate().filter(is_backdated);
        orders.map(|(index, applied)| (applied.from, self.deadline_after(&self.changes[..index]))).collect()
    }

    pub fn deadline_after(&self, changes: &[AppliedChange]) -> Deadline {
        let mut deadline = Deadline::default();
        deadline.order_idle_timeout(CaptureTime::ZERO, self.scenario.rules.idle_timeout);
        for &AppliedChange { change, from, .. } in changes {
            change.idle_timeout.into_iter().for_each(|idle| deadline.order_idle_timeout(from, idle));
        }
        deadline
    }

    /// For each order of an idle timeout: from the capture time from which it holds, until it was given. That is
    /// empty unless the shards were waiting.
    pub fn backdated_orders(&self) -> impl Iterator<Item = Range<CaptureTime>> {
        let orders = self.changes.iter().filter(|applied| applied.change.idle_timeout.is_some());
        orders.map(|applied| applied.from..self.capture_time(applied.at))
    }

    /// Each value of `max-lag`, with the time from which it held.
    pub fn max_lags(&self) -> Vec<(SteadyTime, Micros)> {
        let configured = self.scenario.tuning.max_lag;
        let changed = self.changes.iter().filter_map(|applied| match applied.change.max_lag? {
            MaxLag::Micros(max_lag) => Some((applied.at, max_lag)),
            MaxLag::FromFile => Some((applied.at, configured)),
        });
        [(SteadyTime::ZERO, configured)].into_iter().chain(changed).collect()
    }

    pub fn shortest_max_lag(&self) -> Micros {
        self.max_lags().into_iter().map(|(_, max_lag)| max_lag).fold(Micros::MAX, Ord::min)
    }

    /// When a tap that falls silent at `from`, and is `behind` late already, reaches `max-lag`: at the
    /// earliest and at the latest, since nodes take a moment to learn of a change.
    pub fn max_lag_reached(&self, from: SteadyTime, behind: Micros) -> (SteadyTime, SteadyTime) {
        let due = |max_lag: Micros| (from + max_lag).saturating_sub(behind);
        let values = self.max_lags();
        let (mut earliest, mut latest) = (SteadyTime::MAX, SteadyTime::MAX);
        for (at, &(since, max_lag)) in values.iter().enumerate() {
            let until = values.get(at + 1).map_or(SteadyTime::ZERO + FOR_EVER, |&(next, _)| next);
            let reached = due(max_lag).max(since.saturating_sub(RECONNECT));
            if reached < until + NEWS {
                earliest = earliest.min(reached);
            }
            let known = reached.max(since + NEWS * u64::from(at > 0));
            if known + NEWS < until {
                latest = latest.min(known);
            }
        }
        (earliest, latest)
    }
}
