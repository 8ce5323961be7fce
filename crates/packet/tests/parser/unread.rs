//! What is said of a capture that gave no TCP.

use crosstap_packet::{Frame, TcpSearch, link_type};

use crate::build::*;

fn explain(frames: &[Frame]) -> Option<String> {
    let mut search = TcpSearch::default();
    frames.iter().for_each(|frame| search.add(*frame));
    search.obstacle().map(|obstacle| obstacle.to_string())
}

#[test]
fn the_link_type_or_tunnel_is_named() {
    let ip = ipv4(TCP, &tcp(&[], 100));
    let over_ip = |protocol, bytes: &[u8]| ethernet(0x8100, &join(&[0, 5, 8, 0], &ipv4(protocol, bytes)));
    let vxlan = join(&[8, 0, 0, 0, 0, 0, 1, 0], &ethernet(IPV4, &ip));
    for (link, bytes, expected) in [
        (127, vec![0; 100], "link type 127 (802.11 with radiotap) is not supported"),
        (1, ethernet(0x1234, &ip), "EtherType 0x1234 is not supported"),
        (1, ethernet(0x88e5, &[0x2c; 100]), "EtherType 0x88e5 (encrypted MACsec) is not supported"),
        (
            1,
            ethernet(200, &join(&[6, 6, 3], &ip)),
            "the header between an IEEE 802.3 length and IP is not supported",
        ),
        (
            1,
            over_ip(47, &join(&[0, 1, 0x88, 0x0b, 0xfd], &[9; 100])),
            "PPP protocol 0x00fd (compressed or encrypted) is not supported",
        ),
        (1, over_ip(50, &[9; 100]), "IP protocol 50 (IPsec ESP, which is encrypted) is not supported"),
        (1, over_ip(47, &join(&[0, 0, 0x82, 0], &ip)), "a GRE tunnel of type 0x8200 is not supported"),
        (1, over_ip(UDP, &udp(9, 4799, &vxlan)), "a tunnel on UDP port 4799 is not supported"),
        (
            1,
            over_ip(UDP, &udp(51820, 9, &[4; 100])),
            "a tunnel on UDP port 51820 (WireGuard, which is encrypted) is not supported",
        ),
    ] {
        assert_eq!(explain(&[frame(link, &bytes)]).as_deref(), Some(expected));
    }
    let cut = Frame { data: &ip[..30], ..frame(link_type::RAW, &ip) };
    assert_eq!(explain(&[cut]).unwrap(), "the snap length ends before the TCP header does");
}

#[test]
fn traffic_that_plainly_has_no_tcp_is_no_obstacle() {
    let dns = ethernet(IPV4, &ipv4(UDP, &udp(50_000, 53, &[1; 40])));
    let (arp, icmp) = (ethernet(0x0806, &[0; 28]), ethernet(IPV6, &ipv6(58, &[0; 8])));
    let (spanning_tree, odd) = (ethernet(38, &[0x42; 38]), ethernet(0x1234, &[0; 46]));
    let echo = ethernet(0x8864, &[0x11, 0, 0, 1, 0, 10, 0xc0, 0x21, 9, 1, 0, 8, 0, 0, 0, 0]);
    let mut frames =
        [&dns, &arp, &icmp, &spanning_tree, &echo].map(|bytes| frame(link_type::ETHERNET, bytes)).repeat(50);
    frames.push(frame(link_type::ETHERNET, &odd));
    assert_eq!(explain(&frames), None);
}

#[test]
fn a_tunnel_beside_plain_tcp_is_named_if_it_is_a_tenth_of_the_frames() {
    let (plain, esp) = (ethernet(IPV4, &ipv4(TCP, &tcp(&[], 1))), ethernet(IPV4, &ipv4(50, &[9; 100])));
    let warning = |tunnelled| {
        let mut search = TcpSearch::default();
        (0..100).rev().for_each(|n| search.add(frame(1, if n < tunnelled { &esp } else { &plain })));
        assert_eq!(search.obstacle(), None);
        search.warning()
    };
    assert_eq!(warning(9), None);
    assert_eq!(
        warning(90).unwrap(),
        "90% of its first frames are skipped: IP protocol 50 (IPsec ESP, which is encrypted) is not supported"
    );
}
