//! Works out one node's health from its reports over time.

use super::placement::Health;
use crosstap_protocol::messages::Report;
use crosstap_timing::{
    COOL_DOWN_US, CUT_OFF_US, PROBATION_US, SECOND, STALL_US, STALLED_PROBATION_US, SteadyTime,
};

/// A node keeps its shards through a restart only if it had run for this long since the one before.
const STAYS_UP_US: u64 = 10 * SECOND;

#[derive(Default)]
pub struct NodeMonitor {
    last_report: Option<LastReport>,
    /// The greatest age of a commit that it has lately reported, and when.
    longest_commit: (u64, SteadyTime),
    /// Its epoch, while it has shards.
    pub owner_in: Option<u64>,
    /// When it was last seen fenced.
    pub down_at: SteadyTime,
    /// What was wrong with it at the last diagnosis, for the log.
    pub complaint: &'static str,
    cut_off_since: Option<SteadyTime>,
    out_of_date_since: Option<SteadyTime>,
    stable_from: SteadyTime,
    /// When its present process first reported, unless that is the first that this node has heard.
    restarted_at: Option<SteadyTime>,
    /// Whether that was soon after the restart before.
    restarted_again: bool,
}

struct LastReport {
    at: SteadyTime,
    report: Report,
}

/// What is true of a node at this instant.
pub struct Symptoms {
    /// It is fenced, or has been silent for the failure timeout.
    pub gone: bool,
    /// It reports the epoch that the cluster state gives it.
    pub booted: bool,
    /// It misses a tap that most others hear.
    pub cut_off: bool,
    /// It reports another epoch, or another number of shards, than the cluster state gives it.
    pub out_of_date: bool,
    /// Its commit, or one of its shards, has stalled while others' go through.
    pub slow: bool,
}

pub struct Diagnosis {
    pub health: Health,
    /// It runs, but should lose its shards if others can take them.
    pub failing: bool,
    /// It crashes over and over, which no takeover excuses.
    pub crashing: bool,
}

impl NodeMonitor {
    pub fn handle_report(&mut self, report: Report, now: SteadyTime) {
        if report.commit_age_us >= self.longest_commit_us(now) {
            self.longest_commit = (report.commit_age_us, now);
        }
        if self.last_report.as_ref().is_some_and(|last| last.report.process != report.process) {
            self.restarted_again = self.is_newly_restarted(now);
            self.restarted_at = Some(now);
        }
        self.last_report = Some(LastReport { at: now, report });
    }

    fn is_newly_restarted(&self, now: SteadyTime) -> bool {
        self.restarted_at.is_some_and(|at| now < at + STAYS_UP_US)
    }

    pub fn heard_at(&self) -> SteadyTime {
        self.last_report.as_ref().map_or(SteadyTime::ZERO, |last_report| last_report.at)
    }

    /// A node's boot may reach the leader before its first report does, so silence counts only from then.
    pub fn silent_since(&self, awake_since: SteadyTime) -> SteadyTime {
        self.heard_at().max(self.down_at).max(awake_since)
    }

    /// How long its commits have lately taken. The one in flight would say too little: it may have just begun, and
    /// a node that waits for slices on a full link has none.
    pub fn longest_commit_us(&self, now: SteadyTime) -> u64 {
        let (age_us, at) = self.longest_commit;
        if now < at + COOL_DOWN_US { age_us } else { 0 }
    }

    pub fn fresh_report(&self, now: SteadyTime, timeout_us: u64) -> Option<&Report> {
        self.last_report
            .as_ref()
            .filter(|last_report| now - last_report.at < timeout_us)
            .map(|last_report| &last_report.report)
    }

    pub fn forget_symptoms(&mut self) {
        (self.cut_off_since, self.out_of_date_since) = (None, None);
    }

    pub fn diagnose(&mut self, symptoms: Symptoms, now: SteadyTime) -> Diagnosis {
        let lasted = |since: &mut Option<SteadyTime>, holds: bool, limit_us: u64| {
            *since = holds.then(|| since.unwrap_or(now));
            since.is_some_and(|since| now >= since + limit_us)
        };
        let stays_cut_off = lasted(&mut self.cut_off_since, symptoms.cut_off, CUT_OFF_US);
        let stalled = lasted(&mut self.out_of_date_since, symptoms.out_of_date, STALL_US) || symptoms.slow;
        let crashing = self.restarted_again && self.is_newly_restarted(now);
        self.complaint = match symptoms {
            Symptoms { gone: true, .. } => "no report has come from it for failure-timeout",
            _ if crashing => "it has restarted twice in a row",
            Symptoms { slow: true, .. } => "its commits have stalled while others go through",
            _ if stalled => "its copy of the cluster state is out of date",
            Symptoms { cut_off: true, .. } => "it misses a tap that most nodes hear",
            _ => "",
        };
        let health = if symptoms.gone {
            Health::Gone
        } else if !symptoms.booted || symptoms.cut_off || stalled || crashing {
            Health::Suspect
        } else if now < self.stable_from {
            Health::Healthy
        } else {
            Health::Stable
        };
        if health < Health::Healthy {
            let probation_us = if stalled { STALLED_PROBATION_US } else { PROBATION_US };
            self.stable_from = self.stable_from.max(now + probation_us);
        }
        Diagnosis { health, failing: stays_cut_off || stalled, crashing }
    }
}
