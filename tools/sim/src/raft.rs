//! What Raft offers the nodes: one log, which grows while a leader has a majority.
//!
//! Proposals are lost, repeated and overtaken, each node's view lags, and a deposed leader goes on
//! believing in itself for a while. That Raft keeps its own promises is tested with the consensus crate.

use std::sync::Arc;

use crosstap_cluster::node::Input;
use crosstap_cluster::state::Command;
use crosstap_protocol::admin::{Admin, AdminCommand};
use crosstap_protocol::ids::NodeId;
use crosstap_timing::{MILLISECOND, Micros, SECOND};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::Violation;
use crate::network::Party;
use crate::parts::event::Event;
use crate::time::RandomTimes;
use crate::world::World;

/// A node goes on naming a leader for this long after it last heard from it.
const LEADER_MEMORY: Micros = Micros::from_millis(1100);

impl World<'_> {
    pub fn is_running(&self, node: usize) -> bool {
        self.hosts[node].powered && self.now >= self.hosts[node].paused_until
    }

    fn is_awake(&self, node: usize) -> bool {
        self.is_running(node) && self.hosts[node].is_in_raft
    }

    /// Whether `a`'s calls to `b` are answered.
    fn calls(&self, a: usize, b: usize) -> bool {
        self.is_awake(a)
            && self.is_awake(b)
            && self.network.calls(a, b)
            && self.network.reaches(Party::Node(b), Party::Node(a))
    }

    fn has_majority(&self, node: usize) -> bool {
        let voters = self.scenario.voters();
        (0..voters).filter(|&voter| self.calls(node, voter)).count() * 2 > voters
    }

    /// The leader, if it can commit and `node` can hear it.
    pub fn leader_for(&self, node: usize) -> Option<usize> {
        self.raft.leader.filter(|&leader| self.raft.election.is_none() && self.calls(leader, node))
    }

    pub fn step_raft(&mut self) {
        if self.raft.leader.is_some_and(|leader| self.has_majority(leader)) {
            self.raft.election = None;
        } else if self.now
            >= *self.raft.election.get_or_insert(self.now + self.rng.random_duration(SECOND..2 * SECOND))
        {
            let candidates: Vec<_> =
                (0..self.scenario.voters()).filter(|&node| self.has_majority(node)).collect();
            self.raft.leader = candidates.choose(&mut self.rng).copied();
            self.raft.election = self.raft.leader.is_none().then_some(self.now + SECOND / 2);
            self.trace(format_args!("the leader is {:?}", self.raft.leader));
        }
        for node in 0..self.hosts.len() {
            let (leader, now, cluster) = (self.leader_for(node), self.now, self.raft.cluster.clone());
            let delay = leader
                .map_or(Micros::ZERO, |leader| self.network.delay(Party::Node(leader), Party::Node(node)));
            let host = &mut self.hosts[node];
            if leader.is_some() {
                host.disk.log = Some(cluster.clone());
            }
            let Some(process) = &mut host.process else { continue };
            if leader.is_some() {
                process.leader_heard = now;
                if cluster.version > std::mem::replace(&mut process.state_version, cluster.version) {
                    process.state_due = process.state_due.max(now + 2 * delay + host.disk.delay / 4);
                    if host.disk.log_interval > Micros::ZERO && leader != Some(node) {
                        process.state_due = process.state_due.ceil(host.disk.log_interval);
                    }
                    process.post(process.state_due, Input::ClusterState(cluster));
                }
            }
            let named = leader.or(process.leader.filter(|_| now < process.leader_heard + LEADER_MEMORY));
            if named != std::mem::replace(&mut process.leader, named) {
                process
                    .post(process.state_due.max(now), Input::Leader(named.map(|node| NodeId(node as u16))));
            }
        }
    }

    pub fn propose(&mut self, node: usize, command: Command) {
        self.raft.proposals += 1;
        if let Some(wait) = self.raft.leader.and_then(|leader| self.stutter_left(leader)) {
            return self.schedule(wait, Event::Append(command));
        }
        let Some(leader) = self.leader_for(node).filter(|&leader| self.calls(node, leader)) else { return };
        let delay = self.network.delay(Party::Node(node), Party::Node(leader))
            + self.rng.random_duration(Micros::ZERO..50 * MILLISECOND);
        if self.rng.random_bool(0.03) {
            let much_later = self.rng.random_duration(Micros::ZERO..5 * SECOND);
            self.schedule(much_later, Event::Append(command.clone()));
        }
        self.repeat_later(&command);
        if self.rng.random_bool(0.99) {
            self.schedule(delay, Event::Append(command));
        }
    }

    pub fn repeat_later(&mut self, command: &Command) {
        for delay in self.repeats.delays(command) {
            self.schedule(delay, Event::Append(command.clone()));
        }
    }

    pub fn append(&mut self, command: &Command) {
        if self.raft.election.is_some() || self.raft.is_stalled {
            return;
        }
        self.violation = self.violation.take().or(self.repeats.check(&self.raft.cluster, command).err());
        match command {
            Command::Advance { commits, .. } => commits.iter().for_each(|commit| {
                let reached = commit.shards.iter().map(|shard| shard.delta.position).min();
                let behind_s = reached
                    .map_or(0.0, |time| self.capture_time(self.now).saturating_since(time).as_secs_f64());
                self.trace(format_args!(
                    "{:?} of {} shards, {behind_s:.1} s behind",
                    commit.id,
                    commit.shards.len()
                ))
            }),
            Command::Copied { .. } => {}
            _ => self.trace(format_args!("{command:?}")),
        }
        self.figures.log_entries += 1;
        self.figures.log_bytes += crosstap_protocol::messages::encode(command).len() as u64;
        let (taps, sequence) = (self.raft.cluster.taps.clone(), self.raft.cluster.admin_log.next_sequence());
        Arc::make_mut(&mut self.raft.cluster).apply(command);
        if let Some(leader) = self.raft.leader {
            self.hosts[leader].disk.log = Some(self.raft.cluster.clone());
        }
        self.ends.follow(&self.raft.cluster);
        let passed = self.raft.cluster.highest_position();
        self.tap_disks.iter_mut().for_each(|disk| disk.passed = passed);
        for file in command.commits().iter().flat_map(|commit| &commit.files) {
            if self.raft.cluster.object(file.object.id).is_some() {
                self.raft.changes_before.entry(file.path.clone()).or_insert(self.changes.len());
            }
        }
        match command {
            Command::Taps { .. } => {
                self.note_give_ups(&taps);
                let is_apart = crate::check::recordings_stay_apart(&taps, &self.raft.cluster);
                self.violation = self.violation.take().or(is_apart.err());
            }
            Command::Place { fence, .. } if !fence.is_empty() && self.scenario.spares_nodes => {
                self.violation = Some(Violation::NeedlessFence(format!("{fence:?} at {:?}", self.now)))
            }
            Command::Pause { .. } => self.violation = self.violation.take().or(self.note_pauses().err()),
            Command::Admin(AdminCommand { sequence: own, change: Admin::Set(change), .. })
                if *own == sequence =>
            {
                self.note_change(*change)
            }
            _ => {}
        }
        if matches!(command, Command::Admin(_)) {
            self.declarations.follow_order(&taps, &self.raft.cluster);
        }
    }
}
