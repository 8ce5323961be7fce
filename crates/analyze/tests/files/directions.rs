//! A tap stops showing one direction. That is a gap unless another tap shows it.

use crosstap_record::PartialScope;

use crate::build::*;

const CHANGE_S: i64 = 40;

fn sorted(parts: &[&[Frame]]) -> Vec<Frame> {
    let mut frames = parts.concat();
    frames.sort_by_key(|frame| frame.time_us);
    frames
}

fn run(taps: &[&[Frame]]) -> Run {
    let files = Vec::from_iter(["a", "b", "c", "d"].into_iter().zip(taps.iter().map(|frames| pcap(frames))));
    let names = Vec::from_iter(files.iter().map(|(name, _)| *name));
    Folder::of(&files).run(&format!("--complete {}", names.join(" ")))
}

fn has_gap(run: &Run) -> bool {
    run.records.iter().any(|record| !record.missing_taps.is_empty())
}

/// Short downloads, long ones, and few short ones, each for 80 s.
fn loads() -> [Vec<Frame>; 3] {
    let load = |count: u16, every_us: i64, segments, segment_us| {
        let one = |at: u16| download(20_000 + at, i64::from(at) * every_us, segments, segment_us);
        sorted(&[&Vec::from_iter((0..count).flat_map(one))])
    };
    [load(4000, 20_000, 3, 1000), load(12, 1000, 800, 100_000), load(560, 140_000, 3, 100_000)]
}

/// A tap's frames without one direction after the change, and the frames that it lacks.
fn lose(frames: &[Frame], is_lost: impl Fn(&Frame) -> bool) -> (Vec<Frame>, Vec<Frame>) {
    frames.iter().cloned().partition(|frame| frame.time_us < START_US + CHANGE_S * SECOND || !is_lost(frame))
}

/// One direction of a generated link, which has clients on both sides.
fn goes_up(frame: &Frame) -> bool {
    let (at, len) = if frame.data[12] == 8 { (26, 4) } else { (22, 16) };
    frame.data[at..][..len] < frame.data[at + len..][..len]
}

#[test]
fn a_mirror_that_loses_a_direction_has_a_gap_alone_and_in_series() {
    for frames in loads() {
        for is_clients in [false, true] {
            let (kept, in_series) =
                (lose(&frames, |frame| frame.is_clients == is_clients).0, shifted(&frames, 50));
            for others in [&[][..], &[&in_series[..]]] {
                let [found, whole] = [&kept, &frames].map(|tap| run(&[&[&tap[..]], others].concat()));
                let is_wrong = |record| !whole.records.contains(record);
                let wrong = Vec::from_iter(found.records.iter().filter(|record| is_wrong(*record)));
                assert!(wrong.len() >= 12 && wrong.iter().all(|record| record.missing_taps[..] == [0]));
                // Reports go on using the direction that is shown.
                let mut whole_directions = wrong.iter().filter(|record| !record.lacks_bytes());
                assert!(
                    whole_directions.all(|record| record.partial_scope() == Some(PartialScope::OtherTaps))
                );
                let ends_early = |record: &&crosstap_record::Record| {
                    (record.last_seen.as_micros() as i64) < START_US + (CHANGE_S - 20) * SECOND
                };
                assert!(!found.records.iter().filter(ends_early).any(is_wrong), "the gap begins too soon");
            }
        }
    }
}

#[test]
fn a_direction_that_moves_to_another_tap_is_no_gap() {
    for frames in loads() {
        for is_clients in [false, true] {
            let (kept, moved) = lose(&frames, |frame| frame.is_clients == is_clients);
            assert!(!has_gap(&run(&[&kept, &moved])));
            assert!(!has_gap(&run(&[&kept, &moved, &shifted(&frames, 50)])));
        }
    }
}

#[test]
fn a_lost_direction_is_told_from_a_moved_one_among_asymmetric_and_unanswered_connections() {
    for seed in 1..=3 {
        let taps =
            generated(&format!("carrier,taps=3,pps=6k,packets=30,elephant=0,duration=70s,seed={seed}"));
        let (kept, moved) = lose(&taps[0], goes_up);
        run(&[&kept, &taps[1], &taps[2]]).assert_right_or_partial(&run(&[&taps[0], &taps[1], &taps[2]]));
        assert!(!has_gap(&run(&[&kept, &taps[1], &taps[2], &moved])), "seed {seed}");
    }
}

