use std::collections::BTreeMap;
use std::ops::Range;

use crosstap_packet::batch::{KeyPackets, SLOTS, SegmentBatch, TapSegment};
use crosstap_packet::{Flags, FlowKey, Packet, Parsed, Parser, Segment, vector_levels};
use crosstap_slice::{Encoder, MAX_STEP, SliceError, SliceWriter, Sorter, StepReader, check, join, runs};
use crosstap_timing::{CaptureTime, MICROSECOND};
use crosstap_traffic::{Block, Traffic};
use rand::prelude::*;

use crate::packets::{by_key, decode, random_packets};

const STEP: Range<CaptureTime> = CaptureTime::ZERO..CaptureTime::from_secs(2);
const LONGEST_STEP: Range<CaptureTime> = CaptureTime::ZERO..CaptureTime::ZERO.plus(MAX_STEP);

type Merged = BTreeMap<FlowKey, Vec<TapSegment>>;

/// Each key's packets, in the order in which the tracker takes them.
fn read(
    reader: &mut StepReader,
    batch: &mut SegmentBatch,
    step: Range<CaptureTime>,
    slices: &[Vec<u8>],
) -> Merged {
    let (slices, mut merged) = (Vec::from_iter((0..).zip(slices.iter().map(Vec::as_slice))), Merged::new());
    reader.read(step, &slices, batch, |batch| {
        for at in 0..batch.keys().len() {
            let (key, packets) = batch.packets(at);
            let own = merged.entry(*key).or_default();
            match packets {
                KeyPackets::Segments(segments) => {
                    let earlier = own.len();
                    own.extend(segments);
                    own[earlier..].sort_by_key(|(_, segment)| segment.time);
                }
                KeyPackets::Lanes(mut lanes) => {
                    while let Some(lane) = lanes.next_lane() {
                        own.push(lanes.front(lane));
                        lanes.drop_front(lane);
                    }
                }
            }
        }
    });
    merged
}

/// What [`read`] must give for each tap's packets.
fn merge(taps: &[Vec<Packet>]) -> Merged {
    let mut merged = Merged::new();
    for (packets, tap) in taps.iter().zip(0..) {
        packets.iter().for_each(|packet| merged.entry(packet.key).or_default().push((tap, packet.segment)));
    }
    merged.values_mut().for_each(|own| own.sort_by_key(|(_, segment)| segment.time));
    merged
}

fn encode(packets: &[Packet]) -> Vec<u8> {
    Encoder::default().encode(packets, CaptureTime::ZERO).to_vec()
}

/// Generated TCP within [`STEP`]. Unlike random packets, most of it has listed symbols.
fn traffic(settings: &str) -> Vec<Packet> {
    let traffic = Traffic::new(&format!("carrier,taps=1,duration=2s,{settings}").parse().unwrap());
    let (mut tap, mut block, mut packets) = (traffic.tap(0), Block::default(), Vec::new());
    let (mut parser, mut parsed) = (Parser::default(), Parsed::default());
    while tap.fill(&mut block) {
        for frame in block.frames() {
            parser.parse_into(&frame, &mut parsed).unwrap();
            packets.push(parsed.packet(STEP.start + frame.time.since_zero() % (STEP.end - STEP.start)));
        }
    }
    packets
}

#[test]
fn every_field_survives_and_each_key_is_one_run() {
    let mut encoder = Encoder::default();
    for seed in 0..1000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (count, start) =
            (rng.random_range(1..400), CaptureTime::from_micros(rng.random_range(0..1 << 60)));
        let packets = random_packets(rng, count, start, MAX_STEP.as_micros() / count as u64 - 1);
        let step = start..start + MAX_STEP;
        let bytes = encoder.encode(&packets, start);
        assert_eq!(check(bytes), Ok(count as u32), "seed {seed}");
        assert_eq!(bytes, Encoder::default().encode(&packets, start), "seed {seed}");
        let expected = by_key(packets);
        assert_eq!(runs(bytes, step.clone()).count(), expected.len(), "seed {seed}");
        assert_eq!(by_key(decode(bytes, step)), expected, "seed {seed}");
    }
}

#[test]
fn every_instruction_set_writes_and_reads_alike() {
    let (mut sorter, batch) = (Sorter::default(), &mut SegmentBatch::default());
    let mut levels = Vec::from_iter(
        vector_levels().into_iter().map(|level| (SliceWriter::new(level), StepReader::new(level))),
    );
    let random = (0..60).map(|seed| {
        random_packets(&mut StdRng::seed_from_u64(seed), 400, CaptureTime::ZERO, 1 << (seed % 13))
    });
    for (number, packets) in random.chain([traffic("pps=10k,loss=5%")]).enumerate() {
        let (slices, sorted) = ([encode(&packets)], sorter.sort_packets(&packets, CaptureTime::ZERO));
        let expected = merge(&[packets]);
        for (writer, reader) in &mut levels {
            assert!(writer.write_sorted(&sorted) == slices[0], "input {number}");
            assert!(read(reader, batch, STEP, &slices) == expected, "input {number}");
        }
    }
}

