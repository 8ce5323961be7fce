//! Pipes that keep their reader waiting.

use std::fs::File;
use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use crosstap_analyze::{Analysis, Settings, open_taps};
use crosstap_inputs::Options;

use crate::build::*;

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
    let options = Options { max_skew_us: RULES.max_skew_us, threads: 1, memory_bytes: 0 };
    let taps = open_taps(crosstap_inputs::open_until(&[path], options, stop).unwrap(), RULES).unwrap();
    let analysis = Analysis::new(taps, Settings { rules: RULES, threads: 1, memory_bytes: 1 << 30 });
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
