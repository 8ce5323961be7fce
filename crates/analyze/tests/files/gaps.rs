//! Time that a tap did not cover.

use std::io::Write;

use crosstap_record::Path;
use flate2::Compression;
use flate2::write::GzEncoder;

use crate::build::*;

fn two_taps(a: &[Frame], b: &[Frame]) -> Run {
    Folder::of(&[("a", pcap(a)), ("b", pcap(b))]).run("a b")
}

#[test]
fn a_busy_tap_that_starts_late_or_ends_early_is_missing_meanwhile() {
    let taps = generated("carrier,taps=2,pps=2k,duration=70s");
    let whole = two_taps(&taps[0], &taps[1]);
    assert!(!whole.partial().contains(&true));
    two_taps(&taps[0], &during(&taps[1], 20..99)).assert_right_or_partial(&whole);
    two_taps(&taps[0], &during(&taps[1], 0..45)).assert_right_or_partial(&whole);
}

#[test]
fn the_end_of_a_long_capture_is_marked_and_no_gap() {
    let mut frames: Vec<_> = (0..8).flat_map(|at| download(40_000 + at, at.into(), 7000, 500)).collect();
    frames.sort_by_key(|frame| frame.time_us);
    let other = download(50_000, 0, 100, 100_000);
    assert!(!two_taps(&frames, &other).partial().contains(&true));
    assert!(!two_taps(&frames[..frames.len() - 500], &other).marked().contains(&false));
}

#[test]
fn a_late_start_or_an_early_end_on_either_side_marks_a_lone_connection() {
    let (a, b) = split(&download(40_000, 0, 100, 100_000));
    for seconds in [4..99, 0..4] {
        assert_eq!(two_taps(&a, &during(&b, seconds.clone())).marked(), [true]);
        assert_eq!(two_taps(&during(&a, seconds), &b).marked(), [true]);
    }
}

#[test]
fn a_quiet_tap_has_no_gap() {
    let (long, short) = (download(40_000, 0, 100, 100_000), download(40_001, 4 * SECOND, 500, 1000));
    assert_eq!(two_taps(&long, &short).partial(), [false; 2]);
    assert_eq!(two_taps(&long, &[]).partial(), [false]);
}

#[test]
fn a_route_change_is_no_gap() {
    let frames = &generated("carrier,taps=1,pps=2k,duration=20s")[0];
    let run = two_taps(&during(frames, 0..10), &during(frames, 10..20));
    assert!(!run.partial().contains(&true));
}

/// Tap b carries some of a download's segments, and c the others. The captures end before the close, and lack the segment that
/// is acknowledged last. A later SYN shows that c has not stopped.
#[test]
fn a_segment_that_is_missed_after_a_route_change_may_have_passed_the_old_tap() {
    for segments in [0..40, 20..60] {
        let (acks, mut data) = split(&download(40_000, 0, 100, 100_000));
        data.truncate(90);
        let moved = Vec::from_iter(data.drain(segments));
        data.push(download(40_001, 9_100_000, 0, 0).remove(0));
        let folder = Folder::of(&[("a", pcap(&acks[..92])), ("b", pcap(&moved)), ("c", pcap(&data))]);
        assert_eq!(folder.run("a b c").partial(), [true, false]);
        assert_eq!(folder.run("--complete a b c").marked(), [false; 2]);
    }
}

#[test]
fn a_detour_of_many_connections_is_no_gap_and_a_sprayed_tap_that_stops_marks_them() {
    let (acks, data) = split(&downloads(30, 1000, 450));
    for (moved, other) in [(&acks, &data), (&data, &acks)] {
        let run = |b: &[Frame], c: &[Frame]| {
            Folder::of(&[("a", pcap(&during(other, 0..8))), ("b", pcap(b)), ("c", pcap(c))]).run("a b c")
        };
        let around = [during(moved, 0..2), during(moved, 5..8)].concat();
        assert_eq!(run(&during(moved, 2..5), &around).partial(), [false; 30]);
        let half = |half| Vec::from_iter(moved.iter().filter(|frame| frame.data[19] % 2 == half).cloned());
        assert_eq!(run(&during(&half(0), 0..5), &during(&half(1), 0..8)).marked(), [true; 30]);
    }
}

