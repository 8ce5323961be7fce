//! Takes a capture apart into a pcapng stream for each interface, in one reading.

use std::io::{self, Read};

use crosstap_packet::STAND_IN_COMMENT;
use crosstap_timing::CaptureTime;

use crate::CaptureFault;
use crate::records::{PacketRecord, Records, pcapng};

/// Gives `each` an interface's number, as in [`Contents`](crate::Contents), and the next bytes of its stream. A stream
/// has its frames with their drop counts and stand-ins, and a section for each of the capture's, but no statistics. Returns what
/// ended the capture early.
pub fn split(
    reader: Box<dyn Read + Send>,
    mut each: impl FnMut(usize, &[u8]) -> io::Result<()>,
) -> io::Result<Option<CaptureFault>> {
    let mut records = Records::new(reader).map_err(io::Error::other)?;
    // By interface: the capture's section and the link type that its stream is in.
    let (mut sections, mut bytes) = (Vec::new(), Vec::new());
    loop {
        let record = match records.seek() {
            Ok(Some(record)) => record,
            end => return Ok(end.err()),
        };
        records.drain_drops().for_each(drop);
        let (at, section) = (record.interface as usize, Some((records.headers(), record.link_type)));
        sections.resize(records.interfaces().count(), None);
        bytes.clear();
        if std::mem::replace(&mut sections[at], section) != section {
            write_section(&mut bytes, &records.interfaces().label(record.interface), record.link_type)?;
        }
        write_packet(&mut bytes, &record, records.take(&record));
        each(at, &bytes)?;
    }
}

fn write_section(out: &mut Vec<u8>, label: &str, link_type: u16) -> io::Result<()> {
    if label.len() > pcapng::MAX_NAME_LEN {
        return Err(io::Error::other("an interface's name is too long"));
    }
    write_block(out, pcapng::SECTION_HEADER, &[0x1a2b_3c4d, 1, u32::MAX, u32::MAX], &[], &[]);
    let name = option(pcapng::NAME, label.len());
    write_block(out, pcapng::INTERFACE_DESCRIPTION, &[link_type.into(), 0, name], label.as_bytes(), &[]);
    Ok(())
}

fn write_packet(out: &mut Vec<u8>, record: &PacketRecord, data: &[u8]) {
    // A time that is out of range reads as none.
    let time_us = record.time.unwrap_or(CaptureTime::MAX).as_micros();
    let header = [0, (time_us >> 32) as u32, time_us as u32, data.len() as u32, record.wire_len];
    let mut options = Vec::new();
    if record.dropped > 0 {
        options.extend([option(pcapng::DROP_COUNT, 8), record.dropped, 0]);
    }
    if record.has_stand_in {
        options.push(option(pcapng::COMMENT, STAND_IN_COMMENT.len()));
        let word = |bytes: &[u8]| bytes.iter().rfold(0, |word, &byte| word << 8 | u32::from(byte));
        options.extend(STAND_IN_COMMENT.as_bytes().chunks(4).map(word));
    }
    write_block(out, pcapng::ENHANCED_PACKET, &header, data, &options);
}

fn option(code: u16, len: usize) -> u32 {
    u32::from(code) | (len as u32) << 16
}

fn write_block(out: &mut Vec<u8>, kind: u32, before: &[u32], data: &[u8], after: &[u32]) {
    let len = 4 * (3 + before.len() + data.len().div_ceil(4) + after.len()) as u32;
    out.extend([kind, len].iter().chain(before).flat_map(|word| word.to_le_bytes()));
    out.extend(data);
    out.resize(out.len().next_multiple_of(4), 0);
    out.extend(after.iter().chain(&[len]).flat_map(|word| word.to_le_bytes()));
}
