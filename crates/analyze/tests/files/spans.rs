//! The time that a capture covers, and what widens it.

use crosstap_record::{PartialReason, PartialScope, Record};

use crate::build::*;

/// Downloads of 61 ms, ten a second for 100 s: the clients' frames, and the servers'.
fn traffic() -> (Vec<Frame>, Vec<Frame>) {
    split(&Vec::from_iter((0..1000).flat_map(|at| download(20_000 + at, i64::from(at) * 100_000, 1, 1000))))
}

fn is_unwatched(record: &Record) -> bool {
    record.partial_reasons.contains(PartialReason::Unwatched)
}

/// When the first and the last of some records began, in milliseconds.
fn began_ms<'a>(records: impl Iterator<Item = &'a Record>) -> [i64; 2] {
    let times_ms =
        Vec::from_iter(records.map(|record| (record.first_seen.as_micros() as i64 - START_US) / 1000));
    [times_ms[0], times_ms[times_ms.len() - 1]]
}

fn watched_ms(run: &Run) -> [i64; 2] {
    began_ms(run.records.iter().filter(|record| !is_unwatched(record)))
}

#[test]
fn where_the_captures_edges_agree_only_records_within_twice_max_skew_are_unwatched() {
    let (a, b) = traffic();
    let run = Folder::of(&[("a", pcap(&a)), ("b", pcap(&b))]).run("a b");
    assert_eq!(watched_ms(&run), [600, 99_300]);
    for record in run.records.iter().filter(|record| is_unwatched(record)) {
        assert!(record.partial_reasons.iter().eq([PartialReason::Unwatched]));
        assert_eq!(record.partial_scope(), Some(PartialScope::OtherTaps));
    }
}

#[test]
fn elsewhere_every_record_is_unwatched_whose_window_reaches_outside_a_capture() {
    let (a, b) = traffic();
    let run = Folder::of(&[("a", pcap(&a)), ("b", pcap(&b)), ("c", pcap(&during(&b, 20..70)))]).run("a b c");
    assert_eq!(watched_ms(&run), [38_100, 52_400]);
    let named = |at: usize| &run.records[at].missing_taps[..];
    assert_eq!([100, 450, 800].map(named), [&[2][..], &[], &[2]]);
    // A slow retry of a handshake may follow a late start, as it may a gap.
    assert!(run.records[450].partial_reasons.iter().eq([PartialReason::AfterGap]));
    assert!(!run.partial().contains(&true));
}

#[test]
fn a_lone_capture_is_the_whole_run() {
    assert!(!Folder::of(&[("a", pcap(&traffic().0))]).run("a").marked().contains(&true));
}

#[test]
fn a_capture_without_frames_covers_no_time() {
    let run = Folder::of(&[("a", pcap(&traffic().0)), ("b", pcap(&[]))]).run("a b");
    assert!(run.records.iter().all(|record| is_unwatched(record) && record.missing_taps.contains(&1)));
    assert!(!run.partial().contains(&true));
}

#[test]
fn a_frame_without_tcp_shows_that_its_capture_ran() {
    let (a, b) = traffic();
    let lldp = |second: i64| {
        let data = [&[2; 12][..], &[0x88, 0xcc], &[0; 46]].concat();
        Frame { time_us: START_US + second * SECOND, is_clients: true, wire_len: 60, data }
    };
    let run =
        Folder::of(&[("a", pcap(&a)), ("b", pcap(&b)), ("c", pcap(&[lldp(0), lldp(100)]))]).run("a b c");
    assert_eq!(watched_ms(&run), [600, 99_300]);
}

#[test]
fn reports_leave_out_an_unwatched_record_that_lacks_acknowledged_bytes() {
    let (acks, data) = split(&download(40_000, 0, 100, 100_000));
    let scope = |a: &[Frame], b: &[Frame]| {
        Folder::of(&[("a", pcap(a)), ("b", pcap(b))]).run("a b").records[0].partial_scope()
    };
    assert_eq!(scope(&acks, &during(&data, 0..4)), Some(PartialScope::OwnTaps));
    assert_eq!(scope(&during(&acks, 0..4), &data), Some(PartialScope::OtherTaps));
}

