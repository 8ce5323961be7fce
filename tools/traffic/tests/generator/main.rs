//! The generator's frames, read back by the real parser, against its truth and its promises.

mod agreement;
mod digests;
mod profiles;
mod realism;

use crosstap_packet::{Packet, Parser};
use crosstap_timing::CaptureTime;
use crosstap_traffic::{Block, Traffic};

fn traffic(profile: &str) -> Traffic {
    Traffic::new(&profile.parse().unwrap())
}

/// One tap's packets. Checks on the way that they are in time order and respect the watermarks.
fn packets(traffic: &Traffic, tap: usize) -> Vec<Packet> {
    let (mut source, mut block, mut parser) = (traffic.tap(tap), Block::default(), Parser::default());
    let (mut packets, mut earliest) = (Vec::new(), CaptureTime::ZERO);
    while source.fill(&mut block) {
        for frame in block.frames() {
            assert!((earliest..block.watermark()).contains(&frame.time));
            earliest = frame.time;
            packets.push(parser.parse(&frame).expect("every frame is TCP"));
        }
        earliest = block.watermark();
    }
    assert_eq!(block.frames().len(), 0);
    packets
}
