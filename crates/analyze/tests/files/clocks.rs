//! Clocks that are off, step or stand still.

use std::collections::BTreeMap;

use crosstap_analyze::{Analysis, AnalysisSettings, open_taps};
use crosstap_inputs::Options;
use crosstap_record::{PartialReason, PartialScope, Record};
use crosstap_timing::Micros;

use crate::build::*;

const OFFSETS_US: [i64; 6] = [700_000, -2 * SECOND, 5 * SECOND, 37 * SECOND, 3600 * SECOND, -7200 * SECOND];

/// An estimate is off by half the difference between the delays each way.
#[track_caller]
fn assert_offsets(run: &Run, expected_us: &[i64]) {
    let is_close = |(found, expected): (&i64, &i64)| found.abs_diff(*expected) <= 50_000;
    assert!(
        run.offsets_us.iter().zip(expected_us).all(is_close),
        "{:?}, not {expected_us:?}",
        run.offsets_us
    );
}

#[test]
fn one_connection_is_enough_to_correct_a_clock_in_series_or_with_split_directions() {
    let frames = download(40_000, 0, 10, 100_000);
    for (a, b) in [split(&frames), (frames.clone(), shifted(&frames, 1000))] {
        for offset_us in OFFSETS_US {
            // The names must not pass for a rotation, although the files seem to follow each other.
            let run =
                Folder::of(&[("tap1.pcap", pcap(&a)), ("tap2.pcap", pcap(&shifted(&b, offset_us)))]).run("*");
            assert_eq!(run.taps, ["tap1", "tap2"]);
            assert_offsets(&run, &[0, offset_us]);
            assert_eq!(run.totals(), [1, 0, 10_000, 0, 0]);
            assert_eq!(run.records[0].rtt_min_us, Some(20_000));
        }
    }
}

#[test]
fn the_clocks_that_most_taps_share_are_taken_for_right() {
    let taps = generated("carrier,taps=5,pps=1k,duration=20s");
    let run = |offsets_us: [i64; 5]| {
        let files = ["a", "b", "c", "d", "e"].into_iter().zip(&taps).zip(offsets_us);
        Folder::of(&Vec::from_iter(files.map(|((name, frames), us)| (name, pcap(&shifted(frames, us))))))
            .run("*")
    };
    let (right, offsets_us) = (run([0; 5]), [3600 * SECOND, 0, -3 * SECOND, 0, 0]);
    assert_eq!(right.offsets_us, [0; 5]);
    let corrected = run(offsets_us);
    assert_offsets(&corrected, &offsets_us);
    assert_eq!(corrected.totals(), right.totals());
}

#[test]
fn a_few_segments_among_many_other_frames_are_enough_to_correct_a_clock() {
    let mut others = download(1, SECOND, 35_000, 20);
    others.iter_mut().for_each(|frame| frame.data[23] = 17);
    let (a, b) = split(&download(40_000, 0, 3, 100_000));
    let [a, b] = [a, b].map(|frames| [frames, others.clone()].concat());
    let run = Folder::of(&[("a", pcap(&a)), ("b", pcap(&shifted(&b, 5 * SECOND)))]).run("a b");
    assert_offsets(&run, &[0, 5 * SECOND]);
}

#[test]
fn a_clock_that_was_never_set_is_the_one_that_is_corrected() {
    let (a, b) = split(&download(40_000, 0, 10, 100_000));
    let run = Folder::of(&[("a", pcap(&shifted(&a, 100 * SECOND - START_US))), ("b", pcap(&b))]).run("a b");
    assert_offsets(&run, &[100 * SECOND - START_US, 0]);
}

#[test]
fn clocks_within_max_skew_are_left_alone() {
    let (a, b) = split(&download(40_000, 0, 10, 100_000));
    for offset_us in [-450_000, 200_000] {
        let run = Folder::of(&[("a", pcap(&a)), ("b", pcap(&shifted(&b, offset_us)))]).run("a b");
        assert_eq!((&run.offsets_us[..], run.totals()), (&[0, 0][..], [1, 0, 10_000, 0, 0]));
    }
}

/// Each starts at the same time by its own clock, so their first frames share nothing.
#[test]
fn captures_that_a_timer_started_on_different_clocks_are_aligned_also_through_pipes() {
    let taps = generated("carrier,taps=2,pps=2k,duration=30s");
    let (a, b) = (pcap(&taps[0]), pcap(&during(&shifted(&taps[1], -5 * SECOND), 0..30)));
    let folder = Folder::of(&[("a", a.clone()), ("b", b.clone())]);
    let from_files = folder.run("a b");
    assert_offsets(&from_files, &[0, -5 * SECOND]);
    folder.add_pipe("x", a);
    folder.add_pipe("y", b);
    assert_eq!(folder.run("a=x b=y").totals(), from_files.totals());
}

#[test]
fn a_clock_that_no_one_offset_corrects_makes_the_records_partial() {
    let frames = download(40_000, 0, 100, 100_000);
    let stepping = [during(&frames, 0..5), shifted(&during(&frames, 5..99), 4 * SECOND)].concat();
    assert_eq!(Folder::of(&[("a", pcap(&frames)), ("b", pcap(&stepping))]).run("a b").partial(), [true]);
}

#[test]
fn a_step_back_keeps_the_order_and_is_a_gap() {
    for (segments, step_us) in [(100, 100_000), (100, 400_000), (100, 30 * SECOND), (3000, 100_000)] {
        let frames = download(40_000, 0, segments, 2000);
        let (before, after) = frames.split_at(frames.len() / 2);
        let run = Folder::of(&[("a", pcap(&[before, &shifted(after, -step_us)].concat()))]).run("a");
        assert_eq!(run.totals(), [1, 1, u64::from(segments) * 1000, 0, 0], "{step_us}");
    }
}

#[test]
fn frames_that_two_queues_wrote_in_turns_are_sorted_in_a_file_and_in_a_pipe() {
    let frames = [download(40_000, 0, 9000, 1000), download(40_001, 300, 9000, 1000)].concat();
    let (mut in_order, mut in_turns) = (frames.clone(), frames);
    in_order.sort_by_key(|frame| frame.time_us);
    in_turns.sort_by_key(|frame| frame.time_us / 100_000);
    let folder = Folder::of(&[("ordered", pcap(&in_order)), ("turns", pcap(&in_turns))]);
    folder.add_pipe("pipe", pcap(&in_turns));
    let right = folder.run("a=ordered");
    assert_eq!(right.partial(), [false; 2]);
    assert_eq!(folder.run("a=turns").records, right.records);
    assert_eq!(folder.run("a=pipe").records, right.records);
}

#[test]
fn timestamps_that_stand_still_time_nothing() {
    let clocks: [fn(i64) -> i64; 3] = [|_| 0, |_| START_US, |time_us| time_us - time_us % SECOND];
    for clock in clocks {
        let mut frames = download(40_000, 0, 30, 100_000);
        frames.iter_mut().for_each(|frame| frame.time_us = clock(frame.time_us));
        let run = Folder::of(&[("a", pcap(&frames))]).run("a");
        assert_eq!(run.totals(), [1, 0, 30_000, 0, 0]);
        assert_eq!((run.records[0].rtt_min_us, run.records[0].handshake_rtt_us), (None, None));
    }
}

