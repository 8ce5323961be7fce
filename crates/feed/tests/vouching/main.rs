//! A tap vouches for no time in which it lacks a busy source's packets, and for all other time.
//!
//! It begins at frames, and tries every kind of source, fault and background on every path through the feed.

mod batches;
mod clocks;
mod counts;
mod frames;
mod movable;
mod records;
mod restarts;

use std::ops::Range;
use std::sync::Once;

use crosstap_feed::{FeedBuilder, ParsedAhead, Round};
use crosstap_packet::{Frame, FrameNotes, link_type, name_tunnel_ends};
use crosstap_slice::{Batch, Sharding};
use crosstap_timing::{CaptureTime, MILLISECOND, Micros};
use frames::*;

const STEP: Micros = Micros::from_millis(250);
const END_MS: u64 = 24_000;
/// The Ethernet addresses of a router on the mirrored link, and of the tap's host.
const ROUTER: u8 = 1;
const HOST: u8 = 7;
/// Where the tunnels end.
const HOSTS_END: [u8; 4] = [192, 0, 2, 99];

/// How the traffic comes, and from how many senders. The last sender is the one that fails.
const MIRRORS: [(&str, Wrap, u8); 11] = [
    ("port", PLAIN, 1),
    ("GRE", PLAIN_GRE, 1),
    ("VXLAN", VXLAN, 1),
    ("GTP-U", GTP_U, 1),
    ("ERSPAN II", ERSPAN_II, 1),
    ("two ERSPAN I", ERSPAN_I, 2),
    ("two ERSPAN II", ERSPAN_II, 2),
    ("two sessions", ERSPAN_SESSIONS, 2),
    ("two VXLAN", VXLAN, 2),
    ("two GRE", PLAIN_GRE, 2),
    ("two TZSP", TZSP, 2),
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Absent,
    Malformed,
    UnknownLink,
    /// No fault: the link carries only its routers' control frames.
    Drained,
}

/// What else the port shows, all the time.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Background {
    Nothing,
    HostsTcp,
    HostsUdp,
    Arp,
    /// One malformed packet in each second.
    Stranger,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Input {
    File,
    Pipe,
    Interface,
    /// An interface whose frames other threads have parsed.
    Stretches,
}

struct Captured {
    ms: u64,
    link_type: u16,
    data: Vec<u8>,
    is_hosts: bool,
}

impl Captured {
    fn frame(&self) -> Frame<'_> {
        Frame {
            time: at(self.ms),
            link_type: self.link_type,
            wire_len: self.data.len() as u32,
            data: &self.data,
        }
    }
}

fn at(ms: u64) -> CaptureTime {
    CaptureTime::from_secs(1_800_000_000) + ms * MILLISECOND
}

#[derive(Clone, Copy, Debug)]
struct Case {
    mirror: (&'static str, Wrap, u8),
    background: Background,
    input: Input,
}

impl Case {
    fn all() -> impl Iterator<Item = Case> {
        use Background::*;
        let inputs = [Input::File, Input::Pipe, Input::Interface, Input::Stretches];
        let cases = MIRRORS.map(|mirror| {
            [Nothing, HostsTcp, HostsUdp, Arp, Stranger]
                .map(|background| inputs.map(|input| Case { mirror, background, input }))
        });
        cases.into_iter().flatten().flatten().filter(|case| match case.background {
            // An interface leaves it out.
            HostsUdp => !case.knows_direction(),
            // An interface knows that it was received, so it is the mirrored link's.
            Arp => !case.knows_direction() || case.mirror.0 != "port",
            HostsTcp => case.knows_direction() || case.mirror.0 != "port",
            Nothing | Stranger => true,
        })
    }

    fn knows_direction(self) -> bool {
        matches!(self.input, Input::Interface | Input::Stretches)
    }

    fn capture(self, fault: Fault, faulty_ms: &Range<u64>) -> Vec<Captured> {
        self.capture_of(|_, number| segment(ROUTER, (number % 23) as u8), fault, faulty_ms)
    }

