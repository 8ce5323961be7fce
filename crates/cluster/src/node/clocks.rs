//! The clocks that one node knows: its own, its taps', and as a voter the other nodes'.

use std::collections::{BTreeMap, BTreeSet};

use crosstap_protocol::clock::{
    ClockSample, ClockSource, RemoteClock, Role, TAPS_PASSED_ON, TieBreakers, position_ahead_us, vote,
};

use crate::node::LinkId;
use crate::state::ClusterState;
use crosstap_protocol::ids::NodeId;
use crosstap_protocol::messages::Clocks;
use crosstap_timing::{RECONNECT_US, ROUND_TRIP_US, SECOND};

const FORGET_US: u64 = 5 * SECOND;
const TRANSIT_US: u64 = ROUND_TRIP_US / 2;

#[derive(Default)]
pub(crate) struct NodeClocks {
    /// This and `voted` come with the time at which they held.
    own: Option<(ClockSample, u64)>,
    voted: Option<(u64, u64)>,
    started_us: Option<u64>,
    nodes: BTreeMap<NodeId, RemoteClock>,
    taps: BTreeMap<LinkId, RemoteClock>,
}

impl NodeClocks {
    pub fn handle_own(&mut self, sample: ClockSample, now_us: u64) {
        self.own = Some((sample, now_us));
        self.started_us.get_or_insert(now_us);
        self.nodes.retain(|_, clock| now_us < clock.heard_us + FORGET_US);
        self.taps.retain(|_, clock| now_us < clock.heard_us + FORGET_US);
    }

    pub fn handle_node(&mut self, node: NodeId, sample: Option<ClockSample>, now_us: u64) {
        follow(&mut self.nodes, node, sample, now_us);
    }

    pub fn handle_tap(&mut self, link: LinkId, sample: Option<ClockSample>, now_us: u64) {
        follow(&mut self.taps, link, sample, now_us);
    }

    pub fn own(&self, now_us: u64) -> Option<ClockSample> {
        self.own.map(|(sample, at_us)| RemoteClock::new(sample, at_us).sample_at(now_us))
    }

    pub fn for_taps(&self, cluster: &ClusterState, now_us: u64) -> Option<Clocks> {
        let samples = || self.taps.values().map(|clock| clock.sample_at(now_us));
        let (mut hosts, mut processes) = (BTreeSet::new(), BTreeSet::new());
        let other_hosts_first = samples().filter(|sample| hosts.insert(sample.id.host)).chain(samples());
        let taps = other_hosts_first.filter(|sample| processes.insert(sample.id.process));
        Some(Clocks {
            node: self.own(now_us)?,
            taps: taps.take(TAPS_PASSED_ON).collect(),
            node_count: cluster.nodes().count(),
            position_us: cluster.highest_position_us(),
            awaits_taps: self.started_us.is_some_and(|started_us| now_us < started_us + RECONNECT_US)
                && self.taps.len() < cluster.taps.iter().filter(|tap| tap.is_live()).count(),
        })
    }

    /// Works out the time by the rule that taps use.
    pub fn vote(&mut self, cluster: &ClusterState, now_us: u64) {
        let source = |role| {
            move |clock: &RemoteClock| ClockSource {
                sample: clock.sample_at(now_us),
                transit_us: TRANSIT_US,
                role,
            }
        };
        let sources =
            self.nodes.values().map(source(Role::Node)).chain(self.taps.values().map(source(Role::Tap)));
        let tie_breakers = TieBreakers {
            max_skew_us: cluster.layout.max_skew_us,
            position_us: cluster.highest_position_us(),
            // A node votes from its start, when it has heard nobody.
            previous_us: None,
        };
        self.voted = vote(&sources.collect::<Vec<_>>(), &tie_breakers).map(|winner| (winner.time_us, now_us));
    }

    /// The wall clock, as the vote among the clocks has it.
    pub fn time_us(&self, now_us: u64) -> Option<u64> {
        self.voted.map(|(time_us, at_us)| time_us.saturating_add(now_us - at_us))
    }

    /// How far a node's clock is ahead, if that is too far either way.
    pub fn error_us(&self, cluster: &ClusterState, node: NodeId, now_us: u64) -> Option<i64> {
        let error_us =
            self.nodes.get(&node)?.sample_at(now_us).wall_us.wrapping_sub(self.time_us(now_us)?) as i64;
        (error_us.unsigned_abs() > cluster.layout.max_skew_us + TRANSIT_US).then_some(error_us)
    }

    /// How far a position is in the future, if it is further than any can rightly be.
    pub fn ahead_us(&self, cluster: &ClusterState, position_us: u64, now_us: u64) -> Option<u64> {
        position_ahead_us(position_us, self.time_us(now_us)?, cluster.layout.max_skew_us)
    }

    /// The latest that a right clock can read.
    pub fn latest_us(&self, cluster: &ClusterState, now_us: u64) -> Option<u64> {
        Some(self.time_us(now_us)?.saturating_add(cluster.layout.max_skew_us + TRANSIT_US))
    }
}

fn follow<K: Ord>(clocks: &mut BTreeMap<K, RemoteClock>, key: K, sample: Option<ClockSample>, now_us: u64) {
    if let Some(sample) = sample {
        clocks.entry(key).or_insert_with(|| RemoteClock::new(sample, now_us)).handle_sample(sample, now_us);
    }
}
