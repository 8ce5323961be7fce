//! An address as the text that `Display` gives, and back. The standard library takes several times as long for each.

use std::hint::select_unpredictable as select;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

/// What precedes an IPv4 address that is mapped into IPv6.
pub(crate) const MAPPED_PREFIX: &str = "::ffff:";
const HEX_DIGITS: &[u8] = b"0123456789abcdef";

/// For each set of zero groups, where the run that `::` replaces starts and ends (RFC 5952, 4.2).
static ELIDED: [(u8, u8); 256] = {
    let mut table = [(8, 8); 256];
    let mut zeros = 0;
    while zeros < 256 {
        let (mut start, mut longest) = (0, 1);
        while start < 8 {
            let length = (zeros as u8 >> start).trailing_ones() as u8;
            if length > longest {
                (table[zeros], longest) = ((start, start + length), length);
            }
            start += 1;
        }
        zeros += 1;
    }
    table
};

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

/// Each byte's two hexadecimal digits, the first in the low half.
static HEX_PAIRS: [u16; 256] = {
    let (mut table, digits) = ([0; 256], HEX_DIGITS);
    let mut value = 0;
    while value < 256 {
        table[value] = u16::from_le_bytes([digits[value / 16], digits[value % 16]]);
        value += 1;
    }
    table
};

/// Where the groups that `::` replaces start and end. Both are 8 if it replaces none.
#[inline(always)]
pub(crate) fn elided_groups(groups: &[u16; 8]) -> (u8, u8) {
    ELIDED[groups.iter().rev().fold(0, |zeros, &group| zeros << 1 | usize::from(group == 0))]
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
        text.set(address);
        text
    }

    #[inline(always)]
    pub(crate) fn set(&mut self, address: IpAddr) {
        self.length = match address {
            IpAddr::V4(address) => self.put_v4(0, address),
            IpAddr::V6(address) => self.put_v6(address),
        } as u8;
    }

    #[inline(always)]
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..self.length.into()]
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
    fn put_v6(&mut self, address: Ipv6Addr) -> usize {
        if let Some(mapped) = address.to_ipv4_mapped() {
            let at = self.put(0, MAPPED_PREFIX.as_bytes());
            return self.put_v4(at, mapped);
        }
        let groups = address.segments();
        let (start, end) = elided_groups(&groups);
        if start == end {
            return self.put_groups(0, &groups);
        }
        let at = self.put_groups(0, &groups[..start.into()]);
        let at = self.put(at, b"::");
        self.put_groups(at, &groups[end.into()..])
    }

    #[inline(always)]
    fn put_groups(&mut self, mut at: usize, groups: &[u16]) -> usize {
        for group in groups {
            let [high, low] = group.to_be_bytes().map(|byte| u64::from(HEX_PAIRS[usize::from(byte)]));
            let leading_zeros = (group | 1).leading_zeros() as usize / 4;
            self.put(at, &((high | low << 16 | u64::from(b':') << 32) >> (8 * leading_zeros)).to_le_bytes());
            at += "ffff:".len() - leading_zeros;
        }
        at - usize::from(!groups.is_empty())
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
    fn text_that_is_no_address_is_refused() {
        let texts = " 1.2.3 1.2.3.4.5 1.2.3.256 1.2.3.x 1:2 1:2:3:4:5:6:7:8:9 1:2:3:4::5:6:7:8 ::g ::10000 ::ffff:1.2";
        texts.split(' ').for_each(|text| assert_eq!(parse_address(text.as_bytes()), None, "{text}"));
    }
}
