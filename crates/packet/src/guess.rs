//! Payloads whose type no header states: under MPLS labels, in L2TPv3 and in GTP-U. The endpoints
//! agreed on it out of band, and a MAC address can begin like IP or like a control word (RFC 4928).
//!
//! Where more than one reading is possible, each is followed down to its IP header and scored by
//! roughly how many bits had to fall right for it. The highest score wins.

use crate::Skip;
use crate::ip::protocol;
use crate::layer::{Layer, NextLayer, Rest, be16, out_of_line};
use crate::tag::{self, ether_type};

/// A layer, and how far into the payload it would start.
type PayloadGuess = (Layer, usize);

const CONTROL_WORD_LEN: usize = 4;
/// RFC 4448 and RFC 4618. Those after the third have a control word.
const UNDER_LABELS: [PayloadGuess; 6] = [
    (Layer::Ip, 0),
    (Layer::Ethernet, 0),
    (Layer::Serial, 0),
    (Layer::Ethernet, CONTROL_WORD_LEN),
    (Layer::Serial, CONTROL_WORD_LEN),
    (Layer::Ip, CONTROL_WORD_LEN),
];

/// Ethernet's padding and check sequence, and a packet broker's trailer.
const MAX_TRAILER_LEN: u32 = 32;
const ETHER_TYPE_BITS: i32 = 12;
const PPP_BITS: i32 = 6;
/// The score of a known non-IP EtherType, such as ARP. It is above that of an IP header whose only evidence
/// is its version and a plausible TCP header.
const WITHOUT_IP_BITS: i32 = 15;
/// With less than this, no reading is believed.
const MIN_BITS: i32 = 8;
/// Enough for a reading that has no rival but random bytes.
const SURE_BITS: i32 = 18;

