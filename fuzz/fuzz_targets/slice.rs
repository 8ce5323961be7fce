//! A slice that passes `check` decodes to as many segments as it says, in order and inside its step.
//! The input is tried as a slice, and as packets whose slice must decode exactly and is then damaged.

#![no_main]

use crosstap_fuzz::{START_US, Script};
use crosstap_packet::Packet;
use crosstap_slice::{Encoder, check, runs};

fn decode(bytes: &[u8], end_us: u64) -> Option<Vec<Packet>> {
    let announced = check(bytes).ok()?;
    let mut packets = Vec::new();
    for run in runs(bytes, START_US..end_us) {
        let first = packets.len();
        packets.extend(run.segments().map(|segment| Packet { key: run.key, segment }));
        assert_eq!(packets.len() - first, run.packets as usize);
        assert!(packets[first..].is_sorted_by_key(|packet| packet.segment.time_us));
    }
    assert_eq!(packets.len(), announced as usize);
    assert!(packets.iter().all(|packet| (START_US..end_us).contains(&packet.segment.time_us)));
    Some(packets)
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    decode(input, START_US + 250_000);

    let script = Script::new(input);
    let mut packets: Vec<Packet> = script.packets.iter().map(|&(_, packet)| packet).collect();
    packets.retain(|packet| packet.segment.time_us < START_US + 1_000_000);
    if packets.is_empty() {
        return;
    }
    let mut bytes = Encoder::default().encode(&packets, START_US).to_vec();
    let mut decoded = decode(&bytes, START_US + 1_000_000).unwrap();
    decoded.sort_by_key(|packet| packet.key);
    packets.sort_by_key(|packet| packet.key);
    assert_eq!(decoded, packets);
    script.damage(&mut bytes);
    decode(&bytes, START_US + 1_000_000);
});
