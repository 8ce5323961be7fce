//! Which links are called dead and which are not, from written captures through `analyze` to the report.

use std::collections::BTreeMap;
use std::ops::Range;

use tempfile::TempDir;

use super::{Row, report};
use crate::harness::{Job, crosstap, succeed};
use crate::live::PCAP_HEADER;

/// 2027-01-15 08:00:00.
const START_S: u32 = 1_800_000_000;
const END_S: u32 = 240;
const TAPS: [&str; 4] = ["a", "b", "c", "other"];
/// Linux's, in seconds.
const RETRIES_S: [u32; 6] = [0, 1, 3, 7, 15, 31];

const FIN: u8 = 1;
const SYN: u8 = 2;
const ACK: u8 = 16;

type Address = ([u8; 4], u16);
type Route = &'static [&'static str];

const SERVER: Address = ([10, 0, 0, 1], 443);

/// The taps that each direction crosses, in order.
#[derive(Clone, Copy)]
struct Routes {
    c2s: Route,
    s2c: Route,
}

const OUT: Routes = Routes { c2s: &["a", "b"], s2c: &["other"] };
const BACK: Routes = Routes { c2s: &["other"], s2c: &["a", "b"] };

#[derive(Default)]
struct Captures {
    /// By tap: each packet with its time in microseconds.
    packets: BTreeMap<&'static str, Vec<(u64, Vec<u8>)>>,
    /// This tap's file is cut short at this time.
    cut: Option<(&'static str, u64)>,
    clients: u16,
    ip_id: u16,
}

/// One connection, whose initial sequence numbers are both zero.
struct Flow<'a> {
    captures: &'a mut Captures,
    ends: [Address; 2],
    now_us: u64,
}

impl Flow<'_> {
    fn at(&mut self, second: u32) -> &mut Self {
        self.now_us = u64::from(second) * 1_000_000 + 100_000;
        self
    }

    fn client(&mut self, route: Route, flags: u8, seq: u32, ack: u32) -> &mut Self {
        self.send(self.ends, route, flags, [seq, ack], 0)
    }

    fn server(&mut self, route: Route, flags: u8, seq: u32, ack: u32, len: u16) -> &mut Self {
        self.send([self.ends[1], self.ends[0]], route, flags, [seq, ack], len)
    }

    fn send(
        &mut self,
        [from, to]: [Address; 2],
        route: Route,
        flags: u8,
        numbers: [u32; 2],
        len: u16,
    ) -> &mut Self {
        self.captures.ip_id += 1;
        for (tap, hops) in route.iter().zip(0..) {
            let sizes = [0x4500, 40 + len, self.captures.ip_id, 0].map(u16::to_be_bytes);
            let (ports, numbers) = ([from.1, to.1].map(u16::to_be_bytes), numbers.map(u32::to_be_bytes));
            let ip = [sizes.as_flattened(), &[60 - hops, 6, 0, 0], &from.0, &to.0].concat();
            let tcp =
                [ports.as_flattened(), numbers.as_flattened(), &[0x50, flags, 1, 0, 0, 0, 0, 0]].concat();
            self.now_us += 2_000;
            self.captures.packets.entry(tap).or_default().push((self.now_us, [ip, tcp].concat()));
        }
        self
    }

    fn handshake(&mut self, Routes { c2s, s2c }: Routes) -> &mut Self {
        self.client(c2s, SYN, 0, 0).server(s2c, SYN | ACK, 0, 1, 0).client(c2s, ACK, 1, 1)
    }

    /// The server's `index`th segment, and its acknowledgement.
    fn segment(&mut self, Routes { c2s, s2c }: Routes, index: u32) -> &mut Self {
        self.server(s2c, ACK, 1 + 100 * index, 1, 100).client(c2s, ACK, 1, 101 + 100 * index)
    }

    /// That segment is sent from `second` on, gets as far as `route` goes, and is never acknowledged.
    fn stall(&mut self, second: u32, route: Route, index: u32) {
        for retry_s in RETRIES_S {
            self.at(second + retry_s).server(route, ACK, 1 + 100 * index, 1, 100);
        }
    }
}