#[test]
fn a_tap_in_series_that_starts_late_is_no_detour_or_new_route() {
    // One ACK covers most of what it sees, or the connections end as soon as it sees them.
    for segments in [3, 1] {
        let one = |at: u16| {
            let mut frames = download(20_000 + at, i64::from(at) * 10_000, segments, 3 * SECOND);
            (segments == 3).then(|| frames.remove(6));
            frames
        };
        let mut frames = Vec::from_iter((0..200).flat_map(one));
        frames.sort_by_key(|frame| frame.time_us);
        let (acks, data) = split(&frames);
        let mut behind = shifted(&during(&acks, 3..99), 2_000);
        behind.iter_mut().for_each(|frame| frame.data[22] -= 1);
        let run = Folder::of(&[("a", pcap(&acks)), ("b", pcap(&behind)), ("c", pcap(&data))]).run("a b c");
        assert!(!run.marked().contains(&false), "{segments} segments");
    }
}

#[test]
fn a_missing_file_is_a_gap_whatever_the_names() {
    let frames = &generated("carrier,taps=1,pps=1k,duration=90s")[0];
    let (early, late) = (pcap(&during(frames, 0..40)), pcap(&during(frames, 45..90)));
    let folder = Folder::of(&[("whole", pcap(frames)), ("x", early.clone()), ("y", late.clone())]);
    folder.add_pipe("pipe", early.clone());
    let whole = folder.run("a=whole");
    folder.run("a=x a=y").assert_right_or_partial(&whole);
    folder.run("a=pipe a=y").assert_right_or_partial(&whole);
    Folder::of(&[("joined", [early, late].concat())]).run("a=joined").assert_right_or_partial(&whole);
}

#[test]
fn a_missing_file_is_told_from_a_pause() {
    let partial = |names: [&str; 2], early: &[Frame], late: &[Frame]| {
        Folder::of(&[(names[0], pcap(early)), (names[1], pcap(late))]).run("*").partial()
    };
    let (names, frames) = (["t-1000.pcap", "t-1005.pcap"], download(40_000, 0, 100, 100_000));
    for frames in [frames.clone(), split(&frames).0] {
        let early = during(&frames, 0..4);
        assert_eq!(partial(names, &early, &during(&frames, 6..99)), [true]);
        assert_eq!(partial(names, &early, &shifted(&during(&frames, 4..99), 9 * SECOND)), [false]);
    }
    let other = download(40_001, 15 * SECOND, 10, 100_000);
    assert_eq!(partial(["t.pcap", "t.pcap1"], &frames, &other), [false; 2]);
    assert_eq!(partial(["t.pcap", "t.pcap2"], &frames, &other), [true; 2]);
}

/// Three downloads a minute apart, each too long for a file's start to show what follows it.
fn minutes() -> [Vec<Frame>; 3] {
    [0, 1, 2].map(|minute| download(40_000 + minute, i64::from(minute) * 60 * SECOND, 1500, 1000))
}

#[test]
fn a_packets_drop_count_is_a_gap_at_that_packet() {
    let mut file = PcapNg::new(1);
    minutes().concat().iter().enumerate().for_each(|(at, frame)| file.frame(0, frame, u32::from(at == 4000)));
    assert_eq!(Folder::of(&[("a", file.0)]).run("a").partial(), [false, true, false]);
}

