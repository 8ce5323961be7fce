//! Random packets, from well-behaved to arbitrary.

use std::collections::BTreeMap;

use crosstap_packet::{Flags, FlowKey, Marks, Packet, Segment, Side};
use crosstap_timing::{CaptureTime, Micros};
use rand::prelude::*;

/// The bits of [`Marks`] that have a meaning.
pub const ALL_MARKS: u8 = 2 * Marks::RESTAMPED.0 - 1;

pub fn random_key(rng: &mut StdRng) -> FlowKey {
    let key = if rng.random() { FlowKey::V4(rng.random()) } else { FlowKey::V6(rng.random()) };
    FlowKey::of(key.endpoint(Side::Low), key.endpoint(Side::High)).unwrap().0
}

/// Packets in time order from `start`, at most `max_pause_us` apart. Each field stays, or moves by
/// an amount of any bit length in either direction, so that every width and its edges come up.
pub fn random_packets(rng: &mut StdRng, count: usize, start: CaptureTime, max_pause_us: u64) -> Vec<Packet> {
    let mut flows: Vec<_> =
        (0..rng.random_range(1..=count.max(1))).map(|_| (random_key(rng), [Segment::default(); 2])).collect();
    let restless = rng.random_range(0.0..1.0);
    let mut time = start;
    let mut next = || {
        time += Micros::from_micros(rng.random_range(0..=max_pause_us) >> rng.random_range(0..20));
        let (key, sides) = flows.choose_mut(rng).unwrap();
        let sender = if rng.random() { Side::Low } else { Side::High };
        let last = sides[sender as usize];
        let mut vary = |value: u32| {
            let amount = [u32::MAX, rng.random()][rng.random_range(0..2)] >> rng.random_range(0..32);
            match (rng.random_bool(restless), rng.random()) {
                (false, _) => value,
                (true, true) => value.wrapping_add(amount),
                (true, false) => value.wrapping_sub(amount),
            }
        };
        let segment = Segment {
            time,
            seq: vary(last.seq.wrapping_add(last.len)),
            ack: vary(last.ack.wrapping_add(last.len)),
            len: vary(last.len),
            ts_val: vary(last.ts_val),
            ts_ecr: vary(last.ts_ecr),
            sack_start: vary(0),
            sack_end: vary(0),
            window: vary(last.window.into()) as u16,
            ip_id: vary(last.ip_id.into()) as u16,
            mss: vary(0) as u16,
            ttl: vary(last.ttl.into()) as u8,
            flags: Flags(vary(last.flags.0.into()) as u8),
            marks: Marks(vary(last.marks.0.into()) as u8 & 0x1f),
            sender,
        };
        sides[sender as usize] = segment;
        Packet { key: *key, segment }
    };
    (0..count).map(|_| next()).collect()
}

pub fn by_key(packets: impl IntoIterator<Item = Packet>) -> BTreeMap<FlowKey, Vec<Segment>> {
    let mut map = BTreeMap::<_, Vec<_>>::new();
    for packet in packets {
        map.entry(packet.key).or_default().push(packet.segment);
    }
    map
}

pub fn decode(bytes: &[u8], step: std::ops::Range<CaptureTime>) -> impl Iterator<Item = Packet> {
    crosstap_slice::runs(bytes, step)
        .flat_map(|run| run.segments().map(move |segment| Packet { key: run.key, segment }))
}
