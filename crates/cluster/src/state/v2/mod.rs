//! The cluster state as versions 2 and 3 of the Raft log store it.
//!
//! An old command is applied by upgrading it and the state, applying it, and dropping the newer fields again. Every replica
//! then gives those fields their first values at the same entry, wherever its snapshot was taken.
//!
//! The layout of these types never changes. Before one of the imported types changes, its old definition is copied here.

mod command;
mod outbox;

use std::collections::BTreeMap;
use std::sync::Arc;

pub use command::Command;
use crosstap_packet::TapId;
use crosstap_protocol::admin::{Admin, AdminCommand, NodeSpec, TapSpec};
use crosstap_protocol::ids::{ObjectId, ShardId};
use crosstap_protocol::status::{Membership, Totals};
use crosstap_timing::{CaptureTime, Micros};
pub(super) use outbox::{Deadline, OutboxFile};
use serde::{Deserialize, Serialize};

use super::{AdminLog, Feed, Settings, Shard, Stop};
use crate::settings::Layout;
use crate::state;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterState {
    pub(super) layout: Layout,
    pub(super) settings: Settings,
    pub(super) version: u64,
    pub(super) placed_version: u64,
    pub(super) members: Vec<Member>,
    pub(super) taps: Vec<Tap>,
    pub(super) shards: Vec<Arc<Shard>>,
    pub(super) totals: Totals,
    pub(super) gaps_us: BTreeMap<TapId, u64>,
    pub(super) admin_log: Arc<AdminLog>,
    pub(super) stopped: BTreeMap<ShardId, Stop>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Member {
    pub(super) spec: NodeSpec,
    pub(super) membership: Membership,
    pub(super) up: bool,
    pub(super) epoch: u64,
    pub(super) boot_nonce: u64,
    pub(super) last_commit: u64,
    pub(super) outbox: BTreeMap<ObjectId, Arc<OutboxFile>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Tap {
    pub(super) spec: TapSpec,
    pub(super) from_us: u64,
    pub(super) until_us: Option<u64>,
    pub(super) declared_version: u64,
    pub(super) changed_version: u64,
    pub(super) given_up_us: u64,
    pub(super) recovered_from_us: u64,
    pub(super) broken: bool,
    pub(super) missing_from_us: Option<u64>,
    pub(super) retired: bool,
    pub(super) feed: Option<Feed>,
    pub(super) incarnation: u32,
    pub(super) fenced: Vec<u64>,
}

impl ClusterState {
    pub fn apply(&mut self, command: &Command) {
        let mut cluster = self.upgrade();
        cluster.apply(&command.clone().upgrade());
        // In these versions a commit that is accepted only adds up the lengths of its gaps.
        if let Command::Commit(commit) | Command::CommitWhole { commit, .. } = command
            && cluster.member(commit.id.node).last_commit > self.members[commit.id.node.index()].last_commit
        {
            for (&tap, &gap_us) in &commit.gaps_us {
                let sum = cluster.gaps.entry(tap).or_default();
                *sum = sum.saturating_add(Micros::from_micros(gap_us));
            }
        }
        // In these versions an added tap starts as late as a new timeout does.
        if let Command::Admin(AdminCommand { change: Admin::AddTaps(_), .. }) = command {
            let (from, version) = (self.upgrade().uncommitted_time(), cluster.version);
            let added =
                Arc::make_mut(&mut cluster.taps).iter_mut().filter(|tap| tap.declared_version == version);
            added.for_each(|tap| tap.from = from);
        }
        *self = ClusterState::from(&cluster);
    }

    /// Gives each newer field its first value. Every replica must compute the same, so a value may follow from the old
    /// state, but never from a node's configuration or clock.
    pub fn upgrade(&self) -> state::ClusterState {
        state::ClusterState {
            layout: self.layout,
            settings: self.settings.clone(),
            version: self.version,
            placed_version: self.placed_version,
            members: self.members.iter().map(|member| Arc::new(member.upgrade())).collect(),
            taps: Arc::new(self.taps.iter().map(Tap::upgrade).collect()),
            shards: self.shards.clone(),
            totals: self.totals,
            gaps: self.gaps_us.iter().map(|(&tap, &sum_us)| (tap, Micros::from_micros(sum_us))).collect(),
            missed: BTreeMap::new(),
            admin_log: self.admin_log.clone(),
            stopped: self.stopped.clone(),
            abandoned_minutes: Default::default(),
            sink: Arc::default(),
            pause: Default::default(),
            last_files: Default::default(),
            published: Default::default(),
            clock_orders: Default::default(),
            copies: Default::default(),
            abandoned: Default::default(),
            owed: Default::default(),
            directions: Default::default(),
        }
    }
}

impl Member {
    fn of(member: &state::Member, settings: &Settings) -> Member {
        let state::Member { spec, membership, up, epoch, boot_nonce, last_commit, outbox, .. } =
            member.clone();
        let outbox = outbox
            .iter()
            .map(|(&id, file)| (id, Arc::new(OutboxFile::of(file, &settings.schedule))))
            .collect();
        Member { spec, membership, up, epoch, boot_nonce, last_commit, outbox }
    }

    fn upgrade(&self) -> state::Member {
        state::Member {
            spec: self.spec.clone(),
            membership: self.membership,
            up: self.up,
            epoch: self.epoch,
            boot_nonce: self.boot_nonce,
            last_commit: self.last_commit,
            outbox: self.outbox.iter().map(|(&id, file)| (id, Arc::new(file.upgrade()))).collect(),
            admitted: true,
            capacity: super::FULL_CAPACITY,
        }
    }
}

impl Tap {
    fn upgrade(&self) -> state::Tap {
        state::Tap {
            spec: self.spec.clone(),
            from: CaptureTime::from_micros(self.from_us),
            until: self.until_us.map(CaptureTime::from_micros),
            declared_version: self.declared_version,
            changed_version: self.changed_version,
            given_up: CaptureTime::from_micros(self.given_up_us),
            recovered_from: CaptureTime::from_micros(self.recovered_from_us),
            broken: self.broken,
            missing_from: self.missing_from_us.map(CaptureTime::from_micros),
            retired: self.retired,
            feed: self.feed,
            incarnation: self.incarnation,
            fenced: self.fenced.clone(),
            span: None,
            rests: false,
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
            members: cluster.members.iter().map(|member| Member::of(member, &cluster.settings)).collect(),
            taps: cluster.taps.iter().map(Tap::from).collect(),
            shards: cluster.shards.clone(),
            totals: cluster.totals,
            gaps_us: cluster.gaps.iter().map(|(&tap, sum)| (tap, sum.as_micros())).collect(),
            admin_log: cluster.admin_log.clone(),
            stopped: cluster.stopped.clone(),
        }
    }
}

impl From<&state::Tap> for Tap {
    fn from(tap: &state::Tap) -> Tap {
        Tap {
            spec: tap.spec.clone(),
            from_us: tap.from.as_micros(),
            until_us: tap.until.map(CaptureTime::as_micros),
            declared_version: tap.declared_version,
            changed_version: tap.changed_version,
            given_up_us: tap.given_up.as_micros(),
            recovered_from_us: tap.recovered_from.as_micros(),
            broken: tap.broken,
            missing_from_us: tap.missing_from.map(CaptureTime::as_micros),
            retired: tap.retired,
            feed: tap.feed,
            incarnation: tap.incarnation,
            fenced: tap.fenced.clone(),
        }
    }
}
