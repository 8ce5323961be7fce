//! The cluster state as version 6 of the Raft log stores it. It is read and applied as [`v3`](super::v3) is.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crosstap_clocks::ClockOrder;
use crosstap_packet::TapId;
use crosstap_protocol::ids::ShardId;
use crosstap_protocol::status::{Abandoned, Totals};
use crosstap_timing::Micros;
use serde::{Deserialize, Serialize};

use super::{
    AdminLog, Command, Debts, LastFiles, Member, MissedTime, Pause, PublishedFiles, Settings, Shard,
    StatedSink, Stop, Tap, WantedCopies,
};
use crate::settings::Layout;
use crate::state;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterState {
    layout: Layout,
    settings: Settings,
    version: u64,
    placed_version: u64,
    members: Vec<Arc<Member>>,
    taps: Arc<Vec<Tap>>,
    shards: Vec<Arc<Shard>>,
    totals: Totals,
    gaps: BTreeMap<TapId, Micros>,
    admin_log: Arc<AdminLog>,
    stopped: BTreeMap<ShardId, Stop>,
    missed: BTreeMap<TapId, MissedTime>,
    abandoned_minutes: BTreeSet<u64>,
    sink: Arc<StatedSink>,
    pause: Pause,
    last_files: LastFiles,
    published: Arc<PublishedFiles>,
    clock_orders: Arc<BTreeMap<TapId, ClockOrder>>,
    copies: WantedCopies,
    abandoned: Abandoned,
    owed: BTreeMap<ShardId, Arc<Debts>>,
}

impl ClusterState {
    pub fn apply(&mut self, command: &Command) {
        let mut cluster = self.clone().upgrade();
        cluster.apply(command);
        *self = cluster.into();
    }

    /// Gives each newer field its first value. Every replica must compute the same.
    pub fn upgrade(self) -> state::ClusterState {
        state::ClusterState {
            layout: self.layout,
            settings: self.settings,
            version: self.version,
            placed_version: self.placed_version,
            members: self.members,
            taps: self.taps,
            shards: self.shards,
            totals: self.totals,
            gaps: self.gaps,
            admin_log: self.admin_log,
            stopped: self.stopped,
            missed: self.missed,
            abandoned_minutes: self.abandoned_minutes,
            sink: self.sink,
            pause: self.pause,
            last_files: self.last_files,
            published: self.published,
            clock_orders: self.clock_orders,
            copies: self.copies,
            abandoned: self.abandoned,
            owed: self.owed,
            directions: Default::default(),
        }
    }
}

impl From<state::ClusterState> for ClusterState {
    fn from(cluster: state::ClusterState) -> ClusterState {
        ClusterState {
            layout: cluster.layout,
            settings: cluster.settings,
            version: cluster.version,
            placed_version: cluster.placed_version,
            members: cluster.members,
            taps: cluster.taps,
            shards: cluster.shards,
            totals: cluster.totals,
            gaps: cluster.gaps,
            admin_log: cluster.admin_log,
            stopped: cluster.stopped,
            missed: cluster.missed,
            abandoned_minutes: cluster.abandoned_minutes,
            sink: cluster.sink,
            pause: cluster.pause,
            last_files: cluster.last_files,
            published: cluster.published,
            clock_orders: cluster.clock_orders,
            copies: cluster.copies,
            abandoned: cluster.abandoned,
            owed: cluster.owed,
        }
    }
}
