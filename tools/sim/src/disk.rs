//! A host's disk, and the calls by which nodes store objects on it and read them back.

use crosstap_cluster::node::{DISK_TEST, DiskEvent, Input};
use crosstap_cluster::object::Object;
use crosstap_protocol::ids::ObjectKey;
use crosstap_timing::{Micros, SECOND};
use rand::Rng;

use crate::network::Party;
use crate::parts::event::{Call, Event};
use crate::parts::host::Host;
use crate::parts::inbound::Stream;
use crate::world::World;

/// When a store's link counts as dead.
const STORE_TIMEOUT: Micros = Micros::from_secs(5);
/// TCP sends again what a cut has dropped after this time, and then waits twice as long each time.
const RESEND: Micros = Micros::from_millis(250);

impl World<'_> {
    /// A disk that damages objects still passes its test, which is the worst case.
    pub fn step_disk(&mut self, node: usize) {
        let Host { process: Some(process), disk, .. } = &mut self.hosts[node] else { return };
        if self.now < process.next_disk_test {
            return;
        }
        process.next_disk_test = self.now + disk.delay + DISK_TEST;
        let event = if disk.full { DiskEvent::Refused } else { DiskEvent::Passed { room_bytes: 1 << 40 } };
        process.post(self.now + disk.delay, Input::Disk(event));
        for object in disk.packs.values_mut().flatten().take_while(|_| disk.damages_one_in > 0) {
            if self.rng.random_ratio(1, disk.damages_one_in) {
                object.bytes.clear();
            }
        }
    }

    pub fn sync(&mut self, call: Call, objects: Vec<Object>) {
        if let Some(wait) = self.stutter_left(call.to.node) {
            return self.schedule(wait, Event::Sync(call, objects));
        }
        if !self.network.calls(call.from.node, call.to.node) {
            return self.resend(call, |call| Event::Sync(call, objects));
        }
        let failure = Input::Stored { request: call.request, synced: false };
        let full = self.hosts[call.to.node].disk.full;
        if let Some(wait) = self.obstacle(call, STORE_TIMEOUT).or(full.then_some(Micros::ZERO)) {
            return self.post(call.from, wait, failure);
        }
        let host = &mut self.hosts[call.to.node];
        let pack = match &mut host.process {
            Some(process) => {
                process.next_pack += 1;
                let keys = objects.iter().map(Object::key).collect();
                process.post(self.now, Input::Holding { pack: process.next_pack - 1, keys });
                process.next_pack - 1
            }
            None => host.disk.packs.last_key_value().map_or(0, |(pack, _)| pack + 1),
        };
        host.disk.packs.insert(pack, objects);
        self.answer_store(call);
    }

    pub fn answer_store(&mut self, call: Call) {
        let (from, to) = (Party::Node(call.to.node), Party::Node(call.from.node));
        if !self.network.reaches(from, to) {
            return self.resend(call, Event::AnswerStore);
        }
        let is_reset = call.held > Micros::ZERO && self.has_died(call.to);
        let answer = Input::Stored { request: call.request, synced: !is_reset };
        self.post(call.from, self.network.delay(from, to), answer);
    }

    /// Tries `again` what a cut has dropped, or fails the store if its link is dead by then.
    fn resend(&mut self, call: Call, again: impl FnOnce(Call) -> Event) {
        let wait = call.held + RESEND;
        let held = call.held + wait;
        if self.scenario.stores_outlast_cuts && held < STORE_TIMEOUT && !self.has_died(call.from) {
            return self.schedule(wait, again(Call { held, ..call }));
        }
        let failure = Input::Stored { request: call.request, synced: false };
        self.post(call.from, STORE_TIMEOUT - call.held, failure);
    }

    pub fn start_read(&mut self, call: Call, key: ObjectKey) {
        let host = &mut self.hosts[call.to.node];
        if host.reads.is_empty() {
            host.reading_since = self.now;
        }
        host.reads.push_back((call, key));
        self.step_reads(call.to.node);
    }

    pub fn step_reads(&mut self, node: usize) {
        while self.stutter_left(node).is_none()
            && let host = &mut self.hosts[node]
            && self.now >= host.reading_since + host.disk.read_delay
            && let Some((call, key)) = host.reads.pop_front()
        {
            host.reading_since = self.now;
            self.read(call, key);
        }
    }

    fn read(&mut self, call: Call, key: ObjectKey) {
        let (request, timeout) = (call.request, 2 * SECOND);
        let failure = Input::Fetched { request, object: None };
        if let Some(wait) = self.obstacle(call, timeout) {
            return self.post(call.from, wait, failure);
        }
        let (mut object, mut damaged) = (None, Vec::new());
        for (&pack, objects) in &self.hosts[call.to.node].disk.packs {
            match objects.iter().find(|object| object.key() == key) {
                Some(found) if is_intact(found) => object = Some(found.clone()),
                Some(_) => damaged.push(pack),
                None => {}
            }
        }
        damaged
            .into_iter()
            .for_each(|pack| self.post(call.to, Micros::ZERO, Input::Damaged { pack, object_id: key.id }));
        self.reply(call, Input::Fetched { request, object }, failure, timeout);
    }

    /// How long the caller waits for its failure, if the call cannot be served.
    fn obstacle(&self, call: Call, timeout: Micros) -> Option<Micros> {
        let host = &self.hosts[call.to.node];
        if !self.network.calls(call.from.node, call.to.node) || self.now < host.paused_until {
            return Some(timeout);
        }
        (!host.powered || self.has_died(call.to)).then_some(Micros::ZERO)
    }

    fn reply(&mut self, call: Call, success: Input, failure: Input, timeout: Micros) {
        let (from, to) = (Party::Node(call.to.node), Party::Node(call.from.node));
        let delay = self.network.delay(from, to);
        match &success {
            _ if !self.network.reaches(from, to) => self.post(call.from, timeout, failure),
            Input::Fetched { object: Some(object), .. } if from != to => {
                let (stream, bytes) = (Stream::Fetches(call.to.node), object.bytes.len() as u64);
                self.transfer(call.from.node, stream, bytes, delay, Event::Post(call.from, success.into()));
            }
            _ => self.post(call.from, delay, success),
        }
    }
}

pub fn is_intact(object: &Object) -> bool {
    Object::new(object.id, object.bytes.clone()).checksum == object.checksum
}