#[test]
fn zero_timestamps_among_true_ones_move_nothing() {
    for zeros in [0..3, 50..150] {
        let mut frames = download(40_000, 0, 100, 100_000);
        frames[zeros].iter_mut().for_each(|frame| frame.time_us = 0);
        let run = Folder::of(&[("a", pcap(&frames))]).run("a");
        assert_eq!(run.totals(), [1, 0, 100_000, 0, 0]);
        assert!(run.records[0].first_seen.as_micros() >= START_US as u64);
        assert!(run.records[0].rtt_min_us.is_none_or(|rtt_us| rtt_us == 20_000));
    }
}

#[test]
fn a_step_forward_after_the_sample_is_corrected_and_a_silence_is_not() {
    let taps = generated("carrier,taps=2,pps=5k,duration=60s");
    let run = |a: &[Frame], b: &[Frame]| Folder::of(&[("a", pcap(a)), ("b", pcap(b))]).run("a b");
    let stepped = |frames, by_us| [during(frames, 0..40), shifted(&during(frames, 40..99), by_us)].concat();
    let [records, _, bytes, retransmissions, _] = run(&taps[0], &taps[1]).totals();
    for step_us in [2 * SECOND, 3600 * SECOND] {
        let [found_records, partial, found_bytes, found, _] =
            run(&taps[0], &stepped(&taps[1], step_us)).totals();
        assert_eq!((found_records, found_bytes, found), (records, bytes, retransmissions));
        assert!((1..records).contains(&partial));
    }
    let both = run(&stepped(&taps[0], 5 * SECOND), &stepped(&taps[1], 5 * SECOND));
    assert_eq!(
        both.records.iter().map(|record| record.last_seen.as_micros() as i64 / SECOND).max(),
        Some(START_US / SECOND + 64)
    );
}

#[test]
fn a_step_in_a_lull_is_corrected_whether_or_not_senders_show_their_clocks() {
    let (busy, slow) = (
        generated("carrier,taps=1,pps=20k,duration=6s").remove(0),
        download(40_000, 6 * SECOND, 1000, 20_000),
    );
    for slow in [with_timestamps(slow.clone()), slow] {
        let frames = [&busy[..], &slow].concat();
        for step_us in [2 * SECOND, 60 * SECOND] {
            let stepped = [during(&frames, 0..16), shifted(&during(&frames, 16..99), step_us)].concat();
            let run = Folder::of(&[("a", pcap(&frames)), ("b", pcap(&shifted(&stepped, 1000)))]).run("a b");
            let last_s = run.records.iter().map(|record| record.last_seen.as_micros() as i64 / SECOND).max();
            assert_eq!(last_s, Some(START_US / SECOND + 26));
        }
    }
}

/// Thirty downloads that pause for ten seconds after their handshakes.
fn pausing_downloads() -> Vec<Frame> {
    let one = |at: u16| download(40_000 + at, i64::from(at) * 100_000, 1, 10 * SECOND);
    let mut frames = Vec::from_iter((0..30).flat_map(one));
    frames.sort_by_key(|frame| frame.time_us);
    frames
}

#[test]
fn connections_that_wake_up_at_another_tap_show_no_offset() {
    let frames = pausing_downloads();
    let (early, late) = (during(&frames, 0..5), during(&frames, 5..99));
    let run = Folder::of(&[("a", pcap(&early)), ("b", pcap(&late))]).run("a b");
    assert_eq!(run.offsets_us, [0, 0]);
    assert_eq!(run.totals(), [30, 0, 30_000, 0, 0]);
}

#[test]
fn syns_at_one_tap_and_their_answers_at_another_show_an_offset() {
    let handshakes = (0..30).map(|at| download(40_000 + at, i64::from(at) * 100_000, 0, 0));
    let (syns, answers) = split(&Vec::from_iter(handshakes.flat_map(|frames| frames.into_iter().take(2))));
    for offset_us in [0, -2 * SECOND, 10 * SECOND] {
        let run = Folder::of(&[("a", pcap(&syns)), ("b", pcap(&shifted(&answers, offset_us)))]).run("a b");
        assert_offsets(&run, &[0, offset_us]);
    }
}

#[test]
fn a_late_frame_is_sorted_however_many_came_in_order_before() {
    let frames = download(40_000, 0, 12_000, 20_000);
    for (at, by) in [(3001, 2), (20_001, 2), (20_001, 90)] {
        let mut late = frames.clone();
        late[at..=at + by].rotate_left(1);
        let (first, second) = late.split_at(1500);
        let folder = Folder::of(&[("right", pcap(&frames)), ("t1", pcap(first)), ("t2", pcap(second))]);
        folder.add_pipe("pipe", pcap(&late));
        let right = folder.run("t=right").records;
        assert_eq!(Folder::of(&[("t", pcap(&late))]).run("t").records, right);
        assert_eq!(folder.run("t=t1 t=t2").records, right);
        assert_eq!(folder.run("t=pipe").records, right);
    }
}

#[test]
fn two_clocks_in_one_file_make_its_records_partial_unless_one_stamps_no_tcp() {
    let mut frames = [download(40_000, 0, 20, 100_000), download(40_001, 60 * SECOND, 20, 100_000)].concat();
    let right = frames.clone();
    frames.iter_mut().filter(|frame| !frame.is_clients).for_each(|frame| frame.time_us += 37 * SECOND);
    assert!(!Folder::of(&[("a", pcap(&frames))]).run("a").partial().contains(&false));

    let mut frames = right;
    for at in [60, 50, 20, 10] {
        frames.insert(at, shifted(&frames[at..=at], -37 * SECOND).remove(0));
        frames[at].data[23] = 17;
    }
    assert_eq!(Folder::of(&[("a", pcap(&frames))]).run("a").totals(), [2, 0, 40_000, 0, 0]);
}

#[test]
fn nanoseconds_under_the_magic_number_of_microseconds_are_refused() {
    let mut file = pcap(&download(40_000, 0, 10, 100_000));
    for record in file[24..].chunks_mut(16 + 54) {
        let nanos = 1000 * u32::from_le_bytes(record[4..8].try_into().unwrap());
        record[4..8].copy_from_slice(&nanos.to_le_bytes());
    }
    assert!(Folder::of(&[("a", file)]).try_run("a").err().unwrap().to_string().contains("count nanoseconds"));
}

#[test]
fn what_sorting_needs_comes_out_of_the_budget() {
    let mut frames = download(40_000, 0, 4000, 100);
    frames.iter_mut().for_each(|frame| frame.data.resize(1054, 0));
    let fits = |frames: &[Frame]| {
        let folder = Folder::of(&[("a", pcap(frames))]);
        let options = Options { max_skew: RULES.max_skew, threads: 1, memory_bytes: 0 };
        let taps = open_taps(crosstap_inputs::open(&[folder.path("a")], options).unwrap(), RULES).unwrap();
        let settings = AnalysisSettings { rules: RULES, threads: 1, memory_bytes: 6 << 20 };
        Analysis::new(taps, settings).unwrap().for_each(|_| Ok(())).is_ok()
    };
    frames.swap(5, 9);
    assert!(fits(&frames));
    frames.swap(100, 7900);
    assert!(!fits(&frames));
}

#[test]
fn an_idle_spell_hides_no_later_step_forward() {
    let (taps, early) =
        (generated("carrier,taps=2,pps=5k,duration=60s"), download(1, -600 * SECOND, 1, 1000));
    let run = |step_us| {
        let b =
            [split(&early).1, during(&taps[1], 0..40), shifted(&during(&taps[1], 40..99), step_us)].concat();
        let run = Folder::of(&[("a", pcap(&[&split(&early).0[..], &taps[0]].concat())), ("b", pcap(&b))])
            .run("a b");
        let [records, _, bytes, retransmissions, _] = run.totals();
        (records, bytes, retransmissions)
    };
    assert_eq!(run(30 * SECOND), run(0));
}

