//! Real kernel TCP in network namespaces of the tests' own. They are skipped without the right to make one.

#![allow(unsafe_code, reason = "system calls that the standard library lacks")]

use std::fs::File;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::os::fd::{AsRawFd, FromRawFd};
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use crosstap_capture::{CaptureError, CaptureFault, CapturePath, Interface, InterfaceOptions};
use crosstap_packet::{Flags, FrameNotes, Marks, Packet, Parser};
use crosstap_testkit::{add_guest, enter_namespace, ip};
use crosstap_timing::{CaptureTime, Micros};

pub const SMALL: InterfaceOptions =
    InterfaceOptions { path: CapturePath::Packet, rings: 4, buffer_bytes: 64 << 20 };
pub const XDP: InterfaceOptions = InterfaceOptions { path: CapturePath::Xdp, ..SMALL };
const PAYLOAD_BYTES: usize = 300_000;

/// Runs a test for each path, in a namespace of its own.
fn on_both_paths(test: impl Fn(InterfaceOptions)) {
    for options in [SMALL, XDP] {
        if enter_namespace() {
            println!("through {:?}", options.path);
            test(options);
        }
    }
}

/// The list holds for the whole process.
pub fn name_tunnel_ends() {
    static ONCE: std::sync::Once = std::sync::Once::new();
    let ends = ["127.0.0.0/8", "10.9.0.0/24", "fd09::/64"].map(|prefix| prefix.parse().unwrap());
    ONCE.call_once(|| crosstap_packet::name_tunnel_ends(ends.into()));
}

/// Links `near` (10.9.0.1, fd09::1) to `far` (10.9.0.2, fd09::2) in a second namespace, and listens there.
pub fn far_listener(far_setup: &str) -> TcpListener {
    // SAFETY: the call takes no pointers.
    let near_thread = unsafe { libc::gettid() };
    let listen = || {
        assert!(enter_namespace());
        ip(&format!("link add name far type veth peer name near netns {near_thread}"));
        ip("addr add 10.9.0.2/24 dev far; addr add fd09::2/64 dev far nodad");
        ip(far_setup);
        TcpListener::bind("[::]:0").unwrap()
    };
    let listener = thread::scope(|scope| scope.spawn(listen).join().unwrap());
    ip("addr add 10.9.0.1/24 dev near; addr add fd09::1/64 dev near nodad; link set near up");
    listener
}

/// Sends `PAYLOAD_BYTES` on each of several connections at once, so from several CPUs.
pub fn transfer(listener: &TcpListener, hosts: &[&str]) {
    let port = listener.local_addr().unwrap().port();
    thread::scope(|scope| {
        for &host in hosts {
            scope.spawn(move || {
                TcpStream::connect((host, port)).unwrap().write_all(&[7; PAYLOAD_BYTES]).unwrap()
            });
            scope.spawn(|| {
                assert_eq!(listener.accept().unwrap().0.read_to_end(&mut Vec::new()).unwrap(), PAYLOAD_BYTES);
            });
        }
    });
}

pub fn now() -> CaptureTime {
    CaptureTime::ZERO + Micros::from_duration(SystemTime::UNIX_EPOCH.elapsed().unwrap())
}

#[derive(Default)]
pub struct Seen {
    pub packets: Vec<Packet>,
    pub frames: u64,
    pub merged: u64,
    pub longest_frame: usize,
    pub dropped: u64,
    pub gap_until: CaptureTime,
    pub is_up: bool,
}

/// Polls until the watermark has passed the present, and checks the order of everything.
pub fn catch_up(interface: &mut Interface) -> Result<Seen, CaptureError> {
    let (until, start) = (now(), Instant::now());
    let (mut seen, mut parser, mut time) = (Seen::default(), Parser::default(), CaptureTime::ZERO);
    while time <= until {
        assert!(start.elapsed() < Duration::from_secs(60), "the watermark is stuck");
        let round = interface.poll()?;
        seen.dropped += round.dropped;
        seen.gap_until = round.gap_until.unwrap_or(seen.gap_until);
        seen.is_up = round.is_up;
        for (frame, FrameNotes { segment_len, .. }) in round.frames() {
            assert!(frame.time >= time);
            time = frame.time;
            seen.frames += 1;
            seen.longest_frame = seen.longest_frame.max(frame.data.len());
            seen.merged += u64::from(segment_len.is_some());
            match (parser.parse(&frame), segment_len) {
                (Ok(packet), Some(len)) => seen.packets.extend(packet.split(len)),
                (packet, _) => seen.packets.extend(packet),
            }
        }
        assert!(round.watermark >= time);
        time = round.watermark;
    }
    Ok(seen)
}

