//! A page of addresses, as the text that `Display` gives, in DELTA_BYTE_ARRAY and zstd.
//!
//! That encoding leaves out what a value shares with the one before. Here it is the leading octets or groups that a
//! whole block has in common, so the lengths of those prefixes cost next to nothing.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::sync::LazyLock;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u32x8};

use super::bits;
use super::huffman::{BLOCK_CHARACTERS, Blocks, CodedText, HuffmanCode, HuffmanStream};
use crate::address_text::{AddressGroups, AddressText, GroupForm, MAPPED_PREFIX};

static V4_CODE: HuffmanCode = HuffmanCode::new([b"", b".", b"12", b"03456789", b""]);
static ANY_CODE: HuffmanCode = HuffmanCode::new([b"", b"", b":", b"0123456789a", b"bcdef."]);
/// Fewer IPv4 addresses in a row than this do not pay for a change of code.
const WORTH_A_CODE: usize = 64;
const V4_BLOCK: usize = BLOCK_CHARACTERS / "255.255.255.255".len();
const V6_BLOCK: usize = BLOCK_CHARACTERS / AddressText::MAX_LENGTH;

/// Each octet's coded text: with its dot, and without for the last octet of an address.
type Octets = [[CodedText; 256]; 2];

const AFTER_HIGH: usize = GroupForm::Digits as usize + 256;

struct AddressCodes {
    v4_octets: Octets,
    /// Like `v4_octets`, but this and the later fields are in the code that suits any address.
    octets: Octets,
    /// A group's high byte, without leading zeros.
    high: [CodedText; 256],
    /// A group's low byte, with the colon and without for the last group. Each has these parts: a zero group in each
    /// [`GroupForm`], the other groups that have no high byte, and from [`AFTER_HIGH`] on the rest.
    low: [[CodedText; AFTER_HIGH + 256]; 2],
    mapped: CodedText,
}

static PIECES: LazyLock<AddressCodes> = LazyLock::new(|| {
    let each =
        |code: &HuffmanCode, text: fn(usize) -> String| std::array::from_fn(|byte| code.piece(&text(byte)));
    let octets = |code| [each(code, |octet| format!("{octet}.")), each(code, |octet| format!("{octet}"))];
    let low = |colon: &str| {
        std::array::from_fn(|at| {
            ANY_CODE.piece(&match at {
                AFTER_HIGH.. => format!("{:02x}{colon}", at - AFTER_HIGH),
                _ => at
                    .checked_sub(GroupForm::Digits as usize)
                    .map_or(":".repeat(at), |byte| format!("{byte:x}{colon}")),
            })
        })
    };
    AddressCodes {
        v4_octets: octets(&V4_CODE),
        octets: octets(&ANY_CODE),
        high: each(&ANY_CODE, |byte| if byte == 0 { String::new() } else { format!("{byte:x}") }),
        low: [low(":"), low("")],
        mapped: ANY_CODE.piece(MAPPED_PREFIX),
    }
});

/// The compressed page of at least one address, and its size before compression.
pub fn page(addresses: &[IpAddr]) -> (Vec<u8>, usize) {
    let (mut prefixes, mut suffixes) = (vec![0; addresses.len()], vec![0; addresses.len()]);
    // The oldest x86-64 is slow to shift by a variable.
    let blocks = dispatch!(Level::new(), simd => code(simd, addresses, &mut prefixes, &mut suffixes));
    let mut head = Vec::with_capacity(2 * addresses.len());
    bits::with_length(&mut head, |out| bits::run(out, 1, addresses.len(), 1));
    bits::deltas(&mut head, &prefixes);
    bits::deltas(&mut head, &suffixes);
    blocks.frame(&head)
}

