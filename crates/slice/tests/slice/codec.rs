use crosstap_packet::{Flags, FlowKey, Packet, Segment};
use crosstap_slice::{Encoder, MAX_STEP_US, SliceError, check, runs};
use rand::prelude::*;

use crate::packets::{by_key, decode, random_packets};

#[test]
fn every_field_survives_and_each_key_is_one_run() {
    let mut encoder = Encoder::default();
    for seed in 0..400 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (count, start_us) = (rng.random_range(1..400), rng.random_range(0..1 << 60));
        let packets = random_packets(rng, count, start_us, MAX_STEP_US / count as u64 - 1);
        let step = start_us..start_us + MAX_STEP_US;
        let bytes = encoder.encode(&packets, start_us);
        assert_eq!(check(bytes), Ok(count as u32), "seed {seed}");
        assert_eq!(bytes, Encoder::default().encode(&packets, start_us), "seed {seed}");
        let expected = by_key(packets);
        assert_eq!(runs(bytes, step.clone()).count(), expected.len(), "seed {seed}");
        assert_eq!(by_key(decode(bytes, step)), expected, "seed {seed}");
    }
}

#[test]
fn a_damaged_slice_is_refused_or_decodes_within_its_promises() {
    let (mut passed, mut refused) = (0, 0);
    for seed in 0..5000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut bytes = Encoder::default().encode(&random_packets(rng, 20, 0, 10_000), 0).to_vec();
        for _ in 0..rng.random_range(1..8) {
            *bytes.choose_mut(rng).unwrap() = rng.random();
        }
        if rng.random_bool(0.1) {
            bytes.truncate(rng.random_range(0..bytes.len()));
        }
        let step = [1000..251_000, u64::MAX - 5..u64::MAX][seed as usize % 2].clone();
        let mut count = 0;
        for run in runs(&bytes, step.clone()) {
            let times: Vec<_> = run.segments().map(|segment| segment.time_us).collect();
            assert!(times.is_sorted() && times.iter().all(|time| step.contains(time)), "seed {seed}");
            count += times.len() as u32;
        }
        match check(&bytes) {
            Ok(packets) => {
                assert_eq!(packets, count, "seed {seed}");
                passed += 1;
            }
            Err(_) => refused += 1,
        }
    }
    assert!(passed > 100 && refused > 100);
}

#[test]
fn an_unknown_version_is_named() {
    let mut bytes =
        Encoder::default().encode(&random_packets(&mut StdRng::seed_from_u64(0), 1, 0, 0), 0).to_vec();
    assert_eq!(check(&bytes), Ok(1));
    bytes[0] = 9;
    assert_eq!(check(&bytes), Err(SliceError::Version(9)));
}

#[test]
fn decoding_in_stretches_of_any_length_gives_the_same_segments() {
    let rng = &mut StdRng::seed_from_u64(1);
    let mut packets = random_packets(rng, 500, 0, 1000);
    let key = packets[0].key;
    packets.iter_mut().for_each(|packet| packet.key = key);
    let mut encoder = Encoder::default();
    let mut segments = runs(encoder.encode(&packets, 0), 0..1_000_000).next().unwrap().segments();
    let mut decoded = Vec::new();
    while segments.len() > 0 {
        let mut row = vec![Segment::default(); rng.random_range(0..40)];
        let count = segments.fill(&mut row);
        decoded.extend_from_slice(&row[..count]);
    }
    assert_eq!(decoded, by_key(packets)[&key]);
}

/// The example in the comment of `src/codec/mod.rs`. If this fails, the format needs a new version.
#[test]
fn the_bytes_are_as_documented() {
    let (key, _) = FlowKey::of("10.0.0.1:50000".parse().unwrap(), "10.0.0.2:443".parse().unwrap()).unwrap();
    let first = Segment {
        seq: 1000,
        ack: 2000,
        len: 1400,
        window: 512,
        ttl: 64,
        flags: Flags::ACK,
        ..Segment::default()
    };
    let packets = [(5, 1000), (17, 2400)]
        .map(|(time_us, seq)| Packet { key, segment: Segment { time_us, seq, ..first } });
    let expected: [&[u8]; 5] = [
        &[0x01, 0x17, 0, 0, 0],
        &[0x02, 0x40, 0xe8, 0x03, 0, 0, 0xd0, 0x07, 0, 0],
        &[0x48, 0x05, 0x78, 0x05, 0x00, 0x02],
        &[0x00, 0x0c],
        &[0x04, 0x12, 10, 0, 0, 1, 0xc3, 0x50, 10, 0, 0, 2, 0x01, 0xbb],
    ];
    assert_eq!(Encoder::default().encode(&packets, 0), expected.concat());
}
