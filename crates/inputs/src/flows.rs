//! What some frames show of each direction of their connections.

use crosstap_packet::{Flags, FlowKey, Packet, Side};
use foldhash::HashMap;

/// Further directions are not followed.
const MAX_DIRECTIONS: usize = 2048;
/// Traffic is steady if it shows this many connections. A silence long enough for as many more is taken for a
/// stopped capture.
const STEADY_CONNECTIONS: u64 = 20;
/// Traffic with this many active directions does not stop all at once, so if it seems to, the capture
/// stopped.
pub const BUSY_DIRECTIONS: usize = 5;

#[derive(Default)]
pub struct Flows {
    pub directions: HashMap<(FlowKey, Side), Direction>,
    /// SYNs and SYN-ACKs.
    openings: [u64; 2],
    span_us: Option<(u64, u64)>,
}

pub struct Direction {
    pub first_us: u64,
    pub last_us: u64,
    /// It has shown a SYN, a FIN or reset, and payload.
    pub opened: bool,
    pub closed: bool,
    pub has_data: bool,
    pub lowest_seq: u32,
    pub next_seq: u32,
    /// Its first and highest acknowledgement, and the most by which one advanced.
    pub acks: Option<(u32, u32)>,
    pub longest_ack_step: u32,
    /// The first and the last time at which it proved that the other side had just sent something.
    pub answered_us: Option<(u64, u64)>,
}

/// How far `a` is beyond `b`, modulo 2^32.
pub fn ahead(a: u32, b: u32) -> u32 {
    (a.wrapping_sub(b) as i32).max(0) as u32
}

impl Flows {
    /// Returns whether the packet's direction was being followed already.
    pub fn add(&mut self, packet: &Packet) -> bool {
        let before = self.directions.len();
        self.add_if(packet, !self.is_full()) && self.directions.len() == before
    }

    /// Follows only directions that `other` has.
    pub fn add_shared_with(&mut self, packet: &Packet, other: &Flows) {
        self.add_if(packet, other.directions.contains_key(&(packet.key, packet.segment.sender)));
    }

    /// Returns whether the packet's direction is followed.
    fn add_if(&mut self, Packet { key, segment }: &Packet, takes_new: bool) -> bool {
        let (time_us, flags) = (segment.time_us, segment.flags);
        self.span_us.get_or_insert((time_us, time_us)).1 = time_us;
        self.openings[usize::from(flags.any(Flags::ACK))] += u64::from(flags.any(Flags::SYN));
        if !takes_new && !self.directions.contains_key(&(*key, segment.sender)) {
            return false;
        }
        let direction = self.directions.entry((*key, segment.sender)).or_insert(Direction {
            first_us: time_us,
            last_us: time_us,
            opened: false,
            closed: false,
            has_data: false,
            lowest_seq: segment.seq,
            next_seq: segment.seq,
            acks: None,
            longest_ack_step: 0,
            answered_us: None,
        });
        direction.last_us = time_us;
        direction.opened |= flags.any(Flags::SYN);
        direction.closed |= flags.any(Flags::FIN | Flags::RST);
        if flags.any(Flags::RST) {
            return true;
        }
        direction.has_data |= segment.len > 1;
        let end = segment.seq.wrapping_add(segment.len + u32::from(flags.any(Flags::SYN | Flags::FIN)));
        direction.lowest_seq = direction.lowest_seq.wrapping_sub(ahead(direction.lowest_seq, segment.seq));
        direction.next_seq = direction.next_seq.wrapping_add(ahead(end, direction.next_seq));
        if flags.any(Flags::ACK) {
            let is_first = direction.acks.is_none();
            let (_, highest) = direction.acks.get_or_insert((segment.ack, segment.ack));
            let step = ahead(segment.ack, *highest);
            *highest = highest.wrapping_add(step);
            direction.longest_ack_step = direction.longest_ack_step.max(step);
            if step > 0 || (is_first && direction.opened) {
                direction.answered_us.get_or_insert((time_us, time_us)).1 = time_us;
            }
        }
        true
    }

    /// The open directions that began or made progress within `span_us` of the end.
    pub fn busy_at_end(&self, span_us: u64) -> impl Iterator<Item = (&(FlowKey, Side), &Direction)> {
        let since_us = self.last_us().unwrap_or(0).saturating_sub(span_us);
        self.directions.iter().filter(move |&(&(key, sender), direction)| {
            let is_closed =
                |sender| self.directions.get(&(key, sender)).is_some_and(|direction| direction.closed);
            let flows = direction.has_data || direction.longest_ack_step > 0;
            !(is_closed(sender) || is_closed(sender.other()))
                && since_us <= if flows { direction.last_us } else { direction.first_us }
        })
    }

    /// Makes room, if there is none, by forgetting the directions that have been silent for `span_us`.
    pub fn forget_silent(&mut self, span_us: u64) {
        let since_us = self.last_us().unwrap_or(0).saturating_sub(span_us);
        if self.is_full() {
            self.directions.retain(|_, direction| direction.last_us >= since_us);
        }
    }

    /// Some directions may have been left out.
    pub fn is_full(&self) -> bool {
        self.directions.len() >= MAX_DIRECTIONS
    }

    pub fn first_us(&self) -> Option<u64> {
        self.span_us.map(|(first_us, _)| first_us)
    }

    pub fn last_us(&self) -> Option<u64> {
        self.span_us.map(|(_, last_us)| last_us)
    }

    /// The shortest silence that cannot be chance, if traffic is steady.
    pub fn improbable_silence_us(&self) -> Option<u64> {
        let (first_us, last_us) = self.span_us?;
        let connections = self.openings[0].max(self.openings[1]).max(self.directions.len() as u64 / 2);
        let interval_us = last_us.saturating_sub(first_us) / connections.max(1);
        (connections >= STEADY_CONNECTIONS).then_some(interval_us * STEADY_CONNECTIONS)
    }
}