/// Short downloads, ten a second.
fn short_downloads(seconds: u16, segments: u32) -> Vec<Frame> {
    let one = |at: u16| download(20_000 + at, i64::from(at) * 100_000, segments, 1000);
    Vec::from_iter((0..seconds * 10).flat_map(one))
}

/// `b`'s clock steps after `at_s`. Whole records count what they do without that.
#[track_caller]
fn assert_step_spoils_no_whole_record(a: &[Frame], b: &[Frame], at_s: i64, step_us: i64) {
    let counts = |b: &[Frame]| {
        let run = Folder::of(&[("a", pcap(a)), ("b", pcap(b))]).run("--complete a b");
        let whole = run.records.iter().filter(|record| record.partial_scope().is_none());
        std::collections::HashSet::<_>::from_iter(
            whole.map(|record| (record.c2s.packets, record.s2c.packets)),
        )
    };
    let stepped = [during(b, 0..at_s), shifted(&during(b, at_s..9999), step_us)].concat();
    assert!(counts(&stepped).is_subset(&counts(b)), "a whole record is wrong after {at_s} s");
}

#[test]
fn a_step_near_either_end_of_a_small_capture_is_a_gap() {
    let frames = short_downloads(200, 1);
    for (a, b) in [split(&frames), (frames.clone(), shifted(&frames, 1000))] {
        for at_s in [10, 190, 199] {
            assert_step_spoils_no_whole_record(&a, &b, at_s, 30 * SECOND);
        }
    }
}

/// Over 6 MiB, in which ten seconds of traffic and ten of silence take turns.
fn bursts() -> Vec<Frame> {
    let bursts = (0..15).map(|burst| shifted(&short_downloads(10, 40), burst * 20 * SECOND));
    let mut frames = bursts.collect::<Vec<_>>().concat();
    for frame in &mut frames {
        // Each burst has a client of its own.
        frame.data[if frame.is_clients { 29 } else { 33 }] =
            ((frame.time_us - START_US) / (20 * SECOND)) as u8;
    }
    frames.sort_by_key(|frame| frame.time_us);
    frames
}

#[test]
fn a_step_that_hides_in_a_usual_silence_is_a_gap_though_the_captures_end_together() {
    let frames = bursts();
    assert_step_spoils_no_whole_record(&during(&frames, 0..285), &shifted(&frames, 1000), 215, -5 * SECOND);
}

#[test]
fn a_step_that_hides_in_a_usual_silence_of_a_large_capture_is_a_gap() {
    let frames = bursts();
    for step_us in [-5 * SECOND, 5 * SECOND] {
        assert_step_spoils_no_whole_record(&frames, &shifted(&frames, 1000), 215, step_us);
    }
}

#[test]
fn a_long_step_that_spoils_under_a_tenth_of_a_small_capture_is_a_gap() {
    let one = |at: u16| download(2_000 + at, i64::from(at) * SECOND, 1, 1000);
    let frames = Vec::from_iter((0..2000).flat_map(one));
    for (a, b) in [split(&frames), (frames.clone(), shifted(&frames, 1000))] {
        for (at_s, step_s) in [(100, 30), (1900, 30), (1900, 5), (100, 700)] {
            assert_step_spoils_no_whole_record(&a, &b, at_s, step_s * SECOND);
        }
    }
}

#[test]
fn a_step_that_is_corrected_leaves_later_records_whole() {
    let mut frames = short_downloads(150, 40);
    frames.sort_by_key(|frame| frame.time_us);
    let b =
        [shifted(&during(&frames, 0..60), 1000), shifted(&during(&frames, 60..999), 30 * SECOND)].concat();
    let run = Folder::of(&[("a", pcap(&frames)), ("b", pcap(&b))]).run("a b");
    assert_eq!(run.partial()[1000..], [false; 500]);
}

#[test]
fn a_long_step_after_the_first_few_connections_is_a_gap() {
    let one = |at: u16| download(10_000 + at, i64::from(at) * SECOND, 1, 1000);
    let (b, a) = split(&Vec::from_iter((0..7000).flat_map(one)));
    for at_s in [4, 7] {
        assert_step_spoils_no_whole_record(&a, &b, at_s, 3600 * SECOND);
    }
}

#[test]
fn a_long_step_after_the_first_connection_is_a_gap() {
    let one = |at: u16| download(2_000 + at, i64::from(at) * SECOND, 1, 1000);
    let (b, a) = split(&Vec::from_iter((0..7000).flat_map(one)));
    assert_step_spoils_no_whole_record(&a, &b, 1, 3600 * SECOND);
}

#[test]
fn a_step_of_under_a_minute_after_the_first_connection_is_a_gap() {
    let one = |at: u16| download(2_000 + at, i64::from(at) * SECOND, 1, 1000);
    let (b, a) = split(&Vec::from_iter((0..7000).flat_map(one)));
    assert_step_spoils_no_whole_record(&a, &b, 1, 30 * SECOND);
}

#[test]
fn a_short_step_after_the_first_connection_is_a_gap_on_either_side() {
    let one = |at: u16| download(2_000 + at, i64::from(at) * SECOND, 1, 1000);
    let (clients, servers) = split(&Vec::from_iter((0..300).flat_map(one)));
    for (a, b) in [(&clients, &servers), (&servers, &clients)] {
        assert_step_spoils_no_whole_record(a, b, 1, 25 * SECOND);
    }
}

/// The first connection's ACK is lost, and its segment is resent 2 s later past the other tap.
#[test]
fn a_first_answer_that_a_retransmission_explains_is_no_step() {
    let first = download(1, 0, 1, 1000);
    let one = |at: u16| download(2_000 + at, i64::from(at) * 5 * SECOND, 1, 1000);
    let (a, b) = split(&Vec::from_iter((1..100).flat_map(one)));
    let resent = shifted(&first[3..4], 2 * SECOND);
    // Its original passed the ACK's tap, or came before the captures.
    for seen in [&first[..5], &first[4..5]] {
        assert_spares_bystanders(&run_sorted(&[seen, &a], &[&resent, &b]), |record| {
            [record.client, record.server].iter().any(|end| end.port() == 1)
        });
    }
}

#[test]
fn a_retransmission_whose_original_lies_beyond_a_large_taps_sample_is_no_step() {
    let (requests, answers) = split(&download(1, 100 * SECOND, 4, 5 * SECOND));
    let busy = [2, 3].map(|port| download(port, 0, 50_000, 200)).concat();
    let (mut a, c) = (
        [busy, during(&answers, 0..106)].concat(),
        [shifted(&answers[1..2], 3 * SECOND), during(&answers, 106..999)],
    );
    a.sort_by_key(|frame| frame.time_us);
    let run = Folder::of(&[("a", pcap(&a)), ("b", pcap(&requests)), ("c", pcap(&c.concat()))])
        .run("--complete a b c");
    assert!(!run.records.iter().any(|record| record.missing_taps.contains(&1)));
}

/// The two sides of 150 s of steady downloads. Each is over 8 MiB, and many times its first sample.
fn steady() -> (Vec<Frame>, Vec<Frame>) {
    let one = |at: u16| download(10_000 + at, i64::from(at) * 20_000, 40, 5_000);
    let mut frames = Vec::from_iter((0..7500).flat_map(one));
    frames.sort_by_key(|frame| frame.time_us);
    split(&frames)
}

