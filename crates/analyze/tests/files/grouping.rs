//! Which files and interfaces become which taps.

use crosstap_record::Path;

use crate::build::*;

fn thirds(frames: &[Frame]) -> [Vec<u8>; 3] {
    [0..3, 3..6, 6..99].map(|seconds| pcap(&during(frames, seconds)))
}

#[test]
fn rotated_files_equal_the_one_file_as_a_list_a_folder_or_a_pattern() {
    let frames = download(40_000, 0, 100, 100_000);
    let whole = Folder::of(&[("a", pcap(&frames))]).run("a").records;
    for (names, tap) in [
        (["r/tap.pcap9", "r/tap.pcap10", "r/tap.pcap11"], "tap"),
        (["r/tap.pcap2", "r/tap.pcap0", "r/tap.pcap1"], "tap"),
        (["r/eth1-20260101-2355.pcap", "r/eth1-20260102-0000.pcap", "r/eth1-20260102-0005.pcap"], "eth1"),
        (["r/part1", "r/part2", "r/part3"], "part"),
        (["r/core-31Jan.pcap", "r/core-01Feb.pcap", "r/core-02Feb.pcap"], "core"),
        (["r/core_Sunday_11PM.pcap", "r/core_Monday_12AM.pcap", "r/core_Monday_01AM.pcap"], "core"),
    ] {
        let folder = Folder::of(&Vec::from_iter(names.into_iter().zip(thirds(&frames))));
        let backwards = [names[2], names[1], names[0]].join(" ");
        for (arguments, tap) in [(&backwards[..], tap), ("r", "r"), ("x=r", "x"), ("x=r/*", "x")] {
            let run = folder.run(arguments);
            assert_eq!((&run.taps[..], &run.records), (&[tap.to_owned()][..], &whole), "{arguments}");
        }
    }
}

#[test]
fn several_taps_rotations_are_told_apart() {
    let (a, b) = split(&download(40_000, 0, 100, 100_000));
    let whole = Folder::of(&[("a", pcap(&a)), ("b", pcap(&b))]).run("a b").records;
    for (pattern, taps) in [
        ("r/ethT-000N.pcap", ["eth0", "eth1"]),
        ("r/20260101000N-ethT.pcap", ["eth0", "eth1"]),
        ("r/siteT/cap.pcapN", ["site0", "site1"]),
    ] {
        let name =
            |at: usize| pattern.replace('T', &(at / 3).to_string()).replace('N', &(at % 3).to_string());
        let names: Vec<_> = (0..6).map(name).collect();
        let mut files =
            Vec::from_iter(names.iter().map(String::as_str).zip([thirds(&a), thirds(&b)].concat()));
        files.push(("r/README", b"These captures were taken on a Monday.".into()));
        let run = Folder::of(&files).run("r");
        assert_eq!((run.taps, &run.records), (taps.map(String::from).into(), &whole));
    }
}

#[test]
fn a_tap_may_begin_just_before_the_last_file_of_anothers_rotation() {
    let file = |port, start_ms: i64| pcap(&download(port, start_ms * 1000, 1, 1000));
    let folder = Folder::of(&[("e1", file(1, 0)), ("e2", file(2, 9000)), ("w", file(3, 8900))]);
    assert_eq!(folder.run("*").taps, ["e", "w"]);
}

#[test]
fn short_captures_of_the_same_time_are_no_rotation() {
    let (a, b) = split(&download(40_000, 0, 2, 1000));
    let run = Folder::of(&[("tap-1.pcap", pcap(&a)), ("tap-2.pcap", pcap(&b))]).run("*");
    assert_eq!(run.records[0].path, Path::Asymmetric);
}

#[test]
fn frames_are_sorted_across_the_change_of_file() {
    let frames = download(40_000, 0, 4000, 1000);
    let is_early =
        |frame: &Frame| frame.time_us < START_US + 3 * SECOND + 80_000 * i64::from(frame.is_clients);
    let (early, late): (Vec<_>, Vec<_>) = frames.iter().cloned().partition(is_early);
    let folder = Folder::of(&[("t.pcap0", pcap(&early)), ("t.pcap1", pcap(&late)), ("whole", pcap(&frames))]);
    assert_eq!(folder.run("t.pcap*").totals(), folder.run("whole").totals());
}