#[test]
fn a_tap_that_only_ever_had_one_direction_has_no_gap() {
    for frames in loads() {
        assert!(!has_gap(&run(&[&split(&frames).0])));
    }
}

#[test]
fn the_gap_of_a_lost_direction_outlasts_short_returns_and_ends_when_it_is_back() {
    let [frames, ..] = loads();
    let second = |frame: &Frame| (frame.time_us - START_US) / SECOND;
    let is_lost =
        |frame: &Frame| frame.is_clients && (10..35).contains(&second(frame)) && second(frame) % 5 != 4;
    let kept = Vec::from_iter(frames.iter().filter(|frame| !is_lost(frame)).cloned());
    run(&[&kept]).assert_right_or_partial(&run(&[&frames]));
}

#[test]
fn senders_that_repeat_themselves_before_a_dead_link_make_no_gap() {
    let [_, frames, _] = loads();
    let before = during(&frames, 0..CHANGE_S);
    let last_segments = Vec::from_iter(split(&before).1.into_iter().rev().take(12));
    let repeats = Vec::from_iter((1..100).flat_map(|count| shifted(&last_segments, count * 200_000)));
    assert!(!has_gap(&run(&[&sorted(&[&before, &repeats])])));
}

fn changed_at_us(frame: &Frame) -> i64 {
    frame.time_us - START_US - CHANGE_S * SECOND
}

#[test]
fn a_gap_ends_once_another_tap_shows_the_lost_direction() {
    let [frames, ..] = loads();
    let (kept, moved) = lose(&frames, |frame| !frame.is_clients);
    let found = run(&[&kept, &during(&moved, CHANGE_S + 4..99)]);
    let last = found.records.iter().filter(|record| !record.missing_taps.is_empty());
    let last_s = last.map(|record| (record.first_seen.as_micros() as i64 - START_US) / SECOND).max();
    // A record is marked for a gap in the 18 s before it.
    assert!((CHANGE_S + 4..CHANGE_S + 35).contains(&last_s.unwrap()), "{last_s:?}");
}

#[test]
fn stray_packets_beside_a_change_of_route_make_no_gap() {
    let [frames, ..] = loads();
    let (kept, moved) = lose(&frames, |frame| !frame.is_clients);
    let strays = Vec::from_iter(
        (0..4000).map(|at| split(&download(40_000 + at, i64::from(at) * 20_000, 1, 1)).1.remove(1)),
    );
    assert!(!has_gap(&run(&[&sorted(&[&kept, &strays]), &moved])));
}

#[test]
fn a_sprayed_direction_that_leaves_one_tap_is_a_gap_only_if_its_packets_are_missed() {
    let one = |at: u16| download(20_000 + at, i64::from(at) * 20_000, 10, 10_000);
    let frames = sorted(&[&Vec::from_iter((0..3000).flat_map(one))]);
    // The two taps take turns with each direction's packets, by their IP IDs.
    let (a, b): (Vec<_>, Vec<_>) = frames.into_iter().partition(|frame| frame.data[19] % 3 == 0);
    let (kept, moved) = lose(&a, |frame| !frame.is_clients);
    assert!(!has_gap(&run(&[&kept, &sorted(&[&b, &moved])])));
    assert!(has_gap(&run(&[&kept, &b])));
}

#[test]
fn requests_of_several_segments_before_a_dead_link_make_no_gap() {
    let [frames, ..] = loads();
    let request = |at: u16| {
        let start_us = CHANGE_S * SECOND + i64::from(at) * 20_000;
        let segments = split(&download(20_000 + at, start_us, 2, 100)).1[1..3].to_vec();
        [shifted(&segments[1..], 150_000), shifted(&segments[..1], 400_000), segments].concat()
    };
    let requests = Vec::from_iter((3000..3500).flat_map(request));
    assert!(!has_gap(&run(&[&sorted(&[&during(&frames, 0..CHANGE_S), &shifted(&requests, -60 * SECOND)])])));
}

