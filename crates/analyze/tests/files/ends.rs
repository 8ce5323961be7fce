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
        assert!(!whole.partial().contains(&true));
        for early_us in [150_000, 500_000, 950_000] {
            stopping(early_us).assert_right_or_partial(&whole);
        }
    }
}

#[test]
fn captures_that_stop_a_moment_apart_are_partial_only_where_a_packet_came_meanwhile() {
    let (clients, servers) = split(&downloads(0, 16, 20));
    for (early_us, (a, b)) in [50_000, 90_000].into_iter().zip([(&clients, &servers), (&servers, &clients)]) {
        let b = before(b, 15 * SECOND - early_us);
        let stop_us = b.last().unwrap().time_us;
        let run = two_taps(&before(a, 15 * SECOND), &b);
        // The whole records are those of captures that stop together.
        run.assert_right_or_partial(&two_taps(&before(a, stop_us - START_US + 1), &b));
        let later = Vec::from_iter(run.records.iter().map(|record| record.last_seen_us > stop_us as u64));
        assert_eq!(run.partial(), later);
    }
}

#[test]
fn captures_that_start_and_stop_together_in_mid_traffic_are_whole_though_a_clock_is_off() {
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
                assert!(two_taps(a, &b[before(b, late_us).len()..]).partial()[0], "{late_us}");
            }
        }
    }
}

fn assert_none_is_whole_and_one_way(run: &Run) {
    let is_wrong = |record: &crosstap_record::Record| {
        record.path == crosstap_record::Path::OneWay && record.partial_scope().is_none()
    };
    assert!(!run.records.iter().any(is_wrong), "a record is whole and one-way");
}

#[test]
fn a_long_capture_that_stops_under_a_second_early_is_missing_meanwhile() {
    let (a, b) = split(&downloads(0, 16, 300));
    assert_none_is_whole_and_one_way(&two_taps(&before(&a, 15 * SECOND), &before(&b, 14_050_000)));
}

#[test]
fn a_long_capture_that_had_a_lull_is_missing_from_its_last_packet_on() {
    let lull_us = 490_000;
    let (a, b) = split(&[downloads(0, 4, 300), shifted(&downloads(4, 18, 300), lull_us)].concat());
    for early_us in [700_000, 950_000] {
        let b = before(&b, 17 * SECOND - early_us);
        let (run, stop_us) = (two_taps(&before(&a, 17 * SECOND), &b), b.last().unwrap().time_us);
        let later = Vec::from_iter(run.records.iter().map(|record| record.last_seen_us > stop_us as u64));
        assert_eq!(run.partial(), later);
    }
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
        assert_eq!(two_taps(a, &b[before(b, 2_700_000).len()..]).partial(), [true; 10]);
        assert_eq!(two_taps(a, &shifted(b, 400_000)).partial(), [false; 10]);
    }
}

/// Nothing answers this tap's packets, so only its own silence shows the stop.
#[test]
fn a_busy_capture_that_stops_early_by_more_than_clocks_explain_marks_what_came_meanwhile() {
    let frames = downloads(0, 16, 20);
    let half =
        |half| Vec::from_iter(frames.iter().filter(|f| (f.data[35] ^ f.data[37]) % 2 == half).cloned());
    let long = Vec::from_iter((0..10).flat_map(|at| download(100 + at, i64::from(at) * 5_000, 400, 50_000)));
    let mut b = before(&[half(1), long].concat(), 14_300_000);
    b.sort_by_key(|frame| frame.time_us);
    let (run, stop_us) = (two_taps(&before(&half(0), 15 * SECOND), &b), b.last().unwrap().time_us);
    let later = Vec::from_iter(run.records.iter().map(|record| record.last_seen_us > stop_us as u64));
    assert_eq!(run.partial(), later);
}

/// An open bug: see journal/bugs/captures-that-stop-apart.md.
#[test]
#[should_panic(expected = "a record is whole and one-way")]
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
fn a_tap_whose_short_connections_pass_another_before_and_after_is_not_missing() {
    let (a, b) = one_at_a_time(true);
    let around = [during(&b, 0..100), during(&b, 200..300)].concat();
    let files = [("a", pcap(&a)), ("b", pcap(&during(&b, 100..200))), ("c", pcap(&around))];
    assert!(!Folder::of(&files).run("a b c").partial().contains(&true));
}

