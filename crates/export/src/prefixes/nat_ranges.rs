//! The addresses of the declared NATs, as each record file states them. A shipper has no other way to know which to hide.

use std::collections::BTreeSet;
use std::fmt;
use std::net::IpAddr;

use crosstap_record::{NAT64_LENGTHS, Nat};
use ipnet::IpNet;

use super::ranges::AddressMap;

/// Stands before a NAT64's prefix in the text.
const NAT64: &str = "nat64=";

#[derive(Clone, Debug, Default, PartialEq)]
pub struct NatRanges {
    /// The subscribers' and the pools'.
    translated: BTreeSet<IpNet>,
    nat64: BTreeSet<IpNet>,
}

/// What an address is to the NATs.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum NatRange {
    /// A subscriber's, or in a pool.
    Translated,
    /// It has an IPv4 address behind a prefix of this length.
    Nat64(u8),
}

/// Finds an address's [`NatRange`].
pub struct NatRangeMap(AddressMap);

impl NatRanges {
    pub fn add(&mut self, nats: &[Nat]) {
        self.translated.extend(nats.iter().flat_map(|nat| nat.inside.iter().chain(&nat.pool)));
        self.nat64.extend(nats.iter().filter_map(|nat| nat.nat64.map(IpNet::V6)));
    }

    pub(crate) fn merge(&mut self, other: NatRanges) {
        self.translated.extend(other.translated);
        self.nat64.extend(other.nat64);
    }

    pub(crate) fn parse(text: &str) -> Option<NatRanges> {
        let mut ranges = NatRanges::default();
        for word in text.split_whitespace() {
            match word.strip_prefix(NAT64) {
                Some(prefix) => ranges.nat64.insert(
                    prefix.parse().ok().filter(|own: &IpNet| NAT64_LENGTHS.contains(&own.prefix_len()))?,
                ),
                None => ranges.translated.insert(word.parse().ok()?),
            };
        }
        Some(ranges)
    }

    pub fn map(&self) -> NatRangeMap {
        let nat64 = self.nat64.iter().map(|prefix| (prefix, prefix.prefix_len().into()));
        NatRangeMap(AddressMap::of_prefixes(nat64.chain(self.translated.iter().map(|prefix| (prefix, 0)))))
    }
}

impl fmt::Display for NatRanges {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.translated.iter().try_for_each(|prefix| write!(out, "{prefix} "))?;
        self.nat64.iter().try_for_each(|prefix| write!(out, "{NAT64}{prefix} "))
    }
}

impl NatRangeMap {
    /// The longest prefix decides.
    pub fn get(&self, address: IpAddr) -> Option<NatRange> {
        self.0
            .get(address)
            .map(|length| if length == 0 { NatRange::Translated } else { NatRange::Nat64(length as u8) })
    }
}
