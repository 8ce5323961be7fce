//! Requests and answers past four taps, with outages, idle routes, a NAT and a stranger.

use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;

use crosstap_packet::{Flags, FlowKey, Packet, Segment, Side, TapId};
use crosstap_timing::{CaptureTime, MICROSECOND, Micros, SECOND};
use rand::prelude::*;

use crate::traffic::Sighting;
use crate::{MS, START, random_below};

/// The taps of each direction, from its sender on.
type Route = [&'static [TapId]; 2];

const SERIES: Route = [&[0, 1, 2], &[2, 1, 0]];
const OTHER_ROUTES: [Route; 4] = [[&[0], &[1]], [&[1, 3], &[3, 1]], [&[2, 3], &[0]], [&[3], &[2]]];
/// Between two taps, and from the last one to a host.
const HOP: Micros = MS;
pub const LEG: Micros = MS.times(5);
/// Connections to this port have lost nothing, and are not forged.
pub const SOUND_PORT: u16 = 443;
/// All clients behind the NAT have one of these.
const NAT_ADDRESSES: u32 = 3;

pub struct Network {
    rng: StdRng,
    pub end: CaptureTime,
    /// What has passed the taps towards a client is dropped.
    outage: Range<CaptureTime>,
    /// On true clocks.
    pub sightings: Vec<Sighting>,
    connections: u16,
}

#[derive(Clone, Copy)]
struct Talk {
    key: FlowKey,
    route: Route,
    next_seq: [u32; 2],
    has_ids: bool,
}

impl Network {
    /// Connections pass taps 0, 1 and 2 throughout. Every other route is in use only for a while.
    pub fn random(seed: u64, duration: Micros) -> Network {
        let mut rng = StdRng::seed_from_u64(seed);
        let from = START + random_below(&mut rng, duration);
        let outage = from..from + random_below(&mut rng, 25 * SECOND);
        let mut network =
            Network { rng, end: START + duration, outage, sightings: Vec::new(), connections: 0 };
        network.use_route(SERIES, START..network.end, false);
        for route in OTHER_ROUTES {
            let mut times = [(); 2].map(|()| START + random_below(&mut network.rng, duration));
            times.sort_unstable();
            let has_nat = network.rng.random_bool(0.2);
            network.use_route(route, times[0]..times[1], has_nat);
        }
        network.forge();
        network
    }

    fn use_route(&mut self, route: Route, time: Range<CaptureTime>, has_nat: bool) {
        let mut at = time.start;
        while at < time.end {
            at += random_below(&mut self.rng, 400 * MS);
            let host = if has_nat {
                self.rng.random_range(0..NAT_ADDRESSES)
            } else {
                self.rng.random_range(16..1 << 16)
            };
            self.converse(host, route, at);
        }
    }

    fn talk(&mut self, host: u32, server_port: u16, route: Route) -> Talk {
        self.connections += 1;
        let client = SocketAddr::from((Ipv4Addr::from_bits(10 << 24 | host), 1024 + self.connections));
        let key = FlowKey::of(client, SocketAddr::from(([192, 0, 2, 1], server_port))).unwrap().0;
        Talk { key, route, next_seq: self.rng.random(), has_ids: self.rng.random() }
    }

    /// The packet comes to its first tap at that time. Returns when its answer can.
    fn send(&mut self, talk: &Talk, at: CaptureTime, sender: Side, flags: Flags, len: u32) -> CaptureTime {
        let (seq, ack) = (talk.next_seq[sender as usize], talk.next_seq[sender.other() as usize]);
        let ip_id = if talk.has_ids { self.rng.random_range(1..=u16::MAX) } else { 0 };
        let ack = if flags.any(Flags::ACK) { ack } else { 0 };
        let mut segment = Segment {
            time: at,
            seq,
            ack,
            len,
            flags,
            sender,
            ip_id,
            window: 9000,
            ttl: 60,
            ..Segment::default()
        };
        for &tap in talk.route[sender as usize] {
            self.sightings.push((tap, Packet { key: talk.key, segment }));
            (segment.time, segment.ttl) = (segment.time + HOP, segment.ttl - 1);
        }
        segment.time - HOP + 2 * LEG + random_below(&mut self.rng, 100 * MICROSECOND)
    }

    /// A segment and its answer. If that is lost, both are repeated on their senders' own timers. Returns when the answer has come.
    fn exchange(&mut self, talk: &mut Talk, at: CaptureTime, flags: Flags, len: u32) -> CaptureTime {
        let mut versions = [*talk; 2];
        versions[1].next_seq[0] = talk.next_seq[0].wrapping_add(len.max(1));
        let mut timeouts = [(); 2].map(|()| 200 * MS + random_below(&mut self.rng, 20 * MS));
        let asked = self.send(&versions[0], at, Side::Low, flags, len);
        let (mut sent, mut answered) =
            ([at, asked], self.send(&versions[1], asked, Side::High, flags | Flags::ACK, len));
        while self.outage.contains(&answered) {
            sent = [0, 1].map(|side| sent[side] + timeouts[side]);
            timeouts = timeouts.map(|own| 2 * own);
            answered = self.send(&versions[1], sent[1], Side::High, flags | Flags::ACK, len);
            if sent[0] < answered || self.outage.contains(&answered) {
                self.send(&versions[0], sent[0], Side::Low, flags, len);
            }
        }
        talk.next_seq = talk.next_seq.map(|seq| seq.wrapping_add(len.max(1)));
        self.send(talk, answered, Side::Low, Flags::ACK, 0);
        answered
    }

    fn converse(&mut self, host: u32, route: Route, mut at: CaptureTime) {
        let pauses = [(); 3].map(|()| random_below(&mut self.rng, 3 * SECOND));
        let may_suffer = at < self.outage.end && at + 10 * SECOND > self.outage.start;
        let mut talk = self.talk(host, if may_suffer { 80 } else { SOUND_PORT }, route);
        at = self.exchange(&mut talk, at, Flags::SYN, 0);
        for pause in pauses {
            at = self.exchange(&mut talk, at + pause + MS, Flags::ACK, 200);
        }
    }

    /// One subscriber, on a route of his choice, has his segments acknowledged before he sends them. Without a handshake he can use any address.
    fn forge(&mut self) {
        let route = *[[&[0][..], &[3][..]], OTHER_ROUTES[0], OTHER_ROUTES[3]].choose(&mut self.rng).unwrap();
        let (lead, start) =
            (random_below(&mut self.rng, 200 * MS), START + random_below(&mut self.rng, self.end - START));
        for number in 0..self.rng.random_range(0..100) {
            let (is_open, at) = (self.rng.random(), start + number * 100 * MS);
            let host = if is_open { NAT_ADDRESSES } else { self.rng.random_range(16..1 << 16) };
            let mut talk = self.talk(host, 80, route);
            let at = if is_open { self.exchange(&mut talk, at, Flags::SYN, 0) } else { at };
            self.send(&talk, at + MS + lead, Side::Low, Flags::ACK, 100);
            talk.next_seq[0] = talk.next_seq[0].wrapping_add(100);
            self.send(&talk, at + MS, Side::High, Flags::ACK, 0);
        }
    }
}
