//! Small, unruly traffic: few keys, much reuse, stragglers, and silences around the idle timeout and the
//! resume window.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use crosstap_packet::{Flags, FlowKey, Packet, Segment, Side, TapId};
use crosstap_timing::{CaptureTime, Micros};
use rand::prelude::*;

use crate::{IDLE, MS, START, WINDOW};

pub const TAPS: TapId = 4;

pub type Sighting = (TapId, Packet);

/// Every third key is IPv6.
pub fn key(number: u32) -> FlowKey {
    let address = |host: u32| match number % 3 {
        0 => IpAddr::V6(Ipv6Addr::from_bits(0x2001_0db8 << 96 | u128::from(host))),
        _ => IpAddr::V4(Ipv4Addr::from_bits(host)),
    };
    FlowKey::of(SocketAddr::new(address(number), 40_000), SocketAddr::new(address(0xc000_0201), 443))
        .unwrap()
        .0
}

/// One connection's two senders. The client is the key's low side.
#[derive(Clone, Copy)]
pub struct Endpoints {
    key: FlowKey,
    next_seq: [u32; 2],
}

impl Endpoints {
    pub fn new(key_number: u32, client_isn: u32) -> Endpoints {
        Endpoints {
            key: key(key_number),
            next_seq: [client_isn, client_isn.wrapping_mul(0x9e37_79b1) ^ 0x5555_5555],
        }
    }

    pub fn send(&mut self, time: CaptureTime, sender: Side, flags: Flags, len: u32) -> Packet {
        let seq = self.next_seq[sender as usize];
        let ack = if flags.any(Flags::ACK) { self.next_seq[sender.other() as usize] } else { 0 };
        self.next_seq[sender as usize] =
            seq.wrapping_add(len + u32::from(flags.any(Flags::SYN | Flags::FIN)));
        let segment =
            Segment { time, seq, ack, len, flags, sender, window: 1000, ttl: 60, ..Segment::default() };
        Packet { key: self.key, segment }
    }

    pub fn syn(&mut self, time: CaptureTime) -> Packet {
        self.send(time, Side::Low, Flags::SYN, 0)
    }

    pub fn data(&mut self, time: CaptureTime) -> Packet {
        self.send(time, Side::Low, Flags::ACK, 100)
    }

    /// A handshake and one data segment, `spacing` apart.
    pub fn establish(&mut self, time: CaptureTime, spacing: Micros) -> [Packet; 4] {
        [
            self.syn(time),
            self.send(time + spacing, Side::High, Flags::SYN | Flags::ACK, 0),
            self.send(time + 2 * spacing, Side::Low, Flags::ACK, 0),
            self.data(time + 3 * spacing),
        ]
    }

    pub fn close(&mut self, time: CaptureTime) -> [Packet; 2] {
        [Side::Low, Side::High].map(|side| self.send(time, side, Flags::FIN | Flags::ACK, 0))
    }
}

/// Sorts into the order of analysis. The sort is stable, which keeps each tap's own order.
pub fn in_order(mut sightings: Vec<Sighting>) -> Vec<Sighting> {
    sightings.sort_by_key(|(tap, packet)| (packet.segment.time, *tap));
    sightings
}

pub fn at_one_tap(packets: impl IntoIterator<Item = Packet>) -> Vec<Sighting> {
    in_order(packets.into_iter().map(|packet| (0, packet)).collect())
}

/// What the taps see of one of the generator's profiles.
pub fn generated(profile: &str) -> Vec<Sighting> {
    let profile: crosstap_traffic::Profile = profile.parse().unwrap();
    let traffic = crosstap_traffic::Traffic::new(&profile);
    let (mut sightings, mut block) = (Vec::new(), crosstap_traffic::Block::default());
    for tap in 0..profile.taps() {
        let (mut source, mut parser) = (traffic.tap(tap), crosstap_packet::Parser::default());
        while source.fill(&mut block) {
            for frame in block.frames() {
                sightings.push((tap as TapId, parser.parse(&frame).unwrap()));
            }
        }
    }
    in_order(sightings)
}

/// Times are whole milliseconds, so that ties and exact timeouts are common.
pub fn random(rng: &mut StdRng, connections: u32) -> Vec<Sighting> {
    let keys = rng.random_range(connections / 12..=connections).max(1);
    let mut sightings = Vec::new();
    for _ in 0..connections {
        let mut ends = Endpoints::new(rng.random_range(0..keys), rng.random());
        let packets = connection(rng, &mut ends);
        let taps = [(); 2].map(|()| {
            let count = *[0, 1, 1, 1, 1, 2, 2, 3].choose(rng).unwrap();
            (0..TAPS).choose_multiple(rng, count)
        });
        for packet in packets {
            for (hop, &tap) in taps[packet.segment.sender as usize].iter().enumerate() {
                let mut copy = packet;
                let straggles = rng.random_ratio(1, 40);
                copy.segment.time += MS * if straggles { rng.random_range(0..1500) } else { hop as u64 };
                sightings.push((tap, copy));
            }
        }
    }
    in_order(sightings)
}

fn connection(rng: &mut StdRng, ends: &mut Endpoints) -> Vec<Packet> {
    let mut now = START + MS * rng.random_range(0..20_000);
    let rtt = MS * rng.random_range(0..30);
    let mut packets = ends.establish(now, rtt).to_vec();
    now += 3 * rtt;
    match rng.random_range(0..10) {
        0 | 1 => {
            packets.truncate(rng.random_range(1..=2));
            for retry in 1..rng.random_range(1..4) {
                let mut again = *packets.choose(rng).unwrap();
                again.segment.time += retry * 1000 * MS;
                packets.push(again);
            }
            return packets;
        }
        2 => {
            let mut refusal = packets[1];
            refusal.segment.flags = Flags::RST | Flags::ACK;
            return vec![packets[0], refusal];
        }
        3 => packets.clear(),
        _ => {}
    }
    let pace_ms = *[3, 100, 1800].choose(rng).unwrap();
    for _ in 0..rng.random_range(1..25) {
        now += match rng.random_range(0..60) {
            0 => IDLE - MS + MS * rng.random_range(0..3),
            1 => IDLE + MS * rng.random_range(0..WINDOW / MS),
            2 => IDLE + WINDOW - MS + MS * rng.random_range(0..3),
            _ => MS * rng.random_range(0..pace_ms),
        };
        let sender = *[Side::Low, Side::High].choose(rng).unwrap();
        packets.push(ends.send(now, sender, Flags::ACK, *[0, 100, 1400].choose(rng).unwrap()));
    }
    if rng.random_bool(0.7) {
        packets.extend(ends.close(now + rtt));
    }
    packets
}
