//! What the cluster decided during a run, kept for the checks at its end.

use std::ops::Range;

use crosstap_cluster::state::ClusterState;
use crosstap_protocol::admin::SettingsChange;
use crosstap_timing::{CaptureTime, SteadyTime};

/// The cluster state has come to go on without a tap before `before` of capture time.
#[derive(Debug)]
pub struct GiveUp {
    pub tap: usize,
    pub at: SteadyTime,
    pub before: CaptureTime,
    /// When the tap's feed was registered. A new agent cannot be heard before that, which takes a leader.
    pub registered: SteadyTime,
}

/// An order that has been applied.
pub struct AppliedChange {
    pub at: SteadyTime,
    pub change: SettingsChange,
    /// The capture time from which the cluster state says that the timeouts hold.
    pub from: CaptureTime,
}

#[derive(Default)]
pub struct Declarations {
    /// By tap, the capture time for which the cluster state has declared it, each with the version that did so.
    spans: Vec<Vec<(u64, Range<CaptureTime>)>>,
}

impl Declarations {
    /// A tap that broke off stays declared, and missing, until it is retired.
    pub fn follow(&mut self, cluster: &ClusterState) {
        self.spans.resize(cluster.taps.len(), Vec::new());
        for (spans, tap) in self.spans.iter_mut().zip(cluster.taps.iter()) {
            spans.pop_if(|(version, _)| *version == tap.declared_version);
            spans.iter_mut().for_each(|(_, span)| span.end = span.end.min(tap.from));
            let until = tap.until.filter(|_| !tap.broken).unwrap_or(CaptureTime::MAX);
            spans.push((tap.declared_version, tap.from..until));
        }
    }

    pub(crate) fn cover(&self, tap: usize, time: CaptureTime) -> bool {
        self.spans.get(tap).is_some_and(|spans| spans.iter().any(|(_, span)| span.contains(&time)))
    }
}