/// Every byte of every connection was seen. The kernel may have sent some twice.
pub fn assert_whole_connections(seen: &Seen, connections: usize) {
    let opens =
        |packet: &&Packet| packet.segment.flags.any(Flags::SYN) && !packet.segment.flags.any(Flags::ACK);
    let mut syns: Vec<&Packet> = seen.packets.iter().filter(opens).collect();
    syns.sort_by_key(|syn| syn.key);
    syns.dedup_by_key(|syn| syn.key);
    assert_eq!((syns.len(), seen.dropped), (connections, 0));
    for syn in syns {
        assert!(syn.segment.mss > 0 && syn.segment.marks == Marks::TIMESTAMPS);
        let mut covered = vec![false; PAYLOAD_BYTES];
        let sent = seen.packets.iter().filter(|packet| packet.key == syn.key && packet.segment.len > 0);
        for Packet { segment, .. } in sent {
            assert_eq!(segment.sender, syn.segment.sender);
            covered[segment.seq.wrapping_sub(syn.segment.seq) as usize - 1..][..segment.len as usize]
                .fill(true);
        }
        assert!(!covered.contains(&false));
    }
}

#[test]
fn sees_every_byte_of_kernel_tcp_in_short_frames() {
    on_both_paths(|options| {
        let listener = far_listener("link set far up");
        let mut interface = Interface::open("near", options).unwrap();
        let link = Command::new("ip").args(["-details", "link", "show", "near"]).output().unwrap();
        assert!(String::from_utf8_lossy(&link.stdout).contains("promiscuity 1"));
        transfer(&listener, &["10.9.0.2", "fd09::2"].repeat(4));
        let seen = catch_up(&mut interface).unwrap();
        assert_whole_connections(&seen, 8);
        assert!(seen.longest_frame < 200);
    });
}

/// A takeover needs that to leave no gap. The frames are UDP, since the kernel does not stamp this host's own TCP when
/// it arrives over a veth.
#[test]
fn two_captures_of_an_interface_give_every_frame_the_same_time() {
    on_both_paths(|options| {
        const FRAMES: usize = 5000;
        ip("link add name sender type veth peer name mirror; addr add 10.9.0.1/24 brd + dev sender");
        ip("link set sender up; link set mirror up");
        let interfaces = [(); 2].map(|()| Interface::open("mirror", options).unwrap());
        let sender = UdpSocket::bind("10.9.0.1:0").unwrap();
        sender.set_broadcast(true).unwrap();
        (0..FRAMES).for_each(|_| _ = sender.send_to(&[0; 1000], "10.9.0.255:9").unwrap());
        let [first, second] = interfaces.map(|mut interface| {
            let (mut times, began) = (Vec::new(), Instant::now());
            while times.len() < FRAMES && began.elapsed() < Duration::from_secs(60) {
                let round = interface.poll().unwrap();
                times.extend(
                    round.frames().filter(|(frame, ..)| frame.wire_len > 1000).map(|(frame, ..)| frame.time),
                );
            }
            times
        });
        assert_eq!(first.iter().zip(&second).filter(|(first, second)| first == second).count(), FRAMES);
    });
}

#[test]
fn reaches_tcp_inside_the_kernels_vxlan() {
    on_both_paths(|options| {
        let tunnel = |me: u8, peer: u8| {
            let add = format!("link add name vx type vxlan id 5 dstport 4789 remote 10.9.0.{peer}");
            format!("{add}; addr add 10.8.0.{me}/24 dev vx; link set vx up")
        };
        let probe = "link add name probe type vxlan id 1 dstport 4789".split(' ');
        if !Command::new("ip").args(probe).status().unwrap().success() {
            return crosstap_testkit::skip("this kernel has no VXLAN");
        }
        let listener = far_listener(&format!("link set far up; {}", tunnel(2, 1)));
        ip(&tunnel(1, 2));
        let mut interface = Interface::open("near", options).unwrap();
        transfer(&listener, &["10.8.0.2"; 2]);
        assert_whole_connections(&catch_up(&mut interface).unwrap(), 2);
    });
}

/// Sends datagrams to a socket of the test's own on the loopback interface.
fn send_on_loopback(datagrams: u64) {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.connect(socket.local_addr().unwrap()).unwrap();
    for _ in 0..datagrams {
        socket.send(&[0; 1000]).unwrap();
    }
}

#[test]
fn counts_loopback_frames_once_and_reuses_its_blocks() {
    if !enter_namespace() {
        return;
    }
    let mut interface =
        Interface::open("lo", InterfaceOptions { rings: 2, buffer_bytes: 8 << 20, ..SMALL }).unwrap();
    for _ in 0..20 {
        send_on_loopback(1000);
        let seen = catch_up(&mut interface).unwrap();
        assert_eq!((seen.frames, seen.dropped, seen.gap_until), (1000, 0, CaptureTime::ZERO));
    }
    assert_eq!(catch_up(&mut interface).unwrap().frames, 0);
}

