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

/// Asserts that a tap which shows only `kept` of its `frames` has no wrong record without a mark.
#[track_caller]
fn assert_loss_is_marked(kept: &[Frame], frames: &[Frame]) {
    let [found, whole] = [kept, frames].map(|tap| run(&[tap]));
    let unmarked = found.records.iter().filter(|record| record.partial_reasons.is_empty());
    let wrong = unmarked.filter(|record| !whole.records.contains(record)).count();
    assert!(wrong == 0, "the loss goes unnoticed in {wrong} records");
}

#[test]
#[should_panic(expected = "the loss goes unnoticed")]
fn a_direction_that_is_lost_for_a_second_is_a_gap() {
    let [frames, ..] = loads();
    let kept = lose(&frames, |frame| !frame.is_clients && changed_at_us(frame) < SECOND).0;
    assert_loss_is_marked(&kept, &frames);
}

#[test]
#[should_panic(expected = "the loss goes unnoticed")]
fn a_tap_that_shows_few_connections_both_ways_has_a_gap_when_it_loses_a_direction() {
    // Of one in fifty, the tap shows the replies too. For the others they pass no tap.
    let one = |at: u16| {
        let frames = download(20_000 + at, i64::from(at) * 20_000, 3, 1000);
        if at.is_multiple_of(50) { frames } else { split(&frames).0 }
    };
    let frames = sorted(&[&Vec::from_iter((0..4000).flat_map(one))]);
    assert_loss_is_marked(&lose(&frames, |frame| !frame.is_clients).0, &frames);
}

#[test]
#[should_panic(expected = "the loss goes unnoticed")]
fn a_mirror_that_loses_a_direction_is_a_gap_although_another_of_its_tap_shows_both_ways() {
    let [frames, ..] = loads();
    // The connections with odd client ports come from the mirror that fails.
    let kept = lose(&frames, |frame| !frame.is_clients && frame.data[37] % 2 == 1).0;
    assert_loss_is_marked(&kept, &frames);
}
