//! The cluster state as version 4 of the Raft log stores it.
//!
//! Its commands are among today's, since a change of meaning gets a new variant. They are applied as in [`v2`](super::v2).
//! The layout of these types never changes. Before one of the imported types changes, its old definition is copied here.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crosstap_packet::TapId;
use crosstap_protocol::admin::TapSpec;
use crosstap_protocol::ids::ShardId;
use crosstap_protocol::status::Totals;
use crosstap_slice::CaptureSpan;
use crosstap_timing::{CaptureTime, Micros};
use serde::{Deserialize, Serialize};

use super::{AdminLog, Command, Feed, Member, MissedTime, Pause, Settings, Shard, StatedSink, Stop};
use crate::settings::Layout;
use crate::state;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterState {
    layout: Layout,
    settings: Settings,
    version: u64,
    placed_version: u64,
    members: Vec<Arc<Member>>,
    taps: Vec<Tap>,
    shards: Vec<Arc<Shard>>,
    totals: Totals,
    gaps: BTreeMap<TapId, Micros>,
    admin_log: Arc<AdminLog>,
    stopped: BTreeMap<ShardId, Stop>,
    missed: BTreeMap<TapId, MissedTime>,
    abandoned_minutes: BTreeSet<u64>,
    sink: Arc<StatedSink>,
    pause: Pause,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Tap {
    spec: TapSpec,
    from: CaptureTime,
    until: Option<CaptureTime>,
    declared_version: u64,
    changed_version: u64,
    given_up: CaptureTime,
    recovered_from: CaptureTime,
    broken: bool,
    missing_from: Option<CaptureTime>,
    retired: bool,
    feed: Option<Feed>,
    incarnation: u32,
    fenced: Vec<u64>,
    span: Option<CaptureSpan>,
}

impl ClusterState {
    pub fn apply(&mut self, command: &Command) {
        let mut cluster = self.upgrade();
        cluster.apply(command);
        *self = ClusterState::from(&cluster);
    }

    /// Gives each newer field its first value. Every replica must compute the same.
    pub fn upgrade(&self) -> state::ClusterState {
        let run_from = self.taps.iter().filter(|tap| tap.until.is_none()).map(|tap| tap.from).min();
        state::ClusterState {
            layout: self.layout,
            settings: self.settings.clone(),
            version: self.version,
            placed_version: self.placed_version,
            members: self.members.clone(),
            shards: self.shards.clone(),
            totals: self.totals,
            gaps: self.gaps.clone(),
            admin_log: self.admin_log.clone(),
            stopped: self.stopped.clone(),
            missed: self.missed.clone(),
            abandoned_minutes: self.abandoned_minutes.clone(),
            sink: self.sink.clone(),
            pause: self.pause,
            last_files: Default::default(),
            published: Default::default(),
            clock_orders: Default::default(),
            copies: Default::default(),
            abandoned: Default::default(),
            owed: Default::default(),
            directions: Default::default(),
            taps: Arc::new(self.taps.iter().map(|tap| tap.upgrade(run_from)).collect()),
        }
    }
}

impl Tap {
    /// `run_from` is the first start among the taps that have not ended.
    fn upgrade(&self, run_from: Option<CaptureTime>) -> state::Tap {
        let ended_before = |until| self.from < until && Some(until) <= run_from;
        state::Tap {
            spec: self.spec.clone(),
            from: self.from,
            until: self.until,
            declared_version: self.declared_version,
            changed_version: self.changed_version,
            given_up: self.given_up,
            recovered_from: self.recovered_from,
            broken: self.broken,
            missing_from: self.missing_from,
            retired: self.retired,
            feed: self.feed,
            incarnation: self.incarnation,
            fenced: self.fenced.clone(),
            span: self.span,
            rests: !self.retired && !self.broken && self.until.is_some_and(ended_before),
            replayed: None,
            busy: Default::default(),
            busy_revision: 0,
            is_cut_off: false,
        }
    }
}

impl From<&state::ClusterState> for ClusterState {
    fn from(cluster: &state::ClusterState) -> ClusterState {
        ClusterState {
            layout: cluster.layout,
            settings: cluster.settings.clone(),
            version: cluster.version,
            placed_version: cluster.placed_version,
            members: cluster.members.clone(),
            shards: cluster.shards.clone(),
            totals: cluster.totals,
            gaps: cluster.gaps.clone(),
            admin_log: cluster.admin_log.clone(),
            stopped: cluster.stopped.clone(),
            missed: cluster.missed.clone(),
            abandoned_minutes: cluster.abandoned_minutes.clone(),
            sink: cluster.sink.clone(),
            pause: cluster.pause,
            taps: cluster.taps.iter().map(Tap::from).collect(),
        }
    }
}

impl From<&state::Tap> for Tap {
    fn from(tap: &state::Tap) -> Tap {
        Tap {
            spec: tap.spec.clone(),
            from: tap.from,
            until: tap.until,
            declared_version: tap.declared_version,
            changed_version: tap.changed_version,
            given_up: tap.given_up,
            recovered_from: tap.recovered_from,
            broken: tap.broken,
            missing_from: tap.missing_from,
            retired: tap.retired,
            feed: tap.feed,
            incarnation: tap.incarnation,
            fenced: tap.fenced.clone(),
            span: tap.span,
        }
    }
}