#[test]
fn overflow_is_counted_and_declared_as_a_gap() {
    if !enter_namespace() {
        return;
    }
    let mut interface =
        Interface::open("lo", InterfaceOptions { rings: 2, buffer_bytes: 2 << 20, ..SMALL }).unwrap();
    send_on_loopback(20_000);
    let sent = now();
    let seen = catch_up(&mut interface).unwrap();
    assert!(seen.dropped > 0 && seen.gap_until >= sent);
    assert_eq!(seen.frames + seen.dropped, 20_000);

    catch_up(&mut interface).unwrap();
    send_on_loopback(10);
    let seen = catch_up(&mut interface).unwrap();
    assert_eq!((seen.frames, seen.gap_until), (10, CaptureTime::ZERO));
}

/// One CPU then receives all that the thread sends.
pub fn stay_on_this_cpu() {
    // SAFETY: an all-zero set is valid, and it outlives the call, which affects this thread only.
    unsafe {
        let mut cpus = std::mem::zeroed();
        libc::CPU_SET(libc::sched_getcpu() as usize, &mut cpus);
        assert_eq!(libc::sched_setaffinity(0, size_of_val(&cpus), &cpus), 0);
    }
}

#[test]
fn one_cpu_can_fill_every_ring_again_after_an_overflow() {
    if !enter_namespace() {
        return;
    }
    let mut interface = Interface::open("lo", InterfaceOptions { buffer_bytes: 16 << 20, ..SMALL }).unwrap();
    stay_on_this_cpu();
    let [first, second] = [(); 2].map(|()| {
        send_on_loopback(200_000);
        let seen = catch_up(&mut interface).unwrap();
        assert!(seen.dropped > 0);
        catch_up(&mut interface).unwrap();
        seen.frames
    });
    assert!(second * 2 > first, "the rings held {first} frames, and then {second}");
}

#[test]
fn an_outage_is_a_gap_and_capture_resumes() {
    if !enter_namespace() {
        return;
    }
    let mut interface = Interface::open("lo", SMALL).unwrap();
    ip("link set lo down");
    let down = now();
    let seen = catch_up(&mut interface).unwrap();
    assert!(!seen.is_up && seen.gap_until >= down);
    assert!(matches!(Interface::open("lo", SMALL).err().unwrap().fault, CaptureFault::InterfaceDown));

    ip("link set lo up");
    send_on_loopback(10);
    let seen = catch_up(&mut interface).unwrap();
    assert!(seen.is_up && seen.frames == 10);

    let flap = now();
    ip("link set lo down; link set lo up");
    assert!(catch_up(&mut interface).unwrap().gap_until >= flap);
}

#[test]
fn a_removed_interface_gives_its_last_frames_and_then_an_error() {
    on_both_paths(|options| {
        let listener = far_listener("link set far up");
        let mut interface = Interface::open("near", options).unwrap();
        transfer(&listener, &["10.9.0.2"]);
        ip("link delete near");
        let (mut parser, mut seen) = (Parser::default(), Seen::default());
        let error = loop {
            match interface.poll() {
                Ok(round) => seen.packets.extend(round.frames().flat_map(|(frame, ..)| parser.parse(&frame))),
                Err(error) => break error,
            }
        };
        assert_eq!(error.to_string(), "near: the interface was removed");
        assert_whole_connections(&seen, 1);
    });
}

/// Links `a` to `b`, on which the kernel sends nothing of its own. Frames written to the file leave `a`.
pub fn raw_pair() -> File {
    ip("link add name a mtu 9000 type veth peer name b");
    ip(
        "link set dev a addrgenmode none; link set dev b addrgenmode none; link set dev a up; link set dev b up",
    );
    // SAFETY: the descriptor has no other owner, and the kernel reads only the address's own bytes.
    unsafe {
        let socket = File::from_raw_fd(libc::socket(libc::AF_PACKET, libc::SOCK_RAW | libc::SOCK_CLOEXEC, 0));
        let mut address: libc::sockaddr_ll = std::mem::zeroed();
        (address.sll_family, address.sll_ifindex) =
            (libc::AF_PACKET as u16, libc::if_nametoindex(c"a".as_ptr()) as i32);
        assert_eq!(
            libc::bind(socket.as_raw_fd(), (&raw const address).cast(), size_of_val(&address) as u32),
            0
        );
        socket
    }
}

pub fn frame(ether_types: &[u8], len: usize) -> Vec<u8> {
    [&[2; 12], ether_types, &vec![0; len]].concat()
}

#[test]
fn frames_that_the_interface_drops_are_a_gap() {
    on_both_paths(|options| {
        let mut wire = raw_pair();
        let mut interface = Interface::open("b", options).unwrap();
        catch_up(&mut interface).unwrap();
        let too_long = frame(&[0x88, 0x47], 1508);
        (0..5).for_each(|_| _ = wire.write(&too_long));
        let sent = now();
        let seen = catch_up(&mut interface).unwrap();
        assert_eq!((seen.frames, seen.dropped), (0, 5));
        assert!(seen.gap_until >= sent);
    });
}