/// No download takes 2 s. Reports also use a record that is merely `unwatched`, so that mark excuses no wrong clock.
#[track_caller]
fn assert_no_usable_record_is_stretched(run: &Run) {
    assert!(!run.records.is_empty());
    let mut usable =
        run.records.iter().filter(|record| record.partial_scope() != Some(PartialScope::OwnTaps));
    assert_eq!(usable.find(|record| record.last_seen - record.first_seen >= Micros::from_secs(2)), None);
}

fn assert_whole_records_have_both_sides(run: &Run) {
    assert_no_usable_record_is_stretched(run);
    // The first and the last second have connections that are cut in two.
    let inner_us = (START_US + SECOND) as u64..(START_US + 139 * SECOND) as u64;
    let whole = run.records.iter().filter(|record| record.partial_reasons.is_empty());
    let mut whole = whole.filter(|record| inner_us.contains(&record.first_seen.as_micros())).peekable();
    assert!(whole.peek().is_some());
    assert_eq!(whole.find(|record| (record.c2s.packets, record.s2c.packets) != (43, 43)), None);
}

#[test]
fn a_clock_that_is_slewed_after_the_start_marks_its_records_though_the_captures_end_together() {
    let (a, mut b) = steady();
    b.iter_mut().for_each(|frame| frame.time_us += (frame.time_us - START_US - 90 * SECOND).max(0) / 12);
    let folder = Folder::of(&[("a", pcap(&during(&a, 0..140))), ("b", pcap(&during(&b, 0..140)))]);
    assert_whole_records_have_both_sides(&folder.run("a b"));
}

#[test]
fn an_offset_is_found_in_captures_that_were_cut_by_their_own_clocks() {
    let (a, b) = steady();
    let b = during(&shifted(&b, -70 * SECOND), 0..79);
    let run = Folder::of(&[("a", pcap(&during(&a, 0..79))), ("b", pcap(&b))]).run("a b");
    assert_offsets(&run, &[0, -70 * SECOND]);
}

/// The two sides of a download a millisecond for a while, on ports that [`steady`] does not use.
fn burst(from_us: i64, connections: u16) -> (Vec<Frame>, Vec<Frame>) {
    let one = |at: u16| download(30_000 + at, from_us + i64::from(at) * 1000, 10, 5_000);
    split(&Vec::from_iter((0..connections).flat_map(one)))
}

fn is_of_burst(record: &Record) -> bool {
    record.client.port() >= 30_000
}

fn run_sorted(a: &[&[Frame]], b: &[&[Frame]]) -> Run {
    let files = [("a", a), ("b", b)].map(|(name, parts)| {
        let mut frames = parts.concat();
        frames.sort_by_key(|frame| frame.time_us);
        (name, pcap(&frames))
    });
    Folder::of(&files).run("a b")
}

/// The clients' side of [`steady`], and the same from another client.
fn unrelated() -> (Vec<Frame>, Vec<Frame>) {
    let a = steady().0;
    let mut b = a.clone();
    b.iter_mut().for_each(|frame| frame.data[29] = 2);
    (a, b)
}

#[track_caller]
fn assert_left_alone(run: &Run) {
    assert_eq!(run.offsets_us, [0, 0]);
    assert!(!run.partial().contains(&true), "a record is partial");
}

/// No clock is corrected and no tap has a gap. Only a record that `may_be_marked` is `ambiguous`.
fn assert_spares_bystanders(run: &Run, may_be_marked: impl Fn(&Record) -> bool) {
    assert_eq!(run.offsets_us, [0, 0]);
    for record in &run.records {
        let is_allowed = |reason| match reason {
            PartialReason::Ambiguous => may_be_marked(record),
            // The captures begin and end apart.
            _ => [PartialReason::Unwatched, PartialReason::AfterGap].contains(&reason),
        };
        assert!(record.partial_reasons.iter().all(is_allowed), "{record:?}");
    }
}

#[test]
fn what_a_failover_resends_past_another_tap_is_no_offset() {
    let ((a, b), (acks, mut segments)) = (unrelated(), burst(100 * SECOND, 400));
    segments.retain(|frame| frame.wire_len > 1000);
    assert_spares_bystanders(&run_sorted(&[&a, &acks], &[&b, &shifted(&segments, 3 * SECOND)]), is_of_burst);
}

/// 60 downloads move from tap `a` to tap `b`. The path behind `a` loses a flight of three segments or, if
/// `loses_acks`, their ACKs, and the flight is resent some seconds later.
fn failover(loses_acks: bool) -> [Vec<Frame>; 2] {
    let [mut a, mut b] = [Vec::new(), Vec::new()];
    for at in 0..60 {
        let frames = download(30_000 + at, i64::from(at) * 100_000, 20, 30_000);
        let (before, after) = frames.split_at(3 + 2 * 10);
        a.extend(
            before.iter().chain(after[..6].iter().filter(|frame| loses_acks || !frame.is_clients)).cloned(),
        );
        // A receiver that has the whole flight acknowledges it after the first resend.
        let after = if loses_acks { &[&after[..1], &after[5..]].concat() } else { after };
        b.extend(shifted(after, 6 * SECOND + i64::from(at) * 10_000));
    }
    // A packet that is sent again has another IP ID.
    b.iter_mut().for_each(|frame| frame.data[18] += 1);
    [a, b]
}

fn without_ids(mut frames: Vec<Frame>) -> Vec<Frame> {
    frames.iter_mut().for_each(|frame| frame.data[18..20].fill(0));
    frames
}

#[test]
fn a_failover_is_no_offset_although_its_resends_are_all_that_the_taps_share() {
    for taps in [false, true].map(failover) {
        for [a, b] in [taps.clone(), taps.map(without_ids)] {
            assert_eq!(run_sorted(&[&a], &[&b]).offsets_us, [0, 0]);
        }
    }
}

#[test]
fn a_clock_is_corrected_by_packets_without_identifiers_also_in_midstream() {
    let frames = without_ids(download(40_000, 0, 60, 100_000));
    let in_series = |frames: &[Frame]| (frames.to_vec(), shifted(frames, 1000));
    let one_way = split(&frames).1;
    let whole_and_midstream = [&frames[..], &one_way[..], &frames[9..], &one_way[4..]];
    for (a, b) in whole_and_midstream.map(in_series).into_iter().chain([split(&frames)]) {
        for offset_us in OFFSETS_US {
            assert_offsets(&run_sorted(&[&a], &[&shifted(&b, offset_us)]), &[0, offset_us]);
        }
    }
}

#[test]
fn a_clock_is_corrected_by_bare_handshakes_in_series_and_by_acks_although_one_segment_timed_out() {
    let handshakes =
        (0..50).flat_map(|at| download(100 + at, i64::from(at) * 400_000, 0, 0).into_iter().take(2));
    let handshakes = without_ids(handshakes.collect());
    assert_offsets(&run_sorted(&[&handshakes], &[&shifted(&handshakes, 6 * SECOND)]), &[0, 6 * SECOND]);

    let frames = download(40_000, 0, 100, 100_000);
    let (before, after) = frames[9..199].split_at(100);
    let frames = [before, &after[..1], &shifted(after, SECOND)].concat();
    let (acks, data) = split(&frames);
    assert_offsets(&run_sorted(&[&data], &[&shifted(&acks, 6 * SECOND)]), &[0, 6 * SECOND]);
}

#[test]
fn probes_that_are_repeated_past_another_tap_are_no_offset() {
    let (a, b) = unrelated();
    let probes = Vec::from_iter(
        (0..4000).map(|at| download(30_000 + at, 70 * SECOND + i64::from(at) * 20_000, 0, 0).remove(0)),
    );
    assert_left_alone(&run_sorted(&[&a, &probes], &[&b, &shifted(&probes, -70 * SECOND)]));
}