#[test]
fn a_frame_that_is_flagged_as_damaged_is_not_believed() {
    const INBOUND: u32 = 1;
    let run = |flags: Option<u32>| {
        let mut file = PcapNg::new(1);
        for (at, frame) in minutes().concat().iter().enumerate() {
            let flags = if at == 4000 { flags } else { Some(INBOUND) };
            flags.into_iter().for_each(|flags| file.frame_with(0, frame, &[0x0004_0002, flags, 0]));
        }
        let run = Folder::of(&[("a", file.0)]).run("a");
        (run.totals(), run.partial())
    };
    assert_eq!(run(Some(INBOUND | 1 << 24)), run(None));
    assert_ne!(run(Some(INBOUND)), run(None));
}

#[test]
fn drops_in_statistics_are_a_gap_since_the_statistics_before() {
    let partial = |totals: [Option<u32>; 3]| {
        let mut file = PcapNg::new(1);
        for (frames, total) in minutes().iter().zip(totals) {
            frames.iter().for_each(|frame| file.frame(0, frame, 0));
            total.into_iter().for_each(|total| file.statistics(0, frames[0].time_us + 25 * SECOND, total));
        }
        Folder::of(&[("a", file.0)]).run("a").partial()
    };
    assert_eq!(partial([None, None, Some(0)]), [false; 3]);
    assert_eq!(partial([None, None, Some(7)]), [true; 3]);
    assert_eq!(partial([Some(0), Some(7), Some(7)]), [false, true, false]);
}

#[test]
fn a_damaged_file_is_a_gap_until_the_next() {
    let [first, second, third] = minutes().map(|frames| pcap(&frames));
    let run =
        Folder::of(&[("t.pcap0", [first, vec![0; 4096]].concat()), ("t.pcap1", second), ("t.pcap2", third)]);
    let run = run.run("*");
    assert_eq!(run.partial(), [true, true, false]);
    assert!(run.faults[0].contains("t.pcap0: is damaged"), "{:?}", run.faults);
}

#[test]
fn captures_of_the_same_time_that_were_joined_are_partial_or_fail() {
    for (segments, faults) in [(100, 0), (3000, 1)] {
        let (a, b) = split(&download(40_000, 0, segments, 100_000));
        let run = Folder::of(&[("a", [pcap(&a), pcap(&b)].concat())]).run("a");
        assert_eq!((run.partial(), run.faults.len()), (vec![true], faults));
    }
}

#[test]
fn only_the_interface_that_dropped_frames_is_missing() {
    let mut file = PcapNg::new(2);
    let frames = download(40_000, 0, 10, 100_000);
    frames.iter().for_each(|frame| file.frame(u32::from(frame.is_clients), frame, 0));
    file.statistics(1, START_US + SECOND, 3);
    let run = Folder::of(&[("a", file.0)]).run("a");
    assert_eq!((run.records[0].path, &run.records[0].missing_taps[..]), (Path::Asymmetric, &[1][..]));
}

#[test]
fn a_mirror_that_goes_dark_is_missing_meanwhile() {
    let taps = generated("carrier,taps=2,pps=2k,duration=90s");
    let whole = two_taps(&taps[0], &taps[1]);
    for back in [42, 60] {
        let dark = [during(&taps[1], 0..40), during(&taps[1], back..99)].concat();
        two_taps(&taps[0], &dark).assert_right_or_partial(&whole);
    }
}

#[test]
fn a_frame_that_is_cut_off_before_its_tcp_header_ends_is_a_gap() {
    let mut frames = minutes().concat();
    frames[4000].data.truncate(48);
    assert_eq!(Folder::of(&[("a", pcap(&frames))]).run("a").partial(), [false, true, false]);
}

/// Over 8 MiB, with drops that only its last block reports.
fn long_capture_with_drops() -> Vec<u8> {
    let mut file = PcapNg::new(1);
    download(40_000, 0, 50_000, 100).iter().for_each(|frame| file.frame(0, frame, 0));
    file.statistics(0, START_US + 6 * SECOND, 7);
    file.0
}

#[test]
fn drops_in_a_long_compressed_file_are_a_gap() {
    let mut gzip = GzEncoder::new(Vec::new(), Compression::none());
    gzip.write_all(&long_capture_with_drops()).unwrap();
    let run = Folder::of(&[("a", gzip.finish().unwrap())]).run("a");
    assert_eq!((run.partial(), run.faults), (vec![true], vec![]));
}

