//! A tap in the cluster state: the capture time in which shards wait for it, and the feed that sends its batches.

use std::collections::BTreeSet;

use crosstap_packet::{TapId, TrafficSource};
use crosstap_protocol::admin::TapSpec;
use crosstap_protocol::messages::BusySources;
use crosstap_slice::CaptureSpan;
use crosstap_timing::CaptureTime;
use serde::{Deserialize, Serialize};

use crate::settings::Layout;

const FENCED_FEEDS_KEPT: usize = 8;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tap {
    pub spec: TapSpec,
    /// Shards wait for this tap in `from..until`.
    pub from: CaptureTime,
    pub until: Option<CaptureTime>,
    /// The state version that set `from`.
    pub declared_version: u64,
    /// The state version at which it was last declared or retired, or a feed began or ended.
    pub changed_version: u64,
    /// Shards may pass the time before this without the tap's slices, and so make a gap. For a retired tap it is
    /// the time of the order, which `until` precedes by as much as the commits trailed.
    pub given_up: CaptureTime,
    /// The value of `given_up` when its feed was registered. It tells even a node that has never heard the new agent that
    /// the give-up is over.
    pub recovered_from: CaptureTime,
    /// Whether its input broke off, so that it counts as missing after `until`.
    pub broken: bool,
    /// Its capture ended within a gap. From this time on it counts as missing, for as long
    /// as a recorded tap goes on that ran beside it. Also see [`is_expected`](Tap::is_expected).
    pub missing_from: Option<CaptureTime>,
    pub retired: bool,
    /// The feed that is registered now.
    pub feed: Option<Feed>,
    /// How many feeds the tap has had, the current one included.
    pub incarnation: u32,
    /// The ids of its latest predecessors, which may not come back.
    pub fenced: Vec<u64>,
    /// The time that its feed covers, if that is a capture.
    pub span: Option<CaptureSpan>,
    /// Whether the [run](super::runs) in which it ended is over, and it has no part in a later one yet.
    pub rests: bool,
    /// The feed that `replay` has announced for it. That feed leaves the resting taps out.
    pub replayed: Option<u64>,
    /// Only its live feeds and the operator change this. It outlasts a retirement, and a reset of the time.
    pub busy: BusySources,
    /// How often that has changed.
    pub busy_revision: u64,
    /// Whether its last give-up was a [`GiveUpCutOff`](super::TapChange::GiveUpCutOff).
    pub is_cut_off: bool,
}

/// One stream of batches. Agents that send the very same batches, as from one file, share a feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Feed {
    pub id: u64,
    /// A live feed follows the wall clock and can be given up on. Any other is waited for.
    pub live: bool,
    /// Whether its predecessor broke off, so that the time before this feed's start is a gap.
    pub took_over: bool,
}

/// It is void unless the tap still has this feed, and this [revision](Tap::busy_revision).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BusyNote {
    pub tap: TapId,
    pub feed: u64,
    pub revision: u64,
    pub sources: BTreeSet<TrafficSource>,
}

impl Tap {
    /// Declares a tap that is over anew, with no feed yet.
    pub(super) fn reopen(&mut self, from: CaptureTime, version: u64) {
        (self.from, self.until, self.declared_version) = (from, None, version);
        (self.given_up, self.broken, self.missing_from) = (CaptureTime::ZERO, false, None);
        (self.recovered_from, self.rests) = (CaptureTime::ZERO, false);
        self.fence_feed();
    }

    /// Declares it anew because another tap has a new feed.
    pub(super) fn expect(&mut self, from: CaptureTime, version: u64) {
        self.reopen(from, version);
        (self.missing_from, self.changed_version) = (Some(from), version);
    }

    pub(super) fn note_busy(&mut self, note: &BusyNote) {
        if self.busy_revision == note.revision && self.feed.is_some_and(|feed| feed.id == note.feed) {
            (self.busy.sources, self.busy_revision) = (note.sources.clone(), note.revision + 1);
        }
    }

    /// Agents obey only numbers above all that they have heard, also before a restore. So both leap to the order's time.
    pub(super) fn forget_mirrors(&mut self, at_s: u32) {
        let forgotten = self.busy.forgotten.saturating_add(1).max(at_s);
        self.busy = BusySources { forgotten, ..BusySources::default() };
        self.busy_revision = (self.busy_revision + 1).max(at_s.into());
    }

    pub(super) fn fence_feed(&mut self) {
        self.span = None;
        self.fenced.extend(self.feed.take().map(|old| old.id));
        if self.fenced.len() > FENCED_FEEDS_KEPT {
            self.fenced.remove(0);
        }
    }

    /// Whether it is waited for only because another tap has begun a new run.
    pub fn is_expected(&self) -> bool {
        self.feed.is_none() && self.until.is_none() && self.missing_from.is_some()
    }

    /// Whether it has a live feed that has not ended.
    pub fn is_live(&self) -> bool {
        self.until.is_none() && self.feed.is_some_and(|feed| feed.live)
    }

    /// Whether its input broke off between two steps. A shard takes no more of a step that it has had.
    pub fn can_resume(&self, layout: Layout) -> bool {
        self.broken && self.until.is_some_and(|until| until == layout.floor(until))
    }

    /// Whether every shard is past the tap's end, given how far they have all [settled](super::ClusterState::lowest_settled).
    pub fn is_over(&self, settled: CaptureTime) -> bool {
        self.until.is_some_and(|until| until <= settled.max(self.from))
    }
}
