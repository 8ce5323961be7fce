//! The leader's decisions: which nodes have failed, and which taps to go on without.
//!
//! Every voter collects all nodes' reports, so a new leader can act as soon as it is elected.

mod capacity;
mod headroom;
mod hung_shards;
mod leadership;
mod moves;
mod newcomers;
mod node_monitor;
mod overload;
mod placement;
mod progress;
mod shares;
mod tap_monitor;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use capacity::Capacities;
use headroom::Headroom;
use hung_shards::HungShards;
pub use leadership::StepDown;
use leadership::{HEARD, HEARSAY, Leadership};
use moves::Moves;
use node_monitor::{NodeMonitor, Symptoms};
pub(crate) use overload::Feeds;
use overload::{Overload, PUNCTUAL};
use placement::Health;
use progress::{Stragglers, Trails};
use tap_monitor::{TapFindings, TapMonitor};

use crate::settings::Tuning;
use crate::state::{ClusterState, Command, Member};
use crosstap_packet::TapId;
use crosstap_protocol::ids::{NodeId, ShardId};
use crosstap_protocol::messages::{LinkRoom, Report};
use crosstap_timing::{
    COOL_DOWN, CUT_OFF, CaptureTime, HEARTBEAT, Micros, RETRY, SECOND, STALL, STARTUP_WAIT, SteadyTime,
};

/// A commit has stalled only if it has also taken this many times as long as most nodes' do. When all links are
/// full, fencing one node adds to the others' load.
const STALL_FACTOR: u64 = 4;
/// While most nodes are behind, one may stall for as much longer, up to this. It has then lost no more than they have.
const MOST_EXCUSED: Micros = Micros::from_secs(15);

pub struct Controller {
    me: NodeId,
    failure_timeout: Micros,
    commit_interval: Micros,
    /// The voters that Raft counts, which may differ from those that are declared.
    pub voters: Vec<NodeId>,
    leadership: Leadership,
    awake_since: SteadyTime,
    leading_since: Option<SteadyTime>,
    nodes: BTreeMap<NodeId, NodeMonitor>,
    /// The `placed_version` of the last placement proposed.
    placed_version: u64,
    /// When that may be proposed again.
    next_placement: SteadyTime,
    next_give_up: SteadyTime,
    moves: Moves,
    /// The time in which a node's symptoms may come of the latest takeover.
    cool_down: Range<SteadyTime>,
    progress: Trails,
    hung_shards: HungShards,
    next_stop: SteadyTime,
    capacities: Capacities,
    overload: Overload,
    tap_monitor: TapMonitor,
    /// How far all live taps have captured, if that is known.
    captured: Option<CaptureTime>,
}

impl Controller {
    pub fn new(me: NodeId, tuning: &Tuning) -> Controller {
        Controller {
            me,
            failure_timeout: tuning.failure_timeout,
            commit_interval: tuning.commit_interval,
            voters: Vec::new(),
            leadership: Leadership::default(),
            capacities: Capacities::default(),
            overload: Overload::default(),
            tap_monitor: TapMonitor::default(),
            captured: None,
            awake_since: SteadyTime::ZERO,
            leading_since: None,
            nodes: BTreeMap::new(),
            placed_version: 0,
            next_placement: SteadyTime::ZERO,
            next_give_up: SteadyTime::ZERO,
            moves: Moves::default(),
            cool_down: SteadyTime::ZERO..SteadyTime::ZERO,
            progress: Trails::default(),
            hung_shards: HungShards::default(),
            next_stop: SteadyTime::ZERO,
        }
    }

    /// Forgets all reports after a start or a pause. Silence while this node was not running says nothing about the others.
    pub fn wake(&mut self, paused_at: SteadyTime, now: SteadyTime) {
        let ran = (paused_at < now).then(|| paused_at - self.awake_since);
        (self.awake_since, self.leading_since, self.leadership) = (now, None, Leadership::after_pause(ran));
        self.nodes.clear();
    }

    pub fn handle_report(&mut self, from: NodeId, report: Report, now: SteadyTime) {
        if let Some(step) = report.long_step.as_ref().filter(|step| step.hangs) {
            self.hung_shards.handle_hang(from, step);
        }
        self.nodes.entry(from).or_default().handle_report(report, self.leading_since, now);
    }

    pub fn fresh_report(&self, node: NodeId, now: SteadyTime) -> Option<&Report> {
        self.nodes.get(&node)?.fresh_report(now, self.failure_timeout)
    }

    /// The nodes whose reports arrive at the moment.
    pub fn heard_nodes(&self, now: SteadyTime) -> Vec<NodeId> {
        let heard = self.nodes.iter().filter(|(_, monitor)| monitor.fresh_report(now, HEARD).is_some());
        heard.map(|(&node, _)| node).collect()
    }

