use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use crosstap_analyze::{Analysis, AnalysisSettings, TapInput};
use crosstap_packet::{Flags, FlowKey, Packet, Segment};
use crosstap_record::PartialReason;
use crosstap_timing::CaptureTime;

use crate::drive::{AMPLE_BYTES, RULES, analyse, taps, traffic};

/// The `n`th data segment of one of a few connections.
fn data(connection: u8, n: u64, time: CaptureTime) -> Packet {
    let segment = Segment { time, seq: 100 * n as u32, len: 100, flags: Flags::ACK, ..Segment::default() };
    Packet { key: FlowKey::V4([10, 0, 0, 1, 200, connection, 10, 0, 0, 2, 0, 80]), segment }
}

fn tap(name: &str, mut packets: impl Iterator<Item = Packet> + Send + 'static) -> TapInput {
    TapInput::new(name, move |inlet| packets.next().map(|packet| inlet.packet(packet)).is_some())
}

fn settings(memory_bytes: usize) -> AnalysisSettings {
    AnalysisSettings { rules: RULES, threads: 2, memory_bytes }
}

/// The most frames that a round has read.
fn watch_rounds(analysis: &mut Analysis) -> Arc<AtomicU64> {
    let (mut read, largest_round) = (0, Arc::new(AtomicU64::new(0)));
    let largest = largest_round.clone();
    analysis.on_progress(move |progress| {
        largest.fetch_max(progress.frames - std::mem::replace(&mut read, progress.frames), Ordering::Relaxed);
    });
    largest_round
}

#[test]
fn a_capture_whose_clock_stands_still_is_streamed_in_order() {
    let feeds = || {
        ["a", "b"].map(|name| tap(name, (0..50_000).map(|n| data(1, n, CaptureTime::from_micros(5))))).into()
    };
    let mut analysis = Analysis::new(feeds(), settings(8 << 20)).unwrap();
    let largest_round = watch_rounds(&mut analysis);
    analysis.for_each(|_| Ok(())).unwrap();
    assert!(largest_round.load(Ordering::Relaxed) < 10_000);
    assert_eq!(analyse(feeds(), 2, 8 << 20).0, analyse(feeds(), 1, AMPLE_BYTES).0);
}

#[test]
fn a_flood_in_one_window_is_streamed_within_the_memory() {
    let traffic = traffic("lone-syns,taps=1,pps=1M,duration=200ms");
    let mut analysis = Analysis::new(taps(&traffic), settings(64 << 20)).unwrap();
    let largest_round = watch_rounds(&mut analysis);
    let outcome = analysis.for_each(|_| Ok(())).unwrap();
    assert!(outcome.records > 190_000 && outcome.records == outcome.counters.packets);
    // A lone SYN takes 96 bytes of an open step.
    assert!(largest_round.load(Ordering::Relaxed) * 96 < 3_360_000);
}

#[test]
fn taps_that_are_empty_or_decades_apart_cost_nothing() {
    let decade_us = 315_360_000_000_000;
    let feeds = (0..4).map(|n| {
        tap(
            &n.to_string(),
            (0..300 * n).map(move |i| data(1, i, CaptureTime::from_micros(n * decade_us + i))),
        )
    });
    let (records, _) = analyse(feeds.collect(), 2, AMPLE_BYTES);
    assert_eq!(records.iter().map(|record| record.c2s.sightings).collect::<Vec<_>>(), [300, 600, 900]);
    assert_eq!(analyse(Vec::new(), 1, AMPLE_BYTES).0, []);
}

#[test]
fn a_fault_makes_partial_only_the_records_that_it_could_have_touched() {
    let mut seconds = [0, 10, 20, 30, 40].into_iter();
    let faulty = TapInput::new("a", move |inlet| {
        let Some(second) = seconds.next() else { return false };
        if second == 20 {
            inlet.fault(anyhow::anyhow!("torn"));
        }
        inlet.packet(data(second, 0, CaptureTime::from_secs(second.into())));
        true
    });
    let (records, outcome) = analyse(vec![faulty], 1, AMPLE_BYTES);
    let partial: Vec<_> = records.iter().map(|r| r.partial_reasons.contains(PartialReason::TapGap)).collect();
    assert_eq!(partial, [false, true, true, false, false]);
    assert_eq!(outcome.faults.len(), 1);
}

#[test]
fn a_stopped_run_counts_what_it_read_and_marks_what_was_open() {
    let mut analysis = Analysis::new(
        vec![tap("a", (0..).map(|n| data(1, n, CaptureTime::from_micros(n))))],
        settings(AMPLE_BYTES),
    )
    .unwrap();
    let stop = analysis.stop_flag();
    analysis.on_progress(move |progress| stop.store(progress.frames > 1000, Ordering::Relaxed));
    let mut seen = Vec::new();
    let outcome = analysis.for_each(|record| {
        seen.push((record.c2s.sightings, record.partial_reasons.is_empty()));
        Ok(())
    });
    let outcome = outcome.unwrap();
    assert!(outcome.stopped);
    assert_eq!(seen, [(outcome.counters.packets, false)]);
}

#[test]
fn the_consumers_error_ends_an_endless_run() {
    let endless = tap("a", (0..).map(|n| data(n as u8, 0, CaptureTime::from_secs(n))));
    let error =
        Analysis::new(vec![endless], settings(8 << 20)).unwrap().for_each(|_| anyhow::bail!("disk full"));
    assert_eq!(error.unwrap_err().to_string(), "disk full");
}