#[test]
fn frames_that_two_files_of_a_rotation_both_hold_count_once() {
    let frames = download(40_000, 0, 30_000, 400);
    let whole = Folder::of(&[("t", pcap(&frames))]).run("t").records;
    for overlap in [1, 30, 1_500] {
        let parts = [&frames[..20_000 + overlap], &frames[20_000..40_000 + overlap], &frames[40_000..]];
        for (names, arguments) in
            [(["t.pcap", "t.pcap1", "t.pcap2"], "*"), (["t1", "t2", "t3"], "*"), (["a", "b", "c"], "t=*")]
        {
            let run = Folder::of(&Vec::from_iter(names.into_iter().zip(parts.map(pcap)))).run(arguments);
            assert_eq!((&run.taps[..], &run.records), (&["t".to_owned()][..], &whole), "{overlap} {names:?}");
        }
    }
}

#[test]
fn taps_that_are_named_like_months_stay_apart() {
    let (a, b) = split(&download(40_000, 0, 100, 100_000));
    let names = ["jun-1.pcap", "jun-2.pcap", "jun-3.pcap", "mar-1.pcap", "mar-2.pcap", "mar-3.pcap"];
    let run = Folder::of(&Vec::from_iter(names.into_iter().zip([thirds(&a), thirds(&b)].concat()))).run("*");
    assert_eq!(run.taps, ["jun", "mar"]);
}

#[test]
fn a_copy_of_a_file_or_of_its_start_counts_once() {
    let frames = download(40_000, 0, 10, 50_000);
    let folder = Folder::of(&[("a", pcap(&frames[..9])), ("b", pcap(&frames)), ("c", pcap(&frames))]);
    assert_eq!(folder.run("t=a t=b t=c").records, folder.run("t=b").records);
    assert!(folder.try_run("t=b t=./b").err().unwrap().to_string().contains("is given twice"));
}

#[test]
fn interfaces_are_taps_unless_the_file_is_named() {
    for segments in [10, 3000] {
        let (frames, mut file) = (download(40_000, 0, segments, 1000), PcapNg::new(3));
        frames.iter().for_each(|frame| file.frame(if frame.is_clients { 0 } else { 2 }, frame, 0));
        let (a, b) = split(&frames);
        let folder = Folder::of(&[("m.pcapng", file.0.clone()), ("a", pcap(&a)), ("b", pcap(&b))]);
        folder.add_pipe("pipe", file.0);
        let run = folder.run("m.pcapng");
        assert_eq!((run.taps, &run.records), (vec!["m-0".into(), "m-2".into()], &folder.run("a b").records));
        assert_eq!(folder.run("pipe").records, run.records);
        assert_eq!(folder.run("x=m.pcapng").records[0].path, Path::Symmetric);
    }
}

#[test]
fn interfaces_are_taps_through_a_rotation_and_on_their_own_clocks() {
    let frames = download(40_000, 0, 100, 100_000);
    let file = |seconds| {
        let mut file = PcapNg::new(2);
        for frame in during(&frames, seconds) {
            let interface = u32::from(!frame.is_clients);
            file.frame(interface, &shifted(&[frame], i64::from(interface) * 37 * SECOND)[0], 0);
        }
        file.0
    };
    let run = Folder::of(&[("m.pcapng", file(0..99))]).run("*");
    assert_eq!((run.taps.len(), run.totals()), (2, [1, 0, 100_000, 0, 0]));
    let run = Folder::of(&[("m-1.pcapng", file(0..5)), ("m-2.pcapng", file(5..99))]).run("*");
    assert_eq!((run.taps.len(), run.totals()), (2, [1, 0, 100_000, 0, 0]));
}

