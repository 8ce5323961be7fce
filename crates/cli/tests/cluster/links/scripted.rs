//! Which links are blamed and which are not, from written captures through `analyze` to the report.

use std::collections::BTreeMap;
use std::ops::Range;

use crosstap_timing::{CaptureTime, MILLISECOND, Micros, SECOND, SignedMicros};
use tempfile::TempDir;

use super::network::{EXTRA_DELAY, Fault, Load};
use super::{ROUTES, Row, is_slow, report};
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
/// An empty name is a hop whose tap shows nothing.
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
/// In place of `BACK`: a route through another tap, and one that no second tap sees.
const DETOURS: [Routes; 2] = [Routes { s2c: &["a", "c"], ..BACK }, Routes { s2c: &["a"], ..BACK }];

#[derive(Default)]
struct Captures {
    /// By tap: each packet with its time from the start.
    packets: BTreeMap<&'static str, Vec<(CaptureTime, Vec<u8>)>>,
    /// This tap's file is cut short at this time.
    cut: Option<(&'static str, CaptureTime)>,
    /// The rotated file with these seconds is missing.
    gap_of_b: Range<u64>,
    /// The taps are on one switch, and b's clock is ahead by this.
    switched_offset: Option<SignedMicros>,
    /// From one tap to the next, if not 2 ms.
    hop: Option<Micros>,
    /// From this time on, packets take longer to reach b.
    slow_from: Option<CaptureTime>,
    has_one_client: bool,
    /// Packets have TCP timestamps, and each client's clock is this many hours ahead of the one before.
    clock_step_hours: Option<u32>,
    clients: u16,
    ip_id: u16,
}

/// One connection, whose initial sequence numbers are both zero.
struct Flow<'a> {
    captures: &'a mut Captures,
    ends: [Address; 2],
    /// Where both ends' timestamps begin.
    clock_ms: Option<u32>,
    now: CaptureTime,
}

