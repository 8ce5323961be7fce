//! Frames that a port shows without any mirror: what its host says, and what its switch floods.

use std::sync::OnceLock;

use crate::layer::{Layer, Rest};
use crate::tag::{ether_type, is_vlan};
use crate::{Frame, link, link_type};

/// Linux's packet types.
const TO_HOST: u8 = 0;
const BROADCAST: u8 = 1;
const MULTICAST: u8 = 2;
const OUTGOING: u8 = 4;

const UDP: u8 = 17;

static CAPTURE_HOSTS: OnceLock<Vec<[u8; 6]>> = OnceLock::new();

/// From now on, Ethernet frames from or to these addresses are the capturing host's own. Call it at most once, and
/// before any frame is parsed.
pub fn name_capture_hosts(addresses: Vec<[u8; 6]>) {
    CAPTURE_HOSTS.set(addresses).expect("a process has one list of capturing hosts");
}

/// Empty if the operator has named none.
#[inline]
pub fn capture_hosts() -> &'static [[u8; 6]] {
    CAPTURE_HOSTS.get().map_or(&[], Vec::as_slice)
}

/// The Ethernet addresses of a frame that held TCP.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Stations([[u8; 6]; 2]);

impl Stations {
    /// Takes a frame's bytes, unless there are none.
    #[inline]
    pub fn note(&mut self, data: &[u8]) {
        if let Some(&addresses) = data.as_chunks().0.first_chunk() {
            self.0 = addresses;
        }
    }

    /// Zeros if the frame is not Ethernet.
    #[inline]
    pub fn of(frame: &Frame) -> Stations {
        let mut stations = Stations::default();
        stations.note(if frame.link_type == link_type::ETHERNET { frame.data } else { &[] });
        stations
    }

    pub fn as_bytes(&self) -> &[u8; 12] {
        bytemuck::cast_ref(&self.0)
    }

    /// Whether they have one sender, or one receiver.
    pub fn share_an_end(&self, other: &Stations) -> bool {
        self.0[0] == other.0[0] || self.0[1] == other.0[1]
    }

    pub fn reversed(self) -> Stations {
        Stations([self.0[1], self.0[0]])
    }

    /// Whether they differ, and neither is a group's.
    pub fn are_two(&self) -> bool {
        self.0[0] != self.0[1] && self.0.iter().all(|address| address[0] & 1 == 0)
    }
}

impl Frame<'_> {
    /// Whether its link header addresses a group, so that a switch may send it to any port.
    #[inline]
    pub fn is_flooded(&self) -> bool {
        match self.link_type {
            link_type::ETHERNET => self.data.first().is_some_and(|byte| byte & 1 != 0),
            _ => matches!(self.direction(), Some(BROADCAST | MULTICAST)),
        }
    }

    /// For IP without TCP. Linux's own link types tell the direction. Ethernet does not, so there it goes by
    /// what any host sends on an interface that is merely up. Its programs may send any other ICMP or UDP, but not from
    /// the address of one of the `stations`.
    pub fn may_be_hosts_own(&self, stations: &Stations) -> bool {
        match self.link_type {
            link_type::LINUX_SLL | link_type::LINUX_SLL2 => self.is_outgoing(),
            link_type::ETHERNET => self.is_usual(!self.is_from(stations)),
            _ => self.is_usual(false),
        }
    }

    /// The same beside a tunnel that may end at the host. Its port then also has all that the host is told.
    pub fn may_be_hosts_talk(&self) -> bool {
        self.is_outgoing() || self.is_usual(true)
    }

    /// Whether its link header says that the host sent it, or that it is addressed to the host.
    #[inline]
    pub fn is_marked_as_hosts(&self) -> bool {
        matches!(self.direction(), Some(TO_HOST | OUTGOING))
    }

    /// Whether its link header says that the capturing host has sent it.
    pub fn is_outgoing(&self) -> bool {
        self.direction() == Some(OUTGOING)
    }

    #[inline]
    fn direction(&self) -> Option<u8> {
        let is_named =
            |at| self.data.as_chunks().0.get(at).is_some_and(|address| capture_hosts().contains(address));
        match self.link_type {
            link_type::ETHERNET if is_named(1) => Some(OUTGOING),
            link_type::ETHERNET if is_named(0) => Some(TO_HOST),
            link_type::LINUX_SLL => self.data.get(1).copied(),
            link_type::LINUX_SLL2 => self.data.get(10).copied(),
            _ => None,
        }
    }

    /// Whether one of the `stations` has sent it for OSPF or LDP. Those run between routers, on a link that seldom
    /// has a switch with other ports.
    pub fn is_routing_hello_of(&self, stations: &Stations) -> bool {
        const OSPF: u8 = 89;
        const LDP: [u8; 2] = 646u16.to_be_bytes();
        self.link_type == link_type::ETHERNET
            && self.is_from(stations)
            && self.ip_payload().is_some_and(|(protocol, payload)| {
                protocol == OSPF || (protocol == UDP && payload.get(2..4) == Some(&LDP))
            })
    }

    fn is_from(&self, stations: &Stations) -> bool {
        stations.0.iter().any(|address| self.data.get(6..12) == Some(address))
    }

    fn is_usual(&self, is_strangers: bool) -> bool {
        self.ip_payload().is_some_and(|(protocol, payload)| is_usual(protocol, payload, is_strangers))
    }

    /// IP's protocol, and what follows its header. It looks behind VLAN tags, but into no tunnel or label.
    fn ip_payload(&self) -> Option<(u8, &[u8])> {
        const HOP_BY_HOP: u8 = 0;
        let (mut layer, mut rest) = link::first(self.link_type, Rest::of(self.data, self.wire_len)).ok()?;
        loop {
            match layer {
                Layer::Typed(ether_type::IPV4 | ether_type::IPV6) | Layer::Ip => break,
                Layer::Typed(kind) if !is_vlan(kind) => return None,
                _ => (layer, rest) = layer.enter(rest).ok()?,
            }
        }
        let (ip, after) = (rest.data, |len: usize| rest.data.get(len..).unwrap_or_default());
        match *ip {
            [first @ 0x45..=0x4f, _, _, _, _, _, _, _, _, protocol, ..] => {
                Some((protocol, after(4 * usize::from(first & 15))))
            }
            [0x60..=0x6f, _, _, _, _, _, HOP_BY_HOP, ..] if ip.len() > 40 => Some((ip[40], after(48))),
            [0x60..=0x6f, _, _, _, _, _, protocol, ..] => Some((protocol, after(40))),
            _ => None,
        }
    }
}

/// Whether an IP packet looks for neighbours, an address or a name, or joins a multicast group, or is a stranger's
/// ICMP or UDP that is no routers' protocol.
fn is_usual(protocol: u8, payload: &[u8], is_strangers: bool) -> bool {
    const ICMP: u8 = 1;
    const IGMP: u8 = 2;
    const ICMPV6: u8 = 58;
    /// DHCP's and DHCPv6's servers, mDNS and LLMNR.
    const PORTS: [u16; 4] = [67, 547, 5353, 5355];
    /// RIP, RIPng, LDP, HSRP for IPv4 and IPv6, GLBP, and BFD's control, echo, multihop and bundle ports.
    const ROUTERS_PORTS: [u16; 10] = [520, 521, 646, 1985, 2029, 3222, 3784, 3785, 4784, 6784];
    const ROUTER_ADVERTISEMENT: u8 = 134;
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
