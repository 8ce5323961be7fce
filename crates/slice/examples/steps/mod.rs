//! The input of the examples that work on the codec alone.

use std::collections::BTreeMap;
use std::path::Path;

use crosstap_capture::CaptureFile;
use crosstap_packet::{Frame, Packet, Parsed, Parser};
use crosstap_slice::Sharding;
use crosstap_timing::{CaptureTime, Micros};
use crosstap_traffic::{Block, Traffic};

/// The packets of each slice that a capture file or a profile's first tap makes, with the start of its step.
pub fn cut(source: &str, step: Micros, shards: u16) -> anyhow::Result<Vec<(CaptureTime, Vec<Packet>)>> {
    let (sharding, mut slices) = (Sharding::new([0; 16], shards), BTreeMap::<_, Vec<_>>::new());
    let (mut parser, mut parsed) = (Parser::default(), Parsed::default());
    let mut take = |frame: &Frame| {
        if parser.parse_into(frame, &mut parsed).is_ok() {
            let packet = parsed.packet(frame.time);
            slices.entry((frame.time.floor(step), sharding.shard_of(&packet.key))).or_default().push(packet);
        }
    };
    if Path::new(source).exists() {
        let mut file = CaptureFile::open(Path::new(source))?;
        while let Some(frame) = file.next_frame()? {
            take(&frame);
        }
    } else {
        let traffic = Traffic::new(&source.parse()?);
        let (mut tap, mut block) = (traffic.tap(0), Block::default());
        while tap.fill(&mut block) {
            block.frames().for_each(|frame| take(&frame));
        }
    }
    slices.values_mut().for_each(|packets| packets.sort_by_key(|packet| packet.segment.time));
    Ok(Vec::from_iter(slices.into_iter().map(|((start, _), packets)| (start, packets))))
}
