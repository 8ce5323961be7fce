//! Tunnels over IP. Their addresses and identifiers stay out of the key.

use crate::ip::{Datagram, protocol};
use crate::layer::{Layer, Next, Rest, be16, out_of_line};
use crate::tag::{self, ether_type};
use crate::{Skip, guess, mirror};

mod port {
    pub const L2TP: u16 = 1701;
    pub const GTP_U: u16 = 2152;
    pub const TEREDO: u16 = 3544;
    pub const LISP: u16 = 4341;
    pub const GRE: u16 = 4754;
    pub const VXLAN: u16 = 4789;
    pub const VXLAN_GPE: u16 = 4790;
    pub const CAPWAP_DATA: u16 = 5247;
    pub const GUE: u16 = 6080;
    pub const GENEVE: u16 = 6081;
    pub const MPLS: u16 = 6635;
    /// Linux's default, from before the standard.
    pub const LINUX_VXLAN: u16 = 8472;
    pub const JUNIPER_MIRROR: u16 = 30030;
    pub const TZSP: u16 = 37008;
    /// Inside a Cisco ACI fabric.
    pub const ACI_VXLAN: u16 = 48879;
}

const ERSPAN_I_OR_II: u16 = 0x88be;
const ERSPAN_III: u16 = 0x22eb;

/// Whether a datagram's tunnel is one that only mirrors use.
pub(crate) fn is_for_mirrors(datagram: &Datagram<'_>) -> bool {
    datagram.payload.peek::<4>().is_ok_and(|header| {
        matches!(
            (datagram.protocol, be16(header, 2)),
            (protocol::GRE, ERSPAN_I_OR_II | ERSPAN_III) | (protocol::UDP, port::TZSP | port::JUNIPER_MIRROR)
        )
    })
}

/// Steps over the tunnel header that a datagram's payload starts with, if its ends are believed.
#[inline(always)]
pub(crate) fn enter<'a>(datagram: &Datagram<'a>) -> Next<'a> {
    match datagram.addresses.are_tunnel_ends() {
        true => enter_any(datagram.protocol, datagram.payload),
        false => Err(Skip::NotTcp),
    }
}

