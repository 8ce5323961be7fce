//! One connection has one answer, wherever the taps stand, wherever it pauses and whichever sighting a mirror drops.
//!
//! Each story is laid at one tap, at one tap each way and at two in series, with every [`Stack`]. As it is, its counts must
//! be exact. With a pause, a drop or a clock offset, they must be the same, null or marked, and no link may lose what it did not.

use crosstap_packet::{Flags, Marks, Segment, Side, TapId};
use crosstap_record::{Direction, Handshake, Path, Record};

use crate::network::link_losses;
use crate::script::*;

/// In a story, this stands for the tap of a packet that is lost just behind its first one.
pub const LOST: TapId = 9;
const PAUSE_MS: f64 = 30_000.0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Layout {
    OneTap,
    Split,
    InSeries,
}

const LAYOUTS: [Layout; 3] = [Layout::OneTap, Layout::Split, Layout::InSeries];

struct Story {
    /// Each packet once, in order of time.
    packets: Vec<Sighting>,
    /// By side: its retransmissions, and the needless ones among them.
    resent: [[u32; 2]; 2],
}

/// A handshake, a request and an answer of two segments, until 100 ms. The client then stands at 1,100 and the server at 7,000.
pub fn opening() -> Vec<Sighting> {
    after_handshake([
        data(40.2, 0),
        ack(50.2, 1),
        server(51.0, "A", 5_000, 1_100, 1_000),
        server(51.2, "A", 6_000, 1_100, 1_000),
        client(81.2, "A", 1_100, 7_000, 0),
    ])
}

/// The server closes first.
fn closing(ms: f64, [client_next, server_next]: [u32; 2]) -> [Sighting; 3] {
    [
        server(ms, "FA", server_next, client_next, 0),
        client(ms + 30.0, "FA", client_next, server_next + 1, 0),
        server(ms + 40.0, "A", server_next + 1, client_next + 1, 0),
    ]
}

fn story(parts: &[&[Sighting]], resent: [[u32; 2]; 2]) -> Story {
    let mut packets = parts.concat();
    packets.sort_by_key(|own| own.segment.time);
    Story { packets, resent }
}

/// Each packet's sightings. Those from the `paused`th on come after a silence.
fn lay(story: &Story, layout: Layout, stack: Stack, paused: usize) -> Vec<Vec<Sighting>> {
    let (mut ids, mut stamps) = ([100, 7_000], [0; 2]);
    let show = |(index, packet): (usize, &Sighting)| {
        let packet = packet.later(if index < paused { 0.0 } else { PAUSE_MS });
        let at = packet.segment.sender as usize;
        (ids[at], stamps[at]) = (ids[at] + 1, (100_000.0 + packet.ms()) as u32);
        let sent = stack.dress(packet, ids[at], [stamps[at], stamps[1 - at]]);
        let (first, second) = ([A, B][at], [B, A][at]);
        match layout {
            Layout::OneTap => vec![sent.at(A)],
            Layout::InSeries if packet.tap != LOST => vec![sent.at(first), sent.routed(second, 0.3)],
            _ => vec![sent.at(first)],
        }
    };
    story.packets.iter().enumerate().map(show).collect()
}

