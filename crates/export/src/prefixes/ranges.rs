//! Finds the smallest block of addresses that holds an address.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::net::IpAddr;

use ipnet::IpNet;

use super::PrefixError;
use super::line::AddressRange;

/// The most leading bits by which ranges are indexed. A full routing table then leaves a search a few steps.
const MAX_INDEX_BITS: u32 = 20;

/// A block, and what its addresses map to.
pub(super) struct AddressBlock {
    pub block: AddressRange,
    pub value: u32,
    pub line: usize,
}

#[derive(Debug, Default)]
pub(super) struct AddressMap {
    v4: Ranges,
    v6: Ranges,
}

impl AddressMap {
    /// `entries` are ascending and outermost first.
    pub fn new<'a>(
        entries: impl Iterator<Item = &'a AddressBlock> + Clone,
    ) -> Result<AddressMap, PrefixError> {
        let family =
            |v4: bool| Ranges::new(entries.clone().filter(|entry| entry.block.first.is_ipv4() == v4));
        Ok(AddressMap { v4: family(true)?, v6: family(false)? })
    }

    /// Maps each prefix to its value. Of equal prefixes, the last one holds.
    pub fn of_prefixes<'a>(prefixes: impl Iterator<Item = (&'a IpNet, u32)>) -> AddressMap {
        let block = |(&prefix, value): (&IpNet, u32)| AddressBlock { block: prefix.into(), value, line: 0 };
        let mut blocks = Vec::from_iter(prefixes.map(block));
        blocks.sort_by_key(|entry| (entry.block.first, Reverse(entry.block.last)));
        AddressMap::new(blocks.iter()).expect("of two prefixes that overlap, one holds the other")
    }

    #[inline]
    pub fn get(&self, address: IpAddr) -> Option<u32> {
        let address = address.to_canonical();
        if address.is_ipv4() { &self.v4 } else { &self.v6 }.get(number(address))
    }

    /// The largest prefix around a mapped address within which no block begins or ends.
    #[inline]
    pub fn prefix_of(&self, address: IpAddr) -> Option<IpNet> {
        let address = address.to_canonical();
        let (ranges, own) = (if address.is_ipv4() { &self.v4 } else { &self.v6 }, number(address));
        let at = ranges.position(own).filter(|&at| ranges.values[at].is_some())?;
        // It must leave out the address before the range, and the one after it. An IPv4 block's end lies between two.
        let spare_bits = if address.is_ipv4() { u128::MAX >> u32::BITS } else { 0 };
        let after = ranges.starts.get(at + 1).and_then(|start| start.checked_add(spare_bits));
        let outside = ranges.starts[at].checked_sub(1).into_iter().chain(after);
        let length = outside.map(|other| (own ^ other).leading_zeros() as u8 + 1).max().unwrap_or(0);
        Some(IpNet::new_assert(address, length).trunc())
    }

    /// All that the addresses of these prefixes map to.
    pub fn within(&self, prefixes: &[IpNet]) -> BTreeSet<u32> {
        let mut values = BTreeSet::new();
        for prefix in prefixes {
            let ranges = if prefix.addr().is_ipv4() { &self.v4 } else { &self.v6 };
            let [first, last] = [prefix.network(), prefix.broadcast()].map(number);
            let [from, to] =
                [first, last].map(|bound| ranges.starts.partition_point(|&start| start <= bound));
            values.extend(
                [first].iter().chain(&ranges.starts[from..to]).filter_map(|&start| ranges.get(start)),
            );
        }
        values
    }

    /// What the two ends of a connection map to, without a repeat.
    #[inline]
    pub fn of_either(&self, ends: [IpAddr; 2]) -> impl Iterator<Item = u32> + use<> {
        let [one, other] = ends.map(|end| self.get(end));
        one.into_iter().chain(other.filter(|_| other != one))
    }
}

/// An address in the leading bits.
#[inline]
fn number(address: IpAddr) -> u128 {
    match address {
        IpAddr::V4(address) => u128::from(address.to_bits()) << (u128::BITS - u32::BITS),
        IpAddr::V6(address) => address.to_bits(),
    }
}

/// Nested blocks flattened into ranges. Where starts are equal, the last one holds.
#[derive(Debug, Default)]
struct Ranges {
    starts: Vec<u128>,
    values: Vec<Option<u32>>,
    /// For each value of an address's leading bits, and one more: how many starts have lower ones.
    index: Vec<u32>,
    /// The bits that follow those.
    shift: u32,
}

impl Ranges {
    /// `entries` are ascending and outermost first.
    fn new<'a>(entries: impl Iterator<Item = &'a AddressBlock>) -> Result<Ranges, PrefixError> {
        let mut ranges = Ranges::default();
        let mut enclosing = Vec::new();
        for entry in entries {
            let first = number(entry.block.first);
            ranges.close_before(first, &mut enclosing);
            if let Some(&outer) = enclosing.last().filter(|outer| outer.block.last < entry.block.last) {
                let [earlier, later] = if outer.line < entry.line { [outer, entry] } else { [entry, outer] };
                let problem =
                    format!("{} partly overlaps line {}; one must hold the other", later.block, earlier.line);
                return Err(PrefixError { line: later.line, problem });
            }
            ranges.starts.push(first);
            ranges.values.push(Some(entry.value));
            enclosing.push(entry);
        }
        ranges.close_before(u128::MAX, &mut enclosing);
        ranges.build_index();
        Ok(ranges)
    }

    #[inline]
    fn get(&self, address: u128) -> Option<u32> {
        self.values[self.position(address)?]
    }

    #[inline]
    fn position(&self, address: u128) -> Option<usize> {
        let slot = (address >> self.shift) as usize;
        let [from, to] = self.index.get(slot..)?.first_chunk()?.map(|at| at as usize);
        let after = from + self.starts[from..to].partition_point(|&start| start <= address);
        after.checked_sub(1)
    }

    fn build_index(&mut self) {
        let bits = self.starts.len().max(2).ilog2().min(MAX_INDEX_BITS);
        self.shift = u128::BITS - bits;
        let below = |slot| self.starts.partition_point(|start| start >> self.shift < slot) as u32;
        self.index = (0..=1 << bits).map(below).collect();
    }

    fn close_before(&mut self, address: u128, enclosing: &mut Vec<&AddressBlock>) {
        while let Some(closed) = enclosing.pop_if(|entry| number(entry.block.last) < address) {
            self.starts.push(number(closed.block.last) + 1);
            self.values.push(enclosing.last().map(|entry| entry.value));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_has_its_own_prefix_or_the_largest_part_that_spares_smaller_ones() {
        let nested =
            "0.0.0.0/0 10.0.0.0/8 10.0.0.0/25 10.0.0.128/25 10.0.1.1/32 255.255.255.255/32 2001:db8::/32";
        let prefixes = Vec::from_iter(nested.split(' ').map(|text| text.parse::<IpNet>().unwrap()));
        let map = AddressMap::of_prefixes(prefixes.iter().map(|prefix| (prefix, 1)));
        let parts =
            ["10.0.1.0/32", "10.0.1.2/31", "10.128.0.0/9", "11.0.0.0/8", "0.0.0.0/5", "255.255.255.254/32"];
        for expected in prefixes[2..].iter().copied().chain(parts.map(|text| text.parse().unwrap())) {
            assert_eq!(
                [expected.network(), expected.broadcast()].map(|end| map.prefix_of(end)),
                [Some(expected); 2]
            );
        }
        assert_eq!(map.prefix_of("::1".parse().unwrap()), None);
    }
}