#[test]
fn another_taps_gap_leaves_an_unwatched_record_usable() {
    let ((a, b), mut c) = (traffic(), PcapNg::new(1));
    download(1, 0, 99, SECOND).iter().for_each(|frame| c.frame(0, frame, 0));
    c.statistics(0, START_US + 100 * SECOND, 7);
    let run = Folder::of(&[("a", pcap(&a)), ("b", pcap(&b)), ("c", c.0)]).run("a b c");
    let first = run.records.iter().find(|record| record.client.port() == 20_000).unwrap();
    assert!(first.partial_reasons.iter().eq([PartialReason::TapGap, PartialReason::Unwatched]));
    assert_eq!((first.partial_scope(), &first.missing_taps[..]), (Some(PartialScope::OtherTaps), &[2][..]));
}

#[test]
fn complete_removes_the_mark_but_no_gap() {
    let (a, b) = traffic();
    let c = pcap(&during(&b, 20..70));
    let folder = Folder::of(&[
        ("a", pcap(&a)),
        ("b", pcap(&b)),
        ("cut", c[..c.len() - 9].to_vec()),
        ("c", c),
        ("d", pcap(&[])),
    ]);
    let (stated, plain) = (folder.run("--complete a b c d"), folder.run("a b c d"));
    assert_eq!(stated.records, Vec::from_iter(plain.records.iter().map(without_marks)));
    let partial = folder.run("--complete a b cut").partial();
    assert!(!partial[450] && partial[800]);
}

/// A pcapng file whose statistics give these seconds as its start and end, and count `more` frames than it holds.
fn stating(frames: &[Frame], seconds: [i64; 2], more: usize) -> Vec<u8> {
    let mut file = PcapNg::new(1);
    frames.iter().for_each(|frame| file.frame(0, frame, 0));
    file.summary(0, seconds.map(|second| START_US + second * SECOND), frames.len() + more);
    file.0
}

#[test]
fn a_pcapng_files_own_start_and_end_widen_its_span() {
    let (a, b) = traffic();
    // The captures began at different times, but all before the traffic.
    let files = [
        ("a", stating(&a, [-60, 101], 0)),
        ("b", stating(&b, [-30, 160], 0)),
        ("c", stating(&during(&b, 20..70), [-1, 102], 0)),
        ("idle", stating(&[], [-2, 103], 0)),
    ];
    assert!(Folder::of(&files).run("*").records.iter().all(|record| record.partial_reasons.is_empty()));
}

#[test]
fn its_times_widen_nothing_unless_they_enclose_its_frames_and_it_holds_all_that_was_captured() {
    let (a, b) = traffic();
    let c = during(&b, 20..70);
    let run = |c: Vec<u8>| Folder::of(&[("a", pcap(&a)), ("b", pcap(&b)), ("c", c)]).run("a b c");
    assert_eq!(watched_ms(&run(stating(&c, [10, 80], 0))), [28_000, 62_400]);
    let plain = run(pcap(&c));
    for (seconds, more) in
        [([-1, 102], 1), ([30, 102], 0), ([-1, 60], 0), ([-1_000_000, 102], 0), ([-1, 1_000_000], 0)]
    {
        assert!(run(stating(&c, seconds, more)) == plain, "{seconds:?}, {more} more");
    }
}

#[test]
fn a_rotation_spans_from_its_first_files_start_to_its_last_files_end_on_the_corrected_clock() {
    let (a, b) = traffic();
    let part = |seconds, stated: [i64; 2]| {
        stating(&shifted(&during(&b, seconds), 3600 * SECOND), stated.map(|second| second + 3600), 0)
    };
    let files = [
        ("a", pcap(&a)),
        ("b", pcap(&b)),
        ("c.pcap0", part(20..40, [10, 40])),
        ("c.pcap1", part(40..70, [40, 80])),
    ];
    let [from_ms, until_ms] = watched_ms(&Folder::of(&files).run("*"));
    assert!((28_000..=28_100).contains(&from_ms) && until_ms == 62_400, "{from_ms} to {until_ms}");
}
