//! Payloads under MPLS labels, with addresses that look like other headers.

use crosstap_packet::{Packet, Skip};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::build::*;

/// EtherTypes, and the starts of IP headers and control words.
const LOOKALIKES: [u16; 12] =
    [0, 0x0800, 0x0806, 0x4500, 0x6000, 0x8100, 0x86dd, 0x8847, 0x8864, 0x88a8, 0x88e7, 0x9100];

/// One word in four looks like something else.
fn address(rng: &mut StdRng, len: usize) -> Vec<u8> {
    let mut word = |_| if rng.random_ratio(1, 4) { *LOOKALIKES.choose(rng).unwrap() } else { rng.random() };
    (0..len / 2).flat_map(|at| word(at).to_be_bytes()).collect()
}

fn packet(rng: &mut StdRng) -> (u16, Vec<u8>) {
    let segment = tcp(&TIMESTAMPS, *[0, 0, 6, 100, 1400].choose(rng).unwrap());
    if rng.random() {
        let mut ip = ipv4_fragment(TCP, rng.random(), 0x4000, &segment);
        ip[12..20].copy_from_slice(&address(rng, 8));
        let sum: u32 = ip[..20].chunks(2).map(|word| u32::from(word[0]) << 8 | u32::from(word[1])).sum();
        ip[10..12].copy_from_slice(&(!(sum % 0xffff) as u16).to_be_bytes());
        (IPV4, ip)
    } else {
        let mut ip = ipv6(TCP, &segment);
        ip[2..4].copy_from_slice(&address(rng, 2));
        ip[8..40].copy_from_slice(&address(rng, 32));
        (ip[8], ip[24]) = (0x20, 0x20);
        (IPV6, ip)
    }
}

fn under_a_label(payload: &[u8]) -> Result<Packet, Skip> {
    parse(&ethernet(0x8847, &join(&[0, 2, 1, 64], payload)))
}

#[test]
fn addresses_that_look_like_headers_do_not_mislead() {
    let (rng, mut wrong) = (&mut StdRng::seed_from_u64(1), 0);
    for _ in 0..30_000 {
        let (kind, ip) = packet(rng);
        let tag = if rng.random_ratio(1, 4) { &[0x81, 0, 0, 5][..] } else { &[] };
        let frame = [&address(rng, 12), tag, &kind.to_be_bytes(), &ip].concat();
        for payload in [ip.clone(), join(&[0; 4], &frame), frame] {
            // A packet broker cuts frames, and the capture then takes the cut length for the whole.
            for len in [payload.len(), payload.len().min(110)] {
                wrong += usize::from(under_a_label(&payload[..len]) != parse_ip(&ip));
            }
        }
    }
    assert_eq!(wrong, 0);
}

#[test]
fn a_mac_address_that_states_the_frames_length_is_not_ip() {
    let ip = ipv4(TCP, &tcp(&[], 20));
    for mac in [[0x45, 0, 0, 74, 0, 0], [0x60, 0, 0, 0, 0, 34]] {
        let frame = [&mac[..], &[6, 0, 0, 6, 0, 1], &[8, 0], &ip].concat();
        assert_eq!(under_a_label(&frame), parse_ip(&ip));
    }
}

#[test]
fn frames_without_tcp_give_no_packet() {
    let rng = &mut StdRng::seed_from_u64(2);
    for _ in 0..30_000 {
        let body: Vec<u8> = (0..64).map(|_| rng.random()).collect();
        let kind: u16 = *[0x0806, 0x88cc, 0x8809, 0x8902].choose(rng).unwrap();
        let frame = [&address(rng, 12), &kind.to_be_bytes()[..], &body].concat();
        for payload in [join(&[0; 4], &frame), frame] {
            assert!(under_a_label(&payload).is_err(), "{payload:02x?}");
        }
        for port in [3544, 4341, 5247, 30030, 37008] {
            assert!(parse_ip(&ipv4(UDP, &udp(443, port, &body))).is_err(), "{port}: {body:02x?}");
        }
    }
}
