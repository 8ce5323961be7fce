//! The packet records of a pcap or pcapng stream, in file order and with their own timestamps.

mod pcap;
mod pcapng;

use std::io::{self, Read};

use self::pcap::Pcap;
use self::pcapng::Section;
use crate::Fault;
use crate::input::Input;

/// One record. Its bytes are in the reader's buffer until the next record is read.
#[derive(Clone, Copy)]
pub(crate) struct Record {
    /// `None` if the record has no timestamp, or an impossible one.
    pub time_us: Option<u64>,
    pub link_type: u16,
    pub wire_len: u32,
    data_at: usize,
    data_len: usize,
    /// With headers and padding.
    len: usize,
}

/// What stands at the front of the buffer, if not a whole packet record.
#[derive(Clone, Copy)]
enum Other {
    Incomplete,
    /// A pcap file header or a pcapng section header.
    Header,
    /// A whole pcapng block of this length, without a packet.
    Block(usize),
    Damaged(&'static str),
}

enum Format {
    Pcap(Pcap),
    PcapNg(Section),
    /// Before the first header.
    Unknown,
}

pub(crate) struct Records {
    input: Input,
    format: Format,
    frames: u64,
}

impl Records {
    pub fn new(reader: Box<dyn Read + Send>) -> Result<Records, Fault> {
        let mut records = Records { input: Input::new(reader)?, format: Format::Unknown, frames: 0 };
        while records.input.unread().len() < 4 && records.fill()? {}
        match records.input.unread() {
            [] => Err(Fault::Empty),
            start if pcap::is_header(start) || pcapng::is_header(start) => Ok(records),
            [0x28, 0xb5, 0x2f, 0xfd, ..] => Err(Fault::Compressed("zstd")),
            [0xfd, b'7', b'z', b'X', ..] => Err(Fault::Compressed("xz")),
            [0x04, 0x22, 0x4d, 0x18, ..] => Err(Fault::Compressed("lz4")),
            [b'B', b'Z', b'h', ..] => Err(Fault::Compressed("bzip2")),
            _ => Err(Fault::Foreign),
        }
    }

    /// The next record, if it is already at the front of the buffer.
    #[inline(always)]
    pub fn buffered(&self) -> Option<Record> {
        self.front().ok()
    }

    /// Moves past the record at the front, and returns its frame's bytes.
    #[inline(always)]
    pub fn take(&mut self, record: &Record) -> &[u8] {
        self.frames += 1;
        &self.input.take(record.len)[record.data_at..][..record.data_len]
    }

    #[inline(always)]
    fn front(&self) -> Result<Record, Other> {
        match &self.format {
            Format::Pcap(pcap) => pcap.record(self.input.unread()),
            Format::PcapNg(section) => section.record(self.input.unread()),
            Format::Unknown => Err(Other::Header),
        }
    }

    /// Reads on until a record is at the front of the buffer. `None` at the end of the stream.
    pub fn seek(&mut self) -> Result<Option<Record>, Fault> {
        loop {
            let passed = match self.front() {
                Ok(record) => return Ok(Some(record)),
                Err(Other::Header) => self.read_header(),
                Err(Other::Block(len)) => self.read_block(len),
                Err(other) => Err(other),
            };
            match passed {
                Ok(len) => _ = self.input.take(len),
                Err(Other::Damaged(detail)) => return Err(self.damaged(detail)),
                Err(_) if self.fill()? => {}
                Err(_) if self.input.unread().is_empty() => return Ok(None),
                Err(_) => return Err(Fault::Truncated { frames: self.frames }),
            }
        }
    }

    /// Any header may follow any record, so files that were joined with `cat` read as one.
    fn read_header(&mut self) -> Result<usize, Other> {
        let unread = self.input.unread();
        let len;
        (self.format, len) = if pcap::is_header(unread) {
            (Format::Pcap(Pcap::new(unread)?), pcap::FILE_HEADER_LEN)
        } else {
            Section::new(unread).map(|(section, len)| (Format::PcapNg(section), len))?
        };
        Ok(len)
    }

    fn read_block(&mut self, len: usize) -> Result<usize, Other> {
        if let Format::PcapNg(section) = &mut self.format {
            section.learn(&self.input.unread()[..len])?;
        }
        Ok(len)
    }

    fn fill(&mut self) -> Result<bool, Fault> {
        self.input.fill().map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => Fault::Truncated { frames: self.frames },
            io::ErrorKind::InvalidInput => self.damaged(&error.to_string()),
            _ => Fault::Io(error),
        })
    }

    fn damaged(&self, detail: &str) -> Fault {
        Fault::Damaged { frames: self.frames, detail: detail.to_owned() }
    }
}

/// The byte order of the machine that wrote a file.
#[derive(Clone, Copy)]
enum Order {
    Little,
    Big,
}

impl Order {
    #[inline(always)]
    fn u32(self, bytes: &[u8], at: usize) -> u32 {
        let bytes = [bytes[at], bytes[at + 1], bytes[at + 2], bytes[at + 3]];
        match self {
            Order::Little => u32::from_le_bytes(bytes),
            Order::Big => u32::from_be_bytes(bytes),
        }
    }

    fn u16(self, bytes: &[u8], at: usize) -> u16 {
        match self {
            Order::Little => u16::from_le_bytes([bytes[at], bytes[at + 1]]),
            Order::Big => u16::from_be_bytes([bytes[at], bytes[at + 1]]),
        }
    }
}
