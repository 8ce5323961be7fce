//! IP and TCP headers, their lengths and their options.

use std::net::{IpAddr, SocketAddr};

use crosstap_packet::{Flags, FlowKey, Frame, Marks, Packet, Parsed, Parser, Segment, Skip, SkipCounts};
use crosstap_packet::{parse_plain, vector_levels};
use crosstap_timing::CaptureTime;
use etherparse::{NetSlice, PacketBuilder, SlicedPacket, TcpOptionElement, TransportSlice, VlanId};
use fearless_simd::dispatch;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::build::*;

fn random_frame(rng: &mut StdRng) -> Vec<u8> {
    let link = PacketBuilder::ethernet2(rng.random(), rng.random());
    // Few distinct addresses and ports, so that ties between the endpoints occur.
    let mut v6 = || std::array::from_fn(|at| if at % 5 == 0 { rng.random_range(0..2) } else { 9 });
    let (source, destination): ([u8; 16], [u8; 16]) = (v6(), v6());
    let v4 = |address: [u8; 16]| [address[0], 9, 9, address[5]];
    let vlan = VlanId::try_new(5).unwrap();
    let ip = match rng.random_range(0..4) {
        0 => link.ipv4(v4(source), v4(destination), rng.random()),
        1 => link.ipv6(source, destination, rng.random()),
        2 => link.single_vlan(vlan).ipv4(v4(source), v4(destination), rng.random()),
        _ => link.double_vlan(vlan, vlan).ipv6(source, destination, rng.random()),
    };
    let tcp = ip.tcp(rng.random_range(254..258), rng.random_range(254..258), rng.random(), rng.random());
    let timestamps = TcpOptionElement::Timestamp(rng.random(), rng.random());
    let sack = TcpOptionElement::SelectiveAcknowledgement((900, 950), [None; 3]);
    let (nop, mss) = (TcpOptionElement::Noop, TcpOptionElement::MaximumSegmentSize(rng.random()));
    let tcp = match rng.random_range(0..4) {
        0 => Ok(tcp.ack(rng.random()).fin()),
        1 => tcp.ack(rng.random()).options(&[nop.clone(), nop, timestamps]),
        2 => tcp.ack(800).options(&[sack, timestamps]),
        _ => tcp.syn().ece().options(&[mss, TcpOptionElement::WindowScale(7), timestamps]),
    };
    let mut bytes = Vec::new();
    tcp.unwrap().write(&mut bytes, &vec![0; rng.random_range(0..100)]).unwrap();
    bytes
}

fn by_etherparse(bytes: &[u8]) -> Packet {
    let sliced = SlicedPacket::from_ethernet(bytes).unwrap();
    let (source, destination, ttl, ip_id): (IpAddr, IpAddr, _, _) = match sliced.net.unwrap() {
        NetSlice::Ipv4(ip) => {
            let ip = ip.header();
            (ip.source().into(), ip.destination().into(), ip.ttl(), ip.identification())
        }
        NetSlice::Ipv6(ip) => {
            (ip.header().source().into(), ip.header().destination().into(), ip.header().hop_limit(), 0)
        }
        _ => panic!("not IP"),
    };
    let Some(TransportSlice::Tcp(tcp)) = sliced.transport else { panic!("not TCP") };
    let ends =
        (SocketAddr::new(source, tcp.source_port()), SocketAddr::new(destination, tcp.destination_port()));
    let (key, sender) = FlowKey::of(ends.0, ends.1).unwrap();
    let flags = [tcp.fin(), tcp.syn(), tcp.rst(), tcp.psh(), tcp.ack(), tcp.urg(), tcp.ece(), tcp.cwr()];
    let mut segment = Segment {
        seq: tcp.sequence_number(),
        ack: tcp.acknowledgment_number(),
        len: tcp.payload().len() as u32,
        window: tcp.window_size(),
        flags: Flags(flags.iter().rfold(0, |bits, &set| bits << 1 | u8::from(set))),
        ttl,
        ip_id,
        sender,
        ..Segment::default()
    };
    for option in tcp.options_iterator() {
        match option.unwrap() {
            TcpOptionElement::MaximumSegmentSize(mss) => segment.mss = mss,
            TcpOptionElement::WindowScale(shift) => segment.set_window_scale(shift),
            TcpOptionElement::Timestamp(value, echo) => {
                (segment.ts_val, segment.ts_ecr, segment.marks) =
                    (value, echo, segment.marks | Marks::TIMESTAMPS);
            }
            TcpOptionElement::SelectiveAcknowledgement((start, end), _) => {
                (segment.sack_start, segment.sack_end, segment.marks) =
                    (start, end, segment.marks | Marks::SACK);
            }
            _ => {}
        }
    }
    Packet { key, segment }
}