impl Captures {
    /// Every tap has a packet every second, so that its feed is not taken to be missing.
    fn new() -> Captures {
        let mut captures = Captures::default();
        for second in 0..END_S {
            for tap in &TAPS {
                captures.flow(second, ([10, 9, 9, 9], 9)).client(std::slice::from_ref(tap), SYN, 0, 0);
            }
        }
        captures
    }

    fn flow(&mut self, second: u32, server: Address) -> Flow<'_> {
        self.clients += 1;
        let mut flow =
            Flow { ends: [([10, 1, 0, 1], 10_000 + self.clients), server], captures: self, now_us: 0 };
        flow.at(second);
        flow
    }

    /// A short connection in each of the seconds.
    fn requests(&mut self, seconds: Range<u32>, routes: Routes) -> &mut Self {
        for second in seconds {
            let mut flow = self.flow(second, SERVER);
            flow.handshake(routes).segment(routes, 0).server(routes.s2c, FIN | ACK, 101, 1, 0);
            flow.client(routes.c2s, FIN | ACK, 1, 102).server(routes.s2c, ACK, 102, 2, 0);
        }
        self
    }

    /// In each of the seconds, a handshake whose packets get only as far as `routes` go.
    fn attempts(&mut self, seconds: Range<u32>, server: Address, routes: Routes) -> &mut Self {
        for second in seconds {
            let mut flow = self.flow(second, server);
            for retry_s in &RETRIES_S[..4] {
                flow.at(second + retry_s).client(routes.c2s, SYN, 0, 0).server(
                    routes.s2c,
                    SYN | ACK,
                    0,
                    1,
                    0,
                );
            }
        }
        self
    }

    /// One connection with a segment in each of the seconds.
    fn transfer(&mut self, seconds: Range<u32>, routes: Routes) -> Flow<'_> {
        let mut flow = self.flow(seconds.start, SERVER);
        flow.handshake(routes);
        seconds.zip(0..).for_each(|(second, index)| _ = flow.at(second + 1).segment(routes, index));
        flow
    }

    fn analyze(&mut self) -> TempDir {
        let dir = TempDir::new().unwrap();
        for (tap, packets) in &mut self.packets {
            packets.sort();
            let mut bytes = PCAP_HEADER.map(u32::to_le_bytes).concat();
            for (time_us, packet) in packets {
                let len = u16::from_be_bytes([packet[2], packet[3]]).into();
                let head = [START_S + (*time_us / 1_000_000) as u32, (*time_us % 1_000_000) as u32, 40, len];
                bytes.extend(head.map(u32::to_le_bytes).as_flattened().iter().chain(&*packet));
                if self.cut.is_some_and(|cut| cut.0 == *tap && cut.1 <= *time_us) {
                    bytes.pop();
                    break;
                }
            }
            std::fs::write(dir.path().join(format!("{tap}.pcap")), bytes).unwrap();
        }
        let files = TAPS.map(|tap| format!("{tap}.pcap"));
        let job = Job::start(crosstap("analyze --out sink").args(files).current_dir(&dir));
        _ = if self.cut.is_some() { job.fails() } else { job.succeeds() };
        dir
    }

    fn dead_links(&mut self) -> Vec<String> {
        dead_links(&self.analyze(), "")
    }
}

/// As "a>b 01:35-02:10", in minutes and seconds.
fn dead_links(dir: &TempDir, options: &str) -> Vec<String> {
    let describe = |row: &Row| {
        let [since, until] = ["dead_since", "dead_until"].map(|column| row[column].get(14..19).unwrap_or(""));
        (!since.is_empty())
            .then(|| format!("{}>{} {since}-{until}", row["upstream_tap"], row["downstream_tap"]))
    };
    report(&dir.path().join("sink"), &format!("loss --by link {options}"))
        .iter()
        .filter_map(describe)
        .collect()
}

const NONE: [&str; 0] = [];