#[test]
fn a_burst_of_retransmissions_is_no_gap_between_taps_that_share_traffic() {
    let ((a, b), (acks, segments)) = (steady(), burst(100 * SECOND, 3000));
    assert_spares_bystanders(&run_sorted(&[&a, &acks], &[&b, &shifted(&segments, 3 * SECOND)]), is_of_burst);
}

#[test]
fn a_long_queue_between_taps_in_series_is_no_gap() {
    let a = steady().0;
    let mut b = a.clone();
    for frame in &mut b {
        let queue_us = (3 * SECOND - (frame.time_us - START_US - 105 * SECOND).abs() / 12).max(0);
        frame.time_us += 2000 + queue_us;
        frame.data[22] -= 1;
    }
    // The queue holds packets for longer than clocks explain from 76 s on.
    let is_queued = |record: &Record| record.last_seen.as_micros() > (START_US + 76 * SECOND) as u64;
    assert_spares_bystanders(&run_sorted(&[&a], &[&b]), is_queued);
}

#[test]
fn a_clock_that_is_wrong_for_under_half_a_minute_marks_its_records() {
    let (a, mut b) = steady();
    b.iter_mut().for_each(|frame| frame.time_us += (frame.time_us - START_US - 112 * SECOND).max(0) / 10);
    assert_whole_records_have_both_sides(&run_sorted(&[&during(&a, 0..140)], &[&during(&b, 0..140)]));
}

#[test]
fn an_offset_is_found_between_taps_that_share_traffic_only_for_a_while() {
    let ((a, b), (acks, segments)) = (unrelated(), burst(100 * SECOND, 400));
    let mut run = run_sorted(&[&a, &acks], &[&b, &shifted(&segments, 3 * SECOND)]);
    run.records.retain(is_of_burst);
    assert_no_usable_record_is_stretched(&run);
}

#[test]
fn a_slew_between_taps_in_series_that_show_one_direction_marks_its_records() {
    let a = steady().0;
    let mut b = a.clone();
    for frame in &mut b {
        frame.time_us += 2000 - (frame.time_us - START_US - 90 * SECOND).max(0) / 12;
        frame.data[22] -= 1;
    }
    let run = run_sorted(&[&during(&a, 0..140)], &[&during(&b, 0..140)]);
    assert_no_usable_record_is_stretched(&run);
}

#[test]
fn retransmissions_past_another_tap_that_go_on_for_a_minute_are_no_gap() {
    let one = |at: u16| download(30_000 + at, 70 * SECOND + i64::from(at) * 20_000, 40, 5_000);
    let ((a, b), (acks, mut segments)) = (steady(), split(&Vec::from_iter((0..3000).flat_map(one))));
    segments.retain(|frame| frame.wire_len > 1000);
    assert_spares_bystanders(&run_sorted(&[&a, &acks], &[&b, &shifted(&segments, 3 * SECOND)]), is_of_burst);
}

/// The round trip takes 20 ms throughout, and the second clock gains 15 ms in the connection's five minutes.
#[test]
fn a_clock_that_drifts_leaves_a_long_connections_round_trip_right_or_null() {
    for ppm in [0, 50, -50, 10, 400] {
        // Another connection keeps it away from the captures' edges.
        let mut frames =
            [download(1, 0, 700, SECOND), download(40_000, 330 * SECOND, 3000, 100_000)].concat();
        frames.sort_by_key(|frame| frame.time_us);
        let (a, mut b) = split(&frames);
        b.iter_mut().for_each(|frame| frame.time_us += (frame.time_us - START_US) * ppm / SECOND);
        let run = Folder::of(&[("a", pcap(&a)), ("b", pcap(&b))]).run("a b");
        let record = run.records.iter().find(|record| record.client.port() == 40_000).unwrap();
        assert_right_unless_null(record, ppm != 0);
    }
}

#[track_caller]
fn assert_right_unless_null(record: &Record, may_be_null: bool) {
    let is_right = |rtt_us: Option<u32>| rtt_us.map_or(may_be_null, |rtt_us| rtt_us.abs_diff(20_000) <= 100);
    assert!(is_right(record.rtt_min_us) && is_right(record.rtt_max_us), "{record:?}");
    assert_ne!(record.partial_scope(), Some(PartialScope::OwnTaps));
}

/// Tap b shares one connection with a, whose clock drifts, and one with c.
#[test]
fn a_clock_that_drifts_voids_only_its_own_connections_among_three_taps() {
    let [first, second] = [40_000, 40_001].map(|port| download(port, 330 * SECOND, 3000, 100_000));
    let ([(mut a, mut b), (more, mut c)], edges) =
        ([split(&first), split(&second)], download(1, 0, 700, SECOND));
    b.extend(more);
    for (tap, port) in [&mut a, &mut c].into_iter().zip(2..) {
        tap.extend(download(port, 0, 700, SECOND));
    }
    b.extend(edges);
    [&mut a, &mut b, &mut c].into_iter().for_each(|tap| tap.sort_by_key(|frame| frame.time_us));
    for (tap, ppm) in [(0, 0), (0, 50), (1, 50), (2, -50)] {
        let mut taps = [a.clone(), b.clone(), c.clone()];
        taps[tap].iter_mut().for_each(|frame| frame.time_us += (frame.time_us - START_US) * ppm / SECOND);
        let [a, b, c] = taps.map(|frames| pcap(&frames));
        let run = Folder::of(&[("a", a), ("b", b), ("c", c)]).run("a b c");
        for port in [40_001, 40_000] {
            let record = run.records.iter().find(|record| record.client.port() == port).unwrap();
            assert_right_unless_null(
                record,
                ppm != 0 && (tap, port) != (0, 40_001) && (tap, port) != (2, 40_000),
            );
        }
    }
}

#[test]
fn a_clock_with_an_offset_and_a_drift_gives_no_whole_record_a_wrong_side() {
    let short = (1..50).flat_map(|at| download(at, i64::from(at) * 60 * SECOND, 3, 100_000));
    let (a, mut b) = split(&Vec::from_iter(short.chain(download(40_000, 0, 600, 5 * SECOND))));
    b.iter_mut().for_each(|frame| frame.time_us += 5 * SECOND - (frame.time_us - START_US) / 10_000);
    let records = run_sorted(&[&a], &[&b]).records;
    let is_right =
        |record: &Record| record.server_rtt_us.is_none_or(|rtt_us| rtt_us.abs_diff(10_000) <= 1000);
    assert_eq!(
        records.iter().filter(|record| is_right(record) || record.partial_scope().is_some()).count(),
        50
    );
}

#[test]
#[should_panic(expected = "the drift passes for a conflict")]
fn a_drift_that_adds_up_to_seconds_marks_nothing() {
    let short = (1..50).flat_map(|at| download(at, i64::from(at) * 60 * SECOND, 3, 100_000));
    let (a, mut b) = split(&Vec::from_iter(short.chain(download(40_000, 0, 600, 5 * SECOND))));
    for (ppm, fault) in [(0, "the set-up is wrong"), (900, "the drift passes for a conflict")] {
        b.iter_mut().for_each(|frame| frame.time_us += (frame.time_us - START_US) * ppm / SECOND);
        assert!(run_sorted(&[&a], &[&b]).partial().contains(&false), "{fault}");
    }
}