#[test]
fn agrees_with_etherparse_on_random_frames() {
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..20_000 {
        let bytes = random_frame(&mut rng);
        assert_eq!(parse(&bytes), Ok(by_etherparse(&bytes)), "{bytes:02x?}");
    }
}

#[test]
fn every_set_of_vector_instructions_reads_a_plain_frame_as_the_walk_does() {
    let (mut rng, mut plain) = (StdRng::seed_from_u64(3), 0);
    for _ in 0..20_000 {
        let mut data = random_frame(&mut rng);
        if rng.random() {
            data.splice(12..12, [0x81, 0, 0, 1]);
        }
        let at = rng.random_range(0..data.len().min(100));
        data[at] ^= 1 << rng.random_range(0..8);
        let frame = Frame { data: &data[..rng.random_range(40..200).min(data.len())], ..frame(1, &data) };
        let mut walked = Parsed::default();
        let walked =
            Parser::default().walk_into(&frame, &mut walked).map(|()| walked.packet(CaptureTime::ZERO));
        for level in vector_levels() {
            let mut out = Parsed::default();
            if dispatch!(level, simd => parse_plain(simd, &frame, 0, &mut out)) == Some(Ok(())) {
                assert_eq!(Ok(out.packet(CaptureTime::ZERO)), walked, "{level:?}: {data:02x?}");
                plain += 1;
            }
        }
    }
    assert!(plain > 1000, "{plain}");
}

#[test]
fn the_short_way_reads_any_sequence_of_a_syns_usual_options_as_the_walk_does() {
    const WORDS: [[u8; 4]; 9] = [
        [2, 4, 5, 180],
        [1, 3, 3, 7],
        [1, 3, 3, 0],
        [1, 1, 4, 2],
        [4, 2, 0, 0],
        [1, 1, 8, 10],
        [4, 2, 8, 10],
        [1, 1, 5, 10],
        [9; 4],
    ];
    let mut rng = StdRng::seed_from_u64(4);
    for _ in 0..30_000 {
        let mut words = Vec::from_iter((0..rng.random_range(1..=10)).map(|_| WORDS[rng.random_range(0..9)]));
        words[0] = WORDS[rng.random_range(0..9) * usize::from(rng.random_bool(0.1))];
        let mut segment = tcp(words.as_flattened(), 0);
        segment[13] = [Flags::SYN, Flags::SYN | Flags::ACK, Flags::ACK][rng.random_range(0..3)].0;
        let data = ethernet(0x0800, &ipv4(6, &segment));
        let (frame, mut walked) = (frame(1, &data), Parsed::default());
        Parser::default().walk_into(&frame, &mut walked).unwrap();
        for level in vector_levels() {
            let mut out = Parsed::default();
            assert_eq!(dispatch!(level, simd => parse_plain(simd, &frame, 0, &mut out)), Some(Ok(())));
            assert_eq!(
                out.packet(CaptureTime::ZERO),
                walked.packet(CaptureTime::ZERO),
                "{level:?}: {words:?}"
            );
        }
    }
}

