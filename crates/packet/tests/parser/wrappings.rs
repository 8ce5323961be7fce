//! Link types, tags and tunnels change nothing about the packet inside.

use crosstap_packet::{Frame, Parsed, Parser, Skip, link_type};
use crosstap_timing::CaptureTime;

use crate::build::*;

const PAYLOAD_LEN: usize = 100;

/// Each case's name, the number that announces its first header, and its bytes.
type Cases<Number> = Vec<(&'static str, Number, Vec<u8>)>;

/// An IP packet with the numbers by which other headers announce it.
struct Inner {
    ip: Vec<u8>,
    ether_type: u16,
    protocol: u8,
    ppp: u8,
}

/// Checks each wrapping of an IPv4 and an IPv6 packet, whole and at every snap length.
fn check(wrappings: fn(&Inner) -> Cases<u16>) {
    let segment = tcp(&[], PAYLOAD_LEN);
    let mut v4 = ipv4_fragment(TCP, 4242, 0, &segment);
    (v4[8], v4[12]) = (50, 10);
    let v4 = Inner { ip: v4, ether_type: IPV4, protocol: 4, ppp: 0x21 };
    let mut v6 = Inner { ip: ipv6(TCP, &segment), ether_type: IPV6, protocol: 41, ppp: 0x57 };
    (v6.ip[7], v6.ip[8]) = (50, 0x20);
    for inner in [v4, v6] {
        let expected = parse_ip(&inner.ip).unwrap();
        for (name, link, bytes) in wrappings(&inner) {
            check_damaged(name, link, &bytes);
            for snap_len in 0..=bytes.len() {
                let seen =
                    Parser::default().parse(&Frame { data: &bytes[..snap_len], ..frame(link, &bytes) });
                let reaches_window = snap_len + PAYLOAD_LEN + 4 >= bytes.len();
                assert_eq!(
                    seen.ok(),
                    reaches_window.then_some(expected),
                    "{name}, {snap_len} bytes: {seen:?}"
                );
            }
        }
    }
}

/// The parser's short ways agree with its walk, whatever bit of the headers is wrong and whatever trails them.
fn check_damaged(name: &str, link: u16, bytes: &[u8]) {
    for bit in 0..8 * (bytes.len() - PAYLOAD_LEN) {
        let mut data = bytes.to_vec();
        data[bit / 8] ^= 1 << (bit % 8);
        for trailer in [0, 200] {
            let frame = Frame { wire_len: data.len() as u32 + trailer, ..frame(link, &data) };
            let [walked, found] = [Parser::walk_into, Parser::find_way].map(|read| {
                let (mut parser, mut packet) = (Parser::default(), Parsed::default());
                let outcome = read(&mut parser, &frame, &mut packet);
                (outcome.map(|()| packet.packet(CaptureTime::ZERO)), format!("{:?}", parser.way()))
            });
            assert_eq!(found, walked, "{name}, bit {bit}, {trailer} bytes more");
            assert_eq!(Parser::default().parse(&frame), walked.0, "{name}, bit {bit}, {trailer} bytes more");
        }
    }
}

fn on_ethernet(cases: Cases<u16>) -> Cases<u16> {
    cases.into_iter().map(|(name, kind, bytes)| (name, link_type::ETHERNET, ethernet(kind, &bytes))).collect()
}

/// Each case over IPv4 and over IPv6.
fn over_ip(cases: Cases<u8>) -> Cases<u16> {
    let both = |(name, protocol, bytes): (_, u8, Vec<u8>)| {
        [(name, IPV4, ipv4(protocol, &bytes)), (name, IPV6, ipv6(protocol, &bytes))]
    };
    on_ethernet(cases.into_iter().flat_map(both).collect())
}

impl Inner {
    fn after(&self, header: &[u8]) -> Vec<u8> {
        join(header, &self.ip)
    }

    /// After a header that ends in the EtherType.
    fn typed(&self, header: &[u8]) -> Vec<u8> {
        self.after(&join(header, &self.ether_type.to_be_bytes()))
    }

    fn bridged(&self, header: &[u8]) -> Vec<u8> {
        join(header, &ethernet(self.ether_type, &self.ip))
    }

    fn nsh(&self) -> Vec<u8> {
        self.after(&join(&[0x0f, 0xc6, 1, if self.protocol == 4 { 1 } else { 2 }, 0, 0, 1, 9], &[0; 16]))
    }

    fn pppoe(&self) -> Vec<u8> {
        self.after(&[0x11, 0, 0, 1, 0, self.ip.len() as u8 + 2, 0, self.ppp])
    }
}

#[test]
fn link_types() {
    check(|inner| {
        vec![
            ("SLL", link_type::LINUX_SLL, inner.typed(&[0; 14])),
            ("SLL with a tag", link_type::LINUX_SLL, inner.typed(&join(&[0; 14], &[0x81, 0, 0, 5]))),
            ("SLL2", link_type::LINUX_SLL2, inner.after(&join(&inner.ether_type.to_be_bytes(), &[0; 18]))),
            ("little-endian loopback", link_type::NULL, inner.after(&[2, 0, 0, 0])),
            ("big-endian loopback", link_type::LOOP, inner.after(&[0, 0, 0, 24])),
            ("raw", link_type::RAW, inner.after(&[])),
            ("old raw", link_type::OLD_RAW, inner.after(&[])),
            (
                "one version",
                if inner.protocol == 4 { link_type::IPV4 } else { link_type::IPV6 },
                inner.after(&[]),
            ),
            ("PPP", link_type::PPP_HDLC, inner.after(&[0xff, 3, 0, inner.ppp])),
            ("compressed PPP", link_type::PPP, inner.after(&[inner.ppp])),
            ("PPPoE", link_type::PPP_ETHER, inner.pppoe()),
            ("Cisco HDLC", link_type::CISCO_HDLC, inner.typed(&[0x0f, 0])),
        ]
    });
    assert_eq!(Parser::default().parse(&frame(127, &[0; 100])), Err(Skip::UnknownLink));
}

#[test]
fn link_types_of_routers_and_firewalls() {
    check(|inner| {
        let (is_v4, len) = (inner.protocol == 4, inner.ip.len() as u8 + 4);
        let family = if is_v4 { 2 } else { 10 };
        let [high, low] = inner.ether_type.to_be_bytes();
        let juniper = b"MGC\x81\0\x03\x03\x01\x01";
        let pktap = [&[108, 0, 0, 0, 1, 0, 0, 0, 1, 0, 0, 0][..], &[0; 96]].concat();
        vec![
            ("Cisco HDLC as PPP", link_type::PPP, inner.typed(&[0x0f, 0])),
            ("Cisco HDLC broadcast as PPP", link_type::PPP_HDLC, inner.typed(&[0x8f, 0])),
            ("Cisco HDLC without its address", link_type::CISCO_HDLC, inner.typed(&[0, 0])),
            ("PPP as Cisco HDLC", link_type::CISCO_HDLC, inner.after(&[0xff, 3, 0, inner.ppp])),
            ("MPLS in Cisco HDLC", link_type::PPP, inner.after(&[0x0f, 0, 0x88, 0x47, 0, 2, 1, 64])),
            ("PPP with a direction", link_type::PPP_WITH_DIRECTION, inner.after(&[1, 0xff, 3, 0, inner.ppp])),
            ("Cisco HDLC with a direction", link_type::CISCO_HDLC_WITH_DIRECTION, inner.typed(&[1, 0x0f, 0])),
            ("PPP bridging", link_type::PPP, inner.bridged(&[0xff, 3, 0, 0x31, 0, 1])),
            ("multilink PPP", link_type::PPP, inner.after(&[0xff, 3, 0, 0x3d, 0xc0, 0, 0, 1, 0, inner.ppp])),
            ("Frame Relay", link_type::FRAME_RELAY, inner.after(&[4, 1, 3, if is_v4 { 0xcc } else { 0x8e }])),
            ("Frame Relay with SNAP", link_type::FRAME_RELAY, inner.typed(&[4, 1, 3, 0, 0x80, 0, 0, 0])),
            ("Cisco's Frame Relay", link_type::FRAME_RELAY, inner.typed(&[4, 1])),
            ("a preamble", link_type::ETHERNET_WITH_PREAMBLE, inner.bridged(&join(&[0x55; 7], &[0xd5]))),
            ("Linux's IP over ATM", link_type::LINUX_ATM_CLIP, inner.typed(&[0xaa, 0xaa, 3, 0, 0, 0])),
            ("routed ATM", link_type::ATM_RFC1483, inner.typed(&[0xaa, 0xaa, 3, 0, 0, 0])),
            (
                "bridged ATM",
                link_type::ATM_RFC1483,
                inner.bridged(&[0xaa, 0xaa, 3, 0, 0x80, 0xc2, 0, 7, 0, 0]),
            ),
            ("MPLS", link_type::MPLS, inner.after(&[0, 2, 1, 64])),
            (
                "NFLOG",
                link_type::NFLOG,
                inner.after(
                    &[
                        &[family, 0, 0, 0, 8, 0, 1, 0, high, low, 1, 0, 5, 0, 10, 0, 0, 0, 0, 0][..],
                        &[20, 0, 3, 0],
                        &[0; 16],
                        &[len, 0, 9, 0],
                    ]
                    .concat(),
                ),
            ),
            (
                "big-endian NFLOG",
                link_type::NFLOG,
                inner.after(
                    &[
                        &[family, 0, 0, 0, 0, 8, 0, 1, high, low, 1, 0, 0, 20, 0, 3][..],
                        &[0; 16],
                        &[0, len, 0, 9],
                    ]
                    .concat(),
                ),
            ),
            ("pflog", link_type::PFLOG, inner.after(&join(&[61, if is_v4 { 2 } else { 24 }], &[0; 62]))),
            ("enc", link_type::ENC, inner.after(&join(&[if is_v4 { 2 } else { 24 }], &[0; 11]))),
            (
                "ipnet",
                link_type::IPNET,
                inner.after(&join(&[2, if is_v4 { 2 } else { 26 }, 0, 0, 0, 0, 0, len - 4], &[0; 16])),
            ),
            ("PPI", link_type::PPI, inner.bridged(&[0, 0, 12, 0, 1, 0, 0, 0, 99, 0, 0, 0])),
            ("PKTAP", link_type::PKTAP, inner.bridged(&pktap)),
            ("Junos", link_type::JUNIPER_ETHER, inner.bridged(juniper)),
            ("Junos without extensions", link_type::JUNIPER_ETHER, inner.bridged(b"MGC\0")),
            (
                "Junos without Ethernet",
                link_type::JUNIPER_ETHER,
                inner.after(&join(b"MGC\x03", &[if is_v4 { 2 } else { 6 }, 0, 0, 0])),
            ),
            (
                "Junos with MPLS",
                link_type::JUNIPER_ETHER,
                inner.after(&join(b"MGC\x03", &[5, 0, 0, 0, 0, 2, 1, 64])),
            ),
            (
                "Junos with PPP",
                link_type::JUNIPER_PPP,
                inner.after(&join(b"MGC\0", &[0xff, 3, 0, inner.ppp])),
            ),
            ("Junos with Cisco HDLC", link_type::JUNIPER_CISCO_HDLC, inner.typed(b"MGC\0\x0f\0")),
        ]
    });
}

#[test]
fn vendors_tags_and_fabrics() {
    check(|inner| {
        on_ethernet(vec![
            ("0x9200", 0x9200, inner.typed(&[0, 5])),
            ("0x9300 and 802.1Q", 0x9300, inner.typed(&[0, 5, 0x81, 0, 0, 6])),
            ("E-tag", 0x893f, inner.typed(&[0; 6])),
            ("E-tag and 802.1Q", 0x893f, inner.typed(&[0, 0, 0, 1, 0, 0, 0x81, 0, 0, 6])),
            ("congestion tag", 0x22e9, inner.typed(&[0, 5])),
            ("HSR", 0x892f, inner.typed(&[0, 0, 0, 1])),
            ("redundancy tag", 0xf1c1, inner.typed(&[0, 0, 0, 1])),
            ("Cisco metadata", 0x8909, inner.typed(&[1, 1, 0, 1, 0, 5])),
            ("longer Cisco metadata", 0x8909, inner.typed(&[1, 2, 0, 1, 0, 5, 0, 2, 0, 0])),
            ("Arista, 64 bits of TAI", 0xd28b, inner.typed(&join(&[0, 1, 0, 0x10], &[9; 8]))),
            ("Arista, 64 bits of UTC", 0xd28b, inner.typed(&join(&[0, 1, 1, 0x11], &[9; 8]))),
            ("Arista, 48 bits", 0xd28b, inner.typed(&join(&[0, 1, 1, 0x20], &[9; 6]))),
            ("MACsec", 0x88e5, inner.typed(&[0, 0, 0, 0, 0, 1])),
            ("MACsec with a channel", 0x88e5, inner.typed(&join(&[0x20, 0, 0, 0, 0, 1], &[9; 8]))),
            ("FabricPath", 0x8903, inner.bridged(&[0, 0x60])),
            ("TRILL", 0x22f3, inner.bridged(&[0, 9, 0, 1, 0, 2])),
            ("TRILL with options", 0x22f3, inner.bridged(&[0, 0x49, 0, 1, 0, 2, 0, 0, 0, 0])),
            ("jumbo LLC", 0x8870, inner.typed(&[0xaa, 0xaa, 3, 0, 0, 0])),
            ("802.1H", 200, inner.typed(&[0xaa, 0xaa, 3, 0, 0, 0xf8])),
            ("NSH", 0x894f, inner.nsh()),
            (
                "NSH of type 2 with Ethernet",
                0x894f,
                inner.bridged(&[0x0f, 0xc4, 2, 3, 0, 0, 1, 9, 0, 1, 1, 4, 9, 9, 9, 9]),
            ),
            ("NSH with MPLS", 0x894f, inner.after(&[0x0f, 0xc2, 2, 5, 0, 0, 1, 9, 0, 2, 1, 64])),
        ])
    });
}

#[test]
fn pseudowires_of_every_kind() {
    check(|inner| {
        let label = [0, 2, 1, 64];
        let backbone = join(&ethernet(0x88e7, &[0, 0, 0, 1]), &inner.bridged(&[]));
        let payloads = [
            ("802.1ah", backbone.clone()),
            ("802.1ah in a tag", [&backbone[..12], &[0x88, 0xa8, 0, 5], &backbone[12..]].concat()),
            ("802.1Q", ethernet(0x8100, &inner.typed(&[0, 5]))),
            ("0x9200", ethernet(0x9200, &inner.typed(&[0, 5]))),
            ("E-tag", ethernet(0x893f, &inner.typed(&[0; 6]))),
            ("SNAP", ethernet(200, &inner.typed(&[0xaa, 0xaa, 3, 0, 0, 0]))),
            ("PPPoE", ethernet(0x8864, &inner.pppoe())),
            ("MPLS", ethernet(0x8847, &inner.after(&label))),
            ("another pseudowire", ethernet(0x8847, &inner.bridged(&join(&label, &[0; 4])))),
            ("PPP", inner.after(&[0, inner.ppp])),
            ("PPP in HDLC", inner.after(&[0xff, 3, 0, inner.ppp])),
            ("Cisco HDLC", inner.typed(&[0x0f, 0])),
            ("IP", inner.after(&[])),
        ];
        let words = [&[][..], &[0, 0, 0x12, 0x34]];
        let with_words =
            |(name, bytes): (_, Vec<u8>)| words.map(|word| (name, 0x8847, [&label, word, &bytes].concat()));
        on_ethernet(payloads.into_iter().flat_map(with_words).collect())
    });
}

#[test]
fn l2tp_version_3_with_any_cookie_and_sublayer() {
    check(|inner| {
        let payloads = [
            ("Ethernet", inner.bridged(&[])),
            ("802.1Q", ethernet(0x8100, &inner.typed(&[0, 5]))),
            ("PPP", inner.after(&[0xff, 3, 0, inner.ppp])),
            ("Cisco HDLC", inner.typed(&[0x0f, 0])),
            ("IP", inner.after(&[])),
        ];
        let mut cases = Vec::new();
        for (name, payload) in payloads {
            for cookie in [&[][..], &[0x45, 0, 0x12, 0x34], &[0x60, 1, 2, 3, 4, 5, 6, 7]] {
                for sublayer in [&[][..], &[0x40, 0, 0, 9]] {
                    let session = [&[0, 0, 0, 7], cookie, sublayer, &payload].concat();
                    cases.push((name, UDP, udp(1701, 1701, &join(&[0, 3, 0, 0], &session))));
                    cases.push((name, 115, session));
                }
            }
        }
        over_ip(cases)
    });
}

#[test]
fn mirrors_and_overlays() {
    check(|inner| {
        let to = |port, bytes: Vec<u8>| udp(50_000, port, &bytes);
        let [high, low] = inner.ether_type.to_be_bytes();
        let erspan_iii = [&[0x10, 0, 0x88, 0xbe, 0, 0, 0, 1, 0x20][..], &[0; 10]].concat();
        let gpe = |protocol| [0x0c, 0, 0, protocol, 0, 0, 1, 0];
        let mut cases = vec![
            ("ERSPAN III as II", 47, inner.bridged(&join(&erspan_iii, &[0]))),
            ("ERSPAN III as II, with a platform header", 47, inner.bridged(&join(&erspan_iii, &[1; 9]))),
            (
                "ERSPAN II as III",
                47,
                inner.bridged(&[0x10, 0, 0x22, 0xeb, 0, 0, 0, 1, 0x10, 0, 0, 1, 0, 0, 0, 0]),
            ),
            ("ERSPAN II as I", 47, inner.bridged(&[0, 0, 0x88, 0xbe, 0x10, 0, 0, 1, 0, 0, 0, 0])),
            ("ERSPAN III as I", 47, inner.bridged(&join(&[0, 0, 0x88, 0xbe, 0x20], &[0; 11]))),
            ("ERSPAN I to a MAC like II", 47, inner.typed(&join(&[0, 0, 0x88, 0xbe], &[0x10; 12]))),
            ("ERSPAN I to a MAC like III", 47, inner.typed(&join(&[0, 0, 0x88, 0xbe, 0x20], &[0; 11]))),
            ("ERSPAN III without a version", 47, inner.bridged(&join(&[0, 0, 0x22, 0xeb], &[0; 12]))),
            ("Cisco metadata in GRE", 47, inner.after(&[0, 0, 0x89, 0x09, high, low, 1, 1, 0, 1, 0, 5])),
            ("WCCP", 47, inner.after(&[0, 0, 0x88, 0x3e, 0, 0, 0, 9])),
            ("NSH in GRE", 47, join(&[0, 0, 0x89, 0x4f], &inner.nsh())),
            ("NSH in IP", 145, inner.nsh()),
            ("NSH in VXLAN-GPE", UDP, to(4790, join(&gpe(4), &inner.nsh()))),
            ("NSH in Geneve", UDP, to(6081, join(&[0, 0, 0x89, 0x4f, 0, 0, 1, 0], &inner.nsh()))),
            ("MPLS in VXLAN-GPE", UDP, to(4790, inner.after(&join(&gpe(5), &[0, 2, 1, 64])))),
            (
                "Ethernet in GTP-U",
                UDP,
                to(2152, inner.bridged(&[0x30, 0xff, 0, inner.ip.len() as u8 + 14, 0, 0, 0, 1])),
            ),
            ("TZSP", UDP, to(37008, inner.bridged(&[1, 0, 0, 1, 1]))),
            ("TZSP with fields", UDP, to(37008, inner.bridged(&[1, 1, 0, 1, 0, 40, 4, 0, 0, 1, 1, 0, 1]))),
            ("TZSP of IP", UDP, to(37008, inner.after(&[1, 0, 0, 7, 1]))),
            ("Juniper's mirror", UDP, to(30030, inner.after(&[0, 0, 0, 1, 0, 0, 0, 2]))),
            (
                "Juniper's mirror of PPP",
                UDP,
                to(30030, inner.after(&[0, 0, 0, 1, 0, 0, 0, 2, 0xff, 3, 0, inner.ppp])),
            ),
            ("ACI", UDP, to(48879, inner.bridged(&[0xc8, 0x90, 0x40, 2, 0, 0, 1, 0]))),
            ("GUE", UDP, to(6080, inner.after(&[1, inner.protocol, 0x80, 0, 0, 0, 0, 7]))),
            ("GUE without a header", UDP, to(6080, inner.after(&[]))),
            ("LISP", UDP, to(4341, inner.after(&[0x80, 1, 2, 3, 0, 0, 0, 0]))),
            ("CAPWAP", UDP, udp(5247, 50_000, &inner.bridged(&[0, 0x10, 0x42, 0, 0, 0, 0, 0]))),
        ];
        if inner.ether_type == IPV6 {
            cases.push(("Teredo", UDP, to(3544, inner.after(&[]))));
            cases.push((
                "Teredo with an origin",
                UDP,
                udp(3544, 50_000, &inner.after(&[0, 0, 1, 2, 3, 4, 5, 6])),
            ));
        }
        over_ip(cases)
    });
}

#[test]
fn tags_and_labels() {
    check(|inner| {
        let labels = [0, 1, 0, 64, 0, 2, 1, 64];
        let pseudowire = |first_byte: u8| inner.typed(&[&labels[..], &[first_byte], &[0x77; 11]].concat());
        on_ethernet(vec![
            ("VLAN", 0x8100, inner.typed(&[0, 5])),
            ("802.1ad", 0x88a8, inner.typed(&[0, 5, 0x81, 0, 0, 6])),
            ("three tags", 0x9100, inner.typed(&[0, 5, 0x81, 0, 0, 6, 0x81, 0, 0, 7])),
            ("VN-Tag", 0x8926, inner.typed(&[0; 4])),
            ("802.1ah", 0x88e7, inner.bridged(&[0; 4])),
            ("SNAP", 200, inner.typed(&[0xaa, 0xaa, 3, 0, 0, 0])),
            ("PPPoE in a tag", 0x8100, join(&[0, 5, 0x88, 0x64], &inner.pppoe())),
            ("MPLS", 0x8847, inner.after(&labels)),
            ("pseudowire with a control word", 0x8847, inner.bridged(&join(&labels, &[0; 4]))),
            ("pseudowire to a MAC like a control word", 0x8847, pseudowire(0x00)),
            ("pseudowire to a MAC like IPv4", 0x8847, pseudowire(0x44)),
            ("pseudowire to a MAC like IPv6", 0x8847, pseudowire(0x60)),
            ("pseudowire", 0x8847, pseudowire(0xa0)),
        ])
    });
}

#[test]
fn gre_erspan_and_ip_in_ip() {
    check(|inner| {
        let [high, low] = inner.ether_type.to_be_bytes();
        let erspan_iii =
            |last: [u8; 2]| [&[0x10, 0, 0x22, 0xeb, 0, 0, 0, 1, 0x20][..], &[0; 9], &last].concat();
        over_ip(vec![
            ("IP in IP", inner.protocol, inner.after(&[])),
            ("EtherIP", 97, inner.bridged(&[0x30, 0])),
            ("Ethernet in IP", 143, inner.bridged(&[])),
            ("MPLS in IP", 137, inner.after(&[0, 2, 1, 64])),
            ("GRE", 47, inner.typed(&[0, 0])),
            ("GRE with every field", 47, inner.after(&join(&[0xb0, 0, high, low], &[9; 12]))),
            ("NVGRE", 47, inner.bridged(&[0x20, 0, 0x65, 0x58, 0, 0, 1, 0])),
            ("PPTP", 47, inner.after(&[&[0x30, 0x81, 0x88, 0x0b][..], &[9; 12], &[inner.ppp]].concat())),
            ("ERSPAN I", 47, inner.bridged(&[0, 0, 0x88, 0xbe])),
            ("ERSPAN II", 47, inner.bridged(&[0x10, 0, 0x88, 0xbe, 0, 0, 0, 1, 0x10, 0, 0, 1, 0, 0, 0, 0])),
            ("ERSPAN III", 47, inner.bridged(&erspan_iii([0, 0]))),
            ("ERSPAN III with a platform header", 47, inner.bridged(&join(&erspan_iii([0, 1]), &[9; 8]))),
            ("ERSPAN III of IP", 47, inner.after(&erspan_iii([2 << 2, 0]))),
        ])
    });
}

#[test]
fn tunnels_over_udp() {
    check(|inner| {
        let [high, low] = inner.ether_type.to_be_bytes();
        let to = |port, bytes: Vec<u8>| udp(50_000, port, &bytes);
        let vxlan = |bytes: &[u8]| to(4789, join(&[8, 0, 0, 0, 0, 0, 1, 0], bytes));
        let gtp = |flags: u8, more: &[u8]| {
            inner.after(&join(&[flags, 0xff, 0, (inner.ip.len() + more.len()) as u8, 0, 0, 0, 1], more))
        };
        let gpe = [0x0c, 0, 0, if inner.protocol == 4 { 1 } else { 2 }, 0, 0, 1, 0];
        let l2tp = [0x4a, 2, 0, 0, 0, 1, 0, 1, 0, 0, 0, 0, 0, 1, 9, 0xff, 3, 0, inner.ppp];
        over_ip(vec![
            ("VXLAN", UDP, vxlan(&inner.bridged(&[]))),
            ("VXLAN-GPE", UDP, to(4790, inner.after(&gpe))),
            ("Geneve", UDP, to(6081, inner.bridged(&join(&[63, 0, 0x65, 0x58, 0, 0, 1, 0], &[9; 252])))),
            ("Geneve of IP", UDP, to(6081, inner.after(&[0, 0, high, low, 0, 0, 1, 0]))),
            ("GTP-U", UDP, to(2152, gtp(0x30, &[]))),
            ("GTP-U from its port", UDP, udp(2152, 50_000, &gtp(0x32, &[0, 1, 0, 0x85]))),
            (
                "GTP-U with extensions",
                UDP,
                to(2152, gtp(0x34, &[0, 0, 0, 0x85, 1, 0, 9, 0x40, 2, 9, 9, 9, 9, 9, 9, 0])),
            ),
            ("L2TP", UDP, to(1701, inner.after(&[0, 2, 0, 1, 0, 1, 0, inner.ppp]))),
            ("L2TP with every field", UDP, to(1701, inner.after(&l2tp))),
            ("MPLS in UDP", UDP, to(6635, inner.after(&[0, 2, 1, 64]))),
            ("GRE in UDP", UDP, to(4754, inner.typed(&[0, 0]))),
            ("GTP-U in VXLAN", UDP, vxlan(&ethernet(IPV4, &ipv4(UDP, &to(2152, gtp(0x30, &[])))))),
        ])
    });
}

#[test]
fn a_mirror_session_that_cuts_frames_keeps_their_lengths() {
    let mirrored = ethernet(IPV4, &ipv4(TCP, &tcp(&[], 1400)));
    let erspan = ipv4(47, &join(&[0, 0, 0x88, 0xbe], &mirrored[..128]));
    assert_eq!(parse_ip(&erspan).unwrap().segment.len, 1400);
}

#[test]
fn tunnels_own_messages_are_not_tcp() {
    let packet = ipv4(TCP, &tcp(&[], 0));
    let gtp_error_indication = udp(2152, 2152, &join(&[0x30, 26, 0, 0, 0, 0, 0, 0], &packet));
    let l2tp_control = udp(1701, 1701, &join(&[0xc8, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0x21], &packet));
    let l2tp_v3_control = udp(1701, 1701, &join(&[0xc8, 3, 0, 0, 0, 0, 0, 0], &packet));
    let capwap_keep_alive = udp(5247, 5247, &join(&[0, 0x10, 0, 0x08, 0, 0, 0, 0], &ethernet(IPV4, &packet)));
    assert_eq!(parse_ip(&ipv4(115, &join(&[0; 4], &packet))), Err(Skip::NotTcp));
    for message in [gtp_error_indication, l2tp_control, l2tp_v3_control, capwap_keep_alive] {
        assert_eq!(parse_ip(&ipv4(UDP, &message)), Err(Skip::NotTcp));
    }
}
