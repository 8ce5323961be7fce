//! An upload with known losses, which a test sends past the taps of its choice.

use std::collections::BTreeSet;

use crosstap_packet::{Marks, Side, TapId};

use crate::routes::route;
use crate::script::*;

/// The upload's segments leave in bursts, one for each round trip. A lost one is retransmitted with the next burst.
#[derive(Clone, Debug)]
pub struct Upload {
    /// IPv4, with IDs that count. IPv6 has none.
    pub has_ids: bool,
    pub has_timestamps: bool,
    pub rtt_ms: f64,
    pub burst: u32,
    pub bursts: u32,
    /// The segments whose first transmission does not arrive.
    pub lost: BTreeSet<u32>,
}

/// A packet at the first place where a tap may stand.
#[derive(Clone, Copy, Debug)]
pub struct Packet {
    pub sighting: Sighting,
    pub is_lost: bool,
}

pub const SEGMENT_BYTES: u32 = 1_000;

impl Upload {
    /// Eight bursts of twelve segments, in IPv4 and IPv6, with and without timestamps.
    pub fn all(lost: &[u32]) -> [Upload; 4] {
        [(true, true), (true, false), (false, true), (false, false)].map(|(has_ids, has_timestamps)| {
            let lost = lost.iter().copied().collect();
            Upload { has_ids, has_timestamps, rtt_ms: 40.0, burst: 12, bursts: 8, lost }
        })
    }

    /// When a segment is first sent.
    pub fn sent_ms(&self, index: u32) -> f64 {
        self.rtt_ms * f64::from(1 + index / self.burst) + 5.0 + 0.2 * f64::from(index % self.burst)
    }

    /// Both directions, in order of time.
    pub fn packets(&self) -> Vec<Packet> {
        let number = |index: u32| 1_000 + index * SEGMENT_BYTES;
        let mut sent = handshake();
        sent[2] = sent[2].later(self.rtt_ms - 40.0);
        let mut packets: Vec<_> =
            sent.into_iter().map(|sighting| Packet { sighting, is_lost: false }).collect();
        let first_tries =
            (0..self.burst * self.bursts).map(|at| (self.sent_ms(at), at, self.lost.contains(&at)));
        let retries = self.lost.iter().map(|&at| (self.sent_ms(at) + self.rtt_ms + 0.7, at, false));
        let mut tries: Vec<_> = first_tries.chain(retries).collect();
        tries.sort_by(|one, other| one.0.total_cmp(&other.0));
        let (mut arrived, mut awaited) = (BTreeSet::new(), 0);
        for (ms, index, is_lost) in tries {
            packets.push(Packet { sighting: client(ms, "A", number(index), 5_000, SEGMENT_BYTES), is_lost });
            if is_lost {
                continue;
            }
            arrived.insert(index);
            while arrived.remove(&awaited) {
                awaited += 1;
            }
            let ack = server(ms + 10.0, "A", 5_000, number(awaited), 0);
            let sack = |&last: &u32| ack.sacking(number(last), number(last + 1), Marks::SACK);
            packets.push(Packet { sighting: arrived.last().map_or(ack, sack), is_lost: false });
        }
        packets.sort_by_key(|packet| packet.sighting.segment.time);
        let mut ids = [100u16, 7_000];
        for Packet { sighting, .. } in &mut packets {
            let id = &mut ids[sighting.segment.sender as usize];
            *id += 1;
            *sighting = sighting.id(if self.has_ids { *id } else { 0 });
            if self.has_timestamps {
                *sighting = sighting.stamped(1_000 + sighting.ms() as u32, 0);
            }
        }
        packets
    }

    /// The client's packets, bytes and retransmissions.
    pub fn volume(&self) -> (u64, u64, Option<u32>) {
        let (segments, lost) = (u64::from(self.burst * self.bursts), self.lost.len() as u64);
        (2 + segments + lost, (segments + lost) * u64::from(SEGMENT_BYTES), Some(lost as u32))
    }
}

/// Which of the upload's segments a packet carries.
pub fn index_of(packet: &Packet) -> Option<u32> {
    let segment = packet.sighting.segment;
    (segment.len > 0).then(|| (segment.seq - 1_000) / SEGMENT_BYTES)
}

impl Packet {
    pub fn is_retry(&self, upload: &Upload) -> bool {
        index_of(self).is_some_and(|index| self.sighting.ms() > upload.sent_ms(index) + 1.0)
    }

    /// Its sightings if it passes its direction's taps once after each of `delays_ms`.
    pub fn delayed_by(&self, delays_ms: &[f64], layout: [&[TapId]; 2]) -> Vec<Sighting> {
        let sightings = self.along(route(layout, self), 2);
        delays_ms.iter().flat_map(|&ms| sightings.iter().map(move |own| own.later(ms))).collect()
    }

    pub fn is_clients(&self) -> bool {
        self.sighting.segment.sender == Side::Low
    }

    /// Its sightings at the taps of `route`, which are a router and a millisecond apart. A lost one passes only
    /// `reach` of them.
    pub fn along(&self, route: &[TapId], reach: usize) -> Vec<Sighting> {
        let passed = route.iter().zip(0u8..).take(if self.is_lost { reach } else { usize::MAX });
        passed
            .map(|(&tap, hops)| self.sighting.at(tap).later(hops.into()).with(|own| own.ttl -= hops))
            .collect()
    }
}