/// What is wrong in the records of `sightings`. A count that is null or marked is wrong only if it `must_be_known`.
fn faults(story: &Story, sightings: &[Sighting], must_be_known: bool) -> Vec<String> {
    let (records, links) = link_losses(sightings);
    let is_excused = !must_be_known && records.iter().any(|record| !record.partial_reasons.is_empty());
    let mut faults = Vec::new();
    let mut compare = |name: String, found: Option<u32>, truth: u32| {
        if found != Some(truth) && !is_excused && (must_be_known || found.is_some()) {
            faults.push(format!("{name} is {found:?}, not {truth}"));
        }
    };
    let count = |is: fn(&&Record) -> bool| Some(records.iter().filter(is).count() as u32);
    compare("connections".into(), count(|record| record.resumed_from.is_none()), 1);
    compare("partial".into(), count(|record| !record.partial_reasons.is_empty()), 0);
    compare("slow RTTs".into(), count(|record| record.rtt_min_us > Some(42_000)), 0);
    let mut blamed = Vec::new();
    for (side, link) in [(Side::Low, (A, B)), (Side::High, (B, A))] {
        let sent = || story.packets.iter().filter(|own| own.segment.sender == side);
        let [resent, needless] = story.resent[side as usize];
        let mut check = |name: &str, of: fn(&Direction) -> Option<u32>, truth| {
            let sum = records.iter().map(|record| of([&record.c2s, &record.s2c][side as usize]));
            let shown = records.iter().map(|record| [&record.c2s, &record.s2c][side as usize].sightings > 0);
            compare(
                format!("{side:?} {name}"),
                sum.zip(shown).filter(|own| own.1).map(|own| own.0).sum(),
                truth,
            );
        };
        check("packets", |own| Some(own.packets as u32), sent().count() as u32);
        check("bytes", |own| Some(own.bytes as u32), sent().map(|own| own.segment.len).sum());
        check("retransmissions", |own| own.retransmissions, resent);
        check("spurious", |own| own.spurious_retransmissions, needless);
        check("lost before", |own| own.lost_before_tap, 0);
        check(
            "lost",
            |own| Some(own.lost_after_tap? + own.lost_between_taps.unwrap_or(0)),
            resent - needless,
        );
        let dropped = sent().filter(|own| own.tap == LOST).count() as u32;
        blamed
            .extend(links.get(&link).filter(|&&lost| lost > dropped).map(|_| format!("{link:?} is blamed")));
    }
    [faults, blamed].concat()
}

/// Whether a packet has bytes that are sent more than once, or reports such bytes.
fn concerns_repeat(story: &Story, index: usize) -> bool {
    let span = |own: &Sighting| {
        let Segment { seq, len, flags, .. } = own.segment;
        (own.segment.sender, seq, len + u32::from(flags.any(Flags::SYN | Flags::FIN)))
    };
    let packet = &story.packets[index];
    packet.segment.marks.any(Marks::DSACK)
        || (span(packet).2 > 0
            && story.packets.iter().filter(|other| span(other) == span(packet)).count() > 1)
}

#[track_caller]
fn assert_one_answer(story: &Story) {
    let last_with = |flag| story.packets.iter().rposition(|own| own.segment.flags.any(flag));
    let first_fin = |side| {
        story.packets.iter().position(|own| own.segment.sender == side && own.segment.flags.any(Flags::FIN))
    };
    let closed = first_fin(Side::Low).max(first_fin(Side::High)).unwrap_or(story.packets.len() - 1);
    // A D-SACK does not come half a minute after what it reports.
    let pauses = (last_with(Flags::SYN).unwrap() + 2..=closed).filter(|&index| {
        let mut acks = story.packets[index..].iter().take_while(|own| own.segment.len == 0);
        !acks.any(|own| own.segment.marks.any(Marks::DSACK))
    });
    let mut all = Vec::new();
    for layout in LAYOUTS {
        for stack in Stack::ALL {
            let mut check = |change: String, sightings: &[Vec<Sighting>]| {
                let found = faults(story, &sightings.concat(), change.is_empty());
                all.extend((!found.is_empty()).then(|| format!("{layout:?} {stack:?} {change}: {found:?}")));
            };
            let plain = lay(story, layout, stack, usize::MAX);
            check(String::new(), &plain);
            for offset_ms in
                [-480.0, -120.0, -20.0, 20.0, 120.0, 480.0].into_iter().filter(|_| layout == Layout::InSeries)
            {
                check(format!("offset of {offset_ms} ms"), &[shifted(&plain.concat(), B, offset_ms)]);
            }
            pauses.clone().for_each(|at| check(format!("pause at {at}"), &lay(story, layout, stack, at)));
            for (index, hop) in (0..plain.len()).flat_map(|index| [(index, 0), (index, 1)]) {
                let mut shown = plain.clone();
                if shown[index].len() == 2 && !concerns_repeat(story, index) {
                    shown[index].remove(hop);
                    check(format!("drop of {index} at hop {hop}"), &shown);
                }
            }
        }
    }
    assert!(all.is_empty(), "{} answers are wrong:\n{}", all.len(), all.join("\n"));
}

#[test]
fn a_plain_exchange() {
    assert_one_answer(&story(&[&opening(), &closing(200.0, [1_100, 7_000])], [[0; 2]; 2]));
}