    /// Whether most voters' reports arrive. If they do not, this node may itself be the one that is cut off.
    pub fn hears_quorum(&self, now: SteadyTime) -> bool {
        self.most_voters(|voter| voter.fresh_report(now, self.failure_timeout).is_some())
    }

    fn most_voters(&self, test: impl Fn(&NodeMonitor) -> bool) -> bool {
        self.voters.iter().filter(|node| self.nodes.get(node).is_some_and(&test)).count() * 2
            > self.voters.len()
    }

    pub fn tick(&mut self, cluster: &ClusterState, leading: bool, now: SteadyTime) -> Vec<Command> {
        // A bad link also makes the leader change, and the next one must know of the node's probation.
        let counts = cluster.shard_counts();
        for (node, member) in cluster.nodes() {
            if let Some(monitor) = self.nodes.get_mut(&node) {
                monitor.follow(member.epoch, counts[node.index()] > 0, now);
            }
        }
        let stop = self.hung_shards.review(cluster);
        let hears_quorum = self.hears_quorum(now);
        if leading {
            self.leadership.handle_hearing(hears_quorum, now);
            let reports = self.voters.iter().filter_map(|&node| self.fresh_report(node, now));
            let latest = reports.map(|report| report.state_version).max().unwrap_or(0);
            self.leadership.handle_versions(cluster.version, latest, now);
            let publishes = |node| self.fresh_report(node, now).is_some_and(|report| report.publishes);
            let heard = self.heard_nodes(now);
            let hears_all = |report: &Report| heard.iter().all(|node| report.hears.contains(node));
            let is_heir =
                |&node: &NodeId| publishes(node) && self.fresh_report(node, now).is_some_and(hears_all);
            let heir = self.voters.iter().copied().filter(|_| !publishes(self.me)).find(is_heir);
            self.leadership.handle_sink(heir, now);
            if self.voters.len() > 1 {
                self.leadership.review_pauses(now);
            }
        } else {
            self.leadership = Leadership::default();
        }
        let leading = leading && hears_quorum;
        self.leading_since = leading.then(|| self.leading_since.unwrap_or(now));
        let Some(leading_since) = self.leading_since else {
            self.nodes.values_mut().for_each(NodeMonitor::forget_symptoms);
            self.tap_monitor.forget_missed();
            (self.moves, self.capacities) = Default::default();
            // A slow leader may be replaced before it is fenced, and the next must know what it has lost.
            let report_of = |node| self.nodes.get(&node)?.fresh_report(now, self.failure_timeout);
            if self.voters.contains(&self.me) {
                self.progress.review(cluster, report_of, |_| true, STALL, now);
            }
            return Vec::new();
        };
        // Just after a partition has healed, some reports are still on their way.
        if now < leading_since + HEARTBEAT {
            return Vec::new();
        }
        let timeout = self.failure_timeout;
        let report_of = |node| Some((node, self.nodes.get(&node)?.fresh_report(now, timeout)?));
        let reports: Vec<_> = cluster.nodes().filter_map(|(node, _)| report_of(node)).collect();
        let findings = self.tap_monitor.review(cluster, &reports, timeout, now);
        let TapFindings { give_ups, mut cut_off, has_room, excuses } = findings;
        cut_off.extend(newcomers::cut_off(cluster, &reports, timeout));
        let ratings = self.capacities.review(cluster, &reports, now);
        let room = match capacity::typical_room(&reports) {
            LinkRoom::Tight if self.backlog() > Micros::ZERO => LinkRoom::Full,
            room => room,
        };
        self.moves.set_room(room, now);
        let mut commands = Vec::new();
        if let Some(stop) = stop.filter(|_| now >= self.next_stop) {
            self.next_stop = now + RETRY;
            commands.push(stop);
        }
        if !give_ups.is_empty() && now >= self.next_give_up {
            self.next_give_up = now + HEARTBEAT;
            commands.push(Command::Taps { seen_version: cluster.version, changes: give_ups });
        }

        let mut health = self.assess(cluster, &cut_off, has_room, &excuses, now - leading_since, now);
        let silent = self.silent_nodes(cluster, now);
        let defers = self.leadership.defers_to(self.better_leader(cluster, &silent, now), now);
        // When this node stops getting reports, some are overdue a moment before the voters' are. And only
        // a report from so much later can show that a voter still hears the node.
        let is_unproven = |since: SteadyTime| !self.most_voters(|voter| voter.heard_at() > since + HEARSAY);
        for &(node, _) in silent.iter().filter(|&&(_, since)| defers || is_unproven(since)) {
            health[node.index()] = Health::Suspect;
        }
        let is_absent = |(node, _): (NodeId, _)| health[node.index()] < Health::Healthy;
        let is_new_cluster = cluster.shard(ShardId(0)).owner.is_none();
        let awaits_nodes =
            is_new_cluster && now < leading_since + STARTUP_WAIT && cluster.nodes().any(is_absent);
        if !awaits_nodes {
            commands.extend(self.place(cluster, &health, ratings, now));
        }
        commands
    }

