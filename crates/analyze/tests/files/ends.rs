//! Captures that start or stop apart, links that only look so, and files that end in a pause.

use crosstap_record::Record;
use crosstap_timing::Micros;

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
        assert!(!whole.partial().contains(&true));
        for early_us in [150_000, 500_000, 950_000] {
            stopping(early_us).assert_right_or_partial(&whole);
        }
    }
}

#[test]
fn captures_that_stop_a_moment_apart_are_partial_only_where_a_packet_came_near_then() {
    let (clients, servers) = split(&downloads(0, 16, 20));
    for (early_us, (a, b)) in [50_000, 90_000].into_iter().zip([(&clients, &servers), (&servers, &clients)]) {
        let b = before(b, 15 * SECOND - early_us);
        let stop_us = b.last().unwrap().time_us;
        let run = two_taps(&before(a, 15 * SECOND), &b);
        // The whole records are those of captures that stop together.
        run.assert_right_or_partial(&two_taps(&before(a, stop_us - START_US + 1), &b));
        let (start, near) = (run.records[0].first_seen + Micros::from_millis(10), 2 * RULES.max_skew);
        let is_near = |record: &Record| {
            record.first_seen < start + near || (record.last_seen + near).as_micros() > stop_us as u64
        };
        assert_eq!(run.marked(), Vec::from_iter(run.records.iter().map(is_near)));
    }
}

#[test]
fn captures_that_start_and_stop_together_in_mid_traffic_are_usable_though_a_clock_is_off() {
    let frames = during(&downloads(0, 12, 20), 2..10);
    let (a, b) = split(&frames);
    for off_us in [-400_000, -200_000, -25_000, 0, 25_000, 200_000, 400_000] {
        assert!(!two_taps(&a, &shifted(&b, off_us)).partial().contains(&true), "{off_us}");
    }
    let (a, b) = split(&during(&downloads(0, 18, 300), 1..16));
    assert!(!two_taps(&a, &b).partial().contains(&true));
}

#[test]
fn a_late_start_shows_on_either_side_and_among_the_shortest_connections() {
    let brief = (0..2500).flat_map(|at| download(20_000 + at, i64::from(at) * 10_000, 0, 0));
    let mut brief = Vec::from_iter(brief.take(6000));
    brief.sort_by_key(|frame| frame.time_us);
    for (clients, servers) in [split(&downloads(0, 10, 20)), split(&brief)] {
        for (a, b) in [(&clients, &servers), (&servers, &clients)] {
            for late_us in [200_000, 450_000, 700_000] {
                assert!(two_taps(a, &b[before(b, late_us).len()..]).marked()[0], "{late_us}");
            }
        }
    }
}

fn assert_none_is_whole_and_one_way(run: &Run) {
    let is_wrong =
        |record: &Record| record.path == crosstap_record::Path::OneWay && record.partial_scope().is_none();
    assert!(!run.records.iter().any(is_wrong), "a record is whole and one-way");
}

#[test]
fn a_long_capture_that_stops_under_a_second_early_is_missing_meanwhile() {
    let (a, b) = split(&downloads(0, 16, 300));
    assert_none_is_whole_and_one_way(&two_taps(&before(&a, 15 * SECOND), &before(&b, 14_050_000)));
}

#[test]
fn a_capture_that_starts_under_a_second_late_is_missing_meanwhile() {
    let (a, b) = split(&downloads(0, 16, 20));
    assert_none_is_whole_and_one_way(&two_taps(&a, &b[before(&b, 950_000).len()..]));
}

#[test]
fn a_start_later_than_clocks_explain_shows_among_long_connections() {
    let mut frames =
        Vec::from_iter((0..10).flat_map(|at| download(100 + at, i64::from(at) * 5_000, 400, 50_000)));
    frames.sort_by_key(|frame| frame.time_us);
    let (acks, data) = split(&during(&frames, 2..12));
    for (a, b) in [(&acks, &data), (&data, &acks)] {
        assert_eq!(two_taps(a, &b[before(b, 2_700_000).len()..]).marked(), [true; 10]);
        assert_eq!(two_taps(a, &shifted(b, 400_000)).partial(), [false; 10]);
    }
}

