//! The frame that nearly all traffic comes in, read at fixed offsets with vector instructions.
//!
//! No predictor can guess a frame's IP version, or whether it has timestamps. So these pick rows of tables, and no branch.

use std::hint::select_unpredictable as select;

use fearless_simd::prelude::*;
use fearless_simd::{Level, u8x16, u8x32, u32x8, u64x2};

use crate::ip::protocol;
use crate::layer::{Layer, Rest, be32};
use crate::link::link_type;
use crate::tag::ether_type;
use crate::{Extra, Flags, Frame, Marks, Parsed, Row, Skip, tcp, tunnel};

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
#[repr(C, align(32))]
struct Layout {
    /// The bits that count, of the 32 bytes before TCP.
    addresses: [u32; 8],
    /// Picks a row's timestamps from TCP's last 16 bytes, and its IP fields from the 16 bytes from the EtherType on.
    picks: Picks,
    /// Makes the payload's length of the IP length, and adds the marks.
    added: [u32; 8],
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
        let (mut picks, mut at) = ([ZERO; 32], 4 * Row::TS_VAL);
        while words == 8 && at < 4 * Row::SIZES {
            picks[at] = at as u8 ^ 3;
            at += 1;
        }
        [picks[16], picks[17], picks[18], picks[19], picks[23]] =
            if is_v6 { [7, 6, ZERO, ZERO, 9] } else { [5, 4, 7, 6, 10] };
        let overhead = if words < 5 { u32::MAX } else { 4 * words + (20 & !v6) };
        Layout {
            addresses: [v6, v6, v6, v6, v6, v6, !0, !0],
            picks: Picks::new(picks),
            added: [0, 0, 0, 0, overhead.wrapping_neg(), 0, Row::STAMPED & stamped | Row::V6 & v6, 0],
            family: (is_v6 as u64) << 32,
            overhead,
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

/// Picks bytes for each half of a vector from the same half of another.
#[derive(Clone, Copy)]
#[repr(C)]
struct Picks {
    places: [u8; 32],
    /// Instruction sets differ in what a place out of range gives, so a mask makes the zeros.
    kept: [u8; 32],
}

impl Picks {
    const fn new(places: [u8; 32]) -> Picks {
        let (mut picks, mut at) = (Picks { places, kept: [!0; _] }, 0);
        while at < places.len() {
            if places[at] == ZERO {
                (picks.places[at], picks.kept[at]) = (0, 0);
            }
            at += 1;
        }
        picks
    }

    #[inline(always)]
    fn from<S: Simd>(&self, bytes: u8x32<S>) -> u32x8<S> {
        let picked = bytes.swizzle_dyn_within_blocks(u8x32::load_array_ref(bytes.simd, &self.places));
        (picked & u8x32::load_array_ref(bytes.simd, &self.kept)).bitcast()
    }
}

/// Picks no byte.
const ZERO: u8 = 0x80;
/// Picks a row's sequence number, ACK, window and flags from TCP's first 16 bytes.
#[rustfmt::skip]
const PICKS: Picks = Picks::new([
    7, 6, 5, 4, 11, 10, 9, 8, ZERO, ZERO, ZERO, ZERO, ZERO, ZERO, ZERO, ZERO,
    ZERO, ZERO, ZERO, ZERO, 15, 14, 13, ZERO, ZERO, ZERO, ZERO, ZERO, ZERO, ZERO, ZERO, ZERO,
]);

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
    // A longer frame may hold more segments than its IP length says.
    if ip_len < layout.overhead || frame_len >= ip_len + tcp::MIN_OFFLOADED_LEN {
        return None;
    }

    let addresses: u32x8<S> = u8x32::load_array_ref(simd, addresses.last_chunk()?).bitcast();
    out.flow.addresses = *(addresses & u32x8::load_array_ref(simd, &layout.addresses));
    out.flow.ports = layout.family | u64::from(u32::from_le_bytes(*fields.first_chunk()?));
    let last = headers.last_chunk::<16>()?;
    let row = PICKS.from(load(fields).combine(load(fields))) | layout.picks.from(load(last).combine(start));
    (out.row.0, out.extra) = (*(row + u32x8::load_array_ref(simd, &layout.added)), Extra::NONE);
    out.row.0[Row::CLOCK] = layout.added[Row::CLOCK] | time;
    if u32::from_ne_bytes(*last[4..].first_chunk()?) & layout.checked != layout.expected {
        std::hint::cold_path();
        let options = &headers[tcp_at + 20..];
        let (end, words) = (headers.last_chunk()?, options.len() / 4);
        let is_syn = out.row.flags().any(Flags::SYN);
        if if is_syn { read_offers(simd, end, words, out) } else { read_one_block(end, words, out) }.is_none()
        {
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
    let first = 8usize.checked_sub(len).filter(|&first| first < 8)?;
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
    if (left & !(7 * start) != 0) | ([kind, option_len] != [MSS, 4]) | ([high, low] == [0, 0]) {
        return None;
    }
    let stamps = end[4 * (start | 0x20).trailing_zeros() as usize + 4..].first_chunk()?;
    let (stamps, marks) = select(start != 0, (u64::from_be_bytes(*stamps), Row::STAMPED), (0, 0));
    set_options(stamps, marks, Extra { mss: u16::from_be_bytes([high, low]), ..Extra::NONE }, out);
    Some(())
}

/// Reads options, which are the last so many words of `end`, if they are one SACK block, alone or after timestamps.
#[inline(always)]
fn read_one_block(end: &[u8; 32], len: usize, out: &mut Parsed) -> Option<()> {
    use tcp::option::{NOP, SACK};
    let is_stamped = (len == 6) & (end[8..12] == tcp::STAMPS_START);
    if (end[20..24] != [NOP, NOP, SACK, 10]) | !(is_stamped | (len == 3)) {
        return None;
    }
    let (sack_start, sack_end) = (be32(end, 24), be32(end, 28));
    let is_below_ack =
        out.row.flags().any(Flags::ACK) & ((sack_start.wrapping_sub(out.row.0[Row::ACK]) as i32) < 0);
    let marks = select(is_below_ack, Marks::SACK | Marks::DSACK, Marks::SACK);
    let extra = Extra { sack_start, sack_end, marks, ..Extra::NONE };
    let (stamps, marks) =
        select(is_stamped, (u64::from_be_bytes(*end[12..].first_chunk()?), Row::STAMPED), (0, 0));
    set_options(stamps, marks, extra, out);
    Some(())
}

#[inline(always)]
fn set_options(stamps: u64, marks: u32, extra: Extra, out: &mut Parsed) {
    let Row(row) = &mut out.row;
    (row[Row::TS_VAL], row[Row::TS_ECR]) = ((stamps >> 32) as u32, stamps as u32);
    row[Row::CLOCK] = row[Row::CLOCK] & !Row::STAMPED | marks | Row::EXTRA;
    out.extra = extra;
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
