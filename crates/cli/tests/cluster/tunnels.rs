//! Whose tunnels are believed.

use std::collections::BTreeSet;
use std::net::Ipv6Addr;

use tempfile::TempDir;

use crate::harness::{crosstap, fail_with};

const UDP: u8 = 17;
const CARRIER: [u8; 8] = [192, 0, 2, 1, 192, 0, 2, 2];
const STRANGER: [u8; 8] = [203, 0, 113, 9, 192, 0, 2, 2];
const SUBSCRIBER: [u8; 8] = [10, 0, 0, 7, 10, 0, 0, 2];

fn syn(port: u16) -> Vec<u8> {
    [u32::from(port) << 16 | 443, 100, 0, 0x5002_0200, 0].map(u32::to_be_bytes).concat()
}

fn ipv4(addresses: [u8; 8], protocol: u8, payload: &[u8]) -> Vec<u8> {
    let words = [0x4500, 20 + payload.len() as u16, 1, 0, 0x4000 | u16::from(protocol), 0];
    [words.map(u16::to_be_bytes).as_flattened(), &addresses, payload].concat()
}

fn packet(port: u16) -> Vec<u8> {
    ipv4([10, 0, 0, 1, 10, 0, 0, 2], 6, &syn(port))
}

fn gtp_u(addresses: [u8; 8], inner: &[u8]) -> Vec<u8> {
    let len = inner.len() as u16;
    let headers = [2152, 53, 16 + len, 0, 0x30ff, len, 0, 1].map(u16::to_be_bytes);
    ipv4(addresses, UDP, &[headers.as_flattened(), inner].concat())
}

fn first_fragment(mut datagram: Vec<u8>) -> Vec<u8> {
    datagram[6] = 0x20;
    datagram
}

/// From 2001:db8::9, which claims to be 2001:db8::1 away from home.
fn with_home_address(port: u16) -> Vec<u8> {
    let address = |last| Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, last).octets();
    let (header, option) = ([0x60, 0, 0, 0, 0, 44, 60, 64], [6, 2, 1, 2, 0, 0, 0xc9, 16]);
    [&header[..], &address(9), &address(2), &option, &address(1), &syn(port)].concat()
}

/// A folder with these packets in Ethernet frames.
fn capture(packets: &[Vec<u8>]) -> TempDir {
    let mut file = [0xa1b2_c3d4, 0x0004_0002, 0, 0, 999, 1].map(u32::to_le_bytes).concat();
    for (at, packet) in (0..).zip(packets) {
        let len = 14 + packet.len() as u32;
        file.extend([1_700_000_000, at, len, len].map(u32::to_le_bytes).concat());
        file.extend(
            [&[2; 12][..], if packet[0] >> 4 == 4 { &[8, 0] } else { &[0x86, 0xdd] }, packet].concat(),
        );
    }
    let dir = TempDir::new().unwrap();
    std::fs::write(dir.path().join("a.pcap"), file).unwrap();
    dir
}

/// Only the first two are what they seem.
fn clients(options: &str) -> BTreeSet<String> {
    let dir = capture(&[
        packet(1),
        gtp_u(CARRIER, &packet(2)),
        gtp_u(STRANGER, &packet(3)),
        ipv4(STRANGER, 4, &packet(4)),
        first_fragment(gtp_u(STRANGER, &packet(5))),
        gtp_u(CARRIER, &gtp_u(SUBSCRIBER, &packet(6))),
        with_home_address(7),
    ]);
    let output =
        crosstap(&format!("analyze a.pcap --format jsonl {options}")).current_dir(&dir).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let rows = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<serde_json::Value>();
    rows.map(Result::unwrap)
        .map(|row| format!("{} {}", row["client_ip"].as_str().unwrap(), row["client_port"]))
        .collect()
}

#[test]
fn only_tunnels_between_the_named_ends_are_read() {
    let real = ["10.0.0.1 1", "10.0.0.1 2", "2001:db8::9 7"].map(String::from);
    assert_eq!(clients("--tunnel-ends 192.0.2.0/24"), real.clone().into());
    assert_eq!(clients("--tunnel-ends 192.0.2.1,192.0.2.2"), real.into());
    assert_eq!(clients("--tunnel-ends none").len(), 2);
    assert_eq!(clients("--tunnel-ends 0.0.0.0/0 --tunnel-ends ::/0"), clients(""));
    assert_eq!(clients("").len(), 7);
}

#[test]
fn a_list_that_leaves_out_all_traffic_or_is_mistyped_is_named_as_the_cause() {
    let dir = capture(&[gtp_u(CARRIER, &packet(2))]);
    fail_with(crosstap("analyze a.pcap --tunnel-ends 192.0.2.1").current_dir(&dir), "--tunnel-ends");
    fail_with(crosstap("analyze a.pcap --tunnel-ends 192.0.2.1/24").current_dir(&dir), "192.0.2.0/24");
}

/// No header tells a carrier's tunnel from a stranger's, so without a list all are read.
#[test]
#[should_panic(expected = "a stranger forged a record")]
fn by_default_a_stranger_forges_no_record() {
    assert!(!clients("").contains("10.0.0.1 3"), "a stranger forged a record");
}