/// Nothing answers this tap's packets.
#[test]
fn a_busy_capture_that_stops_early_by_more_than_clocks_explain_marks_what_came_meanwhile() {
    let frames = downloads(0, 16, 20);
    let half =
        |half| Vec::from_iter(frames.iter().filter(|f| (f.data[35] ^ f.data[37]) % 2 == half).cloned());
    let long = Vec::from_iter((0..10).flat_map(|at| download(100 + at, i64::from(at) * 5_000, 400, 50_000)));
    let mut b = before(&[half(1), long].concat(), 14_300_000);
    b.sort_by_key(|frame| frame.time_us);
    let (run, stop_us) = (two_taps(&before(&half(0), 15 * SECOND), &b), b.last().unwrap().time_us);
    let mut later =
        run.records.iter().filter(|record| record.last_seen.as_micros() > stop_us as u64).peekable();
    assert!(later.peek().is_some() && later.all(|record| record.missing_taps.contains(&1)));
}

#[test]
fn a_capture_that_starts_a_moment_late_is_missing_meanwhile() {
    let frames = [download(1, 0, 0, 0), shifted(&downloads(0, 4, 20), 80_000)].concat();
    let (a, b) = split(&frames);
    assert_none_is_whole_and_one_way(&two_taps(&a, &b[before(&b, 80_000).len()..]));
}

/// The traffic runs out in the first file, and begins anew 5 s later in the second.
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

#[test]
fn a_silence_at_the_change_of_file_is_a_gap_though_no_connection_spans_it() {
    let is_gap = |early: &[Frame], late: &[Frame]| {
        Folder::of(&[("t-1000.pcap", pcap(early)), ("t-1015.pcap", pcap(late))])
            .run("*")
            .partial()
            .contains(&true)
    };
    let (early, late) = (downloads(0, 10, 2), downloads(15, 25, 2));
    assert!(is_gap(&during(&early, 0..9), &late) && is_gap(&early, &during(&late, 16..99)));
    // Between connections that come one at a time, any cut looks like that.
    let single =
        Vec::from_iter((0..250).flat_map(|at| download(20_000 + at, i64::from(at) * 100_000, 1, 1000)));
    assert!(is_gap(&during(&single, 0..10), &during(&single, 15..25)));
    // So does a cut on the whole second, between the rounds of a poller.
    let start_us = |at: u16| i64::from(at / 40) * SECOND + 10_000 + i64::from(at % 40) * 2_000;
    let mut polled = Vec::from_iter((0..1000).flat_map(|at| download(20_000 + at, start_us(at), 2, 250_000)));
    polled.sort_by_key(|frame| frame.time_us);
    assert!(is_gap(&during(&polled, 0..10), &during(&polled, 15..25)));
}

/// Downloads of 61 ms, ten a second for five minutes, so that none is open at a whole second. With `untapped`, the
/// servers' frames of one in ten pass no tap.
fn one_at_a_time(untapped: bool) -> (Vec<Frame>, Vec<Frame>) {
    let one = |at: u16| {
        let frames = download(20_000 + at, i64::from(at) * 100_000, 1, 1000);
        frames.into_iter().filter(move |frame| frame.is_clients || !untapped || at % 10 != 3)
    };
    split(&Vec::from_iter((0..3000).flat_map(one)))
}

#[test]
fn a_capture_that_starts_or_ends_between_short_connections_is_missing_meanwhile() {
    for (clients, servers) in [false, true].map(one_at_a_time) {
        for (a, b) in [(&clients, &servers), (&servers, &clients)] {
            let whole = two_taps(a, b);
            assert!(!whole.partial().contains(&true));
            two_taps(a, &during(b, 0..150)).assert_right_or_partial(&whole);
            two_taps(a, &during(b, 100..300)).assert_right_or_partial(&whole);
        }
    }
}

#[test]
fn a_tap_whose_short_connections_pass_another_before_and_after_has_no_gap() {
    let (a, b) = one_at_a_time(true);
    let around = [during(&b, 0..100), during(&b, 200..300)].concat();
    let files = [("a", pcap(&a)), ("b", pcap(&during(&b, 100..200))), ("c", pcap(&around))];
    assert!(!Folder::of(&files).run("a b c").partial().contains(&true));
}

