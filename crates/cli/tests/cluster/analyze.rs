//! `crosstap analyze` on files of every kind.

use std::fs::File;
use std::path::Path;
use std::process::Command;

use crosstap_export::Labels;
use tempfile::TempDir;

use crate::harness::{crosstap, fail_with, printed_counter, read, sightings, succeed};

const HEADER_BYTES: usize = 24;
const FRAME_BYTES: usize = 16 + 40;

/// A raw-IP capture with one data segment a millisecond of one connection, from `first` on.
fn capture(first: u32, count: u32) -> Vec<u8> {
    let mut file = [0xa1b2_c3d4, 0x0004_0002, 0, 0, 96, 101].map(u32::to_le_bytes).concat();
    for n in first..first + count {
        file.extend([1_700_000_000 + n / 1000, n % 1000 * 1000, 40, 140].map(u32::to_le_bytes).concat());
        file.extend(
            [0x4500_008c, n << 16, 0x4006_0000, 0x0a00_0001, 0x0a00_0002].map(u32::to_be_bytes).concat(),
        );
        file.extend([0xc350_01bb, 100 * n, 1, 0x5010_0200, 0].map(u32::to_be_bytes).concat());
    }
    file
}

fn folder(files: &[(&str, &[u8])]) -> TempDir {
    let dir = TempDir::new().unwrap();
    files.iter().for_each(|(name, bytes)| std::fs::write(dir.path().join(name), bytes).unwrap());
    dir
}

fn analyze(dir: impl AsRef<Path>, words: &str) -> Command {
    let mut command = crosstap(&format!("analyze {words}"));
    command.current_dir(dir);
    command
}

