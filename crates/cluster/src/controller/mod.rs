//! The leader's decisions: which nodes have failed, and which taps to go on without.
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
use crosstap_protocol::ids::{NodeId, ShardId};
use crosstap_protocol::messages::Report;
use crosstap_protocol::status::Membership;
use crosstap_timing::{COOL_DOWN_US, HEARTBEAT_US, RETRY_US, SECOND, STALL_US, STARTUP_WAIT_US, SteadyTime};

/// The pace at which shards move between running nodes. Their state shares the target's link with its packets.
const MOVE_BYTES_PER_US: u64 = 50;

pub struct Controller {
    failure_timeout_us: u64,
    awake_since: SteadyTime,
    leading_since: Option<SteadyTime>,
    nodes: BTreeMap<NodeId, NodeMonitor>,
    /// The `placed_version` of the last placement proposed.
    placed_version: u64,
    /// When that may be proposed again.
    next_placement: SteadyTime,
    next_give_up: SteadyTime,
    next_move: SteadyTime,
    cool_down_until: SteadyTime,
    load_shedding: LoadShedding,
    tap_monitor: TapMonitor,
}

impl Controller {
    pub fn new(tuning: &Tuning) -> Controller {
        Controller {
            failure_timeout_us: tuning.failure_timeout_us,
            load_shedding: LoadShedding::new(tuning.commit_interval_us),
            tap_monitor: TapMonitor::default(),
            awake_since: SteadyTime::ZERO,
            leading_since: None,
            nodes: BTreeMap::new(),
            placed_version: 0,
            next_placement: SteadyTime::ZERO,
            next_give_up: SteadyTime::ZERO,
            next_move: SteadyTime::ZERO,
            cool_down_until: SteadyTime::ZERO,
        }
    }

    /// Silence while this node was not running says nothing about the others.
    pub fn wake(&mut self, now: SteadyTime) {
        (self.awake_since, self.leading_since) = (now, None);
        self.nodes.clear();
    }

    pub fn handle_report(&mut self, from: NodeId, report: Report, now: SteadyTime) {
        self.nodes.entry(from).or_default().last_report = Some(LastReport { at: now, report });
    }

    pub fn fresh_report(&self, node: NodeId, now: SteadyTime) -> Option<&Report> {
        self.nodes.get(&node)?.fresh_report(now, self.failure_timeout_us)
    }

    /// Whether most voters' reports arrive. If they do not, this node may itself be the one that is cut off.
    pub fn hears_quorum(&self, cluster: &ClusterState, now: SteadyTime) -> bool {
        let voters = || cluster.nodes().filter(|(_, member)| member.spec.voter);
        voters().filter(|&(node, _)| self.fresh_report(node, now).is_some()).count() * 2 > voters().count()
    }

    pub fn tick(&mut self, cluster: &ClusterState, leading: bool, now: SteadyTime) -> Vec<Command> {
        let leading = leading && self.hears_quorum(cluster, now);
        self.leading_since = leading.then(|| self.leading_since.unwrap_or(now));
        let Some(leading_since) = self.leading_since else {
            self.nodes.values_mut().for_each(NodeMonitor::forget_symptoms);
            return Vec::new();
        };
        // Just after a partition has healed, some reports are still on their way.
        if now < leading_since + HEARTBEAT_US {
            return Vec::new();
        }
        let timeout_us = self.failure_timeout_us;
        let report_of = |node| Some((node, self.nodes.get(&node)?.fresh_report(now, timeout_us)?));
        let reports: Vec<_> = cluster.nodes().filter_map(|(node, _)| report_of(node)).collect();
        let TapFindings { give_ups, cut_off } = self.tap_monitor.review(cluster, &reports, timeout_us, now);
        let mut commands = Vec::new();
        if !give_ups.is_empty() && now >= self.next_give_up {
            self.next_give_up = now + HEARTBEAT_US;
            commands.push(Command::Taps { seen_version: cluster.version, changes: give_ups });
        }

        let health = self.assess(cluster, &cut_off, now - leading_since, now);
        let is_absent = |(node, _): (NodeId, _)| health[node.index()] < Health::Healthy;
        let is_new_cluster = cluster.shard(ShardId(0)).owner.is_none();
        let awaits_nodes =
            is_new_cluster && now < leading_since + STARTUP_WAIT_US && cluster.nodes().any(is_absent);
        if !awaits_nodes {
            commands.extend(self.place(cluster, &health, now));
        }
        commands
    }