/// The second clock gains 50 ms in 100 s of the connection's 300, and keeps pace before and after.
#[test]
fn a_slew_within_max_skew_leaves_a_round_trip_right_or_null() {
    let mut frames = [download(1, 0, 700, SECOND), download(40_000, 330 * SECOND, 3000, 100_000)].concat();
    frames.sort_by_key(|frame| frame.time_us);
    let (a, mut b) = split(&frames);
    for (ppm, fault) in [(0, "the set-up is wrong"), (500, "the slew passes for another path")] {
        for frame in &mut b {
            frame.time_us += (frame.time_us - START_US - 430 * SECOND).clamp(0, 100 * SECOND) * ppm / SECOND;
        }
        let run = Folder::of(&[("a", pcap(&a)), ("b", pcap(&b))]).run("a b");
        let record = run.records.iter().find(|record| record.client.port() == 40_000).unwrap();
        let mut figures = [record.rtt_min_us, record.rtt_max_us].into_iter().flatten();
        let is_right = figures.all(|rtt_us| rtt_us.abs_diff(20_000) <= 1000);
        assert!(is_right || !record.partial_reasons.is_empty(), "{fault}: {record:?}");
    }
}

/// The ports of the records that a change has made partial, and of the others whose round trips it made null, or moved by over 1 ms.
#[derive(Debug, Default, PartialEq)]
struct Effects {
    partial: Vec<u16>,
    voided: Vec<u16>,
    altered: Vec<u16>,
}

/// One download lasts from 330 to 630 s, and short ones begin every ten seconds. `change` gets each frame's time since the start.
fn effects_of(has_timestamps: bool, change: impl Fn(&mut Frame, i64)) -> Effects {
    let short = (1..70).flat_map(|at| download(at, i64::from(at) * 10 * SECOND, 3, 100_000));
    let frames =
        short.chain(download(100, 0, 700, SECOND)).chain(download(40_000, 330 * SECOND, 3000, 100_000));
    let frames = if has_timestamps { with_timestamps(frames.collect()) } else { frames.collect() };
    let records = |frames: &[Frame]| {
        let (a, b) = split(frames);
        let mut records = run_sorted(&[&a], &[&b]).records;
        records.sort_by_key(|record| record.client.port());
        records
    };
    let (before, mut frames) = (records(&frames), frames);
    frames.iter_mut().for_each(|frame| change(frame, frame.time_us - START_US));
    let after = records(&frames);
    assert_eq!(after.len(), before.len());
    let is_partial = |record: &Record| record.partial_scope() == Some(PartialScope::OwnTaps);
    let rtts_us = |record: &Record| [record.rtt_min_us, record.rtt_mean_us, record.rtt_max_us];
    let is_kept = |pair| match pair {
        (Some(old_us), Some(new_us)) => u32::abs_diff(old_us, new_us) <= 1000,
        (old, new) => old == new,
    };
    let mut effects = Effects::default();
    for (old, new) in before.iter().zip(&after).filter(|(old, _)| !is_partial(old)) {
        if is_partial(new) {
            effects.partial.push(new.client.port());
        } else if !rtts_us(old).into_iter().zip(rtts_us(new)).all(is_kept) {
            let kind = if rtts_us(new) == [None; 3] { &mut effects.voided } else { &mut effects.altered };
            kind.push(new.client.port());
        }
    }
    effects
}

#[test]
fn a_slew_or_a_small_step_voids_the_round_trips_of_its_time_only() {
    let errors: [fn(i64) -> i64; 4] = [
        |time_us| (time_us - 430 * SECOND).clamp(0, 20 * SECOND) / 2000,
        |time_us| -(time_us - 430 * SECOND).clamp(0, 20 * SECOND) / 10_000,
        |time_us| if time_us < 440 * SECOND { 0 } else { 50_000 },
        |time_us| if time_us < 440 * SECOND { 0 } else { 400_000 },
    ];
    for (at, error_us) in errors.into_iter().enumerate() {
        for has_timestamps in [false, true] {
            let effects = effects_of(has_timestamps, |frame, time_us| {
                frame.time_us += if frame.is_clients { 0 } else { error_us(time_us) };
            });
            let is_near = |port: &u16| (36..=52).contains(port) || [100, 40_000].contains(port);
            let Effects { partial, voided, altered } = &effects;
            assert!(voided.contains(&40_000) && voided.iter().all(is_near), "error {at}: {effects:?}");
            assert!(partial.is_empty() && altered.is_empty(), "error {at}: {effects:?}");
        }
    }
}

#[test]
fn a_path_that_grows_longer_is_no_slew() {
    for has_timestamps in [false, true] {
        let effects = effects_of(has_timestamps, |frame, time_us| {
            let is_later_ack = frame.is_clients && time_us > 440 * SECOND;
            frame.time_us += if is_later_ack || time_us > 629 * SECOND + 950_000 { 8000 } else { 0 };
        });
        assert!(effects.partial.is_empty() && effects.voided.is_empty(), "{effects:?}");
    }
}

/// Short downloads for a quarter of an hour, of which those far from the `long` one keep their marks and round trips.
fn assert_short_ones_are_left_alone(long: Vec<Frame>, error_us: impl Fn(i64) -> i64, may_mark: bool) {
    let short = (1..90).flat_map(|at| download(at, i64::from(at) * 10 * SECOND, 3, 100_000));
    let (a, mut b) = split(&Vec::from_iter(short));
    let (more_a, mut more_b) = split(&long);
    b.iter_mut().chain(&mut more_b).for_each(|frame| frame.time_us += error_us(frame.time_us - START_US));
    let short = |run: Run| {
        let far = run.records.into_iter().filter(|record| {
            let port = record.client.port();
            port < 90 && !(may_mark && (1..=50).contains(&port))
        });
        Vec::from_iter(far.map(|record| (record.client.port(), record.server_rtt_us, record.partial_scope())))
    };
    assert_eq!(short(run_sorted(&[&a, &more_a], &[&b, &more_b])), short(run_sorted(&[&a], &[&b])));
}

#[test]
fn a_slew_that_lasts_as_long_as_the_only_long_connection_changes_no_later_record() {
    let error_us = |time_us: i64| (time_us - 25 * SECOND).clamp(0, 40 * SECOND) / 2000;
    assert_short_ones_are_left_alone(download(40_000, 30 * SECOND, 300, 100_000), error_us, true);
}

/// Each end sends every 30 ms by its own timer, and each segment carries the ACK of the other's.
#[test]
fn applications_whose_timers_part_are_no_drift() {
    let mut frames = download(40_000, 400 * SECOND, 4000, 30_000)[3..8003].to_vec();
    for (at, two) in (0..).zip(frames.chunks_mut(2)) {
        let sent = (1000 + 100 * at as u32).to_be_bytes();
        two[0].data[42..46].copy_from_slice(&sent);
        two[1].data[38..42].copy_from_slice(&sent);
        two[1].data[16..18].copy_from_slice(&140u16.to_be_bytes());
        (two[1].wire_len, two[1].time_us) = (154, two[1].time_us + 3 * at / 2);
    }
    assert_short_ones_are_left_alone(frames, |_| 0, false);
}

#[test]
fn a_drift_is_found_beside_an_offset_that_is_as_long_as_the_connection() {
    let frames = [
        download(1, 0, 3, SECOND),
        download(40_000, 330 * SECOND, 600, 100_000),
        download(2, 700 * SECOND, 3, SECOND),
    ];
    let (a, mut b) = split(&frames.concat());
    b.iter_mut().for_each(|frame| frame.time_us += (frame.time_us - START_US) / 10_000 - 60 * SECOND);
    let run = run_sorted(&[&a], &[&b]);
    assert_right_unless_null(run.records.iter().find(|record| record.client.port() == 40_000).unwrap(), true);
}

