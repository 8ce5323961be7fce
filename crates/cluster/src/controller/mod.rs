//! The leader's decisions: which nodes have failed, and which taps to go on without.
//!
//! Every voter collects all nodes' reports, so a new leader can act as soon as it is elected.

mod load_shedding;
mod moves;
mod node_monitor;
mod placement;
mod tap_monitor;

use std::collections::{BTreeMap, BTreeSet};

use load_shedding::LoadShedding;
use moves::Moves;
use node_monitor::{NodeMonitor, Symptoms};
use placement::Health;
use tap_monitor::{TapFindings, TapMonitor};

use crate::settings::Tuning;
use crate::state::{ClusterState, Command};
use crosstap_protocol::ids::{NodeId, ShardId};
use crosstap_protocol::messages::Report;
use crosstap_protocol::status::Membership;
use crosstap_timing::{COOL_DOWN_US, HEARTBEAT_US, RETRY_US, SECOND, STALL_US, STARTUP_WAIT_US, SteadyTime};

/// A commit has stalled only if it has also taken this many times as long as most nodes' do. When all links are
/// full, fencing one node adds to the others' load.
const STALL_FACTOR: u64 = 4;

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
    moves: Moves,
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
            moves: Moves::default(),
            cool_down_until: SteadyTime::ZERO,
        }
    }

    /// Silence while this node was not running says nothing about the others.
    pub fn wake(&mut self, now: SteadyTime) {
        (self.awake_since, self.leading_since) = (now, None);
        self.nodes.clear();
    }

    pub fn handle_report(&mut self, from: NodeId, report: Report, now: SteadyTime) {
        self.nodes.entry(from).or_default().handle_report(report, now);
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
            self.moves = Moves::default();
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
        let report = |node| self.nodes.get(&node)?.fresh_report(now, self.failure_timeout_us);
        let shed = self.load_shedding.update(cluster, |node| report(node).map_or(0, |r| r.held_us), now);
        let shards = placement::plan(cluster, health, shed, &mut self.moves, now);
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
        let heard = owners.filter(|&(node, _)| self.fresh_report(node, now).is_some());
        let mut usual_us: Vec<_> = heard.map(|(node, _)| self.nodes[&node].longest_commit_us(now)).collect();
        usual_us.sort_unstable();
        // The lower median, so that one of two nodes can stall.
        let usual_us = usual_us.get(usual_us.len().saturating_sub(1) / 2).copied().unwrap_or(0);
        // Commits wait for a leader too, so their age means little just after an election.
        let stall_us =
            if leading_for_us > 2 * SECOND { STALL_US.max(STALL_FACTOR * usual_us) } else { u64::MAX };

        let mut health = vec![Health::Gone; cluster.members.len()];
        let mut failing = Vec::new();
        for (node, member) in cluster.nodes() {
            let index = node.index();
            let monitor = self.nodes.entry(node).or_default();
            if std::mem::replace(&mut monitor.was_up, member.up) && !member.up {
                self.cool_down_until = now + COOL_DOWN_US;
            }
            if !member.up {
                monitor.down_at = now;
            }
            // A node's boot may reach the leader before its first report does.
            let is_overdue = now >= self.awake_since.max(monitor.down_at) + self.failure_timeout_us;
            let report = monitor.fresh_report(now, self.failure_timeout_us);
            let booted = report.is_some_and(|report| report.epoch == Some(member.epoch));
            let symptoms = Symptoms {
                gone: !member.up || (report.is_none() && is_overdue),
                booted,
                cut_off: cut_off.contains(&node),
                out_of_date: member.up
                    && report.is_some_and(|report| !booted || report.shards != counts[index]),
                // One that comes back from a partition still reports the commit that was cut short.
                slow: booted && report.is_some_and(|report| report.commit_age_us > stall_us),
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::copy_rule::tests::cluster;
    use crosstap_timing::DEFAULT_FAILURE_TIMEOUT_US;

    /// The nodes that are fenced in 30 s. `beat` may change the cluster state and a node's report, and says whether
    /// that arrives.
    fn fenced_if(beat: impl Fn(u64, NodeId, &mut ClusterState, &mut Report) -> bool) -> BTreeSet<u16> {
        let mut cluster = cluster("abcde");
        let shard = |node| crate::state::Shard { owner: Some(NodeId(node)), ..Default::default() }.into();
        (cluster.layout.shards, cluster.shards) = (5, (0..5).map(shard).collect());
        let tuning = Tuning {
            max_lag_us: 24 * SECOND,
            commit_interval_us: 2 * SECOND,
            failure_timeout_us: DEFAULT_FAILURE_TIMEOUT_US,
            workers: 1,
            memory_bytes: 0,
            usable_bytes: 0,
            outbox_bytes: 0,
        };
        let (mut controller, mut fenced) = (Controller::new(&tuning), BTreeSet::new());
        for now_us in (1..120).map(|beat| beat * HEARTBEAT_US) {
            let now = SteadyTime::from_micros(now_us);
            for node in NodeId::all().take(5) {
                let mut report = Report { epoch: Some(0), shards: 1, ..Report::default() };
                if beat(now_us, node, &mut cluster, &mut report) {
                    controller.handle_report(node, report, now);
                }
            }
            for command in controller.tick(&cluster, true, now) {
                let Command::Place { fence, .. } = command else { panic!("no tap is given up on") };
                fenced.extend(fence.iter().map(|node| node.0));
            }
        }
        fenced
    }

    #[test]
    fn a_slow_commit_gets_a_node_fenced_only_if_the_others_are_far_quicker() {
        // Each node's commits follow each other, and take so many seconds.
        let fenced = |commits_s: [u64; 5]| {
            fenced_if(|now_us, node, _, report| {
                report.commit_age_us = 1 + now_us % (commits_s[node.index()] * SECOND);
                true
            })
        };
        assert_eq!(fenced([1, 1, 1, 1, 7]), [4].into());
        assert_eq!(fenced([4, 4, 5, 6, 7]), [].into());
        assert_eq!(fenced([4, 4, 5, 6, 29]), [4].into());
    }

    #[test]
    fn a_node_that_has_just_booted_has_the_failure_timeout_for_its_first_report() {
        for (first_report_s, fenced) in [(11, [].into()), (12, [4].into())] {
            let found = fenced_if(|now_us, node, cluster, _| {
                std::sync::Arc::make_mut(&mut cluster.members[4]).up = now_us >= 10 * SECOND;
                node.0 < 4 || now_us >= first_report_s * SECOND
            });
            assert_eq!(found, fenced);
        }
    }
}