#[test]
fn a_syn_keeps_the_window_scale_that_it_offers() {
    let scale = |flags: Flags, options: &[u8]| {
        let mut segment = tcp(options, 0);
        segment[13] = flags.0;
        parse(&ethernet(IPV4, &ipv4(TCP, &segment))).unwrap().segment.window_scale()
    };
    for shift in [0, 7, 14, 255] {
        let linux = [2, 4, 5, 180, 4, 2, 8, 10, 1, 3, 3, 9, 0, 0, 0, 0, 1, 3, 3, shift];
        assert_eq!(scale(Flags::SYN, &linux), Some(shift));
        assert_eq!(scale(Flags::SYN | Flags::ACK, &[3, 3, shift, 0]), Some(shift));
        assert_eq!([scale(Flags::SYN, &linux[..16]), scale(Flags::ACK, &linux)], [None; 2]);
    }
}

/// A service tag sends a frame the long way through the parser.
#[test]
fn the_short_way_for_plain_frames_agrees_with_the_long_way_on_damaged_ones() {
    let mut rng = StdRng::seed_from_u64(2);
    for _ in 0..100_000 {
        let mut plain = random_frame(&mut rng);
        let at = rng.random_range(12..plain.len().min(90));
        plain[at] = if rng.random() { 0 } else { plain[at] ^ 1 << rng.random_range(0..8) };
        let tagged = [&plain[..12], &[0x88, 0xa8, 0, 1], &plain[12..]].concat();
        let snap_len = rng.random_range(12..120).min(plain.len());
        assert_eq!(parse_first(snap_len, &plain), parse_first(snap_len + 4, &tagged), "{plain:02x?}");
    }
}

#[test]
fn ipv4_options_and_ipv6_extensions_are_stepped_over() {
    let segment = tcp(&TIMESTAMPS, 30);
    let mut with_options = ipv4(TCP, &join(&[1; 40], &segment));
    with_options[0] = 0x4f;
    let hop_by_hop = [60, 0, 1, 4, 0, 0, 0, 0];
    let destination_options = join(&[44, 1, 1, 12], &[0; 12]);
    let atomic_fragment = [51, 0, 0, 0, 0, 0, 0, 1];
    let authentication = join(&[TCP, 4], &[0; 22]);
    let chain = [&hop_by_hop[..], &destination_options, &atomic_fragment, &authentication, &segment].concat();
    for bytes in [ethernet(IPV4, &with_options), ethernet(IPV6, &ipv6(0, &chain))] {
        assert_eq!(parse(&bytes), Ok(by_etherparse(&bytes)));
        assert_eq!(parse(&bytes).unwrap().segment.len, 30);
    }
}

#[test]
fn a_routing_header_names_the_final_destination() {
    let destination = |kind: u8, segments_left: u8| {
        let routing =
            [&[TCP, 4, kind, segments_left, 1, 0, 0, 0][..], &[7; 16], &[8; 16], &tcp(&[], 0)].concat();
        let packet = parse_ip(&ipv6(43, &routing)).unwrap();
        packet.key.endpoint(packet.segment.sender.other()).ip()
    };
    assert_eq!(destination(4, 1), IpAddr::from([7; 16]));
    assert_eq!(destination(0, 2), IpAddr::from([8; 16]));
    assert_eq!(destination(0, 0), IpAddr::from([2; 16]));
}

#[test]
fn a_mobile_node_is_known_by_its_home_address() {
    let segment = tcp(&[], 10);
    let mut at_home = ipv6(TCP, &segment);
    at_home[8..24].fill(7);
    for padding in [&[1, 2, 0, 0][..], &[0; 4]] {
        let options = [&[TCP, 2], padding, &[0xc9, 16], &[7; 16], &segment].concat();
        assert_eq!(parse_ip(&ipv6(60, &options)), parse_ip(&at_home));
    }
}