    /// Fences the nodes that are gone and moves shards, unless that was asked for a moment ago.
    fn place(&mut self, cluster: &ClusterState, health: &[Health], now: SteadyTime) -> Option<Command> {
        let placed_version = cluster.placed_version;
        if self.placed_version == placed_version && now < self.next_placement {
            return None;
        }
        let failed =
            cluster.nodes().filter(|&(node, member)| member.up && health[node.index()] == Health::Gone);
        let fence: Vec<_> = failed.map(|(node, _)| node).collect();
        for node in &fence {
            tracing::warn!(
                "fencing node {}: {}",
                cluster.member(*node).spec.name,
                self.nodes[node].complaint
            );
        }
        let may_move = now >= self.next_move.max(self.cool_down_until);
        let shards = placement::plan(cluster, health, self.load_shedding.update(cluster, now), may_move);
        let leaving =
            shards.iter().filter(|p| p.moving_to.is_some() && cluster.shard(p.shard).moving_to.is_none());
        let leaving_bytes: u64 = leaving.map(|p| cluster.shard(p.shard).state_bytes()).sum();
        self.next_move = self.next_move.max(now + leaving_bytes / MOVE_BYTES_PER_US);
        if fence.is_empty() && shards.is_empty() {
            return None;
        }
        (self.placed_version, self.next_placement) = (placed_version, now + RETRY_US);
        Some(Command::Place { placed_version, fence, shards })
    }

    fn assess(
        &mut self,
        cluster: &ClusterState,
        cut_off: &BTreeSet<NodeId>,
        leading_for_us: u64,
        now: SteadyTime,
    ) -> Vec<Health> {
        let counts = cluster.shard_counts();
        let owners = cluster.nodes().filter(|&(node, _)| counts[node.index()] > 0);
        let ages: Vec<_> =
            owners.filter_map(|(node, _)| Some(self.fresh_report(node, now)?.commit_age_us)).collect();
        // Commits wait for a leader too, so their age means little just after an election.
        let others_commit = leading_for_us > 2 * SECOND
            && ages.iter().filter(|&&age| age < STALL_US / 2).count() * 2 >= ages.len();

        let mut health = vec![Health::Gone; cluster.members.len()];
        let mut failing = Vec::new();
        for (node, member) in cluster.nodes() {
            let index = node.index();
            let monitor = self.nodes.entry(node).or_default();
            if std::mem::replace(&mut monitor.was_up, member.up) && !member.up {
                self.cool_down_until = now + COOL_DOWN_US;
            }
            let report = monitor.fresh_report(now, self.failure_timeout_us);
            let booted = report.is_some_and(|report| report.epoch == Some(member.epoch));
            let symptoms = Symptoms {
                gone: !member.up || (report.is_none() && now >= self.awake_since + self.failure_timeout_us),
                booted,
                cut_off: cut_off.contains(&node),
                out_of_date: member.up
                    && report.is_some_and(|report| !booted || report.shards != counts[index]),
                slow: others_commit && report.is_some_and(|report| report.commit_age_us > STALL_US),
            };
            let diagnosis = monitor.diagnose(symptoms, now);
            health[index] = diagnosis.health;
            failing.extend((diagnosis.failing && counts[index] > 0).then_some(index));
        }
        let can_take_over = |(node, _): (NodeId, _)| {
            health[node.index()] >= Health::Healthy && cluster.member(node).membership == Membership::Active
        };
        if now >= self.cool_down_until && cluster.nodes().any(can_take_over) {
            failing.into_iter().take(1).for_each(|index| health[index] = Health::Gone);
        }
        health
    }
}
