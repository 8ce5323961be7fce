//! The link into each node. It has no limit unless a test narrows it, and then its streams share it equally, as
//! TCP's would. Raft and the nodes' reports do not use it.

use std::collections::{BTreeMap, VecDeque};

use crosstap_cluster::node::{Input, LinkId};
use crosstap_protocol::ids::NodeId;
use crosstap_timing::{COPY_NOTICE, Micros, SECOND};

use crate::world::{Event, QUANTUM, World};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stream {
    Tap(LinkId),
    /// Second copies from this node.
    Stores(usize),
    /// Objects fetched from this node.
    Fetches(usize),
}

#[derive(Default)]
pub struct Inbound {
    pub bytes_per_second: Option<u64>,
    streams: BTreeMap<Stream, VecDeque<Transfer>>,
}

struct Transfer {
    left_bytes: u64,
    /// What happens this long after the last byte has arrived.
    then: (Micros, Event),
}

impl Inbound {
    pub fn is_carrying(&self, stream: Stream) -> bool {
        self.streams.contains_key(&stream)
    }

    /// Returns what has arrived in one quantum.
    fn carry(&mut self) -> Vec<(Micros, Event)> {
        let mut spare_bytes = self.bytes_per_second.map_or(u64::MAX, |rate| rate * QUANTUM / SECOND);
        let mut arrived = Vec::new();
        while !self.streams.is_empty() && spare_bytes >= self.streams.len() as u64 {
            let share_bytes = spare_bytes / self.streams.len() as u64;
            self.streams.retain(|_, transfers| {
                let bytes = transfers[0].left_bytes.min(share_bytes);
                (transfers[0].left_bytes, spare_bytes) =
                    (transfers[0].left_bytes - bytes, spare_bytes - bytes);
                arrived.extend(transfers.pop_front_if(|first| first.left_bytes == 0).map(|done| done.then));
                !transfers.is_empty()
            });
        }
        arrived
    }
}

impl World<'_> {
    /// Counts `bytes` on their way into `node`. `event` happens `delay` after they have arrived.
    pub fn transfer(&mut self, node: usize, stream: Stream, bytes: u64, delay: Micros, event: Event) {
        *match stream {
            Stream::Tap(_) => &mut self.figures.tap_bytes,
            Stream::Stores(_) => &mut self.figures.stored_bytes,
            Stream::Fetches(_) => &mut self.figures.fetched_bytes,
        } += bytes;
        let inbound = &mut self.hosts[node].inbound;
        match event {
            event if inbound.bytes_per_second.is_some() || inbound.is_carrying(stream) => {
                let transfer = Transfer { left_bytes: bytes, then: (delay, event) };
                inbound.streams.entry(stream).or_default().push_back(transfer);
            }
            Event::Post(to, input) => self.post(to, delay, *input),
            event => self.schedule(delay, event),
        }
    }

    pub fn step_links(&mut self) {
        for node in 0..self.hosts.len() {
            let (inbound, process) = (&self.hosts[node].inbound, self.current_process(node));
            let sending = inbound.streams.keys().filter_map(|&stream| match stream {
                Stream::Tap(link) if self.now.is_multiple_of(SECOND / 2) => Some(Input::TapSending { link }),
                Stream::Stores(from) if self.now.is_multiple_of(COPY_NOTICE) => {
                    Some(Input::CopyArriving { from: NodeId(from as u16), duration: COPY_NOTICE })
                }
                _ => None,
            });
            let inputs: Vec<_> = sending.collect();
            inputs.into_iter().for_each(|input| self.post(process, Micros::ZERO, input));
            self.hosts[node]
                .inbound
                .carry()
                .into_iter()
                .for_each(|(delay, event)| self.schedule(delay, event));
        }
    }
}
