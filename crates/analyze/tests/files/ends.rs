//! Captures that stop nearly together, and files that end in a pause.

use crate::build::*;

/// Downloads of 0.4 s, 25 a second, from `from_s` on.
fn downloads(from_s: u16, to_s: u16, segments: u32) -> Vec<Frame> {
    let one =
        |at: u16| download(20_000 + at, i64::from(at) * 40_000, segments, 400_000 / i64::from(segments));
    let mut frames = Vec::from_iter((from_s * 25..to_s * 25).flat_map(one));
    frames.sort_by_key(|frame| frame.time_us);
    frames
}

fn before(frames: &[Frame], time_us: i64) -> Vec<Frame> {
    frames.iter().filter(|frame| frame.time_us < START_US + time_us).cloned().collect()
}

fn two_taps(a: &[Frame], b: &[Frame]) -> Run {
    Folder::of(&[("a", pcap(a)), ("b", pcap(b))]).run("a b")
}

#[test]
fn a_capture_that_stops_under_a_second_early_is_missing_meanwhile() {
    let (clients, servers) = split(&downloads(0, 31, 20));
    for (a, b) in [(&clients, &servers), (&servers, &clients)] {
        let stopping = |early_us| two_taps(&before(a, 30 * SECOND), &before(b, 30 * SECOND - early_us));
        let whole = stopping(0);
        assert!(!whole.partial().contains(&true) && !stopping(50_000).partial().contains(&true));
        for early_us in [150_000, 500_000, 950_000] {
            stopping(early_us).assert_right_or_partial(&whole);
        }
    }
}

fn assert_none_is_whole_and_one_way(run: &Run) {
    let is_wrong = |record: &crosstap_record::Record| {
        record.path == crosstap_record::Path::OneWay && record.partial_scope().is_none()
    };
    assert!(!run.records.iter().any(is_wrong), "a record is whole and one-way");
}

/// An open bug: see journal/bugs/captures-that-stop-apart.md.
#[test]
#[should_panic(expected = "a record is whole and one-way")]
fn a_long_capture_that_stops_under_a_second_early_is_missing_meanwhile() {
    let (a, b) = split(&downloads(0, 16, 300));
    assert_none_is_whole_and_one_way(&two_taps(&before(&a, 15 * SECOND), &before(&b, 14_050_000)));
}

/// An open bug, likewise.
#[test]
#[should_panic(expected = "a record is whole and one-way")]
fn a_capture_that_starts_under_a_second_late_is_missing_meanwhile() {
    let (a, b) = split(&downloads(0, 16, 20));
    assert_none_is_whole_and_one_way(&two_taps(&a, &b[before(&b, 950_000).len()..]));
}

/// Both files are the same whether the link paused for 5 s, or a file with those seconds is missing.
fn has_partial_records(names: [&str; 2]) -> bool {
    let files = [(names[0], pcap(&downloads(0, 10, 2))), (names[1], pcap(&downloads(15, 25, 2)))];
    Folder::of(&files).run("*").partial().contains(&true)
}

#[test]
fn a_counter_tells_a_pause_at_the_change_of_file_from_a_missing_file() {
    assert!(!has_partial_records(["t.pcap", "t.pcap1"]));
    assert!(!has_partial_records(["t_00001_20260101000000.pcap", "t_00002_20260101000015.pcap"]));
    assert!(has_partial_records(["t.pcap", "t.pcap2"]));
}

/// It cannot be known: see journal/bugs/rotation-in-a-pause.md.
#[test]
#[should_panic(expected = "a complete rotation has partial records")]
fn a_pause_at_the_change_of_file_is_no_gap_without_a_counter() {
    assert!(!has_partial_records(["t-1000.pcap", "t-1015.pcap"]), "a complete rotation has partial records");
}
