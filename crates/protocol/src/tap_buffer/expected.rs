//! The sources that were busy before this agent began. The time until each has shown it a frame is a gap.

use std::collections::{BTreeMap, BTreeSet};

use crosstap_packet::TrafficSource;
use crosstap_timing::CaptureTime;
use serde::{Deserialize, Serialize};

use crate::messages::BusySources;

#[derive(Default)]
pub struct ExpectedSources {
    inherited: BusySources,
    /// The latest that a node or the earlier agent has named.
    revision: u64,
    /// The latest that a node has named.
    heard_revision: u64,
    /// The feed is registered, so what the cluster notes from now on is this agent's own word.
    is_registered: bool,
    /// The operator has forgotten sources, and the driver has yet to hear of it.
    must_forget: bool,
    /// `None` if the driver does not watch for darkness.
    seen: Option<SeenSources>,
}

/// What an agent leaves on its host for the next one, in case the cluster could not note it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LeftSources {
    pub sources: BTreeSet<TrafficSource>,
    /// A later revision in the cluster state outranks it.
    pub revision: u64,
}

struct SeenSources {
    first_frames: BTreeMap<TrafficSource, CaptureTime>,
    busy: BTreeSet<TrafficSource>,
}

impl ExpectedSources {
    /// Call it before any node is heard.
    pub fn recall(&mut self, left: LeftSources) {
        (self.inherited.sources, self.revision) = (left.sources, left.revision);
    }

    pub fn for_next_agent(&self) -> Option<LeftSources> {
        let seen = self.seen.as_ref().filter(|_| !self.must_forget)?;
        let awaited = self.with_frames().filter(|source| !seen.first_frames.contains_key(source));
        Some(LeftSources { sources: awaited.chain(&seen.busy).copied().collect(), revision: self.revision })
    }

    /// A driver that watches for darkness calls this at its start, and before it pushes.
    pub fn handle_seen(
        &mut self,
        first_frames: impl IntoIterator<Item = (TrafficSource, CaptureTime)>,
        busy: BTreeSet<TrafficSource>,
    ) {
        let mut first_frames = BTreeMap::from_iter(first_frames);
        let first = first_frames.values().copied().fold(CaptureTime::MAX, Ord::min);
        first_frames.entry(TrafficSource::Any).or_insert(first);
        first_frames.retain(|_, time| *time < CaptureTime::MAX);
        self.seen = Some(SeenSources { first_frames, busy });
    }

    pub fn inherited(&self) -> &BTreeSet<TrafficSource> {
        &self.inherited.sources
    }

    /// Whether the driver is to forget its dark sources now, before it calls [`handle_seen`](Self::handle_seen).
    pub fn poll_forget(&mut self) -> bool {
        std::mem::take(&mut self.must_forget)
    }

    pub fn awaits_frame(&self) -> bool {
        self.lacks_until() == CaptureTime::MAX
    }

    /// When the last of the inherited sources showed its first frame.
    pub(super) fn lacks_until(&self) -> CaptureTime {
        self.with_frames().map(|source| self.first_frame(source)).max().unwrap_or(CaptureTime::ZERO)
    }

    /// The inherited sources that a single frame can show.
    fn with_frames(&self) -> impl Iterator<Item = &TrafficSource> {
        self.inherited.sources.iter().filter(|source| source.has_frames())
    }

    fn first_frame(&self, source: &TrafficSource) -> CaptureTime {
        let Some(seen) = &self.seen else { return CaptureTime::ZERO };
        seen.first_frames.get(source).copied().unwrap_or(CaptureTime::MAX)
    }

    pub(super) fn handle_busy(&mut self, busy: BusySources, revision: u64) {
        if self.is_registered {
            if busy.forgotten > self.inherited.forgotten {
                (self.inherited, self.must_forget) = (BusySources { sources: BTreeSet::new(), ..busy }, true);
            }
        } else if revision > self.revision {
            self.inherited = busy;
        } else if revision >= self.heard_revision {
            self.inherited.sources.extend(busy.sources);
            self.inherited.forgotten = busy.forgotten;
        }
        (self.revision, self.heard_revision) =
            (self.revision.max(revision), self.heard_revision.max(revision));
    }

    /// Another cluster counts its revisions anew.
    pub(super) fn handle_new_cluster(&mut self) {
        (self.is_registered, self.heard_revision, self.inherited.forgotten) = (false, 0, 0);
    }

    pub(super) fn handle_welcome(&mut self) {
        // The earlier agent may have fed another cluster.
        (self.is_registered, self.revision) = (true, self.heard_revision);
    }

    pub(super) fn for_heartbeat(&self) -> Option<BusySources> {
        let LeftSources { sources, .. } = self.for_next_agent().filter(|_| self.is_registered)?;
        Some(BusySources { sources, ..self.inherited })
    }
}
