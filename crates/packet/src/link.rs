//! The header that a capture's frames start with, by link type, and the framing of serial links.

use crosstap_timing::{CaptureTime, Micros};

use crate::Skip;
use crate::layer::{Layer, NextLayer, Rest, be16, out_of_line, typed};
use crate::tag::ether_type;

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
    pub const ATM_RFC1483: u16 = 100;
    pub const RAW: u16 = 101;
    pub const CISCO_HDLC: u16 = 104;
    pub const LINUX_ATM_CLIP: u16 = 106;
    pub const FRAME_RELAY: u16 = 107;
    pub const LOOP: u16 = 108;
    pub const ENC: u16 = 109;
    pub const LINUX_SLL: u16 = 113;
    pub const PFLOG: u16 = 117;
    pub const JUNIPER_PPPOE: u16 = 167;
    pub const JUNIPER_ETHER: u16 = 178;
    pub const JUNIPER_PPP: u16 = 179;
    pub const JUNIPER_CISCO_HDLC: u16 = 181;
    pub const PPI: u16 = 192;
    pub const PPP_WITH_DIRECTION: u16 = 204;
    pub const CISCO_HDLC_WITH_DIRECTION: u16 = 205;
    pub const MPLS: u16 = 219;
    pub const IPNET: u16 = 226;
    pub const IPV4: u16 = 228;
    pub const IPV6: u16 = 229;
    pub const NFLOG: u16 = 239;
    /// No file has this. A reader gives it to an NFLOG frame that has waited for no batch, so that its time is true.
    pub const PROMPT_NFLOG: u16 = 0xff00 | NFLOG;
    pub const PKTAP: u16 = 258;
    pub const ETHERNET_WITH_PREAMBLE: u16 = 274;
    pub const LINUX_SLL2: u16 = 276;
}