    /// Defers or pauses shards, or lets some return. Every voter watches the load, so that a new leader need not begin afresh.
    pub(crate) fn review_load(
        &mut self,
        cluster: &ClusterState,
        feeds: Option<Feeds>,
        now: SteadyTime,
    ) -> Option<Command> {
        self.captured = feeds.map(|feeds| feeds.captured);
        let report_of = |(node, _)| self.nodes.get(&node)?.fresh_report(now, self.failure_timeout);
        let reports: Vec<_> = cluster.nodes().filter_map(report_of).collect();
        self.overload.review(cluster, feeds, &reports, now).filter(|_| self.leading_since.is_some())
    }

    pub fn poll_step_down(&mut self) -> Option<StepDown> {
        self.leadership.request.take()
    }

    /// The nodes that are up, but have sent no report for the failure timeout, each with the start of its silence.
    fn silent_nodes(&self, cluster: &ClusterState, now: SteadyTime) -> Vec<(NodeId, SteadyTime)> {
        let up = cluster.nodes().filter(|(_, member)| member.up);
        let silences = up.map(|(node, _)| (node, self.nodes[&node].silent_since(self.awake_since)));
        silences.filter(|&(_, since)| now >= since + self.failure_timeout).collect()
    }

    /// By how much most nodes' commits are more than a little behind the live taps.
    fn backlog(&self) -> Micros {
        let behind = self.captured.map_or(Micros::ZERO, |captured| self.progress.typical_backlog(captured));
        behind.saturating_sub(PUNCTUAL)
    }

    /// The nodes' commit intervals differ while a change is rolled out.
    fn longest_interval(&self, now: SteadyTime) -> Micros {
        let reports = self.nodes.keys().filter_map(|&node| self.fresh_report(node, now));
        reports.map(|report| report.commit_interval).fold(self.commit_interval, Micros::max)
    }

    /// A voter that would have fewer nodes to fence.
    fn better_leader(
        &self,
        cluster: &ClusterState,
        silent: &[(NodeId, SteadyTime)],
        now: SteadyTime,
    ) -> Option<NodeId> {
        let mut heard = self.heard_nodes(now);
        // A leader whose link loses other nodes' reports loses its own too, so the voter need not hear those.
        heard.retain(|node| {
            *node != self.me && cluster.members.get(node.index()).is_some_and(|member| member.up)
        });
        let hears_more = |voter: &NodeId| {
            let report = self.fresh_report(*voter, now);
            report.is_some_and(|report| {
                leadership::hears_more(report, self.nodes[voter].heard_at(), &heard, silent)
            })
        };
        self.voters.iter().copied().filter(|_| !silent.is_empty()).find(hears_more)
    }

    /// Fences the nodes that are gone, changes ratings and moves shards, unless that was asked for a moment ago.
    fn place(
        &mut self,
        cluster: &ClusterState,
        health: &[Health],
        ratings: Vec<(NodeId, u8)>,
        now: SteadyTime,
    ) -> Option<Command> {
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
        let command = if fence.is_empty() && !ratings.is_empty() {
            for &(node, capacity) in &ratings {
                tracing::info!(
                    "node {} can carry {capacity}% of a full share of the shards",
                    cluster.member(node).spec.name
                );
            }
            Command::Rate { placed_version, capacities: ratings }
        } else {
            let shards = placement::plan(cluster, health, &mut self.moves, now);
            if fence.is_empty() && shards.is_empty() {
                return None;
            }
            Command::Place { placed_version, fence, shards }
        };
        (self.placed_version, self.next_placement) = (placed_version, now + RETRY);
        Some(command)
    }