#[test]
fn a_key_of_any_length_at_any_taps_comes_in_the_order_of_time_tap_and_position() {
    let (rng, reader, batch) =
        (&mut StdRng::seed_from_u64(1), &mut StepReader::default(), &mut SegmentBatch::default());
    for (taps, packets, max_pause_us, end) in [
        (3, 1, 1, STEP.end),
        (2, 300, 0, STEP.end),
        (1, 3 * SLOTS, 40, STEP.end),
        (3, SLOTS, 100, STEP.end),
        (2, SLOTS, 0, STEP.end),
        (20, 2100, 500, STEP.end),
        (600, 3, 1000, LONGEST_STEP.end),
    ] {
        let mut all =
            Vec::from_iter((0..taps).map(|_| random_packets(rng, packets, CaptureTime::ZERO, max_pause_us)));
        all.iter_mut().flatten().for_each(|packet| packet.key = FlowKey::default());
        let slices = Vec::from_iter(all.iter().map(|packets| encode(packets)));
        assert!(decode(&slices[0], STEP.start..end).eq(all[0].iter().copied()));
        assert!(
            read(reader, batch, STEP.start..end, &slices) == merge(&all),
            "{taps} taps with {packets} packets"
        );
    }
}

#[test]
fn the_longest_pause_survives() {
    let packets = [LONGEST_STEP.start, LONGEST_STEP.end - MICROSECOND]
        .map(|time| Packet { segment: Segment { time, ..Segment::default() }, ..Packet::default() });
    assert!(decode(&encode(&packets), LONGEST_STEP).eq(packets));
}

#[test]
fn joined_slices_keep_the_order_within_a_microsecond() {
    let packets = random_packets(&mut StdRng::seed_from_u64(4), 600, CaptureTime::ZERO, 2);
    let parts = Vec::from_iter(packets.chunks(70).map(encode));
    let joined = join(parts.iter().map(Vec::as_slice)).unwrap().to_vec();
    assert_eq!(check(&joined), Ok(600));
    assert_eq!(by_key(decode(&joined, STEP)), by_key(packets.clone()));
    assert_eq!(
        read(&mut StepReader::default(), &mut SegmentBatch::default(), STEP, &[joined]),
        merge(&[packets])
    );
}

#[test]
fn a_damaged_slice_is_refused_or_decodes_within_its_promises() {
    let (reader, batch, tcp) = (&mut StepReader::default(), &mut SegmentBatch::default(), traffic("pps=2k"));
    let (mut passed, mut refused, mut encoder) = (0, 0, Encoder::default());
    for seed in 0..5000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut packets = match seed % 500 {
            0 => random_packets(rng, 2 * SLOTS, CaptureTime::ZERO, 200),
            1..250 => random_packets(rng, 20, CaptureTime::ZERO, 10_000),
            _ => tcp[rng.random_range(0..tcp.len() - 60)..][..60].to_vec(),
        };
        packets.iter_mut().skip(100).for_each(|packet| packet.key = FlowKey::default());
        let mut bytes = encoder.encode(&packets, CaptureTime::ZERO).to_vec();
        for _ in 0..rng.random_range(1..8) {
            *bytes.choose_mut(rng).unwrap() = rng.random();
        }
        if rng.random_bool(0.1) {
            bytes.truncate(rng.random_range(0..bytes.len()));
        }
        let step = [
            STEP,
            CaptureTime::from_millis(1)..CaptureTime::from_millis(251),
            CaptureTime::MAX - 5 * MICROSECOND..CaptureTime::MAX,
        ][seed as usize % 3]
            .clone();
        let all = Vec::from_iter(decode(&bytes, step.clone()));
        assert!(all.iter().all(|packet| step.contains(&packet.segment.time)), "seed {seed}");
        match check(&bytes) {
            Ok(packets) => {
                assert!(packets as usize == all.len() && all.len() <= 4 * bytes.len(), "seed {seed}");
                passed += 1;
            }
            Err(_) => refused += 1,
        }
        assert!(read(reader, batch, step, &[bytes]) == merge(&[all]), "seed {seed}");
    }
    assert!(passed > 100 && refused > 100);
}

#[test]
fn an_unknown_version_is_named() {
    let mut bytes = Encoder::default()
        .encode(&random_packets(&mut StdRng::seed_from_u64(0), 1, CaptureTime::ZERO, 0), CaptureTime::ZERO)
        .to_vec();
    assert_eq!(check(&bytes), Ok(1));
    bytes[0] = 9;
    assert_eq!(check(&bytes), Err(SliceError::Version(9)));
}

#[test]
fn a_slice_that_is_cut_or_lengthened_is_refused() {
    let rng = &mut StdRng::seed_from_u64(2);
    let packets = random_packets(rng, 60, CaptureTime::ZERO, 1000);
    let bytes = Encoder::default().encode(&packets, CaptureTime::ZERO).to_vec();
    assert!(check(&bytes).is_ok() && (0..bytes.len()).all(|len| check(&bytes[..len]).is_err()));
    assert!((0..=255).all(|extra| check(&[&bytes[..], &[extra]].concat()).is_err()));
}

/// The example in the comment of `src/codec/mod.rs`. If this fails, the format needs a new version.
#[test]
fn the_bytes_are_as_documented() {
    let (key, _) = FlowKey::of("10.0.0.1:50000".parse().unwrap(), "10.0.0.2:443".parse().unwrap()).unwrap();
    let plain =
        Segment { ack: 2000, len: 1400, window: 512, ttl: 64, flags: Flags::ACK, ..Segment::default() };
    let items = [
        Segment { time: CaptureTime::from_micros(5), seq: 1000, ..plain },
        Segment { time: CaptureTime::from_micros(37), seq: 2400, ..plain },
    ];
    let found =
        Encoder::default().encode(&items.map(|segment| Packet { key, segment }), CaptureTime::ZERO).to_vec();
    let (_, example) = include_str!("../../src/codec/mod.rs").split_once("```text\n").unwrap();
    let lines = example.lines().map_while(|line| Some(line.split_once("  ")?.0));
    let expected = lines.collect::<String>().replace(['/', '!', ' '], "");
    assert_eq!(found.iter().map(|byte| format!("{byte:02x}")).collect::<String>(), expected);
}