/// The taps before and behind a link that drops the servers' packets for 20 s, and a tap with the replies of other
/// connections, whose requests pass those two.
fn taps_around_an_outage() -> [Vec<Frame>; 3] {
    let dead_us = START_US + CHANGE_S * SECOND..START_US + (CHANGE_S + 20) * SECOND;
    let (mut before, mut behind, mut other) = (Vec::new(), Vec::new(), Vec::new());
    for at in 0..2000 {
        let (requests, replies) = split(&download(40_000 + at, i64::from(at) * 50_000, 3, 1000));
        before.extend(shifted(&requests, 50));
        behind.extend(requests);
        other.extend(replies);
        let mut frames = download(20_000 + at, i64::from(at) * 50_000, 20, 100_000);
        if let Some(cut) =
            frames.iter().position(|frame| !frame.is_clients && dead_us.contains(&frame.time_us))
        {
            let lost = frames.drain(cut..).next().unwrap();
            for count in 0..4 {
                let mut again = shifted(std::slice::from_ref(&lost), ((1 << count) - 1) * SECOND);
                again[0].data[18] = count;
                before.extend(again);
                if let [syn] = &frames[..1]
                    && cut == 1
                    && count > 0
                {
                    let mut again = shifted(std::slice::from_ref(syn), ((1 << count) - 1) * SECOND);
                    again[0].data[18] = count;
                    frames.extend(again);
                }
            }
        }
        before.extend(
            frames.iter().flat_map(|frame| {
                shifted(std::slice::from_ref(frame), if frame.is_clients { 50 } else { -50 })
            }),
        );
        behind.extend(frames);
    }
    [before, behind, other].map(|frames| sorted(&[&frames]))
}

#[test]
fn an_outage_of_one_direction_is_no_gap_although_asymmetric_connections_go_on() {
    let [before, behind, other] = taps_around_an_outage();
    let found = run(&[&before, &behind, &other]);
    assert!(!has_gap(&found), "the outage is a gap");
    assert!(found.records.iter().filter(|record| record.handshake.is_pending()).count() >= 400);
}

#[test]
fn a_direction_that_a_mirror_does_not_show_again_after_an_outage_is_a_gap() {
    let [before, behind, other] = taps_around_an_outage();
    let whole = [&before[..], &behind, &other];
    assert_loss_is_marked(&[&before, &lose(&behind, |frame| !frame.is_clients).0, &other], &whole);
    let kept = lose(&before, |frame| !frame.is_clients && changed_at_us(frame) > 5 * SECOND).0;
    assert_loss_is_marked(&[&kept, &behind, &other], &whole);
}

#[test]
fn a_direction_that_moves_away_and_comes_back_to_a_failed_mirror_is_a_gap() {
    let [frames, ..] = loads();
    let (kept, lost) = lose(&frames, |frame| !frame.is_clients);
    let (moved, back) = (during(&lost, CHANGE_S..60), during(&lost, 60..99));
    let steady = download(9, 0, 800, 100_000);
    let other = sorted(&[&moved, &steady]);
    assert_loss_is_marked(&[&kept, &other], &[&sorted(&[&kept, &back]), &other]);
}

#[test]
#[should_panic(expected = "the loss goes unnoticed")]
fn a_direction_that_is_lost_for_a_second_is_a_gap() {
    let [frames, ..] = loads();
    let kept = lose(&frames, |frame| !frame.is_clients && changed_at_us(frame) < SECOND).0;
    assert_loss_is_marked(&[&kept], &[&frames]);
}

#[test]
fn handshakes_that_fail_hide_no_lost_direction() {
    let failed = |at: u16| download(40_000 + at, i64::from(at) * 10_000, 1, 1).into_iter().take(2);
    let failed = Vec::from_iter((0..8000).flat_map(failed));
    for frames in loads() {
        let frames = sorted(&[&frames, &failed]);
        let in_series = shifted(&frames, 50);
        for is_clients in [false, true] {
            let kept = lose(&frames, |frame| frame.is_clients == is_clients).0;
            assert_loss_is_marked(&[&kept, &in_series], &[&frames, &in_series]);
        }
    }
}