#[test]
fn small_compressed_files_read_like_plain_ones_and_a_cut_one_is_a_fault() {
    let gzip = |frames: &[Frame]| {
        let mut gzip = GzEncoder::new(Vec::new(), Compression::fast());
        gzip.write_all(&pcap(frames)).unwrap();
        gzip.finish().unwrap()
    };
    let taps = generated("carrier,taps=2,pps=1k,duration=10s");
    let (early, cut) = (during(&taps[1], 0..5), gzip(&taps[1])[..30_000].to_vec());
    let folder = Folder::of(&[("a", gzip(&taps[0])), ("b", gzip(&early)), ("c", cut)]);
    let run = folder.run("a b");
    assert!(run.marked().contains(&true) && run.records == two_taps(&taps[0], &early).records);
    let faults = folder.run("a c").faults;
    assert!(faults.len() == 1 && faults[0].contains("truncated"), "{faults:?}");
}

#[test]
fn drops_whose_time_is_absurd_make_their_whole_file_a_gap() {
    let right_us = START_US + 62 * SECOND;
    // In another unit, in another time zone, and not given.
    for time_us in [right_us / 1000, right_us * 1000, right_us - 3600 * SECOND, 0] {
        let file = |(minute, frames): (usize, Vec<Frame>)| {
            let mut file = PcapNg::new(1);
            frames.iter().for_each(|frame| file.frame(0, frame, 0));
            file.statistics(0, time_us, if minute == 1 { 7 } else { 0 });
            file.0
        };
        let files = Vec::from_iter(minutes().into_iter().enumerate().map(file));
        assert_eq!(Folder::of(&[("a", files.concat())]).run("a").partial(), [true; 3], "{time_us}");

        let far = |port, minute: i64| download(port, minute * 60 * SECOND, 9, 1000);
        let (early, late) =
            (pcap(&[far(1, -2), far(2, -1)].concat()), pcap(&[far(3, 3), far(4, 4)].concat()));
        let rotation = Folder::of(&[("t.pcap0", early), ("t.pcap1", files[1].clone()), ("t.pcap2", late)]);
        assert_eq!(rotation.run("*").partial(), [false, true, true, true, false], "{time_us}");
    }
}

#[test]
fn drops_that_a_section_in_mid_file_reports_are_a_gap() {
    let section = |(minute, frames): (usize, Vec<Frame>)| {
        let mut file = PcapNg::new(1);
        file.statistics(0, frames[0].time_us, 0);
        frames.iter().for_each(|frame| file.frame(0, frame, 0));
        file.statistics(0, frames[0].time_us + 2 * SECOND, if minute == 2 { 7 } else { 0 });
        file.0
    };
    // The first silence is the longest, so no seam is a gap by itself.
    let downloads = [0, 300, 360, 420].map(|second| download(second, i64::from(second) * SECOND, 1500, 1000));
    let [first, second, third, fourth] = downloads;
    let sections = [vec![first[0].clone()], [&first[1..], &second].concat(), third, fourth];
    let joined = sections.into_iter().enumerate().flat_map(section).collect();
    assert_eq!(Folder::of(&[("a", joined)]).run("a").partial(), [false, false, true, false]);
}

/// Downloads that begin at even intervals, and have a segment every 20 ms.
fn downloads(count: u16, every_us: i64, segments: u32) -> Vec<Frame> {
    let one = |at: u16| download(20_000 + at, i64::from(at) * every_us, segments, 20_000);
    let mut frames = Vec::from_iter((0..count).flat_map(one));
    frames.sort_by_key(|frame| frame.time_us);
    frames
}