/// Each is some of `ip`'s commands, which stack `upper` on `b`.
const STACKS: [&str; 4] = [
    "link add name upper type bridge mcast_snooping 0; link set dev b master upper",
    "link add link b name upper type macvlan mode passthru",
    "link add link b name upper type vlan id 5",
    "link add name between type bridge mcast_snooping 0; link set dev b master between; \
     link set between addrgenmode none; link set between up; link add link between name upper type macvlan mode passthru",
];

#[test]
fn frames_that_are_dropped_below_a_stacked_interface_are_a_gap_and_unhandled_ones_are_none() {
    for stack in STACKS {
        if !enter_namespace() {
            return;
        }
        let mut wire = raw_pair();
        let is_added =
            |command: &str| Command::new("ip").args(command.split_whitespace()).status().unwrap().success();
        // Not every kernel has VLAN interfaces.
        if !stack.split(';').all(is_added) && stack.contains("type vlan") {
            continue;
        }
        ip("link set upper addrgenmode none; link set upper up");
        let mut interface = Interface::open("upper", SMALL).unwrap();
        // The kernel tells a bridge of a new carrier up to a second late.
        while !catch_up(&mut interface).unwrap().is_up {}
        let lldp = [&[1, 0x80, 0xc2, 0, 0, 14][..], &frame(&[0x88, 0xcc], 100)[6..]].concat();
        let others = [lldp, frame(&[0x81, 0, 0, 9, 0x88, 0xb5], 100), frame(&[0x88, 0x47], 100)];
        let mut send_with = |too_long: usize| {
            others.iter().cycle().take(60).for_each(|frame| wire.write_all(frame).unwrap());
            let (first, sent) = (catch_up(&mut interface).unwrap(), now());
            others.iter().for_each(|frame| wire.write_all(frame).unwrap());
            (0..too_long).for_each(|_| _ = wire.write(&frame(&[0x88, 0x47], 1508)));
            let seen = catch_up(&mut interface).unwrap();
            (first.dropped + seen.dropped, seen.gap_until >= sent)
        };
        assert_eq!([0, 5].map(&mut send_with), [(0, false), (5, true)], "{stack}");
    }
}

#[test]
fn frames_that_are_dropped_below_an_interface_in_another_namespace_are_a_gap() {
    if !enter_namespace() {
        return;
    }
    // SAFETY: the call takes no pointers.
    let this_thread = unsafe { libc::gettid() };
    let add = || {
        assert!(enter_namespace());
        let wire = raw_pair();
        ip(&format!("link add link b name upper netns {this_thread} type macvlan mode passthru"));
        wire
    };
    let mut wire = thread::scope(|scope| scope.spawn(add).join().unwrap());
    ip("link set upper addrgenmode none; link set upper up");
    let mut interface = Interface::open("upper", SMALL).unwrap();
    (0..5).for_each(|_| _ = wire.write(&frame(&[0x88, 0x47], 1508)));
    assert_eq!(catch_up(&mut interface).unwrap().dropped, 5);
}

#[test]
fn frames_that_only_the_hosts_own_stack_drops_are_no_gap() {
    on_both_paths(|options| {
        let mut wire = raw_pair();
        let mut interface = Interface::open("b", options).unwrap();
        catch_up(&mut interface).unwrap();
        let kinds =
            [&[0x88, 0xb5][..], &[0x81, 0, 0, 5, 0x88, 0xb5], &[0x88, 0xa8, 0, 5, 0x81, 0, 0, 6, 8, 0]];
        kinds.repeat(100).iter().for_each(|kind| wire.write_all(&frame(kind, 100)).unwrap());
        let seen = catch_up(&mut interface).unwrap();
        assert_eq!((seen.frames, seen.dropped, seen.gap_until), (300, 0, CaptureTime::ZERO));
    });
}

/// They would pass for signs of life from a dark mirror.
#[test]
fn frames_without_tcp_that_the_host_itself_sends_are_left_out() {
    on_both_paths(|options| {
        let mut wire = raw_pair();
        let mut ends = ["a", "b"].map(|name| Interface::open(name, options).unwrap());
        let solicitation =
            [&[0x60, 0, 0, 0, 0, 8, 58, 255][..], &[0; 32], &[133, 0, 0, 0, 0, 0, 0, 0]].concat();
        wire.write_all(&frame(&[0x88, 0xcc], 100)).unwrap();
        wire.write_all(&[frame(&[0x86, 0xdd], 0), solicitation].concat()).unwrap();
        assert_eq!(ends.each_mut().map(|end| catch_up(end).unwrap().frames), [0, 2]);
    });
}