/// Its connections pass no other tap, so only its own last frames can tell.
#[test]
fn an_interface_that_stops_long_before_the_end_of_its_large_file_is_missing_meanwhile() {
    let (busy, other) = (downloads(0, 8, 450), download(1, 0, 40_000, 1000));
    let run = |busy: &[Frame]| {
        let mut frames = Vec::from_iter(busy.iter().map(|f| (0, f)).chain(other.iter().map(|f| (1, f))));
        frames.sort_by_key(|(_, frame)| frame.time_us);
        let mut file = PcapNg::new(2);
        frames.into_iter().for_each(|(interface, frame)| file.frame(interface, frame, 0));
        Folder::of(&[("m", file.0)]).run("m")
    };
    assert!(!run(&busy).partial().contains(&true));
    assert!(!run(&during(&busy, 0..7)).marked().contains(&false));
}

#[test]
fn a_tap_in_series_that_starts_late_or_ends_early_has_no_gap_but_marks_records() {
    let (clients, servers) = one_at_a_time(false);
    let mut all = [clients, servers].concat();
    all.sort_by_key(|frame| frame.time_us);
    let passes_b = |frame: &Frame| (frame.time_us - START_US) / 100_000 % 4 != 0;
    let b = shifted(&Vec::from_iter(all.iter().filter(|frame| passes_b(frame)).cloned()), 1000);
    two_taps(&all, &during(&b, 0..150)).assert_right_or_partial(&two_taps(&all, &b));
    two_taps(&all, &during(&b, 150..300)).assert_right_or_partial(&two_taps(&all, &b));
    all.retain(|frame| frame.time_us < START_US + 150 * SECOND || !passes_b(frame));
    assert!(!two_taps(&all, &during(&b, 0..150)).partial().contains(&true));
}

/// Ten connections with a segment every 50 ms.
fn long_downloads(start_s: i64, seconds: u32) -> Vec<Frame> {
    let one = |at: u16| {
        download(
            100 + 10 * start_s as u16 + at,
            start_s * SECOND + i64::from(at) * 5_000,
            20 * seconds,
            50_000,
        )
    };
    let mut frames = Vec::from_iter((0..10).flat_map(one));
    frames.sort_by_key(|frame| frame.time_us);
    frames
}

#[test]
fn connections_that_a_stop_cuts_off_are_partial_though_the_tap_had_long_lulls() {
    let jobs = [long_downloads(0, 10), long_downloads(16, 10), long_downloads(32, 10)].concat();
    let other = download(1, 0, 100, SECOND);
    let run = two_taps(&other, &during(&jobs, 0..34));
    assert!(
        run.records[21..].iter().all(|record| record.missing_taps.contains(&1)) && run.records.len() == 31
    );
}

#[test]
fn connections_that_only_a_stopped_tap_shows_are_partial_once_the_others_go_on_for_a_second() {
    let other = during(&download(1, 0, 2000, 10_000), 0..10);
    let run = two_taps(&other, &before(&long_downloads(0, 20), 8_985_000));
    assert_eq!(run.marked(), [true; 11]);
}

#[test]
fn a_start_over_a_second_late_shows_among_long_connections_that_pass_no_other_tap() {
    let (other, frames) = (download(1, 0, 100, SECOND), long_downloads(0, 100));
    assert!(!two_taps(&other, &frames).partial().contains(&true));
    for late_s in [2, 10] {
        assert_eq!(two_taps(&other, &during(&frames, late_s..999)).marked(), [true; 11]);
    }
}

#[test]
fn taps_in_series_that_are_missing_together_do_not_excuse_each_other() {
    let (a, b) = one_at_a_time(false);
    let run = |b: &[Frame]| {
        Folder::of(&[("a", pcap(&a)), ("b", pcap(b)), ("c", pcap(&shifted(b, 200)))]).run("a b c")
    };
    let whole = run(&b);
    assert!(!whole.partial().contains(&true));
    run(&during(&b, 0..150)).assert_right_or_partial(&whole);
    run(&during(&b, 150..300)).assert_right_or_partial(&whole);
}

