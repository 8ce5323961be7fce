//! Frames that a capturing host may have sent itself, on a port that only listens.

use std::net::IpAddr;

use crate::ip::{Datagram, protocol};
use crate::layer::{Layer, Rest};
use crate::tag::{ether_type, is_vlan};
use crate::{Frame, link, link_type, tunnel};

/// What a frame that held TCP says of the mirrored link.
#[derive(Clone, Copy, Default)]
pub struct Stations {
    /// Its Ethernet addresses. If it came in a tunnel, they may be those of the capturing host and its router.
    addresses: [[u8; 6]; 2],
    wrapping: Option<Wrapping>,
}

/// The kind of tunnel that a frame's outermost IP packet is.
#[derive(Clone, Copy)]
enum Wrapping {
    /// It may bring the mirror, or be traffic on the mirrored link.
    Tunnel,
    /// A tunnel that is made for mirrors, with the address that it leads to.
    Mirror(IpAddr),
}

/// Looks behind VLAN tags, but behind no label.
fn outermost_datagram(link_type: u16, data: &[u8]) -> Option<Datagram<'_>> {
    let (mut layer, mut rest) = link::first(link_type, Rest::new(data, None)).ok()?;
    while layer == Layer::Ethernet || matches!(layer, Layer::Typed(kind) if is_vlan(kind)) {
        (layer, rest) = layer.enter(rest).ok()?;
    }
    layer.datagram(rest)?.ok()
}

impl Wrapping {
    fn of(link_type: u16, data: &[u8]) -> Option<Wrapping> {
        let datagram =
            outermost_datagram(link_type, data).filter(|datagram| datagram.protocol != protocol::TCP)?;
        tunnel::enter(&datagram).ok()?;
        let [_, destination] = datagram.addresses.ends();
        Some(if tunnel::is_for_mirrors(&datagram) { Wrapping::Mirror(destination) } else { Wrapping::Tunnel })
    }
}

impl Stations {
    /// Takes a frame's bytes, unless there are none.
    #[inline]
    pub fn note(&mut self, link_type: u16, data: &[u8]) {
        if let Some(&addresses) = data.as_chunks().0.first_chunk() {
            *self = Stations { addresses, wrapping: Wrapping::of(link_type, data) };
        }
    }

    /// Whether that frame came in a tunnel that is made for mirrors.
    #[inline]
    pub fn are_mirrored(&self) -> bool {
        matches!(self.wrapping, Some(Wrapping::Mirror(_)))
    }

    /// Whether `frame` is TCP beside that tunnel, from or to the host that it leads to.
    pub fn is_collectors_tcp(&self, frame: &Frame) -> bool {
        let Some(Wrapping::Mirror(collector)) = self.wrapping else { return false };
        outermost_datagram(frame.link_type, frame.data)
            .is_some_and(|own| own.protocol == protocol::TCP && own.addresses.ends().contains(&collector))
    }
}

impl Frame<'_> {
    /// For a frame without TCP. Linux's own link types tell the direction. Ethernet does not, so there it goes by
    /// what any host sends on an interface that is merely up. Its programs may send any other ICMP or UDP, but not from
    /// the address of one of the `stations`. A mirror that is tunnelled to the host shares its port with all that the host
    /// says and is told.
    pub fn may_be_hosts_own(&self, stations: &Stations) -> bool {
        const OUTGOING: u8 = 4;
        let is_usual = |is_strangers| {
            link::first(self.link_type, Rest::of(self.data, self.wire_len))
                .is_ok_and(|(layer, rest)| is_usual(layer, rest, is_strangers))
        };
        match (stations.wrapping, self.link_type) {
            (_, link_type::LINUX_SLL) if self.data.get(1) == Some(&OUTGOING) => true,
            (_, link_type::LINUX_SLL2) if self.data.get(10) == Some(&OUTGOING) => true,
            (Some(_), _) if Wrapping::of(self.link_type, self.data).is_some() => false,
            (Some(Wrapping::Mirror(_)), _) => true,
            (Some(Wrapping::Tunnel), _) => is_usual(true),
            (None, link_type::LINUX_SLL | link_type::LINUX_SLL2) => false,
            (None, link_type::ETHERNET) => {
                is_usual(stations.addresses.iter().all(|address| self.data.get(6..12) != Some(address)))
            }
            (None, _) => is_usual(false),
        }
    }
}

/// Looks behind VLAN tags, but into no tunnel or label.
fn is_usual(mut layer: Layer, mut rest: Rest<'_>, is_strangers: bool) -> bool {
    const ARP: u16 = 0x0806;
    const LLDP: u16 = 0x88cc;
    loop {
        match layer {
            Layer::Typed(ARP | LLDP) => return true,
            Layer::Typed(ether_type::IPV4 | ether_type::IPV6) | Layer::Ip => {
                return is_usual_ip(rest.data, is_strangers);
            }
            Layer::Typed(kind) if !is_vlan(kind) => return false,
            _ => match layer.enter(rest) {
                Ok(next) => (layer, rest) = next,
                Err(_) => return false,
            },
        }
    }
}

/// Whether an IP packet looks for neighbours, an address or a name, or joins a multicast group, or is a stranger's
/// ICMP or UDP that is no routers' protocol.
fn is_usual_ip(ip: &[u8], is_strangers: bool) -> bool {
    const HOP_BY_HOP: u8 = 0;
    const ICMP: u8 = 1;
    const IGMP: u8 = 2;
    const UDP: u8 = 17;
    const ICMPV6: u8 = 58;
    /// DHCP's and DHCPv6's servers, mDNS and LLMNR.
    const PORTS: [u16; 4] = [67, 547, 5353, 5355];
    /// RIP, RIPng, LDP, HSRP for IPv4 and IPv6, GLBP, and BFD's control, echo, multihop and bundle ports.
    const ROUTERS_PORTS: [u16; 10] = [520, 521, 646, 1985, 2029, 3222, 3784, 3785, 4784, 6784];
    const ROUTER_ADVERTISEMENT: u8 = 134;
    let after = |len: usize| ip.get(len..).unwrap_or_default();
    let (protocol, payload) = match *ip {
        [first @ 0x45..=0x4f, _, _, _, _, _, _, _, _, protocol, ..] => {
            (protocol, after(4 * usize::from(first & 15)))
        }
        [0x60..=0x6f, _, _, _, _, _, HOP_BY_HOP, ..] if ip.len() > 40 => (ip[40], after(48)),
        [0x60..=0x6f, _, _, _, _, _, protocol, ..] => (protocol, after(40)),
        _ => return false,
    };
    match (protocol, payload) {
        // Listeners' reports, and solicitations of routers and neighbours.
        (IGMP, _) | (ICMPV6, [131..=133 | 135 | 143, ..]) => true,
        (UDP, &[_, _, high, low, ..]) => {
            let port = u16::from_be_bytes([high, low]);
            PORTS.contains(&port) || (is_strangers && !ROUTERS_PORTS.contains(&port))
        }
        (ICMPV6, [ROUTER_ADVERTISEMENT, ..]) => false,
        (ICMP | ICMPV6, _) => is_strangers,
        _ => false,
    }
}