#[test]
fn an_ingress_hook_makes_no_gap_and_hides_none() {
    on_both_paths(|options| {
        if crosstap_testkit::find_program("tc").is_none() {
            return;
        }
        let mut wire = raw_pair();
        for command in ["qdisc add dev b clsact", "filter add dev b ingress protocol arp u32 match u32 0 0"] {
            if !Command::new("tc").args(command.split(' ')).status().unwrap().success() {
                return crosstap_testkit::skip("this kernel has no tc filters");
            }
        }
        let mut interface = Interface::open("b", options).unwrap();
        let (lldp, mpls, llc) = (frame(&[0x88, 0xcc], 100), frame(&[0x88, 0x47], 100), frame(&[0, 100], 100));
        let mut send_with = |too_long: usize| {
            [&lldp, &mpls, &llc].repeat(100).iter().for_each(|frame| wire.write_all(frame).unwrap());
            (0..too_long).for_each(|_| _ = wire.write(&frame(&[0x88, 0x47], 1508)));
            let seen = catch_up(&mut interface).unwrap();
            catch_up(&mut interface).unwrap();
            (seen.frames, seen.dropped, seen.gap_until > CaptureTime::ZERO)
        };
        assert_eq!([0, 0, 5].map(&mut send_with), [(300, 0, false), (300, 0, false), (300, 5, true)]);
    });
}

#[test]
fn software_interfaces_report_their_losses_at_once() {
    if !enter_namespace() {
        return;
    }
    raw_pair();
    for name in ["lo", "b"] {
        assert_eq!(Interface::open(name, SMALL).unwrap().counter_delay(), Micros::ZERO);
    }
}

#[test]
fn a_loss_of_carrier_between_two_rounds_is_a_gap() {
    on_both_paths(|options| {
        raw_pair();
        let mut interface = Interface::open("b", options).unwrap();
        catch_up(&mut interface).unwrap();
        ip("link set dev a down; link set dev a up");
        let flapped = now();
        assert!(catch_up(&mut interface).unwrap().gap_until >= flapped);
        assert!(catch_up(&mut interface).unwrap().is_up);
    });
}

#[test]
fn merged_frames_are_split_into_segments_of_the_size_on_the_wire() {
    if !enter_namespace() {
        return;
    }
    // veth hands on the sender's large frames, marked as GRO marks those that it has merged.
    let listener = far_listener("link set far up");
    let mut interface = Interface::open("near", SMALL).unwrap();
    transfer(&listener, &["10.9.0.2", "fd09::2"]);
    let seen = catch_up(&mut interface).unwrap();
    assert_whole_connections(&seen, 2);
    let with_len = |len| seen.packets.iter().filter(|packet| packet.segment.len == len).count();
    assert!(seen.merged > 0 && with_len(1448) > 180 && with_len(1428) > 180);
    assert!(seen.packets.iter().all(|packet| packet.segment.len <= 1448));
}

/// What a guest writes to have its host do this `struct virtio_net_hdr`'s offload on an IPv4 packet.
fn offloaded(offload: [u16; 5], protocol: u8, rest: &[u8]) -> Vec<u8> {
    let [high, low] = (20 + rest.len() as u16).to_be_bytes();
    let ip = [8, 0, 0x45, 0, high, low, 0, 0, 0, 0, 64, protocol, 0, 0, 10, 0, 0, 1, 10, 0, 0, 2];
    [&offload.map(u16::to_le_bytes).concat(), &frame(&ip, 0), rest].concat()
}

/// With `PACKET_VNET_HDR`, any kernel drops this frame, and most then drop all that follow.
#[test]
fn a_frame_whose_fragmentation_is_left_to_the_host_is_captured_like_any_other() {
    if !enter_namespace() {
        return;
    }
    let Some(mut guest) = add_guest("vm") else { return };
    let mut interface =
        Interface::open("vm", InterfaceOptions { rings: 1, buffer_bytes: 1 << 20, ..SMALL }).unwrap();
    let datagram = [&[0, 9, 0, 9, 15, 168, 0, 0][..], &[0; 4000]].concat();
    for _ in 0..20 {
        for offload in [[0x0301, 42, 1472, 34, 6], [0; 5]].repeat(100) {
            guest.write_all(&offloaded(offload, 17, &datagram)).unwrap();
        }
        let seen = catch_up(&mut interface).unwrap();
        assert_eq!((seen.frames, seen.dropped, seen.gap_until), (200, 0, CaptureTime::ZERO));
    }
}

