//! Address prefixes, as operators write them.

use std::net::IpAddr;

use ipnet::IpNet;

/// Reads `10.0.0.0/8` or `10.0.0.0/255.0.0.0`, or a bare address as the prefix that holds it alone.
/// `::ffff:10.0.0.1`, as dual-stack servers log it, is `10.0.0.1`.
pub fn parse_prefix(text: &str) -> Result<IpNet, String> {
    let invalid = || format!("{text:?} is not an address or a prefix such as 10.0.0.0/8");
    // The standard parser refuses leading zeros, which some tools read as octal.
    let (address, length) = text.split_once('/').map_or((text, None), |(a, length)| (a, Some(length)));
    let address: IpAddr = address.parse().map_err(|_| invalid())?;
    let Some(length) = length else { return Ok(address.to_canonical().into()) };
    let length = length.parse().ok().or_else(|| mask_length(address, length.parse().ok()?));
    let prefix = length.and_then(|length| IpNet::new(address, length).ok()).ok_or_else(invalid)?;
    if prefix != prefix.trunc() {
        return Err(format!("{text} has bits set beyond its length; did you mean {}?", prefix.trunc()));
    }
    Ok(match (address, address.to_canonical()) {
        // With no bits beyond its length, it has all 96 of the mapping.
        (IpAddr::V6(_), mapped @ IpAddr::V4(_)) => IpNet::new_assert(mapped, prefix.prefix_len() - 96),
        _ => prefix,
    })
}

/// The prefix length of a netmask, or else of its inverse, which access lists call a wildcard mask.
pub fn mask_length(address: IpAddr, mask: IpAddr) -> Option<u8> {
    match (address, mask) {
        (IpAddr::V4(_), IpAddr::V4(mask)) => {
            [mask, !mask].into_iter().find_map(|mask| ipnet::ipv4_mask_to_prefix(mask).ok())
        }
        (IpAddr::V6(_), IpAddr::V6(mask)) => ipnet::ipv6_mask_to_prefix(mask).ok(),
        _ => None,
    }
}
