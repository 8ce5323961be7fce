//! The taps' batches.

use crosstap_export::Labels;
use crosstap_packet::{Frame, Packet, Parser};
use crosstap_slice::{Batch, Batcher, Sharding};
use crosstap_timing::CaptureTime;
use crosstap_traffic::{Block, Profile, Traffic};

use crate::Scenario;

pub const HASH_KEY: [u8; 16] = *b"a simulated key.";

pub struct Workload {
    pub start: CaptureTime,
    pub end: CaptureTime,
    pub traffic: Traffic,
    pub tap_names: Vec<String>,
    /// By tap. Every step has its batch, as from a live tap.
    pub batches: Vec<Vec<Batch>>,
    /// By tap. They are kept only if agents make their own batches.
    pub frames: Vec<Vec<OwnedFrame>>,
}

pub struct OwnedFrame {
    pub time: CaptureTime,
    link_type: u16,
    wire_len: u32,
    data: Vec<u8>,
}

impl OwnedFrame {
    pub fn borrow(&self) -> Frame<'_> {
        Frame { time: self.time, link_type: self.link_type, wire_len: self.wire_len, data: &self.data }
    }
}

impl Workload {
    pub fn new(scenario: &Scenario) -> Workload {
        Workload::with_packets(scenario, &[])
    }

    /// The batches also get these packets, each with its tap. They are in time order.
    pub fn with_packets(scenario: &Scenario, packets: &[(usize, Packet)]) -> Workload {
        let profile: Profile = scenario.profile.parse().expect("scenarios have valid profiles");
        let traffic = Traffic::new(&profile);
        let batches: Vec<_> =
            (0..scenario.taps).map(|tap| batch(scenario, &profile, &traffic, (tap, packets))).collect();
        let frames = (0..scenario.taps)
            .map(|tap| if scenario.captures_frames() { frames(&traffic, tap) } else { Vec::new() });
        let (start, end) = (profile.start(), profile.end());
        Workload { start, end, tap_names: traffic.tap_names(), batches, frames: frames.collect(), traffic }
    }

    pub fn labels(&self) -> Labels {
        Labels::new(
            self.tap_names.iter().map(|name| (name.clone(), String::new())).collect(),
            Default::default(),
        )
    }
}

pub fn frames(traffic: &Traffic, tap: usize) -> Vec<OwnedFrame> {
    let (mut source, mut block, mut frames) = (traffic.tap(tap), Block::default(), Vec::new());
    let own = |Frame { time, link_type, wire_len, data }: Frame| OwnedFrame {
        time,
        link_type,
        wire_len,
        data: data.into(),
    };
    while source.fill(&mut block) {
        frames.extend(block.frames().map(own));
    }
    frames
}

fn batch(
    scenario: &Scenario,
    profile: &Profile,
    traffic: &Traffic,
    (tap, packets): (usize, &[(usize, Packet)]),
) -> Vec<Batch> {
    let step = scenario.layout.step;
    let mut batcher = Batcher::new(Sharding::new(HASH_KEY, scenario.layout.shards), step);
    let (mut source, mut block, mut parser) = (traffic.tap(tap), Block::default(), Parser::default());
    let mut next_step = profile.start();
    let mut push = |packet: &Packet| {
        while next_step <= packet.segment.time {
            batcher.advance(next_step);
            next_step += step;
        }
        batcher.push(packet);
    };
    let mut packets = packets.iter().filter(|own| own.0 == tap).map(|own| &own.1).peekable();
    loop {
        let more = source.fill(&mut block);
        for frame in block.frames() {
            std::iter::from_fn(|| packets.next_if(|own| own.segment.time < frame.time)).for_each(&mut push);
            push(&parser.parse(&frame).expect("generated frames are TCP"));
        }
        if !more {
            break;
        }
    }
    batcher.finish();
    std::iter::from_fn(|| batcher.poll_batch()).collect()
}
