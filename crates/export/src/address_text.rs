//! An address as the text that `Display` gives, and back. The standard library takes several times as long for each.

use std::hint::select_unpredictable as select;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u8x16, u16x8, u32x8};

/// What precedes an IPv4 address that is mapped into IPv6.
pub(crate) const MAPPED_PREFIX: &str = "::ffff:";
const HEX_DIGITS: &[u8] = b"0123456789abcdef";

/// For each set of zero groups, the [`GroupForm`] of each group (RFC 5952, 4.2).
static FORMS: [[u32; 8]; 256] = {
    let mut table = [[GroupForm::Digits as u32; 8]; 256];
    let mut zeros = 0;
    while zeros < 256 {
        let (mut at, mut start, mut longest) = (0, 0, 0);
        while at < 8 {
            let length = (zeros as u8 >> at).trailing_ones() as usize;
            if length > longest && length > 1 {
                (start, longest) = (at, length);
            }
            at += 1;
        }
        while longest > 0 {
            longest -= 1;
            table[zeros][start + longest] = match (start, longest) {
                (0, 0) => GroupForm::TwoColons,
                (_, 0) => GroupForm::Colon,
                _ => GroupForm::Nothing,
            } as u32;
        }
        zeros += 1;
    }
    table
};

/// How one group of an IPv6 address is written. Of a run that `::` replaces, only the first group's colon is left. At
/// the start it has none before it, so it gets two. Those forms are numbered by their lengths.
pub(crate) enum GroupForm {
    Nothing = 0,
    Colon = 1,
    TwoColons = 2,
    /// The group's digits and a colon, which the last group lacks.
    Digits = 3,
}

/// Each octet's text with its dot, and that text's length.
static OCTETS: [([u8; 4], u8); 256] = {
    let mut table = [([0; 4], 0); 256];
    let mut value = 0;
    while value < 256 {
        let octet = value as u8;
        let [a, b, c] = [b'0' + octet / 100, b'0' + octet / 10 % 10, b'0' + octet % 10];
        table[value] = match octet {
            ..10 => ([c, b'.', 0, 0], 2),
            10..100 => ([b, c, b'.', 0], 3),
            _ => ([a, b, c, b'.'], 4),
        };
        value += 1;
    }
    table
};

/// The eight groups of an IPv6 address.
pub(crate) struct AddressGroups<S: Simd> {
    pub high_bytes: u32x8<S>,
    pub low_bytes: u32x8<S>,
    /// The number of each one's [`GroupForm`].
    pub forms: u32x8<S>,
}

impl<S: Simd> AddressGroups<S> {
    #[inline(always)]
    pub fn of(simd: S, address: &Ipv6Addr) -> AddressGroups<S> {
        let (front, back) = u16x8::from_bytes(u8x16::load_array(simd, address.octets())).widen();
        let groups = front.combine(back);
        let forms = FORMS[usize::from(groups.simd_eq(0).to_bitmask() as u8)];
        AddressGroups {
            high_bytes: groups & 0xff,
            low_bytes: groups >> 8,
            forms: u32x8::load_array(simd, forms),
        }
    }

    /// Each group's text from the lowest byte up, filled up with colons, and its length with the colon after it.
    #[inline(always)]
    fn texts(&self) -> (u32x8<S>, u32x8<S>) {
        const ONES: u32 = u32::from_le_bytes([1; 4]);
        const COLONS: u32 = ONES * b':' as u32;
        let bytes = self.high_bytes | self.low_bytes << 16;
        let values = (bytes >> 4 | bytes << 8) & (0xf * ONES);
        let letters = (values + 6 * ONES) >> 4 & ONES;
        let digits = values + u32::from(b'0') * ONES + letters * u32::from(b'a' - b'0' - 10);
        let splat = |number: u32| u32x8::splat(bytes.simd, number);
        let mut zeros = splat(0);
        for leading in [0xff, 0xffff, 0xff_ffff] {
            zeros += (values & leading).simd_eq(0).select(splat(1), splat(0));
        }
        let has_digits = self.forms.simd_eq(GroupForm::Digits as u32);
        let texts = has_digits.select((digits ^ COLONS) >> (zeros << 3), splat(0)) ^ COLONS;
        (texts, has_digits.select(splat("ffff:".len() as u32) - zeros, self.forms))
    }
}

#[derive(Clone, Copy)]
pub struct AddressText {
    /// The buffer has room to spare, since each part is written with a copy of fixed size.
    bytes: [u8; 47],
    length: u8,
}

impl AddressText {
    pub(crate) const EMPTY: AddressText = AddressText { bytes: [0; _], length: 0 };
    pub(crate) const MAX_LENGTH: usize = "ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff".len();

    pub fn of(address: IpAddr) -> AddressText {
        let mut text = AddressText::EMPTY;
        dispatch!(Level::new(), simd => text.set(simd, &address));
        text
    }

    #[inline(always)]
    pub(crate) fn set<S: Simd>(&mut self, simd: S, address: &IpAddr) {
        self.length = match address {
            IpAddr::V4(address) => self.put_v4(0, *address),
            IpAddr::V6(address) => self.put_v6(simd, address),
        } as u8;
    }

