//! The settings that an operator can change on a running cluster.

use crosstap_conntrack::{Period, Schedule};
use crosstap_protocol::admin::{MaxLag, SettingsChange};
use crosstap_timing::{CaptureTime, Micros};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    /// Old periods stay, since they decide which gaps can have touched a connection that began in them.
    pub schedule: Schedule,
    /// For each change of the schedule: the state version that made it, and the capture time that it is from.
    changes: Vec<(u64, CaptureTime)>,
    /// What the operator has set. For the rest, the configuration files count.
    pub set: SettingsChange,
}

/// On how many disks each object is kept.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct WantedCopies {
    pub count: u8,
    /// Whether the operator has set it since the founding, so that the configuration files no longer count.
    pub is_set: bool,
}

impl Default for WantedCopies {
    fn default() -> WantedCopies {
        WantedCopies { count: 2, is_set: false }
    }
}

impl Settings {
    pub fn new(schedule: Schedule) -> Settings {
        Settings { schedule, changes: Vec::new(), set: SettingsChange::default() }
    }

    /// `configured` is the value in the node's own file.
    pub fn max_lag(&self, configured: Micros) -> Micros {
        match self.set.max_lag {
            Some(MaxLag::Micros(max_lag)) => max_lag,
            Some(MaxLag::FromFile) | None => configured,
        }
    }

    /// The capture times from which a node that knew only `state_version` would analyse by the wrong timeouts.
    pub(super) fn unknown_from(&self, state_version: u64) -> impl Iterator<Item = CaptureTime> {
        self.changes.iter().filter(move |&&(version, _)| version > state_version).map(|&(_, from)| from)
    }

    /// When capture time starts over, the latest timeouts hold from its start.
    pub(super) fn reset_time(&mut self) {
        self.schedule.change(Period { from: CaptureTime::ZERO, ..self.schedule.latest() });
        self.changes.clear();
    }

    /// Applies the change that state `version` makes. New timeouts hold from `ahead`, which no shard has reached.
    pub(super) fn change(&mut self, change: SettingsChange, version: u64, ahead: CaptureTime) {
        let Settings { schedule, changes, set } = self;
        set.idle_timeout = change.idle_timeout.or(set.idle_timeout);
        set.resume_window = change.resume_window.or(set.resume_window);
        set.max_lag = change.max_lag.or(set.max_lag);
        let old = schedule.latest();
        let new = Period {
            idle_timeout: change.idle_timeout.unwrap_or(old.idle_timeout),
            resume_window: change.resume_window.unwrap_or(old.resume_window),
            ..old
        };
        if new != old {
            let from = ahead.max(old.from);
            schedule.change(Period { from, ..new });
            changes.push((version, from));
        }
    }
}
