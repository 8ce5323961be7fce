//! Headers that are made from a packet's fields.

use crosstap_packet::{Flags, Frame, Parser, link_type};

use crate::build::*;

#[test]
fn rebuilt_headers_give_the_same_packet_wherever_the_original_was_cut() {
    let sack = |blocks: &[[i32; 2]]| {
        let edges = blocks.as_flattened().iter().flat_map(|edge| (5000 + edge).to_be_bytes());
        Vec::from_iter([1, 1, 5, 2 + 8 * blocks.len() as u8].into_iter().chain(edges))
    };
    let linux = vec![2, 4, 5, 180, 4, 2, 8, 10, 0, 0, 0, 9, 0, 0, 0, 0, 1, 3, 3, 7];
    let mut cases = vec![(Flags::SYN, linux), (Flags::SYN, vec![2, 4, 5, 180]), (Flags::RST, vec![])];
    for blocks in [&[[100, 200]][..], &[[300, 400], [100, 200]], &[[-200, -100]], &[[120, 150], [100, 200]]] {
        let orders = [sack(blocks), join(&TIMESTAMPS, &sack(blocks)), join(&sack(blocks), &TIMESTAMPS)];
        cases.extend(orders.map(|options| (Flags::ACK, options)));
    }
    let parse =
        |data: &[u8], wire_len| Parser::default().parse(&Frame { wire_len, ..frame(link_type::RAW, data) });
    for (flags, options) in cases {
        let mut segment = tcp(&options, 700);
        segment[8..12].copy_from_slice(&5000u32.to_be_bytes());
        segment[13] = flags.0;
        for whole in [ipv4(TCP, &segment), ipv6(TCP, &segment)] {
            for cut in 700..=700 + options.len() {
                let packet = parse(&whole[..whole.len() - cut], whole.len() as u32).unwrap();
                let (headers, wire_len) = packet.rebuild_headers();
                assert_eq!(parse(&headers, wire_len), Ok(packet), "{options:?} less {}", cut - 700);
            }
        }
    }
}

#[test]
fn a_merged_frame_that_is_too_long_for_ip_keeps_its_length() {
    let mut packet = parse_ip(&ipv4(TCP, &tcp(&TIMESTAMPS, 0))).unwrap();
    packet.segment.len = 100_000;
    let (headers, wire_len) = packet.rebuild_headers();
    assert_eq!(Parser::default().parse(&Frame { wire_len, ..frame(link_type::RAW, &headers) }), Ok(packet));
}
