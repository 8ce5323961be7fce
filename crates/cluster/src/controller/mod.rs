//! The leader's judgement: which nodes have failed, and which taps to go on without.
//!
//! Every voter collects all nodes' reports, so a new leader can act as soon as it is elected.

mod handicap;
mod hearing;
mod placement;
mod watched;

use std::collections::{BTreeMap, BTreeSet};

use handicap::Handicaps;
use hearing::{Hearing, Judgement};
use placement::Fitness;
use watched::{Heard, Symptoms, Watched};

use crate::settings::Tuning;
use crate::state::{ClusterState, Command};
use crosstap_protocol::ids::NodeId;
use crosstap_protocol::messages::Report;
use crosstap_protocol::status::Standing;
use crosstap_timing::{HEARTBEAT_US, MUSTER_US, RESPITE_US, RETRY_US, SECOND, STALL_US};

/// The pace at which shards move between running nodes. Their state shares the heir's link with its packets.
const MOVE_BYTES_PER_US: u64 = 50;

pub struct Controller {
    failure_timeout_us: u64,
    awake_us: u64,
    leading_since_us: Option<u64>,
    nodes: BTreeMap<NodeId, Watched>,
    /// The `placed_version` of the last placement proposed.
    placed_version: u64,
    /// When that may be proposed again.
    next_placement_us: u64,
    next_waiver_us: u64,
    next_move_us: u64,
    respite_until_us: u64,
    handicaps: Handicaps,
    hearing: Hearing,
}

impl Controller {
    pub fn new(tuning: &Tuning) -> Controller {
        Controller {
            failure_timeout_us: tuning.failure_timeout_us,
            handicaps: Handicaps::new(tuning.commit_interval_us),
            hearing: Hearing::default(),
            awake_us: 0,
            leading_since_us: None,
            nodes: BTreeMap::new(),
            placed_version: 0,
            next_placement_us: 0,
            next_waiver_us: 0,
            next_move_us: 0,
            respite_until_us: 0,
        }
    }

    /// Silence while this node was not running says nothing about the others.
    pub fn wake(&mut self, now_us: u64) {
        (self.awake_us, self.leading_since_us) = (now_us, None);
        self.nodes.clear();
    }

    pub fn handle_report(&mut self, from: NodeId, report: Report, now_us: u64) {
        self.nodes.entry(from).or_default().heard = Some(Heard { at_us: now_us, report });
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
            self.nodes.values_mut().for_each(Watched::forget_symptoms);
            return Vec::new();
        };
        // Just after a partition has healed, some reports are still on their way.
        if now_us < leading_since_us + HEARTBEAT_US {
            return Vec::new();
        }
        let timeout_us = self.failure_timeout_us;
        let report_of = |node| Some((node, self.nodes.get(&node)?.fresh_report(now_us, timeout_us)?));
        let reports: Vec<_> = cluster.nodes().filter_map(|(node, _)| report_of(node)).collect();
        let Judgement { waivers, deaf } = self.hearing.judge(cluster, &reports, timeout_us, now_us);
        let mut commands = Vec::new();
        if !waivers.is_empty() && now_us >= self.next_waiver_us {
            self.next_waiver_us = now_us + HEARTBEAT_US;
            commands.push(Command::Taps { seen_version: cluster.version, changes: waivers });
        }

        let fitness = self.assess(cluster, &deaf, now_us - leading_since_us, now_us);
        let is_absent = |(node, _): (NodeId, _)| fitness[usize::from(node)] < Fitness::Fit;
        let mustering = cluster.shard(0).owner.is_none()
            && now_us < leading_since_us + MUSTER_US
            && cluster.nodes().any(is_absent);
        if !mustering {
            commands.extend(self.place(cluster, &fitness, now_us));
        }
        commands
    }

    /// Fences the nodes that are gone and moves shards, unless that was asked for a moment ago.
    fn place(&mut self, cluster: &ClusterState, fitness: &[Fitness], now_us: u64) -> Option<Command> {
        let placed_version = cluster.placed_version;
        if self.placed_version == placed_version && now_us < self.next_placement_us {
            return None;
        }
        let failed = cluster
            .nodes()
            .filter(|&(node, member)| member.up && fitness[usize::from(node)] == Fitness::Gone);
        let fence: Vec<_> = failed.map(|(node, _)| node).collect();
        let may_move = now_us >= self.next_move_us.max(self.respite_until_us);
        let shards = placement::plan(cluster, fitness, self.handicaps.update(cluster, now_us), may_move);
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
        deaf: &BTreeSet<NodeId>,
        tenure_us: u64,
        now_us: u64,
    ) -> Vec<Fitness> {
        let counts = cluster.shard_counts();
        let owners = cluster.nodes().filter(|&(node, _)| counts[usize::from(node)] > 0);
        let ages: Vec<_> =
            owners.filter_map(|(node, _)| Some(self.fresh_report(node, now_us)?.commit_age_us)).collect();
        // Commits wait for a leader too, so their age means little just after an election.
        let others_commit = tenure_us > 2 * SECOND
            && ages.iter().filter(|&&age| age < STALL_US / 2).count() * 2 >= ages.len();

        let mut fitness = vec![Fitness::Gone; cluster.members.len()];
        let mut failing = Vec::new();
        for (node, member) in cluster.nodes() {
            let index = usize::from(node);
            let watched = self.nodes.entry(node).or_default();
            if std::mem::replace(&mut watched.was_up, member.up) && !member.up {
                self.respite_until_us = now_us + RESPITE_US;
            }
            let report = watched.fresh_report(now_us, self.failure_timeout_us);
            let booted = report.is_some_and(|report| report.epoch == Some(member.epoch));
            let symptoms = Symptoms {
                gone: !member.up || (report.is_none() && now_us >= self.awake_us + self.failure_timeout_us),
                booted,
                deaf: deaf.contains(&node),
                unaware: member.up && report.is_some_and(|report| !booted || report.shards != counts[index]),
                slow: others_commit && report.is_some_and(|report| report.commit_age_us > STALL_US),
            };
            let diagnosis = watched.diagnose(symptoms, now_us);
            fitness[index] = diagnosis.fitness;
            failing.extend((diagnosis.failing && counts[index] > 0).then_some(index));
        }
        let can_take_over = |(node, _): (NodeId, _)| {
            fitness[usize::from(node)] >= Fitness::Fit && cluster.member(node).standing == Standing::Active
        };
        if now_us >= self.respite_until_us && cluster.nodes().any(can_take_over) {
            failing.into_iter().take(1).for_each(|index| fitness[index] = Fitness::Gone);
        }
        fitness
    }
}
