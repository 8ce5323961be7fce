//! The packet records of a pcap or pcapng stream, in file order and with their own timestamps.

use std::error::Error;
use std::io::{self, Read};

use pcap_file::Endianness;
use pcap_file::pcap::{PcapParseError, PcapParser, PcapTsResolution};
use pcap_file::pcapng::PcapNgParseError;
use pcap_file::pcapng::PcapNgParser;
use pcap_file::pcapng::blocks::{ENHANCED_PACKET_BLOCK, PACKET_BLOCK, SIMPLE_PACKET_BLOCK};

use crate::Fault;
use crate::input::Input;

/// Twice the largest frame that Linux merges. A longer record means a damaged file.
const MAX_FRAME_BYTES: usize = 1 << 20;
/// pcapng also has blocks of names and keys, which can be larger than any frame.
const MAX_BLOCK_BYTES: usize = 16 << 20;
const PCAP_RECORD_HEADER: usize = 16;
const PCAPNG_BLOCK_HEADER: usize = 8;

/// One record. Its bytes are in the reader's buffer until the next record is read.
#[derive(Clone, Copy)]
pub(crate) struct Record {
    /// `None` if the record has no timestamp, or an impossible one.
    pub time_us: Option<u64>,
    pub link_type: u16,
    pub wire_len: u32,
    at: usize,
    len: usize,
}

pub(crate) struct Records {
    input: Input,
    format: Format,
    frames: u64,
}

enum Format {
    /// At a file header.
    Unknown,
    Pcap {
        parser: PcapParser,
        link_type: u16,
        nanoseconds: bool,
    },
    PcapNg(Box<PcapNgParser>),
}

/// What stands at the front of the buffer, if not a packet record.
enum Other {
    /// Something without a packet, which has been dealt with.
    Handled,
    Incomplete,
    Damaged(String),
}

impl Records {
    pub fn new(reader: Box<dyn Read + Send>) -> Result<Records, Fault> {
        let mut records = Records { input: Input::new(reader)?, format: Format::Unknown, frames: 0 };
        while records.input.unread().len() < 4 && records.fill()? {}
        match records.input.unread() {
            [] => Err(Fault::Empty),
            start if is_pcap(start) || is_pcapng(start) => Ok(records),
            [0x28, 0xb5, 0x2f, 0xfd, ..] => Err(Fault::Compressed("zstd")),
            [0xfd, b'7', b'z', b'X', ..] => Err(Fault::Compressed("xz")),
            [0x04, 0x22, 0x4d, 0x18, ..] => Err(Fault::Compressed("lz4")),
            [b'B', b'Z', b'h', ..] => Err(Fault::Compressed("bzip2")),
            _ => Err(Fault::Foreign),
        }
    }

    #[inline]
    pub fn data(&self, record: &Record) -> &[u8] {
        self.input.bytes(record.at, record.len)
    }

    #[inline]
    pub fn next(&mut self) -> Result<Option<Record>, Fault> {
        loop {
            let front = match &mut self.format {
                Format::Pcap { parser, link_type, nanoseconds } => {
                    match pcap_record(&mut self.input, parser, *link_type, *nanoseconds) {
                        Err(Other::Handled) => {
                            self.format = Format::Unknown;
                            continue;
                        }
                        front => front,
                    }
                }
                Format::PcapNg(parser) => pcapng_block(&mut self.input, parser),
                Format::Unknown => Err(self.file_header()),
            };
            match front {
                Ok(record) => {
                    self.frames += 1;
                    return Ok(Some(record));
                }
                Err(Other::Handled) => {}
                Err(Other::Incomplete) if self.fill()? => {}
                Err(Other::Incomplete) if self.input.unread().is_empty() => return Ok(None),
                Err(Other::Incomplete) => return Err(Fault::Truncated { frames: self.frames }),
                Err(Other::Damaged(detail)) => return Err(Fault::Damaged { frames: self.frames, detail }),
            }
        }
    }

    #[cold]
    fn fill(&mut self) -> Result<bool, Fault> {
        self.input.fill().map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => Fault::Truncated { frames: self.frames },
            io::ErrorKind::InvalidInput => Fault::Damaged { frames: self.frames, detail: error.to_string() },
            _ => Fault::Io(error),
        })
    }

    #[cold]
    fn file_header(&mut self) -> Other {
        let unread = self.input.unread();
        let header = if is_pcap(unread) {
            PcapParser::new(unread).map_err(pcap_error).map(|(after, parser)| {
                // The high bits describe the frame check sequence, which IP lengths leave out anyway.
                let link_type = u32::from(parser.header().datalink) as u16;
                let nanoseconds = parser.header().ts_resolution == PcapTsResolution::NanoSecond;
                (after, Format::Pcap { parser, link_type, nanoseconds })
            })
        } else {
            PcapNgParser::new(unread)
                .map_err(pcapng_error)
                .map(|(after, parser)| (after, Format::PcapNg(Box::new(parser))))
        };
        match header {
            Ok((after, format)) => {
                self.input.consume(unread.len() - after.len());
                self.format = format;
                Other::Handled
            }
            Err(other) => other,
        }
    }
}

