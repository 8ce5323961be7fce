//! A tracker restored from its deltas gives the original's records. A damaged delta is refused, or else
//! restores a tracker that works without a panic.

#![no_main]

use crosstap_conntrack::{TrackerScratch, Tracker};
use crosstap_fuzz::{RULES, START, Script};
use crosstap_packet::{Packet, TapId};
use crosstap_slice::Encoder;
use crosstap_timing::{CaptureTime, Micros};

const HASH_KEY: [u8; 16] = [7; 16];
const STEP: Micros = Micros::from_millis(250);

fn step_of(packet: &(TapId, Packet)) -> CaptureTime {
    packet.1.segment.time.floor(STEP)
}

/// Analyses the packets of one step, and adds the records that close to `records`.
fn analyse(tracker: &mut Tracker, packets: &[(TapId, Packet)], records: &mut Vec<String>) {
    let start = step_of(&packets[0]);
    let mut slices = Vec::new();
    for tap in 0..Script::TAPS {
        let own: Vec<Packet> =
            packets.iter().filter(|(seen_at, _)| *seen_at == tap).map(|&(_, packet)| packet).collect();
        if !own.is_empty() {
            slices.push((tap, Encoder::default().encode(&own, start).to_vec()));
        }
    }
    let slices: Vec<(TapId, &[u8])> = slices.iter().map(|(tap, bytes)| (*tap, &bytes[..])).collect();
    let out = &mut |record: &_| records.push(format!("{record:?}"));
    tracker.analyse(&mut TrackerScratch::default(), start..start + STEP, &slices, out);
    tracker.advance(start + STEP, out);
}

fn run_to_end(mut tracker: Tracker, steps: &[&[(TapId, Packet)]], end: CaptureTime) -> Vec<String> {
    let mut records = Vec::new();
    steps.iter().for_each(|packets| analyse(&mut tracker, packets, &mut records));
    tracker.finish(end, &mut |record: &_| records.push(format!("{record:?}")));
    records.sort();
    records
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let restore = |deltas: &[Vec<u8>]| {
        Tracker::restore(RULES, HASH_KEY, &deltas.iter().map(|delta| &delta[..]).collect::<Vec<_>>())
    };
    if let Ok(tracker) = restore(&[input.to_vec()]) {
        run_to_end(tracker, &[], START);
    }

    let script = Script::new(input);
    let steps: Vec<_> = script.packets.chunk_by(|a, b| step_of(a) == step_of(b)).collect();
    let Some(last) = script.packets.last() else { return };
    let end = step_of(last) + STEP;
    let (before, after) = steps.split_at(steps.len().div_ceil(2));
    let mut tracker = Tracker::new(RULES, HASH_KEY);
    tracker.keep_deltas();
    let mut deltas = vec![Vec::new(); before.len()];
    for (packets, delta) in before.iter().zip(&mut deltas) {
        analyse(&mut tracker, packets, &mut Vec::new());
        tracker.take_delta(delta);
    }
    assert_eq!(run_to_end(restore(&deltas).unwrap(), after, end), run_to_end(tracker, after, end));

    script.damage(&mut deltas[input.len() % before.len()]);
    if let Ok(damaged) = restore(&deltas) {
        run_to_end(damaged, after, end);
    }
});