    /// Each sender has a frame every 20 ms, of which every tenth is UDP. `traffic` gives the others by sender and number.
    fn capture_of(
        self,
        traffic: impl Fn(u8, u32) -> Vec<u8>,
        fault: Fault,
        faulty_ms: &Range<u64>,
    ) -> Vec<Captured> {
        let ((_, wrap, senders), mut frames) = (self.mirror, Vec::new());
        for (ms, number) in (0..END_MS).step_by(20).zip(0..) {
            for sender in 1..=senders {
                let fault = (sender == senders && faulty_ms.contains(&ms)).then_some(fault);
                let mut data = traffic(sender, number);
                if fault == Some(Fault::Malformed) {
                    data[46] = 0;
                }
                if number % 10 == 9 || fault == Some(Fault::Drained) {
                    data = datagram(ROUTER, 3784);
                }
                let link_type = if fault == Some(Fault::UnknownLink) { 65 } else { link_type::ETHERNET };
                if fault != Some(Fault::Absent) {
                    frames.push(Captured {
                        ms,
                        link_type,
                        data: wrap(sender, number, &data),
                        is_hosts: false,
                    });
                }
            }
            let data = match self.background {
                Background::HostsTcp => segment(HOST, (number % 11) as u8),
                Background::HostsUdp => datagram(HOST, 514),
                Background::Arp => arp(),
                Background::Stranger if number % 50 == 7 => [&segment(ROUTER, 99)[..46], &[0; 8]].concat(),
                _ => continue,
            };
            let is_hosts = self.background == Background::HostsTcp && self.knows_direction();
            frames.push(Captured { ms: ms + 5, link_type: link_type::ETHERNET, data, is_hosts });
        }
        frames
    }

    fn feed(self) -> FeedBuilder {
        name_ends();
        let mut feed = FeedBuilder::new(Sharding::new([0; 16], 1), STEP);
        if self.knows_direction() {
            feed.trust_all_frames();
        }
        feed
    }

    /// Feeds this time in rounds, and takes each batch as soon as the feed lets it go.
    fn play(self, feed: &mut FeedBuilder, frames: &[Captured], span_ms: Range<u64>) -> Vec<Batch> {
        let mut batches = Vec::new();
        for from_ms in span_ms.step_by(100) {
            let [first, end] =
                [from_ms, from_ms + 100].map(|ms| frames.partition_point(|frame| frame.ms < ms));
            for run in frames[first..end].chunk_by(|one, next| !one.is_hosts && !next.is_hosts) {
                match self.input {
                    _ if run[0].is_hosts => {
                        let is_sent = run[0].data[26..].starts_with(&HOSTS_END);
                        push_noted(
                            feed,
                            &run[0].frame(),
                            FrameNotes { is_hosts: true, is_sent, ..FrameNotes::default() },
                        )
                    }
                    Input::Pipe => {
                        // This note changes nothing, but keeps a frame off the fast path.
                        let notes = FrameNotes {
                            stamp_bound_us: Some(std::num::NonZeroU16::MIN),
                            ..FrameNotes::default()
                        };
                        run.iter().for_each(|frame| push_noted(feed, &frame.frame(), notes))
                    }
                    Input::File | Input::Interface => {
                        feed.handle_round(Round::plain(run.iter().map(Captured::frame)))
                    }
                    Input::Stretches => push_stretches(feed, run),
                }
            }
            if self.input != Input::File {
                advance(feed, at(from_ms + 100));
            }
            batches.extend(std::iter::from_fn(|| feed.poll_batch()));
        }
        batches
    }

    fn batches(self, frames: &[Captured]) -> Vec<Batch> {
        let mut feed = self.feed();
        let mut batches = self.play(&mut feed, frames, 0..END_MS);
        batches.extend(feed.finish());
        assert_eq!(batches.iter().map(Batch::packets).sum::<u64>(), feed.counters().packets);
        batches
    }

    fn gaps(self, fault: Fault, faulty_ms: &Range<u64>) -> Vec<Range<CaptureTime>> {
        let batches = self.batches(&self.capture(fault, faulty_ms));
        let end = batches.last().unwrap().to;
        let lossy = batches.iter().filter(|batch| batch.lossy).map(|batch| batch.from..batch.to);
        lossy.chain(std::iter::once(end..CaptureTime::MAX)).collect()
    }