#[test]
fn a_loss_within_a_flight_and_one_at_its_end() {
    let segment = |ms, index: u32| server(ms, "A", 7_000 + 1_000 * index, 1_100, 1_000);
    let acked = |ms, count: u32| client(ms, "A", 1_100, 7_000 + 1_000 * count, 0);
    let lossy = [
        segment(100.0, 0).at(LOST),
        segment(100.1, 1),
        segment(100.2, 2),
        segment(100.3, 3),
        acked(130.1, 0).sacking(8_000, 9_000, Marks::SACK),
        acked(130.3, 0).sacking(8_000, 11_000, Marks::SACK),
        segment(141.0, 0),
        acked(171.0, 4),
        segment(200.0, 4).at(LOST),
        segment(450.0, 4),
        acked(480.0, 5),
    ];
    assert_one_answer(&story(&[&opening(), &lossy, &closing(600.0, [1_100, 12_000])], [[0; 2], [2, 0]]));
}

#[test]
fn messages_that_wait_for_delayed_acks() {
    let messages = [
        client(1_000.0, "A", 1_100, 7_000, 50),
        server(1_050.0, "A", 7_000, 1_150, 0),
        server(1_100.0, "A", 7_000, 1_150, 50),
        client(1_330.0, "A", 1_150, 7_050, 0),
        client(2_000.0, "A", 1_150, 7_050, 50),
        client(2_001.0, "A", 1_200, 7_050, 50),
        server(2_050.0, "A", 7_050, 1_250, 0),
        server(2_100.0, "A", 7_050, 1_250, 50),
        server(2_101.0, "A", 7_100, 1_250, 50),
        client(2_330.0, "A", 1_250, 7_150, 0),
    ];
    assert_one_answer(&story(&[&opening(), &messages], [[0; 2]; 2]));
}

#[test]
fn a_probe_that_draws_a_dsack_and_a_fin_that_is_resent_after_its_ack() {
    let probed = [
        server(100.0, "A", 7_000, 1_100, 1_000),
        server(125.0, "A", 7_000, 1_100, 1_000).later(60.0),
        client(190.0, "A", 1_100, 8_000, 0),
        client(215.0, "A", 1_100, 8_000, 0).sacking(7_000, 8_000, Marks::DSACK),
    ];
    let again = [server(900.0, "FA", 8_000, 1_101, 0), client(930.0, "A", 1_101, 8_001, 0)];
    let parts = [&opening()[..], &probed, &closing(600.0, [1_100, 8_000]), &again];
    assert_one_answer(&story(&parts, [[0; 2], [2, 2]]));
}

#[test]
fn a_needed_retransmission_and_a_second_one_after_its_ack_that_draws_a_dsack() {
    let sent = |ms| server(ms, "A", 7_000, 1_100, 1_000);
    let twice = [
        sent(100.0).at(LOST),
        sent(350.0),
        client(380.0, "A", 1_100, 8_000, 0),
        sent(850.0),
        client(880.0, "A", 1_100, 8_000, 0).sacking(7_000, 8_000, Marks::DSACK),
    ];
    assert_one_answer(&story(&[&opening(), &twice, &closing(1_000.0, [1_100, 8_000])], [[0; 2], [2, 1]]));
}

#[test]
fn a_needless_retransmission_with_a_dsack_between_two_losses() {
    let sent = |ms, index: u32| server(ms, "A", 7_000 + 1_000 * index, 1_100, 1_000);
    let acked = |ms, count: u32| client(ms, "A", 1_100, 7_000 + 1_000 * count, 0);
    let lost =
        |ms: f64, index| [sent(ms, index).at(LOST), sent(ms + 250.0, index), acked(ms + 280.0, index + 1)];
    let needless = [
        sent(1_000.0, 1),
        acked(1_030.0, 2),
        sent(1_800.0, 1),
        acked(1_830.0, 2).sacking(8_000, 9_000, Marks::DSACK),
    ];
    let parts =
        [&opening()[..], &lost(100.0, 0), &needless, &lost(2_500.0, 2), &closing(3_500.0, [1_100, 10_000])];
    assert_one_answer(&story(&parts, [[0; 2], [3, 1]]));
}

#[test]
fn a_segment_that_is_resent_although_a_server_beside_the_taps_has_acknowledged_it() {
    let tries = [100.0, 350.0, 850.0]
        .map(|ms| [client(ms, "A", 1_100, 7_000, 100), server(ms + 10.0, "A", 7_000, 1_200, 0)]);
    let all = [&opening()[..], tries.as_flattened(), &closing(1_000.0, [1_200, 7_000])].concat();
    assert_one_answer(&story(&[&shifted(&all, B, -9.5)], [[2, 2], [0; 2]]));
}