fn rows(command: &mut Command) -> Vec<serde_json::Value> {
    let output = command.args(["--format", "jsonl"]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::Deserializer::from_slice(&output.stdout).into_iter().map(Result::unwrap).collect()
}

#[test]
fn a_pipe_and_consecutive_files_in_any_order_equal_the_one_file() {
    let dir =
        folder(&[("a.pcap", &capture(0, 6000)), ("1", &capture(0, 3000)), ("x=2", &capture(3000, 3000))]);
    let whole = rows(&mut analyze(&dir, "a.pcap"));
    assert_eq!(
        (whole.len(), &whole[0]["c2s_packets"], &whole[0]["c2s_taps"][0]),
        (1, &6000.into(), &"a".into())
    );
    assert_eq!(rows(&mut analyze(&dir, "a=x=2 a=1")), whole);
    assert_eq!(rows(analyze(&dir, "a=-").stdin(File::open(dir.path().join("a.pcap")).unwrap())), whole);
    assert_eq!(rows(&mut analyze(&dir, "x=2"))[0]["c2s_taps"][0], "x=2");
}

#[test]
fn a_pipe_that_cannot_be_copied_is_refused_and_a_redirected_file_needs_no_copy() {
    let dir = folder(&[("a.pcap", &capture(0, 100))]);
    let (input, mut pipe) = std::io::pipe().unwrap();
    std::io::Write::write_all(&mut pipe, &capture(0, 100)).unwrap();
    let mut command = analyze(&dir, "-");
    fail_with(command.env("TMPDIR", "absent").stdin(input), "cannot be copied into absent; set TMPDIR");
    let file = File::open(dir.path().join("a.pcap")).unwrap();
    assert_eq!(rows(analyze(&dir, "-").env("TMPDIR", "absent").stdin(file)).len(), 1);
}

#[test]
fn taps_that_follow_each_other_in_time_draw_a_warning() {
    let dir = folder(&[("xaa", &capture(0, 3000)), ("xab", &capture(3000, 3000)), ("b", &capture(1, 3000))]);
    let warns = |words| {
        let errors = analyze(&dir, words).output().unwrap().stderr;
        String::from_utf8_lossy(&errors).contains("begins after tap xaa has ended")
    };
    assert_eq!(["xaa xab", "xaa b", "t=xaa t=xab"].map(warns), [true, false, false]);
}

#[test]
fn files_are_never_mixed_up_in_silence() {
    let dir = folder(&[("a.1.pcap", &capture(0, 3000)), ("a.2.pcap", &capture(10, 3000))]);
    fail_with(&mut analyze(&dir, "a.1.pcap a.2.pcap"), "a.1.pcap and a.2.pcap would both be tap \"a\"");
    fail_with(&mut analyze(&dir, "a.1.pcap a=a.2.pcap"), "would both be tap \"a\"");
    fail_with(&mut analyze(&dir, "t=a.1.pcap t=./a.1.pcap"), "is given twice");
    fail_with(&mut analyze(&dir, "t=a.1.pcap t=a.2.pcap"), "a.2.pcap begins 2.989 s before a.1.pcap ends");
}

#[test]
fn a_truncated_file_is_counted_and_exported_and_then_named() {
    let dir = folder(&[
        ("cut.pcap", &capture(0, 10)[..HEADER_BYTES + 7 * FRAME_BYTES + 20]),
        ("b.pcap", &capture(0, 10)),
    ]);
    let text = fail_with(&mut analyze(&dir, "cut.pcap b.pcap --out out"), "cut.pcap: is truncated");
    let records = read(&dir.path().join("out"), &mut Labels::default());
    assert_eq!((printed_counter(&text, "counted"), sightings(&records)), (17, 17));
    assert!(records[0].partial_reasons.names_gaps());
}

#[test]
fn skipped_frames_are_shown_by_reason() {
    let mut bytes = capture(0, 3);
    bytes[HEADER_BYTES + 16 + 9] = 17;
    let text = succeed(&mut analyze(folder(&[("a", &bytes)]).path(), "a"));
    assert!(text.contains("read 3, skipped 1 (not_tcp 1), counted 2"), "{text}");
}

#[test]
fn another_runs_records_are_left_alone() {
    let dir = folder(&[("a.pcap", &capture(0, 10)), ("b.pcap", &capture(0, 20))]);
    succeed(&mut analyze(&dir, "a.pcap --out out"));
    fail_with(&mut analyze(&dir, "b.pcap --out out"), "out already holds another run's records");
    assert_eq!(sightings(&read(&dir.path().join("out"), &mut Labels::default())), 10);

    std::fs::create_dir(dir.path().join("busy")).unwrap();
    let lock = File::create(dir.path().join("busy/analyze-unfinished")).unwrap();
    lock.lock().unwrap();
    fail_with(&mut analyze(&dir, "b.pcap --out busy"), "another run is writing to busy");
}

#[test]
fn bad_input_is_refused_by_name_before_anything_is_written() {
    let dir = folder(&[
        ("a.pcap", &capture(0, 10)),
        ("notes.txt", b"These are some notes, and no capture at all."),
    ]);
    for (words, expected) in [
        ("gone.pcap", "gone.pcap: No such file"),
        ("notes.txt", "notes.txt: is not a pcap"),
        ("x=- y=-", "only once"),
        ("--memory 1KiB", "--memory"),
        ("--threads 0", "--threads"),
        ("--idle-timeout 0s", "--idle-timeout"),
        ("--resume-window 2d", "--resume-window"),
        ("--max-skew 20s", "--max-skew"),
        ("--prefix-groups notes.txt", "notes.txt"),
    ] {
        fail_with(&mut analyze(&dir, &format!("a.pcap --out out {words}")), expected);
        assert!(!dir.path().join("out").exists());
    }
    fail_with(&mut analyze(&dir, "a.pcap --out notes.txt"), "notes.txt");
}

#[test]
fn a_thousand_files_are_read_under_a_low_limit_on_open_files() {
    let dir = folder(&[]);
    for n in 0..1000 {
        std::fs::write(dir.path().join(format!("{n}.pcap")), capture(n * 20_000, 200)).unwrap();
    }
    let mut shell = Command::new("sh");
    shell.args(["-c", "ulimit -Sn 256 && exec \"$0\" analyze *.pcap --format csv --threads 2"]);
    let text = succeed(shell.arg(env!("CARGO_BIN_EXE_crosstap")).current_dir(&dir));
    assert_eq!(printed_counter(&text, "counted"), 200_000);
    assert!(text.contains("\n1000 records"), "{text}");
}

#[test]
fn a_capture_that_ends_early_is_missing_in_a_cluster_as_in_analyze() {
    let dir = TempDir::new().unwrap();
    let (traffic, cluster, analysed) = (dir.path().join("t"), dir.path().join("c"), dir.path().join("a"));
    succeed(crosstap("gen carrier,taps=2,pps=4k,duration=40s --out").arg(&traffic));
    let files = ["dc1-tap1.pcap", "dc2-tap2.pcap"].map(|name| traffic.join(name));
    let (mut bytes, mut cut) = (std::fs::read(&files[0]).unwrap(), HEADER_BYTES);
    while cut < bytes.len() / 2 {
        cut += 16 + u32::from_le_bytes(*bytes[cut + 8..].first_chunk().unwrap()) as usize;
    }
    bytes.truncate(cut);
    std::fs::write(&files[0], bytes).unwrap();
    succeed(crosstap("demo --dir").arg(&cluster).args(&files));
    succeed(crosstap("analyze --out").arg(&analysed).args(&files));
    let records = read(&analysed, &mut Labels::default());
    assert!(records.iter().any(|record| !record.partial_reasons.is_empty()));
    crate::harness::assert_same_records(&cluster.join("records"), &analysed);
}

#[test]
fn a_truncated_file_that_is_the_last_to_end_leaves_a_clusters_open_records_partial() {
    let whole = capture(0, 1100);
    let dir = folder(&[("cut.pcap", &whole[..whole.len() - 1])]);
    fail_with(crosstap("demo --dir c cut.pcap").current_dir(&dir), "cut.pcap: is truncated");
    let records = read(&dir.path().join("c/records"), &mut Labels::default());
    assert_eq!(Vec::from_iter(records.iter().map(|record| record.partial_reasons.is_empty())), [false]);
}

#[test]
fn captures_that_stop_a_moment_apart_have_the_same_few_partial_records_in_a_cluster() {
    let dir = TempDir::new().unwrap();
    let (traffic, cluster, analysed) = (dir.path().join("t"), dir.path().join("c"), dir.path().join("a"));
    succeed(crosstap("gen carrier,taps=2,pps=4k,duration=8s --out").arg(&traffic));
    let files = ["dc1-tap1.pcap", "dc2-tap2.pcap"].map(|name| traffic.join(name));
    let mut second = None;
    for (file, stop_us) in files.iter().zip([100_000, 190_000]) {
        let (bytes, mut cut) = (std::fs::read(file).unwrap(), HEADER_BYTES);
        let word = |at: usize| u32::from_le_bytes(*bytes[at..].first_chunk().unwrap());
        let second = *second.get_or_insert(word(cut) + 5);
        let per_us = if word(0) == 0xa1b2_c3d4 { 1 } else { 1000 };
        while (word(cut), word(cut + 4) / per_us) < (second, stop_us) {
            cut += 16 + word(cut + 8) as usize;
        }
        std::fs::write(file, &bytes[..cut]).unwrap();
    }
    succeed(crosstap("demo --dir").arg(&cluster).args(&files));
    succeed(crosstap("analyze --out").arg(&analysed).args(&files));
    let records = read(&analysed, &mut Labels::default());
    let partial = records.iter().filter(|record| !record.missing_taps.is_empty()).count();
    assert!((1..records.len() / 2).contains(&partial), "{partial} of {}", records.len());
    crate::harness::assert_same_records(&cluster.join("records"), &analysed);
}

#[test]
fn a_sample_is_not_extracted_into_a_sink_that_is_in_use() {
    let dir = folder(&[("a.pcap", &capture(0, 10))]);
    succeed(&mut analyze(&dir, "a.pcap --out sink"));
    let extract = |to: &str| {
        let mut command = crosstap(&format!("verify sink --sample 1 --extract {to}"));
        command.current_dir(&dir);
        command
    };
    std::fs::create_dir_all(dir.path().join("new/nodes")).unwrap();
    std::fs::write(dir.path().join("new/.crosstap-1"), "").unwrap();
    std::os::unix::fs::symlink("sink/connections", dir.path().join("link")).unwrap();
    for place in [
        "./sink",
        "sink/connections",
        "sink/sample/deeper",
        "link/sample",
        "new",
        "new/sample",
        "nope/../sink/in",
    ] {
        fail_with(&mut extract(place), "extract into a place of its own");
    }
    assert!(!dir.path().join("sink/sample").exists());
    (0..2).for_each(|_| _ = succeed(&mut extract("sink-sample")));
    let mut again = crosstap("verify sink-sample --sample 2 --extract sink-sample");
    fail_with(again.current_dir(&dir), "extract into a place of its own");
}
