//! IPv4, IPv6 and their extension headers.

use crate::Skip;
use crate::layer::{Rest, be16, be32};

pub(crate) mod protocol {
    pub const HOP_BY_HOP: u8 = 0;
    pub const IPV4: u8 = 4;
    pub const TCP: u8 = 6;
    pub const UDP: u8 = 17;
    pub const IPV6: u8 = 41;
    pub const ROUTING: u8 = 43;
    pub const FRAGMENT: u8 = 44;
    pub const GRE: u8 = 47;
    pub const ESP: u8 = 50;
    pub const AUTHENTICATION: u8 = 51;
    pub const DESTINATION_OPTIONS: u8 = 60;
    pub const ETHER_IP: u8 = 97;
    pub const L2TP: u8 = 115;
    pub const MPLS: u8 = 137;
    pub const ETHERNET: u8 = 143;
    pub const NSH: u8 = 145;

    /// Besides TCP. ICMP is 1 and 58, and SCTP is 132.
    #[rustfmt::skip]
    pub const COMMON: [u8; 15] = [
        1, IPV4, UDP, IPV6, ROUTING, FRAGMENT, GRE, ESP, AUTHENTICATION, 58, DESTINATION_OPTIONS, L2TP, 132, MPLS, ETHERNET,
    ];
}

/// Source, then destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Addresses {
    V4([u8; 8]),
    V6([u8; 32]),
}

/// An IP packet, less the headers that have been read so far.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Datagram<'a> {
    pub addresses: Addresses,
    pub ttl: u8,
    /// Zero in IPv6.
    pub id: u16,
    /// What `payload` starts with.
    pub protocol: u8,
    pub fragment: Option<Fragment>,
    pub payload: Rest<'a>,
    /// The bytes on the wire after the end that the header states.
    pub excess: u32,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Fragment {
    pub id: u32,
    pub offset: u16,
    pub is_last: bool,
}

impl Fragment {
    /// `None` for a whole datagram, which includes IPv6's atomic fragments (RFC 6946).
    #[inline(always)]
    fn new(id: u32, offset: u16, more: bool) -> Option<Fragment> {
        (offset != 0 || more).then_some(Fragment { id, offset, is_last: !more })
    }
}