#[test]
fn a_late_start_or_early_end_shows_though_a_client_goes_round_its_ports() {
    let one = |at: u16| {
        let mut frames = download(20_000 + at % 2000, i64::from(at) * 100_000, 1, 1000);
        for frame in &mut frames {
            // The highest bytes of the sequence and acknowledgement numbers.
            [38, 42].into_iter().for_each(|byte| frame.data[byte] += (at / 2000) as u8);
        }
        frames
    };
    let (a, b) = split(&Vec::from_iter((0..6000).flat_map(one)));
    let whole = two_taps(&a, &b);
    assert!(!whole.partial().contains(&true));
    two_taps(&a, &during(&b, 0..400)).assert_right_or_partial(&whole);
    two_taps(&a, &during(&b, 200..600)).assert_right_or_partial(&whole);
}

/// A tap with a lull of 0.9 s stops at 30 s. One of its connections has a packet at 14 s, and next at 31 s.
#[test]
fn a_connection_that_times_out_before_a_stop_is_evident_is_partial() {
    let mut silent = download(5, SECOND, 2, 15 * SECOND);
    silent[3..5].iter_mut().for_each(|frame| frame.time_us -= 2 * SECOND);
    let frames = merged(&[long_downloads(0, 27), long_downloads(28, 9)].concat(), &silent);
    let folder = Folder::of(&[("b", pcap(&during(&frames, 0..30)))]);
    let dense = [download(1, 0, 40_000, 200), download(2, 9 * SECOND, 40_000, 200)].concat();
    folder.add_pipe("a", pcap(&[dense, download(3, 18 * SECOND, 80, SECOND)].concat()));
    let run = folder.run("a b");
    let record = run.records.iter().find(|record| record.client.port() == 5).unwrap();
    assert!(record.missing_taps.contains(&1), "a connection that was cut off is whole");
}

#[test]
fn a_long_lull_at_the_end_leaves_the_records_usable() {
    let jobs = [long_downloads(0, 10), long_downloads(16, 10), long_downloads(32, 10)].concat();
    assert!(!two_taps(&download(1, 0, 50, SECOND), &during(&jobs, 0..34)).partial().contains(&true));
}

/// The clients' and the servers' frames of connections that were opened long before, and are at work from 50 s on.
fn pool(connections: u16) -> (Vec<Frame>, Vec<Frame>) {
    let one = |at: u16| download(100 + at, 50 * SECOND + i64::from(at) * 5_000, 100, 500_000).split_off(3);
    let mut frames = Vec::from_iter((0..connections).flat_map(one));
    frames.sort_by_key(|frame| frame.time_us);
    split(&frames)
}

fn merged(a: &[Frame], b: &[Frame]) -> Vec<Frame> {
    let mut frames = [a, b].concat();
    frames.sort_by_key(|frame| frame.time_us);
    frames
}

#[test]
fn connections_that_wake_together_are_usable_and_a_late_start_among_them_is_marked() {
    let other = download(1, 0, 100, SECOND);
    for (clients, servers) in [8, 40].map(pool) {
        for (a, b) in [(&clients, &servers), (&servers, &clients)] {
            let a = merged(&other, a);
            assert!(!two_taps(&a, b).partial().contains(&true));
            for late_us in [50_600_000, 53 * SECOND] {
                assert!(!two_taps(&a, &b[before(b, late_us).len()..]).marked().contains(&false));
            }
        }
    }
}

#[test]
fn connections_that_wake_together_are_usable_late_in_a_large_capture() {
    let (clients, servers) = pool(8);
    let is_marked = |segments: u32| {
        let c = [5, 6].map(|port| download(port, 0, segments, 200)).concat();
        let c = merged(&c, &download(4, 30 * SECOND, 70, SECOND));
        let a = merged(&download(1, 0, 100, SECOND), &clients);
        let files = [("a", pcap(&a)), ("b", pcap(&servers)), ("c", pcap(&c))];
        Folder::of(&files).run("a b c").partial().contains(&true)
    };
    assert!(!is_marked(500));
    assert!(!is_marked(50_000), "reports cannot use a record");
}

#[test]
fn connections_that_wake_together_are_usable_though_no_other_tap_shows_them() {
    let (clients, servers) = pool(8);
    let run = two_taps(&download(1, 0, 100, SECOND), &merged(&clients, &servers));
    assert!(!run.partial().contains(&true), "reports cannot use a record");
}

