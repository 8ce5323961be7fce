//! Carrier NATs between taps. Each tap has one behind it, whose other side the next two taps see.

use std::net::{Ipv4Addr, Ipv6Addr};

use crosstap_packet::TapId;
use crosstap_record::Nat;

use crate::address::{Ends, V6_PREFIX};

/// The pools have a key for so many arrivals.
pub const MOST_SERIALS: u64 = 1 << 31;
/// All NATs' subscribers are in 240.0.0.0/11, or in 2001:db8:7f00::/40 behind a NAT64.
const INSIDE_V4: u32 = 0xf000_0000;
const INSIDE_V6: u128 = 0x7f00_0000 << 64;
/// 2001:db8:ffff:ffff:0:64::/96
const NAT64: u128 = 0xffff_ffff_0000_0064 << 32;
/// Each pool is a /16 from 64.0.0.0 on. More would reach the gateways in 100.0.0.0/8.
const POOLS: u32 = 0x4000_0000;
pub const MOST_TAPS: usize = 9000;
const PORTS: u64 = 65_536 - 1024;

/// The taps of a route through the NAT of an `inside` tap: the one on its way out, and the one that some replies pass.
pub fn outside_taps(inside: usize, taps: usize) -> [usize; 2] {
    [1, if taps > 2 { 2 } else { 1 }].map(|step| (inside + step) % taps)
}

pub fn declaration(inside: usize, names: &[String]) -> Nat {
    let v6 = |bits: u128| Ipv6Addr::from_bits(u128::from(u32::from_be_bytes(V6_PREFIX)) << 96 | bits);
    let prefix = |text: String| text.parse().expect("it is a prefix");
    let mut outside_taps = Vec::from(outside_taps(inside, names.len()).map(|tap| names[tap].clone()));
    outside_taps.dedup();
    Nat {
        name: format!("nat-{}", names[inside]),
        inside: vec![
            prefix(format!("{}/11", Ipv4Addr::from_bits(INSIDE_V4))),
            prefix(format!("{}/40", v6(INSIDE_V6))),
        ],
        pool: vec![prefix(format!("{}/16", Ipv4Addr::from_bits(pool(inside as TapId))))],
        bypass: Vec::new(),
        nat64: format!("{}/96", v6(NAT64)).parse().ok(),
        inside_taps: vec![names[inside].clone()],
        outside_taps,
    }
}

fn pool(inside: TapId) -> u32 {
    POOLS | u32::from(inside) << 16
}

impl Ends {
    /// The ends of a subscriber's connection to an IPv4 server. `host` has 21 bits.
    pub fn inside(host: u32, server: u32, ports: [u16; 2], is_ipv6: bool) -> Ends {
        match is_ipv6 {
            true => Ends::v6(INSIDE_V6 | u128::from(host) << 64 | 1, NAT64 | u128::from(server), ports),
            false => Ends::v4(INSIDE_V4 | host, server, ports),
        }
    }

    /// What the NAT of an `inside` tap makes of them.
    pub fn outside(&self, serial: u64, inside: TapId) -> Ends {
        let server = if self.ipv6 { self.addresses[1].last_chunk() } else { self.addresses[1].first_chunk() };
        let server = u32::from_be_bytes(*server.expect("4 of 12 bytes"));
        let ports = [1024 + (serial * 40_507 % PORTS) as u16, self.ports[1]];
        Ends { is_sent_as_ipv6: self.ipv6, ..Ends::v4(pool(inside) | (serial / PORTS) as u32, server, ports) }
    }
}