#[test]
fn a_steady_drift_leaves_short_connections_whole_and_their_round_trips_right() {
    let effects =
        effects_of(true, |frame, time_us| frame.time_us += i64::from(!frame.is_clients) * time_us / 20_000);
    assert_eq!(effects, Effects { voided: vec![100, 40_000], ..Effects::default() });
}

/// Ten downloads a second past three taps in series that are `hop_us` apart. `error_us` gives a tap's error at a time.
fn three_in_series_for(seconds: u16, hop_us: i64, error_us: impl Fn(usize, i64) -> i64) -> Run {
    let files = ["a", "b", "c"].into_iter().zip(0..).map(|(name, place)| {
        let mut frames = short_downloads(seconds, 3);
        for frame in &mut frames {
            let hops = if frame.is_clients { place } else { 2 - place };
            frame.time_us += hops * hop_us + error_us(place as usize, frame.time_us - START_US);
            frame.data[22] -= hops as u8;
        }
        frames.sort_by_key(|frame| frame.time_us);
        (name, pcap(&frames))
    });
    Folder::of(&Vec::from_iter(files)).run("a b c")
}

fn three_in_series(hop_us: i64, errors_us: [i64; 3]) -> Run {
    three_in_series_for(4, hop_us, |tap, _| errors_us[tap])
}

#[test]
fn a_clock_that_steps_or_drifts_is_followed_and_not_moved_where_it_was_true() {
    let true_run = three_in_series_for(60, 300, |_, _| 0);
    let errors_us: [fn(i64) -> i64; 3] = [
        |time_us| if time_us < 20 * SECOND { 0 } else { 200_000 },
        |time_us| if time_us < 20 * SECOND { 0 } else { 5000 },
        |time_us| -(time_us - 20 * SECOND).max(0) / 10_000,
    ];
    for (at, error_us) in errors_us.into_iter().enumerate() {
        let run = three_in_series_for(60, 300, |tap, time_us| if tap == 0 { error_us(time_us) } else { 0 });
        assert!(run.offsets_us[0] != 0 && run.offsets_us[1..] == [0, 0], "{at}: {:?}", run.offsets_us);
        for right in &true_run.records {
            let record = run.records.iter().find(|own| own.client == right.client).unwrap();
            let is_near_step = (160..=380).contains(&(record.client.port() - 20_000));
            let is_right = |own: Option<i32>, right: Option<i32>| {
                own.map_or(is_near_step, |own| own.abs_diff(right.unwrap()) <= 1000)
            };
            assert!(is_right(record.server_rtt_us, right.server_rtt_us), "{at}: {record:?}");
            assert!(
                is_near_step || record.first_seen.abs_diff(right.first_seen).as_micros() <= 1000,
                "{at}: {record:?}"
            );
        }
    }
}

#[test]
fn many_connections_in_series_move_the_one_clock_that_puts_effects_before_causes() {
    for (hop_us, tap) in [50, 300].into_iter().flat_map(|hop_us| (0..3).map(move |tap| (hop_us, tap))) {
        for error_us in [0, 1000, -5000, 20_000, -200_000, 3600 * SECOND] {
            let errors_us = [0, 1, 2].map(|own| if own == tap { error_us } else { 0 });
            assert_eq!(three_in_series(hop_us, errors_us).offsets_us, errors_us, "{hop_us} us apart");
        }
    }
    assert_eq!(three_in_series(300, [0, 250, 0]).offsets_us, [0; 3]);
}

/// Each capture is stopped at 3 s by its own clock.
#[test]
fn acknowledgements_that_outlast_a_corrected_capture_by_its_offset_are_no_gap() {
    let one = |at: u16| download(20_000 + at, i64::from(at) * 50_000, 200, 25_000);
    let (a, b) = split(&Vec::from_iter((0..20).flat_map(one)));
    let run = run_sorted(&[&during(&a, 0..3)], &[&during(&shifted(&b, 200_000), 0..3)]);
    assert_offsets(&run, &[0, 200_000]);
    assert!(
        run.records.iter().all(|record| record.s2c.gap_bytes.is_none() && record.c2s.gap_bytes == Some(0))
    );
}

#[test]
fn a_fast_slew_under_short_connections_with_split_directions_leaves_round_trips_right_or_null() {
    let one = |at: u16| download(20_000 + at, i64::from(at) * 100_000, 3, 200_000);
    let (a, mut b) = split(&Vec::from_iter((0..600).flat_map(one)));
    b.iter_mut()
        .for_each(|frame| frame.time_us += (frame.time_us - START_US - 20 * SECOND).clamp(0, 2_400_000) / 12);
    for record in run_sorted(&[&a], &[&b]).records {
        let is_near = (150..=450).contains(&(record.client.port() - 20_000));
        assert!(record.rtt_min_us.map_or(is_near, |rtt_us| rtt_us.abs_diff(20_000) <= 1000), "{record:?}");
    }
}

/// Ten downloads a second with split directions, whose answers take up to 14 ms longer than the least. The second tap's clock slews.
fn split_downloads_in_a_slew(by_us: i64, during_us: std::ops::Range<i64>) -> Vec<Record> {
    let one = |at: u16| {
        let mut frames = download(20_000 + at, i64::from(at) * 100_000, 3, 200_000);
        // Each host answers after a time of its own.
        let (waits_us, mut late_us) = ([37, 61].map(|step| i64::from(at) * step % 15 * 1000), 0);
        for frame in &mut frames {
            late_us += waits_us[usize::from(frame.is_clients)];
            frame.time_us += late_us;
        }
        frames
    };
    let (a, mut b) = split(&Vec::from_iter((0..450).flat_map(one)));
    let (start_us, length_us) = (START_US + during_us.start, during_us.end - during_us.start);
    b.iter_mut().for_each(|frame| {
        frame.time_us += (frame.time_us - start_us).clamp(0, length_us) * by_us / length_us
    });
    let mut records = run_sorted(&[&a], &[&b]).records;
    records.sort_by_key(|record| record.client.port());
    records
}

#[test]
fn a_slew_with_split_directions_leaves_the_sides_null_or_as_right_as_a_steady_offset_does() {
    let true_run = split_downloads_in_a_slew(0, 0..1);
    let steady = split_downloads_in_a_slew(200_000, -2..-1);
    let steady_us = steady[0].server_rtt_us.unwrap().abs_diff(true_run[0].server_rtt_us.unwrap());
    assert!(true_run.iter().all(|record| record.server_rtt_us.is_some()));
    let slews = [
        (200, 0, 2400),
        (200, 10_000, 12_400),
        (-200, 10_300, 12_700),
        (200, 4000, 16_000),
        (50, 20_000, 20_600),
    ];
    for (by_ms, start_ms, end_ms) in slews {
        let records = split_downloads_in_a_slew(by_ms * 1000, start_ms * 1000..end_ms * 1000);
        let errors_us = Vec::from_iter(
            records
                .iter()
                .zip(&true_run)
                .filter_map(|(own, right)| Some(own.server_rtt_us?.abs_diff(right.server_rtt_us?))),
        );
        let worst_us = errors_us.iter().max().unwrap();
        assert!(*worst_us <= steady_us + 2000, "{by_ms} ms from {start_ms}: a side is off by {worst_us} us");
        assert!(errors_us.len() >= 200, "{by_ms} ms from {start_ms}: only {} have sides", errors_us.len());
    }
}