#[test]
fn a_senders_pause_hides_no_acks_that_came_back() {
    let one = |at: u16| download(100 + at, i64::from(at) * 50, 2_200, 10_000);
    let (acks, data) = split(&during(&merged(&Vec::from_iter((0..20).flat_map(one)), &[]), 0..20));
    let is_noticed = |data: &[Frame]| {
        let c = merged(&during(&acks, 7..10), &download(1, 0, 20, SECOND));
        let files = [("a", pcap(data)), ("b", pcap(&during(&acks, 0..7))), ("c", pcap(&c))];
        Folder::of(&files).run("a b c").records.iter().any(|record| record.missing_taps.contains(&1))
    };
    assert!(is_noticed(&data));
    assert!(is_noticed(&[during(&data, 0..15), during(&data, 19..20)].concat()), "the return is unnoticed");
}

/// All data moves from tap b to tap c after 7 s.
#[test]
fn a_large_move_is_no_gap_beside_a_path_without_a_tap_or_a_new_tap_that_stops_early() {
    let one = |at: u16| download(100 + at, i64::from(at) * 50, 9_000, 1_000);
    let (clients, servers) = split(&merged(&Vec::from_iter((0..20).flat_map(one)), &[]));
    let a = merged(&clients, &split(&download(1, 0, 95, 100_000)).0);
    let files =
        [("a", pcap(&a)), ("b", pcap(&during(&servers, 0..7))), ("c", pcap(&during(&servers, 7..99)))];
    let run = Folder::of(&files).run("a b c");
    assert_eq!((run.partial(), run.marked()), (vec![false; 21], vec![true; 21]));
}

#[test]
fn a_tap_that_the_route_leaves_has_no_gap_though_it_was_in_series() {
    let (clients, servers) = one_at_a_time(false);
    let all = merged(&clients, &servers);
    let run = two_taps(&all, &shifted(&during(&all, 0..150), 1000));
    assert!(!run.partial().contains(&true), "reports cannot use a record");
}

/// Downloads of 61 ms, a hundred in the first second of every ten.
fn bursts(first_port: u16) -> Vec<Frame> {
    let start_us = |at: u16| i64::from(at / 100) * 10 * SECOND + i64::from(at % 100) * 10_000;
    merged(&Vec::from_iter((0..2400).flat_map(|at| download(first_port + at, start_us(at), 1, 1000))), &[])
}

#[test]
fn a_capture_that_starts_or_ends_in_a_pause_of_all_traffic_is_missing_meanwhile() {
    let (clients, servers) = split(&bursts(20_000));
    for (a, b) in [(&clients, &servers), (&servers, &clients)] {
        let whole = two_taps(a, b);
        assert!(!whole.partial().contains(&true));
        for seconds in [0..125, 125..999, 0..225, 5..999] {
            two_taps(a, &during(b, seconds)).assert_right_or_partial(&whole);
        }
    }
}

/// Whether any record is partial if two minutes of short connections cease, and one tap goes on with `others` and with
/// bursts that it has always seen one way.
fn is_marked_after_ceasing(others: &[Frame]) -> bool {
    let steady = (0..4800).flat_map(|at| download(20_000 + at, i64::from(at) * 25_000, 1, 1000));
    let (clients, servers) = split(&merged(&Vec::from_iter(steady), &[]));
    let a = merged(&clients, &split(&shifted(&bursts(30_000), 5 * SECOND)).0);
    two_taps(&merged(&a, others), &servers).partial().contains(&true)
}

#[test]
fn bursts_that_were_always_one_way_do_not_make_a_tap_missing_whose_traffic_has_ceased() {
    let data = [&[2; 12][..], &[0x86, 0xdd, 0x60, 0, 0, 0, 0, 8, 89], &[1; 33], &[3], &[0; 28]].concat();
    let ospf_hello = |second| Frame {
        time_us: START_US + second * SECOND,
        is_clients: true,
        wire_len: 83,
        data: data.clone(),
    };
    assert!(!is_marked_after_ceasing(&Vec::from_iter((0..236).map(ospf_hello))));
}

