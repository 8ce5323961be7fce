//! A plain frame in one tunnel, as a mirror sends it to a tap's host.
//!
//! It takes the walk's own steps, but in a straight line. In the walk's loop the outer header passes through memory.

use fearless_simd::Simd;

use super::unwrap::MAX_EXCESS;
use super::{is_plain, read};
use crate::ip::{self, Datagram, protocol};
use crate::layer::{Layer, Rest, be16};
use crate::tag::ether_type;
use crate::{Frame, Parsed, Way, link_type, tunnel};

/// Gives the packet and the way that a walk to this `depth` would. For any other frame it changes nothing.
#[inline(always)]
pub fn parse<S: Simd>(simd: S, frame: &Frame<'_>, depth: u8, way: &mut Way, out: &mut Parsed) -> Option<()> {
    if frame.link_type != link_type::ETHERNET || cfg!(target_endian = "big") {
        return None;
    }
    let head = frame.data.first_chunk::<18>()?;
    let type_at = if be16(head, 12) == ether_type::VLAN { 16 } else { 12 };
    let rest = Rest::of(frame.data, frame.wire_len).skip(type_at + 2);
    match be16(head, type_at) {
        ether_type::IPV4 => within(simd, &ip::v4(rest).ok()?, depth, way, out),
        ether_type::IPV6 => within(simd, &ip::v6(rest).ok()?, depth, way, out),
        _ => None,
    }
}

#[inline(always)]
fn within<S: Simd>(simd: S, outer: &Datagram<'_>, depth: u8, way: &mut Way, out: &mut Parsed) -> Option<()> {
    let is_usual = matches!(outer.protocol, protocol::UDP | protocol::GRE)
        && outer.fragment.is_none()
        && outer.excess <= MAX_EXCESS;
    if !(is_usual && outer.addresses.are_tunnel_ends(depth > 0)) {
        return None;
    }
    let (Layer::Ethernet, inner @ Rest { binding: false, .. }) = tunnel::enter(outer).ok()? else {
        return None;
    };
    let tagged = if be16(inner.data.first_chunk::<14>()?, 12) == ether_type::VLAN { 4 } else { 0 };
    let data = inner.data.get(tagged..)?;
    is_plain::<_, { protocol::TCP }>(simd, data.first_chunk()?, !0).then_some(())?;
    read(simd, data, inner.len?.saturating_add(MAX_EXCESS), 0, out)?;
    way.clear();
    way.enter(outer, inner, true);
    way.inner_stations.note(inner.data);
    Some(())
}