#[inline(always)]
pub(crate) fn under_labels(rest: Rest<'_>) -> NextLayer<'_> {
    if let Some(start) = rest.data.first_chunk::<18>() {
        let (kind, kind_after_word) = (be16(start, 12), be16(start, 16));
        match start[0] >> 4 {
            4 | 6 if is_plainly_ip(start, rest) => return Ok((Layer::Ip, rest)),
            4 | 6 => {}
            // A VLAN tag is as long as a control word, so with one both readings come to the same.
            0 if is_before_ip(kind_after_word) && (!is_before_ip(kind) || tag::is_vlan(kind)) => {
                return Ok((Layer::Typed(kind_after_word), rest.skip(18)));
            }
            0 if is_before_ip(kind_after_word) || !is_ip_after(kind, start[14]) => {}
            _ if is_before_ip(kind) => return Ok((Layer::Typed(kind), rest.skip(14))),
            _ => {}
        }
    }
    out_of_line(likeliest(label_readings(rest), rest))
}

fn label_readings(rest: Rest<'_>) -> impl Iterator<Item = PayloadGuess> + use<> {
    let may_have_word = rest.data.first().is_some_and(|byte| byte >> 4 == 0);
    UNDER_LABELS.into_iter().filter(move |&(_, at)| at == 0 || may_have_word)
}

/// A 5G session may carry Ethernet (3GPP TS 23.501, 5.6.10.2).
#[inline(always)]
pub(crate) fn in_gtp(rest: Rest<'_>) -> NextLayer<'_> {
    match rest.data.first_chunk() {
        Some(start) if is_plainly_ip(start, rest) => Ok((Layer::Ip, rest)),
        _ => out_of_line(likeliest([(Layer::Ip, 0), (Layer::Ethernet, 0)], rest).or(Ok((Layer::Ip, rest)))),
    }
}

/// After the session ID come a cookie of 0, 4 or 8 bytes and a sublayer of 0 or 4 (RFC 3931, 4.1 and 4.6).
pub(crate) fn in_l2tp_v3(rest: Rest<'_>) -> NextLayer<'_> {
    let layers = [Layer::Ethernet, Layer::Serial, Layer::Ip];
    likeliest(layers.into_iter().flat_map(|layer| [0, 4, 8, 12].map(|at| (layer, at))), rest)
}

/// Passes a reading on if IP follows, for a tunnel whose own header is too plain to be recognised.
pub(crate) fn confirmed((layer, rest): (Layer, Rest<'_>)) -> NextLayer<'_> {
    if bits(layer, rest, true) >= Some(SURE_BITS) { Ok((layer, rest)) } else { Err(Skip::NotTcp) }
}

/// The usual reading, unless its rival is credible and scores higher.
pub(crate) fn likelier<'a>(usual: (Layer, Rest<'a>), rival: Option<(Layer, Rest<'a>)>) -> (Layer, Rest<'a>) {
    let score = |(layer, rest)| bits(layer, rest, true);
    rival.filter(|&rival| score(rival) > score(usual).max(Some(WITHOUT_IP_BITS))).unwrap_or(usual)
}

/// Whether an IP packet lies somewhere near the start, as behind a tunnel header that is not known.
pub(crate) fn hides_ip(rest: Rest<'_>) -> bool {
    (0..128).any(|at| ip_bits(rest.skip(at)).is_some_and(|bits| bits >= SURE_BITS + 2))
}

/// Has no branches, because addresses are often what is tested, and those cannot be predicted.
#[inline(always)]
fn is_before_ip(kind: u16) -> bool {
    // No two of the types leave the same remainder. A slot without one holds a number that belongs in the next.
    const SLOTS: [u16; 78] = {
        let (mut slots, mut at) = ([0; _], 0);
        while at < slots.len() {
            (slots[at], at) = (at as u16 + 1, at + 1);
        }
        let mut kinds: &[u16] = &ether_type::BEFORE_IP;
        while let [kind, rest @ ..] = kinds {
            let at = *kind as usize % slots.len();
            assert!(slots[at] == at as u16 + 1, "two types share a slot");
            (slots[at], kinds) = (*kind, rest);
        }
        slots
    };
    SLOTS[usize::from(kind) % SLOTS.len()] == kind
}

#[inline(always)]
fn is_ip_after(kind: u16, first_byte: u8) -> bool {
    matches!((kind, first_byte >> 4), (ether_type::IPV4, 4) | (ether_type::IPV6, 6))
}

/// IP of the right length, with no EtherType where an Ethernet frame would have it.
#[inline(always)]
pub(crate) fn is_plainly_ip(start: &[u8; 18], rest: Rest<'_>) -> bool {
    length_fits(start, rest) && !is_before_ip(be16(start, 12))
}

#[inline(always)]
fn length_fits<const N: usize>(start: &[u8; N], rest: Rest<'_>) -> bool {
    // No predictor can guess the version.
    let is_v6 = usize::from(start[0] >> 5 & 1);
    let len = u32::from(be16(start, 2 + 2 * is_v6)) + 40 * is_v6 as u32;
    matches!(start[0] >> 4, 4 | 6)
        && rest.len.is_some_and(|wire_len| wire_len.wrapping_sub(len) <= MAX_TRAILER_LEN)
}

#[inline(never)]
fn likeliest(readings: impl IntoIterator<Item = PayloadGuess>, rest: Rest<'_>) -> NextLayer<'_> {
    const SHORTEST_WITH_TCP: usize = 36;
    let none =
        if rest.data.len() < SHORTEST_WITH_TCP && rest.is_cut() { Skip::Truncated } else { Skip::NotIp };
    let (mut best, mut best_bits) = (Err(none), MIN_BITS - 1);
    for (layer, at) in readings {
        if let Some(bits) = bits(layer, rest.skip(at), true).filter(|&bits| bits > best_bits) {
            (best, best_bits) = (Ok((layer, rest.skip(at))), bits);
        }
    }
    best
}

/// The score of one reading. `None` if it leads to a header that makes no sense. A run of tags counts
/// no more than one, because addresses that look like one tag often look like several.
fn bits(mut layer: Layer, mut rest: Rest<'_>, may_nest: bool) -> Option<i32> {
    const MAX_HEADERS: usize = 12;
    let mut link_bits = 0;
    for _ in 0..MAX_HEADERS {
        let next = match layer {
            Layer::Ip => return Some(link_bits + ip_bits(rest)?),
            Layer::Typed(kind @ (ether_type::IPV4 | ether_type::IPV6)) => {
                let agrees = rest.data.first().is_none_or(|&byte| is_ip_after(kind, byte));
                return Some(ETHER_TYPE_BITS + ip_bits(rest).filter(|_| agrees)?);
            }
            Layer::Typed(kind) if ether_type::WITHOUT_IP.contains(&kind) => return Some(WITHOUT_IP_BITS),
            // One more stack is followed, since the readings multiply with each.
            Layer::Typed(ether_type::MPLS | ether_type::MPLS_MULTICAST) => match tag::after_labels(rest) {
                Ok(rest) if may_nest => {
                    let inner =
                        label_readings(rest).filter_map(|(layer, at)| bits(layer, rest.skip(at), false));
                    return inner.max().map(|inner| inner.max(ETHER_TYPE_BITS) + 2);
                }
                _ => return Some(ETHER_TYPE_BITS),
            },
            _ => layer.enter(rest),
        };
        link_bits = link_bits.max(match (layer, &next) {
            (_, Err(Skip::Truncated)) => break,
            (_, Err(_)) => return None,
            (Layer::Ethernet, _) => 0,
            (Layer::Serial, _) => PPP_BITS,
            _ => ETHER_TYPE_BITS,
        });
        (layer, rest) = next.ok()?;
    }
    Some(link_bits)
}

/// The score of as much of an IP header as was captured.
fn ip_bits(rest: Rest<'_>) -> Option<i32> {
    let Some(start) = rest.data.first_chunk::<10>() else { return Some(0) };
    let (mut total, header_len, protocol) = match start[0] {
        0x45..=0x4f => {
            let header_len = usize::from(start[0] & 0x0f) * 4;
            if (1..header_len).contains(&be16(start, 2).into()) {
                return None;
            }
            let checksum = rest.data.get(..header_len).map_or(0, checksum_bits);
            (if start[0] == 0x45 { 8 } else { 4 } + checksum, header_len, start[9])
        }
        0x60..=0x6f => {
            // Global, unique local, link-local and NAT64 addresses.
            let is_usual = |at| matches!(rest.skip(at).data, [0x20..=0x2f | 0xfc..=0xfe, ..] | [0, 0x64, ..]);
            (4 + if is_usual(8) && is_usual(24) { 7 } else { 0 }, 40, start[6])
        }
        _ => return None,
    };
    if length_fits(start, rest) {
        total += 10;
    }
    let is_later_fragment = start[0] >> 4 == 4 && be16(start, 6) & 0x1fff != 0;
    total += match protocol {
        protocol::TCP => match rest.skip(header_len).peek::<14>() {
            // The data offset, the reserved bits, and one of ACK, RST and SYN.
            Ok(tcp) if tcp[12] >= 0x50 && tcp[12] & 0x0e == 0 && tcp[13] & 0x16 != 0 => 10,
            Ok(_) if !is_later_fragment => 0,
            _ => 5,
        },
        protocol::HOP_BY_HOP if header_len == 40 => 4,
        protocol if protocol::COMMON.contains(&protocol) => 5,
        _ => -4,
    };
    Some(total)
}

/// Offload and anonymisers leave a checksum zero or wrong, so a wrong one counts little.
fn checksum_bits(header: &[u8]) -> i32 {
    let sum: u32 = header.as_chunks().0.iter().map(|&word| u32::from(u16::from_be_bytes(word))).sum();
    if sum.is_multiple_of(0xffff) {
        16
    } else if header[10..12] == [0, 0] {
        0
    } else {
        -4
    }
}