#[test]
fn an_early_end_among_short_connections_is_marked() {
    // The second is so sparse that the capture ends between two connections.
    for every_us in [40_000, SECOND] {
        let (a, b) = split(&downloads((60 * SECOND / every_us) as u16, every_us, 20));
        let whole = two_taps(&a, &b);
        assert!(!whole.partial().contains(&true));
        two_taps(&a, &during(&b, 0..40)).assert_right_or_partial(&whole);
        two_taps(&during(&a, 0..40), &b).assert_right_or_partial(&whole);
    }
}

#[test]
fn an_idle_spell_hides_no_later_gap() {
    let frames = [download(1, -600 * SECOND, 1, 1000), downloads(6000, 10_000, 10)].concat();
    let (a, b) = split(&frames);
    two_taps(&a, &during(&b, -600..30)).assert_right_or_partial(&two_taps(&a, &b));

    // The gap is too short for a dark mirror.
    let (early, late) = (during(&frames, -600..30), during(&frames, 30..99));
    let late = &late[late.partition_point(|frame| frame.time_us < START_US + 30_800_000)..];
    let joined = [pcap(&early), pcap(late)].concat();
    let folder =
        Folder::of(&[("whole", pcap(&frames)), ("x", pcap(&early)), ("y", pcap(late)), ("xy", joined)]);
    let whole = folder.run("a=whole");
    folder.run("a=x a=y").assert_right_or_partial(&whole);
    folder.run("a=xy").assert_right_or_partial(&whole);
}

#[test]
fn a_loss_after_the_last_packet_marks_the_connections_that_are_open() {
    let mut frames = download(40_000, 0, 10, 100_000)[..12].to_vec();
    let mut other = shifted(&frames[11..], 50).remove(0);
    other.data[23] = 17;
    let mut dropped = PcapNg::new(1);
    frames.iter().for_each(|frame| dropped.frame(0, frame, 0));
    dropped.frame(0, &other, 5);
    frames.push(other);
    let (whole, cut) = (pcap(&frames), [pcap(&frames), vec![1; 9]].concat());
    let partial = |file| Folder::of(&[("a", file)]).run("a").partial();
    assert_eq!([whole, cut, dropped.0].map(partial), [[false], [true], [true]]);
}

#[test]
fn bytes_that_pass_another_tap_at_the_change_of_file_are_no_missing_file() {
    let (acks, data) = split(&download(40_000, 0, 600, 10_000));
    let sprayed = |half: usize| Vec::from_iter(data.iter().skip(half).step_by(2).cloned());
    let partial = |from_s| {
        let files = [
            ("a", pcap(&acks)),
            ("b1", pcap(&during(&sprayed(0), 0..3))),
            ("b2", pcap(&during(&sprayed(0), from_s..9))),
            ("c", pcap(&sprayed(1))),
        ];
        Folder::of(&files).run("*").partial()
    };
    assert_eq!([3, 4].map(partial), [[false], [true]]);
}

/// One of two mirrors is dark for 40 s, but for a frame each second that has `rest` after its addresses.
fn dark_but_for(taps: &[Vec<Frame>], rest: &[u8]) -> Run {
    let frame = |second: i64| {
        let mut frame = taps[1][0].clone();
        (frame.time_us, frame.data) = (START_US + second * SECOND, [&[2; 12], rest, &[0; 28]].concat());
        frame
    };
    two_taps(
        &taps[0],
        &[during(&taps[1], 0..30), (31..70).map(frame).collect(), during(&taps[1], 70..99)].concat(),
    )
}

fn ipv6(protocol: u8, first: u8) -> Vec<u8> {
    [&[0x86, 0xdd, 0x60, 0, 0, 0, 0, 8, protocol][..], &[1; 33], &[first]].concat()
}

