//! A profile's frames and truth never change, so that figures from different releases can be compared.

use std::time::Duration;

use crosstap_traffic::{Block, Sample};

use crate::traffic;

/// The CRC-32 of the frames of a profile's first taps, with their times and lengths, and that of its truth.
/// Without lanes, the frames are made on this thread.
fn digests(profile: &str, lanes: u8) -> [u32; 2] {
    let (traffic, mut block) = (traffic(profile), Block::default());
    let (mut frames, mut truth) = (crc32fast::Hasher::new(), crc32fast::Hasher::new());
    for tap in 0..traffic.tap_names().len().min(4) {
        let mut add = |block: &Block| {
            let mut bytes = Vec::new();
            for frame in block.frames() {
                bytes.extend_from_slice(&frame.time.as_micros().to_le_bytes());
                bytes.extend_from_slice(&frame.wire_len.to_le_bytes());
                bytes.extend_from_slice(frame.data);
            }
            frames.update(&bytes);
            true
        };
        if lanes == 0 {
            let mut tap = traffic.tap(tap);
            while tap.fill(&mut block) && add(&block) {}
        } else {
            traffic.run_in_lanes(tap, lanes, Duration::default, add);
        }
    }
    for connection in traffic.truth(Sample(16.try_into().unwrap())) {
        truth.update(with_bare_times(format!("{connection:?}")).as_bytes());
    }
    [frames.finalize(), truth.finalize()]
}

/// Turns `last_seen: CaptureTime(5)` into `last_seen_us: 5`, the form in which the digests were pinned.
fn with_bare_times(text: String) -> String {
    [": CaptureTime(", ": Micros("].into_iter().fold(text, |text, opening| {
        let pieces = text.split(opening).enumerate();
        pieces.map(|(at, piece)| piece.replacen(')', "", at.min(1))).collect::<Vec<_>>().join("_us: ")
    })
}

#[test]
fn frames_and_truth_are_those_of_earlier_releases() {
    let pinned = [
        (
            "syn-burst,packets=288,scale=0.001,taps=14,duration=3s,burst-at=1s,burst-answered=30%",
            [0x1065_1e58, 0x9f97_87ef],
        ),
        ("full,taps=2,pps=1500k,established=5k,duration=200ms", [0x89e5_261d, 0x18f8_22c6]),
        (
            "demo,taps=7,duration=5s,loss=10%,pair-loss=20%,reorder=10%,clock-skew=300ms",
            [0xcdda_8a02, 0x0092_4238],
        ),
        ("demo,taps=3,pps=10k,established=500,duration=40s,keepalive=3s,seed=9", [0x2457_b4f6, 0xd9cb_1e11]),
        ("lone-syns,taps=3,pps=50k,duration=1s", [0xefaa_040c, 0x032c_d674]),
        ("nat,taps=3,pps=50k,duration=2s", [0x3de1_bc4e, 0x8a44_3215]),
        ("elephant,taps=1,pps=10k,duration=100ms", [0x2a90_5a52, 0xfc7e_948b]),
        ("silences,taps=7,pps=300,established=10,silent=10,duration=6m", [0x2d59_feb4, 0x1a8e_9583]),
        (
            "collide,taps=1,pps=10k,duration=2s,burst=1k,burst-at=1s,burst-keys=one",
            [0x0976_4372, 0x55cc_cfae],
        ),
    ];
    for lanes in [0, 3] {
        assert_eq!(pinned.map(|(profile, _)| (profile, digests(profile, lanes))), pinned, "{lanes} lanes");
    }
}

#[test]
fn lanes_stop_when_the_caller_does() {
    let mut blocks = 0;
    traffic("demo,duration=1h").run_in_lanes(0, 2, Duration::default, |_| {
        blocks += 1;
        blocks < 50
    });
    assert_eq!(blocks, 50);
}
