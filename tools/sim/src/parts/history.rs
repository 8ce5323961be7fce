//! What the cluster decided during a run, kept for the checks at its end.

use std::ops::Range;

use crosstap_cluster::state::{ClusterState, Tap};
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
    /// By tap, the capture time for which the operator has declared it.
    spans: Vec<Vec<Range<CaptureTime>>>,
}

impl Declarations {
    pub fn of_founding(taps: usize) -> Declarations {
        Declarations { spans: vec![Vec::from_iter([CaptureTime::ZERO..CaptureTime::MAX]); taps] }
    }

    /// Call it after each order, with the taps as they were `before` it. The cluster dates an order, but nothing else that it
    /// makes of a tap counts: one that has finished or broken off stays declared until it is retired.
    pub fn follow_order(&mut self, before: &[Tap], cluster: &ClusterState) {
        self.spans.resize(cluster.taps.len(), Vec::new());
        for (id, (spans, tap)) in self.spans.iter_mut().zip(cluster.taps.iter()).enumerate() {
            match (before.get(id).is_some_and(|old| !old.retired), tap.until.filter(|_| tap.retired)) {
                (true, Some(until)) => spans.iter_mut().for_each(|span| span.end = span.end.min(until)),
                (false, None) => spans.push(tap.from..CaptureTime::MAX),
                _ => {}
            }
        }
    }

    pub(crate) fn cover(&self, tap: usize, time: CaptureTime) -> bool {
        self.spans.get(tap).is_some_and(|spans| spans.iter().any(|span| span.contains(&time)))
    }
}