#[test]
fn one_connection_and_brief_returns_hide_no_lost_direction() {
    let ([frames, ..], long) = (loads(), download(50_000, 0, 800, 100_000));
    let whole = run(&[&sorted(&[&frames, &long])]);
    let is_lost: [fn(&Frame) -> bool; 3] = [
        |_| true,
        |frame| changed_at_us(frame) % (2 * SECOND) > SECOND / 5,
        |frame| changed_at_us(frame) < 10 * SECOND || changed_at_us(frame) % SECOND > SECOND / 10,
    ];
    for is_lost in is_lost {
        let kept = lose(&frames, |frame| !frame.is_clients && is_lost(frame)).0;
        run(&[&sorted(&[&kept, &long])]).assert_right_or_partial(&whole);
    }
}

#[test]
fn senders_that_back_off_before_a_dead_link_leave_its_tap_sound() {
    let [_, frames, _] = loads();
    let before = during(&frames, 0..CHANGE_S);
    let last_segments = Vec::from_iter(split(&before).1.into_iter().rev().take(12));
    // With the longer timeout, the second pause is long enough to be darkness.
    for timeout_us in [350_000, 700_000] {
        let retries =
            Vec::from_iter((1..8).flat_map(|count| shifted(&last_segments, ((1 << count) - 1) * timeout_us)));
        let spread = retries
            .iter()
            .zip((0..12).cycle())
            .map(|(frame, at)| Frame { time_us: frame.time_us + at * 30_000, ..frame.clone() });
        assert!(!has_gap(&run(&[&sorted(&[&before, &Vec::from_iter(spread)])])), "{timeout_us}");
    }
}

#[test]
fn bursts_that_skip_no_data_end_darkness_and_brief_returns_of_the_same_connections_do_not() {
    let [_, frames, _] = loads();
    let second = |frame: &Frame| (frame.time_us - START_US) / SECOND;
    let delay_us = |frame: &Frame| (second(frame) - 9).max(0) * 4 * SECOND;
    let polled = during(&frames, 0..30)
        .into_iter()
        .map(|frame| Frame { time_us: frame.time_us + delay_us(&frame), ..frame });
    let flapping = frames.iter().filter(|frame| second(frame) < 10 || second(frame) % 5 == 4).cloned();
    let late = download(9, 70 * SECOND, 3, 1000);
    let is_late_marked = |frames: Vec<Frame>| {
        let found = run(&[&frames, &late]).records.into_iter().find(|record| record.client.port() == 9);
        !found.unwrap().missing_taps.is_empty()
    };
    assert_eq!([polled.collect(), flapping.collect()].map(is_late_marked), [false, true]);
}

#[test]
fn two_way_traffic_that_ends_beside_one_way_traffic_is_no_gap_and_one_that_loses_its_replies_is() {
    let downloads = |port: u16, count: u16| {
        let one = |at: u16| download(port + at, i64::from(at) * 20_000, 5, 100_000);
        sorted(&[&Vec::from_iter((0..count).flat_map(one))])
    };
    let one_way = split(&downloads(20_000, 3000)).0;
    assert!(!has_gap(&run(&[&sorted(&[&one_way, &downloads(40_000, 2000)])])));
    for is_clients in [false, true] {
        let kept = lose(&downloads(40_000, 3000), |frame| frame.is_clients == is_clients).0;
        assert!(has_gap(&run(&[&sorted(&[&one_way, &kept])])));
    }
}

/// Frames as a link shows them whose two routers' Ethernet addresses end in `link`.
fn on_link(link: u8, frames: &[Frame], goes_up: impl Fn(&Frame) -> bool) -> Vec<Frame> {
    let address = |mut frame: Frame| {
        let mut ends = [[2, 0, 0, 0, 1, link], [2, 0, 0, 0, 2, link]];
        ends.rotate_left(usize::from(goes_up(&frame)));
        frame.data[..12].copy_from_slice(ends.as_flattened());
        frame
    };
    frames.iter().cloned().map(address).collect()
}

fn client_port(frame: &Frame) -> u16 {
    let at = if frame.is_clients { 34 } else { 36 };
    u16::from_be_bytes([frame.data[at], frame.data[at + 1]])
}

/// Asymmetric routes: the first link has the requests of the even client ports, and the replies of the odd ones.
fn asymmetric(frames: &[Frame]) -> [Vec<Frame>; 2] {
    let (first, second): (Vec<_>, Vec<_>) =
        frames.iter().cloned().partition(|frame| frame.is_clients == client_port(frame).is_multiple_of(2));
    [(1, first), (2, second)].map(|(link, frames)| on_link(link, &frames, |frame| frame.is_clients))
}