impl Flow<'_> {
    fn at(&mut self, second: u32) -> &mut Self {
        self.now = CaptureTime::from_secs(second.into()) + 100 * MILLISECOND;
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
        let sent_ms = self.now.since_zero().as_millis() as u32;
        for (tap, hops) in route.iter().zip(0..).filter(|(tap, _)| !tap.is_empty()) {
            let timestamp = self.clock_ms.map(|ms| [0x0101_080a, ms + sent_ms, 0].map(u32::to_be_bytes));
            let options = timestamp.as_ref().map_or(&[][..], |words| words.as_flattened());
            let sizes =
                [0x4500, 40 + options.len() as u16 + len, self.captures.ip_id, 0].map(u16::to_be_bytes);
            let (ports, numbers) = ([from.1, to.1].map(u16::to_be_bytes), numbers.map(u32::to_be_bytes));
            let ttl = if self.captures.switched_offset.is_some() { 60 } else { 60 - hops };
            let ip = [sizes.as_flattened(), &[ttl, 6, 0, 0], &from.0, &to.0].concat();
            let rest = [0x50 + 4 * options.len() as u8, flags, 1, 0, 0, 0, 0, 0];
            let tcp = [ports.as_flattened(), numbers.as_flattened(), &rest, options].concat();
            let is_slow =
                *tap == "b" && self.captures.slow_from.is_some_and(|from_time| self.now >= from_time);
            self.now += self.captures.hop.unwrap_or(2 * MILLISECOND)
                + if is_slow { Micros::from_duration(EXTRA_DELAY) } else { Micros::ZERO };
            let offset = self.captures.switched_offset.filter(|_| *tap == "b").unwrap_or_default();
            let time = self.now.saturating_add_signed(offset);
            self.captures.packets.entry(tap).or_default().push((time, [ip, tcp].concat()));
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

    /// A segment in each of the seconds, from the `first`th on.
    fn segments(&mut self, seconds: Range<u32>, routes: Routes, first: u32) -> &mut Self {
        seconds.zip(first..).for_each(|(second, index)| _ = self.at(second).segment(routes, index));
        self
    }

    /// Four segments from that one on are sent at the start of `seconds`, get as far as `route` goes, and are not
    /// acknowledged. The first is retried until their end.
    fn stall(&mut self, seconds: Range<u32>, route: Route, index: u32) -> &mut Self {
        self.at(seconds.start);
        (index..index + 4).for_each(|index| _ = self.server(route, ACK, 1 + 100 * index, 1, 100));
        self.retry(
            RETRIES_S[1..].iter().map(|s| seconds.start + s).filter(|&s| s < seconds.end),
            route,
            index,
        )
    }

    fn retry(&mut self, seconds: impl IntoIterator<Item = u32>, route: Route, index: u32) -> &mut Self {
        seconds
            .into_iter()
            .for_each(|second| _ = self.at(second).server(route, ACK, 1 + 100 * index, 1, 100));
        self
    }

    /// The four segments of a stall get through at `second`, and the transfer goes on for 20 s.
    fn recover(&mut self, second: u32, routes: Routes, index: u32) -> &mut Self {
        self.at(second);
        (index..index + 4).for_each(|index| _ = self.segment(routes, index));
        self.segments(second + 1..second + 21, routes, index + 4)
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
        let [high, low] = if self.has_one_client { [0, 1] } else { self.clients.to_be_bytes() };
        let mut flow = Flow {
            ends: [([10, 1, high, low], 10_000 + self.clients), server],
            clock_ms: self.clock_step_hours.map(|hours| u32::from(self.clients % 256) * hours * 3_600_000),
            captures: self,
            now: CaptureTime::ZERO,
        };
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
        flow.handshake(routes).segments(seconds.start + 1..seconds.end + 1, routes, 0);
        flow
    }

    /// Three transfers, each of which `goes_on` after its 64th segment, at 01:34.
    fn transfers(&mut self, routes: Routes, goes_on: impl Fn(&mut Flow)) -> &mut Self {
        (0..3).for_each(|_| goes_on(&mut self.transfer(30..94, routes)));
        self
    }

    fn analyze(&mut self) -> TempDir {
        let dir = TempDir::new().unwrap();
        let mut files = BTreeMap::<_, Vec<_>>::new();
        for (&tap, packets) in &self.packets {
            for packet in packets {
                let name = match packet.0.since_zero().as_secs() {
                    _ if tap != "b" || self.gap_of_b.is_empty() => format!("{tap}.pcap"),
                    second if second < self.gap_of_b.start => "b_00001_20270115080000.pcap".into(),
                    second if second >= self.gap_of_b.end => "b_00003_20270115080100.pcap".into(),
                    _ => continue,
                };
                files.entry((name, tap)).or_default().push(packet);
            }
        }
        for ((name, tap), packets) in &mut files {
            packets.sort();
            let mut bytes = PCAP_HEADER.map(u32::to_le_bytes).concat();
            for (time, packet) in packets {
                let len = u16::from_be_bytes([packet[2], packet[3]]).into();
                let head = [
                    START_S + time.since_zero().as_secs() as u32,
                    (time.since_zero() % SECOND).as_narrow(),
                    packet.len() as u32,
                    len,
                ];
                bytes.extend(head.map(u32::to_le_bytes).as_flattened().iter().chain(packet));
                if self.cut.is_some_and(|cut| cut.0 == *tap && cut.1 <= *time) {
                    bytes.pop();
                    break;
                }
            }
            std::fs::write(dir.path().join(name), bytes).unwrap();
        }
        let files = files.keys().map(|(name, _)| name);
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

/// As "a>b 12", for each link in a report, with that column.
fn links(dir: &TempDir, kind: &str, column: &str) -> Vec<String> {
    let describe = |row: &Row| format!("{}>{} {}", row["upstream_tap"], row["downstream_tap"], row[column]);
    let mut links: Vec<_> =
        report(&dir.path().join("sink"), &format!("{kind} --by link")).iter().map(describe).collect();
    links.sort();
    links
}

fn losses(dir: &TempDir) -> Vec<String> {
    links(dir, "loss", "lost_between_taps")
}

fn by_minute(dir: &TempDir, options: &str, column: &str) -> Vec<String> {
    let rows = report(&dir.path().join("sink"), &format!("loss --by minute {options}"));
    rows.iter().map(|row| row[column].clone()).collect()
}

const NONE: [&str; 0] = [];

#[test]
fn a_link_on_which_three_transfers_stop_is_named_in_every_minute_since() {
    let dir = Captures::new().transfers(BACK, |flow| _ = flow.stall(95..END_S, &["a"], 64)).analyze();
    assert_eq!(dead_links(&dir, ""), ["a>b 01:35-"]);
    assert_eq!(dead_links(&dir, "--from 2027-01-15T08:03:00Z"), ["a>b 01:35-"]);
    assert_eq!(dead_links(&dir, "--to 2027-01-15T08:01:00Z"), NONE);
    assert_eq!(dead_links(&dir, "--tap other"), NONE);
    assert_eq!(by_minute(&dir, "", "dead_links"), ["", "a>b", "a>b", "a>b"]);
    let text = succeed(crosstap("report handshakes").arg(dir.path().join("sink")));
    assert!(
        text.contains("Link a>b is dead: it has dropped everything since 2027-01-15T08:01:35Z."),
        "{text}"
    );
}

#[test]
fn a_deleted_summary_hides_no_later_death_and_one_that_it_may_hide_is_noted() {
    for (minute, dead) in [("00", &["a>b 01:35-"][..]), ("01", &[])] {
        let mut captures = Captures::new();
        captures.transfers(BACK, |flow| _ = flow.stall(95..127, &["a"], 64).retry(127..200, &["a"], 64));
        let dir = captures.analyze();
        let sink = dir.path().join("sink");
        std::fs::remove_dir_all(sink.join("summaries/2027-01-15/08").join(minute)).unwrap();
        assert_eq!(dead_links(&dir, "--from 2027-01-15T08:02:00Z"), dead);
        let text = succeed(crosstap("report loss --by link --from 2027-01-15T08:02:00Z").arg(&sink));
        assert!(text.contains(&format!("The summaries of 2027-01-15 08:{minute} are not whole")), "{text}");
        assert_eq!(text.contains("Link a>b may have died by 2027-01-15T08:02:"), dead.is_empty(), "{text}");
        let rows = report(&sink, "loss --by link --from 2027-01-15T08:02:00Z");
        assert_eq!(rows[0]["lost_pct"].is_empty(), dead.is_empty());

        // Without the record files, nothing shows that the summary is gone.
        std::fs::remove_dir_all(sink.join("connections")).unwrap();
        let text = succeed(crosstap("report loss --by link").arg(&sink));
        assert!(
            text.contains(if dead.is_empty() { "Link a>b may have died" } else { "Link a>b is dead" }),
            "{text}"
        );
    }
}

#[test]
fn a_links_rate_of_loss_is_of_its_segments_however_many_bare_acks_cross_it() {
    for acks in [0, 1, 40] {
        let (mut captures, mut uploaded) = (Captures::new(), 1);
        let mut flow = captures.flow(30, SERVER);
        flow.handshake(BACK);
        for index in 0..99 {
            flow.at(31 + index);
            if index == 50 {
                flow.server(&["a"], ACK, 1 + 100 * index, uploaded, 100).now += 300 * MILLISECOND;
            }
            flow.server(BACK.s2c, ACK, 1 + 100 * index, uploaded, 100).client(
                BACK.c2s,
                ACK,
                uploaded,
                101 + 100 * index,
            );
            for _ in 0..acks {
                flow.send(flow.ends, BACK.c2s, ACK, [uploaded, 101 + 100 * index], 100);
                uploaded += 100;
                flow.server(BACK.s2c, ACK, 101 + 100 * index, uploaded, 0);
            }
        }
        let rows = report(&captures.analyze().path().join("sink"), "loss --by link");
        let figures =
            ["packets", "segments", "lost_pct"].map(|column| rows[0][column].parse::<f64>().unwrap());
        assert_eq!(figures, [f64::from(101 + 99 * acks), 100.0, 1.0]);
    }
}

#[test]
fn what_one_mirror_in_a_series_drops_is_its_own_loss_in_that_minute() {
    let (mut captures, all) = (Captures::new(), Routes { s2c: &["a", "b", "c"], ..BACK });
    let mut flow = captures.transfer(30..50, all);
    for index in 20..120 {
        let s2c: Route = match index {
            40 => &["b", "c"],
            50 | 60 | 70 => &["a", "c"],
            _ => all.s2c,
        };
        flow.at(31 + index).segment(Routes { s2c, ..all }, index);
    }
    let dir = captures.analyze();
    let missed = |range| {
        let rows = report(&dir.path().join("sink"), &format!("taps {range}"));
        Vec::from_iter(rows.iter().map(|row| row["missed_bytes"].clone()))
    };
    assert_eq!(missed(""), ["100", "300", "0", "0"]);
    assert_eq!(missed("--from 2027-01-15T08:01 --to 2027-01-15T08:02"), missed(""));
    assert_eq!(losses(&dir), NONE);
}

#[test]
fn stalls_that_are_few_or_apart_or_of_one_receiver_are_loss_and_no_death() {
    for (starts, has_one_client) in
        [(&[95][..], false), (&[95, 95], false), (&[95, 110, 125], false), (&[95; 3], true)]
    {
        let mut captures = Captures { has_one_client, ..Captures::new() };
        for &start in starts {
            captures.transfer(30..94, BACK).stall(start..END_S, &["a"], 64);
        }
        let dir = captures.analyze();
        assert_eq!(losses(&dir), [format!("a>b {}", 5 * starts.len())], "{starts:?}");
        assert_eq!(dead_links(&dir, ""), NONE, "{starts:?}");
    }
}

#[test]
fn a_link_is_dead_under_subscribers_who_share_an_address_and_not_under_one_host() {
    let dead = &["a>b 01:35-"][..];
    for (clock_step_hours, servers, reached, expected) in [
        (Some(1), [1, 1, 1], &["a"][..], dead),
        (Some(1), [1, 2, 3], &["a"], dead),
        (None, [1, 2, 3], &["a"], dead),
        (Some(0), [1, 2, 3], &["a"], &NONE),
        (Some(1), [1, 2, 3], BACK.s2c, &NONE),
    ] {
        let mut captures = Captures { has_one_client: true, clock_step_hours, ..Captures::new() };
        for server in servers {
            let mut flow = captures.flow(30, ([10, 0, 0, server], 443));
            flow.handshake(BACK).segments(31..95, BACK, 0).stall(95..END_S, reached, 64);
        }
        assert_eq!(captures.dead_links(), expected, "{clock_step_hours:?} {servers:?} {reached:?}");
    }
}

/// Three transfers stall after the last packet that tap b shows. Forty quiet connections then get a message each, or
/// got one just before that b's mirror dropped.
#[test]
fn single_messages_that_arrive_past_a_dark_tap_show_that_its_link_lives() {
    for (c2s, first_s, dead) in [
        (BACK.c2s, 96, &NONE[..]),
        (&[], 96, &NONE),
        (BACK.c2s, 91, &["a>b 01:35-"]),
        (&[], 91, &["a>b 01:35-"]),
    ] {
        let (mut captures, routes) = (Captures::new(), Routes { c2s, ..BACK });
        captures.transfers(routes, |flow| _ = flow.stall(95..END_S, &["a"], 64));
        for number in 0..40 {
            captures
                .transfer(60..64, routes)
                .at(first_s + number % 2)
                .segment(Routes { c2s, s2c: &["a"] }, 4);
        }
        captures
            .packets
            .get_mut("b")
            .unwrap()
            .retain(|(time, _)| !(95..155).contains(&time.since_zero().as_secs()));
        assert_eq!(captures.dead_links(), dead, "{c2s:?} {first_s}");
    }
}

/// At five segments a second b's vantage is retired in its gap, and at one it is not.
#[test]
fn a_transfer_through_a_short_gap_of_the_far_tap_shows_that_its_link_lives() {
    for (c2s, per_second) in [(BACK.c2s, 1), (BACK.c2s, 5), (&[], 1), (&[], 5)] {
        for start in [100, 101, 103, 107] {
            let (mut captures, routes) = (Captures::new(), Routes { c2s, ..BACK });
            for _ in 0..3 {
                captures.transfer(90..99, routes).stall(start..start + 1, &["a"], 9).retry(
                    start + 1..130,
                    &["a"],
                    9,
                );
            }
            let mut flow = captures.transfer(90..94, routes);
            for index in 0..40 * per_second {
                flow.at(95 + index / per_second).now += u64::from(index % per_second) * 150 * MILLISECOND;
                flow.segment(routes, 4 + index);
            }
            let gap = u64::from(start)..u64::from(start) + 6;
            captures
                .packets
                .get_mut("b")
                .unwrap()
                .retain(|(time, _)| !gap.contains(&time.since_zero().as_secs()));
            assert_eq!(captures.dead_links(), NONE, "{c2s:?} {per_second} {start}");
        }
    }
}

#[test]
fn a_short_blackout_is_a_dead_spell_whenever_it_begins() {
    for (start, routes) in (100..110).flat_map(|start| [BACK, DETOURS[0]].map(|routes| (start, routes))) {
        let mut captures = Captures::new();
        for _ in 0..3 {
            captures.transfer(start - 5..start - 1, BACK).stall(start..start + 6, &["a"], 4).recover(
                start + 7,
                routes,
                4,
            );
        }
        // It is silent throughout the blackout.
        captures.transfer(start - 5..start - 1, BACK).at(start + 8).segment(routes, 4);
        let (dead, since) = (captures.dead_links(), format!("a>b 01:{}-", start - 60));
        assert!(
            matches!(&dead[..], [spell] if spell.starts_with(&since) && *spell != since),
            "{start} {:?}: {dead:?}",
            routes.s2c
        );
    }
}

#[test]
fn stalls_beside_a_transfer_that_crosses_in_each_second_are_no_death() {
    let mut captures = Captures::new();
    captures.transfers(BACK, |flow| _ = flow.stall(95..END_S, &["a"], 64)).transfer(30..200, BACK);
    assert_eq!(captures.dead_links(), NONE);
}

#[test]
fn a_switched_link_does_not_take_the_packets_that_a_clock_offset_shows_as_going_its_way() {
    for (offset_ms, packets) in [(0, "a>b 51"), (3, "a>b ")] {
        let mut captures =
            Captures { switched_offset: Some(SignedMicros::from_millis(offset_ms)), ..Captures::new() };
        for routes in [BACK, Routes { s2c: &["b", "a"], ..BACK }] {
            (0..4).for_each(|_| _ = captures.transfer(30..39, routes));
        }
        captures.transfer(30..33, BACK).retry([34], &["a"], 3).segments(35..41, BACK, 3);
        assert_eq!(links(&captures.analyze(), "loss", "packets"), [packets]);
    }
}

/// The lossy transfer, whose way is known, is a microsecond slower than the fastest.
#[test]
fn a_switched_link_with_jitter_has_its_packets_unless_opposite_ones_are_among_them() {
    for (offset_us, has_opposite, packets) in [
        (0, false, "a>b 51"),
        (3_000, false, "a>b 51"),
        (-3_000, false, "a>b 51"),
        (0, true, "a>b 51"),
        (3_000, true, "a>b "),
        (-3_000, true, "a>b "),
    ] {
        let mut captures = Captures::new();
        for jitter_us in [0, 7, 30, 1] {
            captures.switched_offset = Some(SignedMicros::from_micros(offset_us + jitter_us));
            captures.transfer(30..39, BACK);
            if has_opposite {
                captures.transfer(30..39, Routes { s2c: &["b", "a"], ..BACK });
            }
        }
        captures.transfer(30..33, BACK).retry([34], &["a"], 3).segments(35..41, BACK, 3);
        assert_eq!(links(&captures.analyze(), "loss", "packets"), [packets], "{offset_us} {has_opposite}");
    }
}

#[test]
fn two_taps_that_only_time_each_others_answers_are_no_link_beside_a_guessed_one() {
    let mut captures = Captures { switched_offset: Some(SignedMicros::ZERO), ..Captures::new() };
    captures.requests(30..40, BACK).requests(30..40, Routes { c2s: &["b"], s2c: &["a"] });
    assert_eq!(links(&captures.analyze(), "rtt", "delay_min_us"), ["a>b 2000"]);
}

#[test]
fn a_link_that_dies_just_before_a_booking_line_is_dead_since_then() {
    let mut captures = Captures::new();
    captures.transfers(BACK, |flow| _ = flow.stall(98..END_S, &["a"], 64));
    assert_eq!(captures.dead_links(), ["a>b 01:38-"]);
}

#[test]
fn of_three_taps_in_series_the_link_at_which_transfers_stop_is_named() {
    for (reached, dead) in [(&["a"][..], "a>b 01:35-"), (&["a", "b"], "b>c 01:35-")] {
        let mut captures = Captures::new();
        captures.transfers(Routes { s2c: &["a", "b", "c"], ..BACK }, |flow| {
            _ = flow.stall(95..END_S, reached, 64)
        });
        assert_eq!(captures.dead_links(), [dead]);
    }
}

#[test]
fn a_link_that_is_dead_one_way_is_named_although_packets_cross_it_the_other_way() {
    let mut captures = Captures::new();
    captures.transfers(BACK, |flow| _ = flow.stall(95..END_S, &["a"], 64));
    captures.transfer(30..200, Routes { s2c: &["b", "a"], ..BACK });
    assert_eq!(captures.dead_links(), ["a>b 01:35-"]);
}

#[test]
fn a_link_that_dies_again_is_named_again() {
    let mut captures = Captures::new();
    captures.transfers(BACK, |flow| {
        flow.stall(95..120, &["a"], 64).recover(120, BACK, 64).stall(145..END_S, &["a"], 88);
    });
    let dir = captures.analyze();
    assert_eq!(dead_links(&dir, "--to 2027-01-15T08:02:00Z"), ["a>b 01:35-"]);
    assert_eq!(dead_links(&dir, ""), ["a>b 02:25-"]);
}

/// The later retry comes after a silence that ends the connection's first piece.
#[test]
fn after_a_failover_the_dead_link_keeps_its_spell_and_its_loss_and_the_backup_has_none() {
    for detour in DETOURS {
        for (second, spell) in [(120, "a>b 01:35-02:00"), (140, "a>b 01:35-02:20")] {
            let mut captures = Captures::new();
            captures.transfers(BACK, |flow| _ = flow.stall(95..120, &["a"], 64).recover(second, detour, 64));
            // Handshakes that fail on the dead link, and complete on the backup.
            for first in second - 3..second {
                let mut flow = captures.flow(first, SERVER);
                flow.client(BACK.c2s, SYN, 0, 0).server(&["a"], SYN | ACK, 0, 1, 0);
                flow.at(second).handshake(detour).segments(second + 1..second + 5, detour, 0);
            }
            let dir = captures.analyze();
            assert_eq!(dead_links(&dir, ""), [spell], "{:?}", detour.s2c);
            assert_eq!(losses(&dir), ["a>b 24"], "{:?} at {second}", detour.s2c);
        }
    }
}

#[test]
fn a_drain_among_dying_receivers_blames_no_link_and_makes_up_none() {
    for detour in DETOURS {
        for is_undone in [false, true] {
            let mut captures = Captures::new();
            captures.transfers(BACK, |flow| {
                flow.stall(95..97, BACK.s2c, 64).retry([98, 102, 110, 126, 158], detour.s2c, 64);
                if is_undone {
                    flow.retry([190], BACK.s2c, 64).recover(200, BACK, 64);
                }
            });
            let dir = captures.analyze();
            assert_eq!(losses(&dir), NONE, "{:?} {is_undone}", detour.s2c);
            let mut known = links(&dir, "rtt", "packets");
            known.retain(|link| !link.starts_with("a>"));
            assert_eq!(known, NONE);
        }
    }
}

#[test]
fn a_stalls_loss_is_in_the_minute_of_the_fault_and_not_in_that_of_the_repair() {
    for second in [125, 140] {
        let mut captures = Captures::new();
        captures.transfer(30..94, BACK).stall(95..120, &["a"], 64).recover(second, BACK, 64);
        let dir = captures.analyze();
        assert_eq!(by_minute(&dir, "--link a>b", "lost_between_taps")[..3], ["0", "8", "0"], "{second}");
        assert_eq!(by_minute(&dir, "", "lost_between_taps")[..3], ["0", "8", "0"], "{second}");
    }
}

#[test]
fn failed_handshakes_name_no_link() {
    for (routes, cut) in [(OUT, Routes { c2s: &["a"], s2c: &[] }), (BACK, Routes { s2c: &["a"], ..BACK })] {
        let mut captures = Captures::new();
        captures.requests(30..95, routes).attempts(95..140, SERVER, cut);
        assert_eq!(losses(&captures.analyze()), NONE);
    }
}

#[test]
fn stalled_connections_do_not_make_a_link_dead_that_another_crosses() {
    let mut captures = Captures::new();
    captures.transfers(BACK, |flow| _ = flow.stall(95..END_S, &["a"], 64)).transfer(30..200, BACK);
    assert_eq!(captures.dead_links(), NONE);
}

/// A dark mirror looks the same.
#[test]
fn a_link_that_the_route_has_left_is_not_dead_although_idle_receivers_have_gone() {
    let mut captures = Captures::new();
    captures.transfers(BACK, |flow| _ = flow.stall(105..END_S, &["a"], 64));
    captures.transfer(30..94, BACK).segments(95..200, DETOURS[1], 64);
    assert_eq!(captures.dead_links(), NONE);
}

#[test]
fn a_gap_of_the_far_tap_hides_neither_loss_nor_death_and_makes_up_neither() {
    let mut captures = Captures { cut: Some(("b", CaptureTime::from_secs(95))), ..Captures::new() };
    let dir = captures.transfers(BACK, |flow| _ = flow.stall(96..END_S, &["a"], 64)).analyze();
    assert_eq!((dead_links(&dir, ""), losses(&dir)), (vec!["a>b 01:36-".into()], vec!["a>b 15".into()]));

    let mut captures = Captures { cut: Some(("b", CaptureTime::from_secs(95))), ..Captures::new() };
    captures.transfers(BACK, |flow| _ = flow.segments(96..99, BACK, 64).stall(100..END_S, BACK.s2c, 67));
    assert_eq!(losses(&captures.analyze()), NONE);
}

/// The link takes 2 ms, so with these offsets the clocks put either direction or none in the wrong order.
#[test]
fn between_taps_with_equal_ttls_the_rate_does_not_depend_on_the_clocks() {
    for routes in [BACK, Routes { c2s: &["b", "a"], ..BACK }] {
        for offset in [0, -3, 3].map(SignedMicros::from_millis) {
            let mut captures = Captures { switched_offset: Some(offset), ..Captures::new() };
            (0..4).for_each(|_| _ = captures.transfer(30..39, routes));
            captures.transfer(30..33, routes).retry([34], &["a"], 3).segments(35..41, routes, 3);
            assert_eq!(
                links(&captures.analyze(), "loss", "packets"),
                ["a>b 51"],
                "{:?} {offset:?}",
                routes.c2s
            );
        }
    }
}

#[test]
fn each_link_of_a_series_has_its_packets_and_its_loss_in_their_minute() {
    let (mut captures, routes) = (Captures::new(), Routes { s2c: &["a", "b", "c"], ..BACK });
    let mut flow = captures.transfer(30..70, routes);
    for (second, index) in (71..170).zip(40..) {
        flow.at(second);
        if (71..76).contains(&second) || second == 130 {
            flow.server(if second == 130 { &["a"] } else { &["a", "b"] }, ACK, 1 + 100 * index, 1, 100)
                .now += 700 * MILLISECOND;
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

/// The routes of the test with real TCP, here with exact times. Their faults begin at 01:35, and last half a minute.
#[test]
fn of_all_routes_only_those_with_a_delay_are_slow() {
    let slow = ROUTES.iter().filter(|route| {
        let slow_from = (route.fault == Fault::Delay).then_some(CaptureTime::from_secs(95));
        let mut captures = Captures { slow_from, ..Captures::new() };
        let later = match route.fault {
            Fault::DarkMirror | Fault::Drain { to_backup: false } => DETOURS[1],
            Fault::Failover | Fault::Drain { to_backup: true } => DETOURS[0],
            _ => BACK,
        };
        let transfers = match route.load {
            Load::ShortConnections => 0,
            Load::OneTransfer => 1,
            Load::Mixed => 5,
        };
        for _ in 0..transfers {
            let mut flow = captures.transfer(80..94, BACK);
            match route.fault {
                Fault::Dead => flow.stall(95..127, &["a"], 14),
                Fault::Failover => flow.stall(95..109, &["a"], 14).recover(110, later, 14),
                Fault::Loss => flow.stall(95..96, &["a"], 14).recover(96, later, 14),
                _ => flow.segments(95..127, later, 14),
            };
        }
        if route.load != Load::OneTransfer {
            captures.requests(80..95, BACK);
            match route.fault {
                Fault::Dead | Fault::Failover => captures.attempts(95..109, SERVER, DETOURS[1]),
                _ => captures.requests(95..127, later),
            };
        }
        let rows = report(&captures.analyze().path().join("sink"), "rtt --by link");
        assert!(
            rows.iter().any(|row| row["downstream_tap"] == "b" && !row["delay_mean_us"].is_empty()),
            "{route:?}"
        );
        rows.iter().any(is_slow)
    });
    assert_eq!(Vec::from_iter(slow.map(|route| route.tap)), ["delay-long", "delay-short"]);
}

const THREE: Routes = Routes { c2s: &["c", "b", "a"], s2c: &["a", "b", "c"] };

#[test]
fn the_link_behind_a_dead_one_is_not_dead_when_that_is_repaired() {
    for repaired in [104, 110, 140] {
        let mut captures = Captures::new();
        captures.transfers(THREE, |flow| _ = flow.stall(95..103, &["a"], 64).recover(repaired, THREE, 64));
        let dir = captures.analyze();
        assert_eq!(dead_links(&dir, ""), [format!("a>b 01:35-{:02}:{:02}", repaired / 60, repaired % 60)]);
        assert_eq!(losses(&dir), ["a>b 21"]);
    }
}

#[test]
fn the_link_behind_a_dead_one_keeps_the_packets_that_came_before_the_stop() {
    let mut captures = Captures::new();
    captures.transfer(30..91, THREE).stall(92..127, &["a"], 61);
    assert_eq!(links(&captures.analyze(), "loss --link b>c", "segments"), ["b>c 61"]);
}

/// The last segment before a>b died, or its acknowledgement, was lost between b and c.
#[test]
fn a_link_that_lost_the_last_packet_is_not_dead_because_the_retries_stop_before_it() {
    for (data, ack) in [(&["a", "b"][..], &[][..]), (THREE.s2c, &["c"])] {
        let mut captures = Captures::new();
        captures.transfers(THREE, |flow| _ = flow.stall(95..127, &["a"], 64));
        captures.transfers(THREE, |flow| {
            flow.at(95).segment(Routes { s2c: data, c2s: ack }, 64).retry([96, 98, 102, 110], &["a"], 64);
        });
        let dead = captures.dead_links();
        assert!(dead.iter().all(|link| link.starts_with("a>b") || link.starts_with("b>a")), "{dead:?}");
        assert!(dead.iter().any(|link| link.starts_with("a>b")), "{dead:?}");
    }
}

#[test]
fn a_dead_link_is_named_although_a_tap_further_on_had_gone_dark() {
    let mut captures = Captures::new();
    for _ in 0..3 {
        let without_c = Routes { c2s: &["b", "a"], s2c: &["a", "b"] };
        captures.transfer(30..92, THREE).segments(93..95, without_c, 62).stall(95..127, &["a"], 64);
    }
    assert_eq!(captures.dead_links(), ["a>b 01:35-"]);
}

#[test]
fn a_link_stays_dead_when_a_tap_before_it_returns() {
    let mut captures = Captures::new();
    for _ in 0..3 {
        let mut flow = captures.transfer(30..60, THREE);
        flow.segments(61..95, Routes { c2s: &["c", "b"], s2c: &["", "b", "c"] }, 30);
        flow.stall(95..105, &["", "b"], 64).retry([110, 126, 158], &["a", "b"], 64).recover(190, THREE, 64);
    }
    let dir = captures.analyze();
    assert_eq!(dead_links(&dir, ""), ["b>c 01:35-03:10"]);
    assert_eq!(losses(&dir), ["b>c 30"]);
    assert_eq!(links(&dir, "rtt", "missing_taps"), ["a>b ", "b>a ", "b>c ", "c>b "]);
}

/// Three connections have paused when b's feed fails, and stall while it is away.
#[test]
fn a_stall_in_a_gap_of_the_middle_tap_names_only_the_link_that_later_retries_show() {
    for (reached, dead) in [(&["a", "b"][..], "b>c"), (&["a"], "a>b")] {
        // In the last, the connections fall dormant before the tap is back.
        for (gap, is_shown) in [(92..104, true), (92..200, false), (92..165, false)] {
            let mut captures = Captures::new();
            for _ in 0..3 {
                let mut flow = captures.transfer(30..88, THREE);
                flow.stall(96..END_S, reached, 58).retry(if is_shown { 128..140 } else { 0..0 }, reached, 58);
                flow.recover(170, THREE, 58);
            }
            captures.gap_of_b = gap.clone();
            let dir = captures.analyze();
            let (named, lossy) = (dead_links(&dir, ""), losses(&dir));
            let is_right = named.iter().chain(&lossy).all(|link| link.starts_with(dead));
            assert!(is_right && named.len() == usize::from(is_shown), "{dead} {gap:?}: {named:?} {lossy:?}");
            assert!(!is_shown || dead != "a>b" || lossy == ["a>b 63"], "{lossy:?}");
        }
    }
}

/// Only connections that began without b have crossed from a to c, and they never come back.
#[test]
fn a_link_that_spans_a_missing_tap_is_dead_only_until_traffic_passes_that_tap() {
    for (later, expected) in [(150..170, "a>c 01:35-02:30"), (0..0, "a>c 01:35-")] {
        let mut captures = Captures::new();
        for _ in 0..3 {
            captures.transfer(62..94, THREE).stall(95..130, &["a"], 32);
        }
        captures.requests(later, THREE).gap_of_b = 60..140;
        assert_eq!(captures.dead_links(), [expected]);
    }
}

#[test]
fn a_link_that_dies_under_running_transfers_is_named_although_it_darkens_the_middle_tap() {
    let mut captures = Captures::new();
    captures.transfers(THREE, |flow| _ = flow.stall(95..127, &["a"], 64).recover(158, THREE, 64));
    captures.gap_of_b = 95..158;
    let dir = captures.analyze();
    assert_eq!((dead_links(&dir, ""), losses(&dir)), (vec!["a>b 01:35-02:38".into()], vec!["a>b 27".into()]));
}

#[test]
fn loss_among_taps_with_one_ttl_is_on_its_link_or_null_where_nothing_orders_them() {
    for (hop_us, c2s, expected) in [
        (50, THREE.c2s, &["b>c 24"][..]),
        (2, THREE.c2s, &["a>b ", "b>c "]),
        (2_000, BACK.c2s, &["a>b ", "b>c "]),
    ] {
        let (hop, routes) = (Some(Micros::from_micros(hop_us)), Routes { c2s, ..THREE });
        let mut captures = Captures { switched_offset: Some(SignedMicros::ZERO), hop, ..Captures::new() };
        captures.transfers(routes, |flow| _ = flow.stall(95..120, &["a", "b"], 64).recover(120, routes, 64));
        let dir = captures.analyze();
        assert_eq!(losses(&dir), expected, "{hop_us}");
        assert_eq!(
            by_minute(&dir, "", "lost_between_taps").iter().flat_map(|own| own.parse::<u32>()).sum::<u32>(),
            24
        );
    }
}

fn reroute_in_a_stall(retries: Range<u32>, moved_ms: u64) {
    let mut captures = Captures::new();
    let mut flow = captures.transfer(30..94, BACK);
    flow.stall(95..96, &["a"], 64).retry(retries, &["a"], 64).now = CaptureTime::from_millis(moved_ms);
    for index in 64..90 {
        flow.segment(Routes { s2c: &["c", "other"], ..BACK }, index).now += 300 * MILLISECOND;
    }
    assert_eq!(
        links(&captures.analyze(), "rtt", "missing_taps"),
        ["a>b ", "c>other "],
        "no packet crossed one"
    );
}

/// The route changes at the first retransmission, or at a later one that comes just before the connection is booked.
#[test]
fn a_reroute_during_a_stall_makes_no_link_of_an_old_tap_and_a_new_one() {
    reroute_in_a_stall(0..0, 95_200);
    reroute_in_a_stall(96..99, 99_500);
}

#[test]
fn a_reroute_that_begins_a_later_piece_makes_no_link_either() {
    reroute_in_a_stall(96..102, 139_500);
}

/// Tap a sees SYNs at these seconds. From the `answered`th on, tap b sees a SYN-ACK for each, and the last succeeds.
fn assert_no_pair_keeps_retries(seconds: &[u32], answered: usize) {
    let mut captures = Captures::new();
    let mut flow = captures.flow(0, SERVER);
    for (number, second) in seconds.iter().enumerate() {
        flow.at(61 + second).client(&["a"], SYN, 0, 0).server(
            if number < answered { &[] } else { &["b"] },
            SYN | ACK,
            0,
            1,
            0,
        );
    }
    flow.client(&["a"], ACK, 1, 1);
    let rows = report(&captures.analyze().path().join("sink"), "loss --by pair");
    assert!(rows.iter().all(|row| row["handshake_retries"] == "0"), "a pair keeps retries");
}

#[test]
fn a_handshake_that_succeeds_leaves_no_retries_with_the_taps_that_it_began_with() {
    assert_no_pair_keeps_retries(&[0, 1, 3, 7, 15], 4);
}

#[test]
fn nor_does_a_handshake_whose_taps_change_in_a_piece_between() {
    assert_no_pair_keeps_retries(&[0, 1, 3, 7, 15, 31, 63, 127], 6);
}
