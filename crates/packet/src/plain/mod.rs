//! The frame that nearly all traffic comes in, read at fixed offsets with vector instructions.
//!
//! No predictor can guess a frame's IP version, or whether it has timestamps. So these pick rows of tables, and no branch.

mod layout;
pub(crate) mod mirrored;
mod options;
mod unwrap;

use fearless_simd::prelude::*;
use fearless_simd::{Level, mask32x4, u8x16, u8x32, u32x4, u32x8, u64x2};
use layout::LAYOUTS;

use crate::ip::protocol::TCP;
use crate::link::link_type;
use crate::tag::ether_type;
use crate::{Extra, Frame, Parsed, Row, Skip, tcp};

/// By IP version, for the 16 bytes from the EtherType on: the bits that say this protocol and nothing unusual, and
/// their values.
#[rustfmt::skip]
const fn starts(protocol: u8) -> [[[u8; 16]; 2]; 2] {
    [
        [
            [0xff, 0xff, 0xff, 0, 0, 0, 0, 0, 0x3f, 0xff, 0, 0xff, 0, 0, 0, 0],
            [0x08, 0x00, 0x45, 0, 0, 0, 0, 0, 0, 0, 0, protocol, 0, 0, 0, 0],
        ],
        [
            [0xff, 0xff, 0xf0, 0, 0, 0, 0, 0, 0xff, 0, 0, 0, 0, 0, 0, 0],
            [0x86, 0xdd, 0x60, 0, 0, 0, 0, 0, protocol, 0, 0, 0, 0, 0, 0, 0],
        ],
    ]
}

/// Parses TCP in Ethernet, if IP has no options, extensions or fragments and the TCP header was captured whole. Tags and
/// UDP tunnels may lie between. It also knows UDP that is no tunnel. For any other frame it returns `None`.
/// Unless it finds a packet, it leaves `out` alone. `time` is for [`Row::time`]. It reads the tunnels that a default
/// [`Parser`](crate::Parser) does.
#[inline(always)]
pub fn parse_plain<S: Simd>(
    simd: S,
    frame: &Frame<'_>,
    time: u32,
    out: &mut Parsed,
) -> Option<Result<(), Skip>> {
    parse_to_depth(simd, frame, u8::MAX, time, out).map(|(outcome, _)| outcome)
}

/// The same for a parser of this `depth`. It also says whether the frame came in a tunnel, which is never one that is
/// made for mirrors.
#[inline(always)]
pub(crate) fn parse_to_depth<S: Simd>(
    simd: S,
    frame: &Frame<'_>,
    depth: u8,
    time: u32,
    out: &mut Parsed,
) -> Option<(Result<(), Skip>, bool)> {
    if frame.link_type != link_type::ETHERNET || cfg!(target_endian = "big") {
        return None;
    }
    let (data, len) = (frame.data, frame.wire_len.max(frame.data.len() as u32));
    if is_plain::<_, TCP>(simd, data.first_chunk()?, !0) {
        return read(simd, data, len, time, out).map(|()| (Ok(()), false));
    }
    std::hint::cold_path();
    if data[12..14] == ether_type::VLAN.to_be_bytes()
        && is_plain::<_, TCP>(simd, data[4..].first_chunk()?, !0)
    {
        return read(simd, &data[4..], len, time, out).map(|()| (Ok(()), false));
    }
    let (inner, is_tunnelled) = match unwrap::by_offsets(simd, data, len, depth) {
        Some(found) => found,
        None => match unwrap::by_layers(data, len, depth)? {
            (Some((inner, _)), _) if !is_plain::<_, TCP>(simd, inner.first_chunk()?, 0) => return None,
            found => found,
        },
    };
    let Some((data, len)) = inner else { return Some((Err(Skip::NotTcp), is_tunnelled)) };
    read(simd, data, len, time, out).map(|()| (Ok(()), is_tunnelled))
}

/// The IP version's bit, in what is laid out like an Ethernet frame.
#[inline(always)]
fn family(head: &[u8; 54]) -> usize {
    usize::from(head[14] >> 5 & 1)
}

/// Whether this protocol follows a plain IP header. `typed` masks the EtherType.
#[inline(always)]
fn is_plain<S: Simd, const PROTOCOL: u8>(simd: S, head: &[u8; 54], typed: u16) -> bool {
    let load = |bytes: &[u8]| u8x16::from_slice(simd, bytes);
    let [checked, expected] = &const { &starts(PROTOCOL) }[family(head)];
    let wrong: u64x2<S> = ((load(&head[12..28]) ^ load(expected)) & load(checked)).bitcast();
    wrong[0] & (!0xffff | u64::from(typed)) | wrong[1] == 0
}

/// Reads a frame that [`is_plain`].
#[inline(always)]
fn read<S: Simd>(simd: S, data: &[u8], frame_len: u32, time: u32, out: &mut Parsed) -> Option<()> {
    let load = |bytes: &[u8; 16]| u8x16::load_array_ref(simd, bytes).bitcast::<u32x4<S>>();
    let head: &[u8; 54] = data.first_chunk()?;
    let (start, is_v6) = (load(head[12..].first_chunk()?), family(head));
    let tcp_at = 34 + 20 * is_v6;
    let layout = &LAYOUTS[usize::from(data.get(tcp_at + 12)? >> 4)][is_v6];
    let headers = data.get(..tcp_at + 20 + usize::from(layout.options_len))?;
    let ip_len = u32::from(u16::from_be_bytes(*head[16 + 2 * is_v6..].first_chunk()?));
    // A longer frame may hold more segments than its IP length says.
    if ip_len < layout.overhead || frame_len >= ip_len + tcp::MIN_OFFLOADED_LEN {
        return None;
    }

    let (ip, tcp) = headers.split_at(tcp_at);
    let addresses: u32x8<S> = u8x32::load_array_ref(simd, ip.last_chunk()?).bitcast();
    out.flow.addresses = *(addresses & u32x8::load_array_ref(simd, &layout.addresses));
    out.flow.ports = layout.family | u64::from(u32::from_le_bytes(*tcp.first_chunk()?));
    let last = headers.last_chunk::<16>()?;
    let numbers = mask32x4::from_bitmask(simd, 0b0011).select(load(tcp[4..].first_chunk()?), load(last));
    let others = mask32x4::from_bitmask(simd, 0b0111).select(start, load(tcp.first_chunk()?));
    let row = layout.picks.from(numbers.combine(others).bitcast());
    (out.row.0, out.extra) = (*(row + u32x8::load_array_ref(simd, &layout.added)), Extra::NONE);
    out.row.0[Row::CLOCK] = layout.marks | time;
    if u32::from_ne_bytes(*last[4..].first_chunk()?) & layout.checked != layout.expected {
        std::hint::cold_path();
        options::replace(simd, &headers[tcp_at + 20..], headers.last_chunk()?, out);
    }
    Some(())
}

/// Every set of vector instructions that this processor has, so that tests can try them all.
pub fn vector_levels() -> Vec<Level> {
    let best = Level::new();
    #[cfg(target_arch = "x86_64")]
    let lesser = [best.as_sse4_2().map(Level::Sse4_2), best.as_avx2().map(Level::Avx2)];
    #[cfg(not(target_arch = "x86_64"))]
    let lesser: [Option<Level>; 0] = [];
    [Level::baseline()].into_iter().chain(lesser.into_iter().flatten()).chain([best]).collect()
}
