//! What holds only for capture through XDP. The tests in `live` that suit a veth run on both paths.

use std::fs::File;
use std::io::Write;
use std::net::UdpSocket;
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use crosstap_capture::{CapturePath, Interface, InterfaceOptions, NoXdp};
use crosstap_packet::{Frame, Parser};
use crosstap_testkit::{enter_namespace, ip};
use crosstap_timing::CaptureTime;
use rustix::thread::{CapabilitySet, CapabilitySets, capabilities, set_capabilities};

use crate::live::{SMALL, XDP, catch_up, frame, name_tunnel_ends, now, raw_pair};

const HOST: [u8; 6] = [2, 0, 0, 0, 0, 9];

fn output(program: &str, arguments: &str) -> String {
    let output = Command::new(program).args(arguments.split(' ')).output().unwrap();
    assert!(output.status.success(), "{program} {arguments}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// How many frames have ended in the XDP program of `b`.
fn ended_in_xdp() -> u64 {
    let counters = output("ethtool", "-S b");
    let drops = counters.lines().filter(|line| line.contains("xdp_drops"));
    drops.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum()
}

/// Sends the frame until XDP treats it as wanted, since a thread tells the program of each change.
fn wait_for_verdict(wire: &mut File, frame: &[u8], is_ended: bool) {
    let began = Instant::now();
    loop {
        let before = ended_in_xdp();
        wire.write_all(frame).unwrap();
        thread::sleep(Duration::from_millis(10));
        if (ended_in_xdp() > before) == is_ended {
            return;
        }
        assert!(began.elapsed() < Duration::from_secs(30), "the verdict has not become {is_ended}");
    }
}

/// The verifier is stricter with an agent that has only these. Programs that the thread starts have all again.
pub fn keep_only_the_units_capabilities() {
    let unit = include_str!("../../../../packaging/systemd/crosstap-tap@.service");
    let names = unit.lines().find_map(|line| line.strip_prefix("AmbientCapabilities=")).unwrap();
    let effective = names.split(' ').map(|name| CapabilitySet::from_name(&name[4..]).unwrap()).collect();
    set_capabilities(None, CapabilitySets { effective, ..capabilities(None).unwrap() }).unwrap();
}

fn can_count_verdicts() -> bool {
    enter_namespace() && crosstap_testkit::find_program("ethtool").is_some()
}

/// The time, length on the wire and bytes of each frame until now. There is no gap.
pub fn read_all(interface: &mut Interface) -> Vec<(CaptureTime, u32, Vec<u8>)> {
    let (until, mut frames) = (now(), Vec::new());
    loop {
        let round = interface.poll().unwrap();
        assert_eq!(round.gap_until, None);
        frames.extend(round.frames().map(|(frame, _)| (frame.time, frame.wire_len, frame.data.to_vec())));
        if round.watermark > until {
            return frames;
        }
    }
}

/// It has `options` words of them, and so many bytes of payload.
fn tcp(options: u8, payload: usize) -> Vec<u8> {
    let fixed = [0, 80, 9, 9, 0, 0, 0, 1, 0, 0, 0, 2, (5 + options) << 4, 0x10, 1, 0, 0, 0, 0, 0];
    [&fixed[..], &vec![1; 4 * usize::from(options)], &vec![0x45; payload]].concat()
}

fn udp(port: u16, parts: &[&[u8]]) -> Vec<u8> {
    let payload = parts.concat();
    [&[0xc0, 1][..], &port.to_be_bytes(), &(8 + payload.len() as u16).to_be_bytes(), &[0, 0], &payload]
        .concat()
}

/// From 10.9.0.2 to 10.9.0.1, or from fd09::2 to fd09::1, after its EtherType.
fn typed_ip(is_v6: bool, protocol: u8, payload: &[u8]) -> Vec<u8> {
    let [high, low] = (payload.len() as u16 + if is_v6 { 0 } else { 20 }).to_be_bytes();
    let v6 = |last| [&[0xfd, 9][..], &[0; 13], &[last]].concat();
    let mut header = match is_v6 {
        false => vec![8, 0, 0x45, 0, high, low, 0, 0, 0, 0, 64, protocol, 0, 0, 10, 9, 0, 2, 10, 9, 0, 1],
        true => [&[0x86, 0xdd, 0x60, 0, 0, 0, high, low, protocol, 64][..], &v6(2), &v6(1)].concat(),
    };
    if !is_v6 {
        let sum: u32 =
            header[2..].as_chunks().0.iter().map(|&word| u32::from(u16::from_be_bytes(word))).sum();
        header[12..14].copy_from_slice(&(!((sum % 0xffff) as u16)).to_be_bytes());
    }
    [&header, payload].concat()
}

/// Every way that the program follows of putting something around a packet. All begin with an EtherType.
fn wrappings(is_v6: bool, packet: &[u8]) -> Vec<Vec<u8>> {
    let (bare, ethernet) = (&packet[2..], frame(packet, 0));
    let in_udp = |port, header: &[u8], inner: &[u8]| typed_ip(is_v6, 17, &udp(port, &[header, inner]));
    let in_gre = |header: &[u8]| typed_ip(is_v6, 47, &[header, &ethernet].concat());
    let erspan_iii = |last| [0x10, 0, 0x22, 0xeb, 0, 0, 0, 1, 0x20, 0, 0, 1, 0, 0, 0, 9, 0, 0, 0, last];
    let mut all = vec![
        packet.to_vec(),
        [&[0x81, 0, 0, 5], packet].concat(),
        [&[0x88, 0xa8, 0, 5, 0x81, 0, 0, 6], packet].concat(),
        in_udp(4789, &[8, 0, 0, 0, 0, 0, 5, 0], &ethernet),
        in_gre(&[0, 0, 0x88, 0xbe]),
        in_gre(&[0x10, 0, 0x88, 0xbe, 0, 0, 0, 1, 0x10, 0, 0, 1, 0, 0, 0, 0]),
        in_gre(&erspan_iii(0)),
        in_gre(&[&erspan_iii(1)[..], &[0; 8]].concat()),
    ];
    if matches!(packet[..2], [8, 0] | [0x86, 0xdd]) {
        all.extend([
            [&[0x88, 0x47, 0, 1, 0, 64, 0, 2, 1, 64], bare].concat(),
            in_udp(2152, &[0x30, 0xff, 0, 0, 0, 0, 0, 1], bare),
            in_udp(2152, &[0x32, 0xff, 0, 0, 0, 0, 0, 1, 0, 7, 0, 0], bare),
            in_udp(2152, &[0x34, 0xff, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0x85, 1, 0x10, 9, 0], bare),
        ]);
    }
    all
}

/// Frames with TCP in one wrapping of each kind, and in ERSPAN around that.
pub fn wrapped_frames(options: u8, payload: usize) -> Vec<Vec<u8>> {
    let mut frames = Vec::new();
    for (outer, inner) in [(false, false), (false, true), (true, false), (true, true)] {
        for once in wrappings(outer, &typed_ip(inner, 6, &tcp(options, payload))) {
            frames.extend([frame(&wrappings(false, &once)[5], 0), frame(&once, 0)]);
        }
    }
    frames
}

#[test]
fn of_long_tcp_in_the_usual_wrappings_exactly_the_headers_are_kept_even_without_cap_perfmon() {
    if !enter_namespace() {
        return;
    }
    let mut wire = raw_pair();
    ip("link set dev b mtu 9000");
    keep_only_the_units_capabilities();
    let mut interface = Interface::open("b", XDP).unwrap();
    let shapes = (0..=90).map(|payload| (0, payload)).chain([(3, 0), (3, 1), (10, 5), (0, 1200), (3, 8500)]);
    for some in Vec::from_iter(shapes).chunks(24) {
        let sent = Vec::from_iter(some.iter().flat_map(|&(options, payload)| {
            wrapped_frames(options, payload).into_iter().map(move |frame| (frame, payload))
        }));
        sent.iter().for_each(|(frame, _)| wire.write_all(frame).unwrap());
        let found = read_all(&mut interface);
        assert_eq!(found.len(), sent.len());
        for ((sent, payload), (_, wire_len, data)) in sent.iter().zip(found) {
            let kept = if sent.len() < 144 { sent.len() } else { sent.len() - payload };
            assert_eq!((wire_len as usize, &data[..]), (sent.len(), &sent[..kept]));
        }
    }
}

#[test]
fn the_parser_finds_the_same_in_what_xdp_keeps_of_a_changed_frame_as_in_what_a_packet_ring_would() {
    const NOTABLE: [u8; 20] =
        [0, 1, 4, 6, 8, 0x10, 17, 0x20, 41, 43, 44, 0x45, 0x46, 47, 0x60, 0x81, 0x86, 0x88, 0xdd, 0xff];
    if !enter_namespace() {
        return;
    }
    let mut wire = raw_pair();
    let mut interface = Interface::open("b", XDP).unwrap();
    let mut seeds = [(3, 700), (3, 0), (0, 0), (3, 1000), (4, 40)]
        .map(|(options, payload)| wrapped_frames(options, payload))
        .concat();
    for (is_v6, port) in [(false, 443), (true, 443), (false, 53), (true, 6081)] {
        seeds.extend(
            wrappings(false, &typed_ip(is_v6, 17, &udp(port, &[&[7; 600]]))).iter().map(|it| frame(it, 0)),
        );
    }
    // A pseudowire's frame, whose addresses pass for IPv6 of the right length with shorter TCP.
    let mut wired = frame(&typed_ip(true, 6, &tcp(10, 700)), 0);
    let [high, low] = (wired.len() as u16 - 40).to_be_bytes();
    wired[..7].copy_from_slice(&[0x60, 0, 0, 0, high, low, 6]);
    wired[52] = 0x50;
    seeds.push(frame(&[&[0x88, 0x47, 0, 1, 1, 64], &wired[..]].concat(), 0));
    // It must not change between two readings of a frame.
    name_tunnel_ends();
    let mut state = 1u64;
    let mut below = |end: usize| {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (state >> 33) as usize % end
    };
    let mut parsed = 0;
    for _ in 0..10 {
        let sent = Vec::from_iter(seeds.iter().cycle().take(20_000).map(|seed| {
            let mut frame = seed.clone();
            for _ in 0..below(4) {
                frame[12 + below(160.min(seed.len() - 12))] =
                    if below(2) == 0 { NOTABLE[below(NOTABLE.len())] } else { below(256) as u8 };
            }
            frame.truncate(if below(8) == 0 { 22 + below(250) } else { usize::MAX });
            frame
        }));
        sent.iter().for_each(|frame| wire.write_all(frame).unwrap());
        let found = read_all(&mut interface);
        assert_eq!(found.len(), sent.len());
        for (sent, (time, wire_len, kept)) in sent.iter().zip(found) {
            let parse =
                |data, wire_len| Parser::default().parse(&Frame { time, link_type: 1, wire_len, data });
            let outcome = parse(&kept, wire_len);
            assert!(sent.starts_with(&kept) && wire_len as usize == sent.len());
            assert_eq!(outcome, parse(&sent[..sent.len().min(512)], sent.len() as u32), "{kept:02x?}");
            parsed += u32::from(outcome.is_ok());
        }
    }
    assert!(parsed > 50_000, "{parsed}");
}

#[test]
fn frames_read_and_dropped_are_those_sent_when_several_cpus_overflow_the_pool_again_and_again() {
    const EACH: u64 = 50_000;
    if !enter_namespace() {
        return;
    }
    let wire = raw_pair();
    let mut interface = Interface::open("b", InterfaceOptions { buffer_bytes: 4 << 20, ..XDP }).unwrap();
    // So many that they overflow even the pool of a host with hundreds of CPUs.
    let long = frame(&[0x88, 0xb5], 1000);
    let send = |count| (0..count).for_each(|_| _ = (&wire).write(&long));
    let read = [(); 3].map(|()| {
        thread::scope(|scope| (0..4).for_each(|_| _ = scope.spawn(|| send(EACH))));
        let (sent, seen) = (now(), catch_up(&mut interface).unwrap());
        assert!(seen.dropped > 0 && seen.gap_until >= sent);
        assert_eq!(seen.frames + seen.dropped, 4 * EACH);
        // This frees their memory.
        catch_up(&mut interface).unwrap();
        send(10);
        assert_eq!(read_all(&mut interface).len(), 10);
        seen.frames
    });
    assert!(read[2] * 2 > read[0], "the pool held {read:?} frames");
}

#[test]
fn one_cpu_can_fill_the_default_pool_with_ten_million_frames() {
    if !enter_namespace() {
        return;
    }
    // A 32nd of both.
    let buffer_bytes = InterfaceOptions::default().buffer_bytes / 32;
    let mut wire = raw_pair();
    let mut interface = Interface::open("b", InterfaceOptions { buffer_bytes, ..XDP }).unwrap();
    crate::live::stay_on_this_cpu();
    let segment = frame(&typed_ip(false, 6, &tcp(3, 100)), 0);
    (0..312_500).for_each(|_| wire.write_all(&segment).unwrap());
    let seen = catch_up(&mut interface).unwrap();
    assert_eq!((seen.frames, seen.dropped), (312_500, 0));
}

#[test]
fn a_successor_gives_each_frame_the_same_time_and_the_program_stays_until_the_last_capture_has_gone() {
    if !enter_namespace() {
        return;
    }
    let mut wire = raw_pair();
    let has_program = || output("ip", "link show dev b").contains("xdp");
    let mut older = Interface::open("b", XDP).unwrap();
    for _ in 0..6 {
        let mut newer = Interface::open("b", InterfaceOptions { path: CapturePath::Auto, ..XDP }).unwrap();
        wrapped_frames(3, 100).iter().for_each(|frame| wire.write_all(frame).unwrap());
        let frames = read_all(&mut newer);
        assert!(frames.len() == 96 && frames == read_all(&mut older) && !newer.is_shared());
        older = newer;
    }
    assert!(has_program());
    drop(older);
    // A child of another test holds copies of the descriptors until it has begun its program.
    let began = Instant::now();
    while has_program() {
        assert!(began.elapsed() < Duration::from_secs(30), "the program is still there");
    }
}

#[test]
fn other_hosts_frames_pass_for_as_long_as_something_else_wants_them() {
    if !can_count_verdicts() {
        return;
    }
    let mut wire = raw_pair();
    let mut interface = Interface::open("b", XDP).unwrap();
    let mirrored = frame(&typed_ip(false, 6, &tcp(0, 0)), 0);
    wait_for_verdict(&mut wire, &mirrored, true);
    for (change, undoing) in [
        ("link add link b name upper up type macvlan", "link delete upper"),
        ("link add name upper type bridge; link set dev b master upper", "link delete upper"),
    ] {
        ip(change);
        wait_for_verdict(&mut wire, &mirrored, false);
        ip(undoing);
        wait_for_verdict(&mut wire, &mirrored, true);
    }
    if crosstap_testkit::find_program("tc").is_some() {
        for (change, is_ended) in [("add", false), ("delete", true)] {
            output("tc", &format!("qdisc {change} dev b clsact"));
            wait_for_verdict(&mut wire, &mirrored, is_ended);
        }
    }
    ip("link set dev b promisc on");
    let mut other = Interface::open("b", SMALL).unwrap();
    catch_up(&mut interface).unwrap();
    (0..1000).for_each(|_| wire.write_all(&mirrored).unwrap());
    assert_eq!([&mut interface, &mut other].map(|capture| read_all(capture).len()), [1000; 2]);
    assert!(interface.is_shared());
    drop(other);
    wait_for_verdict(&mut wire, &mirrored, true);
}

#[test]
fn a_mirrors_tunnel_ends_in_xdp_unless_the_host_listens_for_it_or_its_ends_are_not_named() {
    if !can_count_verdicts() {
        return;
    }
    name_tunnel_ends();
    let mut wire = raw_pair();
    let mut interface = Interface::open("b", XDP).unwrap();
    ip("link set dev b address 02:00:00:00:00:09");
    let inner = typed_ip(false, 6, &tcp(0, 0));
    for (is_v6, address, socket) in
        [(false, "10.9.0.1/24", "0.0.0.0:4789"), (true, "fd09::1/64 nodad", "[::]:4789")]
    {
        let to_host =
            Vec::from_iter(wrappings(is_v6, &inner).iter().map(|it| [&HOST, &frame(it, 0)[6..]].concat()));
        let (plain, vxlan, erspan, gtp_u) = (&to_host[0], &to_host[3], &to_host[5], &to_host[9]);
        wait_for_verdict(&mut wire, vxlan, false);
        ip(&format!("addr add dev b {address}"));
        let mut strangers = vxlan.clone();
        strangers[if is_v6 { 23 } else { 27 }] = 8;
        for (frame, is_ended) in
            [(vxlan, true), (erspan, true), (plain, false), (gtp_u, false), (&strangers, false)]
        {
            wait_for_verdict(&mut wire, frame, is_ended);
        }
        let (listener, before) = (UdpSocket::bind(socket).unwrap(), ended_in_xdp());
        catch_up(&mut interface).unwrap();
        wire.write_all(vxlan).unwrap();
        assert_eq!((catch_up(&mut interface).unwrap().packets.len(), ended_in_xdp()), (1, before));
        drop(listener);
        wait_for_verdict(&mut wire, vxlan, true);
    }
}

#[test]
fn a_mirrors_tunnel_ends_in_xdp_at_each_of_a_hosts_many_addresses_and_at_no_other() {
    if !can_count_verdicts() {
        return;
    }
    name_tunnel_ends();
    let mut wire = raw_pair();
    let _interface = Interface::open("b", XDP).unwrap();
    ip("link set dev b address 02:00:00:00:00:09");
    for (is_v6, last_at) in [(false, 33), (true, 53)] {
        let vxlan = frame(&wrappings(is_v6, &typed_ip(false, 6, &tcp(0, 0)))[3], 0);
        let to = |last: u8| [&HOST, &vxlan[6..last_at], &[last], &vxlan[last_at + 1..]].concat();
        let change = |verb, last: u8| match is_v6 {
            false => ip(&format!("addr {verb} dev b 10.9.0.{last}/32")),
            true => ip(&format!("addr {verb} dev b fd09::{last:x}/128 nodad")),
        };
        (10..110).for_each(|last| change("add", last));
        (10..120).for_each(|last| wait_for_verdict(&mut wire, &to(last), last < 110));
        change("delete", 50);
        wait_for_verdict(&mut wire, &to(50), false);
    }
}

#[test]
fn every_queue_is_captured_after_their_number_has_changed() {
    if !can_count_verdicts() {
        return;
    }
    ip("link add name a numtxqueues 8 numrxqueues 8 type veth peer name b numtxqueues 8 numrxqueues 8");
    let set_queues = |count| {
        let [sending, receiving] = [format!("-L a tx {count}"), format!("-L b rx {count}")];
        [receiving, sending].map(|change| output("ethtool", &change))
    };
    output("ethtool", "-L a tx 1");
    set_queues(1);
    ip(
        "link set dev a addrgenmode none; link set dev b addrgenmode none; link set dev a up; link set dev b up",
    );
    ip("addr add 10.9.0.2/24 dev a; neigh add 10.9.0.1 lladdr 02:02:02:02:02:02 dev a");
    let mut interface = Interface::open("b", XDP).unwrap();
    set_queues(8);
    while catch_up(&mut interface).unwrap().gap_until > CaptureTime::ZERO {}
    (0..500)
        .for_each(|_| _ = UdpSocket::bind("10.9.0.2:0").unwrap().send_to(&[0; 100], "10.9.0.1:9").unwrap());
    assert_eq!(read_all(&mut interface).len(), 500);
    assert!(!output("ethtool", "-S b").contains("xdp_drops: 0\n"), "a queue had no frame");
}

#[test]
fn auto_takes_xdp_only_on_a_dedicated_port_where_it_harms_no_other_capture() {
    if !enter_namespace() {
        return;
    }
    raw_pair();
    let open = |name, path| Interface::open(name, InterfaceOptions { path, ..SMALL });
    let auto = |name| open(name, CapturePath::Auto).unwrap();
    assert!(auto("b").why_no_xdp().is_none());
    assert!(matches!(auto("lo").why_no_xdp(), Some(NoXdp::NoPort)));
    let error = open("lo", CapturePath::Xdp).err().unwrap().to_string();
    assert!(error.starts_with("lo: cannot capture through XDP: XDP is only for"), "{error}");

    let _older = Interface::open("a", SMALL).unwrap();
    for path in [CapturePath::Auto, CapturePath::Xdp] {
        assert!(matches!(open("a", path).unwrap().why_no_xdp(), Some(NoXdp::OtherCapture)));
    }
    ip("link add name c up type veth peer name d; addr add 10.9.0.1/24 dev c");
    // Another test may have named some, for the whole process.
    let has_ends = || crosstap_packet::tunnel_ends().is_some();
    assert!(matches!(auto("c").why_no_xdp(), Some(NoXdp::NotDedicated)) || has_ends());
}

#[test]
fn frames_that_tc_puts_into_the_port_behind_xdp_are_a_gap_until_the_rings_take_over() {
    for is_shared in [false, true] {
        if !enter_namespace() || crosstap_testkit::find_program("tc").is_none() {
            return;
        }
        let mut wire = raw_pair();
        ip("link add name c type veth peer name d; link set dev c addrgenmode none");
        ip("link set dev d addrgenmode none; link set dev c up; link set dev d up");
        output("tc", "qdisc add dev b clsact");
        output(
            "tc",
            "filter add dev b ingress prio 1 protocol ip u32 match u32 0 0 action mirred ingress mirror dev d",
        );
        output(
            "tc",
            "filter add dev b ingress prio 2 protocol ipv6 u32 match u32 0 0 action mirred egress mirror dev c",
        );
        if is_shared {
            output("tc", "qdisc add dev d clsact");
        }
        let mut interface = Interface::open("d", XDP).unwrap();
        thread::sleep(Duration::from_millis(1100));
        // IPv6 comes through the veth, and IPv4 does not.
        let mut send = |interface: &mut Interface, is_v6| {
            (0..10).for_each(|_| wire.write_all(&frame(&typed_ip(is_v6, 6, &tcp(0, 0)), 0)).unwrap());
            let (sent, seen) = (now(), catch_up(interface).unwrap());
            (seen.frames, seen.dropped, seen.gap_until >= sent, interface.needs_rings())
        };
        assert_eq!((send(&mut interface, true), interface.is_shared()), ((10, 0, false, false), is_shared));
        assert_eq!(send(&mut interface, false), (0, 10, true, true));
        interface = interface.reopen().unwrap();
        assert_eq!(send(&mut interface, false), (10, 0, false, false));
        assert!(matches!(interface.why_no_xdp(), Some(NoXdp::Bypassed)));
    }
}

#[test]
fn broadcasts_whose_outer_tag_the_card_has_taken_off_are_no_gap() {
    if !enter_namespace() {
        return;
    }
    // The bridge takes it off, and a veth leaves it so.
    let mut wire = raw_pair();
    ip("link add name c type veth peer name card; link add name switch type bridge mcast_snooping 0");
    ip("link set dev b master switch; link set dev c master switch");
    ["c", "card", "switch"].iter().for_each(|name| ip(&format!("link set dev {name} addrgenmode none up")));
    let mut interface = Interface::open("card", XDP).unwrap();
    let broadcast = |tag: [u8; 2]| {
        [&[0xff; 6][..], &frame(&[0x81, 0, 0, 5, tag[0], tag[1], 0, 7, 8, 6], 50)[6..]].concat()
    };
    // The kernel tells a bridge of a new carrier up to a second late.
    let began = Instant::now();
    while catch_up(&mut interface).unwrap().frames == 0 {
        wire.write_all(&broadcast([0x88, 0xb5])).unwrap();
        assert!(began.elapsed() < Duration::from_secs(30), "the bridge forwards nothing");
    }
    for tag in [[0x81, 0], [0x88, 0xa8]].repeat(3) {
        wire.write_all(&broadcast(tag)).unwrap();
        let found = read_all(&mut interface);
        assert!(
            matches!(&found[..], [.., (_, _, data)] if data[12..16] == [tag[0], tag[1], 0, 7]),
            "{found:?}"
        );
    }
}

#[test]
fn captures_that_start_together_all_get_xdp() {
    if !enter_namespace() {
        return;
    }
    raw_pair();
    let open = || Interface::open("b", InterfaceOptions { path: CapturePath::Auto, ..XDP }).unwrap();
    let all = thread::scope(|scope| [(); 3].map(|()| scope.spawn(open)).map(|thread| thread.join().unwrap()));
    assert_eq!(
        all.each_ref().map(|interface| interface.why_no_xdp().map(NoXdp::to_string)),
        [None, None, None]
    );
}

#[test]
fn a_capture_shares_no_program_with_one_whose_interface_was_removed() {
    if !enter_namespace() {
        return;
    }
    ip("link add name b index 77 up type veth peer name a");
    let _deaf = Interface::open("b", XDP).unwrap();
    ip("link delete dev b; link add name b index 77 up type veth peer name a");
    let _hearing = Interface::open("b", XDP).unwrap();
    assert!(output("ip", "link show dev b").contains("xdp"));
}

#[test]
fn a_change_of_path_survives_an_interface_that_is_down_and_a_refusal_of_xdp() {
    if !enter_namespace() {
        return;
    }
    let mut wire = raw_pair();
    let other = Interface::open("b", SMALL).unwrap();
    let mut interface = Interface::open("b", XDP).unwrap();
    drop(other);
    for (change, has_xdp) in
        [("link set dev b down", true), ("link add link b name upper up type macvlan", false)]
    {
        ip(change);
        // A child of another test may hold copies of the sockets for a moment.
        let began = Instant::now();
        while {
            interface = interface.reopen().unwrap();
            matches!(interface.why_no_xdp(), Some(NoXdp::OtherCapture))
        } {
            assert!(began.elapsed() < Duration::from_secs(30));
        }
        ip("link set dev b up");
        while catch_up(&mut interface).unwrap().gap_until > CaptureTime::ZERO {}
        // The kernel lets the other end send up to a second later.
        while catch_up(&mut interface).unwrap().frames == 0 {
            _ = wire.write(&frame(&[0x88, 0xb5], 100));
            assert!(began.elapsed() < Duration::from_secs(30));
        }
        assert_eq!(interface.why_no_xdp().is_none(), has_xdp);
    }
}
