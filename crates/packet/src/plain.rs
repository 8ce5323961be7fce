//! The frame that nearly all traffic comes in, read at fixed offsets.

use crate::ip::protocol;
use crate::layer::be16;
use crate::link::link_type;
use crate::tag::ether_type;
use crate::{Frame, Packet, tcp};

/// Parses TCP in Ethernet with at most one VLAN tag, if IP has no options, extensions or fragments and
/// the TCP header was captured whole. For any other frame it returns `None` and leaves `out` alone.
#[inline(always)]
pub(crate) fn parse(frame: &Frame<'_>, out: &mut Packet) -> Option<()> {
    if frame.link_type != link_type::ETHERNET {
        return None;
    }
    let (ethernet, rest) = frame.data.split_first_chunk::<14>()?;
    let (mut kind, mut rest) = (be16(ethernet, 12), rest);
    if kind == ether_type::VLAN {
        let tag;
        (tag, rest) = rest.split_first_chunk::<4>()?;
        kind = be16(tag, 2);
    }
    if kind == ether_type::IPV4 {
        let (ip, rest) = rest.split_first_chunk::<20>()?;
        let is_fragment = be16(ip, 6) & 0x3fff != 0;
        if ip[0] != 0x45 || ip[9] != protocol::TCP || is_fragment || holds_more(frame, be16(ip, 2)) {
            return None;
        }
        let (header, len) = tcp::Header::whole(rest, u32::from(be16(ip, 2)).checked_sub(20)?)?;
        let sender = out.key.set_v4(ip.last_chunk()?, header.ports());
        header
            .read(tcp::Envelope { time_us: frame.time_us, len, ip_id: be16(ip, 4), ttl: ip[8], sender }, out);
    } else {
        let (ip, rest) = rest.split_first_chunk::<40>()?;
        if kind != ether_type::IPV6
            || ip[0] >> 4 != 6
            || ip[6] != protocol::TCP
            || holds_more(frame, be16(ip, 4))
        {
            return None;
        }
        let (header, len) = tcp::Header::whole(rest, be16(ip, 4).into())?;
        let sender = out.key.set_v6(ip.last_chunk()?, header.ports());
        header.read(tcp::Envelope { time_us: frame.time_us, len, ip_id: 0, ttl: ip[7], sender }, out);
    }
    Some(())
}

/// Whether the frame may hold more segments than its IP length says.
#[inline(always)]
fn holds_more(frame: &Frame<'_>, ip_len: u16) -> bool {
    frame.wire_len.max(frame.data.len() as u32) >= u32::from(ip_len) + tcp::MIN_OFFLOADED_LEN
}