/// The same for an IP payload of this protocol, whoever sent it.
#[inline(always)]
pub(crate) fn enter_any(ip_protocol: u8, rest: Rest<'_>) -> Next<'_> {
    match ip_protocol {
        protocol::UDP => udp(rest),
        _ => out_of_line(other_than_udp(ip_protocol, rest)),
    }
}

#[inline(never)]
fn other_than_udp(ip_protocol: u8, rest: Rest<'_>) -> Next<'_> {
    match ip_protocol {
        protocol::IPV4 | protocol::IPV6 => Ok((Layer::Ip, rest)),
        protocol::GRE => gre(rest),
        protocol::MPLS => Ok((Layer::Typed(ether_type::MPLS), rest)),
        protocol::ETHER_IP => Ok((Layer::Ethernet, rest.skip(2))),
        protocol::ETHERNET => Ok((Layer::Ethernet, rest)),
        protocol::NSH => Ok((Layer::Typed(ether_type::NSH), rest)),
        // Session zero is for control messages (RFC 3931, 4.1.1).
        protocol::L2TP if rest.peek::<4>()? != &[0; 4] => l2tp_v3(rest.skip(4)),
        _ => Err(Skip::NotTcp),
    }
}

#[inline(always)]
fn udp(rest: Rest<'_>) -> Next<'_> {
    let ports = rest.peek::<4>()?;
    let rest = rest.skip(8);
    match (be16(ports, 0), be16(ports, 2)) {
        (_, port::VXLAN | port::LINUX_VXLAN | port::VXLAN_GPE) => vxlan(rest),
        (_, port::GENEVE) => geneve(rest),
        (_, port::MPLS) => Ok((Layer::Typed(ether_type::MPLS), rest)),
        (_, port::GRE) => out_of_line(gre(rest)),
        // These answer to whichever port the peer sent from.
        (_, port::GTP_U) | (port::GTP_U, _) => gtp_u(rest),
        (_, port::L2TP) | (port::L2TP, _) => out_of_line(l2tp(rest)),
        (source, destination) => out_of_line(on_rare_port(source, destination, rest)),
    }
}

/// A client may have picked any of these ports for DNS or QUIC, and the headers are too plain to tell.
#[inline(never)]
fn on_rare_port(source: u16, destination: u16, rest: Rest<'_>) -> Next<'_> {
    guess::confirmed(match (source, destination) {
        (_, port::TZSP) => mirror::tzsp(rest),
        (_, port::JUNIPER_MIRROR) => mirror::juniper(rest),
        (_, port::LISP) => Ok((Layer::Ip, rest.skip(8))),
        (_, port::ACI_VXLAN) => Ok((Layer::Ethernet, rest.skip(8))),
        (_, port::GUE) => gue(rest),
        (_, port::CAPWAP_DATA) | (port::CAPWAP_DATA, _) => capwap(rest),
        (_, port::TEREDO) | (port::TEREDO, _) => teredo(rest),
        _ => Err(Skip::NotTcp),
    }?)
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
    const WCCP: u16 = 0x883e;

    let header = rest.peek::<4>()?;
    let (flags, version) = (header[0], header[1] & 7);
    if flags & ROUTED != 0 || version > 1 {
        return Err(Skip::NotTcp);
    }
    let acknowledgment = if version == 1 { optional(header[1], ACKNOWLEDGMENT, 4) } else { 0 };
    let rest = rest.skip(4 + optional(flags, CHECKSUM | KEY | SEQUENCE, 4) + acknowledgment);
    match be16(header, 2) {
        ERSPAN_I_OR_II => mirror::erspan(if flags & SEQUENCE == 0 { 1 } else { 2 }, rest),
        ERSPAN_III => mirror::erspan(3, rest),
        // Version 2 puts a redirect header before the packet.
        WCCP => Ok((Layer::Ip, rest.skip(if rest.peek::<1>()?[0] >> 4 == 4 { 0 } else { 4 }))),
        // In GRE, the EtherType comes before the metadata.
        ether_type::CISCO_METADATA => {
            let header = rest.peek::<4>()?;
            Ok((Layer::Typed(be16(header, 0)), rest.skip(4 + 4 * usize::from(header[3].max(1)))))
        }
        kind => Ok((Layer::Typed(kind), rest)),
    }
}

/// RFC 7348, with the generic protocol extension.
#[inline(always)]
fn vxlan(rest: Rest<'_>) -> Next<'_> {
    const VALID: u8 = 0x08;
    const NEXT_PROTOCOL: u8 = 0x04;
    let header = rest.peek::<8>()?;
    let layer = match (header[0] & (VALID | NEXT_PROTOCOL), header[3]) {
        (VALID, _) => Layer::Ethernet,
        (0x0c, protocol) => tag::next_protocol(protocol).ok_or(Skip::NotTcp)?,
        _ => return Err(Skip::NotTcp),
    };
    Ok((layer, rest.skip(8)))
}

/// RFC 8926.
#[inline(always)]
fn geneve(rest: Rest<'_>) -> Next<'_> {
    let header = rest.peek::<8>()?;
    if header[0] >> 6 != 0 {
        return Err(Skip::NotTcp);
    }
    Ok((Layer::Typed(be16(header, 2)), rest.skip(8 + usize::from(header[0]) * 4)))
}

/// 3GPP TS 29.281.
#[inline(always)]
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
        return guess::in_gtp(rest.skip(8));
    }
    if flags & EXTENSION == 0 {
        return guess::in_gtp(rest.skip(12));
    }
    // Each extension ends in the type of the next, as the fixed header does. Stand on that byte.
    let mut rest = rest.skip(11);
    loop {
        match *rest.peek()? {
            [0, _] => return guess::in_gtp(rest.skip(1)),
            [_, 0] => return Err(Skip::Malformed),
            [_, words] => rest = rest.skip(usize::from(words) * 4),
        }
    }
}

/// Data messages of version 2 (RFC 2661) and version 3 (RFC 3931, 4.1.2).
fn l2tp(rest: Rest<'_>) -> Next<'_> {
    const CONTROL: u8 = 0x80;
    const LENGTH: u8 = 0x40;
    const SEQUENCE: u8 = 0x08;
    const OFFSET: u8 = 0x02;

    let &[flags, version] = rest.peek()?;
    match (flags & CONTROL, version) {
        (0, 2) => {}
        (0, 3) => return l2tp_v3(rest.skip(8)),
        _ => return Err(Skip::NotTcp),
    }
    let rest = rest.skip(6 + optional(flags, LENGTH, 2) + optional(flags, SEQUENCE, 4));
    let padding = if flags & OFFSET == 0 { 0 } else { 2 + usize::from(be16(rest.peek::<2>()?, 0)) };
    Ok((Layer::Serial, rest.skip(padding)))
}

fn l2tp_v3(after_session: Rest<'_>) -> Next<'_> {
    guess::in_l2tp_v3(after_session).map_err(|skip| if skip == Skip::NotIp { Skip::NotTcp } else { skip })
}

/// RFC 5415, 4.3: unencrypted data with an Ethernet frame, or with the first fragment of one.
fn capwap(rest: Rest<'_>) -> Next<'_> {
    const NATIVE_FRAME: u8 = 0x01;
    const KEEP_ALIVE: u8 = 0x08;
    let header = rest.peek::<8>()?;
    let offset = be16(header, 6) >> 3;
    if header[0] != 0 || header[2] & NATIVE_FRAME != 0 || header[3] & KEEP_ALIVE != 0 || offset != 0 {
        return Err(Skip::NotTcp);
    }
    Ok((Layer::Ethernet, rest.skip(usize::from(header[1] >> 3) * 4)))
}

/// Generic UDP Encapsulation. Variant 0 names an IP protocol, and variant 1 is bare IP.
fn gue(rest: Rest<'_>) -> Next<'_> {
    match *rest.peek()? {
        [words @ 0..0x20, ip_protocol] => other_than_udp(ip_protocol, rest.skip(4 + 4 * usize::from(words))),
        [0x40..0x80, _] => Ok((Layer::Ip, rest)),
        _ => Err(Skip::NotTcp),
    }
}

/// RFC 4380, 5.1.1. Authentication comes only with router solicitations and their answers.
fn teredo(rest: Rest<'_>) -> Next<'_> {
    let has_origin = rest.peek()? == &[0, 0];
    Ok((Layer::Ip, rest.skip(if has_origin { 8 } else { 0 })))
}