/// As [`loads`], with enough connections for a part of them to be busy.
fn heavier_loads() -> [Vec<Frame>; 3] {
    let load = |count: u16, every_us: i64, segments, segment_us| {
        let one = |at: u16| download(20_000 + at, i64::from(at) * every_us, segments, segment_us);
        sorted(&[&Vec::from_iter((0..count).flat_map(one))])
    };
    [load(6000, 13_000, 3, 1000), load(48, 1000, 800, 100_000), load(2000, 39_000, 8, 100_000)]
}

/// Asserts that the taps that show only `kept` of their `frames` have no wrong record without a mark.
#[track_caller]
fn assert_loss_is_marked(kept: &[&[Frame]], frames: &[&[Frame]]) {
    let (found, whole) = (run(kept), run(frames));
    let whole = std::collections::HashSet::<_>::from_iter(&whole.records);
    let unmarked = found.records.iter().filter(|record| record.partial_reasons.is_empty());
    let wrong = Vec::from_iter(unmarked.filter(|record| !whole.contains(record)));
    assert!(wrong.is_empty(), "the loss goes unnoticed in {} records, such as {:?}", wrong.len(), wrong[0]);
}

#[test]
fn a_tap_that_shows_no_connection_both_ways_has_a_gap_when_it_loses_a_side_of_its_link() {
    for frames in heavier_loads() {
        let [first, second] = asymmetric(&frames);
        for is_clients in [false, true] {
            let kept = lose(&first, |frame| frame.is_clients == is_clients).0;
            assert_loss_is_marked(&[&kept, &second], &[&first, &second]);
            // With the other directions at no tap, nothing tells it from a change of route.
            assert_loss_is_marked(&[&kept], &[&first]);
        }
    }
}

#[test]
fn a_side_of_a_link_whose_traffic_moves_to_another_tap_or_router_is_no_gap() {
    for frames in heavier_loads() {
        let [first, second] = asymmetric(&frames);
        assert!(!has_gap(&run(&[&first, &second])));
        for is_clients in [false, true] {
            let (kept, moved) = lose(&first, |frame| frame.is_clients == is_clients);
            let moved = on_link(3, &moved, |frame| frame.is_clients);
            assert!(!has_gap(&run(&[&kept, &second, &moved])));
            assert!(!has_gap(&run(&[&sorted(&[&kept, &moved]), &second])));
        }
    }
}

#[test]
fn a_side_of_a_link_that_shows_only_its_routers_control_frames_is_no_gap() {
    let [.., frames] = heavier_loads();
    let [first, _] = asymmetric(&frames);
    let (kept, moved) = lose(&first, |frame| frame.is_clients);
    let mut bfd = moved[0].clone();
    (bfd.data[23], bfd.data[36], bfd.data[37]) = (17, 0x0e, 0xc8);
    let bfd = Vec::from_iter((0..80).map(|at| Frame { time_us: START_US + at * SECOND, ..bfd.clone() }));
    assert!(!has_gap(&run(&[&sorted(&[&kept, &bfd])])));
}

#[test]
fn the_gap_of_a_side_ends_when_it_is_back_or_shows_at_another_tap() {
    for frames in heavier_loads() {
        let [first, second] = asymmetric(&frames);
        let is_lost =
            |frame: &Frame| !frame.is_clients && (10..15).contains(&((frame.time_us - START_US) / SECOND));
        let back = Vec::from_iter(first.iter().filter(|frame| !is_lost(frame)).cloned());
        let (requests, replies) = split(&first);
        let (kept, moved) = (sorted(&[&requests, &during(&replies, 0..10)]), during(&replies, 15..99));
        let late = download(9, 75 * SECOND, 3, 1000);
        for taps in [[&back[..], &second, &late], [&kept, &second, &sorted(&[&moved, &late])]] {
            let found = run(&taps);
            let last = found.records.iter().find(|record| record.client.port() == 9).unwrap();
            assert!(has_gap(&found) && last.missing_taps.is_empty());
        }
    }
}