fn is_pcap(start: &[u8]) -> bool {
    matches!(
        start,
        [0xa1, 0xb2, 0xc3, 0xd4, ..]
            | [0xd4, 0xc3, 0xb2, 0xa1, ..]
            | [0xa1, 0xb2, 0x3c, 0x4d, ..]
            | [0x4d, 0x3c, 0xb2, 0xa1, ..]
    )
}

fn is_pcapng(start: &[u8]) -> bool {
    start.starts_with(b"\n\r\r\n")
}

/// Takes the raw record, because the library's checked one refuses lengths that real files have.
#[inline]
fn pcap_record(
    input: &mut Input,
    parser: &PcapParser,
    link_type: u16,
    nanoseconds: bool,
) -> Result<Record, Other> {
    let (_, raw) = parser.next_raw_packet(input.unread()).map_err(pcap_error)?;
    let len = raw.incl_len as usize;
    if len == 0 && is_pcap(input.unread()) {
        // Files were joined with `cat`: this is the next one's header.
        return Err(Other::Handled);
    }
    let micros = if nanoseconds { raw.ts_frac / 1000 } else { raw.ts_frac };
    let time_us = Some(u64::from(raw.ts_sec) * 1_000_000 + u64::from(micros));
    let wire_len = raw.orig_len;
    let at = input.consume(PCAP_RECORD_HEADER + len) + PCAP_RECORD_HEADER;
    Ok(Record { time_us, link_type, wire_len, at, len })
}

/// Reads packet blocks' fixed fields only, so that an odd option cannot cost a frame.
fn pcapng_block(input: &mut Input, parser: &mut PcapNgParser) -> Result<Record, Other> {
    let unread = input.unread();
    let (after, block) = parser.next_raw_block(unread).map_err(pcapng_error)?;
    let block_len = unread.len() - after.len();
    let big_endian = parser.state().endianness() == Endianness::Big;
    let too_short = || Other::Damaged("a packet block is shorter than its content".into());
    let word = |index: usize| {
        let bytes = *block.body.get(index * 4..).and_then(<[u8]>::first_chunk).ok_or_else(too_short)?;
        Ok(if big_endian { u32::from_be_bytes(bytes) } else { u32::from_le_bytes(bytes) })
    };
    let interface_id = match block.type_ {
        ENHANCED_PACKET_BLOCK => word(0)?,
        PACKET_BLOCK if big_endian => word(0)? >> 16,
        PACKET_BLOCK => word(0)? & 0xffff,
        SIMPLE_PACKET_BLOCK => 0,
        _ => {
            input.consume(block_len);
            return Err(Other::Handled);
        }
    };
    let Some(interface) = parser.interfaces().get(interface_id as usize) else {
        return Err(Other::Damaged(format!(
            "a packet names interface {interface_id}, which is not described"
        )));
    };
    let (time_us, wire_len, data_at, len) = if block.type_ == SIMPLE_PACKET_BLOCK {
        let snap_len = if interface.snaplen == 0 { u32::MAX } else { interface.snaplen };
        (None, word(0)?, 4, word(0)?.min(snap_len) as usize)
    } else {
        let time = parser.state().decode_timestamp(interface_id, word(1)?, word(2)?).ok();
        let time_us =
            time.filter(|time| time.as_secs() <= u32::MAX.into()).map(|time| time.as_micros() as u64);
        (time_us, word(4)?, 20, word(3)? as usize)
    };
    if data_at + len > block.body.len() {
        return Err(too_short());
    }
    let link_type = u32::from(interface.linktype) as u16;
    let at = input.consume(block_len) + PCAPNG_BLOCK_HEADER + data_at;
    Ok(Record { time_us, link_type, wire_len, at, len })
}

#[cold]
fn pcap_error(error: PcapParseError) -> Other {
    match error {
        PcapParseError::IncompleteBuffer(needed, _) => incomplete(needed, MAX_FRAME_BYTES),
        error => damaged(&error),
    }
}

#[cold]
fn pcapng_error(error: PcapNgParseError) -> Other {
    match error {
        PcapNgParseError::IncompleteBuffer(needed, _) => incomplete(needed, MAX_BLOCK_BYTES),
        error => damaged(&error),
    }
}

fn incomplete(needed: usize, limit: usize) -> Other {
    if needed > limit {
        return Other::Damaged(format!("a record claims {needed} bytes, and the limit is {limit}"));
    }
    Other::Incomplete
}

fn damaged(error: &dyn Error) -> Other {
    let mut cause = error;
    while let Some(deeper) = cause.source() {
        cause = deeper;
    }
    Other::Damaged(cause.to_string())
}
