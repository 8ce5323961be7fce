//! The frame that nearly all traffic comes in, read at fixed offsets with vector instructions.
//!
//! No predictor can guess a frame's IP version, or whether it has timestamps. So these pick rows of tables, and no branch.

use std::hint::select_unpredictable as select;

use fearless_simd::prelude::*;
use fearless_simd::{Level, u8x16, u8x32, u32x4, u32x8, u64x2};

use crate::ip::protocol;
use crate::layer::{Layer, Rest};
use crate::link::link_type;
use crate::tag::ether_type;
use crate::{Brief, Flags, Frame, Marks, Parsed, RareOptions, Skip, tcp, tunnel};

/// By IP version, for the 16 bytes from the EtherType on: the bits that say TCP and nothing unusual, and their values.
#[rustfmt::skip]
const STARTS: [[[u8; 16]; 2]; 2] = [
    [
        [0xff, 0xff, 0xff, 0, 0, 0, 0, 0, 0x3f, 0xff, 0, 0xff, 0, 0, 0, 0],
        [0x08, 0x00, 0x45, 0, 0, 0, 0, 0, 0, 0, 0, protocol::TCP, 0, 0, 0, 0],
    ],
    [
        [0xff, 0xff, 0xf0, 0, 0, 0, 0, 0, 0xff, 0, 0, 0, 0, 0, 0, 0],
        [0x86, 0xdd, 0x60, 0, 0, 0, 0, 0, protocol::TCP, 0, 0, 0, 0, 0, 0, 0],
    ],
];

/// What a frame's IP version and the length of its TCP header say about it.
#[derive(Clone, Copy)]
#[repr(C, align(128))]
struct Layout {
    /// The bits that count, of the 32 bytes before TCP.
    addresses: [u32; 8],
    /// Picks the ID and TTL from the 16 bytes from the EtherType on.
    envelope: [u8; 16],
    /// A [`Brief`]'s second half is picked from three places, and then masked and marked.
    kept: [u32; 4],
    marks: [u32; 4],
    /// For [`Flow::ports`](crate::Flow::ports).
    family: u64,
    /// The bytes of headers that the IP length counts. More than any length if TCP's is too short.
    overhead: u32,
    /// The header has no options but timestamps if these bits of its last twelve bytes' first word have this value.
    checked: u32,
    expected: u32,
    /// By how much the headers are longer than the shortest.
    extra_len: u8,
}

impl Layout {
    const fn new(is_v6: bool, words: u32) -> Layout {
        let (v6, stamped) = (if is_v6 { !0 } else { 0 }, if words == 8 { !0 } else { 0 });
        Layout {
            addresses: [v6, v6, v6, v6, v6, v6, !0, !0],
            envelope: [0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 7, 6, if is_v6 { 9 } else { 10 }, 0],
            kept: [stamped, stamped, 0xff_ffff, 0xff_0000 | 0xffff & !v6],
            marks: [0, 0, (Marks::TIMESTAMPS.0 as u32) << 24 & stamped, 0],
            family: (is_v6 as u64) << 32,
            overhead: if words < 5 { u32::MAX } else { 4 * words + (20 & !v6) },
            checked: stamped,
            expected: if words == 5 { 0 } else { u32::from_ne_bytes(tcp::STAMPS_START) },
            extra_len: (4 * words.saturating_sub(5) + (20 & v6)) as u8,
        }
    }
}

/// By TCP's data offset, and IP version.
const LAYOUTS: [[Layout; 2]; 16] = {
    let (mut layouts, mut words) = ([[Layout::new(false, 0); 2]; 16], 0);
    while words < 16 {
        layouts[words as usize] = [Layout::new(false, words), Layout::new(true, words)];
        words += 1;
    }
    layouts
};

/// Of a TCP header's first 16 bytes, and of its last.
const NUMBERS: [u8; 16] = [11, 10, 9, 8, 7, 6, 5, 4, 7, 6, 5, 4, 0, 0, 0, 0];
const CONTROL: [u8; 16] = [0, 0, 0, 0, 0, 0, 0, 0, 15, 14, 13, 0, 0, 0, 0, 0];
const STAMPS: [u8; 16] = [15, 14, 13, 12, 11, 10, 9, 8, 0, 0, 0, 0, 0, 0, 0, 0];

