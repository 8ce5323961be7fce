//! Builds frames from the inside out. Checksums stay zero, since the parser reads none.

use crosstap_packet::{Frame, Packet, Parser, Skip, link_type};
use crosstap_timing::CaptureTime;

pub const TCP: u8 = 6;
pub const UDP: u8 = 17;
pub const IPV4: u16 = 0x0800;
pub const IPV6: u16 = 0x86dd;
pub const ACK: u32 = 5000;
pub const TIMESTAMPS: [u8; 12] = [1, 1, 8, 10, 0, 0, 0, 11, 0, 0, 0, 22];

pub fn join(head: &[u8], tail: &[u8]) -> Vec<u8> {
    [head, tail].concat()
}

/// From port 40000 to port 443, with sequence number 1000.
pub fn tcp(options: &[u8], payload_len: usize) -> Vec<u8> {
    let offset_and_flags = [((20 + options.len()) << 2) as u8, 0x18];
    let (ports, window) = ([0x9c, 0x40, 0x01, 0xbb], [1, 0, 0, 0, 0, 0]);
    let payload = vec![0xee; payload_len];
    [&ports[..], &1000u32.to_be_bytes(), &ACK.to_be_bytes(), &offset_and_flags, &window, options, &payload]
        .concat()
}

pub fn udp(source: u16, destination: u16, payload: &[u8]) -> Vec<u8> {
    join([source, destination, 8 + payload.len() as u16, 0].map(u16::to_be_bytes).as_flattened(), payload)
}

pub fn ipv4_fragment(protocol: u8, id: u16, flags_and_offset: u16, payload: &[u8]) -> Vec<u8> {
    let words = [0x4500, 20 + payload.len() as u16, id, flags_and_offset, 64 << 8 | u16::from(protocol), 0];
    [words.map(u16::to_be_bytes).as_flattened(), &[192, 0, 2, 9, 192, 0, 2, 1], payload].concat()
}

pub fn ipv4(protocol: u8, payload: &[u8]) -> Vec<u8> {
    ipv4_fragment(protocol, 77, 0x4000, payload)
}

/// From `[1; 16]` to `[2; 16]`.
pub fn ipv6(protocol: u8, payload: &[u8]) -> Vec<u8> {
    let len = (payload.len() as u16).to_be_bytes();
    [&[0x60, 0, 0, 0][..], &len, &[protocol, 64], &[1; 16], &[2; 16], payload].concat()
}

pub fn ethernet(ether_type: u16, payload: &[u8]) -> Vec<u8> {
    [&[2; 12][..], &ether_type.to_be_bytes(), payload].concat()
}

pub fn frame(link_type: u16, data: &[u8]) -> Frame<'_> {
    Frame { time: CaptureTime::ZERO, link_type, wire_len: data.len() as u32, data }
}

pub fn parse(data: &[u8]) -> Result<Packet, Skip> {
    parse_first(data.len(), data)
}

/// Parses an Ethernet frame of which `snap_len` bytes were captured.
pub fn parse_first(snap_len: usize, data: &[u8]) -> Result<Packet, Skip> {
    Parser::default().parse(&Frame { data: &data[..snap_len], ..frame(link_type::ETHERNET, data) })
}

pub fn parse_ip(data: &[u8]) -> Result<Packet, Skip> {
    Parser::default().parse(&frame(link_type::RAW, data))
}
