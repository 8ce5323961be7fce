//! A connection whose ends retransmit what a network of taps drops, and the truth of what each link lost.

use std::collections::{BTreeMap, BTreeSet};

use crosstap_packet::{Flags, Marks, Side, TapId};
use crosstap_record::{Passage, Record};
use crosstap_tcp::{BookedDirection, Connection, Siblings};
use crosstap_timing::CaptureTime;

use crate::script::*;

pub type Link = (TapId, TapId);

const SEGMENT_BYTES: u32 = 1_000;
/// From the taps to the client, and to the server.
const LEGS_MS: [f64; 2] = [15.0, 5.0];
const TIMEOUT_MS: f64 = 250.0;

/// What the network does at a time in milliseconds.
pub trait Network {
    /// The taps that a side's packets pass, from it on.
    fn route(&self, sender: Side, ms: f64) -> Vec<TapId>;

    fn drops(&mut self, link: Link, sighting: &Sighting) -> bool;
}

pub struct Talk<N> {
    pub network: N,
    pub ms: f64,
    pub sightings: Vec<Sighting>,
    /// The segments with data or a SYN that each link dropped.
    pub lost: BTreeMap<Link, u32>,
    /// The segments with data that were sent again.
    pub resent: u32,
    /// Whether the first acknowledgement after a timeout brings the rest of the flight again, at once.
    pub resends_flight: bool,
    /// From one tap to the next.
    pub hop_ms: f64,
    stack: Stack,
    next: [u32; 2],
    ids: [u16; 2],
    echoes: [u32; 2],
}

impl<N: Network> Talk<N> {
    pub fn new(network: N, stack: Stack) -> Talk<N> {
        let (next, ids, echoes) = ([1_000, 5_000], [100, 7_000], [0; 2]);
        let (sightings, lost) = Default::default();
        Talk {
            network,
            ms: 0.0,
            sightings,
            lost,
            resent: 0,
            resends_flight: false,
            hop_ms: 1.0,
            stack,
            next,
            ids,
            echoes,
        }
    }

    /// Shakes hands, with back-off, until that succeeds.
    pub fn open(&mut self) {
        let [client_next, server_next] = self.next;
        for tries in 0.. {
            let answered = self
                .send(Side::Low, client(self.ms, "S", client_next - 1, 0, 0))
                .and_then(|ms| self.send(Side::High, client(ms, "SA", server_next - 1, client_next, 0)));
            if let Some(ms) = answered {
                self.send(Side::Low, client(ms, "A", client_next, server_next, 0));
                return self.ms = ms + 50.0;
            }
            self.ms += 1_000.0 * 2f64.powi(tries);
        }
    }

    /// Sends `count` segments, and repeats the first that is not acknowledged, with back-off, until all are.
    pub fn burst(&mut self, sender: Side, count: u32) {
        let (first, other) = (self.next[sender as usize], self.next[sender.other() as usize]);
        let number = |index: u32| first + index * SEGMENT_BYTES;
        let (mut arrived, mut acked, mut flight, mut timeout_ms) = (BTreeSet::new(), 0, 0..count, TIMEOUT_MS);
        loop {
            let (start_ms, before) = (self.ms, acked);
            let send = |index: u32| {
                let ms = start_ms + 0.1 * f64::from(index - before);
                Some((self.send(sender, client(ms, "A", number(index), other, SEGMENT_BYTES))?, index))
            };
            for (ms, index) in Vec::from_iter(flight.filter_map(send)) {
                let is_duplicate = !arrived.insert(index);
                let awaited = (0..).find(|index| !arrived.contains(index)).unwrap();
                let ack = client(ms, "A", other, number(awaited), 0);
                let report = |marks| ack.sacking(number(index), number(index + 1), marks);
                let ack = match () {
                    _ if is_duplicate => report(Marks::DSACK),
                    _ if index > awaited => report(Marks::SACK),
                    _ => ack,
                };
                if let Some(ms) = self.send(sender.other(), ack) {
                    (self.ms, acked) = (ms, acked.max(awaited));
                }
            }
            if acked == count {
                return self.next[sender as usize] = number(count);
            }
            if self.resends_flight && acked > before {
                (flight, timeout_ms) = (acked..count, TIMEOUT_MS);
                self.resent += count - acked;
                continue;
            }
            self.resent += 1;
            timeout_ms = if acked > before { TIMEOUT_MS } else { timeout_ms };
            (self.ms, flight, timeout_ms) = (self.ms + timeout_ms, acked..acked + 1, 2.0 * timeout_ms);
        }
    }

    /// Takes a packet as it leaves its sender, and returns when it arrives.
    fn send(&mut self, sender: Side, packet: Sighting) -> Option<f64> {
        let (at, stamp) = (sender as usize, 1_000 + packet.ms() as u32);
        self.ids[at] += 1;
        let packet = packet.with(|segment| segment.sender = sender).later(LEGS_MS[at]);
        let route = self.network.route(sender, packet.ms());
        let mut sighting = self.stack.dress(packet, self.ids[at], [stamp, self.echoes[at]]);
        for (hop, &tap) in route.iter().enumerate() {
            if hop > 0 && self.network.drops((sighting.tap, tap), &sighting) {
                let counts = packet.segment.len > 0 || packet.segment.flags.any(Flags::SYN);
                *self.lost.entry((sighting.tap, tap)).or_default() += u32::from(counts);
                return None;
            }
            sighting = sighting.routed(tap, self.hop_ms);
            self.sightings.push(sighting);
        }
        self.echoes[1 - at] = stamp;
        Some(sighting.ms() + LEGS_MS[1 - at])
    }
}

/// The records, and the links that their pieces book loss on.
pub fn link_losses(sightings: &[Sighting]) -> (Vec<Record>, BTreeMap<Link, u32>) {
    let (records, passages) = passages(sightings);
    let mut losses = BTreeMap::new();
    for passage in passages.iter().filter(|passage| passage.lost != 0) {
        *losses.entry((passage.up, passage.down)).or_default() += passage.lost.cast_unsigned();
    }
    (records, losses)
}

/// The most that each link may have lost, by its bookings.
pub fn most_losses(sightings: &[Sighting]) -> BTreeMap<Link, u32> {
    let mut losses = BTreeMap::new();
    for passage in passages(sightings).1 {
        *losses.entry((passage.up, passage.down)).or_default() +=
            (passage.lost + passage.maybe_lost).cast_unsigned();
    }
    losses
}

pub fn links_with_ended_stalls(sightings: &[Sighting]) -> Vec<Link> {
    let stalled = passages(sightings).1.into_iter().filter(|passage| passage.ended_stall.is_some());
    stalled.map(|passage| (passage.up, passage.down)).collect()
}

fn passages(sightings: &[Sighting]) -> (Vec<Record>, Vec<Passage>) {
    let (pieces, mut all) = (pieces_of(&KEY, sightings), Vec::new());
    let records = Vec::from_iter(pieces.records(&RULES));
    for (member, record) in records.iter().enumerate() {
        for (sender, own) in [(Side::Low, &record.c2s), (Side::High, &record.s2c)] {
            let direction = BookedDirection {
                sender,
                packets: own.packets,
                counts_loss: own.lost_between_taps.is_some(),
                new_loss: own.lost_between_taps.unwrap_or(0),
                is_left_out: false,
                had_gap: &|_, _| false,
                is_behind: &|_, _| false,
                open_after: CaptureTime::MAX,
                now: CaptureTime::MAX,
            };
            all.extend(pieces.read(member, |piece: &Connection| piece.passages(direction, &RULES)));
        }
    }
    (records, all)
}