#[test]
fn a_syn_ack_that_is_repeated_after_its_ack() {
    let repeats =
        [-8_000.0, -7_000.0, -5_000.0].map(|ms| handshake()[1..].iter().map(|own| own.later(ms)).collect());
    let repeats: [Vec<_>; 3] = repeats;
    let syn = [handshake()[0].later(-8_000.0)];
    let parts = [&syn[..], &repeats.concat(), &opening()[1..], &closing(200.0, [1_100, 7_000])];
    assert_one_answer(&story(&parts, [[0; 2], [3, 3]]));
}

#[test]
fn a_syn_that_is_answered_at_its_fourth_try() {
    let tries = [-7_000.0, -6_000.0, -4_000.0].map(|ms| handshake()[0].later(ms));
    assert_one_answer(&story(&[&tries, &opening(), &closing(200.0, [1_100, 7_000])], [[3, 0], [0; 2]]));
}

#[test]
fn a_loss_behind_the_taps_just_after_a_syn_that_is_answered_at_its_fourth_try() {
    let tries = [-7_000.0, -6_000.0, -4_000.0].map(|ms| handshake()[0].later(ms));
    let sent = |ms, index: u32| server(ms, "A", 7_000 + 1_000 * index, 1_100, 1_000);
    let asked = client(112.0, "A", 1_100, 7_000, 0).sacking(8_000, 9_000, Marks::SACK);
    let lossy = [sent(82.0, 0), sent(82.1, 1), asked, sent(123.0, 0), client(153.0, "A", 1_100, 9_000, 0)];
    assert_one_answer(&story(&[&tries, &opening(), &lossy], [[3, 0], [1, 0]]));
}

#[test]
fn a_window_probe_is_no_loss_although_an_early_clock_shows_the_window_open() {
    let story = probes_and_lost_bytes();
    assert_one_answer(&story);
    for stack in Stack::ALL {
        let split = shifted(&lay(&story, Layout::Split, stack, usize::MAX).concat(), B, -480.0);
        assert_eq!(record(&split).c2s.retransmissions, Some(2), "{stack:?}");
    }
}

fn probes_and_lost_bytes() -> Story {
    let byte = |ms, index: u32| client(ms, "A", 1_100 + index, 7_000, 1);
    let acked = |ms, count: u32| server(ms, "A", 7_000, 1_100 + count, 0);
    let closed = |ms, count| acked(ms, count).with(|segment| segment.window = 0);
    let lost =
        |ms: f64, index| [byte(ms, index).at(LOST), byte(ms + 250.0, index), acked(ms + 260.0, index + 1)];
    let probes = [1_200.0, 1_600.0].map(|ms| [byte(ms, 1), closed(ms + 10.0, 1)]);
    let parts = [
        &opening()[..],
        &[closed(100.0, 0), acked(200.0, 0)],
        &lost(300.0, 0),
        &[closed(1_000.0, 1)],
        probes.as_flattened(),
        &[acked(1_700.0, 1), byte(1_730.0, 1), acked(1_740.0, 2)],
        &lost(2_000.0, 2),
        &closing(3_000.0, [1_103, 7_000]),
    ];
    story(&parts, [[2, 0], [0; 2]])
}

#[test]
fn a_retransmission_that_a_mirror_drops_after_the_link_lost_its_original() {
    let sent = |ms, index: u32| server(ms, "A", 7_000 + 1_000 * index, 1_100, 1_000);
    let acked = |ms, count: u32| client(ms, "A", 1_100, 7_000 + 1_000 * count, 0);
    let last = [sent(100.0, 0).at(LOST), sent(350.0, 0), acked(380.0, 1)];
    let followed = [sent(100.1, 1), acked(130.0, 0).sacking(8_000, 9_000, Marks::SACK), acked(380.0, 2)];
    for (lossy, leaves_hole) in [(last.to_vec(), false), ([&last[..2], &followed].concat(), true)] {
        let story = story(&[&opening(), &lossy], [[0; 2], [1, 0]]);
        // With bare headers, these are the very sightings of an original that has queued between the taps.
        for stack in Stack::ALL.into_iter().filter(|stack| stack.has_ids || stack.has_timestamps) {
            let mut shown = lay(&story, Layout::InSeries, stack, usize::MAX).concat();
            shown.retain(|own| (own.tap, own.ms()) != (B, 350.0));
            for offset_ms in [0.0, -20.0, 20.0] {
                let (shown, case) =
                    (shifted(&shown, A, offset_ms), format!("{stack:?} {leaves_hole} {offset_ms}"));
                assert_eq!(faults(&story, &shown, true), [""; 0], "{case}");
                assert_eq!(record(&shown).s2c.lost_between_taps, Some(1), "{case}");
            }
        }
    }
}

