use crosstap_timing::{CaptureTime, Micros};
use rand::prelude::*;

use super::*;
use crate::{Flags, Marks, Side};

const BASE: CaptureTime = CaptureTime::from_secs(1_700_000_000);

fn random_run(rng: &mut StdRng, len: usize, longest_pause_us: u64) -> Vec<Segment> {
    let mut time = BASE;
    Vec::from_iter((0..len).map(|_| {
        time += Micros::from_micros(rng.random_range(0..=longest_pause_us));
        let is_rare = u32::from(rng.random_bool(0.2));
        Segment {
            time,
            seq: rng.random(),
            ack: rng.random(),
            ts_val: rng.random(),
            ts_ecr: rng.random(),
            len: rng.random(),
            window: rng.random(),
            flags: Flags(rng.random()),
            ttl: rng.random(),
            sack_start: is_rare * rng.random::<u32>(),
            sack_end: is_rare * rng.random::<u32>(),
            mss: is_rare as u16 * rng.random::<u16>(),
            ip_id: rng.random(),
            marks: Marks(rng.random()),
            sender: if rng.random() { Side::Low } else { Side::High },
        }
    }))
}

fn drain(batch: &mut SegmentBatch, segments: &mut Vec<TapSegment>) {
    assert_eq!(batch.keys().len(), 1);
    match batch.packets(0).1 {
        KeyPackets::Segments(own) => {
            segments.extend(own);
            segments.sort_by_key(|(_, segment)| segment.time);
        }
        KeyPackets::Lanes(mut lanes) => {
            while let Some(lane) = lanes.next_lane() {
                segments.push(lanes.front(lane));
                lanes.drop_front(lane);
            }
        }
    }
}

#[test]
fn a_key_of_any_length_at_any_taps_comes_out_in_time_order() {
    let (rng, batch) = (&mut StdRng::seed_from_u64(1), &mut SegmentBatch::default());
    for (taps, len, longest_pause_us) in [
        (1, 1, 9),
        (3, 2, 1),
        (2, 40, 100_000_000),
        (1, 2 * SLOTS, 1),
        (3, SLOTS, 0),
        (3, SLOTS, 2),
        (9_000, 3, 2),
    ] {
        let items = Vec::from_iter((0..taps).map(|_| random_run(rng, len, longest_pause_us)));
        let mut runs = Vec::from_iter((0..).zip(items.iter().map(Vec::as_slice)));
        let mut expected =
            Vec::from_iter(runs.iter().flat_map(|&(tap, items)| items.iter().map(move |item| (tap, *item))));
        expected.sort_by_key(|(_, segment)| segment.time);

        let mut segments = Vec::new();
        batch.clear(BASE);
        while !batch.push_runs(&FlowKey::default(), &mut runs) {
            batch.hand_over(&mut |batch| drain(batch, &mut segments));
        }
        drain(batch, &mut segments);
        assert!(segments == expected, "{taps} taps with {len} packets each");
        assert!(taps > 1_000 || batch.memory_bytes() <= SegmentBatch::RESERVED_BYTES);
    }
}
