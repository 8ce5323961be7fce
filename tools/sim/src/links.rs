//! The link into each node. It has no limit unless a test narrows it, and then its streams share it equally, as
//! TCP's would. Raft and the nodes' reports do not use it.

use crosstap_cluster::node::Input;
use crosstap_protocol::ids::NodeId;
use crosstap_timing::{COPY_NOTICE, Micros, SECOND};

use crate::parts::event::Event;
use crate::parts::inbound::Stream;
use crate::world::World;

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
                inbound.push(stream, bytes, delay, event);
            }
            Event::Post(to, input) => self.post(to, delay, *input),
            event => self.schedule(delay, event),
        }
    }

    pub fn step_links(&mut self) {
        for node in 0..self.hosts.len() {
            let (inbound, process) = (&self.hosts[node].inbound, self.current_process(node));
            let sending = inbound.busy_streams().filter_map(|&stream| match stream {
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