/// The sightings of `packets` in each layout and with each stack.
pub fn laid_out(packets: &[&[Sighting]]) -> impl Iterator<Item = (Layout, Stack, Vec<Sighting>)> {
    let story = story(packets, [[0; 2]; 2]);
    let settings = LAYOUTS.into_iter().flat_map(|layout| Stack::ALL.map(|stack| (layout, stack)));
    settings.map(move |(layout, stack)| (layout, stack, lay(&story, layout, stack, usize::MAX).concat()))
}

#[test]
fn a_later_piece_keeps_an_rtt_that_is_as_long_as_a_delayed_ack_if_it_was_so_before() {
    let slow = [
        client(0.0, "S", 999, 0, 0),
        server(10.0, "SA", 4_999, 1_000, 0),
        client(110.0, "A", 1_000, 5_000, 0),
    ];
    let later = [
        data(0.0, 0),
        ack(10.0, 1),
        server(11.0, "A", 5_000, 1_100, 50),
        client(111.0, "A", 1_100, 5_050, 0),
    ];
    for (layout, stack, shown) in laid_out(&[&slow, &later.map(|own| own.later(PAUSE_MS))]) {
        assert_eq!(records(&shown)[1].rtt_min_us, Some(110_000), "{layout:?} {stack:?}");
    }
}

#[test]
fn a_later_piece_keeps_its_rtt_if_both_sides_are_as_long_as_a_delayed_ack() {
    let slow = [
        client(0.0, "S", 999, 0, 0),
        server(50.0, "SA", 4_999, 1_000, 0),
        client(110.0, "A", 1_000, 5_000, 0),
    ];
    let later = [
        data(0.0, 0),
        ack(50.0, 1),
        server(51.0, "A", 5_000, 1_100, 50),
        client(111.0, "A", 1_100, 5_050, 0),
    ];
    for (_, _, shown) in laid_out(&[&slow, &later.map(|own| own.later(PAUSE_MS))]) {
        assert_eq!(records(&shown)[1].rtt_min_us.expect("the later piece has no RTT"), 110_000);
    }
}

#[test]
fn a_segment_above_its_senders_own_mss_is_one_segment() {
    let answer = [server(10.0, "SA", 4_999, 1_000, 0).with(|segment| segment.mss = 1_380)];
    let sent =
        [(50.0, 0), (50.2, 2), (300.0, 1)].map(|(ms, at)| server(ms, "A", 5_000 + 1_418 * at, 1_000, 1_418));
    let merged = [server(900.0, "A", 5_000, 1_000, 3 * 1_418)];
    for (more, resent) in [(&[][..], 1), (&merged, 4)] {
        for (layout, stack, shown) in laid_out(&[&answer, &sent, more]) {
            let s2c = record(&shown).s2c;
            assert_eq!(
                (s2c.retransmissions, s2c.lost_before_tap),
                (Some(resent), Some(1)),
                "{layout:?} {stack:?}"
            );
        }
    }
}

#[test]
fn a_fin_that_is_retried_for_minutes_stays_with_its_connection() {
    let [fin, last_fin, last_ack] = closing(200.0, [1_100, 7_000]);
    let retried =
        |own: Sighting| Vec::from_iter((0..10).map(|tries| own.later(250.0 * (2f64.powi(tries) - 1.0))));
    for acks in [vec![], retried(last_ack)] {
        for (layout, stack, shown) in laid_out(&[&opening(), &[fin], &retried(last_fin), &acks]) {
            let found =
                records(&shown).into_iter().map(|own| (own.resumed_from.is_some(), own.c2s.retransmissions));
            assert!(found.eq([(false, Some(7)), (true, Some(1)), (true, Some(1))]), "{layout:?} {stack:?}");
        }
    }
}