/// Its connections pass no other tap, so only its own last frames can tell.
#[test]
fn an_interface_that_stops_long_before_the_end_of_its_large_file_is_missing_meanwhile() {
    let (busy, other) = (downloads(0, 8, 450), download(1, 0, 40_000, 1000));
    let partial = |busy: &[Frame]| {
        let mut frames = Vec::from_iter(busy.iter().map(|f| (0, f)).chain(other.iter().map(|f| (1, f))));
        frames.sort_by_key(|(_, frame)| frame.time_us);
        let mut file = PcapNg::new(2);
        frames.into_iter().for_each(|(interface, frame)| file.frame(interface, frame, 0));
        Folder::of(&[("m", file.0)]).run("m").partial()
    };
    assert!(!partial(&busy).contains(&true));
    assert!(!partial(&during(&busy, 0..7)).contains(&false));
}

#[test]
fn a_tap_in_series_is_missing_unless_its_traffic_has_ceased() {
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
    two_taps(&other, &during(&jobs, 0..34)).assert_right_or_partial(&two_taps(&other, &jobs));
}

#[test]
fn connections_that_only_a_stopped_tap_shows_are_partial_once_the_others_go_on_for_a_second() {
    let other = during(&download(1, 0, 2000, 10_000), 0..10);
    let run = two_taps(&other, &before(&long_downloads(0, 20), 8_985_000));
    assert_eq!(run.partial(), [true; 11]);
}

