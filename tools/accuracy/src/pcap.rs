//! Writes a feed as a capture file, so that any release's `analyze` can read it.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::{Result, ensure};
use crosstap_packet::link_type::RAW;
use crosstap_packet::{Frame, Packet, Parser};
use crosstap_timing::SECOND;

/// Fails if a packet would not be read back as it is.
pub fn write(packets: &[Packet], path: &Path) -> Result<()> {
    let (mut file, mut parser) = (BufWriter::new(File::create(path)?), Parser::default());
    file.write_all([0xa1b2_c3d4, 0x4_0002, 0, 0, 256, RAW.into()].map(u32::to_le_bytes).as_flattened())?;
    for packet in packets {
        let ((data, wire_len), time) = (packet.rebuild_headers(), packet.segment.time);
        let len = data.len() as u32;
        let read = parser.parse(&Frame { time, link_type: RAW, wire_len, data: &data });
        ensure!(read == Ok(*packet), "{packet:?} would be read as {read:?}");
        let since_1970 = time.since_zero();
        let record = [since_1970.as_secs() as u32, (since_1970 % SECOND).as_narrow(), len, wire_len];
        file.write_all(record.map(u32::to_le_bytes).as_flattened())?;
        file.write_all(&data)?;
    }
    Ok(file.flush()?)
}
