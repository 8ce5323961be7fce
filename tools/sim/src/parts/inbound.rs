//! The link into a node, and the bytes that wait to cross it.

use std::collections::{BTreeMap, VecDeque};

use crosstap_cluster::node::LinkId;
use crosstap_timing::{Micros, SECOND};

use crate::parts::event::Event;
use crate::time::QUANTUM;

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

impl Inbound {
    pub fn is_carrying(&self, stream: Stream) -> bool {
        self.streams.contains_key(&stream)
    }

    pub fn busy_streams(&self) -> impl Iterator<Item = &Stream> {
        self.streams.keys()
    }

    /// Queues `bytes` on a stream. `event` happens `delay` after the last of them has arrived.
    pub fn push(&mut self, stream: Stream, bytes: u64, delay: Micros, event: Event) {
        let transfer = Transfer { left_bytes: bytes, then: (delay, event) };
        self.streams.entry(stream).or_default().push_back(transfer);
    }

    /// Returns what has arrived in one quantum.
    pub(crate) fn carry(&mut self) -> Vec<(Micros, Event)> {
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

struct Transfer {
    left_bytes: u64,
    /// What happens this long after the last byte has arrived.
    then: (Micros, Event),
}
