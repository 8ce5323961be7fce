//! Finds a plain frame's IP header behind tags, labels and UDP tunnels.

use std::hint::select_unpredictable as select;

use fearless_simd::Simd;

use super::{family, is_plain};
use crate::guess::is_plainly_ip;
use crate::ip::{self, protocol};
use crate::layer::{Layer, Rest, be16};
use crate::tag::{ether_type, is_vlan};
use crate::{Skip, UdpTunnel, tcp, tunnel, tunnel_ends};

/// The most that outer headers may leave out of their lengths. More may be offload's further segments.
pub const MAX_EXCESS: u32 = tcp::MIN_OFFLOADED_LEN / 2;

/// The frame from 14 bytes before the first IP header that is not a UDP tunnel's, and at most how long its packet is on the wire.
/// `None` if it is UDP and no tunnel.
type Inner<'a> = Option<(&'a [u8], u32)>;

/// Steps over VLAN tags, MPLS labels and one GTP-U or VXLAN tunnel, with no branch on an IP version. What it finds
/// [`is_plain`] TCP. It also says whether it has entered a tunnel.
#[inline(always)]
pub fn by_offsets<S: Simd>(simd: S, data: &[u8], len: u32, depth: u8) -> Option<(Inner<'_>, bool)> {
    const MAX_TAGS: usize = 2;
    // It stays as far before the next header as an Ethernet header is long.
    let (mut frame, mut typed) = (data, !0);
    for _ in 0..MAX_TAGS {
        if !is_vlan(be16(frame.first_chunk::<14>()?, 12)) {
            break;
        }
        frame = &frame[4..];
    }
    let after_head = |frame| Rest::new(frame, Some(len - (data.len() - <[u8]>::len(frame)) as u32)).skip(14);
    if be16(frame.first_chunk::<14>()?, 12) == ether_type::MPLS {
        let mut is_last = false;
        while !is_last {
            (is_last, frame) = (frame.first_chunk::<58>()?[16] & 1 != 0, &frame[4..]);
        }
        let rest = after_head(frame);
        typed = is_plainly_ip(rest.data.first_chunk()?, rest).then_some(0)?;
    }
    let (head, rest) = (frame.first_chunk()?, after_head(frame));
    if is_plain::<_, { protocol::TCP }>(simd, head, typed) {
        return Some((Some((frame, rest.len?)), false));
    }
    let udp = PlainUdp::of(simd, frame, typed)?;
    let Some(kind) = udp.tunnel else { return Some((None, false)) };
    let is_believed = if tunnel_ends().is_none() { depth > 0 } else { has_named_ends(rest.data) };
    if rest.len? > udp.ip_len + MAX_EXCESS || !is_believed {
        return None;
    }
    let payload = rest.limit(udp.ip_len).skip(udp.headers_len);
    let (inner, typed) = match kind {
        UdpTunnel::GtpU => {
            let inner = tunnel::after_gtp_u(payload).ok()?;
            is_plainly_ip(inner.data.first_chunk()?, inner).then_some((inner, 0))?
        }
        UdpTunnel::Vxlan => {
            let (layer, inner) = tunnel::vxlan(payload).ok()?;
            (layer == Layer::Ethernet && inner.data.len() > 14).then_some((inner.skip(14), !0))?
        }
        _ => return None,
    };
    let frame = with_head(data, inner)?;
    if is_plain::<_, { protocol::TCP }>(simd, frame.first_chunk()?, typed) {
        return Some((Some((frame, inner.len? + MAX_EXCESS)), true));
    }
    PlainUdp::of(simd, frame, typed)?.tunnel.is_none().then_some((None, true))
}

#[inline(never)]
fn has_named_ends(ip: &[u8]) -> bool {
    ip::any_version(Rest::of(ip, 0)).is_ok_and(|datagram| datagram.addresses.are_tunnel_ends(false))
}

/// A UDP datagram after a plain IP header.
struct PlainUdp {
    tunnel: Option<UdpTunnel>,
    /// Of IP and UDP.
    headers_len: usize,
    /// With those.
    ip_len: u32,
}

impl PlainUdp {
    #[inline(always)]
    fn of<S: Simd>(simd: S, frame: &[u8], typed: u16) -> Option<PlainUdp> {
        let head = frame.first_chunk()?;
        is_plain::<_, { protocol::UDP }>(simd, head, typed).then_some(())?;
        let is_v6 = family(head);
        let (ports, headers_len) = (frame[34 + 20 * is_v6..].first_chunk::<4>()?, 28 + 20 * is_v6);
        let ip_len = u32::from(be16(head, 16 + 2 * is_v6)) + 40 * is_v6 as u32;
        let tunnel = UdpTunnel::on(be16(ports, 0), be16(ports, 2));
        (ip_len >= headers_len as u32).then_some(PlainUdp { tunnel, headers_len, ip_len })
    }
}

/// The `rest` of a frame's `data`, and the 14 bytes before it.
#[inline(always)]
fn with_head<'a>(data: &'a [u8], rest: Rest) -> Option<&'a [u8]> {
    let start = (rest.data.as_ptr().addr() - data.as_ptr().addr()).checked_sub(14)?;
    data.get(start..start + 14 + rest.data.len())
}

/// The same for other wrappings, by the walk's own steps, but only its usual ones. What it finds may not be plain.
#[inline(never)]
pub fn by_layers(data: &[u8], len: u32, depth: u8) -> Option<(Inner<'_>, bool)> {
    let (mut layer, mut rest, mut excess, mut entered) = (Layer::Ethernet, Rest::of(data, len), 0, 0);
    for _ in 0..8 {
        let is_v6 = rest.data.first_chunk::<10>()?[0] >> 4 == 6;
        let own_type = select(is_v6, ether_type::IPV6, ether_type::IPV4);
        (layer, rest) = if layer != Layer::Ip && layer != Layer::Typed(own_type) {
            layer.enter(rest).ok()?
        } else if rest.data[select(is_v6, 6, 9)] != protocol::UDP {
            let inner = with_head(data, rest).filter(|_| !rest.binding)?;
            return Some((Some((inner, rest.len?.saturating_add(MAX_EXCESS))), entered > 0));
        } else {
            let datagram = layer.datagram(rest)?.ok().filter(|datagram| datagram.fragment.is_none())?;
            excess = datagram.excess.checked_add(excess).filter(|&excess| excess <= MAX_EXCESS)?;
            let next = match tunnel::enter(&datagram) {
                Err(Skip::NotTcp) => return Some((None, entered > 0)),
                next => next.ok()?,
            };
            if !datagram.addresses.are_tunnel_ends(entered < depth) || tunnel::is_for_mirrors(&datagram) {
                return None;
            }
            entered += 1;
            next
        };
    }
    None
}