/// 400 downloads, each of which loses a segment between b and a. The taps are 300 µs apart, on one switch.
fn downloads_with_one_loss(error_us: impl Fn(usize, i64) -> i64) -> Folder {
    let files = ["a", "b", "c"].into_iter().zip(0..).map(|(name, place)| {
        let one = |at: u16| {
            let mut frames = download(20_000 + at, i64::from(at) * 100_000, 3, 300_000);
            let mut lost = frames.iter().find(|frame| frame.wire_len > 1000).unwrap().clone();
            lost.time_us -= 250_000;
            lost.data[18] = 0xff;
            frames.extend((place > 0).then_some(lost));
            frames
        };
        let mut frames = Vec::from_iter((0..400).flat_map(one));
        for frame in &mut frames {
            let hops = if frame.is_clients { place } else { 2 - place };
            frame.time_us += hops * 300 + error_us(place as usize, frame.time_us - START_US);
        }
        frames.sort_by_key(|frame| frame.time_us);
        (name, pcap(&frames))
    });
    Folder::of(&Vec::from_iter(files))
}

/// The link that each of those downloads names.
fn links_of_one_loss(error_us: impl Fn(usize, i64) -> i64) -> Vec<Option<(u16, u16)>> {
    let run = downloads_with_one_loss(error_us).run("a b c");
    run.records.iter().map(|record| record.s2c.lost_between).collect()
}

/// Each row of `report links` for those downloads: its taps, and its loss.
fn reported_losses(error_us: impl Fn(usize, i64) -> i64) -> BTreeMap<String, Option<i64>> {
    let row = |row: &serde_json::Value| {
        let ends = ["upstream_tap", "downstream_tap"].map(|end| row[end].as_str().unwrap());
        (ends.concat(), row["lost_between_taps"].as_i64())
    };
    downloads_with_one_loss(error_us).links(&["a", "b", "c"]).unwrap().iter().map(row).collect()
}

#[test]
fn a_clock_that_steps_leaves_its_links_loss_right_or_null() {
    let truth = [("ab", 0), ("ba", 400), ("bc", 0), ("cb", 0)];
    let truth = BTreeMap::from(truth.map(|(link, lost)| (link.to_owned(), Some(lost))));
    let stepping = |tap, time_us| if tap == 0 && time_us > 12 * SECOND { 200_000 } else { 0 };
    assert_eq!(reported_losses(|_, _| 0), truth);
    assert_eq!(reported_losses(|tap, _| if tap == 0 { 200_000 } else { 0 }), truth);
    let losses = reported_losses(stepping);
    for (link, lost) in &truth {
        assert!([*lost, None].contains(&losses[link]), "{losses:?}");
    }
    assert_eq!(losses["cb"], Some(0));
    assert_eq!(links_of_one_loss(|tap, _| if tap == 0 { 200_000 } else { 0 }), [Some((1, 0)); 400]);
    assert!(links_of_one_loss(stepping).iter().flatten().all(|&link| link == (1, 0)));
}

#[test]
fn a_clock_that_slews_or_steps_briefly_puts_no_loss_on_a_wrong_link() {
    fn slew(time_us: i64, start_ms: i64, by_us: i64) -> i64 {
        ((time_us - start_ms * 1000) / 12).clamp(0, by_us.abs()) * by_us.signum()
    }
    let errors_us: [fn(i64) -> i64; 7] = [
        |time_us| if time_us < 12 * SECOND { 0 } else { 5000 },
        |time_us| if time_us < 12 * SECOND { 0 } else { -2000 },
        |time_us| slew(time_us, 12_000, 100_000),
        |time_us| slew(time_us, 12_000, -100_000),
        |time_us| slew(time_us, 39_000, -20_000),
        |time_us| slew(time_us, 10_000, 20_000) - slew(time_us, 11_000, 20_000),
        |time_us| slew(time_us, 11_000, 20_000) - slew(time_us, 10_000, 20_000),
    ];
    for ((at, error_us), wrong_tap) in
        errors_us.into_iter().enumerate().flat_map(|own| (0..3).map(move |tap| (own, tap)))
    {
        let error_us = |tap, time_us| if tap == wrong_tap { error_us(time_us) } else { 0 };
        let (links, losses) = (links_of_one_loss(error_us), reported_losses(error_us));
        let wrong =
            Vec::from_iter(links.iter().enumerate().filter(|own| own.1.is_some_and(|link| link != (1, 0))));
        assert!(wrong.is_empty(), "{at} at tap {wrong_tap}: {wrong:?}");
        assert!(links.iter().flatten().count() >= 250, "{at} at tap {wrong_tap}: {links:?}");
        let is_blamed = |(link, lost): (&String, &Option<i64>)| link != "ba" && *lost > Some(0);
        assert!(!losses.iter().any(is_blamed), "{at} at tap {wrong_tap}: {losses:?}");
    }
}

#[test]
fn a_clock_that_steps_lists_only_neighbours_as_links() {
    let losses = reported_losses(|tap, time_us| if tap == 0 && time_us > 12 * SECOND { 200_000 } else { 0 });
    assert!(losses.keys().eq(["ab", "ba", "bc", "cb"]), "the taps are no neighbours: {losses:?}");
}

#[test]
fn stamps_that_jitter_past_another_taps_name_only_neighbours() {
    assert_eq!(links_of_one_loss(|_, _| 0), [Some((1, 0)); 400]);
    let scatter_us = |time_us: i64| time_us.wrapping_mul(0x9e37_79b9_7f4a_7c15_u64 as i64) >> 51;
    let links = links_of_one_loss(|tap, time_us| if tap == 1 { scatter_us(time_us) } else { 0 });
    assert!(!links.contains(&Some((2, 0))), "the taps are no neighbours");
}

#[test]
fn a_wrong_clock_beside_a_declared_nat_is_told_from_its_sound_neighbour() {
    let names = ["access", "inside", "outside", "peer"].map(String::from);
    let at_place = |place: i64| {
        let frames = (0..40).flat_map(|n| download(40_000 + n, i64::from(n) * 100_000, 1, 10_000));
        let seen = |mut frame: Frame| {
            let (hops, client_at) = if frame.is_clients { (place, 26) } else { (3 - place, 30) };
            let port = frame.data[if frame.is_clients { 35 } else { 37 }];
            // Each connection has numbers of its own, and beyond the NAT another address.
            (frame.data[38], frame.data[42], frame.data[22]) = (port, port, 64 - hops as u8);
            frame.data[client_at] += u8::from(place > 1);
            Frame { time_us: frame.time_us + 50 * hops, ..frame }
        };
        Vec::from_iter(frames.map(seen))
    };
    for (wrong, offset_us) in (0..4).flat_map(|wrong| [37 * SECOND, -100_000].map(|us| (wrong, us))) {
        let expected_us = [0, 1, 2, 3].map(|place| if place == wrong { offset_us } else { 0 });
        let folder = Folder::of(
            &[0, 1, 2, 3].map(|at| (&*names[at], pcap(&shifted(&at_place(at as i64), expected_us[at])))),
        );
        let options = Options { max_skew: RULES.max_skew, threads: 2, memory_bytes: 1 << 30 };
        let inputs = crosstap_inputs::open(&names.each_ref().map(|name| folder.path(name)), options).unwrap();
        let taps = open_taps(inputs.with_nats([[&names[1..2], &names[2..3]]].into_iter()), RULES).unwrap();
        let found_us = Vec::from_iter(taps.iter().map(|tap| tap.clock_correction().as_micros()));
        assert!(
            found_us.iter().zip(expected_us).all(|(found, us)| found.abs_diff(us) < 200),
            "{found_us:?}, not {expected_us:?}"
        );
    }
}
