//! A tap's packets in memory, where they can be altered before the analysis.

use std::path::Path;

use anyhow::Result;
use crosstap_analyze::TapInput;
use crosstap_capture::CaptureFile;
use crosstap_packet::{Packet, Parser};

#[derive(Clone)]
pub struct Feed {
    pub name: String,
    /// In time order.
    pub packets: Vec<Packet>,
}

impl Feed {
    pub fn read(name: &str, path: &Path) -> Result<Feed> {
        let (mut file, mut parser, mut packets) = (CaptureFile::open(path)?, Parser::default(), Vec::new());
        while let Some(frame) = file.next_frame()? {
            packets.extend(parser.parse(&frame));
        }
        Ok(Feed { name: name.into(), packets })
    }

    pub fn into_tap(self) -> TapInput {
        let mut packets = self.packets.into_iter();
        TapInput::new(self.name, move |inlet| packets.next().map(|packet| inlet.packet(packet)).is_some())
    }
}