#[test]
fn idle_files_stray_files_and_a_folder_for_each_day_leave_a_rotation_whole() {
    let frames = download(40_000, 0, 100, 100_000);
    let whole = Folder::of(&[("a", pcap(&frames))]).run("a").records;
    for (names, extra, arguments) in [
        (["t-1.pcap", "t-3.pcap", "t-4.pcap"], ("t-2.pcap", pcap(&[])), "*"),
        (["t/a.pcap", "t/b.pcap", "t/c.pcap"], ("t/DONE", Vec::new()), "t"),
        (
            ["2026-01-01/t.pcap", "2026-01-02/t.pcap", "2026-01-03/t.pcap"],
            ("2026-01-04/t.pcap", pcap(&[])),
            "*",
        ),
    ] {
        let files = Vec::from_iter(names.into_iter().zip(thirds(&frames)).chain([extra]));
        let run = Folder::of(&files).run(arguments);
        assert_eq!((&run.taps[..], &run.records), (&["t".to_owned()][..], &whole), "{names:?}");
        assert_eq!(run.faults, [""; 0]);
    }
}

#[test]
fn syns_that_are_retried_in_the_next_file_do_not_split_a_rotation() {
    let syn = |at: u16| download(40_000 + at, i64::from(at) * 100_000, 0, 0).remove(0);
    let syns = without_ip_ids((0..10).map(syn).collect());
    let run = Folder::of(&[("t1.pcap", pcap(&syns)), ("t2.pcap", pcap(&shifted(&syns, SECOND)))]).run("*");
    assert_eq!((run.taps, run.offsets_us), (vec!["t".to_owned()], vec![0]));
}

#[test]
fn numbered_taps_rotations_are_told_apart_although_one_clock_puts_them_end_to_end() {
    let (a, b) = split(&download(40_000, 0, 100, 100_000));
    let names = ["t1-0", "t1-1", "t1-2", "t2-0", "t2-1", "t2-2"];
    let late = [0..3, 3..6, 6..99].map(|seconds| pcap(&shifted(&during(&b, seconds), 3600 * SECOND)));
    let run = Folder::of(&Vec::from_iter(names.into_iter().zip(thirds(&a).into_iter().chain(late)))).run("*");
    assert_eq!(run.taps, ["t1", "t2"]);
    assert_eq!(run.totals(), [1, 0, 100_000, 0, 0]);
}

#[test]
fn a_linked_folder_is_read_once_and_a_link_to_nowhere_is_refused() {
    let (a, b) = split(&download(40_000, 0, 10, 100_000));
    let folder = Folder::of(&[("all/east/e.pcap", pcap(&a)), ("disk/west/w.pcap", pcap(&b))]);
    let link = |name, target| std::os::unix::fs::symlink(target, folder.path(name)).unwrap();
    link("all/west", "../disk/west");
    link("all/current", "east");
    link("all/east/circle", "..");
    link("all/up", "..");
    let run = folder.run("all");
    assert_eq!((run.totals(), run.taps), ([1, 0, 10_000, 0, 0], vec!["east".into(), "west".into()]));
    link("all/north", "../unmounted/north");
    assert!(folder.try_run("all").err().unwrap().to_string().contains("north"));
}

#[test]
fn a_log_beside_the_captures_is_not_taken_for_erf() {
    let capture = pcap(&download(40_000, 0, 10, 100_000));
    for width in 0..64 {
        let log = format!("2026-01-05 10:00:00 captured {}\n", "0".repeat(width)).repeat(900);
        let run = Folder::of(&[("run/e.pcap", capture.clone()), ("run/log", log.into())]).run("run");
        assert_eq!((run.partial(), run.faults), (vec![false], vec![]), "{width}");
    }
}

#[test]
fn a_rotation_is_one_tap_whichever_files_are_compressed() {
    let names = ["t-1767225600.pcap.bz2", "t-1767225603.pcap.zstd", "t-1767225606.pcap"];
    let files = Vec::from_iter(names.into_iter().zip(thirds(&download(40_000, 0, 100, 100_000))));
    assert_eq!(Folder::of(&files).run("*").taps, ["t"]);
}

