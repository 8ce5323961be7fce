//! Builds captures of raw IP, and analyses them.

use std::net::{IpAddr, Ipv6Addr};
use std::process::Command;

use crosstap_timing::{CaptureTime, MILLISECOND, Micros, SECOND};
use serde_json::Value;
use tempfile::TempDir;

use crate::harness::crosstap;

pub const START: CaptureTime = CaptureTime::from_secs(1_700_000_000);
pub const TCP: u8 = 6;
pub const UDP: u8 = 17;
pub const GRE: u8 = 47;

/// A time from the start, and an IP packet.
pub type Frame = (Micros, Vec<u8>);

/// Source, then destination.
pub type Ends = [IpAddr; 2];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Layout {
    OneTap,
    Split,
    Series,
}

#[derive(Clone, Copy, Debug)]
pub struct Setting {
    pub layout: Layout,
    pub is_v6: bool,
    pub has_timestamps: bool,
}

impl Setting {
    pub const PLAIN: Setting = Setting { layout: Layout::OneTap, is_v6: false, has_timestamps: true };

    pub fn all() -> impl Iterator<Item = Setting> {
        [Layout::OneTap, Layout::Split, Layout::Series].into_iter().flat_map(|layout| {
            (0..4).map(move |bits| Setting { layout, is_v6: bits & 1 != 0, has_timestamps: bits & 2 != 0 })
        })
    }

    pub fn ends(self, hosts: [u8; 2]) -> Ends {
        hosts.map(|host| match self.is_v6 {
            true => Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, host.into()).into(),
            false => IpAddr::from([192, 0, 2, host]),
        })
    }

    pub fn carrier(self) -> Ends {
        self.ends([1, 2])
    }

    pub fn stranger(self) -> Ends {
        self.ends([99, 2])
    }

    /// A download of so many flights, 42 ms apart. Each packet comes with whether the client sent it. All times are
    /// multiples of 100 µs from `start`.
    pub fn download(self, port: u16, start: Micros, flights: u32) -> Vec<(bool, Frame)> {
        const SYN: u8 = 0x02;
        const ACK: u8 = 0x10;
        const FIN: u8 = 0x11;
        let (mut packets, mut next, mut stamps) = (Vec::new(), [9000u32, 100], [0u32; 2]);
        let mut send = |time_us: u64, is_clients: bool, flags: u8, len: u32| {
            let (own, other) = (usize::from(is_clients), usize::from(!is_clients));
            stamps[own] = 5000 + (time_us / 1000) as u32;
            let (ports, hosts) = ([443, port], [20, 10]);
            let mut words = vec![u32::from(ports[own]) << 16 | u32::from(ports[other]), next[own]];
            let offset: u32 = if self.has_timestamps { 8 } else { 5 };
            words.extend([
                if flags == SYN { 0 } else { next[other] },
                offset << 28 | u32::from(flags) << 16 | 60_000,
                0,
            ]);
            words.extend([0x0101_080a, stamps[own], stamps[other]].iter().filter(|_| self.has_timestamps));
            let mut segment = Vec::from_iter(words.into_iter().flat_map(u32::to_be_bytes));
            segment.resize(segment.len() + len as usize, 0);
            next[own] += len + u32::from(flags & 3 != 0);
            let mut packet = ip(self.ends([hosts[own], hosts[other]]), TCP, &segment);
            if !self.is_v6 {
                packet[4..6].copy_from_slice(&(1 + packets.len() as u16).to_be_bytes());
            }
            packets.push((is_clients, (start + Micros::from_micros(time_us), packet)));
        };
        send(0, true, SYN, 0);
        send(24_000, false, SYN | ACK, 0);
        send(42_000, true, ACK, 0);
        send(42_200, true, ACK, 100);
        let end_us = 66_200 + 42_000 * u64::from(flights);
        for flight_us in (66_200..end_us).step_by(42_000) {
            (0..5).for_each(|at| send(flight_us + 200 * at, false, ACK, 100));
            send(flight_us + 18_800, true, ACK, 0);
        }
        send(end_us, false, FIN, 0);
        send(end_us + 18_000, true, FIN, 0);
        send(end_us + 42_000, false, ACK, 0);
        packets
    }

    /// What each tap sees of these packets, in time order. In series, the first tap is 1 ms nearer the client.
    pub fn taps(self, packets: &[(bool, Frame)]) -> Vec<Vec<Frame>> {
        let tap = |is_first: bool| {
            let seen = packets
                .iter()
                .filter(|(is_clients, _)| self.layout != Layout::Split || *is_clients == is_first);
            sorted(seen.cloned().map(|(is_clients, (time, mut packet))| {
                let is_later = self.layout == Layout::Series && is_clients != is_first;
                packet[if self.is_v6 { 7 } else { 8 }] -= u8::from(is_later);
                (time + u64::from(is_later) * MILLISECOND, packet)
            }))
        };
        if self.layout == Layout::OneTap { vec![tap(true)] } else { vec![tap(true), tap(false)] }
    }
}