    fn assess(
        &mut self,
        cluster: &ClusterState,
        cut_off: &BTreeSet<NodeId>,
        has_room: bool,
        excuses: &BTreeSet<TapId>,
        leading_for: Micros,
        now: SteadyTime,
    ) -> Vec<Health> {
        let counts = cluster.shard_counts();
        let owners = cluster.nodes().filter(|&(node, _)| counts[node.index()] > 0);
        let heard = owners.filter(|&(node, _)| self.fresh_report(node, now).is_some());
        let heard: Vec<_> = heard.map(|(node, _)| &self.nodes[&node]).collect();
        let least = STALL + self.backlog().min(MOST_EXCUSED);
        let limit = |longest: fn(&NodeMonitor, SteadyTime) -> Micros| {
            let mut usual: Vec<_> = heard.iter().map(|monitor| longest(monitor, now)).collect();
            usual.sort_unstable();
            // The lower median, so that one of two nodes can stall.
            let usual = usual.get(usual.len().saturating_sub(1) / 2).copied().unwrap_or(Micros::ZERO);
            // Whatever has caused an election may have held commits up too.
            if leading_for > 2 * SECOND { least.max(STALL_FACTOR * usual) } else { Micros::MAX }
        };
        // Copies need no leader. So a slow leader, which slows all commits, excuses no slow copy, not even its own.
        let (stall, store_stall) = (limit(NodeMonitor::longest_commit), limit(NodeMonitor::longest_store));
        // What a stored commit took before this term was spent waiting for a leader.
        let has_stalled =
            |report: &Report| report.commit_age.min(leading_for) > stall || report.unstored > store_stall;

        let report_of = |node| self.nodes.get(&node)?.fresh_report(now, self.failure_timeout);
        // Nodes that go by the clock commit up to an interval apart.
        let limit = stall.max(2 * self.longest_interval(now));
        let Stragglers { standing, mut outpaced } =
            self.progress.review(cluster, report_of, |tap| excuses.contains(&tap), limit, now);
        let current = |(node, member): (NodeId, &Member)| {
            Some((node, report_of(node).filter(|report| report.epoch == Some(member.epoch))?))
        };
        outpaced.retain(|&node| {
            // Another node would need as long for one batch that takes most of that time.
            let step = report_of(node).and_then(|report| report.long_step.as_ref());
            step.is_none_or(|step| step.taken < limit / 2)
                && Headroom { cluster, reports: &Vec::from_iter(cluster.nodes().filter_map(current)) }
                    .can_relieve(node)
        });

        let mut health = vec![Health::Gone; cluster.members.len()];
        let (mut failing, mut crashing) = (Vec::new(), Vec::new());
        for (node, member) in cluster.nodes() {
            let index = node.index();
            let monitor = self.nodes.entry(node).or_default();
            let was_owner_in =
                std::mem::replace(&mut monitor.owner_in, (counts[index] > 0).then_some(member.epoch));
            if counts[index] == 0 && was_owner_in.is_some_and(|epoch| epoch != member.epoch) {
                // No symptom shows sooner than this, so a node that fails until then had failed before.
                if now >= self.cool_down.end {
                    self.cool_down.start = now + self.failure_timeout + CUT_OFF;
                }
                self.cool_down.end = now + COOL_DOWN;
            }
            if !member.up {
                monitor.down_at = now;
            }
            let is_silent = now >= monitor.silent_since(self.awake_since) + self.failure_timeout;
            let report = monitor.fresh_report(now, self.failure_timeout);
            let booted = report.is_some_and(|report| report.epoch == Some(member.epoch));
            let symptoms = Symptoms {
                gone: !member.up || is_silent,
                booted,
                cut_off: cut_off.contains(&node),
                out_of_date: member.up
                    && report.is_some_and(|report| !booted || report.shards != counts[index]),
                // One that comes back from a partition still reports the commit that was cut short.
                slow: outpaced.contains(&node)
                    || (!report.is_some_and(|report| report.is_working)
                        && (standing.contains(&node) || (booted && report.is_some_and(has_stalled)))),
            };
            let diagnosis = monitor.diagnose(symptoms, now);
            health[index] = diagnosis.health;
            if counts[index] > 0 && diagnosis.health > Health::Gone {
                failing.extend(diagnosis.failing.then_some(index));
                crashing.extend(diagnosis.crashing.then_some(index));
            }
        }
        // While a tap is away, no silence shows which nodes it cannot reach. As owners, those could outvote the rest.
        for (node, _) in cluster.nodes().filter(|(_, member)| !member.admitted) {
            health[node.index()] = health[node.index()].min(Health::Suspect);
        }
        let well = placement::heirs(cluster, &health).len();
        // The caution below is for fear of overloading the others.
        let is_spare = |node: &NodeId| well > 0 && failing.contains(&node.index());
        let relieved = cut_off.iter().filter(|_| has_room).chain(outpaced.first());
        relieved.copied().filter(is_spare).for_each(|node| health[node.index()] = Health::Gone);
        if self.cool_down.contains(&now) {
            failing.clear();
        }
        failing.extend(crashing);
        failing.sort_unstable();
        failing.dedup();
        // Where most nodes fail, the few others may not carry their load, and are given it a node at a time.
        if failing.len() > well {
            failing.truncate(usize::from(well > 0 && now >= self.cool_down.end));
        }
        failing.into_iter().for_each(|index| health[index] = Health::Gone);
        health
    }
}