#[test]
fn merged_frames_of_every_length_keep_their_segments_size_also_in_a_backlog() {
    if !enter_namespace() {
        return;
    }
    let Some(mut guest) = add_guest("vm") else { return };
    let mut interface = Interface::open("vm", SMALL).unwrap();
    let mut sent = Vec::new();
    for number in 0..60_000u32 {
        // The lengths pass those by which the filter marks a frame.
        let (len, is_merged) = (16 + number % 601, number % 3 > 0);
        let size = if is_merged { len - 1 - number % 7 } else { len };
        let seq = (1000 * number).to_be_bytes();
        let tcp =
            [&[0, 9, 0, 9][..], &seq, &[0, 0, 0, 1, 0x50, 0x10, 1, 0, 0, 0, 0, 0], &vec![0; len as usize]];
        let offload = if is_merged { [0x0101, 54, size as u16, 34, 16] } else { [0; 5] };
        guest.write_all(&offloaded(offload, 6, &tcp.concat())).unwrap();
        sent.extend((0..len).step_by(size as usize).map(|at| (1000 * number + at, size.min(len - at))));
    }
    let seen = catch_up(&mut interface).unwrap();
    let found = Vec::from_iter(seen.packets.iter().map(|packet| (packet.segment.seq, packet.segment.len)));
    assert_eq!(found.iter().zip(&sent).find(|(found, sent)| found != sent), None);
    assert_eq!((seen.dropped, seen.merged, found.len()), (0, 40_000, sent.len()));
}

#[test]
fn merged_datagrams_of_a_named_tunnel_are_a_gap_whatever_the_first_holds() {
    if !enter_namespace() {
        return;
    }
    name_tunnel_ends();
    let mut interface = Interface::open("lo", SMALL).unwrap();
    let inner = [0x45, 0, 0, 28, 0, 0, 0, 0, 64, 17, 0, 0, 10, 0, 0, 1, 10, 0, 0, 2, 0, 9, 0, 9, 0, 8, 0, 0];
    let datagram = [&[0x30, 0xff, 0, 28, 0, 0, 0, 1][..], &inner].concat();
    let (socket, len) = (UdpSocket::bind("127.0.0.1:9").unwrap(), datagram.len() as libc::c_int);
    // SAFETY: the kernel reads only the four bytes of `len`.
    let set = unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::SOL_UDP, libc::UDP_SEGMENT, (&raw const len).cast(), 4)
    };
    assert_eq!(set, 0);
    let is_gap = |port: u16| {
        socket.send_to(&datagram.repeat(3), ("127.0.0.1", port)).unwrap();
        catch_up(&mut interface).unwrap().gap_until > CaptureTime::ZERO
    };
    assert_eq!([9, 2152].map(is_gap), [false, true]);
}

#[test]
fn frames_keep_their_times_if_the_reader_is_held_up_within_a_poll() {
    if !enter_namespace() {
        return;
    }
    let (mut interface, pause) = (Interface::open("lo", SMALL).unwrap(), std::sync::Once::new());
    let round = interface.poll_with(|jobs| {
        pause.call_once(|| {
            thread::sleep(Duration::from_millis(1100));
            // They fill several blocks.
            send_on_loopback(1000);
        });
        jobs.iter_mut().for_each(|job| job.run());
    });
    assert_eq!(round.unwrap().frame_count(), 0, "frames were moved to before the pause");
    let seen = catch_up(&mut interface).unwrap();
    assert_eq!((seen.frames, seen.gap_until), (1000, CaptureTime::ZERO));
}

#[test]
fn an_interface_that_returns_under_its_index_between_two_rounds_was_removed() {
    on_both_paths(|options| {
        let add =
            || ip("link add name a index 77 type veth peer name b; link set dev a up; link set dev b up");
        add();
        let mut interface = Interface::open("a", options).unwrap();
        ip("link delete dev a");
        add();
        let error = (0..3).find_map(|_| catch_up(&mut interface).err());
        assert_eq!(error.expect("it is deaf, and goes on").to_string(), "a: the interface was removed");
    });
}

#[test]
fn the_default_rings_hold_1_300_000_frames_of_any_kind() {
    if !enter_namespace() {
        return;
    }
    // A tenth of both. The kernel copies the most of frames that are not plain TCP.
    let default = InterfaceOptions::default();
    let options = InterfaceOptions { buffer_bytes: default.buffer_bytes / 10, ..default };
    let mut interface = Interface::open("lo", options).unwrap();
    send_on_loopback(130_000);
    assert_eq!(catch_up(&mut interface).unwrap().frames, 130_000);
}

/// A ring of blocks gave up a block every few milliseconds, however empty it was. Here the rings and the pause are
/// both a 256th of the defaults, and the pause is then made ten times as long.
#[test]
fn the_default_rings_hold_light_traffic_for_longer_than_the_default_max_lag() {
    if !enter_namespace() {
        return;
    }
    let default = InterfaceOptions::default();
    let options = InterfaceOptions { buffer_bytes: default.buffer_bytes / 256, ..default };
    let mut interface = Interface::open("lo", options).unwrap();
    let frames = crosstap_timing::DEFAULT_MAX_LAG.as_micros() / 1000 * 10 / 256;
    for _ in 0..frames {
        send_on_loopback(1);
        thread::sleep(Duration::from_millis(1));
    }
    let seen = catch_up(&mut interface).unwrap();
    assert_eq!((seen.frames, seen.gap_until), (frames, CaptureTime::ZERO));
}

