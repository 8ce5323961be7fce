//! Rotations of light links: idle connections, a clock step, and a file that is missing.

use crate::build::*;

/// Six minutes of short downloads.
fn light(every_s: u16) -> Vec<Frame> {
    let one = |at: u16| download(20_000 + at, i64::from(at * every_s) * SECOND + 500_000, 1, 1000);
    Vec::from_iter((0..360 / every_s).flat_map(one))
}

/// A file for each minute, as `tcpdump -G` writes them. The frames stay in their order.
fn by_minute(frames: &[Frame]) -> Vec<(String, Vec<u8>)> {
    let minute = |frame: &Frame| (frame.time_us - START_US) / (60 * SECOND);
    let file = |part: &[Frame]| (format!("east/e-20260101-000{}00.pcap", minute(&part[0])), pcap(part));
    frames.chunk_by(|a, b| minute(a) == minute(b)).map(file).collect()
}

fn folder(files: &[(String, Vec<u8>)]) -> Folder {
    Folder::of(&Vec::from_iter(files.iter().map(|(name, bytes)| (&**name, bytes.clone()))))
}

fn run(files: &[(String, Vec<u8>)]) -> Run {
    folder(files).run("east")
}

fn sorted(mut frames: Vec<Frame>) -> Vec<Frame> {
    frames.sort_by_key(|frame| frame.time_us);
    frames
}

/// A download that has one segment at once, and then only the server's keep-alives until its next.
fn idle(port: u16, start_us: i64, every_s: i64, until_s: i64) -> Vec<Frame> {
    let mut frames = download(port, start_us, 2, 100_000);
    let (mut probe, answer) = (frames[3].clone(), frames[4].clone());
    probe.wire_len = 54;
    probe.data[16..18].copy_from_slice(&40u16.to_be_bytes());
    probe.data[38..42].copy_from_slice(&500_999u32.to_be_bytes());
    frames[5..].iter_mut().for_each(|frame| frame.time_us += until_s * SECOND);
    let round = [probe, answer];
    frames.extend((1..=(until_s - 1) / every_s).flat_map(|at| shifted(&round, at * every_s * SECOND)));
    without_ip_ids(frames)
}

#[test]
fn keep_alives_that_all_look_the_same_do_not_split_a_rotation() {
    for every_s in [30, 45] {
        let idle = (0..3).flat_map(|at| idle(100 + at, SECOND + i64::from(at) * 1_300_000, every_s, 350));
        let run = run(&by_minute(&sorted(idle.chain(light(1)).collect())));
        assert_eq!((run.taps, run.offsets_us), (vec!["east".to_owned()], vec![0]));
    }
}

#[test]
fn data_that_follows_a_file_of_keep_alives_shows_no_missing_file() {
    let run = run(&by_minute(&sorted([idle(100, SECOND, 15, 180), light(1)].concat())));
    assert!(!run.partial().contains(&true));
}

#[test]
fn a_step_back_within_a_file_does_not_split_a_rotation() {
    // With these, the step lies beyond the head of its file, or the next file answers what that ends with.
    let idle = (0..9).flat_map(|at| idle(100 + at, 188 * SECOND + i64::from(at) * 10_000, 3, 30));
    for more in [Vec::new(), download(1, 0, 17_000, 20_000), idle.collect()] {
        let frames = sorted([light(1), more].concat());
        let run = run(&by_minute(
            &[during(&frames, 0..150), shifted(&during(&frames, 150..999), -10 * SECOND)].concat(),
        ));
        assert_eq!(run.taps, ["east"]);
        assert!(run.partial().contains(&true) && run.partial().contains(&false));
    }
}

#[test]
fn a_hole_among_files_of_one_length_is_a_gap_though_traffic_is_light() {
    for every_s in [7, 30] {
        let mut files = by_minute(&light(every_s));
        assert!(!run(&files).partial().contains(&true));
        files[2].1 = pcap(&[]);
        assert!(!run(&files).partial().contains(&true), "the link was idle");
        files.remove(2);
        assert!(run(&files).partial().contains(&true), "a file is missing");
    }
}

#[test]
fn a_link_that_is_silent_for_longer_than_its_files_last_lacks_none() {
    assert!(!run(&by_minute(&light(120))).partial().contains(&true));
}

/// The refusal of a tap's files names the two that overlap.
#[track_caller]
fn assert_overlap_is_refused(folder: &Folder, arguments: &str, [earlier, later]: [&str; 2]) {
    let error = folder.try_run(arguments).err().expect("they are read").to_string();
    let names_both = error.contains(&format!("{later} begins")) && error.contains(&format!("{earlier} ends"));
    assert!(names_both && error.contains("mergecap -a"), "{error}");
}

#[test]
fn files_that_overlap_are_refused_as_one_tap() {
    let (clients, servers) = split(&light(1));
    let folder = Folder::of(&[("t.pcap", pcap(&clients)), ("t.pcap1", pcap(&servers))]);
    assert_overlap_is_refused(&folder, "t=*", ["t.pcap", "t.pcap1"]);
}

