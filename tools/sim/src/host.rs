//! A machine that runs a node: the process, its workers and its disk.

use std::collections::BTreeMap;

use crosstap_cluster::node::{Input, Node, Output};
use crosstap_cluster::object::Object;
use crosstap_cluster::publish::SinkEvent;
use crosstap_cluster::worker::Job;
use crosstap_protocol::clock::HostClock;
use crosstap_protocol::ids::NodeId;
use crosstap_protocol::messages::ToNode;
use crosstap_protocol::status::Membership;
use crosstap_timing::{MILLISECOND, Micros, SteadyTime};
use rand::Rng;

use crate::disk::is_intact;
use crate::network::Party;
use crate::parts::event::{Call, Event, ProcessId, Upload};
use crate::parts::host::{Bug, Host, Process};
use crate::parts::inbound::Stream;
use crate::processor::Threads;
use crate::time::RandomTimes;
use crate::world::World;

const TICK: Micros = Micros::from_millis(50);

impl World<'_> {
    pub fn current_process(&self, node: usize) -> ProcessId {
        ProcessId { node, life: self.hosts[node].life }
    }

    pub fn has_died(&self, process: ProcessId) -> bool {
        self.hosts[process.node].life != process.life
    }

    /// For how long a message to a node that stutters waits in its socket.
    pub fn stutter_left(&self, node: usize) -> Option<Micros> {
        let host = &self.hosts[node];
        (host.stutter.is_some() && self.now < host.paused_until).then(|| host.paused_until - self.now)
    }

    pub fn kill(&mut self, node: usize) {
        let host = &mut self.hosts[node];
        (host.powered, host.process, host.life, host.paused_until) =
            (false, None, host.life + 1, SteadyTime::ZERO);
        host.is_in_raft = false;
    }

    pub fn step_host(&mut self, node: usize) {
        let (current_time, host) = (self.now, &mut self.hosts[node]);
        if let Some(pause) = host.stutter.filter(|_| current_time >= host.paused_until + 2 * TICK) {
            host.paused_until = current_time + pause;
        }
        if !self.hosts[node].powered || current_time < self.hosts[node].paused_until {
            return;
        }
        if self.hosts[node].process.is_none() && self.leader_for(node).is_some() {
            self.boot(node);
        }
        self.step_disk(node);
        let now = self.read_clocks(Party::Node(node));
        let Some(process) = &mut self.hosts[node].process else { return };
        if current_time >= process.next_tick {
            process.next_tick = current_time + TICK;
            let sample = process.clock.sample(now);
            process.post(current_time, Input::Clock(sample));
            process.post(current_time, Input::Tick);
        }
        while let Some(entry) = process.inbox.first_entry().filter(|entry| entry.key().0 <= current_time) {
            process.node.handle(now.steady, entry.remove());
        }
        let outputs: Vec<_> = std::iter::from_fn(|| process.node.poll()).collect();
        outputs.into_iter().for_each(|output| self.carry_out(node, output));
        self.raise_serial(node);
        self.note_moves(node);

        let Host { process, speed, .. } = &mut self.hosts[node];
        let process = process.as_mut().expect("outputs do not kill");
        // Threads get an uneven share of time, so that cuts find them at any point.
        let mut actions: Vec<_> = (0..self.scenario.tuning.workers)
            .map(|_| 2 * self.rng.random_range(0..8) * (1 + self.scenario.taps / 4))
            .collect();
        while actions.iter().any(|&left| left > 0) {
            for (thread, left) in actions.iter_mut().enumerate().filter(|(_, left)| **left > 0) {
                let observe = |shard, step| Bug::strike(self.bug, shard, step);
                let notes = (&mut self.ends, &mut self.late_steps);
                let has_acted = process.workers.act(thread, current_time, *speed, notes, observe);
                *left = if has_acted { *left - 1 } else { 0 };
            }
        }
        while let Some(done) = process.workers.poll() {
            process.post(current_time, Input::FromWorker(done));
        }
        if process.node.cluster().member(NodeId(node as u16)).membership == Membership::Retired {
            self.kill(node);
        }
    }

    fn boot(&mut self, node: usize) {
        let (cluster, tuning, now) = (self.raft.cluster.clone(), self.scenario.tuning, self.now);
        if !cluster.nodes().any(|(member, _)| member.index() == node) {
            return;
        }
        let clock = HostClock::new(self.clock_id(Party::Node(node)), self.read_clocks(Party::Node(node)));

        let host = &mut self.hosts[node];
        let mut process = Process {
            workers: Threads::new(&cluster, &tuning),
            state_version: cluster.version,
            node: Node::new(
                NodeId(node as u16),
                cluster.clone(),
                tuning,
                Default::default(),
                self.rng.random(),
                now,
            ),
            clock,
            inbox: BTreeMap::new(),
            posted: 0,
            next_tick: SteadyTime::ZERO,
            next_disk_test: SteadyTime::ZERO,
            next_pack: host.disk.packs.last_key_value().map_or(0, |(pack, _)| pack + 1),
            state_due: now,
            leader: None,
            leader_heard: SteadyTime::ZERO,
            sink: None,
            is_in_older_copy: false,
            owes_serial: false,
            next_serial: SteadyTime::ZERO,
        };
        let configured = self.places.configured_for(node);
        process.post(now, Input::Sink(SinkEvent::Configured(configured.into())));
        process.post(now, Input::Voters(NodeId::all().take(self.scenario.voters()).collect()));
        for (&pack, objects) in &host.disk.packs {
            process.post(now, Input::Holding { pack, keys: objects.iter().map(Object::key).collect() });
        }
        host.process = Some(process);
    }

    fn carry_out(&mut self, node: usize, output: Output) {
        let (me, from) = (Party::Node(node), self.current_process(node));
        let call = |request, to: NodeId| Call {
            request,
            from,
            to: self.current_process(to.index()),
            held: Micros::ZERO,
        };
        match output {
            Output::ToWorker(mut job) => {
                if let (Some(Bug::InRecords), Job::Taps { labels, .. }) = (self.bug, &mut job) {
                    *labels = Default::default();
                }
                self.hosts[node].process.as_mut().expect("it is running").workers.jobs.push_back(job);
            }
            Output::ToTap { link, message } => self.send_to_tap(link, message),
            Output::CloseTap { link } => {
                panic!("node {node} closed link {link} of a tap that kept the rules")
            }
            Output::Report(report) => {
                for voter in (0..self.scenario.voters()).filter(|&voter| voter != node) {
                    if self.network.calls(node, voter) {
                        self.figures.reports += 1;
                        let to = self.current_process(voter);
                        let input = Input::Report { from: NodeId(node as u16), report: (*report).clone() };
                        self.post(to, self.network.delay(me, Party::Node(voter)), input);
                    }
                }
            }
            Output::Propose(command) => {
                if let Some(process) = &self.hosts[node].process {
                    for commit in command.commits() {
                        crate::copies::assert_two_sites(process.node.cluster(), commit);
                    }
                }
                self.propose(node, command)
            }
            Output::StepDown { heir } => {
                let mut heirs = heir.map(NodeId::index).into_iter().chain(0..self.scenario.voters());
                let heir = heirs.find(|&heir| heir != node && self.leader_for(heir) == Some(node));
                self.trace(format_args!("node {node} steps down for {heir:?}"));
                self.raft.leader = heir.or(self.raft.leader);
            }
            Output::Store { request, node: to, objects } => {
                let call = call(request, to);
                let delay = self.hosts[call.to.node].disk.delay
                    + self.rng.random_duration(20 * MILLISECOND..80 * MILLISECOND);
                if call.to.node == node {
                    return self.schedule(delay, Event::Sync(call, objects));
                }
                let bytes = objects.iter().map(|object| object.bytes.len() as u64).sum();
                self.transfer(call.to.node, Stream::Stores(node), bytes, delay, Event::Sync(call, objects));
            }
            Output::Fetch { request, node: to, key, .. } => {
                let call = call(request, to);
                self.schedule(self.network.delay(me, Party::Node(call.to.node)), Event::Read(call, key));
            }
            Output::Publish { request, path, bytes, allowance, may_be_there } => {
                let place = self.place_of(node).expect("it has been told where to publish");
                self.start_upload(Upload { from, request, place, path, bytes, may_be_there }, allowance)
            }
            Output::Sink(job) => self.check_sink(from, job),
            Output::Scrub { objects } => {
                let disk = &self.hosts[node].disk;
                let damaged = objects.into_iter().filter_map(|(pack, object_id)| {
                    let object = disk.packs.get(&pack)?.iter().find(|object| object.id == object_id)?;
                    (!is_intact(object)).then_some(Input::Damaged { pack, object_id })
                });
                let (inputs, delay): (Vec<_>, _) = (damaged.chain([Input::Scrubbed]).collect(), disk.delay);
                inputs.into_iter().for_each(|input| self.post(from, delay, input));
            }
            Output::ReviewClocks(review) => {
                self.post(from, Micros::ZERO, Input::ClockFindings(review.findings()))
            }
            Output::Keep { name, bytes } => drop(self.hosts[node].disk.kept.insert(name, bytes)),
            Output::Delete { pack } => drop(self.hosts[node].disk.packs.remove(&pack)),
        }
    }

    pub fn post(&mut self, ProcessId { node, life }: ProcessId, delay: Micros, input: Input) {
        if let Input::FromTap { link, message: ToNode::Heartbeat(_) } = input
            && let Some(blackout) = self.blackouts.last()
            && let Some(&(agent, _)) = self.links.get(&link)
        {
            self.heard_again.entry((self.agents[agent].tap, blackout.end)).or_insert(self.now + delay);
        }
        let host = &mut self.hosts[node];
        if let Some(process) = host.process.as_mut().filter(|_| host.life == life) {
            process.post(self.now + delay, input);
        }
    }
}