#[test]
fn an_ipv4_source_route_names_the_final_destination_until_it_is_used_up() {
    for (kind, pointer, destination) in
        [(131, 4, [8; 4]), (137, 8, [8; 4]), (131, 12, [192, 0, 2, 1]), (7, 4, [192, 0, 2, 1])]
    {
        let mut routed = ipv4(TCP, &[&[1, kind, 11, pointer][..], &[7; 4], &[8; 4], &tcp(&[], 10)].concat());
        routed[0] = 0x48;
        let mut direct = ipv4(TCP, &tcp(&[], 10));
        direct[16..20].copy_from_slice(&destination);
        assert_eq!(parse_ip(&routed), parse_ip(&direct));
    }
}

#[test]
fn partial_offload_leaves_several_segments_behind_the_lengths_of_one() {
    for (kind, ip) in [(IPV4, ipv4(TCP, &tcp(&TIMESTAMPS, 1400))), (IPV6, ipv6(TCP, &tcp(&TIMESTAMPS, 1400)))]
    {
        let plain = ethernet(kind, &ip);
        let geneve =
            ethernet(IPV4, &ipv4(UDP, &udp(9, 6081, &join(&[0, 0, 0x65, 0x58, 0, 0, 1, 0], &plain))));
        for first in [plain, geneve] {
            let len = |more| parse_first(200, &join(&first, &vec![0; more])).unwrap().segment.len;
            assert_eq!([0, 4, 1400, 5600, 5601].map(len), [1400, 1400, 2800, 7000, 1400]);
        }
    }
    let padded = join(&ethernet(IPV4, &ipv4(TCP, &tcp(&[], 2))), &[0; 4]);
    assert_eq!(parse(&padded).unwrap().segment.len, 2);
}

#[test]
fn a_long_trailer_is_no_payload_though_a_segment_is_as_long() {
    let mut parser = crosstap_packet::Parser::default();
    let len = |(len, more): (usize, usize)| {
        let data = join(&ethernet(IPV4, &ipv4(TCP, &tcp(&TIMESTAMPS, len))), &vec![0; more]);
        parser.parse(&frame(crosstap_packet::link_type::ETHERNET, &data)).unwrap().segment.len
    };
    let frames = [(0, 400), (400, 400), (200, 400), (1400, 400), (1400, 2800 + 400), (1400, 2800)];
    assert_eq!(frames.map(len), [0, 400, 200, 1400, 4200, 4200]);
}

#[test]
fn a_merged_frame_splits_into_the_segments_that_it_was_made_of() {
    let segment = |index: u16, id: u16, flags: u8, len: usize| {
        let mut bytes = tcp(&TIMESTAMPS, len);
        bytes[4..8].copy_from_slice(&(u32::MAX - 100).wrapping_add(u32::from(index) * 1000).to_be_bytes());
        bytes[13] = flags;
        parse_ip(&ipv4_fragment(TCP, id, 0x4000, &bytes)).unwrap()
    };
    let split = |packet: Packet| Vec::from_iter(packet.split(1000.try_into().unwrap()));
    for [a, b, c] in [[u16::MAX, 0, 1], [0; 3]] {
        let expected = [segment(0, a, 0x90, 1000), segment(1, b, 0x10, 1000), segment(2, c, 0x19, 300)];
        assert_eq!(split(segment(0, a, 0x99, 2300)), expected);
    }
    assert_eq!(split(segment(0, 5, 0x11, 0)), [segment(0, 5, 0x11, 0)]);
}

#[test]
fn padding_is_not_payload() {
    assert_eq!(parse(&join(&ethernet(IPV4, &ipv4(TCP, &tcp(&[], 1))), &[0; 9])).unwrap().segment.len, 1);
}