    #[inline(always)]
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..self.length.into()]
    }

    #[inline(always)]
    pub(crate) fn first<const LENGTH: usize>(&self) -> &[u8] {
        &self.bytes[..LENGTH]
    }

    #[inline(always)]
    pub fn append_to(&self, out: &mut Vec<u8>) {
        let end = out.len() + usize::from(self.length);
        out.extend_from_slice(&self.bytes);
        out.truncate(end);
    }

    /// Returns where the text ends, as the others below do.
    #[inline(always)]
    fn put_v4(&mut self, mut at: usize, address: Ipv4Addr) -> usize {
        for octet in address.octets() {
            let (text, length) = OCTETS[usize::from(octet)];
            self.put(at, &text);
            at += usize::from(length);
        }
        at - ".".len()
    }

    #[inline(always)]
    fn put_v6<S: Simd>(&mut self, simd: S, address: &Ipv6Addr) -> usize {
        if let Some(mapped) = address.to_ipv4_mapped() {
            let at = self.put(0, MAPPED_PREFIX.as_bytes());
            return self.put_v4(at, mapped);
        }
        let (groups, mut at) = (AddressGroups::of(simd, address), 0);
        let (texts, lengths) = groups.texts();
        // From memory, each lane costs one load.
        let [texts, lengths]: &[[u32; 8]; 2] = &std::hint::black_box([*texts, *lengths]);
        for (text, length) in texts.iter().zip(lengths) {
            self.put(at, &(u64::from(*text) | u64::from(b':') << u32::BITS).to_le_bytes());
            at += *length as usize;
        }
        at - usize::from(groups.forms[7] == GroupForm::Digits as u32)
    }

    #[inline(always)]
    fn put(&mut self, at: usize, text: &[u8]) -> usize {
        self.bytes[at..at + text.len()].copy_from_slice(text);
        at + text.len()
    }
}

/// The inverse of [`AddressText::of`]. Its loops do not branch on the characters, since that cannot be predicted.
pub(crate) fn parse_address(text: &[u8]) -> Option<IpAddr> {
    let begins_as_v4 =
        |text: &[u8]| matches!(*text, [_, b, c, d, ..] if (b == b'.') | (c == b'.') | (d == b'.'));
    match text.strip_prefix(MAPPED_PREFIX.as_bytes()) {
        _ if begins_as_v4(text) => parse_v4(text).map(IpAddr::V4),
        Some(mapped) if begins_as_v4(mapped) => Some(parse_v4(mapped)?.to_ipv6_mapped().into()),
        _ => parse_v6(text).map(IpAddr::V6),
    }
}

fn parse_v4(text: &[u8]) -> Option<Ipv4Addr> {
    let (mut before, mut octet, mut dots, mut is_sound) = (0u32, 0u32, 0, true);
    for &byte in text {
        let (is_dot, digit) = (byte == b'.', u32::from(byte.wrapping_sub(b'0')));
        before = select(is_dot, (before | octet) << 8, before);
        octet = select(is_dot, 0, octet.wrapping_mul(10).wrapping_add(digit));
        dots += usize::from(is_dot);
        is_sound &= (is_dot | (digit < 10)) & (octet <= u8::MAX.into());
    }
    (is_sound && dots == 3).then_some(Ipv4Addr::from_bits(before | octet))
}

fn parse_v6(text: &[u8]) -> Option<Ipv6Addr> {
    let Some(elision) = text.windows(2).position(|pair| pair == b"::") else {
        return parse_groups(text).filter(|&(_, count)| count == 8).map(|(bits, _)| bits.into());
    };
    let (head, head_count) = parse_groups(&text[..elision])?;
    let (tail, tail_count) = parse_groups(&text[elision + "::".len()..])?;
    (head_count + tail_count < 8).then(|| (head.unbounded_shl(u16::BITS * (8 - head_count)) | tail).into())
}

/// Groups with colons between them, as one number, and how many they are.
fn parse_groups(text: &[u8]) -> Option<(u128, u32)> {
    /// Each character's value as a digit. Other characters have a value that no group can hold.
    static DIGITS: [u32; 256] = {
        let (mut table, mut value) = ([u32::MAX; 256], 0);
        while value < HEX_DIGITS.len() {
            table[HEX_DIGITS[value] as usize] = value as u32;
            value += 1;
        }
        table
    };
    let (mut groups, mut group, mut colons, mut all_bits) = ([0u16; 8], 0u32, 0, 0);
    for &byte in text {
        colons += usize::from(byte == b':');
        group = select(byte == b':', 0, group << 4 | DIGITS[usize::from(byte)]);
        *groups.get_mut(colons)? = group as u16;
        all_bits |= group;
    }
    let groups = &groups[..colons + usize::from(!text.is_empty())];
    let bits = groups.iter().fold(0, |bits, &group| bits << u16::BITS | u128::from(group));
    (all_bits <= u16::MAX.into()).then_some((bits, groups.len() as u32))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_instruction_set_spells_every_form_as_the_standard_library_does() {
        for level in crosstap_packet::vector_levels() {
            for (zeros, group) in
                (0..256).flat_map(|zeros| [0x9, 0xa0, 0xf00, 0x1b0c].map(|group| (zeros, group)))
            {
                let groups: [u16; 8] = std::array::from_fn(|at| group * (zeros >> at & 1));
                let (address, mut text) = (IpAddr::from(groups), AddressText::EMPTY);
                dispatch!(level, simd => text.set(simd, &address));
                assert_eq!(text.as_bytes(), address.to_string().as_bytes(), "{level:?}");
            }
        }
    }

    #[test]
    fn text_that_is_no_address_is_refused() {
        let texts = " 1.2.3 1.2.3.4.5 1.2.3.256 1.2.3.x 1:2 1:2:3:4:5:6:7:8:9 1:2:3:4::5:6:7:8 ::g ::10000 ::ffff:1.2";
        texts.split(' ').for_each(|text| assert_eq!(parse_address(text.as_bytes()), None, "{text}"));
    }
}
