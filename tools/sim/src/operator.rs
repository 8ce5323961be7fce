//! The operator, who gives orders and clears up what the cluster cannot decide by itself.

use crosstap_cluster::state::Command;
use crosstap_protocol::admin::{Admin, AdminCommand, TapSpec};
use crosstap_protocol::status::Status;
use crosstap_timing::{Micros, SECOND, SteadyTime};

use crate::parts::event::Event;
use crate::scenario::Kind;
use crate::time::RETIRE_THE_DEAD;
use crate::world::World;

const LOOK_FOR_LOSSES: Micros = Micros::from_secs(20);

impl World<'_> {
    /// The next order goes in when it can. A node is retired only once it is drained.
    pub fn step_operator(&mut self) {
        let cluster = self.raft.cluster.clone();
        let Some(leader) = self.raft.leader.filter(|&leader| self.leader_for(leader).is_some()) else {
            return;
        };
        if self.now.is_multiple_of(LOOK_FOR_LOSSES) {
            self.abandon_losses(leader);
            self.admit_beside_the_dead(leader);
            self.retire_the_dead();
        }
        let dated = |order: &Admin| match &self.hosts[leader].process {
            Some(process) => {
                (!process.node.is_too_soon_to_date(order)).then(|| process.node.dated(order.clone()))
            }
            None => Some(order.clone()).filter(|order| !matches!(order, Admin::RetireTap(_))),
        };
        let next = self.orders.iter().enumerate().position(|(index, order)| match order {
            Admin::AddTaps(_) | Admin::RetireTap(_) => cluster.refusal_reason(order).is_none(),
            Admin::Set(_) => true,
            _ if index > 0 => false,
            Admin::RetireNode(name) => self.hosts[leader].process.as_ref().is_some_and(|process| {
                process.node.status().nodes.iter().any(|node| node.name == *name && node.drained)
            }),
            _ => true,
        });
        let Some((index, order)) = next.and_then(|index| Some((index, dated(&self.orders[index])?))) else {
            return;
        };
        if let Admin::MoveSink { address, .. } = &order
            && self.prepare_move(leader, address).is_err()
        {
            return;
        }
        self.orders.remove(index);
        if let Admin::AddTaps(specs) = &order {
            let tap = self.workload.tap_names.iter().position(|name| *name == specs[0].name);
            let tap = tap.expect("orders name the workload's taps");
            self.feeds[tap] += 1;
            self.schedule(SECOND, Event::StartAgent(tap));
        }
        self.give(order);
    }

    fn give(&mut self, change: Admin) {
        let sequence = self.raft.cluster.admin_log.next_sequence();
        let command = Command::Admin(AdminCommand { sequence, id: sequence, change });
        self.append(&command);
        self.repeat_later(&command);
    }

    pub fn tap_spec(&self, tap: usize) -> TapSpec {
        TapSpec { name: self.workload.tap_names[tap].clone(), site: String::new() }
    }

    fn abandon_losses(&mut self, leader: usize) {
        let is_loss = |kind, at| kind == Kind::BothCopiesLost && at < self.now;
        if !self.scenario.faults.iter().any(|fault| is_loss(fault.kind, fault.at)) {
            return;
        }
        let Some(process) = &self.hosts[leader].process else { return };
        let Status { unreadable_shards: shards, unreadable_files: files, .. } = process.node.status();
        let is_needed = !(shards.is_empty() && files.is_empty());
        let order = Admin::Abandon { shards, files };
        // It is refused until the holders are back, and have said that they lack the data.
        if is_needed && process.node.risk_of(&order, SteadyTime::ZERO).is_none() {
            self.abandoned_before = self.raft.cluster.highest_position();
            self.give(order);
        }
    }

    /// Admits the nodes that wait only for taps whose agents do not run.
    fn admit_beside_the_dead(&mut self, leader: usize) {
        let Some(process) = &self.hosts[leader].process else { return };
        for node in process.node.status().nodes {
            let is_dead = |name: &String| {
                self.raft.cluster.tap_named(name).is_some_and(|tap| !self.has_agent(tap.into()))
            };
            if !node.awaited_taps.is_empty() && node.awaited_taps.iter().all(is_dead) {
                self.give(Admin::AdmitNode(node.name));
            }
        }
    }

    fn has_agent(&self, tap: usize) -> bool {
        self.agents.iter().any(|agent| agent.tap == tap && agent.buffer.is_some())
    }

    fn retire_the_dead(&mut self) {
        if self.now < RETIRE_THE_DEAD {
            return;
        }
        for (id, tap) in self.raft.cluster.clone().taps.iter().enumerate() {
            if self.scenario.kills_for_good(id)
                && !self.has_agent(id)
                && !tap.is_over(self.raft.cluster.lowest_position())
            {
                self.orders.push(Admin::RetireTap(tap.spec.name.clone()));
            }
        }
    }
}
