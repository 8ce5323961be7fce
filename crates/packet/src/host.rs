//! Frames that a capturing host may have sent itself, on a port that only listens.

use crate::layer::{Layer, Rest};
use crate::tag::{ether_type, is_vlan};
use crate::{Frame, link, link_type};

impl Frame<'_> {
    /// For a frame without TCP. Linux's own link types tell the direction. Ethernet does not, so there it goes by
    /// what any host sends on an interface that is merely up.
    pub fn may_be_hosts_own(&self) -> bool {
        const OUTGOING: u8 = 4;
        match self.link_type {
            link_type::LINUX_SLL => self.data.get(1) == Some(&OUTGOING),
            link_type::LINUX_SLL2 => self.data.get(10) == Some(&OUTGOING),
            other => link::first(other, Rest::of(self.data, self.wire_len))
                .is_ok_and(|(layer, rest)| is_usual(layer, rest)),
        }
    }
}

/// Looks behind VLAN tags, but into no tunnel or label.
fn is_usual(mut layer: Layer, mut rest: Rest<'_>) -> bool {
    const ARP: u16 = 0x0806;
    const LLDP: u16 = 0x88cc;
    loop {
        match layer {
            Layer::Typed(ARP | LLDP) => return true,
            Layer::Typed(ether_type::IPV4 | ether_type::IPV6) | Layer::Ip => return is_discovery(rest.data),
            Layer::Typed(kind) if !is_vlan(kind) => return false,
            _ => match layer.enter(rest) {
                Ok(next) => (layer, rest) = next,
                Err(_) => return false,
            },
        }
    }
}

/// Whether an IP packet looks for neighbours, an address or a name, or joins a multicast group.
fn is_discovery(ip: &[u8]) -> bool {
    const HOP_BY_HOP: u8 = 0;
    const IGMP: u8 = 2;
    const UDP: u8 = 17;
    const ICMPV6: u8 = 58;
    /// DHCP's and DHCPv6's servers, mDNS and LLMNR.
    const PORTS: [u16; 4] = [67, 547, 5353, 5355];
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
        (UDP, &[_, _, high, low, ..]) => PORTS.contains(&u16::from_be_bytes([high, low])),
        _ => false,
    }
}
