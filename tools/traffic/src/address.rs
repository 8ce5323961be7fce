//! Addresses and ports. Each plan maps an arrival's serial number to a key one to one,
//! so two connections share a key only when the truth says so.

use std::net::{IpAddr, SocketAddr};

use crosstap_packet::FlowKey;

use crate::mix::{Arrival, Kind, Mix};
use crate::profile::Addresses;
use crate::random::scramble;

pub const SERIAL_BITS: u32 = 36;
const SERVICES: [u16; 16] = [443, 443, 443, 443, 443, 443, 443, 443, 443, 443, 80, 80, 22, 993, 5223, 8443];
/// Most lie above some client ports of a NAT gateway, and two above all.
const SILENT_SERVICES: [u16; 8] = [443, 443, 22, 5223, 8883, 27_017, 50_051, 61_616];
/// 2001:db8::/32
pub const V6_PREFIX: [u8; 4] = [0x20, 0x01, 0x0d, 0xb8];

/// A connection's client, then its server. An IPv6 address is without its prefix, and an IPv4 address takes the
/// first four bytes.
#[derive(Clone, Copy, Debug)]
pub struct Ends {
    pub addresses: [[u8; 12]; 2],
    pub ports: [u16; 2],
    pub ipv6: bool,
    /// The same on the client's side of any NAT64.
    pub is_sent_as_ipv6: bool,
}

impl Ends {
    pub fn draw(arrival: &mut Arrival, mix: &Mix) -> Ends {
        let plan = if arrival.kind == Kind::Elephant { Addresses::Carrier } else { mix.settings.addresses };
        match plan {
            Addresses::Carrier => Ends::carrier(arrival, mix),
            Addresses::FourPairs => Ends::four_pairs(arrival.serial),
            Addresses::Colliding => Ends::colliding(arrival.serial as u32),
        }
    }

    pub fn v4(client: u32, server: u32, ports: [u16; 2]) -> Ends {
        Ends {
            ipv6: false,
            is_sent_as_ipv6: false,
            ..Ends::v6(u128::from(client) << 64, u128::from(server) << 64, ports)
        }
    }

    pub fn v6(client: u128, server: u128, ports: [u16; 2]) -> Ends {
        let low_bytes = |ip: u128| *ip.to_be_bytes().last_chunk().expect("12 of 16 bytes");
        Ends { addresses: [client, server].map(low_bytes), ports, ipv6: true, is_sent_as_ipv6: true }
    }

    fn carrier(arrival: &mut Arrival, mix: &Mix) -> Ends {
        let unique = shuffle(arrival.serial, mix.settings.seed);
        let (host, port) = ((unique >> 15) as u32, 0x8000 | unique as u16);
        let site = u32::from(mix.network.routes[arrival.route as usize].site);
        let random = &mut arrival.random;
        let server_v4 = |server: u32| 0xc612_0000 | (server.wrapping_mul(40_503) & 0x1_ffff);
        match arrival.kind {
            _ if mix.network.routes[arrival.route as usize].nat.is_some() => {
                let server = random.octaves(1, 17) as u64;
                let ports = [port, SERVICES[scramble(server) as usize % SERVICES.len()]];
                Ends::inside(host, server_v4(server as u32), ports, mix.ipv6.hits(random.bits()))
            }
            Kind::Spoofed if mix.settings.burst_on_one_key => {
                Ends::v4(0x2000_0001, server_v4(1), [0x8000, 443])
            }
            Kind::Spoofed => {
                let client = 0x2000_0000 | (random.bits() as u32 & 0xff) << 21 | host;
                Ends::v4(client, server_v4(random.between(1, 5) as u32), [port, 443])
            }
            // Sixteen gateways a site, in 100.64.0.0/16.
            Kind::Chain => Ends::v4(0x6440_0010 | site << 8 | host & 15, server_v4(host >> 4), [port, 443]),
            // Gateways in 100.96.0.0/11, or with an IPv6 network each, which hand out low ports too.
            Kind::Silent => {
                let server = random.octaves(1, 12) as u32;
                let ports = [1024 + (port & 0x7fff), random.pick(&SILENT_SERVICES)];
                if mix.ipv6.hits(random.bits()) {
                    let network = u128::from(1 << 27 | host) << 64;
                    Ends::v6(network | 1, 0x8000_0000 << 64 | u128::from(server), ports)
                } else {
                    Ends::v4(0x6460_0000 | host, server_v4(server), ports)
                }
            }
            _ => {
                let server = random.octaves(1, 17) as u64;
                let ports = [port, SERVICES[scramble(server) as usize % SERVICES.len()]];
                if mix.ipv6.hits(random.bits()) {
                    let network = u128::from(site << 28 | host) << 64;
                    let server = u128::from(0x8000_0000 | scramble(server) >> 33) << 64 | u128::from(server);
                    Ends::v6(network | u128::from(scramble(host.into())), server, ports)
                } else {
                    Ends::v4(0x0a00_0000 | site << 21 | host, server_v4(server as u32), ports)
                }
            }
        }
    }

    /// Every client port of four gateways, towards as many server ports as that takes.
    fn four_pairs(serial: u64) -> Ends {
        const PORTS: u64 = 65_536 - 1024;
        let (pair, rest) = (serial as u32 % 4, serial / 4);
        let ports = [1024 + (rest * 40_507 % PORTS) as u16, 443 + (rest / PORTS) as u16];
        Ends::v4(0x6441_0001 + pair, 0xc612_0001 + pair, ports)
    }

    /// Three families, each with a single value under one kind of hash. The client's address ends in
    /// the serial number and a word that cancels it: in sums and XORs, in CRC-32, or in CRC-32C.
    fn colliding(serial: u32) -> Ends {
        let crc = |polynomial: u32| {
            let divide = |state: u32, _| state >> 1 ^ if state & 1 == 1 { polynomial } else { 0 };
            (0..32).fold(serial.swap_bytes(), divide).swap_bytes()
        };
        let family = serial % 3;
        let cancel = match family {
            0 => !serial,
            1 => crc(0xedb8_8320),
            _ => crc(0x82f6_3b78),
        };
        let client = u128::from(0x7000_0000 + family) << 64 | u128::from(serial) << 32 | u128::from(cancel);
        Ends::v6(client, 0x8000_0000 << 64 | 1, [40_000, 443])
    }

    /// 0 is the client, 1 the server.
    pub fn endpoint(&self, who: usize) -> SocketAddr {
        let (bytes, mut whole) = (self.addresses[who], [0; 16]);
        whole[..4].copy_from_slice(&V6_PREFIX);
        whole[4..].copy_from_slice(&bytes);
        let ip =
            if self.ipv6 { IpAddr::from(whole) } else { [bytes[0], bytes[1], bytes[2], bytes[3]].into() };
        SocketAddr::new(ip, self.ports[who])
    }

    pub fn key(&self) -> FlowKey {
        FlowKey::of(self.endpoint(0), self.endpoint(1)).expect("both ends are of one family").0
    }
}

/// A permutation of the numbers of `SERIAL_BITS` bits.
fn shuffle(serial: u64, seed: u64) -> u64 {
    let round = |value: u64, odd: u64| {
        let value = value.wrapping_mul(odd) & ((1 << SERIAL_BITS) - 1);
        value ^ value >> (SERIAL_BITS / 2)
    };
    round(round(serial.wrapping_add(scramble(seed)), 0x9_e377_9b97), 0xb_f584_76d1)
}
