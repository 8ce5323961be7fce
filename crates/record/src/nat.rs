//! A NAT, as the operator declares it.

use std::fmt;
use std::net::{Ipv4Addr, Ipv6Addr};

use ipnet::{IpNet, Ipv6Net};

/// The lengths that a NAT64's prefix can have (RFC 6052, section 2.2), the commonest first.
pub const NAT64_LENGTHS: [u8; 6] = [96, 64, 56, 48, 40, 32];

/// `docs/record.md` defines the fields.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Nat {
    pub name: String,
    pub inside: Vec<IpNet>,
    pub pool: Vec<IpNet>,
    pub bypass: Vec<IpNet>,
    pub nat64: Option<Ipv6Net>,
    pub inside_taps: Vec<String>,
    pub outside_taps: Vec<String>,
}

/// Its table in TOML.
impl fmt::Display for Nat {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let texts = |prefixes: &[IpNet]| Vec::from_iter(prefixes.iter().map(IpNet::to_string));
        writeln!(f, "[[nat]]\nname = {:?}", self.name)?;
        for (key, list) in [
            ("inside", &texts(&self.inside)),
            ("pool", &texts(&self.pool)),
            ("inside-taps", &self.inside_taps),
            ("outside-taps", &self.outside_taps),
            ("bypass", &texts(&self.bypass)),
        ] {
            if !list.is_empty() {
                writeln!(f, "{key} = {list:?}")?;
            }
        }
        self.nat64.iter().try_for_each(|prefix| writeln!(f, "nat64 = \"{prefix}\""))
    }
}

/// The IPv4 address that follows a prefix of one of the [`NAT64_LENGTHS`].
pub fn embedded_ipv4(address: Ipv6Addr, prefix_length: u8) -> Ipv4Addr {
    embedded_octets(prefix_length).map(|at| address.octets()[at]).into()
}

/// The places of that address's octets.
pub fn embedded_octets(prefix_length: u8) -> [usize; 4] {
    /// No address begins in this octet or covers it.
    const RESERVED: usize = 8;
    let start = usize::from(prefix_length / 8);
    std::array::from_fn(|at| start + at + usize::from(start <= RESERVED && start + at >= RESERVED))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_is_found_behind_a_nat64_prefix_of_every_length() {
        let addresses = [
            "64:ff9b::c633:6407",
            "2001:db8:1:2:c6:3364:700::",
            "2001:db8:1:2c6:33:6407::",
            "2001:db8:1:c633:64:700::",
            "2001:db8:1c6:3364:7::",
            "2001:db8:c633:6407::",
        ];
        for (address, length) in addresses.into_iter().zip(NAT64_LENGTHS) {
            assert_eq!(embedded_ipv4(address.parse().unwrap(), length), Ipv4Addr::new(198, 51, 100, 7));
        }
    }
}
