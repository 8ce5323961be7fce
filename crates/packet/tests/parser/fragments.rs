//! A fragmented datagram counts once per copy, with its full length.

use crosstap_packet::{Frame, Packet, Parser, Skip, link_type};
use crosstap_timing::{CaptureTime, Micros, SECOND};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use crate::build::*;

/// Each piece's offset, whether more follow, and its bytes.
fn pieces(payload: &[u8], size: usize) -> impl Iterator<Item = (u16, u16, &[u8])> {
    let piece =
        move |(index, bytes)| ((index * size) as u16, u16::from((index + 1) * size < payload.len()), bytes);
    payload.chunks(size).enumerate().map(piece)
}

fn split_v4(protocol: u8, id: u16, payload: &[u8], size: usize) -> Vec<Vec<u8>> {
    pieces(payload, size)
        .map(|(offset, more, bytes)| ipv4_fragment(protocol, id, more << 13 | offset >> 3, bytes))
        .collect()
}

fn split_v6(protocol: u8, payload: &[u8], size: usize) -> Vec<Vec<u8>> {
    let fragment = |(offset, more, bytes): (u16, u16, &[u8])| {
        ipv6(44, &[&[protocol, 0][..], &(offset | more).to_be_bytes(), &[0, 0, 0, 9], bytes].concat())
    };
    pieces(payload, size).map(fragment).collect()
}

/// The packets that the fragments give when cut to `snap_len`. Every other frame must be a `Fragment`.
fn counted<'a>(fragments: impl IntoIterator<Item = &'a Vec<u8>>, snap_len: usize) -> Vec<Packet> {
    let mut parser = Parser::default();
    let parse = |bytes: &Vec<u8>| {
        let frame = Frame { data: &bytes[..bytes.len().min(snap_len)], ..frame(link_type::RAW, bytes) };
        parser.parse(&frame).map_err(|skip| assert_eq!(skip, Skip::Fragment)).ok()
    };
    fragments.into_iter().filter_map(parse).collect()
}

fn lengths<'a>(fragments: impl IntoIterator<Item = &'a Vec<u8>>) -> Vec<u32> {
    counted(fragments, usize::MAX).iter().map(|packet| packet.segment.len).collect()
}

fn in_gtp(packet: &[u8]) -> Vec<u8> {
    udp(2152, 2152, &join(&[0x30, 0xff, 0, 0, 0, 0, 0, 1], packet))
}

#[test]
fn any_order_size_and_snap_length_gives_the_whole_packet() {
    let mut rng = StdRng::seed_from_u64(2);
    let segment = tcp(&[], 3000);
    let (v4, v6) = (ipv4(TCP, &segment), ipv6(TCP, &segment));
    let with_extension = join(&[TCP, 0, 1, 4, 0, 0, 0, 0], &segment);
    for size in [8, 16, 24, 64, 1480] {
        let cases = [
            (split_v4(TCP, 77, &segment, size), &v4),
            (split_v6(TCP, &segment, size), &v6),
            (split_v6(60, &with_extension, size), &v6),
            (split_v4(UDP, 5, &in_gtp(&v6), size), &v6),
            (split_v6(4, &v4, size), &v4),
        ];
        for (mut fragments, whole) in cases {
            for _ in 0..10 {
                for snap_len in [100, usize::MAX] {
                    assert_eq!(
                        counted(&fragments, snap_len),
                        [parse_ip(whole).unwrap()],
                        "{size} {snap_len}"
                    );
                }
                fragments.shuffle(&mut rng);
            }
        }
    }
}

#[test]
fn options_that_span_fragments_are_read() {
    let segment = tcp(&TIMESTAMPS, 100);
    assert_eq!(counted(&split_v4(TCP, 77, &segment, 24), 100), [parse_ip(&ipv4(TCP, &segment)).unwrap()]);
}

#[test]
fn each_mirror_copy_is_one_sighting() {
    let mut rng = StdRng::seed_from_u64(3);
    let segment = tcp(&[], 3000);
    for fragments in [split_v4(TCP, 1, &segment, 1480), split_v4(UDP, 1, &in_gtp(&ipv4(TCP, &segment)), 1480)]
    {
        let mut copies = [&fragments[..]; 3].concat();
        for _ in 0..100 {
            assert_eq!(lengths(&copies), [3000; 3]);
            copies.shuffle(&mut rng);
        }
    }
}

#[test]
fn the_first_and_last_fragments_are_needed_and_enough() {
    let fragments = split_v4(TCP, 1, &tcp(&[], 3000), 1480);
    assert_eq!(lengths([&fragments[0], &fragments[2]]), [3000]);
    assert_eq!(lengths(&fragments[..2]), []);
    assert_eq!(lengths(&fragments[1..]), []);
}

#[test]
fn fragments_inside_a_fragmented_tunnel() {
    let inner = split_v4(TCP, 1, &tcp(&[], 3000), 1480);
    let tunnelled = |(packet, id): (&Vec<u8>, u16)| split_v4(UDP, id, &in_gtp(packet), 1000);
    let mut outer: Vec<_> = inner.iter().zip(1..).flat_map(tunnelled).collect();
    assert_eq!(lengths(&outer), [3000]);
    outer.reverse();
    assert_eq!(lengths(&outer), [3000]);
}

#[test]
fn interleaved_datagrams_stay_apart() {
    let (a, b) = (split_v4(TCP, 1, &tcp(&[], 2000), 1480), split_v4(TCP, 2, &tcp(&[], 2500), 1480));
    assert_eq!(lengths([&a[0], &b[1], &b[0], &a[1]]), [2500, 2000]);
}

#[test]
fn a_reused_id_does_not_complete_an_older_datagram() {
    let (old, new) =
        (split_v4(TCP, 1, &tcp(&[], 2000), 1480), split_v4(TCP, 1, &tcp(&TIMESTAMPS, 2500), 1480));
    assert_eq!(lengths([&old[0], &new[0], &new[1], &old[1]]), [2500]);

    let after = |wait: Micros| {
        let mut parser = Parser::default();
        assert_eq!(
            parser.parse(&Frame { time: CaptureTime::from_millis(7_900), ..frame(link_type::RAW, &old[0]) }),
            Err(Skip::Fragment)
        );
        parser
            .parse(&Frame { time: CaptureTime::from_millis(7_900) + wait, ..frame(link_type::RAW, &old[1]) })
            .is_ok()
    };
    assert!(after(SECOND) && !after(Micros::from_secs(2)));
}

#[test]
fn a_flood_of_lone_fragments_displaces_only_the_oldest() {
    let datagram = |id| split_v4(TCP, id, &tcp(&[], id.min(20).into()), 16);
    let mut fragments: Vec<_> = (1..=50_000).map(|id| datagram(id).swap_remove(0)).collect();
    fragments.extend([1, 45_000].into_iter().flat_map(|id| datagram(id).split_off(1)));
    assert_eq!(lengths(&fragments), [20]);
}
