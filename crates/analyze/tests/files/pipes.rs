//! Recorded pipes: long ones, and those that keep their reader waiting.

use std::fs::File;
use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use crosstap_analyze::{Analysis, AnalysisSettings, open_taps};
use crosstap_inputs::Options;
use crosstap_record::{PartialScope, Path};
use crosstap_timing::Micros;

use crate::build::*;

/// Gives the captures as files and as pipes, which must make no difference.
#[track_caller]
fn run_both(captures: &[(&str, Vec<u8>)], arguments: &str) -> Run {
    let (run, pipes) = (Folder::of(captures).run(arguments), Folder::of(&[]));
    captures.iter().for_each(|(name, bytes)| pipes.add_pipe(name, bytes.clone()));
    assert!(pipes.run(arguments) == run, "the pipes differ from the files");
    assert_eq!(run.faults, [""; 0]);
    run
}

/// Over 8 MiB for each side, in two minutes.
fn long_traffic() -> Vec<Frame> {
    let one = |at: u16| download(10_000 + at, i64::from(at) * 50_000, 50, 20_000);
    let mut frames = Vec::from_iter((0..2400).flat_map(one));
    frames.sort_by_key(|frame| frame.time_us);
    frames
}

#[test]
fn the_interfaces_of_a_long_pipe_are_taps() {
    let mut file = PcapNg::new(2);
    long_traffic().iter().for_each(|frame| file.frame(frame.is_clients.into(), frame, 0));
    let run = run_both(&[("m", file.0)], "m");
    assert_eq!(run.taps, ["m-0", "m-1"]);
    assert!(run.records.iter().all(|record| record.path == Path::Asymmetric));
}

#[test]
fn drops_that_a_long_pipe_tells_late_mark_the_records_of_their_time() {
    let frames = long_traffic();
    let is_lost =
        |frame: &&Frame| frame.is_clients && (30..70).contains(&((frame.time_us - START_US) / SECOND));
    for in_statistics in [false, true] {
        let mut file = PcapNg::new(2);
        for frame in frames.iter().filter(|frame| !is_lost(frame)) {
            let reports = !in_statistics && frame.is_clients && frame.time_us == START_US + 70 * SECOND;
            file.frame(frame.is_clients.into(), frame, reports.into());
        }
        if in_statistics {
            file.statistics(1, START_US + 122 * SECOND, 7);
        }
        let run = run_both(&[("m", file.0)], "t=m");
        let one_way = run.records.iter().zip(run.partial()).filter(|(record, _)| record.path == Path::OneWay);
        let are_partial = Vec::from_iter(one_way.map(|(_, is_partial)| is_partial));
        assert!(are_partial.len() > 700 && !are_partial.contains(&false));
    }
}

#[test]
fn the_clocks_of_long_pipes_are_compared_beyond_their_starts() {
    let (a, b) = split(&long_traffic());
    let stepped = [during(&b, 0..118), shifted(&during(&b, 118..999), 3 * SECOND)].concat();
    for b in [shifted(&during(&b, 70..999), 3 * SECOND), stepped] {
        // A download takes a second, and would take four by the wrong clock.
        let run = run_both(&[("a", pcap(&a)), ("b", pcap(&b))], "a b");
        let usable =
            run.records.iter().filter(|record| record.partial_scope() != Some(PartialScope::OwnTaps));
        let longest = usable.map(|record| record.last_seen - record.first_seen).max();
        assert!(longest.unwrap() < Micros::from_secs(2), "{longest:?}");
    }
}

#[test]
fn an_endless_stream_that_is_no_capture_is_refused_and_ends_the_other_pipes() {
    let folder = Folder::of(&[]);
    let (path, _) = (folder.make_pipe("text"), folder.make_pipe("silent"));
    std::thread::spawn(move || {
        let mut pipe = File::options().write(true).open(path).unwrap();
        while pipe.write_all(&b"It ran on a Monday. ".repeat(1000)).is_ok() {}
    });
    let error = folder.try_run("silent text").err().unwrap().to_string();
    assert!(error.contains("text: is not"), "{error}");
}

#[test]
fn one_writer_may_be_far_ahead_in_one_of_its_pipes() {
    let (a, mut b) = split(&download(40_000, 0, 12_000, 1000));
    b.iter_mut().for_each(|frame| frame.data.resize(1054, 0));
    let folder = Folder::of(&[]);
    let paths = ["a", "b"].map(|name| folder.make_pipe(name));
    std::thread::spawn(move || {
        let [mut first, mut second] = paths.map(|path| File::options().write(true).open(path).unwrap());
        second.write_all(&pcap(&b)).unwrap();
        first.write_all(&pcap(&a)).unwrap();
    });
    assert_eq!(folder.run("a b").totals(), [1, 0, 12_000_000, 0, 0]);
}

#[test]
fn a_stop_ends_a_quiet_pipe_after_all_that_was_read() {
    let frames = &download(40_000, 0, 10_000, 1000)[..19_000];
    let (folder, stop) = (Folder::of(&[]), Arc::<AtomicBool>::default());
    let path = folder.make_pipe("a");
    let writer = std::thread::spawn({
        let (path, stop, mut bytes) = (path.clone(), stop.clone(), pcap(frames));
        // Once most of an unfinished frame has been taken, so have all before it.
        bytes.extend([0, 0, 1 << 20, 1 << 20].map(u32::to_le_bytes).concat());
        bytes.resize(bytes.len() + (1 << 20) - 1, 0);
        move || {
            let mut pipe = File::options().write(true).open(path).unwrap();
            pipe.write_all(&bytes).unwrap();
            stop.store(true, Ordering::SeqCst);
            pipe
        }
    });
    let options = Options { max_skew: RULES.max_skew, threads: 1, memory_bytes: 0 };
    let taps = open_taps(crosstap_inputs::open_until(&[path], options, stop).unwrap(), RULES).unwrap();
    let analysis = Analysis::new(taps, AnalysisSettings { rules: RULES, threads: 1, memory_bytes: 1 << 30 });
    let mut partial = Vec::new();
    let outcome = analysis.unwrap().for_each(|record| {
        partial.push(record.partial_scope().is_some());
        Ok(())
    });
    let outcome = outcome.unwrap();
    assert_eq!((outcome.counters.packets, partial), (19_000, vec![true]));
    assert!(outcome.faults[0].to_string().contains("stopped"), "{:?}", outcome.faults);
    drop(writer.join());
}