/// Codes the addresses' text, and fills in the lengths of each address's shared prefix and own suffix.
#[inline(always)]
fn code<S: Simd>(simd: S, addresses: &[IpAddr], prefixes: &mut [i64], suffixes: &mut [i64]) -> Blocks {
    let (pieces, mut blocks, mut at) = (&*PIECES, Blocks::with_capacity(12 * addresses.len()), 0);
    for run in addresses.chunk_by(|a, b| a.is_ipv4() == b.is_ipv4()) {
        let is_v4 = run[0].is_ipv4();
        let has_own_code = is_v4 && (run.len() >= WORTH_A_CODE || run.len() == addresses.len());
        let (code, octets) =
            if has_own_code { (&V4_CODE, &pieces.v4_octets) } else { (&ANY_CODE, &pieces.octets) };
        let mut previous = None;
        for block in run.chunks(if is_v4 { V4_BLOCK } else { V6_BLOCK }) {
            let (first, (prefixes, suffixes)) =
                (number(&block[0]), (&mut prefixes[at..][..block.len()], &mut suffixes[at..][..block.len()]));
            let differences =
                block.iter().fold(0, |differences, address| differences | number(address) ^ first);
            let (shared, length) = common_prefix(first, differences, is_v4, pieces);
            let first_shares = previous.map_or((0, 0), |previous: u128| {
                common_prefix(first, differences | previous ^ first, is_v4, pieces)
            });
            prefixes.fill(length);
            prefixes[0] = first_shares.1;
            blocks.add(
                code,
                #[inline(always)]
                |stream| {
                    for (row, (address, suffix)) in block.iter().zip(&mut *suffixes).enumerate().rev() {
                        let skipped = if row == 0 { first_shares.0 } else { shared };
                        *suffix = i64::from(match address {
                            IpAddr::V4(address) => prepend_v4(stream, *address, skipped, octets),
                            IpAddr::V6(address) => prepend_v6(simd, stream, address, skipped, pieces),
                        });
                    }
                    suffixes.iter().sum::<i64>() as usize
                },
            );
            (previous, at) = (block.last().map(number), at + block.len());
        }
    }
    blocks
}

/// An address of either version, from the highest bit down.
#[inline(always)]
fn number(address: &IpAddr) -> u128 {
    match address {
        IpAddr::V4(address) => u128::from(address.to_bits()) << 96,
        IpAddr::V6(address) => address.to_bits(),
    }
}

/// How many leading octets or groups of `address` have no `differences`, and the length of their text. It stops
/// before the last, and before a group that may be elided.
#[inline(always)]
fn common_prefix(address: u128, differences: u128, is_v4: bool, pieces: &AddressCodes) -> (usize, i64) {
    let (equal_bits, mut prefix) = (differences.leading_zeros() as usize, (0, 0));
    let mut add = |characters: u32| prefix = (prefix.0 + 1, prefix.1 + i64::from(characters));
    if is_v4 {
        let octets = address.to_be_bytes().into_iter().take((equal_bits / 8).min(3));
        octets.for_each(|octet| add(pieces.octets[0][usize::from(octet)].characters()));
    } else {
        let groups = Ipv6Addr::from_bits(address).segments().into_iter().take((equal_bits / 16).min(7));
        groups.take_while(|&group| group != 0).for_each(|group| add(group.ilog2() / 4 + "f:".len() as u32));
    }
    prefix
}

/// Returns the number of characters.
#[inline(always)]
fn prepend_v4(stream: &mut HuffmanStream, address: Ipv4Addr, skipped: usize, pieces: &Octets) -> u32 {
    let [a, b, c, d] = address.octets().map(usize::from);
    let kept = |index, octet: usize| if index < skipped { CodedText::default() } else { pieces[0][octet] };
    let (head, tail) = (kept(0, a), kept(1, b).then(kept(2, c)).then(pieces[1][d]));
    stream.prepend(tail);
    if skipped == 0 {
        stream.prepend(head);
    }
    head.characters() + tail.characters()
}

/// Returns the number of characters.
#[inline(always)]
fn prepend_v6<S: Simd>(
    simd: S,
    stream: &mut HuffmanStream,
    address: &Ipv6Addr,
    skipped: usize,
    pieces: &AddressCodes,
) -> u32 {
    if let Some(mapped) = address.to_ipv4_mapped() {
        let characters = prepend_v4(stream, mapped, 0, &pieces.octets);
        stream.prepend(pieces.mapped);
        return characters + pieces.mapped.characters();
    }
    let AddressGroups { high_bytes, low_bytes, forms } = AddressGroups::of(simd, address);
    let lows = high_bytes.simd_eq(0).select(forms, u32x8::splat(simd, AFTER_HIGH as u32)) + low_bytes;
    // From memory, each lane costs one load.
    let (lows, octets, mut characters) = (std::hint::black_box(*lows), address.octets(), 0);
    let group = |at: usize| {
        pieces.high[usize::from(octets[2 * at])].then(pieces.low[usize::from(at == 7)][lows[at] as usize])
    };
    for first in [6, 4, 2, 0] {
        let piece = match skipped.saturating_sub(first) {
            0 => group(first).then(group(first + 1)),
            1 => group(first + 1),
            _ => break,
        };
        stream.prepend(piece);
        characters += piece.characters();
    }
    characters
}