#[test]
fn a_zero_ip_length_means_the_wire_length() {
    for (ether_type, mut packet, length_at) in
        [(IPV4, ipv4(TCP, &tcp(&[], 0)), 2), (IPV6, ipv6(TCP, &tcp(&[], 0)), 4)]
    {
        packet[length_at..][..2].fill(0);
        let merged = ethernet(ether_type, &join(&packet, &vec![0; 100_000]));
        assert_eq!(parse_first(96, &merged).unwrap().segment.len, 100_000);
    }
}

#[test]
fn the_pppoe_length_overrules_the_ip_length_and_the_wire_length_does_not() {
    let packet = ipv4(TCP, &tcp(&[], 6));
    let pppoe = join(&[0x11, 0, 0, 1, 0, 42, 0x00, 0x21], &packet);
    assert_eq!(parse(&ethernet(0x8864, &pppoe)).unwrap().segment.len, 0);
    assert_eq!(parse(&ethernet(IPV4, &packet[..40])).unwrap().segment.len, 6);
}

fn sack(blocks: &[(u32, u32)]) -> Vec<u8> {
    let edges = blocks.iter().flat_map(|&(start, end)| [start, end]).flat_map(u32::to_be_bytes);
    [1, 1, 5, 2 + 8 * blocks.len() as u8].into_iter().chain(edges).collect()
}

#[test]
fn a_block_below_the_ack_or_inside_the_next_is_a_dsack() {
    let is_dsack = |blocks: &[(u32, u32)]| {
        let segment = parse_ip(&ipv4(TCP, &tcp(&sack(blocks), 0))).unwrap().segment;
        assert!(segment.marks.any(Marks::SACK) && (segment.sack_start, segment.sack_end) == blocks[0]);
        segment.marks.any(Marks::DSACK)
    };
    assert!(is_dsack(&[(ACK - 500, ACK)]));
    assert!(is_dsack(&[(u32::MAX - 10, 100)]));
    assert!(is_dsack(&[(7000, 7500), (6000, 7500), (9000, 9500)]));
    assert!(!is_dsack(&[(6000, 6500)]));
    assert!(!is_dsack(&[(7000, 7500), (6000, 6500)]));
}

#[test]
fn a_dsack_inside_the_next_block_keeps_its_length() {
    let len =
        |blocks: &[(u32, u32)]| parse_ip(&ipv4(TCP, &tcp(&sack(blocks), 0))).unwrap().segment.dsack_len();
    assert_eq!(len(&[(7000, 7500), (6000, 9000)]), Some(500));
    assert_eq!(len(&[(7000, 90_000), (6000, 99_000)]), Some(65_535));
    assert_eq!(len(&[(7000, 7500), (6000, 6500)]), None);
}

#[test]
fn a_short_snap_length_keeps_the_counts_and_marks_the_options_unknown() {
    let options = join(&TIMESTAMPS, &sack(&[(6000, 6500), (7000, 7500)]));
    let bytes = ethernet(IPV4, &ipv4(TCP, &tcp(&options, 1400)));
    for snap_len in 0..100 {
        let marks = match snap_len {
            ..50 => None,
            50..66 => Some(Marks::OPTIONS_CUT | Marks::SACK),
            66..86 => Some(Marks::OPTIONS_CUT | Marks::TIMESTAMPS | Marks::SACK),
            _ => Some(Marks::TIMESTAMPS | Marks::SACK),
        };
        let seen = parse_first(snap_len, &bytes).map(|packet| (packet.segment.len, packet.segment.marks));
        assert_eq!(seen, marks.map(|marks| (1400, marks)).ok_or(Skip::Truncated), "{snap_len}");
    }
}