#[test]
fn frames_that_the_capturing_host_may_have_sent_do_not_end_a_dark_mirrors_gap() {
    let taps = generated("carrier,taps=2,pps=1k,duration=90s");
    let (lldp, router_solicitation, ospf_hello) = (vec![0x88, 0xcc], ipv6(58, 133), ipv6(89, 3));
    let whole = two_taps(&taps[0], &taps[1]);
    for tags in [&[][..], &[0x88, 0xa8, 0, 1, 0x81, 0, 0, 2]] {
        let with_frames = |rest: &[u8]| dark_but_for(&taps, &[tags, rest].concat());
        with_frames(&lldp).assert_right_or_partial(&whole);
        with_frames(&router_solicitation).assert_right_or_partial(&whole);
        let drained = with_frames(&ospf_hello).records;
        assert_eq!(drained.iter().find(|record| record.partial_reasons.names_gaps()), None);
    }
}

#[test]
fn a_ping_from_the_capturing_host_does_not_end_a_dark_mirrors_gap() {
    let taps = generated("carrier,taps=2,pps=1k,duration=90s");
    let (whole, found) = (two_taps(&taps[0], &taps[1]).records, dark_but_for(&taps, &ipv6(58, 128)).records);
    let is_wrong = |record| !whole.contains(record);
    let mut unmarked = found.iter().filter(|record| record.partial_scope().is_none());
    assert!(!unmarked.any(is_wrong), "a record is whole and lacks the dark tap's packets");
}

#[test]
fn udp_shows_that_a_mirror_works_only_from_a_station_that_carried_tcp_or_between_routers() {
    let frames = downloads(1000, 10_000, 20);
    let is_dark = |source: u8, port: u16, through_pipe: bool| {
        let datagram = |second: i64| {
            let mut frame = frames[0].clone();
            (frame.time_us, frame.data[11], frame.data[23]) = (START_US + second * SECOND, source, 17);
            frame.data[36..40].copy_from_slice(&[port.to_be_bytes(), [0, 20]].concat());
            frame
        };
        let file =
            pcap(&[during(&frames, 0..4), (5..9).map(datagram).collect(), during(&frames, 9..11)].concat());
        let folder = Folder::of(&[("file", file.clone())]);
        through_pipe.then(|| folder.add_pipe("pipe", file));
        folder
            .run(if through_pipe { "pipe" } else { "file" })
            .records
            .iter()
            .any(|r| !r.missing_taps.is_empty())
    };
    let (station, host, ntp, syslog, bfd) = (0, 1, 123, 514, 3784);
    for through_pipe in [false, true] {
        assert!(is_dark(host, ntp, through_pipe) && is_dark(host, syslog, through_pipe));
        assert!(!is_dark(station, ntp, through_pipe) && !is_dark(host, bfd, through_pipe));
    }
}

#[test]
fn a_file_that_is_cut_before_its_first_frame_ends_is_a_gap_in_its_place() {
    let (a, b) = split(&downloads(30, 10 * SECOND, 1));
    let whole = two_taps(&a, &b);
    let (counted, ring) = (["0", "1", "2", "3", "4"], ["2", "3", "4", "0", "1"]);
    let names = [counted, ring].map(|numbers| numbers.map(|number| format!("b/b.pcap{number}")));
    for names in names.into_iter().chain([counted.map(|minute| format!("b/b-100{minute}.pcap"))]) {
        for left_bytes in [0, 10, 60] {
            let minutes = (0..5).map(|minute| pcap(&during(&b, minute * 60..minute * 60 + 60)));
            let mut files = Vec::from_iter(names.iter().map(String::as_str).zip(minutes));
            files[2].1.truncate(left_bytes);
            files.push(("a", pcap(&a)));
            Folder::of(&files).run("a b").assert_right_or_partial(&whole);
        }
    }
}