/// Parses TCP in Ethernet, if IP has no options, extensions or fragments and the TCP header was captured whole. Tags and
/// UDP tunnels may lie between. It also knows UDP that is no tunnel. For any other frame it returns `None`.
/// Unless it finds a packet, it leaves `out` alone. `time` is for [`Brief::time`]. It reads the tunnels that a default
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
    if is_plain(simd, data.first_chunk()?, !0) {
        return read(simd, data, len, time, out).map(|()| (Ok(()), false));
    }
    std::hint::cold_path();
    if data[12..14] == ether_type::VLAN.to_be_bytes() && is_plain(simd, data[4..].first_chunk()?, !0) {
        return read(simd, &data[4..], len, time, out).map(|()| (Ok(()), false));
    }
    match unwrap(data, len, depth)? {
        (Some((inner, len)), is_tunnelled) if is_plain(simd, inner.first_chunk()?, 0) => {
            read(simd, inner, len, time, out).map(|()| (Ok(()), is_tunnelled))
        }
        (Some(_), _) => None,
        (None, is_tunnelled) => Some((Err(Skip::NotTcp), is_tunnelled)),
    }
}

/// The IP version's bit, in what is laid out like an Ethernet frame.
#[inline(always)]
fn family(head: &[u8; 54]) -> usize {
    usize::from(head[14] >> 5 & 1)
}

/// Whether TCP follows a plain IP header. `typed` masks the EtherType.
#[inline(always)]
fn is_plain<S: Simd>(simd: S, head: &[u8; 54], typed: u16) -> bool {
    let load = |bytes: &[u8]| u8x16::from_slice(simd, bytes);
    let [checked, expected] = &STARTS[family(head)];
    let wrong: u64x2<S> = (load(&head[12..28]) & load(checked) ^ load(expected)).bitcast();
    wrong[0] & (!0xffff | u64::from(typed)) | wrong[1] == 0
}

/// The frame from 14 bytes before the first IP header that is not a UDP tunnel's, and at most how long its packet is on the wire.
/// `None` if it is UDP and no tunnel.
type Inner<'a> = Option<(&'a [u8], u32)>;

