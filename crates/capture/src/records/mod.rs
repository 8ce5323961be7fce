//! The packet records of a pcap, pcapng, ERF or snoop stream, in file order and with their own timestamps.

mod buffered;
mod erf;
mod format;
mod interfaces;
mod nflog;
mod pcap;
pub(crate) mod pcapng;
mod record;
mod snoop;
#[cfg(test)]
mod tests;

use std::io::{self, Read};

use crosstap_packet::link_type;

pub(crate) use self::buffered::Buffered;
use self::format::{CaptureFormat, is_header};
pub(crate) use self::interfaces::{InterfaceDrops, InterfaceTable, Stated, When};
pub use self::interfaces::{Listener, Notice};
use self::nflog::NflogClock;
use self::pcap::Pcap;
use self::pcapng::Section;
use self::record::Other;
pub(crate) use self::record::{MAX_TIME, PacketRecord};
use self::snoop::Snoop;
use crate::CaptureFault;
use crate::input::StreamBuffer;

pub(crate) struct Records {
    input: StreamBuffer,
    format: CaptureFormat,
    frames: u64,
    headers: u64,
    blocks: u64,
    interfaces: InterfaceTable,
    erf_ports: [Option<u32>; erf::PORTS],
    nflog: NflogClock,
    /// The decompressor has complained.
    is_corrupt: bool,
}

/// Formats that Wireshark reads and this crate does not.
fn foreign_format(start: &[u8]) -> Option<&'static str> {
    match start.first_chunk()? {
        b"GMBU" | b"RTSS" => Some("Network Monitor"),
        b"XCP\0" | b"TRSN" => Some("Sniffer"),
        b"\x7fver" => Some("OmniPeek"),
        b"Obse" => Some("Observer"),
        _ => None,
    }
}

impl Records {
    pub fn new(reader: Box<dyn Read + Send>) -> Result<Records, CaptureFault> {
        let mut records = Records {
            input: StreamBuffer::new(reader).map_err(|error| match error.kind() {
                io::ErrorKind::UnexpectedEof => CaptureFault::Truncated { frames: 0 },
                _ => CaptureFault::Io(error),
            })?,
            format: CaptureFormat::Unknown,
            frames: 0,
            headers: 0,
            blocks: 0,
            interfaces: InterfaceTable::default(),
            erf_ports: [None; erf::PORTS],
            nflog: NflogClock::default(),
            is_corrupt: false,
        };
        while records.input.unread().len() < 4 && records.fill()? {}
        match records.input.unread() {
            [] => Err(CaptureFault::Empty),
            start if is_header(start) => Ok(records),
            start if let Some(format) = foreign_format(start) => Err(CaptureFault::OtherFormat(format)),
            _ => records.into_erf(),
        }
    }

    fn into_erf(mut self) -> Result<Records, CaptureFault> {
        let mut ended = false;
        loop {
            match erf::is_start(self.input.unread(), ended) {
                Some(true) => return Ok(Records { format: CaptureFormat::Erf, ..self }),
                Some(false) => return Err(CaptureFault::Foreign),
                None => ended = !self.fill()?,
            }
        }
    }

    /// The interfaces that the stream has described so far.
    pub fn interfaces(&self) -> &InterfaceTable {
        &self.interfaces
    }

    pub fn listen(&mut self, listener: Listener) {
        self.interfaces.listener = Some(listener);
    }

    /// Before the first record.
    pub fn starts_with_pcapng(&self) -> bool {
        pcapng::is_header(self.input.unread())
    }

    /// Skips the rest, and says whether the decompressor complains. Only a checksum at the end may show that
    /// earlier bytes were wrong.
    pub fn ends_corrupt(&mut self) -> bool {
        while !self.is_corrupt && self.fill().unwrap_or(false) {
            self.input.take(self.input.unread().len());
        }
        self.is_corrupt
    }

    /// How many file and section headers have been read.
    pub fn headers(&self) -> u64 {
        self.headers
    }

    /// How many things other than records have been read, headers included.
    pub fn blocks(&self) -> u64 {
        self.blocks
    }

    /// Where in the stream the front of the buffer lies.
    pub fn offset(&self) -> u64 {
        self.input.offset()
    }

    /// The drops reported since the last call. Only [`Records::seek`] finds any, or a record that has any.
    pub fn drain_drops(&mut self) -> impl Iterator<Item = InterfaceDrops> {
        self.interfaces.drain_drops()
    }

