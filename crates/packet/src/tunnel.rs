//! Tunnels over IP. Their addresses and identifiers stay out of the key.

use crate::Skip;
use crate::ip::protocol;
use crate::layer::{Layer, Next, Rest, be16};
use crate::link::ether_type;

mod port {
    pub const L2TP: u16 = 1701;
    pub const GTP_U: u16 = 2152;
    pub const GRE: u16 = 4754;
    pub const VXLAN: u16 = 4789;
    pub const VXLAN_GPE: u16 = 4790;
    pub const GENEVE: u16 = 6081;
    pub const MPLS: u16 = 6635;
    /// Linux's default, from before the standard.
    pub const LINUX_VXLAN: u16 = 8472;
}

/// Steps over the tunnel header that an IP payload of this protocol starts with.
pub(crate) fn enter(ip_protocol: u8, rest: Rest<'_>) -> Next<'_> {
    match ip_protocol {
        protocol::IPV4 | protocol::IPV6 => Ok((Layer::Ip, rest)),
        protocol::UDP => udp(rest),
        protocol::GRE => gre(rest),
        protocol::MPLS => Ok((Layer::Typed(ether_type::MPLS), rest)),
        protocol::ETHER_IP => Ok((Layer::Ethernet, rest.skip(2))),
        protocol::ETHERNET => Ok((Layer::Ethernet, rest)),
        _ => Err(Skip::NotTcp),
    }
}

fn udp(rest: Rest<'_>) -> Next<'_> {
    let ports = rest.peek::<4>()?;
    let rest = rest.skip(8);
    match (be16(ports, 0), be16(ports, 2)) {
        (_, port::VXLAN | port::LINUX_VXLAN | port::VXLAN_GPE) => vxlan(rest),
        (_, port::GENEVE) => geneve(rest),
        (_, port::MPLS) => Ok((Layer::Typed(ether_type::MPLS), rest)),
        (_, port::GRE) => gre(rest),
        // These two answer to whichever port the peer sent from.
        (_, port::GTP_U) | (port::GTP_U, _) => gtp_u(rest),
        (_, port::L2TP) | (port::L2TP, _) => l2tp(rest),
        _ => Err(Skip::NotTcp),
    }
}

/// The bytes taken by optional fields of `each` bytes, one for every bit of `mask` set in `flags`.
fn optional(flags: u8, mask: u8, each: usize) -> usize {
    (flags & mask).count_ones() as usize * each
}

/// RFC 2890, and version 1 from RFC 2637.
fn gre(rest: Rest<'_>) -> Next<'_> {
    const CHECKSUM: u8 = 0x80;
    const ROUTED: u8 = 0x40;
    const KEY: u8 = 0x20;
    const SEQUENCE: u8 = 0x10;
    const ACKNOWLEDGMENT: u8 = 0x80;
    const ERSPAN_I_OR_II: u16 = 0x88be;
    const ERSPAN_III: u16 = 0x22eb;

    let header = rest.peek::<4>()?;
    let (flags, version) = (header[0], header[1] & 7);
    if flags & ROUTED != 0 || version > 1 {
        return Err(Skip::NotTcp);
    }
    let acknowledgment = if version == 1 { optional(header[1], ACKNOWLEDGMENT, 4) } else { 0 };
    let rest = rest.skip(4 + optional(flags, CHECKSUM | KEY | SEQUENCE, 4) + acknowledgment);
    match be16(header, 2) {
        // Type I has no header of its own, and is known by having no sequence number.
        ERSPAN_I_OR_II => Ok((Layer::Ethernet, rest.skip(optional(flags, SEQUENCE, 8)))),
        ERSPAN_III => erspan_iii(rest),
        kind => Ok((Layer::Typed(kind), rest)),
    }
}

fn erspan_iii(rest: Rest<'_>) -> Next<'_> {
    const PLATFORM_HEADER: u8 = 0x01;
    let header = rest.peek::<12>()?;
    let rest = rest.skip(12 + optional(header[11], PLATFORM_HEADER, 8));
    match (header[10] >> 2) & 0x1f {
        0 => Ok((Layer::Ethernet, rest)),
        2 => Ok((Layer::Ip, rest)),
        _ => Err(Skip::NotTcp),
    }
}

/// RFC 7348, with the generic protocol extension.
fn vxlan(rest: Rest<'_>) -> Next<'_> {
    const VALID: u8 = 0x08;
    const NEXT_PROTOCOL: u8 = 0x04;
    let header = rest.peek::<8>()?;
    let layer = match (header[0] & (VALID | NEXT_PROTOCOL), header[3]) {
        (VALID, _) | (0x0c, 3) => Layer::Ethernet,
        (0x0c, 1 | 2) => Layer::Ip,
        _ => return Err(Skip::NotTcp),
    };
    Ok((layer, rest.skip(8)))
}

/// RFC 8926.
fn geneve(rest: Rest<'_>) -> Next<'_> {
    let header = rest.peek::<8>()?;
    if header[0] >> 6 != 0 {
        return Err(Skip::NotTcp);
    }
    Ok((Layer::Typed(be16(header, 2)), rest.skip(8 + usize::from(header[0]) * 4)))
}

/// 3GPP TS 29.281.
fn gtp_u(rest: Rest<'_>) -> Next<'_> {
    const VERSION_1: u8 = 0x30;
    const USER_DATA: u8 = 0xff;
    const ANY_OPTIONAL_FIELD: u8 = 0x07;
    const EXTENSION: u8 = 0x04;

    let &[flags, message] = rest.peek()?;
    if flags & 0xf0 != VERSION_1 || message != USER_DATA {
        return Err(Skip::NotTcp);
    }
    if flags & ANY_OPTIONAL_FIELD == 0 {
        return Ok((Layer::Ip, rest.skip(8)));
    }
    if flags & EXTENSION == 0 {
        return Ok((Layer::Ip, rest.skip(12)));
    }
    // Each extension ends in the type of the next, as the fixed header does. Stand on that byte.
    let mut rest = rest.skip(11);
    loop {
        match *rest.peek()? {
            [0, _] => return Ok((Layer::Ip, rest.skip(1))),
            [_, 0] => return Err(Skip::Malformed),
            [_, words] => rest = rest.skip(usize::from(words) * 4),
        }
    }
}

/// Data messages of version 2 (RFC 2661).
fn l2tp(rest: Rest<'_>) -> Next<'_> {
    const CONTROL: u8 = 0x80;
    const LENGTH: u8 = 0x40;
    const SEQUENCE: u8 = 0x08;
    const OFFSET: u8 = 0x02;

    let &[flags, version] = rest.peek()?;
    if flags & CONTROL != 0 || version != 2 {
        return Err(Skip::NotTcp);
    }
    let rest = rest.skip(6 + optional(flags, LENGTH, 2) + optional(flags, SEQUENCE, 4));
    let padding = if flags & OFFSET == 0 { 0 } else { 2 + usize::from(be16(rest.peek::<2>()?, 0)) };
    Ok((Layer::Ppp, rest.skip(padding)))
}
