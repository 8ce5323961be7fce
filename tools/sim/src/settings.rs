//! The settings over a run, as the operator's orders have made them.

use std::ops::Range;

use crosstap_conntrack::{Period, Schedule};
use crosstap_protocol::admin::{MaxLag, SettingsChange};
use crosstap_timing::{CaptureTime, Micros, SteadyTime};
use crosstap_verify::Deadline;

use crate::Violation;
use crate::silence::RECONNECT_US;
use crate::time::FOR_EVER;
use crate::world::World;

/// New timeouts hold no later than this after what is committed, apart from the rest of a batch.
const TIMEOUTS_DELAY_US: Micros = Micros::from_secs(5);
/// Nodes learn of an order within this time, also from a slow disk.
const NEWS_US: Micros = Micros::from_secs(2);

/// An order that has been applied.
pub struct AppliedChange {
    at_us: SteadyTime,
    change: SettingsChange,
    /// The capture time from which the cluster state says that the timeouts hold.
    from_us: CaptureTime,
}

impl World<'_> {
    pub fn note_change(&mut self, change: SettingsChange) {
        let (cluster, before) = (self.raft.cluster.clone(), self.schedule_of_timeouts().latest());
        let (from_us, committed_us) =
            (cluster.settings.schedule.latest().from_us, cluster.highest_position_us());
        self.changes.push(AppliedChange { at_us: self.now_us, change, from_us });
        let allowed_us = committed_us..committed_us + TIMEOUTS_DELAY_US + cluster.layout.step_us;
        let ordered = self.schedule_of_timeouts();
        if ordered != cluster.settings.schedule
            || (ordered.latest() != before && !allowed_us.contains(&from_us))
        {
            let shown =
                format!("after {change:?} at {}: {:?}", committed_us.as_micros(), cluster.settings.schedule);
            self.violation = Some(Violation::WrongSettings(shown));
        }
    }

    pub fn schedule_of_timeouts(&self) -> Schedule {
        let mut schedule = Schedule::from(self.scenario.rules);
        for &AppliedChange { change, from_us, .. } in &self.changes {
            let old = schedule.latest();
            schedule.change(Period {
                from_us,
                idle_timeout_us: change.idle_timeout_us.unwrap_or(old.idle_timeout_us),
                resume_window_us: change.resume_window_us.unwrap_or(old.resume_window_us),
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
            applied.change.idle_timeout_us.is_some() && applied.from_us < self.capture_time_us(applied.at_us)
        };
        let orders = self.changes.iter().enumerate().filter(is_backdated);
        orders
            .map(|(index, applied)| (applied.from_us, self.deadline_after(&self.changes[..index])))
            .collect()
    }

    pub fn deadline_after(&self, changes: &[AppliedChange]) -> Deadline {
        let mut deadline = Deadline::default();
        deadline.order_idle_timeout(CaptureTime::ZERO, self.scenario.rules.idle_timeout_us);
        for &AppliedChange { change, from_us, .. } in changes {
            change
                .idle_timeout_us
                .into_iter()
                .for_each(|idle_us| deadline.order_idle_timeout(from_us, idle_us));
        }
        deadline
    }

    /// For each order of an idle timeout: from the capture time from which it holds, until it was given. That is
    /// empty unless the shards were waiting.
    pub fn backdated_orders_us(&self) -> impl Iterator<Item = Range<CaptureTime>> {
        let orders = self.changes.iter().filter(|applied| applied.change.idle_timeout_us.is_some());
        orders.map(|applied| applied.from_us..self.capture_time_us(applied.at_us))
    }

    /// Each value of `max-lag`, with the time from which it held.
    pub fn max_lags_us(&self) -> Vec<(SteadyTime, Micros)> {
        let configured_us = self.scenario.tuning.max_lag_us;
        let changed = self.changes.iter().filter_map(|applied| match applied.change.max_lag? {
            MaxLag::Micros(max_lag_us) => Some((applied.at_us, max_lag_us)),
            MaxLag::FromFile => Some((applied.at_us, configured_us)),
        });
        [(SteadyTime::ZERO, configured_us)].into_iter().chain(changed).collect()
    }

    pub fn shortest_max_lag_us(&self) -> Micros {
        self.max_lags_us().into_iter().map(|(_, max_lag_us)| max_lag_us).fold(Micros::MAX, Ord::min)
    }

    /// When a tap that falls silent at `from_us`, and is `behind_us` late already, reaches `max-lag`: at the
    /// earliest and at the latest, since nodes take a moment to learn of a change.
    pub fn max_lag_reached_us(&self, from_us: SteadyTime, behind_us: Micros) -> (SteadyTime, SteadyTime) {
        let due_us = |max_lag_us: Micros| (from_us + max_lag_us).saturating_sub(behind_us);
        let values = self.max_lags_us();
        let (mut earliest_us, mut latest_us) = (SteadyTime::MAX, SteadyTime::MAX);
        for (at, &(since_us, max_lag_us)) in values.iter().enumerate() {
            let until_us = values.get(at + 1).map_or(SteadyTime::ZERO + FOR_EVER, |&(next_us, _)| next_us);
            let reached_us = due_us(max_lag_us).max(since_us.saturating_sub(RECONNECT_US));
            if reached_us < until_us + NEWS_US {
                earliest_us = earliest_us.min(reached_us);
            }
            let known_us = reached_us.max(since_us + NEWS_US * u64::from(at > 0));
            if known_us + NEWS_US < until_us {
                latest_us = latest_us.min(known_us);
            }
        }
        (earliest_us, latest_us)
    }
}