    /// The records at the front of the buffer, as long as they are of the usual kinds.
    #[inline(always)]
    pub fn all_buffered(&mut self) -> Buffered<'_> {
        let (unread, position) = self.input.lend();
        Buffered::new(&self.format, unread, position, &mut self.frames)
    }

    /// The next record, if it is already at the front of the buffer and reports no drops.
    #[inline(always)]
    pub fn buffered(&self) -> Option<PacketRecord> {
        if let CaptureFormat::Pcap(_) | CaptureFormat::PcapNg(_) = self.format {
            return self.format.usual_record(self.input.unread());
        }
        // Rebuilt field by field: a copy of the whole would force the record above out of registers too.
        let record = self.front().ok()?;
        (record.dropped == 0).then_some(PacketRecord { time: Some(record.time?), ..record })
    }

    /// Moves past the record at the front, and returns its frame's bytes.
    #[inline(always)]
    pub fn take(&mut self, record: &PacketRecord) -> &[u8] {
        self.frames += 1;
        if matches!(record.link_type, link_type::NFLOG | link_type::PROMPT_NFLOG) {
            self.nflog.pass(record.time, &self.format, self.input.unread());
        }
        if record.dropped > 0 {
            self.note_drops(record.interface, record.dropped);
        }
        &self.input.take(record.len)[record.data_at..][..record.data_len]
    }

    #[cold]
    fn note_drops(&mut self, interface: u32, frames: u32) {
        self.interfaces.dropped_before_record(interface, frames);
        if let CaptureFormat::Snoop(snoop) = &mut self.format {
            snoop.dropped += frames;
        }
    }

    #[inline(never)]
    fn front(&self) -> Result<PacketRecord, Other> {
        let unread = self.input.unread();
        let record = self.format.record(unread)?;
        if record.link_type == link_type::NFLOG {
            return Ok(self.nflog.date(record, &self.format, unread));
        }
        if record.link_type != erf::LINK_TYPE {
            return Ok(record);
        }
        let (record, port) = erf::unwrap(record, unread)?;
        match self.format {
            CaptureFormat::PcapNg(_) => Ok(record),
            _ => Ok(PacketRecord { interface: self.erf_ports[port].ok_or(Other::NewPort(port))?, ..record }),
        }
    }

    /// Reads on until a record is at the front of the buffer. `None` at the end of the stream.
    pub fn seek(&mut self) -> Result<Option<PacketRecord>, CaptureFault> {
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
                Ok(len) => {
                    self.input.take(len);
                    self.blocks += 1;
                }
                Err(Other::Damaged(detail)) => return Err(self.damaged(detail)),
                Err(_) if self.fill()? => {}
                Err(_) if self.input.unread().is_empty() => return Ok(None),
                Err(_) => return Err(CaptureFault::Truncated { frames: self.frames }),
            }
        }
    }

    /// Any header may follow any record, so files that were joined with `cat` read as one.
    fn read_header(&mut self) -> Result<usize, Other> {
        let unread = self.input.unread();
        let len;
        (self.format, len) = if pcap::is_header(unread) {
            match Pcap::new(unread, &mut self.interfaces)? {
                (pcap, len, None) => (CaptureFormat::Pcap(pcap), len),
                (pcap, len, Some(dialect)) => (CaptureFormat::PcapDialect(pcap, dialect), len),
            }
        } else if snoop::is_header(unread) {
            (CaptureFormat::Snoop(Snoop::new(unread, &mut self.interfaces)?), snoop::FILE_HEADER_LEN)
        } else {
            Section::new(unread, &mut self.interfaces)
                .map(|(section, len)| (CaptureFormat::PcapNg(section), len))?
        };
        if self.headers > 0 {
            self.interfaces.notify(Notice::NewCapture);
        }
        self.headers += 1;
        Ok(len)
    }

    fn read_block(&mut self, len: usize) -> Result<usize, Other> {
        if let CaptureFormat::PcapNg(section) = &mut self.format {
            section.learn(&self.input.unread()[..len], &mut self.interfaces)?;
        }
        Ok(len)
    }

    fn add_port(&mut self, port: usize) -> Result<(), Other> {
        self.erf_ports[port] = Some(self.interfaces.number(Some(format!("port{port}")), 0)?);
        Ok(())
    }

    fn fill(&mut self) -> Result<bool, CaptureFault> {
        self.input.fill().map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => CaptureFault::Truncated { frames: self.frames },
            // The decompressors' complaints. The system's own errors have other kinds.
            io::ErrorKind::InvalidInput | io::ErrorKind::InvalidData | io::ErrorKind::Other => {
                self.is_corrupt = true;
                self.damaged(&error.to_string())
            }
            _ => CaptureFault::Io(error),
        })
    }

    fn damaged(&self, detail: &str) -> CaptureFault {
        CaptureFault::Damaged { frames: self.frames, detail: detail.to_owned() }
    }
}
