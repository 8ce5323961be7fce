//! Addresses as text: the same as `Display` gives, several times faster.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use super::bits::append_first;

/// Each octet's digits and a dot, and their length.
static OCTETS: [([u8; 4], u8); 256] = {
    let mut table = [([0; 4], 0); 256];
    let mut index = 0;
    while index < 256 {
        let octet = index as u8;
        let (hundreds, tens, ones) = (b'0' + octet / 100, b'0' + octet / 10 % 10, b'0' + octet % 10);
        table[index] = match octet {
            0..10 => ([ones, b'.', 0, 0], 2),
            10..100 => ([tens, ones, b'.', 0], 3),
            _ => ([hundreds, tens, ones, b'.'], 4),
        };
        index += 1;
    }
    table
};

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

#[inline(always)]
pub fn append_address(out: &mut Vec<u8>, address: IpAddr) {
    match address {
        IpAddr::V4(address) => append_v4(out, address),
        IpAddr::V6(address) => append_v6(out, address.to_bits()),
    }
}

fn append_v4(out: &mut Vec<u8>, address: Ipv4Addr) {
    for octet in address.octets() {
        let (text, length) = OCTETS[usize::from(octet)];
        append_first(out, text, length.into());
    }
    out.pop();
}

/// It takes the address as a number, which is passed in registers.
fn append_v6(out: &mut Vec<u8>, bits: u128) {
    let address = Ipv6Addr::from_bits(bits);
    if let Some(mapped) = address.to_ipv4_mapped() {
        out.extend_from_slice(b"::ffff:");
        return append_v4(out, mapped);
    }
    let groups = address.segments();
    let zeros = groups.iter().rev().fold(0, |zeros, &group| zeros << 1 | usize::from(group == 0));
    let (start, end) = ELIDED[zeros];
    groups[..start.into()].iter().for_each(|&group| append_group(out, group));
    if start < end {
        append_first(out, *b"::", if start == 0 { 2 } else { 1 });
        groups[end.into()..].iter().for_each(|&group| append_group(out, group));
    }
    if start == end || end < 8 {
        out.pop();
    }
}

/// Appends the group's digits and a colon.
fn append_group(out: &mut Vec<u8>, group: u16) {
    let digit = |shift: u16| b"0123456789abcdef"[usize::from(group >> shift & 15)];
    let text = u64::from_le_bytes([digit(12), digit(8), digit(4), digit(0), b':', 0, 0, 0]);
    let skipped = (group | 1).leading_zeros() as usize / 4;
    append_first(out, (text >> (8 * skipped)).to_le_bytes(), 5 - skipped);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_shape_of_address_reads_as_the_standard_library_writes_it() {
        let v4 = (0..=255).map(|octet| IpAddr::from([octet, 255 - octet, 0, octet]));
        let v6 = (0..256).flat_map(|zeros| {
            [1, 0x20, 0xabc, 0xffff].map(|group| {
                IpAddr::from(std::array::from_fn::<u16, 8, _>(
                    |at| if zeros >> at & 1 == 1 { 0 } else { group },
                ))
            })
        });
        for address in v4.chain(v6) {
            let mut text = Vec::new();
            append_address(&mut text, address);
            assert_eq!(String::from_utf8(text).unwrap(), address.to_string());
        }
    }
}
