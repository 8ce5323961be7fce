//! Link-layer headers, tags and labels.

use crate::Skip;
use crate::layer::{Layer, Next, Rest, be16};

/// The pcap `LINKTYPE_` numbers that the parser knows.
pub mod link_type {
    pub const NULL: u16 = 0;
    pub const ETHERNET: u16 = 1;
    pub const PPP: u16 = 9;
    /// Raw IP as older systems wrote it.
    pub const OLD_RAW: u16 = 12;
    pub const OPENBSD_RAW: u16 = 14;
    pub const PPP_HDLC: u16 = 50;
    pub const PPP_ETHER: u16 = 51;
    pub const RAW: u16 = 101;
    pub const CISCO_HDLC: u16 = 104;
    pub const LOOP: u16 = 108;
    pub const LINUX_SLL: u16 = 113;
    pub const IPV4: u16 = 228;
    pub const IPV6: u16 = 229;
    pub const LINUX_SLL2: u16 = 276;
}

pub(crate) mod ether_type {
    /// Values up to this one are IEEE 802.3 lengths.
    pub const MAX_LENGTH: u16 = 1500;
    pub const IPV4: u16 = 0x0800;
    pub const BRIDGED_ETHERNET: u16 = 0x6558;
    pub const VLAN: u16 = 0x8100;
    pub const IPV6: u16 = 0x86dd;
    pub const PPP: u16 = 0x880b;
    pub const MPLS: u16 = 0x8847;
    pub const MPLS_MULTICAST: u16 = 0x8848;
    pub const PPPOE_SESSION: u16 = 0x8864;
    pub const SERVICE_VLAN: u16 = 0x88a8;
    pub const BACKBONE_BRIDGE: u16 = 0x88e7;
    pub const VN_TAG: u16 = 0x8926;
    pub const OLD_QINQ: u16 = 0x9100;
}

/// Steps over the header that a capture of this link type starts with.
pub(crate) fn first(link: u16, rest: Rest<'_>) -> Next<'_> {
    use link_type::*;
    Ok(match link {
        ETHERNET => (Layer::Ethernet, rest),
        RAW | OLD_RAW | OPENBSD_RAW | IPV4 | IPV6 => (Layer::Ip, rest),
        // The address family's value and byte order vary by system; the IP version does not.
        NULL | LOOP => (Layer::Ip, rest.skip(4)),
        PPP | PPP_HDLC => (Layer::Ppp, rest),
        PPP_ETHER => (Layer::Typed(ether_type::PPPOE_SESSION), rest),
        CISCO_HDLC => typed::<4>(rest, 2)?,
        LINUX_SLL => typed::<16>(rest, 14)?,
        LINUX_SLL2 => typed::<20>(rest, 0)?,
        _ => return Err(Skip::UnknownLink),
    })
}

/// Steps over a header of `N` bytes that has an EtherType at `type_at`.
#[inline(always)]
fn typed<const N: usize>(rest: Rest<'_>, type_at: usize) -> Next<'_> {
    Ok((Layer::Typed(be16(rest.peek::<N>()?, type_at)), rest.skip(N)))
}

#[inline(always)]
pub(crate) fn ethernet(rest: Rest<'_>) -> Next<'_> {
    typed::<14>(rest, 12)
}

#[inline(always)]
pub(crate) fn vlan(rest: Rest<'_>) -> Next<'_> {
    typed::<4>(rest, 2)
}

/// Steps over the header that `kind` announces, which is not IP.
pub(crate) fn shim(kind: u16, rest: Rest<'_>) -> Next<'_> {
    use ether_type::*;
    match kind {
        VLAN | SERVICE_VLAN | OLD_QINQ => vlan(rest),
        VN_TAG => typed::<6>(rest, 4),
        MPLS | MPLS_MULTICAST => mpls(rest),
        PPPOE_SESSION => {
            let len = be16(rest.peek::<6>()?, 4);
            Ok((Layer::Ppp, Rest { binding: true, ..rest.skip(6).limit(len.into()) }))
        }
        PPP => Ok((Layer::Ppp, rest)),
        BRIDGED_ETHERNET => Ok((Layer::Ethernet, rest)),
        BACKBONE_BRIDGE => Ok((Layer::Ethernet, rest.skip(4))),
        // LLC with a SNAP header (RFC 1042).
        0..=MAX_LENGTH if rest.data.starts_with(&[0xaa, 0xaa, 3, 0, 0, 0]) => typed::<8>(rest, 6),
        _ => Err(Skip::NotIp),
    }
}

/// RFC 1661. The address and control bytes, and the protocol's high byte, may be compressed away.
pub(crate) fn ppp(rest: Rest<'_>) -> Next<'_> {
    let rest = if rest.data.starts_with(&[0xff, 0x03]) { rest.skip(2) } else { rest };
    match *rest.peek()? {
        [0x21 | 0x57, _] => Ok((Layer::Ip, rest.skip(1))),
        [0x00, 0x21 | 0x57] => Ok((Layer::Ip, rest.skip(2))),
        [0x02, 0x81 | 0x83] => Ok((Layer::Typed(ether_type::MPLS), rest.skip(2))),
        _ => Err(Skip::NotIp),
    }
}

/// A label stack does not say what it carries: IP, or an Ethernet pseudowire with or without a
/// control word (RFC 4448). The first four bits tell, unless they begin a MAC address (RFC 4928).
fn mpls(mut rest: Rest<'_>) -> Next<'_> {
    while rest.peek::<4>()?[2] & 1 == 0 {
        rest = rest.skip(4);
    }
    let rest = rest.skip(4);
    let start = rest.peek::<6>()?;
    let ip_len = match start[0] >> 4 {
        0 if looks_like_ethernet(rest.skip(4)) => return Ok((Layer::Ethernet, rest.skip(4))),
        4 => Some(u32::from(be16(start, 2))),
        6 => Some(u32::from(be16(start, 4)) + 40),
        _ => None,
    };
    const MAX_PADDING: u32 = 32;
    let ip_fits = ip_len.zip(rest.len).is_some_and(|(ip, wire)| ip.abs_diff(wire) <= MAX_PADDING);
    if !ip_fits && looks_like_ethernet(rest) {
        Ok((Layer::Ethernet, rest))
    } else if ip_len.is_some() {
        Ok((Layer::Ip, rest))
    } else {
        Err(Skip::NotIp)
    }
}

fn looks_like_ethernet(rest: Rest<'_>) -> bool {
    use ether_type::*;
    rest.peek::<15>().is_ok_and(|start| {
        matches!(
            (be16(start, 12), start[14] >> 4),
            (IPV4, 4) | (IPV6, 6) | (PPPOE_SESSION, 1) | (VLAN | SERVICE_VLAN | OLD_QINQ | MPLS, _)
        )
    })
}