#[test]
fn a_link_that_dies_under_one_transfer_is_named_in_every_minute_since() {
    let mut captures = Captures::new();
    captures.transfer(30..94, BACK).stall(95, &["a"], 64);
    let dir = captures.analyze();
    assert_eq!(dead_links(&dir, ""), ["a>b 01:35-"]);
    assert_eq!(dead_links(&dir, "--from 2027-01-15T08:03:00Z"), ["a>b 01:35-"]);
    assert_eq!(dead_links(&dir, "--to 2027-01-15T08:01:00Z"), NONE);
    assert_eq!(dead_links(&dir, "--tap other"), NONE);
    let sink = dir.path().join("sink");
    let by_minute: Vec<_> =
        report(&sink, "loss --by minute").iter().map(|row| row["dead_links"].clone()).collect();
    assert_eq!(by_minute, ["", "a>b", "a>b", "a>b"]);
    let text = succeed(crosstap("report handshakes").arg(&sink));
    assert!(
        text.contains("Link a>b is dead: it has dropped everything since 2027-01-15T08:01:35Z."),
        "{text}"
    );
}

#[test]
fn new_handshakes_show_a_dead_link_in_either_direction_until_it_works_again() {
    for (routes, cut) in [(OUT, Routes { c2s: &["a"], s2c: &[] }), (BACK, Routes { s2c: &["a"], ..BACK })] {
        let mut captures = Captures::new();
        captures.requests(30..95, routes).attempts(95..140, SERVER, cut).requests(150..200, routes);
        assert_eq!(captures.dead_links(), ["a>b 01:35-02:30"]);
    }
}

#[test]
fn a_link_that_dies_just_before_a_booking_line_is_dead_since_then() {
    let mut captures = Captures::new();
    captures.requests(30..98, BACK).attempts(98..140, SERVER, Routes { s2c: &["a"], ..BACK });
    assert_eq!(captures.dead_links(), ["a>b 01:38-"]);
}

#[test]
fn of_three_taps_in_series_the_link_at_which_handshakes_stop_is_named() {
    for (reached, dead) in [(&["a"][..], "a>b 01:35-"), (&["a", "b"], "b>c 01:35-")] {
        let mut captures = Captures::new();
        captures.requests(30..95, Routes { s2c: &["a", "b", "c"], ..BACK });
        assert_eq!(captures.attempts(95..140, SERVER, Routes { s2c: reached, ..BACK }).dead_links(), [dead]);
    }
}

#[test]
fn a_dead_spell_ends_when_the_traffic_takes_another_route() {
    let mut captures = Captures::new();
    let without_b = Routes { s2c: &["a"], ..BACK };
    captures.requests(30..95, BACK).attempts(95..120, SERVER, without_b).requests(130..200, without_b);
    assert_eq!(captures.dead_links(), ["a>b 01:35-02:10"]);
}

#[test]
fn answers_that_never_arrive_name_their_last_tap_if_no_link_is_known() {
    let mut captures = Captures::new();
    assert_eq!(
        captures.attempts(95..140, SERVER, Routes { s2c: &["a"], ..BACK }).dead_links(),
        ["a> 01:35-"]
    );
    captures.transfer(30..200, Routes { s2c: &["a"], ..BACK });
    assert_eq!(captures.dead_links(), NONE);
}

#[test]
fn a_link_whose_traffic_stops_is_not_dead_although_scans_go_unanswered() {
    let (mut captures, unanswered) = (Captures::new(), Routes { c2s: &["a"], s2c: &[] });
    captures.requests(30..95, OUT).attempts(60..200, ([10, 0, 0, 2], 443), unanswered);
    assert_eq!(captures.attempts(60..200, (SERVER.0, 23), unanswered).dead_links(), NONE);
}

#[test]
fn two_failed_handshakes_do_not_make_a_quiet_link_dead() {
    let mut captures = Captures::new();
    assert_eq!(
        captures
            .requests(30..95, OUT)
            .attempts(100..102, SERVER, Routes { c2s: &["a"], s2c: &[] })
            .dead_links(),
        NONE
    );
}

#[test]
fn handshakes_that_failed_while_a_link_worked_do_not_make_it_dead_when_it_is_quiet() {
    let mut captures = Captures::new();
    captures.attempts(10..200, SERVER, Routes { c2s: &["a"], s2c: &[] });
    assert_eq!(captures.requests(40..45, OUT).requests(100..105, OUT).dead_links(), NONE);
    captures.transfer(110..124, BACK).stall(125, &["a"], 14);
    assert_eq!(captures.dead_links(), ["a>b 02:05-"]);
}

