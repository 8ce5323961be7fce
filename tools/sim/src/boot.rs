//! What a starting node decides before it takes part in Raft: whether to found a cluster, and whether its disk may
//! serve as the only voter's.
//!
//! The decisions are the product's. What several voters do about old and empty disks is left to Raft's model.

use std::cell::Cell;

use crosstap_cluster::sink_identity::founding::{self, FoundingTicket};
use crosstap_cluster::sink_identity::marks;
use crosstap_cluster::state::ClusterState;
use crosstap_protocol::boot::{DiskReport, OnlyVoter, Peer, check_consent};
use crosstap_timing::Micros;

use crate::Violation;
use crate::network::Party;
use crate::parts::sink::{MARKER, Mount, at_once};
use crate::world::World;

struct TicketFile<'a>(&'a Cell<Option<Micros>>);

impl FoundingTicket for TicketFile<'_> {
    fn age(&self) -> Option<Micros> {
        self.0.get()
    }

    fn remove(&self) -> Result<(), String> {
        self.0.take().map(drop).ok_or("there is none".into())
    }
}

impl World<'_> {
    pub fn step_boots(&mut self) {
        for node in 0..self.hosts.len() {
            if self.is_running(node) && !self.hosts[node].is_in_raft {
                self.hosts[node].is_in_raft = self.try_to_enter_raft(node).is_ok();
            }
        }
    }

    /// Or says why the node waits.
    fn try_to_enter_raft(&mut self, me: usize) -> Result<(), String> {
        let answers = |&other: &usize| {
            self.is_running(other)
                && self.network.calls(me, other)
                && self.network.reaches(Party::Node(other), Party::Node(me))
        };
        let heard = Vec::from_iter((0..self.hosts.len()).filter(|other| *other == me || answers(other)));
        let logs = heard.iter().filter_map(|&node| self.hosts[node].disk.log.as_ref());
        let Some(freshest) = logs.max_by_key(|log| log.version).cloned() else {
            return self.found(me, &heard);
        };
        if freshest.peers().iter().any(|peer| peer.voter && peer.name != me.to_string()) {
            return Ok(());
        }
        // This stands for the boot rule's floor, which has a model check of its own.
        let own = self.hosts[me].disk.log.clone().filter(|own| own.version == freshest.version);
        let own = own.ok_or("another node has a fresher Raft log")?;
        self.check_seat(me, &own, &heard)?;
        if own.version < self.raft.cluster.version {
            self.violation = Some(Violation::Forked(format!("node {me} goes on alone from an old log")));
        }
        Ok(())
    }

    fn found(&mut self, me: usize, heard: &[usize]) -> Result<(), String> {
        let (name, names) = (me.to_string(), Vec::from_iter(heard.iter().map(usize::to_string)));
        let disks = heard.iter().zip(&names).map(|(&node, name)| DiskReport {
            name,
            is_empty: self.hosts[node].disk.log.is_none(),
            has_leftovers: !self.hosts[node].disk.packs.is_empty(),
        });
        check_consent(&name, &self.seeds(me), &Vec::from_iter(disks))?;
        // The product asks the file system for this.
        if self.places.mounts.get(&me) == Some(&Mount::Empty) {
            return Err("the sink may be unmounted".into());
        }
        let sink = self.unchecked_sink(me, self.places.configured_for(me));
        let ticket = TicketFile(&self.hosts[me].ticket);
        at_once(founding::prepare(&sink, MARKER, &ticket, self.raft.founding_is_ordered))?;
        at_once(founding::leave_note(&sink, MARKER))?;
        if self.scenario.voters() == 1 {
            at_once(marks::add_voter(&sink, &name))?;
        }
        if std::mem::replace(&mut self.raft.is_founded, true) {
            self.violation = Some(Violation::Forked(format!("node {me} founds a second cluster")));
        }
        self.hosts[me].disk.log = Some(self.raft.cluster.clone());
        Ok(())
    }

    fn check_seat(&self, me: usize, log: &ClusterState, heard: &[usize]) -> Result<(), String> {
        let name = &me.to_string();
        let configured = self.unchecked_sink(me, self.places.configured_for(me));
        let open = |address: &str| Ok(self.unchecked_sink(me, address));
        let marks = at_once(marks::read(name, MARKER, configured, log.sink.as_logged_by(name), open));
        OnlyVoter { name, seeds: &self.seeds(me), peers: &log.peers(), is_new: log.version == 0 }.check_seat(
            marks,
            |name| log.has_retired(name),
            |name| heard.iter().any(|node| node.to_string() == name),
        )
    }

    /// The nodes in this one's configuration file.
    fn seeds(&self, node: usize) -> Vec<Peer> {
        self.hosts[node].old_seeds.clone().unwrap_or_else(|| self.raft.cluster.peers())
    }
}

#[cfg(test)]
mod tests;
