//! Why a capture gave no TCP, or little: because it has none, or because it is wrapped in something unknown.

use std::collections::BTreeMap;
use std::fmt;

use crate::ip::protocol;
use crate::layer::{Layer, Rest, be16};
use crate::parser::MAX_HEADERS;
use crate::tag::ether_type;
use crate::{Frame, Parsed, Parser, Skip, guess, link, tcp, tunnel};

/// Where the parser stopped in a frame that may hold TCP.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ParserStop {
    LinkType(u16),
    EtherType(u16),
    /// An IEEE 802.3 length, then an unknown header, then IP.
    Llc,
    PppProtocol(u16),
    IpProtocol(u8),
    GreType(u16),
    UdpPort(u16),
    /// A tunnel whose ends are not believed.
    TunnelEnds,
    SnapLength,
    Malformed,
}

/// Looks for a capture's first TCP segment, and into its first frames and a sample of those before that segment.
#[derive(Debug, Default)]
pub struct TcpSearch {
    parser: Parser,
    has_found: bool,
    frames: u64,
    sampled: u64,
    obstacles: BTreeMap<ParserStop, u64>,
}

impl TcpSearch {
    /// This many frames are looked into even if they have TCP.
    pub const FIRST_FRAMES: u64 = 1000;

    #[inline]
    pub fn add(&mut self, frame: Frame<'_>) {
        if !self.is_done() {
            self.look_into(frame);
        }
    }

    #[inline(never)]
    fn look_into(&mut self, frame: Frame<'_>) {
        self.frames += 1;
        let is_tcp = self.parser.parse(&frame).is_ok();
        self.has_found |= is_tcp;
        if self.frames <= Self::FIRST_FRAMES || self.frames.is_multiple_of(61) {
            self.sampled += 1;
            if !is_tcp && let Some(obstacle) = obstacle(&frame) {
                *self.obstacles.entry(obstacle).or_default() += 1;
            }
        }
    }

    #[inline]
    pub fn has_found(&self) -> bool {
        self.has_found
    }

    #[inline]
    pub fn is_done(&self) -> bool {
        self.has_found && self.frames >= Self::FIRST_FRAMES
    }

    /// How many frames have been searched.
    pub fn frames(&self) -> u64 {
        self.frames
    }

    /// The most frequent obstacle. `None` if TCP was found, or if nearly all frames plainly hold none, as
    /// ARP and DNS do.
    pub fn obstacle(&self) -> Option<ParserStop> {
        self.most_frequent(1).filter(|_| !self.has_found).map(|(obstacle, _)| obstacle)
    }

    /// What to say if TCP was found, but a tenth of the frames or more have the same obstacle.
    pub fn warning(&self) -> Option<String> {
        let (obstacle, percent) = self.most_frequent(10).filter(|_| self.has_found)?;
        Some(format!("{percent}% of its first frames are skipped: {}", obstacle.with_advice()))
    }

    fn most_frequent(&self, least_percent: u64) -> Option<(ParserStop, u64)> {
        let (&obstacle, &count) = self.obstacles.iter().max_by_key(|&(_, count)| count)?;
        let percent = count * 100 / self.sampled;
        (percent >= least_percent).then_some((obstacle, percent))
    }
}

fn obstacle(frame: &Frame<'_>) -> Option<ParserStop> {
    let stopped = |skip, otherwise| match skip {
        Skip::UnknownLink => Some(ParserStop::LinkType(frame.link_type)),
        Skip::Truncated => Some(ParserStop::SnapLength),
        Skip::Malformed => Some(ParserStop::Malformed),
        Skip::Fragment | Skip::Tunnel => None,
        Skip::NotIp | Skip::NotTcp => otherwise,
    };
    let mut next = link::first(frame.link_type, Rest::of(frame.data, frame.wire_len));
    let mut unknown = None;
    for _ in 0..MAX_HEADERS {
        let (layer, rest) = match next {
            Ok(next) => next,
            Err(skip) => return stopped(skip, unknown),
        };
        (next, unknown) = match layer.datagram(rest) {
            None => (layer.enter(rest), unknown_layer(layer, rest, unknown)),
            Some(Err(skip)) => return stopped(skip, Some(ParserStop::Malformed)),
            Some(Ok(mut datagram)) => {
                while datagram.fragment.is_none() && datagram.starts_with_extension() {
                    if let Err(skip) = datagram.read_extension(false) {
                        return stopped(skip, None);
                    }
                }
                if datagram.fragment.is_some_and(|fragment| fragment.offset > 0) {
                    return None;
                } else if datagram.protocol == protocol::TCP {
                    return stopped(
                        tcp::read(&datagram, &mut tcp::Trailer::default(), &mut Parsed::default()).err()?,
                        None,
                    );
                }
                let (protocol, payload) = (datagram.protocol, datagram.payload);
                let inner = tunnel::enter(&datagram);
                if inner.is_ok() && !datagram.addresses.are_tunnel_ends(true) {
                    return Some(ParserStop::TunnelEnds);
                }
                (inner, unknown_tunnel(protocol, payload))
            }
        };
    }
    Some(ParserStop::Malformed)
}