#[test]
fn a_dark_mirror_that_comes_back_with_one_side_of_its_link_keeps_its_gap() {
    let [.., frames] = heavier_loads();
    let [first, second] = asymmetric(&frames);
    for back_s in [14, 45] {
        let kept = [during(&first, 0..10), split(&during(&first, back_s..99)).0].concat();
        assert_loss_is_marked(&[&kept, &second], &[&first, &second]);
    }
}

#[test]
fn a_side_that_is_lost_soon_after_another_taps_gap_is_a_gap() {
    for frames in heavier_loads() {
        let [first, second] = asymmetric(&frames);
        let second = [during(&second, 0..CHANGE_S - 11), during(&second, CHANGE_S - 6..99)].concat();
        let kept = lose(&first, |frame| !frame.is_clients).0;
        let found = run(&[&kept, &second]);
        let is_late = |record: &&crosstap_record::Record| {
            record.last_seen.as_micros() as i64 > START_US + (CHANGE_S + 20) * SECOND
        };
        let late = Vec::from_iter(found.records.iter().filter(is_late));
        assert!(!late.is_empty() && late.iter().all(|record| record.missing_taps.contains(&0)));
    }
}

#[test]
fn a_lull_in_the_traffic_of_a_lost_side_ends_no_gap_beside_one_way_traffic() {
    let (mut shown, mut hidden, mut second) = (Vec::new(), Vec::new(), Vec::new());
    for at in 0..12_000 {
        let (requests, replies) = split(&download(20_000 + at, i64::from(at) * 11_000, 3, 100_000));
        let needs_side = if at < 5500 { 40 } else { 4 + at.saturating_sub(7500) / 250 };
        match (u32::from(at) * 37 % 100, at % 7) {
            (_, 0) => second.extend(requests),
            (lot, _) if lot < needs_side.into() => _ = (second.extend(requests), hidden.extend(replies)),
            (lot, _) if lot % 2 == 0 => _ = (shown.extend(requests), second.extend(replies)),
            _ => second.extend([requests, replies].concat()),
        }
    }
    let first = on_link(1, &sorted(&[&shown, &hidden]), |frame| frame.is_clients);
    let second = on_link(2, &sorted(&[&second]), |frame| frame.is_clients);
    assert_loss_is_marked(&[&lose(&first, |frame| !frame.is_clients).0, &second], &[&first, &second]);
}

#[test]
fn mending_one_mirror_does_not_end_anothers_gap() {
    let one = |at: u16| download(20_000 + at, i64::from(at) * 26_000, 8, 100_000);
    let [first, second] = asymmetric(&sorted(&[&Vec::from_iter((0..5000).flat_map(one))]));
    let (requests, replies) = split(&second);
    let mended = sorted(&[&requests, &during(&replies, 0..15), &during(&replies, 60..200)]);
    assert_loss_is_marked(&[&lose(&first, |frame| !frame.is_clients).0, &mended], &[&first, &second]);
}

#[test]
fn a_side_that_moves_away_and_comes_back_to_a_failed_mirror_is_a_gap() {
    for frames in heavier_loads() {
        let [first, second] = asymmetric(&frames);
        let (kept, lost) = lose(&first, |frame| !frame.is_clients);
        // The other tap carries it beside traffic of its own, and so misses no side.
        let other = sorted(&[&during(&lost, CHANGE_S..60), &split(&second).1]);
        let (other, second) = (on_link(3, &other, |_| false), split(&second).0);
        let whole = sorted(&[&kept, &during(&lost, 60..99)]);
        assert_loss_is_marked(&[&kept, &second, &other], &[&whole, &second, &other]);
    }
}

#[test]
fn a_side_that_a_tap_in_series_still_shows_is_a_gap_unless_another_takes_its_place() {
    for frames in heavier_loads() {
        let [first, second] = asymmetric(&frames);
        let ((kept, moved), in_series) = (lose(&first, |frame| !frame.is_clients), shifted(&first, 50));
        assert_loss_is_marked(&[&kept, &second, &in_series], &[&first, &second, &in_series]);
        assert!(!has_gap(&run(&[&kept, &second, &in_series, &moved])));
    }
}

#[test]
fn a_loss_that_goes_on_after_a_year_without_traffic_is_not_counted_meanwhile() {
    let [frames, ..] = loads();
    let kept = lose(&frames, |frame| !frame.is_clients).0;
    let later = shifted(&during(&kept, 50..60), 365 * 86_400 * SECOND);
    let found = run(&[&[kept, later].concat()]);
    assert!(found.records.iter().max_by_key(|record| record.last_seen).unwrap().missing_taps[..] == [0]);
}