#[test]
#[should_panic(expected = "the pause passes for a dark mirror")]
fn short_connections_that_cease_on_a_link_without_other_frames_are_no_gap() {
    assert!(!is_marked_after_ceasing(&[]), "the pause passes for a dark mirror");
}

/// The two sides of 20 s of downloads on 20 ports, half of which are in use at any time.
fn on_few_ports() -> (Vec<Frame>, Vec<Frame>) {
    let one = |at: u16| {
        let mut frames = download(20_000 + at % 20, i64::from(at) * 40_000, 20, 20_000);
        for frame in &mut frames {
            [38, 42].into_iter().for_each(|byte| frame.data[byte] += (at / 20) as u8);
        }
        frames
    };
    split(&merged(&Vec::from_iter((0..500).flat_map(one)), &[]))
}

#[test]
fn routes_that_move_to_new_taps_are_no_gap_though_ports_are_reused() {
    let ((clients, servers), long) = (on_few_ports(), split(&download(1, 0, 200, 100_000)));
    let (clients, servers) = (merged(&clients, &long.0), merged(&servers, &long.1));
    let run = |lost_us: i64| {
        let (a, c) = (before(&clients, 10 * SECOND), before(&servers, 9_700_000));
        let (b, d) = (&clients[before(&clients, 10 * SECOND + lost_us).len()..], &servers[c.len()..]);
        let files = [("a", pcap(&a)), ("b", pcap(b)), ("c", pcap(&c)), ("d", pcap(d))];
        Folder::of(&files).run("a b c d")
    };
    assert!(
        ![SECOND / 2, 3 * SECOND].iter().any(|&us| run(us).marked().contains(&false)),
        "a late start is unmarked"
    );
    assert!(!run(0).partial().contains(&true), "reports cannot use a record");
}

#[test]
fn a_late_start_shows_though_every_port_is_in_use_then_and_again_later() {
    let (clients, servers) = on_few_ports();
    for (a, b) in [(&clients, &servers), (&servers, &clients)] {
        assert_none_is_whole_and_one_way(&two_taps(a, &during(b, 10..99)));
    }
}

/// No connection both opens and closes before the start, and every port is opened again after it.
#[test]
fn a_late_start_shows_among_long_connections_whose_ports_are_reused() {
    let one = |at: u16| {
        let start_us = i64::from(at / 60) * 13 * SECOND + i64::from(at % 60) * 20_000 - 2 * SECOND;
        let mut frames = download(20_000 + at % 60, start_us, 24, 500_000);
        for frame in &mut frames {
            [38, 42].into_iter().for_each(|byte| frame.data[byte] += (at / 60) as u8);
        }
        frames
    };
    let (other, frames) = (download(1, 0, 29, SECOND), merged(&Vec::from_iter((0..180).flat_map(one)), &[]));
    assert!(!two_taps(&other, &during(&frames, 0..30)).partial().contains(&true));
    assert!(two_taps(&other, &during(&frames, 3..30)).marked()[0], "a late start is unmarked");
}

#[test]
fn lone_resets_at_a_tap_that_the_route_moves_to_are_no_gap() {
    let frames = downloads(0, 20, 20);
    let reset = |at: u16| {
        let mut frame = download(100 + at, 11 * SECOND + i64::from(at) * 200_000, 0, 0).remove(1);
        frame.data[47] = 0x14;
        frame
    };
    let run = |resets: u16| {
        let resets = Vec::from_iter((0..resets).map(reset));
        two_taps(&during(&frames, 0..10), &merged(&during(&frames, 10..99), &resets))
    };
    assert!(!run(0).partial().contains(&true));
    assert!(!run(40).partial().contains(&true), "reports cannot use a record");
}

#[test]
fn acks_that_move_to_a_new_tap_are_no_gap_though_all_their_ports_are_reused() {
    let (clients, servers) = on_few_ports();
    let (a, b) = (during(&clients, 0..10), during(&clients, 10..99));
    let run = Folder::of(&[("a", pcap(&a)), ("b", pcap(&b)), ("c", pcap(&servers))]).run("a b c");
    assert!(!run.partial().contains(&true), "reports cannot use a record");
}