/// GRE announces its payload with an EtherType, and is the better name for an unknown one.
fn unknown_layer(layer: Layer, rest: Rest<'_>, before: Option<ParserStop>) -> Option<ParserStop> {
    /// From here on, PPP's protocols carry no packets.
    const PPP_CONTROL: u16 = 0x4000;
    match layer {
        Layer::Typed(0..=ether_type::MAX_LENGTH) => guess::hides_ip(rest).then_some(ParserStop::Llc),
        Layer::Serial if !link::is_cisco_hdlc(rest) => {
            let (protocol, _) = link::ppp_protocol(rest).ok()?;
            (protocol < PPP_CONTROL).then_some(ParserStop::PppProtocol(protocol))
        }
        Layer::Typed(kind) if !ether_type::WITHOUT_IP.contains(&kind) => {
            before.filter(|&before| before == ParserStop::GreType(kind)).or(Some(ParserStop::EtherType(kind)))
        }
        _ => None,
    }
}

fn unknown_tunnel(ip_protocol: u8, payload: Rest<'_>) -> Option<ParserStop> {
    /// ICMP, IGMP, RSVP, ICMPv6, no next header, EIGRP, OSPF, PIM, VRRP and SCTP.
    const WITHOUT_TCP: [u8; 10] = [1, 2, 46, 58, 59, 88, 89, 103, 112, 132];
    match (ip_protocol, payload.peek::<4>()) {
        (protocol::UDP, Ok(ports)) => {
            let encrypted =
                [be16(ports, 2), be16(ports, 0)].into_iter().find(|&port| udp_name(port).is_some());
            encrypted.or(guess::hides_ip(payload).then_some(be16(ports, 2))).map(ParserStop::UdpPort)
        }
        (protocol::GRE, Ok(header)) => Some(ParserStop::GreType(be16(header, 2))),
        _ => (!WITHOUT_TCP.contains(&ip_protocol)).then_some(ParserStop::IpProtocol(ip_protocol)),
    }
}

fn udp_name(port: u16) -> Option<&'static str> {
    match port {
        1194 => Some("OpenVPN, which is encrypted"),
        4500 => Some("IPsec ESP, which is encrypted"),
        51820 => Some("WireGuard, which is encrypted"),
        _ => None,
    }
}

fn link_name(link_type: u16) -> Option<&'static str> {
    match link_type {
        6 => Some("Token Ring"),
        10 => Some("FDDI"),
        105 | 119 | 163 => Some("802.11"),
        127 => Some("802.11 with radiotap"),
        147..=162 => Some("private use"),
        189 | 220 | 249 => Some("USB"),
        link::link_type::PPI => Some("PPI around an unknown link type"),
        197 => Some("ERF of an unknown type"),
        252 => Some("Wireshark's exported PDUs"),
        253 => Some("Netlink"),
        _ => None,
    }
}

impl ParserStop {
    /// What it is, and the option that may remove it.
    pub fn with_advice(self) -> String {
        match self {
            ParserStop::UdpPort(port) if udp_name(port).is_none() => {
                format!("{self}, unless `--tunnel-port KIND={port}` names its kind")
            }
            _ => self.to_string(),
        }
    }
}

impl fmt::Display for ParserStop {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (what, name) = match *self {
            ParserStop::SnapLength => return f.write_str("the snap length ends before the TCP header does"),
            ParserStop::TunnelEnds => {
                return f.write_str("a tunnel has an outer address that --tunnel-ends leaves out");
            }
            ParserStop::Malformed => {
                return f.write_str("the headers are malformed, or the link type is wrong");
            }
            ParserStop::LinkType(number) => (format!("link type {number}"), link_name(number)),
            ParserStop::EtherType(kind) => {
                let name = match kind {
                    ether_type::MACSEC => Some("encrypted MACsec"),
                    ether_type::MPLS => Some("MPLS with an unknown payload"),
                    _ => None,
                };
                (format!("EtherType {kind:#06x}"), name)
            }
            ParserStop::Llc => ("the header between an IEEE 802.3 length and IP".to_owned(), None),
            ParserStop::PppProtocol(number) => {
                let name = match number {
                    0x002d | 0x002f | 0x0061..=0x0069 => Some("compressed headers"),
                    0x0053 | 0x00fd => Some("compressed or encrypted"),
                    _ => None,
                };
                (format!("PPP protocol {number:#06x}"), name)
            }
            ParserStop::IpProtocol(number) => {
                let name = match number {
                    protocol::ESP => Some("IPsec ESP, which is encrypted"),
                    protocol::L2TP => Some("L2TPv3 with an unknown payload"),
                    _ => None,
                };
                (format!("IP protocol {number}"), name)
            }
            ParserStop::GreType(kind) => (format!("a GRE tunnel of type {kind:#06x}"), None),
            ParserStop::UdpPort(port) => (format!("a tunnel on UDP port {port}"), udp_name(port)),
        };
        match name {
            Some(name) => write!(f, "{what} ({name}) is not supported"),
            None => write!(f, "{what} is not supported"),
        }
    }
}
