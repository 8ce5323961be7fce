//! The sinks that are asked.

use std::fs;
use std::path::{Path, PathBuf};

use crosstap_config::Config;
use rand::prelude::*;

use crate::harness::{Rig, captures, crosstap, succeed};
use crate::live::PCAP_HEADER;

/// Each prefix with its group and its autonomous system. The smaller ones come first.
pub const PREFIXES: [(&str, &str, &str); 5] = [
    ("198.18.0.0/17", "near", "64501"),
    ("198.18.0.0/15", "far", "64502"),
    ("100.64.0.0/10", "mobile", "64500"),
    ("10.0.0.0/8", "home", "64500"),
    ("2000::/3", "six", "64506"),
];
/// 2026-01-04 22:07:00, a Sunday. So a long run has two days and two weeks.
const START_S: u64 = 1_767_564_420;
const MIX: &str = "carrier,taps=9,skew=0.5,packets=25,data=40%,loss=3%,silence=2m";

pub struct Size {
    minutes: u64,
    rates: &'static str,
    /// A scripted minute has so many servers, and thrice as many prefixes.
    servers: u32,
}

/// It has digests, and more servers and prefixes than a summary keeps.
pub const LONG: Size = Size { minutes: 250, rates: "pps=8,established=2,silent=0.02", servers: 1500 };
pub const SHORT: Size = Size { minutes: 6, rates: "pps=80,established=10,silent=0.3", servers: 20 };

const FIN: u8 = 1;
const SYN: u8 = 2;
const ACK: u8 = 16;

fn write_lists(dir: &Path) -> [PathBuf; 2] {
    let groups = PREFIXES.map(|(prefix, group, _)| format!("{prefix} {group}\n"));
    let systems = PREFIXES.map(|(prefix, _, system)| format!("{prefix} {system}\n"));
    [("groups", groups), ("systems", systems)].map(|(name, lines)| {
        fs::write(dir.join(name), lines.concat()).unwrap();
        dir.join(name)
    })
}

/// Generated traffic and one scripted tap, through `analyze`.
pub fn analysed(dir: &Path, seed: u64, size: Size) -> PathBuf {
    let profile = format!("{MIX},seed={seed},start={START_S},duration={}m,{}", size.minutes, size.rates);
    succeed(crosstap(&format!("gen {profile} --out captures")).current_dir(dir));
    fs::write(dir.join("captures/crowd.pcap"), crowd(seed, &size)).unwrap();
    write_lists(dir);
    let mut analyze =
        crosstap("analyze --complete --out sink --prefix-groups groups --autonomous-systems systems");
    succeed(analyze.args(["--threads", "2"]).args(captures(&dir.join("captures"))).current_dir(dir));
    dir.join("sink")
}

/// Generated traffic through a cluster, whose taps have sites.
pub fn replayed(seed: u64, options: &str) -> Rig {
    let lists = tempfile::tempdir().unwrap();
    let [prefix_groups, autonomous_systems] = write_lists(lists.path()).map(Some);
    let settings = Config { prefix_groups, autonomous_systems, ..Config::default() };
    let mut rig = Rig::with_settings(2, &[""; 0], settings);
    let profile = format!("{MIX},seed={seed},start={START_S},duration=4m,pps=200,established=20,silent=0.5");
    succeed(&mut rig.command(&format!("replay --generate {profile} {options}")));
    rig.cluster.wait_until_finished().unwrap();
    rig
}

/// A capture with crowds of servers, a few slow ones, a scan and a flood.
fn crowd(seed: u64, &Size { minutes, servers, .. }: &Size) -> Vec<u8> {
    let mut script = Script { rng: StdRng::seed_from_u64(seed), packets: Vec::new(), clients: 0 };
    let all = 0..minutes * 60;
    for server in 0..servers {
        // The crowd thins out, since a sudden end would look like a mirror's failure.
        let second = minutes / 2 * 60 + (-20.0 * (1.0 - f64::from(server) / f64::from(servers)).ln()) as u64;
        let busiest = second..second + 1;
        script.request(busiest.clone(), 0x0b00_0000 + server, 20_000 + u64::from(server) * 20);
        (0..2).for_each(|_| script.request(all.clone(), 0x0c00_0000 + server, 250_000));
        (0..3).for_each(|part| script.attempt(busiest.clone(), 0x0d00_0000 + ((3 * server + part) << 9)));
        script.attempt(busiest.clone(), 0x0e00_0000 + ((server % 16) << 8) + server / 16);
    }
    (0..5).for_each(|server| script.request(minutes * 15..minutes * 25, 0x0f00_0000 + server, 400_000));
    // So would a long silence.
    all.step_by(2).for_each(|second| script.attempt(second..second + 1, 0x0a09_0909));
    script.packets.sort();
    let packets = script.packets.into_iter().flat_map(|(time_us, size, headers)| {
        let head = [(START_S + time_us / 1_000_000) as u32, (time_us % 1_000_000) as u32, 40, size];
        [head.map(u32::to_le_bytes).concat(), headers].concat()
    });
    PCAP_HEADER.into_iter().flat_map(u32::to_le_bytes).chain(packets).collect()
}

struct Script {
    rng: StdRng,
    /// Each one's time from the start, size and headers.
    packets: Vec<(u64, u32, Vec<u8>)>,
    clients: u32,
}

/// Whether it is the server's, and its flags, sequence number, acknowledgement and payload.
type Segment = (bool, u8, u32, u32, u16);

impl Script {
    fn attempt(&mut self, seconds: std::ops::Range<u64>, server: u32) {
        self.play(seconds, server, 0, &[(false, SYN, 0, 0, 0)]);
    }

    /// One request in four is sent twice.
    fn request(&mut self, seconds: std::ops::Range<u64>, server: u32, rtt_us: u64) {
        let mut segments = vec![(false, SYN, 0, 0, 0), (true, SYN | ACK, 0, 1, 0), (false, ACK, 1, 1, 100)];
        segments.extend(self.rng.random_bool(0.25).then_some((false, ACK, 1, 1, 100)));
        segments.extend([
            (true, FIN | ACK, 1, 101, 0),
            (false, FIN | ACK, 101, 2, 0),
            (true, ACK, 2, 102, 0),
        ]);
        self.play(seconds, server, rtt_us, &segments);
    }

    fn play(&mut self, seconds: std::ops::Range<u64>, server: u32, rtt_us: u64, segments: &[Segment]) {
        self.clients += 1;
        let mut time_us = self.rng.random_range(seconds.start * 1_000_000..seconds.end * 1_000_000);
        for (&(is_servers, flags, seq, ack, len), id) in segments.iter().zip(1..) {
            let mut ends = [(0x6440_0000 + self.clients, 40_000u16), (server, 443)];
            ends.rotate_left(is_servers.into());
            time_us += if is_servers { rtt_us } else { 5_000 };
            let headers = [
                [0x4500, 40 + len, id, 0, 0x3c06, 0].map(u16::to_be_bytes).concat(),
                ends.map(|(address, _)| address.to_be_bytes()).concat(),
                ends.map(|(_, port)| port.to_be_bytes()).concat(),
                [seq, ack].map(u32::to_be_bytes).concat(),
                vec![0x50, flags, 1, 0, 0, 0, 0, 0],
            ];
            self.packets.push((time_us, 40 + u32::from(len), headers.concat()));
        }
    }
}
