//! The leader's judgement: which nodes have failed, and which taps to go on without.
//!
//! Every voter collects all nodes' reports, so a new leader can act as soon as it is elected.

mod load_shedding;
mod node_monitor;
mod placement;
mod tap_monitor;

use std::collections::{BTreeMap, BTreeSet};

use load_shedding::LoadShedding;
use node_monitor::{LastReport, NodeMonitor, Symptoms};
use placement::Health;
use tap_monitor::{TapFindings, TapMonitor};

use crate::settings::Tuning;
use crate::state::{ClusterState, Command};
use crosstap_protocol::ids::NodeId;
use crosstap_protocol::messages::Report;
use crosstap_protocol::status::Membership;
use crosstap_timing::{COOL_DOWN_US, HEARTBEAT_US, RETRY_US, SECOND, STALL_US, STARTUP_WAIT_US};

/// The pace at which shards move between running nodes. Their state shares the target's link with its packets.
const MOVE_BYTES_PER_US: u64 = 50;

pub struct Controller {
    failure_timeout_us: u64,
    awake_us: u64,
    leading_since_us: Option<u64>,
    nodes: BTreeMap<NodeId, NodeMonitor>,
    /// The `placed_version` of the last placement proposed.
    placed_version: u64,
    /// When that may be proposed again.
    next_placement_us: u64,
    next_give_up_us: u64,
    next_move_us: u64,
    cool_down_until_us: u64,
    load_shedding: LoadShedding,
    tap_monitor: TapMonitor,
}

impl Controller {
    pub fn new(tuning: &Tuning) -> Controller {
        Controller {
            failure_timeout_us: tuning.failure_timeout_us,
            load_shedding: LoadShedding::new(tuning.commit_interval_us),
            tap_monitor: TapMonitor::default(),
            awake_us: 0,
            leading_since_us: None,
            nodes: BTreeMap::new(),
            placed_version: 0,
            next_placement_us: 0,
            next_give_up_us: 0,
            next_move_us: 0,
            cool_down_until_us: 0,
        }
    }

    /// Silence while this node was not running says nothing about the others.
    pub fn wake(&mut self, now_us: u64) {
        (self.awake_us, self.leading_since_us) = (now_us, None);
        self.nodes.clear();
    }

    pub fn handle_report(&mut self, from: NodeId, report: Report, now_us: u64) {
        self.nodes.entry(from).or_default().last_report = Some(LastReport { at_us: now_us, report });
    }

    pub fn fresh_report(&self, node: NodeId, now_us: u64) -> Option<&Report> {
        self.nodes.get(&node)?.fresh_report(now_us, self.failure_timeout_us)
    }

    /// Without this, the fault may well be this node's own.
    pub fn hears_quorum(&self, cluster: &ClusterState, now_us: u64) -> bool {
        let voters = || cluster.nodes().filter(|(_, member)| member.spec.voter);
        voters().filter(|&(node, _)| self.fresh_report(node, now_us).is_some()).count() * 2 > voters().count()
    }

    pub fn tick(&mut self, cluster: &ClusterState, leading: bool, now_us: u64) -> Vec<Command> {
        let leading = leading && self.hears_quorum(cluster, now_us);
        self.leading_since_us = leading.then(|| self.leading_since_us.unwrap_or(now_us));
        let Some(leading_since_us) = self.leading_since_us else {
            self.nodes.values_mut().for_each(NodeMonitor::forget_symptoms);
            return Vec::new();
        };
        // Just after a partition has healed, some reports are still on their way.
        if now_us < leading_since_us + HEARTBEAT_US {
            return Vec::new();
        }
        let timeout_us = self.failure_timeout_us;
        let report_of = |node| Some((node, self.nodes.get(&node)?.fresh_report(now_us, timeout_us)?));
        let reports: Vec<_> = cluster.nodes().filter_map(|(node, _)| report_of(node)).collect();
        let TapFindings { give_ups, cut_off } =
            self.tap_monitor.review(cluster, &reports, timeout_us, now_us);
        let mut commands = Vec::new();
        if !give_ups.is_empty() && now_us >= self.next_give_up_us {
            self.next_give_up_us = now_us + HEARTBEAT_US;
            commands.push(Command::Taps { seen_version: cluster.version, changes: give_ups });
        }

        let health = self.assess(cluster, &cut_off, now_us - leading_since_us, now_us);
        let is_absent = |(node, _): (NodeId, _)| health[usize::from(node)] < Health::Healthy;
        let awaits_nodes = cluster.shard(0).owner.is_none()
            && now_us < leading_since_us + STARTUP_WAIT_US
            && cluster.nodes().any(is_absent);
        if !awaits_nodes {
            commands.extend(self.place(cluster, &health, now_us));
        }
        commands
    }