/// Takes the walk's own steps, but only its usual ones. It also says whether it has entered a tunnel.
#[inline(never)]
fn unwrap(data: &[u8], len: u32, depth: u8) -> Option<(Inner<'_>, bool)> {
    // The most that outer headers may leave out of their lengths. More may be offload's further segments.
    const MAX_EXCESS: u32 = tcp::MIN_OFFLOADED_LEN / 2;
    let (mut layer, mut rest, mut excess, mut entered) = (Layer::Ethernet, Rest::of(data, len), 0, 0);
    for _ in 0..8 {
        let is_v6 = rest.data.first_chunk::<10>()?[0] >> 4 == 6;
        let own_type = select(is_v6, ether_type::IPV6, ether_type::IPV4);
        (layer, rest) = if layer != Layer::Ip && layer != Layer::Typed(own_type) {
            layer.enter(rest).ok()?
        } else if rest.data[select(is_v6, 6, 9)] != protocol::UDP {
            let start = (rest.data.as_ptr().addr() - data.as_ptr().addr()).checked_sub(14)?;
            let inner = data.get(start..start + 14 + rest.data.len()).filter(|_| !rest.binding)?;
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

/// Reads a frame that [`is_plain`].
#[inline(always)]
fn read<S: Simd>(simd: S, data: &[u8], frame_len: u32, time: u32, out: &mut Parsed) -> Option<()> {
    let load = |bytes: &[u8; 16]| u8x16::load_array_ref(simd, bytes);
    let head: &[u8; 54] = data.first_chunk()?;
    let (start, is_v6) = (load(head[12..].first_chunk()?), family(head));
    let tcp_at = 34 + 20 * is_v6;
    let (addresses, fields) = data.get(..tcp_at + 16)?.split_last_chunk::<16>()?;
    let layout = &LAYOUTS[usize::from(fields[12] >> 4)][is_v6];
    let headers = data.get(..54 + usize::from(layout.extra_len))?;
    let ip_len = u32::from(u16::from_be_bytes(*head[16 + 2 * is_v6..].first_chunk()?));
    let len = ip_len.checked_sub(layout.overhead)?;
    // A longer frame may hold more segments than its IP length says.
    if frame_len >= ip_len + tcp::MIN_OFFLOADED_LEN {
        return None;
    }

    let words = |words: &[u32; 4]| u32x4::load_array_ref(simd, words);
    let addresses: u32x8<S> = u8x32::load_array_ref(simd, addresses.last_chunk()?).bitcast();
    out.flow.addresses = *(addresses & u32x8::load_array_ref(simd, &layout.addresses));
    out.flow.ports = layout.family | u64::from(u32::from_le_bytes(*fields.first_chunk()?));
    let last = headers.last_chunk::<16>()?;
    let first = pick(load(fields), &NUMBERS) & words(&[!0, !0, !0, 0]);
    let first =
        first + u64x2::load_array(simd, [0, u64::from(time) << 32 | u64::from(len)]).bitcast::<u32x4<S>>();
    let (stamps, control) = (pick(load(last), &STAMPS), pick(load(fields), &CONTROL));
    let second = words(&[stamps[0], stamps[1], control[2], pick(start, &layout.envelope)[3]]);
    let second = second & words(&layout.kept) | words(&layout.marks);
    (out.brief, out.options) = (Brief::from_words(*first.combine(second)), RareOptions::default());
    if u32::from_ne_bytes(*last[4..].first_chunk()?) & layout.checked != layout.expected {
        std::hint::cold_path();
        let options = &headers[tcp_at + 20..];
        if read_offers(simd, headers.last_chunk()?, options.len() / 4, out).is_none() {
            tcp::replace_options(options, options.len(), out);
        }
    }
    Some(())
}

/// Reads a SYN's options, which are the last so many words of `end`, if they fill whole words as common systems lay
/// them out: the MSS, and then window scale, SACK permission and timestamps in any order.
#[inline(always)]
fn read_offers<S: Simd>(simd: S, end: &[u8; 32], len: usize, out: &mut Parsed) -> Option<()> {
    use tcp::option::{END, MSS, NOP, SACK_PERMITTED, TIMESTAMPS, WINDOW_SCALE};
    let first = 8usize.checked_sub(len).filter(|&first| first < 8 && out.brief.flags().any(Flags::SYN))?;
    let words: u32x8<S> = u8x32::load_array_ref(simd, end).bitcast();
    let are = |bytes: [u8; 4]| words.simd_eq(u32::from_le_bytes(bytes));
    let is_scale = (words & 0xff_ffff).simd_eq(u32::from_le_bytes([NOP, WINDOW_SCALE, 3, 0]));
    let last = are([SACK_PERMITTED, 2, END, END]).to_bitmask() & 0x80;
    let ignored = (is_scale | are([NOP, NOP, SACK_PERMITTED, 2])).to_bitmask() | last;
    let starts = (are(tcp::STAMPS_START) | are([SACK_PERMITTED, 2, TIMESTAMPS, 10])).to_bitmask();
    // Nothing may be left but the three words of timestamps.
    let left = !ignored & 0xfe << first & 0xff;
    let start = left & left.wrapping_neg() & starts & 0x3f;
    let [kind, option_len, high, low] = end.as_chunks().0[first];
    if (left & !(7 * start) != 0) | ([kind, option_len] != [MSS, 4]) {
        return None;
    }
    let stamps = end[4 * (start | 0x20).trailing_zeros() as usize + 4..].first_chunk()?;
    out.set_offers(u16::from_be_bytes([high, low]), u64::from_be_bytes(*stamps), start != 0);
    Some(())
}

#[inline(always)]
fn pick<S: Simd>(bytes: u8x16<S>, places: &[u8; 16]) -> u32x4<S> {
    bytes.swizzle_dyn_within_blocks(u8x16::load_array_ref(bytes.simd, places)).bitcast()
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