#[test]
fn segments_that_are_resent_in_the_next_file_do_not_split_a_rotation() {
    let early = &download(40_000, 0, 6, 20_000)[..15];
    let resent = |after_us| {
        let mut frames = shifted(&early[3..], after_us);
        frames.iter_mut().for_each(|frame| frame.data[18] = (after_us >> 16) as u8);
        frames
    };
    for first in [early.to_vec(), [early, &resent(300_000)].concat()] {
        for strip in [|frames| frames, without_ip_ids] {
            let second = [resent(SECOND), download(40_001, 5 * SECOND, 3, 100_000)].concat();
            let files = [("t-1000.pcap", pcap(&strip(first.clone()))), ("t-1001.pcap", pcap(&strip(second)))];
            let run = Folder::of(&files).run("*");
            assert_eq!((run.taps, run.offsets_us), (vec!["t".to_owned()], vec![0]));
        }
    }
}

#[test]
fn many_interfaces_give_what_a_file_for_each_gives_also_with_drops_and_a_cut() {
    let one = |at: u16| download(40_000 + at, i64::from(at) * 30 * SECOND, 1500, 1000);
    let (mut all, mut files) = (PcapNg::new(20), Vec::new());
    for interface in 0..20 {
        let mut own = PcapNg::new(1);
        for (at, frame) in one(interface).iter().enumerate() {
            let dropped = u32::from((interface, at) == (3, 99));
            all.frame(interface.into(), frame, dropped);
            own.frame(0, frame, dropped);
        }
        files.push((format!("{interface}.x"), own.0));
    }
    let names = Vec::from_iter((0..20).map(|at| format!("m-{at}={at}.x"))).join(" ");
    files.extend([("cut".into(), all.0[..all.0.len() - 999].into()), ("m".into(), all.0)]);
    let folder = Folder::of(&Vec::from_iter(files.iter().map(|(name, bytes)| (&**name, bytes.clone()))));
    let (run, cut) = (folder.run("m"), folder.run("cut"));
    assert!(run == folder.run(&names) && run.totals()[1] == 1);
    assert!(cut.partial()[19] && cut.faults[0].contains("cut: is truncated after"), "{:?}", cut.faults);
}

#[test]
fn a_tap_whose_folder_holds_only_empty_files_is_refused() {
    let east = ("east/e.pcap", pcap(&download(40_000, 0, 10, 100_000)));
    let folder =
        Folder::of(&[east, ("west/w.pcap", Vec::new()), ("logs/log", b"It ran on a Monday.".into())]);
    for arguments in ["east w=west", "east west", "east w=logs"] {
        let error = folder.try_run(arguments).err().expect(arguments).to_string();
        assert!(error.contains("holds no capture"), "{error}");
    }
    for arguments in ["east logs", "east=east east=west east=logs"] {
        assert_eq!(folder.run(arguments).taps, ["east"]);
    }
}

#[test]
fn an_empty_compressed_file_is_a_lost_tap_unless_another_day_has_its_captures() {
    let (a, b) = split(&download(40_000, 0, 10, 100_000));
    let folder = Folder::of(&[
        ("1/east/e.pcap", pcap(&a)),
        ("1/west/w.pcap", pcap(&b)),
        ("2/west/w.pcap.gz", Vec::new()),
    ]);
    assert_eq!(folder.run("1 2").taps, ["east", "west"]);
    assert!(folder.try_run("1/east 2").is_err_and(|error| error.to_string().contains("holds no capture")));
}

#[test]
fn a_folder_of_checksums_is_no_lost_tap() {
    let capture = pcap(&download(40_000, 0, 10, 100_000));
    let folder = Folder::of(&[("all/east/e.pcap", capture), ("all/sums/e.pcap.sha256", vec![b'0'; 64])]);
    assert_eq!(folder.run("all").taps, ["east"]);
}