#[test]
fn a_lost_side_is_told_from_a_moved_one_among_generated_connections() {
    for seed in 1..=3 {
        let profile = format!("carrier,taps=4,pps=8k,packets=30,elephant=0,duration=70s,seed={seed}");
        let [a, b, c, d] = &generated(&profile)[..] else { unreachable!() };
        // Of the connections that the first tap would show both ways, one direction takes another link.
        let is_first = |frame: &Frame| {
            let at = if frame.data[12] == 8 { 34 } else { 54 };
            goes_up(frame) == (frame.data[at + 1] ^ frame.data[at + 3]).is_multiple_of(2)
        };
        let (first, rest): (Vec<_>, Vec<_>) = a.iter().cloned().partition(is_first);
        let (first, others) = (on_link(1, &first, goes_up), sorted(&[c, d]));
        let (kept, moved) = lose(&first, goes_up);
        assert_loss_is_marked(&[&kept, &rest, b, &others], &[&first, &rest, b, &others]);
        assert!(!has_gap(&run(&[&kept, &rest, &sorted(&[b, &moved]), &others])), "seed {seed}");
    }
}

#[test]
fn a_record_that_closes_before_a_lost_direction_is_counted_is_marked() {
    let [frames, ..] = loads();
    // Its last packet comes after a silence of 17 s, and is lost.
    let mut slow = download(9, (CHANGE_S - 17) * SECOND + 100_000, 1, 1000);
    slow.last_mut().unwrap().time_us += 17 * SECOND;
    let frames = sorted(&[&frames, &slow]);
    let (kept, moved) = lose(&frames, |frame| !frame.is_clients);
    assert_loss_is_marked(&[&kept], &[&frames]);
    assert!(!has_gap(&run(&[&kept, &moved])));
}

/// Frames as a switch sends them in ERSPAN I, which does not number them.
fn mirrored(sender: impl Fn(&Frame) -> u8, frames: &[Frame]) -> Vec<Frame> {
    let wrap = |frame: &Frame| {
        let [high, low] = (frame.wire_len as u16 + 24).to_be_bytes();
        let ip =
            [8, 0, 0x45, 0, high, low, 0, 0, 0x40, 0, 64, 47, 0, 0, 10, 9, 0, sender(frame), 10, 9, 0, 99];
        let data =
            [&[2, 0, 0, 0, 0, 8, 2, 0, 0, 0, 0, 9][..], &ip, &[0, 0, 0x88, 0xbe], &frame.data].concat();
        Frame { data, wire_len: frame.wire_len + 38, ..*frame }
    };
    frames.iter().map(wrap).collect()
}

#[test]
fn a_mirror_that_loses_a_direction_is_a_gap_although_another_of_its_tap_shows_both_ways() {
    for (frames, mirrors) in heavier_loads().into_iter().zip([2, 4, 3]) {
        let mirror = |frame: &Frame| (client_port(frame) % mirrors) as u8;
        for is_clients in [false, true] {
            let (kept, moved) = lose(&frames, |frame| frame.is_clients == is_clients && mirror(frame) == 1);
            let [kept, frames] = [&kept, &frames].map(|frames| mirrored(mirror, frames));
            assert_loss_is_marked(&[&kept], &[&frames]);
            assert!(!has_gap(&run(&[&kept, &mirrored(mirror, &moved)])));
        }
    }
}

#[test]
fn one_of_two_links_on_a_port_that_loses_a_direction_is_a_gap() {
    let [frames, ..] = loads();
    let (odd, even): (Vec<_>, Vec<_>) = frames.into_iter().partition(|frame| client_port(frame) % 2 == 1);
    let [odd, even] =
        [(1, odd), (2, even)].map(|(link, frames)| on_link(link, &frames, |frame| frame.is_clients));
    let kept = lose(&odd, |frame| !frame.is_clients).0;
    assert_loss_is_marked(&[&sorted(&[&kept, &even])], &[&sorted(&[&odd, &even])]);
}