#[test]
fn a_file_is_not_left_out_for_a_step_back_at_the_end_of_the_one_before() {
    let frames = [during(&light(1), 0..100), shifted(&during(&light(1), 100..999), -30 * SECOND)].concat();
    let (first, second) = frames.split_at(during(&light(1), 0..115).len());
    let run = Folder::of(&[("t.pcap", pcap(first)), ("t.pcap1", pcap(second))]).run("t=*");
    assert_eq!(run.faults, [""; 0]);
    assert_eq!(run.partial()[300..], [false; 60]);
}

/// So few frames may as well be strays at the end of another tap's capture.
#[test]
fn a_step_back_among_the_last_frames_of_a_file_loses_no_file_or_is_refused() {
    let before = during(&light(1), 0..100);
    let frames = [before.clone(), shifted(&during(&light(1), 100..999), -30 * SECOND)].concat();
    let whole = Folder::of(&[("t.pcap", pcap(&frames))]).run("t=*");
    let cut = |frames_after: usize| {
        let (first, second) = frames.split_at(before.len() + frames_after);
        Folder::of(&[("t.pcap", pcap(first)), ("t.pcap1", pcap(second))])
    };
    assert!(cut(65).run("t=*") == whole);
    for frames_after in [64, 40, 9, 2] {
        assert_overlap_is_refused(&cut(frames_after), "t=*", ["t.pcap", "t.pcap1"]);
    }
}

#[test]
fn a_stray_timestamp_at_the_end_of_a_file_hides_no_overlap() {
    let (mut clients, servers) = split(&light(1));
    clients.last_mut().unwrap().time_us = START_US;
    let folder = Folder::of(&[("tx", pcap(&clients)), ("rx", pcap(&during(&servers, 5..999)))]);
    assert_overlap_is_refused(&folder, "t=tx t=rx", ["tx", "rx"]);
}

/// It cannot be known: see journal/bugs/rotations-of-light-links.md.
#[test]
#[should_panic(expected = "a complete rotation has partial records")]
fn a_link_that_is_idle_for_a_whole_period_lacks_no_file() {
    let frames = [during(&light(30), 0..120), during(&light(30), 180..999)].concat();
    assert!(!run(&by_minute(&frames)).partial().contains(&true), "a complete rotation has partial records");
}

/// A file for every two seconds that have a frame.
fn short_files(frames: &[Frame]) -> Vec<(String, Vec<u8>)> {
    let start_s = |frame: &Frame| frame.time_us / (2 * SECOND) * 2;
    let file = |part: &[Frame]| (format!("east/e-{}.pcap", start_s(&part[0])), pcap(part));
    frames.chunk_by(|a, b| start_s(a) == start_s(b)).map(file).collect()
}

/// An open bug: see journal/bugs/short-files-of-a-rotation.md.
#[test]
#[should_panic(expected = "a complete rotation has partial records")]
fn short_files_of_a_light_link_have_no_gaps_between_them() {
    let frames =
        sorted([download(1, 500_000, 9, 4 * SECOND), download(2, 2_500_000, 9, 4 * SECOND)].concat());
    assert!(!run(&[("east/e.pcap".into(), pcap(&frames))]).partial().contains(&true));
    assert!(!run(&short_files(&frames)).partial().contains(&true), "a complete rotation has partial records");
}

/// The refusal names both files of the seam, and the way out.
#[track_caller]
fn assert_refused(files: &[(String, Vec<u8>)], seam: [usize; 2]) {
    let Err(error) = folder(files).try_run("east") else { panic!("the rotation is split") };
    let error = error.to_string();
    assert!(error.contains("NAME=") && seam.iter().all(|&at| error.contains(&files[at].0)), "{error}");
}

#[test]
fn short_files_that_repeat_each_others_handshakes_are_one_rotation() {
    let handshakes =
        (0..9).flat_map(|at| download(100 + at, i64::from(at) * 200_000, 0, 0).into_iter().take(2));
    let first = Vec::from_iter(handshakes);
    let mut retried = shifted(&first, 2 * SECOND);
    retried.iter_mut().for_each(|frame| frame.data[19] += 1);
    let files = short_files(&[first, retried].concat());
    let [unnamed, named] = ["east", "east=east"].map(|words| folder(&files).run(words));
    assert_eq!(unnamed.records, named.records);
    for run in [unnamed, named] {
        assert_eq!((run.taps, run.offsets_us), (vec!["east".to_owned()], vec![0]));
    }
}

/// The third file's first frame is stamped 30 s early.
fn with_a_stray() -> Vec<(String, Vec<u8>)> {
    let mut files = by_minute(&light(1));
    let mut third = during(&light(1), 120..180);
    third[0].time_us -= 30 * SECOND;
    files[2].1 = pcap(&third);
    files
}

