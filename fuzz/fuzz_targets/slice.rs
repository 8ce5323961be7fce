//! A slice that passes `check` decodes to as many packets as that counted, in order and inside its step, and each of them
//! ends up in a record. The input is tried as a slice, as one in a spool, and as packets whose slice must decode
//! exactly and is then damaged.

#![no_main]

use std::io::Cursor;

use crosstap_conntrack::{Rules, TrackerScratch, Tracker};
use crosstap_fuzz::{START, Script};
use crosstap_packet::Packet;
use crosstap_record::Record;
use crosstap_slice::{Batch, Encoder, Slice, SpoolReader, SpoolWriter, check, runs};
use crosstap_timing::{CaptureTime, Micros};

const STEP: Micros = Micros::from_secs(2);
const END: CaptureTime = START.plus(STEP);

fn decode(bytes: &[u8]) -> Option<Vec<Packet>> {
    let counted = check(bytes).ok()?;
    let mut items = Vec::new();
    for run in runs(bytes, START..END) {
        let own: Vec<_> = run.segments().collect();
        assert!(own.len() == run.packets as usize && own.is_sorted_by_key(|item| item.time));
        assert!(own.iter().all(|item| (START..END).contains(&item.time)));
        items.extend(own.into_iter().map(|segment| Packet { key: run.key, segment }));
    }
    assert_eq!(items.len() as u32, counted);

    let rules = Rules {
        idle_timeout: Micros::from_secs(18),
        resume_window: Micros::from_secs(600),
        max_skew: Micros::from_millis(250),
    };
    let (mut tracker, mut sightings) = (Tracker::new(rules, [0; 16]), 0);
    let mut count = |record: &Record| sightings += record.c2s.sightings + record.s2c.sightings;
    tracker.analyse(&mut TrackerScratch::default(), START..END, &[(0, bytes), (1, bytes)], &mut count);
    tracker.finish(END, &mut count);
    assert_eq!(sightings, 2 * u64::from(counted));
    Some(items)
}

/// A spool's reader also takes slices of versions 1 and 2.
fn through_a_spool(bytes: &[u8]) -> Option<Batch> {
    let slices = vec![Slice { shard: 0, packets: 0, bytes: bytes.to_vec().into() }];
    let (mut file, batch) = (Vec::new(), Batch { from: START, to: END, slices, ..Batch::default() });
    SpoolWriter::new(&mut file, STEP).unwrap().append(&batch).unwrap();
    let mut reader = SpoolReader::new(Cursor::new(file)).unwrap();
    let entry = reader.next_entry().unwrap().unwrap();
    reader.read(&entry).ok()
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Some(batch) = through_a_spool(input) {
        decode(&batch.slices[0].bytes).unwrap();
    }

    let script = Script::new(input);
    let packets = script.packets.iter().map(|&(_, packet)| packet);
    let mut items = Vec::from_iter(packets.filter(|packet| packet.segment.time < END));
    let mut bytes = Encoder::default().encode(&items, START).to_vec();
    let mut decoded = decode(&bytes).unwrap();
    decoded.sort_by_key(|item| item.key);
    items.sort_by_key(|item| item.key);
    assert_eq!(decoded, items);
    script.damage(&mut bytes);
    decode(&bytes);
});