    /// The gaps hold the faulty time, and little else.
    fn assert_gaps(self, gaps: &[Range<CaptureTime>], faulty_ms: &Range<u64>, what: impl std::fmt::Debug) {
        for ms in (0..END_MS - 1000).step_by(20) {
            let is_gap = gaps.iter().any(|gap| gap.contains(&at(ms)));
            let is_near = !faulty_ms.is_empty()
                && (faulty_ms.start.saturating_sub(600)..faulty_ms.end + 600).contains(&ms);
            assert!(
                is_gap || !faulty_ms.contains(&ms),
                "it vouches for {ms} ms: {self:?}, {what:?} in {faulty_ms:?}"
            );
            assert!(is_near || !is_gap, "{ms} ms is a needless gap: {self:?}, {what:?} in {faulty_ms:?}");
        }
    }
}

fn push_stretches(feed: &mut FeedBuilder, frames: &[Captured]) {
    let (mut parsed, mut next) = (ParsedAhead::default(), 0);
    parsed.parse(frames.iter().map(|frame| Some(frame.frame())));
    for stretch in parsed.stretches() {
        feed.handle_round(Round::plain(frames[next..stretch.frames.start].iter().map(Captured::frame)));
        next = if feed.push_stretch(&parsed, stretch) { stretch.frames.end } else { stretch.frames.start };
    }
    feed.handle_round(Round::plain(frames[next..].iter().map(Captured::frame)));
}

/// Returns whether the tap is dark.
fn advance(feed: &mut FeedBuilder, time: CaptureTime) -> bool {
    feed.handle_round(Round::reaching(time));
    feed.is_dark()
}

fn push_noted(feed: &mut FeedBuilder, frame: &Frame, notes: FrameNotes) {
    feed.handle_round(Round::of(std::iter::once((*frame, notes))));
}

fn name_ends() {
    static NAMED: Once = Once::new();
    NAMED.call_once(|| name_tunnel_ends(vec!["192.0.2.0/24".parse().unwrap()]));
}

#[test]
fn the_time_that_a_busy_source_lacks_is_a_gap_from_its_start_to_its_end() {
    for case in Case::all() {
        for fault in [Fault::Absent, Fault::Malformed, Fault::UnknownLink] {
            for faulty_ms in [6100..9200, 5240..17_000, 8000..END_MS] {
                case.assert_gaps(&case.gaps(fault, &faulty_ms), &faulty_ms, fault);
            }
        }
    }
}

/// Captures in which the mirror is dead in this time, and which show something all the same.
fn with_false_returns(case: Case, faulty_ms: &Range<u64>) -> Vec<Vec<Captured>> {
    let beside = |data: &[u8], from_ms: u64, every_ms: usize| {
        let mut frames = case.capture(Fault::Absent, faulty_ms);
        let stray =
            |ms| Captured { ms, link_type: link_type::ETHERNET, data: data.to_vec(), is_hosts: false };
        frames.extend((from_ms..END_MS).step_by(every_ms).map(stray));
        frames.sort_by_key(|frame| frame.ms);
        frames
    };
    let lldp = [&[1, 0x80, 0xc2, 0, 0, 14][..], &[2; 6], &[0x88, 0xcc], &[0; 46]].concat();
    let hsrp = [&[1, 0, 0x5e, 0, 0, 2], &datagram(ROUTER, 1985)[6..]].concat();
    let late_ms = faulty_ms.start + 3500;
    let mut flapping = case.capture(Fault::Absent, &(0..0));
    flapping.retain(|frame| !faulty_ms.contains(&frame.ms) || (frame.ms - faulty_ms.start) % 4000 >= 3500);
    vec![
        beside(&lldp, late_ms, 30_000),
        beside(&lldp, 1, 1000),
        beside(&hsrp, 1, 10),
        beside(&datagram(ROUTER, 3784), late_ms, 100),
        beside(&segment(ROUTER, 1), late_ms, 500),
        flapping,
    ]
}

#[test]
fn stray_frames_and_short_returns_neither_hide_nor_end_darkness() {
    for case in Case::all().filter(|case| case.background == Background::Nothing) {
        let faulty_ms = 6000..20_000;
        for (number, frames) in with_false_returns(case, &faulty_ms).iter().enumerate() {
            let lossy = case.batches(frames).into_iter().filter(|batch| batch.lossy);
            case.assert_gaps(&Vec::from_iter(lossy.map(|batch| batch.from..batch.to)), &faulty_ms, number);
        }
    }
}

#[test]
fn a_sound_or_drained_source_has_no_gap() {
    for case in Case::all() {
        for drained_ms in [0..0, 6100..16_000] {
            case.assert_gaps(&case.gaps(Fault::Drained, &drained_ms), &(0..0), drained_ms);
        }
    }
}

#[test]
fn multicast_routing_hellos_show_a_drained_link_only_if_they_come_from_its_routers() {
    for case in Case::all().filter(|case| case.mirror.0 == "port" && case.background == Background::Nothing) {
        for (sender, faulty_ms) in [(ROUTER, 0..0), (ROUTER + 4, 6000..16_000)] {
            let (mut frames, data) = (
                case.capture(Fault::Absent, &(6000..16_000)),
                [&[1, 0, 0x5e, 0, 0, 2], &datagram(sender, 646)[6..]].concat(),
            );
            let hello =
                |ms| Captured { ms, link_type: link_type::ETHERNET, data: data.clone(), is_hosts: false };
            frames.extend((501..END_MS).step_by(1000).map(hello));
            frames.sort_by_key(|frame| frame.ms);
            let lossy = case.batches(&frames).into_iter().filter(|batch| batch.lossy);
            case.assert_gaps(&Vec::from_iter(lossy.map(|batch| batch.from..batch.to)), &faulty_ms, sender);
        }
    }
}

#[test]
fn a_tap_that_shows_only_its_hosts_traffic_is_dark_when_that_stops() {
    let case = Case { mirror: MIRRORS[0], background: Background::HostsTcp, input: Input::Interface };
    let (mut feed, mut frames) = (case.feed(), case.capture(Fault::Absent, &(0..END_MS)));
    frames.retain(|frame| frame.ms < 6000);
    case.play(&mut feed, &frames, 0..10_000);
    assert!(advance(&mut feed, at(10_000)));
}

#[test]
fn one_of_the_tunnels_that_cross_a_link_may_fall_silent() {
    let to_two_ends: Wrap = |sender, number, frame| {
        let mut wrapped = VXLAN(sender, number, frame);
        wrapped[33] += sender;
        wrapped
    };
    for mirror in [("VXLAN to two ends", to_two_ends, 2), ("two GTP-U", GTP_U, 2)] {
        for input in [Input::File, Input::Pipe, Input::Interface, Input::Stretches] {
            let case = Case { mirror, background: Background::Nothing, input };
            case.assert_gaps(&case.gaps(Fault::Absent, &(6000..END_MS)), &(0..0), Fault::Absent);
        }
    }
}

#[test]
fn a_stray_frame_to_another_address_ends_no_senders_watch() {
    for (stray_ms, input) in [(0, Input::File), (1000, Input::Interface), (5000, Input::Stretches)] {
        let case = Case { mirror: ("two VXLAN", VXLAN, 2), background: Background::Nothing, input };
        let mut frames = case.capture(Fault::Absent, &(8000..END_MS));
        frames.iter_mut().find(|frame| frame.ms == stray_ms).unwrap().data[33] += 1;
        let batches = case.play(&mut case.feed(), &frames, 0..END_MS);
        assert!(batches.iter().all(|batch| batch.lossy || batch.from < at(8000)), "{input:?}");
    }
}

#[test]
fn nor_do_stray_frames_to_many_addresses() {
    let case =
        Case { mirror: ("two VXLAN", VXLAN, 2), background: Background::Nothing, input: Input::Interface };
    let mut frames = case.capture(Fault::Absent, &(8000..END_MS));
    for (frame, stray) in frames.iter_mut().filter(|frame| frame.ms >= 3000).step_by(3).zip(1..=12) {
        frame.data[33] += stray;
    }
    let batches = case.play(&mut case.feed(), &frames, 0..END_MS);
    assert!(batches.iter().all(|batch| batch.lossy || batch.from < at(8000)));
}

/// Its numbers show the loss only when it is back, and the batches before that have left.
#[test]
fn the_lost_frames_of_a_mirror_that_is_not_busy_are_a_gap_from_their_start() {
    let case = Case {
        mirror: ("ERSPAN II", ERSPAN_II, 1),
        background: Background::Nothing,
        input: Input::Interface,
    };
    let frames = Vec::from_iter((0..6).chain(16..24).map(|second| Captured {
        ms: 1000 * u64::from(second),
        link_type: link_type::ETHERNET,
        data: ERSPAN_II(1, second, &segment(ROUTER, 1)),
        is_hosts: false,
    }));
    let batches = case.play(&mut case.feed(), &frames, 0..END_MS);
    let lossy = batches.iter().filter(|batch| batch.lossy).map(|batch| batch.from..batch.to);
    let gaps = Vec::from_iter(lossy.chain(batches.iter().filter_map(|batch| batch.earlier_gap.clone())));
    case.assert_gaps(&gaps, &(5000..16_001), Fault::Absent);
}

#[test]
fn a_mirror_that_fails_just_after_a_pause_of_its_traffic_is_dark() {
    let case = Case { mirror: MIRRORS[0], background: Background::Nothing, input: Input::Interface };
    let (mut feed, mut frames) = (case.feed(), case.capture(Fault::Absent, &(8000..END_MS)));
    frames.retain(|frame| ![3000..3100, 6500..7000].iter().any(|pause| pause.contains(&frame.ms)));
    case.play(&mut feed, &frames, 0..12_000);
    assert!(advance(&mut feed, at(12_000)), "its silence passes for a quiet link");
}

#[test]
fn the_hosts_connections_neither_make_the_port_busy_nor_go_unwatched_beside_it() {
    let case = Case { mirror: MIRRORS[0], background: Background::HostsTcp, input: Input::Interface };
    for (hosts_end_ms, is_dark) in [(END_MS, false), (8000, true)] {
        let (mut feed, mut frames) = (case.feed(), case.capture(Fault::Absent, &(5000..END_MS)));
        frames.iter_mut().filter(|frame| !frame.is_hosts).for_each(|frame| frame.data = segment(ROUTER, 1));
        frames.retain(|frame| frame.ms < hosts_end_ms);
        case.play(&mut feed, &frames, 0..12_000);
        assert_eq!(advance(&mut feed, at(12_000)), is_dark);
    }
}

#[test]
fn the_hosts_own_tunnel_neither_hides_nor_ends_a_gap_and_makes_none() {
    // The third peer sends no mirror, and the first does.
    for (mirror, peer) in
        [(MIRRORS[0], 3), (MIRRORS[2], 3), (MIRRORS[2], 1), (MIRRORS[8], 3), (MIRRORS[8], 2)]
    {
        for own_ms in [0..END_MS, 14_000..END_MS, 0..4000] {
            let (case, faulty_ms) =
                (Case { mirror, background: Background::Nothing, input: Input::Interface }, 8000..20_000);
            let mut frames = case.capture(Fault::Absent, &faulty_ms);
            frames.iter_mut().for_each(|frame| frame.is_hosts = mirror.0 != "port");
            for (ms, number) in own_ms.clone().step_by(10).zip(0..) {
                let mut inner =
                    if number % 8 == 7 { datagram(HOST, 514) } else { segment(HOST, (number % 11) as u8) };
                inner[26..34].rotate_left(4 * (number as usize % 2));
                let mut data = VXLAN(peer, number, &inner);
                data[26..34].rotate_left(4 * (1 - number as usize % 2));
                frames.push(Captured { ms, link_type: link_type::ETHERNET, data, is_hosts: true });
            }
            frames.sort_by_key(|frame| frame.ms);
            let batches = case.play(&mut case.feed(), &frames, 0..END_MS);
            let gaps =
                Vec::from_iter(batches.iter().filter(|batch| batch.lossy).map(|batch| batch.from..batch.to));
            case.assert_gaps(&gaps, &faulty_ms, (peer, own_ms));
        }
    }
}