#[test]
fn a_stray_timestamp_on_a_files_first_frame_does_not_split_a_rotation() {
    assert_eq!(run(&by_minute(&light(1))).taps, ["east"]);
    assert_refused(&with_a_stray(), [1, 2]);
    assert_refused(&with_a_stray()[..3], [1, 2]);
    for pattern in ["e-#", "e-2026-01-01_00-0#-00", "e_0000#_20260101000#00"] {
        let mut files = with_a_stray();
        for (at, file) in files.iter_mut().enumerate() {
            file.0 = format!("east/{}.pcap", pattern.replace('#', &at.to_string()));
        }
        assert_refused(&files, [1, 2]);
    }
}

#[test]
fn a_broken_rotation_is_refused_beside_another_taps() {
    let of_tap = |tap, (name, bytes): (String, _)| (name.replace("/e-", &format!("/e{tap}-")), bytes);
    let second = by_minute(&light(2)).into_iter().map(|file| of_tap(2, file));
    let with =
        |first: Vec<_>| Vec::from_iter(first.into_iter().map(|file| of_tap(1, file)).chain(second.clone()));
    assert_eq!(run(&with(by_minute(&light(1)))).taps, ["e1", "e2"]);
    assert_refused(&with(with_a_stray()), [1, 2]);
}

#[test]
fn a_taps_number_after_the_time_is_no_part_of_it() {
    let (clients, servers) = split(&light(1));
    let rename = |(name, bytes): (String, _)| (name.replace(".pcap", "-01.pcap"), bytes);
    let mut files = Vec::from_iter(by_minute(&clients).into_iter().map(rename));
    files.push((files[0].0.replace("-01.pcap", "-02.pcap"), pcap(&servers)));
    assert_eq!(run(&files).taps.len(), 2);
}

#[test]
fn a_taps_number_after_a_time_without_seconds_is_no_part_of_it() {
    let (clients, servers) = split(&light(1));
    let rename = |(name, bytes): (String, _)| (name.replace("00.pcap", "-01.pcap"), bytes);
    let mut files = Vec::from_iter(by_minute(&clients).into_iter().map(rename));
    files.push((files[0].0.replace("-01.pcap", "-02.pcap"), pcap(&servers)));
    assert_eq!(run(&files).taps.len(), 2);
}

#[test]
fn taps_whose_names_differ_only_in_their_clocks_time_are_no_broken_rotation() {
    let (clients, servers) = split(&light(1));
    for (name, ahead_s) in [("east/e-20260101-000003.pcap", 3), ("east/e-20260101-010000.pcap", 3600)] {
        let second = (name.into(), pcap(&shifted(&servers, ahead_s * SECOND)));
        assert_eq!(run(&[("east/e-20260101-000000.pcap".into(), pcap(&clients)), second]).taps.len(), 2);
    }
}

#[test]
fn a_stray_timestamp_from_before_a_named_rotation_is_refused() {
    let mut files = by_minute(&light(1));
    let mut third = during(&light(1), 120..180);
    third[0].time_us -= 3600 * SECOND;
    files[2].1 = pcap(&third);
    assert_refused(&files, [2, 0]);
    assert_overlap_is_refused(&folder(&files), "east=east", [&files[2].0, &files[0].0]);
    let files = with_a_stray();
    assert_overlap_is_refused(&folder(&files), "east=east", [&files[1].0, &files[2].0]);
}

#[test]
fn a_stray_timestamp_between_just_two_files_does_not_split_them() {
    for names in [["e-20260101-000000", "e-20260101-000100"], ["e1", "e2"]] {
        let parts = [during(&light(1), 0..60), during(&light(1), 60..120)];
        // The first frames of the later file are early, or the last of the earlier one are late.
        for (at, strays, by_s) in
            [(1, 1, -3), (1, 1, -59), (1, 3, -30), (1, 1, -3600), (0, 1, 30), (0, 3, 3600)]
        {
            let mut parts = parts.clone();
            let from = if at == 0 { parts[0].len() - strays } else { 0 };
            parts[at][from..][..strays].iter_mut().for_each(|frame| frame.time_us += by_s * SECOND);
            assert_refused(&[0, 1].map(|at| (format!("east/{}.pcap", names[at]), pcap(&parts[at]))), [0, 1]);
        }
    }
}

#[test]
fn a_step_back_by_a_whole_file_does_not_split_a_rotation() {
    let mut files = by_minute(&light(1));
    for (at, file) in (0..).zip(&mut files).skip(3) {
        file.1 = pcap(&shifted(&during(&light(1), 60 * at..60 * at + 60), -59 * SECOND));
    }
    assert_refused(&files, [2, 3]);
}

#[test]
fn numbered_taps_are_told_apart_if_some_run_together_and_the_others_lie_in_their_time() {
    let (mut clients, servers) = split(&light(1));
    clients[500].time_us += 86_400 * 365 * SECOND;
    let brief = download(1, 5 * SECOND, 1, 1000);
    let files = Vec::from_iter(
        (1..)
            .zip([clients, servers, brief])
            .map(|(at, frames)| (format!("east/tap{at}.pcap"), pcap(&frames))),
    );
    assert_eq!(run(&files).taps, ["tap1", "tap2", "tap3"]);
    assert_refused(&files[1..], [0, 1]);
}
