//! Tunnels over IP. Their addresses and identifiers stay out of the key.

use crate::ip::{Datagram, protocol};
use crate::layer::{Layer, NextLayer, Rest, be16, out_of_line};
use crate::tag::{self, ether_type};
use crate::{Skip, UdpTunnel, guess, mirror};

pub(crate) const ERSPAN_I_OR_II: u16 = 0x88be;
pub(crate) const ERSPAN_III: u16 = 0x22eb;
const SPECTRUM_MIRROR: u16 = 0x8949;

/// The flags that announce GRE's optional fields, each of four bytes, in the order of those fields.
pub(crate) mod gre_flag {
    pub const CHECKSUM: u8 = 0x80;
    pub const KEY: u8 = 0x20;
    pub const SEQUENCE: u8 = 0x10;
}

/// Whether a datagram's tunnel is one that only mirrors use.
#[inline(always)]
pub(crate) fn is_for_mirrors(datagram: &Datagram<'_>) -> bool {
    datagram.payload.peek::<4>().is_ok_and(|header| match datagram.protocol {
        protocol::GRE => matches!(be16(header, 2), ERSPAN_I_OR_II | ERSPAN_III | SPECTRUM_MIRROR),
        protocol::UDP => matches!(
            UdpTunnel::on(be16(header, 0), be16(header, 2)),
            Some(UdpTunnel::Tzsp | UdpTunnel::JuniperMirror)
        ),
        _ => false,
    })
}

/// Steps over the tunnel header that a datagram's payload starts with, whoever sent it.
#[inline(always)]
pub(crate) fn enter<'a>(datagram: &Datagram<'a>) -> NextLayer<'a> {
    match datagram.protocol {
        protocol::UDP => udp(datagram.payload),
        ip_protocol => out_of_line(other_than_udp(ip_protocol, datagram.payload)),
    }
}

#[inline(never)]
fn other_than_udp(ip_protocol: u8, rest: Rest<'_>) -> NextLayer<'_> {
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
fn udp(rest: Rest<'_>) -> NextLayer<'_> {
    let ports = rest.peek::<4>()?;
    let rest = rest.skip(8);
    match UdpTunnel::on(be16(ports, 0), be16(ports, 2)).ok_or(Skip::NotTcp)? {
        UdpTunnel::Vxlan => vxlan(rest),
        UdpTunnel::Geneve => geneve(rest),
        UdpTunnel::Mpls => Ok((Layer::Typed(ether_type::MPLS), rest)),
        UdpTunnel::GtpU => guess::in_gtp(after_gtp_u(rest)?),
        kind => out_of_line(rarer_over_udp(kind, rest)),
    }
}

#[inline(never)]
fn rarer_over_udp(kind: UdpTunnel, rest: Rest<'_>) -> NextLayer<'_> {
    // A client may have picked a tunnel's port for DNS or QUIC, and most of these headers are too plain to tell.
    guess::confirmed(match kind {
        UdpTunnel::Gre => return gre(rest),
        UdpTunnel::L2tp => return l2tp(rest),
        UdpTunnel::Tzsp => mirror::tzsp(rest),
        UdpTunnel::JuniperMirror => mirror::juniper(rest),
        UdpTunnel::Lisp => Ok((Layer::Ip, rest.skip(8))),
        UdpTunnel::AciVxlan => Ok((Layer::Ethernet, rest.skip(8))),
        UdpTunnel::Gue => gue(rest),
        UdpTunnel::Capwap => capwap(rest),
        UdpTunnel::Teredo => teredo(rest),
        UdpTunnel::Vxlan | UdpTunnel::Geneve | UdpTunnel::Mpls | UdpTunnel::GtpU => Err(Skip::NotTcp),
    }?)
}

/// The bytes taken by optional fields of `each` bytes, one for every bit of `mask` set in `flags`.
pub(crate) fn optional(flags: u8, mask: u8, each: usize) -> usize {
    (flags & mask).count_ones() as usize * each
}

/// RFC 2890, and version 1 from RFC 2637.
fn gre(rest: Rest<'_>) -> NextLayer<'_> {
    use gre_flag::{CHECKSUM, KEY, SEQUENCE};
    const ROUTED: u8 = 0x40;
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
        // NVIDIA's Spectrum switches put a header of their own before the frame.
        SPECTRUM_MIRROR => Ok((Layer::Ethernet, rest.skip(22))),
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
pub(crate) fn vxlan(rest: Rest<'_>) -> NextLayer<'_> {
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
fn geneve(rest: Rest<'_>) -> NextLayer<'_> {
    let header = rest.peek::<8>()?;
    if header[0] >> 6 != 0 {
        return Err(Skip::NotTcp);
    }
    Ok((Layer::Typed(be16(header, 2)), rest.skip(8 + usize::from(header[0]) * 4)))
}

/// 3GPP TS 29.281.
#[inline(always)]
pub(crate) fn after_gtp_u(rest: Rest<'_>) -> Result<Rest<'_>, Skip> {
    const VERSION_1: u8 = 0x30;
    const USER_DATA: u8 = 0xff;
    const ANY_OPTIONAL_FIELD: u8 = 0x07;
    const EXTENSION: u8 = 0x04;

    let &[flags, message] = rest.peek()?;
    if flags & 0xf0 != VERSION_1 || message != USER_DATA {
        return Err(Skip::NotTcp);
    }
    if flags & ANY_OPTIONAL_FIELD == 0 {
        return Ok(rest.skip(8));
    }
    if flags & EXTENSION == 0 {
        return Ok(rest.skip(12));
    }
    // Each extension ends in the type of the next, as the fixed header does. Stand on that byte.
    let mut rest = rest.skip(11);
    loop {
        match *rest.peek()? {
            [0, _] => return Ok(rest.skip(1)),
            [_, 0] => return Err(Skip::Malformed),
            [_, words] => rest = rest.skip(usize::from(words) * 4),
        }
    }
}

/// Data messages of version 2 (RFC 2661) and version 3 (RFC 3931, 4.1.2).
fn l2tp(rest: Rest<'_>) -> NextLayer<'_> {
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

fn l2tp_v3(after_session: Rest<'_>) -> NextLayer<'_> {
    guess::in_l2tp_v3(after_session).map_err(|skip| if skip == Skip::NotIp { Skip::NotTcp } else { skip })
}

/// RFC 5415, 4.3: unencrypted data with an Ethernet frame, or with the first fragment of one.
fn capwap(rest: Rest<'_>) -> NextLayer<'_> {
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
fn gue(rest: Rest<'_>) -> NextLayer<'_> {
    match *rest.peek()? {
        [words @ 0..0x20, ip_protocol] => other_than_udp(ip_protocol, rest.skip(4 + 4 * usize::from(words))),
        [0x40..0x80, _] => Ok((Layer::Ip, rest)),
        _ => Err(Skip::NotTcp),
    }
}

/// RFC 4380, 5.1.1. Authentication comes only with router solicitations and their answers.
fn teredo(rest: Rest<'_>) -> NextLayer<'_> {
    let has_origin = rest.peek()? == &[0, 0];
    Ok((Layer::Ip, rest.skip(if has_origin { 8 } else { 0 })))
}