#[test]
fn a_cut_sack_option_gives_the_edges_that_were_captured() {
    let cut = |snap_len: usize, options: &[u8]| {
        let segment = parse_first(snap_len, &ethernet(IPV4, &ipv4(TCP, &tcp(options, 0)))).unwrap().segment;
        let marks = [Marks::SACK, Marks::DSACK, Marks::OPTIONS_CUT].map(|mark| segment.marks.any(mark));
        ([segment.sack_start, segment.sack_end].map(|edge| edge.wrapping_sub(segment.ack) as i32), marks)
    };
    let ack = parse_ip(&ipv4(TCP, &tcp(&[], 0))).unwrap().segment.ack;
    let [below, above] =
        [(ack - 300, ack), (ack + 300, ack + 600)].map(|block| join(&TIMESTAMPS, &sack(&[block])));
    assert_eq!(cut(76, &below), ([-300, -300], [true, true, true]));
    assert_eq!(cut(76, &above), ([300, 300], [true, false, false]));
    for snap_len in 54..74 {
        assert_eq!(cut(snap_len, &below), ([0, 0], [true, false, true]), "{snap_len}");
    }
    for snap_len in 54..66 {
        assert_eq!(cut(snap_len, &TIMESTAMPS).1, [false, false, true], "{snap_len}");
    }
}

/// A truncated frame makes records partial, which stray datagrams to a tunnel's port must not do.
#[test]
fn a_whole_packet_that_ends_within_a_header_is_malformed_and_not_truncated() {
    let to_port =
        |port: u16, payload: &[u8]| ipv4(17, &[&[9, 9][..], &port.to_be_bytes(), &[0; 4], payload].concat());
    let (short_vxlan, long_geneve) = (to_port(4789, &[8, 0]), to_port(6081, &[60, 0, 8, 0, 0, 0, 0, 0]));
    for packet in [ipv4(17, &[1, 2]), short_vxlan, long_geneve] {
        assert_eq!(parse_ip(&packet).err(), Some(Skip::Malformed));
    }
}

#[test]
fn a_malformed_option_costs_only_the_options_after_it() {
    for bad in [[9, 0, 1, 1], [9, 1, 1, 1], [9, 200, 1, 1], [0, 1, 1, 1]] {
        let options = [&TIMESTAMPS[..], &bad, &sack(&[(6000, 6500)])].concat();
        let segment = parse_ip(&ipv4(TCP, &tcp(&options, 5))).unwrap().segment;
        assert_eq!((segment.len, segment.ts_val, segment.marks), (5, 11, Marks::TIMESTAMPS));
    }
}

#[test]
fn what_is_skipped_is_counted_by_reason() {
    let plain = ethernet(IPV4, &ipv4(TCP, &tcp(&[], 0)));
    let changed = |at: usize, byte: u8| [&plain[..at], &[byte], &plain[at + 1..]].concat();
    let icmp_error = join(&[3, 4, 0, 0, 0, 0, 5, 0], &plain[14..]);
    let cases = [
        (ethernet(0x0806, &[0; 28]), Skip::NotIp),
        (ethernet(IPV4, &ipv4(1, &icmp_error)), Skip::NotTcp),
        (ethernet(IPV4, &ipv4(UDP, &udp(53, 53, &plain))), Skip::NotTcp),
        (changed(14, 0x44), Skip::Malformed),
        (changed(17, 10), Skip::Malformed),
        (changed(46, 0x40), Skip::Malformed),
        (changed(46, 0x60), Skip::Malformed),
        (ethernet(IPV4, &(0..100).fold(plain[14..].to_vec(), |inner, _| ipv4(4, &inner))), Skip::Malformed),
    ];
    let mut counts = SkipCounts::default();
    for (bytes, skip) in cases {
        assert_eq!(parse(&bytes), Err(skip), "{bytes:02x?}");
        counts.add(skip);
    }
    counts.merge(&counts.clone());
    let seen: Vec<_> =
        counts.iter().filter(|&(_, count)| count > 0).map(|(skip, count)| (skip.as_str(), count)).collect();
    assert_eq!((seen, counts.total()), (vec![("not_ip", 2), ("not_tcp", 4), ("malformed", 10)], 16));
}
