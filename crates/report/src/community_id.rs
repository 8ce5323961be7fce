//! Community ID version 1, by which Zeek, Suricata and others name a flow.

use std::net::{IpAddr, SocketAddr};

use aws_lc_rs::digest::{SHA1_FOR_LEGACY_USE_ONLY, digest};
use base64::prelude::{BASE64_STANDARD, Engine};

/// The ID of the TCP flow between two endpoints, in either order, with the default seed of zero.
pub fn community_id(one: SocketAddr, other: SocketAddr) -> String {
    const SEED: [u8; 2] = [0, 0];
    const TCP_AND_PADDING: [u8; 2] = [6, 0];
    let mut ends = [one, other].map(|end| (end.ip(), end.port()));
    ends.sort_unstable();
    let mut hashed = SEED.to_vec();
    for (address, _) in ends {
        match address {
            IpAddr::V4(address) => hashed.extend(address.octets()),
            IpAddr::V6(address) => hashed.extend(address.octets()),
        }
    }
    hashed.extend(TCP_AND_PADDING);
    hashed.extend(ends.iter().flat_map(|(_, port)| port.to_be_bytes()));
    format!("1:{}", BASE64_STANDARD.encode(digest(&SHA1_FOR_LEGACY_USE_ONLY, &hashed)))
}
