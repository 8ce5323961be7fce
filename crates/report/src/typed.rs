//! Ports, addresses and endpoints as users type them.

use std::net::{Ipv4Addr, SocketAddr};

use crosstap_export::parse_prefix;
use ipnet::IpNet;

pub fn parse_port(text: &str) -> Result<u16, &'static str> {
    let is_number = |part: &str| part.trim().parse::<u16>().is_ok();
    text.trim().parse().map_err(|_| match text.split_once(['-', ':', ',']) {
        Some((first, second)) if is_number(first) && is_number(second) => {
            "only one port can be sought at a time"
        }
        _ => "a port is a number from 0 to 65535",
    })
}

/// Reads `192.0.2.1:443` or `[2001:db8::1]:443`.
pub fn parse_endpoint(text: &str) -> Result<SocketAddr, &'static str> {
    text.parse().map_err(|_| {
        let of_port = port_of(text).and_then(|port| parse_port(port).err());
        of_port.unwrap_or("write an address and its port as 192.0.2.1:443 or [2001:db8::1]:443")
    })
}

/// What stands in the place of a port, if the text has an endpoint's form.
pub fn port_of(text: &str) -> Option<&str> {
    let after_ipv4 = || text.split_once(':').filter(|(address, _)| address.parse::<Ipv4Addr>().is_ok());
    text.split_once("]:").or_else(after_ipv4).map(|(_, port)| port)
}

/// Reads a prefix or an address, which may have the brackets that it has in an endpoint.
pub fn parse_address(text: &str) -> Result<IpNet, String> {
    if port_of(text).is_some() {
        return Err("give an address with its port to --endpoint".into());
    }
    parse_prefix(text.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')).unwrap_or(text))
}