pub fn sorted(frames: impl IntoIterator<Item = Frame>) -> Vec<Frame> {
    let mut frames = Vec::from_iter(frames);
    frames.sort_by_key(|&(time, _)| time);
    frames
}

pub fn wrapped(frames: &[Frame], wrap: impl Fn(&[u8]) -> Vec<u8>) -> Vec<Frame> {
    frames.iter().map(|(time, packet)| (*time, wrap(packet))).collect()
}

pub fn ip(ends: Ends, protocol: u8, payload: &[u8]) -> Vec<u8> {
    let len = payload.len() as u16;
    match ends {
        [IpAddr::V4(from), IpAddr::V4(to)] => {
            let words = [0x4500, 20 + len, 1, 0, 0x4000 | u16::from(protocol), 0].map(u16::to_be_bytes);
            [words.as_flattened(), &from.octets(), &to.octets(), payload].concat()
        }
        [IpAddr::V6(from), IpAddr::V6(to)] => {
            let words = [0x6000, 0, len, u16::from(protocol) << 8 | 64].map(u16::to_be_bytes);
            [words.as_flattened(), &from.octets(), &to.octets(), payload].concat()
        }
        _ => panic!("two families"),
    }
}

pub fn udp(ends: Ends, ports: [u16; 2], payload: &[u8]) -> Vec<u8> {
    let header = [ports[0], ports[1], 8 + payload.len() as u16, 0].map(u16::to_be_bytes);
    ip(ends, UDP, &[header.as_flattened(), payload].concat())
}

pub fn ethernet(packet: &[u8]) -> Vec<u8> {
    [&[2; 12][..], if packet[0] >> 4 == 4 { &[8, 0] } else { &[0x86, 0xdd] }, packet].concat()
}

pub fn vxlan(ends: Ends, port: u16, packet: &[u8]) -> Vec<u8> {
    udp(ends, [50_000, port], &[&[8, 0, 0, 0, 0, 0, 1, 0][..], &ethernet(packet)].concat())
}

/// `header` begins with GRE's own.
pub fn gre(ends: Ends, header: &[u8], packet: &[u8]) -> Vec<u8> {
    ip(ends, GRE, &[header, &ethernet(packet)].concat())
}

/// One record of a pcap. A packet may be shorter than its header says.
pub fn pcap_record(time: CaptureTime, frame: &[u8], wire_len: usize) -> Vec<u8> {
    let words = [
        time.since_zero().as_secs(),
        (time.since_zero() % SECOND).as_micros(),
        frame.len() as u64,
        wire_len as u64,
    ];
    [words.map(|word| (word as u32).to_le_bytes()).as_flattened(), frame].concat()
}

/// The taps `a`, `b` and so on, as captures of Ethernet.
pub struct Captures {
    pub dir: TempDir,
    pub files: String,
}

impl Captures {
    pub fn of(taps: &[Vec<Frame>]) -> Captures {
        let (dir, mut files) = (TempDir::new().unwrap(), String::new());
        for (name, frames) in ('a'..).zip(taps) {
            let mut file = [0xa1b2_c3d4, 0x0004_0002, 0, 0, 9999, 1].map(u32::to_le_bytes).concat();
            for (time, packet) in frames {
                let (at, uncounted) = if packet[0] >> 4 == 4 { (2, 0) } else { (4, 40) };
                let len = uncounted + usize::from(u16::from_be_bytes([packet[at], packet[at + 1]]));
                file.extend(pcap_record(START + *time, &ethernet(packet), 14 + len));
            }
            std::fs::write(dir.path().join(format!("{name}.pcap")), file).unwrap();
            files += &format!(" {}/{name}.pcap", dir.path().display());
        }
        Captures { dir, files }
    }

    pub fn command(&self, options: &str) -> Command {
        crosstap(&format!("analyze --complete --format jsonl {options} {}", self.files))
    }

    /// The records, and what was said on standard error.
    #[track_caller]
    pub fn analyze(&self, options: &str) -> (Vec<Value>, String) {
        let output = self.command(options).output().unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success(), "{said}");
        (serde_json::Deserializer::from_slice(&output.stdout).into_iter().map(Result::unwrap).collect(), said)
    }

    #[track_caller]
    pub fn records(&self, options: &str) -> Vec<Value> {
        self.analyze(options).0
    }
}

/// The first option that a message offers to paste.
#[track_caller]
pub fn offered(text: &str) -> &str {
    let mut quoted = text.split('`').skip(1).step_by(2);
    quoted.find(|quote| quote.starts_with("--tunnel-ends ")).unwrap_or_else(|| panic!("no option in {text}"))
}