#[test]
fn a_frames_drop_count_reaches_back_to_its_own_interfaces_last_frame() {
    let frames = downloads(300, SECOND, 1);
    let is_lost =
        |frame: &Frame| frame.is_clients && (100..160).contains(&((frame.time_us - START_US) / SECOND));
    let file = |frames: &[Frame], loses: bool| {
        let mut file = PcapNg::new(2);
        for frame in frames.iter().filter(|frame| !loses || !is_lost(frame)) {
            let reports = loses && frame.time_us == START_US + 160 * SECOND;
            file.frame(frame.is_clients.into(), frame, if reports { 240 } else { 0 });
        }
        file.0
    };
    let part = |seconds| file(&during(&frames, seconds), true);
    let folder = Folder::of(&[
        ("whole", file(&frames, false)),
        ("one", part(0..300)),
        ("t.pcap0", part(0..130)),
        ("t.pcap1", part(130..150)),
        ("t.pcap2", part(150..300)),
    ]);
    for arguments in ["m=one", "m=t.*"] {
        let run = folder.run(arguments);
        run.assert_right_or_partial(&folder.run("m=whole"));
        assert_eq!(run.faults, [""; 0]);
    }
}

#[test]
fn no_record_of_a_file_that_fails_its_checksum_is_whole() {
    let mut gzip = GzEncoder::new(Vec::new(), Compression::none());
    gzip.write_all(&pcap(&minutes().concat())).unwrap();
    let sound = gzip.finish().unwrap();
    let first_frame = sound.windows(4).position(|bytes| bytes == [8, 0, 0x45, 0]).unwrap() - 12;
    // A sequence number, and the length of a later record, which ends the reading before the checksum.
    for at in [first_frame + 38, first_frame + 800 * 70 - 5] {
        let mut bytes = sound.clone();
        bytes[at] ^= 1;
        let later = pcap(&[download(1, 180 * SECOND, 1, 1000), download(2, 240 * SECOND, 1, 1000)].concat());
        let partial = Folder::of(&[("t.pcap0", bytes), ("t.pcap1", later)]).run("*").partial();
        assert_eq!(partial.iter().position(|partial| !partial), Some(partial.len() - 1));
    }
}

#[test]
fn an_empty_file_of_another_name_is_no_gap() {
    let frames = downloads(30, 10 * SECOND, 1);
    let minutes = (0..5).map(|minute| pcap(&during(&frames, minute * 60..minute * 60 + 60)));
    let names = ["b/b.pcap2", "b/b.pcap3", "b/b.pcap4", "b/b.pcap0", "b/b.pcap1"];
    let mut files = Vec::from_iter(names.into_iter().zip(minutes));
    files.push(("b/done", Vec::new()));
    assert!(!Folder::of(&files).run("b").partial().contains(&true));
}

#[test]
fn a_drop_before_the_first_frame_leaves_a_late_start_its_marks() {
    let (a, b) = split(&downloads(1000, 100_000, 1));
    let mut file = PcapNg::new(1);
    during(&b, 60..100).iter().enumerate().for_each(|(at, frame)| file.frame(0, frame, (at == 0).into()));
    Folder::of(&[("a", pcap(&a)), ("b", file.0)]).run("a b").assert_right_or_partial(&two_taps(&a, &b));
}

#[test]
fn drops_after_a_clock_step_are_a_gap_at_their_corrected_time() {
    let taps = generated("carrier,taps=2,pps=5k,duration=60s");
    let is_marked = |dropped: u32| {
        let (mut file, step_us) = (PcapNg::new(1), 3600 * SECOND);
        during(&taps[1], 0..30).iter().for_each(|frame| file.frame(0, frame, 0));
        for second in 30..60 {
            shifted(&during(&taps[1], second..second + 1), step_us).iter().for_each(|f| file.frame(0, f, 0));
            file.statistics(
                0,
                START_US + (second + 1) * SECOND + step_us,
                if second < 55 { 0 } else { dropped },
            );
        }
        let run = Folder::of(&[("a", pcap(&taps[0])), ("b", file.0)]).run("a b");
        let is_late = |us: u64| (55..56).contains(&((us as i64 - START_US) / SECOND));
        let mut late = run
            .records
            .iter()
            .zip(run.partial())
            .filter(|(record, _)| is_late(record.first_seen.as_micros()));
        late.all(|(_, is_partial)| is_partial)
    };
    assert!(is_marked(150) && !is_marked(0));
}
