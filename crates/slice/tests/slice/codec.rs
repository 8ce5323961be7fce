use crosstap_packet::{Flags, FlowKey, Packet, Segment};
use crosstap_slice::{Encoder, MAX_STEP_US, SliceError, check, runs};
use rand::prelude::*;

use crate::packets::{by_key, decode, random_packets};

#[test]
fn every_field_survives_and_each_key_is_one_run() {
    let mut encoder = Encoder::default();
    for seed in 0..1000 {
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
        let packets = random_packets(rng, 20, 0, 10_000);
        let mut bytes = Encoder::default().encode(&packets, 0).to_vec();
        for _ in 0..rng.random_range(1..8) {
            *bytes.choose_mut(rng).unwrap() = rng.random();
        }
        if rng.random_bool(0.1) {
            bytes.truncate(rng.random_range(0..bytes.len()));
        }
        let step = [1000..251_000, u64::MAX - 5..u64::MAX][seed as usize % 2].clone();
        let mut all = Vec::new();
        for run in runs(&bytes, step.clone()) {
            let items: Vec<_> = run.segments().collect();
            assert!(items.is_sorted_by_key(|item| item.time_us), "seed {seed}");
            all.extend(items);
        }
        assert!(all.iter().all(|item| step.contains(&item.time_us)), "seed {seed}");
        match check(&bytes) {
            Ok(packets) => {
                assert_eq!(packets, all.len() as u32, "seed {seed}");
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
fn decoding_in_rows_of_any_length_gives_the_same_segments() {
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

#[test]
fn a_run_that_claims_more_or_fewer_items_than_its_bytes_hold_is_refused() {
    for seed in 0..200 {
        let mut packets = random_packets(&mut StdRng::seed_from_u64(seed), 40, 0, 1000);
        packets.iter_mut().for_each(|packet| packet.key = FlowKey::V4([0; 12]));
        let mut bytes = Encoder::default().encode(&packets, 0).to_vec();
        // The run's size has form 2, with the items less one from its third bit on.
        let at = bytes.len() - 16;
        assert_eq!((bytes[at], check(&bytes)), (39 << 2 | 2, Ok(40)), "seed {seed}");
        for claimed in (1..=64).filter(|&claimed| claimed != 40) {
            bytes[at] = (claimed - 1) << 2 | 2;
            assert_eq!(check(&bytes), Err(SliceError::Malformed), "seed {seed}: {claimed}");
        }
    }
}

#[test]
fn a_slice_that_is_cut_or_lengthened_is_refused() {
    let rng = &mut StdRng::seed_from_u64(2);
    let packets = random_packets(rng, 60, 0, 1000);
    let bytes = Encoder::default().encode(&packets, 0).to_vec();
    assert!(check(&bytes).is_ok() && (0..bytes.len()).all(|len| check(&bytes[..len]).is_err()));
    assert!((0..=255).all(|extra| check(&[&bytes[..], &[extra]].concat()).is_err()));
}

#[test]
fn a_very_long_run_survives() {
    let rng = &mut StdRng::seed_from_u64(3);
    let mut packets = random_packets(rng, 5000, 0, 100);
    let key = packets[0].key;
    packets.iter_mut().for_each(|packet| packet.key = key);
    assert!(decode(Encoder::default().encode(&packets, 0), 0..1_000_000).eq(packets));
}

/// The example in the comment of `src/codec/mod.rs`. If this fails, the format needs a new version.
#[test]
fn the_bytes_are_as_documented() {
    let (key, _) = FlowKey::of("10.0.0.1:50000".parse().unwrap(), "10.0.0.2:443".parse().unwrap()).unwrap();
    let plain =
        Segment { ack: 2000, len: 1400, window: 512, ttl: 64, flags: Flags::ACK, ..Segment::default() };
    let items = [Segment { time_us: 5, seq: 1000, ..plain }, Segment { time_us: 37, seq: 2400, ..plain }];
    let found = Encoder::default().encode(&items.map(|segment| Packet { key, segment }), 0).to_vec();
    let (_, example) = include_str!("../../src/codec/mod.rs").split_once("```text\n").unwrap();
    let lines = example.lines().map_while(|line| Some(line.split_once("  ")?.0));
    let expected = lines.collect::<String>().replace(['/', '!', ' '], "");
    assert_eq!(found.iter().map(|byte| format!("{byte:02x}")).collect::<String>(), expected);
}