#[test]
fn exact_numbers_resume_a_connection_whatever_its_timestamps() {
    let later = [client(90_000.0, "A", 1_100, 7_000, 100)];
    for (layout, stack, mut shown) in laid_out(&[&opening(), &later]) {
        for ts_val in [0, 50_000, u32::MAX - (1 << 30)] {
            shown.iter_mut().filter(|own| own.ms() > 1_000.0).for_each(|own| own.segment.ts_val = ts_val);
            let last = records(&shown).pop().unwrap();
            assert!(
                last.resumed_from.is_some() && last.partial_reasons.is_empty(),
                "{layout:?} {stack:?} {ts_val}"
            );
        }
    }
}

#[test]
fn a_dormant_connection_keeps_its_packets_from_an_unanswered_syn_on_its_ports() {
    let reset = client(PAUSE_MS, "R", 1_100, 0, 0);
    for (isn, resuming) in [(1 << 31, reset), (500, reset), (u32::MAX - 5_000, data(PAUSE_MS, 1))] {
        let later = [client(PAUSE_MS - 2_000.0, "S", isn, 0, 0), resuming];
        for (layout, stack, shown) in laid_out(&[&opening(), &later]) {
            let found = records(&shown).into_iter().skip(1);
            let found = found
                .map(|own| (own.resumed_from.is_some(), own.c2s.packets, own.partial_reasons.is_empty()));
            assert!(found.eq([(false, 1, true), (true, 1, true)]), "{layout:?} {stack:?} {isn}");
        }
    }
}

#[test]
fn a_reset_that_acknowledges_zero_shows_no_answer() {
    for seq in [999, 1_000] {
        let (tries, reset) =
            ([handshake()[0], handshake()[0].later(1_000.0)], [client(3_000.0, "RA", seq, 0, 0)]);
        for (layout, stack, shown) in laid_out(&[&tries, &reset]) {
            let record = record(&shown);
            assert_eq!(
                (record.path, record.s2c.first_seq, record.c2s.packets),
                (Path::NoReply, None, 3),
                "{layout:?} {stack:?}"
            );
        }
        for (layout, stack, shown) in laid_out(&[&tries, &handshake()[1..2], &reset]) {
            assert_eq!(record(&shown).handshake, Handshake::HalfOpen, "{layout:?} {stack:?}");
        }
    }
}

#[test]
fn each_probe_of_a_traceroute_is_a_packet() {
    assert_probes_are_packets(true);
}

#[test]
fn each_probe_of_a_traceroute_is_a_packet_if_only_its_ttl_differs() {
    assert_probes_are_packets(false);
}

fn assert_probes_are_packets(are_distinct: bool) {
    let probes = Vec::from_iter(
        (4..14).map(|ttl| handshake()[0].later(12.0 * f64::from(ttl)).with(|own| own.ttl = ttl)),
    );
    for (layout, stack, shown) in
        laid_out(&[&probes]).filter(|own| (own.1.has_ids || own.1.has_timestamps) == are_distinct)
    {
        assert_eq!(record(&shown).c2s.packets, 10, "{layout:?} {stack:?}");
    }
}

#[test]
fn a_packet_to_which_a_gateway_between_two_taps_adds_bytes_counts_once() {
    let request = |at: u32| {
        let ms = 100.0 * f64::from(at + 1);
        [client(ms, "A", 1_000 + 400 * at, 5_000, 400), server(ms + 10.0, "A", 5_000, 1_400 + 400 * at, 0)]
    };
    let raised = |number: u32| number + 48 * (number.saturating_sub(1_000) / 400);
    let parts = [&handshake()[..], &[0, 1, 2].map(request).concat(), &closing(500.0, [2_200, 5_000])];
    for (_, stack, mut shown) in laid_out(&parts).filter(|own| own.0 == Layout::InSeries) {
        for Sighting { segment, .. } in shown.iter_mut().filter(|own| own.tap == B) {
            match segment.sender {
                Side::Low => (segment.seq, segment.len) = (raised(segment.seq), segment.len / 400 * 448),
                Side::High => segment.ack = raised(segment.ack),
            }
        }
        let Record { c2s, s2c, .. } = record(&shown);
        assert_eq!((c2s.packets, s2c.packets, c2s.retransmissions), (6, 6, Some(0)), "{stack:?}");
    }
}