#[test]
fn a_tunnelled_mirror_that_loses_a_side_of_its_link_has_a_gap() {
    let [.., frames] = heavier_loads();
    let [first, second] = asymmetric(&frames);
    let [kept, first] =
        [lose(&first, |frame| frame.is_clients).0, first].map(|frames| mirrored(|_| 1, &frames));
    assert_loss_is_marked(&[&kept, &second], &[&first, &second]);
}

#[test]
fn a_side_is_watched_although_its_router_is_addressed_by_a_virtual_address() {
    let [.., frames] = heavier_loads();
    let [mut first, second] = asymmetric(&frames);
    first.iter_mut().filter(|frame| frame.is_clients).for_each(|frame| frame.data[2] = 0x5e);
    for is_clients in [false, true] {
        let (kept, mut moved) = lose(&first, |frame| frame.is_clients == is_clients);
        assert_loss_is_marked(&[&kept, &second], &[&first, &second]);
        // Another router takes over.
        moved.iter_mut().for_each(|frame| frame.data[11] = 9);
        assert!(!has_gap(&run(&[&sorted(&[&kept, &moved]), &second])));
    }
}

#[test]
fn a_routers_control_frames_on_another_link_hide_no_lost_side() {
    let [.., frames] = heavier_loads();
    let [first, second] = asymmetric(&frames);
    let (kept, lost) = lose(&first, |frame| frame.is_clients);
    let mut bfd = lost[0].clone();
    (bfd.data[5], bfd.data[23], bfd.data[36], bfd.data[37]) = (9, 17, 0x0e, 0xc8);
    let bfd = Vec::from_iter((0..80).map(|at| Frame { time_us: START_US + at * SECOND, ..bfd.clone() }));
    assert_loss_is_marked(&[&sorted(&[&kept, &bfd]), &second], &[&first, &second]);
}

#[test]
fn a_link_that_vanishes_from_a_port_with_asymmetric_routes_is_a_gap_unless_it_shows_elsewhere() {
    let [.., frames] = heavier_loads();
    let [first, second] = asymmetric(&frames);
    let (one, other): (Vec<_>, Vec<_>) = first.into_iter().partition(|frame| client_port(frame) % 4 < 2);
    let other = on_link(3, &other, |frame| frame.is_clients);
    let (kept, moved) = lose(&other, |_| true);
    let kept = sorted(&[&one, &kept]);
    assert_loss_is_marked(&[&kept, &second], &[&sorted(&[&one, &other]), &second]);
    assert!(!has_gap(&run(&[&kept, &second, &moved])));
}

#[test]
fn a_side_that_changes_in_a_short_gap_of_its_tap_is_missing_only_if_it_is_lost() {
    for frames in heavier_loads() {
        let [first, second] = asymmetric(&during(&shifted(&frames, 30 * SECOND), 30..110));
        let (mut kept, mut moved) = lose(&first, |frame| !frame.is_clients);
        // A truncated frame is a gap, here just as the side stops.
        let mut truncated = kept.iter().rfind(|frame| changed_at_us(frame) < 0).unwrap().clone();
        truncated.data.truncate(40);
        kept.extend((0..5).flat_map(|at| shifted(&[truncated.clone()], at * 200_000 - 600_000)));
        moved.iter_mut().for_each(|frame| frame.data[11] = 9);
        let late = download(9, 100 * SECOND, 3, 1000);
        let is_late_marked = |first: &[Frame]| {
            let found =
                run(&[first, &second, &late]).records.into_iter().find(|record| record.client.port() == 9);
            !found.unwrap().missing_taps.is_empty()
        };
        assert_eq!(
            [sorted(&[&kept]), sorted(&[&kept, &moved])].map(|tap| is_late_marked(&tap)),
            [true, false]
        );
    }
}

#[test]
fn a_tap_whose_router_is_replaced_in_a_long_outage_is_whole_afterwards() {
    let [.., frames] = heavier_loads();
    let [first, second] = asymmetric(&frames);
    let mut later = during(&first, 30..99);
    later.iter_mut().for_each(|frame| frame.data[if frame.is_clients { 11 } else { 5 }] = 9);
    let found = run(&[&[during(&first, 0..10), later].concat(), &second, &download(9, 75 * SECOND, 3, 1000)]);
    assert!(found.records.iter().any(|record| record.client.port() == 9 && record.missing_taps.is_empty()));
}