#[test]
fn a_link_that_dies_again_is_named_again() {
    let (mut captures, cut) = (Captures::new(), Routes { c2s: &["a"], s2c: &[] });
    captures.requests(30..95, OUT).attempts(95..110, SERVER, cut);
    assert_eq!(captures.requests(120..125, OUT).attempts(125..140, SERVER, cut).dead_links(), ["a>b 02:05-"]);
}

#[test]
fn a_link_that_is_dead_one_way_is_named_although_handshakes_cross_it_the_other_way() {
    let (mut captures, routes) = (Captures::new(), Routes { c2s: &["b", "a"], s2c: &["a", "b"] });
    captures.requests(30..95, routes).attempts(95..140, SERVER, Routes { s2c: &["a"], ..routes });
    assert_eq!(captures.dead_links(), ["a>b 01:35-"]);
}

#[test]
fn a_server_that_dies_behind_a_link_does_not_make_it_dead() {
    let mut captures = Captures::new();
    assert_eq!(
        captures.requests(30..95, OUT).attempts(95..140, SERVER, Routes { s2c: &[], ..OUT }).dead_links(),
        NONE
    );
}

#[test]
fn one_stalled_connection_does_not_make_a_link_dead_that_another_crosses() {
    let mut captures = Captures::new();
    captures.transfer(30..94, BACK).stall(95, &["a"], 64);
    captures.transfer(30..200, BACK);
    assert_eq!(captures.dead_links(), NONE);
}

/// A dark mirror looks the same.
#[test]
fn a_link_that_the_route_has_left_is_not_dead_although_a_receiver_has_gone() {
    let without_b = Routes { s2c: &["a"], ..BACK };
    for has_new_connections in [false, true] {
        let mut captures = Captures::new();
        captures.transfer(30..90, BACK).stall(100, &["a"], 60);
        if has_new_connections {
            captures.requests(30..95, BACK).requests(95..200, without_b);
        } else {
            let mut flow = captures.transfer(30..94, BACK);
            (95..200).zip(64..).for_each(|(second, index)| _ = flow.at(second).segment(without_b, index));
        }
        assert_eq!(captures.dead_links(), NONE);
    }
}

#[test]
fn nothing_is_said_of_a_link_whose_far_tap_is_missing() {
    let mut captures = Captures::new();
    captures.transfer(30..94, BACK).stall(95, &["a"], 64);
    captures.requests(30..95, OUT).attempts(95..140, SERVER, Routes { c2s: &["a"], s2c: &[] });
    assert_eq!(captures.dead_links(), ["a>b 01:35-"]);
    captures.cut = Some(("b", 95_000_000));
    assert_eq!(captures.dead_links(), NONE);
}

#[test]
fn each_link_of_a_series_has_its_packets_and_its_loss_in_their_minute() {
    let (mut captures, routes) = (Captures::new(), Routes { s2c: &["a", "b", "c"], ..BACK });
    let mut flow = captures.transfer(30..70, routes);
    for (second, index) in (71..170).zip(40..) {
        flow.at(second);
        if (71..76).contains(&second) || second == 130 {
            flow.server(if second == 130 { &["a"] } else { &["a", "b"] }, ACK, 1 + 100 * index, 1, 100)
                .now_us += 700_000;
        }
        flow.segment(routes, index);
    }
    let sink = captures.analyze();
    let by_minute = |link: &str| {
        let rows = report(&sink.path().join("sink"), &format!("loss --link {link} --by minute"));
        let cells = |row: &Row| format!("{}/{}", row["lost_between_taps"], row["packets"]);
        rows.iter().filter(|row| !row["packets"].is_empty()).map(cells).collect::<Vec<_>>()
    };
    assert_eq!(by_minute("a>b"), ["0/30", "0/65", "1/51"]);
    assert_eq!(by_minute("b>c"), ["0/30", "5/65", "0/50"]);
}