/// Steps over the header that a capture of this link type starts with.
#[inline(always)]
pub(crate) fn first(link: u16, rest: Rest<'_>) -> NextLayer<'_> {
    if link == link_type::ETHERNET {
        Ok((Layer::Ethernet, rest))
    } else {
        out_of_line(other_than_ethernet(link, rest))
    }
}

#[inline(never)]
fn other_than_ethernet(link: u16, rest: Rest<'_>) -> NextLayer<'_> {
    use link_type::*;
    Ok(match link {
        RAW | OLD_RAW | OPENBSD_RAW | IPV4 | IPV6 => (Layer::Ip, rest),
        // The address family's value and byte order vary by system; the IP version does not.
        NULL | LOOP => (Layer::Ip, rest.skip(4)),
        ENC => (Layer::Ip, rest.skip(12)),
        IPNET => (Layer::Ip, rest.skip(24)),
        PFLOG => (Layer::Ip, rest.skip(usize::from(rest.peek::<1>()?[0]).next_multiple_of(4))),
        CISCO_HDLC if !rest.data.starts_with(&[0xff, 0x03]) => typed::<4>(rest, 2)?,
        PPP | PPP_HDLC | CISCO_HDLC => (Layer::Serial, rest),
        PPP_WITH_DIRECTION | CISCO_HDLC_WITH_DIRECTION => (Layer::Serial, rest.skip(1)),
        PPP_ETHER => (Layer::Typed(ether_type::PPPOE_SESSION), rest),
        MPLS => (Layer::Typed(ether_type::MPLS), rest),
        ATM_RFC1483 | LINUX_ATM_CLIP => (Layer::Typed(ether_type::LLC), rest),
        ETHERNET_WITH_PREAMBLE => after_preamble(rest)?,
        FRAME_RELAY => frame_relay(rest)?,
        LINUX_SLL => typed::<16>(rest, 14)?,
        LINUX_SLL2 => typed::<20>(rest, 0)?,
        NFLOG | PROMPT_NFLOG => (Layer::Ip, nflog_attribute(rest, NFULA_PAYLOAD)?),
        JUNIPER_ETHER | JUNIPER_PPPOE => juniper(rest, Layer::Ethernet)?,
        JUNIPER_PPP | JUNIPER_CISCO_HDLC => juniper(rest, Layer::Serial)?,
        PPI => {
            let &[_, _, low, high, a, b, c, d] = rest.peek()?;
            wrapped(u32::from_le_bytes([a, b, c, d]), rest.skip(u16::from_le_bytes([low, high]).into()))?
        }
        PKTAP => {
            let &[a, b, c, d, _, _, _, _, e, f, g, h] = rest.peek()?;
            wrapped(u32::from_le_bytes([e, f, g, h]), rest.skip(u32::from_le_bytes([a, b, c, d]) as usize))?
        }
        _ => return Err(Skip::UnknownLink),
    })
}

/// The frame after a header that names its link type.
fn wrapped(link: u32, rest: Rest<'_>) -> NextLayer<'_> {
    match link.try_into() {
        Ok(link_type::PPI | link_type::PKTAP) | Err(_) => Err(Skip::UnknownLink),
        Ok(link) => first(link, rest),
    }
}

/// IEEE 802.3, clause 99. Any other delimiter starts a frame that may be sent in pieces.
fn after_preamble(rest: Rest<'_>) -> NextLayer<'_> {
    const PREAMBLE: u8 = 0x55;
    const WHOLE_FRAME: u8 = 0xd5;
    let rest = rest.skip(rest.data.iter().take_while(|&&byte| byte == PREAMBLE).count());
    if rest.peek()? == &[WHOLE_FRAME] { Ok((Layer::Ethernet, rest.skip(1))) } else { Err(Skip::UnknownLink) }
}

const NFULA_TIMESTAMP: u16 = 3;
const NFULA_PAYLOAD: u16 = 9;

/// When the kernel received the packet of an NFLOG frame, if it says so.
pub fn nflog_time(frame: &[u8]) -> Option<CaptureTime> {
    let both =
        u128::from_be_bytes(*nflog_attribute(Rest::new(frame, None), NFULA_TIMESTAMP).ok()?.peek().ok()?);
    let (seconds, micros) = (u32::try_from(both >> 64).ok()?, u32::try_from(both as u64).ok()?);
    (micros < 1_000_000).then(|| CaptureTime::from_secs(seconds.into()) + Micros::from_narrow(micros))
}

/// The value of one of an NFLOG frame's netlink attributes. Their headers are in the byte order of the machine that logged them.
fn nflog_attribute(frame: Rest<'_>, wanted: u16) -> Result<Rest<'_>, Skip> {
    let mut rest = frame.skip(4);
    // The first attribute's type is below 256.
    let read = if rest.peek::<4>()?[3] == 0 { u16::from_le_bytes } else { u16::from_be_bytes };
    while rest.len != Some(0) {
        let &[a, b, c, d] = rest.peek()?;
        match (read([a, b]), read([c, d])) {
            (0..4, _) => return Err(Skip::Malformed),
            (len, kind) if kind == wanted => return Ok(rest.limit(len.into()).skip(4)),
            (len, _) => rest = rest.skip(usize::from(len).next_multiple_of(4)),
        }
    }
    Err(Skip::NotIp)
}

/// What Junos writes. A packet for the routing engine has lost its link header, and a number says what is left.
fn juniper(rest: Rest<'_>, link: Layer) -> NextLayer<'_> {
    const EXTENSIONS: u8 = 0x80;
    const NO_LINK_HEADER: u8 = 0x02;
    let header = rest.peek::<6>()?;
    let [b'M', b'G', b'C', flags, ..] = *header else { return Err(Skip::Malformed) };
    let rest = rest.skip(if flags & EXTENSIONS == 0 { 4 } else { 6 + usize::from(be16(header, 4)) });
    if flags & NO_LINK_HEADER == 0 {
        return Ok((link, rest));
    }
    match u32::from_le_bytes(*rest.peek()?) {
        2 | 3 | 6 | 7 => Ok((Layer::Ip, rest.skip(4))),
        4 | 5 | 8 => Ok((Layer::Typed(ether_type::MPLS), rest.skip(4))),
        _ => Err(Skip::NotIp),
    }
}

/// RFC 2427, or Cisco's EtherType after the two bytes of address.
fn frame_relay(rest: Rest<'_>) -> NextLayer<'_> {
    match *rest.peek()? {
        [_, _, 0x03, 0xcc | 0x8e] => Ok((Layer::Ip, rest.skip(4))),
        [_, _, 0x03, 0x00] if rest.skip(4).peek()? == &[0x80, 0, 0, 0] => typed::<10>(rest, 8),
        _ => typed::<4>(rest, 2),
    }
}

/// PPP's protocol (RFC 1661). Its high byte, and the address and control bytes before it, may be compressed away.
pub(crate) fn ppp_protocol(rest: Rest<'_>) -> Result<(u16, Rest<'_>), Skip> {
    let rest = if rest.peek()? == &[0xff, 0x03] { rest.skip(2) } else { rest };
    Ok(match *rest.peek()? {
        [low, _] if low & 1 == 1 => (low.into(), rest.skip(1)),
        bytes => (u16::from_be_bytes(bytes), rest.skip(2)),
    })
}

pub(crate) fn is_cisco_hdlc(rest: Rest<'_>) -> bool {
    matches!(rest.data, [0x0f | 0x8f, 0x00, ..])
}

/// PPP or Cisco HDLC. Captures of either are labelled as the other, and the first byte tells them apart.
pub(crate) fn serial(rest: Rest<'_>) -> NextLayer<'_> {
    const FIRST_FRAGMENT: u8 = 0x80;
    const ETHERNET: u8 = 1;
    if is_cisco_hdlc(rest) {
        return typed::<4>(rest, 2);
    }
    let (protocol, rest) = ppp_protocol(rest)?;
    match protocol {
        0x0021 | 0x0057 => Ok((Layer::Ip, rest)),
        0x0281 | 0x0283 => Ok((Layer::Typed(ether_type::MPLS), rest)),
        // Bridging (RFC 3518).
        0x0031 if rest.peek::<2>()?[1] == ETHERNET => Ok((Layer::Ethernet, rest.skip(2))),
        // Multilink with long sequence numbers (RFC 1990). The packet inside states its own length.
        0x003d => match rest.peek::<4>()?[0] {
            flags if flags & FIRST_FRAGMENT == 0 => Err(Skip::Fragment),
            _ => Ok((Layer::Serial, Rest::new(rest.skip(4).data, None))),
        },
        _ => Err(Skip::NotIp),
    }
}