#[test]
fn the_hosts_addresses_are_those_of_its_interfaces() {
    if !enter_namespace() {
        return;
    }
    ip("link add name a address 02:02:02:02:02:02 type veth peer name b");
    let host = crosstap_capture::HostAddresses::read().unwrap();
    let is_hosts = |addresses: [[u8; 6]; 2]| {
        host.are_in(&crosstap_packet::Frame {
            time: CaptureTime::ZERO,
            link_type: 1,
            wire_len: 60,
            data: addresses.as_flattened(),
        })
    };
    assert_eq!([[[2; 6], [4; 6]], [[4; 6], [2; 6]], [[4; 6], [0; 6]]].map(is_hosts), [true, true, false]);
}

#[test]
fn bad_settings_are_named() {
    let error = |options| Interface::open("no-such-if0", options).err().unwrap().to_string();
    assert_eq!(error(SMALL), "no-such-if0: no such network interface");
    assert!(error(InterfaceOptions { rings: 0, ..SMALL }).contains("1 to 64 rings"));
}

/// A single flow is spilled before its ring is full, so each frame here is of a flow of its own.
#[test]
fn frames_that_spill_from_a_full_ring_into_the_next_are_all_kept() {
    if !enter_namespace() {
        return;
    }
    let mut interface =
        Interface::open("lo", InterfaceOptions { rings: 8, buffer_bytes: 8 << 20, ..SMALL }).unwrap();
    stay_on_this_cpu();
    for _ in 0..20 {
        (0..2000).for_each(|_| send_on_loopback(1));
        assert_eq!(
            catch_up(&mut interface).unwrap().dropped,
            0,
            "frames were dropped though the rings had room"
        );
    }
}

#[test]
fn two_captures_differ_only_in_the_times_of_frames_that_say_so() {
    on_both_paths(|options| {
        let listener = far_listener("link set far up");
        let interfaces = [(); 2].map(|()| Interface::open("near", options).unwrap());
        transfer(&listener, &["10.9.0.2"]);
        let until = now();
        let [first, second] = interfaces.map(|mut interface| {
            let (mut times, mut watermark) = (Vec::new(), CaptureTime::ZERO);
            while watermark <= until {
                let round = interface.poll().unwrap();
                for (frame, notes) in round.frames() {
                    if frame.time < until && !notes.has_own_stamp && Parser::default().parse(&frame).is_ok() {
                        times.push(frame.time);
                    }
                }
                watermark = round.watermark;
            }
            times
        });
        assert!(!first.is_empty());
        assert_eq!(first, second);
    });
}

/// A successor relies on that to tell which frames may have crossed a batch's end.
#[test]
fn the_newer_of_two_captures_never_gives_a_frame_the_later_time() {
    if !enter_namespace() {
        return;
    }
    let listener = far_listener("link set far up");
    let interfaces = [(); 2].map(|()| Interface::open("near", SMALL).unwrap());
    transfer(&listener, &["10.9.0.2"; 8]);
    let [older, newer] = interfaces.map(|mut interface| catch_up(&mut interface).unwrap());
    assert_whole_connections(&newer, 8);
    assert_whole_connections(&older, 8);
    assert!(
        older
            .packets
            .iter()
            .zip(&newer.packets)
            .all(|(older, newer)| newer.segment.time <= older.segment.time)
    );
}

#[test]
fn a_successor_knows_by_how_much_an_older_capture_may_have_stamped_a_frame_later() {
    if !enter_namespace() {
        return;
    }
    let listener = far_listener("link set far up");
    let mut interfaces = [(); 2].map(|()| Interface::open("near", SMALL).unwrap());
    interfaces[1].set_bounds_stamps(true).unwrap();
    transfer(&listener, &["10.9.0.2", "fd09::2"].repeat(4));
    let until = now();
    let [older, newer] = interfaces.map(|mut interface| {
        let (mut frames, mut watermark) = (std::collections::HashMap::new(), CaptureTime::ZERO);
        while watermark <= until {
            let round = interface.poll().unwrap();
            let stamped = round
                .frames()
                .filter(|(frame, notes)| notes.has_own_stamp && Parser::default().parse(frame).is_ok());
            frames.extend(
                stamped.map(|(frame, notes)| (frame.data.to_vec(), (frame.time, notes.stamp_bound_us))),
            );
            watermark = round.watermark;
        }
        frames
    });
    let mut bounded = 0;
    for (data, &(time, bound_us)) in &newer {
        if let Some((&(other, _), bound_us)) = older.get(data).zip(bound_us) {
            assert!((time..time + Micros::from_micros(bound_us.get().into())).contains(&other));
            bounded += 1;
        }
    }
    // A frame has no bound if its CPU stood still for long.
    assert!(2 * bounded >= newer.len(), "{bounded} of {} frames have a bound", newer.len());
}

