//! One node as the leader has seen it over time.

use super::placement::Fitness;
use crosstap_protocol::messages::Report;
use crosstap_timing::{DEAF_US, PROBATION_US, STALL_US, STALLED_PROBATION_US};

#[derive(Default)]
pub struct Watched {
    pub heard: Option<Heard>,
    pub was_up: bool,
    deaf_since_us: Option<u64>,
    unaware_since_us: Option<u64>,
    steady_from_us: u64,
}

pub struct Heard {
    pub at_us: u64,
    pub report: Report,
}

/// What is true of a node at this instant.
pub struct Symptoms {
    /// It is fenced, or has been silent for the failure timeout.
    pub gone: bool,
    /// It reports the epoch that the cluster state gives it.
    pub booted: bool,
    /// It misses a tap that most others hear.
    pub deaf: bool,
    /// It reports another epoch, or another number of shards, than the cluster state gives it.
    pub unaware: bool,
    /// Its commit has stalled while others' go through.
    pub slow: bool,
}

pub struct Diagnosis {
    pub fitness: Fitness,
    /// It runs, but should lose its shards if others can take them.
    pub failing: bool,
}

impl Watched {
    pub fn fresh_report(&self, now_us: u64, timeout_us: u64) -> Option<&Report> {
        self.heard.as_ref().filter(|heard| now_us - heard.at_us < timeout_us).map(|heard| &heard.report)
    }

    pub fn forget_symptoms(&mut self) {
        (self.deaf_since_us, self.unaware_since_us) = (None, None);
    }

    pub fn diagnose(&mut self, symptoms: Symptoms, now_us: u64) -> Diagnosis {
        let lasted = |since_us: &mut Option<u64>, holds: bool, limit_us: u64| {
            *since_us = holds.then(|| since_us.unwrap_or(now_us));
            since_us.is_some_and(|since_us| now_us >= since_us + limit_us)
        };
        let stays_deaf = lasted(&mut self.deaf_since_us, symptoms.deaf, DEAF_US);
        let stalled = lasted(&mut self.unaware_since_us, symptoms.unaware, STALL_US) || symptoms.slow;
        let fitness = if symptoms.gone {
            Fitness::Gone
        } else if !symptoms.booted || symptoms.deaf || stalled {
            Fitness::Doubtful
        } else if now_us < self.steady_from_us {
            Fitness::Fit
        } else {
            Fitness::Steady
        };
        if fitness < Fitness::Fit {
            let probation_us = if stalled { STALLED_PROBATION_US } else { PROBATION_US };
            self.steady_from_us = self.steady_from_us.max(now_us + probation_us);
        }
        Diagnosis { fitness, failing: stays_deaf || stalled }
    }
}