#[inline(always)]
pub(crate) fn any_version(rest: Rest<'_>) -> Result<Datagram<'_>, Skip> {
    match rest.peek::<1>()?[0] >> 4 {
        4 => v4(rest),
        6 => v6(rest),
        _ => Err(Skip::NotIp),
    }
}

#[inline(always)]
pub(crate) fn v4(rest: Rest<'_>) -> Result<Datagram<'_>, Skip> {
    let header = rest.peek::<20>()?;
    if !(0x45..=0x4f).contains(&header[0]) {
        return Err(Skip::Malformed);
    }
    let header_len = usize::from(header[0] & 0x0f) * 4;
    let id = be16(header, 4);
    let flags_and_offset = be16(header, 6);
    let mut addresses = *header.last_chunk().expect("the header is longer");
    if let Some(options @ [_, ..]) = rest.data.get(header.len()..header_len) {
        addresses = with_final_destination(addresses, options);
    }
    let (packet, excess) = with_length(rest, be16(header, 2))?;
    Ok(Datagram {
        addresses: Addresses::V4(addresses),
        ttl: header[8],
        id,
        protocol: header[9],
        fragment: Fragment::new(id.into(), flags_and_offset << 3, flags_and_offset & 0x2000 != 0),
        payload: packet.skip(header_len),
        excess,
    })
}

/// Until a source route is used up, the endpoint is its last address (RFC 791, 3.1).
#[cold]
fn with_final_destination(mut addresses: [u8; 8], mut options: &[u8]) -> [u8; 8] {
    const NOP: u8 = 1;
    const LOOSE_ROUTE: u8 = 131;
    const STRICT_ROUTE: u8 = 137;
    loop {
        let len = match *options {
            [NOP, ..] => 1,
            [1..=u8::MAX, len @ 2..=u8::MAX, ..] if usize::from(len) <= options.len() => len.into(),
            _ => return addresses,
        };
        if let [LOOSE_ROUTE | STRICT_ROUTE, _, pointer, .., a, b, c, d] = options[..len]
            && usize::from(pointer) < len
        {
            addresses[4..].copy_from_slice(&[a, b, c, d]);
        }
        options = &options[len..];
    }
}

#[inline(always)]
pub(crate) fn v6(rest: Rest<'_>) -> Result<Datagram<'_>, Skip> {
    let header = rest.peek::<40>()?;
    if header[0] >> 4 != 6 {
        return Err(Skip::Malformed);
    }
    let (payload, excess) = with_length(rest.skip(40), be16(header, 4))?;
    Ok(Datagram {
        addresses: Addresses::V6(*header.last_chunk().expect("the header is longer")),
        ttl: header[7],
        id: 0,
        protocol: header[6],
        fragment: None,
        payload,
        excess,
    })
}

/// Applies a length field. Segmentation offload and jumbograms leave it zero: the wire length holds.
#[inline(always)]
fn with_length(rest: Rest<'_>, claimed: u16) -> Result<(Rest<'_>, u32), Skip> {
    let claimed = u32::from(claimed);
    let len = match rest.len {
        Some(len) if claimed == 0 || (rest.binding && len < claimed) => len,
        None if claimed == 0 => return Err(Skip::Truncated),
        _ => claimed,
    };
    Ok((rest.limit(len), rest.len.unwrap_or(0).saturating_sub(len)))
}

impl Datagram<'_> {
    #[inline(always)]
    pub fn starts_with_extension(&self) -> bool {
        use protocol::*;
        match self.protocol {
            AUTHENTICATION => true,
            HOP_BY_HOP | ROUTING | FRAGMENT | DESTINATION_OPTIONS => {
                matches!(self.addresses, Addresses::V6(..))
            }
            _ => false,
        }
    }

    /// Steps over one extension header (RFC 8200, RFC 4302). Returns whether it holds a mobile node's home address,
    /// which becomes an endpoint if `believes_home`.
    pub fn read_extension(&mut self, believes_home: bool) -> Result<bool, Skip> {
        const HOME_ROUTE: u8 = 2;
        let header = self.payload.peek::<8>()?;
        let len = match self.protocol {
            protocol::AUTHENTICATION => (usize::from(header[1]) + 2) * 4,
            protocol::FRAGMENT => {
                self.fragment = Fragment::new(be32(header, 4), be16(header, 2) & !7, header[3] & 1 != 0);
                8
            }
            _ => (usize::from(header[1]) + 1) * 8,
        };
        let mut has_home = false;
        if self.protocol == protocol::ROUTING && header[3] > 0 {
            has_home = header[2] == HOME_ROUTE;
            if believes_home || !has_home {
                self.take_final_destination(header[2], len)?;
            }
        } else if self.protocol == protocol::DESTINATION_OPTIONS
            && let Some(home) = self.home_address(len)
            && let Addresses::V6(addresses) = &mut self.addresses
        {
            has_home = true;
            if believes_home {
                addresses[..16].copy_from_slice(&home);
            }
        }
        self.protocol = header[0];
        self.payload = self.payload.skip(len);
        Ok(has_home)
    }

    /// A mobile node sends from its care-of address, but its connections have its home address (RFC 6275, 6.3).
    fn home_address(&self, header_len: usize) -> Option<[u8; 16]> {
        const PAD_1: u8 = 0;
        const HOME_ADDRESS: u8 = 0xc9;
        let mut options = self.payload.limit(header_len as u32).skip(2);
        while let Ok(&[kind, len]) = options.peek() {
            if let (HOME_ADDRESS, 16, Ok(home)) = (kind, len, options.skip(2).peek::<16>()) {
                return Some(*home);
            }
            options = options.skip(if kind == PAD_1 { 1 } else { 2 + usize::from(len) });
        }
        None
    }

    /// While segments are left, the header's destination is only the next waypoint. The endpoint,
    /// which the other direction will name as its source, is in the routing header.
    fn take_final_destination(&mut self, routing_type: u8, header_len: usize) -> Result<(), Skip> {
        let at = match (routing_type, header_len) {
            (0 | 2, 24..) => header_len - 16,
            (4, 24..) => 8,
            _ => return Ok(()),
        };
        if let Addresses::V6(addresses) = &mut self.addresses {
            addresses[16..].copy_from_slice(self.payload.skip(at).peek::<16>()?);
        }
        Ok(())
    }
}
