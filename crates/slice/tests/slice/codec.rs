use crosstap_packet::{Flags, FlowKey, Followers, Packet, Segment};
use crosstap_slice::{Encoder, MAX_STEP_US, SliceError, check, runs};
use rand::prelude::*;

use crate::packets::{add_followers, by_key, decode, random_packets};

#[test]
fn every_field_survives_and_each_key_is_one_run() {
    let mut encoder = Encoder::default();
    for seed in 0..1000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (count, start_us) = (rng.random_range(1..400), rng.random_range(0..1 << 60));
        let mut packets = random_packets(rng, count, start_us, MAX_STEP_US / count as u64 - 1);
        let step = start_us..start_us + MAX_STEP_US;
        add_followers(rng, &mut packets, step.end);
        let bytes = encoder.encode(&packets, start_us);
        assert_eq!(
            check(bytes),
            Ok(packets.iter().map(|packet| packet.segment.packets()).sum()),
            "seed {seed}"
        );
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
        let mut packets = random_packets(rng, 20, 0, 10_000);
        add_followers(rng, &mut packets, 250_000);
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
        assert!(
            all.iter().all(|item| item.time_us >= step.start && item.last_us() < step.end),
            "seed {seed}"
        );
        match check(&bytes) {
            Ok(packets) => {
                assert_eq!(packets, all.iter().map(Segment::packets).sum::<u32>(), "seed {seed}");
                assert!(all.iter().all(Segment::is_possible), "seed {seed}");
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
    add_followers(rng, &mut packets, 1_000_000);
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
fn a_stretch_of_more_packets_than_bytes_is_read_as_a_possible_one() {
    for (folded, bytes) in [(200, 200), (255, 65_535), (200, 199), (1, 0)] {
        let followers = Followers { bytes, ..Followers::default() };
        let segment = Segment { len: 1, flags: Flags::ACK, folded, followers, ..Segment::default() };
        let slice = Encoder::default().encode(&[Packet { segment, ..Packet::default() }], 0).to_vec();
        assert_eq!(check(&slice), Ok(segment.packets()));
        let followers = Followers { bytes: bytes.max(folded.into()), ..followers };
        assert!(decode(&slice, 0..1).map(|packet| packet.segment).eq([Segment { followers, ..segment }]));
    }
}

#[test]
fn a_stretch_that_outlasts_its_step_loses_only_time() {
    let followers = Followers { span_us: 90, bytes: 3000, ..Followers::default() };
    let segment = Segment { len: 1, flags: Flags::ACK, folded: 3, followers, ..Segment::default() };
    let slice = Encoder::default().encode(&[Packet { segment, ..Packet::default() }; 2], 0).to_vec();
    let cut = Segment { followers: Followers { span_us: 49, ..followers }, ..segment };
    assert!(decode(&slice, 0..50).map(|packet| packet.segment).eq([cut; 2]));
}

#[test]
fn a_run_that_claims_more_followers_than_its_items_can_have_is_refused() {
    let item = Encoder::default().encode(&[Packet::default()], 0).to_vec();
    let (item, key) = (&item[5..item.len() - 13], &item[item.len() - 12..]);
    let claiming = |followers: u32| {
        let header = [2, 1, 0, item.len() as u8, followers as u8 | 0x80, (followers >> 7) as u8];
        let size = [0, followers, item.len() as u32].map(u32::to_le_bytes);
        [&header, item, &[3], size.as_flattened(), key].concat()
    };
    assert_eq!([check(&claiming(255)), check(&claiming(256))], [Ok(256), Err(SliceError::Malformed)]);
    assert_eq!(decode(&claiming(255), 0..1).map(|packet| packet.segment.packets()).sum::<u32>(), 256);
}

#[test]
fn a_slice_that_is_cut_or_lengthened_is_refused() {
    let rng = &mut StdRng::seed_from_u64(2);
    let mut packets = random_packets(rng, 60, 0, 1000);
    add_followers(rng, &mut packets, 1_000_000);
    let bytes = Encoder::default().encode(&packets, 0).to_vec();
    assert!(check(&bytes).is_ok() && (0..bytes.len()).all(|len| check(&bytes[..len]).is_err()));
    assert!((0..=255).all(|extra| check(&[&bytes[..], &[extra]].concat()).is_err()));
}

#[test]
fn a_very_long_run_survives() {
    let rng = &mut StdRng::seed_from_u64(3);
    let mut packets = random_packets(rng, 5000, 0, 100);
    add_followers(rng, &mut packets, 1_000_000);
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
    let followers = Followers { span_us: 20, bytes: 2800, ..Followers::default() };
    let items = [
        Segment { time_us: 5, seq: 1000, ..plain },
        Segment { time_us: 37, seq: 2400, folded: 2, followers, ..plain },
    ];
    let found = Encoder::default().encode(&items.map(|segment| Packet { key, segment }), 0).to_vec();
    let (_, example) = include_str!("../../src/codec/mod.rs").split_once("```text\n").unwrap();
    let lines = example.lines().map_while(|line| Some(line.split_once("  ")?.0));
    let expected = lines.collect::<String>().replace(['/', '!', ' '], "");
    assert_eq!(found.iter().map(|byte| format!("{byte:02x}")).collect::<String>(), expected);
}
