//! Everything that is simulated, and the clock that moves it.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use crosstap_cluster::node::LinkId;
use crosstap_cluster::state::ClusterState;
use crosstap_protocol::admin::{Admin, NodeSpec};
use crosstap_protocol::ids::NodeId;
use crosstap_timing::{CaptureTime, MILLISECOND, Micros, SECOND, SteadyTime};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::Violation;
use crate::ends::Ends;
use crate::network::{Network, Party};
use crate::parts::agent::Agent;
use crate::parts::event::Event;
use crate::parts::history::{AppliedChange, Declarations, GiveUp};
use crate::parts::host::{Bug, Host};
use crate::parts::raft::Raft;
use crate::parts::sink::{FIRST_SINK, Places, SinkLink};
use crate::parts::tap_disk::TapDisk;
use crate::pauses::Pauses;
use crate::processor::{LateStep, Speed};
use crate::repeats::Repeats;
use crate::scenario::{Fault, Kind, Scenario};
use crate::time::{QUANTUM, RETIRE_THE_DEAD, RandomTimes, TRAFFIC_STARTS, at};
use crate::workload::Workload;

/// Every fault is over long before this.
const GIVE_UP: SteadyTime = at(300);

pub struct World<'a> {
    pub scenario: &'a Scenario,
    pub workload: &'a Workload,
    tracing: bool,
    pub rng: StdRng,
    pub now: SteadyTime,
    events: BTreeMap<(SteadyTime, u64), Event>,
    scheduled: u64,
    pub network: Network,
    pub raft: Raft,
    pub repeats: Repeats,
    /// The first that was found while the run went on.
    pub violation: Option<Violation>,
    /// One more than the scenario starts with, which may join.
    pub hosts: Vec<Host>,
    /// Every agent that has run.
    pub agents: Vec<Agent>,
    /// The faults so far, each with the node that it hit.
    pub begun: Vec<Fault>,
    /// When no node was running, in order.
    pub blackouts: Vec<Range<SteadyTime>>,
    /// By tap and the end of a blackout, when its first heartbeat after that reached a node.
    pub heard_again: BTreeMap<(usize, SteadyTime), SteadyTime>,
    pub tap_lag: Vec<Micros>,
    pub tap_disks: Vec<TapDisk>,
    /// By tap, the id of the file that its next agent would read.
    pub feeds: Vec<u64>,
    pub declarations: Declarations,
    pub ends: Ends,
    pub late_steps: Vec<LateStep>,
    /// The operator has given up state or files with packets from before this capture time.
    pub abandoned_before: CaptureTime,
    /// The agent and the line of each open link.
    pub links: BTreeMap<LinkId, (usize, usize)>,
    pub last_link: LinkId,
    pub orders: Vec<Admin>,
    pub changes: Vec<AppliedChange>,
    pub give_ups: Vec<GiveUp>,
    /// By tap, when its latest feed was registered.
    pub registered: Vec<SteadyTime>,
    pub missing_from_new_runs: Vec<crate::gaps::Gap>,
    /// Each file, with the time at which it first arrived. The operator copies them along as soon as the sink is moved.
    pub sink: BTreeMap<String, (Bytes, SteadyTime)>,
    pub sink_down_until: SteadyTime,
    pub sink_link: SinkLink,
    pub places: Places,
    pub bug: Option<Bug>,
    pub pauses: Pauses,
    pub figures: Figures,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Figures {
    pub simulated: Micros,
    pub records: usize,
    pub partial_records: usize,
    pub resumed_records: usize,
    /// Whether nothing was missing, so that every row of the summaries was compared.
    pub is_whole: bool,
    pub worst_delay: Micros,
    /// The longest time for which some shard had no running owner.
    pub longest_failover: Micros,
    pub log_entries: u64,
    pub log_bytes: u64,
    pub reports: u64,
    /// In both directions.
    pub tap_messages: u64,
    pub tap_bytes: u64,
    /// From one node to another.
    pub stored_bytes: u64,
    pub fetched_bytes: u64,
}