#[test]
fn a_start_over_a_second_late_shows_among_long_connections_that_pass_no_other_tap() {
    let (other, frames) = (download(1, 0, 100, SECOND), long_downloads(0, 100));
    assert!(!two_taps(&other, &frames).partial().contains(&true));
    for late_s in [2, 10] {
        assert_eq!(two_taps(&other, &during(&frames, late_s..999)).partial(), [true; 11]);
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

#[test]
fn connections_that_a_stop_cuts_off_are_partial_beside_a_long_pipe() {
    let jobs = [long_downloads(0, 10), long_downloads(16, 10), long_downloads(32, 10)].concat();
    let folder = Folder::of(&[("b", pcap(&during(&jobs, 0..34)))]);
    // What is held of the pipe beforehand ends before the stop.
    let dense = [download(1, 0, 40_000, 200), download(2, 9 * SECOND, 40_000, 200)].concat();
    folder.add_pipe("a", pcap(&[dense, download(3, 18 * SECOND, 80, SECOND)].concat()));
    let run = folder.run("a b");
    let is_cut_off =
        |record: &&crosstap_record::Record| record.first_seen_us as i64 >= START_US + 32 * SECOND;
    let mut cut_off = run.records.iter().filter(is_cut_off);
    assert!(cut_off.all(|record| record.partial_scope().is_some()), "a connection that was cut off is whole");
}

/// A tap with a lull of 0.9 s stops at 30 s. One of its connections has a packet at `silent_from_us`, and next at 31 s.
fn assert_silent_connection_is_partial_beside_a_long_pipe(silent_from_us: i64) {
    let mut silent = download(5, SECOND, 2, 15 * SECOND);
    silent[3..5].iter_mut().for_each(|frame| frame.time_us += silent_from_us - 16 * SECOND);
    let frames = merged(&[long_downloads(0, 27), long_downloads(28, 9)].concat(), &silent);
    let folder = Folder::of(&[("b", pcap(&during(&frames, 0..30)))]);
    let dense = [download(1, 0, 40_000, 200), download(2, 9 * SECOND, 40_000, 200)].concat();
    folder.add_pipe("a", pcap(&[dense, download(3, 18 * SECOND, 80, SECOND)].concat()));
    let run = folder.run("a b");
    let record = run.records.iter().find(|record| record.client.port() == 5).unwrap();
    assert!(!record.missing_taps.is_empty(), "a connection that was cut off is whole");
}

#[test]
fn beside_a_long_pipe_the_gap_begins_as_soon_as_the_stop_is_evident() {
    assert_silent_connection_is_partial_beside_a_long_pipe(16_100_000);
}

/// An open bug: see journal/bugs/captures-that-stop-apart.md.
#[test]
#[should_panic(expected = "a connection that was cut off is whole")]
fn a_connection_that_times_out_before_a_stop_is_evident_is_partial() {
    assert_silent_connection_is_partial_beside_a_long_pipe(14 * SECOND);
}

#[test]
fn a_long_lull_at_the_end_is_no_stop_if_all_ends_are_known() {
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
fn connections_that_wake_together_are_no_late_start_if_another_tap_shows_that_they_slept() {
    let other = download(1, 0, 100, SECOND);
    for (clients, servers) in [8, 40].map(pool) {
        for (a, b) in [(&clients, &servers), (&servers, &clients)] {
            let a = merged(&other, a);
            assert!(!two_taps(&a, b).partial().contains(&true));
            for late_us in [50_600_000, 53 * SECOND] {
                assert!(!two_taps(&a, &b[before(b, late_us).len()..]).partial().contains(&false));
            }
            // This may have been the other side of one that the tap missed.
            let a = merged(&a, &download(2, 20 * SECOND, 1, 1000)[3..4]);
            assert!(!two_taps(&a, b).partial().contains(&false));
        }
    }
}

#[test]
fn connections_that_wake_together_hide_no_late_start_that_shows_beyond_a_third_taps_sample() {
    let ((clients, servers), bulk) = (pool(8), [5, 6].map(|port| download(port, 0, 50_000, 200)).concat());
    let (a, one_way) = (merged(&download(1, 0, 100, SECOND), &clients), download(3, 20 * SECOND, 9, SECOND));
    let c = [bulk, split(&one_way[3..]).0, download(4, 30 * SECOND, 70, SECOND)].concat();
    let run =
        Folder::of(&[("a", pcap(&a)), ("b", pcap(&servers)), ("c", pcap(&merged(&c, &[])))]).run("a b c");
    assert_none_is_whole_and_one_way(&run);
}

/// An open bug: see journal/bugs/captures-that-stop-apart.md.
#[test]
#[should_panic(expected = "a complete capture has partial records")]
fn connections_that_wake_together_are_no_late_start_though_beyond_a_third_taps_sample() {
    let (clients, servers) = pool(8);
    let is_marked = |segments: u32| {
        let c = [5, 6].map(|port| download(port, 0, segments, 200)).concat();
        let c = merged(&c, &download(4, 30 * SECOND, 70, SECOND));
        let a = merged(&download(1, 0, 100, SECOND), &clients);
        let files = [("a", pcap(&a)), ("b", pcap(&servers)), ("c", pcap(&c))];
        Folder::of(&files).run("a b c").partial().contains(&true)
    };
    assert!(!is_marked(500));
    assert!(!is_marked(50_000), "a complete capture has partial records");
}

/// It cannot be known: see journal/bugs/captures-that-stop-apart.md.
#[test]
#[should_panic(expected = "a complete capture has partial records")]
fn connections_that_wake_together_are_no_late_start_though_no_other_tap_shows_them() {
    let (clients, servers) = pool(8);
    let run = two_taps(&download(1, 0, 100, SECOND), &merged(&clients, &servers));
    assert!(!run.partial().contains(&true), "a complete capture has partial records");
}

#[test]
fn a_large_capture_whose_connections_all_go_on_at_another_tap_has_not_stopped() {
    let one = |at: u16| download(100 + at, i64::from(at) * 50, 9_000, 1_000);
    let (clients, servers) = split(&merged(&Vec::from_iter((0..20).flat_map(one)), &[]));
    let (early, late) = (during(&servers, 0..7), during(&servers, 7..99));
    let is_missing = |c: &[Frame]| {
        let files = [("a", pcap(&clients)), ("b", pcap(&early)), ("c", pcap(c))];
        Folder::of(&files).run("a b c").records.iter().any(|record| record.missing_taps.contains(&1))
    };
    assert!(!is_missing(&late));
    // Here the other tap is in series, shows every third packet, or lacks some after the end.
    assert!(is_missing(&shifted(&servers, 200)));
    assert!(is_missing(&Vec::from_iter(servers.iter().step_by(3).cloned())));
    assert!(is_missing(&late[500..]));
}

/// Whether tap b is missing, if its answers move to tap c after 7 s, and back to its uncaptured link after `back_s`.
fn is_missing_after_failback(every_us: i64, back_s: i64) -> bool {
    let one = |at: u16| download(100 + at, i64::from(at) * 50, (16 * SECOND / every_us) as u32, every_us);
    let (clients, servers) = split(&merged(&Vec::from_iter((0..20).flat_map(one)), &[]));
    let c = merged(&during(&servers, 7..back_s), &download(1, 0, 15, SECOND));
    // Its first sample ends before the return.
    let a = merged(&clients, &download(2, 0, 40_000, 100));
    let files = [("a", pcap(&a)), ("b", pcap(&during(&servers, 0..7))), ("c", pcap(&c))];
    Folder::of(&files).run("a b c").records.iter().any(|record| record.missing_taps.contains(&1))
}

#[test]
fn a_large_capture_has_stopped_if_the_route_comes_back_to_its_link() {
    assert!(is_missing_after_failback(1_000, 10) && !is_missing_after_failback(1_000, 99));
}

#[test]
fn a_small_capture_beside_a_large_one_has_stopped_if_the_route_comes_back_to_its_link() {
    assert!(is_missing_after_failback(2_500, 10) && !is_missing_after_failback(2_500, 99));
}

#[test]
fn a_reused_port_after_a_move_is_no_return_to_the_stopped_tap() {
    let one = |at: u16| download(100 + at, i64::from(at) * 50, 9_000, 1_000);
    let mut again = download(100, 10 * SECOND, 4, SECOND);
    again.iter_mut().for_each(|frame| [38, 42].into_iter().for_each(|byte| frame.data[byte] += 9));
    let (clients, servers) = split(&merged(&Vec::from_iter((0..20).flat_map(one)), &again));
    let files =
        [("a", pcap(&clients)), ("b", pcap(&during(&servers, 0..7))), ("c", pcap(&during(&servers, 7..99)))];
    assert!(!Folder::of(&files).run("a b c").records.iter().any(|record| record.missing_taps.contains(&1)));
}

#[test]
fn acks_that_come_back_to_a_link_whose_capture_has_stopped_are_a_gap() {
    let one = |at: u16| download(100 + at, i64::from(at) * 50, 1_600, 10_000);
    let (acks, data) = split(&during(&merged(&Vec::from_iter((0..20).flat_map(one)), &[]), 0..15));
    let c = merged(&during(&acks, 7..10), &download(1, 0, 15, SECOND));
    let run =
        Folder::of(&[("a", pcap(&data)), ("b", pcap(&during(&acks, 0..7))), ("c", pcap(&c))]).run("a b c");
    assert!(run.records.iter().any(|record| !record.missing_taps.is_empty()), "the return is unnoticed");
}

/// An open bug: see journal/bugs/ends-among-short-connections.md.
#[test]
#[should_panic(expected = "the return is unnoticed")]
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

/// Whether tap b is missing, if the ACKs of long downloads move to tap c after 7 s. `others` pass tap a with the data.
fn is_missing_after_acks_move(every_us: i64, c_until_s: i64, c_goes_on: bool, others: &[Frame]) -> bool {
    let one = |at: u16| download(100 + at, i64::from(at) * 50, (17 * SECOND / every_us) as u32, every_us);
    let (acks, data) = split(&during(&merged(&Vec::from_iter((0..20).flat_map(one)), &[]), 0..16));
    let c = merged(&during(&acks, 7..c_until_s), &download(1, 0, if c_goes_on { 15 } else { 8 }, SECOND));
    let files = [("a", pcap(&merged(&data, others))), ("b", pcap(&during(&acks, 0..7))), ("c", pcap(&c))];
    Folder::of(&files).run("a b c").records.iter().any(|record| record.missing_taps.contains(&1))
}

#[test]
fn acks_that_come_back_to_the_link_of_a_large_capture_are_a_gap() {
    assert!(is_missing_after_acks_move(1_000, 10, true, &[]));
    assert!(!is_missing_after_acks_move(1_000, 99, true, &[]));
}

#[test]
fn clients_that_vanish_after_a_move_are_no_acks_that_came_back() {
    // Each server is answered at tap c, speaks once more after 6 s, and gets no answer.
    let one = |at: u16| download(200 + at, 6 * SECOND + i64::from(at) * 50, 9, 2 * SECOND);
    let (acks, data) = split(&merged(&Vec::from_iter((0..6).flat_map(one)), &[]));
    let long = |at: u16| download(100 + at, i64::from(at) * 50, 170, 100_000);
    let (more_acks, more_data) = split(&during(&merged(&Vec::from_iter((0..90).flat_map(long)), &[]), 0..16));
    let acks = merged(&during(&acks, 0..9), &more_acks);
    let a = merged(&[during(&data, 0..9), during(&data, 14..15)].concat(), &more_data);
    let files = [("a", pcap(&a)), ("b", pcap(&during(&acks, 0..7))), ("c", pcap(&during(&acks, 7..99)))];
    assert!(!Folder::of(&files).run("a b c").records.iter().any(|record| record.missing_taps.contains(&1)));
}

#[test]
fn acks_that_move_have_not_come_back_if_others_never_showed_or_their_new_capture_stops() {
    let one_way = Vec::from_iter((0..20).flat_map(|at| download(200 + at, 0, 150, 100_000)));
    assert!(!is_missing_after_acks_move(10_000, 99, true, &split(&one_way).1));
    assert!(!is_missing_after_acks_move(10_000, 10, false, &[]));
}

/// Whether tap b is missing, if it is large and all its data moves to tap c. `others` pass tap a with the ACKs.
fn is_missing_after_a_large_move(others: &[Frame], is_piped: bool) -> bool {
    let one = |at: u16| download(100 + at, i64::from(at) * 50, 9_000, 1_000);
    let (clients, servers) = split(&merged(&Vec::from_iter((0..20).flat_map(one)), &[]));
    let a = pcap(&merged(&clients, others));
    let folder = Folder::of(&[("b", pcap(&during(&servers, 0..7))), ("c", pcap(&during(&servers, 7..99)))]);
    if is_piped {
        folder.add_pipe("a", a);
    } else {
        std::fs::write(folder.path("a"), a).unwrap();
    }
    folder.run("a b c").records.iter().any(|record| record.missing_taps.contains(&1))
}

/// An open bug: see journal/bugs/ends-among-short-connections.md.
#[test]
#[should_panic(expected = "a complete capture has a gap")]
fn a_large_move_is_no_gap_beside_a_path_without_a_tap() {
    let other = download(1, 0, 90, 100_000);
    assert!(!is_missing_after_a_large_move(&other, false));
    assert!(!is_missing_after_a_large_move(&split(&other).0, false), "a complete capture has a gap");
}

/// An open bug: see journal/bugs/ends-among-short-connections.md.
#[test]
#[should_panic(expected = "a complete capture has a gap")]
fn a_large_move_is_no_gap_beside_a_new_tap_that_stops_early() {
    let one = |at: u16| download(100 + at, i64::from(at) * 50, 14_000, 1_000);
    let (clients, servers) = split(&merged(&Vec::from_iter((0..20).flat_map(one)), &[]));
    let (b, c) = (during(&servers, 0..7), during(&servers, 7..11));
    let run = Folder::of(&[("a", pcap(&clients)), ("b", pcap(&b)), ("c", pcap(&c))]).run("a b c");
    assert!(run.records.iter().all(|record| record.missing_taps.contains(&2)));
    assert!(
        !run.records.iter().any(|record| record.missing_taps.contains(&1)),
        "a complete capture has a gap"
    );
}

/// An open bug: see journal/bugs/ends-among-short-connections.md.
#[test]
#[should_panic(expected = "a complete capture has a gap")]
fn a_large_move_is_no_gap_beside_a_long_pipe() {
    assert!(!is_missing_after_a_large_move(&[], true), "a complete capture has a gap");
}

/// It cannot be known: see journal/bugs/ends-among-short-connections.md.
#[test]
#[should_panic(expected = "a complete capture has partial records")]
fn a_tap_that_the_route_leaves_is_not_missing_though_it_was_in_series() {
    let (clients, servers) = one_at_a_time(false);
    let all = merged(&clients, &servers);
    let run = two_taps(&all, &shifted(&during(&all, 0..150), 1000));
    assert!(!run.partial().contains(&true), "a complete capture has partial records");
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
#[should_panic(expected = "a complete capture has partial records")]
fn routes_that_move_to_new_taps_are_no_gap_though_ports_are_reused() {
    let ((clients, servers), long) = (on_few_ports(), split(&download(1, 0, 200, 100_000)));
    let (clients, servers) = (merged(&clients, &long.0), merged(&servers, &long.1));
    let is_marked = |lost_us: i64| {
        let (a, c) = (before(&clients, 10 * SECOND), before(&servers, 9_700_000));
        let (b, d) = (&clients[before(&clients, 10 * SECOND + lost_us).len()..], &servers[c.len()..]);
        let files = [("a", pcap(&a)), ("b", pcap(b)), ("c", pcap(&c)), ("d", pcap(d))];
        Folder::of(&files).run("a b c d").records.iter().any(|record| !record.missing_taps.is_empty())
    };
    assert!(is_marked(SECOND / 2) && is_marked(3 * SECOND), "a late start is unmarked");
    assert!(!is_marked(0), "a complete capture has partial records");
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
    assert!(two_taps(&other, &during(&frames, 3..30)).partial()[0], "a late start is unmarked");
}

/// It cannot be known: see journal/bugs/late-start-at-a-route-change.md.
#[test]
#[should_panic(expected = "a complete capture has partial records")]
fn lone_resets_at_a_tap_that_the_route_moves_to_are_no_late_start() {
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
    assert!(!run(40).partial().contains(&true), "a complete capture has partial records");
}

/// An open bug: see journal/bugs/late-start-at-a-route-change.md.
#[test]
#[should_panic(expected = "a complete capture has partial records")]
fn acks_that_move_to_a_new_tap_are_no_late_start_though_all_their_ports_are_reused() {
    let (clients, servers) = on_few_ports();
    let (a, b) = (during(&clients, 0..10), during(&clients, 10..99));
    let run = Folder::of(&[("a", pcap(&a)), ("b", pcap(&b)), ("c", pcap(&servers))]).run("a b c");
    assert!(!run.partial().contains(&true), "a complete capture has partial records");
}
