//! Serialises a filter's prefixes for the nodes, each as its address and its length.

use std::net::IpAddr;

use ipnet::IpNet;
use serde::{Deserialize, Deserializer, Serializer, de};

pub fn serialize<S: Serializer>(prefixes: &[IpNet], out: S) -> Result<S::Ok, S::Error> {
    out.collect_seq(prefixes.iter().map(|prefix| (prefix.addr(), prefix.prefix_len())))
}

pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<IpNet>, D::Error> {
    let pairs = Vec::<(IpAddr, u8)>::deserialize(input)?.into_iter();
    pairs.map(|(address, len)| IpNet::new(address, len).map_err(de::Error::custom)).collect()
}