impl<'a> World<'a> {
    pub fn new(scenario: &'a Scenario, workload: &'a Workload, tracing: bool) -> World<'a> {
        let speed = Speed::busy(scenario, scenario.busy_percent);
        let mut world = World {
            scenario,
            workload,
            tracing,
            rng: StdRng::seed_from_u64(!scenario.seed),
            now: SteadyTime::ZERO,
            events: BTreeMap::new(),
            scheduled: 0,
            network: Network {
                sites: scenario.sites,
                distance: 20 * MILLISECOND,
                cuts: Vec::new(),
                tap_delay: Micros::ZERO,
            },
            raft: Raft::new(ClusterState::genesis(
                scenario.layout,
                scenario.rules.into(),
                Vec::new(),
                Vec::new(),
            )),
            hosts: (0..=scenario.nodes)
                .map(|node| Host { powered: node < scenario.nodes, speed, ..Host::default() })
                .collect(),
            repeats: Repeats::new(scenario.seed),
            violation: None,
            agents: Vec::new(),
            begun: Vec::new(),
            blackouts: Vec::new(),
            heard_again: BTreeMap::new(),
            tap_disks: vec![TapDisk::default(); scenario.taps],
            tap_lag: vec![Micros::ZERO; scenario.taps],
            feeds: vec![1; scenario.taps],
            declarations: Declarations::default(),
            ends: Ends::default(),
            late_steps: Vec::new(),
            abandoned_before: CaptureTime::ZERO,
            links: BTreeMap::new(),
            last_link: 0,
            orders: Vec::new(),
            changes: Vec::new(),
            give_ups: Vec::new(),
            missing_from_new_runs: Vec::new(),
            registered: vec![SteadyTime::ZERO; scenario.taps],
            sink: BTreeMap::new(),
            sink_down_until: SteadyTime::ZERO,
            sink_link: SinkLink::default(),
            places: Places::default(),
            bug: None,
            pauses: Pauses::default(),
            figures: Figures::default(),
        };
        let declared = (0..scenario.taps).filter(|&tap| !scenario.has_fault(tap, Kind::TapAdded));
        let taps = declared.clone().map(|tap| world.tap_spec(tap));
        let nodes = (0..scenario.nodes).map(|node| world.spec(node));
        world.raft = Raft::new(ClusterState::genesis(
            scenario.layout,
            scenario.rules.into(),
            nodes.collect(),
            taps.collect(),
        ));
        Arc::make_mut(&mut world.raft.cluster).copies.count = scenario.copies;
        world.declarations = Declarations::of_founding(world.raft.cluster.taps.len());
        let sink = Arc::make_mut(&mut Arc::make_mut(&mut world.raft.cluster).sink);
        (0..=scenario.nodes).for_each(|node| sink.note_address(sink.id(), &node.to_string(), FIRST_SINK));
        for tap in declared.filter(|&tap| !scenario.has_fault(tap, Kind::TapAbsent)) {
            let start = world.rng.random_instant(TRAFFIC_STARTS - SECOND..TRAFFIC_STARTS + SECOND);
            world.schedule(start.since_zero(), Event::StartAgent(tap));
        }
        scenario.faults.iter().for_each(|&fault| world.schedule(fault.at.since_zero(), Event::Begin(fault)));
        scenario
            .changes
            .iter()
            .for_each(|&(at, change)| world.schedule(at.since_zero(), Event::Order(Admin::Set(change))));
        world.hosts[0].ticket.set(Some(Micros::ZERO));
        world.step_boots();
        assert!(world.raft.is_founded, "new disks, a new sink and a ticket found no cluster");
        world
    }

    pub fn spec(&self, node: usize) -> NodeSpec {
        NodeSpec {
            name: node.to_string(),
            site: self.network.site(Party::Node(node)).to_string(),
            address: node.to_string(),
            voter: node < self.scenario.voters(),
        }
    }

    pub fn capture_time(&self, now: SteadyTime) -> CaptureTime {
        self.workload.start.saturating_add_signed(now.signed_since(TRAFFIC_STARTS))
    }

    pub fn schedule(&mut self, delay: Micros, event: Event) {
        self.scheduled += 1;
        self.events.insert((self.now + delay, self.scheduled), event);
    }

    pub fn trace(&self, what: fmt::Arguments) {
        if self.tracing {
            println!("{:8.3} {what}", self.now.since_zero().as_secs_f64());
        }
    }

    /// Runs until every agent has exited and the cluster has exported everything.
    pub fn run(&mut self) -> Result<(), Violation> {
        self.run_until(SteadyTime::MAX)
    }

    pub fn run_until(&mut self, until: SteadyTime) -> Result<(), Violation> {
        let mut owned = None;
        // Recorded traffic stands still until a dead tap is retired.
        let waits = (0..self.scenario.taps).any(|tap| self.scenario.kills_for_good(tap));
        let overload =
            if self.pauses.are_allowed { self.workload.end - self.workload.start } else { Micros::ZERO };
        let give_up = GIVE_UP + overload + if waits { RETIRE_THE_DEAD.since_zero() } else { Micros::ZERO };
        while !self.is_finished() && self.now < until {
            if self.now > give_up {
                let cluster = &self.raft.cluster;
                self.trace(format_args!("{cluster:#?}"));
                return Err(Violation::Stuck(format!(
                    "committed up to {}",
                    cluster.lowest_position().as_micros()
                )));
            }
            self.now += QUANTUM;
            self.step_raft();
            self.step_links();
            (0..self.hosts.len()).for_each(|node| self.step_reads(node));
            while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= self.now) {
                let event = entry.remove();
                self.happen(event)?;
            }
            self.step_boots();
            self.step_sink_link(QUANTUM);
            self.step_operator();
            (0..self.agents.len()).for_each(|agent| self.step_agent(agent));
            (0..self.hosts.len()).for_each(|node| self.step_host(node));
            self.note_blackout();
            self.violation.take().map_or(Ok(()), Err)?;
            if self.scenario.live && self.scenario.recorded_tap.is_none() && self.now.is_multiple_of(SECOND) {
                self.time_is_not_ahead()?;
            }
            if self.now.is_multiple_of(4 * SECOND) {
                for host in &mut self.hosts {
                    host.backups.push_back(host.disk.clone());
                    host.backups.drain(..host.backups.len().saturating_sub(2));
                }
            }
            let is_running = |node: NodeId| self.hosts[node.index()].process.is_some();
            if self.raft.cluster.shards().all(|(_, shard)| shard.owner.is_some_and(is_running)) {
                let unowned = self.now - owned.replace(self.now).unwrap_or(self.now);
                self.figures.longest_failover = self.figures.longest_failover.max(unowned);
            }
        }
        self.figures.simulated = self.now.since_zero();
        Ok(())
    }

    /// Runs through `span`, and returns the longest time in it for which the slowest shard's commits stood still.
    #[cfg(test)]
    pub fn longest_stop(&mut self, span: Range<SteadyTime>) -> Micros {
        let (mut moved, mut longest) = ((CaptureTime::ZERO, SteadyTime::ZERO), Micros::ZERO);
        for time in span.start.steps_until(span.end, 50 * MILLISECOND) {
            self.run_until(time).unwrap();
            if self.raft.cluster.lowest_position() > moved.0 {
                moved = (self.raft.cluster.lowest_position(), time);
            }
            longest = longest.max(time - moved.1);
        }
        longest
    }

    fn note_blackout(&mut self) {
        if self.hosts.iter().all(|host| host.process.is_none()) {
            let going_on = self.blackouts.pop_if(|blackout| blackout.end == self.now);
            let from = going_on.map_or(self.now, |blackout| blackout.start);
            self.blackouts.push(from..self.now + QUANTUM);
        }
    }

    fn is_finished(&self) -> bool {
        !self.agents.is_empty()
            && self.agents.iter().all(|agent| agent.buffer.is_none())
            && self.raft.cluster.is_finished()
    }

    fn happen(&mut self, event: Event) -> Result<(), Violation> {
        match event {
            Event::Begin(fault) => self.begin(fault),
            Event::End(fault) => self.end(fault),
            Event::StartAgent(tap) => self.start_agent(tap),
            Event::Order(order) => self.orders.push(order),
            Event::Append(command) => self.append(&command),
            Event::Sync(call, objects) => self.sync(call, objects),
            Event::AnswerStore(call) => self.answer_store(call),
            Event::Read(call, key) => self.start_read(call, key),
            Event::Post(to, input) => self.post(to, Micros::ZERO, *input),
            Event::Exit(node) => self.kill(node),
            Event::Upload(upload) => self.finish_upload(upload)?,
        }
        Ok(())
    }
}