#[test]
fn a_flows_frames_keep_their_order_if_their_timestamps_are_equal_also_while_it_spills() {
    const PIECES: u32 = 45;
    if !enter_namespace() || crosstap_testkit::find_program("tc").is_none() {
        return;
    }
    // The kernel cuts a large segment up on its way to the mirror, after it has stamped it.
    let Some(mut guest) = add_guest("vm") else { return };
    ip("link add name copy up gso_max_segs 1 type veth peer name mirror; link set dev mirror up");
    let mirror =
        "filter add dev vm ingress protocol ip u32 match u32 0 0 action mirred egress mirror dev copy";
    for command in ["qdisc add dev vm clsact", mirror] {
        if !Command::new("tc").args(command.split(' ')).status().unwrap().success() {
            return crosstap_testkit::skip("this kernel has no tc mirrors");
        }
    }
    let mut interface =
        Interface::open("mirror", InterfaceOptions { buffer_bytes: 4 << 20, ..SMALL }).unwrap();
    stay_on_this_cpu();
    // Each flow fills three rings to three quarters, so it spills into an earlier ring unless it begins in the first two.
    for port in 1..=16 {
        for seq in (0..100).map(|segment| segment * PIECES * 100) {
            let [a, b] = (40 + 100 * PIECES as u16).to_be_bytes();
            let ip = [8, 0, 0x45, 0, a, b, 0, 0, 0, 0, 64, 6, 0, 0, 10, 0, 0, 1, 10, 0, 0, 2, 0, port, 0, 9];
            let headers = [&ip[..], &seq.to_be_bytes(), &[0, 0, 0, 1, 0x50, 0x10, 1, 0, 0, 0, 0, 0]].concat();
            let offload = [0x0101, 54, 100, 34, 16].map(u16::to_le_bytes).concat();
            guest.write_all(&[offload, frame(&headers, 100 * PIECES as usize)].concat()).unwrap();
        }
        let packets = catch_up(&mut interface).unwrap().packets;
        assert_eq!(packets.len() as u32, 100 * PIECES);
        assert!(
            packets.chunk_by(|a, b| a.segment.time == b.segment.time).count() <= 2000,
            "they have own times"
        );
        assert!(packets.is_sorted_by_key(|packet| packet.segment.seq), "flow {port} is reordered");
        // This frees their slots.
        catch_up(&mut interface).unwrap();
    }
}

/// One flow takes its ring to three quarters, and the kernel spills only that flow. See journal/live-cores.md.
#[test]
fn small_flows_lose_no_frame_in_a_ring_that_a_large_one_has_filled() {
    if !enter_namespace() {
        return;
    }
    let mut interface =
        Interface::open("lo", InterfaceOptions { rings: 8, buffer_bytes: 8 << 20, ..SMALL }).unwrap();
    for _ in 0..40 {
        send_on_loopback(1500);
        (0..5000).for_each(|_| send_on_loopback(1));
        assert_eq!(
            catch_up(&mut interface).unwrap().dropped,
            0,
            "frames were dropped though the rings had room"
        );
    }
}

/// The kernel chooses a ring before it takes that ring's lock. Each try fills one ring once, and leaves the others
/// under three quarters full. The test ends with the first that loses a frame.
#[test]
#[ignore = "it needs several idle cores, and luck"]
#[should_panic(expected = "the rings had room")]
fn two_cores_that_race_for_a_rings_last_slot_lose_no_frame() {
    assert!(enter_namespace());
    let mut interface =
        Interface::open("lo", InterfaceOptions { rings: 8, buffer_bytes: 8 << 20, ..SMALL }).unwrap();
    let sockets = Vec::from_iter((0..200).map(|_| UdpSocket::bind("127.0.0.1:0").unwrap()));
    let barrier = std::sync::Barrier::new(4);
    for attempt in 0..600 {
        send_on_loopback(1500);
        thread::scope(|scope| {
            for sockets in sockets.chunks(50) {
                scope.spawn(|| {
                    barrier.wait();
                    for socket in sockets.iter().cycle().take(1250) {
                        socket.send_to(&[0], socket.local_addr().unwrap()).unwrap();
                    }
                });
            }
        });
        let dropped = catch_up(&mut interface).unwrap().dropped;
        assert_eq!(dropped, 0, "frames were dropped though the rings had room, in try {attempt}");
        // This frees their slots.
        interface.poll().unwrap();
    }
}
