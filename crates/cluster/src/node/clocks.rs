//! The clocks that one node knows: its own, its taps', and as a voter the other nodes'.

use std::collections::{BTreeMap, BTreeSet};

use crosstap_protocol::clock::{
    ClockSample, ClockSource, RemoteClock, Role, TAPS_PASSED_ON, TieBreakers, position_ahead_us, vote,
};

use crate::node::LinkId;
use crate::state::ClusterState;
use crosstap_protocol::ids::NodeId;
use crosstap_protocol::messages::Clocks;
use crosstap_timing::{RECONNECT_US, ROUND_TRIP_US, SECOND, SteadyTime};

const FORGET_US: u64 = 5 * SECOND;
const TRANSIT_US: u64 = ROUND_TRIP_US / 2;

#[derive(Default)]
pub(crate) struct NodeClocks {
    /// This and `voted` come with the time at which they held.
    own: Option<(ClockSample, SteadyTime)>,
    voted: Option<(u64, SteadyTime)>,
    /// The last vote in which this node's clock was not the only one.
    compared: Option<(u64, SteadyTime)>,
    started_at: Option<SteadyTime>,
    nodes: BTreeMap<NodeId, RemoteClock>,
    taps: BTreeMap<LinkId, RemoteClock>,
}

impl NodeClocks {
    pub fn handle_own(&mut self, sample: ClockSample, now: SteadyTime) {
        self.own = Some((sample, now));
        self.started_at.get_or_insert(now);
        self.nodes.retain(|_, clock| now < clock.heard_at + FORGET_US);
        self.taps.retain(|_, clock| now < clock.heard_at + FORGET_US);
    }

    pub fn handle_node(&mut self, node: NodeId, sample: Option<ClockSample>, now: SteadyTime) {
        follow(&mut self.nodes, node, sample, now);
    }

    pub fn handle_tap(&mut self, link: LinkId, sample: Option<ClockSample>, now: SteadyTime) {
        follow(&mut self.taps, link, sample, now);
    }

    pub fn forget_tap(&mut self, link: LinkId) {
        self.taps.remove(&link);
    }

    pub fn own(&self, now: SteadyTime) -> Option<ClockSample> {
        self.own.map(|(sample, at)| RemoteClock::new(sample, at).sample_at(now))
    }

    pub fn for_taps(&self, cluster: &ClusterState, now: SteadyTime) -> Option<Clocks> {
        let samples = || self.taps.values().map(|clock| clock.sample_at(now));
        let (mut hosts, mut processes) = (BTreeSet::new(), BTreeSet::new());
        let other_hosts_first = samples().filter(|sample| hosts.insert(sample.id.host)).chain(samples());
        let taps = other_hosts_first.filter(|sample| processes.insert(sample.id.process));
        Some(Clocks {
            node: self.own(now)?,
            taps: taps.take(TAPS_PASSED_ON).collect(),
            node_count: crate::copy_rule::count_nodes(cluster),
            position_us: cluster.highest_position_us(),
            awaits_taps: self.started_at.is_some_and(|started_at| now < started_at + RECONNECT_US)
                && self.taps.len() < cluster.taps.iter().filter(|tap| tap.is_live()).count(),
        })
    }

    /// Works out the time by the rule that taps use.
    pub fn vote(&mut self, cluster: &ClusterState, now: SteadyTime) {
        let source = |role| {
            move |clock: &RemoteClock| ClockSource {
                sample: clock.sample_at(now),
                transit_us: TRANSIT_US,
                role,
            }
        };
        let sources =
            self.nodes.values().map(source(Role::Node)).chain(self.taps.values().map(source(Role::Tap)));
        let tie_breakers = TieBreakers {
            max_skew_us: cluster.settings.schedule.max_skew_us,
            position_us: cluster.highest_position_us(),
            // A node votes from its start, when it has heard nobody.
            previous_us: None,
        };
        self.voted = vote(&sources.collect::<Vec<_>>(), &tie_breakers).map(|winner| (winner.time_us, now));
        if self.nodes.len() + self.taps.len() > 1 {
            self.compared = self.voted;
        }
    }

    /// The wall clock by which deadlines begin and end. While the node hears no other clock, it runs on from the last
    /// vote that had one, so that both ends of a delay are on one clock although the node's own is wrong.
    pub fn deadline_time_us(&self, now: SteadyTime) -> Option<u64> {
        self.compared.or(self.voted).map(|(time_us, at)| time_us.saturating_add(now - at))
    }

    /// The wall clock, as the vote among the clocks has it.
    pub fn time_us(&self, now: SteadyTime) -> Option<u64> {
        self.voted.map(|(time_us, at)| time_us.saturating_add(now - at))
    }

    /// How far a node's clock is ahead, if that is too far either way.
    pub fn error_us(&self, cluster: &ClusterState, node: NodeId, now: SteadyTime) -> Option<i64> {
        let error_us = self.nodes.get(&node)?.sample_at(now).wall_us.wrapping_sub(self.time_us(now)?) as i64;
        (error_us.unsigned_abs() > cluster.settings.schedule.max_skew_us + TRANSIT_US).then_some(error_us)
    }

    /// How far a position is in the future, if it is further than any can rightly be.
    pub fn ahead_us(&self, cluster: &ClusterState, position_us: u64, now: SteadyTime) -> Option<u64> {
        position_ahead_us(position_us, self.time_us(now)?, cluster.settings.schedule.max_skew_us)
    }

    /// The latest that a right clock can read.
    pub fn latest_us(&self, cluster: &ClusterState, now: SteadyTime) -> Option<u64> {
        Some(self.time_us(now)?.saturating_add(cluster.settings.schedule.max_skew_us + TRANSIT_US))
    }
}

fn follow<K: Ord>(
    clocks: &mut BTreeMap<K, RemoteClock>,
    key: K,
    sample: Option<ClockSample>,
    now: SteadyTime,
) {
    if let Some(sample) = sample {
        clocks.entry(key).or_insert_with(|| RemoteClock::new(sample, now)).handle_sample(sample, now);
    }
}
