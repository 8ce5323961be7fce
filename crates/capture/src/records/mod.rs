//! The packet records of a pcap, pcapng or ERF stream, in file order and with their own timestamps.

mod erf;
mod interfaces;
mod pcap;
mod pcapng;
#[cfg(test)]
mod tests;

use std::io::{self, Read};

pub(crate) use self::interfaces::{Drops, Interfaces, When};
use self::pcap::Pcap;
use self::pcapng::Section;
use crate::Fault;
use crate::input::Input;

/// One record. Its bytes are in the reader's buffer until the next record is read.
#[derive(Clone, Copy, Default)]
pub(crate) struct Record {
    /// `None` if the record has no timestamp, or an impossible one.
    pub time_us: Option<u64>,
    pub link_type: u16,
    pub wire_len: u32,
    /// Its number in [`Records::interfaces`].
    pub interface: u32,
    /// Frames that its interface dropped just before it.
    dropped: u32,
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
    /// A whole ERF record of this length, without a packet.
    Filler(usize),
    /// A record from an ERF port that has no interface number yet.
    NewPort(usize),
    Damaged(&'static str),
}

enum Format {
    Pcap(Pcap),
    PcapNg(Section),
    Erf,
    /// Before the first header.
    Unknown,
}

pub(crate) struct Records {
    input: Input,
    format: Format,
    frames: u64,
    interfaces: Interfaces,
    erf_ports: [Option<u32>; erf::PORTS],
}

fn is_header(start: &[u8]) -> bool {
    pcap::is_header(start) || pcapng::is_header(start)
}

impl Records {
    pub fn new(reader: Box<dyn Read + Send>) -> Result<Records, Fault> {
        let mut records = Records {
            input: Input::new(reader)?,
            format: Format::Unknown,
            frames: 0,
            interfaces: Interfaces::default(),
            erf_ports: [None; erf::PORTS],
        };
        while records.input.unread().len() < 4 && records.fill()? {}
        match records.input.unread() {
            [] => Err(Fault::Empty),
            start if is_header(start) => Ok(records),
            [0x28, 0xb5, 0x2f, 0xfd, ..] => Err(Fault::Compressed("zstd")),
            [0xfd, b'7', b'z', b'X', ..] => Err(Fault::Compressed("xz")),
            [0x04, 0x22, 0x4d, 0x18, ..] => Err(Fault::Compressed("lz4")),
            [b'B', b'Z', b'h', ..] => Err(Fault::Compressed("bzip2")),
            _ => records.into_erf(),
        }
    }

    fn into_erf(mut self) -> Result<Records, Fault> {
        let mut ended = false;
        loop {
            match erf::is_start(self.input.unread(), ended) {
                Some(true) => return Ok(Records { format: Format::Erf, ..self }),
                Some(false) => return Err(Fault::Foreign),
                None => ended = !self.fill()?,
            }
        }
    }

    /// The interfaces that the stream has described so far.
    #[allow(dead_code)]
    pub fn interfaces(&self) -> &Interfaces {
        &self.interfaces
    }

    /// The drops reported since the last call. Only [`Records::seek`] finds any, or a record that has any.
    #[allow(dead_code)]
    pub fn drain_drops(&mut self) -> impl Iterator<Item = Drops> {
        self.interfaces.drain_drops()
    }

    /// The next record, if it is already at the front of the buffer and reports no drops.
    #[inline(always)]
    pub fn buffered(&self) -> Option<Record> {
        self.front().ok().filter(|record| record.dropped == 0)
    }

    /// Moves past the record at the front, and returns its frame's bytes.
    #[inline(always)]
    pub fn take(&mut self, record: &Record) -> &[u8] {
        self.frames += 1;
        if record.dropped > 0 {
            self.interfaces.dropped_before_record(record.interface, record.dropped);
        }
        &self.input.take(record.len)[record.data_at..][..record.data_len]
    }

    #[inline(always)]
    fn front(&self) -> Result<Record, Other> {
        let record = self.outer_record()?;
        if record.link_type == erf::LINK_TYPE { self.erf_record() } else { Ok(record) }
    }

    #[inline(always)]
    fn outer_record(&self) -> Result<Record, Other> {
        match &self.format {
            Format::Pcap(pcap) => pcap.record(self.input.unread()),
            Format::PcapNg(section) => section.record(self.input.unread()),
            Format::Erf => erf::record(self.input.unread()),
            Format::Unknown => Err(Other::Header),
        }
    }

    /// Reads the outer record again: passing it here would keep every record out of registers.
    #[inline(never)]
    fn erf_record(&self) -> Result<Record, Other> {
        let (record, port) = erf::unwrap(self.outer_record()?, self.input.unread())?;
        match self.format {
            Format::PcapNg(_) => Ok(record),
            _ => Ok(Record { interface: self.erf_ports[port].ok_or(Other::NewPort(port))?, ..record }),
        }
    }

    /// Reads on until a record is at the front of the buffer. `None` at the end of the stream.
    pub fn seek(&mut self) -> Result<Option<Record>, Fault> {
        loop {
            let passed = match self.front() {
                Ok(record) => return Ok(Some(record)),
                Err(Other::Header) => self.read_header(),
                Err(Other::Block(len)) => self.read_block(len),
                Err(Other::Filler(len)) => Ok(len),
                Err(Other::NewPort(port)) => self.add_port(port).map(|()| 0),
                Err(Other::Damaged(_)) if self.input.unread().starts_with(&[0; 12]) => {
                    Err(Other::Damaged("zeros stand where the next record should, as after a crash"))
                }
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
            (Format::Pcap(Pcap::new(unread, &mut self.interfaces)?), pcap::FILE_HEADER_LEN)
        } else {
            Section::new(unread).map(|(section, len)| (Format::PcapNg(section), len))?
        };
        Ok(len)
    }

    fn read_block(&mut self, len: usize) -> Result<usize, Other> {
        if let Format::PcapNg(section) = &mut self.format {
            section.learn(&self.input.unread()[..len], &mut self.interfaces)?;
        }
        Ok(len)
    }

    fn add_port(&mut self, port: usize) -> Result<(), Other> {
        self.erf_ports[port] = Some(self.interfaces.number(Some(format!("port{port}")), 0)?);
        Ok(())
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

    fn u64(self, bytes: [u8; 8]) -> u64 {
        match self {
            Order::Little => u64::from_le_bytes(bytes),
            Order::Big => u64::from_be_bytes(bytes),
        }
    }

    fn u16(self, bytes: &[u8], at: usize) -> u16 {
        match self {
            Order::Little => u16::from_le_bytes([bytes[at], bytes[at + 1]]),
            Order::Big => u16::from_be_bytes([bytes[at], bytes[at + 1]]),
        }
    }
}
