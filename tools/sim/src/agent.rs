//! A tap agent and its connections, which behave like TCP: in order, held up by a cut, and dead after 5 s of one.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;

use crosstap_cluster::node::{Input, LinkId};
use crosstap_protocol::messages::{Hello, NodeAddress, ToNode, ToTap};
use crosstap_protocol::tap_buffer::{AckStatus, Capacity, TapBuffer};
use crosstap_slice::Batch;
use crosstap_timing::{CaptureTime, MICROSECOND, Micros, SteadyTime};
use rand::Rng;

use crate::network::Party;
use crate::parts::agent::{Agent, Connection, Line};
use crate::parts::event::Event;
use crate::parts::inbound::Stream;
use crate::scenario::Kind;
use crate::time::QUANTUM;
use crate::world::World;

const LINK_TIMEOUT: Micros = Micros::from_secs(5);
const RECONNECT: Micros = Micros::from_millis(200);

impl World<'_> {
    pub fn start_agent(&mut self, tap: usize) {
        self.start_agent_with(tap, false, self.scenario.live_buffer_bytes);
    }

    /// As with `--take-over`.
    #[cfg(test)]
    pub fn start_successor(&mut self, tap: usize) {
        self.start_agent_with(tap, true, self.scenario.live_buffer_bytes);
    }

    pub fn start_agent_with(&mut self, tap: usize, takes_over: bool, live_buffer_bytes: u64) {
        let (layout, live) = (self.scenario.layout, self.scenario.is_live(tap));
        let hello = Hello {
            feed: if live { self.rng.random() } else { self.feeds[tap] },
            live,
            shards: layout.shards,
            span: None,
            step: layout.step,
            max_skew: self.raft.cluster.settings.schedule.max_skew,
        };
        let nodes = (0..self.scenario.nodes)
            .map(|node| NodeAddress { name: node.to_string(), address: String::new() });
        let capacity_bytes = if live { live_buffer_bytes } else { 20_000 };
        let mut buffer = TapBuffer::new(hello, nodes.collect(), Capacity::fixed(capacity_bytes));
        if live {
            buffer.use_disk(self.scenario.tap_disk);
        }
        if takes_over {
            buffer.hold(self.clock_id(Party::Tap(tap)).host);
        }
        let (batches, mut next_batch, mut losing_until) = (&self.workload.batches[tap], 0, CaptureTime::ZERO);
        let clock = self.capture_clock(tap);
        let is_late =
            self.scenario.has_fault(tap, Kind::TapAdded) || self.agents.iter().any(|agent| agent.tap == tap);
        if live && is_late && !self.scenario.captures_frames() {
            next_batch = batches.partition_point(|batch| batch.from < clock).max(1);
            // As on an interface, the earlier steps are sealed at once, and the one in which it starts at that one's end.
            if takes_over {
                (next_batch, losing_until) = (next_batch - 1, batches[next_batch - 1].to + MICROSECOND);
            }
            buffer.push(
                Batch {
                    from: CaptureTime::ZERO,
                    to: batches[next_batch - 1].to,
                    lossy: true,
                    ..Batch::default()
                },
                self.now,
            );
        }
        self.agents.push(Agent {
            tap,
            feed: hello.feed,
            started: self.now,
            disk_jobs: Default::default(),
            buffer: Some(buffer),
            next_batch,
            capture: self.agent_capture(tap),
            finished: false,
            narrow_until: SteadyTime::ZERO,
            narrow_to: None,
            stalled_until: SteadyTime::ZERO,
            losing_until,
            lines: Vec::new(),
            pushed: Vec::new(),
            held: Vec::new(),
            acks: Vec::new(),
            unacked: Vec::new(),
            rejection: None,
            is_of_other_release: false,
            discarded_until: CaptureTime::ZERO,
        });
    }

    pub fn stop_agent(&mut self, index: usize) {
        let agent = &mut self.agents[index];
        if let Some(buffer) = agent.buffer.take() {
            agent.unacked = buffer.unacked().map(|(step, slice)| (*step, slice.shard)).collect();
            let counters = buffer.counters();
            let pushed: u64 = agent.pushed.iter().map(Batch::packets).sum();
            assert_eq!(
                pushed + buffer.inherited_packets(),
                counters.counted + counters.refused + counters.dropped + counters.pending + counters.overlap,
                "the counters must balance"
            );
        }
        for line in std::mem::take(&mut agent.lines) {
            if let Line::Up(connection) = line {
                self.close(&connection, true);
            }
        }
    }

    /// Capture time as the tap has it now.
    fn capture_clock(&self, tap: usize) -> CaptureTime {
        (self.capture_time(self.now)).saturating_sub(self.tap_lag[tap])
    }

    pub fn send_to_tap(&mut self, link: LinkId, message: ToTap) {
        let Some(&(agent, line)) = self.links.get(&link) else { return };
        let agent = &mut self.agents[agent];
        if let Line::Up(connection) = &mut agent.lines[line] {
            self.figures.tap_messages += 1;
            let delay = self.network.delay(Party::Node(connection.peer.node), Party::Tap(agent.tap));
            connection.to_tap.push_back((self.now + delay, message));
        }
    }

    fn close(&mut self, connection: &Connection, by_agent: bool) {
        self.links.remove(&connection.link);
        self.post(
            connection.peer,
            Micros::ZERO,
            Input::TapClosed { link: connection.link, by_agent, by_peer: true },
        );
    }

    pub fn step_agent(&mut self, index: usize) {
        if self.agents[index].buffer.is_none() || self.now < self.agents[index].stalled_until {
            return;
        }
        if self.scenario.captures_frames() {
            self.capture_by_own_clock(index)
        } else {
            self.capture(index)
        }
        let agent = &mut self.agents[index];
        let mut buffer = agent.buffer.take().expect("it is running");
        let mut lines = std::mem::take(&mut agent.lines);
        lines.resize_with(buffer.nodes().len(), || Line::Down { retry: SteadyTime::ZERO });
        for (slot, line) in lines.iter_mut().enumerate() {
            match line {
                Line::Down { retry } if self.now >= *retry => *line = self.connect(index, slot, &mut buffer),
                Line::Down { .. } => {}
                Line::Up(connection) => {
                    if !self.exchange(index, slot, connection, &mut buffer) {
                        self.close(connection, false);
                        buffer.handle_disconnected(slot);
                        *line = Line::Down { retry: self.now };
                    }
                }
            }
        }
        if buffer.may_take_over(self.now) {
            buffer.take_over();
        }
        let replaced_from = buffer.replaced_from();
        replaced_from.into_iter().for_each(|from| buffer.leave_to_other_agent(from));
        let agent = &mut self.agents[index];
        self.tap_disks[agent.tap].serve(&mut buffer, agent.feed, &mut agent.disk_jobs, self.now);
        while let Some(ack) = buffer.poll_ack() {
            let is_discarded = ack.status == AckStatus::Overlap && buffer.holds_from().is_some();
            if is_discarded && ack.step_start >= self.raft.cluster.lowest_position() {
                agent.discarded_until = ack.step_start + self.scenario.layout.step;
            }
            agent.acks.push(ack);
        }
        agent.rejection = buffer.rejection().map(String::from);
        let exits =
            agent.rejection.is_some() || replaced_from.is_some() || (agent.finished && buffer.is_settled());
        (agent.buffer, agent.lines) = (Some(buffer), lines);
        if exits {
            self.trace(format_args!("an agent of tap {} exits", self.agents[index].tap));
            self.stop_agent(index);
        }
    }

    fn capture_by_own_clock(&mut self, index: usize) {
        if self.agents[index].finished {
            return;
        }
        let ((batches, has_ended), now) = (self.capture_frames(index), self.now);
        let true_time = self.capture_time(self.now);
        let agent = &mut self.agents[index];
        // A batch that waits for its capture's counters may become a gap meanwhile.
        let may_wait = !self.scenario.captures.is_empty();
        let held =
            batches.iter().filter(|batch| (!batch.lossy || may_wait) && batch.to + QUANTUM < true_time);
        agent.held.extend(held.map(|batch| (batch.from..batch.to, true_time)));
        let buffer = agent.buffer.as_mut().expect("it is running");
        agent.pushed.extend(batches.iter().cloned());
        batches.into_iter().for_each(|batch| buffer.push(batch, now));
        if has_ended {
            buffer.finish(false);
            agent.finished = true;
        }
    }

    pub fn capture(&mut self, index: usize) {
        let tap = self.agents[index].tap;
        let (clock, live, now) = (self.capture_clock(tap), self.scenario.is_live(tap), self.now);
        let agent = &mut self.agents[index];
        let (buffer, batches) =
            (agent.buffer.as_mut().expect("it is running"), &self.workload.batches[agent.tap]);
        while let Some(batch) = batches.get(agent.next_batch)
            && !agent.finished
            && if live { batch.to <= clock } else { buffer.has_room() }
        {
            let lost = live && batch.to < agent.losing_until;
            let batch =
                if lost { Batch { lossy: true, slices: Vec::new(), ..batch.clone() } } else { batch.clone() };
            agent.pushed.push(batch.clone());
            buffer.push(batch, now);
            agent.next_batch += 1;
        }
        if agent.next_batch == batches.len() && !std::mem::replace(&mut agent.finished, true) {
            buffer.finish(false);
        }
    }

    fn connect(&mut self, index: usize, slot: usize, buffer: &mut TapBuffer) -> Line {
        let (tap, node) =
            (self.agents[index].tap, buffer.nodes()[slot].name.parse().expect("nodes are numbered"));
        let host: &crate::parts::host::Host = &self.hosts[node];
        if host.process.is_none()
            || self.agents[index].is_of_other_release
            || self.now < host.paused_until
            || !self.network.connects(Party::Tap(tap), Party::Node(node))
        {
            return Line::Down { retry: self.now + RECONNECT };
        }
        self.last_link += 1;
        let (link, peer) = (self.last_link, self.current_process(node));
        self.links.insert(link, (index, slot));
        self.post(peer, Micros::ZERO, Input::TapOpened { link, name: self.workload.tap_names[tap].clone() });
        buffer.handle_connected(slot);
        Line::Up(Connection {
            link,
            peer,
            heard: self.now,
            busy_until: SteadyTime::ZERO,
            to_node: VecDeque::new(),
            to_tap: VecDeque::new(),
        })
    }

    /// Returns false when the connection has died.
    fn exchange(
        &mut self,
        index: usize,
        slot: usize,
        connection: &mut Connection,
        buffer: &mut TapBuffer,
    ) -> bool {
        let (tap, node, current_time) =
            (Party::Tap(self.agents[index].tap), Party::Node(connection.peer.node), self.now);
        let (outward, inward) = (self.network.reaches(tap, node), self.network.reaches(node, tap));
        while inward && let Some((_, message)) = connection.to_tap.pop_front_if(|(at, _)| *at <= current_time)
        {
            connection.heard = current_time;
            if let ToTap::Clocks(clocks) = &message
                && self.scenario.captures_frames()
            {
                let (transit, now) = (self.network.delay(node, tap) + 2 * QUANTUM, self.read_clocks(tap));
                self.agents[index].capture.cluster.handle_clocks(slot, clocks, transit, now);
            }
            buffer.handle_message(slot, message, self.now);
        }
        let agent = &mut self.agents[index];
        self.tap_disks[agent.tap].serve(buffer, agent.feed, &mut agent.disk_jobs, self.now);
        let is_narrow = current_time < self.agents[index].narrow_until
            && self.agents[index].narrow_to.is_none_or(|to| to == connection.peer.node);
        let (stream, inbound) = (Stream::Tap(connection.link), &self.hosts[connection.peer.node].inbound);
        let room = match inbound.bytes_per_second {
            Some(_) => 2 * usize::from(!inbound.is_carrying(stream)),
            None if is_narrow => 4,
            None => 64,
        };
        while connection.to_node.len() < room
            && let Some(mut message) = buffer.poll_transmit(slot, self.now)
        {
            let now = self.read_clocks(tap);
            self.agents[index].capture.cluster.stamp(&mut message, || now);
            self.figures.tap_messages += 1;
            connection.to_node.push_back((current_time + self.network.delay(tap, node), message));
        }
        while outward
            && current_time >= connection.busy_until
            && let Some((_, message)) = connection.to_node.pop_front_if(|(at, _)| *at <= current_time)
        {
            if is_narrow && matches!(message, ToNode::Data(_)) {
                connection.busy_until =
                    (current_time + 2 * self.scenario.layout.step).min(self.agents[index].narrow_until);
            }
            let frame = bytes::Bytes::from(message.encode().concat());
            let message = ToNode::decode(&frame).expect("a tap's messages are well formed");
            let event =
                Event::Post(connection.peer, Input::FromTap { link: connection.link, message }.into());
            self.transfer(connection.peer.node, stream, frame.len() as u64, Micros::ZERO, event);
        }
        let was_reset = inward && self.has_died(connection.peer);
        !was_reset && current_time < connection.heard + LINK_TIMEOUT
    }
}