    /// Fences the nodes that are gone and moves shards, unless that was asked for a moment ago.
    fn place(&mut self, cluster: &ClusterState, health: &[Health], now_us: u64) -> Option<Command> {
        let placed_version = cluster.placed_version;
        if self.placed_version == placed_version && now_us < self.next_placement_us {
            return None;
        }
        let failed =
            cluster.nodes().filter(|&(node, member)| member.up && health[usize::from(node)] == Health::Gone);
        let fence: Vec<_> = failed.map(|(node, _)| node).collect();
        let may_move = now_us >= self.next_move_us.max(self.cool_down_until_us);
        let shards = placement::plan(cluster, health, self.load_shedding.update(cluster, now_us), may_move);
        let leaving =
            shards.iter().filter(|p| p.moving_to.is_some() && cluster.shard(p.shard).moving_to.is_none());
        let leaving_bytes: u64 = leaving.map(|p| cluster.shard(p.shard).state_bytes()).sum();
        self.next_move_us = self.next_move_us.max(now_us + leaving_bytes / MOVE_BYTES_PER_US);
        if fence.is_empty() && shards.is_empty() {
            return None;
        }
        (self.placed_version, self.next_placement_us) = (placed_version, now_us + RETRY_US);
        Some(Command::Place { placed_version, fence, shards })
    }

    fn assess(
        &mut self,
        cluster: &ClusterState,
        cut_off: &BTreeSet<NodeId>,
        leading_for_us: u64,
        now_us: u64,
    ) -> Vec<Health> {
        let counts = cluster.shard_counts();
        let owners = cluster.nodes().filter(|&(node, _)| counts[usize::from(node)] > 0);
        let ages: Vec<_> =
            owners.filter_map(|(node, _)| Some(self.fresh_report(node, now_us)?.commit_age_us)).collect();
        // Commits wait for a leader too, so their age means little just after an election.
        let others_commit = leading_for_us > 2 * SECOND
            && ages.iter().filter(|&&age| age < STALL_US / 2).count() * 2 >= ages.len();

        let mut health = vec![Health::Gone; cluster.members.len()];
        let mut failing = Vec::new();
        for (node, member) in cluster.nodes() {
            let index = usize::from(node);
            let monitor = self.nodes.entry(node).or_default();
            if std::mem::replace(&mut monitor.was_up, member.up) && !member.up {
                self.cool_down_until_us = now_us + COOL_DOWN_US;
            }
            let report = monitor.fresh_report(now_us, self.failure_timeout_us);
            let booted = report.is_some_and(|report| report.epoch == Some(member.epoch));
            let symptoms = Symptoms {
                gone: !member.up || (report.is_none() && now_us >= self.awake_us + self.failure_timeout_us),
                booted,
                cut_off: cut_off.contains(&node),
                out_of_date: member.up
                    && report.is_some_and(|report| !booted || report.shards != counts[index]),
                slow: others_commit && report.is_some_and(|report| report.commit_age_us > STALL_US),
            };
            let diagnosis = monitor.diagnose(symptoms, now_us);
            health[index] = diagnosis.health;
            failing.extend((diagnosis.failing && counts[index] > 0).then_some(index));
        }
        let can_take_over = |(node, _): (NodeId, _)| {
            health[usize::from(node)] >= Health::Healthy
                && cluster.member(node).membership == Membership::Active
        };
        if now_us >= self.cool_down_until_us && cluster.nodes().any(can_take_over) {
            failing.into_iter().take(1).for_each(|index| health[index] = Health::Gone);
        }
        health
    }
}
